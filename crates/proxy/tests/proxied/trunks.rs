//! Sessions share a few connections to each node, and notice nothing of each other.

use baton_simhost::{Delay, Machine, times_reached};
use futures::future::join_all;

use crate::moves::shares;
use crate::raw::{Raw, message, query, startup};
use crate::stage::{
    Stage, millis, tell, tell_against, tell_at_the_second_level, tell_in_release, within,
};

impl Stage {
    /// Enough clients to have several on each trunk.
    async fn crowd(&self) -> Vec<Raw> {
        join_all((0..36).map(|_| self.client())).await
    }

    fn delay_paths_to_nodes(&self, micros: u64) {
        for link in self.nodes.iter().map(|it| it.machine.link_to(self.proxy.machine)) {
            [link, link.reverse()]
                .iter()
                .for_each(|it| it.set_delay(Delay::micros(micros, micros)));
        }
    }
}

async fn all_say(clients: &mut [Raw], sql: &str) -> Vec<String> {
    join_all(clients.iter_mut().map(|client| client.say(sql))).await
}

async fn count_rows(client: &mut Raw) -> usize {
    let mut rows = 0;
    while let (kind @ (b'T' | b'D' | b'C'), _) = client.receive().await.unwrap() {
        rows += usize::from(kind == b'D');
    }
    rows
}

#[test]
fn each_worker_keeps_a_trunk_to_each_node_so_that_a_failover_dials_nothing() {
    tell(async |stage| {
        let mut client = stage.client().await;
        // By then the nodes have closed the first of those that carry no session.
        millis(70_000).await;
        assert_eq!(stage.metric("trunks").await, 6);
        let mut clients = stage.crowd().await;
        assert_eq!((stage.metric("trunks").await, stage.metric("spare_connections").await), (6, 0));
        let dials = times_reached("proxy: a trunk is made");
        stage.node_of(&mut client).await.kill();
        assert!(within(200, shares(&mut clients)).await.contains(&0));
        let now = (stage.metric("trunks").await, times_reached("proxy: a trunk is made"));
        assert_eq!(now, (4, dials));
    });
}

#[test]
fn a_client_that_reads_nothing_holds_up_its_own_statement_and_nobody_else() {
    const ROWS: &str = "SELECT nextval('sent'), repeat('x', 1000) FROM generate_series(1, 20000)";
    tell_against(&["trunk-ignores-credit", "trunk-credits-what-is-not-read"], async |stage| {
        let (mut others, mut idler) = (stage.crowd().await, stage.client().await);
        idler.say("CREATE SEQUENCE sent").await;
        all_say(&mut others, "BEGIN; INSERT INTO paid VALUES (1)").await;
        idler.send(&query(ROWS)).await;
        millis(5000).await;
        assert_eq!(within(50, all_say(&mut others, "COMMIT")).await, ["C Z(I)"; 36]);
        let sent: usize = others[0].value("SELECT last_value FROM sent").await.parse().unwrap();
        assert!(sent < 2000, "{sent} rows have left the node");
        assert_eq!(count_rows(&mut idler).await, 20_000);
    });
}

#[test]
fn a_session_that_reads_nothing_holds_up_its_own_client_and_nobody_else() {
    tell_against(&["trunk-ignores-credit"], async |stage| {
        let (mut others, mut loader) = (stage.crowd().await, stage.client().await);
        let mut holder = stage.direct().await;
        holder.say("BEGIN; LOCK paid").await;
        all_say(&mut others, "BEGIN; SELECT 1").await;
        let row = message(b'd', format!("1\t{}\n", "x".repeat(1000)).as_bytes());
        let load = [query("COPY paid FROM STDIN"), row.repeat(4000), message(b'c', b"")].concat();
        let meanwhile = async {
            millis(5000).await;
            assert_eq!(within(50, all_say(&mut others, "COMMIT")).await, ["C Z(I)"; 36]);
            holder.say("COMMIT").await;
        };
        futures::join!(loader.send(&load), meanwhile);
        assert_eq!(loader.replies().await.replace("S ", ""), "G");
        assert_eq!(loader.replies().await, "C Z(I)");
        assert_eq!(holder.value("SELECT count(*) FROM paid").await, "4000");
    });
}

#[test]
fn a_long_result_borrows_credit_to_fill_a_long_path_and_then_repays_it() {
    tell(async |stage| {
        let mut client = stage.client().await;
        stage.delay_paths_to_nodes(10_000);
        client.send(&query("SELECT repeat('x', 1000) FROM generate_series(1, 8000)")).await;
        // Without a loan, that takes 250 round trips.
        assert_eq!(within(50 * 20, count_rows(&mut client)).await, 8000);
        let before = times_reached("trunk: a loan is repaid");
        millis(3000).await;
        assert!(times_reached("trunk: a loan is repaid") > before);
        assert_eq!(client.value("SELECT length(repeat('x', 100000))").await, "100000");
    });
}

#[test]
fn a_lost_trunk_is_the_loss_of_each_of_its_sessions() {
    tell_against(&["trunk-ends-untold"], async |stage| {
        let mut clients = stage.crowd().await;
        let (payers, open) = clients.split_at_mut(18);
        all_say(open, "BEGIN; INSERT INTO paid VALUES (2)").await;
        let links = stage.nodes.each_ref().map(|it| it.machine.link_to(stage.proxy.machine));
        links.iter().for_each(|link| link.hold());
        let reset = async {
            millis(100).await;
            links.iter().for_each(|link| link.reset_connections());
            baton_simhost::heal_network();
        };
        let pay = within(1000, all_say(payers, "INSERT INTO paid VALUES (1) RETURNING invoice"));
        assert_eq!(futures::join!(pay, reset).0, ["T D(1) C Z(I)"; 18]);
        let mut rival = stage.direct().await;
        assert_eq!(within(200, rival.say("BEGIN; LOCK paid; COMMIT")).await, "C C C Z(I)");
        assert_eq!(all_say(open, "SELECT 1").await, ["E(40001) Z(E)"; 18]);
        assert_eq!(stage.invoices().await, ["1"; 18].join(","));
        assert_eq!(stage.metric("resets_total").await, 0);
    });
}

#[test]
fn a_trunk_that_alone_gets_nothing_through_keeps_no_client_from_logging_in() {
    tell(async |stage| {
        let mut clients = stage.crowd().await;
        let long = query(&format!("SELECT 1 -- {}", "x".repeat(5000)));
        let hold = |node: Machine| stage.proxy.machine.link_to(node).hold_large_writes(4000);
        stage.nodes.iter().for_each(|node| hold(node.machine));
        join_all(clients.iter_mut().map(|client| client.send(&long))).await;
        millis(100).await;
        within(7000, stage.crowd()).await;
        within(200, stage.crowd()).await;
        baton_simhost::heal_network();
        let replies = join_all(clients.iter_mut().map(Raw::replies)).await;
        assert_eq!(replies, ["T D(1) C Z(I)"; 36]);
    });
}

#[test]
fn a_trunk_that_alone_gets_nothing_through_gives_its_sessions_up_in_time() {
    tell_against(&["dead-trunk-is-kept"], async |stage| {
        let mut client = stage.client().await;
        let link = stage.proxy.machine.link_to(stage.node_of(&mut client).await);
        link.hold_large_writes(1);
        client.send(&query("INSERT INTO paid VALUES (1)")).await;
        millis(100).await;
        link.hold_large_writes(usize::MAX);
        assert_eq!(within(4900, client.replies()).await, "C Z(I)");
        baton_simhost::heal_network();
        millis(1000).await;
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_trunk_that_dies_before_a_reply_gives_that_up_in_time_and_its_locks_too() {
    for is_in_block in [false, true] {
        tell_against(&["dead-trunk-is-kept"], async move |stage| {
            let (mut client, mut rival) = (stage.client().await, stage.direct().await);
            let link = stage.node_of(&mut client).await.link_to(stage.proxy.machine);
            if is_in_block {
                client.say("BEGIN; LOCK paid").await;
            }
            client.send(&query("INSERT INTO paid SELECT 1 FROM pg_sleep(0.2)")).await;
            link.hold_writes_that(|bytes| bytes.windows(10).any(|it| it == b"INSERT 0 1"));
            millis(300).await;
            link.kill_held_connections();
            let expected = if is_in_block { ("E(40001) Z(E)", "0") } else { ("C Z(I)", "1") };
            let both =
                async { (client.replies().await, rival.value("SELECT count(*) FROM paid").await) };
            let (replies, count) = within(4900, both).await;
            assert_eq!((&*replies, &*count), expected);
        });
    }
}

#[test]
fn a_path_that_drops_large_packets_holds_up_only_the_session_that_has_them() {
    for is_reply in [false, true] {
        let bugs = ["dead-trunk-is-kept", "stuck-session-blocks-the-next-trunk"];
        tell_against(&bugs, async move |stage| {
            let (mut others, mut large) = (stage.crowd().await, stage.client().await);
            for link in stage.nodes.iter().map(|it| stage.proxy.machine.link_to(it.machine)) {
                if is_reply { link.reverse() } else { link }.drop_large_packets(12_000);
            }
            let sql = match is_reply {
                true => "SELECT repeat('x', 14000)".into(),
                false => format!("SELECT 1 -- {}", "x".repeat(14_000)),
            };
            let meanwhile = async {
                millis(100).await;
                within(5000, all_say(&mut others, "SELECT 1")).await;
                millis(3000).await;
                for _ in 0..10 {
                    within(200, all_say(&mut others, "SELECT 1")).await;
                    millis(1000).await;
                }
                baton_simhost::heal_network();
            };
            let (answer, ()) = futures::join!(large.say(&sql), meanwhile);
            assert!(answer.ends_with("C Z(I)"), "{answer}");
        });
    }
}

#[test]
fn a_transaction_outlasts_a_cut_of_every_trunk() {
    tell_against(&["cut-passes-for-a-dead-trunk"], async |stage| {
        let mut client = stage.client().await;
        client.say("BEGIN; INSERT INTO paid VALUES (1)").await;
        stage.nodes.iter().for_each(|it| stage.proxy.machine.link_to(it.machine).cut_both_ways());
        client.send(&query("COMMIT")).await;
        millis(20_000).await;
        assert_eq!(baton_simhost::times_reached("proxy: a trunk alone is dead"), 0);
        baton_simhost::heal_network();
        assert_eq!(client.replies().await, "C Z(I)");
    });
}

#[test]
fn a_proxy_and_nodes_of_different_releases_do_without_trunks() {
    for (proxy, nodes) in [(-1, -2), (-2, -1)] {
        tell_at_the_second_level(async move |stage| {
            stage.proxy.stop().await;
            stage.proxy.machine.set_releases_ahead(proxy);
            stage.start_proxy();
            for (number, node) in stage.nodes.iter().enumerate() {
                node.stop().await;
                node.machine.set_releases_ahead(nodes);
                stage.start_node(number);
                millis(3000).await;
            }
            let mut client = stage.client().await;
            stage.lose_replies(&mut client, &query("INSERT INTO paid VALUES (1)")).await;
            assert_eq!(client.replies().await, "C Z(I)");
            assert_eq!((&*stage.invoices().await, stage.metric("trunks").await), ("1", 0));
        });
    }
}

#[test]
fn a_session_counts_for_one_open_file_on_a_trunk_and_for_two_without() {
    for (ahead, most) in [(0, 20), (-2, 10)] {
        tell_in_release(ahead, 0, None, async move |stage| {
            stage.proxy.stop().await;
            stage.start_proxy_as(|config| baton_proxy::Config { files: 284, ..config });
            millis(1000).await;
            let mut clients = Vec::new();
            for _ in 0..most {
                clients.push(stage.client().await);
            }
            assert_eq!(stage.call().await.ask(&startup("baton")).await, "E(57P03) closed");
        });
    }
}
