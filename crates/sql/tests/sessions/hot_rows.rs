//! Rows that clients on many nodes write statement by statement.

use std::time::Duration;

use baton_simhost::Delay;
use futures::future::join_all;

use crate::harness::*;

/// Eight clients on `node_count` nodes are offered 45 payments a second between the same two accounts,
/// for 30 s. Returns the longest time from when one was due until it committed.
fn longest_wait(node_count: u16) -> Duration {
    baton_simhost::run(1, async move {
        let (cluster, mut nodes) = (Cluster::new(), Vec::new());
        for id in 1..=node_count {
            nodes.push(cluster.start_node(id).await);
        }
        let schema = "CREATE TABLE account (id int PRIMARY KEY, balance int, note text);
            INSERT INTO account SELECT g, 0, repeat('x', 100) FROM generate_series(0, 200) g";
        nodes[0].connect().await.run(schema).await;
        cluster.storage().disk().set_delay(Some(Delay::micros(13_000, 15_000)));
        let start = baton_host::now();
        let clients = nodes.iter().cycle().zip(0..8).map(async |(node, first)| {
            let (mut session, mut longest) = (node.connect().await, Duration::ZERO);
            for payment in (first..45 * 30).step_by(8) {
                let due = start + Duration::from_secs(1) * payment / 45;
                baton_host::sleep_until(due).await;
                session.run("BEGIN; UPDATE account SET balance = balance + 5 WHERE id = 0").await;
                session.run("UPDATE account SET balance = balance - 5 WHERE id = 200").await;
                session.run("COMMIT").await;
                longest = longest.max(due.elapsed());
            }
            longest
        });
        join_all(clients).await.into_iter().max().expect("there are clients")
    })
}

#[test]
fn a_load_that_one_node_serves_does_not_crawl_on_eight() {
    for (nodes, place) in [(1, "one node"), (8, "eight nodes")] {
        let waited = longest_wait(nodes);
        assert!(waited < Duration::from_secs(5), "a payment waited {waited:?} on {place}");
    }
}
