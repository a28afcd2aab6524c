//! A node dies when its log is near the bound, because its writers have outrun storage's disks.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{now, sleep, timeout};
use baton_simhost::random::{below, millis, one_in};
use futures::future::{join, join_all};

use super::{Injector, crash};
use crate::checks::{Checker, LONGEST_STALL};
use crate::history::Outage;
use crate::process::cache_config;
use crate::sql::{Query, Session, connect};

const BYTES_A_SECOND: u64 = 200 << 10;
const NOTES: usize = 10_000;
const WRITERS: usize = 6;
/// The pacing of writers begins at five eighths of the bound.
const EIGHTHS_OF_THE_BOUND: u64 = 5;
/// On a slow network the writers may never outrun the disks.
const LONGEST_FILLING: Duration = Duration::from_secs(20);

/// In order, so that writers don't deadlock.
fn some_notes(count: usize) -> String {
    let mut ids = Vec::from_iter((0..count).map(|_| below(NOTES)));
    ids.sort_unstable();
    ids.iter().map(usize::to_string).collect::<Vec<_>>().join(",")
}

impl Injector {
    /// Nobody's wait may reach five seconds, before the death or after it.
    pub async fn long_log_outage(&self) {
        let cluster = &self.cluster;
        let nodes = self.some_nodes(cluster.scenario.nodes);
        let (busy, survivor) = (nodes[0], nodes[nodes.len() - 1]);
        self.make_notes(busy).await;
        self.set_write_rate(Some(BYTES_A_SECOND));
        let (began, is_dead) = (now(), Cell::new(false));
        let write = async |_| {
            let mut session = connect(cluster, Some(busy)).await;
            while !is_dead.get() && session.is_open() {
                let (body, ids) = (below(1 << 30), some_notes(12));
                let sql =
                    format!("UPDATE notes SET body = repeat(md5('{body}'), 3) WHERE id IN ({ids})");
                let _ = session.query(&Query::new(sql), &[]).await;
                sleep(millis(0..10)).await;
            }
        };
        let die = async {
            let bound = 4 * cache_config(&cluster.scenario).log_bytes;
            let length = || cluster.current(busy).map_or(0, |(_, cache)| cache.log_length());
            while length() < bound / 8 * EIGHTHS_OF_THE_BOUND && began.elapsed() < LONGEST_FILLING {
                sleep(millis(10..20)).await;
            }
            self.count("long_log_outage", -i64::from(began.elapsed() >= LONGEST_FILLING));
            sleep(millis(0..3000)).await;
            cluster.pace.rush(self.rush).await;
            crash(cluster.machine(busy));
            is_dead.set(true);
            cluster.history().calms.push(began..now());
        };
        let outage = async {
            die.await;
            let (died, mut victims) = (now(), vec![busy]);
            if nodes.len() >= 5 && one_in(2) {
                sleep(self.a_while()).await;
                crash(cluster.machine(nodes[1]));
                victims.push(nodes[1]);
            }
            let end = async {
                sleep(LONGEST_STALL).await;
                // All the other clients may be waiting for a node that has lost power.
                let write = timeout(LONGEST_STALL, cluster.write_through(survivor, 0..1));
                let _ = join(write, sleep(LONGEST_STALL)).await;
                cluster.history().outages.push(Outage { victims, during: died..now() });
            };
            join(end, self.read_notes(connect(cluster, Some(survivor)).await)).await;
        };
        join(join_all((0..WRITERS).map(write)), outage).await;
        self.set_write_rate(None);
        cluster.heal();
    }

    async fn make_notes(&self, node: usize) {
        let mut session = connect(&self.cluster, Some(node)).await;
        session.patience = Duration::from_secs(100);
        for sql in [
            "CREATE TABLE notes (id int PRIMARY KEY, body text)",
            &format!("INSERT INTO notes SELECT generate_series(0, {NOTES}), repeat('x', 96)"),
            "CHECKPOINT",
        ] {
            while session.query(&Query::new(sql), &[]).await.is_err() {
                assert!(session.is_open(), "a healthy node has dropped its client");
            }
        }
    }

    /// Each note's body is three times one digest, or as it was made.
    async fn read_notes(&self, mut session: Session) {
        let ids = some_notes(100);
        let sql = format!(
            "SELECT count(*) FROM notes WHERE id IN ({ids}) AND body = repeat(left(body, 32), 3)"
        );
        let mut distinct = Vec::from_iter(ids.split(','));
        distinct.dedup();
        if let Ok(rows) = session.query(&Query::new(sql), &[]).await
            && rows[0][0] != distinct.len().to_string()
        {
            let detail = format!("{} of {} notes are whole", rows[0][0], distinct.len());
            self.cluster.report(Checker::Durability.violation(detail));
        }
    }

    fn set_write_rate(&self, bytes_a_second: Option<u64>) {
        for mirror in self.cluster.mirrors() {
            mirror.disk().set_write_rate("/data/blocks".as_ref(), bytes_a_second);
        }
    }
}
