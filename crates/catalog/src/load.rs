//! Reads a relation's definition from the store, and dates its parts.

use std::sync::Arc;

use baton_model::Timestamp;
use baton_transactions::{SchemaVersion, Sight};
use baton_values::{Oid, Result};

use crate::access::NEVER;
use crate::cache::{Cached, for_cache};
use crate::store::{self, Store};
use crate::{Access, OrSqlError, Relation};

impl Access {
    pub(crate) async fn load(&self, oid: Oid, version: SchemaVersion) -> Result<Option<Relation>> {
        let transaction = self.transaction();
        let Some((mut relation, committed)) = for_cache(self.read_dated(oid)).await? else {
            self.remember(|cache| cache.relations.remove(&oid));
            return Ok(None);
        };
        self.require_checked(&relation).await?;
        if let Relation::Table(table) = &mut relation {
            let table = Arc::make_mut(table);
            transaction.learn_birth(table.tree).await.or_sql()?;
            for index in table.indexes.iter_mut().filter(|index| index.tree != table.tree) {
                let birth = transaction.learn_birth(index.tree).await.or_sql()?;
                index.complete_since = index.complete_since.max(birth);
            }
        }
        let since = match committed {
            Some(at) => at,
            None if self.has_changes() => NEVER,
            None => transaction.fresh_statement().await.or_sql()?.snapshot().await.or_sql()?,
        };
        let cached = Cached { version, relation: relation.clone(), since };
        self.remember(|cache| cache.relations.insert(oid, cached));
        Ok(Some(relation))
    }

    /// A definition with the time of its commit, if that is known. A detach that it begins gets exactly
    /// that time: by any other, one snapshot could find the partition after one load and miss it after the next.
    async fn read_dated(&self, oid: Oid) -> Result<Option<(Relation, Option<Timestamp>)>> {
        let key = store::relation_key(oid);
        loop {
            let mut stored = self.store().get_dated(&key, Sight::Latest).await?;
            let Some((Relation::Table(table), committed)) = &mut stored else { return Ok(stored) };
            let by = Arc::make_mut(table).partitioning.as_mut();
            let Some(leaving) = by.and_then(|by| by.leaving.as_mut()) else { return Ok(stored) };
            leaving.since = leaving.since.or(*committed);
            if leaving.since.is_some() {
                return Ok(stored);
            }
            // Another's commit has its time after the next tick. A snapshot shows only our own with none.
            let ticked = self.transaction().fresh_statement().await.or_sql()?;
            if baton_host::planted!("detach-is-dated-late") && !self.has_changes() {
                leaving.since = Some(ticked.snapshot().await.or_sql()?);
                return Ok(stored);
            }
            let shown =
                Store::new(ticked, self.database()).get_dated(&key, Sight::Snapshot).await?;
            if let Some((_, None)) = shown {
                return Ok(shown);
            }
        }
    }
}
