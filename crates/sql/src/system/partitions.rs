//! The catalogs of partitions, and the texts of their keys and bounds.

use baton_catalog::{Index, PartitionBound, Strategy, Table, spell_constant};
use baton_values::{Oid, Value, quote_ident};

use super::listing::Listing;
use super::table::{Output, row, set, vector};
use super::{Source, types};

impl Listing {
    pub fn partition_family(&self, oid: Oid) -> Vec<Oid> {
        if let Some((table, _)) = self.index(oid) {
            let Some(root) = table.origin_of(oid).or(table.partitioning.as_ref().map(|_| oid))
            else {
                return Vec::new();
            };
            let tables =
                self.partition_family(table.oid).into_iter().filter_map(|it| self.table(it));
            let parts = tables.filter_map(|it| Some(it.indexes[it.index_for(root)?].oid));
            return std::iter::once(root).chain(parts).collect();
        }
        let root =
            self.table(oid).and_then(|it| it.partition_of.as_ref()).map_or(oid, |of| of.parent);
        let parent = self.table(root).filter(|it| it.partitioning.is_some());
        let family = Vec::from_iter(parent.into_iter().flat_map(|it| it.with_partitions()));
        if family.contains(&oid) { family } else { Vec::new() }
    }
}

impl Source<'_> {
    pub(super) fn partitioned_tables(&self, out: &mut Output) {
        for table in self.each_table() {
            let Some(by) = &table.partitioning else { continue };
            let key = &table.columns[by.column];
            row!(out, partrelid = table.oid, partnatts = 1, partattrs = vector([by.column + 1]));
            set!(out, partstrat = if by.strategy == Strategy::Range { "r" } else { "l" });
            set!(out, partdefid = by.default_partition().unwrap_or(0));
            set!(out, partclass = vector([types::operator_class(key.ty)]));
            set!(out, partcollation = vector([self.collation_of(key)]));
        }
    }

    pub(super) fn inheritance(&self, out: &mut Output) {
        for table in self.each_table() {
            let parent = table.partition_of.as_ref().and_then(|of| self.listing.table(of.parent));
            let Some(parent) = parent else { continue };
            row!(out, inhrelid = table.oid, inhparent = parent.oid, inhseqno = 1);
            set!(
                out,
                inhdetachpending =
                    parent.partitioning.as_ref().is_some_and(|by| by.is_leaving(table.oid))
            );
            for index in &table.indexes {
                if let Some(origin) = table.origin_of(index.oid) {
                    row!(out, inhrelid = index.oid, inhparent = origin, inhseqno = 1);
                }
            }
        }
    }

    /// Whether each of the table's partitions has its part of an index.
    pub(super) fn is_complete(&self, table: &Table, index: &Index) -> bool {
        table
            .partitions()
            .all(|oid| self.listing.table(oid).is_some_and(|it| it.index_for(index.oid).is_some()))
    }

    pub(super) fn partition_key_text(&self, table: Oid) -> Option<String> {
        let table = self.listing.whole(table)?.table(table)?;
        let by = table.partitioning.as_ref()?;
        let strategy = if by.strategy == Strategy::Range { "RANGE" } else { "LIST" };
        Some(format!("{strategy} ({})", quote_ident(&table.columns[by.column].name)))
    }

    pub(super) fn bound_text(&self, table: &Table) -> Option<String> {
        let of = table.partition_of.as_ref()?;
        let ty = table.columns[of.column].ty;
        let spell = |value: &Value| {
            if value.is_null() {
                return "NULL".to_owned();
            }
            let text = spell_constant(self.env, ty, value, false);
            if text.starts_with('\'') { spell_constant(self.env, ty, value, true) } else { text }
        };
        let end = |value: &Option<Value>, open: &str| value.as_ref().map_or(open.into(), spell);
        Some(match &of.bounds[..] {
            [PartitionBound { values, from, to }] if !of.is_default => match values.is_empty() {
                true => format!(
                    "FOR VALUES FROM ({}) TO ({})",
                    end(from, "MINVALUE"),
                    end(to, "MAXVALUE")
                ),
                false => format!(
                    "FOR VALUES IN ({})",
                    Vec::from_iter(values.iter().map(spell)).join(", ")
                ),
            },
            _ => "DEFAULT".to_owned(),
        })
    }

    pub(super) fn partition_condition_text(&self, table: Oid) -> Option<String> {
        self.listing.whole(table)?.table(table)?.bound_condition(self.env)
    }
}
