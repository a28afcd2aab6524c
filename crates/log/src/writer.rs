//! The writer of one life's log.
//!
//! Changes gather in memory, and go to storage when someone waits for them or the buffer is large.
//! The waiter's own thread sends them at the end of its turn, so one append serves many commits.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, Waker};

use baton_host::Instant;
use baton_model::{Evicted, Levels, Lsn, rehearsal};
use baton_storage::{Error, Session, Spacing};
use parking_lot::Mutex;

use crate::record::{Append, Change};

/// Further appends are [spaced](Spacing), and grow meanwhile. Under a pace, all are.
const UNSPACED: usize = 3;
/// A buffer this large is sent even if nobody waits.
const FULL_BUFFER: usize = 256 << 10;
/// Writers are held back while this much of the log is not durable.
const BACKLOG: u64 = 4 << 20;

#[derive(Clone)]
pub struct Log(Arc<Shared>);

struct Shared {
    storage: Session,
    end: AtomicU64,
    durable: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The next append, which starts at `sent`.
    buffer: Vec<u8>,
    sent: Lsn,
    /// The furthest point that anyone has waited for.
    wanted: Lsn,
    waiters: Vec<(Lsn, Waker)>,
    in_flight: usize,
    spacing: Spacing,
    flush_queued: bool,
    has_timer: bool,
    appends: u64,
    fenced: bool,
}

impl Log {
    pub fn new(storage: Session) -> Self {
        let (end, durable, state) = Default::default();
        Self(Arc::new(Shared { storage, end, durable, state }))
    }

    /// Every change added from now on lies at or after this point.
    pub fn end(&self) -> Lsn {
        Lsn(self.0.end.load(Ordering::Acquire))
    }

    pub fn durable_lsn(&self) -> Lsn {
        Lsn(self.0.durable.load(Ordering::Acquire))
    }

    /// How many appends have been sent to storage.
    pub fn appends(&self) -> u64 {
        self.0.state.lock().appends
    }

    /// Adds changes as one atomic record, and returns its end. It never waits.
    pub fn add<'a>(&self, changes: impl IntoIterator<Item = Change<'a>>) -> Lsn {
        let mut state = self.0.state.lock();
        if state.buffer.is_empty() {
            state.buffer.reserve(4096);
            Append::begin(state.sent, &mut state.buffer);
            rehearsal::write_header(&mut state.buffer, || {
                let is_hasty = baton_host::planted!("level-log-ahead-of-the-view");
                if is_hasty { Levels::ours().newest } else { self.0.storage.level() }
            });
        }
        changes.into_iter().for_each(|change| change.encode(&mut state.buffer));
        let end = Lsn(state.sent.0 + state.buffer.len() as u64);
        self.0.end.store(end.0, Ordering::Release);
        if state.buffer.len() >= FULL_BUFFER {
            self.send(&mut state);
        }
        end
    }

    /// The point that must be durable before more is added, if the backlog is too long.
    pub fn overdue(&self) -> Option<Lsn> {
        Some(Lsn(self.end().0.saturating_sub(BACKLOG))).filter(|&lsn| lsn > self.durable_lsn())
    }

    pub async fn durable(&self, lsn: Lsn) -> Result<(), Evicted> {
        poll_fn(|cx| {
            if lsn <= self.durable_lsn() {
                return Poll::Ready(Ok(()));
            }
            let mut state = self.0.state.lock();
            if lsn <= self.durable_lsn() {
                return Poll::Ready(Ok(()));
            } else if state.fenced {
                return Poll::Ready(Err(Evicted));
            }
            assert!(lsn <= self.end(), "a wait for log that does not exist");
            state.waiters.push((lsn, cx.waker().clone()));
            state.wanted = state.wanted.max(lsn);
            if self.may_send(&mut state) && !std::mem::replace(&mut state.flush_queued, true) {
                let log = self.clone();
                baton_host::spawn(async move { log.flush() });
            }
            Poll::Pending
        })
        .await
    }

    fn flush(&self) {
        let mut state = self.0.state.lock();
        state.flush_queued = false;
        if self.may_send(&mut state) {
            self.send(&mut state);
        }
    }

    /// If it is too soon for an append that is wanted, this sees to it that one goes in time.
    fn may_send(&self, state: &mut State) -> bool {
        if state.wanted <= state.sent || state.fenced {
            return false;
        } else if state.in_flight < UNSPACED && !state.spacing.is_paced() {
            return true;
        }
        let Err(due) = state.spacing.allows(state.in_flight, baton_host::now()) else {
            return true;
        };
        if let Some(due) = due.filter(|_| !std::mem::replace(&mut state.has_timer, true)) {
            let log = self.clone();
            baton_host::spawn(async move {
                baton_host::sleep_until(due).await;
                log.0.state.lock().has_timer = false;
                log.flush();
            });
        }
        false
    }

    /// Sends under the mutex, which keeps the appends in order.
    fn send(&self, state: &mut State) {
        let (at, mut bytes) = (state.sent, std::mem::take(&mut state.buffer));
        Append::finish(&self.0.storage.vector_clock().frontier(), &mut bytes);
        let end = Lsn(at.0 + bytes.len() as u64);
        self.0.end.store(end.0, Ordering::Release);
        state.sent = end;
        state.in_flight += 1;
        state.appends += 1;
        let (append, log) = (self.0.storage.append(at, bytes.into()), self.clone());
        let now = baton_host::now();
        state.spacing.sent(now);
        baton_host::spawn(async move { log.appended(end, now, append.await) });
    }

    fn appended(&self, end: Lsn, sent: Instant, result: Result<(), Error>) {
        let mut state = self.0.state.lock();
        state.spacing.answered(sent.elapsed(), self.0.storage.pace().get());
        state.in_flight -= 1;
        match result {
            // Storage makes a log durable in order, so this speaks for the earlier appends too.
            Ok(()) => drop(self.0.durable.fetch_max(end.0, Ordering::AcqRel)),
            Err(Error::Fenced) => state.fenced = true,
            Err(error) => panic!("storage refused a log append: {error}"),
        }
        if self.may_send(&mut state) {
            self.send(&mut state);
        }
        let (durable, fenced) = (self.durable_lsn(), state.fenced);
        let served = state.waiters.extract_if(.., |(lsn, _)| *lsn <= durable || fenced);
        let served: Vec<_> = served.collect();
        drop(state);
        served.into_iter().for_each(|(_, waker)| waker.wake());
    }
}
