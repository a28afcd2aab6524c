//! Random writes, savepoints and cursors against a plain map, with old snapshots looking on.

use std::collections::BTreeMap;
use std::ops::Bound;

use baton_simhost::random::{below, one_in, pick};
use baton_transactions::*;

use crate::harness::*;

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

fn any_key(keys: usize) -> Vec<u8> {
    let at = below(keys);
    key(at as u32).repeat(if at % 7 == 3 { 20 } else { 1 })
}

fn any_value() -> Vec<u8> {
    let mut value = vec![7; pick(&[0, 9, 30, 30, 30, 80, 90, 400])];
    for _ in 0..pick(&[1, 1, 2, 60]).min(value.len()) {
        let at = below(value.len());
        value[at] = below(256) as u8;
    }
    value
}

async fn check(statement: &Statement, tree: Tree, sight: Sight, map: &Map, keys: usize) {
    let mut ends = [any_key(keys), any_key(keys)];
    ends.sort();
    let [low, high] = ends;
    let found = statement.get(tree, &low, sight).await.unwrap();
    assert_eq!(found.map(|row| row.value).as_ref(), map.get(&low));
    let from = pick(&[Bound::Included(low.clone()), Bound::Excluded(low), Bound::Unbounded]);
    let to = pick(&[Bound::Included(high), Bound::Unbounded]);
    let mut expected: Vec<_> =
        map.range((from.clone(), to.clone())).map(|(k, v)| (k.clone(), v.clone())).collect();
    let direction = pick(&[Direction::Forward, Direction::Backward]);
    if direction == Direction::Backward {
        expected.reverse();
    }
    assert_eq!(drain(statement.scan(tree, from, to, direction, sight)).await, Ok(expected));
}

async fn write(statement: &Statement, tree: Tree, map: &mut Map, keys: usize) {
    let (at, mut value) = (any_key(keys), any_value());
    // A small edit of a big value shares the rest with it.
    if let Some(old) = map.get(&at).filter(|old| old.len() > 100 && !one_in(4)) {
        let cut = pick(&[0, 3, below(old.len() - 4)]);
        value =
            [&old[..cut], &value[..value.len().min(pick(&[2, 2, 40]))], &old[cut + 4..]].concat();
    }
    match below(5) {
        0 => assert_eq!(statement.delete(tree, &at).await, Ok(map.remove(&at).is_some())),
        1 => match statement.insert(tree, &at, &value).await.unwrap() {
            Inserted::Done => assert_eq!(map.insert(at, value), None),
            Inserted::Duplicate(found) => assert_eq!(found.value, map[&at]),
        },
        2 => {
            let lock = pick(&[RowLock::KeyShare, RowLock::Update]);
            let approach = Approach { sight: Sight::Latest, ..by_key(lock) };
            let expected = map
                .get(&at)
                .map(|value| Found::Row(Locked { value: value.clone(), changed: false }));
            assert_eq!(
                statement.lock(tree, &at, approach).await,
                Ok(expected.unwrap_or(Found::Absent))
            );
        }
        _ => {
            statement.put(tree, &at, &value).await.unwrap();
            map.insert(at, value);
        }
    }
}

/// Runs one transaction, and returns the map that it leaves.
async fn transact(connection: Connection, tree: Tree, before: Map, keys: usize) -> Map {
    let transaction = connection.begin(pick(&[Isolation::ReadCommitted, Isolation::Serializable]));
    let (mut map, mut savepoints, mut cursors) = (before.clone(), Vec::new(), Vec::new());
    for _ in 0..below(pick(&[4, 40])) {
        let (statement, seen) = (transaction.statement(), map.clone());
        for _ in 0..below(pick(&[3, 3, 30])) {
            write(&statement, tree, &mut map, keys).await;
        }
        check(&statement, tree, Sight::Latest, &map, keys).await;
        check(&statement, tree, Sight::Snapshot, &seen, keys).await;
        for (cursor, seen, _) in &cursors {
            check(cursor, tree, Sight::Snapshot, seen, keys).await;
        }
        match below(8) {
            0 | 1 => savepoints.push((transaction.savepoint(), map.clone())),
            2 if cursors.len() < 3 => cursors.push((statement, seen, savepoints.len())),
            3 => drop(cursors.pop()),
            4 if cursors.is_empty() => drop(savepoints.pop()),
            5 if !savepoints.is_empty() => {
                savepoints.truncate(1 + below(savepoints.len()));
                cursors.retain(|&(.., depth)| depth < savepoints.len());
                let (savepoint, saved) = savepoints.last().unwrap();
                transaction.rollback_to(savepoint).await.unwrap();
                map = saved.clone();
            }
            _ => {}
        }
    }
    if one_in(4) {
        return before;
    }
    transaction.commit().await.unwrap();
    map
}

async fn run(config: Config) {
    let cache = baton_cache::Config::tiny(BLOCK_SIZE, 96);
    let cluster = Cluster::start_with(2, cache, config).await;
    let (tree, keys) = (cluster.create_tree().await, pick(&[3, 12, 80]));
    let (mut map, mut onlookers) = (Map::new(), Vec::new());
    for _ in 0..30 {
        let client = cluster.client(below(2)).await;
        map =
            client.call(async move |connection| transact(connection, tree, map, keys).await).await;
        client.begin(Isolation::RepeatableRead);
        onlookers.push((client, map.clone()));
        for (client, seen) in &onlookers {
            let seen = seen.clone();
            let checking = client.run(async move |statement, _| {
                check(statement, tree, Sight::Snapshot, &seen, keys).await;
                Ok(())
            });
            checking.await.unwrap();
        }
        onlookers.retain(|_| !one_in(4));
    }

    // With the rows deleted, nothing may be left in the tree or in overflow.
    let client = cluster.client(0).await;
    drop(onlookers);
    let deleting = client.run(async move |statement, _| {
        for at in map.keys() {
            assert!(statement.delete(tree, at).await?);
        }
        Ok(())
    });
    deleting.await.unwrap();
    client.commit().await.unwrap();
    let (_, entries) = crate::space::census(&cluster, 0).await;
    assert!(entries < 12, "{entries} entries are left");
}

#[test]
fn transactions_match_a_map() {
    for seed in seeds(8) {
        baton_simhost::run(seed, run(Config::tiny()));
    }
}

#[test]
fn they_still_do_when_their_history_lies_in_the_annex() {
    let annexes = seeds(4).map(|seed| {
        baton_simhost::run(seed, async {
            run(Config { ring_blocks: 1, ..Config::tiny() }).await;
            baton_simhost::times_reached("history: an annex is opened")
        })
    });
    assert!(annexes.sum::<u64>() > 0);
}
