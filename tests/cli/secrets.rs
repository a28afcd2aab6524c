//! Secrets come from files, and one that is given otherwise doesn't stay where others can read it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use postgres::{Client, NoTls};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::bucket::Bucket;
use crate::harness::{
    Cluster, PASSWORD, Process, SECRET, assert_advises, baton, eventually, output, port_for_up,
};
use crate::up::children;

/// What `ps e` shows of a process, and what a handler of core dumps logs.
fn shown(pid: Pid) -> String {
    let read = |name| fs::read(format!("/proc/{}/{name}", pid.as_raw_nonzero())).unwrap();
    String::from_utf8_lossy(&[read("cmdline"), read("environ")].concat()).into()
}

/// Moves these variables of the command into files, as an editor on Windows would save them.
fn in_files<'a>(command: &'a mut Command, dir: &TempDir, names: &[&str]) -> &'a mut Command {
    for name in names {
        let value = command.get_envs().find_map(|(it, value)| value.filter(|_| it == *name));
        let path = dir.path().join(name);
        fs::write(&path, format!("\u{feff}{}\r\n", value.unwrap().display())).unwrap();
        command.env_remove(name).env(format!("{name}_FILE"), path);
    }
    command
}

fn up(dir: &TempDir) -> Command {
    let mut up = baton(&format!("up --nodes 1 --threads 1 --cache 16MiB --port {}", port_for_up()));
    up.arg("--dir").arg(dir.path().join("data")).stdout(Stdio::piped());
    up
}

/// Returns the process and its URL.
fn start(up: &mut Command) -> (Process, String) {
    let mut process = Process::start(up);
    let mut lines = BufReader::new(process.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let url = lines.find_map(|line| line.strip_prefix("ready: ").map(String::from));
    (process, url.expect("it prints a URL"))
}

#[test]
fn no_process_shows_a_secret_that_it_was_given() {
    let (dir, hidden) = (TempDir::new().unwrap(), "sesame");
    let mut up = up(&dir);
    for name in baton_secrets::Name::ALL {
        up.env(name.variable(), hidden);
    }
    // No file can stand for this one.
    let (up, url) = start(up.env("BATON_OTHER_SECRET", "sesame\n").env("HARMLESS", "visible"));
    assert!(url.contains(hidden));
    let [storage, node, proxy] = children(&up)[..] else { panic!("it has three processes") };
    for pid in [Pid::from_child(&up.0), storage, node, proxy] {
        assert!(shown(pid).contains("HARMLESS=visible") && !shown(pid).contains(hidden));
    }
    let secret_files = |pid: Pid| {
        let files = fs::read_dir(format!("/proc/{}/fd", pid.as_raw_nonzero())).unwrap();
        let names = files.filter_map(|file| fs::read_link(file.ok()?.path()).ok());
        names.filter(|name| name.to_string_lossy().contains("memfd:BATON_")).count()
    };
    assert_eq!([storage, node, proxy].map(secret_files), [1, 2, 0]);
    assert!(["secret", "password"].iter().all(|name| !dir.path().join("data").join(name).exists()));

    // One that is killed amid its load would leave tables at which the next exits at once.
    output(&mut baton(&format!("bench --url {url} --accounts 100 --connections 2 --duration 1")));
    for option in [format!("--url {url}"), format!("--url={url}")] {
        let words = format!("bench {option} --accounts 100 --connections 2 --duration 600");
        let bench = Process::start(baton(&words).stdout(Stdio::null()));
        let pid = Pid::from_child(&bench.0);
        eventually("the URL to be hidden", || {
            shown(pid).contains("***\0--accounts\0").then_some(())
        });
        assert!(!shown(pid).contains(hidden) && !shown(pid).contains(SECRET));
    }

    // A process that is started again reads the same files.
    kill_process(node, Signal::KILL).unwrap();
    eventually("the node to be back", || {
        Client::connect(&url, NoTls).ok()?.batch_execute("SELECT 1").ok()?;
        (!children(&up).contains(&node)).then_some(())
    });
    let mut status = baton("status");
    output(status.arg("--dir").arg(dir.path().join("data")).env("BATON_SECRET", hidden));
}

#[test]
fn a_cluster_and_its_clients_take_their_secrets_from_files() {
    let dir = TempDir::new().unwrap();
    let (up, url) = start(in_files(&mut up(&dir), &dir, &["BATON_SECRET", "BATON_PASSWORD"]));
    let login: postgres::Config = url.parse().unwrap();
    assert_eq!(login.get_password(), Some(PASSWORD.as_bytes()));
    login.connect(NoTls).unwrap();
    assert!(!shown(children(&up)[2]).contains("BATON_SECRET"), "the proxy is told of a file");

    let operate = |words| {
        let mut command = baton(words);
        command.arg("--dir").arg(dir.path().join("data"));
        command
    };
    output(&mut operate("status"));
    output(in_files(
        operate("reset-password").env("BATON_PASSWORD", "new"),
        &dir,
        &["BATON_PASSWORD"],
    ));
    let url = format!("postgresql://baton@127.0.0.1:{}/baton", login.get_ports()[0]);
    let mut bench =
        baton(&format!("bench --url {url} --accounts 100 --connections 2 --duration 1"));
    output(in_files(bench.env("PGPASSWORD", "new"), &dir, &["PGPASSWORD"]));

    let missing = dir.path().join("missing");
    let mut status = operate("status");
    status.env("BATON_SECRET_FILE", &missing);
    assert_advises(&mut status, "both BATON_SECRET and BATON_SECRET_FILE are set");
    assert_advises(status.env_remove("BATON_SECRET"), "missing as BATON_SECRET_FILE: No such file");
}

#[test]
fn a_buckets_keys_come_from_files() {
    let (cluster, bucket, dir) = (Cluster::start(1), Bucket::start(), TempDir::new().unwrap());
    let mut backup = baton(&format!("backup --storage {} --to s3://ledger/a", cluster.storage));
    let names = ["BATON_SECRET", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
    output(in_files(bucket.offer_to(&mut backup), &dir, &names));
    let requests = bucket.requests();
    assert!(requests > 0);
    fs::write(dir.path().join("AWS_SECRET_ACCESS_KEY"), "\n").unwrap();
    assert_advises(&mut backup, "as AWS_SECRET_ACCESS_KEY_FILE: it is empty");
    assert_eq!(bucket.requests(), requests);
}
