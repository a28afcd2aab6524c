//! Starting, generating and restoring a database with block servers.

use std::path::Path;
use std::process::Command;

use postgres::error::SqlState;
use postgres::{Client, NoTls};
use rustix::process::Signal;
use serde_json::Value;

use crate::generate::{SIZE, bench, dump};
use crate::harness::{
    Cluster, Process, assert_advises, baton, eventually, free_address, get, number, output,
};
use crate::up::{in_folder, up_with};

fn with_paths(words: &str, paths: &[(&str, &Path)]) -> Command {
    let mut command = baton(words);
    paths.iter().for_each(|(option, path)| _ = command.arg(option).arg(path));
    command
}

#[test]
fn parts_that_are_generated_apart_make_the_database_that_sql_loads() {
    let (scratch, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::plan(1));
    let plan = scratch.path().join("plan");
    output(&mut with_paths(&format!("generate {SIZE} --block-servers 2"), &[("--plan", &plan)]));
    let folders = [cluster.folder(), scratch.path().join("1"), scratch.path().join("2")];
    let generate = |part, plan: &Path, dir: &Path| {
        with_paths(&format!("generate --part {part}"), &[("--plan", plan), ("--dir", dir)])
    };
    for (part, dir) in folders.iter().enumerate() {
        output(&mut generate(part, &plan, dir));
    }
    assert_advises(&mut generate(3, &plan, &folders[1]), "last --part is 2");
    assert_advises(&mut generate(1, &plan, &folders[1]), "is not empty");
    assert_advises(&mut generate(1, &folders[1].join("control.0"), &folders[1]), "is not a plan");

    let start = |cluster: &Cluster, dir: &Path| {
        let words = format!(
            "blocks --listen {} --storage {} --cache 16MiB",
            free_address(),
            cluster.storage
        );
        Process::start(&mut with_paths(&words, &[("--dir", dir)]))
    };
    // The second server has the database's second extent, where the ledger's index ends.
    let _first = start(&cluster, &folders[1]);
    cluster.start_all();
    let mut client = cluster.connect(0);
    let refusal = client.simple_query("SELECT id FROM ledger WHERE payer = 9000").unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE), "{refusal:?}");
    assert_eq!(number(&mut client, "SELECT count(*) FROM accounts"), 9001);
    let await_unavailable = |slices: usize| {
        eventually("the metrics and the status to tell", || {
            let (_, metrics) = get(&cluster.nodes[0].http, "/metrics", "")?;
            let listed = cluster.status()["blocks"]["unavailable_slices"].as_array()?.len();
            (listed == slices
                && metrics.contains(&format!("\nbaton_slices_unavailable {slices}\n")))
            .then_some(())
        })
    };
    await_unavailable(2048);

    let _second = start(&cluster, &folders[2]);
    await_unavailable(0);
    eventually("a sound check", || {
        let check = baton(&format!("check --storage {}", cluster.storage)).output().unwrap();
        check.status.success().then_some(())
    });
    let loaded = Cluster::start(1);
    output(&mut bench(&loaded, &format!("{SIZE} --mix look=1 --duration 0")));
    assert!(dump(&cluster) == dump(&loaded));
}

#[test]
fn up_spreads_a_new_database_and_a_restore_spreads_it_anew() {
    let scratch = tempfile::tempdir().unwrap();
    let [first, backup, second] = ["first", "backup", "second"].map(|it| scratch.path().join(it));
    let shape = |dir: &Path| {
        let status: Value =
            serde_json::from_str(&output(&mut in_folder("status --json", dir))).unwrap();
        (status["blocks"]["servers"].as_array().unwrap().len(), status["blocks"]["copies"].clone())
    };
    let (cluster, url) = up_with(" --block-servers 3 --copies 3", &first, 1);
    let fill = "CREATE TABLE t (n bigint, filler text);
                INSERT INTO t SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 20000) n";
    Client::connect(&url, NoTls).unwrap().batch_execute(fill).unwrap();
    assert_eq!(shape(&first), (3, 3.into()));
    output(in_folder("backup", &first).arg("--to").arg(&backup));
    assert!(cluster.stop(Signal::INT).success());

    let restore = |options: &str| {
        with_paths(&format!("restore {options}"), &[("--from", &backup), ("--dir", &second)])
    };
    assert_advises(&mut restore("--block-servers 2 --copies 3"), "needs --block-servers 3");
    output(&mut restore("--block-servers 2"));
    std::fs::copy(first.join("password"), second.join("password")).unwrap();
    for (dir, servers, copies) in [(first, 3, 3), (second, 2, 1)] {
        let (_cluster, url) = up_with("", &dir, 1);
        assert_eq!(shape(&dir), (servers, copies.into()));
        let query = "SELECT count(*) FROM t WHERE filler = repeat(md5(n::text), 30)";
        assert_eq!(number(&mut Client::connect(&url, NoTls).unwrap(), query), 20_000);
    }
}

/// Baton's own trees move to the root after the first restore, and have no block servers after the second.
#[test]
fn the_feed_works_after_a_restore_onto_block_servers_and_after_one_back() {
    let scratch = tempfile::tempdir().unwrap();
    let mut dir = scratch.path().join("original");
    let (mut cluster, mut url) = up_with("", &dir, 1);
    let publish = "CREATE TABLE t (id serial PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t";
    Client::connect(&url, NoTls).unwrap().batch_execute(publish).unwrap();
    let use_the_feed = |url: &str| {
        let mut client = Client::connect(url, NoTls).unwrap();
        for sql in [
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots",
            "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
            "INSERT INTO t DEFAULT VALUES",
            "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())",
        ] {
            client.batch_execute(sql).unwrap();
        }
    };
    use_the_feed(&url);
    for (name, options) in [("spread", "restore --block-servers 2"), ("whole", "restore")] {
        let (next, backup) = (scratch.path().join(name), dir.with_extension("backup"));
        output(in_folder("backup", &dir).arg("--to").arg(&backup));
        assert!(cluster.stop(Signal::INT).success());
        output(&mut with_paths(options, &[("--from", &backup), ("--dir", &next)]));
        std::fs::copy(dir.join("password"), next.join("password")).unwrap();
        dir = next;
        let (first_run, first_url) = up_with("", &dir, 1);
        use_the_feed(&first_url);
        assert!(first_run.stop(Signal::INT).success());
        (cluster, url) = up_with("", &dir, 1);
        use_the_feed(&url);
    }
}
