//! Decides which spots take posts, and where. It does no I/O, and no answer depends on it.
//!
//! A post takes a little longer than it takes to fetch a leaf that nobody else wants. So it pays only
//! where transactions *queue*, and how often a leaf is used does not show that: the index entries of a
//! hot row are made one at a time, under that row's lock. The measure is therefore how many
//! transactions are waiting at the spot on average. That means the same on any network, and stays high
//! once the spot takes posts.
//!
//! A post whose answer waits for the commit costs less than any fetch. Such inserts count as a queue
//! as soon as they come as often as the writes of a contended leaf.
//!
//! A post costs the same wherever it goes, but a scan on another node has to borrow the leaf. So a spot
//! that one node scans has its home there. That puts an account's entries with the account, whose
//! readers come as errands.

use std::time::Duration;

use baton_model::{BlockId, HashMap, LifeId};
use serde::{Deserialize, Serialize};

use super::deal::Deal;
use super::placement::{Lead, MAX_PLACED, MEMORY, Placed};
use crate::Config;

/// A longer wait was for a fault or for a row, and one such must not count as a queue.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

/// A node that scans a spot gets it once it leads by this many samples, which chance seldom gives it.
const SURE_LEAD: f32 = 3.0;
/// A loan costs about as much as this many posts, so rarer scans don't justify uneven loads.
const POSTS_IN_A_LOAN: f32 = 8.0;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Visit {
    pub spot: BlockId,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// With how long it took. It may have been posted or not.
    Insert(Duration),
    /// An insert whose statement would not wait for a post.
    Entry,
    /// A scan has begun there.
    Scan,
}

#[derive(Clone, Copy, Default)]
struct Demand {
    /// Inserts a second.
    rate: f32,
    /// How many of them are under way on average.
    queue: f32,
    lead: Lead,
    scans: Scans,
}

#[derive(Clone, Copy, Default)]
struct Scans {
    rate: f32,
    samples: f32,
    /// In samples.
    lead: Lead,
}

impl Scans {
    /// Any lead will do for the spot's present `home`.
    fn leader(self, inserts: f32, home: LifeId) -> Option<LifeId> {
        let keeper = self.lead.by(0.0).filter(|&it| it == home);
        let leader = self.lead.by(SURE_LEAD.max(self.samples / 2.0)).or(keeper);
        leader.filter(|_| self.rate * POSTS_IN_A_LOAN >= inserts)
    }

    fn fade(&mut self, factor: f32) {
        (self.rate, self.samples) = (self.rate * factor, self.samples * factor);
        self.lead.fade(factor);
    }
}

pub struct PostPlanner {
    /// The queue at which a spot begins to take posts. It stops at half of that.
    threshold: f32,
    /// The seconds that a visit counts for if it has no time of its own.
    deferred_wait: f32,
    period: Duration,
    demand: HashMap<BlockId, Demand>,
    placed: HashMap<BlockId, Placed>,
}

impl PostPlanner {
    pub fn new(config: &Config, inherited: &[Placed]) -> Self {
        let (threshold, period) = (config.queue_for_posts, config.placement_period);
        let deferred_wait = threshold / config.contended_rate;
        let demand = |it: &Placed| {
            (it.leaf, Demand { rate: it.rate, queue: threshold, ..Demand::default() })
        };
        let placed = inherited.iter().map(|it| (it.leaf, *it)).collect();
        let demand = inherited.iter().map(demand).collect();
        Self { threshold, deferred_wait, period, demand, placed }
    }

    pub fn is_idle(&self) -> bool {
        self.demand.is_empty()
    }

    /// Each visit stands for `weight`.
    pub fn count(&mut self, member: LifeId, visits: &[Visit], weight: u32) {
        let rate = weight as f32 / (MEMORY * self.period.as_secs_f32());
        for visit in visits {
            let demand = self.demand.entry(visit.spot).or_default();
            let took = match visit.purpose {
                Purpose::Insert(took) => took.min(LONGEST_WAIT).as_secs_f32(),
                Purpose::Entry => self.deferred_wait,
                Purpose::Scan => {
                    demand.scans.rate += rate;
                    demand.scans.samples += 1.0;
                    demand.scans.lead.vote(member, 1.0);
                    continue;
                }
            };
            demand.rate += rate;
            demand.queue += rate * took;
            demand.lead.vote(member, rate);
        }
    }

    /// Ends a period. A spot that is among the `contended` leaves takes its posts where its errands go.
    pub fn plan(
        &mut self,
        members: &[LifeId],
        contended: &[Placed],
        deal: &mut Deal,
    ) -> Vec<Placed> {
        let has_queue = |&(spot, demand): &(&BlockId, &Demand)| {
            let margin = if self.placed.contains_key(spot) { 0.5 } else { 1.0 };
            demand.queue >= margin * self.threshold && demand.lead.by(0.95 * demand.rate).is_none()
        };
        let mut spots = Vec::from_iter(self.demand.iter().filter(has_queue));
        spots.sort_unstable_by(|a, b| b.1.rate.total_cmp(&a.1.rate).then(a.0.cmp(b.0)));
        spots.truncate(MAX_PLACED);

        let contended = HashMap::from_iter(contended.iter().map(|it| (it.leaf, it)));
        let place = |(&spot, &Demand { rate, .. }): (&BlockId, &Demand)| {
            let own = Placed {
                leaf: spot,
                home: self
                    .placed
                    .get(&spot)
                    .map_or(LifeId::default(), |it| it.living_home(members)),
                is_at_hub: false,
                attracts_readers: false,
                takes_additions: false,
                rate,
            };
            Placed { rate, ..**contended.get(&spot).unwrap_or(&&own) }
        };
        let mut plan = Vec::from_iter(spots.into_iter().map(place));
        deal.spread(&mut plan, |it| {
            let Demand { rate, lead, scans, .. } = self.demand[&it.leaf];
            let is_held = contended.contains_key(&it.leaf);
            let leader = || lead.by(0.5 * rate).or(scans.leader(rate, it.home));
            is_held.then_some(it.home).or_else(leader)
        });
        self.placed = plan.iter().map(|it| (it.leaf, *it)).collect();

        let (fade, forgotten) = (1.0 - 1.0 / MEMORY, self.threshold / MEMORY / 2.0);
        self.demand.retain(|_, Demand { rate, queue, lead, scans }| {
            (*rate, *queue) = (*rate * fade, *queue * fade);
            lead.fade(fade);
            scans.fade(fade);
            *queue > forgotten
        });
        plan
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: [LifeId; 3] = [LifeId(1), LifeId(2), LifeId(3)];

    /// Has each of `visitors` visit each spot 100 times a second, and take so many milliseconds there.
    fn settle(visitors: &[LifeId], spots: &[(u64, u64)], contended: &[Placed]) -> Vec<Placed> {
        let purpose = |millis| match millis {
            0 => Purpose::Entry,
            _ => Purpose::Insert(Duration::from_millis(millis)),
        };
        let visit = |&(spot, millis)| Visit { spot: BlockId(spot), purpose: purpose(millis) };
        let visits = Vec::from_iter(spots.iter().map(visit));
        let mut planner = PostPlanner::new(&Config::default(), &[]);
        let period = |_| {
            visitors.iter().for_each(|&visitor| planner.count(visitor, &visits, 25));
            planner.plan(&MEMBERS, contended, &mut Deal::new(&MEMBERS, &[]))
        };
        Vec::from_iter((0..100).map(period)).pop().unwrap()
    }

    #[test]
    fn only_a_spot_at_which_several_members_queue_takes_posts() {
        let plan = settle(&MEMBERS, &[(1, 1), (2, 10), (3, 10)], &[]);
        assert_eq!(Vec::from_iter(plan.iter().map(|it| it.leaf.0)), [2, 3]);
        assert_ne!(plan[0].home, plan[1].home);
        assert_eq!(settle(&MEMBERS[..1], &[(2, 40)], &[]), []);
    }

    #[test]
    fn inserts_that_need_no_answer_are_posted_with_no_queue() {
        assert_eq!(settle(&MEMBERS, &[(1, 0)], &[]).len(), 1);
    }

    #[test]
    fn a_spot_goes_to_the_one_member_that_scans_it() {
        let mut planner = PostPlanner::new(&Config::default(), &[]);
        let mut home_with = |scanners: &[LifeId]| {
            let visit = |purpose| [Visit { spot: BlockId(1), purpose }];
            let period = |_| {
                MEMBERS
                    .iter()
                    .for_each(|&member| planner.count(member, &visit(Purpose::Entry), 25));
                scanners
                    .iter()
                    .for_each(|&member| planner.count(member, &visit(Purpose::Scan), 25));
                planner.plan(&MEMBERS, &[], &mut Deal::new(&MEMBERS, &[]))
            };
            Vec::from_iter((0..100).map(period)).pop().unwrap()[0].home
        };
        assert_eq!([home_with(&[]), home_with(&MEMBERS[1..])], [MEMBERS[0]; 2]);
        assert_eq!([home_with(&MEMBERS[2..]), home_with(&[])], [MEMBERS[2]; 2]);
    }

    #[test]
    fn posts_go_where_the_errands_for_their_leaf_go() {
        let (leaf, home) = (BlockId(1), MEMBERS[2]);
        let contended = Placed {
            leaf,
            home,
            is_at_hub: true,
            attracts_readers: true,
            takes_additions: false,
            rate: 900.0,
        };
        let plan = settle(&MEMBERS, &[(1, 10)], &[contended]);
        assert_eq!((plan[0].home, plan[0].is_at_hub), (home, true));
    }
}
