//! A mistake gets one line that says what to do.

use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Cluster, Process, assert_advises, baton, free_address, output, under_ulimit};

fn node(storage: &str, sql: &str, peer: &str) -> Command {
    baton(&format!("node --id 9 --threads 1 --storage {storage} --sql {sql} --peer {peer}"))
}

#[test]
fn wrong_flags() {
    assert_advises(&mut baton("up --node 3"), "'--nodes'");
    assert_advises(&mut baton("up --colour"), "see `baton up --help`");
    assert_advises(&mut baton("stats"), "'status'");
    assert_advises(&mut baton("node --id 1"), "--storage <HOST:PORT");
    assert_advises(&mut baton("bench failover --nodes"), "see `baton bench failover --help`");
    assert_advises(&mut baton("up --cache lots"), "write it like 256MiB");
    assert_advises(&mut baton("up --cache 1KiB"), "at least 1MiB");
    assert_advises(&mut baton("up --threads 0"), "from 1 to 64");
    assert_advises(&mut baton("status --storage nowhere"), "HOST:PORT");
    assert_advises(&mut baton("status --dir /nonexistent"), "give --storage");
    assert_advises(
        &mut node(&free_address(), &free_address(), "0.0.0.0:1"),
        "give --peer an address",
    );
}

/// Its port is taken, so that it calls nobody even if it gets past the nodes' addresses.
#[test]
fn a_proxy_that_cannot_verify_its_nodes() {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy =
        |nodes| baton(&format!("proxy --listen {} --nodes {nodes}", taken.local_addr().unwrap()));
    let remote = "127.0.0.1:1,192.0.2.1:5433";
    assert_advises(&mut proxy(remote), "give --node-ca");
    assert_advises(proxy(remote).env("BATON_ALLOW_UNVERIFIED_NODES", "0"), "give --node-ca");
    assert_advises(proxy(remote).env("BATON_ALLOW_UNVERIFIED_NODES", "1"), "another --listen");
    assert_advises(proxy(remote).arg("--allow-unverified-nodes"), "another --listen");
    assert_advises(&mut proxy("127.0.0.1:1"), "another --listen");
}

/// A new network namespace has its loopback down.
#[test]
fn no_loopback() {
    let apart = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net"]);
        command
    };
    if !apart().arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this system gives out no network namespaces");
    }
    for words in ["generate --accounts 100 --dir", "up --dir"] {
        let (dir, mut command) = (tempfile::tempdir().unwrap(), apart());
        command.args(["timeout", "60", env!("CARGO_BIN_EXE_baton")]).args(words.split(' '));
        assert_advises(command.arg(dir.path().join("new")), "needs the loopback network");
    }
}

#[test]
fn taken_ports() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, dir) = (listener.local_addr().unwrap(), tempfile::tempdir().unwrap());
    let (taken, free) = (address.to_string(), free_address());
    assert_advises(&mut node(&free, &taken, &free_address()), "another --sql");
    assert_advises(&mut node(&free, &free_address(), &taken), "another --peer");
    let mut http = node(&free, &free_address(), &free_address());
    assert_advises(http.args(["--http", &taken]), "another --http");
    let mut storage = baton(&format!("storage --listen {taken} --dir"));
    assert_advises(storage.arg(dir.path().join("storage")), "another --listen");
    let mut up = baton(&format!("up --port {}", address.port()));
    assert_advises(up.arg("--dir").arg(dir.path()), "another --port");
}

#[test]
fn wrong_secrets_and_addresses() {
    let cluster = Cluster::start(1);
    let stranger = || node(&cluster.storage, &free_address(), &free_address());
    assert_advises(stranger().env_remove("BATON_SECRET"), "set BATON_SECRET");
    assert_advises(stranger().env("BATON_SECRET", "other"), "the same BATON_SECRET");
    let peer = cluster.status()["nodes"][0]["peer"].as_str().unwrap().to_owned();
    assert_advises(&mut baton(&format!("status --storage {peer}")), "check the address");
    let evict = |node| baton(&format!("evict --storage {} --nodes {node}", cluster.storage));
    assert_advises(&mut evict(7), "node 7 is not a member");
    assert_advises(&mut evict(0), "would leave no node");
}

#[test]
fn a_low_file_limit() {
    let dir = tempfile::tempdir().unwrap();
    let storage = format!("storage --listen {} --dir {}", free_address(), dir.path().display());
    let node = node(&free_address(), &free_address(), &free_address());
    for command in [baton(&storage), node] {
        assert_advises(&mut under_ulimit("-n 200", &command), "raise `ulimit -Hn`");
    }
}

#[test]
fn more_cache_or_threads_than_the_memory_holds() {
    let dir = tempfile::tempdir().unwrap();
    let storage = format!("storage --listen {} --dir {}", free_address(), dir.path().display());
    let [server, sql, peer] = [(); 3].map(|()| free_address());
    let node = format!("node --id 9 --storage {server} --sql {sql} --peer {peer}");
    let servers = || [baton(&storage), baton(&node)];
    for (cache, threads) in [("96MiB", "12"), ("200MiB", "1")] {
        for mut command in servers() {
            command.args(["--cache", cache, "--threads", threads]);
            let advice =
                format!("with --cache {cache} and --threads {threads}, this process needs");
            assert_advises(&mut under_ulimit("-d 262144", &command), &advice);
        }
    }
    assert_advises(&mut under_ulimit("-d 131072", &baton(&storage)), "`ulimit -d` allows 128 MiB");
    for mut command in servers() {
        assert_advises(command.args(["--cache", "100000GiB"]), "or give it more memory");
    }
}

/// Raises the byte at `at`, in a file that starts with `length` bytes under one checksum.
fn raise_version(path: &Path, length: usize, at: usize) {
    let (file, mut bytes) = (File::options().read(true).write(true).open(path), vec![0; length]);
    let file = file.unwrap();
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes[at] += 1;
    let sum = baton_model::checksum(&bytes[4..]);
    file.write_all_at(&[&sum.to_le_bytes(), &bytes[4..]].concat(), 0).unwrap();
}

#[test]
fn newer_stored_formats() {
    let (mut cluster, scratch) = (Cluster::start(1), tempfile::tempdir().unwrap());
    cluster.stop_node(0, Signal::TERM);
    let (backup, mut newer) = (scratch.path().join("backup"), Cluster::plan(0));
    cluster.operate(&format!("backup --to {}", backup.display()));
    let mut restore = baton(&format!("restore --from {} --dir", backup.display()));
    output(restore.arg(newer.folder()));

    raise_version(&newer.folder().join("blocks/0000000000000000"), 8192, 48);
    newer.start_storage();
    let mut node = node(&newer.storage, &free_address(), &free_address());
    assert_advises(node.env("BATON_LOG", "error"), "run the release of Baton that wrote it");

    newer.kill_mirror(0);
    for name in ["control.0", "control.1"] {
        raise_version(&newer.folder().join(name), 512, 24);
    }
    let mut storage = baton(&format!("storage --listen {} --dir", newer.storage));
    assert_advises(storage.arg(newer.folder()), "use the release that wrote it");
}

/// It would misread today's definitions, and it refuses any version but these.
#[test]
fn nothing_has_a_version_that_release_0_4_0_accepts() {
    let (cluster, scratch) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let backup = scratch.path().join("backup");
    cluster.operate(&format!("backup --to {}", backup.display()));
    let manifest = std::fs::read(backup.join("manifest.json")).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
    assert!(manifest["format"].as_u64().unwrap() > 2);
    for name in ["control.0", "control.1"] {
        assert!(std::fs::read(cluster.folder().join(name)).unwrap()[24] > 5);
    }

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut status = baton(&format!("status --storage {}", listener.local_addr().unwrap()));
    let (_status, mut hello) = (Process::start(&mut status), [0; 53]);
    listener.accept().unwrap().0.read_exact(&mut hello).unwrap();
    assert!(hello[16] > 5, "a node of 0.4.0 could reach storage, and so join");
}

#[test]
fn a_newer_protocol() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let server = std::thread::spawn(move || {
        let (mut stream, mut hello) = (listener.accept().unwrap().0, [0; 53]);
        stream.read_exact(&mut hello).unwrap();
        hello[16] += 1;
        stream.write_all(&hello).unwrap();
        stream
    });
    assert_advises(&mut baton(&format!("status --storage {address}")), "run the same release");
    server.join().unwrap();
}
