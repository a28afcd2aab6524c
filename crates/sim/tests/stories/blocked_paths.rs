//! One node's path to storage loses large packets, while it has no append to make.

use baton_membership::{EndReason, Sickness, Timing};
use baton_sim::{Ailment, Scenario, Stack};
use futures::future::join;

use crate::stage::*;

fn tell_shipped(story: impl AsyncFn(&Stage) + Clone + 'static) {
    for (seed, storage_servers) in [(0, 1), (1, 3), (2, 1)] {
        let (silence, usual) = (Timing::default().silence, Scenario::story(Stack::Blocks, 3, seed));
        tell_once(Scenario { silence, storage_servers, ..usual }, story.clone());
    }
}

#[test]
fn a_node_whose_block_writes_never_arrive_leaves() {
    tell_shipped(async |stage| {
        put(stage, 2, 7).await;
        millis(4000).await;
        let life = stage.current(2).expect("it serves").0;
        for mirror in stage.mirrors() {
            stage.machine(2).link_to(mirror).hold_large_writes(SMALLEST_BLOCK);
        }
        let limit = Ailment::BlockedLog.time_to_evict(stage.scenario.silence).as_millis() as u64;
        let (is_stored, ()) = join(checkpoint(stage, 2), within(limit, evicted(stage, 2))).await;
        assert!(!is_stored);
        assert_eq!(*life.ended().await, EndReason::Sick(Sickness::BlockedLog));
    });
}

#[test]
fn a_node_that_cannot_read_a_dead_log_holds_up_no_recovery() {
    for (reader, healthy) in [(0, 1), (1, 0)] {
        tell_shipped(async move |stage| {
            millis(4000).await;
            for mirror in stage.mirrors() {
                mirror.link_to(stage.machine(reader)).hold_large_writes(SMALLEST_BLOCK);
            }
            for _ in 0..20 {
                put(stage, 2, 7).await;
            }
            stage.machine(2).kill();
            within(3000, stage.write_through(healthy, 7..8)).await;
        });
    }
}
