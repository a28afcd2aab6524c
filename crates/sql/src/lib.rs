//! SQL sessions: everything between a client's messages and the planner.
//!
//! An [`Engine`] lasts as long as its process, and is attached to each of the node's lives in
//! turn. A [`Session`] converses with one [`Client`], and ends with the life that admitted it (rule 5).
//! Queries are planned and run by the query crate. Transaction control, settings, prepared
//! statements, DDL, `COPY` and the system tables are here. `docs/sql.md` says what works.

mod analyze;
mod audit;
mod check;
mod client;
mod code;
mod copy;
mod ddl;
mod drain;
mod engine;
mod environment;
mod huge;
mod password;
mod replication;
mod requests;
mod runner;
mod session;
mod settings;
mod system;

pub use audit::{Attempt, AuditEntry, AuditLog, AuditSink};
pub use baton_catalog::{ScramVerifier, Tally};
pub use baton_spill::Config as SpillConfig;
pub use baton_values::SqlError;
pub use check::{TablePiece, check_indexes, check_indexes_by, relations};
pub use client::{
    Bind, CancelKey, Client, Disconnected, Field, Format, Formats, Proxy, Reply, Request,
    TransactionStatus, Word,
};
pub use drain::Drain;
pub use engine::{
    Attached, Config, Credentials, Desertions, Engine, Line, Order, Place, Pressure,
    SLOW_STATEMENT_MS, Statistics, Waits,
};
pub use replication::SlotLag;
pub use requests::Requests;
pub use session::{
    Identity, Refusal, Reminders, Resumption, Session, is_for_replication, is_reset_text, kept_text,
};
pub use system::{Recovery, rows_as_json};

/// The crates whose bugs cost one connection, and not the node. See [`baton_host::abort_on_panic`].
pub const SESSION_CRATES: &[&str] =
    &["catalog", "pgwire", "plpgsql", "query", "spill", "sql", "syntax", "values"];

const FIRST_SUPERUSER: &str = "baton";
