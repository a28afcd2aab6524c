//! Statements that are too deep, too large or not supported are refused, and the session goes on.

use crate::across_nodes::with_two;
use crate::harness::with_session;

/// Statements that nest or chain `n` times, in each way that the engine recurses on.
fn deep_statements(n: usize) -> Vec<String> {
    let wrapped = |open: &str, core: &str, close: &str| {
        format!("{}{core}{}", open.repeat(n), close.repeat(n))
    };
    let numbered = |each: fn(usize) -> String| (0..n).map(each).collect::<String>();
    vec![
        format!("SELECT x{} FROM generate_series(1, 1) x", " + x".repeat(n)),
        format!("SELECT 1{}", "::int".repeat(n)),
        format!("SELECT 1{}", " EXCEPT SELECT 2".repeat(n)),
        format!("SELECT {}", wrapped("abs(", "1", ")")),
        format!("SELECT {}", wrapped("(SELECT ", "1", ")")),
        format!("SELECT {}", wrapped("(", "(random() < 2)", " BETWEEN false AND true)")),
        format!("SELECT * FROM {}", wrapped("(SELECT * FROM ", "(SELECT 1) x", " ORDER BY 1) x")),
        format!(
            "SELECT count(*) FROM (SELECT 1) x{}",
            numbered(|i| format!(" LEFT JOIN abs(1) x{i} ON true"))
        ),
        format!(
            "WITH c0 AS (SELECT 1 AS x){} SELECT * FROM c{n}",
            numbered(|i| format!(", c{} AS (SELECT DISTINCT a.x FROM c{i} a, c{i} b)", i + 1))
        ),
    ]
}

#[test]
fn nesting_works_up_to_a_limit_and_is_refused_beyond_it() {
    with_session(async |session| {
        for n in [30, 90, 190, 390, 2_900, 20_000] {
            for statement in deep_statements(n) {
                let answer = session.ask(&statement).await;
                let (works, is_refused) = (answer.ends_with("SELECT 1"), answer == "ERROR:  54001");
                assert!(works && n < 400 || is_refused && n > 30, "{n}: {statement:.60}: {answer}");
            }
        }
    });
}

#[test]
fn long_flat_lists_are_not_nesting() {
    with_session(async |session| {
        let count = |rest: String| format!("SELECT count(*) FROM {rest}");
        for (statement, rows) in [
            (count(format!("abs(1) x WHERE x = 0{}", " OR x = 1".repeat(2_000))), 1),
            (count(format!("abs(1) x WHERE x IN (0{})", ", 1".repeat(50_000))), 1),
            (count(format!("(SELECT 1{}) x", " UNION ALL SELECT 1".repeat(1_999))), 2_000),
            (count(format!("(VALUES (1){}) x", ", (1)".repeat(19_999))), 20_000),
        ] {
            assert_eq!(session.ask(&statement).await, format!("{rows}, SELECT 1"));
        }
    });
}

/// The values share their text, so the test itself needs little memory.
#[test]
fn values_that_cannot_spill_are_refused_at_the_memory_limit() {
    const ROWS: &str = "(SELECT n, repeat('x', 1000000) AS big FROM generate_series(1, 700) n) r";
    with_session(async |session| {
        for keeps in [
            format!("SELECT 'x' NOT IN (SELECT big FROM {ROWS})"),
            format!("SELECT cardinality(ARRAY(SELECT big FROM {ROWS}))"),
        ] {
            assert_eq!(session.ask(&keeps).await, "ERROR:  53200", "{keeps}");
        }
        let streams =
            format!("SELECT count(big) FROM (SELECT * FROM {ROWS} ORDER BY -n LIMIT 200) s");
        assert_eq!(session.ask(&streams).await, "200, SELECT 1");
    });
}

#[test]
fn what_is_not_supported_is_never_ignored() {
    with_session(async |session| {
        session.run("CREATE TABLE t (n int); CREATE VIEW v AS SELECT n FROM t").await;
        for statement in [
            "SELECT n FROM t GROUP BY ROLLUP (n)",
            "SELECT n FROM t TABLESAMPLE SYSTEM (1)",
            "SELECT ctid FROM t",
            "SELECT 'a' COLLATE \"en_US\"",
            "SELECT ARRAY[[1]]",
            "SELECT sum(n) OVER (ROWS CURRENT ROW EXCLUDE TIES) FROM t",
            "DELETE FROM t WHERE CURRENT OF c",
            "INSERT INTO t VALUES (1) ON CONFLICT (n int4_ops) DO NOTHING",
            "UPDATE v SET n = 1",
            "MERGE INTO t USING v ON true WHEN MATCHED THEN DELETE",
        ] {
            assert_eq!(session.ask(statement).await, "ERROR:  0A000", "{statement}");
        }
        assert_eq!(session.ask("DELETE FROM t LIMIT 1").await, "ERROR:  42601");
    });
}

#[test]
fn an_index_scan_fetches_few_huge_rows_ahead() {
    with_two(1, async |_, writer, reader| {
        writer.run("CREATE TABLE t (id int PRIMARY KEY, k int UNIQUE, body text)").await;
        for id in 0..12 {
            writer.run(&format!("INSERT INTO t VALUES ({id}, {id}, repeat('x', 9000000))")).await;
        }
        reader.run("BEGIN; DECLARE c CURSOR FOR SELECT length(body) FROM t WHERE k >= 0").await;
        let mut blocks_after = async |rows| {
            reader.run(&format!("MOVE {rows} c")).await;
            let sql =
                "SELECT blocks_received + blocks_read FROM baton_nodes WHERE id = baton_node_id()";
            reader.ask(sql).await.replace(", SELECT 1", "").parse::<u64>().unwrap()
        };
        // The first batch has four rows, and shows how large they are.
        let (before, first, second) =
            (blocks_after(0).await, blocks_after(4).await, blocks_after(1).await);
        assert!((1..first - before).contains(&(second - first)), "{before}, {first}, {second}");
    });
}
