//! What a running body needs from its session.

use std::sync::Arc;

use baton_catalog::Declared;
use baton_query::{Column, Environment, Execution, Prepared, Variables};
use baton_syntax::{DeclaredType, Movement, Outline, Query, Statement};
use baton_values::{Result, SqlError, Text, Value};

/// A session, as its innermost frame sees it.
#[expect(async_fn_in_trait, reason = "a session stays on its thread")]
pub trait Host {
    type Plan: Planned;
    type Savepoint;

    fn env(&self) -> &dyn Environment;

    /// A plan that held at some epoch needs no new check until the epoch changes.
    fn epoch(&self) -> u64;

    /// Lets other sessions run now and then, and fails after a cancel or a timeout.
    async fn pace(&self) -> Result<()>;

    async fn declared_type(&self, ty: &DeclaredType) -> Result<Declared>;

    /// Fails unless the value, which has the domain's base type, obeys the domain's rules.
    async fn check_domain(&self, value: &Value, ty: Declared) -> Result<()>;

    async fn plan(&self, query: &Query, variables: &dyn Variables) -> Result<Arc<Self::Plan>>;

    /// Takes the plan's locks, and says whether it may be run.
    async fn holds(&self, plan: &Self::Plan) -> Result<bool>;

    /// Whether a plan that holds in this epoch may read at this call's snapshot.
    fn suits(&self, plan: &Self::Plan) -> bool;

    async fn start(&self, plan: &Arc<Self::Plan>, parameters: Vec<Value>) -> Result<Execution>;

    /// For a plan that [is an expression](Prepared::is_expression).
    async fn evaluate(&self, plan: &Arc<Self::Plan>, variables: &[Value]) -> Result<Value>;

    /// Runs a statement that is no query. Only a query within it can use the variables.
    async fn run_utility(
        &self,
        statement: &Statement,
        outline: &Outline,
        variables: &dyn Variables,
    ) -> Result<UtilityResult>;

    /// Returns the cursor's name, which is made up if none is given.
    async fn open_cursor(
        &self,
        name: Option<&str>,
        scroll: bool,
        plan: &Arc<Self::Plan>,
        parameters: Vec<Value>,
    ) -> Result<Text>;

    async fn move_cursor(&self, name: &str, movement: Movement) -> Result<Moved<Self::Plan>>;

    /// Lets a cursor outlast its transaction, until the client's statement ends.
    async fn hold_cursor(&self, name: &str) -> Result<()>;

    fn close_cursor(&self, name: &str) -> Result<()>;

    fn savepoint(&self) -> Self::Savepoint;

    /// Its block has ended with no error.
    fn release(&self, savepoint: Self::Savepoint);

    /// Whether a handler may see this error. Some end the statement whatever its code says. Fails if the
    /// statement has been interrupted, which its client must hear of in place of the error.
    fn may_catch(&self, error: &SqlError) -> Result<bool>;

    async fn roll_back_to(&self, savepoint: Self::Savepoint) -> Result<()>;

    /// Whether the statement and the frames around this one would let it end the transaction.
    fn may_end_transaction(&self) -> bool;

    /// `COMMIT` or `ROLLBACK`.
    async fn end_transaction(&self, commits: bool, chain: bool) -> Result<()>;

    fn checks_asserts(&self) -> bool;

    fn notice(&self, severity: &'static str, notice: SqlError);

    /// Adds to an error's context where the frames around this one stand.
    fn describe_callers(&self, context: &mut Option<String>);
}

pub trait Planned {
    fn prepared(&self) -> &Prepared;

    /// Whether other sessions may use it, and this one in later statements.
    fn is_shareable(&self) -> bool;
}

#[derive(Default)]
pub struct UtilityResult {
    pub columns: Option<Vec<Column>>,
    pub rows: Vec<Vec<Value>>,
    /// The number in its command tag, or zero.
    pub count: u64,
}

/// What came of moving a cursor.
pub struct Moved<P> {
    pub plan: Arc<P>,
    pub count: u64,
    /// The row that it stands on.
    pub row: Option<Vec<Value>>,
}
