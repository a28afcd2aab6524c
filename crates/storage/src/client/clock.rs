//! Taking a tick from the mirrors, by the rules in [`crate::ticks`].
//!
//! A mirror that keeps answering last is raised far ahead of the others. It has then counted past
//! whatever they give, so their two readings settle a tick in one round trip.

use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::{Level, LifeId};
use futures::FutureExt;
use parking_lot::Mutex;

use super::lane::Call;
use super::round::{Fan, Round};
use crate::protocol::{Answer, Request};
use crate::seats::{Incarnation, MAX_MIRRORS};
use crate::ticks::{Step, Tally};
use crate::{Error, Ticks};

/// How many ticks in a row a mirror must miss to be put ahead, and by how many readings.
const LATE_TICKS: u32 = 32;
const LEAD: u64 = 1 << 15;

/// One worker's access to the clock.
pub struct Clock {
    pub fan: Fan,
    life: LifeId,
    laggard: Arc<Mutex<Laggard>>,
}

/// The mirror that the last ticks did without.
#[derive(Default)]
struct Laggard {
    seat: usize,
    missed: u32,
    /// How far it is known to have counted, and which incarnation said so.
    counted_to: (u64, Incarnation),
    raising: Option<(u64, Call)>,
}

impl Clock {
    pub fn new(fan: Fan, life: LifeId) -> Self {
        Self { fan, life, laggard: Arc::default() }
    }

    /// The requests are sent when called.
    pub fn tick(&self, count: u32) -> impl Future<Output = Result<Ticks, Error>> + Send + use<> {
        let (link, life) = (self.fan.link(), self.life);
        let is_timed = link.known().roster.view.level >= Level::THIRD
            && !planted!("rule-27-ticks-carry-no-time");
        let told = is_timed.then(|| link.time.for_mirrors(life));
        let request = told.map_or(Request::Tick(count), |told| Request::TimedTick(count, told));
        let mut round = self.fan.ask_all(request);
        let laggard = (self.fan.link().mirrors() == MAX_MIRRORS).then(|| self.laggard.clone());
        async move {
            let ticks = round.until(|round| settle(round, count, laggard.as_deref())).await?;
            let time = &round.fan().link().time;
            let remembered = round.answers().filter_map(|(_, answer)| match *answer {
                Answer::TimedReading(_, latest) => Some(latest),
                _ => None,
            });
            time.hear_from_mirrors(life, remembered, round.quorum());
            told.inspect(|&told| time.note_kept(told));
            Ok(ticks)
        }
    }
}

fn settle(round: &mut Round, count: u32, laggard: Option<&Mutex<Laggard>>) -> Option<Ticks> {
    let (mut tally, mut has_read, mut highest) = (Tally::new(count), [false; MAX_MIRRORS], 0);
    for (seat, request, answer) in round.exchanges() {
        match (request, answer) {
            (&Request::RaiseClock(to), Answer::Done) => tally.raised(seat, to),
            (_, &(Answer::Reading(value) | Answer::TimedReading(value, _))) => {
                tally.read(seat, value);
                (has_read[seat], highest) = (true, highest.max(value));
            }
            (_, other) => other.mismatched(),
        }
    }
    let mut laggard = laggard.map(Mutex::lock);
    if let Some(laggard) = &mut laggard {
        tally.raised(laggard.seat, laggard.counted_to(round.fan()));
    }
    let (end, is_short) = match tally.step(round.quorum()) {
        Step::Wait => return None,
        Step::Raise(end, is_short) => (end, is_short),
        Step::Use(ticks) => {
            if let Some(laggard) = &mut laggard {
                laggard.note(round.fan(), has_read.iter().position(|has| !has), highest);
            }
            return Some(ticks);
        }
    };
    for seat in (0..MAX_MIRRORS).filter(|&seat| is_short[seat]) {
        let raises = |(asked, request): (usize, &Request)| {
            asked == seat && matches!(request, &Request::RaiseClock(to) if to >= end)
        };
        if !round.requests().any(raises) {
            round.ask(seat, Request::RaiseClock(end));
        }
    }
    None
}

impl Laggard {
    /// Like any answer, this one is void once its incarnation is superseded.
    fn counted_to(&mut self, fan: &Fan) -> u64 {
        if let Some((to, call)) = &mut self.raising
            && let Some((by, result)) = call.now_or_never()
        {
            if result.is_ok() {
                self.counted_to = (*to, by);
            }
            self.raising = None;
        }
        let (to, by) = self.counted_to;
        if by == fan.link().incarnation(self.seat) { to } else { 0 }
    }

    /// Notes which mirror a tick did without, and how far the others had counted.
    fn note(&mut self, fan: &Fan, missing: Option<usize>, reading: u64) {
        if missing != Some(self.seat) {
            *self = Self { seat: missing.unwrap_or(self.seat), ..Self::default() };
            return;
        }
        self.missed = self.missed.saturating_add(1);
        let is_due = self.missed >= LATE_TICKS && self.counted_to(fan) < reading + LEAD / 2;
        if is_due && self.raising.is_none() {
            rare!("storage-puts-a-slow-clock-ahead");
            let request = Arc::new(Request::RaiseClock(reading + LEAD));
            self.raising = Some((reading + LEAD, fan.lanes()[self.seat].call(request, None)));
        }
    }
}
