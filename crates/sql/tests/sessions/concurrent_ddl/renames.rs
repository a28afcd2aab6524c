//! DDL that waits for another transaction acts on what its names mean once the wait is over.

use crate::across_nodes::with_two;

/// Runs `waiter` behind an open transaction that has run `first`, and then asks `query`.
fn race(
    setup: &'static str,
    first: &'static str,
    waiter: &'static str,
    answers: [&'static str; 3],
) {
    let [reply, query, left] = answers;
    with_two(1, async move |_, a, b| {
        a.run(setup).await;
        a.run(&format!("BEGIN; {first}")).await;
        b.run("SET client_min_messages = warning").await;
        b.start_waiting(waiter).await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, reply, "{waiter}");
        assert_eq!(a.ask(query).await, left, "{waiter}");
    });
}

const SCHEMA: &str = "CREATE SCHEMA live; CREATE TABLE live.t (n int); CREATE TYPE e AS ENUM ()";
const SWAP_SCHEMA: &str = "ALTER SCHEMA live RENAME TO archive; CREATE SCHEMA live";
const ENUMS: &str = "CREATE TYPE state AS ENUM ('open'); CREATE TYPE next AS ENUM ('new');
    CREATE TABLE t (s state); INSERT INTO t VALUES ('open')";
const SWAP_ENUM: &str = "ALTER TYPE state RENAME TO old; ALTER TYPE next RENAME TO state";
const ROLE: &str = "CREATE ROLE ops; CREATE TABLE t (n int); CREATE TYPE e AS ENUM ()";
const SWAP_ROLE: &str =
    "ALTER ROLE ops RENAME TO former; CREATE ROLE ops; COMMENT ON TABLE t IS 'x'";

#[test]
fn dropping_a_schema_spares_one_that_was_renamed() {
    let (drop, query) = ("DROP SCHEMA IF EXISTS live CASCADE", "TABLE archive.t");
    race(SCHEMA, "ALTER SCHEMA live RENAME TO archive", drop, ["DROP SCHEMA", query, "SELECT 0"]);
    race(SCHEMA, SWAP_SCHEMA, drop, ["DROP SCHEMA", query, "SELECT 0"]);
}

#[test]
fn dropping_a_type_spares_one_that_was_renamed() {
    let answers = ["DROP TYPE", "SELECT s FROM t", "open, SELECT 1"];
    race(ENUMS, SWAP_ENUM, "DROP TYPE state CASCADE", answers);
}

#[test]
fn dropping_a_role_spares_one_that_was_renamed() {
    let query = "SELECT rolname FROM pg_roles WHERE rolname IN ('ops', 'former')";
    race(ROLE, SWAP_ROLE, "DROP ROLE ops", ["DROP ROLE", query, "former, SELECT 1"]);
}

#[test]
fn a_cascade_spares_a_view_that_no_longer_depends() {
    let setup = "CREATE TABLE old (id int); CREATE TABLE new (id int); CREATE VIEW v AS TABLE old";
    let replace = "CREATE OR REPLACE VIEW v AS TABLE new";
    race(setup, replace, "DROP TABLE old CASCADE", ["DROP TABLE", "TABLE v", "SELECT 0"]);
    let drop = "ALTER TABLE old DROP id CASCADE";
    race(setup, replace, drop, ["ALTER TABLE", "TABLE v", "SELECT 0"]);
    let setup = "CREATE SEQUENCE s; CREATE VIEW v AS SELECT nextval('s') AS n";
    let replace = "CREATE OR REPLACE VIEW v AS SELECT 7::bigint AS n";
    race(setup, replace, "DROP SEQUENCE s CASCADE", ["DROP SEQUENCE", "TABLE v", "7, SELECT 1"]);
}

#[test]
fn new_objects_go_into_the_schema_that_has_the_name() {
    let answers = ["CREATE TABLE", "TABLE live.u", "SELECT 0"];
    race(SCHEMA, SWAP_SCHEMA, "CREATE TABLE live.u ()", answers);
    race(SCHEMA, "DROP SCHEMA live CASCADE; CREATE SCHEMA live", "CREATE TABLE live.u ()", answers);
    let answers = ["ALTER TYPE", "SELECT NULL::live.e", "NULL, SELECT 1"];
    race(SCHEMA, SWAP_SCHEMA, "ALTER TYPE e SET SCHEMA live", answers);
}

#[test]
fn a_change_of_an_enum_undoes_no_other() {
    let add = "ALTER TYPE state ADD VALUE 'held'";
    let comment = "SELECT obj_description('state'::regtype, 'pg_type')";
    race(ENUMS, "COMMENT ON TYPE state IS 'kept'", add, ["ALTER TYPE", comment, "kept, SELECT 1"]);
    with_two(1, async move |nodes, a, b| {
        let mut c = nodes[2].connect().await;
        a.run(ENUMS).await;
        a.run(&format!("BEGIN; {SWAP_ENUM}")).await;
        b.start_waiting(&format!("BEGIN; {add}")).await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "BEGIN, ALTER TYPE");
        c.start_waiting("ALTER TYPE state ADD VALUE 'paid'").await;
        b.run("COMMIT").await;
        assert_eq!(c.answer().await, "ALTER TYPE");
        assert_eq!(a.ask("SELECT enum_range(NULL::state)").await, "{new,held,paid}, SELECT 1");
    });
}

#[test]
fn a_comment_and_a_column_get_the_type_that_has_the_name() {
    let comment = "SELECT obj_description('state'::regtype, 'pg_type')";
    race(ENUMS, SWAP_ENUM, "COMMENT ON TYPE state IS 'x'", ["COMMENT", comment, "x, SELECT 1"]);
    let answers = ["CREATE TABLE", "INSERT INTO u VALUES ('new')", "INSERT 0 1"];
    race(ENUMS, SWAP_ENUM, "CREATE TABLE u (s state)", answers);
}

#[test]
fn rights_go_to_the_role_that_has_the_name() {
    let query = "SELECT rolname FROM pg_roles WHERE rolsuper AND rolname <> 'baton'";
    race(ROLE, SWAP_ROLE, "ALTER ROLE ops SUPERUSER", ["ALTER ROLE", query, "ops, SELECT 1"]);
    let query = "SELECT has_table_privilege('ops', 't', 'SELECT')";
    race(ROLE, SWAP_ROLE, "GRANT SELECT ON t TO ops", ["GRANT", query, "t, SELECT 1"]);
    let grant = "GRANT SELECT ON ALL TABLES IN SCHEMA public TO ops";
    race(ROLE, SWAP_ROLE, grant, ["GRANT", query, "t, SELECT 1"]);
    let query = "SELECT has_schema_privilege('ops', 'public', 'CREATE')";
    race(ROLE, SWAP_ROLE, "GRANT CREATE ON SCHEMA public TO ops", ["GRANT", query, "t, SELECT 1"]);
    let grant = "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ops";
    let query = "CREATE TABLE u (); SELECT has_table_privilege('ops', 'u', 'SELECT')";
    race(ROLE, SWAP_ROLE, grant, ["ALTER DEFAULT PRIVILEGES", query, "CREATE TABLE, t, SELECT 1"]);
}

#[test]
fn objects_go_to_the_owner_that_has_the_name() {
    let query = "SELECT relowner::regrole FROM pg_class WHERE relname = 't'";
    race(ROLE, SWAP_ROLE, "ALTER TABLE t OWNER TO ops", ["ALTER TABLE", query, "ops, SELECT 1"]);
    let query = "SELECT typowner::regrole FROM pg_type WHERE typname = 'e'";
    race(ROLE, SWAP_ROLE, "ALTER TYPE e OWNER TO ops", ["ALTER TYPE", query, "ops, SELECT 1"]);
    let query = "SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 's'";
    let create = "CREATE SCHEMA s AUTHORIZATION ops";
    race(ROLE, SWAP_ROLE, create, ["CREATE SCHEMA", query, "ops, SELECT 1"]);
    let (setup, alter) =
        ("CREATE ROLE ops; CREATE SCHEMA s; CREATE TABLE t ()", "ALTER SCHEMA s OWNER TO ops");
    race(setup, SWAP_ROLE, alter, ["ALTER SCHEMA", query, "ops, SELECT 1"]);
}

#[test]
fn a_right_that_was_lost_during_the_wait_is_missed() {
    let setup = "CREATE ROLE ops SUPERUSER";
    let query = "SELECT count(*) FROM pg_roles WHERE rolsuper";
    let (first, waiter) = ("ALTER ROLE ops NOSUPERUSER", "SET ROLE ops; ALTER ROLE ops SUPERUSER");
    race(setup, first, waiter, ["SET, ERROR:  42501", query, "1, SELECT 1"]);
}

#[test]
fn a_copied_default_goes_with_its_sequence() {
    let setup = "CREATE SEQUENCE s; CREATE TABLE model (id int DEFAULT nextval('s'))";
    let answers = ["DROP SEQUENCE", "INSERT INTO copy DEFAULT VALUES", "INSERT 0 1"];
    let like = "CREATE TABLE copy (LIKE model INCLUDING DEFAULTS)";
    race(setup, like, "DROP SEQUENCE s CASCADE", answers);
}

#[test]
fn a_table_and_an_enum_never_get_one_name() {
    let (setup, query) = ("CREATE TABLE t ()", "SELECT count(*) FROM pg_type WHERE typname = 'x'");
    let (new_enum, answers) = ("CREATE TYPE x AS ENUM ()", ["ERROR:  42710", query, "1, SELECT 1"]);
    for other in ["CREATE TABLE x ()", "CREATE VIEW x AS SELECT 1", "ALTER TABLE t RENAME TO x"] {
        race(setup, other, new_enum, answers);
        race(setup, new_enum, other, answers);
    }
}
