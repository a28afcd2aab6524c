//! Keeps a life connected to every block server, and finds out what it can't reach.
//!
//! A node that is cut off from a team which the root hears must leave the cluster. Its dirty blocks would
//! otherwise pin its own log, and those of all who have past images of them.

use std::sync::Weak;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use baton_host::{Instant, now, planted, timeout};
use parking_lot::Mutex;

use super::Fans;
use crate::client::block_servers::Heard;
use crate::client::lane::Lane;
use crate::client::round::Fan;

const PERIOD: Duration = Duration::from_millis(250);
/// A team that confirms no write for this long is in trouble.
const STALL: Duration = Duration::from_secs(3);
/// In so many periods the root has missed a server that died, and this node has dialled one that is back.
const PERIODS_TO_BLAME: u32 = 16;
/// Requests that wait this long have their path tested, and the test gets as long.
const PATH_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Findings {
    pub has_outage: AtomicBool,
    pub is_disk_full: AtomicBool,
    pub cut_off_since: Mutex<Option<Instant>>,
    pub loses_packets_since: Mutex<Option<Instant>>,
}

pub async fn run(fans: Weak<Fans>) {
    let (mut dialled, mut periods_cut_off) = (0, 0);
    while let Some(fans) = fans.upgrade().filter(|fans| !fans.writes.servers.is_closed()) {
        let number = fans.link.chart.number();
        if std::mem::replace(&mut dialled, number) < number {
            (0..fans.reads.len()).for_each(|worker| drop(fans.reads_of(worker).servers.fans()));
        }
        let teams = fans.writes.servers.fans();
        fans.findings.examine(&teams);
        periods_cut_off = if fans.is_cut_off(&teams).await { periods_cut_off + 1 } else { 0 };
        {
            let since = &mut *fans.findings.cut_off_since.lock();
            *since = (periods_cut_off >= PERIODS_TO_BLAME).then(|| since.unwrap_or_else(now));
        }
        drop((fans, teams));
        baton_host::sleep(PERIOD).await;
    }
}

/// A path that loses only large packets stays connected. So the paths to the teams that keep requests
/// waiting are tested, and then again until they work.
pub async fn test_paths(fans: Weak<Fans>) {
    let mut suspects = Vec::new();
    while let Some(fans) = fans.upgrade().filter(|fans| !fans.writes.servers.is_closed()) {
        if suspects.is_empty() {
            let reads = (0..fans.reads.len()).map(|worker| fans.reads_of(worker));
            let mut routers = Vec::from_iter(reads.chain([&fans.writes]));
            routers.dedup_by(|a, b| std::ptr::eq(*a, *b));
            let all = routers.into_iter().flat_map(|router| router.servers.fans());
            let stalled = all.filter(|fan| is_stalled(fan, PATH_PATIENCE));
            suspects.extend(stalled.filter_map(|fan| fan.shared_team()));
        }
        let is_bad = fans.link.loses_large_packets(&suspects, PATH_PATIENCE).await;
        // After a change of the map, the teams are looked for anew.
        suspects.retain(|team| is_bad && team.map == fans.link.chart.number());
        {
            let since = &mut *fans.findings.loses_packets_since.lock();
            *since = is_bad.then(|| since.unwrap_or_else(now));
        }
        drop(fans);
        baton_host::sleep(PERIOD).await;
    }
}

fn is_stalled(fan: &Fan, time: Duration) -> bool {
    fan.stalled_since(Lane::unanswered_since).is_some_and(|since| since.elapsed() >= time)
}

impl Findings {
    fn examine(&self, fans: &[Fan]) {
        let troubled = fans.iter().filter(|fan| fan.is_out_of_reach() || is_stalled(fan, STALL));
        troubled.filter_map(Fan::team).for_each(|team| team.note_trouble());
        let teams = || fans.iter().filter_map(Fan::team);
        let is_full = teams().any(|team| {
            !team.voters.is_empty() && !team.has_majority(|it| !it.is_disk_full.load(Relaxed))
        });
        self.is_disk_full.store(is_full, Relaxed);
        let out = teams().find(|team| team.is_out());
        match (self.has_outage.swap(out.is_some(), Relaxed), out) {
            (false, Some(team)) => {
                let among = Vec::from_iter(team.voters.iter().map(|voter| &voter.address));
                tracing::warn!(?among, "too few block servers answer, so their blocks are refused");
            }
            (true, None) => tracing::info!("enough block servers answer again"),
            _ => {}
        }
    }
}

impl Fans {
    async fn is_cut_off(&self, fans: &[Fan]) -> bool {
        let lost = || fans.iter().filter(|fan| fan.is_out_of_reach()).filter_map(Fan::team);
        if lost().next().is_none() || planted!("nodes-stay-without-their-block-servers") {
            return false;
        }
        let Ok(Ok(heard)) = timeout(PERIOD, Heard::ask(&self.recovery)).await else { return false };
        lost().any(|team| heard.has_majority_of(team))
    }
}
