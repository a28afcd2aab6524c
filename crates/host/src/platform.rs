//! What a platform provides. Only the simulator has a reason to look here, and whoever makes a [`Stream`].

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use futures::future::{BoxFuture, LocalBoxFuture};
use tokio::io::ReadBuf;

use crate::disk::Disk;
use crate::{Instant, Sleep};

/// Makes a task's future, on the thread that will run it.
pub type Job = Box<dyn FnOnce() -> LocalBoxFuture<'static, ()> + Send>;

/// Runs blocking work on threads of its own.
pub type Pool = Box<dyn Fn(Box<dyn FnOnce() + Send>) + Send + Sync>;

/// Each method backs the crate's function or macro of that name.
pub trait Platform {
    fn now(&self) -> Instant;
    fn wall_clock(&self) -> SystemTime;
    fn processor_time(&self) -> Duration;
    fn sleep_until(&self, deadline: Instant) -> Sleep;
    fn fill_random(&self, bytes: &mut [u8]);

    fn workers(&self) -> usize;
    fn worker(&self) -> usize;
    fn worker_turns(&self, worker: usize) -> u64;
    /// A simulated worker takes no time worth telling.
    fn worker_times(&self, _worker: usize) -> crate::WorkerTimes {
        crate::WorkerTimes::default()
    }
    fn is_worker_runnable(&self, worker: usize) -> bool;
    fn spawn(&self, future: LocalBoxFuture<'static, ()>);
    fn spawn_on(&self, worker: usize, job: Job);
    fn spawn_thread(&self, name: &str, job: Job);
    fn blocking(&self, work: Box<dyn FnOnce() + Send>);
    /// Backs a [`crate::Crew`]. A simulated thread takes no memory, so one pool serves for all.
    fn pool(&self, _threads: usize) -> Pool {
        Box::new(|work| with(|platform| platform.blocking(work)))
    }
    fn yield_now(&self, cx: &mut Context<'_>) {
        cx.waker().wake_by_ref();
    }
    /// A simulated worker's work takes no time, so it is never busy.
    fn poll_lull(&self, _since: Instant, _deadline: Instant, _cx: &mut Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }

    fn resolve(&self, address: &str) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>>;
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Listener>>;
    fn connect(&self, address: SocketAddr) -> BoxFuture<'static, io::Result<Arc<dyn Stream>>>;
    fn bind_udp(&self, address: SocketAddr) -> io::Result<Box<dyn Datagrams>>;

    fn disk(&self) -> Arc<dyn Disk>;
    fn resident_bytes(&self) -> Option<u64> {
        None
    }

    fn reach(&self, _mark: &'static str) {}
    fn observe(&self, _name: &'static str, _numbers: &[u64]) {}
    fn is_planted(&self, _bug: &'static str) -> bool {
        false
    }
    fn releases_ahead(&self) -> i32 {
        0
    }
}

pub trait Listener: Send + Sync {
    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<Arc<dyn Stream>>>;
    fn local_addr(&self) -> SocketAddr;
}

pub trait Stream: Send + Sync {
    fn poll_read(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>>;
    fn try_write(&self, bytes: &[u8]) -> io::Result<usize>;
    fn poll_writable(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>>;
    fn shutdown(&self, how: Shutdown);
    fn set_keepalive(&self, _: crate::Keepalive) {}
    fn hasten_keepalive(&self, is_hastened: bool);
    fn silence(&self) -> crate::Silence;
    fn gather_small_writes(&self) {}
    fn reset_on_close(&self, _: bool) {}
    fn has_unacknowledged(&self) -> bool {
        false
    }
    fn confine(&self, _: bool) {}
    fn local_addr(&self) -> SocketAddr;
    fn peer_addr(&self) -> SocketAddr;
}

pub trait Datagrams: Send + Sync {
    fn send_to(&self, bytes: &[u8], to: SocketAddr);
    fn poll_recv_from(
        &self,
        cx: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>>;
    fn try_recv_from(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)>;
    fn local_addr(&self) -> SocketAddr;
}

#[cfg(feature = "simulation")]
thread_local! {
    static REPLACEMENT: std::cell::Cell<Option<&'static dyn Platform>> =
        const { std::cell::Cell::new(None) };
}

/// Makes this thread use `platform`, or the operating system again.
#[cfg(feature = "simulation")]
pub fn replace(platform: Option<&'static dyn Platform>) {
    REPLACEMENT.set(platform);
}

#[inline(always)]
pub(crate) fn with<T>(call: impl FnOnce(&dyn Platform) -> T) -> T {
    #[cfg(feature = "simulation")]
    if let Some(platform) = REPLACEMENT.get() {
        return call(platform);
    }
    call(&crate::os::Os)
}
