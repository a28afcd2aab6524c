//! A re-check computes a plain `LATERAL` subquery again, from the same rows of what is in its `FROM`.
//! The expected answers are PostgreSQL 15's.

use super::{RAISE, check, sessions};

/// What `lateral` gives beside the first row of `t`, whose `v` goes from 10 to 11 during the wait.
fn check_lateral(join: &str, lateral: &str, expected: &str) {
    let query = format!(
        "SELECT x FROM t {join} LATERAL ({lateral}) l (x) ON true WHERE id = 1 FOR UPDATE OF t"
    );
    check(RAISE, query.leak(), format!("{expected}, SELECT 1").leak());
}

#[test]
fn whatever_its_from_holds() {
    for source in [
        "(SELECT v FROM u ORDER BY v LIMIT 1 FOR UPDATE SKIP LOCKED) s",
        "(SELECT v FROM u WHERE v = 10 AND clock_timestamp() > '2000-01-01') s",
        "(SELECT v FROM u WHERE v = 10 GROUP BY v) s",
        "(SELECT DISTINCT 10 AS v FROM u) s",
        "(VALUES (10), (20)) s (v)",
        "unnest(ARRAY[10, 20]) s (v)",
    ] {
        let lateral = format!("SELECT t.v + s.v FROM {source} WHERE s.v <= t.v");
        check_lateral("JOIN", &lateral, "21");
        check_lateral("LEFT JOIN", &lateral, "21");
    }
}

#[test]
fn an_item_that_had_no_row_gets_none() {
    check_lateral(
        "LEFT JOIN",
        "SELECT t.v FROM unnest(ARRAY[11]) s WHERE coalesce(s, 11) = t.v",
        "NULL",
    );
    check_lateral("LEFT JOIN", "SELECT t.v WHERE t.v = 11", "11");
}

#[test]
fn a_subquery_that_is_kept_apart_keeps_its_row() {
    check_lateral("JOIN", "SELECT t.v FROM u LIMIT 1", "10");
    check_lateral(
        "JOIN",
        "SELECT t.v FROM (SELECT) o LEFT JOIN (SELECT t.v AS w) s ON w > 0",
        "10",
    );
    check_lateral("JOIN", "SELECT t.v + count(*) FROM u", "13");
    check_lateral("JOIN", "SELECT t.v FROM u WHERE u.v <= t.v AND u.v IN (SELECT 10)", "10");
    check_lateral(
        "JOIN",
        "SELECT t.v FROM (SELECT v FROM u WHERE v IN (SELECT 10)) u WHERE u.v <= t.v",
        "11",
    );
}

#[test]
fn a_locked_subquery_can_read_its_with_query_again() {
    let rows = "WITH w AS MATERIALIZED (TABLE u) SELECT v FROM t WHERE (SELECT count(*) FROM w WHERE w.v = t.v) = 1";
    check(RAISE, format!("SELECT * FROM ({rows}) s FOR UPDATE").leak(), "11, 20, SELECT 2");
}

/// PostgreSQL's re-check gives the first branch's row again in place of the second's.
#[test]
fn a_union_is_refused_only_if_a_value_that_it_reads_has_changed() {
    for join in ["JOIN", "LEFT JOIN"] {
        let query = |column: &str| -> &str {
            format!(
                "SELECT v, x FROM t CROSS JOIN LATERAL (SELECT {column} + 1 AS n) s {join} LATERAL
                 (SELECT n UNION ALL SELECT -n) l (x) ON true WHERE id = 1 ORDER BY x FOR UPDATE OF t"
            )
            .leak()
        };
        check(RAISE, query("id"), "11|-2, 11|2, SELECT 2");
        check(RAISE, query("v"), "ERROR:  0A000");
    }
    let through_a_join = "SELECT x FROM t LEFT JOIN u ON u.v = t.v,
                          LATERAL (SELECT name UNION ALL SELECT '') l (x) FOR UPDATE OF t";
    check(RAISE, through_a_join, "ERROR:  0A000");
    baton_simhost::run(1, async {
        let [mut a, ..] = sessions().await;
        let query = "SELECT x FROM t, LATERAL (SELECT v UNION ALL SELECT -v) l (x) ORDER BY x FOR UPDATE OF t";
        assert_eq!(a.ask(query).await, "-20, -10, 10, 20, SELECT 4");
    });
}

/// PostgreSQL computes `t.v + u.v` again, and gives 21.
#[test]
fn a_full_join_is_refused_only_if_a_value_that_it_computes_from_has_changed() {
    let full = |side: &str| format!("SELECT n FROM ({side}) s FULL JOIN u USING (v) WHERE v = 10");
    let query = format!(
        "SELECT n FROM t, LATERAL ({}) l WHERE id = 1 FOR UPDATE OF t",
        full("SELECT u.v, t.v + u.v AS n FROM u")
    );
    check(RAISE, query.leak(), "ERROR:  0A000");
    check_lateral("JOIN", &full("SELECT u.v, t.id + u.v AS n FROM u"), "11");
    check_lateral("JOIN", &full("SELECT u.v, t.v + u.v AS n FROM u OFFSET 0"), "20");
}

#[test]
fn a_fixed_key_narrows_what_a_subquery_that_runs_once_locks() {
    baton_simhost::run(1, async {
        let [mut a, mut b, _] = sessions().await;
        let rows = "(SELECT * FROM t FOR UPDATE) o WHERE o.id = n.id";
        for query in [
            format!("SELECT n.v FROM t n, LATERAL (SELECT n.v + o.v FROM {rows}) l WHERE n.id = 1"),
            format!("SELECT n.v FROM t n WHERE n.id = 1 AND EXISTS (SELECT FROM {rows})"),
        ] {
            assert_eq!(a.ask(&format!("BEGIN; {query}")).await, "BEGIN, 10, SELECT 1");
            assert_eq!(
                b.ask("SELECT id FROM t FOR UPDATE SKIP LOCKED").await,
                "2, SELECT 1",
                "{query}"
            );
            a.run("ROLLBACK").await;
        }
    });
}
