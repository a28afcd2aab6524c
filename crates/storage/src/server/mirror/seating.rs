//! How a server comes to vote.
//!
//! A server cannot tell by itself whether its folder is the one that it stopped with. So at every
//! start it claims its seat as a new incarnation ([`crate::seats`]), and copies from all of the
//! others before it votes. If one of them cannot help, it votes only once the members have vouched
//! for its folder ([`super::vouching`]), or that mirror has been given up ([`crate::epoch`]).
//!
//! The same steps rebuild an empty folder, move a mirror, and add a seat. A new set is one server
//! that the other two join.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_host::{now, planted, random_u64, rare, until_true};
use futures::future::{Either, join, select, try_join_all};

use super::PERIOD;
use super::survey::Survey;
use crate::epoch::{Epoch, HOLE, UNMET};
use crate::protocol::{Answer, Inheritance, Report, Request};
use crate::seats::{MAX_MIRRORS, Seat, Seats, THIRD_SEAT, quorum};
use crate::server::ServerError;
use crate::server::control::Record;
use crate::server::service::Service;
use crate::{Error, MirrorState};

/// How long the members get to vouch for a folder, before the mirror is said to wait for the third.
const VOUCH_TIME: Duration = Duration::from_secs(1);
const CLAIM_TIME: Duration = Duration::from_secs(5);
const FIRST_RETRY: Duration = Duration::from_millis(5);
/// A new seat is claimed only once a pass takes less than this, because commits wait for the last.
const SHORT_PASS: Duration = Duration::from_millis(500);

/// Why a server cannot take its seat yet.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("this folder is empty or older, so both other mirrors must be running and complete")]
    NeedsAll,
    #[error("no other complete mirror is running")]
    NeedsMajority,
    #[error("another empty mirror goes first")]
    NotNext,
    #[error(
        "the server at {0} holds another database: check --mirrors, or give this mirror an empty folder"
    )]
    OtherDatabase(String),
    #[error(
        "a lone server's folder may be from before a growth, so both other mirrors must be running"
    )]
    NeedsNewcomers,
    #[error("the server at {0} has a copy of this folder: start the new mirrors on empty folders")]
    SameSeat(String),
    #[error(
        "the server at {0} has not begun to grow: start it with the same --mirrors, or see its log"
    )]
    NotGrowing(String),
    #[error("no server of the set holds a database: check the disks, or give --create to make one")]
    NoDatabase,
    #[error("the servers of the set differ in --block-servers or --copies")]
    OtherMap,
    #[error("this folder has new addresses, so it needs a mirror of its set or all three there")]
    Displaced,
    #[error(
        "this folder holds writes that the other mirrors went on without, so it stays out: start \
         this mirror on an empty folder, and keep this one if you want to salvage them"
    )]
    Forked,
    #[error("{HOLE}")]
    Hole,
    #[error("{UNMET}")]
    Unmet,
    #[error("another mirror did not answer")]
    Silence,
    #[error(transparent)]
    Refused(#[from] Error),
}

impl Service {
    /// Takes the seat, and takes it again whenever it had to be given up.
    pub async fn keep_seat(self: Arc<Self>) {
        loop {
            let count = self.mirroring.unseatings.load(SeqCst);
            let unseated =
                until_true(&self.changed, || self.mirroring.unseatings.load(SeqCst) > count);
            // An unseating is looked at first, so that nothing is concluded from what came before it.
            if let Either::Right((_, unseated)) =
                select(pin!(unseated), pin!(self.take_seat())).await
            {
                unseated.await;
            }
            self.step_down();
            self.save_apart().await;
            self.mirroring.is_growing.store(false, SeqCst);
            if self.is_alone() && !self.is_whole() {
                // There is nothing to rebuild it from, and nodes that saw less would accept it.
                return self.health.fail(ServerError::older(&self.decree()));
            }
        }
    }

    pub(super) fn unseat(&self) {
        self.mirroring.unseatings.fetch_add(1, SeqCst);
        self.forget_covers();
        self.step_down();
    }

    fn step_down(&self) {
        self.mirroring.votes.store(false, SeqCst);
        self.mirroring.is_unproven.store(false, SeqCst);
        self.mirroring.is_inconsistent.store(false, SeqCst);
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
        match place.own_seat() {
            Some(holder) if holder.incarnation <= place.claimed => {}
            Some(holder) if holder.address == self.mirroring.address => self.doubt(),
            Some(holder) if self.is_to_succeed(holder) => self.doubt(),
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
        // Once a growth has begun, a new mirror may move like any other.
        let has_begun =
            !self.is_alone() && !self.is_undecided() && !planted!("new-mirrors-cannot-move");
        if !has_begun && !seats.iter().skip(self.link.mirrors()).all(is_listed) {
            let advice = "restart the servers that hold the database with the same --mirrors";
            return Err(Error::Invalid(advice.to_owned()));
        } else if self.record.lock().place.seats.would_add_the_third_again(seats) {
            return Err(Error::Invalid("another mirror has added the third seat".to_owned()));
        }
        if !self.show_unsaved_claim(seats) {
            self.hear_of(seats).await;
        }
        let seats = self.clients.lock().seats().clone();
        let acceptor = self.fence.read().clone();
        let clock = self.clock.lock().next();
        let folders = self.check_ins.records();
        Ok(Answer::Claimed(Box::new(Inheritance { seats, acceptor, clock, folders })))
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
        let survey = self.survey_own_set().await?;
        // An empty folder had no database when it asked.
        self.learn_restarts(survey.iter().map(|(_, report)| report));
        let own = self.report();
        for (address, report) in &survey {
            report.seat.inspect(|&seat| self.link.reached(seat, address));
            self.hear_of(&report.seats).await;
        }
        if self.is_undecided() {
            self.begin_growth(&survey).await?;
        }
        let known_seat = self.record.lock().place.seat;
        let seat = known_seat.map_or_else(|| self.vacant_seat(&survey), Ok);
        // One that waits for its turn copies meanwhile.
        let may_copy = self.choose_sources(seat.as_ref().ok().copied(), &survey).await;
        let seat = seat?;
        for witness in survey.iter().filter_map(|(_, report)| report.witnesses[seat]) {
            self.check_witness(&witness);
        }

        let mut others = self.others();
        others.retain(|&other| other != seat);
        let helpers = helpers_among(&others, &survey);
        let needs_only_the_first =
            self.is_first_holder() && survey.iter().any(|(_, it)| it.seat == Some(0) && it.votes);
        let is_spared = |other: usize| {
            self.is_whole() && self.is_vacated(other) || needs_only_the_first && other != 0
        };
        let has_all = others.iter().all(|&other| helpers.contains(&other) || is_spared(other));
        if (!has_all || helpers.is_empty()) && !self.is_whole() {
            return Err(Obstacle::NeedsAll);
        } else if helpers.len() + 1 < quorum(others.len() + 1) {
            return Err(Obstacle::NeedsMajority);
        } else if !self.is_whole() && self.link.mirrors() == MAX_MIRRORS {
            self.await_voters(seat, &survey).await?;
        }
        if !may_copy {
            return Err(Obstacle::NeedsAll);
        }
        self.claim_while_helped(seat, &others, &helpers).await?;
        // From now on, no restart is noted without this mirror.
        self.link.known().sources = None;
        self.begin_serving().await;
        if !(others.is_empty() || has_all && planted!("mirrors-vote-before-copying")) {
            let copying = async {
                if !has_all {
                    std::future::pending::<()>().await;
                }
                self.catch_up(&helpers, &survey, &own).await;
            };
            let vouching = self.await_vouchers(&others, &survey, has_all);
            let (copying, vouching) = (pin!(copying), pin!(vouching));
            let first = select(copying, vouching).await;
            self.mirroring.is_inconsistent.store(false, SeqCst);
            if let Either::Right((vouched, _)) = first {
                self.mirroring.is_unproven.store(false, SeqCst);
                return vouched;
            }
            tracing::info!("this mirror has caught up");
        }
        {
            let place = &mut self.record.lock().place;
            place.is_whole = true;
            if !others.is_empty() {
                place.restored_in = place.claimed;
            }
        }
        self.save_apart().await;
        Ok(())
    }

    /// Surveys the set, once this folder is known to share its database and its history.
    async fn survey_own_set(self: &Arc<Self>) -> Result<Survey, Obstacle> {
        if self.mirroring.is_displaced() {
            self.find_set().await?;
        }
        let had_database = self.record.lock().place.database.is_some();
        let mut survey = self.survey().await;
        if self.is_undecided() {
            self.recognize_own_set(&survey)?;
        }
        self.adopt_database(&mut survey)?;
        if !had_database {
            self.show_first_decree();
        }
        if self.record.lock().lineage.is_forked {
            return Err(Obstacle::Forked);
        } else if !had_database && survey.iter().any(|(_, report)| !report.epochs.is_empty()) {
            // The next survey enters them.
            return Err(Obstacle::NotNext);
        }
        Ok(survey)
    }

    /// Claims the seat, and gives up if the `helpers` among the `others` change meanwhile.
    async fn claim_while_helped(
        self: &Arc<Self>,
        seat: usize,
        others: &[usize],
        helpers: &[usize],
    ) -> Result<(), Obstacle> {
        let was_vacated: Vec<_> = others.iter().map(|&other| self.is_vacated(other)).collect();
        let claim = async {
            if seat == self.link.mirrors() {
                while baton_host::timeout(SHORT_PASS, self.copy_from(helpers)).await.is_err() {}
                // The other new mirror may have moved meanwhile, and so have come to go first.
                let has_seat = self.record.lock().place.seat.is_some();
                if !has_seat && self.vacant_seat(&self.survey().await)? != seat {
                    return Err(Obstacle::NotNext);
                }
            }
            self.claim(seat, helpers).await
        };
        // A helper that stops now would never answer, and this mirror serves nobody until it has.
        let watch = async {
            while self.survey_again(others, helpers).await.is_some_and(|it| self.has_sources(&it)) {
            }
        };
        match select(pin!(claim), pin!(watch)).await {
            Either::Left((claimed, _)) => claimed?,
            Either::Right(_) => return Err(Obstacle::NotNext),
        }
        let is_refilled = |(&other, was): (&usize, bool)| was && !self.is_vacated(other);
        if others.iter().zip(was_vacated).any(is_refilled) || self.others() != others {
            return Err(Obstacle::NotNext);
        }
        Ok(())
    }

    /// Copies from all the other mirrors. `own` is this one's report at the time of the `survey`.
    async fn catch_up(self: &Arc<Self>, helpers: &[usize], survey: &Survey, own: &Report) {
        // Until an epoch's cut, the logs that a mirror holds back may be all there is.
        let due = (!self.awaits_cut()).then(|| self.due_to_be_copied());
        self.copy_from(helpers).await;
        if helpers.len() > 1 && survey.iter().any(|(_, report)| !report.votes) {
            self.cover(helpers, survey).await;
        }
        if !survey.iter().any(|(_, report)| report.votes) {
            if due.is_some() {
                self.await_consistency(helpers).await;
            }
            let folders = survey.iter().map(|(_, report)| report).chain([own]);
            self.record.lock().restarts.note(&Vec::from_iter(folders));
        }
        if let Some(due) = due {
            self.blocks_copied(due).await;
        }
    }

    /// A rebuilt mirror would prove the others' folders with nothing but their own contents. So if
    /// they are waiting for this seat, its former holder is given up first.
    async fn await_voters(&self, seat: usize, survey: &Survey) -> Result<(), Obstacle> {
        let helpers = survey.iter().filter(|(_, it)| it.is_whole && it.seat != Some(seat));
        let (addresses, reports): (Vec<_>, Vec<_>) =
            helpers.map(|(address, report)| (address.clone(), report)).unzip();
        let skipped = self.last_skipped_life();
        let is_proven = |report: &&Report| report.votes && report.decree.view.last_life >= skipped;
        if reports.iter().all(is_proven) || planted!("mirrors-replace-without-an-epoch") {
            return Ok(());
        } else if reports.iter().any(|report| report.state == MirrorState::Unproven) {
            if Epoch::has_hole(&reports) {
                return Err(Obstacle::Hole);
            } else if Epoch::may_trail_block_servers(&reports) {
                return Err(Obstacle::Unmet);
            }
            let mut epoch = Epoch::new(seat, &reports);
            let is_being_filled = !self.record.lock().place.is_whole;
            // If an older folder is ahead of both others, they have lost writes too.
            if !self.is_past(&epoch) {
                // It may copy more from them before it enters the epoch.
                epoch.founders.extend(is_being_filled.then(|| self.witness()));
                self.link.begin(&epoch, &addresses).await.map_err(|_| Obstacle::Silence)?;
            } else if is_being_filled {
                let handing = self.hand_over(&epoch.reach, &reports);
                baton_host::timeout(CLAIM_TIME, handing).await.map_err(|_| Obstacle::Silence)??;
            }
        }
        Err(Obstacle::NeedsAll)
    }

    /// Waits until this mirror's vote is needed, and the members have vouched for its folder, or it has
    /// caught up with a stuck mirror. Fails once other mirrors can help than in the `first` survey.
    async fn await_vouchers(
        self: &Arc<Self>,
        others: &[usize],
        first: &Survey,
        has_all: bool,
    ) -> Result<(), Obstacle> {
        let (helpers, began) = (helpers_among(others, first), now());
        if self.is_first_holder() {
            while self.survey_again(others, &helpers).await.is_some() {}
            return Err(Obstacle::NotNext);
        } else if !self.is_whole() {
            return std::future::pending().await;
        }
        let departed_in = |survey: &Survey| {
            survey.iter().map(|(_, report)| self.departed_for(report)).max().unwrap_or_default()
        };
        let (departed, is_needed) = (Cell::new(departed_in(first)), Cell::new(!has_all));
        let everywhere = Cell::new(self.departed_for_all(others, first));
        let watch = async {
            while let Some(survey) = self.survey_again(others, &helpers).await {
                departed.set(departed.get().max(departed_in(&survey)));
                everywhere.set(everywhere.get().max(self.departed_for_all(others, &survey)));
                let voters = survey.iter().filter(|(_, it)| it.votes && !it.is_stuck);
                is_needed.set(voters.count() < others.len());
                self.changed.notify_waiters();
                let is_unproven = !has_all && began.elapsed() >= VOUCH_TIME;
                if is_unproven && !self.mirroring.is_unproven.swap(true, SeqCst) {
                    rare!("storage-mirror-waits-for-the-third");
                    tracing::warn!(
                        "waiting for the third mirror, which may have writes that this one lacks: \
                         start it, replace it, or run `baton abandon`"
                    );
                }
            }
        };
        let vouched = async {
            loop {
                let is_vouched_for = || is_needed.get() && self.is_vouched_for(departed.get());
                until_true(&self.changed, is_vouched_for).await;
                if self.is_vouched_for(everywhere.get()) || planted!("mirrors-lean-on-one-helper") {
                    return;
                }
                rare!("storage-mirror-copies-before-it-is-vouched-for");
                let held = departed.get();
                self.copy_from(&helpers).await;
                everywhere.set(everywhere.get().max(held));
            }
        };
        let compared = self.catch_up_with_the_stuck(others, first);
        match select(select(pin!(vouched), pin!(compared)), pin!(watch)).await {
            Either::Left(_) => {
                rare!("storage-mirror-is-vouched-for");
                Ok(())
            }
            Either::Right(_) => Err(Obstacle::NotNext),
        }
    }

    /// A survey a little later, if it finds the same `helpers` among the `others`.
    async fn survey_again(self: &Arc<Self>, others: &[usize], helpers: &[usize]) -> Option<Survey> {
        baton_host::sleep(PERIOD).await;
        let mut survey = self.survey().await;
        self.adopt_database(&mut survey).ok()?;
        (helpers_among(others, &survey) == helpers).then_some(survey)
    }

    /// Announces a new incarnation to `helpers`, and takes on their votes and their clocks.
    pub(super) async fn claim(
        self: &Arc<Self>,
        seat: usize,
        helpers: &[usize],
    ) -> Result<(), Obstacle> {
        let _turn = self.mirroring.claiming.lock().await;
        // A first holder repeats its claim, since a later one would supersede a rival's unnoticed.
        let is_repeated = self.is_first_holder();
        let (mut seats, incarnation) = {
            let Record { place, arriving_at, .. } = &mut *self.record.lock();
            *arriving_at = None;
            if !is_repeated {
                let newest = place.claimed.max(place.seats.incarnation(seat));
                (place.seat, place.claimed) = (Some(seat), newest.successor(random_u64() as u32));
            }
            (place.seats.clone(), place.claimed)
        };
        if seat == THIRD_SEAT && incarnation.is_first() {
            rare!("storage-adds-the-third-seat");
            *self.mirroring.first_claim.lock() = Some(incarnation);
        }
        seats.offer(seat, &Seat { incarnation, address: self.mirroring.address.clone() });
        self.save_apart().await;
        let asked =
            helpers.iter().map(|&other| self.agreement.ask(other, Request::Claim(seats.clone())));
        let answers = baton_host::timeout(CLAIM_TIME, try_join_all(asked)).await;
        for answer in answers.map_err(|_| Obstacle::Silence)?? {
            seats.merge(&self.inherit(answer));
        }
        self.hear_of(&seats).await;
        // The set may have grown meanwhile, or a rival may have claimed the seat.
        if seats.incarnation(seat) != incarnation {
            return Err(Obstacle::NotNext);
        }
        self.mirroring.vouchers.lock().claims.push(incarnation);
        Ok(())
    }

    /// Takes on what another mirror has answered to a claim, and returns its list of seats.
    pub(super) fn inherit(self: &Arc<Self>, answer: Answer) -> Seats {
        let Answer::Claimed(inheritance) = answer else { answer.mismatched() };
        if !planted!("mirrors-forget-votes-and-clock") {
            self.vote(|votes| votes.absorb(&inheritance.acceptor));
            self.clock.lock().raise(inheritance.clock);
        }
        if !planted!("mirrors-forget-check-ins") {
            self.check_ins.inherit(&inheritance.folders);
        }
        inheritance.seats
    }

    /// Starts to take writes, having noted for good if the folder must be rebuilt.
    async fn begin_serving(self: &Arc<Self>) {
        {
            let record = &mut *self.record.lock();
            let place = &mut record.place;
            place.is_whole &= !std::mem::take(&mut record.lineage.is_doubted);
            if !place.is_whole {
                rare!("storage-mirror-rebuilds");
                tracing::info!("copying the database from the other mirrors");
                (place.restored_in, record.rebuilt_in) = (place.claimed, place.claimed);
            }
        }
        self.save_apart().await;
        let is_doubted = self.record.lock().lineage.is_doubted;
        self.clients.lock().set_seated(!is_doubted);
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

    pub(super) async fn copy_from(&self, seats: &[usize]) {
        join(self.mirroring.logs.complete(seats), self.mirroring.blocks.complete(seats)).await;
    }
}

/// Those of the `seats` whose holders have answered, and have complete folders on disks that work.
fn helpers_among(seats: &[usize], survey: &Survey) -> Vec<usize> {
    let helps = |seat: usize, report: &Report| {
        report.seat == Some(seat) && report.is_whole && !report.is_stuck
    };
    let has_helper = |&seat: &usize| survey.iter().any(|(_, report)| helps(seat, report));
    seats.iter().copied().filter(has_helper).collect()
}
