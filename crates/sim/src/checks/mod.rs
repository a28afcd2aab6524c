//! One named checker for each promise.

mod availability;
mod data;
mod feed;
pub(crate) mod losses;
mod notifications;
mod order;
mod outcomes;
mod restores;
pub mod rules;

use std::fmt;

use crate::history::History;

pub use availability::LONGEST_STALL;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Checker {
    /// No acknowledged commit is lost.
    Durability,
    /// Nothing of an aborted or unfinished transaction is seen, and all of a committed one is.
    Atomicity,
    /// A statement sees every commit that was acknowledged before it began, on any node.
    Visibility,
    /// Each transaction gets the isolation level that it asked for.
    Isolation,
    /// An outcome is definite, true and final, no ID or sequence value is issued twice, and an
    /// ordered sequence's values rise.
    Outcome,
    /// After a crash, the survivors answer within five seconds, and so does a cluster with no fault.
    Availability,
    /// A sick node is soon out and stays out, and no healthy one is evicted.
    Eviction,
    /// A minority, and a life that has been evicted, write nothing.
    Fencing,
    /// Unique and foreign keys hold.
    Constraints,
    /// A fault reaches a client only in the documented forms.
    Interface,
    /// A connection to a proxy outlasts its node, and a transaction that is sent whole is run again.
    Continuity,
    /// No session is seated twice.
    Seats,
    /// A listener hears of every commit once, whole and in the same order as the others.
    Notifications,
    /// A slot gives every commit after its snapshot once, whole and in order, and is never lost to a fault.
    Feed,
    /// An archive restores to one moment, within a second before the time that was asked for.
    Restore,
    /// No message or record is written above the view's level.
    Level,
    /// Once the faults heal, every node commits again and every dead log is retired.
    Progress,
    /// Blocks, trees and indexes are sound at the end.
    Structure,
    /// A numbered rule of the design, as seen through `observe!`.
    Rule(u8),
    /// The code under test stopped itself.
    Assertion,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub checker: Checker,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.checker, self.detail)
    }
}

pub type Verdict<T = ()> = Result<T, Violation>;

impl Checker {
    pub fn violation(self, detail: impl Into<String>) -> Violation {
        Violation { checker: self, detail: detail.into() }
    }
}

/// Returns a violation of the checker unless the condition holds.
macro_rules! require {
    ($checker:expr, $condition:expr, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($checker.violation(format!($($detail)+)).into());
        }
    };
}
pub(crate) use require;

/// Judges a finished run.
pub fn check(history: &History) -> Verdict {
    outcomes::answers_are_true_and_final(history)?;
    outcomes::nothing_is_issued_twice(history)?;
    outcomes::ordered_values_rise(history)?;
    outcomes::a_proxy_resets_only_behind_a_commit(history)?;
    data::no_commit_is_lost(history)?;
    data::only_whole_commits_are_seen(history)?;
    order::commits_and_snapshots_fit_one_timeline(history)?;
    notifications::listeners_hear_whole_commits_in_one_order(history)?;
    feed::consumers_get_whole_commits_in_order(history)?;
    restores::each_holds_one_moment(history)?;
    availability::survivors_keep_answering(history)?;
    availability::nobody_waits_long_in_a_calm(history)?;
    availability::victims_stop_committing(history)?;
    availability::one_mirror_serves_nobody(history)
}
