//! What each isolation level prevents and allows, by the names that Adya gave the anomalies.

use baton_transactions::Isolation::{ReadCommitted, RepeatableRead, Serializable};
use baton_transactions::*;

use crate::harness::*;

const READS_CHANGED: Result<(), CommitError> = Err(CommitError::Aborted(Error::ReadsChanged));

#[test]
fn writes_to_two_rows_keep_one_order() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        assert_eq!(a.set(1, 11).await, WRITTEN);
        let waiting = b.set(1, 12).blocks().await;
        assert_eq!(a.set(2, 21).await, WRITTEN);
        a.commit().await.unwrap();
        assert_eq!(waiting.await, WRITTEN);
        assert_eq!(cluster.table(2).await, [(1, 11), (2, 21)]);
        assert_eq!(b.set(2, 22).await, WRITTEN);
        b.commit().await.unwrap();
        assert_eq!(cluster.table(2).await, [(1, 12), (2, 22)]);
    });
}

#[test]
fn aborted_and_intermediate_writes_are_never_read() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        assert_eq!(a.set(1, 101).await, WRITTEN);
        assert_eq!(b.get(1).await, Ok(Some(10)));
        a.rollback();
        assert_eq!(b.get(1).await, Ok(Some(10)));
        for value in [102, 11] {
            assert_eq!(a.set(1, value).await, WRITTEN);
            assert_eq!(b.get(1).await, Ok(Some(10)));
        }
        a.commit().await.unwrap();
        assert_eq!(b.get(1).await, Ok(Some(11)));
    });
}

#[test]
fn repeatable_read_keeps_its_snapshot() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(RepeatableRead).await;
        assert_eq!(a.get(1).await, Ok(Some(10)));
        assert_eq!(b.insert(3, 30).await, Ok(Inserted::Done));
        assert_eq!(b.delete(2).await, WRITTEN);
        b.commit().await.unwrap();
        // Far more versions than a cell holds, over many rounds of pruning.
        for _ in 0..300 {
            assert_eq!(b.add(1, 1).await, WRITTEN);
            b.commit().await.unwrap();
        }
        assert_eq!(a.scan().await, Ok(vec![(1, 10), (2, 20)]));
        assert_eq!(a.set(3, 0).await, Ok(Found::Absent));
        assert_eq!(a.set(2, 0).await, Err(Error::ConcurrentUpdate));
        assert_eq!(a.set(1, 0).await, Err(Error::ConcurrentUpdate));
        let Ok(Inserted::Duplicate(duplicate)) = a.insert(3, 0).await else { panic!("inserted") };
        assert!(duplicate.after_snapshot);
    });
}

#[test]
fn an_update_after_a_wait_is_rechecked_or_refused() {
    near_and_far(async |cluster| {
        let [a, b, c] = cluster.clients(ReadCommitted).await;
        c.begin(RepeatableRead);
        assert_eq!(a.add(1, 1).await, WRITTEN);
        let refused = c.add(1, 100).blocks().await;
        let rechecked = b.lock(1, RowLock::Update, Wait::Block).blocks().await;
        a.commit().await.unwrap();
        assert_eq!(refused.await, Err(Error::ConcurrentUpdate));
        c.rollback();
        assert_eq!(rechecked.await, Ok(Found::Row(Locked { value: row(11), changed: true })));
    });
}

#[test]
fn a_waiter_goes_ahead_unchanged_if_the_holder_aborts() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(RepeatableRead).await;
        assert_eq!(a.delete(1).await, WRITTEN);
        let waiting = b.lock(1, RowLock::Update, Wait::Block).blocks().await;
        a.rollback();
        assert_eq!(waiting.await, Ok(Found::Row(Locked { value: row(10), changed: false })));
    });
}

#[test]
fn a_waiter_follows_its_row_and_not_its_key() {
    near_and_far(async |cluster| {
        let [a, b, c] = cluster.clients(ReadCommitted).await;
        assert_eq!(
            a.change(1, by_key(RowLock::Update), Change::Move(key(7).into())).await,
            WRITTEN
        );
        assert_eq!(a.delete(2).await, WRITTEN);
        assert_eq!(a.insert(2, 99).await, Ok(Inserted::Done));
        let moved = b.lock(1, RowLock::Update, Wait::Block).blocks().await;
        let replaced = c.lock(2, RowLock::Update, Wait::Block).blocks().await;
        a.commit().await.unwrap();
        assert!(matches!(moved.await, Ok(Found::Moved(to, _)) if to == key(7)));
        assert_eq!(replaced.await, Ok(Found::Absent));

        assert_eq!(
            a.change(2, by_key(RowLock::Update), Change::Move(key(8).into())).await,
            WRITTEN
        );
        assert_eq!(a.insert(2, 98).await, Ok(Inserted::Done));
        let replaced = c.lock(2, RowLock::Update, Wait::Block).blocks().await;
        a.commit().await.unwrap();
        assert!(matches!(replaced.await, Ok(Found::Moved(to, _)) if to == key(8)));
    });
}

#[test]
fn a_write_by_key_waits_for_whoever_brings_its_row_back() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        let shift = async |from, to| {
            let leave = Change::Move(key(to).into());
            assert_eq!(a.change(from, by_key(RowLock::Update), leave).await, WRITTEN);
            assert_eq!(a.insert(to, 10).await, Ok(Inserted::Done));
        };
        let statement = b.run(async |it, _| it.snapshot().await.map(|_| it.clone())).await.unwrap();
        shift(1, 7).await;
        a.commit().await.unwrap();
        shift(7, 1).await;
        let waiting = b.run(async move |_, tree| add(&statement, tree, 1, Sight::ByKey, 1).await);
        let waiting = waiting.blocks().await;
        a.commit().await.unwrap();
        assert_eq!(waiting.await, WRITTEN);
        assert_eq!(b.get(1).await, Ok(Some(11)));
    });
}

#[test]
fn a_write_by_key_does_not_follow_a_row_to_another_key() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        assert_eq!(
            a.change(1, by_key(RowLock::Update), Change::Move(key(7).into())).await,
            WRITTEN
        );
        assert_eq!(a.insert(7, 10).await, Ok(Inserted::Done));
        let waiting = b.run(async |statement, tree| {
            statement.snapshot().await?;
            add(statement, tree, 1, Sight::ByKey, 1).await
        });
        let waiting = waiting.blocks().await;
        a.commit().await.unwrap();
        assert_eq!(waiting.await, Ok(Found::Absent));
    });
}

#[test]
fn an_insert_waits_for_its_rival_and_an_update_does_not() {
    near_and_far(async |cluster| {
        let [a, b, c] = cluster.clients(ReadCommitted).await;
        assert_eq!(a.insert(3, 30).await, Ok(Inserted::Done));
        let second = b.insert(3, 31).blocks().await;
        assert_eq!(c.set(3, 0).await, Ok(Found::Absent));
        a.rollback();
        assert_eq!(second.await, Ok(Inserted::Done));
        let third = c.insert(3, 32).blocks().await;
        b.commit().await.unwrap();
        let found = Duplicate { value: row(31), already_written: false, after_snapshot: false };
        assert_eq!(third.await, Ok(Inserted::Duplicate(found)));
    });
}

#[test]
fn a_statement_does_not_see_or_rewrite_its_own_writes() {
    near_and_far(async |cluster| {
        let [a] = cluster.clients(ReadCommitted).await;
        let twice = a.run(async |statement, tree| {
            assert_eq!(add(statement, tree, 1, Sight::Snapshot, 1).await, WRITTEN);
            assert_eq!(
                statement.get(tree, &key(1), Sight::Snapshot).await?.unwrap().value,
                row(10)
            );
            assert_eq!(statement.get(tree, &key(1), Sight::Latest).await?.unwrap().value, row(11));
            add(statement, tree, 1, Sight::Snapshot, 1).await
        });
        assert!(matches!(twice.await, Ok(Found::AlreadyWritten(_))));
        assert_eq!(a.get(1).await, Ok(Some(11)));
    });
}

async fn write_skew(cluster: &Cluster, isolation: Isolation) -> Result<(), CommitError> {
    let [a, b] = cluster.clients(isolation).await;
    assert_eq!((a.get(2).await, b.get(1).await), (Ok(Some(20)), Ok(Some(10))));
    assert_eq!((a.set(1, 10).await, b.set(2, 20).await), (WRITTEN, WRITTEN));
    a.commit().await.unwrap();
    b.commit().await
}

#[test]
fn only_serializable_prevents_write_skew() {
    let story = async |cluster| {
        assert_eq!(write_skew(&cluster, RepeatableRead).await, Ok(()));
        assert_eq!(write_skew(&cluster, Serializable).await, READS_CHANGED);
    };
    near_and_far(story);
    catches(&["serializable-reads-not-checked"], story);
}

#[test]
fn serializable_prevents_phantoms_even_if_both_commit_at_once() {
    near_and_far(async |cluster| {
        for round in 0..10 {
            let [a, b] = cluster.clients(Serializable).await;
            assert_eq!(a.scan().await, b.scan().await);
            assert_eq!(a.insert(100 + round, 0).await, Ok(Inserted::Done));
            assert_eq!(b.insert(200 + round, 0).await, Ok(Inserted::Done));
            let both = futures::future::join(a.commit(), b.commit()).await;
            assert!(both == (Ok(()), READS_CHANGED) || both == (READS_CHANGED, Ok(())), "{both:?}");
        }
    });
}

#[test]
fn serializable_transactions_on_different_rows_both_commit() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(Serializable).await;
        assert_eq!((a.get(1).await, b.get(2).await), (Ok(Some(10)), Ok(Some(20))));
        assert_eq!((a.add(1, 1).await, b.add(2, 1).await), (WRITTEN, WRITTEN));
        assert_eq!((a.commit().await, b.commit().await), (Ok(()), Ok(())));
    });
}

#[test]
fn a_serializable_transaction_that_only_locks_is_not_checked() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(Serializable).await;
        let locked = a.lock(1, RowLock::KeyShare, baton_transactions::Wait::Block).await;
        assert!(matches!(locked, Ok(Found::Row(_))));
        assert_eq!(b.set(1, 11).await, WRITTEN);
        assert_eq!((b.commit().await, a.commit().await), (Ok(()), Ok(())));
    });
}

#[test]
fn a_key_share_lock_passes_a_change_of_key_from_before_its_snapshot() {
    near_and_far(async |cluster| {
        let [oldest, locker] = cluster.clients(RepeatableRead).await;
        let writer = cluster.client(0).await;
        let update_often = async || {
            for value in 0..50 {
                assert_eq!(writer.set(1, value).await, WRITTEN);
                writer.commit().await.unwrap();
            }
        };
        // It keeps the row's history from being pruned.
        assert_eq!(oldest.get(2).await, Ok(Some(20)));
        let rekey = baton_transactions::Change::Put(row(11));
        assert_eq!(writer.change(1, by_key(RowLock::Update), rekey).await, WRITTEN);
        writer.commit().await.unwrap();
        update_often().await;
        assert_eq!(locker.get(1).await, Ok(Some(49)));
        update_often().await;
        let locked = locker.lock(1, RowLock::KeyShare, baton_transactions::Wait::Block).await;
        assert!(locked.is_ok(), "a change of key from before the snapshot refused the lock");
        let locked = oldest.lock(1, RowLock::KeyShare, baton_transactions::Wait::Block).await;
        assert_eq!(locked, Err(Error::ConcurrentUpdate));
    });
}

#[test]
fn a_key_that_was_read_as_free_fails_serialization_and_not_uniqueness() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(Serializable).await;
        assert_eq!((a.get(3).await, b.get(3).await), (Ok(None), Ok(None)));
        assert_eq!(a.insert(3, 1).await, Ok(Inserted::Done));
        a.commit().await.unwrap();
        assert_eq!(b.insert(3, 2).await, Err(Error::ReadsChanged));
    });
}

#[test]
fn a_statement_sees_every_commit_acknowledged_before_it() {
    catches(&["rule-20-spare-snapshot"], async |cluster| {
        let [writer, reader] = cluster.clients(ReadCommitted).await;
        let old = cluster.client(1).await;
        old.begin(RepeatableRead);
        assert_eq!(old.get(1).await, Ok(Some(10)));
        assert_eq!(writer.set(1, 11).await, WRITTEN);
        writer.commit().await.unwrap();
        assert_eq!(reader.get(1).await, Ok(Some(11)));
    });
}

#[test]
fn a_snapshot_past_its_age_limit_gets_an_error_and_no_wrong_answer() {
    catches(&["rule-21-prune-without-mark"], async |mut cluster| {
        cluster.config.max_snapshot_age = millis(300);
        cluster.cold_start().await;
        let [old, writer] = cluster.clients(RepeatableRead).await;
        assert_eq!(old.get(1).await, Ok(Some(10)));
        assert_eq!(writer.delete(2).await, WRITTEN);
        writer.commit().await.unwrap();
        baton_host::sleep(millis(1000)).await;
        assert_eq!(old.get(2).await, Err(Error::SnapshotTooOld));
    });
}
