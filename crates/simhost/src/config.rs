//! What is fixed for one run.

use std::time::Duration;

use fastrand::Rng;

#[derive(Clone, Debug)]
pub struct Config {
    pub seed: u64,
    /// The workers of the process that runs the given future.
    pub workers: usize,
    /// The bug for which `planted!` is true.
    pub planted: Option<String>,
    pub network_delay: Delay,
    /// The time that a job in `blocking` waits, and that a sync takes on any other thread.
    pub disk_delay: Delay,
    /// One poll in this many is followed by its thread losing the processor. Zero for never.
    pub stall_one_in: u32,
    pub stall: Delay,
    /// The bytes that a connection holds, each way, before a write has to wait.
    pub socket_buffer: usize,
    /// The unit in which a power loss tears a write.
    pub sector: usize,
    /// The run panics after this much virtual time.
    pub time_limit: Duration,
    /// The run panics after this many polls.
    pub poll_limit: u64,
}

impl Config {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            workers: 2,
            planted: None,
            network_delay: Delay::micros(20, 200),
            disk_delay: Delay::micros(50, 500),
            stall_one_in: 64,
            stall: Delay::micros(5, 200),
            socket_buffer: 256 << 10,
            sector: 512,
            time_limit: Duration::from_secs(3600),
            poll_limit: 200_000_000,
        }
    }
}

/// A random delay: evenly spread over a range, and now and then up to ten times as long.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delay {
    least: u64,
    most: u64,
    /// What takes the place of `most` now and then.
    rare_most: u64,
}

impl Delay {
    pub const fn micros(least: u64, most: u64) -> Self {
        assert!(least <= most);
        Self { least: least * 1000, most: most * 1000, rare_most: most * 10_000 }
    }

    /// One that is never longer, for a story in which a longer one would rightly evict a node.
    pub const fn exactly_micros(micros: u64) -> Self {
        Self { rare_most: micros * 1000, ..Self::micros(micros, micros) }
    }

    pub const fn mean(self) -> Duration {
        Duration::from_nanos(self.least.midpoint(self.most))
    }

    pub(crate) fn draw(self, rng: &mut Rng) -> Duration {
        let most = if rng.u8(..) < 4 { self.rare_most } else { self.most };
        Duration::from_nanos(rng.u64(self.least..=most))
    }
}
