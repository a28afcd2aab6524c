//! One file of the journal, as it was written or *packed*.
//!
//! Each group fills whole pages, so a segment of small commits is mostly padding. One that is only kept for
//! a backup can be replaced by a shorter file that reads the same. That has a sector which lists where each
//! compressed piece ends, and then the pieces. The groups in them keep their own checksums.

use std::path::PathBuf;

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
pub struct Segment {
    pub file: File,
    /// The file's size to within a page, if it is packed.
    pub packed_size: Option<u64>,
}

impl Segment {
    pub fn whole(file: File) -> Self {
        Self { file, packed_size: None }
    }

    pub fn read(&self, mut buffer: &mut [u8], mut offset: u64) -> Result<(), ServerError> {
        if self.packed_size.is_none() {
            return self.file.read(buffer, offset);
        }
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

    /// Where the pieces of a packed segment start, and where the last ends.
    pub fn bounds(&self) -> Result<Vec<usize>, ServerError> {
        let mut page = AlignedBuffer::zeroed(ALIGNMENT);
        self.file.read(&mut page, 0)?;
        let list = frame::unseal(&page).ok().filter(|(stamp, _)| *stamp == PACKED);
        list.and_then(|(_, list)| postcard::from_bytes(&list).ok()).ok_or_else(|| self.malformed())
    }

    fn unpack(&self, bounds: &[usize], number: usize) -> Result<Vec<u8>, ServerError> {
        let Some(&[start, end]) = bounds.get(number..number + 2) else {
            return Err(self.malformed());
        };
        let first = start / ALIGNMENT * ALIGNMENT;
        let mut pages = AlignedBuffer::zeroed((end - first).next_multiple_of(ALIGNMENT));
        self.file.read(&mut pages, first as u64)?;
        let piece = zstd::bulk::decompress(&pages[start - first..end - first], PIECE as usize);
        piece.map_err(|_| self.malformed())
    }

    fn malformed(&self) -> ServerError {
        ServerError::damaged(self.file.path(), "it has the wrong size, and cannot be unpacked")
    }

    /// Durably writes a packed copy of a whole segment, and returns its size. None if that would save little.
    pub fn pack_into(&self, path: PathBuf) -> Result<Option<u64>, ServerError> {
        let size = self.file.size()?;
        let (mut packed, mut bounds) = (vec![0; SECTOR], vec![SECTOR]);
        for start in (0..size).step_by(PIECE as usize) {
            let mut piece = AlignedBuffer::zeroed(PIECE.min(size - start) as usize);
            self.file.read(&mut piece, start)?;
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
