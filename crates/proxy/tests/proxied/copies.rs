//! `COPY FROM`, whose data the proxy doesn't keep, and during which a `Sync` gets no answer.

use crate::raw::{Raw, extended, message, query, sync};
use crate::stage::{millis, tell, within};

const COPY: &str = "COPY paid FROM STDIN";

fn row() -> Vec<u8> {
    message(b'd', b"7\tseven\n")
}

fn done() -> Vec<u8> {
    message(b'c', b"")
}

async fn require_own_answers(client: &mut Raw) {
    for number in ["1", "2"] {
        assert_eq!(client.value(&format!("SELECT {number}")).await, number);
    }
}

#[test]
fn a_copy_is_ready_once_wherever_it_loses_its_node() {
    tell(async |stage| {
        let mut client = stage.client().await;
        for behind in [sync(), message(b'H', b"")] {
            let rest = [behind, row(), done(), sync()];
            for (sent, losses) in [(0, 1), (1, 1), (1, 2), (2, 1), (2, 2), (3, 1)] {
                assert_eq!(client.ask(&extended(COPY)).await, "1 2 G");
                client.send(&rest[..sent].concat()).await;
                for _ in 0..losses {
                    stage.lose_all_nodes().await;
                }
                assert_eq!(client.ask(&rest[sent..].concat()).await, "E(40001) Z(I)");
                require_own_answers(&mut client).await;
            }
        }
        assert_eq!(stage.invoices().await, "");
    });
}

#[test]
fn a_copy_that_times_out_before_its_first_sync_is_ready_once() {
    tell(async |stage| {
        for mut client in [stage.direct().await, stage.client().await] {
            client.say("SET statement_timeout = 500").await;
            assert_eq!(client.ask(&extended(COPY)).await, "1 2 G");
            millis(1000).await;
            let rest = [sync(), row(), done(), sync()].concat();
            assert_eq!(client.ask(&rest).await, "E(57014) Z(I)");
            require_own_answers(&mut client).await;
        }
    });
}

#[test]
fn a_copy_that_is_sent_whole_gets_its_true_outcome() {
    tell(async |stage| {
        let mut client = stage.client().await;
        for whole in [
            [query(COPY), row(), done()].concat(),
            [extended(COPY), sync(), row(), done(), sync()].concat(),
        ] {
            stage.lose_requests(&mut client, &whole).await;
            assert!(client.replies().await.ends_with('G'));
            assert_eq!(client.replies().await, "E(40001) Z(I)");
            stage.lose_replies(&mut client, &whole).await;
            assert!(client.replies().await.ends_with('G'));
            assert_eq!(client.replies().await, "E(40001) Z(I)");
            require_own_answers(&mut client).await;
            stage.restart_the_dead().await;
        }
        assert_eq!(stage.invoices().await, "");
    });
}

#[test]
fn messages_that_ask_for_nothing_leave_a_listener_idle() {
    tell(async |stage| {
        for is_proxied in [false, true] {
            let mut client = if is_proxied { stage.client().await } else { stage.direct().await };
            client.say("LISTEN jobs").await;
            assert_eq!(client.say(COPY).await, "G");
            assert_eq!(client.ask(&message(b'd', b"bad\tline\n")).await, "E(22P02) Z(I)");
            for rest in [[row(), done()].concat(), message(b'H', b"")] {
                client.send(&rest).await;
                millis(100).await;
                stage.direct().await.say("NOTIFY jobs").await;
                assert_eq!(within(2000, client.receive()).await.unwrap().0, b'A');
            }
        }
    });
}
