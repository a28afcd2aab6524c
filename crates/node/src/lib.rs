//! A database node: the layers from the cache to SQL, put together for each life, and the ports
//! that clients, operators and monitors call. See `docs/monitoring.md`.
//!
//! The SQL engine and the ports last as long as the process. Everything below them belongs to one
//! life, and is built anew after an eviction, which ends the clients' sessions (rule 5).

mod busiest;
mod changes;
mod check;
mod cluster;
mod http;
mod metrics;
mod node;
mod operator;
mod ports;

pub use baton_sql::{AuditEntry, AuditLog, AuditSink, SLOW_STATEMENT_MS};
pub use check::{Findings, Progress};
pub use cluster::describe_spread;
pub use http::page_key;
pub use node::{Config, DRAIN_SECONDS, Node, Parts, StartError};
pub use operator::{OperatorError, Unfinished, check, mend, reset_password};
