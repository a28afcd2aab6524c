//! Keeps an earlier release's generated values from statements. Until the upgrade has brought such a column
//! up to date, its name stands for its expression. A key that other rows may refer to fails instead where it is
//! wrong, since either value would mislead.

use std::collections::BTreeSet;

use baton_catalog::{Column, Meaning, StoredSql};
use baton_transactions::TableLock;
use baton_values::{Function, REQUIRE_CURRENT, Result, Type};

use super::Binder;
use super::scope::Item;
use crate::Purpose;
use crate::plan::{Expr, Kind, Op, Slot, SubqueryUse, TableSlots};

impl Binder<'_, '_> {
    /// Whether the upgrade may yet compute its values anew.
    pub(super) fn may_be_stale(&self, column: &Column) -> bool {
        let has_only_floats = |sql: &StoredSql| {
            baton_syntax::may_call(&sql.text, baton_values::is_transcendental)
                && !sql.marks().iter().any(|mark| matches!(mark.meaning, Meaning::Routine(_)))
        };
        column.may_be_stale()
            || column.is_generated()
                && self.env.checked_level() < baton_model::Level::SECOND
                && column.expression().is_some_and(has_only_floats)
    }

    /// For the `item` of a stored row.
    pub(super) fn with_current_values(&mut self, item: Item, row: &TableSlots) -> Result<Item> {
        self.computing(item, row, |value| value)
    }

    /// The same in a `FROM`, where an outer join may make the row up.
    pub(super) fn with_current_values_if_found(
        &mut self,
        item: Item,
        row: &TableSlots,
    ) -> Result<Item> {
        self.computing(item, row, |value| {
            let (is_found, ty) =
                (Expr::slot(row.key(), Type::Bytea).into_not_null_test(), value.ty);
            Expr::apply(Op::Case, vec![is_found, value, Expr::null(ty)], ty)
        })
    }

    fn computing(
        &mut self,
        mut item: Item,
        row: &TableSlots,
        guard: impl Fn(Expr) -> Expr,
    ) -> Result<Item> {
        let table = &row.table;
        // A definition depends on the column itself.
        if self.is_recording()
            || self.is_noting()
            || !table.columns.iter().any(|it| it.is_generated())
        {
            return Ok(item);
        }
        let mut holders = self.partitions_of(table, TableLock::AccessShare)?;
        holders.push(table.clone());
        for output in &mut item.columns {
            let Some(at) = output.expr.as_slot().and_then(|slot| row.position(slot)) else {
                continue;
            };
            if holders.iter().any(|it| it.columns.get(at).is_some_and(|it| self.may_be_stale(it))) {
                match self.current_value(row, at) {
                    Ok(value) => {
                        output.expr.kind = guard(value).kind;
                        self.stand_ins.push((row.column(at), output.expr.clone()));
                    }
                    // Text that no longer binds has no meaning but what is stored.
                    Err(error) if ["0A", "22", "42"].contains(&&error.state.code()[..2]) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(item)
    }

    /// The slot of the column that `expr` is, or stands for.
    pub(super) fn column_behind(&self, expr: &Expr) -> Option<Slot> {
        expr.as_slot().or_else(|| Some(self.stand_ins.iter().find(|it| it.1.same_as(expr))?.0))
    }

    /// Has a subquery above a grouping read those of the `keys` that stand for columns.
    pub(super) fn read_grouped_stand_ins(&mut self, used: &mut SubqueryUse, keys: &[(Slot, Expr)]) {
        if self.stand_ins.is_empty() {
            return;
        }
        // One that is part of a key also runs before there is a group.
        let mut is_in_key = false;
        keys.iter().for_each(|(_, key)| key.each_subquery(|id| is_in_key |= id == used.id));
        let stands_in = |key: &Expr| key.as_slot().is_none() && self.column_behind(key).is_some();
        let keys = Vec::from_iter(keys.iter().filter(|(_, key)| stands_in(key)));
        if !is_in_key && !keys.is_empty() {
            self.read_keys_within(used, &keys);
        }
    }

    fn read_keys_within(&mut self, used: &mut SubqueryUse, keys: &[&(Slot, Expr)]) {
        let subquery = &mut self.subqueries[used.id.0];
        let (mut node, mut output) = (subquery.node.take(), subquery.output.take());
        let mut read = BTreeSet::new();
        let mut visit = |expr: &mut Expr| {
            crate::with_stack(|| self.read_keys(expr, keys));
            expr.each_slot(|slot| _ = read.insert(slot));
        };
        node.each_expr(&mut visit);
        visit(&mut output);
        used.outer.extend(keys.iter().map(|(slot, _)| slot));
        used.outer.retain(|slot| read.remove(slot));
        let subquery = &mut self.subqueries[used.id.0];
        (subquery.node, subquery.output) = (node, output);
    }

    fn read_keys(&mut self, expr: &mut Expr, keys: &[&(Slot, Expr)]) {
        if let Some((slot, _)) = keys.iter().find(|(_, key)| key.same_as(expr)) {
            expr.kind = Kind::Slot(*slot);
        } else if let Kind::Subquery(used) = &mut expr.kind {
            self.read_keys_within(used, keys);
        } else {
            expr.args_mut().iter_mut().for_each(|arg| self.read_keys(arg, keys));
        }
    }

    fn current_value(&mut self, row: &TableSlots, at: usize) -> Result<Expr> {
        let (table, column) = (&row.table, &row.table.columns[at]);
        let Some(sql) = column.expression().filter(|_| column.is_generated()) else {
            return Ok(row.expr(at));
        };
        let value = self.stored_expr(Some(row), sql, Purpose::Generated)?;
        let value = self.assign(value, column.declared(), &column.name)?;
        if table.referenced_by.is_empty() || !table.is_key_column(at) {
            return Ok(value);
        }
        let require = Function::scalar(REQUIRE_CURRENT, &[Type::Bool, Type::Text])?;
        let name = Expr::constant(column.name.as_str(), Type::Text);
        let test =
            Expr::test(Op::Call(require.into()), [self.not_distinct(row.expr(at), value)?, name]);
        Ok(Expr::apply(Op::Case, vec![test, row.expr(at), Expr::null(column.ty)], column.ty))
    }
}
