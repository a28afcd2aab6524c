//! A file that is read and written without the page cache, and whose errors name it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_host::disk::{self, ALIGNMENT, AlignedBuffer, Direction, OpenOptions};
use parking_lot::RwLock;
use tokio::sync::oneshot;

use super::ServerError;

pub const LOCK: &str = "lock";
/// Writing in pieces of this size lets log syncs in between them.
const PIECE: usize = 256 << 10;
/// A sector of these bytes is neither blank nor sound.
const NOISE: u8 = 0xA5;

/// Every call blocks.
#[derive(Clone)]
pub struct File {
    path: Arc<PathBuf>,
    file: disk::File,
}

impl File {
    /// Opens or creates a file whose reads and writes are all multiples of `unit`.
    pub fn open(path: PathBuf, unit: usize) -> Result<Self, ServerError> {
        Self::open_with(path, unit, true)
    }

    /// The same, but it fails if the file is missing.
    pub fn open_existing(path: PathBuf, unit: usize) -> Result<Self, ServerError> {
        Self::open_with(path, unit, false)
    }

    fn open_with(path: PathBuf, unit: usize, create: bool) -> Result<Self, ServerError> {
        let direct = unit.is_multiple_of(ALIGNMENT);
        let options = OpenOptions { create, direct, sync_writes: false };
        let file = disk::open(&path, options).map_err(ServerError::io(&path))?;
        // What a failed sync left in the page cache would pass for durable.
        file.drop_cache().map_err(ServerError::io(&path))?;
        Ok(Self { path: Arc::new(path), file })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn size(&self) -> Result<u64, ServerError> {
        self.file.size().map_err(ServerError::io(&self.path))
    }

    /// Leaves alone the part of `buffer` that lies past the end of the file.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> Result<(), ServerError> {
        self.file.read_at(buffer, offset).map(drop).map_err(ServerError::io(&self.path))
    }

    /// Reads frames whose loss can be made up for. A page that fails twice is given as noise, so that
    /// a bad sector costs no more than a damaged one.
    pub fn read_or_noise(&self, buffer: &mut [u8], offset: u64) {
        if self.read(buffer, offset).is_ok() {
            return;
        }
        for (page, offset) in buffer.chunks_mut(ALIGNMENT).zip((offset..).step_by(ALIGNMENT)) {
            if let Err(error) = self.read(page, offset) {
                tracing::warn!(%error, offset, "a page that cannot be read counts as damaged");
                page.fill(NOISE);
            }
        }
    }

    /// See [`Self::read_or_noise`].
    pub fn read_all(&self) -> Result<AlignedBuffer, ServerError> {
        let mut bytes = AlignedBuffer::zeroed((self.size()? as usize).next_multiple_of(ALIGNMENT));
        self.read_or_noise(&mut bytes, 0);
        Ok(bytes)
    }

    pub fn write(&self, bytes: &[u8], offset: u64) -> Result<(), ServerError> {
        self.file.write_at(bytes, offset).map_err(ServerError::io(&self.path))
    }

    /// See [`disk::FileOps::transfer`]. Unlike the other calls, it does not block.
    pub fn transfer(
        &self,
        direction: Direction,
        buffer: AlignedBuffer,
        offset: u64,
    ) -> oneshot::Receiver<AlignedBuffer> {
        let (done, outcome) = oneshot::channel();
        self.file.transfer(direction, buffer, offset, done);
        outcome
    }

    pub fn write_in_pieces(&self, bytes: &[u8], offset: u64) -> Result<(), ServerError> {
        let mut pieces = bytes.chunks(PIECE).zip((offset..).step_by(PIECE));
        pieces.try_for_each(|(piece, offset)| self.write(piece, offset))
    }

    pub fn sync(&self) -> Result<(), ServerError> {
        self.file.sync().map_err(ServerError::sync(&self.path))
    }

    /// Grows the file to `size` with written zeros, and syncs it. A later write to that space needs
    /// no room, and its sync has no metadata to flush.
    pub fn fill_to(&self, size: u64) -> Result<(), ServerError> {
        self.grow_to(size).and_then(|()| self.sync())
    }

    /// Like [`Self::fill_to`], for a caller that is about to sync.
    pub fn grow_to(&self, size: u64) -> Result<(), ServerError> {
        let start = self.size()?.next_multiple_of(ALIGNMENT as u64);
        let zeros = AlignedBuffer::zeroed(PIECE.min(size.saturating_sub(start) as usize));
        for offset in (start..size).step_by(PIECE) {
            self.write(&zeros[..zeros.len().min((size - offset) as usize)], offset)?;
        }
        Ok(())
    }

    /// The caller syncs.
    pub fn empty(&self) -> Result<(), ServerError> {
        self.cut_to(0)
    }

    pub fn cut_to(&self, size: u64) -> Result<(), ServerError> {
        self.file.set_size(size).map_err(ServerError::io(&self.path))
    }

    /// Reserves room for a range. Some file systems give room only to what is written, so there the
    /// range is written with what it holds, while the file's other `writers` are locked out.
    pub fn allocate(
        &self,
        offset: u64,
        length: u64,
        writers: &RwLock<()>,
    ) -> Result<(), ServerError> {
        match self.file.allocate(offset, length) {
            Err(error) if error.kind() == std::io::ErrorKind::Unsupported => {}
            result => return result.map_err(ServerError::io(&self.path)),
        }
        let end = offset + length;
        for start in (offset..end).step_by(PIECE) {
            let mut bytes = AlignedBuffer::zeroed(PIECE.min((end - start) as usize));
            let _alone = writers.write();
            self.read(&mut bytes, start)?;
            self.write(&bytes, start)?;
        }
        Ok(())
    }
}

/// Keeps other processes out of a folder, until the result is dropped.
pub fn lock_folder(folder: &Path) -> Result<disk::File, ServerError> {
    let lock = disk::open(&folder.join(LOCK), OpenOptions { create: true, ..<_>::default() });
    let lock = lock.map_err(ServerError::io(folder))?;
    let is_taken = lock.try_lock().map_err(ServerError::io(folder))?;
    is_taken.then_some(lock).ok_or_else(|| ServerError::InUse(folder.to_owned()))
}

pub fn sync_folder(folder: &Path) -> Result<(), ServerError> {
    disk::sync_dir(folder).map_err(ServerError::sync(folder))
}

pub fn remove_if_present(path: &Path) -> Result<(), ServerError> {
    match disk::remove(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(ServerError::io(path)),
    }
}

/// The path of a file that is named by a number.
pub fn numbered(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:016x}"))
}

/// The numbers of the files in a folder, in order. Creates the folder if it is missing.
pub fn list_numbered(folder: &Path) -> Result<Vec<u64>, ServerError> {
    disk::create_dir_all(folder).map_err(ServerError::io(folder))?;
    // A server that was killed may have left changes to the folder that are not durable yet.
    sync_folder(folder)?;
    let names = disk::list(folder).map_err(ServerError::io(folder))?;
    let number = |name: &String| u64::from_str_radix(name, 16).ok().filter(|_| name.len() == 16);
    Ok(names.iter().filter_map(number).collect())
}
