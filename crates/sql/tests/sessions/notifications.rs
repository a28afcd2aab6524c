//! `LISTEN` and `NOTIFY`, within a node and between nodes. The simulator has them under random faults.

use std::time::Duration;

use baton_host::{sleep, timeout};

use crate::errands::Stage;
use crate::frames::simulate;
use crate::harness::*;

/// A listener on `jobs`, and a session of another node.
async fn pair(cluster: &Cluster) -> ([Node; 2], Connection, Connection) {
    let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
    let (mut listener, sender) = (nodes[0].connect().await, nodes[1].connect().await);
    listener.run("LISTEN jobs").await;
    (nodes, listener, sender)
}

/// What an idle session is sent within half a second, without the senders.
async fn heard(listener: &mut Connection) -> Vec<String> {
    let mut heard = Vec::new();
    while let Ok(reply) = timeout(Duration::from_millis(500), listener.next_reply()).await {
        heard.push(reply.split_once(" from ").expect(&reply).0.to_owned());
    }
    heard
}

#[test]
fn a_listener_gets_what_commits_on_its_channels_once_and_in_order() {
    simulate(None, async {
        let (nodes, mut listener, mut sender) = pair(&Cluster::new()).await;
        sender
            .run("BEGIN; NOTIFY jobs, 'late'; NOTIFY other; SELECT pg_notify('jobs', NULL)")
            .await;
        sender
            .run("NOTIFY jobs, 'late'; SAVEPOINT s; NOTIFY jobs, 'undone'; NOTIFY jobs, 'again'")
            .await;
        sender.run("ROLLBACK TO s; NOTIFY jobs, 'again'").await;
        sender
            .run("DO $$ BEGIN NOTIFY jobs, 'caught'; RAISE 'no'; EXCEPTION WHEN OTHERS THEN END $$")
            .await;
        let mut quick = nodes[1].connect().await;
        quick.run("BEGIN; NOTIFY jobs, 'aborted'; ROLLBACK; NOTIFY jobs, 'early'").await;
        assert_eq!(listener.next_reply().await, format!("jobs(early) from {}", quick.key.pid));
        sender.run("COMMIT").await;
        assert_eq!(heard(&mut listener).await, ["jobs(late)", "jobs()", "jobs(again)"]);
    });
}

#[test]
fn channels_change_with_the_commit_and_nothing_arrives_within_a_transaction() {
    simulate(None, async {
        let (_, mut listener, mut sender) = pair(&Cluster::new()).await;
        listener.run("BEGIN; LISTEN lost; ROLLBACK; BEGIN; LISTEN \"New\"").await;
        listener.run("SAVEPOINT s; UNLISTEN *; ROLLBACK TO s").await;
        sender.run("NOTIFY jobs; NOTIFY \"New\", 'too soon'; NOTIFY lost").await;
        sleep(Duration::from_secs(2)).await;
        assert_eq!(listener.ask("SELECT pg_listening_channels()").await, "jobs, SELECT 1");
        assert_eq!(listener.ask("COMMIT").await, format!("COMMIT, jobs() from {}", sender.key.pid));
        assert_eq!(
            listener.ask("SELECT * FROM pg_listening_channels()").await,
            "New, jobs, SELECT 2"
        );
        let own = format!("LISTEN, NOTIFY, own() from {}", listener.key.pid);
        assert_eq!(listener.ask("LISTEN own; NOTIFY own").await, own);
        listener.run("UNLISTEN jobs").await;
        sender.run("BEGIN READ ONLY; NOTIFY jobs; NOTIFY \"New\"; COMMIT").await;
        assert_eq!(heard(&mut listener).await, ["New()"]);
        listener.run("DISCARD ALL").await;
        sender.run("NOTIFY own").await;
        assert!(heard(&mut listener).await.is_empty());
    });
}

#[test]
fn long_ones_arrive_whole_and_longer_ones_are_refused() {
    simulate(None, async {
        let (nodes, mut listener, mut sender) = pair(&Cluster::new()).await;
        for arguments in
            ["'', 'x'", "NULL, 'x'", "repeat('c', 64), ''", "'jobs', repeat('p', 8000)"]
        {
            assert_eq!(
                sender.ask(&format!("SELECT pg_notify({arguments})")).await,
                "ERROR:  22023"
            );
        }
        let leaves = nodes[0].leaves().await;
        sender
            .run("SELECT pg_notify('jobs', lpad(n::text, 7999, 'p')) FROM generate_series(1, 99) n")
            .await;
        assert_eq!(
            heard(&mut listener).await,
            Vec::from_iter((1..100).map(|n| format!("jobs({n:p>7999})")))
        );
        assert!(nodes[0].leaves().await > leaves + 90);
        nodes[1].end_life().await;
        sleep(Duration::from_secs(130)).await;
        assert!(nodes[0].leaves().await <= leaves + 2, "a dead life's rows stay");
    });
}

#[test]
fn a_forwarded_transaction_notifies_in_its_sessions_name() {
    simulate(None, async {
        let mut stage = Stage::new().await;
        let tell =
            "CREATE FUNCTION tell() RETURNS void LANGUAGE plpgsql AS 'BEGIN NOTIFY jobs; END'";
        stage.home.run(&format!("{tell}; LISTEN jobs")).await;
        for sql in ["SELECT pg_notify('jobs', '')", "SELECT tell()"] {
            let before = errands_committed();
            stage.beside_a_payment(&[sql]).await;
            assert_eq!(errands_committed(), before + 1);
            assert_eq!(
                stage.home.next_reply().await,
                format!("jobs() from {}", stage.origin.key.pid)
            );
        }
    });
}

fn notify_on_a_slow_disk(bug: Option<&str>) {
    simulate(bug, async {
        let cluster = Cluster::new();
        let (nodes, mut listener, _) = pair(&cluster).await;
        let sender = nodes[0].connect().await;
        cluster
            .storage()
            .disk()
            .set_delay(Some(baton_simhost::Delay::micros(1_600_000, 1_600_001)));
        sender.send([query("NOTIFY jobs")]);
        let early = timeout(Duration::from_millis(1500), listener.next_reply()).await;
        assert!(early.is_err(), "it was not durable");
        cluster.storage().disk().set_delay(None);
        assert_eq!(heard(&mut listener).await, ["jobs()"]);
    });
}

#[test]
fn nobody_hears_of_a_commit_before_it_is_durable() {
    notify_on_a_slow_disk(None);
}

#[test]
#[should_panic(expected = "it was not durable")]
fn an_early_notification_is_noticed() {
    notify_on_a_slow_disk(Some("notifications-before-durable"));
}

#[test]
fn sessions_that_neither_listen_nor_notify_cause_no_ticks() {
    simulate(None, async {
        let (nodes, mut listener, mut sender) = pair(&Cluster::new()).await;
        listener.run("UNLISTEN *").await;
        let ticks = nodes[0].ticks();
        sender.run("NOTIFY jobs").await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(nodes[0].ticks(), ticks);
    });
}

#[test]
fn an_exchange_does_not_end_as_if_an_evicted_listener_had_caught_up() {
    simulate(None, async {
        let cluster = Cluster::new();
        let (nodes, mut listener, mut sender) = pair(&cluster).await;
        nodes[0].machine.link_to(cluster.storage()).hold();
        sender.send([query("NOTIFY jobs")]);
        listener.send([query("")]);
        sleep(Duration::from_millis(50)).await;
        nodes[0].end_life().await;
        baton_simhost::heal_network();
        assert_eq!(listener.until_ready().await.last().unwrap(), "<closed>");
        assert_eq!(sender.answer().await, "NOTIFY");
    });
}

#[test]
fn a_long_certification_holds_up_no_other_notifying_commit_and_is_heard_after_it() {
    simulate(None, async {
        let cluster = Cluster::new();
        let (nodes, mut listener, mut payer) = pair(&cluster).await;
        let (slow, mut report) = (cluster.start_node(3).await, nodes[0].connect().await);
        payer.run("CREATE TABLE ledger AS SELECT 1 n; CREATE TABLE total (n int)").await;
        // The nodes have handed over their buckets by then.
        sleep(Duration::from_secs(5)).await;
        let mut locker = slow.connect().await;
        locker.run("INSERT INTO ledger SELECT generate_series(1, 40000)").await;
        report.run("BEGIN ISOLATION LEVEL SERIALIZABLE; NOTIFY jobs, 'report'").await;
        report.run("INSERT INTO total SELECT count(*) FROM ledger").await;
        // The report must fetch each leaf again, over a slow link.
        locker.run("SELECT count(*) FROM (SELECT FROM ledger FOR UPDATE) locked").await;
        slow.machine
            .link_to(nodes[0].machine)
            .set_delay(baton_simhost::Delay::micros(40_000, 40_000));
        report.send([query("COMMIT")]);
        sleep(Duration::from_millis(400)).await;
        payer.run("SET lock_timeout = 100; NOTIFY jobs, 'payment'").await;
        assert!(timeout(Duration::from_millis(1), report.next_reply()).await.is_err());
        assert_eq!(report.answer().await, "COMMIT");
        assert_eq!(heard(&mut listener).await, ["jobs(payment)", "jobs(report)"]);
    });
}

#[test]
fn no_backup_would_show_a_channel_or_a_payload() {
    let is_stored = async || {
        let cluster = Cluster::new();
        let (nodes, mut listener, mut sender) = pair(&cluster).await;
        listener.run("LISTEN sesame").await;
        sender.run("SELECT pg_notify('sesame', repeat('sesame', n)) FROM generate_series(1297, 1300) n").await;
        let heard = heard(&mut listener).await;
        assert!(heard.len() == 4 && heard[3].contains(&"sesame".repeat(1300)), "{heard:?}");
        nodes[0].storage_holds("sesame").await
    };
    assert!(!with_bug(None, is_stored()));
    assert!(with_bug(Some("notifications-in-the-clear"), is_stored()));
}
