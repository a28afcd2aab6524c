//! The file operations that a process sees.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use baton_host::disk::{ALIGNMENT, Disk, File, FileOps, OpenOptions};

use super::{DiskState, Inode, NameChange, Quirk};
use crate::machine::Machine;
use crate::world;

/// Makes a change to the current machine's disk, unless the process is dead or dies now. A dead
/// process is told that all went well, so that it ends its last poll quietly.
fn change(call: impl FnOnce(&mut DiskState) -> io::Result<()>) -> io::Result<()> {
    world::with(|world| {
        let machine = world.machine();
        if world.is_ghost() {
            return Ok(());
        }
        let disk = &mut world.machines[machine.0].disk;
        if disk.fuse == Some(0) {
            world.cut_power(machine);
            return Ok(());
        }
        disk.fuse = disk.fuse.map(|left| left - 1);
        call(disk)
    })
}

fn sync(writing: Duration, call: impl FnOnce(&mut DiskState)) -> io::Result<()> {
    world::with(|world| {
        // A job in the pool has waited already, and does not hold up the others.
        if world.thread() != world.scheduler.process(world.process()).pool {
            let delay = world.disk_delay() + writing;
            world.stall_thread(delay);
        }
    });
    change(|disk| {
        require(!disk.syncs_fail, ErrorKind::Other)?;
        call(disk);
        Ok(())
    })
}

fn look<T>(call: impl FnOnce(&mut DiskState) -> T) -> T {
    Machine::current().disk().with(call)
}

fn require(condition: bool, otherwise: ErrorKind) -> io::Result<()> {
    if condition { Ok(()) } else { Err(otherwise.into()) }
}

impl DiskState {
    fn require_directory(&self, path: &Path) -> io::Result<()> {
        require(path.parent().is_none() || self.directories.contains_key(path), ErrorKind::NotFound)
    }
}

/// The disk of the current machine.
pub struct Files;

impl Disk for Files {
    fn open(&self, path: &Path, options: OpenOptions) -> io::Result<File> {
        let inode = match look(|disk| disk.names.get(path).cloned()) {
            Some(inode) => inode,
            None => {
                require(options.create, ErrorKind::NotFound)?;
                let inode = Inode::default();
                change(|disk| {
                    disk.require_directory(path.parent().unwrap_or(path))?;
                    require(!disk.full, ErrorKind::StorageFull)?;
                    let added = Some((path.to_owned(), inode.clone()));
                    disk.change_name(NameChange { removed: None, added });
                    Ok(())
                })?;
                inode
            }
        };
        Ok(Arc::new(OpenFile::new(path, inode, options)))
    }

    fn open_unnamed(&self, directory: &Path) -> io::Result<File> {
        let inode = Inode::default();
        look(|disk| {
            disk.unnamed.retain(|other| other.strong_count() > 0);
            disk.unnamed.push(Arc::downgrade(&inode));
        });
        Ok(Arc::new(OpenFile::new(directory, inode, OpenOptions::default())))
    }

    fn create_dir_all(&self, path: &Path) -> io::Result<()> {
        let now = baton_host::wall_clock();
        change(|disk| {
            for directory in path.ancestors() {
                disk.directories.entry(directory.to_owned()).or_insert(now);
            }
            Ok(())
        })
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        look(|disk| {
            disk.require_directory(directory)?;
            let paths = disk.names.keys().chain(disk.directories.keys());
            let mut names: Vec<_> = paths
                .filter(|path| path.parent() == Some(directory))
                .filter_map(|path| Some(path.file_name()?.to_string_lossy().into_owned()))
                .collect();
            names.sort();
            Ok(names)
        })
    }

    fn made_at(&self, directory: &Path) -> Option<SystemTime> {
        look(|disk| {
            disk.directories
                .get(directory)
                .copied()
                .filter(|_| disk.quirk != Some(Quirk::KeepsNoTimes))
        })
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        change(|disk| {
            let inode = disk.names.get(from).ok_or(ErrorKind::NotFound)?.clone();
            let (removed, added) = (Some(from.to_owned()), Some((to.to_owned(), inode)));
            disk.change_name(NameChange { removed, added });
            Ok(())
        })
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        change(|disk| {
            let inode = disk.names.get(path).ok_or(ErrorKind::NotFound)?.clone();
            disk.regain_room(&inode.lock(), 0);
            disk.change_name(NameChange { removed: Some(path.to_owned()), added: None });
            Ok(())
        })
    }

    fn sync_dir(&self, directory: &Path) -> io::Result<()> {
        sync(Duration::ZERO, |disk| {
            for change in disk.unsynced_names.extract_if(.., |change| change.is_in(directory)) {
                change.apply(&mut disk.synced_names);
            }
        })
    }
}

struct OpenFile {
    path: PathBuf,
    inode: Inode,
    options: OpenOptions,
    holds_lock: AtomicBool,
    _handle: Arc<()>,
}

impl OpenFile {
    fn new(path: &Path, inode: Inode, options: OpenOptions) -> Self {
        let _handle = look(|disk| {
            disk.most_open = disk.most_open.max(Arc::strong_count(&disk.handle));
            disk.handle.clone()
        });
        Self { path: path.to_owned(), inode, options, holds_lock: AtomicBool::new(false), _handle }
    }

    fn require_alignment(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let aligned =
            (bytes.as_ptr().addr() | bytes.len() | offset as usize).is_multiple_of(ALIGNMENT);
        require(aligned || !self.options.direct, ErrorKind::InvalidInput)
    }
}

impl FileOps for OpenFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.require_alignment(buffer, offset)?;
        let (contents, range) = (self.inode.lock(), offset..offset + buffer.len() as u64);
        if contents.unreadable.iter().any(|at| range.contains(at)) {
            let time = look(|disk| {
                disk.failed_reads += 1;
                disk.retry_time
            });
            world::with(|world| world.wakes_are_late_by = time);
            return Err(ErrorKind::Other.into());
        }
        Ok(contents.read(buffer, offset))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.require_alignment(bytes, offset)?;
        change(|disk| {
            let mut contents = self.inode.lock();
            let fits = match disk.take_room(&contents, offset..offset + bytes.len() as u64) {
                true => bytes.len(),
                false if disk.full && disk.quirk == Some(Quirk::CopyOnWrite) => 0,
                false => contents.space_held(offset, bytes.len()),
            };
            contents.write(&bytes[..fits], offset);
            if let Some(folder) = disk.slow_folder_of(&self.path) {
                folder.unsynced_bytes += fits as u64;
            }
            require(fits == bytes.len(), ErrorKind::StorageFull)
        })?;
        if self.options.sync_writes { self.sync() } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        let writing = look(|disk| {
            let folder = disk.slow_folder_of(&self.path)?;
            let bytes = std::mem::take(&mut folder.unsynced_bytes);
            Some(Duration::from_micros(bytes * 1_000_000 / folder.bytes_a_second))
        });
        sync(writing.unwrap_or_default(), |_| self.inode.lock().sync()).inspect_err(|_| {
            if look(|disk| disk.quirk == Some(Quirk::Buffered)) {
                self.inode.lock().strand_unsynced();
            }
        })
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.inode.lock().size())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        change(|disk| {
            let mut contents = self.inode.lock();
            disk.regain_room(&contents, size);
            contents.resize(size);
            Ok(())
        })
    }

    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        change(|disk| {
            let mut contents = self.inode.lock();
            require(disk.quirk != Some(Quirk::NoReservations), ErrorKind::Unsupported)?;
            let refuses = disk.quirk == Some(Quirk::RefusesHeldRoom) && disk.room == Some(0);
            require(!refuses, ErrorKind::StorageFull)?;
            let fits = disk.take_room(&contents, offset..offset + length)
                || contents.space_held(offset, length as usize) as u64 == length;
            require(fits, ErrorKind::StorageFull)?;
            contents.reserve(offset..offset + length);
            Ok(())
        })
    }

    fn deallocate(&self, offset: u64, length: u64) -> io::Result<()> {
        change(|disk| {
            require(disk.quirk != Some(Quirk::NoReservations), ErrorKind::Unsupported)?;
            let freed = self.inode.lock().deallocate(offset..offset + length);
            disk.room = disk.room.map(|room| room + freed);
            Ok(())
        })
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.inode.lock().drop_cache();
        Ok(())
    }

    fn try_lock(&self) -> io::Result<bool> {
        world::with(|world| {
            let mut contents = self.inode.lock();
            if contents.locked_by.is_none_or(|holder| !world.scheduler.process(holder).alive) {
                contents.locked_by = Some(world.process());
                self.holds_lock.store(true, Ordering::Relaxed);
            }
            Ok(self.holds_lock.load(Ordering::Relaxed))
        })
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if *self.holds_lock.get_mut() {
            world::if_running(|world| {
                self.inode.lock().locked_by.take_if(|holder| *holder == world.process());
            });
        }
    }
}
