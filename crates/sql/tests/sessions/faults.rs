//! Random faults, for the tests that check a record of what their clients were told.

use std::ops::Range;
use std::time::Duration;

use baton_host::{Instant, now, sleep, timeout};
use baton_simhost::random::{below, millis, one_in, pick};
use baton_simhost::{Machine, heal_network};

use crate::harness::*;

/// The usual seeds, or those that `SEEDS=from..to` names. It prints each, for a failure.
pub fn seeds(usual: Range<u64>) -> impl Iterator<Item = u64> {
    let named = std::env::var("SEEDS").ok().map(|range| {
        let (from, to) = range.split_once("..").expect("SEEDS=from..to");
        from.parse().unwrap()..to.parse().unwrap()
    });
    named.unwrap_or(usual).inspect(|seed| println!("seed {seed}"))
}

/// Ends, freezes or cuts off one node after another, some for long enough to be evicted.
pub async fn keep_failing(cluster: &Cluster, nodes: &[Node], end: Instant) {
    while now() < end {
        sleep(millis(700..1500)).await;
        let victim = pick(nodes);
        let machine = victim.machine;
        let others = nodes.iter().map(|it| it.machine).filter(|&it| it != machine);
        let others: Vec<Machine> = others.chain([cluster.storage()]).collect();
        match below(4) {
            0 => victim.end_life().await,
            1 => machine.pause(),
            2 => machine.link_to(pick(&others)).hold(),
            _ => others.iter().for_each(|&it| machine.link_to(it).cut_both_ways()),
        }
        sleep(pick(&[millis(5..100), millis(1000..3000)])).await;
        if one_in(3) && !machine.is_paused() {
            victim.end_life().await;
        }
        machine.resume();
        heal_network();
    }
}

/// Why a statement gave no rows.
#[derive(Debug, PartialEq, Eq)]
pub enum Failure {
    /// With its SQLSTATE.
    Error(String),
    Closed,
}

impl Connection {
    /// Runs statements that must not hang, and may fail only as contention or a fault would have them.
    pub async fn attempt(&mut self, sql: &str) -> Result<String, Failure> {
        let answer = timeout(Duration::from_secs(30), self.ask(sql)).await;
        let answer = answer.unwrap_or_else(|_| panic!("{sql} hangs"));
        if answer.contains("<closed>") {
            return Err(Failure::Closed);
        }
        let Some((_, state)) = answer.split_once("ERROR:  ") else { return Ok(answer) };
        let expected = ["23503", "23505", "40001", "40P01", "55P03", "57014"];
        assert!(expected.contains(&state), "{sql}: {answer}");
        Err(Failure::Error(state.into()))
    }
}
