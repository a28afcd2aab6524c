//! Faults at random, on top of each other. Rule 6 is checked throughout, and the cluster must come
//! together again afterwards.

use baton_host::sleep;
use baton_simhost::{Config, Machine, random};

use crate::harness::{Cluster, for_seeds, start_storage};

async fn churn() {
    let cluster = Cluster::new(2 + random::below(6)).await;
    strike(&cluster, 30).await;
    cluster.repair().await;
}

pub async fn strike(cluster: &Cluster, faults: usize) {
    for _ in 0..faults {
        let node = random::below(cluster.nodes.len());
        let machine = cluster.nodes[node];
        let other = random::pick(&[&cluster.nodes[..], &[cluster.storage]].concat());
        let link = machine.link_to(other);
        match random::below(14) {
            0 => other.kill(),
            1 => other.cut_power(),
            2 => other.pause(),
            3 if machine != other => link.cut(),
            4 if machine != other => link.cut_both_ways(),
            5 if machine != other => link.hold(),
            6 | 7 => link.reset_connections(),
            8 => link.lose_datagrams(2),
            9 => baton_simhost::heal_network(),
            10 => Machine::all().for_each(Machine::resume),
            _ if !cluster.storage.is_running() => start_storage(cluster.storage),
            _ if !machine.is_running() => cluster.start(node),
            _ => {}
        }
        sleep(random::millis(0..random::pick(&[2, 50, 600]))).await;
    }
}

#[test]
fn the_cluster_comes_together_after_any_faults() {
    for_seeds(churn);
}

#[test]
fn breaking_rule_6_is_noticed() {
    for bug in ["rule-6-no-resend", "rule-6-no-catch-up"] {
        let is_caught = |seed| {
            let config = Config { planted: Some(bug.into()), ..Config::new(seed) };
            std::panic::catch_unwind(|| drop(baton_simhost::run_with(config, churn()))).is_err()
        };
        assert!((0..100).any(is_caught), "{bug}");
    }
}
