//! Reads a slot's stream. It fetches many chunks side by side, and unpacks one at a time.

use std::collections::VecDeque;

use baton_host::planted;
use bytes::{Buf, Bytes, BytesMut};
use futures::future::try_join_all;

use super::note::{LENGTH_BYTES, Mark, first_of};
use super::store::{Feed, Stamp, afresh, end_of_chunk, malformed, open_chunk, unpack};
use super::{Claim, Position, Refusal};
use crate::row::addition::add_terms;
use crate::{Error, Result, Sight};

/// A fetch is of about this many bytes, as they are stored. They may stand for so many times as much of the stream.
const FILL_BYTES: u64 = 1 << 20;
const MOST_GAIN: u64 = 16;

#[derive(Debug)]
pub enum Item {
    /// With where the transaction begins.
    Begin(Position, Stamp),
    Record(Position, Bytes),
    /// With the row as it is stored.
    Addition {
        at: Position,
        subject: u32,
        before: Bytes,
        after: Vec<u8>,
    },
    Commit(Stamp),
}

/// It gives the transactions of the slot's database.
pub struct Cursor<'c> {
    claim: &'c Claim,
    database: u32,
    /// Transactions whose commits are below this are passed over.
    from: Position,
    /// That of the first byte of `unread`.
    at: Position,
    unread: BytesMut,
    /// The chunks that follow, as they are stored, each with its end.
    packed: VecDeque<(Position, Vec<u8>)>,
    /// How many times shorter than the stream the last ones were.
    gain: u64,
    /// The transaction that has begun.
    open: Option<Stamp>,
    /// The end of the last transaction that was given or passed over.
    passed: Position,
}

impl<'c> Cursor<'c> {
    pub(super) async fn open(
        claim: &'c Claim,
        feed: &Feed,
        database: u32,
        from: Position,
    ) -> Result<Self> {
        let (at, unread, packed) =
            (feed.start_before(from).await?, BytesMut::new(), VecDeque::new());
        Ok(Self { claim, database, from, at, unread, packed, gain: 1, open: None, passed: at })
    }

    /// Every transaction whose commit is below this has been given whole, or is not wanted (rule 5).
    pub fn passed(&self) -> Position {
        match planted!("feed-rule-5-keepalive-runs-ahead") {
            true => *self.claim.database.0.feed.end.lock(),
            false => self.passed,
        }
    }

    fn advance(&mut self, to: Position) {
        self.unread.advance(((to - self.at) as usize).min(self.unread.len()));
        self.at = to;
    }

    /// `None` if the next takes a [`Self::fill`].
    pub fn take(&mut self) -> Result<Option<Item>> {
        loop {
            let at = self.at;
            match self.open {
                Some(stamp) if at == stamp.commit => {
                    self.advance(stamp.end());
                    (self.open, self.passed) = (None, stamp.end());
                    return Ok(Some(Item::Commit(stamp)));
                }
                Some(stamp) => {
                    let Some((is_mark, whole)) = first_of(&self.unread) else { return Ok(None) };
                    if at + whole as u64 > stamp.commit {
                        return Err(malformed());
                    } else if self.unread.len() < whole {
                        return Error::unless_room_for(whole).map(|()| None);
                    }
                    self.at += whole as u64;
                    let record = self.unread.split_to(whole).freeze().slice(LENGTH_BYTES..);
                    if !is_mark {
                        let at = if planted!("feed-rule-3-records-share-a-position") {
                            stamp.commit
                        } else {
                            at
                        };
                        return Ok(Some(Item::Record(at, record)));
                    } else if let (Mark::Added { subject, terms, .. }, row) = Mark::open(&record)? {
                        let (before, mut after) = (record.slice_ref(row), row.to_vec());
                        add_terms(terms, &mut after)?;
                        return Ok(Some(Item::Addition { at, subject, before, after }));
                    }
                }
                None => {
                    let Some(stamp) = self.unread.get(..Stamp::BYTES) else { return Ok(None) };
                    let stamp = Stamp::from_bytes(stamp);
                    let is_cut =
                        planted!("feed-rule-4-begun-transaction-is-skipped") && at < self.from;
                    if stamp.commit < at + Stamp::BYTES as u64 {
                        return Err(malformed());
                    } else if stamp.database == self.database
                        && stamp.commit >= self.from
                        && !is_cut
                    {
                        self.advance(at + Stamp::BYTES as u64);
                        self.open = Some(stamp);
                        return Ok(Some(Item::Begin(at, stamp)));
                    }
                    self.advance(stamp.end());
                    self.passed = stamp.end();
                }
            }
        }
    }

    fn fetched(&self) -> Position {
        self.at + self.unread.len() as u64
    }

    /// Waits until a [`Self::fill`] would find something.
    pub async fn until_more(&self) {
        let end = &self.claim.database.0.feed.end;
        end.until(|end| (*end > self.fetched()).then_some(())).await;
    }

    /// Whether the next [`Self::fill`] takes only what an earlier one has fetched.
    pub fn has_more_at_hand(&self) -> bool {
        !self.packed.is_empty()
    }

    /// Makes some more of the stream ready to be taken, and says whether there was any.
    pub async fn fill(&mut self) -> Result<Result<bool, Refusal>> {
        if self.has_more_at_hand() {
            baton_host::yield_now().await;
        } else if let Err(refusal) = afresh(async || self.fetch().await).await? {
            return Ok(Err(refusal));
        }
        let Some((end, chunk)) = self.packed.pop_front() else { return Ok(Ok(false)) };
        // It may lie within a transaction that has been passed over.
        if end > self.fetched() {
            let (label, packed) = open_chunk(&chunk)?;
            let (bytes, skipped) = (unpack(packed)?, self.fetched().checked_sub(label.start));
            let new = skipped.and_then(|it| bytes.get(it as usize..)).ok_or_else(malformed)?;
            self.unread.extend_from_slice(new);
        }
        Ok(Ok(true))
    }

    async fn fetch(&mut self) -> Result<Result<(), Refusal>> {
        let feed = match self.claim.look().await? {
            (feed, Ok(_)) => feed,
            (_, Err(refusal)) => return Ok(Err(refusal)),
        };
        let (from, mut listed) = (self.fetched(), Vec::new());
        let (mut chunks, mut end) = (feed.chunks(from).without_big_values(), from);
        while end < feed.end().min(from + FILL_BYTES * self.gain) {
            match chunks.next().await? {
                Some(chunk) => {
                    end = end_of_chunk(chunk.key)?;
                    listed.push((chunk.key.to_vec(), chunk.value.to_vec()));
                }
                // The stream ends in a leap.
                None if end > from => break,
                None => return Err(malformed()),
            }
        }
        let read = async |(key, mut chunk): (Vec<u8>, Vec<u8>)| {
            if chunk.is_empty() {
                let row = Box::pin(feed.statement.get(feed.tree, &key, Sight::Snapshot)).await?;
                chunk = row.ok_or_else(malformed)?.value;
            }
            end_of_chunk(&key).map(|end| (end, chunk))
        };
        self.packed = try_join_all(listed.into_iter().map(read)).await?.into();
        let stored = self.packed.iter().map(|(_, chunk)| chunk.len() as u64).sum();
        self.gain = (end - from).checked_div(stored).map_or(self.gain, |it| it.clamp(1, MOST_GAIN));
        Ok(Ok(()))
    }
}
