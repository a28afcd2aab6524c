//! One mirror's counter. It gives readings from memory, below a ceiling that is saved ahead of need.
//! After a restart it goes on from the saved ceiling, so it never goes back.
//!
//! The [floors](crate::ticks) stay below the ceiling too. So a mirror that has forgotten them has counted past them.

use crate::ticks::Floors;

pub struct Clock {
    next: u64,
    floors: Floors,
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
        let (floors, wanted, queued) = Default::default();
        Self { next: saved_ceiling, floors, ceiling: saved_ceiling, reserve, wanted, queued }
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
        // The asker is not told of the floors.
        self.next = self.next();
        self.read(count)
    }

    /// The same for the mirror in this seat, with the floors that it has kept after adding these.
    pub fn tick_with_floors(
        &mut self,
        count: u32,
        seat: usize,
        floors: Floors,
    ) -> Option<(u64, Floors)> {
        self.floors = self.floors.and(floors);
        self.next = self.next.max(self.floors.0[seat]);
        self.read(count).map(|first| (first, self.floors))
    }

    fn read(&mut self, count: u32) -> Option<u64> {
        let first = self.next;
        if self.floors.highest().max(first + u64::from(count)) > self.ceiling {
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

    /// Above every reading so far, and below no floor.
    pub fn next(&self) -> u64 {
        self.next.max(self.floors.highest())
    }

    pub fn is_running_low(&self) -> bool {
        self.ceiling.saturating_sub(self.next()) < self.reserve / 2
    }

    pub fn ceiling_to_save(&mut self) -> u64 {
        self.ceiling.max(self.next() + self.reserve + std::mem::take(&mut self.wanted))
    }

    pub fn saved(&mut self, ceiling: u64) {
        self.ceiling = ceiling;
    }
}
