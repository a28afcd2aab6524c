//! What a node's surroundings do to it: SIGHUP, a limit on files' size, and a log that nobody reads.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::sync::Arc;

use rustix::process::Signal;
use tempfile::TempDir;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, crypto};

use crate::harness::*;

fn node(cluster: &Cluster) -> Command {
    let Node { sql, http, .. } = &cluster.nodes[0];
    baton(&format!(
        "node --id 0 --storage {} --sql {sql} --peer 127.0.0.1:0 --http {http} --threads 1 \
         --cache 16MiB --silence-ms 5000",
        cluster.storage
    ))
}

#[test]
fn a_limit_on_the_size_of_files_fails_one_sort_and_no_later_one() {
    let mut cluster = Cluster::plan(1);
    cluster.start_storage();
    let mut command = node(&cluster);
    command.args(["--query-memory", "1MiB"]);
    let _process = Process::start(under_ulimit("-f 8192", &command).stderr(Stdio::null()));
    cluster.await_health(0, 200);
    let sort = "SELECT count(*) FROM
        (SELECT repeat(n::text, 40) FROM generate_series(1, 50000) n ORDER BY 1 OFFSET 0) s";
    let mut client = cluster.connect(0);
    let error = client.batch_execute(sort).unwrap_err();
    assert_eq!(error.code(), Some(&postgres::error::SqlState::DISK_FULL), "{error:?}");
    assert_eq!(number(&mut client, sort), 50000);
}

/// Whether the HTTP port shows this certificate.
fn shows(address: &str, certificate: &rcgen::Certificate) -> bool {
    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    #[allow(deprecated, reason = "the node itself uses ring")]
    let config = ClientConfig::builder_with_provider(Arc::new(crypto::ring::default_provider()));
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = Arc::new(config.with_root_certificates(roots).with_no_client_auth());
    let mut tls = ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
    tls.complete_io(&mut std::net::TcpStream::connect(address).unwrap()).is_ok()
}

#[test]
fn a_change_of_its_files_or_sighup_reloads_the_certificate_and_a_bad_one_changes_nothing() {
    let (mut cluster, dir) = (Cluster::plan(1), TempDir::new().unwrap());
    let [chain, key, log] = ["chain", "key", "log"].map(|name| dir.path().join(name));
    let issue = || {
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        fs::write(&chain, made.cert.pem()).unwrap();
        fs::write(&key, made.signing_key.serialize_pem()).unwrap();
        made.cert
    };
    let (first, mut command) = (issue(), node(&cluster));
    command.arg("--tls-cert").arg(&chain).arg("--tls-key").arg(&key);
    cluster.start_storage();
    let process = Process::start(command.stderr(File::create(&log).unwrap()));
    cluster.await_health(0, 200);
    let http = &cluster.nodes[0].http;
    let await_log = |says: &str| {
        eventually(says, || fs::read_to_string(&log).unwrap().contains(says).then_some(()));
    };

    assert!(shows(http, &first));
    process.signal(Signal::HUP);
    await_log("reloaded the certificate");
    let second = issue();
    eventually("the new certificate", || shows(http, &second).then_some(()));
    assert!(!shows(http, &first));
    fs::write(&key, "half a key").unwrap();
    await_log("keeping the old certificate: the TLS key is not");
    assert!(shows(http, &second));
}

#[test]
fn a_node_serves_while_its_standard_error_is_full() {
    let (mut full, _unread) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0; 64]).is_ok() {}
    full.set_nonblocking(false).unwrap();

    let mut cluster = Cluster::plan(1);
    cluster.start_storage();
    let _process = Process::start(node(&cluster).stderr(std::os::fd::OwnedFd::from(full)));
    cluster.await_health(0, 200);
    assert_eq!(number(&mut cluster.connect(0), "SELECT 7::bigint"), 7);
}

#[test]
fn a_mirror_that_is_stopped_while_it_copies_blocks_ends_cleanly() {
    let mut cluster = Cluster::plan(1).with_three_mirrors();
    cluster.start_all();
    let load =
        "CREATE TABLE t AS SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 20000) g";
    cluster.connect(0).batch_execute(load).unwrap();
    cluster.connect(0).batch_execute("CHECKPOINT").unwrap();
    for _ in 0..30 {
        let status = cluster.discard_mirror(2, Signal::TERM);
        assert!(status.success(), "{status}");
        cluster.start_mirror(2);
        let has_blocks =
            || cluster.status()["storage"][2]["block_bytes"].as_u64().filter(|&it| it > 0);
        crate::harness::eventually("the copying to begin", has_blocks);
    }
}

#[test]
fn a_storage_server_stops_while_it_is_still_opening_its_folder() {
    let dir = TempDir::new().unwrap();
    let lock = dir.path().join("lock");
    File::create(&lock).unwrap();
    // A lease (F_SETLEASE) holds up whoever opens the file for 45 s, and SIGIO tells of that.
    let lease = r#"$| = 1; $SIG{IO} = sub { print "opened\n" };
        open F, "<", $ARGV[0] and fcntl F, 1024, 0 or die $!; print "held\n"; sleep while 1"#;
    let mut holder =
        Process::start(Command::new("perl").args(["-e", lease]).arg(&lock).stdout(Stdio::piped()));
    let mut news = BufReader::new(holder.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(news.next().as_deref(), Some("held"));
    let mut command = baton(&format!("storage --create --threads 2 --listen {}", free_address()));
    let server = Process::start(command.arg("--dir").arg(dir.path()));
    assert_eq!(news.next().as_deref(), Some("opened"));
    assert!(server.stop(Signal::TERM).success());
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1, "it went on to start");
}
