//! After `VACUUM FULL`, the feed holds nothing that every slot has passed.

use std::time::Duration;

use baton_host::sleep;

use crate::feed::{drain, position, published};
use crate::harness::*;

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, card text)";
const ADVANCE: &str = "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())";

/// A message among so much noise that its chunk can't be compressed, and a search finds it there too.
fn noisy_message(hashes: u32) -> String {
    format!(
        "SELECT pg_logical_emit_message(true, 'p', string_agg(sha512(g::text::bytea), '') || 'erased')
        FROM generate_series(1, {hashes}) g"
    )
}

/// Each node has short notes and one in pieces, and the stream has chunks in leaves and in overflow.
async fn erase(nodes: [&Node; 2]) {
    for (node, hashes) in nodes.into_iter().zip([20, 200]) {
        let mut session = node.connect().await;
        session.run("INSERT INTO t VALUES (1, 'erased')").await;
        session.run("INSERT INTO t SELECT g, 'erased' FROM generate_series(2, 2000) g").await;
        session.run("DELETE FROM t").await;
        position(&mut session).await;
        session.run(&noisy_message(hashes)).await;
        position(&mut session).await;
    }
}

#[test]
fn erased_rows_stay_only_until_every_slot_has_passed_them() {
    baton_simhost::run(1, async {
        let (one, other, mut session) = published(&Cluster::new(), SCHEMA).await;
        erase([&one, &other]).await;
        session.run("VACUUM FULL t").await;
        assert!(one.storage_holds("erased").await);
        assert_eq!(drain(&other).await.matches("erased").count(), 4000);
        session.run("INSERT INTO t VALUES (1, 'later')").await;
        session.run("VACUUM FULL t").await;
        assert!(!one.storage_holds("erased").await);
        assert_eq!(drain(&other).await, "{ t(*id,card) +t:1|later }");
    });
}

#[test]
fn nor_do_they_outlast_the_last_slot_or_their_node() {
    for pause in [0, 5] {
        baton_simhost::run(1, async move {
            let (one, other, mut session) = published(&Cluster::new(), SCHEMA).await;
            erase([&one, &other]).await;
            session.run("SELECT pg_drop_replication_slot('s')").await;
            sleep(Duration::from_secs(pause)).await;
            other.end_life().await;
            sleep(Duration::from_secs(pause)).await;
            session.run("VACUUM FULL t").await;
            assert!(!one.storage_holds("erased").await);
        });
    }
}

#[test]
fn a_slot_may_pass_them_in_the_middle_of_a_round() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let (one, sealer, mut session) = published(&cluster, SCHEMA).await;
        session.run("INSERT INTO t VALUES (0, '')").await;
        session.run(ADVANCE).await;
        let link = sealer.machine.link_to(cluster.storage());
        link.cut();
        session.run(&noisy_message(200)).await;
        session.run("INSERT INTO t VALUES (2, 'later')").await;
        link.heal();
        session.run("VACUUM FULL t").await;
        assert!(one.storage_holds("erased").await);
        // That is within the last transaction.
        session.run("SELECT pg_replication_slot_advance('s', pg_current_wal_lsn() - 16)").await;
        session.run("VACUUM FULL t").await;
        assert!(!one.storage_holds("erased").await);
        assert_eq!(drain(&one).await, "{ t(*id,card) +t:2|later }");
    });
}

#[test]
fn a_consumer_reads_on_through_each_purge() {
    for seed in 0..4 {
        baton_simhost::run(seed, async {
            let schema = format!("{SCHEMA}; CREATE TABLE other (id int)");
            let cluster = Cluster::new();
            let (one, other, mut session) = published(&cluster, &schema).await;
            let (far, mut writer) = (cluster.start_node(3).await, other.connect().await);
            far.machine.link_to(other.machine).set_delay(baton_simhost::Delay::micros(0, 20_000));
            let purge = async {
                for _ in 0..20 {
                    session.run("VACUUM FULL other").await;
                }
            };
            let write = async {
                for id in 0..100 {
                    writer.run(&format!("INSERT INTO t VALUES ({id})")).await;
                    sleep(Duration::from_millis(20)).await;
                }
            };
            let mut stream = String::new();
            let read = async {
                for _ in 0..6 {
                    stream += &drain(&far).await;
                }
            };
            futures::join!(purge, write, read);
            stream += &drain(&one).await;
            let is_whole = (0..100).all(|id| stream.contains(&format!("+t:{id}|")));
            assert!(is_whole && !stream.contains("ERROR"), "{stream}");
        });
    }
}

#[test]
fn purges_that_run_at_once_all_end_with_their_tags() {
    for seed in 0..4 {
        baton_simhost::run(seed, async {
            let schema = format!("{SCHEMA}; CREATE TABLE a (id int); CREATE TABLE b (id int)");
            let (one, other, mut writer) = published(&Cluster::new(), &schema).await;
            one.machine.link_to(other.machine).set_delay(baton_simhost::Delay::micros(0, 5000));
            let purge = async |node: &Node, table| {
                let mut session = node.connect().await;
                for _ in 0..60 {
                    assert_eq!(session.ask(&format!("VACUUM FULL {table}")).await, "VACUUM");
                }
            };
            let write = async {
                for id in 0.. {
                    writer.run(&format!("INSERT INTO t VALUES ({id})")).await;
                    writer.ask(ADVANCE).await;
                }
            };
            let purges = futures::future::join(purge(&one, "a"), purge(&other, "b"));
            futures::future::select(Box::pin(purges), Box::pin(write)).await;
        });
    }
}

/// The planted bug writes them as releases before encryption did.
#[test]
fn notifications_in_the_clear_do_not_outlast_a_purge_of_everything() {
    with_bug(Some("notifications-in-the-clear"), async {
        let node = Cluster::new().start_node(1).await;
        let mut session = node.connect().await;
        session.run("NOTIFY mail, 'sesame'").await;
        session.run("SELECT pg_notify('mail', repeat('sesame', 1300))").await;
        assert!(node.storage_holds("sesame").await);
        session.run("VACUUM FULL").await;
        assert!(!node.storage_holds("sesame").await);
    });
}
