//! A full disk refuses what would make the database grow, and nothing else.

use std::time::Duration;

use crate::harness::*;

const LOAD: &str = "INSERT INTO big (pad) SELECT repeat('x', 1000) FROM generate_series(1, 200)";

/// Loads rows until that is refused, and returns how many loads there were room for.
async fn fill(session: &mut Connection) -> usize {
    for loads in 0..1000 {
        match &*session.ask(LOAD).await {
            "INSERT 0 200" => {}
            "ERROR:  53100" => return loads,
            other => panic!("{other}"),
        }
    }
    panic!("the disk never fills");
}

fn story(tell: impl AsyncFnOnce(Cluster, [Node; 2], usize) + 'static) {
    baton_simhost::run(1, async move {
        let cluster = Cluster::with_large_journal();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let mut session = nodes[0].connect().await;
        let schema = "CREATE TABLE big (id bigserial PRIMARY KEY, pad text);
                      CREATE TABLE small (id int PRIMARY KEY, pad text);
                      INSERT INTO small VALUES (1, '')";
        session.run(schema).await;
        cluster.storage().disk().set_room(Some(64 << 20));
        session.run("CHECKPOINT").await;
        let mut loads = 0;
        // The journal gives up some of its room after a first refusal.
        for _ in 0..3 {
            loads += fill(&mut session).await;
            baton_host::sleep(Duration::from_secs(20)).await;
        }
        assert!(loads > 50, "{loads} loads");
        assert_eq!(fill(&mut session).await, 0);
        tell(cluster, nodes, loads).await;
    });
}

#[test]
fn reads_updates_checkpoints_and_recovery_go_on() {
    story(async |cluster, nodes, loads| {
        let mut session = nodes[0].connect().await;
        // This is more log than the journal has room for.
        for turn in 0..5000 {
            session.run(&format!("UPDATE small SET pad = repeat('{turn}', 300)")).await;
        }
        nodes[0].machine.kill();
        let mut session = cluster.start_node(3).await.connect().await;
        session.run("UPDATE small SET pad = left(pad, 4)").await;
        session.run("CHECKPOINT").await;
        assert_eq!(session.ask("SELECT pad FROM small").await, "4999, SELECT 1");
        let count = session.ask("SELECT count(*) FROM big").await;
        assert_eq!(count, format!("{}, SELECT 1", 200 * loads));
        assert_eq!(nodes[1].check_indexes().await, [""; 0]);
    });
}

#[test]
fn truncating_dropping_or_deleting_makes_room() {
    let recreate = "DROP TABLE big; CREATE TABLE big (id bigserial PRIMARY KEY, pad text)";
    for way_out in ["TRUNCATE big", recreate, "DELETE FROM big WHERE id % 2000 < 200"] {
        story(async move |_cluster, nodes, loads| {
            let mut session = nodes[0].connect().await;
            session.run(way_out).await;
            baton_host::sleep(Duration::from_secs(20)).await;
            let expected = if way_out.starts_with("DELETE") { loads / 20 } else { loads * 9 / 10 };
            let again = fill(&mut session).await;
            assert!(again >= expected, "{again} of {loads} loads after {way_out}");
        });
    }
}

#[test]
fn versions_that_an_old_snapshot_keeps_are_refused_until_it_ends() {
    story(async |_cluster, nodes, _| {
        let (mut old, mut session) = (nodes[1].connect().await, nodes[0].connect().await);
        old.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM small").await;
        let update = |turn| format!("UPDATE small SET pad = repeat('{turn}', 300)");
        let mut turns = 0..20_000;
        while session.ask(&update(turns.next().expect("a refusal"))).await == "UPDATE 1" {}
        assert_eq!(old.ask("SELECT * FROM small").await, "1|, SELECT 1");
        old.run("COMMIT").await;
        baton_host::sleep(Duration::from_secs(1)).await;
        for turn in 0..500 {
            session.run(&update(turn)).await;
        }
    });
}

/// The planted bug leaves the database as an earlier release would, so the next node upgrades it.
#[test]
fn an_upgrade_with_no_room_to_rebuild_an_index_sets_it_aside() {
    let planted = Some("stale-indexes".to_owned());
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async {
        let cluster = Cluster::with_large_journal();
        let first = cluster.start_node(1).await;
        let mut session = first.connect().await;
        let schema = "CREATE TABLE big (id bigserial PRIMARY KEY, pad text);
            CREATE TABLE form (pad text); CREATE INDEX ON form (pad) WHERE NOT (form IS NOT NULL);
            INSERT INTO form SELECT repeat('x', 1000) || g FROM generate_series(1, 5000) g";
        session.run(schema).await;
        session.run("ALTER TABLE form ADD signed date").await;
        cluster.storage().disk().set_room(Some(64 << 20));
        session.run("CHECKPOINT").await;
        for _ in 0..3 {
            fill(&mut session).await;
            baton_host::sleep(Duration::from_secs(20)).await;
        }

        let second = cluster.start_node(2).await;
        second.await_upgrade().await;
        let mut session = second.connect().await;
        let unsigned = "SELECT count(*) FROM form WHERE NOT (form IS NOT NULL) AND pad > ''";
        let invalid = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
        assert_eq!(session.ask(unsigned).await, "5000, SELECT 1");
        assert_eq!(session.ask(invalid).await, "1, SELECT 1");
        session.run("DROP TABLE big").await;
        baton_host::sleep(Duration::from_secs(20)).await;
        session.run("REINDEX TABLE form").await;
        assert_eq!(session.ask(unsigned).await, "5000, SELECT 1");
        assert_eq!(session.ask(invalid).await, "0, SELECT 1");
    });
}
