//! Giving up a dead home's tree of receipts that has a lost block.
//!
//! A receipt may be the only proof that a dead origin's ID has committed. So each life that may have
//! had one there is first marked for good, and none of its IDs is called aborted from then on. An
//! origin that is still a member has settled its errands to that home, and needs no mark.

use std::sync::Arc;

use baton_model::LifeId;
use baton_tree::Lost;

use crate::database::NodeState;
use crate::database::system::SEQUENCES;
use crate::peers::Question;
use crate::{Error, Result, Xid};

/// The key of a life's mark in [`SEQUENCES`]. Those of sequences have eight bytes.
fn mark(origin: LifeId) -> Vec<u8> {
    [&b"lost receipts"[..], &origin.0.to_be_bytes()].concat()
}

impl NodeState {
    pub(crate) async fn drop_lost_receipts(self: &Arc<Self>, lost: &Lost) -> Result<()> {
        for (home, tree) in self.receipt_trees().await? {
            if !self.life.view().fences(home) || !self.forest().has_any(tree, lost).await? {
                continue;
            }
            self.ask_all(Question::FinishErrandsTo(home)).await?;
            let (view, logged) = (self.life.view(), baton_cache::Tally::default());
            // Each restore has used up about 100,000 lives.
            for origin in (1..=view.last_life.0).map(LifeId) {
                if origin != home && view.fences(origin) {
                    let key = mark(origin);
                    self.cache.pace(&logged, key.len()).await?;
                    self.forest().put(SEQUENCES, &key, &[]).await?;
                    baton_host::yield_now().await;
                }
            }
            tracing::warn!(%home, "a dead life's receipts are damaged, and are given up");
            // Its commit record follows the marks in this life's log.
            self.drop_receipts(home, tree).await?;
        }
        Ok(())
    }

    /// Fails if a dead life's ID, which has no record of a commit, may have had one in a lost receipt.
    pub(crate) async fn require_all_receipts(&self, xid: Xid) -> Result<()> {
        let key = mark(xid.life());
        match self.forest().read(SEQUENCES, &key).await?.get(&key) {
            None => Ok(()),
            Some(_) => Err(Error::Damaged(format!(
                "the outcome of transaction {xid} is unknown: a damaged block of receipts may have \
                 held the only record of its commit"
            ))),
        }
    }
}
