//! The ballast: a file that only takes up room, and gives it up when the disk is full.
//!
//! Nodes reserve room for a block before they use it, so a full disk mostly shows as a refused
//! reservation, which harms nothing. The ballast is for the few writes that come without one and
//! can't be refused: outcome blocks, this server's own files, and a journal that is stuck.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use baton_host::disk::ALIGNMENT;
use parking_lot::{Mutex, RwLock};

use super::ServerError;
use super::file::File;

/// It is given up and taken back in pieces, of which it should have at least this many.
const LEAST: u64 = 32;

/// How many of its pieces a reservation may have. The rest is for the writes that come without one.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u64)]
pub enum Share {
    Nothing = 0,
    Half = LEAST / 2,
}

/// Calls that return a result block. Nothing is synced, since its room is taken again at each start.
pub struct Ballast {
    /// Held while its size changes.
    file: Mutex<File>,
    piece: u64,
    pieces: AtomicU64,
    wanted: AtomicU64,
    /// What the shares count down from, or 0 if that is not known yet. It is less than what is wanted
    /// if that has risen on a full disk, since no reservation has had the difference.
    attained: AtomicU64,
}

impl Ballast {
    pub fn open(folder: &Path, least_size: u64) -> Result<Self, ServerError> {
        let (file, piece) = (File::open(folder.join("ballast"), ALIGNMENT)?, least_size / LEAST);
        let held = file.size()? / piece;
        let wanted = LEAST.max(held).into();
        let (pieces, attained) = Default::default();
        let ballast = Self { file: Mutex::new(file), piece, pieces, wanted, attained };
        match ballast.restore() {
            Err(error) if !error.is_disk_full() => return Err(error),
            // A full XFS refuses even the room that the file has already.
            Err(_) => drop(ballast.pieces.fetch_max(held, SeqCst)),
            Ok(()) => {}
        }
        Ok(ballast)
    }

    /// Has it also keep the room that another file is known to grow into.
    pub fn keep_also(&self, bytes: u64) {
        let wanted = LEAST + bytes / self.piece;
        self.wanted.store(wanted, SeqCst);
        let _ = self.attained.compare_exchange(0, wanted, SeqCst, SeqCst);
        self.attained.fetch_min(wanted, SeqCst);
    }

    pub fn is_whole(&self) -> bool {
        self.pieces.load(SeqCst) >= self.wanted.load(SeqCst)
    }

    /// Whether it has given up less than this share.
    pub fn can_spare(&self, share: Share) -> bool {
        self.pieces.load(SeqCst) + share as u64 > self.attained.load(SeqCst)
    }

    /// Brings it to the size that it should have, or as near as the disk allows.
    pub fn restore(&self) -> Result<(), ServerError> {
        self.restore_all_but(Share::Nothing)
    }

    /// Fails unless the disk has this much room beside a whole ballast.
    pub fn look_for_room(&self, bytes: u64) -> Result<(), ServerError> {
        self.restore()?;
        let file = self.file.lock();
        let size = self.pieces.load(SeqCst) * self.piece;
        let found = file.allocate(size, bytes.next_multiple_of(self.piece), &RwLock::default());
        file.cut_to(size).and(found)
    }

    pub fn restore_all_but(&self, share: Share) -> Result<(), ServerError> {
        let (file, wanted) = (self.file.lock(), self.wanted.load(SeqCst));
        if self.pieces.fetch_min(wanted, SeqCst) > wanted {
            file.cut_to(wanted * self.piece)?;
        }
        let attained = self.attained.load(SeqCst);
        let goal =
            if share == Share::Nothing { wanted } else { attained.saturating_sub(share as u64) };
        for number in self.pieces.load(SeqCst)..goal {
            file.allocate(number * self.piece, self.piece, &RwLock::default())?;
            self.pieces.store(number + 1, SeqCst);
            if attained > 0 {
                self.attained.fetch_max(number + 1, SeqCst);
            }
        }
        Ok(())
    }

    /// Frees one piece. False if none is left.
    pub fn give(&self) -> Result<bool, ServerError> {
        let file = self.file.lock();
        let Some(left) = self.pieces.load(SeqCst).checked_sub(1) else { return Ok(false) };
        file.cut_to(left * self.piece)?;
        self.pieces.store(left, SeqCst);
        Ok(true)
    }
}
