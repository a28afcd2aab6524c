//! Clusters that have nothing to say, in which each member beats only to a few watchers.

use baton_host::sleep;
use baton_simhost::{Config, random, times_reached};

use crate::harness::{Cluster, for_seeds, ms};

const WATCHERS: usize = 2;

/// Returns once it has rested for a while.
async fn resting(size: usize) -> Cluster {
    let cluster = Cluster::watched_by(WATCHERS, size).await;
    cluster.is_idle.set(true);
    sleep(ms(1500) + random::millis(0..1500)).await;
    cluster
}

/// The nodes in the order of the view, in which each watches those just before it.
fn ring(cluster: &Cluster) -> Vec<usize> {
    cluster.view().members.iter().map(|member| member.node.0.into()).collect()
}

fn sorted(nodes: &[usize]) -> Vec<usize> {
    let mut nodes = nodes.to_vec();
    nodes.sort_unstable();
    nodes
}

fn exposes<F: Future<Output = ()> + 'static>(bug: &str, story: fn() -> F) {
    let is_caught = |seed| {
        let config = Config { planted: Some(bug.into()), ..Config::new(seed) };
        std::panic::catch_unwind(|| drop(baton_simhost::run_with(config, story()))).is_err()
    };
    assert!((0..25).any(is_caught), "{bug} went unnoticed");
}

#[test]
fn an_idle_members_work_does_not_grow_with_the_cluster() {
    let polls = |size, seconds: u64| {
        let idle = async move {
            let _cluster = resting(size).await;
            sleep(ms(1000 * seconds)).await;
        };
        baton_simhost::run_with(Config::new(0), idle).polls
    };
    let [few, many] = [4, 16].map(|size| (polls(size, 10) - polls(size, 0)) / size as u64);
    assert!(many < few * 5 / 4, "each of 4 nodes was polled {few} times, and each of 16 {many}");
}

/// The limit is that of a cluster in which everybody listens to everybody.
async fn neighbours_freeze() {
    let cluster = resting(7 + random::below(4)).await;
    let ring = ring(&cluster);
    // With three, the first has no watcher left.
    let (frozen, rest) = ring.split_at(1 + random::below(WATCHERS + 1));
    frozen.iter().for_each(|&node| cluster.nodes[node].pause());
    cluster.expect_members(&sorted(rest), ms(330)).await;
    cluster.repair().await;
}

#[test]
fn frozen_members_are_evicted_as_soon_as_ever() {
    for_seeds(neighbours_freeze);
    exposes("membership-rest-delays-a-silence", neighbours_freeze);
    exposes("membership-alert-not-passed-on", neighbours_freeze);
}

#[test]
fn a_killed_member_is_evicted_without_any_timeout() {
    for_seeds(|| async {
        let cluster = resting(8).await;
        cluster.nodes[0].kill();
        cluster.expect_members(&Vec::from_iter(1..8), ms(20)).await;
    });
}

#[test]
fn a_resting_minority_gives_up_and_stays_out() {
    for_seeds(|| async {
        let cluster = resting(9).await;
        let ring = ring(&cluster);
        let (few, most) = ring.split_at(4);
        cluster.cut_between(few, most);
        cluster.expect_members(&sorted(most), ms(350)).await;
        sleep(ms(100)).await;
        cluster.expect_no_change(ms(3000)).await;
        assert_eq!(cluster.serving(), sorted(most));
        cluster.repair().await;
    });
}

/// Cuts a link between two members of which neither watches the other.
fn cut_unwatched_link(cluster: &Cluster) -> [usize; 2] {
    let ring = ring(cluster);
    let ends = [ring[0], ring[WATCHERS + 1]];
    let link = cluster.nodes[ends[0]].link_to(cluster.nodes[ends[1]]);
    random::pick(&[link, link.reverse()]).cut();
    if random::one_in(2) {
        link.cut_both_ways();
    }
    ends
}

async fn expect_one_out(cluster: &Cluster, ends: [usize; 2]) {
    cluster.expect_no_change(ms(3000)).await;
    let out = Vec::from_iter((0..8).filter(|node| !cluster.members().contains(node)));
    assert!(out == ends[..1] || out == ends[1..], "{out:?} are out, for a cut between {ends:?}");
}

async fn a_cut_link_comes_into_use() {
    let cluster = resting(8).await;
    let ends = cut_unwatched_link(&cluster);
    cluster.is_idle.set(false);
    sleep(ms(600)).await;
    expect_one_out(&cluster, ends).await;
}

#[test]
fn a_cut_link_costs_one_of_its_ends_as_soon_as_ever_once_it_is_used() {
    for_seeds(a_cut_link_comes_into_use);
    exposes("membership-rests-while-in-use", a_cut_link_comes_into_use);
}

#[test]
fn a_cut_link_that_nobody_uses_is_found_by_its_next_probe() {
    for_seeds(|| async {
        let cluster = resting(8).await;
        let ends = cut_unwatched_link(&cluster);
        sleep(ms(2000)).await;
        expect_one_out(&cluster, ends).await;
    });
}

#[test]
fn short_stalls_and_short_rests_evict_nobody() {
    for_seeds(|| async {
        let cluster = resting(8).await;
        let (view, rests) = (cluster.view(), times_reached("membership-rest-ends"));
        for _ in 0..16 {
            if random::one_in(2) {
                let node = random::pick(&cluster.nodes);
                node.pause();
                sleep(random::millis(100..220)).await;
                node.resume();
            } else {
                cluster.is_idle.set(false);
                sleep(ms(30)).await;
                cluster.is_idle.set(true);
            }
            sleep(random::millis(700..900)).await;
        }
        assert_eq!((cluster.view(), cluster.serving().len()), (view, 8));
        assert!(times_reached("membership-rest-ends") >= rests + 8 * 8);
    });
}

#[test]
fn a_cluster_that_keeps_falling_asleep_comes_together_after_any_faults() {
    for_seeds(|| async {
        let cluster = resting(5 + random::below(4)).await;
        for _ in 0..5 {
            crate::churn::strike(&cluster, 3).await;
            cluster.repair().await;
        }
    });
}
