//! One call of a routine, through which its body reaches the session.

use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{Declared, OrSqlError};
use baton_model::Timestamp;
use baton_plpgsql::{Host, Machine, Moved, Planned, Returned, UtilityResult};
use baton_query::{Execution, Prepared, Variables};
use baton_syntax::{DeclaredType, Movement, Outline, Query, Statement};
use baton_transactions as transactions;
use baton_values::{ErrorCause, Result, SqlError, SqlState, Text, Value, check_room};

use super::stack::too_deep;
use crate::environment::Environment;
use crate::runner::{Plan, Runner, Savepoint};

/// Calls within each other. PostgreSQL's usual stack takes about as many.
const MAX_DEPTH: usize = 2000;
/// About what a waiting call keeps on the heap.
const BYTES_PER_FRAME: usize = 16 << 10;
/// A transaction whose code has been paced more often is large work.
const MOST_SMALL_PACES: u64 = 256;

pub(super) struct Frame {
    pub runner: Rc<Runner>,
    /// The point of view of a routine that is not volatile, and so may change nothing.
    shared: Option<transactions::Statement>,
}

impl Frame {
    pub fn open(env: &Environment, shared: Option<transactions::Statement>) -> Result<Self> {
        let frames = &env.frames;
        if frames.depth.get() == MAX_DEPTH {
            return Err(too_deep());
        }
        check_room(frames.depth.get() * BYTES_PER_FRAME)?;
        // A foreign key's action fires triggers with other rights than its statement's, and DDL
        // such as TRUNCATE calls code both before and after it changes a definition.
        let standpoint = (env.access.actor(), env.access.generation());
        if frames.standpoint.replace(standpoint) != standpoint {
            frames.start_epoch();
        }
        // The body may wait for something, whose effects the next statement must see.
        env.last_read.take();
        frames.depth.update(|depth| depth + 1);
        Ok(Self { runner: env.runner(), shared })
    }

    pub async fn run(
        &self,
        machine: &mut Machine<Self>,
        arguments: Vec<Value>,
    ) -> Result<Returned> {
        let positions = &self.runner.env.frames.positions;
        positions.borrow_mut().push(machine.position().clone());
        scopeguard::defer!(drop(positions.borrow_mut().pop()));
        machine.call(self, arguments).await
    }

    /// The snapshot of its next query, unless that has yet to be taken.
    pub fn reads_at(&self) -> Option<Timestamp> {
        match &self.shared {
            Some(shared) => shared.reads_at(),
            None => self.runner.env.next_snapshot(),
        }
    }

    /// Each query of a volatile routine sees what has been committed before it, in the catalog too.
    fn begin_query(&self) {
        if self.shared.is_none() {
            self.runner.env.outdate_listing();
        }
    }

    fn permit_change(&self, what: &str) -> Result<()> {
        self.require_no_maintenance(what)?;
        let message = || format!("{what} is not allowed in a non-volatile function");
        // PostgreSQL refuses it too, so a handler may see it.
        let refusal = |_| Err(SqlError::raised(SqlState::FEATURE_NOT_SUPPORTED, message()));
        self.shared.as_ref().map_or(Ok(()), refusal)
    }

    /// A deferred trigger, a cursor or a prepared statement would run with the maintainer's rights.
    fn require_no_maintenance(&self, what: &str) -> Result<()> {
        match self.runner.env.access.is_maintaining() {
            true => Err(SqlError::unsupported(format_args!(
                "{what} while an index is built or checked"
            ))),
            false => Ok(()),
        }
    }

    fn require_session(&self, what: &str) -> Result<()> {
        self.require_no_maintenance(what)?;
        if baton_host::planted!("errand-runs-any-statement") {
            return Ok(());
        }
        self.runner.env.require_own_session(what)
    }

    /// The point of view from which the plan may run.
    fn statement_for(&self, plan: &Plan) -> Result<transactions::Statement> {
        let env = &self.runner.env;
        if plan.prepared.writes() {
            self.permit_change(plan.action())?;
            plan.dependencies.relations().try_for_each(|oid| env.frames.permit_write(oid))?;
        }
        // Its trees may be half built, or its rows of other types than its columns.
        if (env.frames.is_under_ddl.get() || env.access.is_maintaining())
            && !env.frames.is_validating.get()
            && plan.prepared.scans(|oid| env.frames.is_marked(oid))
        {
            return Err(SqlError::unsupported(
                "reading a table from a function that its DDL calls",
            ));
        }
        env.connection.depend_on_postponed();
        self.begin_query();
        Ok(self.shared.clone().unwrap_or_else(|| env.statement()))
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        self.runner.env.frames.depth.update(|depth| depth - 1);
    }
}

impl Planned for Plan {
    fn prepared(&self) -> &Prepared {
        &self.prepared
    }

    fn is_shareable(&self) -> bool {
        self.is_portable
    }
}

impl Host for Frame {
    type Plan = Plan;
    type Savepoint = Box<Savepoint>;

    fn env(&self) -> &dyn baton_query::Environment {
        &*self.runner.env
    }

    fn epoch(&self) -> u64 {
        self.runner.env.frames.epoch()
    }

    async fn pace(&self) -> Result<()> {
        let env = &self.runner.env;
        let paces = env.frames.paces.replace(env.frames.paces.get() + 1);
        // Its variables are in no pool.
        if paces > MOST_SMALL_PACES {
            check_room(1 << 20)?;
        }
        if env.has_outrun_audit_log() {
            env.await_audit_log().await?;
        }
        env.pace().await
    }

    async fn declared_type(&self, ty: &DeclaredType) -> Result<Declared> {
        crate::ddl::routine::declared_type(&self.runner.env, ty).await
    }

    async fn check_domain(&self, value: &Value, ty: Declared) -> Result<()> {
        let env = &*self.runner.env;
        env.checks_of(ty).await?.eval(env, std::slice::from_ref(value)).await.map(drop)
    }

    async fn plan(&self, query: &Query, variables: &dyn Variables) -> Result<Arc<Plan>> {
        self.begin_query();
        let plan = Plan::in_body(&self.runner.env, query, variables, self.reads_at()).await?;
        plan.load_names(&self.runner.env).await.map(|()| plan)
    }

    async fn holds(&self, plan: &Plan) -> Result<bool> {
        plan.load_names(&self.runner.env).await?;
        plan.holds_at(&self.runner.env, self.reads_at()).await
    }

    fn suits(&self, plan: &Plan) -> bool {
        plan.dependencies.suit(self.reads_at())
    }

    async fn start(&self, plan: &Arc<Plan>, parameters: Vec<Value>) -> Result<Execution> {
        self.runner
            .env
            .frames
            .sample
            .borrow_mut()
            .iter_mut()
            .for_each(|it| it.note(plan, &parameters));
        if self.runner.env.has_outrun_audit_log() {
            self.runner.env.await_audit_log().await?;
        }
        let execution = plan.start(&self.runner.env, parameters, self.statement_for(plan)?).await;
        execution.inspect(Execution::run_in_routine)
    }

    async fn evaluate(&self, plan: &Arc<Plan>, variables: &[Value]) -> Result<Value> {
        let (env, is_constant) = (&self.runner.env, plan.prepared.is_constant());
        if is_constant && let Some(value) = env.frames.constant(plan) {
            return Ok(value);
        }
        let statement = self.statement_for(plan)?;
        env.note_query(&statement).await?;
        plan.load_names(env).await?;
        let value = plan.prepared.evaluate(&**env, variables, statement).await?;
        if env.access.has_changes() && plan.prepared.reads_fields_of_calls() {
            let changes = Box::pin(plan.changes_of_row_types(env)).await?;
            changes.is_empty().then_some(()).ok_or_else(baton_values::RowType::outdated)?;
        }
        if is_constant {
            env.frames.keep_constant(plan, &value);
        }
        Ok(value)
    }

    async fn run_utility(
        &self,
        statement: &Statement,
        outline: &Outline,
        variables: &dyn Variables,
    ) -> Result<UtilityResult> {
        if !matches!(statement, Statement::Command(it) if matches!(**it, baton_syntax::Command::Show(_)))
        {
            self.permit_change("a statement that is no query")?;
        }
        match statement {
            Statement::Command(it) if matches!(**it, baton_syntax::Command::Notify { .. }) => {}
            _ => self.require_session("a statement that is no query")?,
        }
        self.runner.env.audit_nested(statement, outline);
        self.runner.run_nested(statement, variables).await
    }

    async fn open_cursor(
        &self,
        name: Option<&str>,
        scroll: bool,
        plan: &Arc<Plan>,
        parameters: Vec<Value>,
    ) -> Result<Text> {
        self.require_session("a cursor")?;
        let Runner { env, block } = &*self.runner;
        let mut made_up = std::iter::repeat_with(|| {
            env.frames.unnamed_cursors.update(|count| count + 1);
            Text::from(format!("<unnamed portal {}>", env.frames.unnamed_cursors.get()))
        });
        let name =
            name.map(Text::from).or_else(|| made_up.find(|it| !block.portals.has(it.as_bytes())));
        let (name, statement) = (name.expect("some number is free"), self.statement_for(plan)?);
        self.runner.open_cursor(name.as_bytes(), scroll, plan, parameters, statement).await?;
        Ok(name)
    }

    async fn move_cursor(&self, name: &str, movement: Movement) -> Result<Moved<Plan>> {
        self.require_session("a cursor")?;
        self.runner.move_nested(name.as_bytes(), movement).await
    }

    async fn hold_cursor(&self, name: &str) -> Result<()> {
        self.runner.block.portals.hold_for_statement(&self.runner.env, name.as_bytes()).await
    }

    fn close_cursor(&self, name: &str) -> Result<()> {
        self.require_session("a cursor")?;
        self.runner.close_nested(name.as_bytes())
    }

    fn savepoint(&self) -> Box<Savepoint> {
        Box::new(self.runner.block.savepoint())
    }

    fn release(&self, savepoint: Box<Savepoint>) {
        savepoint.end_read_only(&self.runner.env);
    }

    /// A cancel, a timeout, an eviction and a fault end the statement. So does all that a guest
    /// declines its errand for, since the session itself might not have met it.
    fn may_catch(&self, error: &SqlError) -> Result<bool> {
        let Runner { env, block } = &*self.runner;
        let is_own = match error.cause() {
            ErrorCause::Statement => true,
            ErrorCause::Fault | ErrorCause::Eviction => false,
            ErrorCause::Unsupported
            | ErrorCause::Refusal
            | ErrorCause::Conflict
            | ErrorCause::Trouble => {
                env.local.handle.is_listed() || baton_host::planted!("errand-catches-its-decline")
            }
        };
        if !is_own || block.has_failed_undo() {
            return Ok(false);
        }
        env.connection.check().and_then(|()| env.transaction().check_running()).or_sql()?;
        env.audit_caught(error);
        Ok(true)
    }

    async fn roll_back_to(&self, savepoint: Box<Savepoint>) -> Result<()> {
        baton_host::rare!("sql: a handler catches an error");
        let Runner { env, block } = &*self.runner;
        block.undo_since(&savepoint).await?;
        env.resume_statement().await
    }

    fn may_end_transaction(&self) -> bool {
        let positions = self.runner.env.frames.positions.borrow();
        self.runner.lets_routine_commit()
            && positions.iter().rev().skip(1).all(|caller| caller.lets_transaction_end())
    }

    async fn end_transaction(&self, commits: bool, chain: bool) -> Result<()> {
        self.require_session("COMMIT or ROLLBACK")?;
        let frames = self.runner.env.frames.positions.borrow().clone();
        baton_plpgsql::prepare_to_end(self, &frames, self.runner.lets_routine_commit()).await?;
        self.runner.end_nested(commits, chain).await
    }

    fn checks_asserts(&self) -> bool {
        self.runner.env.session.settings.borrow().current.checks_asserts()
    }

    fn notice(&self, severity: &'static str, mut notice: SqlError) {
        let env = &self.runner.env;
        if env.wants(severity) {
            env.frames
                .positions
                .borrow()
                .iter()
                .rev()
                .for_each(|it| it.describe(&mut notice.context));
            env.report(severity, notice);
        }
    }

    fn describe_callers(&self, context: &mut Option<String>) {
        let positions = self.runner.env.frames.positions.borrow();
        positions.iter().rev().skip(1).for_each(|caller| caller.describe(context));
    }
}
