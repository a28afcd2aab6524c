//! Escrow (rule 25): whether one more addition to a column keeps all bounds, whichever of the pending
//! ones commit, and in whatever order.
//!
//! This is O'Neil's escrow method. A newcomer must respect the bounds of earlier additions as well as its
//! own, since it may commit before them. Every order of commits is then one in which the same updates
//! would have succeeded one after another, under the row's lock.

use std::collections::BTreeMap;

use baton_host::planted;

use super::Refusal;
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

    /// The sums of one value from each.
    pub fn plus(self, other: Self) -> Self {
        Self { low: self.low.saturating_add(other.low), high: self.high.saturating_add(other.high) }
    }

    pub fn covers(self, other: Self) -> bool {
        self.low <= other.low && other.high <= self.high
    }

    /// Its values, each with `amount` added or not.
    pub fn widened(self, amount: i128) -> Self {
        let moved = self.shifted(amount);
        Self { low: self.low.min(moved.low), high: self.high.max(moved.high) }
    }
}

/// One addition's part in one column.
#[derive(Clone, Copy, Debug)]
pub struct Stake {
    pub xid: Xid,
    pub step: Step,
    pub amount: i128,
    /// What the column must be just before it.
    pub needs: Range,
}

impl Stake {
    /// Whether `self` can't take effect unless `other` has.
    fn follows(&self, other: &Self) -> bool {
        other.xid == self.xid && other.step < self.step
    }
}

/// What one transaction may add. A rollback to a savepoint takes back only its last additions.
#[derive(Default)]
struct Share {
    whole: i128,
    least: i128,
    most: i128,
}

impl Share {
    fn of_each(stakes: &[Stake]) -> BTreeMap<Xid, Self> {
        let (mut stakes, mut shares) = (stakes.to_vec(), BTreeMap::<_, Self>::new());
        stakes.sort_unstable_by_key(|stake| stake.step);
        for Stake { xid, amount, .. } in stakes {
            let share = shares.entry(xid).or_default();
            let whole = share.whole.saturating_add(amount);
            *share = Self { whole, least: share.least.min(whole), most: share.most.max(whole) };
        }
        shares
    }
}

/// All that a balance can come to, with any of the stakes added.
pub fn reach(balance: i128, stakes: &[Stake]) -> Range {
    let start = Range { low: balance, high: balance };
    stakes.iter().fold(start, |range, stake| range.widened(stake.amount))
}

/// The first of `stakes` is the newcomer, and `balance` has none of them.
pub fn judge(
    balance: i128,
    stakes: &[Stake],
    mut has_committed: impl FnMut(Xid) -> bool,
) -> Result<(), Refusal> {
    let (start, new) = (Range { low: balance, high: balance }, stakes[0]);
    let stakes =
        if planted!("rule-25-pending-additions-not-counted") { &stakes[..1] } else { stakes };
    let any = reach(balance, stakes);
    let count = if planted!("rule-25-earlier-bounds-not-kept") { 1 } else { stakes.len() };
    let mut shares = None;
    for (at, stake) in stakes[..count].iter().enumerate() {
        // Far from a bound, the first test saves a pass over the others.
        if stake.needs.covers(any) || has_committed(stake.xid) {
            continue;
        }
        let own = stakes
            .iter()
            .filter(|it| stake.follows(it))
            .map(|it| it.amount)
            .fold(0, i128::saturating_add);
        let others = shares
            .get_or_insert_with(|| Share::of_each(stakes))
            .iter()
            .filter(|it| *it.0 != stake.xid);
        let possible = others.fold(start.shifted(own), |range, (&xid, share)| {
            // Only the newcomer's transaction is known to be open, and so to come after every commit.
            match stake.xid == new.xid && has_committed(xid) {
                true => range.shifted(share.whole),
                false => Range {
                    low: range.low.saturating_add(share.least),
                    high: range.high.saturating_add(share.most),
                },
            }
        });
        if stake.needs.covers(possible) {
            continue;
        }
        let Range { low, high } = stake.needs.and(possible);
        if at == 0 && low > high || planted!("rule-25-doubtful-addition-fails") {
            return Err(Refusal::Hopeless);
        }
        let open = stakes.iter().filter(|it| it.xid != new.xid && !has_committed(it.xid));
        let largest = open.max_by_key(|it| it.amount.unsigned_abs());
        return Err(largest.map_or(Refusal::Unfit, |it| Refusal::DependsOn(it.xid)));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Range = Range { low: 0, high: 4 };

    fn has(range: Range, value: i128) -> bool {
        (range.low..=range.high).contains(&value)
    }

    /// Runs the open transactions in every order. Each stops anywhere, as after a rollback to a
    /// savepoint.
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
        });
        goes_on && always_holds(balance, &without(&|_, stake| stake.xid == xid), None)
    }

    /// What the last of `open` could find, by which of the other transactions have committed, and how
    /// much of each.
    fn findings(balance: i128, open: &[Stake]) -> Vec<i128> {
        let (new, others) = open.split_last().unwrap();
        let counted = |set: u32| (0..others.len()).filter(move |at| set >> at & 1 == 1);
        let is_possible = |&set: &u32| {
            let needs = |at: usize| {
                new.follows(&others[at]) || counted(set).any(|it| others[it].follows(&others[at]))
            };
            (0..others.len()).all(|at| set >> at & 1 == 1 || !needs(at))
        };
        let sum = |set| balance + counted(set).map(|at| others[at].amount).sum::<i128>();
        (0..1 << others.len()).filter(is_possible).map(sum).collect()
    }

    /// Offers every addition on top of `admitted`, of which transaction 0 has committed. Counts those
    /// that are admitted, that fail and that wait.
    fn explore(balance: i128, admitted: &mut Vec<Stake>, counts: &mut [u32; 3]) {
        let bounds = [Range::ALL, Range { low: 2, ..Range::ALL }, Range { high: 2, ..Range::ALL }];
        let highest = admitted.iter().map(|stake| stake.xid.0).max().unwrap_or(0);
        for xid in (u64::from(highest > 0)..=highest + 1).map(Xid) {
            for (amount, needs) in [-2, -1, 1, 2].into_iter().flat_map(|it| bounds.map(|b| (it, b)))
            {
                let new = Stake { xid, step: Step(admitted.len() as u64), amount, needs };
                let offered = Stake { needs: needs.and(LIMITS.shifted(-amount)), ..new };
                let stakes = [&[offered], &admitted[..]].concat();
                let has_committed = |other| other == Xid(0) && xid != Xid(0);
                let verdict = judge(balance, &stakes, has_committed);
                admitted.push(new);

                let (ended, open): (Vec<Stake>, _) =
                    admitted.iter().partition(|it| has_committed(it.xid));
                let committed = balance + ended.iter().map(|it| it.amount).sum::<i128>();
                let is_safe = always_holds(committed, &open, None);
                let found = findings(committed, &open);
                let Range { low, high } = offered.needs;
                // It is exact among open transactions that add once each. It can't know that an earlier
                // addition is still open, and so must come after one that has committed.
                let are_distinct = admitted[0].xid != Xid(0)
                    && admitted.windows(2).all(|pair| pair[0].xid < pair[1].xid);
                let (kind, is_right) = match verdict {
                    Ok(()) => (0, is_safe),
                    Err(Refusal::Hopeless) => (1, !found.iter().any(|&it| has(offered.needs, it))),
                    Err(Refusal::DependsOn(other)) => {
                        let is_decided = is_safe
                            || found.iter().all(|&it| it < low)
                            || found.iter().all(|&it| it > high);
                        let is_open = other != xid && open.iter().any(|it| it.xid == other);
                        (2, is_open && !(is_decided && are_distinct))
                    }
                    Err(_) => (0, false),
                };
                assert!(is_right, "{balance}: {verdict:?} for the last of {admitted:?}");
                counts[kind] += 1;
                if verdict.is_ok() && admitted.len() < 4 {
                    explore(balance, admitted, counts);
                }
                admitted.pop();
            }
        }
    }

    #[test]
    fn any_four_additions_are_admitted_if_they_always_hold_and_fail_if_they_never_do() {
        let mut counts = [0; 3];
        // A row may break a check that was added as `NOT VALID`.
        (-1..=5).for_each(|balance| explore(balance, &mut Vec::new(), &mut counts));
        assert_eq!(counts, [97_666, 64_352, 130_062], "admitted, hopeless and in doubt");
    }
}
