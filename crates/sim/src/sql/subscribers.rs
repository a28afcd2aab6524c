//! Consumers of the change feed. Each makes a slot under load, and keeps a copy of the tables from its stream.
//!
//! It reconnects at random, to any node or proxy, and from the end or the middle of a transaction. Now and then it
//! takes a snapshot with a position, follows the stream to just there, and compares. The history has the order in
//! which it got the writes, for `checks::feed`.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{now, sleep, timeout};
use baton_model::LifeId;
use baton_pgoutput::{Datum, Frame, Lsn, Message, Time, Tuple};
use baton_simhost::random::{millis, one_in};

use super::connection::{Connection, Failure, Protocol, Rows};
use super::session::register;
use super::{Query, wallets};
use crate::checks::{Checker, Verdict, Violation, require};
use crate::cluster::Cluster;
use crate::history::Register;

pub(super) const SCHEMA: &[&str] = &["CREATE PUBLICATION everything FOR ALL TABLES"];

/// The first column of each is unique. Other tables are rewritten by DDL, which the feed doesn't carry.
const COPIED: [&str; 6] = ["ledger", "claims", "seats", "children", "accounts", "transfers"];
const PATIENCE: Duration = Duration::from_secs(20);
/// What faults, and a claim that has yet to be given up, may lead to.
const PASSING: [&str; 9] =
    ["40001", "53100", "55006", "55P03", "57P01", "57P02", "57P03", "58000", "58030"];

/// Rows by their table and their first column.
type Tables = BTreeMap<(String, String), Vec<String>>;

enum Trouble {
    Passing,
    /// The slot waits for an operator.
    InDoubt,
    Wrong(Violation),
}

impl From<Violation> for Trouble {
    fn from(violation: Violation) -> Self {
        Self::Wrong(violation)
    }
}

impl From<Failure> for Trouble {
    fn from(failure: Failure) -> Self {
        match failure.code() {
            Some("55000") if matches!(&failure, Failure::Refused { message, .. } if message.contains("is in doubt")) => {
                Self::InDoubt
            }
            Some(code) if !PASSING.contains(&code) => {
                Checker::Feed.violation(format!("a consumer got {failure:?}")).into()
            }
            _ => Self::Passing,
        }
    }
}

struct Subscriber<'c> {
    cluster: &'c Cluster,
    slot: String,
    copy: Tables,
    /// The copy has just the transactions whose commits are below this.
    position: Lsn,
    /// It may ask to resume here, within the next transaction.
    resumes_at: Lsn,
    writes: Vec<Register>,
    /// The cluster's, before the slot was made or last resumed.
    last_life: LifeId,
}

/// A copy of the database skips lives too, which is no cause for doubt in the original.
fn last_life(cluster: &Cluster) -> LifeId {
    let saved = cluster.saved_lives.borrow();
    let lives = cluster.mirrors().into_iter().filter_map(|it| saved.get(&it).copied());
    lives.max().expect("storage has admitted a life")
}

fn is_copied(table: &str) -> bool {
    COPIED.contains(&table) || has_registers(table)
}

fn has_registers(table: &str) -> bool {
    table == "registers" || table.starts_with("part_")
}

/// Without the columns that DDL adds to the registers and drops again, which the feed doesn't carry either.
fn lasting(table: &str, mut row: Vec<String>) -> Vec<String> {
    row.truncate(if has_registers(table) { 5 } else { row.len() });
    row
}

fn texts(tuple: &Tuple) -> Vec<String> {
    let text = |datum| match datum {
        Datum::Text(text) => String::from_utf8_lossy(text).into_owned(),
        _ => String::new(),
    };
    tuple.values().map(text).collect()
}

pub(super) async fn ask(connection: &mut Connection, sql: &str) -> Result<Rows, Failure> {
    timeout(PATIENCE, connection.query(&Query::new(sql))).await.unwrap_or(Err(Failure::Lost))
}

pub(super) async fn open(
    cluster: &Cluster,
    is_for_replication: bool,
) -> Result<Connection, Failure> {
    let setting = is_for_replication.then_some(("replication", "database"));
    let opening =
        Connection::open(cluster.sql_address(cluster.any_entrance()), Protocol::Simple, setting);
    timeout(PATIENCE, opening).await.unwrap_or(Err(Failure::Lost))
}

/// Makes a slot, and reads the tables as of its position.
async fn snapshot(cluster: &Cluster, slot: &str) -> Result<(Lsn, Tables), Failure> {
    const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
    let create = |snapshot| {
        format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput (SNAPSHOT '{snapshot}')")
    };
    let (mut maker, mut other) = (open(cluster, true).await?, None);
    let (made, reader) = if one_in(2) {
        ask(&mut maker, BEGIN).await?;
        (ask(&mut maker, &create("use")).await?, &mut maker)
    } else {
        let made = ask(&mut maker, &create("export")).await?;
        let reader = other.insert(open(cluster, false).await?);
        ask(reader, BEGIN).await?;
        // It goes with its maker's node.
        let imported = ask(reader, &format!("SET TRANSACTION SNAPSHOT '{}'", made[0][2])).await;
        imported.map_err(|it| if it.code() == Some("42704") { Failure::Lost } else { it })?;
        (made, reader)
    };
    let mut tables = Tables::new();
    for table in ask(reader, "SELECT tablename FROM pg_publication_tables").await?.concat() {
        if is_copied(&table) {
            let rows = ask(reader, &format!("SELECT * FROM {table}")).await?;
            tables.extend(
                rows.into_iter().map(|row| ((table.clone(), row[0].clone()), lasting(&table, row))),
            );
        }
    }
    Ok((made[0][1].parse().expect("a position"), tables))
}

/// Repeats `work` through the faults.
async fn persist<T>(mut work: impl AsyncFnMut() -> Result<T, Trouble>) -> Verdict<T> {
    loop {
        match work().await {
            Ok(output) => return Ok(output),
            Err(Trouble::Wrong(violation)) => return Err(violation),
            Err(Trouble::InDoubt) => {
                return Err(Checker::Feed.violation("a slot is in doubt".to_owned()));
            }
            Err(Trouble::Passing) => sleep(millis(1..100)).await,
        }
    }
}

fn new_name() -> String {
    format!("slot_{:x}", baton_host::random_u64())
}

impl Subscriber<'_> {
    fn apply(
        &mut self,
        table: &str,
        old: Option<Vec<String>>,
        new: Option<Vec<String>>,
    ) -> Verdict {
        let key = |row: &Vec<String>| (table.to_owned(), row[0].clone());
        let before = old.as_ref().map(|old| self.copy.remove(&key(old)));
        require!(Checker::Feed, before != Some(None), "{table} has no row {old:?} to change");
        let Some(new) = new.map(|new| lasting(table, new)) else { return Ok(()) };
        if let (true, Some(Some(before))) = (has_registers(table), before) {
            let (before, next) = (register(&before), register(&new));
            let follows = next.version == before.version + 1;
            require!(Checker::Feed, follows || next == before, "{next:?} came after {before:?}");
            self.writes.extend(follows.then_some(next));
        }
        let other = self.copy.insert(key(&new), new);
        require!(Checker::Feed, other.is_none(), "{table} had the row {other:?} already");
        Ok(())
    }

    /// Follows the stream on one connection, for a while or until the copy is at `goal`.
    async fn follow(&mut self, goal: Lsn) -> Result<(), Trouble> {
        let (mut connection, until) = (open(self.cluster, true).await?, now() + millis(0..1500));
        let (slot, from) = (&self.slot, self.position.max(self.resumes_at));
        let options = "(proto_version '1', publication_names 'everything')";
        let start = Query::new(format!("START_REPLICATION SLOT {slot} LOGICAL {from} {options}"));
        connection.send(&[&start], None).await.map_err(Failure::from)?;
        let (mut names, mut changes, mut last) = (BTreeMap::new(), Vec::new(), Lsn(0));
        while self.position < goal {
            let data =
                timeout(PATIENCE, connection.next_data()).await.unwrap_or(Err(Failure::Lost))?;
            let (at, message) = match Frame::decode(data).expect("a frame") {
                Frame::Data { start, message, .. } => {
                    (start, Message::decode(message).expect("a message"))
                }
                Frame::Keepalive { end, .. } if changes.is_empty() => {
                    self.position = self.position.max(end.min(goal));
                    self.confirm(&mut connection).await?;
                    continue;
                }
                _ => continue,
            };
            if at != Lsn(0) {
                require!(
                    Checker::Feed,
                    at.0 >= last.0 + 8 || matches!(message, Message::Begin { .. }),
                    "{at} came after {last}"
                );
                last = at;
            }
            match message {
                Message::Begin { commit, .. } => {
                    let position = self.position;
                    require!(
                        Checker::Feed,
                        commit >= position,
                        "the commit at {commit} came after {position}"
                    );
                    if commit >= goal {
                        self.position = goal;
                    }
                }
                Message::Relation(table) => drop(names.insert(table.oid, table.name)),
                Message::Insert { table, new } => changes.push((table, None, Some(texts(&new)))),
                Message::Update { table, old, new } => {
                    let old = old.as_ref().map_or(&new, |old| old.tuple());
                    changes.push((table, Some(texts(old)), Some(texts(&new))));
                }
                Message::Delete { table, old } => {
                    changes.push((table, Some(texts(old.tuple())), None))
                }
                Message::Commit { end, .. } => {
                    for (table, _, new) in &changes {
                        let table: &String = &names[table];
                        let is_possible =
                            new.as_ref().is_none_or(|it| wallets::is_possible(table, it));
                        require!(Checker::Feed, is_possible, "{table} never had the row {new:?}");
                    }
                    for (table, old, new) in changes.drain(..).filter(|it| is_copied(&names[&it.0]))
                    {
                        self.apply(&names[&table], old, new)?;
                    }
                    self.position = end;
                    self.confirm(&mut connection).await?;
                }
                _ => {}
            }
            if now() > until && at != Lsn(0) {
                self.resumes_at = if changes.is_empty() { self.position } else { at };
                break;
            }
        }
        Ok(())
    }

    async fn confirm(&self, connection: &mut Connection) -> Result<(), Failure> {
        if one_in(4) {
            let (at, mut bytes) = (self.position, Vec::new());
            Frame::Status {
                written: at,
                flushed: at,
                applied: at,
                time: Time(0),
                wants_reply: false,
            }
            .encode(&mut bytes);
            connection.send_data(&bytes).await?;
        }
        Ok(())
    }

    /// Does what an operator would who knows that no commit was lost. Only a skip of lives may make that necessary.
    async fn resume(&mut self) -> Result<(), Trouble> {
        let last_life = last_life(self.cluster);
        if !last_life.has_skipped_since(self.last_life) {
            return Err(Trouble::InDoubt);
        }
        let sql = format!("SELECT baton_resume_slot('{}')", self.slot);
        ask(&mut open(self.cluster, false).await?, &sql).await?;
        self.last_life = last_life;
        Ok(())
    }

    async fn reach(&mut self, goal: Lsn) -> Verdict {
        require!(Checker::Feed, self.position <= goal, "the stream has gone back to {goal}");
        while self.position < goal {
            let follow = async || match self.follow(goal).await {
                Err(Trouble::InDoubt) => self.resume().await,
                outcome => outcome,
            };
            persist(follow).await?;
        }
        Ok(())
    }

    /// Rule 7.
    async fn compare(&mut self) -> Verdict {
        let take = async || Ok(snapshot(self.cluster, &format!("{} TEMPORARY", new_name())).await?);
        let (goal, tables) = persist(take).await?;
        self.reach(goal).await?;
        let mut keys = self.copy.keys().chain(tables.keys());
        let wrong = keys.find(|key| self.copy.get(key) != tables.get(key));
        let rows = wrong.map(|key| (key, self.copy.get(key), tables.get(key)));
        require!(
            Checker::Feed,
            wrong.is_none(),
            "at {goal}, the copy and the table differ: {rows:?}"
        );
        Ok(())
    }

    /// Rule 6.
    async fn catch_up(&mut self) -> Verdict {
        let look = async || {
            let mut connection = open(self.cluster, false).await?;
            let seen = ask(&mut connection, "SELECT key, version, writer FROM registers").await?;
            Ok((seen, ask(&mut connection, "SELECT pg_current_wal_lsn()").await?))
        };
        let (seen, goal) = persist(look).await?;
        self.reach(goal[0][0].parse().expect("a position")).await?;
        let rows = self.copy.iter().filter(|((table, _), _)| has_registers(table));
        let versions =
            BTreeMap::from_iter(rows.map(|(_, row)| register(row)).map(|it| (it.key, it.version)));
        let late = seen.iter().map(|row| register(row)).find(|it| versions[&it.key] < it.version);
        require!(Checker::Feed, late.is_none(), "{late:?} was not in the stream by {goal:?}");
        Ok(())
    }

    async fn keep_up(&mut self) -> Verdict {
        while self.cluster.pace.turn().await {
            sleep(millis(0..200)).await;
            if one_in(3) { self.compare().await? } else { self.catch_up().await? }
        }
        self.compare().await?;
        // No run has a cause for that, so it holds for the slots that nobody reads too.
        const LOST: &str = "SELECT slot_name FROM pg_replication_slots WHERE wal_status = 'lost'";
        let lost =
            persist(async || Ok(ask(&mut open(self.cluster, false).await?, LOST).await?)).await?;
        require!(Checker::Feed, lost.is_empty(), "the slots {lost:?} are lost");
        Ok(())
    }
}

pub async fn subscriber(cluster: Rc<Cluster>) {
    sleep(millis(0..500)).await;
    let subscribe = async || {
        let slot = new_name();
        Ok((snapshot(&cluster, &slot).await?, slot))
    };
    let run = async {
        let last_life = last_life(&cluster);
        let ((position, copy), slot) = persist(subscribe).await?;
        let mut subscriber = Subscriber {
            cluster: &cluster,
            slot,
            copy,
            position,
            resumes_at: position,
            writes: Vec::new(),
            last_life,
        };
        subscriber.keep_up().await?;
        cluster.history().streamed.push(subscriber.writes);
        Ok(())
    };
    let run = async { run.await.unwrap_or_else(|violation| cluster.report(violation)) };
    futures::join!(run, wallets::keep_swinging(&cluster));
}
