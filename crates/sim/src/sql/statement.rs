//! The schema, and statements on it whose replies mean something to the history.

use std::ops::Range;

use baton_simhost::random::pick;

use super::connection::Query;
use crate::history::{AttemptId, Row};

pub const SCHEMA: &[&str] = &[
    "CREATE TABLE registers (key int PRIMARY KEY, version bigint NOT NULL DEFAULT 0,
        writer bigint NOT NULL DEFAULT 0, previous bigint, filler text)",
    "CREATE INDEX registers_by_writer ON registers (writer)",
    "CREATE TABLE ledger (id bigint PRIMARY KEY, serial bigserial,
        ticket bigint GENERATED ALWAYS AS IDENTITY (CACHE 8), filler text)",
    "CREATE TABLE claims (id bigint PRIMARY KEY, name int UNIQUE)",
    "CREATE TABLE seats (id bigint PRIMARY KEY, name int)",
    "CREATE TABLE parents (name int PRIMARY KEY)",
    "CREATE TABLE children (id bigint, parent int REFERENCES parents)",
];

/// The tables whose rows the history follows.
pub const TABLES: [&str; 4] = ["ledger", "claims", "seats", "children"];
/// Stands for the tables named `scratch_<attempt>`, each of which counts as a row.
pub const SCRATCH: &str = "scratch";

const RAISE: &str =
    "SET version = registers.version + 1, previous = registers.writer, writer = $1, filler = $2";
const READ: &str = "SELECT key, version, writer FROM registers";

/// What a statement's success says for the history.
#[derive(Clone, Debug)]
pub enum Meaning {
    Nothing,
    /// Returns the registers as they were.
    Writes(Range<u64>),
    /// Returns exactly these registers, in any order.
    Reads {
        keys: Range<u64>,
        locked: bool,
    },
    ShowsXid,
    /// Returns the values of two sequences, if anything.
    Adds(Row),
    Removes(Row),
    /// Returns the IDs of the rows that it removed from this table.
    RemovesReturned(&'static str),
    /// Returns what breaks a constraint.
    Audits,
    /// Returns the same as the last such statement of the transaction.
    Repeats,
    Savepoint,
    RollbackToSavepoint,
}

#[derive(Clone, Debug)]
pub struct Statement {
    pub query: Query,
    pub meaning: Meaning,
    /// A SQLSTATE that the data may rightly cause.
    pub may_fail: Option<&'static str>,
}

impl Statement {
    pub fn plain(sql: impl Into<String>) -> Self {
        Self::new(Query::new(sql), Meaning::Nothing)
    }

    pub(super) fn new(query: Query, meaning: Meaning) -> Self {
        Self { query, meaning, may_fail: None }
    }

    pub(super) fn or(self, code: &'static str) -> Self {
        Self { may_fail: Some(code), ..self }
    }

    pub fn show_xid() -> Self {
        Self::new(Query::new("SELECT pg_current_xact_id()"), Meaning::ShowsXid)
    }

    pub fn write(id: AttemptId, key: u64, filler: &str) -> Self {
        Self::writing(&format!("UPDATE registers {RAISE} WHERE key = $3"), id, key..key + 1, filler)
    }

    /// Changes nothing that the history follows, and in a block has a bare tag. A write of the same
    /// register must come next, so that the history has the lock that this takes.
    pub(super) fn touch(key: u64, filler: &str) -> Self {
        let query = Query::new("UPDATE registers SET filler = $1 WHERE key = $2");
        Self::new(query.bind(filler).bind(key), Meaning::Nothing)
    }

    pub(super) fn write_range(id: AttemptId, keys: Range<u64>, filler: &str) -> Self {
        let sql = format!(
            "UPDATE registers {RAISE} WHERE key >= $3 AND key < $3 + {}",
            keys.end - keys.start
        );
        Self::writing(&sql, id, keys, filler)
    }

    pub(super) fn upsert(id: AttemptId, key: u64, filler: &str) -> Self {
        let sql =
            format!("INSERT INTO registers (key) VALUES ($3) ON CONFLICT (key) DO UPDATE {RAISE}");
        Self::writing(&sql, id, key..key + 1, filler)
    }

    fn writing(sql: &str, id: AttemptId, keys: Range<u64>, filler: &str) -> Self {
        let query = Query::new(format!("{sql} RETURNING key, version - 1, previous"));
        Self::new(query.bind(id.0).bind(filler).bind(keys.start), Meaning::Writes(keys))
    }

    pub fn read(key: u64, lock: &str) -> Self {
        let meaning = Meaning::Reads { keys: key..key + 1, locked: !lock.is_empty() };
        Self::new(Query::new(format!("{READ} WHERE key = $1 {lock}")).bind(key), meaning)
    }

    pub fn scan(keys: Range<u64>) -> Self {
        let order = pick(&["", "ORDER BY key DESC"]);
        let query = Query::new(format!("{READ} WHERE key >= $1 AND key < $2 {order}"));
        Self::new(query.bind(keys.start).bind(keys.end), Meaning::Reads { keys, locked: false })
    }

    /// Reads every register, through an index on `column` if there is one.
    pub(super) fn scan_by(column: &str, registers: u64) -> Self {
        let query = Query::new(format!("{READ} WHERE {column} >= 0 ORDER BY {column}"));
        Self::new(query, Meaning::Reads { keys: 0..registers, locked: false })
    }

    pub fn sign_ledger(id: AttemptId, filler: &str) -> Self {
        let query =
            Query::new("INSERT INTO ledger (id, filler) VALUES ($1, $2) RETURNING serial, ticket");
        Self::new(query.bind(id.0).bind(filler), Meaning::Adds(Row { table: "ledger", id }))
    }

    pub(super) fn remove(row: Row) -> Self {
        let query = match row.table {
            SCRATCH => Query::new(format!("DROP TABLE scratch_{}", row.id.0)),
            table => Query::new(format!("DELETE FROM {table} WHERE id = $1")).bind(row.id.0),
        };
        Self::new(query, Meaning::Removes(row))
    }
}
