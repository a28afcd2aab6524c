//! Runs a batch's statements in order, for a client or for an errand, and runs its [tail](super::tail) again.
//!
//! A tail's updates are additions on the guess that each later one will find its row and pass its
//! condition. One that doesn't has read something, and its answer might be another had the earlier ones
//! locked their rows. So might a deadlock. The client has heard nothing yet, so the transaction is rolled
//! back to where the tail began, and the tail's replies are taken back. The transaction keeps its ID, and
//! nothing before the tail runs twice.
//!
//! Such an error sends an errand back to its origin, unless it has waited for a row.

use baton_catalog::OrSqlError;
use baton_host::planted;
use baton_values::{ErrorCause, Result, SqlError, SqlState};

use super::batch::Batch;
use crate::runner::{Outcome, Runner};

/// Whoever has a batch run, and keeps its replies.
pub(super) trait Stepper {
    /// What it takes to return to the start of a statement.
    type Point;

    /// Runs one statement. The inner error is that statement's own, and may be taken back.
    async fn step(&mut self, batch: &mut Batch, at: usize) -> Outcome<Result<()>>;

    /// Whether the short replies of a tail could all be taken back.
    fn can_withhold_a_tail(&self) -> bool;

    fn point(&self, batch: &Batch) -> Self::Point;

    fn rewind(&mut self, point: Self::Point);
}

/// It stops at the first statement whose error stands.
pub(super) async fn drive(
    runner: &Runner,
    batch: &mut Batch,
    stepper: &mut impl Stepper,
) -> Outcome<Result<()>> {
    let (env, mut at, mut tail_start) = (&runner.env, 0, None);
    while at < batch.statements.len() {
        if batch.is_in_tail(at) && stepper.can_withhold_a_tail() && batch.begin_tail(env, at) {
            tail_start = Some((at, env.transaction().savepoint(), stepper.point(batch)));
        }
        let Err(error) = stepper.step(batch, at).await? else {
            at += 1;
            continue;
        };
        let start = tail_start.take().filter(|_| abandons_tail_for(runner, &error));
        let Some((first, savepoint, point)) = start else { return Ok(Err(error)) };
        if !planted!("rule-25-tail-run-again-without-undo")
            && let failed @ Err(_) = Box::pin(env.transaction().rollback_to(&savepoint)).await
        {
            return Ok(failed.or_sql());
        }
        stepper.rewind(point);
        at = first;
    }
    Ok(Ok(()))
}

/// Whether the error may be due to the tail's additions. If so, its updates take locks from now on.
fn abandons_tail_for(Runner { env, block }: &Runner, error: &SqlError) -> bool {
    (error.cause() == ErrorCause::Conflict || error.state == SqlState::DEADLOCK_DETECTED)
        && !planted!("rule-25-tail-not-run-again")
        && block.is_open()
        && env.transaction().may_run_tail_again()
        && (!env.connection.is_errand() || env.transaction().has_marks())
        && env.transaction().abandon_tail()
}
