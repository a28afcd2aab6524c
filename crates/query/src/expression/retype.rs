//! What a check or an index loses if its text is bound again over a column of another type.
//!
//! PostgreSQL keeps an expression's implicit casts through a change of type. Stored text has none,
//! so where one matters, the text gets a cast of the column in its place.

use baton_values::{Cast, CastContext, Type};

use super::Expression;
use crate::plan::{Expr, Kind, Op, Slot};

impl Expression {
    /// The type that `column` must be cast to for this to compute what it did before the column's
    /// `change`. `now` is the same text bound afterwards, unless that failed.
    pub fn cast_to_keep(&self, now: Option<&Self>, column: usize, change: Cast) -> Option<Type> {
        let (column, now) = (Slot(column), now.map(|now| &now.0));
        if let Some(ty) = padding_to_keep(&self.0, now, column, change) {
            return Some(ty);
        }
        if let Some(ty) = converted_to(&self.0, column, change.from) {
            let count = |expr| uses(expr, column).into_iter().filter(|used| *used == ty).count();
            return now.is_none_or(|now| count(now) < count(&self.0)).then_some(ty);
        }
        if !change.to.is_integer()
            && let Some(ty) = widened_to(&self.0, column, change.from)
        {
            return Some(ty);
        }
        // In `amount / 1000` it is the other operand that was converted, to the column's type. That
        // still decides the operator if the new type is the narrower one.
        Cast::find(change.to, change.from, CastContext::Implicit)?;
        let mut kept = now.map(|now| other_conversions(now, column)).unwrap_or_default();
        let mut is_lost = |old: &Expr| {
            kept.iter().position(|new| *new == old).map(|at| kept.swap_remove(at)).is_none()
        };
        let lost = other_conversions(&self.0, column).into_iter().find(|old| is_lost(old))?;
        // A `real` has operators with `double precision`, which then is what stays.
        Some(if (change.from, lost.ty) == (Type::Float4, Type::Float8) {
            lost.ty
        } else {
            change.from
        })
    }
}

/// The cast that keeps a comparison from changing between `char`, which ignores trailing spaces,
/// and `text`, which doesn't.
fn padding_to_keep(before: &Expr, now: Option<&Expr>, column: Slot, change: Cast) -> Option<Type> {
    let padded = |expr, counts: &dyn Fn(&Op, &[Expr]) -> bool| {
        let mut count = 0;
        Expr::any(expr, &mut |part| {
            if let Kind::Apply(op @ (Op::Compare(_) | Op::Quantified { .. }), args) = &part.kind {
                let is_own = args[0].ty == Type::Bpchar && part.reads(|slot| slot == column);
                count += usize::from(is_own && counts(op, args));
            }
            false
        });
        count
    };
    match change.from {
        Type::Varchar => {
            let read_as = uses(before, column);
            let is_lost = read_as.contains(&Type::Bpchar)
                && now.is_none_or(|now| uses(now, column) != read_as);
            is_lost.then_some(if read_as.contains(&Type::Text) {
                Type::Varchar
            } else {
                Type::Bpchar
            })
        }
        // The other operand was converted to `text`.
        Type::Text => {
            (padded(now?, &|_, _| true) > padded(before, &|_, _| true)).then_some(Type::Text)
        }
        // The other operand was converted to `char`, or is a list of that type, which a `varchar` yields to.
        Type::Bpchar => {
            let is_decided = |op: &Op, args: &[Expr]| {
                let is_converted = |arg: &Expr| {
                    matches!(arg.kind, Kind::Apply(Op::Cast(_), _))
                        && arg.reads(|slot| slot != column)
                };
                args.iter().any(is_converted)
                    || change.to == Type::Varchar && matches!(op, Op::Quantified { .. })
            };
            (padded(now?, &is_decided) < padded(before, &is_decided)).then_some(Type::Bpchar)
        }
        _ => None,
    }
}

/// The other type as which a column is read because its own lacks the operator or the function.
fn converted_to(expr: &Expr, column: Slot, own: Type) -> Option<Type> {
    let uses = uses(expr, column);
    if own == Type::Varchar {
        return uses.contains(&Type::Text).then_some(Type::Text);
    }
    // The integers have operators with each other, and so have the floats and the times.
    let ty = *uses.first()?;
    let is_other_family =
        matches!(ty, Type::Text | Type::Numeric) || ty == Type::Float8 && own != Type::Float4;
    (ty != own && is_other_family && uses.iter().all(|used| *used == ty)).then_some(ty)
}

/// The wider integer as which a column is read where no operator takes integers of two sizes.
fn widened_to(expr: &Expr, column: Slot, own: Type) -> Option<Type> {
    let takes_one_type = match &expr.kind {
        Kind::Apply(Op::Call(function), _) => function.name == "%",
        Kind::Apply(op, _) => matches!(op, Op::Coalesce | Op::Case | Op::Greatest | Op::Least),
        _ => false,
    };
    expr.args().iter().find_map(|arg| match arg.as_slot() == Some(column) {
        true => Some(arg.ty).filter(|ty| takes_one_type && ty.is_integer() && *ty != own),
        false => widened_to(arg, column, own),
    })
}

/// The type as which each mention of the column is read. A `varchar` has only the operators of `text`.
fn uses(expr: &Expr, column: Slot) -> Vec<Type> {
    let is_column = |expr: &Expr| expr.as_slot() == Some(column);
    match &expr.kind {
        _ if is_column(expr) => vec![if expr.ty == Type::Varchar { Type::Text } else { expr.ty }],
        Kind::Apply(Op::Cast(cast), args) if is_column(&args[0]) => {
            vec![if cast.to == Type::Varchar { Type::Text } else { cast.to }]
        }
        Kind::Apply(Op::IsNull | Op::WholeRow(_), args) if args.iter().any(is_column) => Vec::new(),
        // A function that takes any type, such as `concat`, converts nothing.
        Kind::Apply(Op::Call(_), args) => {
            let converted = args.iter().filter(|arg| !is_column(arg) || arg.ty != Type::Varchar);
            converted.flat_map(|arg| uses(arg, column)).collect()
        }
        _ => expr.args().iter().flat_map(|arg| uses(arg, column)).collect(),
    }
}

/// The casts of what doesn't read the column. A comparison gives the same without them.
fn other_conversions(expr: &Expr, column: Slot) -> Vec<&Expr> {
    let mut found = Vec::new();
    for arg in expr.args() {
        if matches!(arg.kind, Kind::Apply(Op::Cast(_), _))
            && !matches!(expr.kind, Kind::Apply(Op::Compare(_), _))
            && !arg.reads(|slot| slot == column)
        {
            found.push(arg);
        }
        found.extend(other_conversions(arg, column));
    }
    found
}
