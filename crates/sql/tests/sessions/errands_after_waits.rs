//! An errand that has waited for a row doesn't go on with another row, nor does a second run miss one.

use std::time::Duration;

use baton_host::sleep;
use baton_sql::Request;

use crate::errands::Stage;
use crate::harness::*;

const INVOICES: &str = "CREATE TABLE invoice (id int PRIMARY KEY, number int UNIQUE, paid int);
    CREATE TABLE line (id int REFERENCES invoice, number int REFERENCES invoice (number));
    CREATE TABLE late_line (id int REFERENCES invoice INITIALLY DEFERRED);
    INSERT INTO invoice VALUES (7, 7, 0)";
const HAND_BACK: &str = "SELECT set_config('app.paid', 't', false)";
const ASK_FOR_PID: &str = "SELECT pg_backend_pid() > 0";

/// The answer to a forwarded statement that waits while invoice 7 is replaced.
fn after_a_wait(level: &'static str, sql: &'static str, last: &'static str) -> String {
    baton_simhost::run(1, async move {
        let Stage { mut origin, mut home, .. } = Stage::new().await;
        home.run(INVOICES).await;
        origin.run(&format!("SET default_transaction_isolation = '{level}'")).await;
        origin.exchange([parse("", sql), parse("", last), Request::Sync]).await;
        home.run("BEGIN; DELETE FROM invoice").await;
        let declined = || baton_simhost::times_reached("errand: it is declined");
        let (before, pay) = (declined(), vec![bind("", "pay", &["0"]), execute("", 0)]);
        // A deferred check would not get as far as its wait.
        let steps = if sql.contains("late_line") { &[sql][..] } else { &[sql, last] };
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
        ("read committed", "UPDATE invoice SET paid = 1", "UPDATE 0"),
        ("read committed", "INSERT INTO line VALUES (7, NULL)", "ERROR:  23503"),
        ("read committed", "INSERT INTO line VALUES (NULL, 7)", "ERROR:  23503"),
        ("read committed", "INSERT INTO late_line VALUES (7)", "INSERT 0 1, ERROR:  23503"),
        ("repeatable read", "UPDATE invoice SET paid = 1 WHERE id = 7", "ERROR:  40001"),
        ("serializable", "UPDATE invoice SET paid = 1 WHERE number = 7", "ERROR:  40001"),
    ];
    for (level, sql, answer) in expected {
        assert_eq!(after_a_wait(level, sql, ASK_FOR_PID), answer, "{sql}");
        let answer = if answer.contains("ERROR") { answer } else { "ERROR:  40001" };
        assert_eq!(after_a_wait(level, sql, HAND_BACK), answer, "{sql}, handed back");
    }
}

/// The hot balance changes as soon as the routine lets go of it, so no second run could be like the first.
#[test]
fn a_routine_that_has_lost_its_row_ends_at_the_home() {
    const CHARGE: &str = "UPDATE invoice SET paid = 5 WHERE id = 7";
    for (body, is_block, answer) in [
        (format!("{CHARGE}; RETURN pg_backend_pid()"), false, "pid, SELECT 1"),
        (format!("{CHARGE} RETURNING paid INTO STRICT n"), false, "ERROR:  P0002"),
        (format!("{CHARGE}; RETURN 1 / FOUND::int"), false, "ERROR:  22012"),
        ("INSERT INTO late_line VALUES (7); RETURN 0".into(), true, "0, SELECT 1, ERROR:  23503"),
    ] {
        baton_simhost::run(1, async move {
            let Stage { mut origin, mut home, home_node, .. } = Stage::new().await;
            let mut third = home_node.connect().await;
            let routine = "CREATE FUNCTION settle() RETURNS int LANGUAGE plpgsql";
            home.run(&format!("{INVOICES}; {routine} AS 'DECLARE n int; BEGIN {body}; END'")).await;
            let all = ["BEGIN", "SELECT settle()", "COMMIT"];
            origin.exchange(all.map(|it| parse("", it)).into_iter().chain([Request::Sync])).await;
            home.run("BEGIN; DELETE FROM invoice; INSERT INTO invoice VALUES (7, 7, 1)").await;
            let mut requests = vec![bind("", "pay", &["0"]), execute("", 0)];
            if is_block {
                requests.splice(..0, [parse("", all[0]), bind("", "", &[]), execute("", 0)]);
            }
            requests.extend(pipeline(&all[1..2 + usize::from(is_block)]));
            origin.send(requests);
            sleep(Duration::from_millis(200)).await;
            third.start_waiting("UPDATE account SET balance = 50 WHERE id = 1").await;
            home.run("COMMIT").await;
            let answer = answer.replace("pid", &origin.key.pid.to_string());
            let got = origin.answer().await;
            assert_eq!(got.trim_start_matches("BEGIN, "), format!("1|100, UPDATE 1, {answer}"));
            assert_eq!(origin.ask("SELECT paid FROM invoice").await, "1, SELECT 1");
        });
    }
}

/// The row leaves between the two runs of a payment that is handed back.
#[test]
fn a_second_run_does_not_pass_a_row_that_has_left_its_partition() {
    let story = async || {
        let Stage { mut origin, mut home, home_node, .. } = Stage::new().await;
        let mut mover = home_node.connect().await;
        home.run(
            "CREATE TABLE bill (id int PRIMARY KEY, paid int) PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF bill FOR VALUES FROM (0) TO (10);
            CREATE TABLE high PARTITION OF bill DEFAULT; INSERT INTO bill VALUES (7, 0)",
        )
        .await;
        let steps = ["UPDATE low SET paid = 5 WHERE id = 7", HAND_BACK];
        origin.exchange(steps.map(|it| parse("", it)).into_iter().chain([Request::Sync])).await;
        home.run("BEGIN; SELECT FROM bill FOR UPDATE").await;
        origin.send([vec![bind("", "pay", &["0"]), execute("", 0)], pipeline(&steps)].concat());
        sleep(Duration::from_millis(200)).await;
        let hold_up = "SELECT FROM account WHERE id = 1 FOR UPDATE";
        mover.start_waiting(&format!("{hold_up}; UPDATE bill SET id = 20")).await;
        home.run("COMMIT").await;
        origin.answer().await
    };
    assert_eq!(with_bug(None, story()), "1|100, UPDATE 1, ERROR:  40001");
    let passed = with_bug(Some("second-run-passes-a-departed-row"), story());
    assert_eq!(passed, "1|100, UPDATE 1, UPDATE 0, t, SELECT 1");
}

#[test]
fn a_deferred_triggers_notice_comes_before_its_error() {
    baton_simhost::run(1, async {
        let Stage { mut origin, mut home, .. } = Stage::new().await;
        home.run(&format!(
            "{INVOICES}; CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql
                AS $$ BEGIN RAISE NOTICE 'unbalanced'; RAISE 'refused'; END $$;
            CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON invoice INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION refuse()"
        ))
        .await;
        let charge = "UPDATE invoice SET paid = 5 WHERE id = 7";
        origin.exchange([parse("", charge), Request::Sync]).await;
        home.run("BEGIN; SELECT FROM invoice FOR UPDATE").await;
        origin.send([vec![bind("", "pay", &["0"]), execute("", 0)], pipeline(&[charge])].concat());
        sleep(Duration::from_millis(200)).await;
        home.run("COMMIT").await;
        let answer = origin.answer().await;
        assert!(answer.ends_with("NOTICE:  00000, ERROR:  P0001"), "{answer}");
        assert_eq!(baton_simhost::times_reached("errand: a routine raises an error"), 1);
    });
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

#[test]
fn a_second_run_that_follows_a_reader_of_the_new_row_does_not_miss_it() {
    lose_a_row_and_be_handed_back();
}

#[baton_bugs::open_bug("second-run-misses-a-row-it-saw", "ERROR:  40001")]
#[test]
fn nor_does_that_run_fail() {
    let answer = lose_a_row_and_be_handed_back();
    assert!(!answer.contains("ERROR"), "{answer}");
}

fn lose_a_row_and_be_handed_back() -> String {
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
        let answer = origin.answer().await;
        let outcome = home.ask("SELECT n, paid FROM tally, invoice").await;
        assert_ne!(outcome, "100|1, SELECT 1", "it missed the new row");
        answer
    })
}

#[test]
fn a_tail_that_has_lost_its_row_follows_no_reader_of_the_new_one() {
    lose_a_row_in_a_tail(&[]);
}

#[test]
fn a_tail_that_has_lost_its_row_and_misses_another_follows_no_reader_of_the_new_one() {
    lose_a_row_in_a_tail(&["UPDATE tally SET n = n + 1 WHERE id = 9"]);
}

#[baton_bugs::open_bug("rerun-tail-follows-a-later-commit", "ERROR:  40001")]
#[test]
fn nor_does_that_tail_fail() {
    let answer = lose_a_row_in_a_tail(&["UPDATE tally SET n = n + 1 WHERE id = 9"]);
    assert!(!answer.contains("ERROR"), "{answer}");
}

fn lose_a_row_in_a_tail(later: &'static [&'static str]) -> String {
    baton_simhost::run(1, async move {
        let stage = Stage::new().await;
        let node = &stage.origin_node;
        let sessions = futures::future::join_all((0..6).map(|_| node.connect())).await;
        let Ok([mut payer, mut holder, mut reader, mut adder, mut gate, mut late_gate]) =
            <[_; 6]>::try_from(sessions)
        else {
            unreachable!()
        };
        holder.run(INVOICES).await;
        holder.run("CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally SELECT generate_series(1, 5), 0").await;
        let [a, b, c, d, e] =
            [1, 2, 3, 4, 5].map(|id| format!("UPDATE tally SET n = n + 100 WHERE id = {id}"));
        let charge = "UPDATE invoice SET paid = paid + 5 WHERE id = 7";
        payer
            .exchange(
                [&a, &b, &c, &d, &e, charge]
                    .map(|it| parse("", it))
                    .into_iter()
                    .chain([Request::Sync]),
            )
            .await;
        for sql in later {
            payer.exchange([parse("", sql), Request::Sync]).await;
        }
        holder.run("BEGIN; DELETE FROM invoice; INSERT INTO invoice VALUES (7, 7, 1)").await;
        // After a wait, a pipeline's updates are additions. The adder's holds up the payer's second run.
        gate.run("BEGIN; SELECT FROM tally WHERE id IN (2, 5) FOR UPDATE").await;
        late_gate.run("BEGIN; SELECT FROM tally WHERE id = 4 FOR UPDATE").await;
        adder.send(pipeline(&[&e, &c, &d]));
        payer.send(pipeline(&[&[&*b, &c, &a, charge], later].concat()));
        sleep(Duration::from_millis(200)).await;
        gate.run("COMMIT").await;
        sleep(Duration::from_millis(200)).await;
        let copy = "UPDATE tally SET n = (SELECT paid FROM invoice) WHERE id = 1";
        reader.start_waiting(&format!("SELECT FROM tally WHERE id = 1 FOR UPDATE; {copy}")).await;
        holder.run("COMMIT").await;
        sleep(Duration::from_millis(200)).await;
        late_gate.run("COMMIT").await;
        let (.., answer) = futures::join!(reader.answer(), adder.answer(), payer.answer());
        let outcome = holder.ask("SELECT n, paid FROM tally, invoice WHERE tally.id = 1").await;
        assert_ne!(outcome, "101|1, SELECT 1", "it missed the new row");
        answer
    })
}

/// Both add to one row first, so the payer must find both of the opener's rows or neither.
#[test]
fn a_tail_that_has_lost_its_row_is_not_overtaken_by_another() {
    baton_simhost::run(1, async {
        let Stage { origin: mut payer, home: mut holder, origin_node: node, .. } =
            Stage::new().await;
        let (mut opener, mut gate, mut late_gate) =
            futures::join!(node.connect(), node.connect(), node.connect());
        holder.run(INVOICES).await;
        holder.run("CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally SELECT generate_series(1, 4), 0").await;
        let [a, b, c, d, new] =
            [1, 2, 3, 4, 9].map(|id| format!("UPDATE tally SET n = n + 5 WHERE id = {id}"));
        let pay = [&b, &a, "UPDATE invoice SET paid = paid + 5 WHERE id = 7", &d, &new];
        let open =
            [&c, &a, "INSERT INTO invoice VALUES (7, 7, 0)", "INSERT INTO tally VALUES (9, 0)"];
        for (session, steps) in [(&mut payer, &pay[..]), (&mut opener, &open[..])] {
            session.exchange(steps.iter().map(|it| parse("", it)).chain([Request::Sync])).await;
        }
        let pause = || sleep(Duration::from_millis(200));
        holder.run("BEGIN; DELETE FROM invoice").await;
        late_gate.run("BEGIN; SELECT FROM tally WHERE id = 4 FOR UPDATE").await;
        // After a wait, a pipeline's updates are additions.
        for (session, steps, id) in [(&mut payer, &pay[..], 2), (&mut opener, &open[..], 3)] {
            gate.run(&format!("BEGIN; SELECT FROM tally WHERE id = {id} FOR UPDATE")).await;
            session.send(pipeline(steps));
            pause().await;
            gate.run("COMMIT").await;
            pause().await;
            if id == 2 {
                holder.run("COMMIT").await;
                pause().await;
            }
        }
        late_gate.run("COMMIT").await;
        let answers = futures::join!(payer.answer(), opener.answer());
        assert!(!format!("{answers:?}").contains("ERROR"), "{answers:?}");
        let outcome = holder.ask("SELECT n - paid FROM tally, invoice WHERE tally.id = 9").await;
        assert_eq!(outcome, "0, SELECT 1", "it found one of the new rows");
    });
}
