//! Decides whether all sessions should be on one node, the *host*.
//!
//! Neither way is always better: clients that never pause fill any node, and a full node may still beat three
//! that trade blocks. So each change is a *trial*, and is undone if it serves worse. A trial costs the clients
//! some of a second's work, so the next waits until the load has changed, or the longer the more this one cost.
//! One that is unlikely to win waits until the load has lasted, and so has a warm cluster to beat.

use std::collections::VecDeque;
use std::time::Duration;

use baton_host::{Instant, rare};
use baton_model::LifeId;

use super::{Flow, LEAST_WAITING, Report, Reports, oldest_that_is_close};

/// How many reports make one measurement.
const WINDOW: usize = 3;
/// A node hosts no more sessions than this, in all and for each of its workers. All of them must move there
/// through its one link, and must be resumed if it dies.
const MOST_SESSIONS: (u32, u32) = (1024, 128);
/// Nor is there a host among more members, whose blocks would all have to pass through that link too.
const MOST_MEMBERS: usize = 6;
/// Gathering is worth a trial if this share of all waits is for other nodes.
const SHARING: f32 = 0.15;
/// But not if the rest of the work would fill so many nodes, or if so many blocks are read from storage for
/// each that passes between nodes. The host's link would have to carry all of those.
const TOO_MUCH_WORK: f32 = 2.0;
const TOO_MANY_MISSES: f32 = 0.5;

/// Nor if so many exchanges can't leave their nodes, for each transaction.
const TOO_ANCHORED: f32 = 0.5;
/// Spread work takes about twice the processor time, and more if it trades blocks. So a host is a long shot if
/// that fills so many nodes.
const LONG_SHOT: (f32, f32) = (2.0, 2.25);
/// So is spreading, unless the host has this many transactions waiting for each that it works on.
const OVERLOADED: f32 = 4.0;
/// A spread load is bound by its hot rows if this share of its waits is for locks.
const CONTENDED: f32 = 0.1;
/// It is bound by its blocks if each transaction takes so many from other nodes. Those are mostly written ones, which
/// a warm cluster trades as much as a cold one.
const TRADING: f32 = 2.0;
/// Divided work still shares much if this share of its other waits is for blocks and answers. That is
/// measured this long after it was divided, when most posts have ended.
const STILL_SHARING: f32 = 0.25;
const DIVIDING: Duration = Duration::from_secs(1);
/// A load has lasted after this long without a lull.
const LASTED: Duration = Duration::from_secs(10);
/// It is still beginning while its work, its rate or its sessions grow by this factor within one measurement.
const GROWING: f32 = 1.2;

/// A node's processor is full if its workers are busy for this share of their time. Less says little, since a
/// fuller node batches more.
const BUSY: f32 = 0.92;
/// If it is overloaded, this is enough, since errands also fill the worker that reads its links.
const NEARLY_BUSY: f32 = 0.8;
/// Its cache is, if it has no spare room and reads this many blocks for each transaction.
const MISSES: f32 = 0.05;
/// Its link is if it says so, or if a transaction waits so many times as long for storage as at best, and so many seconds longer.
const CONGESTED: (f32, f32) = (3.0, 0.008);
/// A reason to doubt a verdict counts once it has lasted for so many reports, so that a stall starts no trial.
const LASTING: u32 = 7;

/// A trial is measured from this long after it began, and the time for which the proxies move each session.
const SETTLING: Duration = Duration::from_millis(200);
const A_MOVE: Duration = Duration::from_millis(2);
/// It goes on for up to this long while its rate rises by this factor in each measurement, as caches fill.
const LONGEST_TRIAL: Duration = Duration::from_secs(5);
const RISING: f32 = 1.08;
/// Nodes that have stood by take this long to fetch their blocks, in which only a hopeless trial ends.
const WARMING: Duration = Duration::from_millis(1200);
/// A host's death delays more clients, so it must serve so many times as much as all nodes do. Or else it
/// must serve as much with shorter waits, and with its workers at most this busy.
const WORTH_THE_PAUSE: f32 = 1.12;
const AT_EASE: f32 = 0.7;
/// A trial that makes less than this share of the rate ends at once.
const HOPELESS: f32 = 0.5;
/// A verdict stands for at least this long, in which its load is measured.
const CALM: Duration = Duration::from_secs(2);
/// Otherwise it stands for this long, times the square of the winner's lead, and twice as long each time in a row.
const SHORTEST_REST: Duration = Duration::from_secs(15);
const LONGEST_REST: Duration = Duration::from_secs(900);
/// The load has changed if its rate has by the first factor, or a transaction's work or waits by the second.
const CHANGED: (f32, f32) = (2.5, 1.5);
/// No trial follows a change of members for this long, while the backlog drains.
const RECOVERY: Duration = Duration::from_secs(8);
/// Or for this long, if a host has served so many times less than all nodes, or is lost and may have failed of its load.
const COLLAPSE: f32 = 3.0;
const AFTER_A_COLLAPSE: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Gathering {
    members: usize,
    host: Option<LifeId>,
    /// The proxies keep connections ready for it, and turn to it unasked when the host is lost. A host that is on
    /// trial or congested has none, or a load that gets one node evicted would go on to each in turn.
    successor: Option<LifeId>,
    /// The whole cluster's flow, the host's, and the number of sessions, in the last reports.
    window: VecDeque<([Flow; 2], u32)>,
    trial: Option<Trial>,
    verdict: Option<Verdict>,
    no_trial_until: Instant,
    /// For how many reports there has been a reason for a trial.
    doubts: u32,
    /// The least that a transaction has waited for storage, on this host or just before.
    least_for_storage: Option<f32>,
    /// Since when most writing has had territories.
    divisible_since: Option<Instant>,
    /// When the load was last too light to be worth any moves, or else when it was first measured.
    lull: Option<Instant>,
}

struct Trial {
    /// The host that it would go back to, and what that gave.
    former: Option<LifeId>,
    before: Flow,
    measured_from: Instant,
    best: Option<Flow>,
    /// The load had lasted, so `before` is what that way really gives.
    is_fair: bool,
}

struct Verdict {
    at: Instant,
    /// How many trials in a row have been undone, for one load.
    failures: u32,
    is_fair: bool,
    winner: Flow,
    loser: Flow,
}

impl Flow {
    fn lead_over(&self, other: &Self) -> f32 {
        self.transactions / other.transactions.max(1.0)
    }

    fn waits_less_than(&self, other: &Self) -> bool {
        self.each(self.waits) < other.each(other.waits)
    }

    fn trades_blocks(&self) -> bool {
        self.each(self.received) >= TRADING
    }

    fn is_far_from_storage(&self, least: f32) -> bool {
        self.each(self.for_storage) > (CONGESTED.0 * least).max(least + CONGESTED.1)
    }
}

impl Verdict {
    fn end(&self) -> Instant {
        let most = if self.is_fair || self.failures > 0 { 8.0 } else { 1.0 };
        let lead = self.winner.lead_over(&self.loser).clamp(1.0, most);
        let rest =
            SHORTEST_REST.mul_f32(lead * lead) * (1 << self.failures.saturating_sub(1).min(6));
        self.at + rest.min(LONGEST_REST)
    }

    /// Whether it was a host's win over a cold cluster, and neither hot rows nor traded blocks account for that.
    /// The backlog that the loser has left overloads a rightful winner too, and a trial would add to it.
    fn is_doubtful(&self) -> bool {
        let Self { loser, .. } = self;
        let is_explained = loser.for_rows >= CONTENDED * loser.waits || loser.trades_blocks();
        !self.is_fair && self.failures == 0 && !is_explained
    }

    fn holds_for(&self, now: Instant, flow: &Flow) -> bool {
        let Self { winner, loser, .. } = self;
        let is_near = |one: f32, other: f32, by: f32| one.max(other) <= by * one.min(other);
        let longest_wait = winner.each(winner.waits).max(loser.each(loser.waits));
        // What a trial had to beat may have been a load's first moments, before its queues had formed.
        let was_wrong = self.failures > 0 && loser.lead_over(winner) > WORTH_THE_PAUSE * RISING;
        now < self.end()
            && !was_wrong
            && is_near(flow.transactions, winner.transactions, CHANGED.0)
            && is_near(flow.each(flow.work), winner.each(winner.work), CHANGED.1)
            && flow.each(flow.waits) <= CHANGED.1 * longest_wait
    }
}

fn report_of(reports: &Reports, life: Option<LifeId>) -> Option<Report> {
    reports.iter().find(|it| Some(it.0) == life && it.1.workers > 0).map(|it| it.1)
}

/// One of the largest nodes, that is not far from storage and has much in its cache. The oldest is preferred,
/// since it also hands out sequences' values.
fn best_host(reports: &Reports, but: Option<LifeId>) -> Option<LifeId> {
    let others = reports.iter().filter(|it| Some(it.0) != but && it.1.workers > 0);
    let active = others.clone().map(|it| it.1.flow).filter(|it| it.transactions > 0.0);
    let least = active.map(|it| it.each(it.for_storage)).reduce(f32::min).unwrap_or_default();
    let near = others.filter(|it| !it.1.flow.is_far_from_storage(least));
    let workers = near.clone().map(|it| it.1.workers).max()?;
    let largest = near.filter(|it| it.1.workers == workers);
    oldest_that_is_close(largest.map(|(life, it)| (*life, it.crowd.cached_blocks as f32)))
}

impl Gathering {
    pub fn new(hosts: Vec<LifeId>) -> Self {
        Self { host: hosts.first().copied(), successor: hosts.get(1).copied(), ..Self::default() }
    }

    /// What was measured on other nodes says little.
    fn note_new_members(&mut self, now: Instant) {
        let (host, successor) = (self.host, self.successor);
        let no_trial_until = self.no_trial_until.max(now + RECOVERY);
        // A trial that is cut short proves nothing.
        let host = host.filter(|_| self.trial.is_none());
        let verdict = self.verdict.take().filter(|_| host.is_none() && self.host.is_none());
        let divisible_since = self.divisible_since;
        *self =
            Self { host, successor, verdict, no_trial_until, divisible_since, ..Self::default() };
    }

    /// What all nodes gave before they had territories says nothing of what they can give now.
    fn note_territories(&mut self, now: Instant, is_divisible: bool) {
        if !is_divisible {
            self.divisible_since = None;
        } else if self.divisible_since.is_none() {
            self.divisible_since = Some(now);
            self.verdict = None;
            if self.trial.take_if(|it| it.former.is_none()).is_some() {
                self.host = None;
            }
        }
    }

    pub fn is_recovering(&self, now: Instant) -> bool {
        now < self.no_trial_until
    }

    /// Returns the host and its successor, or nobody. The count of `members` includes those with no report here.
    pub fn step(
        &mut self,
        now: Instant,
        reports: &Reports,
        members: usize,
        has_new_members: bool,
    ) -> Vec<LifeId> {
        if self.host.is_some() && report_of(reports, self.host).is_none() {
            self.host = self.successor.take().filter(|&it| report_of(reports, Some(it)).is_some());
            if self.host.is_none() {
                self.no_trial_until = now + AFTER_A_COLLAPSE;
            }
            self.note_new_members(now);
        } else if has_new_members {
            self.note_new_members(now);
        }
        self.members = members;
        self.note_territories(now, reports.iter().any(|it| it.1.is_divisible));
        let sessions = reports.iter().map(|it| it.1.sessions).sum::<u32>();
        let workers = reports.iter().map(|it| it.1.workers).max().unwrap_or(0);
        if sessions > MOST_SESSIONS.0.min(MOST_SESSIONS.1 * workers) {
            *self = Self { no_trial_until: self.no_trial_until, ..Self::default() };
        } else if let Some(([all, own], shares_steadily)) = self.measure(now, reports, sessions) {
            if self.is_anchored(all, own) && self.host.take().is_some() {
                rare!("placement: the host's work can't come to it");
                self.trial = None;
            }
            let host = report_of(reports, self.host);
            let is_full = host.is_some_and(|it| self.is_full(own, it));
            let is_at_ease =
                !is_full && host.is_some_and(|it| own.work < AT_EASE * it.workers as f32);
            match self.trial.take() {
                Some(trial) => self.judge(now, trial, all, is_full, is_at_ease),
                None if !shares_steadily && self.host.is_none() && !self.is_calm(now) => {}
                None => self.consider(now, reports, all, is_full, sessions),
            }
        }
        let is_fit =
            |it: &LifeId| Some(*it) != self.host && report_of(reports, Some(*it)).is_some();
        self.successor = self.successor.filter(is_fit).or_else(|| best_host(reports, self.host));
        let is_proven = self.trial.is_none()
            && report_of(reports, self.host).is_some_and(|it| !it.is_congested);
        self.successor.take_if(|_| !is_proven);
        self.host.into_iter().chain(self.successor).collect()
    }

    /// The means of the window, and whether a steady load has waited for other nodes all through it.
    fn measure(
        &mut self,
        now: Instant,
        reports: &Reports,
        sessions: u32,
    ) -> Option<([Flow; 2], bool)> {
        let all = Flow::of_all(reports);
        if self.lull.is_none() || all.waits < LEAST_WAITING && self.trial.is_none() {
            self.lull = Some(now);
        }
        if self.trial.as_ref().map_or(all.transactions == 0.0, |it| now < it.measured_from) {
            self.window.clear();
            return None;
        }
        self.window
            .push_back(([all, report_of(reports, self.host).unwrap_or_default().flow], sessions));
        let mean =
            |at: usize| Flow::sum(self.window.iter().map(|it| it.0[at]), 1.0 / WINDOW as f32);
        let means = (self.window.len() == WINDOW).then(|| [mean(0), mean(1)])?;
        // A wait is reported when it ends, so one long one makes a high mean.
        let always_waits = self.window.iter().all(|it| it.0[0].from_afar >= LEAST_WAITING);
        let ([first, _], earlier) = self.window.pop_front()?;
        let is_growing = all.work > GROWING * first.work
            || all.transactions > GROWING * first.transactions
            || sessions as f32 > GROWING * earlier as f32;
        Some((means, always_waits && !is_growing))
    }

    fn is_anchored(&self, all: Flow, host: Flow) -> bool {
        all.waits >= LEAST_WAITING && all.each(all.anchored - host.anchored) > TOO_ANCHORED
    }

    fn is_calm(&self, now: Instant) -> bool {
        self.verdict.as_ref().is_some_and(|it| now < it.at + CALM)
    }

    fn has_lasted(&self, now: Instant) -> bool {
        self.lull.is_some_and(|it| now >= it + LASTED)
    }

    fn is_full(&mut self, flow: Flow, host: Report) -> bool {
        if flow.waits < LEAST_WAITING {
            return false;
        }
        let latest = flow.each(flow.for_storage);
        let least =
            *self.least_for_storage.insert(self.least_for_storage.unwrap_or(latest).min(latest));
        flow.work > BUSY * host.workers as f32
            || flow.each(flow.misses) > MISSES
            || host.is_congested
            || flow.is_far_from_storage(least)
    }

    fn consider(
        &mut self,
        now: Instant,
        reports: &Reports,
        all: Flow,
        is_full: bool,
        sessions: u32,
    ) {
        let Report { workers, flow: Flow { work, .. }, .. } =
            report_of(reports, self.host).unwrap_or_default();
        let is_busy = self.host.is_some() && work > NEARLY_BUSY * workers as f32;
        let is_overloaded = (is_full || is_busy) && all.waits - all.for_rows > OVERLOADED * work;
        // After a lull it may be another load, however alike their figures are.
        let is_unproven = is_overloaded
            && is_busy
            && self.verdict.as_ref().is_none_or(|it| Some(it.at) < self.lull || it.is_doubtful());
        if self.is_calm(now)
            && !is_unproven
            && let Some(verdict) = &mut self.verdict
        {
            // A host that has been slowed since its win would otherwise pass for the load that it won with.
            let is_slowed = self.host.is_some()
                && self.least_for_storage.is_some_and(|it| all.is_far_from_storage(it));
            if !is_slowed {
                verdict.winner = all;
            }
            return;
        }
        let is_settled =
            !is_unproven && self.verdict.as_ref().is_some_and(|it| it.holds_for(now, &all));
        let has_lasted = self.has_lasted(now);
        let other = match self.host {
            _ if is_settled || self.is_recovering(now) => None,
            Some(_) => (is_overloaded || is_full && has_lasted).then_some(None),
            None => self.host_worth_a_trial(now, reports, all).map(Some),
        };
        self.doubts = if other.is_some() { self.doubts + 1 } else { 0 };
        let is_first = self.host.is_none() && self.verdict.is_none();
        if let Some(host) = other.filter(|_| {
            is_first || self.doubts >= if is_unproven { WINDOW as u32 } else { LASTING }
        }) {
            match host {
                Some(_) => rare!("placement: a host is tried"),
                None => rare!("placement: a full host lets its sessions go"),
            }
            let former = std::mem::replace(&mut self.host, host);
            let measured_from = now + SETTLING + A_MOVE * sessions;
            self.trial =
                Some(Trial { former, before: all, measured_from, best: None, is_fair: has_lasted });
            self.least_for_storage = Some(all.each(all.for_storage));
            self.doubts = 0;
        }
    }

    fn host_worth_a_trial(&self, now: Instant, reports: &Reports, all: Flow) -> Option<LifeId> {
        let host =
            best_host(reports, None).filter(|_| (2..=MOST_MEMBERS).contains(&self.members))?;
        let Report { workers, flow: own, .. } = report_of(reports, Some(host))?;
        let (sharing, workers) = (all.from_afar / all.waits, workers as f32);
        // Leaves can take seconds to follow their territories.
        let shared = all.for_answers + if self.has_lasted(now) { all.for_blocks } else { 0.0 };
        // Errands are all that well divided work wastes, so it would fill any host that it fills now.
        let may_gain = self.divisible_since.is_none_or(|since| {
            all.work < AT_EASE * workers
                || now >= since + DIVIDING && shared > STILL_SHARING * (all.waits - all.for_rows)
        });
        let long_shot = if all.trades_blocks() { LONG_SHOT.1 } else { LONG_SHOT.0 };
        (sharing > SHARING
            && may_gain
            && all.work * (1.0 - sharing).max(0.25) < TOO_MUCH_WORK * workers
            && (all.work < long_shot * workers || self.has_lasted(now))
            && all.misses <= TOO_MANY_MISSES * all.received
            && !self.is_anchored(all, own))
        .then_some(host)
    }

    fn judge(&mut self, now: Instant, trial: Trial, all: Flow, is_full: bool, is_at_ease: bool) {
        let Trial { former, before, measured_from, best, is_fair } = trial;
        self.window.clear();
        let has_room = self.host.is_some() && !is_full;
        let has_won = match self.host {
            // One that is at ease can only have been sent less.
            Some(_) => {
                all.lead_over(&before) > WORTH_THE_PAUSE
                    || is_at_ease && all.waits_less_than(&before)
            }
            None => before.lead_over(&all) < WORTH_THE_PAUSE,
        };
        if has_won {
            return self.conclude(now, all, before, false, is_fair);
        }
        let is_rising = match best {
            None => has_room || all.lead_over(&before) > HOPELESS,
            Some(best) => all.lead_over(&best) > RISING,
        };
        // It has yet to show what it can do.
        let is_fetching = match self.host {
            Some(_) => all.from_afar > SHARING * all.waits,
            None => now < measured_from + WARMING,
        };
        if (is_rising || is_fetching && (has_room || all.lead_over(&before) > HOPELESS))
            && now < measured_from + LONGEST_TRIAL
        {
            return self.trial = Some(Trial { best: Some(all), ..trial });
        }
        self.host = former;
        let best = best.filter(|it| it.transactions > all.transactions).unwrap_or(all);
        // Its backlog would look like another load, and call for the next trial.
        if former.is_none() && before.lead_over(&best) > COLLAPSE {
            self.no_trial_until = now + AFTER_A_COLLAPSE;
        }
        self.conclude(now, before, best, true, is_fair);
    }

    fn conclude(
        &mut self,
        now: Instant,
        winner: Flow,
        loser: Flow,
        is_undone: bool,
        is_fair: bool,
    ) {
        let earlier =
            self.verdict.as_ref().filter(|it| now >= it.end()).map_or(0, |it| it.failures);
        let failures = if is_undone { earlier + 1 } else { 0 };
        self.verdict = Some(Verdict { at: now, failures, is_fair, winner, loser });
        let (host, lead) = (self.host.map(|it| it.0), winner.lead_over(&loser));
        tracing::info!(?host, is_undone, lead, "a trial of where sessions run has ended");
    }
}
