//! Sessions that meet hot rows: their errands, and their moves.

use futures::future::join_all;

use crate::raw::{Raw, extended, query};
use crate::stage::{MEMORY, Stage, millis, tell, tell_against, tell_against_on, within};
use crate::standing::{call, parse, synced};

const ADD: &str = "UPDATE account SET balance = balance + 1 WHERE id = 1 RETURNING balance";
const ENTER: &str = "INSERT INTO entry DEFAULT VALUES";

async fn open_accounts(stage: &Stage, clients: usize) -> Vec<Raw> {
    let schema = "CREATE TABLE account (id int PRIMARY KEY, balance int); \
                  CREATE TABLE entry (id bigserial); INSERT INTO account VALUES (1, 0)";
    stage.direct().await.say(schema).await;
    join_all((0..clients).map(|_| stage.client())).await
}

async fn nodes_of(clients: &mut [Raw]) -> Vec<usize> {
    let mut nodes = join_all(clients.iter_mut().map(Raw::node)).await;
    nodes.sort_unstable();
    nodes
}

pub fn payment() -> Vec<u8> {
    synced(&[extended("BEGIN"), call("add"), extended(ENTER), extended("END")])
}

/// A client whose payments go as errands, and how many payments there have been.
pub async fn sender_of_errands(stage: &Stage) -> (Raw, usize) {
    let mut clients = open_accounts(stage, 3).await;
    for client in &mut clients {
        client.ask(&synced(&[parse("add", ADD)])).await;
    }
    for turn in 0..300 {
        clients[turn % 3].ask(&payment()).await;
    }
    millis(750).await;
    let errands = "SELECT sum(transactions) FROM baton_waits WHERE is_errand";
    let mut observer = stage.direct().await;
    for (mut client, payments) in clients.into_iter().zip(301..) {
        let before = observer.say(errands).await;
        client.ask(&payment()).await;
        if observer.say(errands).await != before {
            return (client, payments);
        }
    }
    panic!("no session sends errands");
}

/// The client's node dies while its errand, which has got a 7 by `attempt`, waits for a row.
async fn lock_again(stage: &Stage, attempt: &str) {
    let (mut client, before) = sender_of_errands(stage).await;
    let origin = client.node().await;
    let mut holder = stage.direct_to((origin + 1) % 3).await;
    holder.say("CREATE TABLE gate AS SELECT 1 AS n; CREATE TABLE job AS SELECT 7 AS n").await;
    holder.say("BEGIN; UPDATE gate SET n = 2").await;
    let slow = extended("SELECT n FROM gate FOR UPDATE");
    client.send(&synced(&[extended(attempt), call("add"), slow])).await;
    millis(20).await;
    stage.proxy.machine.link_to(stage.nodes[origin].machine).reset_connections();
    stage.nodes[origin].machine.kill();
    millis(1000).await;
    holder.say("COMMIT").await;
    let expected = format!("1 2 D(7) C 2 T D({}) C 1 2 D(2) C Z(I)", before + 1);
    assert_eq!(client.replies().await, expected, "{attempt}");
}

#[test]
fn a_second_run_finds_no_advisory_lock_of_the_first() {
    tell(async |stage| lock_again(stage, "SELECT 7 WHERE pg_try_advisory_xact_lock(7)").await);
}

#[test]
fn a_second_run_finds_no_row_lock_of_the_first() {
    for attempt in
        ["SELECT n FROM job FOR UPDATE SKIP LOCKED", "SELECT n FROM job FOR UPDATE NOWAIT"]
    {
        let bugs = ["errand-of-the-dead-keeps-its-locks"];
        tell_against(&bugs, async move |stage| lock_again(stage, attempt).await);
    }
}

#[test]
fn an_errand_whose_origin_is_lost_is_answered_from_its_homes_receipt() {
    tell(async |stage| {
        let (mut client, before) = sender_of_errands(stage).await;
        stage.lose_replies(&mut client, &payment()).await;
        let count = before + 1;
        assert_eq!(client.replies().await, format!("1 2 C 2 T D({count}) C 1 2 C 1 2 C Z(I)"));
        let books = "SELECT concat(count(*), max(id) = lastval()) FROM entry";
        assert_eq!(client.value(books).await, format!("{count}t"));
    });
}

#[test]
fn an_errand_that_could_not_be_kept_gets_its_reply() {
    tell_against(&["proxy-hides-what-it-does-not-keep"], async |stage| {
        let (mut client, before) = sender_of_errands(stage).await;
        let pad = "x".repeat(17_000);
        let mut hogs = join_all((0..MEMORY / 16_000).map(|_| stage.client())).await;
        for hog in &mut hogs {
            hog.say(&format!("PREPARE large AS SELECT '{pad}'")).await;
        }
        let origin = stage.node_of(&mut client).await;
        let others = stage.nodes.iter().filter(|it| it.machine != origin);
        others.for_each(|it| origin.link_to(it.machine).hold());
        // The first request takes all that a session may keep for free.
        let first = query(&format!("SELECT 1--{}", &pad[..(16 << 10) - 17]));
        within(100, client.ask(&[first, payment()].concat())).await;
        baton_simhost::heal_network();
        stage.lose(origin, origin.link_to(stage.proxy.machine), &mut client, &[]).await;
        let replies = client.replies().await;
        let entries = stage.direct().await.value("SELECT count(*) FROM entry").await;
        assert_eq!(entries, (before + 1).to_string());
        assert!(!replies.contains("E("), "{replies}");
        assert!(replies.ends_with("C Z(I)"), "it has committed, and got no reply: {replies}");
    });
}

#[test]
fn an_errands_receipt_stays_until_its_origin_has_recorded_its_id() {
    tell_against_on(1, &["proxy-errand-receipt-replaced-early"], async |stage| {
        let (mut client, _) = sender_of_errands(stage).await;
        let (origin, mut paid) = (stage.node_of(&mut client).await, Vec::new());
        // Its ticks pass, and its appends don't.
        origin.link_to(stage.cluster.storage).hold_large_writes(64);
        let pay = async {
            for _ in 0..4 {
                let id = client.value("SELECT baton_next_xact_id()").await;
                paid.extend(client.ask(&payment()).await.ends_with("C Z(I)").then_some(id));
                client.say("ROLLBACK").await;
            }
        };
        let crash = async {
            millis(100).await;
            origin.cut_power();
        };
        futures::join!(pay, crash);
        assert!(paid.len() >= 2);
        for id in paid {
            assert_eq!(client.value(&format!("SELECT baton_outcome('{id}')")).await, "committed");
        }
    });
}

#[test]
fn sessions_that_queue_for_a_row_meet_on_one_node_and_part_when_it_cools() {
    tell(async |stage| {
        stage.spread_sessions().await;
        let mut clients = open_accounts(stage, 12).await;
        let (rivals, bystanders) = clients.split_at_mut(6);
        assert!(nodes_of(rivals).await.windows(2).any(|pair| pair[0] != pair[1]));
        let pay = async |client: &mut Raw| {
            for _ in 0..100 {
                assert_eq!(client.say("BEGIN").await, "C Z(T)");
                client.value(ADD).await;
                millis(5).await;
                assert_eq!(client.say("COMMIT").await, "C Z(I)");
            }
        };
        join_all(rivals.iter_mut().map(pay)).await;
        let met = nodes_of(rivals).await;
        assert_eq!(met, [met[0]; 6]);
        assert_eq!(nodes_of(bystanders).await, [0, 0, 1, 1, 2, 2]);
        assert_eq!(rivals[0].value("SELECT balance FROM account").await, "600");

        for _ in 0..10 {
            nodes_of(&mut clients).await;
            millis(1000).await;
        }
        assert_eq!(nodes_of(&mut clients).await, [[0; 4], [1; 4], [2; 4]].concat());
    });
}

#[test]
fn they_meet_even_if_each_turn_takes_longer_to_come_than_a_session_remembers() {
    tell_against(&["session-takes-a-long-wait-for-peace"], async |stage| {
        let mut clients = open_accounts(stage, 24).await;
        let pay = async |client: &mut Raw| {
            for _ in 0..4 {
                client.say("BEGIN").await;
                client.value(ADD).await;
                millis(250).await;
                assert_eq!(client.say("COMMIT").await, "C Z(I)");
            }
            client.node().await
        };
        let met = join_all(clients.iter_mut().map(pay)).await;
        assert_eq!(met, [met[0]; 24]);
    });
}

#[test]
fn an_errand_is_answered_by_a_node_that_would_not_send_it() {
    for next in [1, 2] {
        tell(async move |stage| {
            let (mut client, _) = sender_of_errands(stage).await;
            let next = (client.node().await + next) % 3;
            let mut others = join_all((0..6).map(|_| stage.client())).await;
            let mut nodes = join_all(others.iter_mut().map(Raw::node)).await.into_iter();
            others.retain(|_| nodes.next() != Some(next));

            // A reply that is too long keeps its statement at home for a while.
            let pipeline = synced(&[extended(ADD), extended("SELECT memo FROM paid")]);
            stage.direct().await.say("INSERT INTO paid VALUES (1, repeat('x', 2000))").await;
            for mut direct in join_all((0..4).map(|_| stage.direct_to(next))).await {
                direct.ask(&pipeline).await;
                direct.ask(&pipeline).await;
            }
            stage.direct().await.say("DELETE FROM paid").await;
            client.ask(&pipeline).await;
            stage.lose_replies(&mut client, &pipeline).await;
            let replies = client.replies().await;
            assert!(replies.ends_with("C 1 2 C Z(I)"), "{replies}");
        });
    }
}
