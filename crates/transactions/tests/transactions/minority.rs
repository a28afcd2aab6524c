//! A minority of the nodes commits nothing, from the moment at which it is cut off.

use baton_host::{now, sleep};
use baton_transactions::Isolation::{ReadCommitted, Serializable};
use baton_transactions::*;

use crate::harness::*;

/// Cuts the first nodes off from the rest, and leaves storage to all.
fn cut_off_first(cluster: &Cluster, count: usize) {
    let (side, rest) = cluster.nodes.split_at(count);
    for node in side {
        rest.iter().for_each(|other| node.machine.link_to(other.machine).cut_both_ways());
    }
}

async fn is_refused_at_once(cluster: Cluster, minority: usize, isolation: Isolation) {
    let [client] = cluster.clients(isolation).await;
    assert_eq!(client.get(2).await, Ok(Some(20)));
    assert_eq!(client.set(1, 11).await, WRITTEN);
    cut_off_first(&cluster, minority);
    assert_eq!(client.commit().await, Err(Error::Evicted.into()));
    assert_eq!(cluster.table(minority).await, [(1, 10), (2, 20)]);
}

#[test]
fn a_node_that_has_just_been_cut_off_commits_nothing() {
    for isolation in [ReadCommitted, Serializable] {
        catches(&["rule-4-minority-commits"], async move |cluster| {
            is_refused_at_once(cluster, 1, isolation).await;
        });
    }
}

#[test]
fn nor_do_two_of_five_that_still_hear_each_other() {
    baton_simhost::run(1, async {
        is_refused_at_once(Cluster::start(5).await, 2, ReadCommitted).await;
    });
}

#[test]
fn silent_nodes_hardly_delay_a_commit_while_half_are_left() {
    for (count, silent) in
        [(2, 1..2), (3, 1..2), (3, 2..3), (4, 1..3), (4, 2..4), (5, 1..3), (5, 3..5)]
    {
        baton_simhost::run(1, async move {
            let cluster = Cluster::start(count).await;
            let client = cluster.client(0).await;
            assert_eq!(client.set(1, 11).await, WRITTEN);
            sleep(millis(10)).await;
            cluster.nodes[silent].iter().for_each(|node| node.machine.pause());
            let began = now();
            client.commit().await.unwrap();
            assert!(began.elapsed() < millis(10), "{:?} among {count}", began.elapsed());
        });
    }
}
