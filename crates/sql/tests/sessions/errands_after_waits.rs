//! An errand that has waited for a row, and is then declined, doesn't go on with another row.

use std::time::Duration;

use baton_host::sleep;
use baton_sql::Request;

use crate::errands::Stage;
use crate::harness::*;

const INVOICES: &str = "CREATE TABLE invoice (id int PRIMARY KEY, number int UNIQUE, paid int);
    CREATE TABLE line (id int REFERENCES invoice, number int REFERENCES invoice (number));
    CREATE TABLE late_line (id int REFERENCES invoice INITIALLY DEFERRED);
    INSERT INTO invoice VALUES (7, 7, 0)";
const HAND_BACK: &str = "SELECT pg_backend_pid() > 0";

/// The answer to a forwarded statement that waits while invoice 7 is replaced.
fn after_a_wait(level: &'static str, sql: &'static str) -> String {
    baton_simhost::run(1, async move {
        let Stage { mut origin, mut home, .. } = Stage::new().await;
        home.run(INVOICES).await;
        origin.run(&format!("SET default_transaction_isolation = '{level}'")).await;
        origin.exchange([parse("", sql), parse("", HAND_BACK), Request::Sync]).await;
        home.run("BEGIN; DELETE FROM invoice").await;
        let declined = || baton_simhost::times_reached("errand: it is declined");
        let (before, pay) = (declined(), vec![bind("", "pay", &["0"]), execute("", 0)]);
        // A deferred check would not get as far as its wait.
        let steps = if sql.contains("late_line") { &[sql][..] } else { &[sql, HAND_BACK] };
        origin.send([pay, pipeline(steps)].concat());
        sleep(Duration::from_millis(200)).await;
        assert_eq!(declined(), before, "{sql} did not wait at the home");
        home.run("INSERT INTO invoice VALUES (7, 7, 0); COMMIT").await;
        let answer = origin.answer().await;
        answer.trim_start_matches("1|100, UPDATE 1, ").trim_end_matches(", t, SELECT 1").to_owned()
    })
}

#[test]
fn no_kind_of_statement_takes_the_row_that_has_got_the_key() {
    let expected = [
        ("read committed", "DELETE FROM invoice WHERE id = 7", "DELETE 0"),
        ("read committed", "SELECT FROM invoice WHERE id = 7 FOR UPDATE", "SELECT 0"),
        ("read committed", "SELECT FROM invoice WHERE number = 7 FOR SHARE", "SELECT 0"),
        ("read committed", "UPDATE invoice SET paid = 1", "ERROR:  40001"),
        ("read committed", "INSERT INTO line VALUES (7, NULL)", "ERROR:  23503"),
        ("read committed", "INSERT INTO line VALUES (NULL, 7)", "ERROR:  23503"),
        ("read committed", "INSERT INTO late_line VALUES (7)", "ERROR:  23503"),
        ("repeatable read", "UPDATE invoice SET paid = 1 WHERE id = 7", "ERROR:  40001"),
        ("serializable", "UPDATE invoice SET paid = 1 WHERE number = 7", "ERROR:  40001"),
    ];
    assert_eq!(expected.map(|(level, sql, _)| after_a_wait(level, sql)), expected.map(|it| it.2));
}

/// What has been paid once a forwarded routine has waited for a transaction, and been handed back.
async fn paid_after(change: &str, body: &str) -> String {
    let Stage { mut origin, mut home, .. } = Stage::new().await;
    let routine = "CREATE FUNCTION settle() RETURNS void LANGUAGE plpgsql";
    home.run(&format!("{INVOICES}; {routine} AS 'BEGIN {body}; END'")).await;
    let steps = ["SELECT settle()", HAND_BACK];
    origin.exchange([parse("", steps[0]), parse("", steps[1]), Request::Sync]).await;
    home.run(&format!("BEGIN; {change}")).await;
    let declined = || baton_simhost::times_reached("errand: it is declined");
    let (before, pay) = (declined(), vec![bind("", "pay", &["0"]), execute("", 0)]);
    origin.send([pay, pipeline(&steps)].concat());
    sleep(Duration::from_millis(200)).await;
    assert_eq!(declined(), before, "{body} did not wait at the home");
    home.run("COMMIT").await;
    origin.answer().await;
    assert_eq!(declined(), before + 1, "{body} was not handed back");
    home.ask("SELECT sum(paid) FROM invoice").await
}

#[test]
fn a_later_statement_sees_the_row_that_has_got_the_key() {
    const RENUMBER: &str = "UPDATE invoice SET number = 8";
    let races = [
        (
            RENUMBER,
            "PERFORM FROM invoice WHERE number = 7 FOR UPDATE;
            IF NOT FOUND THEN INSERT INTO invoice VALUES (17, 7, 0); END IF;
            UPDATE invoice SET paid = 5 WHERE number = 7",
        ),
        (
            RENUMBER,
            "IF EXISTS (SELECT FROM invoice WHERE number = 7)
            THEN PERFORM FROM invoice WHERE number = 7 FOR UPDATE;
            ELSE INSERT INTO invoice VALUES (17, 7, 0); END IF;
            UPDATE invoice SET paid = 5 WHERE number = 7",
        ),
        (
            "DELETE FROM invoice; INSERT INTO invoice VALUES (7, 9, 0)",
            "DELETE FROM invoice WHERE number = 7; UPDATE invoice SET paid = 5 WHERE id = 7",
        ),
    ];
    for (change, body) in races {
        assert_eq!(baton_simhost::run(1, paid_after(change, body)), "5, SELECT 1", "{body}");
        let planted = Some("mark-outlives-its-statement".into());
        let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
        baton_simhost::run_with(config, async move {
            assert_eq!(paid_after(change, body).await, "0, SELECT 1", "{body}, with the bug");
        });
    }
}

#[test]
fn a_second_run_that_has_seen_the_new_row_does_not_miss_it() {
    const REPLACE: &str = "DELETE FROM invoice; INSERT INTO invoice VALUES (7, 7, 1)";
    const PASS_ON: &str = "UPDATE invoice SET number = 8; INSERT INTO invoice VALUES (17, 7, 1)";
    const BY_NUMBER: &str = "UPDATE invoice SET paid = 5 WHERE number = 7";
    // Each adds 100 if it has seen the new row, which the update must then find too.
    let beginnings = [
        "IF (SELECT sum(paid) FROM invoice) = 0 THEN PERFORM FROM invoice WHERE number = 7 FOR UPDATE;
        ELSE INSERT INTO invoice VALUES (1, 1, 100); END IF",
        "INSERT INTO invoice SELECT 1, 1, 100 * sum(paid) FROM invoice",
        "DECLARE seen int; BEGIN SELECT sum(paid) INTO seen FROM invoice;
        INSERT INTO invoice VALUES (1, 1, 100 * seen); END",
    ];
    let mut wrong = Vec::new();
    for (change, update) in [
        (REPLACE, "UPDATE invoice SET paid = 5 WHERE id = 7"),
        (REPLACE, BY_NUMBER),
        (PASS_ON, BY_NUMBER),
    ] {
        for beginning in beginnings {
            let body = format!("{beginning}; {update}");
            let paid = baton_simhost::run(1, async move { paid_after(change, &body).await });
            if !["1, SELECT 1", "105, SELECT 1"].contains(&&*paid) {
                wrong.push((change, beginning, update, paid));
            }
        }
    }
    assert_eq!(wrong, []);
}

/// Expected to fail. See `journal/bugs/second-run-misses-a-row-it-saw.md`.
#[test]
#[should_panic(expected = "it missed the new row")]
fn a_second_run_that_follows_a_reader_of_the_new_row_does_not_miss_it() {
    baton_simhost::run(1, async {
        let Stage { mut origin, mut home, home_node, .. } = Stage::new().await;
        let mut third = home_node.connect().await;
        home.run(INVOICES).await;
        home.run("CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally VALUES (1, 0)")
            .await;
        let steps = [
            "UPDATE tally SET n = n * 100 WHERE id = 1",
            "UPDATE invoice SET paid = 5 WHERE id = 7",
            HAND_BACK,
        ];
        origin.exchange(steps.map(|it| parse("", it)).into_iter().chain([Request::Sync])).await;
        home.run("BEGIN; DELETE FROM invoice; INSERT INTO invoice VALUES (7, 7, 1)").await;
        origin.send([vec![bind("", "pay", &["0"]), execute("", 0)], pipeline(&steps)].concat());
        sleep(Duration::from_millis(200)).await;
        third
            .start_waiting(
                "SELECT FROM tally FOR UPDATE; UPDATE tally SET n = (SELECT paid FROM invoice)",
            )
            .await;
        home.run("COMMIT").await;
        third.answer().await;
        origin.answer().await;
        let outcome = home.ask("SELECT n, paid FROM tally, invoice").await;
        assert_ne!(outcome, "100|1, SELECT 1", "it missed the new row");
    });
}
