//! The schema `baton_follow` on the target, which is all that a move keeps.
//!
//! A superuser runs its steps and believes its rows, so nobody else may have made it, or be able to change it.

use crate::Result;
use crate::client::Connection;
use crate::failure::stop;
use crate::sql::list;

/// As 0.9.0 made it.
const TABLES: &str = "CREATE SCHEMA baton_follow;
    CREATE TABLE baton_follow.progress (
        id int PRIMARY KEY, source text NOT NULL, phase text NOT NULL, epoch bigint NOT NULL,
        publication text, lsn bigint, commit_lsn bigint, committed_at timestamptz);
    CREATE TABLE baton_follow.tables (
        source_oid bigint PRIMARY KEY, schema_name text NOT NULL, table_name text NOT NULL,
        copied_at bigint, storage text);
    CREATE TABLE baton_follow.ranges (epoch bigint, number bigint, PRIMARY KEY (epoch, number));
    CREATE TABLE baton_follow.steps (number int PRIMARY KEY, stage text NOT NULL, statement text NOT NULL);
    CREATE TABLE baton_follow.stand_ins (attrelid oid NOT NULL, attnum int2 NOT NULL);
    CREATE TABLE baton_follow.accepted (difference text NOT NULL)";

/// What 0.9.0 has applied may be wrong, so its tables are put in doubt. Privileges can't keep out
/// `pg_write_all_data`, nor policies a role with `BYPASSRLS`, but a trigger can.
const ADDITIONS: &str = "ALTER TABLE baton_follow.progress ADD way_back int;
    ALTER TABLE baton_follow.tables ADD target_oid bigint, ADD columns text, ADD target_version text;
    UPDATE baton_follow.tables SET storage = '';
    CREATE FUNCTION baton_follow.guard() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
    BEGIN
        IF NOT has_schema_privilege('baton_follow', 'CREATE') THEN
            RAISE insufficient_privilege USING MESSAGE = 'only a superuser may change the record of a move';
        END IF;
        RETURN NULL;
    END $$";

const NAMES: [&str; 6] = ["progress", "tables", "ranges", "steps", "stand_ins", "accepted"];

const RELATIONS: &str =
    "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace AND n.nspname = 'baton_follow'";

/// Whether there is a record. It fails if the schema is anyone's but a superuser's, and reads only the catalogs.
pub async fn exists(server: &mut Connection) -> Result<bool> {
    let is_lesser = |role: &str| format!("{role} NOT IN (SELECT oid FROM pg_roles WHERE rolsuper)");
    let sql = format!(
        "SELECT 'belongs to ' || pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'baton_follow' AND {};
         SELECT 'has ' || c.relname || ', which is no plain table of a superuser' FROM {RELATIONS}
         WHERE c.relkind NOT IN ('r', 'i') OR {};
         SELECT 'has the trigger ' || g.tgname FROM {RELATIONS} JOIN pg_trigger g ON g.tgrelid = c.oid
         JOIN pg_proc p ON p.oid = g.tgfoid WHERE p.pronamespace <> n.oid OR {};
         SELECT '' FROM {RELATIONS} WHERE c.relname = 'progress'",
        is_lesser("nspowner"),
        is_lesser("c.relowner"),
        is_lesser("p.proowner")
    );
    match server.rows(&sql).await?.into_iter().next() {
        Some([fault]) if !fault.is_empty() => stop!(
            "the schema baton_follow on {} {fault}, so it is not the record of a move. Rename it, or drop it",
            server.side
        ),
        found => Ok(found.is_some()),
    }
}

/// Makes it in the open transaction, with no rows.
pub async fn create(target: &mut Connection) -> Result<()> {
    target.run(TABLES).await?;
    upgrade(target).await
}

/// Whether 0.9.0 has made it.
pub async fn is_old(target: &mut Connection) -> Result<bool> {
    Ok(target.one("SELECT to_regprocedure('baton_follow.guard()') IS NULL").await? == ["t"])
}

/// Whether a lesser role could have written the steps of an [old](is_old) one.
pub async fn has_open_steps(target: &mut Connection) -> Result<bool> {
    let sql = "SELECT FROM pg_roles WHERE NOT rolsuper AND rolname !~ '^pg_'
        AND (has_table_privilege(oid, 'baton_follow.steps', 'INSERT, UPDATE') OR pg_has_role(oid, 'pg_write_all_data', 'MEMBER'))";
    Ok(target.run(sql).await? > 0)
}

/// Brings an [old](is_old) one up to date, in the open transaction.
pub async fn upgrade(target: &mut Connection) -> Result<()> {
    // Default privileges may have given away more than reading.
    let grantee = "CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END";
    let sql = format!(
        "SELECT format('REVOKE %s ON baton_follow.%I FROM %s CASCADE', privilege_type, c.relname, {grantee})
         FROM {RELATIONS}, aclexplode(c.relacl) WHERE grantee <> c.relowner AND privilege_type <> 'SELECT';
         SELECT format('REVOKE CREATE ON SCHEMA baton_follow FROM %s CASCADE', {grantee})
         FROM pg_namespace, aclexplode(nspacl) WHERE nspname = 'baton_follow' AND grantee <> nspowner"
    );
    let revocations = list(target.rows::<1>(&sql).await?.concat(), ";");
    let guards = NAMES.map(|name| {
        format!(
            "CREATE TRIGGER guard BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON baton_follow.{name}
             EXECUTE FUNCTION baton_follow.guard(); ALTER TABLE baton_follow.{name} ENABLE ALWAYS TRIGGER guard"
        )
    });
    target.run(&format!("{revocations}; {ADDITIONS}; {}", list(guards, ";"))).await.map(drop)
}
