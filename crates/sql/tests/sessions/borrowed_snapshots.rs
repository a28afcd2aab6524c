//! Which snapshot a routine's queries read at, and that their plans and catalogs agree with it.

use std::cell::Cell;
use std::time::Duration;

use baton_host::sleep;
use baton_simhost::random::below;
use futures::future::{join, join_all};

use crate::harness::*;

const LEDGER: &str = "
    CREATE TABLE ledger (month int, amount int) PARTITION BY LIST (month);
    CREATE TABLE january PARTITION OF ledger FOR VALUES IN (1);
    CREATE TABLE february PARTITION OF ledger FOR VALUES IN (2);
    INSERT INTO ledger VALUES (1, 100), (2, 5);
    CREATE TABLE gate AS SELECT 1 AS one;
    CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT sum(amount) FROM ledger); END'";
const DETACH: &str = "ALTER TABLE ledger DETACH PARTITION january CONCURRENTLY";
const ATTACH: &str =
    "BEGIN; LOCK ledger; ALTER TABLE ledger ATTACH PARTITION january FOR VALUES IN (1); COMMIT";
const LEVELS: [&str; 3] = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];

/// The first session is on one node, and the others on a second.
fn with_three(test: impl AsyncFnOnce(&mut [Connection; 3]) + 'static) {
    with_bug(None, async {
        let cluster = Cluster::new();
        let (near, far) = (cluster.start_node(1).await, cluster.start_node(2).await);
        test(&mut [near.connect().await, far.connect().await, far.connect().await]).await;
    });
}

#[test]
fn a_stable_function_keeps_the_partition_that_its_caller_has() {
    with_three(async |[report, admin, _]| {
        admin.run(LEDGER).await;
        for level in LEVELS {
            report.run(&format!("BEGIN ISOLATION LEVEL {level}")).await;
            report.run("DECLARE sums CURSOR FOR SELECT total() FROM generate_series(1, 3)").await;
            assert_eq!(report.ask("FETCH sums").await, "105, FETCH 1");
            admin.start_waiting(DETACH).await;
            assert_eq!(report.ask("FETCH sums").await, "105, FETCH 1", "{level}");
            let newest = if level == LEVELS[0] { "5, SELECT 1" } else { "105, SELECT 1" };
            assert_eq!(report.ask("SELECT total()").await, newest, "{level}");
            assert_eq!(report.ask("FETCH sums; COMMIT").await, "105, FETCH 1, COMMIT", "{level}");
            assert_eq!(admin.answer().await, "ALTER TABLE");
            admin.run(ATTACH).await;
        }
    });
}

#[test]
fn one_statement_may_call_a_stable_function_at_two_snapshots() {
    with_three(async |[report, admin, _]| {
        admin.run(LEDGER).await;
        report
            .run(
                "CREATE FUNCTION by_turns(sums refcursor) RETURNS SETOF bigint LANGUAGE plpgsql AS '
                DECLARE old bigint; BEGIN FOR n IN 1..2 LOOP
                    RETURN NEXT total(); FETCH sums INTO old; RETURN NEXT old;
                END LOOP; END'",
            )
            .await;
        report.run("BEGIN; DECLARE sums CURSOR FOR SELECT total() FROM ledger").await;
        admin.start_waiting(DETACH).await;
        assert_eq!(report.ask("SELECT by_turns('sums')").await, "5, 105, 5, 105, SELECT 4");
    });
}

#[test]
fn a_statement_that_was_planned_before_a_detach_reads_as_its_snapshot_says() {
    with_three(async |[report, admin, gate]| {
        admin.run(LEDGER).await;
        gate.run("BEGIN; LOCK gate").await;
        report.start_waiting("SELECT sum(amount), total() FROM ledger, gate").await;
        admin.start_waiting(DETACH).await;
        gate.run("COMMIT").await;
        assert_eq!(report.answer().await, "5|5, SELECT 1");
    });
}

#[test]
fn every_kind_of_first_query_takes_the_snapshot_before_it_waits() {
    with_three(async |[report, admin, gate]| {
        admin.run(LEDGER).await;
        let sum = "SELECT sum(amount) FROM ledger, gate";
        report.run(&format!("PREPARE summed AS {sum}")).await;
        for first in [
            "EXECUTE summed".to_owned(),
            format!("DECLARE sums CURSOR FOR {sum}; FETCH sums"),
            format!("CREATE TABLE kept AS {sum}; TABLE kept"),
            format!("COPY ({sum}) TO STDOUT"),
        ] {
            gate.run("BEGIN; LOCK gate").await;
            report.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
            report.start_waiting(&first).await;
            admin.start_waiting(DETACH).await;
            gate.run("COMMIT").await;
            let answer = report.answer().await;
            assert!(answer.contains("105"), "{first}: {answer}");
            assert_eq!(report.ask(sum).await, "105, SELECT 1", "{first}");
            report.run("ROLLBACK").await;
            assert_eq!(admin.answer().await, "ALTER TABLE");
            admin.run(ATTACH).await;
        }
    });
}

#[test]
fn a_snapshot_that_is_taken_as_a_detach_commits_has_one_sum() {
    let flickers = async |rounds: u32| {
        let cluster = Cluster::new();
        let node = cluster.start_node(1).await;
        let (mut admin, is_done) = (node.connect().await, Cell::new(false));
        admin.run(LEDGER).await;
        let (sum, flickers) = ("SELECT sum(amount) FROM ledger", Cell::new(0));
        let report = async |level: &str| {
            let mut session = node.connect().await;
            while !is_done.get() {
                sleep(Duration::from_micros(below(3000) as u64)).await;
                session.run(&format!("BEGIN ISOLATION LEVEL {level}")).await;
                let first = session.ask(sum).await;
                for _ in (0..3).filter(|_| level != LEVELS[0]) {
                    sleep(Duration::from_micros(below(3000) as u64)).await;
                    let differs = session.ask(sum).await != first;
                    flickers.update(|count| count + u32::from(differs));
                }
                session.run("ROLLBACK").await;
            }
        };
        let detaches = async {
            for _ in (0..rounds).take_while(|_| flickers.get() == 0) {
                admin.run(DETACH).await;
                admin.run(ATTACH).await;
            }
            is_done.set(true);
        };
        join(detaches, join_all((0..12).map(|at| report(LEVELS[at % 2])))).await;
        flickers.get()
    };
    assert_eq!(with_bug(None, flickers(100)), 0);
    assert_ne!(with_bug(Some("detach-is-dated-late"), flickers(1000)), 0);
}

#[test]
fn a_stable_function_does_without_rules_and_indexes_that_are_newer_than_its_caller() {
    with_three(async |[report, admin, _]| {
        admin
            .run(
                "CREATE TABLE job (id int PRIMARY KEY, due int, kind int); CREATE INDEX ON job (due);
                INSERT INTO job VALUES (1, NULL, 7), (2, 5, 7), (3, 6, 8);
                CREATE FUNCTION next_job() RETURNS int STABLE LANGUAGE sql
                    AS 'SELECT id FROM job ORDER BY due NULLS FIRST LIMIT 1';
                CREATE FUNCTION sevens() RETURNS bigint STABLE LANGUAGE plpgsql
                    AS 'DECLARE n bigint; BEGIN
                    EXECUTE ''SELECT count(*) FROM job WHERE kind = 7'' INTO n; RETURN n; END'",
            )
            .await;
        report.run("BEGIN; DECLARE jobs CURSOR FOR SELECT next_job(), sevens()").await;
        admin.run("UPDATE job SET due = 9, kind = 8 WHERE id = 1").await;
        admin.run("ALTER TABLE job ALTER due SET NOT NULL; CREATE INDEX ON job (kind)").await;
        assert_eq!(report.ask("FETCH jobs").await, "1|2, FETCH 1");
    });
}

const TRANSFERS: &str = "
    CREATE TABLE period (id int PRIMARY KEY, is_closed bool, total int);
    CREATE TABLE transfer (id int PRIMARY KEY);
    CREATE TABLE entry (transfer int REFERENCES transfer ON DELETE CASCADE, amount int);
    INSERT INTO period VALUES (1, false, NULL);
    INSERT INTO transfer VALUES (1), (2); INSERT INTO entry VALUES (1, 100), (2, 5)";

/// A trigger that refuses to let an entry go if the query finds a row.
fn guard(timing: &str, volatility: &str, query: &str) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION guard() RETURNS trigger {volatility} LANGUAGE plpgsql AS
            'BEGIN PERFORM {query}; IF FOUND THEN RAISE check_violation; END IF; RETURN old; END';
        CREATE OR REPLACE TRIGGER guard {timing} DELETE ON entry
            FOR EACH ROW EXECUTE FUNCTION guard()"
    )
}

#[test]
fn a_routine_that_reads_by_key_does_not_see_its_callers_write() {
    with_session(async |session| {
        session.run(TRANSFERS).await;
        for volatility in ["STABLE", "IMMUTABLE"] {
            session.run(&guard("AFTER", volatility, "FROM transfer WHERE id = old.transfer")).await;
            assert_eq!(session.ask("DELETE FROM transfer WHERE id = 1").await, "ERROR:  23514");
        }
    });
}

#[test]
fn what_a_stable_trigger_reads_under_a_cascade_is_certified() {
    with_three(async |[deleter, closer, _]| {
        closer.run(TRANSFERS).await;
        closer.run(&guard("BEFORE", "STABLE", "FROM period WHERE is_closed")).await;
        deleter.run("BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM transfer WHERE id = 1").await;
        closer
            .run(
                "BEGIN ISOLATION LEVEL SERIALIZABLE;
                UPDATE period SET is_closed = true, total = (SELECT sum(amount) FROM entry); COMMIT",
            )
            .await;
        assert_eq!(deleter.ask("COMMIT").await, "ERROR:  40001");
    });
}

#[test]
fn a_stable_trigger_under_a_cascade_has_its_transactions_snapshot() {
    with_three(async |[deleter, closer, _]| {
        closer.run(TRANSFERS).await;
        closer.run(&guard("BEFORE", "STABLE", "FROM period WHERE is_closed")).await;
        deleter.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE period").await;
        closer.run("UPDATE period SET is_closed = true").await;
        assert_eq!(deleter.ask("DELETE FROM transfer WHERE id = 1").await, "DELETE 1");
    });
}

#[test]
fn the_arguments_of_execute_share_a_point_of_view() {
    with_session(async |session| {
        session
            .run(
                "CREATE TABLE account AS SELECT 100 AS balance;
                CREATE FUNCTION debit() RETURNS int LANGUAGE sql
                    AS 'UPDATE account SET balance = balance - 10 RETURNING balance';
                CREATE FUNCTION opening() RETURNS int STABLE LANGUAGE sql AS 'TABLE account';
                PREPARE receipt (int, int) AS SELECT $1, $2",
            )
            .await;
        assert_eq!(session.ask("EXECUTE receipt(debit(), opening())").await, "90|100, SELECT 1");
    });
}

#[test]
fn tableoid_names_the_partition_in_which_the_row_was_found() {
    with_three(async |[reader, admin, _]| {
        admin
            .run(
                "CREATE TABLE ledger (month int PRIMARY KEY, amount int) PARTITION BY LIST (month);
                CREATE TABLE rest PARTITION OF ledger DEFAULT;
                CREATE TABLE january (LIKE ledger INCLUDING ALL);
                INSERT INTO ledger VALUES (1, 10), (2, 20)",
            )
            .await;
        reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        admin
            .run(
                "DELETE FROM rest WHERE month = 1; INSERT INTO january VALUES (1, 10);
                ALTER TABLE ledger ATTACH PARTITION january FOR VALUES IN (1)",
            )
            .await;
        for (sql, answer) in [
            ("SELECT tableoid::regclass, sum(amount) FROM ledger GROUP BY 1", "rest|30, SELECT 1"),
            ("SELECT tableoid::regclass FROM ledger GROUP BY month", "rest, rest, SELECT 2"),
            (
                "SELECT l.tableoid::regclass FROM generate_series(0, 10, 10) n
                LEFT JOIN ledger l ON amount = n ORDER BY n",
                "NULL, rest, SELECT 2",
            ),
            ("DELETE FROM ledger WHERE tableoid = 'january'::regclass", "DELETE 0"),
        ] {
            assert_eq!(reader.ask(sql).await, answer, "{sql}");
        }
    });
}

#[test]
fn each_query_of_a_volatile_routine_sees_the_latest_catalog() {
    with_three(async |[worker, admin, _]| {
        for (exists, change) in [
            ("EXISTS (SELECT FROM pg_class WHERE relname = 'a')", "CREATE TABLE a ()"),
            (
                "EXISTS (SELECT FROM information_schema.columns WHERE table_name = 'a')",
                "ALTER TABLE a ADD x int",
            ),
            ("EXISTS (SELECT FROM pg_roles WHERE rolname = 'r')", "CREATE ROLE r"),
            ("EXISTS (SELECT FROM pg_namespace WHERE nspname = 's')", "CREATE SCHEMA s"),
            ("to_regclass('b') IS NOT NULL", "CREATE TABLE b ()"),
            ("to_regrole('q') IS NOT NULL", "CREATE ROLE q"),
            ("has_table_privilege('r', 'a', 'SELECT')", "GRANT SELECT ON a TO r"),
            ("obj_description(a, 'pg_class') IS NOT NULL", "COMMENT ON TABLE a IS 'new'"),
            ("a::regclass::text = 'c'", "ALTER TABLE a RENAME TO c"),
        ] {
            let define = format!(
                "CREATE OR REPLACE FUNCTION twice(a oid) RETURNS SETOF bool LANGUAGE plpgsql AS $$
                BEGIN FOR n IN 1..2 LOOP
                    RETURN NEXT {exists}; PERFORM pg_advisory_xact_lock(1);
                END LOOP; END $$"
            );
            worker.run(&define).await;
            admin.run("BEGIN; SELECT pg_advisory_xact_lock(1)").await;
            worker.start_waiting("SELECT twice(to_regclass('a'))").await;
            admin.run(&format!("{change}; COMMIT")).await;
            assert_eq!(worker.answer().await, "f, t, SELECT 2", "{exists}");
        }
    });
}

#[test]
fn a_query_keeps_its_catalog_while_a_routine_sees_a_later_one() {
    with_three(async |[worker, admin, _]| {
        let count = "SELECT count(*) FROM pg_class WHERE relname = 'late'";
        let define = format!(
            "CREATE FUNCTION old_count() RETURNS bigint STABLE LANGUAGE sql AS $${count}$$;
            CREATE FUNCTION new_count() RETURNS bigint LANGUAGE sql
                AS $$SELECT pg_advisory_xact_lock(1); {count}$$"
        );
        worker.run(&define).await;
        admin.run("BEGIN; SELECT pg_advisory_xact_lock(1)").await;
        let tables = "SELECT count(*) FROM pg_tables WHERE tablename = 'late'";
        let all = format!("SELECT ({count}), new_count(), old_count(), ({tables})");
        worker.start_waiting(&all).await;
        admin.run("CREATE TABLE late (); COMMIT").await;
        assert_eq!(worker.answer().await, "0|1|0|0, SELECT 1");
    });
}

#[test]
fn a_call_keeps_no_old_versions_of_what_its_procedure_updates() {
    with_bug(None, async {
        let cluster = Cluster::with_large_journal();
        let mut session = cluster.start_node(1).await.connect().await;
        session
            .run(
                "CREATE TABLE import (id int PRIMARY KEY, amount int, memo text);
                CREATE PROCEDURE revise() LANGUAGE sql AS
                    'UPDATE import SET amount = amount + 1; UPDATE import SET amount = amount * 2'",
            )
            .await;
        let rows = "SELECT n, 0, repeat('x', 900) FROM generate_series(1, 75000) n";
        session.run(&format!("BEGIN; INSERT INTO import {rows}")).await;
        assert_eq!(session.ask("CALL revise()").await, "CALL");
    });
}

#[test]
fn a_select_shares_the_point_of_view_of_its_arguments_and_an_update_does_not() {
    with_session(async |session| {
        session
            .run(
                "CREATE TABLE account (id int PRIMARY KEY, balance int);
                INSERT INTO account VALUES (1, 100);
                CREATE FUNCTION debit() RETURNS int LANGUAGE sql
                    AS 'UPDATE account SET balance = balance - 10 RETURNING balance';
                PREPARE scan (int) AS SELECT $1, balance FROM account;
                PREPARE by_key (int) AS SELECT $1, balance FROM account WHERE id = 1;
                PREPARE change (int) AS UPDATE account SET balance = balance + 1 RETURNING $1, balance",
            )
            .await;
        assert_eq!(session.ask("EXECUTE scan(debit())").await, "90|100, SELECT 1");
        assert_eq!(session.ask("EXECUTE by_key(debit())").await, "80|90, SELECT 1");
        assert_eq!(session.ask("EXECUTE change(debit())").await, "70|71, UPDATE 1");
        session
            .run(
                "CREATE FUNCTION balances() RETURNS refcursor STABLE LANGUAGE plpgsql
                    AS 'DECLARE c refcursor; BEGIN OPEN c FOR SELECT balance FROM account; RETURN c; END';
                CREATE FUNCTION next_of(c refcursor) RETURNS int LANGUAGE plpgsql
                    AS 'DECLARE n int; BEGIN FETCH c INTO n; RETURN n; END';
                PREPARE through (refcursor) AS SELECT debit(), next_of($1)",
            )
            .await;
        assert_eq!(session.ask("EXECUTE through(balances())").await, "61|71, SELECT 1");
    });
}

#[test]
fn a_cursor_shows_the_catalog_as_it_was_at_its_opening() {
    with_three(async |[reader, admin, _]| {
        admin.run("CREATE TABLE x_old ()").await;
        let names = "SELECT tablename FROM pg_tables WHERE tablename LIKE 'x%'";
        admin.run(&format!("CREATE VIEW names AS {names}")).await;
        reader.run(&format!("BEGIN; DECLARE names CURSOR FOR {names}")).await;
        reader.run("DECLARE viewed CURSOR FOR TABLE names").await;
        admin.run("DROP TABLE x_old; CREATE TABLE x_new ()").await;
        reader.run("CREATE TABLE x_own ()").await;
        assert_eq!(reader.ask("FETCH ALL names").await, "x_old, FETCH 1");
        assert_eq!(reader.ask("FETCH ALL viewed").await, "x_old, FETCH 1");
    });
}

#[test]
fn a_policy_takes_tableoid_from_the_partition_in_which_the_row_was_found() {
    with_three(async |[reader, admin, _]| {
        admin
            .run(
                "CREATE TABLE ledger (month int PRIMARY KEY, amount int) PARTITION BY LIST (month);
                CREATE TABLE rest PARTITION OF ledger DEFAULT;
                CREATE TABLE january (LIKE ledger INCLUDING ALL);
                INSERT INTO ledger VALUES (1, 10), (2, 20);
                CREATE ROLE clerk; GRANT ALL ON ledger TO clerk;
                ALTER TABLE ledger ENABLE ROW LEVEL SECURITY;
                CREATE POLICY open ON ledger USING (tableoid = 'rest'::regclass)",
            )
            .await;
        reader.run("SET ROLE clerk").await;
        reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        admin
            .run(
                "DELETE FROM rest WHERE month = 1;
                ALTER TABLE ledger ATTACH PARTITION january FOR VALUES IN (1)",
            )
            .await;
        for (sql, answer) in [
            ("SELECT sum(amount) FROM ledger", "30, SELECT 1"),
            ("SELECT count(*) FROM ledger a JOIN ledger b USING (amount)", "2, SELECT 1"),
            ("UPDATE ledger SET amount = 21 WHERE amount = 20", "UPDATE 1"),
            ("DELETE FROM ledger", "ERROR:  40001"),
        ] {
            assert_eq!(reader.ask(sql).await, answer, "{sql}");
        }
    });
}

#[test]
fn an_execute_that_locks_rows_does_not_see_what_its_arguments_wrote() {
    with_three(async |[session, ..]| {
        session
            .run(
                "CREATE TABLE entry (id int PRIMARY KEY, amount int);
                INSERT INTO entry VALUES (1, 10), (2, 20);
                CREATE FUNCTION put(int) RETURNS int LANGUAGE sql AS
                'INSERT INTO entry VALUES ($1, 0) ON CONFLICT (id) DO UPDATE SET amount = 0 RETURNING id';
                PREPARE up_to AS SELECT id FROM entry WHERE id <= $1 FOR UPDATE;
                PREPARE one AS SELECT id FROM entry WHERE id = $1 FOR UPDATE",
            )
            .await;
        for (sql, answer) in [
            ("EXECUTE up_to(put(3))", "1, 2, SELECT 2"),
            ("EXECUTE one(put(4))", "SELECT 0"),
            ("EXECUTE up_to(put(2))", "1, SELECT 1"),
            ("EXECUTE one(put(5) - 1)", "4, SELECT 1"),
        ] {
            assert_eq!(session.ask(sql).await, answer, "{sql}");
        }
    });
}
