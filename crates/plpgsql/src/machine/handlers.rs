//! Takes an error to the handler that catches it, and tells a handler what it has caught.

use baton_values::{Result, SqlError, SqlState, Type, Value, sql_error};

use super::{Enclosure, Machine};
use crate::program::{Handler, Op};
use crate::{Host, Program};

impl Handler {
    /// `OTHERS` lets pass what Baton lacks, and its own limits. PostgreSQL might have run that statement, so
    /// the block would quietly come to another result here.
    fn catches(&self, error: &SqlError) -> bool {
        self.conditions.iter().any(|condition| match *condition {
            Some(state) => state == error.state || state == error.state.class(),
            None => {
                !matches!(error.state, SqlState::QUERY_CANCELED | SqlState::ASSERT_FAILURE)
                    && !error.is_shortcoming()
            }
        })
    }
}

impl<H: Host> Machine<H> {
    /// Adds this frame to an error's context.
    pub(super) fn placed(&self, mut error: SqlError) -> SqlError {
        self.position.describe(&mut error.context);
        self.position.sql.take();
        error.position = None;
        error
    }

    /// Goes on in a handler, or else fails with the error.
    pub(super) async fn handle(
        &mut self,
        host: &H,
        program: &Program,
        error: SqlError,
    ) -> Result<()> {
        let is_placed = matches!(program.code[self.position.address.get()].op, Op::Reraise)
            && error.context.is_some();
        let error = if is_placed { error } else { self.placed(error) };
        self.stack.clear();
        // The loops within a block are dropped first, so that no statement outlives the undo.
        while let Some(enclosure) = self.enclosures.pop() {
            let Enclosure::Protected(savepoint, address) = enclosure else { continue };
            let Op::Protect { ref handlers, sqlstate } = program.code[address].op else {
                unreachable!("a block starts at its address")
            };
            let Some(handler) = handlers.iter().find(|it| it.catches(&error)) else { continue };
            if !host.may_catch(&error).map_err(|interruption| self.placed(interruption))? {
                break;
            }
            if host.env().access().has_changes() {
                self.note_row_types(host, program);
            }
            host.roll_back_to(savepoint).await?;
            self.follow_epoch(host);
            self.refit_rows(host, program, true).await?;
            self.values[sqlstate] = Value::text(error.state.code());
            self.values[sqlstate + 1] = Value::text(error.message.as_str());
            self.enclosures.push(Enclosure::Handling(error));
            self.next = handler.start;
            return Ok(());
        }
        Err(error)
    }

    /// The error of the innermost handler that is running, which `what` needs.
    pub(super) fn handled_error(&self, what: &str) -> Result<&SqlError> {
        let handled = self.enclosures.iter().rev().find_map(|enclosure| match enclosure {
            Enclosure::Handling(error) => Some(error),
            _ => None,
        });
        handled.ok_or_else(|| {
            sql_error!(
                STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER,
                "{what} cannot be used outside an exception handler"
            )
        })
    }

    pub(super) fn diagnostic(&mut self, host: &H, item: &str, is_stacked: bool) -> Result<()> {
        let handled =
            is_stacked.then(|| self.handled_error("GET STACKED DIAGNOSTICS")).transpose()?;
        let with_callers = |mut context| {
            host.describe_callers(&mut context);
            context
        };
        let text = match (item, handled) {
            ("row_count", _) => {
                self.push(Value::Int(self.row_count as i64), Type::Int8);
                return Ok(());
            }
            ("pg_context", _) => {
                let mut context = None;
                self.position.describe(&mut context);
                with_callers(context)
            }
            ("pg_exception_context", Some(error)) => with_callers(error.context.clone()),
            ("returned_sqlstate", Some(error)) => Some(error.state.to_string()),
            ("message_text", Some(error)) => Some(error.message.clone()),
            ("pg_exception_detail", Some(error)) => error.detail.clone(),
            ("pg_exception_hint", Some(error)) => error.hint.clone(),
            ("column_name", Some(error)) => error.column.clone(),
            ("constraint_name", Some(error)) => error.constraint.clone(),
            ("pg_datatype_name", Some(error)) => error.datatype.clone(),
            ("table_name", Some(error)) => error.table.clone(),
            ("schema_name", Some(error)) => error.schema.clone(),
            _ => unreachable!("the grammar has no item {item}"),
        };
        self.push(Value::text(text.unwrap_or_default()), Type::Text);
        Ok(())
    }
}
