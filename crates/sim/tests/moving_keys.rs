//! Clients change keys, free them and take them again, while others wait for those rows. Each
//! workload keeps its promise through a crash, and breaks it if one of the repairs is taken out.
//! `SEEDS=n` runs more seeds.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use baton_host::{Instant, now, sleep};
use baton_sim::checks::{Checker, Verdict};
use baton_sim::sql::{Query, Session, connect};
use baton_sim::{Cluster, Scenario, Stack, simulate};
use baton_simhost::random::{below, millis, pick};
use futures::future::{join, join_all};

const NODES: usize = 3;
const CLIENTS: usize = 6;
const TRANSACTIONS_EACH: usize = 60;

/// Each statement with the number of rows that it must return, if that is known. `#` stands for 0 or 1.
type Transaction = &'static [(&'static str, Option<usize>)];

#[derive(Clone, Copy)]
struct Workload {
    set_up: &'static [&'static str],
    transactions: &'static [Transaction],
}

/// Clients renumber a list while others write all of its rows, and move orders while others delete
/// their customers. No write may miss a row, and no order may lose its customer.
const LISTS: Workload = Workload { set_up: SET_UP, transactions: TRANSACTIONS };

const SET_UP: &[&str] = &[
    "CREATE TABLE list (place int PRIMARY KEY, name int UNIQUE, votes int)",
    "INSERT INTO list SELECT n, n, 0 FROM generate_series(0, 4) n",
    "CREATE TABLE customers (id int PRIMARY KEY)",
    "CREATE TABLE orders (id serial PRIMARY KEY, state int,
        customer int REFERENCES customers ON DELETE CASCADE)",
    "CREATE INDEX ON orders (customer, state)",
];

/// The list's first row always comes back to its place, so its writers don't deadlock.
const TRANSACTIONS: &[Transaction] = &[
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

/// Everybody wants one parcel, which keeps moving and leaves other rows at the keys that it had.
const PARCEL: Workload = Workload {
    set_up: &[
        "CREATE TABLE parcels (id int PRIMARY KEY, name text UNIQUE)",
        "INSERT INTO parcels VALUES (0, 'wanted')",
    ],
    transactions: &[
        &[("UPDATE parcels SET id = id + 1 WHERE name = 'wanted' RETURNING id", Some(1))],
        &[
            ("UPDATE parcels SET id = id + 1 WHERE name = 'wanted' RETURNING id", Some(1)),
            ("INSERT INTO parcels SELECT id - 1 FROM parcels WHERE name = 'wanted'", None),
        ],
        &[("SELECT id FROM parcels WHERE name = 'wanted' FOR UPDATE", Some(1))],
    ],
};

/// Keys are freed and taken again under snapshots, whose index must still agree with their table.
const BOOKINGS: Workload = Workload {
    set_up: &[
        "CREATE TABLE bookings (room int PRIMARY KEY, guest serial)",
        "CREATE INDEX ON bookings (guest)",
    ],
    transactions: &[
        &[("DELETE FROM bookings WHERE room = #", None)],
        &[
            ("SELECT pg_sleep(0.01) FROM bookings", None),
            ("INSERT INTO bookings VALUES (#) ON CONFLICT DO NOTHING", None),
            (
                "SELECT room FROM bookings WHERE guest >= 0
                 EXCEPT ALL SELECT room FROM bookings WHERE guest + 0 >= 0",
                Some(0),
            ),
        ],
    ],
};

macro_rules! closed_among {
    ($condition:literal) => {
        concat!(
            "WITH found AS (UPDATE jobs SET batch = batch WHERE ",
            $condition,
            " RETURNING batch) SELECT batch FROM found WHERE batch = 1"
        )
    };
}

/// A job is in batch 1 only while that is closed, so no statement may find it there and open.
const BATCHES: Workload = Workload {
    set_up: &[
        "CREATE TABLE jobs (id int PRIMARY KEY, batch int)",
        "CREATE TABLE open (id int PRIMARY KEY)",
        "INSERT INTO jobs VALUES (1, 0)",
        "INSERT INTO open VALUES (0), (1)",
    ],
    transactions: &[
        &[("UPDATE jobs SET batch = 1", None), ("DELETE FROM open WHERE id = 1", None)],
        &[
            ("UPDATE jobs SET batch = 0", None),
            ("INSERT INTO open VALUES (1) ON CONFLICT DO NOTHING", None),
        ],
        &[(closed_among!("batch IN (SELECT id FROM open)"), Some(0))],
        &[(closed_among!("(SELECT jobs.batch) IN (SELECT id FROM open)"), Some(0))],
        &[(closed_among!("EXISTS (SELECT FROM (TABLE open) o WHERE o.id = batch)"), Some(0))],
    ],
};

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

async fn client(cluster: &Rc<Cluster>, workload: Workload, commits: &Cell<usize>) -> Verdict {
    let mut session = connect(cluster, None).await;
    for _ in 0..TRANSACTIONS_EACH {
        if !session.is_open() {
            session = connect(cluster, None).await;
        }
        let has_committed = transact(&mut session, pick(workload.transactions)).await?;
        commits.update(|commits| commits + usize::from(has_committed));
    }
    Ok(())
}

async fn run_through_a_crash(cluster: &Rc<Cluster>, workload: Workload) -> Verdict {
    let (mut session, commits) = (connect(cluster, None).await, Cell::new(0));
    for sql in workload.set_up {
        session.query(&Query::new(*sql), &[]).await.expect("the cluster is whole");
    }
    let crash = async {
        sleep(millis(0..500)).await;
        cluster.machine(below(NODES)).kill();
        sleep(millis(0..500)).await;
        cluster.heal();
    };
    let (verdicts, ()) =
        join(join_all((0..CLIENTS).map(|_| client(cluster, workload, &commits))), crash).await;
    verdicts.into_iter().collect::<Verdict>()?;
    assert!(commits.get() > CLIENTS * TRANSACTIONS_EACH / 2, "only {commits:?} committed");
    Ok(())
}

/// One client keeps replacing a seat, slowly, while the others vote for whichever is there.
async fn replace_under_voters(cluster: &Rc<Cluster>) -> Verdict {
    /// Time enough for a vote to reach its row.
    const JOURNEY: Duration = Duration::from_millis(20);
    const HOLD: Duration = Duration::from_millis(40);
    let mut session = connect(cluster, None).await;
    let set_up = [
        "CREATE TABLE seat (id int PRIMARY KEY, term int, votes int)",
        "INSERT INTO seat VALUES (1, NULL, 0)",
    ];
    for sql in set_up {
        session.query(&Query::new(sql), &[]).await.expect("the cluster is whole");
    }
    // When each replacement was sent, and when it was answered.
    let terms = RefCell::new(Vec::<(Instant, Option<Instant>)>::new());
    let replace = async {
        for term in 0..20 {
            sleep(millis(0..60)).await;
            let sql = "WITH old AS (DELETE FROM seat RETURNING id)
                INSERT INTO seat SELECT id, $1, 0 FROM old WHERE pg_sleep($2::float8 * id)::text = ''";
            terms.borrow_mut().push((now(), None));
            let query = Query::new(sql).bind(term).bind(HOLD.as_secs_f64());
            session.query(&query, &[]).await.expect("the cluster is whole");
            terms.borrow_mut()[term].1 = Some(now());
        }
    };
    let vote = async |_| {
        let mut session = connect(cluster, None).await;
        let sql = "UPDATE seat SET votes = votes + 1 WHERE id = 1 RETURNING coalesce(term, -1)";
        for _ in 0..TRANSACTIONS_EACH {
            sleep(millis(0..20)).await;
            let sent = now();
            let rows = session.query(&Query::new(sql), &[]).await.expect("the cluster is whole");
            let terms = terms.borrow();
            let is_right = match rows.first().map(|row| row[0].parse::<usize>()) {
                Some(Ok(term)) => sent + JOURNEY >= terms[term].0 + HOLD,
                Some(Err(_)) => true,
                None => terms.last().is_some_and(|(_, end)| end.is_none_or(|end| end >= sent)),
            };
            if !is_right {
                let detail =
                    format!("a vote from {sent:?} gave {rows:?}, with the terms {terms:?}");
                return Err(Checker::Isolation.violation(detail));
            }
        }
        Ok(())
    };
    join(join_all((0..CLIENTS).map(vote)), replace).await.0.into_iter().collect()
}

/// `story` must pass, and each of `bugs` must make it fail.
fn check(story: impl AsyncFn(&Rc<Cluster>) -> Verdict + Copy + 'static, bugs: &[&str]) {
    let run =
        |seed, bug| simulate(Scenario::story(Stack::Sql, NODES, seed).with_bug(bug), story).verdict;
    let seeds =
        std::env::var("SEEDS").map_or(40, |seeds| seeds.parse().expect("SEEDS is a number"));
    for seed in 0..seeds {
        run(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    for &bug in bugs {
        let mut violations = (0..40).filter_map(|seed| run(seed, Some(bug)).err());
        assert!(violations.any(|it| it.checker == Checker::Isolation), "{bug} went unnoticed");
    }
}

#[test]
fn no_write_misses_a_row_whose_key_moves() {
    let bugs = [
        "shifted-row-taken-for-written",
        "write-by-key-gives-up-a-moved-row",
        "moved-child-not-followed",
    ];
    check(async |cluster| run_through_a_crash(cluster, LISTS).await, &bugs);
}

#[test]
fn every_waiter_finds_a_row_that_keeps_moving() {
    let bugs = ["row-followed-before-its-timestamp"];
    check(async |cluster| run_through_a_crash(cluster, PARCEL).await, &bugs);
}

#[test]
fn a_retaken_key_does_not_answer_for_its_old_row() {
    let bugs = ["key-retaken-under-a-snapshot"];
    check(async |cluster| run_through_a_crash(cluster, BOOKINGS).await, &bugs);
}

#[test]
fn a_recheck_matches_no_rows_that_never_stood_together() {
    check(async |cluster| run_through_a_crash(cluster, BATCHES).await, &["recheck-matches-afresh"]);
}

#[test]
fn a_waiter_takes_no_new_row_and_misses_no_row_that_stayed() {
    check(replace_under_voters, &["waiter-takes-a-new-row"]);
}
