//! `KEY SHARE` locks that are under a blanket, and not in their rows' cells (rule 28).

use baton_host::{sleep, timeout};
use baton_simhost::times_reached;
use baton_transactions::RowLock::{KeyShare, NoKeyUpdate, Update};
use baton_transactions::*;

use crate::harness::*;

const PARENTS: std::ops::Range<u32> = 100..160;

fn share(client: &Client, at: u32, wait: Wait) -> Step<Result<bool>> {
    let approach = Approach { wait, ..by_key(KeyShare) };
    client.run(async move |statement, tree| {
        Ok(matches!(statement.lock(tree, &key(at), approach).await?, Found::Row(_)))
    })
}

async fn share_covered(client: &Client, at: u32) {
    let before = times_reached("blanket: it takes a share");
    assert_eq!(share(client, at, Wait::Block).await, Ok(true));
    assert_eq!(times_reached("blanket: it takes a share"), before + 1);
}

/// Has the client's node lock parents until it has spread a blanket.
async fn spread(client: &Client) {
    let before = times_reached("blanket: it is spread");
    for at in PARENTS.rev().take(20).cycle() {
        assert_eq!(share(client, at, Wait::Block).await, Ok(true));
        client.commit().await.unwrap();
        sleep(millis(5)).await;
        if times_reached("blanket: it is spread") > before {
            return;
        }
    }
}

/// A client of each node, and a table of parents.
async fn with_parents(cluster: &Cluster) -> [Client; 3] {
    let clients = cluster.clients::<3>(Isolation::ReadCommitted).await;
    for at in PARENTS {
        assert_eq!(clients[0].insert(at, 0).await, Ok(Inserted::Done));
    }
    clients[0].commit().await.unwrap();
    clients
}

async fn under_blankets(cluster: &Cluster) -> [Client; 3] {
    let clients = with_parents(cluster).await;
    for client in &clients {
        spread(client).await;
    }
    clients
}

#[test]
fn parents_that_never_change_stay_on_all_nodes() {
    catches(&[], async |cluster| {
        let clients = under_blankets(&cluster).await;
        let share_all = async || {
            for (at, client) in PARENTS.flat_map(|at| clients.iter().map(move |it| (at, it))) {
                share_covered(client, at).await;
                client.rollback();
            }
            cluster.nodes.iter().map(|it| it.cache.statistics().blocks_sent).sum::<u64>()
        };
        share_all().await;
        sleep(millis(200)).await;
        assert_eq!(share_all().await, share_all().await);
    });
}

#[test]
fn a_delete_waits_for_its_own_rows_sharers_and_no_others() {
    let bugs = ["rule-28-blanket-overlooked", "rule-28-lift-forgets-its-shares"];
    catches(&bugs, async |cluster| {
        let [near, far, idle] = &under_blankets(&cluster).await;
        let deleter = cluster.client(0).await;
        for (client, at) in [(near, 100), (far, 100), (idle, 101)] {
            share_covered(client, at).await;
        }
        assert_eq!(deleter.set(100, 1).await, WRITTEN);
        assert_eq!(times_reached("blanket: a share goes to its cell"), 0);
        assert_eq!(deleter.lock(101, Update, Wait::NoWait).await, Err(Error::LockNotAvailable));
        assert_eq!(deleter.lock(101, Update, Wait::SkipLocked).await, Ok(Found::Skipped));
        assert_eq!(deleter.delete(102).await, WRITTEN);
        let deleting = deleter.delete(100).blocks().await;
        near.commit().await.unwrap();
        let deleting = deleting.blocks().await;
        far.commit().await.unwrap();
        assert_eq!(deleting.await, WRITTEN);
    });
}

#[test]
fn a_sharer_waits_for_a_lock_that_is_older_than_its_blanket() {
    catches(&["rule-28-share-passes-a-lock"], async |cluster| {
        let [deleter, sharer, _] = &with_parents(&cluster).await;
        assert!(matches!(deleter.lock(100, Update, Wait::Block).await, Ok(Found::Row(_))));
        spread(sharer).await;
        let sharing = share(sharer, 100, Wait::Block).blocks().await;
        assert_eq!(deleter.delete(100).await, WRITTEN);
        deleter.commit().await.unwrap();
        assert_eq!(sharing.await, Ok(false));
    });
}

#[test]
fn a_sharer_whose_blanket_is_lifted_as_it_reads_locks_the_cell() {
    catches(&["rule-28-share-joins-a-lifted-blanket"], async |cluster| {
        let [writer, sharer, deleter] = &under_blankets(&cluster).await;
        assert_eq!(deleter.set(159, 1).await, WRITTEN);
        // The parent's leaf can't leave its writer's node before that one's log is durable.
        writer.hold_link_to(cluster.bed.storage);
        let writing = writer.set(101, 1);
        sleep(millis(5)).await;
        let sharing = share(sharer, 100, Wait::Block);
        sleep(millis(5)).await;
        let lifting = deleter.delete(159);
        sleep(millis(10)).await;
        baton_simhost::heal_network();
        assert_eq!((writing.await, sharing.await), (WRITTEN, Ok(true)));
        assert_eq!(lifting.await, WRITTEN);
        assert_eq!(deleter.lock(100, Update, Wait::NoWait).await, Err(Error::LockNotAvailable));
        assert_eq!(times_reached("blanket: it is lifted while a sharer reads"), 1);
    });
}

#[test]
fn a_rollback_to_a_savepoint_gives_up_a_share_before_or_after_a_lift() {
    catches(&[], async |cluster| {
        let [deleter, sharer, _] = &under_blankets(&cluster).await;
        share_covered(sharer, 100).await;
        let outer = sharer.transaction().savepoint();
        share_covered(sharer, 101).await;
        assert_eq!(share(sharer, 100, Wait::Block).await, Ok(true));
        let inner = sharer.transaction().savepoint();
        share_covered(sharer, 102).await;
        sharer.rollback_to(inner).await.unwrap();
        assert_eq!(deleter.delete(102).await, WRITTEN);
        let deleting = deleter.delete(101).blocks().await;
        sharer.rollback_to(outer).await.unwrap();
        assert_eq!(deleting.await, WRITTEN);
        assert_eq!(deleter.lock(100, Update, Wait::NoWait).await, Err(Error::LockNotAvailable));
    });
}

#[test]
fn a_sharer_does_not_queue_behind_one_that_will_wait_for_it() {
    catches(&[], async |cluster| {
        let [updater, sharer, deleter] = &under_blankets(&cluster).await;
        share_covered(sharer, 100).await;
        assert!(matches!(updater.lock(100, NoKeyUpdate, Wait::Block).await, Ok(Found::Row(_))));
        let deleting = deleter.delete(100).blocks().await;
        let updating = sharer.set(100, 1).blocks().await;
        updater.commit().await.unwrap();
        assert_eq!(timeout(millis(300), updating).await.ok(), Some(WRITTEN));
        sharer.commit().await.unwrap();
        assert_eq!(deleting.await, WRITTEN);
    });
}

#[test]
fn a_sharer_can_delete_its_own_row() {
    catches(&[], async |cluster| {
        let [sharer, ..] = &under_blankets(&cluster).await;
        share_covered(sharer, 100).await;
        assert_eq!(timeout(millis(300), sharer.delete(100)).await.ok(), Some(WRITTEN));
        assert_eq!(share(sharer, 100, Wait::Block).await, Ok(false));
    });
}

#[test]
fn a_dead_nodes_blanket_is_in_nobodys_way() {
    catches(&[], async |cluster| {
        let [deleter, doomed, survivor] = &under_blankets(&cluster).await;
        share_covered(doomed, 100).await;
        share_covered(survivor, 101).await;
        doomed.machine.kill();
        assert_eq!(timeout(millis(4000), deleter.delete(100)).await.ok(), Some(WRITTEN));
        assert_eq!(deleter.lock(101, Update, Wait::NoWait).await, Err(Error::LockNotAvailable));
    });
}

#[test]
fn a_share_outlasts_an_idle_blanket() {
    catches(&[], async |cluster| {
        let [deleter, sharer, _] = &under_blankets(&cluster).await;
        share_covered(sharer, 100).await;
        sleep(millis(30_000)).await;
        assert_eq!(times_reached("blanket: a share goes to its cell"), 1);
        assert_eq!(deleter.lock(100, Update, Wait::NoWait).await, Err(Error::LockNotAvailable));
    });
}
