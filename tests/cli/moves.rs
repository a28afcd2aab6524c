//! Adding, replacing and draining block servers, while a client writes.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::process::Signal;

use crate::harness::{
    Cluster, Process, assert_advises, baton, eventually, free_address, get, number,
};

/// They take more than the first extent, and more than the node's cache.
const ROWS: i64 = 30_000;

struct BlockServer {
    address: String,
    http: String,
    process: Process,
}

impl BlockServer {
    fn await_health(&self, code: u16) {
        eventually("a block server's health", || {
            get(&self.http, "/health", "").filter(|it| it.0 == code)
        });
    }

    fn await_slices(&self, count: usize) {
        let line = format!("\nbaton_blocks_slices {count}\n");
        eventually(&line, || get(&self.http, "/metrics", "").filter(|it| it.1.contains(&line)));
    }
}

#[test]
fn the_only_copy_survives_adding_replacing_and_draining() {
    let (scratch, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::plan(1));
    let root = cluster.storage.clone();
    let command = |name: &str, address: &str, options: &str| {
        let mut command = baton(&format!(
            "blocks --listen {address} --storage {root} --cache 8MiB --threads 1 {options}"
        ));
        command.arg("--dir").arg(scratch.path().join(name));
        command
    };
    let start = |name: &str, options: &str| {
        let (address, http) = (free_address(), free_address());
        let process =
            Process::start(&mut command(name, &address, &format!("--http {http} {options}")));
        BlockServer { address, http, process }
    };
    assert_advises(&mut command("stray", "0.0.0.0:0", ""), "--advertise");
    let first = start("first", "");
    first.await_health(503);
    let words = format!(
        "storage --create --block-servers 1 --listen {root} --cache 16MiB --threads 2 --dir"
    );
    let _root = Process::start(baton(&words).arg(cluster.folder()));
    first.await_health(200);
    assert_advises(
        &mut command("stray", &free_address(), "--replaces localhost:1"),
        "no block server is there",
    );
    let drain = |server: &BlockServer| format!("drain --server {}", server.address);
    assert_advises(&mut baton(&format!("{} --storage {root}", drain(&first))), "no other server");

    cluster.start_node(0);
    cluster.await_health(0, 200);
    let fill = format!(
        "CREATE TABLE t (n bigint PRIMARY KEY, round bigint, filler text);
         INSERT INTO t SELECT n, 0, repeat(md5(n::text), 30) FROM generate_series(1, {ROWS}) n"
    );
    cluster.connect(0).batch_execute(&fill).unwrap();
    let (mut client, is_over) = (cluster.connect(0), std::sync::Arc::new(AtomicBool::new(false)));
    let must_stop = is_over.clone();
    let writer = std::thread::spawn(move || {
        let mut rounds = 0;
        while rounds == 0 || !must_stop.load(SeqCst) {
            match client.batch_execute("UPDATE t SET round = round + 1 WHERE n % 100 = 0") {
                Ok(()) => rounds += 1,
                Err(error) => {
                    assert_eq!(error.code().map(|code| code.code()), Some("40001"), "{error}")
                }
            }
        }
        rounds
    });

    let second = start("second", "");
    second.await_slices(2048);
    let third = start("third", &format!("--replaces {}", first.address));
    third.await_slices(2048);
    cluster.operate(&drain(&second));
    third.await_slices(4096);
    assert!([first, second].into_iter().all(|it| it.process.stop(Signal::TERM).success()));
    is_over.store(true, SeqCst);
    let rounds = writer.join().unwrap();

    cluster.stop_node(0, Signal::KILL);
    cluster.start_node(0);
    cluster.await_health(0, 200);
    let query = "SELECT sum(round + 1)::bigint FROM t WHERE filler = repeat(md5(n::text), 30)";
    assert_eq!(number(&mut cluster.connect(0), query), ROWS + rounds * ROWS / 100);
}
