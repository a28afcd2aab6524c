//! Only a real cycle gives `40P01`.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use baton_host::{now, sleep};
use baton_simhost::random::{below, millis, one_in};
use futures::future::join_all;

use crate::faults::seeds;
use crate::harness::*;

/// Each transaction takes three rows under nested savepoints, and gives some back. A cycle needs one
/// that takes them out of order.
#[test]
fn a_deadlock_beside_nested_savepoints_needs_a_transaction_that_locks_out_of_order() {
    for seed in seeds(0..2) {
        baton_simhost::run(seed, async {
            let cluster = Cluster::new();
            let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
            let schema = "CREATE TABLE account (id int PRIMARY KEY, balance int);
                INSERT INTO account SELECT generate_series(0, 5), 0";
            nodes[0].connect().await.run(schema).await;
            let (disorders, deadlocks) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
            let (start, commits) = (now(), Cell::new(0));
            let work = async |node: &Node| {
                let mut session = node.connect().await;
                session.run("SET deadlock_timeout = 5").await;
                while start.elapsed() < Duration::from_secs(4) {
                    let (began, mut ids) = (now(), [below(6), below(6), below(6)]);
                    if start.elapsed() > Duration::from_millis(500) {
                        ids.sort_unstable();
                    }
                    session.run("BEGIN").await;
                    for id in ids {
                        let add =
                            format!("UPDATE account SET balance = balance + 1 WHERE id = {id}");
                        let (sent, answer) =
                            (now(), session.ask(&format!("SAVEPOINT s; {add}")).await);
                        if answer.ends_with("40P01") {
                            deadlocks.borrow_mut().push(sent..now());
                            break;
                        }
                        assert_eq!(answer, "SAVEPOINT, UPDATE 1");
                        sleep(millis(0..4)).await;
                        if one_in(3) {
                            session.run("ROLLBACK TO s").await;
                        }
                    }
                    let has_committed = session.ask("COMMIT").await == "COMMIT";
                    commits.set(commits.get() + u32::from(has_committed));
                    disorders.borrow_mut().extend((!ids.is_sorted()).then(|| began..now()));
                }
            };
            join_all(nodes.iter().cycle().take(8).map(work)).await;
            let (disorders, deadlocks) = (disorders.take(), deadlocks.take());
            assert!(!deadlocks.is_empty() && commits.get() > 100);
            assert!(disorders.iter().all(|it| it.end < start + Duration::from_secs(3)));
            for wait in deadlocks {
                let is_due = disorders.iter().any(|it| it.start < wait.end && wait.start < it.end);
                assert!(is_due, "all locked in order during {wait:?}");
            }
        });
    }
}
