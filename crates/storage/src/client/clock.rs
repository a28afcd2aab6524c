//! Taking ticks from the mirrors, by the rules in [`crate::ticks`].
//!
//! Two readings settle a tick once a second mirror is known to have counted past the higher. That news comes
//! with the third reading, with a later tick's, or after a raise. A mirror that keeps missing ticks is given a
//! floor far ahead of the others, so that their two readings need no such news.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use baton_host::{planted, rare};
use baton_model::{Level, LifeId, Timestamp};
use parking_lot::Mutex;

use super::round::{Fan, Round};
use crate::protocol::{Answer, Request};
use crate::seats::{Incarnation, MAX_MIRRORS};
use crate::ticks::{Floors, Step, Tally};
use crate::{Error, Ticks, Time};

/// How many ticks in a row a mirror must miss to be put ahead, and by how many readings.
const LATE_TICKS: u32 = 32;
const LEAD: u64 = 1 << 17;

/// One worker's access to the clock.
#[derive(Clone)]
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
    /// The highest that the mirrors have told of, or are to be told.
    floors: Floors,
}

/// Ticks that overlap, and end in the order in which they were asked for. They nearly always rise in that order.
pub struct Ticker {
    clock: Clock,
    out: VecDeque<Tick>,
    /// The highest timestamp that it has given.
    highest: Timestamp,
}

struct Tick {
    round: Round,
    count: u32,
    told: Option<Time>,
}

impl Clock {
    pub fn new(fan: Fan, life: LifeId) -> Self {
        Self { fan, life, laggard: Arc::default() }
    }

    pub fn ticker(&self) -> Ticker {
        Ticker { clock: self.clone(), out: VecDeque::new(), highest: Timestamp(0) }
    }
}

impl Ticker {
    /// Asks for `count` timestamps, all higher than any issued before this call.
    pub fn ask(&mut self, count: u32) {
        let Clock { fan, life, laggard } = &self.clock;
        let level = fan.link().known().roster.view.level;
        let is_timed = level >= Level::THIRD && !planted!("rule-27-ticks-carry-no-time");
        let told = is_timed.then(|| fan.link().time.for_mirrors(*life));
        let request = match told {
            Some(told) if level >= Level::FOURTH => {
                Request::TickWithFloors(count, told, laggard.lock().floors)
            }
            Some(told) => Request::TimedTick(count, told),
            None => Request::Tick(count),
        };
        self.out.push_back(Tick { round: fan.ask_all(request), count, told });
    }

    /// The oldest that is out, or none ever. It may be cancelled.
    pub async fn answer(&mut self) -> Result<Ticks, Error> {
        poll_fn(|cx| self.poll(cx)).await
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<Ticks, Error>> {
        let Some((tick, later)) = self.out.make_contiguous().split_first_mut() else {
            return Poll::Pending;
        };
        later.iter_mut().try_for_each(|later| later.round.advance(cx))?;
        let (count, highest) = (tick.count, self.highest);
        let decide = |round: &mut Round| settle(round, Tally::above(highest, count), later);
        let settled = ready!(pin!(tick.round.until(decide)).poll(cx));
        let Tick { round, told, .. } = self.out.pop_front().expect("it was the oldest");
        let (ticks, tally) = settled?;

        let Clock { fan, life, laggard } = &self.clock;
        let remembered = round.answers().filter_map(|(_, answer)| match *answer {
            Answer::TimedReading(_, latest) | Answer::ReadingWithFloors(_, latest, _) => {
                Some(latest)
            }
            _ => None,
        });
        fan.link().time.hear_from_mirrors(*life, remembered, round.quorum());
        told.inspect(|&told| fan.link().time.note_kept(told));
        if fan.voters() == MAX_MIRRORS {
            laggard.lock().note(&tally, &ticks);
        }
        self.highest = highest.max(ticks.highest().unwrap_or_default());
        Poll::Ready(Ok(ticks))
    }
}

impl Tick {
    /// How far each mirror had counted when it answered, and which incarnation that was.
    fn counts(&self) -> impl Iterator<Item = (usize, Incarnation, u64)> {
        self.round.signed_answers().filter_map(|(seat, by, answer)| {
            Some((seat, by, reading_in(answer)? + u64::from(self.count)))
        })
    }
}

fn reading_in(answer: &Answer) -> Option<u64> {
    match *answer {
        Answer::Reading(value)
        | Answer::TimedReading(value, _)
        | Answer::ReadingWithFloors(value, ..) => Some(value),
        _ => None,
    }
}

fn settle(round: &mut Round, mut tally: Tally, later: &[Tick]) -> Option<(Ticks, Tally)> {
    for (seat, request, answer) in round.exchanges() {
        match (request, reading_in(answer)) {
            (&Request::RaiseClock(to), None) => tally.raised(seat, to),
            (_, Some(value)) => tally.read(seat, value),
            _ => answer.mismatched(),
        }
        if let Answer::ReadingWithFloors(.., floors) = *answer {
            tally.hear_of(seat, floors);
        }
    }
    for (seat, by, to) in later.iter().flat_map(Tick::counts) {
        // Like any answer, this one is void once its incarnation is superseded.
        if by >= round.fan().link().incarnation(seat) && !planted!("later-ticks-settle-none") {
            tally.raised(seat, to);
        }
    }
    match tally.step(round.quorum()) {
        Step::Use(ticks) => return Some((ticks, tally)),
        Step::Wait => read_again(round, &tally),
        Step::Raise(end, is_short) => {
            for seat in (0..MAX_MIRRORS).filter(|&seat| is_short[seat]) {
                let raises = |(asked, request): (usize, &Request)| {
                    asked == seat && matches!(request, &Request::RaiseClock(to) if to >= end)
                };
                // Its answer to the next tick comes sooner, and mostly does as well.
                let is_awaited = |next: &Tick| next.counts().all(|(by, ..)| by != seat);
                if !later.first().is_some_and(is_awaited) && !round.requests().any(raises) {
                    round.ask(seat, Request::RaiseClock(end));
                }
            }
        }
    }
    None
}

/// Tells its floor to each mirror whose reading was below that, and asks it for another.
fn read_again(round: &mut Round, tally: &Tally) {
    let floors = tally.floors();
    for seat in (0..MAX_MIRRORS).filter(|&seat| tally.is_below_its_floor(seat)) {
        let ticks = round.requests().filter_map(|(asked, request)| match *request {
            Request::TickWithFloors(count, told, sent) if asked == seat => {
                Some((count, told, sent))
            }
            _ => None,
        });
        if let Some((count, told, _)) = ticks.last().filter(|it| it.2.0[seat] < floors.0[seat]) {
            rare!("storage-reading-is-below-its-floor");
            round.ask(seat, Request::TickWithFloors(count, told, floors));
        }
    }
}

impl Laggard {
    /// Notes which mirror a tick did without, and how far the others had counted.
    fn note(&mut self, tally: &Tally, ticks: &Ticks) {
        self.floors = self.floors.and(tally.floors());
        let missing = (0..MAX_MIRRORS).find(|&seat| !tally.has_answered(seat));
        if missing != Some(self.seat) {
            (self.seat, self.missed) = (missing.unwrap_or(self.seat), 0);
            return;
        }
        self.missed = self.missed.saturating_add(1);
        let floor = &mut self.floors.0[self.seat];
        if self.missed >= LATE_TICKS
            && *floor < ticks.end() + LEAD / 2
            && !planted!("lost-mirror-gets-no-floor")
        {
            rare!("storage-puts-a-slow-clock-ahead");
            *floor = ticks.end() + LEAD;
        }
    }
}
