//! A node with little memory fills its cache under ordinary work, and lives.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use postgres::error::SqlState;
use rustix::process::Signal;

use crate::harness::{
    Cluster, Process, assert_advises, baton, eventually, free_address, number, under_ulimit,
};

const ROWS: i64 = 130_000;

fn start_within(kib: u32, options: &str) -> Cluster {
    let mut cluster = Cluster::plan(1);
    cluster.start_storage();
    start_node_within(&mut cluster, 0, kib, options);
    cluster
}

fn start_node_within(cluster: &mut Cluster, id: usize, kib: u32, options: &str) {
    let (storage, node) = (&cluster.storage, &mut cluster.nodes[id]);
    let command = baton(&format!(
        "node --id {id} --storage {storage} --sql {} --peer {} --http {} --silence-ms 5000 {options}",
        node.sql, node.peer, node.http
    ));
    node.process = Some(Process::start(&mut under_ulimit(&format!("-d {kib}"), &command)));
    cluster.await_health(id, 200);
}

fn works_within_256_mib(options: &str) {
    let cluster = start_within(256 << 10, options);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, body text)").unwrap();
    let fill = format!("INSERT INTO t SELECT generate_series(1, {ROWS}), repeat('x', 900)");
    client.batch_execute(&fill).unwrap();
    std::thread::scope(|scope| {
        for writer in 0..8 {
            let mut client = cluster.connect(0);
            scope.spawn(move || {
                for turn in 0..500 {
                    let first = (turn * 8 + writer) * 7919 % (ROWS / 20) * 20;
                    let update = format!(
                        "UPDATE t SET body = repeat(md5(random()::text), 28)
                         WHERE id > {first} AND id <= {first} + 20"
                    );
                    client.batch_execute(&update).unwrap();
                }
            });
        }
    });
    assert_eq!(number(&mut client, "SELECT count(*) FROM t WHERE body NOT LIKE 'x%'"), 80_000);
}

#[test]
fn a_cache_may_take_over_a_third_of_a_small_limit() {
    works_within_256_mib("--cache 96MiB --threads 3");
}

#[test]
fn the_default_threads_fit_a_small_limit() {
    works_within_256_mib("");
}

/// Each limit is just above a size of the allocator's arenas.
#[test]
fn a_node_starts_under_any_limit_that_it_accepts() {
    let mut cluster = Cluster::plan(1);
    cluster.start_storage();
    for mebibytes in [138, 144, 1036, 1044] {
        start_node_within(&mut cluster, 0, mebibytes << 10, "--cache 16MiB --threads 2");
        assert_eq!(number(&mut cluster.connect(0), "SELECT 1::bigint"), 1);
        cluster.stop_node(0, Signal::TERM);
    }
}

/// Node 0 has a full cache, and all the work that it has room for, when it must read a dead log.
#[test]
fn a_small_node_can_use_all_of_its_budgets_at_once() {
    let mut cluster = Cluster::plan(2);
    cluster.start_storage();
    let start = |cluster: &mut Cluster, id| {
        start_node_within(cluster, id, 200 << 10, "--cache 88MiB --threads 2");
        cluster.connect(id)
    };
    let update = |client: &mut postgres::Client, rows: std::ops::Range<i32>| {
        for first in rows.step_by(500) {
            let sql = "UPDATE t SET body = repeat(md5(random()::text), 28) WHERE id >= $1 AND id < $1 + 500";
            assert_eq!(client.execute(sql, &[&first]).unwrap(), 500);
        }
    };
    let mut client = start(&mut cluster, 0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, body text)").unwrap();
    for first in (0..90_000).step_by(500) {
        let sql = "INSERT INTO t SELECT generate_series($1, $1 + 499), repeat('x', 900)";
        client.execute(sql, &[&first]).unwrap();
    }
    let mut hoarder = cluster.connect(0);
    let mut cursors = (0..1000).map(|nth| {
        hoarder.batch_execute(&format!(
            "DECLARE c{nth} CURSOR WITH HOLD FOR SELECT repeat('x', 900) || n FROM generate_series(1, 1000) n"
        ))
    });
    assert_eq!(cursors.find_map(Result::err).unwrap().code(), Some(&SqlState::OUT_OF_MEMORY));
    for _ in 0..2 {
        update(&mut start(&mut cluster, 1), 0..10_000);
        cluster.stop_node(1, Signal::KILL);
        update(&mut client, 0..20_000);
    }
}

#[test]
fn each_of_many_readers_of_a_huge_value_gets_it_or_is_refused() {
    let cluster = start_within(600_000, "--cache 64MiB --threads 2");
    let mut writer = cluster.connect(0);
    writer.batch_execute("CREATE TABLE t (body bytea)").unwrap();
    writer.execute("INSERT INTO t VALUES ($1)", &[&vec![7u8; 17_000_000]]).unwrap();
    let read = |client: &mut postgres::Client| {
        let Err(error) = client.batch_execute("TABLE t") else { return true };
        assert!(error.code().is_some_and(|it| it.code().starts_with("53")), "{error:?}");
        false
    };
    let readers = Vec::from_iter((0..40).map(|_| cluster.connect(0)));
    std::thread::scope(|scope| {
        for mut reader in readers {
            scope.spawn(move || {
                for _ in 0..30 {
                    read(&mut reader);
                    std::thread::sleep(Duration::from_millis(50));
                }
            });
        }
    });
    eventually("a lone reader to get the value", || read(&mut writer).then_some(()));
}

#[test]
fn a_cache_that_only_just_fits_is_made_smaller() {
    let [storage, sql, peer] = [(); 3].map(|()| free_address());
    let command = baton(&format!(
        "node --id 0 --storage {storage} --sql {sql} --peer {peer} --cache 80MiB --threads 4"
    ));
    let mut node = under_ulimit("-d 204800", &command).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(node.stderr.take().unwrap()).lines().map(Result::unwrap);
    let line = lines.find(|line| line.contains("ulimit -d") || line.contains("storage"));
    node.kill().unwrap();
    node.wait().unwrap();
    assert!(line.as_ref().is_some_and(|it| it.contains("the cache has only 58 MiB")), "{line:?}");
}

#[test]
fn a_limit_on_address_space_is_counted_or_refused() {
    let mut cluster = Cluster::plan(1);
    cluster.start_storage();
    let (storage, node) = (&cluster.storage, &mut cluster.nodes[0]);
    let command = baton(&format!(
        "node --id 0 --storage {storage} --sql {} --peer {} --http {} --silence-ms 5000 --threads 2 --spill-limit 64MiB",
        node.sql, node.peer, node.http
    ));
    assert_advises(&mut under_ulimit("-v 550000", &command), "of address space");
    node.process = Some(Process::start(&mut under_ulimit("-v 1600000", &command)));
    cluster.await_health(0, 200);
    std::thread::scope(|scope| {
        for mut client in [(); 4].map(|()| cluster.connect(0)) {
            scope.spawn(move || {
                let sort = "SELECT count(*) FROM
                    (SELECT repeat(n::text, 400) FROM generate_series(1, 3000000) n ORDER BY 1) s";
                let error = client.batch_execute(sort).unwrap_err();
                let limits = [SqlState::CONFIGURATION_LIMIT_EXCEEDED, SqlState::OUT_OF_MEMORY];
                assert!(limits.contains(error.code().unwrap()), "{error:?}");
                let set =
                    "SELECT '' IN (SELECT repeat(n::text, 400) FROM generate_series(1, 3000000) n)";
                let error = client.batch_execute(set).unwrap_err();
                assert_eq!(error.code(), Some(&SqlState::OUT_OF_MEMORY));
            });
        }
    });
}

/// The most MiB that this line of a storage server's status shows, while each node loads a table.
fn peak_of_storage(line: &str, nodes: usize, rows: u32) -> u64 {
    let mut cluster = Cluster::plan(nodes);
    let id = cluster.start_storage_under("-d 1000000", "--cache 24MiB --threads 2");
    (0..nodes)
        .for_each(|id| start_node_within(&mut cluster, id, 1_000_000, "--cache 64MiB --threads 2"));
    let clients = Vec::from_iter((0..nodes).map(|id| cluster.connect(id)));
    let loads = Vec::from_iter(clients.into_iter().enumerate().map(|(id, mut client)| {
        client
            .batch_execute(&format!("CREATE TABLE t{id} (id int PRIMARY KEY, body text)"))
            .unwrap();
        std::thread::spawn(move || {
            let fill =
                format!("INSERT INTO t{id} SELECT generate_series(1, {rows}), repeat('x', 900)");
            client.batch_execute(&fill).unwrap();
            client.batch_execute("CHECKPOINT").unwrap();
            assert_eq!(
                number(&mut client, &format!("SELECT count(*) FROM t{id}")),
                i64::from(rows)
            );
        })
    }));
    let mut peak = 0;
    while !loads.iter().all(|load| load.is_finished()) {
        let status = std::fs::read_to_string(format!("/proc/{id}/status")).unwrap();
        let kib = status.split_once(line).unwrap().1.split_whitespace().next().unwrap();
        peak = peak.max(kib.parse::<u64>().unwrap() >> 10);
        std::thread::sleep(Duration::from_millis(50));
    }
    loads.into_iter().for_each(|load| load.join().unwrap());
    peak
}

#[test]
fn a_small_storage_server_stays_within_the_container_that_it_asks_for() {
    let peak = peak_of_storage("RssAnon:", 5, 80_000);
    assert!(peak < 205, "{peak} MiB");
}

#[test]
fn many_loading_nodes_leave_storage_within_the_ulimit_that_it_asks_for() {
    // How far the loads overlap is a matter of luck.
    for _ in 0..5 {
        let peak = peak_of_storage("VmData:", 32, 15_000);
        assert!(peak < 341, "storage took more than it asks for: {peak} MiB");
    }
}

#[test]
fn many_indexes_are_built_at_once_in_little_memory() {
    let cluster = start_within(256 << 10, "--threads 1");
    let mut client = cluster.connect(0);
    let fill = "CREATE TABLE t (id int PRIMARY KEY, v text);
        INSERT INTO t SELECT n, repeat(md5(n::text), 16) FROM generate_series(1, 36000) n";
    client.batch_execute(fill).unwrap();
    std::thread::scope(|scope| {
        for number in 0..8 {
            let copy = format!("CREATE TABLE t{number} AS TABLE t");
            client.batch_execute(&copy).unwrap();
        }
        for number in 0..8 {
            let mut client = cluster.connect(0);
            let build = format!("CREATE UNIQUE INDEX ON t{number} (v)");
            scope.spawn(move || client.batch_execute(&build).unwrap());
        }
    });
    assert!(cluster.operate("check").ends_with("sound\n"));
}

#[test]
fn a_small_node_mends_many_generated_values_that_have_deferred_keys() {
    let mut cluster = crate::upgrade::restore("leftovers", "deferred-3");
    cluster.start_storage();
    start_node_within(&mut cluster, 0, 144 << 10, "--cache 16MiB --threads 1");
    crate::upgrade::await_upgrade(&cluster);
    cluster.operate("reset-password");
    assert_eq!(number(&mut cluster.connect(0), "SELECT count(*) FROM pair WHERE kind = 1"), 20_000);
}

#[test]
fn many_sessions_spill_at_once_on_a_few_threads() {
    let cluster = start_within(1000 << 10, "--cache 64MiB --threads 1");
    let sort = "SELECT count(*) FROM \
        (SELECT repeat(md5(n::text), 30) FROM generate_series(1, 50000) n ORDER BY 1) sorted";
    let tasks = format!("/proc/{}/task", cluster.nodes[0].process.as_ref().unwrap().0.id());
    std::thread::scope(|scope| {
        for mut client in Vec::from_iter((0..20).map(|_| cluster.connect(0))) {
            scope.spawn(move || assert_eq!(number(&mut client, sort), 50_000));
        }
    });
    // An idle thread stays for ten seconds.
    let threads = std::fs::read_dir(tasks).unwrap().count();
    assert!(threads < 40, "the node has {threads} threads");
}

#[test]
fn statistics_are_gathered_of_a_large_default_that_no_row_stores() {
    let cluster = start_within(400 << 10, "--cache 64MiB --threads 1");
    let mut client = cluster.connect(0);
    for sql in [
        "CREATE TABLE t AS SELECT generate_series(1, 200000) AS id",
        "ALTER TABLE t ADD terms text DEFAULT repeat('x', 10000)",
        "ANALYZE t",
        "ALTER TABLE t ADD more text DEFAULT repeat('x', 3000000)",
        "ANALYZE t",
    ] {
        client.batch_execute(sql).unwrap();
    }
    let rows = number(&mut client, "SELECT reltuples::bigint FROM pg_class WHERE relname = 't'");
    assert!((150_000..250_000).contains(&rows), "{rows}");
}

fn create_functions(owner: &mut postgres::Client, bytes_each: usize) {
    let body = format!("SELECT 1 /* {} */", "x".repeat(bytes_each));
    for n in 0..100 {
        let sql = format!("CREATE FUNCTION f{n}() RETURNS int LANGUAGE sql AS '{body}'");
        owner.batch_execute(&sql).unwrap();
    }
}

/// Node 0 has to drop the temporary tables of 600 sessions of this node, which `end` ends.
fn cleans_up_after_sessions(node: usize, end: fn(&mut Cluster)) {
    let mut cluster = Cluster::plan(3);
    cluster.start_storage();
    for id in 0..3 {
        start_node_within(&mut cluster, id, 400 << 10, "--cache 32MiB --threads 1");
    }
    let mut owner = cluster.connect(0);
    create_functions(&mut owner, 20_000);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let open = async || {
        let (client, link) = cluster.login(node).connect(postgres::NoTls).await.unwrap();
        tokio::spawn(link);
        client.batch_execute("CREATE TEMP TABLE basket (item int PRIMARY KEY)").await.unwrap();
        client
    };
    let sessions = Vec::from_iter((0..600).map(|_| runtime.block_on(open())));
    end(&mut cluster);
    drop((runtime, sessions));
    let mut left = || number(&mut owner, "SELECT count(*) FROM pg_class WHERE relname = 'basket'");
    let mut count = 600;
    while count > 0 {
        count = eventually("fewer tables", || Some(left()).filter(|now| *now < count));
    }
}

#[test]
fn many_sessions_with_temporary_tables_close_together() {
    cleans_up_after_sessions(0, |_| {});
}

#[test]
fn many_sessions_with_temporary_tables_die_with_their_node() {
    cleans_up_after_sessions(2, |cluster| _ = cluster.stop_node(2, Signal::KILL));
}

#[test]
fn long_keys_are_deleted_while_a_report_holds_the_horizon() {
    let cluster = start_within(256 << 10, "--cache 64MiB --threads 2");
    let (mut report, mut client) = (cluster.connect(0), cluster.connect(0));
    let table = "CREATE TABLE job (id int PRIMARY KEY, url text); CREATE INDEX ON job (url)";
    client.batch_execute(table).unwrap();
    report.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE job").unwrap();
    for first in (0..70_000).step_by(50) {
        let insert = "INSERT INTO job SELECT n, left(repeat(md5(n::text), 60), 1500) \
            FROM generate_series($1, $1 + 49) n";
        client.execute(insert, &[&first]).unwrap();
        assert_eq!(client.execute("DELETE FROM job WHERE id >= $1", &[&first]).unwrap(), 50);
    }
    assert_eq!(number(&mut report, "SELECT count(*) FROM job"), 0);
}

#[test]
fn many_transactions_list_large_routines_at_once() {
    let cluster = start_within(400 << 10, "--cache 64MiB --threads 1");
    create_functions(&mut cluster.connect(0), 100_000);
    let sql = "BEGIN; CREATE TEMP TABLE basket (item int); SELECT count(*) FROM pg_class";
    let mut clients = Vec::from_iter((0..60).map(|_| cluster.connect(0)));
    clients.iter_mut().for_each(|client| client.batch_execute(sql).unwrap());
}

/// The node has 256 MiB, and the definitions would together take most of that.
/// Returns how many were made.
fn crowd_the_catalogs(definition: impl Fn(usize) -> String, removal: &str) -> usize {
    let mut cluster = start_within(256 << 10, "--cache 16MiB --threads 2");
    let mut client = cluster.connect(0);
    let prelude = "CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app; CREATE TABLE scratch ();
        CREATE ROLE other; CREATE SCHEMA other AUTHORIZATION other; SET ROLE app";
    client.batch_execute(prelude).unwrap();
    let is_made = |n: &usize| {
        let Err(error) = client.batch_execute(&definition(*n)) else { return true };
        assert_eq!(error.code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED), "{error:?}");
        false
    };
    let made = (0..700).take_while(is_made).count();
    cluster.stop_node(0, Signal::TERM);
    start_node_within(&mut cluster, 0, 256 << 10, "--cache 16MiB --threads 2");
    let mut client = cluster.connect(0);
    let scratch = "SELECT count(*) FROM pg_class WHERE oid = 'scratch'::regclass";
    assert_eq!(number(&mut client, scratch), 1);
    for sql in [
        "SET ROLE other; CREATE TABLE t (id int PRIMARY KEY); RESET ROLE",
        "DROP TABLE scratch",
        "BEGIN; DROP SCHEMA app CASCADE; ROLLBACK",
        removal,
    ] {
        client.batch_execute(sql).expect(sql);
    }
    made
}

#[test]
fn many_wide_routines_leave_the_catalogs_readable() {
    let columns = Vec::from_iter((0..1600).map(|n| format!("c{n:062} int"))).join(",");
    let wide = |n| {
        format!("CREATE FUNCTION f{n}() RETURNS TABLE ({columns}) LANGUAGE plpgsql AS 'BEGIN END'")
    };
    assert_eq!(
        crowd_the_catalogs(wide, "REASSIGN OWNED BY app TO other; COMMIT; DROP OWNED BY other"),
        700
    );
}

#[test]
fn a_role_is_refused_before_its_definitions_close_the_catalogs() {
    let checks = Vec::from_iter((0..1000).map(|n| format!("CONSTRAINT c{n:062} CHECK (true)")));
    let made = crowd_the_catalogs(
        |n| format!("CREATE TABLE t{n} ({})", checks.join(",")),
        "DROP OWNED BY app",
    );
    assert!((20..200).contains(&made), "{made}");
}
