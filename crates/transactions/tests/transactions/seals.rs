//! A large load costs little to those who can't see it, and hides nothing from them.

use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};
use std::pin::pin;

use baton_host::sleep;
use baton_simhost::times_reached;
use baton_transactions::Isolation::{ReadCommitted, RepeatableRead, Serializable};
use baton_transactions::*;
use futures::future::select;

use crate::harness::*;
use crate::space::census;

const PASSED: &str = "tree-scan-passes-a-sealed-parent";
const END: u32 = 30_000;

/// The keys from 10 up that end in 0.
fn load(client: &Client) -> Step<Result<()>> {
    client.run(async |statement, tree| {
        let (keys, value) = (Vec::from_iter((10..END).step_by(10).map(key)), row(0));
        let rows = Vec::from_iter(keys.iter().map(|key| (&key[..], &value[..])));
        statement.insert_all(tree, &mut &rows[..]).await.map(drop)
    })
}

/// The keys up to `last` that a client sees, which must be the same in both directions.
async fn keys(client: &Client, last: u32) -> Vec<u32> {
    let reading = client.run(async move |statement, tree| {
        let scan = |direction| {
            let to = Included(key(last).to_vec());
            drain(statement.scan(tree, Unbounded, to, direction, Sight::Snapshot))
        };
        let (rows, mut back) = (scan(Direction::Forward).await?, scan(Direction::Backward).await?);
        back.reverse();
        assert_eq!(rows, back);
        Ok(rows.into_iter().map(|(key, _)| u32::from_be_bytes(key.try_into().unwrap())).collect())
    });
    reading.await.unwrap()
}

/// How many blocks a client's node holds.
fn held(client: &Client) -> Step<usize> {
    client.call(async |connection| {
        let cache = connection.database().forest().cache();
        (0..9000).filter(|&id| cache.mode(baton_model::BlockId(id)).is_some()).count()
    })
}

/// The same keys as [`load`], in no order.
fn scatter(client: &Client, batch: usize) -> Step<Result<()>> {
    client.run(async move |statement, tree| {
        let (count, value) = (END / 10, row(0));
        let mut keys = Vec::from_iter((1..count).map(|n| key(n * 1853 % count * 10)));
        for keys in keys.chunks_mut(batch) {
            keys.sort_unstable();
            let rows = Vec::from_iter(keys.iter().map(|key| (&key[..], &value[..])));
            let inserted = match rows[..] {
                [(key, value)] => statement.insert(tree, key, value).await?,
                _ => statement.insert_all(tree, &mut &rows[..]).await?,
            };
            assert_eq!(inserted, Inserted::Done);
        }
        Ok(())
    })
}

#[test]
fn a_reader_passes_over_a_load_that_is_open_or_dead() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(3).await;
        let [loader, near, far] = cluster.clients(ReadCommitted).await;
        load(&loader).await.unwrap();
        assert!(held(&loader).await > 300);
        for reader in [near, far] {
            let before = held(&reader).await;
            assert_eq!(keys(&reader, END).await, [1, 2]);
            let fetched = held(&reader).await - before;
            assert!(fetched < 120, "{fetched} blocks");
            loader.machine.kill();
        }
    });
}

#[test]
fn a_sealed_load_is_seen_by_itself_and_by_later_snapshots() {
    near_and_far(async |cluster| {
        let ([loader, late], [_, _, early]) =
            (cluster.clients(ReadCommitted).await, cluster.clients(RepeatableRead).await);
        early.get(1).await.unwrap();
        load(&loader).await.unwrap();
        let all = Vec::from_iter([1, 2].into_iter().chain((10..END).step_by(10)));
        assert_eq!(keys(&loader, END).await, all);
        loader.commit().await.unwrap();
        assert_eq!((keys(&late, END).await, times_reached(PASSED)), (all, 0));
        assert_eq!(keys(&early, END / 2).await, [1, 2]);
        assert!(times_reached(PASSED) > 4);
    });
}

#[test]
fn rows_that_others_put_among_a_load_are_seen() {
    let bugs = ["seal-covers-anothers-row", "seal-outlasts-a-write", "seal-is-lost-in-a-split"];
    catches(&bugs, async |cluster| {
        let [loader, writer, reader] = cluster.clients(ReadCommitted).await;
        let mut expected = vec![1, 2];
        let mut put = async |at| {
            assert_eq!(writer.insert(at, 1).await, Ok(Inserted::Done));
            writer.commit().await.unwrap();
            expected.push(at);
            assert_eq!(keys(&reader, END).await, expected);
        };
        put(9_005).await;
        load(&loader).await.unwrap();
        put(15_005).await;
        let cutting = writer.run(async |statement, tree| {
            let forest = statement.transaction().connection().database().forest();
            Ok(forest.cut_at(tree, &key(21_003), 1).await?)
        });
        cutting.await.unwrap();
        put(21_005).await;
        loader.machine.kill();
        put(25_000).await;
    });
}

#[test]
fn a_write_while_the_leaves_are_being_sealed_keeps_their_parent_open() {
    catches(&["seal-overlooks-a-writer"], async |cluster| {
        let (loader, writer) = (cluster.client(0).await, cluster.client(0).await);
        let loading = load(&loader);
        let writing = writer.run(async |statement, tree| {
            let forest = statement.transaction().connection().database().forest();
            for at in [9_005, 15_005, 21_005] {
                while !forest.read(tree, &key(at)).await?.is_sealed() {
                    baton_host::yield_now().await;
                }
                statement.put(tree, &key(at), &row(1)).await?;
            }
            Ok(())
        });
        futures::try_join!(loading, writing).unwrap();
        writer.commit().await.unwrap();
        assert_eq!(keys(&writer, END).await, [1, 2, 9_005, 15_005, 21_005]);
    });
}

#[test]
fn a_serializable_reader_has_read_what_it_passed_over() {
    near_and_far(async |cluster| {
        let [loader, reader, writer] = cluster.clients(Serializable).await;
        load(&loader).await.unwrap();
        assert_eq!(keys(&reader, END).await, [1, 2]);
        writer.get(1).await.unwrap();
        assert_eq!(writer.insert(15_005, 1).await, Ok(Inserted::Done));
        writer.commit().await.unwrap();
        reader.set(1, 11).await.unwrap();
        assert!(reader.commit().await.is_err());
    });
}

#[test]
fn random_writes_among_loads_that_roll_back_or_die_are_all_seen() {
    for seed in seeds(6) {
        baton_simhost::run(seed, async {
            let below = |bound: u32| (baton_host::random_u64() % u64::from(bound)) as u32;
            let (mut cluster, mut expected) = (Cluster::start(3).await, BTreeSet::from([1, 2]));
            for _ in 0..3 {
                let [writer, reader, loader] = cluster.clients(ReadCommitted).await;
                let loading = async {
                    match below(3) {
                        0 => load(&loader).await.unwrap(),
                        way => scatter(&loader, if way == 1 { 1 } else { 100 }).await.unwrap(),
                    }
                    sleep(millis(below(50).into())).await;
                    if below(2) == 0 {
                        loader.rollback();
                    }
                    sleep(millis(below(200).into())).await;
                    loader.machine.kill();
                };
                let writing = async {
                    for _ in 0..12 {
                        let at = below(END / 10) * 10 + 5;
                        match expected.insert(at) {
                            true => assert_eq!(writer.insert(at, 1).await, Ok(Inserted::Done)),
                            false => assert_eq!(writer.set(at, 2).await, WRITTEN),
                        }
                        writer.commit().await.unwrap();
                        assert_eq!(BTreeSet::from_iter(keys(&reader, END).await), expected);
                        sleep(millis(below(100).into())).await;
                    }
                };
                futures::join!(loading, writing);
                cluster.nodes[2] = cluster.start_node(3).await.expect("it opens");
                census(&cluster, 0).await;
            }
            assert!(times_reached(PASSED) > 0 && times_reached("tree-seal-is-broken") > 0);
        });
    }
}

#[test]
fn a_load_that_comes_row_by_row_is_sealed_too() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(2).await;
        let [loader, reader] = cluster.clients(ReadCommitted).await;
        for at in (10..END).step_by(10) {
            assert_eq!(loader.insert(at, 0).await, Ok(Inserted::Done));
        }
        assert_eq!(keys(&reader, END).await, [1, 2]);
        assert!(times_reached(PASSED) > 8);
    });
}

#[test]
fn a_serializable_commit_passes_over_a_load_unless_that_has_committed_first() {
    for commits in [false, true] {
        baton_simhost::run(1, async move {
            let cluster = Cluster::start(3).await;
            let [loader, payer] = cluster.clients(Serializable).await;
            load(&loader).await.unwrap();
            let before = held(&payer).await;
            assert_eq!(keys(&payer, END).await, [1, 2]);
            payer.set(1, 11).await.unwrap();
            match commits {
                true => loader.commit().await.unwrap(),
                false => loader.machine.kill(),
            }
            assert_eq!(payer.commit().await.is_err(), commits);
            let fetched = held(&payer).await - before;
            assert!(fetched < 120, "{fetched} blocks");
        });
    }
}

#[test]
fn a_load_is_passed_over_in_whatever_order_it_came_and_between_old_keys() {
    let among = Vec::from_iter((1_005..END).step_by(2_000));
    for (batch, old) in [None, Some(1), Some(100)].into_iter().flat_map(|it| [(it, 0), (it, 15)]) {
        let old = among[..old].to_vec();
        baton_simhost::run(1, async move {
            let cluster = Cluster::start(2).await;
            let [loader, reader] = cluster.clients(ReadCommitted).await;
            for &at in &old {
                assert_eq!(loader.insert(at, 1).await, Ok(Inserted::Done));
            }
            loader.commit().await.unwrap();
            batch.map_or_else(|| load(&loader), |batch| scatter(&loader, batch)).await.unwrap();
            let (loaded, before) = (held(&loader).await, held(&reader).await);
            assert_eq!(keys(&reader, END).await, [&[1, 2], &old[..]].concat());
            let fetched = held(&reader).await - before;
            assert!(fetched < loaded / 2, "{fetched} of {loaded}, by {batch:?} among {old:?}");
        });
    }
}

#[test]
fn a_scan_ends_although_a_load_goes_on_ahead_of_it() {
    catches(&["scan-follows-a-load"], async |cluster| {
        let [loader, reader] = cluster.clients(ReadCommitted).await;
        let (begun, has_begun) = futures::channel::oneshot::channel();
        let (go, may_go) = futures::channel::oneshot::channel();
        let (paused, has_paused) = futures::channel::oneshot::channel();
        let (go_on, may_go_on) = futures::channel::oneshot::channel();
        // The scan stops at this row, which has hundreds of new leaves before it.
        assert_eq!(loader.insert(END - 505, 1).await, Ok(Inserted::Done));
        loader.commit().await.unwrap();
        let reading = reader.run(async move |statement, tree| {
            let from = Included(key(3).to_vec());
            let mut scan =
                statement.scan(tree, from, Unbounded, Direction::Forward, Sight::Snapshot);
            statement.get(tree, &key(1), Sight::Snapshot).await?;
            begun.send(()).unwrap();
            may_go.await.unwrap();
            let began = baton_host::now();
            assert!(scan.next().await?.is_some());
            let to_the_row = began.elapsed();
            paused.send(()).unwrap();
            may_go_on.await.unwrap();
            let began = baton_host::now();
            assert!(scan.next().await?.is_none());
            Ok((to_the_row, began.elapsed()))
        });
        for (first, hear, tell) in [(10, has_begun, go), (END, has_paused, go_on)] {
            hear.await.unwrap();
            for at in (first..END + first / END * END).step_by(10) {
                assert_eq!(loader.insert(at, 0).await, Ok(Inserted::Done));
                if at % 100 == 0 {
                    loader.commit().await.unwrap();
                }
            }
            tell.send(()).unwrap();
        }
        let (to_the_row, beyond) = reading.await.unwrap();
        assert!(beyond <= to_the_row / 5, "{beyond:?} after {to_the_row:?}");
    });
}

#[test]
fn merges_around_old_keys_leave_the_seals_beside_them_alone() {
    catches(&["merge-breaks-a-neighbours-seal"], async |cluster| {
        let [loader, writer, reader] = cluster.clients(ReadCommitted).await;
        let old = Vec::from_iter((1_000..END).filter(|at| at % 10 > 0 && at % 1_000 < 30));
        for &at in &old {
            assert_eq!(writer.insert(at, 1).await, Ok(Inserted::Done));
        }
        writer.commit().await.unwrap();
        load(&loader).await.unwrap();
        assert_eq!(keys(&reader, END).await[2..], old);
        let passed = times_reached(PASSED);
        for &at in &old {
            assert_eq!(writer.delete(at).await, WRITTEN);
        }
        writer.commit().await.unwrap();
        sleep(millis(5_000)).await;
        assert_eq!(keys(&reader, END).await, [1, 2]);
        assert!(passed > 10);
        assert_eq!(times_reached(PASSED), 2 * passed);
    });
}

#[test]
fn of_two_loads_in_one_range_only_the_committed_one_is_seen() {
    for seed in seeds(4) {
        baton_simhost::run(seed, async move {
            let cluster = Cluster::start(3).await;
            let [loser, winner, reader] = cluster.clients(ReadCommitted).await;
            let won = Vec::from_iter((10..END).filter(|at| at % 10 > 0 && at % 3_000 < 200));
            let losing = if seed % 2 == 0 { load(&loser) } else { scatter(&loser, 1) };
            for &at in &won {
                assert_eq!(winner.insert(at, 0).await, Ok(Inserted::Done));
            }
            losing.await.unwrap();
            assert_eq!(keys(&reader, END).await, [1, 2]);
            winner.commit().await.unwrap();
            assert_eq!(keys(&reader, END).await, [&[1, 2], &won[..]].concat());
        });
    }
}

#[test]
fn the_end_of_a_table_is_reached_although_a_load_keeps_moving_it() {
    catches(&["descent-chases-a-load"], async |cluster| {
        let [loader, reader, writer] = cluster.clients(ReadCommitted).await;
        for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
            let link = cluster.nodes[from].machine.link_to(cluster.nodes[to].machine);
            link.set_delay(baton_simhost::Delay::exactly_micros(1000));
        }
        // It fills about three leaves while another node fetches one.
        let loading = loader.run(async |statement, tree| {
            for first in (10..END).step_by(15) {
                let (keys, value) = (Vec::from_iter((first..first + 15).map(key)), row(0));
                let rows = Vec::from_iter(keys.iter().map(|key| (&key[..], &value[..])));
                assert_eq!(statement.insert_all(tree, &mut &rows[..]).await?, Inserted::Done);
                sleep(millis(1)).await;
            }
            Ok(())
        });
        // Once a key lies beyond the load, the table's end stands still.
        for is_last in [false, false, false, true] {
            sleep(millis(100)).await;
            let began = baton_host::now();
            assert_eq!(reader.get(2 * END).await, Ok(None));
            if is_last {
                assert_eq!(writer.insert(2 * END, 1).await, Ok(Inserted::Done));
            }
            assert!(began.elapsed() < millis(1000), "{:?}", began.elapsed());
        }
        // A descent also catches up if the load happens to pause, so one that is in time proves nothing.
        assert!(baton_simhost::times_reached("tree-descent-stops-a-load") > 0);
        loading.blocks().await.await.unwrap();
    });
}

#[test]
fn a_scan_of_a_dead_load_does_not_wait_a_long_turn_for_each_leaf() {
    let unsealed = || Config { leaves_before_seals: usize::MAX, ..Config::tiny() };
    catches_with(unsealed, &["scan-outwaits-the-chores"], async |cluster| {
        let [loader, reader] = cluster.clients(RepeatableRead).await;
        load(&loader).await.unwrap();
        assert_eq!(keys(&reader, END).await, [1, 2]);
        loader.machine.kill();
        sleep(millis(1000)).await;
        // Simulated work takes no time, so a pause stands for each of another task's long turns.
        let scanning = reader.run(async |statement, tree| {
            let long_turns = async {
                loop {
                    baton_simhost::Machine::current().pause();
                    baton_host::yield_now().await;
                }
            };
            let scan = entries(statement, tree, Sight::Snapshot);
            select(pin!(scan), pin!(long_turns)).await.factor_first().0
        });
        let end_turns = async {
            loop {
                sleep(millis(5)).await;
                reader.machine.resume();
            }
        };
        let began = baton_host::now();
        let rows = select(scanning, pin!(end_turns)).await.factor_first().0;
        assert_eq!(rows.unwrap().len(), 2);
        assert!(began.elapsed() < millis(750), "{:?}", began.elapsed());
    });
}

#[test]
fn a_write_among_an_open_or_dead_load_exposes_few_of_its_leaves() {
    for dies in [false, true] {
        catches(&["write-breaks-a-whole-seal"], async move |cluster| {
            let [loader, writer, reader] = cluster.clients(ReadCommitted).await;
            load(&loader).await.unwrap();
            let loaded = held(&loader).await;
            if dies {
                kill_with_its_log_flushed(&cluster).await;
            }
            let among = Vec::from_iter((1_005..END).step_by(2_000));
            for &at in &among {
                assert_eq!(writer.insert(at, 1).await, Ok(Inserted::Done));
            }
            writer.commit().await.unwrap();
            let before = held(&reader).await;
            assert_eq!(keys(&reader, END).await[2..], among);
            let fetched = held(&reader).await - before;
            assert!(fetched < loaded / 2, "{fetched} of {loaded}");
            // Recovery may have brought blocks to the reader, so those alone prove little.
            assert!(times_reached(PASSED) > 2 * among.len() as u64);
        });
    }
}

#[baton_bugs::open_bug("readers-walk-a-bulk-load", "the scan read most of the load")]
#[test]
fn a_load_is_passed_over_between_old_keys_that_lie_a_few_leaves_apart() {
    baton_simhost::run(1, async {
        let cluster = Cluster::start(2).await;
        let [loader, reader] = cluster.clients(ReadCommitted).await;
        let old = Vec::from_iter((5..END).step_by(200));
        for &at in &old {
            assert_eq!(loader.insert(at, 1).await, Ok(Inserted::Done));
        }
        loader.commit().await.unwrap();
        load(&loader).await.unwrap();
        let (loaded, before) = (held(&loader).await, held(&reader).await);
        assert_eq!(keys(&reader, END).await[2..], old);
        assert!(held(&reader).await - before < loaded / 2, "the scan read most of the load");
    });
}

#[test]
fn writes_among_a_committed_load_cut_no_parents() {
    near_and_far(async |cluster| {
        let [loader, writer] = cluster.clients(ReadCommitted).await;
        load(&loader).await.unwrap();
        loader.commit().await.unwrap();
        for at in (1_005..END).step_by(2_000) {
            assert_eq!(writer.insert(at, 1).await, Ok(Inserted::Done));
        }
        assert!(times_reached("tree-seal-is-broken") > 0);
        assert_eq!(times_reached("tree-seal-is-cut-around-a-write"), 0);
    });
}

#[test]
fn a_scan_overtakes_the_sweep_of_a_load_that_has_rolled_back() {
    let many_spans = || Config { max_spans: 1 << 17, ..Config::tiny() };
    catches_with(many_spans, &["sweep-outruns-scans"], async |cluster| {
        let [loader, reader] = cluster.clients(ReadCommitted).await;
        load(&loader).await.unwrap();
        let broken = || times_reached("tree-seal-is-broken");
        let before = broken();
        loader.rollback();
        while broken() < before + 2 {
            sleep(millis(1)).await;
        }
        assert_eq!(reader.scan().await, Ok(vec![(1, 10), (2, 20)]));
        assert!(times_reached(PASSED) > 4, "{} passed", times_reached(PASSED));
    });
}

/// The first node's open load must outlive it.
async fn kill_with_its_log_flushed(cluster: &Cluster) {
    let neighbour = cluster.client(0).await;
    assert_eq!(neighbour.set(1, 10).await, WRITTEN);
    neighbour.commit().await.unwrap();
    neighbour.machine.kill();
}

#[test]
fn a_sample_of_a_dead_load_leaves_its_seals_alone() {
    catches(&["glance-breaks-a-seal"], async |cluster| {
        let [loader, sampler] = cluster.clients(ReadCommitted).await;
        load(&loader).await.unwrap();
        kill_with_its_log_flushed(&cluster).await;
        let broken = times_reached("tree-seal-is-broken");
        let sampling = sampler.run(async |statement, tree| {
            for at in (5_000..END - 5_000).step_by(1_000) {
                let [from, to] = [at, at + 20].map(|it| Included(key(it).to_vec()));
                let scan = statement.scan(tree, from, to, Direction::Forward, Sight::Latest);
                assert_eq!(drain(scan).await?, []);
            }
            Ok(())
        });
        sampling.await.unwrap();
        sleep(millis(200)).await;
        assert_eq!(times_reached("tree-seal-is-broken"), broken);
    });
}
