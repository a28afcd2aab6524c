//! Which replies may go while storage lags, and how long a hot row is held (rules 17, 18 and 20).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use baton_host::{now, timeout};
use baton_sim::sql::{self, Failure, Query, Session, Statement};
use baton_sim::{Scenario, Stack};
use baton_simhost::Delay;
use baton_simhost::random::{self, below, one_in, pick};
use futures::future::{join, join_all};

use crate::stage::*;

const SET_UP: &[&str] = &[
    "CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), owner int,
        note text)",
    "CREATE INDEX ON accounts (owner)",
    "INSERT INTO accounts SELECT n, 100, 1 FROM generate_series(1, 5) n",
    "CREATE TABLE entries (id int PRIMARY KEY, payer int, payee int, amount int)",
];

const ADD: &str = "UPDATE accounts SET balance = balance + 100 WHERE id = 1";
const ADD_ELSEWHERE: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 2";
const ENTER: &str = "INSERT INTO entries (id) VALUES (1), (2)";
const READ: &str = "SELECT balance FROM accounts WHERE id = 1";
const LOCK: &str = "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE";
const LOCK_ELSEWHERE: &str = "SELECT balance FROM accounts WHERE id = 2 LIMIT 1 FOR UPDATE";

/// Ample for any reply that doesn't wait, and too short for an eviction.
const A_WHILE: Duration = Duration::from_millis(40);

async fn run(session: &mut Session, statements: &[&str]) {
    for sql in statements {
        let result = session.query(&Query::new(*sql), &[]).await;
        result.unwrap_or_else(|failure| panic!("{sql} got {failure:?}"));
    }
}

async fn session_after(stage: &Stage, statements: &[&str]) -> Session {
    let mut session = sql::connect(stage, Some(0)).await;
    session.patience = Duration::from_secs(10);
    run(&mut session, statements).await;
    session
}

/// All the statements but the last must be answered, and the last only if `is_answered`.
async fn expect(session: &mut Session, statements: &[&str], is_answered: bool) {
    let (last, earlier) = statements.split_last().expect("there is a statement");
    timeout(A_WHILE, run(session, earlier)).await.expect("the earlier statements need not wait");
    let reply = timeout(A_WHILE, session.query(&Query::new(*last), &["23505", "23514"])).await;
    assert_eq!(reply.is_ok(), is_answered, "{statements:?} got {reply:?}");
}

/// Stories of one race each, of which all must pass, and one at least must notice each bug.
fn check<S: AsyncFn(&Stage) + Clone + 'static>(stories: &[S], bugs: &[(&str, usize)]) {
    for (seed, story) in (0..).zip(stories) {
        tell_once(Scenario::story(Stack::Sql, 2, seed), story.clone());
    }
    for &(bug, story) in bugs {
        expose(bug, Stack::Sql, 2, stories[story].clone());
    }
}

/// The node can't tell this from an eviction that it has yet to hear of.
fn while_storage_is_silent(statements: &'static [&str]) -> impl AsyncFn(&Stage) + Clone {
    async move |stage| {
        let mut session = session_after(stage, SET_UP).await;
        let warm_up = ["BEGIN", ENTER, "UPDATE accounts SET note = ''", "ROLLBACK"];
        run(&mut session, &warm_up).await;
        if statements[0] != "BEGIN" {
            run(&mut session, &["BEGIN", "SELECT FROM accounts WHERE id = 3 FOR UPDATE"]).await;
        }
        millis(20).await;
        stage.machine(0).link_to(stage.storage).hold();
        expect(&mut session, statements, false).await;
    }
}

#[test]
fn no_write_is_answered_while_storage_is_silent() {
    let stories = [
        while_storage_is_silent(&["BEGIN", ADD]),
        while_storage_is_silent(&[ADD]),
        while_storage_is_silent(&[ENTER]),
        while_storage_is_silent(&["DELETE FROM accounts WHERE id = 2"]),
        while_storage_is_silent(&["UPDATE accounts SET balance = 0 WHERE id = 9"]),
        while_storage_is_silent(&["COMMIT"]),
        while_storage_is_silent(&[READ]),
        while_storage_is_silent(&[LOCK]),
        while_storage_is_silent(&["UPDATE accounts SET note = 'a' WHERE id = 1 RETURNING 1"]),
        while_storage_is_silent(&["UPDATE accounts SET note = 'a' WHERE id < 2"]),
        while_storage_is_silent(&["UPDATE accounts SET balance = -1 WHERE id = 1"]),
        while_storage_is_silent(&["INSERT INTO accounts VALUES (1)"]),
        while_storage_is_silent(&["INSERT INTO accounts VALUES (1), (9) ON CONFLICT DO NOTHING"]),
        while_storage_is_silent(&["INSERT INTO entries SELECT oid::int FROM pg_namespace"]),
    ];
    check(&stories, &[0, 1].map(|story| ("rule-17-bare-tag-without-round-trip", story)));
}

/// Another transaction has made this change, and its commit is stuck on the way to storage.
fn behind(
    change: &'static str,
    statements: &'static [&str],
    is_answered: bool,
) -> impl AsyncFn(&Stage) + Clone {
    async move |stage| {
        let mut first = session_after(stage, SET_UP).await;
        let mut second = session_after(stage, &["BEGIN", ENTER, "ROLLBACK", "BEGIN"]).await;
        run(&mut first, &["BEGIN", change]).await;
        millis(20).await;
        // Ticks still pass, and the append with this filler does not.
        stage.machine(0).link_to(stage.storage).hold_large_writes(150);
        run(&mut first, &["UPDATE accounts SET note = repeat('f', 150) WHERE id = 5"]).await;
        expect(&mut first, &["COMMIT"], false).await;
        expect(&mut second, statements, is_answered).await;
    }
}

#[test]
fn a_tag_goes_ahead_of_the_commit_under_it_only_if_it_is_the_same_without_that() {
    let (insert, delete) = ("INSERT INTO accounts VALUES (0)", "DELETE FROM accounts WHERE id = 1");
    let stories = [
        behind(ADD, &["UPDATE accounts SET balance = balance - 150 WHERE id = 1"], false),
        behind(ADD, &[ADD, READ], false),
        behind(ADD, &[ADD, "ROLLBACK"], false),
        behind(ADD, &[ADD, ADD_ELSEWHERE, ENTER], true),
        behind(ADD, &["UPDATE accounts SET balance = balance - 50 WHERE id = 1"], true),
        behind(ADD, &["UPDATE accounts SET note = '' WHERE id = 1 AND balance > 50"], true),
        behind(ADD, &["UPDATE accounts SET note = '' WHERE id = 1 AND balance > 150"], false),
        behind(ADD, &["UPDATE accounts SET balance = 1 / (balance - 100) WHERE id = 1"], false),
        behind(ADD, &["UPDATE accounts SET balance = balance - 250 WHERE id = 1"], false),
        behind(ADD, &["UPDATE accounts SET note = '' WHERE id = 1 RETURNING balance"], false),
        behind(ADD, &[LOCK], false),
        behind(ADD, &[ADD, "UPDATE accounts SET balance = balance - 250 WHERE id = 1"], false),
        behind(ADD, &[ADD, "DELETE FROM accounts WHERE id = 1 AND balance > 250"], false),
        behind(
            ADD,
            &[
                ADD,
                "INSERT INTO accounts VALUES (1) ON CONFLICT (id)
                 DO UPDATE SET balance = accounts.balance - 250",
            ],
            false,
        ),
        behind(ADD, &[ADD, "COMMIT"], false),
        behind(insert, &["UPDATE accounts SET note = '' WHERE id = 0"], false),
        behind(delete, &["INSERT INTO accounts VALUES (1)"], false),
        behind(delete, &[ADD], false),
        behind(
            "UPDATE accounts SET owner = 2 WHERE id = 1",
            &["UPDATE accounts SET owner = 2 WHERE id = 1"],
            false,
        ),
    ];
    let bugs = [
        ("rule-18-durable-version-not-tried", 0),
        ("rule-18-postponed-commit-forgotten", 1),
        ("rule-18-rollback-unconfirmed", 2),
    ];
    check(&stories, &bugs);
}

/// Clients beside the node take turns at one row, with storage far away. A turn must take under
/// `most` of storage's round trips.
fn turns(
    transaction: &'static [&str],
    is_pipeline: bool,
    most: f64,
) -> impl AsyncFn(&Stage) + Clone {
    const ONE_WAY: u64 = 10_000;
    const CLIENTS: usize = 16;
    const TURNS_EACH: usize = 6;
    async move |stage| {
        let mut reader = session_after(stage, SET_UP).await;
        let mut clients = join_all((0..CLIENTS).map(|_| session_after(stage, &[]))).await;
        let link = stage.machine(0).link_to(stage.storage);
        for way in [link, link.reverse()] {
            way.set_delay(Delay::micros(ONE_WAY, ONE_WAY));
        }
        let take_turns = async |client: &mut Session| {
            let statements = Vec::from_iter(transaction.iter().copied().map(Statement::plain));
            for _ in 0..TURNS_EACH {
                match is_pipeline {
                    true => client.send(client.begin_attempt(), &statements, true).await.unwrap(),
                    false => run(client, transaction).await,
                }
            }
        };
        let start = now();
        join_all(clients.iter_mut().map(take_turns)).await;
        let round_trips = start.elapsed().as_micros() as f64 / (2 * ONE_WAY) as f64;
        let each = round_trips / (CLIENTS * TURNS_EACH) as f64;
        assert!(each < most, "a turn of {transaction:?} took {each} round trips");
        let balance = reader.query(&Query::new(READ), &[]).await.unwrap();
        assert_eq!(balance, [[(100 + 100 * CLIENTS * TURNS_EACH).to_string()]]);
    }
}

#[test]
fn a_hot_row_is_held_only_through_the_round_trips_that_replies_need() {
    let stories = [
        // Each tag waits for a tick of its own, but not for the last commit.
        turns(&["BEGIN", ADD, ADD_ELSEWHERE, "COMMIT"], false, 3.5),
        // A reply that shows the row waits for the last commit's tick and its flush.
        turns(&["BEGIN", LOCK, ADD, "COMMIT"], false, 4.5),
        turns(&["BEGIN", LOCK, READ, LOCK_ELSEWHERE, ADD, "COMMIT"], true, 0.9),
    ];
    check(&stories, &[]);
}

/// Returns whether the transfer has committed, unless that is unknown.
async fn transfer(session: &mut Session, id: usize) -> Option<bool> {
    let (payer, payee, amount) = (1 + below(5), 1 + below(5), below(80) as i64);
    let mut changes = [(payer, -amount), (payee, amount)];
    changes.sort_unstable();
    let mut statements = vec!["BEGIN".to_owned()];
    for (account, change) in changes {
        let lock = format!("SELECT balance FROM accounts WHERE id = {account} FOR UPDATE");
        statements.extend(one_in(8).then_some(lock));
        statements
            .push(format!("UPDATE accounts SET balance = balance + {change} WHERE id = {account}"));
    }
    let entry = format!("INSERT INTO entries VALUES ({id}, {payer}, {payee}, {amount})");
    statements.insert(pick(&[1, statements.len()]), entry);
    let mut commits = !one_in(10);
    for sql in statements {
        if session.query(&Query::new(sql), &["23514"]).await.is_err() {
            commits = false;
            break;
        }
    }
    let end = Query::new(if commits { "COMMIT" } else { "ROLLBACK" });
    match session.query(&end, &[]).await {
        Err(Failure::Lost) if commits => None,
        result => Some(commits && result.is_ok()),
    }
}

async fn transfers_through_faults(stage: &Stage) {
    const CLIENTS: usize = 8;
    const TRANSFERS_EACH: usize = 60;
    session_after(stage, SET_UP).await;
    let outcomes = RefCell::new(Vec::new());
    let client = async |number| {
        // Most share a node, since only its own transactions pass a commit that isn't durable.
        let connect = || sql::connect(stage, (number > 1 && !one_in(4)).then_some(0));
        let mut session = connect().await;
        for id in number * TRANSFERS_EACH..(number + 1) * TRANSFERS_EACH {
            if !session.is_open() {
                session = connect().await;
            }
            let outcome = transfer(&mut session, id).await;
            outcomes.borrow_mut().push((id, outcome));
        }
    };
    let faults = async {
        for _ in 0..3 {
            baton_host::sleep(random::millis(10..100)).await;
            let node = stage.machine(0);
            node.link_to(stage.storage).hold_large_writes(pick(&[0, 100]));
            baton_host::sleep(random::millis(0..30)).await;
            if one_in(2) {
                node.cut_power()
            } else {
                node.pause()
            }
            millis(600).await;
            stage.heal();
            stage.whole().await;
        }
    };
    join(join_all((0..CLIENTS).map(client)), faults).await;

    let mut auditor = session_after(stage, &[]).await;
    let mut ask = async |sql| auditor.query(&Query::new(sql), &[]).await.unwrap().concat();
    let entered = BTreeSet::from_iter(ask("SELECT id FROM entries").await);
    assert!(entered.len() > CLIENTS * TRANSFERS_EACH / 3, "only {} committed", entered.len());
    for (id, outcome) in outcomes.take() {
        assert!(outcome.is_none_or(|it| it == entered.contains(&id.to_string())), "transfer {id}");
    }
    let unbalanced = "SELECT id FROM accounts WHERE balance < 0 OR balance <> 100
        + (SELECT coalesce(sum(amount), 0) FROM entries WHERE payee = accounts.id)
        - (SELECT coalesce(sum(amount), 0) FROM entries WHERE payer = accounts.id)";
    assert_eq!(ask(unbalanced).await, [""; 0]);
}

#[test]
fn the_books_balance_when_commits_that_others_built_on_are_lost() {
    let seeds = std::env::var("SEEDS").map_or(6, |it| it.parse().expect("SEEDS is a number"));
    for seed in 0..seeds {
        tell_once(Scenario::story(Stack::Sql, 3, seed), transfers_through_faults);
    }
}
