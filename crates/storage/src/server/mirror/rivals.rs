//! A folder from a history that the set has left, by being rolled back as a whole.
//!
//! Within one history, the newer of two folders may have seen more of the older, but never the other
//! way round too. So two folders that each saw what the other lacks are *rivals*. So are two of which
//! one has passed a restart that only the other knows of ([`crate::restarts`]). Merging them by block
//! version would corrupt both, so they take no notice of each other, and one that is outnumbered is
//! forked.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_host::{planted, rare};

use super::seating::Obstacle;
use crate::history::Witnesses;
use crate::protocol::Report;
use crate::restarts::disowns;
use crate::server::service::Service;

/// Whether the folder that gave `report` lacks some of what was `seen` of it earlier, and has not been
/// rebuilt since.
fn lacks(report: &Report, seen: &Witnesses) -> bool {
    report.seat.and_then(|seat| seen[seat]).is_some_and(|seen| {
        seen.incarnation >= report.rebuilt_in
            && !report.history.contains(&seen, report.witness.progress)
    })
}

impl Service {
    /// The seats of the rivals among the `others`. `seen` is from before they gave their reports.
    pub(super) fn find_rivals(
        self: &Arc<Self>,
        others: &[&Report],
        seen: &Witnesses,
    ) -> BTreeSet<usize> {
        let own = self.report();
        let saw_more = |other: &Report| lacks(&own, &other.witnesses);
        let has_parted = |other: &Report| disowns(other, &own) || disowns(&own, other);
        let is_rival = |other: &Report| {
            (has_parted(other) || saw_more(other) && lacks(other, seen))
                && !planted!("mirrors-merge-with-a-rival")
        };
        let seats_where = |chosen: &dyn Fn(&Report) -> bool| {
            let seats = others.iter().filter(|other| chosen(other)).filter_map(|other| other.seat);
            BTreeSet::from_iter(seats)
        };
        // Two folders that this one disowns may simply be old, and this one the only right one.
        let is_outnumbered =
            seats_where(&|it| it.is_whole && (saw_more(it) || disowns(it, &own))).len() > 1;
        let must_yield = |other: &Report| other.votes || other.is_whole && is_outnumbered;
        let serve_without_it = seats_where(&|it| it.votes && lacks(it, seen)).len() > 1
            && !planted!("mirrors-merge-with-a-rival");
        if !own.votes
            && (serve_without_it || others.iter().any(|it| is_rival(it) && must_yield(it)))
        {
            if !std::mem::replace(&mut self.record.lock().lineage.is_forked, true) {
                rare!("storage-mirror-is-of-another-history");
                tracing::error!("{}", Obstacle::Forked);
                self.unseat();
            }
            return seats_where(&|_| true);
        }
        seats_where(&is_rival)
    }

    /// Takes over what mirrors of this history know of its restarts.
    pub(super) fn learn_restarts<'a>(&self, kin: impl Iterator<Item = &'a Report>) {
        let restarts = &mut self.record.lock().restarts;
        kin.for_each(|report| restarts.take_over(&report.restarts));
    }

    /// Lets this folder be copied to and from, unless it is forked. What it copies may take it past the restarts that it
    /// has just learned of, so those are saved first.
    pub(super) async fn unmute(self: &Arc<Self>) {
        if self.link.known().is_muted {
            self.save_apart().await;
            let is_forked = self.record.lock().lineage.is_forked;
            self.link.known().is_muted &= is_forked;
            self.link.seats_changed.notify_waiters();
        }
    }
}
