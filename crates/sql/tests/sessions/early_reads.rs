//! A routine's queries take no tick, unless that could change their answers (rule 20).

use std::time::Duration;

use baton_host::sleep;

use crate::harness::*;

const SET_UP: &str = "CREATE TABLE price (id int PRIMARY KEY, amount int, kind int);
    CREATE INDEX ON price (kind);
    INSERT INTO price SELECT n, n, n % 2 FROM generate_series(1, 10) n;
    CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE sum int = 0; one int;
    BEGIN
        FOR n IN 1..10 LOOP
            SELECT amount INTO one FROM price WHERE id = n;
            sum = sum + coalesce(one, 0) + (SELECT count(*) FROM price WHERE kind = 2);
        END LOOP;
        RETURN sum + (SELECT count(*) FROM price WHERE kind = 1);
    END $$";

async fn two_nodes() -> (Cluster, [Node; 2], [Connection; 2]) {
    let cluster = Cluster::new();
    let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
    let mut sessions = [nodes[0].connect().await, nodes[1].connect().await];
    sessions[0].run(SET_UP).await;
    assert_eq!(sessions[0].ask("SELECT total()").await, "60, SELECT 1");
    (cluster, nodes, sessions)
}

#[test]
fn the_queries_of_a_routine_take_the_one_tick_of_its_reply() {
    with_bug(None, async {
        let (_cluster, [node, _], [mut reader, mut writer]) = two_nodes().await;
        writer.run("BEGIN; INSERT INTO price VALUES (11, 1, 0); ROLLBACK").await;
        reader.run("SELECT total()").await;
        let before = node.ticks();
        assert_eq!(reader.ask("SELECT total()").await, "60, SELECT 1");
        assert_eq!(node.ticks() - before, 1);
    });
}

/// How many of another node's commits a routine misses, just after they were acknowledged.
async fn commits_missed(is_stamped: bool) -> usize {
    let (_cluster, _nodes, [mut reader, mut writer]) = two_nodes().await;
    let changes = [
        ("UPDATE price SET amount = 101 WHERE id = 1", 160),
        ("DELETE FROM price WHERE id = 2", 158),
        ("INSERT INTO price VALUES (2, 7, 0)", 165),
        ("INSERT INTO price VALUES (11, 0, 1)", 166),
        ("UPDATE price SET kind = 0 WHERE id = 3", 165),
    ];
    let mut missed = 0;
    for (change, total) in changes {
        writer.run(&format!("BEGIN; {change}")).await;
        if !is_stamped {
            // The reader takes the leaves, so the commit can't stamp them.
            reader.run("UPDATE price SET amount = amount, kind = 1 - kind WHERE id = 10").await;
            reader.run("UPDATE price SET kind = 1 - kind WHERE id = 10").await;
            sleep(Duration::from_millis(1)).await;
        }
        writer.run("COMMIT").await;
        missed += usize::from(reader.ask("SELECT total()").await != format!("{total}, SELECT 1"));
    }
    missed
}

#[test]
fn a_routine_sees_what_another_node_has_just_committed() {
    for (is_stamped, bug) in [
        (true, "rule-20-early-read-passes-a-later-commit"),
        (false, "rule-20-early-read-passes-a-committer"),
    ] {
        assert_eq!(with_bug(None, commits_missed(is_stamped)), 0);
        assert!(with_bug(Some(bug), commits_missed(is_stamped)) > 0, "{bug}");
    }
}

#[test]
fn a_query_that_starts_again_gives_each_row_once_and_draws_once() {
    with_session(async |session| {
        session.run("CREATE TABLE t (id int PRIMARY KEY); CREATE SEQUENCE s").await;
        session.run("INSERT INTO t SELECT generate_series(1, 20000)").await;
        let body = "DECLARE n int = 0; r record; BEGIN
            FOR r IN SELECT id FROM t LOOP n = n + 1; END LOOP;
            FOR r IN SELECT nextval('s') FROM t LOOP END LOOP;
            RETURN n + (SELECT count(*) FROM t) + currval('s'); END";
        session
            .run(&format!("CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $${body}$$"))
            .await;
        assert_eq!(session.ask("SELECT f()").await, "60000, SELECT 1");
    });
}
