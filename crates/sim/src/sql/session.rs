//! One connection, which runs programs and writes down what it is told.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{Instant, now, sleep, timeout};
use baton_simhost::random::{below, one_in, pick};

use super::connection::{self, Connection, Failure, Protocol, Query, Replies, Rows};
use super::impatience::Impatience;
use super::program::{Delivery, Program};
use super::statement::{Meaning, Statement};
use crate::checks::{Checker, LONGEST_STALL, Verdict, require};
use crate::cluster::Cluster;
use crate::history::{
    Answer, AttemptId, Ending, Isolation, Outcome, Reading, Register, Row, Serial, Silence, Write,
};
use crate::scenario::Weather;

/// The forms in which a fault or a rival may reach a client.
const RETRYABLE: [&str; 4] = ["40001", "40P01", "57P01", "57P03"];
const DAMAGED: &str = "XX001";
pub(super) const DISK_FULL: &str = "53100";

/// What a driver or a pool does around a transaction, within the application's one call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Habit {
    Plain,
    /// It resets the session once the commit has its answer.
    Resets,
    ReadsBehindCommit,
    /// It sends a block over two `Sync`s, without waiting in between.
    SyncsTwice,
}

pub struct Session {
    cluster: Rc<Cluster>,
    /// Or a proxy.
    node: usize,
    opened: Instant,
    /// `None` once it has been lost.
    connection: Option<Connection>,
    /// How long it waits for a reply before it hangs up.
    pub patience: Duration,
    habit: Habit,
    pub(super) impatience: Option<Impatience>,
    /// How many writes the current attempt had made at its last savepoint, and readings.
    savepoint: (usize, usize),
    /// What an attempt was last told by a statement that must repeat.
    told: Option<(AttemptId, Rows)>,
    /// It has been shown an ID that may still be unused, so its next write must not run again.
    holds_id: bool,
}

pub fn number(text: &str) -> u64 {
    text.parse().unwrap_or_else(|_| panic!("{text:?} is not a number"))
}

/// How long a call goes on behind its commit. Now and then that is long enough for an eviction.
fn linger() -> Duration {
    Duration::from_millis(pick(&[0, 0, 5, 50, 400]))
}

pub(super) fn register(row: &[String]) -> Register {
    Register { key: number(&row[0]), version: number(&row[1]), writer: AttemptId(number(&row[2])) }
}

impl Session {
    pub async fn open(cluster: &Rc<Cluster>, node: usize) -> Option<Self> {
        Self::open_as(cluster, node, None).await
    }

    pub(super) async fn open_as(
        cluster: &Rc<Cluster>,
        node: usize,
        impatience: Option<Impatience>,
    ) -> Option<Self> {
        let patience = match cluster.scenario.weather {
            Weather::Storm | Weather::FillingMirrors => {
                Duration::from_millis(pick(&[200, 1000, 8000]))
            }
            Weather::Outages | Weather::BadDisks | Weather::LongLogs => LONGEST_STALL * 2,
        };
        use Habit::*;
        let habit = match cluster.scenario.has_drivers {
            true => {
                pick(&[Plain, Plain, Plain, Plain, Plain, Resets, ReadsBehindCommit, SyncsTwice])
            }
            false => Plain,
        };
        // If its `BEGIN` were stopped, what follows the first `Sync` would rightly commit by itself.
        let habit = if habit == SyncsTwice && impatience.is_some() { Plain } else { habit };
        let mut session = Self {
            cluster: cluster.clone(),
            node,
            opened: now(),
            connection: None,
            patience,
            habit,
            impatience,
            savepoint: (0, 0),
            told: None,
            holds_id: false,
        };
        let protocol = if one_in(5) { Protocol::Simple } else { Protocol::Prepared };
        let sent = now();
        let setting = match impatience {
            Some(Impatience::Timeout(name, limit)) => Some((name, limit.to_string())),
            _ => None,
        };
        let setting = setting.as_ref().map(|(name, limit)| (*name, limit.as_str()));
        let opening = Connection::open(cluster.sql_address(node), protocol, setting);
        let opened = timeout(patience, opening).await;
        session.connection = session.judge(sent, opened.unwrap_or(Err(Failure::Lost)), &[]).ok();
        session.is_open().then_some(session)
    }

    pub fn is_open(&self) -> bool {
        self.connection.is_some()
    }

    pub(super) fn prepares(&self) -> bool {
        self.connection.as_ref().is_some_and(|open| open.protocol == Protocol::Prepared)
    }

    /// Cancels whatever the session is running when this is awaited.
    pub(super) fn cancel(&self) -> impl Future<Output = ()> + use<> {
        let address = self.cluster.sql_address(self.node);
        let key = self.connection.as_ref().map(|open| open.key);
        async move {
            if let Some(key) = key {
                let _ = timeout(LONGEST_STALL, connection::cancel(address, key)).await;
            }
        }
    }

    /// Its payload, or `None` once the connection has ended.
    pub(super) async fn next_notification(&mut self) -> Option<String> {
        self.connection.as_mut()?.next_notification().await.ok()
    }

    pub fn node(&self) -> usize {
        self.node
    }

    /// Notes a long wait, and an error that no client should get.
    fn judge<T>(
        &mut self,
        sent: Instant,
        result: Result<T, Failure>,
        excused: &[&str],
    ) -> Result<T, Failure> {
        if sent.elapsed() > LONGEST_STALL {
            self.cluster.history().silences.push(Silence { node: self.node, during: sent..now() });
        }
        let Err(failure) = &result else { return result };
        if let Some(code) = failure.code()
            && !RETRYABLE.contains(&code)
            && !excused.contains(&code)
            && self.impatience.is_none_or(|impatience| impatience.code() != code)
            && !(code == DAMAGED && self.cluster.may_be_rotten.get() && !self.cluster.is_mirrored())
            && !(code == DAMAGED && self.cluster.majority_was_unreadable.get())
            && !(code == DISK_FULL && self.cluster.disk_has_been_full.get())
        {
            let detail = format!("node {} said {failure:?}", self.node + 1);
            self.cluster.report(Checker::Interface.violation(detail));
        }
        if matches!(failure.code(), None | Some("57P01")) {
            self.connection = None;
        }
        result
    }

    fn is_behind_sound_proxy(&self) -> bool {
        let since = self.cluster.proxy_at(self.node).and_then(|proxy| proxy.sound_since.get());
        since.is_some_and(|since| since <= self.opened) && !self.cluster.data_is_lost.get()
    }

    /// Reports `failure` if a proxy should have hidden it.
    fn require_continuity(&self, failure: std::fmt::Arguments<'_>) {
        if self.is_behind_sound_proxy() {
            self.cluster.report(Checker::Continuity.violation(failure.to_string()));
        }
    }

    /// Runs a query that the history does not follow.
    pub async fn query(&mut self, query: &Query, excused: &[&str]) -> Result<Rows, Failure> {
        let (sent, connection) = (now(), self.connection.as_mut().ok_or(Failure::Lost)?);
        let result = timeout(self.patience, connection.query(query)).await;
        let (node, took) = (self.node + 1, sent.elapsed());
        tracing::debug!("a query on node {node} took {took:?}: {query:?} {result:?}");
        self.judge(sent, result.unwrap_or(Err(Failure::Lost)), excused)
    }

    /// Asks `baton_outcome` or `pg_xact_status` about an attempt.
    pub async fn ask(&mut self, function: &str, id: AttemptId) -> Option<Outcome> {
        let (sent, xid) = (now(), self.cluster.history().attempt(id).xid?);
        let query = Query::new(format!("SELECT {function}($1)")).bind(xid);
        let outcome = match self.query(&query, &[]).await.ok()?[0][0].as_str() {
            "committed" => Outcome::Committed,
            "aborted" => Outcome::Aborted,
            "in progress" if function == "pg_xact_status" => Outcome::InProgress,
            other => {
                let detail = format!("{function} of {id} is {other:?}");
                self.cluster.report(Checker::Outcome.violation(detail));
                return None;
            }
        };
        let mut history = self.cluster.history();
        let attempt = history.attempt(id);
        attempt.answers.extend(attempt.xid.map(|_| Answer { during: sent..now(), outcome }));
        Some(outcome)
    }

    pub fn begin_attempt(&self) -> AttemptId {
        self.cluster.history().begin(self.node, now())
    }

    pub async fn ask_next_xid(&mut self, id: AttemptId) -> Result<(), Failure> {
        let rows = self.query(&Query::new("SELECT baton_next_xact_id()"), &[]).await?;
        self.holds_id = true;
        self.cluster.history().attempt(id).xid = Some(number(&rows[0][0]));
        Ok(())
    }

    pub async fn run(&mut self, id: AttemptId, program: Program) -> Ending {
        self.cluster.history().attempt(id).isolation = program.isolation;
        let asks_next_xid = program.asks_next_xid;
        let failed = self.send_program(id, program).await.is_err();
        if failed && self.connection.as_ref().is_some_and(Connection::in_transaction) {
            // A cancel that comes late may stop this too.
            while self.query(&Query::new("ROLLBACK"), &[]).await.is_err()
                && self.impatience.is_some()
                && self.is_open()
            {}
        }
        if !failed && self.habit == Habit::Resets {
            sleep(linger()).await;
            let reset = Query::new(pick(&["RESET ALL", "SELECT pg_advisory_unlock_all()"]));
            let failure = self.query(&reset, &[]).await.err();
            self.require_no_retry(id, failure.as_ref());
        }
        let mut history = self.cluster.history();
        let attempt = history.attempt(id);
        if asks_next_xid && attempt.readings.is_empty() && self.is_open() {
            // It failed before it wrote, so the ID may go to the session's next transaction.
            (attempt.xid, attempt.answers) = (None, Vec::new());
        }
        attempt.ending
    }

    /// The application would take such an error for its transaction's, and run that again.
    fn require_no_retry(&self, id: AttemptId, failure: Option<&Failure>) {
        // A leaving node tells a client that has seemed silent for long, whatever is on its way.
        if let Some(Failure::Refused { code, message }) = failure
            && RETRYABLE.contains(&code.as_str())
            && !message.ends_with("this node is leaving the cluster")
        {
            let detail = format!("{id} had ended, and its call then got {failure:?}");
            self.cluster.report(Checker::Interface.violation(detail));
        }
    }

    async fn send_program(&mut self, id: AttemptId, program: Program) -> Result<(), Failure> {
        let Program { isolation, delivery, asks_next_xid, mut statements, rolls_back, dawdle } =
            program;
        if asks_next_xid {
            self.ask_next_xid(id).await?;
        }
        if delivery != Delivery::Autocommit {
            let begin = match isolation {
                Isolation::ReadCommitted => "BEGIN",
                Isolation::RepeatableRead => "BEGIN ISOLATION LEVEL REPEATABLE READ",
                Isolation::Serializable => "BEGIN ISOLATION LEVEL SERIALIZABLE",
            };
            statements.insert(0, Statement::plain(begin));
            statements.push(Statement::plain(if rolls_back { "ROLLBACK" } else { "COMMIT" }));
        }
        let last = if delivery == Delivery::OneByOne { statements.len() - 1 } else { 0 };
        let pause_after = below(last.max(1));
        for (index, statement) in statements[..last].chunks(1).enumerate() {
            self.send(id, statement, false).await?;
            if index == pause_after && !dawdle.is_zero() {
                sleep(dawdle).await;
            }
        }
        self.send(id, &statements[last..], !rolls_back).await
    }

    /// Sends one batch of the attempt's statements. If it `commits`, it decides the attempt.
    pub async fn send(
        &mut self,
        id: AttemptId,
        batch: &[Statement],
        commits: bool,
    ) -> Result<(), Failure> {
        let connection = self.connection.as_mut().ok_or(Failure::Lost)?;
        let (sent, mut replies) = (now(), Replies::default());
        if commits {
            self.cluster.history().attempt(id).commit_sent = Some(sent);
        }
        let mut queries: Vec<_> = batch.iter().map(|statement| &statement.query).collect();
        let ends_block = queries.last().is_some_and(|last| last.sql == "COMMIT");
        let is_whole_block = ends_block && queries.len() > 1;
        // A `ROLLBACK TO` just behind the first `Sync` would rightly revive a block that has failed.
        let split = (is_whole_block && self.habit == Habit::SyncsTwice)
            .then(|| 1 + below(queries.len() - 1))
            .filter(|at| !matches!(batch[*at].meaning, Meaning::RollbackToSavepoint));
        let behind = (ends_block && self.habit == Habit::ReadsBehindCommit)
            .then(|| Query::new("SELECT pg_sleep($1)").bind(linger().as_secs_f64()));
        queries.extend(&behind);
        let is_whole = !connection.in_transaction() && split.is_none() && !self.holds_id;
        let (key, port) = (connection.key, connection.port());
        let exchange = async {
            connection.send(&queries, split).await?;
            connection.receive(&mut replies).await
        };
        let exchanged = timeout(self.patience, exchange).await;
        let is_told_of_loss = replies.error.as_ref().is_some_and(Failure::is_loss_of_node);
        let given_up = self.cluster.given_up.borrow().get(&key).copied().filter(|it| it.at >= sent);
        if given_up.is_some_and(|it| it.second_death < sent) {
            self.require_continuity(format_args!("{id} was given up for deaths before it"));
        }
        // That error is then due, and it may end the session.
        let is_given_up = is_told_of_loss && given_up.is_some();
        if let Ok(Err(error)) = exchanged
            && !is_given_up
        {
            // Even a proxy resets a client whose node is lost between the commits of one exchange.
            if behind.is_none() {
                self.require_continuity(format_args!("{id} {queries:?} {replies:?}: {error}"));
            } else if self.is_behind_sound_proxy() {
                // Only its ID can show that an attempt which left no row has committed.
                let commit = self.cluster.last_commits.borrow().get(&port).copied();
                let mut history = self.cluster.history();
                let xid = &mut history.attempt(id).xid;
                *xid = xid.or(commit.filter(|&(at, _)| at >= sent).map(|(_, xid)| xid));
                history.resets.push(id);
            }
        }
        if is_whole && is_told_of_loss && !is_given_up {
            self.require_continuity(format_args!(
                "{id} was not run again: {queries:?} {replies:?}"
            ));
        }

        let Replies { completed, error, has_commit_tag, finished, closed } = replies;
        let tag = completed.get(batch.len() - 1).map(|(_, tag)| tag.as_str());
        let committed = commits && (has_commit_tag || finished && error.is_none());
        let error = error.or((!finished).then_some(Failure::Lost));
        let (node, took) = (self.node + 1, sent.elapsed());
        tracing::debug!("{id} on node {node} took {took:?}: {queries:?} {completed:?} {error:?}");
        // Some drivers send a statement again if its connection ends in good order.
        let unknown = commits && !committed && error == Some(Failure::Lost) && !closed;
        for (index, statement) in batch.iter().enumerate() {
            let rows = completed.get(index).map(|(rows, _)| rows);
            if (rows.is_some() || unknown)
                && let Err(violation) = self.record(id, &statement.meaning, rows, sent..now())
            {
                self.cluster.report(violation);
            }
        }
        let has_written = !self.cluster.history().attempt(id).writes.is_empty();
        self.holds_id &= !has_written;
        if committed {
            self.cluster.history().attempt(id).ending = Ending::Acknowledged(now());
            self.require_no_retry(id, error.as_ref());
            if tag == Some("ROLLBACK") {
                self.cluster.report(Checker::Interface.violation("a COMMIT failed with no error"));
            }
        } else if unknown {
            self.cluster.history().attempt(id).ending = Ending::Unknown;
        }
        let excused: Vec<_> = batch.iter().filter_map(|statement| statement.may_fail).collect();
        let result = self.judge(sent, error.map_or(Ok(()), Err), &excused);
        if !finished {
            self.connection = None;
        }
        result
    }

    /// Without `rows`, the reply was lost, and the statement counts only if the attempt committed.
    fn record(
        &mut self,
        id: AttemptId,
        meaning: &Meaning,
        rows: Option<&Rows>,
        during: Range<Instant>,
    ) -> Verdict {
        let mut history = self.cluster.history();
        let first_column = rows.into_iter().flatten().map(|row| number(&row[0]));
        if let Meaning::Adds(_) = meaning {
            history.serials.extend(rows.into_iter().flatten().map(|row| Serial {
                ordered: number(&row[0]),
                cached: number(&row[1]),
                during: during.clone(),
            }));
        }
        let attempt = history.attempt(id);
        let mut look = |keys: Range<u64>, locked| {
            let Some(rows) = rows else { return Ok(Vec::new()) };
            let mut registers: Vec<_> = rows.iter().map(|row| register(row)).collect();
            registers.sort_by_key(|register| register.key);
            let complete = registers.iter().map(|register| register.key).eq(keys.clone());
            require!(Checker::Isolation, complete, "{id} asked for {keys:?}: {registers:?}");
            for seen in &registers {
                let own = attempt.writes.iter().rfind(|write| write.key == seen.key);
                let fits = match own {
                    Some(own) => seen.writer == id && own.version == Some(seen.version),
                    None => seen.writer != id,
                };
                require!(Checker::Isolation, fits, "{id} wrote {own:?}, and then saw {seen:?}");
            }
            let versions: Vec<_> = registers.iter().map(|register| register.version).collect();
            attempt.readings.push(Reading { during: during.clone(), registers, locked });
            Verdict::Ok(versions)
        };
        match *meaning {
            Meaning::Nothing => {}
            Meaning::Writes(ref keys) => {
                let mut versions = look(keys.clone(), true)?.into_iter().map(|old| old + 1);
                attempt
                    .writes
                    .extend(keys.clone().map(|key| Write { key, version: versions.next() }));
            }
            Meaning::Repeats => {
                let now = rows.map(|rows| (id, rows.clone()));
                let before = std::mem::replace(&mut self.told, now).filter(|(told, _)| *told == id);
                let same = before.is_none() || before == self.told;
                require!(Checker::Isolation, same, "{before:?} became {rows:?}");
            }
            Meaning::Reads { ref keys, locked } => drop(look(keys.clone(), locked)?),
            Meaning::ShowsXid => attempt.xid = attempt.xid.or(first_column.min()),
            Meaning::Adds(row) => attempt.added.push(row),
            Meaning::Removes(row) => attempt.removed.push(row),
            Meaning::RemovesReturned(table) => {
                attempt.removed.extend(first_column.map(|id| Row { table, id: AttemptId(id) }));
            }
            Meaning::Audits => {
                require!(Checker::Constraints, rows.is_none_or(Vec::is_empty), "{id}: {rows:?}");
            }
            Meaning::Savepoint => self.savepoint = (attempt.writes.len(), attempt.readings.len()),
            Meaning::RollbackToSavepoint => {
                attempt.writes.truncate(self.savepoint.0);
                let undone = &mut attempt.readings[self.savepoint.1..];
                undone.iter_mut().for_each(|reading| reading.locked = false);
            }
        }
        Ok(())
    }
}
