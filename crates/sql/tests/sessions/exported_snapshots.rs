//! Sessions on several nodes read as of one moment, as the workers of `pg_dump -j` do.

use std::time::Duration;

use crate::frames::simulate;
use crate::harness::*;

async fn export(session: &mut Connection, modes: &str) -> String {
    session.run(&format!("BEGIN {modes}")).await;
    let name = session.ask("SELECT pg_export_snapshot()").await.replace(", SELECT 1", "");
    format!("SET TRANSACTION SNAPSHOT '{name}'")
}

#[test]
fn an_importer_keeps_the_snapshot_after_its_exporter_has_gone() {
    simulate(None, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let (mut exporter, mut writer) = (nodes[0].connect().await, nodes[0].connect().await);
        writer.run("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)").await;
        let import = export(&mut exporter, "").await;
        let mut change = async || {
            for _ in 0..5 {
                writer.run("UPDATE t SET v = v + 1").await;
                baton_host::sleep(Duration::from_millis(200)).await;
            }
        };
        change().await;
        let mut importer = nodes[1].connect().await;
        importer.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {import}")).await;
        exporter.run("COMMIT").await;
        change().await;
        assert_eq!(importer.ask("SELECT v FROM t").await, "0, SELECT 1");
        assert_eq!(importer.ask("UPDATE t SET v = 0").await, "ERROR:  40001");
        importer.run("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        assert_eq!(importer.ask(&import).await, "ERROR:  42704");
    });
}

#[test]
fn an_import_is_refused_where_postgresql_refuses_it() {
    simulate(None, async {
        let node = Cluster::new().start_node(1).await;
        let (mut exporter, mut importer) = (node.connect().await, node.connect().await);
        let import = export(&mut exporter, "ISOLATION LEVEL REPEATABLE READ").await;
        for (start, state) in [
            ("READ COMMITTED", "0A000"),
            ("SERIALIZABLE", "0A000"),
            ("REPEATABLE READ; SELECT 1", "25001"),
            ("REPEATABLE READ; SAVEPOINT s", "25001"),
        ] {
            importer.run(&format!("ROLLBACK; BEGIN ISOLATION LEVEL {start}")).await;
            assert_eq!(importer.ask(&import).await, format!("ERROR:  {state}"), "{start}");
        }
        let mut stranger = node.connect_to("postgres").await;
        stranger.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        assert_eq!(stranger.ask(&import).await, "ERROR:  0A000");
        assert_eq!(
            exporter.ask("SAVEPOINT s; SELECT pg_export_snapshot()").await,
            "SAVEPOINT, ERROR:  25001"
        );
    });
}
