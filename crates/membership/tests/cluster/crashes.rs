//! Processes that die or stall.

use baton_host::sleep;
use baton_membership::{EndReason, force_eviction};
use baton_model::NodeId;
use baton_simhost::{Machine, random};

use crate::harness::{Cluster, for_seeds, ms, start_storage};

#[test]
fn a_killed_node_is_evicted_without_any_timeout_and_only_its_buckets_move() {
    for_seeds(|| async {
        let size = 2 + random::below(5);
        let cluster = Cluster::new(size).await;
        let (victim, before) = (random::below(size), cluster.view());
        let dead = cluster.life(victim).id();
        cluster.nodes[victim].kill();
        let rest: Vec<_> = (0..size).filter(|&node| node != victim).collect();
        cluster.expect_members(&rest, ms(20)).await;

        let after = cluster.view();
        assert_eq!(after.unretired, [dead]);
        for (old, new) in before.buckets.iter().zip(&after.buckets) {
            assert_eq!(old != new, old.master == dead);
        }
        let life = cluster.life(rest[0]);
        let retired = cluster.nodes[rest[0]].call(async move { life.retire(&[dead]).await });
        assert_eq!(retired.await, Some(Ok(())));
        assert_eq!(cluster.observer.view().await.unretired, []);
        cluster.repair().await;
    });
}

#[test]
fn a_paused_node_is_evicted_and_wakes_to_a_new_life_without_evicting_anyone() {
    for_seeds(|| async {
        let size = 2 + random::below(4);
        let cluster = Cluster::new(size).await;
        let lives: Vec<_> = (0..size).map(|node| cluster.life(node)).collect();
        cluster.nodes[0].pause();
        cluster.expect_members(&Vec::from_iter(1..size), ms(330)).await;
        sleep(random::millis(0..2000)).await;
        cluster.nodes[0].resume();
        cluster.expect_members(&Vec::from_iter(0..size), ms(300)).await;
        assert_eq!(lives[0].ended().await, &EndReason::Evicted);
        cluster.repair().await;
        assert!(lives[1..].iter().all(|life| !life.is_ended()));
    });
}

#[test]
fn short_stalls_and_a_stall_of_the_whole_machine_evict_nobody() {
    for_seeds(|| async {
        let cluster = Cluster::new(2 + random::below(4)).await;
        let view = cluster.view();
        for _ in 0..10 {
            let node = random::pick(&cluster.nodes);
            node.pause();
            sleep(random::millis(0..220)).await;
            node.resume();
            sleep(ms(10)).await;
        }
        let everyone = || cluster.nodes.iter().chain([&cluster.storage]);
        everyone().copied().for_each(Machine::pause);
        sleep(ms(3000)).await;
        for machine in everyone() {
            machine.resume();
            sleep(random::millis(0..20)).await;
        }
        cluster.repair().await;
        assert_eq!(cluster.view(), view);
    });
}

#[test]
fn a_storage_restart_ends_no_life() {
    for_seeds(|| async {
        let cluster = Cluster::new(3).await;
        let view = cluster.view();
        random::pick(&[Machine::kill, Machine::cut_power])(cluster.storage);
        sleep(random::millis(0..4000)).await;
        start_storage(cluster.storage);
        cluster.repair().await;
        assert_eq!(cluster.view(), view);
    });
}

#[test]
fn restarted_nodes_consent_for_their_earlier_lives() {
    for_seeds(|| async {
        let cluster = Cluster::new(5).await;
        let old = cluster.view();
        cluster.nodes.iter().chain([&cluster.storage]).copied().for_each(Machine::cut_power);
        start_storage(cluster.storage);
        cluster.start(0);
        cluster.start(1);
        sleep(ms(3000)).await;
        assert_eq!((cluster.view(), cluster.serving()), (old.clone(), vec![]));
        cluster.start(2);
        cluster.expect_members(&[0, 1, 2], ms(1000)).await;
        cluster.repair().await;
        assert!(old.lives().all(|life| cluster.view().unretired.contains(&life)));
    });
}

#[test]
fn a_lone_survivor_serves_only_on_an_operators_word() {
    for_seeds(|| async {
        let cluster = Cluster::new(3).await;
        cluster.nodes[1].kill();
        cluster.nodes[2].kill();
        sleep(ms(2000)).await;
        assert_eq!((cluster.members(), cluster.serving()), (vec![0, 1, 2], vec![]));
        force_eviction(&cluster.observer, &[NodeId(1), NodeId(2)]).await.unwrap();
        sleep(ms(200)).await;
        assert_eq!((cluster.members(), cluster.serving()), (vec![0], vec![0]));
    });
}
