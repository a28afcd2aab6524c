//! Escrow (rule 25): whether one more addition to a column keeps all bounds, whichever of the pending
//! ones commit, and in whatever order.
//!
//! This is O'Neil's escrow method. A newcomer must respect the bounds of earlier additions as well as its
//! own, since it may commit before them. Every order of commits is then one in which the same updates
//! would have succeeded one after another, under the row's lock.

use baton_host::planted;

use crate::Xid;
use crate::row::cell::Step;

/// Both ends belong to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Range {
    pub low: i128,
    pub high: i128,
}

impl Range {
    pub const ALL: Self = Self { low: i128::MIN, high: i128::MAX };

    pub fn and(self, other: Self) -> Self {
        Self { low: self.low.max(other.low), high: self.high.min(other.high) }
    }

    pub fn shifted(self, by: i128) -> Self {
        Self { low: self.low.saturating_add(by), high: self.high.saturating_add(by) }
    }

    fn covers(self, other: Self) -> bool {
        self.low <= other.low && other.high <= self.high
    }

    /// Its values, each with `amount` added or not.
    fn widened(self, amount: i128) -> Self {
        let moved = self.shifted(amount);
        Self { low: self.low.min(moved.low), high: self.high.max(moved.high) }
    }
}

/// One addition's part in one column.
#[derive(Clone, Copy, Debug)]
pub struct Stake {
    pub xid: Xid,
    pub step: Step,
    pub is_reserved: bool,
    pub amount: i128,
    /// What the column must be just before it.
    pub needs: Range,
}

impl Stake {
    /// Whether `self` can't take effect unless `other` has.
    fn follows(&self, other: &Self) -> bool {
        let is_later = other.step < self.step || self.is_reserved && other.step == self.step;
        other.xid == self.xid && !other.is_reserved && is_later
    }
}

/// The first of `stakes` is the newcomer, and `balance` has none of them.
pub fn admits(balance: i128, stakes: &[Stake], mut has_committed: impl FnMut(Xid) -> bool) -> bool {
    let start = Range { low: balance, high: balance };
    if planted!("rule-25-pending-additions-not-counted") {
        return stakes[0].needs.covers(start);
    }
    let any = stakes.iter().fold(start, |range, stake| range.widened(stake.amount));
    let count = if planted!("rule-25-earlier-bounds-not-kept") { 1 } else { stakes.len() };
    stakes[..count].iter().enumerate().all(|(at, stake)| {
        // Far from a bound, the first test saves a pass over the others.
        if stake.needs.covers(any) || at > 0 && has_committed(stake.xid) {
            return true;
        }
        let others = stakes[..at].iter().chain(&stakes[at + 1..]);
        stake.needs.covers(others.fold(start, |range, other| {
            let is_sure =
                stake.follows(other) || at == 0 && !other.is_reserved && has_committed(other.xid);
            if is_sure { range.shifted(other.amount) } else { range.widened(other.amount) }
        }))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Range = Range { low: 0, high: 4 };

    fn has(range: Range, value: i128) -> bool {
        (range.low..=range.high).contains(&value)
    }

    /// Runs the open transactions in every order. Each stops anywhere, as after a rollback to a
    /// savepoint, and uses each of its reservations or not.
    fn always_holds(balance: i128, open: &[Stake], running: Option<Xid>) -> bool {
        let without = |skip: &dyn Fn(usize, &Stake) -> bool| -> Vec<_> {
            open.iter().enumerate().filter(|it| !skip(it.0, it.1)).map(|it| *it.1).collect()
        };
        let Some(xid) = running else {
            return open.iter().all(|stake| always_holds(balance, open, Some(stake.xid)));
        };
        let goes_on = open.iter().position(|stake| stake.xid == xid).is_none_or(|at| {
            let (next, rest) = (open[at], without(&|other, _| other == at));
            has(next.needs, balance)
                && has(LIMITS, balance + next.amount)
                && always_holds(balance + next.amount, &rest, running)
                && (!next.is_reserved || always_holds(balance, &rest, running))
        });
        goes_on && always_holds(balance, &without(&|_, stake| stake.xid == xid), None)
    }

    /// Offers every addition on top of `admitted`, of which transaction 0 has committed. Returns how
    /// many were admitted and refused.
    fn explore(balance: i128, admitted: &mut Vec<Stake>, counts: &mut [u32; 2]) {
        let bounds = [Range::ALL, Range { low: 2, ..Range::ALL }, Range { high: 2, ..Range::ALL }];
        let last = admitted.last().copied();
        let highest = admitted.iter().map(|stake| stake.xid.0).max().unwrap_or(0);
        let authors = (u64::from(highest > 0)..=highest + 1).map(|xid| (Xid(xid), None));
        for (xid, reserved_at) in authors.chain(last.map(|last| (last.xid, Some(last.step)))) {
            for (amount, needs) in [-2, -1, 1, 2].into_iter().flat_map(|it| bounds.map(|b| (it, b)))
            {
                let step = reserved_at.unwrap_or(Step(admitted.len() as u64));
                let new = Stake { xid, step, is_reserved: reserved_at.is_some(), amount, needs };
                let offered = Stake { needs: needs.and(LIMITS.shifted(-amount)), ..new };
                let stakes = [&[offered], &admitted[..]].concat();
                let has_committed = |other| other == Xid(0) && xid != Xid(0);
                let is_admitted = admits(balance, &stakes, has_committed);
                admitted.push(new);

                let (ended, open): (Vec<Stake>, _) =
                    admitted.iter().partition(|it| has_committed(it.xid));
                let sum: i128 = ended.iter().filter(|it| !it.is_reserved).map(|it| it.amount).sum();
                let is_safe = always_holds(balance + sum, &open, None);
                assert!(is_safe || !is_admitted, "{balance} admitted {admitted:?}");
                // It is exact among open transactions that add once each. It can't know that an earlier
                // addition is still open, and so must come after one that has committed.
                let are_distinct = admitted[0].xid != Xid(0)
                    && admitted.windows(2).all(|pair| pair[0].xid < pair[1].xid);
                assert!(is_admitted || !is_safe || !are_distinct, "{balance} refused {admitted:?}");
                counts[usize::from(is_admitted)] += 1;
                if is_admitted && admitted.len() < 4 {
                    explore(balance, admitted, counts);
                }
                admitted.pop();
            }
        }
    }

    #[test]
    fn any_four_additions_that_are_admitted_keep_their_bounds_in_every_order() {
        let mut counts = [0; 2];
        // A row may break a check that was added as `NOT VALID`.
        (-1..=5).for_each(|balance| explore(balance, &mut Vec::new(), &mut counts));
        assert!(counts.iter().all(|&count| count > 100_000), "{counts:?}");
    }
}
