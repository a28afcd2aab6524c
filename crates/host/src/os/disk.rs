//! Real files.

use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rustix::fs::{Advice, FallocateFlags, OFlags};
use rustix::io::{Errno, retry_on_intr};
use tokio::sync::oneshot;

use super::transfers::{self, Transfer};
use crate::disk::{ALIGNMENT, AlignedBuffer, Direction, Disk, File, FileOps, OpenOptions};

pub struct OsDisk;

impl Disk for OsDisk {
    fn open(&self, path: &Path, options: OpenOptions) -> io::Result<File> {
        let mut flags = OFlags::empty();
        flags.set(OFlags::DIRECT, options.direct);
        flags.set(OFlags::DSYNC, options.sync_writes);
        let opened = fs::OpenOptions::new()
            .read(true)
            .write(true)
            .create(options.create)
            .custom_flags(flags.bits() as i32)
            .open(path);
        match opened {
            Err(error) if options.direct && error.kind() == ErrorKind::InvalidInput => {
                self.open(path, OpenOptions { direct: false, ..options })
            }
            opened => {
                let file = opened?;
                // The file may have been copied or made with wider rights. Only its owner can narrow
                // them, and some file systems have none.
                if file.metadata()?.permissions().mode() & 0o077 != 0 {
                    let _refused = file.set_permissions(fs::Permissions::from_mode(0o600));
                }
                Ok(Arc::new(OsFile { file: Arc::new(file), direct: options.direct }))
            }
        }
    }

    fn open_unnamed(&self, directory: &Path) -> io::Result<File> {
        Ok(Arc::new(OsFile { file: Arc::new(tempfile::tempfile_in(directory)?), direct: false }))
    }

    fn create_dir_all(&self, path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|directory| !directory.exists()).count();
        fs::create_dir_all(&path)?;
        path.ancestors().skip(1).take(missing).try_for_each(|parent| self.sync_dir(parent))
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn made_at(&self, directory: &Path) -> Option<SystemTime> {
        // Some file systems that keep no such time give zero.
        fs::metadata(directory).ok()?.created().ok().filter(|&time| time > SystemTime::UNIX_EPOCH)
    }

    fn taken_by(&self, directory: &Path) -> Option<u64> {
        // A file may be removed meanwhile, and `lost+found` may be closed to us.
        let of = |entry: io::Result<fs::DirEntry>| {
            let (metadata, path) = entry.and_then(|it| Ok((it.metadata()?, it.path()))).ok()?;
            if metadata.is_dir() { self.taken_by(&path) } else { Some(metadata.blocks() * 512) }
        };
        Some(fs::read_dir(directory).ok()?.filter_map(of).sum())
    }

    fn free_beside(&self, directory: &Path) -> Option<u64> {
        rustix::fs::statvfs(directory).ok().map(|disk| disk.f_bavail * disk.f_frsize)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn sync_dir(&self, directory: &Path) -> io::Result<()> {
        fs::File::open(directory)?.sync_all()
    }
}

struct OsFile {
    file: Arc<fs::File>,
    direct: bool,
}

impl FileOps for OsFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        // A direct read that stops between boundaries has reached the end, and cannot be resumed.
        while filled < buffer.len() && (!self.direct || filled % ALIGNMENT == 0) {
            match self.file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn transfer(
        &self,
        direction: Direction,
        buffer: AlignedBuffer,
        offset: u64,
        done: oneshot::Sender<AlignedBuffer>,
    ) {
        transfers::start(Transfer { file: self.file.clone(), direction, buffer, offset, done });
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        reserve(|| rustix::fs::fallocate(&self.file, FallocateFlags::empty(), offset, length))
    }

    fn deallocate(&self, offset: u64, length: u64) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        reserve(|| rustix::fs::fallocate(&self.file, flags, offset, length))
    }

    fn drop_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?)
    }

    fn try_lock(&self) -> io::Result<bool> {
        match self.file.try_lock() {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

/// Calls `fallocate` until no signal interrupts it. Some file systems that lack it say `EINVAL`.
fn reserve(allocate: impl FnMut() -> rustix::io::Result<()>) -> io::Result<()> {
    match retry_on_intr(allocate) {
        Err(Errno::INVAL) => Err(ErrorKind::Unsupported.into()),
        result => Ok(result?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reservation_outlasts_a_signal_and_tells_a_missing_call_from_a_full_disk() {
        let after_a_signal = |result| {
            let mut results = [Err(Errno::INTR), result].into_iter();
            reserve(|| results.next().unwrap()).map_err(|error| error.kind())
        };
        assert_eq!(after_a_signal(Ok(())), Ok(()));
        assert_eq!(after_a_signal(Err(Errno::INVAL)), Err(ErrorKind::Unsupported));
        assert_eq!(after_a_signal(Err(Errno::OPNOTSUPP)), Err(ErrorKind::Unsupported));
        assert_eq!(after_a_signal(Err(Errno::NOSPC)), Err(ErrorKind::StorageFull));
    }
}
