//! The bytes of one file, with enough history to undo what was never synced.

use std::ops::Range;

use baton_model::HashMap;
use fastrand::Rng;

use crate::scheduler::ProcessId;

pub const PAGE: usize = 4096;

#[derive(Clone, Default)]
pub struct Contents {
    /// Pages that were never written are absent, and read as zeros.
    pages: HashMap<u64, Box<[u8; PAGE]>>,
    reserved: Vec<Range<u64>>,
    size: u64,
    synced_size: u64,
    /// The offset of each write since the last sync, and the bytes that it replaced.
    unsynced: Vec<(u64, Vec<u8>)>,
    /// The same for the writes that are only in the page cache, and that no sync will make durable.
    stranded: Vec<(u64, Vec<u8>)>,
    pub unreadable: Vec<u64>,
    pub locked_by: Option<ProcessId>,
}

/// Splits a range at multiples of `unit`. Yields each piece's offset, and its place in the range.
fn pieces(offset: u64, length: usize, unit: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let (start, at) = (done, offset + done as u64);
        done = length.min(done + unit - (at % unit as u64) as usize);
        (start < done).then_some((at, start..done))
    })
}

fn locate(offset: u64) -> (u64, usize) {
    (offset / PAGE as u64, (offset % PAGE as u64) as usize)
}

impl Contents {
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn read(&self, buffer: &mut [u8], offset: u64) -> usize {
        let length = self.size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        for (at, piece) in pieces(offset, length, PAGE) {
            let ((page, start), piece) = (locate(at), &mut buffer[piece]);
            match self.pages.get(&page) {
                Some(page) => piece.copy_from_slice(&page[start..][..piece.len()]),
                None => piece.fill(0),
            }
        }
        length
    }

    /// Exchanges `bytes` with the file's.
    fn swap(&mut self, bytes: &mut [u8], offset: u64) {
        for (at, piece) in pieces(offset, bytes.len(), PAGE) {
            let ((page, start), piece) = (locate(at), &mut bytes[piece]);
            let page = self.pages.entry(page).or_insert_with(|| Box::new([0; PAGE]));
            page[start..][..piece.len()].swap_with_slice(piece);
        }
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) {
        let written = offset..offset + bytes.len() as u64;
        self.unreadable.retain(|at| !written.contains(at));
        self.stranded.retain(|(at, _)| !written.contains(at));
        let mut replaced = bytes.to_vec();
        self.swap(&mut replaced, offset);
        self.unsynced.push((offset, replaced));
        if !bytes.is_empty() {
            self.size = self.size.max(offset + bytes.len() as u64);
        }
    }

    /// How much of the range, from its start, can be written without more disk space.
    pub fn space_held(&self, offset: u64, length: usize) -> usize {
        let mut pieces = pieces(offset, length, PAGE);
        pieces.find(|(at, _)| !self.holds(*at)).map_or(length, |(_, gap)| gap.start)
    }

    fn holds(&self, at: u64) -> bool {
        let is_reserved = || self.reserved.iter().any(|range| range.contains(&at));
        at / PAGE as u64 * (PAGE as u64) < self.size && self.pages.contains_key(&locate(at).0)
            || is_reserved()
    }

    /// How many of a range's pages take room, or how many take none.
    pub fn count_pages(&self, range: Range<u64>, held: bool) -> u64 {
        let pieces = pieces(range.start, range.end.saturating_sub(range.start) as usize, PAGE);
        pieces.filter(|(at, _)| self.holds(*at) == held).count() as u64
    }

    pub fn reserve(&mut self, range: Range<u64>) {
        self.size = self.size.max(range.end);
        self.reserved.push(range);
    }

    /// Drops the whole pages in a range, and counts them.
    pub fn deallocate(&mut self, range: Range<u64>) -> u64 {
        let pages = range.start.div_ceil(PAGE as u64)..range.end / PAGE as u64;
        pages.filter(|page| self.pages.remove(page).is_some()).count() as u64
    }

    pub fn resize(&mut self, size: u64) {
        if size < self.size {
            let mut cut: Vec<u64> = self.pages.keys().map(|page| page * PAGE as u64).collect();
            cut.retain(|&start| start + PAGE as u64 > size);
            cut.sort_unstable();
            for start in cut {
                self.write(&[0; PAGE][size.saturating_sub(start) as usize..], start.max(size));
            }
            self.reserved.iter_mut().for_each(|range| range.end = range.end.min(size));
        }
        self.size = size;
    }

    pub fn sync(&mut self) {
        self.unsynced.clear();
        self.synced_size = self.size;
    }

    pub fn strand_unsynced(&mut self) {
        self.stranded.append(&mut self.unsynced);
    }

    pub fn drop_cache(&mut self) {
        while let Some((offset, mut bytes)) = self.stranded.pop() {
            self.swap(&mut bytes, offset);
        }
    }

    /// Where each aligned piece starts that is not all zeros. `size` divides a page.
    pub fn written_pieces(&self, size: usize) -> Vec<u64> {
        let pieces = self.pages.iter().flat_map(|(number, page)| {
            (number * PAGE as u64..).step_by(size).zip(page.chunks(size))
        });
        let written = pieces.filter(|(_, bytes)| bytes.iter().any(|&byte| byte != 0));
        let mut starts: Vec<_> = written.map(|(start, _)| start).collect();
        starts.sort_unstable();
        starts
    }

    pub fn flip_bit(&mut self, offset: u64, bit: u8) {
        assert!(offset < self.size, "the bit is inside the file");
        let mut byte = [0];
        self.read(&mut byte, offset);
        self.swap(&mut [byte[0] ^ (1 << bit)], offset);
    }

    /// Gives `range` the bytes that `older` has there, as if the writes since had never been made.
    pub fn roll_back(&mut self, range: Range<u64>, older: &Self) {
        let held = self.pages.keys().map(|page| page * PAGE as u64..(page + 1) * PAGE as u64);
        for page in held.collect::<Vec<_>>() {
            let (start, end) = (page.start.max(range.start), page.end.min(range.end));
            let mut bytes = vec![0; end.saturating_sub(start) as usize];
            older.read(&mut bytes, start);
            self.swap(&mut bytes, start);
        }
    }

    /// Keeps none, some or all of the unsynced sectors, in any combination.
    pub fn lose_power(&mut self, sector: usize, rng: &mut Rng) {
        self.drop_cache();
        let kept_of_8 = [0, 1, 4, 7, 8][rng.u8(..5) as usize];
        let mut writes = std::mem::take(&mut self.unsynced);
        for (offset, bytes) in writes.iter_mut().rev() {
            self.swap(bytes, *offset);
        }
        for (offset, mut bytes) in writes {
            for (at, piece) in pieces(offset, bytes.len(), sector) {
                if rng.u8(..8) < kept_of_8 {
                    self.swap(&mut bytes[piece], at);
                }
            }
        }
        let (least, most) = (self.size.min(self.synced_size), self.size.max(self.synced_size));
        let between = (rng.u64(least..=most) / sector as u64 * sector as u64).max(least);
        self.size = most;
        self.resize([least, between, most, most][rng.u8(..4) as usize]);
        self.sync();
    }
}
