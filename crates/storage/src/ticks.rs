//! A clock without a leader.
//!
//! Each mirror counts by itself, and a tick asks them all. It may use a reading once
//!
//! - a majority gave that reading or a lower one, so it is past every tick that ended before, and
//! - a majority has counted past it, so every later tick will be past it.
//!
//! The middle one of three readings is both at once. With only two, the higher is used after the
//! other mirror has been raised to it. So a dead mirror costs a round trip, and no timeout.
//! The idea is from Li and others, "Timestamp as a Service, not an Oracle" (VLDB 2024).

use std::ops::Range;

use baton_host::planted;
use baton_model::Timestamp;

use crate::seats::MAX_MIRRORS;

/// What one mirror's counter showed. The `count` readings from this one on belong to the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Reading {
    pub value: u64,
    pub seat: usize,
}

impl Reading {
    /// The lowest of `readings` that a majority gave or stayed under.
    pub fn choose(readings: impl IntoIterator<Item = Self>, quorum: usize) -> Option<Self> {
        let mut sorted = [None; MAX_MIRRORS];
        sorted.iter_mut().zip(readings).for_each(|(place, reading)| *place = Some(reading));
        sorted.sort_unstable();
        sorted.into_iter().flatten().nth(quorum - 1)
    }

    pub fn timestamp(self) -> Timestamp {
        Timestamp(self.value * MAX_MIRRORS as u64 + self.seat as u64)
    }
}

/// What the mirrors have answered to one tick.
#[derive(Clone, Copy, Debug)]
pub struct Tally {
    count: u32,
    readings: [Option<Reading>; MAX_MIRRORS],
    counted_to: [u64; MAX_MIRRORS],
}

pub enum Step {
    Wait,
    /// The mirrors that are marked must count at least this far.
    Raise(u64, [bool; MAX_MIRRORS]),
    Use(Ticks),
}

impl Tally {
    pub fn new(count: u32) -> Self {
        Self { count, readings: [None; MAX_MIRRORS], counted_to: [0; MAX_MIRRORS] }
    }

    pub fn read(&mut self, seat: usize, value: u64) {
        self.readings[seat] = Some(Reading { value, seat });
        self.raised(seat, value + u64::from(self.count));
    }

    pub fn raised(&mut self, seat: usize, to: u64) {
        self.counted_to[seat] = self.counted_to[seat].max(to);
    }

    pub fn step(&self, quorum: usize) -> Step {
        let Some(chosen) = Reading::choose(self.readings.into_iter().flatten(), quorum) else {
            return Step::Wait;
        };
        let end = chosen.value + u64::from(self.count);
        let is_past = self.counted_to.map(|to| to >= end);
        if is_past.iter().filter(|&&is| is).count() >= quorum
            || planted!("mirrors-tick-without-raising")
        {
            Step::Use(Ticks { values: chosen.value..end, seat: chosen.seat })
        } else {
            Step::Raise(
                end,
                std::array::from_fn(|seat| self.readings[seat].is_some() && !is_past[seat]),
            )
        }
    }
}

/// Rising timestamps. They are not consecutive: each names the mirror that it came from, so that no
/// two ticks share one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ticks {
    values: Range<u64>,
    seat: usize,
}

impl Ticks {
    /// The highest of those that have not been taken.
    pub fn highest(&self) -> Option<Timestamp> {
        self.values.clone().next_back().map(|value| self.timestamp(value))
    }

    fn timestamp(&self, value: u64) -> Timestamp {
        Reading { value, seat: self.seat }.timestamp()
    }
}

impl Iterator for Ticks {
    type Item = Timestamp;
    fn next(&mut self) -> Option<Timestamp> {
        self.values.next().map(|value| self.timestamp(value))
    }
}
