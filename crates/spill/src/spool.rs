//! A list of rows that may be longer than memory.

use baton_values::{Result, Value, decode_row, encode_row, meter};

use crate::page::{Bytes, Page, PageWriter, Record, check_size};
use crate::wait::finish;
use crate::{Owner, Reservation, RowList, Wait, row_size};

/// Rows of one width. The first are kept as they are, and the rest on disk. Rows can be read in any
/// order, also while more are added, and it is quick to read one that is near the last.
#[derive(Default)]
pub struct Spool {
    head: RowList,
    memory: Reservation,
    tail: Option<Box<Tail>>,
}

#[derive(Default)]
struct Tail {
    /// Each with the number of its first row. A page may have records that were cut off since.
    pages: Vec<(usize, Page)>,
    /// How many rows are in those.
    paged: usize,
    /// The page that is being filled, and where each of its records starts.
    open: Vec<u8>,
    starts: Vec<u32>,
    encoded: Vec<u8>,
    writer: PageWriter,
}

/// What one reader of a [`Spool`] has in hand.
#[derive(Default)]
pub struct Bookmark(Option<Box<InHand>>);

#[derive(Default)]
struct InHand {
    page: Option<(Page, Bytes)>,
    starts: Vec<u32>,
    row: Vec<Value>,
}

impl Spool {
    #[inline]
    pub fn len(&self) -> usize {
        self.head.len() + self.tail.as_ref().map_or(0, |tail| tail.paged + tail.starts.len())
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.head.is_empty()
    }

    #[inline]
    pub fn push<'o>(&mut self, owner: &'o dyn Owner, row: &[Value]) -> Wait<'o> {
        if let Some(tail) = &mut self.tail {
            return tail.push(owner, row);
        }
        self.head.push(row.iter().cloned());
        if !self.memory.fits(owner.memory(), row_size(row)) {
            self.tail = Some(Box::default());
        }
        Wait::NONE
    }

    /// Keeps only the first `len` rows.
    pub fn truncate(&mut self, len: usize) {
        if let Some(in_tail) = len.checked_sub(self.head.len()) {
            return self.tail.iter_mut().for_each(|tail| tail.truncate(in_tail));
        }
        match len {
            0 => self.memory = Reservation::default(),
            _ => self
                .memory
                .shrink((len..self.head.len()).map(|at| row_size(self.head.get(at))).sum()),
        }
        self.head.truncate(len);
        self.tail = None;
    }

    #[inline]
    pub async fn get<'s>(
        &'s self,
        owner: &dyn Owner,
        mark: &'s mut Bookmark,
        at: usize,
    ) -> Result<&'s [Value]> {
        if at >= self.head.len() {
            self.fetch(owner, mark, at).await?;
        }
        Ok(self.fetched(mark, at))
    }

    /// The first half of [`Self::get`], for a spool that may not stay borrowed during the wait.
    #[inline]
    pub fn fetch<'o>(&self, owner: &'o dyn Owner, mark: &'o mut Bookmark, at: usize) -> Wait<'o> {
        assert!(at < self.len(), "the spool has the row");
        let (Some(tail), Some(at)) = (&self.tail, at.checked_sub(self.head.len())) else {
            return Wait::NONE;
        };
        let hand = mark.0.get_or_insert_default();
        hand.row.resize(self.head.width(), Value::Null);
        tail.fetch(owner, hand, at)
    }

    /// The second half.
    #[inline]
    pub fn fetched<'s>(&'s self, mark: &'s Bookmark, at: usize) -> &'s [Value] {
        match &mark.0 {
            Some(hand) if at >= self.head.len() => &hand.row,
            _ => self.head.get(at),
        }
    }
}

impl Tail {
    fn push<'o>(&mut self, owner: &'o dyn Owner, row: &[Value]) -> Wait<'o> {
        let pool = owner.memory();
        let encode = |()| meter::run(|| encode_row(row, &mut self.encoded));
        if let refusal @ Err(_) = check_size(pool, row.iter()).and_then(encode) {
            self.encoded.clear();
            return Wait::ended(refusal);
        }
        self.starts.push(self.open.len() as u32);
        Record::write(&[], &self.encoded, &mut self.open);
        self.encoded.clear();
        if self.open.len() < pool.step {
            return Wait::NONE;
        }
        self.encoded.shrink_to(pool.step);
        let (page, wait) = self.writer.write(owner, std::mem::take(&mut self.open));
        self.pages.push((self.paged, page));
        self.paged += self.starts.drain(..).len();
        wait
    }

    fn truncate(&mut self, len: usize) {
        self.paged = self.paged.min(len);
        self.pages.truncate(self.pages.partition_point(|(first, _)| *first < len));
        if let Some(start) = self.starts.get(len - self.paged) {
            self.open.truncate(*start as usize);
            self.starts.truncate(len - self.paged);
        }
    }

    fn fetch<'o>(&self, owner: &'o dyn Owner, hand: &'o mut InHand, at: usize) -> Wait<'o> {
        if let Some(at) = at.checked_sub(self.paged) {
            return Wait::ended(decode(&self.open, self.starts[at], &mut hand.row));
        }
        let (first, page) = &self.pages[self.pages.partition_point(|(first, _)| *first <= at) - 1];
        let at = at - first;
        if let Some((_, bytes)) = hand.page.as_ref().filter(|(held, _)| held.is(page)) {
            return Wait::ended(decode(bytes, hand.starts[at], &mut hand.row));
        }
        let page = page.clone();
        Wait::new(async move {
            let bytes = finish(owner, page.load()).await?;
            let next = |start: &u32| Some(Record::at(&bytes, *start as usize).end);
            let next = |start: &u32| next(start).filter(|it| *it < bytes.len()).map(|it| it as u32);
            hand.starts = std::iter::successors(Some(0), next).collect();
            decode(&hand.page.insert((page, bytes)).1, hand.starts[at], &mut hand.row)
        })
    }
}

fn decode(page: &[u8], start: u32, row: &mut [Value]) -> Result<()> {
    let encoded = &page[Record::at(page, start as usize).row()];
    meter::spend_bytes(encoded.len());
    meter::metered(|| decode_row(encoded, |_| true, row).map(drop))
}
