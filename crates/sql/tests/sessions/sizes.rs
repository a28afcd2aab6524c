//! A monitor asks for sizes while others replace and drop trees.

use std::cell::Cell;

use crate::across_nodes::with_two;

#[test]
fn a_size_is_given_though_its_trees_are_replaced_meanwhile() {
    with_two(1, async |_, writer, monitor| {
        writer
            .run(
                "CREATE TABLE ledger AS SELECT n, repeat('x', 900) FROM generate_series(1, 200) n;
                CREATE INDEX ON ledger (n); CREATE TABLE staging (id int PRIMARY KEY, n int UNIQUE)",
            )
            .await;
        let is_done = Cell::new(false);
        let write = async {
            for _ in 0..40 {
                for sql in [
                    "TRUNCATE staging",
                    "CREATE TABLE brief AS TABLE staging",
                    "VACUUM FULL ledger",
                    "DROP TABLE brief",
                    "REINDEX TABLE ledger",
                ] {
                    writer.run(sql).await;
                }
            }
            is_done.set(true);
        };
        let watch = async {
            let sizes = "SELECT bool_and(pg_database_size('baton') > 180000),
                bool_and(pg_total_relation_size('ledger') > 180000),
                bool_and(pg_relation_size('ledger_n_idx') > 0),
                bool_and(pg_indexes_size('staging') > 0) FROM generate_series(1, 5)";
            while !is_done.get() {
                assert_eq!(monitor.ask(sizes).await, "t|t|t|t, SELECT 1");
            }
        };
        futures::join!(write, watch);
    });
}
