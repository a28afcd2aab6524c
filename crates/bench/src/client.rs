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
use crate::postgres::{Connection, Failure, Row};
use crate::workload::{Generator, Transaction};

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

    /// One attempt. `fate` says at each moment what a lost connection would leave.
    async fn attempt(
        &mut self,
        shared: &Shared,
        transaction: Transaction,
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

        let (mut written, mut returned) = (0, 0);
        let mut count = |_| {
            returned += 1;
            Ok(())
        };
        let steps = transaction.steps();
        for (index, (name, parameters)) in steps.iter().enumerate() {
            self.connection.execute(name, parameters);
            if shared.stepwise && index + 1 < steps.len() {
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
        let result = self.connection.finish(&mut count).await;
        match &result {
            Ok(_) => *fate = Fate::Committed,
            Err(failure) if failure.is_retryable() => *fate = Fate::Aborted,
            Err(failure) => {
                // Baton sends this only about a transaction that it has aborted.
                if uses_id && failure.has_code(&["57P01"]) {
                    *fate = Fate::Aborted;
                }
                return result.map(drop);
            }
        }
        if let Ok(more) = result {
            let (must_write, may_return) = transaction.expected_rows(shared.returns_balances);
            if written + more != must_write || !may_return.contains(&returned) {
                let found = format!("it wrote {} rows and returned {returned}", written + more);
                return Err(Failure::Unexpected(found));
            }
        }
        if uses_id {
            match self.receive_id().await {
                // The question arrived inside the block that had just failed.
                Err(failure) if result.is_err() && failure.has_code(&["25P02"]) => {}
                other => other?,
            }
        }
        result.map(drop)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Aborted,
    /// The commit was sent, with this ID if the server gives them.
    Unknown(Option<i128>),
    Committed,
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
    pub async fn run(mut self, start: Instant, interval: Option<Duration>) -> Result<()> {
        let shared = self.shared.clone();
        let mut due = start;
        let mut stopping = pin!(shared.stopping.notified().map(Ok));
        while !shared.is_stopping.load(Relaxed) {
            match interval {
                Some(interval) => due += interval.mul_f64(-(1.0 - self.generator.rng.f64()).ln()),
                None => due = Instant::now(),
            }
            if interval.is_some() && due > Instant::now() {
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
            let (fate, lost) = ended.with_context(|| format!("{transaction:?} failed"))?;
            if let Some(lost) = lost {
                self.displaced = Some((lost, Instant::now()));
            }
            // What fell due during a displacement waited because of it.
            let host =
                self.displaced.filter(|&(_, until)| due < until).map_or(host, |(lost, _)| lost);
            let sample = Sample::new(due - start, due.elapsed(), host);
            shared.record(Entry { sample, transaction, is_settled: fate == Fate::Committed });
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

    /// Sees a transaction through. Returns its fate, and the first host that was lost on the way.
    async fn commit(&mut self, transaction: Transaction) -> Result<(Fate, Option<usize>)> {
        let (shared, started) = (self.shared.clone(), Instant::now());
        let (mut fate, mut lost) = (Fate::Aborted, None);
        loop {
            let step = async {
                if let Fate::Unknown(Some(id)) = fate {
                    let has_committed = self.session.connection.has_committed(id).await?;
                    fate = if has_committed { Fate::Committed } else { Fate::Aborted };
                    shared.looked_up.fetch_add(1, Relaxed);
                }
                match fate {
                    Fate::Aborted => self.session.attempt(&shared, transaction, &mut fate).await,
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
                Fate::Committed | Fate::Unknown(None) => return Ok((fate, lost)),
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
