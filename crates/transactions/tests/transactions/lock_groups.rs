//! Crowds of sharers, which hold their lock through one group on each node.

use std::cell::Cell;
use std::ops::Bound::{Excluded, Included};
use std::rc::Rc;

use baton_host::{sleep, timeout};
use baton_simhost::random::{one_in, within};
use baton_transactions::Isolation::{ReadCommitted, RepeatableRead};
use baton_transactions::RowLock::{KeyShare, Share, Update};
use baton_transactions::*;
use futures::FutureExt;
use futures::future::{join_all, select_all};

use crate::harness::*;

async fn share(clients: &[Client], lock: RowLock) {
    for client in clients {
        assert!(matches!(client.lock(1, lock, Wait::NoWait).await, Ok(Found::Row(_))));
    }
}

#[test]
fn a_delete_waits_for_each_of_more_sharers_than_a_cell_holds() {
    catches(&["group-forgets-its-members"], async |cluster| {
        let [deleter, sharers @ ..] = &cluster.clients::<100>(ReadCommitted).await;
        share(sharers, KeyShare).await;
        let mut deleting = deleter.delete(1);
        // The last to go is in the group of another node than the deleter's.
        for sharer in sharers.iter().filter(|it| !std::ptr::eq(*it, &sharers[49])) {
            sharer.commit().await.unwrap();
            deleting = deleting.blocks().await;
        }
        sharers[49].rollback();
        assert_eq!(deleting.await, WRITTEN);
    });
}

#[test]
fn a_sharer_joins_its_nodes_group_without_a_message() {
    near_and_far_alone(async |cluster| {
        let clients: [_; 90] = cluster.clients(ReadCommitted).await;
        share(&clients[..12], KeyShare).await;
        let messages = || {
            let of =
                |it: &Node| it.cache.statistics().blocks_sent + it.above.statistics().questions;
            cluster.nodes.iter().map(of).sum::<u64>()
        };
        let before = messages();
        share(&clients[12..], KeyShare).await;
        assert_eq!(messages(), before);
    });
}

#[test]
fn a_group_with_no_members_is_in_nobodys_way() {
    near_and_far(async |cluster| {
        let clients: [_; 9] = cluster.clients(ReadCommitted).await;
        share(&clients, Share).await;
        for client in &clients[..8] {
            client.commit().await.unwrap();
        }
        for rival in &clients[..3] {
            assert_eq!(rival.lock(1, Update, Wait::NoWait).await, Err(Error::LockNotAvailable));
            assert_eq!(rival.lock(1, Update, Wait::SkipLocked).await, Ok(Found::Skipped));
        }
        clients[8].commit().await.unwrap();
        assert!(matches!(clients[0].lock(1, Update, Wait::NoWait).await, Ok(Found::Row(_))));
    });
}

#[test]
fn nor_is_one_that_ends_in_the_midst_of_a_visit() {
    catches(&["group-that-has-just-ended-holds-its-lock"], async |cluster| {
        let sharers = [cluster.client(0).await, cluster.client(0).await];
        let (deleter, asker) = (cluster.client(0).await, cluster.client(0).await.connection);
        share(&sharers, KeyShare).await;
        let group = Xid(sharers[1].transaction().xid().unwrap().0 + 1);
        assert_eq!(deleter.status(group).await, Ok(Status::InProgress));
        sharers.iter().for_each(Client::rollback);
        let deleting = deleter.run(async move |statement, tree| {
            let approach = Approach { wait: Wait::NoWait, ..by_key(RowLock::NoKeyUpdate) };
            // The question ends the group, as another worker could. The visit then takes a stronger lock.
            let delete = |_: Current<'_>| {
                assert_eq!(asker.status(group).now_or_never(), Some(Ok(Status::Aborted)));
                Ok(Change::Delete)
            };
            statement.change(tree, &key(1), approach, delete).await
        });
        assert_eq!(deleting.await, WRITTEN);
    });
}

#[test]
fn the_last_member_can_take_a_stronger_lock_and_keep_newcomers_out() {
    catches(&["group-stays-open-once-passed"], async |cluster| {
        let [first, last, late] =
            [cluster.client(0).await, cluster.client(0).await, cluster.client(0).await];
        share(std::slice::from_ref(&first), KeyShare).await;
        share(std::slice::from_ref(&last), KeyShare).await;
        let upgrading = last.lock(1, Update, Wait::Block).blocks().await;
        first.commit().await.unwrap();
        assert!(matches!(upgrading.await, Ok(Found::Row(_))));
        assert_eq!(late.lock(1, KeyShare, Wait::NoWait).await, Err(Error::LockNotAvailable));
    });
}

#[test]
fn other_nodes_wait_until_a_members_commit_is_durable() {
    catches(&["group-ends-before-its-members-commits"], async |cluster| {
        let [first, member, deleter] = &cluster.clients(ReadCommitted).await;
        share(std::slice::from_ref(first), KeyShare).await;
        share(std::slice::from_ref(member), KeyShare).await;
        first.commit().await.unwrap();
        // This brings the leaf to the deleter's node.
        assert_eq!(deleter.add(2, 1).await, WRITTEN);
        member.machine.link_to(cluster.bed.storage).hold();
        let committing = member.commit();
        sleep(millis(5)).await;
        let deleting = deleter.delete(1).blocks().await;
        baton_simhost::heal_network();
        assert_eq!((committing.await, deleting.await), (Ok(()), WRITTEN));
    });
}

#[test]
fn a_member_does_not_queue_behind_one_that_waits_for_it() {
    near_and_far(async |cluster| {
        let [sharers @ .., deleter] = &cluster.clients::<10>(ReadCommitted).await;
        share(sharers, KeyShare).await;
        let deleting = deleter.delete(1).blocks().await;
        for (count, sharer) in (1..).zip(sharers.iter().rev()) {
            assert_eq!(timeout(millis(300), sharer.set(1, count)).await.ok(), Some(WRITTEN));
            sharer.commit().await.unwrap();
        }
        assert_eq!(deleting.await, WRITTEN);
    });
}

#[test]
fn a_rollback_to_a_savepoint_leaves_only_the_groups_joined_since() {
    near_and_far(async |cluster| {
        let [first, member, deleter] = &cluster.clients(ReadCommitted).await;
        let early = member.transaction().savepoint();
        share(std::slice::from_ref(first), KeyShare).await;
        share(std::slice::from_ref(member), KeyShare).await;
        let late = member.transaction().savepoint();
        share(std::slice::from_ref(member), KeyShare).await;
        first.commit().await.unwrap();
        let deleting = deleter.delete(1).blocks().await;
        member.rollback_to(late).await.unwrap();
        let deleting = deleting.blocks().await;
        member.rollback_to(early).await.unwrap();
        assert_eq!(deleting.await, WRITTEN);
    });
}

#[test]
fn a_crowd_of_members_can_each_update_their_row() {
    near_and_far(async |cluster| {
        let clients: [_; 40] = cluster.clients(ReadCommitted).await;
        share(&clients, KeyShare).await;
        let pay = async |client: &Client| {
            assert_eq!((client.add(1, 1).await, client.add(1, 1).await), (WRITTEN, WRITTEN));
            client.commit().await.unwrap();
        };
        join_all(clients.iter().map(pay)).await;
        assert_eq!(clients[0].get(1).await, Ok(Some(90)));
    });
}

#[test]
fn a_dead_nodes_group_is_in_nobodys_way() {
    catches(&[], async |cluster| {
        let doomed = join_all((0..40).map(|_| cluster.client(1))).await;
        share(&doomed, Share).await;
        let late = cluster.client(2).await;
        assert_eq!(late.lock(1, Update, Wait::NoWait).await, Err(Error::LockNotAvailable));
        doomed[0].machine.kill();
        assert_eq!(timeout(millis(4000), late.delete(1)).await.ok(), Some(WRITTEN));
    });
}

#[test]
fn a_deadlock_through_a_member_is_found() {
    near_and_far(async |cluster| {
        let clients: [_; 3] = cluster.clients(ReadCommitted).await;
        share(&clients[..2], Share).await;
        clients[0].commit().await.unwrap();
        assert_eq!(clients[2].add(2, 1).await, WRITTEN);
        let (first, ..) = select_all([clients[2].add(1, 1), clients[1].add(2, 1)]).await;
        assert_eq!(first, Err(Error::Deadlock));
    });
}

#[test]
fn an_old_snapshot_does_not_share_a_row_that_has_replaced_its_own() {
    near_and_far(async |cluster| {
        let [old] = cluster.clients(RepeatableRead).await;
        assert_eq!(old.get(1).await, Ok(Some(10)));
        let clients: [_; 6] = cluster.clients(ReadCommitted).await;
        assert_eq!(clients[0].delete(1).await, WRITTEN);
        assert_eq!(clients[0].insert(1, 11).await, Ok(Inserted::Done));
        clients[0].commit().await.unwrap();
        share(&clients, KeyShare).await;
        assert_eq!(old.lock(1, KeyShare, Wait::Block).await, Err(Error::ConcurrentUpdate));
    });
}

/// Children have their parent's number times this, and then a number of their own.
const FAMILY: u32 = 1 << 24;

async fn children(statement: &Statement, tree: Tree, parent: u32) -> Result<Vec<Vec<u8>>> {
    let [from, to] = [parent, parent + 1].map(|it| key(it * FAMILY).to_vec());
    let scan =
        statement.scan(tree, Included(from), Excluded(to), Direction::Forward, Sight::Snapshot);
    Ok(drain(scan).await?.into_iter().map(|(child, _)| child).collect())
}

/// Adds a child, or deletes a parent with its children, or brings a parent back. Whatever it does,
/// it first checks that its snapshot shows no child without its parent.
async fn family_step(transaction: &Transaction, tree: Tree, child: u32) -> Result<()> {
    let (parent, statement) = (within(1..=2) as u32, transaction.statement());
    if statement.get(tree, &key(parent), Sight::Snapshot).await?.is_none() {
        assert_eq!(children(&statement, tree, parent).await?, [[0; 0]; 0], "orphans");
        return statement.insert(tree, &key(parent), &row(0)).await.map(drop);
    }
    let (savepoint, deletes) = (transaction.savepoint(), one_in(8));
    let lock = async |lock| transaction.statement().lock(tree, &key(parent), by_key(lock)).await;
    if (!deletes || one_in(4))
        && matches!(lock(if one_in(8) { Share } else { KeyShare }).await?, Found::Row(_))
    {
        sleep(millis(within(0..=3))).await;
        transaction.statement().put(tree, &key(parent * FAMILY + child), &row(0)).await?;
    }
    if one_in(5) {
        transaction.rollback_to(&savepoint).await?;
    }
    if deletes && matches!(lock(Update).await?, Found::Row(_)) {
        let fresh = transaction.fresh_statement().await?;
        for child in children(&fresh, tree, parent).await? {
            fresh.delete(tree, &child).await?;
        }
        fresh.delete(tree, &key(parent)).await?;
    }
    Ok(())
}

/// Raises families on every node, while the last node is killed and started again.
async fn raise_families(mut cluster: Cluster) {
    let (tree, serial, commits) = (cluster.tree, Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    for _ in 0..3 {
        let end = baton_host::now() + millis(1500);
        let raise = |client: &Client| {
            let (serial, commits) = (serial.clone(), commits.clone());
            let raising = client.call(async move |connection| {
                connection.set_timeouts(Timeouts { deadlock: millis(20), lock: None });
                while baton_host::now() < end {
                    let transaction = connection.begin(ReadCommitted);
                    match family_step(&transaction, tree, serial.replace(serial.get() + 1)).await {
                        Ok(()) => transaction.commit().await.unwrap(),
                        Err(Error::Deadlock) => continue,
                        Err(error) => panic!("{error}"),
                    }
                    commits.set(commits.get() + 1);
                    sleep(millis(within(0..=20))).await;
                }
            });
            raising.or_death()
        };
        let clients = join_all((0..9).map(|node| cluster.client(node))).await;
        let raising = Vec::from_iter(clients.iter().map(raise));
        sleep(millis(within(500..=1400))).await;
        cluster.nodes[2].machine.kill();
        timeout(millis(10_000), join_all(raising)).await.expect("the survivors finish");
        cluster.nodes[2] = cluster.start_node(3).await.expect("it opens");
    }
    assert!(commits.get() > 300, "only {} commits", commits.get());
}

#[test]
fn no_child_outlives_its_parent_through_kills() {
    for seed in seeds(4) {
        baton_simhost::run(seed, async { raise_families(Cluster::start(3).await).await });
    }
    catches(&["group-forgets-its-members"], raise_families);
}

#[test]
fn a_rows_holder_shares_its_key_unseen_until_it_deletes_it_or_lets_go() {
    catches(&["neighbour-taken-for-held", "deleted-row-taken-for-held"], async |cluster| {
        let client = cluster.client(0).await;
        let shares = async |at| {
            client
                .run(async move |it, tree| it.transaction().share_key_unseen(tree, &key(at)))
                .await
        };
        let savepoint = client.transaction().savepoint();
        assert_eq!(client.set(1, 11).await, WRITTEN);
        assert_eq!((shares(1).await, shares(2).await), (Ok(true), Ok(false)));
        client.rollback_to(savepoint).await.unwrap();
        assert_eq!(shares(1).await, Ok(false));

        let savepoint = client.transaction().savepoint();
        assert_eq!(client.set(1, 11).await, WRITTEN);
        assert_eq!(client.insert(3, 30).await, Ok(Inserted::Done));
        assert_eq!(shares(2).await, Ok(false));
        client.rollback_to(savepoint).await.unwrap();

        assert_eq!((client.set(1, 11).await, client.delete(1).await), (WRITTEN, WRITTEN));
        assert_eq!(shares(1).await, Ok(false));
    });
}
