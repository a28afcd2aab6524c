//! Which indexes and joins the planner chooses, as EXPLAIN shows them.

use crate::harness::with_session;

const SCHEMA: &str = "
    CREATE TABLE account (
        id int PRIMARY KEY, owner int, code char(8), email varchar(50) UNIQUE, opened timestamp,
        state int
    );
    CREATE INDEX by_code ON account (code);
    CREATE INDEX by_opened ON account (opened);
    CREATE INDEX by_email ON account (lower(email));
    CREATE INDEX waiting ON account (owner) WHERE state = 0;
    CREATE TABLE ledger (id bigint PRIMARY KEY, payer int, payee int, amount int, at timestamptz);
    CREATE INDEX by_payer ON ledger (payer, at);
    CREATE INDEX by_payee ON ledger (payee);
    CREATE TABLE entry (tenant int, book int, id int, ref int, PRIMARY KEY (tenant, book, id));
    CREATE INDEX by_ref ON entry (tenant, book, ref)";

/// Each case is a statement and its operators, from the top down.
fn check(cases: &'static [(&str, &str)]) {
    with_session(async move |session| {
        session.run(SCHEMA).await;
        for (statement, expected) in cases {
            let plan = session
                .exchange([crate::harness::query(&format!("EXPLAIN (COSTS OFF) {statement}"))])
                .await;
            let operators =
                plan.iter().filter(|line| !line.contains(": ") && !line.starts_with(['<', 'E']));
            let operators = operators.map(|line| match line.split_once(" using ") {
                Some((scan, index)) if scan.ends_with("Backward") => {
                    format!("-{}", first_word(index))
                }
                Some((_, index)) => first_word(index).to_owned(),
                None => line.trim_start_matches([' ', '-', '>']).to_owned(),
            });
            assert_eq!(
                operators.collect::<Vec<_>>().join(", "),
                *expected,
                "{statement}: {plan:#?}"
            );
        }
    });
}

fn first_word(text: &str) -> &str {
    text.split(' ').next().unwrap()
}

#[test]
fn a_scan_shows_the_range_that_it_reads() {
    with_session(async |session| {
        session.run(SCHEMA).await;
        for (source, range) in [
            ("account WHERE email LIKE 'a%'", "(email >= 'a') AND (email <= 'b')"),
            (
                "account WHERE lower(email) LIKE 'ab_'",
                "(lower(email) >= 'ab') AND (lower(email) <= 'ac')",
            ),
            ("ledger WHERE payee IS NULL", "(payee IS NULL)"),
            ("ledger WHERE id IN (1, 2)", "(id = ANY ('{1,2}'))"),
            ("ledger WHERE id = 1 AND amount = 5 OR id = 2", "(id = ANY (ARRAY[1, 2]))"),
            (
                "entry WHERE 7 > id AND book = 2 AND 1 = tenant",
                "(tenant = 1) AND (book = 2) AND (id < 7)",
            ),
        ] {
            let plan = session.ask(&format!("EXPLAIN SELECT FROM {source}")).await;
            assert!(plan.contains(&format!("Index Cond: {range},")), "{source}: {plan}");
        }
    });
}

#[test]
fn conditions_find_their_indexes() {
    check(&[
        ("SELECT * FROM account WHERE id = 1::int8", "account_pkey"),
        ("SELECT * FROM account WHERE code = 'x'::varchar", "by_code"),
        ("SELECT * FROM account WHERE id BETWEEN 1 AND 9", "account_pkey"),
        ("SELECT * FROM account WHERE id = ANY ('{1,2}') AND code = 'x'", "account_pkey"),
        ("SELECT * FROM account WHERE email LIKE 'a%'", "account_email_key"),
        ("SELECT * FROM account WHERE lower(email) = 'a'", "by_email"),
        ("SELECT * FROM account WHERE opened > now()", "by_opened"),
        ("SELECT * FROM account WHERE owner = 1 AND state = 0", "waiting"),
        ("SELECT * FROM account WHERE owner = 1", "Seq Scan on account"),
        ("SELECT * FROM ledger WHERE payer = 1 OR payee = 1", "Append, by_payer, by_payee"),
        (
            "SELECT * FROM ledger WHERE (payer, amount) IN (VALUES (1, 2))",
            "by_payer, SubPlan 1, Values Scan",
        ),
    ]);
}

#[test]
fn an_index_gives_the_order_in_either_direction() {
    check(&[
        ("SELECT * FROM ledger WHERE payer = 1 ORDER BY at DESC LIMIT 10", "Limit, -by_payer"),
        ("SELECT * FROM ledger WHERE payee = 1 ORDER BY id LIMIT 10", "Limit, by_payee"),
        ("SELECT * FROM ledger WHERE payer = 1 ORDER BY id LIMIT 10", "Limit, Sort, by_payer"),
        (
            "SELECT * FROM ledger WHERE (payer, at) > (1, now()) ORDER BY payer, at LIMIT 1",
            "Limit, by_payer",
        ),
        (
            "SELECT min(id), max(id) FROM account",
            "Aggregate, Append, Limit, account_pkey, Limit, -account_pkey",
        ),
        ("SELECT id, count(*) FROM account GROUP BY id", "GroupAggregate, account_pkey"),
        (
            "SELECT payee, sum(amount) FROM ledger GROUP BY payee",
            "HashAggregate, Seq Scan on ledger",
        ),
    ]);
}

#[test]
fn joins_start_from_the_fewest_rows() {
    check(&[
        (
            "SELECT * FROM ledger, account a WHERE a.id = payer AND email = 'x'",
            "Nested Loop, account_email_key, by_payer",
        ),
        (
            "SELECT * FROM account a JOIN ledger l ON a.id = payer ORDER BY l.id DESC LIMIT 5",
            "Limit, Adaptive Join, -ledger_pkey, Seq Scan on account a, account_pkey",
        ),
        (
            "SELECT * FROM ledger LEFT JOIN account ON owner = amount",
            "Hash Left Join, Seq Scan on ledger, Seq Scan on account",
        ),
        (
            "SELECT * FROM account a LEFT JOIN (SELECT payer, sum(amount) FROM ledger GROUP BY 1) s ON payer = a.id WHERE a.id = 4",
            "Nested Loop Left Join, account_pkey, GroupAggregate, by_payer",
        ),
        (
            "SELECT * FROM account a WHERE NOT EXISTS (SELECT FROM ledger WHERE amount = a.id)",
            "Hash Anti Join, Seq Scan on account a, Seq Scan on ledger",
        ),
        (
            "SELECT * FROM account a WHERE EXISTS (SELECT FROM ledger WHERE payer = a.id AND payee = 7)",
            "Nested Loop, Unique, by_payee, account_pkey",
        ),
    ]);
}

#[test]
fn an_index_that_serves_more_conditions_beats_a_prefix_of_the_primary_key() {
    check(&[
        ("SELECT * FROM entry WHERE tenant = 1 AND book = 1 AND ref = 1", "by_ref"),
        ("SELECT * FROM entry WHERE tenant = 1 AND book = 1 AND ref > 1", "by_ref"),
        ("SELECT * FROM entry WHERE tenant = 1 AND book = 1 AND id = 1 AND ref = 1", "entry_pkey"),
    ]);
}

#[test]
fn the_shorter_of_two_indexes_ends_their_race() {
    with_session(async |session| {
        session.run("CREATE TABLE t (tenant int, id int, ref int, PRIMARY KEY (tenant, id))").await;
        session.run("INSERT INTO t SELECT 1, g, g % 1000 FROM generate_series(1, 5000) g").await;
        session.run("CREATE INDEX ON t (ref)").await;
        let query = "SELECT sum(id) FROM t WHERE tenant = 1 AND ref = 7";
        assert_eq!(session.ask(query).await, "10035, SELECT 1");
        let plan = session.ask(&format!("EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF) {query}")).await;
        assert!(plan.contains("using t_pkey on t (actual rows=88 loops=1)"), "{plan}");
    });
}

#[test]
fn a_batch_that_is_taken_once_leads_to_its_rows() {
    check(&[(
        "DELETE FROM ledger l WHERE EXISTS (SELECT FROM (SELECT id FROM ledger LIMIT 3 FOR UPDATE) b WHERE b.id = l.id)",
        "Delete on ledger, Nested Loop, Unique, Materialize, Limit, LockRows, Seq Scan on ledger, ledger_pkey",
    )]);
}

#[test]
fn an_equality_without_an_index_is_hashed() {
    check(&[
        (
            "SELECT (SELECT sum(n) FROM account a, LATERAL (SELECT a.id + o.id n FROM (SELECT id, random() FROM ledger) l WHERE l.id = a.id) s) FROM account o",
            "Seq Scan on account o, SubPlan 1, Aggregate, Adaptive Join, Materialize, Seq Scan on ledger, Seq Scan on account a, account_pkey",
        ),
        (
            "SELECT (SELECT sum((SELECT n)) FROM account a, LATERAL (SELECT a.id + o.id n FROM (SELECT id, random() FROM ledger) l WHERE l.id = a.id) s) FROM account o",
            "Seq Scan on account o, SubPlan 2, Aggregate, Nested Loop, Seq Scan on account a, Automatic Index, Materialize, Seq Scan on ledger",
        ),
        (
            "SELECT EXISTS (SELECT FROM ledger WHERE amount = a.id) FROM account a",
            "Seq Scan on account a, SubPlan 1, Automatic Index, Seq Scan on ledger",
        ),
        (
            "SELECT FROM account a WHERE state IN (SELECT id % 2 FROM ledger WHERE amount = a.id)",
            "Hash Semi Join, Seq Scan on account a, Seq Scan on ledger",
        ),
        (
            "SELECT FROM ledger a, ledger b WHERE a.amount = b.amount AND a.id > b.id",
            "Hash Join, Seq Scan on ledger a, Seq Scan on ledger b",
        ),
    ]);
}

#[test]
fn alternatives_across_a_join_narrow_its_inputs() {
    check(&[(
        "SELECT FROM account a, ledger WHERE a.id = 1 OR a.id = 2 AND amount = 4",
        "Nested Loop, Seq Scan on ledger, account_pkey",
    )]);
}

#[test]
fn writes_use_indexes_too() {
    check(&[
        (
            "UPDATE account SET state = state + 1 WHERE id = 1 AND state > 0",
            "Update on account by key, account_pkey",
        ),
        (
            "DELETE FROM ledger USING account a WHERE payee = a.id AND email = 'x'",
            "Delete on ledger, Nested Loop, account_email_key, by_payee",
        ),
        (
            "UPDATE account SET state = 1 WHERE id IN (SELECT id FROM account WHERE state = 0 ORDER BY owner LIMIT 1 FOR UPDATE SKIP LOCKED)",
            "Update on account, account_pkey, SubPlan 1, Limit, LockRows, waiting",
        ),
    ]);
}

#[test]
fn analyze_runs_the_statement_and_counts_its_rows() {
    with_session(async |session| {
        session.run("CREATE TABLE t (n int); EXPLAIN INSERT INTO t VALUES (0)").await;
        let insert = "INSERT INTO t SELECT n FROM generate_series(1, 10) n WHERE n > 7";
        let plan = session
            .ask(&format!("EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) {insert}"))
            .await;
        assert!(
            plan.contains("Function Scan on generate_series (actual rows=3 loops=1)"),
            "{plan}"
        );
        assert_eq!(session.ask("SELECT sum(n) FROM t").await, "27, SELECT 1");
    });
}

#[test]
fn analyze_shows_the_time_spent_waiting() {
    with_session(async |session| {
        let plan = session.ask("EXPLAIN ANALYZE SELECT pg_sleep(2)").await;
        let waits = plan.split_once("Waits: ").expect("a line for waits").1;
        let milliseconds = waits.split(' ').nth(1).unwrap().parse::<f64>().unwrap();
        assert!(milliseconds >= 2_000.0, "{plan}");
    });
}

/// As sqlx asks, to learn which columns an outer join may leave NULL.
#[test]
fn a_prepared_statement_is_explained_in_json_with_each_side_of_its_join() {
    with_session(async |session| {
        session.run(SCHEMA).await;
        session
            .run(
                "PREPARE p AS SELECT a.id, l.id, l.amount + 1
                    FROM ledger l LEFT JOIN account a ON a.id = l.payer WHERE l.id = $1;
                CREATE FUNCTION plan_of(statement text) RETURNS jsonb LANGUAGE plpgsql AS $$
                DECLARE plans json;
                BEGIN
                    EXECUTE 'EXPLAIN (VERBOSE, FORMAT JSON) ' || statement INTO plans;
                    RETURN plans -> 0 -> 'Plan';
                END $$",
            )
            .await;
        let parts = "SELECT p ->> 'Join Type', p -> 'Output', side ->> 'Parent Relationship',
                side ->> 'Relation Name', side -> 'Output'
            FROM plan_of('EXECUTE p(NULL)') p, LATERAL (SELECT p -> 'Plans' -> 1) s (side)";
        assert_eq!(
            session.ask(parts).await,
            r#"Left|["a.id", "l.id", "(l.amount + 1)"]|Inner|account|["a.id"], SELECT 1"#
        );
    });
}

#[test]
fn a_guard_spares_a_computed_column_that_is_long_or_has_a_subquery() {
    with_session(async |session| {
        session.run("CREATE TABLE t (n int); INSERT INTO t VALUES (0), (2)").await;
        let long = format!("coalesce(6 / n{})", ", n + 1".repeat(60));
        for share in ["(SELECT 6) / n", "(SELECT 6 / t.n FROM t u WHERE u.n = t.n)", &long] {
            let sql = format!(
                "SELECT sum(share) FILTER (WHERE n <> 0), max(CASE WHEN n <> 0 THEN share END)
                FROM (SELECT n, {share} AS share FROM t) s"
            );
            assert_eq!(session.ask(&sql).await, "3|3, SELECT 1", "{share}");
        }
    });
}
