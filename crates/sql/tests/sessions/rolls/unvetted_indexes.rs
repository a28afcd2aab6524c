//! Indexes that the upgrade has yet to look at.

use std::time::Duration;

use baton_host::sleep;
use baton_model::Level;

use crate::harness::Cluster;
use crate::rolls::begin_roll_to;

const SETUP: &str = "CREATE DOMAIN cents AS numeric(9, 2);
    CREATE TABLE t (name text, given cents[], usual numeric[]); INSERT INTO t VALUES ('a', NULL, '{1.005}')";
const KEY: &str = "coalesce(nullif(given, '{}'), usual)";

#[test]
fn an_index_that_an_earlier_node_has_just_built_misses_no_row_on_either_node() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let (old, new) = begin_roll_to(Level::FOURTH, &cluster, SETUP).await;
        let (mut earlier, mut session) = futures::join!(old.connect(), new.connect());
        earlier.run(&format!("CREATE INDEX ON t (({KEY}))")).await;
        let lookup = |key| format!("SELECT count(*) FROM t WHERE {KEY} = '{{{key}}}'");
        assert_eq!(session.ask(&lookup("1.01")).await, "1, SELECT 1");
        let insert = "INSERT INTO t VALUES ('b', NULL, '{2.005}')";
        assert_eq!(session.ask(insert).await, "ERROR:  40001");
        sleep(Duration::from_secs(2)).await;
        session.run(insert).await;
        assert_eq!(earlier.ask(&lookup("2.005")).await, "1, SELECT 1");
    });
}

#[test]
fn a_prepared_statement_takes_up_an_index_once_that_is_known_to_be_unaffected() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let (old, new) = begin_roll_to(Level::FOURTH, &cluster, SETUP).await;
        let (mut earlier, mut session) = futures::join!(old.connect(), new.connect());
        earlier.run("CREATE INDEX by_name ON t (lower(name))").await;
        session.run("PREPARE p AS SELECT FROM t WHERE lower(name) = 'a'").await;
        assert!(!session.ask("EXPLAIN EXECUTE p").await.contains("by_name"));
        sleep(Duration::from_secs(2)).await;
        assert!(session.ask("EXPLAIN EXECUTE p").await.contains("by_name"));
    });
}

#[test]
fn an_unaffected_index_of_a_partitioned_table_stays_in_use() {
    baton_simhost::run(1, async {
        let setup = "CREATE TABLE t (n int, name text) PARTITION BY LIST (n);
            CREATE TABLE rest PARTITION OF t DEFAULT; CREATE INDEX ON t (lower(name))";
        let cluster = Cluster::new();
        let (old, new) = begin_roll_to(Level::FOURTH, &cluster, setup).await;
        for node in [old, new] {
            let lookup = "EXPLAIN SELECT FROM t WHERE lower(name) = 'a'";
            let plan = node.connect().await.ask(lookup).await;
            assert!(plan.contains("Index"), "{plan}");
        }
    });
}
