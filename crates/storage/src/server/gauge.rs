//! Measures a mirror's folder for operators.

use std::path::{Path, PathBuf};
use std::time::Duration;

use baton_host::{Instant, blocking, disk};
use tokio::sync::Mutex;

use crate::Room;

/// Every node asks at each scrape, and a measurement visits each file.
const KEPT: Duration = Duration::from_millis(500);

pub struct Gauge {
    folder: PathBuf,
    last: std::sync::Arc<Mutex<Option<(Instant, Room)>>>,
}

fn measure(folder: &Path) -> Option<Room> {
    Some(Room {
        block_bytes: disk::taken_by(&folder.join("blocks"))?,
        used_bytes: disk::taken_by(folder)?,
        free_bytes: disk::free_beside(folder)?,
    })
}

impl Gauge {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), last: Default::default() }
    }

    /// A disk that hangs holds up one thread, however many callers give up on it.
    pub async fn read(&self) -> Option<Room> {
        let mut last = self.last.clone().lock_owned().await;
        if let Some((_, room)) = last.filter(|(at, _)| at.elapsed() < KEPT) {
            return Some(room);
        }
        let (folder, now) = (self.folder.clone(), baton_host::now());
        blocking(move || measure(&folder).inspect(|room| *last = Some((now, *room)))).await
    }
}
