//! What an addition does to a row and asks of it, as a run of *terms*.
//!
//! A term is the LEB128 number `column << 4 | role`, and then a field as a row stores it. Role 0 is an
//! amount, and role 1 a *setting*: a value that the column gets. Any other is a bound: `moment << 2 | side`.
//! Settings come last.

use baton_fields::{Exact, find_field, take_field};
use serde::{Deserialize, Serialize};

use super::escrow::Range;
use crate::row::fields::{Input, put_number};

/// Escrow counts in units of this decimal place, so a number with more places can't take part.
const PLACES: u8 = 18;
const POWERS_OF_TEN: [i64; PLACES as usize + 1] = {
    let (mut powers, mut at) = ([1; _], 1);
    while at < powers.len() {
        powers[at] = 10 * powers[at - 1];
        at += 1;
    }
    powers
};
const SETTING: u8 = 1;
/// A shared bound on this asks for a short row. From level 3.
const NO_COLUMN: usize = u16::MAX as usize;

/// When a bound must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Before = 1,
    After = 2,
    /// After this addition, and every other one to the row asks the same, as with a `CHECK`.
    Always = 3,
}

/// On which side of a bound the column must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    AtLeast,
    Above,
    AtMost,
    Below,
}

/// Amounts for some columns of one row, and bounds on those columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addition {
    /// The terms that stay in the cell, where later additions must respect their bounds.
    pub(super) stored: Vec<u8>,
    /// The bounds that later additions bring along anyway.
    pub(super) shared: Vec<u8>,
    /// Nothing can tell it from its transaction's additions since this step, so it may absorb one.
    pub(crate) joins_since: Option<u64>,
}

impl Addition {
    /// Call it once for each column.
    pub fn add(&mut self, column: usize, amount: Exact) {
        put_term(&mut self.stored, column, 0, amount);
    }

    /// The column must be one that it adds to.
    pub fn require(&mut self, column: usize, moment: Moment, side: Side, bound: Exact) {
        let terms = if moment == Moment::Always { &mut self.shared } else { &mut self.stored };
        put_term(terms, column, (moment as u8) << 2 | side as u8, bound);
    }

    /// Call it last, and for columns that it doesn't add to. Of additions that set one column, the last to
    /// be admitted wins, as it would have under the row's lock.
    pub fn set(&mut self, column: usize, field: &[u8]) {
        put_number(&mut self.stored, (column as u64) << 4 | u64::from(SETTING));
        self.stored.extend_from_slice(field);
    }

    /// Has it refused by a row that is too long to lie in its leaf.
    pub fn require_short_row(&mut self) {
        self.require(NO_COLUMN, Moment::Always, Side::AtLeast, 0.into());
    }

    pub(super) fn needs_short_row(&self) -> bool {
        parse(&self.shared).flatten().any(|(column, ..)| column == NO_COLUMN)
    }

    pub(crate) fn terms(&self) -> &[u8] {
        &self.stored
    }
}

fn put_term(out: &mut Vec<u8>, column: usize, role: u8, number: Exact) {
    put_number(out, (column as u64) << 4 | u64::from(role));
    number.write(out);
}

/// Each term's column, role and number, up to the settings. Damaged bytes give one `None`.
#[inline]
fn parse(terms: &[u8]) -> impl Iterator<Item = Option<(usize, u8, Exact)>> {
    let mut input = Input(terms);
    std::iter::from_fn(move || {
        let mut rest = Input(std::mem::take(&mut input.0));
        (rest.0.first()? & 15 != SETTING).then(|| {
            let (head, number) = (rest.length()?, Exact::take(&mut rest.0)?);
            input = rest;
            Some((head >> 4, head as u8 & 15, number))
        })
    })
}

/// Takes the first term, and returns its column, its role and its field.
fn take_term<'t>(terms: &mut &'t [u8]) -> Option<(usize, u8, &'t [u8])> {
    let mut input = Input(terms);
    let head = input.length()?;
    *terms = input.0;
    take_field(terms)?;
    Some((head >> 4, head as u8 & 15, &input.0[..input.0.len() - terms.len()]))
}

/// Each term's column, and the length of its field.
pub fn lengths(mut terms: &[u8]) -> impl Iterator<Item = (usize, usize)> {
    std::iter::from_fn(move || {
        take_term(&mut terms).map(|(column, _, field)| (column, field.len()))
    })
}

/// Each setting's column, and its whole term.
pub fn settings(mut terms: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    std::iter::from_fn(move || {
        loop {
            let start = terms;
            if let (column, SETTING, _) = take_term(&mut terms)? {
                return Some((column, &start[..start.len() - terms.len()]));
            }
        }
    })
}

pub fn without_settings(terms: &[u8]) -> &[u8] {
    &terms[..terms.len() - settings(terms).map(|(_, term)| term.len()).sum::<usize>()]
}

pub fn amounts(terms: &[u8]) -> impl Iterator<Item = Option<(usize, Exact)>> {
    let amounts = parse(terms).filter(|term| term.is_none_or(|(_, role, _)| role == 0));
    amounts.map(|term| term.map(|(column, _, amount)| (column, amount)))
}

/// The coefficient that a number has at this many places. `None` if it has more.
fn at_places(number: Exact, places: u8) -> Option<i128> {
    let factor = *POWERS_OF_TEN.get(usize::from(places.checked_sub(number.scale.unwrap_or(0))?))?;
    Some(i128::from(number.coefficient) * i128::from(factor))
}

/// What the terms add to a column, and the values that they allow it beforehand, in escrow's units.
pub fn effect(terms: &[u8], column: usize, mut amount: i128) -> Option<(i128, Range)> {
    let (mut before, mut after) = (Range::ALL, Range::ALL);
    for term in parse(terms).filter(|term| term.is_none_or(|term| term.0 == column)) {
        let (_, role, number) = term?;
        let number = at_places(number, PLACES)?;
        if role == 0 {
            amount = number;
            continue;
        }
        let range = if role >> 2 == Moment::Before as u8 { &mut before } else { &mut after };
        let margin = i128::from(role & 1);
        match role & 3 < Side::AtMost as u8 {
            true => range.low = range.low.max(number + margin),
            false => range.high = range.high.min(number - margin),
        }
    }
    Some((amount, before.and(after.shifted(-amount))))
}

/// A column's value, and all that its field could hold, in escrow's units. `None` unless adding
/// `amount` leaves the column's places as they are, since a sum that is rounded depends on its order.
pub fn balance(row: &[u8], column: usize, amount: Exact) -> Option<(i128, Range)> {
    let (held, _) = Exact::find(row, column)?;
    at_places(amount, held.scale.unwrap_or(0))?;
    let units = |coefficient| at_places(Exact { coefficient, ..held }, PLACES);
    Some((units(held.coefficient)?, Range { low: units(i64::MIN)?, high: units(i64::MAX)? }))
}

/// The terms of one addition that does and asks what these two do in turn. `None` unless they have the same columns.
///
/// Others will count only its sum. So if that turns back between the two, the shared bounds must hold there by a bound
/// of its own, or the change feed could show a row that breaks them. Any `sample` for those columns has them.
pub fn joined(row: &[u8], [first, second]: [&[u8]; 2], sample: &Addition) -> Option<Vec<u8>> {
    fn added(terms: &[u8]) -> impl Iterator<Item = Option<usize>> {
        amounts(terms).map(|term| Some(term?.0))
    }
    let set = |terms| settings(terms).map(|(column, _)| column);
    (added(first).eq(added(second)) && set(first).eq(set(second))).then_some(())?;
    let mut both = Addition::default();
    for column in added(first) {
        let column = column?;
        let ((earlier, needs), (later, then)) =
            (effect(first, column, 0)?, effect(second, column, 0)?);
        let mut needs = match baton_host::planted!("rule-25-joined-addition-forgets-a-bound") {
            true => needs,
            false => needs.and(then.shifted(-earlier)),
        };
        if earlier.signum() * later.signum() < 0
            && !baton_host::planted!("rule-25-joined-addition-forgets-its-turn")
        {
            added(&sample.stored).any(|it| it == Some(column)).then_some(())?;
            let limits =
                effect(&sample.shared, column, 0)?.1.and(balance(row, column, 0.into())?.1);
            let Range { low, high } = limits.shifted(-earlier);
            needs = needs.and(match earlier < 0 {
                true => Range { low, ..Range::ALL },
                false => Range { high, ..Range::ALL },
            });
        }
        let (held, _) = Exact::find(row, column)?;
        let unit = at_places(Exact { coefficient: 1, ..held }, PLACES)?;
        let exact = |count: i128| Some(Exact { coefficient: count.try_into().ok()?, ..held });
        both.add(column, exact((earlier + later) / unit)?);
        if needs.low > Range::ALL.low / 2 {
            both.require(
                column,
                Moment::Before,
                Side::Above,
                exact((needs.low - 1).div_euclid(unit))?,
            );
        }
        if needs.high < Range::ALL.high / 2 {
            both.require(column, Moment::Before, Side::AtMost, exact(needs.high.div_euclid(unit))?);
        }
    }
    both.stored.extend_from_slice(&second[without_settings(second).len()..]);
    Some(both.stored)
}

/// Changes an encoded row by any run of terms. Escrow has made sure that they fit, so `None` means damage.
pub fn apply(mut terms: &[u8], row: &mut Vec<u8>) -> Option<()> {
    let mut sum = Vec::new();
    while !terms.is_empty() {
        match take_term(&mut terms)? {
            (column, 0, mut amount) => {
                let (held, place) = Exact::find(row, column)?;
                // Only the last sum is known to fit, if additions come in another order than their commits.
                let amount = at_places(Exact::take(&mut amount)?, held.scale.unwrap_or(0))? as i64;
                Exact { coefficient: held.coefficient.wrapping_add(amount), ..held }
                    .write(&mut sum);
                row.splice(place, sum.drain(..));
            }
            (column, SETTING, field) => {
                _ = row.splice(find_field(row, column)?, field.iter().copied())
            }
            _ => {}
        }
    }
    Some(())
}
