//! Proves that conditions imply a partial index's predicate. A proof may be missed, but never made up.

use baton_values::meter::spend;
use baton_values::{Comparison, Value};

use super::term::rejects_null;
use crate::plan::{Expr, Kind, Op};

/// A longer list of values is not taken apart, because each value may be tried against each of
/// another list.
const MAX_LIST: usize = 100;

/// Whether every row that passes all of `conditions` passes `predicate`. Both are folded.
pub(crate) fn implies(conditions: &[Expr], predicate: &Expr) -> bool {
    let predicate = Claim::of(predicate, false);
    Claim::All(conditions.iter().map(|it| Claim::of(it, false)).collect()).implies(&predicate)
}

/// A condition with its NOTs moved inward, and its lists written out.
enum Claim<'e> {
    All(Vec<Claim<'e>>),
    Any(Vec<Claim<'e>>),
    /// A comparison with a constant that is not NULL.
    Bound(&'e Expr, Comparison, &'e Value),
    /// Any other expression, and whether it is negated.
    Other(&'e Expr, bool),
}

static TRUE: Value = Value::Bool(true);

impl<'e> Claim<'e> {
    fn of(expr: &'e Expr, negated: bool) -> Self {
        let junction = |is_all: bool, parts| match is_all != negated {
            true => Claim::All(parts),
            false => Claim::Any(parts),
        };
        let bound = |subject, comparison: Comparison, value| {
            Claim::Bound(subject, if negated { comparison.negated() } else { comparison }, value)
        };
        let known = |expr: &'e Expr| expr.as_constant().filter(|value| !value.is_null());
        match (&expr.kind, expr.args()) {
            (Kind::Apply(Op::Not, _), [inner]) => Self::of(inner, !negated),
            (Kind::Apply(op @ (Op::And | Op::Or), _), parts) => {
                junction(*op == Op::And, parts.iter().map(|it| Self::of(it, negated)).collect())
            }
            (Kind::Apply(Op::Compare(comparison), _), [left, right]) => {
                match (known(left), known(right)) {
                    (_, Some(value)) => bound(left, *comparison, value),
                    (Some(value), _) => bound(right, comparison.flipped(), value),
                    _ => Claim::Other(expr, negated),
                }
            }
            (Kind::Apply(Op::InSet { rows: false }, _), [subject, set])
                if let Some(Value::Array(set)) = set.as_constant()
                    && set.items.len() <= MAX_LIST
                    && !set.items.iter().any(Value::is_null) =>
            {
                let each = set.items.iter().map(|value| bound(subject, Comparison::Eq, value));
                junction(false, each.collect())
            }
            (Kind::Slot(_), _) => bound(expr, Comparison::Eq, &TRUE),
            _ => Claim::Other(expr, negated),
        }
    }

    fn implies(&self, other: &Claim) -> bool {
        use Claim::*;
        spend(1);
        match (self, other) {
            (_, All(wanted)) => wanted.iter().all(|part| self.implies(part)),
            (Any(cases), _) => cases.iter().all(|case| case.implies(other)),
            (_, Any(wanted)) if wanted.iter().any(|part| self.implies(part)) => true,
            (All(known), _) => known.iter().any(|part| part.implies(other)),
            (Bound(subject, known, value), Bound(same, wanted, limit)) => {
                subject.same_as(same) && is_within((*known, value), (*wanted, limit))
            }
            (Other(known, a), Other(wanted, b)) if a == b && is_same(known, wanted) => true,
            (_, Other(Expr { kind: Kind::Apply(Op::IsNull, tested), .. }, true)) => {
                let is_tested = |expr: &Expr| expr.same_as(&tested[0]);
                match self {
                    Bound(subject, ..) => super::term::gives_null(subject, &is_tested),
                    Other(known, false) => rejects_null(known, &is_tested),
                    Other(known, true) => super::term::gives_null(known, &is_tested),
                    All(_) | Any(_) => false,
                }
            }
            _ => false,
        }
    }
}

/// Whether both are one condition, perhaps with the sides of a comparison swapped.
fn is_same(a: &Expr, b: &Expr) -> bool {
    a.same_as(b)
        || matches!((&a.kind, &b.kind), (Kind::Apply(Op::Compare(x), a), Kind::Apply(Op::Compare(y), b))
            if x.flipped() == *y && a[0].same_as(&b[1]) && a[1].same_as(&b[0]))
}

/// Whether every value that passes the first comparison passes the second.
fn is_within((known, value): (Comparison, &Value), (wanted, limit): (Comparison, &Value)) -> bool {
    use std::cmp::Ordering::*;
    // The values below, at and above `value`, each with the ways in which it may compare to `limit`.
    let outcomes = |side| match (side, value.cmp(limit)) {
        (Equal, ordering) | (ordering, Equal) => vec![ordering],
        (side, ordering) if side == ordering => vec![side],
        _ => vec![Less, Equal, Greater],
    };
    let possible = [Less, Equal, Greater].into_iter().filter(|side| known.holds(*side));
    possible.flat_map(outcomes).all(|ordering| wanted.holds(ordering))
}
