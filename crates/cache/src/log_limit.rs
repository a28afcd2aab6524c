//! How long this life's log may be.
//!
//! Any member may have to read it, so it is as short as the member with the least memory needs. If
//! such a member joins when the log is longer already, the limit comes down with the trims. To cut
//! it at once would stop every writer until the excess had been stored.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use baton_model::{HashMap, LifeId, View};
use parking_lot::Mutex;

use crate::Config;

/// The bound on a log, in multiples of [`Config::log_bytes`].
const BOUND: u64 = 4;

impl Config {
    pub(crate) fn longest_log(&self) -> u64 {
        BOUND * self.log_bytes
    }
}

pub(crate) struct LogLimit {
    longest: AtomicU64,
    own: u64,
    /// The longest log that each member can read.
    members: Mutex<HashMap<LifeId, u64>>,
}

impl LogLimit {
    pub(crate) fn new(config: &Config) -> Self {
        let own = config.longest_log();
        Self { longest: own.into(), own, members: Mutex::default() }
    }

    #[inline]
    pub(crate) fn longest(&self) -> u64 {
        self.longest.load(Relaxed)
    }

    /// What takes the place of [`Config::log_bytes`].
    #[inline]
    pub(crate) fn unit(&self) -> u64 {
        self.longest() / BOUND
    }

    pub(crate) fn hear(&self, member: LifeId, longest: u64) {
        self.members.lock().insert(member, longest);
    }

    pub(crate) fn keep_only(&self, view: &View) {
        self.members.lock().retain(|&member, _| view.has(member));
    }

    /// Moves the limit towards what the members need, now that the log has this `length` and has
    /// just lost `trimmed` bytes. Half of those stay with the writers.
    pub(crate) fn adjust(&self, length: u64, trimmed: u64) {
        let members = self.members.lock();
        let needed = members.values().copied().fold(self.own, u64::min);
        // A log of more than half of the bound is pressing, so trims will follow.
        let possible = self.longest().saturating_sub(trimmed / 2).min(length / 5 * 8);
        self.longest.store(needed.max(possible), Relaxed);
    }
}
