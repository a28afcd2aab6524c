//! A bank under random faults. Every answer that a client got is checked against the final books.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use baton_host::sleep;
use baton_simhost::random::{self, below, one_in, pick};
use baton_transactions::Isolation::{ReadCommitted, RepeatableRead, Serializable};
use baton_transactions::*;
use futures::future::join_all;

use crate::harness::*;
use crate::sequences::SERIAL;

const ACCOUNTS: u32 = 12;

#[derive(Clone, Copy)]
struct Trees {
    accounts: Tree,
    /// A row for each transfer, under its transaction's ID.
    ledger: Tree,
    /// Serializable transactions keep at most one row here, by looking first.
    seat: Tree,
}

#[derive(Default)]
struct History {
    stopping: bool,
    /// Every transfer that began a commit, and whether it was told that it committed.
    transfers: BTreeMap<Xid, Option<bool>>,
    last_acknowledged: Option<Xid>,
    shown: BTreeSet<Xid>,
    serials: BTreeSet<i64>,
}

type Shared = Rc<RefCell<History>>;

async fn finish(transaction: &Transaction, history: &Shared) -> Result<()> {
    let xid = transaction.xid()?;
    history.borrow_mut().transfers.insert(xid, None);
    let committed = match transaction.commit().await {
        Ok(()) => true,
        Err(CommitError::Aborted(_)) => false,
        Err(CommitError::Unknown(_)) => return Err(Error::Evicted),
    };
    let mut history = history.borrow_mut();
    history.transfers.insert(xid, Some(committed));
    history.last_acknowledged = committed.then_some(xid).or(history.last_acknowledged);
    Ok(())
}

async fn transfer(connection: &Connection, trees: Trees, history: &Shared) -> Result<()> {
    let transaction =
        connection.begin(pick(&[ReadCommitted, ReadCommitted, RepeatableRead, Serializable]));
    let mut pair = [(); 2].map(|()| below(pick(&[2, ACCOUNTS as usize])) as u8);
    if !one_in(50) {
        pair.sort_unstable();
    }
    let serial = connection.next_value(&SERIAL).await?;
    assert!(history.borrow_mut().serials.insert(serial), "{serial} was drawn twice");
    if one_in(2) {
        let (statement, keys) = (transaction.statement(), pair.map(|account| key(account.into())));
        let prefetches = keys.iter().map(|key| statement.prefetch(trees.accounts, key, true));
        connection.gather(join_all(prefetches)).await;
    }
    for (account, amount) in pair.into_iter().zip([-1, 1]) {
        let (at, sight) = (account.into(), pick(&[Sight::ByKey, Sight::Snapshot]));
        if one_in(6) {
            let approach = by_key(pick(&[RowLock::KeyShare, RowLock::Update]));
            transaction.statement().lock(trees.accounts, &key(at), approach).await?;
        }
        assert_eq!(
            add(&transaction.statement(), trees.accounts, at, sight, amount).await?,
            Found::Row(())
        );
        if one_in(6) {
            let savepoint = transaction.savepoint();
            add(&transaction.statement(), trees.accounts, at, sight, 1000).await?;
            connection.confirm().await?;
            transaction.rollback_to(&savepoint).await?;
        }
    }
    let entry = transaction.xid()?.0.to_be_bytes();
    assert_eq!(transaction.statement().insert(trees.ledger, &entry, &pair).await?, Inserted::Done);
    if one_in(10) { Ok(()) } else { finish(&transaction, history).await }
}

async fn audit(connection: &Connection, trees: Trees, history: &Shared) -> Result<()> {
    let (acknowledged, newest) = {
        let history = history.borrow();
        let undecided = history.transfers.iter().filter(|(_, told)| told.is_none());
        (history.last_acknowledged, undecided.map(|(&xid, _)| xid).nth(below(4)))
    };
    let statement = connection.begin(ReadCommitted).statement();
    let has = async |xid: Xid| {
        let sight = pick(&[Sight::Snapshot, Sight::Latest]);
        Ok::<_, Error>(statement.get(trees.ledger, &xid.0.to_be_bytes(), sight).await?.is_some())
    };
    let is_fresh = match acknowledged {
        Some(xid) => has(xid).await?,
        None => true,
    };
    let mut shown = None;
    if let Some(xid) = newest
        && has(xid).await?
    {
        shown = Some(xid);
    }
    statement.snapshot().await?;
    sleep(random::millis(0..pick(&[1, 1, 1, 300]))).await;
    let balances = entries(&statement, trees.accounts, Sight::Snapshot).await?;
    let seats = entries(&statement, trees.seat, Sight::Snapshot).await?;
    connection.confirm().await?;
    assert!(is_fresh, "{acknowledged:?} was acknowledged and not seen");
    assert_eq!(balances.iter().map(|(_, row)| number(row)).sum::<i64>(), 0);
    assert_eq!(balances.len(), ACCOUNTS as usize);
    assert!(seats.len() <= 1, "write skew");
    history.borrow_mut().shown.extend(shown);
    Ok(())
}

async fn take_or_leave_seat(connection: &Connection, trees: Trees) -> Result<()> {
    let transaction = connection.begin(Serializable);
    let statement = transaction.statement();
    match entries(&statement, trees.seat, Sight::Snapshot).await?.pop() {
        Some((taken, _)) => drop(statement.delete(trees.seat, &taken).await?),
        None => statement.put(trees.seat, &transaction.xid()?.0.to_be_bytes(), &[]).await?,
    }
    drop(transaction.commit().await);
    Ok(())
}

fn start_clients(node: &Node, trees: Trees, history: &Shared) {
    for _ in 0..4 {
        let (database, history) = (node.above.clone(), history.clone());
        let client = async move {
            let connection = database.connect();
            connection.set_timeouts(Timeouts { lock: None, deadlock: millis(20) });
            while !history.borrow().stopping {
                let result = match below(8) {
                    0 | 1 => audit(&connection, trees, &history).await,
                    2 => take_or_leave_seat(&connection, trees).await,
                    _ => transfer(&connection, trees, &history).await,
                };
                match result {
                    Err(Error::Evicted) => return,
                    Err(error) => assert!(
                        matches!(
                            error,
                            Error::ConcurrentUpdate
                                | Error::ReadsChanged
                                | Error::SnapshotTooOld
                                | Error::AbortedByQuestion
                                | Error::TreeDropped
                                | Error::Evicted
                                | Error::Deadlock
                        ),
                        "{error}"
                    ),
                    Ok(()) => {}
                }
                sleep(random::millis(0..12)).await;
            }
        };
        drop(node.machine.call(client));
    }
}

async fn inject_fault(cluster: &Cluster) {
    let (victim, other) = (pick(&cluster.nodes).machine, pick(&cluster.nodes).machine);
    match below(6) {
        0 => victim.kill(),
        1 => victim.cut_power(),
        2 => victim.pause(),
        3 => victim.link_to(cluster.bed.storage).cut_both_ways(),
        4 if victim != other => victim.link_to(other).cut(),
        _ => cluster.nodes.iter().for_each(|node| node.machine.kill()),
    }
    sleep(random::millis(20..700)).await;
    if victim.is_paused() {
        victim.resume();
    }
    baton_simhost::heal_network();
    sleep(random::millis(0..200)).await;
}

/// Replaces nodes until all are members.
async fn repair(cluster: &mut Cluster, trees: Trees, history: &Shared) {
    loop {
        let is_down = |node: &Node| !node.machine.is_running() || node.life.is_ended();
        let down: Vec<_> =
            (0..cluster.nodes.len()).filter(|&at| is_down(&cluster.nodes[at])).collect();
        if down.is_empty() {
            return;
        }
        down.iter().for_each(|&at| cluster.nodes[at].machine.kill());
        let starts = down.iter().map(|&at| cluster.start_node(at as u16 + 1));
        for (at, node) in down.iter().zip(join_all(starts).await) {
            if let Some(node) = node {
                start_clients(&node, trees, history);
                cluster.nodes[*at] = node;
            }
        }
    }
}

async fn check_books(client: &Client, trees: Trees, history: &Shared) {
    let reading = client.run(async move |statement, _| {
        let ledger = entries(statement, trees.ledger, Sight::Snapshot).await?;
        Ok((ledger, entries(statement, trees.accounts, Sight::Snapshot).await?))
    });
    let (ledger, accounts) = reading.await.unwrap();
    let mut balances = [0; ACCOUNTS as usize];
    for (_, pair) in &ledger {
        balances[usize::from(pair[0])] -= 1;
        balances[usize::from(pair[1])] += 1;
    }
    assert_eq!(accounts.iter().map(|(_, row)| number(row)).collect::<Vec<_>>(), balances);
    let xid = |(key, _): (Vec<u8>, _)| Xid(u64::from_be_bytes(key.try_into().unwrap()));
    let committed: BTreeSet<_> = ledger.into_iter().map(xid).collect();
    let History { transfers, shown, .. } = history.take();
    assert!(shown.is_subset(&committed), "a transfer was shown and then lost");
    assert!(committed.iter().all(|xid| transfers.contains_key(xid)), "a rollback committed");
    for (xid, told) in transfers {
        let is_committed = committed.contains(&xid);
        assert!(told.is_none_or(|told| told == is_committed), "{xid} was told {told:?}");
        assert_eq!(client.outcome(xid).await.unwrap() == Status::Committed, is_committed, "{xid}");
    }
}

async fn run() {
    let cache = baton_cache::Config::tiny(BLOCK_SIZE, pick(&[64, 1000]));
    let mut cluster = Cluster::start_with(pick(&[2, 3, 4]), cache, Config::tiny()).await;
    let trees = Trees {
        accounts: cluster.tree,
        ledger: cluster.create_tree().await,
        seat: cluster.create_tree().await,
    };
    let client = cluster.client(0).await;
    for at in 0..ACCOUNTS {
        client
            .run(async move |statement, tree| statement.put(tree, &key(at), &row(0)).await)
            .await
            .unwrap();
    }
    client.commit().await.unwrap();

    let history = Shared::default();
    cluster.nodes.iter().for_each(|node| start_clients(node, trees, &history));
    for _ in 0..3 {
        sleep(random::millis(50..400)).await;
        inject_fault(&cluster).await;
        repair(&mut cluster, trees, &history).await;
    }
    // An eviction may still be on its way. After that, the bank must do business.
    sleep(millis(700)).await;
    repair(&mut cluster, trees, &history).await;
    let before = history.borrow().last_acknowledged;
    sleep(millis(500)).await;
    assert_ne!(history.borrow().last_acknowledged, before, "nothing commits");
    history.borrow_mut().stopping = true;
    sleep(millis(1500)).await;
    check_books(&cluster.client(0).await, trees, &history).await;
}

#[test]
fn the_books_balance_through_faults() {
    for seed in seeds(6) {
        baton_simhost::run(seed, run());
    }
}
