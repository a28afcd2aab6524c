//! Carries samples to the planner, which is the oldest member, and its plans back.
//!
//! Every period, each member sends a bounded sample of its transactions' leaves and tenants, and the planner
//! sends back what has changed. An idle cluster falls silent.

use std::sync::atomic::Ordering::Relaxed;

use baton_model::{BlockId, LifeId, View, ViewNumber};

use super::placement::{Placed, Plan, Planner, Samples};
use super::territories::{Survey, TerritoryPlanner};
use crate::Result;
use crate::database::NodeState;
use crate::peers::Message;

/// The parts of a plan that members act on.
type Homes = [Vec<(BlockId, LifeId, bool, bool)>; 2];

struct Planners {
    leaves: Planner,
    territories: TerritoryPlanner,
    /// The views in which each last told the members, and what it said of homes.
    told_homes: Option<(ViewNumber, Homes)>,
    told_territories: Option<ViewNumber>,
}

impl NodeState {
    /// Sends samples, and plans while this is the oldest member, until the life ends.
    pub async fn place_leaves(&self) -> Result<()> {
        let (routing, config) = (&self.errands.routing, &self.config);
        let (mut planners, mut reported) = (None, routing.load_so_far());
        loop {
            baton_host::sleep(config.placement_period).await;
            let earlier = std::mem::replace(&mut reported, routing.load_so_far());
            let (samples, survey) = routing.take_samples(reported.since(earlier));
            let view = self.life.view();
            if let Some(oldest) = view.lives().next().filter(|&it| it != self.id) {
                if !samples.transactions.is_empty() || !samples.visits.is_empty() {
                    self.tell(oldest, &Message::Samples(samples));
                }
                if survey.is_news() {
                    self.tell(oldest, &Message::Survey(survey));
                }
                continue;
            }
            let planners = planners.get_or_insert_with(|| Planners {
                leaves: Planner::new(config, &routing.plan.lock()),
                territories: TerritoryPlanner::new(config, &routing.territories()),
                told_homes: None,
                told_territories: None,
            });
            self.plan_territories(planners, &view, survey);
            self.plan_homes(planners, &view, samples).await;
        }
    }

    /// The members that may have homes and territories.
    fn homeowners(&self, view: &View) -> Vec<LifeId> {
        match baton_host::planted!("laggard-keeps-its-homes") {
            true => view.lives().collect(),
            false => self.life.unspared(view),
        }
    }

    /// Shows the simulator who has been given work, among the members of `view` (rules 32 and 33).
    fn observe_deal(&self, kind: &'static str, view: &View, owners: impl Iterator<Item = LifeId>) {
        if baton_host::SIMULATION {
            let numbers = |lives: Vec<LifeId>| {
                Vec::from_iter([self.id].into_iter().chain(lives).map(|it| it.0.into()))
            };
            baton_host::observe("plans-among", &numbers(view.lives().collect()));
            baton_host::observe(kind, &numbers(owners.collect()));
        }
    }

    fn tell_others(&self, view: &View, message: &Message) {
        view.lives().filter(|&it| it != self.id).for_each(|member| self.tell(member, message));
    }

    fn plan_territories(&self, planners: &mut Planners, view: &View, own: Survey) {
        let routing = &self.errands.routing;
        let mut surveys = std::mem::take(&mut *routing.surveys.lock());
        surveys.push(own);
        let (before, members) = (routing.territories(), self.homeowners(view));
        let plan = planners.territories.plan(&members, surveys);
        // Another planner may have told only some of the members before it died.
        let is_new_view = planners.told_territories.replace(view.number) != Some(view.number);
        if *plan == *before && !is_new_view {
            return;
        }
        if plan.is_most_work && !before.is_most_work {
            baton_host::rare!("territories: the work is divided");
            // The homes that their leaves had would draw transactions for seconds yet.
            *routing.outdated_until.lock() =
                baton_host::now() + self.config.placement_period * 3 / 2;
        }
        self.observe_deal("territories", view, plan.owners());
        self.tell_others(view, &Message::Territories(plan.clone()));
        routing.adopt_territories(plan.clone());
    }

    async fn plan_homes(&self, planners: &mut Planners, view: &View, own: Samples) {
        let (routing, planner) = (&self.errands.routing, &mut planners.leaves);
        let mut arrivals = std::mem::take(&mut *routing.arrivals.lock());
        arrivals.push((self.id, own));
        if baton_host::now() < *routing.outdated_until.lock() {
            *planner = Planner::new(&self.config, &Plan::default());
            arrivals.clear();
        }
        planner.hasten(arrivals.iter_mut().map(|(_, samples)| samples));
        for (from, samples) in arrivals {
            planner.count(from, &samples);
            baton_host::yield_now().await;
        }
        let (was_idle, mut reduced) = (planner.is_idle(), routing.reduced.lock().clone());
        reduced.retain(|_| !baton_host::planted!("laggard-keeps-its-homes"));
        let plan = planner.plan(&self.homeowners(view), &reduced);
        if was_idle && routing.plan.lock().is_empty() {
            return;
        }
        let home = |it: &Placed| (it.leaf, it.home, it.attracts_readers, it.takes_additions);
        let homes = [&plan.leaves, &plan.posts].map(|it| Vec::from_iter(it.iter().map(home)));
        let news = Some((view.number, homes));
        if std::mem::replace(&mut planners.told_homes, news) != planners.told_homes {
            let homes = plan.leaves.iter().chain(&plan.posts).map(|it| it.home);
            self.observe_deal("homes", view, homes);
            self.tell_others(view, &Message::Plan(plan.clone()));
            routing.adopt(plan);
        }
    }

    /// Makes this member's territory begin with a leaf and a parent of its own in each tree. It looks again in each
    /// period, since a merge may undo that.
    pub async fn keep_borders(&self) -> Result<()> {
        let (routing, forest) = (&self.errands.routing, self.forest());
        loop {
            let (changed, territories) = (routing.redrawn.notified(), routing.territories());
            if territories.is_empty() {
                changed.await;
                continue;
            }
            let cut = async |(tree, least)| {
                let levels = forest.height(tree).await?.clamp(1, 2);
                forest.cut_at(tree, least, levels).await
            };
            // A tree may have been dropped, or the disk be full. Either only leaves a leaf shared.
            if !routing.is_gathered.load(Relaxed) && !baton_host::planted!("borders-are-not-cut") {
                futures::future::join_all(territories.borders_of(self.id).map(cut)).await;
            }
            let _unchanged = baton_host::timeout(self.config.placement_period, changed).await;
        }
    }
}
