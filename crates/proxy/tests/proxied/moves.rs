//! Sessions that leave a node, or the proxy, by plan.

use std::cell::Cell;

use futures::future::join_all;

use crate::raw::{Raw, query, sync};
use crate::stage::{millis, tell, tell_against, tell_at_the_second_level, tell_once, within};
use crate::standing::{call, parse};

pub async fn shares(clients: &mut [Raw]) -> [usize; 3] {
    let nodes = join_all(clients.iter_mut().map(Raw::node)).await;
    [0, 1, 2].map(|node| nodes.iter().filter(|&&it| it == node).count())
}

#[test]
fn a_rolling_restart_fails_no_transaction() {
    tell(async |stage| {
        let is_over = Cell::new(false);
        let pay = async |_| {
            let (mut client, mut paid) = (stage.client().await, 0);
            while !is_over.get() {
                assert_eq!(client.say("BEGIN").await, "C Z(T)");
                millis(20).await;
                assert_eq!(client.say("INSERT INTO paid VALUES (1)").await, "C Z(T)");
                assert_eq!(client.say("COMMIT").await, "C Z(I)");
                paid += 1;
            }
            paid
        };
        let roll = async {
            for node in 0..3 {
                millis(1500).await;
                stage.nodes[node].stop().await;
                stage.start_node(node);
            }
            is_over.set(true);
        };
        let paid: usize = futures::join!(join_all((0..6).map(pay)), roll).0.into_iter().sum();
        assert_eq!(stage.direct().await.value("SELECT count(*) FROM paid").await, paid.to_string());
    });
}

#[test]
fn a_node_that_joins_gets_its_share_but_no_session_that_holds_something() {
    tell(async |stage| {
        stage.nodes[2].stop().await;
        let mut clients = join_all((0..30).map(|_| stage.client())).await;
        let holds =
            ["BEGIN; SELECT 1", "SELECT pg_advisory_lock(1)", "SELECT baton_next_xact_id()"];
        for (client, sql) in clients.iter_mut().zip(holds) {
            client.say(sql).await;
        }
        assert_eq!(shares(&mut clients).await, [15, 15, 0]);
        let held = shares(&mut clients[..3]).await;
        stage.start_node(2);
        millis(5000).await;
        assert_eq!(shares(&mut clients).await, [10, 10, 10]);
        assert_eq!(shares(&mut clients[..3]).await, held);
        assert_eq!(stage.metric("moves_total").await, 10);
    });
}

#[test]
fn each_node_without_trunks_has_spare_connections_for_its_part_of_anothers_sessions() {
    tell_at_the_second_level(async |stage| {
        let mut clients = join_all((0..12).map(|_| stage.client())).await;
        // By then the nodes have closed the first ones.
        millis(70_000).await;
        assert_eq!(stage.metric("spare_connections").await, 6);
        stage.nodes[0].machine.kill();
        assert_eq!(within(200, shares(&mut clients)).await, [0, 6, 6]);
        assert_eq!(stage.metric("spare_connections").await, 0);
    });
}

#[test]
fn a_proxy_that_stops_lets_transactions_finish_and_resets_those_that_do_not() {
    tell(async |stage| {
        let (mut idle, mut quick, mut slow) =
            futures::join!(stage.client(), stage.client(), stage.client());
        quick.say("BEGIN; INSERT INTO paid VALUES (1)").await;
        slow.say("BEGIN; INSERT INTO paid VALUES (2)").await;
        let exit = stage.proxy.stop();
        assert!(!within(10, idle.is_reset()).await);
        assert!(stage.get("/health").await.starts_with("HTTP/1.1 503"));
        assert_eq!(quick.say("COMMIT").await, "C Z(I)");
        assert!(!quick.is_reset().await);
        exit.await;
        assert!(slow.is_reset().await);
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_request_that_a_leaving_node_has_not_begun_is_no_rerun() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("CREATE SEQUENCE s").await;
        let node = client.node().await;
        client
            .send(&["SELECT 1 FROM pg_sleep(1)", "SELECT setval('s', 9)"].map(query).concat())
            .await;
        millis(100).await;
        stage.nodes[node].stop().await;
        client.replies().await;
        assert_eq!(client.replies().await, "T D(9) C Z(I)");
    });
}

#[test]
fn a_tail_that_is_run_again_does_no_harm_to_a_leaving_node() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("CREATE TABLE account (id int PRIMARY KEY, balance bigint)").await;
        client.say("INSERT INTO account VALUES (1, 100), (2, 100)").await;
        let credit = "UPDATE account SET balance = balance + 60 WHERE id = 1";
        let debit = "UPDATE account SET balance = balance - 60 WHERE id = 2 AND balance >= 60";
        client.ask(&[parse("credit", credit), parse("debit", debit), sync()].concat()).await;
        let transfer = [call("credit"), call("debit"), sync()].concat();
        assert_eq!(client.ask(&transfer).await, "2 n C 2 n C Z(I)");

        // The credit waits for a lock, and the debit then finds too little.
        let node = client.node().await;
        let mut holder = stage.direct_to((node + 1) % 3).await;
        holder.say("BEGIN; SELECT 1 FROM account WHERE id = 1 FOR UPDATE").await;
        client.send(&transfer).await;
        millis(300).await;
        let exit = stage.nodes[node].stop();
        millis(300).await;
        holder.say("COMMIT").await;
        assert_eq!(client.replies().await, "2 n C 2 n C Z(I)");
        exit.await;
        let balances = "SELECT string_agg(balance::text, ' ' ORDER BY id) FROM account";
        assert_eq!(client.value(balances).await, "220 40");
    });
}

#[test]
fn a_stopping_proxy_lets_a_pool_reset_its_session() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("BEGIN; INSERT INTO paid VALUES (1)").await;
        let _stopped = stage.proxy.stop();
        assert_eq!(client.say("COMMIT").await, "C Z(I)");
        let reset = "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL";
        assert_eq!(client.say(reset).await, "T D() C C C C Z(I)");
        assert_eq!(client.say("INSERT INTO paid VALUES (2)").await, "closed");
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_stopping_proxy_fails_a_pools_check_of_its_connection() {
    for check in ["SELECT 1", "", "-- ping"] {
        tell(async move |stage| {
            let mut client = stage.client().await;
            client.say("BEGIN").await;
            let _stopped = stage.proxy.stop();
            assert_eq!(client.say("COMMIT").await, "C Z(I)");
            assert_eq!(client.say(check).await, "closed", "{check}");
        });
    }
}

/// Rust's blocking driver drops a reply that it reads together with whatever ends the session.
#[test]
fn a_stop_sends_nothing_behind_a_commit_that_its_client_is_slow_to_read() {
    for is_direct in [false, true] {
        tell_against(&["drain-closes-behind-a-reply"], async move |stage| {
            let (mut client, process) = match is_direct {
                true => (stage.direct_to(2).await, &stage.nodes[2]),
                false => (stage.client().await, &stage.proxy),
            };
            assert_eq!(client.say("INSERT INTO paid VALUES (1)").await, "C Z(I)");
            let _stopped = process.stop();
            let stall = std::time::Duration::from_millis(1500);
            assert!(baton_host::timeout(stall, client.receive()).await.is_err());
            assert!(!within(500, client.is_reset()).await);
        });
    }
}

/// The proxy's exit ends the connection, whether or not the reply has been read.
#[baton_bugs::open_bug("stop-closes-behind-an-unread-reply", "the end came right behind the reply")]
#[test]
fn a_stop_sends_nothing_behind_a_commit_whose_client_stalls_past_the_drain() {
    tell_once(0, None, async |stage| {
        let mut client = stage.client().await;
        client.send(&query("INSERT INTO paid VALUES (1)")).await;
        millis(100).await;
        let _stopped = stage.proxy.stop();
        millis(3000).await;
        assert_eq!(client.replies().await, "C Z(I)");
        let next = baton_host::timeout(std::time::Duration::from_millis(1), client.receive());
        assert!(next.await.is_err(), "the end came right behind the reply");
    });
}
