//! What a waiter for a hot row gains from having waited.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{now, sleep, timeout};
use baton_simhost::Delay;
use baton_simhost::random::{one_in, within};
use baton_transactions::Isolation::ReadCommitted;
use baton_transactions::*;
use futures::future::join_all;

use crate::harness::*;

/// Begins a pipeline that will write these rows.
async fn gather(connection: &Connection, rows: &[(Tree, u32)]) -> Transaction {
    let transaction = connection.begin(ReadCommitted);
    let statement = transaction.statement();
    let fetch = async |&(tree, at): &(Tree, u32)| statement.prefetch(tree, &key(at), true).await;
    connection.gather(join_all(rows.iter().map(fetch))).await;
    transaction
}

#[test]
fn a_pipeline_keeps_its_turn_though_its_other_leaf_has_left() {
    near_and_far(async |cluster| {
        let (tree, other) = (cluster.tree, cluster.create_tree().await);
        let [holder, pipeline, later] = cluster.clients(ReadCommitted).await;
        holder.lock(1, RowLock::Update, Wait::Block).await.unwrap();
        let paying = pipeline.call(async move |connection| {
            let transaction = gather(&connection, &[(tree, 1), (other, 1)]).await;
            assert_eq!(add(&transaction.statement(), tree, 1, Sight::ByKey, 1).await, WRITTEN);
            transaction.commit().await
        });
        let paying = paying.blocks().await;
        let put = async move |statement: &Statement, _| statement.put(other, &key(2), b"").await;
        later.run(put).await.unwrap();
        let following = later.add(1, 1).blocks().await;
        holder.commit().await.unwrap();
        assert_eq!(timeout(millis(100), paying).await.ok(), Some(Ok(())), "it lost its turn");
        assert_eq!(following.await, WRITTEN);
    });
}

#[test]
fn the_leader_of_a_queue_is_as_old_at_its_next_row_as_at_the_first() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(1).await;
        let [holder, leader, follower, first, second, last] = cluster.clients(ReadCommitted).await;
        for at in [1, 2] {
            assert_eq!(holder.add(at, 1).await, WRITTEN);
        }
        let leading = leader.add(1, 1).blocks().await;
        let _following = follower.add(1, 1).blocks().await;
        let ahead = first.add(2, 1).blocks().await;
        let next = second.add(2, 1).blocks().await;
        let _last = last.add(2, 1).blocks().await;
        holder.commit().await.unwrap();
        assert_eq!((leading.await, ahead.await), (WRITTEN, WRITTEN));

        // The head of a gate is never passed.
        let leading = leader.add(2, 1).blocks().await;
        first.commit().await.unwrap();
        assert_eq!(next.await, WRITTEN);
        second.commit().await.unwrap();
        assert_eq!(timeout(millis(100), leading).await.ok(), Some(WRITTEN));
    });
}

/// As in the audit, a payment holds hot rows while it adds to a ledger whose last leaf all share.
async fn pay(connection: &Connection, [tree, ledger]: [Tree; 2], is_hot: bool, serial: &Cell<u32>) {
    let pick = |from, to| within(from..=to) as u32;
    let cold = || 10 * pick(5, 400);
    let mut rows = match (is_hot, one_in(2)) {
        (false, _) => vec![cold()],
        (true, false) => vec![10 * pick(1, 4), cold()],
        (true, true) => vec![10 * pick(1, 4), 10 * pick(1, 4)],
    };
    rows.sort_unstable();
    rows.dedup();
    let walks = one_in(10);
    let transaction = match walks {
        true => connection.begin(ReadCommitted),
        false => gather(connection, &Vec::from_iter(rows.iter().map(|&at| (tree, at)))).await,
    };
    let answer = async || {
        if walks {
            connection.confirm().await.unwrap();
        }
        sleep(millis(2)).await;
    };
    for &at in &rows {
        let statement = transaction.statement();
        if one_in(8) {
            statement.lock(tree, &key(at), by_key(RowLock::Update)).await.unwrap();
        }
        assert_eq!(add(&statement, tree, at, Sight::ByKey, 1).await, WRITTEN);
        answer().await;
    }
    for _ in &rows {
        serial.update(|serial| serial + 1);
        let entered = transaction.statement().insert(ledger, &key(serial.get()), b"").await;
        assert_eq!(entered, Ok(Inserted::Done));
        answer().await;
    }
    transaction.commit().await.unwrap();
}

#[test]
fn nobody_waits_five_seconds_for_rows_that_are_held_during_inserts() {
    for seed in seeds(1) {
        let (network_delay, disk_delay) = (Delay::micros(100, 800), Delay::micros(2000, 4000));
        let config =
            baton_simhost::Config { network_delay, disk_delay, ..baton_simhost::Config::new(seed) };
        baton_simhost::run_with(config, async {
            let bed = baton_testbed::Cluster::new(8192, baton_cache::Config::default());
            let cluster = Cluster::start_on(bed, 5, Config::default()).await;
            let (trees, loader) =
                ([cluster.tree, cluster.create_tree().await], cluster.client(0).await);
            let load = async |statement: &Statement, tree| {
                for at in 3..=4000 {
                    statement.put(tree, &key(at), &row(0).repeat(10)).await?;
                }
                Ok(())
            };
            loader.run(load).await.unwrap();
            loader.commit().await.unwrap();

            let (end, serial) = (now() + Duration::from_secs(15), Rc::new(Cell::new(0)));
            let mut clients = Vec::new();
            for number in 0..70 {
                let serial = serial.clone();
                clients.push(cluster.client(number).await.call(async move |connection| {
                    let mut longest = Duration::ZERO;
                    while now() < end {
                        let began = now();
                        pay(&connection, trees, number < 25, &serial).await;
                        longest = longest.max(began.elapsed());
                    }
                    longest
                }));
            }
            let longest = join_all(clients).await.into_iter().max().expect("there are clients");
            assert!(longest < Duration::from_secs(5), "a payment took {longest:?}");
        });
    }
}

/// Updates some of three rows in the order of their keys, or locks them as a foreign key's check does.
async fn update_or_refer(connection: &Connection, tree: Tree) -> Result<()> {
    let transaction = connection.begin(ReadCommitted);
    for at in (1..=3).filter(|_| !one_in(3)) {
        let statement = transaction.statement();
        match one_in(3) {
            true => drop(statement.lock(tree, &key(at), by_key(RowLock::KeyShare)).await?),
            false => drop(add(&statement, tree, at, Sight::ByKey, 1).await?),
        }
        connection.confirm().await?;
        sleep(millis(if one_in(7) { within(2..=60) } else { 1 })).await;
    }
    transaction.commit().await.unwrap();
    Ok(())
}

#[test]
fn turns_at_rows_that_have_sharers_make_no_deadlock() {
    for seed in seeds(3) {
        baton_simhost::run(seed, async {
            let bed = baton_testbed::Cluster::new(8192, baton_cache::Config::default());
            let cluster = Cluster::start_on(bed, 3, Config::default()).await;
            let clients: [_; 36] = cluster.clients(ReadCommitted).await;
            assert_eq!(clients[0].insert(3, 30).await, Ok(Inserted::Done));
            clients[0].commit().await.unwrap();
            let (tree, end) = (cluster.tree, now() + Duration::from_secs(20));
            let work = async move |connection: Connection| {
                while now() < end {
                    assert_eq!(update_or_refer(&connection, tree).await, Ok(()));
                }
            };
            join_all(clients.iter().map(|client| client.call(work))).await;
        });
    }
}
