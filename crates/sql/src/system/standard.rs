//! `information_schema`. As in PostgreSQL, each view shows only the objects on which the session has
//! one of that view's privileges.

use baton_catalog::{
    Collation, Column, ColumnDefault, Declared, Deferral, Events, Extent, ForeignKey, Header,
    Identity, IndexKind, PG_CATALOG, Privileges, Relation, Sequence, Table, Timing,
};
use baton_values::{Result, Type};

use super::Source;
use super::definitions::{action_name, enclosed};
use super::listing::{Constraint, columns_of};
use super::table::{Output, is_view, row, set};

pub(super) const BEYOND_READING: Privileges =
    Privileges::ALL_ON_TABLE.difference(Privileges::SELECT);

pub(super) fn yes_or_no(yes: bool) -> &'static str {
    if yes { "YES" } else { "NO" }
}

impl Source<'_> {
    pub(super) fn each_table_or_view(&self) -> impl Iterator<Item = &Relation> {
        self.scope.iter().filter(|it| !matches!(it, Relation::Sequence(_) | Relation::Composite(_)))
    }

    pub(super) fn visible_tables(&self) -> impl Iterator<Item = &Relation> {
        self.each_table_or_view().filter(|table| self.may_use(Privileges::ALL_ON_TABLE, table))
    }

    /// Whether the session has one of `wanted` on the table or on any of its columns.
    pub(super) fn may_use(&self, wanted: Privileges, table: &Header) -> bool {
        self.may_any_within(wanted, table, Extent::AnyColumn)
    }

    fn visible_constraints(
        &self,
        any_of: Privileges,
    ) -> impl Iterator<Item = (&Table, Constraint<'_>)> {
        let standard =
            self.each_constraint().filter(|(_, it)| !matches!(it, Constraint::Trigger(_)));
        standard.filter(move |(table, _)| self.may_use(any_of, table))
    }

    pub(super) fn is_own(&self, relation: &Header) -> bool {
        self.env.access.directory().acts_as(self.env.access.role(), relation.owner)
    }

    pub(super) fn start_table_row(&self, table: &Header, out: &mut Output) {
        row!(out, table_schema = self.names.schema(table.schema), table_name = &table.name);
    }

    fn name_constraint(&self, table: &Table, constraint: Constraint<'_>, out: &mut Output) {
        let schema = self.names.schema(table.schema);
        set!(out, constraint_schema = schema, constraint_name = constraint.name());
    }

    pub(super) fn standard_schemata(&self, out: &mut Output) {
        for schema in self.share(&self.names.directory.schemas) {
            let may = |wanted| self.env.access.require_on_schema(schema, wanted).is_ok();
            if Privileges::ALL_ON_SCHEMA.iter().any(may) {
                row!(out, catalog_name = &self.env.database.name, schema_name = &schema.name);
                set!(out, schema_owner = self.names.role(schema.owner));
            }
        }
    }

    pub(super) fn standard_tables(&self, out: &mut Output) {
        for relation in self.visible_tables() {
            let is_table = matches!(relation, Relation::Table(_));
            self.start_table_row(relation, out);
            let is_catalog = matches!(relation, Relation::Virtual(it) if !is_view(it));
            let kind = if is_table || is_catalog { "BASE TABLE" } else { "VIEW" };
            set!(out, table_type = if relation.is_temporary() { "LOCAL TEMPORARY" } else { kind });
            set!(out, is_insertable_into = yes_or_no(is_table));
        }
    }

    pub(super) fn standard_views(&self, out: &mut Output) -> Result<()> {
        for view in self.each_view().filter(|view| self.may_use(Privileges::ALL_ON_TABLE, view)) {
            self.start_table_row(view, out);
            set!(
                out,
                view_definition = self.is_own(view).then(|| self.view_text(view)).transpose()?
            );
            let has_instead = |event| {
                let mut triggers = view.triggers.iter();
                yes_or_no(
                    triggers.any(|it| it.timing == Timing::InsteadOf && it.events.contains(event)),
                )
            };
            set!(out, is_trigger_updatable = has_instead(Events::UPDATE));
            set!(out, is_trigger_deletable = has_instead(Events::DELETE));
            set!(out, is_trigger_insertable_into = has_instead(Events::INSERT));
        }
        Ok(())
    }

    pub(super) fn standard_columns(&self, out: &mut Output) {
        for relation in self.visible_tables() {
            let columns = columns_of(relation);
            let may = |extent| self.may_any_within(Privileges::ALL_ON_COLUMN, relation, extent);
            let may_all = may(Extent::Whole);
            for (number, column) in (1..).zip(&*columns).filter(|(_, column)| !column.dropped) {
                if !may_all && !may(Extent::Column(number - 1)) {
                    continue;
                }
                self.start_table_row(relation, out);
                set!(out, column_name = &column.name, is_nullable = yes_or_no(!column.not_null));
                set!(out, ordinal_position = number, dtd_identifier = number.to_string());
                set!(out, is_updatable = yes_or_no(matches!(relation, Relation::Table(_))));
                let domain = column.domain.and_then(|oid| self.names.directory.domain(oid));
                if let Some(domain) = domain {
                    self.name_domain(domain, out);
                    set!(out, is_nullable = yes_or_no(!column.not_null && !domain.not_null));
                }
                self.name_type(domain.map_or(column.declared(), |domain| domain.base), "", out);
                self.describe_type(column, out);
                self.describe_default(relation, column, out);
            }
        }
    }

    pub(super) fn standard_attributes(&self, out: &mut Output) {
        for relation in self.scope.iter().filter(|it| matches!(it, Relation::Composite(_))) {
            for (number, column) in (1..).zip(&*columns_of(relation)).filter(|(_, it)| !it.dropped)
            {
                row!(
                    out,
                    udt_schema = self.names.schema(relation.schema),
                    udt_name = &relation.name
                );
                set!(out, attribute_name = &column.name, ordinal_position = number);
                set!(out, dtd_identifier = number.to_string());
                self.name_type(column.declared(), "attribute_", out);
                if column.domain.is_none() {
                    self.describe_type(column, out);
                }
            }
        }
    }

    /// Sets `data_type`, and the `udt_` columns that have this prefix.
    pub(super) fn name_type(&self, declared: Declared, prefix: &str, out: &mut Output) {
        let (schema, name) = self.type_name(declared.oid());
        let data_type = match Type::from_oid(declared.oid()).and_then(Type::element) {
            Some(_) => "ARRAY".into(),
            None if schema != PG_CATALOG => "USER-DEFINED".into(),
            None => declared.ty.to_string(),
        };
        set!(out, data_type = data_type);
        for (part, value) in [
            ("catalog", &*self.env.database.name),
            ("schema", self.names.schema(schema)),
            ("name", &name),
        ] {
            out.set(&format!("{prefix}udt_{part}"), value);
        }
    }

    pub(super) fn describe_type(
        &self,
        &Column { ty, typmod, collation, .. }: &Column,
        out: &mut Output,
    ) {
        if let Some(named) = collation.filter(|it| *it != Collation::Default) {
            set!(out, collation_catalog = &self.env.database.name, collation_schema = "pg_catalog");
            set!(out, collation_name = named.name());
        }
        let it = baton_values::Dimensions::of(self.env, ty, typmod);
        set!(out, character_maximum_length = it.characters, character_octet_length = it.octets);
        set!(out, numeric_precision = it.precision, numeric_precision_radix = it.radix);
        set!(out, numeric_scale = it.scale, datetime_precision = it.second_digits);
        set!(out, interval_type = it.interval_type);
    }

    fn describe_default(&self, relation: &Relation, column: &Column, out: &mut Output) {
        set!(out, is_identity = yes_or_no(column.identity().is_some()), identity_cycle = "NO");
        set!(out, is_generated = if column.is_generated() { "ALWAYS" } else { "NEVER" });
        let Relation::Table(table) = relation else { return };
        match &column.default {
            Some(ColumnDefault::Generated(sql)) => {
                set!(out, generation_expression = enclosed(&self.expression_text(table, sql)));
            }
            Some(ColumnDefault::Sequence { sequence, identity: Some(identity) }) => {
                let always = *identity == Identity::Always;
                set!(out, identity_generation = if always { "ALWAYS" } else { "BY DEFAULT" });
                if let Some(&Sequence { start, increment, min, max, cycle, .. }) =
                    self.listing.sequence(*sequence)
                {
                    set!(
                        out,
                        identity_start = start.to_string(),
                        identity_cycle = yes_or_no(cycle)
                    );
                    set!(
                        out,
                        identity_minimum = min.to_string(),
                        identity_maximum = max.to_string()
                    );
                    set!(out, identity_increment = increment.to_string());
                }
            }
            Some(default) => {
                set!(
                    out,
                    column_default = self.default_text(table, default).map(|sql| enclosed(&sql))
                );
            }
            None => {}
        }
    }

    pub(super) fn standard_sequences(&self, out: &mut Output) {
        let is_shown =
            |it: &&Sequence| self.may_any(Privileges::ALL_ON_SEQUENCE, it) && !self.is_identity(it);
        for sequence in self.each_sequence().filter(is_shown) {
            let Sequence { ty, start, increment, min, max, cycle, .. } = *sequence;
            row!(
                out,
                sequence_schema = self.names.schema(sequence.schema),
                sequence_name = &sequence.name
            );
            set!(out, data_type = ty.to_string(), numeric_precision = 8 * ty.length());
            set!(out, start_value = start.to_string(), increment = increment.to_string());
            set!(out, minimum_value = min.to_string(), maximum_value = max.to_string());
            set!(out, cycle_option = yes_or_no(cycle));
        }
    }

    pub(super) fn standard_constraints(&self, out: &mut Output) {
        for (table, constraint) in self.visible_constraints(BEYOND_READING) {
            self.start_table_row(table, out);
            self.name_constraint(table, constraint, out);
            let (kind, deferral) = match constraint {
                Constraint::Key(index) if index.kind == IndexKind::PrimaryKey => {
                    ("PRIMARY KEY", None)
                }
                Constraint::Key(index) => {
                    set!(out, nulls_distinct = yes_or_no(index.nulls_distinct));
                    ("UNIQUE", None)
                }
                Constraint::Check(_) => ("CHECK", None),
                Constraint::Foreign(key) => ("FOREIGN KEY", Some(key.deferral)),
                Constraint::Trigger(_) => unreachable!("the standard has no such constraint"),
            };
            let deferral = deferral.unwrap_or(Deferral::NotDeferrable);
            set!(
                out,
                constraint_type = kind,
                is_deferrable = yes_or_no(deferral != Deferral::NotDeferrable)
            );
            set!(out, initially_deferred = yes_or_no(deferral == Deferral::InitiallyDeferred));
        }
    }

    /// Where in the parent's unique key a foreign key's column leads.
    fn place_in_parent(&self, key: &ForeignKey, at: usize) -> Option<usize> {
        let parts = &self.listing.index(key.parent_index)?.1.parts;
        Some(1 + parts.iter().position(|part| part.column() == Some(key.parent_columns[at]))?)
    }

    pub(super) fn standard_key_columns(&self, out: &mut Output) {
        let keys = self
            .visible_constraints(Privileges::ALL_ON_COLUMN)
            .filter(|(_, it)| !matches!(it, Constraint::Check(_)));
        for (table, constraint) in keys {
            for (at, column) in constraint.columns().into_iter().enumerate() {
                self.start_table_row(table, out);
                self.name_constraint(table, constraint, out);
                set!(out, column_name = &table.columns[column].name, ordinal_position = at + 1);
                if let Constraint::Foreign(key) = constraint {
                    set!(out, position_in_unique_constraint = self.place_in_parent(key, at));
                }
            }
        }
    }

    /// For a foreign key, these are the columns that it refers to.
    pub(super) fn standard_constrained_columns(&self, out: &mut Output) {
        for (table, constraint) in self.each_constraint() {
            let (used, columns) = match constraint {
                Constraint::Foreign(key) => (
                    self.listing.whole(key.parent).and_then(|it| it.table(key.parent)),
                    key.parent_columns.clone(),
                ),
                _ => (Some(table), constraint.columns()),
            };
            let Some(used) = used.filter(|it| self.is_own(it)) else { continue };
            for column in columns {
                self.start_table_row(used, out);
                self.name_constraint(table, constraint, out);
                set!(out, column_name = &used.columns[column].name);
            }
        }
    }

    pub(super) fn standard_foreign_keys(&self, out: &mut Output) {
        for (table, constraint) in self.visible_constraints(BEYOND_READING) {
            let Constraint::Foreign(key) = constraint else { continue };
            row!(out, match_option = if key.match_full { "FULL" } else { "NONE" });
            set!(
                out,
                update_rule = action_name(key.on_update),
                delete_rule = action_name(key.on_delete)
            );
            self.name_constraint(table, constraint, out);
            if let Some((parent, index)) = self.listing.constraint(key.parent_index + 1) {
                set!(out, unique_constraint_schema = self.names.schema(parent.schema));
                set!(out, unique_constraint_name = index.name());
            }
        }
    }

    pub(super) fn standard_checks(&self, out: &mut Output) {
        self.standard_domain_checks(out);
        for (table, constraint) in self.each_constraint().filter(|(table, _)| self.is_own(table)) {
            if let Constraint::Check(check) = constraint {
                row!(
                    out,
                    check_clause =
                        format!("({})", enclosed(&self.expression_text(table, &check.expression)))
                );
                self.name_constraint(table, constraint, out);
            }
        }
    }
}
