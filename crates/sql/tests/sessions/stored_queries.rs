//! Makes a view of each query in the scripts, and then changes every name under it. The view must
//! go on giving the query's rows, and so must a second view made from the definition that it shows.

use crate::harness::{Connection, query, with_session};
use crate::scripts::{answer, steps};

/// Statements that rename each table and column, and then give each table all the old names.
const UPHEAVAL: &str = "WITH mine AS (SELECT relname, attname, attrelid, attnum FROM pg_attribute \
        JOIN pg_class c ON c.oid = attrelid WHERE relkind = 'r' AND c.oid >= 16384 AND NOT attisdropped) \
    SELECT sql FROM ( \
        SELECT 1, format('ALTER TABLE %I RENAME %I TO \"Was %s\"', relname, attname, attnum) FROM mine \
        UNION SELECT 2, format('ALTER TABLE %I ADD %I bytea', a.relname, b.attname) FROM mine a, mine b \
        UNION SELECT 3, format('ALTER TABLE %I RENAME TO \"Was %s\"', relname, attrelid) FROM mine \
    ) steps (turn, sql) ORDER BY turn, sql";

/// Its rows in order of their text, or its error.
async fn rows(session: &mut Connection, sql: &str) -> Result<Vec<String>, String> {
    let mut lines = session.exchange([query(sql)]).await;
    lines.retain(|line| !line.starts_with('<') && !line.starts_with("NOTICE"));
    match lines.pop() {
        Some(error) if error.starts_with("ERROR") => Err(error),
        _ => Ok(lines),
    }
}

async fn sorted(session: &mut Connection, sql: &str) -> Result<Vec<String>, String> {
    let mut lines = rows(session, sql).await?;
    lines.sort();
    Ok(lines)
}

/// Returns what went wrong.
async fn try_as_view(session: &mut Connection, sql: &str, width: usize) -> Result<(), String> {
    let expected = sorted(session, sql).await?;
    let agrees = async |session: &mut Connection, view: &str, when: &str| {
        let found = sorted(session, &format!("TABLE {view}")).await;
        (found.as_ref() == Ok(&expected)).then_some(()).ok_or(format!("{when}: {found:?}"))
    };
    let names: Vec<_> = (0..width).map(|at| format!("c{at}")).collect();
    rows(session, &format!("CREATE VIEW first ({}) AS {sql}", names.join(", "))).await?;
    agrees(session, "first", "at first").await?;
    // As in PostgreSQL, a table's whole row has the columns that the table has now.
    if !["ROW(t)", "SELECT t, "].iter().any(|whole_row| sql.contains(whole_row)) {
        let upheaval = rows(session, UPHEAVAL).await?.join(";");
        rows(session, &upheaval).await?;
        agrees(session, "first", "after the changes").await?;
    }
    let shown = rows(session, "SELECT pg_get_viewdef('first')").await?.concat();
    let second = rows(session, &format!("CREATE VIEW second AS {shown}")).await;
    second.map_err(|error| format!("{error} for {shown}"))?;
    agrees(session, "second", &shown).await
}

fn check(script: &'static str) {
    with_session(async move |session| {
        let (mut failures, mut tried) = (String::new(), 0);
        for step in steps(script) {
            let start = step.sql.lines().find(|line| !line.is_empty() && !line.starts_with("--"));
            let is_query = ["SELECT", "WITH", "VALUES", "TABLE", "("]
                .iter()
                .any(|word| start.is_some_and(|line| line.starts_with(word)));
            let cannot_be_view =
                ["INSERT", "UPDATE", "DELETE", "SHARE", "random", "nextval", "INTO"];
            if !is_query || cannot_be_view.iter().any(|word| step.sql.contains(word)) {
                answer(session, &step).await;
                continue;
            }
            let lines = session.exchange([query(&step.sql)]).await;
            let width = lines[0].strip_prefix("<columns ").map_or(0, |it| it.matches(':').count());
            if width == 0 || lines.iter().any(|line| line.starts_with("ERROR")) {
                continue;
            }
            session.run("BEGIN").await;
            if let Err(failure) = try_as_view(session, &step.sql, width).await {
                failures += &format!("{}{failure}\n\n", step.sql);
            }
            session.run("ROLLBACK").await;
            tried += 1;
        }
        assert!(failures.is_empty(), "{failures}");
        assert!(tried > 5, "only {tried} queries were tried");
    });
}

const TABLES: &str = "BEGIN; CREATE TABLE t (a int PRIMARY KEY, b int); CREATE TABLE u (a int, c int); \
    CREATE TABLE k (a int); INSERT INTO t VALUES (1, 2), (5, 6); INSERT INTO u VALUES (1, 3); \
    INSERT INTO k VALUES (1)";
const NEW_COLUMNS: &str = "ALTER TABLE t ADD n int DEFAULT 7; ALTER TABLE u ADD n int DEFAULT 8; \
    ALTER TABLE k ADD n int DEFAULT 9";

#[test]
fn a_shown_definition_keeps_what_only_a_table_has() {
    with_session(async |session| {
        for sql in [
            "SELECT t.tableoid FROM t NATURAL JOIN u",
            "SELECT u.tableoid, t.a FROM t NATURAL LEFT JOIN u",
            "SELECT t.tableoid FROM t WHERE EXISTS (SELECT * FROM t x, (SELECT 1) z)",
            "SELECT row_to_json(t) FROM t NATURAL JOIN u",
            "SELECT row_to_json(t) FROM t WHERE EXISTS (SELECT * FROM u, (SELECT 1) z)",
            "SELECT t.b FROM t NATURAL JOIN u GROUP BY t.a",
            "SELECT row_to_json(j) FROM (t JOIN u USING (a)) j",
            "SELECT r FROM (t JOIN u ON t.a = u.a) j (p, q, r, s)",
            "SELECT row_to_json(s) FROM (SELECT * FROM t JOIN k USING (a), (SELECT 1) z) s",
            "SELECT (t).*, u.tableoid FROM t, u",
        ] {
            session.run(&format!("{TABLES}; CREATE VIEW v AS {sql}; {NEW_COLUMNS}")).await;
            for changes in ["SELECT".to_owned(), rows(session, UPHEAVAL).await.unwrap().join(";")] {
                session.run(&changes).await;
                let shown = rows(session, "SELECT pg_get_viewdef('v')").await.unwrap().concat();
                let expected = sorted(session, "TABLE v").await.unwrap();
                assert!(!expected.is_empty(), "{sql}");
                assert_eq!(sorted(session, &shown).await, Ok(expected), "{shown}");
            }
            session.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_column_is_refused_if_a_view_could_then_not_be_shown() {
    with_session(async |session| {
        for sql in [
            "SELECT tableoid, (t).* FROM t",
            "SELECT row_to_json(t), * FROM t, (SELECT 1) z",
            "SELECT (t).* FROM t GROUP BY a",
        ] {
            session.run(&format!("{TABLES}; CREATE VIEW v AS {sql}")).await;
            session.run("ALTER TABLE u ADD n int; ALTER TABLE t RENAME TO renamed").await;
            assert_eq!(
                session.ask("ALTER TABLE renamed ADD n int").await,
                "ERROR:  0A000",
                "{sql}"
            );
            session.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_table_keeps_the_fields_that_a_view_takes_from_another_views_record() {
    with_session(async |session| {
        for (query, change, outcome) in [
            ("SELECT (r).b FROM passing", "ALTER TABLE t RENAME b TO c", "ERROR:  0A000"),
            ("SELECT (r).b FROM passing", "ALTER TABLE t ALTER b TYPE text", "ERROR:  0A000"),
            ("SELECT (r).b FROM passing", "ALTER TABLE t DROP b, ADD b int", "ERROR:  2BP01"),
            ("SELECT (r).b FROM passing", "ALTER TABLE t DROP a, ADD n int", "ALTER TABLE"),
            (
                "SELECT (r).b FROM passing",
                "CREATE OR REPLACE VIEW whole AS SELECT u AS r FROM u",
                "ERROR:  42P16",
            ),
            ("SELECT (r).* FROM passing", "ALTER TABLE t DROP b", "ERROR:  2BP01"),
            ("SELECT (r).* FROM passing", "ALTER TABLE t DROP CONSTRAINT t_pkey", "ALTER TABLE"),
            (
                "SELECT z FROM (SELECT (r).*, 0 FROM whole) s (x, y, z)",
                "ALTER TABLE t ADD n int",
                "ERROR:  0A000",
            ),
            (
                "SELECT (r).*, 0 FROM (SELECT t AS r FROM t) s",
                "ALTER TABLE t ADD n int",
                "ERROR:  0A000",
            ),
            (
                "SELECT (e).* FROM (SELECT jsonb_each(to_jsonb(r) - 'n') e FROM whole) s",
                "ALTER TABLE t ADD n int",
                "ALTER TABLE",
            ),
        ] {
            let views =
                "CREATE VIEW whole AS SELECT t AS r FROM t; CREATE VIEW passing AS TABLE whole";
            session.run(&format!("{TABLES}; {views}; CREATE VIEW v AS {query}; SAVEPOINT s")).await;
            let before = sorted(session, "TABLE v").await.unwrap();
            assert_eq!(session.ask(change).await, outcome, "{query}: {change}");
            if outcome.starts_with("ERROR") {
                session.run("ROLLBACK TO s").await;
            }
            assert_eq!(sorted(session, "TABLE v").await, Ok(before), "{query}: {change}");
            session.run("ROLLBACK").await;
        }
    });
}

/// `pg_dump` reads at repeatable read, and asks for definitions in queries that have no `regclass`.
#[test]
fn a_definition_names_its_relations_at_every_isolation_level() {
    with_session(async |session| {
        session.run("CREATE SEQUENCE s; CREATE VIEW v AS SELECT nextval('s') AS n").await;
        session.run("CREATE TABLE t (a text DEFAULT 'A' || nextval('s') CHECK (a <> currval('s')::text))").await;
        for level in ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"] {
            for sql in [
                "SELECT adbin FROM pg_attrdef",
                "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef",
                "SELECT pg_get_constraintdef(oid) FROM pg_constraint",
                "SELECT pg_get_viewdef(oid) FROM pg_class WHERE relname = 'v'",
                "SELECT definition FROM pg_views",
                "SELECT column_default FROM information_schema.columns WHERE table_name = 't'",
            ] {
                session.run(&format!("BEGIN ISOLATION LEVEL {level}")).await;
                let shown = session.ask(sql).await;
                assert!(shown.contains("('s'::regclass)"), "{level}: {sql}: {shown}");
                session.run("COMMIT").await;
            }
        }
    });
}

macro_rules! scripts {
    ($($name:ident),+) => {$(
        #[test]
        fn $name() {
            check(include_str!(concat!("../scripts/", stringify!($name), ".sql")));
        }
    )+};
}

scripts!(
    query_edges,
    query_evaluation,
    query_expressions,
    query_grouping,
    query_joins,
    query_subqueries,
    query_windows
);

/// PostgreSQL has these overloads.
#[test]
fn a_definition_that_calls_a_missing_overload_is_refused_at_once() {
    with_session(async |session| {
        session.run("CREATE TABLE t (day date, at time, data bytea)").await;
        for sql in [
            "ALTER TABLE t ADD CHECK (timestamptz(day, at) > '2000-01-01')",
            "ALTER TABLE t ALTER day SET DEFAULT timestamptz(now(), 0)",
            "CREATE INDEX ON t (length(data, 'UTF8'))",
            "CREATE VIEW v AS SELECT like_escape(data, data) FROM t",
        ] {
            assert_eq!(session.ask(sql).await, "ERROR:  0A000", "{sql}");
        }
    });
}

/// PostgreSQL refuses the constant.
#[test]
fn a_role_cannot_be_dropped_under_a_regrole_constant() {
    with_session(async |session| {
        session.run("CREATE ROLE r; CREATE VIEW v AS SELECT 'r'::regrole").await;
        assert_eq!(session.ask("DROP ROLE r").await, "ERROR:  2BP01");
        session.run("DROP VIEW v; DROP ROLE r").await;
    });
}
