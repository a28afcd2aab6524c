//! Pages of records. A record is the length of its key and that of its row, followed by both.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use baton_values::meter::spend_bytes;
use baton_values::{Result, Value, check_room};
use futures::FutureExt;
use futures::future::ready;

use crate::file::Extent;
use crate::pool::require_below_ceiling;
use crate::wait::{Transfer, finish};
use crate::{MemoryPool, Owner, Wait};

/// A length is one byte, or else this and four more.
const LONG: u8 = u8::MAX;
/// Only a page or a row with huge values is larger than this.
const HUGE: usize = 1 << 20;

pub(crate) type Bytes = Arc<Vec<u8>>;

/// Where the parts of a record lie in its page.
#[derive(Clone, Copy, Default)]
pub(crate) struct Record {
    pub start: usize,
    key: usize,
    row: usize,
    pub end: usize,
}

impl Record {
    #[inline]
    pub fn write(key: &[u8], row: &[u8], page: &mut Vec<u8>) {
        for length in [key.len(), row.len()] {
            if length < usize::from(LONG) {
                page.push(length as u8);
            } else {
                page.push(LONG);
                page.extend(u32::try_from(length).expect("its size was checked").to_le_bytes());
            }
        }
        page.extend_from_slice(key);
        page.extend_from_slice(row);
    }

    #[inline]
    pub fn at(page: &[u8], start: usize) -> Self {
        let length_at = |at: usize| match page[at] {
            LONG => {
                let bytes = page[at + 1..].first_chunk().expect("a record is whole");
                (u32::from_le_bytes(*bytes) as usize, at + 5)
            }
            short => (usize::from(short), at + 1),
        };
        let (key_length, next) = length_at(start);
        let (row_length, key) = length_at(next);
        Self { start, key, row: key + key_length, end: key + key_length + row_length }
    }

    #[inline]
    pub fn key(&self) -> Range<usize> {
        self.key..self.row
    }

    #[inline]
    pub fn row(&self) -> Range<usize> {
        self.row..self.end
    }
}

/// Checks values before they are encoded. They may share their memory, and their copies won't.
#[inline]
pub(crate) fn check_size<'v>(
    pool: &MemoryPool,
    values: impl Iterator<Item = &'v Value>,
) -> Result<()> {
    let bytes = values.map(Value::memory_size).sum::<usize>();
    if bytes < HUGE / 16 {
        return Ok(());
    }
    spend_bytes(bytes);
    // However large the pool is, a record's lengths must fit their four bytes.
    require_below_ceiling(pool, if bytes < 1 << 30 { bytes } else { usize::MAX }, 0)?;
    check_room(4 * bytes)
}

/// At least one record, which no longer change.
#[derive(Clone)]
pub(crate) struct Page(Rc<RefCell<Place>>);

enum Place {
    Memory(Bytes),
    Disk(Arc<Extent>),
}

impl Page {
    pub fn new(records: Vec<u8>) -> Self {
        Self(Rc::new(RefCell::new(Place::Memory(Arc::new(records)))))
    }

    pub fn is(&self, other: &Page) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }

    pub fn in_memory(&self) -> Option<Bytes> {
        match &*self.0.borrow() {
            Place::Memory(bytes) => Some(bytes.clone()),
            Place::Disk(_) => None,
        }
    }

    pub fn load(&self) -> Transfer<Bytes> {
        match &*self.0.borrow() {
            Place::Memory(bytes) => ready(Ok(bytes.clone())).boxed_local(),
            Place::Disk(extent) => {
                let (disk, extent) = (extent.disk(), extent.clone());
                disk.crew.run(move || extent.read().map(Arc::new)).boxed_local()
            }
        }
    }

    fn store(self, pool: &MemoryPool) -> Result<Transfer<()>> {
        let bytes = self.in_memory().expect("a page is stored once");
        let extent = pool.disk.allocate(bytes.len())?;
        let written = pool.disk.crew.run(move || (extent.write(&bytes), extent));
        let note = move |(written, extent): (Result<()>, _)| {
            if written.is_ok() || baton_host::planted!("spill-drops-an-unwritten-page") {
                self.0.replace(Place::Disk(Arc::new(extent)));
            }
            written
        };
        Ok(written.map(note).boxed_local())
    }
}

/// Has one page written while the next is being filled.
#[derive(Default)]
pub(crate) struct PageWriter(Option<Transfer<()>>);

impl PageWriter {
    /// The page can be read at once, whatever comes of the wait.
    pub fn write<'o>(&mut self, owner: &'o dyn Owner, records: Vec<u8>) -> (Page, Wait<'o>) {
        let (is_huge, page) = (records.len() > HUGE, Page::new(records));
        let wait = match page.clone().store(owner.memory()) {
            Ok(transfer) if is_huge => Wait::new(finish(owner, transfer)),
            Ok(transfer) => {
                let earlier = self.flush(owner);
                self.0 = Some(transfer);
                earlier
            }
            Err(error) => Wait::ended(Err(error)),
        };
        (page, wait)
    }

    pub fn flush<'o>(&mut self, owner: &'o dyn Owner) -> Wait<'o> {
        self.0.take().map_or(Wait::NONE, |transfer| Wait::new(finish(owner, transfer)))
    }
}
