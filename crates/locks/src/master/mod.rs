//! The master of a bucket: it knows who holds each lock, and runs one job per block at a time.
//!
//! A block with no entry is current in storage. A block whose entry has no living holder is an
//! *orphan*: its current version must be rebuilt from past images and dead logs (see `orphans`).

mod directory;
mod inheritance;
mod orphans;

use std::collections::VecDeque;

use baton_host::{planted, rare};
use baton_model::{BlockId, BlockMap, LifeId, Version, ViewNumber};

use self::directory::Directory;
use self::inheritance::Offer;
use self::orphans::DeadLogs;
use crate::effect::{Context, Effect, Event};
use crate::message::{Grant, Mode, Need, Order, Report, ToHolder, ToMaster};
use crate::roster::Members;
use crate::{Roster, Seniority, Ticket};

const BLOCKERS_IN_A_ROW: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Master {
    stage: Stage,
    directory: Directory,
    work: BlockMap<Work>,
    dead: DeadLogs,
    offer: Option<Box<Offer>>,
    is_tabulated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// These members have yet to report, and no job runs (rule 11).
    Rebuilding(Members),
    /// Blocks with a living holder are served. Any other may be in a dead log (rule 14).
    Unscanned,
    Complete,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Work {
    /// The job in front is the one that `step` belongs to.
    jobs: VecDeque<Job>,
    step: Step,
    /// How many requests of blockers have been served since any other.
    blockers_served: u8,
    /// How many that are [`Seniority::FIRST`] have been served since a plain blocker's.
    firsts_served: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Job {
    Serve(LifeId, Need, Seniority),
    /// Get this version, or a later one, into storage.
    Store(Version),
}

impl Job {
    fn seniority(&self) -> Option<Seniority> {
        match *self {
            Self::Serve(.., seniority) => Some(seniority),
            Self::Store(_) => None,
        }
    }
}

impl Work {
    fn oldest(&self) -> Option<Seniority> {
        self.jobs.iter().filter_map(Job::seniority).min()
    }

    /// Blockers don't grow older, so a stream of them must leave some turns to the rest, and a
    /// stream of the first among them to the other blockers.
    fn share_turns(&mut self, served: Job) {
        let is_plain_blocker = |job: &Job| job.seniority() == Some(Seniority::BLOCKER);
        let is_blocker = |job: &Job| job.seniority().is_some_and(|it| it <= Seniority::BLOCKER);
        let count = |so_far: u8| (so_far + 1).min(BLOCKERS_IN_A_ROW);
        (self.blockers_served, self.firsts_served) = match served.seniority() {
            Some(Seniority::FIRST) => (count(self.blockers_served), count(self.firsts_served)),
            Some(Seniority::BLOCKER) => (count(self.blockers_served), 0),
            _ => (0, self.firsts_served),
        };
        let due = |served, is_owed: &dyn Fn(&Job) -> bool| {
            (served == BLOCKERS_IN_A_ROW).then(|| self.jobs.iter().position(is_owed)).flatten()
        };
        let next = due(self.blockers_served, &|job| !is_blocker(job))
            .or_else(|| due(self.firsts_served, &is_plain_blocker));
        if let Some(next) = next {
            self.jobs.make_contiguous()[..=next].rotate_right(1);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Step {
    #[default]
    Idle,
    /// These sharers have been told to drop their locks. That ends before anything is shipped, so
    /// a transfer has only two parties, and the death of one leaves just one to ask.
    Dropping(Vec<LifeId>),
    Shipping {
        from: LifeId,
        to: LifeId,
    },
    Surveying {
        party: LifeId,
        view: ViewNumber,
    },
    FetchingImage,
    Replaying,
}

impl Master {
    pub(crate) fn new(cx: &Context) -> Self {
        Self {
            stage: Stage::Rebuilding(cx.roster.survivors_since(cx.assignment.epoch)),
            directory: Directory::default(),
            work: BlockMap::default(),
            dead: DeadLogs::new(&cx.roster.view),
            offer: None,
            is_tabulated: false,
        }
    }

    pub(crate) fn locks(&self) -> usize {
        self.directory.len()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.directory.bytes()
    }

    pub(crate) fn is_rebuilding(&self) -> bool {
        matches!(self.stage, Stage::Rebuilding(_))
    }

    /// Returns how many locks the rebuild has brought, if this is the first call since.
    pub(crate) fn tabulate(&mut self, cx: &Context) -> usize {
        self.directory.tabulate(&cx.roster);
        if std::mem::replace(&mut self.is_tabulated, true) { 0 } else { self.locks() }
    }

    pub(crate) fn report(&mut self, cx: &mut Context, from: LifeId, report: Report) {
        let Stage::Rebuilding(awaited) = &mut self.stage else { return };
        rare!("recovery: a new master receives a report");
        *awaited &= !cx.roster.bit(from);
        if planted!("rule-11-serve-before-all-report") {
            *awaited = 0;
        }
        self.directory.learn(&cx.roster, from, report);
        self.resume(cx);
    }

    /// Adopts a view that leaves this bucket here. Only blocks with a job are visited (rule 13).
    pub(crate) fn adopt(&mut self, cx: &mut Context) {
        self.dead.adopt(&cx.roster.view);
        self.restart_offer(cx);
        let (roster, view) = (cx.roster.clone(), cx.view());
        if let Stage::Rebuilding(awaited) = &mut self.stage {
            *awaited &= roster.survivors_since(cx.assignment.epoch);
        }
        for (&block, work) in self.work.iter_mut() {
            match &mut work.step {
                Step::Idle => {}
                Step::Dropping(sharers) => {
                    sharers.retain(|&sharer| roster.has(sharer));
                    if sharers.is_empty() {
                        rare!("the last sharer dies before it drops its lock");
                        work.step = Step::Idle;
                    }
                }
                &mut Step::Shipping { from, to } => match (roster.has(from), roster.has(to)) {
                    (true, true) => {}
                    (false, false) => work.step = Step::Idle,
                    _ if planted!("rule-12-no-survey") => work.step = Step::Idle,
                    (from_lives, _) => {
                        rare!("a party dies during a transfer");
                        let party = if from_lives { from } else { to };
                        cx.tell(party, block, ToHolder::Survey(view));
                        cx.emit(Effect::Event(Event::LockRepaired));
                        work.step = Step::Surveying { party, view };
                    }
                },
                Step::Surveying { party, .. } if roster.has(*party) => {}
                Step::Surveying { .. } | Step::FetchingImage | Step::Replaying => {
                    rare!("a new view restarts the recovery of a block");
                    work.step = Step::Idle;
                }
            }
        }
        self.resume(cx);
    }

    /// Moves to the next stage if it can, and starts every job that is now able to run.
    fn resume(&mut self, cx: &mut Context) {
        if self.stage == Stage::Rebuilding(0) {
            self.stage = Stage::Unscanned;
        }
        if self.stage == Stage::Unscanned {
            self.complete_directory();
        }
        self.vet_offer(cx);
        for block in self.work.sorted_blocks() {
            self.advance(cx, block);
        }
    }

    pub(crate) fn receive(&mut self, cx: &mut Context, from: LifeId, block: BlockId, m: ToMaster) {
        let step = self.work.get(&block).map(|work| &work.step);
        match m {
            ToMaster::Request(need, seniority, reader) => {
                if let Some(reader) = reader.filter(|_| step.is_some()) {
                    self.pass_on_peek(cx, from, block, reader);
                }
                self.enqueue(block, Job::Serve(from, need, Seniority(u64::MAX)));
                self.hurry(cx, block, from, seniority);
                self.let_holder_pass_looks(cx, block, from);
            }
            ToMaster::Hurry(seniority) => self.hurry(cx, block, from, seniority),
            ToMaster::Peek(reader) => return self.pass_on_peek(cx, from, block, reader),
            ToMaster::Hint => {
                return match self.other_holder(cx, from, block) {
                    Some(holder) => cx.tell(holder, block, ToHolder::ShowTo(from)),
                    None => cx.tell(from, block, ToHolder::Hint(None)),
                };
            }
            ToMaster::Store(version) => {
                self.directory.note_image(block, from, Some(version));
                self.enqueue(block, Job::Store(version));
            }
            ToMaster::Stored(version) => self.stored(cx, block, version, Some(from)),
            ToMaster::Release => self.release(cx, from, block),
            ToMaster::Dropped { image } => {
                self.directory.remove_holder(&cx.roster, block, from);
                self.directory.note_image(block, from, image);
                let step = self.step(block);
                let Step::Dropping(sharers) = step else { panic!("block {block}: unasked drop") };
                sharers.retain(|&sharer| sharer != from);
                if sharers.is_empty() {
                    *step = Step::Idle;
                }
            }
            ToMaster::Done { mode, image } => {
                rare!("transfer: the master hears that it is done");
                match step {
                    Some(&Step::Shipping { from: source, to }) if to == from => {
                        self.directory.note_image(block, source, image);
                    }
                    Some(&Step::Surveying { party, .. }) if party == from => {
                        rare!("a handoff arrives before its sender dies");
                    }
                    _ => panic!("block {block}: life {from} confirms a handoff during {step:?}"),
                }
                if let Some(mode) = mode {
                    self.directory.grant(&cx.roster, block, from, mode);
                }
                self.finish_job(block);
            }
            ToMaster::Surveyed { view, mode, image } => {
                if step == Some(&Step::Surveying { party: from, view }) {
                    if mode.is_none() {
                        self.directory.remove_holder(&cx.roster, block, from);
                    }
                    self.directory.note_image(block, from, image);
                    *self.step(block) = Step::Idle;
                }
            }
            ToMaster::Image { view, page } => {
                if view == cx.view() {
                    self.replay(cx, block, page);
                }
            }
        }
        self.advance(cx, block);
    }

    fn other_holder(&mut self, cx: &Context, asker: LifeId, block: BlockId) -> Option<LifeId> {
        let holders = self.directory.holders(&cx.roster, block)?;
        source_among(&cx.roster, holders & !cx.roster.bit(asker), block)
    }

    fn pass_on_peek(&mut self, cx: &mut Context, asker: LifeId, block: BlockId, reader: Ticket) {
        if let Some(holder) = self.other_holder(cx, asker, block) {
            cx.tell(holder, block, ToHolder::Peek(asker, reader));
        }
    }

    fn release(&mut self, cx: &mut Context, from: LifeId, block: BlockId) {
        let idle = self.work.get(&block).is_none_or(|work| work.step == Step::Idle);
        let holders = self.directory.holders(&cx.roster, block);
        if idle && holders == Some(cx.roster.bit(from)) {
            self.stored_in_full(cx, block);
            self.directory.remove(&cx.roster, block);
        } else {
            self.directory.remove_holder(&cx.roster, block, from);
        }
    }

    fn enqueue(&mut self, block: BlockId, job: Job) {
        self.work.entry(block).or_default().jobs.push_back(job);
    }

    /// Gives a request its seniority, and moves it ahead of younger ones, but for the job in front.
    /// The holder is told, or it might keep the block from that job for a user who waits for this one.
    fn hurry(&mut self, cx: &mut Context, block: BlockId, requester: LifeId, seniority: Seniority) {
        let Some(work) = self.work.get_mut(&block) else { return };
        let is_oldest = work.oldest().is_some_and(|oldest| seniority < oldest);
        let is_its = |job: &Job| matches!(*job, Job::Serve(life, ..) if life == requester);
        let Some(at) = work.jobs.iter().rposition(is_its) else { return };
        let jobs = work.jobs.make_contiguous();
        if let Job::Serve(.., known) = &mut jobs[at] {
            *known = seniority;
        }
        if let Some(place) = (1..at).find(|&place| jobs[place].seniority() > Some(seniority)) {
            jobs[place..=at].rotate_right(1);
        }
        if let Step::Shipping { from, .. } = work.step
            && is_oldest
            && !planted!("rule-10-holder-not-told-of-an-older-request")
        {
            cx.tell(from, block, ToHolder::Hurry(seniority));
        }
    }

    /// A node that is filling a block, and has had to share it, gets it back ahead of those who only
    /// look, since they have had glimpses. It can't pass again until one of them has been served.
    fn let_holder_pass_looks(&mut self, cx: &Context, block: BlockId, requester: LifeId) {
        let jobs = &mut self.work.get_mut(&block).expect("the block has a job").jobs;
        let is_its = |job: &Job| matches!(*job, Job::Serve(life, Need::Lock(Mode::Exclusive), _) if life == requester);
        if let Some(at @ 2..) = jobs.iter().rposition(is_its)
            && self.directory.holders(&cx.roster, block).unwrap_or(0) & cx.roster.bit(requester)
                != 0
        {
            let ahead = &mut jobs.make_contiguous()[1..=at];
            let looks = ahead
                .iter()
                .rev()
                .skip(1)
                .take_while(|it| matches!(it, Job::Serve(_, Need::Look, _)));
            let place = at - 1 - looks.count();
            ahead[place..].rotate_right(1);
        }
    }

    fn step(&mut self, block: BlockId) -> &mut Step {
        &mut self.work.get_mut(&block).expect("the block has a job").step
    }

    fn finish_job(&mut self, block: BlockId) -> Job {
        let work = self.work.get_mut(&block).expect("the block has a job");
        work.step = Step::Idle;
        let job = work.jobs.pop_front().expect("the block has a job");
        work.share_turns(job);
        job
    }

    /// Runs the block's jobs until one has to wait.
    fn advance(&mut self, cx: &mut Context, block: BlockId) {
        while !self.is_rebuilding()
            && !self.is_reserved(block)
            && let Some(Work { jobs, step: Step::Idle, .. }) = self.work.get(&block)
        {
            let Some(&job) = jobs.front() else {
                self.work.remove(&block);
                return;
            };
            if matches!(job, Job::Serve(requester, ..) if !cx.roster.has(requester)) {
                self.finish_job(block);
                continue;
            }
            match self.directory.holders(&cx.roster, block) {
                None if self.stage == Stage::Complete => self.serve_from_storage(cx, block),
                None if planted!("rule-14-trust-storage-before-pass-one") => {
                    self.serve_from_storage(cx, block);
                }
                None | Some(0) => {
                    if !self.recover(cx, block) {
                        return;
                    }
                }
                Some(holders) => self.serve_from_holders(cx, block, job, holders),
            }
        }
    }

    fn serve_from_storage(&mut self, cx: &mut Context, block: BlockId) {
        match self.finish_job(block) {
            Job::Store(_) => self.stored_in_full(cx, block),
            Job::Serve(to, need, _) => {
                self.grant(cx, block, to, Grant { mode: need.mode(), cargo: None })
            }
        }
    }

    fn grant(&mut self, cx: &mut Context, block: BlockId, to: LifeId, grant: Grant) {
        self.directory.grant(&cx.roster, block, to, grant.mode);
        cx.tell(to, block, ToHolder::Grant(grant));
    }

    fn serve_from_holders(&mut self, cx: &mut Context, block: BlockId, job: Job, holders: Members) {
        let roster = cx.roster.clone();
        let holds = |life| holders & roster.bit(life) != 0;
        let source = source_among(&roster, holders, block).expect("a living holder");
        let (to, need) = match job {
            Job::Serve(to, need, _) => (to, need),
            Job::Store(version) => {
                self.finish_job(block);
                return cx.tell(source, block, ToHolder::Write(version));
            }
        };
        let source = if holds(to) { to } else { source };
        let oldest = self.work[&block].oldest().expect("this job is a request");
        let others = holders & !roster.bit(source);
        if need.mode() == Mode::Exclusive && others != 0 {
            let sharers: Vec<_> = roster.lives(others).collect();
            for &sharer in &sharers {
                cx.tell(sharer, block, ToHolder::Order(Order::Drop, oldest));
            }
            *self.step(block) = Step::Dropping(sharers);
        } else if source == to {
            self.finish_job(block);
            self.grant(cx, block, to, Grant { mode: need.mode(), cargo: None });
        } else {
            rare!("transfer: the master sends the order");
            cx.tell(source, block, ToHolder::Order(Order::Ship { to, need }, oldest));
            *self.step(block) = Step::Shipping { from: source, to };
        }
    }

    /// Storage holds `version` or a later one. Tells those with a dirty copy, but not `origin`.
    pub(crate) fn stored(
        &mut self,
        cx: &mut Context,
        block: BlockId,
        version: Version,
        origin: Option<LifeId>,
    ) {
        let roster = cx.roster.clone();
        let mut listeners = self.directory.holders(&roster, block).unwrap_or(0);
        listeners |= self.directory.free_images(&roster, block, version);
        listeners &= !origin.map_or(0, |life| roster.bit(life));
        for life in roster.lives(listeners) {
            cx.tell(life, block, ToHolder::Stored(version));
        }
        self.dead.stored(cx, block, version);
    }

    /// Storage holds the current version, whichever that is.
    fn stored_in_full(&mut self, cx: &mut Context, block: BlockId) {
        self.stored(cx, block, self.newest_unstored(cx, block).unwrap_or_default(), None);
    }

    /// The newest version in a past image or a dead log, that storage is not known to hold.
    fn newest_unstored(&self, cx: &Context, block: BlockId) -> Option<Version> {
        let image = self.directory.newest_image(&cx.roster, block).map(|(_, version)| version);
        image.max(self.dead.history(block).map(|history| history.last_version()))
    }
}

/// The holder that is to send a block. The master's own copy saves a message. Otherwise the block picks one,
/// or the oldest member would send all the blocks that are widely shared.
fn source_among(roster: &Roster, holders: Members, block: BlockId) -> Option<LifeId> {
    if holders & roster.bit(roster.me) != 0 {
        return Some(roster.me);
    }
    let count = roster.lives(holders).count();
    roster.lives(holders).nth((block.0 as usize).checked_rem(count)?)
}
