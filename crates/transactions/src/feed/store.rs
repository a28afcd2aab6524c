//! The feed's tree, which the root tree names under the key `z`. It is made with the first slot.
//!
//! | Key | Value |
//! | --- | --- |
//! | 0 | The [`Head`] |
//! | 1, a name | A [`Slot`](super::Slot) |
//! | 2, a life, a tree's ID | That life's tree of notes |
//! | 3, a position | The chunk of the stream that ends there: a [`Label`], and its bytes in zstd |
//!
//! In the stream, a transaction is its [`Stamp`], its note, and eight bytes that stand for its commit. A leap is the
//! stamp of a very long transaction of no database, whose other bytes are not stored. An empty one comes before each new
//! slot's position.

use std::ops::{Bound, Range};

use baton_model::{LifeId, Timestamp};
use baton_tree::Tree;
use bytes::{Buf, BufMut};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Position;
use crate::database::NodeState;
use crate::database::system::ROOT;
use crate::{
    Approach, Direction, Error, Found, Inserted, Result, RowLock, Scan, Sight, Statement,
    Transaction, Wait,
};

pub(super) const POINTER: &[u8] = b"z";
const HEAD: &[u8] = &[0];
pub(super) const SLOTS: u8 = 1;
pub(super) const TREES: u8 = 2;
pub(super) const CHUNKS: u8 = 3;
/// Consumers take zero for no position.
const FIRST_POSITION: Position = 1 << 24;
/// Consumers may have seen commits that the database has lost, so their positions are never used again. A leap is
/// up to twice this long by chance, since an earlier one from the same place may have been lost too.
const LEAP: Position = 1 << 44;
const MOST_REPEATS: u32 = 8;
const CHUNK_BYTES: usize = 128 << 10;
const CHUNKS_FREED_AT_ONCE: usize = 2048;
pub(super) const COMMIT_BYTES: usize = 8;
pub(super) const LATEST: Approach =
    Approach { sight: Sight::Latest, lock: RowLock::Update, wait: Wait::Block };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Head {
    pub is_on: bool,
    /// The stream has the notes that had committed by then.
    pub sealed: Timestamp,
    pub end: Position,
    /// Those of the last transaction.
    pub number: u32,
    pub time: i64,
    /// The cluster's, at the last round. A restore or an override skips many.
    pub last_life: LifeId,
    /// The database's ID then.
    pub identity: u64,
}

/// What comes before a transaction's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub commit: Position,
    pub database: u32,
    /// A running count, which wraps.
    pub number: u32,
    /// In microseconds of Unix time. It falls only with the cluster's time.
    pub time: i64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Label {
    pub start: Position,
    /// Where the transaction begins that the chunk's first byte is of.
    pub first: Position,
}

/// The feed as one transaction sees it, at one snapshot.
pub struct Feed {
    pub(super) statement: Statement,
    pub(super) tree: Tree,
    pub(super) head: Head,
    /// The chunk that is being filled.
    chunk: Option<(Label, Vec<u8>)>,
}

impl Stamp {
    pub(super) const BYTES: usize = 24;

    pub(super) fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        let mut out = &mut bytes[..];
        out.put_u64(self.commit);
        out.put_u32(self.database);
        out.put_u32(self.number);
        out.put_i64(self.time);
        bytes
    }

    pub(super) fn from_bytes(mut bytes: &[u8]) -> Self {
        let (commit, database) = (bytes.get_u64(), bytes.get_u32());
        Self { commit, database, number: bytes.get_u32(), time: bytes.get_i64() }
    }

    /// Where the next transaction begins.
    pub fn end(&self) -> Position {
        self.commit + COMMIT_BYTES as u64
    }
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    baton_wire::encode(value, &mut bytes);
    bytes
}

pub(super) fn malformed() -> Error {
    Error::malformed("part of the change feed")
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    baton_wire::decode(bytes).map_err(|_| malformed())
}

fn chunk_key(end: Position) -> Vec<u8> {
    [&[CHUNKS][..], &end.to_be_bytes()].concat()
}

pub(super) fn end_of_chunk(key: &[u8]) -> Result<Position> {
    key.last_chunk().copied().map(u64::from_be_bytes).ok_or_else(malformed)
}

fn draw_leap() -> Position {
    LEAP + baton_host::random_u64() % LEAP
}

/// Repeats a reading of the feed's tree whose snapshot a purge has made too old.
pub(super) async fn afresh<T>(mut read: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let mut tries = 0;
    loop {
        match read().await {
            Err(Error::SnapshotTooOld) if tries < MOST_REPEATS => tries += 1,
            outcome => return outcome,
        }
    }
}

/// A chunk's label, and its bytes as they are stored.
pub(super) fn open_chunk(value: &[u8]) -> Result<(Label, &[u8])> {
    postcard::take_from_bytes(value).map_err(|_| malformed())
}

pub(super) fn pack(label: Label, bytes: &[u8]) -> Result<Vec<u8>> {
    let mut value = encode(&label);
    value.extend(zstd::bulk::compress(bytes, 1).map_err(|_| Error::OutOfMemory)?);
    Ok(value)
}

pub(super) fn unpack(packed: &[u8]) -> Result<Vec<u8>> {
    zstd::bulk::decompress(packed, CHUNK_BYTES).map_err(|_| malformed())
}

impl Transaction {
    /// The tree that a row names. Its root may have moved since that was written.
    pub(super) async fn tree_in(&self, row: &[u8]) -> Result<Tree> {
        Ok(Box::pin(self.node().forest().settle(decode(row)?)).await?)
    }

    pub(super) async fn feed_tree(&self) -> Result<Option<Tree>> {
        match self.statement().get(ROOT, POINTER, Sight::Latest).await? {
            Some(row) => self.tree_in(&row.value).await.map(Some),
            None => Ok(None),
        }
    }

    /// The feed as of now. `None` if there has never been a slot.
    pub async fn feed(&self) -> Result<Option<Feed>> {
        let read = async || {
            while let Some(tree) = self.feed_tree().await? {
                let statement = self.fresh_statement().await?;
                if let Some(head) = statement.get(tree, HEAD, Sight::Snapshot).await? {
                    let head = decode(&head.value)?;
                    return Ok(Some(Feed { statement, tree, head, chunk: None }));
                }
                self.require_other_feed_than(tree).await?;
            }
            Ok(None)
        };
        afresh(read).await
    }

    /// A tree has no head only once it has been replaced.
    async fn require_other_feed_than(&self, tree: Tree) -> Result<()> {
        (self.feed_tree().await? != Some(tree)).then_some(()).ok_or_else(malformed)
    }

    /// The feed's tree, which a shared lock keeps from being replaced.
    pub(super) async fn lock_feed_tree(&self, lock: RowLock) -> Result<Tree> {
        match self.statement().lock(ROOT, POINTER, Approach { lock, ..LATEST }).await? {
            Found::Row(row) => self.tree_in(&row.value).await,
            _ => Err(malformed()),
        }
    }

    /// The same, once no other transaction can seal, add a slot or free chunks. It makes the feed if need be.
    pub async fn lock_feed(&self) -> Result<Feed> {
        loop {
            let Some(tree) = self.feed_tree().await? else {
                self.make_feed().await?;
                continue;
            };
            if let Found::Row(_) = self.statement().lock(tree, HEAD, LATEST).await? {
                return self.feed().await?.ok_or_else(malformed);
            }
            self.require_other_feed_than(tree).await?;
        }
    }

    async fn make_feed(&self) -> Result<()> {
        let tree = self.create_system_tree().await?;
        if self.statement().insert(ROOT, POINTER, &encode(&tree)).await? != Inserted::Done {
            return self.drop_tree(tree).await;
        }
        let (sealed, end, life) =
            (Timestamp(0), self.node().draw_first_position(), &self.node().life);
        let (last_life, identity) = (life.view().last_life, life.database());
        let head = Head { is_on: false, sealed, end, number: 0, time: 0, last_life, identity };
        self.put(tree, HEAD, &encode(&head)).await
    }
}

impl NodeState {
    /// Where the stream stands while there has never been a slot. It is past all positions from before a restore or an
    /// override, since those skip 2^16 lives or more.
    pub(super) fn position_without_feed(&self) -> Position {
        let last_life = self.life.view().last_life;
        let lives = if last_life.may_follow_a_skip() { last_life.0.into() } else { 0 };
        FIRST_POSITION + lives * ((2 * LEAP) >> 16)
    }

    /// Once a life has ended, this may be a copy, and its original may have made a feed of its own (rule 10).
    fn draw_first_position(&self) -> Position {
        let view = self.life.view();
        let may_be_a_copy = view.lives().count() < view.last_life.0 as usize;
        self.position_without_feed() + if may_be_a_copy { draw_leap() } else { 0 }
    }
}

impl Feed {
    pub fn end(&self) -> Position {
        self.head.end
    }

    pub(super) fn transaction(&self) -> &Transaction {
        self.statement.transaction()
    }

    pub(super) fn scan(&self, from: Vec<u8>) -> Scan {
        let to = Bound::Excluded(vec![from[0] + 1]);
        self.statement.scan(
            self.tree,
            Bound::Included(from),
            to,
            Direction::Forward,
            Sight::Snapshot,
        )
    }

    /// Reads from the chunk that has the byte at this position.
    pub(super) fn chunks(&self, from: Position) -> Scan {
        self.scan(chunk_key(from.saturating_add(1)))
    }

    /// Where the transaction begins that has the byte at this position, or one before it.
    pub(super) async fn start_before(&self, position: Position) -> Result<Position> {
        match self.chunks(position).next().await? {
            Some(chunk) => Ok(open_chunk(chunk.value)?.0.first.min(position)),
            None => Ok(self.head.end),
        }
    }

    /// Adds to the stream some bytes of the transaction that begins at `first`.
    pub(super) async fn append(&mut self, first: Position, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let label = Label { start: self.head.end, first };
            let (_, chunk) =
                self.chunk.get_or_insert_with(|| (label, Vec::with_capacity(CHUNK_BYTES)));
            let (now, later) = bytes.split_at(bytes.len().min(CHUNK_BYTES - chunk.len()));
            chunk.extend_from_slice(now);
            (self.head.end, bytes) = (self.head.end + now.len() as u64, later);
            if chunk.len() == CHUNK_BYTES {
                // In line, it would make each call copy a far larger future.
                Box::pin(self.store_chunk()).await?;
            }
        }
        Ok(())
    }

    /// Moves the stream on by a transaction of no database, with this many bytes that are not stored.
    async fn pass(&mut self, length: u64) -> Result<Range<Position>> {
        let (first, Head { number, time, .. }) = (self.end(), self.head);
        let stamp =
            Stamp { commit: first + Stamp::BYTES as u64 + length, database: 0, number, time };
        self.append(first, &stamp.to_bytes()).await?;
        if length == 0 {
            self.append(first, &[0; COMMIT_BYTES]).await?;
        }
        self.store_chunk().await?;
        self.head.end = stamp.end();
        Ok(first..stamp.end())
    }

    pub(super) async fn leap(&mut self) -> Result<Range<Position>> {
        let floor = self.transaction().node().position_without_feed();
        self.pass(floor.saturating_sub(self.end()) + draw_leap()).await
    }

    /// Stands for the commits that took no room for want of a slot (rule 10).
    pub(super) async fn step(&mut self) -> Result<()> {
        self.pass(0).await.map(drop)
    }

    pub(super) async fn store_chunk(&mut self) -> Result<()> {
        let Some((label, bytes)) = self.chunk.take() else { return Ok(()) };
        self.transaction().put(self.tree, &chunk_key(self.head.end), &pack(label, &bytes)?).await?;
        baton_host::yield_now().await;
        Ok(())
    }

    /// Stores the head, and all that has been appended.
    pub(super) async fn save(&mut self) -> Result<()> {
        self.store_chunk().await?;
        self.transaction().put(self.tree, HEAD, &encode(&self.head)).await
    }

    /// Frees chunks that no reader from this position on needs. Says whether that was all of them.
    pub(super) async fn free_before(&self, position: Position) -> Result<bool> {
        // An old snapshot keeps the versions of those that were freed, so they are not passed again.
        let freed = &self.transaction().node().feed.freed;
        let (needed, from) = (self.start_before(position).await?, *freed.lock());
        let mut chunks = self.chunks(from).without_big_values();
        for count in 0..CHUNKS_FREED_AT_ONCE {
            let Some(chunk) = chunks.next().await? else { return Ok(true) };
            let end = end_of_chunk(chunk.key)?;
            if count == 0 {
                *freed.lock() = end - 1;
            }
            if end > needed {
                return Ok(true);
            }
            self.transaction().delete(self.tree, chunk.key).await?;
        }
        Ok(false)
    }
}
