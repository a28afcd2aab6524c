//! Queues of jobs that workers on many nodes take with `SKIP LOCKED`.

use std::cell::RefCell;
use std::ops::Bound::Unbounded;
use std::rc::Rc;

use baton_host::{now, sleep};
use baton_simhost::Delay;
use baton_transactions::Isolation::ReadCommitted;
use baton_transactions::*;
use futures::future::join_all;

use crate::harness::*;

const SKIP: Approach =
    Approach { sight: Sight::Snapshot, lock: RowLock::Update, wait: Wait::SkipLocked };

/// Locks the first row that is free.
async fn take_job(statement: &Statement, tree: Tree) -> Result<Option<u32>> {
    let mut scan = statement.scan(tree, Unbounded, Unbounded, Direction::Forward, Sight::Snapshot);
    while let Some(job) = scan.next().await? {
        if let Found::Row(_) = statement.lock(tree, job.key, SKIP).await? {
            return Ok(Some(u32::from_be_bytes(job.key.try_into().unwrap())));
        }
    }
    Ok(None)
}

#[test]
fn a_lock_that_has_ended_is_not_skipped() {
    catches(&["void-lock-is-skipped"], async |cluster| {
        let [first, second, worker] = &cluster.clients(ReadCommitted).await;
        assert_eq!(first.run(take_job).await, Ok(Some(1)));
        assert_eq!(second.run(take_job).await, Ok(Some(2)));
        assert_eq!(worker.run(take_job).await, Ok(None));
        second.rollback();
        assert_eq!(worker.run(take_job).await, Ok(Some(2)));
    });
}

#[test]
fn a_writer_that_was_open_at_the_survey_has_committed_once_it_is_written_over() {
    catches(&["skipper-reopens-a-written-over-writer"], async |cluster| {
        let ([holder, worker], tree) = (cluster.clients(ReadCommitted).await, cluster.tree);
        let (first, second) = (cluster.client(0).await, cluster.client(0).await);
        assert_eq!(holder.run(take_job).await, Ok(Some(1)));
        assert_eq!(first.run(take_job).await, Ok(Some(2)));
        assert_eq!(first.add(2, 1).await, WRITTEN);
        let working = worker.run(async |statement, tree| {
            assert_eq!(statement.lock(tree, &key(1), SKIP).await?, Found::Skipped);
            sleep(millis(300)).await;
            statement.lock(tree, &key(2), SKIP).await
        });
        sleep(millis(100)).await;

        // The second writes over the first while that one's commit is queued.
        let (earlier, later) = (first.transaction(), second.transaction());
        let xid = later.xid().unwrap();
        let overwrite = first.call(async move |connection| {
            let forest = connection.database().forest().clone();
            drop(forest.write(tree, &key(2)).await.unwrap());
            let (committed, unstamped) = futures::join!(earlier.commit(), async {
                assert_eq!(add(&later.statement(), tree, 2, Sight::ByKey, 1).await, WRITTEN);
                forest.read(tree, &key(2)).await.unwrap().get(&key(2)).unwrap().to_vec()
            });
            committed.and(later.commit().await).unwrap();
            // So the cell would have stayed, had its leaf left before it could be stamped.
            sleep(millis(50)).await;
            forest.put(tree, &key(2), &unstamped).await.unwrap();
        });
        overwrite.await;
        assert_eq!(cluster.client(1).await.status(xid).await, Ok(Status::Committed));
        let Ok(Found::Row(locked)) = working.await else { panic!("a free row was skipped") };
        assert_eq!(number(&locked.value), 22);
    });
}

#[test]
fn a_cursor_does_not_skip_by_what_an_earlier_fetch_found() {
    near_and_far(async |cluster| {
        let [holder, worker] = &cluster.clients(ReadCommitted).await;
        assert_eq!((holder.set(1, 0).await, holder.set(2, 0).await), (WRITTEN, WRITTEN));
        let cursor = worker.transaction().statement();
        let fetch = |at| {
            let (cursor, tree) = (cursor.clone(), cluster.tree);
            worker.call(async move |connection| {
                connection.start_request(None);
                cursor.lock(tree, &key(at), SKIP).await
            })
        };
        assert_eq!(fetch(1).await, Ok(Found::Skipped));
        holder.rollback();
        assert!(matches!(fetch(2).await, Ok(Found::Row(_))));
    });
}

#[test]
fn no_worker_starves_on_eight_nodes() {
    const JOBS: u32 = 10_000;
    let (network_delay, disk_delay) = (Delay::micros(1000, 1500), Delay::micros(300, 1000));
    let config =
        baton_simhost::Config { network_delay, disk_delay, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async {
        let bed = baton_testbed::Cluster::new(8192, baton_cache::Config::default());
        let cluster = Cluster::start_on(bed, 8, Config::default()).await;
        let (loader, tree) = (cluster.client(0).await, cluster.tree);
        let load = async |statement: &Statement, tree| {
            for at in 1..=JOBS {
                statement.put(tree, &key(at), &[0; 90]).await?;
            }
            Ok(())
        };
        loader.run(load).await.unwrap();
        loader.commit().await.unwrap();
        let (end, done) = (now() + millis(5000), Rc::new(RefCell::new(Vec::new())));
        let work = |client: &Client| {
            let done = done.clone();
            client.call(async move |connection| {
                while now() < end {
                    let (began, transaction) = (now(), connection.begin(ReadCommitted));
                    let job =
                        take_job(&transaction.statement(), tree).await.unwrap().expect("a job");
                    connection.confirm().await.unwrap();
                    sleep(millis(5)).await;
                    assert!(transaction.statement().delete(tree, &key(job)).await.unwrap());
                    connection.confirm().await.unwrap();
                    sleep(millis(2)).await;
                    transaction.commit().await.unwrap();
                    done.borrow_mut().push((job, began.elapsed()));
                }
            })
        };
        let clients = join_all((0..64).map(|node| cluster.client(node))).await;
        join_all(clients.iter().map(work)).await;
        let mut done = done.take();
        done.sort_unstable();
        assert!(
            done.iter().map(|&(job, _)| job).eq(1..=done.len() as u32),
            "a job was passed over"
        );
        let longest = done.iter().map(|&(_, took)| took).max().unwrap();
        println!("{} jobs, of which one took {longest:?}", done.len());
        assert!(longest < millis(1000), "a job took {longest:?}");
    });
}
