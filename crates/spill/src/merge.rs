//! Merges sorted runs with a tree of losers.

use std::hint::select_unpredictable;

use baton_values::Result;

use crate::Owner;
use crate::page::{Bytes, Page, Record};
use crate::wait::{Transfer, finish};

/// Records in the order of their keys.
#[derive(Default)]
pub(crate) struct Run {
    pub pages: Vec<Page>,
    pub largest_page: usize,
}

/// The first bytes of a key, whether it has more, and a number. Since no key is a prefix of another,
/// most comparisons are of two such integers, and the number makes equal keys keep their order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Prefix(u128);

impl Prefix {
    pub const BYTES: usize = 14;
    const HAS_MORE: u128 = 1 << 15;
    /// Comes after every key, since none starts with 0xFF.
    const END: Self = Self(u128::MAX << 16);

    /// The key is the first `length` of `bytes`.
    #[inline]
    pub fn new(bytes: &[u8], length: usize, number: usize) -> Self {
        debug_assert!((number as u128) < Self::HAS_MORE);
        let first = bytes.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 16];
            padded[..bytes.len()].copy_from_slice(bytes);
            padded
        });
        let own = !(u128::MAX >> (8 * length.min(Self::BYTES)));
        let has_more = if length > Self::BYTES { Self::HAS_MORE } else { 0 };
        Self(u128::from_be_bytes(first) & own | has_more | number as u128)
    }

    #[inline]
    pub fn number(self) -> usize {
        (self.0 % Self::HAS_MORE) as usize
    }

    /// Whether only the rest of the keys can tell their order.
    #[inline]
    pub fn ties_with(self, other: Self) -> bool {
        (self.0 ^ other.0 < Self::HAS_MORE) & (self.0 & Self::HAS_MORE != 0)
    }
}

/// Reads a run once, and drops each page that it has passed.
struct Reader {
    pages: std::vec::IntoIter<Page>,
    /// The reading of the first of `pages`.
    ahead: Option<Transfer<Bytes>>,
    bytes: Bytes,
    record: Record,
}

impl Reader {
    #[inline]
    fn key(&self) -> &[u8] {
        &self.bytes[self.record.key()]
    }

    #[inline]
    fn move_to(&mut self, start: usize, number: usize) -> Prefix {
        self.record = Record::at(&self.bytes, start);
        // The processor doesn't follow hundreds of streams by itself.
        self.bytes.get(self.record.end + 64).inspect(|ahead| baton_host::prefetch(*ahead, 1));
        Prefix::new(&self.bytes[self.record.key().start..], self.record.key().len(), number)
    }

    async fn turn_page(&mut self, owner: &dyn Owner, number: usize) -> Result<Prefix> {
        let Some(page) = self.pages.next() else {
            self.bytes = Bytes::default();
            return Ok(Prefix::END);
        };
        self.bytes = match (self.ahead.take(), page.in_memory()) {
            (_, Some(bytes)) => bytes,
            (ahead, None) => finish(owner, ahead.unwrap_or_else(|| page.load())).await?,
        };
        self.ahead = self.pages.as_slice().first().map(Page::load);
        Ok(self.move_to(0, number))
    }
}

pub(crate) struct Merge {
    readers: Vec<Reader>,
    /// The first is the winner. Any other is the loser between the winners at twice its position and
    /// the next, where the readers count as following the last.
    tree: Vec<Prefix>,
}

impl Merge {
    /// Stands at the first record. Of equal keys, that of the earlier run comes first.
    pub async fn start(owner: &dyn Owner, runs: Vec<Run>) -> Result<Self> {
        let count = runs.len();
        let mut merge = Self { readers: Vec::new(), tree: vec![Prefix::END; count.max(1)] };
        let mut winners = vec![Prefix::END; count];
        for (number, Run { pages, .. }) in runs.into_iter().enumerate() {
            let (ahead, bytes, record) = Default::default();
            let mut reader = Reader { pages: pages.into_iter(), ahead, bytes, record };
            winners.push(reader.turn_page(owner, number).await?);
            merge.readers.push(reader);
        }
        for at in (1..count).rev() {
            (winners[at], merge.tree[at]) = merge.in_order(winners[2 * at], winners[2 * at + 1]);
        }
        merge.tree[0] = winners.get(1).copied().unwrap_or(Prefix::END);
        Ok(merge)
    }

    #[inline]
    fn in_order(&self, one: Prefix, other: Prefix) -> (Prefix, Prefix) {
        let whole = |prefix: Prefix| (self.readers[prefix.number()].key(), prefix);
        let is_first = if one.ties_with(other) { whole(one) < whole(other) } else { one < other };
        (select_unpredictable(is_first, one, other), select_unpredictable(is_first, other, one))
    }

    #[inline]
    pub fn has_record(&self) -> bool {
        self.tree[0] != Prefix::END
    }

    /// The record at which it stands, and its page.
    #[inline]
    pub fn record(&self) -> (Record, &[u8]) {
        let reader = &self.readers[self.tree[0].number()];
        (reader.record, &reader.bytes)
    }

    #[inline]
    pub async fn advance(&mut self, owner: &dyn Owner) -> Result<()> {
        let number = self.tree[0].number();
        let reader = &mut self.readers[number];
        let next = match reader.record.end < reader.bytes.len() {
            true => reader.move_to(reader.record.end, number),
            false => Box::pin(reader.turn_page(owner, number)).await?,
        };
        self.replay(number, next);
        Ok(())
    }

    #[inline]
    fn replay(&mut self, number: usize, mut winner: Prefix) {
        let mut at = (self.readers.len() + number) / 2;
        while at > 0 {
            (winner, self.tree[at]) = self.in_order(winner, self.tree[at]);
            at /= 2;
        }
        self.tree[0] = winner;
    }
}
