//! Measures this process's vital signs, from the heartbeat thread. `protocol::health` judges them.
//!
//! A worker that is overloaded is late, but goes from task to task. Only one that stays in a single
//! task, while a question waits for it, is stuck.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use baton_host::Instant;
use baton_storage::Session;

use crate::Timing;
use crate::membership::Shared;
use crate::protocol::{Event, StuckWorker, Vitals};

/// Above this share of lost time, the clock is read often enough to see all of each loss.
const WATCH_CLOSELY: f64 = 0.15;

#[derive(Default)]
struct Worker {
    /// Set while a task that will clear it waits for its turn.
    is_asked: Arc<AtomicBool>,
    turns: u64,
    stuck_for: Duration,
    blocked_for: Duration,
}

/// Whether large packets reach storage.
#[derive(Default)]
pub(crate) struct PathToStorage {
    is_being_tested: Cell<bool>,
    pub worked_at: Cell<Option<Instant>>,
    /// When the paths to the block servers were last found to be no worse. A dead one delays that.
    pub teams_worked_at: Cell<Option<Instant>>,
    are_teams_being_tested: Cell<bool>,
}

impl PathToStorage {
    /// Like [`Self::test`], for the block servers.
    pub fn test_teams(self: &Rc<Self>, storage: &Session, timing: Timing) {
        if !self.are_teams_being_tested.replace(true) {
            let (path, storage) = (self.clone(), storage.clone());
            baton_host::spawn(async move {
                if !storage.loses_large_packets(timing.silence).await {
                    path.teams_worked_at.set(Some(baton_host::now()));
                }
                path.are_teams_being_tested.set(false);
            });
        }
    }

    /// Starts a test, unless one is under way.
    pub fn test(self: &Rc<Self>, storage: &Session, timing: Timing) {
        if !self.is_being_tested.replace(true) {
            let (path, storage) = (self.clone(), storage.clone());
            baton_host::spawn(async move {
                if storage.paths_work(timing.silence).await {
                    path.worked_at.set(Some(baton_host::now()));
                }
                path.is_being_tested.set(false);
            });
        }
    }
}

struct Watchdog {
    shared: Arc<Shared>,
    timing: Timing,
    workers: Vec<Worker>,
    storage_stalled_since: Option<Instant>,
    path: Rc<PathToStorage>,
    vitals: Vitals,
}

pub(crate) async fn run(shared: Arc<Shared>) {
    let timing = shared.config.timing;
    let workers = (0..baton_host::workers()).map(|_| Worker::default()).collect();
    let (storage_stalled_since, path, vitals) = Default::default();
    let mut watchdog = Watchdog { shared, timing, workers, storage_stalled_since, path, vitals };
    loop {
        let started = baton_host::now();
        while started.elapsed() < timing.beat() {
            watchdog.sleep().await;
        }
        let period = started.elapsed().min(timing.own_pause());
        if watchdog.check_workers(period) {
            watchdog.check_storage(period);
        }
        let bytes = watchdog.shared.bytes_received.swap(0, Ordering::Relaxed) as f64;
        let rate = bytes / started.elapsed().as_secs_f64();
        average(&mut watchdog.vitals.traffic, rate, period, timing);
        watchdog.vitals.has_sent = watchdog.shared.has_sent.swap(false, Ordering::Relaxed);
        watchdog.shared.tell(Event::Vitals(watchdog.vitals));
    }
}

/// Moves a running average towards a value that has held for `time`.
fn average(average: &mut f64, value: f64, time: Duration, timing: Timing) {
    *average += (value - *average) * time.div_duration_f64(timing.memory());
}

impl Watchdog {
    /// This thread does little, so the kernel wakes it promptly even when every core is busy. If
    /// it is late, the whole process has been kept from running.
    async fn sleep(&mut self) {
        let (timing, share) = (self.timing, &mut self.vitals.starved_share);
        let wanted = if *share > WATCH_CLOSELY { timing.late() / 2 } else { timing.beat() };
        let started = baton_host::now();
        baton_host::sleep(wanted).await;
        let slept = started.elapsed();
        let lost = Some(slept.saturating_sub(wanted)).filter(|&lost| lost >= timing.late());
        // One long pause must not pass for lasting starvation.
        let weight = slept.min(timing.hiccup());
        average(share, lost.unwrap_or_default().div_duration_f64(slept), weight, timing);
    }

    /// Returns whether all the workers have got round to the last question.
    fn check_workers(&mut self, period: Duration) -> bool {
        let is_late = |worker: &Worker| worker.is_asked.load(Ordering::Relaxed);
        let mut is_any_computing = false;
        for (index, worker) in self.workers.iter_mut().enumerate() {
            let turns = baton_host::worker_turns(index);
            if std::mem::replace(&mut worker.turns, turns) == turns && is_late(worker) {
                worker.stuck_for += period;
                is_any_computing |= baton_host::is_worker_runnable(index);
            } else {
                (worker.stuck_for, worker.blocked_for) = Default::default();
            }
        }
        // A blocked worker may be waiting for a mutex that a computing one holds.
        let stuck = self.workers.iter_mut().enumerate().filter(|(_, it)| !it.stuck_for.is_zero());
        let stuck = stuck.map(|(worker, it)| {
            it.blocked_for += if is_any_computing { Duration::ZERO } else { period };
            StuckWorker { worker, time: it.stuck_for, blocked: it.blocked_for }
        });
        self.vitals.stuck = stuck.max_by_key(|stuck| stuck.time);

        let all_have_answered = !self.workers.iter().any(is_late);
        for (index, worker) in self.workers.iter().enumerate().filter(|(_, it)| !is_late(it)) {
            let is_asked = worker.is_asked.clone();
            is_asked.store(true, Ordering::Relaxed);
            baton_host::spawn_on(index, async move || is_asked.store(false, Ordering::Relaxed));
        }
        all_have_answered
    }

    /// Workers read storage's answers, so only a period in which they kept up is held against it.
    fn check_storage(&mut self, period: Duration) {
        let life = self.shared.life.borrow().clone();
        let since = life.and_then(|life| {
            let storage = life.storage();
            storage.stalled_since().into_iter().chain(self.bulk_stalled_since(storage)).min()
        });
        let since = since.filter(|&since| since <= baton_host::now());
        let stalled_for = &mut self.vitals.storage_stalled_for;
        *stalled_for = match (std::mem::replace(&mut self.storage_stalled_since, since), since) {
            (Some(before), Some(since)) if before == since => *stalled_for + period,
            (_, since) => since.map_or(Duration::ZERO, |since| since.elapsed().min(period)),
        };
    }

    /// A slow disk may keep blocks and logs waiting for any time. So while they wait, the path is
    /// tested again and again, and each test that passes counts as an answer.
    fn bulk_stalled_since(&self, storage: &Session) -> Option<Instant> {
        let since =
            storage.bulk_unanswered_since()?.max(self.path.worked_at.get().unwrap_or_default());
        if since + self.timing.cut() <= baton_host::now() {
            self.path.test(storage, self.timing);
        }
        Some(since)
    }
}
