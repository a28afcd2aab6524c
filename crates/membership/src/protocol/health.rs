//! Whether this process is sick: alive, but not finishing its work.
//! See `docs/internals/membership.md`.
//!
//! Each process judges itself, from its own vital signs and from what its peers report. A trouble
//! first shows as a *symptom*, which heartbeats carry, and becomes a *sickness* if it lasts. A sick
//! member steps out only if half of the nodes are members with no symptom as grave. So a trouble that
//! most nodes share, such as overload or slow storage, puts nobody out, and nodes that fall sick
//! together have heard of each other before any of them acts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_host::planted;
use baton_model::{NodeId, View};
use baton_wire::Path;

use super::heartbeat::{Condition, Heartbeat};
use super::loss::Loss;
use super::sickness::Sickness;
use super::timing::Timing;

/// The shares of time without running that are a symptom, and a sickness.
const STARVED: [f64; 2] = [1.0 / 3.0, 2.0 / 3.0];
/// The gaps in 128 heartbeats that are a symptom, and a sickness.
const LOSSY: [u8; 2] = [3, 6];
/// Links that carry this many bytes a second lose packets because they are full.
const BUSY_LINKS: f64 = 10e6;
/// A blocked log is this node's own fault once others have made this many appends meanwhile, one
/// after another, each with a tick. Storage has one queue for all logs, and one for all ticks, so a
/// slow disk can't cause that.
const APPENDS_MEANWHILE: u64 = 8;

/// What the watchdog measures. Its times leave out pauses of the whole process.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Vitals {
    pub stuck: Option<StuckWorker>,
    /// For how long requests to storage have had no answer.
    pub storage_stalled_for: Duration,
    /// The recent share of time in which the process was kept from running.
    pub starved_share: f64,
    /// The recent bytes a second that other members have sent.
    pub traffic: f64,
    /// Whether this process has sent a member a message since the last measurement.
    pub has_sent: bool,
}

/// The worker that has been longest in one turn.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StuckWorker {
    pub worker: usize,
    pub time: Duration,
    /// The part of that time in which it neither computed nor waited for a core.
    pub blocked: Duration,
}

/// The results of sending large packets to a few members, and perhaps to storage.
#[derive(Debug)]
pub(crate) struct PathTests {
    pub members: Vec<Path>,
    pub storage_fails: bool,
}

/// The time after a sickness in which a process must show that it is well.
struct Probation {
    reason: Sickness,
    until: Duration,
}

pub(super) struct Health {
    timing: Timing,
    vitals: Vitals,
    loss: Loss,
    /// What the last tests of the paths found, and when they first did.
    path_fault: Option<(Sickness, Duration)>,
    /// When the paths may be tested again. `None` while they are being tested.
    test_paths_at: Option<Duration>,
    /// The count of each peer's test appends, by token, when this life's log stalled.
    appends_before: BTreeMap<u64, u64>,
    /// Until then, connections to storage may still be getting over an outage.
    storage_excused_until: Duration,
    probation: Option<Probation>,
    /// How many lives in a row have ended in sickness.
    relapses: u32,
    condition: Condition,
}

impl Health {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            vitals: Vitals::default(),
            loss: Loss::default(),
            path_fault: None,
            test_paths_at: Some(Duration::ZERO),
            appends_before: BTreeMap::new(),
            storage_excused_until: Duration::ZERO,
            probation: None,
            relapses: 0,
            condition: Condition::default(),
        }
    }

    pub fn condition(&self) -> &Condition {
        &self.condition
    }

    pub fn measure(&mut self, vitals: Vitals) {
        self.vitals = vitals;
    }

    pub fn loss(&mut self) -> &mut Loss {
        &mut self.loss
    }

    pub fn count_test_append(&mut self) {
        self.condition.test_appends += 1;
    }

    pub fn storage_is_back(&mut self, now: Duration) {
        self.storage_excused_until = now + self.timing.storage_reconnection();
    }

    /// Whether the others should be listening. That is not so for a first symptom of starvation,
    /// which all the nodes of a crowded machine may have for good, and which heartbeats make worse.
    pub fn needs_witnesses(&self) -> bool {
        let Condition { symptom, sickness, .. } = self.condition;
        sickness.is_some() || symptom.is_some_and(|it| it != Sickness::Starved)
    }

    /// Whether the paths need testing even though no link is late.
    pub fn doubts_paths(&self) -> bool {
        self.path_fault.is_some() || self.probation.is_some()
    }

    /// Returns false if it is too soon for more tests.
    pub fn begin_path_tests(&mut self, now: Duration) -> bool {
        self.test_paths_at.take_if(|at| *at <= now).is_some()
    }

    pub fn paths_tested(&mut self, now: Duration, tests: &PathTests) {
        self.test_paths_at = Some(now + self.timing.give_up());
        // One bad path says nothing of which end is at fault.
        let bad = tests.members.iter().filter(|&&path| path == Path::LosesLargePackets).count();
        let fault = if bad >= 2 && !tests.members.contains(&Path::Works) {
            Some(Sickness::LosesLargePackets)
        } else {
            tests.storage_fails.then_some(Sickness::BlockedLog)
        };
        let since = self.path_fault.map_or(now, |(_, since)| since);
        self.path_fault = fault.map(|fault| (fault, since));
    }

    /// Brings the condition up to date. `heard` are the processes that are not silent.
    pub fn examine(&mut self, now: Duration, me: NodeId, view: &View, heard: &[&Heartbeat]) {
        self.condition.gaps = self.loss.gaps();
        let (timing, Vitals { stuck, storage_stalled_for, starved_share, .. }) =
            (self.timing, self.vitals);
        // Each finding is a symptom, and says whether it has become a sickness.
        let stuck = stuck.filter(|stuck| stuck.time >= timing.symptom()).map(|stuck| {
            let is_sick = stuck.blocked >= timing.blocked() || stuck.time >= timing.spinning();
            (Sickness::StuckWorker(stuck.worker), is_sick)
        });
        let log = (storage_stalled_for >= timing.symptom())
            .then(|| (Sickness::BlockedLog, storage_stalled_for >= timing.blocked_log()));
        let paths = self.path_fault.map(|(fault, since)| (fault, now - since >= timing.cut()));
        let starved = (starved_share >= STARVED[0])
            .then_some((Sickness::Starved, starved_share >= STARVED[1]));
        let [is_lossy, is_very_lossy] = LOSSY.map(|gaps| self.is_lossy(me, view, heard, gaps));
        let lossy = is_lossy.then_some((Sickness::LosesPackets, is_very_lossy));

        if log.is_none() || now < self.storage_excused_until {
            self.appends_before.clear();
        } else {
            for peer in heard {
                let count = peer.condition.test_appends;
                self.appends_before.entry(peer.opinion.token).or_insert(count);
            }
        }
        let findings = [stuck, paths, log, starved, lossy].into_iter().flatten();
        let gravest = |counts: fn(bool) -> bool| {
            let counted = findings.clone().filter(|&(_, is_sick)| counts(is_sick));
            counted.map(|(trouble, _)| trouble).max_by_key(|trouble| trouble.gravity())
        };
        let (symptom, sickness) = (gravest(|_| true), gravest(|is_sick| is_sick));
        if let Some(probation) = self.probation.as_mut().filter(|_| symptom.is_some()) {
            probation.until = now + timing.probation(self.relapses);
        }
        self.condition.symptom = symptom;
        self.condition.sickness = sickness.or(self.probation.as_ref().map(|it| it.reason));
    }

    /// Whether the paths to most other members, and to two at least, have this many gaps.
    fn is_lossy(&self, me: NodeId, view: &View, heard: &[&Heartbeat], gaps: u8) -> bool {
        let loses = |at: &Condition, from| at.gaps.iter().any(|&(n, k)| n == from && k >= gaps);
        let is_bad = |peer: &&Heartbeat| {
            loses(&self.condition, peer.opinion.node) || loses(&peer.condition, me)
        };
        let bad = members(view, heard).filter(is_bad).count();
        bad >= 2 && 2 * bad > members(view, heard).count() && self.vitals.traffic < BUSY_LINKS
    }

    /// The sickness for which a member should end its life now, if there is one.
    pub fn verdict(&self, me: NodeId, view: &View, heard: &[&Heartbeat]) -> Option<Sickness> {
        let sickness = self.condition.sickness.filter(|_| !planted!("sick-node-stays"))?;
        let bears_witness = |peer: &Heartbeat| {
            let before = self.appends_before.get(&peer.opinion.token);
            sickness != Sickness::BlockedLog
                || before.is_some_and(|n| peer.condition.test_appends >= n + APPENDS_MEANWHILE)
        };
        // Of several that leave together, the least sick has counted only nodes that stay.
        let is_better_off = |peer: &Heartbeat| {
            peer.condition.symptom.is_none_or(|symptom| symptom.gravity() < sickness.gravity())
        };
        let witnesses = members(view, heard).filter(|it| is_better_off(it) && bears_witness(it));
        let can_be_spared = has_half(me, view, heard, witnesses.count());
        (can_be_spared || planted!("sick-node-leaves-too-few")).then_some(sickness)
    }

    /// `sickness` is why the life ended, if it ended for one.
    pub fn life_ended(&mut self, now: Duration, lasted: Duration, sickness: Option<Sickness>) {
        if lasted >= self.timing.cured() {
            self.relapses = 0;
        }
        self.vitals.storage_stalled_for = Duration::ZERO;
        self.probation = sickness.map(|reason| {
            self.relapses += 1;
            Probation { reason, until: now + self.timing.probation(self.relapses) }
        });
    }

    /// Whether a process may ask to join. One that is merely slow may if the others need it.
    pub fn admits(&mut self, now: Duration, me: NodeId, view: &View, heard: &[&Heartbeat]) -> bool {
        let is_well = match &self.probation {
            Some(probation) => now >= probation.until,
            None => self.condition.sickness.is_none(),
        };
        let is_stuck = matches!(self.condition.symptom, Some(Sickness::StuckWorker(_)));
        let is_needed = || !is_stuck && !has_half(me, view, heard, members(view, heard).count());
        let admits = is_well || is_needed();
        if admits && self.probation.take().is_some() {
            (self.condition.sickness, self.path_fault) = (None, None);
        }
        admits
    }
}

pub(super) fn members<'a>(
    view: &'a View,
    heard: &'a [&'a Heartbeat],
) -> impl Iterator<Item = &'a Heartbeat> {
    heard.iter().copied().filter(|peer| peer.is_member_of(view))
}

/// Nodes that are already out count among the whole, or members could leave one by one until a
/// single one was left.
fn has_half(me: NodeId, view: &View, heard: &[&Heartbeat], count: usize) -> bool {
    let running = heard.iter().map(|peer| peer.opinion.node).chain([me]);
    let nodes: BTreeSet<_> = view.members.iter().map(|member| member.node).chain(running).collect();
    2 * count >= nodes.len()
}
