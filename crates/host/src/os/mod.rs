//! The real platform: one tokio current-thread runtime for each worker.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod bell;
mod disk;
mod lulls;
mod names;
mod net;
mod progress;
mod stretches;
mod threads;
mod transfers;
mod vigil;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use futures::future::{BoxFuture, LocalBoxFuture};

use crate::disk::Disk;
use crate::platform::{Datagrams, Job, Listener, Platform, Pool, Stream};
use crate::{Instant, Sleep};

pub use threads::{cores, run};
pub use vigil::{AwaitedMessage, hurry, sleep_when_idle};

/// One moment as both kinds of instant. Ours is read first, so that no timer is early.
static STARTED: LazyLock<(Instant, std::time::Instant)> =
    LazyLock::new(|| (Os.now(), std::time::Instant::now()));

/// The least that the clock reads. It is far from zero so that callers can subtract from it.
const FIRST_READING: u64 = 1 << 50;

fn thread_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().expect("a thread's time is not negative")
}

pub struct Os;

impl Platform for Os {
    #[inline]
    fn now(&self) -> Instant {
        // The standard library's checks and conversions take longer than the reading itself.
        let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
        Instant::from_nanos(
            FIRST_READING + time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64,
        )
    }

    fn wall_clock(&self) -> SystemTime {
        SystemTime::now()
    }

    fn processor_time(&self) -> std::time::Duration {
        // Only the meter asks in the midst of a computation.
        if crate::SIMULATION && crate::is_computing() {
            stretches::end();
        }
        thread_time()
    }

    fn resident_bytes(&self) -> Option<u64> {
        let status = std::fs::read_to_string("/proc/self/status").ok()?;
        let kib = status.split_once("VmRSS:")?.1.split_whitespace().next()?;
        Some(kib.parse::<u64>().ok()? << 10)
    }

    fn sleep_until(&self, deadline: Instant) -> Sleep {
        const FAR: Duration = Duration::from_secs(30 * 365 * 86_400);
        let deadline = STARTED.1 + (deadline - STARTED.0).min(FAR);
        // The timer is made at the first poll, so it belongs to the thread that waits.
        Box::pin(async move { tokio::time::sleep_until(deadline.into()).await })
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        getrandom::fill(bytes).expect("the operating system gives random bytes");
    }

    fn workers(&self) -> usize {
        threads::workers()
    }

    fn worker(&self) -> usize {
        threads::worker()
    }

    fn worker_turns(&self, worker: usize) -> u64 {
        threads::progress(worker).turns()
    }

    fn worker_times(&self, worker: usize) -> crate::WorkerTimes {
        threads::progress(worker).times()
    }

    fn is_worker_runnable(&self, worker: usize) -> bool {
        threads::progress(worker).is_runnable()
    }

    fn spawn(&self, future: LocalBoxFuture<'static, ()>) {
        threads::spawn(future);
    }

    fn spawn_on(&self, worker: usize, job: Job) {
        threads::spawn_on(worker, job);
    }

    fn spawn_thread(&self, name: &str, job: Job) {
        threads::spawn_thread(name, job);
    }

    fn blocking(&self, work: Box<dyn FnOnce() + Send>) {
        threads::blocking(work);
    }

    fn pool(&self, threads: usize) -> Pool {
        threads::pool(threads)
    }

    fn yield_now(&self, cx: &mut Context<'_>) {
        vigil::yield_now(cx);
    }

    fn poll_lull(&self, since: Instant, deadline: Instant, cx: &mut Context<'_>) -> Poll<()> {
        lulls::poll(since, deadline, cx.waker())
    }

    fn resolve(&self, address: &str) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>> {
        Box::pin(names::resolve(address.to_owned()))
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
        Arc::new(disk::OsDisk)
    }

    /// Only the tests' build of the program has this, so that one build can play both sides of an upgrade.
    #[cfg(feature = "simulation")]
    fn releases_ahead(&self) -> i32 {
        static AHEAD: LazyLock<i32> = LazyLock::new(|| {
            std::env::var("BATON_TEST_RELEASES_AHEAD").map_or(0, |it| it.parse().expect("a number"))
        });
        *AHEAD
    }
}
