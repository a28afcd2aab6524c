//! The files that all of a node's statements spill to, one after another.
//!
//! Each is sparse, and no part of it is written twice. So there is no free list, and a page's offset
//! serves as its nonce. The room of a page that is dropped goes back to the file system, and the file
//! is closed with its last page. Room that a file system can't take back stays counted until then.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use baton_host::Crew;
use baton_host::disk::{self, ALIGNMENT};
use baton_values::{Result, SqlError, sql_error};
use parking_lot::Mutex;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// A file spans this share of the limit, so a page that lives long keeps little dead room with it.
const FILE_SHARE: u64 = 16;
/// The bounds of that span. File systems bound a file's size.
const SHORTEST_FILE: u64 = 1 << 20;
const LONGEST_FILE: u64 = 1 << 38;
/// How many pages a node reads or writes at once. Each takes a thread, whose memory is in no budget.
const TRANSFERS: usize = 8;

pub(crate) struct SpillDisk {
    directory: PathBuf,
    limit: u64,
    /// A page that would end past this offset begins a new file, with a new key.
    span: AtomicU64,
    pub used: AtomicU64,
    pub written: AtomicU64,
    pub crew: Crew<TRANSFERS>,
    /// Gives back the room of all files.
    cleaner: Crew<1>,
    /// The file that new pages go to, and where its last page ends.
    newest: Mutex<(Weak<SpillFile>, u64)>,
    /// Those of all files that have yet to be closed.
    handles: Mutex<Vec<Weak<Handle>>>,
}

struct SpillFile {
    disk: Arc<SpillDisk>,
    key: LessSafeKey,
    handle: Arc<Handle>,
    has_freed: UnboundedSender<()>,
}

#[derive(Default)]
struct Handle {
    /// The first write opens it, since a worker may not. Only threads that may block lock this.
    file: Mutex<Option<disk::File>>,
    /// The dropped pages whose room nobody has begun to give back.
    freed: Mutex<Vec<Range<u64>>>,
    /// The room that the file system would not take back. It is locked while room is given back.
    dead: Mutex<u64>,
}

/// The place of one page.
pub(crate) struct Extent {
    file: Arc<SpillFile>,
    offset: u64,
    /// With the tag that authenticates it.
    length: usize,
}

fn room_for(length: usize) -> u64 {
    length.next_multiple_of(ALIGNMENT) as u64
}

impl SpillDisk {
    pub fn new(directory: PathBuf, limit: u64) -> Self {
        let (used, written, crew, cleaner, newest, handles) = Default::default();
        let span = (limit / FILE_SHARE).clamp(SHORTEST_FILE, LONGEST_FILE).into();
        Self { directory, limit, span, used, written, crew, cleaner, newest, handles }
    }

    pub fn allocate(self: &Arc<Self>, bytes: usize) -> Result<Extent> {
        let length = bytes + MAX_TAG_LEN;
        let (room, (newest, end)) = (room_for(length), &mut *self.newest.lock());
        if self.used.load(Relaxed) + room > self.limit {
            let (limit, directory) = (self.limit >> 20, self.directory.display());
            let message = format!("spilled rows exceed this node's limit of {limit} MiB");
            return Err(sql_error!(CONFIGURATION_LIMIT_EXCEEDED, "{message}")
                .with_detail(format!("All of its statements share that room in {directory}."))
                .with_hint("Keep fewer rows, or start the node with a higher --spill-limit."));
        }
        self.used.fetch_add(room, Relaxed);
        self.written.fetch_add(room, Relaxed);
        let fits = *end + room <= self.span.load(Relaxed);
        let file = newest.upgrade().filter(|_| fits).unwrap_or_else(|| {
            let file = Arc::new(SpillFile::new(self.clone()));
            (*newest, *end) = (Arc::downgrade(&file), 0);
            file
        });
        *end += room;
        Ok(Extent { file, offset: *end - room, length })
    }

    fn failure(&self, error: io::Error) -> SqlError {
        let message = format!("cannot spill rows to {}: {error}", self.directory.display());
        let failure = match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                sql_error!(DISK_FULL, "{message}")
            }
            _ => sql_error!(IO_ERROR, "{message}"),
        };
        failure.with_hint("A node's --spill-dir says where its statements spill to.")
    }
}

impl SpillFile {
    fn new(disk: Arc<SpillDisk>) -> Self {
        let mut key = [0; 16];
        baton_host::fill_random(&mut key);
        let key = UnboundKey::new(&AES_128_GCM, &key).expect("the key has the right length");
        let (handle, (has_freed, calls)) = (Arc::<Handle>::default(), unbounded_channel());
        disk.handles.lock().retain(|it| it.strong_count() > 0);
        disk.handles.lock().push(Arc::downgrade(&handle));
        baton_host::spawn(keep_giving_back(disk.clone(), handle.clone(), calls));
        Self { disk, key: LessSafeKey::new(key), handle, has_freed }
    }

    fn open(&self) -> io::Result<disk::File> {
        match &mut *self.handle.file.lock() {
            Some(file) => Ok(file.clone()),
            unopened => Ok(unopened.insert(disk::open_unnamed(&self.disk.directory)?).clone()),
        }
    }
}

impl Handle {
    /// Frees the room of the pages that have been dropped. It blocks.
    fn give_back(&self, disk: &SpillDisk) {
        let mut dead = self.dead.lock();
        let mut ranges = std::mem::take(&mut *self.freed.lock());
        let Some(file) = self.file.lock().clone() else { return };
        ranges.sort_unstable_by_key(|range| range.start);
        let keep = |stretch: &[Range<u64>]| {
            let (start, end) = (stretch[0].start, stretch[stretch.len() - 1].end);
            file.deallocate(start, end - start).map_or(end - start, |()| 0)
        };
        let kept = ranges.chunk_by(|one, next| one.end == next.start).map(keep).sum();
        disk.used.fetch_add(kept, Relaxed);
        *dead += kept;
    }

    /// It blocks.
    fn close(&self, disk: &SpillDisk) {
        let dead = self.dead.lock();
        drop(self.file.lock().take());
        disk.used.fetch_sub(*dead, Relaxed);
    }
}

/// Frees the room of dropped pages, and at last closes the file.
async fn keep_giving_back(
    disk: Arc<SpillDisk>,
    handle: Arc<Handle>,
    mut calls: UnboundedReceiver<()>,
) {
    let cleaner = disk.cleaner.clone();
    while calls.recv_many(&mut Vec::new(), usize::MAX).await > 0 && !calls.is_closed() {
        let (disk, handle) = (disk.clone(), handle.clone());
        cleaner.run(move || handle.give_back(&disk)).await;
    }
    cleaner.run(move || handle.close(&disk)).await;
}

impl Extent {
    pub fn disk(&self) -> &SpillDisk {
        &self.file.disk
    }

    fn nonce(&self) -> Nonce {
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&self.offset.to_le_bytes());
        Nonce::assume_unique_for_key(nonce)
    }

    /// It blocks, and may be called only once.
    pub fn write(&self, page: &[u8]) -> Result<()> {
        let (file, mut sealed) = (&self.file, Vec::with_capacity(self.length));
        sealed.extend_from_slice(page);
        let done = file.key.seal_in_place_append_tag(self.nonce(), Aad::empty(), &mut sealed);
        done.expect("a page is far shorter than the cipher allows");
        let write = || file.open().and_then(|handle| handle.write_at(&sealed, self.offset));
        let mut written = write();
        if written.is_err() && !baton_host::planted!("spills-outrun-the-freeing") {
            // The room that it lacks may be that of pages which have just been dropped.
            let handles = file.disk.handles.lock().clone();
            handles.iter().filter_map(Weak::upgrade).for_each(|it| it.give_back(&file.disk));
            written = write();
        }
        if written.as_ref().is_err_and(|error| error.kind() == ErrorKind::FileTooLarge) {
            file.disk.span.fetch_min(self.offset.max(SHORTEST_FILE), Relaxed);
        }
        written.map_err(|error| file.disk.failure(error))
    }

    /// It blocks.
    pub fn read(&self) -> Result<Vec<u8>> {
        let (file, mut page) = (&self.file, vec![0; self.length]);
        let read = file.open().and_then(|handle| {
            handle.read_at(&mut page, self.offset)?;
            let opened = file.key.open_in_place(self.nonce(), Aad::empty(), &mut page);
            opened.map(drop).map_err(|_| io::Error::other("the disk gave back other bytes"))
        });
        read.map_err(|error| file.disk.failure(error))?;
        page.truncate(self.length - MAX_TAG_LEN);
        Ok(page)
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        let room = room_for(self.length);
        self.file.disk.used.fetch_sub(room, Relaxed);
        self.file.handle.freed.lock().push(self.offset..self.offset + room);
        let _process_is_ending = self.file.has_freed.send(());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_gets_the_room_of_one_that_has_just_been_dropped() {
        for planted in [None, Some("spills-outrun-the-freeing".to_owned())] {
            let should_fit = planted.is_none();
            let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
            baton_simhost::run_with(config, async move {
                let (disk, page) = (Arc::new(SpillDisk::new("/".into(), 1 << 30)), [1; 30_000]);
                baton_simhost::Machine::current().disk().set_room(Some(40_000));
                let [first, second] = [(); 2].map(|()| disk.allocate(page.len()).unwrap());
                first.write(&page).unwrap();
                drop(first);
                assert_eq!(second.write(&page).is_ok(), should_fit);
            });
        }
    }
}
