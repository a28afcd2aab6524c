//! What someone without the secret or a password can see, and can cost.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::Arc;

use parking_lot::Mutex;
use postgres::NoTls;
use postgres::error::SqlState;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::*;

/// Runs storage and a node whose traffic passes a listener. Returns what that heard.
fn overhear(encrypt_loopback: &str) -> String {
    let (heard, wiretap) =
        (Arc::new(Mutex::new(Vec::new())), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut cluster = Cluster::plan(1);
    cluster.start_storage();
    eventually("storage", || TcpStream::connect(&cluster.storage).ok());
    let (tap, storage, record) =
        (wiretap.local_addr().unwrap(), cluster.storage.clone(), heard.clone());
    std::thread::spawn(move || {
        for node in wiretap.incoming().flatten() {
            let Ok(storage) = TcpStream::connect(&storage) else { return };
            for (from, to) in [(&node, &storage), (&storage, &node)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                let (record, mut buffer) = (record.clone(), [0; 1 << 16]);
                std::thread::spawn(move || {
                    while let Ok(count @ 1..) = from.read(&mut buffer) {
                        record.lock().extend(&buffer[..count]);
                        let _ = to.write_all(&buffer[..count]);
                    }
                    let _ = to.shutdown(Shutdown::Both);
                });
            }
        }
    });
    let Node { sql, http, .. } = &cluster.nodes[0];
    let mut node = baton(&format!(
        "node --id 0 --storage {tap} --sql {sql} --peer 127.0.0.1:0 --http {http} --threads 1 \
         --cache 16MiB --silence-ms 5000 --allow-plain"
    ));
    let _node = Process::start(node.env("BATON_ENCRYPT_LOOPBACK", encrypt_loopback));
    cluster.await_health(0, 200);
    cluster.connect(0).batch_execute("CREATE TABLE t AS SELECT 'a private matter'").unwrap();
    String::from_utf8_lossy(&heard.lock()).into()
}

#[test]
fn one_switch_hides_even_the_traffic_on_loopback() {
    assert!(overhear("0").contains("a private matter"));
    assert!(!overhear("1").contains("a private matter"));
}

#[test]
fn a_node_that_other_machines_can_reach_requires_tls() {
    let mut cluster = Cluster::plan(1);
    cluster.start_storage();
    let local = cluster.nodes[0].sql.clone();
    cluster.nodes[0].sql = local.replace("127.0.0.1", "0.0.0.0");
    cluster.start_node(0);
    cluster.await_health(0, 200);
    cluster.nodes[0].sql = local;
    let refusal = cluster.try_connect(0).err().unwrap();
    assert_eq!(refusal.code(), Some(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION));
    assert_eq!(get(&cluster.nodes[0].http, "/cluster.json", "").unwrap().0, 307);
}

#[test]
fn silent_strangers_on_every_port_are_closed_and_keep_nobody_out() {
    /// More than a port has room for, but for the SQL port, whose own tests fill it.
    const STRANGERS: usize = 1500;
    baton_bench::allow_many_connections();
    let mut cluster = Cluster::plan(2);
    cluster.start_storage();
    cluster.start_node(0);
    cluster.await_health(0, 200);
    let mut client = cluster.connect(0);
    let Node { peer, http, .. } = &cluster.nodes[0];
    let crowd = |port| (0..STRANGERS).map(move |_| TcpStream::connect(port).unwrap());
    let strangers: Vec<_> = [&cluster.storage, peer, http].into_iter().flat_map(crowd).collect();

    assert_eq!(get(&cluster.nodes[0].http, "/health", "").unwrap().0, 200);
    cluster.start_node(1);
    cluster.await_health(1, 200);
    client.batch_execute("CREATE TABLE t (k int)").unwrap();
    for mut stranger in strangers {
        // All that it is told is a greeting of fixed size.
        assert!(stranger.read_to_end(&mut Vec::new()).unwrap() < 64);
    }
}

#[test]
fn logs_are_json_name_each_refusal_and_hold_no_secret() {
    const WRONG: usize = 200;
    let (folder, port) = (TempDir::new().unwrap(), port_for_up());
    let mut command = baton(&format!("up --nodes 2 --threads 1 --cache 16MiB --port {port} --dir"));
    command.arg(folder.path()).env("BATON_LOG", "debug").env("BATON_LOG_FORMAT", "json");
    let up = Process::start(&mut command);
    let log_in = |user: &str, password: &str| {
        let mut config = postgres::Config::new();
        config.host("127.0.0.1").port(port).dbname("baton").user(user).password(password);
        config.connect(NoTls)
    };
    let mut client = eventually("a node to serve", || log_in("baton", PASSWORD).ok());
    client.batch_execute("CREATE USER app PASSWORD 'hunter2'").unwrap();
    client.batch_execute("ALTER USER app PASSWORD 'hunter2' 'hunter2'").unwrap_err();
    let started = std::time::Instant::now();
    assert!((0..WRONG).all(|_| log_in("line\nbreak", "hunter2").is_err()));
    let seconds = started.elapsed().as_secs() as usize + 1;

    let id = up.0.id();
    let children = fs::read_to_string(format!("/proc/{id}/task/{id}/children")).unwrap();
    let command_line = |pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
    let command_lines: String = children.split_whitespace().map(command_line).collect();
    assert_eq!(command_lines.matches("--peer").count(), 2);
    assert!(up.stop(Signal::TERM).success());

    let files = fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().path());
    let logs = files.filter(|path| path.extension().is_some_and(|it| it == "log"));
    let logs: String = logs.map(|path| fs::read_to_string(path).unwrap()).collect();
    let key = output(&mut baton("page-key"));
    for secret in [SECRET, PASSWORD, key.trim(), "hunter2"] {
        assert!(!logs.contains(secret) && !command_lines.contains(secret), "{secret} shows");
    }
    let lines: Vec<Value> = logs.lines().map(|line| line.parse().expect(line)).collect();
    assert!(
        lines
            .iter()
            .all(|it| ["timestamp", "level", "message"].iter().all(|key| it[key].is_string()))
    );
    let refusals = lines.iter().filter(|line| line["message"] == "refused a caller");
    let refusals: Vec<_> = refusals.filter(|line| line["port"] == "sql").collect();
    assert!((1..=10 * seconds).contains(&refusals.len()), "{}", refusals.len());
    assert!(refusals[0]["from"].as_str().unwrap().starts_with("127.0.0.1:"));
    assert_eq!(refusals[0]["reason"], "password authentication failed for user \"line\nbreak\"");
}

#[test]
fn only_the_owner_can_read_what_storage_a_backup_and_a_restore_make() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    let [backup, restored] = ["backup", "restored"].map(|name| folder.path().join(name));
    cluster.connect(0).batch_execute("CREATE TABLE t AS SELECT 1; CHECKPOINT").unwrap();
    cluster.operate(&format!("backup --to {}", backup.display()));
    output(baton("restore --from").arg(&backup).arg("--dir").arg(&restored));
    for made in [cluster.folder(), backup, restored] {
        assert_eq!(open_to_others(&made, "f,d"), "");
    }
}

#[test]
fn the_benchmark_binds_its_password_to_the_certificate() {
    let (folder, port) = (TempDir::new().unwrap(), port_for_up());
    let mut up = baton(&format!("up --nodes 1 --threads 1 --cache 16MiB --port {port} --dir"));
    up.arg(folder.path()).env("BATON_ENCRYPT_LOOPBACK", "1").stdout(Stdio::piped());
    let mut up = Process::start(&mut up);
    let mut lines = BufReader::new(up.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("ready:")));
    let url = format!("postgresql://baton@127.0.0.1:{port}/baton?channel_binding=require");
    let mut bench =
        baton(&format!("bench --url {url} --accounts 100 --connections 2 --duration 1"));
    output(bench.env("PGPASSWORD", PASSWORD));
    assert!(up.stop(Signal::TERM).success());
}

#[test]
fn the_secret_resets_a_lost_password() {
    let cluster = Cluster::start(2);
    cluster.connect(0).batch_execute("ALTER ROLE baton NOLOGIN PASSWORD 'lost'").unwrap();
    let log_in =
        |password| postgres::Config::from(cluster.login(1)).password(password).connect(NoTls);
    let reset = || baton(&format!("reset-password --storage {}", cluster.storage));
    assert_advises(reset().env_remove("BATON_PASSWORD"), "set BATON_PASSWORD");
    assert_advises(reset().env("BATON_PASSWORD", "new").env("BATON_SECRET", "a guess"), "secret");
    assert!(log_in("new").is_err());

    assert!(output(reset().env("BATON_PASSWORD", "new")).contains("superuser baton"));
    log_in("new").unwrap();
    assert_eq!(log_in("lost").err().unwrap().code(), Some(&SqlState::INVALID_PASSWORD));
}

#[test]
fn a_first_password_that_was_retired_stays_so_through_a_restart() {
    let mut cluster = Cluster::start(2);
    cluster.connect(0).batch_execute("ALTER ROLE baton PASSWORD NULL").unwrap();
    cluster.stop_node(1, Signal::TERM);
    cluster.start_node(1);
    cluster.await_health(1, 200);
    let refusal = cluster.try_connect(1).err().expect("the password is refused");
    assert_eq!(refusal.code(), Some(&SqlState::INVALID_PASSWORD));
}

#[test]
fn a_certificate_alone_shuts_no_plain_client_out_on_loopback() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    let made = rcgen::generate_simple_self_signed(["proxy".into()]).unwrap();
    let [cert, key] = ["cert", "key"].map(|name| folder.path().join(name).display().to_string());
    fs::write(&cert, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let shown = format!("--tls-cert {cert} --tls-key {key} --client-ca {cert}");
    for (more, is_admitted) in [("", true), ("--tls", false)] {
        let (port, node) = (port_for_up(), &cluster.nodes[0].sql);
        let line = format!("proxy --listen 127.0.0.1:{port} --nodes {node} {shown} {more}");
        let _proxy = Process::start(&mut baton(&line));
        eventually("the proxy", || TcpStream::connect(("127.0.0.1", port)).ok());
        let mut config = postgres::Config::new();
        config.host("127.0.0.1").port(port).user("baton").password(PASSWORD);
        assert_eq!(config.connect(NoTls).is_ok(), is_admitted, "{line}");
    }
}
