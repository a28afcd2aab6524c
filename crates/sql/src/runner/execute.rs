//! Runs one statement.

use std::sync::Arc;

use baton_catalog::OrSqlError;
use baton_query::{Command, Execution, Variables};
use baton_syntax::{Control, Ddl, Outline, Query, Statement};
use baton_transactions as transactions;
use baton_values::{Result, Text, Type, Value, sql_error};
use futures::FutureExt;

use super::account::{Stint, log_definition};
use super::{Caller, Commit, Outcome, Plan, Prepared, Progress, Runner, Stop};
use crate::environment::Environment;
use crate::{TransactionStatus, ddl};

/// How a statement is called.
#[derive(Default)]
pub(crate) struct Call<'p> {
    /// The statement's own entry, if it was prepared.
    pub prepared: Option<&'p Prepared>,
    pub params: Vec<Value>,
    /// What it is counted as, if a client sent it.
    pub outline: Option<&'p Outline>,
    /// Its simple query has other statements, with which it shares a transaction.
    pub among_several: bool,
    /// One that was made ahead of its turn, and may no longer hold.
    pub plan: Option<Arc<Plan>>,
    /// Those of the routine that runs it, which take the place of `params`.
    pub variables: Option<&'p dyn Variables>,
}

/// How far a statement got.
pub(crate) enum Ran {
    /// With its command tag.
    Completed(Text),
    /// With a tag that tells only of its block's own work, and so has less to wait for (rule 17).
    Bare(Text),
    Suspended(Box<Execution>, Arc<Plan>),
}

impl From<&str> for Ran {
    fn from(tag: &str) -> Self {
        Ran::Completed(tag.into())
    }
}

impl Ran {
    pub fn counted(tag: &str, count: u64) -> Self {
        let mut tag = Text::from(tag);
        tag.push(' ');
        tag.push_str(itoa::Buffer::new().format(count));
        Ran::Completed(tag)
    }

    pub fn of(command: Command, count: u64) -> Self {
        match command {
            Command::Select => Ran::counted("SELECT", count),
            Command::Insert => Ran::counted("INSERT 0", count),
            Command::Update => Ran::counted("UPDATE", count),
            Command::Delete => Ran::counted("DELETE", count),
            Command::Call => "CALL".into(),
            Command::Explain => "EXPLAIN".into(),
        }
    }

    pub fn tag(&self) -> Option<&Text> {
        match self {
            Ran::Completed(tag) | Ran::Bare(tag) => Some(tag),
            Ran::Suspended(..) => None,
        }
    }

    fn bare_if(self, is_bare: bool) -> Self {
        match self {
            Ran::Completed(tag) if is_bare => Ran::Bare(tag),
            other => other,
        }
    }
}

impl<'p> Call<'p> {
    pub fn prepared(prepared: &'p Prepared, params: Vec<Value>) -> Self {
        Self {
            prepared: Some(prepared),
            params,
            outline: Some(&prepared.source.outline),
            ..Self::default()
        }
    }

    /// Plans the query within a statement of another kind, and gives its parameters.
    pub async fn plan(self, env: &Environment, query: &Query) -> Result<(Arc<Plan>, Vec<Value>)> {
        env.expect_query().await?;
        if let Some(variables) = self.variables {
            let plan = Plan::in_body(env, query, variables, env.next_snapshot()).await?;
            let params = plan.prepared.parameters_from(variables.values());
            return Ok((plan, params));
        }
        let types = Vec::from_iter(self.prepared.iter().flat_map(|it| it.declarations(env)));
        Ok((Plan::with_only(env, query, &types).await?, self.params))
    }
}

impl Runner {
    /// Starts something that reads the database, if only its catalog.
    pub async fn start_statement(&self, caller: &mut impl Caller) -> Outcome {
        self.block.enter()?;
        if self.env.has_outrun_audit_log() {
            self.env.await_audit_log().await?;
        }
        caller.expect_data();
        self.env.start_statement().await?;
        Ok(self.env.connection.check().or_sql()?)
    }

    /// Some parameters can only be read with the catalog's help.
    pub async fn start_statement_with_names(
        &self,
        caller: &mut impl Caller,
        types: &[Type],
    ) -> Outcome {
        let env = &self.env;
        self.start_statement(caller).await?;
        // An enum may have got a label since the transaction began.
        env.access.refresh().await?;
        if types.iter().any(|ty| ty.names_listed_objects()) {
            env.listing().await?;
        }
        // The lock keeps a row type as it is until the value that is read by it has been stored.
        for relation in types.iter().filter_map(|ty| ty.relation()) {
            env.access.refuse_anothers_temporary(relation)?;
            env.access.row_type(relation).await?;
        }
        Ok(())
    }

    pub async fn run(
        &self,
        caller: &mut impl Caller,
        statement: &Statement,
        call: Call<'_>,
    ) -> Outcome<Ran> {
        if self.env.has_outrun_audit_log() {
            self.env.await_audit_log().await?;
        }
        let (outline, stint) = (call.outline, call.outline.map(|it| Stint::first(it, caller)));
        if let Some(outline) = call.outline.filter(|_| !matches!(statement, Statement::Query(_))) {
            self.env.audit_statement(statement, outline, None, false);
        }
        let ran = self.dispatch(caller, statement, call).await;
        stint.into_iter().for_each(|stint| stint.end(&self.env, &ran));
        if let (Err(Stop::Error(error)), Some(outline)) = (&ran, outline) {
            self.env.note_failed_statement(outline, error);
        }
        ran
    }

    async fn dispatch(
        &self,
        caller: &mut impl Caller,
        statement: &Statement,
        call: Call<'_>,
    ) -> Outcome<Ran> {
        let env = &self.env;
        let ran = match statement {
            _ if self.block.spares(statement) => {
                self.clean_up_lost_block(caller, statement)?.into()
            }
            Statement::Control(control) => {
                self.forget_last_read();
                let is_begin = matches!(control, Control::Begin { .. });
                Ran::from(self.block.control(caller, control).await?).bare_if(is_begin)
            }
            whole @ Statement::Query(query) => {
                let (plan, statement) = match call.prepared.and_then(|it| self.follow_last_read(it))
                {
                    Some(following) => {
                        caller.expect_data();
                        following
                    }
                    None => {
                        let statement = self.start_query(caller).await?;
                        (self.plan_for(query, &call).await?, statement)
                    }
                };
                caller.admit_plan(&plan)?;
                call.outline.inspect(|it| env.audit_statement(whole, it, Some(&plan), false));
                if !plan.prepared.may_write() {
                    env.last_read.replace(Some(statement.clone()));
                }
                self.run_plan(caller, plan, call, statement).await?
            }
            Statement::Command(command) => Box::pin(self.command(caller, command, call)).await?,
            Statement::Copy(statement) => {
                self.start_statement(caller).await?;
                let count = Box::pin(caller.copy(statement)).await?;
                env.require_labels()?;
                Ran::counted("COPY", count)
            }
            Statement::Ddl(statement) => Box::pin(self.define(caller, statement, call)).await?,
        };
        self.block.note_statement();
        Ok(ran)
    }

    /// A transaction's one snapshot comes before any wait for a table's lock, and so before the plan.
    async fn start_query(&self, caller: &mut impl Caller) -> Outcome<transactions::Statement> {
        self.start_statement(caller).await?;
        let statement = self.env.statement();
        self.env.note_query(&statement).await?;
        Ok(statement)
    }

    async fn plan_for(&self, query: &Query, call: &Call<'_>) -> Result<Arc<Plan>> {
        match (call.prepared, &call.plan) {
            (Some(prepared), _) => prepared.plan(&self.env).await,
            (_, Some(plan)) if Box::pin(plan.holds(&self.env)).await? => Ok(plan.clone()),
            _ => Box::pin(Plan::without_parameters(&self.env, query)).await,
        }
    }

    /// As in PostgreSQL, a `SELECT` sees the database as it was at `Bind`. Any other query takes its
    /// locks now, and its transaction's one snapshot, but a snapshot of its own only when it runs.
    pub async fn open_portal(
        &self,
        caller: &mut impl Caller,
        prepared: &Prepared,
        params: Vec<Value>,
    ) -> Outcome<Progress> {
        let stint = Stint::first(&prepared.source.outline, caller);
        let statement = self.start_query(caller).await?;
        let plan = prepared.plan(&self.env).await?;
        if !plan.prepared.is_plain_select() {
            return Ok(Progress::Bound(params));
        }
        prepared.audit(&self.env, Some(&plan), false);
        statement.snapshot().await.or_sql()?;
        stint.end_with(&self.env, Ok(0));
        Ok(Progress::Suspended(Box::new(plan.start(&self.env, params, statement).await?), plan))
    }

    async fn define(&self, caller: &mut impl Caller, ddl: &Ddl, call: Call<'_>) -> Outcome<Ran> {
        let (env, alone, outline) = (&self.env, ddl.commits_by_itself(), call.outline);
        if let Some(what) = alone {
            self.require_alone(what, &call)?;
            prepare_for_commits(caller).await?;
        }
        self.start_statement(caller).await?;
        let statement = async {
            let _defining =
                env.start_defining(Some(ddl), self.block.portals.relations_being_read())?;
            Box::pin(ddl::run(env, ddl, call)).await
        };
        let tag = Box::pin(ddl::events::around(env, ddl, statement)).await?;
        env.require_labels()?;
        log_definition(env, &tag, outline);
        if alone.is_some() {
            self.commit_last(caller, &tag).await?;
        }
        Ok(tag.as_str().into())
    }

    /// Ends a statement that commits by itself.
    pub(super) async fn commit_last(&self, caller: &mut impl Caller, tag: &str) -> Outcome {
        caller.prepare_last_commit(tag).await?;
        self.block.commit(caller).await
    }

    /// Lets reads that arrived together share one snapshot, and so one round trip: its tick was
    /// requested after each of them had arrived (rule 20). One that would wait for a lock, or that
    /// has a timeout of its own to start, does not.
    fn follow_last_read(
        &self,
        prepared: &Prepared,
    ) -> Option<(Arc<Plan>, transactions::Statement)> {
        let env = &self.env;
        let (statement, plan) = (env.last_read.take()?, prepared.last_plan()?);
        // A guest's timeout only sends its errand back.
        let timed = env.session.settings.borrow().current.statement_timeout.is_some()
            && !env.connection.is_errand();
        if timed
            || env.connection.check().is_err()
            || plan.prepared.may_write()
            || !plan.holds_at(env, statement.reads_at()).now_or_never()?.ok()?
        {
            return None;
        }
        baton_host::rare!("sql: reads share a snapshot");
        Some((plan, statement))
    }

    /// Call this before waiting for more requests, which may not share an earlier snapshot.
    pub fn forget_last_read(&self) {
        if !baton_host::planted!("rule-20-snapshot-shared-with-later-request") {
            self.env.last_read.take();
        }
    }

    /// For a statement that may share its transaction with no other, and so commits as it ends.
    pub(super) fn require_alone(&self, what: &str, call: &Call<'_>) -> Outcome {
        self.block.enter()?;
        if self.env.frames.are_any_open() {
            let message = format!("{what} cannot be executed from a function");
            return Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}").into());
        }
        if self.block.status() != TransactionStatus::Idle
            || call.among_several
            || self.block.has_run_statement()
            || self.env.queried.get()
        {
            let message = format!("{what} cannot run inside a transaction block");
            return Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}").into());
        }
        Ok(())
    }

    pub(super) async fn run_plan(
        &self,
        caller: &mut impl Caller,
        plan: Arc<Plan>,
        mut call: Call<'_>,
        statement: transactions::Statement,
    ) -> Outcome<Ran> {
        // Its first rows may read no table, and the client must not see what commits before it
        // asks for more.
        if caller.rows_wanted().is_some() && plan.prepared.is_plain_select() {
            statement.snapshot().await.or_sql()?;
        }
        let is_sampled = plan.prepared.runs_code()
            && (call.prepared.is_some() || call.plan.is_some())
            && plan.habit.footprint.wants_sample();
        let sampled = is_sampled.then(|| (plan.clone(), call.params.clone()));
        let execution = plan.start(&self.env, std::mem::take(&mut call.params), statement).await?;
        if plan.prepared.command() == Command::Call {
            self.offer_steps(&call);
        }
        // Among several statements, a `COMMIT` is likely to come before any reply.
        if self.block.status() == TransactionStatus::InTransaction && !call.among_several {
            execution.run_in_block();
        }
        if let Some(columns) = plan.prepared.columns() {
            caller.begin_rows(columns, None);
        }
        if is_sampled {
            self.env.frames.sample.replace(Some(Default::default()));
        }
        let ran = self.stream(caller, execution, plan).await;
        if let Some((plan, params)) = sampled
            && let (Some(sample), Ok(_)) = (self.env.frames.sample.take(), &ran)
        {
            plan.habit.footprint.learn(plan.prepared.arguments(&params), sample);
        }
        ran
    }

    /// Sends rows until there are no more, or the caller has had as many as it asked for.
    pub async fn stream(
        &self,
        caller: &mut impl Caller,
        mut execution: Execution,
        plan: Arc<Plan>,
    ) -> Outcome<Ran> {
        if plan.names_relations {
            Box::pin(self.env.listing()).await?;
        }
        let (columns, mut sent) = (plan.prepared.columns().unwrap_or_default(), 0);
        let writes = plan.prepared.may_write();
        loop {
            if caller.rows_wanted() == Some(0) {
                return Ok(Ran::Suspended(Box::new(execution), plan));
            }
            let row = match self.lets_routine_commit() {
                true => Box::pin(self.in_steps(caller, execution.next())).await?,
                false => execution.next().await?,
            };
            let Some(row) = row else { break };
            // A write's last row stays in the buffer, to be taken back if its commit fails.
            if writes && sent > 0 {
                caller.flush_if_full().await?;
            }
            caller.send_row(columns, row).await?;
            sent += 1;
            if !writes {
                caller.flush_if_full().await?;
            }
        }
        self.env.require_labels()?;
        let command = plan.prepared.command();
        let count = if plan.prepared.columns().is_some() { sent } else { execution.count() };
        Ok(Ran::of(command, count).bare_if(execution.has_bare_tag()))
    }
}

/// For a statement that commits in steps of its own.
pub(super) async fn prepare_for_commits(caller: &mut impl Caller) -> Outcome {
    caller.confirm().await?;
    caller.prepare_commit().await?;
    caller.note_commit(Commit::InSteps);
    Ok(())
}
