//! Nodes that come and go by choice.

use baton_host::sleep;
use baton_simhost::{Delay, Machine};

use crate::harness::{Cluster, for_seeds, ms};

#[test]
fn a_leaving_node_is_out_of_the_view_when_it_exits() {
    for_seeds(|| async {
        let cluster = Cluster::new(3).await;
        let life = cluster.life(0);
        let leaving = cluster.nodes[0].call(async move {
            life.leave().await;
            life.id()
        });
        let left = baton_host::timeout(ms(20), leaving).await.unwrap().unwrap();
        assert!(cluster.observer.view().await.fences(left));
    });
}

#[test]
fn a_newcomer_gets_heavy_buckets_a_few_at_a_time() {
    for_seeds(|| async {
        let cluster = Cluster::new(2).await;
        cluster.life(0).set_bucket_locks(32 << 10);
        sleep(ms(100)).await;
        let (newcomer, mut shares) = (Machine::new("newcomer"), Vec::new());
        cluster.start_on(newcomer, 2);
        let mut roster = cluster.observer.roster();
        while let Ok(next) = baton_host::timeout(ms(500), cluster.observer.watch(&roster)).await {
            roster = next;
            let masters = roster.view.buckets.iter().map(|bucket| bucket.master);
            shares.push(masters.filter(|master| master.0 == 3).count());
        }
        shares.dedup();
        assert_eq!(shares, [0, 4, 8, 12, 16, 20]);
    });
}

#[test]
fn a_second_process_with_a_members_id_waits_for_the_first_to_die() {
    for_seeds(|| async {
        let cluster = Cluster::new(2).await;
        let twin = Machine::new("twin");
        cluster.start_on(twin, 1);
        cluster.expect_no_change(ms(3000)).await;
        assert_eq!(baton_simhost::times_reached("membership-id-taken"), 1);
        cluster.nodes[1].kill();
        sleep(ms(500)).await;
        let peers: Vec<_> = cluster.view().members.iter().map(|m| m.peer.clone()).collect();
        assert_eq!(peers, [cluster.nodes[0], twin].map(|machine| machine.address(2).to_string()));
    });
}

#[test]
fn a_node_whose_lives_keep_failing_backs_off() {
    for_seeds(|| async {
        let cluster = Cluster::new(3).await;
        let first = cluster.view().last_life;
        for _ in 0..1000 {
            let life = cluster.life(0);
            cluster.nodes[0].call(async move { life.end("a fault") }).await;
            sleep(ms(10)).await;
        }
        let lives = cluster.view().last_life.0 - first.0;
        assert!((6..=10).contains(&lives), "{lives} lives in ten seconds");
        cluster.expect_members(&[0, 1, 2], ms(2200)).await;
    });
}

#[test]
fn a_joiner_that_sleeps_through_its_admission_and_eviction_asks_again() {
    for_seeds(|| async {
        let cluster = Cluster::new(3).await;
        cluster.nodes[0].kill();
        cluster.expect_members(&[1, 2], ms(20)).await;
        cluster.storage.link_to(cluster.nodes[0]).set_delay(Delay::micros(5000, 5000));
        cluster.start(0);
        cluster.expect_members(&[0, 1, 2], ms(500)).await;
        cluster.nodes[0].pause();
        cluster.expect_members(&[1, 2], ms(400)).await;
        cluster.nodes[0].resume();
        cluster.expect_members(&[0, 1, 2], ms(500)).await;
    });
}

#[test]
fn news_is_rationed_when_many_nodes_come_back_together() {
    baton_simhost::run(0, async {
        let cluster = Cluster::new(24).await;
        let (stay, lives) =
            (Vec::from_iter(0..13), Vec::from_iter((0..13).map(|n| cluster.life(n))));
        cluster.nodes[13..].iter().copied().for_each(Machine::kill);
        cluster.expect_members(&stay, ms(200)).await;
        let rationed = || baton_simhost::times_reached("membership-news-waits-for-the-beat");
        let before = rationed();
        (13..24).for_each(|node| cluster.start(node));
        cluster.expect_members(&Vec::from_iter(0..24), ms(1000)).await;
        assert!(rationed() > before && lives.iter().all(|life| !life.is_ended()));
    });
}
