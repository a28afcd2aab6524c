//! A transaction's note: its records and its [marks](Mark), each after its length in four bytes.
//!
//! | Key in its life's tree | Value |
//! | --- | --- |
//! | 0, a timestamp below its commit's, its ID | The [`Cover`], and then the note's end |
//! | 1, its ID, an offset | A piece of a long note |
//!
//! Numbers in keys are big-endian. Each value fits in a leaf, so a sealed note can be removed outside any
//! transaction. Deleting it would leave versions for old snapshots, which each round would have to pass.

use std::borrow::Cow;
use std::ops::Bound;
use std::sync::Arc;

use baton_host::planted;
use baton_model::Timestamp;
use baton_tree::Tree;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::notebooks::Notebook;
use crate::database::NodeState;
use crate::row::fit::max_inline;
use crate::{Addition, Direction, Entry, Error, Result, Scan, Sight, Statement, Transaction, Xid};

const COVERS: u8 = 0;
const PIECES: u8 = 1;
/// A transaction keeps about this much of its note in memory.
const KEPT_BYTES: usize = 32 << 10;
/// Room for a short transaction's note.
const USUAL_BYTES: usize = 1 << 10;
/// With its length, a record has at least eight bytes (rule 3).
const LEAST_RECORD_BYTES: usize = 4;
/// A longer row would cost each update more than its reading costs the few that an addition follows.
const LONGEST_SUCCESSOR: usize = 256;
const MOST_COVER_BYTES: usize = 32;
/// The bit that a mark has in its length.
const MARK: u32 = 1 << 31;
pub(super) const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Default)]
pub(crate) struct Draft {
    /// Where its pieces are, once it has any.
    notebook: Option<Notebook>,
    /// How many bytes have been written as pieces.
    stored: u64,
    rest: Vec<u8>,
    database: u32,
    has_additions: bool,
    /// See [`Transaction::introduces`]. Each with the note's length at the time.
    introduced: Vec<((u64, u64), u64)>,
}

/// What a savepoint goes back to.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extent {
    stored: u64,
    pub length: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Cover {
    pub database: u32,
    /// In microseconds of Unix time.
    pub time: i64,
    /// How many bytes lie in pieces.
    pub stored: u64,
    /// They may have been rolled back.
    pub has_additions: bool,
}

/// What a round must know in order to keep rule 8.
#[derive(Serialize, Deserialize)]
pub(super) enum Mark<'n> {
    /// The row has got a new version, or has been deleted. A [`Successor`] may follow.
    Replaced { tree: Tree, key: &'n [u8] },
    /// In the stream, the row before the addition follows. See [`Transaction::record_addition`].
    Added { tree: Tree, key: &'n [u8], subject: u32, era: u64, terms: &'n [u8] },
}

/// A replaced row's new version, as it is stored. 0.9.0 writes none, and passes over it.
#[derive(Serialize, Deserialize)]
pub(super) struct Successor<'n> {
    pub era: u64,
    pub row: &'n [u8],
}

pub(super) enum Part<'p> {
    /// Some bytes of records, their lengths included.
    Plain(&'p [u8]),
    /// A whole one, without its length.
    Mark(&'p [u8]),
}

/// Reads a note, which may be far longer than memory.
pub(super) struct Parts<'n> {
    pieces: Option<Box<Scan>>,
    end: Option<&'n [u8]>,
    /// Some of the note, and how much of that has been given.
    at_hand: Cow<'n, [u8]>,
    given: usize,
    /// How much of the current record is yet to be given.
    plain: usize,
}

/// A note that has committed.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Note {
    pub tree: Tree,
    pub xid: Xid,
    pub committed: Timestamp,
    pub cover: Cover,
    pub end: Bytes,
}

impl Draft {
    fn length(&self) -> u64 {
        self.stored + self.rest.len() as u64
    }
}

fn piece_key(xid: Xid, offset: u64) -> Vec<u8> {
    [&[PIECES][..], &xid.0.to_be_bytes(), &offset.to_be_bytes()].concat()
}

/// Reads the pieces of a note from an offset on.
pub(super) fn pieces(statement: &Statement, tree: Tree, xid: Xid, from: u64) -> Scan {
    let (from, to) = (piece_key(xid, from), piece_key(xid, u64::MAX));
    statement.scan(
        tree,
        Bound::Included(from),
        Bound::Included(to),
        Direction::Forward,
        Sight::Snapshot,
    )
}

/// Reads at least the covers of those that had committed by a time.
pub(super) fn covers(statement: &Statement, tree: Tree, by: Timestamp) -> Scan {
    let to = Bound::Excluded([&[COVERS][..], &by.0.to_be_bytes()].concat());
    statement.scan(tree, Bound::Unbounded, to, Direction::Forward, Sight::Snapshot)
}

/// No note from this cover on had committed by this time.
pub(super) fn floor_of(entry: &Entry<'_>) -> Result<Timestamp> {
    let floor = entry.key.get(1..).and_then(<[u8]>::first_chunk).ok_or_else(malformed)?;
    Ok(Timestamp(u64::from_be_bytes(*floor)))
}

pub(super) fn malformed() -> Error {
    Error::malformed("note of the change feed")
}

impl Note {
    pub fn of(tree: Tree, entry: &Entry<'_>) -> Result<Self> {
        let xid = Xid(u64::from_be_bytes(*entry.key.last_chunk().ok_or_else(malformed)?));
        let (cover, end) = postcard::take_from_bytes(entry.value).map_err(|_| malformed())?;
        let committed = entry.committed.ok_or_else(malformed)?;
        Ok(Self { tree, xid, committed, cover, end: Bytes::copy_from_slice(end) })
    }

    pub fn length(&self) -> u64 {
        self.cover.stored + self.end.len() as u64
    }

    /// Makes all of it its end.
    pub async fn take_in_pieces(&mut self, statement: &Statement) -> Result<()> {
        if self.cover.stored == 0 {
            return Ok(());
        }
        let mut pieces = pieces(statement, self.tree, self.xid, 0);
        let mut whole = Vec::with_capacity(self.length() as usize);
        while let Some(piece) = Box::pin(pieces.next()).await? {
            whole.extend_from_slice(piece.value);
        }
        if whole.len() as u64 != self.cover.stored {
            return Err(malformed());
        }
        whole.extend_from_slice(&self.end);
        (self.cover.stored, self.end) = (0, whole.into());
        Ok(())
    }

    pub fn parts(&self, statement: &Statement) -> Parts<'_> {
        let pieces = || Box::new(pieces(statement, self.tree, self.xid, 0));
        let (pieces, end) = ((self.cover.stored > 0).then(pieces), Some(&self.end[..]));
        Parts { pieces, end, at_hand: Cow::default(), given: 0, plain: 0 }
    }
}

impl<'n> Successor<'n> {
    /// From what follows a mark.
    pub fn open(rest: &'n [u8]) -> Result<Option<Self>> {
        (!rest.is_empty()).then(|| postcard::from_bytes(rest).map_err(|_| malformed())).transpose()
    }
}

impl<'n> Mark<'n> {
    /// With what follows it.
    pub fn open(bytes: &'n [u8]) -> Result<(Self, &'n [u8])> {
        postcard::take_from_bytes(bytes).map_err(|_| malformed())
    }

    pub fn heading(length: usize) -> [u8; LENGTH_BYTES] {
        (length as u32 | MARK).to_be_bytes()
    }
}

/// Whether these bytes begin with a mark, and how long that or their record is with its length.
pub(super) fn first_of(bytes: &[u8]) -> Option<(bool, usize)> {
    let heading = u32::from_be_bytes(*bytes.first_chunk()?);
    Some((heading & MARK != 0, LENGTH_BYTES + (heading & !MARK) as usize))
}

impl Parts<'_> {
    pub async fn next(&mut self) -> Result<Option<Part<'_>>> {
        loop {
            let start = self.given;
            self.pass_records();
            if self.given > start {
                return Ok(Some(Part::Plain(&self.at_hand[start..self.given])));
            } else if let Some((true, whole)) = first_of(&self.at_hand[start..])
                && start + whole <= self.at_hand.len()
            {
                self.given += whole;
                return Ok(Some(Part::Mark(&self.at_hand[start + LENGTH_BYTES..self.given])));
            }
            let unread = &self.at_hand[std::mem::take(&mut self.given)..];
            if let Some(pieces) = &mut self.pieces
                && let Some(piece) = Box::pin(pieces.next()).await?
            {
                self.at_hand = [unread, piece.value].concat().into();
                continue;
            }
            self.pieces = None;
            self.at_hand = match self.end.take() {
                Some(end) if unread.is_empty() => end.into(),
                Some(end) => [unread, end].concat().into(),
                None if self.plain + unread.len() == 0 => return Ok(None),
                None => return Err(malformed()),
            };
        }
    }

    /// Goes on to the next mark, as far as the records before it are at hand.
    fn pass_records(&mut self) {
        loop {
            let length = self.plain.min(self.at_hand.len() - self.given);
            (self.given, self.plain) = (self.given + length, self.plain - length);
            let Some((false, whole)) = first_of(&self.at_hand[self.given..]) else { return };
            self.plain = whole;
        }
    }
}

impl Transaction {
    /// Whether this is the first that its note hears of a subject. If so, the next record must tell of that.
    pub fn introduces(&self, subject: (u64, u64)) -> bool {
        let mut draft = self.0.note.borrow_mut();
        let draft = draft.get_or_insert_default();
        let is_new = draft.introduced.iter().rev().all(|(known, _)| *known != subject);
        if is_new {
            draft.introduced.push((subject, draft.length()));
        }
        is_new
    }

    /// Adds a record to what the feed will carry if this transaction commits. The feed must have been started.
    pub async fn record(&self, database: u32, write: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        self.extend_note(database, 0, write).await
    }

    /// Call it for each update and delete of a row whose additions are recorded. `new` may give the row that the key
    /// now has, as it is stored, which saves reading that. The `era` is as for [`Self::record_addition`].
    pub async fn record_replacement(
        &self,
        (database, era): (u32, u64),
        (tree, key): (Tree, &[u8]),
        new: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Result<()> {
        // A statement that changes many rows seldom meets one that is hot.
        let new = (self.extent_of_note().stored == 0).then(new).flatten();
        let write = |out: &mut Vec<u8>| {
            baton_wire::encode(&Mark::Replaced { tree, key }, out);
            if let Some(row) = new.as_deref().filter(|it| it.len() <= LONGEST_SUCCESSOR) {
                baton_wire::encode(&Successor { era, row }, out);
            }
        };
        self.extend_note(database, MARK, write).await
    }

    /// Readers will get it as an [`Item::Addition`](super::Item::Addition) of this subject. It must set no column, and
    /// must [need a short row](Addition::require_short_row) of a tree that has been committed. All changes of
    /// that row must have been recorded since the last addition that gave the same `era`.
    pub async fn record_addition(
        &self,
        database: u32,
        (subject, era): (u32, u64),
        (tree, key): (Tree, &[u8]),
        addition: &Addition,
    ) -> Result<()> {
        self.0.note.borrow_mut().get_or_insert_default().has_additions = true;
        let mark = Mark::Added { tree, key, subject, era, terms: addition.terms() };
        self.extend_note(database, MARK, |out| baton_wire::encode(&mark, out)).await
    }

    async fn extend_note(
        &self,
        database: u32,
        kind: u32,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Result<()> {
        self.writer()?;
        let mut draft = self.0.note.take().unwrap_or_default();
        draft.rest.reserve(USUAL_BYTES.saturating_sub(draft.rest.len()));
        let start = draft.rest.len() + LENGTH_BYTES;
        draft.rest.resize(start, 0);
        write(&mut draft.rest);
        let (len, is_full) = (draft.rest.len() - start, draft.rest.len() >= KEPT_BYTES);
        assert!(len >= LEAST_RECORD_BYTES, "a record is too short to have a position");
        draft.rest[start - LENGTH_BYTES..start].copy_from_slice(&(len as u32 | kind).to_be_bytes());
        draft.database = database;
        self.0.note.replace(Some(draft));
        match len {
            len if len > i32::MAX as usize - 64 => {
                Err(Error::ValueTooLong { len, max: i32::MAX as usize - 64 })
            }
            _ if is_full => Box::pin(self.store_rest()).await,
            _ => Ok(()),
        }
    }

    async fn notebook(&self) -> Result<Notebook> {
        if let Some(used) = self.0.note.borrow().as_ref().and_then(|it| it.notebook.clone()) {
            return Ok(used);
        }
        self.node().own_notes().await
    }

    async fn put_in(&self, notebook: &Notebook, key: &[u8], value: &[u8]) -> Result<()> {
        self.node().check_notebook(**notebook, self.put(**notebook, key, value).await).await
    }

    /// The draft changes only at the end, since a rollback removes the pieces of a call that fails.
    async fn store_rest(&self) -> Result<()> {
        let (notebook, xid) = (self.notebook().await?, self.xid()?);
        let (room, _need) = (
            max_inline(self.node().forest().limits()),
            self.declare_need_of_note(self.extent_of_note().length < KEPT_BYTES as u64),
        );
        for start in (0..).step_by(room) {
            let piece = self.0.note.borrow().as_ref().and_then(|draft| {
                let piece = draft.rest.get(start..)?.chunks(room).next()?;
                Some((piece_key(xid, draft.stored + start as u64), piece.to_vec()))
            });
            let Some((key, piece)) = piece else { break };
            self.put_in(&notebook, &key, &piece).await?;
        }
        if let Some(draft) = &mut *self.0.note.borrow_mut() {
            draft.stored = draft.length();
            (draft.notebook, draft.rest) = (Some(notebook), Vec::new());
        }
        Ok(())
    }

    pub(crate) fn extent_of_note(&self) -> Extent {
        let extent = |it: &Draft| Extent { stored: it.stored, length: it.length() };
        self.0.note.borrow().as_deref().map(extent).unwrap_or_default()
    }

    /// Call it before the writes since the savepoint are removed. Pieces among them may hold earlier records.
    pub(crate) async fn cut_note(&self, Extent { stored, length }: Extent) -> Result<()> {
        if planted!("feed-note-outlasts-a-savepoint") {
            return Ok(());
        }
        let Some(mut draft) = self.0.note.take() else { return Ok(()) };
        let kept = (length - stored) as usize;
        if draft.stored > stored {
            baton_host::rare!("feed: a rollback takes pieces of a note back");
            let (tree, xid) = (**draft.notebook.as_ref().ok_or_else(malformed)?, self.xid()?);
            (draft.stored, draft.rest) = (stored, Vec::new());
            while draft.rest.len() < kept {
                let key = piece_key(xid, draft.length());
                let piece = self.statement().get(tree, &key, Sight::Latest).await?;
                draft.rest.extend(piece.ok_or_else(malformed)?.value);
            }
        }
        draft.rest.truncate(kept);
        draft.introduced.retain(|&(_, at)| at < length);
        self.0.note.replace(Some(draft).filter(|_| length > 0));
        Ok(())
    }

    /// Call it once, before the commit's timestamp is asked for. Keep the result until the commit is over.
    pub(crate) async fn finish_note(&self) -> Result<Notebook> {
        let node = self.node();
        let Extent { stored, length } = self.extent_of_note();
        if (length - stored) as usize + MOST_COVER_BYTES > max_inline(node.forest().limits()) {
            self.store_rest().await?;
        }
        let notebook = self.notebook().await?;
        let Draft { stored, rest, database, has_additions, .. } =
            *self.0.note.take().unwrap_or_default();
        let mut value = Vec::with_capacity(MOST_COVER_BYTES + rest.len());
        let time = node.life.storage().time().read().0 / 1000;
        baton_wire::encode(&Cover { database, time, stored, has_additions }, &mut value);
        value.extend(rest);
        let mut key = [COVERS; 17];
        key[1..9].copy_from_slice(&node.pipeline.latest().0.to_be_bytes());
        key[9..].copy_from_slice(&self.xid()?.0.to_be_bytes());
        let _need = self.declare_need_of_note(true);
        self.put_in(&notebook, &key, &value).await.map(|()| notebook)
    }
}

impl NodeState {
    /// Removes a tree's notes that had committed by `sealed`. The round
    /// that sealed them must be durable.
    pub(super) async fn remove_notes(
        self: &Arc<Self>,
        tree: Tree,
        sealed: Timestamp,
    ) -> Result<()> {
        let (statement, logged) = (self.own_statement(), baton_cache::Tally::default());
        let remove = async |key: &[u8]| {
            self.cache.pace(&logged, key.len()).await?;
            self.forest().remove(tree, key).await?;
            statement.transaction().connection().pace().await
        };
        let mut covers = covers(&statement, tree, sealed);
        while let Some(entry) = covers.next().await? {
            if entry.committed.is_none_or(|at| at > sealed) {
                continue;
            }
            let Note { xid, cover, .. } = Note::of(tree, &entry)?;
            if cover.stored > 0 {
                let mut pieces = pieces(&statement, tree, xid, 0);
                while let Some(piece) = pieces.next().await? {
                    remove(piece.key).await?;
                }
            }
            remove(entry.key).await?;
        }
        Ok(())
    }
}
