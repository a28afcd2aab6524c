//! Snapshots and row locks, against what another node does meanwhile.

use std::time::Duration;

use baton_sim::checks::Checker;
use baton_sim::sql::{self, Failure, Query, Session, Statement};
use baton_sim::{Scenario, Stack};

use crate::stage::*;

/// Puts enough rows between the others to split every leaf.
const WEDGE: &str = "INSERT INTO t SELECT generate_series(2000, 6000) * 5 + 1";

async fn run(session: &mut Session, sql: &str) {
    session.patience = Duration::from_secs(5);
    session.query(&Query::new(sql), &[]).await.unwrap();
}

fn forgetful(seed: u64) -> Scenario {
    Scenario {
        snapshot_lifetime: Duration::from_millis(10),
        ..Scenario::story(Stack::Sql, 2, seed)
    }
}

/// Each old snapshot looks for one row that has been deleted and pruned, after `reshape` has split
/// or merged the leaves, in a transaction that began with `prepare`. It may be refused, and may not be told that the row was never there.
async fn old_snapshots_meet_pruned_rows(stage: &Stage, prepare: &str, reshape: &str) {
    let mut writer = sql::connect(stage, Some(0)).await;
    run(&mut writer, "CREATE TABLE t (id int PRIMARY KEY)").await;
    run(&mut writer, "INSERT INTO t SELECT generate_series(1, 400) * 100").await;
    let mut reshaper = sql::connect(stage, Some(0)).await;
    run(&mut reshaper, "BEGIN").await;
    run(&mut reshaper, prepare).await;
    let mut readers = Vec::new();
    for id in (11_000..30_000).step_by(1000) {
        let mut reader = sql::connect(stage, Some(1)).await;
        run(&mut reader, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        run(&mut reader, "SELECT 1").await;
        readers.push((id, reader));
    }
    run(&mut writer, "DELETE FROM t WHERE id % 1000 = 0").await;
    millis(3000).await;
    run(&mut reshaper, reshape).await;
    run(&mut reshaper, "COMMIT").await;
    millis(3000).await;
    for (id, mut reader) in readers {
        let found = reader.query(&Query::new("SELECT id FROM t WHERE id = $1").bind(id), &[]).await;
        assert_eq!(found.as_ref().map_err(Failure::code), Err(Some("40001")), "row {id}");
    }
}

#[test]
fn a_split_keeps_the_mark_of_what_was_pruned() {
    let story = async |stage: &Stage| {
        old_snapshots_meet_pruned_rows(stage, "SELECT 1", WEDGE).await;
    };
    tell_once(forgetful(0), story);
    expose_in("rule-21-split-forgets-pruned-mark", forgetful, story);
}

#[test]
fn a_merge_keeps_the_mark_of_what_was_pruned() {
    let story = async |stage: &Stage| {
        old_snapshots_meet_pruned_rows(stage, WEDGE, "ROLLBACK").await;
    };
    tell_once(forgetful(0), story);
    expose_in("rule-21-merge-forgets-pruned-mark", forgetful, story);
}

async fn a_parent_is_deleted_while_a_child_is_uncommitted(stage: &Stage) {
    let (mut adopter, mut deleter) =
        (sql::connect(stage, Some(0)).await, sql::connect(stage, Some(1)).await);
    for sql in ["INSERT INTO parents VALUES (1)", "BEGIN", "INSERT INTO children VALUES (0, 1)"] {
        run(&mut adopter, sql).await;
    }
    let commit = async {
        millis(50).await;
        run(&mut adopter, "COMMIT").await;
    };
    let delete = Query::new("DELETE FROM parents");
    let (deleted, ()) = futures::join!(deleter.query(&delete, &["23503"]), commit);
    assert_eq!(deleted.as_ref().map_err(Failure::code), Err(Some("23503")));
    run(&mut adopter, "DELETE FROM children").await;
}

#[test]
fn a_foreign_key_locks_its_parent_across_nodes() {
    let story = a_parent_is_deleted_while_a_child_is_uncommitted;
    tell(Stack::Sql, 2, story);
    expose("rule-22-parent-not-locked", Stack::Sql, 2, story);
}

#[test]
fn a_concurrent_index_keeps_no_entry_that_an_old_writer_has_made_stale() {
    tell(Stack::Sql, 3, async |stage| {
        let mut old = sql::connect(stage, Some(0)).await;
        let (mut builder, mut new) =
            (sql::connect(stage, Some(1)).await, sql::connect(stage, Some(2)).await);
        run(&mut old, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
        for sql in
            ["INSERT INTO t VALUES (1, 0), (2, 0)", "BEGIN", "UPDATE t SET n = 9 WHERE id = 2"]
        {
            run(&mut old, sql).await;
        }
        let write = async {
            millis(50).await;
            run(&mut new, "UPDATE t SET n = 1 WHERE id = 1").await;
            run(&mut old, "UPDATE t SET n = 2 WHERE id = 1").await;
            run(&mut old, "COMMIT").await;
        };
        futures::join!(run(&mut builder, "CREATE INDEX CONCURRENTLY ON t (n)"), write);
        let ids = new.query(&Query::new("SELECT id FROM t WHERE n >= 0 ORDER BY n"), &[]).await;
        assert_eq!(ids.unwrap(), [["1"], ["2"]]);
    });
}

/// Node 0's own sessions may pass a lock whose commit waits for its tick. Node 1's may not.
async fn a_share_lock_is_passed_locally_while_its_tick_is_late(stage: &Stage) {
    let mut locker = sql::connect(stage, Some(0)).await;
    let (mut passer, mut remote) =
        (sql::connect(stage, Some(0)).await, sql::connect(stage, Some(1)).await);
    let (begin, commit) = (Statement::plain("BEGIN"), [Statement::plain("COMMIT")]);
    let [locking, passing, writing, reading] =
        [&locker, &passer, &remote, &remote].map(Session::begin_attempt);
    let pass = [begin.clone(), Statement::write(passing, 0, ""), Statement::plain("ROLLBACK")];
    passer.send(passer.begin_attempt(), &[Statement::read(0, "")], false).await.unwrap();
    let opening = [begin, Statement::read(0, "FOR SHARE"), Statement::write(locking, 63, "")];
    locker.send(locking, &opening, false).await.unwrap();

    // Holds the connection on which the commit asks for its tick, and no other.
    let to_storage = stage.machine(0).link_to(stage.storage);
    let _ = futures::join!(
        async {
            millis(5).await;
            to_storage.hold_large_writes(1);
            millis(2).await;
            to_storage.hold_large_writes(usize::MAX);
        },
        async {
            millis(5).await;
            locker.send(locking, &commit, true).await
        },
        async {
            millis(10).await;
            passer.send(passing, &pass, false).await
        },
        async {
            millis(20).await;
            remote.send(writing, &[Statement::write(writing, 0, "")], true).await.unwrap();
            remote.send(reading, &[Statement::read(63, "")], false).await
        },
        async {
            millis(80).await;
            to_storage.heal();
        }
    );
}

#[test]
fn a_lock_holds_other_nodes_off_until_its_commit_has_a_timestamp() {
    let scenario = |seed| Scenario { workers: 1, ..Scenario::story(Stack::Sql, 2, seed) };
    let story = a_share_lock_is_passed_locally_while_its_tick_is_late;
    (0..3).for_each(|seed| tell_once(scenario(seed), story));
    let violation = expose_in("rule-22-queued-commit-loses-its-lock", scenario, story);
    assert!(matches!(violation.checker, Checker::Isolation | Checker::Visibility), "{violation}");
}
