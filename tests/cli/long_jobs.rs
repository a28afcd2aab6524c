//! Jobs that visit every row leave their worker to others now and then.

mod bulk;
mod crowds;

use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::harness::{Cluster, eventually, number};

/// A turn of over a second fails its statement.
#[test]
fn an_index_is_built_and_checked_although_its_rows_take_seconds_in_all() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let key = "md5(repeat(id::text, 100000))";
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    let (mut rows, mut took) = (25, Duration::ZERO);
    while took < Duration::from_millis(2500) {
        rows *= 2;
        let fill =
            format!("INSERT INTO t SELECT generate_series(1, {rows}) ON CONFLICT DO NOTHING");
        client.batch_execute(&fill).unwrap();
        let started = Instant::now();
        assert_eq!(number(&mut client, &format!("SELECT count({key}) FROM t")), rows);
        took = started.elapsed();
    }
    let life = || cluster.status()["nodes"][0]["life"].as_u64().unwrap();
    let before = life();
    client.batch_execute(&format!("CREATE INDEX ON t ({key})")).unwrap();
    assert!(cluster.operate("check").ends_with("sound\n"));
    assert_eq!(life(), before);
}

/// The node is nearly always in the midst of a row. Its pause may cost the session, as any fault may.
#[test]
fn a_pause_of_the_node_does_not_count_as_a_slow_row() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let answer = std::thread::spawn(move || {
        client.batch_execute(
            "SET statement_timeout = '3s';
            SELECT count(md5(repeat('a', 1000000) || n)) FROM generate_series(1, 100000000) n",
        )
    });
    let mut watcher = cluster.connect(0);
    let running = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SET%md5%'";
    eventually("the statement starts", || (number(&mut watcher, running) == 1).then_some(()));
    cluster.signal_node(0, Signal::STOP);
    std::thread::sleep(Duration::from_millis(1500));
    cluster.signal_node(0, Signal::CONT);
    let error = answer.join().unwrap().unwrap_err();
    assert!(error.code().is_none_or(|state| state.code().starts_with("57")), "{error:?}");
}

#[test]
fn a_session_may_hold_many_advisory_locks_but_not_any_number() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let take = "SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 100001) n";
    assert_eq!(client.batch_execute(take).unwrap_err().code().unwrap().code(), "54000");
    let held = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'";
    assert_eq!(number(&mut client, held), 100_000);
    client.batch_execute("SELECT pg_advisory_unlock(1), pg_advisory_lock(0)").unwrap();
}

#[test]
fn only_versions_that_a_savepoint_still_needs_count_against_their_limit() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, stage int, body text)").unwrap();
    let mut load = |then: &str| {
        client.batch_execute("ROLLBACK; BEGIN").unwrap();
        (0..50).try_for_each(|batch| {
            let first = 1000 * batch;
            client.batch_execute(&format!(
                "INSERT INTO t SELECT {first} + n, 0, repeat('x', 1500) FROM generate_series(1, 1000) n;
                SAVEPOINT s; UPDATE t SET stage = 1 WHERE id > {first};
                UPDATE t SET stage = 2 WHERE id > {first}; {then}"
            ))
        })
    };
    assert_eq!(load("").unwrap_err().code().unwrap().code(), "54000");
    load("RELEASE s").unwrap();
    assert_eq!(number(&mut client, "SELECT count(*) FROM t WHERE stage = 2"), 50_000);
}
