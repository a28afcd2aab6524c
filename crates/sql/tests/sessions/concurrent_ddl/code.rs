//! Routines, triggers and types that change on one node while another uses them.

use super::{list, stays_whole};
use crate::harness::*;

const STATEMENTS: &[&str] = &[
    "CREATE TABLE $t (a int, b int, c int)",
    "CREATE TABLE $t (a int DEFAULT $f($n, 0), b d, c int CHECK ($f(c, 0) <> $n), p pair[])",
    "CREATE OR REPLACE FUNCTION $f(x int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT x'",
    "CREATE OR REPLACE FUNCTION $f(x int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT x'",
    "CREATE FUNCTION $f(d, pair, int = $f(1, 1)) RETURNS SETOF $t LANGUAGE plpgsql AS 'BEGIN END'",
    "CREATE OR REPLACE FUNCTION $f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
    "ALTER FUNCTION $f(int, int) RENAME TO $f",
    "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO public",
    "DROP FUNCTION $f(int, int)",
    "DROP FUNCTION $f(int, int) CASCADE",
    "DROP FUNCTION $f() CASCADE",
    "CREATE OR REPLACE TRIGGER g$n BEFORE INSERT ON $t FOR EACH ROW EXECUTE FUNCTION $f()",
    "CREATE TRIGGER g$n AFTER UPDATE ON $t FOR EACH ROW WHEN ($f(new.$c, 0) > 1) EXECUTE FUNCTION $f()",
    "DROP TRIGGER g$n ON $t",
    "CREATE DOMAIN d AS int",
    "CREATE DOMAIN d AS int CHECK ($f(VALUE, 0) > 0)",
    "ALTER DOMAIN d ADD CONSTRAINT k$n CHECK (VALUE <> $n)",
    "ALTER DOMAIN d DROP CONSTRAINT k$n",
    "DROP DOMAIN d CASCADE",
    "CREATE TYPE pair AS (a int, b text)",
    "ALTER TYPE pair ADD ATTRIBUTE $c int",
    "ALTER TYPE pair DROP ATTRIBUTE $c CASCADE",
    "ALTER TYPE pair RENAME ATTRIBUTE $c TO $c",
    "DROP TYPE pair CASCADE",
    "ALTER TABLE $t ADD p pair[]",
    "ALTER TABLE $t ADD $c d",
    "ALTER TABLE $t ALTER $c TYPE d",
    "ALTER TABLE $t ALTER $c SET DEFAULT $f($n, 0)",
    "ALTER TABLE $t DROP $c CASCADE",
    "CREATE INDEX $i ON $t ($f($c, 0))",
    "CREATE OR REPLACE VIEW $v AS SELECT $f($c, 0) AS n FROM $t",
    "CREATE VIEW $v AS SELECT $c FROM $f(NULL, NULL, 1)",
    "INSERT INTO $t ($c) VALUES ($n)",
    "INSERT INTO $t ($c) VALUES ($n)",
    "UPDATE $t SET $c = $n",
    "UPDATE $t SET p[1].$c = $n",
    "SELECT to_jsonb(t), $f($n, 0) FROM $t t",
    "SELECT * FROM $v",
    "SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid >= 16384",
    "SELECT pg_get_triggerdef(oid) FROM pg_trigger UNION SELECT definition FROM pg_views",
    "DROP TABLE $t CASCADE",
    "BEGIN",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "SAVEPOINT s",
    "COMMIT",
    "COMMIT",
];

pub const OBJECTS: &str = "SELECT oid FROM pg_class UNION SELECT oid FROM pg_proc \
    UNION SELECT oid FROM pg_type UNION SELECT oid FROM pg_trigger UNION SELECT oid FROM pg_constraint";

/// Nothing needs what is gone, no signature is there twice, and each stored value fits its type.
pub async fn check(session: &mut Connection) {
    let dangling = format!(
        "SELECT objid FROM pg_depend WHERE refobjid >= 16384 AND refobjid NOT IN ({OBJECTS})"
    );
    let twins = "SELECT proname FROM pg_proc GROUP BY pronamespace, proname, proargtypes HAVING count(*) > 1";
    assert_eq!([list(session, &dangling).await, list(session, twins).await].concat(), [""; 0]);
    for table in list(session, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'").await
    {
        let misfits =
            format!("SELECT t FROM {table} t WHERE to_jsonb(t) <> to_jsonb(t::text::{table})");
        assert_eq!(list(session, &misfits).await, [""; 0]);
    }
}

#[test]
fn the_catalog_of_code_stays_whole() {
    stays_whole(STATEMENTS);
}

fn on_two_nodes(
    planted: Option<&str>,
    test: impl AsyncFnOnce(&mut Connection, &mut Connection) + 'static,
) {
    let planted = planted.map(str::to_owned);
    baton_simhost::run_with(
        baton_simhost::Config { planted, ..baton_simhost::Config::new(1) },
        async {
            let cluster = Cluster::new();
            let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
            test(&mut nodes[0].connect().await, &mut nodes[1].connect().await).await;
        },
    );
}

fn function(signature: &str, result: u32) -> String {
    format!("CREATE OR REPLACE FUNCTION {signature} RETURNS int LANGUAGE sql AS 'SELECT {result}'")
}

#[test]
fn a_prepared_call_follows_each_commit_on_another_node_and_neither_waits() {
    for name in ["fee", "abs"] {
        on_two_nodes(None, async move |admin, caller| {
            admin.run(&format!("CREATE SCHEMA early; {}", function("fee(numeric)", 0))).await;
            caller.run("SET search_path = early, public, pg_catalog").await;
            caller.run(&format!("PREPARE call AS SELECT {name}(0::int2)::int; BEGIN")).await;
            let mut expected = 0;
            for (change, result) in [
                (function(&format!("{name}(int2)"), 1), 1),
                (function(&format!("{name}(int2)"), 2), 2),
                (function("early.other(int2)", 3), 2),
                (format!("ALTER FUNCTION early.other RENAME TO {name}"), 3),
                (format!("DROP FUNCTION early.{name}, public.{name}(int2)"), 0),
            ] {
                admin.run(&format!("BEGIN; {change}")).await;
                assert_eq!(caller.ask("EXECUTE call").await, format!("{expected}, SELECT 1"));
                admin.run("COMMIT").await;
                expected = result;
                assert_eq!(
                    caller.ask("EXECUTE call").await,
                    format!("{expected}, SELECT 1"),
                    "{change}"
                );
            }
        });
    }
}

#[test]
fn a_revoke_reaches_a_prepared_call_on_another_node() {
    on_two_nodes(None, async |admin, caller| {
        admin.run(&format!("CREATE ROLE clerk; {}", function("fee()", 1))).await;
        caller.run("SET ROLE clerk; PREPARE call AS SELECT fee(); EXECUTE call").await;
        admin.run("REVOKE EXECUTE ON FUNCTION fee FROM public").await;
        assert_eq!(caller.ask("EXECUTE call").await, "ERROR:  42501");
    });
}

#[test]
fn a_drop_waits_for_a_new_dependent_and_a_new_dependent_for_a_drop() {
    let objects = "CREATE DOMAIN d AS int; CREATE TYPE pair AS (a int); CREATE TABLE t (); \
        CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE SCHEMA s; CREATE ROLE r; \
        CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'";
    let taking = |ty: &str| function(&format!("h({ty})"), 1);
    for (dependent, drop) in [
        ("CREATE TABLE u (a int DEFAULT f())".to_owned(), "DROP FUNCTION f"),
        ("CREATE VIEW v AS SELECT f()".to_owned(), "DROP FUNCTION f"),
        ("ALTER DOMAIN d ADD CHECK (VALUE > f())".to_owned(), "DROP FUNCTION f"),
        ("CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION g()".to_owned(), "DROP FUNCTION g"),
        ("CREATE DOMAIN e AS pair[]".to_owned(), "DROP TYPE pair"),
        ("GRANT EXECUTE ON FUNCTION f TO r".to_owned(), "DROP ROLE r"),
        (taking("int = f()"), "DROP FUNCTION f"),
        (taking("d"), "DROP DOMAIN d"),
        (taking("t[]"), "DROP TABLE t"),
        (function("s.h()", 1), "DROP SCHEMA s"),
    ] {
        for drop_is_first in [false, true] {
            let dependent = dependent.clone();
            on_two_nodes(None, async move |one, other| {
                let (first, second) =
                    if drop_is_first { (drop, &*dependent) } else { (&*dependent, drop) };
                one.run(objects).await;
                one.run(&format!("BEGIN; {first}")).await;
                other.start_waiting(second).await;
                one.run("COMMIT").await;
                let answer = other.answer().await;
                let states: &[&str] =
                    if drop_is_first { &["42704", "42883", "3F000"] } else { &["2BP01"] };
                assert!(states.iter().any(|state| answer.ends_with(state)), "{second}: {answer}");
            });
        }
    }
}

#[test]
fn two_nodes_cannot_both_create_one_signature() {
    on_two_nodes(None, async |one, other| {
        let create = "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'";
        one.run(&format!("BEGIN; {create}")).await;
        other.run(&function("unrelated()", 1)).await;
        other.start_waiting(create).await;
        one.run("COMMIT").await;
        assert_eq!(other.answer().await, "ERROR:  42723");
    });
}

#[test]
fn a_write_that_races_with_a_domains_new_rule_obeys_it() {
    for (planted, stored) in [(None, 0), (Some("domain-checked-beside-writers"), 1)] {
        on_two_nodes(planted, async move |admin, writer| {
            admin.run("CREATE DOMAIN cents AS int; CREATE TABLE t (n cents)").await;
            writer.run("PREPARE add (int) AS INSERT INTO t VALUES ($1); EXECUTE add (1)").await;
            admin.run("BEGIN; ALTER DOMAIN cents ADD CHECK (VALUE > 0)").await;
            writer.send([query("EXECUTE add (-1)")]);
            baton_host::sleep(std::time::Duration::from_millis(300)).await;
            admin.run("COMMIT").await;
            writer.answer().await;
            assert_eq!(list(admin, "SELECT n FROM t WHERE n < 0").await.len(), stored);
        });
    }
}

#[test]
fn a_prepared_insert_that_waits_for_a_change_of_its_type_stores_the_new_fields() {
    on_two_nodes(None, async |admin, writer| {
        admin.run("CREATE TYPE pair AS (a int, b int); CREATE TABLE t (p pair)").await;
        writer
            .exchange([parse("add", "INSERT INTO t VALUES ($1)"), baton_sql::Request::Sync])
            .await;
        admin.run("BEGIN; ALTER TYPE pair RENAME ATTRIBUTE b TO c").await;
        writer.send([bind("", "add", &["(1,2)"]), execute("", 0), baton_sql::Request::Sync]);
        baton_host::sleep(std::time::Duration::from_millis(300)).await;
        admin.run("COMMIT").await;
        assert_eq!(writer.answer().await, "INSERT 0 1");
        assert_eq!(list(admin, "SELECT to_json(p) FROM t").await, [r#"{"a":1,"c":2}"#]);
    });
}
