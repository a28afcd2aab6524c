//! A node that is slow to answer the others gets no sessions and no role, and a sound one keeps its own.

use std::time::Duration;

use baton_host::{now, sleep_until};
use baton_simhost::{Delay, Machine, times_reached};
use futures::future::join_all;

use crate::gathering::{CLIENTS, add, keep_busy, neighbours};
use crate::raw::Raw;
use crate::stage::{Stage, millis, tell, tell_against, tell_once};

const SPARED: &str = "placement: a laggard is spared";

fn move_away(stage: &Stage, node: usize, millis: u64) {
    let (far, delay) = (stage.nodes[node].machine, Delay::exactly_micros(1000 * millis));
    Machine::all().filter(|&it| it != far).for_each(|it| far.link_to(it).set_delay(delay));
}

async fn sessions(stage: &Stage, node: usize) -> usize {
    let name = format!("baton_proxy_node_sessions{{node=\"{}\"}} ", node + 1);
    let page = stage.get("/metrics").await;
    page.lines().find_map(|line| line.strip_prefix(&name)).map_or(0, |it| it.parse().unwrap())
}

async fn restart(stage: &Stage, node: usize) {
    stage.nodes[node].machine.kill();
    stage.start_node(node);
}

#[test]
fn it_is_no_successor_even_if_it_was_once_the_only_choice() {
    tell(async |stage| {
        let mut clients = neighbours(stage).await;
        move_away(stage, 1, 20);
        let story = async {
            millis(12_000).await;
            let host = if sessions(stage, 0).await > 0 { 0 } else { 2 };
            assert_eq!((times_reached(SPARED), sessions(stage, host).await), (1, CLIENTS));
            stage.nodes[2 - host].stop().await;
            stage.start_node(2 - host);
            millis(5000).await;
            restart(stage, host).await;
            for _ in 0..25 {
                millis(1000).await;
                assert_eq!(sessions(stage, 1).await, 0, "the laggard has sessions");
            }
        };
        let added = keep_busy(&mut clients, (add, 10), story).await;
        assert_eq!(clients[0].value("SELECT sum(n) FROM counter").await, added.to_string());
    });
}

#[test]
fn sessions_that_queue_for_a_row_do_not_meet_there() {
    tell(async |stage| {
        stage.spread_sessions().await;
        let mut clients = neighbours(stage).await;
        let hold = async |client: &mut Raw, seconds: u64| {
            let end = now() + Duration::from_secs(seconds);
            while now() < end {
                for sql in ["BEGIN", &add(1), "COMMIT"] {
                    assert!(client.say(sql).await.starts_with("C Z("));
                }
                millis(20).await;
            }
        };
        for other in [1, 2].map(|it| stage.nodes[it].machine) {
            stage.nodes[0].machine.link_to(other).set_delay(Delay::exactly_micros(20_000));
        }
        let mut readers = join_all((0..6).map(|at| stage.direct_to(at % 3))).await;
        keep_busy(&mut readers, (add, 10), millis(4000)).await;
        assert_eq!(times_reached(SPARED), 1);
        join_all(clients.iter_mut().map(|it| hold(it, 10))).await;
        assert_eq!(sessions(stage, 0).await, 0);
    });
}

#[test]
fn a_restart_just_after_the_load_has_ended_takes_few_views() {
    tell(async |stage| {
        stage.spread_sessions().await;
        let mut clients = neighbours(stage).await;
        move_away(stage, 2, 80);
        keep_busy(&mut clients, (add, 10), millis(10_000)).await;
        assert_eq!(times_reached(SPARED), 1);
        let (address, secret) = (stage.cluster.storage_address(), baton_testbed::secret());
        let storage = baton_storage::Storage::connect(&address, &secret).await.unwrap();
        let before = storage.view().await.number.0;
        restart(stage, 0).await;
        millis(6000).await;
        let views = storage.view().await.number.0 - before;
        assert!(views <= 5, "{views} views");
    });
}

#[test]
fn single_stalls_have_no_node_spared() {
    tell_once(0, None, async |stage| {
        stage.spread_sessions().await;
        let mut clients = neighbours(stage).await;
        let stalls = async {
            // Each comes at another point between two probes.
            for _ in 0..45 {
                millis(3847).await;
                stage.nodes[2].machine.pause();
                millis(170).await;
                stage.nodes[2].machine.resume();
            }
            millis(3000).await;
        };
        keep_busy(&mut clients, (add, 40), stalls).await;
        assert_eq!((times_reached(SPARED), sessions(stage, 2).await), (0, CLIENTS / 3));
    });
}

#[test]
fn a_restarted_node_gets_its_sessions_by_degrees_even_if_it_was_the_planner() {
    tell_once(0, None, async |stage| {
        stage.spread_sessions().await;
        let mut clients = neighbours(stage).await;
        clients.extend(join_all((CLIENTS..60).map(|_| stage.client())).await);
        let restarts = async {
            // The first three have the planner, and each comes at another point of the proxy's round.
            for node in [0, 1, 2, 2, 1, 2] {
                millis(6040).await;
                assert!(sessions(stage, node).await >= 15, "node {node} lacks its share");
                restart(stage, node).await;
                millis(100).await;
                for _ in 0..45 {
                    millis(20).await;
                    let early = sessions(stage, node).await;
                    assert!(early <= 6, "node {node} has {early} sessions at once");
                }
            }
        };
        keep_busy(&mut clients, (|_| "TABLE counter".into(), 10), restarts).await;
    });
}

/// Each client has a read due every 35 ms. Storage is 25 ms from two nodes, and 42 ms from the third.
#[test]
fn clients_that_keep_a_schedule_take_turns_on_a_slow_node() {
    tell_against(&["pressed-session-stays-on-a-slow-node"], async |stage| {
        stage.spread_sessions().await;
        let mut clients = neighbours(stage).await;
        clients.extend(join_all((CLIENTS..60).map(|_| stage.client())).await);
        for (node, micros) in stage.nodes.iter().zip([25_000, 25_000, 42_000]) {
            node.machine.link_to(stage.cluster.storage).set_delay(Delay::exactly_micros(micros));
        }
        let (start, period) = (now(), Duration::from_millis(35));
        let read = async |(client, place): (&mut Raw, u32)| {
            let mut longest = Duration::ZERO;
            for due in (0..240).map(|turn| start + period * turn + period * place / 60) {
                sleep_until(due).await;
                client.say("TABLE counter").await;
                longest = longest.max(due.elapsed());
            }
            longest
        };
        let longest = join_all(clients.iter_mut().zip(0..).map(read)).await.into_iter().max();
        println!("{longest:?}, {} moves", stage.metric("moves_total").await);
        assert!(longest < Some(Duration::from_secs(2)), "a client was {longest:?} behind");
    });
}
