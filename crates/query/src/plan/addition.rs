//! Which updates can be made as additions, and which statements may follow one.
//!
//! An addition never sees its row, so all that its statement does must follow from its amounts and from
//! bounds on their columns. Everything here is a list of what is known to be harmless. Whatever else a
//! statement or its table has, such as a trigger or a user's function, makes it take the row's lock.

use baton_catalog::Column;
use baton_transactions::{Moment, Side};
use baton_values::{Comparison, Type, Volatility, exact_range};

use super::{Change, Expr, Insert, Kind, Node, Op, Operator, Plan, Rules, Slot};

/// An update as an addition. None of its expressions reads the row.
#[derive(Clone, Debug, Default)]
pub struct Additive {
    pub amounts: Vec<Amount>,
    pub bounds: Vec<ColumnBound>,
    /// The columns that it sets without reading them. Only a reservable one has any.
    pub settings: Vec<(usize, Expr)>,
    /// One of its columns is, so it is an addition wherever it stands in its transaction.
    pub is_reservable: bool,
}

#[derive(Clone, Debug)]
pub struct Amount {
    pub column: usize,
    pub value: Expr,
    pub is_subtracted: bool,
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
        if is_harmless {
            self.each_expr(&mut |expr| is_harmless &= is_built_in(expr));
        }
        match &mut self.root.operator {
            Operator::Change(change) if is_harmless && self.outputs.is_empty() => {
                change.additive = Additive::of(change, &self.root.inputs[0]);
                change.additive.is_some()
            }
            Operator::Insert(insert) if is_harmless => {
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
    use Op::*;
    !expr.any(&mut |part| match &part.kind {
        Kind::Const(_) | Kind::Param(_) | Kind::Slot(_) | Kind::Subject | Kind::Element => false,
        Kind::Apply(Call(function), _) => {
            function.volatility == Volatility::Volatile && function.name != "gen_random_uuid"
        }
        Kind::Apply(Cast(_) | Fit(..) | Compare(_) | And | Or | Not | IsNull | Is(_), _) => false,
        Kind::Apply(Case | Coalesce | Greatest | Least | With | Array | Field(_), _) => false,
        Kind::Apply(Quantified { .. } | InSet { .. }, _) => false,
        _ => true,
    })
}

fn are_built_in(rules: &Rules) -> bool {
    let Rules {
        row: _,
        generated: _,
        kept: _,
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
        for &(at, ref value) in assignments.as_ref().filter(|_| *by_key && are_built_in(rules))? {
            let column = &table.columns[at];
            if value.is_fixed() {
                additive.settings.push((at, value.clone()));
                continue;
            }
            let sum = unassigned(value, column);
            additive.amounts.push(amount(sum, at, old.column(at))?);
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
            |it: &(usize, Expr)| additive.is_reservable && !table.columns[it.0].reservable;
        additive.settings.iter().all(may_be_set).then_some(())?;
        let is_changed = |at: usize| assignments.iter().flatten().any(|it| it.0 == at);
        if table.columns_that_reach_out().any(is_changed)
            || rules.generated.iter().any(|(_, value)| value.reads(|slot| is_changed(slot.0)))
            || table.checks.iter().any(|check| !check.validated)
        {
            return None;
        }
        for (_, check) in &rules.checks {
            (check.volatility() == Volatility::Immutable).then_some(())?;
            // Any other has held for this row, and would hold again.
            if check.reads(|slot| is_changed(slot.0)) {
                additive.require(check, &in_checks)?;
            }
        }
        conditions.iter().try_for_each(|condition| additive.require(condition, &in_conditions))?;
        Some(additive)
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

/// Reads `column + value`, `value + column` or `column - value`.
fn amount(sum: &Expr, column: usize, old: Slot) -> Option<Amount> {
    let Kind::Apply(Op::Call(function), args) = &sum.kind else { return None };
    let is_old = |operand| uncast(operand).as_slot() == Some(old);
    let value = match (function.name, &args[..]) {
        ("+" | "-", [left, value]) if is_old(left) => value,
        ("+", [value, right]) if is_old(right) => value,
        _ => return None,
    };
    let (is_subtracted, is_exact) = (function.name == "-", rank(function.result).is_some());
    (is_exact && value.is_fixed()).then(|| Amount { column, value: value.clone(), is_subtracted })
}
