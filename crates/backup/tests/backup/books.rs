//! The load, and the judgement. Clients raise counters in blocks, and note when each raise began and
//! when it was confirmed. A restored database must hold the raises of one moment.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use baton_cache::{BlockMut, Cache, CacheError};
use baton_host::{Instant, now};
use baton_model::BlockId;
use baton_simhost::random::below;
use futures::future::join_all;

pub const BLOCKS: usize = 120;

/// One atomic record, which took each of two counters to the given value.
struct Raise {
    counters: [(BlockId, u64); 2],
    began: Instant,
    confirmed: Instant,
}

#[derive(Clone, Default)]
pub struct Books {
    raises: Rc<RefCell<Vec<Raise>>>,
    is_closed: Rc<Cell<bool>>,
}

fn counter(block: &[u8]) -> u64 {
    u64::from_le_bytes(block[..8].try_into().unwrap())
}

pub async fn counters(cache: Cache) -> Vec<u64> {
    let read = async |number| counter(&cache.read(BlockId(number)).await.unwrap());
    join_all((0..BLOCKS as u64).map(read)).await
}

impl Books {
    pub fn len(&self) -> usize {
        self.raises.borrow().len()
    }

    pub fn longest_wait_since(&self, since: Instant) -> Duration {
        let raises = self.raises.borrow();
        let later = raises.iter().filter(|raise| raise.confirmed > since);
        later.map(|raise| raise.confirmed - raise.began).max().expect("raises go on")
    }

    pub fn close(&self) {
        self.is_closed.set(true);
    }

    /// Raises counters until the life ends or the books are closed.
    pub async fn keep(self, cache: Cache) {
        while !self.is_closed.get() && self.raise(&cache).await.is_ok() {}
    }

    /// The later blocks come into use as time passes, so some are first written during a backup.
    pub async fn raise(&self, cache: &Cache) -> Result<(), CacheError> {
        let in_use = (8 + self.len() / 8).min(BLOCKS);
        let first = below(in_use - 1);
        let ids = [first, first + 1 + below(in_use - first - 1)].map(|at| BlockId(at as u64));
        let began = now();
        let (counters, lsn) = {
            let mut blocks = cache.write_all(&ids).await?;
            let counters = [0, 1].map(|at| {
                let next = counter(&blocks[at]) + 1;
                blocks[at].put(0, &next.to_le_bytes());
                (ids[at], next)
            });
            (counters, BlockMut::finish_together(blocks))
        };
        cache.durable(lsn).await?;
        self.raises.borrow_mut().push(Raise { counters, began, confirmed: now() });
        Ok(())
    }

    /// Checks that `counters` are those of one moment, which is not before `earliest`.
    pub fn judge(&self, counters: &[u64], earliest: Instant) {
        self.judge_between(counters, earliest, now());
    }

    pub fn judge_between(&self, counters: &[u64], earliest: Instant, latest: Instant) {
        let (mut latest_held, mut first_left_out) = (earliest, latest);
        for Raise { counters: raised, began, confirmed } in &*self.raises.borrow() {
            match raised.map(|(id, value)| counters[id.0 as usize] >= value) {
                [true, true] => latest_held = latest_held.max(*began),
                [false, false] => first_left_out = first_left_out.min(*confirmed),
                _ => panic!("half of a record was restored"),
            }
        }
        assert!(latest_held <= first_left_out, "a raise is lost, though a later one is there");
        assert_eq!(counters.iter().sum::<u64>() % 2, 0, "half of a record was restored");
    }
}
