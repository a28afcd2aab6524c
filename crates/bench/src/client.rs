//! One client: it sends transactions to its home server, and rides through faults as an
//! application should.
//!
//! An aborted transaction is tried again. After a lost connection the client moves to another
//! server at once, even if it was idle, and asks what became of its commit. It goes back home when
//! it can.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use futures::future::select;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::load::{Entry, Sample, Shared};
use crate::options::Payment;
use crate::postgres::{Connection, Failure, Row};
use crate::schedule::Schedule;
use crate::workload::{Generator, Outcome, Transaction, overdraws};

/// A client that no server has served for this long ends the run.
const PATIENCE: Duration = Duration::from_secs(120);
/// A client tries this many servers at once. If all refuse, the whole cluster is probably down, and
/// it pauses before each further try so as to leave the machine's cores to the restart.
const PROMPT_TRIES: usize = 3;
const TRY_PAUSE: Duration = Duration::from_millis(100);
const HOMING_INTERVAL: Duration = Duration::from_millis(500);

/// A connection with the statements prepared.
pub struct Session {
    connection: Connection,
    host: usize,
    /// The ID that the next writing transaction will get.
    next_id: Option<i128>,
}

impl Session {
    pub async fn open(shared: &Shared, host: usize) -> Result<Self, Failure> {
        let mut connection = shared.servers.connect(host).await?;
        for (name, sql) in &shared.statements {
            connection.prepare(name, sql);
        }
        if shared.looks_up_outcomes {
            connection.prepare("next_id", "SELECT baton_next_xact_id()");
        }
        connection.sync();
        connection.finish(|_| Ok(())).await?;
        Ok(Self { connection, host, next_id: None })
    }

    fn ask_for_id(&mut self) {
        self.connection.execute("next_id", &[]);
        self.connection.sync();
    }

    async fn receive_id(&mut self) -> Result<(), Failure> {
        let keep = |row: Row| row.number(0).map(|id| self.next_id = Some(id));
        self.connection.finish(keep).await.map(drop)
    }

    /// Begins a transaction, and locks two accounts in key order. Returns their balances.
    async fn lock(&mut self, accounts: [i64; 2]) -> Result<[i64; 2], Failure> {
        self.connection.execute("begin", &[]);
        self.connection.sync();
        self.connection.finish(|_| Ok(())).await?;
        let mut balances = [0; 2];
        for index in if accounts[0] < accounts[1] { [0, 1] } else { [1, 0] } {
            self.connection.execute("lock", &[accounts[index]]);
            self.connection.sync();
            let mut found = Vec::new();
            self.connection.finish(|row| row.number(0).map(|it| found.push(it))).await?;
            let [balance] = found[..] else {
                return Err(Failure::Unexpected(format!("it locked {} rows", found.len())));
            };
            balances[index] = balance as i64;
        }
        Ok(balances)
    }

    /// One attempt. `fate` says at each moment what a lost connection would leave. A payment that
    /// stores its resulting balances stores `reference` with them.
    async fn attempt(
        &mut self,
        shared: &Shared,
        transaction: Transaction,
        reference: i64,
        fate: &mut Fate,
    ) -> Result<(), Failure> {
        if self.connection.in_block {
            self.connection.run("ROLLBACK").await?;
        }
        let uses_id = transaction.writes() && shared.looks_up_outcomes;
        if uses_id && self.next_id.is_none() {
            self.ask_for_id();
            self.receive_id().await?;
        }
        let id = self.next_id.take_if(|_| uses_id);

        let (mut outcome, mut is_stepwise) = (Outcome::Committed, shared.stepwise);
        let mut calls_function = false;
        let steps = match (transaction, shared.payment) {
            (Transaction::Pay { payer, payee, amount }, Payment::Function) => {
                calls_function = true;
                vec![("pay", vec![payer, payee, amount, reference])]
            }
            (Transaction::Pay { payer, payee, amount }, Payment::Locking) => {
                let [balance, payee_had] = self.lock([payer, payee]).await?;
                if overdraws(balance, amount) {
                    *fate = Fate::Ended(Outcome::Refused { balance });
                    return self.connection.run("ROLLBACK").await.map(drop);
                }
                let (payer_balance, payee_balance) = (balance - amount, payee_had + amount);
                (outcome, is_stepwise) = (Outcome::Paid { payer_balance, payee_balance }, true);
                vec![
                    ("store", vec![payer_balance, payer]),
                    ("store", vec![payee_balance, payee]),
                    ("record", vec![payer, payee, amount, payer_balance, payee_balance, reference]),
                    ("commit", vec![]),
                ]
            }
            _ => transaction.steps(),
        };
        let (mut written, mut returned) = (0, 0);
        let mut count = |row: Row| {
            returned += 1;
            if calls_function {
                outcome = paid(&row)?;
            }
            Ok(())
        };
        for (index, (name, parameters)) in steps.iter().enumerate() {
            self.connection.execute(name, parameters);
            if is_stepwise && index + 1 < steps.len() {
                self.connection.sync();
                written += self.connection.finish(&mut count).await?;
            }
        }
        self.connection.sync();
        if uses_id {
            // The next ID comes back with this reply, so it costs no round trip.
            self.ask_for_id();
        }
        if transaction.writes() {
            *fate = Fate::Unknown(id);
        }
        let mut result = self.connection.finish(&mut count).await.map(|more| written += more);
        let refusal = result.as_ref().err().filter(|_| calls_function).and_then(refusal);
        match (&result, refusal) {
            (Ok(()), _) => {
                *fate = Fate::Ended(outcome);
                let (must_write, may_return) = transaction.expected_rows(shared.payment);
                if written != must_write || !may_return.contains(&returned) {
                    let found = format!("it wrote {written} rows and returned {returned}");
                    return Err(Failure::Unexpected(found));
                }
            }
            (Err(_), Some(refusal)) => (*fate, result) = (Fate::Ended(refusal), Ok(())),
            (Err(failure), None) if failure.is_retryable() => *fate = Fate::Aborted,
            (Err(failure), None) => {
                // Baton sends this only about a transaction that it has aborted.
                if uses_id && failure.has_code(&["57P01"]) {
                    *fate = Fate::Aborted;
                }
                return result;
            }
        }
        if uses_id {
            match self.receive_id().await {
                // The question arrived inside the block that had just failed.
                Err(failure) if result.is_err() && failure.has_code(&["25P02"]) => {}
                other => other?,
            }
        }
        result
    }

    /// What became of a commit whose reply was lost.
    async fn look_up(
        &mut self,
        shared: &Shared,
        transaction: Transaction,
        reference: i64,
        id: i128,
    ) -> Result<Fate, Failure> {
        Ok(match (self.connection.has_committed(id).await?, transaction) {
            (false, _) => Fate::Aborted,
            (true, Transaction::Pay { payer, .. }) if shared.payment.stores_balances() => {
                let sql = format!(
                    "SELECT payer_balance, payee_balance FROM ledger \
                     WHERE payer = {payer} AND reference = {reference} \
                     ORDER BY created_at DESC LIMIT 1"
                );
                Fate::Ended(paid(&self.connection.row(&sql).await?)?)
            }
            (true, _) => Fate::Ended(Outcome::Committed),
        })
    }
}

/// Reads a payment's resulting balances.
fn paid(row: &Row) -> Result<Outcome, Failure> {
    let [payer_balance, payee_balance] = row.numbers()?.map(|balance| balance as i64);
    Ok(Outcome::Paid { payer_balance, payee_balance })
}

/// Reads the error by which the function refuses an overdraft.
fn refusal(failure: &Failure) -> Option<Outcome> {
    let Failure::Refused { message, .. } = failure else { return None };
    let balance = message.strip_prefix("insufficient funds: ")?.parse().ok()?;
    failure.has_code(&["23514"]).then_some(Outcome::Refused { balance })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Aborted,
    /// The commit was sent, with this ID if the server gives them.
    Unknown(Option<i128>),
    Ended(Outcome),
}

pub struct Client {
    shared: Arc<Shared>,
    generator: Generator,
    home: usize,
    session: Session,
    /// While away from home, the attempt to get back. It runs beside the client's work.
    homing: JoinSet<Session>,
    /// The host that this client last lost, and when it had recovered from that.
    displaced: Option<(usize, Instant)>,
}

impl Client {
    pub fn new(shared: Arc<Shared>, generator: Generator, session: Session) -> Self {
        let (home, homing) = (session.host, JoinSet::new());
        Self { shared, generator, home, session, homing, displaced: None }
    }

    /// Sends transactions at random times, `interval` apart on average, or else back to back.
    pub async fn run(mut self, start: Instant, schedule: Option<Schedule>) -> Result<()> {
        let shared = self.shared.clone();
        let mut due = start;
        let mut stopping = pin!(shared.stopping.notified().map(Ok));
        while !shared.is_stopping.load(Relaxed) {
            due = schedule.map_or_else(Instant::now, |schedule| {
                start + schedule.after(due - start, -(1.0 - self.generator.rng.f64()).ln())
            });
            if schedule.is_some() && due > Instant::now() {
                select(pin!(self.rest_until(due)), &mut stopping).await.factor_first().0?;
                if shared.is_stopping.load(Relaxed) {
                    break;
                }
            }
            if let Some(Ok(session)) = self.homing.try_join_next() {
                self.session = session;
            }
            let transaction = self.generator.draw();
            let (host, ended) = (self.session.host, self.commit(transaction).await);
            let (outcome, lost) = ended.with_context(|| format!("{transaction:?} failed"))?;
            if let Some(lost) = lost {
                self.displaced = Some((lost, Instant::now()));
            }
            // What fell due during a displacement waited because of it.
            let host =
                self.displaced.filter(|&(_, until)| due < until).map_or(host, |(lost, _)| lost);
            let sample = Sample::new(due - start, due.elapsed(), host);
            shared.record(Entry { sample, transaction, outcome, machine: shared.machine });
        }
        Ok(())
    }

    /// Replaces a connection that ends meanwhile, as a pool would.
    async fn rest_until(&mut self, due: Instant) -> Result<()> {
        while let Err(failure) =
            self.session.connection.idle(due.saturating_duration_since(Instant::now())).await
        {
            ensure!(failure.is_outage(), failure);
            let lost = self.session.host;
            self.reconnect(Instant::now()).await?;
            self.displaced = Some((lost, Instant::now()));
        }
        Ok(())
    }

    /// Sees a transaction through. Returns its outcome, and the first host that was lost on the way.
    async fn commit(&mut self, transaction: Transaction) -> Result<(Outcome, Option<usize>)> {
        let (shared, started) = (self.shared.clone(), Instant::now());
        let (mut fate, mut lost, reference) = (Fate::Aborted, None, fastrand::i64(..));
        loop {
            let step = async {
                if let Fate::Unknown(Some(id)) = fate {
                    fate = self.session.look_up(&shared, transaction, reference, id).await?;
                    shared.looked_up.fetch_add(1, Relaxed);
                }
                match fate {
                    Fate::Aborted => {
                        self.session.attempt(&shared, transaction, reference, &mut fate).await
                    }
                    _ => Ok(()),
                }
            };
            if let Err(failure) = shared.within_timeout(step).await {
                if failure.is_retryable() {
                    shared.retries.fetch_add(1, Relaxed);
                } else if failure.is_outage() {
                    lost.get_or_insert(self.session.host);
                    self.reconnect(started).await?;
                } else {
                    bail!(failure);
                }
            }
            match fate {
                Fate::Ended(outcome) => return Ok((outcome, lost)),
                Fate::Unknown(None) => return Ok((Outcome::Unknown, lost)),
                _ if started.elapsed() > PATIENCE => bail!("it is {fate:?} after {PATIENCE:?}"),
                _ => {}
            }
        }
    }

    /// Tries the other hosts from a random one on, and the lost one last.
    async fn reconnect(&mut self, since: Instant) -> Result<()> {
        let shared = self.shared.clone();
        let mut hosts =
            Vec::from_iter((0..shared.servers.count()).filter(|&host| host != self.session.host));
        fastrand::shuffle(&mut hosts);
        hosts.push(self.session.host);
        shared.reconnects.fetch_add(1, Relaxed);
        for (tries, &host) in hosts.iter().cycle().enumerate() {
            if tries >= PROMPT_TRIES {
                sleep(TRY_PAUSE.mul_f64(0.5 + fastrand::f64())).await;
            }
            match shared.within_timeout(Session::open(&shared, host)).await {
                Ok(session) => {
                    self.session = session;
                    break;
                }
                Err(failure) if failure.is_passing() && since.elapsed() < PATIENCE => {}
                Err(failure) => return Err(failure).context("cannot reconnect"),
            }
        }
        if self.session.host == self.home {
            self.homing = JoinSet::new();
        } else if self.homing.is_empty() {
            self.homing.spawn(go_home(shared, self.home));
        }
        Ok(())
    }
}

async fn go_home(shared: Arc<Shared>, home: usize) -> Session {
    let _away = shared.away.clone();
    loop {
        sleep(HOMING_INTERVAL.mul_f64(0.5 + fastrand::f64())).await;
        if let Ok(session) = shared.within_timeout(Session::open(&shared, home)).await {
            return session;
        }
    }
}
