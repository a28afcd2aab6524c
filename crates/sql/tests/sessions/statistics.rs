//! Statistics, and the plans that follow them and the values of parameters.

use std::time::Duration;

use baton_host::sleep;

use crate::harness::{Cluster, Connection, with_bug, with_session};

const LEDGER: &str = "
    CREATE TABLE entry (id int PRIMARY KEY, account int, day int, state text, amount int);
    INSERT INTO entry SELECT n, n * 7919 % 1000, n / 2000, CASE n % 500 WHEN 0 THEN 'pending' ELSE 'settled' END,
        nullif(n % 4, 0) FROM generate_series(1, 20000) n;
    CREATE INDEX by_account ON entry (account);
    CREATE INDEX by_state ON entry (state)";

/// The operators of a plan that read a table or join, from the top down.
async fn plan(session: &mut Connection, statement: &str) -> String {
    let lines = session.exchange([crate::harness::query(&format!("EXPLAIN {statement}"))]).await;
    let steps = lines.iter().filter_map(|line| match line.split_once(" using ") {
        Some((_, index)) => index.split(' ').next(),
        None if line.contains(": ") => line.starts_with("ERROR").then_some(line),
        None => ["Seq Scan", "Nested", "Adaptive", "Hash ", "Sort"]
            .into_iter()
            .find(|it| line.contains(it)),
    });
    Vec::from_iter(steps.map(str::trim)).join(", ")
}

#[test]
fn an_index_is_passed_over_only_where_it_would_be_slower() {
    with_session(async |session| {
        session.run(&format!("{LEDGER}; ANALYZE entry")).await;
        for (statement, expected) in [
            ("SELECT sum(amount) FROM entry WHERE state = 'settled'", "Seq Scan"),
            ("SELECT sum(amount) FROM entry WHERE state = 'pending'", "by_state"),
            ("SELECT sum(amount) FROM entry WHERE state = 'unheard of'", "by_state"),
            ("SELECT sum(amount) FROM entry WHERE account BETWEEN 100 AND 400", "Seq Scan"),
            ("SELECT count(*) FROM entry WHERE account BETWEEN 100 AND 400", "by_account"),
            ("SELECT sum(amount) FROM entry WHERE account BETWEEN 100 AND 103", "by_account"),
            ("SELECT * FROM entry WHERE id > 0", "entry_pkey"),
            ("SELECT * FROM entry ORDER BY account", "Sort, Seq Scan"),
            ("SELECT * FROM entry ORDER BY account LIMIT 5", "by_account"),
            ("SELECT max(account) FROM entry", "by_account"),
            ("SELECT * FROM entry a JOIN entry b USING (account)", "Hash, Seq Scan, Seq Scan"),
            (
                "SELECT * FROM entry a JOIN entry b USING (account) WHERE a.id = 1",
                "Nested, entry_pkey, by_account",
            ),
            (
                "SELECT * FROM entry a JOIN entry b USING (account) ORDER BY a.id LIMIT 5",
                "Adaptive, entry_pkey, Seq Scan, by_account",
            ),
            // Which rows this takes would change with its plan.
            (
                "DELETE FROM entry WHERE id IN (SELECT id FROM entry WHERE account > 0 LIMIT 3 FOR UPDATE)",
                "entry_pkey, by_account",
            ),
        ] {
            assert_eq!(plan(session, statement).await, expected, "{statement}");
        }
    });
}

/// The first run of a prepared statement that gets another plan or count than its values call for.
fn first_misfit(bug: Option<&str>) -> Option<String> {
    with_bug(bug, async {
        let session = &mut Cluster::new().start_node(1).await.connect().await;
        session.run(&format!("{LEDGER}; ANALYZE")).await;
        session
            .run(
                "CREATE TABLE job (id int PRIMARY KEY, st int, name text UNIQUE, due int);
                INSERT INTO job SELECT n, n % 3, 'job ' || n, n FROM generate_series(1, 20) n;
                CREATE INDEX waiting ON job (due) WHERE st = 0;
                PREPARE partial AS SELECT count(*) FROM job WHERE st = $1;
                PREPARE pattern AS SELECT count(*) FROM job WHERE name LIKE $1;
                PREPARE optional (int) AS SELECT count(*) FROM job WHERE $1 IS NULL OR id = $1;
                PREPARE fallback (int) AS SELECT count(*) FROM job WHERE id = coalesce($1, id);
                PREPARE skewed AS SELECT count(amount) FROM entry WHERE state = $1",
            )
            .await;
        for (call, expected, count) in [
            ("partial(0)", "waiting", 6),
            ("partial(1)", "Seq Scan", 7),
            ("partial(0)", "waiting", 6),
            ("pattern('job 1%')", "job_name_key", 11),
            ("pattern('job 2_')", "job_name_key", 1),
            ("pattern('%1')", "Seq Scan", 2),
            ("optional(3)", "job_pkey", 1),
            ("optional(NULL)", "Seq Scan", 20),
            ("optional(30)", "job_pkey", 0),
            ("fallback(3)", "job_pkey", 1),
            ("fallback(NULL)", "Seq Scan", 20),
            ("skewed('settled')", "Seq Scan", 15000),
            ("skewed('pending')", "by_state", 0),
        ] {
            let call = format!("EXECUTE {call}");
            let found = (plan(session, &call).await, session.ask(&call).await);
            if found != (expected.to_owned(), format!("{count}, SELECT 1")) {
                return Some(format!("{call}: {found:?}"));
            }
        }
        None
    })
}

#[test]
fn a_prepared_statement_gets_the_plan_that_its_values_call_for() {
    assert_eq!(first_misfit(None), None);
    assert!(first_misfit(Some("plan-outlives-its-assumptions")).is_some());
}

#[test]
fn a_sample_of_a_large_table_is_near_the_truth() {
    with_session(async |session| {
        let padded = LEDGER.replace("amount int", "amount int, pad text DEFAULT repeat('x', 500)");
        session.run(&format!("BEGIN; {padded}; ANALYZE entry; COMMIT")).await;
        let rows = "SELECT reltuples BETWEEN 19000 AND 21000 FROM pg_class WHERE relname = 'entry'";
        assert_eq!(session.ask(rows).await, "t, SELECT 1");
        for (column, truth) in [
            (
                "id",
                "n_distinct < -0.95 AND correlation > 0.99 AND histogram_bounds[51]::int BETWEEN 9500 AND 10500",
            ),
            ("account", "n_distinct BETWEEN 950 AND 1050 AND abs(correlation) < 0.1"),
            ("day", "n_distinct BETWEEN 10 AND 11"),
            ("state", "most_common_vals[1] = 'settled' AND most_common_freqs[1] > 0.99"),
            ("amount", "null_frac BETWEEN 0.23 AND 0.27"),
            ("pad", "most_common_vals IS NULL AND avg_width BETWEEN 500 AND 505"),
        ] {
            let found = session
                .ask(&format!("SELECT {truth}, * FROM pg_stats WHERE attname = '{column}'"))
                .await;
            assert!(found.starts_with("t|"), "{found}");
        }
    });
}

/// The common values that a session is shown, after another has analyzed its own uncommitted rows.
fn common_values(bug: Option<&str>, role: &'static str) -> String {
    with_bug(bug, async move {
        let node = Cluster::new().start_node(1).await;
        let (mut writer, mut reader) = (node.connect().await, node.connect().await);
        writer.run("CREATE ROLE clerk; CREATE TABLE t AS SELECT 'kept' AS v FROM generate_series(1, 5)").await;
        writer.run("ANALYZE").await;
        writer.run("BEGIN; INSERT INTO t SELECT 'undone' FROM t; ANALYZE t; DELETE FROM t WHERE v = 'undone'; COMMIT").await;
        reader.ask(&format!("SET ROLE {role}; SELECT most_common_vals FROM pg_stats")).await
    })
}

#[test]
fn statistics_show_neither_uncommitted_rows_nor_forbidden_ones() {
    assert_eq!(common_values(None, "baton"), "SET, {kept}, SELECT 1");
    assert_eq!(common_values(None, "clerk"), "SET, SELECT 0");
    assert!(common_values(Some("statistics-show-uncommitted-rows"), "baton").contains("undone"));
}

#[test]
fn statistics_leave_no_erased_value_in_storage() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let mut session = node.connect().await;
        session.run("CREATE TABLE t AS SELECT 'a secret' AS v FROM generate_series(1, 5)").await;
        for statement in ["ANALYZE t", "DELETE FROM t", "VACUUM FULL t"] {
            assert!(node.storage_holds("a secret").await);
            session.run(statement).await;
        }
        assert!(!node.storage_holds("a secret").await);
    });
}

#[test]
fn every_node_comes_to_have_statistics_without_being_asked() {
    const SETTLED: &str = "SELECT sum(amount) FROM entry WHERE state = 'settled'";
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let mut first = cluster.start_node(1).await.connect().await;
        let mut second = cluster.start_node(2).await.connect().await;
        first.run(LEDGER).await;
        for expected in ["by_state", "Seq Scan"] {
            assert_eq!(
                [plan(&mut first, SETTLED).await, plan(&mut second, SETTLED).await],
                [expected; 2]
            );
            second.run(SETTLED).await;
            sleep(Duration::from_secs(6)).await;
        }
        first.run("INSERT INTO entry SELECT -id, account, day, state FROM entry").await;
        sleep(Duration::from_secs(6)).await;
        let rows = "SELECT reltuples FROM pg_class WHERE relname = 'entry'";
        assert_eq!(second.ask(rows).await, "40000, SELECT 1");
    });
}

#[test]
fn explain_shows_what_the_planner_expects_and_whether_it_guesses() {
    with_session(async |session| {
        session.run(&format!("{LEDGER}; ANALYZE entry")).await;
        for (statement, rows) in [
            ("TABLE entry", "20000"),
            ("SELECT FROM entry WHERE id = 7", "1"),
            ("SELECT FROM entry WHERE state = 'pending'", "40"),
            ("SELECT FROM entry WHERE day = 3 ORDER BY amount", "2000"),
            ("SELECT FROM entry ORDER BY amount LIMIT 25", "25"),
            ("SELECT FROM entry a JOIN entry b USING (account)", "400000"),
            ("SELECT FROM entry a LEFT JOIN entry b ON b.id = a.account", "20000"),
            ("SELECT count(*) FROM entry", "1"),
            ("SELECT FROM generate_series(1, 5)", "100 guessed"),
        ] {
            let plan = session.ask(&format!("EXPLAIN {statement}")).await;
            let shown = plan.split_once(" rows=").and_then(|it| it.1.split(')').next());
            assert_eq!(shown, Some(rows), "{plan}");
        }
        let plan = session.ask("EXPLAIN (FORMAT JSON) TABLE entry").await;
        assert!(plan.contains(r#""Total Cost": 20000"#) && plan.contains(r#""Plan Rows": 20000"#));
        let union = "SELECT day FROM entry UNION ALL SELECT rank() OVER (ORDER BY id) FROM entry";
        let plan = session.ask(&format!("EXPLAIN (COSTS OFF, VERBOSE) {union} ORDER BY 1")).await;
        assert!(!plan.contains("cost=") && !plan.contains('#'), "{plan}");
    });
}

#[test]
fn a_first_page_reads_only_the_start_of_its_indexes() {
    with_session(async |session| {
        let indexed = "CREATE TABLE refund AS SELECT id, account FROM entry; CREATE INDEX by_payer ON refund (account)";
        session.run(&format!("{LEDGER}; {indexed}; ANALYZE")).await;
        let both = "(SELECT id, account FROM entry UNION ALL SELECT -id, account FROM refund) s";
        for (statement, most) in [
            ("SELECT id FROM entry ORDER BY account DESC, amount, id LIMIT 25".into(), 41),
            (
                "SELECT id FROM entry ORDER BY account, amount LIMIT 1 FOR UPDATE SKIP LOCKED"
                    .into(),
                41,
            ),
            (format!("SELECT * FROM {both} ORDER BY account LIMIT 5 OFFSET 5"), 20),
            (format!("SELECT * FROM {both} WHERE account > 7 ORDER BY account, id LIMIT 5"), 41),
        ] {
            let plan =
                session.ask(&format!("EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF) {statement}")).await;
            let counts =
                plan.split(" rows=").skip(1).map(|it| it.split(' ').next()?.parse::<u32>().ok());
            assert_eq!(counts.max(), Some(Some(most)), "{plan}");
        }
        // Nearly all rows agree in the first key.
        let skewed = "SELECT id FROM entry ORDER BY state DESC, amount LIMIT 5";
        assert_eq!(plan(session, skewed).await, "Sort, Seq Scan");
    });
}
