//! Additions to one hot row (rules 25 and 26), and what may befall them.

mod sheets;

use baton_host::sleep;
use baton_simhost::{heal_network, times_reached};
use baton_transactions::*;
use futures::future::join_all;

use crate::harness::*;

const HOT: u32 = 5;
const DONE: Result<Added> = Ok(Ok(()));

fn balance_row(balance: i64) -> Vec<u8> {
    let mut row = vec![baton_fields::VERSION];
    Exact::from(balance).write(&mut row);
    row
}

fn balance_in(row: &[u8]) -> i64 {
    Exact::find(row, 0).unwrap().0.coefficient
}

impl Client {
    /// Adds to the hot row, if that leaves it at least `floor`.
    fn offer(&self, amount: i64, floor: Option<i64>) -> Step<Result<Added>> {
        self.run(async move |statement, tree| {
            let (mut addition, key) = (Addition::default(), key(HOT));
            addition.add(0, amount.into());
            floor.inspect(|&floor| addition.require(0, Moment::After, Side::AtLeast, floor.into()));
            let offer = Offer {
                statement,
                tree,
                key: &key,
                addition,
                ground: Ground::Reservable,
                defaults: None,
            };
            match offer.try_now().await? {
                Err(Refusal::Barred) => offer.make_in_turn().await,
                added => Ok(added),
            }
        })
    }

    async fn pay_in(&self, amount: i64) {
        assert_eq!(self.offer(amount, None).await, DONE);
        self.commit().await.unwrap();
    }

    async fn balance(&self) -> i64 {
        let row =
            self.run(async |statement, tree| statement.get(tree, &key(HOT), Sight::Snapshot).await);
        balance_in(&row.await.unwrap().unwrap().value)
    }

    fn double(&self) -> Step<Result<Found<()>>> {
        let double = |old: Current<'_>| Ok(Change::Put(balance_row(2 * balance_in(old.value))));
        self.run(async move |statement, tree| {
            statement.change(tree, &key(HOT), by_key(RowLock::NoKeyUpdate), double).await
        })
    }
}

/// A client whose snapshot is taken now.
async fn witness(cluster: &Cluster, isolation: Isolation) -> Client {
    let [client] = cluster.clients(isolation).await;
    client.run(async |statement, _| statement.snapshot().await).await.unwrap();
    client
}

/// Makes a row with a balance of 100, and has its leaf take additions.
async fn hot_row(cluster: &Cluster) -> Parties {
    let mut clients: [Client; 3] = cluster.clients(Isolation::ReadCommitted).await;
    let put = clients[0]
        .run(async |statement, tree| statement.put(tree, &key(HOT), &balance_row(100)).await);
    put.await.unwrap();
    clients[0].commit().await.unwrap();
    for client in clients.iter().cycle().take(60) {
        client.pay_in(0).await;
        let tree = cluster.tree;
        let sample = client.call(async move |connection| {
            for mut route in (0..100).filter_map(|_| connection.database().route()) {
                route.add_row(tree, &key(HOT), Usage::Add);
                route.course();
            }
        });
        sample.await;
        sleep(millis(10)).await;
    }
    let holder = (0..3).min_by_key(|&node| clients[node].statistics().posts).unwrap();
    clients.rotate_left(holder);
    let [holder, sender, third] = clients;
    assert!(sender.statistics().posts > 0, "nothing is posted");
    Parties { holder, sender, third }
}

fn config() -> Config {
    Config { placement_period: millis(100), cached_verdicts: 4096, ..Config::tiny() }
}

fn catches(bugs: &[&str], story: impl AsyncFn(Cluster) + Copy + 'static) {
    catches_in(2048, config, bugs, story);
}

#[test]
fn additions_wait_for_nobody_and_each_is_seen_from_its_commit_on() {
    catches(&["rule-26-reader-skips-additions", "rule-26-fold-leaves-no-slip"], async |cluster| {
        let Parties { holder, sender, third } = hot_row(&cluster).await;
        assert_eq!((sender.offer(1, None).await, third.offer(20, None).await), (DONE, DONE));
        assert_eq!([holder.balance().await, sender.balance().await], [100, 101]);
        third.commit().await.unwrap();
        assert_eq!([holder.balance().await, sender.balance().await], [120, 121]);
        let between = witness(&cluster, Isolation::RepeatableRead).await;
        sender.commit().await.unwrap();
        sleep(millis(20)).await;
        let questions = third.statistics().questions;
        assert_eq!([between.balance().await, third.balance().await], [120, 121]);
        assert_eq!(third.statistics().questions, questions, "they have not been folded");
    });
}

#[test]
fn an_addition_that_could_break_its_own_bound_or_an_earlier_one_is_refused() {
    catches(
        &["rule-25-pending-additions-not-counted", "rule-25-earlier-bounds-not-kept"],
        async |cluster| {
            let Parties { holder, sender, third } = hot_row(&cluster).await;
            assert_eq!(
                (holder.offer(500, None).await, sender.offer(-70, Some(0)).await),
                (DONE, DONE)
            );
            let doubt = Ok(Err(Refusal::DependsOn(holder.transaction().xid().unwrap())));
            assert_eq!(third.offer(-601, Some(0)).await, Ok(Err(Refusal::Hopeless)));
            assert_eq!(third.offer(-20, Some(20)).await, doubt);
            assert_eq!(third.offer(-31, None).await, doubt);
            assert_eq!(third.offer(-30, Some(0)).await, DONE);
        },
    );
}

#[test]
fn an_update_waits_for_earlier_additions_and_later_ones_wait_for_it() {
    catches(&["rule-25-addition-passes-a-waiter"], async |cluster| {
        let Parties { holder, sender, third } = hot_row(&cluster).await;
        assert_eq!(sender.offer(1, None).await, DONE);
        assert_eq!(
            holder.lock(HOT, RowLock::Share, Wait::NoWait).await,
            Err(Error::LockNotAvailable)
        );
        assert_eq!(holder.lock(HOT, RowLock::Update, Wait::SkipLocked).await, Ok(Found::Skipped));
        assert!(matches!(
            third.lock(HOT, RowLock::KeyShare, Wait::NoWait).await,
            Ok(Found::Row(_))
        ));
        let doubling = holder.double().blocks().await;
        let later = third.offer(3, None).blocks().await;
        sender.commit().await.unwrap();
        assert_eq!(doubling.await, WRITTEN);
        holder.commit().await.unwrap();
        assert_eq!((later.await, sender.offer(40, None).await), (DONE, DONE));
        assert_eq!([third.balance().await, sender.balance().await], [205, 242]);
    });
}

#[test]
fn an_addition_waits_for_a_shared_lock_and_finds_its_row_gone() {
    catches(&["rule-25-addition-passes-a-lock"], async |cluster| {
        let Parties { sender, third, .. } = hot_row(&cluster).await;
        third.lock(HOT, RowLock::Share, Wait::Block).await.unwrap();
        let adding = sender.offer(1, None).blocks().await;
        assert_eq!(third.delete(HOT).await, WRITTEN);
        third.commit().await.unwrap();
        assert_eq!(adding.await, Ok(Err(Refusal::Absent)));
    });
}

#[test]
fn an_addition_that_meets_a_lock_with_no_line_leaves_the_leaf_at_its_home() {
    catches(&["addition-with-no-line-fetches"], async |cluster| {
        let Parties { holder, sender, .. } = hot_row(&cluster).await;
        assert_eq!(holder.double().await, WRITTEN);
        let cache = &cluster.nodes.iter().find(|it| it.machine == holder.machine).unwrap().cache;
        let before = cache.statistics().blocks_sent;
        let adding = sender.offer(1, None).blocks().await;
        holder.commit().await.unwrap();
        assert_eq!((adding.await, cache.statistics().blocks_sent), (DONE, before));
        assert_eq!(sender.balance().await, 201);
    });
}

#[test]
fn a_transaction_builds_on_its_own_additions_and_savepoints_undo_them() {
    catches(&[], async |cluster| {
        let Parties { sender, third, .. } = hot_row(&cluster).await;
        let mut savepoints = Vec::new();
        for amount in [1, 2, 4, 8] {
            savepoints.push(sender.transaction().savepoint());
            assert_eq!(sender.offer(amount, None).await, DONE);
        }
        sender.rollback_to(savepoints.pop().unwrap()).await.unwrap();
        third.pay_in(100).await;
        assert_eq!((sender.double().await, sender.balance().await), (WRITTEN, 414));
        for expected in [203, 201] {
            sender.rollback_to(savepoints.pop().unwrap()).await.unwrap();
            assert_eq!(sender.balance().await, expected);
        }
        sender.commit().await.unwrap();
        assert_eq!(third.balance().await, 201);
    });
}

#[test]
fn serializable_counts_an_addition_that_is_not_folded_as_a_change() {
    catches(&[], async |cluster| {
        let Parties { sender, third, .. } = hot_row(&cluster).await;
        let reader = witness(&cluster, Isolation::Serializable).await;
        assert_eq!((reader.balance().await, reader.set(1, 0).await), (100, WRITTEN));
        assert_eq!(sender.offer(1, None).await, DONE);
        third.pay_in(2).await;
        assert_eq!(reader.commit().await, Err(Error::ReadsChanged.into()));
    });
}

/// Adds nothing so often that the holder folds some additions, though others are open.
async fn cause_a_fold(holder: &Client) {
    let folds = || times_reached("addition: it is folded ahead of open ones");
    let before = folds();
    while folds() == before {
        holder.pay_in(0).await;
    }
    sleep(millis(10)).await;
}

#[test]
fn a_commit_whose_ending_is_late_keeps_its_place_before_those_that_were_folded() {
    catches(
        &["rule-26-late-addition-keeps-its-stamp", "rule-26-spilled-slips-are-lost"],
        async |cluster| {
            let Parties { holder, sender, .. } = hot_row(&cluster).await;
            assert_eq!(sender.offer(1, None).await, DONE);
            sender.hold_link_to(holder.machine);
            sender.commit().await.unwrap();
            let between = witness(&cluster, Isolation::RepeatableRead).await;
            holder.pay_in(300).await;
            cause_a_fold(&holder).await;
            heal_network();
            sleep(millis(20)).await;
            assert_eq!(between.balance().await, 101);
            for _ in 0..30 {
                holder.pay_in(1).await;
            }
            assert_eq!([between.balance().await, sender.balance().await], [101, 431]);
        },
    );
}

#[test]
fn a_snapshot_sees_a_pending_addition_that_is_older_than_the_newest_version() {
    catches(&["rule-26-old-reader-skips-additions"], async |cluster| {
        let Parties { holder, sender, .. } = hot_row(&cluster).await;
        assert_eq!(sender.offer(1, None).await, DONE);
        sender.hold_link_to(holder.machine);
        sender.commit().await.unwrap();
        let readers: [_; 3] = cluster.clients(Isolation::RepeatableRead).await;
        let between = readers.iter().find(|it| it.machine == holder.machine).unwrap();
        between.run(async |statement, _| statement.snapshot().await).await.unwrap();
        cause_a_fold(&holder).await;
        let (balance, ()) = futures::join!(between.balance(), async {
            sleep(millis(5)).await;
            heal_network();
        });
        assert_eq!(balance, 101);
    });
}

#[test]
fn a_fold_beside_a_silent_sender_keeps_each_snapshot_exact() {
    catches(&[], async |cluster| {
        let Parties { holder, sender, third } = hot_row(&cluster).await;
        assert_eq!((sender.offer(1, None).await, third.offer(20, None).await), (DONE, DONE));
        third.hold_link_to(holder.machine);
        cause_a_fold(&holder).await;
        sender.commit().await.unwrap();
        let between = witness(&cluster, Isolation::RepeatableRead).await;
        holder.pay_in(300).await;
        heal_network();
        sleep(millis(20)).await;
        assert_eq!(between.balance().await, 101);
    });
}

#[test]
fn an_addition_that_a_dead_holder_stored_is_made_once() {
    catches(&["rule-25-repeated-post-adds-again"], async |cluster| {
        let parties = hot_row(&cluster).await;
        assert_eq!(with_no_answer(&parties, || parties.sender.offer(1, None)).await, DONE);
        parties.sender.commit().await.unwrap();
        assert_eq!(parties.third.balance().await, 101);
    });
}

/// After a refusal, an update would test its condition on a row that has its own addition.
#[test]
fn nor_is_it_called_refused_when_the_next_holder_meets_an_error() {
    catches(&["holders-error-is-a-refusal"], async |cluster| {
        let parties @ Parties { sender, third, .. } = &hot_row(&cluster).await;
        for Node { machine, cache, .. } in cluster.nodes.iter().cloned() {
            machine.call(async move { cache.checkpoint().await.unwrap() }).await;
        }
        let (tree, disk) = (cluster.tree, cluster.bed.storage.disk());
        let leaf = parties.holder.call(async move |connection| {
            connection.database().forest().read(tree, &key(HOT)).await.unwrap().block().id()
        });
        disk.spoil_sector("/data/blocks/0000000000000000".as_ref(), leaf.await.0 * 2048);
        let added = with_no_answer(parties, || sender.offer(-100, Some(0))).await;
        assert!(disk.failed_reads() > 0 && times_reached("addition: its holder dies") > 0);
        disk.mend_sectors();
        sleep(millis(3000)).await;
        match added {
            Ok(Ok(())) => sender.commit().await.unwrap(),
            Ok(Err(refusal)) => panic!("a stored addition is {refusal:?}"),
            Err(_) => sender.rollback(),
        }
        assert_eq!(third.balance().await, if added == DONE { 0 } else { 100 });
    });
}

#[test]
fn a_posted_debit_does_not_count_on_a_credit_that_dies_with_its_holder() {
    catches(&["rule-25-post-rests-on-a-queued-commit"], async |cluster| {
        let (Parties { holder, sender, third }, storage) =
            (hot_row(&cluster).await, cluster.bed.storage);
        assert_eq!(holder.offer(50, None).await, DONE);
        sleep(millis(20)).await;
        // The credit's commit waits for its timestamp, while the debit is stored.
        storage.link_to(holder.machine).hold();
        let crediting = holder.commit().or_death();
        let debiting = async {
            sleep(millis(2)).await;
            let _made_or_not = sender.offer(-150, Some(0)).await.unwrap();
            sender.commit().await.unwrap();
        };
        let dying = async {
            sleep(millis(15)).await;
            holder.hold_link_to(storage);
            storage.link_to(holder.machine).heal();
            sleep(millis(15)).await;
            holder.machine.kill();
            holder.machine.link_to(storage).reset_connections();
        };
        futures::join!(crediting, debiting, dying).0.inspect(|_| panic!("the credit was answered"));
        assert_eq!(third.balance().await, 100);
    });
}

#[test]
fn a_dead_senders_addition_counts_only_if_it_has_committed() {
    catches(&[], async |mut cluster| {
        let Parties { sender, third, .. } = hot_row(&cluster).await;
        assert_eq!(sender.offer(1, None).await, DONE);
        third.pay_in(20).await;
        cluster.cold_start().await;
        let client = cluster.client(0).await;
        assert_eq!(client.balance().await, 120);
        assert_eq!((client.double().await, client.balance().await), (WRITTEN, 240));
    });
}

async fn crowd_pays(cluster: &Cluster) {
    let Parties { holder, sender, .. } = hot_row(cluster).await;
    let pay = async |node| {
        let client = cluster.client(node).await;
        for _ in 0..5 {
            client.pay_in(1).await;
        }
    };
    join_all((0..300).map(pay)).await;
    assert!(times_reached("addition: its post waits for room") > 100);
    assert_eq!((holder.balance().await, sender.statistics().refused_posts), (1600, 0));
}

#[test]
fn more_additions_than_a_cell_holds_take_no_lock() {
    catches(&[], async |cluster| crowd_pays(&cluster).await);
}

#[test]
fn a_pipeline_that_has_left_a_leaf_unfetched_still_adds_once_that_has_lost_its_home() {
    catches(&["rerouted-pipeline-forgets-its-additions"], async |cluster| {
        let Parties { sender, third, .. } = hot_row(&cluster).await;
        let route = |client: &Client| {
            client.run(async |statement, tree| {
                statement.transaction().set_course(true, [(tree, &key(HOT)[..])]);
                Ok(statement.transaction().foresees_additions())
            })
        };
        assert_eq!(route(&sender).await, Ok(true));
        sleep(millis(20_000)).await;
        assert_eq!([route(&third).await, route(&sender).await], [Ok(false), Ok(true)]);
    });
}
