//! Asking the other servers about themselves, and finding a database and a seat among them.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use baton_host::random_u64;
use baton_model::WrongLevel;
use baton_wire::WireError;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::seating::Obstacle;
use crate::ConnectError;
use crate::MirrorState;
use crate::agreement::Decree;
use crate::epoch::Epoch;
use crate::protocol::Report;
use crate::seats::MAX_MIRRORS;
use crate::server::control::Record;
use crate::server::service::Service;

/// How long another mirror may take to describe itself.
const SURVEY_TIME: Duration = Duration::from_secs(1);

/// Each other server that answered, with its address.
pub type Survey = Vec<(String, Report)>;

impl Service {
    /// Asks every other address, until each of the other seats has answered, and enters the epochs
    /// that they tell of. It leaves out the servers that may be copies, or of another history.
    pub(super) async fn survey(self: &Arc<Self>) -> Survey {
        let place = self.record.lock().place.clone();
        let held = place.seats.iter().enumerate().filter(|(seat, _)| Some(*seat) != place.seat);
        let mut addresses = self.link.seeds.clone();
        addresses.extend(
            held.filter(|_| place.own_seat().is_some()).map(|(_, seat)| seat.address.clone()),
        );
        addresses.extend(self.mirroring.introduced.lock().iter().flatten().cloned());
        let is_apart = |report: &Report| report.is_displaced || report.state == MirrorState::Forked;
        let is_ours = |report: &Report| {
            place.database.is_some() && report.database == place.database && !is_apart(report)
        };
        let is_complete = |survey: &Survey| {
            let holds = |seat, report: &Report| is_ours(report) && report.seat == Some(seat);
            let has_answered = |seat| survey.iter().any(|(_, report)| holds(seat, report));
            place.seat.is_some()
                && !self.is_undecided()
                && self.others().into_iter().all(has_answered)
        };
        let seen = self.link.witnesses();
        let mut survey = self.ask_around(addresses.clone(), is_complete).await;
        if !self.mirroring.is_displaced() && !baton_host::planted!("mirrors-at-home-miss-a-rename")
        {
            self.finish_renaming(&survey);
        }
        if place.own_seat().is_none() {
            let moved = self.moved_mirrors(&survey, &addresses);
            survey.extend(self.ask_around(moved, |_| false).await);
        }
        let ours = survey.iter().map(|(_, report)| report).filter(|report| is_ours(report));
        let rivals = self.find_rivals(&Vec::from_iter(ours), &seen);
        survey.retain(|(_, it)| !is_ours(it) || it.seat.is_none_or(|seat| !rivals.contains(&seat)));
        let ours = Vec::from_iter(survey.iter().map(|(_, it)| it).filter(|it| is_ours(it)));
        self.learn_restarts(ours.iter().copied());
        ours.iter().flat_map(|report| &report.epochs).for_each(|epoch| self.enter(epoch));
        if rivals.is_empty() && !ours.is_empty() {
            self.unmute().await;
        }
        let epochs = self.link.known().epochs;
        let is_behind =
            |report: &Report| is_ours(report) && Epoch::digest(&report.epochs) != epochs;
        survey.retain(|(_, report)| !is_apart(report) && !is_behind(report));
        survey
    }

    /// A new disk at a mirror's address may have options from before another mirror moved. These are
    /// the addresses of that set which have not been `asked`.
    fn moved_mirrors(&self, survey: &Survey, asked: &[String]) -> Vec<String> {
        let has_our_seat = |report: &&Report| {
            let is_to_come = report.seats.len() == 2 && report.origin.is_some();
            !report.is_displaced
                && (is_to_come
                    || report.seats.iter().any(|it| it.address == self.mirroring.address))
        };
        let sets = survey.iter().map(|(_, report)| report).filter(has_our_seat);
        let addresses =
            sets.flat_map(|report| report.seats.iter().map(|seat| seat.address.clone()));
        addresses.filter(|address| !asked.contains(address)).collect()
    }

    /// Asks those of `addresses` that are not this server's, until all have answered or it `is_complete`.
    pub(super) async fn ask_around(
        &self,
        mut addresses: Vec<String>,
        is_complete: impl Fn(&Survey) -> bool,
    ) -> Survey {
        addresses.sort();
        addresses.dedup();
        addresses.retain(|address| *address != self.mirroring.address);
        let wrong_levels = Cell::new(0);
        let ask = async |address: String| {
            let report = baton_host::timeout(SURVEY_TIME, self.link.survey(&address)).await.ok()?;
            match report {
                Ok(report) => return Some((address, report)),
                Err(error) if error.is_permanent() => {
                    self.link.report(0, &address, Some(&error));
                    if let ConnectError::Wire(WireError::WrongLevel(error)) = error {
                        wrong_levels.update(|count| count + 1);
                        self.stop_if_outvoted(error, wrong_levels.get());
                    }
                }
                Err(_) => {}
            }
            None
        };
        let (mut answers, mut survey) =
            (FuturesUnordered::from_iter(addresses.into_iter().map(ask)), Survey::new());
        while let Some(answer) = answers.next().await {
            survey.extend(answer);
            if is_complete(&survey) {
                break;
            }
        }
        survey
    }

    /// `count` servers have no level in common with this program. A mirror with data must outlast one stray
    /// server at another's address.
    fn stop_if_outvoted(&self, error: WrongLevel, count: usize) {
        let has_missed_a_level = matches!(error, WrongLevel::TooOld { .. }) && count > 1;
        if has_missed_a_level || self.record.lock().place.database.is_none() {
            self.health.fail(error.into());
        }
    }

    /// Gives an empty folder the others' database, or a new one if they are all empty. Leaves in the
    /// survey only the servers that hold this database or none.
    pub(super) fn adopt_database(&self, survey: &mut Survey) -> Result<(), Obstacle> {
        let Record { place, origin, .. } = &mut *self.record.lock();
        let theirs = survey.iter().find(|(_, report)| report.database.is_some());
        if let Some((address, theirs)) = theirs.filter(|_| place.database.is_none()) {
            if theirs.is_alone || theirs.is_undecided {
                // Its ID is about to change.
                return Err(Obstacle::NotGrowing(address.clone()));
            }
            origin.clone_from(&theirs.origin);
        }
        let database = place.database.or(theirs.and_then(|(_, report)| report.database));
        let is_foreign = |(_, report): &(String, Report)| {
            report.database.is_some()
                && (report.database != database || report.block_size != self.blocks.block_size())
        };
        let is_outnumbered = survey.len() > 1 && survey.iter().all(is_foreign);
        match survey.iter().find(|one| is_foreign(one)) {
            Some((address, _)) if place.seat.is_none() || is_outnumbered => {
                return Err(Obstacle::OtherDatabase(address.clone()));
            }
            _ => survey.retain(|one| !is_foreign(one)),
        }
        if database.is_none() {
            let is_asked_for = survey.iter().any(|(_, report)| report.may_create);
            if !is_asked_for && !self.mirroring.may_create {
                return Err(Obstacle::NoDatabase);
            }
            self.check_is_next(survey)?;
            self.decree_first_map(survey)?;
            (place.seat, place.is_whole) = (Some(0), true);
        }
        place.database = Some(database.unwrap_or_else(random_u64));
        self.link.known().identify(place.database, origin.as_ref());
        Ok(())
    }

    /// A new database is spread if any server of its set was told so.
    fn decree_first_map(&self, survey: &Survey) -> Result<(), Obstacle> {
        let mut maps = survey.iter().flat_map(|(_, it)| &it.first_map).chain(&self.first_map);
        let Some(map) = maps.next() else { return Ok(()) };
        if maps.any(|other| other != map) {
            return Err(Obstacle::OtherMap);
        }
        let decree = Decree { number: 1, map: Some(map.clone()), ..Decree::default() };
        self.fence.write().learn(&Arc::new(decree));
        Ok(())
    }

    pub(super) fn show_first_decree(&self) {
        let mut clients = self.clients.lock();
        let decree = self.fence.read().decree.clone();
        if decree.number > clients.decree().number {
            clients.show(decree);
        }
    }

    /// Servers without a seat take theirs in order of address, and only with all of the set in view.
    /// One that has moved since the growth began goes first, since the other can't see it before that.
    fn check_is_next(&self, survey: &Survey) -> Result<(), Obstacle> {
        if survey.len() + 1 < self.link.seeds.len() {
            return Err(Obstacle::NeedsAll);
        }
        let first = survey.iter().find(|(_, report)| report.seat == Some(0));
        let origin = first.and_then(|(_, report)| report.origin.as_ref());
        let rank = |address| (origin.is_some_and(|it| it.mirrors.contains(address)), address);
        let goes_first = survey.iter().any(|(address, report)| {
            report.seat.is_none() && rank(address) < rank(&self.mirroring.address)
        });
        if goes_first { Err(Obstacle::NotNext) } else { Ok(()) }
    }

    /// The first seat that none of the listed servers holds.
    pub(super) fn vacant_seat(&self, survey: &Survey) -> Result<usize, Obstacle> {
        self.check_is_next(survey)?;
        let is_vacant = |&seat: &usize| survey.iter().all(|(_, report)| report.seat != Some(seat));
        let mirrors = self.link.mirrors();
        // A rival may have taken the last one meanwhile.
        (0..=mirrors)
            .take(MAX_MIRRORS)
            .find(is_vacant)
            .filter(|_| mirrors > 0)
            .ok_or(Obstacle::NotNext)
    }
}
