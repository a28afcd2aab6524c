//! What a session keeps is refused once the node's memory has run out.
//!
//! The limit is the whole process's, so these tests have a program to themselves, and take turns.

#[allow(dead_code, reason = "these tests need only a part of it")]
#[path = "sessions/harness.rs"]
mod harness;

use std::time::Duration;

use baton_simhost::Delay;
use futures::FutureExt;
use harness::{Cluster, Connection, Node};

static LIMIT: parking_lot::Mutex<()> = parking_lot::Mutex::new(());

#[test]
fn a_statement_that_found_no_room_works_once_there_is_room() {
    let _turn = LIMIT.lock();
    harness::with_session(async |session| {
        let requests = || harness::pipeline(&["SELECT length(repeat('x', 1000000))"]);
        baton_model::heap::set_limit(0);
        assert!(session.exchange(requests()).await.join(" ").contains("53200"));
        baton_model::heap::set_limit(usize::MAX);
        let replies = session.exchange(requests()).await.join(" ");
        assert!(replies.contains("1000000"), "{replies}");
    });
}

#[test]
fn a_statement_that_only_waits_for_long_needs_no_room() {
    let _turn = LIMIT.lock();
    let answers = baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let (mut first, mut second) = (nodes[0].connect().await, nodes[1].connect().await);
        first.run("CREATE TABLE t (id int PRIMARY KEY, body text)").await;
        first.run("INSERT INTO t SELECT generate_series(1, 500), repeat('x', 900)").await;
        baton_model::heap::set_limit(0);
        baton_model::heap::count(1);
        let mut answers = Vec::new();
        for sql in [
            "UPDATE t SET body = repeat('y', 900)",
            "SELECT count(*) FROM generate_series(1, 10000)",
            "SELECT count(m) FROM (SELECT max(body) m FROM t GROUP BY id) g",
        ] {
            answers.push(second.ask(sql).await);
        }
        baton_model::heap::count(-1);
        baton_model::heap::set_limit(usize::MAX);
        answers
    });
    assert_eq!(answers, ["UPDATE 500", "ERROR:  53200", "ERROR:  53200"]);
}

#[test]
fn savepoints_and_settings_need_room() {
    let _turn = LIMIT.lock();
    harness::with_session(async |session| {
        baton_model::heap::set_limit(0);
        session.run("BEGIN").await;
        let mut made = 0;
        while session.ask("SAVEPOINT s").await != "ERROR:  53200" {
            made += 1;
            assert!(made < 100, "none was refused");
        }
        assert!(made > 10, "a few need no room");
        session.run("ROLLBACK").await;
        let long = "SELECT set_config('my.note', repeat('x', 70000), false) IS NULL";
        assert_eq!(session.ask(long).await, "ERROR:  53200");
        let many = "SELECT set_config('my.n' || n, repeat('x', 9000), false) FROM generate_series(1, 99) n";
        assert!(session.ask(many).await.ends_with("ERROR:  53200"));
        baton_model::heap::set_limit(usize::MAX);
    });
}

#[test]
fn a_text_that_finds_no_room_to_be_parsed_is_told_so() {
    let _turn = LIMIT.lock();
    harness::with_session(async |session| {
        let long = format!("VALUES (0){}", ", (1)".repeat(100_000));
        baton_model::heap::set_limit(0);
        let answer = session.ask(&long).await;
        baton_model::heap::set_limit(usize::MAX);
        assert_eq!(answer, "ERROR:  53200");
    });
}

/// Six sessions of a node with two workers each ask for a huge row. Another thread takes a second
/// for each, and `meanwhile` runs when the first two are half done.
fn huge_rows_at_once(meanwhile: impl AsyncFnOnce(&Node, &[Connection]) + 'static) -> Vec<String> {
    baton_simhost::run(1, async move {
        let node = Cluster::new().start_node(1).await;
        let mut sessions = Vec::new();
        for _ in 0..6 {
            sessions.push(node.connect().await);
        }
        node.machine.disk().set_delay(Some(Delay::micros(1_000_000, 1_000_000)));
        for session in &sessions {
            session.send([harness::query("SELECT repeat('x', 17000000)")]);
            baton_host::sleep(Duration::from_millis(50)).await;
        }
        meanwhile(&node, &sessions).await;
        let mut endings = Vec::new();
        for session in &mut sessions {
            endings.push(session.answer().await.trim_start_matches(['x', ',', ' ']).to_owned());
        }
        endings
    })
}

#[test]
fn huge_rows_are_converted_in_turns_and_each_needs_room_when_its_turn_comes() {
    let _turn = LIMIT.lock();
    let endings = huge_rows_at_once(async |_, _| baton_model::heap::set_limit(20 << 20));
    baton_model::heap::set_limit(usize::MAX);
    assert_eq!(endings[..2], ["SELECT 1"; 2]);
    assert_eq!(endings[2..], ["ERROR:  53200"; 4]);
}

/// A stored row is read if there is room for three times its size, which leaves this much.
#[test]
fn a_huge_row_that_is_converted_alone_needs_room_for_only_twice_its_size() {
    let _turn = LIMIT.lock();
    harness::with_session(async |session| {
        baton_model::heap::set_limit(35_000_000);
        let answer = session.ask("SELECT repeat('x', 17000000)").await;
        baton_model::heap::set_limit(usize::MAX);
        assert!(answer.ends_with("x, SELECT 1"), "{answer:.40}");
    });
}

#[test]
fn the_wait_for_such_a_turn_can_be_canceled() {
    let _turn = LIMIT.lock();
    let endings = huge_rows_at_once(async |node, sessions| {
        let (engine, key) = (node.engine.clone(), sessions[3].key);
        node.machine.call(async move { engine.cancel(key).await }).await;
    });
    assert_eq!(endings.iter().filter(|it| *it == "SELECT 1").count(), 5);
    assert_eq!(endings[3], "ERROR:  57014");
}

/// Counts the checks and indexes that an upgrade gives up on, if its node has no room for this long.
/// The planted bug leaves the database as an earlier release would, so the second node upgrades it.
fn given_up_in_a_shortage(shortage: Duration, definition: &'static str) -> String {
    let _turn = LIMIT.lock();
    let planted = Some("stale-indexes".to_owned());
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async move {
        let cluster = Cluster::new();
        let mut session = cluster.start_node(1).await.connect().await;
        session.run("CREATE TABLE t (n int); INSERT INTO t VALUES (300000)").await;
        session.run(definition).await;
        baton_model::heap::set_limit(0);
        let relief = async {
            baton_host::sleep(shortage).await;
            baton_model::heap::set_limit(usize::MAX);
        };
        let (start, upgrade) = (baton_host::now(), cluster.start_node(2));
        let ((node, served_after), ()) =
            futures::join!(upgrade.map(|it| (it, start.elapsed())), relief);
        assert!(served_after < Duration::from_secs(1), "{served_after:?}");
        node.await_upgrade().await;
        let given_up = "SELECT (SELECT count(*) FROM pg_constraint WHERE NOT convalidated)
            + (SELECT count(*) FROM pg_index WHERE NOT indisvalid)";
        session.ask(given_up).await
    })
    .output
}

const NEED_ROOM: [&str; 2] = [
    "ALTER TABLE t ADD CHECK (length(repeat('msk', n)) > 0)",
    "CREATE UNIQUE INDEX ON t (length(repeat('msk', n)))",
];

#[test]
fn an_upgrade_outlasts_a_short_lack_of_room() {
    let given_up = NEED_ROOM.map(|it| given_up_in_a_shortage(Duration::from_secs(5), it));
    assert_eq!(given_up, ["0, SELECT 1"; 2]);
}

#[test]
fn a_lasting_lack_of_room_keeps_no_upgraded_node_from_serving() {
    let given_up = NEED_ROOM.map(|it| given_up_in_a_shortage(Duration::from_secs(60), it));
    assert_eq!(given_up, ["1, SELECT 1"; 2]);
}

/// The planted bug leaves the column's old rows without their values, as if by other rules.
#[test]
fn generated_values_are_computed_anew_beside_writers_once_a_lasting_lack_of_room_has_passed() {
    let _turn = LIMIT.lock();
    let planted = Some("stale-indexes".to_owned());
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async move {
        let cluster = Cluster::new();
        let first = cluster.start_node(1).await;
        let mut session = first.connect().await;
        session
            .run("CREATE TABLE t (id int, n int); INSERT INTO t VALUES (1, 300000), (2, 1)")
            .await;
        session
            .run("ALTER TABLE t ADD len int GENERATED ALWAYS AS (length(repeat('abc', n))) STORED")
            .await;
        baton_model::heap::set_limit(0);
        // Only the oldest member tries again, and the first node started before the upgrade.
        let second = cluster.start_node(2).await;
        first.machine.kill();
        baton_host::sleep(Duration::from_secs(300)).await;
        baton_model::heap::set_limit(usize::MAX);
        let (mut session, mut writer) = (second.connect().await, second.connect().await);
        // Statements compute the values, so only the check tells what is stored.
        assert!(second.check_indexes().await[0].contains("differs from its expression in 2 rows"));
        writer.run("BEGIN; UPDATE t SET n = 2 WHERE id = 2").await;
        baton_host::sleep(Duration::from_secs(60)).await;
        writer.run("COMMIT").await;
        baton_host::sleep(Duration::from_secs(1)).await;
        assert_eq!(session.ask("SELECT sum(len) FROM t").await, "900006, SELECT 1");
        assert_eq!(second.check_indexes().await, [""; 0]);
    });
}

#[test]
fn a_burst_of_notifications_closes_only_a_listener_that_leaves_it_unread() {
    let _turn = LIMIT.lock();
    let (heard, last_words) = baton_simhost::run(1, async {
        let node = Cluster::with_large_journal().start_node(1).await;
        let (mut sender, mut bystander) = (node.connect().await, node.connect().await);
        let mut busy = node.connect().await;
        bystander.run("LISTEN jobs").await;
        busy.run("LISTEN burst").await;
        busy.run("BEGIN").await;
        sender.run("BEGIN; NOTIFY jobs, 'first'").await;
        sender
            .run("SELECT pg_notify('burst', lpad(n::text, 7000)) FROM generate_series(1, 99) n")
            .await;
        sender.run("NOTIFY jobs, 'last'").await;
        baton_model::heap::set_limit(0);
        sender.run("COMMIT").await;
        let heard = bystander.next_reply().await;
        baton_host::sleep(Duration::from_secs(1)).await;
        baton_model::heap::set_limit(usize::MAX);
        assert!(heard.starts_with("jobs(first)"), "{heard}");
        (bystander.next_reply().await, busy.ask("COMMIT").await + &busy.answer().await)
    });
    assert!(heard.starts_with("jobs(last)"), "{heard}");
    assert!(last_words.contains("57P01"), "{last_words}");
}

#[test]
fn payments_and_a_sessions_first_32_statements_need_no_room() {
    let _turn = LIMIT.lock();
    let (made, paid) = baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let mut session = node.connect().await;
        session.run("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)").await;
        let (pay, mut made) = ("UPDATE t SET v = v + 1 WHERE k = 1", Vec::new());
        baton_model::heap::set_limit(0);
        for name in 0..100 {
            let requests = [harness::parse(&format!("s{name}"), pay), baton_sql::Request::Sync];
            made.push(!session.exchange(requests).await.join(" ").contains("ERROR"));
        }
        let paid = session.ask(&format!("BEGIN; SAVEPOINT s; {pay}; COMMIT")).await;
        baton_model::heap::set_limit(usize::MAX);
        (made, paid)
    });
    assert_eq!(made.iter().position(|is_made| !is_made), Some(32));
    assert_eq!(paid, "BEGIN, SAVEPOINT, UPDATE 1, COMMIT");
}
