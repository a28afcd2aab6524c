//! `baton proxy`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use baton_proxy::{Config, Proxy, Trust};
use futures::future::{OptionFuture, join_all};

use super::listen;
use crate::tls::{self, TlsOptions};
use crate::{machine, memory, options};

/// How long the start waits for the addresses of the named nodes.
const LOOK_UP_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Options {
    /// Where clients connect
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    listen: String,
    /// The --sql addresses of some nodes, from which it learns of the rest
    #[arg(long, value_name = "HOST:PORT,...", value_parser = options::addresses)]
    nodes: String,
    /// Where to serve /health, /live and /metrics
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    http: Option<String>,
    /// Memory for the large requests and the state that sessions keep for a failover [default: an eighth of the memory]
    #[arg(long, value_name = "SIZE", value_parser = options::size::<1>)]
    memory: Option<u64>,
    /// Worker threads [default: one for every four cores, up to 8]
    #[arg(long, value_name = "N", value_parser = options::threads)]
    threads: Option<usize>,
    /// How long a client may wait while no node takes its session
    #[arg(long, value_name = "SECONDS", default_value_t = baton_proxy::HOLD_SECONDS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    hold_seconds: u64,
    /// How long open transactions get to finish when the proxy is stopped
    #[arg(long, value_name = "SECONDS", default_value_t = baton_node::DRAIN_SECONDS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    drain_seconds: u64,
    /// Keep the sessions evenly spread, even where they would run faster on one node
    #[arg(long)]
    spread_sessions: bool,
    #[command(flatten)]
    tls: TlsOptions,
    /// The authorities, in PEM, that sign the nodes' certificates [default: only nodes on loopback are used]
    #[arg(long, value_name = "FILE")]
    node_ca: Option<PathBuf>,
    /// Without --node-ca, take any certificate for a node's. Whoever is on the path can then read and change sessions
    #[arg(long, env = "BATON_ALLOW_UNVERIFIED_NODES", value_parser = clap::builder::BoolishValueParser::new())]
    allow_unverified_nodes: bool,
}

pub fn run(options: Options) -> Result<()> {
    machine::become_server()?;
    let config = configure(&options)?;
    let threads = options.threads.unwrap_or_else(|| baton_host::cores().div_ceil(4).min(8));
    baton_host::sleep_when_idle();
    baton_host::run(threads, async {
        let stop = machine::stop_signal();
        // A name that does not resolve yet is judged when it is dialled, as are the nodes that it learns of.
        let named = config
            .nodes
            .iter()
            .map(|it| baton_host::timeout(LOOK_UP_TIME, baton_host::resolve(it)));
        for node in join_all(named).await.into_iter().flatten().flatten().flatten() {
            config.trust.admit(node)?;
        }
        options.tls.keep_current(&config.clients);
        if let Some(file) = options.node_ca {
            let trust = config.trust.clone();
            tls::follow("--node-ca", [file], move |pem| {
                Ok(Trust::in_authorities(&pem[0]).map(|renewed| trust.renew(&renewed))?)
            });
        }
        let http = OptionFuture::from(options.http.as_deref().map(|at| listen("--http", at)));
        let (clients, http) = (listen("--listen", &options.listen).await?, http.await.transpose()?);
        tracing::info!(address = %clients.local_addr(), "serving clients");
        let proxy = Proxy::start(clients, http, config);
        if let Some(refusal) = machine::unless(stop, proxy.refusal()).await {
            anyhow::bail!(refusal);
        }
        tracing::info!("letting open transactions finish; signal again to stop at once");
        let stopping = proxy.stop(Duration::from_secs(options.drain_seconds));
        if machine::unless(machine::stop_signal(), stopping).await != Some(true) {
            tracing::warn!("some clients were still busy, and were reset");
        }
        Ok(())
    })
}

fn configure(options: &Options) -> Result<Config> {
    let trust = match &options.node_ca {
        Some(path) => Trust::in_authorities(&tls::read(path)?).context("cannot use --node-ca")?,
        None if options.allow_unverified_nodes => Trust::in_any_certificate(),
        None => Trust::in_this_machine(),
    };
    let clients = options.tls.clients_of(&options.listen)?;
    Ok(Config {
        nodes: options.nodes.split(',').map(String::from).collect(),
        trust,
        clients: baton_pgwire::Config { max_connections: baton_proxy::MOST_CLIENTS, ..clients },
        hold_time: Duration::from_secs(options.hold_seconds),
        memory_bytes: options.memory.unwrap_or_else(|| memory::available() / 8) as usize,
        files: machine::most_files(),
        spreads_sessions: options.spread_sessions,
    })
}
