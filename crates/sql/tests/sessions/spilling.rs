//! Rows that don't fit in memory go to disk, and nothing that happens there changes an answer.

use std::time::Duration;

use baton_host::sleep;
use baton_simhost::{Delay, Quirk};
use baton_sql::SpillConfig;

use crate::harness::{Cluster, Connection, Node, with_bug, with_memory};

const ROWS: &str = "
    CREATE TABLE t (id int PRIMARY KEY, few int, many int, amount numeric, note text);
    INSERT INTO t SELECT n, nullif(n % 7, 0), nullif(n * 7919 % 2003, 5), n * 31 % 1000 / 8.0,
        repeat('secret', n % 50) || n % 900 FROM generate_series(1, 6000) n";
const SORT: &str = "SELECT count(note) FROM (SELECT note FROM t ORDER BY many) s";

/// Each must give its rows in the same order with any amount of memory.
const ORDERED: &[&str] = &[
    "SELECT id FROM t ORDER BY few DESC",
    "SELECT id, note FROM t ORDER BY note, many NULLS FIRST",
    "SELECT id FROM t ORDER BY amount DESC LIMIT 5000",
    "SELECT DISTINCT many FROM t",
    "SELECT id, sum(amount) OVER w, rank() OVER w, lag(note, 700) OVER w, ntile(9) OVER w
        FROM t WINDOW w AS (PARTITION BY few % 2 ORDER BY many)",
    "SELECT sum(amount) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM t",
    "SELECT max(amount) OVER (ORDER BY many RANGE BETWEEN 900 PRECEDING AND 3 FOLLOWING),
        count(*) FILTER (WHERE few > 2) OVER (ORDER BY many GROUPS 500 PRECEDING) FROM t",
    "SELECT count(DISTINCT note), sum(DISTINCT many), mode() WITHIN GROUP (ORDER BY many),
        percentile_cont(ARRAY[0.5, 0.999]) WITHIN GROUP (ORDER BY many), array_agg(DISTINCT note) FROM t",
    "WITH c AS (TABLE t) TABLE c UNION ALL TABLE c",
    "WITH RECURSIVE r AS (SELECT id FROM t UNION ALL SELECT id - 2000 FROM r WHERE id > 0) TABLE r",
    "SELECT * FROM everything()",
];

const UNORDERED: &[&str] = &[
    "SELECT many, count(*), sum(amount), min(note) FROM t GROUP BY many",
    "SELECT few, string_agg(id::text, ','), count(DISTINCT many) FROM t GROUP BY few",
    "SELECT note FROM t UNION SELECT many::text FROM t",
    "SELECT many FROM t INTERSECT ALL SELECT id / 2 FROM t",
    "SELECT many FROM t EXCEPT ALL SELECT id / 2 FROM t",
    "SELECT id / 2 FROM t EXCEPT SELECT many * 2 FROM t",
    "SELECT a.id, b.id AS b FROM t a JOIN t b ON a.many = b.many + 1 AND a.few < b.few",
    "SELECT a.id, b.id AS b FROM t a FULL JOIN t b ON a.many = b.many * 2 AND a.few < b.few",
    "SELECT a.id, b.id AS b FROM t a LEFT JOIN t b ON a.many = b.few AND b.amount > 120",
    "SELECT id FROM t a WHERE EXISTS (SELECT FROM t b WHERE a.many = b.many * 2 AND a.few < b.few)",
    "SELECT id FROM t a WHERE NOT EXISTS (SELECT FROM t b WHERE a.many = b.many * 2)",
];

fn digest(query: &str, order: &str) -> String {
    format!("SELECT count(*), md5(string_agg(md5(q::text), '' {order})) FROM ({query}) q")
}

/// Runs a test on a node with 32 KiB for its statements and `disk_bytes` to spill to.
fn spilling<T: 'static>(
    bug: Option<&str>,
    disk_bytes: u64,
    test: impl AsyncFnOnce(&Node, &mut Connection) -> T + 'static,
) -> T {
    with_bug(bug, async move {
        let spill = SpillConfig { memory_bytes: 32 << 10, disk_bytes, ..SpillConfig::default() };
        let node = Cluster::new().start_node_spilling(1, spill).await;
        let mut session = node.connect().await;
        session.run(ROWS).await;
        test(&node, &mut session).await
    })
}

/// The queries whose answers change when they spill.
fn changed_answers(bug: Option<&str>) -> Vec<String> {
    const FUNCTION: &str = "CREATE FUNCTION everything() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'";
    let queries = || {
        let ordered = ORDERED.iter().map(|query| digest(query, ""));
        let unordered = UNORDERED
            .iter()
            .map(|query| format!("SELECT count(*), sum(hashtext(q::text)) FROM ({query}) q"));
        ordered
            .chain(unordered)
            .chain(["UPDATE t SET few = 1 WHERE id < 900 RETURNING note".to_owned()])
    };
    let expected = with_memory(1 << 30, async move |session| {
        session.run(&format!("{ROWS}; {FUNCTION}")).await;
        let mut answers = Vec::new();
        for query in queries() {
            answers.push(session.ask(&query).await);
        }
        answers
    });
    spilling(bug, 1 << 30, async move |node, session| {
        session.run(FUNCTION).await;
        let (pool, mut changed) = (&node.engine.memory, Vec::new());
        for (query, expected) in queries().zip(expected) {
            let (before, answer) = (pool.bytes_spilled(), session.ask(&query).await);
            assert!(!answer.contains("ERROR"), "{query}: {answer}");
            assert!(pool.bytes_spilled() > before, "{query} did not spill");
            changed.extend((answer != expected).then_some(query));
        }
        sleep(Duration::from_secs(1)).await;
        assert_eq!((pool.bytes_on_disk(), node.machine.disk().unnamed_files().len()), (0, 0));
        changed
    })
}

#[test]
fn each_operator_spills_and_gives_the_same_answer() {
    assert_eq!(changed_answers(None), [""; 0]);
}

#[test]
fn a_sort_that_reorders_equal_keys_is_noticed() {
    assert!(!changed_answers(Some("spill-reorders-equal-keys")).is_empty());
}

#[test]
fn a_frame_of_thousands_of_rows_moves_rightly() {
    let wrong = "SELECT count(*) FROM (
            SELECT n, sum(n) OVER (ORDER BY n ROWS BETWEEN CURRENT ROW AND 3499 FOLLOWING)
            FROM generate_series(1, 12000) n
        ) s WHERE sum <> (n + least(n + 3499, 12000)) * least(3500, 12001 - n) / 2";
    assert_eq!(with_memory(1 << 18, async |session| session.ask(wrong).await), "0, SELECT 1");
}

#[test]
fn a_held_cursor_is_unreadable_on_disk_and_notices_damage_there() {
    spilling(None, 1 << 30, async |node, session| {
        session.run("DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT id, left(note, 6) FROM t").await;
        let answer =
            session.ask("FETCH ABSOLUTE 5001 c; FETCH ABSOLUTE 7 c; FETCH ABSOLUTE 3001 c").await;
        assert_eq!(answer, "5001|secret, FETCH 1, 7|secret, FETCH 1, 3001|secret, FETCH 1");
        let [file] = &node.machine.disk().unnamed_files()[..] else { panic!("one file is open") };
        assert!(file.len() > 50_000 && !file.windows(6).any(|bytes| bytes == b"secret"));
        assert_eq!(node.machine.disk().files(), []);
        node.machine.disk().spoil_unnamed_files();
        assert_eq!(session.ask("FETCH ABSOLUTE 1001 c").await, "ERROR:  58030");
        node.machine.kill();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(node.machine.disk().unnamed_files().len(), 0);
    });
}

#[test]
fn the_limit_and_a_full_disk_each_fail_only_the_statement() {
    spilling(None, 4 << 20, async |node, session| {
        let large = SORT.replace("FROM t", "FROM t, generate_series(1, 9)");
        assert_eq!(session.ask(&large).await, "ERROR:  53400");
        assert_eq!(session.ask(SORT).await, "6000, SELECT 1");
        node.machine.disk().set_full(true);
        assert_eq!(session.ask(SORT).await, "ERROR:  53100");
        node.machine.disk().set_full(false);
        assert_eq!(session.ask(SORT).await, "6000, SELECT 1");
    });
}

#[test]
fn room_comes_back_while_a_cursor_keeps_the_file_open() {
    spilling(None, 4 << 20, async |node, session| {
        session.run("DECLARE c CURSOR WITH HOLD FOR SELECT id, amount FROM t").await;
        assert_eq!(node.machine.disk().unnamed_files().len(), 1);
        node.machine.disk().set_room(Some(4 << 20));
        for _ in 0..5 {
            assert_eq!(session.ask(SORT).await, "6000, SELECT 1");
        }
    });
}

#[test]
fn a_disk_without_holes_holds_no_more_than_the_limit() {
    const LIMIT: usize = 4 << 20;
    spilling(None, LIMIT as u64, async |node, session| {
        let disk = node.machine.disk();
        disk.set_quirk(Quirk::NoReservations);
        let mut answers = Vec::new();
        // Each cursor keeps a file open, with the dead pages of the sort that follows it.
        for cursor in 0..8 {
            let declare =
                format!("DECLARE c{cursor} CURSOR WITH HOLD FOR SELECT id, amount FROM t");
            session.ask(&declare).await;
            for _ in 0..4 {
                answers.push(session.ask(SORT).await);
                sleep(Duration::from_millis(100)).await;
                let taken: usize = disk.unnamed_files().iter().map(Vec::len).sum();
                assert!(taken <= LIMIT, "{taken} bytes after {} sorts", answers.len());
            }
        }
        assert_eq!(answers[..4], ["6000, SELECT 1"; 4]);
        assert_eq!(answers.last().unwrap(), "ERROR:  53400");
        session.run("CLOSE ALL").await;
        sleep(Duration::from_millis(100)).await;
        assert_eq!(session.ask(SORT).await, "6000, SELECT 1");
    });
}

/// How long a sort on a hung disk takes to meet its timeout of a second.
fn time_to_give_up(bug: Option<&str>) -> Duration {
    spilling(bug, 1 << 30, async |node, session| {
        node.machine.disk().set_delay(Some(Delay::micros(20_000_000, 20_000_000)));
        let start = baton_host::now();
        session.start_waiting(&format!("SET statement_timeout = '1s'; {SORT}")).await;
        node.connect().await.run("UPDATE t SET few = 1 WHERE id = 1").await;
        assert_eq!(session.answer().await, "SET, ERROR:  57014");
        start.elapsed()
    })
}

#[test]
fn a_hung_disk_holds_up_neither_a_timeout_nor_other_sessions() {
    assert!(time_to_give_up(None) < Duration::from_millis(1100));
    assert!(time_to_give_up(Some("spill-ignores-cancels")) > Duration::from_secs(10));
}

/// Commits 2,000 children, of which one has no parent, after a full disk has failed a later statement.
fn commit_after_a_caught_error(bug: Option<&str>, mends: bool) -> String {
    spilling(bug, 1 << 30, async move |node, session| {
        session.run("CREATE TABLE child (parent int REFERENCES t INITIALLY DEFERRED)").await;
        session
            .run("BEGIN; INSERT INTO child SELECT generate_series(1999, 0, -1); SAVEPOINT s")
            .await;
        node.machine.disk().set_full(true);
        let orphans = "INSERT INTO child SELECT -generate_series(1, 5000)";
        assert_eq!(session.ask(orphans).await, "ERROR:  53100");
        session.run("ROLLBACK TO s").await;
        if mends {
            session.run("INSERT INTO t VALUES (0)").await;
        }
        session.ask("COMMIT").await
    })
}

#[test]
fn deferred_checks_outlast_a_failed_spill() {
    assert_eq!(commit_after_a_caught_error(None, false), "ERROR:  23503");
    assert_eq!(commit_after_a_caught_error(None, true), "COMMIT");
    assert_ne!(commit_after_a_caught_error(Some("spill-drops-an-unwritten-page"), true), "COMMIT");
}
