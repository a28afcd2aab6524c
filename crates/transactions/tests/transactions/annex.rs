//! The room that a long snapshot's history takes is kept while it is needed, and then given back.

use baton_host::sleep;
use baton_transactions::Isolation::RepeatableRead;

use crate::harness::*;

/// Gives row 1 these numbers in turn, in versions that share little.
async fn churn(client: &Client, numbers: std::ops::Range<i64>) {
    for number in numbers {
        let value = [&number.to_le_bytes()[..], &[number as u8; 60]].concat();
        let put =
            client.run(async move |statement, tree| statement.put(tree, &key(1), &value).await);
        put.await.unwrap();
        client.commit().await.unwrap();
    }
}

/// How many leaves and free blocks there are, once the sweepers have had time.
async fn blocks(client: &Client) -> (u64, u64) {
    sleep(millis(2000)).await;
    let report = client.call(async |it| it.database().forest().check().await).await.unwrap();
    assert_eq!(report.problems, []);
    (report.leaves, report.free_blocks)
}

#[test]
fn history_outlasts_its_writer_and_is_freed_after_its_snapshot() {
    catches_with(
        baton_transactions::Config::tiny,
        &["annex-is-dropped-at-its-closing"],
        async |cluster| {
            for (writer, dies) in [(1, false), (2, true)] {
                let ([report], writer) =
                    (cluster.clients(RepeatableRead).await, cluster.client(writer).await);
                let (seen, (leaves, _)) = (report.get(1).await, blocks(&report).await);
                churn(&writer, 1000..2000).await;
                if dies {
                    writer.machine.kill();
                }
                assert!(blocks(&report).await.0 > leaves + 150);
                assert_eq!(report.get(1).await, seen);
                report.commit().await.unwrap();
                let (left, free) = blocks(&report).await;
                assert!(left <= leaves + 1 && free > 150, "{left} leaves and {free} free blocks");
            }
        },
    );
}

#[test]
fn a_snapshot_that_follows_a_long_one_keeps_its_history() {
    catches_with(
        baton_transactions::Config::tiny,
        &["annex-is-filled-after-its-closing"],
        async |cluster| {
            let writer = cluster.client(0).await;
            for count in 100..106 {
                let [first, between, last] = cluster.clients(RepeatableRead).await;
                first.get(1).await.unwrap();
                churn(&writer, 0..count).await;
                // The tree is closed once the first has ended, and dropped after the second.
                between.get(1).await.unwrap();
                first.commit().await.unwrap();
                sleep(millis(500)).await;
                last.get(1).await.unwrap();
                churn(&writer, 0..10).await;
                between.commit().await.unwrap();
                sleep(millis(500)).await;
                assert_eq!(last.get(1).await, Ok(Some(count - 1)));
                last.commit().await.unwrap();
            }
        },
    );
}
