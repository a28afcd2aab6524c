//! A loop that has just had work keeps looking for more for a moment, before it sleeps.
//!
//! A transaction passes through about ten threads, and waking one costs more than the message that
//! wakes it. A loop that is still looking needs no waking. It looks only while that
//! finds work more often than not, so a lightly loaded process wastes little.
//!
//! Between looks it offers its core to other threads. One that takes the offer may keep the core for
//! milliseconds, whereas a sleeper would be woken ahead of it. So on a crowded machine it sleeps.
//!
//! A proxy's loops never look in vain. But one that awaits hundreds of messages *naps* between its looks,
//! and so takes them in batches. Their senders then needn't wake it either (journal/proxy.md).

use std::cell::Cell;
use std::future::poll_fn;
use std::marker::PhantomData;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures::future::LocalBoxFuture;

use super::bell::Bell;
use super::lulls;
use crate::WorkerTimes;

/// A little more than a round trip to another process.
const VIGIL: Duration = Duration::from_micros(200);
const MOST_HOPE: u8 = 32;
/// After losing its core for longer than this, a loop keeps no vigil for some times as long.
const LONG_LOSS: Duration = Duration::from_millis(1);
const CROWDED_FOR: u32 = 20;
const LONGEST_CROWDED: Duration = Duration::from_secs(1);

/// A task that yields after the loop has worked for this long lets it look at its sockets.
const LONG_PASS: Duration = Duration::from_micros(500);

/// Hundreds of sessions take turns, so a task's state has left the processor's cache by its next.
const PREFETCHED_STATE: usize = 6 << 10;

/// A nap lasts this long for each message that the loop awaits. Serving one takes it some 30 times as
/// long, so naps add only a few hundredths to the mean wait.
const NAP_PER_MESSAGE: Duration = Duration::from_micros(1);
const SHORTEST_NAP: Duration = Duration::from_micros(100);
const LONGEST_NAP: Duration = Duration::from_millis(1);
/// If a nap gathers fewer turns than this, the awaited messages are far off, and the loop takes no
/// other for some times as long.
const TURNS_WORTH_A_NAP: u32 = 3;
const AWAKE_FOR: u32 = 10;
const HASTE: Duration = Duration::from_millis(100);
/// The most that Tokio runs.
const TURNS_A_PASS: u32 = 61;

thread_local! {
    static WORK_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
    /// Since the last nap.
    static TURNS: Cell<u32> = const { Cell::new(0) };
    static AWAITED: Cell<u32> = const { Cell::new(0) };
    static IS_HURRIED: Cell<bool> = const { Cell::new(false) };
}

/// Keeps this loop from napping for a while, since others may be waiting for each message that it carries.
pub fn hurry() {
    IS_HURRIED.set(true);
}

/// While it lasts, its loop knows that one more message is on its way.
pub struct AwaitedMessage(PhantomData<*const ()>);

impl Default for AwaitedMessage {
    fn default() -> Self {
        AWAITED.set(AWAITED.get() + 1);
        Self(PhantomData)
    }
}

impl Drop for AwaitedMessage {
    fn drop(&mut self) {
        AWAITED.set(AWAITED.get() - 1);
    }
}

static SLEEPS_AT_ONCE: AtomicBool = AtomicBool::new(false);

/// Has this process's loops sleep as soon as they have no work. That is for a process which shares
/// its machine with the application, whose processor time it would otherwise take.
pub fn sleep_when_idle() {
    SLEEPS_AT_ONCE.store(true, Relaxed);
}

/// Makes each turn of a task count as work.
pub async fn noticed(mut task: LocalBoxFuture<'static, ()>) {
    poll_fn(|cx| {
        crate::prefetch(&*task, PREFETCHED_STATE);
        WORK_BEGAN.set(WORK_BEGAN.get().or_else(|| Some(Instant::now())));
        super::progress::count_turn();
        TURNS.set(TURNS.get().saturating_add(1));
        super::stretches::watched(|| task.as_mut().poll(cx))
    })
    .await;
}

/// Has the calling task woken again. Tokio runs 61 turns between two looks at the sockets, and a task
/// that yields can take them all, so a message would wait for 61 turns of a long statement.
pub fn yield_now(cx: &mut Context<'_>) {
    if WORK_BEGAN.get().is_some_and(|began| began.elapsed() >= LONG_PASS) {
        wake_after_a_look(cx);
    } else {
        cx.waker().wake_by_ref();
    }
}

/// Has tokio look at the sockets without waiting, and then wake the caller.
fn wake_after_a_look(cx: &mut Context<'_>) {
    let _pending = pin!(tokio::task::yield_now()).poll(cx);
}

/// Runs `tasks`, which is the whole of a loop.
pub async fn keep<T>(tasks: impl Future<Output = T>) -> T {
    let (mut tasks, now) = (pin!(tasks), Instant::now());
    let (awake_since, last_nap, times) = Default::default();
    let mut vigil = Vigil {
        last_work: now,
        hope: 0,
        crowded_until: now,
        hurried_until: now,
        awake_since,
        last_nap,
        times,
    };
    let bell = Arc::new(Bell::new(poll_fn(|cx| Poll::Ready(cx.waker().clone())).await));
    let waker = Waker::from(bell.clone());
    poll_fn(|outer| {
        bell.get_up();
        let cx = &mut Context::from_waker(&waker);
        let mut ended = tasks.as_mut().poll(cx);
        // They run before the vigil offers the core to other threads.
        if ended.is_pending() && lulls::wake_due(WORK_BEGAN.get().is_none()) {
            ended = tasks.as_mut().poll(cx);
        }
        if vigil.goes_on() || lulls::are_awaited() || !bell.lie_down() {
            wake_after_a_look(outer);
        }
        ended
    })
    .await
}

struct Vigil {
    last_work: Instant,
    /// Rises when work comes within a vigil's time, and falls when it doesn't.
    hope: u8,
    crowded_until: Instant,
    /// The end of its last pass, unless it may have slept since.
    awake_since: Option<Instant>,
    hurried_until: Instant,
    last_nap: Option<Instant>,
    times: WorkerTimes,
}

impl Vigil {
    fn goes_on(&mut self) -> bool {
        let now = Instant::now();
        let work_began = WORK_BEGAN.take();
        if let Some(began) = work_began {
            self.hope = match began - self.last_work < VIGIL {
                true => MOST_HOPE.min(self.hope + 1),
                false => self.hope.saturating_sub(1),
            };
            self.last_work = now;
        }
        let is_worthwhile =
            self.hope > MOST_HOPE / 2 && now >= self.crowded_until && !SLEEPS_AT_ONCE.load(Relaxed);
        let goes_on = is_worthwhile && now - self.last_work < VIGIL;
        self.count_time(work_began, now);
        self.awake_since = goes_on.then_some(now);
        if goes_on && work_began.is_none() {
            std::thread::yield_now();
            let lost = now.elapsed();
            if lost > LONG_LOSS {
                self.crowded_until = now + (lost * CROWDED_FOR).min(LONGEST_CROWDED);
            }
        }
        goes_on || work_began.is_some() && self.take_nap(now)
    }

    /// Says whether it did.
    fn take_nap(&mut self, now: Instant) -> bool {
        if IS_HURRIED.take() {
            self.hurried_until = now + HASTE;
        }
        let nap = LONGEST_NAP.min(NAP_PER_MESSAGE * AWAITED.get());
        let was_in_vain = |last| TURNS.get() < TURNS_WORTH_A_NAP && now - last < nap * AWAKE_FOR;
        if nap < SHORTEST_NAP || now < self.hurried_until || self.last_nap.is_some_and(was_in_vain)
        {
            return false;
        }
        // A loop that has fallen behind has more waiting, and only looks.
        if TURNS.replace(0) < TURNS_A_PASS {
            std::thread::sleep(nap);
        }
        self.last_nap = Some(now);
        true
    }

    /// A pass that finds work is work from its start, since it had to look at the sockets anyway.
    fn count_time(&mut self, work_began: Option<Instant>, now: Instant) {
        let Some(start) = self.awake_since.or(work_began) else { return };
        let WorkerTimes { working, polling } = &mut self.times;
        *if work_began.is_some() { working } else { polling } += now - start;
        super::progress::set_times(self.times);
    }
}
