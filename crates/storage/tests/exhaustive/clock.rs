//! Ticks that begin at any time, on counters that start out apart.

use baton_host::planted;
use baton_storage::ticks::{Step, Tally};

use crate::World;
use crate::rebuild::{Answers, QUORUM, Rebuild, SEATS, VICTIM, Work};

#[derive(Clone, Hash)]
pub struct Set {
    counters: [u64; 3],
    rebuild: Rebuild,
    unbegun: usize,
    under_way: Vec<Tick>,
    issued: Vec<u64>,
    broken: Option<&'static str>,
}

#[derive(Clone, Hash)]
struct Tick {
    /// The highest timestamp that had been issued when it began.
    after: Option<u64>,
    /// Each mirror's reading, and how far it has been raised since.
    answers: Answers<(u64, u64)>,
}

impl Set {
    pub fn new(ticks: usize, loses_a_disk: bool) -> Self {
        let (rebuild, under_way, issued) = (Rebuild::NotBegun(loses_a_disk), vec![], vec![]);
        Self { counters: [3, 1, 2], rebuild, unbegun: ticks, under_way, issued, broken: None }
    }

    fn advance(&self, index: usize, found: &mut Vec<Self>) {
        let mut after = |change: &dyn Fn(&mut Self)| {
            found.push(self.clone());
            change(found.last_mut().unwrap());
        };
        let (tick, mut tally) = (&self.under_way[index], Tally::new(1));
        for seat in SEATS {
            match tick.answers.from[seat] {
                Some((reading, raised)) => {
                    tally.read(seat, reading);
                    tally.raised(seat, raised);
                }
                None if self.rebuild.votes(seat) => after(&|set| {
                    let answer = set.under_way[index].answers.hear_from(seat, set.rebuild);
                    *answer = Some((set.counters[seat], 0));
                    set.counters[seat] += 1;
                }),
                None => {}
            }
        }
        match tally.step(QUORUM) {
            Step::Wait => {}
            Step::Raise(to, is_short) => {
                for seat in SEATS.filter(|&seat| is_short[seat] && self.rebuild.votes(seat)) {
                    after(&|set| {
                        set.counters[seat] = set.counters[seat].max(to);
                        let answer = set.under_way[index].answers.hear_from(seat, set.rebuild);
                        answer.iter_mut().for_each(|(_, raised)| *raised = to);
                    });
                }
            }
            Step::Use(ticks) => after(&|set| {
                let timestamp = ticks.highest().unwrap().0;
                if Some(timestamp) <= set.under_way.remove(index).after {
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
            set.under_way
                .push(Tick { after: self.issued.last().copied(), answers: Answers::new() });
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
