//! Fetches the leaves of a batch of reads side by side, and only once.
//!
//! A leaf that another node is changing comes as a loan, which serves no snapshot that is taken later
//! (rule 20). So a batch that only reads names its keys ahead, and their leaves are fetched once its first
//! statement has a snapshot. The copies stay with that statement, which the batch's other reads share.

use std::cell::OnceCell;

use baton_host::{planted, rare};
use baton_model::Timestamp;
use baton_tree::{Leaf, Tree};
use futures::future::join_all;

use crate::{Connection, Result, Statement};

/// Leaves that were current at some moment after this snapshot was taken.
#[derive(Default)]
pub(crate) struct Copies(OnceCell<(Timestamp, Vec<Leaf>)>);

impl Connection {
    /// Says that a read which has arrived is likely to need the leaf of this key.
    pub fn foresee_read(&self, tree: Tree, key: &[u8]) {
        if self.node().forest().read_at_once(tree, key).is_none() {
            self.0.leaves.borrow_mut().to_read.push((tree, key.into()));
        }
    }
}

impl Statement {
    /// Takes the snapshot, and then the leaves that have been foreseen.
    pub(crate) async fn snapshot_for_reading(&self) -> Result<Timestamp> {
        let connection = self.transaction().connection();
        if connection.0.leaves.borrow().to_read.is_empty() {
            return self.snapshot().await;
        }
        Box::pin(self.fetch_foreseen()).await
    }

    async fn fetch_foreseen(&self) -> Result<Timestamp> {
        let connection = self.transaction().connection();
        let keys = std::mem::take(&mut connection.0.leaves.borrow_mut().to_read);
        if !planted!("rule-20-leaves-fetched-before-their-snapshot") {
            self.snapshot().await?;
        }
        rare!("a batch of reads fetches its leaves after its snapshot");
        let reads = keys.iter().map(|(tree, key)| connection.node().forest().read(*tree, key));
        // Whatever goes wrong will go wrong again for the real read.
        let leaves = connection.interruptible(join_all(reads)).await?.into_iter().flatten();
        let at = self.snapshot().await?;
        self.copies().0.get_or_init(|| (at, leaves.collect()));
        Ok(at)
    }

    /// The copies that serve a reader at this timestamp. They would lack the transaction's own writes.
    pub(crate) fn copies_for(&self, as_of: Timestamp) -> &[Leaf] {
        match self.copies().0.get() {
            Some((at, leaves))
                if as_of <= *at && self.transaction().xid_if_assigned().is_none() =>
            {
                leaves
            }
            _ => &[],
        }
    }
}
