//! What clients see when their node is evicted, cut off or drained (rules 5 and 17).

use std::time::Duration;

use baton_host::sleep;
use baton_membership::Channel;
use baton_sql::Request::{self, Flush, Sync};

use crate::harness::*;

/// Runs a test with three nodes, and a table whose one row is `(1, 0)`.
fn with_nodes(test: impl AsyncFnOnce(&Cluster, &[Node]) + 'static) {
    baton_simhost::run(1, async move {
        let cluster = Cluster::new();
        let nodes =
            [cluster.start_node(1).await, cluster.start_node(2).await, cluster.start_node(3).await];
        let mut session = nodes[0].connect().await;
        session.run("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)").await;
        test(&cluster, &nodes).await;
    });
}

fn cut_off(cluster: &Cluster, nodes: &[Node]) {
    for other in [cluster.storage(), nodes[1].machine, nodes[2].machine] {
        nodes[0].machine.link_to(other).cut();
        other.link_to(nodes[0].machine).cut();
    }
}

#[test]
fn a_session_outside_a_block_ends_with_its_life_and_without_a_word() {
    let reset = "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL";
    let before =
        ["UPDATE t SET v = 1", "SELECT pg_advisory_lock(1)", "SELECT baton_next_xact_id()"];
    for (before, next) in
        before.into_iter().flat_map(|it| ["", reset, "DISCARD ALL"].map(|next| (it, next)))
    {
        with_nodes(async move |cluster, nodes| {
            let mut session = nodes[0].connect().await;
            session.run(before).await;
            if !next.is_empty() {
                cut_off(cluster, nodes);
                session.send([query(next)]);
                sleep(Duration::from_millis(10)).await;
            }
            nodes[0].end_life().await;
            assert_eq!(session.answer().await, "<closed>", "{before}; {next}");
        });
    }
}

#[test]
fn an_open_block_is_told_that_its_session_ends_whatever_it_tries_next() {
    for next in ["SELECT 1", "COMMIT", "ROLLBACK TO s", "RELEASE s", "CLOSE ALL"] {
        with_nodes(async move |_, nodes| {
            let mut session = nodes[0].connect().await;
            session.run("BEGIN; UPDATE t SET v = 1; SAVEPOINT s").await;
            nodes[0].end_life().await;
            sleep(Duration::from_secs(2)).await;
            assert_eq!(session.ask(next).await, "FATAL:  57P01, <closed>");
            assert_eq!(nodes[0].connect().await.ask("SELECT v FROM t").await, "0, SELECT 1");
        });
    }
}

#[test]
fn an_implicit_transaction_that_was_lost_gets_no_answer_to_its_sync() {
    with_nodes(async |_, nodes| {
        let mut session = nodes[0].connect().await;
        session.send([parse("", "UPDATE t SET v = 1"), bind("", "", &[]), execute("", 0), Flush]);
        while session.next_reply().await != "UPDATE 1" {}
        nodes[0].end_life().await;
        assert_eq!(session.exchange([Sync]).await, ["<closed>"]);
        assert_eq!(nodes[1].connect().await.ask("SELECT v FROM t").await, "0, SELECT 1");
    });
}

#[test]
fn a_fault_behind_a_commit_is_not_told_as_an_error() {
    for behind in ["SELECT pg_sleep(1)", "BEGIN; SELECT pg_sleep(1)"] {
        with_nodes(async move |_, nodes| {
            let mut session = nodes[0].connect().await;
            session.send([query(&format!("BEGIN; UPDATE t SET v = 1; COMMIT; {behind}"))]);
            sleep(Duration::from_millis(100)).await;
            nodes[0].end_life().await;
            let answer = session.answer().await;
            assert_eq!(answer.replace(", BEGIN", ""), "BEGIN, UPDATE 1, COMMIT, <closed>");
        });
    }
}

#[test]
fn a_block_that_is_sent_over_two_syncs_commits_whole_or_not_at_all() {
    with_nodes(async |_, nodes| {
        let mut other = nodes[1].connect().await;
        other.run("CREATE TABLE record (n int); INSERT INTO t VALUES (2, 0)").await;
        let add = ["UPDATE t SET v = v + 1 WHERE k = 1", "UPDATE t SET v = v + 1 WHERE k = 2"];
        // Somewhere among these delays, the life ends while the blocks are being fetched.
        for micros in (0..1500).step_by(100) {
            let mut session = nodes[0].connect().await;
            let (first, second) = ([parse("a", add[0]), parse("b", add[1])], [Sync]);
            session.exchange(first.into_iter().chain(second)).await;
            other.run("UPDATE t SET v = v").await;
            let mut requests = pipeline(&["BEGIN"]);
            requests.splice(
                3..3,
                ["a", "b"].into_iter().flat_map(|it| [bind("", it, &[]), execute("", 0)]),
            );
            session.send(
                requests.into_iter().chain(pipeline(&["INSERT INTO record VALUES (1)", "COMMIT"])),
            );
            sleep(Duration::from_micros(micros)).await;
            nodes[0].end_life().await;
            sleep(Duration::from_secs(3)).await;
            let is_whole = "SELECT min(v) = (SELECT count(*) FROM record) FROM t";
            assert_eq!(other.ask(is_whole).await, "t, SELECT 1", "{micros}");
        }
    });
}

#[test]
fn a_node_that_is_cut_off_shows_nothing_of_its_cache() {
    let statements = [
        "UPDATE t SET v = 5 WHERE k = 1 RETURNING v",
        "INSERT INTO t VALUES (1, 1)",
        "SELECT missing FROM t",
    ];
    for statement in statements {
        with_nodes(async move |cluster, nodes| {
            let mut session = nodes[0].connect().await;
            session.run("UPDATE t SET v = 0; COMMIT; BEGIN; UPDATE t SET v = 0").await;
            cut_off(cluster, nodes);
            session.send(pipeline(&[statement]));
            let answer = session.answer().await;
            assert_eq!(answer, "FATAL:  57P01, <closed>", "{statement}");
        });
    }
}

#[test]
fn a_commit_of_unknown_outcome_closes_the_connection_without_a_word() {
    with_nodes(async |_, nodes| {
        let (mut session, mut other) = (nodes[0].connect().await, nodes[1].connect().await);
        let mut unknown = 0;
        // Somewhere among these delays, the life ends between the append and its answer.
        for micros in (0..4000).step_by(100) {
            let xid =
                session.ask("BEGIN; UPDATE t SET v = v + 1; SELECT pg_current_xact_id()").await;
            let xid = xid.split(", ").nth(2).unwrap().to_owned();
            session.send([query("COMMIT")]);
            sleep(Duration::from_micros(micros)).await;
            nodes[0].end_life().await;
            let answer = session.answer().await;
            let outcome = other.ask(&format!("SELECT baton_outcome('{xid}')")).await;
            match &*answer {
                "COMMIT" => assert_eq!(outcome, "committed, SELECT 1"),
                "FATAL:  57P01, <closed>" => assert_eq!(outcome, "aborted, SELECT 1"),
                _ => assert_eq!(answer, "<closed>"),
            }
            unknown += u32::from(answer == "<closed>");
            sleep(Duration::from_secs(3)).await;
            session = nodes[0].connect().await;
        }
        assert!(unknown > 0);
    });
}

#[test]
fn a_node_that_stays_out_closes_its_sessions_and_refuses_new_ones() {
    with_nodes(async |cluster, nodes| {
        let mut session = nodes[0].connect().await;
        cut_off(cluster, nodes);
        assert_eq!(session.answer().await, "<closed>");
        let refusal = nodes[0].connect_with(&[("user", "baton")]).await.err().unwrap();
        assert_eq!(refusal.state.code(), "57P03");
    });
}

#[test]
fn a_drain_lets_an_open_transaction_commit() {
    with_nodes(async |_, nodes| {
        let (mut idle, mut busy) = (nodes[0].connect().await, nodes[0].connect().await);
        busy.run("BEGIN; UPDATE t SET v = 1").await;
        let engine = nodes[0].engine.clone();
        let drained =
            nodes[0].machine.call(async move { engine.drain(Duration::from_secs(2)).await });
        let clients = async {
            assert_eq!(idle.answer().await, "FATAL:  57P01, <closed>");
            assert_eq!(busy.ask("COMMIT").await, "COMMIT");
            let pause = std::time::Duration::from_millis(100);
            assert!(baton_host::timeout(pause, busy.answer()).await.is_err(), "it is too soon");
            assert_eq!(busy.ask("UPDATE t SET v = 2").await, "FATAL:  57P01");
            assert_eq!(busy.ask("UPDATE t SET v = 2").await, "FATAL:  57P01, <closed>");
        };
        futures::future::join(drained, clients).await;
    });
}

#[test]
fn a_drain_lets_the_rest_of_a_call_through_and_ends_its_refusal_with_ready_for_query() {
    with_nodes(async |_, nodes| {
        let mut session = nodes[0].connect().await;
        session.run("BEGIN; UPDATE t SET v = 1").await;
        let engine = nodes[0].engine.clone();
        let drained =
            nodes[0].machine.call(async move { engine.drain(Duration::from_secs(2)).await });
        let client = async {
            sleep(Duration::from_millis(100)).await;
            session.send(pipeline(&["COMMIT", "SELECT v FROM t"]));
            assert_eq!(session.answer().await, "COMMIT, 1, SELECT 1");
            session.run("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL").await;
            session.send(pipeline(&["DISCARD ALL"]));
            assert_eq!(session.answer().await, "DISCARD ALL");
            let refusal = session.exchange(pipeline(&["UPDATE t SET v = 2", "SELECT 1"])).await;
            assert_eq!(refusal, ["FATAL:  57P01", "<ready failed>"]);
            assert_eq!(session.answer().await, "FATAL:  57P01, <closed>");
        };
        futures::future::join(drained, client).await;
        assert_eq!(nodes[1].connect().await.ask("SELECT v FROM t").await, "1, SELECT 1");
    });
}

#[test]
fn a_drain_waits_as_long_as_it_is_told_to() {
    for (grace, answer) in [(2, "FATAL:  57P01, <closed>"), (6, "UPDATE 1, , SELECT 1")] {
        with_nodes(async move |_, nodes| {
            let (mut session, engine) = (nodes[0].connect().await, nodes[0].engine.clone());
            session.start_waiting("UPDATE t SET v = 1; SELECT pg_sleep(5)").await;
            let drain = async move { engine.drain(Duration::from_secs(grace)).await };
            let (in_time, heard) = futures::join!(nodes[0].machine.call(drain), session.answer());
            assert!(heard.ends_with(answer), "{heard}");
            assert_eq!(in_time, Some(grace == 6));
        });
    }
}

/// A function may do anything, and a leaving node hangs up without an error on what it takes for a reset.
#[test]
fn a_drain_takes_no_call_of_any_other_function_for_a_reset() {
    for work in ["nextval('s')", "(SELECT nextval('s'))", "1 WHERE nextval('s') > 0"] {
        with_nodes(async move |_, nodes| {
            let (mut session, engine) = (nodes[0].connect().await, nodes[0].engine.clone());
            session.run("CREATE SEQUENCE s").await;
            let drain = async move { engine.drain(Duration::from_secs(2)).await };
            let client = async {
                sleep(Duration::from_millis(100)).await;
                session.run("SELECT 1; SELECT pg_catalog.pg_advisory_unlock(7::bigint)").await;
                assert_eq!(session.ask(&format!("SELECT {work}")).await, "FATAL:  57P01");
            };
            futures::join!(nodes[0].machine.call(drain), client);
        });
    }
}

#[test]
fn nothing_runs_behind_a_drains_refusal() {
    with_nodes(async |_, nodes| {
        let mut session = nodes[0].connect().await;
        let engine = nodes[0].engine.clone();
        let drained =
            nodes[0].machine.call(async move { engine.drain(Duration::from_secs(2)).await });
        let client = async {
            sleep(Duration::from_millis(100)).await;
            session.send(pipeline(&["BEGIN", "UPDATE t SET v = v - 1"]));
            session.send(pipeline(&["SELECT 1", "UPDATE t SET v = v + 1", "COMMIT"]));
            assert_eq!(session.answer().await, "FATAL:  57P01");
            assert_eq!(session.answer().await, "FATAL:  57P01, <closed>");
        };
        futures::future::join(drained, client).await;
        assert_eq!(nodes[1].connect().await.ask("SELECT v FROM t").await, "0, SELECT 1");
    });
}

#[test]
fn a_reset_that_times_out_closes_its_session_without_an_error() {
    let reset = "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL";
    for (requests, expected) in [
        (vec![query(reset)], "<closed>"),
        (pipeline(&["SELECT set_config('a.b', '', false)"]), "<closed>"),
        (pipeline(&["SET search_path = public"]), "<closed>"),
        (vec![query("SELECT 1")], "ERROR:  57014"),
        (vec![query("BEGIN; SET search_path = public")], "BEGIN, ERROR:  57014"),
        (pipeline(&["SET search_path = public", "SELECT v FROM t"]), "ERROR:  57014"),
    ] {
        with_nodes(async move |cluster, nodes| {
            let mut session = nodes[0].connect().await;
            assert_eq!(time_out(cluster, &mut session, requests).await, expected);
        });
    }
}

#[test]
fn a_session_whose_lock_is_taken_back_from_a_simple_query_is_closed() {
    with_nodes(async |cluster, nodes| {
        let (mut session, lock) = (nodes[0].connect().await, "SELECT pg_try_advisory_lock(7)");
        session.run(&format!("{lock}; SELECT pg_advisory_unlock(7)")).await;
        time_out(cluster, &mut session, vec![query(lock)]).await;
        assert_eq!(nodes[1].connect().await.ask(lock).await, "t, SELECT 1");
    });
}

#[test]
fn a_stored_commit_is_never_answered_with_an_error() {
    with_nodes(async |_, nodes| {
        let (mut admin, mut stored) = (nodes[0].connect().await, 0);
        // Somewhere among these delays, the session is told to end while its commit is under way.
        for (micros, rest) in (0..3000).step_by(50).zip([&[][..], &["SELECT 1"]].iter().cycle()) {
            let mut session = nodes[0].connect().await;
            let pid = session.ask("BEGIN; UPDATE t SET v = v + 1; SELECT pg_backend_pid()").await;
            let pid = pid.split(", ").nth(2).unwrap();
            session.send(pipeline(&[&["COMMIT"], *rest].concat()));
            sleep(Duration::from_micros(micros)).await;
            admin.send([query(&format!("SELECT pg_terminate_backend({pid})"))]);
            admin.answer().await;
            let answer = session.answer().await;
            if answer.starts_with("COMMIT") {
                stored += 1;
                assert!(!answer.contains("FATAL"), "{answer}");
                assert!(!rest.is_empty() || answer == "COMMIT", "{answer}");
            }
            assert_eq!(admin.ask("SELECT v FROM t").await, format!("{stored}, SELECT 1"));
        }
        assert!(stored > 0);
    });
}

#[test]
fn replies_that_are_taken_back_take_their_effects_back() {
    let cursor = "DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 9); MOVE 2 IN c";
    for first in ["FETCH 3 FROM c", "CLOSE c", "CLOSE ALL", "DEALLOCATE ALL", "SELECT 1"] {
        with_nodes(async move |cluster, nodes| {
            let mut session = nodes[0].connect().await;
            session.run(cursor).await;
            session.exchange([parse("kept", "SELECT 7"), Sync]).await;
            let mut requests = pipeline(&[first, "SELECT pg_sleep(1)"]);
            requests.insert(3, Request::CloseStatement(bytes("kept")));
            assert_eq!(time_out(cluster, &mut session, requests).await, "ERROR:  57014", "{first}");
            assert_eq!(session.ask("FETCH c; EXECUTE kept").await, "3, FETCH 1, 7, SELECT 1");
        });
    }
}

/// Has the requests time out while storage is silent, so that their replies can't be confirmed.
async fn time_out(cluster: &Cluster, session: &mut Connection, requests: Vec<Request>) -> String {
    session.run("SET statement_timeout = 100").await;
    cluster.storage().pause();
    session.send(requests);
    let answer = session.answer().await;
    cluster.storage().resume();
    sleep(Duration::from_secs(1)).await;
    answer
}

#[test]
fn a_session_whose_unlock_is_taken_back_is_closed() {
    with_nodes(async |cluster, nodes| {
        let mut session = nodes[0].connect().await;
        session.run("SELECT pg_advisory_lock(1)").await;
        let requests = pipeline(&["SELECT 1", "SELECT pg_advisory_unlock(1), pg_sleep(1)"]);
        assert_eq!(time_out(cluster, &mut session, requests).await, "FATAL:  57P01, <closed>");
    });
}

#[test]
fn a_block_whose_begin_is_taken_back_has_failed() {
    with_nodes(async |cluster, nodes| {
        let mut session = nodes[0].connect().await;
        let requests = pipeline(&["SELECT 1", "BEGIN", "SELECT pg_sleep(1)"]);
        assert_eq!(time_out(cluster, &mut session, requests).await, "ERROR:  57014");
        assert_eq!(session.ask("UPDATE t SET v = 1").await, "ERROR:  25P02");
    });
}

#[test]
fn a_session_whose_discard_all_fails_is_closed() {
    with_nodes(async |cluster, nodes| {
        let mut session = nodes[0].connect().await;
        assert_eq!(time_out(cluster, &mut session, vec![query("DISCARD ALL")]).await, "<closed>");
    });
}

#[test]
fn a_cancel_through_another_node_has_acted_when_it_returns() {
    with_nodes(async |_, nodes| {
        let mut session = nodes[0].connect().await;
        let (engine, key) = (nodes[1].engine.clone(), session.key);
        session.run("SELECT 1").await;
        nodes[1].machine.call(async move { engine.cancel(key).await }).await;
        assert_eq!(session.ask("SELECT pg_sleep(1)").await, ", SELECT 1");
        session.start_waiting("SELECT pg_sleep(100)").await;
        let engine = nodes[1].engine.clone();
        nodes[1].machine.call(async move { engine.cancel(key).await }).await;
        assert_eq!(session.answer().await, "ERROR:  57014");
    });
}

#[test]
fn a_pid_from_before_a_restart_names_no_session_after_it() {
    with_nodes(async |cluster, nodes| {
        let mut old = nodes[2].connect().await;
        let pid = old.ask("SELECT pg_backend_pid()").await.replace(", SELECT 1", "");
        nodes[2].machine.kill();
        let mut new = cluster.start_node(3).await.connect().await;
        let terminate = format!("SELECT pg_terminate_backend({pid})");
        let answer = nodes[0].connect().await.ask(&terminate).await;
        assert!(answer.ends_with("f, SELECT 1"), "{answer}");
        assert_eq!(new.ask("SELECT 1").await, "1, SELECT 1");
    });
}

#[test]
fn a_message_that_a_node_cannot_read_costs_it_a_life_and_no_more() {
    for channel in [Channel::Locks, Channel::Recovery, Channel::Transactions, Channel::Sql] {
        with_nodes(async move |_, nodes| {
            let (sender, receiver) = (nodes[0].life(), nodes[1].life());
            let (to, unknown_variants) = (receiver.id(), [127u8; 16]);
            nodes[0].machine.call(async move { sender.send(to, channel, &unknown_variants) }).await;
            sleep(Duration::from_secs(5)).await;
            assert!(receiver.is_ended(), "{channel:?}");
            assert_eq!(nodes[1].connect().await.ask("SELECT v FROM t").await, "0, SELECT 1");
        });
    }
}
