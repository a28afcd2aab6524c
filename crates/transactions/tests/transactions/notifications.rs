//! Listeners that resume while old notifications are being trimmed.

use baton_transactions::{Channel, Config, Isolation, Listener, Notification, Sight, Transaction};
use futures::FutureExt;

use crate::harness::{Cluster, key, millis, row};

async fn notify(transaction: &Transaction, payload: &str) {
    let channel = Channel { realm: transaction.connection().realm(), name: "jobs".into() };
    let notification = Notification { channel, payload: payload.into(), sender: 0 };
    transaction.notify(&[&notification]).await.unwrap();
}

fn resume_after_a_trim(bug: Option<&str>, expected: &'static [&str]) {
    let planted = bug.map(String::from);
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async move {
        let config = Config { notification_time: millis(500), ..Config::tiny() };
        let cluster = Cluster::start_with(1, baton_cache::Config::default(), config).await;
        // The trims that the first view asks for are over by then.
        baton_host::sleep(millis(2000)).await;
        let (client, tree) = (cluster.client(0).await, cluster.tree);
        let story = client.call(async move |connection| {
            let begin = |isolation| connection.database().connect().begin(isolation);
            let listener = Listener::new(&connection);
            listener.prepare(["jobs".to_owned()].into()).await.unwrap();
            listener.finish(true);
            let report = begin(Isolation::Serializable);
            report.statement().get(tree, &key(1), Sight::Snapshot).await.unwrap();
            let _new = report.statement().insert(tree, &key(1000), &row(1)).await.unwrap();
            notify(&report, "report").await;
            // It asks for its timestamp, and is then overtaken. The first trim is due between the two.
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
            Vec::from_iter(std::iter::from_fn(|| Some(listener.take()?.payload.clone())))
        });
        assert_eq!(story.await, expected);
    });
}

#[test]
fn a_certified_notification_is_kept_for_as_long_as_those_before_it() {
    resume_after_a_trim(None, &["second", "report"]);
    resume_after_a_trim(Some("notifications-trimmed-before-their-turn"), &["second"]);
}
