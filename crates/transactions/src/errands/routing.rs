//! Chooses the node for each transaction and each post, by the plan that the oldest member makes (see
//! `placement`, `post_homes` and `territories`). A contended leaf outranks a territory, and no leaf of a divided
//! tree is contended.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use baton_host::Instant;
use baton_model::{BlockId, HashMap, LifeId};
use baton_tree::{Bounds, Tree, TreeId};
use parking_lot::Mutex;

use super::hub_share::Load;
use super::itinerary::Itinerary;
use super::placement::{LeafUse, LeafUses, Placed, Plan, Samples, Usage};
use super::post_homes::{Purpose, Visit};
use super::sampling::{SAMPLES, SampleId, Sampler};
use super::spots;
use super::territories::{Survey, Tenancy, Territories};
use super::trail::Trail;
use crate::Database;
use crate::database::NodeState;
use crate::spans::successor;

/// Spots by their names, each with its rank from the hottest.
type Ranks = HashMap<BlockId, (usize, Placed)>;

pub struct Routing {
    /// One for each worker, so that they share no mutex.
    routers: Box<[Mutex<Router>]>,
    /// The last plan, and the samples that have come for the next.
    pub(super) plan: Mutex<Plan>,
    pub(super) arrivals: Mutex<Vec<(LifeId, Samples)>>,
    pub(super) surveys: Mutex<Vec<Survey>>,
    pub(super) redrawn: tokio::sync::Notify,
    /// One node has all work, so territories don't count.
    pub(super) is_gathered: AtomicBool,
    pub(super) reduced: Mutex<Vec<(LifeId, u8)>>,
    /// Samples that come before then are of sessions that have moved since.
    pub(super) outdated_until: Mutex<Instant>,
    /// Gives the waits of all this node's transactions so far.
    load_meter: OnceLock<Box<dyn Fn() -> Load + Send + Sync>>,
}

#[derive(Default)]
#[repr(align(128))]
struct Router {
    ranks: Arc<Ranks>,
    post_homes: Arc<Ranks>,
    territories: Arc<Territories>,
    transactions: Sampler<LeafUses>,
    survey: Survey,
    visits: Sampler<Visit>,
    unfit: Vec<BlockId>,
    /// Whether any leaf does.
    takes_additions: bool,
    row_trail: Trail,
    spot_trail: Trail,
}

/// The plan's entry for a key, given its leaf's fences and its place's name if those can be guessed.
fn find_placed(
    ranks: &Ranks,
    trail: &mut Trail,
    (tree, key): (TreeId, &[u8]),
    place: Option<(Bounds<'_>, BlockId)>,
) -> Option<Placed> {
    if let Some((bounds, name)) = place
        && let Some(&(_, placed)) = ranks.get(&name)
    {
        trail.note(baton_host::now(), tree, bounds, name);
        return Some(placed);
    }
    let (_, placed) = ranks.get(&trail.find(baton_host::now, tree, key)?)?;
    baton_host::rare!("post: it follows a leaf that has split");
    Some(*placed)
}

impl Default for Routing {
    fn default() -> Self {
        let routers = (0..baton_host::workers()).map(|_| Mutex::default()).collect();
        let (plan, arrivals, surveys, is_gathered, outdated_until, load_meter) = Default::default();
        let (redrawn, reduced) = Default::default();
        Self {
            routers,
            plan,
            arrivals,
            surveys,
            redrawn,
            is_gathered,
            reduced,
            outdated_until,
            load_meter,
        }
    }
}

impl Routing {
    fn router(&self) -> parking_lot::MutexGuard<'_, Router> {
        self.routers[baton_host::worker()].lock()
    }

    pub fn adopt(&self, plan: Plan) {
        let [ranks, post_homes] = [&plan.leaves, &plan.posts].map(|spots| -> Arc<Ranks> {
            Arc::new(spots.iter().enumerate().map(|(rank, it)| (it.leaf, (rank, *it))).collect())
        });
        let takes_additions = plan.leaves.iter().any(|it| it.takes_additions);
        for router in &self.routers {
            let router = &mut *router.lock();
            router.takes_additions = takes_additions;
            (router.ranks, router.post_homes) = (ranks.clone(), post_homes.clone());
        }
        *self.plan.lock() = plan;
    }

    pub fn receive(&self, from: LifeId, samples: Samples) {
        self.arrivals.lock().push((from, samples));
    }

    pub fn adopt_territories(&self, territories: Territories) {
        let territories = Arc::new(territories);
        self.routers.iter().for_each(|it| it.lock().territories = territories.clone());
        self.redrawn.notify_waiters();
    }

    pub(super) fn territories(&self) -> Arc<Territories> {
        self.router().territories.clone()
    }

    fn in_force<'t>(&self, territories: &'t Arc<Territories>) -> Option<&'t Arc<Territories>> {
        (!territories.is_empty() && !self.is_gathered.load(Relaxed)).then_some(territories)
    }

    pub fn receive_survey(&self, survey: Survey) {
        self.surveys.lock().push(survey);
    }

    pub(super) fn add_to_sample(&self, id: &mut SampleId, used: LeafUse) {
        self.router().transactions.reopen(id).push(used);
    }

    pub(super) fn take_samples(&self, load: Load) -> (Samples, Survey) {
        let mut routers = Vec::from_iter(self.routers.iter().map(Mutex::lock));
        let (mut transactions, mut visits): (Vec<_>, Vec<_>) = routers
            .iter_mut()
            .map(|it| &mut **it)
            .map(|it| (&mut it.transactions, &mut it.visits))
            .unzip();
        let (transactions, weight) = Sampler::take_all(&mut transactions);
        let (visits, visit_weight) = Sampler::take_all(&mut visits);
        let unfit = routers.iter_mut().flat_map(|it| std::mem::take(&mut it.unfit)).collect();
        let mut survey = Survey::default();
        survey.weight = weight.max(1);
        routers.iter_mut().for_each(|it| survey.absorb(std::mem::take(&mut it.survey)));
        (Samples { weight, transactions, visit_weight, visits, unfit, load }, survey)
    }

    pub(super) fn load_so_far(&self) -> Load {
        self.load_meter.get().map(|meter| meter()).unwrap_or_default()
    }
}

/// The leaves of one transaction, as they are found.
pub struct Route<'d> {
    node: &'d NodeState,
    is_sampled: bool,
    uses: LeafUses,
    /// `None` unless there are some that count.
    territories: Option<Arc<Territories>>,
    tenancy: Tenancy,
    wants_leaves: bool,
}

impl Database {
    /// Says where to read the waits of all this node's transactions so far. Without that, the hub
    /// keeps its largest size.
    pub fn meter_load_with(&self, meter: impl Fn() -> Load + Send + Sync + 'static) {
        self.0.errands.routing.load_meter.get_or_init(|| Box::new(meter));
    }

    /// For the planner's node, when sessions will have gone to one node within this `time`. Their leaves would
    /// otherwise keep homes on the others for some seconds.
    pub fn forget_homes(&self, time: Duration) {
        *self.0.errands.routing.outdated_until.lock() = baton_host::now() + time;
    }

    /// Says whether one node is to have all work.
    pub fn set_gathered(&self, is_gathered: bool) {
        self.0.errands.routing.is_gathered.store(is_gathered, Relaxed);
    }

    /// Names the members that are slow or new, each with the percentage of an even share of homes that it is to have.
    pub fn reduce_shares(&self, reduced: &[(LifeId, u8)]) {
        reduced.clone_into(&mut self.0.errands.routing.reduced.lock());
    }

    /// Tells the planner of a transaction that was not routed.
    pub fn add_to_survey(&self, tenancy: &Tenancy) {
        self.0.errands.routing.router().survey.count(tenancy);
    }

    /// `None` unless territories count, and its own has a living owner.
    pub fn owner_of_tenant(&self, tenant: &[u8]) -> Option<LifeId> {
        let routing = &self.0.errands.routing;
        let owner = routing.in_force(&routing.router().territories)?.owner_of_tenant(tenant);
        owner.filter(|&it| self.0.life.view().has(it))
    }

    /// Whether most of the cluster's writing can be divided by tenant.
    pub fn has_divisible_work(&self) -> bool {
        self.0.errands.routing.router().territories.is_most_work
    }

    /// Whether the plan has any leaf that takes additions.
    pub fn takes_additions(&self) -> bool {
        self.0.errands.routing.router().takes_additions
    }

    /// `None` if the next transaction is to run here whatever its leaves are.
    pub fn route(&self) -> Option<Route<'_>> {
        let router = &mut *self.0.errands.routing.router();
        let is_sampled = router.transactions.chooses_next();
        let territories = self.0.errands.routing.in_force(&router.territories).cloned();
        let wants_leaves = is_sampled || !router.ranks.is_empty();
        (wants_leaves || territories.is_some()).then(|| {
            let (uses, tenancy) = Default::default();
            Route { node: &self.0, is_sampled, uses, territories, tenancy, wants_leaves }
        })
    }
}

impl Route<'_> {
    /// Whether any more of them could matter.
    pub fn wants_tenants(&self) -> bool {
        let is_open = |it: &Arc<Territories>| it.owner_of_writes(&self.tenancy).is_none();
        self.is_sampled || self.territories.as_ref().is_some_and(is_open)
    }

    pub fn wants_leaves(&self) -> bool {
        self.wants_leaves
    }

    pub fn tenancy(&mut self) -> &mut Tenancy {
        &mut self.tenancy
    }

    fn is_divided(&self, tree: Tree) -> bool {
        self.territories.as_ref().is_some_and(|it| it.owner_of_key(tree, &[]).is_some())
    }

    /// Adds the leaf of a row that is read or written by its key. It takes no wait.
    pub fn add_row(&mut self, tree: Tree, key: &[u8], usage: Usage) {
        if self.is_divided(tree) {
            return;
        }
        let forest = self.node.forest();
        // A node that sends a leaf's work away never visits it, and so would not see it split.
        if self.is_sampled {
            forest.refresh_parent(tree, key);
        }
        forest.guess_leaf(tree, key).inspect(|&leaf| self.add(LeafUse { leaf, usage }));
    }

    /// Adds the tree's edge, if that is where a new key goes.
    pub fn add_insert(&mut self, tree: Tree, key: &[u8]) {
        let forest = self.node.forest();
        if forest.guess_leaf(tree, key).is_some_and(|it| Some(it) == forest.guess_last_leaf(tree)) {
            self.add_edge(tree);
        }
    }

    pub fn add_edge(&mut self, tree: Tree) {
        if !self.is_divided(tree) {
            self.add(LeafUse { leaf: spots::edge(tree), usage: Usage::Lock });
        }
    }

    fn add(&mut self, new: LeafUse) {
        match self.uses.iter_mut().find(|old| old.leaf == new.leaf) {
            Some(old) => old.usage = old.usage.max(new.usage),
            None => self.uses.push(new),
        }
    }

    pub fn course(self) -> Course {
        self.course_with(None).0
    }

    /// `remembered` is a leaf that the transaction is likely to need too. It joins the sample only if that comes true.
    pub fn course_with(self, remembered: Option<LeafUse>) -> (Course, Itinerary) {
        let Self { node, is_sampled, uses, territories, tenancy, .. } = self;
        let draws = [node.draw_of(&uses), node.draw_of(remembered.as_slice())];
        let draw = draws.into_iter().flatten().min_by_key(|it| it.pull.rank);
        let sample = is_sampled.then(|| {
            let router = &mut *node.errands.routing.router();
            router.survey.count(&tenancy);
            router.transactions.add(uses.clone())
        });
        let pull =
            draw.map(|it| it.pull).or_else(|| node.pull_of(territories?.owner_of(&tenancy)?));
        let course =
            pull.map_or(Course::Posting, |it| it.other_home.map_or(Course::Home, Course::Away));
        (course, Itinerary::new(uses, sample, pull.map(|it| it.rank)))
    }
}

/// The hottest of some leaves whose home is the better place for a transaction that uses them so.
#[derive(Clone, Copy)]
pub(super) struct Draw {
    pub used: LeafUse,
    pub pull: Pull,
}

#[derive(Clone, Copy)]
pub(super) struct Pull {
    /// The lowest wins.
    pub rank: usize,
    /// `None` if its home is this node.
    pub other_home: Option<LifeId>,
}

/// Where a transaction is to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    /// At this other node, which is the home of its hottest leaf.
    Away(LifeId),
    /// Here, since this is that home.
    Home,
    /// Here, since it needs no contended leaf. It has time to post.
    Posting,
}

/// Where a post is to go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Target {
    pub home: LifeId,
    pub spot: BlockId,
}

/// Times an insert that has been chosen for the sample.
#[derive(Clone, Copy, Default)]
pub struct Stopwatch(Option<(BlockId, Instant)>);

impl NodeState {
    pub(super) fn draw_of(&self, uses: &[LeafUse]) -> Option<Draw> {
        uses.first()?;
        let router = self.errands.routing.router();
        let ranked = uses.iter().filter_map(|&used| Some((used, router.ranks.get(&used.leaf)?)));
        let drawing = ranked.filter(|(used, (_, placed))| placed.attracts(used.usage));
        let (used, (rank, placed)) = drawing.min_by_key(|(_, (rank, _))| *rank)?;
        Some(Draw { used, pull: Pull { rank: *rank, other_home: self.other_home_of(placed) } })
    }

    /// `None` unless the tree is divided.
    pub(super) fn owner_of_key(&self, tree: Tree, key: &[u8]) -> Option<LifeId> {
        let routing = &self.errands.routing;
        routing.in_force(&routing.router().territories)?.owner_of_key(tree, key)
    }

    /// That of a territory, to its owner or a dead one's heir.
    pub(super) fn pull_of(&self, owner: LifeId) -> Option<Pull> {
        let view = self.life.view();
        let home = match view.has(owner) {
            true => owner,
            false if baton_host::planted!("territory-has-no-heir") => return None,
            false => self.errands.routing.territories().heir_of(owner, |it| view.has(it))?,
        };
        let other_home = (home != self.id).then_some(home);
        other_home.inspect(|_| baton_host::rare!("territories: another member's draws some work"));
        Some(Pull { rank: usize::MAX, other_home })
    }

    /// `None` if that is this node.
    fn other_home_of(&self, placed: &Placed) -> Option<LifeId> {
        let view = self.life.view();
        let home = match view.has(placed.home) {
            true => placed.home,
            false => placed.living_home(&Vec::from_iter(view.lives())),
        };
        (home != self.id).then_some(home)
    }

    /// Whether the pipelines that lock a leaf's rows come to this node.
    pub(crate) fn is_home_of_locks(&self, leaf: BlockId) -> bool {
        let placed = self.errands.routing.router().ranks.get(&leaf).map(|&(_, placed)| placed);
        placed.is_some_and(|placed| self.other_home_of(&placed).is_none())
    }

    /// `None` unless the key's spot takes posts on another node, and its leaf is not here anyway.
    pub(crate) fn post_target(&self, tree: Tree, key: &[u8]) -> Option<Target> {
        if self.errands.routing.router().post_homes.is_empty() || tree.is_fixed() {
            return None;
        }
        let find = |place: Option<(Bounds<'_>, BlockId)>| {
            let Router { post_homes, spot_trail, .. } = &mut *self.errands.routing.router();
            find_placed(post_homes, spot_trail, (tree.id, key), place)
        };
        let found = self.forest().guess_bounds(tree, key, |bounds| {
            let spot = spots::of(tree, key, bounds);
            // Scattered keys in one leaf go by either fence, and two homes would take it from each other.
            let by_high = spots::by_high_fence(tree, bounds);
            let is_placed = self.errands.routing.router().post_homes.contains_key(&by_high);
            (bounds.leaf, spot, find(Some((bounds, if is_placed { by_high } else { spot }))))
        });
        // The holder's answer will then name another spot, which has the way to the leaf renewed.
        let (leaf, spot, placed) = found.unwrap_or_else(|| (tree.root, BlockId(0), find(None)));
        let home = self.other_home_of(&placed?)?;
        self.forest().try_write(tree, leaf, key).is_none().then_some(Target { home, spot })
    }

    /// `None` unless the key's leaf is contended. Its home may be this node.
    pub(crate) fn addition_target(&self, tree: Tree, key: &[u8]) -> Option<Target> {
        let placed = self.placement_of(tree, key)?;
        Some(Target { home: self.other_home_of(&placed).unwrap_or(self.id), spot: placed.leaf })
    }

    /// `None` unless the key's leaf is contended.
    pub(crate) fn placement_of(&self, tree: Tree, key: &[u8]) -> Option<Placed> {
        let find = |bounds: Bounds<'_>| {
            let Router { ranks, row_trail, .. } = &mut *self.errands.routing.router();
            find_placed(ranks, row_trail, (tree.id, key), Some((bounds, bounds.leaf)))
        };
        self.forest().guess_bounds(tree, key, find).unwrap_or_else(|| {
            let (leaf, high) = (self.forest().guess_leaf(tree, key)?, successor(key));
            find(Bounds { leaf, low: key, high: Some(&high) })
        })
    }

    /// Tells the planner of an addition that has had to take a lock.
    pub(crate) fn note_unfit(&self, tree: Tree, key: &[u8]) {
        let leaf = self.forest().guess_leaf(tree, key);
        let unfit = &mut self.errands.routing.router().unfit;
        unfit.extend(leaf.filter(|_| unfit.len() < SAMPLES));
    }

    /// The key's leaf, and its spot. The system's own trees have none.
    fn guess_spot(&self, tree: Tree, key: &[u8]) -> Option<(BlockId, BlockId)> {
        let name = |bounds: Bounds<'_>| (bounds.leaf, spots::of(tree, key, bounds));
        self.forest().guess_bounds(tree, key, name).filter(|_| !tree.is_fixed())
    }

    /// Call it before a change that could be posted, and [`Self::end_visit`] if that was made.
    pub(crate) fn begin_visit(&self, tree: Tree, key: &[u8]) -> Stopwatch {
        let is_sampled = self.errands.routing.router().visits.chooses_next();
        let spot = is_sampled.then(|| self.guess_spot(tree, key)).flatten();
        Stopwatch(spot.map(|(_, spot)| (spot, baton_host::now())))
    }

    pub(crate) fn end_visit(&self, Stopwatch(sampled): Stopwatch) {
        if let Some((spot, began)) = sampled {
            let purpose = Purpose::Insert(began.elapsed());
            self.errands.routing.router().visits.add(Visit { spot, purpose });
        }
    }

    /// Counts an insert whose statement would not wait for a post.
    pub(crate) fn note_deferrable(&self, tree: Tree, key: &[u8]) {
        if let Stopwatch(Some((spot, _))) = self.begin_visit(tree, key) {
            self.errands.routing.router().visits.add(Visit { spot, purpose: Purpose::Entry });
        }
    }

    /// Counts a scan whose first entry has this key.
    pub(crate) fn note_scan(&self, tree: Tree, key: &[u8], bounds: Bounds<'_>) {
        let router = &mut *self.errands.routing.router();
        if !router.post_homes.is_empty() && router.visits.chooses_next() {
            let spot = spots::of(tree, key, bounds);
            if router.post_homes.contains_key(&spot) {
                router.visits.add(Visit { spot, purpose: Purpose::Scan });
            }
        }
    }
}
