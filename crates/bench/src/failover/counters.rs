//! What the cluster says of itself around a fault, in `baton_nodes` and `baton_recoveries`.

use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use serde::Serialize;

use crate::millis;
use crate::postgres::{Connection, Failure, Row, Servers};

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Phase {
    pub name: &'static str,
    /// Counted from the fault.
    pub ends_ms: f64,
}

impl Phase {
    pub const NAMES: [&str; 4] =
        ["detect and fence", "remaster", "scan the log", "replay the rest"];
}

/// The members' figures at one moment, in order of their IDs.
pub struct Census(Vec<Member>);

struct Member {
    life: i128,
    buckets: i128,
    locks_mastered: i128,
    lock_bytes: i128,
    blocks_sent: i128,
}

impl Census {
    pub async fn take(servers: &Servers) -> Result<Self> {
        let sql = "SELECT life, buckets, locks_mastered, lock_bytes, blocks_sent FROM baton_nodes ORDER BY id";
        let member = |row: &Row| {
            let [life, buckets, locks_mastered, lock_bytes, blocks_sent] = row.numbers()?;
            Ok(Member { life, buckets, locks_mastered, lock_bytes, blocks_sent })
        };
        let rows = servers.on_any(0, async |server| server.rows(sql).await).await?;
        Ok(Self(rows.iter().map(member).collect::<Result<_, Failure>>()?))
    }

    /// The node that has handed on the most blocks, which is where the hottest rows spend most time.
    pub fn busiest(&self) -> usize {
        (0..self.0.len()).max_by_key(|&node| self.0[node].blocks_sent).unwrap_or(0)
    }

    /// Whether every member masters its share of the buckets.
    pub fn is_even(&self) -> bool {
        let shares = || self.0.iter().map(|member| member.buckets);
        shares().max() <= shares().min().map(|least| least + 1)
    }

    /// How many lives the database has admitted so far.
    pub fn lives(&self) -> usize {
        self.0.iter().map(|member| member.life as usize).max().unwrap_or(0)
    }

    fn sum(&self, figure: fn(&Member) -> i128) -> f64 {
        self.0.iter().map(figure).sum::<i128>() as f64
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Counts {
    /// These three are from just before the fault.
    locks: Option<f64>,
    lock_bytes: Option<f64>,
    victims_locks: Option<f64>,
    locks_touched: f64,
    log_bytes: f64,
    blocks_logged: f64,
    blocks_replayed: f64,
}

impl Counts {
    pub fn rows(&self) -> [(&'static str, Option<f64>); 6] {
        let ratio = |part: Option<f64>, whole: Option<f64>| Some(part? / whole?.max(1.0));
        [
            ("locks, millions", ratio(self.locks, Some(1e6))),
            ("bytes for each lock", ratio(self.lock_bytes, self.locks)),
            (
                "locks touched, in victims' shares",
                ratio(Some(self.locks_touched), self.victims_locks),
            ),
            ("log scanned, MB", Some(self.log_bytes / 1e6)),
            ("blocks in the log", Some(self.blocks_logged)),
            ("blocks replayed", Some(self.blocks_replayed)),
        ]
    }
}

/// The cluster's recovery from one fault, which may take several views.
#[derive(Default)]
pub struct Recovery {
    pub phases: Vec<Phase>,
    pub counts: Counts,
}

impl Recovery {
    /// Reads the recoveries that began in `period`, which starts with the fault.
    pub async fn read(server: &mut Connection, period: Range<SystemTime>) -> Result<Self, Failure> {
        let [struck, end] = [period.start, period.end]
            .map(|time| time.duration_since(UNIX_EPOCH).unwrap_or_default());
        let sql = "SELECT (extract(epoch FROM started) * 1000000)::int8, locks_touched, log_bytes, \
                   blocks_logged, blocks_replayed, remaster_ms, scan_ms, replay_ms \
                   FROM baton_recoveries ORDER BY view";
        let (mut ends, mut counts) = ([None; Phase::NAMES.len()], Counts::default());
        for row in server.rows(sql).await? {
            let [started, touched, bytes, logged, replayed] = row.numbers()?;
            let started = Duration::from_micros(started as u64);
            if !(struck..end).contains(&started) {
                continue;
            }
            counts.locks_touched += touched as f64;
            counts.blocks_replayed += replayed as f64;
            // Each view scans all the logs again.
            counts.log_bytes = counts.log_bytes.max(bytes as f64);
            counts.blocks_logged = counts.blocks_logged.max(logged as f64);
            let started = millis(started - struck);
            ends[0].get_or_insert(started);
            for (column, end) in (5..).zip(&mut ends[1..]) {
                // A phase that a later view cut short ends in that view's recovery.
                *end = row.text(column).and_then(|ms| Some(started + ms.parse::<f64>().ok()?));
            }
        }
        let phase = |(name, end): (_, Option<f64>)| Some(Phase { name, ends_ms: end? });
        Ok(Self { phases: Phase::NAMES.into_iter().zip(ends).filter_map(phase).collect(), counts })
    }

    pub async fn is_under_way(servers: &Servers) -> Result<bool> {
        let sql = "SELECT replay_ms FROM baton_recoveries ORDER BY view";
        Ok(servers.on_any(0, async |server| server.row(sql).await).await?.text(0).is_none())
    }

    pub fn compare_with(&mut self, before: &Census, victims: &[usize]) {
        let shares = victims.iter().filter_map(|&node| before.0.get(node));
        self.counts.victims_locks = Some(shares.map(|member| member.locks_mastered as f64).sum());
        self.counts.locks = Some(before.sum(|member| member.locks_mastered));
        self.counts.lock_bytes = Some(before.sum(|member| member.lock_bytes));
    }
}
