//! Every interleaving of the shipped voting and clock rules, on three mirrors that may lose a disk.
//!
//! A request and its answer are one step, and any step may be delayed for ever. That covers crashes
//! that keep their disk, and lost, late and reordered messages. A late answer is one that its
//! receiver acts on late.
//!
//! It omits blocks, trims, later decrees, and the growth of the set. The simulator has those.

mod clock;
mod decrees;
mod rebuild;

use std::hash::{BuildHasher, Hash};

use baton_model::HashSet;
use baton_simhost::Config;

trait World: Clone + Hash + 'static {
    fn successors(&self, found: &mut Vec<Self>);
    /// Fails with the property that does not hold.
    fn check(&self) -> Result<(), &'static str>;
}

/// Counts the states. It runs on the simulator's thread, where a bug can be planted.
fn explore(start: impl World, planted: Option<&str>) -> Result<usize, &'static str> {
    let config = Config { planted: planted.map(str::to_owned), ..Config::new(0) };
    baton_simhost::run_with(config, async {
        let hasher = foldhash::quality::FixedState::default();
        let (mut seen, mut unvisited) = (HashSet::default(), vec![start]);
        while let Some(world) = unvisited.pop() {
            if seen.insert(hasher.hash_one(&world)) {
                world.check()?;
                world.successors(&mut unvisited);
            }
        }
        Ok(seen.len())
    })
    .output
}

fn holds(start: impl World) {
    let states = explore(start, None).unwrap();
    println!("{states} states");
    assert!(states > 1000);
}

/// One more proposer or tick with `BATON_MODEL_EXTRA=1`, which takes much time and memory.
fn extra() -> usize {
    std::env::var("BATON_MODEL_EXTRA").map_or(0, |extra| extra.parse().unwrap())
}

#[test]
fn rival_proposers_decide_one_view_and_one_end_of_the_log() {
    holds(decrees::Set::new(&[true, false, true][..2 + extra()], false));
}

#[test]
fn so_they_do_when_a_disk_is_lost() {
    std::thread::scope(|threads| {
        for wishes in [[true, false, true], [false, true, false], [true, true, false]] {
            threads.spawn(move || holds(decrees::Set::new(&wishes[..2 + extra()], true)));
        }
    });
}

#[test]
fn ticks_are_unique_and_never_go_back() {
    holds(clock::Set::new(3 + extra(), 1, false));
    for laggard in [0, 1] {
        holds(clock::Set::new(2 + extra(), laggard, true));
    }
}

#[test]
fn so_they_are_when_a_mirror_has_a_floor() {
    for laggard in rebuild::SEATS {
        holds(clock::Set::new(2 + extra(), laggard, false).with_floors(true));
        holds(clock::Set::new(2 + extra(), laggard, true).with_floors(false));
    }
    for bug in ["mirrors-read-below-a-floor", "mirrors-trust-one-floor"] {
        let start = clock::Set::new(3, 2, false).with_floors(false);
        assert_eq!(explore(start, Some(bug)), Err("a tick never goes back"), "{bug}");
    }
}

#[test]
fn each_rule_is_needed() {
    for (bug, property) in [
        ("mirrors-ignore-an-accepted-decree", "one decree is decided"),
        ("mirrors-end-a-log-at-any-copy", "a confirmed append is in the log"),
        ("mirrors-promise-without-sealing", "a majority holds the fence"),
        ("mirrors-accept-without-the-log", "a majority holds the log"),
    ] {
        assert_eq!(explore(decrees::Set::new(&[true, false], false), Some(bug)), Err(property));
    }
    let bug = Some("mirrors-tick-without-raising");
    assert_eq!(explore(clock::Set::new(2, 0, false), bug), Err("a tick never goes back"));
    for bug in ["mirrors-count-a-former-incarnation", "mirrors-forget-votes-and-clock"] {
        assert!(explore(decrees::Set::new(&[true, false], true), Some(bug)).is_err(), "{bug}");
        assert!(explore(clock::Set::new(2, 0, true), Some(bug)).is_err(), "{bug}");
    }
}
