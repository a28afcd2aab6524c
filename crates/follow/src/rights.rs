//! The follower is a superuser, and lends that to nobody.
//!
//! 1. Its own statements find no name outside `pg_catalog`, whatever the database's owner has set or made.
//! 2. A table's checks, indexes, defaults and domains may call users' code. That runs as the table's owner, in a
//!    way that it can't undo, as it could a `SET ROLE`.
//! 3. It believes [its record](crate::record) only if nobody else could have written it.
//!
//! Baton has a setting for the second. PostgreSQL confines code only while it builds an index, so there such a
//! table is written from within `REINDEX` of a temporary table that has the same owner.

use baton_pgoutput::Oid;

use crate::sql::{literal, quote};
use crate::table::Statement;

/// With this, the rest of a transaction runs users' code as a role that has no rights on Baton.
pub const AS_NOBODY: &str = "SET LOCAL baton.run_code_as = pg_stat_scan_tables";

/// Ends what [`Owner::enter`] has begun.
pub const LEAVE: [&str; 3] = [
    "SET LOCAL search_path = pg_catalog, pg_temp",
    "SET LOCAL TimeZone = UTC",
    "SET LOCAL baton.run_code_as = ''",
];

/// Users' code may rely on the database's own settings. The values that we send all have their offsets.
pub const DATABASES_SETTINGS: [&str; 2] =
    ["SET LOCAL search_path TO DEFAULT", "SET LOCAL TimeZone TO DEFAULT"];

/// Makes what [`Owner::wrap`] calls, unless the session has it.
pub const WRAPPERS: &str = "DO $do$ BEGIN
    IF to_regclass('pg_temp.baton_work') IS NOT NULL THEN RETURN; END IF;
    CREATE TEMPORARY TABLE baton_work (statement text, given text[], found bigint);
    GRANT SELECT, UPDATE (found) ON pg_temp.baton_work TO PUBLIC;
    CREATE FUNCTION pg_temp.baton_work() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE
        work pg_temp.baton_work;
    BEGIN
        SELECT * INTO STRICT work FROM pg_temp.baton_work;
        SET LOCAL search_path TO DEFAULT;
        SET LOCAL TimeZone TO DEFAULT;
        EXECUTE work.statement USING work.given;
        GET DIAGNOSTICS work.found = ROW_COUNT;
        UPDATE pg_temp.baton_work SET found = work.found;
        RETURN 0;
    END $$;
    CREATE FUNCTION pg_temp.baton_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT pg_temp.baton_work()';
    GRANT EXECUTE ON FUNCTION pg_temp.baton_work(), pg_temp.baton_key(int) TO PUBLIC;
    CREATE FUNCTION pg_temp.baton_run_as(oid, text, text[]) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE
        anchor text := 'pg_temp.baton_as_' || $1;
    BEGIN
        TRUNCATE pg_temp.baton_work;
        INSERT INTO pg_temp.baton_work VALUES ($2, $3);
        IF to_regclass(anchor) IS NULL THEN
            EXECUTE format('CREATE TABLE %s AS SELECT 0 n; ALTER TABLE %1$s OWNER TO %s', anchor, $1::regrole);
            EXECUTE format('CREATE INDEX ON %s (pg_temp.baton_key(n))', anchor);
        ELSIF (SELECT relowner FROM pg_class WHERE oid = to_regclass(anchor)) = $1 THEN
            EXECUTE 'REINDEX TABLE ' || anchor;
        END IF;
        IF (SELECT w.found FROM pg_temp.baton_work w) IS NULL THEN
            RAISE 'the code of a table has altered %', anchor;
        END IF;
        RETURN (SELECT w.found FROM pg_temp.baton_work w);
    END $$;
END $do$";

/// Of a table of the target's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Owner {
    pub oid: Oid,
    pub name: String,
    /// The target is PostgreSQL, the owner is no superuser, and a write may call code of its choice.
    pub needs_wrapping: bool,
}

impl Owner {
    /// What comes before statements on its table that aren't wrapped. They must qualify every name.
    pub fn enter(&self) -> [String; 3] {
        let [path, zone] = DATABASES_SETTINGS.map(str::to_owned);
        [path, zone, format!("SET LOCAL baton.run_code_as = {}", quote(&self.name))]
    }

    /// A query that runs the statement as the owner, and has as many rows. The statement finds `given`, which is
    /// an array of texts, as its `$1`.
    pub fn wrap(&self, statement: &str, given: &str) -> String {
        let (owner, statement) = (self.oid, literal(statement));
        format!(
            "SELECT FROM generate_series(1, pg_temp.baton_run_as({owner}, {statement}, {given}))"
        )
    }
}

/// Puts among the statements whatever makes each run for its owner, and leaves the session as it was.
pub fn framed(statements: Vec<Statement>) -> Vec<Statement> {
    let (mut all, mut current) = (Vec::new(), None::<Owner>);
    let leave = |current: &Option<Owner>| {
        let has_entered = current.as_ref().is_some_and(|it| !it.needs_wrapping);
        LEAVE
            .into_iter()
            .filter(move |_| has_entered)
            .map(|sql| Statement::plain(sql, "leaving a table"))
    };
    for statement in statements {
        if statement.owner != current {
            all.extend(leave(&current));
            current.clone_from(&statement.owner);
            let before = match &current {
                Some(owner) if owner.needs_wrapping => vec![WRAPPERS.to_owned()],
                Some(owner) => owner.enter().into(),
                None => Vec::new(),
            };
            all.extend(before.into_iter().map(|sql| Statement::plain(sql, &statement.subject)));
        }
        all.push(statement);
    }
    all.extend(leave(&current));
    all
}
