//! A session whose node is lost.

use tokio::io::AsyncReadExt;

use crate::raw::{extended, message, query, sync};
use crate::stage::{HOLD_MS, millis, tell, tell_against, tell_once, within};

const PAY: &str = "INSERT INTO paid VALUES (1) RETURNING invoice";

#[test]
fn a_commit_whose_reply_was_lost_gets_that_reply_and_is_not_repeated() {
    tell_against(&["proxy-forgets-its-echo"], async |stage| {
        let mut client = stage.client().await;
        let pay = "INSERT INTO paid VALUES (1, random()) RETURNING memo";
        stage.lose_replies(&mut client, &[extended(pay), sync()].concat()).await;
        let replies = within(200, client.replies()).await;
        assert_eq!(stage.invoices().await, "1");
        let memo = client.value("SELECT memo FROM paid").await;
        assert_eq!(replies, format!("1 2 D({memo}) C Z(I)"));
    });
}

/// A receipt has room for 40 KiB.
#[baton_bugs::open_bug("some-sessions-end-with-their-node", "the client got no outcome")]
#[test]
fn a_commit_gets_its_lost_reply_however_long_that_is() {
    tell_once(0, None, async |stage| {
        let mut client = stage.client().await;
        stage.lose_replies(&mut client, &query(&format!("{PAY}, repeat('x', 45000)"))).await;
        let replies = client.replies().await;
        assert_eq!(stage.invoices().await, "1");
        assert!(replies.ends_with("C Z(I)"), "the client got no outcome");
    });
}

#[test]
fn a_request_that_was_lost_runs_again_unseen() {
    tell_against(&["proxy-keeps-no-requests"], async |stage| {
        let mut client = stage.client().await;
        stage.lose_requests(&mut client, &query(&format!("BEGIN; {PAY}; COMMIT"))).await;
        assert_eq!(within(200, client.replies()).await, "C T D(1) C C Z(I)");
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_blocks_commit_gets_its_true_outcome() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say(&format!("BEGIN; {PAY}")).await;
        stage.lose_requests(&mut client, &query("COMMIT")).await;
        assert_eq!(client.replies().await, "E(40001) Z(I)");
        client.say("BEGIN; INSERT INTO paid VALUES (2)").await;
        stage.lose_replies(&mut client, &query("COMMIT")).await;
        assert_eq!(client.replies().await, "C Z(I)");
        assert_eq!(stage.invoices().await, "2");
    });
}

#[test]
fn settings_and_prepared_statements_outlast_the_node() {
    tell_against(&["proxy-keeps-no-state"], async |stage| {
        let mut client = stage.client().await;
        client
            .say("SET TimeZone = 'Asia/Tokyo'; PREPARE zone AS SELECT current_setting('TimeZone')")
            .await;
        stage.node_of(&mut client).await.kill();
        assert_eq!(client.value("EXECUTE zone").await, "Asia/Tokyo");
    });
}

#[test]
fn a_frozen_nodes_sessions_move_as_soon_as_it_is_fenced() {
    tell_against(&["proxy-ignores-views"], async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        node.pause();
        assert_eq!(within(500, client.value(PAY)).await, "1");
        node.resume();
        millis(3000).await;
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_member_that_only_the_proxy_cannot_reach_loses_its_sessions_and_their_requests() {
    tell(async |stage| {
        let mut client = stage.client().await;
        stage.proxy.machine.link_to(stage.node_of(&mut client).await).cut_both_ways();
        assert_eq!(within(400, client.value(PAY)).await, "1");
        baton_simhost::heal_network();
        millis(3000).await;
        assert_eq!(stage.invoices().await, "1");
        assert_eq!(stage.metric("nodes").await, 3);
    });
}

#[test]
fn a_node_that_is_only_quiet_keeps_its_sessions() {
    tell_against(&["proxy-takes-silence-for-a-cut"], async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        client.say(&format!("BEGIN; {PAY}")).await;
        // Without storage, the others can't evict it.
        stage.cluster.storage.pause();
        node.pause();
        millis(1000).await;
        assert_eq!(stage.metric("losses_total").await, 0);
    });
}

#[test]
fn an_idle_transaction_behind_a_cut_soon_lets_go_of_its_locks() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("BEGIN; LOCK paid").await;
        stage.proxy.machine.link_to(stage.node_of(&mut client).await).cut_both_ways();
        assert_eq!(within(500, stage.invoices()).await, "");
    });
}

#[test]
fn an_idle_client_soon_hears_that_its_lock_is_gone_even_if_no_node_serves() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("SELECT pg_advisory_lock(1)").await;
        stage.node_of(&mut client).await.kill();
        assert_eq!(within(200, client.replies()).await, "E(57P01) closed");
        let mut client = stage.client().await;
        client.say("SELECT pg_advisory_lock(1)").await;
        stage.nodes.iter().for_each(|node| node.machine.kill());
        assert!(within(600, client.is_reset()).await);
    });
}

#[test]
fn a_proxy_that_was_frozen_or_cut_off_aborts_no_transaction() {
    tell(async |stage| {
        let (mut client, proxy) = (stage.client().await, stage.proxy.machine);
        client.say(&format!("BEGIN; {PAY}")).await;
        proxy.pause();
        millis(10_000).await;
        proxy.resume();
        stage.nodes.iter().for_each(|node| proxy.link_to(node.machine).cut_both_ways());
        millis(10_000).await;
        baton_simhost::heal_network();
        millis(10_000).await;
        assert_eq!(client.say("COMMIT").await, "C Z(I)");
        assert_eq!(stage.invoices().await, "1");
    });
}

/// The second power cut comes just before a node would end the watch of a proxy with no sessions.
#[test]
fn a_proxy_that_loses_power_keeps_nobody_waiting_for_long() {
    for uptime in [0, 56_500] {
        tell_against(&["proxy-vanishes-unnoticed"], async move |stage| {
            let mut rival = stage.direct().await;
            rival.say("INSERT INTO paid VALUES (1); CREATE TABLE other ()").await;
            let locks = ["UPDATE paid SET invoice = 2", "LOCK other", "SELECT pg_advisory_lock(1)"];
            let mut clients = Vec::new();
            // Each lock has a holder, and a queue behind it on all nodes.
            for lock in locks.iter().flat_map(|lock| [lock; 4]) {
                let mut client = stage.client().await;
                client.send(&query(&format!("BEGIN; {lock}"))).await;
                clients.push(client);
            }
            millis(100 + uptime).await;
            stage.proxy.machine.cut_power();
            let all = format!("BEGIN; {}; ROLLBACK", locks.join("; "));
            assert_eq!(within(4000, rival.say(&all)).await, "C C C T D() C C Z(I)");
            assert_eq!(stage.invoices().await, "1");
        });
    }
}

#[test]
fn a_proxy_whose_machine_is_back_at_once_keeps_nobody_waiting_for_long() {
    tell_against(&["proxy-that-resets-its-watch-lives"], async |stage| {
        let mut client = stage.client().await;
        client.say(&format!("BEGIN; LOCK paid; {PAY}")).await;
        stage.proxy.machine.cut_power();
        millis(500).await;
        stage.start_proxy();
        assert_eq!(within(4000, stage.invoices()).await, "");
    });
}

#[test]
fn a_proxy_that_is_frozen_or_has_come_back_keeps_the_locks_that_others_wait_for() {
    tell(async |stage| {
        let (mut client, proxy) = (stage.client().await, stage.proxy.machine);
        client.say(&format!("BEGIN; LOCK paid; {PAY}")).await;
        stage.nodes.iter().for_each(|node| proxy.link_to(node.machine).cut_both_ways());
        millis(5000).await;
        baton_simhost::heal_network();
        millis(3000).await;
        let commit = async {
            proxy.pause();
            millis(70_000).await;
            proxy.resume();
            client.say("COMMIT").await
        };
        assert_eq!(futures::join!(commit, stage.invoices()), ("C Z(I)".into(), "1".into()));
    });
}

#[test]
fn a_long_pipeline_of_payments_is_stored_once_through_two_deaths() {
    tell(async |stage| {
        let (mut client, count) = (stage.client().await, 600);
        let first = client.node().await;
        let pay = |n| extended(&format!("INSERT INTO paid VALUES ({n}) RETURNING baton_node_id()"));
        client.send(&(0..count).flat_map(|n| [pay(n), sync()].concat()).collect::<Vec<_>>()).await;
        let mut node = first;
        for n in 0..count {
            if n == 100 || n == 300 {
                stage.nodes[node].machine.kill();
            }
            let replies = client.replies().await;
            node =
                (0..3).find(|at| replies == format!("1 2 D({}) C Z(I)", at + 1)).expect(&replies);
        }
        let books = "SELECT count(*) || ' ' || count(DISTINCT invoice) FROM paid";
        assert_eq!(client.value(books).await, "600 600");
    });
}

#[test]
fn a_part_of_a_flush_never_reaches_the_client() {
    tell_against(&["proxy-passes-replies-before-their-note"], async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        // The connection has room for only a part of the two answers while the proxy isn't reading.
        let row = |letter| query(&format!("SELECT repeat('{letter}', 200000) FROM pg_sleep(0.1)"));
        client.send(&[row('x'), row('y')].concat()).await;
        millis(50).await;
        stage.proxy.machine.pause();
        millis(500).await;
        node.cut_power();
        stage.proxy.machine.resume();
        for letter in ["x", "y"] {
            assert!(client.replies().await == format!("T D({}) C Z(I)", letter.repeat(200_000)));
        }
    });
}

#[test]
fn a_client_that_has_a_part_of_a_huge_row_is_reset() {
    tell_against(&["proxy-resumes-within-a-reply"], async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        client.send(&query("SELECT repeat('x', 4000000)")).await;
        client.0.read_exact(&mut [0; 1000]).await.unwrap();
        node.kill();
        let mut rest = Vec::new();
        within(5000, client.0.read_to_end(&mut rest)).await.unwrap_err();
        assert!(rest.iter().all(|&byte| byte == b'x'));
    });
}

#[test]
fn a_copy_whose_node_is_lost_fails_and_leaves_the_session_in_step() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let rows = |count| message(b'd', b"7\tseven\n").repeat(count);
        for (is_lost, ending) in [(true, "E(40001) Z(I)"), (false, "C Z(I)")] {
            let node = stage.node_of(&mut client).await;
            assert_eq!(client.say("COPY paid FROM STDIN").await, "G");
            client.send(&rows(2)).await;
            millis(10).await;
            if is_lost {
                node.kill();
            }
            assert_eq!(client.ask(&[rows(1), message(b'c', b"")].concat()).await, ending);
        }
        assert_eq!(client.say("COPY paid TO STDOUT").await, "H d d d c C Z(I)");
    });
}

#[test]
fn a_restart_of_everything_is_a_pause() {
    tell(async |stage| {
        let (mut busy, mut idle) = (stage.client().await, stage.client().await);
        stage.lose_replies(&mut busy, &query(PAY)).await;
        stage.nodes.iter().for_each(|node| node.machine.kill());
        millis(HOLD_MS / 2).await;
        assert!(stage.get("/health").await.starts_with("HTTP/1.1 503"));
        (0..3).for_each(|node| stage.start_node(node));
        assert_eq!(busy.replies().await, "T D(1) C Z(I)");
        assert_eq!(idle.value("SELECT count(*) FROM paid").await, "1");
        assert!(stage.get("/health").await.starts_with("HTTP/1.1 200"));
    });
}

#[test]
fn only_a_client_that_is_waiting_is_given_up_in_a_long_outage() {
    tell(async |stage| {
        let (mut busy, mut idle) = (stage.client().await, stage.client().await);
        stage.nodes.iter().for_each(|node| node.machine.kill());
        busy.send(&query(PAY)).await;
        assert!(within(HOLD_MS + 1000, busy.is_reset()).await);
        millis(HOLD_MS).await;
        (0..3).for_each(|node| stage.start_node(node));
        assert_eq!(idle.value("SELECT count(*) FROM paid").await, "0");
    });
}

#[test]
fn nothing_runs_again_for_a_client_that_has_hung_up() {
    tell(async |stage| {
        let mut client = stage.client().await;
        stage.nodes.iter().for_each(|node| node.machine.kill());
        client.send(&query(PAY)).await;
        drop(client);
        (0..3).for_each(|node| stage.start_node(node));
        millis(10_000).await;
        assert_eq!(stage.invoices().await, "");
    });
}

#[test]
fn a_request_that_has_lost_three_nodes_is_not_given_a_fourth() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.send(&query("SELECT pg_sleep(100)")).await;
        for _ in 0..3 {
            millis(3000).await;
            let page = stage.get("/metrics").await;
            let node =
                (0..3).find(|at| page.contains(&format!("node=\"{}\"}} 1", at + 1))).unwrap();
            stage.nodes[node].machine.kill();
            stage.start_node(node);
        }
        assert_eq!(within(3000, client.replies()).await, "E(40001) Z(I)");
    });
}

#[test]
fn a_payment_that_has_lost_three_nodes_gets_its_true_outcome() {
    for (last_stay, outcome, stored) in [(500, "E(40001) closed", ""), (1100, "C Z(I)", "1")] {
        tell(async move |stage| {
            let mut client = stage.client().await;
            let steps = ["BEGIN", PAY, "SELECT 1 FROM pg_sleep(1)", "COMMIT"].map(extended);
            client.send(&[steps.concat(), sync()].concat()).await;
            for stay in [900, 900, last_stay] {
                millis(stay - 200).await;
                let page = stage.get("/metrics").await;
                let has_it = |at: &usize| page.contains(&format!("node=\"{}\"}} 1", at + 1));
                let node = (0..3).find(has_it).unwrap();
                let machine = stage.nodes[node].machine;
                let link = || machine.link_to(stage.proxy.machine);
                link().hold();
                millis(100).await;
                stage.lose(machine, link(), &mut client, &[]).await;
                stage.start_node(node);
            }
            let replies = client.replies().await;
            assert!(replies.ends_with(outcome), "{replies}");
            assert_eq!(stage.metric("losses_total").await, 3);
            assert_eq!(stage.metric("resets_total").await, 0);
            millis(3000).await;
            assert_eq!(stage.invoices().await, stored);
        });
    }
}

#[test]
fn a_request_outlasts_any_number_of_broken_connections_to_living_nodes() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.send(&query("SELECT 1 FROM pg_sleep(1)")).await;
        for node in stage.nodes.iter().cycle().take(18) {
            millis(200).await;
            stage.proxy.machine.link_to(node.machine).reset_connections();
        }
        assert_eq!(client.replies().await, "T D(1) C Z(I)");
        assert!(stage.metric("losses_total").await > 3);
    });
}

#[test]
fn a_terminated_session_stays_ended() {
    tell_against(&["proxy-resumes-an-ended-session"], async |stage| {
        let mut client = stage.client().await;
        let pid = client.value("SELECT pg_backend_pid()").await;
        stage.direct().await.value(&format!("SELECT pg_terminate_backend({pid})")).await;
        assert_eq!(within(5000, client.replies()).await, "E(57P01) closed");
    });
}

#[test]
fn the_proxys_own_death_is_a_reset() {
    tell_against(&["proxy-dies-in-good-order"], async |stage| {
        let mut client = stage.client().await;
        stage.node_of(&mut client).await.link_to(stage.proxy.machine).hold();
        client.send(&query(PAY)).await;
        millis(100).await;
        stage.proxy.machine.kill();
        assert!(client.is_reset().await);
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_stopping_proxy_does_not_close_right_behind_a_reply() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say(&format!("BEGIN; {PAY}")).await;
        let _stopped = stage.proxy.stop();
        assert_eq!(client.say("COMMIT").await, "C Z(I)");
        let end = baton_host::timeout(std::time::Duration::from_millis(100), client.0.read_u8());
        assert!(end.await.is_err());
        assert_eq!(within(50, client.say(PAY)).await, "closed");
        assert_eq!(stage.invoices().await, "1");
    });
}
