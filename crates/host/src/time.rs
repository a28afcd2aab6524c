//! Clocks and timers. On the operating system, timers fire on whole milliseconds, never early.

use std::ops::{Add, AddAssign, Sub};
use std::pin::Pin;
use std::time::{Duration, SystemTime};

use futures::FutureExt;

use crate::platform::with;

/// A reading of the monotonic clock. It means nothing to another process. Arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(u64);

impl Instant {
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    pub fn elapsed(self) -> Duration {
        now() - self
    }

    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

fn nanos(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Instant {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(nanos(duration)))
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(nanos(duration)))
    }
}

impl Sub for Instant {
    type Output = Duration;
    fn sub(self, earlier: Self) -> Duration {
        self.duration_since(earlier)
    }
}

#[inline]
pub fn now() -> Instant {
    with(|platform| platform.now())
}

/// The calendar time. It can jump, and differs between machines: never order events by it.
pub fn wall_clock() -> SystemTime {
    with(|platform| platform.wall_clock())
}

/// How long the calling thread has run, without the time that it slept, was stopped or had no core.
pub fn processor_time() -> Duration {
    with(|platform| platform.processor_time())
}

pub type Sleep = Pin<Box<dyn Future<Output = ()> + Send + Sync>>;

pub fn sleep(duration: Duration) -> Sleep {
    sleep_until(now() + duration)
}

pub fn sleep_until(deadline: Instant) -> Sleep {
    with(|platform| platform.sleep_until(deadline))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct TimedOut;

impl From<TimedOut> for std::io::Error {
    fn from(_: TimedOut) -> Self {
        std::io::ErrorKind::TimedOut.into()
    }
}

/// Drops `future` if it takes longer than `limit`.
pub fn timeout<F: IntoFuture>(
    limit: Duration,
    future: F,
) -> impl Future<Output = Result<F::Output, TimedOut>> {
    timeout_at(now() + limit, future)
}

/// Drops `future` at `deadline`. A future that is ready wins, and one that is ready at once sets
/// no timer.
pub fn timeout_at<F: IntoFuture>(
    deadline: Instant,
    future: F,
) -> impl Future<Output = Result<F::Output, TimedOut>> {
    crate::unless(future.into_future(), move || sleep_until(deadline).map(|()| TimedOut))
}
