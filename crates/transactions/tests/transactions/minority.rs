//! A minority of the nodes commits nothing, from the moment at which it is cut off.

use baton_host::{now, sleep};
use baton_simhost::Machine;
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

/// The fifth node has no link to the fourth, and so asks to join in vain.
async fn four_members_and_an_outsider() -> (Cluster, Machine) {
    let cluster = Cluster::start(4).await;
    let (outsider, storage) = (Machine::new("outsider"), cluster.bed.storage_address());
    outsider.link_to(cluster.nodes[3].machine).cut_both_ways();
    outsider.start(1, async move {
        let peer = outsider.address(7000).to_string();
        baton_testbed::membership(5, &storage, &peer).await.join().await;
        unreachable!("it can't reach all members");
    });
    sleep(millis(500)).await;
    (cluster, outsider)
}

#[test]
fn nor_do_two_of_five_if_one_of_the_others_is_not_a_member() {
    let commit = |bug: Option<&str>| {
        let config = baton_simhost::Config::new(1);
        let config = baton_simhost::Config { planted: bug.map(str::to_owned), ..config };
        let story = async {
            let (cluster, outsider) = four_members_and_an_outsider().await;
            let client = cluster.client(0).await;
            assert_eq!(client.set(1, 11).await, WRITTEN);
            cut_off_first(&cluster, 2);
            cluster.nodes[..2].iter().for_each(|it| it.machine.link_to(outsider).cut_both_ways());
            client.commit().await
        };
        baton_simhost::run_with(config, story).output
    };
    assert_eq!(commit(None), Err(Error::Evicted.into()));
    assert_eq!(commit(Some("rule-4-commits-count-only-members")), Ok(()));
}

#[test]
fn two_members_of_four_go_on_with_a_node_that_asks_to_join() {
    let dials = |bug: Option<&str>| {
        let config = baton_simhost::Config::new(1);
        let config = baton_simhost::Config { planted: bug.map(str::to_owned), ..config };
        let story = async {
            let (cluster, _outsider) = four_members_and_an_outsider().await;
            let client = cluster.client(0).await;
            for turn in 0..5 {
                assert_eq!(client.set(1, turn).await, WRITTEN);
                sleep(millis(10)).await;
                cut_off_first(&cluster, 2);
                let began = now();
                client.commit().await.unwrap();
                assert!(began.elapsed() < millis(20), "{:?}", began.elapsed());
            }
            baton_simhost::times_reached("membership-dials-an-outsider")
        };
        baton_simhost::run_with(config, story).output
    };
    assert_eq!([None, Some("outsiders-are-dialled-each-time")].map(dials), [1, 5]);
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
