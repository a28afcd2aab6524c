//! What functions and triggers see when their statement has waited for a row, or is half done.

use super::near_and_far;
use crate::harness::pipeline;

const SETUP: &str = "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10);
    CREATE TABLE rate (v int); INSERT INTO rate VALUES (1);
    CREATE SEQUENCE firings;
    CREATE FUNCTION rate() RETURNS int STABLE LANGUAGE sql AS 'SELECT v FROM rate';
    CREATE FUNCTION raise_rate() RETURNS int LANGUAGE sql AS 'UPDATE rate SET v = v + 1 RETURNING v';
    CREATE FUNCTION double() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN PERFORM nextval('firings'); NEW.v := NEW.v + OLD.v; RETURN NEW; END $$;
    CREATE TRIGGER double BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.v > 100) EXECUTE FUNCTION double()";

#[test]
fn a_stable_function_sees_no_commit_that_its_statement_waited_for() {
    for sql in [
        "UPDATE t SET v = 0 WHERE id = 1 RETURNING rate()",
        "SELECT rate() FROM t WHERE id = 1 FOR UPDATE",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET v = rate() RETURNING v",
        "SELECT rate() FROM pg_advisory_xact_lock(1)",
    ] {
        near_and_far(SETUP, async move |[mut holder, mut waiter, mut other]| {
            holder.run("BEGIN; UPDATE t SET v = 11; SELECT pg_advisory_xact_lock(1)").await;
            waiter.start_waiting(sql).await;
            other.run("UPDATE rate SET v = 2").await;
            holder.run("COMMIT").await;
            assert_eq!(waiter.answer().await.split(',').next(), Some("1"), "{sql}");
        });
    }
}

#[test]
fn a_before_trigger_fires_once_and_on_the_version_that_was_waited_for() {
    for (first, condition) in
        [("v = 11", "id = 1"), ("v = 11", "v < 50"), ("v = 11, id = 2", "v < 50")]
    {
        near_and_far(SETUP, async move |[mut holder, mut waiter, _]| {
            holder.run(&format!("BEGIN; UPDATE t SET {first}")).await;
            waiter
                .start_waiting(&format!("UPDATE t SET v = v + 100 WHERE {condition} RETURNING v"))
                .await;
            holder.run("COMMIT").await;
            assert_eq!(waiter.answer().await, "122, UPDATE 1");
            assert_eq!(waiter.ask("SELECT currval('firings')").await, "1, SELECT 1");
        });
    }
}

#[test]
fn no_trigger_fires_for_a_row_that_fails_its_recheck() {
    near_and_far(SETUP, async |[mut holder, mut waiter, _]| {
        holder.run("BEGIN; UPDATE t SET v = 11").await;
        waiter.start_waiting("UPDATE t SET v = 200 WHERE id = 1 AND v = 10").await;
        holder.run("COMMIT").await;
        assert_eq!(waiter.answer().await, "UPDATE 0");
        assert_eq!(waiter.ask("SELECT is_called FROM firings").await, "f, SELECT 1");
    });
}

#[test]
fn a_read_in_a_pipeline_sees_what_a_call_before_it_wrote() {
    near_and_far(SETUP, async |[mut session, ..]| {
        // The second time, all of the statements have plans, and so may share a snapshot.
        for before in [1, 2] {
            let replies = session
                .exchange(pipeline(&["TABLE rate", "SELECT raise_rate()", "TABLE rate"]))
                .await;
            let rates = Vec::from_iter(replies.iter().filter_map(|it| it.parse::<i32>().ok()));
            assert_eq!(rates, [before, before + 1, before + 1]);
        }
    });
}

#[test]
fn a_function_is_not_shown_a_table_that_is_half_rewritten() {
    near_and_far(SETUP, async |[mut session, ..]| {
        for change in ["ADD w int DEFAULT rate() + random()", "ALTER v TYPE text USING rate()"] {
            assert_eq!(session.ask(&format!("ALTER TABLE rate {change}")).await, "ERROR:  0A000");
        }
    });
}

#[test]
fn a_superuser_who_builds_or_checks_an_index_lends_no_rights_to_its_function() {
    let setup = "CREATE ROLE ann; CREATE TABLE t (v int); INSERT INTO t VALUES (1); ALTER TABLE t OWNER TO ann;
        CREATE FUNCTION key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
            $$ BEGIN ASSERT current_user = 'ann'; RETURN $1; END $$";
    near_and_far(setup, async |[mut session, ..]| {
        for sql in ["CREATE INDEX ON t (key(v))", "CREATE INDEX CONCURRENTLY ON t (key(-v))"] {
            assert_eq!(session.ask(sql).await, "CREATE INDEX");
        }
    });
}
