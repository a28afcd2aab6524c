//! Shared locks, which a node holds as a group, beside those who want the same rows for themselves.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use baton_host::{Instant, now, sleep};
use baton_simhost::random::{below, millis, one_in, pick};
use baton_simhost::{Delay, times_reached};
use futures::future::join_all;

use crate::faults::*;
use crate::harness::*;

const SCHEMA: &str = "CREATE TABLE account (id int PRIMARY KEY, balance int);
    CREATE TABLE entry (id bigint PRIMARY KEY, account int REFERENCES account);
    INSERT INTO account SELECT g, 0 FROM generate_series(1, 6) g";

async fn start(count: u16) -> (Cluster, Vec<Node>) {
    let (cluster, mut nodes) = (Cluster::new(), Vec::new());
    for id in 1..=count {
        nodes.push(cluster.start_node(id).await);
    }
    nodes[0].connect().await.run(SCHEMA).await;
    (cluster, nodes)
}

#[test]
fn a_lock_that_nobody_holds_is_free_however_often_it_was_shared() {
    let row = |mode| format!("SELECT true FROM account WHERE id = 1 FOR {mode} NOWAIT");
    let advisory = |mode| format!("SELECT pg_try_advisory_xact_lock{mode}(1)");
    for [shared, sole] in [["SHARE", "UPDATE"].map(row), ["_shared", ""].map(advisory)] {
        baton_simhost::run(1, async move {
            let (_, nodes) = start(1).await;
            let [mut first, mut second] = [nodes[0].connect().await, nodes[0].connect().await];
            first.run(&format!("BEGIN; {shared}")).await;
            second.run(&format!("BEGIN; {shared}; COMMIT")).await;
            first.run("COMMIT").await;
            assert_eq!(times_reached("lock-group-founded"), 1);
            // A cell has room for about 390 lockers.
            for (turn, sql) in [shared, sole].iter().cycle().take(1000).enumerate() {
                let answer = first.ask(&format!("BEGIN; {sql}; ROLLBACK")).await;
                assert_eq!(answer, "BEGIN, t, SELECT 1, ROLLBACK", "turn {turn}: {sql}");
            }
        });
    }
}

/// Each node's empty group stays in the cell, so the writer must end them faster than they are founded.
#[test]
fn sparse_sharers_on_distant_nodes_do_not_starve_a_writer() {
    baton_simhost::run(1, async {
        let (cluster, nodes) = start(8).await;
        let machines = Vec::from_iter(nodes.iter().map(|it| it.machine).chain([cluster.storage()]));
        for &from in &machines {
            machines.iter().for_each(|&to| from.link_to(to).set_delay(Delay::micros(1200, 1300)));
        }
        let end = now() + Duration::from_secs(4);
        let share = "BEGIN; SELECT FROM account WHERE id = 1 FOR KEY SHARE";
        let refer = async |node: &Node| {
            let mut session = node.connect().await;
            while now() < end {
                session.run(share).await;
                session.run("COMMIT").await;
                sleep(millis(0..60)).await;
            }
        };
        let lock = async {
            let (mut session, mut longest) = (nodes[0].connect().await, Duration::ZERO);
            while now() < end {
                // The others now find a sharer, and so found their groups.
                session.run(share).await;
                sleep(Duration::from_millis(500)).await;
                session.run("COMMIT").await;
                let began = now();
                session.run("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE; COMMIT").await;
                longest = longest.max(began.elapsed());
            }
            longest
        };
        let (_, longest) = futures::join!(join_all(nodes.iter().map(refer)), lock);
        assert!(longest < Duration::from_secs(1), "the writer waited {longest:?}");
    });
}

/// Such a worker meets rows that several commits of one other node have written in turn.
#[test]
fn workers_that_skip_locked_rows_lose_no_update() {
    for seed in seeds(5..8) {
        baton_simhost::run(seed, async move {
            let (_, nodes) = start(3).await;
            let (end, total) = (now() + Duration::from_secs(3), Cell::new(0));
            let work = async |node: &Node| {
                let mut session = node.connect().await;
                while now() < end {
                    session.run("BEGIN; SELECT pg_current_xact_id()").await;
                    sleep(millis(0..3)).await;
                    let choice = match one_in(2) {
                        true => {
                            let mode = pick(&["UPDATE", "UPDATE", "NO KEY UPDATE", "KEY SHARE"]);
                            format!("ORDER BY id LIMIT 1 FOR {mode} SKIP LOCKED")
                        }
                        false => format!("WHERE id = {} FOR UPDATE", 1 + below(6)),
                    };
                    let found = session.attempt(&format!("SELECT id FROM account {choice}")).await;
                    if let Some((id, _)) = found.unwrap().split_once(',') {
                        let add =
                            format!("UPDATE account SET balance = balance + 1 WHERE id = {id}");
                        session.run(&add).await;
                        total.set(total.get() + 1);
                    }
                    session.run("COMMIT").await;
                }
            };
            join_all(nodes.iter().cycle().take(15).map(work)).await;
            let sum = nodes[0].connect().await.ask("SELECT sum(balance) FROM account").await;
            assert_eq!(sum, format!("{}, SELECT 1", total.get()));
        });
    }
}

const MODES: [&str; 4] = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"];
/// The first two are rows, and the last is an advisory lock.
const TARGETS: usize = 3;

/// One request for a lock, as its client saw it.
#[derive(Clone, Copy, Debug)]
struct Request {
    transaction: usize,
    target: usize,
    /// An index of [`MODES`].
    mode: usize,
    asked: Instant,
    answered: Instant,
    is_granted: bool,
    /// It would not wait, and was told that the lock was taken.
    is_declined: bool,
    /// When the client began to give it up, and when it knew that it had.
    released: Option<(Instant, Instant)>,
    /// Its session was still there after that.
    is_sure: bool,
}

impl Request {
    fn conflicts_with(&self, other: &Self) -> bool {
        self.transaction != other.transaction
            && self.target == other.target
            && self.mode + other.mode >= 3
    }
}

struct Locker<'r> {
    session: Connection,
    transaction: usize,
    open: Vec<Request>,
    record: &'r RefCell<Vec<Request>>,
}

impl Locker<'_> {
    async fn lock(&mut self) -> Result<(), Failure> {
        let (target, waits, asked) = (below(TARGETS), one_in(2), now());
        let (mode, sql) = if target == TARGETS - 1 {
            let (mode, suffix) = if one_in(4) { (3, "") } else { (1, "_shared") };
            let prefix = if waits { "" } else { "try_" };
            (mode, format!("SELECT pg_{prefix}advisory_xact_lock{suffix}(1)"))
        } else {
            let mode = pick(&[0, 0, 0, 0, 1, 1, 1, 2, 3]);
            let wait = if waits { "" } else { pick(&["NOWAIT", "SKIP LOCKED"]) };
            (
                mode,
                format!("SELECT FROM account WHERE id = 1 + {target} FOR {} {wait}", MODES[mode]),
            )
        };
        let answer = self.session.attempt(&sql).await;
        let is_declined = match &answer {
            Ok(answer) => answer == "SELECT 0" || answer.starts_with('f'),
            Err(failure) => *failure == Failure::Error("55P03".into()),
        };
        self.open.push(Request {
            transaction: self.transaction,
            target,
            mode,
            asked,
            answered: now(),
            is_granted: answer.is_ok() && !is_declined,
            is_declined,
            released: None,
            is_sure: false,
        });
        answer.map(drop)
    }

    /// Runs a statement that gives up all but the first `kept` locks.
    async fn release(&mut self, kept: usize, sql: &str) -> Result<(), Failure> {
        let began = now();
        let answer = self.session.attempt(sql).await;
        let (released, is_sure) = (Some((began, now())), answer.is_ok());
        let ended = self.open.drain(kept..).map(|it| Request { released, is_sure, ..it });
        self.record.borrow_mut().extend(ended);
        answer.map(drop)
    }

    async fn take_a_few_locks(&mut self) -> Result<(), Failure> {
        let start = pick(&["", "SELECT pg_current_xact_id()"]);
        self.session.attempt(&format!("BEGIN; SET LOCAL deadlock_timeout = 20; {start}")).await?;
        for _ in 0..=below(3) {
            let kept = self.open.len();
            self.session.attempt("SAVEPOINT s").await?;
            let failed = self.lock().await.is_err();
            sleep(millis(0..3)).await;
            if failed || one_in(4) {
                self.release(kept, "ROLLBACK TO s").await?;
            }
        }
        self.release(0, "COMMIT").await
    }
}

/// Checks that no two held conflicting locks at once, and with `is_calm` that every refusal had a cause.
fn check_locks(record: &[Request], is_calm: bool) {
    for (own, (let_go, _)) in record.iter().filter_map(|it| Some((it, it.released?))) {
        let mut rivals = record.iter().filter(|it| it.conflicts_with(own));
        if own.is_granted && own.is_sure {
            let is_within = |it: &&Request| it.asked > own.answered && it.answered < let_go;
            let intruder = rivals.find(|it| it.is_granted && is_within(it));
            assert!(intruder.is_none(), "{own:?} was held, and yet {intruder:?}");
        } else if own.is_declined && is_calm {
            let overlaps = |it: &Request| {
                it.asked <= own.answered && it.released.is_none_or(|(_, end)| end >= own.asked)
            };
            assert!(rivals.any(overlaps), "nobody was in the way of {own:?}");
        }
    }
}

/// Adds an entry, or takes an account away from under its entries, or brings it back.
async fn change_a_family(session: &mut Connection, entry: usize) -> Result<(), Failure> {
    let id = 3 + below(2);
    let change = match below(12) {
        0 => format!("DELETE FROM entry WHERE account = {id}; DELETE FROM account WHERE id = {id}"),
        1 => format!(
            "DELETE FROM entry WHERE account = {id}; UPDATE account SET id = 100 + {entry} WHERE id = {id}"
        ),
        2..=4 => format!("INSERT INTO account VALUES ({id}, 0) ON CONFLICT DO NOTHING"),
        5 => format!("UPDATE account SET balance = balance + 1 WHERE id = {id}"),
        _ => format!("INSERT INTO entry VALUES ({entry}, {id})"),
    };
    let level = pick(&["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]);
    let begin = format!("BEGIN ISOLATION LEVEL {level}; SET LOCAL deadlock_timeout = 20");
    if session.attempt(&format!("{begin}; {change}")).await.is_ok() {
        sleep(millis(0..3)).await;
    }
    if session.attempt("COMMIT").await == Err(Failure::Closed) {
        return Err(Failure::Closed);
    }
    let orphans = "SELECT id FROM entry WHERE account NOT IN (SELECT id FROM account)";
    assert_eq!(session.attempt(orphans).await?, "SELECT 0", "orphans");
    Ok(())
}

#[test]
fn locks_exclude_each_other_and_no_entry_loses_its_account() {
    for seed in seeds(1..3) {
        baton_simhost::run(seed, async move {
            let ((cluster, nodes), is_calm) = (start(3).await, seed % 2 == 0);
            let end = now() + Duration::from_secs(if is_calm { 3 } else { 8 });
            let (record, serial) = (RefCell::default(), Cell::new(0));
            let work = async |node: &Node| {
                while now() < end {
                    sleep(millis(1..50)).await;
                    let Ok(session) = node.connect_with(&[("user", "baton")]).await else {
                        continue;
                    };
                    let mut it =
                        Locker { session, transaction: 0, open: Vec::new(), record: &record };
                    let mut outcome = Ok(());
                    while now() < end && outcome.is_ok() {
                        it.transaction = serial.replace(serial.get() + 1);
                        outcome = match one_in(2) {
                            true => it.take_a_few_locks().await,
                            false => change_a_family(&mut it.session, it.transaction).await,
                        };
                        sleep(millis(0..10)).await;
                    }
                }
            };
            let faults = keep_failing(&cluster, &nodes, if is_calm { now() } else { end });
            futures::join!(join_all(nodes.iter().cycle().take(12).map(work)), faults);
            check_locks(&record.borrow(), is_calm);
            assert!(times_reached("waiter-outwaits-a-groups-member") > 0);
        });
    }
}

#[test]
fn a_sharer_under_a_blanket_goes_ahead_of_those_who_wait_for_it() {
    const LOCK: &str = "SELECT balance FROM account WHERE id = 1 FOR UPDATE; COMMIT";
    let answers = async || {
        let node = Cluster::new().start_node(1).await;
        let [mut sharer, mut holder, mut waiter] =
            [node.connect().await, node.connect().await, node.connect().await];
        sharer
            .run(
                "CREATE TABLE account (id int PRIMARY KEY, balance int);
                CREATE TABLE entry (account int REFERENCES account);
                INSERT INTO account SELECT generate_series(1, 200), 0",
            )
            .await;
        for key in 1..=200 {
            sharer.run(&format!("INSERT INTO entry VALUES ({key})")).await;
        }
        sharer.run("BEGIN; INSERT INTO entry VALUES (1)").await;
        holder.run("BEGIN; UPDATE account SET balance = balance + 1 WHERE id = 1").await;
        waiter.start_waiting(&format!("BEGIN; {LOCK}")).await;
        sharer.start_waiting(LOCK).await;
        holder.run("COMMIT").await;
        format!("{} {}", sharer.answer().await, waiter.answer().await)
    };
    assert!(!with_bug(None, answers()).contains("ERROR"));
    assert!(with_bug(Some("rule-28-sharer-loses-its-turn"), answers()).contains("40P01"));
}
