//! A session that is between two nodes is still a session, and a slow client is no lost node.

use crate::PASSWORD;
use crate::raw::{Raw, opening, query};
use crate::stage::{Stage, millis, tell};

const PAY: &str = "INSERT INTO paid VALUES (1)";

impl Stage {
    async fn client_of(&self, user: &str, database: &str) -> Raw {
        let mut client = self.call().await;
        let parameters = format!("user\0{user}\0database\0{database}\0\0");
        client.send(&opening(3 << 16, parameters.as_bytes())).await;
        assert!(client.prove(PASSWORD, None).await.ends_with("Z(I)"));
        client
    }
}

#[test]
fn a_database_is_in_use_while_its_client_moves() {
    tell(async |stage| {
        stage.direct().await.say("CREATE DATABASE shop").await;
        let mut client = stage.client_of("baton", "shop").await;
        for fault in ["drain", "kill", "reset"] {
            for is_asked_first in [true, false] {
                let node = client.node().await;
                let (mut operator, machine) =
                    (stage.direct_to((node + 1) % 3).await, stage.nodes[node].machine);
                let lose = async {
                    millis(500).await;
                    match fault {
                        "drain" => stage.nodes[node].stop().await,
                        "kill" => machine.kill(),
                        _ => stage.proxy.machine.link_to(machine).reset_connections(),
                    }
                };
                let ask = async {
                    millis(if is_asked_first { 0 } else { 800 }).await;
                    operator.say("DROP DATABASE shop").await
                };
                assert_eq!(futures::join!(ask, lose).0, "E(55006) Z(I)", "{fault}");
                stage.restart_the_dead().await;
            }
        }
        stage.lose_node(&mut client).await;
        assert_eq!(stage.direct().await.say("DROP DATABASE shop WITH (FORCE)").await, "C Z(I)");
        millis(3000).await;
        assert_eq!(client.replies().await, "E(57P01) closed");
    });
}

#[test]
fn a_node_that_keeps_dying_does_not_keep_an_unused_database_in_use() {
    tell(async |stage| {
        let mut operator = stage.direct_to(0).await;
        let crash = async {
            for _ in 0..8 {
                stage.nodes[2].machine.kill();
                stage.start_node(2);
                millis(2000).await;
            }
        };
        let create = async {
            millis(3000).await;
            operator.say("SET statement_timeout = '8s'").await;
            operator.say("CREATE DATABASE shop").await
        };
        assert_eq!(futures::join!(create, crash).0, "C Z(I)");
    });
}

#[test]
fn a_role_that_was_locked_out_meanwhile_stays_out() {
    for lock_out in [
        "REVOKE CONNECT ON DATABASE shop FROM PUBLIC",
        "ALTER DATABASE shop ALLOW_CONNECTIONS false",
    ] {
        tell(async move |stage| {
            let mut operator = stage.direct().await;
            operator.say("CREATE DATABASE shop").await;
            operator.say(&format!("CREATE USER tenant PASSWORD '{PASSWORD}'")).await;
            let mut client = stage.client_of("tenant", "shop").await;
            stage.lose_node(&mut client).await;
            assert_eq!(stage.direct().await.say(lock_out).await, "C Z(I)");
            millis(3000).await;
            assert_eq!(client.say("SELECT 1").await, "E(57P01) closed");
        });
    }
}

#[test]
fn a_session_that_was_ended_behind_a_cut_stays_ended_without_its_node() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let (node, pid) = (client.node().await, client.value("SELECT pg_backend_pid()").await);
        let links = || stage.nodes.iter().map(|it| stage.proxy.machine.link_to(it.machine));
        links().for_each(|link| link.cut_both_ways());
        stage.direct().await.value(&format!("SELECT pg_terminate_backend({pid})")).await;
        stage.nodes[node].machine.cut_power();
        millis(1000).await;
        baton_simhost::heal_network();
        assert_eq!(client.replies().await, "E(57P01) closed");
    });
}

#[test]
fn nothing_runs_again_for_a_client_that_hangs_up_while_it_is_resumed() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        node.pause();
        stage.cluster.storage.pause();
        client.send(&query(PAY)).await;
        millis(50).await;
        node.kill();
        millis(200).await;
        drop(client);
        millis(200).await;
        stage.cluster.storage.resume();
        millis(5000).await;
        assert_eq!(stage.invoices().await, "");
    });
}

#[test]
fn a_slow_reader_gets_all_that_a_node_sent_before_it_left() {
    tell(async |stage| {
        // Some of these fit into the buffers on the way, and so commit unread.
        for rows in [100, 200, 300, 400] {
            let mut client = stage.client().await;
            let node = client.node().await;
            let pay = format!("INSERT INTO paid SELECT {rows} FROM generate_series(1, {rows})");
            client.send(&query(&format!("{pay} RETURNING repeat('x', 1000)"))).await;
            millis(500).await;
            let stored = format!("SELECT count(*) FROM paid WHERE invoice = {rows}");
            let has_committed = stage.direct().await.value(&stored).await != "0";
            assert!(has_committed || rows > 100);
            stage.nodes[node].stop().await;
            stage.restart_the_dead().await;
            assert!(client.replies().await.ends_with("C Z(I)") || !has_committed, "{rows}");
        }
    });
}

#[test]
fn a_slow_reader_keeps_its_transaction() {
    tell(async |stage| {
        for rows in [100, 200, 300, 400] {
            let mut client = stage.client().await;
            client.say(&format!("BEGIN; {PAY}")).await;
            let long = format!("SELECT repeat('x', 1000) FROM generate_series(1, {rows})");
            client.send(&[query(&long), query("COMMIT")].concat()).await;
            millis(20_000).await;
            assert!(client.replies().await.ends_with("C Z(T)"));
            assert_eq!(client.replies().await, "C Z(I)", "{rows}");
        }
    });
}

#[test]
fn an_idle_client_that_hangs_up_is_not_taken_to_be_moving() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("CREATE TEMPORARY VIEW recent AS TABLE paid").await;
        drop(client);
        millis(1000).await;
        assert_eq!(stage.direct().await.say("DROP TABLE paid").await, "C Z(I)");
    });
}
