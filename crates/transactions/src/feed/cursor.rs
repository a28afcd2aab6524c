//! Reads a slot's stream, a few chunks at a time.

use baton_host::planted;
use bytes::{Buf, Bytes, BytesMut};

use super::note::{LENGTH_BYTES, Mark, first_of};
use super::store::{Feed, Stamp, afresh, malformed, open_chunk, unpack};
use super::{Claim, Position, Refusal};
use crate::row::addition::add_terms;
use crate::{Error, Result};

const READ_BYTES: usize = 1 << 20;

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
        let (at, unread) = (feed.start_before(from).await?, BytesMut::new());
        Ok(Self { claim, database, from, at, unread, open: None, passed: at })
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

    /// Fetches some more of the stream, and says whether there was any.
    pub async fn fill(&mut self) -> Result<Result<bool, Refusal>> {
        let before = self.unread.len();
        afresh(async || self.fetch(before).await).await
    }

    /// Goes on with a fill that began with so many unread bytes.
    async fn fetch(&mut self, before: usize) -> Result<Result<bool, Refusal>> {
        let feed = match self.claim.look().await? {
            (feed, Ok(_)) => feed,
            (_, Err(refusal)) => return Ok(Err(refusal)),
        };
        let mut chunks = feed.chunks(self.fetched());
        while self.fetched() < feed.end() && self.unread.len() < before + READ_BYTES {
            let (label, packed) = open_chunk(chunks.next().await?.ok_or_else(malformed)?.value)?;
            // What has just been fetched ends in a leap.
            if label.start > self.fetched() && self.unread.len() > before {
                break;
            }
            let (bytes, skipped) = (unpack(packed)?, self.fetched().checked_sub(label.start));
            let new = skipped.and_then(|it| bytes.get(it as usize..)).ok_or_else(malformed)?;
            self.unread.extend_from_slice(new);
        }
        Ok(Ok(self.unread.len() > before))
    }
}
