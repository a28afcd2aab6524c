//! Runs a body's statements of SQL, written out or computed, and takes their rows where they belong.

use baton_query::{Command, Variables};
use baton_syntax::{Ddl, Outline, Statement, ast};
use baton_values::{Result, SqlError, Text, Type, Value, sql_error};

use super::rows::Rows;
use super::{Machine, Operand};
use crate::layout::Layout;
use crate::program::{Destination, PieceId, Purpose, Source};
use crate::scope::Using;
use crate::{Host, Planned, Program};

impl<H: Host> Machine<H> {
    pub(super) async fn run_sql(
        &mut self,
        host: &H,
        program: &Program,
        source: Source,
        purpose: &Purpose,
    ) -> Result<()> {
        if let Purpose::Cursor { variable, scroll } = *purpose {
            return Box::pin(self.open_cursor(host, program, source, variable, scroll)).await;
        }
        let (mut rows, is_static) = match source {
            Source::Static(piece) => (self.start_static(host, program, piece).await?, true),
            Source::Dynamic { using } => {
                (Box::pin(self.start_dynamic(host, program, using)).await?, false)
            }
        };
        // The rows that it gives have the types that it has left.
        self.follow_epoch(host);
        match purpose {
            Purpose::Effect
                if let (Source::Static(piece), Some(Command::Call)) = (source, rows.command) =>
            {
                return Box::pin(self.store_outputs(host, program, piece, rows)).await;
            }
            Purpose::Effect | Purpose::Discard => rows.discard(host.env()).await?,
            &Purpose::Into { ref destination, is_strict } => {
                let is_single = is_strict || is_static && rows.changes_rows();
                let row = self.first_row(host, &mut rows, is_strict, is_single, is_static).await;
                // `FOUND` is set even if `STRICT` then fails.
                self.note_result(program, &rows, is_static);
                return self.store_first(host, program, destination, &rows, row?).await;
            }
            Purpose::Loop => return self.start_rows(rows),
            Purpose::ReturnQuery => return Box::pin(self.return_query(host, program, rows)).await,
            Purpose::Result => {
                return Box::pin(self.take_result(host, &program.signature, rows)).await;
            }
            Purpose::Cursor { .. } => unreachable!("it has been opened"),
        }
        self.position.sql.take();
        self.note_result(program, &rows, is_static);
        if matches!(purpose, Purpose::Effect) && is_static && rows.layout.is_some() {
            return Err(sql_error!(SYNTAX_ERROR, "query has no destination for result data")
                .with_hint(
                    "If you want to discard the results of a SELECT, use PERFORM instead.",
                ));
        }
        Ok(())
    }

    fn note_result(&mut self, program: &Program, rows: &Rows, is_static: bool) {
        match is_static && rows.finds_rows() {
            true => self.note_rows(program, rows.count),
            false => self.row_count = rows.count,
        }
    }

    async fn start_static(&mut self, host: &H, program: &Program, id: PieceId) -> Result<Rows> {
        let piece = &program.pieces[id.0];
        self.position.sql.replace(Some(piece.text.clone()));
        let query = match piece.outlined(program)? {
            (Statement::Query(query), _) => query,
            other => {
                // The query within it may read any variable.
                let has_query = matches!(&other.0, Statement::Ddl(ddl)
                    if matches!(&**ddl, Ddl::CreateTable(it) if it.from_query.is_some()));
                self.require_whole(|_| has_query)?;
                return Box::pin(start_once(host, other, &self.in_sight(program, id))).await;
            }
        };
        let bound = self.bind(host, program, (id, query)).await?;
        let prepared = bound.plan.prepared();
        let execution = host.start(&bound.plan, prepared.parameters_from(&self.values)).await?;
        Ok(Rows::of_query(prepared, bound.layout.clone(), execution))
    }

    /// Takes the text and the parameters of an `EXECUTE`.
    pub(super) fn pop_command(&mut self, host: &H, using: usize) -> Result<(Text, Using)> {
        let operands = self.pop_many(using).into_iter();
        let Program { signature, variables, .. } = &*self.compiled.program;
        let (tables, slots): (_, Vec<_>) = signature.tables.iter().cloned().unzip();
        let rows = slots.into_iter().map(|slot| (self.values[slot].clone(), variables[slot].ty));
        let directory = host.env().access().directory();
        let declared = |Operand { value, ty, domain }| {
            (
                value,
                domain
                    .and_then(|oid| directory.declared(oid))
                    .filter(|it| it.ty == ty)
                    .unwrap_or(ty.into()),
            )
        };
        let (values, types) = operands.map(declared).chain(rows).unzip();
        match self.pop_as(host, Type::Text)? {
            Value::Text(text) => Ok((text, Using { values, types, tables })),
            _ => {
                Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null"))
            }
        }
    }

    /// Of several statements, the last gives the rows.
    async fn start_dynamic(&mut self, host: &H, program: &Program, using: usize) -> Result<Rows> {
        let (text, using) = self.pop_command(host, using)?;
        self.position.sql.replace(Some(text.clone()));
        let mut rows = Rows::default();
        for statement in program.parse_outlined(&text)? {
            std::mem::take(&mut rows).discard(host.env()).await?;
            host.pace().await?;
            rows = start_once(host, &statement, &using).await?;
        }
        Ok(rows)
    }

    /// Runs a `CALL`, and gives each output to the variable that stands as its argument.
    async fn store_outputs(
        &mut self,
        host: &H,
        program: &Program,
        id: PieceId,
        mut rows: Rows,
    ) -> Result<()> {
        let piece = &program.pieces[id.0];
        let Statement::Query(query) = piece.statement(program)? else {
            unreachable!("it is a CALL")
        };
        let ast::Body::Call(call) = &query.tree.body else { unreachable!("it is a CALL") };
        let (bound, mut targets) = (self.bind(host, program, (id, query)).await?, Vec::new());
        for (number, at) in (1..).zip(bound.plan.prepared().output_arguments()) {
            let name = match at.map(|at| call.args[at].unnested()) {
                Some(ast::Expr::Column(parts)) => parts.iter().map(|it| it.name.clone()).collect(),
                Some(ast::Expr::Parameter(number)) => vec![format!("${number}").into()],
                _ => vec![Text::new()],
            };
            targets.push(program.target(piece.scope, &name)?.ok_or_else(|| {
                sql_error!(
                    SYNTAX_ERROR,
                    "the argument for the procedure's output {number} is not writable"
                )
            })?);
        }
        let row = rows.next(host.env()).await?;
        rows.discard(host.env()).await?;
        self.position.sql.take();
        match row {
            Some(_) => {
                self.store_first(host, program, &Destination::Each(targets), &rows, row).await
            }
            None => Ok(()),
        }
    }

    async fn first_row(
        &self,
        host: &H,
        rows: &mut Rows,
        is_required: bool,
        is_single: bool,
        is_static: bool,
    ) -> Result<Option<Vec<Value>>> {
        let row = rows.next(host.env()).await?;
        let has_more = is_single && rows.next(host.env()).await?.is_some();
        // Unlike `SELECT INTO`, an `EXECUTE` runs its query to the end.
        if !is_static {
            rows.discard(host.env()).await?;
        }
        self.position.sql.take();
        if rows.layout.is_none() {
            Err(sql_error!(SYNTAX_ERROR, "INTO used with a command that cannot return data"))
        } else if has_more {
            Err(sql_error!(TOO_MANY_ROWS, "query returned more than one row")
                .with_hint("Make sure the query returns a single row, or use LIMIT 1."))
        } else if row.is_none() && is_required {
            Err(sql_error!(NO_DATA_FOUND, "query returned no rows"))
        } else {
            Ok(row)
        }
    }

    async fn store_first(
        &mut self,
        host: &H,
        program: &Program,
        into: &Destination,
        rows: &Rows,
        row: Option<Vec<Value>>,
    ) -> Result<()> {
        let layout = rows.layout.as_ref().expect("the statement returns rows");
        self.store_row(host, program, into, layout, row).await
    }
}

/// Starts a statement whose plan is not kept.
async fn start_once(
    host: &impl Host,
    (statement, outline): &(Statement, Outline),
    variables: &dyn Variables,
) -> Result<Rows> {
    let Statement::Query(query) = statement else {
        return host.run_utility(statement, outline, variables).await.map(Rows::of_utility);
    };
    let plan = host.plan(query, variables).await?;
    let prepared = plan.prepared();
    let execution = host.start(&plan, prepared.parameters_from(variables.values())).await?;
    Ok(Rows::of_query(prepared, prepared.columns().map(Layout::of_columns), execution))
}

pub(super) fn returns_no_rows() -> SqlError {
    sql_error!(INVALID_CURSOR_DEFINITION, "cannot open a statement that returns no rows as cursor")
}
