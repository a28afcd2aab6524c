//! The leaves that a connection keeps on its node, from its prefetch until its commit stamps them.
//!
//! A transaction that waits for a block while it holds a hot row makes every node wait with it, and
//! the queue that forms never drains. So a pipeline that will commit without hearing from its
//! client *gathers* its leaves before its first row lock: it waits until all are here at one
//! moment, with its rows free. It then *dashes* to its commit, holding its locks for microseconds.
//! A dashing transaction takes a free row without queueing, since the cache already gives nodes
//! their turns.

use std::pin::pin;
use std::time::Duration;

use baton_cache::Linger;
use baton_model::BlockId;
use baton_tree::{LeafMut, Tree};
use futures::FutureExt;

use crate::commit::knowledge::LATEST;
use crate::commit::status::{Inquiry, Report};
use crate::database::Node;
use crate::row::cell;
use crate::session::SessionId;
use crate::spans::Key;
use crate::{Connection, Result, Statement, Xid};

const MAX_KEPT: usize = 16;
/// A longer pipeline is prefetched but not gathered.
const MAX_GATHERED: usize = 8;
/// After this many leaves have slipped away, the transaction takes its chances.
const MAX_FETCHES: u8 = 100;
/// A gathered leaf may keep another node waiting 2^this times as long as a written one. It must
/// outlast another hot leaf's round of the nodes, so it rises with each few failures.
const PATIENCE: u8 = 2;
const MOST_PATIENCE: u8 = 5;
/// How long a pipeline waits for a row's holder before it takes its first lock all the same.
const GIVE_WAY: Duration = Duration::from_millis(50);
/// The same for a holder that is dashing too, which at worst is waiting for a leaf to go round the
/// nodes. Pipelines that went ahead then would each hold a hot row through a round of their own.
const GIVE_WAY_TO_DASH: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Pace {
    #[default]
    Walking,
    /// It has no lock yet on a row that others want, so it may gather again.
    Gathered,
    Dashing,
}

#[derive(Default)]
pub struct Leaves {
    kept: Vec<(Tree, Linger)>,
    /// The keys that have been prefetched for writing, with their leaves as last seen.
    wanted: Vec<(BlockId, Tree, Key)>,
    /// How many such prefetches are waiting.
    fetching: usize,
    /// How many leaves have been fetched again.
    fetches: u8,
    /// It has given way to a slow transaction, and will not do so again.
    is_impatient: bool,
    pace: Pace,
}

impl Leaves {
    /// Keeps a leaf that has been written, to be stamped.
    pub fn keep(&mut self, tree: Tree, leaf: &LeafMut<'_>) {
        self.keep_for(tree, leaf, 0);
    }

    fn keep_gathered(&mut self, tree: Tree, leaf: &LeafMut<'_>) {
        self.keep_for(tree, leaf, (PATIENCE + self.fetches / 8).min(MOST_PATIENCE));
    }

    fn keep_for(&mut self, tree: Tree, leaf: &LeafMut<'_>, patience: u8) {
        if self.kept.len() < MAX_KEPT && !self.has(leaf.block().id()) {
            self.kept.push((tree, leaf.block().linger_for(patience)));
        }
    }

    fn has(&self, leaf: BlockId) -> bool {
        self.kept.iter().any(|(_, kept)| kept.id() == leaf)
    }

    /// Lets the leaves go during a wait for another node, which may need them.
    pub fn loosen(&mut self) {
        self.kept.clear();
    }

    /// Ends the pipeline, and returns what it was keeping.
    pub fn finish(&mut self) -> Vec<Linger> {
        self.wanted.clear();
        (self.fetches, self.is_impatient, self.pace) = (0, false, Pace::Walking);
        self.kept.drain(..).map(|(_, linger)| linger).collect()
    }

    pub fn is_dashing(&self) -> bool {
        self.pace != Pace::Walking
    }

    pub fn note_row_lock(&mut self) {
        if self.pace == Pace::Gathered {
            self.pace = Pace::Dashing;
        }
    }

    /// The leaf that was gathered for `key`, or else the last of its tree to be kept.
    pub fn likely_leaf(&self, tree: Tree, key: &[u8]) -> Option<BlockId> {
        let wanted =
            self.wanted.iter().find(|wanted| wanted.1 == tree && key.starts_with(&wanted.2));
        let last_kept = self.kept.iter().rfind(|(owner, _)| *owner == tree);
        wanted.map(|wanted| wanted.0).or(last_kept.map(|(_, kept)| kept.id()))
    }

    /// After a wait for one row: whether anything else is now in the way, and it is not too late to
    /// gather again.
    pub fn should_gather(&mut self, node: &Node, own: SessionId, pinned: BlockId) -> bool {
        let is_unready = |(id, tree, key): &(BlockId, Tree, Key)| {
            let is_ready = |leaf| self.is_impatient || rival(node, own, &leaf, key).is_none();
            *id != pinned && !node.forest().try_write(*tree, *id, key).is_some_and(is_ready)
        };
        let should = self.may_gather() && self.wanted.iter().any(is_unready);
        if should {
            self.fetches += 1;
            self.loosen();
        }
        should
    }

    fn may_gather(&self) -> bool {
        self.pace == Pace::Gathered && self.fetches < MAX_FETCHES
    }

    /// Keeps the wanted leaves below the first that is missing. Since all nodes go in this one
    /// order, they never wait for each other in a circle.
    fn keep_wanted(&mut self, node: &Node, own: SessionId) -> Option<Obstacle> {
        self.wanted.sort_unstable_by_key(|&(leaf, ..)| leaf);
        for index in 0..self.wanted.len() {
            let (id, tree, ref key) = self.wanted[index];
            let Some(leaf) = node.forest().try_write(tree, id, key) else {
                return Some(Obstacle::Missing(id, tree, key.clone()));
            };
            let rival = rival(node, own, &leaf, key).filter(|_| !self.is_impatient);
            self.keep_gathered(tree, &leaf);
            if let Some(xid) = rival {
                return Some(Obstacle::Rival(xid));
            }
        }
        None
    }
}

enum Obstacle {
    Missing(BlockId, Tree, Key),
    Rival(Xid),
}

/// Another transaction that has written the row, and may not have let go.
fn rival(node: &Node, own: SessionId, leaf: &LeafMut<'_>, key: &[u8]) -> Option<Xid> {
    let xid = cell::newest_writer(leaf.get(key)?)?;
    let is_own = || node.writers.get(xid).is_some_and(|writer| writer.session == own);
    (!node.standing(xid, LATEST).has_let_go() && !is_own()).then_some(xid)
}

impl Node {
    /// Pins a block if it is here and is the leaf of `key`, even if another node has asked for it.
    pub async fn resume(&self, id: BlockId, tree: Tree, key: &[u8]) -> Option<LeafMut<'_>> {
        self.forest().as_leaf(tree, self.cache.resume(id).await?, key)
    }
}

struct Fetching<'c>(&'c Connection);

impl Drop for Fetching<'_> {
    fn drop(&mut self) {
        self.0.0.leaves.borrow_mut().fetching -= 1;
    }
}

impl Connection {
    async fn fetch_for_write(&self, tree: Tree, key: &[u8]) -> Result<()> {
        self.0.leaves.borrow_mut().fetching += 1;
        let _fetching = Fetching(self);
        let mut pinning = pin!(self.node().forest().write(tree, key));
        let leaf = match pinning.as_mut().now_or_never() {
            Some(leaf) => leaf?,
            None => {
                self.0.leaves.borrow_mut().loosen();
                self.interruptible(pinning).await??
            }
        };
        let mut leaves = self.0.leaves.borrow_mut();
        if leaves.wanted.len() == MAX_GATHERED {
            leaves.pace = Pace::Walking;
        }
        if leaves.pace == Pace::Gathered {
            leaves.wanted.push((leaf.block().id(), tree, key.into()));
        }
        // The last to come is probably the hottest, and would be a long time coming back.
        match leaves.pace {
            _ if leaves.fetching > 1 => {}
            Pace::Gathered => leaves.keep_gathered(tree, &leaf),
            _ => leaves.keep(tree, &leaf),
        }
        Ok(())
    }

    /// Runs the prefetches of a pipeline that will commit with no wait for the client, and then
    /// waits until all the leaves that it will write are here together.
    pub async fn gather(&self, prefetches: impl Future) {
        {
            let mut leaves = self.0.leaves.borrow_mut();
            leaves.finish();
            leaves.pace = Pace::Gathered;
        }
        prefetches.await;
        drop(self.gather_again().await);
    }

    pub(crate) async fn gather_again(&self) -> Result<()> {
        loop {
            let obstacle = {
                let mut leaves = self.0.leaves.borrow_mut();
                let obstacle =
                    leaves.may_gather().then(|| leaves.keep_wanted(self.node(), self.0.session.id));
                let Some(obstacle) = obstacle.flatten() else { return Ok(()) };
                leaves.fetches += 1;
                obstacle
            };
            match obstacle {
                Obstacle::Missing(id, tree, key) => {
                    Box::pin(self.fetch_again(id, tree, &key)).await?
                }
                Obstacle::Rival(xid) => Box::pin(self.give_way_to(xid)).await?,
            }
        }
    }

    async fn fetch_again(&self, id: BlockId, tree: Tree, key: &[u8]) -> Result<()> {
        // It may only have been pinned by another thread.
        if let Some(leaf) = self.interruptible(self.node().resume(id, tree, key)).await? {
            self.0.leaves.borrow_mut().keep_gathered(tree, &leaf);
            return Ok(());
        }
        self.0.leaves.borrow_mut().kept.retain(|(_, kept)| kept.id() < id);
        baton_host::rare!("gathered-leaf-slips-away");
        self.node().counters.refetches.add_one();
        let leaf = self.interruptible(self.node().forest().write(tree, key)).await??;
        let mut leaves = self.0.leaves.borrow_mut();
        leaves.keep_gathered(tree, &leaf);
        let moved = leaves.wanted.iter_mut().filter(|wanted| (wanted.1, &*wanted.2) == (tree, key));
        moved.for_each(|wanted| wanted.0 = leaf.block().id());
        Ok(())
    }

    /// Waits a while for a row's holder, with no lock taken. If it is slow, the pipeline goes on,
    /// and queues for the row like any other transaction.
    async fn give_way_to(&self, xid: Xid) -> Result<()> {
        let node = self.node();
        let report = match node.writers.get(xid) {
            Some(rival) if rival.outspin() => return Ok(()),
            Some(rival) => rival.progress.lock().as_open(),
            None => self.interruptible(node.inquire(xid, Inquiry::AsOf(LATEST))).await??,
        };
        if let Report::Open { is_dashing, .. } = report
            && !node.standing(xid, LATEST).has_let_go()
        {
            let limit = if is_dashing { GIVE_WAY_TO_DASH } else { GIVE_WAY };
            let limit = self.0.timeouts.get().lock.map_or(limit, |lock| lock.min(limit));
            self.0.leaves.borrow_mut().loosen();
            let waiting = baton_host::timeout(limit, node.released(xid, 0));
            if self.interruptible(waiting).await?.is_err() {
                self.0.leaves.borrow_mut().is_impatient = true;
            }
        }
        Ok(())
    }
}

impl Statement {
    /// Brings the key's leaf to this node. Join several, before the first row lock is taken.
    pub async fn prefetch(&self, tree: Tree, key: &[u8], for_write: bool) {
        let connection = self.transaction().connection();
        // Whatever goes wrong will go wrong again for the real read or write.
        if for_write {
            drop(connection.fetch_for_write(tree, key).await);
        } else {
            drop(connection.interruptible(connection.node().forest().read(tree, key)).await);
        }
    }
}
