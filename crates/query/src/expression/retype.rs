//! What a check or an index loses if its text is bound again over a column of another type.
//!
//! PostgreSQL keeps an expression's implicit casts through a change of type. Stored text has none,
//! so where one matters, the text gets an explicit one in its place.

use std::ops::Range;
use std::sync::Arc;

use baton_catalog::{StoredSql, Table};
use baton_values::{Cast, CastContext, Result, SqlError, Type};

use super::Expression;
use crate::Environment;
use crate::bind::StringOperand;
use crate::plan::{Expr, Kind, Op, Slot};

impl Expression {
    /// The casts between string types that an expression over `table` has, each with its operand's
    /// place. `None` if neither it nor the `changes` have a `char`, whose trailing spaces they decide on.
    pub async fn string_casts(
        env: &dyn Environment,
        table: &Arc<Table>,
        sql: &StoredSql,
        changes: &[Cast],
    ) -> Result<Option<Vec<(Range<usize>, Type)>>> {
        let strings = changes.iter().filter(|change| StringOperand::has_type(change.from));
        let mut types: Vec<_> = strings.map(|change| change.to).collect();
        if types.is_empty() {
            return Ok(None);
        }
        let all_become_text = types.iter().all(|ty| *ty == Type::Text);
        let operands = StringOperand::all(env, sql, table).await?;
        types.extend(operands.iter().flat_map(|it| it.read_as.iter().chain([&it.ty])));
        if !types.iter().any(|ty| ty.element().unwrap_or(*ty) == Type::Bpchar) {
            return Ok(None);
        }
        let mut casts = Vec::new();
        for StringOperand { bytes, ty, read_as, meets_array } in operands {
            match read_as[..] {
                // The array would take the value's new type. In PostgreSQL it yields only to `text`.
                [to] if to != ty || meets_array && !all_become_text => casts.push((bytes, to)),
                [] | [_] => {}
                _ => {
                    let what = "changing a type under an IN or a BETWEEN that compares one value \
                                both as character and as text";
                    let hint = "Drop the constraint or the index, and make it again afterwards.";
                    return Err(SqlError::unsupported(what).with_hint(hint));
                }
            }
        }
        Ok(Some(casts))
    }

    /// The type that `column` must be cast to for this to compute what it did before the column's
    /// `change`. `now` is the same text bound afterwards, unless that failed.
    pub fn cast_to_keep(&self, now: Option<&Self>, column: usize, change: Cast) -> Option<Type> {
        let (column, now) = (Slot(column), now.map(|now| &now.0));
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
