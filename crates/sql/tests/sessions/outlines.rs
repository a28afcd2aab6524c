//! Lists of the catalog have large definitions only in outline, and no answer may depend on that.

use baton_simhost::times_reached;

use crate::harness::{Cluster, Connection};

const OBJECTS: &str = "CREATE ROLE clerk; CREATE ROLE named; CREATE ROLE defaulted;
    CREATE TYPE mood AS ENUM ('a', 'b'); COMMENT ON TYPE mood IS 'm';
    CREATE DOMAIN positive int CHECK (VALUE > 0);
    CREATE TYPE pair AS (x int, y mood);
    CREATE FUNCTION twice(n int, m int DEFAULT 2) RETURNS int IMMUTABLE RETURN n * m;
    CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql SET a.b = 1 AS 'BEGIN RETURN new; END';
    CREATE FUNCTION listed(n int) RETURNS TABLE (m mood, k positive) LANGUAGE sql
        AS 'SELECT NULL::mood, 1::positive';
    CREATE FUNCTION who(r regrole DEFAULT 'defaulted') RETURNS int RETURN 1;
    CREATE TABLE parent (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n positive, p pair, s serial);
    CREATE TABLE child (id int REFERENCES parent, m mood DEFAULT 'a', r regrole DEFAULT 'named',
        g int GENERATED ALWAYS AS (twice(id)) STORED, CHECK (id > 0), UNIQUE (id, m));
    CREATE INDEX ON child (twice(id)) INCLUDE (m) WHERE id > 1;
    CREATE TRIGGER fires BEFORE UPDATE OF id ON child FOR EACH ROW WHEN (new.id > 0)
        EXECUTE FUNCTION fired('x');
    CREATE POLICY own ON child TO clerk USING (id IN (SELECT s FROM parent));
    CREATE VIEW summary AS SELECT id, n, (p).x, twice(id) FROM parent GROUP BY id;
    CREATE FUNCTION total() RETURNS bigint RETURN (SELECT sum(g) FROM child);
    CREATE TABLE whole (k int PRIMARY KEY) PARTITION BY LIST (k);
    CREATE TABLE part PARTITION OF whole FOR VALUES IN (1, 2);
    INSERT INTO parent (n, p) VALUES (5, (1, 'a')); GRANT SELECT ON child TO clerk; ANALYZE;
    COMMENT ON COLUMN child.m IS 'k'; COMMENT ON INDEX parent_pkey IS 'i';
    COMMENT ON TRIGGER fires ON child IS 't'; COMMENT ON CONSTRAINT child_id_check ON child IS 'n'";
const DEFINITIONS: &str = "TYPE pair, FUNCTION twice, FUNCTION fired, FUNCTION total, FUNCTION who,
    FUNCTION listed, TABLE parent, TABLE child, VIEW summary, TABLE whole, TABLE part,
    SEQUENCE parent_s_seq";

/// Each has a catalog, and what it asks about every object in that.
const DESCRIPTIONS: [(&str, &str); 5] = [
    (
        "pg_class",
        "oid::regclass, pg_get_indexdef(oid), pg_get_indexdef(oid, 1, true), pg_get_viewdef(oid),
        pg_get_viewdef(relname::text), pg_get_partkeydef(oid), pg_get_partition_constraintdef(oid),
        left(obj_description(oid), 1), col_description(oid, 2), pg_table_is_visible(oid),
        has_column_privilege('clerk', oid, 2::int2, 'select'), pg_total_relation_size(oid),
        has_any_column_privilege('clerk', oid, 'select'), row_security_active(oid),
        pg_get_serial_sequence('parent', 's'), has_column_privilege('child', 'm', 'select')",
    ),
    (
        "pg_proc",
        "oid::regprocedure, pg_get_functiondef(oid), pg_get_function_sqlbody(oid),
        pg_get_function_arguments(oid), pg_get_function_result(oid), left(obj_description(oid), 1)",
    ),
    ("pg_constraint", "pg_get_constraintdef(oid), obj_description(oid)"),
    ("pg_trigger", "pg_get_triggerdef(oid), obj_description(oid)"),
    ("pg_type", "oid::regtype, left(obj_description(oid), 1)"),
];

/// Each must find the users of an object.
const CHANGES: &str = "DROP ROLE clerk, DROP ROLE named, DROP ROLE defaulted, DROP TYPE mood,
    DROP TYPE mood CASCADE, DROP DOMAIN positive CASCADE, DROP TYPE pair CASCADE,
    DROP FUNCTION twice CASCADE, DROP FUNCTION fired, DROP TABLE parent CASCADE, DROP TABLE child,
    DROP TABLE whole, DROP SEQUENCE parent_s_seq, DROP SCHEMA public CASCADE,
    ALTER DOMAIN positive ADD CHECK (VALUE > 9), ALTER TYPE pair DROP ATTRIBUTE x,
    ALTER TYPE pair ADD ATTRIBUTE z int; TABLE parent, ALTER TABLE parent DROP n,
    ALTER TABLE parent DROP s, ALTER TABLE parent ALTER s TYPE bigint, ALTER TABLE child DROP g,
    ALTER TABLE parent ALTER n TYPE bigint, ALTER TABLE child ALTER g TYPE bigint,
    ALTER TABLE parent DROP CONSTRAINT parent_pkey CASCADE,
    TRUNCATE parent RESTART IDENTITY CASCADE; SELECT nextval('parent_s_seq')";
const LEFT: &str = "SELECT attrelid::regclass, attname FROM pg_attribute WHERE attrelid > 16383
    UNION SELECT 0, proname FROM pg_proc WHERE oid > 16383 ORDER BY 1, 2";

async fn questions(session: &mut Connection) -> Vec<String> {
    let tables = "SELECT string_agg(oid::regclass::text, ' ') FROM pg_class WHERE oid < 16384
        AND relname !~ '^(baton_|pg_stat_(activity|replication|statements)|pg_locks|pg_description)'
        AND relname !~ '^pg_stat_(gssapi|database|archiver|bgwriter)'";
    let tables = session.ask(tables).await;
    let tables = tables.strip_suffix(", SELECT 1").unwrap().split(' ');
    let mut all = Vec::from_iter(tables.map(|it| match it.starts_with("pg_stat_") {
        true => format!("SELECT relid, relname FROM {it} ORDER BY 1"),
        false => format!("SELECT ROW(t.*)::text FROM {it} t ORDER BY 1"),
    }));
    all.push(
        "SELECT objoid, objsubid, left(description, 1) FROM pg_description ORDER BY 1, 2".into(),
    );
    all.extend(DESCRIPTIONS.map(|(of, calls)| {
        format!("SELECT {calls} FROM {of} WHERE oid > 16383 ORDER BY {of}.oid")
    }));
    all
}

async fn answers(session: &mut Connection, comment_bytes: usize) -> Vec<(String, String)> {
    for definition in DEFINITIONS.split(',') {
        let comment = format!("COMMENT ON {definition} IS '{}'", "c".repeat(comment_bytes));
        assert_eq!(session.ask(&comment).await, "COMMENT");
    }
    let mut answers = Vec::new();
    for question in questions(session).await {
        let answer = session.ask(&question).await;
        assert!(!answer.contains("ERROR:"), "{question}: {answer}");
        answers.push((question, answer));
    }
    for change in CHANGES.split(',') {
        answers.push((change.into(), session.ask(&format!("BEGIN; {change}; {LEFT}")).await));
        session.run("ROLLBACK").await;
    }
    answers
}

#[test]
fn outlines_change_no_answer() {
    baton_simhost::run(1, async {
        let cluster = Cluster::with_large_journal();
        let session = &mut cluster.start_node(1).await.connect().await;
        session.run(OBJECTS).await;
        let expected = answers(session, 1).await;
        assert_eq!(times_reached("catalog: a definition is listed in outline"), 0);
        for (found, expected) in answers(session, 1 << 20).await.into_iter().zip(expected) {
            assert_eq!(found, expected);
        }
        assert!(times_reached("catalog: a definition is listed in outline") >= 11);
    });
}

#[test]
fn a_cursor_shows_a_huge_function_as_it_was_listed() {
    baton_simhost::run(1, async {
        let cluster = Cluster::with_large_journal();
        let node = cluster.start_node(1).await;
        let (mut reader, mut owner) = (node.connect().await, node.connect().await);
        let body = format!("SELECT 1 --{}", "x".repeat(1 << 20));
        for name in ["f1", "f2", "f3"] {
            owner
                .run(&format!("CREATE FUNCTION {name}() RETURNS int LANGUAGE sql AS '{body}'"))
                .await;
        }
        let bodies = "SELECT proname, left(prosrc, 8) FROM pg_proc WHERE oid > 16383";
        reader.run(&format!("BEGIN; DECLARE c CURSOR FOR {bodies}; FETCH c")).await;
        owner.run("DROP FUNCTION f2; CREATE OR REPLACE FUNCTION f3() RETURNS int RETURN 2").await;
        baton_host::sleep(std::time::Duration::from_secs(30)).await;
        assert_eq!(reader.ask("SELECT 'f3'::regproc").await, "f3, SELECT 1");
        assert_eq!(reader.ask("FETCH ALL c").await, "f2|SELECT 1, f3|SELECT 1, FETCH 2");
    });
}

#[test]
fn a_made_up_alias_avoids_the_columns_of_a_table_in_outline() {
    baton_simhost::run(1, async {
        let cluster = Cluster::with_large_journal();
        let mut session = cluster.start_node(1).await.connect().await;
        let setup = "CREATE SCHEMA other; CREATE TABLE t (a int); CREATE TABLE other.t (b int);
            CREATE VIEW v AS SELECT public.t.a, other.t.b FROM public.t, other.t;
            ALTER TABLE t RENAME TO renamed";
        session.run(setup).await;
        let alias = session.ask(r"SELECT substring(pg_get_viewdef('v'), 'table_\d+_1')").await;
        let alias = alias.strip_suffix(", SELECT 1").unwrap();
        session.run(&format!("ALTER TABLE other.t ADD {alias} int")).await;
        let expected = session.ask("SELECT pg_get_viewdef('v')").await;
        assert!(expected.contains(&format!("{}2", &alias[..alias.len() - 1])), "{expected}");
        session.run(&format!("COMMENT ON TABLE other.t IS '{}'", "c".repeat(1 << 20))).await;
        assert_eq!(session.ask("SELECT pg_get_viewdef('v')").await, expected);
        assert!(times_reached("catalog: a definition is listed in outline") > 0);
    });
}
