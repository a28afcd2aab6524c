//! All the state of one run. It lives in a thread-local, so handles are plain numbers.
//!
//! Code under test must never run while the world is borrowed: futures are polled and dropped
//! outside [`with`]. Waking is allowed, since it only adds to a list of its own.

use std::cell::RefCell;
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use baton_host::Instant;

use crate::config::Config;
use crate::machine::{Machine, MachineState};
use crate::net::Network;
use crate::random::Streams;
use crate::scheduler::{ProcessId, Scheduler, ThreadId};
use crate::timeline::{Event, Timeline};

pub const BEGINNING: Instant = Instant::from_nanos(1 << 50);

pub struct World {
    pub config: Config,
    pub(crate) random: Streams,
    pub now: Instant,
    pub trace: u64,
    pub timeline: Timeline,
    pub scheduler: Scheduler,
    pub machines: Vec<MachineState>,
    pub network: Network,
    /// Set by a poll that stands for slow work, so that those who wait for it hear of it late.
    pub wakes_are_late_by: Option<Duration>,
}

thread_local! {
    static WORLD: RefCell<Option<Box<World>>> = const { RefCell::new(None) };
}

pub fn begin(config: Config) {
    let world = World {
        random: Streams::new(config.seed),
        config,
        now: BEGINNING,
        trace: 0,
        timeline: Timeline::default(),
        scheduler: Scheduler::default(),
        machines: Vec::new(),
        network: Network::default(),
        wakes_are_late_by: None,
    };
    assert!(WORLD.replace(Some(Box::new(world))).is_none(), "simulations do not nest");
}

pub fn end() {
    drop(WORLD.take());
}

#[inline]
pub fn with<T>(call: impl FnOnce(&mut World) -> T) -> T {
    WORLD.with_borrow_mut(|world| call(world.as_mut().expect("a simulation is running")))
}

/// For destructors, which may outlive the run.
pub fn if_running(call: impl FnOnce(&mut World)) {
    let _ = WORLD.try_with(|world| world.borrow_mut().as_deref_mut().map(call));
}

/// The virtual time since the run began.
pub fn elapsed() -> Duration {
    with(|world| world.now - BEGINNING)
}

/// A hash of every poll and every byte sent so far.
pub fn trace() -> u64 {
    with(|world| world.trace)
}

impl World {
    pub fn record(&mut self, fact: impl Hash) {
        self.trace = foldhash::fast::FixedState::with_seed(self.trace).hash_one(fact);
    }

    pub fn thread(&self) -> ThreadId {
        self.scheduler.current
    }

    pub fn process(&self) -> ProcessId {
        self.scheduler.thread(self.thread()).process
    }

    pub fn machine(&self) -> Machine {
        self.scheduler.process(self.process()).machine
    }

    /// True in the rest of the poll during which the current process died, and in its destructors.
    /// Nothing that it does then may have an effect.
    pub fn is_ghost(&self) -> bool {
        !self.scheduler.process(self.process()).alive
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.timeline.schedule(self.now + delay, event);
    }

    pub fn fire_due_events(&mut self) {
        while let Some(event) = self.timeline.pop_due(self.now) {
            match event {
                Event::Timer(timer) => self.timeline.ring(timer),
                Event::StallEnds(thread) => self.scheduler.end_stall(thread),
                Event::Wakes(tasks) => crate::scheduler::wake_all(tasks),
                Event::Segments(end) => self.deliver_segments(end),
                Event::Probe(end) => self.probe_if_due(end),
                Event::Datagram(datagram) => self.deliver_datagram(datagram),
            }
        }
    }
}
