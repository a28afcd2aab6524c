//! Space comes back: from deleted rows, aborted transactions, and trees that nothing owns.

use baton_host::sleep;
use baton_transactions::Isolation::{ReadCommitted, RepeatableRead};
use baton_transactions::*;

use crate::harness::*;

/// The number of trees, and of entries in them, once the sweepers have had time.
pub async fn census(cluster: &Cluster, node: usize) -> (usize, u64) {
    sleep(millis(3000)).await;
    let counting = cluster.client(node).await.call(async |connection| {
        let forest = connection.database().forest();
        let report = forest.check().await.unwrap();
        assert!(report.problems.is_empty(), "{:?}", report.problems);
        (forest.trees().await.unwrap().len(), report.entries)
    });
    counting.await
}

fn fill(client: &Client, len: usize) -> Step<Result<()>> {
    client.run(async move |statement, tree| {
        for at in 100..400 {
            statement.put(tree, &key(at), &vec![at as u8; len]).await?;
        }
        Ok(())
    })
}

#[test]
fn deleted_and_aborted_rows_go_with_their_big_values() {
    near_and_far_alone(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        fill(&a, 700).await.unwrap();
        a.rollback();
        let empty = census(&cluster, 0).await;
        for len in [700, 20, 900] {
            fill(&a, len).await.unwrap();
            a.commit().await.unwrap();
        }
        let deleting = b.run(async |statement, tree| {
            for at in 100..400 {
                assert!(statement.delete(tree, &key(at)).await?);
            }
            Ok(())
        });
        deleting.await.unwrap();
        b.commit().await.unwrap();
        assert_eq!(census(&cluster, 0).await, empty);
        assert!(empty.1 < 10, "{empty:?}");
    });
}

fn put_big(client: &Client, at: u32, byte: u8) -> Step<Result<()>> {
    client.run(async move |statement, tree| statement.put(tree, &key(at), &[byte; 3000]).await)
}

fn get_big(client: &Client, at: u32) -> Step<Result<Vec<u8>>> {
    client.run(async move |statement, tree| {
        Ok(statement.get(tree, &key(at), Sight::Snapshot).await?.expect("a row").value.to_vec())
    })
}

/// Nobody scans the table, so only the vacuum can find any of it.
#[test]
fn a_death_at_any_moment_leaves_no_big_value_or_deleted_row_behind() {
    catches(&["vacuum-never-runs"], async |mut cluster| {
        let [first] = cluster.clients(ReadCommitted).await;
        put_big(&first, 7, 0).await.unwrap();
        first.commit().await.unwrap();
        let before = census(&cluster, 0).await;
        for moment in 0..20 {
            let victim = cluster.client(2).await;
            let churn = victim.call(async move |connection| {
                for at in 100 * (moment + 1).. {
                    let transaction = connection.begin(ReadCommitted);
                    let statement = || transaction.statement();
                    statement().put(victim.tree, &key(at), &[1; 3000]).await.unwrap();
                    statement().put(victim.tree, &key(at), &[2; 3000]).await.unwrap();
                    statement().delete(victim.tree, &key(at)).await.unwrap();
                    transaction.commit().await.unwrap();
                }
            });
            sleep(millis(10 + 3 * u64::from(moment))).await;
            victim.machine.kill();
            churn.or_death().await;
            cluster.nodes[2] = cluster.start_node(3).await.expect("it opens");
        }
        sleep(millis(17_000)).await;
        assert_eq!(census(&cluster, 0).await, before);
    });
}

/// A whole pass takes far longer than any node lives here, and the litter is in the last tree.
#[test]
fn the_vacuum_reaches_every_tree_though_the_oldest_member_keeps_dying() {
    catches(&["vacuum-starts-over"], async |mut cluster| {
        let last = cluster.create_tree().await;
        let [writer] = cluster.clients(ReadCommitted).await;
        let filling = writer.run(async |statement, tree| {
            for at in 100..30_000 {
                statement.put(tree, &key(at), &[1; 90]).await?;
            }
            Ok(())
        });
        filling.await.unwrap();
        writer.commit().await.unwrap();
        assert!(cluster.tree.id < last.id);
        writer
            .run(async move |statement, _| statement.put(last, &key(1), &[1]).await)
            .await
            .unwrap();
        let has_litter = async |client: Client| {
            let looking = client.call(async move |connection| {
                !connection.database().forest().read(last, &key(1)).await.unwrap().is_empty()
            });
            looking.await
        };
        assert!(has_litter(cluster.client(1).await).await);
        for oldest in (0..3).cycle().take(18) {
            cluster.nodes[oldest].machine.kill();
            cluster.nodes[oldest] = cluster.start_node(oldest as u16 + 1).await.expect("it opens");
            sleep(millis(800)).await;
        }
        assert!(!has_litter(cluster.client(1).await).await);
    });
}

#[test]
fn the_vacuum_reads_a_large_tree_only_if_the_dead_node_has_littered_it() {
    catches(&["vacuum-marks-no-tree"], async |mut cluster| {
        let writer = cluster.client(2).await;
        let filling = writer.call(async move |connection| {
            for start in (100..30_000).step_by(20) {
                let transaction = connection.begin(ReadCommitted);
                for at in start..start + 20 {
                    transaction.statement().put(writer.tree, &key(at), &[1; 40]).await.unwrap();
                }
                transaction.commit().await.unwrap();
            }
        });
        filling.await;
        // By then the replay has nothing to read.
        sleep(millis(20_000)).await;
        let reads = |cluster: &Cluster| -> u64 {
            cluster.nodes[..2].iter().map(|node| node.cache.statistics().blocks_read).sum()
        };
        let before = reads(&cluster);
        cluster.nodes[2].machine.kill();
        sleep(millis(5000)).await;
        assert!(
            reads(&cluster) - before < 500,
            "{} of over 4,000 leaves",
            reads(&cluster) - before
        );

        let (_, entries) = census(&cluster, 0).await;
        cluster.nodes[2] = cluster.start_node(3).await.expect("it opens");
        let [old, _, deleter] = cluster.clients(RepeatableRead).await;
        assert_eq!(old.get(1).await, Ok(Some(10)));
        assert_eq!(deleter.delete(1).await, WRITTEN);
        deleter.commit().await.unwrap();
        sleep(millis(1000)).await;
        // A commit makes the mark durable.
        assert_eq!(deleter.delete(2).await, WRITTEN);
        deleter.commit().await.unwrap();
        deleter.machine.kill();
        old.rollback();
        sleep(millis(30_000)).await;
        assert_eq!(census(&cluster, 0).await.1, entries - 2);
    });
}

#[test]
fn the_vacuum_spares_a_value_that_only_a_savepoint_needs() {
    catches(&["vacuum-ignores-writers"], async |cluster| {
        let [writer, _, bystander] = cluster.clients(ReadCommitted).await;
        let mut savepoints = Vec::new();
        for byte in 0..5 {
            put_big(&writer, 7, byte).await.unwrap();
            savepoints.push(writer.transaction().savepoint());
        }
        bystander.machine.kill();
        sleep(millis(3000)).await;
        writer.rollback_to(savepoints.remove(0)).await.unwrap();
        assert_eq!(get_big(&writer, 7).await, Ok(vec![0; 3000]));
    });
}

/// A locker that overfills the cell stores the writer's older version, under the locker's own ID.
#[test]
fn the_vacuum_spares_a_savepoints_value_that_a_locker_moved_to_overflow() {
    catches(&["vacuum-ignores-shelves"], async |cluster| {
        // The vacuum comes to the first node's values before the writer's own, at which it waits.
        let [first, writer, bystander, second] = cluster.clients(ReadCommitted).await;
        let lens = 60..110;
        let put_all = async |byte: u8| {
            for len in lens.clone() {
                let value = vec![byte; len as usize];
                let put = writer.run(async move |it, tree| {
                    let approach = by_key(RowLock::NoKeyUpdate);
                    it.change(tree, &key(len), approach, |_| Ok(Change::Put(value.clone()))).await
                });
                assert_eq!(put.await, WRITTEN);
            }
        };
        for len in lens.clone() {
            assert_eq!(writer.insert(len, 0).await, Ok(Inserted::Done));
        }
        writer.commit().await.unwrap();
        put_all(1).await;
        let wanted = writer.transaction().savepoint();
        put_all(2).await;
        for locker in [&first, &second] {
            for len in lens.clone() {
                locker.lock(len, RowLock::KeyShare, Wait::Block).await.unwrap();
            }
        }
        first.commit().await.unwrap();
        second.commit().await.unwrap();
        let _later = writer.transaction().savepoint();
        put_all(3).await;
        bystander.machine.kill();
        sleep(millis(3000)).await;
        writer.rollback_to(wanted).await.unwrap();
        writer.commit().await.unwrap();
        for len in lens.clone() {
            assert_eq!(get_big(&first, len).await, Ok(vec![1; len as usize]));
        }
    });
}

#[test]
fn the_vacuum_spares_a_value_that_only_a_snapshot_needs() {
    catches(&["vacuum-ignores-snapshots"], async |cluster| {
        let [writer, reader, bystander] = cluster.clients(RepeatableRead).await;
        // The pass has begun, and takes a while over these before it reaches the reader's row.
        fill(&writer, 700).await.unwrap();
        put_big(&writer, 7, 0).await.unwrap();
        writer.commit().await.unwrap();
        bystander.machine.kill();
        sleep(millis(700)).await;
        assert_eq!(get_big(&reader, 7).await, Ok(vec![0; 3000]));
        for byte in 1..10 {
            put_big(&writer, 7, byte).await.unwrap();
            writer.commit().await.unwrap();
        }
        sleep(millis(3000)).await;
        assert_eq!(get_big(&reader, 7).await, Ok(vec![0; 3000]));
    });
}

fn create(client: &Client) -> Step<Result<Tree>> {
    client.run(async |statement, _| statement.transaction().create_tree().await)
}

fn drop_tree(client: &Client, tree: Tree) -> Step<Result<()>> {
    client.run(async move |statement, _| statement.transaction().drop_tree(tree).await)
}

#[test]
fn a_tree_lasts_exactly_as_long_as_commits_say() {
    catches(&[], async |cluster| {
        let [a, b, c] = cluster.clients(ReadCommitted).await;
        create(&a).await.unwrap();
        drop_tree(&a, cluster.tree).await.unwrap();
        a.rollback();
        let savepoint = b.transaction().savepoint();
        create(&b).await.unwrap();
        b.rollback_to(savepoint).await.unwrap();
        let kept = create(&b).await.unwrap();
        create(&c).await.unwrap();
        c.machine.kill();
        // The open transaction's two trees are left alone.
        assert_eq!(census(&cluster, 0).await.0, 3);
        b.commit().await.unwrap();
        assert_eq!(census(&cluster, 0).await.0, 2);
        drop_tree(&a, kept).await.unwrap();
        a.commit().await.unwrap();
        a.machine.kill();
        let _third = cluster.start_node(3).await;
        assert_eq!(census(&cluster, 1).await.0, 1);
        assert_eq!(cluster.table(1).await, [(1, 10), (2, 20)]);
    });
}

#[test]
fn a_loaded_tree_refuses_snapshots_older_than_its_rows() {
    near_and_far(async |cluster| {
        let [mut loader, mut old] = cluster.clients(RepeatableRead).await;
        assert_eq!((loader.get(1).await, old.get(1).await), (Ok(Some(10)), Ok(Some(10))));
        loader.tree = create(&loader).await.unwrap();
        let loading = loader.run(async |statement, tree| {
            let mut loader = statement.transaction().load(tree).await?;
            for at in 0..200 {
                assert!(loader.push(&key(at), &row(at.into()).repeat(1 + at as usize % 9)).await?);
            }
            let repeated = loader.push(&key(50), &row(0)).await;
            loader.finish().await.and(repeated)
        });
        assert_eq!(loading.await, Ok(false));
        assert_eq!(loader.scan().await, Ok((0..200).map(|at| (at, at.into())).collect()));
        loader.commit().await.unwrap();
        old.tree = loader.tree;
        assert_eq!(old.get(150).await, Err(Error::SnapshotTooOld));
        old.rollback();
        assert_eq!(old.get(150).await, Ok(Some(150)));
    });
}

#[test]
fn a_key_past_the_limit_is_refused() {
    near_and_far(async |cluster| {
        let [client] = cluster.clients(ReadCommitted).await;
        let max = client.connection.database().max_key_len();
        let put = |len| {
            client.run(async move |statement, tree| {
                statement.put(tree, &vec![9; len], &[1; 80]).await
            })
        };
        assert_eq!(put(max + 1).await, Err(Error::KeyTooLong { len: max + 1, max }));
        assert_eq!(put(max).await, Ok(()));
    });
}

#[test]
fn a_new_life_skips_the_versions_that_an_old_snapshot_keeps_in_its_slot() {
    catches(&[], async |mut cluster| {
        let [old, _, writer] = cluster.clients(RepeatableRead).await;
        assert_eq!(old.get(1).await, Ok(Some(10)));
        for byte in 0..20 {
            let rewrite = writer.run(async move |statement, tree| {
                for at in 100..400 {
                    statement.put(tree, &key(at), &[byte; 80]).await?;
                }
                Ok(())
            });
            rewrite.await.unwrap();
            writer.commit().await.unwrap();
        }
        writer.machine.kill();
        sleep(millis(5000)).await;
        cluster.nodes[2] = cluster.start_node(3).await.expect("it opens");
        let client = cluster.client(2).await;
        assert_eq!(client.add(1, 1).await, Ok(Found::Row(())));
        client.commit().await.unwrap();
        // Over a thousand of the slot's blocks are in use.
        let read = cluster.nodes[2].cache.statistics().blocks_read;
        assert!(read < 100, "{read} blocks were read");
        assert_eq!(old.get(1).await, Ok(Some(10)));
    });
}

#[test]
fn a_small_change_to_a_big_value_does_not_copy_it() {
    near_and_far_alone(async |cluster| {
        let [writer, old] = cluster.clients(RepeatableRead).await;
        let value = |count: u32| {
            let filler = (0..5000u32).flat_map(|n| (n * n).to_le_bytes());
            Vec::from_iter(count.to_string().bytes().chain(filler))
        };
        let put = async |count| {
            writer
                .run(async move |it, tree| it.put(tree, &key(7), &value(count)).await)
                .await
                .unwrap();
            writer.commit().await.unwrap();
        };
        put(0).await;
        assert_eq!(get_big(&old, 7).await, Ok(value(0)));
        let before = census(&cluster, 0).await;
        for count in 1..200 {
            put(count).await;
        }
        assert_eq!(census(&cluster, 0).await, before);
        assert_eq!(get_big(&old, 7).await, Ok(value(0)));
        old.rollback();
        assert_eq!(census(&cluster, 0).await, before);
        assert_eq!(get_big(&old, 7).await, Ok(value(199)));
    });
}

#[test]
fn a_long_history_that_is_cached_is_not_walked_in_one_turn() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(1).await;
        let ([old], [writer]) =
            (cluster.clients(RepeatableRead).await, cluster.clients(ReadCommitted).await);
        assert_eq!(old.get(1).await, Ok(Some(10)));
        for _ in 0..2000 {
            assert_eq!(writer.add(1, 1).await, WRITTEN);
            writer.commit().await.unwrap();
        }
        assert_eq!(old.get(1).await, Ok(Some(10)));
        // A read takes shortcuts, but the search for what became of a deleted row takes none.
        assert_eq!(writer.delete(1).await, WRITTEN);
        writer.commit().await.unwrap();
        let turns = old.run(async |statement, tree| {
            let (key, mut turns) = (key(1), 0);
            let mut reading = std::pin::pin!(statement.lock(tree, &key, by_key(RowLock::Update)));
            let read = std::future::poll_fn(|cx| {
                turns += 1;
                reading.as_mut().poll(cx)
            });
            assert_eq!(read.await, Err(Error::ConcurrentUpdate));
            Ok(turns)
        });
        let turns = turns.await.unwrap();
        assert!(turns > 3, "{turns} turns");
    });
}

#[test]
fn a_huge_value_is_shown_again_in_a_later_turn_and_its_successor_is_made_once() {
    baton_simhost::run(1, async {
        let bed = baton_testbed::Cluster::new(8192, baton_cache::Config::default());
        let cluster = Cluster::start_on(bed, 1, Config::default()).await;
        let [client] = cluster.clients(ReadCommitted).await;
        let fill = client.run(async |it, tree| it.put(tree, &key(1), &vec![7; HUGE_VALUE]).await);
        fill.await.unwrap();
        let calls = client.run(async |statement, tree| {
            let mut calls = Vec::new();
            let decide = |current: Current<'_>| {
                calls.push(current.is_repeat);
                let put = || Change::Put([&[8], &current.value[1..]].concat());
                Ok::<_, Error>(if current.is_repeat { put() } else { Change::Later })
            };
            statement.change(tree, &key(1), by_key(RowLock::NoKeyUpdate), decide).await?;
            let new = statement.get(tree, &key(1), Sight::Latest).await?.expect("a row").value;
            Ok((calls, new[..2].to_vec(), new.len()))
        });
        assert_eq!(calls.await, Ok((vec![false, true], vec![8, 7], HUGE_VALUE)));
    });
}
