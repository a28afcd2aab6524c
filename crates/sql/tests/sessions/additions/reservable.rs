//! Additions to a reservable column, by transactions that are sent statement by statement.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use super::*;

const DECLARE: &str = "ALTER TABLE account ALTER balance SET (reservable = true),
    ALTER small SET (reservable), ALTER COLUMN wide SET (reservable = 'on')";
const BALANCE: &str = "SELECT balance FROM account WHERE id = 1";

impl Stage {
    /// Sessions on alternate nodes, each in a block.
    async fn blocks<const N: usize>(&mut self) -> [Connection; N] {
        self.keeper.run(DECLARE).await;
        let mut sessions = Vec::new();
        for node in self.nodes.iter().cycle().take(N) {
            let mut session = node.connect().await;
            session.run("SET lock_timeout = '20s'; BEGIN").await;
            sessions.push(session);
        }
        sessions.try_into().ok().unwrap()
    }
}

fn story(test: impl AsyncFnOnce(Stage) + 'static) {
    baton_simhost::run(1, async { test(Stage::new().await).await });
}

fn add(amount: i32) -> String {
    update(&format!("balance = balance + {amount}"))
}

#[test]
fn additions_wait_for_no_other_and_each_transaction_sees_its_own() {
    story(async |mut stage| {
        let [mut a, mut b, mut c] = stage.blocks().await;
        for (session, amount) in [(&mut a, 1), (&mut b, 20), (&mut c, -50)] {
            assert_eq!(session.ask(&add(amount)).await, "UPDATE 1");
        }
        a.run(&format!("SAVEPOINT s; {}", add(300))).await;
        b.run("COMMIT").await;
        assert_eq!(a.ask(BALANCE).await, "421.00, SELECT 1");
        assert_eq!(c.ask("SELECT sum(balance) FROM account").await, "70.00, SELECT 1");
        a.run("ROLLBACK TO s").await;
        assert_eq!(a.ask(BALANCE).await, "121.00, SELECT 1");
        a.run("COMMIT").await;
        c.run("ROLLBACK").await;
        assert_eq!(c.ask(BALANCE).await, "121.00, SELECT 1");
    });
}

/// An open addition, an update beside it, and that update's answers if the first commits and aborts.
const MEETINGS: [[&str; 4]; 11] = [
    ["balance = balance - 60", "balance = balance - 40", "UPDATE 1", "UPDATE 1"],
    ["balance = balance - 60", "balance = balance - 40.01", "ERROR:  23514", "UPDATE 1"],
    ["balance = balance - 60", "balance = balance - 100.01", "ERROR:  23514", "ERROR:  23514"],
    ["balance = balance + 60", "balance = balance - 160", "UPDATE 1", "ERROR:  23514"],
    ["balance = balance + 60", "balance = balance + 840", "ERROR:  22003", "UPDATE 1"],
    ["small = small + 4", "small = small + 3", "UPDATE 1", "UPDATE 1"],
    ["small = small + 4", "small = small + 4", "ERROR:  22003", "UPDATE 1"],
    ["small = small - 4", "small = small + 12", "ERROR:  22003", "ERROR:  22003"],
    ["wide = wide + 5", "wide = wide - 5 IF wide >= 5", "UPDATE 1", "UPDATE 0"],
    ["wide = wide + 5", "wide = wide - 6 IF wide - 6 >= 0", "UPDATE 0", "UPDATE 0"],
    ["wide = wide + 1", "wide = wide + 9223372036854775807", "ERROR:  22003", "UPDATE 1"],
];

#[test]
fn an_addition_waits_only_if_its_answer_depends_on_an_open_one_and_then_holds_up_nobody() {
    catches("rule-25-doubtful-addition-fails", async |mut stage| {
        for [first, second, if_committed, if_aborted] in MEETINGS {
            for (ending, answer) in [("COMMIT", if_committed), ("ROLLBACK", if_aborted)] {
                stage.keeper.run("UPDATE account SET balance = 100, small = 32760, wide = 0").await;
                let [mut a, mut b, mut bystander] = stage.blocks().await;
                a.run(&update(first)).await;
                if if_committed == if_aborted {
                    b.send([query(&update(second))]);
                } else {
                    b.start_waiting(&update(second)).await;
                    bystander.run(&add(0)).await;
                    a.run(ending).await;
                }
                assert_eq!(b.answer().await, answer, "{second} at the {ending} of {first}");
            }
        }
    });
}

#[test]
fn any_open_addition_may_end_the_doubt_and_so_may_its_nodes_death() {
    story(async |mut stage| {
        let [mut large, mut small, mut waiter] = stage.blocks().await;
        large.run(&add(-60)).await;
        small.run(&format!("{}; SAVEPOINT s; {}", add(-10), add(-20))).await;
        waiter.start_waiting(&add(-30)).await;
        small.run("ROLLBACK TO s").await;
        assert_eq!(waiter.answer().await, "UPDATE 1");
        waiter.start_waiting(&add(-10)).await;
        stage.nodes[1].end_life().await;
        assert_eq!(waiter.answer().await, "UPDATE 1");
    });
}

#[test]
fn a_wait_in_doubt_is_a_wait_for_a_lock() {
    story(async |mut stage| {
        let [mut a, mut b] = stage.blocks().await;
        a.run(&add(-40)).await;
        b.run(&format!("{}; SAVEPOINT s; SET lock_timeout = 70", add(-40))).await;
        assert_eq!(b.ask(&add(-40)).await, "ERROR:  55P03");
        b.run("ROLLBACK TO s").await;
        a.start_waiting(&add(-40)).await;
        let blockers = stage.keeper.ask(&format!("SELECT pg_blocking_pids({})", a.key.pid)).await;
        assert_eq!(blockers, format!("{{{}}}, SELECT 1", b.key.pid));
        let mut answers = [b.ask(&add(-40)).await, a.answer().await];
        answers.sort();
        assert_eq!(answers, ["ERROR:  40P01", "UPDATE 1"]);
    });
}

#[test]
fn a_transaction_that_locks_a_row_after_adding_to_it_builds_on_all_additions() {
    catches("rule-26-own-addition-hides-the-others", async |mut stage| {
        let lock = "SELECT balance FROM account FOR UPDATE";
        for (sql, answer) in [
            ("UPDATE account SET balance = 2 * balance RETURNING balance", "222.00, UPDATE 1"),
            ("DELETE FROM account WHERE balance = 101", "DELETE 0"),
            (lock, "111.00, SELECT 1"),
            ("SELECT balance FROM account WHERE id = 1 FOR SHARE", "111.00, SELECT 1"),
            (
                "SELECT balance FROM account, generate_series(1, 2) FOR UPDATE OF account",
                "111.00, 111.00, SELECT 2",
            ),
        ] {
            stage.keeper.run("UPDATE account SET balance = 100").await;
            let [mut a, mut b] = stage.blocks().await;
            a.run(&add(1)).await;
            b.run(&add(10)).await;
            a.start_waiting(sql).await;
            b.run("COMMIT").await;
            assert_eq!(a.answer().await, answer, "{sql}");
        }
    });
}

#[test]
fn a_cursor_keeps_its_snapshot_when_its_transactions_addition_becomes_a_version() {
    catches("rule-26-cursor-sees-what-its-addition-is-put-on", async |mut stage| {
        let [mut a, mut b] = stage.blocks().await;
        a.run(&format!("{}; DECLARE c CURSOR FOR {BALANCE}; {}", add(1), add(2))).await;
        b.run(&format!("{}; COMMIT", add(10))).await;
        a.run("UPDATE account SET balance = 2 * balance").await;
        assert_eq!(a.ask("FETCH c").await, "101.00, FETCH 1");
        assert_eq!(a.ask(BALANCE).await, "226.00, SELECT 1");
    });
}

#[test]
fn a_key_sharer_that_finds_a_newer_row_sees_its_pending_additions() {
    // Each fetch races the folding of the addition that has just committed.
    const ROUNDS: usize = 24;
    catches("rule-26-key-sharer-skips-additions", async |mut stage| {
        let [mut sharer, mut open] = stage.blocks().await;
        for round in 1..=ROUNDS {
            sharer.run(&format!("DECLARE c{round} CURSOR FOR {BALANCE} FOR KEY SHARE")).await;
        }
        // An update under the strongest lock counts as a change of the key.
        stage.keeper.run("TABLE account FOR UPDATE; UPDATE account SET balance = 200").await;
        open.run(&add(1)).await;
        let mut adders = [stage.keeper, stage.nodes[1].connect().await];
        for round in 1..=ROUNDS {
            adders[(round + 1) % 2].run(&add(20)).await;
            let due = format!("{}.00, FETCH 1", 200 + 20 * round);
            assert_eq!(sharer.ask(&format!("FETCH c{round}")).await, due);
        }
    });
}

#[test]
fn a_key_sharer_sees_its_own_addition_after_its_snapshots_version_has_left_the_cell() {
    catches("rule-26-key-sharer-skips-additions", async |mut stage| {
        let [mut old, mut sharer] = stage.blocks().await;
        old.run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE account").await;
        stage.keeper.run("TABLE account FOR UPDATE; UPDATE account SET balance = 200").await;
        sharer.run(&format!("{}; DECLARE c CURSOR FOR {BALANCE} FOR KEY SHARE", add(1))).await;
        for _ in 0..500 {
            stage.keeper.run(&update("wide = wide + 1")).await;
        }
        assert_eq!(sharer.ask("FETCH c").await, "201.00, FETCH 1");
    });
}

/// More transactions than a cell has room for each add to its row, and then so many times more.
async fn crowd_adds_again(mut stage: Stage, between: &str, times: usize) {
    let (sessions, credit) = (stage.blocks::<300>().await, &update("wide = wide + 1, rough = 1"));
    let payments = Vec::from(sessions).into_iter().map(async |mut session| {
        assert_eq!(session.ask(credit).await, "UPDATE 1");
        sleep(Duration::from_millis(500)).await;
        for _ in 0..times {
            session.run(between).await;
            assert_eq!(session.ask(credit).await, "UPDATE 1");
        }
        session.run("COMMIT").await;
    });
    futures::future::join_all(payments).await;
    let sum = stage.keeper.ask("SELECT wide FROM account").await;
    assert_eq!(sum, format!("{}, SELECT 1", 300 * (1 + times)));
}

#[test]
fn a_crowd_that_fills_a_cell_can_add_to_it_again() {
    story(async |stage| crowd_adds_again(stage, "SELECT", 1).await);
    story(async |_| crowd_adds_again(Stage::without_sheets().await, "SELECT", 1).await);
}

#[test]
fn a_crowd_that_fills_a_cell_can_add_to_it_again_after_a_savepoint() {
    catches("first-additions-fill-their-cell", async |_| {
        crowd_adds_again(Stage::without_sheets().await, "SAVEPOINT s", 1).await;
    });
    story(async |_| crowd_adds_again(Stage::without_sheets().await, "SAVEPOINT s", 4).await);
}

#[test]
fn a_crowd_that_fills_a_cell_can_add_to_it_after_many_savepoints() {
    story(async |stage| crowd_adds_again(stage, "SAVEPOINT s", 20).await);
}

#[test]
fn a_crowd_that_fills_a_cell_does_not_pass_a_waiting_lock() {
    let crowd_meets_a_locker = async |mut stage: Stage| {
        let (sessions, credit) =
            (stage.blocks::<500>().await, &update("wide = wide + 1, rough = 1"));
        let (made, is_over) = (RefCell::new(Vec::new()), Cell::new(false));
        let crowd = Vec::from(sessions).into_iter().map(async |mut session| {
            while !is_over.get() {
                let sent = baton_host::now();
                assert_eq!(session.ask(credit).await, "UPDATE 1");
                made.borrow_mut().push(sent);
                sleep(Duration::from_millis(600 + baton_host::random_u64() % 300)).await;
                session.run("COMMIT; BEGIN").await;
            }
        });
        let locking = async {
            for _ in 0..2 {
                sleep(Duration::from_secs(1)).await;
                let asked = baton_host::now() + Duration::from_millis(200);
                stage.keeper.run(&format!("BEGIN; {BALANCE} FOR UPDATE")).await;
                assert_eq!(made.take().iter().filter(|&&sent| sent > asked).count(), 0);
                stage.keeper.run("ROLLBACK").await;
            }
            is_over.set(true);
        };
        futures::join!(futures::future::join_all(crowd), locking);
    };
    catches("line-lets-additions-pass-a-locker", async move |_| {
        crowd_meets_a_locker(Stage::without_sheets().await).await
    });
    story(crowd_meets_a_locker);
}

#[test]
fn a_lock_timeout_ends_a_wait_for_room_in_a_cell_that_keeps_moving() {
    let crowd_waits = async |mut stage: Stage| {
        let (sessions, credit) =
            (stage.blocks::<600>().await, &update("wide = wide + 1, rough = 1"));
        let payments = Vec::from(sessions).into_iter().zip(0..).map(async |(mut session, turn)| {
            session.run("SET lock_timeout = '300ms'").await;
            let (began, answer) = (baton_host::now(), session.ask(credit).await);
            assert!(began.elapsed() < Duration::from_millis(700), "{:?}", began.elapsed());
            sleep(Duration::from_millis(10 * turn)).await;
            session.run("COMMIT").await;
            answer
        });
        let answers = BTreeSet::from_iter(futures::future::join_all(payments).await);
        assert_eq!(Vec::from_iter(answers), ["ERROR:  55P03", "UPDATE 1"]);
    };
    story(async move |_| crowd_waits(Stage::without_sheets().await).await);
    let no_sheets = Some("additions-never-leave-their-cell");
    with_bug(no_sheets, async move { crowd_waits(Stage::new().await).await });
}

#[test]
fn functions_and_triggers_add_too_and_exception_blocks_undo_that() {
    story(async |mut stage| {
        let code = "CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
                UPDATE account SET wide = wide + 1 WHERE id = 1;
                BEGIN
                    UPDATE account SET small = small - 1 WHERE id = 1;
                    UPDATE account SET balance = balance - NEW.id WHERE id = 1;
                EXCEPTION WHEN check_violation THEN END;
                RETURN NULL;
            END';
            CREATE TRIGGER post AFTER INSERT ON note FOR EACH ROW EXECUTE FUNCTION post()";
        stage.keeper.run(code).await;
        let [mut a, mut b] = stage.blocks().await;
        a.run("INSERT INTO note VALUES (10), (500), (20)").await;
        b.run("INSERT INTO note VALUES (101), (70); COMMIT").await;
        a.run("COMMIT").await;
        assert_eq!(
            a.ask("SELECT balance, small, wide FROM account").await,
            "0.00|32757|5, SELECT 1"
        );
    });
}

#[test]
fn an_update_takes_its_lock_at_a_higher_level_with_returning_and_after_a_reset() {
    story(async |mut stage| {
        for (change, begin, rest) in [
            ("", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", ""),
            ("", "", "RETURNING balance"),
            ("ALTER TABLE account ALTER balance RESET (reservable)", "", ""),
            ("ALTER TABLE account ALTER balance SET (reservable = false)", "", ""),
        ] {
            let [mut a, mut b] = stage.blocks().await;
            a.run(&format!("PREPARE add AS {} {rest}; EXECUTE add; COMMIT AND CHAIN", add(1)))
                .await;
            stage.keeper.run(change).await;
            a.run(&format!("{begin}; EXECUTE add")).await;
            b.start_waiting(&update("wide = wide + 1")).await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, "UPDATE 1");
        }
    });
}

#[test]
fn the_setting_is_shown_as_an_option_and_refused_where_it_could_never_work() {
    story(async |Stage { mut keeper, .. }| {
        keeper.run(DECLARE).await;
        for (change, answer) in [
            ("rough SET (reservable = true)", "ERROR:  42804"),
            ("wide TYPE text", "ERROR:  42804"),
            ("whole SET (reservable = true)", "ERROR:  42P16"),
            ("wide SET (reservable = maybe)", "ERROR:  22023"),
            ("wide SET (reservable, reservable)", "ERROR:  22023"),
            ("wide SET (reserved = true)", "ERROR:  22023"),
            ("wide RESET (reservable = true)", "ERROR:  42601"),
            ("ranked SET (reservable = true)", "WARNING:  55000, ALTER TABLE"),
            ("wide TYPE numeric", "ALTER TABLE"),
            ("wide SET (n_distinct = -1)", "ALTER TABLE"),
            ("small RESET (reservable)", "ALTER TABLE"),
        ] {
            assert_eq!(
                keeper.ask(&format!("ALTER TABLE account ALTER {change}")).await,
                answer,
                "{change}"
            );
        }
        keeper.run("CREATE TABLE alike (LIKE account INCLUDING ALL); CREATE VIEW seen AS TABLE account").await;
        let shown =
            "SELECT attname, attoptions FROM pg_attribute WHERE attoptions IS NOT NULL ORDER BY 1";
        let expected =
            ["balance", "ranked", "wide"].map(|name| format!("{name}|{{reservable=true}}, "));
        assert_eq!(keeper.ask(shown).await, expected.concat() + "SELECT 3");
    });
}

#[test]
fn a_foreign_key_that_is_checked_without_its_leaf_still_holds() {
    catches("key-shared-without-joining", async |mut stage| {
        stage.keeper.run("ALTER TABLE note ADD FOREIGN KEY (id) REFERENCES account").await;
        let mut sessions: [_; 9] = stage.blocks().await;
        for session in sessions.iter_mut().step_by(2) {
            session.run("INSERT INTO note VALUES (1)").await;
        }
        let [earlier @ .., deleter, last] = &mut sessions;
        for session in earlier {
            session.run("ROLLBACK").await;
        }
        deleter.run(&add(1)).await;
        deleter.start_waiting("DELETE FROM account").await;
        last.run("ROLLBACK").await;
        assert_eq!(deleter.answer().await, "DELETE 1");
        assert_eq!(deleter.ask("INSERT INTO note VALUES (1)").await, "ERROR:  23503");
    });
}

#[test]
fn the_last_update_that_sets_a_column_beside_its_addition_wins() {
    catches("rule-26-earlier-setting-wins", async |mut stage| {
        let stamp = |n| update(&format!("balance = balance + {n}, free = free + 1, rough = {n}"));
        let row = "SELECT balance, free, rough FROM account";
        let [mut a, mut b, mut c, mut d] = stage.blocks().await;
        for (session, n) in [(&mut a, 1), (&mut b, 2), (&mut c, 4), (&mut d, 8)] {
            session.run(&stamp(n)).await;
        }
        assert_eq!(a.ask(row).await, "101.00|2.5|1, SELECT 1");
        for (mut session, ending, seen) in [
            (b, "COMMIT", "102.00|2.5|2"),
            (a, "COMMIT", "103.00|3.5|2"),
            (d, "COMMIT", "111.00|4.5|8"),
            (c, "SELECT FROM account FOR UPDATE; COMMIT", "115.00|5.5|8"),
        ] {
            session.run(ending).await;
            assert_eq!(session.ask(row).await, format!("{seen}, SELECT 1"));
        }
    });
}

#[test]
fn a_column_is_not_set_while_another_adds_to_it() {
    catches("rule-25-column-set-beside-an-amount", async |mut stage| {
        let [set, raise] =
            ["7.0", "free + 1"].map(|it| update(&format!("wide = wide + 1, free = {it}")));
        for (first, second, free) in [(&set, &raise, "8.0"), (&raise, &set, "7.0")] {
            let [mut a, mut b] = stage.blocks().await;
            a.run(first).await;
            b.start_waiting(second).await;
            a.run("COMMIT").await;
            assert_eq!(b.answer().await, "UPDATE 1");
            assert_eq!(b.ask("SELECT free FROM account").await, format!("{free}, SELECT 1"));
        }
    });
}

#[test]
fn two_batches_add_to_one_row_more_often_than_its_cell_has_room_for() {
    catches("rule-25-joined-addition-forgets-a-bound", async |mut stage| {
        let debit = update("wide = wide - 1, rough = i IF wide > -1200");
        let batch = format!("DO 'BEGIN FOR i IN 1..600 LOOP {debit}; END LOOP; END'");
        let [mut a, mut b, mut c] = stage.blocks().await;
        a.run(&format!("{batch}; SAVEPOINT s; {batch}; ROLLBACK TO s")).await;
        b.run(&batch).await;
        c.start_waiting(&update("wide = wide - 1")).await;
        b.run("COMMIT").await;
        assert_eq!(
            a.ask("SELECT wide, rough FROM account; COMMIT").await,
            "-1200|600, SELECT 1, COMMIT"
        );
        assert_eq!(c.answer().await, "UPDATE 1");
    });
}

#[test]
fn a_row_on_the_verge_of_overflow_keeps_its_additions() {
    story(async |mut stage| {
        let schema = "CREATE TABLE long (id int PRIMARY KEY, n int, tag text, pad text);
            INSERT INTO long SELECT g, 0, '', repeat('x', g) FROM generate_series(1880, 2040, 5) g;
            ALTER TABLE long ALTER n SET (reservable)";
        stage.keeper.run(schema).await;
        let mut a = stage.nodes[0].connect().await;
        for id in (1880..=2040).step_by(5) {
            let add = format!("UPDATE long SET n = n + 1, tag = repeat('t', 40) WHERE id = {id}");
            let read = format!("SELECT n FROM long WHERE id = {id}");
            a.run(&format!("{add}; COMMIT; BEGIN; {add}; DECLARE c CURSOR FOR {read}")).await;
            stage.keeper.run(&format!("{read} FOR KEY SHARE")).await;
            a.run(&format!("UPDATE long SET n = 5 * n, pad = upper(pad) WHERE id = {id}")).await;
            let answer = a.ask(&format!("FETCH c; COMMIT; {read}")).await;
            assert_eq!(answer, "2, FETCH 1, COMMIT, 10, SELECT 1", "{id} bytes");
        }
    });
}

#[test]
fn sums_facts_of_the_session_and_unproven_checks_take_no_lock() {
    for (change, set, answer) in [
        ("ADD CHECK (id > 0) NOT VALID", "balance = balance + 5", "110.00|0"),
        ("ADD CHECK (balance < 500) NOT VALID", "balance = balance + 5", "110.00|0"),
        ("ADD CHECK (now() > '1970-01-02' OR id > 0)", "balance = balance + 5", "110.00|0"),
        ("DROP free", "balance = 2 + (balance + 5) - 0.25, wide = wide + 5 - 1", "113.50|8"),
        ("DROP free", "wide = wide + 1, unset = length(current_user)", "100.00|2"),
    ] {
        story(async move |mut stage| {
            stage.keeper.run(&format!("ALTER TABLE account {change}")).await;
            let mut sessions = stage.blocks::<2>().await;
            for (sql, tag) in [(update(set), "UPDATE 1"), ("COMMIT".into(), "COMMIT")] {
                for session in &mut sessions {
                    assert_eq!(session.ask(&sql).await, tag, "{set} after {change}");
                }
            }
            let row = stage.keeper.ask("SELECT balance, wide FROM account").await;
            assert_eq!(row, format!("{answer}, SELECT 1"));
        });
    }
}

#[test]
fn an_addition_fails_on_a_check_that_its_row_never_met_and_on_a_sum_that_overflows_halfway() {
    story(async |mut stage| {
        let keeper = &mut stage.keeper;
        keeper.run(&format!("{DECLARE}; UPDATE account SET wide = 9223372036854775800")).await;
        for (set, answer) in [
            ("wide = wide + 8 - 8", "ERROR:  22003"),
            ("wide = wide + 7 - 7", "UPDATE 1"),
            ("small = small + 8::int2 - 8::int2", "ERROR:  22003"),
            ("small = small + 8 - 8", "UPDATE 1"),
        ] {
            assert_eq!(keeper.ask(&update(set)).await, answer, "{set}");
        }
        keeper.run("ALTER TABLE account ADD CHECK (balance < 50) NOT VALID").await;
        assert_eq!(keeper.ask(&add(-1)).await, "ERROR:  23514");
        assert_eq!(keeper.ask(&add(-60)).await, "UPDATE 1");
        keeper.run("ALTER TABLE account ADD CHECK (id > 1) NOT VALID").await;
        assert_eq!(keeper.ask(&add(1)).await, "ERROR:  23514");
        assert_eq!(keeper.ask(BALANCE).await, "40.00, SELECT 1");
    });
}
