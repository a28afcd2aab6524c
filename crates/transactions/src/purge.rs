//! Purging: wiping the copies of erased data that lie outside the trees which still hold rows.
//!
//! `VACUUM FULL` copies a table's live rows into new trees. What was erased is then still in the
//! old trees until they are felled, in version blocks, in the vacuum's place, in the replies that receipts keep,
//! and in the change feed.

use std::sync::Arc;

use baton_model::Timestamp;
use baton_tree::Tree;

use crate::database::{NodeState, system};
use crate::spans::Span;
use crate::{Connection, Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purge {
    /// What trees that have been dropped have left behind.
    DroppedTrees,
    /// Also the catalog's old versions, and the unused bytes of every block.
    Everything,
}

impl Connection {
    /// Returns once the blocks of the tables and the history that have been dropped so far are free.
    pub async fn free_dropped_trees(&self) -> Result<()> {
        Ok(self.interruptible(Box::pin(self.node().forest().finish_drops())).await??)
    }

    /// The wiped bytes leave storage's blocks and logs with each member's next checkpoint.
    pub async fn purge(&self, purge: Purge) -> Result<()> {
        self.interruptible(Box::pin(self.node().purge(purge))).await?
    }
}

impl NodeState {
    async fn purge(self: &Arc<Self>, purge: Purge) -> Result<()> {
        let mut forgetful = self.forget_replies(|reply| !reply.is_empty()).await?;
        forgetful.extend(Box::pin(self.purge_feed()).await?);
        if purge == Purge::Everything {
            forgetful.push(system::ROOT);
            self.trim_clear_notifications().await?;
        }
        self.wipe_remains(&forgetful).await?;
        if purge == Purge::Everything {
            self.forest().scrub_all().await?;
        }
        Ok(())
    }

    /// Wipes what dropped trees have left behind, and all but the present rows of the `forgetful` ones.
    pub(crate) async fn wipe_remains(self: &Arc<Self>, forgetful: &[Tree]) -> Result<()> {
        let now = self.pipeline.snapshot().await?.0;
        for &tree in forgetful {
            match self.following(tree, |tree| self.forget_history(tree, now)).await {
                Ok(()) | Err(Error::TreeDropped) => {}
                Err(error) => return Err(error),
            }
        }
        self.audit_trees().await?;
        self.forest().finish_drops().await?;
        self.wipe_vacuums_keys().await?;
        self.wipe_versions(forgetful).await
    }

    /// Prunes a tree as if the horizon were `now`, at the cost of older snapshots (rule 21).
    async fn forget_history(&self, tree: Tree, now: Timestamp) -> Result<()> {
        self.tidy_span_up_to(&Span::new(tree, &[], None), || now, async || ()).await?;
        let mut last = None;
        while let Some(id) = self.next_lost_value(tree, last, async || ()).await? {
            self.forest().free_overflow(tree, id).await?;
            last = Some(id);
        }
        Ok(self.forest().scrub_leaves(tree).await?)
    }
}
