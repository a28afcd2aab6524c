//! The journal: one long run of bytes that holds every life's appends, so that one sync commits
//! them all.
//!
//! It is a series of *groups*, each a frame stamped with its own position. A group is synced
//! before the next is written, so only the last can be torn. The bytes live in numbered segment
//! files, written in full ahead of need and renamed for reuse, so a sync has no metadata to flush.
//!
//! Nothing that the disk loses may pass for the journal's end. So the control record lists a segment
//! before it is used, and every page of a segment starts with a sound sector, even an unused one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use baton_host::disk::{self, ALIGNMENT, AlignedBuffer};
use baton_host::planted;
use baton_model::{LifeId, Lsn};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::segment::{Packed, Segment};
use crate::server::ServerError;
use crate::server::file::{File, list_numbered, numbered, remove_if_present, sync_folder};
use crate::server::frame::{self, Flaw, Sector, Stamp};

/// How much a scan reads at a time.
const READ_AHEAD: u64 = 1 << 20;
/// The stamp of a page that no group has used yet. No group starts at this position.
const UNUSED: Stamp = Stamp { run: 0, place: 1 };
/// How many unused pages are written at a time.
const UNUSED_AT_ONCE: usize = 64;
/// The name of a packed segment, until it takes the place of the whole one.
const BEING_PACKED: &str = "packed";

/// The payload of one frame of the journal.
#[derive(Serialize)]
pub struct Group {
    pub appends: Vec<Append>,
    /// The number of a control record that had been saved before it. Format 2 had none.
    pub follows: u64,
}

impl Group {
    /// An upper bound on the size of a payload, besides its appends.
    pub const OVERHEAD: usize = 16;

    fn decode(payload: &[u8]) -> postcard::Result<Self> {
        let (appends, rest) = postcard::take_from_bytes(payload)?;
        let follows = if rest.is_empty() { 0 } else { postcard::from_bytes(rest)? };
        Ok(Self { appends, follows })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Append {
    pub life: LifeId,
    pub at: Lsn,
    pub bytes: Bytes,
}

impl Append {
    /// An upper bound on what an append adds to a payload, besides its bytes.
    pub const OVERHEAD: usize = 32;

    /// One with no bytes, which says that the log before `at` is gone.
    pub fn restart(life: LifeId, at: Lsn) -> Self {
        Self { life, at, bytes: Bytes::new() }
    }

    pub fn end(&self) -> Lsn {
        Lsn(self.at.0 + self.bytes.len() as u64)
    }
}

/// Calls that touch the disk block.
pub struct Journal {
    folder: PathBuf,
    pub segment_size: u64,
    segments: Mutex<BTreeMap<u64, Segment>>,
}

impl Journal {
    /// Opens a journal whose segments must cover `wanted`.
    pub fn open(
        folder: PathBuf,
        segment_size: u64,
        wanted: Range<u64>,
    ) -> Result<Self, ServerError> {
        let mut segments = BTreeMap::new();
        let mut expected = wanted.start / segment_size;
        let missing = |number| ServerError::damaged(&numbered(&folder, number), "it is missing");
        for number in list_numbered(&folder)? {
            let file = File::open(numbered(&folder, number), ALIGNMENT)?;
            if number > expected {
                return Err(missing(expected));
            }
            let size = file.size()?;
            let segment = if size == segment_size {
                Segment::Whole(file)
            } else {
                let path = file.path().into();
                if number >= wanted.start / segment_size {
                    Packed(file).bounds()?;
                }
                Segment::Packed { path, size }
            };
            expected = expected.max(number + 1);
            segments.insert(number, segment);
        }
        if expected * segment_size < wanted.end && !planted!("journal-segments-not-counted") {
            return Err(missing(expected));
        }
        if segments.values().any(|segment| segment.packed_size().is_some()) {
            remove_if_present(&folder.join(BEING_PACKED))?;
        }
        Ok(Self { folder, segment_size, segments: Mutex::new(segments) })
    }

    pub fn size(&self) -> u64 {
        self.size_of(0..self.limit())
    }

    /// The room that a part of the journal takes on disk.
    pub fn size_of(&self, range: Range<u64>) -> u64 {
        let parts = self.parts(range.start, (range.end - range.start) as usize).into_iter();
        parts
            .map(|(it, _, share)| it.packed_size().unwrap_or(u64::MAX).min(share.len() as u64))
            .sum()
    }

    /// Where the last segment ends.
    pub fn limit(&self) -> u64 {
        self.segments.lock().last_key_value().map_or(0, |(last, _)| (last + 1) * self.segment_size)
    }

    /// The parts of `len` bytes at `position`: each one's segment, offset there, and share of the bytes.
    fn parts(&self, position: u64, len: usize) -> Vec<(Segment, u64, Range<usize>)> {
        let (size, end) = (self.segment_size, position + len as u64);
        let part = |(number, segment): (&u64, &Segment)| {
            let (from, to) = (position.max(number * size), end.min((number + 1) * size));
            (segment.clone(), from % size, (from - position) as usize..(to - position) as usize)
        };
        self.segments.lock().range(position / size..end.div_ceil(size)).map(part).collect()
    }

    pub fn write(&self, position: u64, group: &[u8]) -> Result<(), ServerError> {
        assert!(position + group.len() as u64 <= self.limit(), "a group outruns the segments");
        let parts = self.parts(position, group.len());
        parts
            .into_iter()
            .try_for_each(|(it, offset, share)| it.file()?.write(&group[share], offset))
    }

    pub fn sync(&self, position: u64, len: usize) -> Result<(), ServerError> {
        self.parts(position, len).iter().try_for_each(|(it, ..)| it.file()?.sync())
    }

    /// Whatever lies outside the segments reads as zeros.
    fn read(&self, position: u64, len: usize) -> Result<AlignedBuffer, ServerError> {
        let mut bytes = AlignedBuffer::zeroed(len);
        for (segment, offset, share) in self.parts(position, len) {
            segment.read(&mut bytes[share], offset)?;
        }
        Ok(bytes)
    }

    /// Adds a segment at the end, reusing one that lies wholly before `start` if there is one.
    pub fn extend(&self, start: u64) -> Result<(), ServerError> {
        let number = self.limit() / self.segment_size;
        let used = self.first_whole(0).filter(|&it| it < start / self.segment_size);
        let source = match used {
            Some(used) => numbered(&self.folder, used),
            None => {
                let path = self.folder.join("new");
                let file = File::open(path.clone(), ALIGNMENT)?;
                // Part of a segment is of no use, and would take the room that other writes need.
                mark_unused(&file, 0..self.segment_size)
                    .or_else(|error| file.empty().and(Err(error)))?;
                path
            }
        };
        let path = numbered(&self.folder, number);
        disk::rename(&source, &path).map_err(ServerError::io(&path))?;
        sync_folder(&self.folder)?;
        let file = File::open(path, ALIGNMENT)?;
        let mut segments = self.segments.lock();
        segments.insert(number, Segment::Whole(file));
        if let Some(used) = used {
            baton_host::rare!("storage-segment-reused");
            segments.remove(&used);
        }
        Ok(())
    }

    pub fn has_surplus(&self, start: u64, kept: usize) -> bool {
        let segments = self.segments.lock();
        let mut used = segments.range(..start / self.segment_size).enumerate();
        used.any(|(earlier, (_, segment))| earlier >= kept || segment.packed_size().is_some())
    }

    /// Deletes the oldest segment, which the caller has found to be surplus.
    pub fn delete_oldest(&self) -> Result<(), ServerError> {
        let (number, _segment) = self.segments.lock().pop_first().expect("there is a surplus");
        let path = numbered(&self.folder, number);
        disk::remove(&path).map_err(ServerError::io(&path))
    }

    /// The first segment from this number on that is not packed.
    pub fn first_whole(&self, from: u64) -> Option<u64> {
        let segments = self.segments.lock();
        segments.range(from..).find(|(_, it)| it.packed_size().is_none()).map(|(&number, _)| number)
    }

    /// Makes a packed copy of a segment that is no longer written, and returns its size.
    pub fn pack(&self, number: u64) -> Result<Option<u64>, ServerError> {
        let Some(segment) = self.segments.lock().get(&number).cloned() else { return Ok(None) };
        let copy = self.folder.join(BEING_PACKED);
        segment.pack_into(copy.clone()).or_else(|error| remove_if_present(&copy).and(Err(error)))
    }

    /// Gives that copy its segment's place. None may be reused or deleted meanwhile.
    pub fn swap_in(&self, number: u64, size: u64) -> Result<(), ServerError> {
        let (copy, path) = (self.folder.join(BEING_PACKED), numbered(&self.folder, number));
        if !self.segments.lock().contains_key(&number) {
            return remove_if_present(&copy);
        }
        disk::rename(&copy, &path).map_err(ServerError::io(&path))?;
        sync_folder(&self.folder)?;
        let packed = Segment::Packed { path: path.into(), size };
        // Closing the whole one frees its room, which no commit should wait for.
        let _whole = self.segments.lock().insert(number, packed);
        Ok(())
    }

    /// Calls `visit` with the position and contents of each group that starts in `range`. Returns
    /// where it stopped, which is early if it finds no whole group there. Damage is an error.
    pub fn scan(
        &self,
        range: Range<u64>,
        mut visit: impl FnMut(u64, Group) -> Result<(), ServerError>,
    ) -> Result<u64, ServerError> {
        let mut position = range.start;
        let mut wanted = ALIGNMENT;
        while position < range.end {
            let ahead = READ_AHEAD.min(self.segment_size).min(range.end - position);
            let chunk =
                self.read(position, wanted.max((ahead as usize).next_multiple_of(ALIGNMENT)))?;
            let mut rest = &chunk[..];
            wanted = ALIGNMENT;
            while rest.len() >= wanted && position < range.end {
                let group = match frame::peek(rest) {
                    Ok((stamp, _)) if stamp.place != position => Err(Flaw::Torn),
                    Ok((_, len)) if frame::size(len) > rest.len() => {
                        wanted = frame::size(len);
                        break;
                    }
                    _ => frame::unseal(rest),
                };
                let payload = match group {
                    Ok((_, payload)) => payload,
                    Err(Flaw::Torn) => return Ok(position),
                    Err(Flaw::Damaged) => return Err(self.damaged(position, "fails its checksum")),
                };
                let group = Group::decode(&payload);
                visit(position, group.map_err(|_| self.damaged(position, "is malformed"))?)?;
                position += frame::size(payload.len()) as u64;
                rest = &rest[frame::size(payload.len())..];
            }
        }
        Ok(position)
    }

    /// Checks that the group that is missing at `end` had not been synced. It had, if a later one was
    /// written. It may have, if the disk has zeroed its place, unless format 2 prepared that place.
    pub fn check_tail(&self, end: u64, is_format_2: bool) -> Result<(), ServerError> {
        let tail = self.read(end, self.limit().saturating_sub(end) as usize)?;
        let is_blank = |page: &[u8]| frame::sectors(page).next() == Some(Sector::Blank);
        let begun = frame::peek(&tail).ok().filter(|(stamp, _)| stamp.place == end);
        let pages = begun.map_or(1, |(_, len)| frame::size(len) / ALIGNMENT);
        let is_zeroed = tail.chunks(ALIGNMENT).take(pages).any(is_blank);
        if is_zeroed && !is_format_2 && !planted!("journal-zeros-taken-for-its-end") {
            return Err(self.damaged(end, "has been zeroed"));
        }
        match frame::highest_place(&tail).filter(|&place| place != UNUSED.place) {
            Some(place) if place > end => {
                return Err(self.damaged(end, "is lost, but later ones exist"));
            }
            Some(place) if place == end => {
                baton_host::rare!("storage-torn-log-tail");
                tracing::info!("dropped a torn write at the end of the journal");
            }
            _ => {}
        }
        // Zeros further on have cost nothing yet, but a later start would take them for a loss.
        if tail.chunks(ALIGNMENT).any(is_blank) {
            for (segment, offset, share) in self.parts(end, tail.len()) {
                mark_unused(&segment.file()?, offset..offset + share.len() as u64)?;
            }
        }
        Ok(())
    }

    pub fn damaged(&self, position: u64, how: &str) -> ServerError {
        let path = numbered(&self.folder, position / self.segment_size);
        let offset = position % self.segment_size;
        ServerError::damaged(&path, format!("the group of appends at byte {offset} {how}"))
    }
}

/// Fills part of a segment with unused pages, and syncs it.
fn mark_unused(file: &File, range: Range<u64>) -> Result<(), ServerError> {
    let (page, mut pages) =
        (frame::seal(UNUSED, &[0]), AlignedBuffer::zeroed(UNUSED_AT_ONCE * ALIGNMENT));
    pages.chunks_mut(ALIGNMENT).for_each(|place| place.copy_from_slice(&page));
    for offset in range.clone().step_by(pages.len()) {
        file.write(&pages[..pages.len().min((range.end - offset) as usize)], offset)?;
    }
    file.sync()
}
