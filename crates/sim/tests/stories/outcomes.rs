//! A client that has lost its reply asks what became of its transaction.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{sleep, spawn_task};
use baton_sim::history::{AttemptId, Ending, Outcome};
use baton_sim::sql::{self, Session, Statement};
use baton_sim::{Scenario, Stack};
use baton_simhost::{Machine, times_reached};

use crate::stage::*;

#[derive(Clone, Copy, Debug)]
enum Id {
    /// From `pg_current_xact_id()`, inside the transaction.
    Current,
    /// From `baton_next_xact_id()`, before a pipeline that commits by itself.
    Next,
}

/// Takes a transaction on node 0 as far as knowing its ID. Returns what is left to send.
async fn prepare(stage: &Stage, source: Id) -> (Session, AttemptId, Vec<Statement>) {
    let mut session = sql::connect(stage, Some(0)).await;
    let id = session.begin_attempt();
    let work = vec![Statement::write(id, 0, ""), Statement::sign_ledger(id, "")];
    let rest = match source {
        Id::Current => {
            let opening = [vec![Statement::plain("BEGIN"), Statement::show_xid()], work].concat();
            session.send(id, &opening, false).await.unwrap();
            vec![Statement::plain("COMMIT")]
        }
        Id::Next => {
            session.ask_next_xid(id).await.unwrap();
            work
        }
    };
    (session, id, rest)
}

/// Sends the commit, and calls `race` at a later moment in each round, until the commit has won a
/// few times. Both outcomes must occur, and the checkers hold each answer to the data.
fn race_the_commit(race: impl AsyncFn(&Stage, Session, AttemptId) -> Outcome + Copy + 'static) {
    race_the_commit_with("40001", race);
}

/// `in_block` is the one error that a commit may get whose block has already been given its ID, unless the
/// question has aborted that block.
fn race_the_commit_with(
    in_block: &'static str,
    race: impl AsyncFn(&Stage, Session, AttemptId) -> Outcome + Copy + 'static,
) {
    const LEAD: Duration = Duration::from_micros(800);
    for source in [Id::Current, Id::Next] {
        let (commits, mut rounds) = (Rc::new(Cell::new(0)), 0);
        let refusals = Rc::new(Cell::new(0));
        while commits.get() < 4 {
            let refusals = refusals.clone();
            let (commits, delay) = (commits.clone(), Duration::from_micros(200) * rounds);
            println!("{source:?} ID, round {rounds}");
            tell_once(Scenario::story(Stack::Sql, 3, rounds.into()), async move |stage| {
                let asker = sql::connect(stage, Some(1)).await;
                let (mut session, id, rest) = prepare(stage, source).await;
                let commit = spawn_task(async move {
                    sleep(LEAD).await;
                    session.send(id, &rest, true).await
                });
                sleep(delay).await;
                let outcome = race(stage, asker, id).await;
                commits.update(|commits| commits + u32::from(outcome == Outcome::Committed));
                if let Some(code) = commit.await.as_ref().err().and_then(sql::Failure::code) {
                    // A node that wakes may read the question, and then the commit, before it learns of its end.
                    let was_asked =
                        times_reached("outcome: a question aborts a running transaction") > 0;
                    let is_in_block = matches!(source, Id::Current);
                    refusals.update(|it| it + u32::from(code == in_block));
                    if !(was_asked && code == "40001") {
                        assert_eq!(code, if is_in_block { in_block } else { "40001" });
                    }
                    assert_eq!(outcome, Outcome::Aborted);
                }
            });
            rounds += 1;
        }
        assert!(rounds > commits.get(), "the commit never lost");
        if matches!((source, in_block), (Id::Current, "57P01")) {
            assert!(refusals.get() > 0, "no commit met the end of its node's life");
        }
    }
}

#[test]
fn a_look_up_races_the_commit() {
    race_the_commit(async |_, mut asker, id| asker.ask("baton_outcome", id).await.unwrap());
}

#[test]
fn a_look_up_races_a_crash_and_the_retirement_of_the_log() {
    race_the_commit(async |stage, mut asker, id| {
        stage.machine(0).kill();
        let outcome = within(1000, asker.ask("baton_outcome", id)).await.unwrap();
        let keep_asking = async {
            while !stage.view().await.unretired.is_empty() {
                assert_eq!(asker.ask("pg_xact_status", id).await, Some(outcome));
            }
        };
        within(1000, keep_asking).await;
        assert_eq!(sql::look_up(stage, id).await, outcome);
        outcome
    });
}

#[test]
fn a_look_up_races_a_cold_start() {
    race_the_commit(async |stage, _, id| {
        stage.servers().into_iter().for_each(Machine::cut_power);
        stage.heal();
        let outcome = sql::look_up(stage, id).await;
        cold_start(stage).await;
        assert_eq!(sql::look_up(stage, id).await, outcome);
        outcome
    });
}

#[test]
fn a_look_up_waits_for_a_frozen_node_to_be_fenced() {
    race_the_commit_with("57P01", async |stage, mut asker, id| {
        stage.machine(0).pause();
        asker.patience = Duration::from_secs(5);
        let outcome = asker.ask("baton_outcome", id).await.unwrap();
        stage.machine(0).resume();
        outcome
    });
}

async fn a_commit_is_stuck_on_its_way_to_storage(stage: &Stage) {
    let mut neighbour = sql::connect(stage, Some(0)).await;
    let mut session = sql::connect(stage, Some(0)).await;
    let id = session.begin_attempt();
    let filler = "f".repeat(200);
    let opening =
        [Statement::plain("BEGIN"), Statement::show_xid(), Statement::write(id, 0, &filler)];
    session.send(id, &opening, false).await.unwrap();

    // Ticks still pass, and the append does not.
    stage.machine(0).link_to(stage.storage).hold_large_writes(filler.len());
    session.patience = Duration::from_millis(10);
    session.send(id, &[Statement::plain("COMMIT")], true).await.unwrap_err();
    assert_eq!(stage.history().attempt(id).ending, Ending::Unknown);

    let mut stranger = sql::connect(stage, Some(1)).await;
    let mut writer = sql::connect(stage, Some(0)).await;
    let (reading, writing) = (neighbour.begin_attempt(), writer.begin_attempt());
    let update = [Statement::plain("BEGIN"), Statement::write(writing, 0, "")];
    let read = [Statement::read(0, "")];
    let crash = async {
        millis(20).await;
        stage.machine(0).cut_power();
    };
    let _ = futures::join!(
        neighbour.send(reading, &read, false),
        writer.send(writing, &update, false),
        stranger.ask("pg_xact_status", id),
        crash
    );
    assert_eq!(sql::look_up(stage, id).await, Outcome::Aborted);
}

#[test]
fn a_commit_whose_client_has_hung_up_shows_nowhere_until_it_is_durable() {
    let story = a_commit_is_stuck_on_its_way_to_storage;
    tell(Stack::Sql, 3, story);
    for bug in ["rule-18-reply-before-durable", "rule-18-answer-before-durable"] {
        expose(bug, Stack::Sql, 3, story);
    }
}

async fn a_commit_reaches_storage_and_its_acknowledgement_does_not(stage: &Stage) {
    let (mut session, id, commit) = prepare(stage, Id::Current).await;
    let (node, storage) = (stage.machine(0), stage.storage);
    let life = u64::from(stage.current(0).unwrap().0.id().0);
    millis(100).await;
    let mut cut = Some(storage.link_to(node));
    baton_simhost::on_observation(move |name, numbers| {
        if let Some(link) = cut.take_if(|_| name == "log-durable" && numbers[0] == life) {
            link.cut();
        }
    });
    session.patience = Duration::from_secs(5);
    assert_eq!(session.send(id, &commit, true).await, Err(sql::Failure::Lost));
    assert_eq!(sql::look_up(stage, id).await, Outcome::Committed);
}

#[test]
fn a_node_that_does_not_know_an_outcome_hangs_up_and_does_not_call_it_aborted() {
    let story = a_commit_reaches_storage_and_its_acknowledgement_does_not;
    tell(Stack::Sql, 3, story);
    for bug in ["rule-5-unknown-called-aborted", "rule-5-unknown-commit-called-aborted"] {
        expose(bug, Stack::Sql, 3, story);
    }
}
