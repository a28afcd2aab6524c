//! What commits and snapshots wait for.

use std::time::Duration;

use baton_host::{now, sleep, timeout};
use baton_simhost::Delay;
use baton_transactions::Isolation::RepeatableRead;
use futures::future::join_all;

use crate::harness::*;

#[test]
fn a_reader_waits_for_a_commits_quorum_only_if_it_meets_that_commit() {
    let bugs = ["readers-wait-for-the-quorum", "rule-20-snapshot-before-a-commits-timestamp"];
    catches(&bugs, async |cluster| {
        let [writer, reader] = [cluster.client(0).await, cluster.client(0).await];
        assert_eq!(writer.set(1, 11).await, WRITTEN);
        cluster.nodes[1..].iter().for_each(|node| node.machine.pause());
        let commit = writer.commit();
        sleep(millis(5)).await;
        reader.begin(RepeatableRead);
        assert_eq!(timeout(millis(10), reader.get(2)).await, Ok(Ok(Some(20))));
        let read = reader.get(1).blocks().await;
        cluster.nodes[1..].iter().for_each(|node| node.machine.resume());
        assert_eq!(commit.await, Ok(()));
        assert_eq!(read.await, Ok(Some(11)));
    });
}

#[test]
fn a_busy_nodes_commit_takes_little_more_than_a_tick_and_an_append() {
    const ROUND_TRIP: Duration = Duration::from_millis(20);
    baton_simhost::run(1, async {
        let cluster = Cluster::start(1).await;
        let link = cluster.nodes[0].machine.link_to(cluster.bed.storage);
        link.set_delay(Delay::exactly_micros(19_500));
        let commit = async |row: u32| {
            let (client, mut times) = (cluster.client(0).await, Vec::new());
            for turn in 0..20 {
                let put = client.run(async move |it, tree| it.put(tree, &key(row), &[turn]).await);
                put.await.unwrap();
                sleep(baton_simhost::random::millis(0..20)).await;
                let began = now();
                client.commit().await.unwrap();
                times.push(began.elapsed());
            }
            times
        };
        let mut times = join_all((10..110).map(commit)).await.concat();
        times.sort();
        let median = times[times.len() / 2];
        assert!(median < ROUND_TRIP * 22 / 10, "{median:?}");
    });
}
