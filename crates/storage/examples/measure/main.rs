//! Measures the storage service alone, in one process, over loopback and a temporary folder.
//!
//! `cargo run --release -p baton-storage --example measure [MIRRORS]`, with `ulimit -n` at 8192 or more
//!
//! With `blocks CORES OTHER_CORES` in place of the mirrors, it measures a block server.

mod block_server;

use std::time::Duration;

use baton_host::{Instant, now};
use baton_model::{BLOCK_HEADER, BlockId, LifeId, Lsn, Member, NodeId, Page, Slot, Version, View};
use baton_storage::{Server, ServerConfig, Session, Storage, Swap};
use baton_wire::Secret;
use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::oneshot;

/// The allocator that `baton` uses.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: u32 = 16;
const PERIOD: Duration = Duration::from_secs(2);
const BLOCKS: u64 = 1 << 17;
const FILES: u64 = 1024;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["blocks", cores, others] => baton_host::run(1, block_server::measure(cores, others)),
        ["serve", dir, root] => baton_host::run(1, block_server::serve(dir, root)),
        [mirrors, ..] => measure_root(mirrors.parse().expect("1 or 3")),
        [] => measure_root(1),
    }
}

fn measure_root(mirrors: usize) {
    let folder = tempfile::tempdir().expect("a temporary folder");
    let secret = Secret::new("only this process knows it");
    baton_host::run(1, async {
        let free_address = |_| {
            let listener = baton_host::listen(([127, 0, 0, 1], 0).into()).expect("a free port");
            listener.local_addr().to_string()
        };
        let addresses: Vec<_> = (0..mirrors).map(free_address).collect();
        for (index, address) in addresses.iter().enumerate() {
            let config = ServerConfig {
                create: true,
                mirrors: addresses.clone(),
                open_files: FILES as usize,
                cache_bytes: BLOCKS as usize * 8192 / 8,
                ..ServerConfig::new(folder.path().join(index.to_string()), address, secret.clone())
            };
            in_own_process(4, async || {
                panic!("{}", Server::start(config).await.expect("a server").run().await)
            });
        }
        baton_host::sleep(Duration::from_secs(2)).await;
        let address = addresses.join(",");
        let nodes = Nodes { address, secret };
        let storage = nodes.connect().await;
        set_members(&storage, NODES).await;

        for count in [1, NODES] {
            report(&format!("ticks, {count} nodes"), nodes.run(1..=count, ticks).await);
            report(&format!("1 KiB appends, {count} nodes"), nodes.run(1..=count, appends).await);
        }
        let fill = storage.session(LifeId(1));
        let started = now();
        for first in (0..BLOCKS).step_by(4096) {
            fill.write_blocks((first..first + 4096).map(page).collect()).await.expect("a write");
        }
        println!("1 GiB of new blocks in order: {:.0?}", started.elapsed());
        report("random reads, 16 nodes", nodes.run(1..=NODES, reads).await);
        report("16 random reads at once, 16 nodes", nodes.run(1..=NODES, many_reads).await);
        report("random writes of 64 blocks", nodes.run(1..=NODES, writes).await);
        let (commits, blocks) =
            futures::join!(nodes.run(1..=NODES, appends), nodes.run(1..=4, writes));
        report("1 KiB appends, 16 nodes, beside", commits);
        report("  random writes of 64 blocks", blocks);

        // As in a database of 1 TB, where nearly every block of a batch is in a file of its own.
        let spread =
            async |session| writes_at(session, |id| ((id % FILES) << 17) + id / FILES).await;
        for file in 1..FILES {
            let pages = (0..BLOCKS / FILES).map(|at| page((file << 17) + at));
            fill.write_blocks(pages.collect()).await.expect("a write");
        }
        report("random writes in 1,024 files", nodes.run(1..=NODES, spread).await);
        let (commits, blocks) =
            futures::join!(nodes.run(1..=NODES, appends), nodes.run(1..=4, spread));
        report("1 KiB appends, 16 nodes, beside", commits);
        report("  writes in 1,024 files", blocks);

        let victim = storage.session(LifeId(NODES));
        let start = victim.log_extent(victim.life()).await.expect("an extent").end.0;
        let (part, parts) = (Bytes::from(vec![1; 1024]), 48 << 10);
        join_all((0..parts).map(|index| victim.append(Lsn(start + index * 1024), part.clone())))
            .await;
        let started = now();
        set_members(&storage, NODES - 1).await;
        println!("a change of view: {:.1?}", started.elapsed());
        let stripe = parts * 1024 / u64::from(NODES - 1);
        let read_stripe = async move |session: Session| {
            let from = start + stripe * u64::from(session.life().0 - 1);
            let started = now();
            for at in (from..from + stripe).step_by(512 << 10) {
                let part = Lsn(at)..Lsn((at + (512 << 10)).min(from + stripe));
                session.read_log(LifeId(NODES), part).await.expect("a log");
            }
            vec![started.elapsed()]
        };
        let slowest = nodes.run(1..=NODES - 1, read_stripe).await.into_iter().max();
        println!("48 MiB of a dead log, in 15 stripes: {:.1?}", slowest.unwrap_or_default());
    });
}

/// Runs `main` on workers that it shares with nobody.
#[allow(clippy::disallowed_methods)]
fn in_own_process(workers: usize, main: impl AsyncFnOnce() + Send + 'static) {
    std::thread::spawn(move || baton_host::run(workers, main()));
}

struct Nodes {
    address: String,
    secret: Secret,
}

impl Nodes {
    async fn connect(&self) -> Storage {
        Storage::connect(&self.address, &self.secret).await.expect("a connection")
    }

    /// Runs `work` for each life at once, each on a thread of its own, and gathers the latencies.
    async fn run(
        &self,
        lives: std::ops::RangeInclusive<u32>,
        work: impl AsyncFnOnce(Session) -> Vec<Duration> + Copy + Send + 'static,
    ) -> Vec<Duration> {
        let start = now() + Duration::from_millis(200);
        let node = |life| {
            let (done, result) = oneshot::channel();
            let nodes = Self { address: self.address.clone(), secret: self.secret.clone() };
            in_own_process(1, async move || {
                let session = nodes.connect().await.session(LifeId(life));
                baton_host::sleep_until(start).await;
                let _ = done.send(work(session).await);
            });
            result
        };
        join_all(lives.map(node)).await.into_iter().flat_map(|one| one.expect("a result")).collect()
    }
}

async fn set_members(storage: &Storage, count: u32) {
    let number = storage.roster().view.number.next();
    let member = |life| Member {
        life: LifeId(life),
        node: NodeId(life as u16),
        slot: Slot(life as u8),
        admitted: number,
        token: 0,
        sql: String::new(),
        peer: String::new(),
        levels: baton_model::Levels::SUPPORTED,
    };
    let view = View {
        level: baton_model::Level::FIRST,
        number,
        members: (1..=count).map(member).collect(),
        buckets: Vec::new(),
        unretired: (count + 1..=NODES).map(LifeId).collect(),
        last_life: LifeId(NODES),
    };
    assert_eq!(storage.swap_view(view, &[]).await, Ok(Swap::Installed));
}

/// Repeats `operation`, one at a time, for the period.
async fn repeat(mut operation: impl AsyncFnMut(Instant)) -> Vec<Duration> {
    let (end, mut latencies) = (now() + PERIOD, Vec::new());
    while now() < end {
        let started = now();
        operation(started).await;
        latencies.push(started.elapsed());
    }
    latencies
}

async fn ticks(session: Session) -> Vec<Duration> {
    repeat(async |_| assert!(session.tick(1).await.is_ok())).await
}

async fn appends(session: Session) -> Vec<Duration> {
    let mut end = session.log_extent(session.life()).await.expect("an extent").end;
    let bytes = Bytes::from(vec![1; 1024]);
    repeat(async |_| {
        session.append(end, bytes.clone()).await.expect("an append");
        end.0 += 1024;
    })
    .await
}

fn page(id: u64) -> Page {
    Page::new(BlockId(id), Version(now().as_nanos()), &[1; 8192 - BLOCK_HEADER])
}

fn scatter(seed: u64) -> u64 {
    (seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) % BLOCKS
}

async fn reads(session: Session) -> Vec<Duration> {
    repeat(async |at| assert!(session.read_block(BlockId(scatter(at.as_nanos()))).await.is_ok()))
        .await
}

async fn many_reads(session: Session) -> Vec<Duration> {
    repeat(async |at| {
        let read = |index| session.read_block(BlockId(scatter(at.as_nanos() + index)));
        assert!(join_all((0..16).map(read)).await.iter().all(Result::is_ok));
    })
    .await
}

async fn writes(session: Session) -> Vec<Duration> {
    writes_at(session, |id| id).await
}

async fn writes_at(session: Session, place: fn(u64) -> u64) -> Vec<Duration> {
    repeat(async |at| {
        let pages = (0..64).map(|index| page(place(scatter(at.as_nanos() + index)))).collect();
        session.write_blocks(pages).await.expect("a write");
    })
    .await
}

fn report(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    let rate = latencies.len() as f64 / PERIOD.as_secs_f64();
    let [p50, p99, most] =
        [50, 99, 100].map(|share| latencies[(latencies.len() - 1) * share / 100]);
    println!("{name:<34}{rate:>8.0} a second, p50 {p50:.0?}, p99 {p99:.0?}, longest {most:.0?}");
}
