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
