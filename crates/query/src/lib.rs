//! SELECT, VALUES, INSERT, UPDATE, DELETE and EXPLAIN, with PostgreSQL 15's meaning.
//!
//! A parsed statement goes through `bind` (names and types), `planner` (indexes and joins) and
//! `exec`, which share the tree in `plan`. [`prepare`] does the first two, and
//! //! [`Execution`] the last. The session supplies what they need through [`Environment`].

mod bind;
mod code;
mod column_name;
mod environment;
mod exec;
mod explain;
mod expression;
mod formula;
mod plan;
mod planner;
mod prepared;
mod speller;
mod variants;

pub use bind::session_row;
pub use bind::stored::bodies::{define_statement, uses_of_key};
pub use bind::variables::{Variable, Variables, no_such_field, unassigned_record};
pub use bind::{Polymorphs, resolve_type};
pub use code::{CallTypes, Firing, Invocation, Set};
pub use column_name::derived_name;
pub use environment::{Environment, SessionFunction, TriggerDepth};
pub use exec::capture::{Description, Existence, Layout, capture_truncation};
pub use exec::{
    DeferredChecks, DeferredMark, Execution, Keys, Loader, Usage, Watch, can_refer, end_long_turn,
    find_stale, fire_truncate_triggers, regenerate, taking_turns, validate_foreign_key,
};
pub use expression::{
    Expression, Purpose, QueryResults, TableExpressions, check_policy, check_trigger_conditions,
    define_policy, define_query, define_trigger_condition, query_results,
};
pub use formula::{Formula, columns_of, prepare_in_body};
pub use plan::Shape;
pub use prepared::{Column, Command, Prepared, prepare, prepare_for_view};
pub use speller::{Definitions, Holder, Shown, Speller};

/// Runs one level of a recursion whose frames are large, on a new stack if this one is low.
pub fn with_stack<T>(level: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(512 << 10, 2 << 20, level)
}
