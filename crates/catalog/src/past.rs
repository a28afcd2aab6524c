//! Statements use the latest definitions, but read rows at snapshots that may be older. This keeps such a
//! snapshot from seeing a change of which rows a name stands for, and not the rest of its transaction.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_model::Timestamp;
use baton_transactions::{Error, Sight, TableLock, Wait};
use baton_values::{Oid, Result};

use crate::store::{self, Record, Store};
use crate::{Access, Index, IndexState, OrSqlError, Partition, Partitioning, Relation, Table};

/// How others have changed a table's list of partitions since a snapshot.
pub struct FormerPartitions {
    /// The list at the snapshot.
    pub list: Partitioning,
    /// Those on it that have been dropped or detached.
    pub lost: Vec<Oid>,
    /// Those that have been created or attached.
    pub gained: Vec<Oid>,
}

impl Access {
    /// A record without this transaction's changes, at a snapshot or else as last committed.
    pub(crate) async fn committed<T: Record>(
        &self,
        key: &[u8],
        at: Option<Timestamp>,
    ) -> Result<Option<T>> {
        let sight = if at.is_some() { Sight::Snapshot } else { Sight::Latest };
        let read = async |it| Store::new(it, self.database()).get_dated(key, sight).await;
        Ok(self.transaction().as_onlooker(at, read).await.or_sql()??.map(|(record, _)| record))
    }

    async fn committed_table(&self, oid: Oid, at: Option<Timestamp>) -> Result<Option<Arc<Table>>> {
        Ok(match self.committed(&store::relation_key(oid), at).await? {
            Some(Relation::Table(table)) => Some(table),
            _ => None,
        })
    }

    /// The definition that a locked table's tree would have after a rollback.
    pub async fn without_own_changes(&self, table: &Arc<Table>) -> Result<Option<Arc<Table>>> {
        if !self.has_changes() {
            return Ok(Some(table.clone()));
        }
        Ok(self.committed_table(table.oid, None).await?.filter(|it| it.tree == table.tree))
    }

    /// Without one whose concurrent detach has begun.
    async fn partitions_at(&self, oid: Oid, at: Option<Timestamp>) -> Result<Option<Partitioning>> {
        let mut list = self.committed_table(oid, at).await?.and_then(|it| it.partitioning.clone());
        if let Some(list) = &mut list
            && let Some(leaving) = list.leaving
        {
            list.remove(leaving.table);
        }
        Ok(list)
    }

    /// `None` if the list in a plan's `parent` is right for the snapshot.
    pub async fn former_partitions(
        &self,
        parent: &Table,
        snapshot: Timestamp,
    ) -> Result<Option<FormerPartitions>> {
        if self.is_unchanged_since(parent, snapshot)
            || parent.is_temporary()
            || baton_host::planted!("detach-changes-a-snapshot")
            || baton_host::planted!("detach-is-dated-late")
        {
            return Ok(None);
        }
        // No scan reads a parent's own tree, which says whether the table has taken another's name.
        self.transaction().had_rows(parent.tree, snapshot).await.or_sql()?;
        let by_others = match self.has_changes() {
            true => self.committed_table(parent.oid, None).await?,
            false => None,
        };
        if self.has_changes() && by_others.is_none() {
            return Ok(None);
        }
        let latest = by_others.as_deref().unwrap_or(parent);
        let is_rewritten = latest.tree != parent.tree;
        let [latest, own] =
            [latest, parent].map(|it| it.partitioning.as_ref().expect("it has partitions"));
        // A parent that others have made since had no partitions.
        let list = self.partitions_at(parent.oid, Some(snapshot)).await?;
        let list = list.unwrap_or(Partitioning { partitions: Vec::new(), leaving: None, ..*own });
        // It is not this transaction's doing if the plan passes over a partition that is leaving.
        let latest = &mut latest.clone();
        if let Some(leaving) = latest.leaving
            && own.partitions.iter().all(|it| it.table != leaving.table)
        {
            latest.remove(leaving.table);
        }
        let only_in = |one: &Partitioning, other: &Partitioning| {
            let others = BTreeMap::from_iter(other.partitions.iter().map(|it| (it.table, it)));
            let only = one.partitions.iter().filter(|it| others.get(&it.table) != Some(it));
            Vec::from_iter(only.map(|it| it.table))
        };
        let (lost, gained) = (only_in(&list, latest), only_in(latest, &list));
        // This transaction's DDL went by the latest list, so a lost partition's rows may not fit beside it.
        let own_changes = [only_in(own, latest), only_in(latest, own)].concat();
        if lost.iter().any(|oid| is_rewritten || own_changes.contains(oid)) {
            return Err(Error::SnapshotTooOld).or_sql();
        }
        Ok((lost.len() + gained.len() > 0).then_some(FormerPartitions { list, lost, gained }))
    }

    /// Locks a partition that has been detached since the snapshot, and gives its definition of that time.
    /// `None` if it has changed too much to be read as a plan for `parent` would read it.
    pub async fn former_partition(
        &self,
        parent: &Table,
        oid: Oid,
        snapshot: Timestamp,
    ) -> Result<Option<Arc<Table>>> {
        let now = self.only(oid, TableLock::AccessShare, Wait::Block).await?;
        let (Some(Relation::Table(now)), Some(then)) =
            (now, self.committed_table(oid, Some(snapshot)).await?)
        else {
            return Ok(None);
        };
        let mut columns = then.columns.iter().zip(&parent.columns);
        let readable = self.readable(&then);
        let is_ready = |at: usize| readable.indexes[at].state == IndexState::Ready;
        let mut needed = parent.indexes.iter().filter(|it| it.state == IndexState::Ready);
        let serves = then.has_shape_of(parent)
            && now.has_shape_of(parent)
            && columns.all(|(own, other)| own.not_null || !other.not_null)
            && then.trees().all(|tree| now.trees().any(|it| it == tree))
            && needed.all(|index| then.index_for(index.oid).is_some_and(is_ready));
        Ok(serves.then_some(then))
    }

    /// Locks the default partition in which the snapshot may show rows that now belong in `partition`.
    pub async fn former_default(
        &self,
        partition: &Table,
        snapshot: Timestamp,
    ) -> Result<Option<Arc<Table>>> {
        let Some(of) = partition.partition_of.as_ref().filter(|of| !of.is_default) else {
            return Ok(None);
        };
        if self.is_unchanged_since(partition, snapshot)
            || !partition.indexes.iter().any(Index::is_unique)
        {
            return Ok(None);
        }
        let Some(list) = self.partitions_at(of.parent, Some(snapshot)).await? else {
            return Ok(None);
        };
        let is_same =
            |it: &Partition| it.table == partition.oid && it.bound.as_slice() == of.bounds;
        let Some(default) =
            list.default_partition().filter(|_| !list.partitions.iter().any(is_same))
        else {
            return Ok(None);
        };
        // One that has left is not read beside its heirs at all.
        Ok(match self.only(default, TableLock::AccessShare, Wait::Block).await? {
            Some(Relation::Table(it))
                if it.is_partition_of(of.parent) && it.oid != partition.oid =>
            {
                Some(self.readable(&it))
            }
            _ => None,
        })
    }

    fn is_unchanged_since(&self, table: &Table, snapshot: Timestamp) -> bool {
        let since = self.cached(|cache| Some(cache.relations.get(&table.oid)?.since));
        since.is_some_and(|since| since <= snapshot)
    }

    /// Keeps older snapshots out of a table whose name this transaction has taken from another relation.
    pub(crate) async fn deny_past_if_replacing(
        &self,
        table: &Table,
        old: Option<&Relation>,
    ) -> Result<()> {
        let mut trees = Vec::from_iter(table.trees());
        if let Some(Relation::Table(old)) = old
            && (old.schema, &old.name) == (table.schema, &table.name)
        {
            trees.retain(|tree| old.trees().all(|it| it != *tree));
        }
        if trees.is_empty() || table.is_temporary() {
            return Ok(());
        }
        let named = self.committed(&store::name_key(table.schema, &table.name), None).await?;
        if named.is_some_and(|oid: Oid| oid != table.oid) {
            for tree in trees {
                self.transaction().deny_past(tree).await.or_sql()?;
            }
        }
        Ok(())
    }
}
