//! Runs the bodies of functions, procedures and `DO` blocks, with PostgreSQL 15's meaning.
//!
//! `compile` turns a body into a [`Program`]: a flat list of instructions, whose pieces of SQL are
//! planned when they first run. A body in plain SQL becomes the same kind of program. Sessions share
//! it, with its plans, as a [`Compiled`], and each runs it on a [`Machine`] of its own.
//!
//! Nothing here knows a session. Whatever needs one, from a plan to a savepoint, is asked of the
//! [`Host`]. `docs/routines.md` says what works.

mod compile;
mod host;
mod layout;
mod machine;
mod position;
mod program;
mod scope;
mod signature;
mod sql_body;
mod trigger;

pub use compile::compile;
pub use host::{Host, Moved, Planned, UtilityResult};
pub use machine::{Compiled, Machine, Returned, prepare_to_end};
pub use position::Position;
pub use program::Program;
pub use signature::Signature;
pub use sql_body::{check_sql, compile_sql};
pub use trigger::{trigger_arguments, trigger_result};
