//! Finds the conditions that an inverted index can narrow a scan by.

use baton_catalog::{Index, IndexPart, Probe};
use baton_values::Comparison;

use crate::plan::{Expr, IndexPath, IndexProbe, Kind, Op, TableSlots};

/// The two ways to read a condition as `value operator other`.
fn readings(condition: &Expr) -> Vec<(&Expr, &'static str, &Expr)> {
    let (operator, [left, right]) = (match &condition.kind {
        Kind::Apply(Op::Call(function), args) => (function.name, &args[..]),
        Kind::Apply(Op::Compare(Comparison::Eq), args) => ("=", &args[..]),
        _ => return Vec::new(),
    }) else {
        return Vec::new();
    };
    let flipped = match operator {
        "@>" => Some("<@"),
        "<@" => Some("@>"),
        "&&" | "=" => Some(operator),
        _ => None,
    };
    [(left, operator, right)].into_iter().chain(flipped.map(|it| (right, it, left))).collect()
}

/// The search of `row.table.indexes[at]` that the conditions allow, and the positions of those that
/// it serves. `None` if there are none.
pub(super) fn search(
    row: &TableSlots,
    (at, index): (usize, &Index),
    is_part: impl Fn(usize, &IndexPart, &Expr) -> bool,
    conditions: &[Expr],
) -> Option<(IndexPath, Vec<usize>)> {
    let probe = |(position, condition): (usize, &Expr)| {
        let found = readings(condition).into_iter().find_map(|(value, operator, other)| {
            let is_fixed =
                !other.reads(|slot| row.position(slot).is_some()) && !other.is_volatile();
            let mut parts = index
                .parts
                .iter()
                .enumerate()
                .filter(|(at, it)| is_fixed && is_part(*at, it, value));
            parts.find_map(|(at, part)| {
                Some(IndexProbe {
                    part: at,
                    probe: Probe::of(part, value.ty, operator)?,
                    value: other.clone(),
                })
            })
        });
        Some((found?, position))
    };
    let (probes, served): (_, Vec<_>) = conditions.iter().enumerate().filter_map(probe).unzip();
    (!served.is_empty()).then(|| (IndexPath { index: at, probes, ..IndexPath::default() }, served))
}
