//! Finding the node of a level that covers a key.
//!
//! The quick way reads whatever copies of inner blocks the cache has, with no lock and no wait,
//! and checks only the block that it arrives at, from which it may step to the right. If that is
//! not enough it has the parent's copy renewed, still with no lock. Only if that fails too does the
//! careful way read the current path from the root.
//!
//! Every node that splits a child wants its parent, so a wait for a parent is a long one. Neither
//! way changes a parent, and the quick way locks none: it leaves both to background chores.
//!
//! A load can add leaves faster than another node follows them. A descent that finds itself in such
//! a chase keeps the parent on its own node, and the loader stops for that every few leaves.

use std::ops::Deref;
use std::sync::atomic::{AtomicU64, Ordering};

use baton_cache::{BlockMut, CacheError, Linger, Terms};
use baton_model::waits::Cause;
use baton_model::{BlockId, Damage};

use crate::node::{Node, Place, Target};
use crate::split::Link;
use crate::{Forest, Result, Tree};

/// How far the quick way goes to the right, and how many of those blocks it may have to fetch.
const MOST_STEPS: usize = 64;
const MOST_FETCHES: usize = 8;
const RACES_BEFORE_A_STOP: usize = 8;
/// A descent that chases a load holds it up for half a second at most.
const CHASE: Terms = Terms { patience: 8, ..Linger::BRIEF };

/// Where the last descent ended that began at a block and went on to the right. It takes a node
/// that fills leaves straight to its newest, however far behind their parent is.
pub struct Shortcuts(Box<[AtomicU64]>);

impl Default for Shortcuts {
    fn default() -> Self {
        Self((0..1 << Self::PLACE_BITS).map(|_| AtomicU64::new(0)).collect())
    }
}

impl Shortcuts {
    const PLACE_BITS: u32 = 10;
    /// An entry is the end's address, and above that some more of the start's.
    const ADDRESS_BITS: u32 = 40;

    fn place(&self, start: BlockId) -> (&AtomicU64, u64) {
        let tag = (start.0 >> Self::PLACE_BITS) << Self::ADDRESS_BITS;
        (&self.0[start.0 as usize % self.0.len()], tag)
    }

    fn get(&self, start: BlockId) -> Option<BlockId> {
        let (place, tag) = self.place(start);
        let end = place.load(Ordering::Relaxed) ^ tag;
        (1..1 << Self::ADDRESS_BITS).contains(&end).then_some(BlockId(end))
    }

    fn set(&self, start: BlockId, end: BlockId) {
        if start != end {
            let (place, tag) = self.place(start);
            place.store(tag | end.0, Ordering::Relaxed);
        }
    }
}

/// What the cached copies say about where a node is.
pub enum Guess {
    Try(BlockId),
    /// There is no copy of this inner block.
    Missing(BlockId),
    Stale,
}

impl Forest {
    /// Gets the node at `level` that covers `target`, by calling `get` on candidates.
    pub(crate) async fn find<B: Deref<Target = [u8]>>(
        &self,
        tree: Tree,
        level: u8,
        target: Target<'_>,
        get: impl AsyncFn(BlockId) -> Result<B, CacheError>,
    ) -> Result<Node<B>> {
        let mut astray = None;
        if let Guess::Try(start) = self.guess(tree, level, target) {
            match self.begin_at(start, tree, level, target, &get).await? {
                Ok(node) => return Ok(node),
                Err(link) => astray = link.map(|link| (start, link)),
            }
        }
        Cause::Descent.during(Box::pin(self.find_anew(tree, level, target, astray, get))).await
    }

    /// Gets the block that a guess names. If that is the wrong one, gives the link to its right if
    /// the target lies that way.
    async fn begin_at<B: Deref<Target = [u8]>>(
        &self,
        start: BlockId,
        tree: Tree,
        level: u8,
        target: Target<'_>,
        get: &impl AsyncFn(BlockId) -> Result<B, CacheError>,
    ) -> Result<Result<Node<B>, Option<Link>>> {
        let shortcut =
            self.0.shortcuts.get(start).and_then(|end| self.cache().try_read(end)).map(Node);
        let first = match shortcut.map(|end| (end.place(tree.id, level, target), end)) {
            Some((Place::Here, end)) => end.0.id(),
            // A writer would take it from all its readers, only to pass it.
            Some((Place::Right(_), end)) => return Ok(Err(Some(Link::after(tree, &end)))),
            Some((Place::Elsewhere, _)) | None => start,
        };
        let node = Node(get(first).await?);
        Ok(match node.place(tree.id, level, target) {
            Place::Here => Ok(node),
            Place::Right(_) => Err(Some(Link::after(tree, &node))),
            Place::Elsewhere => Err(None),
        })
    }

    /// Goes on from a guess that has led astray, or from none. One step to the right is usually
    /// enough, and otherwise a newer copy of the parent.
    async fn find_anew<B: Deref<Target = [u8]>>(
        &self,
        tree: Tree,
        level: u8,
        target: Target<'_>,
        mut astray: Option<(BlockId, Link)>,
        get: impl AsyncFn(BlockId) -> Result<B, CacheError>,
    ) -> Result<Node<B>> {
        for fetches in [0, MOST_FETCHES] {
            if let Some((start, link)) = astray.take()
                && let Some(node) = self.go_right(start, link, target, fetches, &get).await?
            {
                return Ok(node);
            }
            if fetches == 0
                && let Some(start) = self.guess_anew(tree, level, target).await?
            {
                match self.begin_at(start, tree, level, target, &get).await? {
                    Ok(node) => return Ok(node),
                    Err(link) => astray = link.map(|link| (start, link)),
                }
            }
        }
        self.find_carefully(tree, level, target, get).await
    }

    /// Guesses again, from a renewed copy of the parent and of any inner block that is missing.
    pub(crate) async fn guess_anew(
        &self,
        tree: Tree,
        level: u8,
        target: Target<'_>,
    ) -> Result<Option<BlockId>> {
        let mut renewed = None;
        for _ in 0..MOST_FETCHES {
            let stale = match (self.guess(tree, level, target), self.guess(tree, level + 1, target))
            {
                (Guess::Missing(id), _) => id,
                (Guess::Try(id), _) if renewed.is_some() => return Ok(Some(id)),
                (Guess::Try(_), Guess::Try(parent)) => parent,
                _ => break,
            };
            self.cache().renew_hint(stale).await?;
            renewed = Some(stale);
        }
        Ok(None)
    }

    /// Follows a link that the parent may lack, and those after it. Past the first block it only
    /// looks, so as not to take away the leaves that other nodes are filling.
    async fn go_right<B: Deref<Target = [u8]>>(
        &self,
        start: BlockId,
        mut link: Link,
        target: Target<'_>,
        most_fetches: usize,
        get: &impl AsyncFn(BlockId) -> Result<B, CacheError>,
    ) -> Result<Option<Node<B>>> {
        let (tree, level, mut fetches) = (link.tree, link.level, 0);
        for step in 0..MOST_STEPS {
            let id = link.child;
            self.repair_later(link);
            if step > 0 || self.cache().try_read(id).is_some() {
                fetches += usize::from(self.cache().try_read(id).is_none());
                if fetches > most_fetches {
                    break;
                }
                let node = Node(self.cache().read(id).await?);
                if let Place::Right(_) = node.place(tree.id, level, target) {
                    link = Link::after(tree, &node);
                    continue;
                }
            }
            let node = Node(get(id).await?);
            match node.place(tree.id, level, target) {
                Place::Here => {
                    self.0.shortcuts.set(start, id);
                    return Ok(Some(node));
                }
                Place::Right(_) => link = Link::after(tree, &node),
                Place::Elsewhere => break,
            }
        }
        Ok(None)
    }

    pub(crate) async fn pin(&self, tree: Tree, level: u8, key: &[u8]) -> Result<Node<BlockMut>> {
        self.find(tree, level, Target::At(key), async |id| self.cache().write(id).await).await
    }

    /// A loader calls this every few leaves, with no block pinned, so that others can catch up with `key`.
    pub async fn wait_for_followers(&self, tree: Tree, key: &[u8]) {
        drop(self.fetch_parent(tree, Target::At(key)).await);
    }

    /// Pins a leaf's parent, unless that fails or takes long. No answer depends on it.
    async fn fetch_parent(&self, tree: Tree, target: Target<'_>) -> Option<Node<BlockMut>> {
        let mut pinning =
            Box::pin(self.find(tree, 1, target, async |id| self.cache().write(id).await));
        baton_host::timeout(Linger::limit(CHASE.patience), &mut pinning).await.ok()?.ok()
    }

    pub(crate) fn guess(&self, tree: Tree, level: u8, target: Target<'_>) -> Guess {
        let mut id = tree.root;
        let mut expected = None;
        let mut steps = 0;
        while expected != Some(level) {
            let Some(node) = self.cache().try_read_hint(id).map(Node) else {
                return Guess::Missing(id);
            };
            let at = expected.unwrap_or(node.level());
            match node.place(tree.id, at, target) {
                Place::Here if at == level => break,
                Place::Here if at > level => {
                    (id, expected) = (node.child(node.entry_for(target)), Some(at - 1));
                }
                Place::Right(right) if steps < MOST_STEPS => {
                    self.repair_later(Link::after(tree, &node));
                    (id, steps) = (right, steps + 1);
                }
                _ => return Guess::Stale,
            }
        }
        Guess::Try(id)
    }

    async fn find_carefully<B: Deref<Target = [u8]>>(
        &self,
        tree: Tree,
        level: u8,
        target: Target<'_>,
        get: impl AsyncFn(BlockId) -> Result<B, CacheError>,
    ) -> Result<Node<B>> {
        let (mut last_failure, mut last_turn, mut most_steps) = (None, None, MOST_FETCHES);
        let (mut lost_races, mut kept_parent) = (0, None);
        'descend: loop {
            let root = Node(self.cache().read_shared(tree.root).await?);
            if !root.is_in(tree.id) {
                let version = root.0.version();
                drop(root);
                return Err(Box::pin(self.without_root(tree, version)).await);
            }
            let (mut id, mut at) = (tree.root, root.level());
            // The pointer just followed, as the block that held it and that block's version.
            let mut source = (tree.root, root.0.version());
            drop(root);
            let (mut start, mut steps) = (None, 0);
            loop {
                let sibling = if at > level {
                    let node = Node(self.cache().read_shared(id).await?);
                    match node.place(tree.id, at, target) {
                        Place::Here => {
                            source = (id, node.0.version());
                            (id, at) = (node.child(node.entry_for(target)), at - 1);
                            continue;
                        }
                        Place::Right(_) => Link::after(tree, &node),
                        Place::Elsewhere => break,
                    }
                } else {
                    let start = *start.get_or_insert(id);
                    // The caller may be content with a hint, which can be from the block's earlier
                    // use, or name a sibling that is gone. Only current copies can prove damage.
                    if level > 0 && last_failure.is_some() {
                        self.cache().read_shared(id).await?;
                    }
                    let node = Node(get(id).await?);
                    match node.place(tree.id, at, target) {
                        Place::Here => {
                            self.0.shortcuts.set(start, id);
                            return Ok(node);
                        }
                        Place::Right(_) => Link::after(tree, &node),
                        Place::Elsewhere => break,
                    }
                };
                baton_host::rare!("tree-parent-lacks-a-child");
                id = sibling.child;
                self.repair_later(sibling);
                // A node that is loading makes leaves faster than another can follow, and only their
                // parent can catch up. If that has got no further, the next walk is longer. If it has,
                // and still ends too far behind, the loader must be stopped.
                steps += 1;
                if steps == most_steps.max(if kept_parent.is_some() { MOST_STEPS } else { 0 }) {
                    if kept_parent.take().is_some() {
                        // Small transactions don't stop, and the parent must keep up with them.
                        last_turn = None;
                    } else if last_turn.replace(start) == Some(start) {
                        most_steps *= 2;
                    } else if level == 0 && !baton_host::planted!("descent-chases-a-load") {
                        lost_races += 1;
                        if lost_races % RACES_BEFORE_A_STOP == 0 {
                            baton_host::rare!("tree-descent-stops-a-load");
                            let parent = self.fetch_parent(tree, target).await;
                            kept_parent = parent.map(|it| it.0.linger_on(CHASE));
                        }
                    }
                    continue 'descend;
                }
            }
            baton_host::rare!("tree-descent-overtaken");
            // A merge that overtakes a descent changes the parent. To fail in the same way again
            // and again is to follow a pointer that is really wrong.
            let repeats = match last_failure {
                Some((failure, repeats)) if failure == (source, id) => repeats + 1,
                _ => 0,
            };
            if repeats == 8 {
                let cause = format!("block {id} is not the node that block {} names", source.0);
                return Err(CacheError::Damaged(Damage::of(cause)).into());
            }
            last_failure = Some(((source, id), repeats));
        }
    }
}
