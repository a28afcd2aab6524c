//! One mirror's counter. It gives readings from memory, below a ceiling that is saved ahead of need.
//! After a restart it goes on from the saved ceiling, so it never goes back.

pub struct Clock {
    next: u64,
    ceiling: u64,
    /// How far ahead of `next` a new ceiling is put.
    reserve: u64,
    /// The largest request that the ceiling has held up.
    wanted: u64,
    /// How many requests wait for a higher ceiling, or behind one that does.
    queued: usize,
}

impl Clock {
    pub fn new(saved_ceiling: u64, reserve: u64) -> Self {
        Self { next: saved_ceiling, ceiling: saved_ceiling, reserve, wanted: 0, queued: 0 }
    }

    /// What `work` gives, if it need not wait. Otherwise it must go on with [`Self::use_in_turn`].
    pub fn use_or_queue<T>(&mut self, work: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let result = if self.queued == 0 { work(self) } else { None };
        self.queued += usize::from(result.is_none());
        result
    }

    /// For the first request in the queue, which leaves it with a result.
    pub fn use_in_turn<T>(&mut self, work: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        work(self).inspect(|_| self.queued -= 1)
    }

    /// The first of `count` readings, or none until a higher ceiling has been saved.
    pub fn tick(&mut self, count: u32) -> Option<u64> {
        let first = self.next;
        if first + u64::from(count) > self.ceiling {
            self.wanted = self.wanted.max(count.into());
            return None;
        }
        self.next += u64::from(count);
        Some(first)
    }

    /// Makes every later reading at least `to`, and says whether that would survive a restart.
    pub fn raise(&mut self, to: u64) -> bool {
        self.next = self.next.max(to);
        to <= self.ceiling
    }

    /// Above every reading so far.
    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn is_running_low(&self) -> bool {
        self.ceiling.saturating_sub(self.next) < self.reserve / 2
    }

    pub fn ceiling_to_save(&mut self) -> u64 {
        self.ceiling.max(self.next + self.reserve + std::mem::take(&mut self.wanted))
    }

    pub fn saved(&mut self, ceiling: u64) {
        self.ceiling = ceiling;
    }
}
