//! The parameters of the operators that lock and change rows.

use std::sync::Arc;

use baton_catalog::{Events, Routine, Table, Timing, Trigger};
use baton_transactions::{RowLock, Wait};

use super::{Expr, IndexExprs, Slot, TableSlots};

#[derive(Clone, Debug)]
pub struct LockTarget {
    pub row: TableSlots,
    /// Those of its scan.
    pub partitions: Option<Arc<[Arc<Table>]>>,
    pub lock: RowLock,
    pub wait: Wait,
    /// The columns that a lateral `UNION ALL` or `FULL JOIN` reads. A re-check keeps the row of
    /// those, which PostgreSQL computes again, and so is refused if one of these has changed.
    pub frozen: Vec<Slot>,
    /// It gives the rows that the statement has written too, as if it had run before the first write.
    pub precedes_writes: bool,
}

/// What the schema asks of each row that is written. The expressions take the row as their frame.
#[derive(Clone, Debug)]
pub struct Rules {
    /// Where a row is left once it is written.
    pub row: TableSlots,
    pub generated: Vec<(usize, Expr)>,
    /// The generated columns that the statement's updates leave as they are.
    pub kept: Vec<usize>,
    /// Those whose stored values may be an earlier release's, if a trigger could see them.
    pub stale: Vec<(usize, Expr)>,
    /// Each constraint's name and condition, in order of name.
    pub checks: Vec<(String, Expr)>,
    pub computed_indexes: Vec<IndexExprs>,
    /// Those that the statement may fire, in order of name for each event.
    pub triggers: Vec<BoundTrigger>,
    pub policies: WritePolicies,
    /// Something that comes before a row's write may wait, or must run just once. So it can't run
    /// while the row's leaf is pinned (rule 10), and the row is locked in a visit of its own.
    pub run_ahead: bool,
    /// An update assigns a key and has a `BEFORE` trigger. That must see all of the row's children, so the row
    /// gets the strongest lock first.
    pub fires_before_key: bool,
    /// Those of each partition, in the order of `Partitioning::partitions`. Rows are written under
    /// these, and only the policies and the statement's triggers are the parent's.
    pub partitions: Vec<Rules>,
}

/// What row security asks of the rows that a statement writes. These may have subqueries, so unlike
/// the other rules they are among their operator's expressions, and read the statement's frame.
#[derive(Clone, Debug, Default)]
pub struct WritePolicies {
    /// Over [`Rules::row`], as is the next.
    pub inserted: Vec<PolicyCheck>,
    pub updated: Vec<PolicyCheck>,
    /// Over [`ConflictUpdate::existing`].
    pub conflicting: Vec<PolicyCheck>,
}

#[derive(Clone, Debug)]
pub struct PolicyCheck {
    /// That of a restrictive policy.
    pub name: Option<String>,
    pub condition: Expr,
}

impl WritePolicies {
    pub fn is_empty(&self) -> bool {
        self.inserted.is_empty() && self.updated.is_empty() && self.conflicting.is_empty()
    }

    pub(super) fn conditions(&mut self) -> impl Iterator<Item = &mut Expr> {
        let Self { inserted, updated, conflicting } = self;
        [inserted, updated, conflicting].into_iter().flatten().map(|check| &mut check.condition)
    }
}

/// A trigger, for one of its events.
#[derive(Clone, Debug)]
pub struct BoundTrigger {
    pub trigger: Trigger,
    pub event: Events,
    pub routine: Arc<Routine>,
    /// Its frame is the old row followed by the new one.
    pub condition: Option<Expr>,
}

#[derive(Clone, Debug)]
pub struct Insert {
    pub rules: Rules,
    /// One for each column of the table.
    pub values: Vec<Expr>,
    pub on_conflict: Option<OnConflict>,
    /// Gets zero for a row that is inserted, and the transaction's ID for one that is updated.
    pub xmax: Option<super::Slot>,
    /// It may compute rows ahead of emitting them, since the statement can't tell.
    pub may_batch: bool,
}

/// The unique indexes whose conflicts are handled.
#[derive(Clone, Debug)]
pub struct Arbiters {
    /// Positions in `Table::indexes`, in order.
    pub own: Vec<usize>,
    /// The same for each of [`Rules::partitions`].
    pub in_partitions: Vec<Vec<usize>>,
}

impl Arbiters {
    pub fn add(&mut self, more: &Self) {
        let in_partitions = self.in_partitions.iter_mut().zip(&more.in_partitions);
        for (positions, more) in in_partitions.chain([(&mut self.own, &more.own)]) {
            positions.extend(more);
            positions.sort_unstable();
            positions.dedup();
        }
    }
}

/// Holds in a run whose parameters make the `given` conditions imply a partial index's `needed` ones.
#[derive(Clone, Debug)]
pub struct Implication {
    pub given: Vec<Expr>,
    pub needed: Vec<Expr>,
}

#[derive(Clone, Debug)]
pub struct OnConflict {
    pub arbiters: Arbiters,
    /// Those that join them in some runs.
    pub undecided: Vec<(Arbiters, Implication)>,
    /// `None` for `DO NOTHING`.
    pub update: Option<ConflictUpdate>,
}

/// `DO UPDATE`. `excluded` is the insert's own row, whose slots then take the updated row.
#[derive(Clone, Debug)]
pub struct ConflictUpdate {
    pub existing: TableSlots,
    pub conditions: Vec<Expr>,
    pub assignments: Vec<(usize, Expr)>,
}

#[derive(Clone, Debug)]
pub struct Change {
    /// The slots of the scan that finds the rows.
    pub old: TableSlots,
    pub rules: Rules,
    /// `None` deletes.
    pub assignments: Option<Vec<(usize, Expr)>>,
    /// The statement reads nothing but the one row that it names by key, so it needs no scan.
    pub by_key: bool,
    /// Set if it can be made without its row's lock.
    pub additive: Option<super::Additive>,
}

impl Change {
    pub fn weakest_lock(&self) -> RowLock {
        if self.assignments.is_some() { RowLock::NoKeyUpdate } else { RowLock::Update }
    }
}

impl Rules {
    pub fn with_partitions(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(&self.partitions)
    }

    /// Its policies also bind the rows that are written under its partitions' rules.
    pub fn check_policies_ahead(&mut self) {
        if !self.policies.is_empty() {
            self.run_ahead = true;
            self.partitions.iter_mut().for_each(|partition| partition.run_ahead = true);
        }
    }

    /// Whether a generated column of a key is computed from a column that passes this test.
    pub fn derives_key(&self, test: impl Fn(usize) -> bool) -> bool {
        let mut keys = self.generated.iter().filter(|(at, _)| self.row.table.is_key_column(*at));
        keys.any(|(_, value)| value.reads(|slot| test(slot.0)))
    }

    /// The generated columns that a write computes.
    pub fn computed(&self, is_update: bool) -> impl Iterator<Item = &(usize, Expr)> {
        self.generated.iter().filter(move |(column, _)| !(is_update && self.kept.contains(column)))
    }

    /// For a statement that only deletes, and so needs no right to the functions that judge new rows.
    pub fn forget_new_rows(&mut self) {
        self.generated.clear();
        self.checks.clear();
        self.partitions.iter_mut().for_each(Self::forget_new_rows);
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.with_partitions().flat_map(Self::own_exprs)
    }

    /// Those of its [expressions](Self::exprs) that the statement's own role computes.
    pub fn exprs_of_role(&self, only_updates: bool) -> impl Iterator<Item = &Expr> {
        // A row that moves to another partition is inserted there.
        let keeps = only_updates && self.partitions.is_empty();
        self.with_partitions().flat_map(move |rules| {
            let indexes = rules.computed_indexes.iter().filter(|it| it.computed_as.is_none());
            (rules.computed(keeps).map(|(_, value)| value))
                .chain(rules.checks.iter().map(|(_, check)| check))
                .chain(indexes.flat_map(|it| it.parts.iter().chain(&it.predicate)))
                .chain(rules.triggers.iter().flat_map(|it| &it.condition))
        })
    }

    fn own_exprs(&self) -> impl Iterator<Item = &Expr> {
        let generated = self.generated.iter().chain(&self.stale).map(|(_, value)| value);
        let indexed =
            self.computed_indexes.iter().flat_map(|it| it.parts.iter().chain(&it.predicate));
        let conditions = self.triggers.iter().flat_map(|it| &it.condition);
        generated.chain(self.checks.iter().map(|(_, check)| check)).chain(indexed).chain(conditions)
    }

    pub fn names_relations(&self) -> bool {
        self.exprs().any(Expr::names_relations)
    }

    pub fn row_triggers(&self, timing: Timing) -> impl Iterator<Item = &BoundTrigger> {
        self.triggers
            .iter()
            .filter(move |it| it.trigger.for_each_row && it.trigger.timing == timing)
    }

    pub fn statement_triggers(&self, timing: Timing) -> impl Iterator<Item = &BoundTrigger> {
        self.triggers
            .iter()
            .filter(move |it| !it.trigger.for_each_row && it.trigger.timing == timing)
    }

    /// Whether the table only stands in for a view, whose triggers do all the writing.
    pub fn is_for_view(&self) -> bool {
        self.row_triggers(Timing::InsteadOf).next().is_some()
    }
}

impl Insert {
    pub(super) fn each_expr(&mut self, visit: &mut dyn FnMut(&mut Expr)) {
        self.values.iter_mut().chain(self.rules.policies.conditions()).for_each(&mut *visit);
        if let Some(OnConflict { update: Some(update), .. }) = &mut self.on_conflict {
            let assigned = update.assignments.iter_mut().map(|(_, expr)| expr);
            assigned.chain(&mut update.conditions).for_each(visit);
        }
    }
}
