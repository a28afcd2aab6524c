//! The extended protocol: prepared statements and portals.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::OrSqlError;
use baton_query::{Column, Execution};
use baton_syntax::{Control, Statement};
use baton_values::{FIRST_USER_OID, Result, SqlError, Type, Value, sql_error};

use super::output::Sink;
use super::parameters::{check_formats, decode, decode_in_turns, is_long};
use super::plan::{Plan, Source};
use super::transaction::in_failed_block;
use super::unconfirmed::Undo;
use super::{Conversation, Outcome};
use crate::environment::Environment;
use crate::{Bind, Format, Formats, Reply, Request, TransactionStatus};

/// Bounds what a session can keep under names, of each kind.
pub(super) const MAX_NAMED: usize = 100_000;

pub(super) struct Prepared {
    pub source: Arc<Source>,
    /// Fixed when the statement is prepared, even if it is planned again.
    pub types: Vec<Type>,
    plan: Option<RefCell<Arc<Plan>>>,
}

pub(super) struct Portal {
    pub statement: Rc<Prepared>,
    pub formats: Formats,
    pub progress: Progress,
    pub epoch: u64,
}

pub(super) enum Progress {
    Bound(Vec<Value>),
    /// A query that has its snapshot, and waits for the client to ask for rows.
    Suspended(Box<Execution>, Arc<Plan>),
    /// A statement that has run, with its encoded rows beyond the limit, and its tag.
    Overflowed(VecDeque<Vec<u8>>, String),
    Finished,
    /// It is running, or an error stopped it and took its place among the rows.
    Failed,
}

impl Prepared {
    pub async fn new(env: &Environment, source: Arc<Source>) -> Result<Self> {
        Ok(Self::planned(source.plan(env).await?, source))
    }

    /// With the last plan that any session made, which may no longer hold.
    pub fn unchecked(source: Arc<Source>) -> Option<Self> {
        match source.query() {
            Some(_) => Some(Self::planned(source.unchecked_plan()?, source)),
            None => Some(Self::unplanned(source)),
        }
    }

    fn planned(plan: Arc<Plan>, source: Arc<Source>) -> Self {
        Self { source, types: plan.prepared.parameters().to_vec(), plan: Some(plan.into()) }
    }

    fn unplanned(source: Arc<Source>) -> Self {
        let types = source.declared.iter().map(|ty| ty.unwrap_or(Type::Text)).collect();
        Self { source, types, plan: None }
    }

    pub fn is_query(&self) -> bool {
        matches!(self.source.statement.as_deref(), Some(Statement::Query(_)))
    }

    /// The plan as it was last made, for its parameters and columns.
    pub fn last_plan(&self) -> Option<Arc<Plan>> {
        Some(self.plan.as_ref()?.borrow().clone())
    }

    /// A plan that holds now, with its locks taken.
    pub async fn plan(&self, env: &Environment) -> Result<Arc<Plan>> {
        let last = self.last_plan().expect("only a query is planned");
        if last.holds(env).await? { Ok(last) } else { Box::pin(self.replan(env, &last)).await }
    }

    async fn replan(&self, env: &Environment, last: &Plan) -> Result<Arc<Plan>> {
        let mut plan = self.source.plan(env).await;
        if !plan.as_ref().is_ok_and(|plan| plan.prepared.parameters() == self.types) {
            let types: Vec<_> = self.types.iter().copied().map(Some).collect();
            plan = Plan::new(env, self.source.query().expect("it was planned"), &types).await;
        }
        let plan = plan?;
        let shape = |plan: &Plan| {
            let columns = plan.prepared.columns().unwrap_or_default();
            columns.iter().map(|it| (it.name.clone(), it.ty, it.typmod)).collect::<Vec<_>>()
        };
        if shape(&plan) != shape(last) {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "cached plan must not change result type"
            )
            .with_routine("RevalidateCachedQuery"));
        }
        self.plan.as_ref().expect("it was planned").replace(plan.clone());
        Ok(plan)
    }
}

impl Conversation<'_> {
    pub(super) async fn parse(&mut self, name: &[u8], sql: &str, oids: &[u32]) -> Outcome {
        if name.is_empty() {
            self.close_statement(name);
        }
        let source = self.state.engine.worker().plans.lock().source(sql, oids)?;
        self.note_purpose(source.statement.as_deref());
        self.refuse_if_failed(&source)?;
        let prepared = if source.query().is_some() {
            let env = self.start_statement().await?;
            Prepared::new(&env, source).await?
        } else {
            Prepared::unplanned(source)
        };
        self.keep_statement(name, prepared)?;
        self.client.reply(Reply::ParseComplete);
        Ok(())
    }

    pub(super) fn keep_statement(&mut self, name: &[u8], prepared: Prepared) -> Result<()> {
        if self.statements.contains_key(name) {
            let message = format!("prepared statement \"{}\" already exists", name.escape_ascii());
            return Err(sql_error!(DUPLICATE_PREPARED_STATEMENT, "{message}"));
        }
        check_count(self.statements.len(), "prepared statements")?;
        self.statements.insert(name, Rc::new(prepared));
        self.note_undo(name, Undo::Statement(None));
        Ok(())
    }

    pub(super) fn close_statement(&mut self, name: &[u8]) {
        if let Some(closed) = self.statements.remove(name) {
            self.note_undo(name, Undo::Statement(Some(closed)));
        }
    }

    pub(super) fn close_named_statements(&mut self) {
        let names: Vec<_> = self.statements.names().map(<[u8]>::to_vec).collect();
        names.iter().for_each(|name| self.close_statement(name));
    }

    pub(super) fn statement(&self, name: &[u8]) -> Result<Rc<Prepared>> {
        self.statements.get(name).cloned().ok_or_else(|| {
            let message = match name {
                b"" => "unnamed prepared statement does not exist".to_owned(),
                _ => format!("prepared statement \"{}\" does not exist", name.escape_ascii()),
            };
            sql_error!(INVALID_SQL_STATEMENT_NAME, "{message}")
        })
    }

    /// A failed block takes only the statements that can end its failure.
    fn refuse_if_failed(&self, source: &Source) -> Result<()> {
        use Control::{Commit, Rollback, RollbackTo};
        match source.statement.as_deref() {
            _ if self.block.status != TransactionStatus::Failed => Ok(()),
            None | Some(Statement::Control(Commit { .. } | Rollback { .. } | RollbackTo(_))) => {
                Ok(())
            }
            Some(_) => Err(in_failed_block()),
        }
    }

    pub(super) async fn bind(&mut self, bind: Bind) -> Outcome {
        let statement = self.statement(&bind.statement)?;
        self.note_purpose(statement.source.statement.as_deref());
        self.refuse_if_failed(&statement.source)?;
        if bind.portal.is_empty() {
            self.portals.remove(&b""[..]);
        } else {
            self.require_free_portal_name(&bind.portal)?;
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
            let env = match statement.types.iter().copied().any(needs_catalog) {
                true => Box::pin(self.start_statement_with_names(&statement.types)).await?,
                false => self.enter()?,
            };
            let (types, formats) = (&statement.types, &bind.param_formats);
            params = match is_long(&bind) {
                true => Box::pin(decode_in_turns(&env, types, formats, &bind.params)).await?,
                false => decode(&env, types, formats, bind.params.iter().map(Option::as_deref))?,
            };
        }
        let progress = match statement.is_query() && !self.is_executed_next(&bind.portal) {
            true => Box::pin(self.open_portal(&statement, params)).await?,
            false => Progress::Bound(params),
        };
        let formats = bind.result_formats;
        let portal = Portal { statement, formats, progress, epoch: self.block.epoch };
        self.portals.insert(&bind.portal, portal);
        self.client.reply(Reply::BindComplete);
        Ok(())
    }

    /// If so, no client can tell whether the portal took its snapshot at `Bind` or at `Execute`.
    fn is_executed_next(&self, name: &[u8]) -> bool {
        let next = self.requests.iter().find(|it| !matches!(it, Request::DescribePortal(_)));
        matches!(next, Some(Request::Execute { portal, .. }) if portal == name)
    }

    /// As in PostgreSQL, a `SELECT` sees the database as it was at `Bind`. Any other query takes its
    /// locks now, and its transaction's one snapshot, but a snapshot of its own only when it runs.
    async fn open_portal(&mut self, prepared: &Prepared, params: Vec<Value>) -> Outcome<Progress> {
        let env = self.start_statement().await?;
        let statement = env.statement();
        env.note_query(&statement).await?;
        let plan = prepared.plan(&env).await?;
        if !plan.prepared.is_plain_select() {
            return Ok(Progress::Bound(params));
        }
        statement.snapshot().await.or_sql()?;
        Ok(Progress::Suspended(Box::new(plan.start(&env, params, statement).await?), plan))
    }

    async fn start_statement_with_names(&mut self, types: &[Type]) -> Outcome<Rc<Environment>> {
        let env = self.start_statement().await?;
        // An enum may have got a label since the transaction began.
        env.access.refresh().await?;
        if types.iter().any(|ty| ty.element().unwrap_or(*ty) == Type::RegClass) {
            env.listing().await?;
        }
        Ok(env)
    }

    pub(super) fn require_free_portal_name(&self, name: &[u8]) -> Result<()> {
        if self.portals.contains_key(name) || self.cursors.contains_key(name) {
            let name = name.escape_ascii();
            return Err(sql_error!(DUPLICATE_CURSOR, "cursor \"{name}\" already exists"));
        }
        check_count(self.portals.len() + self.cursors.len(), "cursors")
    }

    pub(super) fn describe_statement(&mut self, name: &[u8]) -> Result<()> {
        let statement = self.statement(name)?;
        let oids: Vec<_> = statement.types.iter().map(|ty| ty.oid()).collect();
        self.client.reply(Reply::ParameterDescription(&oids));
        self.describe(&statement, &[])
    }

    pub(super) fn describe_portal(&mut self, name: &[u8]) -> Result<()> {
        if let Some(portal) = self.portals.get(name) {
            let (statement, formats) = (portal.statement.clone(), portal.formats.clone());
            return self.describe(&statement, &formats);
        }
        let cursor = self.cursors.get(name).ok_or_else(|| no_portal(name))?;
        let (columns, formats) = (cursor.columns().to_vec(), cursor.formats.clone());
        self.describe_columns(Some(&columns), &formats);
        Ok(())
    }

    fn describe(&mut self, statement: &Prepared, formats: &[Format]) -> Result<()> {
        match (statement.source.statement.as_deref(), statement.last_plan()) {
            (Some(Statement::Query(_)), Some(plan)) => {
                self.describe_columns(plan.prepared.columns(), formats);
            }
            _ => {
                let columns = self.result_columns(statement)?;
                self.describe_columns(columns.as_deref(), formats);
            }
        }
        Ok(())
    }

    pub(super) fn result_columns(&self, statement: &Prepared) -> Result<Option<Vec<Column>>> {
        Ok(match statement.source.statement.as_deref() {
            Some(Statement::Query(_)) => {
                statement.last_plan().and_then(|plan| Some(plan.prepared.columns()?.to_vec()))
            }
            Some(Statement::Command(command)) => self.command_columns(command)?,
            _ => None,
        })
    }

    pub(super) async fn execute(&mut self, name: &[u8], max_rows: u32) -> Outcome {
        self.begin_replies().await?;
        let Some(portal) = self.portals.get(name) else {
            if self.cursors.contains_key(name) {
                Box::pin(self.execute_cursor(name, max_rows)).await?;
                self.end_replies();
                return Ok(());
            }
            // A portal goes with a failed transaction, which is the better thing to report.
            if !self.block.is_idle() {
                self.enter()?;
            }
            return Err(no_portal(name).into());
        };
        let (prepared, mut sink) =
            (portal.statement.clone(), Sink::portal(&portal.formats, max_rows));
        self.refuse_if_failed(&prepared.source)?;
        let Some(statement) = &prepared.source.statement else {
            self.client.reply(Reply::EmptyQuery);
            self.uncommitted = None;
            return Ok(());
        };
        self.show_activity(&prepared.source.text);
        let portal = self.portals.get_mut(name).expect("it was found");
        let progress = std::mem::replace(&mut portal.progress, Progress::Failed);
        let progress = match progress {
            Progress::Bound(params) => {
                let ran = self.run(statement, Some(&prepared), params, &mut sink).await?;
                self.complete(ran, sink)
            }
            later => Box::pin(self.resume(name, &prepared, later, sink)).await?,
        };
        self.end_replies();
        if let Some(portal) = self.portals.get_mut(name) {
            portal.progress = progress;
            if !name.is_empty() {
                self.note_undo(name, Undo::Read);
            }
        }
        Ok(())
    }

    async fn resume(
        &mut self,
        name: &[u8],
        prepared: &Prepared,
        progress: Progress,
        mut sink: Sink,
    ) -> Outcome<Progress> {
        let ran = match progress {
            Progress::Suspended(execution, plan) => {
                let env = self.start_statement().await?;
                self.stream(&env, *execution, plan, &mut sink).await?
            }
            Progress::Overflowed(rows, tag) => {
                rows.iter().try_for_each(|row| sink.put(self.client, row))?;
                tag.as_str().into()
            }
            Progress::Finished if self.result_columns(prepared)?.is_some() => "SELECT 0".into(),
            _ => return Err(cannot_be_run(name).into()),
        };
        Ok(self.complete(ran, sink))
    }
}

pub(super) fn needs_catalog(ty: Type) -> bool {
    ty.oid() >= FIRST_USER_OID || ty.element().unwrap_or(ty).is_oid_alias()
}

fn check_count(count: usize, things: &str) -> Result<()> {
    if count >= MAX_NAMED {
        let message = format!("a session may have at most {MAX_NAMED} {things}");
        return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
    }
    // Each is small, but together they are large work.
    baton_values::check_room(count << 13)
}

pub(super) fn cannot_be_run(name: &[u8]) -> SqlError {
    sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"{}\" cannot be run", name.escape_ascii())
}

fn no_portal(name: &[u8]) -> SqlError {
    sql_error!(INVALID_CURSOR_NAME, "portal \"{}\" does not exist", name.escape_ascii())
}
