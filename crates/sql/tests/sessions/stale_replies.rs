//! A node that has been evicted, and has yet to hear of it, tells its clients nothing (rule 17).

use std::time::Duration;

use baton_host::sleep;

use crate::frames::simulate;
use crate::harness::*;

const CLAIM: &str = "INSERT INTO job VALUES (7) ON CONFLICT DO NOTHING";
const TAKE: &str = "UPDATE job SET owner = 'taken' WHERE id = 1 AND owner IS NULL";
const EVICTED: &str = "FATAL:  57P01, <closed>";

struct Stage {
    cluster: Cluster,
    node: Node,
    others: [Node; 2],
}

impl Stage {
    async fn new() -> Self {
        let cluster = Cluster::new();
        let node = cluster.start_node(1).await;
        let jobs = "CREATE TABLE job (id int PRIMARY KEY, owner text);
            INSERT INTO job VALUES (1), (2)";
        node.connect().await.run(jobs).await;
        let others = [cluster.start_node(2).await, cluster.start_node(3).await];
        Self { cluster, node, others }
    }

    /// Freezes the node and cuts it off, while a rival runs this. It then runs on alone for a moment.
    async fn evict_for(&self, rivals: &str, on_waking: impl FnOnce()) {
        for machine in [self.cluster.storage(), self.others[0].machine, self.others[1].machine] {
            self.node.machine.link_to(machine).cut_both_ways();
        }
        self.node.machine.pause();
        sleep(Duration::from_secs(3)).await;
        self.others[0].connect().await.run(rivals).await;
        self.node.machine.resume();
        on_waking();
        sleep(Duration::from_millis(40)).await;
        baton_simhost::heal_network();
    }
}

#[test]
fn no_tag_misses_a_commit_from_before_its_statement() {
    for write in [CLAIM, TAKE, "DELETE FROM job WHERE id = 1"] {
        simulate(None, async move {
            let stage = Stage::new().await;
            let mut session = stage.node.connect().await;
            for sql in ["BEGIN", write, "ROLLBACK", "BEGIN", "UPDATE job SET id = id WHERE id = 2"]
            {
                session.run(sql).await;
            }
            stage.evict_for(write, || session.send([query(write)])).await;
            assert_eq!(session.answer().await, EVICTED, "{write}");
        });
    }
}

#[test]
fn no_wait_for_a_lock_ends_in_a_grant() {
    for lock in [
        "SELECT pg_advisory_xact_lock(1)",
        "SELECT FROM job WHERE id = 1 AND owner IS NULL FOR UPDATE",
        "SELECT FROM job WHERE owner IS NULL FOR UPDATE",
        "UPDATE job SET owner = 'taken' WHERE id = 1 AND owner IS NULL RETURNING id",
        TAKE,
        "LOCK job",
    ] {
        simulate(None, async move {
            let stage = Stage::new().await;
            let (mut holder, mut waiter) = (stage.node.connect().await, stage.node.connect().await);
            holder.run(&format!("BEGIN; SET statement_timeout = 2000; {lock}")).await;
            holder.start_waiting("SELECT pg_sleep(9)").await;
            waiter.run("BEGIN").await;
            waiter.start_waiting(lock).await;
            stage.evict_for(&format!("BEGIN; {lock}; COMMIT"), || {}).await;
            assert_eq!(waiter.answer().await, EVICTED, "{lock}");
        });
    }
}
