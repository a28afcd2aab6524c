//! Spares a scan the columns that only the conditions of its index name. If that is all of them, it
//! reads the index alone.

use crate::plan::*;

/// How often each slot is read. `None` for a statement that locks or changes rows, which needs more
/// of them than its expressions show.
pub(super) fn count_reads(plan: &mut Plan) -> Option<Vec<usize>> {
    if plan.has(|operator| matches!(operator, Operator::Lock(_) | Operator::Change(_))) {
        return None;
    }
    let mut reads = vec![0; plan.slots];
    plan.each_expr(&mut |expr| expr.each_slot(|slot| reads[slot.0] += 1));
    Some(reads)
}

pub(super) fn drop_served_columns(plan: &mut Plan) {
    let Some(mut reads) = count_reads(plan) else { return };
    plan.each_operator(&mut |operator| {
        if let Operator::Scan(scan) = operator {
            // The rows of an inverted index are tested again.
            let served = scan
                .path
                .iter()
                .filter(|path| path.probes.is_empty())
                .flat_map(|path| &path.conditions);
            served.for_each(|condition| condition.each_slot(|slot| reads[slot.0] -= 1));
        }
    });
    plan.each_operator(&mut |operator| {
        if let Operator::Scan(scan) = operator {
            let columns = scan.wanted.iter_mut().zip(&reads[scan.row.range()]);
            columns.for_each(|(is_wanted, reads)| *is_wanted &= *reads > 0);
        }
    });
}
