//! How much of the time on a lost node counts against each timeout on the next.

use crate::raw::{extended, query};
use crate::stage::{millis, tell, tell_once, within};
use crate::standing::synced;

const NAP: &str = "INSERT INTO paid SELECT 1 FROM pg_sleep(0.1)";

#[test]
fn no_statement_is_charged_for_the_others() {
    tell(async |stage| {
        for batch in [synced(&vec![extended(NAP); 30]), query(&[NAP; 30].join(";"))] {
            let mut client = stage.client().await;
            let node = stage.node_of(&mut client).await;
            client.say("TRUNCATE paid; SET statement_timeout = 1500").await;
            client.send(&batch).await;
            millis(2000).await;
            node.kill();
            assert!(client.replies().await.ends_with("C Z(I)"));
            assert_eq!(client.value("SELECT count(*) FROM paid").await, "30");
            stage.restart_the_dead().await;
        }
    });
}

#[test]
fn the_only_slow_statement_of_a_pipeline_is_charged() {
    tell(async |stage| {
        let all = ["BEGIN", "SET LOCAL app.tenant = 'acme'", "SELECT pg_sleep(100)", "COMMIT"];
        for batch in [synced(&all.map(extended)), query(&all.join(";"))] {
            let mut client = stage.client().await;
            let node = stage.node_of(&mut client).await;
            client.say("SET statement_timeout = '10s'").await;
            client.send(&batch).await;
            millis(6000).await;
            node.kill();
            assert!(within(4200, client.replies()).await.ends_with("E(57014) Z(E)"));
            stage.restart_the_dead().await;
        }
    });
}

#[test]
fn a_wait_for_a_lock_is_charged_only_what_was_not_work() {
    tell(async |stage| {
        for (work, left) in [(0, 4000), (7, 17_000)] {
            let mut client = stage.client().await;
            let node = client.node().await;
            let mut holder = stage.direct_to((node + 1) % 3).await;
            holder.say("SELECT pg_advisory_lock(1)").await;
            client.say("SET lock_timeout = '10s'").await;
            let wait = format!("SELECT pg_advisory_xact_lock(1) FROM pg_sleep({work})");
            client.send(&query(&wait)).await;
            millis(6000).await;
            stage.nodes[node].machine.kill();
            let killed = baton_host::now();
            assert!(within(left + 500, client.replies()).await.ends_with("E(55P03) Z(I)"));
            assert!(killed.elapsed().as_millis() as u64 > left - 500);
            drop(holder);
            stage.restart_the_dead().await;
        }
    });
}

#[test]
fn a_block_that_has_only_begun_keeps_its_age() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        client.say("SET transaction_timeout = '10s'").await;
        client.say("BEGIN").await;
        millis(6000).await;
        let link = stage.proxy.machine.link_to(node);
        stage.lose(node, link, &mut client, &query("SELECT pg_sleep(100)")).await;
        let killed = baton_host::now();
        assert!(within(4700, client.replies()).await.ends_with("E(25P04) closed"));
        assert!(killed.elapsed().as_millis() > 3700);
    });
}

#[test]
fn idle_time_counts_once_however_often_a_session_moves() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("SET idle_session_timeout = '30s'").await;
        for _ in 0..2 {
            millis(10_000).await;
            for node in &stage.nodes {
                stage.proxy.machine.link_to(node.machine).reset_connections();
            }
        }
        millis(8000).await;
        assert_eq!(client.value("SELECT 1").await, "1");
    });
}

/// No note says when a pipeline's running statement began.
#[baton_bugs::open_bug("rerun-charges-each-statement-for-all", "its timeout has started again")]
#[test]
fn a_stuck_statement_among_several_is_charged() {
    tell_once(0, None, async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        client.say("SET statement_timeout = '10s'").await;
        let sent = baton_host::now();
        client.send(&synced(&[NAP, "SELECT pg_sleep(100)"].map(extended))).await;
        millis(6000).await;
        node.kill();
        assert!(client.replies().await.ends_with("E(57014) Z(I)"));
        assert!(sent.elapsed().as_secs() < 12, "its timeout has started again");
    });
}
