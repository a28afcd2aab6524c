//! The clock. It issues timestamps from memory, below a ceiling that is saved ahead of need.
//! After a restart it goes on from the saved ceiling, so it never goes back.

use baton_model::Timestamp;

pub struct Clock {
    next: u64,
    ceiling: u64,
    /// How far ahead of `next` a new ceiling is put.
    reserve: u64,
    /// The largest request that the ceiling has held up.
    wanted: u64,
}

impl Clock {
    pub fn new(saved_ceiling: Timestamp, reserve: u64) -> Self {
        Self { next: saved_ceiling.0, ceiling: saved_ceiling.0, reserve, wanted: 0 }
    }

    /// The first of `count` timestamps, or none until a higher ceiling has been saved.
    pub fn tick(&mut self, count: u32) -> Option<Timestamp> {
        let first = self.next;
        if first + u64::from(count) > self.ceiling {
            self.wanted = self.wanted.max(count.into());
            return None;
        }
        self.next += u64::from(count);
        Some(Timestamp(first))
    }

    pub fn is_running_low(&self) -> bool {
        self.ceiling - self.next < self.reserve / 2
    }

    pub fn ceiling_to_save(&mut self) -> Timestamp {
        Timestamp(self.ceiling.max(self.next + self.reserve + std::mem::take(&mut self.wanted)))
    }

    pub fn saved(&mut self, ceiling: Timestamp) {
        self.ceiling = ceiling.0;
    }
}
