//! Additions to published tables. Each comes in the stream with the row that the commits before it had left.

use std::time::Duration;

use baton_host::sleep;

use crate::feed::{drain, published};
use crate::harness::*;

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n numeric(9, 2) NOT NULL, name text);
    INSERT INTO t VALUES (1, 0, 'a'), (2, 0, 'b'); ALTER TABLE t ALTER n SET (reservable = true)";

fn add(amount: i32) -> String {
    format!("UPDATE t SET n = n + {amount} WHERE id = 1")
}

/// Commits these while no round can be made, and returns their stream.
async fn in_one_round(statements: &[&str]) -> String {
    let cluster = Cluster::new();
    let (node, sealer, mut session) = published(&cluster, SCHEMA).await;
    session.run("DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE t").await;
    drain(&node).await;
    sleep(Duration::from_millis(100)).await;
    let link = sealer.machine.link_to(cluster.storage());
    link.cut();
    for statement in statements {
        session.run(statement).await;
    }
    sleep(Duration::from_millis(200)).await;
    link.heal();
    drain(&node).await
}

#[test]
fn additions_do_not_wait_for_each_other_and_come_in_the_order_of_their_commits() {
    baton_simhost::run(1, async {
        let (one, other, mut first) = published(&Cluster::new(), SCHEMA).await;
        let mut second = other.connect().await;
        first.run(&format!("BEGIN; {}; SAVEPOINT s; {}; ROLLBACK TO s", add(1), add(500))).await;
        second.run(&format!("BEGIN; {}; ROLLBACK", add(700))).await;
        second.run(&add(10)).await;
        first.run(&format!("{}; COMMIT", add(2))).await;
        assert_eq!(
            drain(&one).await,
            "{ t(*id,n,name) t:>1|10.00|a } { t:>1|11.00|a t:>1|13.00|a }"
        );
    });
}

#[test]
fn a_row_is_read_again_after_another_write_and_after_a_time_out_of_its_publication() {
    let story = |bug, between: &'static [&str], name| {
        with_bug(bug, async move {
            let (first, last) = (add(1), add(2));
            let stream = in_one_round(&[&[&*first], between, &[&last]].concat()).await;
            stream.ends_with(&format!("t:>1|3.00|{name} }}"))
        })
    };
    const RENAME: &str = "UPDATE t SET name = 'z' WHERE id = 1";
    const SWAP: &str = "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1, n = 1 WHERE id = 2";
    const UNSEEN: &[&str] =
        &["ALTER PUBLICATION p DROP TABLE t", RENAME, "ALTER PUBLICATION p ADD TABLE t"];
    for (between, name, bug) in [
        (&[RENAME][..], "z", "feed-rule-8-run-passes-an-update"),
        (&[SWAP], "b", "feed-rule-8-run-passes-an-update"),
        (UNSEEN, "z", "feed-rule-8-run-passes-an-era"),
    ] {
        assert!(story(None, between, name), "{between:?}");
        assert!(!story(Some(bug), between, name), "{bug} went unnoticed");
    }
}

#[test]
fn an_addition_is_spelled_by_its_table_as_it_then_was() {
    baton_simhost::run(1, async {
        let (own, node, mut session) = published(&Cluster::new(), SCHEMA).await;
        for (sql, stream, additions) in [
            (
                "ALTER TABLE t DROP name, ADD at timestamptz DEFAULT '2030-01-01 9:00+09'; $",
                "t(*id,n,at) t:>1|1.00|2030-01-01 00:00:00+00",
                1,
            ),
            ("ALTER TABLE t DROP at, REPLICA IDENTITY FULL; $", "t(*id,*n) t:1|1.00>1|2.00", 1),
            ("ALTER TABLE t REPLICA IDENTITY DEFAULT, ADD m int DEFAULT 5", "", 0),
            ("UPDATE t SET n = n + 1, m = m + 1 WHERE id = 1", "t(*id,n,m) t:>1|3.00|6", 0),
            (
                "$; UPDATE t SET m = 0 WHERE id = 1; $",
                "t(*id,n,m) t:>1|4.00|6 t:>1|4.00|0 t:>1|5.00|0",
                1,
            ),
            (
                "$; ALTER TABLE t ALTER m TYPE text USING 'x'; $",
                "t(*id,n,m) t:>1|6.00|0 t(*id,n,m) t:>1|7.00|x",
                1,
            ),
            // These take the lock.
            ("UPDATE t SET n = n + 1, m = 'y' WHERE id = 1", "t(*id,n,m) t:>1|8.00|y", 0),
            ("UPDATE t SET m = repeat('y', 99999) WHERE id = 1", "t(*id,n,m) t:>1|8.00|<99999>", 0),
            ("$", "t(*id,n,m) t:>1|9.00|<99999>", 0),
            ("ALTER TABLE t DROP m, ADD m regclass", "", 0),
            ("$", "t(*id,n,m) t:>1|10.00|-", 0),
            ("ALTER TABLE t DROP m; DROP PUBLICATION p; CREATE PUBLICATION p", "", 0),
            ("$; ALTER PUBLICATION p ADD TABLE t; $", "t(*id,n) t:>1|12.00", 1),
            ("ALTER PUBLICATION p SET (publish = 'delete')", "", 0),
            ("$; DELETE FROM t WHERE id = 2", "t(*id,n) -t:2|-", 1),
        ] {
            let before = own.statistics().additions;
            session.run(&sql.replace('$', &add(1))).await;
            assert_eq!(own.statistics().additions - before, additions, "{sql}");
            assert_eq!(drain(&node).await.trim_matches(['{', '}', ' ']), stream, "{sql}");
        }
    });
}

#[test]
fn a_row_that_is_older_than_its_column_gets_that_by_an_update() {
    const BOTH: &str = "UPDATE t SET n = n + 1, m = m + 1 WHERE id = 1";
    let stream = |bug| {
        with_bug(bug, async {
            in_one_round(&["ALTER TABLE t ADD m int DEFAULT 5", &add(1), BOTH, BOTH]).await
        })
    };
    assert_eq!(
        stream(None),
        "{ t(*id,n,name,m) t:>1|1.00|a|5 } { t:>1|2.00|a|6 } { t:>1|3.00|a|7 }"
    );
    assert_eq!(stream(Some("feed-rule-8-row-is-widened-unseen")), "ERROR:  55000");
}

#[test]
fn a_dropped_table_lasts_until_its_additions_are_sealed() {
    let stream = |bug| with_bug(bug, async { in_one_round(&[&add(1), "DROP TABLE t"]).await });
    assert_eq!(stream(None), "{ t(*id,n,name) t:>1|1.00|a }");
    assert_eq!(stream(Some("feed-rule-8-tree-is-dropped-early")), "ERROR:  55000");
}

#[test]
fn many_additions_in_long_notes_outlast_their_node() {
    baton_simhost::run(1, async {
        let schema = format!("{SCHEMA}; INSERT INTO t SELECT n, 0 FROM generate_series(3, 3000) n");
        let cluster = Cluster::new();
        let (one, other, mut session) = published(&cluster, &schema).await;
        let batch = "DO $$ BEGIN FOR i IN 0..5999 LOOP
            UPDATE t SET n = n + 1 WHERE id = 1 + i % 3000; END LOOP; END $$";
        for _ in 0..4 {
            session.run(batch).await;
        }
        one.end_life().await;
        let stream = drain(&other).await;
        let balances = stream.split(' ').filter_map(|it| it.strip_prefix("t:>")?.split('|').nth(1));
        assert!(
            balances.map(String::from).eq((0..24_000).map(|at| format!("{}.00", 1 + at / 3000)))
        );
    });
}
