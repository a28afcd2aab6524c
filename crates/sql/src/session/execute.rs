//! Runs one statement, from either protocol.

use std::fmt::Write;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::OrSqlError;
use baton_query::{Command, Execution};
use baton_syntax::{Query, Statement};
use baton_transactions as transactions;
use baton_values::meter::metered;
use baton_values::{Result, Text, Type, Value, sql_error};
use futures::FutureExt;

use super::output::Sink;
use super::plan::Source;
use super::portal::{Prepared, Progress};
use super::{Conversation, Exchange, LastCommit, Outcome, Plan};
use crate::engine::{Phase, SHOWN_QUERY_BYTES};
use crate::environment::Environment;
use crate::{Reply, TransactionStatus, copy, ddl};

/// How far a statement got.
pub(super) enum Ran {
    /// With its command tag.
    Completed(Text),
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
        write!(tag, " {count}").expect("a string takes any text");
        Ran::Completed(tag)
    }
}

impl Conversation<'_> {
    pub(super) async fn simple_query(&mut self, sql: &str) -> Outcome {
        self.close_statement(b"");
        self.portals.remove(&b""[..]);
        let statements = metered(|| baton_syntax::parse(sql))?;
        if statements.is_empty() {
            self.client.reply(Reply::EmptyQuery);
        }
        let text =
            Source::shown(&sql[..sql.floor_char_boundary(SHOWN_QUERY_BYTES)], &statements).into();
        for (number, statement) in statements.iter().enumerate() {
            baton_query::end_long_turn().await;
            self.show_activity(&text);
            let mut sink = Sink::simple(statements.len() > 1);
            self.begin_replies().await?;
            let ran = self.run(statement, None, Vec::new(), &mut sink).await?;
            self.end_replies();
            // The last tag says that the implicit transaction has committed.
            if number + 1 == statements.len() && self.block.status == TransactionStatus::Idle {
                self.note_completion();
                self.commit_or_retract().await?;
            }
            self.complete(ran, sink);
        }
        Ok(())
    }

    pub(super) fn show_activity(&self, text: &Arc<str>) {
        let now = self.state.statement_time.get();
        let mut activity = self.state.handle.activity.lock();
        activity.query = Some(text.clone());
        (activity.phase, activity.phase_started) = (Phase::Active, now);
        activity.query_started = Some(now);
        activity.transaction_started.get_or_insert(now);
    }

    /// Starts something that reads the database, if only its catalog.
    pub(super) async fn start_statement(&mut self) -> Outcome<Rc<Environment>> {
        let env = self.enter()?;
        self.expect_data();
        env.start_statement().await?;
        env.connection.check().or_sql()?;
        Ok(env)
    }

    /// `prepared` is the statement's own entry, if it came through the extended protocol.
    pub(super) async fn run(
        &mut self,
        statement: &Statement,
        prepared: Option<&Prepared>,
        params: Vec<Value>,
        sink: &mut Sink,
    ) -> Outcome<Ran> {
        if self.exchange == Exchange::Fresh {
            self.exchange = Exchange::Working;
        }
        self.note_purpose(Some(statement));
        let isolation = self.state.modes().isolation;
        let ran = match statement {
            Statement::Control(control) => {
                self.forget_last_read();
                self.control(control).await?.into()
            }
            Statement::Query(query) => {
                let (env, plan, statement) = match prepared.and_then(|it| self.follow_last_read(it))
                {
                    Some(following) => following,
                    None => {
                        let env = self.start_statement().await?;
                        // A transaction's one snapshot comes before any wait for a table's lock.
                        let statement = env.statement();
                        env.note_query(&statement).await?;
                        let plan = plan_for(&env, query, prepared).await?;
                        (env, plan, statement)
                    }
                };
                if !plan.prepared.writes() {
                    env.last_read.replace(Some(statement.clone()));
                }
                self.run_plan(&env, plan, params, statement, sink).await?
            }
            Statement::Command(command) => {
                Box::pin(self.command(command, prepared, params, sink)).await?
            }
            Statement::Copy(statement) => {
                let env = self.start_statement().await?;
                let count = Box::pin(copy::run(self, &env, statement)).await?;
                env.require_labels()?;
                Ran::counted("COPY", count)
            }
            Statement::Ddl(statement) => {
                let alone = statement.commits_by_itself();
                if let Some(what) = alone {
                    self.require_alone(what, sink)?;
                    Box::pin(self.prepare_for_commits()).await?;
                }
                let env = self.start_statement().await?;
                env.read_by_cursors.replace(self.read_by_cursors());
                let params =
                    prepared.into_iter().flat_map(|it| it.types.iter().copied()).zip(params);
                let tag = Box::pin(ddl::run(&env, statement, params.collect())).await;
                env.read_by_cursors.take();
                let tag = tag?;
                env.require_labels()?;
                if alone.is_some() {
                    Box::pin(self.commit_implicit()).await?;
                }
                tag.as_str().into()
            }
        };
        self.keep_modes_under_savepoint(isolation)?;
        self.block.note_statement();
        Ok(ran)
    }

    /// Lets reads that arrived together share one snapshot, and so one round trip: its tick was
    /// requested after each of them had arrived (rule 20). One that would wait for a lock, or that
    /// has a timeout of its own to start, does not.
    fn follow_last_read(
        &mut self,
        prepared: &Prepared,
    ) -> Option<(Rc<Environment>, Arc<Plan>, transactions::Statement)> {
        let statement = self.env.last_read.take()?;
        let (env, plan) = (self.env.clone(), prepared.last_plan()?);
        let timed = self.state.settings.borrow().current.statement_timeout.is_some();
        if timed
            || env.connection.check().is_err()
            || plan.prepared.writes()
            || !plan.holds(&env).now_or_never()?.ok()?
        {
            return None;
        }
        baton_host::rare!("sql: reads share a snapshot");
        self.expect_data();
        Some((env, plan, statement))
    }

    pub(super) fn forget_last_read(&self) {
        if !baton_host::planted!("rule-20-snapshot-shared-with-later-request") {
            self.env.last_read.take();
        }
    }

    /// For a statement that may share its transaction with no other, and so commits as it ends.
    pub(super) fn require_alone(&mut self, what: &str, sink: &Sink) -> Outcome {
        let env = self.enter()?;
        if self.block.status != TransactionStatus::Idle
            || sink.among_several
            || self.block.has_run_statement()
            || env.queried.get()
        {
            let message = format!("{what} cannot run inside a transaction block");
            return Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}").into());
        }
        Ok(())
    }

    /// For a statement that commits in steps of its own, any of which may be stored from now on.
    pub(super) async fn prepare_for_commits(&mut self) -> Outcome {
        self.confirm().await?;
        self.last_commit = LastCommit::Unanswered;
        Ok(())
    }

    pub(super) async fn run_plan(
        &mut self,
        env: &Rc<Environment>,
        plan: Arc<Plan>,
        params: Vec<Value>,
        statement: transactions::Statement,
        sink: &mut Sink,
    ) -> Outcome<Ran> {
        // Its first rows may read no table, and the client must not see what commits before it
        // asks for more.
        if sink.room != u64::MAX && plan.prepared.is_plain_select() {
            statement.snapshot().await.or_sql()?;
        }
        let execution = plan.start(env, params, statement).await?;
        if let Some(columns) = plan.prepared.columns() {
            self.begin_rows(columns, sink);
        }
        self.stream(env, execution, plan, sink).await
    }

    /// Sends rows until there are no more, or the client has had as many as it asked for.
    pub(super) async fn stream(
        &mut self,
        env: &Environment,
        mut execution: Execution,
        plan: Arc<Plan>,
        sink: &mut Sink,
    ) -> Outcome<Ran> {
        if plan.names_relations {
            Box::pin(env.listing()).await?;
        }
        let (columns, mut sent) = (plan.prepared.columns().unwrap_or_default(), 0);
        let writes = plan.prepared.writes();
        loop {
            if sink.room == 0 {
                return Ok(Ran::Suspended(Box::new(execution), plan));
            }
            let Some(row) = execution.next().await? else { break };
            // A write's last row stays in the buffer, to be taken back if its commit fails.
            if writes && sent > 0 {
                self.flush_if_full().await?;
            }
            self.send_row(env, columns, row, sink).await?;
            sent += 1;
            if !writes {
                self.flush_if_full().await?;
            }
        }
        env.require_labels()?;
        Ok(match plan.prepared.command() {
            Command::Select => Ran::counted("SELECT", sent),
            Command::Insert => Ran::counted("INSERT 0", execution.count()),
            Command::Update => Ran::counted("UPDATE", execution.count()),
            Command::Delete => Ran::counted("DELETE", execution.count()),
            Command::Explain => "EXPLAIN".into(),
        })
    }

    /// Sends a statement's last reply, and says what is left of it.
    pub(super) fn complete(&mut self, ran: Ran, sink: Sink) -> Progress {
        self.send_notices();
        self.note_completion();
        let left = match ran {
            Ran::Completed(tag) if sink.overflow.is_empty() => {
                self.client.reply(Reply::CommandComplete(&tag));
                return Progress::Finished;
            }
            Ran::Completed(tag) => Progress::Overflowed(sink.overflow, tag.into()),
            Ran::Suspended(execution, plan) => Progress::Suspended(execution, plan),
        };
        self.client.reply(Reply::PortalSuspended);
        left
    }
}

pub(super) async fn plan_for(
    env: &Environment,
    query: &Query,
    prepared: Option<&Prepared>,
) -> Result<Arc<Plan>> {
    match prepared {
        Some(prepared) => prepared.plan(env).await,
        None => Box::pin(Plan::without_parameters(env, query)).await,
    }
}

impl Plan {
    pub(crate) async fn without_parameters(env: &Environment, query: &Query) -> Result<Arc<Self>> {
        Self::with_only(env, query, &[]).await
    }

    /// Fails if the query has more parameters than these.
    pub(crate) async fn with_only(
        env: &Environment,
        query: &Query,
        types: &[Option<Type>],
    ) -> Result<Arc<Self>> {
        let plan = Plan::new(env, query, types).await?;
        match plan.prepared.parameters().len() {
            count if count == types.len() => Ok(plan),
            count => Err(sql_error!(UNDEFINED_PARAMETER, "there is no parameter ${count}")),
        }
    }

    /// Starts a run of the plan, whose locks are held.
    pub(crate) async fn start(
        &self,
        env: &Rc<Environment>,
        params: Vec<Value>,
        statement: transactions::Statement,
    ) -> Result<Execution> {
        if self.prepared.writes() {
            env.require_writable(match self.prepared.command() {
                Command::Insert => "INSERT",
                Command::Update => "UPDATE",
                Command::Delete => "DELETE",
                Command::Select | Command::Explain => "a query that locks or changes rows",
            })?;
        }
        env.note_query(&statement).await?;
        if self.names_relations {
            Box::pin(env.listing()).await?;
        }
        Ok(Execution::new(env.clone(), self.prepared.clone(), params, statement))
    }
}
