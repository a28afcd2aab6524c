//! `baton bench failover`: faults under load, on a cluster of real processes on this machine.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{Either, select};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use super::counters::{Census, Recovery};
use super::waits::Episode;
use super::{CALM, Measurement, SETTLE, SILENT_TIMEOUT_MS};
use crate::options::{DEFAULT_TIMEOUT_MS, Failover, Fault};
use crate::postgres::Servers;
use crate::{LocalCluster, Process};

/// The time left for the load to get over `--after-join` and the census, before the calm begins.
const AFTERMATH: Duration = Duration::from_millis(300);

pub async fn run(options: Failover) -> Result<()> {
    let has = |fault| options.repeat > 0 && options.faults.contains(&fault);
    ensure!(options.workload.share.of == 1, "--share is for a cluster that is already running");
    ensure!(
        options.workload.rate.is_some() || options.repeat == 0,
        "a pause is measured at a fixed rate: pass --rate"
    );
    ensure!(
        options.nodes >= 4 || !has(Fault::DoubleKill),
        "a double kill leaves half of the nodes only if there are at least 4"
    );
    ensure!(options.nodes >= 2 || options.repeat == 0, "a failover takes at least 2 nodes");
    ensure!(matches!(options.storage_servers, 1 | 3), "--storage-servers must be 1 or 3");
    ensure!(
        options.storage_servers == 3
            || !options.faults.iter().any(|fault| fault.strikes_a_mirror()),
        "a mirror's fault takes --storage-servers 3"
    );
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
    let mut cluster = LocalCluster::start(
        &std::env::current_exe()?,
        folder,
        options.storage_servers,
        nodes,
        arguments,
    )
    .await?;

    let result = inject_faults(options, &mut cluster).await;
    // A process that died by itself explains a failure better than its clients can.
    match (result, cluster.check_running()) {
        (Err(error), Err(cause)) => Err(cause.context(error)),
        (result, running) => result.and(running),
    }
}

async fn inject_faults(options: &Failover, cluster: &mut LocalCluster) -> Result<()> {
    after_join(options, cluster, 0..cluster.nodes()).await?;
    let measurement =
        Measurement::start(&cluster.url(0..cluster.nodes()), &options.workload).await?;
    let (load, servers) = (&measurement.load, &measurement.load.shared.servers);
    let first_lives = Census::take(servers).await?.lives();
    let before_first_fault = if options.repeat > 0 { CALM } else { Duration::ZERO };
    load.run_for(Duration::from_secs_f64(options.warmup).saturating_sub(before_first_fault))
        .await?;

    let (mut episodes, mut victim) = (Vec::new(), Census::take(servers).await?.busiest());
    for &fault in options.faults.iter().flat_map(|fault| std::iter::repeat_n(fault, options.repeat))
    {
        let census = Census::take(servers).await?;
        let usual_ms = if fault == Fault::Freeze { SILENT_TIMEOUT_MS } else { DEFAULT_TIMEOUT_MS };
        load.shared.timeout_ms.store(options.workload.timeout_ms.unwrap_or(usual_ms), Relaxed);
        load.run_for(AFTERMATH + CALM).await?;
        let mirror = episodes.len() % cluster.storage_servers();
        let mut episode = episode(options, cluster, &measurement, fault, (victim, mirror)).await?;
        episode.recovery.compare_with(&census, &episode.victims);
        episodes.push(episode);
        victim = (victim + 1) % cluster.nodes();
    }

    let record = measurement.finish().await?;
    let victims: usize = episodes.iter().map(|episode| episode.victims.len()).sum();
    let lives = Census::take(&Servers::parse(&cluster.url(0..cluster.nodes()))?).await?.lives();
    let evictions = (lives - first_lives).saturating_sub(victims);
    println!("evictions of healthy nodes: {evictions}");
    record.report(&episodes, &options.workload, &options.chart)?;
    ensure!(evictions == 0 || !episodes.is_empty(), "a node was evicted without any fault");
    Ok(())
}

/// Injects one fault, undoes it, and waits until every client is back on its own node.
async fn episode(
    options: &Failover,
    cluster: &mut LocalCluster,
    measurement: &Measurement,
    fault: Fault,
    (victim, mirror): (usize, usize),
) -> Result<Episode> {
    let (nodes, load) = (cluster.nodes(), &measurement.load);
    let targets = match fault {
        Fault::Kill | Fault::Freeze | Fault::Leave => vec![Process::Node(victim)],
        Fault::DoubleKill => vec![Process::Node(victim), Process::Node((victim + 1) % nodes)],
        Fault::KillStorage => (0..cluster.storage_servers()).map(Process::Storage).collect(),
        Fault::KillMirror | Fault::FreezeMirror | Fault::WipeMirror => {
            vec![Process::Storage(mirror)]
        }
        Fault::KillWithMirror | Fault::KillWithFrozenMirror => {
            vec![Process::Storage(mirror), Process::Node(victim)]
        }
        Fault::KillAll => cluster.processes().collect(),
        Fault::Outage => bail!("an outage is watched, and cannot be injected"),
    };
    let victims = Vec::from_iter((0..nodes).filter(|&node| targets.contains(&Process::Node(node))));
    cluster.check_running()?;
    println!("-- {fault}: {}", Vec::from_iter(targets.iter().map(Process::to_string)).join(", "));

    let freezes = |target| match fault {
        Fault::KillWithFrozenMirror => target == Process::Storage(mirror),
        _ => matches!(fault, Fault::Freeze | Fault::FreezeMirror),
    };
    let (struck, looked_up) = (load.start.elapsed(), load.looked_up());
    for (index, &target) in targets.iter().enumerate() {
        if fault == Fault::DoubleKill && index > 0 {
            load.run_for(Duration::from_millis(fastrand::u64(..30))).await?;
        }
        match fault {
            _ if freezes(target) => cluster.freeze(target),
            Fault::Leave => cluster.terminate(target),
            _ => cluster.kill(target),
        }
    }
    let stays_down = !matches!(fault, Fault::KillStorage | Fault::KillAll);
    if stays_down {
        load.run_for(Duration::from_secs_f64(options.down)).await?;
    }
    for &target in targets.iter().filter(|&&target| !freezes(target)) {
        cluster.reap(target).await?;
    }
    if fault == Fault::WipeMirror {
        std::fs::remove_dir_all(cluster.data_path(mirror))?;
    }
    let undone = load.start.elapsed();
    let mut recovery = Recovery::default();
    if stays_down {
        recovery = measurement.recovery(struck..undone).await?;
    }
    targets.iter().for_each(|&target| cluster.wake(target));
    cluster.revive().await?;
    let deadline = Instant::now() + Duration::from_secs(60);
    while load.clients_away() > 0 {
        ensure!(Instant::now() < deadline, "clients cannot get back to their nodes");
        load.run_for(Duration::from_millis(50)).await?;
    }
    while fault.strikes_a_mirror() && !cluster.is_in_sync().await? {
        cluster.check_running()?;
        load.run_for(Duration::from_millis(250)).await?;
    }
    while !Census::take(&load.shared.servers).await?.is_even() {
        ensure!(Instant::now() < deadline, "a newcomer does not get its share of the buckets");
        load.run_for(Duration::from_millis(500)).await?;
    }
    load.run_for(SETTLE).await?;
    let (settled, looked_up) = (load.start.elapsed(), Some(load.looked_up() - looked_up));
    if !stays_down {
        recovery = measurement.recovery(struck..settled).await?;
    }
    after_join(options, cluster, victims.iter().copied()).await?;
    // The next fault would otherwise be a second death during this one's recovery.
    let deadline = Instant::now() + Duration::from_secs(120);
    while Recovery::is_under_way(&load.shared.servers).await? {
        ensure!(Instant::now() < deadline, "the recovery does not end");
        load.run_for(Duration::from_millis(250)).await?;
    }
    Ok(Episode {
        fault,
        victims,
        calm: struck.saturating_sub(CALM)..struck,
        down: struck..if stays_down { undone } else { settled },
        rejoin: stays_down.then_some(undone..settled),
        recovery,
        looked_up,
        timeout_ms: load.shared.timeout_ms.load(Relaxed),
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
