//! The triggers that a statement may fire, and their `WHEN` conditions.

use std::sync::Arc;

use baton_catalog::{Events, Table, Timing, Trigger};
use baton_syntax::ast;
use baton_values::{Result, Type, sql_error};

use super::from::table_item;
use super::scope::Item;
use super::{Binder, Place};
use crate::plan::{BoundTrigger, Expr, Rules, Slot};

pub(super) const CONDITION: Place = Place::Schema("trigger WHEN conditions");

impl Binder<'_, '_> {
    /// For a write that is no query.
    pub(crate) fn rules_with_triggers(
        &mut self,
        table: &Arc<Table>,
        event: Events,
    ) -> Result<Rules> {
        let mut rules = self.rules(table)?;
        self.add_triggers(&mut rules, event, &[]).map(|()| rules)
    }

    /// Adds the table's triggers for an event. `assigned` is the `SET` list of an update, which also
    /// decides which generated columns it computes.
    pub(super) fn add_triggers(
        &mut self,
        rules: &mut Rules,
        event: Events,
        assigned: &[(usize, Expr)],
    ) -> Result<()> {
        let table = rules.row.table.clone();
        let for_event = || table.triggers.iter().filter(|it| it.events.contains(event));
        let is_assigned = |column: usize| assigned.iter().any(|(it, _)| *it == column);
        // A trigger may change any column, and so every generated one is computed again.
        let may_change_any = for_event().any(|it| it.for_each_row && it.timing == Timing::Before);
        let is_updated = |column: &usize| {
            let follows = |value: &Expr| may_change_any || value.reads(|slot| is_assigned(slot.0));
            is_assigned(*column)
                || rules.generated.iter().any(|(it, value)| it == column && follows(value))
        };
        let assigns_key = assigned.iter().any(|(column, _)| table.is_key_column(*column))
            || rules.derives_key(is_assigned);
        if event == Events::UPDATE {
            // The upgrade relies on each writer to compute the values that it has yet to check.
            let is_kept =
                |column: &usize| !is_updated(column) && !self.may_be_stale(&table.columns[*column]);
            rules.kept =
                rules.generated.iter().map(|(column, _)| *column).filter(is_kept).collect();
        }
        for trigger in for_event() {
            let fires = trigger.enabled.fires(self.env.access().is_replica());
            // A view has no rows to write, so its trigger takes the write's place even if it does nothing.
            if !fires && trigger.timing != Timing::InsteadOf {
                continue;
            }
            let columns = if event == Events::UPDATE { &trigger.columns[..] } else { &[] };
            let is_listed = columns.is_empty() || columns.iter().any(is_updated);
            // A statement's trigger has one turn among all the writes of its table, fire or not.
            if !is_listed && trigger.for_each_row {
                continue;
            }
            let condition = match is_listed && fires {
                true => self.stored_condition(&table, trigger)?,
                false => Some(Expr::constant(false, Type::Bool)),
            };
            let routine = self.routine(trigger.function)?;
            let is_ahead = trigger.for_each_row && trigger.timing != Timing::After;
            rules.run_ahead |= is_ahead;
            rules.fires_before_key |= is_ahead && event == Events::UPDATE && assigns_key;
            rules.triggers.push(BoundTrigger {
                trigger: trigger.clone(),
                event,
                routine,
                condition,
            });
        }
        for partition in &mut rules.partitions {
            self.add_triggers(partition, event, assigned)?;
            partition.triggers.retain(|bound| bound.trigger.for_each_row);
            rules.run_ahead |= partition.run_ahead;
        }
        Ok(())
    }

    pub(crate) fn stored_condition(
        &mut self,
        table: &Arc<Table>,
        trigger: &Trigger,
    ) -> Result<Option<Expr>> {
        let Some(sql) = &trigger.condition else { return Ok(None) };
        self.replaying(sql, |it| it.trigger_condition(table, &baton_syntax::expression(&sql.text)?))
            .map(Some)
    }

    /// A condition whose frame is the old row followed by the new one.
    pub(super) fn trigger_condition(
        &mut self,
        table: &Arc<Table>,
        condition: &ast::Expr,
    ) -> Result<Expr> {
        self.in_stored_text(|binder| {
            let rows = ["old", "new"].map(|name| (name, binder.table_slots(table)));
            for (name, row) in &rows {
                let item = binder.own_item(table_item(row, None));
                binder.add_item(Item { name: Some((*name).into()), has_alias: true, ..item })?;
            }
            binder.level().place = CONDITION;
            let mut bound = binder.boolean(condition, "WHEN")?;
            let [(_, old), (_, new)] = &rows;
            bound.substitute(&|slot| {
                let at =
                    old.position(slot).or(new.position(slot).map(|at| table.columns.len() + at));
                Some(Expr::slot(Slot(at?), Type::Any))
            });
            Ok(bound)
        })
    }

    /// Fails if a new trigger's condition reads a row that one of its events lacks.
    pub(crate) fn check_condition(
        &mut self,
        table: &Arc<Table>,
        trigger: &Trigger,
        condition: &ast::Expr,
    ) -> Result<()> {
        let (bound, width) = (self.trigger_condition(table, condition)?, table.columns.len());
        let is_generated =
            |slot: Slot| slot.0 >= width && table.columns[slot.0 - width].is_generated();
        let (kind, read) = if !trigger.for_each_row && bound.reads(|_| true) {
            ("statement", "column values")
        } else if trigger.events.contains(Events::INSERT) && bound.reads(|slot| slot.0 < width) {
            ("INSERT", "OLD values")
        } else if trigger.events.contains(Events::DELETE) && bound.reads(|slot| slot.0 >= width) {
            ("DELETE", "NEW values")
        } else if trigger.timing == Timing::Before && bound.reads(is_generated) {
            ("BEFORE", "NEW generated columns")
        } else {
            return Ok(());
        };
        let message = format!("{kind} trigger's WHEN condition cannot reference {read}");
        Err(sql_error!(INVALID_OBJECT_DEFINITION, "{message}"))
    }
}
