//! Noticing that the three folders are from different instants, as unsynchronized snapshots are.
//!
//! A write that was confirmed before two of the folders were taken is in one of those two. So the
//! three can lack only what the newest folder alone knows of, and it knows of writes in two ways:
//!
//! - Its trims and decrees rely on them. Those are saved with witnesses of the other folders
//!   ([`crate::protocol::Request::Witnessed`]), so a folder from before them is doubted.
//! - Its appends depend on them. The frontiers say so, and are checked here.

use std::sync::atomic::Ordering::SeqCst;

use baton_host::{planted, rare};

use super::PERIOD;
use crate::server::service::Service;

impl Service {
    /// Waits until this folder, which has copied the `others`, holds all that its logs depend on. Only
    /// a node that is still appending can make that take more than one look.
    pub(super) async fn await_consistency(&self, others: &[usize]) {
        let mut looks = 0;
        while !self.holds_dependencies().await && !planted!("mirrors-merge-folders-of-any-age") {
            looks += 1;
            if looks == 3 {
                rare!("storage-folders-are-inconsistent");
                self.mirroring.is_inconsistent.store(true, SeqCst);
                tracing::error!(
                    "the three folders are from different instants, and together lack commits that \
                     others built on: bring back the latest folders, or start the newest of these \
                     with --sole-survivor"
                );
            }
            baton_host::sleep(PERIOD).await;
            self.copy_from(others).await;
        }
    }

    /// A log's frontiers only rise, so its last append speaks for the rest. The logs of fenced lives
    /// were ended by a decree, which has its witnesses.
    async fn holds_dependencies(&self) -> bool {
        for life in self.decree().view.lives() {
            // A log that cannot be read is copied, repaired or reported by those who need it.
            let Ok(Some(append)) = self.logs.last_append(life).await else { continue };
            let needs = (self.dependencies)(&append);
            let has_view = self.fence.read().newest().view.number >= needs.view;
            if !has_view || !needs.logs.iter().all(|&(of, end)| self.logs.holds(of, end)) {
                return false;
            }
        }
        true
    }
}
