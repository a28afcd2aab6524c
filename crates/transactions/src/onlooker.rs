//! What other transactions have committed, without the asker's own changes.

use std::ops::Bound::Unbounded;

use baton_model::Timestamp;
use baton_tree::Tree;

use crate::{Direction, Error, Isolation, Result, Sight, Statement, Transaction};

impl Transaction {
    /// Runs `read` in a transaction of its own, whose snapshot is one that this one holds, or else a new one.
    pub async fn as_onlooker<T>(
        &self,
        snapshot: Option<Timestamp>,
        read: impl AsyncFnOnce(Statement) -> T,
    ) -> Result<T> {
        let onlooker = self.connection().database().connect().begin(Isolation::RepeatableRead);
        snapshot.inspect(|&at| onlooker.read_as_of(at));
        self.connection().interruptible(Box::pin(read(onlooker.statement()))).await
    }

    /// Whether a snapshot that it holds shows others' rows in the tree.
    pub async fn had_rows(&self, tree: Tree, snapshot: Timestamp) -> Result<bool> {
        let search = async |statement: Statement| {
            let mut rows =
                statement.scan(tree, Unbounded, Unbounded, Direction::Forward, Sight::Snapshot);
            Ok(rows.next().await?.is_some())
        };
        self.as_onlooker(Some(snapshot), search).await?
    }

    /// Call it if a read leaves out a tree which a newer snapshot would include, or the reverse. It fails
    /// if the transaction has written there, since its own rows belong where the tree does now.
    pub fn read_as_formerly(&self, tree: Tree) -> Result<()> {
        if self.has_written(tree) {
            return Err(Error::SnapshotTooOld);
        }
        self.0.has_outdated_read.set(self.isolation() == Isolation::Serializable);
        Ok(())
    }
}
