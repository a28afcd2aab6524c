//! What a statement needs from its session.

use baton_catalog::{Access, Relation};
use baton_values::{Context, Oid, Result, Type, Value, Volatility};
use futures::future::LocalBoxFuture;
use futures::stream::LocalBoxStream;

use crate::{DeferredChecks, Firing, Invocation, Set};

pub trait Environment: Context + baton_spill::Owner {
    /// The catalog, as the current transaction sees it.
    fn access(&self) -> &Access;

    /// The overloads of a function that depends on the database or the session, if there is one
    /// of this name. They include `current_user`, `session_user`, `current_schema` and
    /// `current_database`, which SQL writes without parentheses.
    fn functions(&self, name: &str) -> Vec<&'static SessionFunction>;

    /// Calls one of [`Environment::functions`]. A strict one is never given NULL.
    fn call(
        &self,
        function: &'static SessionFunction,
        args: Vec<Value>,
    ) -> LocalBoxFuture<'_, Result<Value>>;

    /// Runs a user's function or procedure. A row comes as a record with the call's columns, or
    /// those of its composite type, or as NULL.
    fn call_routine<'a>(&'a self, call: Invocation<'a>) -> LocalBoxFuture<'a, Result<Value>>;

    /// The same for a function that returns a set.
    fn call_for_set<'a>(&'a self, call: Invocation<'a>) -> LocalBoxFuture<'a, Result<Set>>;

    /// Gives the row that the function returned, which only a row's `BEFORE` or `INSTEAD OF` trigger can.
    fn call_trigger<'a>(
        &'a self,
        firing: Firing<'a>,
    ) -> LocalBoxFuture<'a, Result<Option<Vec<Value>>>>;

    /// The calls of triggers that are under way.
    fn trigger_depth(&self) -> &TriggerDepth;

    /// A column's default from its sequence: `nextval`, without the check of privileges.
    /// Only an identity column draws without a privilege on its sequence.
    fn next_value(
        &self,
        sequence: Oid,
        identity: Option<baton_catalog::Identity>,
    ) -> LocalBoxFuture<'_, Result<i64>>;

    /// Fails if the table is being changed by DDL that has called the running code.
    fn permit_write(&self, table: Oid) -> Result<()>;

    /// Whether the definitions that are being made are those of an earlier release.
    fn is_upgrading(&self) -> bool;

    /// Whether users' routines would run with other rights than the session's, which lends them none.
    fn confines_code(&self) -> bool;

    /// A guess at whether all nodes draw this sequence's values in one order.
    fn seems_ordered(&self, sequence: Oid) -> bool;

    /// Every row of a virtual table, or the one row of a sequence, in parts that each fit a turn.
    /// With a `key`, rows that don't have that value in one of the table's keys may be left out.
    fn rows<'a>(
        &'a self,
        statement: &'a baton_transactions::Statement,
        relation: &'a Relation,
        key: Option<&'a Value>,
    ) -> LocalBoxStream<'a, Result<Vec<Vec<Value>>>>;

    /// Lets the context read and spell `regclass` values for the rest of the statement.
    fn load_relation_names(&self) -> LocalBoxFuture<'_, Result<()>>;

    /// The transaction's foreign-key checks that wait for its commit.
    fn deferred_checks(&self) -> &DeferredChecks;

    /// Adds to what a table or an index has been used for.
    fn count_usage(&self, relation: Oid, usage: crate::Usage);

    /// Running totals, such as blocks received, whose growth during a
    /// statement EXPLAIN ANALYZE shows under these names.
    fn counters(&self) -> Vec<(&'static str, u64)>;
}

/// One overload of a function that the session computes.
#[derive(Debug, PartialEq, Eq)]
pub struct SessionFunction {
    pub name: &'static str,
    pub params: &'static [Type],
    pub result: Type,
    pub volatility: Volatility,
    /// Whether a NULL argument makes the result NULL.
    pub strict: bool,
}

impl SessionFunction {
    pub(crate) fn signature(&self) -> baton_values::Signature<'static> {
        baton_values::Signature { params: self.params, result: self.result, variadic: false }
    }
}

/// What `pg_trigger_depth()` gives. A foreign key's action counts, since PostgreSQL runs that in a trigger.
#[derive(Default)]
pub struct TriggerDepth(std::cell::Cell<i32>);

impl TriggerDepth {
    pub fn get(&self) -> i32 {
        self.0.get()
    }

    /// It is one more until the result is dropped.
    pub fn deepen(&self) -> impl Drop {
        struct Level<'d>(&'d TriggerDepth);
        impl Drop for Level<'_> {
            fn drop(&mut self) {
                self.0.0.update(|depth| depth - 1);
            }
        }
        self.0.update(|depth| depth + 1);
        Level(self)
    }
}
