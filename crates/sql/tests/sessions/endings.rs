//! What a reset, an error or a look-up ends, and what must not outlast it.

use std::time::Duration;

use baton_sql::Request::Sync;

use crate::across_nodes::with_two;
use crate::harness::*;

/// The first value of a query's first row.
async fn value(session: &mut Connection, sql: &str) -> String {
    session.ask(sql).await.split(", ").next().unwrap().to_owned()
}

#[test]
fn discard_all_aborts_an_unused_next_id() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int)").await;
        let id = value(session, "SELECT baton_next_xact_id()").await;
        session.run("DISCARD ALL").await;
        session.run("INSERT INTO t VALUES (1)").await;
        assert_eq!(value(session, &format!("SELECT baton_outcome('{id}')")).await, "aborted");
    });
}

#[test]
fn a_reset_returns_to_the_role_that_the_session_began_with() {
    with_two(1, async |nodes, admin, _| {
        admin.run("CREATE ROLE reader").await;
        let parameters = [("user", "baton"), ("options", "-c role=reader")];
        let mut session = nodes[0].connect_with(&parameters).await.unwrap();
        for reset in ["DISCARD ALL", "RESET SESSION AUTHORIZATION"] {
            session.run("SET ROLE NONE").await;
            session.run(reset).await;
            assert_eq!(value(&mut session, "SELECT current_user").await, "reader", "{reset}");
        }
    });
}

#[test]
fn a_statement_that_stands_alone_is_refused_behind_any_other() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int); INSERT INTO t VALUES (1)").await;
        for alone in ["CREATE INDEX CONCURRENTLY ON t (k)", "VACUUM FULL t", "DISCARD ALL"] {
            session.send(pipeline(&["TRUNCATE t", alone]));
            assert_eq!(session.answer().await, "TRUNCATE TABLE, ERROR:  25001", "{alone}");
            assert_eq!(value(session, "SELECT count(*) FROM t").await, "1", "{alone}");
        }
    });
}

#[test]
fn a_statement_that_stands_alone_outlasts_a_later_error_in_its_pipeline() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int); SET app.tenant = acme").await;
        for alone in ["DISCARD ALL", "CREATE INDEX CONCURRENTLY ON t (k)"] {
            session.send(pipeline(&[alone, "SELECT 1 / 0"]));
            assert!(session.answer().await.ends_with(", ERROR:  22012"));
        }
        assert_eq!(value(session, "SHOW app.tenant").await, "");
        assert_eq!(value(session, "SELECT indisvalid FROM pg_index").await, "t");
    });
}

#[test]
fn a_transaction_whose_id_was_called_aborted_fails_its_commit_even_after_a_savepoint() {
    for name in ["pg_current_xact_id", "baton_next_xact_id"] {
        with_two(1, async move |_, worker, other| {
            worker.run("CREATE TABLE t (k int)").await;
            worker.run("BEGIN").await;
            let id = value(worker, &format!("SELECT {name}()")).await;
            worker.run("SAVEPOINT s").await;
            assert_eq!(value(other, &format!("SELECT baton_outcome('{id}')")).await, "aborted");
            assert_eq!(worker.ask("INSERT INTO t VALUES (1)").await, "ERROR:  40001");
            assert_eq!(worker.ask("ROLLBACK TO s").await, "ERROR:  40001", "{name}");
            assert_eq!(worker.exchange([query("COMMIT")]).await, ["ERROR:  40001", "<ready>"]);
            assert_eq!(value(worker, "SELECT count(*) FROM t").await, "0");
        });
    }
}

/// JDBC's `autosave` answers any error with a rollback to the savepoint that it has just asked for.
#[test]
fn no_rollback_takes_an_older_savepoint_for_one_that_was_refused() {
    end_after_a_refused_savepoint("COMMIT", "ERROR:  54000");
}

/// After an error there, psycopg2 takes its block to be open still, and sends no `BEGIN` again.
#[test]
fn a_rollback_that_fails_ends_its_session() {
    end_after_a_refused_savepoint("ROLLBACK", "FATAL:  57P01, <closed>");
}

fn end_after_a_refused_savepoint(end: &'static str, answer: &'static str) {
    with_session(async move |session| {
        session.run("CREATE TABLE t (k int)").await;
        session.run("BEGIN").await;
        for _ in 0..100 {
            session.run(&"SAVEPOINT auto;".repeat(1000)).await;
        }
        session.run("INSERT INTO t VALUES (1)").await;
        assert_eq!(session.ask("SAVEPOINT auto").await, "ERROR:  54000");
        assert_eq!(session.ask("ROLLBACK TO auto").await, "ERROR:  54000");
        assert_eq!(session.ask(end).await, answer);
    });
}

#[test]
fn a_clean_up_or_savepoint_that_is_refused_before_it_runs_fails_the_commit() {
    with_session(async |session| {
        for thousand in 0..100 {
            let names = (0..1000).map(|at| format!("s{thousand}_{at}"));
            let parses = names.map(|name| parse(&name, "SHOW timezone"));
            session.exchange(Vec::from_iter(parses.chain([Sync]))).await;
        }
        session.run("BEGIN; SAVEPOINT s").await;
        session.send([parse("", "RELEASE s"), Sync]);
        assert_eq!(session.answer().await, "ERROR:  54000");
        assert_eq!(session.ask("COMMIT").await, "ERROR:  54000");

        session.run("BEGIN; SAVEPOINT s").await;
        session.send([parse("", "SAVEPOINT s"), Sync]);
        assert_eq!(session.answer().await, "ERROR:  54000");
        assert_eq!(session.ask("ROLLBACK TO s").await, "ERROR:  54000");
    });
}

/// Each waits for a commit that may be next, but they must not pile up.
#[test]
fn the_last_rows_of_many_writes_are_sent_before_their_exchange_ends() {
    const WRITE: &str = "UPDATE t SET n = n + 1 RETURNING n";
    for is_simple in [false, true] {
        with_two(1, async move |_, session, holder| {
            holder.run("CREATE TABLE t AS SELECT 0 AS n; SELECT pg_advisory_lock(1)").await;
            if is_simple {
                let writes = format!("{WRITE};").repeat(600);
                session.send([query(&format!("{writes} SELECT pg_advisory_lock(1)"))]);
            } else {
                session.send([parse("", WRITE)]);
                for _ in 0..600 {
                    session.send([bind("", "", &[]), execute("", 0)]);
                    baton_host::sleep(Duration::from_millis(20)).await;
                }
            }
            let reply = baton_host::timeout(Duration::from_secs(1), session.next_reply());
            assert!(reply.await.is_ok(), "simple: {is_simple}");
        });
    }
}

#[test]
fn a_statement_that_is_refused_is_not_taken_for_the_savepoint_before_it() {
    with_session(async |session| {
        let long = format!("SELECT 1 IN ({}1)", "1,".repeat(400_000));
        session.run("BEGIN").await;
        let savepoint = [parse("", "SAVEPOINT s"), bind("", "", &[]), execute("", 0)];
        session.send(savepoint.into_iter().chain([parse("", &long), Sync]));
        assert_eq!(session.answer().await, "SAVEPOINT, ERROR:  54000");
        assert_eq!(session.ask("ROLLBACK TO s; COMMIT").await, "ROLLBACK, COMMIT");
    });
}

#[test]
fn a_portal_that_has_failed_gives_no_more_rows_and_does_not_seem_finished() {
    with_session(async |session| {
        let sql = "SELECT 6 / (3 - n) FROM generate_series(1, 9) n";
        for next in [vec![execute("p", 1), Sync], vec![query("FETCH p")]] {
            session.run("BEGIN").await;
            session.exchange([parse("", sql), bind("p", "", &[]), execute("p", 1), Sync]).await;
            // A portal that is only refused in a failed block stays sound.
            session.ask("SAVEPOINT s; SELECT 1 / 0").await;
            session.send([execute("p", 1), Sync]);
            assert_eq!(session.answer().await, "ERROR:  25P02");
            session.run("ROLLBACK TO s").await;
            session.send([execute("p", 2), Sync]);
            assert_eq!(session.answer().await, "6, ERROR:  22012");
            session.run("ROLLBACK TO s").await;
            session.send(next);
            assert_eq!(session.answer().await, "ERROR:  55000");
            session.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_bind_that_fails_ends_the_unnamed_portal() {
    with_session(async |session| {
        let run = |name| [bind(name, name, &[]), execute(name, 0), Sync];
        session.exchange([parse("s", "SAVEPOINT s"), parse("r", "ROLLBACK TO s"), Sync]).await;
        session.run("BEGIN").await;
        session.exchange([parse("", "SELECT $1::int"), bind("", "", &["1"]), Sync]).await;
        session.exchange(run("s")).await;
        session.exchange([bind("", "", &["two"]), Sync]).await;
        session.exchange(run("r")).await;
        assert_eq!(session.exchange([execute("", 0), Sync]).await[0], "ERROR:  34000");
    });
}

#[test]
fn a_portal_has_its_snapshot_though_its_first_rows_read_no_table() {
    with_two(1, async |_, reader, writer| {
        writer.run("CREATE TABLE t (k int); INSERT INTO t VALUES (1)").await;
        reader.run("BEGIN").await;
        let sql = "SELECT 0 UNION ALL SELECT k FROM t";
        reader.exchange([parse("", sql), bind("p", "", &[]), execute("p", 1), Sync]).await;
        writer.run("UPDATE t SET k = 2").await;
        reader.send([execute("p", 0), Sync]);
        assert_eq!(reader.answer().await, "1, SELECT 1");
    });
}

#[test]
fn a_cursor_that_has_failed_can_only_be_closed() {
    with_session(async |session| {
        let declare = "DECLARE c CURSOR FOR SELECT 1 / (2 - n) FROM generate_series(1, 5) n";
        session.run(&format!("BEGIN; {declare}; SAVEPOINT s")).await;
        assert_eq!(session.ask("FETCH 3 FROM c").await, "1, ERROR:  22012");
        assert_eq!(session.ask("ROLLBACK TO s; FETCH c").await, "ROLLBACK, ERROR:  55000");
        session.run("ROLLBACK TO s; CLOSE c").await;
    });
}

#[test]
fn a_cursor_may_not_change_rows() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int); BEGIN").await;
        let declare = "DECLARE c CURSOR FOR WITH gone AS (DELETE FROM t RETURNING k) TABLE gone";
        assert_eq!(session.ask(declare).await, "ERROR:  0A000");
    });
}

#[test]
fn an_application_name_is_cut_short_and_shown_only_while_it_stands() {
    with_session(async |session| {
        let shown = "SELECT length(application_name) FROM pg_stat_activity";
        session.run("SELECT set_config('application_name', repeat('x', 1000), false)").await;
        assert_eq!(value(session, shown).await, "63");
        session.run("RESET ALL").await;
        assert_eq!(value(session, shown).await, "0");
    });
}

#[test]
fn the_isolation_level_cannot_change_under_a_savepoint() {
    with_two(1, async |_, session, other| {
        session.run("CREATE TABLE t (k int)").await;
        session.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s").await;
        let lower = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED";
        assert_eq!(session.ask(lower).await, "ERROR:  25001");
        session.run("ROLLBACK TO s; TABLE t").await;
        other.run("INSERT INTO t VALUES (1)").await;
        assert_eq!(session.ask("TABLE t").await, "SELECT 0");
    });
}

#[test]
fn nor_can_a_transaction_become_writable_under_one() {
    with_session(async |session| {
        session.run("BEGIN READ ONLY; SAVEPOINT s").await;
        assert_eq!(session.ask("SET TRANSACTION READ WRITE").await, "ERROR:  25001");
        session.run("ROLLBACK; BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; SAVEPOINT t").await;
        session.run("ROLLBACK TO s; CREATE TABLE t (k int)").await;
    });
}

#[test]
fn a_client_may_say_that_it_does_not_replicate() {
    with_two(1, async |nodes, _, _| {
        for (value, is_admitted) in [("false", true), ("0", true), ("true", false)] {
            let login = [("user", "baton"), ("replication", value)];
            assert_eq!(nodes[0].connect_with(&login).await.is_ok(), is_admitted, "{value}");
        }
    });
}

#[test]
fn a_chain_takes_the_modes_that_its_rollback_leaves() {
    with_session(async |session| {
        for (ending, read_only) in [
            ("ROLLBACK AND CHAIN", "off"),
            ("COMMIT AND CHAIN", "on"),
            ("SAVEPOINT t; SELECT 1 / 0", "off"),
        ] {
            session.run("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY").await;
            if session.ask(ending).await.contains("ERROR") {
                session.run("COMMIT AND CHAIN").await;
            }
            assert_eq!(value(session, "SHOW transaction_read_only").await, read_only, "{ending}");
            session.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_held_cursor_goes_back_if_its_transaction_is_aborted_during_a_long_fetch() {
    with_two(1, async |_, reader, other| {
        reader.run("CREATE TABLE t (k int)").await;
        reader.run("DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 2000)").await;
        reader.run("BEGIN; INSERT INTO t VALUES (1)").await;
        let id = value(reader, "SELECT pg_current_xact_id()").await;
        reader.set_reading(false);
        reader.start_waiting("FETCH ALL held").await;
        assert_eq!(value(other, &format!("SELECT baton_outcome('{id}')")).await, "aborted");
        reader.set_reading(true);
        assert!(reader.answer().await.ends_with(", ERROR:  40001"));
        assert_eq!(reader.ask("ROLLBACK; FETCH held").await, "ROLLBACK, 1, FETCH 1");
    });
}
