//! How a pipeline that will commit without hearing from its client takes its row locks.
//!
//! A transaction that waits for something while it holds a hot row makes every node wait with it,
//! and the queue that forms never drains. So such a pipeline *gathers* before its first row lock: it
//! waits until the leaves that it has yet to write are all here, with its rows free. It then
//! *dashes* to its commit, holding its locks for microseconds, and takes a free row without queueing.
//!
//! It keeps each leaf while the rest come, and loses one only to an older transaction. So however
//! much is contended, the oldest pipeline gathers at its first try.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use baton_cache::Seniority;
use baton_host::{planted, rare};
use baton_model::BlockId;
use baton_model::waits::Cause;
use baton_tree::{LeafMut, Tree};
use futures::FutureExt;
use futures::future::try_join_all;
use smallvec::SmallVec;

use crate::commit::knowledge::LATEST;
use crate::commit::status::{Inquiry, Report};
use crate::leaves::Touch;
use crate::locks::line::order::Tempo;
use crate::row::cell::{self, Cell, Settled};
use crate::spans::Key;
use crate::{Connection, Result, RowLock, Statement, Xid};

/// A longer pipeline is prefetched but not gathered.
const MAX_GATHERED: usize = 8;
/// A pipeline that has met this many obstacles queues like any other transaction. Its cache may be
/// too small for its leaves, or its rows never free at one time.
const MAX_OBSTACLES: u8 = 64;
/// One that still meets pipelines of its own node after this many is in a crowd of them.
const OBSTACLES_IN_A_CROWD: u8 = 4;
/// How long a pipeline waits for one holder of a row before it takes its other locks all the same.
const GIVE_WAY: Duration = Duration::from_millis(50);
/// The same for a holder that is dashing too, which at worst is waiting for a leaf.
const GIVE_WAY_TO_DASH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Gathering {
    /// The keys that have been prefetched for writing and not yet written.
    wanted: SmallVec<[Wanted; 3]>,
    /// It holds a lock on a row that others may want, and so has stopped gathering.
    has_locked: bool,
    obstacles: u8,
    /// It has a lock that must not wait, and so may not wait for any row's holder ahead of its turn.
    never_waits: bool,
    /// It has given way in vain. To do so again might cost it its turn at every row, over and over.
    has_given_up: bool,
    /// The holders that it has done so for. One may be waiting for it, which no search for deadlocks can see.
    outwaited_by: SmallVec<[Xid; 1]>,
    /// It has leaves to gather, and has met no holder that may be waiting for its client.
    pub is_among_pipelines: bool,
}

#[derive(Clone)]
struct Wanted {
    /// As last seen.
    leaf: BlockId,
    tree: Tree,
    key: Key,
}

enum Obstacle {
    MissingLeaf,
    /// Another transaction has written the row, and may not have let go.
    Rival(Xid),
}

impl Wanted {
    fn is(&self, tree: Tree, key: &[u8]) -> bool {
        self.tree == tree && key.starts_with(&self.key)
    }
}

impl Gathering {
    /// The end of a block may come as a pipeline, when its earlier statements have locked rows.
    pub fn new(has_locked: bool) -> Self {
        Self {
            has_locked: has_locked && !planted!("pipeline-gives-way-with-a-row-locked"),
            ..Self::default()
        }
    }

    fn goes_on(&self) -> bool {
        !self.has_locked
            && !self.never_waits
            && !self.has_given_up
            && self.obstacles < MAX_OBSTACLES
    }

    /// For a pipeline whose turn has come in a line, which it may have joined because it gave up.
    pub fn try_again(&mut self) {
        (self.has_given_up, self.obstacles) =
            (false, self.obstacles.min(MAX_OBSTACLES - OBSTACLES_IN_A_CROWD));
    }

    pub fn has_locked(&self) -> bool {
        self.has_locked
    }

    pub fn leaf_of(&self, tree: Tree, key: &[u8]) -> Option<BlockId> {
        self.wanted.iter().find(|wanted| wanted.is(tree, key)).map(|wanted| wanted.leaf)
    }

    pub fn note_write(&mut self, tree: Tree, key: &[u8], touch: Touch) {
        self.has_locked |= touch != Touch::Adds;
        if touch != Touch::Locks {
            self.wanted.retain(|wanted| !wanted.is(tree, key));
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
        self.0.leaves.borrow_mut().begin_gathering(self.node().cache.seniority_now());
        prefetches.await;
    }

    /// Call it after [`Self::gather`] if the pipeline has a `NOWAIT` or a `SKIP LOCKED`.
    pub fn never_give_way(&self) {
        self.0.leaves.borrow_mut().gathering.iter_mut().for_each(|it| it.never_waits = true);
    }

    fn gathering<T>(&self, change: impl FnOnce(&mut Gathering) -> T) -> T {
        change(self.0.leaves.borrow_mut().gathering.as_mut().expect("it is gathering"))
    }

    /// Brings a leaf here and keeps it. `known` is where the key was last seen.
    async fn fetch(
        &self,
        tree: Tree,
        key: &[u8],
        known: Option<BlockId>,
        blocks_others: bool,
    ) -> Result<BlockId> {
        self.0.leaves.borrow_mut().fetching += 1;
        let _fetching = Fetching(self);
        let (leaf, was_away) = match self.pin_leaf_at_once(tree, key, known) {
            Some(leaf) => (leaf, false),
            None => {
                let now = self.node().cache.seniority_now();
                // A seal is left to the write, which may be its loader's. A pipeline's write must not have to wait.
                let keeps_seal = !self.0.leaves.borrow().is_dashing();
                let pinning =
                    self.pin_leaf(tree, key, known, blocks_others, now, move |_| keeps_seal);
                let mut pinning = Box::pin(pinning);
                match pinning.as_mut().now_or_never() {
                    Some(leaf) => (leaf?, false),
                    None => (self.interruptible(pinning).await??, true),
                }
            }
        };
        let mut leaves = self.0.leaves.borrow_mut();
        if known.is_some() {
            leaves.keep_anew(tree, &leaf);
            self.node().counters.refetches.add(was_away.into());
        } else if leaves.gathering.is_some() {
            leaves.keep(tree, &leaf);
        }
        // The last to come must not leave for an older transaction in the moment before its use.
        if was_away && leaves.fetching == 1 {
            leaves.keep_for_a_moment(tree, &leaf);
        }
        Ok(leaf.block().id())
    }

    /// A leaf that has been gathered is taken as the write would take it. To ask for it anew would
    /// be to give it up to whoever wants it, and wait for its return with rows locked.
    async fn fetch_for_write(&self, tree: Tree, key: &[u8], blocks_others: bool) -> Result<()> {
        let leaf_of = |gathering: &Gathering| {
            let wanted = gathering.wanted.iter().find(|it| it.tree == tree && *it.key == *key);
            wanted.map(|wanted| wanted.leaf)
        };
        let known = self.0.leaves.borrow().gathering.as_ref().and_then(leaf_of);
        let leaf = self.fetch(tree, key, known, blocks_others).await?;
        if known.is_some() {
            return Ok(());
        }
        let gathering = &mut self.0.leaves.borrow_mut().gathering;
        // Another statement may have asked for the same row meanwhile.
        if gathering.as_ref().and_then(leaf_of).is_some() {
            return Ok(());
        }
        gathering.take_if(|gathering| gathering.wanted.len() == MAX_GATHERED);
        if let Some(gathering) = gathering {
            gathering.wanted.push(Wanted { leaf, tree, key: key.into() });
            gathering.is_among_pipelines = true;
        }
        Ok(())
    }

    /// With the leaf of a row that is about to be locked: whether to gather first.
    /// One that holds a row already gathers only its leaves, and only if it `may_step_aside` in a line.
    pub(crate) fn must_gather(&self, pinned: &LeafMut<'_>, may_step_aside: bool) -> bool {
        match self.0.leaves.borrow().gathering.as_ref() {
            Some(gathering) if gathering.has_locked => {
                may_step_aside
                    && matches!(
                        self.obstacle_to(gathering, Some(pinned)),
                        Some(Obstacle::MissingLeaf)
                    )
            }
            _ => self.find_obstacle(Some(pinned)).is_some(),
        }
    }

    fn find_obstacle(&self, pinned: Option<&LeafMut<'_>>) -> Option<Obstacle> {
        let leaves = self.0.leaves.borrow();
        self.obstacle_to(leaves.gathering.as_ref().filter(|it| it.goes_on())?, pinned)
    }

    fn obstacle_to(&self, gathering: &Gathering, pinned: Option<&LeafMut<'_>>) -> Option<Obstacle> {
        let mut rival = None;
        for Wanted { leaf, tree, key } in &gathering.wanted {
            let writer = |leaf: &LeafMut<'_>| leaf.get(key).and_then(cell::newest_writer);
            let writer = match pinned.filter(|pinned| pinned.block().id() == *leaf) {
                Some(pinned) => writer(pinned),
                None => match self.node().forest().try_write(*tree, *leaf, key) {
                    Some(leaf) => writer(&leaf),
                    None => return Some(Obstacle::MissingLeaf),
                },
            };
            rival = rival.or(writer.filter(|xid| self.is_rival(*xid)));
        }
        rival.map(Obstacle::Rival)
    }

    /// Whether the leaves that it has yet to write are all here, and its rows there are free or soon will be.
    pub fn can_dash(&self) -> bool {
        let (node, leaves) = (self.node(), self.0.leaves.borrow());
        // `None` if the leaf is away, or the row has additions.
        let rivals = |Wanted { leaf, tree, key }: &Wanted| {
            let leaf = node.forest().try_write(*tree, *leaf, key)?;
            let unsettled = leaf.get(key).filter(|stored| Settled::of(stored).is_none());
            let Some(stored) = unsettled else { return Some(Vec::new()) };
            let cell = Cell::parse_head(stored).ok().filter(|cell| !cell.has_additions())?;
            let lockers = cell.lockers.iter().filter(|it| it.mode != RowLock::KeyShare.into());
            let parties = cell.writers().chain(lockers.map(|it| it.xid));
            Some(parties.filter(|&xid| self.is_rival(xid)).collect())
        };
        let lets_go = |xid| node.writers.get(xid).is_some_and(|rival| rival.outspin());
        let is_free = |row| rivals(row).is_some_and(|rivals| rivals.into_iter().all(lets_go));
        leaves.gathering.as_ref().is_some_and(|it| it.wanted.iter().all(is_free))
    }

    fn is_rival(&self, xid: Xid) -> bool {
        let node = self.node();
        let is_own = || node.writers.get(xid).is_some_and(|it| it.session == self.0.session.id);
        !node.standing(xid, LATEST).has_let_go() && !is_own()
    }

    /// Returns once the pipeline should try for its first row lock again. It calls
    /// `before_long_wait` before it waits for a transaction that is not dashing.
    pub(crate) async fn clear_obstacles(
        &self,
        mut before_long_wait: impl AsyncFnMut() -> Result<()>,
    ) -> Result<()> {
        // The wait that led here may have let the leaves go.
        let mut obstacle = Some(Obstacle::MissingLeaf);
        while let Some(found) = obstacle {
            self.gathering(|gathering| gathering.obstacles += 1);
            if let Obstacle::Rival(xid) = found {
                self.give_way_to(xid, &mut before_long_wait).await?;
            }
            self.fetch_again().await?;
            obstacle = self.find_obstacle(None);
        }
        Ok(())
    }

    async fn fetch_again(&self) -> Result<()> {
        let (wanted, has_locked) = self.gathering(|it| (it.wanted.clone(), it.has_locked));
        let fetches =
            wanted.iter().map(|it| self.fetch(it.tree, &it.key, Some(it.leaf), has_locked));
        let found = try_join_all(fetches).await?;
        self.gathering(|gathering| {
            gathering.wanted.iter_mut().zip(found).for_each(|(wanted, leaf)| wanted.leaf = leaf);
        });
        Ok(())
    }

    /// Waits a while for a row's holder, with no lock taken.
    async fn give_way_to(
        &self,
        xid: Xid,
        before_long_wait: impl AsyncFnOnce() -> Result<()>,
    ) -> Result<()> {
        let is_in_vain = |gathering: &mut Gathering| {
            gathering.has_given_up = gathering.outwaited_by.contains(&xid)
                && !planted!("pipeline-gives-way-again-in-vain");
            gathering.has_given_up
        };
        if self.gathering(is_in_vain) {
            return Ok(());
        }
        let node = self.node();
        let report = match node.writers.get(xid) {
            Some(rival) if rival.outspin() => return Ok(()),
            Some(rival) => rival.progress.lock().as_open(),
            None => self.interruptible(node.inquire(xid, Inquiry::AsOf(LATEST))).await??,
        };
        if node.standing(xid, LATEST).has_let_go() {
            return Ok(());
        }
        rare!("pipeline-gives-way");
        let is_dashing = matches!(report, Report::Open { is_dashing: true, .. });
        if !is_dashing || xid.life() != node.id {
            self.0.leaves.borrow_mut().loosen();
        } else if self.gathering(|gathering| gathering.obstacles) >= OBSTACLES_IN_A_CROWD {
            self.0.leaves.borrow_mut().tempo = Tempo::Brisk;
        }
        if !is_dashing {
            before_long_wait().await?;
        }
        let limit = if is_dashing { GIVE_WAY_TO_DASH } else { GIVE_WAY };
        let limit = self.0.timeouts.get().lock.map_or(limit, |lock| lock.min(limit));
        let waiting = baton_host::timeout(limit, Cause::Lock.during(node.released(xid, 0)));
        if self.interruptible(waiting).await?.is_err() {
            self.gathering(|gathering| {
                gathering.has_given_up = true;
                gathering.outwaited_by.push(xid);
                gathering.is_among_pipelines &=
                    !matches!(report, Report::Open { is_dashing: false, .. });
            });
        }
        Ok(())
    }
}

impl Statement {
    /// Whether its transaction holds a row that a slow queue waits for.
    pub(crate) fn leads_queue(&self) -> bool {
        self.transaction().connection().0.leaves.borrow().leads_queue
    }

    /// For the leader of a queue, which shares each of its waits: brings the leaves that it is about
    /// to write side by side, and keeps each while the rest come.
    pub(crate) async fn fetch_for_queue(&self, keys: impl Iterator<Item = (Tree, Vec<u8>)>) {
        let connection = self.transaction().connection();
        let fetch = async |(tree, key): (Tree, Vec<u8>)| {
            let known = connection.0.leaves.borrow().likely_leaf(tree, &key);
            let leaf =
                connection.pin_leaf(tree, &key, known, true, Seniority::FIRST, |_| false).await?;
            connection.0.leaves.borrow_mut().keep_unless_wanted(tree, &leaf);
            Ok::<_, crate::Error>(())
        };
        // Whatever goes wrong will go wrong again for the real write.
        drop(connection.interruptible(try_join_all(keys.map(&fetch))).await);
    }

    /// Brings the key's leaf to this node. Join several, before the first row lock is taken.
    pub async fn prefetch(&self, tree: Tree, key: &[u8], for_write: bool) {
        let connection = self.transaction().connection();
        // Whatever goes wrong will go wrong again for the real read or write.
        if for_write {
            self.fetch_unless_posted(tree, key, false).await;
        } else if connection.node().forest().read_at_once(tree, key).is_none() {
            let reading = Box::pin(connection.node().forest().read(tree, key));
            drop(connection.interruptible(reading).await);
        }
    }

    /// The same for a key that will go to [`Self::insert_entry`], unless that is going to post it.
    pub async fn prefetch_entry(&self, tree: Tree, key: &[u8]) {
        self.fetch_unless_posted(tree, key, true).await;
    }

    async fn fetch_unless_posted(&self, tree: Tree, key: &[u8], is_entry: bool) {
        let transaction = self.transaction();
        let blocks_others = transaction.0.has_locked.get();
        let mut fetching = pin!(transaction.connection().fetch_for_write(tree, key, blocks_others));
        let mut seen = 0;
        poll_fn(|cx| {
            let revision = transaction.0.outlook.borrow().revision;
            let is_news = std::mem::replace(&mut seen, revision) != revision;
            match is_news && transaction.will_post(tree, key, is_entry) {
                true => Poll::Ready(()),
                false => fetching.as_mut().poll(cx).map(drop),
            }
        })
        .await;
    }
}
