//! A pipeline commits at its hot leaf's home, and one of the two nodes dies before the answer arrives.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use baton_sim::history::{AttemptId, Outcome};
use baton_sim::sql::{self, Query, Session, Statement};
use baton_sim::{Scenario, Spreading, Stack};

use crate::stage::*;

async fn pay(session: &mut Session) -> (AttemptId, bool) {
    session.patience = Duration::from_secs(2);
    let id = session.begin_attempt();
    session.ask_next_xid(id).await.unwrap();
    (id, session.send(id, &[Statement::write(id, 0, "")], true).await.is_ok())
}

/// Makes register 0 hot. Returns a session that sends its payments elsewhere, and where that is.
async fn heat(stage: &Stage) -> (Session, usize) {
    let mut sessions = Vec::new();
    for node in 0..3 {
        sessions.push(sql::connect_for_pipelines(stage, node).await);
    }
    // It takes a few of the planner's periods for the register to get a home.
    let start = baton_host::now();
    while start.elapsed() < Duration::from_secs(1) {
        for session in &mut sessions {
            assert!(pay(session).await.1);
        }
    }
    let changes = Rc::new(RefCell::new(BTreeMap::<u64, usize>::new()));
    let counts = changes.clone();
    baton_simhost::on_observation(move |name, numbers| {
        if name == "change" {
            *counts.borrow_mut().entry(numbers[0]).or_default() += 1;
        }
    });
    for turn in 0..30 {
        assert!(pay(&mut sessions[turn % 3]).await.1);
    }
    let changes_on =
        |&node: &usize| changes.borrow()[&stage.current(node).unwrap().0.id().0.into()];
    let home = (0..3).max_by_key(changes_on).unwrap();
    (sessions.swap_remove((home + 1) % 3), home)
}

/// Pays while the home's answer is held up, and kills the home or the origin meanwhile.
async fn pay_through_a_death(stage: &Stage, home_dies: bool) -> (AttemptId, bool, usize) {
    let (mut session, home) = heat(stage).await;
    let (origin, third) = (session.node(), 3 - home - session.node());
    let answers = stage.machine(home).link_to(stage.machine(origin));
    let commits = || baton_simhost::times_reached("errand: it commits");
    // Now and then a payment fetches the leaf, or its home needs the origin. The story is not about those.
    for _ in 0..10 {
        let commits_before = commits();
        answers.hold();
        let strike = async {
            millis(20).await;
            let is_errand = commits() > commits_before;
            if is_errand {
                stage.machine(if home_dies { home } else { origin }).kill();
                answers.reset_connections();
            }
            answers.heal();
            is_errand
        };
        if let ((id, acknowledged), true) = futures::join!(pay(&mut session), strike) {
            return (id, acknowledged, third);
        }
        // A payment on the third node takes the leaf away from the origin again.
        let mut other = sql::connect_for_pipelines(stage, third).await;
        assert!(pay(&mut other).await.1);
    }
    panic!("no payment was sent as an errand");
}

#[test]
fn an_origin_answers_its_client_from_a_dead_homes_receipt() {
    let story = async |stage: &Stage| assert!(pay_through_a_death(stage, true).await.1);
    tell(Stack::Sql, 3, story);
    expose("errand-receipt-not-read", Stack::Sql, 3, story);
}

#[test]
fn an_origin_keeps_its_life_while_a_dead_homes_receipt_is_out_of_reach() {
    let spreading = Some(Spreading { servers: 2, copies: 1, has_zones: true, extent_blocks: 4 });
    tell_once(Scenario { spreading, ..Scenario::story(Stack::Sql, 3, 0) }, async |stage| {
        let outage = async {
            while stage.machines().iter().all(|it| it.is_running()) {
                millis(1).await;
            }
            stage.block_servers().into_iter().for_each(|it| it.kill());
            let survivors = (0..3).filter(|&node| stage.machine(node).is_running());
            let lives = Vec::from_iter(survivors.map(|node| stage.current(node).unwrap().0));
            millis(8000).await;
            assert!(!lives.iter().any(|life| life.is_ended()));
        };
        let ((id, _, third), ()) = futures::join!(pay_through_a_death(stage, true), outage);
        stage.heal();
        millis(5000).await;
        let mut asker = sql::connect(stage, Some(third)).await;
        assert_eq!(asker.ask("baton_outcome", id).await, Some(Outcome::Committed));
    });
}

#[test]
fn a_dead_origins_promised_id_counts_as_committed() {
    let story = async |stage: &Stage| {
        let (id, acknowledged, third) = pay_through_a_death(stage, false).await;
        assert!(!acknowledged);
        let mut asker = sql::connect(stage, Some(third)).await;
        asker.patience = Duration::from_secs(2);
        assert_eq!(asker.ask("baton_outcome", id).await, Some(Outcome::Committed));
    };
    tell(Stack::Sql, 3, story);
    expose("errand-receipts-not-honoured", Stack::Sql, 3, story);
}

#[test]
fn an_errand_that_has_been_called_aborted_does_not_commit_after_its_wait() {
    let story = async |stage: &Stage| {
        let (mut session, home) = heat(stage).await;
        let (origin, mut holder) = (session.node(), sql::connect(stage, Some(home)).await);
        let mut asker = sql::connect(stage, Some(home)).await;
        let lock = [Statement::plain("BEGIN"), Statement::read(0, "FOR UPDATE")];
        holder.send(holder.begin_attempt(), &lock, false).await.unwrap();
        let strike = async {
            millis(10).await;
            stage.machine(origin).kill();
        };
        let ((id, _), ()) = futures::join!(pay(&mut session), strike);
        assert_eq!(asker.ask("baton_outcome", id).await, Some(Outcome::Aborted));
        holder.query(&Query::new("ROLLBACK"), &[]).await.unwrap();
    };
    tell(Stack::Sql, 3, story);
    // The question aborts it too. Without that, the check before its commit must be enough.
    for seed in 0..3 {
        let scenario = Scenario::story(Stack::Sql, 3, seed);
        tell_once(scenario.with_bug(Some("errand-of-the-dead-keeps-its-locks")), story);
    }
    expose("errand-commits-for-a-dead-origin", Stack::Sql, 3, story);
}
