//! The line of a row's waiters: its order, its keeper, and the deaths of those in it.

use baton_host::{sleep, timeout};
use baton_simhost::times_reached;
use baton_transactions::Isolation::ReadCommitted;
use baton_transactions::RowLock::{KeyShare, Share, Update};
use baton_transactions::*;
use futures::future::join_all;

use crate::harness::*;

/// Long enough for an eviction, or for a search for deadlocks.
async fn in_time<T>(step: Step<T>) -> T {
    timeout(millis(3000), step).await.expect("it is still waiting")
}

#[test]
fn a_newcomer_does_not_take_a_free_row_from_its_line() {
    catches(&["newcomer-passes-the-line"], async |cluster| {
        let [holder, waiter] = cluster.clients(ReadCommitted).await;
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        let waiting = waiter.add(1, 1).blocks().await;
        // This brings the leaf back, so the holder's next transaction is the first to see the row free.
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        holder.rollback();
        let again = holder.add(1, 1).blocks().await;
        assert_eq!(waiting.await, WRITTEN);
        waiter.commit().await.unwrap();
        assert_eq!(again.await, WRITTEN);
    });
}

#[test]
fn the_oldest_waiter_goes_first() {
    catches(&["line-serves-the-youngest"], async |cluster| {
        let [holder, older, younger] = cluster.clients(ReadCommitted).await;
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        let (first, _second) = (older.add(1, 1).blocks().await, younger.add(1, 1).blocks().await);
        holder.commit().await.unwrap();
        assert_eq!(in_time(first).await, WRITTEN);
    });
}

#[test]
fn a_nodes_run_leaves_out_those_who_come_after_it_began() {
    catches(&["line-run-never-ends"], async |cluster| {
        let [holder, first, stranger, _, late] = cluster.clients(ReadCommitted).await;
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        // Longer waits would make the line slow, and a slow line has no runs.
        let queue = async |client: &Client| (client.add(1, 1), sleep(millis(10)).await).0;
        let (leading, waiting) = (queue(&first).await, queue(&stranger).await);
        holder.commit().await.unwrap();
        assert_eq!(leading.await, WRITTEN);
        let _following = queue(&late).await;
        first.commit().await.unwrap();
        assert_eq!(in_time(waiting).await, WRITTEN);
    });
}

#[test]
fn a_holder_passes_a_waiter_that_must_wait_for_it() {
    catches(&["line-holds-back-a-holder"], async |cluster| {
        let [other, holder, waiter] = cluster.clients(ReadCommitted).await;
        let advise = |client: &Client, mode| {
            client.run(async move |statement, _| {
                statement.transaction().advisory_lock(AdvisoryKey::One(5), mode, Wait::Block).await
            })
        };
        for sharer in [&other, &holder] {
            assert_eq!(advise(sharer, AdvisoryMode::Shared).await, Ok(true));
        }
        let _waiting = advise(&waiter, AdvisoryMode::Exclusive).blocks().await;
        let upgrading = advise(&holder, AdvisoryMode::Exclusive).blocks().await;
        other.commit().await.unwrap();
        assert_eq!(timeout(millis(100), upgrading).await.unwrap(), Ok(true));
    });
}

#[test]
fn waiters_keep_their_order_when_their_keeper_dies() {
    catches(&["line-outlives-its-keeper"], async |cluster| {
        let [holder, founder, first, second] = cluster.clients(ReadCommitted).await;
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        let _founding = founder.add(1, 1).blocks().await;
        let waiting = [first.add(1, 1).blocks().await, second.add(1, 1).blocks().await];
        founder.machine.kill();
        sleep(millis(3000)).await;
        for (before, adding) in [&holder, &first].into_iter().zip(waiting) {
            before.commit().await.unwrap();
            assert_eq!(in_time(adding).await, WRITTEN);
        }
    });
}

#[test]
fn a_line_goes_on_without_a_frozen_nodes_waiters() {
    catches(&["line-keeps-dead-waiters"], async |cluster| {
        let [holder, founder, doomed, last] = cluster.clients(ReadCommitted).await;
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        let founding = founder.add(1, 1).blocks().await;
        let _doomed = doomed.add(1, 1).blocks().await;
        let adding = last.add(1, 1).blocks().await;
        holder.commit().await.unwrap();
        assert_eq!(founding.await, WRITTEN);
        doomed.machine.pause();
        founder.commit().await.unwrap();
        assert_eq!(in_time(adding).await, WRITTEN);
    });
}

#[test]
fn a_line_moves_to_the_node_that_takes_its_locks() {
    catches(&[], async |cluster| {
        let [holder, founder] = cluster.clients(ReadCommitted).await;
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        let founding = founder.add(1, 1).blocks().await;
        let pay = async |_| {
            let client = cluster.client(2).await;
            for _ in 0..10 {
                assert_eq!(client.add(1, 1).await, WRITTEN);
                sleep(millis(20)).await;
                client.commit().await.unwrap();
            }
        };
        let start = async {
            sleep(millis(100)).await;
            holder.commit().await.unwrap();
            assert_eq!(founding.await, WRITTEN);
            founder.commit().await.unwrap();
        };
        futures::join!(join_all((0..5).map(pay)), start);
        assert_eq!(times_reached("line: it moves to the node that takes its locks"), 1);
        assert_eq!(holder.get(1).await, Ok(Some(62)));
    });
}

#[test]
fn nobody_waits_behind_a_waiter_for_a_holder_that_is_not_in_its_own_way() {
    let story = async |cluster: Cluster| {
        let [child, holder, deleter, payer] = cluster.clients(ReadCommitted).await;
        child.lock(1, KeyShare, Wait::Block).await.unwrap();
        assert_eq!((holder.add(1, 1).await, payer.add(2, 1).await), (WRITTEN, WRITTEN));
        let _deleting = deleter.lock(1, Update, Wait::Block).blocks().await;
        let paying = payer.add(1, 1).blocks().await;
        let closing = child.add(2, 1).blocks().await;
        sleep(millis(3000)).await;
        holder.commit().await.unwrap();
        assert_eq!(in_time(paying).await, WRITTEN);
        payer.commit().await.unwrap();
        assert_eq!(closing.await, WRITTEN);
    };
    near_and_far(story);
    catches(&["line-holds-back-for-any-holder"], story);
}

#[test]
fn sharers_in_a_line_all_get_the_row_together() {
    near_and_far(async |cluster| {
        let ([holder], sharers) =
            (cluster.clients(ReadCommitted).await, cluster.clients::<120>(ReadCommitted).await);
        assert_eq!(holder.add(1, 1).await, WRITTEN);
        let sharing = Vec::from_iter(sharers.iter().map(|it| it.lock(1, Share, Wait::Block)));
        sleep(millis(500)).await;
        holder.commit().await.unwrap();
        assert!(join_all(sharing.into_iter().map(in_time)).await.iter().all(Result::is_ok));
    });
}

#[test]
fn pipelines_stop_passing_a_line_whose_head_finds_the_row_taken() {
    catches(&["pipelines-pass-the-line-for-ever"], async |cluster| {
        let (tree, start) = (cluster.tree, baton_host::now());
        let work = async |number: usize| {
            let dashes = number < 4;
            let pay = async move |connection: Connection| {
                sleep(millis(if dashes { 300 } else { 0 })).await;
                while start.elapsed() < millis(2000) {
                    let (began, transaction) = (baton_host::now(), connection.begin(ReadCommitted));
                    if dashes {
                        connection.gather(async {}).await;
                    }
                    assert_eq!(
                        add(&transaction.statement(), tree, 1, Sight::ByKey, 1).await,
                        WRITTEN
                    );
                    assert!(began.elapsed() < millis(500), "it waited {:?}", began.elapsed());
                    sleep(millis(2)).await;
                    // This waits for nothing, so the next pipeline comes before any waiter has woken.
                    transaction.rollback();
                }
            };
            cluster.client(0).await.call(pay).await;
        };
        join_all((0..8).map(work)).await;
    });
}

/// The waits, questions and ticks for each of a crowd that queues for one row.
fn work_of_each(waiters: usize) -> u64 {
    baton_simhost::run(1, async move {
        let cluster = Cluster::start(3).await;
        let clients = join_all((0..waiters).map(|at| cluster.client(at))).await;
        let work = || {
            let counts = cluster.nodes.iter().map(|node| node.above.statistics());
            counts.map(|it| it.lock_waits + it.questions + it.ticks).sum::<u64>()
        };
        let pay = async |client: &Client| {
            assert_eq!(client.add(1, 1).await, WRITTEN);
            sleep(millis(1)).await;
            client.commit().await.unwrap();
        };
        let before = work();
        join_all(clients.iter().map(pay)).await;
        (work() - before).div_ceil(waiters as u64)
    })
}

#[test]
fn a_waiter_works_no_harder_in_a_larger_crowd() {
    let (few, many) = (work_of_each(20), work_of_each(500));
    assert!(many <= few + 1, "{few} in a small crowd, and {many} in a large one");
}
