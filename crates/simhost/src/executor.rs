//! The loop that runs a simulation.

use std::any::Any;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use crate::config::Config;
use crate::machine::Machine;
use crate::scheduler::{self, Body, TaskId};
use crate::timeline::Event;
use crate::world::{self, BEGINNING, World};
use crate::{counting, marks, platform};

/// What a poll costs. Without a cost, a task that keeps yielding would stop the clock.
const POLL_COST: Duration = Duration::from_nanos(500);

type Panic = Box<dyn Any + Send>;

#[derive(Debug)]
pub struct Report<T> {
    pub output: T,
    /// Equal for two runs only if they did the same things in the same order.
    pub trace: u64,
    pub polls: u64,
    pub elapsed: Duration,
    /// How often each `rare!` mark was reached.
    pub marks: BTreeMap<&'static str, u64>,
}

/// Runs `main` with the default configuration. A panic in any task is passed on.
pub fn run<T: 'static>(seed: u64, main: impl Future<Output = T> + 'static) -> T {
    run_with(Config::new(seed), main).output
}

pub fn run_with<T: 'static>(config: Config, main: impl Future<Output = T> + 'static) -> Report<T> {
    let workers = config.workers;
    marks::begin(config.planted.clone());
    world::begin(config);
    baton_host::platform::replace(Some(&platform::Simulated));
    let _teardown = Teardown;

    let result = Rc::new(Cell::new(None));
    let slot = result.clone();
    Machine::new("test").start(workers, async move { slot.set(Some(main.await)) });
    let mut polls = 0;
    loop {
        polls += 1;
        let (id, body) = world::with(|world| world.next_task(polls));
        poll(id, body);
        if let Some(output) = result.take() {
            let (trace, elapsed) = (world::trace(), world::elapsed());
            return Report { output, trace, polls, elapsed, marks: marks::reached() };
        }
    }
}

fn poll(id: TaskId, mut body: Body) {
    let polled = catch_unwind(AssertUnwindSafe(|| {
        counting::poll(|| body.future.as_mut().poll(&mut Context::from_waker(&body.waker)))
    }));
    let must_bury = world::with(|world| {
        match polled {
            Ok(Poll::Pending) => world.scheduler.put_back(id, body),
            _ => {
                world.scheduler.finish(id);
                world.scheduler.graveyard.push((world.thread(), body.future));
            }
        }
        if let Some(delay) = world.wakes_are_late_by.take() {
            world.after(delay, Event::Wakes(scheduler::take_wakes()));
        }
        world.maybe_stall();
        !world.scheduler.graveyard.is_empty()
    });
    if let Err(panic) = polled {
        handle(panic);
    }
    if must_bury {
        while let Some(panic) = bury() {
            handle(panic);
        }
    }
}

pub fn panic_message(panic: &(dyn Any + Send)) -> &str {
    match panic.downcast_ref::<&str>() {
        Some(message) => message,
        None => panic.downcast_ref::<String>().map_or("", String::as_str),
    }
}

/// A panic ends the run, unless its process is already dead.
fn handle(panic: Panic) {
    if !world::with(|world| world.is_ghost()) {
        resume_unwind(panic);
    }
}

/// Drops finished futures, each as its own thread. Stops early if a destructor panics.
fn bury() -> Option<Panic> {
    loop {
        let future = world::with(|world| {
            let (thread, future) = world.scheduler.graveyard.pop()?;
            world.scheduler.current = thread;
            Some(future)
        })?;
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| drop(future))) {
            return Some(panic);
        }
    }
}

impl World {
    fn next_task(&mut self, polls: u64) -> (TaskId, Body) {
        assert!(polls <= self.config.poll_limit, "the simulation passed its limit of polls");
        self.now += POLL_COST;
        loop {
            self.fire_due_events();
            if let Some((id, body)) = self.scheduler.take_next(&mut self.random.scheduler) {
                self.record((id.serial, self.now));
                return (id, body);
            }
            self.now = self.timeline.next_due().expect("deadlock: every task waits for another");
            let in_time = self.now - BEGINNING <= self.config.time_limit;
            assert!(in_time, "the simulation passed its limit of virtual time");
        }
    }

    fn maybe_stall(&mut self) {
        let one_in = self.config.stall_one_in;
        if one_in > 0 && self.random.scheduler.u32(..one_in) == 0 {
            let delay = self.config.stall.draw(&mut self.random.scheduler);
            self.stall_thread(delay);
        }
    }

    /// Keeps the current thread from running again for a while.
    pub fn stall_thread(&mut self, delay: Duration) {
        self.scheduler.stall(self.thread());
        self.after(delay, Event::StallEnds(self.thread()));
    }
}

/// Leaves the thread clean for the next run, after a panic too.
struct Teardown;

impl Drop for Teardown {
    fn drop(&mut self) {
        Machine::all().for_each(Machine::kill);
        marks::end();
        while bury().is_some() {}
        world::end();
        scheduler::take_wakes();
        baton_host::platform::replace(None);
    }
}
