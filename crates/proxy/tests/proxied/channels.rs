//! A channel of a trunk is no socket: only the other end's answer ends a wait, or proves a delivery.

use futures::future::join_all;

use crate::PASSWORD;
use crate::raw::{Raw, message, opening, query, startup};
use crate::stage::{Stage, millis, tell, within};

impl Stage {
    async fn cancel(&self, key: &[u8]) {
        self.call().await.ask(&opening(80_877_102, key)).await;
    }
}

#[test]
fn a_cancel_that_a_cut_has_delayed_stops_no_later_statement() {
    tell(async |stage| {
        let (mut client, key) = stage.client_with_key().await;
        let node = stage.node_of(&mut client).await;
        millis(2000).await;
        client.send(&query("SELECT pg_sleep(100)")).await;
        millis(100).await;
        let link = stage.proxy.machine.link_to(node);
        [link, link.reverse()].iter().for_each(|it| it.hold());
        stage.cancel(&key).await;
        assert!(client.replies().await.ends_with("E(57014) Z(I)"));
        client.send(&query("INSERT INTO paid SELECT 1 FROM pg_sleep(2)")).await;
        millis(100).await;
        baton_simhost::heal_network();
        assert_eq!(client.replies().await, "C Z(I)");
    });
}

#[test]
fn a_cancel_does_not_depend_on_another_trunk() {
    tell(async |stage| {
        let (mut client, key) = stage.client_with_key().await;
        let link = stage.proxy.machine.link_to(stage.node_of(&mut client).await);
        // It is on the same node, but comes from another of the proxy's workers.
        let mut others = Vec::new();
        for _ in 0..3 {
            others.push(stage.client().await);
        }
        let neighbour = others.last_mut().unwrap();
        assert_eq!(stage.node_of(neighbour).await, link.to);
        client.send(&query("SELECT pg_sleep(100)")).await;
        millis(100).await;
        link.hold_large_writes(500);
        neighbour.send(&query(&format!("SELECT 1 -- {}", "x".repeat(1000)))).await;
        millis(10).await;
        // One of two comes to that worker.
        let _idle = (stage.call().await, stage.call().await);
        for _ in 0..2 {
            let mut caller = stage.call().await;
            millis(10).await;
            within(500, caller.ask(&opening(80_877_102, &key))).await;
            std::mem::forget(stage.call().await);
        }
        assert!(within(500, client.replies()).await.ends_with("E(57014) Z(I)"));
    });
}

#[test]
fn an_idle_lock_holder_hears_soon_though_its_next_node_does_not_answer() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("SELECT pg_advisory_lock(1)").await;
        let node = stage.node_of(&mut client).await;
        millis(2000).await;
        stage.cluster.storage.pause();
        node.kill();
        assert!(within(700, client.is_reset()).await);
    });
}

#[test]
fn a_drain_waits_until_the_proxy_has_its_long_replies() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let node = client.node().await;
        client.say("SELECT repeat('x', 1000) FROM generate_series(1, 8000)").await;
        let link = stage.nodes[node].machine.link_to(stage.proxy.machine);
        link.hold_large_writes(200);
        client.send(&query("INSERT INTO paid VALUES (1) RETURNING repeat('x', 60000)")).await;
        millis(50).await;
        let exit = stage.nodes[node].stop();
        millis(800).await;
        link.heal();
        assert!(client.replies().await.ends_with("C Z(I)"));
        exit.await;
    });
}

#[test]
fn it_ends_as_soon_as_the_proxy_has_moved_its_sessions() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let node = client.node().await;
        within(1000, stage.nodes[node].stop()).await;
        assert_ne!(client.node().await, node);
    });
}

#[test]
fn a_session_on_a_connection_of_its_own_outlasts_that_too() {
    tell(async |stage| {
        let mut client = stage.client().await;
        for _ in 0..2 {
            let link = stage.proxy.machine.link_to(stage.node_of(&mut client).await);
            link.hold_large_writes(1);
            client.send(&query("INSERT INTO paid VALUES (1)")).await;
            millis(100).await;
            link.hold_large_writes(usize::MAX);
            assert_eq!(within(4900, client.replies()).await, "C Z(I)");
        }
        assert_eq!(stage.invoices().await, "1,1");
    });
}

#[test]
fn a_session_that_waits_on_a_trunk_goes_on_soon_after_a_long_cut() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let link = stage.proxy.machine.link_to(stage.node_of(&mut client).await);
        // TCP has backed off, and sends this request no more.
        link.hold_large_writes(1);
        client.send(&query("SELECT 1")).await;
        millis(100).await;
        link.kill_held_connections();
        link.hold_large_writes(usize::MAX);
        // The proxy can't tell these gaps in the beats from a cut.
        for _ in 0..7 {
            millis(1400).await;
            stage.proxy.machine.pause();
            millis(600).await;
            stage.proxy.machine.resume();
        }
        assert_eq!(within(5000, client.replies()).await, "T D(1) C Z(I)");
        assert!(baton_simhost::times_reached("proxy: a trunk lags behind a healed cut") > 0);
    });
}

#[test]
fn no_session_is_sent_again_and_again_to_a_node_that_takes_no_trunk() {
    tell(async |stage| {
        // Its watch goes on, since the proxy writes nothing there.
        stage.proxy.machine.link_to(stage.nodes[1].machine).hold_large_writes(50);
        let mut clients = join_all((0..12).map(|_| stage.client())).await;
        millis(10_000).await;
        for _ in 0..100 {
            within(1000, join_all(clients.iter_mut().map(Raw::node))).await;
            millis(100).await;
        }
        baton_simhost::heal_network();
        millis(10_000).await;
        assert_eq!(crate::moves::shares(&mut clients).await, [4; 3]);
    });
}

#[test]
fn log_ins_that_wait_for_a_node_are_not_closed_for_newer_ones() {
    tell(async |stage| {
        stage.proxy.stop().await;
        stage.start_proxy_as(|config| baton_proxy::Config { files: 1000, ..config });
        millis(1000).await;
        stage.nodes.iter().for_each(|node| node.machine.kill());
        let log_in = async |_| {
            let mut client = stage.call().await;
            client.send(&startup("baton")).await;
            client.prove(PASSWORD, None).await
        };
        let outage = async {
            millis(8000).await;
            stage.restart_the_dead().await;
        };
        let (replies, ()) = futures::join!(join_all((0..20).map(log_in)), outage);
        assert!(replies.iter().all(|it| it.ends_with("Z(I)")), "{replies:?}");
    });
}

#[test]
fn a_reader_that_stalls_is_closed_just_if_it_holds_locks() {
    const LONG: &str = "SELECT repeat('x', 4000000) FROM paid";
    let batch = "SELECT repeat('x', 1000) FROM generate_series(1, 2000)";
    for (last, sql, holds_locks) in [
        ("BEGIN", format!("{LONG} FOR UPDATE"), true),
        ("COMMIT", LONG.into(), false),
        ("BEGIN", format!("{batch} LIMIT 30; SELECT FROM paid FOR UPDATE; {batch}"), true),
    ] {
        let sql: &str = sql.leak();
        tell(async move |stage| {
            let (mut client, mut writer) = (stage.client().await, stage.direct().await);
            let limits = "SET tcp_keepalives_idle = 1; SET tcp_keepalives_interval = 1";
            client.say(&format!("{limits}; BEGIN; INSERT INTO paid VALUES (1); COMMIT")).await;
            if last == "COMMIT" {
                client.say("BEGIN; UPDATE paid SET memo = ''").await;
            }
            client.say(last).await;
            let link = stage.proxy.machine.link_to(baton_simhost::Machine::current());
            link.hold();
            client.send(&query(sql)).await;
            millis(10_000).await;
            // A simulated timeout shows only at the next write.
            client.send(&message(b'H', b"")).await;
            millis(10).await;
            link.heal();
            assert_eq!(within(100, writer.say("UPDATE paid SET memo = ''")).await, "C Z(I)");
            assert!(holds_locks || client.replies().await.ends_with("C Z(I)"));
        });
    }
}
