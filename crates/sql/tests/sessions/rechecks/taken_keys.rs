//! Inserts and upserts at keys that another row has, or has just given up.

use super::near_and_far;

const LEASES: &str = "CREATE TABLE lease (id int PRIMARY KEY, token text UNIQUE, state text);
                      CREATE INDEX ON lease (state);
                      INSERT INTO lease VALUES (1, 'a', 'old'), (2, 'b', 'old'), (3, NULL, 'old')";

/// `other` commits after a repeatable-read transaction has taken its snapshot.
fn check(other: &'static str, own: &'static str, expected: &'static str) {
    near_and_far(LEASES, async move |[mut a, mut b, _]| {
        a.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE lease").await;
        for statement in other.split(';') {
            b.run(statement).await;
        }
        assert_eq!(a.ask(own).await, expected, "{other}, then {own}");
        a.run("COMMIT").await;
    });
}

#[test]
fn a_key_that_the_snapshot_still_shows_cannot_be_taken() {
    let delete = "DELETE FROM lease WHERE id = 1";
    for own in [
        "INSERT INTO lease VALUES (1, 'c', 'new')",
        "INSERT INTO lease VALUES (1, 'b', 'new') ON CONFLICT (id) DO NOTHING",
        "INSERT INTO lease VALUES (7, 'a', 'new')",
        "INSERT INTO lease SELECT generate_series(99, 4, -1) UNION ALL SELECT 1",
        "UPDATE lease SET id = 1 WHERE id = 2",
        "UPDATE lease SET token = 'a' WHERE id = 2",
    ] {
        check(delete, own, "ERROR:  40001");
    }
}

#[test]
fn a_key_that_came_and_went_since_the_snapshot_is_free() {
    let other = "INSERT INTO lease VALUES (7, 'g', 'old'); DELETE FROM lease WHERE id = 7";
    let own = "INSERT INTO lease VALUES (7, 'g', 'new'); SELECT id FROM lease WHERE state >= ''";
    check(other, own, "INSERT 0 1, 7, 1, 2, 3, SELECT 4");
}

#[test]
fn a_null_conflicts_with_nothing_even_if_the_primary_key_is_taken() {
    near_and_far(LEASES, async |[mut a, ..]| {
        a.run("CREATE UNIQUE INDEX ON lease (lower(token), state)").await;
        for action in ["UPDATE SET state = 'lost'", "NOTHING"] {
            for target in ["token", "lower(token), state"] {
                let upsert = format!("VALUES (3, NULL, 'old') ON CONFLICT ({target}) DO {action}");
                assert_eq!(a.ask(&format!("INSERT INTO lease {upsert}")).await, "ERROR:  23505");
            }
        }
        let insert = "INSERT INTO lease VALUES (3, NULL), (4, NULL) ON CONFLICT DO NOTHING";
        assert_eq!(a.ask(insert).await, "INSERT 0 1");
        assert_eq!(a.ask("SELECT id FROM lease WHERE token IS NULL").await, "3, 4, SELECT 2");
    });
}

#[test]
fn an_upsert_holds_no_key_while_it_waits_for_another() {
    near_and_far(LEASES, async |[mut a, mut b, _]| {
        let insert = |values| format!("INSERT INTO lease VALUES {values} ON CONFLICT DO NOTHING");
        a.run(&format!("BEGIN; {}", insert("(7, 'g')"))).await;
        b.start_waiting(&format!("BEGIN; {}", insert("(8, 'g')"))).await;
        assert_eq!(a.ask(&insert("(8, 'h')")).await, "INSERT 0 1");
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "BEGIN, INSERT 0 0");
        assert_eq!(b.ask(&insert("(9, 'g')")).await, "INSERT 0 0");
        a.run("SET lock_timeout = '1s'; INSERT INTO lease VALUES (9, 'i')").await;
    });
}

#[test]
fn an_upsert_refuses_to_write_twice_a_row_that_took_its_key_during_the_statement() {
    near_and_far(LEASES, async |[mut a, mut b, _]| {
        a.run("BEGIN; UPDATE lease SET id = 7 WHERE id = 1; INSERT INTO lease VALUES (1, 'g')")
            .await;
        b.start_waiting(
            "INSERT INTO lease SELECT 10 * id, 'g' FROM lease WHERE id < 3
             ON CONFLICT (token) DO UPDATE SET state = 'new'",
        )
        .await;
        a.run("COMMIT").await;
        assert_eq!(b.answer().await, "ERROR:  21000");
    });
}

const SERIALIZABLE: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";

#[test]
fn a_key_that_was_free_under_a_savepoint_counts_as_read_at_serializable() {
    for (own, answer) in [
        ("INSERT INTO lease VALUES (7, 'a') ON CONFLICT (id) DO NOTHING", "ERROR:  23505"),
        ("INSERT INTO lease VALUES (7, 'h')", "INSERT 0 1"),
        ("INSERT INTO lease VALUES (8, 'g')", "INSERT 0 1"),
        ("INSERT INTO lease SELECT generate_series(4, 999)", "INSERT 0 996"),
        ("UPDATE lease SET id = 7 WHERE id = 2", "UPDATE 1"),
    ] {
        for (other, end) in [("(7, 'g')", "ERROR:  40001"), ("(7000, 'z')", "COMMIT")] {
            near_and_far(LEASES, async move |[mut a, mut b, _]| {
                a.run(&format!("{SERIALIZABLE}; SAVEPOINT s")).await;
                assert_eq!(a.ask(own).await, answer);
                a.run("ROLLBACK TO s; UPDATE lease SET state = 'new' WHERE id = 1").await;
                b.run(&format!("{SERIALIZABLE}; SELECT state FROM lease WHERE id = 1")).await;
                b.run(&format!("INSERT INTO lease VALUES {other}; COMMIT")).await;
                assert_eq!(a.ask("COMMIT").await, end, "{own}, then {other}");
            });
        }
    }
}

#[test]
fn inserts_that_were_rolled_back_fail_no_lone_serializable_transaction() {
    let fill = "INSERT INTO lease SELECT generate_series(4, 999); INSERT INTO lease VALUES (0)";
    for ddl in [
        "SELECT 1",
        "TRUNCATE lease",
        "CREATE INDEX ON lease (state, id)",
        "ALTER TABLE lease ALTER id TYPE bigint",
        "DROP TABLE lease; CREATE TABLE lease (id int PRIMARY KEY)",
    ] {
        for (before, after) in [(ddl, ""), ("", ddl)] {
            near_and_far(LEASES, async move |[mut a, ..]| {
                a.run(&format!("{SERIALIZABLE}; SELECT 1; {before}; SAVEPOINT s; {after}")).await;
                a.run(&format!("{fill}; ROLLBACK TO s; {fill}")).await;
                assert_eq!(a.ask("COMMIT").await, "COMMIT", "{before}, savepoint, {after}");
            });
        }
    }
}
