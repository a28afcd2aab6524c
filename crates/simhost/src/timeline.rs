//! What is due to happen, in order of virtual time, and the timers built on that.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use baton_host::Instant;
use slab::Slab;

use crate::net::{Datagram, EndId};
use crate::scheduler::{TaskId, ThreadId};
use crate::world;

pub enum Event {
    Timer(TimerId),
    StallEnds(ThreadId),
    Wakes(Vec<TaskId>),
    Segments(EndId),
    Probe(EndId),
    Datagram(Datagram),
}

#[derive(Clone, Copy)]
pub struct TimerId {
    slot: usize,
    /// Tells the timer from an earlier one in the same slot.
    serial: u64,
}

#[derive(Default)]
pub struct Timeline {
    order: BinaryHeap<Reverse<(Instant, usize)>>,
    events: Slab<Event>,
    timers: Slab<(u64, Waker)>,
    timers_set: u64,
}

impl Timeline {
    pub fn schedule(&mut self, at: Instant, event: Event) {
        self.order.push(Reverse((at, self.events.insert(event))));
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.order.peek().map(|Reverse((at, _))| *at)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<Event> {
        self.next_due().filter(|&at| at <= now)?;
        self.order.pop().map(|Reverse((_, slot))| self.events.remove(slot))
    }

    pub fn ring(&self, timer: TimerId) {
        if let Some((serial, waker)) = self.timers.get(timer.slot)
            && *serial == timer.serial
        {
            waker.wake_by_ref();
        }
    }
}

pub struct Timer {
    deadline: Instant,
    slot: Option<usize>,
}

impl Timer {
    pub fn new(deadline: Instant) -> Self {
        Self { deadline, slot: None }
    }
}

impl Future for Timer {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        world::with(|world| {
            let timeline = &mut world.timeline;
            match self.slot {
                // A timer that is already due still yields once, or a loop of them would hold
                // the clock still.
                Some(_) if self.deadline <= world.now => return Poll::Ready(()),
                Some(slot) => timeline.timers[slot].1.clone_from(cx.waker()),
                None => {
                    timeline.timers_set += 1;
                    let serial = timeline.timers_set;
                    let slot = timeline.timers.insert((serial, cx.waker().clone()));
                    timeline.schedule(self.deadline, Event::Timer(TimerId { slot, serial }));
                    self.slot = Some(slot);
                }
            }
            Poll::Pending
        })
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        if let Some(slot) = self.slot {
            world::if_running(|world| drop(world.timeline.timers.try_remove(slot)));
        }
    }
}
