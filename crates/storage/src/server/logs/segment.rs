//! One file of the journal, as it was written or *packed*.
//!
//! Each group fills whole pages, so a segment of small commits is mostly padding. One that is only kept for
//! a backup can be replaced by a shorter file that reads the same. That has a sector which lists where each
//! compressed piece ends, and then the pieces. The groups in them keep their own checksums.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_host::disk::{ALIGNMENT, AlignedBuffer};

use crate::server::ServerError;
use crate::server::file::File;
use crate::server::frame::{self, SECTOR, Stamp};

/// How many bytes are compressed together. A read unpacks whole pieces.
const PIECE: u64 = 256 << 10;
const FASTEST_LEVEL: i32 = 1;
/// The stamp of a list of pieces. No group starts at this position.
const PACKED: Stamp = Stamp { run: 0, place: 2 };

/// Calls that touch the disk block.
#[derive(Clone)]
pub enum Segment {
    Whole(File),
    /// It is open only while it is read, since a hold may keep thousands. The size is right to within a page.
    Packed {
        path: Arc<Path>,
        size: u64,
    },
}

impl Segment {
    pub fn packed_size(&self) -> Option<u64> {
        match self {
            Self::Whole(_) => None,
            Self::Packed { size, .. } => Some(*size),
        }
    }

    pub fn file(&self) -> Result<File, ServerError> {
        match self {
            Self::Whole(file) => Ok(file.clone()),
            Self::Packed { path, .. } => File::open_existing(path.to_path_buf(), ALIGNMENT),
        }
    }

    pub fn read(&self, buffer: &mut [u8], offset: u64) -> Result<(), ServerError> {
        match self {
            Self::Whole(file) => file.read(buffer, offset),
            Self::Packed { .. } => Packed(self.file()?).read(buffer, offset),
        }
    }

    /// Durably writes a packed copy of a whole segment, and returns its size. None if that would save little.
    pub fn pack_into(&self, path: PathBuf) -> Result<Option<u64>, ServerError> {
        let whole = self.file()?;
        let size = whole.size()?;
        let (mut packed, mut bounds) = (vec![0; SECTOR], vec![SECTOR]);
        for start in (0..size).step_by(PIECE as usize) {
            let mut piece = AlignedBuffer::zeroed(PIECE.min(size - start) as usize);
            whole.read(&mut piece, start)?;
            packed.extend(
                zstd::bulk::compress(&piece, FASTEST_LEVEL).map_err(ServerError::io(&path))?,
            );
            bounds.push(packed.len());
            if packed.len().next_multiple_of(ALIGNMENT) as u64 > size - size.div_ceil(16) {
                return Ok(None);
            }
        }
        let list = postcard::to_extend(&bounds, Vec::new()).expect("numbers can be encoded");
        let list = frame::seal(PACKED, &list);
        assert!(list[SECTOR..].iter().all(|&byte| byte == 0), "a segment has too many pieces");
        packed[..SECTOR].copy_from_slice(&list[..SECTOR]);
        let file = File::open(path, ALIGNMENT)?;
        file.empty()?;
        for (part, offset) in packed.chunks(PIECE as usize).zip((0..).step_by(PIECE as usize)) {
            let mut pages = AlignedBuffer::zeroed(part.len().next_multiple_of(ALIGNMENT));
            pages[..part.len()].copy_from_slice(part);
            file.write(&pages, offset)?;
        }
        file.sync()?;
        Ok(Some(packed.len() as u64))
    }
}

/// A packed segment that is open.
pub struct Packed(pub File);

impl Packed {
    fn read(&self, mut buffer: &mut [u8], mut offset: u64) -> Result<(), ServerError> {
        let bounds = self.bounds()?;
        while !buffer.is_empty() {
            let piece = self.unpack(&bounds, (offset / PIECE) as usize)?;
            let rest = piece.get((offset % PIECE) as usize..).filter(|rest| !rest.is_empty());
            let rest = rest.ok_or_else(|| self.malformed())?;
            let (filled, later) = buffer.split_at_mut(rest.len().min(buffer.len()));
            filled.copy_from_slice(&rest[..filled.len()]);
            (offset, buffer) = (offset + filled.len() as u64, later);
        }
        Ok(())
    }

    /// Where the pieces start, and where the last ends.
    pub fn bounds(&self) -> Result<Vec<usize>, ServerError> {
        let mut page = AlignedBuffer::zeroed(ALIGNMENT);
        self.0.read(&mut page, 0)?;
        let list = frame::unseal(&page).ok().filter(|(stamp, _)| *stamp == PACKED);
        list.and_then(|(_, list)| postcard::from_bytes(&list).ok()).ok_or_else(|| self.malformed())
    }

    fn unpack(&self, bounds: &[usize], number: usize) -> Result<Vec<u8>, ServerError> {
        let Some(&[start, end]) = bounds.get(number..number + 2) else {
            return Err(self.malformed());
        };
        let first = start / ALIGNMENT * ALIGNMENT;
        let mut pages = AlignedBuffer::zeroed((end - first).next_multiple_of(ALIGNMENT));
        self.0.read(&mut pages, first as u64)?;
        let piece = zstd::bulk::decompress(&pages[start - first..end - first], PIECE as usize);
        piece.map_err(|_| self.malformed())
    }

    fn malformed(&self) -> ServerError {
        ServerError::damaged(self.0.path(), "it has the wrong size, and cannot be unpacked")
    }
}
