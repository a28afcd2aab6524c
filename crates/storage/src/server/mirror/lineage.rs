//! Which history a folder belongs to: whether it is older, a copy, or on a branch that was given up.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_host::{planted, random_u64, rare};
use baton_model::LifeId;
use serde::{Deserialize, Serialize};

use super::Place;
use super::seating::Obstacle;
use super::survey::Survey;
use crate::epoch::{CLOCK_LEAD, Epoch};
use crate::history::Witness;
use crate::hold::Positions;
use crate::protocol::Report;
use crate::seats::{MAX_MIRRORS, Seat};
use crate::server::control::Record;
use crate::server::service::Service;

/// How often a mirror that cannot reach another asks whether the others have gone on without it.
const WATCH_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Someone has seen more of this seat than the folder holds. Only a rebuild or the operator
    /// clears this.
    pub is_doubted: bool,
    /// The others went on without writes that this folder holds, so it never rejoins them.
    pub is_forked: bool,
    pub epochs: Vec<Epoch>,
    /// The addresses of the set, as the operator last gave them.
    pub listed: Vec<String>,
    /// The folders that were found at new addresses together, and so became this database.
    pub moved_together: Vec<Witness>,
}

impl Lineage {
    /// Whether a mirror at `address` may be a copy, whose saved seats would lead to the original.
    pub fn is_displaced(&self, place: &Place, address: &String, listed: &[String]) -> bool {
        // A folder that was still joining has the others' addresses, and not yet its own.
        let own = place.own_seat();
        let mut others = place.seats.iter().filter(|seat| seat.address != *address);
        // Amid a growth, the third mirror has no seat yet, and only the saved list has its address.
        let is_growing = own.is_some() && place.seats.len() < MAX_MIRRORS;
        let is_still_listed = |it: &String| it != address && listed.contains(it);
        let is_at_home = own.is_none_or(|own| own.address == *address)
            && (others.any(|seat| listed.contains(&seat.address))
                || is_growing && self.listed.iter().any(is_still_listed));
        place.seats.len() > usize::from(own.is_some())
            && self.listed != listed
            && !is_at_home
            && !planted!("copies-follow-their-saved-seats")
    }

    /// No life up to this one may be served or admitted.
    pub fn last_skipped_life(&self) -> LifeId {
        let lives = self.epochs.iter().map(|epoch| epoch.last_life);
        lives.max().filter(|_| !planted!("epochs-skip-no-lives")).unwrap_or_default()
    }
}

impl Service {
    /// Whether the folder holds, or is getting back, all that `witness` saw.
    pub fn holds_all_of(&self, witness: &Witness) -> bool {
        let is_restored = witness.incarnation < self.record.lock().place.restored_in;
        is_restored || self.has_been(witness)
    }

    /// The same, but if not, it is doubted.
    pub fn check_witness(self: &Arc<Self>, witness: &Witness) -> bool {
        let is_sound = self.holds_all_of(witness);
        if !is_sound {
            self.doubt();
        }
        is_sound
    }

    fn has_been(&self, witness: &Witness) -> bool {
        self.history.contains(witness, self.health.progress())
    }

    pub(super) fn doubt(self: &Arc<Self>) {
        if self.is_whole() {
            rare!("storage-mirror-is-older");
            tracing::warn!("this folder lacks writes that it confirmed, so it is an older copy");
            self.record.lock().lineage.is_doubted = true;
            self.unseat();
        }
    }

    /// Decides, from the listed addresses alone, what a displaced folder is. If one of them holds a
    /// seat of its set, the operator has moved it there. Otherwise the whole set has been moved or
    /// copied, and it takes a new identity, which the original and its nodes refuse.
    pub(super) async fn find_set(self: &Arc<Self>) -> Result<(), Obstacle> {
        let seen = self.link.witnesses();
        let survey = self.ask_around(self.link.seeds.clone(), |_| false).await;
        let ours = self.record.lock().place.database;
        let find = |wanted: &dyn Fn(&Report) -> bool| survey.iter().find(|(_, one)| wanted(one));
        let has_moved_along = |one: &Report| one.moved_together.iter().any(|it| self.has_been(it));
        let goes_first = |(address, report): &(String, Report)| {
            report.database == ours && *address < self.mirroring.address
        };
        let is_kin = |one: &Report| one.database == ours && one.seat.is_some() && !one.is_displaced;
        if find(&is_kin).is_some() {
            // They judge it before it asks at its saved addresses, where another set of this ID may
            // answer first.
            let judges = survey.iter().map(|(_, one)| one).filter(|one| is_kin(one) && one.votes);
            self.find_rivals(&Vec::from_iter(judges), &seen);
            tracing::info!("this mirror has moved");
        } else if let Some((_, first)) = find(&|one| one.database != ours && has_moved_along(one)) {
            self.rename(first.database, first.moved_together.clone());
        } else if let Some((at, _)) = find(&|one| one.database.is_some() && one.database != ours) {
            return Err(Obstacle::OtherDatabase(at.clone()));
        } else if survey.len() + 1 < self.link.seeds.len() || survey.iter().any(goes_first) {
            return Err(Obstacle::Displaced);
        } else {
            let folders = survey.iter().map(|(_, report)| report.witness);
            self.rename(Some(random_u64()), folders.chain([self.witness()]).collect());
        }
        {
            let record = &mut *self.record.lock();
            record.lineage.listed.clone_from(&self.link.seeds);
            record.arriving_at = Some(self.mirroring.address.clone());
            let holders = survey.iter().filter_map(|(_, it)| it.seats.get(record.place.seat?));
            record.moved_from = holders.map(|holder| holder.address.clone()).collect();
            if record.place.own_seat().is_none() {
                // The mirror that it was joining may never have heard of it, and so not been renamed.
                record.place.seats = Default::default();
            }
        }
        self.mirroring.is_displaced.store(false, SeqCst);
        self.save_apart().await;
        Ok(())
    }

    /// Whether it has started at a new address in place of this `holder`, and has yet to claim the seat.
    pub(super) fn is_to_succeed(&self, holder: &Seat) -> bool {
        let Record { arriving_at, moved_from, .. } = &*self.record.lock();
        self.mirroring.is_displaced()
            || arriving_at.as_ref() == Some(&self.mirroring.address)
                && (moved_from.is_empty() || moved_from.contains(&holder.address))
    }

    /// The set may have been stopped just as it took a new identity, and be back at its old addresses.
    /// Only the very folders that were found together are named, and no copy of them from before.
    pub(super) fn finish_renaming(self: &Arc<Self>, survey: &Survey) {
        let own = self.report();
        let named_at = |folders: &[Witness]| {
            let runs = folders.iter().filter(|it| self.history.has_run(it) && self.has_been(it));
            // A growth since then follows an override, which gave the old identities up.
            let mut runs = runs
                .filter(|it| own.origin.as_ref().is_none_or(|origin| !origin.history.has_run(it)));
            runs.next().map(|it| it.run.began_at.control)
        };
        let is_ahead = |report: &&Report| {
            report.database != own.database
                && named_at(&report.moved_together) > named_at(&own.moved_together)
        };
        let may_follow = !own.votes && self.record.lock().place.needs_others();
        if let Some(first) = survey.iter().map(|(_, it)| it).find(is_ahead).filter(|_| may_follow) {
            self.rename(first.database, first.moved_together.clone());
            self.unseat();
            self.clients.lock().disconnect(|_| true);
        }
    }

    fn rename(&self, database: Option<u64>, folders: Vec<Witness>) {
        rare!("storage-set-takes-a-new-identity");
        tracing::warn!("the whole set has new addresses, so it is now a database of its own");
        self.link.known().identify(database, None);
        let record = &mut self.record.lock();
        (record.place.database, record.lineage.moved_together) = (database, folders);
        record.origin = None;
    }

    pub(super) fn log_ends(&self) -> Positions {
        self.logs.extents().into_iter().map(|(life, extent)| (life, extent.end)).collect()
    }

    /// Whether this folder may hold acknowledged writes that `epoch` went on without.
    pub(super) fn is_past(&self, epoch: &Epoch) -> bool {
        !epoch.founders.iter().any(|founder| self.has_been(founder))
            && epoch.reach.is_passed_by(self.decree().number, &self.log_ends())
    }

    /// Joins an epoch, unless this folder is past its beginning. Either way, the seat is given up.
    pub fn enter(self: &Arc<Self>, epoch: &Epoch) {
        let is_past = self.is_past(epoch);
        {
            let record = &mut *self.record.lock();
            let (place, lineage) = (&mut record.place, &mut record.lineage);
            if lineage.is_forked || lineage.epochs.contains(epoch) {
                return;
            } else if is_past {
                rare!("storage-mirror-has-forked");
                tracing::error!("{}", Obstacle::Forked);
                lineage.is_forked = true;
            } else {
                rare!("storage-enters-an-epoch");
                let mirror = &epoch.vacancy.address;
                tracing::warn!(mirror, "the set goes on without what only that mirror had");
                lineage.epochs.push(epoch.clone());
                lineage.is_doubted |= place.seat == Some(epoch.without);
                place.seats.offer(epoch.without, &epoch.vacancy);
                place.claimed = place.claimed.max(epoch.vacancy.incarnation);
                place.restored_in = place.restored_in.max(epoch.vacancy.incarnation);
                record.rebuilt_in = record.rebuilt_in.max(epoch.vacancy.incarnation);
            }
        }
        if !is_past {
            if !self.is_whole() {
                self.link.known().sources = Some(Vec::new());
            }
            self.link.known().epochs ^= epoch.id;
            let mut clock = self.clock.lock();
            let ahead = clock.next() + CLOCK_LEAD;
            clock.raise(ahead);
        }
        self.unseat();
        self.clients.lock().disconnect(|_| true);
    }

    /// Whether a seat was given up and has not been rebuilt, so that it has confirmed nothing since.
    pub(super) fn is_vacated(&self, seat: usize) -> bool {
        let record = self.record.lock();
        let holder = record.place.seats.incarnation(seat);
        let mut epochs = record.lineage.epochs.iter();
        epochs.any(|epoch| (epoch.without, epoch.vacancy.incarnation) == (seat, holder))
    }

    /// Mirrors of different epochs refuse each other's connections, so only a survey brings the news.
    pub(super) async fn watch_for_epochs(self: Arc<Self>) {
        loop {
            baton_host::sleep(WATCH_PERIOD).await;
            if self.others().into_iter().any(|seat| !self.agreement.lanes()[seat].is_connected()) {
                self.introduce_itself(&self.survey().await).await;
            }
        }
    }

    /// A mirror that was down while both others moved has no address at which to ask.
    async fn introduce_itself(&self, survey: &Survey) {
        let (place, own) = (self.record.lock().place.clone(), &self.mirroring.address);
        let Some(seat) = place.seat.filter(|_| self.is_whole()) else { return };
        for (address, report) in survey {
            // If it knows of a later holder, this mirror is the one that has been replaced.
            let is_former = |it: &Seat| it.address != *own && it.incarnation < place.claimed;
            if report.database == place.database && report.seats.get(seat).is_some_and(is_former) {
                // The next survey shows whether it arrived.
                let _ = self.link.introduce(address, seat, own).await;
            }
        }
    }
}
