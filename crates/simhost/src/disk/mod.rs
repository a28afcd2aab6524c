//! A machine's disk, as unkind as `baton_host::disk` allows, and the faults that it can have.

mod contents;
mod files;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use parking_lot::Mutex;

use crate::config::Delay;
use crate::machine::Machine;
use crate::world;
use contents::Contents;

pub use files::Files;

type Inode = Arc<Mutex<Contents>>;
/// Each with the time at which it was made.
type Directories = BTreeMap<PathBuf, SystemTime>;
type Names = BTreeMap<PathBuf, Inode>;

/// A creation, a removal or a rename. It survives a power loss whole or not at all.
struct NameChange {
    removed: Option<PathBuf>,
    added: Option<(PathBuf, Inode)>,
}

impl NameChange {
    fn apply(&self, names: &mut Names) {
        if let Some(path) = &self.removed {
            names.remove(path);
        }
        names.extend(self.added.clone());
    }

    fn is_in(&self, directory: &Path) -> bool {
        let path = self.added.as_ref().map(|(path, _)| path).or(self.removed.as_ref());
        path.and_then(|path| path.parent()) == Some(directory)
    }
}

/// How a file system differs from the usual.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quirk {
    /// It doesn't say when a directory was made.
    KeepsNoTimes,
    /// It can't reserve room or make holes, as on ext3.
    NoReservations,
    /// While it is full, it refuses to reserve even the room that a file has, as XFS does.
    RefusesHeldRoom,
    /// It has no direct I/O, so the writes that a sync failed on stay in the page cache.
    Buffered,
    /// While it is kept full, it can't overwrite either, as on btrfs.
    CopyOnWrite,
}

#[derive(Default)]
pub struct DiskState {
    quirk: Option<Quirk>,
    /// Each open file has a clone of this.
    handle: Arc<()>,
    most_open: usize,
    directories: Directories,
    names: Names,
    synced_names: Names,
    unsynced_names: Vec<NameChange>,
    unnamed: Vec<Weak<Mutex<Contents>>>,
    full: bool,
    /// How many more pages may be taken, if that is limited.
    room: Option<u64>,
    syncs_fail: bool,
    delay: Option<Delay>,
    retry_time: Option<Duration>,
    failed_reads: u32,
    slow_folder: Option<SlowFolder>,
    /// The changes and syncs left before the power goes.
    fuse: Option<u32>,
}

/// Files whose writes take time by their size. The next sync of any of them waits for that.
struct SlowFolder {
    path: PathBuf,
    bytes_a_second: u64,
    unsynced_bytes: u64,
}

impl DiskState {
    fn slow_folder_of(&mut self, file: &Path) -> Option<&mut SlowFolder> {
        self.slow_folder.as_mut().filter(|folder| file.starts_with(&folder.path))
    }

    /// Takes the room that a range of a file lacks, if there is that much.
    fn take_room(&mut self, contents: &Contents, range: std::ops::Range<u64>) -> bool {
        let left = self.room.map(|room| room.checked_sub(contents.count_pages(range, false)));
        let fits = !self.full && left != Some(None);
        self.room = if fits { left.flatten() } else { self.room };
        fits
    }

    /// Takes back the room of a file from this offset on.
    fn regain_room(&mut self, contents: &Contents, from: u64) {
        self.room = self.room.map(|room| room + contents.count_pages(from..contents.size(), true));
    }

    fn change_name(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }

    pub fn lose_power(&mut self, sector: usize, rng: &mut Rng) {
        for change in self.unsynced_names.drain(..).filter(|_| rng.bool()) {
            change.apply(&mut self.synced_names);
        }
        self.names = self.synced_names.clone();
        self.names.values().for_each(|inode| inode.lock().lose_power(sector, rng));
        self.fuse = None;
    }
}

impl world::World {
    /// How long the current machine's disk takes this time.
    pub fn disk_delay(&mut self) -> Duration {
        let delay = self.machines[self.machine().0].disk.delay;
        delay.unwrap_or(self.config.disk_delay).draw(&mut self.random.disks)
    }
}

/// A copy of a disk. The default is an empty one.
#[derive(Clone, Default)]
pub struct DiskImage {
    directories: Directories,
    files: Vec<(PathBuf, Contents)>,
}

impl DiskImage {
    /// What `cp -a` makes of it now, in place of a snapshot.
    #[must_use]
    pub fn copied_file_by_file(mut self) -> Self {
        self.directories.values_mut().for_each(|made_at| *made_at = baton_host::wall_clock());
        self
    }
}

/// Injects faults into one machine's disk.
#[derive(Clone, Copy)]
pub struct DiskControl(pub(crate) Machine);

impl DiskControl {
    fn with<T>(self, call: impl FnOnce(&mut DiskState) -> T) -> T {
        world::with(|world| call(&mut world.machines[self.0.0].disk))
    }

    /// While full, whatever needs new space fails with `StorageFull`.
    pub fn set_full(self, full: bool) {
        self.with(|disk| disk.full = full);
    }

    /// Replaces the configured delay, or with `None` restores it.
    pub fn set_delay(self, delay: Option<Delay>) {
        self.with(|disk| disk.delay = delay);
    }

    /// Limits how fast the files under `folder` are written, or with `None` lifts the limit.
    pub fn set_write_rate(self, folder: &Path, bytes_a_second: Option<u64>) {
        let slow =
            |bytes_a_second| SlowFolder { path: folder.into(), bytes_a_second, unsynced_bytes: 0 };
        self.with(|disk| disk.slow_folder = bytes_a_second.map(slow));
    }

    /// Leaves this many more bytes. Unlike a disk that is kept full, it regains what files give up.
    pub fn set_room(self, bytes: Option<u64>) {
        self.with(|disk| disk.room = bytes.map(|bytes| bytes / contents::PAGE as u64));
    }

    pub fn set_quirk(self, quirk: Quirk) {
        self.with(|disk| disk.quirk = Some(quirk));
    }

    /// Fails every read of this byte, until it is written.
    pub fn spoil_sector(self, path: &Path, offset: u64) {
        self.with(|disk| disk.names[path].lock().unreadable.push(offset));
    }

    /// How long a read of a spoiled sector takes to fail, as on a disk that retries. Other work goes on.
    pub fn set_retry_time(self, time: Duration) {
        self.with(|disk| disk.retry_time = Some(time));
    }

    /// How many reads have met a spoiled sector.
    pub fn failed_reads(self) -> u32 {
        self.with(|disk| disk.failed_reads)
    }

    /// The most files that have been open at once.
    pub fn most_open(self) -> usize {
        self.with(|disk| disk.most_open)
    }

    pub fn mend_sectors(self) {
        self.with(|disk| disk.names.values().for_each(|inode| inode.lock().unreadable.clear()));
    }

    pub fn set_syncs_fail(self, fail: bool) {
        self.with(|disk| disk.syncs_fail = fail);
    }

    /// Cuts the machine's power in the midst of its disk work: after `operations` more changes
    /// and syncs, and just before the next.
    pub fn cut_power_after(self, operations: u32) {
        self.with(|disk| disk.fuse = Some(operations));
    }

    /// Every file, with its size.
    pub fn files(self) -> Vec<(PathBuf, u64)> {
        self.with(|disk| {
            disk.names.iter().map(|(path, inode)| (path.clone(), inode.lock().size())).collect()
        })
    }

    /// The bytes of each open file that has no name.
    pub fn unnamed_files(self) -> Vec<Vec<u8>> {
        let read = |inode: Inode| {
            let contents = inode.lock();
            let mut bytes = vec![0; contents.size() as usize];
            contents.read(&mut bytes, 0);
            bytes
        };
        self.with(|disk| disk.unnamed.iter().filter_map(Weak::upgrade).map(read).collect())
    }

    /// Flips the first bit of each of those.
    pub fn spoil_unnamed_files(self) {
        self.with(|disk| {
            disk.unnamed.iter().filter_map(Weak::upgrade).for_each(|it| it.lock().flip_bit(0, 0));
        });
    }

    pub fn read(self, path: &Path) -> Vec<u8> {
        self.read_part(path, 0..self.with(|disk| disk.names[path].lock().size()))
    }

    pub fn read_part(self, path: &Path, range: Range<u64>) -> Vec<u8> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.with(|disk| disk.names[path].lock().read(&mut bytes, range.start));
        bytes
    }

    /// The file and offset of each aligned piece of `size` bytes under `folder` that is not all zeros.
    pub fn written_pieces(self, folder: &Path, size: u64) -> Vec<(PathBuf, u64)> {
        self.with(|disk| {
            let files = disk.names.iter().filter(|(path, _)| path.starts_with(folder));
            let pieces = files.flat_map(|(path, inode)| {
                let starts = inode.lock().written_pieces(size as usize);
                starts.into_iter().map(move |start| (path.clone(), start))
            });
            pieces.collect()
        })
    }

    pub fn flip_bit(self, path: &Path, offset: u64, bit: u8) {
        self.with(|disk| disk.names[path].lock().flip_bit(offset, bit));
    }

    /// Undoes the writes to part of a file since `older` was taken. An empty image zeroes it.
    pub fn roll_back(self, path: &Path, range: Range<u64>, older: &DiskImage) {
        let (blank, found) =
            (Contents::default(), older.files.iter().find(|(name, _)| name == path));
        let older = found.map_or(&blank, |(_, contents)| contents);
        self.with(|disk| disk.names[path].lock().roll_back(range, older));
    }

    /// Loses a file, for good.
    pub fn lose(self, path: &Path) {
        self.with(|disk| drop((disk.names.remove(path), disk.synced_names.remove(path))));
    }

    pub fn image(self) -> DiskImage {
        self.with(|disk| {
            let copy = |(path, inode): (&PathBuf, &Inode)| (path.clone(), inode.lock().clone());
            let files = disk.names.iter().map(copy).collect();
            DiskImage { directories: disk.directories.clone(), files }
        })
    }

    /// Replaces the disk, while no process runs.
    pub fn restore(self, image: DiskImage) {
        assert!(!self.0.is_running(), "a disk is replaced only under a stopped machine");
        let files = image.files.into_iter().map(|(path, mut contents)| {
            contents.sync();
            contents.locked_by = None;
            (path, Arc::new(Mutex::new(contents)))
        });
        let names: Names = files.collect();
        let (directories, synced_names) = (image.directories, names.clone());
        self.with(|disk| {
            *disk = DiskState { directories, names, synced_names, ..Default::default() }
        });
    }
}
