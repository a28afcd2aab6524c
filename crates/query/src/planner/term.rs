//! What one condition says about one part of an index, and about NULLs.

use baton_values::{Comparison, Function, LIKE_BOUND, LOCAL_TIME_BOUND, NoSession, Type};

use super::fold;
use super::known::Known;
use crate::plan::{Expr, KeyLimit, KeyMatch, Kind, Op};

/// A restriction, by values that don't depend on the row.
pub(super) enum Term<'e> {
    Equal(Operand<'e>),
    AnyOf(Operand<'e>),
    Null,
    Lower(Operand<'e>, bool),
    Upper(Operand<'e>, bool),
    /// The part is in this array, but the condition must still be tested.
    Among(Expr),
    /// The part is between these, but the condition must still be tested.
    Within(Option<Expr>, Option<Expr>),
}

pub(super) type Operand<'e> = std::borrow::Cow<'e, Expr>;

impl Term<'_> {
    /// The values that it allows, if it names them exactly.
    pub fn into_match(self) -> Result<KeyMatch, Box<Self>> {
        match self {
            Term::Equal(value) => Ok(KeyMatch::Equal(value.into_owned())),
            Term::AnyOf(values) => Ok(KeyMatch::AnyOf(values.into_owned())),
            Term::Null => Ok(KeyMatch::Null),
            other => Err(Box::new(other)),
        }
    }

    /// Adds its limits to those of a range, and says whether they make sure of its condition.
    pub fn add_limits(self, lower: &mut Vec<KeyLimit>, upper: &mut Vec<KeyLimit>) -> bool {
        let (limit, is_exact) = (
            |value, inclusive| KeyLimit { value, inclusive },
            matches!(self, Term::Lower(..) | Term::Upper(..)),
        );
        match self {
            Term::Lower(value, inclusive) => lower.push(limit(value.into_owned(), inclusive)),
            Term::Upper(value, inclusive) => upper.push(limit(value.into_owned(), inclusive)),
            Term::Within(from, to) => {
                lower.extend(from.map(|from| limit(from, true)));
                upper.extend(to.map(|to| limit(to, true)));
            }
            _ => {}
        }
        is_exact
    }
}

/// `is_part` knows the part, and `is_fixed` the values that are the same for every row.
pub(super) fn term<'e>(
    known: &Known,
    condition: &'e Expr,
    is_part: &impl Fn(&Expr) -> bool,
    is_fixed: &impl Fn(&Expr) -> bool,
) -> Option<Term<'e>> {
    let truth = |value| Term::Equal(Operand::Owned(Expr::constant(value, Type::Bool)));
    if is_part(condition) {
        return Some(truth(true));
    }
    let Kind::Apply(op, args) = &condition.kind else { return None };
    let restricts = |part, value| is_part(part) && is_fixed(value);
    match (op, &args[..]) {
        (Op::Compare(comparison), [cast, value]) if is_zoned(cast, is_part) && is_fixed(value) => {
            local_times(*comparison, value)
        }
        (Op::Compare(comparison), [value, cast]) if is_zoned(cast, is_part) && is_fixed(value) => {
            local_times(comparison.flipped(), value)
        }
        (Op::Compare(comparison), [left, right]) => {
            let (value, flipped) = match restricts(left, right) {
                true => (Operand::Borrowed(right), false),
                false => (restricts(right, left).then_some(Operand::Borrowed(left))?, true),
            };
            let inclusive = matches!(comparison, Comparison::Le | Comparison::Ge);
            match comparison {
                Comparison::Ne => None,
                Comparison::Eq => Some(Term::Equal(value)),
                _ if matches!(comparison, Comparison::Lt | Comparison::Le) == flipped => {
                    Some(Term::Lower(value, inclusive))
                }
                _ => Some(Term::Upper(value, inclusive)),
            }
        }
        (Op::IsNull, [part]) if is_part(part) => Some(Term::Null),
        (Op::Not, [part]) if is_part(part) => Some(truth(false)),
        (Op::Is(value), [part]) if is_part(part) => Some(truth(*value)),
        (Op::InSet { rows: false }, [part, set]) if restricts(part, set) => {
            Some(Term::AnyOf(Operand::Borrowed(set)))
        }
        (Op::Quantified { all: false }, [part, array, test]) if restricts(part, array) => {
            test.is_element_equality().then_some(Term::AnyOf(Operand::Borrowed(array)))
        }
        (Op::InSet { rows: true }, [row, set])
            if is_fixed(set) && matches!(row.kind, Kind::Apply(Op::Row(_), _)) =>
        {
            let field = Op::FieldOfEach(row.args().iter().position(is_part)?);
            Some(Term::Among(Expr::apply(field, vec![set.clone()], Type::AnyArray)))
        }
        (Op::Or, _) => {
            let mut is_exact = true;
            let value = |alternative: &'e Expr| {
                let is_compound = matches!(alternative.kind, Kind::Apply(Op::And, _));
                is_exact &= !is_compound;
                let parts = if is_compound {
                    alternative.args()
                } else {
                    std::slice::from_ref(alternative)
                };
                parts.iter().find_map(|part| match term(known, part, is_part, is_fixed)? {
                    Term::Equal(value) => Some(value.into_owned()),
                    _ => None,
                })
            };
            let values = Expr::apply(
                Op::Array,
                args.iter().map(value).collect::<Option<_>>()?,
                Type::AnyArray,
            );
            Some(if is_exact { Term::AnyOf(Operand::Owned(values)) } else { Term::Among(values) })
        }
        (Op::Call(like), [part, pattern])
            if like.name == "~~" && part.ty == Type::Text && is_part(part) =>
        {
            texts_like(known, pattern)
        }
        _ => None,
    }
}

/// A call of one of the functions that give a lower or an upper bound.
fn bound(name: &str, operand: &Expr, ty: Type, is_upper: bool) -> Option<Expr> {
    let function = Box::new(Function::scalar(name, &[ty, Type::Bool]).ok()?);
    let (result, args) =
        (function.result, vec![operand.clone(), Expr::constant(is_upper, Type::Bool)]);
    Some(Expr::apply(Op::Call(function), args, result))
}

/// The texts that begin as `pattern` does, if that is known to begin with a fixed character.
fn texts_like<'e>(known: &Known, pattern: &Expr) -> Option<Term<'e>> {
    let [from, to] = [false, true].map(|is_upper| {
        let mut bound = bound(LIKE_BOUND, pattern, Type::Text, is_upper)?;
        if pattern.as_constant().is_some() {
            fold(&NoSession, &mut bound).ok()?;
        }
        Some(bound)
    });
    let is_open = match to.as_ref()?.as_constant() {
        Some(value) => value.is_null(),
        None => known.truth(&Expr::test(Op::IsNull, [to.clone()?]))?,
    };
    (!is_open).then_some(Term::Within(from, to))
}

/// Whether `expr` is the part, a `timestamp`, taken to be in the session's time zone.
fn is_zoned(expr: &Expr, is_part: &impl Fn(&Expr) -> bool) -> bool {
    matches!(&expr.kind, Kind::Apply(Op::Cast(cast), args)
        if (cast.from, cast.to) == (Type::Timestamp, Type::Timestamptz) && is_part(&args[0]))
}

/// The `timestamp`s that may compare so with the `timestamptz` `moment`. Where clocks change, local
/// times are out of order, so the condition must still be tested.
fn local_times<'e>(comparison: Comparison, moment: &Expr) -> Option<Term<'e>> {
    use Comparison::*;
    let bound = |is_upper| bound(LOCAL_TIME_BOUND, moment, Type::Timestamptz, is_upper);
    let from = bound(false).filter(|_| matches!(comparison, Eq | Gt | Ge));
    Some(Term::Within(from, bound(true).filter(|_| matches!(comparison, Eq | Lt | Le))))
}

/// Whether `condition` can't be true while the values that `is_null` knows are NULL.
pub(super) fn rejects_null(condition: &Expr, is_null: &impl Fn(&Expr) -> bool) -> bool {
    let Kind::Apply(op, args) = &condition.kind else { return is_null(condition) };
    match (op, &args[..]) {
        (Op::And, _) => args.iter().any(|arg| rejects_null(arg, is_null)),
        (Op::Or, _) => args.iter().all(|arg| rejects_null(arg, is_null)),
        (Op::Not, [Expr { kind: Kind::Apply(Op::IsNull, tested), .. }]) => {
            gives_null(&tested[0], is_null)
        }
        (Op::InSet { rows: false }, [value, _]) => gives_null(value, is_null),
        (Op::Quantified { all: false }, [value, _, test]) if test.is_element_equality() => {
            gives_null(value, is_null)
        }
        _ => gives_null(condition, is_null),
    }
}

/// Whether `expr` is NULL while the values that `is_null` knows are.
pub(super) fn gives_null(expr: &Expr, is_null: &impl Fn(&Expr) -> bool) -> bool {
    let is_strict = match &expr.kind {
        Kind::Apply(Op::Cast(_) | Op::Fit(..) | Op::Compare(_) | Op::Not, _) => true,
        Kind::Apply(op, _) => op.is_strict_call(),
        _ => false,
    };
    is_null(expr) || is_strict && expr.args().iter().any(|arg| gives_null(arg, is_null))
}
