//! Crowds on a few hot rows, with no errands: everyone is served, and soon. The times are
//! simulated, so they count round trips and turns, and repeat exactly.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use baton_host::{now, sleep};
use baton_simhost::Delay;
use baton_simhost::random::{one_in, within};
use baton_transactions::Isolation::ReadCommitted;
use baton_transactions::*;
use futures::future::join_all;

use crate::harness::*;

/// Rows this far apart lie in different leaves.
const SPACING: u32 = 200;
const COLD: u32 = 400;
const PROMISED: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
struct Crowd {
    nodes: u16,
    hot_rows: u32,
    pipelines: usize,
    /// Clients that wait for each statement's reply.
    walkers: usize,
    /// Each row is fetched and read before it is written, as for an update with a condition.
    tests_rows: bool,
}

impl Crowd {
    /// Half of all picks are hot, and the first hot rows much more often than the last.
    fn pick(self) -> u32 {
        let below = |limit: u32| within(0..=u64::from(limit) - 1) as u32;
        let rank =
            if one_in(2) { below(below(self.hot_rows) + 1) } else { self.hot_rows + below(COLD) };
        rank * 37 % (self.hot_rows + COLD) * SPACING
    }

    /// The commits of pipelines and of walkers, each with the longest that one took.
    async fn run(self) -> [(usize, Duration); 2] {
        let bed = baton_testbed::Cluster::new(8192, baton_cache::Config::default());
        let cluster = Cluster::start_on(bed, self.nodes, Config::default()).await;
        let (loader, rows) = (cluster.client(0).await, (self.hot_rows + COLD) * SPACING);
        let load = async move |statement: &Statement, tree| {
            for at in 0..rows {
                statement.put(tree, &key(at), &row(0)).await?;
            }
            Ok(())
        };
        loader.run(load).await.unwrap();
        loader.commit().await.unwrap();
        sleep(millis(500)).await;

        let (done, tally) = (Rc::new(Cell::new(false)), Rc::new(RefCell::new([(0, millis(0)); 2])));
        let mut clients = Vec::new();
        for number in 0..self.pipelines + self.walkers {
            let (done, tally, tree) = (done.clone(), tally.clone(), cluster.tree);
            let walks = number >= self.pipelines;
            clients.push(cluster.client(number).await.call(async move |connection| {
                while !done.get() {
                    let began = now();
                    self.transfer(&connection, tree, walks).await;
                    let (commits, longest) = &mut tally.borrow_mut()[usize::from(walks)];
                    (*commits, *longest) = (*commits + 1, began.elapsed().max(*longest));
                }
            }));
        }
        sleep(millis(2000)).await;
        done.set(true);
        join_all(clients).await;
        assert_eq!(cluster.table(0).await.iter().map(|row| row.1).sum::<i64>(), 0);
        *tally.borrow()
    }

    async fn transfer(self, connection: &Connection, tree: Tree, walks: bool) {
        let mut rows = [self.pick(), self.pick()];
        rows.sort_unstable();
        let transaction = connection.begin(ReadCommitted);
        if !walks {
            let (statement, keys) = (transaction.statement(), rows.map(key));
            connection
                .gather(join_all(keys.iter().map(|at| statement.prefetch(tree, at, true))))
                .await;
        }
        for (at, amount) in rows.into_iter().zip([1, -1]) {
            if self.tests_rows {
                let statement = transaction.statement();
                statement.prefetch(tree, &key(at), true).await;
                statement.get(tree, &key(at), Sight::Latest).await.unwrap();
            }
            assert_eq!(
                add(&transaction.statement(), tree, at, Sight::ByKey, amount).await,
                WRITTEN
            );
            if walks {
                connection.confirm().await.unwrap();
                sleep(Duration::from_micros(500)).await;
            }
        }
        transaction.commit().await.unwrap();
        sleep(millis(1)).await;
    }
}

fn serve(crowd: Crowd) -> [(usize, Duration); 2] {
    let (network_delay, disk_delay) = (Delay::micros(100, 800), Delay::micros(300, 1000));
    let config =
        baton_simhost::Config { network_delay, disk_delay, ..baton_simhost::Config::new(1) };
    let served = baton_simhost::run_with(config, crowd.run()).output;
    println!("{crowd:?}: {served:?}");
    served
}

#[test]
fn no_pipeline_starves_on_sixteen_nodes() {
    let [(commits, longest), _] =
        serve(Crowd { nodes: 16, hot_rows: 12, pipelines: 1000, walkers: 0, tests_rows: false });
    assert!(commits > 5000 && longest < PROMISED, "{commits} commits, one after {longest:?}");
}

#[test]
fn slow_holders_do_not_turn_a_crowd_of_pipelines_into_a_convoy() {
    for (nodes, hot_rows, pipelines, walkers) in [(16, 12, 1000, 16), (5, 4, 28, 4)] {
        let served = serve(Crowd { nodes, hot_rows, pipelines, walkers, tests_rows: false });
        assert!(
            served.iter().all(|&(commits, longest)| commits > 50 && longest < PROMISED),
            "{served:?}"
        );
    }
}

#[test]
fn pipelines_that_test_their_rows_first_keep_their_leaves() {
    let crowd = Crowd { nodes: 16, hot_rows: 6, pipelines: 1000, walkers: 0, tests_rows: true };
    let [(commits, longest), _] = serve(crowd);
    assert!(commits > 5000 && longest < PROMISED, "{commits} commits, one after {longest:?}");
}
