//! A statement reaches the rows of its snapshot, wherever their primary keys have gone meanwhile.

use super::near_and_far;
use crate::harness::{Cluster, pipeline};

const LIST: &str = "CREATE TABLE list (place int PRIMARY KEY, name text, votes int DEFAULT 0);
                    INSERT INTO list VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd')";

/// `second` waits for a transaction that has run `first`.
fn check(first: &'static str, second: &'static str, expected: &'static str) {
    near_and_far(LIST, async move |[mut a, mut b, _]| {
        a.run(&format!("BEGIN; {first}")).await;
        b.start_waiting(second).await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, expected, "{first}, then {second}");
    });
}

#[test]
fn a_write_reaches_every_row_of_a_shifted_list() {
    let shift = "UPDATE list SET place = -place; UPDATE list SET place = 1 - place";
    let vote = "UPDATE list SET votes = votes + 1 RETURNING place, name, votes";
    check(shift, vote, "2|a|1, 3|b|1, 4|c|1, 5|d|1, UPDATE 4");
    check(shift, "DELETE FROM list RETURNING name", "a, b, c, d, DELETE 4");
    let twice = "UPDATE list SET votes = votes + 1 FROM generate_series(1, 2) RETURNING votes";
    check(shift, twice, "1, 1, 1, 1, UPDATE 4");
}

#[test]
fn a_write_by_key_reaches_a_row_that_came_back_to_its_key() {
    let reverse = "UPDATE list SET place = -place; UPDATE list SET place = 4 + place";
    check(reverse, "UPDATE list SET votes = 1 WHERE place = 2 RETURNING name", "b, UPDATE 1");
    check(reverse, "DELETE FROM list WHERE place = 2 RETURNING name", "b, DELETE 1");
    check(reverse, "UPDATE list SET votes = 1 WHERE place = 1", "UPDATE 0");
}

#[test]
fn a_write_by_key_keeps_its_rows_trail_through_a_long_wait_at_another_key() {
    near_and_far(LIST, async |[mut a, mut b, mut c]| {
        a.run("BEGIN; UPDATE list SET votes = 1 WHERE place = 1").await;
        // The first waiter is there before the second, which it keeps waiting at the new key.
        c.start_waiting("BEGIN; SELECT FROM list WHERE name = 'a' FOR UPDATE").await;
        b.start_waiting("UPDATE list SET votes = 2 WHERE place = 1 RETURNING name").await;
        a.run("UPDATE list SET place = 9 WHERE place = 1; COMMIT").await;
        c.answer().await;
        for _ in 0..5 {
            a.run("UPDATE list SET votes = votes + 1 WHERE place = 2").await;
            baton_host::sleep(std::time::Duration::from_millis(200)).await;
        }
        c.run("UPDATE list SET place = 1 WHERE place = 9; COMMIT").await;
        let answer = b.answer().await;
        assert!(["a, UPDATE 1", "UPDATE 0"].contains(&&*answer), "{answer}");
    });
}

#[test]
fn the_second_waiter_follows_a_row_that_the_first_moves_on() {
    near_and_far(LIST, async |[mut a, mut b, mut c]| {
        a.run("BEGIN; UPDATE list SET place = 7 WHERE name = 'a'").await;
        b.start_waiting("BEGIN; UPDATE list SET place = 8 WHERE name = 'a'").await;
        c.start_waiting("SELECT name FROM list WHERE name = 'a' FOR UPDATE").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "BEGIN, UPDATE 1");
        b.run("INSERT INTO list VALUES (7, 'other'); COMMIT").await;
        assert_eq!(c.answer().await, "a, SELECT 1");
    });
}

#[test]
fn a_move_that_failed_under_a_savepoint_loses_no_other_rows_trail() {
    near_and_far(LIST, async |[mut a, mut b, _]| {
        a.run("BEGIN; UPDATE list SET place = 7 WHERE name = 'a'; SAVEPOINT s").await;
        assert_eq!(a.ask("UPDATE list SET place = 7 WHERE name = 'b'").await, "ERROR:  23505");
        a.run("ROLLBACK TO s; UPDATE list SET place = 8 WHERE name = 'a'").await;
        a.run("INSERT INTO list VALUES (7, 'other')").await;
        b.start_waiting("UPDATE list SET votes = 1 WHERE name = 'a' RETURNING place").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "8, UPDATE 1");
    });
}

#[test]
fn a_row_that_was_moved_past_the_limit_on_tracking_gives_a_retryable_error() {
    baton_simhost::run(1, async {
        let node = Cluster::with_large_journal().start_node(1).await;
        let (mut a, mut b) = (node.connect().await, node.connect().await);
        // Long keys reach the limit with few rows.
        a.run(
            "CREATE TABLE item (n int, pad text, tag int, PRIMARY KEY (n, pad));
             INSERT INTO item SELECT n, repeat('x', 1500), n FROM generate_series(1, 2000) n",
        )
        .await;
        a.run("BEGIN; UPDATE item SET n = n + 10000; UPDATE item SET n = n - 1").await;
        b.start_waiting("UPDATE item SET tag = 0 WHERE tag = 1990").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "ERROR:  40001");
    });
}

#[test]
fn a_pipeline_that_waited_for_a_client_leaves_a_new_row_with_the_same_key_alone() {
    const VOTES: [&str; 2] =
        ["UPDATE list SET votes = 1 WHERE place = 2", "UPDATE list SET votes = 1 WHERE place = 1"];
    near_and_far(LIST, async |[mut a, mut b, _]| {
        let cases = [(1, 20, "UPDATE 0"), (1, 900, "UPDATE 0"), (0, 900, "UPDATE 1, UPDATE 0")];
        for (first, millis, expected) in cases {
            a.run("BEGIN; DELETE FROM list WHERE place = 1").await;
            b.send(pipeline(&VOTES[first..]));
            baton_host::sleep(std::time::Duration::from_millis(millis)).await;
            a.run("INSERT INTO list VALUES (1, 'new'); COMMIT").await;
            assert_eq!(b.answer().await, expected, "after {millis} ms");
        }
    });
}

#[test]
fn a_prepared_write_that_waited_briefly_for_a_client_leaves_a_new_row_alone() {
    const VOTE: &str = "UPDATE list SET votes = 1 WHERE place = 1";
    near_and_far(LIST, async |[mut a, mut b, mut c]| {
        for session in [&mut b, &mut c] {
            session.exchange(pipeline(&[VOTE])).await;
        }
        let pause = || baton_host::sleep(std::time::Duration::from_millis(10));
        a.run(&format!("BEGIN; {VOTE}")).await;
        for session in [&mut b, &mut c] {
            session.send(pipeline(&[VOTE]));
            pause().await;
        }
        a.run("DELETE FROM list WHERE place = 1; INSERT INTO list VALUES (1, 'new'); COMMIT").await;
        assert_eq!([b.answer().await, c.answer().await], ["UPDATE 0"; 2]);
    });
}

/// A pipeline votes for the first row, while another is in the midst of running `first` and `then`.
fn check_pipelines(first: &'static str, then: &'static [&str], expected: &'static str) {
    const VOTE: &str = "UPDATE list SET votes = votes + 1 WHERE place = 1";
    near_and_far(LIST, async move |[mut a, mut b, mut c]| {
        let rival = [&[first, "SELECT pg_sleep(0.03)"], then].concat();
        a.exchange(pipeline(&rival)).await;
        for session in [&mut b, &mut c] {
            session.exchange(pipeline(&[VOTE])).await;
        }
        a.send(pipeline(&rival));
        baton_host::sleep(std::time::Duration::from_millis(10)).await;
        for session in [&mut b, &mut c] {
            session.send(pipeline(&[VOTE]));
        }
        assert_eq!([b.answer().await, c.answer().await], [expected; 2], "{rival:?}");
    });
}

#[test]
fn a_prepared_write_that_waited_briefly_for_a_pipeline_leaves_a_new_row_alone() {
    const DELETE: &str = "DELETE FROM list WHERE place = 1";
    const INSERT: &str = "INSERT INTO list VALUES (1, 'new')";
    const RENAME: &str = "UPDATE list SET name = 'z' WHERE place = 1";
    check_pipelines(DELETE, &[INSERT], "UPDATE 0");
    check_pipelines(RENAME, &[DELETE, INSERT], "UPDATE 0");
    check_pipelines("SELECT FROM list WHERE place = 1 FOR UPDATE", &[DELETE, INSERT], "UPDATE 0");
}

#[test]
fn a_prepared_write_that_waited_briefly_for_a_pipeline_keeps_a_row_that_stayed() {
    const RENAME: &str = "UPDATE list SET name = 'z' WHERE place = 1";
    const OUT: &str = "UPDATE list SET place = 9 WHERE place = 1";
    const BACK: &str = "UPDATE list SET place = 1 WHERE place = 9";
    check_pipelines(RENAME, &[RENAME], "UPDATE 1");
    check_pipelines(RENAME, &[OUT, BACK], "UPDATE 1");
    check_pipelines(OUT, &[BACK], "UPDATE 1");
}

#[test]
fn a_write_by_key_that_waits_keeps_a_row_that_another_node_has_just_replaced() {
    const VOTE: &str = "UPDATE list SET votes = votes + 1 WHERE place = 1";
    for renewal in [
        "DELETE FROM list WHERE place = 1; INSERT INTO list VALUES (1, 'new')",
        "TRUNCATE list; INSERT INTO list VALUES (1, 'new')",
        "ALTER TABLE list ADD number serial",
    ] {
        near_and_far(LIST, async move |[mut a, mut b, _]| {
            b.exchange(pipeline(&[VOTE])).await;
            a.run(renewal).await;
            a.run(&format!("BEGIN; {VOTE}")).await;
            b.send(pipeline(&[VOTE]));
            baton_host::sleep(std::time::Duration::from_millis(900)).await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, "UPDATE 1", "{renewal}");
        });
    }
}

#[test]
fn a_statement_does_not_see_what_commits_while_it_waits_before_its_first_read() {
    let count = "SELECT pg_advisory_xact_lock(1)::text, (SELECT count(*) FROM list)";
    check("SELECT pg_advisory_xact_lock(1); DELETE FROM list", count, "|4, SELECT 1");
    let insert =
        "INSERT INTO list SELECT 1 UNION ALL SELECT 10 * count(*) FROM list RETURNING place";
    check("DELETE FROM list", insert, "1, 40, INSERT 0 2");
}
