//! The system trees of a spread database lie on the root.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use baton_sim::sql::{self, Query};
use baton_sim::{Scenario, Spreading, Stack};
use baton_simhost::{Machine, times_reached};

use crate::stage::*;

/// The first extent holds just the blocks that have fixed addresses.
fn scenario(seed: u64) -> Scenario {
    let spreading = Spreading { servers: 2, copies: 1, has_zones: false, extent_blocks: 256 };
    Scenario { spreading: Some(spreading), ..Scenario::story(Stack::Sql, 2, seed) }
}

async fn run(stage: &Stage, node: usize, text: &str) -> usize {
    let mut session = sql::connect(stage, Some(node)).await;
    session.patience = Duration::from_secs(5);
    session.query(&Query::new(text), &[]).await.unwrap().len()
}

/// Each function's text is too long for a leaf.
async fn define(stage: &Stage, node: usize, number: usize) {
    let text = "x".repeat(stage.scenario.block_size + number);
    run(stage, node, &format!("CREATE TABLE part_{number} (id serial PRIMARY KEY)")).await;
    let body = format!("RETURNS int LANGUAGE sql AS $$ SELECT length('{text}') $$");
    run(stage, node, &format!("CREATE FUNCTION long_{number}() {body}")).await;
}

async fn call(stage: &Stage, node: usize, number: usize) {
    let length = stage.scenario.block_size + number;
    let call = format!("SELECT nextval('part_{number}_id_seq') WHERE long_{number}() = {length}");
    assert_eq!(run(stage, node, &call).await, 1);
}

async fn upgrade_the_nodes(stage: &Stage) {
    stage.machines().into_iter().for_each(|node| node.set_releases_ahead(-2));
    cold_start(stage).await;
    stage.mirrors_whole().await;
}

async fn start_without_block_servers(stage: &Stage, defined: usize) {
    run(stage, 0, "CHECKPOINT").await;
    stage.block_servers().into_iter().for_each(Machine::kill);
    stage.machines().into_iter().for_each(Machine::kill);
    stage.start_node(0);
    for number in 0..defined {
        within(10_000, call(stage, 0, number)).await;
    }
    stage.heal();
    stage.whole().await;
    assert_eq!(stage.problems().await, [""; 0]);
}

#[test]
fn a_node_starts_and_reads_the_catalog_while_the_block_servers_are_away() {
    let story = async |stage: &Stage| {
        for number in 0..10 {
            define(stage, number % 2, number).await;
        }
        start_without_block_servers(stage, 10).await;
    };
    tell_once(scenario(0), story);
    expose_in("system-trees-lie-in-slices", scenario, story);
}

#[test]
fn the_system_trees_of_the_first_level_move_to_the_root_while_they_are_used() {
    let story = async |stage: &Stage| {
        let (defined, is_over) = (Cell::new(20), Cell::new(false));
        for number in 0..defined.get() {
            define(stage, number % 2, number).await;
        }
        let work = async {
            while !is_over.get() {
                let number = defined.replace(defined.get() + 1);
                define(stage, number % 2, number).await;
                call(stage, 1 - number % 2, number).await;
            }
        };
        let checks = async {
            while !is_over.get() {
                assert_eq!(stage.problems().await, [""; 0]);
            }
        };
        let operator = async {
            stage.finalize().await;
            millis(1500).await;
            is_over.set(true);
        };
        upgrade_the_nodes(stage).await;
        futures::join!(work, checks, operator);
        millis(3000).await;
        start_without_block_servers(stage, defined.get()).await;
    };
    let released = |seed| Scenario { begins_at_the_first_level: true, ..scenario(seed) };
    (0..3).for_each(|seed| tell_once(released(seed), story));
    expose_in("system-trees-stay-in-slices", released, story);
}

/// Each has committed, and so left a receipt.
async fn proxied_sessions(stage: &Stage) -> Vec<sql::Session> {
    const PROXY: usize = 2;
    let mut sessions = Vec::new();
    for _ in 0..4 {
        let mut session = sql::connect(stage, Some(PROXY)).await;
        session.patience = Duration::from_secs(10);
        for text in ["LISTEN jobs", "NOTIFY other"] {
            session.query(&Query::new(text), &[]).await.unwrap();
        }
        sessions.push(session);
    }
    sessions
}

async fn commit_and_move_without_slices(stage: &Stage) {
    let sessions = proxied_sessions(stage).await;
    run(stage, 0, "CHECKPOINT").await;
    stage.block_servers().into_iter().for_each(Machine::kill);
    stage.machines().into_iter().for_each(Machine::pause);
    // Each commit is in doubt, so settling it takes both lives' receipts.
    let commit = async |mut session: sql::Session| {
        session.query(&Query::new("NOTIFY other"), &[]).await.unwrap();
    };
    let restart = async {
        millis(50).await;
        stage.machines().into_iter().for_each(Machine::kill);
        stage.start_node(0);
    };
    futures::join!(futures::future::join_all(sessions.into_iter().map(commit)), restart);
    stage.heal();
    stage.whole().await;
}

#[test]
fn proxied_sessions_commit_and_move_while_every_slice_is_away() {
    let story = commit_and_move_without_slices;
    let proxied = |seed| Scenario { proxies: 1, ..scenario(seed) };
    tell_once(proxied(0), story);
    expose_in("receipts-lie-in-slices", proxied, story);
}

fn proxied_and_behind(seed: u64) -> Scenario {
    Scenario { proxies: 1, begins_at_the_first_level: true, ..scenario(seed) }
}

#[test]
fn receipts_that_were_begun_at_the_first_level_need_no_slice_either() {
    tell_once(proxied_and_behind(0), async |stage| {
        upgrade_the_nodes(stage).await;
        drop(proxied_sessions(stage).await);
        stage.finalize().await;
        millis(3000).await;
        commit_and_move_without_slices(stage).await;
    });
}

/// A node dies at about the time of the move. A long reply is kept by a transaction, in a side tree.
#[test]
fn each_proxied_commit_counts_once_while_the_receipts_move() {
    let story = async |stage: &Stage| {
        upgrade_the_nodes(stage).await;
        run(stage, 0, "CREATE TABLE tally (id int PRIMARY KEY, total int)").await;
        run(stage, 0, "INSERT INTO tally VALUES (1, 0)").await;
        let (total, is_over) = (Cell::new(0), Cell::new(false));
        let add = async |mut session: sql::Session| {
            while !is_over.get() {
                let length = total.get() % 2 * stage.scenario.block_size;
                let text = format!(
                    "UPDATE tally SET total = total + 1 WHERE id = 1 RETURNING repeat('x', {length})"
                );
                assert_eq!(session.query(&Query::new(&text), &[]).await.unwrap().len(), 1);
                total.update(|count| count + 1);
            }
        };
        let operator = async {
            millis(300).await;
            stage.finalize().await;
            millis(stage.scenario.host.seed % 20 * 10).await;
            stage.machine(1).kill();
            millis(1500).await;
            is_over.set(true);
        };
        let sessions = proxied_sessions(stage).await;
        futures::join!(futures::future::join_all(sessions.into_iter().map(add)), operator);
        let check = format!("SELECT 1 FROM tally WHERE total = {}", total.get());
        assert_eq!(run(stage, 0, &check).await, 1);
        stage.heal();
        stage.whole().await;
        assert_eq!(stage.problems().await, [""; 0]);
    };
    (0..4).for_each(|seed| tell_once(proxied_and_behind(seed), story));
}

/// The commit has found its tree, and is held while it stores its long reply beside that.
#[test]
fn a_commit_that_the_move_of_its_receipts_overtakes_succeeds() {
    let story = async |stage: &Stage| {
        upgrade_the_nodes(stage).await;
        run(stage, 0, "CREATE TABLE paid (n int)").await;
        let mut session = proxied_sessions(stage).await.remove(0);
        let held = Rc::new(RefCell::new(None));
        let mut holder = Some(held.clone());
        baton_simhost::on_mark(move |mark| {
            if let Some(holder) = holder.take_if(|_| mark == "proxy: a long reply is kept") {
                holder.replace(Some(baton_simhost::hold_task()));
            }
        });
        let pay = Query::new("INSERT INTO paid VALUES (1) RETURNING repeat('x', 30000)");
        let operator = async {
            millis(100).await;
            let held = held.take().expect("the commit is held");
            stage.finalize().await;
            millis(3000).await;
            drop(held);
        };
        assert_eq!(futures::join!(session.query(&pay, &[]), operator).0.unwrap().len(), 1);
        assert!(times_reached("receipts: their tree is looked up again") > 0);
        assert_eq!(run(stage, 0, "SELECT n FROM paid").await, 1);
        assert_eq!(stage.problems().await, [""; 0]);
    };
    for seed in 0..3 {
        tell_once(proxied_and_behind(seed), story);
        let planted = proxied_and_behind(seed).with_bug(Some("moved-receipts-count-as-dropped"));
        let violation = verdict(planted, story).expect_err("each seed catches the bug");
        assert!(violation.to_string().contains("was dropped"), "{violation}");
    }
}

/// The statement has found the catalog's side tree, and is held between two pieces of its function's text.
#[test]
fn a_long_value_that_the_move_of_its_side_tree_overtakes_is_stored_whole() {
    let story = async |stage: &Stage| {
        upgrade_the_nodes(stage).await;
        define(stage, 0, 0).await;
        let held = Rc::new(RefCell::new(None));
        let mut holder = Some(held.clone());
        baton_simhost::on_mark(move |mark| {
            if let Some(holder) = holder.take_if(|_| mark == "tree-long-value-gives-way") {
                holder.replace(Some(baton_simhost::hold_task()));
            }
        });
        let operator = async {
            millis(500).await;
            let _held = held.take().expect("the statement is held");
            stage.finalize().await;
            millis(3000).await;
            times_reached("tree-root-has-moved")
        };
        let number = 150 * stage.scenario.block_size;
        let ((), before) = futures::join!(define(stage, 0, number), operator);
        assert!(times_reached("tree-root-has-moved") > before, "it never missed the root");
        call(stage, 1, number).await;
        assert_eq!(stage.problems().await, [""; 0]);
    };
    let released = |seed| Scenario { begins_at_the_first_level: true, ..scenario(seed) };
    (0..3).for_each(|seed| tell_once(released(seed), story));
}
