//! Decides which nodes the proxies' sessions should be on, from one [`Report`] of each member. It does no
//! I/O, and no answer depends on it (journal/gathering.md).
//!
//! A proxy spreads the sessions that get no advice evenly. In order of precedence:
//!
//! 1. **Gathering.** If transactions wait much for other nodes, and one node could serve them, all go there.
//!    They are let go before that node is full. Each such change is a trial, and is undone if it serves worse.
//! 2. **Meeting.** Otherwise only those that queue for rows go to one node, which is the one that has the most
//!    contention. So those that share least are the first to be spread.
//! 3. **Relief.** A node that is slower than the others passes some of the rest to the fastest.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_host::Instant;
use baton_model::LifeId;
use serde::{Deserialize, Serialize};

/// How often the planner is given reports, while any session wants advice.
pub(super) const PERIOD: Duration = Duration::from_millis(100);
/// A node comes close if it draws this share of what the best does.
const CLOSE: f32 = 0.5;
/// A crowd has formed on a node that has this share of all contests, and at least this many a second.
const FORMED: f32 = 0.7;
const SMALLEST_CROWD: f32 = 20.0;

/// How many reports make one measurement.
const WINDOW: usize = 4;
/// Fewer transactions a second gain nothing that a client would notice.
const LEAST_RATE: f32 = 100.0;
/// All of them must be resumed if their node dies, so more would lengthen the pause.
const MOST_SESSIONS: u32 = 1024;
/// Sessions are gathered if this share of their waits is for other nodes.
const SHARING: f32 = 0.15;
/// A transaction takes up to so many times less processor time if its blocks are all on its node.
const SAVING: f32 = 4.0;
/// A node's processor is nearly full if its workers are busy for this share of their time.
const NEARLY_BUSY: f32 = 0.85;
/// Its cache is, if it has no spare room and reads this many blocks for each transaction.
const MANY_MISSES: f32 = 0.05;
/// Its link is, if a transaction waits so many times as long for storage as at best, and so many seconds longer.
const CONGESTED: (f32, f32) = (3.0, 0.005);
/// Rates that differ by less than this factor are alike.
const ALIKE: f32 = 1.05;
/// A trial is measured from this long after its sessions have moved, or should have.
const SETTLING: Duration = Duration::from_millis(500);
const LONGEST_MOVE: Duration = Duration::from_secs(3);
/// After a trial the plan rests. Each further one doubles that, unless the plan has lasted for the longest rest.
const SHORTEST_REST: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(320);

/// A node is slow if its transactions are delayed so many times as long as the others' median, and so many
/// seconds longer, for so many reports in a row.
const SLOW: (f32, f32) = (1.3, 0.005);
const SLOW_REPORTS: u32 = 10;
/// A delay is averaged over about this many reports, and needs this many transactions a second.
const DELAY_MEMORY: f32 = 5.0;
const LEAST_RATE_FOR_DELAY: f32 = 20.0;
/// A slow node sheds this share of its sessions in each period, until it has this share of an even part.
const SHED: f32 = 0.02;
const LEAST_PART: f32 = 0.25;
/// For so long afterwards, no proxy evens the nodes out again.
const HOLD: Duration = Duration::from_secs(60);

/// All that release 0.8 reports.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Crowd {
    /// Transactions a second that have met a rival.
    pub contests: f32,
    /// Those that have waited so long that `contests` has forgotten them.
    pub waiting: usize,
    pub cached_blocks: u64,
    /// Its transactions wait longer for its busy workers than for rows and blocks.
    pub is_full: bool,
}

/// What one member has done since its last report. From level 3.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub crowd: Crowd,
    pub sessions: u32,
    /// Those that serve clients, which are none if the node is leaving.
    pub workers: u32,
    pub flow: Flow,
}

/// Each figure is for one second, and each time is in seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Flow {
    pub transactions: f32,
    /// Its workers' time.
    pub work: f32,
    /// Blocks that it has read into a cache with no spare room.
    pub misses: f32,
    /// All that its transactions have waited for, but for their clients.
    pub waits: f32,
    /// Of that: for other nodes' blocks and answers, for ticks and commits, and for anything but locks
    /// and their own long turns.
    pub from_afar: f32,
    pub for_storage: f32,
    pub delays: f32,
}

/// What one member is to tell its sessions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Advice {
    pub gathering: Option<LifeId>,
    /// Where those that queue for rows meet, and whether a crowd has formed there already.
    pub meeting: Option<(LifeId, bool)>,
    /// So many of the others should go there.
    pub relief: Option<(LifeId, u32)>,
    /// The rest should stay where they are.
    pub holds: bool,
}

type Reports = [(LifeId, Report)];

#[derive(Default)]
pub(super) struct Planner {
    members: Vec<LifeId>,
    gathering: Gathering,
    relief: Relief,
}

#[derive(Default)]
struct Gathering {
    host: Option<LifeId>,
    /// The whole cluster's flow and the host's, in the last reports under this plan.
    window: VecDeque<[Flow; 2]>,
    trial: Option<Trial>,
    /// When the last trial ended, and how long the plan rests from then.
    rest: Option<(Instant, Duration)>,
    /// How many sessions there were when spreading them last served no better, unless the host has had room since.
    is_best_though_full: Option<u32>,
    /// The least that a transaction has waited for storage on this host.
    least_for_storage: Option<f32>,
}

struct Trial {
    /// The plan that it would go back to, and what that gave.
    former: (Option<LifeId>, Flow),
    /// Reports count from then on.
    settled: Instant,
    /// Whether the sessions have moved.
    has_moved: bool,
}

#[derive(Default)]
struct Relief {
    /// Each member's delay for a transaction, and for how many reports that has been long.
    delays: BTreeMap<LifeId, (f32, u32)>,
    last_shed: Option<Instant>,
}

impl Crowd {
    fn size(&self) -> f32 {
        self.contests + self.waiting as f32
    }
}

impl Flow {
    fn total(flows: impl Iterator<Item = Self>, factor: f32) -> Self {
        flows.fold(Self::default(), |sum, it| Self {
            transactions: sum.transactions + factor * it.transactions,
            work: sum.work + factor * it.work,
            misses: sum.misses + factor * it.misses,
            waits: sum.waits + factor * it.waits,
            from_afar: sum.from_afar + factor * it.from_afar,
            for_storage: sum.for_storage + factor * it.for_storage,
            delays: sum.delays + factor * it.delays,
        })
    }

    fn each(&self, figure: f32) -> f32 {
        figure / self.transactions.max(1.0)
    }

    /// Clients that send at a fixed rate show a gain only in their waits.
    fn is_better_than(&self, other: &Self) -> bool {
        match self.transactions / other.transactions.max(1.0) {
            ratio if ratio > ALIKE => true,
            ratio if ratio < 1.0 / ALIKE => false,
            _ => self.each(self.waits) < other.each(other.waits),
        }
    }
}

/// While sessions are still spread, chance decides which node draws most. So of those that come close,
/// all choose the oldest.
fn oldest_that_is_close(draws: impl Iterator<Item = (LifeId, f32)> + Clone) -> Option<LifeId> {
    let most = draws.clone().map(|it| it.1).reduce(f32::max)?;
    draws.filter(|it| it.1 >= CLOSE * most).map(|it| it.0).min()
}

/// Whose locks a session has met doesn't count, since sessions that share no row may still share its leaf. A
/// node's cache does, since each leaf that it lacks would be fetched with hot rows locked.
fn meeting(reports: &Reports, own: LifeId) -> Option<(LifeId, bool)> {
    let all = reports.iter().map(|it| it.1.crowd.size()).sum::<f32>();
    let usual = all / reports.len() as f32;
    let open = reports.iter().filter(|(life, it)| *life == own || !it.crowd.is_full);
    let draw = |crowd: Crowd| (crowd.size() + usual) * crowd.cached_blocks as f32;
    let best = oldest_that_is_close(open.clone().map(|(life, it)| (*life, draw(it.crowd))))?;
    let size = open.clone().find(|it| it.0 == best)?.1.crowd.size();
    Some((best, size >= SMALLEST_CROWD.max(FORMED * all)))
}

impl Planner {
    /// Takes one period's reports, and gives each of those members its advice.
    pub fn step(&mut self, now: Instant, reports: &Reports) -> Vec<(LifeId, Advice)> {
        let members = Vec::from_iter(reports.iter().map(|it| it.0));
        if self.members != members {
            // What was measured on other nodes says little.
            let host = self.gathering.host.filter(|it| members.contains(it));
            let gathering = Gathering { host, ..Gathering::default() };
            *self = Self { members, gathering, relief: Relief::default() };
        }
        self.gathering.step(now, reports);
        let gathering = self.gathering.host;
        if gathering.is_some() || self.gathering.trial.is_some() {
            self.relief = Relief::default();
        } else {
            self.relief.observe(reports);
        }
        let advise = |&(life, _): &(LifeId, Report)| {
            let meeting = meeting(reports, life);
            // Its transactions are not like the others'.
            let has_crowd = meeting == Some((life, true));
            let relief = self.relief.shed(reports, life).filter(|_| !has_crowd);
            (life, Advice { gathering, meeting, relief, holds: false })
        };
        let mut advice = Vec::from_iter(reports.iter().map(advise));
        if advice.iter().any(|it| it.1.relief.is_some()) {
            self.relief.last_shed = Some(now);
        }
        let holds = self.relief.last_shed.is_some_and(|at| now < at + HOLD);
        advice.iter_mut().for_each(|it| it.1.holds = holds);
        advice
    }

    /// Call this when reports resume after a gap.
    pub fn forget_flows(&mut self) {
        let Gathering { window, trial, is_best_though_full, .. } = &mut self.gathering;
        (*window, *trial, *is_best_though_full) = Default::default();
    }
}

impl Gathering {
    fn step(&mut self, now: Instant, reports: &Reports) {
        let sessions = reports.iter().map(|it| it.1.sessions).sum::<u32>();
        let report_of = |host| reports.iter().find(|it| Some(it.0) == host).map(|it| it.1);
        let host = report_of(self.host);
        if host.is_some_and(|it| it.workers == 0 || sessions > MOST_SESSIONS) {
            return *self = Self::default();
        }
        let all = Flow::total(reports.iter().map(|it| it.1.flow), 1.0);
        if let Some(trial) = &mut self.trial {
            let share = |it: Report| it.flow.transactions / all.transactions.max(1.0);
            let has_moved = match host {
                Some(host) => share(host) > 0.9,
                None => report_of(trial.former.0).is_none_or(|it| share(it) < 0.6),
            };
            if has_moved && !std::mem::replace(&mut trial.has_moved, true) {
                trial.settled = trial.settled.min(now + SETTLING);
            }
            if now < trial.settled {
                return;
            }
        }
        if all.transactions < LEAST_RATE && self.trial.is_none() && self.host.is_none() {
            return self.window.clear();
        }
        self.window.push_back([all, host.unwrap_or_default().flow]);
        if self.window.len() < WINDOW {
            return;
        }
        let mean =
            |at: usize| Flow::total(self.window.iter().map(|it| it[at]), 1.0 / WINDOW as f32);
        let (all, own) = (mean(0), mean(1));
        self.window.pop_front();
        let is_full = host.is_some_and(|host| self.is_nearly_full(own, host.workers));
        let is_resting = self.rest.is_some_and(|(since, rest)| now < since + rest);
        if let Some(Trial { former: (former, before), .. }) = self.trial.take() {
            // A host with room to spare can only have been sent less.
            let has_room =
                host.is_some() && !is_full && all.each(all.waits) < before.each(before.waits);
            if !has_room && !all.is_better_than(&before) {
                self.host = former;
                self.window.clear();
            }
            let was_full = is_full || host.is_none();
            self.is_best_though_full = (self.host.is_some() && was_full).then_some(sessions);
            let lasting = self.rest.filter(|&(since, rest)| now < since + rest + LONGEST_REST);
            let rest = lasting.map_or(SHORTEST_REST, |it| (2 * it.1).min(LONGEST_REST));
            self.rest = Some((now, rest));
        } else if host.is_some() && !is_full {
            // A load that has fallen so far may come back larger.
            let is_light = host.is_some_and(|it| own.work < CLOSE * it.workers as f32);
            self.is_best_though_full.take_if(|_| is_light);
        } else if host.is_some() {
            let is_known = self.is_best_though_full.is_some_and(|then| 2 * sessions < 3 * then);
            if !(is_resting && is_known) {
                self.try_out(now, None, all);
            }
        } else if !is_resting
            && sessions <= MOST_SESSIONS
            && let Some(host) = Self::choose_host(reports, all)
        {
            self.least_for_storage = None;
            self.try_out(now, Some(host), all);
        }
    }

    fn try_out(&mut self, now: Instant, host: Option<LifeId>, flow: Flow) {
        let former = (std::mem::replace(&mut self.host, host), flow);
        self.trial = Some(Trial { former, settled: now + LONGEST_MOVE, has_moved: false });
        self.window.clear();
    }

    fn is_nearly_full(&mut self, flow: Flow, workers: u32) -> bool {
        if flow.transactions < LEAST_RATE {
            return false;
        }
        let for_storage = flow.each(flow.for_storage);
        let least = self.least_for_storage.map_or(for_storage, |it| it.min(for_storage));
        self.least_for_storage = Some(least);
        flow.work > NEARLY_BUSY * workers as f32
            || flow.each(flow.misses) > MANY_MISSES
            || for_storage > (CONGESTED.0 * least).max(least + CONGESTED.1)
    }

    fn choose_host(reports: &Reports, all: Flow) -> Option<LifeId> {
        let workers = reports.iter().map(|it| it.1.workers).max().filter(|&it| it > 0)?;
        let is_worth_a_try = reports.len() > 1
            && all.from_afar > SHARING * all.waits
            && all.work < SAVING * workers as f32
            && all.each(all.misses) < MANY_MISSES;
        let largest = reports.iter().filter(|it| is_worth_a_try && it.1.workers == workers);
        oldest_that_is_close(largest.map(|(life, it)| (*life, it.crowd.cached_blocks as f32)))
    }
}

impl Relief {
    fn observe(&mut self, reports: &Reports) {
        let is_active = |it: &&(LifeId, Report)| it.1.flow.transactions >= LEAST_RATE_FOR_DELAY;
        for (life, Report { flow, .. }) in reports.iter().filter(is_active) {
            let latest = flow.each(flow.delays);
            let (delay, _) = self.delays.entry(*life).or_insert((latest, 0));
            *delay += (latest - *delay) / DELAY_MEMORY;
        }
        let mut sorted = Vec::from_iter(self.delays.values().map(|it| it.0));
        sorted.sort_by(f32::total_cmp);
        // That of the others, for a node in the slower half.
        let Some(&median) = sorted.get(sorted.len().saturating_sub(1) / 2) else { return };
        for report in reports {
            if let Some((delay, count)) = self.delays.get_mut(&report.0) {
                let is_slow = is_active(&report) && *delay > (SLOW.0 * median).max(median + SLOW.1);
                *count = if is_slow { count.saturating_add(1) } else { 0 };
            }
        }
    }

    fn shed(&self, reports: &Reports, own: LifeId) -> Option<(LifeId, u32)> {
        self.delays.get(&own).filter(|it| it.1 >= SLOW_REPORTS)?;
        let sessions = reports.iter().find(|it| it.0 == own)?.1.sessions as f32;
        let all = reports.iter().map(|it| it.1.sessions).sum::<u32>() as f32;
        let delay = |life: &LifeId| self.delays.get(life).map_or(0.0, |it| it.0);
        let others = reports.iter().filter(|it| it.0 != own && it.1.workers > 0).map(|it| it.0);
        let fastest = others.min_by(|a, b| delay(a).total_cmp(&delay(b)))?;
        (sessions > LEAST_PART * all / reports.len() as f32)
            .then(|| (fastest, (SHED * sessions).ceil() as u32))
    }
}

#[cfg(test)]
mod tests;
