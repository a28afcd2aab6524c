//! A cluster of real processes on this machine, which nothing restarts unless asked to.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep, timeout};

use crate::postgres::Servers;

const START_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Process {
    /// Both are counted from 0.
    Storage(usize),
    Node(usize),
}

impl std::fmt::Display for Process {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Storage(index) => write!(f, "storage-{}", index + 1),
            Self::Node(index) => write!(f, "node-{}", index + 1),
        }
    }
}

/// Kills its processes when dropped.
pub struct LocalCluster {
    program: PathBuf,
    folder: PathBuf,
    secret: String,
    node_arguments: Vec<String>,
    storage_ports: Vec<u16>,
    /// Each node's ports for SQL and for its peers.
    ports: Vec<u16>,
    /// Other addresses for storage, by node.
    routes: BTreeMap<usize, String>,
    /// The processes that have been told to end, and not yet reaped.
    ending: BTreeSet<Process>,
    /// Each storage server, then each node.
    children: Vec<Option<Child>>,
}

impl LocalCluster {
    /// Starts `program` as storage and as each node. `folder` gets the data, and a log per process.
    pub async fn start(
        program: &Path,
        folder: &Path,
        storage_servers: usize,
        nodes: usize,
        node_arguments: Vec<String>,
    ) -> Result<Self> {
        std::fs::create_dir_all(folder)?;
        let mut ports = free_ports(2 * nodes + storage_servers)?;
        let mut cluster = Self {
            program: program.to_owned(),
            folder: folder.to_owned(),
            secret: secret_in(folder).context("cannot keep the cluster's secret")?,
            node_arguments,
            storage_ports: ports.split_off(2 * nodes),
            ports,
            routes: BTreeMap::new(),
            ending: BTreeSet::new(),
            children: (0..storage_servers + nodes).map(|_| None).collect(),
        };
        cluster.start_missing()?;
        cluster.dismiss_former_nodes().await?;
        cluster.revive().await?;
        Ok(cluster)
    }

    /// The folder may be that of a larger cluster, whose members this one could not outvote.
    async fn dismiss_former_nodes(&mut self) -> Result<()> {
        let (storage, deadline) = (self.storage_address(), Instant::now() + START_TIMEOUT);
        loop {
            let status =
                self.command().args(["status", "--json", "--storage", &storage]).output()?;
            if let Ok(status) = serde_json::from_slice::<serde_json::Value>(&status.stdout) {
                let ids = status["nodes"].as_array().into_iter().flatten().map(|node| &node["id"]);
                let former = ids.filter(|id| id.as_u64() > Some(self.nodes() as u64));
                let former = Vec::from_iter(former.map(ToString::to_string)).join(",");
                if former.is_empty() {
                    return Ok(());
                }
                self.command()
                    .args(["evict", "--storage", &storage, "--nodes", &former])
                    .output()?;
            }
            self.check_running()?;
            ensure!(Instant::now() < deadline, "storage does not serve");
            sleep(Duration::from_millis(20)).await;
        }
    }

    pub fn nodes(&self) -> usize {
        self.children.len() - self.storage_servers()
    }

    pub fn storage_servers(&self) -> usize {
        self.storage_ports.len()
    }

    pub fn processes(&self) -> impl Iterator<Item = Process> + use<> {
        (0..self.storage_servers())
            .map(Process::Storage)
            .chain((0..self.nodes()).map(Process::Node))
    }

    /// The cluster's secret, which is also the superuser's password.
    pub fn secret(&self) -> &str {
        &self.secret
    }

    /// With commas between the mirrors.
    pub fn storage_address(&self) -> String {
        Vec::from_iter(self.storage_ports.iter().copied().map(address)).join(",")
    }

    /// Where a storage server keeps its data.
    pub fn data_path(&self, server: usize) -> PathBuf {
        self.folder.join(Process::Storage(server).to_string())
    }

    /// Whether `baton status` shows every storage server to be in sync.
    pub async fn is_in_sync(&self) -> Result<bool> {
        let mut command = self.command();
        command.args(["status", "--json", "--storage", &self.storage_address()]);
        let output = tokio::task::spawn_blocking(move || command.output()).await??;
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        Ok((0..self.storage_servers()).all(|index| status["storage"][index]["state"] == "in sync"))
    }

    /// From its next start, the node reaches storage at this address.
    pub fn route_storage(&mut self, node: usize, address: &str) {
        self.routes.insert(node, address.to_owned());
    }

    /// A URL that names the given nodes.
    pub fn url(&self, nodes: impl IntoIterator<Item = usize>) -> String {
        let hosts: Vec<_> = nodes.into_iter().map(|node| address(self.ports[2 * node])).collect();
        format!("postgresql://baton:{}@{}/baton", self.secret, hosts.join(","))
    }

    /// The program, with the cluster's secrets in its environment.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        for name in [baton_secrets::Name::Secret, baton_secrets::Name::Password] {
            command.env(name.variable(), &self.secret).env_remove(name.file_variable());
        }
        command
    }

    pub fn log_path(&self, process: Process) -> PathBuf {
        self.folder.join(format!("{process}.log"))
    }

    fn child(&mut self, process: Process) -> &mut Option<Child> {
        match process {
            Process::Storage(index) => &mut self.children[index],
            Process::Node(index) => &mut self.children[self.storage_ports.len() + index],
        }
    }

    /// Sends a signal, and returns without waiting for its effect.
    fn signal(&mut self, process: Process, signal: Signal) {
        if let Some(child) = self.child(process)
            && matches!(child.try_wait(), Ok(None))
        {
            kill_process(Pid::from_child(child), signal).expect("a child can be signalled");
            if [Signal::KILL, Signal::TERM].contains(&signal) {
                self.ending.insert(process);
            }
        }
    }

    pub fn kill(&mut self, process: Process) {
        self.signal(process, Signal::KILL);
    }

    pub fn terminate(&mut self, process: Process) {
        self.signal(process, Signal::TERM);
    }

    pub fn freeze(&mut self, process: Process) {
        self.signal(process, Signal::STOP);
    }

    pub fn wake(&mut self, process: Process) {
        self.signal(process, Signal::CONT);
    }

    /// Waits for a process that was killed or terminated to be gone, so that it can be revived.
    pub async fn reap(&mut self, process: Process) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while let Some(child) = self.child(process)
            && child.try_wait()?.is_none()
        {
            if Instant::now() > deadline {
                bail!("{process} has not exited");
            }
            sleep(Duration::from_millis(1)).await;
        }
        if !self.ending.contains(&process) {
            self.check_running()?;
        }
        self.ending.remove(&process);
        *self.child(process) = None;
        Ok(())
    }

    /// Starts every process that has been reaped.
    pub fn start_missing(&mut self) -> Result<()> {
        for process in self.processes() {
            if self.child(process).is_none() {
                *self.child(process) = Some(self.spawn(process)?);
            }
        }
        Ok(())
    }

    /// Starts every process that has been reaped, and waits until every node serves.
    pub async fn revive(&mut self) -> Result<()> {
        self.start_missing()?;
        let servers = Servers::parse(&self.url(0..self.nodes()))?;
        let deadline = Instant::now() + START_TIMEOUT;
        for node in 0..self.nodes() {
            let serves = async || servers.connect(node).await?.run("SELECT 1").await;
            loop {
                self.check_running()?;
                match timeout(Duration::from_secs(2), serves()).await {
                    Ok(Ok(_)) => break,
                    Ok(Err(failure)) if !failure.is_passing() => bail!(failure),
                    _ if Instant::now() > deadline => {
                        bail!("{} does not serve", Process::Node(node))
                    }
                    _ => sleep(Duration::from_millis(20)).await,
                }
            }
        }
        Ok(())
    }

    /// Fails if a process has exited without being told to.
    pub fn check_running(&mut self) -> Result<()> {
        for process in self.processes() {
            if !self.ending.contains(&process)
                && let Some(child) = self.child(process)
                && let Some(status) = child.try_wait()?
            {
                let log = std::fs::read_to_string(self.log_path(process))?;
                let lines: Vec<_> = log.lines().collect();
                let last = lines[lines.len().saturating_sub(30)..].join("\n");
                bail!("{process} stopped by itself ({status}):\n{last}");
            }
        }
        Ok(())
    }

    fn spawn(&self, process: Process) -> Result<Child> {
        let mut command = self.command();
        match process {
            Process::Storage(index) => command
                .args(["storage", "--create", "--listen", &address(self.storage_ports[index])])
                .args(["--mirrors", &self.storage_address(), "--dir"])
                .arg(self.data_path(index)),
            Process::Node(index) => command
                .args(["node", "--id", &(index + 1).to_string()])
                .args(["--storage", self.routes.get(&index).unwrap_or(&self.storage_address())])
                .args(["--sql", &address(self.ports[2 * index])])
                .args(["--peer", &address(self.ports[2 * index + 1])])
                .args(&self.node_arguments),
        };
        let log = File::options().create(true).append(true).open(self.log_path(process))?;
        // The process then dies with the thread that starts it, even if that is killed.
        command.env("BATON_SUPERVISED", "1");
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        command.spawn().with_context(|| format!("cannot start {}", self.program.display()))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.processes().for_each(|process| self.kill(process));
        for child in self.children.iter_mut().flatten() {
            let _ = child.wait();
        }
    }
}

fn address(port: u16) -> String {
    format!("127.0.0.1:{port}")
}

/// Reads the folder's secret, or makes one that only the owner can read.
fn secret_in(folder: &Path) -> std::io::Result<String> {
    let path = folder.join("secret");
    if !path.exists() {
        let mut random = [0; 16];
        baton_host::fill_random(&mut random);
        let file = tempfile::NamedTempFile::new_in(folder)?;
        std::fs::write(&file, format!("{:032x}", u128::from_le_bytes(random)))?;
        file.persist(&path)?;
    }
    Ok(std::fs::read_to_string(path)?.trim().to_owned())
}

/// Picks ports outside the range for outgoing connections, one of which could otherwise take the
/// port of a node while it is down.
fn free_ports(count: usize) -> Result<Vec<u16>> {
    const OUTGOING: &str = "/proc/sys/net/ipv4/ip_local_port_range";
    let range = std::fs::read_to_string(OUTGOING).context(OUTGOING)?;
    let ends = range.split_whitespace().map(str::parse).collect::<Result<Vec<u16>, _>>()?;
    let mut ports = Vec::from_iter((10_000..=u16::MAX).filter(|&p| p < ends[0] || p > ends[1]));
    fastrand::shuffle(&mut ports);
    let is_free = |&port: &u16| {
        let address = (Ipv4Addr::LOCALHOST, port);
        TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
    };
    let free = Vec::from_iter(ports.into_iter().filter(is_free).take(count));
    ensure!(free.len() == count, "too few ports are free outside the range in {OUTGOING}");
    Ok(free)
}
