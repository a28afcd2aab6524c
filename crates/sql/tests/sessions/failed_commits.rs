//! The error of an implicit commit stands in place of the last statement's replies. The client then
//! believes that this statement has failed, so nothing that it did may last.

use baton_sql::Request::Sync;

use crate::harness::*;

/// Its deferred foreign key fails at the commit.
const DOOMED: &str = "INSERT INTO child VALUES (2)";

fn story(tell: impl AsyncFn(&mut Connection, bool) + Copy + 'static) {
    for is_simple in [false, true] {
        with_session(async move |session| {
            let setup = "
                CREATE TABLE parent (id int PRIMARY KEY);
                CREATE TABLE child (parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
                DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 2000)";
            session.run(setup).await;
            tell(session, is_simple).await;
        });
    }
}

/// What the client hears of `last`, when it is the last statement before a commit that fails.
async fn before_failure(session: &mut Connection, is_simple: bool, last: &str) -> String {
    match is_simple {
        true => session.send([query(&format!("{DOOMED}; {last}"))]),
        false => session.send(pipeline(&[DOOMED, last])),
    }
    session.answer().await.trim_start_matches("INSERT 0 1, ").to_owned()
}

#[test]
fn its_notices_still_come() {
    story(async |session, is_simple| {
        let last = "DO $$ BEGIN RAISE NOTICE 'one'; RAISE WARNING 'two'; END $$";
        let heard = before_failure(session, is_simple, last).await;
        assert_eq!(heard, "NOTICE:  00000, WARNING:  01000, ERROR:  23503");
    });
}

#[test]
fn a_held_cursor_stays_where_it_was() {
    story(async |session, is_simple| {
        for last in ["FETCH 3 held", "MOVE 3 held", "CLOSE held", "CLOSE ALL"] {
            assert_eq!(before_failure(session, is_simple, last).await, "ERROR:  23503");
        }
        // The first rows of a long result have been sent, but the client discards them.
        let long = before_failure(session, is_simple, "FETCH ALL held").await;
        assert!(long.starts_with("1, 2, ") && long.ends_with(", ERROR:  23503"));
        assert!(!long.contains("FETCH"));
        assert_eq!(session.ask("FETCH held").await, "1, FETCH 1");
    });
}

#[test]
fn so_does_one_that_is_read_as_a_portal() {
    story(async |session, _| {
        session.send([parse("", DOOMED), bind("", "", &[]), execute("", 0)]);
        session.send([execute("held", 2), Sync]);
        assert_eq!(session.answer().await, "INSERT 0 1, ERROR:  23503");
        assert_eq!(session.ask("FETCH held").await, "1, FETCH 1");
    });
}

#[test]
fn an_earlier_fetch_keeps_its_rows_and_its_effect() {
    story(async |session, _| {
        session.send(pipeline(&["FETCH 2 held", DOOMED]));
        assert_eq!(session.answer().await, "1, 2, FETCH 2, ERROR:  23503");
        assert_eq!(session.ask("FETCH held").await, "3, FETCH 1");
    });
}

#[test]
fn a_statement_is_neither_prepared_nor_deallocated() {
    story(async |session, is_simple| {
        let prepare = "PREPARE one AS SELECT 1";
        assert_eq!(before_failure(session, is_simple, prepare).await, "ERROR:  23503");
        session.run(prepare).await;
        assert_eq!(before_failure(session, is_simple, "DEALLOCATE one").await, "ERROR:  23503");
        assert_eq!(session.ask("EXECUTE one").await, "1, SELECT 1");
    });
}

#[test]
fn a_session_ends_if_it_cannot_know_its_advisory_locks() {
    const FATAL: &str = "FATAL:  57P01, <closed>";
    story(async |session, is_simple| {
        let take = "SELECT pg_try_advisory_lock(7)";
        assert_eq!(before_failure(session, is_simple, take).await, FATAL);
    });
    story(async |session, is_simple| {
        session.run("SELECT pg_advisory_lock(7)").await;
        for harmless in ["SELECT 1", "SELECT pg_advisory_xact_lock(8)"] {
            assert_eq!(before_failure(session, is_simple, harmless).await, "ERROR:  23503");
        }
        let release = "SELECT pg_advisory_unlock(7)";
        assert_eq!(before_failure(session, is_simple, release).await, FATAL);
    });
}
