//! Adds up what transactions wait for, by cause and by how long each waited in all.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::time::Duration;

use baton_model::waits::Cause;
use baton_transactions::Load;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Nodes send each other arrays of this length, so another cause needs a new level.
const CAUSES: usize = 12;
const _: () = assert!(CAUSES == Cause::ALL.len());
/// Class 0 is under 1 ms. Class `n` begins at 2^(n - 1) ms, and the last has no end.
const CLASSES: usize = 14;

/// The waits of one session's present transaction, in microseconds.
#[derive(Default)]
pub(crate) struct Stopwatch([Cell<u64>; CAUSES]);

impl Stopwatch {
    /// Runs a session, and counts the time between each of its polls and the next.
    pub async fn time<T>(&self, mut session: Pin<&mut impl Future<Output = T>>) -> T {
        let mut waiting = None;
        poll_fn(|cx| {
            if let Some((cause, since)) = waiting.take() {
                let waited = baton_host::now() - since;
                self.add(cause, waited);
            }
            Cause::take();
            let polled = session.as_mut().poll(cx);
            waiting = Some((Cause::take(), baton_host::now()));
            polled
        })
        .await
    }

    pub fn add(&self, cause: Cause, waited: Duration) {
        self.0[cause as usize].update(|sum| sum + waited.as_micros() as u64);
    }

    pub fn sum(&self, causes: &[Cause]) -> Duration {
        Duration::from_micros(causes.iter().map(|&cause| self.0[cause as usize].get()).sum())
    }

    pub fn take(&self) -> [u64; CAUSES] {
        self.0.each_ref().map(Cell::take)
    }
}

/// The transactions whose waits came to about the same.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WaitClass {
    pub transactions: u64,
    /// In the order of [`Cause::ALL`].
    pub micros: [u64; CAUSES],
}

/// One node's waits since its process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    /// Its clients' transactions, and then the errands that it has run for other nodes.
    classes: [[WaitClass; CLASSES]; 2],
}

impl Waits {
    /// Each class that has transactions: whether they were errands, and the least that each waited.
    pub fn classes(&self) -> impl Iterator<Item = (bool, Duration, &WaitClass)> {
        let all = self.classes.iter().zip([false, true]).flat_map(|(classes, is_errand)| {
            let least = (0..).map(|class| Duration::from_millis((1 << class) >> 1));
            classes.iter().zip(least).map(move |(class, least)| (is_errand, least, class))
        });
        all.filter(|(.., class)| class.transactions > 0)
    }

    /// All its clients' transactions together.
    pub(crate) fn of_clients(&self) -> WaitClass {
        let mut sum = WaitClass::default();
        self.classes[0].iter().for_each(|class| sum.add(class));
        sum
    }

    /// All that it has run, for its clients and as errands.
    pub(crate) fn of_all(&self) -> WaitClass {
        let mut sum = WaitClass::default();
        self.classes.as_flattened().iter().for_each(|class| sum.add(class));
        sum
    }

    /// What the planner of homes goes by.
    pub(crate) fn load(&self) -> Load {
        let waited = |cause: Cause| {
            Duration::from_micros(self.classes().map(|it| it.2.micros[cause as usize]).sum())
        };
        Load {
            admission: waited(Cause::Admission),
            blocks: waited(Cause::Block),
            locks: waited(Cause::Lock),
            storage: waited(Cause::Tick) + waited(Cause::Commit),
        }
    }
}

/// Each worker has a part of its own.
pub(crate) struct WaitTable(Box<[Mutex<Waits>]>);

impl Default for WaitTable {
    fn default() -> Self {
        Self((0..baton_host::workers()).map(|_| Mutex::default()).collect())
    }
}

impl WaitTable {
    /// Takes the waits of a transaction that has ended.
    pub fn enter(&self, stopwatch: &Stopwatch, is_errand: bool) {
        let micros = stopwatch.take();
        let millis = micros.iter().sum::<u64>() / 1000;
        let class = (millis.checked_ilog2().map_or(0, |log| log + 1) as usize).min(CLASSES - 1);
        let mut own = self.0[baton_host::worker()].lock();
        own.classes[usize::from(is_errand)][class].add(&WaitClass { transactions: 1, micros });
    }

    pub fn total(&self) -> Waits {
        let mut total = Waits::default();
        for part in &self.0 {
            let sums = total.classes.as_flattened_mut().iter_mut();
            sums.zip(part.lock().classes.as_flattened()).for_each(|(sum, class)| sum.add(class));
        }
        total
    }
}

impl WaitClass {
    fn add(&mut self, more: &Self) {
        self.transactions += more.transactions;
        self.micros.iter_mut().zip(more.micros).for_each(|(sum, more)| *sum += more);
    }
}
