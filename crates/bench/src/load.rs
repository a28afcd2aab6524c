//! A running load: its clients, the line that it prints each second, and its final check.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;

use crate::books::Books;
use crate::client::{Client, Session};
use crate::options::{DEFAULT_TIMEOUT_MS, Payment, Workload};
use crate::parts::Parts;
use crate::postgres::{Failure, Servers};
use crate::schedule::Schedule;
use crate::team::Team;
use crate::workload::{Generator, Outcome, Transaction, statements};
use crate::{millis, schema};

const CONNECTING_AT_ONCE: usize = 128;

/// One finished transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    due_micros: u64,
    wait_micros: u32,
    /// Where it ran, or else the lost host that held it up.
    pub host: u16,
}

impl Sample {
    pub fn new(due: Duration, wait: Duration, host: usize) -> Self {
        let wait_micros = wait.as_micros().try_into().unwrap_or(u32::MAX);
        Self { due_micros: due.as_micros() as u64, wait_micros, host: host as u16 }
    }

    /// Counted from the start of the load.
    pub fn due(self) -> Duration {
        Duration::from_micros(self.due_micros)
    }

    pub fn wait(self) -> Duration {
        Duration::from_micros(self.wait_micros.into())
    }

    pub fn finished(self) -> Duration {
        self.due() + self.wait()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub sample: Sample,
    pub transaction: Transaction,
    pub outcome: Outcome,
    pub machine: u32,
}

/// What one machine's clients have done since its last report.
#[derive(Serialize, Deserialize)]
pub struct Report {
    entries: Vec<Entry>,
    counts: [u64; 3],
}

/// What the clients share.
pub struct Shared {
    pub servers: Servers,
    /// Its number among the client machines.
    pub machine: u32,
    pub statements: Vec<(&'static str, &'static str)>,
    pub payment: Payment,
    pub stepwise: bool,
    pub looks_up_outcomes: bool,
    pub timeout_ms: AtomicU64,
    pub is_stopping: AtomicBool,
    pub stopping: Notify,
    pub retries: AtomicU64,
    pub reconnects: AtomicU64,
    pub looked_up: AtomicU64,
    /// Each client that cannot reach its home holds a clone.
    pub away: Arc<()>,
    entries: Mutex<Vec<Entry>>,
    failure: Mutex<Option<anyhow::Error>>,
}

impl Shared {
    pub fn record(&self, entry: Entry) {
        self.entries.lock().push(entry);
    }

    fn counts(&self) -> [&AtomicU64; 3] {
        [&self.retries, &self.reconnects, &self.looked_up]
    }

    pub fn take_report(&self) -> Report {
        let entries = std::mem::take(&mut *self.entries.lock());
        Report { entries, counts: self.counts().map(|count| count.swap(0, Relaxed)) }
    }

    pub fn add_report(&self, Report { entries, counts }: Report) {
        self.entries.lock().extend(entries);
        for (count, more) in self.counts().into_iter().zip(counts) {
            count.fetch_add(more, Relaxed);
        }
    }

    /// Runs a task whose failure ends the load.
    pub fn spawn(
        self: &Arc<Self>,
        tasks: &mut JoinSet<()>,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let shared = self.clone();
        tasks.spawn(async move {
            if let Err(error) = task.await {
                shared.failure.lock().get_or_insert(error);
                shared.stop();
            }
        });
    }

    pub fn take_failure(&self) -> Result<()> {
        self.failure.lock().take().map_or(Ok(()), Err)
    }

    /// Takes a long silence for a lost connection.
    pub async fn within_timeout<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let limit = Duration::from_millis(self.timeout_ms.load(Relaxed));
        tokio::time::timeout(limit, work).await.map_err(io::Error::from)?
    }

    pub fn stop(&self) {
        self.is_stopping.store(true, Relaxed);
        self.stopping.notify_waiters();
    }

    pub async fn stopped(&self) {
        let stopping = self.stopping.notified();
        if !self.is_stopping.load(Relaxed) {
            stopping.await;
        }
    }

    async fn until_stopping(&self, deadline: Instant) {
        let _ = tokio::time::timeout_at(deadline, self.stopped()).await;
    }
}

#[derive(Debug, Serialize)]
pub struct Summary {
    seed: u64,
    seconds: f64,
    /// Those that committed.
    transactions: u64,
    /// Payments that were refused as overdrafts. Their waits count, but they add nothing to the rate.
    refused: u64,
    per_second: f64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    longest_ms: f64,
    retries: u64,
    reconnects: u64,
    looked_up: u64,
    unsettled: usize,
}

pub struct Load {
    pub shared: Arc<Shared>,
    pub start: Instant,
    workload: Workload,
    seed: u64,
    clients: JoinSet<()>,
    reporter: JoinHandle<Tally>,
}

/// Connects this machine's clients, and lets them go when the other machines' are ready too.
async fn start_clients(
    servers: Servers,
    workload: &Workload,
    team: &mut Team,
) -> Result<(Arc<Shared>, JoinSet<()>, Instant, u64)> {
    team.meet(workload.share).await?;
    let probe = servers.on_any(0, async |server| server.run("SELECT baton_next_xact_id()").await);
    let gives_ids = match probe.await {
        Err(failure) if failure.has_code(&["42883"]) => false,
        other => other.map(|_| true)?,
    };
    let shared = Arc::new(Shared {
        servers,
        machine: workload.share.number,
        statements: statements(workload.payment),
        payment: workload.payment,
        stepwise: workload.stepwise,
        looks_up_outcomes: gives_ids && !workload.no_outcomes,
        timeout_ms: AtomicU64::new(workload.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)),
        is_stopping: AtomicBool::new(false),
        stopping: Notify::new(),
        retries: AtomicU64::new(0),
        reconnects: AtomicU64::new(0),
        looked_up: AtomicU64::new(0),
        away: Arc::new(()),
        entries: Mutex::default(),
        failure: Mutex::default(),
    });

    let (connecting, hosts) = (Instant::now(), shared.servers.count());
    let own = workload.share.of_connections(workload.connections);
    let open = |index: u32| {
        let shared = shared.clone();
        let opened =
            tokio::spawn(async move { Session::open(&shared, index as usize % hosts).await });
        async move { opened.await?.with_context(|| format!("cannot open connection {}", index + 1)) }
    };
    let sessions = stream::iter(own.clone()).map(open).buffered(CONNECTING_AT_ONCE);
    let sessions: Vec<Session> = sessions.try_collect().await?;
    team.meet(workload.share).await?;
    let seed = workload.seed.unwrap_or_else(|| fastrand::u32(..).into());
    let took = connecting.elapsed().as_secs_f64();
    println!("{} connections to {hosts} hosts in {took:.1} s, seed {seed}", workload.connections);

    let schedule = Schedule::of(workload);
    let (start, mut rng) = (Instant::now(), fastrand::Rng::with_seed(seed));
    let own_rngs = std::iter::repeat_with(|| rng.fork()).skip(own.start as usize);
    let mut clients = JoinSet::new();
    for ((index, session), rng) in own.zip(sessions).zip(own_rngs) {
        let generator = Generator::new(workload, rng, index as usize % hosts, hosts);
        shared.spawn(
            &mut clients,
            Client::new(shared.clone(), generator, session).run(start, schedule),
        );
    }
    Ok((shared, clients, start, seed))
}

/// Gives a share of a load that another machine leads.
pub async fn follow(url: &str, workload: &Workload) -> Result<()> {
    let mut team = Team::gather(workload.share, workload.leader.as_deref()).await?;
    let (shared, clients, ..) = start_clients(Servers::parse(url)?, workload, &mut team).await?;
    team.follow(&shared, clients).await
}

impl Load {
    /// Loads the tables if need be, reads the books, connects every client, and lets them go.
    pub async fn start(servers: Servers, workload: &Workload, keeps_samples: bool) -> Result<Self> {
        let mut team = Team::gather(workload.share, workload.leader.as_deref()).await?;
        servers.connect(0).await.map(drop).or_else(|failure| {
            let has_others = failure.is_outage() && servers.count() > 1;
            if has_others { Ok(()) } else { Err(failure).context("cannot connect") }
        })?;
        let is_new = schema::ensure(&servers, workload).await?;
        schema::adapt(&servers, workload).await?;
        let tally = Tally {
            books: Books::open(&servers, workload, is_new).await?,
            refused: 0,
            discard: Duration::from_secs_f64(workload.discard),
            waits: Histogram::new_with_max(u32::MAX.into(), 3).expect("the bounds are valid"),
            parts: Parts::default(),
            longest_discarded: Duration::ZERO,
            samples: keeps_samples.then(Vec::new),
        };
        let (shared, mut clients, start, seed) =
            start_clients(servers, workload, &mut team).await?;
        team.lead(&shared, &mut clients);
        let reporter = tokio::spawn(report(shared.clone(), start, tally));
        Ok(Self { shared, start, workload: workload.clone(), seed, clients, reporter })
    }

    /// Waits while the load runs, unless a client fails first.
    pub async fn run_for(&self, duration: Duration) -> Result<()> {
        self.shared.until_stopping(Instant::now() + duration).await;
        self.shared.take_failure()
    }

    pub fn looked_up(&self) -> u64 {
        self.shared.looked_up.load(Relaxed)
    }

    pub fn clients_away(&self) -> usize {
        Arc::strong_count(&self.shared.away) - 1
    }

    /// Lets the transactions under way finish, prints the results, and checks the books.
    pub async fn finish(self) -> Result<(Summary, Vec<Sample>)> {
        let Self { shared, start, workload, seed, clients, reporter } = self;
        shared.stop();
        clients.join_all().await;
        let elapsed = start.elapsed();
        let mut tally = reporter.await?;
        let seconds = elapsed.saturating_sub(tally.discard).as_secs_f64();
        tally.collect(&shared);
        shared.take_failure()?;
        let waits = &tally.waits;
        let transactions = waits.len() - tally.refused;
        let summary = Summary {
            seed,
            seconds,
            transactions,
            refused: tally.refused,
            per_second: transactions as f64 / seconds,
            p50_ms: quantile(waits, 0.5),
            p99_ms: quantile(waits, 0.99),
            p999_ms: quantile(waits, 0.999),
            longest_ms: quantile(waits, 1.0),
            retries: shared.retries.load(Relaxed),
            reconnects: shared.reconnects.load(Relaxed),
            looked_up: shared.looked_up.load(Relaxed),
            unsettled: tally.books.unsettled(),
        };
        print!("{}", tally.parts);
        if !tally.discard.is_zero() {
            println!(
                "the discarded seconds had waits of up to {:.1} ms",
                millis(tally.longest_discarded)
            );
        }
        println!("{summary}");
        if summary.transactions == 0 && seconds >= 1.0 {
            return Err(anyhow!("no transaction committed"));
        }
        tally.books.close(&shared.servers, &workload).await?;
        Ok((summary, tally.samples.unwrap_or_default()))
    }
}

impl std::fmt::Display for Summary {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { seconds, transactions, per_second, p50_ms, p99_ms, p999_ms, longest_ms, .. } =
            self;
        let Self { retries, reconnects, looked_up, .. } = self;
        writeln!(f, "throughput: {per_second:.0} tps ({transactions} in {seconds:.1} s)")?;
        if self.refused > 0 {
            writeln!(f, "refused overdrafts: {}", self.refused)?;
        }
        writeln!(
            f,
            "latency: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, p99.9 {p999_ms:.2} ms, \
             longest {longest_ms:.1} ms"
        )?;
        write!(f, "retries: {retries}, reconnects: {reconnects}, outcomes looked up: {looked_up}")
    }
}

struct Tally {
    books: Books,
    /// What finishes before this is left out of `waits`.
    discard: Duration,
    /// In microseconds.
    waits: Histogram<u64>,
    /// How many of `waits` ended in a refusal.
    refused: u64,
    parts: Parts,
    longest_discarded: Duration,
    samples: Option<Vec<Sample>>,
}

impl Tally {
    /// Takes in the samples since the last call, and returns their waits and how many committed.
    fn collect(&mut self, shared: &Shared) -> (Histogram<u64>, u64) {
        let entries = std::mem::take(&mut *shared.entries.lock());
        let mut waits = Histogram::new_from(&self.waits);
        let mut committed = 0;
        for Entry { sample, transaction, outcome, machine } in entries {
            self.books.enter(transaction, outcome);
            let is_refused = matches!(outcome, Outcome::Refused { .. });
            committed += u64::from(!is_refused);
            waits.saturating_record(sample.wait_micros.into());
            if sample.finished() >= self.discard {
                self.waits.saturating_record(sample.wait_micros.into());
                self.refused += u64::from(is_refused);
                self.parts.record(u32::from(sample.host) + 1, machine, sample.wait_micros);
            } else {
                self.longest_discarded = self.longest_discarded.max(sample.wait());
            }
            self.samples.iter_mut().for_each(|kept| kept.push(sample));
        }
        (waits, committed)
    }
}

pub fn quantile(waits: &Histogram<u64>, share: f64) -> f64 {
    millis(Duration::from_micros(waits.value_at_quantile(share)))
}

async fn report(shared: Arc<Shared>, start: Instant, mut tally: Tally) -> Tally {
    let mut before = [0, 0];
    for second in 1.. {
        let deadline = start + Duration::from_secs(second);
        shared.until_stopping(deadline).await;
        if Instant::now() < deadline {
            break;
        }
        // Entering a second's commits in large books takes long enough to delay this thread's clients.
        let (waits, committed) = tokio::task::block_in_place(|| tally.collect(&shared));
        let now = [&shared.retries, &shared.reconnects].map(|count| count.load(Relaxed));
        let [p50, p99, longest] = [0.5, 0.99, 1.0].map(|share| quantile(&waits, share));
        println!(
            "{second:4} s {committed:7} tps  p50 {p50:7.2} ms  p99 {p99:7.2} ms  longest {longest:7.1} ms  \
             retries {}  reconnects {}",
            now[0] - before[0],
            now[1] - before[1],
        );
        before = now;
    }
    tally
}
