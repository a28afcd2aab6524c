//! PostgreSQL joins a row to an `IN` or an `EXISTS`, and a re-check keeps the row that it matched.
//! The expected answers are PostgreSQL 15's.

use super::check;

/// Moves the first row from one row of `u` to another, which it then takes away.
const MOVE: &str = "UPDATE t SET v = 11 WHERE id = 1; DELETE FROM u WHERE v = 11";

#[test]
fn a_row_is_not_matched_with_another_row_of_the_old_snapshot() {
    for statement in [
        "DELETE FROM t WHERE v IN (SELECT v FROM u) RETURNING id",
        "DELETE FROM t WHERE (v, 0) IN (SELECT v, 0 FROM u GROUP BY v) RETURNING id",
        "DELETE FROM t WHERE v::text LIKE ANY (SELECT v::text FROM u) RETURNING id",
        "DELETE FROM t WHERE EXISTS (SELECT FROM u WHERE u.v = t.v) RETURNING id",
        "DELETE FROM t WHERE EXISTS (SELECT FROM u WHERE u.v = t.v LIMIT 1) RETURNING id",
        "DELETE FROM t WHERE EXISTS (SELECT FROM u WHERE u.v = t.v LIMIT ALL) RETURNING id",
        "DELETE FROM t WHERE EXISTS (SELECT FROM u WHERE u.v = t.v LIMIT NULL) RETURNING id",
        "DELETE FROM t WHERE EXISTS (SELECT FROM u WHERE u.v = t.v GROUP BY u.v) RETURNING id",
        "WITH w AS MATERIALIZED (TABLE u) DELETE FROM t WHERE EXISTS (SELECT FROM w WHERE w.v = t.v)
         RETURNING id",
        "DELETE FROM t WHERE EXISTS (SELECT FROM u WHERE u.v BETWEEN t.v AND t.v + 0) RETURNING id",
        "DELETE FROM t WHERE id IN (SELECT id FROM t WHERE v IN (SELECT v FROM u) FOR UPDATE)
         RETURNING id",
    ] {
        check(MOVE, statement, "2, DELETE 1");
    }
    let join = "SELECT id FROM t JOIN child ON v IN (SELECT v FROM u) FOR UPDATE OF t";
    check(MOVE, join, "2, SELECT 1");
}

#[test]
fn a_row_that_had_no_match_gets_none_from_the_old_snapshot() {
    let unmatched = "NOT EXISTS (SELECT FROM u WHERE u.v = t.v AND name = 'eleven')";
    check(MOVE, format!("DELETE FROM t WHERE {unmatched}").leak(), "DELETE 2");
}

#[test]
fn a_row_that_still_matches_the_same_row_is_kept() {
    for condition in [
        "id IN (SELECT v - 9 FROM u)",
        "v < ANY (SELECT v FROM u WHERE v = 20)",
        "EXISTS (SELECT FROM u WHERE u.v > t.v AND name = 'twenty')",
        "EXISTS (SELECT FROM u WHERE u.v = t.id * 10 AND t.v < 12)",
    ] {
        let statement = format!("UPDATE t SET v = v + 1 WHERE id < 2 AND {condition} RETURNING v");
        check(MOVE, statement.leak(), "12, UPDATE 1");
    }
}

#[test]
fn a_subquery_that_is_no_join_runs_again() {
    for (condition, expected) in [
        ("v IN (SELECT v FROM u) OR id = 7", "DELETE 2"),
        ("v IN (SELECT v FROM u WHERE u.v > t.id)", "DELETE 2"),
        ("EXISTS (SELECT FROM u WHERE u.v = t.v OFFSET 0)", "DELETE 2"),
        ("v = ANY (ARRAY(SELECT v FROM u))", "DELETE 2"),
        ("v::text LIKE ANY (ARRAY(SELECT v::text FROM u))", "DELETE 2"),
        ("false OR v IN (SELECT v FROM u)", "DELETE 2"),
        ("NOT (v NOT IN (SELECT v FROM u))", "DELETE 2"),
        ("1 = 0 OR EXISTS (SELECT FROM u WHERE u.v = t.v)", "DELETE 2"),
        ("1 = 0 OR NOT EXISTS (SELECT FROM u WHERE u.v = t.v AND name = 'eleven')", "DELETE 1"),
        ("NOT EXISTS (SELECT FROM (SELECT FROM u WHERE u.v = t.v AND v = 11) s)", "DELETE 1"),
        ("NOT EXISTS (WITH w AS (TABLE u) SELECT FROM w WHERE w.v = t.v AND v = 11)", "DELETE 1"),
        ("NOT EXISTS (SELECT WHERE t.v = 11)", "DELETE 1"),
        ("NOT EXISTS (SELECT FROM u WHERE v = 11 GROUP BY v HAVING u.v = t.v)", "DELETE 1"),
        ("EXISTS (SELECT count(*) FROM u WHERE u.v = t.v GROUP BY u.v)", "DELETE 2"),
        ("v IN (SELECT 10 UNION ALL SELECT 11 UNION ALL SELECT 20)", "DELETE 2"),
        ("EXISTS (SELECT FROM u, (SELECT t.v) z WHERE u.v = t.v)", "DELETE 2"),
        ("v NOT IN (SELECT v FROM u WHERE name = 'eleven')", "DELETE 1"),
    ] {
        check(MOVE, format!("DELETE FROM t WHERE {condition}").leak(), expected);
    }
}

#[test]
fn a_match_on_the_value_of_a_correlated_subquery_is_kept() {
    for (condition, expected) in [
        ("(SELECT t.v) IN (SELECT v FROM u)", "2, DELETE 1"),
        ("(SELECT t.v::text) LIKE ANY (SELECT v::text FROM u)", "2, DELETE 1"),
        ("(SELECT max(v) FROM u WHERE u.v <= t.v) IN (SELECT v FROM u)", "2, DELETE 1"),
        ("EXISTS (SELECT FROM u WHERE u.v = (SELECT t.v))", "2, DELETE 1"),
        ("EXISTS (SELECT FROM u WHERE (SELECT u.v - t.v) = 0)", "2, DELETE 1"),
        (
            "EXISTS (SELECT FROM u WHERE u.v IN (SELECT w.v FROM u w WHERE w.v = t.v))",
            "2, DELETE 1",
        ),
        ("(SELECT t.v / 10 * 10) IN (SELECT v FROM u) AND (SELECT t.v) <> 11", "2, DELETE 1"),
        ("(SELECT t.v / 10 * 10) IN (SELECT v FROM u)", "1, 2, DELETE 2"),
        ("EXISTS (SELECT FROM u WHERE u.v > (SELECT t.v) AND name = 'twenty')", "1, DELETE 1"),
    ] {
        check(MOVE, format!("DELETE FROM t WHERE {condition} RETURNING id").leak(), expected);
    }
    let update = "UPDATE t SET v = v + 1 WHERE (SELECT t.v / 10 * 10) IN (SELECT v FROM u)
                  RETURNING v, (SELECT t.v)";
    check(MOVE, update, "12|12, 21|21, UPDATE 2");
}

#[test]
fn a_match_within_a_match_is_kept() {
    for inner in ["EXISTS (SELECT FROM u WHERE u.v = t.v)", "t.v IN (SELECT v FROM u)"] {
        let condition = format!("EXISTS (SELECT FROM u w WHERE w.v = t.id * 10 AND {inner})");
        check(MOVE, format!("DELETE FROM t WHERE {condition} RETURNING id").leak(), "2, DELETE 1");
    }
}

#[test]
fn a_search_of_a_subquery_is_a_join_unless_that_is_correlated() {
    for (condition, expected) in [
        ("EXISTS (SELECT FROM (TABLE u) s WHERE s.v = t.v)", "DELETE 1"),
        ("EXISTS (SELECT FROM (SELECT v FROM u WHERE v > 0) s WHERE s.v = t.v)", "DELETE 1"),
        ("EXISTS (SELECT FROM (SELECT DISTINCT v + 0 AS v FROM u) s WHERE s.v = t.v)", "DELETE 1"),
        ("NOT EXISTS (SELECT FROM (SELECT v FROM u WHERE v = 11) s WHERE s.v = t.v)", "DELETE 2"),
        ("EXISTS (SELECT FROM (SELECT v FROM u WHERE u.v = t.v) s WHERE s.v > 0)", "DELETE 2"),
        ("EXISTS (SELECT FROM (SELECT v FROM u WHERE u.v = t.v) s WHERE true)", "DELETE 2"),
        ("EXISTS (SELECT FROM (SELECT v FROM u WHERE u.v > t.id) s WHERE s.v = t.v)", "DELETE 2"),
    ] {
        check(MOVE, format!("DELETE FROM t WHERE {condition}").leak(), expected);
    }
}

#[test]
fn a_recheck_does_not_take_another_batch_of_locked_rows() {
    let batch = "SELECT id FROM t WHERE v < 30 ORDER BY id LIMIT 1 FOR UPDATE";
    let claim = format!(
        "UPDATE t SET v = v + 50 WHERE EXISTS (SELECT FROM ({batch}) b WHERE b.id = t.id) RETURNING v"
    );
    check(MOVE, claim.leak(), "61, UPDATE 1");
}

#[test]
fn a_recheck_leaves_the_totals_of_a_suspended_subquery_alone() {
    const BOOKS: &str = "
        CREATE TABLE account (id int PRIMARY KEY, note text); INSERT INTO account SELECT generate_series(1, 5);
        CREATE TABLE ledger (branch int, account int, n int, amount int, PRIMARY KEY (branch, account, n));
        INSERT INTO ledger VALUES (5,1,1,10), (5,1,2,-500), (5,2,1,100), (5,2,2,-20), (5,3,1,-70), (5,3,2,5);
        CREATE VIEW totals AS SELECT branch, account, sum(amount) AS total FROM ledger GROUP BY branch, account";
    const OVERDRAWN: &str =
        "EXISTS (SELECT FROM totals t WHERE t.branch = 5 AND t.account = a.id AND t.total < 0)";
    super::near_and_far(BOOKS, async |[mut a, mut b, _]| {
        for (head, tail) in [
            ("SELECT id FROM account a", "FOR UPDATE"),
            ("UPDATE account a SET note = 'frozen'", "RETURNING id"),
            ("DELETE FROM account a", "RETURNING id"),
        ] {
            a.run("BEGIN; UPDATE account SET note = 'x' WHERE id = 1").await;
            b.start_waiting(&format!("{head} WHERE {OVERDRAWN} {tail}")).await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, format!("1, 3, {} 2", &head[..6]));
        }
    });
}

#[test]
fn a_second_lock_follows_a_row_to_its_new_key_too() {
    let query = "SELECT id FROM (SELECT * FROM t WHERE v = 10 LIMIT 1 FOR SHARE) s FOR UPDATE";
    check("UPDATE t SET id = 5 WHERE id = 1", query, "5, SELECT 1");
}

#[test]
fn a_search_that_cannot_be_hashed_locks_no_row_beyond_its_match() {
    for search in [
        "EXISTS (SELECT FROM (SELECT * FROM u FOR UPDATE) u WHERE u.v >= t.v)",
        "v <= ANY (SELECT v FROM u FOR UPDATE)",
    ] {
        baton_simhost::run(1, async move {
            let [mut a, mut b, _] = super::sessions().await;
            a.run(&format!("BEGIN; SELECT FROM t WHERE {search} LIMIT 1")).await;
            assert_eq!(b.ask("SELECT v FROM u FOR UPDATE SKIP LOCKED").await, "11, 20, SELECT 2");
            // A re-check goes on with the same rows.
            a.run("ROLLBACK; BEGIN; UPDATE t SET code = 'c' WHERE id = 1").await;
            b.start_waiting(&format!("SELECT code FROM t WHERE {search} FOR UPDATE")).await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, "c, b, SELECT 2");
        });
    }
}

#[test]
fn a_comparison_with_all_locks_no_row_beyond_the_one_that_decides() {
    baton_simhost::run(1, async {
        let [mut a, mut b, _] = super::sessions().await;
        a.run("BEGIN; SELECT v > ALL (SELECT v FROM u FOR UPDATE) FROM t LIMIT 1").await;
        let free = b.ask("SELECT v FROM u FOR UPDATE SKIP LOCKED").await;
        assert_eq!(free, "11, 20, SELECT 2");
    });
}
