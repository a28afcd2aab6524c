//! An operator's routine work, with clients at work throughout.

use rustix::process::Signal;

use crate::bank::{self, Bank};
use crate::harness::{Cluster, baton, output};

fn buckets(cluster: &Cluster) -> Vec<u64> {
    let status = cluster.status();
    let nodes = status["nodes"].as_array().unwrap();
    nodes.iter().map(|node| node["buckets"].as_u64().unwrap()).collect()
}

#[test]
fn every_node_restarts_in_turn_with_no_lost_or_unknown_commit() {
    let mut cluster = Cluster::start(3);
    let bank = Bank::open(&cluster);
    for id in [0, 1, 2, 0, 1, 2] {
        assert!(cluster.stop_node(id, Signal::TERM).success());
        bank.work();
        cluster.start_node(id);
        cluster.await_health(id, 200);
        bank.work();
    }
    let transfers = bank.close();
    bank::check_nothing_is_lost_or_unknown(&mut cluster.connect(0), &transfers);
    assert!(cluster.operate("check").ends_with("sound\n"));
}

#[test]
fn a_cluster_grows_from_one_node_to_four_and_shrinks_to_another_one() {
    let mut cluster = Cluster::plan(4);
    cluster.start_storage();
    cluster.start_node(0);
    cluster.await_health(0, 200);
    let bank = Bank::open(&cluster);
    for id in 1..4 {
        cluster.start_node(id);
        cluster.await_health(id, 200);
        bank.work();
    }
    assert_eq!(buckets(&cluster), [1024; 4]);

    for id in 0..3 {
        assert!(cluster.stop_node(id, Signal::TERM).success());
        assert_eq!(cluster.members(), Vec::from_iter(id as u64 + 1..4), "it left before it ended");
        bank.work();
    }
    assert_eq!(buckets(&cluster), [4096]);
    let transfers = bank.close();
    bank::check_nothing_is_lost_or_unknown(&mut cluster.connect(3), &transfers);
}

#[test]
fn a_lone_survivor_serves_once_an_operator_evicts_the_rest() {
    let mut cluster = Cluster::start(3);
    let bank = Bank::open(&cluster);
    [1, 2].into_iter().for_each(|id| cluster.signal_node(id, Signal::STOP));
    [1, 2].into_iter().for_each(|id| assert!(!cluster.stop_node(id, Signal::KILL).success()));
    cluster.await_health(0, 503);
    assert_eq!(cluster.members(), [0, 1, 2]);

    cluster.operate("evict --nodes 1,2");
    cluster.await_health(0, 200);
    bank.work();
    let (transfers, mut client) = (bank.close(), cluster.connect(0));
    let ledger = bank::balanced_ledger(&mut client);
    assert!(
        transfers.iter().all(|transfer| !transfer.is_confirmed() || ledger.contains(&transfer.id))
    );
    bank::check_outcomes(&mut client, &transfers, &ledger);
}

#[test]
fn a_new_node_takes_over_from_nodes_that_are_all_gone() {
    let mut cluster = Cluster::plan(4);
    cluster.start_storage();
    (0..3).for_each(|id| cluster.start_node(id));
    (0..3).for_each(|id| cluster.await_health(id, 200));
    let transfers = Bank::open(&cluster).close();
    (0..3).for_each(|id| cluster.signal_node(id, Signal::STOP));
    (0..3).for_each(|id| assert!(!cluster.stop_node(id, Signal::KILL).success()));

    cluster.start_node(3);
    crate::harness::eventually("node 3 to ask to join", || {
        cluster.operate("status").contains("node 3 at").then_some(())
    });
    cluster.operate("evict --nodes 0,1,2");
    cluster.await_health(3, 200);
    bank::check_nothing_is_lost_or_unknown(&mut cluster.connect(3), &transfers);
}

#[test]
fn a_check_that_misses_a_mirror_fails() {
    let mut cluster = Cluster::plan(1).with_three_mirrors();
    cluster.start_all();
    cluster.kill_mirror(2);
    let check = baton(&format!("check --storage {}", cluster.storage)).output().unwrap();
    let (absent, said) =
        (cluster.storage.rsplit(',').next().unwrap(), String::from_utf8_lossy(&check.stderr));
    assert!(
        !check.status.success() && said.contains(&format!("{absent} could not be checked")),
        "{check:?}"
    );
}

#[test]
fn the_program_calls_itself_by_the_changelogs_newest_release() {
    let mut lines = include_str!("../../CHANGELOG.md").lines();
    let release = lines.find_map(|line| line.strip_prefix("## ")).unwrap();
    let version = output(&mut baton("--version"));
    match release {
        "Unreleased" => assert!(version.ends_with("-dev\n"), "{version}"),
        _ => assert_eq!(version, format!("baton {release}\n")),
    }
}
