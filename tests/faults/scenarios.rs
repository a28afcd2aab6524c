//! The faults. Every scenario ends with all nodes committing again, and the checks of the history.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_bench::Process::{self, Node, Storage};
use tokio::time::sleep;

use crate::bank::Habits;
use crate::relay::Relay;
use crate::stage::{Stage, play};

/// Few enough that every block is hot on every node.
pub const GROUPS: i64 = 16;

pub fn seconds(count: f64) -> Duration {
    Duration::from_secs_f64(count)
}

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[test]
fn each_node_is_killed_in_turn() {
    play(3, GROUPS, async |stage| {
        for victim in 0..3 {
            let struck = stage.now();
            stage.kill([Node(victim)]).await;
            stage.others_carry_on(&[victim], struck).await;
            stage.heal().await;
        }
    });
}

#[test]
fn a_frozen_node_wakes_after_its_eviction() {
    play(3, GROUPS, async |stage| {
        stage.bunch_commits().await;
        let struck = stage.now();
        stage.cluster.freeze(Node(1));
        // Requests gather in its sockets, and some of its clients ask elsewhere for outcomes.
        sleep(seconds(1.5)).await;
        stage.others_carry_on(&[1], struck).await;
        stage.cluster.wake(Node(1));
    });
}

#[test]
fn a_node_cut_off_from_storage_confirms_nothing() {
    play(3, GROUPS, async |stage| {
        let relay = Relay::to(stage.cluster.storage_address()).await;
        stage.cluster.route_storage(2, &relay.address);
        stage.kill([Node(2)]).await;
        stage.heal().await;

        stage.bunch_commits().await;
        relay.set_cut(true);
        let struck = stage.now();
        sleep(seconds(1.5)).await;
        stage.others_carry_on(&[2], struck).await;
        confirmed_nothing(stage, 2, struck);
        // Its appends and block writes reach storage now, long after its eviction.
        relay.set_cut(false);
        stage.heal().await;
        stage.cluster.route_storage(2, &stage.cluster.storage_address());
        stage.kill([Node(2)]).await;
    });
}

#[test]
fn a_minority_refuses_writes() {
    play(3, GROUPS, async |stage| {
        [1, 2].into_iter().for_each(|node| stage.cluster.freeze(Node(node)));
        sleep(seconds(3.0)).await;
        let since = stage.now();
        // Even a row that needs nothing of the others is refused.
        let attempt = async {
            let mut server = stage.bank.servers.connect(0).await?;
            server.run("INSERT INTO receipts VALUES (-1)").await
        };
        let refusal = tokio::time::timeout(seconds(5.0), attempt).await.expect("a prompt refusal");
        assert!(refusal.is_err_and(|failure| failure.has_code(&["57P03", "40001"])));
        sleep(seconds(1.0)).await;
        confirmed_nothing(stage, 0, since);
        [1, 2].into_iter().for_each(|node| stage.cluster.wake(Node(node)));
    });
}

pub fn confirmed_nothing(stage: &Stage, node: usize, since: Duration) {
    let writes = stage.acknowledged(node, since);
    let reads = stage.history().reads.into_iter();
    let reads = Vec::from_iter(reads.filter(|read| read.node == node && read.began > since));
    assert!(writes.is_empty() && reads.is_empty(), "{writes:?} {reads:?}");
}

#[test]
fn storage_is_killed_and_frozen() {
    play(3, GROUPS, async |stage| {
        for _ in 0..2 {
            stage.kill([Storage(0)]).await;
            stage.heal().await;
        }
        stage.bunch_commits().await;
        stage.cluster.freeze(Storage(0));
        sleep(seconds(3.0)).await;
        stage.cluster.wake(Storage(0));
    });
}

#[test]
fn everything_is_killed() {
    play(3, GROUPS, async |stage| {
        for _ in 0..2 {
            stage.kill(Vec::from_iter(stage.cluster.processes())).await;
            stage.heal().await;
        }
    });
}

#[test]
fn a_node_that_is_asked_to_leave_leaves_no_commit_in_doubt() {
    play(3, GROUPS, async |stage| {
        stage.bunch_commits().await;
        let struck = stage.now();
        stage.cluster.terminate(Node(0));
        stage.cluster.reap(Node(0)).await.unwrap();
        stage.others_carry_on(&[0], struck).await;
        stage.heal().await;
        let history = stage.history();
        let told = |cause: &str| cause.contains("57P01") || cause.ends_with("timed out");
        assert!(history.losses.iter().all(|loss| told(&loss.cause)), "{:?}", history.losses);
    });
}

#[test]
fn nodes_refuse_storage_on_an_empty_folder_and_resume_on_the_right_one() {
    play(3, GROUPS, async |stage| {
        let folder = stage.cluster.data_path(0);
        let aside = folder.with_file_name("aside");
        stage.kill([Storage(0)]).await;
        let struck = stage.now();
        std::fs::rename(&folder, &aside).unwrap();
        stage.cluster.start_missing().unwrap();
        for node in 0..3 {
            let log = stage.cluster.log_path(Node(node));
            let names_cause =
                |_: &mut Stage| std::fs::read_to_string(&log).unwrap().contains("empty folder");
            stage.until("the node named the cause", names_cause).await;
        }
        sleep(seconds(1.0)).await;
        (0..3).for_each(|node| confirmed_nothing(stage, node, struck));

        stage.kill([Storage(0)]).await;
        std::fs::remove_dir_all(&folder).unwrap();
        std::fs::rename(&aside, &folder).unwrap();
    });
}

/// Set `NODES` and `CONNECTIONS` for a larger run. The two victims have 1,100 clients in any case.
#[test]
fn two_nodes_die_and_their_orphans_stampede() {
    const ORPHANS: usize = 1100;
    let (nodes, connections) = (setting("NODES", 5), setting("CONNECTIONS", ORPHANS));
    play(nodes, 512, async |stage| {
        let rest = seconds(connections as f64 / 1000.0 * 3.0);
        let habits = Habits { rest, patience: seconds(60.0), roams: true };
        let orphans = stage.add_clients((0..2).cycle().take(ORPHANS), habits).await;
        stage.add_clients((2..nodes).cycle().take(connections - ORPHANS), habits).await;
        stage.commits_on(0..nodes).await;

        stage.bunch_commits().await;
        let struck = stage.now();
        stage.cluster.kill(Node(0));
        sleep(Duration::from_millis(fastrand::u64(..30))).await;
        stage.cluster.kill(Node(1));
        for victim in [0, 1] {
            stage.cluster.reap(Node(victim)).await.unwrap();
        }
        stage.others_carry_on(&[0, 1], struck).await;
        let have_recovered = |stage: &mut Stage| {
            let recovered = stage.recovered(struck);
            orphans.clone().all(|client| recovered.contains_key(&client))
        };
        stage.until("every orphan committed", have_recovered).await;
        let slowest = stage.recovered(struck).into_values().max().unwrap();
        println!("every orphan had committed again after {slowest:?}");
        stage.others_carry_on(&[0, 1], struck).await;
    });
}

/// Faults that overlap each other and the recoveries from earlier ones.
#[test]
fn faults_strike_at_random() {
    play(5, GROUPS, async |stage| {
        let processes: Vec<Process> = stage.cluster.processes().collect();
        let mut frozen = BTreeSet::new();
        for _ in 0..setting("FAULTS", 30) {
            let process = fastrand::choice(processes.clone()).unwrap();
            let action = fastrand::choice(["kill", "freeze", "restart", "heal", "heal"]).unwrap();
            println!("at {:?}: {action} {process}", stage.now());
            match action {
                "kill" => stage.kill([process]).await,
                "freeze" if frozen.insert(process) => stage.cluster.freeze(process),
                "restart" => stage.cluster.start_missing().unwrap(),
                _ => {
                    std::mem::take(&mut frozen).into_iter().for_each(|one| stage.cluster.wake(one));
                    stage.cluster.start_missing().unwrap();
                }
            }
            sleep(Duration::from_millis(fastrand::u64(..500))).await;
        }
        frozen.into_iter().for_each(|process| stage.cluster.wake(process));
    });
}
