//! Lets only a few new transactions start in each turn of a worker's loop.
//!
//! A block's hop between nodes takes several turns. If every ready client began its work at once, a
//! turn on a busy worker would last tens of milliseconds, and every node would wait that long for
//! the blocks that are here. So work that is under way goes first, and overload queues here.
//!
//! Nobody waits for a lone node's blocks, so more start there, and share each turn's system calls.
//!
//! If the node's link is what is full, its worker is quick, and the overload would queue as packets, where
//! heartbeats and the work of other nodes wait behind it. So then, and while clients are giving up on a
//! full worker, only so many transactions are under way (journal/the-door.md). With room on both there is no
//! bound, since its line would make more clients give up, and so keep itself going.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use baton_host::{Instant, planted};
use baton_membership::Life;
use baton_model::waits::Cause;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{Desertions, Line, Order, Place};

/// How many start on a lone node, and how many of those places one takes in a cluster.
const PER_TURN: usize = 16;
const PLACES_IN_A_CLUSTER: u32 = 4;
/// How many transactions a worker has under way behind a full link. Fewer would fill fewer packets.
const UNDER_WAY: usize = 512;
/// How many while clients are giving up. That costs up to 30% of the rate, but each ends soon after its turn.
const FOR_THE_IMPATIENT: usize = 128;
/// One that takes longer is waiting for a lock or its client, or is a long one, and no longer counts.
const STALLED: Duration = Duration::from_millis(250);
/// A worker is full if it has worked for this share of the last such time.
const FULL: (f32, Duration) = (0.8, Duration::from_millis(100));

pub(crate) struct Turnstile {
    room: Semaphore,
    passed: AtomicUsize,
    line: Arc<Line>,
    pub desertions: Desertions,
    load: Mutex<Load>,
}

/// The last reading of its worker's times.
#[derive(Default)]
struct Load {
    at: Instant,
    worked: Duration,
    is_full: bool,
}

impl Load {
    fn is_full(&mut self) -> bool {
        let elapsed = self.at.elapsed();
        if elapsed >= FULL.1 {
            let worked = baton_host::worker_times(baton_host::worker()).working;
            let is_full = worked.saturating_sub(self.worked) >= elapsed.mul_f32(FULL.0);
            *self = Self { at: baton_host::now(), worked, is_full };
        }
        self.is_full
    }
}

impl Default for Turnstile {
    fn default() -> Self {
        let (passed, desertions, load) = Default::default();
        Self { room: Semaphore::new(PER_TURN), passed, line: Line::new(STALLED), desertions, load }
    }
}

impl Turnstile {
    /// Lets a client's transaction start, unless it would have to wait.
    pub fn try_enter(self: &Arc<Self>, life: &Life, is_alone: bool) -> bool {
        let places = places(is_alone);
        self.rule(life).is_none()
            && self.room.try_acquire_many(places).map(|permit| self.keep(permit)).is_ok()
    }

    /// Waits until it may. It keeps any place until it ends.
    pub async fn enter(self: &Arc<Self>, life: &Life, is_alone: bool) -> Option<Place> {
        let rule = || self.rule(life).unwrap_or((usize::MAX, Order::OldestFirst));
        let place = match self.rule(life) {
            Some(_) => Some(Cause::Admission.during(self.line.enter(rule)).await),
            None => None,
        };
        self.pass(is_alone).await;
        place
    }

    /// The places and the order of the line, if there is to be one.
    fn rule(&self, life: &Life) -> Option<(usize, Order)> {
        let is_full = |_: &Duration| {
            life.is_congested()
                || self.load.lock().is_full()
                || planted!("door-bounds-an-idle-node")
        };
        match self.desertions.patience().filter(is_full) {
            Some(patience) => Some((FOR_THE_IMPATIENT, Order::InTimeFirst(patience))),
            None => life.is_congested().then(|| {
                (if life.has_queue() { UNDER_WAY } else { usize::MAX }, Order::OldestFirst)
            }),
        }
    }

    /// Waits only for a turn of the worker's loop.
    pub async fn pass(self: &Arc<Self>, is_alone: bool) {
        let permit = Cause::Admission.during(self.room.acquire_many(places(is_alone))).await;
        self.keep(permit.expect("it is never closed"));
    }

    fn keep(self: &Arc<Self>, permit: SemaphorePermit<'_>) {
        let places = permit.num_permits();
        permit.forget();
        if self.passed.fetch_add(places, Ordering::Relaxed) == 0 {
            let this = self.clone();
            // This runs behind all the tasks that are ready now.
            baton_host::spawn(async move {
                this.room.add_permits(this.passed.swap(0, Ordering::Relaxed));
            });
        }
    }
}

fn places(is_alone: bool) -> u32 {
    if is_alone { 1 } else { PLACES_IN_A_CLUSTER }
}
