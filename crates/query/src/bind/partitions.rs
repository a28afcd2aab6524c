//! What a statement takes from the partitions of a table that it names.

use std::sync::Arc;

use baton_catalog::{IndexState, Partition, Partitioning, Table};
use baton_syntax::ast::Arbiter;
use baton_values::{Cast, Comparison, Result, Type, Value};

use super::Binder;
use super::insert::no_arbiter;
use crate::exec::joined_key;
use crate::plan::{Expr, Op, Partitions, Scan, Slot, TableSlots};

impl Binder<'_, '_> {
    /// Has a scan read the partitions, and rely only on what holds in all of them.
    pub(super) fn reach_partitions(&mut self, scan: &mut Scan) -> Result<()> {
        let found = self.partitions_of(&scan.row.table, self.table_lock)?;
        let tables: Arc<[_]> = found.iter().map(|it| self.env.access().readable(it)).collect();
        let parent = Arc::make_mut(&mut scan.row.table);
        for index in &mut parent.indexes {
            let has_it = |table: &Arc<Table>| {
                table
                    .index_for(index.oid)
                    .is_some_and(|at| table.indexes[at].state == IndexState::Ready)
            };
            if index.is_inverted() || !tables.iter().all(has_it) {
                index.state = IndexState::Building;
            }
        }
        // The order of every other index ends in that of this one.
        if parent.clustered().is_some_and(|key| key.state != IndexState::Ready) {
            parent.indexes.iter_mut().for_each(|index| index.state = IndexState::Building);
        }
        for (at, column) in parent.columns.iter_mut().enumerate() {
            column.not_null &= tables.iter().all(|table| table.columns[at].not_null);
        }
        scan.partitions = Some(Box::new(Partitions { tables, ..Partitions::default() }));
        self.note_scanned(&scan.row);
        Ok(())
    }

    /// Call it before anything reads the `tableoid` of a row that a scan gives.
    pub(super) fn note_scanned(&mut self, row: &TableSlots) {
        let is_known = self.partition_rows.last().is_some_and(|it| it.first == row.first);
        if row.table.partitioning.is_some() && !is_known {
            self.partition_rows.push(row.clone());
        }
    }

    /// The parent's row type, if this is that of a partition whose rows convert to it.
    pub(super) fn parents_row_type(&mut self, ty: Type) -> Result<Option<Type>> {
        let Type::Composite(relation) = ty else { return Ok(None) };
        let own = self.row_type(relation)?;
        let Some(parent) = own.parent else { return Ok(None) };
        // One that is being detached may have fallen behind.
        Ok((self.row_type(parent)?.shape == own.shape).then_some(Type::Composite(parent)))
    }

    /// The implicit cast of a partition's row to its parent's type.
    pub(super) fn cast_to_parent(&mut self, from: Type, to: Type) -> Result<Option<Cast>> {
        if !matches!(to, Type::Composite(_)) || self.parents_row_type(from)? != Some(to) {
            return Ok(None);
        }
        // A later `DETACH` would leave the definition without a meaning.
        let what = "converting a partition's row to its parent's type in a stored definition";
        super::refuse([(self.stored.is_some(), what)]).map(|()| Some(Cast { from, to }))
    }

    /// The `tableoid` of the row whose slots start at `first`, and whose partition key is `key`.
    pub(super) fn partition_oid(&self, by: &Partitioning, first: Slot, key: &Expr) -> Expr {
        match self.partition_rows.iter().find(|row| row.first == first) {
            Some(row) => found_in(by, row),
            None => routed_to(by, key),
        }
    }
}

/// A partition's indexes for the `arbiters` of its parent.
pub(super) fn arbiters_in(
    partition: &Table,
    parent: &Table,
    arbiters: &[usize],
    written: Option<&Arbiter>,
) -> Result<Vec<usize>> {
    let indexes = &partition.indexes;
    let unique = (0..indexes.len()).filter(|at| indexes[*at].is_unique());
    if written.is_none() {
        return Ok(unique.collect());
    }
    let own = arbiters.iter().map(|at| partition.index_for(parent.indexes[*at].oid));
    let own: Vec<_> = own.collect::<Option<_>>().ok_or_else(no_arbiter)?;
    Ok(unique.filter(|at| own.iter().any(|of| indexes[*at].is_twin_of(&indexes[*of]))).collect())
}

/// The partition in which a scan has found the row. The bounds can't tell, since they may be newer than
/// the snapshot.
fn found_in(partitioning: &Partitioning, row: &TableSlots) -> Expr {
    let key = Expr::slot(row.key(), Type::Bytea);
    // The planner goes by columns to tell what depends on a row, so the test for no row names one too.
    let nulls = [key.clone(), row.expr(partitioning.column)].map(|it| Expr::test(Op::IsNull, [it]));
    let mut cases = vec![Expr::test(Op::And, nulls), Expr::null(Type::Oid)];
    for (at, partition) in partitioning.partitions.iter().enumerate() {
        let next = Expr::constant(&joined_key(at + 1, &[])[..], Type::Bytea);
        let is_within = Expr::test(Op::Compare(Comparison::Lt), [key.clone(), next]);
        cases.extend([is_within, Expr::constant(partition.table, Type::Oid)]);
    }
    cases.push(Expr::null(Type::Oid));
    Expr::apply(Op::Case, cases, Type::Oid)
}

/// The partition to which a row with this `key` is written.
fn routed_to(partitioning: &Partitioning, key: &Expr) -> Expr {
    let compare = |how, value: &Value| match value {
        Value::Null => Expr::test(Op::IsNull, [key.clone()]),
        _ => Expr::test(Op::Compare(how), [key.clone(), Expr::constant(value.clone(), key.ty)]),
    };
    let mut cases = Vec::new();
    for Partition { table, bound } in &partitioning.partitions {
        let test = match bound {
            None => Expr::constant(true, Type::Bool),
            Some(range) if range.values.is_empty() => {
                let mut tests = vec![key.clone().into_not_null_test()];
                tests.extend(range.from.iter().map(|from| compare(Comparison::Ge, from)));
                tests.extend(range.to.iter().map(|to| compare(Comparison::Lt, to)));
                Expr::test(Op::And, tests)
            }
            Some(list) => Expr::test(
                Op::Or,
                Vec::from_iter(list.values.iter().map(|it| compare(Comparison::Eq, it))),
            ),
        };
        cases.extend([test, Expr::constant(*table, Type::Oid)]);
    }
    cases.push(Expr::null(Type::Oid));
    Expr::apply(Op::Case, cases, Type::Oid)
}
