//! Choices drawn from the run's seed.
//!
//! Each part of a run has a stream of its own, so that one more poll, packet or key leaves the faults
//! and the workload as they were. Only their interleaving moves.

use std::future::poll_fn;
use std::hash::{BuildHasher, Hash};
use std::ops::{Range, RangeInclusive};
use std::pin::pin;
use std::time::Duration;

use fastrand::Rng;

use crate::world;

pub(crate) struct Streams {
    /// Which task runs next, and which thread stalls.
    pub scheduler: Rng,
    pub network: Rng,
    pub disks: Rng,
    /// What the code under test gets from `baton_host`.
    pub programs: Rng,
    /// What this module's functions draw from. [`apart`] and [`forked`] put another in its place.
    script: Rng,
}

fn stream(seed: u64, name: impl Hash) -> Rng {
    Rng::with_seed(foldhash::quality::FixedState::with_seed(0).hash_one((seed, name)))
}

impl Streams {
    pub fn new(seed: u64) -> Self {
        let names = ["scheduler", "network", "disks", "programs", "script"];
        let [scheduler, network, disks, programs, script] = names.map(|name| stream(seed, name));
        Self { scheduler, network, disks, programs, script }
    }
}

/// Gives `work` a stream that depends only on the seed and the name.
pub fn apart<T>(name: impl Hash, work: impl Future<Output = T>) -> impl Future<Output = T> {
    drawing_from(stream(world::with(|world| world.config.seed), name), work)
}

/// Gives `work` a stream of its own for one draw from the caller's, however many it makes itself.
pub fn forked<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    drawing_from(stream(within(0..=u64::MAX), "fork"), work)
}

async fn drawing_from<T>(mut own: Rng, work: impl Future<Output = T>) -> T {
    let mut swap = || world::with(|world| std::mem::swap(&mut world.random.script, &mut own));
    let mut work = pin!(work);
    poll_fn(|cx| {
        swap();
        let polled = work.as_mut().poll(cx);
        swap();
        polled
    })
    .await
}

pub fn below(limit: usize) -> usize {
    world::with(|world| world.random.script.u64(..limit as u64) as usize)
}

pub fn within(range: RangeInclusive<u64>) -> u64 {
    world::with(|world| world.random.script.u64(range))
}

pub fn one_in(chances: usize) -> bool {
    below(chances) == 0
}

pub fn pick<T: Clone>(choices: &[T]) -> T {
    choices[below(choices.len())].clone()
}

pub fn millis(range: Range<u64>) -> Duration {
    Duration::from_micros(within(range.start * 1000..=range.end * 1000))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_polls_keys_and_draws_change_nothing_that_is_drawn_apart() {
        let draws = |seed, noise| {
            crate::run(seed, async move {
                let bystander = async move {
                    for _ in 0..noise {
                        _ = (below(10), baton_host::random_u64());
                        baton_host::yield_now().await;
                    }
                };
                let drawer = apart("drawer", async {
                    let mut drawn = Vec::new();
                    for _ in 0..10 {
                        forked(async { (0..noise).for_each(|_| _ = below(10)) }).await;
                        baton_host::yield_now().await;
                        drawn.push(below(1000));
                    }
                    drawn
                });
                futures::join!(drawer, bystander).0
            })
        };
        assert_eq!(draws(1, 0), draws(1, 7));
        assert_ne!(draws(1, 0), draws(2, 0));
    }
}
