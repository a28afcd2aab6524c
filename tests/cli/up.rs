//! `baton up`.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use postgres::{Client, NoTls};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};

use crate::harness::{
    Process, assert_advises, baton, eventually, free_address, number, output, port_for_up,
};

/// A command that has only the folder to go by.
pub fn in_folder(words: &str, dir: &Path) -> Command {
    let mut command = baton(words);
    command.arg("--dir").arg(dir).env_remove("BATON_SECRET").env_remove("BATON_PASSWORD");
    command
}

/// Returns the process and the URL that it prints.
fn up(dir: &Path, nodes: u16) -> (Process, String) {
    up_with("", dir, nodes)
}

pub fn up_with(options: &str, dir: &Path, nodes: u16) -> (Process, String) {
    let port = port_for_up();
    let words = format!("up --nodes {nodes} --port {port} --cache 16MiB --threads 1{options}");
    let mut process = Process::start(in_folder(&words, dir).stdout(Stdio::piped()));
    let mut lines = BufReader::new(process.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let url = lines.find_map(|line| line.strip_prefix("ready: ").map(String::from));
    (process, url.expect("it prints a URL"))
}

/// In the order in which they were started.
pub fn children(process: &Process) -> Vec<Pid> {
    let list = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", process.0.id()));
    list.unwrap().split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?)).collect()
}

#[test]
fn it_serves_restarts_what_dies_and_keeps_the_data_for_the_next_run() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, url) = up(dir.path(), 3);
    assert_eq!(url.parse::<postgres::Config>().unwrap().get_ports().len(), 3);
    for name in ["secret", "password"] {
        assert_eq!(dir.path().join(name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let mut client = Client::connect(&url, NoTls).unwrap();
    client.batch_execute("CREATE TABLE t (n bigint); INSERT INTO t VALUES (42)").unwrap();

    let first = children(&cluster);
    first[..2].iter().for_each(|&pid| kill_process(pid, Signal::KILL).unwrap());
    eventually("storage and node 1 to be back", || {
        let running = children(&cluster);
        let is_restarted = running.len() == 5 && running[..3] == first[2..];
        let query = "SELECT count(*) FROM baton_nodes";
        let members = Client::connect(&url, NoTls).ok()?.query_one(query, &[]).ok()?;
        (is_restarted && members.get::<_, i64>(0) == 3).then_some(())
    });
    assert!(output(&mut in_folder("check", dir.path())).ends_with("sound\n"));

    let last = children(&cluster);
    assert!(cluster.stop(Signal::INT).success());
    assert!(last.into_iter().all(|pid| test_kill_process(pid).is_err()));

    let (_smaller, url) = up(dir.path(), 1);
    assert_eq!(number(&mut Client::connect(&url, NoTls).unwrap(), "SELECT n FROM t"), 42);
}

#[test]
fn its_processes_die_with_it_and_the_folder_serves_one_at_a_time() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, url) = up(dir.path(), 3);
    let rival = in_folder("up", dir.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&rival.stderr).contains("another `baton up` is using"));

    cluster.stop(Signal::KILL);
    eventually("storage to end", || {
        let status = in_folder("status", dir.path()).output().unwrap().status;
        (!status.success() && Client::connect(&url, NoTls).is_err()).then_some(())
    });
    let (_smaller, url) = up(dir.path(), 1);
    let mut client = Client::connect(&url, NoTls).unwrap();
    assert_eq!(number(&mut client, "SELECT count(*) FROM baton_nodes"), 1);
}

#[test]
fn a_database_grows_to_three_mirrors_and_then_outlives_its_first_disk() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, url) = up(dir.path(), 1);
    let setup = "CREATE TABLE t (n bigint); INSERT INTO t VALUES (42)";
    Client::connect(&url, NoTls).unwrap().batch_execute(setup).unwrap();
    assert!(cluster.stop(Signal::INT).success());

    let in_sync = || {
        let status = output(&mut in_folder("status", dir.path()));
        (status.matches("in sync").count() == 3).then_some(())
    };
    let (cluster, _) = up_with(" --storage-servers 3", dir.path(), 1);
    eventually("the new mirrors to be in sync", in_sync);
    assert!(cluster.stop(Signal::INT).success());

    std::fs::remove_dir_all(dir.path().join("storage")).unwrap();
    let (_cluster, url) = up(dir.path(), 1);
    assert_eq!(number(&mut Client::connect(&url, NoTls).unwrap(), "SELECT n FROM t"), 42);
    eventually("the rebuild", in_sync);
    assert!(output(&mut in_folder("check", dir.path())).ends_with("sound\n"));
}

#[test]
fn it_runs_a_restored_folder_whose_password_is_the_originals() {
    let scratch = tempfile::tempdir().unwrap();
    let [dir, backup, restored] = ["data", "backup", "restored"].map(|at| scratch.path().join(at));
    let (_original, url) = up(&dir, 1);
    let mut client = Client::connect(&url, NoTls).unwrap();
    client.batch_execute("CREATE TABLE t AS SELECT 42::bigint AS n").unwrap();
    output(in_folder("backup", &dir).arg("--to").arg(&backup));
    client.batch_execute("DROP TABLE t").unwrap();

    output(in_folder("restore", &restored).arg("--from").arg(&backup));
    assert_eq!(restored.metadata().unwrap().permissions().mode() & 0o777, 0o700);
    let (_restored, bare_url) = up(&restored, 2);
    let [old, mut new] = [url, bare_url].map(|url| url.parse::<postgres::Config>().unwrap());
    assert_eq!(new.get_password(), None);
    let mut client = new.password(old.get_password().unwrap()).connect(NoTls).unwrap();
    assert_eq!(number(&mut client, "SELECT n FROM t"), 42);
    assert!(output(&mut in_folder("check", &restored)).ends_with("sound\n"));
}

#[test]
fn a_command_for_a_copy_of_the_folder_does_not_reach_the_running_original() {
    let (original, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (_cluster, url) = up(original.path(), 1);
    for name in ["secret", "password", "storage-address", "up.lock"] {
        std::fs::copy(original.path().join(name), copy.path().join(name)).unwrap();
    }
    let mut reset = in_folder("reset-password", copy.path());
    assert_advises(reset.env("BATON_PASSWORD", "for the copy"), "no `baton up` is running");
    assert!(Client::connect(&url, NoTls).is_ok());
}

#[test]
fn up_restarts_a_process_when_nobody_reads_its_standard_error() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = baton(&format!("up --nodes 1 --port {} --cache 16MiB --dir", port_for_up()));
    command.arg(dir.path()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut up = Process::start(&mut command);
    drop(up.0.stderr.take());
    let mut lines = BufReader::new(up.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("ready: ")));
    let node = children(&up)[1];
    kill_process(node, Signal::KILL).unwrap();
    eventually("the node to be back", || {
        assert_eq!(up.0.try_wait().unwrap(), None);
        children(&up).get(1).filter(|&&other| other != node).copied()
    });
}

#[test]
fn a_process_whose_up_ended_before_it_started_does_not_run() {
    let dir = tempfile::tempdir().unwrap();
    let mut storage = baton(&format!("storage --create --listen {} --dir", free_address()));
    storage.arg(dir.path()).env("BATON_SUPERVISED", u32::MAX.to_string());
    assert!(!Process::start(&mut storage).wait().success());
}

#[test]
fn the_folder_of_a_block_server_that_was_never_admitted_does_not_count() {
    let dir = tempfile::tempdir().unwrap();
    up(dir.path(), 1).0.stop(Signal::TERM);
    let folder = dir.path().join("blocks1");
    let words =
        format!("blocks --listen {} --storage {} --cache 16MiB", free_address(), free_address());
    let server = Process::start(baton(&words).arg("--dir").arg(&folder));
    eventually("it to take its folder", || folder.join("blocks").exists().then_some(()));
    drop(server);
    let (cluster, url) = up(dir.path(), 1);
    assert_eq!(number(&mut Client::connect(&url, NoTls).unwrap(), "SELECT 1::int8"), 1);
    cluster.stop(Signal::TERM);
}
