//! Sessions that the nodes' advice moves, under all the checkers.

use std::cell::Cell;
use std::time::Duration;

use baton_sim::sql::{self, Query};
use baton_sim::{Scenario, Stack, beside_clients};
use baton_simhost::{Delay, times_reached};
use futures::future::join_all;

use crate::stage::*;

/// Fewer would mostly gather their sessions on one, and then no other counts as slow.
const NODES: usize = 7;

#[test]
fn the_promises_hold_while_sessions_leave_a_slow_node() {
    slow_each_down(NODES, 0..6);
}

#[test]
fn sessions_leave_a_slow_host_too() {
    slow_each_down(3, 0..3);
}

/// Each seed is also the node that is slowed, unless another is the host of all readers by then.
fn slow_each_down(nodes: usize, seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let scenario =
            Scenario { proxies: 1, clients: 12, ..Scenario::story(Stack::Sql, nodes, seed) };
        tell_once(scenario, async move |stage| {
            let (readers, is_over) = (vec![Cell::new(0); nodes], Cell::new(false));
            let read = async || {
                let mut session = sql::connect(stage, Some(nodes)).await;
                session.patience = Duration::from_secs(5);
                let query = Query::new("SELECT baton_node_id(), count(*) FROM kept");
                let mut last = None;
                while !is_over.get() {
                    let rows = session.query(&query, &[]).await.unwrap();
                    let here = &readers[rows[0][0].parse::<usize>().unwrap() - 1];
                    here.update(|it| it + 1);
                    last.replace(here).inspect(|left| left.update(|it| it - 1));
                    millis(40).await;
                }
            };
            let slow_down = async {
                millis(1000).await;
                let slow = readers.iter().position(|it| it.get() == 3 * nodes);
                let slow = slow.unwrap_or(seed as usize);
                let on_the_slow_node = &readers[slow];
                assert!(on_the_slow_node.get() > 0);
                let link = stage.machine(slow).link_to(stage.storage);
                link.set_delay(Delay::micros(15_000, 25_000));
                let is_relieved = || times_reached("placement: a slow node loses weight") > 0;
                while !is_relieved() || on_the_slow_node.get() > 0 {
                    millis(100).await;
                }
                millis(1000).await;
                is_over.set(true);
            };
            let create = Query::new("CREATE TABLE kept ()");
            sql::connect(stage, Some(0)).await.query(&create, &[]).await.unwrap();
            let story = async {
                futures::join!(join_all((0..3 * nodes).map(|_| read())), within(15_000, slow_down));
            };
            beside_clients(stage, Duration::from_millis(20), story).await;
            let commits =
                stage.history().attempts.iter().filter_map(|it| it.acknowledged()).count();
            assert!(commits > 50, "only {commits} commits were checked");
        });
    }
}
