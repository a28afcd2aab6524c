//! Checks a table's indexes against its rows, at one snapshot and beside writers.
//!
//! Each tree is read once, in ranges of keys that may be read anywhere and in any order. The rows
//! say what digest each index must have, so no entry is ever looked up.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::ops::Bound;

use baton_transactions::{self as transactions, Direction, KeySpan, Sight, Tree};
use baton_values::Result;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::{IndexExpressions, Rows, Wanted, inverted, layout};
use crate::{IndexState, OrSqlError, Pace, Table};

/// Stands for a set of entries, whatever their order. Every node must compute the same one.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Digest {
    entries: u64,
    sum: u64,
}

impl Digest {
    fn add(&mut self, key: &[u8], value: &[u8]) {
        let mut hasher = SipHasher13::new_with_keys(key.len() as u64, 0);
        hasher.write(key);
        hasher.write(value);
        self.merge(Self { entries: 1, sum: hasher.finish() });
    }

    fn merge(&mut self, other: Self) {
        self.entries += other.entries;
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

/// What some ranges of a table's trees hold. Indexes go by their positions in the table.
#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    /// How many rows are under a wrong key, or outside their partition's bound.
    misplaced: u64,
    expected: BTreeMap<usize, Digest>,
    found: BTreeMap<usize, Digest>,
}

impl Tally {
    /// The trees that must be read: the table's own, and those of its indexes that are complete.
    pub fn trees(table: &Table) -> impl Iterator<Item = (Option<usize>, Tree)> {
        let ready = table.secondary_indexes().filter(|(_, index)| index.state == IndexState::Ready);
        [(None, table.tree)].into_iter().chain(ready.map(|(at, index)| (Some(at), index.tree)))
    }

    pub fn add(&mut self, other: &Self) {
        self.misplaced += other.misplaced;
        for (own, more) in [(&mut self.expected, &other.expected), (&mut self.found, &other.found)]
        {
            more.iter().for_each(|(&at, &digest)| own.entry(at).or_default().merge(digest));
        }
    }

    /// Describes each way in which the keys and indexes disagree with the rows, once all are in.
    pub fn problems(&self, table: &Table) -> Vec<String> {
        let (mut problems, misplaced) = (Vec::new(), self.misplaced);
        if misplaced > 0 {
            let bound = if table.partition_of.is_some() { "outside its bound or " } else { "" };
            let name = &table.name;
            problems.push(format!("table {name} has {misplaced} rows {bound}under a wrong key"));
        }
        for (at, expected) in &self.expected {
            let found = self.found.get(at).copied().unwrap_or_default();
            if found != *expected {
                problems.push(format!(
                    "index {} disagrees with table {}: it has {} entries, and the rows call for {}",
                    table.indexes[*at].name, table.name, found.entries, expected.entries
                ));
            }
        }
        problems
    }
}

impl Rows<'_> {
    /// Describes each way in which the keys and indexes disagree with the rows.
    pub async fn verify(&self, expressions: &dyn IndexExpressions) -> Result<Vec<String>> {
        let mut all = Tally::default();
        for (index, _) in Tally::trees(self.table) {
            all.add(&self.tally(index, KeySpan::default(), expressions).await?);
        }
        Ok(all.problems(self.table))
    }

    /// Reads a range of the tree of `table.indexes[index]`, or else of the table's own.
    pub async fn tally(
        &self,
        index: Option<usize>,
        keys: KeySpan,
        expressions: &dyn IndexExpressions,
    ) -> Result<Tally> {
        let (table, mut tally) = (self.table, Tally::default());
        if let Some(at) = index {
            let found = self.digest(table.indexes[at].tree, keys, Sight::Snapshot).await?;
            tally.found.insert(at, found);
            return Ok(tally);
        }
        let indexes = Tally::trees(table).filter_map(|(index, _)| index);
        tally.expected = indexes.map(|at| (at, Digest::default())).collect();
        let (mut rows, mut pace) = (self.range(table.tree, keys, Sight::Snapshot), Pace::start());
        while let Some((stored_key, row)) = layout::next_row(table, &mut rows, Wanted::ALL).await? {
            pace.step(self.statement.transaction().connection()).await?;
            let stored_key = &stored_key[..];
            let has_wrong_key = layout::row_key(table, &row).is_some_and(|key| key != stored_key);
            tally.misplaced += u64::from(has_wrong_key || !table.admits(&row));
            expressions.get_ready(None, &row).await?;
            for (at, digest) in &mut tally.expected {
                if table.indexes[*at].is_inverted() {
                    for entry in inverted::entries(table, *at, (stored_key, &row), expressions)? {
                        entry.map(|entry| digest.add(&entry.key, &entry.value))?;
                        pace.step(self.statement.transaction().connection()).await?;
                    }
                } else if let Some(entry) =
                    layout::entry(table, *at, stored_key, &row, expressions)?
                {
                    digest.add(&entry.key, &entry.value);
                }
            }
        }
        Ok(tally)
    }

    /// Whether the snapshot shows the table as it is now.
    pub async fn snapshot_is_current(&self) -> Result<bool> {
        let digest = async |sight| self.digest(self.table.tree, KeySpan::default(), sight).await;
        Ok(digest(Sight::Snapshot).await? == digest(Sight::Latest).await?)
    }

    async fn digest(&self, tree: Tree, keys: KeySpan, sight: Sight) -> Result<Digest> {
        let (mut entries, mut digest) = (self.range(tree, keys, sight), Digest::default());
        let mut pace = Pace::start();
        while let Some(entry) = entries.next().await.or_sql()? {
            pace.step(self.statement.transaction().connection()).await?;
            digest.add(entry.key, entry.value);
        }
        Ok(digest)
    }

    fn range(&self, tree: Tree, keys: KeySpan, sight: Sight) -> transactions::Scan {
        let end = keys.end.map_or(Bound::Unbounded, Bound::Excluded);
        self.statement.scan(tree, Bound::Included(keys.start), end, Direction::Forward, sight)
    }
}
