//! A session's channels and temporary tables follow it to another node, or else it ends.

use crate::raw::{Raw, query, word};
use crate::stage::{Stage, millis, tell, tell_against, tell_once, within};

async fn next(client: &mut Raw) -> String {
    let (kind, body) = within(2000, client.receive()).await.expect("the connection lasts");
    word(kind, &body)
}

#[test]
fn a_listener_misses_nothing_and_hears_nothing_twice() {
    tell_against(&["notifications-unread-stay-behind"], async |stage| {
        let mut client = stage.client().await;
        stage.lose_replies(&mut client, &query("LISTEN jobs; NOTIFY jobs, 'own'")).await;
        assert_eq!(client.replies().await, "C C A(own) Z(I)");
        (0..3)
            .filter(|&it| !stage.nodes[it].machine.is_running())
            .for_each(|it| stage.start_node(it));
        millis(3000).await;
        let node = stage.node_of(&mut client).await;
        stage.direct().await.say("NOTIFY jobs, 'heard'").await;
        assert_eq!(next(&mut client).await, "A(heard)");
        client.say("BEGIN").await;
        stage.direct().await.say("NOTIFY jobs, 'unread'").await;
        millis(100).await;
        client.say("SELECT 1").await;
        node.kill();
        stage.direct().await.say("NOTIFY jobs, 'meanwhile'").await;
        assert_eq!(client.say("ROLLBACK").await, "C A(unread) A(meanwhile) Z(I)");
    });
}

#[test]
fn an_idle_listener_can_move_however_long_ago_it_heard_anything() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("LISTEN jobs").await;
        let node = client.node().await;
        stage.direct().await.say("NOTIFY other").await;
        millis(130_000).await;
        stage.nodes[node].stop().await;
        stage.direct().await.say("NOTIFY jobs, 'at last'").await;
        assert_eq!(next(&mut client).await, "A(at last)");
    });
}

#[test]
fn a_listener_whose_notifications_are_gone_loses_its_connection() {
    tell_against(&["notifications-trimmed-unnoticed"], async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        client.say("LISTEN jobs").await;
        client.say("BEGIN").await;
        stage.direct().await.say("NOTIFY jobs").await;
        millis(130_000).await;
        // If the sender's own node died with its trimming unlogged, the notification would be back.
        stage.direct().await.say("CHECKPOINT").await;
        node.kill();
        assert_eq!(client.say("ROLLBACK").await, "C Z(I)");
        assert_eq!(next(&mut client).await, "E(57P01)");
    });
}

#[test]
fn temporary_tables_outlast_their_node_and_go_with_their_client() {
    tell(async |stage| {
        let mut client = stage.client().await;
        stage
            .lose_replies(&mut client, &query("CREATE TEMP TABLE paid AS SELECT 7 AS invoice"))
            .await;
        assert_eq!(client.replies().await, "C Z(I)");
        millis(70_000).await;
        stage.nodes[client.node().await].stop().await;
        assert_eq!(client.value("SELECT invoice FROM paid").await, "7");
        let mut polite = stage.client().await;
        polite.say("CREATE TEMP TABLE paid ()").await;
        polite.send(&crate::raw::message(b'X', b"")).await;
        // The proxy would say goodbye for an idle client.
        client.send(&query("SELECT pg_sleep(100)")).await;
        drop(client);
        for (wait, left) in [(1000, "1"), (70_000, "0")] {
            millis(wait).await;
            assert_eq!(
                stage
                    .direct()
                    .await
                    .value("SELECT count(*) FROM pg_class WHERE relpersistence = 't'")
                    .await,
                left
            );
        }
    });
}

#[test]
fn short_absences_do_not_add_up_to_a_long_one() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("CREATE TEMP TABLE batch AS SELECT 7").await;
        for pause in [4800, 60_000, 10_000] {
            for node in &stage.nodes {
                stage.proxy.machine.link_to(node.machine).reset_connections();
            }
            millis(pause).await;
        }
        assert_eq!(client.value("TABLE batch").await, "7");
    });
}

#[test]
fn a_listener_with_nothing_unread_can_move_however_long_it_has_been_busy() {
    for (busy, ending) in [("BEGIN; SELECT 1", "Z(T)"), ("SELECT pg_advisory_xact_lock(1)", "Z(I)")]
    {
        let story = async move |stage: &Stage| {
            let mut client = stage.client().await;
            let node = client.node().await;
            let mut other = stage.direct_to((node + 1) % 3).await;
            other.say("SELECT pg_advisory_lock(1)").await;
            client.say("LISTEN jobs").await;
            client.send(&query(busy)).await;
            millis(2000).await;
            other.say("NOTIFY other").await;
            millis(130_000).await;
            stage.nodes[node].machine.kill();
            other.say("NOTIFY jobs, 'next'").await;
            drop(other);
            let first = client.replies().await;
            assert!(first.ends_with(ending), "{first}");
            let all = first + &client.say("ROLLBACK").await + &client.say("SELECT 1").await;
            assert!(all.matches("A(next)").count() == 1 && all.ends_with("D(1) C Z(I)"), "{all}");
        };
        tell_once(0, None, story);
        let planted = move || tell_once(0, Some("proxy-not-reminded-of-a-listener"), story);
        assert!(std::panic::catch_unwind(planted).is_err());
    }
}

/// No node can tell a frozen proxy from a dead one, whose tables must not stay for ever.
#[baton_bugs::open_bug("absent-session-loses-its-temporaries", "the idle session was ended")]
#[test]
fn an_idle_session_keeps_its_temporary_tables_however_long_it_has_no_node() {
    tell_once(0, None, async |stage| {
        let mut client = stage.client().await;
        let node = stage.node_of(&mut client).await;
        client.say("CREATE TEMP TABLE batch AS SELECT 7").await;
        stage.proxy.machine.pause();
        node.kill();
        millis(90_000).await;
        stage.proxy.machine.resume();
        let replies = client.say("TABLE batch").await;
        assert!(replies != "E(57P01) closed", "the idle session was ended");
        assert_eq!(replies, "T D(7) C Z(I)");
    });
}

#[test]
fn temporary_tables_outlast_any_outage_of_all_nodes() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("CREATE TEMP TABLE batch AS SELECT 7").await;
        stage.nodes.iter().for_each(|node| node.machine.kill());
        millis(200_000).await;
        (0..3).for_each(|node| stage.start_node(node));
        millis(70_000).await;
        assert_eq!(client.value("TABLE batch").await, "7");
    });
}

fn goes_on_through_a_stop(holding: &'static str) {
    tell_once(0, None, async move |stage| {
        let mut client = stage.client().await;
        assert!(client.say(holding).await.ends_with("C Z(I)"));
        stage.nodes[client.node().await].stop().await;
        let replies = client.say("SELECT 1").await;
        assert!(!replies.starts_with("E(57P01)"), "the session ended with its node");
        assert_eq!(replies, "T D(1) C Z(I)");
    });
}

/// A lock can't be handed to another node.
#[baton_bugs::open_bug("some-sessions-end-with-their-node", "the session ended with its node")]
#[test]
fn a_session_with_an_advisory_lock_goes_on_through_a_stop() {
    goes_on_through_a_stop("SELECT pg_advisory_lock(1)");
}

/// Only its node has a cursor's rows.
#[baton_bugs::open_bug("some-sessions-end-with-their-node", "the session ended with its node")]
#[test]
fn a_session_with_a_held_cursor_goes_on_through_a_stop() {
    goes_on_through_a_stop("DECLARE rest CURSOR WITH HOLD FOR SELECT 1");
}

#[test]
fn a_replicas_session_is_one_on_its_next_node_too() {
    tell(async |stage| {
        let mut client = stage.client().await;
        let schema = "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent)";
        client.say(schema).await;
        client.say("SET session_replication_role = replica").await;
        stage.lose_requests(&mut client, &query("INSERT INTO child VALUES (1)")).await;
        assert_eq!(client.replies().await, "C Z(I)");
        assert_eq!(client.value("SELECT count(*) FROM child").await, "1");
    });
}

#[test]
fn sessions_that_apply_a_stream_share_a_node() {
    tell(async |stage| {
        let mut clients = futures::future::join_all((0..6).map(|_| stage.client())).await;
        assert_eq!(crate::moves::shares(&mut clients).await, [2; 3]);
        for client in &mut clients {
            client.say("SET session_replication_role = replica; SET synchronous_commit = on").await;
        }
        assert!(crate::moves::shares(&mut clients).await.contains(&6));
    });
}
