//! A clock without a leader.
//!
//! Each mirror counts by itself, and a tick asks them all. It may use a reading once
//!
//! - a majority gave that reading or a lower one, so it is past every tick that ended before, and
//! - a majority has counted past it, so every later tick will be past it.
//!
//! The middle one of three readings is both at once. With only two, the higher is used once the
//! other mirror has counted past it, or been raised to it. So a dead mirror costs no timeout.
//! The idea is from Li and others, "Timestamp as a Service, not an Oracle" (VLDB 2024).
//!
//! Nor need it cost a round trip, since the other two can count in its place. Each mirror keeps a *floor* for
//! each seat, and names the floors in its answers. A reading below a floor that another answer names is not used.
//! Every tick hears from one of those two, so a mirror has as good as counted to the floor that both have.

use std::ops::Range;

use baton_host::planted;
use baton_model::Timestamp;
use serde::{Deserialize, Serialize};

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

/// For each seat, the least reading that may be used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Floors(pub [u64; MAX_MIRRORS]);

impl Floors {
    pub fn and(self, other: Self) -> Self {
        Self(std::array::from_fn(|seat| self.0[seat].max(other.0[seat])))
    }

    pub fn highest(self) -> u64 {
        self.0.into_iter().fold(0, u64::max)
    }
}

/// What the mirrors have answered to one tick.
#[derive(Clone, Copy, Debug)]
pub struct Tally {
    count: u32,
    above: Timestamp,
    readings: [Option<Reading>; MAX_MIRRORS],
    counted_to: [u64; MAX_MIRRORS],
    /// Those that each has named.
    floors: [Floors; MAX_MIRRORS],
}

pub enum Step {
    Wait,
    /// The mirrors that are marked must count at least this far.
    Raise(u64, [bool; MAX_MIRRORS]),
    Use(Ticks),
}

impl Tally {
    pub fn new(count: u32) -> Self {
        Self::above(Timestamp(0), count)
    }

    /// For a tick that should be above this timestamp, if any of its readings is.
    pub fn above(above: Timestamp, count: u32) -> Self {
        let (readings, counted_to, floors) = Default::default();
        Self { count, above, readings, counted_to, floors }
    }

    pub fn read(&mut self, seat: usize, value: u64) {
        self.readings[seat] = self.readings[seat].max(Some(Reading { value, seat }));
        self.raised(seat, value + u64::from(self.count));
    }

    pub fn raised(&mut self, seat: usize, to: u64) {
        self.counted_to[seat] = self.counted_to[seat].max(to);
    }

    /// Takes the floors that came with a reading.
    pub fn hear_of(&mut self, seat: usize, floors: Floors) {
        self.floors[seat] = self.floors[seat].and(floors);
    }

    pub fn floors(&self) -> Floors {
        self.floors.into_iter().fold(Floors::default(), Floors::and)
    }

    pub fn has_answered(&self, seat: usize) -> bool {
        self.readings[seat].is_some()
    }

    pub fn is_below_its_floor(&self, seat: usize) -> bool {
        self.readings[seat].is_some_and(|it| it.value < self.floors().0[seat])
            && !planted!("mirrors-read-below-a-floor")
    }

    /// The lowest reading that a majority gave or stayed under, or a higher one if that keeps the order.
    fn choose(&self, quorum: usize) -> Option<Reading> {
        let readings = self.readings.into_iter().flatten();
        let fit = readings.filter(|it| !self.is_below_its_floor(it.seat));
        let lowest = Reading::choose(fit.clone(), quorum)?;
        let in_order = fit.filter(|it| *it >= lowest && it.timestamp() > self.above).min();
        in_order.filter(|_| !planted!("ticks-take-the-middle")).or(Some(lowest))
    }

    /// The floor that both of the others have for a seat.
    fn kept_floor(&self, seat: usize) -> u64 {
        let kept = (0..MAX_MIRRORS).filter(|&it| it != seat).map(|it| self.floors[it].0[seat]);
        if planted!("mirrors-trust-one-floor") { kept.max() } else { kept.min() }.unwrap_or(0)
    }

    pub fn step(&self, quorum: usize) -> Step {
        let Some(chosen) = self.choose(quorum) else { return Step::Wait };
        let end = chosen.value + u64::from(self.count);
        let is_past: [bool; MAX_MIRRORS] =
            std::array::from_fn(|seat| self.counted_to[seat].max(self.kept_floor(seat)) >= end);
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

    /// The reading after the last.
    pub(crate) fn end(&self) -> u64 {
        self.values.end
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
