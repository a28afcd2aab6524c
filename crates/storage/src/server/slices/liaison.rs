//! What a block server knows from the root, and what it waits to hear (rules 1 to 3).
//!
//! One check-in is under way at a time. It is the permit of every write that arrived before it was sent,
//! and the record of every batch that was staged by then.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, planted, rare, until_true};
use baton_model::{BlockId, Level, LifeId, Page, ViewNumber};
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::NotAdmitted;
use super::permits::Permit;
use crate::check_in::{CheckIn, CheckedIn, FolderRecord};
use crate::client::{Fan, Link};
use crate::history::{Progress, Witness, Witnesses};
use crate::map::{Amendment, Map, ServerId};
use crate::protocol::{Answer, Purpose, Request};
use crate::seats::Incarnation;
use crate::server::ServerError;
use crate::server::blocks::{Authority, Basis};
use crate::{Condition, Error, Fingerprint, Frontier};

const PATIENCE: Duration = Duration::from_secs(5);

pub struct Liaison {
    pub link: Arc<Link>,
    state: Mutex<State>,
    /// Wakes the task that checks in.
    pub is_wanted: Notify,
    answered: Notify,
}

#[derive(Default)]
struct State {
    /// How many check-ins have been sent, and how many answered.
    sent: u64,
    answered: u64,
    answered_at: Instant,
    /// It covers every write that has arrived.
    frontier: Frontier,
    grant: Grant,
    /// The newest view that anyone has named. A grant from before it is void.
    newest_view: ViewNumber,
    /// The root has recorded the batches up to this one.
    recorded: u64,
    /// How far the root is known to have recorded this folder, in this run or an earlier one.
    ever_recorded: Progress,
    /// The mirrors' runs as they were before the root was last found to have all of that.
    trusted: Fingerprint,
    /// What has been seen of the mirrors in runs that were trusted.
    seen: Witnesses,
    /// The last batch of the folder's earlier runs.
    found_batch: u64,
    has_lost_a_permit: bool,
    /// The later batches, each with its blocks in order.
    unrecorded: VecDeque<(u64, Vec<BlockId>)>,
    /// That of the last batch.
    basis: Basis,
}

impl State {
    fn see(&mut self, witnesses: Witnesses) {
        for (seen, witness) in self.seen.iter_mut().zip(witnesses) {
            *seen = witness.filter(|it| self.trusted.has(it.run)).or(*seen);
        }
    }

    /// None if the root's record covers all that has been stored under a permit, or still may be.
    fn permit_beyond(&self, recorded: Progress) -> Option<Permit> {
        (self.answered > 0 || self.found_batch > recorded.blocks)
            .then(|| Permit { frontier: self.grant.frontier.clone(), seen: self.seen })
    }
}

/// What the last check-in found.
#[derive(Default)]
struct Grant {
    view: ViewNumber,
    level: Level,
    last_life: LifeId,
    members: Vec<LifeId>,
    /// The lives that a whole majority served.
    serves: Vec<LifeId>,
    /// That majority held this.
    frontier: Frontier,
}

impl Grant {
    fn fences(&self, life: LifeId) -> bool {
        life <= self.last_life && !self.members.contains(&life)
    }
}

impl Liaison {
    pub fn new(link: Arc<Link>) -> Self {
        let (state, is_wanted, answered) = Default::default();
        Self { link, state, is_wanted, answered }
    }

    /// Has new connections show the root what the folder saw of it, so that an older root is found out.
    pub fn resume_from(&self, basis: Basis, recorded: Progress, last_batch: u64) {
        if planted!("slices-trust-an-older-root") {
            return;
        }
        for (mirror, seen) in self.link.known().mirrors.iter_mut().zip(basis.witnesses) {
            mirror.witness = seen;
        }
        let state = &mut *self.state.lock();
        (state.ever_recorded, state.found_batch) = (recorded, last_batch);
        (state.seen, state.grant.frontier) = (basis.witnesses, basis.frontier.clone());
        (state.frontier, state.basis) = (basis.frontier.clone(), basis);
    }

    /// For a folder that begins anew, of which the root has no record.
    pub fn forget_records(&self) {
        let state = &mut *self.state.lock();
        (state.ever_recorded, state.basis.recorded, state.found_batch) = Default::default();
    }

    pub fn basis(&self) -> Basis {
        self.state.lock().basis.clone()
    }

    /// Where this process has reached the root's mirrors.
    pub fn root_addresses(&self) -> Vec<String> {
        self.link.known().mirrors.iter().filter_map(|it| it.reached_at.clone()).collect()
    }

    pub fn level(&self) -> Level {
        self.state.lock().grant.level
    }

    pub fn recorded(&self) -> u64 {
        self.state.lock().recorded
    }

    pub fn ever_recorded(&self) -> Progress {
        self.state.lock().ever_recorded
    }

    /// For three mirrors, of which a majority has been reached.
    pub async fn finds_lost(&self, permit: &Permit) -> bool {
        let is_lost = permit.is_lost(&self.link, || self.root_addresses()).await;
        self.state.lock().has_lost_a_permit |= is_lost;
        is_lost
    }

    pub fn has_lost_a_permit(&self) -> bool {
        self.state.lock().has_lost_a_permit
    }

    /// As the last check-in found it, if any has been answered.
    pub fn last_life(&self) -> LifeId {
        self.state.lock().grant.last_life
    }

    /// How many check-ins have been answered, and when the last was.
    pub fn check_ins(&self) -> (u64, Instant) {
        let state = self.state.lock();
        (state.answered, state.answered_at)
    }

    pub fn map(&self) -> Arc<Map> {
        self.link.chart.layout().expect("a server asks for the map first of all").map.clone()
    }

    /// Waits for the map of this number, or a later one.
    pub async fn map_from(&self, number: u64) -> Arc<Map> {
        self.link.chart.until_number(number).await;
        self.map()
    }

    /// Waits for a check-in that is sent after this call, and finds the root's logs at `frontier`.
    pub async fn fresh_check_in(&self, frontier: &Frontier) {
        let next = {
            let mut state = self.state.lock();
            state.frontier.include(frontier);
            state.sent + 1
        };
        self.is_wanted.notify_one();
        until_true(&self.answered, || self.state.lock().answered >= next).await;
    }

    /// What the last check-in says to a write of this life. A seal may yet be lifted.
    pub fn verdict(&self, life: LifeId) -> Result<(), Error> {
        match &self.state.lock().grant {
            grant if grant.serves.contains(&life) => Ok(()),
            grant if grant.fences(life) => Err(Error::Fenced),
            _ => Err(Error::Behind),
        }
    }

    /// Voids the permits from before this view, including any that is on its way.
    pub fn hear_of(&self, view: ViewNumber) {
        let mut state = self.state.lock();
        state.newest_view = state.newest_view.max(view);
    }

    /// The last batch up to `staged` that has one of these blocks, if the root has yet to record it.
    pub fn unrecorded_with(&self, blocks: &[BlockId], staged: u64) -> Option<u64> {
        let state = self.state.lock();
        let mut batches = state.unrecorded.iter().rev().filter(|(number, _)| *number <= staged);
        let found = batches.find(|(_, its)| blocks.iter().any(|id| its.binary_search(id).is_ok()));
        found.map(|&(number, _)| number)
    }

    pub async fn until_recorded(&self, batch: u64) {
        if self.recorded() < batch && !planted!("slices-confirm-before-the-record") {
            rare!("slices-answer-waits-for-the-record");
            until_true(&self.answered, || self.recorded() >= batch).await;
        }
    }

    /// Takes in a majority's answers to `sent`, and returns their record.
    fn take_in(&self, sent: CheckIn, answers: &[CheckedIn]) -> FolderRecord {
        let record = record_in(answers);
        if record.claimed > sent.incarnation && !planted!("slices-outlive-their-incarnation") {
            return record;
        }
        answers.iter().flat_map(|answer| &answer.map).for_each(|map| self.link.chart.learn(map));
        let newest = answers.iter().max_by_key(|answer| answer.view).expect("a majority answered");
        let CheckedIn { view, level, last_life, members, mut serves, .. } = newest.clone();
        serves.retain(|life| answers.iter().all(|answer| answer.serves.contains(life)));

        let witnesses = self.link.witnesses();
        let state = &mut *self.state.lock();
        state.see(witnesses);
        state.grant = Grant { view, level, last_life, members, serves, frontier: sent.frontier };
        state.newest_view = state.newest_view.max(view);
        if state.frontier.logs.extract_if(.., |(life, _)| state.grant.fences(*life)).count() > 0 {
            // The view stands for the logs of the dead.
            state.frontier.view = state.frontier.view.max(view);
        }
        let reached = sent.reached.map(|reached| reached.progress).unwrap_or_default();
        (state.recorded, state.ever_recorded) =
            (reached.blocks, state.ever_recorded.furthest(reached));
        state.unrecorded.retain(|&(number, _)| number > state.recorded);
        (state.answered, state.answered_at) = (state.sent, baton_host::now());
        self.answered.notify_waiters();
        record
    }
}

impl Authority for Liaison {
    fn serves(&self, life: LifeId) -> bool {
        let State { grant, newest_view, .. } = &*self.state.lock();
        grant.view >= *newest_view && grant.serves.contains(&life)
    }

    fn begin_batch(&self, number: u64, pages: &[Page]) -> Option<Basis> {
        let witnesses = self.link.witnesses();
        let state = &mut *self.state.lock();
        state.unrecorded.push_back((number, pages.iter().map(|page| page.id).collect()));
        state.see(witnesses);
        let (witnesses, frontier) = (state.seen, state.grant.frontier.clone());
        state.basis = Basis { witnesses, frontier, recorded: state.recorded };
        Some(state.basis.clone())
    }
}

/// The connections to the root.
pub struct Root {
    pub liaison: Arc<Liaison>,
    fan: Fan,
}

impl Root {
    pub fn open(liaison: &Arc<Liaison>) -> Self {
        Self { liaison: liaison.clone(), fan: Fan::open(None, &liaison.link, Purpose::CheckIn) }
    }

    async fn unless_left_behind<T>(&self, work: impl Future<Output = T>) -> Result<T, NotAdmitted> {
        let link = &self.liaison.link;
        let left = until_true(&link.roster_changed, || link.known().is_left_behind());
        match select(pin!(work), pin!(left)).await {
            Either::Left((done, _)) => Ok(done),
            Either::Right(_) => Err(NotAdmitted::OlderRoot),
        }
    }

    /// At least as new as any that was decided before this call. None if no majority answers.
    pub async fn newest_map(&self) -> Result<Option<Arc<Map>>, NotAdmitted> {
        let settled = self
            .unless_left_behind(baton_host::timeout(PATIENCE, self.fan.settle_map()))
            .await?
            .ok();
        Ok(settled.transpose().map_err(NotAdmitted::Refused)?.map(|()| self.liaison.map()))
    }

    pub async fn amend(&self, amendment: Amendment) -> Result<(), NotAdmitted> {
        self.fan.amend(amendment).await.map_err(NotAdmitted::Refused)
    }

    /// What a majority has recorded of a server's folder.
    pub async fn record_of(&self, server: ServerId) -> Result<FolderRecord, ServerError> {
        let condition = Condition::starting(self.liaison.link.levels);
        Ok(record_in(&self.ask(self.question(server, condition)).await?))
    }

    /// A check-in that changes nothing.
    fn question(&self, server: ServerId, condition: Condition) -> CheckIn {
        CheckIn {
            server,
            incarnation: Incarnation::default(),
            reached: None,
            trusted: Fingerprint::default(),
            frontier: Frontier::default(),
            map: self.liaison.map().number,
            condition,
        }
    }

    pub async fn check_in(
        &self,
        server: ServerId,
        incarnation: Incarnation,
        reached: Option<Witness>,
        condition: Condition,
    ) -> Result<FolderRecord, ServerError> {
        let liaison = &self.liaison;
        let question = self.question(server, condition);
        loop {
            let trusted = self.trust_mirrors(server).await?;
            let frontier = {
                let mut state = liaison.state.lock();
                state.sent += 1;
                state.frontier.clone()
            };
            let sent = CheckIn { incarnation, reached, trusted, frontier, ..question };
            let answers = self.ask(sent.clone()).await?;
            if answers.iter().all(|answer| answer.counts) {
                return Ok(liaison.take_in(sent, &answers));
            }
            rare!("slices-check-in-meets-a-new-run");
        }
    }

    /// Returns the runs of the mirrors that it has met. If one is new, it first fails if the root has gone
    /// back. Witnesses don't show that, because mirrors that have all restarted take each other's word for
    /// the past.
    async fn trust_mirrors(&self, server: ServerId) -> Result<Fingerprint, ServerError> {
        let Liaison { link, state, .. } = &*self.liaison;
        let met = link.fingerprint();
        if state.lock().trusted != met && !planted!("slices-trust-an-older-root") {
            let record = self.record_of(server).await?;
            // A lone root takes nobody's word, so the witnesses judge it if its records were damaged.
            let is_alone = link.mirrors() == 1;
            let is_excused = record.has_only_a_claim() && is_alone;
            if record.is_short_of(self.liaison.ever_recorded()) && !is_excused {
                // It must not stay, or what it has seen of these mirrors would cast doubt on the right ones.
                return Err(NotAdmitted::OlderRoot.into());
            }
            let permit = state.lock().permit_beyond(record.progress());
            if let Some(permit) = permit.filter(|_| !is_alone)
                && self.liaison.finds_lost(&permit).await
            {
                return Err(NotAdmitted::OlderRoot.into());
            }
            state.lock().trusted = met;
            link.known().trusted = met;
        }
        Ok(met)
    }

    async fn ask(&self, check_in: CheckIn) -> Result<Vec<CheckedIn>, ServerError> {
        let request = Request::CheckIn(Box::new(check_in));
        let round = self
            .unless_left_behind(self.fan.on_majority(request))
            .await?
            .map_err(ServerError::Log)?;
        let answers = round.answers().map(|(_, answer)| {
            let Answer::CheckedIn(answer) = answer else { answer.mismatched() };
            self.liaison.link.levels.require(answer.level, "the cluster")?;
            Ok(CheckedIn::clone(answer))
        });
        answers.collect()
    }
}

fn record_in(answers: &[CheckedIn]) -> FolderRecord {
    let mut record = FolderRecord::default();
    answers.iter().for_each(|answer| record.merge(&answer.record));
    record
}
