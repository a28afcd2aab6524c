//! Table locks and schema versions.

use std::pin::pin;

use baton_transactions::Isolation::ReadCommitted;
use baton_transactions::TableLock::*;
use baton_transactions::*;

use crate::harness::*;

const TABLE: u64 = 7;

fn change_schema(client: &Client) -> Step<Result<SchemaVersion>> {
    client.run(async |statement, _| statement.transaction().change_schema(TABLE).await)
}

#[test]
fn a_strong_lock_outwaits_a_crowd_of_users_in_one_round_trip() {
    catches(&["users-are-outwaited-in-turn"], async |cluster| {
        let (locker, mut users) = (cluster.client(0).await, Vec::new());
        for node in (0..300).map(|it| 1 + it % 2) {
            let user = users.push_mut(cluster.client(node).await);
            user.lock_table(TABLE, RowExclusive, Wait::Block).await.unwrap();
        }
        let locking = locker.lock_table(TABLE, AccessExclusive, Wait::Block).blocks().await;
        let questions = locker.statistics().questions;
        futures::future::join_all(users.iter().map(Client::commit)).await;
        locking.await.unwrap();
        assert!(locker.statistics().questions < questions + 30, "it has asked about each in turn");
    });
}

#[test]
fn modes_conflict_as_in_postgresql() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        let table = [
            (AccessShare, ".......X"),
            (RowShare, "......XX"),
            (RowExclusive, "....XXXX"),
            (ShareUpdateExclusive, "...XXXXX"),
            (Share, "..XX.XXX"),
            (ShareRowExclusive, "..XXXXXX"),
            (Exclusive, ".XXXXXXX"),
            (AccessExclusive, "XXXXXXXX"),
        ];
        for (held, conflicts) in table {
            for ((asked, _), conflict) in table.into_iter().zip(conflicts.chars()) {
                a.lock_table(TABLE, held, Wait::Block).await.unwrap();
                let expected = (conflict == 'X').then_some(Error::LockNotAvailable);
                let result = b.lock_table(TABLE, asked, Wait::NoWait).await;
                assert_eq!(result.err(), expected, "{held:?} {asked:?}");
                a.commit().await.unwrap();
                b.rollback();
            }
        }
    });
}

#[test]
fn ddl_waits_for_users_and_later_users_see_its_version() {
    near_and_far(async |cluster| {
        let [user, ddl, later] = cluster.clients(ReadCommitted).await;
        let old = user.lock_table(TABLE, AccessShare, Wait::Block).await.unwrap();
        let locking = ddl.lock_table(TABLE, AccessExclusive, Wait::Block).blocks().await;
        let reading = later.lock_table(TABLE, AccessShare, Wait::Block).blocks().await;
        // It goes ahead of the lock that is waiting for it.
        assert_eq!(user.lock_table(TABLE, RowExclusive, Wait::Block).await, Ok(old));
        assert_eq!(user.lock_table(TABLE, Exclusive, Wait::Block).await, Ok(old));
        user.commit().await.unwrap();
        assert_eq!(locking.await, Ok(old));
        let new = change_schema(&ddl).await.unwrap();
        assert_ne!(new, old);
        ddl.commit().await.unwrap();
        assert_eq!(reading.await, Ok(new));
    });
}

#[test]
fn a_schema_change_that_is_rolled_back_leaves_the_version_and_the_table_free() {
    near_and_far(async |cluster| {
        let [ddl, user] = cluster.clients(ReadCommitted).await;
        let old = ddl.lock_table(TABLE, AccessShare, Wait::Block).await.unwrap();
        let savepoint = ddl.transaction().savepoint();
        ddl.lock_table(TABLE, AccessExclusive, Wait::Block).await.unwrap();
        let new = change_schema(&ddl).await.unwrap();
        assert_eq!(ddl.lock_table(TABLE, AccessShare, Wait::Block).await, Ok(new));
        let reading = user.lock_table(TABLE, AccessShare, Wait::Block).blocks().await;
        ddl.rollback_to(savepoint).await.unwrap();
        assert_eq!(reading.await, Ok(old));
        assert_eq!(ddl.lock_table(TABLE, AccessShare, Wait::Block).await, Ok(old));
    });
}

#[test]
fn of_two_upgrades_the_second_is_the_victim() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        for client in [&a, &b] {
            client.lock_table(TABLE, AccessShare, Wait::Block).await.unwrap();
        }
        let first = a.lock_table(TABLE, AccessExclusive, Wait::Block).blocks().await;
        assert_eq!(b.lock_table(TABLE, AccessExclusive, Wait::Block).await, Err(Error::Deadlock));
        b.rollback();
        first.await.unwrap();
    });
}

#[test]
fn a_user_that_is_about_to_pass_a_change_is_in_no_deadlock_with_it() {
    near_and_far(async |cluster| {
        let [sharer, ddl, user] = cluster.clients(ReadCommitted).await;
        sharer.lock_table(TABLE, Share, Wait::Block).await.unwrap();
        let changing = ddl.lock_table(TABLE, AccessExclusive, Wait::Block).blocks().await;
        user.lock_table(TABLE, AccessShare, Wait::Block).await.unwrap();
        // It looks for a deadlock after the change has the table, and before it looks for a holder.
        user.connection.set_timeouts(Timeouts { lock: None, deadlock: millis(170) });
        let sharing = user.lock_table(TABLE, Share, Wait::Block).blocks().await;
        baton_host::sleep(millis(30)).await;
        sharer.commit().await.unwrap();
        sharing.await.unwrap();
        user.commit().await.unwrap();
        changing.await.unwrap();
    });
}

/// The others have waited long, and so one of them is always in the middle of another look.
#[test]
fn a_long_deadlock_through_a_table_gets_its_victim_at_once() {
    near_and_far(async |cluster| {
        let [user, ddl] = cluster.clients(ReadCommitted).await;
        let ring: [_; 6] = cluster.clients(ReadCommitted).await;
        for (at, client) in (10..).zip(&ring) {
            assert_eq!(client.insert(at, 0).await, Ok(Inserted::Done));
        }
        user.lock_table(TABLE, RowExclusive, Wait::Block).await.unwrap();
        ddl.lock_table(TABLE + 1, AccessExclusive, Wait::Block).await.unwrap();
        let _changing = ddl.lock_table(TABLE, AccessExclusive, Wait::Block).blocks().await;
        let _reading = ring[0].lock_table(TABLE + 1, AccessShare, Wait::Block).blocks().await;
        let mut following = Vec::new();
        for (before, client) in (10..).zip(&ring[1..]) {
            following.push(client.insert(before, 0).blocks().await);
        }
        baton_host::sleep(millis(3000)).await;
        let closing = baton_host::timeout(millis(1500), user.insert(15, 0)).await;
        assert_eq!(closing.ok(), Some(Err(Error::Deadlock)));
    });
}

/// Each payer would take the place of the last in the cycle, so it is the change that must go.
#[test]
fn a_change_that_holds_up_a_queue_which_it_waits_for_is_the_only_victim() {
    for is_spared in [false, true] {
        near_and_far(async move |cluster| {
            let [ddl, user, first, second] = cluster.clients(ReadCommitted).await;
            let deadlock = millis(if is_spared { 60_000 } else { 1000 });
            ddl.connection.set_timeouts(Timeouts { lock: None, deadlock });
            user.lock_table(TABLE, RowExclusive, Wait::Block).await.unwrap();
            let changing = ddl.lock_table(TABLE, Share, Wait::Block).blocks().await;
            assert_eq!(first.insert(10, 0).await, Ok(Inserted::Done));
            let next = second.insert(10, 0).blocks().await;
            let last = user.insert(10, 0).blocks().await;
            baton_host::sleep(millis(2000)).await;
            let paying = first.lock_table(TABLE, RowExclusive, Wait::Block);
            if is_spared {
                let paid = baton_host::timeout(millis(1500), paying).await;
                return assert_eq!(paid.ok(), Some(Err(Error::Deadlock)));
            }
            let changed = baton_host::timeout(millis(1500), changing).await;
            assert_eq!(changed.ok(), Some(Err(Error::Deadlock)));
            ddl.rollback();
            paying.await.unwrap();
            first.commit().await.unwrap();
            assert!(next.await.is_ok() && last.await.is_ok());
        });
    }
}

#[test]
fn a_weak_lock_needs_no_other_node() {
    catches(&[], async |cluster| {
        let [ddl, user] = cluster.clients(ReadCommitted).await;
        ddl.lock_table(TABLE, AccessExclusive, Wait::Block).await.unwrap();
        let version = change_schema(&ddl).await;
        ddl.commit().await.unwrap();
        assert_eq!(user.lock_table(TABLE, RowExclusive, Wait::Block).await, version);
        user.rollback();
        baton_host::sleep(millis(10)).await;
        let at_once = user.run(async |statement, _| {
            let locking = statement.transaction().lock_table(TABLE, RowExclusive, Wait::Block);
            futures::FutureExt::now_or_never(locking).expect("it does not wait")
        });
        assert_eq!(at_once.await, version);
    });
}

#[test]
fn a_table_that_is_locked_again_and_again_holds_up_no_user_of_another() {
    catches(&[], async |cluster| {
        let [locker, user] = cluster.clients(ReadCommitted).await;
        change_schema(&locker).await.unwrap();
        let mut at_once = Vec::new();
        for _ in 0..10 {
            locker.lock_table(TABLE, Exclusive, Wait::Block).await.unwrap();
            locker.commit().await.unwrap();
            for table in [TABLE - 1, TABLE + 1] {
                let using = user.run(async move |statement, _| {
                    let transaction = statement.transaction();
                    let mut locking = pin!(transaction.lock_table(table, RowShare, Wait::Block));
                    let is_ready = futures::poll!(&mut locking).is_ready();
                    if is_ready { Ok(true) } else { locking.await.and(Ok(false)) }
                });
                at_once.push(using.await.unwrap());
            }
            user.rollback();
            baton_host::sleep(millis(10)).await;
        }
        assert!(at_once.ends_with(&[true; 6]), "{at_once:?}");
    });
}

#[test]
fn ddl_does_not_wait_for_a_dead_user() {
    catches(&[], async |cluster| {
        let [user, ddl] = cluster.clients(ReadCommitted).await;
        user.lock_table(TABLE, RowExclusive, Wait::Block).await.unwrap();
        let locking = ddl.lock_table(TABLE, Share, Wait::Block).blocks().await;
        user.machine.pause();
        assert_eq!(locking.await, Ok(SchemaVersion::default()));
    });
}
