//! Choices drawn from the run's seed.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use crate::world;

pub fn below(limit: usize) -> usize {
    world::with(|world| world.rng.u64(..limit as u64) as usize)
}

pub fn within(range: RangeInclusive<u64>) -> u64 {
    world::with(|world| world.rng.u64(range))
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
