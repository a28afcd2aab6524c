//! Row locks and advisory locks: conflicts, queues, timeouts and deadlocks.

use std::cell::Cell;
use std::rc::Rc;

use baton_transactions::Isolation::{ReadCommitted, RepeatableRead};
use baton_transactions::RowLock::{KeyShare, NoKeyUpdate, Share, Update};
use baton_transactions::*;
use futures::future::join_all;

use crate::harness::*;

fn locked(number: i64) -> Result<Found<Locked>> {
    Ok(Found::Row(Locked { value: row(number), changed: false }))
}

#[test]
fn modes_conflict_as_in_postgresql() {
    let story = async |cluster: Cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        let table = [(KeyShare, "...X"), (Share, "..XX"), (NoKeyUpdate, ".XXX"), (Update, "XXXX")];
        for (held, conflicts) in table {
            for ((asked, _), conflict) in table.into_iter().zip(conflicts.chars()) {
                assert_eq!(a.lock(1, held, Wait::Block).await, locked(10));
                let expected = if conflict == 'X' { Ok(Found::Skipped) } else { locked(10) };
                assert_eq!(
                    b.lock(1, asked, Wait::SkipLocked).await,
                    expected,
                    "{held:?} {asked:?}"
                );
                a.commit().await.unwrap();
                b.rollback();
            }
        }
    };
    near_and_far(story);
    catches(&["rule-22-lock-not-in-block"], story);
}

#[test]
fn a_key_share_lock_survives_updates_and_stops_a_delete() {
    near_and_far(async |cluster| {
        let [child, parent] = cluster.clients(RepeatableRead).await;
        assert_eq!(parent.set(1, 11).await, WRITTEN);
        assert_eq!(child.lock(1, KeyShare, Wait::Block).await, locked(10));
        parent.commit().await.unwrap();
        assert_eq!(child.lock(1, KeyShare, Wait::Block).await, locked(10));
        assert_eq!(parent.lock(1, Update, Wait::NoWait).await, Err(Error::LockNotAvailable));
        let deleting = parent.change(1, by_key(NoKeyUpdate), Change::Delete).blocks().await;
        child.commit().await.unwrap();
        assert_eq!(deleting.await, WRITTEN);
    });
}

#[test]
fn waiters_are_served_in_order_of_arrival() {
    near_and_far(async |cluster| {
        let clients: [_; 4] = cluster.clients(ReadCommitted).await;
        assert_eq!(clients[0].add(1, 1).await, WRITTEN);
        let mut waiting = Vec::new();
        for client in &clients[1..] {
            waiting.push(client.add(1, 1).blocks().await);
        }
        for (holder, next) in clients.iter().zip(waiting) {
            holder.commit().await.unwrap();
            assert_eq!(next.await, WRITTEN);
        }
    });
}

#[test]
fn a_holder_upgrades_past_the_queue() {
    near_and_far(async |cluster| {
        let [holder, waiter] = cluster.clients(ReadCommitted).await;
        assert_eq!(holder.lock(1, Share, Wait::Block).await, locked(10));
        let waiting = waiter.add(1, 1).blocks().await;
        assert_eq!(holder.add(1, 100).await, WRITTEN);
        holder.commit().await.unwrap();
        assert_eq!(waiting.await, WRITTEN);
        assert_eq!(waiter.get(1).await, Ok(Some(111)));
    });
}

#[test]
fn more_sharers_than_a_cell_holds_take_turns() {
    near_and_far_ungrouped(async |cluster| {
        let clients: [_; 40] = cluster.clients(ReadCommitted).await;
        let share = async |client: &Client| {
            assert_eq!(client.lock(1, KeyShare, Wait::Block).await, locked(10));
            baton_host::sleep(millis(100)).await;
            client.commit().await.unwrap();
        };
        join_all(clients.iter().map(share)).await;
        assert!(baton_simhost::times_reached("cell-full-of-lockers") > 0);
    });
}

#[test]
fn sharers_that_fill_a_cell_can_each_update_its_row() {
    near_and_far_ungrouped(async |cluster| {
        let clients: [_; 40] = cluster.clients(ReadCommitted).await;
        let pay = async |client: &Client| {
            assert!(matches!(client.lock(1, KeyShare, Wait::Block).await, Ok(Found::Row(_))));
            baton_host::sleep(millis(300)).await;
            for _ in 0..2 {
                assert_eq!(client.add(1, 1).await, WRITTEN);
            }
            client.commit().await.unwrap();
        };
        join_all(clients.iter().map(pay)).await;
        assert!(baton_simhost::times_reached("cell-full-of-lockers") > 0);
        assert_eq!(clients[0].get(1).await, Ok(Some(90)));
    });
}

#[test]
fn a_crowd_on_one_node_does_not_starve_another_node() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(2).await;
        let (done, crowd_commits) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(0)));
        let mut crowd = Vec::new();
        for _ in 0..20 {
            let (done, commits, tree) = (done.clone(), crowd_commits.clone(), cluster.tree);
            crowd.push(cluster.client(0).await.call(async move |connection| {
                while !done.get() {
                    let transaction = connection.begin(ReadCommitted);
                    assert_eq!(
                        add(&transaction.statement(), tree, 1, Sight::ByKey, 1).await,
                        WRITTEN
                    );
                    baton_host::sleep(millis(3)).await;
                    transaction.commit().await.unwrap();
                    commits.update(|count| count + 1);
                }
            }));
        }
        let loner = cluster.client(1).await;
        for _ in 0..10 {
            let before = crowd_commits.get();
            assert_eq!(loner.add(1, 1).await, WRITTEN);
            assert!(crowd_commits.get() - before <= 45, "it waited for more than two turns");
            loner.commit().await.unwrap();
        }
        done.set(true);
        join_all(crowd).await;
        assert_eq!(loner.get(1).await, Ok(Some(20 + crowd_commits.get())));
    });
}

#[test]
fn slow_pipelines_overtake_a_waiter_only_a_few_times() {
    near_and_far(async |cluster| {
        let (done, commits) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(0)));
        // Its value is in overflow, so that a writer must let go of the leaf before it can lock.
        let rewrite = async |statement: &Statement, tree| {
            let grow = |old: Current<'_>| {
                Ok::<_, Error>(Change::Put(row(number(old.value) + 1).repeat(30)))
            };
            statement.change(tree, &key(1), by_key(NoKeyUpdate), grow).await
        };
        let mut crowd = Vec::new();
        for node in 0..6 {
            let (done, commits, tree) = (done.clone(), commits.clone(), cluster.tree);
            crowd.push(cluster.client(node % 2).await.call(async move |connection| {
                while !done.get() {
                    let transaction = connection.begin(ReadCommitted);
                    connection.gather(async {}).await;
                    assert_eq!(rewrite(&transaction.statement(), tree).await, WRITTEN);
                    baton_host::sleep(millis(40)).await;
                    transaction.commit().await.unwrap();
                    commits.update(|count| count + 1);
                }
            }));
        }
        for node in 0..9 {
            let (waiter, before) = (cluster.client(node).await, commits.get());
            assert_eq!(waiter.run(rewrite).await, WRITTEN);
            assert!(commits.get() - before <= 24, "{} went first", commits.get() - before);
            waiter.commit().await.unwrap();
        }
        done.set(true);
        join_all(crowd).await;
    });
}

#[test]
fn gathered_pipelines_on_hot_rows_share_ticks_and_seldom_ask_other_nodes() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(3).await;
        let other = cluster.create_tree().await;
        let first = cluster.client(0).await;
        first
            .run(async move |statement, _| statement.put(other, &key(1), &row(0)).await)
            .await
            .unwrap();
        first.commit().await.unwrap();
        let trees = [cluster.tree, other];
        let transfer = async move |connection: Connection| {
            for _ in 0..50 {
                let (transaction, at) = (connection.begin(ReadCommitted), key(1));
                let statement = transaction.statement();
                connection
                    .gather(join_all(trees.map(|tree| statement.prefetch(tree, &at, true))))
                    .await;
                for tree in trees {
                    assert_eq!(add(&statement, tree, 1, Sight::ByKey, 1).await, WRITTEN);
                }
                transaction.commit().await.unwrap();
            }
        };
        let clients: [_; 12] = cluster.clients(ReadCommitted).await;
        join_all(clients.iter().map(|client| client.call(transfer))).await;
        assert_eq!(first.get(1).await, Ok(Some(610)));
        let counts: Vec<_> = cluster.nodes.iter().map(|node| node.above.statistics()).collect();
        assert!(counts.iter().all(|node| node.ticks < 150 && node.questions < 20), "{counts:?}");
    });
}

#[test]
fn rolling_back_a_savepoint_frees_its_locks_only() {
    let story = async |cluster: Cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        assert_eq!(a.lock(1, KeyShare, Wait::Block).await, locked(10));
        let savepoint = a.transaction().savepoint();
        assert_eq!(a.delete(1).await, WRITTEN);
        let updating = b.add(1, 1).blocks().await;
        a.rollback_to(savepoint).await.unwrap();
        assert_eq!(updating.await, WRITTEN);
        let deleting = b.delete(1).blocks().await;
        a.commit().await.unwrap();
        assert_eq!(deleting.await, WRITTEN);
    };
    near_and_far(story);
    catches(&["rule-22-savepoint-keeps-intents"], story);
}

#[test]
fn every_wait_ends_on_a_cancel_or_a_timeout() {
    near_and_far(async |cluster| {
        let [holder, waiter, last] = cluster.clients(ReadCommitted).await;
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        let waiting = waiter.add(1, 1).blocks().await;
        let behind = last.add(1, 1).blocks().await;
        waiter.connection.handle().cancel();
        assert_eq!(waiting.await, Err(Error::Canceled));
        waiter.rollback();
        let limited = waiter.run(async |statement, tree| {
            statement.transaction().connection().start_request(Some(millis(30)));
            add(statement, tree, 1, Sight::ByKey, 1).await
        });
        assert_eq!(limited.await, Err(Error::StatementTimeout));
        waiter.rollback();
        waiter.connection.set_timeouts(Timeouts { lock: Some(millis(30)), ..Timeouts::default() });
        assert_eq!(waiter.add(1, 1).await, Err(Error::LockTimeout));
        waiter.rollback();
        holder.rollback();
        assert_eq!(behind.await, WRITTEN);
    });
}

#[test]
fn a_deadlock_has_exactly_one_victim() {
    near_and_far(async |cluster| {
        let clients: [_; 5] = cluster.clients(ReadCommitted).await;
        for (at, client) in (10..).zip(&clients) {
            assert_eq!(client.insert(at, 0).await, Ok(Inserted::Done));
        }
        let close_ring = async |(index, client): (u32, &Client)| {
            let result = client.insert(10 + (index + 1) % 5, 0).await;
            client.rollback();
            result.err()
        };
        let errors: Vec<_> =
            join_all((0..).zip(&clients).map(close_ring)).await.into_iter().flatten().collect();
        assert_eq!(errors, [Error::Deadlock]);
    });
}

/// The first to look is still hearing from the far node when the second has been all the way round.
#[test]
fn a_deadlock_has_one_victim_though_one_look_overtakes_another() {
    for lag in (0..200).step_by(5) {
        baton_simhost::run(lag, async move {
            let cluster = Cluster::start(3).await;
            let clients: [_; 3] = cluster.clients(ReadCommitted).await;
            for (at, client) in (10..).zip(&clients) {
                assert_eq!(client.insert(at, 0).await, Ok(Inserted::Done));
            }
            let link = clients[0].machine.link_to(clients[2].machine);
            link.set_delay(baton_simhost::Delay::micros(40_000, 40_000));
            let close_ring = async |(index, client): (u32, &Client)| {
                baton_host::sleep(millis([0, lag, 600][index as usize])).await;
                let result = client.insert(10 + (index + 1) % 3, 0).await;
                baton_host::sleep(millis(100)).await;
                client.rollback();
                result.err()
            };
            let results = join_all((0..).zip(&clients).map(close_ring)).await;
            assert_eq!(Vec::from_iter(results.into_iter().flatten()), [Error::Deadlock], "{lag}");
        });
    }
}

#[test]
fn a_long_wait_is_not_a_deadlock_and_its_closer_is_the_victim() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        assert_eq!((a.add(1, 1).await, b.add(2, 1).await), (WRITTEN, WRITTEN));
        let waiting = a.add(2, 1);
        baton_host::sleep(millis(3000)).await;
        assert_eq!(b.add(1, 1).await, Err(Error::Deadlock));
        b.rollback();
        assert_eq!(waiting.await, WRITTEN);
    });
}

#[test]
fn those_who_merely_queue_ahead_of_a_deadlock_are_not_its_victims() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        assert_eq!((a.add(1, 1).await, b.add(2, 1).await), (WRITTEN, WRITTEN));
        let ahead = cluster.client(1).await;
        let bystander = ahead.add(1, 1).blocks().await;
        let first = b.add(1, 1).blocks().await;
        let second = a.add(2, 1);
        assert_eq!(first.await, Err(Error::Deadlock));
        b.rollback();
        assert_eq!(second.await, WRITTEN);
        a.commit().await.unwrap();
        assert_eq!(bystander.await, WRITTEN);
    });
}

fn advise(client: &Client, mode: AdvisoryMode, wait: Wait) -> Step<Result<bool>> {
    client.call(async move |connection| {
        connection.advisory_lock(AdvisoryKey::One(5), mode, wait).await
    })
}

#[test]
fn an_advisory_lock_outlasts_transactions_and_counts_its_takes() {
    use AdvisoryMode::{Exclusive, Shared};
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        for mode in [Exclusive, Exclusive, Shared] {
            assert_eq!(advise(&a, mode, Wait::Block).await, Ok(true));
        }
        a.rollback();
        assert!(a.connection.holds_advisory_locks());
        assert_eq!(advise(&b, Shared, Wait::NoWait).await, Ok(false));
        assert!(a.connection.advisory_unlock(AdvisoryKey::One(5), Exclusive));
        let waiting = advise(&b, Shared, Wait::Block).blocks().await;
        assert!(a.connection.advisory_unlock(AdvisoryKey::One(5), Exclusive));
        assert!(!a.connection.advisory_unlock(AdvisoryKey::One(5), Exclusive));
        assert_eq!(waiting.await, Ok(true));
        let upgrading = advise(&b, Exclusive, Wait::Block).blocks().await;
        drop(a);
        assert_eq!(upgrading.await, Ok(true));
    });
}

#[test]
fn a_deadlock_through_an_advisory_lock_and_a_row_is_found() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        assert_eq!(advise(&a, AdvisoryMode::Exclusive, Wait::Block).await, Ok(true));
        assert_eq!(b.add(1, 1).await, WRITTEN);
        let first = advise(&b, AdvisoryMode::Shared, Wait::Block).blocks().await;
        let second = a.add(1, 1);
        assert_eq!(first.await, Err(Error::Deadlock));
        b.rollback();
        assert_eq!(second.await, WRITTEN);
    });
}

#[test]
fn a_deadlock_through_a_question_about_another_users_transaction_is_found() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        a.connection.set_user(1);
        b.connection.set_user(2);
        assert_eq!((a.add(1, 1).await, b.add(2, 1).await), (WRITTEN, WRITTEN));
        let xid = b.transaction().xid().unwrap();
        let ask = || a.call(async move |asker| asker.outcome_sparing_others(xid).await);
        let (long, asking) = (millis(3000), ask());
        baton_host::sleep(long).await;
        assert_eq!(baton_host::timeout(long, b.add(1, 1)).await.unwrap(), Err(Error::Deadlock));
        a.connection.handle().cancel();
        assert_eq!(asking.await, Err(Error::Canceled));

        // The question can close the cycle too.
        let adding = b.add(1, 1);
        baton_host::sleep(long).await;
        a.connection.forget_cancel();
        assert_eq!(baton_host::timeout(long, ask()).await.unwrap(), Err(Error::Deadlock));
        a.rollback();
        assert_eq!(adding.await, WRITTEN);
    });
}

#[test]
fn such_a_question_about_an_id_from_the_future_opens_no_link() {
    catches(&["search-asks-a-future-life"], async |cluster| {
        let (client, future) = (cluster.client(0).await, Xid::from_parts(1000, 1).unwrap());
        let links = || baton_simhost::times_reached("membership-link-before-view");
        let before = links();
        // The search would begin before storage has said which lives there are.
        let slow = baton_simhost::Delay::micros(30_000, 30_001);
        client.machine.link_to(cluster.bed.storage).set_delay(slow);
        let asking = client.call(async move |asker| {
            asker.set_timeouts(Timeouts { deadlock: millis(10), ..Timeouts::default() });
            asker.outcome_sparing_others(future).await
        });
        assert_eq!((asking.await, links()), (Err(Error::FutureXid(future)), before));
    });
}

#[test]
fn a_dead_nodes_locks_are_void() {
    catches(&[], async |cluster| {
        let [a, b, c] = cluster.clients(ReadCommitted).await;
        assert_eq!(advise(&a, AdvisoryMode::Exclusive, Wait::Block).await, Ok(true));
        assert_eq!(a.add(1, 1).await, WRITTEN);
        let advising = advise(&b, AdvisoryMode::Exclusive, Wait::Block).blocks().await;
        let adding = c.add(1, 5).blocks().await;
        a.machine.kill();
        assert_eq!((advising.await, adding.await), (Ok(true), WRITTEN));
        assert_eq!(c.get(1).await, Ok(Some(15)));
    });
}

#[test]
fn a_cell_that_is_full_of_a_dead_nodes_lockers_has_room() {
    baton_simhost::run(1, async {
        let bed = baton_testbed::Cluster::new(BLOCK_SIZE, baton_cache::Config::default());
        let config = Config { max_lock_groups: 0, ..Config::default() };
        let cluster = Cluster::start_on(bed, 3, config).await;
        let [first, _, late] = cluster.clients(ReadCommitted).await;
        assert!(matches!(first.lock(1, Share, Wait::Block).await, Ok(Found::Row(_))));
        let mut doomed = Vec::new();
        loop {
            let client = cluster.client(1).await;
            client.begin(ReadCommitted);
            let locked = client.lock(1, Share, Wait::NoWait).await;
            doomed.push(client);
            if locked.is_err() {
                break;
            }
        }
        // The leaf leaves that node with all of its locks.
        assert_eq!(late.lock(1, Share, Wait::NoWait).await, Err(Error::LockNotAvailable));
        doomed[0].machine.kill();
        baton_host::sleep(millis(3000)).await;
        let locked = baton_host::timeout(millis(1000), late.lock(1, Share, Wait::Block)).await;
        assert!(matches!(locked, Ok(Ok(Found::Row(_)))), "{locked:?}");
    });
}
