//! Divides work that shares little among the members. It does no I/O, and no answer depends on it
//! (journal/territories.md).
//!
//! The first column of a key is its *tenant*: a warehouse, say, or a customer. A transaction is *cohesive* if it writes
//! several tables, and mostly for one tenant. The trees that are mostly written so are *divided*. Each member gets a
//! *territory*, which is the same range of keys in all of them, and runs those tenants' transactions. Neighbours
//! share a territory, so only a leaf that has a border in it must be cut.

use std::collections::{BTreeMap, VecDeque};

use baton_model::LifeId;
use baton_tree::Tree;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::sampling::SAMPLES;
use crate::Config;

/// A longer first column is no tenant.
const LONGEST_TENANT: usize = 64;
const MOST_USES: usize = 32;
const MOST_TREES: usize = 64;
/// The planner remembers so many periods, but forgets sooner those that it can spare of so many samples.
const PERIODS: usize = 16;
const ENOUGH: usize = 4096;
/// A division is lopsided if one member gets over this many even shares, or over this share of all.
const LOPSIDED: (f32, f32) = (3.0, 0.7);
/// Borders move only if that takes the busiest member down to this share of its work, since leaves must follow them.
const WORTH_A_MOVE: f32 = 0.88;
/// The load is divided if this share of the transactions that write is cohesive.
const MOSTLY: f32 = 0.6;

/// As it is in a key, and so a prefix of all its keys.
type Tenant = Vec<u8>;

/// What a statement does in a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Read,
    /// It inserts into a secondary index.
    Entry,
    /// It writes or locks a table's row.
    Row,
}

/// The tenants that one transaction names, in the order of its statements.
#[derive(Default)]
pub struct Tenancy {
    uses: SmallVec<[(Tree, Tenant, Access); 4]>,
    writes: bool,
}

impl Tenancy {
    /// `tenant` is the part of a key that its first column makes.
    pub fn add(&mut self, tree: Tree, tenant: Tenant, access: Access) {
        if let Some(known) = self.uses.iter_mut().find(|it| it.0 == tree && it.1 == tenant) {
            known.2 = known.2.max(access);
        } else if tenant.len() <= LONGEST_TENANT && self.uses.len() < MOST_USES && !tree.is_fixed()
        {
            self.uses.push((tree, tenant, access));
        }
    }

    /// Call it for each statement that writes, whether or not its keys are known.
    pub fn note_write(&mut self) {
        self.writes = true;
    }

    pub fn writes(&self) -> bool {
        self.writes
    }

    fn rows(&self) -> impl Iterator<Item = &[u8]> {
        self.uses.iter().filter(|it| it.2 == Access::Row).map(|it| &it.1[..])
    }

    /// `None` unless it is cohesive.
    pub fn tenant(&self) -> Option<&[u8]> {
        let (all, rows_of) =
            (self.rows().count(), |it| self.rows().filter(|&row| row == it).count());
        self.rows().find(|&it| all >= 2 && 2 * rows_of(it) > all)
    }
}

/// How often a tree has been used in each way.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Tally {
    /// Writes for a cohesive transaction's own tenant.
    own: u32,
    /// Those by a transaction that writes nothing else.
    lone: u32,
    stray: u32,
    reads: u32,
}

/// The tenants of one member's sampled transactions in one period. From level 3.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// How many transactions each stands for.
    pub weight: u32,
    writers: u32,
    /// That of each cohesive one.
    tenants: Vec<Tenant>,
    trees: BTreeMap<Tree, Tally>,
}

impl Tally {
    fn add(&mut self, other: Self, weight: u32) {
        let sum = |old: u32, new: u32| old.saturating_add(new.saturating_mul(weight));
        *self = Self {
            own: sum(self.own, other.own),
            lone: sum(self.lone, other.lone),
            stray: sum(self.stray, other.stray),
            reads: sum(self.reads, other.reads),
        };
    }
}

impl Survey {
    pub fn count(&mut self, tenancy: &Tenancy) {
        if self.tenants.len() >= SAMPLES {
            return;
        }
        let (tenant, all) = (tenancy.tenant(), tenancy.rows().count());
        self.writers += u32::from(tenancy.writes || all > 0);
        self.tenants.extend(tenant.map(Tenant::from));
        for (tree, named, access) in &tenancy.uses {
            let tally = self.trees.entry(*tree).or_default();
            *match access {
                Access::Read => &mut tally.reads,
                _ if tenant == Some(&named[..]) => &mut tally.own,
                _ if all <= 1 => &mut tally.lone,
                _ => &mut tally.stray,
            } += 1;
        }
    }

    pub fn absorb(&mut self, other: Self) {
        self.writers += other.writers;
        self.tenants.extend(other.tenants);
        for (tree, tally) in other.trees {
            self.trees.entry(tree).or_default().add(tally, 1);
        }
    }

    /// Whether the planner has any use for it.
    pub fn is_news(&self) -> bool {
        !self.tenants.is_empty()
    }
}

/// What the planner tells every member. The default divides nothing. From level 3.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Territories {
    /// The divided trees, each with whether it changes so often that its readers come too.
    trees: BTreeMap<Tree, bool>,
    /// Each territory's least key, in rising order and from the empty one, and its owner.
    borders: Vec<(Tenant, LifeId)>,
    /// Most of all writing has a territory.
    pub is_most_work: bool,
}

fn position(borders: &[(Tenant, LifeId)], key: &[u8]) -> usize {
    borders.partition_point(|it| *it.0 <= *key).saturating_sub(1)
}

impl Territories {
    pub fn is_empty(&self) -> bool {
        self.trees.is_empty()
    }

    /// `None` unless the tree is divided.
    pub fn owner_of_key(&self, tree: Tree, key: &[u8]) -> Option<LifeId> {
        self.trees.get(&tree)?;
        self.owner_of_tenant(key)
    }

    pub fn owner_of_tenant(&self, tenant: &[u8]) -> Option<LifeId> {
        Some(self.borders.get(position(&self.borders, tenant))?.1)
    }

    /// The living neighbour that runs a dead owner's tenants until the borders are drawn again. If each origin ran
    /// them itself, all would soon be waiting for the leaves that they take from each other.
    pub fn heir_of(&self, owner: LifeId, is_alive: impl Fn(LifeId) -> bool) -> Option<LifeId> {
        let (below, above) =
            self.borders.split_at(self.borders.iter().position(|it| it.1 == owner)?);
        above.iter().chain(below.iter().rev()).map(|it| it.1).find(|&it| is_alive(it))
    }

    pub fn owners(&self) -> impl Iterator<Item = LifeId> {
        self.borders.iter().map(|it| it.1)
    }

    /// That of the transaction's first write to a divided tree.
    pub fn owner_of_writes(&self, tenancy: &Tenancy) -> Option<LifeId> {
        let mut written = tenancy.uses.iter().filter(|it| it.2 != Access::Read);
        written.find_map(|(tree, tenant, _)| self.owner_of_key(*tree, tenant))
    }

    /// The same, or else that of its first read that is worth the way.
    pub fn owner_of(&self, tenancy: &Tenancy) -> Option<LifeId> {
        self.owner_of_writes(tenancy).or_else(|| {
            let (tree, tenant, _) =
                tenancy.uses.iter().find(|it| self.trees.get(&it.0) == Some(&true))?;
            self.owner_of_key(*tree, tenant)
        })
    }

    /// The places at which this member's leaves are to begin.
    pub fn borders_of(&self, member: LifeId) -> impl Iterator<Item = (Tree, &[u8])> {
        let own = self.borders.iter().skip(1).filter(move |it| it.1 == member);
        own.flat_map(|(least, _)| self.trees.keys().map(move |&tree| (tree, &least[..])))
    }
}

pub struct TerritoryPlanner {
    /// The cohesive transactions in a period, and the samples of them, that each member must have had.
    least_rate: f32,
    least_samples: usize,
    /// The surveys of the last periods, with the latest last.
    periods: VecDeque<Vec<Survey>>,
    /// The borders that are in use, or that the next period is to test.
    borders: Vec<(Tenant, LifeId)>,
    plan: Territories,
}

/// Tenants in rising order, each with its transactions.
type Loads<'s> = BTreeMap<&'s Tenant, f32>;

fn loads<'s>(surveys: impl Iterator<Item = &'s Survey>) -> Loads<'s> {
    let mut loads = Loads::new();
    for survey in surveys {
        survey.tenants.iter().for_each(|it| *loads.entry(it).or_default() += survey.weight as f32);
    }
    loads
}

/// The share of the busiest territory.
fn busiest(borders: &[(Tenant, LifeId)], loads: &Loads<'_>) -> f32 {
    let mut shares = vec![0.0; borders.len().max(1)];
    loads.iter().for_each(|(tenant, load)| shares[position(borders, tenant)] += load);
    shares.iter().copied().fold(0.0, f32::max) / shares.iter().sum::<f32>().max(1.0)
}

/// Each member in turn takes the tenants that come nearest to an even share of what is left.
fn draw_borders(loads: &Loads<'_>, members: &[LifeId]) -> Vec<(Tenant, LifeId)> {
    let mut borders = vec![(Tenant::new(), members[0])];
    let (mut left, mut taken) = (loads.values().sum::<f32>(), 0.0);
    for (&tenant, load) in loads {
        let others = &members[borders.len()..];
        if let Some(&next) = others.first()
            && taken > 0.0
            && taken + load / 2.0 > left / (others.len() + 1) as f32
        {
            borders.push((tenant.clone(), next));
            left -= std::mem::take(&mut taken);
        }
        taken += load;
    }
    borders
}

impl TerritoryPlanner {
    /// `inherited` is the last plan of the planner before it.
    pub fn new(config: &Config, inherited: &Territories) -> Self {
        Self {
            least_rate: config.contended_rate * config.placement_period.as_secs_f32(),
            least_samples: config.samples_for_territory,
            periods: VecDeque::new(),
            borders: inherited.borders.clone(),
            plan: inherited.clone(),
        }
    }

    /// Takes one period's surveys.
    pub fn plan(&mut self, members: &[LifeId], mut surveys: Vec<Survey>) -> &Territories {
        surveys.retain(Survey::is_news);
        self.periods.push_back(surveys);
        let samples = |period: &Vec<Survey>| period.iter().map(|it| it.tenants.len()).sum();
        while self.periods.len() > PERIODS
            || self.periods.iter().skip(1).map(samples).sum::<usize>() >= ENOUGH
        {
            self.periods.pop_front();
        }
        let margin = if self.plan.is_empty() { 1.0 } else { 0.5 };
        let (least_samples, all) =
            (self.least_samples * members.len(), loads(self.periods.iter().flatten()));
        let rate = all.values().sum::<f32>() / self.periods.len() as f32;
        if members.len() < 2
            || rate < margin * self.least_rate * members.len() as f32
            || (self.periods.iter().map(samples).sum::<usize>() as f32)
                < margin * least_samples as f32
        {
            self.plan = Territories::default();
            return &self.plan;
        }

        // Borders are judged by later samples than drew them. Keys that rise with time thus divide nothing.
        let mut missing = least_samples;
        let is_needed = |period: &&Vec<Survey>| {
            let missed = missing;
            missing = missing.saturating_sub(samples(period));
            missed > 0
        };
        let latest = loads(self.periods.iter().rev().take_while(is_needed).flatten());
        let limit = (LOPSIDED.0 / members.len() as f32).min(LOPSIDED.1);
        let has_lost_an_owner = self.borders.iter().any(|it| !members.contains(&it.1))
            && !baton_host::planted!("rule-32-dead-owner-keeps-its-territory");
        let has_held = busiest(&self.borders, &latest) <= limit;
        let redrawn = draw_borders(&all, members);
        if has_lost_an_owner
            || busiest(&redrawn, &all) < WORTH_A_MOVE * busiest(&self.borders, &all)
        {
            self.borders = redrawn;
        }
        self.plan = if has_held { self.choose_trees(members) } else { Territories::default() };
        &self.plan
    }

    /// What has passed a threshold must fall well below it to change back.
    fn choose_trees(&self, members: &[LifeId]) -> Territories {
        let (mut tallies, mut cohesive, mut writers) = (BTreeMap::<Tree, Tally>::new(), 0.0, 0.0);
        for Survey { weight, writers: count, tenants, trees } in self.periods.iter().flatten() {
            cohesive += *weight as f32 * tenants.len() as f32;
            writers += *weight as f32 * *count as f32;
            trees.iter().for_each(|(&tree, &it)| tallies.entry(tree).or_default().add(it, *weight));
        }
        let margin = |has_passed: bool| if has_passed { 0.7 } else { 1.0 };
        let divide = |(tree, Tally { own, lone, stray, reads }): (Tree, Tally)| {
            let [own, lone, stray, reads] = [own, lone, stray, reads].map(|it| it as f32);
            let before = self.plan.trees.get(&tree);
            let attracts_readers =
                reads * margin(before == Some(&true)) <= (own + lone) * members.len() as f32;
            (own > margin(before.is_some()) * (2.0 * stray + lone / 2.0))
                .then_some((tree, attracts_readers))
        };
        let trees = BTreeMap::from_iter(tallies.into_iter().filter_map(divide).take(MOST_TREES));
        // One leaf comes to a transaction as cheaply as that goes to it.
        if trees.len() < 2 {
            return Territories::default();
        }
        let is_most_work = cohesive >= margin(self.plan.is_most_work) * MOSTLY * writers;
        Territories { trees, borders: self.borders.clone(), is_most_work }
    }
}

#[cfg(test)]
mod tests;
