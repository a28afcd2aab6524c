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
