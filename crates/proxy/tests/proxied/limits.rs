//! Messages that are malformed or large, and clients that hang up.

use tokio::io::AsyncWriteExt;

use crate::raw::{Raw, extended, message, query, sync};
use crate::stage::{MEMORY, millis, tell, tell_against, within};

fn payment(bytes: usize) -> Vec<u8> {
    query(&format!("INSERT INTO paid VALUES (length('{}'))", "x".repeat(bytes)))
}

#[test]
fn a_bad_header_gets_an_error_after_the_answers_to_what_came_before() {
    tell(async |stage| {
        for (header, code) in [
            (b"?\0\0\0\x04", "08P01"),
            (b"Q\0\0\0\x03", "08P01"),
            (b"Q\x7f\xff\xff\xff", "54000"),
            (b"S\0\x01\0\0", "54000"),
        ] {
            let mut client = stage.client().await;
            assert_eq!(client.ask(&[&payment(1)[..], header].concat()).await, "C Z(I)");
            assert_eq!(client.replies().await, format!("E({code}) closed"));
        }
        assert_eq!(stage.call().await.ask(b"GET / HTTP/1.1\r\n\r\n").await, "E(08P01) closed");
        assert_eq!(stage.invoices().await, "1,1,1,1");
    });
}

#[test]
fn messages_larger_than_all_its_memory_stream_through() {
    tell(async |stage| {
        let (mut client, text) = (stage.client().await, "0123456789".repeat(MEMORY / 4));
        assert!(client.value(&format!("SELECT '{text}'")).await == text);
        assert_eq!(client.say("DROP TABLE IF EXISTS missing").await, "N C Z(I)");
        assert_eq!(stage.metric("kept_bytes").await, 0);
    });
}

#[test]
fn a_large_request_runs_again_if_it_could_be_kept_and_otherwise_gets_40001() {
    tell(async |stage| {
        let mut client = stage.client().await;
        // Each node dies while the client is still sending.
        stage.lose_requests(&mut client, &payment(MEMORY / 2)).await;
        assert_eq!(client.replies().await, "C Z(I)");
        stage.lose_requests(&mut client, &payment(2 * MEMORY)).await;
        assert_eq!(client.replies().await, "E(40001) Z(I)");
        assert_eq!(client.value("SELECT sum(invoice) FROM paid").await, (MEMORY / 2).to_string());
    });
}

#[test]
fn a_request_that_could_not_be_kept_still_gets_the_reply_to_its_commit() {
    tell(async |stage| {
        let mut client = stage.client().await;
        stage.lose_replies(&mut client, &payment(2 * MEMORY)).await;
        assert_eq!(client.replies().await, "C Z(I)");
        assert_eq!(stage.invoices().await, (2 * MEMORY).to_string());
    });
}

#[test]
fn a_request_that_could_not_be_kept_asks_for_no_retry_behind_a_commit() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("BEGIN; INSERT INTO paid VALUES (1)").await;
        let large = extended(&format!("SELECT length('{}')", "x".repeat(2 * MEMORY)));
        stage.lose_replies(&mut client, &[extended("COMMIT"), large, sync()].concat()).await;
        let replies = client.replies().await;
        assert!(!replies.contains("E(") && replies.ends_with("closed"), "{replies}");
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_pipeline_far_longer_than_the_window_is_answered_whole() {
    tell(async |stage| {
        let (mut client, count) = (stage.client().await, 800);
        let sql = format!("INSERT INTO paid VALUES (length('{}'))", "x".repeat(10_000));
        let (mut sender, all) =
            (Raw(client.0.clone()), [extended(&sql), sync()].concat().repeat(count));
        let read = async {
            for _ in 0..count {
                assert_eq!(client.replies().await.replace("S ", ""), "1 2 C Z(I)");
            }
        };
        futures::join!(sender.send(&all), read);
    });
}

#[test]
fn a_client_that_closes_its_sending_half_gets_all_its_answers() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.send(&[payment(1), payment(2)].concat()).await;
        client.0.shutdown().await.unwrap();
        for expected in ["C Z(I)", "C Z(I)", "closed"] {
            assert_eq!(client.replies().await, expected);
        }
    });
}

#[test]
fn a_client_that_hangs_up_frees_its_locks_even_behind_a_backlog() {
    tell(async |stage| {
        for backlog in [0, 4 * MEMORY] {
            let mut client = stage.client().await;
            client.send(&query("SELECT pg_advisory_lock(1), pg_sleep(1000)")).await;
            let more = query(&"-".repeat(1000)).repeat(backlog / 1000);
            let _stuck =
                baton_host::timeout(std::time::Duration::from_secs(1), client.send(&more)).await;
            millis(100).await;
            drop(client);
            within(5000, stage.direct().await.say("SELECT pg_advisory_xact_lock(1)")).await;
        }
    });
}

#[test]
fn what_was_sent_behind_a_lost_begin_does_not_commit_by_itself() {
    tell_against(&["proxy-runs-on-behind-a-gap"], async |stage| {
        let begin = format!("BEGIN -- {}\n", "x".repeat(2 * MEMORY));
        let (first, second) = ("INSERT INTO paid VALUES (1)", "INSERT INTO paid VALUES (2)");
        for opening in [
            query(&format!("{begin}; {first}")),
            [extended(&begin), extended(first), sync()].concat(),
        ] {
            let mut client = stage.client().await;
            stage.lose_replies(&mut client, &[opening, query(second), query("END")].concat()).await;
            assert_eq!(client.replies().await, "E(40001) closed");
            assert_eq!(stage.invoices().await, "");
        }
    });
}

#[test]
fn a_whole_block_that_could_not_be_kept_gets_its_true_outcome() {
    tell(async |stage| {
        let pay = format!("INSERT INTO paid VALUES (length('{}'))", "x".repeat(2 * MEMORY));
        let (mut client, block) = (stage.client().await, query(&format!("BEGIN; {pay}; COMMIT")));
        stage.lose_replies(&mut client, &block).await;
        assert_eq!(client.replies().await, "C C C Z(I)");
        stage.lose_requests(&mut client, &block).await;
        assert_eq!(client.replies().await, "E(40001) closed");
        assert_eq!(stage.invoices().await, (2 * MEMORY).to_string());
    });
}

#[test]
fn a_session_whose_state_could_not_be_kept_gets_the_reply_to_its_commit_and_then_ends() {
    tell(async |stage| {
        let mut client = stage.client().await;
        for name in 0..5 {
            client.say(&format!("PREPARE s{name} AS SELECT '{}'", "x".repeat(MEMORY / 4))).await;
        }
        stage.lose_replies(&mut client, &payment(1)).await;
        assert_eq!(client.replies().await, "C Z(I)");
        assert_eq!(client.ask(&payment(2)).await, "E(57P01) closed");
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn replies_for_clients_that_do_not_read_take_at_most_half_of_its_memory() {
    tell_against(&["proxy-replies-past-its-memory"], async |stage| {
        let mut clients = futures::future::join_all((0..40).map(|_| stage.client())).await;
        for client in &mut clients {
            client.send(&query("SELECT repeat('x', 200000) FROM generate_series(1, 5)")).await;
        }
        millis(1000).await;
        assert!((MEMORY / 4..=MEMORY / 2).contains(&stage.metric("kept_bytes").await));
        let rows = format!("D({}) ", "x".repeat(200_000)).repeat(5);
        for client in &mut clients {
            assert!(client.replies().await == format!("T {rows}C Z(I)"));
        }
        assert_eq!(stage.metric("kept_bytes").await, 0);
    });
}

#[test]
fn an_echo_is_found_behind_a_request_of_any_size() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let large = query(&format!("INSERT INTO paid VALUES (3) -- {}", "x".repeat(20 << 20)));
        let slow = query("INSERT INTO paid SELECT 1 FROM pg_sleep(0.1)");
        client.send(&[slow, payment(2), large].concat()).await;
        for _ in 0..3 {
            assert_eq!(client.replies().await.replace("S ", ""), "C Z(I)");
        }
        assert_eq!(stage.invoices().await, "1,2,3");
    });
}

#[test]
fn an_echo_is_found_behind_all_that_a_session_may_keep() {
    tell(async |stage| {
        stage.proxy.stop().await;
        stage.start_proxy_with(64 << 20);
        millis(1000).await;
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        let step = extended(&format!("INSERT INTO paid VALUES (1) -- {}", "x".repeat(1 << 20)));
        client
            .send(&[step.repeat(7), extended("SELECT 1 FROM pg_sleep(5)"), sync()].concat())
            .await;
        millis(2000).await;
        node.kill();
        assert_eq!(client.replies().await, format!("{}1 2 D(1) C Z(I)", "1 2 C ".repeat(7)));
        assert_eq!(client.value("SELECT count(*) FROM paid").await, "7");
    });
}

#[test]
fn the_requests_before_a_goodbye_are_served() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let slow = query("INSERT INTO paid SELECT 1 FROM pg_sleep(0.4)");
        client.send(&[slow, payment(2)].concat()).await;
        millis(100).await;
        client.send(&[payment(3), message(b'X', b"")].concat()).await;
        for expected in ["C Z(I)", "C Z(I)", "C Z(I)", "closed"] {
            assert_eq!(client.replies().await, expected);
        }
        assert_eq!(stage.invoices().await, "1,2,3");
    });
}
