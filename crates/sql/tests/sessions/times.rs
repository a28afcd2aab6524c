//! `now()` and `clock_timestamp()` keep their order, whatever the machines' clocks show (rule 27).

use std::time::Duration;

use baton_host::sleep;
use baton_simhost::Machine;
use baton_storage::Time;

use crate::errands::Stage;
use crate::harness::*;

const MS: Duration = Duration::from_millis(1);
const HOUR: Duration = Duration::from_secs(3600);
const VISIT: &str =
    "UPDATE visit SET before = at, at = clock_timestamp() WHERE id = 1 RETURNING at > before";
const LATER: &str = "t, UPDATE 1";

/// Has one node, and no other, find storage's clock an hour ahead.
async fn put_ahead(storage: Machine, node: &Node, other: &Node) {
    let (link, life) = (other.machine.link_to(storage), node.life());
    link.hold();
    storage.skew_wall_clock(HOUR);
    while life.storage().time().to_tell().since(Time::of_machine()) < HOUR / 2 {
        sleep(MS / 10).await;
    }
    storage.skew_wall_clock(Duration::ZERO);
    link.heal();
    sleep(3 * MS).await;
}

async fn two_nodes() -> (Cluster, [Node; 2], [Connection; 2]) {
    let cluster = Cluster::new();
    let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
    let mut sessions = [nodes[0].connect().await, nodes[1].connect().await];
    let schema = "CREATE TABLE visit (id int PRIMARY KEY, at timestamptz, before timestamptz);
        INSERT INTO visit VALUES (1, now())";
    sessions[0].run(schema).await;
    (cluster, nodes, sessions)
}

/// How far the session's time is outside the true time of its statement.
async fn error(session: &mut Connection) -> Duration {
    let asked = Time::of_machine();
    let answer = session.ask("SELECT (extract(epoch FROM now()) * 1e9)::bigint").await;
    let time = Time(answer.split(',').next().unwrap().parse().unwrap());
    asked.since(time).max(time.since(Time::of_machine()))
}

#[test]
fn a_nodes_own_clock_counts_for_nothing() {
    let story = async || {
        let (_, nodes, mut sessions) = two_nodes().await;
        let mut is_right = true;
        for (turn, lead) in [50 * MS, Duration::ZERO, HOUR, 3 * MS].repeat(10).iter().enumerate() {
            nodes[turn % 3 % 2].machine.skew_wall_clock(*lead);
            sleep(100 * MS).await;
            for session in &mut sessions {
                is_right &= session.ask(VISIT).await == LATER && error(session).await < MS;
            }
        }
        is_right
    };
    assert!(with_bug(None, story()));
    assert!(!with_bug(Some("rule-27-each-node-has-its-own-time"), story()));
}

/// What a waiter says, after a holder whose node was ahead. That node dies unheard if it `is_lost`.
async fn wait_for_a_node_ahead(is_lost: bool) -> String {
    let (cluster, [ahead, behind], [mut holder, mut waiter]) = two_nodes().await;
    holder.run("BEGIN; SELECT FROM visit FOR UPDATE").await;
    waiter.start_waiting(VISIT).await;
    // That takes the leaf back from the waiter.
    holder.run(VISIT).await;
    put_ahead(cluster.storage(), &ahead, &behind).await;
    let link = ahead.machine.link_to(behind.machine);
    if is_lost {
        link.hold();
    }
    holder.run(&format!("{VISIT}; COMMIT")).await;
    if is_lost {
        link.reset_connections();
        ahead.machine.kill();
        link.heal();
    }
    waiter.answer().await
}

#[test]
fn a_waiter_reads_a_later_time_than_the_holder_did() {
    assert_eq!(with_bug(None, wait_for_a_node_ahead(false)), LATER);
    let bug = Some("rule-27-messages-carry-no-time");
    assert_eq!(with_bug(bug, wait_for_a_node_ahead(false)), "f, UPDATE 1");
}

#[test]
fn so_it_does_if_the_holders_node_dies_before_it_has_told_anyone() {
    assert_eq!(with_bug(None, wait_for_a_node_ahead(true)), LATER);
    for bug in ["rule-27-recovery-forgets-the-time", "rule-27-ticks-carry-no-time"] {
        assert_eq!(with_bug(Some(bug), wait_for_a_node_ahead(true)), "f, UPDATE 1", "{bug}");
    }
}

/// How many rows appear below the marks of a reader whose node is ahead, by its own clock and by storage's.
async fn rows_below_the_mark() -> u64 {
    let (cluster, [ahead, behind], [mut reader, mut writer]) = two_nodes().await;
    let value = |answer: String| answer.strip_suffix(", SELECT 1").unwrap().to_owned();
    reader.run("CREATE TABLE outbox (at timestamptz DEFAULT now())").await;
    ahead.machine.skew_wall_clock(50 * MS);
    let mut missed = 0;
    for turn in 0..10 {
        if turn == 5 {
            put_ahead(cluster.storage(), &ahead, &behind).await;
        }
        if turn % 2 == 0 {
            writer.run("BEGIN").await;
        }
        let mark = value(reader.ask("SELECT min(xact_start) FROM pg_stat_activity").await);
        let new_row = format!("INSERT INTO outbox DEFAULT VALUES RETURNING at < '{mark}'");
        missed += u64::from(writer.ask(&new_row).await != "f, INSERT 0 1");
        writer.run("COMMIT").await;
    }
    missed
}

#[test]
fn an_outboxs_reader_skips_nothing_while_its_node_is_ahead() {
    assert_eq!(with_bug(None, rows_below_the_mark()), 0);
    assert_eq!(with_bug(Some("rule-27-each-node-has-its-own-time"), rows_below_the_mark()), 5);
}

#[test]
fn a_sessions_time_does_not_go_back_around_an_errand() {
    const KEEP: &str = "INSERT INTO entry (at) VALUES (clock_timestamp())";
    const IS_LATER: &str = "SELECT statement_timestamp() >= max(at) FROM entry";
    for is_home_ahead in [false, true] {
        baton_simhost::run(1, async move {
            let mut stage = Stage::new().await;
            stage.beside_a_payment(&[KEEP, IS_LATER]).await;
            let mut nodes = [&stage.origin_node, &stage.home_node];
            nodes.rotate_left(is_home_ahead.into());
            put_ahead(stage.storage, nodes[0], nodes[1]).await;
            let answer = stage.beside_a_payment(&[KEEP, IS_LATER]).await;
            assert_eq!(answer, "INSERT 0 1, t, SELECT 1");
            assert_eq!(stage.origin.ask(IS_LATER).await, "t, SELECT 1");
        });
    }
}

async fn marks_agree() -> [bool; 2] {
    const MARK: &str = "SELECT min(xact_start) FROM pg_stat_activity";
    let (_cluster, _nodes, [mut reader, mut writer]) = two_nodes().await;
    writer.run("BEGIN; DELETE FROM visit").await;
    reader.run("BEGIN").await;
    let first = reader.ask(MARK).await;
    writer.run("COMMIT").await;
    let second = reader.ask(MARK).await;
    reader.run("SELECT pg_stat_clear_snapshot()").await;
    [second == first, reader.ask(MARK).await == first]
}

#[test]
fn a_transaction_reads_the_sessions_once_until_it_clears_them() {
    assert_eq!(with_bug(None, marks_agree()), [true, false]);
    assert_eq!(with_bug(Some("each-statement-lists-sessions-anew"), marks_agree()), [false, false]);
}
