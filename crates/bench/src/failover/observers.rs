//! What watches a failover beside the load: the bystanders, and the changes of view.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use baton_storage::Storage;
use baton_wire::Secret;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::waits::Phase;
use crate::LocalCluster;
use crate::load::{Load, Sample, Shared};
use crate::postgres::{Connection, Failure, Row, Servers};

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
    let mut server = shared.servers.connect(node).await?;
    server.prepare("probe", &format!("UPDATE {} SET updates = updates + 1", table(node)));
    server.sync();
    server.finish(|_| Ok(())).await?;
    let due = due.insert(Instant::now());
    loop {
        sleep_until(*due).await;
        server.execute("probe", &[]);
        server.sync();
        let result = server.finish(|_| Ok(())).await;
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

/// The node that has handed on the most blocks, which is where the hottest rows spend most time.
pub async fn busiest_node(servers: &Servers) -> Result<usize> {
    let sql = "SELECT id FROM baton_nodes ORDER BY blocks_sent DESC LIMIT 1";
    Ok(servers.on_any(0, async |server| server.row(sql).await?.number(0)).await? as usize - 1)
}

#[derive(Clone, Copy)]
struct ViewChange {
    at: Duration,
    number: u32,
    has_unretired_logs: bool,
}

/// When storage showed each view.
pub struct Views(Arc<Mutex<Vec<ViewChange>>>);

impl Views {
    pub fn watch(cluster: &LocalCluster, start: Instant) -> Self {
        let changes = Arc::<Mutex<Vec<ViewChange>>>::default();
        let (address, secret) = (cluster.storage_address(), Secret::new(cluster.secret()));
        let shared = Arc::downgrade(&changes);
        let watch = async move {
            let storage = Storage::connect(&address, &secret).await.ok()?;
            let mut known = storage.roster();
            loop {
                let roster = storage.watch(&known).await;
                if roster.view.number != known.view.number {
                    shared.upgrade()?.lock().push(ViewChange {
                        at: start.elapsed(),
                        number: roster.view.number.0,
                        has_unretired_logs: !roster.view.unretired.is_empty(),
                    });
                }
                known = roster;
            }
        };
        std::thread::spawn(move || baton_host::run::<Option<()>>(1, watch));
        Self(changes)
    }

    /// The phases of the recovery from a fault at `struck`, as far as it has got.
    pub async fn phases(&self, struck: Duration, survivor: &mut Connection) -> Result<Vec<Phase>> {
        let views = Vec::from_iter(self.0.lock().iter().filter(|view| view.at > struck).copied());
        let Some(first) = views.first() else { return Ok(Vec::new()) };
        let mut ends = [Some(first.at); 4];
        let recovery = |row: Row| {
            let number = row.number(0)?;
            if let Some(view) = views.iter().find(|view| number == view.number.into()) {
                for (column, end) in ends.iter_mut().enumerate().skip(1) {
                    let millis = row.text(column).and_then(|text| text.parse::<f64>().ok());
                    // A phase that a later view cut short ends in that view's recovery.
                    match millis.map(|millis| Duration::from_secs_f64(millis / 1000.0)) {
                        Some(took) if view.has_unretired_logs => *end = Some(view.at + took),
                        Some(_) => {}
                        None => *end = None,
                    }
                }
            }
            Ok(())
        };
        survivor
            .query(
                "SELECT view, remaster_ms, scan_ms, replay_ms FROM baton_recoveries ORDER BY 1",
                recovery,
            )
            .await?;

        let retired = views.last().filter(|view| !view.has_unretired_logs).map(|view| view.at);
        let ends = ends.into_iter().chain([retired]);
        let phase = |(name, end): (_, Option<Duration>)| Some(Phase::new(name, end? - struck));
        Ok(Phase::NAMES.into_iter().zip(ends).filter_map(phase).collect())
    }
}
