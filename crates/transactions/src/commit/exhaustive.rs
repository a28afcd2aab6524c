//! Every interleaving of the shipped [`Queue`], its quorum and its connections' [`Debts`], for a few scripts.
//!
//! Storage reads ticks in any order, and any answer may come late. Members answer in order. A member may be
//! silent, the view may change, and the life may end. The checks go by the model's own account of what was
//! sent when, and never by the rounds and tickets that they test.
//!
//! It omits rows, other lives' commits, stamps, and the pipeline's threads. The simulator has the first three.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash, Hasher};

use baton_host::Instant;
use baton_model::{HashSet, LifeId, NodeId, Timestamp};
use baton_storage::Spacing;
use baton_storage::ticks::{self, Tally};

use self::Op::*;
use super::debts::{Debts, Event};
use super::queue::{Company, Dependency, Phase, Queue, Round, Step, Ticket, Want};

impl Hash for Phase {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::mem::discriminant(self).hash(state);
        if let Self::Ticked(ticks) = self {
            ticks.highest().hash(state);
        }
    }
}

impl Company for Vec<usize> {
    fn absorb(&mut self, later: Self) {
        self.extend(later);
    }
}

#[derive(Clone, Copy, Hash, PartialEq)]
enum Op {
    /// Requests arrive, perhaps for several exchanges, and a statement starts.
    Arrive,
    /// The next exchange of those starts.
    GoOn,
    Snapshot,
    /// Meets the last commit that has been queued.
    Read,
    /// The same, for a tag that doesn't depend on it.
    BuildOn,
    Wait,
    Certify,
    Commit,
    Reply,
    Tag,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Doing {
    #[default]
    Running,
    InBatch,
    Paying(Round, Dependency),
    Settling(Round, Ticket),
}

#[derive(Clone, Default, Hash)]
struct Client {
    script: &'static [Op],
    doing: Doing,
    debts: Debts,
    /// The number of the first call to storage that may vouch for its reply, and whether one must.
    first_call: usize,
    has_read: bool,
    /// How many of the commits must be durable before a bare tag, and before any other reply.
    shown: usize,
    built_on: usize,
    /// The highest timestamp that storage had issued when it asked for one.
    asked_after: Timestamp,
    certified: Option<Timestamp>,
}

#[derive(Clone, Default, Hash)]
struct Committer {
    client: usize,
    at: Option<Timestamp>,
    /// A bit for each member that has answered a question which was sent after it was queued.
    heard: u8,
    is_certified: bool,
    is_recorded: bool,
    is_called_aborted: bool,
}

#[derive(Clone, Hash)]
struct Tick {
    call: usize,
    round: Round,
    count: u32,
    reading: Option<u64>,
}

#[derive(Clone, Copy, Default, Hash)]
struct Setting {
    peers: u32,
    /// This node is outside the view, unless the next one has it.
    outsider: Option<u32>,
    /// This member answers only for the first commit.
    silent: Option<u32>,
    /// The other members of a view that may come.
    next_view: Option<&'static [u32]>,
    may_end: bool,
    /// No member answers, so only the commits may wait for ever.
    is_cut_off: bool,
    /// How often the time may pass by which batches are spaced.
    pauses: u8,
}

#[derive(Clone, Default, Hash)]
struct World {
    setting: Setting,
    /// Its waiters are clients.
    queue: Queue<Vec<usize>>,
    now: Instant,
    /// What the queue's driver waits until, unless it has been woken.
    asleep: Option<Option<Instant>>,
    has_ended: bool,
    clients: Vec<Client>,
    /// In the order of their queueing.
    commits: Vec<Committer>,
    served: usize,
    durable: usize,
    /// The highest that has been handed out.
    snapshot: Option<Timestamp>,
    /// The ticks that storage has read before one that was sent earlier.
    overtakings: u64,
    peers: Vec<u32>,
    /// Each with its member, and how many commits had been queued when it was sent.
    questions: Vec<(u32, Ticket, usize)>,
    clock: u64,
    calls: usize,
    /// One past the last call that storage has answered.
    answered: usize,
    ticks: Vec<Tick>,
    /// Each with its call, and how many commits it makes durable.
    appends: VecDeque<(usize, usize)>,
    /// The highest floor that the other members could have been told.
    horizon: Timestamp,
}

type Verdict = Result<(), &'static str>;

fn require(holds: bool, property: &'static str) -> Verdict {
    holds.then_some(()).ok_or(property)
}

fn ticks_from(reading: u64, count: u32) -> baton_storage::Ticks {
    let mut tally = Tally::new(count);
    tally.read(0, reading);
    let ticks::Step::Use(ticks) = tally.step(1) else { unreachable!("one mirror is enough") };
    ticks
}

impl World {
    fn new(setting: Setting, scripts: &[&'static [Op]]) -> Self {
        let clients = scripts.iter().map(|&script| Client { script, ..Client::default() });
        let mut world = Self { setting, clients: clients.collect(), clock: 1, ..Self::default() };
        world.adopt(Vec::from_iter(1..=setting.peers));
        world
    }

    fn adopt(&mut self, mut peers: Vec<u32>) {
        self.setting.outsider.take_if(|it| peers.contains(it));
        let outsiders = Vec::from_iter(self.setting.outsider.map(|it| NodeId(it as u16)));
        self.queue.quorum.adopt(peers.iter().copied().map(LifeId).collect(), outsiders);
        peers.extend(self.setting.outsider);
        self.questions.retain(|(to, ..)| peers.contains(to));
        (self.peers, self.asleep) = (peers, None);
    }

    fn call(&mut self) -> usize {
        self.calls += 1;
        self.calls - 1
    }

    fn join(&mut self, index: usize, want: Want) {
        self.queue.join(want).push(index);
        let client = &mut self.clients[index];
        client.asked_after = ticks_from(self.clock - 1, 1).highest().unwrap();
        (client.doing, self.asleep) = (Doing::InBatch, None);
    }

    fn can_run(&self, client: &Client) -> bool {
        match client.doing {
            Doing::Running => !client.script.is_empty(),
            Doing::InBatch => false,
            Doing::Paying(round, _) => round <= self.queue.answered,
            Doing::Settling(_, ticket) => ticket <= self.queue.durable,
        }
    }

    fn run(&mut self, index: usize) -> Verdict {
        let (client, started) = (&mut self.clients[index], self.queue.started);
        match (client.doing, client.script[0]) {
            (Doing::Paying(round, seen), _) => {
                client.doing = Doing::Settling(round, self.queue.last_ticket(seen));
                if self.can_run(&self.clients[index]) { self.run(index) } else { Ok(()) }
            }
            (Doing::Settling(..), op) => {
                let is_vouched = !client.has_read || self.answered > client.first_call;
                require(is_vouched, "rule 17: a later call vouches for a reply")?;
                let shown =
                    if op == Tag { client.shown } else { client.shown.max(client.built_on) };
                require(shown <= self.durable, "rule 18: a reply shows only what is durable")?;
                client.debts.note(Event::Paid);
                client.debts.note(Event::EndOfExchange);
                client.has_read = false;
                self.finish(index)
            }
            (_, op @ (Arrive | GoOn)) => {
                if op == Arrive {
                    client.debts.note(Event::Arrival);
                    client.first_call = self.calls;
                }
                client.debts.note(Event::Statement(started));
                self.finish(index)
            }
            (_, op @ (Read | BuildOn)) => {
                let (before, count) = (client.debts.seen, self.commits.len());
                let seen = match self.commits.last() {
                    Some(&Committer { at: Some(at), is_recorded: true, .. }) => {
                        Dependency { at, ..Dependency::default() }
                    }
                    _ => Dependency { ticket: self.queue.issued, ..Dependency::default() },
                };
                client.debts.note(Event::Data);
                client.debts.note(Event::Saw(seen));
                client.has_read = true;
                if op == BuildOn {
                    client.debts.note(Event::Postpone(before));
                }
                *(if op == BuildOn { &mut client.built_on } else { &mut client.shown }) = count;
                self.finish(index)
            }
            (_, Wait) => {
                client.debts.note(Event::EndOfWait(started));
                (client.first_call, client.has_read) = (self.calls, true);
                self.finish(index)
            }
            (_, op @ (Reply | Tag)) => {
                let (round, seen) = client.debts.due(op == Tag);
                client.doing = Doing::Paying(round, seen);
                if round > started {
                    self.queue.join(Want::Tick);
                    self.asleep = None;
                }
                Ok(())
            }
            (_, op @ (Snapshot | Certify)) => {
                self.join(index, if op == Snapshot { Want::Tick } else { Want::Timestamp });
                Ok(())
            }
            (_, Commit) => {
                let at = client.certified.take();
                let (client, is_certified) = (index, at.is_some());
                self.commits.push(Committer { client, at, is_certified, ..Committer::default() });
                self.join(index, Want::Commit { is_timed: is_certified });
                Ok(())
            }
        }
    }

    fn finish(&mut self, index: usize) -> Verdict {
        let client = &mut self.clients[index];
        (client.doing, client.script) = (Doing::Running, &client.script[1..]);
        Ok(())
    }

    fn drive(&mut self) -> Verdict {
        match self.queue.step(self.now) {
            Step::Tick(round, count) => {
                let call = self.call();
                self.ticks.push(Tick { call, round, count, reading: None });
            }
            Step::Ask(to, ticket) => return self.ask(to.0, ticket),
            Step::Probe(to, ticket) => return self.ask(to.0.into(), ticket),
            Step::Serve(waiters, ticks) => return self.serve(&waiters, ticks),
            Step::Record(last) => return self.record(last),
            Step::Wait(until) => self.asleep = Some(until),
        }
        Ok(())
    }

    /// The driver sends all that are due before it waits, so nothing is gained by pausing here.
    fn ask(&mut self, to: u32, ticket: Ticket) -> Verdict {
        self.questions.push((to, ticket, self.commits.len()));
        self.questions.sort_by_key(|&(to, ..)| to);
        self.drive()
    }

    fn serve(&mut self, waiters: &[usize], mut ticks: baton_storage::Ticks) -> Verdict {
        let with = |op| {
            Vec::from_iter(waiters.iter().copied().filter(|&it| self.clients[it].script[0] == op))
        };
        let [committers, certifiers, readers] = [Commit, Certify, Snapshot].map(with);
        let mut fresh = |client: &Client| {
            let at = ticks.next().ok_or("each waiter gets a timestamp")?;
            require(at > client.asked_after, "rule 20: a tick follows its request").map(|()| at)
        };
        let batch = self.served..self.served + committers.len();
        self.served = batch.end;
        for place in batch {
            let Committer { client, at, .. } = self.commits[place];
            if at.is_none() {
                let at = Some(fresh(&self.clients[client])?);
                let is_in_order = self.commits[..place].iter().all(|earlier| earlier.at < at);
                require(is_in_order, "timestamps rise in the order of the queue")?;
                require(at > self.snapshot, "rule 20: no commit gets in below a snapshot")?;
                self.commits[place].at = at;
            }
        }
        for index in certifiers {
            self.clients[index].certified = Some(fresh(&self.clients[index])?);
            self.finish(index)?;
        }
        let mut shared = None;
        for index in readers {
            let at = shared.map_or_else(|| fresh(&self.clients[index]), Ok)?;
            require(at > self.clients[index].asked_after, "rule 20: a tick follows its request")?;
            require(at >= self.horizon, "the horizon passes no snapshot")?;
            shared = Some(at);
            self.finish(index)?;
        }
        self.snapshot = self.snapshot.max(shared);
        Ok(())
    }

    fn record(&mut self, last: Ticket) -> Verdict {
        let batch = self.commits.iter().take_while(|it| it.is_recorded).count()..last.0 as usize;
        require(batch.end <= self.served, "a commit is served before it is recorded")?;
        for commit in &self.commits[batch.clone()] {
            let answers = self.peers.iter().filter(|&peer| commit.heard & 1 << peer != 0).count();
            require(2 * (answers + 1) > self.peers.len(), "rule 4: half have answered")?;
        }
        let lowest = self.commits[batch.clone()].iter().filter_map(|it| it.at).min();
        if !self.queue.record(last, lowest.ok_or("a record has a commit")?) {
            *self = Self { has_ended: true, asleep: Some(None), ..Self::default() };
            return Ok(());
        }
        self.commits[batch.clone()].iter_mut().for_each(|commit| commit.is_recorded = true);
        let call = self.call();
        self.appends.push_back((call, batch.end));
        Ok(())
    }

    fn advance_tick(&mut self, index: usize) -> Verdict {
        let Tick { call, round, count, reading } = self.ticks[index];
        let Some(reading) = reading else {
            let is_early = self.ticks[..index].iter().any(|it| it.reading.is_none());
            self.overtakings += u64::from(is_early);
            self.ticks[index].reading = Some(self.clock);
            self.clock += u64::from(count);
            return Ok(());
        };
        self.ticks.remove(index);
        self.queue.ticked(round, ticks_from(reading, count));
        (self.answered, self.asleep) = (self.answered.max(call + 1), None);
        Ok(())
    }

    fn answer(&mut self, index: usize) -> Verdict {
        let (from, ticket, queued) = self.questions.remove(index);
        self.queue.quorum.hear(LifeId(from), ticket);
        self.queue.quorum.probed(NodeId(from as u16), ticket, true);
        let waiting = self.commits[..queued].iter_mut().filter(|commit| !commit.is_recorded);
        waiting.for_each(|commit| commit.heard |= 1 << from);
        self.asleep = None;
        Ok(())
    }

    fn flush(&mut self) -> Verdict {
        let (call, durable) = self.appends.pop_front().unwrap();
        self.queue.flushed();
        self.answered = self.answered.max(call + 1);
        for place in std::mem::replace(&mut self.durable, durable)..durable {
            let index = self.commits[place].client;
            if self.clients[index].doing == Doing::InBatch {
                self.clients[index].debts.note(Event::Commit);
                self.finish(index)?;
            }
        }
        Ok(())
    }

    /// The life has ended, which the pipeline may not have noticed yet.
    fn give_up(&mut self, place: usize) -> Verdict {
        let commit = &mut self.commits[place];
        commit.is_called_aborted = self.queue.give_up(Ticket(place as u64 + 1));
        (self.has_ended, self.setting.may_end) = (true, false);
        Ok(())
    }

    fn check(&mut self) -> Verdict {
        let is_undead = |commit: &Committer| commit.is_recorded && commit.is_called_aborted;
        require(!self.commits.iter().any(is_undead), "rule 5: what is called aborted is")?;
        let is_thrifty = self.queue.second_ticks <= self.overtakings;
        require(is_thrifty, "an overtaking costs at most one more tick")?;
        let floor = self.queue.floor();
        self.horizon = self.horizon.max(floor);
        let served = self.commits[self.durable..self.served].iter();
        let mut flushing = served.filter(|it| it.is_recorded || !it.is_certified);
        require(flushing.all(|it| it.at > Some(floor)), "the horizon passes no flush")
    }

    fn successors(&self) -> Result<Vec<Self>, &'static str> {
        let found = RefCell::new(Vec::new());
        let add = |action: &dyn Fn(&mut Self) -> Verdict| {
            let mut next = self.clone();
            action(&mut next).and_then(|()| next.check()).map(|()| found.borrow_mut().push(next))
        };
        for index in (0..self.clients.len()).filter(|&it| self.can_run(&self.clients[it])) {
            add(&|world| world.run(index))?;
        }
        for index in 0..self.ticks.len() {
            add(&|world| world.advance_tick(index))?;
        }
        for (index, &(to, ticket, _)) in self.questions.iter().enumerate() {
            let is_first = self.questions[..index].iter().all(|earlier| earlier.0 != to);
            let is_silent = self.setting.silent == Some(to) && ticket > Ticket(1);
            if is_first && !is_silent && !self.setting.is_cut_off {
                add(&|world| world.answer(index))?;
            }
        }
        if !self.appends.is_empty() {
            add(&Self::flush)?;
        }
        match self.asleep {
            None => add(&Self::drive)?,
            Some(Some(until)) => add(&|world| {
                (world.now, world.asleep) = (world.now.max(until), None);
                Ok(())
            })?,
            Some(None) => {}
        }
        let is_held = |it: &Client| self.setting.is_cut_off && it.script[0] == Commit;
        let is_done =
            self.has_ended || self.clients.iter().all(|it| it.script.is_empty() || is_held(it));
        require(!found.borrow().is_empty() || is_done, "nobody waits for ever")?;

        // The rest need not happen.
        if self.setting.pauses > 0 && !self.ticks.is_empty() {
            add(&|world| {
                world.now += Spacing::LEAST;
                world.setting.pauses -= 1;
                Ok(())
            })?;
        }
        if let Some(peers) = self.setting.next_view {
            add(&|world| {
                world.setting.next_view = None;
                world.adopt(peers.to_vec());
                Ok(())
            })?;
        }
        for place in (self.durable..self.commits.len()).filter(|_| self.setting.may_end) {
            add(&|world| world.give_up(place))?;
        }
        Ok(found.into_inner())
    }
}

/// Counts the states. It runs on the simulator's thread, where a bug can be planted.
fn explore(case: &Case, bug: Option<&str>) -> Result<usize, &'static str> {
    let config = baton_simhost::Config::new(0);
    let (config, &(setting, scripts)) =
        (baton_simhost::Config { planted: bug.map(str::to_owned), ..config }, case);
    let search = async move {
        let hasher = std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::default();
        let (mut seen, mut unvisited) = (HashSet::default(), vec![World::new(setting, scripts)]);
        while let Some(world) = unvisited.pop() {
            if seen.insert(hasher.hash_one(&world)) {
                unvisited.extend(world.successors()?);
            }
        }
        Ok(seen.len())
    };
    baton_simhost::run_with(config, search).output
}

type Case = (Setting, &'static [&'static [Op]]);

const ALONE: Setting = Setting {
    peers: 0,
    outsider: None,
    silent: None,
    next_view: None,
    may_end: false,
    is_cut_off: false,
    pauses: 1,
};
const OF_THREE: Setting = Setting { peers: 2, ..ALONE };
const TWICE: &[Op] = &[Commit, Commit];

const READERS: Case =
    (ALONE, &[&[Commit], &[Snapshot], &[Arrive, Read, Reply, Arrive, Wait, Read, Reply]]);
const TAGS: Case = (ALONE, &[TWICE, &[Arrive, Read, Tag, Arrive, BuildOn, Tag, Arrive, Reply]]);
const EXCHANGES: Case = (
    ALONE,
    &[&[Snapshot], &[Arrive, Commit, Reply, GoOn, Read, Reply, Commit, Reply, Arrive, Read, Reply]],
);
const WAITS: Case = (ALONE, &[&[Snapshot], &[Arrive, Read, Commit, Reply, GoOn, Wait, Reply]]);
const ORDER: Case = (ALONE, &[TWICE, &[Certify, Commit], &[Snapshot, Commit]]);
const QUORUM: Case = (OF_THREE, &[&[Commit], &[Certify, Commit]]);
const SILENCE: Case = (Setting { peers: 4, silent: Some(1), ..ALONE }, &[TWICE]);
const DEATH: Case = (Setting { next_view: Some(&[2, 3]), ..OF_THREE }, &[&[Commit], &[Commit]]);
const GROWTH: Case = (Setting { next_view: Some(&[1, 2, 3, 4]), ..OF_THREE }, &[TWICE]);
const ENDING: Case = (Setting { may_end: true, ..OF_THREE }, &[&[Commit], &[Commit]]);
const JOINER: Case = (
    Setting { peers: 1, outsider: Some(2), silent: Some(1), next_view: Some(&[1, 2]), ..ALONE },
    &[TWICE],
);
const OVERTAKING: Case =
    (Setting { pauses: 3, ..ALONE }, &[&[Commit], &[Snapshot], &[Commit], &[Certify]]);
const CUT_OFF: Case = (
    Setting { is_cut_off: true, ..OF_THREE },
    &[&[Commit], &[Snapshot, Snapshot], &[Arrive, Wait, Reply]],
);

#[test]
fn every_interleaving_keeps_the_rules() {
    let cases = [READERS, TAGS, EXCHANGES, WAITS, ORDER, QUORUM, SILENCE, DEATH, GROWTH, ENDING];
    for case in cases.iter().chain(&[JOINER, OVERTAKING, CUT_OFF]) {
        let states = explore(case, None).unwrap();
        println!("{states} states");
        assert!(states > 100);
    }
}

#[test]
fn each_planted_bug_breaks_its_rule() {
    for (bug, case, property) in [
        ("rule-4-minority-commits", QUORUM, "rule 4"),
        ("rule-4-old-answer-counts", QUORUM, "rule 4"),
        ("rule-4-commits-count-only-members", JOINER, "rule 4"),
        ("rule-4-silence-is-waited-out", SILENCE, "nobody waits"),
        ("rule-5-unknown-commit-called-aborted", ENDING, "rule 5"),
        ("rule-5-commit-is-recorded-after-its-abort", ENDING, "rule 5"),
        ("rule-17-earlier-call-vouches", READERS, "rule 17"),
        ("rule-17-call-before-a-wait-vouches", WAITS, "rule 17"),
        ("rule-17-reply-without-round-trip", READERS, "rule 17"),
        ("rule-17-bare-tag-without-round-trip", TAGS, "rule 17"),
        ("rule-17-commit-vouches-for-a-later-request", EXCHANGES, "rule 17"),
        ("rule-18-reply-before-durable", READERS, "rule 18"),
        ("rule-18-stamp-counts-as-durable", READERS, "rule 18"),
        ("rule-18-postponed-commit-forgotten", TAGS, "rule 18"),
        ("rule-18-horizon-passes-a-flush", ORDER, "the horizon"),
        ("second-tick-is-for-one-batch", OVERTAKING, "an overtaking"),
        ("readers-wait-for-the-quorum", CUT_OFF, "nobody waits"),
    ] {
        let verdict = explore(&case, Some(bug));
        assert!(verdict.is_err_and(|broken| broken.starts_with(property)), "{bug}: {verdict:?}");
    }
}
