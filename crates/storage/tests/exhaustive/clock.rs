//! Ticks that begin at any time, on counters that start out apart, one of which may be put ahead or get a floor.

use baton_host::planted;
use baton_storage::ticks::{Floors, Step, Tally};

use crate::World;
use crate::rebuild::{Answers, QUORUM, Rebuild, SEATS, VICTIM, Work};

/// Past what the ticks alone can reach.
const AHEAD: u64 = 20;

#[derive(Clone, Hash)]
pub struct Set {
    counters: [u64; 3],
    floors: [Floors; 3],
    /// Whether the laggard is given a floor in place of a raise, and whether a mirror may then forget that.
    has_floors: bool,
    may_restart: bool,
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
    /// The floors that it sends, unless it is of the kind that has none.
    sends: Option<Floors>,
    /// Each mirror's reading, how far it has been raised, and the floors that it has named.
    answers: Answers<(Option<u64>, u64, Floors)>,
}

impl Set {
    pub fn new(ticks: usize, laggard: usize, loses_a_disk: bool) -> Self {
        let (rebuild, under_way, issued) = (Rebuild::NotBegun(loses_a_disk), vec![], vec![]);
        Self {
            counters: [3, 1, 2],
            floors: Default::default(),
            has_floors: false,
            may_restart: false,
            rebuild,
            unbegun: ticks,
            laggard,
            under_way,
            issued,
            broken: None,
        }
    }

    pub fn with_floors(self, may_restart: bool) -> Self {
        Self { has_floors: true, may_restart, ..self }
    }

    /// Where it goes on after a restart, and what it bequeaths.
    fn reach(&self, seat: usize) -> u64 {
        self.counters[seat].max(self.floors[seat].highest())
    }

    fn read(&mut self, index: usize, seat: usize, sends: Option<Floors>) {
        self.floors[seat] = self.floors[seat].and(sends.unwrap_or_default());
        let floors = sends.map(|_| self.floors[seat]);
        let reading = floors.map_or(self.reach(seat), |it| self.counters[seat].max(it.0[seat]));
        self.counters[seat] = reading + 1;
        let tick = &mut self.under_way[index];
        tick.after.get_or_insert(self.issued.last().copied());
        let answer = tick.answers.hear_from(seat, self.rebuild).get_or_insert_default();
        (answer.0, answer.2) = (Some(reading), floors.unwrap_or_default());
    }

    fn advance(&self, index: usize, found: &mut Vec<Self>) {
        let mut after = |change: &dyn Fn(&mut Self)| {
            found.push(self.clone());
            change(found.last_mut().unwrap());
        };
        let (tick, mut tally) = (&self.under_way[index], Tally::new(1));
        for seat in SEATS {
            let (reading, raised, floors) = tick.answers.from[seat].unwrap_or_default();
            tally.raised(seat, raised);
            tally.hear_of(seat, floors);
            reading.inspect(|&reading| tally.read(seat, reading));
        }
        for seat in SEATS.filter(|&seat| self.rebuild.votes(seat)) {
            if !tally.has_answered(seat) {
                after(&|set| set.read(index, seat, tick.sends));
            } else if tally.is_below_its_floor(seat) {
                after(&|set| set.read(index, seat, Some(tally.floors())));
            }
        }
        let raise = |set: &mut Self, seat: usize, to: u64| {
            set.counters[seat] = set.counters[seat].max(to);
            let answer = set.under_way[index].answers.hear_from(seat, set.rebuild);
            answer.get_or_insert_default().1 = to;
        };
        if tick.after.is_none() && !self.has_floors && self.rebuild.votes(self.laggard) {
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
        let floor = Floors(std::array::from_fn(|seat| AHEAD * u64::from(seat == self.laggard)));
        let kinds = [None, Some(Floors::default()), Some(floor)];
        for sends in
            kinds.into_iter().filter(|it| self.unbegun > 0 && (self.has_floors || it.is_none()))
        {
            let mut set = Self { unbegun: self.unbegun - 1, ..self.clone() };
            set.under_way.push(Tick { after: None, sends, answers: Answers::new() });
            found.push(set);
        }
        for seat in SEATS.filter(|_| self.may_restart) {
            let mut set = Self { may_restart: false, ..self.clone() };
            (set.counters[seat], set.floors[seat]) = (self.reach(seat), Floors::default());
            found.push(set);
        }
        (0..self.under_way.len()).for_each(|index| self.advance(index, found));
        for (work, rebuild) in self.rebuild.steps() {
            let mut set = Self { rebuild, ..self.clone() };
            set.counters[VICTIM] = match work {
                Work::Forget => {
                    set.floors[VICTIM] = Floors::default();
                    0
                }
                Work::Inherit(seat) if !planted!("mirrors-forget-votes-and-clock") => {
                    self.counters[VICTIM].max(self.reach(seat))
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
