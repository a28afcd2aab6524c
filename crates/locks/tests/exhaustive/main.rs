//! Every interleaving of the shipped lock and recovery state machines, for one block.
//!
//! The model has FIFO links, views that each node adopts late or skips, logs that lose their
//! unflushed tails, and storage calls that end in any order. A dead node's messages may still
//! arrive. It checks that
//! - no node has a lock while another has the exclusive one,
//! - a writer gets the newest version, and a reader one at least as new as was durable when it asked,
//! - a hint shows no change that is not durable,
//! - a log is retired only when storage holds its changes, and no replay finds a gap,
//! - no assertion in the state machines fails, and
//! - when nothing more can happen, nobody waits and no dead log remains.
//!
//! It omits other blocks, pins and lingering, a node that runs on after its eviction, and the
//! messages of pass one, which it does in one step. The simulator has all of those.

mod world;

use stateright::{Checker, Model, Property};
use world::{Action, Budget, World};

struct Scenario {
    nodes: u32,
    budget: Budget,
}

impl Model for Scenario {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.nodes, self.budget)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        world.due(actions);
        world.optional(actions);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let attempt = std::panic::catch_unwind(|| world.after(action));
        Some(attempt.unwrap_or_else(|_| world.broken()))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no assertion fails", |_, world: &World| !world.is_broken),
            Property::always("one exclusive holder", |_, world: &World| world.locks_exclude()),
            Property::always("nothing is stuck", |_, world: &World| !world.is_stuck()),
        ]
    }
}

fn check(nodes: u32, budget: Budget) {
    let checker = Scenario { nodes, budget }.checker().threads(baton_host::cores());
    let checker = checker.finish_when(stateright::HasDiscoveries::Any).spawn_dfs().join();
    println!("{nodes} nodes, {budget:?}: {} states", checker.unique_state_count());
    if let Some((property, path)) = checker.discoveries().into_iter().next() {
        panic!("\"{property}\" fails after {:#?}", path.into_actions());
    }
    assert!(checker.unique_state_count() > 1000);
}

/// Each test's writes, and more with `BATON_MODEL_EXTRA=1`, which takes minutes on many cores.
fn writes(usual: u8) -> Budget {
    let extra: u8 = std::env::var("BATON_MODEL_EXTRA").map_or(0, |extra| extra.parse().unwrap());
    Budget { writes: usual + extra, ..Budget::default() }
}

#[test]
fn three_nodes_and_two_crashes() {
    check(3, Budget { crashes: 2, ..writes(3) });
}

#[test]
fn four_nodes_and_two_crashes() {
    check(4, Budget { crashes: 2, ..writes(2) });
}

#[test]
fn readers_and_two_crashes() {
    check(3, Budget { reads: 2, crashes: 2, ..writes(1) });
}

#[test]
fn a_join_and_two_crashes() {
    check(2, Budget { joins: 1, crashes: 2, ..writes(2) });
}

#[test]
fn checkpoints_evictions_and_a_crash() {
    check(3, Budget { checkpoints: 1, evictions: 1, crashes: 1, ..writes(2) });
}

#[test]
fn hints_and_a_crash() {
    check(3, Budget { hints: 1, reads: 1, crashes: 1, ..writes(2) });
}

#[test]
fn everything_at_once() {
    check(2, Budget { reads: 1, crashes: 2, joins: 1, checkpoints: 1, evictions: 1, ..writes(1) });
}

#[test]
fn an_heir_and_two_crashes() {
    check(3, Budget { offers: 1, crashes: 2, ..writes(2) });
}

#[test]
fn an_heir_beside_readers_and_evictions() {
    check(3, Budget { offers: 1, reads: 1, evictions: 1, crashes: 1, ..writes(1) });
}

#[test]
fn an_heir_beside_writers_and_evictions() {
    check(3, Budget { offers: 1, evictions: 1, crashes: 1, ..writes(2) });
}

#[test]
fn two_heirs_and_a_join() {
    check(2, Budget { offers: 2, joins: 1, crashes: 1, ..writes(2) });
}
