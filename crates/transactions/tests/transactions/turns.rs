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
fn the_leader_of_a_queue_goes_first_at_its_next_row() {
    near_and_far(async |cluster| {
        let [holder, leader, follower, other, head, last] = cluster.clients(ReadCommitted).await;
        assert_eq!((holder.add(1, 1).await, other.add(2, 1).await), (WRITTEN, WRITTEN));
        let heading = head.add(2, 1).blocks().await;
        let _last = last.add(2, 1).blocks().await;
        let leading = leader.add(1, 1).blocks().await;
        let _following = follower.add(1, 1).blocks().await;
        holder.commit().await.unwrap();
        assert_eq!(leading.await, WRITTEN);

        let leading = leader.add(2, 1).blocks().await;
        other.commit().await.unwrap();
        assert_eq!(timeout(millis(100), leading).await.ok(), Some(WRITTEN), "it had to queue");
        leader.commit().await.unwrap();
        assert_eq!(timeout(millis(100), heading).await.ok(), Some(WRITTEN));
    });
}

#[test]
fn leaders_keep_their_order_at_their_next_row() {
    baton_simhost::run(1, async {
        let bed = baton_testbed::Cluster::new(8192, baton_cache::Config::default());
        let cluster = Cluster::start_on(bed, 1, Config::default()).await;
        let [holder, first, second, last] = cluster.clients(ReadCommitted).await;
        let leaders: [_; 5] = cluster.clients(ReadCommitted).await;
        let followers: [_; 5] = cluster.clients(ReadCommitted).await;
        for at in 3..8 {
            assert_eq!(holder.insert(at, 0).await, Ok(Inserted::Done));
        }
        holder.commit().await.unwrap();
        let (mut leading, mut following) = (Vec::new(), Vec::new());
        for ((leader, follower), at) in leaders.iter().zip(&followers).zip(3..) {
            assert_eq!(holder.add(at, 1).await, WRITTEN);
            leading.push(leader.add(at, 1).blocks().await);
            following.push(follower.add(at, 1).blocks().await);
        }
        assert_eq!(first.add(2, 1).await, WRITTEN);
        let next = second.add(2, 1).blocks().await;
        let _last = last.add(2, 1).blocks().await;
        holder.commit().await.unwrap();
        assert_eq!(join_all(leading).await, [WRITTEN; 5]);

        let mut leading = Vec::new();
        for leader in &leaders {
            leading.push(leader.add(2, 1).blocks().await);
        }
        first.commit().await.unwrap();
        for (leader, adding) in leaders.iter().zip(leading) {
            assert_eq!(adding.await, WRITTEN);
            leader.commit().await.unwrap();
        }
        assert_eq!(timeout(millis(100), next).await.ok(), Some(WRITTEN));
    });
}

#[test]
fn a_stream_of_leaders_leaves_turns_to_the_queue_that_they_pass() {
    near_and_far(async |cluster| {
        let clients: [_; 16] = cluster.clients(ReadCommitted).await;
        for at in 3..=6 {
            assert_eq!(clients[0].insert(at, 0).await, Ok(Inserted::Done));
        }
        clients[0].commit().await.unwrap();
        let (tree, end) = (cluster.tree, now() + Duration::from_secs(10));
        // Three clients queue for each of four rows, and then for the one that the last four want.
        let work = clients.iter().zip(0..).map(|(client, number)| {
            let rows = if number < 12 { vec![3 + number / 3, 2] } else { vec![2] };
            client.call(async move |connection| {
                while now() < end {
                    let (began, transaction) = (now(), connection.begin(ReadCommitted));
                    for &at in &rows {
                        let added = add(&transaction.statement(), tree, at, Sight::ByKey, 1).await;
                        assert_eq!((added, connection.confirm().await), (WRITTEN, Ok(())));
                    }
                    sleep(millis(30)).await;
                    transaction.commit().await.unwrap();
                    assert!(began.elapsed() < millis(2000), "{rows:?} took {:?}", began.elapsed());
                }
            })
        });
        join_all(work).await;
    });
}

#[test]
fn time_spent_waiting_for_a_table_counts_in_the_queue_for_a_row() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(1).await;
        let [ddl, early, holder, head, late] = cluster.clients(ReadCommitted).await;
        ddl.lock_table(7, TableLock::AccessExclusive, Wait::Block).await.unwrap();
        let using = early.lock_table(7, TableLock::RowExclusive, Wait::Block).blocks().await;
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        let heading = head.add(1, 1).blocks().await;
        let _late = late.add(1, 1).blocks().await;
        ddl.commit().await.unwrap();
        using.await.unwrap();
        let adding = early.add(1, 1).blocks().await;
        holder.commit().await.unwrap();
        assert_eq!(timeout(millis(100), adding).await.ok(), Some(WRITTEN), "it began at the back");
        early.commit().await.unwrap();
        assert_eq!(heading.await, WRITTEN);
    });
}

#[test]
fn a_nodes_turn_goes_on_beside_a_key_sharer() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(2).await;
        let [first, holder, second, sharer, third, rival] = cluster.clients(ReadCommitted).await;
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        let mut turn = Vec::new();
        for client in [&first, &second, &third] {
            turn.push((client, client.add(1, 1).blocks().await));
        }
        holder.commit().await.unwrap();
        sharer.lock(1, RowLock::KeyShare, Wait::Block).await.unwrap();
        let rivalling = rival.add(1, 1).blocks().await;
        for (client, adding) in turn {
            assert_eq!(timeout(millis(600), adding).await.ok(), Some(WRITTEN), "it lost its turn");
            sleep(millis(600)).await;
            client.commit().await.unwrap();
        }
        assert_eq!(rivalling.await, WRITTEN);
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

fn nobody_waits_five_seconds(network_delay: Delay, runs: u64) {
    for seed in seeds(runs) {
        let disk_delay = Delay::micros(2000, 4000);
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
            println!("{} entries, and the longest payment took {longest:?}", serial.get());
            assert!(longest < Duration::from_secs(5), "a payment took {longest:?}");
        });
    }
}

#[test]
fn nobody_waits_five_seconds_for_rows_that_are_held_during_inserts() {
    nobody_waits_five_seconds(Delay::micros(100, 800), 1);
}

/// A wait is as long as its queue takes, and each holder needs several messages.
/// Most runs stay within the limit, so it stops at the first of many that does not.
#[baton_bugs::open_bug("audit-waits-pass-five-seconds", "a payment took")]
#[test]
fn nobody_waits_five_seconds_for_such_rows_while_messages_are_slow() {
    nobody_waits_five_seconds(Delay::micros(3000, 9000), 100);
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

/// Locks some of five rows in the order of their keys, in any mode, and may take a lock back.
async fn lock_in_order(connection: &Connection, tree: Tree) -> Result<()> {
    const MODES: [RowLock; 3] = [RowLock::KeyShare, RowLock::Share, RowLock::Update];
    let rows = Vec::from_iter((1..=5).filter(|_| one_in(2)).map(|at| (tree, at)));
    let walks = one_in(2);
    let transaction =
        if walks { connection.begin(ReadCommitted) } else { gather(connection, &rows).await };
    for (_, at) in rows {
        let lock = one_in(8).then(|| millis(within(20..=300)));
        connection.set_timeouts(Timeouts { lock, ..Timeouts::default() });
        let (savepoint, statement) = (transaction.savepoint(), transaction.statement());
        let locked = match MODES.get(within(0..=5) as usize) {
            Some(&mode) => statement.lock(tree, &key(at), by_key(mode)).await.map(drop),
            None => add(&statement, tree, at, Sight::ByKey, 1).await.map(drop),
        };
        match locked {
            Ok(()) if !one_in(10) => {}
            Ok(()) | Err(Error::LockTimeout) => transaction.rollback_to(&savepoint).await?,
            Err(error) => return Err(error),
        }
        if walks {
            connection.confirm().await?;
        }
        sleep(millis(if one_in(7) { within(2..=60) } else { 1 })).await;
    }
    transaction.commit().await.unwrap();
    Ok(())
}

#[test]
fn leaders_that_pass_queues_make_no_deadlock() {
    for seed in seeds(3) {
        baton_simhost::run(seed, async move {
            let bed = baton_testbed::Cluster::new(8192, baton_cache::Config::default());
            let cluster = Cluster::start_on(bed, 1 + seed as u16 % 4, Config::default()).await;
            let clients: [_; 30] = cluster.clients(ReadCommitted).await;
            for at in 3..=5 {
                assert_eq!(clients[0].insert(at, 0).await, Ok(Inserted::Done));
            }
            clients[0].commit().await.unwrap();
            let (tree, end) = (cluster.tree, now() + Duration::from_secs(15));
            let work = async move |connection: Connection| {
                while now() < end {
                    assert_eq!(lock_in_order(&connection, tree).await, Ok(()));
                }
            };
            join_all(clients.iter().map(|client| client.call(work))).await;
            assert!(baton_simhost::times_reached("line: a waiter loses its turn") > 0);
        });
    }
}

/// One client writes a row, and then wants row 2 in a pipeline. Another pipeline has that, and wants the
/// first one's row. A third is in the line for row 2. Returns how long it takes until all have ended.
async fn deadlock_of_pipelines(cluster: Cluster, is_insert: bool) -> Duration {
    let (tree, began) = (cluster.tree, now());
    let write_first = async move |transaction: &Transaction| match is_insert {
        true => transaction.statement().insert(tree, &key(9), b"").await.map(drop),
        false => add(&transaction.statement(), tree, 1, Sight::ByKey, 1).await.map(drop),
    };
    let write_second = async move |transaction: &Transaction| {
        add(&transaction.statement(), tree, 2, Sight::ByKey, 1).await.map(drop)
    };
    let [late, holder, follower] = cluster.clients(ReadCommitted).await;
    let late = late.call(async move |connection| {
        let transaction = connection.begin(ReadCommitted);
        write_first(&transaction).await?;
        sleep(millis(50)).await;
        let fetch = async |at| transaction.statement().prefetch(tree, &key(at), true).await;
        connection.gather(join_all([2, 8].map(fetch))).await;
        write_second(&transaction).await
    });
    let holder = holder.call(async move |connection| {
        let transaction = gather(&connection, &[]).await;
        write_second(&transaction).await?;
        transaction.statement().insert(tree, &key(8), b"").await.map(drop)?;
        sleep(millis(10)).await;
        write_first(&transaction).await
    });
    let follower = follower.call(async move |connection| {
        sleep(millis(200)).await;
        write_second(&gather(&connection, &[]).await).await
    });
    let errors = join_all([late, holder, follower]).await.into_iter().filter_map(Result::err);
    assert_eq!(Vec::from_iter(errors), [Error::Deadlock]);
    began.elapsed()
}

#[test]
fn a_block_that_holds_a_row_and_ends_in_a_pipeline_gives_way_to_nobody() {
    catches(&["pipeline-gives-way-with-a-row-locked"], async |cluster| {
        assert!(deadlock_of_pipelines(cluster, false).await < millis(1500));
    });
}

#[test]
fn a_pipeline_gives_way_only_once_to_a_holder_that_waits_for_it() {
    catches(&["pipeline-gives-way-again-in-vain"], async |cluster| {
        assert!(deadlock_of_pipelines(cluster, true).await < millis(2500));
    });
}
