//! The parameters of the operators that only read.

use std::sync::Arc;

use baton_catalog::Table;
use baton_values::{Aggregate, SetFunction, SortOrder};

use super::{Expr, Slot};

/// A table's columns in consecutive slots, followed by the row's key.
#[derive(Clone, Debug)]
pub struct TableSlots {
    pub table: Arc<Table>,
    pub first: Slot,
}

impl TableSlots {
    pub fn column(&self, column: usize) -> Slot {
        Slot(self.first.0 + column)
    }

    /// The column that `slot` holds, if it is one of these.
    pub fn position(&self, slot: Slot) -> Option<usize> {
        self.range().contains(&slot.0).then(|| slot.0 - self.first.0)
    }

    pub fn range(&self) -> std::ops::Range<usize> {
        self.first.0..self.key().0
    }

    pub fn key(&self) -> Slot {
        self.column(self.table.columns.len())
    }

    /// The columns' slots and the key's.
    pub fn all(&self) -> impl Iterator<Item = Slot> + use<> {
        (self.first.0..=self.key().0).map(Slot)
    }

    pub fn expr(&self, column: usize) -> Expr {
        let definition = &self.table.columns[column];
        Expr::slot(self.column(column), definition.ty).with_typmod(definition.typmod)
    }
}

/// An index's parts and predicate, bound to a [`TableSlots`].
#[derive(Clone, Debug)]
pub struct IndexExprs {
    /// The position in `Table::indexes`.
    pub index: usize,
    pub parts: Vec<Expr>,
    pub predicate: Vec<Expr>,
    /// Whether any of those calls a user's function.
    pub runs_code: bool,
    /// The table's owner, if the statement needs only old keys and its own role may not compute them.
    pub computed_as: Option<baton_values::Oid>,
}

impl IndexExprs {
    pub fn exprs(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.parts.iter_mut().chain(&mut self.predicate)
    }
}

#[derive(Clone, Debug)]
pub struct Scan {
    pub row: TableSlots,
    pub alias: Option<String>,
    /// The indexes that have an expression or a predicate.
    pub computed_indexes: Vec<IndexExprs>,
    /// For each column and then the key, whether anything reads it.
    pub wanted: Vec<bool>,
    /// What row security asks of a row. The planner takes these out: see `planner::secured`.
    pub policies: Vec<Expr>,
    /// `None` reads the whole table.
    pub path: Option<IndexPath>,
    /// Set if the rows are in the table's partitions. The plan is made as for one table.
    pub partitions: Option<Box<Partitions>>,
}

/// Where a scan of a partitioned table finds its rows. Each row's key starts with a position in `tables`.
#[derive(Clone, Debug, Default)]
pub struct Partitions {
    /// In the order of `Partitioning::partitions`.
    pub tables: Arc<[Arc<Table>]>,
    /// What the conditions say of the partition key, as if that had an index.
    pub keys: IndexPath,
    /// The rows must come in the order of the scan's index.
    pub are_merged: bool,
}

/// Which entries of an index to read. The expressions don't depend on the table.
#[derive(Clone, Debug, Default)]
pub struct IndexPath {
    /// The position in `Table::indexes`.
    pub index: usize,
    /// One for each leading part.
    pub equal: Vec<KeyMatch>,
    /// Limits on the next part's value. The tightest of each side counts.
    pub lower: Vec<KeyLimit>,
    pub upper: Vec<KeyLimit>,
    pub backward: bool,
    /// An inverted index has these, in place of all the above.
    pub probes: Vec<IndexProbe>,
    /// The conditions that the path stands for.
    pub conditions: Vec<Expr>,
}

/// A test of one part of an inverted index against a value.
#[derive(Clone, Debug)]
pub struct IndexProbe {
    pub part: usize,
    pub probe: baton_catalog::Probe,
    pub value: Expr,
}

#[derive(Clone, Debug, PartialEq)]
pub enum KeyMatch {
    Equal(Expr),
    /// Any element of this array.
    AnyOf(Expr),
    Null,
}

#[derive(Clone, Debug, PartialEq)]
pub struct KeyLimit {
    pub value: Expr,
    pub inclusive: bool,
}

impl Scan {
    /// Whether it names one row by the key under which the table stores it.
    pub fn is_by_key(&self) -> bool {
        self.path.as_ref().is_some_and(|path| {
            let index = &self.row.table.indexes[path.index];
            self.partitions.is_none()
                && index.tree == self.row.table.tree
                && path.equal.len() == index.parts.len()
                && path.equal.iter().all(|part| matches!(part, KeyMatch::Equal(_)))
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// Each left row that has a match.
    Semi,
    /// Each left row that has none.
    Anti,
}

impl JoinKind {
    pub fn emits_pairs(self) -> bool {
        !matches!(self, JoinKind::Semi | JoinKind::Anti)
    }

    /// Whether a row of this input is emitted by itself, once it is known whether it has a match.
    pub fn emits_alone(self, input: usize, is_matched: bool) -> bool {
        use JoinKind::*;
        matches!(
            (self, input, is_matched),
            (Semi, 0, true) | (Left | Anti, 0, false) | (Full, _, false)
        )
    }
}

#[derive(Clone, Debug)]
pub struct Join {
    pub kind: JoinKind,
    pub conditions: Vec<Expr>,
    /// `None` runs the right input anew for each left row. Otherwise rows match when these
    /// expressions of the left and the right are equal, and each input runs once. A third input
    /// makes the join adaptive: it looks up one left row's matches among the right's rows.
    pub hash_keys: Option<[Vec<Expr>; 2]>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SortKey {
    pub expr: Expr,
    pub order: SortOrder,
}

#[derive(Clone, Debug, PartialEq)]
pub struct AggregateCall {
    pub function: Aggregate,
    pub args: Vec<Expr>,
    pub distinct: bool,
    pub order: Vec<SortKey>,
    pub filter: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SetCall {
    /// `None` for a user's routine, whose whole call is then the only one of `args`.
    pub function: Option<SetFunction>,
    pub args: Vec<Expr>,
}

impl SetCall {
    /// A routine that returns no set gives one row.
    pub fn of_routine(call: Expr) -> Self {
        Self { function: None, args: vec![call] }
    }

    pub fn name(&self) -> &str {
        let routine = || self.args[0].as_routine().map_or("", |call| &call.routine.name);
        self.function.as_ref().map_or_else(routine, |function| function.name)
    }
}

/// The calls that share a partitioning and an order.
#[derive(Clone, Debug)]
pub struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub calls: Vec<(Slot, WindowCall)>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub args: Vec<Expr>,
    pub filter: Option<Expr>,
    pub start: FrameEdge,
    pub end: FrameEdge,
}

#[derive(Clone, Debug, PartialEq)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
    Aggregate(Aggregate),
}

/// One end of a window frame. Without an offset, `Rows` and `Groups` mean `CURRENT ROW`.
#[derive(Clone, Debug, PartialEq)]
pub enum FrameEdge {
    Unbounded,
    Rows(Option<FrameOffset>),
    Groups(Option<FrameOffset>),
    /// `edge` is the sort key moved by the offset, and `key` is the key in the same type.
    Range {
        /// Whether the offset is not negative.
        is_valid: Expr,
        edge: Expr,
        key: Expr,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct FrameOffset {
    pub count: Expr,
    pub following: bool,
}

#[derive(Clone, Debug)]
pub struct Limit {
    pub count: Option<Expr>,
    pub offset: Option<Expr>,
    /// `WITH TIES`: rows that equal the last one in these come too.
    pub ties: Vec<Expr>,
    /// It also gives the rows that the offset counts.
    pub skips_none: bool,
}

/// An item of `FROM` that PostgreSQL keeps apart from the query around it: a function, or a
/// subquery that does more than join, filter and compute pure values. See `planner::rescan`.
#[derive(Clone, Debug, Default)]
pub struct Derived {
    pub is_function: bool,
    /// It is a view with `security_barrier`. See `planner::secured`.
    pub is_barrier: bool,
    /// If it is volatile, the outer slots that its text names, which keep it dependent on their rows.
    pub named: Vec<Expr>,
    /// For the binder: values above it, each with an outer slot that it is to name if that value is used.
    pub listed_above: Vec<(Slot, Slot)>,
    /// Set if it is volatile. A condition may then move into it only if the outer slots that the
    /// condition reads come before this one, and so stay the same while its query runs.
    pub pushdown_below: Option<Slot>,
    /// Gets a new number each time it starts. It is NULL if an outer join made up the row.
    pub run: Option<Slot>,
}

/// Reads its input once, and gives the same rows each time from then on.
#[derive(Clone, Debug)]
pub struct Materialize {
    /// The copies that the planner makes of a tree share their rows by this slot, which holds nothing.
    pub id: Slot,
    /// It reads the input again when this [`Derived::run`] has changed.
    pub run: Option<Expr>,
    /// Within that run, it reads the input once for each value of these.
    pub keys: Vec<Expr>,
    /// See [`Derived::pushdown_below`].
    pub pushdown_below: Slot,
    /// Its input is to be read only as far as it is needed. See `planner::lazy`.
    pub is_lazy: bool,
    /// If so, the outer slots that its input reads. They include the generation of each `WITH` that it needs.
    pub reads: Vec<Slot>,
}

/// UNION, INTERSECT or EXCEPT.
#[derive(Clone, Debug)]
pub struct Combine {
    pub kind: CombineKind,
    pub all: bool,
    pub slots: Vec<Slot>,
    /// For each input, what goes in each slot.
    pub sources: Vec<Vec<Expr>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CombineKind {
    Union,
    Intersect,
    Except,
    /// A union whose second input runs again and again on the rows of the last round, which it
    /// reads under this ID.
    Recursive(CteId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CteId(pub usize);

#[derive(Clone, Debug)]
pub struct Cte {
    pub id: CteId,
    pub name: String,
    pub outputs: Vec<Expr>,
    /// It is read once, and is neither correlated nor volatile, so the planner may put it in its reader's place.
    pub inline: bool,
    /// It changes a table, so it runs to its end whether or not it is read.
    pub writes: bool,
}

#[derive(Clone, Debug)]
pub struct CteScan {
    pub id: CteId,
    pub name: String,
    pub slots: Vec<Slot>,
    /// Reads the slot that the `With` changes each time it starts, so that no subquery keeps a
    /// result from an earlier start.
    pub generation: Expr,
}
