//! Measures one block server, as a process of its own on the given cores, over encrypted loopback.

use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use baton_host::{now, random_u64};
use baton_model::BlockId;
use baton_storage::map::{ExtentSize, Map};
use baton_storage::{BlockServer, BlockServerConfig, Server, ServerConfig, Session};
use baton_wire::Secret;
use futures::future::join_all;

use super::{BLOCKS, NODES, Nodes, PERIOD, in_own_process, page, repeat, set_members};

const FIRST: u64 = ExtentSize::STANDARD.0;
const CLIENTS: u32 = 4;

fn secret() -> Secret {
    Secret::new("only these processes know it").encrypting_loopback()
}

/// What the process that [`measure`] starts does.
pub async fn serve(dir: &str, root: &str) {
    let usual = BlockServerConfig::new(dir, "127.0.0.1:0", root, secret());
    let server = BlockServer::start(BlockServerConfig { cache_bytes: 16 << 20, ..usual }).await;
    panic!("{}", server.expect("a block server").run().await);
}

struct Process(Child);

impl Process {
    fn start(cores: &str, dir: &Path, root: &str) -> Self {
        let mut command = Command::new("taskset");
        // As in `baton`, the allocator keeps what is freed.
        command.env("MIMALLOC_PURGE_DELAY", "-1");
        command.args(["-c", cores]).arg(std::env::current_exe().expect("this program"));
        Self(command.arg("serve").arg(dir).arg(root).spawn().expect("a process"))
    }

    /// In the program and in the kernel.
    #[allow(clippy::disallowed_methods)]
    fn processor_micros(&self) -> [f64; 2] {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.0.id())).expect("figures");
        [13, 14].map(|at| {
            stat.split(' ').nth(at).and_then(|it| it.parse().ok()).unwrap_or(f64::NAN) * 1e4
        })
    }

    /// Each of the latencies that `work` gives stands for this many `blocks`.
    async fn report(&self, name: &str, blocks: usize, work: impl Future<Output = Vec<Duration>>) {
        let before = self.processor_micros();
        let mut latencies = work.await;
        latencies.sort();
        let (after, count) = (self.processor_micros(), (latencies.len() * blocks) as f64);
        let [user, kernel] = [0, 1].map(|part| (after[part] - before[part]) / count);
        let [p50, p99] = [50, 99].map(|share| latencies[(latencies.len() - 1) * share / 100]);
        let rate = count / PERIOD.as_secs_f64();
        println!(
            "{name:<26}{rate:>7.0} blocks a second, {user:>4.1} + {kernel:>4.1} us each, p50 {p50:.0?}, p99 {p99:.0?}"
        );
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).expect("the process ends");
    }
}

pub async fn measure(cores: &str, newcomers_cores: &str) {
    let folder = tempfile::tempdir().expect("a temporary folder");
    let config = ServerConfig {
        create: true,
        first_map: Some(Arc::new(Map::new(1, 1, ExtentSize::STANDARD))),
        ..ServerConfig::new(folder.path().join("root"), "127.0.0.1:0", secret())
    };
    let (started, address) = tokio::sync::oneshot::channel();
    in_own_process(1, async || {
        let root = Server::start(config).await.expect("a root");
        let _ = started.send(root.local_addr().to_string());
        panic!("{}", root.run().await)
    });
    let nodes = Nodes { address: address.await.expect("an address"), secret: secret() };
    let server = Process::start(cores, &folder.path().join("first"), &nodes.address);
    let storage = nodes.connect().await;
    set_members(&storage, NODES).await;

    let (fill, started) = (storage.session(baton_model::LifeId(NODES)), now());
    for first in (FIRST..FIRST + BLOCKS).step_by(8192) {
        fill.write_blocks((first..first + 8192).map(page).collect()).await.expect("a write");
    }
    println!("1 GiB of new blocks in order: {:.0?}", started.elapsed());
    let load = |depth, reads, writes| {
        let client = async move |session| {
            join_all((0..depth).map(|_| repeat(async |_| operate(&session, reads, writes).await)))
                .await
                .concat()
        };
        nodes.run(1..=CLIENTS, client)
    };
    server.report("4 reads at once", 1, load(1, 1, 0)).await;
    server.report("128 reads at once", 1, load(32, 1, 0)).await;
    server.report("writes of 8", 8, load(128, 0, 8)).await;
    server.report("5 reads and 8 writes", 13, load(64, 5, 8)).await;

    let _newcomer = Process::start(newcomers_cores, &folder.path().join("second"), &nodes.address);
    server.report("the same, beside a move", 13, load(64, 5, 8)).await;
    let started = now();
    while storage.map().is_some_and(|map| map.teams.iter().any(|team| team.moving.is_some())) {
        baton_host::sleep(Duration::from_millis(10)).await;
    }
    println!("the rest of that move of 512 MiB: {:.0?}", started.elapsed());
}

async fn operate(session: &Session, reads: usize, writes: usize) {
    let any = |_| FIRST + random_u64() % BLOCKS;
    let found = join_all((0..reads).map(any).map(|id| session.read_newest(BlockId(id)))).await;
    assert!(found.iter().all(Result::is_ok));
    session.write_blocks((0..writes).map(any).map(page).collect()).await.expect("a write");
}
