//! Readers of a block that has a queue.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_model::BlockId;
use baton_simhost::{Config, Delay, run_with, times_reached};
use futures::future::join_all;

use crate::{Node, add, lazy_cluster, read};

const BLOCK: BlockId = BlockId(1000);

/// For a second, some nodes change a block and the rest read it. Returns the longest that a reader
/// waited, and how many reads missed a change that had been made before they began.
async fn crowd(writers: usize, readers: usize) -> (Duration, u32) {
    let (_cluster, nodes) = lazy_cluster((writers + readers) as u16).await;
    add(&nodes[0], BLOCK).await;
    let end = now() + Duration::from_secs(1);
    let (latest, longest, stale) = (Cell::new(0), Cell::new(Duration::ZERO), Cell::new(0));
    let write = async |node| {
        while now() < end {
            let value = add(node, BLOCK).await;
            latest.set(latest.get().max(value));
        }
    };
    let look = async |node: &Node| {
        while now() < end {
            let (began, least) = (now(), latest.get());
            let is_stale = read(node, BLOCK).await < least;
            stale.set(stale.get() + u32::from(is_stale));
            longest.set(longest.get().max(began.elapsed()));
            sleep(Duration::from_micros(baton_host::random_u64() % 3000)).await;
        }
    };
    let (writers, readers) = nodes.split_at(writers);
    let readers = readers.iter().chain(readers);
    futures::join!(join_all(writers.iter().chain(writers).map(write)), join_all(readers.map(look)));
    (longest.get(), stale.get())
}

#[test]
fn a_reader_does_not_wait_for_a_loan_to_each_of_the_others() {
    let config = Config { network_delay: Delay::exactly_micros(1000), ..Config::new(1) };
    let (longest, stale) = run_with(config, crowd(1, 12)).output;
    assert!(longest < Duration::from_millis(20) && stale == 0, "{longest:?}, {stale}");
}

#[test]
fn a_glimpse_is_as_new_as_its_readers() {
    let stale_with = |bug: Option<&str>| {
        let config = Config { planted: bug.map(String::from), ..Config::new(1) };
        let story = async { (crowd(3, 3).await.1, times_reached("a glimpse arrives")) };
        let (stale, glimpses) = run_with(config, story).output;
        assert!(glimpses > 100);
        stale
    };
    assert_eq!(stale_with(None), 0);
    assert!(stale_with(Some("rule-20-glimpse-for-late-readers")) > 0);
    assert!(stale_with(Some("rule-20-glimpse-of-a-past-image")) > 0);
}
