//! Domains and their checks in the catalogs.

use baton_catalog::{Check, Column, Domain};
use baton_query::Holder;
use baton_values::Oid;

use super::Source;
use super::definitions::{check_text, enclosed};
use super::table::{Output, row, set};

impl Source<'_> {
    pub(super) fn each_domain_check(&self) -> impl Iterator<Item = (&Domain, &Check)> {
        let domains = self.names.directory.domains.iter();
        self.share(
            domains.flat_map(|domain| domain.checks.iter().map(move |check| (domain, check))),
        )
    }

    /// A domain that is made with no default takes that of its base, so the lack must show.
    pub(super) fn domain_default_text(&self, domain: &Domain) -> Option<String> {
        let base = domain.base.domain.and_then(|oid| self.names.directory.domain(oid));
        let own = domain.default.as_ref().map(|sql| self.lone_expression_text(sql));
        own.or_else(|| base?.default.as_ref().map(|_| "NULL".into()))
    }

    pub(super) fn domain_check_text(&self, oid: Oid, pretty: bool) -> Option<String> {
        let (domain, check) = self.each_domain_check().find(|(_, check)| check.oid == oid)?;
        Some(check_text(
            check,
            self.held_text(&check.expression, Holder::DomainCheck(domain.base)),
            pretty,
        ))
    }

    /// Their rows of `pg_constraint`.
    pub(super) fn domain_constraints(&self, out: &mut Output) {
        for (domain, check) in self.each_domain_check() {
            row!(out, oid = check.oid, conname = &check.name, connamespace = domain.schema);
            set!(out, contype = "c", contypid = domain.oid, convalidated = check.validated);
            set!(out, confupdtype = " ", confdeltype = " ", confmatchtype = " ");
            let holder = Holder::DomainCheck(domain.base);
            set!(out, conbin = self.tree(|| Some(self.held_text(&check.expression, holder))));
        }
    }

    pub(super) fn name_domain(&self, domain: &Domain, out: &mut Output) {
        set!(out, domain_catalog = &self.env.database.name, domain_name = &domain.name);
        set!(out, domain_schema = self.names.schema(domain.schema));
    }

    pub(super) fn standard_domains(&self, out: &mut Output) {
        for domain in self.share(&self.names.directory.domains) {
            let default = self.domain_default_text(domain);
            row!(out, domain_default = default.as_deref().map(enclosed));
            self.name_domain(domain, out);
            self.name_type(domain.base, "", out);
            self.describe_type(
                &Column { collation: domain.collation, ..Column::of("", domain.base) },
                out,
            );
        }
    }

    /// Their rows of `domain_constraints` or of `check_constraints`.
    pub(super) fn standard_domain_checks(&self, out: &mut Output) {
        let shows_text = out.name() == "check_constraints";
        for (domain, check) in
            self.each_domain_check().filter(|(it, _)| !shows_text || self.is_own(it))
        {
            row!(
                out,
                constraint_schema = self.names.schema(domain.schema),
                constraint_name = &check.name
            );
            if shows_text {
                let condition =
                    enclosed(&self.held_text(&check.expression, Holder::DomainCheck(domain.base)));
                set!(out, check_clause = format!("({condition})"));
            } else {
                self.name_domain(domain, out);
            }
        }
    }

    pub(super) fn standard_domain_usage(&self, out: &mut Output) {
        for relation in self.each_table_or_view() {
            for column in relation.row_columns().unwrap_or_default() {
                let domain = column.domain.and_then(|oid| self.names.directory.domain(oid));
                if let Some(domain) = domain.filter(|domain| self.is_own(domain)) {
                    self.start_table_row(relation, out);
                    self.name_domain(domain, out);
                    set!(out, column_name = &column.name);
                }
            }
        }
    }
}
