//! Checks a table's indexes against its rows, at one snapshot and beside writers.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Bound;

use baton_transactions::{self as transactions, Direction, Sight, Tree};
use baton_values::Result;

use super::{IndexExpressions, Rows, Wanted, layout};
use crate::{IndexState, OrSqlError, Pace};

/// Stands for a set of entries, whatever their order, so that no entry need be looked up.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Digest {
    entries: u64,
    sum: u64,
}

impl Digest {
    fn add(&mut self, key: &[u8], value: &[u8]) {
        let mut hasher = DefaultHasher::new();
        (key, value).hash(&mut hasher);
        self.entries += 1;
        self.sum = self.sum.wrapping_add(hasher.finish());
    }
}

impl Rows<'_> {
    /// Describes each way in which the keys and indexes disagree with the rows.
    pub async fn verify(&self, expressions: &dyn IndexExpressions) -> Result<Vec<String>> {
        let table = self.table;
        let ready = table.secondary_indexes().filter(|(_, index)| index.state == IndexState::Ready);
        let mut expected: Vec<_> = ready.map(|(at, _)| (at, Digest::default())).collect();
        let (mut misplaced, mut pace) = (0u64, Pace::start());
        let mut rows = self.whole_tree(table.tree, Sight::Snapshot);
        while let Some(stored) = rows.next().await.or_sql()? {
            pace.step(self.statement.transaction().connection()).await?;
            let row = layout::decode(table, stored.value, Wanted::ALL)?;
            misplaced +=
                u64::from(layout::row_key(table, &row).is_some_and(|key| key != stored.key));
            for (at, digest) in &mut expected {
                if let Some(entry) = layout::entry(table, *at, stored.key, &row, expressions)? {
                    digest.add(&entry.key, &entry.value);
                }
            }
        }
        let mut problems = Vec::new();
        if misplaced > 0 {
            problems.push(format!("table {} has {misplaced} rows under a wrong key", table.name));
        }
        for (at, expected) in expected {
            let index = &table.indexes[at];
            let found = self.digest(index.tree, Sight::Snapshot).await?;
            if found != expected {
                problems.push(format!(
                    "index {} disagrees with table {}: it has {} entries, and the rows call for {}",
                    index.name, table.name, found.entries, expected.entries
                ));
            }
        }
        Ok(problems)
    }

    /// Whether the snapshot shows the table as it is now.
    pub async fn snapshot_is_current(&self) -> Result<bool> {
        let tree = self.table.tree;
        Ok(self.digest(tree, Sight::Snapshot).await? == self.digest(tree, Sight::Latest).await?)
    }

    async fn digest(&self, tree: Tree, sight: Sight) -> Result<Digest> {
        let (mut entries, mut digest) = (self.whole_tree(tree, sight), Digest::default());
        let mut pace = Pace::start();
        while let Some(entry) = entries.next().await.or_sql()? {
            pace.step(self.statement.transaction().connection()).await?;
            digest.add(entry.key, entry.value);
        }
        Ok(digest)
    }

    fn whole_tree(&self, tree: Tree, sight: Sight) -> transactions::Scan {
        self.statement.scan(tree, Bound::Unbounded, Bound::Unbounded, Direction::Forward, sight)
    }
}
