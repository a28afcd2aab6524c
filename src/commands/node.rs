//! `baton node`.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use baton_model::NodeId;
use baton_node::{Config, Node};
use baton_pgwire::ProxyCertificates;

use crate::audit::AuditFile;
use crate::tls::TlsOptions;
use crate::{machine, memory, options};

#[derive(clap::Args)]
pub struct Options {
    /// This node's number, which no other node may have
    #[arg(long, value_name = "N")]
    id: u16,
    /// The storage server, or its mirrors
    #[arg(long, value_name = "HOST:PORT,...", value_parser = options::addresses)]
    storage: String,
    /// Where clients connect
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    sql: String,
    /// Where other nodes reach this one, over TCP and UDP
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    peer: String,
    /// The address by which proxies reach --sql, as behind a container's mapped port [default: --sql]
    #[arg(long, value_name = "HOST:PORT", value_parser = advertised)]
    advertise_sql: Option<String>,
    /// The address by which other nodes reach --peer [default: --peer]
    #[arg(long, value_name = "HOST:PORT", value_parser = advertised)]
    advertise_peer: Option<String>,
    /// Where to serve /health, /metrics and the cluster page
    #[arg(long, value_name = "HOST:PORT", value_parser = options::address)]
    http: Option<String>,
    /// Memory for blocks [default: a quarter of the memory]
    #[arg(long, value_name = "SIZE", value_parser = options::size::<1>)]
    cache: Option<u64>,
    /// Memory in which statements sort, hash and keep rows before those spill to disk [default: a sixth of the memory beside the cache, up to 512MiB]
    #[arg(long, env = "BATON_QUERY_MEMORY", value_name = "SIZE", value_parser = options::size::<0>)]
    query_memory: Option<u64>,
    /// Where rows spill to, encrypted and in a file without a name
    #[arg(long, env = "BATON_SPILL_DIR", value_name = "DIR", default_value = "/var/tmp")]
    spill_dir: PathBuf,
    /// The most that all statements may have there [default: a quarter of its free space]
    #[arg(long, env = "BATON_SPILL_LIMIT", value_name = "SIZE", value_parser = options::size::<0>)]
    spill_limit: Option<u64>,
    /// Worker threads [default: one for each core and 64 MiB of memory, up to 12]
    #[arg(long, value_name = "N", value_parser = options::threads)]
    threads: Option<usize>,
    /// How long a node may be silent before it is evicted. Give all nodes the same
    #[arg(long, value_name = "MS", default_value_t = 250)]
    #[arg(value_parser = clap::value_parser!(u64).range(60..=60_000))]
    silence_ms: u64,
    /// How long open transactions get to finish when the node is stopped
    #[arg(long, value_name = "SECONDS", default_value_t = baton_node::DRAIN_SECONDS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    drain_seconds: u64,
    /// Log the statements that take this long, without their constants
    #[arg(long, value_name = "MS", env = "BATON_LOG_SLOW_MS")]
    #[arg(default_value_t = baton_node::SLOW_STATEMENT_MS)]
    log_slow_ms: u64,
    #[command(flatten)]
    tls: TlsOptions,
    /// The certificates of proxies, in PEM, to which their clients may bind their passwords, and whose word --login-rules takes
    #[arg(long, value_name = "FILE")]
    proxy_certs: Option<PathBuf>,
    /// Who may log in from where and how, written as in pg_hba.conf [default: everybody, with a password]
    #[arg(long, value_name = "FILE", env = "BATON_LOGIN_RULES")]
    login_rules: Option<PathBuf>,
    /// Where to append log-ins, denied statements, DDL and what log_statement asks for. {node} stands for --id
    #[arg(long, value_name = "FILE", env = "BATON_AUDIT_LOG")]
    audit_log: Option<String>,
}

fn advertised(text: &str) -> Result<String> {
    let address = options::address(text).map_err(anyhow::Error::msg)?;
    let is_any = address.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_unspecified());
    anyhow::ensure!(!is_any && !address.ends_with(":0"), "nobody can call that address");
    Ok(address)
}

pub fn run(options: Options) -> Result<()> {
    let cache = options.cache.unwrap_or_else(|| memory::available() / 4);
    let threads =
        options.threads.unwrap_or_else(|| memory::workers_for(baton_host::cores(), cache));
    let tls = options.tls.clone();
    let proxy_file = options.proxy_certs.clone();
    let query_memory = options.query_memory;
    let rules_file = options.login_rules.clone();
    let audit_path =
        options.audit_log.as_ref().map(|it| it.replace("{node}", &options.id.to_string()));
    let audit = audit_path.map(|path| AuditFile::open(path.into(), options.id)).transpose()?;
    let mut config = configure(options)?;
    config.audit_log = audit.as_ref().map(AuditFile::log);
    let rules = config.clients.rules.clone();
    let set_rules = move |text: &[u8]| anyhow::Ok(rules.set(&String::from_utf8_lossy(text))?);
    if let Some(file) = &rules_file {
        set_rules(&crate::tls::read(file)?)
            .with_context(|| format!("cannot use {}", file.display()))?;
    }
    let proxies = config.clients.proxies.clone();
    proxy_file.as_ref().map(|file| list_proxies(&proxies, file)).transpose()?;
    machine::become_server()?;
    let cache = memory::fit_cache(cache, threads, memory::Need::default())?;
    config.cache.set_capacity(cache as usize);
    config.cache.fit_logs_to(memory::spare(cache, threads) as usize);
    let fitting = config.spill.memory_bytes.min(memory::for_work(cache as usize) / 2);
    config.spill.memory_bytes = query_memory.map_or(fitting, |bytes| bytes as usize);
    config.clients.fit_to_files(machine::most_files());
    memory::expect_huge_values();
    memory::prepare(config.cache.capacity_bytes);
    memory::close_before_freeing(config.cache.capacity_bytes);
    baton_host::run(threads, async {
        let mut stop = pin!(machine::stop_signal());
        machine::outlive_oversized_writes();
        tls.keep_current(&config.clients);
        if let Some(file) = rules_file {
            crate::tls::follow("--login-rules", [file], move |text| set_rules(&text[0]));
        }
        if let Some(file) = proxy_file {
            crate::tls::follow("--proxy-certs", [file], move |pem| Ok(proxies.set(&pem[0])?));
        }
        let Some(mut node) = machine::unless(&mut stop, Node::start(config)).await.transpose()?
        else {
            return Ok(());
        };
        if let Some(refusal) = machine::unless(stop, node.refusal()).await {
            return Err(refusal.into());
        }
        tracing::info!("leaving the cluster; signal again to stop at once");
        machine::unless(machine::stop_signal(), node.leave()).await;
        Ok(())
    })
}

fn configure(options: Options) -> Result<Config> {
    let clients = options.tls.clients_of(&options.sql)?;
    let (node, secret) = (NodeId(options.id), options::secret()?);
    let mut membership =
        baton_membership::Config::new(node, &options.storage, &options.peer, secret);
    membership.sql = options.sql;
    membership.advertised_peer = options.advertise_peer;
    membership.timing.silence = Duration::from_millis(options.silence_ms);

    let mut config = Config::new(membership);
    config.advertised_sql = options.advertise_sql;
    config.http = options.http;
    config.slow_statement_ms = options.log_slow_ms;
    config.drain_time = Duration::from_secs(options.drain_seconds);
    config.first_password = baton_secrets::Name::Password.get()?;
    config.clients = clients;
    // A folder that can't be used must not keep the node from serving. Each spill then says why it fails.
    let free = rustix::fs::statvfs(&options.spill_dir).map(|disk| disk.f_bavail * disk.f_frsize);
    let share = free.map_or(config.spill.disk_bytes, |bytes| bytes / 4);
    config.spill.disk_bytes = options.spill_limit.unwrap_or(share);
    config.spill.directory = options.spill_dir;
    Ok(config)
}

fn list_proxies(proxies: &ProxyCertificates, file: &Path) -> Result<()> {
    proxies.set(&crate::tls::read(file)?).with_context(|| format!("cannot use {}", file.display()))
}
