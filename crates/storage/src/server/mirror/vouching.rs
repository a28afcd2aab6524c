//! When a restarted mirror may vote without having copied both others.
//!
//! Its disk may have been rolled back, and the absent mirror may have the only other copy of what it
//! lost. But whoever was told of a write knows how far the folder had got, and its greeting would
//! have raised a doubt. So the folder is sound if every member has greeted it, and if all that was
//! confirmed to former members is known to be on one of the two mirrors that are here.

use std::collections::BTreeSet;

use baton_host::planted;
use baton_model::LifeId;

use crate::agreement::Decree;
use crate::protocol::Voucher;
use crate::server::service::Service;

/// What the processes that have greeted this run of the server have said.
#[derive(Default)]
pub struct Vouchers {
    lives: BTreeSet<LifeId>,
    /// The newest decree that any of them has seen.
    decree: u64,
}

impl Service {
    pub fn take_voucher(&self, Voucher { lives, decree }: Voucher) {
        let view = self.decree().view.clone();
        let mut vouchers = self.mirroring.vouchers.lock();
        vouchers.lives.extend(lives);
        vouchers.lives.retain(|&life| !view.fences(life));
        vouchers.decree = vouchers.decree.max(decree);
        drop(vouchers);
        self.changed.notify_waiters();
    }

    /// The other mirror holds what was confirmed to the first `departed` lives that left.
    pub(super) fn is_vouched_for(&self, departed: u32) -> bool {
        let departed = departed.max(self.record.lock().copied.departed);
        let votes = self.fence.read().clone();
        let vouchers = self.mirroring.vouchers.lock();
        let is_covered = |Decree { view, .. }: &Decree| {
            view.lives().all(|life| vouchers.lives.contains(&life))
                && (view.departed() <= departed || planted!("mirrors-forget-former-members"))
        };
        let is_vouched_for = !votes.decree.view.members.is_empty()
            && is_covered(&votes.decree)
            && votes.newest().view.lives().all(|life| vouchers.lives.contains(&life))
            && vouchers.decree <= votes.newest().number;
        is_vouched_for || planted!("mirrors-trust-their-folders")
    }
}
