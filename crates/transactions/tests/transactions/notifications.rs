//! Serializable writers that notify: their place in the order, and the trimming of their notifications.

use std::ops::Range;

use baton_transactions::{
    Channel, Config, Connection, Error, Isolation, Listener, Notification, Sight, Transaction,
};
use baton_tree::Tree;
use futures::FutureExt;
use futures::future::{join, join_all};

use crate::harness::{Cluster, catches, key, millis, row};

async fn notify(transaction: &Transaction, payload: &str) {
    let channel = Channel { realm: transaction.connection().realm(), name: "jobs".into() };
    let notification = Notification { channel, payload: payload.into(), sender: 0 };
    transaction.notify(&[&notification]).await.unwrap();
}

async fn listen(connection: &Connection) -> Listener {
    let listener = Listener::new(connection);
    listener.prepare(["jobs".to_owned()].into()).await.unwrap();
    listener.finish(true);
    listener
}

fn payloads(listener: &Listener) -> Vec<String> {
    std::iter::from_fn(|| Some(listener.take()?.payload.clone())).collect()
}

/// A serializable transaction that has read one key, added another, and notified.
async fn report(beside: &Connection, tree: Tree, read: u32, added: u32) -> Transaction {
    let report = beside.database().connect().begin(Isolation::Serializable);
    report.statement().get(tree, &key(read), Sight::Snapshot).await.unwrap();
    let _new = report.statement().insert(tree, &key(added), &row(1)).await.unwrap();
    notify(&report, "report").await;
    report
}

/// Lets a commit go on through so many of its waits, and no further.
async fn advance(commit: &mut (impl Future + Unpin), waits: usize) {
    for _ in 0..waits {
        assert!(commit.now_or_never().is_none());
        baton_host::sleep(millis(20)).await;
    }
}

#[test]
fn a_certified_writer_is_never_heard_after_a_commit_that_it_has_not_seen() {
    catches(&[], async |cluster| {
        let (client, tree) = (cluster.client(0).await, cluster.tree);
        let story = client.call(async move |connection| {
            let (listener, mut unseen) = (listen(&connection).await, 1000);
            let levels =
                [Isolation::ReadCommitted, Isolation::RepeatableRead, Isolation::Serializable];
            for (level, waits) in levels.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
                unseen += 2;
                let report = report(&connection, tree, unseen, unseen + 1).await;
                let mut commit = Box::pin(report.commit());
                advance(&mut commit, waits).await;
                let payment = connection.database().connect().begin(level);
                payment.statement().get(tree, &key(1), Sight::Snapshot).await.unwrap();
                let _new = payment.statement().insert(tree, &key(unseen), &row(1)).await.unwrap();
                notify(&payment, "payment").await;
                let resume = baton_host::sleep(millis(100)).then(|()| commit);
                let (paid, reported) = join(payment.commit(), resume).await;
                paid.unwrap();
                listener.catch_up().await;
                if reported.is_ok() {
                    assert_eq!(payloads(&listener), ["report", "payment"]);
                } else {
                    assert_eq!(reported, Err(Error::ReadsChanged.into()));
                    assert_eq!(payloads(&listener), ["payment"]);
                }
            }
        });
        story.await;
    });
}

#[test]
fn a_read_that_is_outdated_during_the_wait_to_notify_fails_the_commit() {
    let bugs = ["certification-trusts-a-changed-leaf", "certification-trusts-an-open-writer"];
    catches(&bugs, async |cluster| {
        let (client, tree) = (cluster.client(0).await, cluster.tree);
        let story = client.call(async move |connection| {
            // This brings the lock's leaf to the node.
            report(&connection, tree, 1, 999).await.commit().await.unwrap();
            let insert = async |keys: Range<u32>| {
                let writer = connection.database().connect().begin(Isolation::ReadCommitted);
                for at in keys {
                    let _new = writer.statement().insert(tree, &key(at), &row(1)).await.unwrap();
                }
                writer
            };
            for (unseen, is_written_early) in [(1000, false), (2000, true)] {
                // These keep the other writers out of the leaf that is read.
                insert(unseen + 1..unseen + 200).await.commit().await.unwrap();
                let ahead = report(&connection, tree, 1, unseen + 300).await;
                let behind = report(&connection, tree, unseen, unseen + 301).await;
                let mut payments = Vec::new();
                for at in (unseen + 302..unseen + 304).chain(is_written_early.then_some(unseen)) {
                    payments.push(insert(at..at + 1).await);
                }
                let (mut ahead, mut behind) = (Box::pin(ahead.commit()), Box::pin(behind.commit()));
                advance(&mut ahead, 2).await;
                advance(&mut behind, 5).await;
                if !is_written_early {
                    payments.push(insert(unseen..unseen + 1).await);
                }
                // Three that commit together stamp their own leaves, and these don't get that far.
                let mut commits = join_all(payments.iter().map(Transaction::commit));
                advance(&mut commits, 1).await;
                assert_eq!(join(ahead, behind).await, (Ok(()), Err(Error::ReadsChanged.into())));
                assert!(commits.await.iter().all(Result::is_ok));
            }
        });
        story.await;
    });
}

#[test]
fn a_certified_notification_is_kept_for_as_long_as_those_before_it() {
    baton_simhost::run(1, async move {
        let config = Config { notification_time: millis(500), ..Config::tiny() };
        let cluster = Cluster::start_with(1, baton_cache::Config::default(), config).await;
        // The trims that the first view asks for are over by then.
        baton_host::sleep(millis(2000)).await;
        let (client, tree) = (cluster.client(0).await, cluster.tree);
        let story = client.call(async move |connection| {
            let begin = |isolation| connection.database().connect().begin(isolation);
            let listener = listen(&connection).await;
            let report = report(&connection, tree, 1, 1000).await;
            // It begins to check its reads, and is then overtaken. The first trim is due between the two.
            let mut commit = Box::pin(report.commit());
            assert!((&mut commit).now_or_never().is_none());
            for payload in ["first", "second"] {
                baton_host::sleep(millis(20)).await;
                let payment = begin(Isolation::ReadCommitted);
                notify(&payment, payload).await;
                payment.commit().await.unwrap();
            }
            commit.await.unwrap();
            listener.catch_up().await;
            assert_eq!(listener.take().unwrap().payload, "first");
            let subscription = listener.subscription().unwrap();
            drop(listener);

            baton_host::sleep(millis(700)).await;
            let listener = Listener::new(&connection);
            listener.resume(subscription).await.unwrap();
            assert!(listener.check().is_ok());
            payloads(&listener)
        });
        assert_eq!(story.await, ["second", "report"]);
    });
}
