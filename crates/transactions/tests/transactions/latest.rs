//! Scans of the latest versions, which have no snapshot to protect them from writers.

use std::ops::Bound::Unbounded;
use std::pin::pin;

use baton_host::{sleep, timeout};
use baton_simhost::Delay;
use baton_transactions::Isolation::ReadCommitted;
use baton_transactions::*;
use futures::future::select;

use crate::harness::*;

#[test]
fn a_big_value_that_is_freed_during_a_scan_is_read_anew() {
    catches(&["latest-scan-loses-a-value"], async |cluster| {
        let [writer, reader] = cluster.clients(ReadCommitted).await;
        let put = async |byte| {
            let change = Change::Put(vec![byte; 4 * BLOCK_SIZE]);
            assert_eq!(writer.change(2, by_key(RowLock::NoKeyUpdate), change).await, WRITTEN);
            writer.commit().await.unwrap();
        };
        put(1).await;
        let reading = reader.run(async |statement, tree| {
            let mut scan =
                statement.scan(tree, Unbounded, Unbounded, Direction::Forward, Sight::Latest);
            scan.next().await?;
            sleep(millis(10_000)).await;
            drain(scan).await
        });
        let reading = reading.blocks().await;
        put(2).await;
        assert_eq!(reading.await, Ok(vec![(key(2).into(), vec![2; 4 * BLOCK_SIZE])]));
    });
}

/// Each copy of the leaf has a writer that commits before the question about it arrives.
#[test]
fn a_scan_gets_past_a_leaf_in_which_another_node_keeps_committing() {
    catches(&["latest-scan-reads-again-for-ever"], async |cluster| {
        let [writer, reader] = cluster.clients(ReadCommitted).await;
        let other = cluster.client(0).await;
        reader.machine.link_to(writer.machine).set_delay(Delay::micros(20_000, 20_001));
        assert_eq!(other.add(2, 1).await, WRITTEN);
        let writing = async {
            loop {
                for (opens, at, ends) in [(&writer, 1, &other), (&other, 2, &writer)] {
                    assert_eq!(opens.add(at, 1).await, WRITTEN);
                    ends.commit().await.unwrap();
                }
            }
        };
        let reading = async {
            let scan = reader.run(async |it, tree| entries(it, tree, Sight::Latest).await);
            assert_eq!(timeout(millis(1000), scan).await.expect("it never ends").unwrap().len(), 2);
        };
        select(pin!(writing), pin!(reading)).await;
    });
}
