//! Random runs: they pass, they repeat, and they notice planted bugs.

use baton_sim::{Stack, Sweep, marks, simulate_seed};

fn all_pass(sweep: &Sweep) {
    assert!(all_pass_with_enough_faults(sweep), "too few faults");
}

/// Fails unless all pass.
fn all_pass_with_enough_faults(sweep: &Sweep) -> bool {
    let summary = sweep.run(|_, _, _| {});
    if let Some((&seed, violation)) = summary.failures.first_key_value() {
        panic!("{violation}\n{}", sweep.replay_command(seed));
    }
    assert!(summary.commits >= 1000 * summary.seeds, "{summary}");
    summary.faults.values().sum::<u64>() >= 3 * summary.seeds
}

#[test]
fn the_whole_cluster_keeps_its_promises() {
    all_pass(&Sweep::new(Stack::Sql, 0..16));
}

#[test]
fn a_rows_queue_goes_on_after_an_eviction() {
    let mut sweeps = (6_000_498..6_000_520).map(|seed| Sweep::new(Stack::Sql, seed..seed + 1));
    assert!(sweeps.any(|sweep| all_pass_with_enough_faults(&sweep)));
}

#[test]
fn the_shared_cache_keeps_its_promises() {
    all_pass(&Sweep::new(Stack::Blocks, 0..32));
}

#[test]
fn a_seed_gives_the_same_trace_twice_through_crashes() {
    let repeats_and_recovers = |seed| {
        let [first, again, other] =
            [seed, seed, seed + 1].map(|seed| simulate_seed(Stack::Sql, seed, None));
        assert!(first.verdict.is_ok());
        assert_eq!(
            (first.trace, first.polls, first.commits),
            (again.trace, again.polls, again.commits)
        );
        assert_ne!(first.trace, other.trace);
        first.marks.contains_key("recovery: the scan begins")
    };
    // Which seeds crash a node changes with the code.
    assert!((1..8).any(repeats_and_recovers));
}

/// Bugs that need a precise race are exposed by a story or by their own crate's tests, which name
/// them. Random runs must catch all the others, with no change to the workload or the faults.
#[test]
fn every_planted_bug_is_caught() {
    for bug in marks::unclaimed_bugs() {
        let catch = |stack, seeds| {
            let sweep = Sweep { bug: Some(bug.clone()), ..Sweep::new(stack, 0..seeds) };
            let (seed, violation) = sweep.run(|_, _, _| {}).failures.pop_first()?;
            println!("{bug}: {stack:?} seed {seed}: {:?}", violation.checker);
            Some(())
        };
        // Errands and sequences lie above the cache.
        let is_above = bug.starts_with("errand") || bug.starts_with("sequence");
        let block_seeds = if is_above { 0 } else { 200 };
        let caught = catch(Stack::Blocks, block_seeds).or_else(|| catch(Stack::Sql, 100));
        assert!(caught.is_some(), "{bug} went unnoticed");
    }
}
