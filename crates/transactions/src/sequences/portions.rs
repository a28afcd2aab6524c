//! Keeps a node's workers out of each other's way when they insert under rising keys.
//!
//! Keys are handed out one by one and in order, so they all lead to one leaf, which only one thread
//! can pin at a time. A worker that keeps finding itself in such a crowd takes a long *portion* of
//! keys instead, and fills leaves of its own.

use std::time::Duration;

use baton_host::Instant;
use serde::{Deserialize, Serialize};

/// About thirty leaves' worth, so that few leaves are left part full where portions meet.
const PORTION: u64 = 4096;
/// A worker is in a crowd if it takes a key this often, and others take some in between.
const BRISK: Duration = Duration::from_millis(2);

/// `count` keys, from `next` on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    pub next: i64,
    pub count: u64,
}

impl Range {
    /// Takes the first `count` keys off, which are `step` apart.
    pub fn split_off(&mut self, count: u64, step: i64) -> Self {
        let first = Self { next: self.next, count };
        self.next = self.next.wrapping_add(step.wrapping_mul(count as i64));
        self.count -= count;
        first
    }

    /// The key that would follow its last.
    pub fn end(mut self, step: i64) -> i64 {
        self.split_off(self.count, step);
        self.next
    }

    pub fn values(mut self, step: i64) -> impl Iterator<Item = i64> {
        (0..self.count).map(move |_| self.split_off(1, step).next)
    }
}

pub struct Portions {
    /// How many times a worker must be in a crowd before it takes a portion.
    patience: u32,
    last_taker: usize,
    workers: Vec<Worker>,
}

#[derive(Clone, Default)]
struct Worker {
    left: Range,
    /// It was brisk if it comes for more before this.
    brisk_until: Instant,
    crowded: u32,
}

impl Portions {
    pub fn new(patience: u32) -> Self {
        Self { patience, last_taker: 0, workers: vec![Worker::default(); baton_host::workers()] }
    }

    /// The calling worker's next key, from its portion or else from the front of `common`.
    pub fn take(&mut self, common: Option<&mut Range>, step: i64) -> Option<i64> {
        let taker = baton_host::worker();
        let worker = &mut self.workers[taker];
        if worker.left.count == 0 {
            let (common, now) = (common?, baton_host::now());
            let is_alone = std::mem::replace(&mut self.last_taker, taker) == taker;
            worker.crowded = match now < worker.brisk_until {
                true => worker.crowded.saturating_add((!is_alone).into()),
                false => worker.crowded / 2,
            };
            let is_crowded = !is_alone && worker.crowded >= self.patience;
            let count = if is_crowded { (common.count / 4).clamp(1, PORTION) } else { 1 };
            worker.brisk_until = now + BRISK * count as u32;
            worker.left = common.split_off(count, step);
        }
        Some(worker.left.split_off(1, step).next)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;
    use tokio::sync::oneshot;

    use super::*;

    /// The keys that these workers get, if they come in this order and `pause` apart.
    fn keys(takers: &'static [usize], pause: Duration) -> Vec<i64> {
        baton_simhost::run(1, async move {
            let shared =
                Arc::new(Mutex::new((Portions::new(2), Range { next: 1, count: 1 << 20 })));
            let mut keys = Vec::new();
            for &taker in takers {
                let (shared, (sender, key)) = (shared.clone(), oneshot::channel());
                baton_host::spawn_on(taker, async move || {
                    let (portions, common) = &mut *shared.lock();
                    sender.send(portions.take(Some(common), 1)).unwrap();
                });
                keys.extend(key.await.unwrap());
                baton_host::sleep(pause).await;
            }
            keys
        })
    }

    #[test]
    fn keys_are_in_order_unless_workers_crowd() {
        const IN_TURNS: &[usize] = &[0, 1, 0, 1, 0, 1, 0, 1];
        assert_eq!(keys(IN_TURNS, BRISK), [1, 2, 3, 4, 5, 6, 7, 8]);
        assert_eq!(keys(&[1, 1, 1, 1, 1, 1, 1, 0], Duration::ZERO), [1, 2, 3, 4, 5, 6, 7, 8]);
        assert_eq!(keys(IN_TURNS, Duration::ZERO), [1, 2, 3, 4, 5, 4101, 6, 4102]);
    }
}
