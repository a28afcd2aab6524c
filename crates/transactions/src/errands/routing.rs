//! Chooses the node for each transaction, by the plan that the oldest member makes (see `placement`).
//!
//! Every period, each member sends that planner a bounded sample of its transactions' leaves, and
//! the planner sends back the plan if it has changed. An idle cluster falls silent.
//!
//! An index on the time has all inserts meet in its last leaf, which is a new one every moment. So
//! that *edge* counts as one leaf, under the address of its tree's root.

use std::sync::{Arc, OnceLock};

use baton_model::{BlockId, HashMap, LifeId};
use baton_tree::Tree;
use parking_lot::Mutex;

use super::hub_share::Load;
use super::placement::{LeafUse, LeafUses, Placed, Plan, Planner, Samples};
use crate::database::NodeState;
use crate::peers::Message;
use crate::{Database, Result};

/// About how many transactions a member samples in a period.
const SAMPLES: usize = 256;

/// The contended leaves, each with its rank from the hottest.
type Ranks = HashMap<BlockId, (usize, Placed)>;

pub struct Routing {
    /// One for each worker, so that they share no mutex.
    samplers: Box<[Mutex<Sampler>]>,
    /// The last plan, and the samples that have come for the next.
    plan: Mutex<Plan>,
    arrivals: Mutex<Vec<(LifeId, Samples)>>,
    /// Gives the waits of all this node's transactions so far.
    load_meter: OnceLock<Box<dyn Fn() -> Load + Send + Sync>>,
}

#[derive(Default)]
#[repr(align(128))]
struct Sampler {
    ranks: Arc<Ranks>,
    /// Transactions in this period, and how many of them go by between two samples.
    seen: u32,
    skipped: u32,
    to_skip: u32,
    samples: Vec<LeafUses>,
}

impl Default for Routing {
    fn default() -> Self {
        let samplers = (0..baton_host::workers()).map(|_| Mutex::default()).collect();
        let (plan, arrivals, load_meter) = Default::default();
        Self { samplers, plan, arrivals, load_meter }
    }
}

impl Routing {
    fn sampler(&self) -> parking_lot::MutexGuard<'_, Sampler> {
        self.samplers[baton_host::worker()].lock()
    }

    pub fn adopt(&self, plan: Plan) {
        let ranks: Arc<Ranks> =
            Arc::new(plan.leaves.iter().enumerate().map(|it| (it.1.leaf, (it.0, *it.1))).collect());
        self.samplers.iter().for_each(|sampler| sampler.lock().ranks = ranks.clone());
        *self.plan.lock() = plan;
    }

    pub fn receive(&self, from: LifeId, samples: Samples) {
        self.arrivals.lock().push((from, samples));
    }

    /// Takes this period's samples, and sets the next period's share by how many there were.
    fn take_samples(&self, load: Load) -> Samples {
        let (mut transactions, mut seen) = (Vec::new(), 0);
        for sampler in &self.samplers {
            let sampler = &mut *sampler.lock();
            transactions.append(&mut sampler.samples);
            seen += std::mem::take(&mut sampler.seen);
        }
        self.samplers.iter().for_each(|sampler| sampler.lock().to_skip = seen / SAMPLES as u32);
        let weight = (seen as f32 / transactions.len().max(1) as f32).round() as u32;
        Samples { weight, transactions, load }
    }

    fn load_so_far(&self) -> Load {
        self.load_meter.get().map(|meter| meter()).unwrap_or_default()
    }
}

/// The leaves of one transaction, as they are found.
pub struct Route<'d> {
    node: &'d NodeState,
    is_sampled: bool,
    uses: LeafUses,
}

impl Database {
    /// Says where to read the waits of all this node's transactions so far. Without that, the hub
    /// keeps its largest size.
    pub fn meter_load_with(&self, meter: impl Fn() -> Load + Send + Sync + 'static) {
        self.0.errands.routing.load_meter.get_or_init(|| Box::new(meter));
    }

    /// `None` if the next transaction is to run here whatever its leaves are.
    pub fn route(&self) -> Option<Route<'_>> {
        let sampler = &mut *self.0.errands.routing.sampler();
        let is_sampled = sampler.skipped >= sampler.to_skip && sampler.samples.len() < SAMPLES;
        sampler.seen += 1;
        sampler.skipped = if is_sampled { 0 } else { sampler.skipped + 1 };
        let route = Route { node: &self.0, is_sampled, uses: LeafUses::new() };
        (is_sampled || !sampler.ranks.is_empty()).then_some(route)
    }
}

impl Route<'_> {
    /// Adds the leaf of a row that is read or written by its key. It takes no wait.
    pub fn add_row(&mut self, tree: Tree, key: &[u8], writes: bool) {
        let forest = self.node.forest();
        // A node that sends a leaf's work away never visits it, and so would not see it split.
        if self.is_sampled {
            forest.refresh_parent(tree, key);
        }
        forest.guess_leaf(tree, key).inspect(|&leaf| self.add(LeafUse { leaf, writes }));
    }

    /// Adds the tree's edge, if that is where a new key goes.
    pub fn add_insert(&mut self, tree: Tree, key: &[u8]) {
        let forest = self.node.forest();
        if forest.guess_leaf(tree, key).is_some_and(|it| Some(it) == forest.guess_last_leaf(tree)) {
            self.add_edge(tree);
        }
    }

    pub fn add_edge(&mut self, tree: Tree) {
        self.add(LeafUse { leaf: tree.root, writes: true });
    }

    fn add(&mut self, new: LeafUse) {
        match self.uses.iter_mut().find(|old| old.leaf == new.leaf) {
            Some(old) => old.writes |= new.writes,
            None => self.uses.push(new),
        }
    }

    /// The home of the hottest leaf, unless that is this node or no leaf is contended.
    pub fn home(self) -> Option<LifeId> {
        let sampler = &mut *self.node.errands.routing.sampler();
        let rank = |used: &LeafUse| {
            sampler.ranks.get(&used.leaf).filter(|(_, it)| used.writes || it.attracts_readers)
        };
        let hottest = self.uses.iter().filter_map(rank).min_by_key(|(rank, _)| rank).copied();
        if self.is_sampled {
            sampler.samples.push(self.uses);
        }
        let ((_, placed), view) = (hottest?, self.node.life.view());
        let home = match view.has(placed.home) {
            true => placed.home,
            false => placed.living_home(&Vec::from_iter(view.lives())),
        };
        (home != self.node.id).then_some(home)
    }
}

impl NodeState {
    /// Sends samples, and plans while this is the oldest member, until the life ends.
    pub async fn place_leaves(&self) -> Result<()> {
        let (routing, config) = (&self.errands.routing, &self.config);
        let (mut planner, mut told, mut reported) = (None, None, routing.load_so_far());
        loop {
            baton_host::sleep(config.placement_period).await;
            let earlier = std::mem::replace(&mut reported, routing.load_so_far());
            let (view, samples) = (self.life.view(), routing.take_samples(reported.since(earlier)));
            let members = Vec::from_iter(view.lives());
            if members[0] != self.id {
                if !samples.transactions.is_empty() {
                    self.tell(members[0], &Message::Samples(samples));
                }
                continue;
            }
            let planner = planner.get_or_insert_with(|| {
                Planner::new(config.contended_rate, config.placement_period, &routing.plan.lock())
            });
            let arrivals = std::mem::take(&mut *routing.arrivals.lock());
            for (from, samples) in arrivals.into_iter().chain([(self.id, samples)]) {
                planner.count(from, &samples);
                baton_host::yield_now().await;
            }
            let (was_idle, plan) = (planner.is_idle(), planner.plan(&members));
            if was_idle && routing.plan.lock().leaves.is_empty() {
                continue;
            }
            let homes = plan.leaves.iter().map(|it| (it.leaf, it.home, it.attracts_readers));
            let news = Some((view.number, Vec::from_iter(homes)));
            if std::mem::replace(&mut told, news) != told {
                let message = Message::Plan(plan.clone());
                members[1..].iter().for_each(|&member| self.tell(member, &message));
                routing.adopt(plan);
            }
        }
    }
}
