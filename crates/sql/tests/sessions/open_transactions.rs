//! An open transaction shows from before its `now()` until its commit is visible.

use std::cell::Cell;
use std::time::Duration;

use baton_sql::Request;

use crate::errands::Stage;
use crate::harness::*;

const OUTBOX: &str =
    "CREATE TABLE outbox (id bigserial PRIMARY KEY, at timestamptz NOT NULL DEFAULT now())";
const INSERT: &str = "INSERT INTO outbox DEFAULT VALUES";
/// Whether it has a start, an ID, a snapshot and a lock on its virtual ID.
const SIGNS: &str = "state, xact_start IS NOT NULL, backend_xid IS NOT NULL, backend_xmin IS NOT NULL, \
    EXISTS (SELECT FROM pg_locks l WHERE l.pid = a.pid AND virtualxid = virtualtransaction)";

async fn value(session: &mut Connection, sql: &str) -> String {
    session.ask(sql).await.strip_suffix(", SELECT 1").expect("it has one row").into()
}

async fn shown(reader: &mut Connection, pid: &str, columns: &str) -> String {
    baton_host::sleep(Duration::from_millis(20)).await;
    value(reader, &format!("SELECT {columns} FROM pg_stat_activity a WHERE pid = {pid}")).await
}

/// With a writer, its process ID, and a reader on another node.
fn story(tell: impl AsyncFnOnce(Connection, &str, Connection) + 'static) {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let (mut writer, reader) = (nodes[0].connect().await, nodes[1].connect().await);
        writer.run(OUTBOX).await;
        let pid = value(&mut writer, "SELECT pg_backend_pid()").await;
        tell(writer, &pid, reader).await;
    });
}

#[test]
fn each_sign_comes_and_goes_as_in_postgresql() {
    story(async |mut writer, pid, mut reader| {
        for (sql, signs) in [
            ("SELECT pg_advisory_lock(1), baton_next_xact_id()", "idle|f|f|f|f"),
            ("BEGIN", "idle in transaction|t|f|f|t"),
            ("TABLE outbox", "idle in transaction|t|f|f|t"),
            ("DECLARE c CURSOR FOR TABLE outbox", "idle in transaction|t|f|t|t"),
            ("CLOSE c", "idle in transaction|t|f|f|t"),
            (INSERT, "idle in transaction|t|t|f|t"),
            ("SAVEPOINT s; SELECT 1 / 0", "idle in transaction (aborted)|t|t|f|t"),
            ("ROLLBACK TO s", "idle in transaction|t|t|f|t"),
            ("COMMIT AND CHAIN", "idle in transaction|t|f|f|t"),
            ("SELECT 1 / 0", "idle in transaction (aborted)|f|f|f|f"),
            ("ROLLBACK", "idle|f|f|f|f"),
            ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", "idle in transaction|t|f|t|t"),
            ("COMMIT", "idle|f|f|f|f"),
        ] {
            writer.ask(sql).await;
            assert_eq!(shown(&mut reader, pid, SIGNS).await, signs, "{sql}");
        }
        writer.start_waiting("SELECT pg_sleep(10)").await;
        assert_eq!(shown(&mut reader, pid, SIGNS).await, "active|t|f|t|t");
    });
}

#[test]
fn its_start_and_its_id_are_those_that_it_sees_itself() {
    story(async |mut writer, pid, mut reader| {
        let (own, seen) = ("SELECT now(), pg_current_xact_id()::xid", "xact_start, backend_xid");
        let mut virtual_ids = std::collections::BTreeSet::new();
        for sql in ["BEGIN", "COMMIT AND CHAIN", "ROLLBACK AND CHAIN", "COMMIT; BEGIN"] {
            writer.run(sql).await;
            assert_eq!(value(&mut writer, own).await, shown(&mut reader, pid, seen).await, "{sql}");
            let id = format!("SELECT DISTINCT virtualtransaction FROM pg_locks WHERE pid = {pid}");
            assert!(virtual_ids.insert(value(&mut reader, &id).await));
        }
        writer.run("COMMIT").await;

        writer.send([parse("s", &format!("{INSERT} RETURNING at")), Request::Flush]);
        let start = shown(&mut reader, pid, "xact_start").await;
        writer.send([bind("", "s", &[]), execute("", 0), Request::Sync]);
        assert_eq!(writer.answer().await, format!("{start}, INSERT 0 1"));

        let body =
            "PERFORM pg_sleep(1); COMMIT; PERFORM pg_sleep(10); INSERT INTO outbox VALUES (0)";
        writer.start_waiting(&format!("DO 'BEGIN {body}; END'")).await;
        baton_host::sleep(Duration::from_secs(2)).await;
        let start = shown(&mut reader, pid, "xact_start").await;
        writer.answer().await;
        assert_eq!(value(&mut writer, "SELECT at FROM outbox WHERE id = 0").await, start);

        writer.run("BEGIN").await;
        writer.send([parse("", "COMMIT"), bind("", "", &[]), execute("", 0), Request::Flush]);
        assert_eq!(shown(&mut reader, pid, "xact_start IS NULL").await, "t");
    });
}

#[test]
fn a_parse_that_waits_for_a_lock_is_active() {
    story(async |mut writer, pid, mut reader| {
        reader.run("BEGIN; LOCK outbox").await;
        writer.send(pipeline(&[&format!("{INSERT} RETURNING at")]));
        let seen = shown(&mut reader, pid, "state, left(query, 6), xact_start").await;
        reader.run("COMMIT").await;
        let start = seen.strip_prefix("active|INSERT|").expect("it is active");
        assert_eq!(writer.answer().await, format!("{start}, INSERT 0 1"));
    });
}

#[test]
fn a_forwarded_transaction_shows_under_its_session_even_without_that() {
    baton_simhost::run(1, async {
        let Stage { mut origin, origin_node, mut home, home_node, .. } = Stage::new().await;
        let (pid, mut reader) =
            (value(&mut origin, "SELECT pg_backend_pid()").await, home_node.connect().await);
        let blocker = value(&mut home, "SELECT pg_backend_pid()").await;
        let entry = "INSERT INTO entry (at) VALUES (now())";
        origin.exchange([parse("entry", entry), Request::Sync]).await;
        home.run("BEGIN; SELECT FROM account FOR UPDATE").await;
        let sent = origin_node.errands();
        let (entry, pay) = (bind("", "entry", &[]), bind("", "pay", &["1"]));
        origin.send([entry, execute("", 0), pay, execute("", 0), Request::Sync]);
        assert_eq!(shown(&mut reader, &pid, SIGNS).await, "active|t|t|t|t");
        assert_eq!(origin_node.errands(), sent + 1);
        assert_eq!(
            shown(&mut reader, &pid, "pg_blocking_pids(pid)").await,
            format!("{{{blocker}}}")
        );
        let start = shown(&mut reader, &pid, "xact_start").await;
        origin_node.machine.kill();
        assert_eq!(shown(&mut reader, &pid, "xact_start").await, start);
    });
}

#[test]
fn no_row_appears_below_the_least_start() {
    for seed in 0..3 {
        baton_simhost::run(seed, async {
            let cluster = Cluster::new();
            let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
            let mut reader = nodes[0].connect().await;
            reader.run(OUTBOX).await;
            let (is_over, nodes) = (&Cell::new(false), &nodes);
            let write = async |number: usize| {
                let mut writer = nodes[number % 2].connect().await;
                while !is_over.get() {
                    writer.send([parse("", INSERT), Request::Flush]);
                    baton_host::sleep(Duration::from_micros(baton_host::random_u64() % 3000)).await;
                    writer.exchange([bind("", "", &[]), execute("", 0), Request::Sync]).await;
                }
            };
            let read = async {
                let mut counts = Vec::new();
                for _ in 0..100 {
                    let mark = value(&mut reader, "SELECT min(xact_start) FROM pg_stat_activity");
                    let count = format!("SELECT count(*) FROM outbox WHERE at < '{}'", mark.await);
                    counts.push((value(&mut reader, &count).await, count));
                }
                is_over.set(true);
                counts
            };
            let (_, counts) = futures::join!(futures::future::join_all((0..6).map(write)), read);
            assert_ne!(counts[99].0, "0");
            for (seen, count) in counts {
                assert_eq!(value(&mut reader, &count).await, seen);
            }
        });
    }
}
