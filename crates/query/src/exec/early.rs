//! Tries a routine's small query without a tick (rule 20).

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use baton_spill::Spool;
use baton_transactions::Statement;
use baton_values::{Result, Value};

use super::Run;
use crate::Environment;
use crate::plan::{Expr, Kind, Op, Operator, Plan, is_plain, is_session_fact};

/// No row is given before the last has been read, though the caller may want only the first.
const MAX_ROWS: usize = 64;

/// A plan that does nothing but read users' tables, so that a run of it can be thrown away.
#[derive(Debug, Default)]
pub(crate) struct EarlyReads {
    /// How many runs are still to go without, since one has proved too large.
    pause: AtomicU8,
}

impl EarlyReads {
    pub fn of(plan: &mut Plan) -> Option<Self> {
        use Operator::*;
        let mut suits = !plan.has(|operator| {
            !matches!(
                operator,
                Current(_)
                    | Combine(_)
                    | Scan(_)
                    | Race(_)
                    | Values { .. }
                    | Filter(_)
                    | AutoIndex(_)
                    | Extend(_)
                    | Join(_)
                    | Aggregate { .. }
                    | Window(_)
                    | Sort(..)
                    | Distinct { .. }
                    | Limit(_)
                    | Derived(_)
                    | Materialize(_)
            )
        });
        let is_pure = |part: &Expr| {
            is_plain(part)
                || is_session_fact(part)
                || matches!(
                    part.kind,
                    Kind::Subquery(_)
                        | Kind::Apply(Op::Row(_) | Op::Subscript | Op::FixedSet(_), _)
                )
        };
        plan.each_expr(&mut |expr| suits &= !expr.any(&mut |part| !is_pure(part)));
        suits.then(Self::default)
    }

    /// `None` if the work must be done again with a snapshot, which also gives any error of its own.
    pub async fn attempt<T>(
        &self,
        statement: &Statement,
        work: impl Future<Output = Result<Option<T>>>,
    ) -> Option<T> {
        if self.pause.fetch_update(Relaxed, Relaxed, |runs| runs.checked_sub(1)).is_ok() {
            return None;
        }
        let early = statement.read_early()?;
        let ending = work.await;
        if early.has_read_too_much() || matches!(ending, Ok(None)) {
            self.pause.store(u8::MAX, Relaxed);
        } else if ending.is_err() {
            baton_host::rare!("early-read-starts-again");
        }
        ending.ok().flatten()
    }
}

/// All the rows, unless they are too many.
pub(super) async fn few_rows(
    env: &dyn Environment,
    plan: &Plan,
    parameters: &[Value],
    statement: &Statement,
) -> Result<Option<Spool>> {
    let run = Run::new(env, plan, parameters.to_vec(), statement.clone());
    let cx = run.context();
    let (mut rows, mut held, mut row) = (cx.open(&plan.root), Spool::default(), Vec::new());
    while rows.next().await? {
        if held.len() == MAX_ROWS {
            return Ok(None);
        }
        row.clear();
        cx.eval_all(&plan.outputs, &mut row).await?;
        held.push(env, &row).await?;
    }
    Ok(Some(held))
}
