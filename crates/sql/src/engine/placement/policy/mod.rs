//! Decides which nodes the proxies' sessions should be on, from one [`Report`] of each member. It does no
//! I/O, and no answer depends on it (journal/gathering.md). In order of precedence:
//!
//! 1. [`gathering`]: if transactions wait much for other nodes, and one node serves them better, all go there.
//! 2. [`meeting`]: otherwise only those that queue for rows go to one node. So those that share least are spread.
//! 3. [`relief`]: of the rest, a node that is slow or new gets less than an even share.
//!
//! Those three choose among the members that are not [`laggards`], and never see the others' reports.

mod gathering;
mod laggards;
mod meeting;
mod relief;

use std::time::Duration;

use baton_continuity::Shares;
use baton_host::Instant;
use baton_model::LifeId;
use serde::{Deserialize, Serialize};

use self::gathering::Gathering;
use self::laggards::Laggards;
pub(super) use self::laggards::Verdicts;
pub(super) use self::relief::NEWCOMER;
use self::relief::Relief;

/// How often the planner is given reports, while any node wants advice.
pub(super) const PERIOD: Duration = Duration::from_millis(100);
/// A node comes close if it draws this share of what the best does.
const CLOSE: f32 = 0.5;
/// The share of all transactions beyond which the other nodes only stand by.
const NEARLY_ALL: f32 = 0.8;
/// Unless so many transactions are waiting, on average, a load is too light to be worth any moves.
const LEAST_WAITING: f32 = 1.0;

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
    /// Those that serve clients, which are none unless the node takes sessions.
    pub workers: u32,
    /// Its packets stand in a queue.
    pub is_congested: bool,
    /// Most of the cluster's writing has territories to go to.
    pub is_divisible: bool,
    pub verdicts: Verdicts,
    /// The transactions a second that it has run itself, errands among them.
    pub runs: f32,
    pub flow: Flow,
}

/// Each figure is for one second, and each time is in seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Flow {
    pub transactions: f32,
    /// Exchanges of direct sessions that no other node could have run.
    pub anchored: f32,
    /// Its workers' time.
    pub work: f32,
    /// Blocks that it has read into a cache with no spare room, and those that other nodes have sent it.
    pub misses: f32,
    pub received: f32,
    /// All that its transactions have waited for, but for their clients.
    pub waits: f32,
    /// Of that: for other nodes' blocks and answers, for ticks and commits, and for anything but locks
    /// and their own long turns.
    pub from_afar: f32,
    pub for_storage: f32,
    pub delays: f32,
    /// What the transactions that it ran, errands among them, have waited for locks, blocks and answers.
    pub for_rows: f32,
    pub for_blocks: f32,
    pub for_answers: f32,
}

/// What one member is to tell its proxies and its sessions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Advice {
    pub shares: Shares,
    /// Where those that queue for rows meet, and whether a crowd has formed there already.
    pub meeting: Option<(LifeId, bool)>,
    /// Where this percentage of its direct sessions' whole transactions should run.
    pub detour: Option<(LifeId, u8)>,
    /// It is the host, and the others have hardly any direct clients.
    pub has_all_work: bool,
    pub laggards: Vec<LifeId>,
}

type Reports = [(LifeId, Report)];

pub(super) struct Planner {
    members: Vec<LifeId>,
    turn: u8,
    gathering: Gathering,
    relief: Relief,
    laggards: Laggards,
}

impl Flow {
    fn sum(flows: impl Iterator<Item = Self>, factor: f32) -> Self {
        flows.fold(Self::default(), |sum, it| Self {
            transactions: sum.transactions + factor * it.transactions,
            anchored: sum.anchored + factor * it.anchored,
            work: sum.work + factor * it.work,
            misses: sum.misses + factor * it.misses,
            received: sum.received + factor * it.received,
            waits: sum.waits + factor * it.waits,
            from_afar: sum.from_afar + factor * it.from_afar,
            for_storage: sum.for_storage + factor * it.for_storage,
            delays: sum.delays + factor * it.delays,
            for_rows: sum.for_rows + factor * it.for_rows,
            for_blocks: sum.for_blocks + factor * it.for_blocks,
            for_answers: sum.for_answers + factor * it.for_answers,
        })
    }

    fn of_all(reports: &Reports) -> Self {
        Self::sum(reports.iter().map(|it| it.1.flow), 1.0)
    }

    /// One of its figures, for each transaction.
    fn each(&self, figure: f32) -> f32 {
        figure / self.transactions.max(1.0)
    }
}

/// While sessions are still spread, chance decides which node draws most. So of those that come close,
/// all choose the oldest.
fn oldest_that_is_close(draws: impl Iterator<Item = (LifeId, f32)> + Clone) -> Option<LifeId> {
    let most = draws.clone().map(|it| it.1).reduce(f32::max)?;
    draws.filter(|it| it.1 >= CLOSE * most).map(|it| it.0).min()
}

/// A direct session can't move, so what its node is not to serve goes to the host, or to each sound node in `turn`.
fn detour(shares: &Shares, reports: &Reports, own: LifeId, turn: usize) -> Option<(LifeId, u8)> {
    if let Some(&host) = shares.hosts.first() {
        return (host != own).then_some((host, 100));
    }
    let percent = |life: LifeId| shares.reduced.iter().find(|it| it.0 == life).map(|it| it.1);
    let kept = percent(own)?;
    let sound = reports.iter().filter(|it| it.1.workers > 0 && percent(it.0).is_none());
    Some((sound.cycle().nth(turn)?.0, 100 - kept))
}

impl Planner {
    /// It goes on from the last advice, which another planner may have given.
    pub fn new(now: Instant, inherited: Advice) -> Self {
        Self {
            members: Vec::new(),
            turn: 0,
            gathering: Gathering::new(inherited.shares.hosts),
            relief: Relief::new(&inherited.shares.reduced),
            laggards: Laggards::new(now, &inherited.laggards),
        }
    }

    /// Whether it must go on though nobody asks. A laggard can slow a load until that looks too light for advice.
    pub fn is_watching(&self, reports: &Reports) -> bool {
        self.laggards.has_any() && Flow::of_all(reports).waits >= LEAST_WAITING
    }

    /// Takes one period's reports, and gives each of those members its advice.
    pub fn step(&mut self, now: Instant, reports: &Reports) -> Vec<(LifeId, Advice)> {
        let (members, all) = (Vec::from_iter(reports.iter().map(|it| it.0)), Flow::of_all(reports));
        let has_changed = !self.members.is_empty() && self.members != members;
        if has_changed {
            let newcomers = members.iter().filter(|it| !self.members.contains(it));
            newcomers.filter(|_| all.waits >= LEAST_WAITING).for_each(|&it| self.relief.admit(it));
        }
        self.members = members;
        let laggards = self.laggards.step(now, reports);
        let reports =
            &Vec::from_iter(reports.iter().copied().filter(|it| !laggards.contains(&it.0)));
        let hosts = self.gathering.step(now, reports, self.members.len(), has_changed);
        let has_all_work = |it: &&(LifeId, Report)| {
            Some(&it.0) == hosts.first() && it.1.flow.transactions >= NEARLY_ALL * all.transactions
        };
        let alone = reports.iter().find(has_all_work).map(|it| it.0);
        let reduced = self.relief.step(now, reports, alone.is_some(), &laggards);
        let shares = Shares { reduced, hosts };
        // Until then the others have blocks to replay and locks to hand over.
        let alone = alone.filter(|_| !self.gathering.is_recovering(now));
        self.turn = self.turn.wrapping_add(1);
        let advice = |(life, turn)| {
            let (meeting, detour) =
                (meeting::place(reports, life), detour(&shares, reports, life, turn));
            (
                life,
                Advice {
                    shares: shares.clone(),
                    meeting,
                    detour,
                    has_all_work: alone == Some(life),
                    laggards: laggards.clone(),
                },
            )
        };
        self.members.iter().copied().zip(usize::from(self.turn)..).map(advice).collect()
    }
}

#[cfg(test)]
mod tests;
