//! Tells a statement's own writes from those of the functions and triggers that it calls.
//!
//! Both take the transaction's newest step, so a comparison with the statement's step can't.

use std::cell::RefCell;

use crate::row::cell::Step;

/// The steps that were current while code ran within one statement. A statement may make millions
/// of calls, so each step since its start takes one bit.
pub struct NestedSteps {
    start: Step,
    bits: RefCell<Vec<u64>>,
}

impl NestedSteps {
    pub fn after(start: Step) -> Self {
        Self { start, bits: RefCell::default() }
    }

    fn place(&self, step: u64) -> (usize, u64) {
        let offset = step - self.start.0;
        ((offset / 64) as usize, 1 << (offset % 64))
    }

    /// Adds the steps after `before`, up to and including `last`.
    pub fn add(&self, before: Step, last: Step) {
        let mut bits = self.bits.borrow_mut();
        bits.resize(self.place(last.0).0 + 1, 0);
        for (word, bit) in (before.0 + 1..=last.0).map(|step| self.place(step)) {
            bits[word] |= bit;
        }
    }

    pub fn contains(&self, step: Step) -> bool {
        let (word, bit) = self.place(step.0);
        self.bits.borrow().get(word).is_some_and(|word| word & bit != 0)
    }
}
