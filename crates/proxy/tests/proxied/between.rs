//! A session that is between two nodes is still a session, and a slow client is no lost node.

use crate::PASSWORD;
use crate::raw::{Raw, message, opening, query};
use crate::stage::{Stage, millis, tell, tell_against, tell_once};

const PAY: &str = "INSERT INTO paid VALUES (1)";

impl Stage {
    pub async fn client_of(&self, user: &str, database: &str) -> Raw {
        let (client, replies) = self.log_in(user, database).await;
        assert!(replies.ends_with("Z(I)"));
        client
    }

    async fn log_in(&self, user: &str, database: &str) -> (Raw, String) {
        let mut client = self.call().await;
        let parameters = format!("user\0{user}\0database\0{database}\0\0");
        client.send(&opening(3 << 16, parameters.as_bytes())).await;
        let replies = client.prove(PASSWORD, None).await;
        (client, replies)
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

#[test]
fn an_ending_outlasts_its_nodes_receipts() {
    tell_once(0, None, async |stage| {
        let mut client = stage.client().await;
        let (node, pid) = (client.node().await, client.value("SELECT pg_backend_pid()").await);
        stage.nodes.iter().for_each(|it| stage.proxy.machine.link_to(it.machine).cut_both_ways());
        stage.direct().await.value(&format!("SELECT pg_terminate_backend({pid})")).await;
        stage.nodes[node].machine.cut_power();
        millis(650_000).await;
        baton_simhost::heal_network();
        assert_eq!(client.say("SELECT 1").await, "E(57P01) closed");
    });
}

#[test]
fn a_session_between_two_nodes_is_listed_counted_and_can_be_ended() {
    tell(async |stage| {
        let mut operator = stage.direct().await;
        operator.say("CREATE DATABASE shop CONNECTION LIMIT 1").await;
        operator.say(&format!("CREATE USER tenant PASSWORD '{PASSWORD}'")).await;
        let listed = "FROM pg_stat_activity WHERE usename = 'tenant'";
        for is_killed in [false, true] {
            let mut client = stage.client_of("tenant", "shop").await;
            let (node, pid) = (client.node().await, client.value("SELECT pg_backend_pid()").await);
            let mut operator = stage.direct_to((node + 1) % 3).await;
            match is_killed {
                true => stage.nodes[node].machine.kill(),
                false => stage.proxy.machine.link_to(stage.nodes[node].machine).reset_connections(),
            }
            millis(50).await;
            assert_eq!(operator.value(&format!("SELECT pid {listed}")).await, pid);
            let (_, replies) = stage.log_in("tenant", "shop").await;
            assert!(replies.contains("E(53300)"), "{is_killed}: {replies}");
            let end = format!("SELECT pg_terminate_backend(pid) {listed}");
            assert_eq!(operator.value(&end).await, "t");
            assert_eq!(client.say("SELECT 1").await, "E(57P01) closed");
            millis(100).await;
            assert_eq!(operator.value(&format!("SELECT count(*) {listed}")).await, "0");
            millis(3000).await;
        }
    });
}

impl Stage {
    /// The only session that its database's limit allows, behind a frozen proxy.
    async fn frozen_tenant(&self) -> (Raw, baton_simhost::Machine) {
        let mut operator = self.direct().await;
        operator.say("CREATE DATABASE shop CONNECTION LIMIT 1").await;
        operator.say(&format!("CREATE USER tenant PASSWORD '{PASSWORD}'")).await;
        let mut client = self.client_of("tenant", "shop").await;
        let node = self.node_of(&mut client).await;
        self.proxy.machine.pause();
        (client, node)
    }

    /// Tries a direct log-in, once a node serves.
    async fn admits_a_tenant(&self) -> bool {
        let node = self.nodes.iter().position(|it| it.machine.is_running()).unwrap();
        loop {
            let mut client = self.call_node(node).await;
            client.send(&opening(3 << 16, b"user\0tenant\0database\0shop\0\0")).await;
            match client.prove(PASSWORD, None).await {
                replies if replies.ends_with("Z(I)") => return true,
                replies if replies.contains("E(53300)") => return false,
                replies => assert!(replies.contains("E(57P03)"), "{replies}"),
            }
        }
    }
}

#[test]
fn a_session_that_has_long_been_on_no_node_keeps_its_place_and_its_database() {
    let bugs = ["limit-forgets-an-absent-session", "drop-forgets-an-absent-session"];
    tell_against(&bugs, async |stage| {
        let (mut client, node) = stage.frozen_tenant().await;
        node.kill();
        millis(20_000).await;
        assert!(!stage.admits_a_tenant().await);
        assert_eq!(stage.direct().await.say("DROP DATABASE shop").await, "E(55006) Z(I)");
        stage.proxy.machine.resume();
        assert_eq!(client.value("SELECT current_database()").await, "shop");
    });
}

#[test]
fn one_that_is_overdue_gives_them_up_for_good() {
    for is_dropped in [false, true] {
        tell(async move |stage| {
            let (mut client, node) = stage.frozen_tenant().await;
            node.kill();
            millis(70_000).await;
            match is_dropped {
                true => assert_eq!(stage.direct().await.say("DROP DATABASE shop").await, "C Z(I)"),
                false => assert!(stage.admits_a_tenant().await),
            }
            stage.proxy.machine.resume();
            assert_eq!(client.say("SELECT 1").await, "E(57P01) closed");
        });
    }
}

/// Says whether a newcomer has got the place, or the database was dropped, by the time that the proxy `thaws`.
async fn is_taken_after_a_cold_start(stage: &Stage, is_dropped: bool, thaws: u64) -> bool {
    let (mut client, _) = stage.frozen_tenant().await;
    stage.lose_all_nodes().await;
    let take = async {
        if !is_dropped {
            return stage.admits_a_tenant().await;
        }
        let answer = stage.direct().await.say("DROP DATABASE shop").await;
        assert!(["C Z(I)", "E(55006) Z(I)"].contains(&&*answer), "{answer}");
        answer == "C Z(I)"
    };
    let resume = async {
        millis(thaws).await;
        stage.proxy.machine.resume();
        client.say("SELECT 1").await
    };
    let (is_taken, answer) = futures::join!(take, resume);
    assert_eq!(answer, if is_taken { "E(57P01) closed" } else { "T D(1) C Z(I)" });
    is_taken
}

#[test]
fn after_a_cold_start_a_place_and_a_database_are_kept_for_a_moment() {
    tell_against(&["limit-forgets-an-absent-session"], async |stage| {
        assert!(!is_taken_after_a_cold_start(stage, false, 300).await);
    });
    tell(async |stage| assert!(!is_taken_after_a_cold_start(stage, true, 300).await));
}

#[test]
fn whoever_wants_them_meanwhile_waits_and_is_then_their_only_taker() {
    for (is_dropped, bug) in
        [(false, "limit-refuses-after-a-cold-start"), (true, "drop-refuses-after-a-cold-start")]
    {
        tell_against(&[bug], async move |stage| {
            assert!(is_taken_after_a_cold_start(stage, is_dropped, 6000).await);
        });
    }
}

#[test]
fn a_session_whose_proxy_has_died_is_soon_listed_no_more() {
    tell(async |stage| {
        let (_client, mut operator) = (stage.client().await, stage.direct().await);
        stage.proxy.machine.kill();
        millis(4500).await;
        assert_eq!(operator.value("SELECT count(*) FROM pg_stat_activity").await, "1");
    });
}

#[test]
fn the_sessions_of_a_stopped_proxy_are_not_listed() {
    tell_against(&["proxy-abandons-in-silence"], async |stage| {
        let (_client, mut operator) = (stage.client().await, stage.direct().await);
        stage.proxy.stop().await;
        millis(100).await;
        assert_eq!(operator.value("SELECT count(*) FROM pg_stat_activity").await, "1");
    });
}

#[test]
fn an_idle_client_that_hangs_up_between_two_nodes_is_not_listed() {
    tell(async |stage| {
        for last_words in [Vec::new(), message(b'X', &[]), query(PAY)] {
            let mut client = stage.client().await;
            stage.node_of(&mut client).await.kill();
            millis(200).await;
            // The proxy finds the end right behind them.
            stage.proxy.machine.pause();
            client.send(&last_words).await;
            drop(client);
            millis(10).await;
            stage.proxy.machine.resume();
            millis(500).await;
            let listed = stage.direct().await.value("SELECT count(*) FROM pg_stat_activity").await;
            assert_eq!((listed, stage.invoices().await), ("1".into(), "".into()));
            stage.restart_the_dead().await;
        }
    });
}

#[test]
fn a_busy_client_that_hangs_up_is_not_listed() {
    for (work, patience) in [
        ("INSERT INTO paid SELECT 1 FROM pg_sleep(60)", 2500),
        ("SELECT repeat('x', 1000) FROM generate_series(1, 100000)", 500),
    ] {
        tell_against(&["proxy-abandons-in-silence"], async move |stage| {
            let (mut client, mut operator) = (stage.client().await, stage.direct().await);
            client.send(&query(work)).await;
            millis(200).await;
            drop(client);
            millis(patience).await;
            let listed = operator.value("SELECT count(*) FROM pg_stat_activity").await;
            assert_eq!(listed, "1", "{work}");
        });
    }
}

#[test]
fn a_new_password_ends_no_session_at_a_planned_move() {
    tell(async |stage| {
        let mut operator = stage.direct().await;
        operator.say(&format!("CREATE USER tenant PASSWORD '{PASSWORD}'")).await;
        let mut clients = Vec::new();
        for _ in 0..9 {
            clients.push(stage.client_of("tenant", "baton").await);
        }
        operator.say("ALTER USER tenant PASSWORD 'second'").await;
        stage.nodes[2].stop().await;
        millis(1000).await;
        operator.say("ALTER USER tenant PASSWORD 'third'").await;
        stage.start_node(2);
        millis(20_000).await;
        let mut nodes = Vec::new();
        for client in &mut clients {
            nodes.push(client.node().await);
        }
        assert!(nodes.contains(&2));
    });
}

#[test]
fn a_session_is_listed_however_long_its_proxy_is_frozen() {
    tell_once(0, None, async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        stage.proxy.machine.pause();
        node.kill();
        millis(10_000).await;
        let listed = stage.direct().await.value("SELECT count(*) FROM pg_stat_activity").await;
        stage.proxy.machine.resume();
        let goes_on = client.say("SELECT 1").await.ends_with("Z(I)");
        assert!(listed == "2" || !goes_on, "a session that goes on was not listed");
    });
}
