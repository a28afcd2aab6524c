//! An exchange passes for a pool's reset only if all of it is one.

use crate::raw::{extended, message, query, sync};
use crate::stage::{millis, tell, tell_against, tell_once};
use crate::standing::{call, parse, synced};

const TENANT: &str = "SELECT set_config('app.tenant', 'acme', true)";
const PAY: &str = "INSERT INTO paid VALUES (1)";

/// A payment that first chooses its tenant, in the two parts in which a driver may send it.
fn payment(is_split: bool) -> (Vec<u8>, Vec<u8>) {
    let (first, rest) = (extended(TENANT), [extended(PAY), sync()].concat());
    if is_split { (first, rest) } else { (Vec::new(), [first, rest].concat()) }
}

#[test]
fn a_stopping_proxy_passes_on_no_payment_behind_a_reset() {
    for is_split in [false, true] {
        tell(async move |stage| {
            let (mut client, (first, rest)) = (stage.client().await, payment(is_split));
            client.say("SELECT 1").await;
            let _stopped = stage.proxy.stop();
            client.send(&first).await;
            millis(50).await;
            assert_eq!(client.ask(&rest).await, "closed");
            assert_eq!(stage.invoices().await, "");
        });
    }
}

#[test]
fn a_stopping_proxy_judges_each_exchange_of_a_pipeline() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("SELECT 1").await;
        let _stopped = stage.proxy.stop();
        millis(50).await;
        let both = [extended("RESET ALL"), sync(), query(PAY)].concat();
        assert_eq!(client.ask(&both).await, "1 2 C Z(I)");
        assert_eq!(client.replies().await, "closed");
        assert_eq!(stage.invoices().await, "");
    });
}

#[test]
fn a_stopping_node_refuses_a_payment_behind_a_reset() {
    for is_split in [false, true] {
        tell(async move |stage| {
            let (mut client, (first, rest)) = (stage.direct_to(2).await, payment(is_split));
            let _stopped = stage.nodes[2].stop();
            millis(50).await;
            client.send(&first).await;
            millis(50).await;
            let replies = client.ask(&rest).await;
            assert!(replies.ends_with("E(57P01) Z(E)"), "{replies}");
            assert_eq!(stage.invoices().await, "");
        });
    }
}

#[test]
fn a_timeout_in_a_failover_closes_only_a_lone_reset() {
    tell(async |stage| {
        let text = (Vec::new(), query(&format!("{TENANT}; {PAY}")));
        let lone = (extended(TENANT), sync());
        for (at, (first, rest)) in [lone, payment(false), payment(true), text].iter().enumerate() {
            let mut client = stage.client().await;
            let node = stage.node_of(&mut client).await;
            client.say("SET statement_timeout = 100").await;
            node.pause();
            client.send(first).await;
            millis(10).await;
            let replies = client.ask(rest).await;
            let ending = if at == 0 { "closed" } else { "E(57014) Z(I)" };
            assert!(replies.ends_with(ending), "{at}: {replies}");
            node.kill();
            stage.restart_the_dead().await;
        }
    });
}

#[test]
fn a_stopping_proxy_passes_on_a_reset_that_is_prepared_first() {
    tell_against(&["proxy-awaits-a-flushed-reset"], async |stage| {
        let mut client = stage.client().await;
        client.say(PAY).await;
        let _stopped = stage.proxy.stop();
        millis(50).await;
        client.send(&[parse("reset", "RESET ALL"), message(b'H', &[])].concat()).await;
        assert_eq!(client.receive().await, Some((b'1', Vec::new())));
        assert_eq!(client.ask(&synced(&[call("reset")])).await, "2 n C Z(I)");
        assert_eq!(client.say(PAY).await, "closed");
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_stopping_proxy_passes_on_a_reset_that_was_prepared_long_before() {
    tell(async |stage| {
        let mut client = stage.client().await;
        assert_eq!(client.ask(&synced(&[parse("reset", "RESET ALL")])).await, "1 Z(I)");
        client.say(PAY).await;
        let _stopped = stage.proxy.stop();
        millis(50).await;
        let replies = client.ask(&synced(&[call("reset")])).await;
        assert!(replies.ends_with("C Z(I)"), "the reset was refused");
    });
}

#[test]
fn a_stopping_proxy_judges_a_prepared_statement_by_what_its_name_now_means() {
    for (before, now, replies) in [(TENANT, PAY, "closed"), (PAY, TENANT, "2 T D(acme) C Z(I)")] {
        tell(async move |stage| {
            let mut client = stage.client().await;
            client.ask(&synced(&[parse("it", before)])).await;
            client.say("DEALLOCATE it").await;
            assert_eq!(client.ask(&synced(&[parse("it", now)])).await, "1 Z(I)");
            let _stopped = stage.proxy.stop();
            millis(50).await;
            assert_eq!(client.ask(&synced(&[call("it")])).await, replies);
            assert_eq!(stage.invoices().await, "");
        });
    }
}

/// Drivers end a call so, as psycopg 3 does when it leaves a pipeline.
#[test]
fn a_stopping_proxy_passes_on_an_exchange_that_runs_nothing() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say(&format!("BEGIN; {PAY}")).await;
        let _stopped = stage.proxy.stop();
        assert_eq!(client.say("COMMIT").await, "C Z(I)");
        assert_eq!(client.ask(&sync()).await, "Z(I)");
        client.send(&message(b'H', &[])).await;
        millis(50).await;
        assert_eq!(client.ask(&synced(&[message(b'C', b"Sold\0")])).await, "3 Z(I)");
        client.send(&message(b'H', &[])).await;
        assert_eq!(client.ask(&synced(&[extended(PAY)])).await, "closed");
        assert_eq!(stage.invoices().await, "1");
    });
}

/// The client speaks after the proxy's stop, or before it and while no node can take its session.
#[test]
fn a_stopping_proxy_finds_a_node_for_a_reset_and_for_nothing_else() {
    let prepared = [parse("reset", "RESET ALL"), message(b'H', &[]), synced(&[call("reset")])];
    let words = [
        (query("RESET ALL"), "C Z(I)"),
        ([query("RESET ALL"), query(PAY)].concat(), "C Z(I)"),
        (prepared.concat(), "1 2 n C Z(I)"),
        (query(PAY), "closed"),
    ];
    for (words, replies) in words {
        for (speaks_first, is_killed) in [(true, true), (false, true), (false, false)] {
            let words = words.clone();
            tell_once(0, None, async move |stage| {
                let mut client = stage.client().await;
                let node = client.node().await;
                assert_eq!(client.say(PAY).await, "C Z(I)");
                let others =
                    stage.nodes.iter().filter(|it| it.machine != stage.nodes[node].machine);
                others.for_each(|it| stage.proxy.machine.link_to(it.machine).hold());
                match is_killed {
                    true => stage.nodes[node].machine.kill(),
                    false => drop(stage.nodes[node].stop()),
                }
                millis(50).await;
                client.send(if speaks_first { &words } else { &[] }).await;
                millis(20).await;
                let _stopped = stage.proxy.stop();
                millis(20).await;
                client.send(if speaks_first { &[] } else { &words }).await;
                millis(20).await;
                baton_simhost::heal_network();
                assert_eq!(client.replies().await, replies, "{speaks_first}, {is_killed}");
                assert_eq!(client.say(PAY).await, "closed");
                stage.nodes[node].machine.kill();
                millis(1000).await;
                assert_eq!(stage.invoices().await, "1");
            });
        }
    }
}
