//! Read committed's re-check: what a statement does with a row that changed while it waited.

mod code;
mod foreign_keys;
mod key_locks;
mod laterals;
mod moved_rows;
mod subqueries;
mod taken_keys;
mod turns;

use crate::harness::{Cluster, Connection};

/// Tells a story with its three sessions on one node, and with each on its own.
fn near_and_far(setup: &'static str, story: impl AsyncFn([Connection; 3]) + Copy + 'static) {
    for count in [1, 3] {
        baton_simhost::run(1, async move {
            let (cluster, mut nodes) = (Cluster::new(), Vec::new());
            for id in 1..=count {
                nodes.push(cluster.start_node(id).await);
            }
            let connect = async |at: usize| nodes[at % nodes.len()].connect().await;
            let mut sessions = [connect(0).await, connect(1).await, connect(2).await];
            sessions[0].run(setup).await;
            story(sessions).await;
            assert_eq!(nodes[0].check_indexes().await, [""; 0]);
        });
    }
}

/// The second is on a node of its own.
async fn sessions() -> [Connection; 3] {
    let cluster = Cluster::new();
    let (near, far) = (cluster.start_node(1).await, cluster.start_node(2).await);
    let mut a = near.connect().await;
    a.run(
        "CREATE TABLE t (id int PRIMARY KEY, code text UNIQUE, v int);
             CREATE TABLE u (v int PRIMARY KEY, name text);
             CREATE TABLE child (t int REFERENCES t ON DELETE CASCADE, n int);
             INSERT INTO t VALUES (1, 'a', 10), (2, 'b', 20);
             INSERT INTO u VALUES (10, 'ten'), (11, 'eleven'), (20, 'twenty');
             INSERT INTO child VALUES (2, 0)",
    )
    .await;
    [a, far.connect().await, near.connect().await]
}

/// One node's open transaction runs `first`. Another node's `second` waits for it to commit.
fn check(first: &'static str, second: &'static str, expected: &'static str) {
    baton_simhost::run(1, async move {
        let [mut a, mut b, _] = sessions().await;
        a.run(&format!("BEGIN; {first}")).await;
        b.start_waiting(second).await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, expected, "{first}, then {second}");
    });
}

const RAISE: &str = "UPDATE t SET v = 11 WHERE id = 1";

#[test]
fn an_update_computes_from_the_newest_version() {
    check(RAISE, "UPDATE t SET v = v * 2 WHERE id = 1 RETURNING v", "22, UPDATE 1");
    check(RAISE, "UPDATE t SET v = v * 2 RETURNING v", "22, 40, UPDATE 2");
    check(
        RAISE,
        "UPDATE t SET code = (SELECT name FROM u WHERE u.v = t.v) WHERE code = 'a' RETURNING code",
        "eleven, UPDATE 1",
    );
}

#[test]
fn a_row_that_no_longer_passes_is_left_out() {
    check(RAISE, "UPDATE t SET v = 0 WHERE id = 1 AND v = 10", "UPDATE 0");
    check(RAISE, "DELETE FROM t WHERE v % 10 = 0 RETURNING id", "2, DELETE 1");
    check(
        RAISE,
        "SELECT id FROM t WHERE v IN (10, 20) ORDER BY v LIMIT 1 FOR UPDATE",
        "2, SELECT 1",
    );
    check("UPDATE t SET code = 'z' WHERE id = 1", "DELETE FROM t WHERE code = 'a'", "DELETE 0");
    check("DELETE FROM t WHERE id = 1", "SELECT id FROM t FOR SHARE", "2, SELECT 1");
}

#[test]
fn a_locking_query_shows_the_newest_version_in_its_old_place() {
    check(
        "UPDATE t SET v = 30 WHERE id = 1",
        "SELECT v + 1 FROM t ORDER BY 1 FOR UPDATE",
        "31, 21, SELECT 2",
    );
}

#[test]
fn the_rows_that_were_joined_stay_as_they_were() {
    check(
        RAISE,
        "UPDATE t SET code = name FROM u WHERE u.v = t.v RETURNING name",
        "twenty, UPDATE 1",
    );
    check(
        RAISE,
        "SELECT t.v, name FROM t LEFT JOIN u USING (v) WHERE id = 1 FOR UPDATE OF t",
        "11|NULL, SELECT 1",
    );
}

#[test]
fn a_row_is_followed_to_its_new_key() {
    let moves = "UPDATE t SET id = 5 WHERE id = 1";
    check(moves, "UPDATE t SET v = 0 WHERE code = 'a' RETURNING id", "5, UPDATE 1");
    check(moves, "UPDATE t SET v = 0 WHERE id = 1", "UPDATE 0");
}

#[test]
fn an_upsert_decides_by_what_commits() {
    let upsert = "INSERT INTO t VALUES (7, 'a', 1) ON CONFLICT (code) DO UPDATE SET v = t.v + 1 RETURNING id, v";
    check(RAISE, upsert, "1|12, INSERT 0 1");
    check("UPDATE t SET code = 'z' WHERE id = 1", upsert, "7|1, INSERT 0 1");
    check("DELETE FROM t WHERE id = 1", upsert, "7|1, INSERT 0 1");
}

#[test]
fn no_child_is_left_without_its_parent() {
    check("DELETE FROM t WHERE id = 1", "INSERT INTO child VALUES (1)", "ERROR:  23503");
    check("INSERT INTO child VALUES (1)", "UPDATE t SET id = 9 WHERE id = 1", "ERROR:  23503");
    check(
        "INSERT INTO child VALUES (1)",
        "DELETE FROM t WHERE id = 1; SELECT t FROM child",
        "DELETE 1, 2, SELECT 1",
    );
    check(
        "UPDATE child SET t = 1",
        "DELETE FROM t WHERE id = 2; SELECT t FROM child",
        "DELETE 1, 1, SELECT 1",
    );
}

/// `second` takes its snapshot and waits for row 1. Then each of `meanwhile` commits.
fn check_later_row(second: &'static str, meanwhile: &'static [&str], expected: &'static str) {
    baton_simhost::run(1, async move {
        let [mut a, mut b, mut c] = sessions().await;
        a.run(&format!("BEGIN; {RAISE}")).await;
        b.start_waiting(second).await;
        for statement in meanwhile {
            c.run(statement).await;
        }
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, expected, "{meanwhile:?}");
    });
}

#[test]
fn a_row_is_followed_through_several_moves() {
    const UPDATE: &str = "UPDATE t SET v = v + 1 RETURNING id, v";
    const OUT: &str = "DELETE FROM child; UPDATE t SET id = 3 WHERE id = 2";
    check_later_row(UPDATE, &[OUT, "UPDATE t SET id = 4 WHERE id = 3"], "1|12, 4|21, UPDATE 2");
    check_later_row(UPDATE, &[OUT, "UPDATE t SET id = 2 WHERE id = 3"], "1|12, 2|21, UPDATE 2");
    check_later_row(
        UPDATE,
        &[OUT, "DELETE FROM t WHERE id = 3", "INSERT INTO t VALUES (3)"],
        "1|12, UPDATE 1",
    );
}

#[test]
fn a_row_is_followed_wherever_one_transaction_takes_it() {
    const UPDATE: &str = "UPDATE t SET v = v + 1 WHERE code <> 'b' RETURNING id, v";
    macro_rules! after_a_move {
        ($then:literal, $expected:literal) => {
            let first = concat!("DELETE FROM child; UPDATE t SET id = 3 WHERE id = 1; ", $then);
            check(first, UPDATE, $expected);
        };
    }
    after_a_move!("UPDATE t SET id = 4 WHERE id = 3", "4|11, UPDATE 1");
    after_a_move!("UPDATE t SET id = 1 WHERE id = 3", "1|11, UPDATE 1");
    after_a_move!("DELETE FROM t WHERE id = 3", "UPDATE 0");
    after_a_move!("DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (3, 'c', 30)", "UPDATE 0");
    after_a_move!("INSERT INTO t VALUES (1, 'c', 30)", "3|11, UPDATE 1");
    after_a_move!(
        "INSERT INTO t VALUES (1, 'c', 30); UPDATE t SET id = 5 WHERE id = 1",
        "3|11, UPDATE 1"
    );
    after_a_move!(
        "UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3",
        "2|11, UPDATE 1"
    );
    after_a_move!(
        "UPDATE t SET id = 4 WHERE id = 3; INSERT INTO t VALUES (3, 'c', 30)",
        "4|11, UPDATE 1"
    );
    after_a_move!("SAVEPOINT s; UPDATE t SET id = 4 WHERE id = 3; ROLLBACK TO s", "3|11, UPDATE 1");
    after_a_move!(
        "SAVEPOINT s; DELETE FROM t WHERE id = 3; ROLLBACK TO s; UPDATE t SET id = 5 WHERE id = 3",
        "5|11, UPDATE 1"
    );
}

#[test]
fn an_earlier_transactions_forwarding_is_not_followed() {
    check_later_row(
        "UPDATE t SET v = v + 1 RETURNING id, v",
        &[
            "DELETE FROM child; UPDATE t SET id = 3 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3",
            "UPDATE t SET id = 7 WHERE id = 2",
        ],
        "1|12, 7|21, UPDATE 2",
    );
}

#[test]
fn an_upsert_updates_a_row_that_is_newer_than_its_snapshot() {
    let upsert = "INSERT INTO t SELECT CASE v WHEN 10 THEN 1 ELSE 7 END FROM u WHERE v < 20 \
                  ON CONFLICT (id) DO UPDATE SET v = t.v + 1 RETURNING id, v";
    check_later_row(upsert, &["INSERT INTO t VALUES (7, 'g', 70)"], "1|12, 7|71, INSERT 0 2");
}

#[test]
fn a_row_that_takes_the_key_during_a_wait_is_another_row() {
    let replace = "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'a', 50)";
    check(replace, "UPDATE t SET v = v + 1 WHERE id = 1", "UPDATE 0");
    check(replace, "DELETE FROM t WHERE id = 1", "DELETE 0");
}

#[test]
fn a_duplicate_waits_for_whoever_is_changing_its_row() {
    baton_simhost::run(1, async {
        let [mut a, mut b, _] = sessions().await;
        for insert in
            ["VALUES (7, 'a')", "SELECT n, chr(89 + n) FROM generate_series(8, 9) n LIMIT 1"]
        {
            a.run("BEGIN; UPDATE t SET v = 0 WHERE code = 'a'").await;
            b.start_waiting(&format!("INSERT INTO t {insert}")).await;
            a.run("DELETE FROM t WHERE code = 'a'; COMMIT").await;
            assert_eq!(b.answer().await, "INSERT 0 1");
        }
    });
}

#[test]
fn a_cascade_fails_on_a_child_that_is_newer_than_the_snapshot() {
    baton_simhost::run(1, async {
        let [mut a, mut b, _] = sessions().await;
        a.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        b.run("INSERT INTO child VALUES (1)").await;
        a.run("DELETE FROM t WHERE id = 2").await;
        assert_eq!(a.ask("DELETE FROM t WHERE id = 1").await, "ERROR:  40001");
    });
}

#[test]
fn a_savepoint_takes_back_table_locks_and_deferred_checks() {
    baton_simhost::run(1, async {
        let [mut a, mut b, _] = sessions().await;
        a.run("ALTER TABLE child ALTER CONSTRAINT child_t_fkey INITIALLY DEFERRED").await;
        a.run("BEGIN; TABLE u; SAVEPOINT s; INSERT INTO child VALUES (1); ROLLBACK TO s").await;
        assert_eq!(b.ask("BEGIN; LOCK u NOWAIT").await, "BEGIN, ERROR:  55P03");
        b.run("ROLLBACK; BEGIN; LOCK child, t NOWAIT").await;
        a.run("COMMIT").await;
    });
}

#[test]
fn another_sessions_ddl_fails_no_serializable_transaction() {
    baton_simhost::run(1, async {
        let [mut a, mut b, _] = sessions().await;
        a.run(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 't'::regclass; {RAISE}")).await;
        b.run("CREATE TABLE other ()").await;
        a.run("COMMIT").await;
    });
}

#[test]
fn a_concurrent_index_build_ends_while_rows_keep_coming() {
    baton_simhost::run(1, async {
        let [mut a, mut b, _] = sessions().await;
        a.run("CREATE TABLE log (id bigserial PRIMARY KEY, v int)").await;
        let is_built = std::cell::Cell::new(false);
        let inserts = async {
            for _ in 0..2000 {
                if is_built.get() {
                    return;
                }
                a.run("INSERT INTO log (v) VALUES (1)").await;
            }
            panic!("the build is still going");
        };
        let build = async {
            b.run("CREATE INDEX CONCURRENTLY ON log (v)").await;
            is_built.set(true);
        };
        futures::join!(inserts, build);
        let indexed = "SELECT (SELECT count(*) FROM log WHERE v = 1) = count(*) FROM log";
        assert_eq!(a.ask(indexed).await, "t, SELECT 1");
    });
}

#[test]
fn an_upsert_fails_on_a_row_that_is_newer_than_its_entry_and_the_snapshot() {
    baton_simhost::run(1, async {
        let [mut a, _, mut beside] = sessions().await;
        a.run(&format!("BEGIN; {RAISE}")).await;
        beside.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        beside.start_waiting("INSERT INTO t VALUES (7, 'a') ON CONFLICT DO NOTHING").await;
        a.run("COMMIT").await;
        assert_eq!(beside.answer().await, "ERROR:  40001");
    });
}

#[test]
fn a_lateral_subquery_is_computed_again() {
    check(
        RAISE,
        "SELECT id FROM t, LATERAL (SELECT 21 - v AS free) f WHERE free > 10 FOR UPDATE",
        "SELECT 0",
    );
    check(
        RAISE,
        "SELECT x FROM t LEFT JOIN LATERAL (VALUES (v + 1)) f (x) ON v > 10 WHERE id = 1 FOR UPDATE OF t",
        "12, SELECT 1",
    );
    check(
        RAISE,
        "SELECT id FROM t, LATERAL (SELECT FROM u WHERE u.v = t.v) f FOR UPDATE OF t",
        "2, SELECT 1",
    );
}

#[test]
fn a_lateral_subquery_that_had_no_row_still_has_none() {
    check(
        RAISE,
        "SELECT x FROM t LEFT JOIN LATERAL (SELECT t.v AS x FROM u WHERE coalesce(u.v, 0) < t.v - 5) f ON true
         WHERE id = 1 FOR UPDATE OF t",
        "NULL, SELECT 1",
    );
}

#[test]
fn a_condition_outside_a_locking_subquery_narrows_what_it_locks() {
    baton_simhost::run(1, async {
        let [mut a, mut b, _] = sessions().await;
        a.run("BEGIN; SELECT FROM (SELECT * FROM t FOR UPDATE) j WHERE id = 1").await;
        let free = b.ask("SELECT id FROM t FOR UPDATE SKIP LOCKED").await;
        assert_eq!(free, "2, SELECT 1");
    });
    check(RAISE, "SELECT id FROM (SELECT * FROM t FOR UPDATE) j WHERE v = 10", "SELECT 0");
}

#[test]
fn so_does_one_that_follows_from_equalities() {
    baton_simhost::run(1, async {
        let [mut a, mut b, _] = sessions().await;
        let old = "(SELECT * FROM t FOR UPDATE) o";
        for (sql, answer) in [
            (
                format!(
                    "UPDATE t n SET v = 0 FROM {old} WHERE o.id = n.id AND n.id = 1 RETURNING o.v"
                ),
                "10, UPDATE 1",
            ),
            (
                format!(
                    "SELECT o.v FROM t m JOIN t n USING (id) JOIN {old} ON o.id = n.id WHERE m.id = 1"
                ),
                "10, SELECT 1",
            ),
            (
                format!("SELECT o.v FROM t n LEFT JOIN {old} ON o.id = n.id WHERE n.id = 1"),
                "10, SELECT 1",
            ),
        ] {
            a.run("BEGIN").await;
            assert_eq!(a.ask(&sql).await, answer, "{sql}");
            let free = b.ask("SELECT id FROM t FOR UPDATE SKIP LOCKED").await;
            assert_eq!(free, "2, SELECT 1", "{sql}");
            a.run("ROLLBACK").await;
        }
    });
}
