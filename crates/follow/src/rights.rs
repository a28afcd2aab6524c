//! The follower is a superuser, and lends that to nobody.
//!
//! 1. Its own statements find no name outside `pg_catalog`, whatever the database's owner has set or made.
//! 2. A table's checks, indexes, defaults and domains may call users' code. That runs as the table's owner, in a
//!    way that it can't undo, as it could a `SET ROLE`. It runs as a superuser only if [nobody else](crate::trust)
//!    has a say in it.
//! 3. It believes [its record](crate::record) only if nobody else could have written it.
//!
//! Baton has a setting for the second. PostgreSQL confines code only while it builds an index, so there such a
//! table is written from within `REINDEX` of a temporary table that has the same owner. PostgreSQL also calls an
//! index's functions to plan a query, so a table is read with no plan, or else through [`Owner::select`].

use baton_pgoutput::Oid;

use crate::client::Connection;
use crate::sql::{Name, list, literal, parse, quote};
use crate::table::Statement;
use crate::trust::{Schemas, Uses, fingerprint};
use crate::{Failure, Result};

/// Both servers have this role, which has no rights in a user's objects.
pub const NOBODY: &str = "pg_stat_scan_tables";

/// With this, the rest of a transaction runs users' code as a role that has no rights on Baton.
pub const AS_NOBODY: &str = "SET LOCAL baton.run_code_as = pg_stat_scan_tables";

/// Ends what [`Owner::enter`] has begun.
pub const LEAVE: [&str; 3] = [
    "SET LOCAL search_path = pg_catalog, pg_temp",
    "SET LOCAL TimeZone = UTC",
    "SET LOCAL baton.run_code_as = ''",
];

/// Ends what [`Owner::select`] has begun.
pub const UNSELECT: &str = "ROLLBACK TO selecting; RELEASE selecting";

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

/// Who runs a table's code.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Owner {
    pub oid: Oid,
    pub name: String,
    pub is_superuser: bool,
    /// The target is PostgreSQL, the owner is no superuser, and a write may call code of its choice.
    pub needs_wrapping: bool,
    /// For a superuser whose table calls routines: their search path, and the [`fingerprint`]
    /// under which they are trusted.
    pub trust: Option<(String, String)>,
}

impl Owner {
    /// For a superuser. If a lesser role has a say in the code, that role takes its place, or nobody if there are
    /// several. It then returns a clause that says so, since PostgreSQL would let neither write to the table.
    pub async fn settle(
        &mut self,
        server: &mut Connection,
        schemas: &Schemas,
        uses: &Uses,
    ) -> Result<Option<String>> {
        let suspects = schemas.suspects(server, uses).await?;
        let Some((first, how)) = suspects.first_key_value() else {
            let trust = (schemas.closed_path(), schemas.fingerprint.clone());
            self.trust = Some(trust).filter(|_| !uses.routines.is_empty());
            return Ok(None);
        };
        let name = if suspects.len() == 1 { first } else { NOBODY };
        let [oid] = server.one(&format!("SELECT {}::regrole::oid", literal(quote(name)))).await?;
        *self = Self { oid: parse(&oid)?, name: name.into(), ..Self::default() };
        let first = if first == NOBODY { "any role" } else { first };
        let hazard = format!(
            "a superuser owns it on the target, and would lend its rights to {first}, who {how}: give the table to a role that is no superuser"
        );
        Ok(Some(hazard).filter(|_| !server.is_baton))
    }

    /// Only a superuser can end that, as by a grant.
    pub async fn is_still_trusted(&self, server: &mut Connection) -> Result<bool> {
        match &self.trust {
            Some((_, then)) => Ok(fingerprint(server).await? == *then),
            None => Ok(true),
        }
    }

    /// Users' code may rely on the database's own settings. The values that we send all have their offsets.
    pub fn settings(&self) -> [String; 2] {
        let path = match &self.trust {
            Some((closed, _)) => closed,
            None if self.is_superuser => "pg_catalog, pg_temp",
            None => "DEFAULT",
        };
        [format!("SET LOCAL search_path TO {path}"), "SET LOCAL TimeZone TO DEFAULT".into()]
    }

    /// What comes before statements on its table that aren't wrapped. They must qualify every name.
    pub fn enter(&self) -> [String; 3] {
        let [path, zone] = self.settings();
        [path, zone, format!("SET LOCAL baton.run_code_as = {}", quote(&self.name))]
    }

    /// Adds the remedy to a failure that comes of its lack of rights.
    pub fn explain(&self, failure: Failure) -> Failure {
        if !failure.has_code(&["42501"]) {
            return failure;
        }
        Failure::lasting(format!(
            "{failure}. The table's code runs as {}, so give that role the right on the target meanwhile",
            self.name
        ))
    }

    /// A query of the table's rows that meet a condition, to be run at once in the open transaction. Its caller
    /// must then run [`UNSELECT`]. Only the view has our rights, and whatever its planning does is undone.
    pub async fn select(
        &self,
        server: &mut Connection,
        table: &Name,
        columns: &str,
        condition: &str,
    ) -> Result<String> {
        let query = format!("SELECT {columns} FROM ONLY {table} WHERE {condition}");
        let [is_lent] = server.one("SAVEPOINT selecting; SHOW is_superuser").await?;
        if server.is_baton || is_lent == "off" {
            return Ok(query);
        }
        let [path, _] = self.settings();
        if self.is_superuser {
            return server.run(&path).await.map(|_| query);
        }
        let (owner, view) = (quote(&self.name), "pg_temp.baton_selected");
        let sql = format!(
            "SET LOCAL session_replication_role = replica;
             SELECT set_config(name, '', true) FROM pg_settings WHERE name = 'restrict_nonsystem_relation_kind';
             CREATE VIEW {view} AS {query}; GRANT SELECT ON {view} TO {owner};
             CREATE FUNCTION {view}() RETURNS SETOF {view} STABLE SECURITY DEFINER BEGIN ATOMIC TABLE {view}; END;
             ALTER FUNCTION {view} OWNER TO {owner}; SET LOCAL transaction_read_only = on; {path}"
        );
        server
            .run(&sql)
            .await
            .map(|_| format!("SELECT (r).* FROM (SELECT {view}() r OFFSET 0) rows"))
    }

    /// Deletes all rows of its table.
    pub fn deletion(&self, table: &Name) -> Statement {
        let mut sql = format!("DELETE FROM ONLY {table}");
        if self.needs_wrapping {
            sql = self.wrap(&sql, "NULL") + " LIMIT 1";
        }
        Statement {
            owner: Some(self.clone()),
            ..Statement::plain(sql, format!("emptying {table}"))
        }
    }

    /// The same with its frame, as one text.
    pub fn emptying(&self, table: &Name) -> String {
        list(framed(vec![self.deletion(table)]).iter().map(|it| &it.sql), ";")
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
