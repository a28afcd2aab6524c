//! Clients renumber a list while others write all of its rows, and move orders while others delete
//! their customers. No write may miss a row, and no order may lose its customer.
//! `SEEDS=n` runs more seeds.

use std::cell::Cell;
use std::rc::Rc;

use baton_host::sleep;
use baton_sim::checks::{Checker, Verdict};
use baton_sim::sql::{Query, Session, connect};
use baton_sim::{Cluster, Scenario, Stack, simulate};
use baton_simhost::random::{below, millis, pick};
use futures::future::{join, join_all};

const NODES: usize = 3;
const CLIENTS: usize = 6;
const TRANSACTIONS_EACH: usize = 60;

const SET_UP: &[&str] = &[
    "CREATE TABLE list (place int PRIMARY KEY, name int UNIQUE, votes int)",
    "INSERT INTO list SELECT n, n, 0 FROM generate_series(0, 4) n",
    "CREATE TABLE customers (id int PRIMARY KEY)",
    "CREATE TABLE orders (id serial PRIMARY KEY, state int,
        customer int REFERENCES customers ON DELETE CASCADE)",
    "CREATE INDEX ON orders (customer, state)",
];

/// Each statement with the number of rows that it must return, if that is known. `#` stands for a
/// customer. The list's first row always comes back to its place, so its writers don't deadlock.
const TRANSACTIONS: &[&[(&str, Option<usize>)]] = &[
    &[
        ("UPDATE list SET place = -1 - place RETURNING name", Some(5)),
        (
            "UPDATE list SET place = sign(-1 - place) * ((-1 - place) % 4 + 1) RETURNING name",
            Some(5),
        ),
    ],
    &[("UPDATE list SET votes = votes + 1 RETURNING name", Some(5))],
    &[("UPDATE list SET votes = votes WHERE place = 0 RETURNING name", Some(1))],
    &[("SELECT name FROM list FOR UPDATE", Some(5))],
    &[("SELECT DISTINCT votes FROM list WHERE name >= 0", Some(1))],
    &[
        ("INSERT INTO customers VALUES (#) ON CONFLICT DO NOTHING", None),
        ("INSERT INTO orders (state, customer) SELECT 0, # FROM generate_series(1, 20)", None),
    ],
    &[("UPDATE orders SET id = -id WHERE id = (SELECT max(id) FROM orders)", None)],
    &[("UPDATE orders SET state = state - 1 WHERE id = (SELECT max(id) FROM orders)", None)],
    &[("DELETE FROM customers WHERE id = #", None), (ORPHANS, Some(0))],
];
const ORPHANS: &str = "SELECT id FROM orders WHERE customer NOT IN (SELECT id FROM customers)";

/// Says whether the transaction committed.
async fn transact(session: &mut Session, steps: &[(&str, Option<usize>)]) -> Verdict<bool> {
    let level = pick(&["READ COMMITTED", "READ COMMITTED", "READ COMMITTED", "REPEATABLE READ"]);
    let (begin, customer) = (format!("BEGIN ISOLATION LEVEL {level}"), below(2).to_string());
    for &(sql, count) in [&[(&*begin, None)], steps, &[("COMMIT", None)]].concat().iter() {
        let query = Query::new(sql.replace('#', &customer));
        let Ok(rows) = session.query(&query, &["23503"]).await else {
            let _ = session.query(&Query::new("ROLLBACK"), &[]).await;
            return Ok(false);
        };
        if count.is_some_and(|count| count != rows.len()) {
            return Err(Checker::Isolation.violation(format!("at {level}, {sql} gave {rows:?}")));
        }
        sleep(millis(0..3)).await;
    }
    Ok(true)
}

async fn client(cluster: &Rc<Cluster>, commits: &Cell<usize>) -> Verdict {
    let mut session = connect(cluster, None).await;
    for _ in 0..TRANSACTIONS_EACH {
        if !session.is_open() {
            session = connect(cluster, None).await;
        }
        let has_committed = transact(&mut session, pick(TRANSACTIONS)).await?;
        commits.update(|commits| commits + usize::from(has_committed));
    }
    Ok(())
}

async fn move_keys_under_waiters(cluster: &Rc<Cluster>) -> Verdict {
    let (mut session, commits) = (connect(cluster, None).await, Cell::new(0));
    for sql in SET_UP {
        session.query(&Query::new(*sql), &[]).await.expect("the cluster is whole");
    }
    let crash = async {
        sleep(millis(0..500)).await;
        cluster.machine(below(NODES)).kill();
        sleep(millis(0..500)).await;
        cluster.heal();
    };
    let (verdicts, ()) =
        join(join_all((0..CLIENTS).map(|_| client(cluster, &commits))), crash).await;
    verdicts.into_iter().collect::<Verdict>()?;
    assert!(commits.get() > CLIENTS * TRANSACTIONS_EACH / 2, "only {commits:?} committed");
    Ok(())
}

#[test]
fn no_write_misses_a_row_whose_key_moves() {
    let seeds =
        std::env::var("SEEDS").map_or(40, |seeds| seeds.parse().expect("SEEDS is a number"));
    for seed in 0..seeds {
        let run = simulate(Scenario::story(Stack::Sql, NODES, seed), move_keys_under_waiters);
        run.verdict.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}
