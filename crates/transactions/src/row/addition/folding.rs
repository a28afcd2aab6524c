//! When a row's additions are folded (rule 26).
//!
//! A holder folds as it is told of their endings: all of a row's once the last has ended, and on a hot
//! row, where that moment never comes, a few at a time. That asks nobody, so no slow node can keep the
//! others' additions in the cell (journal/folding.md).
//!
//! An ending can be lost, or go to a node that lacks the leaf. So a cell that is not at its home is folded in
//! *rounds*, each of which first asks about the additions that it finds. So is one with sheets now and then, and a full one
//! if no sheet can make room.

use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_cache::{Seniority, Tally};
use baton_host::{Instant, rare};
use baton_model::{BlockId, HashMap};
use baton_tree::{LeafMut, Tree};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::overflow::Fetcher;
use super::sheet::{self, Sheets};
use super::store::Lack;
use crate::commit::knowledge::{Knowledge, LATEST, Standing};
use crate::database::NodeState;
use crate::row::cell::Cell;
use crate::spans::Key;
use crate::watched::Watched;
use crate::{Result, Xid};

/// A fold logs much of the cell, so it waits for this many additions to have ended.
const WORTH_A_FOLD: usize = 16;
/// It also takes a look at every addition. So however many a row has, it gets about this many folds while they all end.
const FOLDS_PER_TURNOVER: usize = 16;
/// A cell with sheets gets a round this long after a fold, for the additions whose endings were lost or forgotten.
const ROUND_AFTER: Duration = Duration::from_millis(500);
/// So many posts at the head of the line try a full cell again. One alone would let them in no faster than it is woken.
const FRONT_OF_LINE: usize = 32;
/// So many of a row's posts may queue for its leaf. Each pin of a block looks at all who do.
const AT_THE_LEAF: usize = 256;
/// A full cell that has made no room for this long may be waiting for those who wait for it.
const STALLED_AFTER: Duration = Duration::from_millis(250);
const REST_AFTER_NO_GAIN: Duration = Duration::from_millis(2);

/// The rows that this node is folding, or at which anybody here waits for room.
#[derive(Default)]
pub struct Folders(Mutex<HashMap<(Tree, Key), Weak<Folder>>>);

pub struct Folder {
    rounds: Watched<Rounds>,
    line: Arc<Semaphore>,
    at_the_leaf: Semaphore,
}

/// A wait for room in a cell.
pub struct Room {
    folder: Arc<Folder>,
    /// The rounds that had finished when the room was asked for.
    seen: u64,
}

#[derive(Default)]
struct Rounds {
    is_wanted: bool,
    is_running: bool,
    is_planned: bool,
    is_writing_a_sheet: bool,
    finished: u64,
    last_gain: Instant,
    is_stalled: bool,
}

impl Folders {
    fn find(&self, tree: Tree, key: &[u8]) -> Option<Arc<Folder>> {
        self.0.lock().get(&(tree, key.into()))?.upgrade()
    }

    fn of(&self, row: &(Tree, Key)) -> Arc<Folder> {
        let mut folders = self.0.lock();
        folders.get(row).and_then(Weak::upgrade).unwrap_or_else(|| {
            let rounds = Watched::new(Rounds { last_gain: baton_host::now(), ..Rounds::default() });
            let folder = Arc::new(Folder {
                rounds,
                line: Semaphore::new(FRONT_OF_LINE).into(),
                at_the_leaf: Semaphore::new(AT_THE_LEAF),
            });
            folders.retain(|_, folder| folder.strong_count() > 0);
            folders.insert(row.clone(), Arc::downgrade(&folder));
            folder
        })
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
}

impl Room {
    /// Waits for a new sheet, or the end of a round. False if the cell has stalled, and the caller must instead wait for
    /// one of its transactions, where the search for deadlocks can see that.
    pub async fn await_round(&self) -> bool {
        let is_over = |it: &mut Rounds| (it.finished > self.seen).then_some(!it.is_stalled);
        self.folder.rounds.until(is_over).await
    }

    /// Only the first in line try the cell again, so a crowd costs nobody any work.
    pub async fn join_line(&self) -> OwnedSemaphorePermit {
        self.folder.line.clone().acquire_owned().await.expect("it is never closed")
    }
}

/// Says yes for one in so many transactions.
fn is_one_in(count: usize, xid: Xid) -> bool {
    (xid.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32).is_multiple_of(count as u64)
}

impl NodeState {
    /// Call it when one of a row's additions, that of `xid`, has ended. `leaf` is where the row was.
    pub fn fold_if_due(self: &Arc<Self>, tree: Tree, key: &[u8], xid: Xid, leaf: Option<BlockId>) {
        let needs_round = || -> Result<bool> {
            let Some(mut leaf) = leaf.and_then(|id| self.forest().try_write(tree, id, key)) else {
                return Ok(true);
            };
            let stored = leaf.get(key).unwrap_or_default();
            if sheet::has_sheets(stored) {
                let listed: usize = sheet::mentions(stored).map(|it| it.pending()).sum();
                if !is_one_in(1 + listed / FOLDS_PER_TURNOVER, xid) {
                    return Ok(false);
                }
                self.fold_later(tree, key);
            }
            let Some(sheets) = self.sheets.of(stored) else { return Ok(true) };
            let standing = |xid| self.standing(xid, LATEST);
            let (mut ended, mut unknown, mut open) = (0, 0, 0);
            for addition in Cell::parse_with(stored, &sheets)?.additions.iter().rev() {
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
                let lack = self.fold((tree, key), &mut leaf, &sheets, standing)?;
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

    /// For a posted addition.
    pub async fn pin_for_addition(
        &self,
        row @ (tree, key): (Tree, &[u8]),
        seniority: Seniority,
    ) -> Result<(LeafMut<'_>, Sheets)> {
        // Only a row that has overflowed its cell can have such a crowd.
        let folder = self.folders.find(tree, key);
        let _place = match &folder {
            Some(folder) => folder.at_the_leaf.acquire().await.ok(),
            None => None,
        };
        self.pin_with_sheets(row, seniority).await
    }

    /// Call it when a cell is full. A new sheet waits for nobody, so that is tried first.
    pub fn ask_for_room(self: &Arc<Self>, tree: Tree, key: &[u8]) -> Room {
        let row = (tree, Key::from(key));
        let folder = self.folders.of(&row);
        let (may_write, mut rounds) = (self.may_write_sheets(), folder.rounds.lock());
        let seen = rounds.finished;
        let starts = may_write && !std::mem::replace(&mut rounds.is_writing_a_sheet, true);
        drop(rounds);
        if starts {
            let (node, folder) = (self.clone(), folder.clone());
            self.life.spawn(async move {
                // A round can do without the room on disk, and meets any other error itself.
                let has_gained = node.write_sheet((row.0, &row.1)).await.unwrap_or(false);
                folder.rounds.lock().is_writing_a_sheet = false;
                if has_gained { folder.end_round(true) } else { node.fold_soon(row.0, &row.1) }
            });
        } else if !may_write {
            self.fold_soon(tree, key);
        }
        Room { folder, seen }
    }

    fn fold_later(self: &Arc<Self>, tree: Tree, key: &[u8]) {
        let row = (tree, Key::from(key));
        let (node, folder) = (self.clone(), self.folders.of(&row));
        if !std::mem::replace(&mut folder.rounds.lock().is_planned, true) {
            self.life.spawn(async move {
                baton_host::sleep(ROUND_AFTER).await;
                folder.rounds.lock().is_planned = false;
                node.fold_soon(row.0, &row.1);
            });
        }
    }

    /// Sees to it that a round begins after this call.
    pub fn fold_soon(self: &Arc<Self>, tree: Tree, key: &[u8]) {
        let row = (tree, Key::from(key));
        let folder = self.folders.of(&row);
        let was_running = {
            let mut rounds = folder.rounds.lock();
            rounds.is_wanted = true;
            std::mem::replace(&mut rounds.is_running, true)
        };
        if !was_running {
            let node = self.clone();
            self.life.spawn(async move { node.run_rounds(&folder, row.0, &row.1).await });
        }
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

    /// False if the row has additions, and none of them could be folded.
    async fn fold_round(&self, tree: Tree, key: &[u8]) -> Result<bool> {
        self.counters.fold_rounds.add_one();
        let (forest, mut knowledge) = (self.forest(), Knowledge::new(LATEST));
        let mut fetcher = Fetcher::default();
        let (adders, before) = loop {
            let stored = forest.read(tree, key).await?.get(key).unwrap_or_default().to_vec();
            if let Some(sheets) = fetcher.read(self, tree, &stored).await? {
                let adders = Vec::from_iter(Cell::parse_with(&stored, &sheets)?.adders());
                break (adders, stored);
            }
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
            let (mut leaf, sheets) = self.pin_with_sheets((tree, key), Seniority::BLOCKER).await?;
            let lack = self.fold((tree, key), &mut leaf, &sheets, &mut standing)?;
            let has_changed = leaf.get(key) != Some(&before);
            drop(leaf);
            match lack {
                None => return Ok(has_changed),
                Some(Lack::Room(len)) => forest.make_room(tree, key, len).await?,
                Some(Lack::VersionBlock) => self.ready_history().await?,
            }
        }
    }
}
