//! Aggregate calls, GROUP BY, and the rule that nothing ungrouped is read after grouping.

use baton_catalog::Declared;
use baton_syntax::ast::{self, Call};
use baton_values::{Aggregate, Result, Type, sql_error};

use super::coerce::types_of;
use super::compare::into_fields;
use super::order::Targets;
use super::scope::Source;
use super::{Binder, Place, refuse};
use crate::plan::{AggregateCall, Expr, Kind, Node, Operator, Slot, TableSlots};

/// The keys of a grouped query, each with the slot that holds it after grouping.
pub(super) struct Grouping {
    pub keys: Vec<(Slot, Expr)>,
    /// The tables whose primary keys are grouped, so that their other columns may be read too.
    determined: Vec<TableSlots>,
}

impl Binder<'_, '_> {
    /// Resolves an aggregate and binds its arguments, in a window or not.
    pub(super) fn aggregate(&mut self, call: &Call) -> Result<AggregateCall> {
        let mut args = self.arguments(call)?;
        let direct = args.len();
        args.extend(self.exprs(call.within_group.iter().map(|item| &item.expr))?);
        let function = Aggregate::resolve(&call.name.name, &types_of(&args))?;
        self.require_released(function.name, function.signature().params)?;
        if function.is_ordered_set() || !call.within_group.is_empty() {
            let is_plain = !call.distinct && call.order.is_empty() && call.within_group.len() == 1;
            if !function.is_ordered_set() || !is_plain {
                return Err(sql_error!(
                    WRONG_OBJECT_TYPE,
                    "{} is not called in this way",
                    call.name
                ));
            }
            let varies = |arg: &Expr| arg.is_volatile() || arg.reads(|slot| self.is_local(slot));
            refuse([(args[..direct].iter().any(varies), "a percentile that is not fixed")])?;
        }
        if args.is_empty() && !call.star {
            let name = &call.name;
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "{name}(*) must be used to call a parameterless aggregate function"
            ));
        }
        let written = args.clone();
        let mut args = self.coerce_each(args, &function.arg_types)?;
        let mut order = Vec::new();
        for (item, sorted) in call.within_group.iter().zip(&args[direct..]) {
            order.push(self.sort_key(sorted.clone(), item)?);
        }
        for item in &call.order {
            let expr = self.expr(&item.expr)?;
            if call.distinct && !written.iter().any(|arg| arg.same_as(&expr)) {
                return Err(sql_error!(
                    INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"
                ));
            }
            order.push(self.sort_key(expr, item)?);
        }
        if call.distinct {
            for arg in &mut args {
                *arg = self.comparable(arg.take())?;
            }
        }
        let filter = call.filter.as_ref().map(|filter| {
            self.in_place(Place::Clause("FILTER"), |binder| binder.boolean(filter, "FILTER"))
        });
        for exprs in order.iter().map(|key| std::slice::from_ref(&key.expr)).chain([&args[..]]) {
            self.no_set_functions(exprs, "the arguments of an aggregate")?;
        }
        Ok(AggregateCall {
            function,
            args,
            distinct: call.distinct,
            order,
            filter: filter.transpose()?,
        })
    }

    pub(super) fn aggregate_result(&self, function: &Aggregate, args: &[Expr]) -> Declared {
        let signature = function.signature();
        self.polymorphs(signature.params, args).declared(signature.result.into(), function.result)
    }

    /// An aggregate belongs to the innermost query whose columns it reads.
    pub(super) fn aggregate_call(&mut self, call: &Call) -> Result<Expr> {
        let mut call = self.aggregate(call)?;
        let is_volatile = call.exprs().any(|expr| expr.is_volatile());
        let mut read = Vec::new();
        call.exprs().for_each(|expr| expr.each_slot(|slot| read.push(self.slots[slot.0])));
        read.retain(|slot| slot.source != Source::Other);
        // An expression of the schema reads slots that belong to no query.
        let depth = read.iter().map(|slot| slot.depth).max();
        let depth = depth.filter(|depth| self.visible_levels().any(|level| level + 1 == *depth));
        let depth = depth.unwrap_or(self.levels.len());
        let contains =
            |source| read.iter().any(|slot| slot.depth == depth && slot.source == source);
        let level = &self.levels[depth - 1];
        if !matches!(level.place, Place::Select | Place::Having | Place::WindowDefinition) {
            let place = level.place.name();
            return Err(sql_error!(
                GROUPING_ERROR,
                "aggregate functions are not allowed in {place}"
            ));
        }
        if contains(Source::Aggregate) {
            return Err(sql_error!(GROUPING_ERROR, "aggregate function calls cannot be nested"));
        }
        if contains(Source::Window) {
            return Err(sql_error!(
                GROUPING_ERROR,
                "aggregate function calls cannot contain window function calls"
            ));
        }
        let result @ Declared { ty, .. } = self.aggregate_result(&call.function, &call.args);
        let collation = crate::plan::Collated::derived(ty, &call.args);
        let fingerprint = Expr::fingerprint(call.exprs().map(|expr| &*expr));
        let alike = level.calls.alike_aggregates.get(&fingerprint).into_iter().flatten();
        let same = alike.map(|&at| &level.calls.aggregates[at]).find(|(_, other)| *other == call);
        if let Some((slot, _)) = same {
            return Ok(Expr::slot(*slot, ty).declared_as(result).collated(collation));
        }
        let slot = self.new_slot(Source::Aggregate);
        self.slots[slot.0].depth = depth;
        let calls = &mut self.levels[depth - 1].calls;
        if !is_volatile {
            calls.alike_aggregates.entry(fingerprint).or_default().push(calls.aggregates.len());
        }
        calls.aggregates.push((slot, call));
        Ok(Expr::slot(slot, ty).declared_as(result).collated(collation))
    }

    /// The keys of GROUP BY, or `None` if there is no such clause.
    pub(super) fn group_by(
        &mut self,
        items: &[ast::Expr],
        targets: &mut Targets,
    ) -> Result<Option<Vec<Expr>>> {
        let mut keys = Vec::new();
        for item in items {
            let key =
                self.in_place(Place::GroupBy, |binder| binder.key(item, targets, "GROUP BY"))?;
            let is_list = matches!(item, ast::Expr::Row { explicit: false, .. });
            let parts = match &key.kind {
                Kind::Apply(_, fields) if is_list && fields.is_empty() => Vec::new(),
                _ if is_list => into_fields(key),
                _ => vec![key],
            };
            for key in parts {
                self.check_key(&key)?;
                keys.push(self.comparable(key)?);
            }
        }
        Ok((!items.is_empty()).then_some(keys))
    }

    /// Fails unless `expr` can be computed before the rows are grouped.
    pub(super) fn check_key(&self, expr: &Expr) -> Result<()> {
        if self.reads_local(expr, Source::Aggregate) {
            return Err(sql_error!(
                GROUPING_ERROR,
                "aggregate functions are not allowed in GROUP BY"
            ));
        }
        if self.reads_local(expr, Source::Window) {
            return Err(sql_error!(
                WINDOWING_ERROR,
                "window functions are not allowed in GROUP BY"
            ));
        }
        Ok(())
    }

    pub(super) fn grouping(&mut self, exprs: Vec<Expr>, input: &Node) -> Grouping {
        let mut keys = Vec::<(Slot, Expr)>::new();
        for expr in exprs {
            if !keys.iter().any(|(_, key)| key.same_as(&expr)) {
                let own = expr.as_slot().filter(|slot| self.is_local(*slot));
                keys.push((own.unwrap_or_else(|| self.new_slot(Source::Other)), expr));
            }
        }
        let items = &self.levels[self.levels.len() - 1].items;
        let is_key = |slot| keys.iter().any(|(_, key)| self.column_behind(key) == Some(slot));
        let mut determined = Vec::new();
        input.any(&mut |node| {
            if let Operator::Scan(scan) = &node.operator
                && let Some(columns) =
                    scan.row.table.primary_key().and_then(|key| key.key_columns())
                && columns.iter().all(|at| is_key(scan.row.column(*at)))
                && items.iter().any(|item| {
                    item.slots.start == scan.row.first.0
                        && item.relation.is_some_and(|(oid, _)| oid == scan.row.table.oid)
                })
            {
                determined.push(scan.row.clone());
            }
            false
        });
        for table in &determined {
            self.note_key(table.table.primary_key());
            self.note_needed_whole(table.first.0..table.key().0 + 1);
        }
        Grouping { keys, determined }
    }

    /// Makes `expr` read the keys and aggregates of a group instead of its rows.
    pub(super) fn regroup(&mut self, expr: &mut Expr, grouping: &mut Grouping) -> Result<()> {
        let is_fixed = matches!(expr.kind, Kind::Const(_) | Kind::Param(_));
        if let Some((slot, _)) = grouping.keys.iter().find(|(_, key)| key.same_as(expr))
            && !is_fixed
        {
            expr.kind = Kind::Slot(*slot);
            return Ok(());
        }
        match &mut expr.kind {
            Kind::Slot(slot) => self.check_grouped(*slot, grouping),
            Kind::Subquery(subquery) => {
                self.read_grouped_stand_ins(subquery, &grouping.keys);
                subquery.outer.iter().try_for_each(|slot| self.check_grouped(*slot, grouping))
            }
            _ => expr.args_mut().iter_mut().try_for_each(|arg| self.regroup(arg, grouping)),
        }
    }

    fn check_grouped(&self, slot: Slot, grouping: &mut Grouping) -> Result<()> {
        let is_input = self.is_local(slot) && self.slots[slot.0].source == Source::Input;
        if !is_input || grouping.keys.iter().any(|(key, _)| *key == slot) {
            return Ok(());
        }
        let items = &self.levels[self.levels.len() - 1].items;
        let marks = |table: &TableSlots| {
            items
                .iter()
                .any(|item| item.presence == Some(slot) && item.slots.start == table.first.0)
        };
        if grouping
            .determined
            .iter()
            .any(|table| (table.first..=table.key()).contains(&slot) || marks(table))
        {
            grouping.keys.push((slot, Expr::slot(slot, Type::Any)));
            return Ok(());
        }
        let mut columns = items.iter().flat_map(|item| item.columns.iter().map(move |c| (item, c)));
        let column = columns.find(|(_, column)| column.expr.as_slot() == Some(slot));
        let name = column.map_or("*".to_owned(), |(item, column)| match &item.name {
            Some(table) => format!("{table}.{}", column.name),
            None => column.name.to_string(),
        });
        Err(sql_error!(
            GROUPING_ERROR,
            "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
        ))
    }
}
