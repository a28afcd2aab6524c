//! Additions that have queued behind a lock of a hot row, and are posted when their turns come.

use std::cell::Cell;

use baton_host::now;
use baton_simhost::{Config, Delay, times_reached};
use futures::future::join_all;

use super::*;

const ADD: &str = "UPDATE account SET wide = wide + 1 WHERE id = 1";
const LOCK: &str = "BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE";
const POSTED_IN_TURN: &str = "addition: it is posted from its row's line";

/// The account's row takes additions, and the session is its owner's.
async fn open_bank(nodes: u16) -> (Vec<Node>, Connection) {
    let cluster = Cluster::with_large_journal();
    let nodes = join_all((1..=nodes).map(|id| cluster.start_node(id))).await;
    let mut keeper = nodes[0].connect().await;
    keeper.run(SCHEMA).await;
    make_hot(&mut join_all(nodes.iter().map(Node::connect)).await, || vec![query(ADD)]).await;
    keeper.run("UPDATE account SET wide = 0").await;
    (nodes, keeper)
}

/// Each session has sent one addition, which is waiting.
async fn queue_up(nodes: &[Node], count: usize) -> Vec<Connection> {
    let sessions = join_all(nodes.iter().cycle().take(count).map(Node::connect)).await;
    sessions.iter().for_each(|session| session.send([query(ADD)]));
    sleep(Duration::from_millis(100)).await;
    sessions
}

#[test]
fn one_that_has_waited_for_a_row_does_not_go_to_the_next_with_its_key() {
    catches("rule-24-post-in-turn-ignores-its-mark", async |mut stage| {
        let mut sessions = [stage.nodes[0].connect().await, stage.nodes[1].connect().await];
        make_hot(&mut sessions, || vec![query(ADD)]).await;
        stage.keeper.run(LOCK).await;
        let mut sessions = queue_up(&stage.nodes, 6).await;
        let replace = "DELETE FROM account; INSERT INTO account (id, wide) VALUES (1, 0); COMMIT";
        stage.keeper.run(replace).await;
        assert_eq!(join_all(sessions.iter_mut().map(Connection::answer)).await, ["UPDATE 0"; 6]);
        assert_eq!(stage.keeper.ask("SELECT wide FROM account").await, "0, SELECT 1");
        assert!(times_reached(POSTED_IN_TURN) > 0);
    });
}

#[test]
fn each_is_made_once_whichever_node_dies_and_no_locker_meets_a_deadlock() {
    let mut holders_that_died = 0;
    for (victim, micros) in (1..3).flat_map(|it| (0..3000).step_by(250).map(move |at| (it, at))) {
        let story = async move {
            let (nodes, mut keeper) = open_bank(3).await;
            keeper.run(LOCK).await;
            let mut sessions = queue_up(&nodes, 12).await;
            let mut locker = nodes[0].connect().await;
            locker.start_waiting(&format!("{LOCK}; COMMIT")).await;
            sessions.extend(queue_up(&nodes, 12).await);
            keeper.run("COMMIT").await;
            sleep(Duration::from_micros(micros)).await;
            nodes[victim].machine.kill();

            let survivors = sessions.iter_mut().enumerate().filter(|it| it.0 % 3 != victim);
            assert_eq!(join_all(survivors.map(|it| it.1.answer())).await, ["UPDATE 1"; 16]);
            assert_eq!(locker.answer().await, "BEGIN, , SELECT 1, COMMIT");
            let is_sound = "SELECT wide BETWEEN 16 AND 24 FROM account";
            assert_eq!(keeper.ask(is_sound).await, "t, SELECT 1");
            times_reached("addition: its holder dies")
        };
        holders_that_died += baton_simhost::run_with(Config::new(micros), story).output;
    }
    assert!(holders_that_died > 0);
}

/// A node's sharers stand in the cell as one group, which may have the adder among its members.
#[test]
fn a_sharers_addition_waits_only_for_the_other_sharers() {
    const SHARE: &str = "BEGIN; SELECT FROM account WHERE id = 1 FOR SHARE";
    let story = async || {
        let (nodes, mut keeper) = open_bank(3).await;
        keeper.run("ALTER TABLE account ALTER wide SET (reservable = true)").await;
        for (own, others) in (0..3).flat_map(|own| (0..3).map(move |others| (own, others))) {
            make_hot(&mut join_all(nodes.iter().map(Node::connect)).await, || vec![query(ADD)])
                .await;
            let (mut adder, mut other) =
                (nodes[own].connect().await, nodes[others].connect().await);
            other.run(SHARE).await;
            adder.run(&format!("SET lock_timeout = '3s'; {SHARE}")).await;
            adder.start_waiting(ADD).await;
            other.run("COMMIT").await;
            assert_eq!(adder.answer().await, "UPDATE 1", "on {own}, beside {others}");
            adder.run("COMMIT").await;
        }
        assert!(times_reached(POSTED_IN_TURN) > 0);
    };
    baton_simhost::run_with(Config::new(1), story());
}

/// The longest wait of 800 clients on eight nodes that add to one row, which is locked for a moment now and then.
async fn longest_wait_beside_a_locker() -> Duration {
    let (nodes, mut keeper) = open_bank(8).await;
    let sessions = join_all(nodes.iter().cycle().take(800).map(Node::connect)).await;
    let (added, longest, is_over) = (Cell::new(0), Cell::new(Duration::ZERO), Cell::new(false));
    let add = async |mut session: Connection| {
        while !is_over.get() {
            let began = now();
            assert_eq!(session.ask(ADD).await, "UPDATE 1");
            added.update(|it| it + 1);
            longest.update(|it| it.max(began.elapsed()));
        }
    };
    let lock = async {
        sleep(Duration::from_secs(2)).await;
        longest.take();
        for _ in 0..3 {
            keeper.run(&format!("{LOCK}; SELECT pg_sleep(0.1); COMMIT")).await;
            sleep(Duration::from_millis(1200)).await;
        }
        is_over.set(true);
    };
    futures::join!(join_all(sessions.into_iter().map(add)), lock);
    let sum = keeper.ask("SELECT wide FROM account").await;
    assert_eq!(sum, format!("{}, SELECT 1", added.get()));
    println!("{} additions, and a longest wait of {:?}", added.get(), longest.get());
    longest.get()
}

#[test]
fn a_line_of_additions_moves_as_fast_as_they_come() {
    let longest_wait = |planted: Option<&str>| {
        let (network_delay, planted) = (Delay::micros(4000, 12_000), planted.map(String::from));
        let config = Config { network_delay, planted, ..Config::new(1) };
        baton_simhost::run_with(config, longest_wait_beside_a_locker()).output
    };
    let waits = [None, Some("additions-in-line-fetch-their-leaf")].map(longest_wait);
    assert!(waits[0] < Duration::from_secs(2) && waits[1] > Duration::from_secs(2), "{waits:?}");
}

#[test]
fn it_does_so_with_any_seed() {
    let run = |seed| {
        let config = Config { network_delay: Delay::micros(4000, 12_000), ..Config::new(seed) };
        (baton_simhost::run_with(config, longest_wait_beside_a_locker()).output, seed)
    };
    for seeds in Vec::from_iter(2..60).chunks(10) {
        let (wait, seed) = std::thread::scope(|scope| {
            let runs = Vec::from_iter(seeds.iter().map(|&seed| scope.spawn(move || run(seed))));
            runs.into_iter().map(|it| it.join().unwrap()).max().unwrap()
        });
        assert!(wait < Duration::from_secs(2), "an addition has waited {wait:?}, with seed {seed}");
    }
}
