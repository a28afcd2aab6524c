//! Tells whether DDL may have changed a table's rows, or the names under which the feed has sent them.
//!
//! Each relation, schema and enum has a record with the ID of the last transaction that changed it, which serves
//! as `xmin` does in PostgreSQL's catalogs. The definitions themselves would not do, since a change can be undone.
//! Only a transaction that may change an object writes its record, so nobody waits for one.

use std::collections::BTreeSet;

use baton_model::Level;
use baton_transactions::Sight;
use baton_values::{Oid, Result};

use crate::store::{relation_key, revision_key};
use crate::temporary::FIRST_TEMPORARY_OID;
use crate::{Access, Directory, OrSqlError, Relation};

impl Access {
    pub(crate) async fn revise(&self, object: Oid, is_dropped: bool) -> Result<()> {
        let transaction = self.transaction();
        if object >= FIRST_TEMPORARY_OID
            || transaction.connection().database().level() < Level::THIRD
        {
            return Ok(());
        }
        match is_dropped {
            true => self.store().delete(&revision_key(object)).await,
            false => self.store().put(&revision_key(object), &transaction.xid().or_sql()?.0).await,
        }
    }

    /// Revises the schemas and enums that the transaction is about to change or drop.
    pub(crate) async fn revise_directory(&self, new: &Directory) -> Result<()> {
        fn changed<T: PartialEq>(old: &[T], new: &[T], oid: fn(&T) -> Oid) -> Vec<(Oid, bool)> {
            let new = std::collections::BTreeMap::from_iter(new.iter().map(|it| (oid(it), it)));
            let changed = old.iter().filter(|it| new.get(&oid(it)) != Some(it));
            changed.map(|it| (oid(it), !new.contains_key(&oid(it)))).collect()
        }
        let old = self.directory();
        let mut objects = changed(&old.schemas, &new.schemas, |it| it.oid);
        objects.extend(changed(&old.enums, &new.enums, |it| it.oid));
        for (object, is_dropped) in objects {
            self.revise(object, is_dropped).await?;
        }
        Ok(())
    }

    /// A text that differs once a table, its schema, or a type that it holds at any depth has been changed.
    /// It is as of the snapshot, and so is `directory`.
    pub async fn revision_of(&self, table: Oid, directory: &Directory) -> Result<Option<String>> {
        let store = self.store();
        let relation =
            async |oid| store.get_large::<Relation>(&relation_key(oid), Sight::Snapshot).await;
        let Some(Relation::Table(table)) = relation(table).await? else { return Ok(None) };
        let mut left =
            Vec::from_iter(table.live_columns().filter_map(|it| it.1.declared().object()));
        let mut objects = BTreeSet::from([table.oid, table.schema]);
        while let Some(object) = left.pop() {
            if !objects.insert(object) {
                continue;
            }
            if let Some(domain) = directory.domain(object) {
                left.extend(domain.base.object());
            } else if let Some(held) = relation(object).await? {
                let columns = held.row_columns().unwrap_or_default();
                left.extend(columns.iter().filter_map(|it| it.declared().object()));
            }
        }
        let mut text = table.tree.id.0.to_string();
        for object in objects {
            let changer = store.get_large::<u64>(&revision_key(object), Sight::Snapshot).await?;
            text += &format!(".{}", changer.unwrap_or_default());
        }
        Ok(Some(text))
    }
}
