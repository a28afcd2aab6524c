//! More open additions to one row than its cell has room for.

use baton_simhost::Machine;

use super::*;

const MOVES: &str = "addition: it moves to a sheet";
/// A cell of these tests holds about 60.
const CROWD: i64 = 400;

/// Clients of all nodes, each with an open addition of this amount.
async fn crowd(cluster: &Cluster, amount: i64, floor: Option<i64>) -> Vec<Client> {
    let mut clients = Vec::new();
    for node in 0..CROWD {
        let client = cluster.client(node as usize).await;
        let added = baton_host::timeout(millis(500), client.offer(amount, floor)).await;
        assert_eq!(added.ok(), Some(DONE), "number {node} has waited");
        clients.push(client);
    }
    assert!(times_reached(MOVES) > 0);
    clients
}

async fn commit_all(clients: &[Client]) {
    join_all(clients.iter().map(Client::commit)).await.into_iter().for_each(Result::unwrap);
}

async fn values_in_overflow(client: &Client) -> usize {
    let tree = client.tree;
    let counting = client.call(async move |connection| {
        let (forest, mut last, mut count) = (connection.database().forest(), None, 0);
        while let Some((id, _)) = forest.next_overflow(tree, last).await.unwrap() {
            (last, count) = (Some(id), count + 1);
        }
        count
    });
    counting.await
}

#[test]
fn none_waits_for_another_and_each_has_its_own_fate() {
    let bugs = ["additions-never-leave-their-cell", "rule-26-reader-overlooks-sheets"];
    catches(&bugs, async |cluster| {
        let Parties { holder, sender, .. } = hot_row(&cluster).await;
        let clients = crowd(&cluster, 1, None).await;
        assert_eq!([sender.balance().await, clients[0].balance().await], [100, 101]);
        let mut witnesses = Vec::new();
        for (at, client) in clients.iter().enumerate().rev() {
            match at % 4 {
                0 => client.rollback(),
                _ => client.commit().await.unwrap(),
            }
            if at % 40 == 0 {
                witnesses.push(witness(&cluster, Isolation::RepeatableRead).await);
            }
        }
        for (witness, count) in witnesses.into_iter().zip(1..) {
            assert_eq!(witness.balance().await, 100 + 30 * count);
            witness.rollback();
        }
        sender.rollback();
        sleep(millis(1000)).await;
        assert_eq!(values_in_overflow(&holder).await, 0);
    });
}

#[test]
fn their_amounts_and_bounds_still_count() {
    catches(&["rule-25-sheets-not-counted"], async |cluster| {
        let Parties { holder, sender, .. } = hot_row(&cluster).await;
        holder.pay_in(CROWD).await;
        assert_eq!(holder.offer(-10, Some(50)).await, DONE);
        let clients = crowd(&cluster, -1, None).await;
        assert_eq!(sender.offer(-501, Some(0)).await, Ok(Err(Refusal::Hopeless)));
        for (amount, floor) in [(-41, None), (-1, Some(90))] {
            assert!(matches!(sender.offer(amount, floor).await, Ok(Err(Refusal::DependsOn(_)))));
        }
        assert_eq!(sender.offer(-40, Some(50)).await, DONE);
        commit_all(&clients).await;
        commit_all(&[holder, sender]).await;
        assert_eq!(clients[0].balance().await, 50);
    });
}

#[test]
fn a_savepoint_undoes_one_and_its_transaction_builds_on_another() {
    catches(&["rule-22-savepoint-overlooks-sheets"], async |cluster| {
        let Parties { sender, third, .. } = hot_row(&cluster).await;
        assert_eq!(sender.offer(1000, None).await, DONE);
        let savepoint = sender.transaction().savepoint();
        assert_eq!(sender.offer(2000, None).await, DONE);
        let clients = crowd(&cluster, 1, None).await;
        sender.rollback_to(savepoint).await.unwrap();
        assert_eq!(sender.balance().await, 1100);
        let doubling = sender.double().blocks().await;
        commit_all(&clients).await;
        assert_eq!(doubling.await, WRITTEN);
        sender.commit().await.unwrap();
        assert_eq!(third.balance().await, 2 * (1100 + CROWD));
    });
}

#[test]
fn a_lock_waits_for_the_last_of_them() {
    catches(&[], async |cluster| {
        let Parties { holder, sender, third } = hot_row(&cluster).await;
        let clients = crowd(&cluster, 1, None).await;
        commit_all(&clients[1..]).await;
        assert_eq!(third.lock(HOT, RowLock::Update, Wait::SkipLocked).await, Ok(Found::Skipped));
        let refused = holder.lock(HOT, RowLock::Share, Wait::NoWait).await;
        assert_eq!(refused, Err(Error::LockNotAvailable));
        let shared = third.lock(HOT, RowLock::KeyShare, Wait::NoWait).await;
        assert!(matches!(shared, Ok(Found::Row(_))));
        let doubling = sender.double().blocks().await;
        commit_all(&clients[..1]).await;
        assert_eq!((doubling.await, sender.balance().await), (WRITTEN, 2 * (100 + CROWD)));
    });
}

/// Adds 1 to the hot row's first column, and sets its second.
async fn add_and_set(client: &Client) {
    let adding = client.run(async |statement, tree| {
        let (mut addition, key, ground) = (Addition::default(), &key(HOT), Ground::Reservable);
        addition.add(0, 1.into());
        addition.set(1, &balance_row(7)[1..]);
        Offer { statement, tree, key, addition, ground, defaults: None }.try_now().await
    });
    assert_eq!(adding.await, DONE);
}

/// The cell must note each commit that has overwritten a setting which is still open.
#[test]
fn a_transaction_whose_settings_have_been_overwritten_locks_their_row_or_fails() {
    catches(&[], async |cluster| {
        let Parties { holder, sender, .. } = hot_row(&cluster).await;
        for (own, outcome) in [(5, WRITTEN), (300, Err(Error::Deadlock))] {
            let row = [balance_row(0), balance_row(0).split_off(1)].concat();
            holder.run(async move |it, tree| it.put(tree, &key(HOT), &row).await).await.unwrap();
            holder.commit().await.unwrap();
            let (mut others, mut savepoints) = (Vec::new(), Vec::new());
            for node in 0..300 {
                if node < own {
                    savepoints.push(sender.transaction().savepoint());
                    add_and_set(&sender).await;
                }
                add_and_set(others.push_mut(cluster.client(node).await)).await;
            }
            for other in &others {
                other.commit().await.unwrap();
            }
            assert_eq!(sender.double().await, outcome);
            sender.rollback();
            assert_eq!((holder.double().await, holder.balance().await), (WRITTEN, 600));
        }
    });
}

#[test]
fn one_that_a_dead_holder_has_moved_to_a_sheet_is_made_once() {
    catches(&["rule-25-repeated-post-overlooks-sheets"], async |cluster| {
        let Parties { holder, sender, third } = hot_row(&cluster).await;
        let node = cluster.nodes.iter().position(|it| it.machine == third.machine).unwrap();
        let clients = join_all((0..200).map(|_| cluster.client(node))).await;
        join_all(clients[..100].iter().map(|client| client.offer(1, None))).await;
        holder.hold_link_to(sender.machine);
        let (adding, before) = (sender.offer(1000, None), times_reached(MOVES));
        sleep(millis(5)).await;
        join_all(clients[100..].iter().map(|client| client.offer(1, None))).await;
        assert!(times_reached(MOVES) > before);
        holder.machine.kill();
        holder.machine.link_to(sender.machine).reset_connections();
        assert_eq!(adding.await, DONE);
        commit_all(&clients).await;
        sender.commit().await.unwrap();
        assert_eq!(third.balance().await, 1300);
    });
}

#[test]
fn they_outlast_a_cold_start_and_the_vacuum() {
    catches(&["vacuum-overlooks-sheets"], async |mut cluster| {
        hot_row(&cluster).await;
        let clients = crowd(&cluster, 1, None).await;
        // Too few for a fold.
        commit_all(&clients[..10]).await;
        cluster.cold_start().await;
        sleep(millis(5000)).await;
        let client = cluster.client(0).await;
        assert_eq!(client.balance().await, 110);
        assert_eq!((client.double().await, client.balance().await), (WRITTEN, 220));
        client.commit().await.unwrap();
        sleep(millis(1000)).await;
        assert_eq!(values_in_overflow(&client).await, 0);
    });
}

#[test]
fn below_level_4_they_wait_for_room_and_take_no_lock() {
    for seed in 1..=3 {
        baton_simhost::run(seed, async {
            Machine::current().set_releases_ahead(-1);
            let bed = baton_testbed::Cluster::new(2048, baton_cache::Config::default());
            crowd_pays(&Cluster::start_on(bed, 3, config()).await).await;
            assert_eq!(times_reached(MOVES), 0);
        });
    }
}
