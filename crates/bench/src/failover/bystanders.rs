//! The bystanders: clients that need nothing of any node but their own.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::load::{Load, Sample, Shared};
use crate::postgres::{Failure, Servers};

const PROBE_INTERVAL: Duration = Duration::from_millis(5);
const PROBE_ROWS: u64 = 4;

#[derive(Default)]
pub struct Probes {
    pub commits: Vec<Sample>,
    pub errors: Vec<Sample>,
}

/// On each node, a probe that updates the rows of its own table every 5 ms.
pub struct Bystanders {
    probes: Arc<Mutex<Probes>>,
    _tasks: JoinSet<()>,
}

impl Bystanders {
    pub async fn create_tables(servers: &Servers) -> Result<()> {
        for node in 0..servers.count() {
            let table = table(node);
            let sql = format!(
                "DROP TABLE IF EXISTS {table}; \
                 CREATE TABLE {table} (id bigint PRIMARY KEY, updates bigint NOT NULL); \
                 INSERT INTO {table} SELECT n, 0 FROM generate_series(1, {PROBE_ROWS}) n"
            );
            servers.on_any(node, async |server| server.run(&sql).await).await?;
        }
        Ok(())
    }

    pub fn start(load: &Load) -> Self {
        let (probes, mut tasks) = (Arc::<Mutex<Probes>>::default(), JoinSet::new());
        for node in 0..load.shared.servers.count() {
            let (shared, probes, start) = (load.shared.clone(), probes.clone(), load.start);
            tasks.spawn(async move {
                let mut due = None;
                loop {
                    let _ = probe(&shared, node, start, &mut due, &probes).await;
                    // A lost connection is an error too, and its wait may never have ended.
                    if let Some(due) = due.take() {
                        probes.lock().errors.push(Sample::new(due - start, due.elapsed(), node));
                    }
                    sleep(Duration::from_millis(50)).await;
                }
            });
        }
        Self { probes, _tasks: tasks }
    }

    pub fn inspect<T>(&self, look: impl FnOnce(&Probes) -> T) -> T {
        look(&self.probes.lock())
    }

    /// A node that was serving a moment ago.
    pub fn last_served(&self) -> usize {
        self.inspect(|probes| probes.commits.last().map_or(0, |commit| commit.host.into()))
    }

    pub fn stop(self) -> Probes {
        std::mem::take(&mut self.probes.lock())
    }
}

fn table(node: usize) -> String {
    format!("bystander_{}", node + 1)
}

/// Probes one node until its connection fails. `due` is when the update under way was due.
async fn probe(
    shared: &Shared,
    node: usize,
    start: Instant,
    due: &mut Option<Instant>,
    probes: &Mutex<Probes>,
) -> Result<(), Failure> {
    let mut server = shared.within_timeout(shared.servers.connect(node)).await?;
    server.prepare("probe", &format!("UPDATE {} SET updates = updates + 1", table(node)));
    server.sync();
    shared.within_timeout(server.finish(|_| Ok(()))).await?;
    let due = due.insert(Instant::now());
    loop {
        sleep_until(*due).await;
        server.execute("probe", &[]);
        server.sync();
        let result = shared.within_timeout(server.finish(|_| Ok(()))).await;
        let sample = Sample::new(*due - start, due.elapsed(), node);
        match result {
            Ok(_) => {
                probes.lock().commits.push(sample);
                *due = Instant::now().max(*due + PROBE_INTERVAL);
            }
            Err(failure) if failure.is_retryable() => probes.lock().errors.push(sample),
            Err(failure) => return Err(failure),
        }
    }
}
