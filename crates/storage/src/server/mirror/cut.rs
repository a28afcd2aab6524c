//! Keeping one mirror's folder fit to go on alone.
//!
//! A mirror gets each life's appends and each block by a path of its own, and may miss any. Its logs
//! can be cut back to a consistent state afterwards ([`super::survivor`]), but only if
//!
//! - no block is ahead of that cut. So a block waits until the logs hold what it depends on.
//! - no change is missing from both blocks and logs. So a trimmed or retired log is held until a
//!   pass has copied the blocks that made it needless.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_host::{Instant, now, planted, rare, timeout, until_true};
use baton_model::ViewNumber;
use serde::{Deserialize, Serialize};

use super::FRESH;
use crate::hold::Wanted;
use crate::server::control::Record;
use crate::server::service::Service;
use crate::{Error, Frontier};

/// An append that is this late is no longer expected from its node, and is copied.
const LATE: Duration = Duration::from_millis(2);

/// What a folder is known to hold of all that has been confirmed, by any mirrors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    /// It has had every append from before this view was decided.
    pub view: ViewNumber,
    /// Its blocks have every change, except those in these parts of the logs.
    pub unstored: Wanted,
    /// It has the blocks that were written by this many former members.
    pub departed: u32,
}

impl Service {
    /// What this folder will be known to hold, once passes that begin now are complete.
    pub fn due_to_be_copied(&self) -> (Instant, Copied) {
        let view = self.decree().view.clone();
        (now(), Copied { view: view.number, unstored: self.unstored(), departed: view.departed() })
    }

    pub(super) async fn logs_copied(self: &Arc<Self>, view: ViewNumber) {
        let known = {
            let copied = &mut self.record.lock().copied;
            let known = copied.view;
            copied.view = known.max(view);
            known
        };
        if view > known {
            self.save_apart().await;
        }
    }

    pub(super) async fn blocks_copied(self: &Arc<Self>, (began, due): (Instant, Copied)) {
        {
            let mut latest = self.mirroring.blocks_copied_at.lock();
            if began < *latest {
                return;
            }
            *latest = began;
            // The record comes first, so that no save drops a log that it still calls unstored.
            let Record { copied, is_unchecked, .. } = &mut *self.record.lock();
            let next = Copied { view: copied.view, ..due.clone() };
            let is_news =
                (std::mem::replace(copied, next) != *copied) | std::mem::take(is_unchecked);
            if !self.holds.lock().keep_unstored(due.unstored) && !is_news {
                return;
            }
        }
        self.save_apart().await;
    }

    /// Whether it is too long since this run copied the blocks for the mirror to be in sync.
    pub fn has_fallen_behind(&self) -> bool {
        self.started.max(*self.mirroring.blocks_copied_at.lock()).elapsed() > FRESH
    }

    fn saved_view(&self) -> ViewNumber {
        ViewNumber(self.mirroring.saved_view.load(SeqCst))
    }

    /// All that any block of this folder can depend on.
    pub fn frontier(&self) -> Frontier {
        Frontier { view: self.saved_view(), logs: self.log_ends().into_iter().collect() }
    }

    /// Waits until the logs durably hold `frontier`, for at most about `patience`.
    pub async fn reach(&self, frontier: &Frontier, patience: Duration) -> Result<(), Error> {
        let has_view = || self.saved_view() >= frontier.view;
        if self.link.mirrors() == 1
            || has_view() && frontier.logs.iter().all(|&(life, end)| self.logs.holds(life, end))
            || planted!("mirrors-store-blocks-ahead-of-logs")
        {
            return Ok(());
        }
        rare!("storage-block-waits-for-logs");
        let mut reached = pin!(async {
            until_true(&self.changed, has_view).await;
            for &(life, end) in &frontier.logs {
                self.logs.until_held(life, end).await;
            }
        });
        if timeout(LATE, &mut reached).await.is_ok() {
            return Ok(());
        }
        self.mirroring.logs.hurry();
        timeout(patience, reached).await.map_err(|_| Error::Behind)
    }
}
