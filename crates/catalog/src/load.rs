//! Reads a relation's definition from the store, and dates its parts.

use std::sync::Arc;

use baton_transactions::SchemaVersion;
use baton_values::{Oid, Result};

use crate::access::NEVER;
use crate::cache::Cached;
use crate::{Access, OrSqlError, Relation, store};

impl Access {
    pub(crate) async fn load(&self, oid: Oid, version: SchemaVersion) -> Result<Option<Relation>> {
        let transaction = self.transaction();
        let stored = self.store().get_dated(&store::relation_key(oid)).await?;
        let Some((mut relation, committed)) = stored else {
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
        if let Relation::Table(table) = &mut relation
            && let Some(by) = &mut Arc::make_mut(table).partitioning
            && let Some(leaving) = &mut by.leaving
        {
            leaving.since = leaving.since.or(Some(since).filter(|it| *it != NEVER));
        }
        let cached = Cached { version, relation: relation.clone(), since };
        self.remember(|cache| cache.relations.insert(oid, cached));
        Ok(Some(relation))
    }
}
