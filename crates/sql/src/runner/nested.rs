//! Runs the statements of a routine's body that are no queries, and moves its cursors.

use baton_plpgsql::{Moved, UtilityResult};
use baton_query::{Column, Variables};
use baton_syntax::{Command, Copy, Movement, Statement};
use baton_values::{Result, RowType, SqlError, SqlState, Value};

use super::fetch::no_cursor;
use super::*;

/// A routine's body, as the caller of a statement. Nothing that it is given leaves the node before
/// the outermost statement's own replies do, so it has nothing to confirm or to take back.
#[derive(Default)]
pub(super) struct Body {
    result: UtilityResult,
    bytes: usize,
}

impl Runner {
    pub async fn run_nested(
        &self,
        statement: &Statement,
        variables: &dyn Variables,
    ) -> Result<UtilityResult> {
        if let Statement::Control(_) = statement {
            return Err(refusal("a routine cannot run this transaction command"));
        }
        if let Statement::Command(command) = statement
            && let Command::Fetch(fetch) = &**command
            && let Some((plan, _)) = self.block.portals.cursor(fetch.cursor.as_bytes())
        {
            self.require_current_rows(&plan).await?;
        }
        let (mut body, call) =
            (Body::default(), Call { variables: Some(variables), ..Call::default() });
        let ran = Box::pin(self.run(&mut body, statement, call)).await.map_err(as_error)?;
        self.env.resume_statement().await?;
        let (Ran::Completed(tag) | Ran::Bare(tag)) = ran else {
            unreachable!("a body takes every row")
        };
        let count = tag.rsplit(' ').next().and_then(|count| count.parse().ok()).unwrap_or(0);
        Ok(UtilityResult { count, ..body.result })
    }

    pub async fn move_nested(&self, name: &[u8], movement: Movement) -> Result<Moved<Plan>> {
        let mut body = Body::default();
        let is_one_row = !matches!(movement, Movement::By(count) if count.abs() > 1);
        let count =
            self.move_named(&mut body, name, movement, is_one_row).await.map_err(as_error)?;
        let (plan, _) = self.block.portals.cursor(name).ok_or_else(|| no_cursor(name))?;
        self.require_current_rows(&plan).await?;
        Ok(Moved { plan, count, row: body.result.rows.pop() })
    }

    /// A held cursor has no lock that keeps its rows' types as they were.
    async fn require_current_rows(&self, cursor: &Plan) -> Result<()> {
        if cursor.prepared.columns().unwrap_or_default().iter().any(|it| it.ty.relation().is_some())
            && !cursor.changes_of_row_types(&self.env).await?.is_empty()
        {
            return Err(RowType::outdated());
        }
        Ok(())
    }

    pub fn close_nested(&self, name: &[u8]) -> Result<()> {
        self.close(&mut Body::default(), name)
    }
}

/// PostgreSQL refuses it too, so a handler may see it.
fn refusal(message: &str) -> SqlError {
    SqlError::raised(SqlState::FEATURE_NOT_SUPPORTED, message)
}

/// With no client, only an eviction can stop a statement other than by an error. It is also what
/// leaves a commit's outcome unknown.
pub(super) fn as_error(stop: Stop) -> SqlError {
    match stop {
        Stop::Error(error) | Stop::Fatal(error) => error,
        Stop::Close | Stop::Evicted => baton_catalog::to_sql_error(Error::Evicted),
    }
}

impl Caller for Body {
    fn expect_data(&mut self) {}

    async fn confirm(&mut self) -> Result<()> {
        Ok(())
    }

    fn note_undo(&mut self, _: &[u8], _: Undo) {}

    fn note_commit(&mut self, _: Commit) {}

    fn rows_wanted(&self) -> Option<u64> {
        None
    }

    fn begin_rows(&mut self, columns: &[Column], _: Option<Format>) {
        self.result.columns = Some(columns.to_vec());
    }

    async fn send_row(&mut self, _: &[Column], row: &[Value]) -> Result<()> {
        self.bytes += size_of::<Vec<Value>>() + baton_values::check_row(row)?;
        if self.bytes > MAX_KEPT_BYTES && !self.result.rows.is_empty() {
            return Err(too_much_kept());
        }
        self.result.rows.push(row.to_vec());
        Ok(())
    }

    async fn flush_if_full(&mut self) -> Outcome {
        Ok(())
    }

    async fn copy(&mut self, _: &Copy) -> Outcome<u64> {
        Err(refusal("a routine cannot COPY to or from the client").into())
    }
}
