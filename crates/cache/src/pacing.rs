//! Slowing writers down to the pace of the checkpoints, so that the log stays below its bound.
//!
//! A writer takes a *turn* before its first write, and another for each eight blocks' worth. While the
//! log is short, turns are free. Once it is long, an *allowance* follows the log's end, ever more
//! slowly as it nears the bound, and a turn comes when the allowance has covered all that was logged
//! before the writer asked. So turns come in order, nobody starves, and a trim that is late slows
//! writers down without stopping them.
//!
//! A writer's later turns first wait a moment for the log to be short again. That leaves the rest
//! of the log to small transactions, unless the disk is very slow.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{Instant, rare, timeout, until_true};
use baton_model::{Evicted, Lsn};

use crate::{Cache, CacheError};

/// Each writer can be this far ahead of the allowance, and others wait for all of that.
const BLOCKS_PER_TURN: usize = 8;
/// How long a later turn waits for a short log.
const DEFERENCE: Duration = Duration::from_millis(25);
/// With no trim, the allowance takes this long to get halfway to the bound, and a hundred times as
/// long to get within a tenth of it.
const HALFWAY: Duration = Duration::from_millis(250);
/// A shorter wait is not worth a timer, and is left to a later writer.
const SHORTEST_WAIT: Duration = Duration::from_millis(1);
/// How often a writer who waits for a trim looks for a reason to give up.
const PATIENCE: Duration = Duration::from_millis(100);

/// About how much one writer has logged.
#[derive(Default)]
pub struct Tally(Cell<usize>);

impl Tally {
    /// For work that needs no first turn, since it is part of work that has had one.
    pub fn begun() -> Self {
        Self(Cell::new(1))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    First,
    Later,
}

/// How far the log has been allowed to grow, and when that was last reckoned.
#[derive(Default)]
pub(crate) struct Allowance(Option<(Lsn, Instant)>);

/// The part of the log's room in which writers slow down.
struct Slope {
    foot: Lsn,
    bytes: u64,
}

impl Slope {
    /// The seconds that the allowance takes from the foot to `lsn`.
    fn time_to(&self, lsn: Lsn) -> f64 {
        let climbed = lsn.0.saturating_sub(self.foot.0).min(self.bytes);
        let ratio = climbed as f64 / (self.bytes - climbed) as f64;
        HALFWAY.as_secs_f64() * ratio * ratio
    }

    /// The inverse of [`Self::time_to`].
    fn reached_in(&self, seconds: f64) -> Lsn {
        let ratio = (seconds / HALFWAY.as_secs_f64()).sqrt();
        Lsn(self.foot.0 + (self.bytes as f64 * (1.0 - 1.0 / (1.0 + ratio))).round() as u64)
    }
}

impl Allowance {
    /// Returns how long it will take to cover `wanted`, if there is no trim meanwhile.
    fn time_to_cover(&mut self, wanted: Lsn, slope: &Slope, log_end: Lsn) -> Duration {
        let now = baton_host::now();
        let (at, since) = self.0.unwrap_or((slope.foot, now));
        let earned = slope.time_to(at) + (now - since).as_secs_f64();
        let reached = slope.reached_in(earned).min(log_end).max(at);
        // Time that has not yet earned a whole byte is kept.
        if reached > at || reached == log_end || self.0.is_none() {
            self.0 = Some((reached, now));
        }
        if wanted <= reached {
            return Duration::ZERO;
        }
        let seconds = (slope.time_to(wanted) - earned).max(0.0);
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }
}

fn longest_short_log(bound: u64) -> u64 {
    bound / 8 * 5
}

impl Cache {
    fn is_log_short(&self) -> bool {
        self.log_length() <= longest_short_log(self.0.log_limit.longest())
    }

    /// Counts about how much a writer is going to log, and returns the turn that it must wait for.
    #[inline]
    pub fn charge(&self, tally: &Tally, bytes: usize) -> Option<Turn> {
        let before = tally.0.replace(tally.0.get() + bytes);
        if self.is_log_short() {
            return None;
        }
        let per_turn = BLOCKS_PER_TURN * self.body_size();
        let is_used_up = before / per_turn < (before + bytes) / per_turn;
        if before == 0 { Some(Turn::First) } else { is_used_up.then_some(Turn::Later) }
    }

    /// Call it with no block pinned.
    pub async fn wait_for_turn(&self, turn: Turn) -> Result<(), CacheError> {
        rare!("a writer waits for its turn at a long log");
        let start = &self.0.log_start;
        start.wanted.notify_one();
        if turn == Turn::Later {
            let _ = timeout(DEFERENCE, until_true(&start.moved, || self.is_log_short())).await;
        }
        let wanted = self.0.log.end();
        loop {
            let (moved, longest) = (start.moved.notified(), self.0.log_limit.longest());
            let short = longest_short_log(longest);
            let slope = Slope { foot: Lsn(start.get().0 + short), bytes: longest - short };
            let wait = self.0.allowance.lock().time_to_cover(wanted, &slope, self.0.log.end());
            if wait < SHORTEST_WAIT {
                return Ok(());
            }
            let _ = timeout(wait.min(PATIENCE), moved).await;
            self.check_trims_can_come()?;
        }
    }

    /// [`Self::charge`] and [`Self::wait_for_turn`] together.
    pub async fn pace(&self, tally: &Tally, bytes: usize) -> Result<(), CacheError> {
        match self.charge(tally, bytes) {
            Some(turn) => Box::pin(self.wait_for_turn(turn)).await,
            None => Ok(()),
        }
    }

    pub(crate) fn is_log_at_its_bound(&self) -> bool {
        self.log_length() > self.0.log_limit.longest()
    }

    pub(crate) async fn wait_for_trims(&self, done: impl Fn() -> bool) -> Result<(), CacheError> {
        rare!("a writer waits for a checkpoint");
        self.0.log_start.wanted.notify_one();
        while timeout(PATIENCE, until_true(&self.0.log_start.moved, &done)).await.is_err() {
            self.check_trims_can_come()?;
        }
        Ok(())
    }

    fn check_trims_can_come(&self) -> Result<(), CacheError> {
        if self.0.life.is_ended() {
            return Err(Evicted.into());
        }
        self.refuse_if_blocks_are_stuck()
    }
}
