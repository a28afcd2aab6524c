//! Exchanges that lose their node between two requests, or behind a commit.

use crate::raw::{Raw, extended, message, opening, query, startup, sync};
use crate::stage::{Stage, millis, tell, tell_at_the_first_level, within};
use crate::standing::{call, parse, synced};

const PAY: &str = "INSERT INTO paid VALUES (1)";
const CANCEL_REQUEST: u32 = 80_877_102;

fn flush() -> Vec<u8> {
    message(b'H', b"")
}

/// A client, and the request that cancels its statement.
async fn client_with_cancel(stage: &Stage) -> (Raw, Vec<u8>) {
    let mut client = stage.call().await;
    client.send(&startup("baton")).await;
    client.authenticate(crate::PASSWORD, None).await.unwrap();
    loop {
        if let (b'K', key) = client.receive().await.unwrap() {
            client.replies().await;
            return (client, opening(CANCEL_REQUEST, &key));
        }
    }
}

#[test]
fn closing_a_lost_portal_ends_the_session_only_if_something_was_lost() {
    tell(async |stage| {
        for (sql, ending) in [
            ("SELECT 1", "3 Z(I)"),
            ("INSERT INTO paid VALUES (1) RETURNING 1", "E(40001) closed"),
            ("SELECT 1 FROM pg_notify('jobs', '')", "E(40001) closed"),
            ("SELECT set_config('app.tenant', '1', false)", "E(40001) closed"),
        ] {
            let mut client = stage.client().await;
            client.send(&[extended(sql), flush()].concat()).await;
            for _ in 0..2 {
                stage.lose_all_nodes().await;
            }
            let replies = client.ask(&[message(b'C', b"P\0"), sync()].concat()).await;
            assert_eq!(replies, format!("1 2 D(1) C {ending}"), "{sql}");
        }
    });
}

#[test]
fn nothing_joins_a_lost_transaction_that_had_only_read() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.send(&[extended("SELECT 1"), flush()].concat()).await;
        stage.lose_all_nodes().await;
        let replies = client.ask(&synced(&[message(b'C', b"P\0"), extended(PAY)])).await;
        assert_eq!(replies, "1 2 D(1) C 3 E(40001) Z(I)");
        assert_eq!(stage.invoices().await, "");
    });
}

#[test]
fn a_session_that_must_end_gets_its_committed_reply_without_a_sync() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say(&format!("SELECT pg_advisory_lock(1); BEGIN; {PAY}")).await;
        stage.lose_replies(&mut client, &[extended("COMMIT"), flush()].concat()).await;
        assert_eq!(within(3000, client.replies()).await.replace("S ", ""), "1 2 C closed");
        assert_eq!(stage.invoices().await, "1");
    });
}

#[test]
fn a_cancel_ends_with_the_query_that_was_lost() {
    tell(async |stage| {
        let (mut client, cancel) = client_with_cancel(stage).await;
        let node = stage.node_of(&mut client).await;
        let slow = "SELECT repeat('x', 40000), pg_sleep(n * 100) FROM generate_series(0, 1) n";
        client.send(&query(slow)).await;
        millis(100).await;
        node.pause();
        let mut canceller = stage.call().await;
        canceller.send(&cancel).await;
        assert!(client.replies().await.ends_with("E(40001) Z(I)"));
        millis(1000).await;
        assert_eq!(client.say(PAY).await, "C Z(I)");
    });
}

#[test]
fn clean_ups_succeed_in_a_lost_block_and_hide_nothing() {
    tell(async |stage| {
        let mut client = stage.client().await;
        for is_told in [true, false] {
            for (next, answer) in
                [("ROLLBACK", "C Z(I)"), ("COMMIT", "E(40001) Z(I)"), (PAY, "E(40001) Z(E)")]
            {
                client.say(&format!("BEGIN; {PAY}; SAVEPOINT s; {PAY}")).await;
                stage.lose_node(&mut client).await;
                assert!(!is_told || client.say(PAY).await == "E(40001) Z(E)");
                assert_eq!(client.say("ROLLBACK TO s").await, "C Z(T)");
                let rest = synced(&["SAVEPOINT t", "DEALLOCATE ALL", "RELEASE s"].map(extended));
                assert_eq!(client.ask(&rest).await, "1 2 C 1 2 C 1 2 C Z(T)");
                assert_eq!(client.say(next).await, answer);
                assert!(client.say("ROLLBACK").await.ends_with("C Z(I)"));
            }
        }
        assert_eq!(stage.invoices().await, "");
    });
}

#[test]
fn a_long_statement_does_not_crowd_its_reply_out_of_the_receipt() {
    tell(async |stage| {
        let long = format!("{PAY} -- {}", "x".repeat(50_000));
        for (name, next) in [("", "T D(1) C Z(I)"), ("named", "E(57P01) closed")] {
            let mut client = stage.client().await;
            stage.lose_replies(&mut client, &synced(&[parse(name, &long), call(name)])).await;
            assert_eq!(client.replies().await, "1 2 n C Z(I)");
            assert_eq!(client.say("SELECT min(invoice) FROM paid").await, next);
        }
        assert_eq!(stage.invoices().await, "1,1");
    });
}

#[test]
fn dropped_sequences_take_no_room_in_a_sessions_state() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("CREATE SEQUENCE kept START 7; SELECT nextval('kept')").await;
        let draw =
            "CREATE SEQUENCE s START 9000000000000000000; SELECT nextval('s'); DROP SEQUENCE s";
        for _ in 0..1500 {
            assert!(client.say(draw).await.ends_with("C C Z(I)"));
        }
        assert_eq!(stage.metric("kept_bytes").await, 0);
        stage.lose_node(&mut client).await;
        assert_eq!(client.value("SELECT currval('kept')").await, "7");
    });
}

#[test]
fn the_literals_of_a_prepared_statement_keep_their_meaning() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("SET TIME ZONE -7.5").await;
        let literals = ["'2030-01-01'", "'now'", "'tomorrow'"];
        let read = literals.map(|it| format!("extract(epoch FROM {it}::timestamptz)")).join(", ");
        client.say(&format!("PREPARE times AS SELECT concat_ws(' ', {read})")).await;
        client.say("SET TIME ZONE 'Asia/Tokyo'").await;
        let before = client.value("EXECUTE times").await;
        for _ in 0..2 {
            stage.lose_node(&mut client).await;
            assert_eq!(client.value("EXECUTE times").await, before);
            assert_eq!(client.value("SHOW TimeZone").await, "Asia/Tokyo");
        }
    });
}

#[test]
fn what_an_older_node_could_not_be_told_ends_the_session() {
    tell_at_the_first_level(async |stage| {
        let prepare = "PREPARE p AS SELECT 1 WHERE now() < '2030-01-01'";
        for (zone, replies) in [("UTC", "T D(1) C Z(I)"), ("Asia/Tokyo", "E(57P01) closed")] {
            let mut client = stage.client().await;
            client.say(prepare).await;
            client.say(&format!("SET TIME ZONE '{zone}'")).await;
            stage.lose_node(&mut client).await;
            assert_eq!(client.say("EXECUTE p").await, replies);
        }
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        assert_eq!(client.ask(&synced(&[extended("COPY paid FROM STDIN")])).await, "1 2 G");
        node.kill();
        assert_eq!(client.replies().await, "E(57P01) closed");
    });
}

#[test]
fn what_follows_a_commit_whose_reply_was_lost_is_still_a_rerun() {
    tell(async |stage| {
        let (mut client, cancel) = client_with_cancel(stage).await;
        client.say("CREATE SEQUENCE s").await;
        stage.lose_replies(&mut client, &[PAY, "SELECT setval('s', 9)"].map(query).concat()).await;
        assert_eq!(client.replies().await, "C Z(I)");
        assert_eq!(client.replies().await, "T E(40001) Z(I)");

        let node = stage.node_of(&mut client).await;
        let link = || node.link_to(stage.proxy.machine);
        link().hold();
        client
            .send(&[PAY, "SELECT pg_sleep(100)"].map(|it| synced(&[extended(it)])).concat())
            .await;
        millis(50).await;
        let mut canceller = stage.call().await;
        canceller.send(&cancel).await;
        stage.lose(node, link(), &mut client, &[]).await;
        assert_eq!(client.replies().await, "1 2 C Z(I)");
        assert!(client.replies().await.ends_with("E(57014) Z(I)"));
    });
}

#[test]
fn a_pause_within_an_exchange_is_not_taken_off_a_reruns_timeout() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        client.say("SET statement_timeout = '3s'").await;
        client.send(&[parse("slow", "SELECT 1 FROM pg_sleep(1)"), flush()].concat()).await;
        millis(4000).await;
        client.send(&synced(&[call("slow")])).await;
        millis(200).await;
        node.kill();
        assert_eq!(client.replies().await, "1 2 T D(1) C Z(I)");
    });
}

#[test]
fn a_command_that_commits_by_itself_keeps_its_reply() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("INSERT INTO paid VALUES (1); SET app.tenant = 'acme'").await;
        client.say("CREATE TEMP TABLE batch ()").await;
        for command in [
            "DISCARD ALL",
            "CREATE INDEX CONCURRENTLY by_invoice ON paid (invoice)",
            "REINDEX INDEX CONCURRENTLY by_invoice",
            "DROP INDEX CONCURRENTLY by_invoice",
            "VACUUM ANALYZE paid",
            "VACUUM ANALYZE",
            "VACUUM FULL paid",
            "CREATE DATABASE shop",
            "DROP DATABASE shop",
        ] {
            // With no `Sync`, the tag stays in the node's buffer.
            let node = stage.node_of(&mut client).await;
            client.send(&extended(command)).await;
            millis(20_000).await;
            node.kill();
            assert_eq!(client.ask(&sync()).await.replace(" S", ""), "1 2 C Z(I)", "{command}");
            stage.restart_the_dead().await;
        }
        assert_eq!(client.say("TABLE batch").await, "E(42P01) Z(I)");
        assert_eq!(client.value("SELECT concat(current_setting('app.tenant', true))").await, "");
    });
}
