//! Nodes that have just the memory that the manual asks for live through bulk loads.

use postgres::error::SqlState;

use crate::harness::{Cluster, Process, baton, eventually, number, under_ulimit};

/// A cache of 64 MiB, 58 MiB beside it, 24 MiB of stacks, and 15 MiB for each of two workers.
const MEBIBYTES: u64 = 176;

fn start() -> Cluster {
    let mut cluster = Cluster::plan(2);
    cluster.start_storage();
    for id in 0..2 {
        let (storage, node) = (&cluster.storage, &mut cluster.nodes[id]);
        let command = baton(&format!(
            "node --id {id} --storage {storage} --sql {} --peer {} --http {} --silence-ms 5000 \
             --cache 64MiB --threads 2",
            node.sql, node.peer, node.http
        ));
        let limit = format!("-d {}", MEBIBYTES << 10);
        node.process = Some(Process::start(&mut under_ulimit(&limit, &command)));
        cluster.await_health(id, 200);
    }
    cluster
}

/// A node may refuse large work for a while.
fn unless_full<T>(outcome: Result<T, postgres::Error>) -> Option<T> {
    outcome.inspect_err(|it| assert_eq!(it.code(), Some(&SqlState::OUT_OF_MEMORY), "{it:?}")).ok()
}

#[test]
fn two_small_nodes_reload_a_table_in_turn() {
    let cluster = start();
    let mut clients = [0, 1].map(|id| cluster.connect(id));
    clients[0].batch_execute("CREATE TABLE bulk (i int PRIMARY KEY, turn int, body text)").unwrap();
    for turn in 0..10 {
        let reload = format!(
            "TRUNCATE bulk;
             INSERT INTO bulk SELECT i, {turn}, repeat(md5(i::text), 30) FROM generate_series(1, 30000) i;
             UPDATE bulk SET body = body || 'x' WHERE i % 3 = 0"
        );
        eventually("room to load", || unless_full(clients[0].batch_execute(&reload)));
        let count = format!("SELECT count(*) FROM bulk WHERE turn = {turn}");
        let row = eventually("room to read", || unless_full(clients[1].query_one(&count, &[])));
        assert_eq!(row.get::<_, i64>(0), 30_000);
        clients.reverse();
    }
}

/// Makes the node hold values of 2 MB, until it refuses one.
fn hoard(client: &mut postgres::Client) {
    let mut cursors = (0..100).map(|nth| {
        client.batch_execute(&format!(
            "DECLARE c{nth} CURSOR WITH HOLD FOR SELECT repeat('x', 2000000)"
        ))
    });
    assert_eq!(cursors.find_map(Result::err).unwrap().code(), Some(&SqlState::OUT_OF_MEMORY));
}

/// With more than a cache holds.
fn fill(client: &mut postgres::Client) {
    client.batch_execute("CREATE TABLE bulk (i int PRIMARY KEY, body text)").unwrap();
    let insert =
        "INSERT INTO bulk SELECT i, repeat(md5(i::text), 30) FROM generate_series($1, $1 + 99) i";
    for first in (1..70_000).step_by(100) {
        client.execute(insert, &[&first]).unwrap();
    }
}

#[test]
fn large_values_do_not_count_on_the_holes_that_the_cache_has_left() {
    let cluster = start();
    let mut client = cluster.connect(0);
    fill(&mut client);
    let (mut other, update) = (cluster.connect(1), "UPDATE bulk SET body = 'x' WHERE i % 4 = 0");
    eventually("room to update", || unless_full(other.batch_execute(update)));
    hoard(&mut client);
    assert_eq!(number(&mut client, "SELECT 1::bigint"), 1);
}

#[test]
fn the_cache_can_still_fill_once_work_has_taken_all_that_it_may() {
    let cluster = start();
    fill(&mut cluster.connect(1));
    let mut client = cluster.connect(0);
    hoard(&mut client);
    for first in (1..70_000).step_by(100) {
        let read = format!("SELECT count(body) FROM bulk WHERE i BETWEEN {first} AND {first} + 99");
        assert_eq!(number(&mut client, &read), 100);
    }
}
