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

/// Calls that return a result block. Nothing is synced, since its room is taken again at each start.
pub struct Ballast {
    /// Held while its size changes.
    file: Mutex<File>,
    piece: u64,
    pieces: AtomicU64,
    wanted: AtomicU64,
}

impl Ballast {
    pub fn open(folder: &Path, least_size: u64) -> Result<Self, ServerError> {
        let (file, piece) = (File::open(folder.join("ballast"), ALIGNMENT)?, least_size / LEAST);
        let held = file.size()? / piece;
        let wanted = LEAST.max(held).into();
        let ballast = Self { file: Mutex::new(file), piece, pieces: AtomicU64::new(0), wanted };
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
        self.wanted.store(LEAST + bytes / self.piece, SeqCst);
    }

    pub fn is_whole(&self) -> bool {
        self.pieces.load(SeqCst) >= self.wanted.load(SeqCst)
    }

    /// Whether it has more than half of its least size, besides what it keeps for another file.
    pub fn has_some_to_spare(&self) -> bool {
        self.pieces.load(SeqCst) + LEAST / 2 > self.wanted.load(SeqCst)
    }

    /// Brings it to the size that it should have, or as near as the disk allows.
    pub fn restore(&self) -> Result<(), ServerError> {
        let (file, wanted) = (self.file.lock(), self.wanted.load(SeqCst));
        if self.pieces.fetch_min(wanted, SeqCst) > wanted {
            file.cut_to(wanted * self.piece)?;
        }
        for number in self.pieces.load(SeqCst)..wanted {
            file.allocate(number * self.piece, self.piece, &RwLock::default())?;
            self.pieces.store(number + 1, SeqCst);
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
