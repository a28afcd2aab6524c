//! Clients are served while an upgrade checks the rows of an earlier release.

use std::time::Duration;

use crate::harness::{Cluster, Node};

const ROWS: usize = 20_000;
const UNSIGNED: &str = "SELECT count(*) FROM form WHERE (form IS NOT NULL) = false AND n = 7";

/// Gives `story` a node that has just begun to serve a table whose index is yet to be checked. The planted
/// bug leaves the database as an earlier release would, and with `is_wrong` all its keys are.
fn during_upgrade(kind: &str, is_wrong: bool, story: impl AsyncFnOnce(&Cluster, Node) + 'static) {
    let index = format!("CREATE {kind} INDEX unsigned ON form (n, (form IS NOT NULL))");
    let planted = Some("stale-indexes".to_owned());
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async move {
        let cluster = Cluster::with_large_journal();
        let old = cluster.start_node(1).await;
        let mut session = old.connect().await;
        let rows = format!("SELECT n, repeat('x', 200) FROM generate_series(1, {ROWS}) n");
        session.run(&format!("CREATE TABLE form AS {rows}")).await;
        let mut steps = ["ALTER TABLE form ADD signed date", &index];
        steps.rotate_left(is_wrong.into());
        for step in steps.into_iter().chain(["CHECKPOINT"]) {
            session.run(step).await;
        }
        old.machine.kill();
        let node = cluster.start_node(1).await;
        assert_eq!(node.engine.tables_to_upgrade(), 1);
        story(&cluster, node).await;
    });
}

async fn uses_index(node: &Node) -> bool {
    node.connect().await.ask(&format!("EXPLAIN {UNSIGNED}")).await.contains("unsigned")
}

async fn assert_mended(node: &Node) {
    assert_eq!(node.check_indexes().await, [""; 0]);
    assert!(uses_index(node).await);
}

#[test]
fn readers_and_writers_go_on_while_a_plain_index_is_checked() {
    for is_wrong in [false, true] {
        during_upgrade("", is_wrong, async move |_, node| {
            let mut writer = node.connect().await;
            writer.run("BEGIN; INSERT INTO form VALUES (7)").await;
            assert!(!uses_index(&node).await);
            assert_eq!(writer.ask(UNSIGNED).await, "2, SELECT 1");
            // Only a rebuild waits for the writer.
            baton_host::sleep(Duration::from_secs(5)).await;
            assert_eq!(uses_index(&node).await, !is_wrong);
            writer.run("DELETE FROM form WHERE n = 8; COMMIT").await;
            assert_mended(&node).await;
            assert_eq!(writer.ask(UNSIGNED).await, "2, SELECT 1");
        });
    }
}

#[test]
fn a_unique_index_lets_no_duplicate_in_while_it_is_checked() {
    during_upgrade("UNIQUE", true, async |_, node| {
        let mut session = node.connect().await;
        assert_eq!(session.ask("BEGIN; SELECT n FROM form LIMIT 1").await, "BEGIN, 1, SELECT 1");
        assert!(!uses_index(&node).await);
        assert_eq!(session.ask("INSERT INTO form VALUES (7)").await, "ERROR:  23505");
        session.run("ROLLBACK; INSERT INTO form VALUES (0)").await;
        assert_mended(&node).await;
    });
}

#[test]
fn a_writer_that_waits_can_time_out_and_the_check_outlasts_its_node() {
    during_upgrade("UNIQUE", true, async |cluster, node| {
        let mut session = node.connect().await;
        session.run("SET statement_timeout = 5").await;
        assert_eq!(session.ask("INSERT INTO form VALUES (7)").await, "ERROR:  57014");
        node.machine.kill();
        let node = cluster.start_node(1).await;
        assert_eq!(node.engine.tables_to_upgrade(), 1);
        assert_eq!(node.connect().await.ask("INSERT INTO form VALUES (7)").await, "ERROR:  23505");
        assert_mended(&node).await;
    });
}
