//! Background work: refilling the reserve, repairing parents, merging, and felling dropped trees.
//!
//! No answer depends on a chore. One that is lost, to a crash, an error or a full queue, is asked
//! for again by whoever next notices the need.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use baton_cache::CacheError;
use baton_host::Instant;
use baton_model::{BlockId, HashSet, View};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::area::Area;
use crate::descent::Guess;
use crate::layout::slots;
use crate::node::{Node, Target};
use crate::space::{DISK_FULL, OUTAGE};
use crate::split::Link;
use crate::{Forest, Result, Tree, TreeError};

const MAX_WAITING: usize = 16_384;
/// So many leaves have several parents.
const LONG_QUEUE: usize = 512;
/// Several repairs run at once, so that a parent held by a dead node delays few others.
const REPAIRERS: usize = 16;
/// A felling mostly waits for its reads, so a table and its indexes go side by side.
const FELLERS: usize = 8;
/// How long a missing link is left to the node that made it. Every node that passes would otherwise
/// join the queue for the parent.
const SPLITTERS_TURN: Duration = Duration::from_millis(500);
const MERGE_PAUSE: Duration = Duration::from_millis(1);
const FULL_DISK_PAUSE: Duration = Duration::from_millis(100);
/// How often a node that has been refused new blocks asks again by itself.
const ROOM_PAUSE: Duration = Duration::from_secs(1);
/// How long a dropped tree that could not be read is left, before it is tried again.
const UNREADABLE_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Chores {
    /// The links of this node's own splits.
    posts: Queue<Link>,
    /// Links that this node's copy of the parent lacks.
    refreshes: Queue<Link>,
    /// Those that the current parent lacked too, and when to look again.
    repairs: Queue<(Link, Instant)>,
    merges: Queue<(Tree, Vec<u8>)>,
    fellings: Queue<Tree>,
    being_felled: Mutex<HashSet<Tree>>,
    /// Those that met a block that could not be read, and when to try again.
    unreadable: Queue<(Tree, Instant)>,
    /// The newest view whose leftovers have yet to be looked for.
    view: Mutex<Option<Arc<View>>>,
    view_changed: Notify,
    /// A system tree may have nodes outside its area.
    gatherings: Queue<()>,
    has_begun_gathering: AtomicBool,
}

/// Chores of one kind, at most one waiting for each block.
struct Queue<T> {
    waiting: Mutex<Waiting<T>>,
    added: Notify,
}

struct Waiting<T> {
    chores: VecDeque<(BlockId, T)>,
    blocks: HashSet<BlockId>,
    running: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let waiting = Waiting { chores: VecDeque::new(), blocks: HashSet::default(), running: 0 };
        Self { waiting: Mutex::new(waiting), added: Notify::new() }
    }
}

impl<T> Queue<T> {
    /// Says whether it was added.
    fn push(&self, block: BlockId, chore: T) -> bool {
        self.push_within(MAX_WAITING, block, chore)
    }

    fn push_within(&self, limit: usize, block: BlockId, chore: T) -> bool {
        let mut waiting = self.waiting.lock();
        let is_added = waiting.chores.len() < limit && waiting.blocks.insert(block);
        if is_added {
            waiting.chores.push_back((block, chore));
            self.added.notify_one();
        }
        is_added
    }

    /// Nodes that scan the same empty leaves would otherwise all merge under the same parent at once.
    fn shuffle_last(&self) {
        let chores = &mut self.waiting.lock().chores;
        if chores.len() > LONG_QUEUE {
            chores.swap(chores.len() - 1, baton_host::random_u64() as usize % chores.len());
        }
    }

    fn pop(&self) -> Option<T> {
        let mut waiting = self.waiting.lock();
        let (block, chore) = waiting.chores.pop_front()?;
        waiting.blocks.remove(&block);
        waiting.running += 1;
        Some(chore)
    }

    fn unfinished(&self) -> usize {
        let waiting = self.waiting.lock();
        waiting.chores.len() + waiting.running
    }

    /// What a chore returns is kept until the next has ended, or none is left.
    async fn serve<K>(&self, run: impl AsyncFn(T) -> Result<K>) -> Result<()> {
        loop {
            let mut _kept = None;
            while let Some(chore) = self.pop() {
                let outcome = run(chore).await;
                self.waiting.lock().running -= 1;
                carry_on(outcome.map(|kept| _kept = Some(kept)))?;
                baton_host::yield_now().await;
            }
            drop(_kept);
            self.added.notified().await;
        }
    }
}

/// Only the end of the life ends the chores.
fn carry_on(outcome: Result<()>) -> Result<()> {
    match outcome {
        Ok(()) | Err(TreeError::Dropped(_) | DISK_FULL | OUTAGE) => {}
        Err(evicted @ TreeError::Cache(CacheError::Evicted(_))) => return Err(evicted),
        Err(error) => {
            baton_host::rare!("tree-chore-fails");
            tracing::warn!(%error, "tree maintenance failed");
        }
    }
    Ok(())
}

impl Forest {
    /// Does the background work, until the life is evicted or the future is dropped.
    pub async fn maintain(self) {
        let chores = &self.0.chores;
        let poster = |_| chores.posts.serve(async |link| self.post(&link).await);
        let refresher = |_| chores.refreshes.serve(async |link| self.refresh(link).await);
        let repairer = |_| chores.repairs.serve(async |(link, due)| self.repair(&link, due).await);
        let feller = |_| chores.fellings.serve(async |tree| self.fell_once(tree).await);
        let _evicted = futures::try_join!(
            self.keep_stocked(Area::General),
            async {
                self.space(Area::System).running_low().await;
                self.keep_stocked(Area::System).await
            },
            chores.gatherings.serve(async |()| self.gather_patiently().await),
            self.sweep_after_views(),
            try_join_all((0..REPAIRERS).map(poster)),
            try_join_all((0..REPAIRERS).map(refresher)),
            try_join_all((0..REPAIRERS).map(repairer)),
            chores.merges.serve(async |(tree, key)| self.merge(tree, 0, &key).await.map(drop)),
            try_join_all((0..FELLERS).map(feller)),
            chores.unreadable.serve(async |(tree, due)| {
                baton_host::sleep_until(due).await;
                self.fell_later(tree);
                Ok(())
            }),
        );
    }

    /// To be called with each view. The oldest member then takes back the reserves of empty slots,
    /// and finishes the drops that dead lives began.
    pub fn view_changed(&self, view: &Arc<View>) {
        // Each life looks for itself, since it may have been the last to split a node at the earlier level.
        if self.has_system_area_at(view.level)
            && !self.0.chores.has_begun_gathering.swap(true, Relaxed)
        {
            self.gather_later();
        }
        if view.lives().next() == Some(self.0.life) {
            *self.0.chores.view.lock() = Some(view.clone());
            self.0.chores.view_changed.notify_one();
        }
    }

    /// How many repairs, merges, moves and drops are waiting or under way.
    pub fn unfinished_chores(&self) -> usize {
        let chores = &self.0.chores;
        let links = chores.posts.unfinished() + chores.refreshes.unfinished();
        links
            + chores.repairs.unfinished()
            + chores.merges.unfinished()
            + chores.fellings.unfinished()
            + chores.gatherings.unfinished()
    }

    pub(crate) fn repair_later(&self, link: Link) {
        self.0.chores.refreshes.push(link.child, link);
    }

    pub(crate) fn post_later(&self, link: Link) {
        self.0.chores.posts.push(link.child, link);
    }

    async fn refresh(&self, link: Link) -> Result<()> {
        let (level, target) = (link.level, Target::At(&link.low));
        let is_known =
            matches!(self.guess(link.tree, level, target), Guess::Try(id) if id == link.child);
        if !is_known && self.guess_anew(link.tree, level, target).await? != Some(link.child) {
            self.0.chores.repairs.push(link.child, (link, baton_host::now() + SPLITTERS_TURN));
        }
        Ok(())
    }

    async fn repair(&self, link: &Link, due: Instant) -> Result<()> {
        baton_host::sleep_until(due).await;
        let guess = self.guess_anew(link.tree, link.level, Target::At(&link.low)).await?;
        if guess != Some(link.child) && !self.is_posted(link).await? {
            baton_host::rare!("tree-link-posted-by-another");
            self.post(link).await?;
        }
        Ok(())
    }

    pub(crate) fn merge_later(
        &self,
        tree: Tree,
        id: BlockId,
        leaf: &Node<impl Deref<Target = [u8]>>,
    ) {
        let is_alone = leaf.low().is_empty() && leaf.right().is_none();
        if !is_alone {
            let merges = &self.0.chores.merges;
            if merges.push(id, (tree, leaf.low().to_vec())) {
                merges.shuffle_last();
            }
        }
    }

    /// Whoever empties many leaves calls this between them, with no block pinned. Otherwise it could
    /// fill the queue, and a merge that is lost is asked for again only by a scan.
    pub async fn keep_pace_with_merges(&self) {
        self.until_merges_are_down_to(MAX_WAITING / 2).await;
    }

    pub(crate) async fn until_merges_are_down_to(&self, count: usize) {
        while self.0.chores.merges.unfinished() > count {
            baton_host::sleep(MERGE_PAUSE).await;
        }
    }

    /// Only the next view would ask again, so none is dropped.
    pub(crate) fn fell_later(&self, tree: Tree) {
        self.0.chores.fellings.push_within(usize::MAX, tree.root, tree);
    }

    /// Each view asks for a felling again, and two at one tree would only overtake each other.
    async fn fell_once(&self, tree: Tree) -> Result<()> {
        if !self.0.chores.being_felled.lock().insert(tree) {
            return Ok(());
        }
        let result = self.fell_patiently(tree).await;
        self.0.chores.being_felled.lock().remove(&tree);
        result
    }

    /// Nobody would ask again, and a full disk may be waiting for these blocks.
    async fn fell_patiently(&self, tree: Tree) -> Result<()> {
        loop {
            match self.fell(tree).await {
                Err(DISK_FULL | OUTAGE) => baton_host::sleep(FULL_DISK_PAUSE).await,
                Err(error @ TreeError::Cache(CacheError::Damaged(_))) => {
                    let due = baton_host::now() + UNREADABLE_PAUSE;
                    self.0.chores.unreadable.push(tree.root, (tree, due));
                    return Err(error);
                }
                result => return result,
            }
        }
    }

    pub(crate) fn gather_later(&self) {
        if self.0.chores.has_begun_gathering.load(Relaxed)
            && !baton_host::planted!("system-trees-stay-in-slices")
        {
            self.0.chores.gatherings.push(Area::System.pool(), ());
        }
    }

    /// Only the next life would ask again.
    async fn gather_patiently(&self) -> Result<()> {
        loop {
            match Box::pin(self.gather()).await {
                Err(DISK_FULL | OUTAGE) => baton_host::sleep(ROOM_PAUSE).await,
                result => return result,
            }
        }
    }

    async fn keep_stocked(&self, area: Area) -> Result<()> {
        let space = self.space(area);
        loop {
            carry_on(space.refill().await)?;
            if space.lacks_room() {
                baton_host::sleep(ROOM_PAUSE).await;
            } else {
                space.running_low().await;
            }
        }
    }

    /// A long chore calls this between its steps, with no block pinned. While storage can't take
    /// blocks, it would otherwise fill the cache with dirty ones.
    pub(crate) async fn pace_chore(&self) -> Result<()> {
        baton_host::yield_now().await;
        if self.cache().is_disk_full() && !baton_host::planted!("drops-fill-the-cache") {
            self.cache().wait_for_disk().await?;
        }
        Ok(())
    }

    async fn sweep_after_views(&self) -> Result<()> {
        loop {
            self.0.chores.view_changed.notified().await;
            let view = self.0.chores.view.lock().take();
            if let Some(view) = view {
                carry_on(self.sweep(&view).await)?;
            }
        }
    }

    async fn sweep(&self, view: &View) -> Result<()> {
        for slot in slots().filter(|&slot| view.members.iter().all(|member| member.slot != slot)) {
            self.space(Area::General).take_back(slot).await?;
            if self.has_system_area_at(view.level) {
                self.space(Area::System).take_back(slot).await?;
            }
        }
        let entries = self.entries().await?.into_iter();
        entries.filter(|entry| entry.dropped).for_each(|entry| self.fell_later(entry.tree));
        Ok(())
    }
}
