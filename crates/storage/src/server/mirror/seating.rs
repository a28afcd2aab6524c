//! How a server comes to vote.
//!
//! A server cannot tell by itself whether its folder is the one that it stopped with. So at every
//! start it claims its seat as a new incarnation ([`crate::seats`]), and copies from all of the
//! others before it votes. Only if one of them cannot help does it trust its folder, and then only if
//! nobody has seen more of its seat than the folder holds.
//!
//! The same steps rebuild an empty folder, move a mirror, and add a seat. A new set is one server
//! that the other two join.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_host::{planted, random_u64, rare, until_true};
use futures::StreamExt;
use futures::future::{Either, join, select, try_join_all};
use futures::stream::FuturesUnordered;

use super::PERIOD;
use crate::Error;
use crate::history::Witness;
use crate::protocol::{Answer, Inheritance, Report, Request};
use crate::seats::{Seat, Seats, quorum};
use crate::server::ServerError;
use crate::server::service::Service;

/// How long another mirror may take to describe itself.
const SURVEY_TIME: Duration = Duration::from_secs(1);
const CLAIM_TIME: Duration = Duration::from_secs(5);
const FIRST_RETRY: Duration = Duration::from_millis(5);
/// A new seat is claimed only once a pass takes less than this, because commits wait for the last.
const SHORT_PASS: Duration = Duration::from_millis(500);

/// Each other server that answered, with its address.
type Survey = Vec<(String, Report)>;

/// Why a server cannot take its seat yet.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("this folder is empty or older, so both other mirrors must be running and complete")]
    NeedsAll,
    #[error("no other complete mirror is running")]
    NeedsMajority,
    #[error("another empty mirror goes first")]
    NotNext,
    #[error("the server at {0} holds another database")]
    OtherDatabase(String),
    #[error("another mirror did not answer")]
    Silence,
    #[error(transparent)]
    Refused(#[from] Error),
}

impl Service {
    /// Takes the seat, and takes it again whenever the folder proves to be an older copy.
    pub async fn keep_seat(self: Arc<Self>) {
        loop {
            let was_doubted = self.mirroring.is_doubted.load(SeqCst);
            let doubted = || until_true(&self.changed, || self.mirroring.is_doubted.load(SeqCst));
            if was_doubted {
                self.take_seat().await;
                doubted().await;
            } else if let Either::Left((_, doubted)) =
                select(pin!(self.take_seat()), pin!(doubted())).await
            {
                doubted.await;
            }
            self.step_down();
        }
    }

    /// Whether the folder holds, or is getting back, all that `witness` saw. If not, the server
    /// rebuilds it, unless there is nothing to rebuild it from.
    pub fn check_witness(&self, witness: &Witness) -> bool {
        let is_restored = witness.incarnation < self.record.lock().place.restored_in;
        let is_sound = is_restored || self.history.contains(witness, self.health.progress());
        if !is_sound && self.link.mirrors() > 1 {
            self.doubt();
        }
        is_sound
    }

    fn doubt(&self) {
        if self.is_whole() {
            rare!("storage-mirror-is-older");
            tracing::warn!("this folder lacks writes that it confirmed, so it will be rebuilt");
            self.mirroring.is_doubted.store(true, SeqCst);
            self.step_down();
        }
    }

    fn step_down(&self) {
        self.mirroring.votes.store(false, SeqCst);
        self.clients.lock().set_seated(false);
        self.changed.notify_waiters();
    }

    /// Merges another mirror's list of seats, and saves it. Clients are told before this returns.
    pub async fn hear_of(self: &Arc<Self>, seats: &Seats) {
        let place = {
            let place = &mut self.record.lock().place;
            place.seats.merge(seats);
            place.clone()
        };
        match place.seat.and_then(|seat| place.seats.get(seat)) {
            Some(holder) if holder.incarnation <= place.claimed => {}
            Some(holder) if holder.address == self.mirroring.address => self.doubt(),
            Some(holder) => {
                self.step_down();
                self.health.fail(ServerError::Replaced(holder.address.clone()));
                return std::future::pending().await;
            }
            None => {}
        }
        if *self.clients.lock().seats() != place.seats {
            self.save_apart().await;
        }
    }

    /// Answers another mirror's claim.
    pub async fn bequeath(self: &Arc<Self>, seats: &Seats) -> Result<Answer, Error> {
        let is_listed = |seat: &Seat| self.link.seeds.contains(&seat.address);
        if !seats.iter().skip(self.link.mirrors()).all(is_listed) {
            let advice = "restart the servers that hold the database with the same --mirrors";
            return Err(Error::Invalid(advice.to_owned()));
        }
        self.hear_of(seats).await;
        let seats = self.clients.lock().seats().clone();
        let acceptor = self.fence.read().clone();
        let clock = self.clock.lock().next();
        Ok(Answer::Claimed(Box::new(Inheritance { seats, acceptor, clock })))
    }

    async fn take_seat(self: &Arc<Self>) {
        let (mut retry, mut told) = (FIRST_RETRY, None);
        while let Err(obstacle) = self.try_to_take_seat().await.and_then(|()| self.begin_voting()) {
            if retry == PERIOD && told.as_ref() != Some(&obstacle) {
                tracing::warn!(%obstacle, "waiting to join the mirror set");
                told = Some(obstacle);
            }
            baton_host::sleep(retry).await;
            retry = PERIOD.min(retry * 2);
        }
    }

    async fn try_to_take_seat(self: &Arc<Self>) -> Result<(), Obstacle> {
        let mut survey = self.survey().await;
        self.adopt_database(&mut survey)?;
        for (address, report) in &survey {
            report.seat.inspect(|&seat| self.link.reached(seat, address));
            self.hear_of(&report.seats).await;
        }
        let known_seat = self.record.lock().place.seat;
        let seat = match known_seat {
            Some(seat) => seat,
            None => self.vacant_seat(&survey)?,
        };
        for witness in survey.iter().filter_map(|(_, report)| report.witnesses[seat]) {
            self.check_witness(&witness);
        }

        let mut helpers = self.others();
        helpers.retain(|&other| other != seat);
        let others = helpers.len();
        let helps = |other: &usize, report: &Report| report.seat == Some(*other) && report.is_whole;
        helpers.retain(|other| survey.iter().any(|(_, report)| helps(other, report)));
        let has_all = helpers.len() == others;
        if !has_all && !self.is_whole() {
            return Err(Obstacle::NeedsAll);
        } else if helpers.len() + 1 < quorum(others + 1) {
            return Err(Obstacle::NeedsMajority);
        }
        if seat == self.link.mirrors() {
            while baton_host::timeout(SHORT_PASS, self.copy_from(&helpers)).await.is_err() {}
        }
        self.claim(seat, &helpers).await?;
        self.begin_serving().await;
        if has_all && others > 0 && !planted!("mirrors-vote-before-copying") {
            let stuck = self.until_others_cannot_help(others);
            if let Either::Right(_) = select(pin!(self.copy_from(&helpers)), pin!(stuck)).await {
                return Ok(());
            }
            tracing::info!("this mirror has caught up");
        } else if !has_all {
            rare!("storage-mirror-trusts-its-folder");
            return Ok(());
        }
        {
            let place = &mut self.record.lock().place;
            place.is_whole = true;
            if others > 0 {
                place.restored_in = place.claimed;
            }
        }
        self.save_apart().await;
        Ok(())
    }

    /// Asks every other address, until each of the other seats has answered.
    async fn survey(&self) -> Survey {
        let place = self.record.lock().place.clone();
        let held = place.seats.iter().enumerate().filter(|(seat, _)| Some(*seat) != place.seat);
        let mut addresses = self.link.seeds.clone();
        addresses
            .extend(held.filter(|_| place.seat.is_some()).map(|(_, seat)| seat.address.clone()));
        addresses.sort();
        addresses.dedup();
        addresses.retain(|address| *address != self.mirroring.address);
        let ask = async |address: String| {
            let report = baton_host::timeout(SURVEY_TIME, self.link.survey(&address)).await.ok()?;
            match report {
                Ok(report) => return Some((address, report)),
                Err(error) if error.is_permanent() => self.link.report(0, &address, Some(&error)),
                Err(_) => {}
            }
            None
        };
        let (mut answers, mut survey) =
            (FuturesUnordered::from_iter(addresses.into_iter().map(ask)), Survey::new());
        let has_answered =
            |survey: &Survey, seat| survey.iter().any(|(_, one)| one.seat == Some(seat));
        while let Some(answer) = answers.next().await {
            survey.extend(answer);
            if place.seat.is_some()
                && self.others().into_iter().all(|seat| has_answered(&survey, seat))
            {
                break;
            }
        }
        survey
    }

    /// Gives an empty folder the others' database, or a new one if they are all empty. Leaves in the
    /// survey only the servers that hold this database or none.
    fn adopt_database(&self, survey: &mut Survey) -> Result<(), Obstacle> {
        let place = &mut self.record.lock().place;
        let theirs = survey.iter().find(|(_, report)| report.database.is_some());
        let database = place.database.or(theirs.and_then(|(_, report)| report.database));
        let is_foreign = |(_, report): &(String, Report)| {
            report.database.is_some()
                && (report.database != database || report.block_size != self.blocks.block_size())
        };
        match survey.iter().find(|one| is_foreign(one)) {
            Some((address, _)) if place.seat.is_none() => {
                return Err(Obstacle::OtherDatabase(address.clone()));
            }
            _ => survey.retain(|one| !is_foreign(one)),
        }
        if database.is_none() {
            self.check_is_next(survey)?;
            (place.seat, place.is_whole) = (Some(0), true);
        }
        self.link.known().database = *place.database.insert(database.unwrap_or_else(random_u64));
        Ok(())
    }

    /// Servers without a seat take theirs in order of address, and only with all of the set in view.
    fn check_is_next(&self, survey: &Survey) -> Result<(), Obstacle> {
        if survey.len() + 1 < self.link.seeds.len() {
            return Err(Obstacle::NeedsAll);
        }
        let goes_first = |(address, report): &(String, Report)| {
            report.seat.is_none() && *address < self.mirroring.address
        };
        if survey.iter().any(goes_first) { Err(Obstacle::NotNext) } else { Ok(()) }
    }

    /// The first seat that none of the listed servers holds.
    fn vacant_seat(&self, survey: &Survey) -> Result<usize, Obstacle> {
        self.check_is_next(survey)?;
        let is_vacant = |&seat: &usize| survey.iter().all(|(_, report)| report.seat != Some(seat));
        let mirrors = self.link.mirrors();
        (0..=mirrors).find(is_vacant).filter(|_| mirrors > 0).ok_or(Obstacle::NotNext)
    }

    /// Announces a new incarnation to `helpers`, and takes on their votes and their clocks.
    pub(super) async fn claim(
        self: &Arc<Self>,
        seat: usize,
        helpers: &[usize],
    ) -> Result<(), Obstacle> {
        let _turn = self.mirroring.claiming.lock().await;
        let (mut seats, incarnation) = {
            let place = &mut self.record.lock().place;
            let newest = place.claimed.max(place.seats.incarnation(seat));
            (place.seat, place.claimed) = (Some(seat), newest.successor(random_u64() as u32));
            (place.seats.clone(), place.claimed)
        };
        seats.offer(seat, &Seat { incarnation, address: self.mirroring.address.clone() });
        self.save_apart().await;
        let asked =
            helpers.iter().map(|&other| self.agreement.ask(other, Request::Claim(seats.clone())));
        let answers = baton_host::timeout(CLAIM_TIME, try_join_all(asked)).await;
        for answer in answers.map_err(|_| Obstacle::Silence)?? {
            let Answer::Claimed(inheritance) = answer else { answer.mismatched() };
            seats.merge(&inheritance.seats);
            if !planted!("mirrors-forget-votes-and-clock") {
                self.vote(|votes| votes.absorb(&inheritance.acceptor));
                self.clock.lock().raise(inheritance.clock);
            }
        }
        self.hear_of(&seats).await;
        // The set may have grown meanwhile, or a rival may have claimed the seat.
        let is_settled = seats.incarnation(seat) == incarnation;
        if is_settled { Ok(()) } else { Err(Obstacle::NotNext) }
    }

    /// Starts to take writes, having noted for good if the folder must be rebuilt.
    async fn begin_serving(self: &Arc<Self>) {
        {
            let place = &mut self.record.lock().place;
            place.is_whole &= !self.mirroring.is_doubted.swap(false, SeqCst);
            if !place.is_whole {
                rare!("storage-mirror-rebuilds");
                tracing::info!("copying the database from the other mirrors");
                place.restored_in = place.claimed;
            }
        }
        self.save_apart().await;
        self.clients.lock().set_seated(true);
        self.changed.notify_waiters();
    }

    fn begin_voting(&self) -> Result<(), Obstacle> {
        // A doubt on another thread either sees the vote and ends it, or is seen here.
        self.mirroring.votes.store(true, SeqCst);
        if !self.is_whole() {
            self.step_down();
            return Err(Obstacle::NeedsAll);
        }
        self.changed.notify_waiters();
        Ok(())
    }

    async fn copy_from(&self, seats: &[usize]) {
        join(self.mirroring.logs.complete(seats), self.mirroring.blocks.complete(seats)).await;
    }

    /// Waits until this mirror's vote is needed, if its folder can be trusted.
    async fn until_others_cannot_help(&self, others: usize) {
        loop {
            baton_host::sleep(PERIOD).await;
            if self.is_whole() {
                let survey = self.survey().await;
                if survey.iter().filter(|(_, report)| report.votes).count() < others {
                    return;
                }
            }
        }
    }
}
