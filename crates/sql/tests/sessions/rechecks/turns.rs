//! A lock has one owner, and whoever waits for it gets a turn while others keep taking it.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_sql::Request;

use super::near_and_far;
use crate::harness::{Cluster, Connection, bind, bytes, execute, parse, query};

const ACCOUNTS: &str = "CREATE TABLE account (id int PRIMARY KEY, balance int);
                        CREATE TABLE entry (account int REFERENCES account);
                        INSERT INTO account VALUES (1, 0), (2, 0)";
const ADD: [&str; 2] = [
    "UPDATE account SET balance = balance + 1 WHERE id = 1",
    "UPDATE account SET balance = balance + 1 WHERE id = 2",
];

/// Clients of the first node keep running transactions that each stay open for `millis`. Beside
/// them, `waiter` runs on node `waiters_node`, and must end within 5 s.
fn check(
    busy: &'static [&str],
    millis: u64,
    waiters_node: usize,
    waiter: impl AsyncFnOnce(&mut Connection) + 'static,
) {
    baton_simhost::run(1, async move {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let mut session = nodes[waiters_node].connect().await;
        session.run(ACCOUNTS).await;
        let (hold, end) =
            (Duration::from_millis(millis), Cell::new(now() + Duration::from_secs(9)));
        let client = async |(number, sql): (usize, &&str)| {
            let mut session = nodes[0].connect().await;
            sleep(hold * number as u32 / busy.len() as u32).await;
            while now() < end.get() {
                session.run(&format!("BEGIN; {sql}")).await;
                sleep(hold).await;
                session.run("COMMIT").await;
            }
        };
        let wait = async {
            sleep(Duration::from_secs(1)).await;
            let start = now();
            waiter(&mut session).await;
            end.set(start);
            assert!(start.elapsed() < Duration::from_secs(5), "it took {:?}", start.elapsed());
        };
        futures::join!(futures::future::join_all(busy.iter().enumerate().map(client)), wait);
    });
}

#[test]
fn a_pipeline_keeps_its_turn_at_one_row_while_clients_take_turns_at_another() {
    check(&[ADD[0], ADD[1], ADD[0], ADD[1]], 300, 0, async |session| {
        session.exchange([parse("a", ADD[0]), parse("b", ADD[1]), Request::Sync]).await;
        let run = ["a", "b"].into_iter().flat_map(|name| [bind("", name, &[]), execute("", 0)]);
        session.send(run.chain([Request::Sync]));
        assert_eq!(session.answer().await, "UPDATE 1, UPDATE 1");
    });
}

#[test]
fn a_payer_on_another_node_gets_a_row_that_its_foreign_key_has_locked() {
    const PAY: &str = "INSERT INTO entry VALUES (1); UPDATE account SET balance = 5 WHERE id = 1";
    check(&[PAY; 4], 10, 1, async |session| session.run(PAY).await);
}

#[test]
fn sharers_of_an_advisory_lock_queue_behind_a_waiter() {
    for node in [0, 1] {
        check(&["SELECT pg_advisory_xact_lock_shared(7)"; 4], 150, node, async |session| {
            session.run("SELECT pg_advisory_xact_lock(7)").await;
        });
    }
}

#[test]
fn sharers_of_a_table_queue_behind_a_waiter() {
    for node in [0, 1] {
        for waiter in ["BEGIN; LOCK account; COMMIT", ADD[0]] {
            check(&["LOCK account IN SHARE MODE"; 4], 150, node, async move |session| {
                session.run(waiter).await;
            });
        }
    }
}

#[test]
fn sharers_of_a_table_queue_behind_a_waiter_though_both_have_read_it() {
    for node in [0, 1] {
        for first in ["", "TABLE account;"] {
            for waiter in ["LOCK account IN EXCLUSIVE MODE", ADD[0]] {
                const REPORT: &str = "TABLE account; LOCK account IN SHARE MODE";
                check(&[REPORT; 4], 150, node, async move |session| {
                    session.run(&format!("BEGIN; {first} {waiter}; COMMIT")).await;
                });
            }
        }
    }
}

#[test]
fn lockers_that_have_read_a_table_queue_behind_a_change_that_came_before_their_read() {
    const SHARERS: &[&str] = &["TABLE account; LOCK account IN SHARE MODE"; 4];
    const BUILDERS: &[&str] = &["TABLE account; LOCK account IN SHARE UPDATE EXCLUSIVE MODE"; 4];
    for node in [0, 1] {
        for busy in [SHARERS, BUILDERS] {
            check(busy, 150, node, async |session| {
                session.run("ALTER TABLE account ADD note text").await;
            });
        }
    }
}

/// Tells a story with sessions on the nodes of each of these placements.
fn placed<const N: usize>(
    placements: &[[usize; N]],
    story: impl AsyncFn([Connection; N]) + Copy + 'static,
) {
    for &placement in placements {
        baton_simhost::run(1, async move {
            let cluster = Cluster::new();
            let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
            let mut sessions = Vec::new();
            for node in placement {
                sessions.push(nodes[node].connect().await);
            }
            sessions[0].run(ACCOUNTS).await;
            story(sessions.try_into().ok().unwrap()).await;
        });
    }
}

#[test]
fn a_try_passes_no_waiter_but_those_that_it_holds_up() {
    let placements = &[[0, 0, 0], [0, 0, 1], [0, 1, 0], [0, 1, 1]];
    placed(placements, async |[mut holder, mut waiter, mut late]| {
        const TRY: &str = "SELECT pg_try_advisory_lock_shared(7)";
        holder.run("SELECT pg_advisory_lock_shared(7)").await;
        waiter.start_waiting("SELECT FROM pg_advisory_lock(7)").await;
        assert_eq!(late.ask(TRY).await, "f, SELECT 1");
        assert_eq!(holder.ask("SELECT pg_try_advisory_xact_lock_shared(7)").await, "t, SELECT 1");
        holder.run("SELECT pg_advisory_unlock_all()").await;
        waiter.answer().await;
        waiter.run("SELECT pg_advisory_unlock_all()").await;
        assert_eq!(late.ask(TRY).await, "t, SELECT 1");
    });
    placed(placements, async |[mut holder, mut waiter, mut late]| {
        const TRY: &str = "BEGIN; LOCK account IN SHARE MODE NOWAIT";
        holder.run(TRY).await;
        waiter.start_waiting("BEGIN; LOCK account").await;
        assert_eq!(late.ask(TRY).await, "BEGIN, ERROR:  55P03");
        late.run("ROLLBACK").await;
    });
}

#[test]
fn a_user_of_a_table_passes_all_who_queue_behind_a_change_that_waits_for_it() {
    placed(
        &[[0, 0, 0], [0, 0, 1], [0, 1, 0], [0, 1, 1]],
        async |[mut user, mut change, mut late]| {
            user.run("BEGIN; TABLE entry").await;
            change.start_waiting("ALTER TABLE entry ADD note text").await;
            late.start_waiting("CREATE INDEX ON entry (account)").await;
            user.run("TRUNCATE entry; COMMIT").await;
            assert_eq!(
                [change.answer().await, late.answer().await],
                ["ALTER TABLE", "CREATE INDEX"]
            );
        },
    );
}

#[test]
fn a_user_of_a_table_passes_a_waiting_change_that_came_after_it() {
    placed(
        &[[0; 3], [0, 0, 1], [0, 1, 0], [0, 1, 1]],
        async |[mut sharer, mut change, mut user]| {
            user.run("BEGIN; TABLE entry").await;
            sharer.run("BEGIN; LOCK entry IN SHARE MODE").await;
            change.start_waiting("ALTER TABLE entry ADD note text").await;
            user.run("TABLE entry; LOCK entry IN SHARE MODE NOWAIT").await;
        },
    );
}

#[test]
fn a_user_of_a_table_leaves_the_queue_when_a_change_begins_to_wait_for_it() {
    let placements = &[[0; 4], [0, 0, 0, 1], [0, 1, 0, 0], [0, 0, 1, 1], [0, 1, 1, 0]];
    placed(placements, async |[mut sharer, mut change, mut late, mut user]| {
        user.run("BEGIN; TABLE entry").await;
        sharer.run("BEGIN; LOCK entry IN SHARE MODE").await;
        change.run("BEGIN; LOCK entry IN SHARE MODE").await;
        late.start_waiting("CREATE INDEX ON entry (account)").await;
        user.start_waiting("LOCK entry IN SHARE MODE; COMMIT").await;
        change.start_waiting("ALTER TABLE entry ADD note text; COMMIT").await;
        sharer.run("COMMIT").await;
        let answers = [user.answer().await, change.answer().await, late.answer().await];
        assert_eq!(answers, ["LOCK TABLE, COMMIT", "ALTER TABLE, COMMIT", "CREATE INDEX"]);
    });
}

#[test]
fn a_user_of_a_table_passes_the_queue_once_a_change_has_come_to_its_head() {
    let placements = &[[0; 4], [0, 0, 0, 1], [0, 1, 0, 0], [0, 0, 1, 1], [0, 1, 1, 0]];
    placed(placements, async |[mut sharer, mut change, mut late, mut user]| {
        user.run("BEGIN; TABLE entry").await;
        sharer.run("BEGIN; LOCK entry IN SHARE MODE").await;
        change.start_waiting("ALTER TABLE entry ADD note text").await;
        late.start_waiting("CREATE INDEX ON entry (account)").await;
        user.start_waiting("LOCK entry IN EXCLUSIVE MODE; COMMIT").await;
        sharer.run("COMMIT").await;
        let answers = [user.answer().await, change.answer().await, late.answer().await];
        assert_eq!(answers, ["LOCK TABLE, COMMIT", "ALTER TABLE", "CREATE INDEX"]);
    });
}

#[test]
fn sharers_of_an_advisory_lock_queue_behind_one_that_wants_it_alone() {
    for node in [0, 1] {
        check(&["SELECT pg_advisory_xact_lock_shared(7)"; 4], 150, node, async |session| {
            session.run("SELECT pg_advisory_xact_lock_shared(7), pg_advisory_xact_lock(7)").await;
        });
    }
}

#[test]
fn sharers_of_a_table_queue_behind_one_that_wants_it_alone() {
    for node in [0, 1] {
        check(&["LOCK account IN SHARE MODE"; 4], 150, node, async |session| {
            session.run("BEGIN; LOCK account IN SHARE MODE; LOCK account; COMMIT").await;
        });
    }
}

#[test]
fn a_sharer_that_wants_the_lock_alone_holds_back_newcomers_only_while_it_waits() {
    let placements = &[[0, 0, 0], [0, 0, 1], [0, 1, 0], [0, 1, 1]];
    placed(placements, async |[mut holder, mut waiter, mut late]| {
        const SHARE: &str = "SELECT FROM pg_advisory_lock_shared(7)";
        holder.run(SHARE).await;
        waiter.run(&format!("{SHARE}; SET lock_timeout = '30s'")).await;
        waiter.start_waiting("SELECT FROM pg_advisory_lock(7)").await;
        assert_eq!(late.ask("SELECT pg_try_advisory_lock_shared(7)").await, "f, SELECT 1");
        holder.run("SELECT pg_advisory_xact_lock_shared(7)").await;
        late.start_waiting(SHARE).await;
        assert_eq!(waiter.answer().await, "ERROR:  55P03");
        assert_eq!(late.answer().await, ", SELECT 1");
    });
}

#[test]
fn a_waiter_that_gave_up_holds_back_no_try() {
    placed(&[[0, 0, 0], [0, 0, 1], [0, 1, 0]], async |[mut holder, mut waiter, mut late]| {
        holder.run("SELECT pg_advisory_lock_shared(7)").await;
        waiter
            .run("BEGIN; SET lock_timeout = '1s'; INSERT INTO entry VALUES (1); SAVEPOINT s")
            .await;
        assert_eq!(waiter.ask("SELECT pg_advisory_xact_lock(7)").await, "ERROR:  55P03");
        assert_eq!(late.ask("SELECT pg_try_advisory_lock_shared(7)").await, "t, SELECT 1");
    });
}

#[test]
fn a_reader_does_not_wait_behind_builders_of_indexes() {
    placed(&[[0; 5], [0, 0, 1, 0, 0]], async |[mut a, mut b, mut c, mut d, mut reader]| {
        a.run("BEGIN; LOCK account").await;
        b.start_waiting("BEGIN; LOCK account").await;
        c.start_waiting("BEGIN; CREATE INDEX ON account (balance)").await;
        d.start_waiting("BEGIN; CREATE INDEX ON account (balance, id)").await;
        reader.start_waiting("SET lock_timeout = '30s'; SELECT count(*) FROM account").await;
        a.run("COMMIT").await;
        b.answer().await;
        sleep(Duration::from_millis(200)).await;
        b.run("COMMIT").await;
        assert_eq!(reader.answer().await, "SET, 2, SELECT 1");
    });
}

#[test]
fn a_child_does_not_wait_behind_updates_of_its_parents_other_columns() {
    placed(&[[0; 4], [0, 1, 0, 0], [1, 0, 0, 0]], async |[mut a, mut b, mut c, mut child]| {
        a.run("BEGIN; SELECT FROM account FOR UPDATE").await;
        b.start_waiting(&format!("BEGIN; {}", ADD[0])).await;
        c.start_waiting(&format!("BEGIN; {}", ADD[0])).await;
        child.start_waiting("SET lock_timeout = '30s'; INSERT INTO entry VALUES (1)").await;
        a.run("COMMIT").await;
        assert_eq!(child.answer().await, "SET, INSERT 0 1");
    });
}

#[test]
fn a_sharer_goes_on_when_the_waiter_ahead_of_it_gives_up() {
    placed(&[[0; 3], [0, 0, 1], [0, 1, 0]], async |[mut holder, mut waiter, mut late]| {
        const SHARE: &str = "BEGIN; SET lock_timeout = '30s'; LOCK account IN SHARE MODE";
        holder.run(SHARE).await;
        waiter.start_waiting("BEGIN; SET lock_timeout = '10s'; LOCK account").await;
        late.start_waiting(SHARE).await;
        assert_eq!(late.answer().await, "BEGIN, SET, LOCK TABLE");
    });
}

#[test]
fn a_reader_gets_its_turn_among_lockers_of_a_table() {
    check(&["LOCK account"; 3], 20, 1, async |session| session.run("TABLE account").await);
}

#[test]
fn a_question_about_outcomes_frees_no_advisory_lock() {
    near_and_far("", async |[mut a, mut b, _]| {
        let own_id = async |session: &mut Connection| {
            let answer = session.ask("SELECT pg_current_xact_id()").await;
            answer.split(',').next().unwrap().parse::<u64>().unwrap()
        };
        let before = own_id(&mut a).await;
        a.run("SELECT pg_advisory_lock(1)").await;
        let after = own_id(&mut a).await;
        assert!(before + 1 < after, "the lock has an ID of its own");
        for id in before + 1..after {
            assert_eq!(b.ask(&format!("SELECT baton_outcome('{id}')")).await, "aborted, SELECT 1");
        }
        assert_eq!(b.ask("SELECT pg_try_advisory_lock(1)").await, "f, SELECT 1");
    });
}

/// Has `b` abort the transaction of `a`, which took its locks before it had an ID, and is now idle.
async fn abort_by_question(a: &mut Connection, b: &mut Connection) {
    a.run("BEGIN; SELECT pg_advisory_lock(2), pg_advisory_xact_lock(1); TABLE entry").await;
    a.run(ADD[0]).await;
    let id = a.ask("SELECT pg_current_xact_id()").await.replace(", SELECT 1", "");
    assert_eq!(b.ask(&format!("SELECT baton_outcome('{id}')")).await, "aborted, SELECT 1");
}

#[test]
fn a_transaction_that_a_question_aborts_loses_its_advisory_locks_and_its_session_none() {
    near_and_far(ACCOUNTS, async |[mut a, mut b, _]| {
        abort_by_question(&mut a, &mut b).await;
        assert_eq!(b.ask("SELECT pg_try_advisory_lock(1)").await, "t, SELECT 1");
        assert_eq!(b.ask("SELECT pg_try_advisory_lock(2)").await, "f, SELECT 1");
        assert_eq!(a.ask("SELECT pg_try_advisory_xact_lock(1)").await, "ERROR:  40001");
        a.run("ROLLBACK").await;
        assert_eq!(a.ask("SELECT pg_try_advisory_lock(1)").await, "f, SELECT 1");
    });
}

#[test]
fn a_transaction_that_a_question_aborts_loses_its_table_locks() {
    near_and_far(ACCOUNTS, async |[mut a, mut b, _]| {
        abort_by_question(&mut a, &mut b).await;
        assert_eq!(b.ask("SET lock_timeout = '1s'; DROP TABLE entry").await, "SET, DROP TABLE");
        assert_eq!(a.ask("COMMIT").await, "ERROR:  40001");
    });
}

#[test]
fn a_transaction_that_a_question_aborts_loses_its_table_locks_in_the_middle_of_a_copy() {
    near_and_far(ACCOUNTS, async |[mut a, mut b, _]| {
        a.run("BEGIN").await;
        let id = a.ask("SELECT pg_current_xact_id()").await.replace(", SELECT 1", "");
        a.send([query("COPY entry FROM STDIN"), Request::CopyData(bytes("1\n"))]);
        sleep(Duration::from_millis(300)).await;
        assert_eq!(b.ask(&format!("SELECT baton_outcome('{id}')")).await, "aborted, SELECT 1");
        assert_eq!(b.ask("SET lock_timeout = '1s'; DROP TABLE entry").await, "SET, DROP TABLE");
        a.send([Request::CopyData(bytes("2\n")), Request::CopyDone]);
        assert_eq!(a.answer().await, "ERROR:  40001");
    });
}

#[test]
fn a_transaction_that_a_question_aborts_loses_its_table_locks_while_its_client_does_not_read() {
    near_and_far(ACCOUNTS, async |[mut a, mut b, _]| {
        a.run("INSERT INTO entry SELECT 1 FROM generate_series(1, 3000); COMMIT; BEGIN").await;
        let id = a.ask("SELECT pg_current_xact_id()").await.replace(", SELECT 1", "");
        a.set_reading(false);
        a.start_waiting("TABLE entry").await;
        assert_eq!(b.ask(&format!("SELECT baton_outcome('{id}')")).await, "aborted, SELECT 1");
        assert_eq!(b.ask("SET lock_timeout = '1s'; DROP TABLE entry").await, "SET, DROP TABLE");
        a.set_reading(true);
        assert!(a.answer().await.ends_with("1, ERROR:  40001"));
    });
}

#[test]
fn each_of_a_thousand_sharers_of_an_advisory_lock_is_listed() {
    baton_simhost::run(1, async {
        let (node, mut sessions) = (Cluster::new().start_node(1).await, Vec::new());
        for _ in 0..1000 {
            let session = sessions.push_mut(node.connect().await);
            assert_eq!(session.ask("SELECT pg_try_advisory_lock_shared(7)").await, "t, SELECT 1");
        }
        sessions[500].run("SELECT pg_advisory_unlock_shared(7)").await;
        let listed = "SELECT count(*), count(DISTINCT pid) FROM pg_locks WHERE objid = 7";
        assert_eq!(sessions[0].ask(listed).await, "999|999, SELECT 1");
    });
}

#[test]
fn a_try_does_not_wait_for_room_among_a_rows_lockers() {
    baton_simhost::run(1, async {
        let ungrouped = baton_transactions::Config { max_lock_groups: 0, ..Default::default() };
        let (node, mut sessions) = (Cluster::new().start_node_with(1, ungrouped).await, Vec::new());
        let mut answer = String::new();
        while !answer.ends_with("f, SELECT 1") {
            let session = sessions.push_mut(node.connect().await);
            session.run("SET lock_timeout = '1s'").await;
            answer = session.ask("BEGIN; SELECT pg_try_advisory_xact_lock_shared(7)").await;
            assert!(!answer.contains("ERROR") && sessions.len() < 1000, "{answer}");
        }
    });
}
