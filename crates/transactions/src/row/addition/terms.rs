//! What an addition does to a row and asks of it, as a run of *terms*.
//!
//! A term is the LEB128 number `column << 4 | role`, and then an exact number as a row stores it. Role 0
//! is an amount. Any other is a bound: `moment << 2 | side`.

use baton_fields::Exact;
use serde::{Deserialize, Serialize};

use super::escrow::Range;
use crate::row::fields::{Input, put_number};

/// Escrow counts in units of this decimal place, so a number with more places can't take part.
const PLACES: u8 = 18;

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
}

fn put_term(out: &mut Vec<u8>, column: usize, role: u8, number: Exact) {
    put_number(out, (column as u64) << 4 | u64::from(role));
    number.write(out);
}

/// Each term's column, role and number. Damaged bytes give one `None`.
fn parse(terms: &[u8]) -> impl Iterator<Item = Option<(usize, u8, Exact)>> {
    let mut input = Input(terms);
    std::iter::from_fn(move || {
        let mut rest = Input(std::mem::take(&mut input.0));
        (!rest.0.is_empty()).then(|| {
            let (head, number) = (rest.length()?, Exact::take(&mut rest.0)?);
            input = rest;
            Some((head >> 4, head as u8 & 15, number))
        })
    })
}

pub fn amounts(terms: &[u8]) -> impl Iterator<Item = Option<(usize, Exact)>> {
    let amounts = parse(terms).filter(|term| term.is_none_or(|(_, role, _)| role == 0));
    amounts.map(|term| term.map(|(column, _, amount)| (column, amount)))
}

/// The coefficient that a number has at this many places. `None` if it has more.
fn at_places(number: Exact, places: u8) -> Option<i128> {
    let factor = 10_i64.checked_pow(places.checked_sub(number.scale.unwrap_or(0))?.into())?;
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

/// Adds the amounts to an encoded row. Escrow has made sure that they fit, so `None` means damage.
pub fn apply(terms: &[u8], row: &mut Vec<u8>) -> Option<()> {
    let mut field = Vec::new();
    for term in amounts(terms) {
        let (column, amount) = term?;
        let (held, place) = Exact::find(row, column)?;
        // Only the last sum is known to fit, if additions come in another order than their commits.
        let amount = at_places(amount, held.scale.unwrap_or(0))? as i64;
        Exact { coefficient: held.coefficient.wrapping_add(amount), ..held }.write(&mut field);
        row.splice(place, field.drain(..));
    }
    Some(())
}
