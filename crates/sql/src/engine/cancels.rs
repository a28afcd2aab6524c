//! Keeps a request that `pg_cancel_backend` has stopped from running again on its session's next node.
//!
//! A proxy knows only of its own client's cancels, and the reply with the error may be lost, even with its node.
//! So the cancel is stored, as an ending under a digest of the session and of where its second run would begin.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use baton_transactions::Result;

use super::{Handle, Peers, Phase};
use crate::runner::digest;

fn name_of(session: &Handle, position: u64) -> u64 {
    digest(&(session.activity.lock().origin, position))
}

/// Call this before the cancel, while the session's statement still runs.
pub(super) fn names_of_cancel(session: &Handle) -> Vec<u64> {
    let mut positions = Vec::from(session.noted.each_ref().map(|it| it.load(Relaxed)));
    let is_running = session.is_resumable() && session.activity.lock().phase == Phase::Active;
    positions.retain(|_| is_running && !baton_host::planted!("operators-cancel-is-not-stored"));
    positions.dedup();
    positions.into_iter().map(|position| name_of(session, position)).collect()
}

impl Peers {
    pub(super) async fn store_cancel(self: &Arc<Self>, names: Vec<u64>) -> Result<()> {
        self.to_the_end(async move |peers| peers.database.store_endings(&names).await).await
    }

    /// Whether a first run of the session's requests from this position was cancelled.
    pub async fn was_cancelled(&self, session: &Handle, position: u64) -> Result<bool> {
        self.database.has_stored_ending(name_of(session, position)).await
    }
}
