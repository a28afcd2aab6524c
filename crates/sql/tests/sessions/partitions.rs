//! Partitions beside other sessions, and while nodes fail. `scripts/partitions.sql` has the rest.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_simhost::random::{below, millis, pick};
use baton_sql::Request;
use futures::future::join_all;

use crate::faults::*;
use crate::harness::*;

const SCHEMA: &str = "
    CREATE TABLE entry (id int, month int, PRIMARY KEY (id, month)) PARTITION BY RANGE (month);
    CREATE INDEX ON entry (month);
    CREATE TABLE first PARTITION OF entry FOR VALUES FROM (0) TO (1);
    CREATE TABLE second PARTITION OF entry FOR VALUES FROM (1) TO (2);
    CREATE TABLE third PARTITION OF entry FOR VALUES FROM (2) TO (3)";
const SPARE: &str = "CREATE TABLE spare PARTITION OF entry FOR VALUES FROM (-9) TO (0)";

async fn three_nodes(cluster: &Cluster, posts_eagerly: bool) -> Vec<Node> {
    let mut config = baton_transactions::Config::default();
    if posts_eagerly {
        (config.queue_for_posts, config.placement_period) = (1e-3, Duration::from_millis(50));
    }
    let mut nodes = Vec::new();
    for id in 1..=3 {
        nodes.push(cluster.start_node_with(id, config.clone()).await);
    }
    nodes[0].connect().await.run(SCHEMA).await;
    nodes
}

#[test]
fn a_waiter_is_told_that_its_row_has_changed_partitions() {
    let waiters = [
        "DELETE FROM entry",
        "SELECT FROM entry WHERE id = 2 FOR UPDATE",
        "DELETE FROM first WHERE id = 2 AND month = 0",
    ];
    for waiter in waiters {
        let race = async move || {
            let cluster = Cluster::new();
            let nodes = three_nodes(&cluster, false).await;
            let (mut a, mut b) = (nodes[0].connect().await, nodes[1].connect().await);
            a.run("INSERT INTO entry VALUES (1, 0), (2, 0)").await;
            a.run("BEGIN; UPDATE entry SET month = 1").await;
            b.start_waiting(waiter).await;
            a.run("COMMIT").await;
            b.answer().await.contains("40001")
        };
        assert!(with_bug(None, race()), "{waiter}");
        assert!(!with_bug(Some("moved-row-seems-deleted"), race()), "{waiter}");
    }
}

#[test]
fn a_concurrent_detach_holds_nobody_up_and_can_be_finished_later() {
    with_bug(None, async {
        let cluster = Cluster::new();
        let nodes = three_nodes(&cluster, false).await;
        let [mut a, mut b, mut c] =
            [nodes[0].connect().await, nodes[1].connect().await, nodes[2].connect().await];
        a.run("BEGIN; INSERT INTO entry VALUES (1, 0)").await;
        b.run("SET statement_timeout = 500").await;
        assert!(
            b.ask("ALTER TABLE entry DETACH PARTITION third CONCURRENTLY").await.contains("57014")
        );
        b.run("RESET statement_timeout").await;
        a.run("ROLLBACK").await;
        assert!(c.ask("ALTER TABLE third ADD note text").await.contains("42809"));
        c.run("ALTER TABLE entry DETACH PARTITION third FINALIZE").await;
        c.run("ALTER TABLE third ADD note text").await;
        a.run("BEGIN; INSERT INTO entry VALUES (1, 0)").await;
        b.start_waiting("ALTER TABLE entry DETACH PARTITION first CONCURRENTLY").await;
        c.run("INSERT INTO entry VALUES (2, 1)").await;
        assert!(c.ask("INSERT INTO entry VALUES (3, 0)").await.contains("23514"));
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "ALTER TABLE");
        assert_eq!(ids(&c.ask("SELECT id FROM entry").await), [2]);
        assert_eq!(ids(&c.ask("SELECT id FROM first").await), [1]);
        assert!(c.ask("INSERT INTO third VALUES (4, 7)").await.contains("23514"));
        c.run("ALTER TABLE third DROP CONSTRAINT third_month_check").await;
        c.run("INSERT INTO third VALUES (4, 7)").await;
    });
}

fn ids(answer: &str) -> Vec<usize> {
    answer.split(", ").filter_map(|line| line.parse().ok()).collect()
}

#[derive(Debug)]
struct Pace {
    payments: usize,
    errands: u64,
    posts: u64,
    /// Of the payments from the change on.
    longest: Duration,
}

/// Makes payments for two seconds, with `change` in the middle. Their updates end in `suffix`.
fn pay(table: &'static str, suffix: &'static str, change: &'static str) -> Pace {
    with_bug(None, async move {
        let cluster = Cluster::new();
        let nodes = three_nodes(&cluster, true).await;
        let mut admin = nodes[0].connect().await;
        admin.run(SPARE).await;
        admin
            .run(
                "CREATE TABLE plain (LIKE entry INCLUDING ALL);
            INSERT INTO entry SELECT n, -1 FROM generate_series(1, 20000) n;
            CREATE TABLE account (id int PRIMARY KEY, balance int);
            INSERT INTO account VALUES (1, 0), (2, 0)",
            )
            .await;
        let (count, longest, middle) =
            (Cell::new(0), Cell::new(Duration::ZERO), now() + Duration::from_secs(1));
        let client = async |node: &Node| {
            let mut session = node.connect().await;
            let enter = parse("enter", &format!("INSERT INTO {table} VALUES ($1, 1)"));
            let add = parse(
                "add",
                &format!("UPDATE account SET balance = balance + 1 WHERE id = $1 {suffix}"),
            );
            session.exchange([enter, add, Request::Sync]).await;
            while now() < middle + Duration::from_secs(1) {
                let (start, id) = (now(), count.replace(count.get() + 1).to_string());
                let calls =
                    [bind("", "enter", &[&id]), bind("", "add", &["1"]), bind("", "add", &["2"])];
                let calls = calls.into_iter().flat_map(|call| [call, execute("", 0)]);
                let replies = session.exchange(calls.chain([Request::Sync])).await.join(", ");
                assert!(!replies.contains("ERROR"), "{replies}");
                if now() > middle {
                    longest.set(longest.get().max(now() - start));
                }
            }
        };
        let change = async {
            sleep(Duration::from_secs(1)).await;
            admin.run(change).await;
        };
        futures::join!(join_all(nodes.iter().map(&client)), change);
        assert_eq!(ids(&admin.ask(&format!("SELECT count(*) FROM {table}")).await), [count.get()]);
        let posts = nodes.iter().map(|node| node.statistics().posts).sum();
        Pace { payments: count.get(), errands: errands_committed(), posts, longest: longest.get() }
    })
}

#[test]
fn payments_keep_their_pace_while_a_partition_is_dropped() {
    let (mut errands, mut posts) = (0, 0);
    for suffix in ["", "RETURNING balance"] {
        let (plain, divided) =
            (pay("plain", suffix, "SELECT 1"), pay("entry", suffix, "DROP TABLE spare"));
        println!("{plain:?} plain, {divided:?} partitioned");
        assert!(divided.payments * 10 >= plain.payments * 9);
        assert!(divided.longest < Duration::from_millis(100));
        (errands, posts) = (errands + divided.errands, posts + divided.posts);
    }
    assert!(errands > 0 && posts > 0, "{errands} errands and {posts} posts");
}

#[test]
fn each_confirmed_row_is_in_one_partition_through_moves_and_faults() {
    let changes = [
        SPARE,
        "DROP TABLE spare",
        "ALTER TABLE entry DETACH PARTITION spare",
        "ALTER TABLE entry DETACH PARTITION spare CONCURRENTLY",
        "ALTER TABLE entry DETACH PARTITION spare FINALIZE",
        "ALTER TABLE entry ATTACH PARTITION spare FOR VALUES FROM (-9) TO (0)",
        "CREATE INDEX later ON entry (id)",
        "DROP INDEX later",
    ];
    for (seed, posts_eagerly) in seeds(1..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        baton_simhost::run(seed, async move {
            let cluster = Cluster::new();
            let nodes = three_nodes(&cluster, posts_eagerly).await;
            let (issued, end) = (Cell::new(0_usize), now() + Duration::from_secs(8));
            let [saved, in_doubt] = [(); 2].map(|()| RefCell::new(BTreeSet::new()));
            let client = async |node: &Node| {
                while now() < end {
                    sleep(millis(1..30)).await;
                    let Ok(mut session) = node.connect_with(&[("user", "baton")]).await else {
                        continue;
                    };
                    let id = issued.replace(issued.get() + 1);
                    let inserted = session
                        .attempt(&format!("INSERT INTO entry VALUES ({id}, {})", below(3)))
                        .await;
                    if inserted.is_ok() { &saved } else { &in_doubt }.borrow_mut().insert(id);
                    let moves =
                        format!("UPDATE entry SET month = (month + 1) % 3 WHERE id > {id} - 3");
                    _ = session.attempt(&moves).await;
                    let before = saved.borrow().clone();
                    if let Ok(answer) = session
                        .attempt(&format!("SELECT id FROM entry WHERE id > {id} - 20 ORDER BY id"))
                        .await
                    {
                        let seen = ids(&answer);
                        assert!(seen.is_sorted_by(|a, b| a < b), "twice or out of order: {answer}");
                        assert!(
                            before.range(id.saturating_sub(19)..).all(|id| seen.contains(id)),
                            "lost: {answer}"
                        );
                    }
                }
            };
            let alter = async {
                while now() < end {
                    sleep(millis(50..200)).await;
                    if let Ok(mut session) = nodes[0].connect_with(&[("user", "baton")]).await {
                        let answer = session.ask(pick(&changes)).await;
                        assert!(!answer.contains("XX0") && !answer.contains("40P01"), "{answer}");
                    }
                }
            };
            let clients = join_all(nodes.iter().cycle().take(6).map(&client));
            futures::join!(clients, alter, keep_failing(&cluster, &nodes, end));
            sleep(Duration::from_secs(5)).await;
            let mut rows =
                ids(&nodes[1].connect().await.ask("SELECT id FROM entry ORDER BY id").await);
            rows.retain(|id| !in_doubt.borrow().contains(id));
            assert!(rows.len() > 50, "only {} rows", rows.len());
            assert_eq!(rows, Vec::from_iter(saved.take()));
            assert_eq!(nodes[2].check_indexes().await, [""; 0]);
        });
    }
}

#[test]
fn what_partitions_lack_is_refused() {
    with_session(async |session| {
        session.run(SCHEMA).await;
        session.run("CREATE TABLE swapped (month int NOT NULL, id int NOT NULL)").await;
        for sql in [
            "ALTER TABLE entry ATTACH PARTITION swapped DEFAULT",
            "CREATE TABLE u PARTITION OF entry DEFAULT PARTITION BY LIST (id)",
            "CREATE TEMP TABLE u PARTITION OF entry DEFAULT",
            "CREATE TABLE u (a int, b int) PARTITION BY RANGE (a, b)",
            "CREATE TABLE u (a float8) PARTITION BY RANGE (a)",
            "ALTER TABLE swapped ADD FOREIGN KEY (id, month) REFERENCES entry",
            "ALTER TABLE entry ADD n serial",
            "ALTER TABLE ONLY entry ADD n int",
            "REINDEX TABLE entry",
        ] {
            assert!(session.ask(sql).await.contains("0A000"), "{sql}");
        }
    });
}

#[test]
fn a_new_partition_does_not_deadlock_with_a_payment() {
    with_bug(None, async {
        let cluster = Cluster::new();
        let nodes = three_nodes(&cluster, false).await;
        let (mut a, mut b) = (nodes[0].connect().await, nodes[1].connect().await);
        a.run("CREATE TABLE account (id int PRIMARY KEY); CREATE TABLE ready (LIKE entry)").await;
        a.run("ALTER TABLE entry ADD FOREIGN KEY (id) REFERENCES account").await;
        for change in [SPARE, "ALTER TABLE entry ATTACH PARTITION ready DEFAULT"] {
            a.run("BEGIN; DELETE FROM entry").await;
            b.start_waiting(change).await;
            a.run("DELETE FROM account; COMMIT").await;
            assert!(b.answer().await.ends_with(" TABLE"), "{change}");
        }
    });
}

#[test]
fn a_report_keeps_the_partition_that_is_detached_under_it() {
    let second_count = async || {
        let cluster = Cluster::new();
        let nodes = three_nodes(&cluster, false).await;
        let (mut report, mut other, mut admin) =
            (nodes[0].connect().await, nodes[0].connect().await, nodes[1].connect().await);
        let count = "SELECT count(*) FROM entry";
        admin.run("INSERT INTO entry VALUES (1, 0), (2, 1)").await;
        report.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        assert_eq!(ids(&report.ask(count).await), [2]);
        admin.start_waiting("ALTER TABLE entry DETACH PARTITION first CONCURRENTLY").await;
        assert_eq!(ids(&other.ask(count).await), [1]);
        assert!(
            other
                .ask("ALTER TABLE entry DETACH PARTITION third CONCURRENTLY")
                .await
                .contains("55000")
        );
        let again = ids(&report.ask(count).await);
        assert_eq!(ids(&other.ask(count).await), [1]);
        report.run("COMMIT").await;
        assert_eq!(admin.answer().await, "ALTER TABLE");
        assert_eq!(ids(&report.ask(count).await), [1]);
        again
    };
    assert_eq!(with_bug(None, second_count()), [2]);
    assert_eq!(with_bug(Some("detach-changes-a-snapshot"), second_count()), [1]);
}

#[test]
fn a_parents_statistics_weigh_its_partitions_by_their_sizes() {
    with_session(async |session| {
        session.run(SCHEMA).await;
        session
            .run("INSERT INTO entry SELECT n, (n > 2000)::int FROM generate_series(1, 20000) n")
            .await;
        let rows = "SELECT reltuples::int FROM pg_class WHERE relname = 'entry'";
        let shares = "SELECT (100 * unnest(most_common_freqs))::int FROM pg_stats
            WHERE tablename = 'entry' AND attname = 'month' ORDER BY 1";
        // Nobody runs `ANALYZE`.
        sleep(Duration::from_secs(30)).await;
        let (rows, shares) = (ids(&session.ask(rows).await), ids(&session.ask(shares).await));
        assert!(
            matches!((&rows[..], &shares[..]), ([17_000..23_000], [5..15, 85..95])),
            "{rows:?} {shares:?}"
        );
    });
}

#[test]
fn a_partition_that_is_being_detached_is_hidden_from_just_the_newer_snapshots() {
    with_bug(None, async {
        let cluster = Cluster::new();
        let nodes = three_nodes(&cluster, false).await;
        let (mut report, mut admin) = (nodes[0].connect().await, nodes[1].connect().await);
        let (begin, read) = ("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT id FROM entry");
        admin.run("INSERT INTO entry VALUES (1, 0), (2, 1); SET statement_timeout = 500").await;
        report.run(&format!("{begin}; {read}")).await;
        assert!(
            admin
                .ask("ALTER TABLE entry DETACH PARTITION first CONCURRENTLY")
                .await
                .contains("57014")
        );
        report.run("TRUNCATE entry").await;
        assert_eq!(report.ask(read).await, "SELECT 0");
        report.run(&format!("ROLLBACK; {begin}")).await;
        for change in ["SELECT", "GRANT SELECT ON entry TO public", "CREATE INDEX ON entry (id)"] {
            admin.run(change).await;
            assert_eq!(ids(&report.ask(read).await), [2], "{change}");
        }
        report.run("COMMIT").await;
        let twin = "CREATE TABLE twin PARTITION OF entry FOR VALUES FROM (0) TO (1)";
        assert!(admin.ask(twin).await.contains("42P17"));
        let copy =
            [query("COPY entry FROM STDIN"), Request::CopyData(bytes("3\t0\n")), Request::CopyDone];
        assert!(admin.exchange(copy).await.join(" ").contains("23514"));
        admin.run(SPARE).await;
        assert_eq!(ids(&admin.ask(read).await), [2]);
        admin.run("ALTER TABLE entry DROP id, ADD note int; ANALYZE entry; TRUNCATE entry").await;
        assert_eq!(ids(&admin.ask("SELECT id FROM first").await), [1]);
        admin.run("DROP TABLE entry").await;
        assert!(admin.ask("TABLE first").await.contains("42P01"));
    });
}

#[test]
fn a_new_partition_fails_no_older_snapshot() {
    with_bug(None, async {
        let cluster = Cluster::new();
        let nodes = three_nodes(&cluster, false).await;
        let (mut a, mut b) = (nodes[0].connect().await, nodes[1].connect().await);
        a.run("INSERT INTO entry VALUES (1, 0); CREATE TABLE unused (LIKE entry)").await;
        a.run("CREATE TABLE emptied (LIKE entry); INSERT INTO emptied VALUES (1, 4)").await;
        b.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT unlocked").await;
        a.run(SPARE).await;
        a.run("ALTER TABLE entry ATTACH PARTITION unused FOR VALUES FROM (3) TO (4)").await;
        a.run("INSERT INTO entry VALUES (1, -1), (1, 3)").await;
        for condition in ["true", "id = 1", "month < 1"] {
            let count = b.ask(&format!("SELECT count(*) FROM entry WHERE {condition}")).await;
            assert_eq!(count, "1, SELECT 1");
        }
        // A table that has had rows is rewritten, and must not seem to have been empty.
        b.run("ROLLBACK TO unlocked").await;
        a.run("DELETE FROM emptied").await;
        a.run("ALTER TABLE entry ATTACH PARTITION emptied FOR VALUES FROM (4) TO (5)").await;
        assert_eq!(b.ask("TABLE emptied").await, "ERROR:  40001");
    });
}

#[test]
fn two_levels_of_a_query_lock_a_row_that_was_updated_meanwhile() {
    with_bug(None, async {
        let cluster = Cluster::new();
        let nodes = three_nodes(&cluster, false).await;
        let (mut a, mut b) = (nodes[0].connect().await, nodes[1].connect().await);
        a.run("INSERT INTO entry VALUES (1, 1)").await;
        a.run("BEGIN; UPDATE entry SET id = 2").await;
        b.start_waiting("SELECT id FROM (SELECT * FROM entry FOR SHARE) e FOR UPDATE").await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "2, SELECT 1");
    });
}
