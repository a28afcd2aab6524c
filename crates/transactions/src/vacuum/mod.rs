//! The vacuum: a slow pass over the small trees and the marked ones, for the litter that a sweeper has lost track of.
//!
//! The oldest member asks for one after a life has ended, since that life's lists have gone with it.
//! So does any node whose own sweeper has met a full disk or a full list.
//!
//! The pass is stored, and each member takes the next piece by moving it on. Nothing records who has which
//! piece. One is lost only with its node or to a full disk or an outage, and each of those asks for a new lap.

pub mod marks;
mod pass;
mod values;

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use baton_host::{planted, sleep};
use baton_model::View;
use baton_tree::{Progress, Tree, TreeId};
use tokio::sync::Notify;

use crate::database::{NodeState, system};
use crate::spans::{Key, Span};
use crate::{Error, Result};
use pass::{Part, Pass, Place};

/// The pause after each leaf and each value, which holds a node to 8 MB a second.
const REST: Duration = Duration::from_millis(1);
/// A larger cluster goes no faster than this many nodes, so that storage hardly notices the pass.
const FULL_SHARES: usize = 4;
/// The key of the pass in [`system::SEQUENCES`]. Those of sequences have eight bytes.
const PASS_KEY: &[u8] = b"vacuum";

#[derive(Default)]
pub struct Vacuum {
    wanted: Notify,
    /// Another member is about to ask for a pass.
    expected: Notify,
    under_way: Notify,
    /// How many lives had ended when this one last asked for a pass as the oldest.
    ended_lives: AtomicUsize,
}

impl Vacuum {
    pub fn ask(&self) {
        self.wanted.notify_one();
    }

    /// To be called with each view.
    pub fn follow(&self, view: &View, is_oldest: bool) {
        let ended = view.last_life.0 as usize - view.members.len();
        if ended == 0 || planted!("vacuum-never-runs") {
        } else if !is_oldest {
            self.expected.notify_one();
        } else if self.ended_lives.fetch_max(ended, Relaxed) < ended {
            self.ask();
        }
    }
}

impl NodeState {
    pub async fn vacuum_when_asked(&self) -> Result<()> {
        let (Vacuum { wanted, expected, under_way, .. }, delay) =
            (&self.vacuum, self.config.vacuum_delay);
        futures::try_join!(
            self.whenever(wanted, async || {
                sleep(delay).await;
                self.prolong_pass().await.map(|()| under_way.notify_one())
            }),
            self.whenever(expected, async || {
                sleep(delay + delay / 8).await;
                under_way.notify_one();
                Ok(())
            }),
            self.whenever(under_way, async || self.share_in_pass().await),
        )
        .map(drop)
    }

    async fn whenever(&self, event: &Notify, chore: impl AsyncFn() -> Result<()>) -> Result<()> {
        loop {
            event.notified().await;
            self.carry_on(chore().await)?;
        }
    }

    async fn prolong_pass(&self) -> Result<()> {
        let now = self.pipeline.snapshot().await?.0;
        self.order_marked_trees(now).await?;
        loop {
            let old = self.stored_pass().await?;
            if self.swap_pass(old.clone(), Some(Pass::prolong(old, now))).await? {
                return Ok(());
            }
        }
    }

    async fn share_in_pass(&self) -> Result<()> {
        let (mut trees, mut listed_for) = (Vec::new(), None);
        let mut progress = Progress::of("vacuuming");
        while let Some(old) = self.stored_pass().await? {
            if listed_for.replace(old.due) != Some(old.due) {
                while self.horizon.get() < old.due {
                    sleep(self.config.gossip_period).await;
                }
                trees = self.trees_to_vacuum().await?;
            }
            let mut new = old.clone();
            let Some(tree) = new.settle_on(&trees) else {
                if self.swap_pass(Some(old), None).await? {
                    self.end_orders(new.due).await?;
                }
                continue;
            };
            let (after, is_skipped) = self.end_of_piece(tree, &new.next.part).await?;
            let from = std::mem::replace(&mut new.next, after.clone()).part;
            if self.swap_pass(Some(old), Some(new)).await? && !is_skipped {
                progress.advance(self.vacuum_piece(tree, from, after.part).await?);
            }
        }
        progress.end();
        Ok(())
    }

    async fn trees_to_vacuum(&self) -> Result<Vec<Tree>> {
        let owned = self.forest().trees().await?.into_iter().map(|(tree, _)| tree);
        let mut trees = Vec::from_iter(system::OF_CELLS.into_iter().chain(owned));
        trees.sort_unstable();
        Ok(trees)
    }

    /// The pass keeps its place by keys of rows, and those of a dropped tree may have been erased.
    pub async fn wipe_vacuums_keys(&self) -> Result<()> {
        while let Some(old) = self.stored_pass().await? {
            let new = old.clone().without_keys_beyond(&self.trees_to_vacuum().await?);
            let is_done = new == old || planted!("vacuum-keeps-an-erased-key");
            if is_done || self.swap_pass(Some(old), Some(new)).await? {
                break;
            }
        }
        if !planted!("vacuum-leaves-keys-in-unused-bytes") {
            self.forest().scrub_leaves(system::SEQUENCES).await?;
        }
        Ok(())
    }

    /// A piece is the leaves of one parent, or all of a tree's values. It also says whether to skip the piece.
    async fn end_of_piece(&self, tree: Tree, from: &Part) -> Result<(Place, bool)> {
        let Part::RowsFrom(key) = from else {
            return Ok((Place::start_of(TreeId(tree.id.0 + 1)), false));
        };
        let mut end = None;
        let find = async {
            if self.must_vacuum(tree).await? {
                end = Some(self.forest().end_of_parent(tree, key).await?);
            }
            Ok(())
        };
        self.carry_on(find.await)?;
        let is_skipped = end.is_none();
        Ok((
            Place { tree: tree.id, part: end.flatten().map_or(Part::Values, Part::RowsFrom) },
            is_skipped,
        ))
    }

    /// Returns how many leaves or values it has visited.
    async fn vacuum_piece(&self, tree: Tree, from: Part, until: Part) -> Result<usize> {
        let (visited, members) = (Cell::new(0), self.life.view().members.len());
        let rest = async || {
            visited.set(visited.get() + 1);
            sleep(REST * members.div_ceil(FULL_SHARES) as u32).await;
        };
        let end = if let Part::RowsFrom(key) = until { Some(Key::from_vec(key)) } else { None };
        self.carry_on(match from {
            Part::RowsFrom(start) => self.tidy_span(&Span::new(tree, &start, end), rest).await,
            Part::Values => self.free_lost_values(tree, rest).await,
        })?;
        Ok(visited.get())
    }

    async fn stored_pass(&self) -> Result<Option<Pass>> {
        decode(self.forest().read(system::SEQUENCES, PASS_KEY).await?.get(PASS_KEY))
    }

    /// False if another member has changed the pass first.
    async fn swap_pass(&self, old: Option<Pass>, new: Option<Pass>) -> Result<bool> {
        let new = new.map(|pass| postcard::to_stdvec(&pass).expect("a pass can be encoded"));
        loop {
            let mut leaf = self.forest().write(system::SEQUENCES, PASS_KEY).await?;
            if decode(leaf.get(PASS_KEY))? != old {
                return Ok(false);
            }
            let Some(new) = &new else {
                leaf.search(PASS_KEY).into_iter().for_each(|index| leaf.remove(index));
                return Ok(true);
            };
            if leaf.put(PASS_KEY, new).is_ok() {
                return Ok(true);
            }
            drop(leaf);
            self.forest()
                .for_need(crate::Need::Vital)
                .make_room(system::SEQUENCES, PASS_KEY, new.len())
                .await?;
        }
    }
}

fn decode(stored: Option<&[u8]>) -> Result<Option<Pass>> {
    stored.map(postcard::from_bytes).transpose().map_err(|_| Error::malformed("vacuum's place"))
}
