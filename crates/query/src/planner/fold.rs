//! Computes the constant parts of an expression.
//!
//! As in PostgreSQL, a branch that a constant condition rules out is dropped without being
//! computed, and an error in any other constant fails the statement.

use baton_values::{Context, Result, Type, Value, Volatility};

use crate::exec::eval_immutable;
use crate::plan::{Expr, Kind, Op, make_set};

pub(crate) fn fold(context: &dyn Context, expr: &mut Expr) -> Result<()> {
    let Kind::Apply(op, args) = &mut expr.kind else { return Ok(()) };
    let simpler = match op {
        Op::And | Op::Or => fold_junction(context, args, *op == Op::Or)?,
        Op::Case => fold_case(context, args)?,
        Op::Coalesce => fold_coalesce(context, args)?,
        _ => {
            args.iter_mut().try_for_each(|arg| fold(context, arg))?;
            fold_call(context, expr)?
        }
    };
    if let Some(simpler) = simpler {
        expr.kind = simpler.kind;
    }
    Ok(())
}

fn fold_call(context: &dyn Context, expr: &mut Expr) -> Result<Option<Expr>> {
    let ty = expr.ty;
    let Kind::Apply(op, args) = &mut expr.kind else { return Ok(None) };
    let is_strict = match op {
        Op::Call(_) | Op::Routine(_) => op.is_strict_call(),
        Op::Compare(_) => true,
        Op::Constrain(_) | Op::Session(_) | Op::NextValue(..) => return Ok(None),
        Op::Quantified { all: false } => {
            if let Some(Value::Array(array)) = args[1].as_constant()
                && args[2].is_element_equality()
            {
                args[1] = Expr::constant(make_set(array.items.clone(), false), args[1].ty);
                args.truncate(2);
                *op = Op::InSet { rows: false };
            }
            false
        }
        _ => false,
    };
    if is_strict && args.iter().any(|arg| arg.as_constant().is_some_and(Value::is_null)) {
        return Ok(Some(Expr::null(ty)));
    }
    if args.iter().any(|arg| arg.as_constant().is_none())
        || expr.volatility() != Volatility::Immutable
        || expr.as_routine().is_some()
    {
        return Ok(None);
    }
    Ok(Some(Expr::constant(eval_immutable(context, expr, &[])?, ty)))
}

/// Makes `= ANY` search a sorted set, where its array is no constant but is the same for every row.
/// `sets` counts those sets.
pub(super) fn fix_sets(expr: &mut Expr, sets: &mut usize) {
    expr.args_mut().iter_mut().for_each(|arg| fix_sets(arg, sets));
    let Kind::Apply(op @ Op::Quantified { all: false }, args) = &mut expr.kind else { return };
    let varies = args[1].reads(|_| true)
        || args[1].is_volatile()
        || args[1].any(&mut |part| matches!(part.kind, Kind::Subject | Kind::Element));
    if args[2].is_element_equality() && !varies {
        args.truncate(2);
        let ty = args[1].ty;
        args[1] = Expr::apply(Op::FixedSet(*sets), vec![args[1].take()], ty);
        (*op, *sets) = (Op::InSet { rows: false }, *sets + 1);
    }
}

/// One term that is `decisive` gives the whole that value.
fn fold_junction(
    context: &dyn Context,
    terms: &mut Vec<Expr>,
    decisive: bool,
) -> Result<Option<Expr>> {
    for mut term in std::mem::take(terms) {
        fold(context, &mut term)?;
        match term.as_constant() {
            Some(Value::Bool(value)) if *value == decisive => return Ok(Some(term)),
            Some(Value::Bool(_)) => {}
            _ => terms.push(term),
        }
    }
    Ok(match terms.len() {
        0 => Some(Expr::constant(!decisive, Type::Bool)),
        1 => terms.pop(),
        _ => None,
    })
}

fn fold_case(context: &dyn Context, args: &mut Vec<Expr>) -> Result<Option<Expr>> {
    let mut written = std::mem::take(args).into_iter();
    while let Some(mut first) = written.next() {
        fold(context, &mut first)?;
        let Some(mut result) = written.next() else {
            args.push(first);
            break;
        };
        let known = first.as_constant().map(Value::is_true);
        if known != Some(false) {
            fold(context, &mut result)?;
            args.extend(known.is_none().then_some(first));
            args.push(result);
        }
        if known == Some(true) {
            break;
        }
    }
    Ok(if args.len() == 1 { args.pop() } else { None })
}

fn fold_coalesce(context: &dyn Context, args: &mut Vec<Expr>) -> Result<Option<Expr>> {
    let ty = args[0].ty;
    for mut arg in std::mem::take(args) {
        fold(context, &mut arg)?;
        let is_null = arg.as_constant().map(Value::is_null);
        args.extend((is_null != Some(true)).then_some(arg));
        if is_null == Some(false) {
            break;
        }
    }
    Ok((args.len() < 2).then(|| args.pop().unwrap_or(Expr::null(ty))))
}
