//! What open sessions see when their node, or another, drops out.

use std::time::Duration;

use baton_host::spawn_task;
use baton_sim::Stack;
use baton_sim::checks::Checker;
use baton_sim::history::{AttemptId, Ending};
use baton_sim::sql::{self, Failure, Session, Statement};
use futures::future::join_all;

use crate::stage::*;

/// A transaction that has written a register, and is still open.
async fn open_transaction(stage: &Stage, node: usize, key: u64) -> (Session, AttemptId) {
    let mut session = sql::connect(stage, Some(node)).await;
    session.patience = Duration::from_secs(10);
    let id = session.begin_attempt();
    let opening = [Statement::plain("BEGIN"), Statement::show_xid(), Statement::write(id, key, "")];
    session.send(id, &opening, false).await.unwrap();
    (session, id)
}

/// Whatever node 0 answers is judged by the checkers.
async fn a_node_is_left_behind_with_a_warm_cache(stage: &Stage) {
    let mut sessions = Vec::new();
    for _ in 0..3 {
        sessions.push(sql::connect(stage, Some(0)).await);
    }
    let (mut committer, committing) = open_transaction(stage, 0, 1).await;
    stage.write_through(0, 0..1).await;
    stage.partition(&[0], true);
    stage.machine(0).pause();
    evicted(stage, 0).await;
    stage.write_through(1, 0..2).await;

    let asks: [fn(AttemptId) -> Statement; 3] = [
        |_| Statement::read(0, ""),
        |_| Statement::read(0, "FOR UPDATE"),
        |id| Statement::write(id, 0, ""),
    ];
    let ask = async |(session, ask): (&mut Session, fn(AttemptId) -> Statement)| {
        let id = session.begin_attempt();
        session.send(id, &[Statement::plain("BEGIN"), ask(id)], false).await
    };
    let wake = async {
        millis(1).await;
        stage.machine(0).resume();
        millis(100).await;
        stage.heal();
    };
    let commit = [Statement::plain("COMMIT")];
    let reads = join_all(sessions.iter_mut().zip(asks).map(ask));
    let (_, committed, ()) = futures::join!(reads, committer.send(committing, &commit, true), wake);
    assert!(committed.is_err());
    sql::look_up(stage, committing).await;
}

#[test]
fn a_node_that_wakes_after_its_eviction_serves_nothing_from_its_cache() {
    let story = a_node_is_left_behind_with_a_warm_cache;
    tell(Stack::Sql, 3, story);
    for bug in ["rule-17-reply-unconfirmed", "rule-17-reply-without-round-trip"] {
        assert_eq!(expose(bug, Stack::Sql, 3, story).checker, Checker::Visibility);
    }
}

async fn a_node_is_evicted_and_comes_back(stage: &Stage) {
    let (mut session, id) = open_transaction(stage, 0, 0).await;
    let mut idle = sql::connect(stage, Some(0)).await;
    let mut tied = sql::connect(stage, Some(0)).await;
    let lock = sql::Query::new("SELECT pg_advisory_lock(1)");
    tied.query(&lock, &[]).await.unwrap();
    stage.machine(0).pause();
    evicted(stage, 0).await;
    stage.machine(0).resume();
    stage.whole().await;

    assert_eq!(tied.query(&lock, &[]).await, Err(Failure::Lost));
    assert_eq!(idle.query(&sql::Query::new("RESET ALL"), &[]).await, Err(Failure::Lost));
    let refused = session.send(id, &[Statement::plain("COMMIT")], true).await;
    assert_eq!(refused.as_ref().map_err(Failure::code), Err(Some("57P01")));
    stage.write_through(0, 0..1).await;
}

#[test]
fn an_evicted_node_closes_its_sessions_and_says_why_only_in_an_open_block() {
    tell(Stack::Sql, 3, a_node_is_evicted_and_comes_back);
    for bug in ["rule-5-session-stays", "rule-5-fault-told-outside-a-block"] {
        expose(bug, Stack::Sql, 3, a_node_is_evicted_and_comes_back);
    }
}

#[test]
fn those_who_wait_for_a_dead_nodes_row_lock_go_on_as_soon_as_it_is_evicted() {
    tell(Stack::Sql, 3, async |stage| {
        let _holder = open_transaction(stage, 0, 0).await;
        let wait = |waiter: usize| {
            let stage = stage.clone();
            spawn_task(async move {
                let (mut session, id) = open_transaction(&stage, 1 + waiter % 2, 0).await;
                session.send(id, &[Statement::plain("COMMIT")], true).await.unwrap();
            })
        };
        let waiters: Vec<_> = (0..10).map(wait).collect();
        millis(500).await;
        stage.machine(0).cut_power();
        evicted(stage, 0).await;
        within(150, join_all(waiters)).await;
    });
}

#[test]
fn a_second_node_dies_while_the_orphans_of_the_first_reconnect_at_once() {
    tell(Stack::Sql, 5, async |stage| {
        let orphan = |number: u64| {
            let stage = stage.clone();
            spawn_task(async move {
                let (key, home) = (number % 64, number as usize % 2);
                let mut session = sql::connect(&stage, Some(home)).await;
                session.patience = Duration::from_secs(10);
                while session.query(&sql::Query::new("SELECT pg_sleep(1)"), &[]).await.is_ok() {}
                stage.write_through(2 + number as usize % 3, key..key + 1).await;
            })
        };
        let orphans: Vec<_> = (0..200).map(orphan).collect();
        millis(500).await;
        let second = stage.machine(1);
        at_mark("recovery: the replay begins", move || second.kill());
        stage.machine(0).kill();
        within(2000, join_all(orphans)).await;
        let history = stage.history();
        let committed =
            history.attempts.iter().filter(|a| matches!(a.ending, Ending::Acknowledged(_)));
        assert_eq!(committed.count(), 200);
    });
}
