//! Decides what a client hears, without any I/O. Its rule is that **an error always means an abort**:
//!
//! 1. No error stands in place of the answer to a commit that may be stored.
//! 2. If an error stands in place of a statement's replies, nothing that the statement did lasts.
//! 3. Where either can't be had, the session ends, and says why only if no client can mistake that
//!    for the failure of something that has committed.
//!
//! Drivers and pools are built for PostgreSQL, where a fault closes the connection. They swallow,
//! misplace or retry an error that a fault gives to a `BEGIN`, a clean-up or a reset.
//!
//! The session tells [`Replies`] what happens, and does what it answers. `model` checks the rule
//! under every order of a few requests and failures.

#[cfg(test)]
mod model;
mod withheld;

use withheld::Shown;
pub(super) use withheld::{Position, Retraction, Withheld};

use crate::TransactionStatus::{self, Failed, Idle};
use crate::runner::{Commit, Purpose};

/// An *exchange* is the requests up to a `Sync`, or one simple query, and ends with `ReadyForQuery`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Replies<U> {
    pub withheld: Withheld<U>,
    exchange: Exchange,
    last_commit: LastCommit,
    /// A statement has been refused because the node is leaving.
    was_refused: bool,
}

/// What the requests since the last `ReadyForQuery` have been.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Exchange {
    phase: Phase,
    admission: Admission,
    /// It has begun on something other than a reset of the session.
    has_worked: bool,
    /// Of the last statement to start.
    purpose: Purpose,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    /// No request has been taken.
    #[default]
    Ready,
    Open,
    /// After an error, everything up to `Sync` is ignored.
    Skipping,
}

/// Whether a leaving node may still refuse the exchange.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Admission {
    /// No statement has run.
    #[default]
    Undecided,
    /// The node is leaving, and has let it through because it only resets the session so far.
    AsReset,
    Running,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum LastCommit {
    /// Neither this exchange nor the one before it has stored anything.
    Settled,
    /// It may be stored, and no reply says so yet.
    Untold,
    /// An error would now be that of a later statement, but the exchange has yet to end.
    Told,
    /// The exchange before this one stored it.
    Answered,
}

/// What a leaving node does with a statement of an exchange that it may still refuse.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Dismissal {
    LetThrough,
    /// It answers with a fatal error, and skips to `Sync`.
    Refuse,
    End,
}

/// How the client hears of an error.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// As an error, in answer to a statement with this purpose.
    Report(Purpose),
    /// The session ends, because its advisory locks are in doubt.
    End,
    /// The session ends without a word.
    Close,
}

/// Why a session ends with something to say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    Eviction,
    Other,
}

impl<U> Replies<U> {
    pub fn new() -> Self {
        let (withheld, exchange) = Default::default();
        Self { withheld, exchange, last_commit: LastCommit::Settled, was_refused: false }
    }

    /// Whether no request has been taken since the last `ReadyForQuery`.
    pub fn is_ready(&self) -> bool {
        self.exchange.phase == Phase::Ready
    }

    pub fn is_skipping(&self) -> bool {
        self.exchange.phase == Phase::Skipping
    }

    pub fn note_request(&mut self) {
        if self.is_ready() {
            self.exchange.phase = Phase::Open;
        }
    }

    /// Goes on with an exchange that another node began.
    pub fn resume_exchange(&mut self, is_skipping: bool) {
        let phase = if is_skipping { Phase::Skipping } else { Phase::Open };
        self.exchange = Exchange { phase, has_worked: true, ..Exchange::default() };
    }

    /// Call this before anything is done for a statement. `is_work` is false for a mere reset.
    pub fn note_purpose(&mut self, purpose: Purpose, is_work: bool) {
        self.exchange.purpose = purpose;
        self.exchange.has_worked |= is_work;
    }

    /// The exchange is no mere reset, though no statement of its own has said so.
    pub fn note_work(&mut self) {
        self.exchange.has_worked = true;
    }

    /// A statement is about to run.
    pub fn note_run(&mut self) {
        if self.may_be_refused() {
            self.exchange.admission = Admission::Running;
        }
    }

    /// A statement gets its last reply.
    pub fn note_completion(&mut self) {
        self.complete(Shown::Data);
    }

    /// The same, if that reply is a bare tag and the statement has no other.
    pub fn note_bare_tag(&mut self) {
        self.complete(Shown::BareTags);
    }

    fn complete(&mut self, shown: Shown) {
        self.withheld.note_completion(shown);
        if self.last_commit == LastCommit::Untold {
            self.last_commit = LastCommit::Told;
        }
    }

    /// A commit that is known to have succeeded was a round trip, and so confirms all before it.
    pub fn note_commit(&mut self, commit: Commit) {
        if matches!(commit, Commit::ReadOnly | Commit::Stored) {
            self.withheld.note_confirmed();
            self.withheld.release_last_statement();
        }
        match commit {
            Commit::ReadOnly => {}
            Commit::Stored | Commit::Unknown => self.last_commit = LastCommit::Untold,
            // Such a statement can fail after its first steps, as it can in PostgreSQL.
            Commit::InSteps => self.last_commit = LastCommit::Told,
        }
    }

    /// Whether this exchange may have stored a commit. If so, the client is owed its `ReadyForQuery`,
    /// or else a connection that does not close in good order.
    pub fn owes_answer(&self) -> bool {
        matches!(self.last_commit, LastCommit::Untold | LastCommit::Told)
    }

    /// Whether the last exchange stored a commit, and this one has not.
    pub fn is_behind_commit(&self) -> bool {
        self.last_commit == LastCommit::Answered
    }

    /// Ends the exchange, and returns the status for its `ReadyForQuery`.
    pub fn end_exchange(&mut self, status: TransactionStatus) -> TransactionStatus {
        self.last_commit =
            if self.owes_answer() { LastCommit::Answered } else { LastCommit::Settled };
        self.exchange = Exchange::default();
        self.withheld.release_last_statement();
        // A pooler would take an idle status for the end of the refused transaction, and send the
        // rest of that to other nodes, where each statement commits by itself.
        if self.was_refused { Failed } else { status }
    }

    /// Call this once the failed statement is rolled back, and the replies before it are confirmed
    /// or taken back. `is_trouble` says that a timeout or a fault caused the error.
    pub fn fail(&mut self, is_trouble: bool, status: TransactionStatus) -> Verdict {
        // A pool ignores the failure of a reset, or reports it as that of the call before.
        let has_stopped_reset = is_trouble && self.is_reset_so_far(status);
        if self.last_commit == LastCommit::Untold || has_stopped_reset {
            return Verdict::Close;
        }
        if self.withheld.has_lost_locks() {
            return Verdict::End;
        }
        self.exchange.phase = Phase::Skipping;
        Verdict::Report(std::mem::take(&mut self.exchange.purpose))
    }

    pub fn is_reset_so_far(&self, status: TransactionStatus) -> bool {
        !self.exchange.has_worked && status == Idle
    }

    /// Whether a leaving node has let the exchange through. It must still judge each further statement.
    pub fn is_admitted_as_reset(&self) -> bool {
        self.exchange.admission == Admission::AsReset
    }

    /// Whether the exchange has yet to run a statement.
    pub fn may_be_refused(&self) -> bool {
        self.exchange.admission == Admission::Undecided
    }

    /// A leaving node says so in answer to the next statement, which it does not run. It lets a
    /// reset through, since a pool sends that within the call that has just committed.
    ///
    /// Some drivers report an error only if a `ReadyForQuery` follows it, so the first refusal
    /// leaves the connection open. Nothing runs after it, since it may have taken a `BEGIN`.
    pub fn dismiss(&mut self, is_reset: bool) -> Dismissal {
        if self.was_refused {
            Dismissal::End
        } else if is_reset {
            self.exchange.admission = Admission::AsReset;
            Dismissal::LetThrough
        } else {
            (self.exchange.phase, self.was_refused) = (Phase::Skipping, true);
            Dismissal::Refuse
        }
    }

    /// Whether a session that ends may tell its client why.
    pub fn may_say_why(
        &self,
        ending: Ending,
        status: TransactionStatus,
        is_reset_next: impl FnOnce() -> bool,
    ) -> bool {
        if self.owes_answer() {
            return false;
        }
        match ending {
            // Outside a block, anything may be the tail of a call that has committed.
            Ending::Eviction => {
                status != Idle || baton_host::planted!("rule-5-fault-told-outside-a-block")
            }
            Ending::Other if self.exchange.admission == Admission::AsReset => false,
            Ending::Other => !(status == Idle && self.is_behind_commit() && is_reset_next()),
        }
    }
}
