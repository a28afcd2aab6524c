//! Creating, listing and dropping trees.
//!
//! The directory maps a tree's ID to its root, a flag, and a note of the caller's. An entry appears
//! in the record that takes the tree's first blocks, and goes in the one that frees its last.
//!
//! A dropped tree is *felled* in the background, one block per record, top down and left to right.
//! Its root becomes a *stump* that holds the position, so any node can carry on, or two at once.
//! Only the leaves don't wait for the whole level above them. They follow their own parent, which says
//! what to fetch ahead, so that a felling of any size keeps its pace in little memory.

use std::collections::VecDeque;

use baton_cache::{BlockMut, Cache, CacheError, Mode};
use baton_model::{BlockId, LifeId};

use crate::area::SYSTEM_BIT;
use crate::forest::{SERIAL_BITS, plant};
use crate::layout::{Kind, get_link, get_u64, link_bytes, retire};
use crate::node::{Node, PRUNED, RIGHT};
use crate::{Direction, Forest, Progress, Result, Tree, TreeError, TreeId};

const DROPPED: usize = 8;
const NOTE: usize = 9;

/// In a stump: the next block to free, and the leftmost block of the level below that one.
const NEXT: usize = RIGHT;
const BELOW: usize = PRUNED;

/// How many blocks a felling fetches ahead, and how many it remembers for that purpose.
const FETCH_AHEAD: usize = 8;
const MAX_COMING: usize = 1 << 20;

pub struct Entry {
    pub tree: Tree,
    pub dropped: bool,
    pub note: Vec<u8>,
}

impl Entry {
    pub(crate) fn decode(key: &[u8], value: &[u8]) -> Self {
        let id = TreeId(u64::from_be_bytes(key.try_into().expect("a tree ID")));
        let tree = Tree { id, root: BlockId(get_u64(value, 0)) };
        Self { tree, dropped: value[DROPPED] != 0, note: value[NOTE..].to_vec() }
    }
}

impl TreeId {
    /// The ID of the tree that holds this one's overflow values.
    pub(crate) fn side(self) -> Self {
        Self(self.0 | 1)
    }

    pub(crate) fn creator(self) -> LifeId {
        LifeId((self.0 >> SERIAL_BITS) as u32)
    }

    pub(crate) fn key(self) -> [u8; 8] {
        self.0.to_be_bytes()
    }
}

impl Forest {
    /// Makes an empty tree. `note` is kept with it, so that the caller can tell after a crash
    /// whether anything came to refer to the tree.
    pub async fn create_tree(&self, note: &[u8]) -> Result<Tree> {
        self.register(TreeId(self.unique_number()), note, Tree::DIRECTORY).await
    }

    /// The same for a tree that lies with the fixed ones, where no block server is needed to reach it.
    pub async fn create_system_tree(&self, note: &[u8]) -> Result<Tree> {
        self.register(TreeId(self.unique_number() | SYSTEM_BIT), note, Tree::DIRECTORY).await
    }

    /// The trees that have been created and not dropped, with their notes. Those of slabs are left out.
    pub async fn trees(&self) -> Result<Vec<(Tree, Vec<u8>)>> {
        let entries = self.entries().await?.into_iter().filter(|entry| !entry.has_slabs());
        let listed =
            entries.filter(|entry| !entry.dropped && entry.tree.id != entry.tree.id.side());
        Ok(listed.map(|entry| (entry.tree, entry.note)).collect())
    }

    /// Drops a tree with its overflow values, unless that has been done. Its blocks are freed in
    /// the background. Whoever still uses it finds it whole or gets [`TreeError::Dropped`].
    pub async fn drop_tree(&self, tree: Tree) -> Result<()> {
        let key = tree.id.key();
        let mut leaf = self.write(Tree::DIRECTORY, &key).await?;
        if let Ok(index) = leaf.search(&key) {
            leaf.patch(index, DROPPED, &[1]);
            self.fell_later(Entry::decode(&key, leaf.value(index)).tree);
        }
        Ok(())
    }

    pub(crate) async fn entry(&self, id: TreeId) -> Result<Option<Entry>> {
        let leaf = self.read(Tree::DIRECTORY, &id.key()).await?;
        Ok(leaf.get(&id.key()).map(|value| Entry::decode(&id.key(), value)))
    }

    pub(crate) async fn entries(&self) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        let mut scan = self.scan(Tree::DIRECTORY, .., Direction::Forward);
        while let Some((leaf, range)) = scan.next().await? {
            entries.extend(range.map(|index| Entry::decode(leaf.key(index), leaf.value(index))));
        }
        Ok(entries)
    }

    /// Makes the tree `id` unless it exists, provided that the felling of `owner` has not begun.
    pub(crate) async fn register(&self, id: TreeId, note: &[u8], owner: Tree) -> Result<Tree> {
        let key = id.key();
        loop {
            self.make_room(Tree::DIRECTORY, &key, NOTE + note.len()).await?;
            let leaf = self.write(Tree::DIRECTORY, &key).await?.block().id();
            if leaf == owner.root {
                return Err(TreeError::Dropped(owner.id));
            }
            let pinned = self.space_for(id).pin_with_fresh([leaf, owner.root], self.need()).await?;
            let Some(([leaf, owner_root], mut fresh)) = pinned else { continue };
            let owner_root = Node(owner_root);
            if !owner_root.is_in(owner.id) {
                return Err(TreeError::Dropped(owner.id));
            }
            let Some(mut leaf) = self.as_leaf(Tree::DIRECTORY, leaf, &key) else { continue };
            if let Some(value) = leaf.get(&key) {
                return Ok(Entry::decode(&key, value).tree);
            }
            if leaf.has_room(&key, NOTE + note.len()) {
                let [root, first_leaf] = fresh.take();
                plant(id, root, first_leaf);
                let root = root.id();
                leaf.put(&key, &[&root.0.to_le_bytes()[..], &[0], note].concat()).expect("room");
                fresh.finish([leaf.into_block()]);
                let tree = Tree { id, root };
                if tree.may_move() {
                    self.gather_later();
                }
                return Ok(tree);
            }
        }
    }

    /// Frees every block of a dropped tree and of its side tree.
    pub(crate) async fn fell(&self, tree: Tree) -> Result<()> {
        self.cut_to_stump(tree).await?;
        if let Some(side) = self.entry(tree.id.side()).await? {
            self.cut_to_stump(side.tree).await?;
            // A stump stays where it is, but the root may just have moved.
            let listed = self.as_listed(side.tree).await?;
            if listed != side.tree {
                self.cut_to_stump(listed).await?;
            }
            self.clear(listed).await?;
        }
        self.clear(tree).await
    }

    async fn cut_to_stump(&self, tree: Tree) -> Result<()> {
        let mut root = self.cache().write(tree.root).await;
        if !root.as_ref().is_ok_and(|root| !Cache::is_filler(root)) {
            drop(root);
            self.fell_past(tree, tree.root).await?;
            root = self.cache().write(tree.root).await;
        }
        let mut root = Node(root?);
        if root.is_in(tree.id) {
            let leftmost = root.child(0);
            Kind::Stump.mark(&mut root.0);
            set_position(&mut root.0, Some(leftmost), None);
        }
        Ok(())
    }

    /// Frees what hangs from a stump, and then the stump. A block's parent goes before it, so no merge
    /// can take a block from under the position, and a late split only lengthens the chain ahead of it.
    async fn clear(&self, tree: Tree) -> Result<()> {
        let key = tree.id.key();
        // The children of the blocks freed so far, which are the next to go, and in that order.
        let (mut coming, mut fetched) = (VecDeque::new(), 0usize);
        let (mut in_doubt, mut searched_below) = (None, None);
        // The children of the block just freed, and where they end if they are leaves but not the last.
        let mut parentless: Option<(Vec<BlockId>, Option<Vec<u8>>)> = None;
        let mut progress = Progress::of("freeing a dropped table or index");
        loop {
            self.pace_chore().await?;
            if let Some(next) = in_doubt.take() {
                self.find_position(tree, next).await?;
            }
            if let Some((children, leaves_end)) = parentless.take() {
                if let Some(end) = leaves_end
                    && self.clear_leaves(tree, &children, &end).await?
                {
                    progress.advance(1 + children.len());
                } else if coming.len() < MAX_COMING {
                    coming.extend(children);
                }
            }
            fetched = fetched.saturating_sub(1);
            for id in coming.drain(..coming.len().min(FETCH_AHEAD - fetched)) {
                self.cache().prefetch(id, Mode::Exclusive);
                fetched += 1;
            }
            let Some(next) = position(tree, &self.cache().write(tree.root).await?) else {
                progress.end();
                return Ok(());
            };
            let other = match next {
                Some(next) => next,
                None => self.write(Tree::DIRECTORY, &key).await?.block().id(),
            };
            if other == tree.root {
                continue;
            }
            let space = self.space_of(next.unwrap_or(tree.root));
            let mut pinned = space.pin_to_free([tree.root, other]).await;
            if next.is_some() && !pinned.as_ref().is_ok_and(|([_, it], _)| !Cache::is_filler(it)) {
                drop(pinned);
                self.fell_past(tree, other).await?;
                pinned = space.pin_to_free([tree.root, other]).await;
            }
            let ([mut stump, other], mut reserve) = pinned?;
            if position(tree, &stump) != Some(next) || Cache::is_filler(&other) {
                baton_host::rare!("tree-felled-by-two");
            } else if next.is_some() {
                let mut node = Node(other);
                // Where a level's leftmost block was lost, no other's child need be the leftmost of
                // the next. Releases up to 0.5.0 took it to be, and may have left a link astray.
                let level = node.is_in(tree.id).then(|| node.level());
                if level.is_none_or(|level| {
                    level > 0
                        && !node.low().is_empty()
                        && get_link(&stump, BELOW).is_none()
                        && searched_below != Some(level)
                }) {
                    (in_doubt, searched_below) = (next, level);
                    continue;
                }
                let below = get_link(&stump, BELOW).or((node.level() > 0).then(|| node.child(0)));
                let children = (0..node.len()).filter(|_| node.level() > 0);
                let children = Vec::from_iter(children.map(|index| node.child(index)));
                let leaves_end = node.high().filter(|_| node.level() == 1).map(<[u8]>::to_vec);
                match node.right() {
                    Some(right) => set_position(&mut stump, Some(right), below),
                    None => set_position(&mut stump, below, None),
                }
                reserve.free(&mut node.0);
                BlockMut::finish_together([stump, node.0, reserve.0]);
                parentless = Some((children, leaves_end));
            } else if let Some(mut leaf) = self.as_leaf(Tree::DIRECTORY, other, &key) {
                leaf.remove(leaf.search(&key).expect("a stump is in the directory"));
                // Only the stump that stands in for a lost root has no level.
                match Node(&*stump).level() {
                    0 => retire(&mut stump),
                    _ => reserve.free(&mut stump),
                }
                BlockMut::finish_together([stump, leaf.into_block(), reserve.0]);
            }
        }
    }

    /// Frees the leaves that begin before `end`, all of whose parents have gone. They are probably the
    /// `expected` ones. False if it meets damage or is overtaken, and leaves the rest for their turn.
    ///
    /// The first leaf that it leaves is its parent's first child, which no merge frees.
    async fn clear_leaves(&self, tree: Tree, expected: &[BlockId], end: &[u8]) -> Result<bool> {
        let first_leaf = |stump: &[u8]| position(tree, stump).and(get_link(stump, BELOW));
        let mut fetching = self.fetching_ahead(expected.iter().copied(), Mode::Exclusive);
        loop {
            self.pace_chore().await?;
            fetching.next();
            let Some(id) = first_leaf(&self.cache().write(tree.root).await?) else {
                return Ok(false);
            };
            let ([mut stump, leaf], mut reserve) =
                match self.space_of(id).pin_to_free([tree.root, id]).await {
                    Err(TreeError::Cache(CacheError::Damaged(_))) => return Ok(false),
                    pinned => pinned?,
                };
            let mut leaf = Node(leaf);
            if first_leaf(&stump) != Some(id) {
                continue;
            } else if Cache::is_filler(&leaf.0) || !leaf.is_in(tree.id) || leaf.level() > 0 {
                return Ok(false);
            } else if leaf.low() >= end {
                return Ok(true);
            }
            stump.put(BELOW, &link_bytes(leaf.right()));
            reserve.free(&mut leaf.0);
            BlockMut::finish_together([stump, leaf.0, reserve.0]);
        }
    }
}

/// The next block to free, if this is the tree's stump.
pub fn position(tree: Tree, stump: &[u8]) -> Option<Option<BlockId>> {
    let is_ours = Kind::Stump.is(stump) && Node(stump).tree() == tree.id;
    is_ours.then(|| get_link(stump, NEXT))
}

pub fn set_position(stump: &mut BlockMut, next: Option<BlockId>, below: Option<BlockId>) {
    stump.put(NEXT, &link_bytes(next));
    stump.put(BELOW, &link_bytes(below));
}
