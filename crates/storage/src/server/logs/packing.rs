//! Packing the segments that only backups keep, once they take much of the room that those may have.

use std::sync::Arc;

use baton_host::{blocking, rare, until};

use super::Logs;

impl Logs {
    /// Has held segments packed whenever they take more than `bytes`. No earlier release can read those.
    /// The task that does so starts once they first come near that.
    pub fn pack_beyond(self: &Arc<Self>, bytes: u64) {
        let mut state = self.state.lock();
        if state.unpacked_limit == u64::MAX && self.journal.size_of(state.held.clone()) > bytes / 2
        {
            state.unpacked_limit = bytes;
            baton_host::spawn(self.clone().pack_segments());
        }
        self.packing_wanted.notify_waiters();
    }

    /// A segment is tried once. If it stays as it is, its hold only lapses sooner.
    pub(super) async fn pack_segments(self: Arc<Self>) {
        loop {
            let number = until(&self.packing_wanted, || self.next_to_pack()).await;
            let logs = self.clone();
            match blocking(move || logs.journal.pack(number)).await {
                Ok(Some(size)) => {
                    rare!("storage-packs-a-segment");
                    let (logs, _alone) = (self.clone(), self.renaming.lock().await);
                    if let Err(error) = blocking(move || logs.journal.swap_in(number, size)).await {
                        return self.health.fail(error);
                    }
                }
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot pack a log that is kept for a backup"),
            }
            self.state.lock().first_untried = number + 1;
        }
    }

    pub(super) fn next_to_pack(&self) -> Option<u64> {
        let state = self.state.lock();
        let (held, _) = state.held_segments.as_ref()?;
        let is_due = !self.health.is_tight()
            && self.journal.size_of(state.held.clone()) > state.unpacked_limit;
        self.journal
            .first_whole(state.first_untried.max(held.start))
            .filter(|&it| is_due && it < held.end)
    }
}
