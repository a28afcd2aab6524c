//! Networks that fail.

use baton_host::sleep;
use baton_membership::EndReason;
use baton_simhost::random;

use crate::harness::{Cluster, for_seeds, ms};

#[test]
fn a_minority_gives_up_and_stays_out() {
    for_seeds(|| async {
        let cluster = Cluster::new(5).await;
        cluster.cut_between(&[0, 1], &[2, 3, 4]);
        cluster.expect_members(&[2, 3, 4], ms(350)).await;
        sleep(ms(100)).await;
        cluster.expect_no_change(ms(4000)).await;
        assert_eq!(cluster.serving(), [2, 3, 4]);
        cluster.repair().await;
    });
}

#[test]
fn one_half_of_an_even_split_wins_for_good() {
    for_seeds(|| async {
        let half = 1 + random::below(2);
        let cluster = Cluster::new(2 * half).await;
        let halves = [Vec::from_iter(0..half), Vec::from_iter(half..2 * half)];
        cluster.cut_between(&halves[0], &halves[1]);
        sleep(ms(1500)).await;
        cluster.expect_no_change(ms(4000)).await;
        assert!(halves.contains(&cluster.members()), "{:?}", cluster.members());
        assert_eq!(cluster.serving(), cluster.members());
        cluster.repair().await;
    });
}

#[test]
fn a_minority_that_alone_reaches_storage_installs_nothing() {
    for_seeds(|| async {
        let cluster = Cluster::new(5).await;
        let (view, life) = (cluster.view(), cluster.life(0));
        cluster.cut_between(&[0, 1], &[2, 3, 4]);
        cluster.nodes[2..].iter().for_each(|node| node.link_to(cluster.storage).cut_both_ways());
        let reason = baton_host::timeout(ms(1100), life.ended()).await;
        assert_eq!(reason, Ok(&EndReason::Minority));
        sleep(ms(4000)).await;
        assert_eq!(cluster.view(), view);
        cluster.repair().await;
    });
}

#[test]
fn one_cut_link_costs_one_of_its_ends() {
    for_seeds(|| async {
        let size = 3 + random::below(4);
        let cluster = Cluster::new(size).await;
        let link = cluster.nodes[0].link_to(cluster.nodes[1]);
        link.cut();
        if random::one_in(2) {
            link.reverse().cut();
        }
        sleep(ms(600)).await;
        cluster.expect_no_change(ms(3000)).await;
        let out: Vec<_> = (0..size).filter(|node| !cluster.members().contains(node)).collect();
        assert!(out == [0] || out == [1], "{out:?}");
        cluster.repair().await;
    });
}

#[test]
fn a_deaf_node_takes_nobody_along() {
    for_seeds(|| async {
        let cluster = Cluster::new(5).await;
        let deaf_to = 2 + random::below(3);
        cluster.nodes[1..=deaf_to].iter().for_each(|node| node.link_to(cluster.nodes[0]).cut());
        cluster.expect_members(&[1, 2, 3, 4], ms(600)).await;
        sleep(ms(100)).await;
        cluster.expect_no_change(ms(3000)).await;
        cluster.repair().await;
    });
}

#[test]
fn a_member_that_alone_lacks_storage_gives_up() {
    for_seeds(|| async {
        let cluster = Cluster::new(3).await;
        let life = cluster.life(0);
        cluster.nodes[0].link_to(cluster.storage).cut_both_ways();
        cluster.expect_members(&[1, 2], ms(750)).await;
        assert_eq!(life.ended().await, &EndReason::NoStorage);
        cluster.expect_no_change(ms(3000)).await;
        cluster.repair().await;
    });
}

#[test]
fn an_unplugged_member_soon_knows_that_it_is_cut_off() {
    for_seeds(|| async {
        let size = 2 + random::below(4);
        let cluster = Cluster::new(size).await;
        let life = cluster.life(0);
        cluster.cut_between(&[0], &Vec::from_iter(1..size));
        cluster.nodes[0].link_to(cluster.storage).cut_both_ways();
        let end = async { (life.ended().await, life.cut_off().await) };
        assert_eq!(baton_host::timeout(ms(410), end).await, Ok((&EndReason::CutOff, ())));
        cluster.repair().await;
    });
}

#[test]
fn messages_survive_reset_connections() {
    for_seeds(|| async {
        let cluster = Cluster::new(2 + random::below(2)).await;
        let view = cluster.view();
        let link = cluster.nodes[0].link_to(cluster.nodes[1]);
        for _ in 0..20 {
            link.hold();
            sleep(random::millis(0..60)).await;
            link.reset_connections();
            link.heal();
            sleep(ms(60)).await;
        }
        assert_eq!(cluster.view(), view);
        assert!(baton_simhost::times_reached("membership-link-resumed") >= 20);
    });
}

#[test]
fn a_majority_serves_again_after_all_have_given_up_though_the_rest_stay_cut_off() {
    for_seeds(|| async {
        let size = 3 + random::below(4);
        let cluster = Cluster::new(size).await;
        let all = Vec::from_iter(0..size);
        (1..size).for_each(|node| cluster.cut_between(&all[..node], &[node]));
        sleep(ms(2000)).await;
        assert_eq!(cluster.serving(), [0; 0]);
        let (few, most) = all.split_at(1 + random::below((size - 1) / 2));
        baton_simhost::heal_network();
        cluster.cut_between(few, most);
        sleep(ms(3000)).await;
        cluster.expect_no_change(ms(3000)).await;
        assert_eq!(cluster.serving(), most);
        cluster.repair().await;
    });
}

/// The first node, which has outlived the two others.
async fn sole_survivor() -> Cluster {
    let cluster = Cluster::new(3).await;
    for (dead, left) in [(2, &[0, 1][..]), (1, &[0])] {
        cluster.nodes[dead].kill();
        cluster.expect_members(left, ms(350)).await;
    }
    cluster
}

#[test]
fn a_member_that_most_nodes_cannot_hear_makes_way_for_them() {
    for_seeds(|| async {
        let cluster = sole_survivor().await;
        let life = cluster.life(0);
        for node in [1, 2] {
            cluster.nodes[0].link_to(cluster.nodes[node]).cut();
            cluster.start(node);
        }
        assert_eq!(baton_host::timeout(ms(1500), life.ended()).await, Ok(&EndReason::Minority));
        cluster.expect_members(&[1, 2], ms(2000)).await;
        sleep(ms(1000)).await;
        cluster.expect_no_change(ms(3000)).await;
        assert_eq!(cluster.serving(), [1, 2]);
        cluster.repair().await;
    });
}

#[test]
fn it_stays_if_they_only_miss_its_heartbeats() {
    for_seeds(|| async {
        let cluster = sole_survivor().await;
        for node in [1, 2] {
            cluster.nodes[0].link_to(cluster.nodes[node]).lose_datagrams(1);
            cluster.start(node);
        }
        cluster.expect_no_change(ms(4000)).await;
        cluster.repair().await;
    });
}
