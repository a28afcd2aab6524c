//! The simulated side of the seam.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use baton_host::disk::Disk;
use baton_host::platform::{Datagrams, Job, Listener, Platform, Stream};
use baton_host::{Instant, Sleep};
use futures::future::{BoxFuture, LocalBoxFuture};

use crate::machine::{Machine, Stuck};
use crate::scheduler::Thread;
use crate::timeline::Timer;
use crate::world::{self, BEGINNING};
use crate::{disk, marks, net};

/// 2026-01-01, in seconds since 1970.
const FIRST_DAY: Duration = Duration::from_secs(1_767_225_600);

pub struct Simulated;

fn with_worker<T>(worker: usize, read: impl FnOnce(&Thread) -> T) -> T {
    world::with(|world| {
        read(world.scheduler.thread(world.scheduler.process(world.process()).workers[worker]))
    })
}

impl Platform for Simulated {
    fn now(&self) -> Instant {
        world::with(|world| world.now)
    }

    /// Polls take no time here. So that a long one can still be told, each reading adds a little.
    fn processor_time(&self) -> std::time::Duration {
        thread_local!(static READINGS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
        READINGS.set(READINGS.get() + 1);
        std::time::Duration::from_millis(2 * READINGS.get())
    }

    fn wall_clock(&self) -> SystemTime {
        world::with(|world| {
            let lead = world.machines[world.machine().0].clock_lead;
            SystemTime::UNIX_EPOCH + FIRST_DAY + (world.now - BEGINNING) + lead
        })
    }

    fn sleep_until(&self, deadline: Instant) -> Sleep {
        Box::pin(Timer::new(deadline))
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        world::with(|world| world.random.programs.fill(bytes));
    }

    fn workers(&self) -> usize {
        world::with(|world| world.scheduler.process(world.process()).workers.len())
    }

    fn worker(&self) -> usize {
        world::with(|world| world.scheduler.thread(world.thread()).worker)
    }

    fn worker_turns(&self, worker: usize) -> u64 {
        with_worker(worker, |thread| thread.turns)
    }

    fn is_worker_runnable(&self, worker: usize) -> bool {
        with_worker(worker, |thread| thread.stuck != Some(Stuck::Blocked))
    }

    fn spawn(&self, future: LocalBoxFuture<'static, ()>) {
        world::with(|world| world.scheduler.spawn(world.thread(), future));
    }

    fn spawn_on(&self, worker: usize, job: Job) {
        world::with(|world| {
            let thread = world.scheduler.process(world.process()).workers[worker];
            world.scheduler.spawn(thread, Box::pin(async { job().await }));
        });
    }

    fn spawn_thread(&self, _name: &str, job: Job) {
        world::with(|world| {
            let thread = world.scheduler.add_thread(world.process(), 0);
            let task = async move {
                job().await;
                world::with(|world| world.scheduler.end_thread(thread));
            };
            world.scheduler.spawn(thread, Box::pin(task));
        });
    }

    fn blocking(&self, work: Box<dyn FnOnce() + Send>) {
        world::with(|world| {
            let wait = Timer::new(world.now + world.disk_delay());
            let task = async {
                wait.await;
                work();
            };
            world.scheduler.spawn(world.scheduler.process(world.process()).pool, Box::pin(task));
        });
    }

    fn resolve(&self, address: &str) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>> {
        let found = address.rsplit_once(':').and_then(|(name, port)| {
            let is_meant = |machine: &Machine| match name {
                "localhost" => *machine == Machine::current(),
                name => machine.name() == name,
            };
            let port = port.parse().ok()?;
            let found: Vec<_> =
                Machine::all().filter(is_meant).map(|it| it.address(port)).collect();
            (!found.is_empty()).then_some(found)
        });
        Box::pin(async { found.ok_or_else(|| io::ErrorKind::NotFound.into()) })
    }

    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Listener>> {
        net::listen(address)
    }

    fn connect(&self, address: SocketAddr) -> BoxFuture<'static, io::Result<Arc<dyn Stream>>> {
        Box::pin(net::connect(address))
    }

    fn bind_udp(&self, address: SocketAddr) -> io::Result<Box<dyn Datagrams>> {
        net::bind_udp(address)
    }

    fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(disk::Files)
    }

    fn reach(&self, mark: &'static str) {
        marks::reach(mark);
    }

    fn observe(&self, name: &'static str, numbers: &[u64]) {
        marks::observe(name, numbers);
    }

    fn is_planted(&self, bug: &'static str) -> bool {
        marks::is_planted(bug)
    }

    fn releases_ahead(&self) -> i32 {
        crate::Machine::current().releases_ahead()
    }
}
