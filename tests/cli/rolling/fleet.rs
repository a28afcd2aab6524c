//! Every kind of process, each of which can be given another release or other secrets.

use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Process, SECRET, baton, eventually, free_address, get};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Mirror,
    Blocks,
    Node,
    Proxy,
}

/// In the order in which they are replaced.
pub const KINDS: [Kind; 4] = [Kind::Mirror, Kind::Blocks, Kind::Node, Kind::Proxy];
pub const OF_EACH: usize = 3;

pub type Name = (Kind, usize);

#[derive(Clone, Copy)]
pub struct Program {
    /// Only the tests' build can play a later release: see `baton_model::rehearsal`.
    pub releases_ahead: i32,
    /// The one that it uses, and another that it accepts.
    pub secrets: [&'static str; 2],
}

impl Program {
    pub const fn ahead(releases_ahead: i32) -> Self {
        Self { releases_ahead, secrets: [SECRET, ""] }
    }

    pub fn command(self, words: &str) -> Command {
        let mut command = baton(words);
        command.env("BATON_TEST_RELEASES_AHEAD", self.releases_ahead.to_string());
        command.envs(["BATON_SECRET", "BATON_OTHER_SECRET"].into_iter().zip(self.secrets));
        command
    }
}

pub struct Server {
    pub address: String,
    pub peer: String,
    pub http: String,
    pub program: Program,
    process: Option<Process>,
}

pub struct Fleet {
    servers: [[Server; OF_EACH]; 4],
    pub dir: TempDir,
}

/// The processes of each kind that have these numbers.
pub fn numbered(numbers: std::ops::Range<usize>) -> impl DoubleEndedIterator<Item = Name> {
    KINDS.into_iter().flat_map(move |kind| numbers.clone().map(move |number| (kind, number)))
}

impl Fleet {
    pub fn start(program: Program) -> Self {
        let server = |_| {
            let [address, peer, http] = [(); 3].map(|()| free_address());
            Server { address, peer, http, program, process: None }
        };
        let servers = KINDS.map(|_| std::array::from_fn(server));
        let mut fleet = Self { servers, dir: TempDir::new().unwrap() };
        numbered(0..OF_EACH).for_each(|name| fleet.run(name, program));
        fleet.await_whole();
        fleet
    }

    pub fn server(&self, (kind, number): Name) -> &Server {
        &self.servers[kind as usize][number]
    }

    fn addresses(&self, kind: Kind) -> String {
        self.servers[kind as usize].each_ref().map(|it| &it.address[..]).join(",")
    }

    pub fn folder(&self, (kind, number): Name) -> std::path::PathBuf {
        self.dir.path().join(format!("{kind:?}{number}"))
    }

    /// Silences and drains are given long, so that a test machine that stalls aborts nothing.
    pub fn command(&self, name @ (kind, id): Name, program: Program) -> Command {
        let Server { address, peer, http, .. } = self.server(name);
        let [storage, nodes] = [Kind::Mirror, Kind::Node].map(|kind| self.addresses(kind));
        let folder =
            format!("--listen {address} --cache 16MiB --dir {}", self.folder(name).display());
        let words = match kind {
            Kind::Mirror => {
                format!(
                    "storage {folder} --mirrors {storage} --create --block-servers 3 --copies 3"
                )
            }
            Kind::Blocks => format!("blocks {folder} --storage {storage}"),
            Kind::Node => format!(
                "node --id {id} --sql {address} --peer {peer} --storage {storage} --cache 16MiB \
                 --silence-ms 1500 --drain-seconds 50"
            ),
            Kind::Proxy => format!("proxy --listen {address} --nodes {nodes} --drain-seconds 50"),
        };
        program.command(&format!("{words} --http {http} --threads 2"))
    }

    pub fn run(&mut self, name @ (kind, number): Name, program: Program) {
        let process = Some(Process::start(&mut self.command(name, program)));
        let server = &mut self.servers[kind as usize][number];
        (server.program, server.process) = (program, process);
    }

    pub fn stop(&mut self, (kind, number): Name, signal: Signal) {
        let status = self.servers[kind as usize][number].process.take().unwrap().stop(signal);
        assert_eq!(status.code(), (signal == Signal::TERM).then_some(0), "{kind:?} {number}");
    }

    pub fn operator(&self, program: Program, words: &str) -> Command {
        program.command(&format!("{words} --storage {}", self.addresses(Kind::Mirror)))
    }

    pub fn status(&self, program: Program) -> Value {
        eventually("the status", || {
            let output = self.operator(program, "status --json").output().unwrap();
            serde_json::from_slice(&output.stdout).ok()
        })
    }

    /// Waits for the readiness probes alone, as an orchestrator does.
    pub fn await_whole(&self) {
        for name in numbered(0..OF_EACH) {
            for path in ["/live", "/health"] {
                let probe = || get(&self.server(name).http, path, "").filter(|it| it.0 == 200);
                eventually(&format!("{path} of {name:?}"), probe);
            }
        }
    }
}
