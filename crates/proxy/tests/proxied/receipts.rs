//! What is in no table is in no backup, although each commit stores its reply and its session's changes.

use futures::future::join_all;

use crate::raw::{Raw, extended, query};
use crate::stage::{Stage, millis, tell, tell_against, tell_at_the_second_level};
use crate::standing::{call, parse, synced};

async fn is_stored(stage: &Stage, text: &str) -> bool {
    baton_testbed::storage_holds(&stage.cluster.storage_address(), text).await
}

/// A commit that leaves `word` in a setting, a prepared statement, a notice and a row of its reply.
fn indiscreet(word: &str, copies: usize) -> Vec<u8> {
    query(&format!(
        "SET app.key = '{word}'; PREPARE {word} AS SELECT '{word}'; DROP TABLE IF EXISTS {word}; \
         INSERT INTO paid VALUES (1) RETURNING repeat('{word}', {copies})"
    ))
}

/// Has the clients meet at one row until their updates go as errands, each with `word` in its reply.
async fn send_errands(stage: &Stage, clients: &mut [Raw], word: &str) {
    let mut observer = stage.direct().await;
    let schema = "CREATE TABLE IF NOT EXISTS account (id int PRIMARY KEY, balance int); \
                  INSERT INTO account VALUES (1, 0) ON CONFLICT DO NOTHING";
    observer.say(schema).await;
    let errands = "SELECT coalesce(sum(transactions), 0) FROM baton_waits WHERE is_errand";
    let before = observer.value(errands).await;
    // A receipt that replaces another logs only what differs, so the word moves about.
    let add = format!(
        "UPDATE account SET balance = balance + 1 WHERE id = 1 RETURNING repeat('-', balance % 7) || '{word}'"
    );
    for client in &mut *clients {
        client.ask(&synced(&[parse(word, &add)])).await;
    }
    for turn in 0..330 {
        millis(if turn == 300 { 750 } else { 0 }).await;
        let replies =
            clients[turn % 3].ask(&synced(&[extended("BEGIN"), call(word), extended("END")])).await;
        assert!(replies.contains(word) && replies.ends_with("C Z(I)"), "{replies}");
    }
    assert_ne!(observer.value(errands).await, before, "no session has sent an errand");
}

#[test]
fn a_proxied_commit_stores_no_setting_statement_or_reply_in_the_clear() {
    // A long receipt is an ordinary row, and a short one is written in place.
    for copies in [1, 1000] {
        tell_against(&["receipt-in-the-clear"], async move |stage| {
            let mut client = stage.client().await;
            stage.lose_replies(&mut client, &indiscreet("sesame", copies)).await;
            let replies = client.replies().await;
            assert!(replies.contains(&format!("D({})", "sesame".repeat(copies))), "{replies}");
            assert_eq!(client.value("SHOW app.key").await, "sesame");
            assert_eq!(stage.invoices().await, "1");
            assert!(!is_stored(stage, "sesame").await);
        });
    }
}

#[test]
fn nor_does_a_sessions_entry_on_the_roll() {
    tell(async |stage| {
        let mut client = stage.client().await;
        client.say("SET application_name = sesame").await;
        millis(1500).await;
        assert!(!is_stored(stage, "sesame").await);
    });
}

#[test]
fn nor_does_an_errand_of_a_proxied_client() {
    tell_against(&["receipt-in-the-clear"], async |stage| {
        send_errands(stage, &mut join_all((0..3).map(|_| stage.client())).await, "sesame").await;
        assert!(!is_stored(stage, "sesame").await);
    });
}

#[test]
fn nor_does_one_of_a_direct_client() {
    tell_against(&["receipt-in-the-clear"], async |stage| {
        let mut clients = join_all((0..3).map(|node| stage.direct_to(node))).await;
        send_errands(stage, &mut clients, "sesame").await;
        assert!(!is_stored(stage, "sesame").await);
    });
}

/// Gives storage and the nodes the release of level 3. The proxy keeps the one before.
async fn roll(stage: &Stage) {
    stage.cluster.storage.kill();
    stage.cluster.storage.set_releases_ahead(-1);
    baton_testbed::Cluster::on(stage.cluster.storage, 8192, Default::default(), |it| it);
    millis(3000).await;
    for (number, node) in stage.nodes.iter().enumerate() {
        node.stop().await;
        node.machine.set_releases_ahead(-1);
        stage.start_node(number);
        millis(3000).await;
    }
}

async fn finalize(stage: &Stage) {
    baton_simhost::Machine::current().set_releases_ahead(-1);
    let (address, secret) = (stage.cluster.storage_address(), baton_testbed::secret());
    let storage = baton_storage::Storage::connect(&address, &secret).await.unwrap();
    baton_membership::finalize(&storage).await.unwrap();
}

#[test]
fn replies_from_before_the_upgrade_are_wiped_and_open_sessions_encrypt_theirs() {
    tell_at_the_second_level(async |stage| {
        let mut clients = join_all((0..3).map(|_| stage.client())).await;
        clients[0].ask(&indiscreet("ofthedead", 1)).await;
        roll(stage).await;
        clients[0].ask(&indiscreet("shortword", 1)).await;
        clients[1].ask(&indiscreet("longword", 1000)).await;
        let mut direct = join_all((0..3).map(|node| stage.direct_to(node))).await;
        send_errands(stage, &mut direct, "forwarded").await;
        let old = ["ofthedead", "shortword", "longword", "forwarded"];
        for word in old {
            assert!(is_stored(stage, word).await, "{word}");
        }

        finalize(stage).await;
        millis(100).await;
        stage.lose_replies(&mut clients[2], &indiscreet("afterwards", 1)).await;
        assert!(clients[2].replies().await.contains("D(afterwards)"));
        assert!(!is_stored(stage, "afterwards").await);
        millis(20_000).await;
        for word in old {
            assert!(!is_stored(stage, word).await, "{word}");
        }
    });
}

#[test]
fn a_reply_that_is_lost_as_the_level_rises_is_still_given() {
    tell_at_the_second_level(async |stage| {
        let mut client = stage.client().await;
        roll(stage).await;
        let node = stage.node_of(&mut client).await;
        let link = node.link_to(stage.proxy.machine);
        link.hold();
        client.send(&indiscreet("sesame", 1)).await;
        millis(50).await;
        finalize(stage).await;
        assert!(is_stored(stage, "sesame").await);
        stage.lose(node, link, &mut client, &[]).await;
        assert!(client.replies().await.contains("D(sesame)"));
        assert_eq!(stage.invoices().await, "1");
    });
}
