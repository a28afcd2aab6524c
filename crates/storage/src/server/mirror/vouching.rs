//! When a restarted mirror may vote without having copied both others.
//!
//! Its disk may have been rolled back, and the absent mirror may have the only other copy of what it
//! lost. But whoever was told of a write knows how far the folder had got, and its greeting would
//! have raised a doubt. So the folder is sound if every member has greeted it, and if all that was
//! confirmed to former members is known to be on one of the two mirrors that are here.
//!
//! After a restart of everything, every earlier member is a former one, and two mirrors may serve
//! before the third has caught up. The loss of one of those two must not stop the set, so each of
//! them first *covers* the other mirrors: it copies whatever their earlier runs may have confirmed.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_host::planted;
use baton_model::LifeId;
use futures::future::try_join_all;

use crate::agreement::Decree;
use crate::protocol::{Report, Request, Voucher};
use crate::seats::{Incarnation, Seats};
use crate::server::service::Service;

/// What the processes that have greeted this run of the server have said.
#[derive(Default)]
pub struct Vouchers {
    lives: BTreeSet<LifeId>,
    /// The newest decree that any of them has seen.
    decree: u64,
    /// The incarnations under which this run has held its seat.
    pub(super) claims: Vec<Incarnation>,
    /// What this mirror can say for the other two, as in [`Report::covered`].
    pub(super) covered: Seats,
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

    /// Copies all that the earlier incarnations of the two `helpers` can have confirmed together.
    /// Each has answered a pass, so this mirror knows their present ones.
    pub(super) async fn cover(self: &Arc<Self>, helpers: &[usize]) {
        let seats = self.clients.lock().seats().clone();
        // From its answer on, no client adds a helper's confirmation to an earlier incarnation's.
        let announce = |&helper: &usize| self.agreement.ask(helper, Request::Claim(seats.clone()));
        if try_join_all(helpers.iter().map(announce)).await.is_ok() {
            self.copy_from(helpers).await;
            self.mirroring.vouchers.lock().covered = seats;
        }
    }

    /// A folder that loses its seat may turn out to be an older one, or be cut back.
    pub(super) fn forget_covers(&self) {
        let vouchers = &mut *self.mirroring.vouchers.lock();
        (vouchers.claims, vouchers.covered) = Default::default();
    }

    /// For how many of the lives that left the mirror that gave `report` holds whatever this folder
    /// may have lost. This run has lost nothing, so one that covers it does so for all.
    pub(super) fn departed_for(&self, report: &Report) -> u32 {
        let covered = self.record.lock().place.seat.map(|seat| report.covered.incarnation(seat));
        let is_covered =
            covered.is_some_and(|it| self.mirroring.vouchers.lock().claims.contains(&it));
        if planted!("mirrors-cover-nobody") {
            return report.departed;
        }
        if is_covered { u32::MAX } else { report.departed }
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
