//! What a partition has inherited, while it is being detached or dropped.

use crate::harness::*;

/// Tells a story of two sessions, about a ledger whose key has this action. A trigger logs its deletes.
fn story(action: &'static str, tell: impl AsyncFnOnce(&mut Connection, &mut Connection) + 'static) {
    assert_eq!(problems_after(None, action, tell), [""; 0]);
}

/// The same with a planted bug. Gives what `baton check` finds afterwards.
fn problems_after(
    bug: Option<&str>,
    action: &'static str,
    tell: impl AsyncFnOnce(&mut Connection, &mut Connection) + 'static,
) -> Vec<String> {
    with_bug(bug, async move {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let (mut a, mut b) = (nodes[0].connect().await, nodes[1].connect().await);
        a.run(&format!(
            "CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (7), (8);
             CREATE TABLE ledger (month int, account int CONSTRAINT owner REFERENCES account {action})
                PARTITION BY LIST (month);
             CREATE TABLE january PARTITION OF ledger FOR VALUES IN (1);
             CREATE TABLE february PARTITION OF ledger FOR VALUES IN (2);
             INSERT INTO ledger VALUES (1, 7), (2, 8); CREATE TABLE log (month int);
             CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN INSERT INTO log VALUES (OLD.month); RETURN NULL; END';
             CREATE TRIGGER keep BEFORE DELETE ON ledger FOR EACH ROW EXECUTE FUNCTION keep()"
        ))
        .await;
        tell(&mut a, &mut b).await;
        nodes[0].check_indexes().await
    })
}

/// Some other session must be using the ledger.
async fn interrupt_a_detach(session: &mut Connection) {
    session.run("SET statement_timeout = 500").await;
    let answer = session.ask("ALTER TABLE ledger DETACH PARTITION january CONCURRENTLY").await;
    assert!(answer.contains("57014"), "{answer}");
    session.run("RESET statement_timeout").await;
}

const LOGGED: &str = "SELECT string_agg(month::text, ' ' ORDER BY month) FROM log";

#[test]
fn a_cascade_reaches_a_leaving_partition_once() {
    for before in
        ["BEGIN; SELECT FROM ledger", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM ledger"]
    {
        for after in ["SELECT", "COMMIT"] {
            story("ON DELETE CASCADE", async move |a, b| {
                b.run(before).await;
                interrupt_a_detach(a).await;
                b.run(after).await;
                b.run("DELETE FROM account").await;
                assert_eq!(b.ask(LOGGED).await, "1 2, SELECT 1", "{before}; {after}");
            });
        }
    }
}

#[test]
fn a_deferred_check_finds_a_child_that_has_left_since() {
    story("INITIALLY DEFERRED", async |a, b| {
        b.run("BEGIN; DELETE FROM account WHERE id = 7").await;
        b.run("ALTER TABLE ledger DETACH PARTITION january").await;
        assert!(b.ask("COMMIT").await.contains("23503"));
        b.run("BEGIN; DELETE FROM account WHERE id = 7").await;
        interrupt_a_detach(a).await;
        assert!(b.ask("COMMIT").await.contains("23503"));
    });
}

#[test]
fn a_trigger_cannot_detach_a_partition_ahead_of_its_cascade() {
    story("ON DELETE CASCADE", async |a, _| {
        a.run(
            "CREATE FUNCTION detach() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN ALTER TABLE ledger DETACH PARTITION january; RETURN NULL; END';
             CREATE TRIGGER \"A\" AFTER DELETE ON account FOR EACH ROW EXECUTE FUNCTION detach()",
        )
        .await;
        assert!(a.ask("DELETE FROM account WHERE id = 7").await.contains("55006"));
    });
}

#[test]
fn what_the_parent_drops_or_disables_ends_in_a_leaving_partition() {
    story("ON DELETE CASCADE", async |a, b| {
        a.run("CREATE UNIQUE INDEX once ON ledger (month)").await;
        a.run("ALTER TABLE ledger ADD CONSTRAINT small CHECK (account < 9)").await;
        b.run("BEGIN; SELECT FROM ledger").await;
        interrupt_a_detach(a).await;
        b.run("COMMIT").await;
        a.run("BEGIN; ALTER TABLE ledger DISABLE TRIGGER keep").await;
        assert_eq!(a.ask("DELETE FROM january").await, "DELETE 1");
        a.run("ROLLBACK").await;
        a.run("DROP TRIGGER keep ON ledger; DROP INDEX once").await;
        a.run("ALTER TABLE ledger DROP CONSTRAINT owner, DROP CONSTRAINT small, ADD note text")
            .await;
        b.run("DELETE FROM account; INSERT INTO january VALUES (1, 9)").await;
        assert_eq!(b.ask("DELETE FROM january").await, "DELETE 2");
    });
}

#[test]
fn dropping_a_partition_waits_for_no_user_of_the_table_that_it_refers_to() {
    story("ON DELETE CASCADE", async |a, b| {
        b.run("BEGIN; INSERT INTO account VALUES (9)").await;
        a.run("SET lock_timeout = 1000; DROP TABLE january").await;
        b.run("DELETE FROM account; COMMIT").await;
        assert_eq!(b.ask(LOGGED).await, "2, SELECT 1");
    });
}

#[test]
fn the_check_names_a_copy_that_has_outlived_its_origin_until_the_detach_ends() {
    for (last, count) in
        [("SELECT", 1), ("ALTER TABLE ledger DETACH PARTITION january FINALIZE", 0)]
    {
        let bug = Some("leaving-partition-keeps-its-copies");
        let problems = problems_after(bug, "ON DELETE CASCADE", async move |a, b| {
            b.run("BEGIN; SELECT FROM ledger").await;
            interrupt_a_detach(a).await;
            b.run("COMMIT; ALTER TABLE ledger DROP CONSTRAINT owner").await;
            b.run(last).await;
            b.run("DELETE FROM account").await;
            assert_eq!(b.ask("TABLE january; TABLE log").await, "1|7, SELECT 1, SELECT 0");
        });
        assert_eq!(problems.len(), count, "{problems:?}");
    }
}

#[test]
fn the_check_names_orphans_under_a_key_of_bits() {
    let problems = problems_after(None, "", async |a, _| {
        a.run(
            "CREATE TABLE p (k bit(2) PRIMARY KEY); CREATE TABLE c (k varbit REFERENCES p);
             CREATE TABLE sound (k varbit REFERENCES p);
             ALTER TABLE c DISABLE TRIGGER ALL; INSERT INTO c VALUES ('10')",
        )
        .await;
    });
    assert_eq!(problems, ["table c has rows that violate c_k_fkey"]);
}
