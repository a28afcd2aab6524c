//! `baton up`: a whole cluster on loopback, each part in a process of its own.

use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_secrets::Name;
use baton_storage::Storage;
use baton_wire::Secret;
use futures::future::{join_all, select_all};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{remark, say};
use crate::folder::{DEFAULT_FOLDER, Folder};
use crate::machine::{self, unless};
use crate::memory;
use crate::options::{self, CREATE, Spreading};
use crate::supervisor::Process;

/// Where the other ports are, if they are free, counted from each node's SQL port.
const STORAGE_OFFSET: u16 = 1000;
const BLOCKS_OFFSET: u16 = STORAGE_OFFSET + 3;
const PEER_OFFSET: u16 = 2000;
const HTTP_OFFSET: u16 = 3000;
/// The same, from the first node's.
const PROXY_OFFSET: u16 = 4000;

const READY_POLL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Options {
    /// How many nodes to run
    #[arg(long, value_name = "N", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=baton_model::MAX_MEMBERS as i64))]
    nodes: u16,
    /// Where the data, the logs, the secret and the password are kept
    #[arg(long, default_value = DEFAULT_FOLDER)]
    dir: PathBuf,
    /// The first node's SQL port. The other nodes take the next ones
    #[arg(long, default_value_t = 5433, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// How many storage servers to run: 1, or 3 mirrors [default: as many as before, or 1]
    #[arg(long, value_name = "N")]
    storage_servers: Option<u16>,
    #[command(flatten)]
    spreading: Spreading,
    /// Each node's memory for blocks [default: an even share of a quarter of the memory]
    #[arg(long, value_name = "SIZE", value_parser = options::size::<1>)]
    cache: Option<u64>,
    /// Each node's worker threads [default: an even share of three fifths of the cores, up to 12]
    #[arg(long, value_name = "N", value_parser = options::threads)]
    threads: Option<usize>,
}

struct NodePorts {
    sql: SocketAddr,
    peer: SocketAddr,
    http: SocketAddr,
}

struct Plan {
    folder: Folder,
    secret_text: String,
    secret: Secret,
    password: Option<String>,
    storage: Vec<String>,
    copies: usize,
    block_servers: Vec<SocketAddr>,
    _running: std::fs::File,
    nodes: Vec<NodePorts>,
    proxy: SocketAddr,
    proxy_http: SocketAddr,
    cache: u64,
    threads: usize,
}

pub fn run(options: &Options) -> Result<()> {
    let folder = Folder::at(&options.dir);
    let _lock = folder.take()?;
    let plan = Plan::new(options, folder)?;
    if !plan.folder.database().exists() {
        // An existing database may yet refuse the options.
        plan.keep_spreading()?;
    }
    baton_host::run(1, async {
        let stop = machine::stop_signal();
        let mut processes = plan.start()?;
        let result = unless(stop, supervise(&plan, &mut processes)).await;
        // Each kind needs the next in order to stop well: nodes store their blocks, for one.
        let (storage, others) =
            processes.split_at_mut(plan.storage.len() + plan.block_servers.len());
        let (nodes, proxy) = others.split_at_mut(plan.nodes.len());
        for kind in [proxy, nodes, storage] {
            join_all(kind.iter_mut().map(Process::stop)).await;
        }
        result.unwrap_or(Ok(()))
    })
}

async fn supervise(plan: &Plan, processes: &mut [Process]) -> Result<()> {
    let deaths = select_all(processes.iter_mut().map(|process| Box::pin(process.death())));
    let first_death = async { bail!(deaths.await.0) };
    let ready = async {
        plan.await_readiness().await?;
        plan.keep_spreading()?;
        plan.folder.mark_as_used()?;
        plan.announce()
    };
    select_all([futures::FutureExt::boxed_local(first_death), Box::pin(ready)]).await.0?;
    processes.iter_mut().for_each(|process| process.unset(CREATE));
    join_all(processes.iter_mut().map(Process::keep_running)).await;
    Ok(())
}

impl Plan {
    fn new(options: &Options, folder: Folder) -> Result<Self> {
        crate::machine::require_loopback()?;
        let last = options.port.checked_add(options.nodes - 1).context("choose a lower --port")?;
        // Each port is held until all are chosen, so that none is chosen twice.
        let mut held = Vec::new();
        for port in options.port..=last {
            let taken = || format!("cannot listen on port {port}; choose another --port");
            held.push(TcpListener::bind((Ipv4Addr::LOCALHOST, port)).with_context(taken)?);
        }
        let mut spare = |port: u16, offset| {
            let wanted = port.checked_add(offset).into_iter().chain([0; 8]);
            let listener = wanted.filter_map(free_port).next().context("no port is free")?;
            let address = listener.local_addr()?;
            held.push(listener);
            anyhow::Ok(address)
        };
        let before = folder.storage_address().map_or(1, |list| list.split(',').count() as u16);
        let servers = options.storage_servers.unwrap_or(before);
        ensure!(matches!(servers, 1 | 3), "--storage-servers must be 1 or 3");
        ensure!(servers >= before, "this database has three mirrors; leave out --storage-servers");
        let storage = (0..servers).map(|index| spare(options.port, STORAGE_OFFSET + index));
        let storage =
            storage.map(|address| Ok(address?.to_string())).collect::<Result<Vec<_>>>()?;
        let (copies, count) = folder.spreading(options.spreading).shape()?.unwrap_or((1, 0));
        let next = folder.block_server(count + 1);
        // A start that storage refused leaves folders that were never admitted, and so have no table.
        ensure!(
            !next.join("versions").exists(),
            "this database has more block servers: leave out --block-servers, or first drain that \
             of {} and remove its folder",
            next.display()
        );
        let block_servers =
            (0..count as u16).map(|index| spare(options.port, BLOCKS_OFFSET + index));
        let block_servers = block_servers.collect::<Result<_>>()?;
        let proxy = spare(options.port, PROXY_OFFSET)?;
        let proxy_http = spare(options.port, PROXY_OFFSET + 1)?;
        let nodes = (options.port..=last).map(|port| {
            let sql = (Ipv4Addr::LOCALHOST, port).into();
            Ok(NodePorts { sql, peer: spare(port, PEER_OFFSET)?, http: spare(port, HTTP_OFFSET)? })
        });
        let _running = folder.keep_storage_address(&storage.join(","))?;
        let count = usize::from(options.nodes);
        let cache = options.cache.unwrap_or_else(|| memory::available() / 4 / count as u64);
        let secret_text = folder.credential(Name::Secret, "secret", 32)?;
        Ok(Self {
            secret: options::secret_from(&secret_text)?,
            secret_text,
            password: folder.password()?,
            folder,
            storage,
            copies,
            block_servers,
            _running,
            nodes: nodes.collect::<Result<_>>()?,
            proxy,
            proxy_http,
            cache,
            threads: options
                .threads
                .unwrap_or_else(|| memory::workers_for(baton_host::cores() * 3 / 5 / count, cache)),
        })
    }

    fn keep_spreading(&self) -> Result<()> {
        match self.block_servers.len() {
            0 => Ok(()),
            count => self.folder.keep_spreading((self.copies, count)),
        }
    }

    /// Storage first, then the nodes, and then the proxy.
    fn start(&self) -> Result<Vec<Process>> {
        let (Self { cache, threads, .. }, storage) = (self, self.storage.join(","));
        // Each gets only what it needs to know.
        let other = Name::OtherSecret.get()?;
        let mut of_storage = vec![(Name::Secret, self.secret_text.as_str())];
        of_storage.extend(other.as_deref().map(|other| (Name::OtherSecret, other)));
        let mut of_nodes = of_storage.clone();
        of_nodes.extend(self.password.as_deref().map(|password| (Name::Password, password)));
        let environment = self.folder.is_new().then_some((CREATE, "1"));
        let start = |name: String, words: String, last: Option<PathBuf>, secrets: &[_]| {
            let words = words.split(' ').map(OsString::from);
            let arguments: Vec<_> = words.chain(last.map(OsString::from)).collect();
            let log = self.folder.path(&format!("{}.log", name.replace(' ', "")));
            Process::start(name, log, &arguments, environment.as_slice(), secrets)
        };
        let mut processes = Vec::new();
        let servers = self.storage.len() + self.block_servers.len();
        let share = (super::storage::default_cache() / servers as u64).max(8 << 20);
        let spreading = match self.block_servers.len() {
            0 => String::new(),
            count => format!(" --block-servers {count} --copies {}", self.copies),
        };
        for (number, address) in (1..).zip(&self.storage) {
            // The first keeps its name, so that a database with one server can grow.
            let name = if number == 1 { "storage".into() } else { format!("storage {number}") };
            let mirrors = match self.storage.len() {
                1 => String::new(),
                _ => format!(" --mirrors {storage}"),
            };
            let words =
                format!("storage --listen {address}{mirrors}{spreading} --cache {share} --dir");
            let data = match number {
                1 => self.folder.database(),
                _ => self.folder.path(&name.replace(' ', "")),
            };
            processes.push(start(name, words, Some(data), &of_storage)?);
        }
        for (number, address) in (1..).zip(&self.block_servers) {
            let words = format!(
                "blocks --listen {address} --storage {storage} --cache {share} --threads 1 --dir"
            );
            let data = self.folder.block_server(number);
            processes.push(start(format!("blocks {number}"), words, Some(data), &of_storage)?);
        }
        for (id, NodePorts { sql, peer, http }) in (1..).zip(&self.nodes) {
            let words = format!(
                "node --id {id} --storage {storage} --sql {sql} --peer {peer} --http {http} \
                 --cache {cache} --threads {threads}"
            );
            processes.push(start(format!("node {id}"), words, None, &of_nodes)?);
        }
        let (Self { proxy, proxy_http, .. }, nodes) = (self, self.hosts());
        let words = format!("proxy --listen {proxy} --nodes {nodes} --http {proxy_http}");
        processes.push(start("proxy".into(), words, None, &[])?);
        Ok(processes)
    }

    fn hosts(&self) -> String {
        self.nodes.iter().map(|node| node.sql.to_string()).collect::<Vec<_>>().join(",")
    }

    async fn await_readiness(&self) -> Result<()> {
        loop {
            let ports = self.nodes.iter().map(|node| node.http).chain([self.proxy_http]);
            let health = join_all(ports.map(is_healthy)).await;
            if health.into_iter().all(|health| health.unwrap_or(false))
                && self.have_block_servers_started().await
            {
                return Ok(());
            }
            self.evict_former_nodes().await;
            baton_host::sleep(READY_POLL).await;
        }
    }

    /// Nodes serve without them.
    async fn have_block_servers_started(&self) -> bool {
        let heard = async || {
            let storage = Storage::connect(&self.storage.join(","), &self.secret).await.ok()?;
            Some(storage.spread().await?.unavailable.is_empty())
        };
        self.block_servers.is_empty() || heard().await == Some(true)
    }

    /// An earlier run may have had more nodes, whose consent would now never come.
    async fn evict_former_nodes(&self) {
        if let Ok(storage) = Storage::connect(&self.storage.join(","), &self.secret).await {
            let view = storage.roster().view;
            let nodes = view.members.iter().map(|member| member.node);
            let former: Vec<_> = nodes.filter(|id| usize::from(id.0) > self.nodes.len()).collect();
            if !former.is_empty() {
                // This fails while no node is there to carry on, and is then tried again.
                let _ = baton_membership::force_eviction(&storage, &former).await;
            }
        }
    }

    fn announce(&self) -> Result<()> {
        let password = match &self.password {
            Some(password) => format!(":{}", utf8_percent_encode(password, NON_ALPHANUMERIC)),
            None => {
                remark("the database has a password already; put it in PGPASSWORD to connect");
                String::new()
            }
        };
        let key = baton_node::page_key(&self.secret);
        say(format_args!(
            "storage: {}\npage: http://{}/#{key}\nproxy: {}\nready: postgresql://baton{password}@{}/baton",
            self.storage.join(","),
            self.nodes[0].http,
            self.proxy,
            self.hosts()
        ))
    }
}

/// Takes `port` if it is free for both TCP and UDP. Port 0 takes any.
fn free_port(port: u16) -> Option<TcpListener> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
    UdpSocket::bind(listener.local_addr().ok()?).is_ok().then_some(listener)
}

async fn is_healthy(http: SocketAddr) -> std::io::Result<bool> {
    let mut stream = baton_host::connect(http).await?;
    stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    Ok(response.starts_with("HTTP/1.1 200"))
}
