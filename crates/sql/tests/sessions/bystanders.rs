//! A pipeline that names a held row, but would not wait for it in PostgreSQL, is not held up by the
//! pipelines that are queueing there.

use std::time::Duration;

use baton_host::{now, sleep};

use crate::harness::*;

const OTHER_ROW: &str = "UPDATE account SET balance = balance + 1 WHERE id = 2";
const HELD_ROW: &str = "UPDATE account SET balance = balance + 1 WHERE id = 1";
const NO_FUNDS: &str = "UPDATE account SET balance = balance - 500 WHERE id = 1 AND balance >= 500";

/// Runs a story while row 1 has a holder and a queue of pipelines. The story gets the holder and
/// another session, which has run `statements` before, so that their plans are known.
fn beside_a_queue(
    statements: &'static [&'static str],
    story: impl AsyncFnOnce(&mut Connection, &mut Connection) + 'static,
) {
    baton_simhost::run(1, async move {
        let node = Cluster::new().start_node(1).await;
        let (mut holder, mut bystander) = (node.connect().await, node.connect().await);
        let schema = "CREATE TABLE account (id int PRIMARY KEY, balance int CHECK (balance >= 0));
            CREATE TABLE request (id int PRIMARY KEY);
            INSERT INTO account VALUES (1, 0), (2, 0)";
        holder.run(schema).await;
        for statement in statements {
            bystander.exchange(pipeline(&[statement])).await;
        }
        holder.run("DELETE FROM request").await;
        let payment = || pipeline(&["BEGIN", HELD_ROW, "COMMIT"]);
        let mut payers = Vec::new();
        for _ in 0..8 {
            let mut payer = node.connect().await;
            payer.exchange(payment()).await;
            payers.push(payer);
        }
        holder.run(&format!("BEGIN; {HELD_ROW}")).await;
        for payer in &payers {
            payer.send(payment());
            sleep(Duration::from_millis(100)).await;
        }
        story(&mut holder, &mut bystander).await;
        holder.run("COMMIT").await;
        for payer in &mut payers {
            assert_eq!(payer.answer().await, "BEGIN, UPDATE 1, COMMIT");
        }
    });
}

fn answers_soon(lock_timeout: &'static str, statements: &'static [&str], expected: &'static str) {
    beside_a_queue(statements, async move |_, bystander| {
        bystander.run(&format!("SET lock_timeout = '{lock_timeout}'")).await;
        let began = now();
        bystander.send(pipeline(statements));
        assert_eq!(bystander.answer().await, expected);
        assert!(began.elapsed() < Duration::from_secs(1), "it took {:?}", began.elapsed());
    });
}

#[test]
fn a_false_condition_does_not_wait() {
    answers_soon("0", &[OTHER_ROW, NO_FUNDS], "UPDATE 1, UPDATE 0");
}

#[test]
fn a_false_condition_meets_no_lock_timeout() {
    answers_soon("500ms", &[OTHER_ROW, NO_FUNDS], "UPDATE 1, UPDATE 0");
}

#[test]
fn a_plain_read_does_not_wait() {
    const READ: &str = "SELECT id FROM account WHERE id = 1";
    answers_soon("0", &[OTHER_ROW, READ], "UPDATE 1, 1, SELECT 1");
}

#[test]
fn skip_locked_does_not_wait() {
    const SKIP: &str = "SELECT id FROM account WHERE id = 1 FOR UPDATE SKIP LOCKED";
    answers_soon("0", &[OTHER_ROW, SKIP], "UPDATE 1, SELECT 0");
}

#[test]
fn nowait_fails_at_once_though_an_update_follows() {
    const LOCK: &str = "SELECT id FROM account WHERE id = 1 FOR UPDATE NOWAIT";
    answers_soon("0", &[LOCK, HELD_ROW], "ERROR:  55P03");
}

#[test]
fn a_key_share_lock_does_not_wait() {
    const SHARE: &str = "SELECT id FROM account WHERE id = 1 FOR KEY SHARE";
    answers_soon("0", &[OTHER_ROW, SHARE], "UPDATE 1, 1, SELECT 1");
}

#[test]
fn a_failure_before_the_held_row_is_reported_at_once() {
    const OVERDRAW: &str = "UPDATE account SET balance = balance - 500 WHERE id = 2";
    answers_soon("0", &[OTHER_ROW, OVERDRAW, HELD_ROW], "UPDATE 1, ERROR:  23514");
}

#[test]
fn the_holder_meets_no_deadlock_with_a_pipeline_that_never_locks_its_row() {
    const REQUEST: &str = "INSERT INTO request VALUES (7) ON CONFLICT DO NOTHING";
    const STATEMENTS: &[&str] = &[REQUEST, OTHER_ROW, NO_FUNDS];
    beside_a_queue(STATEMENTS, async |holder, bystander| {
        bystander.send(pipeline(STATEMENTS));
        sleep(Duration::from_millis(1500)).await;
        assert_eq!(holder.ask(REQUEST).await, "INSERT 0 0");
        assert_eq!(bystander.answer().await, "INSERT 0 1, UPDATE 1, UPDATE 0");
    });
}

#[test]
fn a_pipeline_that_needs_the_row_obeys_its_timeouts() {
    for (setting, error) in [("lock_timeout", "55P03"), ("statement_timeout", "57014")] {
        beside_a_queue(&[OTHER_ROW, HELD_ROW], async move |_, waiter| {
            waiter.run(&format!("SET {setting} = '300ms'")).await;
            let began = now();
            waiter.send(pipeline(&[OTHER_ROW, HELD_ROW]));
            assert_eq!(waiter.answer().await, format!("UPDATE 1, ERROR:  {error}"));
            assert!(began.elapsed() < Duration::from_secs(1), "it took {:?}", began.elapsed());
        });
    }
}
