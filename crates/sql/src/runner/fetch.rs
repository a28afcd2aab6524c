//! `DECLARE`, `FETCH` and `MOVE`.

use std::sync::Arc;

use baton_catalog::OrSqlError;
use baton_syntax::{Declare, Fetch, Movement};
use baton_transactions::Statement;
use baton_values::{ErrorCause, Result, SqlError, Value, sql_error};

use super::cursor::Cursor;
use super::{Caller, Outcome, Plan, Runner, Stop, Undo};

impl Runner {
    pub(super) async fn declare(
        &self,
        declare: &Declare,
        plan: Arc<Plan>,
        params: Vec<Value>,
    ) -> Result<()> {
        let name = declare.name.as_bytes();
        self.block.portals.require_free_name(name)?;
        let mut with = declare.query.tree.with.iter().flat_map(|with| &with.ctes);
        if with.any(|cte| cte.query.body.changes_rows()) {
            return Err(SqlError::unsupported("a cursor that changes rows in its WITH"));
        }
        let keeps_rows = declare.hold || declare.scroll;
        let cursor = self.start_cursor(&plan, params, self.env.statement(), keeps_rows).await?;
        self.block.portals.put_cursor(name.into(), cursor.declared(declare));
        Ok(())
    }

    /// A routine's `OPEN`.
    pub async fn open_cursor(
        &self,
        name: &[u8],
        scroll: bool,
        plan: &Arc<Plan>,
        params: Vec<Value>,
        statement: Statement,
    ) -> Result<()> {
        self.block.portals.require_free_name(name)?;
        let mut cursor = self.start_cursor(plan, params, statement, scroll).await?;
        cursor.scroll = scroll;
        self.block.portals.put_cursor(name.into(), cursor);
        Ok(())
    }

    async fn start_cursor(
        &self,
        plan: &Arc<Plan>,
        params: Vec<Value>,
        statement: Statement,
        keeps_rows: bool,
    ) -> Result<Cursor> {
        if plan.prepared.writes() && keeps_rows {
            return Err(SqlError::unsupported("a SCROLL or WITH HOLD cursor that locks rows"));
        }
        statement.snapshot().await.or_sql()?;
        if plan.prepared.reads_system_tables() {
            Box::pin(self.env.shown_to(&statement)).await?;
        }
        let execution = plan.start(&self.env, params, statement).await?;
        Ok(Cursor::new(plan.clone(), Some(execution), self.block.epoch()))
    }

    /// Closes a cursor or a portal.
    pub(super) fn close(&self, caller: &mut impl Caller, name: &[u8]) -> Result<()> {
        let portals = &self.block.portals;
        let found = portals.remove_portal(name).is_some() || portals.close_cursor(caller, name);
        found.then_some(()).ok_or_else(|| no_cursor(name))
    }

    /// A whole statement, which sends a cursor's next rows and counts them.
    pub async fn fetch_next(
        &self,
        caller: &mut impl Caller,
        name: &[u8],
        count: i64,
    ) -> Outcome<u64> {
        // A held cursor can go back by one `FETCH` only, so earlier replies must stand.
        caller.confirm().await?;
        self.start_statement(caller).await?;
        self.move_named(caller, name, Movement::By(count), true).await
    }

    pub(super) async fn fetch(&self, caller: &mut impl Caller, fetch: &Fetch) -> Outcome<u64> {
        self.move_named(caller, fetch.cursor.as_bytes(), fetch.movement, !fetch.discard).await
    }

    /// Moves a cursor or a portal, and counts the rows that it passes. After a failure it can only
    /// be closed, unless it is held and the client will try again.
    pub(super) async fn move_named(
        &self,
        caller: &mut impl Caller,
        name: &[u8],
        movement: Movement,
        sends_rows: bool,
    ) -> Outcome<u64> {
        let portals = &self.block.portals;
        let mut cursor = match portals.take_cursor(name) {
            Some(cursor) => cursor,
            None => Cursor::of_portal(portals.remove_portal(name).ok_or_else(|| no_cursor(name))?)?,
        };
        let start = cursor.position();
        let moved =
            cursor.travel(&self.env, name, movement, sends_rows.then_some(&mut *caller)).await;
        match (&moved, cursor.is_held()) {
            (Ok(_), true) => caller.note_undo(name, Undo::CursorPosition(start)),
            (Ok(_), false) => caller.note_undo(name, Undo::Read),
            (Err(Stop::Error(error)), true)
                if matches!(error.cause(), ErrorCause::Conflict | ErrorCause::Fault) =>
            {
                cursor.return_to(start);
            }
            (Err(_), _) => cursor.fail(),
        }
        portals.put_cursor(name.into(), cursor);
        moved
    }
}

pub(super) fn no_cursor(name: &[u8]) -> SqlError {
    let name = String::from_utf8_lossy(name);
    sql_error!(INVALID_CURSOR_NAME, "cursor \"{name}\" does not exist")
}
