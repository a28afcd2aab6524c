//! `baton generate`.

use std::io::Read;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::harness::{
    Cluster, PASSWORD, Process, assert_advises, baton, eventually, number, output,
};

/// Enough for three levels in the ledger's index, and for IDs that grow from two bytes to three.
pub const SIZE: &str = "--accounts 9001 --history 8";

fn generate(cluster: &Cluster, size: &str) -> Command {
    let mut command = baton(&format!("generate {size} --dir"));
    command.arg(cluster.folder());
    command
}

pub fn bench(cluster: &Cluster, arguments: &str) -> Command {
    let hosts = Vec::from_iter(cluster.nodes.iter().map(|node| &node.sql[..])).join(",");
    let url = format!("postgresql://baton:{}@{hosts}/baton", PASSWORD.replace(' ', "%20"));
    baton(&format!("bench --url {url} --connections 6 {arguments}"))
}

pub fn dump(cluster: &Cluster) -> String {
    let (mut client, mut dump) = (cluster.connect(0), String::new());
    for query in [
        "TABLE accounts",
        "TABLE shipments",
        "TABLE ledger",
        "SELECT id FROM ledger WHERE payer > 8000 ORDER BY payer DESC, created_at DESC",
        "SELECT last_value, is_called FROM shipments_id_seq",
        "SELECT last_value, is_called FROM ledger_id_seq",
        "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1",
    ] {
        let mut rows = client.copy_out(&format!("COPY ({query}) TO STDOUT")).unwrap();
        rows.read_to_string(&mut dump).unwrap();
    }
    dump
}

#[test]
fn generated_tables_are_sound_and_hold_what_sql_loads() {
    for (size, least_lines) in [(SIZE, 90_000), ("--accounts 100", 200)] {
        let (mut generated, loaded) = (Cluster::plan(1), Cluster::start(1));
        output(&mut generate(&generated, size));
        generated.start_all();
        assert!(generated.operate("check").ends_with("sound\n"));
        output(&mut bench(&loaded, &format!("{size} --mix look=1 --duration 0")));
        let [generated, loaded] = [&generated, &loaded].map(dump);
        assert_eq!(generated.lines().zip(loaded.lines()).find(|(a, b)| a != b), None);
        assert!(generated.len() == loaded.len() && loaded.lines().count() > least_lines);
    }
}

#[test]
fn a_generated_database_takes_the_load_on_three_mirrors_through_a_kill() {
    let mut cluster = Cluster::plan(2).with_three_mirrors();
    output(&mut generate(&cluster, SIZE));
    cluster.start_all();
    assert_advises(&mut generate(&cluster, SIZE), "is not empty");
    let mut load = bench(&cluster, &format!("{SIZE} --as-loaded --duration 4"));
    let mut load = Process::start(load.stdout(Stdio::piped()));
    let mut client = cluster.connect(0);
    let mut has_paid =
        || number(&mut client, "SELECT count(*) FROM accounts WHERE balance <> 0") > 0;
    eventually("a payment", || has_paid().then_some(()));
    cluster.stop_node(1, Signal::KILL);

    let mut said = String::new();
    load.0.stdout.take().unwrap().read_to_string(&mut said).unwrap();
    assert!(said.ends_with("books: correct\n") && !said.contains("reconnects: 0"), "{said}");
    assert!(cluster.operate("check").ends_with("sound\n"));
}

#[test]
fn a_check_takes_back_the_pieces_of_a_node_that_has_frozen() {
    let mut cluster = Cluster::plan(3);
    output(&mut generate(&cluster, SIZE));
    cluster.start_all();
    // The first member leads the check, and hands this one pieces before it is evicted.
    cluster.signal_node(cluster.members()[2] as usize, Signal::STOP);
    let said = cluster.operate("check");
    let entries = said.split_once("trees: ").and_then(|(_, rest)| rest.split(' ').next());
    let beyond_the_tables = entries.unwrap().parse::<i64>().unwrap() - 9001 * (2 + 2 * 8);
    assert!((0..100).contains(&beyond_the_tables) && said.ends_with("sound\n"), "{said}");
}

#[test]
fn books_that_are_kept_in_a_file_notice_a_change_between_runs() {
    let cluster = Cluster::start(1);
    let run = |arguments: &str| {
        let mut command = bench(&cluster, &format!("--accounts 100 {arguments} --books"));
        command.arg(cluster.folder().with_file_name("books"));
        command
    };
    let mut client = cluster.connect(0);
    eventually("a payment", || {
        assert!(output(&mut run("--duration 0.3 --check-later")).ends_with("not checked\n"));
        (number(&mut client, "SELECT count(*) FROM ledger") > 0).then_some(())
    });
    assert!(output(&mut run("--duration 0.3 --as-loaded")).ends_with("books: correct\n"));
    client.batch_execute("UPDATE accounts SET balance = balance + 1 WHERE id = 7").unwrap();
    let last = run("--duration 0.3").output().unwrap();
    let said = String::from_utf8_lossy(&last.stderr);
    assert!(!last.status.success() && said.contains("the balance of account 7"), "{said}");
}
