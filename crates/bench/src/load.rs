//! A running load: its clients, the line that it prints each second, and its final check.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;

use crate::books::Books;
use crate::client::{Client, Session};
use crate::options::{DEFAULT_TIMEOUT_MS, Workload};
use crate::postgres::{Failure, Servers};
use crate::workload::Generator;
use crate::{millis, schema};

const CONNECTING_AT_ONCE: usize = 128;

/// One finished transaction.
#[derive(Clone, Copy, Debug)]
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

/// What the clients share.
pub struct Shared {
    pub servers: Servers,
    pub books: Books,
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
    samples: Mutex<Vec<Sample>>,
    failure: Mutex<Option<anyhow::Error>>,
}

impl Shared {
    pub fn record(&self, sample: Sample) {
        self.samples.lock().push(sample);
    }

    /// Takes a long silence for a lost connection.
    pub async fn within_timeout<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let limit = Duration::from_millis(self.timeout_ms.load(Relaxed));
        tokio::time::timeout(limit, work).await.map_err(io::Error::from)?
    }

    fn stop(&self) {
        self.is_stopping.store(true, Relaxed);
        self.stopping.notify_waiters();
    }

    async fn until_stopping(&self, deadline: Instant) {
        let stopping = self.stopping.notified();
        if !self.is_stopping.load(Relaxed) {
            let _ = tokio::time::timeout_at(deadline, stopping).await;
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Summary {
    seed: u64,
    seconds: f64,
    transactions: u64,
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
    accounts: i64,
    seed: u64,
    clients: JoinSet<()>,
    reporter: JoinHandle<Tally>,
}

impl Load {
    /// Loads the tables if need be, reads the books, connects every client, and lets them go.
    pub async fn start(servers: Servers, workload: &Workload, keeps_samples: bool) -> Result<Self> {
        servers.connect(0).await.map(drop).or_else(|failure| {
            let has_others = failure.is_outage() && servers.count() > 1;
            if has_others { Ok(()) } else { Err(failure).context("cannot connect") }
        })?;
        schema::ensure(&servers, workload).await?;
        let probe =
            servers.on_any(0, async |server| server.run("SELECT baton_next_xact_id()").await);
        let gives_ids = match probe.await {
            Err(failure) if failure.has_code(&["42883"]) => false,
            other => other.map(|_| true)?,
        };
        let shared = Arc::new(Shared {
            books: Books::read(&servers, workload.accounts).await?,
            servers,
            stepwise: workload.stepwise,
            looks_up_outcomes: gives_ids && !workload.no_outcomes,
            timeout_ms: AtomicU64::new(workload.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)),
            is_stopping: AtomicBool::new(false),
            stopping: Notify::new(),
            retries: AtomicU64::new(0),
            reconnects: AtomicU64::new(0),
            looked_up: AtomicU64::new(0),
            away: Arc::new(()),
            samples: Mutex::default(),
            failure: Mutex::default(),
        });

        let (connecting, hosts) = (Instant::now(), shared.servers.count());
        let open = |index: u32| {
            let shared = shared.clone();
            let opened =
                tokio::spawn(async move { Session::open(&shared, index as usize % hosts).await });
            async move { opened.await?.with_context(|| format!("cannot open connection {}", index + 1)) }
        };
        let sessions = stream::iter(0..workload.connections).map(open).buffered(CONNECTING_AT_ONCE);
        let sessions: Vec<Session> = sessions.try_collect().await?;
        let seed = workload.seed.unwrap_or_else(|| fastrand::u32(..).into());
        let took = connecting.elapsed().as_secs_f64();
        println!("{} connections to {hosts} hosts in {took:.1} s, seed {seed}", sessions.len());

        let seconds_apart = |rate| f64::from(workload.connections) / f64::from(rate);
        let interval = workload.rate.map(seconds_apart).map(Duration::from_secs_f64);
        let (start, mut rng) = (Instant::now(), fastrand::Rng::with_seed(seed));
        let mut clients = JoinSet::new();
        for (index, session) in sessions.into_iter().enumerate() {
            let generator = Generator::new(workload, rng.fork(), index % hosts, hosts);
            let (client, shared) =
                (Client::new(shared.clone(), generator, session), shared.clone());
            clients.spawn(async move {
                if let Err(error) = client.run(start, interval).await {
                    shared.failure.lock().get_or_insert(error);
                    shared.stop();
                }
            });
        }
        let reporter = tokio::spawn(report(shared.clone(), start, keeps_samples));
        Ok(Self { shared, start, accounts: workload.accounts, seed, clients, reporter })
    }

    /// Waits while the load runs, unless a client fails first.
    pub async fn run_for(&self, duration: Duration) -> Result<()> {
        self.shared.until_stopping(Instant::now() + duration).await;
        self.shared.failure.lock().take().map_or(Ok(()), Err)
    }

    pub fn looked_up(&self) -> u64 {
        self.shared.looked_up.load(Relaxed)
    }

    pub fn clients_away(&self) -> usize {
        Arc::strong_count(&self.shared.away) - 1
    }

    /// Lets the transactions under way finish, prints the results, and checks the books.
    pub async fn finish(self) -> Result<(Summary, Vec<Sample>)> {
        let Self { shared, start, accounts, seed, clients, reporter } = self;
        shared.stop();
        clients.join_all().await;
        let seconds = start.elapsed().as_secs_f64();
        let mut tally = reporter.await?;
        tally.collect(&shared);
        if let Some(failure) = shared.failure.lock().take() {
            return Err(failure);
        }
        let waits = &tally.waits;
        let summary = Summary {
            seed,
            seconds,
            transactions: waits.len(),
            per_second: waits.len() as f64 / seconds,
            p50_ms: quantile(waits, 0.5),
            p99_ms: quantile(waits, 0.99),
            p999_ms: quantile(waits, 0.999),
            longest_ms: quantile(waits, 1.0),
            retries: shared.retries.load(Relaxed),
            reconnects: shared.reconnects.load(Relaxed),
            looked_up: shared.looked_up.load(Relaxed),
            unsettled: shared.books.unsettled(),
        };
        println!("{summary}");
        if summary.transactions == 0 && seconds >= 1.0 {
            return Err(anyhow!("no transaction committed"));
        }
        shared.books.check(&Books::read(&shared.servers, accounts).await?)?;
        match summary.unsettled {
            0 => println!("books: correct"),
            count => println!("books: correct, but for {count} commits whose outcome is unknown"),
        }
        Ok((summary, tally.samples.unwrap_or_default()))
    }
}

impl std::fmt::Display for Summary {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { seconds, transactions, per_second, p50_ms, p99_ms, p999_ms, longest_ms, .. } =
            self;
        let Self { retries, reconnects, looked_up, .. } = self;
        writeln!(f, "throughput: {per_second:.0} tps ({transactions} in {seconds:.1} s)")?;
        writeln!(
            f,
            "latency: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, p99.9 {p999_ms:.2} ms, \
             longest {longest_ms:.1} ms"
        )?;
        write!(f, "retries: {retries}, reconnects: {reconnects}, outcomes looked up: {looked_up}")
    }
}

struct Tally {
    /// In microseconds.
    waits: Histogram<u64>,
    samples: Option<Vec<Sample>>,
}

impl Tally {
    /// Takes in the samples since the last call, and returns their waits.
    fn collect(&mut self, shared: &Shared) -> Histogram<u64> {
        let samples = std::mem::take(&mut *shared.samples.lock());
        let mut waits = Histogram::new_from(&self.waits);
        samples.iter().for_each(|sample| waits.saturating_record(sample.wait_micros.into()));
        self.waits += &waits;
        if let Some(kept) = &mut self.samples {
            kept.extend(samples);
        }
        waits
    }
}

fn quantile(waits: &Histogram<u64>, share: f64) -> f64 {
    millis(Duration::from_micros(waits.value_at_quantile(share)))
}

async fn report(shared: Arc<Shared>, start: Instant, keeps_samples: bool) -> Tally {
    let waits = Histogram::new_with_max(u32::MAX.into(), 3).expect("the bounds are valid");
    let mut tally = Tally { waits, samples: keeps_samples.then(Vec::new) };
    let mut before = [0, 0];
    for second in 1.. {
        let deadline = start + Duration::from_secs(second);
        shared.until_stopping(deadline).await;
        if Instant::now() < deadline {
            break;
        }
        let waits = tally.collect(&shared);
        let now = [&shared.retries, &shared.reconnects].map(|count| count.load(Relaxed));
        let [p50, p99, longest] = [0.5, 0.99, 1.0].map(|share| quantile(&waits, share));
        println!(
            "{second:4} s {:7} tps  p50 {p50:7.2} ms  p99 {p99:7.2} ms  longest {longest:7.1} ms  \
             retries {}  reconnects {}",
            waits.len(),
            now[0] - before[0],
            now[1] - before[1],
        );
        before = now;
    }
    tally
}
