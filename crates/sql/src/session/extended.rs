//! The extended protocol: `Parse`, `Bind`, `Describe`, `Execute` and `Close`.

use baton_query::Column;
use baton_syntax::{Command, Control, Statement};
use baton_values::{Result, SqlError, sql_error};

use super::Conversation;
use super::batch::Bound;
use super::output::Sink;
use super::parameters::{check_formats, decode, decode_in_turns, is_long, read_alike};
use super::proxied::Stage;
use crate::runner::{
    Call, Caller, Outcome, Portal, Prepared, Progress, Ran, Runner, Source, Stint, Undo,
    cannot_be_run, in_failed_block, needs_catalog,
};
use crate::{Bind, Format, Formats, Reply, Request, TransactionStatus};

impl Conversation<'_> {
    pub(super) async fn parse(&mut self, name: &[u8], sql: &str, oids: &[u32]) -> Outcome {
        let env = &self.runner.env;
        if name.is_empty() {
            env.session.statements.close(&mut self.link, name);
        }
        let prepared = self.prepare(sql, oids).await?;
        env.session.statements.add(&mut self.link, name, prepared)?;
        self.link.reply(Reply::ParseComplete);
        Ok(())
    }

    pub(super) async fn prepare(&mut self, sql: &str, oids: &[u32]) -> Outcome<Prepared> {
        let env = &self.runner.env;
        let source = env.source(sql, oids)?;
        env.show_statement(&source.text);
        self.note_purpose(source.statement.as_deref());
        self.refuse_if_failed(&source)?;
        if source.query().is_some() {
            self.runner.start_statement(&mut self.link).await?;
        }
        Ok(Prepared::new(env, source).await?)
    }

    /// A failed block takes only the statements that can end its failure.
    fn refuse_if_failed(&self, source: &Source) -> Result<()> {
        use Control::{Commit, Rollback, RollbackTo};
        match source.statement.as_deref() {
            _ if self.runner.block.status() != TransactionStatus::Failed => Ok(()),
            None | Some(Statement::Control(Commit { .. } | Rollback { .. } | RollbackTo(_))) => {
                Ok(())
            }
            Some(statement) if self.runner.block.spares(statement) => Ok(()),
            Some(_) => Err(in_failed_block()),
        }
    }

    /// `bound` is what its batch has made of it.
    pub(super) async fn bind(&mut self, bind: &Bind, bound: Option<&mut Bound>) -> Outcome {
        let runner @ Runner { env, block } = self.runner;
        self.wake(&bind.statement).await?;
        let statement = env.session.statements.get(&bind.statement)?;
        self.note_purpose(statement.source.statement.as_deref());
        self.refuse_if_failed(&statement.source)?;
        if bind.portal.is_empty() {
            block.portals.remove_portal(b"");
        } else {
            block.portals.require_free_name(&bind.portal)?;
        }
        if bind.params.len() != statement.types.len() {
            return Err(Into::into(sql_error!(
                PROTOCOL_VIOLATION,
                "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
                bind.params.len(),
                bind.statement.escape_ascii(),
                statement.types.len()
            )));
        }
        if bind.result_formats.len() > 1 {
            let columns = self.result_columns(&statement)?.map_or(0, |columns| columns.len());
            check_formats(&bind.result_formats, columns, "columns")?;
        }
        let mut params = Vec::new();
        if !bind.params.is_empty() {
            match statement.types.iter().copied().any(needs_catalog) {
                true => {
                    Box::pin(runner.start_statement_with_names(&mut self.link, &statement.types))
                        .await?
                }
                false => block.enter()?,
            }
            let (types, formats) = (&statement.types[..], &bind.param_formats);
            let is_same =
                |it: &&mut Bound| it.prepared.types == types && read_alike(types, formats);
            params = match bound.filter(is_same).and_then(|it| it.values.take()) {
                Some(values) => values,
                None => {
                    let plan = statement.last_plan();
                    let types = (types, plan.as_deref());
                    match is_long(bind) {
                        true => {
                            Box::pin(decode_in_turns(env, types, formats, &bind.params)).await?
                        }
                        false => {
                            decode(env, types, formats, bind.params.iter().map(Option::as_deref))?
                        }
                    }
                }
            };
        }
        let progress = match statement.is_query() {
            true if self.is_executed_next(&bind.portal) => {
                self.link.flush_if_full().await?;
                self.link.unchecked_bind = Some(self.link.buffered());
                self.link.unchecked_description = None;
                Progress::Bound(params)
            }
            true => {
                env.show_statement(&statement.source.text);
                Box::pin(runner.open_portal(&mut self.link, &statement, params)).await?
            }
            false => Progress::Bound(params),
        };
        let formats = Formats::from_slice(&bind.result_formats);
        let portal = Portal { statement, formats, progress, epoch: block.epoch() };
        block.portals.put_portal(&bind.portal, portal);
        self.link.reply(Reply::BindComplete);
        Ok(())
    }

    /// Wakes a statement that came from another node, and the one that it executes.
    pub(super) async fn wake(&mut self, name: &[u8]) -> Outcome {
        let (runner, statements) = (self.runner, &self.runner.env.session.statements);
        if !statements.are_any_dormant() {
            return Ok(());
        }
        let prepared = runner.find_prepared(name);
        let name = match prepared.as_ref().and_then(|it| it.source.statement.as_deref()) {
            Some(Statement::Command(it)) if let Command::Execute { name, .. } = &**it => {
                name.as_bytes()
            }
            _ => name,
        };
        if statements.is_dormant(name) {
            self.link.replies.note_work();
            Box::pin(runner.wake(&mut self.link, name)).await?;
        }
        Ok(())
    }

    /// If so, no client can tell whether the portal took its snapshot at `Bind` or at `Execute`.
    fn is_executed_next(&self, name: &[u8]) -> bool {
        let mut next = self.link.requests.iter().peekable();
        next.next_if(|it| matches!(it, Request::DescribePortal(portal) if portal == name));
        matches!(next.next(), Some(Request::Execute { portal, .. }) if portal == name)
    }

    pub(super) async fn describe_statement(&mut self, name: &[u8]) -> Outcome {
        let statement = self.runner.env.session.statements.get(name)?;
        let oids: Vec<_> = statement.types.iter().map(|ty| ty.oid()).collect();
        self.link.reply(Reply::ParameterDescription(&oids));
        if statement.is_query() && self.result_columns(&statement)?.is_some() {
            self.note_purpose(statement.source.statement.as_deref());
            self.runner.start_statement(&mut self.link).await?;
            statement.plan(&self.runner.env).await?;
        }
        Ok(self.describe(&statement, &[])?)
    }

    pub(super) fn describe_portal(&mut self, name: &[u8]) -> Result<()> {
        let portals = &self.runner.block.portals;
        if let Some((statement, formats)) = portals.portal(name) {
            return self.describe(&statement, &formats);
        }
        let (plan, formats) = portals.cursor(name).ok_or_else(|| no_portal(name))?;
        let columns = plan.prepared.columns().unwrap_or_default();
        self.link.describe(Some(columns), &formats);
        Ok(())
    }

    fn describe(&mut self, statement: &Prepared, formats: &[Format]) -> Result<()> {
        match (statement.source.statement.as_deref(), statement.last_plan()) {
            (Some(Statement::Query(_)), Some(plan)) => {
                self.link.unchecked_description = Some((self.link.buffered(), plan.shape));
                self.link.describe(plan.prepared.columns(), formats);
            }
            _ => {
                let columns = self.result_columns(statement)?;
                self.link.describe(columns.as_deref(), formats);
            }
        }
        Ok(())
    }

    fn result_columns(&self, statement: &Prepared) -> Result<Option<Vec<Column>>> {
        Ok(match statement.source.statement.as_deref() {
            Some(Statement::Query(_)) => {
                statement.last_plan().and_then(|plan| Some(plan.prepared.columns()?.to_vec()))
            }
            Some(Statement::Command(command)) => self.runner.command_columns(command)?,
            _ => None,
        })
    }

    pub(super) async fn execute(&mut self, name: &[u8], max_rows: u32) -> Outcome {
        let Runner { env, block } = self.runner;
        self.link.begin_statement().await?;
        let Some((prepared, formats)) = block.portals.portal(name) else {
            return Box::pin(self.execute_cursor(name, max_rows)).await;
        };
        self.link.sink = Sink::portal(formats, max_rows);
        self.refuse_if_failed(&prepared.source)?;
        let Some(statement) = &prepared.source.statement else {
            self.link.reply(Reply::EmptyQuery);
            self.link.replies.withheld.release_last_statement();
            return Ok(());
        };
        env.show_statement(&prepared.source.text);
        let progress = block.portals.replace_progress(name, Progress::Failed);
        let ran = match progress.expect("the portal was found") {
            Progress::Bound(params) => {
                self.run(statement, Call::prepared(&prepared, params), Some(Stage::Open)).await?
            }
            later => Box::pin(self.resume(name, &prepared, later)).await?,
        };
        let progress = self.link.complete(ran);
        self.link.end_statement();
        if block.portals.replace_progress(name, progress).is_some() && !name.is_empty() {
            self.link.note_undo(name, Undo::Read);
        }
        Ok(())
    }

    async fn resume(
        &mut self,
        name: &[u8],
        prepared: &Prepared,
        progress: Progress,
    ) -> Outcome<Ran> {
        Ok(match progress {
            Progress::Suspended(execution, plan) => {
                self.runner.start_statement(&mut self.link).await?;
                let stint = Stint::later(&prepared.source.outline, &self.link);
                let ran = self.runner.stream(&mut self.link, *execution, plan).await;
                stint.end(&self.runner.env, &ran);
                self.runner.block.note_statement();
                ran?
            }
            Progress::Overflowed(rows, tag) => {
                rows.iter().try_for_each(|row| self.link.sink.put(self.link.client, row))?;
                // As in PostgreSQL, a tag counts the rows of its own `Execute`.
                match tag.rsplit_once(' ').filter(|(_, count)| count.parse::<u64>().is_ok()) {
                    Some((verb, _)) => Ran::counted(verb, rows.len() as u64),
                    None => tag.as_str().into(),
                }
            }
            Progress::Finished if self.result_columns(prepared)?.is_some() => {
                let plan = prepared.last_plan();
                plan.map_or("SELECT 0".into(), |plan| Ran::of(plan.prepared.command(), 0))
            }
            _ => return Err(cannot_be_run(name).into()),
        })
    }

    /// Serves an `Execute` that names no portal, and so may name a cursor.
    async fn execute_cursor(&mut self, name: &[u8], max_rows: u32) -> Outcome {
        let block = &self.runner.block;
        let Some((_, formats)) = block.portals.cursor(name) else {
            // A portal goes with a failed transaction, which is the better thing to report.
            if !block.is_idle() {
                block.enter()?;
            }
            return Err(no_portal(name).into());
        };
        self.link.replies.note_work();
        self.link.sink = Sink::portal(formats, 0);
        let wanted = if max_rows == 0 { i64::MAX } else { max_rows.into() };
        let count = self.runner.fetch_next(&mut self.link, name, wanted).await?;
        if count == wanted as u64 {
            self.link.complete_with(Reply::PortalSuspended);
        } else {
            self.link.complete(Ran::counted("SELECT", count));
        }
        self.link.end_statement();
        Ok(())
    }

    pub(super) fn close_portal(&mut self, name: &[u8]) {
        let (portals, link) = (&self.runner.block.portals, &mut self.link);
        let (was_portal, start) = (portals.remove_portal(name).is_some(), link.buffered());
        portals.close_cursor(link, name);
        link.reply(Reply::CloseComplete);
        if was_portal {
            link.replies.withheld.note_portal_closed(start..link.client.buffered());
        }
    }
}

fn no_portal(name: &[u8]) -> SqlError {
    sql_error!(INVALID_CURSOR_NAME, "portal \"{}\" does not exist", name.escape_ascii())
}
