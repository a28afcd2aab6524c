//! A serializable transaction that writes nothing which others can read has a place at its snapshot.

use crate::harness::*;

#[test]
fn only_a_write_that_others_can_read_has_its_reads_certified() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let (mut reporter, mut payer) = (node.connect().await, node.connect().await);
        let schema = "CREATE TABLE account (balance int); INSERT INTO account VALUES (1);
            CREATE TABLE kept (total int); CREATE TEMPORARY TABLE sums (total int UNIQUE)";
        reporter.run(schema).await;
        for (before, write, ending) in [
            ("", "INSERT INTO sums VALUES (1), (2)", "COMMIT"),
            ("", "UPDATE sums SET total = -total; DELETE FROM sums", "COMMIT"),
            ("", "NOTIFY done", "COMMIT"),
            ("", "INSERT INTO sums VALUES (1); INSERT INTO kept VALUES (1)", "ERROR:  40001"),
            ("", "CREATE TABLE later ()", "ERROR:  40001"),
            (
                "CREATE TEMPORARY TABLE scrap (n int) ON COMMIT DELETE ROWS",
                "INSERT INTO scrap VALUES (1)",
                "COMMIT",
            ),
        ] {
            reporter.run(before).await;
            reporter
                .run(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE account; {write}"))
                .await;
            payer.run("UPDATE account SET balance = balance + 1").await;
            assert_eq!(reporter.ask("COMMIT").await, ending, "{write}");
        }
    });
}
