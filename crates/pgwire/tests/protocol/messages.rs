//! Exact exchanges after log-in. The expected replies are PostgreSQL's.

use std::time::Duration;

use baton_pgwire::Config;

use crate::raw::{Raw, extended, message, query, sync};
use crate::with_server;

/// A session sends its replies once it has this many bytes of them.
const BUFFER: usize = 32 << 10;

fn with_table(test: impl AsyncFnOnce(Raw, Raw) + 'static) {
    with_server(Config::default(), async move |address| {
        let mut client = Raw::session(address).await;
        assert_eq!(client.ask(&query("CREATE TABLE t (k int PRIMARY KEY)")).await, "C Z(I)");
        test(client, Raw::session(address).await).await;
    });
}

#[test]
fn an_error_in_a_pipeline_skips_to_sync_and_undoes_it() {
    with_table(async |mut client, _| {
        let insert = |key| extended(&format!("INSERT INTO t VALUES ({key})"));
        let pipeline = [insert(1), insert(1), insert(2), sync()].concat();
        assert_eq!(client.ask(&pipeline).await, "1 2 C 1 2 E(23505) Z(I)");
        assert_eq!(client.ask(&query("SELECT count(*) FROM t")).await, "T D(0) C Z(I)");
    });
}

/// PostgreSQL sends them too, but fails few commits. Some drivers take a tag or a row for success.
#[test]
fn a_commit_that_fails_at_sync_takes_back_the_last_rows_and_tag() {
    with_table(async |mut client, _| {
        client.ask(&query("CREATE TABLE c (k int REFERENCES t INITIALLY DEFERRED)")).await;
        let (good, bad) = ("INSERT INTO t VALUES (1)", "INSERT INTO c VALUES (2) RETURNING k");
        let pipeline = [extended(good), extended(bad), sync()].concat();
        assert_eq!(client.ask(&pipeline).await, "1 2 C 1 2 E(23503) Z(I)");
        let one_row = [&extended(bad)[..extended(bad).len() - 1], &[1], &sync()].concat();
        assert_eq!(client.ask(&one_row).await, "1 2 E(23503) Z(I)");

        let flushed = [extended(bad), message(b'H', b""), sync()].concat();
        assert_eq!(client.ask(&flushed).await, "1 2 D(2) C E(23503) Z(I)");
        let followed = [extended(bad), message(b'C', b"P\0"), sync()].concat();
        assert_eq!(client.ask(&followed).await, "1 2 E(23503) Z(I)");
        let forgotten = [extended(bad), message(b'C', b"S\0"), sync()].concat();
        assert_eq!(client.ask(&forgotten).await, "1 2 D(2) C 3 E(23503) Z(I)");

        assert_eq!(client.ask(&query(&format!("{good}; {bad}"))).await, "C E(23503) Z(I)");

        // With one of the shorter rows, it is the tag that fills the buffer.
        for length in (BUFFER - 50..BUFFER).step_by(5).chain([3 * BUFFER, 5 << 20]) {
            let long = format!("INSERT INTO c VALUES (2) RETURNING repeat('x', {length})");
            client.send(&extended(&long)).await;
            baton_host::sleep(Duration::from_millis(100)).await;
            let replies = client.ask(&sync()).await;
            assert_eq!(replies.replace('x', ""), "1 2 E(23503) Z(I)", "{length}");
            let closed = [extended(&long), message(b'C', b"P\0"), sync()].concat();
            assert_eq!(client.ask(&closed).await.replace('x', ""), "1 2 E(23503) Z(I)");
            assert_eq!(client.ask(&query(&long)).await.replace('x', ""), "E(23503) Z(I)");
        }
    });
}

#[test]
fn no_skipped_message_is_taken_for_a_sync() {
    with_table(async |mut client, _| {
        for skipped in [message(b'F', &[0; 10]), message(b'Q', b"no terminator"), query("COMMIT")] {
            let insert = extended("INSERT INTO t VALUES (1)");
            let pipeline = [insert.clone(), insert.clone(), skipped, insert, sync()].concat();
            assert_eq!(client.ask(&pipeline).await, "1 2 C 1 2 E(23505) Z(I)");
            assert_eq!(client.ask(&query("SELECT count(*) FROM t")).await, "T D(0) C Z(I)");
        }
    });
}

#[test]
fn a_message_may_arrive_a_byte_at_a_time() {
    with_table(async |mut client, _| {
        for byte in [extended("SELECT 7"), sync()].concat() {
            client.send(&[byte]).await;
            baton_host::sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(client.replies().await, "1 2 D(7) C Z(I)");
    });
}

#[test]
fn a_bad_body_is_an_error_and_the_session_goes_on() {
    with_table(async |mut client, _| {
        for (bytes, code) in [
            (message(b'Q', b"no terminator"), "08P01"),
            (message(b'Q', b"SELECT '\xff'\0"), "22021"),
            (message(b'F', &[0; 10]), "0A000"),
            ([message(b'B', b"\0\0\0\0\0\x01\x7f\0\0\0"), sync()].concat(), "08P01"),
            ([message(b'D', b"X\0"), extended("SELECT 1"), sync()].concat(), "08P01"),
        ] {
            assert_eq!(client.ask(&bytes).await, format!("E({code}) Z(I)"));
        }
        assert_eq!(client.ask(&query("")).await, "I Z(I)");
    });
}

#[test]
fn a_bad_frame_ends_the_connection_after_the_requests_before_it() {
    with_table(async |mut first, mut second| {
        let unknown_type = [query("SELECT 1"), message(b'?', b"")].concat();
        assert_eq!(first.ask(&unknown_type).await, "T D(1) C Z(I)");
        assert_eq!(first.replies().await, "E(08P01) closed");
        assert_eq!(second.ask(b"Q\x7f\xff\xff\xff").await, "E(54000) closed");
    });
}

#[test]
fn a_statement_just_before_terminate_runs() {
    with_table(async |mut leaving, mut other| {
        let last = [query("INSERT INTO t VALUES (1)"), message(b'X', b"")].concat();
        assert_eq!(leaving.ask(&last).await, "C Z(I)");
        assert_eq!(leaving.replies().await, "closed");
        assert_eq!(other.ask(&query("SELECT k FROM t")).await, "T D(1) C Z(I)");
    });
}

#[test]
fn a_client_that_hangs_up_while_waiting_lets_go_of_its_locks() {
    with_table(async |mut holder, mut leaving| {
        assert_eq!(holder.ask(&query("BEGIN; INSERT INTO t VALUES (1)")).await, "C C Z(T)");
        leaving.send(&query("BEGIN; INSERT INTO t VALUES (2); INSERT INTO t VALUES (1)")).await;
        baton_host::sleep(Duration::from_millis(100)).await;
        drop(leaving);
        baton_host::sleep(Duration::from_secs(2)).await;
        let insert = query("SET lock_timeout = 10; INSERT INTO t VALUES (2)");
        assert_eq!(holder.ask(&insert).await, "C C Z(T)");
    });
}

#[test]
fn a_hang_up_is_noticed_behind_a_long_pipeline() {
    with_table(async |mut holder, mut leaving| {
        assert_eq!(holder.ask(&query("BEGIN; INSERT INTO t VALUES (1)")).await, "C C Z(T)");
        leaving.send(&query("BEGIN; INSERT INTO t VALUES (2); INSERT INTO t VALUES (1)")).await;
        baton_host::sleep(Duration::from_millis(100)).await;
        leaving.send(&query(&" ".repeat(1000)).repeat(200)).await;
        drop(leaving);
        let insert = query("SET lock_timeout = '3s'; INSERT INTO t VALUES (2)");
        assert_eq!(holder.ask(&insert).await, "C C Z(T)");
    });
}

#[test]
fn a_client_that_waits_behind_its_long_pipeline_is_not_taken_for_gone() {
    with_table(async |mut client, _| {
        client.send(&query("SELECT 7 FROM pg_sleep(5)")).await;
        baton_host::sleep(Duration::from_millis(100)).await;
        client.send(&query(&" ".repeat(1000)).repeat(200)).await;
        assert!(client.replies().await.ends_with("T D(7) C Z(I)"));
        assert_eq!(client.replies().await, "I Z(I)");
    });
}

/// Starts a `COPY` that waits for key 1, with more data behind it than a node reads ahead.
async fn start_waiting_copy(holder: &mut Raw, client: &mut Raw) {
    assert_eq!(holder.ask(&query("BEGIN; INSERT INTO t VALUES (1)")).await, "C C Z(T)");
    let copy = query("INSERT INTO t VALUES (0); COPY t FROM STDIN");
    assert_eq!(client.ask(&copy).await, "C G");
    let rows: String = (1..40_000).map(|key| format!("{key}\n")).collect();
    let data: Vec<_> = rows.as_bytes().chunks(1000).map(|part| message(b'd', part)).collect();
    client.send(&[data.concat(), message(b'c', b"")].concat()).await;
}

/// Go's lib/pq fails a `COPY` at any other message.
#[test]
fn a_copy_that_waits_gets_only_notices() {
    with_table(async |mut holder, mut client| {
        start_waiting_copy(&mut holder, &mut client).await;
        baton_host::sleep(Duration::from_secs(2)).await;
        holder.ask(&query("ROLLBACK")).await;
        let replies = client.replies().await;
        assert_eq!(replies.trim_start_matches("N "), "C Z(I)");
    });
}

#[test]
fn a_hang_up_is_noticed_behind_a_waiting_copy() {
    with_table(async |mut holder, mut leaving| {
        start_waiting_copy(&mut holder, &mut leaving).await;
        drop(leaving);
        baton_host::sleep(Duration::from_secs(3)).await;
        let insert = query("SET lock_timeout = 10; INSERT INTO t VALUES (0)");
        assert_eq!(holder.ask(&insert).await, "C C Z(T)");
    });
}

#[test]
fn copy_data_may_be_cut_anywhere_and_may_fail() {
    with_table(async |mut client, _| {
        let data = || [message(b'd', b"1\n2"), message(b'd', b"3\n")].concat();
        assert_eq!(client.ask(&query("COPY t FROM STDIN")).await, "G");
        assert_eq!(client.ask(&[data(), message(b'f', b"no\0")].concat()).await, "E(57014) Z(I)");
        assert_eq!(client.ask(&query("COPY t FROM STDIN")).await, "G");
        assert_eq!(client.ask(&[data(), message(b'c', b"")].concat()).await, "C Z(I)");
        assert_eq!(client.ask(&query("SELECT k FROM t ORDER BY k")).await, "T D(1) D(23) C Z(I)");
    });
}

#[test]
fn a_client_that_does_not_read_stops_its_query() {
    with_table(async |mut slow, mut other| {
        other.ask(&query("CREATE SEQUENCE s CACHE 1")).await;
        let endless = "SELECT nextval('s'), repeat('x', 10000) FROM generate_series(1, 100000)";
        slow.send(&query(endless)).await;
        baton_host::sleep(Duration::from_secs(30)).await;
        assert_eq!(other.ask(&query("SELECT nextval('s') < 2000")).await, "T D(t) C Z(I)");
    });
}
