//! Block servers, each on a machine of its own.

mod copies;
mod disks;
mod disputes;
mod fences;
mod folders;
mod lone_reads;
mod moves;
mod permits;
mod places;
mod rollbacks;
mod root;
mod stage;
mod storms;
mod twins;

use crate::load::{passes, seeds};

/// A story must end well on every seed, and badly with each of the `bugs` on one of them.
fn tell<F: Future<Output = ()> + 'static>(bugs: &[&str], story: impl Fn() -> F) {
    for seed in seeds(3) {
        assert!(passes(seed, None, story()), "seed {seed}");
    }
    for bug in bugs {
        assert!((0..10).any(|seed| !passes(seed, Some(bug), story())), "{bug} went unnoticed");
    }
}
