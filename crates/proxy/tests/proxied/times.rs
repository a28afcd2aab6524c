//! A session's time never goes back as it changes nodes (rule 27).

use std::time::Duration;

use baton_simhost::Link;
use futures::FutureExt;

use crate::raw::Raw;
use crate::stage::{Stage, millis, tell, tell_against};

async fn ask(client: &mut Raw, time: &str) -> u64 {
    client
        .value(&format!("SELECT (extract(epoch FROM {time}) * 1e6)::bigint"))
        .await
        .parse()
        .unwrap()
}

async fn now(client: &mut Raw) -> u64 {
    ask(client, "now()").await
}

/// It reads the clock after the statement's tick, which so can't leave that time with storage.
async fn late(client: &mut Raw) -> u64 {
    ask(client, "(SELECT clock_timestamp() FROM pg_sleep((SELECT count(*) + 0.01 FROM paid)))")
        .await
}

/// Returns the first time that shows the client's node, and no other, to be half a second ahead. The links
/// that come with it are held, so that this node passes the time to nobody else.
async fn put_ahead(stage: &Stage, client: &mut Raw) -> (u64, Vec<Link>) {
    let (own, storage) = (stage.node_of(client).await, stage.cluster.storage);
    let others = stage.nodes.iter().map(|node| node.machine).filter(|&it| it != own);
    let links = Vec::from_iter(others.clone().map(|other| other.link_to(storage)));
    millis(500).await;
    links.iter().for_each(|link| link.hold());
    let mut times = [late(client).await; 2];
    let mut outgoing = Vec::from_iter(others.map(|other| own.link_to(other)));
    outgoing.iter().for_each(|link| link.hold());
    storage.skew_wall_clock(Duration::from_millis(500));
    while times[1] < times[0] + 400_000 {
        own.link_to(storage).heal();
        let hold = millis(4).map(|()| own.link_to(storage).hold());
        times = [times[1], futures::join!(late(client), hold).0];
    }
    storage.skew_wall_clock(Duration::ZERO);
    links.iter().for_each(|link| link.heal());
    outgoing.push(own.link_to(storage));
    (times[1], outgoing)
}

#[test]
fn a_time_that_only_a_dead_node_and_its_client_have_seen_is_passed() {
    tell_against(&["rule-27-moved-session-forgets-its-time"], async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        let (seen, links) = put_ahead(stage, &mut client).await;
        links.iter().for_each(|link| link.reset_connections());
        node.kill();
        links.iter().for_each(|link| link.heal());
        assert!(now(&mut client).await >= seen);
    });
}

#[test]
fn so_is_that_of_a_node_that_leaves() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let node = client.node().await;
        let (seen, links) = put_ahead(stage, &mut client).await;
        links.iter().for_each(|link| link.heal());
        stage.nodes[node].stop().await;
        assert!(now(&mut client).await >= seen);
    });
}

/// Restarts everything but the proxy, with storage's clock half a minute behind.
async fn start_cold_and_behind(stage: &Stage) {
    stage.nodes.iter().for_each(|node| node.machine.kill());
    stage.cluster.storage.kill();
    stage.cluster.storage.skew_wall_clock(Duration::ZERO);
    baton_testbed::Cluster::on(stage.cluster.storage, 8192, Default::default(), |it| it);
    stage.restart_the_dead().await;
}

#[test]
fn a_cold_start_takes_no_time_back_that_only_a_reader_has_seen() {
    for lists_sessions in [true, false] {
        tell_against(&["rule-27-only-commits-store-their-time"], async move |stage| {
            let mut client = stage.client().await;
            // A database's first listing commits for another reason too.
            client.say("SELECT count(*) FROM pg_stat_activity").await;
            stage.cluster.storage.skew_wall_clock(Duration::from_secs(30));
            millis(1000).await;
            let read = "(SELECT min(xact_start) FROM pg_stat_activity)";
            let seen = ask(&mut client, if lists_sessions { read } else { "now()" }).await;
            start_cold_and_behind(stage).await;
            if lists_sessions {
                assert!(now(&mut stage.direct().await).await > seen);
                assert!(now(&mut client).await > seen);
            } else {
                assert_eq!(client.say("SELECT now()").await, "E(57P01) closed");
            }
        });
    }
}
