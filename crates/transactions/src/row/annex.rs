//! The annex: room for the row versions that a long snapshot keeps, which tables can use again afterwards.
//!
//! Scratch blocks are never freed. So once a life has many that are waiting for the horizon, it puts further
//! versions in [slabs](baton_tree::slab_room). They come from a tree that it *closes* when that is large or no longer
//! needed, and a closed tree is dropped once the horizon has passed its closing. A life's death closes its trees.
//!
//! Making a slab may have to wait for a silent node. A writer then soon takes a scratch block after all (rule 23).

use std::collections::VecDeque;
use std::time::Duration;

use baton_host::{planted, rare, sleep, timeout};
use baton_model::{BlockId, Timestamp};
use baton_tree::{Tree, TreeId};
use tokio::sync::Notify;

use crate::database::NodeState;
use crate::watched::Watched;
use crate::{Error, Result};

/// A tree holds this many times the ring.
const RINGS_PER_TREE: usize = 4;
/// How long a writer waits for a slab.
const PATIENCE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Annex {
    stock: Watched<Stock>,
    wanted: Notify,
}

#[derive(Default)]
struct Stock {
    spare: VecDeque<(BlockId, TreeId)>,
    /// A writer has waited in vain since the last slab was made.
    is_stalled: bool,
}

impl Annex {
    pub fn try_take(&self) -> Option<(BlockId, TreeId)> {
        self.wanted.notify_one();
        self.stock.lock().spare.pop_front()
    }

    /// Returns once there is a spare slab, or writers should do without.
    pub async fn until_ready(&self) {
        self.wanted.notify_one();
        let is_ready = |it: &mut Stock| (it.is_stalled || !it.spare.is_empty()).then_some(());
        if timeout(PATIENCE, self.stock.until(is_ready)).await.is_err() {
            self.stock.update(|stock| stock.is_stalled = stock.spare.is_empty());
        }
    }
}

impl NodeState {
    /// Whether the next version block should be a slab.
    pub fn uses_annex(&self) -> bool {
        self.is_ring_full() && !self.history.annex.stock.lock().is_stalled
    }

    fn is_ring_full(&self) -> bool {
        self.scratch.has_unexpired(self.config.ring_blocks, self.horizon.get())
    }

    /// Makes slabs whenever they are wanted, for as long as the life lasts.
    pub async fn stock_annex(&self) -> Result<()> {
        loop {
            self.history.annex.wanted.notified().await;
            while self.is_ring_full() {
                if let failed @ Err(_) = self.use_one_tree().await {
                    self.carry_on(failed)?;
                    sleep(PATIENCE).await;
                }
            }
            self.history.annex.stock.lock().is_stalled = false;
        }
    }

    async fn use_one_tree(&self) -> Result<()> {
        rare!("history: an annex is opened");
        let tree = self.forest().create_slab_tree().await?;
        let made = self.make_slabs(tree).await;
        self.history.annex.stock.lock().spare.clear();
        if !planted!("annex-is-filled-after-its-closing") {
            self.history.stop_filling(tree.id.0);
        }
        self.drop_once_expired(tree).await.and(made)
    }

    async fn make_slabs(&self, tree: Tree) -> Result<()> {
        let (Annex { stock, wanted }, mut count) = (&self.history.annex, 0);
        while count < RINGS_PER_TREE * self.config.ring_blocks && self.is_ring_full() {
            if stock.lock().spare.len() < self.config.spare_blocks {
                let slab =
                    match self.forest().add_slab(tree, count as u32).await.map_err(Error::from) {
                        // The tree stays open, since each new one would take more of the little that is freed.
                        Err(Error::DiskFull) => {
                            sleep(PATIENCE).await;
                            continue;
                        }
                        slab => slab?,
                    };
                stock.update(|stock| {
                    stock.spare.push_back((slab, tree.id));
                    stock.is_stalled = false;
                });
                count += 1;
            } else {
                let _ = timeout(self.config.gossip_period, wanted.notified()).await;
            }
        }
        Ok(())
    }

    pub async fn close_annexes_of_the_dead(&self) -> Result<()> {
        for (tree, creator) in self.forest().slab_trees().await? {
            if self.life.view().fences(creator) {
                self.drop_once_expired(tree).await?;
            }
        }
        Ok(())
    }

    /// For a tree that gets no more versions. Each of those was superseded before now.
    async fn drop_once_expired(&self, tree: Tree) -> Result<()> {
        let now = self.pipeline.snapshot().await?.0;
        let due = if planted!("annex-is-dropped-at-its-closing") { Timestamp(0) } else { now };
        self.sweeper.drop_after(due, tree);
        Ok(())
    }
}
