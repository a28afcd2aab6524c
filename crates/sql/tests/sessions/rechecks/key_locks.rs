//! When a change of a key takes its strong lock, and when a child takes its parent's.

use super::near_and_far;

const BOOKS: &str = "
    CREATE TABLE account (id int PRIMARY KEY, number text UNIQUE, balance int, name text,
        login text GENERATED ALWAYS AS (lower(name)) STORED UNIQUE);
    CREATE TABLE entry (id int PRIMARY KEY, account int REFERENCES account ON UPDATE CASCADE);
    INSERT INTO account VALUES (1, 'DE-1', 0, 'Ann'), (2, 'DE-2', 0, 'Bob');
    CREATE FUNCTION is_valid(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
    CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
        IF EXISTS (SELECT FROM entry WHERE account = OLD.id) THEN RAISE ''in use''; END IF;
        RETURN NEW; END'";

#[test]
fn a_trigger_of_a_change_of_key_sees_the_child_that_was_open() {
    near_and_far(BOOKS, async |[mut a, mut b, _]| {
        a.run(
            "CREATE TRIGGER guard BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION guard()",
        )
        .await;
        for change in [
            "UPDATE account SET number = 'FR-9' WHERE id = 1",
            "UPDATE account SET id = 9 WHERE number = 'DE-1'",
            "UPDATE account SET name = 'Eve' WHERE id = 1",
            "INSERT INTO account VALUES (1) ON CONFLICT (id) DO UPDATE SET name = 'Eve'",
        ] {
            a.run("BEGIN; INSERT INTO entry VALUES (1, 1)").await;
            b.run("UPDATE account SET balance = 1 WHERE id = 1").await;
            b.start_waiting(change).await;
            a.run("COMMIT").await;
            assert!(b.answer().await.contains("P0001"), "{change}");
            a.run("DELETE FROM entry").await;
        }
    });
}

#[test]
fn a_change_of_key_holds_no_weaker_lock_while_it_waits_for_a_payment() {
    const PAY: &str = "UPDATE account SET balance = balance + 1 WHERE id = 1";
    near_and_far(BOOKS, async |[mut a, mut b, mut c]| {
        a.run("BEGIN; INSERT INTO entry VALUES (1, 1)").await;
        c.run(&format!("BEGIN; {PAY}")).await;
        b.start_waiting("UPDATE account SET number = 'FR-9' WHERE number = 'DE-1'").await;
        c.run("COMMIT; SELECT pg_sleep(0.1)").await;
        a.run(&format!("{PAY}; COMMIT")).await;
        assert_eq!(b.answer().await, "UPDATE 1");
        a.run("ALTER TABLE account ADD CHECK (is_valid(number))").await;
        for column in ["number", "name"] {
            a.run("BEGIN; DELETE FROM entry; INSERT INTO entry VALUES (1, 1)").await;
            b.start_waiting(&format!("UPDATE account SET {column} = 'new' WHERE id = 1")).await;
            a.run(&format!("{PAY}; COMMIT")).await;
            assert_eq!(b.answer().await, "UPDATE 1");
        }
        // To assign a key its own value is no change.
        a.run("BEGIN; INSERT INTO entry VALUES (2, 1)").await;
        b.run("UPDATE account SET id = 1, number = 'new', name = 'new' WHERE id = 1").await;
    });
}

#[test]
fn a_statement_holds_no_parent_while_it_waits_for_something_else() {
    near_and_far(BOOKS, async |[mut a, mut b, _]| {
        a.run(
            "CREATE FUNCTION take() RETURNS int LANGUAGE sql AS 'SELECT id FROM entry WHERE id = 9 FOR UPDATE';
             INSERT INTO entry VALUES (8, 2), (9, 2)",
        )
        .await;
        for (write, tag) in [
            ("INSERT INTO entry VALUES (1, 1), (9, 2) ON CONFLICT DO NOTHING", "INSERT 0 1"),
            ("INSERT INTO entry VALUES (2, 1) RETURNING take()", "9, INSERT 0 1"),
            ("UPDATE entry SET account = 1 WHERE id > 7", "UPDATE 2"),
        ] {
            a.run("BEGIN; UPDATE entry SET id = 9 WHERE id = 9").await;
            b.start_waiting(write).await;
            a.run("SELECT FROM account WHERE id = 1 FOR UPDATE NOWAIT; COMMIT").await;
            assert_eq!(b.answer().await, tag);
        }
    });
}
