//! Nodes that start, stop, die and freeze.

use postgres::error::SqlState;
use postgres::fallible_iterator::FallibleIterator;
use rustix::process::Signal;

use crate::harness::{Cluster, PASSWORD, Process, baton, free_address, number, output};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, n bigint); INSERT INTO t VALUES (1, 0)";
const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n";

#[test]
fn a_node_turns_clients_away_until_storage_is_there() {
    let mut cluster = Cluster::plan(1);
    cluster.start_node(0);
    cluster.await_health(0, 503);
    assert_eq!(cluster.try_connect(0).err().unwrap().code(), Some(&SqlState::CANNOT_CONNECT_NOW));
    cluster.start_storage();
    cluster.await_health(0, 200);

    let status = cluster.status();
    assert_eq!(status["nodes"][0]["sql"], cluster.nodes[0].sql);
    assert_eq!(status["storage"][0]["addr"], cluster.storage);
    assert_eq!(status["storage"][0]["state"], "in sync");
    let newest = baton_model::Levels::SUPPORTED.newest;
    assert_eq!([&status["level"], &status["nodes"][0]["levels"]["newest"]], [newest.0; 2]);
    assert!(cluster.operate("finalize").contains(&format!("at level {newest} already")));
    assert!(cluster.operate("status").contains(&cluster.nodes[0].sql));
}

#[test]
fn every_node_is_restarted_in_turn_and_then_killed_in_turn_with_no_commit_lost() {
    let mut cluster = Cluster::start(3);
    cluster.connect(0).batch_execute(TABLE).unwrap();
    let mut expected = 1..;
    for signal in [Signal::TERM, Signal::KILL] {
        for id in 0..3 {
            assert_eq!(Some(number(&mut cluster.connect(id), ADD)), expected.next());
            let status = cluster.stop_node(id, signal);
            assert_eq!(status.success(), signal == Signal::TERM);
            assert_eq!(Some(number(&mut cluster.connect((id + 1) % 3), ADD)), expected.next());
            cluster.start_node(id);
            cluster.await_health(id, 200);
        }
    }
    assert!(cluster.operate("check").ends_with("sound\n"));
}

#[test]
fn a_session_ends_when_its_node_is_evicted_and_the_node_rejoins() {
    let cluster = Cluster::start(3);
    let mut client = cluster.connect(0);
    client.batch_execute(TABLE).unwrap();
    client.batch_execute("BEGIN; UPDATE t SET n = 100").unwrap();

    cluster.signal_node(0, Signal::STOP);
    cluster.await_members(&[1, 2]);
    assert_eq!(number(&mut cluster.connect(1), ADD), 1);
    cluster.signal_node(0, Signal::CONT);
    cluster.await_members(&[0, 1, 2]);

    let last_word = client.notifications().blocking_iter().next().unwrap_err();
    assert_eq!(last_word.code(), Some(&SqlState::ADMIN_SHUTDOWN), "{last_word:?}");
    assert!(client.batch_execute("COMMIT").unwrap_err().is_closed());
    cluster.await_health(0, 200);
    assert_eq!(number(&mut cluster.connect(0), ADD), 2);
}

/// After an orderly end, lib/pq sends its statement again, though that may have committed.
#[test]
fn a_killed_node_resets_its_connections() {
    let mut cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let waiting = std::thread::spawn(move || client.batch_execute("SELECT pg_sleep(100)"));
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(100)'";
    while number(&mut cluster.connect(0), sleepers) == 0 {}
    cluster.stop_node(0, Signal::KILL);
    let cause = waiting.join().unwrap().unwrap_err().into_source();
    let cause = cause.and_then(|cause| cause.downcast::<std::io::Error>().ok());
    assert_eq!(cause.map(|cause| cause.kind()), Some(std::io::ErrorKind::ConnectionReset));
}

#[test]
fn a_long_text_of_cheap_statements_gives_its_workers_other_sessions_their_turns() {
    let cluster = Cluster::start(1);
    let (mut busy, mut bystanders) = (cluster.connect(0), [(); 4].map(|()| cluster.connect(0)));
    let canceller = busy.cancel_token();
    let text = "SELECT 7::numeric ^ 99999 WHERE false;".repeat(5000);
    let running = std::thread::spawn(move || busy.batch_execute(&text));
    let is_busy = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT 7%'";
    while number(&mut bystanders[0], is_busy) == 0 && !running.is_finished() {}
    // Some of them share its worker.
    for _ in 0..10 {
        for bystander in &mut bystanders {
            assert_eq!(number(bystander, is_busy), 1);
        }
    }
    canceller.cancel_query(postgres::NoTls).unwrap();
    let stopped = running.join().unwrap().expect_err("it was still running");
    assert_eq!(stopped.code(), Some(&SqlState::QUERY_CANCELED));
}

#[test]
fn two_client_machines_share_a_load_and_one_checks_the_books_of_both() {
    let cluster = Cluster::start(2);
    let (hosts, leader) =
        (format!("{},{}", cluster.nodes[0].sql, cluster.nodes[1].sql), free_address());
    let bench = |share: &str| {
        let url = format!("postgresql://baton:{}@{hosts}/baton", PASSWORD.replace(' ', "%20"));
        let load = "--accounts 500 --connections 5 --duration 1 --ordered-ids --payment returning";
        baton(&format!("bench --url {url} {load} --share {share} --leader {leader}"))
    };
    let second = Process::start(&mut bench("2/2"));
    let said = output(&mut bench("1/2"));
    assert!(said.contains("5 connections") && said.ends_with("books: correct\n"), "{said}");
    assert!(second.wait().success());
}
