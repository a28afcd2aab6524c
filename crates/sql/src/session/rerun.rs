//! Undoes a pipeline's [tail](super::tail), and runs it again with locks.
//!
//! A tail's updates are additions on the guess that each later one will find its row and pass its
//! condition. One that doesn't has read something, and its answer might be another had the earlier ones
//! locked their rows. So might a deadlock. The client has heard nothing yet, so the session rolls back to
//! where the tail began, takes back its replies and puts back its requests. The transaction keeps its ID,
//! and nothing before the tail runs twice.
//!
//! Such an error sends an errand back to its origin, unless it has waited for a row. Its guest then does the same.

use baton_transactions::Savepoint;
use baton_values::{ErrorCause, SqlError, SqlState};

use super::Link;
use super::output::FLUSH_BYTES;
use crate::Requests;
use crate::runner::{Kept, Runner};

/// Where a tail began.
pub(super) struct Rerun {
    savepoint: Savepoint,
    /// From there to its `Sync`.
    requests: Requests,
    /// The statement with no name, which the first of those may bind and a later one replace.
    unnamed: Option<Kept>,
    buffered: usize,
    /// It has been abandoned with additions made, because its replies have outgrown the buffer.
    has_overflowed: bool,
}

pub(super) fn may_be_due_to_tail(Runner { env, block }: &Runner, error: &SqlError) -> bool {
    (error.cause() == ErrorCause::Conflict || error.state == SqlState::DEADLOCK_DETECTED)
        && block.is_open()
        && env.transaction().may_run_tail_again()
        && !baton_host::planted!("rule-25-tail-not-run-again")
}

impl Link<'_> {
    /// Whether the short replies of a tail would all stay in the buffer.
    pub(super) fn can_withhold_a_tail(&self) -> bool {
        self.buffered() < FLUSH_BYTES / 2
    }

    pub(super) fn prepare_rerun(&mut self) {
        let env = &self.runner.env;
        self.rerun = Some(Rerun {
            savepoint: env.transaction().savepoint(),
            requests: self.requests.copy_next(self.prefetched),
            unnamed: env.session.statements.find(b"").map(Kept::Awake),
            buffered: self.buffered(),
            has_overflowed: false,
        });
    }

    /// Call this before a flush, after which no tail can be run again. If one has made additions, this
    /// fails, so that it is run again now.
    pub(super) fn leave_tail(&mut self) -> Result<(), SqlError> {
        if let Some(rerun) = self.rerun.take()
            && self.runner.block.is_open()
            && self.runner.env.transaction().abandon_tail()
        {
            self.rerun = Some(Rerun { has_overflowed: true, ..rerun });
            return Err(SqlError::conflict("a pipeline's replies could not be held back"));
        }
        Ok(())
    }

    /// Rewinds the session if the error may be due to the tail's additions, and otherwise returns it.
    pub(super) async fn rerun_after(&mut self, error: SqlError) -> Result<(), SqlError> {
        let env = &self.runner.env;
        let Some(rerun) = self
            .rerun
            .take()
            .filter(|_| may_be_due_to_tail(self.runner, &error))
            .filter(|it| it.has_overflowed || env.transaction().abandon_tail())
        else {
            return Err(error);
        };
        baton_host::rare!("addition: its tail is run again with locks");
        if !baton_host::planted!("rule-25-tail-run-again-without-undo") {
            env.transaction()
                .rollback_to(&rerun.savepoint)
                .await
                .map_err(baton_catalog::to_sql_error)?;
        }
        self.replies.withheld.rewind(rerun.buffered);
        self.client.retract(rerun.buffered);
        env.session.statements.put(b"", rerun.unnamed);
        let count = rerun.requests.len();
        let taken = count - std::mem::replace(&mut self.prefetched, count);
        self.requests.put_back(rerun.requests, taken);
        self.serving = None;
        Ok(())
    }
}
