//! Starts `baton` processes, and ends them when a test does.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use postgres::{Client, NoTls};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

pub const SECRET: &str = "the tests' secret";
pub const PASSWORD: &str = "first password";
/// Generous, since these tests assert no speeds.
const PATIENCE: Duration = Duration::from_secs(60);

/// The program, with `words` as its arguments and a secret and a password set.
pub fn baton(words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_baton"));
    command.args(words.split_whitespace()).stdin(Stdio::null());
    command.env("BATON_SECRET", SECRET).env("BATON_PASSWORD", PASSWORD);
    command
}

/// The same command, under the limit that these options of `ulimit` set.
pub fn under_ulimit(options: &str, command: &Command) -> Command {
    let mut limited = Command::new("sh");
    limited.args(["-c", &format!("ulimit {options} && exec \"$@\""), "sh"]);
    limited.arg(command.get_program()).args(command.get_args());
    limited.env("BATON_SECRET", SECRET).env("BATON_PASSWORD", PASSWORD);
    limited
}

/// Runs a command that must succeed, and returns what it prints.
pub fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Runs a command that must fail, with one line that holds `advice`.
#[track_caller]
pub fn assert_advises(command: &mut Command, advice: &str) {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(message.lines().count() == 1 && message.contains(advice), "{message}");
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// The first of `count` free ports in a row. They lie below the range that outgoing connections use,
/// so they are still free when a process restarts.
fn free_ports(count: u16) -> u16 {
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    // A child that another test is starting shares every socket until its `exec`, so closing one
    // doesn't free its port. A listener that is shut down is in nobody's way.
    let stop = |it| TcpStream::from(OwnedFd::from(it)).shutdown(Shutdown::Both);
    let datagrams = std::fs::read_to_string("/proc/net/udp").unwrap();
    let is_free = |port: u16| {
        TcpListener::bind(("127.0.0.1", port)).and_then(stop).is_ok()
            && !datagrams.contains(&format!(":{port:04X} "))
    };
    let base = 10_000 + (std::process::id() % 40) as u16 * 200;
    let mut candidates =
        std::iter::repeat_with(|| base + TAKEN.fetch_add(count, Ordering::Relaxed));
    candidates.find(|&first| (first..first + count).all(is_free)).unwrap()
}

/// The `--port` of a `baton up`. It takes rows of ports at offsets from that, of which the longest here is
/// for three mirrors and three block servers, so two of them must lie that far apart.
pub fn port_for_up() -> u16 {
    free_ports(8)
}

pub fn free_address() -> String {
    format!("127.0.0.1:{}", free_ports(1))
}

/// The status code and the body.
pub fn get(address: &str, path: &str, key: &str) -> Option<(u16, String)> {
    let mut stream = TcpStream::connect(address).ok()?;
    let request = format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer {key}\r\n\r\n");
    stream.write_all(request.as_bytes()).ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.parse().ok()?, body.into()))
}

/// The paths under `folder`, of these kinds of `find -type`, that anyone but their owner can use.
pub fn open_to_others(folder: &std::path::Path, kinds: &str) -> String {
    output(Command::new("find").arg(folder).args(["-type", kinds, "-perm", "/077"]))
}

pub fn number(client: &mut Client, query: &str) -> i64 {
    client.query_one(query, &[]).unwrap().get(0)
}

pub struct Process(pub Child, pub Stretches);

/// A test fails if one of its processes computes for too long without yielding, outside the meter. Only
/// processor time counts, so a busy machine doesn't matter.
pub struct Stretches {
    file: NamedTempFile,
    pub longest_ms: u64,
}

impl Drop for Stretches {
    fn drop(&mut self) {
        let all = std::fs::read_to_string(&self.file).unwrap();
        let longest = all.lines().map(|it| it.parse().unwrap()).max().unwrap_or(0);
        assert!(
            longest <= self.longest_ms || std::thread::panicking(),
            "a process computed for {longest} ms, unmetered and without yielding"
        );
    }
}

impl Process {
    pub fn start(command: &mut Command) -> Self {
        let stretches = Stretches { file: NamedTempFile::new().unwrap(), longest_ms: 500 };
        Self(command.env("BATON_TEST_STRETCHES", stretches.file.path()).spawn().unwrap(), stretches)
    }

    /// A `STOP` is awaited: one thread takes it, and the others run on until that one gets a core.
    pub fn signal(&self, signal: Signal) {
        let pid = Pid::from_child(&self.0);
        kill_process(pid, signal).unwrap();
        if signal == Signal::STOP {
            let states = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let status = rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), states));
            assert!(status.unwrap().is_some_and(|status| status.stopped()), "it had ended");
        }
    }

    pub fn stop(self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        self.wait()
    }

    pub fn wait(mut self) -> ExitStatus {
        eventually("a process to end", || self.0.try_wait().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Node {
    pub sql: String,
    pub http: String,
    pub peer: String,
    pub process: Option<Process>,
}

/// Storage and nodes, each started by its own command. Node `i` is `nodes[i]`.
pub struct Cluster {
    /// The addresses of all mirrors.
    pub storage: String,
    pub nodes: Vec<Node>,
    servers: Vec<Option<Process>>,
    dir: TempDir,
}

impl Cluster {
    /// With nothing running yet.
    pub fn plan(size: usize) -> Self {
        let node = |_| Node {
            sql: free_address(),
            http: free_address(),
            peer: free_address(),
            process: None,
        };
        let (nodes, dir) = ((0..size).map(node).collect(), TempDir::new().unwrap());
        Self { storage: free_address(), nodes, servers: vec![None], dir }
    }

    pub fn with_three_mirrors(self) -> Self {
        self.with_storage_at(&[(); 3].map(|()| free_address()))
    }

    pub fn start(size: usize) -> Self {
        let mut cluster = Self::plan(size);
        cluster.start_all();
        cluster
    }

    pub fn start_all(&mut self) {
        self.start_storage();
        (0..self.nodes.len()).for_each(|id| self.start_node(id));
        (0..self.nodes.len()).for_each(|id| self.await_health(id, 200));
    }

    pub fn with_storage_at(self, addresses: &[String]) -> Self {
        let servers = addresses.iter().map(|_| None).collect();
        Self { storage: addresses.join(","), servers, ..self }
    }

    /// The first storage server's.
    pub fn folder(&self) -> PathBuf {
        self.dir.path().join("0")
    }

    pub fn start_storage(&mut self) {
        (0..self.servers.len()).for_each(|index| self.start_mirror(index));
    }

    pub fn start_mirror(&mut self, index: usize) {
        let (all, dir) = (&self.storage, self.dir.path().join(index.to_string()));
        let own = all.split(',').nth(index).unwrap();
        let mut command =
            baton(&format!("storage --create --threads 2 --listen {own} --mirrors {all}"));
        self.servers[index] = Some(Process::start(command.arg("--dir").arg(dir)));
    }

    /// Starts the lone server under these options of `ulimit`, and returns its process ID.
    pub fn start_storage_under(&mut self, ulimit: &str, options: &str) -> u32 {
        let mut command = baton(&format!("storage --create --listen {} {options}", self.storage));
        let process =
            Process::start(&mut under_ulimit(ulimit, command.arg("--dir").arg(self.folder())));
        self.servers[0].insert(process).0.id()
    }

    /// Also empties its folder.
    pub fn discard_mirror(&mut self, index: usize, signal: Signal) -> ExitStatus {
        let status = self.servers[index].take().unwrap().stop(signal);
        std::fs::remove_dir_all(self.dir.path().join(index.to_string())).unwrap();
        status
    }

    pub fn kill_mirror(&mut self, index: usize) {
        self.servers[index] = None;
    }

    /// Silence is given long, so that a test machine that stalls evicts nobody.
    pub fn start_node(&mut self, id: usize) {
        let Node { sql, http, peer, process } = &mut self.nodes[id];
        *process = Some(Process::start(&mut baton(&format!(
            "node --id {id} --storage {} --sql {sql} --peer {peer} --http {http} --threads 2 \
             --cache 16MiB --silence-ms 1500",
            self.storage
        ))));
    }

    pub fn stop_node(&mut self, id: usize, signal: Signal) -> ExitStatus {
        self.nodes[id].process.take().unwrap().stop(signal)
    }

    pub fn signal_node(&self, id: usize, signal: Signal) {
        self.nodes[id].process.as_ref().unwrap().signal(signal);
    }

    pub fn await_health(&self, id: usize, code: u16) {
        let mut last = None;
        eventually(&format!("node {id}'s health to be {code}"), || {
            let answer = get(&self.nodes[id].http, "/health", "");
            if answer != last {
                println!("node {id}'s health: {answer:?}");
                last.clone_from(&answer);
            }
            answer.filter(|got| got.0 == code)
        });
    }

    pub fn login(&self, id: usize) -> tokio_postgres::Config {
        let url = format!("postgresql://baton@{}/baton", self.nodes[id].sql);
        url.parse::<tokio_postgres::Config>().unwrap().password(PASSWORD).clone()
    }

    pub fn try_connect(&self, id: usize) -> Result<Client, postgres::Error> {
        postgres::Config::from(self.login(id)).connect(NoTls)
    }

    pub fn connect(&self, id: usize) -> Client {
        self.try_connect(id).unwrap()
    }

    pub fn operate(&self, words: &str) -> String {
        output(&mut baton(&format!("{words} --storage {}", self.storage)))
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&self.operate("status --json")).unwrap()
    }

    pub fn members(&self) -> Vec<u64> {
        let status = self.status();
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .map(|node| node["id"].as_u64().unwrap())
            .collect()
    }

    pub fn await_members(&self, ids: &[u64]) {
        eventually(&format!("the members to be {ids:?}"), || (self.members() == ids).then_some(()));
    }
}
