//! How a pipeline that will commit without hearing from its client takes its row locks.
//!
//! A transaction that waits for something while it holds a hot row makes every node wait with it,
//! and the queue that forms never drains. So such a pipeline *gathers* before its first row lock: it
//! waits until the leaves that it has yet to write are all here, with its rows free. It then
//! *dashes* to its commit, holding its locks for microseconds, and takes a free row without queueing.
//!
//! When much is contended, a gather can end only if it keeps one thing while it waits for another.
//! If every node did that, each would wait through the others' waits. So it takes the *baton*, a
//! block that holds nothing. All of one node's waiting pipelines share it, and they go first for
//! leaves and for free rows.

use std::pin::pin;
use std::time::Duration;

use baton_cache::Linger;
use baton_host::{Instant, rare};
use baton_model::BlockId;
use baton_model::waits::Cause;
use baton_tree::{FOREIGN_BLOCKS, LeafMut, Tree};
use futures::FutureExt;
use futures::future::try_join_all;
use smallvec::SmallVec;

use crate::commit::knowledge::LATEST;
use crate::commit::status::{Inquiry, Report};
use crate::row::cell;
use crate::spans::Key;
use crate::{Connection, Error, Result, Statement, Xid};

/// A longer pipeline is prefetched but not gathered.
const MAX_GATHERED: usize = 8;
const BATON: BlockId = BlockId(FOREIGN_BLOCKS.start);
/// The baton and its leaves may keep another node waiting 2^this times as long as a written leaf.
const PATIENCE: u8 = 6;
/// A pipeline that has had the baton this often, or met this many obstacles of any kind, queues like
/// any other transaction.
const MAX_BATONS: u8 = 3;
const MAX_OBSTACLES: u8 = 64;
/// How long a pipeline waits for one holder of a row before it takes its other locks all the same.
const GIVE_WAY: Duration = Duration::from_millis(50);
/// The same for a holder that is dashing too, which at worst is waiting for a leaf. With the baton,
/// a pipeline gives way only to those, and queues behind the others at once.
const GIVE_WAY_TO_DASH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Gathering {
    /// The keys that have been prefetched for writing and not yet written.
    wanted: SmallVec<[Wanted; 3]>,
    /// It holds a lock on a row that others may want, and so has stopped gathering.
    has_locked: bool,
    /// It has waited out one obstacle by itself, and takes the baton for the next.
    has_waited: bool,
    /// With the time at which it came.
    baton: Option<(Linger, Instant)>,
    batons: u8,
    obstacles: u8,
    /// The transactions that it would rather queue behind than give way to.
    slow: Vec<Xid>,
}

#[derive(Clone)]
struct Wanted {
    /// As last seen.
    leaf: BlockId,
    tree: Tree,
    key: Key,
}

enum Obstacle {
    Missing(Wanted),
    /// Another transaction has written the row, and may not have let go.
    Rival(Xid),
}

impl Wanted {
    fn is(&self, tree: Tree, key: &[u8]) -> bool {
        self.tree == tree && key.starts_with(&self.key)
    }
}

impl Gathering {
    pub fn has_baton(&self) -> bool {
        self.baton.as_ref().is_some_and(|(_, since)| since.elapsed() < Linger::limit(PATIENCE))
    }

    /// Whether others are waiting for it, or soon will be.
    pub fn is_in_the_way(&self) -> bool {
        self.has_locked || self.has_baton()
    }

    fn goes_on(&self) -> bool {
        let may_wait = self.batons < MAX_BATONS || self.has_baton();
        !self.has_locked && may_wait && self.obstacles < MAX_OBSTACLES
    }

    pub fn leaf_of(&self, tree: Tree, key: &[u8]) -> Option<BlockId> {
        self.wanted.iter().find(|wanted| wanted.is(tree, key)).map(|wanted| wanted.leaf)
    }

    pub fn note_write(&mut self, tree: Tree, key: &[u8], is_insert: bool) {
        self.has_locked |= !is_insert;
        self.wanted.retain(|wanted| !wanted.is(tree, key));
        if self.wanted.is_empty() {
            self.baton = None;
        }
    }
}

struct Fetching<'c>(&'c Connection);

impl Drop for Fetching<'_> {
    fn drop(&mut self) {
        self.0.0.leaves.borrow_mut().fetching -= 1;
    }
}

impl Connection {
    /// Runs the prefetches of a pipeline that will commit with no wait for the client, and has it
    /// gather their leaves at its first row lock.
    pub async fn gather(&self, prefetches: impl Future) {
        {
            let mut leaves = self.0.leaves.borrow_mut();
            leaves.finish();
            leaves.gathering = Some(Gathering::default());
        }
        prefetches.await;
    }

    fn gathering<T>(&self, change: impl FnOnce(&mut Gathering) -> T) -> T {
        change(self.0.leaves.borrow_mut().gathering.as_mut().expect("it is gathering"))
    }

    async fn fetch_for_write(&self, tree: Tree, key: &[u8]) -> Result<()> {
        self.0.leaves.borrow_mut().fetching += 1;
        let _fetching = Fetching(self);
        let mut pinning = pin!(self.node().forest().write(tree, key));
        let (leaf, was_away) = match pinning.as_mut().now_or_never() {
            Some(leaf) => (leaf?, false),
            None => (self.interruptible(pinning).await??, true),
        };
        let mut leaves = self.0.leaves.borrow_mut();
        leaves.gathering.take_if(|gathering| gathering.wanted.len() == MAX_GATHERED);
        if let Some(gathering) = &mut leaves.gathering {
            gathering.wanted.push(Wanted { leaf: leaf.block().id(), tree, key: key.into() });
        }
        // The last to come is probably the hottest, and would be a long time coming back.
        if was_away && leaves.fetching == 1 {
            leaves.keep(tree, &leaf);
        }
        Ok(())
    }

    /// With the leaf of a row that is about to be locked: whether to gather first.
    pub(crate) fn must_gather(&self, pinned: &LeafMut<'_>) -> bool {
        self.find_obstacle(Some(pinned)).is_some()
    }

    /// If it is gathering and nothing is in the way, this keeps all the wanted leaves.
    fn find_obstacle(&self, pinned: Option<&LeafMut<'_>>) -> Option<Obstacle> {
        let mut leaves = self.0.leaves.borrow_mut();
        let gathering = leaves.gathering.as_ref().filter(|gathering| gathering.goes_on())?;
        let mut others = SmallVec::<[(Tree, LeafMut<'_>); 2]>::new();
        for wanted in &gathering.wanted {
            let is_its = |leaf: &&LeafMut<'_>| leaf.block().id() == wanted.leaf;
            if !pinned.into_iter().chain(others.iter().map(|other| &other.1)).any(|it| is_its(&it))
            {
                match self.node().forest().try_write(wanted.tree, wanted.leaf, &wanted.key) {
                    Some(leaf) => others.push((wanted.tree, leaf)),
                    None => return Some(Obstacle::Missing(wanted.clone())),
                }
            }
            let leaf = pinned.into_iter().chain(others.iter().map(|other| &other.1)).find(is_its);
            let rival = self.rival(leaf.expect("it is pinned"), &wanted.key);
            if let Some(xid) = rival.filter(|&xid| !gathering.slow.contains(&xid)) {
                return Some(Obstacle::Rival(xid));
            }
        }
        others.iter().for_each(|(tree, leaf)| leaves.keep(*tree, leaf));
        None
    }

    fn rival(&self, leaf: &LeafMut<'_>, key: &[u8]) -> Option<Xid> {
        let (node, xid) = (self.node(), cell::newest_writer(leaf.get(key)?)?);
        let is_own = || node.writers.get(xid).is_some_and(|it| it.session == self.0.session.id);
        (!node.standing(xid, LATEST).has_let_go() && !is_own()).then_some(xid)
    }

    /// Returns once the pipeline should try for its first row lock again.
    pub(crate) async fn clear_obstacles(&self) -> Result<()> {
        while let Some(obstacle) = self.find_obstacle(None) {
            self.gathering(|gathering| gathering.obstacles += 1);
            let has_baton = self.gathering(|gathering| gathering.has_baton());
            match obstacle {
                // It may only have been pinned by another thread.
                Obstacle::Missing(wanted) if self.keep_if_here(&wanted).await? => {}
                Obstacle::Missing(_) if has_baton => self.fetch_all().await?,
                Obstacle::Missing(wanted) => self.wait_out(self.fetch_again(&wanted)).await?,
                Obstacle::Rival(xid) => match self.ask_about(xid).await? {
                    None => {}
                    Some(GIVE_WAY) if has_baton => self.gathering(|it| it.slow.push(xid)),
                    Some(limit) if has_baton => self.give_way_to(xid, limit).await?,
                    Some(limit) => self.wait_out(self.give_way_to(xid, limit)).await?,
                },
            }
        }
        Ok(())
    }

    /// Waits for one obstacle while keeping nothing, unless that has been tried.
    async fn wait_out(&self, obstacle: impl Future<Output = Result<()>>) -> Result<()> {
        self.0.leaves.borrow_mut().loosen();
        match self.gathering(|gathering| std::mem::replace(&mut gathering.has_waited, true)) {
            false => obstacle.await,
            true => self.take_baton().await,
        }
    }

    async fn take_baton(&self) -> Result<()> {
        rare!("pipeline-takes-the-baton");
        let node = self.node();
        node.counters.batons.add_one();
        self.gathering(|gathering| gathering.baton = None);
        let baton = self
            .interruptible(Cause::Lock.during(node.cache.write(BATON)))
            .await??
            .linger_for(PATIENCE);
        self.gathering(|gathering| {
            gathering.baton = Some((baton, baton_host::now()));
            (gathering.batons, gathering.has_waited) = (gathering.batons + 1, false);
        });
        Ok(())
    }

    /// With the baton: keeps each leaf while the rest come.
    async fn fetch_all(&self) -> Result<()> {
        let wanted = self.gathering(|gathering| gathering.wanted.clone());
        let fetch = async |Wanted { tree, key, .. }: &Wanted| {
            let leaf = self.interruptible(self.node().forest().write_first(*tree, key)).await??;
            self.keep_fetched(*tree, key, &leaf, PATIENCE);
            Ok::<_, Error>(())
        };
        self.0.leaves.borrow_mut().loosen();
        try_join_all(wanted.iter().map(fetch)).await.map(drop)
    }

    async fn keep_if_here(&self, Wanted { leaf, tree, key }: &Wanted) -> Result<bool> {
        let leaf = self.interruptible(self.node().resume(*leaf, *tree, key)).await?;
        Ok(leaf.map(|leaf| self.0.leaves.borrow_mut().keep(*tree, &leaf)).is_some())
    }

    async fn fetch_again(&self, Wanted { tree, key, .. }: &Wanted) -> Result<()> {
        rare!("gathered-leaf-slips-away");
        self.node().counters.refetches.add_one();
        let leaf = self.interruptible(self.node().forest().write(*tree, key)).await??;
        self.keep_fetched(*tree, key, &leaf, 0);
        Ok(())
    }

    fn keep_fetched(&self, tree: Tree, key: &Key, leaf: &LeafMut<'_>, patience: u8) {
        self.0.leaves.borrow_mut().keep_for(tree, leaf, patience);
        self.gathering(|gathering| {
            let moved = gathering.wanted.iter_mut().filter(|it| (it.tree, &it.key) == (tree, key));
            moved.for_each(|wanted| wanted.leaf = leaf.block().id());
        });
    }

    /// How long to give way to a rival, or `None` if it has let go.
    async fn ask_about(&self, xid: Xid) -> Result<Option<Duration>> {
        let node = self.node();
        let report = match node.writers.get(xid) {
            Some(rival) if rival.outspin() => return Ok(None),
            Some(rival) => rival.progress.lock().as_open(),
            None => self.interruptible(node.inquire(xid, Inquiry::AsOf(LATEST))).await??,
        };
        Ok(match report {
            _ if node.standing(xid, LATEST).has_let_go() => None,
            Report::Open { is_dashing: true, .. } => Some(GIVE_WAY_TO_DASH),
            _ => Some(GIVE_WAY),
        })
    }

    /// Waits a while for a row's holder, with no lock taken.
    async fn give_way_to(&self, xid: Xid, limit: Duration) -> Result<()> {
        self.0.leaves.borrow_mut().loosen();
        let limit = self.0.timeouts.get().lock.map_or(limit, |lock| lock.min(limit));
        let waiting = baton_host::timeout(limit, Cause::Lock.during(self.node().released(xid, 0)));
        if self.interruptible(waiting).await?.is_err() {
            self.gathering(|gathering| gathering.slow.push(xid));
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
