//! Publications, slots and the stream, as a consumer sees them. The simulator's `published` workload adds faults.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_host::sleep;
use baton_pgoutput::{Datum, Frame, Lsn, Message, Time, Tuple};
use baton_sql::Request;

use crate::harness::*;

pub const SLOT: &str = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')";
const STATUS: &str = "SELECT wal_status FROM pg_replication_slots ORDER BY slot_name";

async fn replication(node: &Node, user: &str) -> Connection {
    let parameters = [("user", user), ("database", "baton"), ("replication", "database")];
    node.connect_with(&parameters).await.expect("it may replicate")
}

pub async fn position(session: &mut Connection) -> Lsn {
    let answer = session.ask("SELECT pg_current_wal_lsn()").await;
    answer.strip_suffix(", SELECT 1").expect(&answer).parse().unwrap()
}

fn start(publications: &str) -> Request {
    let options = format!("proto_version '1', publication_names '{publications}', messages");
    query(&format!("START_REPLICATION SLOT s LOGICAL 0/0 ({options})"))
}

fn spell(tuple: &Tuple) -> String {
    let text = |datum| match datum {
        Datum::Text(text) if text.len() > 40 => format!("<{}>", text.len()),
        Datum::Text(text) => String::from_utf8_lossy(text).into_owned(),
        _ => "-".to_owned(),
    };
    Vec::from_iter(tuple.values().map(text)).join("|")
}

/// Reads slot `s` up to now, and confirms that. Transactions are in braces. An error ends it.
pub async fn drain_as(node: &Node, user: &str, publications: &str) -> String {
    let mut consumer = replication(node, user).await;
    let (goal, mut names, mut words) = (position(&mut consumer).await, BTreeMap::new(), Vec::new());
    consumer.send([start(publications)]);
    loop {
        let line = consumer.next_reply().await;
        if line.starts_with("ERROR") {
            words.push(line);
            return words.join(" ");
        }
        let message = match Frame::decode(line.chars().map(|it| it as u8).collect()) {
            Ok(Frame::Keepalive { end, .. }) if end >= goal => break,
            Ok(Frame::Data { message, .. }) => Message::decode(message).unwrap(),
            _ => continue,
        };
        words.push(match message {
            Message::Begin { .. } => "{".to_owned(),
            Message::Commit { .. } => "}".to_owned(),
            Message::Relation(it) => {
                let columns = it
                    .columns
                    .iter()
                    .map(|it| ["", "*"][usize::from(it.is_key)].to_owned() + &it.name);
                names.insert(it.oid, it.name.clone());
                format!("{}({})", it.name, Vec::from_iter(columns).join(","))
            }
            Message::Type { name, .. } => format!("type:{name}"),
            Message::Insert { table, new } => format!("+{}:{}", names[&table], spell(&new)),
            Message::Update { table, old, new } => {
                let old = old.map(|old| spell(old.tuple())).unwrap_or_default();
                format!("{}:{old}>{}", names[&table], spell(&new))
            }
            Message::Delete { table, old } => format!("-{}:{}", names[&table], spell(old.tuple())),
            Message::Truncate { tables, .. } => {
                format!(
                    "truncate:{}",
                    Vec::from_iter(tables.iter().map(|it| &*names[it])).join(",")
                )
            }
            Message::Emitted { prefix, .. } => format!("message:{prefix}"),
            other => panic!("{other:?}"),
        });
    }
    let mut status = Vec::new();
    Frame::Status {
        written: goal,
        flushed: goal,
        applied: goal,
        time: Time(0),
        wants_reply: false,
    }
    .encode(&mut status);
    let pieces = status.chunks(20).map(|it| Request::CopyData(it.to_vec().into()));
    let last = consumer.exchange(pieces.chain([Request::CopyDone])).await;
    assert!(
        last.ends_with(&["<CopyDone>", "COPY 0", "START_REPLICATION", "<ready>"].map(String::from)),
        "{last:?}"
    );
    words.join(" ")
}

pub async fn drain(node: &Node) -> String {
    drain_as(node, "baton", "p").await
}

/// Two nodes, and a session of the first. Publication `p` has all tables, and slot `s` is made after `schema`.
pub async fn published(cluster: &Cluster, schema: &str) -> (Node, Node, Connection) {
    let (one, other) = (cluster.start_node(1).await, cluster.start_node(2).await);
    let mut session = one.connect().await;
    session.run(&format!("{schema}; CREATE PUBLICATION p FOR ALL TABLES")).await;
    session.run(SLOT).await;
    (one, other, session)
}

#[test]
fn each_kind_of_write_is_streamed_with_its_table_as_it_then_was() {
    baton_simhost::run(1, async {
        let schema = "CREATE TYPE mood AS ENUM ('calm');
            CREATE TABLE a (id int PRIMARY KEY, mood mood, twice int GENERATED ALWAYS AS (2 * id) STORED);
            CREATE TABLE b (a int REFERENCES a ON DELETE CASCADE, at timestamptz);
            CREATE TABLE m (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE m1 PARTITION OF m FOR VALUES FROM (0) TO (10)";
        let (_, node, mut session) = published(&Cluster::new(), schema).await;
        for (sql, stream) in [
            (
                "INSERT INTO a VALUES (1, 'calm'), (2, NULL)",
                "{ type:mood a(*id,mood) +a:1|calm +a:2|- }",
            ),
            ("UPDATE a SET id = 3 WHERE id = 2", "{ type:mood a(*id,mood) a:2|->3|- }"),
            (
                "SET TimeZone = 'Asia/Tokyo'; INSERT INTO b VALUES (1, '2030-01-01 9:00')",
                "{ b(*a,*at) +b:1|2030-01-01 00:00:00+00 }",
            ),
            (
                "ALTER TABLE a DROP mood; ALTER TABLE b DROP at; DELETE FROM a WHERE id = 1",
                "{ a(*id) -a:1 b(*a) -b:1 }",
            ),
            (
                "INSERT INTO a VALUES (3) ON CONFLICT (id) DO UPDATE SET id = 3; ALTER TABLE a ADD n int; UPDATE a SET n = 1",
                "{ a(*id) a:>3 a(*id,n) a:>3|1 }",
            ),
            ("ALTER TABLE a REPLICA IDENTITY FULL; UPDATE a SET n = 2", "{ a(*id,*n) a:3|1>3|2 }"),
            (
                "ALTER TABLE a ALTER n SET NOT NULL, ADD UNIQUE (n), REPLICA IDENTITY USING INDEX a_n_key; DELETE FROM a",
                "{ a(id,*n) -a:-|2 }",
            ),
            (
                "CREATE TABLE m2 PARTITION OF m DEFAULT; INSERT INTO m VALUES (1); UPDATE m SET id = 11",
                "{ m1(*id) +m1:1 -m1:1 m2(*id) +m2:11 }",
            ),
            ("TRUNCATE m", "{ m1(*id) m2(*id) truncate:m1,m2 }"),
            ("CREATE TABLE brief AS SELECT 7 AS n; DROP TABLE brief", "{ brief(*n) +brief:7 }"),
            ("CREATE TEMPORARY TABLE own AS SELECT 1", ""),
            (
                "BEGIN; INSERT INTO m VALUES (2); SELECT pg_logical_emit_message(false, 'now', ''); ROLLBACK",
                "message:now",
            ),
            (
                "SELECT pg_logical_emit_message(true, 'with', 'x'::bytea); INSERT INTO m VALUES (2)",
                "{ message:with m1(*id) +m1:2 }",
            ),
        ] {
            session.run(sql).await;
            assert_eq!(drain(&node).await, stream, "{sql}");
        }
    });
}

#[test]
fn a_rollback_to_a_savepoint_cuts_a_long_note_at_the_right_byte() {
    baton_simhost::run(1, async {
        let (node, _, mut session) =
            published(&Cluster::new(), "CREATE TABLE t (id int PRIMARY KEY, pad text)").await;
        let load = |id, bytes| format!("INSERT INTO t VALUES ({id}, repeat('x', {bytes}))");
        let (undo, again) = ("ROLLBACK TO s".to_owned(), "SAVEPOINT s".to_owned());
        let steps = [
            load(1, 9000),
            again.clone(),
            load(2, 300_000),
            undo.clone(),
            load(3, 100_000),
            load(4, 50),
            again,
            load(5, 40_000),
            undo.clone(),
            load(6, 60),
            undo,
        ];
        session.run(&format!("BEGIN; {}; COMMIT", steps.join("; "))).await;
        assert_eq!(drain(&node).await, "{ t(*id,pad) +t:1|<9000> +t:3|<100000> +t:4|<50> }");
    });
}

#[test]
fn a_consumer_gets_what_its_publications_had_at_the_time() {
    baton_simhost::run(1, async {
        let schema = "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (LIKE a);
            CREATE PUBLICATION few FOR TABLE a WITH (publish = 'insert')";
        let (node, _, mut session) = published(&Cluster::new(), schema).await;
        session.run("CREATE DATABASE other").await;
        let mut stranger = node.connect_to("other").await;
        stranger.run("CREATE TABLE a (id int); CREATE PUBLICATION few FOR ALL TABLES").await;
        stranger.run("SELECT pg_create_logical_replication_slot('o', 'pgoutput')").await;
        for sql in [
            "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); DELETE FROM a",
            "ALTER PUBLICATION few SET TABLE b",
            "INSERT INTO a VALUES (2)",
            "INSERT INTO b VALUES (2)",
        ] {
            session.run(sql).await;
            stranger.run("INSERT INTO a VALUES (9)").await;
        }
        assert_eq!(drain_as(&node, "baton", "few").await, "{ a(*id) +a:1 } { b(*id) +b:2 }");
        assert_eq!(drain_as(&node, "baton", "none").await, "ERROR:  42704");
        assert_eq!(
            stranger.ask("SELECT pg_replication_slot_advance('s', '1/0')").await,
            "ERROR:  55000"
        );
        drop(stranger);
        session.run("DROP DATABASE other").await;
        sleep(Duration::from_secs(3)).await;
        session.run("SELECT pg_create_logical_replication_slot('o', 'pgoutput')").await;
    });
}

#[test]
fn a_first_slot_and_a_new_publication_wait_for_open_writers_and_hold_no_other_up() {
    let story = |bug| {
        with_bug(bug, async {
            let node = Cluster::new().start_node(1).await;
            let (mut maker, mut slow, mut quick) =
                futures::join!(node.connect(), node.connect(), node.connect());
            maker.run("CREATE TABLE a (id int); CREATE TABLE b (id int); CREATE PUBLICATION p FOR TABLE a").await;
            let mut seen = Vec::new();
            for (table, sql) in [("a", SLOT), ("b", "ALTER PUBLICATION p ADD TABLE b")] {
                slow.run(&format!("BEGIN; INSERT INTO {table} VALUES (1)")).await;
                maker.send([query(sql)]);
                sleep(Duration::from_secs(1)).await;
                quick.run(&format!("SET lock_timeout = 300; INSERT INTO {table} VALUES (2)")).await;
                slow.run("COMMIT").await;
                maker.answer().await;
                quick.run(&format!("INSERT INTO {table} VALUES (3)")).await;
                seen.push(drain(&node).await);
            }
            seen == ["{ a(*id) +a:3 }", "{ b(*id) +b:3 }"]
        })
    };
    assert!(story(None));
    assert!(!story(Some("feed-rule-7-open-writers-go-unrecorded")));
}

#[test]
fn a_transaction_comes_whole_from_a_start_within_it_and_before_any_keepalive_beyond_it() {
    const ROWS: usize = 3000;
    let rows_seen = |bug| {
        with_bug(bug, async {
            let (_, node, mut session) =
                published(&Cluster::new(), "CREATE TABLE t (body text)").await;
            let before = position(&mut session).await;
            session
                .run(&format!(
                    "INSERT INTO t SELECT repeat('x', 500) FROM generate_series(1, {ROWS})"
                ))
                .await;
            let mut consumer = replication(&node, "baton").await;
            let goal = position(&mut consumer).await;
            let (middle, none, mut status) = (Lsn(before.0.midpoint(goal.0)), Lsn(0), Vec::new());
            Frame::Status {
                written: none,
                flushed: none,
                applied: none,
                time: Time(0),
                wants_reply: true,
            }
            .encode(&mut status);
            let options = "(proto_version '1', publication_names 'p')";
            let start = query(&format!("START_REPLICATION SLOT s LOGICAL {middle} {options}"));
            consumer.send([start, Request::CopyData(status.into())]);
            let mut rows = 0;
            loop {
                match Frame::decode(
                    consumer.next_reply().await.chars().map(|it| it as u8).collect(),
                ) {
                    Ok(Frame::Keepalive { end, .. }) if end >= goal => return rows,
                    Ok(Frame::Data { message, .. }) => {
                        rows += usize::from(matches!(
                            Message::decode(message),
                            Ok(Message::Insert { .. })
                        ));
                    }
                    _ => {}
                }
            }
        })
    };
    assert_eq!(rows_seen(None), ROWS);
    assert_eq!(rows_seen(Some("feed-rule-4-begun-transaction-is-skipped")), 0);
    assert!(rows_seen(Some("feed-rule-5-keepalive-runs-ahead")) < ROWS);
}

#[test]
fn a_table_that_is_being_created_is_not_overlooked() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let (mut maker, mut creator) = futures::join!(node.connect(), node.connect());
        maker.run("CREATE PUBLICATION p FOR ALL TABLES").await;
        creator.run("BEGIN; CREATE TABLE t (id int); INSERT INTO t VALUES (1)").await;
        maker.start_waiting(SLOT).await;
        creator.run("COMMIT").await;
        maker.answer().await;
        creator.run("INSERT INTO t VALUES (2)").await;
        assert_eq!(drain(&node).await, "{ t(*id) +t:2 }");
    });
}

#[test]
fn the_horizon_waits_for_the_rounds_also_after_a_cold_start() {
    let times_passed = |bug| {
        with_bug(bug, async {
            let (one, other, _) = published(&Cluster::new(), "CREATE TABLE t (id int)").await;
            for _ in 0..2 {
                let mut session = one.connect().await;
                for _ in 0..30 {
                    session.run("SELECT count(*) FROM t").await;
                    sleep(Duration::from_millis(100)).await;
                }
                session.run("INSERT INTO t VALUES (1)").await;
                futures::join!(one.end_life(), other.end_life());
                sleep(Duration::from_secs(10)).await;
            }
            assert_eq!(drain(&other).await, "{ t(*id) +t:1 } { +t:1 }");
            baton_simhost::times_reached("feed: the horizon has passed the last round")
        })
    };
    assert_eq!(times_passed(None), 0);
    assert!(times_passed(Some("feed-rule-1-horizon-is-not-held")) > 0);
}

#[test]
fn a_slot_that_falls_too_far_behind_is_lost_and_its_room_is_freed() {
    baton_simhost::run(1, async {
        let (node, other, mut session) = published(
            &Cluster::with_large_journal(),
            "CREATE TABLE t (id int PRIMARY KEY, pad text)",
        )
        .await;
        session.run("SELECT pg_create_logical_replication_slot('forgotten', 'pgoutput')").await;
        assert_eq!(session.ask("SET max_slot_wal_keep_size = '1MB'").await, "ERROR:  55P02");
        session
            .run(
                "ALTER DATABASE baton SET max_slot_wal_keep_size = '1MB'; INSERT INTO t VALUES (1)",
            )
            .await;
        let (leaves, mut lost_after) = (node.leaves().await, None);
        for round in 1..=8 {
            for _ in 0..300 {
                session.run("UPDATE t SET pad = (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 30))").await;
            }
            assert_eq!(drain(&other).await.matches("t:>1|<960>").count(), 300);
            sleep(Duration::from_secs(3)).await;
            if session.ask(STATUS).await == "lost, reserved, SELECT 2" {
                lost_after.get_or_insert(round);
            }
        }
        assert_eq!(lost_after, Some(4));
        assert!(node.leaves().await <= leaves + 8, "{} leaves, from {leaves}", node.leaves().await);
        let advance = "SELECT pg_replication_slot_advance('forgotten', pg_current_wal_lsn())";
        assert_eq!(session.ask(advance).await, "ERROR:  55000");
        session.run("SELECT pg_drop_replication_slot('forgotten')").await;
    });
}

#[test]
fn a_full_disk_costs_the_slowest_slot_and_the_writers_go_on() {
    baton_simhost::run(1, async {
        let cluster = Cluster::with_large_journal();
        let (node, _, mut session) = published(
            &cluster,
            "CREATE TABLE t (id int PRIMARY KEY, pad bytea); INSERT INTO t VALUES (1)",
        )
        .await;
        cluster.storage().disk().set_room(Some(48 << 20));
        session.run("CHECKPOINT").await;
        let update = "UPDATE t SET pad = (SELECT string_agg(sha512(random()::text::bytea), '') FROM generate_series(1, 2000))";
        for round in 0.. {
            assert!(round < 2000, "the disk never fills");
            if session.ask(update).await != "UPDATE 1" || round % 8 == 0 {
                sleep(Duration::from_secs(1)).await;
                if session.ask(STATUS).await == "lost, SELECT 1" {
                    break;
                }
            }
        }
        sleep(Duration::from_secs(30)).await;
        for _ in 0..20 {
            session.run(update).await;
        }
        assert_eq!(drain(&node).await, "ERROR:  55000");
    });
}

#[test]
fn once_the_last_slot_is_gone_additions_that_set_return_and_the_cluster_falls_silent() {
    baton_simhost::run(1, async {
        let schema =
            "CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL, m int); INSERT INTO t VALUES (1, 0);
            ALTER TABLE t ALTER n SET (reservable = true)";
        let (one, other, mut session) = published(&Cluster::new(), schema).await;
        let (mut rival, add) =
            (other.connect().await, "UPDATE t SET n = n + 1, m = 7 WHERE id = 1");
        session.run(&format!("BEGIN; {add}")).await;
        rival.start_waiting(add).await;
        session.run("COMMIT").await;
        rival.answer().await;
        assert_eq!(drain(&one).await, "{ t(*id,n,m) t:>1|1|7 } { t:>1|2|7 }");
        session.run("SELECT pg_drop_replication_slot('s')").await;
        sleep(Duration::from_secs(5)).await;
        let ticks = one.ticks() + other.ticks();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(one.ticks() + other.ticks(), ticks);
        session.run(&format!("BEGIN; {add}")).await;
        rival.run(add).await;
        session.run("COMMIT").await;
        session.run(SLOT).await;
        session.run(add).await;
        assert_eq!(drain(&other).await, "{ t(*id,n,m) t:>1|5|7 }");
    });
}

#[test]
fn a_slot_has_one_user_at_a_time_and_a_temporary_one_goes_with_its_session() {
    baton_simhost::run(1, async {
        let (one, other, mut session) = published(&Cluster::new(), "CREATE TABLE t (id int)").await;
        let (mut first, mut second) =
            (replication(&one, "baton").await, replication(&other, "baton").await);
        first.run("CREATE_REPLICATION_SLOT brief TEMPORARY LOGICAL pgoutput").await;
        first.send([start("p")]);
        assert_eq!(first.next_reply().await, "<CopyBoth>");
        second.send([start("p")]);
        assert_eq!(second.answer().await, "ERROR:  55006");
        assert_eq!(
            second.ask("CREATE_REPLICATION_SLOT brief LOGICAL pgoutput").await,
            "ERROR:  42710"
        );
        let users = "SELECT slot_name, active_pid FROM pg_replication_slots";
        assert_eq!(session.ask(users).await, format!("brief|{0}, s|{0}, SELECT 2", first.key.pid));
        let senders = session.ask("SELECT pid, state FROM pg_stat_replication").await;
        assert_eq!(senders, format!("{}|streaming, SELECT 1", first.key.pid));
        second.start_waiting("DROP_REPLICATION_SLOT s WAIT").await;
        // It answers no keepalive.
        sleep(Duration::from_secs(70)).await;
        assert_eq!(second.answer().await, "DROP_REPLICATION_SLOT");
        assert_eq!(session.ask(users).await, "SELECT 0");
    });
}

#[test]
fn a_stream_takes_the_right_to_replicate_and_to_bypass_policies() {
    baton_simhost::run(1, async {
        let schema = "CREATE TABLE open (id int); CREATE TABLE secret (id int);
            ALTER TABLE secret ENABLE ROW LEVEL SECURITY; CREATE USER u";
        let (node, _, mut session) = published(&Cluster::new(), schema).await;
        let login = [("user", "u"), ("database", "baton"), ("replication", "database")];
        assert_eq!(node.connect_with(&login).await.err().unwrap().state.to_string(), "42501");
        let mut user = node.connect_with(&login[..2]).await.unwrap();
        for sql in [
            "SELECT pg_drop_replication_slot('s')",
            "SELECT baton_resume_slot('s')",
            "DROP PUBLICATION p",
            "CREATE PUBLICATION q",
        ] {
            assert_eq!(user.ask(sql).await, "ERROR:  42501", "{sql}");
        }
        session.run("ALTER USER u REPLICATION; GRANT CREATE ON DATABASE baton TO u").await;
        for sql in ["CREATE PUBLICATION q FOR ALL TABLES", "CREATE PUBLICATION q FOR TABLE open"] {
            assert_eq!(user.ask(sql).await, "ERROR:  42501", "{sql}");
        }
        session.run("INSERT INTO open VALUES (1)").await;
        assert_eq!(drain_as(&node, "u", "p").await, "{ open(*id) +open:1 }");
        session.run("INSERT INTO secret VALUES (1)").await;
        assert_eq!(drain_as(&node, "u", "p").await, "ERROR:  42501");
        session.run("ALTER USER u BYPASSRLS").await;
        assert_eq!(drain_as(&node, "u", "p").await, "{ secret(*id) +secret:1 }");

        let mut consumer = replication(&node, "u").await;
        consumer.send([start("p")]);
        session.run("ALTER USER u NOREPLICATION").await;
        assert!(consumer.answer().await.ends_with("ERROR:  42501"));

        user.run("CREATE PUBLICATION q").await;
        session.run("REVOKE CREATE ON DATABASE baton FROM u").await;
        assert_eq!(session.ask("DROP USER u").await, "ERROR:  2BP01");
        session.run("DROP OWNED BY u; DROP USER u").await;
        assert_eq!(session.ask("SELECT pubname FROM pg_publication").await, "p, SELECT 1");
    });
}

#[test]
fn what_is_wrong_or_not_built_is_refused() {
    baton_simhost::run(1, async {
        let (node, _, _) =
            published(&Cluster::new(), "CREATE TABLE t (id int UNIQUE); CREATE VIEW v AS TABLE t")
                .await;
        let mut session = replication(&node, "baton").await;
        for (sql, code) in [
            ("CREATE PUBLICATION p", "42710"),
            ("CREATE PUBLICATION q FOR TABLE v", "22023"),
            ("CREATE PUBLICATION q FOR TABLE t (id)", "0A000"),
            ("CREATE PUBLICATION q FOR TABLE t WHERE (id > 0)", "0A000"),
            ("CREATE PUBLICATION q FOR TABLES IN SCHEMA public", "0A000"),
            ("CREATE PUBLICATION q WITH (publish_via_partition_root)", "0A000"),
            ("CREATE PUBLICATION q WITH (publish = 'merge')", "42601"),
            ("ALTER PUBLICATION p ADD TABLE t", "55000"),
            ("DROP PUBLICATION q", "42704"),
            ("ALTER TABLE t REPLICA IDENTITY USING INDEX t_id_key", "42809"),
            ("CREATE_REPLICATION_SLOT \"Big\" LOGICAL pgoutput", "42602"),
            ("CREATE_REPLICATION_SLOT n LOGICAL wal2json", "0A000"),
            ("CREATE_REPLICATION_SLOT n PHYSICAL", "0A000"),
            ("CREATE_REPLICATION_SLOT n LOGICAL pgoutput (SNAPSHOT 'use')", "25001"),
            (
                "INSERT INTO t VALUES (1); SELECT pg_create_logical_replication_slot('n', 'pgoutput')",
                "25001",
            ),
            (
                "START_REPLICATION SLOT n LOGICAL 0/0 (proto_version '1', publication_names 'p')",
                "42704",
            ),
            (
                "START_REPLICATION SLOT s LOGICAL 1/0 (proto_version '1', publication_names 'p')",
                "22023",
            ),
            (
                "START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p', binary)",
                "0A000",
            ),
            (
                "START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '4', publication_names 'p')",
                "0A000",
            ),
            ("START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1')", "22023"),
        ] {
            let answer = session.ask(sql).await;
            assert!(answer.ends_with(&format!("ERROR:  {code}")), "{sql}: {answer}");
        }
        let physical = node.connect_with(&[("user", "baton"), ("replication", "true")]).await;
        assert_eq!(physical.err().unwrap().state.to_string(), "0A000");
    });
}

#[test]
fn a_publication_keeps_its_name_while_there_is_a_slot() {
    with_session(async |session| {
        session.run("CREATE PUBLICATION a; ALTER PUBLICATION a RENAME TO b").await;
        session.run("SELECT pg_create_logical_replication_slot('s', 'pgoutput')").await;
        assert_eq!(session.ask("ALTER PUBLICATION b RENAME TO c").await, "ERROR:  0A000");
    });
}
