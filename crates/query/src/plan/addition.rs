//! Which updates can be made as additions, and which statements may follow one.
//!
//! An addition never sees its row, so all that its statement does must follow from its amounts and from
//! bounds on their columns. Everything here is a list of what is known to be harmless. Whatever else a
//! statement or its table has, such as a trigger or a user's function, makes it take the row's lock.

use baton_catalog::{Column, Feature, Table};
use baton_transactions::{Moment, Side};
use baton_values::{Comparison, FIRST_USER_OID, Type, Volatility, exact_range};

use super::{Change, Expr, Insert, Kind, Node, Op, Operator, Plan, Rules, Slot};
use crate::exec::capture::records_updates;

/// An update as an addition. None of its expressions reads the row.
#[derive(Clone, Debug, Default)]
pub struct Additive {
    pub amounts: Vec<Amount>,
    pub bounds: Vec<ColumnBound>,
    /// The columns that it sets without reading them, with their assignments' positions. Only a reservable one has any.
    pub settings: Vec<(usize, usize)>,
    /// One of its columns is, so it is an addition wherever it stands in its transaction.
    pub is_reservable: bool,
    /// The row may break a check of its other columns, which must therefore be run once the addition keeps
    /// those from changing. Only a reservable one does that.
    pub runs_checks: bool,
}

#[derive(Clone, Debug)]
pub struct Amount {
    pub column: usize,
    /// In the order in which they are added.
    pub summands: Vec<Summand>,
}

#[derive(Clone, Debug)]
pub struct Summand {
    pub value: Expr,
    pub is_subtracted: bool,
    /// The type of the sum up to here.
    pub ty: Type,
}

#[derive(Clone, Debug)]
pub struct ColumnBound {
    pub column: usize,
    pub moment: Moment,
    pub side: Side,
    pub value: Expr,
}

impl Plan {
    /// Marks an update that can be an addition. Returns whether the statement is *blind*: it is such an
    /// update, or inserts rows that it lists, and so can't tell whether earlier ones were additions.
    pub fn find_addition(&mut self) -> bool {
        let writes = matches!(self.root.operator, Operator::Change(_) | Operator::Insert(_));
        let mut is_harmless = writes && self.subqueries.is_empty();
        let mut asks_session = false;
        if is_harmless {
            self.each_expr(&mut |expr| {
                is_harmless &= reads_no_table(expr);
                asks_session |= !is_built_in(expr);
            });
        }
        match &mut self.root.operator {
            Operator::Change(change) if is_harmless && self.outputs.is_empty() => {
                change.additive = Additive::of(change, &self.root.inputs[0]);
                change.additive.as_ref().is_some_and(|it| !it.runs_checks && !asks_session)
            }
            Operator::Insert(insert) if is_harmless && !asks_session => {
                let Insert { rules, values: _, on_conflict, xmax: _, may_batch: _ } = &**insert;
                on_conflict.is_none()
                    && self.root.inputs[0].listed_rows().is_some()
                    && rules.with_partitions().all(|it| it.row.table.foreign_keys.is_empty())
                    && are_built_in(rules)
            }
            _ => false,
        }
    }
}

/// Whether it reads nothing but its inputs, and is the same whenever in its transaction it is computed.
fn is_built_in(expr: &Expr) -> bool {
    !expr.any(&mut |part| !is_plain(part))
}

/// The same for one step of an expression.
pub fn is_plain(part: &Expr) -> bool {
    use Op::*;
    match &part.kind {
        Kind::Const(_) | Kind::Param(_) | Kind::Slot(_) | Kind::Subject | Kind::Element => true,
        Kind::Apply(Call(function), _) => {
            function.volatility != Volatility::Volatile || function.name == "gen_random_uuid"
        }
        Kind::Apply(
            Cast(_) | Read(_) | Fit(..) | Compare(_) | And | Or | Not | IsNull | Is(_),
            _,
        ) => true,
        Kind::Apply(Case | Coalesce | Greatest | Least | With | Array | Field(_), _) => true,
        Kind::Apply(Quantified { .. } | InSet { .. }, _) => true,
        _ => false,
    }
}

/// Whether it tells only of its session, and so reads no table.
pub fn is_session_fact(part: &Expr) -> bool {
    let Kind::Apply(Op::Session(function), _) = &part.kind else { return false };
    matches!(
        function.name,
        "current_user"
            | "session_user"
            | "current_database"
            | "current_schema"
            | "current_setting"
            | "pg_backend_pid"
            | "inet_client_addr"
    )
}

impl Expr {
    /// Whether it follows from its parameters and from facts of its session.
    pub fn is_fixed_in_session(&self) -> bool {
        !self.reads(|_| true) && !self.is_volatile() && reads_no_table(self)
    }
}

fn reads_no_table(expr: &Expr) -> bool {
    !expr.any(&mut |part| !is_plain(part) && !is_session_fact(part))
}

fn are_built_in(rules: &Rules) -> bool {
    let Rules {
        row: _,
        generated: _,
        kept: _,
        stale: _,
        checks: _,
        computed_indexes: _,
        triggers,
        policies,
        run_ahead,
        fires_before_key: _,
        partitions,
    } = rules;
    triggers.is_empty()
        && policies.is_empty()
        && !run_ahead
        && rules.exprs().all(is_built_in)
        && partitions.iter().all(are_built_in)
}

/// Whether nothing outside a row depends on these of its columns, as far as the table's definition says.
pub(crate) fn stays_in_its_row(table: &Table, is_changed: impl Fn(usize) -> bool) -> bool {
    table.features().all(|feature| match feature {
        Feature::Index(index) => !index.columns_used.iter().any(|at| is_changed(*at)),
        Feature::ForeignKey(key) => !key.columns.iter().any(|at| is_changed(*at)),
        Feature::PartitionKey(at) => {
            !is_changed(at) || baton_host::planted!("addition-leaves-its-partition")
        }
        // A referenced key has an index. The others count only if they are among a statement's rules.
        Feature::Referenced | Feature::Checks | Feature::Triggers | Feature::RowSecurity => true,
        // What is recorded of the row commits or aborts with it.
        Feature::Published => true,
        _ => false,
    })
}

/// Exact types convert without loss up this order.
fn rank(ty: Type) -> Option<usize> {
    [Type::Int2, Type::Int4, Type::Int8, Type::Numeric].iter().position(|exact| *exact == ty)
}

/// What is under any casts that can neither fail nor round.
fn uncast(expr: &Expr) -> &Expr {
    match &expr.kind {
        Kind::Apply(Op::Cast(cast), args)
            if rank(cast.from).is_some() && rank(cast.from) <= rank(cast.to) =>
        {
            uncast(&args[0])
        }
        _ => expr,
    }
}

/// What is under the cast and the modifier that an assignment to the column puts around a value.
fn unassigned<'e>(expr: &'e Expr, column: &Column) -> &'e Expr {
    match &expr.kind {
        Kind::Apply(Op::Fit(ty, typmod, _), args)
            if (*ty, *typmod) == (column.ty, column.typmod) =>
        {
            unassigned(&args[0], column)
        }
        Kind::Apply(Op::Cast(cast), args)
            if cast.to == column.ty && rank(cast.from) >= rank(cast.to) =>
        {
            &args[0]
        }
        _ => expr,
    }
}

/// An expression that a condition may bound, which stands for a column at some moment.
type Subject = (Expr, usize, Moment);

impl Additive {
    fn of(change: &Change, input: &Node) -> Option<Self> {
        let Change { old, rules, assignments, by_key, additive: _ } = change;
        let (table, (_, conditions)) = (&old.table, input.as_lookup()?);
        let (mut additive, mut in_conditions, mut in_checks) = (Self::default(), vec![], vec![]);
        let assignments = assignments.as_ref().filter(|_| *by_key && are_built_in(rules))?;
        for (position, &(at, ref value)) in assignments.iter().enumerate() {
            let column = &table.columns[at];
            if value.is_fixed() || value.is_fixed_in_session() {
                additive.settings.push((at, position));
                continue;
            }
            let sum = unassigned(value, column);
            additive.amounts.push(Amount { column: at, summands: summands(sum, old.column(at))? });
            additive.is_reservable |= column.reservable;
            let ends = exact_range(column.ty, column.typmod)?.into_iter();
            for (end, side) in ends.zip([Side::AtLeast, Side::AtMost]) {
                let value = Expr::constant(end, column.ty);
                additive.bounds.push(ColumnBound {
                    column: at,
                    moment: Moment::Always,
                    side,
                    value,
                });
            }
            in_conditions
                .extend([(old.expr(at), at, Moment::Before), (sum.clone(), at, Moment::After)]);
            in_checks.push((Expr::slot(Slot(at), column.ty), at, Moment::Always));
        }

        // Without the declaration, a reader could tell that an earlier commit's value has won.
        let may_be_set =
            |it: &(usize, usize)| additive.is_reservable && !table.columns[it.0].reservable;
        additive.settings.iter().all(may_be_set).then_some(())?;
        (!records_updates(table) || additive.can_be_recorded(table)).then_some(())?;
        let is_changed = |at: usize| assignments.iter().any(|it| it.0 == at);
        if !stays_in_its_row(table, is_changed)
            || rules.generated.iter().any(|(_, value)| value.reads(|slot| is_changed(slot.0)))
        {
            return None;
        }
        additive.runs_checks = table.checks.iter().any(|check| !check.validated);
        for (_, check) in &rules.checks {
            let is_immutable = check.volatility() == Volatility::Immutable;
            // Any other that is immutable and validated has held for this row, and would hold again.
            if check.reads(|slot| is_changed(slot.0)) {
                is_immutable.then_some(())?;
                additive.require(check, &in_checks)?;
            }
            additive.runs_checks |= !is_immutable;
        }
        (additive.is_reservable || !additive.runs_checks).then_some(())?;
        conditions.iter().try_for_each(|condition| additive.require(condition, &in_conditions))?;
        Some(additive)
    }

    /// The feed's rows follow the order of the commits, which a setting does not. They are spelled with no catalog.
    fn can_be_recorded(&self, table: &Table) -> bool {
        let needs_catalog = |ty: Type| ty.oid() >= FIRST_USER_OID || ty.is_oid_alias();
        self.settings.is_empty()
            && !table.live_columns().any(|(_, it)| needs_catalog(it.ty.element().unwrap_or(it.ty)))
    }

    /// `None` unless all that the condition does is to bound some of the subjects.
    fn require(&mut self, condition: &Expr, subjects: &[Subject]) -> Option<()> {
        let (comparison, subject, value) = match &condition.kind {
            Kind::Apply(Op::And, all) => {
                return all.iter().try_for_each(|it| self.require(it, subjects));
            }
            Kind::Apply(Op::Compare(test), args) if args[1].is_fixed() => {
                (*test, &args[0], &args[1])
            }
            Kind::Apply(Op::Compare(test), args) if args[0].is_fixed() => {
                (test.flipped(), &args[1], &args[0])
            }
            _ => return None,
        };
        let side = match comparison {
            Comparison::Ge => Side::AtLeast,
            Comparison::Gt => Side::Above,
            Comparison::Le => Side::AtMost,
            Comparison::Lt => Side::Below,
            Comparison::Eq | Comparison::Ne => return None,
        };
        let &(_, column, moment) = subjects.iter().find(|it| it.0.same_as(uncast(subject)))?;
        self.bounds.push(ColumnBound { column, moment, side, value: value.clone() });
        Some(())
    }
}

/// Reads `sum + value`, `value + sum` or `sum - value`, where `sum` is the column or another such.
fn summands(sum: &Expr, old: Slot) -> Option<Vec<Summand>> {
    let (mut rest, mut summands) = (sum, Vec::new());
    while summands.is_empty() || rest.as_slot() != Some(old) {
        let Kind::Apply(Op::Call(function), args) = &rest.kind else { return None };
        let (inner, value) = match (function.name, &args[..]) {
            ("+" | "-", [left, value]) if value.is_fixed() => (left, value),
            ("+", [value, right]) if value.is_fixed() => (right, value),
            _ => return None,
        };
        let (is_subtracted, ty) = (function.name == "-", function.result);
        rank(ty)?;
        summands.push(Summand { value: value.clone(), is_subtracted, ty });
        rest = uncast(inner);
    }
    summands.reverse();
    Some(summands)
}
