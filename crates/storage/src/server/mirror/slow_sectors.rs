//! Sparing a disk that takes long to fail a read.
//!
//! The other mirrors ask again and again for a block that they lack, and a read goes on when its caller
//! has given up. A few bad sectors would so fill the disk's queue, and hold up the clients' reads. The
//! mirrors are therefore told the last error, while one task tries those blocks in turn. A client's read
//! always goes to the disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{BlockId, Page};
use parking_lot::Mutex;

use super::PERIOD;
use crate::Error;
use crate::server::service::Service;

/// A read that fails sooner costs the disk about as much as any other.
const SLOW: Duration = Duration::from_millis(100);
/// After each try, the disk is left alone for this many times as long as that took.
const REST: u32 = 3;

/// The blocks whose last read for a mirror was slow to fail, each with its error.
pub(super) type SlowSectors = Mutex<BTreeMap<BlockId, Error>>;

impl Service {
    pub async fn read_for_a_mirror(&self, id: BlockId) -> Result<Page, Error> {
        let last_error = self.mirroring.slow_sectors.lock().get(&id).cloned();
        match last_error {
            // A write takes a block off the list of damage, and a client's read leaves it in memory.
            Some(error) if self.blocks.damage.has(id) => self.blocks.remembered(id).ok_or(error),
            _ => self.read_and_time(id).await,
        }
    }

    pub(super) async fn retry_slow_sectors(self: Arc<Self>) {
        loop {
            let ids = Vec::from_iter(self.mirroring.slow_sectors.lock().keys().copied());
            for id in ids {
                let began = baton_host::now();
                if self.read_and_time(id).await.is_err() {
                    baton_host::sleep(began.elapsed() * REST).await;
                }
            }
            baton_host::sleep(PERIOD).await;
        }
    }

    async fn read_and_time(&self, id: BlockId) -> Result<Page, Error> {
        let began = baton_host::now();
        let read = self.blocks.read(id).await;
        let mut slow_sectors = self.mirroring.slow_sectors.lock();
        match &read {
            Err(error @ Error::ReadFailed(_)) if began.elapsed() >= SLOW => {
                slow_sectors.insert(id, error.clone())
            }
            _ => slow_sectors.remove(&id),
        };
        read
    }
}
