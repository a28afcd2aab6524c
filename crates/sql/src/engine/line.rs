//! A line for one of a few places, which bounds the work that is under way.
//!
//! Whoever has a place may come to wait for a lock or for a slow client, and then costs nothing. So a place
//! lapses after a while: its holder goes on, and no longer counts.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker, ready};
use std::time::Duration;

use baton_host::{Instant, Sleep, now, rare};
use futures::FutureExt;
use parking_lot::Mutex;

/// So that nobody waits for ever behind newer callers, one place in so many goes to the oldest.
const OLDEST_TURN: u64 = 4;

#[derive(Clone, Copy, Default)]
pub enum Order {
    #[default]
    OldestFirst,
    /// The same, for callers that give up after about this long. Those who would do so before they were
    /// through go last, until they have proved more patient. Or else all would be served just too late.
    InTimeFirst(Duration),
    /// For callers that give up, and need most of their time once they have a place.
    NewestFirst,
}

pub struct Line {
    lapse: Duration,
    crowd: Mutex<Crowd>,
}

/// When a caller came, and how many had come before.
type Arrival = (Instant, u64);

#[derive(Default)]
struct Crowd {
    order: Order,
    arrived: u64,
    waiting: BTreeMap<Arrival, Waker>,
    admitted: u64,
    /// When each place lapses, in order of admission.
    places: BTreeMap<u64, Instant>,
}

/// Given back on drop.
pub struct Place {
    line: Option<Arc<Line>>,
    number: u64,
}

/// Leaves the line on drop.
struct Ticket<'l>(&'l Line, Arrival);

impl Line {
    pub fn new(lapse: Duration) -> Arc<Self> {
        Arc::new(Self { lapse, crowd: Mutex::default() })
    }

    /// Waits for a place. `rule` says how many there are now and who is next, and is asked whenever one
    /// ends or lapses.
    pub async fn enter(self: &Arc<Self>, rule: impl Fn() -> (usize, Order)) -> Place {
        let ticket = {
            let mut crowd = self.crowd.lock();
            crowd.arrived += 1;
            Ticket(self, (now(), crowd.arrived))
        };
        let mut lapsing = None::<Sleep>;
        poll_fn(|cx| {
            loop {
                let (room, order) = rule();
                let mut crowd = self.crowd.lock();
                crowd.order = order;
                crowd.waiting.insert(ticket.1, cx.waker().clone());
                // Time alone can change who is next.
                if let Some((_, next)) = crowd.next().filter(|&(&next, _)| next != ticket.1) {
                    next.wake_by_ref();
                    return Poll::Pending;
                }
                let Some(lapse) = crowd.full_until(room) else {
                    crowd.admitted += 1;
                    let number = crowd.admitted;
                    crowd.places.insert(number, now() + self.lapse);
                    crowd.waiting.remove(&ticket.1);
                    return Poll::Ready(Place { line: Some(self.clone()), number });
                };
                drop(crowd);
                ready!(lapsing.insert(baton_host::sleep_until(lapse)).poll_unpin(cx));
            }
        })
        .await
    }

    /// Only the next in line watches the places, so it is told of every change.
    fn change(&self, change: impl FnOnce(&mut Crowd)) {
        let mut crowd = self.crowd.lock();
        change(&mut crowd);
        let next = crowd.next().map(|(_, waker)| waker.clone());
        drop(crowd);
        next.into_iter().for_each(Waker::wake);
    }
}

impl Crowd {
    fn next(&self) -> Option<(&Arrival, &Waker)> {
        let (oldest, newest) = (self.waiting.first_key_value()?, self.waiting.last_key_value());
        match self.order {
            Order::InTimeFirst(patience) if oldest.0.0.elapsed() < patience * 5 / 4 => {
                let in_time = (now() - patience * 3 / 5, 0);
                self.waiting.range(in_time..).next().or(newest)
            }
            Order::NewestFirst if !self.admitted.is_multiple_of(OLDEST_TURN) => newest,
            _ => Some(oldest),
        }
    }

    /// When the next place lapses, if none is free.
    fn full_until(&mut self, room: usize) -> Option<Instant> {
        while let Some(oldest) = self.places.first_entry().filter(|it| *it.get() <= now()) {
            rare!("sql: a place in a line lapses");
            oldest.remove();
        }
        self.places.values().next().copied().filter(|_| self.places.len() >= room)
    }
}

impl Place {
    /// Leaves it taken until it lapses, which bounds the rate of admissions too.
    pub fn let_lapse(mut self) {
        self.line = None;
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.0.change(|crowd| drop(crowd.waiting.remove(&self.1)));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(line) = &self.line {
            line.change(|crowd| _ = crowd.places.remove(&self.number));
        }
    }
}

#[cfg(test)]
mod tests;
