//! When a row's additions are folded (rule 26).
//!
//! A holder folds as it is told of their endings: all of a row's once the last has ended, and on a hot
//! row, where that moment never comes, a few at a time. That asks nobody, so no slow node can keep the
//! others' additions in the cell (journal/folding.md).
//!
//! An ending can be lost, or go to a node that lacks the leaf. So a full cell, or one that is not at
//! its home, is folded in *rounds*, each of which first asks about the additions that it finds.

use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_cache::{Seniority, Tally};
use baton_host::{Instant, rare};
use baton_model::{BlockId, HashMap};
use baton_tree::Tree;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use super::store::Lack;
use crate::Result;
use crate::commit::knowledge::{Knowledge, LATEST, Standing};
use crate::database::NodeState;
use crate::row::cell::Cell;
use crate::spans::Key;
use crate::watched::Watched;

/// A fold logs much of the cell, so it waits for this many additions to have ended.
const WORTH_A_FOLD: usize = 16;
/// A full cell that has made no room for this long may be waiting for those who wait for it.
const STALLED_AFTER: Duration = Duration::from_millis(250);
const REST_AFTER_NO_GAIN: Duration = Duration::from_millis(2);

/// The rows that this node is folding, or at which anybody here waits for room.
#[derive(Default)]
pub struct Folders(Mutex<HashMap<(Tree, Key), Weak<Folder>>>);

pub struct Folder {
    rounds: Watched<Rounds>,
    line: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct Rounds {
    is_wanted: bool,
    is_running: bool,
    finished: u64,
    last_gain: Instant,
    is_stalled: bool,
}

impl Folders {
    fn find(&self, tree: Tree, key: &[u8]) -> Option<Arc<Folder>> {
        self.0.lock().get(&(tree, key.into()))?.upgrade()
    }
}

impl Folder {
    /// Has those who wait for room try again.
    fn end_round(&self, has_gained: bool) {
        self.rounds.update(|rounds| {
            rounds.finished += 1;
            rounds.last_gain = if has_gained { baton_host::now() } else { rounds.last_gain };
            rounds.is_stalled = rounds.last_gain.elapsed() > STALLED_AFTER;
        });
    }

    /// Waits for the end of a round. False if the cell has stalled, and the caller must instead wait for
    /// one of its transactions, where the search for deadlocks can see that.
    pub async fn await_round(&self) -> bool {
        let seen = self.rounds.lock().finished;
        let is_over =
            |it: &mut Rounds| (it.is_stalled || it.finished > seen).then_some(!it.is_stalled);
        self.rounds.until(is_over).await
    }

    /// Only the first in line tries the cell again, so a crowd costs nobody any work.
    pub async fn join_line(&self) -> OwnedMutexGuard<()> {
        self.line.clone().lock_owned().await
    }
}

impl NodeState {
    /// Call it when one of a row's additions has ended. `leaf` is where the row was.
    pub fn fold_if_due(self: &Arc<Self>, tree: Tree, key: &[u8], leaf: Option<BlockId>) {
        let needs_round = || -> Result<bool> {
            let Some(mut leaf) = leaf.and_then(|id| self.forest().try_write(tree, id, key)) else {
                return Ok(true);
            };
            let standing = |xid| self.standing(xid, LATEST);
            let (mut ended, mut unknown, mut open) = (0, 0, 0);
            for addition in Cell::parse(leaf.get(key).unwrap_or_default())?.additions.iter().rev() {
                *match standing(addition.xid) {
                    Standing::Unknown => &mut unknown,
                    Standing::Open | Standing::Queued(..) => &mut open,
                    _ => &mut ended,
                } += 1;
                if ended == WORTH_A_FOLD {
                    rare!("addition: it is folded ahead of open ones");
                    break;
                }
            }
            if ended == WORTH_A_FOLD || unknown + open == 0 {
                let lack = self.fold((tree, key), &mut leaf, standing)?;
                drop(leaf);
                if ended == WORTH_A_FOLD {
                    self.folders.find(tree, key).inspect(|folder| folder.end_round(true));
                }
                return Ok(lack.is_some());
            }
            // Only the row's home is told how other nodes' additions end.
            Ok(unknown > 0 && self.addition_target(tree, key).is_none_or(|it| it.home != self.id))
        };
        if needs_round() != Ok(false) {
            self.fold_soon(tree, key);
        }
    }

    /// Sees to it that a round begins after this call.
    pub fn fold_soon(self: &Arc<Self>, tree: Tree, key: &[u8]) -> Arc<Folder> {
        let row = (tree, Key::from(key));
        let folder = {
            let mut folders = self.folders.0.lock();
            folders.get(&row).and_then(Weak::upgrade).unwrap_or_else(|| {
                let rounds =
                    Watched::new(Rounds { last_gain: baton_host::now(), ..Rounds::default() });
                let folder = Arc::new(Folder { rounds, line: Arc::default() });
                folders.retain(|_, folder| folder.strong_count() > 0);
                folders.insert(row.clone(), Arc::downgrade(&folder));
                folder
            })
        };
        let was_running = {
            let mut rounds = folder.rounds.lock();
            rounds.is_wanted = true;
            std::mem::replace(&mut rounds.is_running, true)
        };
        if !was_running {
            let (node, folder) = (self.clone(), folder.clone());
            self.life.spawn(async move { node.run_rounds(&folder, row.0, &row.1).await });
        }
        folder
    }

    async fn run_rounds(&self, folder: &Folder, tree: Tree, key: &[u8]) {
        let goes_on = || {
            let mut rounds = folder.rounds.lock();
            rounds.is_running = std::mem::take(&mut rounds.is_wanted);
            rounds.is_running
        };
        while goes_on() {
            // Whoever needs the row meets the same error.
            let has_gained = self.fold_round(tree, key).await.unwrap_or(false);
            if !has_gained {
                baton_host::sleep(REST_AFTER_NO_GAIN).await;
            }
            folder.end_round(has_gained);
        }
    }

    /// False if the row has additions, and all of them are still open.
    async fn fold_round(&self, tree: Tree, key: &[u8]) -> Result<bool> {
        self.counters.fold_rounds.add_one();
        let (forest, mut knowledge) = (self.forest(), Knowledge::new(LATEST));
        let adders = {
            let leaf = forest.read(tree, key).await?;
            Vec::from_iter(Cell::parse(leaf.get(key).unwrap_or_default())?.adders())
        };
        adders.iter().for_each(|&xid| _ = knowledge.look(self, None, xid));
        knowledge.learn(self).await?;
        let mut standing = |xid| match self.standing(xid, LATEST) {
            Standing::Unknown => knowledge.look(self, None, xid),
            known => known,
        };
        if !adders.iter().any(|&xid| standing(xid).has_let_go()) {
            return Ok(adders.is_empty());
        }
        rare!("addition: a round folds it");
        self.cache.pace(&Tally::begun(), forest.limits().cell).await?;
        loop {
            let mut leaf = forest.write_as(tree, key, Seniority::BLOCKER).await?;
            let lack = self.fold((tree, key), &mut leaf, &mut standing)?;
            drop(leaf);
            match lack {
                None => return Ok(true),
                Some(Lack::Room(len)) => forest.make_room(tree, key, len).await?,
                Some(Lack::VersionBlock) => self.ready_history().await?,
            }
        }
    }
}
