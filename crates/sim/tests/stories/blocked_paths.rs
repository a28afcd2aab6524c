//! Paths that carry some of a node's traffic and not the rest, or that come back unevenly.

use baton_membership::{EndReason, Sickness, Timing};
use baton_sim::{Ailment, Scenario, Stack};
use baton_simhost::Link;
use futures::future::{join, join_all};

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

fn shipped(nodes: usize, seed: u64) -> Scenario {
    Scenario { silence: Timing::default().silence, ..Scenario::story(Stack::Blocks, nodes, seed) }
}

#[test]
fn nodes_that_are_slower_to_reconnect_after_an_outage_of_storage_keep_their_lives() {
    let story = async |stage: &Stage| {
        let before = stage.view().await;
        let links = |node| {
            [stage.machine(node).link_to(stage.storage), stage.storage.link_to(stage.machine(node))]
        };
        (0..4).flat_map(links).for_each(Link::cut);
        let writes =
            join_all((0..4).map(|node| stage.write_through(node, node as u64..node as u64 + 1)));
        let network = async {
            millis(2100).await;
            (0..2).flat_map(links).for_each(Link::heal);
            millis(1000).await;
            (2..4).flat_map(links).for_each(Link::heal);
        };
        join(writes, network).await;
        millis(3000).await;
        assert_eq!(stage.view().await.members, before.members);
    };
    (0..3).for_each(|seed| tell_once(shipped(4, seed), story));
    expose_in("first-to-reconnect-outlasts-the-rest", |seed| shipped(4, seed), story);
}

#[test]
fn a_node_that_loses_its_connections_one_by_one_does_not_outlast_the_others() {
    for nodes in [3, 5] {
        let story = async move |stage: &Stage| {
            // It is the oldest member, so every tie goes its way.
            let order = Vec::from_iter(
                stage.view().await.members.iter().map(|it| usize::from(it.node.0) - 1),
            );
            for &other in order[1..].iter().rev() {
                let link = stage.machine(order[0]).link_to(stage.machine(other));
                [link, link.reverse()].into_iter().for_each(|link| link.hold_large_writes(1));
                millis(5000).await;
            }
            millis(10_000).await;
            let serving = order.iter().filter(|&&node| stage.current(node).is_some());
            assert_eq!(Vec::from_iter(serving.copied()), order[1..]);
        };
        (0..3).for_each(|seed| tell_once(shipped(nodes, seed), story));
        expose_in("heartbeats-alone-make-a-half", |seed| shipped(nodes, seed), story);
    }
}

#[test]
fn joiners_whose_heartbeats_are_blocked_do_not_stop_a_cluster_of_one() {
    tell_once(shipped(3, 0), async |stage| {
        for node in [1, 2] {
            stage.ask_to_leave(node);
            evicted(stage, node).await;
        }
        millis(1000).await;
        for node in [1, 2] {
            let link = stage.machine(0).link_to(stage.machine(node));
            [link, link.reverse()].into_iter().for_each(|link| link.lose_datagrams(1));
            stage.start_node(node);
        }
        millis(5000).await;
        assert!(stage.current(0).is_some(), "the only member has stopped");
    });
}

#[test]
fn joiners_that_nobody_hears_count_only_once_they_are_cut_off_altogether() {
    let story = async |stage: &Stage| {
        for node in [1, 2] {
            stage.ask_to_leave(node);
            evicted(stage, node).await;
        }
        millis(1000).await;
        let link = |(from, to)| stage.machine(from).link_to(stage.machine(to));
        let links =
            || [(0, 1), (0, 2), (1, 2)].map(link).into_iter().flat_map(|it| [it, it.reverse()]);
        links().for_each(|link| link.lose_datagrams(1));
        let life = stage.current(0).expect("it serves").0;
        [1, 2].into_iter().for_each(|node| stage.start_node(node));
        millis(5000).await;
        assert!(!life.is_ended());
        stage.machine(0).kill();
        stage.start_node(0);
        within(5000, stage.write_through(0, 7..8)).await;
        links().for_each(Link::cut);
        millis(1500).await;
        assert!(stage.current(0).is_none(), "a minority serves");
    };
    (0..3).for_each(|seed| tell_once(shipped(3, seed), story));
}

#[test]
fn a_path_to_storage_that_is_bad_for_all_nodes_puts_none_of_them_out() {
    tell_once(shipped(4, 0), async |stage| {
        millis(4000).await;
        let before = stage.view().await;
        for node in 0..4 {
            put(stage, node, node as u64).await;
        }
        for machine in stage.machines() {
            machine.link_to(stage.storage).hold_large_writes(SMALLEST_BLOCK);
        }
        let stores = join_all((0..4).map(async |node| {
            millis(3000 * node as u64).await;
            checkpoint(stage, node).await
        }));
        let _ = baton_host::timeout(std::time::Duration::from_secs(20), stores).await;
        assert_eq!(stage.view().await.members, before.members, "a node was put out");
    });
}
