//! What other sessions see of one that waits for its client.

use super::Runner;
use crate::TransactionStatus::{Failed, Idle, InTransaction};
use crate::engine::Phase;

impl Runner {
    pub fn show_pause(&self) {
        let Self { env, block } = self;
        let phase = match block.status() {
            Idle => Phase::Idle,
            InTransaction => Phase::IdleInTransaction,
            Failed => Phase::IdleInFailedTransaction,
        };
        env.show_pause(phase, block.is_open());
        if block.is_open()
            && env.next_snapshot().is_none()
            && !(block.portals.has_cursors() || block.portals.has_live_portals())
        {
            env.connection.forget_snapshots();
        }
    }
}
