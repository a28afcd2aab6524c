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
const CHAINS: [(&str, &str); 6] = [
    ("FUNCTION f0() RETURNS int RETURN 1", "FUNCTION f#() RETURNS int RETURN ~.f@()"),
    (
        "VIEW v0 AS SELECT 1 AS a",
        "FUNCTION f#() RETURNS int RETURN (TABLE v@); CREATE VIEW v# AS SELECT ~.f#() AS a",
    ),
    ("VIEW v0 AS SELECT", "TABLE t# (c v@); CREATE VIEW v# AS SELECT c IS NULL AS a FROM t#"),
    ("DOMAIN d0 int", "FUNCTION f#(d@) RETURNS int RETURN 1; CREATE DOMAIN d# int DEFAULT ~.f#(1)"),
    (
        "FUNCTION f0() RETURNS int IMMUTABLE RETURN 1",
        "TABLE t# (c int GENERATED ALWAYS AS (~.f@()) STORED);
        CREATE FUNCTION f#() RETURNS int IMMUTABLE RETURN (SELECT c FROM t#)",
    ),
    (
        "DOMAIN d0 int",
        "TABLE t# (c d@); CREATE SEQUENCE s# OWNED BY t#.c; CREATE DOMAIN d# int DEFAULT nextval('s#')",
    ),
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

#[test]
fn a_circle_of_a_view_and_a_column_is_dropped() {
    with_session(async |session| {
        let circle = "CREATE DOMAIN d int; CREATE TABLE t (z int, a d);
            CREATE VIEW v AS SELECT a::int FROM t; CREATE TABLE u (z int, b v);
            CREATE OR REPLACE VIEW v AS SELECT a::int FROM t, u WHERE b IS NULL";
        session.run(circle).await;
        session.run("DROP DOMAIN d CASCADE").await;
    });
}

#[test]
fn a_generated_column_goes_with_a_function_that_has_become_volatile() {
    with_session(async |session| {
        let objects = "CREATE FUNCTION f() RETURNS int IMMUTABLE RETURN 1;
            CREATE TABLE t (z int CHECK (z > f()), a int GENERATED ALWAYS AS (f()) STORED);
            CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2";
        assert!(!session.ask(objects).await.contains("ERROR"));
        session.run("DROP FUNCTION f CASCADE").await;
    });
}

#[test]
fn a_schema_of_tangled_types_is_dropped() {
    with_session(async |session| {
        let objects = "CREATE TABLE t (a int); CREATE TYPE pair AS (z int, b t);
            CREATE DOMAIN d bool DEFAULT ((NULL::pair).b IS NULL);
            CREATE VIEW v AS TABLE t; CREATE FUNCTION ~.f(v) RETURNS int IMMUTABLE RETURN 1;
            CREATE TABLE u (z int, g int GENERATED ALWAYS AS (~.f(NULL)) STORED)";
        for (schema, drop) in
            [("pg_temp", "DISCARD TEMP"), ("public", "DROP SCHEMA public CASCADE")]
        {
            session
                .run(&format!("SET search_path = {schema}; {}", objects.replace('~', schema)))
                .await;
            session.run(drop).await;
            assert_eq!(session.ask("SELECT FROM pg_type WHERE oid > 16383").await, "SELECT 0");
        }
    });
}

#[test]
fn a_cascade_goes_on_through_domains_that_read_a_field() {
    with_session(async |session| {
        let objects = "CREATE DOMAIN first int; CREATE TYPE pair AS (z int, a first);
            CREATE DOMAIN defaulted int DEFAULT (NULL::pair).a;
            CREATE DOMAIN checked int CHECK (VALUE > (NULL::pair).a) CHECK (VALUE > (NULL::pair).z)";
        session.run(&format!("{objects}; DROP DOMAIN first CASCADE")).await;
        let left =
            "SELECT typname, conname FROM pg_type t LEFT JOIN pg_constraint ON contypid = t.oid
            WHERE typtype = 'd' AND t.oid > 16383";
        assert_eq!(session.ask(left).await, "checked|checked_check1, SELECT 1");
    });
}

#[test]
fn a_circle_through_a_field_is_dropped() {
    with_session(async |session| {
        let circle = "CREATE FUNCTION f() RETURNS int RETURN 1; CREATE DOMAIN d int DEFAULT f();
            CREATE TYPE pair AS (z int, a d); ALTER DOMAIN d SET DEFAULT f() + (NULL::pair).a;
            CREATE OR REPLACE FUNCTION f() RETURNS int RETURN (NULL::pair).a::int";
        session.run(circle).await;
        session.run("DROP FUNCTION f CASCADE").await;
        assert_eq!(
            session.ask("SELECT '(1)'::pair, to_regtype('d') IS NULL").await,
            "(1)|t, SELECT 1"
        );
    });
}
