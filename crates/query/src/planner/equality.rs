//! What follows from a chain of equalities.

use baton_values::Comparison;

use crate::plan::*;

pub(super) fn operands_of_equality(condition: &Expr) -> Option<&[Expr; 2]> {
    match &condition.kind {
        Kind::Apply(Op::Compare(Comparison::Eq), operands) => operands[..].try_into().ok(),
        _ => None,
    }
}

/// What follows from `a = b AND b = 1`, which is `a = 1`, for each `a` that is wanted.
pub(super) fn implied_equalities<'e>(
    conditions: impl Iterator<Item = &'e Expr>,
    is_fixed: impl Fn(&Expr) -> bool,
    is_wanted: impl Fn(&Expr) -> bool,
) -> Vec<Expr> {
    let operands = conditions.filter_map(operands_of_equality);
    let mut equal: Vec<_> = operands.flat_map(|[a, b]| [(a, b), (b, a)]).collect();
    let mut known: Vec<_> = equal.extract_if(.., |(_, value)| is_fixed(value)).collect();
    let (given, mut next) = (known.len(), 0);
    while let Some(&(term, value)) = known.get(next) {
        for (_, other) in equal.extract_if(.., |(one, _)| one.same_as(term)) {
            if !known.iter().any(|(term, _)| term.same_as(other)) {
                known.push((other, value));
            }
        }
        next += 1;
    }
    let wanted = known[given..].iter().filter(|(term, _)| is_wanted(term));
    wanted
        .map(|&(term, value)| {
            Expr::test(Op::Compare(Comparison::Eq), [term.clone(), value.clone()])
        })
        .collect()
}
