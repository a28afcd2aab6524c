//! What reading a range of an index costs, in rows of a scan.

use baton_catalog::{Index, TableStatistics};

use super::estimate::{Estimate, OPEN_RANGE_SHARE, TABLE_ROWS};
use super::known::Known;
use super::share::{LIST_LENGTH, Test};
use crate::plan::*;

/// What a row costs through a secondary index, where nothing is known of its table. It is far too
/// low, so that an index is used wherever one applies.
const GUESSED_LOOKUP: f64 = 3.0;
/// The share of such a table's rows that has one value of an index's first part, and of each further one.
const GUESSED_SHARES: (f64, f64) = (0.001, 0.3);
/// A descent to the leaf of the last one, to any other that is cached, and to one that is not.
const NEAR_LOOKUP: f64 = 10.0;
const FAR_LOOKUP: f64 = 25.0;
const UNCACHED_LOOKUP: f64 = 300.0;
/// How many rows a query with a `LIMIT` is taken to want.
const WANTED_ROWS: f64 = 100.0;

/// One way to read a table by an index.
pub(super) struct Reading<'a> {
    pub known: &'a Known<'a>,
    pub scan: &'a Scan,
    pub path: &'a IndexPath,
    pub predicate: &'a [Expr],
    pub conditions: &'a [Expr],
    /// The positions of the conditions that the path makes sure of.
    pub served: &'a [usize],
    /// It names its rows by a whole unique key.
    pub is_exact: bool,
}

/// Reading all of a table.
pub(super) fn of_whole_table(known: &Known, scan: &Scan, conditions: &[Expr]) -> Estimate {
    match known.statistics(scan).map(|statistics| statistics.survey.rows) {
        Some(rows) => Estimate::measured((rows * known.share(scan, conditions)).max(2.0), rows),
        None => Estimate::new(TABLE_ROWS, TABLE_ROWS).filtered(conditions.len()),
    }
}

impl Reading<'_> {
    fn index(&self) -> &Index {
        &self.scan.row.table.indexes[self.path.index]
    }

    fn holds_rows(&self) -> bool {
        self.index().tree == self.scan.row.table.tree
    }

    /// The slot of a part that is a plain column.
    fn slot_of(&self, part: usize) -> Option<Slot> {
        Some(self.scan.row.column(self.index().parts.get(part)?.column()?))
    }

    /// How many ranges it is taken to read.
    fn ranges(&self) -> f64 {
        let lists = self.path.equal.iter().filter(|part| matches!(part, KeyMatch::AnyOf(_)));
        LIST_LENGTH.powi(lists.count() as i32)
    }

    /// For an inverted index, a little more than for an equality, which a plain index serves exactly.
    fn share_probed(&self) -> f64 {
        match self.path.probes.len() as i32 {
            0 => 1.0,
            probes => 2.0 * GUESSED_SHARES.0 * GUESSED_SHARES.1.powi(probes - 1),
        }
    }

    pub fn estimate(&self) -> Estimate {
        self.known.statistics(self.scan).map_or_else(|| self.guess(), |it| self.measure(it))
    }

    fn guess(&self) -> Estimate {
        let equal = match self.path.equal.len() as i32 {
            0 => self.share_probed(),
            parts => GUESSED_SHARES.0 * GUESSED_SHARES.1.powi(parts - 1),
        };
        let side = |limits: &[KeyLimit]| if limits.is_empty() { 1.0 } else { OPEN_RANGE_SHARE };
        let partial = if self.index().predicate.is_some() { 0.1 } else { 1.0 };
        let share =
            equal * self.ranges() * side(&self.path.lower) * side(&self.path.upper) * partial;
        let rows = if self.is_exact { self.ranges() } else { 2.0 + TABLE_ROWS * share };
        let cost = (rows + 1.0) * if self.holds_rows() { 1.0 } else { GUESSED_LOOKUP };
        Estimate::new(rows, cost).filtered(self.conditions.len().saturating_sub(self.served.len()))
    }

    fn measure(&self, TableStatistics { survey, .. }: &TableStatistics) -> Estimate {
        let Self { known, scan, conditions, .. } = *self;
        let least = if self.is_exact { self.ranges() } else { 2.0 };
        let entries = match self.is_exact && least == 1.0 {
            true => least,
            false => (survey.rows * self.share_of_entries()).max(least),
        };
        let missed = (1.0 - known.cache_blocks / survey.leaves).max(0.0);
        let far = FAR_LOOKUP + missed * UNCACHED_LOOKUP;
        let cost = match self.holds_rows() {
            // No range of the table itself is worse than all of it.
            true => (far * self.ranges() + entries).min(survey.rows - 1.0),
            false => far * self.ranges() + entries * self.cost_of_row(far, survey.leaves / entries),
        };
        let rows = match entries > least {
            true => (survey.rows * known.share(scan, conditions)).clamp(least, entries),
            false => entries,
        };
        // The rows that pass a filter may all lie at the far end, so that case is taken half way, by its root.
        let limited_share = (WANTED_ROWS / rows).min(1.0);
        let is_filtered = self.served.len() < conditions.len();
        let limited_share = if is_filtered { limited_share.sqrt() } else { limited_share };
        Estimate { limited_share, ..Estimate::measured(rows, cost) }
    }

    /// Whatever statistics can't tell is taken to be narrow, so that the index is used.
    fn share_of_entries(&self) -> f64 {
        let IndexPath { equal, lower, upper, .. } = self.path;
        let range =
            (lower.len() + upper.len() > 0).then(|| Test::Range([lower.clone(), upper.clone()]));
        let tests = equal.iter().cloned().map(Test::Match).chain(range).enumerate();
        let shares = tests.map(|(part, test)| {
            let guess = if part == 0 { GUESSED_SHARES.0 } else { GUESSED_SHARES.1 };
            self.slot_of(part)
                .and_then(|slot| self.known.share_passing(slot, test))
                .unwrap_or(guess)
        });
        let is_judged = |term: &Expr| self.known.can_judge(self.scan, term);
        let partial = match self.predicate.iter().all(is_judged) {
            true => self.known.share(self.scan, self.predicate),
            false => GUESSED_SHARES.0,
        };
        shares.product::<f64>() * self.share_probed() * partial
    }

    /// Through a secondary index, where a descent to any leaf costs `far`.
    fn cost_of_row(&self, far: f64, leaves_per_row: f64) -> f64 {
        if self.path.probes.is_empty() && self.is_covering() {
            return 2.0;
        }
        // Equal entries are in the order of their rows, which then visit each leaf at most once.
        let moves =
            match self.slot_of(self.path.equal.len()).and_then(|slot| self.known.column(slot)) {
                _ if self.path.equal.len() == self.index().parts.len() => leaves_per_row.min(1.0),
                Some(column) if self.path.equal.is_empty() => {
                    1.0 - column.statistics().correlation.powi(2)
                }
                _ => 1.0,
            };
        NEAR_LOOKUP + moves * (far - NEAR_LOOKUP)
    }

    /// Whether the entries have all that is read of the rows.
    fn is_covering(&self) -> bool {
        let (index, row, reads) = (self.index(), &self.scan.row, self.known.reads.get());
        let Some(mut reads) = reads.map(|all| all[row.range()].to_vec()) else { return false };
        for served in self.served.iter().map(|at| &self.conditions[*at]) {
            served.each_slot(|slot| {
                row.position(slot)
                    .into_iter()
                    .for_each(|at| reads[at] = reads[at].saturating_sub(1))
            });
        }
        let is_part =
            |at| !index.include.is_empty() && index.parts.iter().any(|it| it.column() == Some(at));
        (0..reads.len()).all(|at| reads[at] == 0 || index.include.contains(&at) || is_part(at))
    }
}
