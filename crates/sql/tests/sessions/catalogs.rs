//! The system tables, which are looked up by key in a list that a node keeps between statements.

use crate::across_nodes::with_two;
use crate::harness::*;

const SCHEMA: &str = "CREATE TYPE mood AS ENUM ('calm'); CREATE SCHEMA other; \
    CREATE TABLE t (id serial PRIMARY KEY, m mood DEFAULT 'calm' CHECK (m = 'calm')); \
    CREATE TABLE other.t (id int DEFAULT 1 REFERENCES t); CREATE INDEX by_id ON other.t (id); \
    CREATE VIEW v AS TABLE t; COMMENT ON INDEX other.by_id IS 'i'; COMMENT ON TYPE mood IS 'm'; \
    COMMENT ON COLUMN t.m IS 'c'; CREATE DOMAIN d AS int CHECK (VALUE > 0); \
    CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'; \
    CREATE CONSTRAINT TRIGGER g AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()";

/// Each table with each of its key columns.
fn keys() -> Vec<(String, &'static str)> {
    let paragraphs = include_str!("../../src/system/tables.txt").split("\n\n");
    let mut keys = Vec::new();
    for paragraph in paragraphs.filter(|paragraph| !paragraph.starts_with('#')) {
        let words: Vec<_> = paragraph.split_whitespace().collect();
        let columns = words.iter().filter_map(|word| word.strip_prefix('*')?.split(':').next());
        keys.extend(columns.map(|column| (words[..2].join("."), column)));
    }
    keys
}

#[test]
fn a_look_up_by_key_finds_what_a_scan_does() {
    with_session(async |session| {
        session.run(&format!("{SCHEMA}; CREATE TABLE sampled AS SELECT 1 AS n; ANALYZE")).await;
        assert!(keys().len() > 20);
        for (table, key) in keys() {
            let all = format!("SELECT DISTINCT {key} FROM {table}");
            let mut values = session.exchange([query(&all)]).await;
            values.retain(|line| !line.starts_with('<') && !line.starts_with("SELECT "));
            assert!(!values.is_empty(), "{table} is empty");
            for value in values {
                let scan = format!("SELECT * FROM {table} WHERE {key}::text || '' = '{value}'");
                let look_up = format!("SELECT * FROM {table} WHERE {key} = '{value}'");
                assert_eq!(session.ask(&look_up).await, session.ask(&scan).await, "{look_up}");
            }
        }
        let as_psql = "SELECT count(*) FROM pg_class WHERE relname ~ ";
        assert_eq!(session.ask(&format!("{as_psql}'^(t)$'")).await, "2, SELECT 1");
        assert_eq!(session.ask(&format!("{as_psql}'^(t|v)$'")).await, "3, SELECT 1");
    });
}

#[test]
fn the_list_follows_commits_in_any_order_and_keeps_to_a_snapshot() {
    with_two(1, async |nodes, a, b| {
        let names = "SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_tables \
            WHERE schemaname = 'public'";
        let (mut reader, mut old) = (nodes[2].connect().await, nodes[2].connect().await);
        a.run("CREATE TABLE x ()").await;
        old.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        a.run("BEGIN; CREATE TABLE first ()").await;
        b.run("BEGIN; SAVEPOINT s; CREATE TABLE undone (); ROLLBACK TO s; CREATE TABLE second ()")
            .await;
        assert_eq!(a.ask(names).await, "first x, SELECT 1");
        assert_eq!(nodes[0].connect().await.ask(names).await, "x, SELECT 1");
        assert_eq!(reader.ask(names).await, "x, SELECT 1");
        b.run("COMMIT").await;
        assert_eq!(reader.ask(names).await, "second x, SELECT 1");
        a.run("COMMIT").await;
        assert_eq!(reader.ask(names).await, "first second x, SELECT 1");
        assert_eq!(old.ask(names).await, "x, SELECT 1");
        a.run("DROP TABLE x").await;
        assert_eq!(reader.ask(names).await, "first second, SELECT 1");
    });
}

#[test]
fn an_identitys_sequence_is_not_put_in_another_schema_than_it_names() {
    with_session(async |session| {
        let create = "CREATE TABLE t (a int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME other.s))";
        session.run("CREATE SCHEMA other").await;
        assert_eq!(session.ask(create).await, "ERROR:  55000");
        assert_eq!(session.ask(&create.replace("other", "public")).await, "CREATE TABLE");
    });
}

/// All their rows together are more than one step of a statement may keep.
#[test]
fn half_a_million_columns_can_be_listed() {
    with_session(async |session| {
        let columns = Vec::from_iter((0..1600).map(|at| format!("c{at} int"))).join(", ");
        session.run(&format!("CREATE TABLE t0 ({columns})")).await;
        for table in 1..320 {
            session.run(&format!("CREATE TABLE t{table} (LIKE t0)")).await;
        }
        let all = "SELECT count(*), count(DISTINCT table_name) FROM information_schema.columns
            WHERE table_schema = 'public'";
        assert_eq!(session.ask(all).await, "512000|320, SELECT 1");
        let each = "SELECT sum((SELECT count(*) FROM information_schema.columns
            WHERE table_name = t.tablename)) FROM pg_tables t WHERE schemaname = 'public'";
        assert_eq!(session.ask(each).await, "512000, SELECT 1");
    });
}

/// Stored values can name them. The counts and digests are what release 0.7.0 answers.
#[test]
fn built_in_functions_operators_and_casts_keep_their_oids() {
    with_session(async |session| {
        for (identity, released, answer) in [
            (
                "concat(oid, proname, proargtypes)",
                "pg_proc WHERE oid <= 9122",
                "1123|08350f96c0e6aaaec9a0ab17017d1475",
            ),
            (
                "concat(oid, ' ', oprleft, oprname, oprright)",
                "pg_operator WHERE oid <= 12435",
                "436|ece024dda3b44a98210ea2330a88237e",
            ),
            (
                "concat_ws(' ', oid, castsource, casttarget)",
                "pg_cast WHERE oid <= 14127",
                "128|122d98a68f1d7969a419e0cf88c7452b",
            ),
        ] {
            let digest = format!("md5(string_agg({identity}, ' ' ORDER BY oid))");
            let question = format!("SELECT count(*), {digest} FROM {released}");
            assert_eq!(session.ask(&question).await, format!("{answer}, SELECT 1"), "{released}");
        }
    });
}
