//! `pg_depend`, by which `pg_dump` orders its output.

use std::collections::BTreeSet;

use baton_catalog::{ColumnDefault, Language, PLPGSQL_EXTENSION, Relation, StoredSql};
use baton_query::{Holder, Speller};
use baton_values::{Oid, Type};

use super::Source;
use super::listing::{Constraint, columns_of};
use super::relations::row_type;
use super::routines::language_oid;
use super::table::{Output, class, row, set};

/// A catalog, an OID in it, and a column's number or else zero.
type Object = (&'static str, Oid, usize);

fn whole(relation: Oid) -> Object {
    ("pg_class", relation, 0)
}

fn type_of(oid: Oid) -> Object {
    ("pg_type", oid, 0)
}

fn depends(out: &mut Output, object: Object, on: Object, kind: &str) {
    row!(out, classid = class(object.0), objid = object.1, objsubid = object.2, deptype = kind);
    set!(out, refclassid = class(on.0), refobjid = on.1, refobjsubid = on.2);
}

fn array_depends(out: &mut Output, element: Oid) {
    depends(out, type_of(element + 1), type_of(element), "i");
}

impl Source<'_> {
    pub(super) fn dependencies(&self, out: &mut Output) {
        self.dependencies_of_types(out);
        self.dependencies_in_directory(out);
        self.dependencies_of_code(out);
        self.dependencies_of_parts(out);
        self.dependencies_of_views(out);
    }

    /// `needed` are like [`StoredSql::objects`].
    fn needs(&self, out: &mut Output, object: Object, needed: impl IntoIterator<Item = Oid>) {
        let directory = &self.names.directory;
        for oid in BTreeSet::from_iter(needed) {
            let on = match self.listing.relation(oid) {
                _ if directory.role(oid).is_some() => continue,
                _ if directory.schema(oid).is_some() => ("pg_namespace", oid, 0),
                _ if directory.has(oid) => type_of(oid),
                _ if self.listing.routine(oid).is_some() => ("pg_proc", oid, 0),
                Some(Relation::Composite(_)) => type_of(Type::Composite(oid).oid()),
                Some(relation)
                    if object.0 == "pg_proc"
                        && let Some(ty) = row_type(relation) =>
                {
                    type_of(ty)
                }
                _ => whole(oid),
            };
            depends(out, object, on, "n");
        }
    }

    fn dependencies_of_types(&self, out: &mut Output) {
        for relation in self.scope.iter().filter(|it| !matches!(it, Relation::Virtual(_))) {
            let (own, row_type) = (whole(relation.oid), Type::Composite(relation.oid).oid());
            self.needs(out, own, [relation.schema]);
            for (number, column) in (1..).zip(columns_of(relation).iter()) {
                if column.declared().object().is_some() {
                    depends(
                        out,
                        ("pg_class", relation.oid, number),
                        type_of(column.declared().oid()),
                        "n",
                    );
                }
            }
            match relation {
                Relation::Sequence(_) => continue,
                Relation::Composite(_) => depends(out, own, type_of(row_type), "i"),
                _ => depends(out, type_of(row_type), own, "i"),
            }
            array_depends(out, row_type);
        }
    }

    fn dependencies_in_directory(&self, out: &mut Output) {
        for found in self.share(&self.names.directory.enums) {
            self.needs(out, type_of(found.oid), [found.schema]);
            array_depends(out, found.oid);
        }
        for domain in self.share(&self.names.directory.domains) {
            self.needs(out, type_of(domain.oid), domain.objects().chain([domain.schema]));
            array_depends(out, domain.oid);
        }
        for (domain, check) in self.each_domain_check() {
            depends(out, ("pg_constraint", check.oid, 0), type_of(domain.oid), "a");
            self.needs(out, ("pg_constraint", check.oid, 0), check.expression.objects());
        }
        if !self.is_first {
            return;
        }
        let language = ("pg_language", language_oid(Language::PlPgSql), 0);
        depends(out, language, ("pg_extension", PLPGSQL_EXTENSION, 0), "e");
        for trigger in &self.names.directory.event_triggers {
            self.needs(out, ("pg_event_trigger", trigger.oid, 0), [trigger.function]);
        }
        for extension in &self.names.directory.extensions {
            self.needs(out, ("pg_extension", extension.oid, 0), [extension.schema]);
        }
    }

    fn dependencies_of_code(&self, out: &mut Output) {
        for routine in self.routines {
            if let Some(extension) = routine.extension {
                depends(out, ("pg_proc", routine.oid, 0), ("pg_extension", extension, 0), "e");
            }
            self.needs(out, ("pg_proc", routine.oid, 0), routine.objects().chain([routine.schema]));
            for sql in routine.statements() {
                self.needs_keys(out, ("pg_proc", routine.oid, 0), sql, Holder::Body(routine));
            }
        }
        for (table, policy) in self.each_policy() {
            depends(out, ("pg_policy", policy.oid, 0), whole(table.oid), "a");
            self.needs(out, ("pg_policy", policy.oid, 0), policy.objects());
            for sql in policy.expressions() {
                self.needs_keys(out, ("pg_policy", policy.oid, 0), sql, Holder::Policy(table));
            }
        }
        for (relation, trigger) in self.each_trigger() {
            let object = ("pg_trigger", trigger.oid, 0);
            let in_condition = trigger.condition.iter().flat_map(StoredSql::objects);
            depends(out, object, whole(relation.oid), "a");
            self.needs(out, object, in_condition.chain([trigger.function]));
            if let Relation::Table(table) = relation
                && let Some(origin) = table.origin_of(trigger.oid)
            {
                depends(out, object, ("pg_trigger", origin, 0), "P");
                depends(out, object, whole(table.oid), "S");
            }
            if trigger.deferral.is_some() {
                depends(out, ("pg_constraint", trigger.oid + 1, 0), object, "i");
            }
        }
    }

    fn dependencies_of_parts(&self, out: &mut Output) {
        for sequence in self.each_sequence() {
            if let Some((table, at)) = sequence.owned_by {
                let kind = if self.is_identity(sequence) { "i" } else { "a" };
                depends(out, whole(sequence.oid), ("pg_class", table, at + 1), kind);
            }
        }
        for (oid, (table, number, default)) in self.numbered_defaults() {
            let kind = if matches!(default, ColumnDefault::Generated(_)) { "i" } else { "a" };
            depends(out, ("pg_attrdef", oid, 0), ("pg_class", table.oid, number), kind);
            let sql = table.columns[number - 1].expression();
            self.needs(out, ("pg_attrdef", oid, 0), sql.into_iter().flat_map(StoredSql::objects));
            if let ColumnDefault::Sequence { sequence, .. } = default {
                depends(out, ("pg_attrdef", oid, 0), whole(*sequence), "n");
            }
        }
        for (table, index) in self.each_index() {
            if index.is_constraint() {
                depends(out, whole(index.oid), ("pg_constraint", index.oid + 1, 0), "i");
                continue;
            }
            self.needs(out, whole(index.oid), index.expressions().flat_map(StoredSql::objects));
            for at in &index.columns_used {
                depends(out, whole(index.oid), ("pg_class", table.oid, at + 1), "a");
            }
        }
        for (table, constraint) in self.each_constraint() {
            let object = ("pg_constraint", constraint.oid(), 0);
            for at in constraint.columns() {
                depends(out, object, ("pg_class", table.oid, at + 1), "a");
            }
            if let Constraint::Check(check) = constraint {
                self.needs(out, object, check.expression.objects());
            }
            if let Constraint::Foreign(key) = constraint {
                depends(out, object, whole(key.parent_index), "n");
                for at in &key.parent_columns {
                    depends(out, object, ("pg_class", key.parent, at + 1), "n");
                }
            }
        }
    }

    fn dependencies_of_views(&self, out: &mut Output) {
        for view in self.each_view() {
            let rule = ("pg_rewrite", view.oid + 1, 0);
            depends(out, rule, whole(view.oid), "i");
            self.needs(out, rule, view.query.objects());
            for &source in &view.sources {
                let named = view.query.sources().filter(|it| it.oid == source);
                let read = named.flat_map(|it| &it.columns).filter(|column| column.is_read);
                let mut numbers: BTreeSet<_> = read.map(|column| column.position + 1).collect();
                // As in PostgreSQL, the whole relation is listed only if none of its columns is.
                numbers.extend(numbers.is_empty().then_some(0));
                numbers
                    .into_iter()
                    .for_each(|it| depends(out, rule, ("pg_class", source, it), "n"));
            }
            self.needs_keys(out, rule, &view.query, Holder::View);
        }
    }

    /// A query that groups by a primary key may select the table's other columns, and an upsert may
    /// name a constraint.
    fn needs_keys(&self, out: &mut Output, object: Object, sql: &StoredSql, holder: Holder) {
        // Neither can be written without its keyword, which spares most texts the binding.
        let text = sql.text.to_ascii_lowercase();
        if !text.contains("group") && !text.contains("constraint") {
            return;
        }
        match Speller::new(self.env, self, self.listing, sql, holder) {
            Ok(it) => {
                it.keys().for_each(|key| depends(out, object, ("pg_constraint", key + 1, 0), "n"))
            }
            Err(error) => self.failure.set(Some(error)),
        }
    }
}
