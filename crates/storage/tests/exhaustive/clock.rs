//! Ticks that begin at any time, on counters that start out apart, one of which may be put ahead.

use baton_host::planted;
use baton_storage::ticks::{Step, Tally};

use crate::World;
use crate::rebuild::{Answers, QUORUM, Rebuild, SEATS, VICTIM, Work};

/// Past what the ticks alone can reach.
const AHEAD: u64 = 20;

#[derive(Clone, Hash)]
pub struct Set {
    counters: [u64; 3],
    rebuild: Rebuild,
    unbegun: usize,
    /// The mirror that clients may put ahead before a tick.
    laggard: usize,
    under_way: Vec<Tick>,
    issued: Vec<u64>,
    broken: Option<&'static str>,
}

#[derive(Clone, Hash)]
struct Tick {
    /// The highest timestamp that had been issued when it first asked for a reading.
    after: Option<Option<u64>>,
    /// Each mirror's reading, and how far it has been raised.
    answers: Answers<(Option<u64>, u64)>,
}

impl Set {
    pub fn new(ticks: usize, laggard: usize, loses_a_disk: bool) -> Self {
        let (rebuild, under_way, issued) = (Rebuild::NotBegun(loses_a_disk), vec![], vec![]);
        Self {
            counters: [3, 1, 2],
            rebuild,
            unbegun: ticks,
            laggard,
            under_way,
            issued,
            broken: None,
        }
    }

    fn advance(&self, index: usize, found: &mut Vec<Self>) {
        let mut after = |change: &dyn Fn(&mut Self)| {
            found.push(self.clone());
            change(found.last_mut().unwrap());
        };
        let (tick, mut tally) = (&self.under_way[index], Tally::new(1));
        for seat in SEATS {
            let (reading, raised) = tick.answers.from[seat].unwrap_or_default();
            tally.raised(seat, raised);
            match reading {
                Some(reading) => tally.read(seat, reading),
                None if self.rebuild.votes(seat) => after(&|set| {
                    let tick = &mut set.under_way[index];
                    tick.after.get_or_insert(set.issued.last().copied());
                    let answer = tick.answers.hear_from(seat, set.rebuild).get_or_insert_default();
                    answer.0 = Some(set.counters[seat]);
                    set.counters[seat] += 1;
                }),
                None => {}
            }
        }
        let raise = |set: &mut Self, seat: usize, to: u64| {
            set.counters[seat] = set.counters[seat].max(to);
            let answer = set.under_way[index].answers.hear_from(seat, set.rebuild);
            answer.get_or_insert_default().1 = to;
        };
        if tick.after.is_none() && self.rebuild.votes(self.laggard) {
            after(&|set| raise(set, set.laggard, AHEAD));
        }
        match tally.step(QUORUM) {
            Step::Wait => {}
            Step::Raise(to, is_short) => {
                for seat in SEATS.filter(|&seat| is_short[seat] && self.rebuild.votes(seat)) {
                    after(&|set| raise(set, seat, to));
                }
            }
            Step::Use(ticks) => after(&|set| {
                let timestamp = ticks.highest().unwrap().0;
                if Some(timestamp) <= set.under_way.remove(index).after.flatten() {
                    set.broken = Some("a tick never goes back");
                } else if set.issued.contains(&timestamp) {
                    set.broken = Some("no timestamp is issued twice");
                }
                set.issued.push(timestamp);
                set.issued.sort_unstable();
            }),
        }
    }
}

impl World for Set {
    fn successors(&self, found: &mut Vec<Self>) {
        if self.unbegun > 0 {
            let mut set = Self { unbegun: self.unbegun - 1, ..self.clone() };
            set.under_way.push(Tick { after: None, answers: Answers::new() });
            found.push(set);
        }
        (0..self.under_way.len()).for_each(|index| self.advance(index, found));
        for (work, rebuild) in self.rebuild.steps() {
            let mut set = Self { rebuild, ..self.clone() };
            set.counters[VICTIM] = match work {
                Work::Forget => 0,
                Work::Inherit(seat) if !planted!("mirrors-forget-votes-and-clock") => {
                    self.counters[VICTIM].max(self.counters[seat])
                }
                Work::Inherit(_) | Work::Copy(_) => self.counters[VICTIM],
            };
            found.push(set);
        }
    }

    fn check(&self) -> Result<(), &'static str> {
        self.broken.map_or(Ok(()), Err)
    }
}
