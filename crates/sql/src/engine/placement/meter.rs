//! Turns this node's running totals into a [`Report`].

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_cache::Traffic;
use baton_host::Instant;
use baton_model::waits::Cause::{self, *};

use super::policy::{Crowd, Flow, PERIOD, Report, Verdicts};
use crate::engine::Peers;
use crate::engine::waits::WaitClass;

/// Contests count for about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// A node is full if its workers are busy for this share of their time, and its transactions wait
/// longer for them than for rows and blocks. Busy alone says little, since a fuller node batches more.
const MOST_BUSY: f32 = 0.7;

/// The totals at the last reading, and what that reading gave.
#[derive(Default)]
pub(super) struct Meter {
    at: Instant,
    contests: u64,
    anchored: u64,
    worked: Duration,
    waits: WaitClass,
    with_errands: WaitClass,
    traffic: Traffic,
    report: Report,
}

impl Meter {
    pub fn read(&mut self, peers: &Peers) -> Report {
        let elapsed = self.at.elapsed();
        if elapsed < PERIOD / 2 {
            return self.report;
        }
        let workers = baton_host::workers_for_clients();
        let worked =
            workers.clone().map(|it| baton_host::worker_times(it).working).sum::<Duration>();
        let (contests, traffic) = (peers.database.contests(), peers.cache.traffic());
        let (anchored, total) = (peers.placement.anchored.load(Relaxed), peers.waits.total());
        let (waits, with_errands) = (total.of_clients(), total.of_all());

        let rate = |now: u64, then: u64| now.saturating_sub(then) as f32 / elapsed.as_secs_f32();
        let rise = |now: &WaitClass, then: &WaitClass, causes: &[Cause]| {
            let each = |&it: &Cause| rate(now.micros[it as usize], then.micros[it as usize]);
            causes.iter().map(each).sum::<f32>() / 1e6
        };
        let waited = |causes: &[Cause]| rise(&waits, &self.waits, causes);
        let waited_here = |causes: &[Cause]| rise(&with_errands, &self.with_errands, causes);
        let (read, received) =
            (rate(traffic.read, self.traffic.read), rate(traffic.received, self.traffic.received));
        let for_blocks = waited(&[Block, Descent, Split]);
        let (for_answers, for_storage) =
            (waited(&[Question, Sequence, Errand]), waited(&[Tick, Commit]));
        let delays = for_blocks + for_answers + for_storage + waited(&[Admission]);
        let flow = Flow {
            transactions: rate(waits.transactions, self.waits.transactions),
            anchored: rate(anchored, self.anchored),
            work: worked.saturating_sub(self.worked).div_duration_f32(elapsed),
            misses: if traffic.has_spare_room { 0.0 } else { read },
            received,
            waits: delays + waited(&[Lock, Processor]),
            // A row that is held across such waits makes others wait too.
            from_afar: (for_blocks + waited(&[Lock])) * received / (received + read).max(1.0)
                + for_answers,
            for_storage,
            delays,
            for_rows: waited_here(&[Lock]),
            for_blocks: waited_here(&[Block, Descent, Split]),
            for_answers: waited_here(&[Question, Sequence]),
        };
        let latest = rate(contests, self.contests);
        let fading = (-elapsed.div_duration_f32(MEMORY)).exp();
        let crowd = Crowd {
            contests: latest + (self.report.crowd.contests - latest) * fading,
            waiting: peers.database.waiting_for(MEMORY),
            cached_blocks: peers.cache.cached_blocks(),
            is_full: flow.work > MOST_BUSY * workers.len() as f32
                && waited(&[Admission]) > waited(&[Lock, Block]),
        };
        let is_serving = peers.engine.upgrade().is_some_and(|it| it.is_serving());
        let workers = if is_serving { workers.len() as u32 } else { 0 };
        // A mean over a long pause says nothing of the present.
        let flow = if elapsed > MEMORY { Flow::default() } else { flow };
        let report = Report {
            crowd,
            sessions: peers.sessions.len() as u32,
            workers,
            is_congested: peers.life.is_congested(),
            is_divisible: peers.database.has_divisible_work(),
            verdicts: Verdicts::new(peers.life.member().slot, peers.life.round_trips()),
            runs: rate(with_errands.transactions, self.with_errands.transactions),
            flow,
        };
        *self = Self {
            at: baton_host::now(),
            contests,
            anchored,
            worked,
            waits,
            with_errands,
            traffic,
            report,
        };
        report
    }
}
