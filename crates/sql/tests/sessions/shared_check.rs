//! The check of a large table's indexes, whose pieces are read on several nodes beside writers.

use baton_sql::{TablePiece, Tally};

use crate::across_nodes::{PLANTED, with_two};
use crate::harness::*;

/// Keys with a long common start make trees of three levels out of few rows.
const TABLE: &str = "CREATE TABLE t (k text PRIMARY KEY, v text, n int); \
    CREATE INDEX by_v ON t (v); CREATE INDEX by_twice ON t ((2 * n)) WHERE n % 3 = 0; \
    INSERT INTO t SELECT repeat('k', 300) || n, repeat('v', 150) || n, n FROM generate_series(1, 1500) n";

/// Has the nodes take turns with the pieces, and changes rows all over the table before each. The
/// piece at `skipped` is left out.
async fn check(nodes: &[Node], skipped: Option<usize>) -> Vec<String> {
    let nodes = nodes.to_vec();
    let leader = nodes[0].clone();
    let tally = async move |_: &str, pieces: Vec<TablePiece>| {
        assert!(pieces.len() > 6, "the table is divided");
        let (mut sum, mut writer) = (Tally::default(), nodes[1].connect().await);
        for (at, piece) in pieces.into_iter().enumerate().filter(|(at, _)| Some(*at) != skipped) {
            writer.run(&format!("UPDATE t SET v = v || 'x', n = n + 1 WHERE n % 97 = {at}")).await;
            let Node { machine, engine, .. } = nodes[at % nodes.len()].clone();
            sum.add(&machine.call(async move { piece.tally(&engine).await }).await.unwrap()?);
        }
        Ok(sum)
    };
    let check = async move { baton_sql::check_indexes_by(&leader.engine, tally).await.unwrap() };
    leader.machine.call(check).await.unwrap()
}

#[test]
fn pieces_that_are_read_on_several_nodes_beside_a_writer_agree() {
    with_two(1, async |nodes, a, _| {
        a.run(TABLE).await;
        assert_eq!(check(nodes, None).await, [""; 0]);
    });
}

#[test]
fn missing_rows_are_noticed_in_a_divided_table() {
    with_two(2, async |nodes, a, _| {
        a.run(TABLE).await;
        assert!(check(nodes, Some(1)).await[0].contains("index by_v disagrees"));
    });
}

#[test]
#[should_panic = "index by_v disagrees"]
fn a_piece_that_takes_its_own_snapshot_is_noticed() {
    PLANTED.set(Some("shared-snapshot-ignored"));
    pieces_that_are_read_on_several_nodes_beside_a_writer_agree();
}

const TEMPORARY: &str = "CREATE TYPE pg_temp.mood AS ENUM ('calm');
    CREATE FUNCTION pg_temp.f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
    CREATE TEMP TABLE t (n int PRIMARY KEY, mood pg_temp.mood DEFAULT 'calm');
    CREATE INDEX by_f ON t (pg_temp.f(n)) WHERE mood = 'calm'";
const FILL: &str = "INSERT INTO t SELECT generate_series(1, 1500)";

#[test]
fn a_temporary_table_is_checked_while_its_session_uses_it() {
    with_two(1, async |nodes, a, _| {
        a.run(&format!("{TEMPORARY}; {FILL}")).await;
        assert_eq!(nodes[1].check_indexes().await, [""; 0]);
        let change = "CREATE OR REPLACE FUNCTION pg_temp.f(int) RETURNS int IMMUTABLE
            LANGUAGE sql AS 'SELECT -$1'";
        a.run(change).await;
        a.run("BEGIN; TRUNCATE t").await;
        assert!(nodes[1].check_indexes().await.concat().contains("index by_f disagrees"));
    });
}

#[test]
fn a_temporary_table_that_is_replaced_during_its_check_is_no_problem() {
    with_two(1, async |nodes, a, _| {
        let is_done = std::cell::Cell::new(false);
        let churn = async {
            for sql in [TEMPORARY, FILL, "TRUNCATE t", FILL, "DISCARD TEMP"].repeat(8) {
                a.run(sql).await;
            }
            is_done.set(true);
        };
        let check = async {
            while !is_done.get() {
                assert_eq!(nodes[1].check_indexes().await, [""; 0]);
            }
        };
        futures::join!(churn, check);
    });
}

#[test]
fn a_generated_value_that_was_cast_in_its_writers_zone_stays_and_is_no_problem() {
    with_two(1, async |nodes, a, b| {
        a.run("CREATE TABLE t (n int, day date, at timestamptz GENERATED ALWAYS AS (day) STORED UNIQUE)").await;
        a.run("SET timezone = 'Asia/Tokyo'; INSERT INTO t VALUES (1, '2030-01-02')").await;
        b.run("UPDATE t SET n = 2; ALTER TABLE t ALTER n TYPE bigint").await;
        assert_eq!(b.ask("SELECT at FROM t").await, "2030-01-01 15:00:00+00, SELECT 1");
        assert_eq!(nodes[0].check_indexes().await, [""; 0]);
        let moved = b.ask("UPDATE t SET day = day RETURNING at").await;
        assert_eq!(moved, "2030-01-02 00:00:00+00, UPDATE 1");
    });
}
