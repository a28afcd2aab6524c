//! A stream shows no row that row security hides.

use crate::feed::{drain_as, published};
use crate::harness::*;

const SCHEMA: &str = "CREATE USER u REPLICATION; CREATE TABLE plain (id int);
    CREATE TABLE m (id int) PARTITION BY RANGE (id); CREATE TABLE m1 PARTITION OF m DEFAULT";
const SECURE: &str = "ALTER TABLE m ENABLE ROW LEVEL SECURITY";
const REFUSED: &str = "ERROR:  42501";

#[test]
fn rows_from_before_a_table_got_row_security_are_refused_while_it_has_that() {
    for (writes, table, stream) in [
        ("CREATE TABLE born (id int); INSERT INTO born VALUES (1)", "born", "born(*id) +born:1"),
        ("INSERT INTO plain VALUES (1); COMMIT", "plain", "plain(*id) +plain:1"),
        ("INSERT INTO m VALUES (1); COMMIT", "m", "m1(*id) +m1:1"),
    ] {
        baton_simhost::run(1, async move {
            let (_, node, mut session) = published(&Cluster::new(), SCHEMA).await;
            session.run(&format!("{writes}; ALTER TABLE {table} ENABLE ROW LEVEL SECURITY")).await;
            assert_eq!(drain_as(&node, "u", "p").await, REFUSED, "{table}");
            session.run(&format!("ALTER TABLE {table} DISABLE ROW LEVEL SECURITY")).await;
            assert_eq!(drain_as(&node, "u", "p").await, format!("{{ {stream} }}"));
        });
    }
}

#[test]
fn a_running_stream_refuses_a_partition_whose_parent_was_secured_after_the_write() {
    baton_simhost::run(1, async {
        let (one, other, mut session) = published(&Cluster::new(), SCHEMA).await;
        let login = [("user", "u"), ("database", "baton"), ("replication", "database")];
        let mut consumer = other.connect_with(&login).await.unwrap();
        let options = "proto_version '1', publication_names 'p'";
        consumer.send([query(&format!("START_REPLICATION SLOT s LOGICAL 0/0 ({options})"))]);
        session.run("INSERT INTO m1 VALUES (1234567)").await;
        while !consumer.next_reply().await.contains("1234567") {}

        let mut writer = one.connect().await;
        writer.run("BEGIN; INSERT INTO m1 VALUES (7654321)").await;
        writer.run("ALTER TABLE m ENABLE ROW LEVEL SECURITY; COMMIT").await;
        loop {
            let reply = consumer.next_reply().await;
            assert!(!reply.contains("7654321"), "a hidden row is sent");
            if reply == REFUSED {
                break;
            }
        }
    });
}

#[test]
fn a_row_that_was_written_under_a_secured_parent_is_refused_when_nothing_else_shows_that() {
    for retire in [
        "DROP TABLE m1",
        "ALTER TABLE m DETACH PARTITION m1",
        "ALTER TABLE m DISABLE ROW LEVEL SECURITY",
    ] {
        let story = |bug| {
            with_bug(bug, async move {
                let (one, other, mut session) = published(&Cluster::new(), SCHEMA).await;
                let (mut open, mut next) = (one.connect().await, other.connect().await);
                open.run("BEGIN; INSERT INTO m1 VALUES (1)").await;
                next.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
                session.run("SET lock_timeout = 1000").await;
                session.send([query(SECURE)]);
                if session.answer().await.contains("55P03") {
                    open.run("ROLLBACK").await;
                    session.run(SECURE).await;
                    next.run("INSERT INTO m1 VALUES (2); COMMIT").await;
                } else {
                    open.run("INSERT INTO m1 VALUES (2); COMMIT").await;
                }
                session.run(retire).await;
                drain_as(&other, "u", "p").await
            })
        };
        assert_eq!(story(None), REFUSED, "{retire}");
        // A drop leaves a record of its own.
        let is_sent = story(Some("feed-writers-outlast-a-securing")).contains("+m1:2");
        assert_eq!(is_sent, !retire.starts_with("DROP"), "{retire}");
    }
}

#[test]
fn a_row_that_was_committed_with_its_tables_row_security_is_refused_after_a_drop() {
    for (table, dropped) in [("plain", "plain"), ("m", "m"), ("m", "m1")] {
        baton_simhost::run(1, async move {
            let (_, node, mut session) = published(&Cluster::new(), SCHEMA).await;
            let load = format!("INSERT INTO {table} VALUES (1)");
            session.run(&format!("{load}; ALTER TABLE {table} ENABLE ROW LEVEL SECURITY")).await;
            session.run(&format!("DROP TABLE {dropped}")).await;
            assert_eq!(drain_as(&node, "u", "p").await, REFUSED, "{dropped}");
        });
    }
}

#[test]
fn a_dropped_table_that_had_no_row_security_is_streamed() {
    baton_simhost::run(1, async {
        let (_, node, mut session) = published(&Cluster::new(), SCHEMA).await;
        session.run("INSERT INTO plain VALUES (1)").await;
        session.run(&format!("{SECURE}; DROP TABLE plain, m")).await;
        assert_eq!(drain_as(&node, "u", "p").await, "{ plain(*id) +plain:1 }");
    });
}
