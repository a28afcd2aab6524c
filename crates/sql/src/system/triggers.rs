//! Triggers in the catalogs, and as the SQL that would create them.

use baton_catalog::{Deferral, Enabled, Events, Relation, Timing, Trigger};
use baton_values::{Value, quote_ident};

use super::Source;
use super::definitions::{enclosed, when};
use super::listing::columns_of;
use super::standard::BEYOND_READING;
use super::table::{Output, array, row, set, vector};

fn orientation(trigger: &Trigger) -> &'static str {
    if trigger.for_each_row { "ROW" } else { "STATEMENT" }
}

fn enabled_code(enabled: Enabled) -> &'static str {
    match enabled {
        Enabled::OnOrigin => "O",
        Enabled::OnReplica => "R",
        Enabled::Always => "A",
        Enabled::Never => "D",
    }
}

fn referencing(trigger: &Trigger) -> String {
    let tables = ["OLD", "NEW"].into_iter().zip(trigger.transition_tables());
    let tables: String = tables
        .filter_map(|(word, name)| Some(format!("{word} TABLE AS {} ", quote_ident(name?))))
        .collect();
    when(!tables.is_empty(), "REFERENCING ").to_owned() + &tables
}

impl Source<'_> {
    pub(super) fn event_triggers(&self, out: &mut Output) {
        for it in &self.names.directory.event_triggers {
            row!(
                out,
                oid = it.oid,
                evtname = &it.name,
                evtevent = it.event.name(),
                evtowner = it.owner
            );
            set!(out, evtfoid = it.function, evtenabled = enabled_code(it.enabled));
            set!(out, evttags = (!it.tags.is_empty()).then(|| array(&it.tags)));
        }
    }

    pub(super) fn each_trigger(&self) -> impl Iterator<Item = (&Relation, &Trigger)> {
        self.scope
            .iter()
            .flat_map(|it| self.members(it.triggers()).map(move |trigger| (it, trigger)))
    }

    pub(super) fn triggers(&self, out: &mut Output) {
        for (relation, trigger) in self.each_trigger() {
            let timing = match trigger.timing {
                Timing::After => 0,
                Timing::Before => 1 << 1,
                Timing::InsteadOf => 1 << 6,
            };

            let origin = match relation {
                Relation::Table(table) => table.origin_of(trigger.oid),
                _ => None,
            };
            let arguments: Vec<u8> =
                trigger.arguments.iter().flat_map(|it| it.bytes().chain([0])).collect();
            row!(
                out,
                oid = trigger.oid,
                tgrelid = relation.oid,
                tgparentid = origin.unwrap_or(0),
                tgname = &trigger.name,
                tgfoid = trigger.function,
                tgtype = i32::from(trigger.events.bits() | u8::from(trigger.for_each_row) | timing),
                tgenabled = enabled_code(trigger.enabled),
                tgoldtable = trigger.old_table.as_ref(),
                tgnewtable = trigger.new_table.as_ref(),
                tgconstraint = trigger.deferral.map_or(0, |_| trigger.oid + 1),
                tgdeferrable = trigger.deferral.is_some_and(|it| it != Deferral::NotDeferrable),
                tginitdeferred = trigger.deferral == Some(Deferral::InitiallyDeferred),
                tgnargs = trigger.arguments.len(),
                tgattr = vector(trigger.columns.iter().map(|at| at + 1)),
                tgargs = Value::from(&arguments[..]),
                tgqual = self.tree(|| self.condition_text(relation, trigger)),
            );
        }
    }

    fn condition_text(&self, relation: &Relation, trigger: &Trigger) -> Option<String> {
        trigger.condition.as_ref().map(|sql| match relation {
            Relation::Table(table) => self.held_text(sql, baton_query::Holder::Trigger(table)),
            // A view's triggers for rows have no condition, so this one reads no column.
            _ => self.lone_expression_text(sql),
        })
    }

    fn action_text(&self, trigger: &Trigger) -> Option<String> {
        let arguments = trigger.arguments.iter().map(|it| format!("'{}'", it.replace('\'', "''")));
        let (function, arguments) =
            (self.names.routine(trigger.function)?, Vec::from_iter(arguments));
        Some(format!("EXECUTE FUNCTION {function}({})", arguments.join(", ")))
    }

    pub(super) fn trigger_text(
        &self,
        relation: &Relation,
        trigger: &Trigger,
        pretty: bool,
    ) -> Option<String> {
        let columns = columns_of(relation);
        let columns: Vec<_> =
            trigger.columns.iter().map(|at| quote_ident(&columns[*at].name)).collect();
        let events = trigger.events.iter_names().map(|(word, event)| match event {
            Events::UPDATE if !columns.is_empty() => format!("{word} OF {}", columns.join(", ")),
            _ => word.to_owned(),
        });
        let short = self.listing.spell(&self.names, relation.oid).filter(|_| pretty);
        let condition = self.condition_text(relation, trigger);
        let condition =
            condition.map(|sql| format!("WHEN ({}) ", if pretty { sql } else { enclosed(&sql) }));
        Some(format!(
            "CREATE {}TRIGGER {} {} {} ON {} {}{}FOR EACH {} {}{}",
            when(trigger.deferral.is_some(), "CONSTRAINT "),
            quote_ident(&trigger.name),
            trigger.timing.words(),
            events.collect::<Vec<_>>().join(" OR "),
            short.unwrap_or_else(|| self.names.qualify(relation.schema, &relation.name)),
            trigger.deferral.map_or("", |deferral| match deferral {
                Deferral::NotDeferrable => "NOT DEFERRABLE INITIALLY IMMEDIATE ",
                Deferral::InitiallyImmediate => "DEFERRABLE INITIALLY IMMEDIATE ",
                Deferral::InitiallyDeferred => "DEFERRABLE INITIALLY DEFERRED ",
            }),
            referencing(trigger),
            orientation(trigger),
            condition.unwrap_or_default(),
            self.action_text(trigger)?,
        ))
    }

    fn visible_triggers(&self) -> impl Iterator<Item = (&Relation, &Trigger)> {
        self.each_trigger().filter(|(relation, _)| self.may_use(BEYOND_READING, relation))
    }

    fn start_trigger_row(&self, relation: &Relation, trigger: &Trigger, out: &mut Output) {
        let schema = self.names.schema(relation.schema);
        row!(out, trigger_schema = schema, trigger_name = &trigger.name);
        set!(out, event_object_schema = schema, event_object_table = &relation.name);
    }

    /// The standard has no trigger for `TRUNCATE`.
    pub(super) fn standard_triggers(&self, out: &mut Output) {
        for (relation, trigger) in self.visible_triggers() {
            let condition =
                self.condition_text(relation, trigger).filter(|_| self.is_own(relation));
            for (word, event) in (trigger.events - Events::TRUNCATE).iter_names() {
                let fires_by_then = |other: &&Trigger| {
                    (other.timing, other.for_each_row) == (trigger.timing, trigger.for_each_row)
                        && other.events.contains(event)
                        && other.name <= trigger.name
                };
                self.start_trigger_row(relation, trigger, out);
                set!(
                    out,
                    event_manipulation = word,
                    action_order = relation.triggers().iter().filter(fires_by_then).count(),
                    action_condition = condition.as_deref().map(enclosed),
                    action_statement = self.action_text(trigger),
                    action_orientation = orientation(trigger),
                    action_timing = trigger.timing.words(),
                    action_reference_old_table = trigger.old_table.as_ref(),
                    action_reference_new_table = trigger.new_table.as_ref(),
                );
            }
        }
    }

    pub(super) fn standard_triggered_columns(&self, out: &mut Output) {
        for (relation, trigger) in self.visible_triggers() {
            for &column in &trigger.columns {
                self.start_trigger_row(relation, trigger, out);
                set!(out, event_object_column = &columns_of(relation)[column].name);
            }
        }
    }
}
