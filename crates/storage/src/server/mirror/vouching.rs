//! When a restarted mirror may vote without having copied both others.
//!
//! Its disk may have been rolled back, and the absent mirror may have the only other copy of what it
//! lost. But whoever was told of a write knows how far the folder had got, and its greeting would
//! have raised a doubt. So the folder is sound if every member has greeted it, and if all that was
//! confirmed to former members is in every majority that it can be part of. That holds if it is known
//! to be on this mirror, or on both others. If only one is known to have it, this mirror copies it first.
//!
//! After a restart of everything, every earlier member is a former one, and two mirrors may serve
//! before the third has caught up. The loss of one of those two must not stop the set, so each of
//! them first *covers* the other mirrors: it copies whatever their earlier runs may have confirmed.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_host::planted;
use baton_model::LifeId;
use futures::future::try_join_all;

use super::survey::Survey;
use crate::agreement::Decree;
use crate::protocol::{Report, Request, Voucher};
use crate::seats::{Incarnation, MAX_MIRRORS, Seats};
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
    covered: Seats,
    /// A later decree than this shows that a second mirror votes which holds all that is `covered`.
    shared_after: Option<u64>,
    /// [`Service::departed_for`] each seat's last report.
    departed: [u32; MAX_MIRRORS],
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
    pub(super) async fn cover(self: &Arc<Self>, helpers: &[usize], survey: &Survey) {
        let seats = self.clients.lock().seats().clone();
        // From its answer on, no client adds a helper's confirmation to an earlier incarnation's.
        let announce = |&helper: &usize| self.agreement.ask(helper, Request::Claim(seats.clone()));
        if try_join_all(helpers.iter().map(announce)).await.is_ok() {
            self.copy_from(helpers).await;
            // A helper that has voted all along may lag. One that comes to vote has had to catch up.
            let may_lag = |report: &Report| {
                let misses = |&seat: &usize| {
                    report.seat != Some(seat)
                        && report.covered.incarnation(seat) != seats.incarnation(seat)
                };
                report.votes && helpers.iter().any(misses)
            };
            let is_shared = !survey.iter().any(|(_, report)| may_lag(report));
            let newest = self.fence.read().newest().number;
            let vouchers = &mut *self.mirroring.vouchers.lock();
            (vouchers.covered, vouchers.shared_after) = (seats, is_shared.then_some(newest));
        }
    }

    /// [`Report::covered`] and [`Report::is_cover_shared`].
    pub(super) fn covers(&self) -> (Seats, bool) {
        let decided = self.decree().number;
        let vouchers = self.mirroring.vouchers.lock();
        (vouchers.covered.clone(), vouchers.shared_after.is_some_and(|number| decided > number))
    }

    /// A folder that loses its seat may turn out to be an older one, or be cut back.
    pub(super) fn forget_covers(&self) {
        let vouchers = &mut *self.mirroring.vouchers.lock();
        (vouchers.claims, vouchers.departed) = Default::default();
        (vouchers.covered, vouchers.shared_after) = Default::default();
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

    /// The same for the least of the `others`, since an absent one may be back at any moment and make a
    /// majority with this one.
    pub(super) fn departed_for_all(&self, others: &[usize], survey: &Survey) -> u32 {
        let mut heard = [None; MAX_MIRRORS];
        for (_, report) in survey {
            report.seat.inspect(|&seat| heard[seat] = Some(self.departed_for(report)));
        }
        let is_shared = |it: &Report| it.is_cover_shared && self.departed_for(it) == u32::MAX;
        if survey.iter().any(|(_, report)| is_shared(report)) {
            return u32::MAX;
        }
        let of_seat = |&seat: &usize| {
            let last = &mut self.mirroring.vouchers.lock().departed[seat];
            *last = heard[seat].unwrap_or(*last);
            *last
        };
        // A mirror that was given up is rebuilt before it votes again.
        others.iter().filter(|&&seat| !self.is_vacated(seat)).map(of_seat).min().unwrap_or(0)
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
