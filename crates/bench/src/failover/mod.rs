//! `baton bench failover`: faults under load on a cluster of real processes, and the waits that
//! they cause.

mod chart;
mod observers;
mod waits;

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{Either, select};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use crate::load::Load;
use crate::options::{DEFAULT_TIMEOUT_MS, Failover, Fault};
use crate::postgres::Servers;
use crate::{LocalCluster, Process};
use observers::{Bystanders, Views};
use waits::{Episode, Waits};

/// The quiet time before each fault, against which its waits are compared.
const CALM: Duration = Duration::from_secs(2);
/// The time after a rejoin that is still counted as part of it.
const SETTLE: Duration = Duration::from_secs(1);
/// The promise: no survivor of a crash waits longer.
const LONGEST_ALLOWED_MS: f64 = 5000.0;

pub async fn run(mut options: Failover) -> Result<()> {
    ensure!(options.workload.rate.is_some(), "a pause is measured at a fixed rate: pass --rate");
    ensure!(
        options.nodes >= 4 || !options.faults.contains(&Fault::DoubleKill),
        "a double kill leaves half of the nodes only if there are at least 4"
    );
    let timeout_ms =
        if options.faults.contains(&Fault::Freeze) { 1000 } else { DEFAULT_TIMEOUT_MS };
    options.workload.timeout_ms.get_or_insert(timeout_ms);
    // A signal drops the measurement, and with it the cluster's processes and its folder.
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (interrupt, terminate) = (pin!(interrupt.recv()), pin!(terminate.recv()));
    match select(pin!(measure(&options)), select(interrupt, terminate)).await {
        Either::Left((result, _)) => result,
        Either::Right(_) => bail!("interrupted"),
    }
}

async fn measure(options: &Failover) -> Result<()> {
    let temporary = tempfile::Builder::new().prefix("baton-failover-").tempdir()?;
    let (folder, nodes) =
        (options.dir.as_deref().unwrap_or(temporary.path()), usize::from(options.nodes));
    let threads = options.node_threads.unwrap_or((baton_host::cores() * 3 / 4 / nodes).max(1));
    let mut arguments = vec!["--threads".to_owned(), threads.to_string()];
    arguments.extend(options.cache.iter().map(|size| format!("--cache={size}")));
    arguments.extend_from_slice(&options.node_arg);
    println!("starting {nodes} nodes of {threads} threads in {}", folder.display());
    let mut cluster =
        LocalCluster::start(&std::env::current_exe()?, folder, nodes, arguments).await?;

    let result = inject_faults(options, &mut cluster).await;
    // A process that died by itself explains a failure better than its clients can.
    match (result, cluster.check_running()) {
        (Err(error), Err(cause)) => Err(cause.context(error)),
        (result, running) => result.and(running),
    }
}

async fn inject_faults(options: &Failover, cluster: &mut LocalCluster) -> Result<()> {
    let url = cluster.url(0..cluster.nodes());
    let servers = Servers::parse(&url)?;
    after_join(options, cluster, 0..cluster.nodes()).await?;
    Bystanders::create_tables(&servers).await?;
    let load = Load::start(Servers::parse(&url)?, &options.workload, true).await?;
    let (bystanders, views) = (Bystanders::start(&load), Views::watch(cluster, load.start));
    load.run_for(Duration::from_secs_f64(options.warmup).saturating_sub(CALM)).await?;

    let mut episodes = Vec::new();
    let mut victim = observers::busiest_node(&servers).await?;
    for &fault in options.faults.iter().flat_map(|fault| std::iter::repeat_n(fault, options.repeat))
    {
        load.run_for(CALM).await?;
        episodes.push(episode(options, cluster, &load, &views, fault, victim).await?);
        victim = (victim + 1) % cluster.nodes();
    }

    let probes = bystanders.stop();
    let (summary, samples) = load.finish().await?;
    let waits: Vec<_> = episodes.iter().map(|one| Waits::of(one, &samples, &probes)).collect();
    waits::print(&waits, options.workload.timeout_ms.unwrap_or_default());
    std::fs::write(&options.chart, chart::draw(&samples, &episodes, &waits))
        .with_context(|| format!("cannot write {}", options.chart.display()))?;
    println!("chart: {}", options.chart.display());
    options.workload.save_json(&json!({ "load": summary, "faults": waits }))?;

    let longest = waits.iter().filter_map(|waits| waits.survivor_ms).fold(0.0, f64::max);
    ensure!(longest <= LONGEST_ALLOWED_MS, "a survivor waited {longest:.0} ms");
    Ok(())
}

/// Injects one fault, undoes it, and waits until every client is back on its own node.
async fn episode(
    options: &Failover,
    cluster: &mut LocalCluster,
    load: &Load,
    views: &Views,
    fault: Fault,
    victim: usize,
) -> Result<Episode> {
    let nodes = cluster.nodes();
    let targets = match fault {
        Fault::Kill | Fault::Freeze | Fault::Leave => vec![Process::Node(victim)],
        Fault::DoubleKill => vec![Process::Node(victim), Process::Node((victim + 1) % nodes)],
        Fault::KillStorage => vec![Process::Storage],
        Fault::KillAll => cluster.processes().collect(),
    };
    let victims = Vec::from_iter((0..nodes).filter(|&node| targets.contains(&Process::Node(node))));
    cluster.check_running()?;
    println!("-- {fault}: {}", Vec::from_iter(targets.iter().map(Process::to_string)).join(", "));

    let (struck, looked_up) = (load.start.elapsed(), load.looked_up());
    for (index, &target) in targets.iter().enumerate() {
        if fault == Fault::DoubleKill && index > 0 {
            load.run_for(Duration::from_millis(fastrand::u64(..30))).await?;
        }
        match fault {
            Fault::Freeze => cluster.freeze(target),
            Fault::Leave => cluster.terminate(target),
            _ => cluster.kill(target),
        }
    }
    let servers = &load.shared.servers;
    let mut phases = Vec::new();
    let has_survivors = !targets.contains(&Process::Storage);
    if has_survivors {
        load.run_for(Duration::from_secs_f64(options.down)).await?;
        let survivor = (victim + 2) % nodes;
        let survivor = if victims.contains(&survivor) { (victim + 1) % nodes } else { survivor };
        phases = views.phases(struck, &mut servers.connect(survivor).await?).await?;
    }

    let undone = load.start.elapsed();
    for &target in &targets {
        if fault == Fault::Freeze { cluster.wake(target) } else { cluster.reap(target).await? }
    }
    cluster.revive().await?;
    let deadline = Instant::now() + Duration::from_secs(60);
    while load.clients_away() > 0 {
        ensure!(Instant::now() < deadline, "clients cannot get back to their nodes");
        load.run_for(Duration::from_millis(50)).await?;
    }
    load.run_for(SETTLE).await?;
    let settled = load.start.elapsed();
    after_join(options, cluster, victims.iter().copied()).await?;
    Ok(Episode {
        fault,
        victims,
        calm: struck.saturating_sub(CALM)..struck,
        down: struck..if has_survivors { undone } else { settled },
        rejoin: has_survivors.then_some(undone..settled),
        phases,
        looked_up: load.looked_up() - looked_up,
    })
}

async fn after_join(
    options: &Failover,
    cluster: &LocalCluster,
    nodes: impl Iterator<Item = usize>,
) -> Result<()> {
    let Some(sql) = &options.after_join else { return Ok(()) };
    let run = async |node| {
        let only_this_node = Servers::parse(&cluster.url([node]))?;
        anyhow::Ok(only_this_node.on_any(0, async |server| server.run(sql).await).await?)
    };
    futures::future::try_join_all(nodes.map(run)).await.context("--after-join failed")?;
    Ok(())
}
