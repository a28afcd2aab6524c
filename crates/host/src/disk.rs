//! Files. Every call blocks, so make it inside [`crate::blocking`] or on a thread of its own.
//!
//! A power loss may drop or tear, sector by sector, whatever was written after a file's last
//! [`File::sync`], and may undo any creation, rename or removal after the last [`sync_dir`].

use std::io;
use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use tokio::sync::oneshot;

use crate::platform::with;

/// What direct I/O needs offsets, lengths and buffer addresses to be multiples of.
pub const ALIGNMENT: usize = 4096;

#[derive(Clone, Copy, Debug, Default)]
pub struct OpenOptions {
    /// Creates the file if it is missing.
    pub create: bool,
    /// Bypasses the page cache, where the file system can. See [`ALIGNMENT`].
    pub direct: bool,
    /// Each write is durable when it returns.
    pub sync_writes: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Direction {
    Read,
    Write,
}

/// An open file, for reading and writing.
pub type File = Arc<dyn FileOps>;

pub trait FileOps: Send + Sync {
    /// Fills `buffer`, stopping short only at the end of the file. Returns the bytes read.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Writes all of `bytes`. After an error, any part of them may have been written.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Starts a read or write that needs no thread, and sends the buffer back if all of it was transferred.
    /// Otherwise the caller must repeat it by a blocking call, which gives the reason. Only a task may call
    /// this. A read never holds up its loop, and a write may.
    fn transfer(
        &self,
        _: Direction,
        _: AlignedBuffer,
        _offset: u64,
        _done: oneshot::Sender<AlignedBuffer>,
    ) {
    }
    /// Makes the contents and the size durable.
    fn sync(&self) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Reserves disk space for the range, and grows the file to cover it. It fails with `Unsupported`
    /// on a file system that can't.
    fn allocate(&self, offset: u64, length: u64) -> io::Result<()>;
    /// Gives the room of a range back to the file system. The range then reads as zeros.
    fn deallocate(&self, offset: u64, length: u64) -> io::Result<()>;
    /// Has later reads come from the disk, unless a write of that part is still due. After a failed
    /// sync, the page cache keeps bytes that it will never write.
    fn drop_cache(&self) -> io::Result<()>;
    /// Locks the file until it is closed. False if someone else holds the lock.
    fn try_lock(&self) -> io::Result<bool>;
}

pub trait Disk: Send + Sync {
    fn open(&self, path: &Path, options: OpenOptions) -> io::Result<File>;
    fn open_unnamed(&self, directory: &Path) -> io::Result<File>;
    fn create_dir_all(&self, path: &Path) -> io::Result<()>;
    fn list(&self, directory: &Path) -> io::Result<Vec<String>>;
    fn made_at(&self, directory: &Path) -> Option<SystemTime>;
    fn taken_by(&self, _: &Path) -> Option<u64> {
        None
    }
    fn free_beside(&self, _: &Path) -> Option<u64> {
        None
    }
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn sync_dir(&self, directory: &Path) -> io::Result<()>;
}

fn disk() -> Arc<dyn Disk> {
    with(|platform| platform.disk())
}

pub fn open(path: &Path, options: OpenOptions) -> io::Result<File> {
    disk().open(path, options)
}

/// Makes a file that has no name, and is gone once it is closed or the process ends.
pub fn open_unnamed(directory: &Path) -> io::Result<File> {
    disk().open_unnamed(directory)
}

/// Reads a whole file.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let file = open(path, OpenOptions::default())?;
    let mut bytes = vec![0; file.size()? as usize];
    let length = file.read_at(&mut bytes, 0)?;
    bytes.truncate(length);
    Ok(bytes)
}

/// Creates the directory and its parents, durably.
pub fn create_dir_all(path: &Path) -> io::Result<()> {
    disk().create_dir_all(path)
}

/// The names in a directory, sorted.
pub fn list(directory: &Path) -> io::Result<Vec<String>> {
    disk().list(directory)
}

/// When a directory was made, if the file system says. A copy of it has its own time, but a snapshot of the
/// disk has the original's.
pub fn made_at(directory: &Path) -> Option<SystemTime> {
    disk().made_at(directory)
}

/// The bytes that all files below a directory take, if the file system says. Holes take none.
pub fn taken_by(directory: &Path) -> Option<u64> {
    disk().taken_by(directory)
}

/// The bytes that are left for this process on a directory's disk, if that says.
pub fn free_beside(directory: &Path) -> Option<u64> {
    disk().free_beside(directory)
}

/// Renames a file, atomically replacing any at `to`.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    disk().rename(from, to)
}

pub fn remove(path: &Path) -> io::Result<()> {
    disk().remove(path)
}

/// Makes the directory's list of files durable.
pub fn sync_dir(directory: &Path) -> io::Result<()> {
    disk().sync_dir(directory)
}

/// A buffer whose address suits direct I/O.
pub struct AlignedBuffer {
    bytes: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    pub fn zeroed(length: usize) -> Self {
        let mut bytes = vec![0u8; length + ALIGNMENT];
        let start = bytes.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        bytes.truncate(start + length);
        Self { bytes, start }
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}
