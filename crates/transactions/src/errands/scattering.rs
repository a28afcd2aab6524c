//! Decides which trees are *scattered*. It does no I/O, and no answer depends on it.
//!
//! When all nodes write all over a tree, nearly every write finds its leaf on another node, and moves
//! 8 KiB for the sake of a few bytes. If those writes could be posts, the leaves had better stay put. So
//! each leaf of a scattered tree has its home at its master, which every node knows without a plan.
//!
//! A tree whose leaves are each used by one node is left alone, since those writes need no message at
//! all (journal/scattering.md).

use std::time::Duration;

use baton_model::{BlockId, HashMap, LifeId};
use baton_tree::TreeId;

use super::placement::MEMORY;
use crate::Config;

/// How many leaves' last writers are remembered.
const MOST_LEAVES: usize = 1 << 16;
const MOST_TREES: usize = 64;
/// A write that can't be posted takes its leaf from its home, which must then fetch it back.
const POSTS_TO_A_FETCH: f32 = 8.0;

/// What it takes for a tree to be scattered.
#[derive(Clone, Copy, Debug)]
pub struct Scattering {
    /// Writes a second that could be posts.
    pub posts: f32,
    /// Sampled leaves that another node has written than the last time.
    pub moves: f32,
    /// How many times as many as the same node has written. An even spread over five nodes gives four.
    pub moves_to_a_stay: f32,
}

/// Writes a second, and counts of samples.
#[derive(Clone, Copy, Default)]
struct Traffic {
    posts: f32,
    fetches: f32,
    moves: f32,
    stays: f32,
    is_scattered: bool,
}

pub struct Scatterer {
    needed: Scattering,
    period: Duration,
    trees: HashMap<TreeId, Traffic>,
    last_writers: HashMap<BlockId, LifeId>,
}

impl Scatterer {
    pub fn new(config: &Config, inherited: &[TreeId]) -> Self {
        let (needed @ Scattering { posts, moves, .. }, period) =
            (config.scattering, config.placement_period);
        let traffic = Traffic { posts, moves, is_scattered: true, ..Traffic::default() };
        let trees = inherited.iter().map(|&tree| (tree, traffic)).collect();
        Self { needed, period, trees, last_writers: HashMap::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.trees.is_empty()
    }

    /// Counts a sampled write, which stands for `weight`.
    pub fn count(
        &mut self,
        member: LifeId,
        (tree, leaf): (TreeId, BlockId),
        weight: u32,
        can_be_posted: bool,
    ) {
        let traffic = self.trees.entry(tree).or_default();
        *if can_be_posted { &mut traffic.posts } else { &mut traffic.fetches } +=
            weight as f32 / (MEMORY * self.period.as_secs_f32());
        if self.last_writers.len() == MOST_LEAVES {
            self.last_writers.clear();
        }
        if let Some(last) = self.last_writers.insert(leaf, member) {
            *if last == member { &mut traffic.stays } else { &mut traffic.moves } += 1.0;
        }
    }

    /// Ends a period. A tree that has passed the thresholds must fall to half of one to change back.
    pub fn plan(&mut self) -> Vec<TreeId> {
        let (mut scattered, needed, fade) = (Vec::new(), self.needed, 1.0 - 1.0 / MEMORY);
        self.trees.retain(|&tree, Traffic { posts, fetches, moves, stays, is_scattered }| {
            let margin = if *is_scattered { 0.5 } else { 1.0 };
            *is_scattered = *posts >= margin * needed.posts.max(POSTS_TO_A_FETCH * *fetches)
                && *moves >= margin * needed.moves.max(needed.moves_to_a_stay * *stays);
            match std::env::var("SCATTER").as_deref() {
                Ok("0") => *is_scattered = false,
                Ok("1") => *is_scattered = *posts > POSTS_TO_A_FETCH * *fetches,
                _ => {}
            } // TRIAL
            scattered.extend(is_scattered.then_some(tree));
            [&mut *posts, &mut *fetches, moves, stays].into_iter().for_each(|it| *it *= fade);
            *is_scattered || *posts + *fetches > 1.0
        });
        if self.trees.is_empty() {
            self.last_writers = HashMap::default();
        }
        scattered.sort_unstable();
        scattered.truncate(MOST_TREES);
        scattered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a tree is scattered after 25 s of 2,000 writes a second to 50 leaves. `writer` takes the
    /// number of a write, and one in `fetch_every` of those can't be posted.
    fn settle(scatterer: &mut Scatterer, writer: fn(u32) -> u32, fetch_every: u32) -> bool {
        let period = |_| {
            for write in 0..500 {
                let place = (TreeId(9), BlockId((write % 50).into()));
                scatterer.count(LifeId(writer(write)), place, 1, write % fetch_every > 0);
            }
            scatterer.plan()
        };
        Vec::from_iter((0..100).map(period)).pop().unwrap() == [TreeId(9)]
    }

    #[test]
    fn a_tree_is_scattered_only_while_many_nodes_could_post_to_the_same_leaves() {
        let scatterer = &mut Scatterer::new(&Config::default(), &[]);
        let (any_node, by_key) = (|write| write % 7, |write| write % 5);
        assert!(!settle(scatterer, by_key, 100));
        assert!(settle(scatterer, any_node, 100));
        assert!(!settle(scatterer, by_key, 100));
        assert!(!settle(scatterer, any_node, 3));
    }

    #[test]
    fn a_new_planner_keeps_a_tree_scattered_until_it_has_cooled() {
        let mut scatterer = Scatterer::new(&Config::default(), &[TreeId(9)]);
        assert_eq!(scatterer.plan(), [TreeId(9)]);
        (0..200).for_each(|_| drop(scatterer.plan()));
        assert!(scatterer.is_idle());
    }
}
