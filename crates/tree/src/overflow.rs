//! Values too big for a leaf, kept in pieces in a *side tree* that is dropped with its owner.
//!
//! A piece's key is its value's number and then its own. A value's number starts with the life
//! that wrote it, so each node appends to leaves of its own. No number is used twice, so a reader
//! who follows a reference too late finds nothing, never another value (rule 21).
//!
//! Piece 0 is the value's *label*: its length, and a note in which the caller says what refers to
//! it. It is written first and removed last, so whatever a crash leaves of a value can be found.

use std::ops::{Bound, Range, RangeInclusive};

use baton_cache::Tally;

use crate::node::CELL_OVERHEAD;
use crate::{Direction, Forest, Result, Tree, TreeError};

const KEY: usize = 12;
const LABEL: u32 = 0;
const PIECES_PER_LEAF: usize = 4;
const PIECES_PER_TURN: u32 = 512;
const MAX_REMEMBERED: usize = 4096;

/// A reference to an overflow value, to be kept in a cell of the tree that owns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OverflowId {
    number: u64,
    len: u32,
}

impl OverflowId {
    pub const ENCODED_LEN: usize = 12;

    pub fn value_len(self) -> usize {
        self.len as usize
    }

    pub fn to_bytes(self) -> [u8; Self::ENCODED_LEN] {
        self.key(self.len)
    }

    pub fn from_bytes(bytes: [u8; Self::ENCODED_LEN]) -> Self {
        let (number, len) = bytes.split_at(8);
        Self {
            number: u64::from_be_bytes(number.try_into().expect("eight bytes")),
            len: u32::from_be_bytes(len.try_into().expect("four bytes")),
        }
    }

    fn key(self, piece: u32) -> [u8; KEY] {
        let mut key = [0; KEY];
        key[..8].copy_from_slice(&self.number.to_be_bytes());
        key[8..].copy_from_slice(&piece.to_be_bytes());
        key
    }
}

/// A value's blocks may all be in the cache, and it must not hold its worker from first to last.
async fn pace(piece: u32) {
    if piece.is_multiple_of(PIECES_PER_TURN) {
        baton_host::rare!("tree-long-value-gives-way");
        baton_host::yield_now().await;
    }
}

impl Forest {
    /// Stores a value outside `tree`'s leaves. It lasts until it is freed or the tree is dropped.
    pub async fn put_overflow(&self, tree: Tree, note: &[u8], value: &[u8]) -> Result<OverflowId> {
        let too_long = TreeError::CellTooLong { len: value.len(), max: u32::MAX as usize };
        let len = u32::try_from(value.len()).map_err(|_| too_long)?;
        let id = OverflowId { number: self.unique_number(), len };
        let side = match self.side_tree(tree).await? {
            Some(side) => side,
            None => self.register(tree.id.side(), &[], tree).await?,
        };
        let put = async |piece, bytes: &[u8]| {
            self.following(side, async |side| self.put(side, &id.key(piece), bytes).await).await
        };
        put(LABEL, &[&len.to_be_bytes(), note].concat()).await?;
        let logged = Tally::begun();
        for (piece, bytes) in self.pieces(id).zip(value.chunks(self.piece_len())) {
            self.cache().pace(&logged, bytes.len()).await?;
            put(piece, bytes).await?;
            pace(piece).await;
        }
        Ok(id)
    }

    /// The value, or `None` if it has been freed.
    pub async fn read_overflow(&self, tree: Tree, id: OverflowId) -> Result<Option<Vec<u8>>> {
        let mut value = Vec::with_capacity(id.value_len());
        self.read_overflow_part(tree, id, 0..id.value_len(), &mut value).await?;
        Ok((value.len() == id.value_len()).then_some(value))
    }

    /// Appends a range of a value's bytes to `out`, or fewer if the value has been freed.
    pub async fn read_overflow_part(
        &self,
        tree: Tree,
        id: OverflowId,
        range: Range<usize>,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let Some(side) = self.side_tree(tree).await? else { return Ok(()) };
        let before = out.len();
        self.following(side, async |side| {
            out.truncate(before);
            self.read_pieces(side, id, range.clone(), out).await
        })
        .await
    }

    async fn read_pieces(
        &self,
        side: Tree,
        id: OverflowId,
        range: Range<usize>,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let len = self.piece_len();
        let [first, last] =
            [range.start / len + 1, range.end.div_ceil(len)].map(|piece| id.key(piece as u32));
        let mut scan = self.scan(side, &first[..]..=&last[..], Direction::Forward);
        while let Some((leaf, pieces)) = scan.next().await? {
            for (key, bytes) in pieces.map(|index| leaf.entry(index)) {
                let piece = u32::from_be_bytes(key[8..].try_into().expect("four bytes"));
                let start = (piece as usize - 1) * len;
                let end = bytes.len().min(range.end - start);
                out.extend_from_slice(&bytes[range.start.saturating_sub(start)..end]);
                pace(piece).await;
            }
        }
        Ok(())
    }

    /// Frees a value, unless that has been done.
    pub async fn free_overflow(&self, tree: Tree, id: OverflowId) -> Result<()> {
        let Some(side) = self.side_tree(tree).await? else { return Ok(()) };
        let mut keys = self.pieces(id).chain([LABEL]).map(|piece| id.key(piece)).peekable();
        while let Some(first) = keys.peek() {
            self.keep_pace_with_merges().await;
            let mut leaf = self.following(side, async |side| self.write(side, first).await).await?;
            while let Some(key) = keys.next_if(|key| leaf.covers(key)) {
                if let Ok(index) = leaf.search(&key) {
                    leaf.remove(index);
                }
            }
        }
        Ok(())
    }

    /// The note that a value was stored with, unless it has been freed.
    pub async fn overflow_note(&self, tree: Tree, id: OverflowId) -> Result<Option<Vec<u8>>> {
        let Some(side) = self.side_tree(tree).await? else { return Ok(None) };
        let leaf = self.following(side, async |side| self.read(side, &id.key(LABEL)).await).await?;
        Ok(leaf.get(&id.key(LABEL)).map(|label| label[4..].to_vec()))
    }

    /// The first of a tree's values, or the one that follows `after`, with its note.
    pub async fn next_overflow(
        &self,
        tree: Tree,
        after: Option<OverflowId>,
    ) -> Result<Option<(OverflowId, Vec<u8>)>> {
        let Some(side) = self.side_tree(tree).await? else { return Ok(None) };
        self.following(side, async |side| self.next_label(side, after).await).await
    }

    async fn next_label(
        &self,
        side: Tree,
        after: Option<OverflowId>,
    ) -> Result<Option<(OverflowId, Vec<u8>)>> {
        let last = after.map_or([0; KEY], |id| id.key(u32::MAX));
        let mut scan =
            self.scan(side, (Bound::Excluded(&last[..]), Bound::Unbounded), Direction::Forward);
        while let Some((leaf, mut pieces)) = scan.next().await? {
            if let Some(label) = pieces.find(|&index| leaf.key(index)[8..] == LABEL.to_be_bytes()) {
                let (len, note) = leaf.value(label).split_at(4);
                let id = [&leaf.key(label)[..8], len].concat().try_into().expect("twelve bytes");
                return Ok(Some((OverflowId::from_bytes(id), note.to_vec())));
            }
        }
        Ok(None)
    }

    fn piece_len(&self) -> usize {
        let limits = self.limits();
        (limits.room - limits.slack - 2 * KEY) / PIECES_PER_LEAF - CELL_OVERHEAD - KEY
    }

    fn pieces(&self, id: OverflowId) -> RangeInclusive<u32> {
        LABEL + 1..=id.len.div_ceil(self.piece_len() as u32)
    }

    async fn side_tree(&self, owner: Tree) -> Result<Option<Tree>> {
        let id = owner.id.side();
        if let Some(&side) = self.0.side_trees.lock().get(&id) {
            return Ok(Some(side));
        }
        let Some(entry) = self.entry(id).await? else { return Ok(None) };
        if entry.tree.may_move() && self.cache().is_spread() {
            return Ok(Some(entry.tree));
        }
        let mut known = self.0.side_trees.lock();
        if known.len() == MAX_REMEMBERED {
            known.clear();
        }
        known.insert(id, entry.tree);
        Ok(Some(entry.tree))
    }
}
