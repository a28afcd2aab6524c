//! Estimates from statistics what share of a table's rows passes some conditions.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_catalog::{ColumnStatistics, Table, TableStatistics};
use baton_values::{Comparison, Value};

use super::estimate::FILTER_SHARE;
use super::known::{Known, Question, Size, Values};
use super::term::{Term, term};
use crate::plan::*;

/// A longer list is judged by this many of its values.
const VALUES_TRIED: usize = 32;
/// How many values a list is taken to have, if only a subquery can tell.
pub(super) const LIST_LENGTH: f64 = 2.0;

/// A column that has statistics.
#[derive(Clone, Debug)]
pub(super) struct Measured {
    table: Arc<Table>,
    all: Arc<TableStatistics>,
    column: usize,
}

impl PartialEq for Measured {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.all, &other.all) && self.column == other.column
    }
}

impl Measured {
    pub fn statistics(&self) -> &ColumnStatistics {
        self.all.column(&self.table, self.column).expect("the column was found to have them")
    }

    pub fn rows(&self) -> f64 {
        self.all.survey.rows
    }
}

/// What is asked of a column's value.
#[derive(Debug, PartialEq)]
pub(super) enum Test {
    Match(KeyMatch),
    /// The lower limits and the upper ones.
    Range([Vec<KeyLimit>; 2]),
}

impl Test {
    fn operands(&self) -> Vec<&Expr> {
        match self {
            Test::Match(KeyMatch::Equal(value) | KeyMatch::AnyOf(value)) => vec![value],
            Test::Match(KeyMatch::Null) => Vec::new(),
            Test::Range(limits) => limits.iter().flatten().map(|limit| &limit.value).collect(),
        }
    }

    pub fn share(&self, column: &ColumnStatistics, values: Values) -> Option<f64> {
        Some(match self {
            Test::Match(KeyMatch::Null) => column.null_share,
            Test::Match(KeyMatch::Equal(value)) => column.share_of(&values.compute(value)?),
            Test::Match(KeyMatch::AnyOf(list)) => {
                let Value::Array(list) = values.compute(list)? else { return Some(0.0) };
                let tried = list.items.iter().take(VALUES_TRIED).map(|it| column.share_of(it));
                tried.sum::<f64>() * (list.items.len() as f64 / VALUES_TRIED as f64).max(1.0)
            }
            Test::Range([lower, upper]) => {
                let (mut from, mut to) = (0.0, 1.0 - column.null_share);
                for KeyLimit { value, inclusive } in lower {
                    from = column.share_below(&values.compute(value)?, !inclusive).max(from);
                }
                for KeyLimit { value, inclusive } in upper {
                    to = column.share_below(&values.compute(value)?, *inclusive).min(to);
                }
                (to - from).max(0.0)
            }
        })
    }
}

impl Known<'_> {
    pub(super) fn statistics(&self, scan: &Scan) -> Option<&TableStatistics> {
        match self.tables.get(&scan.row.first)? {
            Size::Sampled(_, statistics) => Some(statistics),
            Size::Small(_) => None,
        }
    }

    pub(super) fn column(&self, slot: Slot) -> Option<Measured> {
        let Size::Sampled(row, all) = self.tables.range(..=slot).next_back()?.1 else {
            return None;
        };
        let column = row.position(slot).filter(|at| all.column(&row.table, *at).is_some())?;
        Some(Measured { table: row.table.clone(), all: all.clone(), column })
    }

    /// `None` unless statistics can tell.
    pub(super) fn share_passing(&self, slot: Slot, test: Test) -> Option<f64> {
        let column = self.column(slot)?;
        let (statistics, operands) = (column.statistics(), test.operands());
        let is_even =
            statistics.common.is_empty() && matches!(test, Test::Match(KeyMatch::Equal(_)));
        let share = if operands.iter().all(|operand| operand.as_constant().is_some()) {
            test.share(statistics, self.values?)
        } else if is_even || !operands.into_iter().all(Expr::is_fixed) {
            match test {
                Test::Match(KeyMatch::AnyOf(_)) => {
                    Some(LIST_LENGTH * statistics.share_of_any_value())
                }
                Test::Match(_) => Some(statistics.share_of_any_value()),
                Test::Range(_) => None,
            }
        } else {
            self.ask(Question::Share(column, test))
        };
        share.map(|share| share.min(1.0))
    }

    /// Conditions on different columns are taken to be independent.
    pub(super) fn share(&self, scan: &Scan, conditions: &[Expr]) -> f64 {
        let (mut share, mut ranges) = (1.0, BTreeMap::<Slot, [Vec<KeyLimit>; 2]>::new());
        for condition in conditions {
            share *= match self.term_on_a_column(scan, condition) {
                Some((slot, term)) => match term.into_match() {
                    Ok(found) => {
                        self.share_passing(slot, Test::Match(found)).unwrap_or(FILTER_SHARE)
                    }
                    Err(other) => {
                        let [lower, upper] = ranges.entry(slot).or_default();
                        other.add_limits(lower, upper);
                        1.0
                    }
                },
                None => self.share_of_compound(scan, condition),
            };
        }
        let of_ranges =
            ranges.into_iter().map(|(slot, it)| self.share_passing(slot, Test::Range(it)));
        share * of_ranges.map(|it| it.unwrap_or(FILTER_SHARE)).product::<f64>()
    }

    /// Whether [`Self::share`] has more than a guess for it.
    pub(super) fn can_judge(&self, scan: &Scan, condition: &Expr) -> bool {
        let is_measured = |slot| self.column(slot).is_some();
        match &condition.kind {
            Kind::Apply(Op::And | Op::Or | Op::Not, parts) => {
                parts.iter().all(|it| self.can_judge(scan, it))
            }
            Kind::Apply(Op::Compare(Comparison::Ne), operands) => {
                operands[0].as_slot().is_some_and(is_measured) && operands[1].is_fixed()
            }
            _ => self.term_on_a_column(scan, condition).is_some_and(|(slot, _)| is_measured(slot)),
        }
    }

    fn term_on_a_column<'e>(&self, scan: &Scan, condition: &'e Expr) -> Option<(Slot, Term<'e>)> {
        let (is_own, mut first) = (|slot| scan.row.position(slot).is_some(), None);
        condition.each_slot(|slot| first = first.or(is_own(slot).then_some(slot)));
        let is_fixed = |value: &Expr| !value.reads(is_own) && !value.is_volatile();
        Some((first?, term(self, condition, &|part| part.as_slot() == first, &is_fixed)?))
    }

    fn share_of_compound(&self, scan: &Scan, condition: &Expr) -> f64 {
        let failing =
            |part: &Expr| crate::with_stack(|| 1.0 - self.share(scan, std::slice::from_ref(part)));
        match &condition.kind {
            Kind::Apply(Op::And, parts) => self.share(scan, parts),
            Kind::Apply(Op::Or, parts) => 1.0 - parts.iter().map(failing).product::<f64>(),
            Kind::Apply(Op::Not, parts) => failing(&parts[0]),
            Kind::Apply(Op::Compare(Comparison::Ne), operands) => {
                failing(&Expr::test(Op::Compare(Comparison::Eq), operands.clone()))
            }
            _ => FILTER_SHARE,
        }
    }
}
