//! Reads those of a table's partitions that may have the rows which a scan wants.

use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{
    self as catalog, FormerPartitions, KeyRange, OrSqlError, Partition, Partitioning, Strategy,
    Table, Wanted,
};
use baton_transactions::{Error, Sight};
use baton_values::{Oid, Result, Value};

use super::Cx;
use super::scan::{Sieve, direction, wanted_columns};
use super::usage::Reading;
use crate::plan::{Node, Operator, Partitions, Scan};

/// Takes a key from a scan of partitions apart, into a partition's position and a key within that.
pub(super) fn split_key(key: &[u8]) -> (usize, &[u8]) {
    let (at, own) = key.split_first_chunk().expect("the key names its partition");
    (u32::from_be_bytes(*at) as usize, own)
}

/// The reverse of [`split_key`].
pub(crate) fn joined_key(at: usize, own: &[u8]) -> catalog::RowKey {
    let mut key = catalog::RowKey::from_slice(&(at as u32).to_be_bytes());
    key.extend_from_slice(own);
    key
}

/// A partition's scan, with its next row.
struct Head {
    at: usize,
    rows: catalog::Scan,
    row: Vec<Value>,
}

/// The partitions that one run of a scan reads.
#[derive(Default)]
pub(super) struct Chosen {
    /// Positions in the plan's list.
    listed: Vec<usize>,
    /// Those that have been detached since the snapshot.
    detached: Vec<Arc<Table>>,
}

impl<'a> Cx<'a> {
    /// The partitions to read, given the snapshot, the parameters and the outer rows.
    pub(super) async fn prune(self, scan: &Scan, partitions: &'a Partitions) -> Result<Chosen> {
        let parent = &scan.row.table;
        let by = parent.partitioning.as_ref().expect("it has partitions");
        let mut chosen = self.prune_by_keys(by, partitions).await?;
        let gone = self.gone_partition(parent.oid).await?;
        chosen.retain(|at| Some(partitions.tables[*at].oid) != gone);
        match self.former_partitions(parent).await? {
            Some(former) => {
                Box::pin(self.choose_as_formerly(scan, chosen, &former, partitions)).await
            }
            None => Ok(Chosen { listed: chosen, detached: Vec::new() }),
        }
    }

    /// The snapshot's rows lie where its own list says, and the transaction's where the latest does.
    async fn choose_as_formerly(
        self,
        scan: &Scan,
        by_latest: Vec<usize>,
        former: &FormerPartitions,
        partitions: &'a Partitions,
    ) -> Result<Chosen> {
        let (transaction, tables) = (self.statement().transaction(), &partitions.tables);
        let (snapshot, mut chosen) = (self.statement().snapshot().await.or_sql()?, Vec::new());
        for at in by_latest {
            let table = &tables[at];
            if former.gained.contains(&table.oid)
                && transaction.had_rows(table.tree, snapshot).await.or_sql()?
            {
                transaction.read_as_formerly(table.tree).or_sql()?;
            } else {
                chosen.push(at);
            }
        }
        let (parent, mut detached) = (&scan.row.table, Vec::new());
        for at in self.prune_by_keys(&former.list, partitions).await? {
            let oid = former.list.partitions[at].table;
            if !former.lost.contains(&oid) {
                // The plan lacks it if this transaction has removed it.
                chosen.extend(tables.iter().position(|table| table.oid == oid));
                continue;
            }
            // A row's key serves to lock or change it, or to name its partition, all by the plan's list.
            let wants_keys = scan.wanted[parent.columns.len()];
            let found = self.run.env.access().former_partition(parent, oid, snapshot).await?;
            // A statement that names it too, as a new view may, takes it to have left.
            let table = found
                .filter(|_| !wants_keys && !self.scans(oid))
                .ok_or(Error::SnapshotTooOld)
                .or_sql()?;
            transaction.read_as_formerly(table.tree).or_sql()?;
            detached.push(table);
        }
        chosen.sort_unstable();
        chosen.dedup();
        // The transaction may have put a detached row's key into a partition that has taken over.
        if !detached.is_empty() && parent.indexes.iter().any(|it| it.is_unique()) {
            let by = parent.partitioning.as_ref().expect("it has partitions");
            let is_heir =
                |it: &Partition| it.bound.is_none() || !former.list.partitions.contains(it);
            let mut written = chosen.iter().filter(|at| transaction.has_written(tables[**at].tree));
            if written.any(|at| is_heir(&by.partitions[*at])) {
                return Err(Error::SnapshotTooOld).or_sql();
            }
        }
        Ok(Chosen { listed: chosen, detached })
    }

    /// Whether the statement reads this table under its own name.
    fn scans(self, table: Oid) -> bool {
        let mut is_scan =
            |it: &Node| matches!(&it.operator, Operator::Scan(it) if it.row.table.oid == table);
        let mut trees = self.run.subqueries.iter().map(|it| &it.node).chain(self.run.root);
        trees.any(|tree| tree.any(&mut is_scan))
    }

    /// Above read committed, fails if the snapshot passes over the rows of this `partition` of `parent`.
    pub(super) async fn require_in_snapshot(self, parent: &Table, partition: &Table) -> Result<()> {
        let transaction = self.statement().transaction();
        if let Some(snapshot) = transaction.snapshot_if_taken()
            && let Some(former) = self.former_partitions(parent).await?
            && former.gained.contains(&partition.oid)
            && transaction.had_rows(partition.tree, snapshot).await.or_sql()?
        {
            return Err(Error::SnapshotTooOld).or_sql();
        }
        Ok(())
    }

    /// Above read committed, the default partition in which the snapshot may show this one's keys.
    pub(super) async fn former_default(self, partition: &Table) -> Result<Option<Arc<Table>>> {
        let Some(snapshot) = self.statement().transaction().snapshot_if_taken() else {
            return Ok(None);
        };
        let known = &self.run.former_defaults;
        if let Some((_, default)) = known.borrow().iter().find(|(of, _)| *of == partition.oid) {
            return Ok(default.clone());
        }
        let default = Box::pin(self.run.env.access().former_default(partition, snapshot)).await?;
        known.borrow_mut().push((partition.oid, default.clone()));
        Ok(default)
    }

    async fn former_partitions(self, parent: &Table) -> Result<Option<Rc<FormerPartitions>>> {
        let known = &self.run.former_partitions;
        if let Some((_, former)) = known.borrow().iter().find(|(of, _)| *of == parent.oid) {
            return Ok(former.clone());
        }
        let snapshot = self.statement().snapshot().await.or_sql()?;
        let former = self.run.env.access().former_partitions(parent, snapshot).await?.map(Rc::new);
        known.borrow_mut().push((parent.oid, former.clone()));
        Ok(former)
    }

    pub(super) async fn gone_partition(self, parent: Oid) -> Result<Option<Oid>> {
        let known = &self.run.gone_partitions;
        if let Some((_, gone)) = known.borrow().iter().find(|(of, _)| *of == parent) {
            return Ok(*gone);
        }
        let snapshot = self.statement().snapshot().await.or_sql()?;
        let gone = self.run.env.access().partition_gone_by(parent, snapshot).await?;
        known.borrow_mut().push((parent, gone));
        Ok(gone)
    }

    async fn prune_by_keys(
        self,
        by: &Partitioning,
        partitions: &'a Partitions,
    ) -> Result<Vec<usize>> {
        let keys = &partitions.keys;
        if let Some(wanted) = keys.equal.first() {
            let values = self.matching(wanted).await?;
            let mut chosen = Vec::new();
            for key in values.iter() {
                self.step().await?;
                chosen.extend(by.route(key));
            }
            chosen.sort_unstable();
            chosen.dedup();
            return Ok(chosen);
        }
        let (Some(low), Some(high)) =
            (self.tightest(&keys.lower, true).await?, self.tightest(&keys.upper, false).await?)
        else {
            return Ok(Vec::new());
        };
        let (low, high) = (low.as_ref(), high.as_ref());
        // Only a limit rules out NULL, which may be all that a partition holds.
        let is_open = keys.lower.is_empty() && keys.upper.is_empty();
        let may_have =
            |it: &Partition| is_open || it.bound.as_ref().is_none_or(|it| it.meets(low, high));
        Ok((0..by.partitions.len()).filter(|at| may_have(&by.partitions[*at])).collect())
    }

    /// `range` is of one of the parent's indexes.
    pub(super) async fn read_partitions(
        self,
        (scan, partitions): (&Scan, &Partitions),
        Chosen { listed, detached }: &Chosen,
        range: Option<KeyRange<'_>>,
        expected: Option<usize>,
        sieve: &mut impl Sieve,
    ) -> Result<()> {
        let parent = &scan.row.table;
        let index = range.map(|range| &parent.indexes[range.index]);
        let merged_by =
            index.into_iter().chain(parent.clustered()).filter(|_| partitions.are_merged);
        let parts = merged_by.flat_map(|index| &index.parts);
        let order = Vec::from_iter(parts.filter_map(|part| Some((part.column()?, part.order))));
        let is_backward = scan.path.as_ref().is_some_and(|path| path.backward);
        let compare = |a: &Head, b: &Head| {
            let (a, b) = if is_backward { (b, a) } else { (a, b) };
            let mut each = order.iter().map(|(at, order)| order.compare(&a.row[*at], &b.row[*at]));
            each.find(|it| it.is_ne()).unwrap_or(std::cmp::Ordering::Equal)
        };
        let wanted: Wanted = wanted_columns(scan).chain(order.iter().map(|(at, _)| *at)).collect();
        let open = |at: usize| {
            let table = partitions
                .tables
                .get(at)
                .unwrap_or_else(|| &detached[at - partitions.tables.len()]);
            let own = |range: KeyRange<'_>| table.index_for(parent.indexes[range.index].oid);
            let range = range.map(|it| KeyRange { index: own(it).expect("all have it"), ..it });
            let mut rows = catalog::Scan::new(
                table,
                self.statement(),
                range,
                direction(scan),
                Sight::Snapshot,
                wanted,
            );
            expected.into_iter().for_each(|count| rows.expect_rows(count));
            Box::new(Head { at, rows, row: vec![Value::Null; table.columns.len()] })
        };
        let mut reading = Reading::new(self, scan);
        // If the order starts with the key of the ranges, a LIMIT may spare the later partitions.
        let by = parent.partitioning.as_ref().expect("it has partitions");
        let are_ranges = by.strategy == Strategy::Range
            && detached.is_empty()
            && listed.iter().all(|at| by.partitions[*at].bound.is_some());
        let leading = order.get(range.map_or(0, |range| range.prefix.len()));
        let by_key = leading.filter(|(column, _)| are_ranges && *column == by.column);
        let mut chosen = listed.clone();
        chosen.extend((partitions.tables.len()..).take(detached.len()));
        if by_key.is_some_and(|(_, order)| order.descending != is_backward) {
            chosen.reverse();
        }
        let at_once = if partitions.are_merged && by_key.is_none() { usize::MAX } else { 1 };
        for together in chosen.chunks(at_once) {
            // The head whose row comes first is the last in `ready`.
            let mut spent = Vec::from_iter(together.iter().copied().map(open));
            let mut ready = Vec::<Box<Head>>::new();
            loop {
                while let Some(mut head) = spent.pop() {
                    if head.rows.next_into(&mut head.row).await? {
                        ready.insert(ready.partition_point(|it| compare(it, &head).is_gt()), head);
                    }
                    self.step().await?;
                }
                let Some(mut head) = ready.pop() else { break };
                let key = joined_key(head.at, head.rows.key());
                self.take_row(scan, wanted_columns(scan), &mut head.row, &key);
                spent.push(head);
                reading.count_row();
                if sieve()? {
                    self.emit().await?;
                }
            }
        }
        Ok(())
    }
}
