//! A GIN index finds what a scan of its table does, at any snapshot and beside any writers.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{random_u64, sleep};
use futures::future::join_all;

use crate::across_nodes::with_two;
use crate::harness::*;

const INDEXES: [&str; 3] = [
    "by_doc ON t USING gin (doc)",
    "by_path ON t USING gin ((doc -> 'a') jsonb_path_ops, tags)",
    "by_some_tags ON t USING gin (tags) WHERE doc ? 'b'",
];

fn below(count: u64) -> u64 {
    random_u64() % count
}

fn pick<'c>(choices: &[&'c str]) -> &'c str {
    choices[below(choices.len() as u64) as usize]
}

fn some(most: u64, item: impl Fn() -> String) -> String {
    Vec::from_iter((0..below(most + 1)).map(|_| item())).join(",")
}

/// So few values are drawn from that most searches find some rows, and miss others.
fn json(depth: u64, width: u64) -> String {
    match if depth == 0 { 0 } else { below(5) } {
        0 => pick(&["1", "1.0", "2", "\"1\"", "\"a\"", "\"b\"", "true", "null"]).into(),
        1 => format!("[{}]", some(width, || json(depth - 1, width))),
        _ => format!(
            "{{{}}}",
            some(width, || format!("\"{}\":{}", pick(&["a", "b", "c"]), json(below(depth), width)))
        ),
    }
}

fn array(most: u64, items: &[&str]) -> String {
    format!("'{{{}}}'", some(most, || pick(items).into()))
}

fn tags() -> String {
    array(3, &["1", "2", "2.00", "3", "4", "5", "NULL"])
}

fn condition() -> String {
    let keys = array(2, &["a", "b", "c", "1", "NULL"]);
    match below(9) {
        0 => format!("doc @> '{}'", json(2, 2)),
        1 => format!("'{}' <@ (doc -> 'a')", json(1, 1)),
        2 => format!("doc ? '{}'", pick(&["a", "b", "1"])),
        3 => format!("doc {} {keys}", pick(&["?|", "?&"])),
        4 | 5 => format!("tags {} {}", pick(&["@>", "<@", "&&", "="]), tags()),
        _ => format!("({} {} {})", condition(), pick(&["AND", "AND", "OR"]), condition()),
    }
}

/// One row in ten has a key that is too long to be stored whole.
fn key() -> String {
    let number = below(300);
    format!(
        "repeat('k', {}) || {number}",
        if number.is_multiple_of(10) { 1600 + number } else { 0 }
    )
}

fn change() -> String {
    let (doc, tags, key, other) = (json(3, 3), tags(), key(), key());
    match below(8) {
        0..3 => format!("INSERT INTO t VALUES ({key}, '{doc}', {tags}) ON CONFLICT DO NOTHING"),
        3 => format!("UPDATE t SET doc = '{doc}' WHERE id = {key}"),
        4 => format!("UPDATE t SET tags = nullif({tags}, tags) WHERE id = {key}"),
        5 => format!("UPDATE t SET id = {other} WHERE id = {key}"),
        6 => format!(
            "BEGIN; SAVEPOINT s; UPDATE t SET doc = '{doc}' WHERE id = {key}; ROLLBACK TO s; END"
        ),
        _ => format!("DELETE FROM t WHERE id = {key}"),
    }
}

/// Counts the rows that an index finds, and checks them against a scan in the same statement.
async fn search(session: &mut Connection) -> usize {
    let condition = condition();
    let [found, scanned] = ["", "IS NOT DISTINCT FROM true"].map(|hidden| {
        format!("ARRAY(SELECT id FROM t WHERE ({condition}) {hidden} ORDER BY id || '')")
    });
    let answer = session
        .ask(&format!("SELECT a = {scanned}, cardinality(a) FROM (SELECT {found} a) f"))
        .await;
    let count = answer.strip_prefix("t|").and_then(|rest| rest.split(',').next()?.parse().ok());
    count.unwrap_or_else(|| panic!("the index and the table disagree on {condition}: {answer}"))
}

async fn searches_beside_writers(primary_key: &str) {
    let cluster = Cluster::new();
    let nodes =
        [cluster.start_node(1).await, cluster.start_node(2).await, cluster.start_node(3).await];
    let (mut reader, is_done) = (nodes[0].connect().await, Cell::new(false));
    reader.run(&format!("CREATE TABLE t (id text {primary_key}, doc jsonb, tags numeric[])")).await;
    for _ in 0..400 {
        reader.ask(&change()).await;
        reader.ask("ROLLBACK").await;
    }
    let write = async |node: &Node| {
        let mut writer = node.connect().await;
        while !is_done.get() && !writer.ask(&change()).await.contains("<closed>") {
            writer.ask("ROLLBACK").await;
            sleep(Duration::from_millis(below(4))).await;
        }
    };
    let read = async {
        for index in INDEXES {
            reader.run(&format!("CREATE INDEX CONCURRENTLY {index}")).await;
        }
        // The writers alone move only a row or two in the time that is left, and may move none.
        reader.run("INSERT INTO t VALUES ('mover', '[1]', '{1}')").await;
        reader.run("UPDATE t SET id = 'moved' WHERE id = 'mover'").await;
        let mut with_rows = 0;
        for round in 0..200 {
            with_rows += usize::from(search(&mut reader).await > 0);
            if round == 100 {
                nodes[2].machine.kill();
            }
        }
        is_done.set(true);
        assert!((60..190).contains(&with_rows), "{with_rows} of 200 searches found rows");
    };
    futures::join!(join_all(nodes.iter().map(write)), read);
    assert_eq!(nodes[1].check_indexes().await, [""; 0], "the index and the table disagree");
}

#[test]
fn it_agrees_with_its_table_through_a_concurrent_build_and_a_death() {
    for (seed, key) in [(1, "PRIMARY KEY"), (2, "UNIQUE"), (3, "PRIMARY KEY")] {
        baton_simhost::run(seed, searches_beside_writers(key));
    }
}

fn with_planted(bug: &str) {
    let config =
        baton_simhost::Config { planted: Some(bug.to_owned()), ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, searches_beside_writers("PRIMARY KEY"));
}

#[test]
#[should_panic = "the index and the table disagree"]
fn rows_that_are_not_tested_again_are_noticed() {
    with_planted("inverted-index-is-trusted");
}

#[test]
#[should_panic = "the index and the table disagree"]
fn entries_that_stay_behind_a_moved_row_are_noticed() {
    with_planted("inverted-entries-stay-behind-a-moved-row");
}

#[test]
fn the_planner_uses_it_for_the_operators_of_its_class() {
    with_session(async |session| {
        session.run("CREATE TABLE t (id int PRIMARY KEY, doc jsonb, tags int[])").await;
        for index in &INDEXES[..2] {
            session.run(&format!("CREATE INDEX {index}")).await;
        }
        session.run("INSERT INTO t SELECT n, jsonb_build_object(n, n), ARRAY[n] FROM generate_series(1, 3000) n").await;
        for (condition, method) in [
            ("doc @> '{\"a\": 1}'", "by_doc"),
            ("doc ?| '{a,b}'", "by_doc"),
            ("'1' <@ (doc -> 'a')", "by_path"),
            ("tags && '{1}'", "by_path"),
            ("tags = '{1}'", "by_path"),
            ("doc ? 'a' AND id = 1", "t_pkey"),
            ("doc -> 'a' ? 'b'", "Seq Scan"),
            ("doc <@ '{}'", "Seq Scan"),
        ] {
            let plan = session.ask(&format!("EXPLAIN SELECT id FROM t WHERE {condition}")).await;
            assert!(plan.contains(method), "{condition}: {plan}");
        }
    });
}

#[test]
fn a_serializable_search_conflicts_with_a_row_that_it_would_have_found() {
    with_two(1, async |_, one, other| {
        one.run(
            "CREATE TABLE t (id int PRIMARY KEY, tags int[]); CREATE INDEX ON t USING gin (tags)",
        )
        .await;
        one.run("INSERT INTO t SELECT 2 * n, ARRAY[n / 1000] FROM generate_series(1, 2999) n")
            .await;
        for (session, id) in [(&mut *one, 101), (&mut *other, 4101)] {
            session.run("BEGIN ISOLATION LEVEL SERIALIZABLE").await;
            assert_eq!(session.ask("SELECT FROM t WHERE tags @> '{0,2}'").await, "SELECT 0");
            session.run(&format!("INSERT INTO t VALUES ({id}, '{{0,2}}')")).await;
        }
        let mut answers = [one.ask("COMMIT").await, other.ask("COMMIT").await];
        answers.sort();
        assert_eq!(answers, ["COMMIT", "ERROR:  40001"]);
    });
}

#[test]
fn a_row_with_too_many_items_is_refused_and_can_be_deleted() {
    with_session(async |session| {
        session.run("CREATE TABLE t (n int); INSERT INTO t VALUES (1100000)").await;
        let build = "CREATE INDEX CONCURRENTLY ON t USING gin (array_fill(1, ARRAY[n]))";
        assert_eq!(session.ask(build).await, "ERROR:  54000");
        assert_eq!(session.ask("DELETE FROM t").await, "DELETE 1");
    });
}

#[test]
fn no_row_is_lost_or_repeated_where_matches_turn_dense_or_sparse() {
    with_session(async |session| {
        for key in ["PRIMARY KEY", ""] {
            let fill = format!(
                "DROP TABLE IF EXISTS t; CREATE TABLE t (id text {key}, n int, tags int[]);
                CREATE INDEX ON t USING gin (tags);
                INSERT INTO t SELECT 10000 + n || repeat('k', 2000 * (n % 7 = 0)::int), n,
                    ARRAY[n / 700 % 2, 10 + n % 9] FROM generate_series(1, 6000) n"
            );
            session.run(&fill).await;
            for condition in ["@> '{0}'", "@> '{1}'", "&& '{0,13}'", "&& '{0,1}'", "@> '{11}'"] {
                let found = format!("SELECT n FROM t WHERE (tags {condition})");
                let sql = format!(
                    "SELECT ARRAY({found} ORDER BY n) = ARRAY({found}::int = 1 ORDER BY n)"
                );
                assert_eq!(session.ask(&sql).await, "t, SELECT 1", "{key} {condition}");
            }
        }
    });
}
