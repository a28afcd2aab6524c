//! Leaves as the layers above see them: a snapshot to read, or a pinned block to change.

use std::ops::Deref;

use baton_cache::{Block, BlockMut};
use baton_model::{BlockId, Lsn, Timestamp};

use crate::node::{FENCES, Node};
use crate::{Forest, Full, Tree};

/// An unchanging copy of a leaf. It pins nothing, but a writer copies the page while it lives.
pub type Leaf = Node<Block>;

/// A pinned leaf: never wait for anything while holding one (rule 10). Its changes become one log
/// record when it is dropped or finished. It is read like a [`Leaf`].
pub struct LeafMut<'f> {
    pub(crate) forest: &'f Forest,
    pub(crate) tree: Tree,
    pub(crate) node: Node<BlockMut>,
}

/// A leaf, and the fences between which its keys lie.
#[derive(Clone, Copy)]
pub struct Bounds<'a> {
    pub leaf: BlockId,
    pub low: &'a [u8],
    /// `None` for a tree's last leaf.
    pub high: Option<&'a [u8]>,
}

impl LeafMut<'_> {
    pub fn bounds(&self) -> Bounds<'_> {
        Bounds { leaf: self.block().id(), low: self.low(), high: self.high() }
    }

    /// Adds an entry at the index that [`Node::search`] gave. The leaf must cover the key.
    ///
    /// On [`Full`], free some room and try again, or unpin and call [`Forest::make_room`]. That
    /// call also reports an entry past the [`Limits`](crate::Limits), for which no leaf has room.
    pub fn insert(&mut self, index: usize, key: &[u8], value: &[u8]) -> Result<(), Full> {
        assert!(self.is_place_for(index, key), "insert out of order");
        self.forest.limits().check(key, value.len()).map_err(|_| Full)?;
        if !self.takes_new(key.len() + value.len()) {
            return Err(Full);
        }
        self.node.add_all(index, [(key, value)]);
        Ok(())
    }

    /// Gives an entry a new value, and fails like [`Self::insert`], but never for a shorter one.
    /// A prefix and a suffix that the two values share cost next to no log.
    pub fn replace(&mut self, index: usize, value: &[u8]) -> Result<(), Full> {
        let (key, old) = self.entry(index);
        self.forest.limits().check(key, value.len()).map_err(|_| Full)?;
        if value.len() > old.len() + self.free() {
            return Err(Full);
        }
        self.node.set(index, value);
        Ok(())
    }

    /// Inserts or replaces.
    pub fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), Full> {
        match self.search(key) {
            Ok(index) => self.replace(index, value),
            Err(index) => self.insert(index, key, value),
        }
    }

    /// Overwrites part of a value.
    pub fn patch(&mut self, index: usize, offset: usize, bytes: &[u8]) {
        let len = self.value(index).len();
        assert!(offset + bytes.len() <= len, "a patch past the end of its value");
        let start = self.cell(FENCES + index).end - len;
        self.node.0.put(start + offset, bytes);
    }

    /// Removes an entry, so that those after it move down by one. A leaf that ends up empty or
    /// nearly so is merged with a neighbour in the background.
    pub fn remove(&mut self, index: usize) {
        let was_sparse = self.is_sparse();
        self.node.cut(index..index + 1);
        if self.is_empty() || self.is_sparse() && !was_sparse {
            self.forest.merge_later(self.tree, self.block().id(), &self.node);
        }
    }

    pub(crate) fn is_place_for(&self, index: usize, key: &[u8]) -> bool {
        let after_left = if index == 0 { self.low() <= key } else { self.key(index - 1) < key };
        after_left && self.key_after(index).is_none_or(|next| key < next)
    }

    /// The key that entries inserted at `index` must stay below.
    pub(crate) fn key_after(&self, index: usize) -> Option<&[u8]> {
        if index == self.len() { self.high() } else { Some(self.key(index)) }
    }

    /// Raises [`Node::pruned`] to at least `timestamp`.
    pub fn raise_pruned(&mut self, timestamp: Timestamp) {
        self.node.raise_mark(timestamp);
    }

    /// Logs the changes and unpins the leaf. Returns its new log position.
    pub fn finish(self) -> Lsn {
        self.into_block().finish()
    }

    /// For [`BlockMut::finish_together`].
    pub fn into_block(self) -> BlockMut {
        self.node.0
    }
}

impl Deref for LeafMut<'_> {
    type Target = Node<BlockMut>;

    fn deref(&self) -> &Self::Target {
        &self.node
    }
}
