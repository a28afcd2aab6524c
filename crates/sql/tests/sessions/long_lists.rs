//! Definitions and routines with long lists, and long chains of objects.

use crate::harness::with_session;
use crate::metering::list;

#[test]
fn a_routine_has_no_more_settings_than_a_session_can() {
    with_session(async |session| {
        let create = |length| {
            let clauses = list(length, " ", |n| format!("SET a.b{n} = {n}"));
            format!(
                "CREATE FUNCTION f{length}() RETURNS text {clauses} RETURN current_setting('a.b7')"
            )
        };
        session.run("SET check_function_bodies = off").await;
        assert_eq!(session.ask(&create(1001)).await, "ERROR:  54000");
        session.run(&create(500)).await;
        assert_eq!(session.ask("SELECT f500()").await, "7, SELECT 1");
    });
}

#[test]
fn many_unnamed_checks_of_a_domain_take_the_free_names_in_turn() {
    with_session(async |session| {
        let checks = list(5000, " ", |n| format!("CHECK (VALUE <> {n})"));
        let create = format!("CREATE DOMAIN d int CONSTRAINT d_check2 CHECK (true) {checks}");
        session.run(&create).await;
        let names = "SELECT count(DISTINCT conname), max(nullif(substr(conname, 8), '')::int)
            FROM pg_constraint WHERE contypid = 'd'::regtype";
        assert_eq!(session.ask(names).await, "5001|5000, SELECT 1");
    });
}

#[test]
fn a_block_whose_names_take_too_long_to_find_is_refused() {
    with_session(async |session| {
        let blocks = |length: usize| {
            let aliases = list(length, " ", |n| format!("a{n} ALIAS FOR found;"));
            let variables = list(length / 10, " ", |n| format!("a{n} int;"));
            let targets = list(length, ",", |_| "a0".into());
            [
                format!("DO $$ DECLARE {aliases} BEGIN END $$"),
                format!("DO $$ DECLARE {variables} BEGIN SELECT 1 INTO {targets}; END $$"),
            ]
        };
        for (short, long) in blocks(100).iter().zip(blocks(80_000)) {
            assert_eq!(session.ask(short).await, "DO");
            assert_eq!(session.ask(&long).await, "ERROR:  54000", "{long:.40}");
        }
    });
}

/// Each link has `#` for its own number, and `@` for that of the one before.
const CHAINS: [(&str, &str); 4] = [
    ("FUNCTION f0() RETURNS int RETURN 1", "FUNCTION f#() RETURNS int RETURN ~.f@()"),
    (
        "VIEW v0 AS SELECT 1 AS a",
        "FUNCTION f#() RETURNS int RETURN (TABLE v@); CREATE VIEW v# AS SELECT ~.f#() AS a",
    ),
    ("VIEW v0 AS SELECT", "TABLE t# (c v@); CREATE VIEW v# AS SELECT c IS NULL AS a FROM t#"),
    ("DOMAIN d0 int", "FUNCTION f#(d@) RETURNS int RETURN 1; CREATE DOMAIN d# int DEFAULT ~.f#(1)"),
];

#[test]
fn a_long_chain_of_dependents_is_dropped_whole() {
    for (first, link) in CHAINS {
        with_session(async move |session| {
            let links = list(40, ";", |n| {
                format!("CREATE {link}")
                    .replace('#', &(n + 1).to_string())
                    .replace('@', &n.to_string())
            });
            let subject = first.split(' ').take(2).collect::<Vec<_>>().join(" ");
            let left = "SELECT (SELECT count(*) FROM pg_proc WHERE proname ~ '^f[0-9]+$')
                + count(*) FROM pg_type WHERE typname ~ '^[dv][0-9]+$'";
            let drop = format!("DROP {subject} CASCADE");
            for (schema, drop) in [("pg_temp", "DISCARD TEMP"), ("public", &drop)] {
                let links = links.replace('~', schema);
                session.run(&format!("SET search_path = {schema}; CREATE {first}; {links}")).await;
                assert_ne!(session.ask(left).await, "0, SELECT 1");
                assert_eq!(
                    session
                        .ask(&format!("DROP {}", subject.replace(' ', &format!(" {schema}."))))
                        .await,
                    "ERROR:  2BP01"
                );
                session.run(drop).await;
                assert_eq!(session.ask(left).await, "0, SELECT 1", "{drop}");
            }
        });
    }
}

#[test]
fn a_huge_list_of_privileges_is_refused() {
    with_session(async |session| {
        let ask =
            |n| format!("SELECT has_schema_privilege('public', repeat('usage,', {n}) || 'usage')");
        assert_eq!(session.ask(&ask(100)).await, "t, SELECT 1");
        assert_eq!(session.ask(&ask(10_000_000)).await, "ERROR:  54000");
    });
}

/// Expected to fail: the view and the column are each taken for the other's dependent, without end.
#[test]
#[should_panic(expected = "54001")]
fn a_circle_of_a_view_and_a_column_is_dropped() {
    with_session(async |session| {
        let circle = "CREATE DOMAIN d int; CREATE TABLE t (z int, a d);
            CREATE VIEW v AS SELECT a::int FROM t; CREATE TABLE u (z int, b v);
            CREATE OR REPLACE VIEW v AS SELECT a::int FROM t, u WHERE b IS NULL";
        session.run(circle).await;
        session.run("DROP DOMAIN d CASCADE").await;
    });
}

/// Expected to fail: the drop still asks that the function be immutable.
#[test]
#[should_panic(expected = "42P17")]
fn a_generated_column_goes_with_a_function_that_has_become_volatile() {
    with_session(async |session| {
        let objects = "CREATE FUNCTION f() RETURNS int IMMUTABLE RETURN 1;
            CREATE TABLE t (z int CHECK (z > f()), a int GENERATED ALWAYS AS (f()) STORED);
            CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2";
        assert!(!session.ask(objects).await.contains("ERROR"));
        session.run("DROP FUNCTION f CASCADE").await;
    });
}
