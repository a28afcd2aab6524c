//! Payments through functions, on registers that have triggers.
//!
//! Four triggers each count a register's versions in its row of `tallies`: before the write, after it,
//! at the commit, and at the commit again because of that last one. So a trigger that fires twice or
//! not at all, or whose write outlives an undone one, leaves a count that an audit sees.

use baton_simhost::random::pick;

use super::connection::Query;
use super::statement::{Meaning, Statement};
use crate::history::AttemptId;

pub(super) const SCHEMA: &[&str] = &[
    "CREATE TABLE tallies (key int PRIMARY KEY, early bigint DEFAULT 0, late bigint DEFAULT 0,
        deferred bigint DEFAULT 0, echo bigint DEFAULT 0)",
    "INSERT INTO tallies SELECT key FROM registers",
    "CREATE OR REPLACE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE tallies SET early = early + (TG_NAME = 'early')::int, late = late + (TG_NAME = 'late')::int,
            deferred = deferred + (TG_NAME = 'deferred')::int, echo = echo + (TG_NAME = 'echo')::int
            WHERE key = NEW.key;
        RETURN NEW;
    END $$",
    "CREATE TRIGGER early BEFORE UPDATE OF version ON registers FOR EACH ROW EXECUTE FUNCTION tally()",
    "CREATE TRIGGER late AFTER UPDATE ON registers
        FOR EACH ROW WHEN (NEW.version > OLD.version) EXECUTE FUNCTION tally()",
    "CREATE CONSTRAINT TRIGGER deferred AFTER UPDATE OF version ON registers INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION tally()",
    "CREATE CONSTRAINT TRIGGER echo AFTER UPDATE ON tallies INITIALLY DEFERRED
        FOR EACH ROW WHEN (NEW.deferred > OLD.deferred) EXECUTE FUNCTION tally()",
    "CREATE OR REPLACE FUNCTION pay(payer bigint, note text, register int, hesitates bool DEFAULT false)
        RETURNS TABLE (paid int, was bigint, after bigint) LANGUAGE plpgsql AS $$ BEGIN
        IF hesitates THEN BEGIN
            PERFORM pay(payer, note, register);
            RAISE 'not yet';
        EXCEPTION WHEN raise_exception THEN END; END IF;
        RETURN QUERY UPDATE registers SET version = version + 1, previous = writer, writer = payer, filler = note
            WHERE key = register RETURNING key, version - 1, previous;
    END $$",
    "CREATE OR REPLACE FUNCTION counts(register int) RETURNS bigint[] STABLE LANGUAGE sql AS
        'SELECT ARRAY[early, late, deferred, echo] FROM tallies WHERE key = register'",
];

impl Statement {
    /// Like [`Statement::write`]. It may first make the same write in a block that it undoes.
    pub(super) fn call(id: AttemptId, key: u64, filler: &str) -> Self {
        let rest = pick(&["", ", hesitates => true"]);
        let query = Query::new(format!("SELECT * FROM pay($1, $2, $3{rest})"));
        Self::new(query.bind(id.0).bind(filler).bind(key), Meaning::Writes(key..key + 1))
    }

    /// For a transaction that has written nothing. Its function must share its snapshot.
    pub(super) fn audit_tallies() -> Self {
        let query = Query::new(
            "SELECT key, version, counts(key) FROM registers WHERE version <> ANY (counts(key))",
        );
        Self::new(query, Meaning::Audits)
    }
}
