//! Decides which leaves are contended and where each has its home, from samples of all members'
//! transactions. It does no I/O, and no answer depends on it.
//!
//! A transaction runs at the home of its hottest leaf, so its other leaves have to go there and
//! come back. Leaves that are often used together therefore share one home, the *hub*. All the rest
//! are spread over the other members. A leaf keeps its home for as long as that is reasonable.
//!
//! A leaf whose writes could nearly all be additions *takes additions*. Those are posted to its home, and
//! their transactions stay where they are, so it needs no hub.

use std::time::Duration;

use baton_model::{BlockId, HashMap, LifeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::deal::{Deal, Reduced};
use super::hub_share::{HubShare, Load};
use super::post_homes::{PostPlanner, Visit};
use crate::Config;

/// Rates are averaged over about this many periods.
pub const MEMORY: f32 = 16.0;
/// A load of this many uses a second makes queues before the averages have caught up with it.
const HEAVY: f32 = 4000.0;
/// Until they have, its samples count up to this many times.
const MOST_HASTE: f32 = 4.0;
pub const MAX_PLACED: usize = 1024;
/// The hub takes leaves that are in company for this share of their writes. It is a share and not a
/// rate, so that a cluster that slows down keeps the plan that will speed it up again.
const SOCIABLE: f32 = 0.05;
/// Even once it is full, it takes a leaf that is in company this many times as often as makes a leaf contended.
const INSEPARABLE: f32 = 20.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafUse {
    pub leaf: BlockId,
    pub usage: Usage,
}

/// What a transaction does to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Usage {
    Read,
    /// An update that may be made as an addition.
    Add,
    /// Any other write or lock.
    Lock,
}

/// The leaves that one transaction names.
pub type LeafUses = SmallVec<[LeafUse; 4]>;

/// Some of one member's transactions in one period, each of which stands for `weight`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Samples {
    pub weight: u32,
    pub transactions: Vec<LeafUses>,
    /// The same for its inserts, in transactions of any kind.
    pub visit_weight: u32,
    pub visits: Vec<Visit>,
    /// The leaves of the additions that had to take a lock after all.
    pub unfit: Vec<BlockId>,
    /// That of all its transactions.
    pub load: Load,
}

/// What the planner tells every member, and all that its successor needs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// The contended leaves, from the hottest down.
    pub leaves: Vec<Placed>,
    /// The spots that take posts.
    pub posts: Vec<Placed>,
    hub_share: HubShare,
}

impl Plan {
    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty() && self.posts.is_empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placed {
    pub leaf: BlockId,
    pub home: LifeId,
    pub is_at_hub: bool,
    /// It changes so often that a reader would have to fetch it nearly every time.
    pub attracts_readers: bool,
    pub takes_additions: bool,
    /// Its uses a second, from which another planner can take over.
    pub rate: f32,
}

impl Placed {
    /// Whether a transaction that uses the leaf in this way is better run at its home.
    pub fn attracts(&self, usage: Usage) -> bool {
        match usage {
            Usage::Read => self.attracts_readers,
            Usage::Add => !self.takes_additions,
            Usage::Lock => true,
        }
    }

    /// Where the leaf's work goes. Every node picks the same successor for a dead home, and one
    /// successor for all of a hub's leaves.
    pub fn living_home(&self, members: &[LifeId]) -> LifeId {
        let pick = if self.is_at_hub { self.home.0.into() } else { self.leaf.0 };
        match members.contains(&self.home) {
            true => self.home,
            false => members[(pick % members.len() as u64) as usize],
        }
    }
}

/// The member that uses something more than all others together, if any does, and by how much. This is
/// Boyer and Moore's majority vote.
#[derive(Clone, Copy, Default)]
pub struct Lead(LifeId, f32);

impl Lead {
    pub fn vote(&mut self, member: LifeId, rate: f32) {
        *self = match *self {
            Self(leader, by) if leader == member => Self(leader, by + rate),
            Self(leader, by) if by >= rate => Self(leader, by - rate),
            Self(_, by) => Self(member, rate - by),
        };
    }

    /// The member that leads by at least this rate.
    pub fn by(self, rate: f32) -> Option<LifeId> {
        (self.1 >= rate).then_some(self.0)
    }

    pub fn fade(&mut self, factor: f32) {
        self.1 *= factor;
    }
}

/// Each figure is a rate a second.
#[derive(Clone, Copy, Default)]
struct Heat {
    writes: f32,
    reads: f32,
    /// Those of its writes that could be additions, and those that took a lock.
    additions: f32,
    locks: f32,
    /// Its writes by transactions that also wrote another contended leaf.
    in_company: f32,
    lead: Lead,
}

impl Heat {
    fn uses(&self) -> f32 {
        self.writes + self.reads
    }

    fn leader_by(&self, share: f32) -> Option<LifeId> {
        self.lead.by(self.uses() * share)
    }
}

pub struct Planner {
    /// The writes a second that make a leaf contended.
    threshold: f32,
    locks_beside_additions: f32,
    period: Duration,
    heat: HashMap<BlockId, Heat>,
    all_uses: f32,
    placed: HashMap<BlockId, Placed>,
    hub_share: HubShare,
    /// Those of this period.
    loads: Vec<(LifeId, Load)>,
    posts: PostPlanner,
}

impl Planner {
    /// `inherited` is the last plan of the planner before it.
    pub fn new(config: &Config, inherited: &Plan) -> Self {
        let (threshold, period) = (config.contended_rate, config.placement_period);
        let heat = |it: &Placed| {
            let in_company = if it.is_at_hub { it.rate } else { 0.0 };
            let (additions, locks) =
                if it.takes_additions { (it.rate, 0.0) } else { (0.0, it.rate) };
            (it.leaf, Heat { writes: it.rate, additions, locks, in_company, ..Heat::default() })
        };
        Self {
            threshold,
            locks_beside_additions: config.locks_beside_additions,
            period,
            heat: inherited.leaves.iter().map(heat).collect(),
            all_uses: 0.0,
            placed: inherited.leaves.iter().map(|it| (it.leaf, *it)).collect(),
            hub_share: inherited.hub_share,
            loads: Vec::new(),
            posts: PostPlanner::new(config, &inherited.posts),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.heat.is_empty() && self.posts.is_idle()
    }

    /// Makes one period's samples count for more if a heavy load has just begun.
    pub fn hasten<'s>(&self, period: impl Iterator<Item = &'s mut Samples>) {
        let period = Vec::from_iter(period);
        let uses = |it: &&mut Samples| {
            it.weight as f32 * it.transactions.iter().map(LeafUses::len).sum::<usize>() as f32
        };
        let rate = period.iter().map(uses).sum::<f32>() / self.period.as_secs_f32();
        // That brings the averages up to three quarters of this period's rates.
        let haste = (MEMORY * (0.75 - self.all_uses / rate)).min(MOST_HASTE) as u32;
        // No leaf gets a home for fewer than three samples.
        let heaviest = (self.threshold * MEMORY * self.period.as_secs_f32() / 3.0) as u32;
        for samples in period.into_iter().filter(|_| rate >= HEAVY && haste > 1) {
            for weight in [&mut samples.weight, &mut samples.visit_weight] {
                *weight = (*weight * haste).min(heaviest).max(*weight);
            }
        }
    }

    pub fn count(&mut self, member: LifeId, samples: &Samples) {
        self.loads.push((member, samples.load));
        self.posts.count(member, &samples.visits, samples.visit_weight);
        let once = 1.0 / (MEMORY * self.period.as_secs_f32());
        samples.unfit.iter().for_each(|&leaf| self.heat.entry(leaf).or_default().locks += once);
        let rate = samples.weight as f32 * once;
        for uses in &samples.transactions {
            let written = uses.iter().filter(|it| it.usage != Usage::Read);
            let must_meet = |it: &&LeafUse| {
                self.placed.get(&it.leaf).is_some_and(|home| home.attracts(it.usage))
            };
            let is_in_company = written.filter(must_meet).count() > 1;
            for &LeafUse { leaf, usage } in uses {
                self.all_uses += rate;
                let (heat, writes) = (self.heat.entry(leaf).or_default(), usage != Usage::Read);
                *match usage {
                    Usage::Read => &mut heat.reads,
                    Usage::Add => &mut heat.additions,
                    Usage::Lock => &mut heat.locks,
                } += rate;
                heat.writes += if writes { rate } else { 0.0 };
                heat.in_company += if writes && is_in_company { rate } else { 0.0 };
                heat.lead.vote(member, rate);
            }
        }
    }

    /// Ends a period.
    pub fn plan(&mut self, members: &[LifeId], reduced: &Reduced) -> Plan {
        let (hub, loads) = (self.hub(members), std::mem::take(&mut self.loads));
        self.hub_share.adjust(hub, &loads, self.period);
        let (mut plan, mut deal) = (self.choose_leaves(members), Deal::new(members, reduced));
        self.choose_homes(&mut plan, members, &mut deal);
        self.placed = plan.iter().map(|it| (it.leaf, *it)).collect();

        let (fade, forgotten) = (1.0 - 1.0 / MEMORY, self.threshold / MEMORY);
        self.all_uses *= fade;
        self.heat.retain(|_, Heat { writes, reads, additions, locks, in_company, lead }| {
            let rates = [&mut *writes, &mut *reads, additions, locks, in_company];
            rates.into_iter().for_each(|it| *it *= fade);
            lead.fade(fade);
            *writes + *reads > forgotten
        });
        Plan {
            posts: self.posts.plan(members, &plan, &mut deal),
            leaves: plan,
            hub_share: self.hub_share,
        }
    }

    fn hub(&self, members: &[LifeId]) -> Option<LifeId> {
        self.placed.values().find(|it| it.is_at_hub).map(|it| it.living_home(members))
    }

    /// A leaf that has passed a threshold must fall to half of it to change back.
    fn choose_leaves(&self, members: &[LifeId]) -> Vec<Placed> {
        let margin = |has_passed: bool| if has_passed { 0.5 } else { 1.0 };
        let threshold = |has_passed| margin(has_passed) * self.threshold;
        let is_contended = |&(leaf, heat): &(&BlockId, &Heat)| {
            heat.writes >= self.threshold / 2.0
                && heat.writes >= threshold(self.placed.contains_key(leaf))
                && heat.leader_by(0.95).is_none()
        };
        let mut hot = Vec::from_iter(self.heat.iter().filter(is_contended));
        hot.sort_unstable_by(|a, b| b.1.writes.total_cmp(&a.1.writes).then(a.0.cmp(b.0)));
        hot.truncate(MAX_PLACED);

        let hub_size = self.all_uses * self.hub_share.0;
        let mut hub_room = hub_size;
        let place = |(&leaf, heat): (&BlockId, &Heat)| {
            let before = self.placed.get(&leaf);
            let was_at_hub = before.is_some_and(|it| it.is_at_hub);
            let has_room = hub_room > if was_at_hub { 0.0 } else { hub_size / 8.0 };
            let needed = match has_room {
                true => margin(was_at_hub) * SOCIABLE * heat.writes,
                false => threshold(was_at_hub) * INSEPARABLE,
            };
            let takes_additions = heat.additions >= self.threshold / 4.0
                && heat.locks * margin(before.is_some_and(|it| it.takes_additions))
                    <= self.locks_beside_additions;
            let is_at_hub =
                !takes_additions && heat.in_company >= needed && heat.leader_by(0.5).is_none();
            hub_room -= if is_at_hub { heat.uses() } else { 0.0 };
            Placed {
                leaf,
                home: before.map_or(LifeId::default(), |it| it.living_home(members)),
                is_at_hub,
                takes_additions,
                attracts_readers: heat.reads <= heat.writes * members.len() as f32,
                rate: heat.uses(),
            }
        };
        hot.into_iter().map(place).collect()
    }

    fn choose_homes(&self, plan: &mut [Placed], members: &[LifeId], deal: &mut Deal) {
        let hub =
            self.hub(members).or_else(|| plan.iter().find(|it| it.is_at_hub).map(|it| it.home));
        let hub = hub.filter(|hub| members.contains(hub)).unwrap_or(members[0]);
        let leader = |it: &Placed| self.heat[&it.leaf].leader_by(0.5);
        deal.spread(plan, |it| if it.is_at_hub { Some(hub) } else { leader(it) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: [LifeId; 4] = [LifeId(1), LifeId(2), LifeId(3), LifeId(4)];

    /// A leaf's number plus this stands for an addition there.
    const ADDED: u64 = 100;

    /// Has each of `writers` send each transaction 80 times a second, until the rates have settled.
    fn settle(planner: &mut Planner, writers: &[LifeId], transactions: &[&[u64]]) -> Plan {
        let usage = |leaf| if leaf < ADDED { Usage::Lock } else { Usage::Add };
        let write = |&leaf: &u64| LeafUse { leaf: BlockId(leaf % ADDED), usage: usage(leaf) };
        let transactions = transactions.iter().map(|it| it.iter().map(write).collect()).collect();
        let samples = Samples { weight: 20, transactions, ..Samples::default() };
        let period = |_| {
            writers.iter().for_each(|&writer| planner.count(writer, &samples));
            planner.plan(&MEMBERS, &[])
        };
        Vec::from_iter((0..100).map(period)).pop().unwrap()
    }

    fn planner() -> Planner {
        Planner::new(&Config::default(), &Plan::default())
    }

    fn homes(plan: &Plan) -> Vec<LifeId> {
        let mut plan = plan.leaves.clone();
        plan.sort_by_key(|it| it.leaf);
        plan.iter().map(|it| it.home).collect()
    }

    #[test]
    fn leaves_that_are_written_together_share_a_home_and_the_rest_are_spread() {
        let planner = &mut planner();
        let homes = homes(&settle(planner, &MEMBERS, &[&[1, 2], &[1, 2], &[3], &[4], &[5]]));
        assert_eq!(homes[0], homes[1]);
        assert!(!homes[2..].contains(&homes[0]) && homes[2] != homes[3], "{homes:?}");
    }

    #[test]
    fn leaves_that_are_only_added_to_need_no_hub() {
        let work: &[&[u64]] = &[&[ADDED + 1, ADDED + 2], &[ADDED + 3], &[3]];
        let plan = settle(&mut planner(), &MEMBERS, work);
        assert!(
            plan.leaves.iter().all(|it| !it.is_at_hub && it.takes_additions == (it.leaf.0 < 3))
        );
        assert_ne!(homes(&plan)[0], homes(&plan)[1]);
    }

    #[test]
    fn a_leaf_that_one_member_writes_needs_no_home() {
        assert_eq!(settle(&mut planner(), &MEMBERS[2..3], &[&[1]]).leaves, []);
    }

    #[test]
    fn a_heavy_load_has_homes_for_its_lukewarm_leaves_after_one_period() {
        let placed_beside = |cold: u64| {
            let leaves = [0; 5].into_iter().chain(1..=cold).map(BlockId);
            let transactions =
                leaves.map(|leaf| [LeafUse { leaf, usage: Usage::Add }].into_iter().collect());
            let transactions: Vec<_> = transactions.collect();
            let samples =
                |_| Samples { weight: 1, transactions: transactions.clone(), ..Samples::default() };
            let (mut planner, mut period) = (planner(), MEMBERS.map(samples));
            planner.hasten(period.iter_mut());
            MEMBERS
                .iter()
                .zip(&period)
                .for_each(|(&member, samples)| planner.count(member, samples));
            planner.plan(&MEMBERS, &[]).leaves.len()
        };
        assert_eq!([placed_beside(10), placed_beside(300)], [0, 1]);
    }

    #[test]
    fn a_leaf_that_cools_is_forgotten() {
        let planner = &mut planner();
        assert_eq!(settle(planner, &MEMBERS, &[&[1]]).leaves.len(), 1);
        assert_eq!(settle(planner, &MEMBERS, &[]).leaves, []);
        assert!(planner.is_idle());
    }

    #[test]
    fn a_new_planner_keeps_the_homes_and_a_dead_hub_has_one_successor() {
        let work: &[&[u64]] = &[&[1, 2], &[2, 3], &[4], &[5]];
        let plan = settle(&mut planner(), &MEMBERS, work);
        assert_eq!(
            homes(&Planner::new(&Config::default(), &plan).plan(&MEMBERS, &[])),
            homes(&plan)
        );

        let hub = Vec::from_iter(plan.leaves.iter().filter(|it| it.is_at_hub));
        let survivors = Vec::from_iter(MEMBERS.into_iter().filter(|&it| it != hub[0].home));
        let successor = hub[0].living_home(&survivors);
        assert!(hub.len() == 3 && survivors.contains(&successor));
        assert!(hub.iter().all(|it| it.living_home(&survivors) == successor));
    }

    /// Sixteen members, each with 256 samples a period of 4,000 additions a second to leaves by Zipf's law.
    struct Skewed(Planner, Vec<LifeId>, u64);

    impl Skewed {
        fn new() -> Self {
            let mut skewed = Self(planner(), (1..=16).map(LifeId).collect(), 1);
            skewed.after(60, &[]);
            skewed
        }

        fn after(&mut self, periods: u32, reduced: &[(LifeId, u8)]) -> Vec<Placed> {
            let Self(planner, members, random) = self;
            let mut add = |_| {
                *random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                let share = (*random >> 11) as f64 / (1u64 << 53) as f64;
                let leaf = BlockId((0.93 + 4.08 * share).powi(10).round() as u64);
                LeafUses::from_iter([LeafUse { leaf, usage: Usage::Add }])
            };
            let period = |_| {
                for &member in &*members {
                    let transactions = (0..256).map(&mut add).collect();
                    planner
                        .count(member, &Samples { weight: 4, transactions, ..Samples::default() });
                }
                planner.plan(members, reduced).leaves
            };
            Vec::from_iter((0..periods).map(period)).pop().unwrap()
        }
    }

    /// In even shares.
    fn load_of(plan: &[Placed], member: LifeId) -> f32 {
        let own = plan.iter().filter(|it| it.home == member);
        16.0 * own.map(|it| it.rate).sum::<f32>() / plan.iter().map(|it| it.rate).sum::<f32>()
    }

    #[test]
    fn a_steady_load_has_even_homes_that_seldom_move() {
        let mut skewed = Skewed::new();
        let plans = Vec::from_iter((0..40).map(|_| skewed.after(1, &[])));
        let has_moved = |before: &[Placed], it: &Placed| {
            before.iter().any(|old| old.leaf == it.leaf && old.home != it.home)
        };
        let moves =
            |pair: &[Vec<Placed>]| pair[1].iter().filter(|it| has_moved(&pair[0], it)).count();
        let (moves, plan) = (plans.windows(2).map(moves).sum::<usize>(), &plans[39]);
        assert!(moves < 20, "{moves} moves of {} homes in 10 s", plan.len());
        assert!(
            plan[1..].iter().all(|it| it.home != plan[0].home && load_of(plan, it.home) < 1.35)
        );
    }

    #[test]
    fn a_slow_member_gives_up_its_homes_but_for_one_that_would_slow_any_other() {
        let mut skewed = Skewed::new();
        let before = skewed.after(1, &[]);
        let [hottest, slow, slowest] = [0, 5, 6].map(|rank| before[rank].home);
        let plan = skewed.after(1, &[(hottest, 0), (slow, 30), (slowest, 0)]);
        assert_eq!((plan[0].home, load_of(&plan, slowest)), (hottest, 0.0));
        assert!(load_of(&plan, slow) < 0.5);
    }

    #[test]
    fn a_dead_members_homes_are_spread_and_its_next_life_gets_few_at_first() {
        let (mut skewed, newcomer) = (Skewed::new(), LifeId(17));
        let dead = skewed.after(1, &[])[9].home;
        skewed.1.retain(|&it| it != dead);
        skewed.1.push(newcomer);
        let plan = skewed.after(2, &[(newcomer, 10)]);
        assert!(load_of(&plan, dead) == 0.0 && load_of(&plan, newcomer) < 0.15);
        assert!(plan[1..].iter().all(|it| load_of(&plan, it.home) < 1.45));
    }
}
