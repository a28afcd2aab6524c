//! More sharers of one lock than its cell has room for.

use baton_transactions::Isolation::ReadCommitted;
use baton_transactions::RowLock::{KeyShare, NoKeyUpdate};
use baton_transactions::*;

use crate::harness::*;

fn share(client: &Client, wait: Wait) -> Step<Result<bool>> {
    client.call(async move |connection| {
        connection.advisory_lock(AdvisoryKey::One(5), AdvisoryMode::Shared, wait).await
    })
}

/// Returns how many of the clients have got the advisory lock.
async fn fill(clients: &[Client]) -> usize {
    let mut count = 0;
    while count < clients.len() && share(&clients[count], Wait::NoWait).await == Ok(true) {
        count += 1;
    }
    count
}

#[test]
fn whichever_sharer_lets_go_makes_room_for_the_next() {
    near_and_far_ungrouped(async |cluster| {
        let clients: [_; 40] = cluster.clients(ReadCommitted).await;
        let count = fill(&clients).await;
        let waiting = share(&clients[count], Wait::Block).blocks().await;
        baton_host::sleep(millis(60_000)).await;
        clients[count / 2].call(async |connection| connection.advisory_unlock_all()).await;
        assert_eq!(baton_host::timeout(millis(3000), waiting).await.ok(), Some(Ok(true)));
    });
}

#[test]
fn a_deadlock_with_the_sharers_that_fill_a_cell_is_found() {
    near_and_far_ungrouped(async |cluster| {
        let clients: [_; 40] = cluster.clients(ReadCommitted).await;
        let count = fill(&clients).await;
        assert!(clients[count].add(2, 1).await.is_ok());
        let rivals = Vec::from_iter(clients[..count].iter().map(|client| client.add(2, 1)));
        // They have all looked for a cycle by now, so the next to look is the one that closes it.
        baton_host::sleep(millis(1200)).await;
        let newcomer = share(&clients[count], Wait::Block);
        let first = futures::future::select(newcomer, futures::future::select_all(rivals));
        let error = match baton_host::timeout(millis(5000), first).await.expect("all still wait") {
            futures::future::Either::Left((result, _)) => result.err(),
            futures::future::Either::Right(((result, ..), _)) => result.err(),
        };
        assert_eq!(error, Some(Error::Deadlock));
    });
}

#[test]
fn a_deadlock_with_a_crowd_of_members_is_found() {
    near_and_far(async |cluster| {
        let [closer, sharers @ ..] = &cluster.clients::<40>(ReadCommitted).await;
        assert_eq!(fill(sharers).await, sharers.len());
        assert_eq!(closer.add(2, 1).await, WRITTEN);
        let _rivals = Vec::from_iter(sharers.iter().map(|client| client.add(2, 1)));
        // They have all looked for a cycle by now, so the next to look is the one that closes it.
        baton_host::sleep(millis(1200)).await;
        let closing = closer.call(async |connection| {
            connection
                .advisory_lock(AdvisoryKey::One(5), AdvisoryMode::Exclusive, Wait::Block)
                .await
        });
        let closed = baton_host::timeout(millis(5000), closing).await;
        assert_eq!(closed.ok(), Some(Err(Error::Deadlock)));
    });
}

#[test]
fn any_number_of_sessions_share_an_advisory_lock() {
    near_and_far(async |cluster| {
        let clients: [_; 40] = cluster.clients(ReadCommitted).await;
        assert_eq!(fill(&clients).await, clients.len(), "sharers were turned away");
        let exclusive = async |connection: Connection| {
            connection
                .advisory_lock(AdvisoryKey::One(5), AdvisoryMode::Exclusive, Wait::Block)
                .await
        };
        let mut upgrading = clients[20].call(exclusive);
        for client in clients[..20].iter().chain(&clients[21..]) {
            upgrading = upgrading.blocks().await;
            client.call(async |connection| connection.advisory_unlock_all()).await;
        }
        assert_eq!(upgrading.await, Ok(true));
    });
}

#[test]
fn sharers_that_fill_a_cell_can_each_change_a_part_of_its_big_row() {
    change_parts_of_a_shared_big_row(0);
}

#[test]
fn members_of_groups_can_each_change_a_part_of_their_big_row() {
    change_parts_of_a_shared_big_row(Config::tiny().max_lock_groups);
}

fn change_parts_of_a_shared_big_row(max_lock_groups: usize) {
    baton_simhost::run(1, async move {
        let bed = baton_testbed::Cluster::new(2048, baton_cache::Config::default());
        let cluster = Cluster::start_on(bed, 2, Config { max_lock_groups, ..Config::tiny() }).await;
        let clients: [_; 120] = cluster.clients(ReadCommitted).await;
        let mut value = Vec::from_iter((0..1000u32).flat_map(u32::to_le_bytes));
        let put = async |client: &Client, value: &[u8]| {
            let change = client.change(1, by_key(NoKeyUpdate), Change::Put(value.into()));
            let written = baton_host::timeout(millis(500), change).await;
            assert_eq!(written.ok(), Some(Ok(Found::Row(()))), "it waits for another sharer");
        };
        put(&clients[0], &value).await;
        clients[0].commit().await.unwrap();
        let mut count = 0;
        while count < clients.len() && clients[count].lock(1, KeyShare, Wait::NoWait).await.is_ok()
        {
            count += 1;
        }
        assert_eq!(count == clients.len(), max_lock_groups > 0, "only groups make room for all");
        for (number, client) in clients[..count].iter().enumerate().rev() {
            for _ in 0..3 {
                let at = number % 100 * 40;
                value.splice(at..at, [number as u8; 35]);
                put(client, &value).await;
            }
            client.commit().await.unwrap();
        }
        let read = clients[0]
            .run(async |statement, tree| statement.get(tree, &key(1), Sight::Snapshot).await);
        assert_eq!(read.await.unwrap().unwrap().value, value);
    });
}

/// Each node has a group in the cell, and their members wait for the one that needs room to write again.
async fn writer_lacks_room_among_groups(nodes: u16) {
    let cluster = Cluster::start(nodes).await;
    // The part of a big row that changes stays in the cell.
    let noise = || {
        let head = (0..13).map(|_| baton_simhost::random::within(0..=255) as u8);
        Vec::from_iter(head.chain((0..600).map(|at| at as u8)))
    };
    let write = |client: &Client| client.change(1, by_key(NoKeyUpdate), Change::Put(noise()));
    // A pointer to the row's history takes some of the room.
    let [reader, writer] = cluster.clients(Isolation::RepeatableRead).await;
    reader.get(1).await.unwrap();
    for _ in 0..3 {
        assert_eq!(write(&writer).await, WRITTEN);
        writer.commit().await.unwrap();
    }
    let mut sharers = Vec::new();
    for node in 0..usize::from(nodes) {
        let sharer = cluster.client(node).await;
        if sharer.lock(1, KeyShare, Wait::NoWait).await.is_ok() {
            sharers.push(sharer);
        }
        // The first needs no group, and is there only so that the second founds one.
        if node == 1 {
            sharers.remove(0).commit().await.unwrap();
        }
    }
    assert_eq!(write(&sharers[0]).await, WRITTEN);
    let _savepoint = sharers[0].transaction().savepoint();
    let writes = sharers.iter().map(async |sharer| {
        assert!(matches!(write(sharer).await, Ok(Found::Row(())) | Err(Error::Deadlock)));
        sharer.rollback();
    });
    let ended = baton_host::timeout(millis(20_000), futures::future::join_all(writes)).await;
    assert!(ended.is_ok(), "it waits for itself");
}

#[test]
fn a_writer_that_lacks_room_does_not_wait_for_its_own_group() {
    let tell = |bug: Option<&str>| {
        for nodes in [10, 12, 14] {
            let planted = bug.map(String::from);
            let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
            baton_simhost::run_with(config, writer_lacks_room_among_groups(nodes));
        }
    };
    tell(None);
    assert!(std::panic::catch_unwind(|| tell(Some("writer-outwaits-its-own-group"))).is_err());
}
