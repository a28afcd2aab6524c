//! Cursor variables. Each holds the name of one of the session's cursors, which outlasts the call.

use baton_syntax::{Movement, Statement};
use baton_values::{Result, SqlError, Text, Type, Value, sql_error};

use super::Machine;
use super::statements::returns_no_rows;
use crate::layout::Layout;
use crate::program::{Destination, Slot, Source};
use crate::{Host, Moved, Planned, Program};

impl<H: Host> Machine<H> {
    pub(super) fn cursor_name(&self, program: &Program, variable: Slot) -> Result<Text> {
        let Value::Text(name) = &self.values[variable] else {
            let name = &program.variables[variable].name;
            return Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "cursor variable \"{name}\" is null"));
        };
        Ok(name.clone())
    }

    pub(super) async fn open_cursor(
        &mut self,
        host: &H,
        program: &Program,
        source: Source,
        variable: Slot,
        scroll: bool,
    ) -> Result<()> {
        let no_query = || SqlError::unsupported("a cursor for anything but one query");
        let (plan, parameters) = match source {
            Source::Static(piece) => {
                let Statement::Query(query) = program.pieces[piece.0].statement(program)? else {
                    return Err(no_query());
                };
                let plan = self.bind(host, program, (piece, query)).await?.plan.clone();
                let parameters = plan.prepared().parameters_from(&self.values);
                (plan, parameters)
            }
            Source::Dynamic { using } => {
                let (text, using) = self.pop_command(host, using)?;
                let [Statement::Query(query)] = &program.parse(&text)?[..] else {
                    return Err(no_query());
                };
                let plan = host.plan(query, &using).await?;
                let parameters = plan.prepared().parameters_from(&using.values);
                (plan, parameters)
            }
        };
        plan.prepared().columns().ok_or_else(returns_no_rows)?;
        let name = self.cursor_name(program, variable).ok();
        if name.is_none() {
            program.variables[variable].require_assignable()?;
        }
        let name = host.open_cursor(name.as_deref(), scroll, &plan, parameters).await?;
        self.values[variable] = Value::Text(name);
        Ok(())
    }

    /// Takes the number of a `FETCH` or a `MOVE`.
    pub(super) fn counted(&mut self, host: &H, unit: Movement) -> Result<Movement> {
        let Value::Int(count) = self.pop_as(host, Type::Int4)? else {
            let message = "relative or absolute cursor position is null";
            return Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "{message}"));
        };
        Ok(match unit {
            Movement::By(sign) if count != 0 => Movement::By(sign * count),
            Movement::By(_) | Movement::Relative(_) => Movement::Relative(count),
            Movement::Absolute(_) => Movement::Absolute(count),
        })
    }

    pub(super) async fn fetch(
        &mut self,
        host: &H,
        program: &Program,
        cursor: Slot,
        movement: Movement,
        into: Option<&Destination>,
    ) -> Result<()> {
        let moved = host.move_cursor(&self.cursor_name(program, cursor)?, movement).await?;
        let count = moved.count;
        if let Some(into) = into {
            self.store_fetched(host, program, into, moved).await?;
        }
        self.note_rows(program, count);
        Ok(())
    }

    pub(super) async fn store_fetched(
        &mut self,
        host: &H,
        program: &Program,
        into: &Destination,
        Moved { plan, row, .. }: Moved<H::Plan>,
    ) -> Result<()> {
        let layout = Layout::of_columns(plan.prepared().columns().unwrap_or_default());
        self.store_row(host, program, into, &layout, row).await
    }
}
