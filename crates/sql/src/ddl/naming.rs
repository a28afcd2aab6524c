//! The names that PostgreSQL makes up for indexes, constraints and sequences.

use baton_catalog::{Relation, Table};
use baton_transactions::Sight;
use baton_values::Result;

use super::Draft;

const MAX_NAME_BYTES: usize = 63;

/// `table_columns_label`, with the longer of the first two cut until it fits.
pub(super) fn compose(table: &str, columns: &str, label: &str) -> String {
    let room = MAX_NAME_BYTES - label.len() - if columns.is_empty() { 1 } else { 2 };
    let (mut first, mut second) = (table.len(), columns.len());
    while first + second > room {
        *if first > second { &mut first } else { &mut second } -= 1;
    }
    let table = &table[..table.floor_char_boundary(first)];
    match &columns[..columns.floor_char_boundary(second)] {
        "" => format!("{table}_{label}"),
        columns => format!("{table}_{columns}_{label}"),
    }
}

pub(super) fn has_constraint(table: &Table, name: &str) -> bool {
    table.constraints().any(|(own, _)| own == name)
}

impl Draft<'_> {
    /// A name that the table does not use. That of a check or a foreign key also differs from the
    /// schema's other constraints, since `information_schema` knows them by name alone. Any other
    /// differs from the schema's relations.
    pub(super) async fn unused_name(&self, columns: &[String], label: &str) -> Result<String> {
        // Later ones would be cut off anyway.
        let numbered = columns.iter().take(MAX_NAME_BYTES).enumerate().map(|(at, name)| {
            match columns[..at].iter().filter(|earlier| *earlier == name).count() {
                0 => name.clone(),
                repeats => format!("{name}{repeats}"),
            }
        });
        let (table, columns) = (&self.table, numbered.collect::<Vec<_>>().join("_"));
        let mut name = compose(&table.name, &columns, label);
        let (access, mut attempt) = (&self.env.access, 0);
        let neighbours = match label {
            "check" | "fkey" => Some(access.all_relations(Sight::Latest).await?),
            _ => None,
        };
        let has = |other: &Relation, name: &str| {
            matches!(other, Relation::Table(other)
                if other.schema == table.schema && other.oid != table.oid && has_constraint(other, name))
        };
        while has_constraint(table, &name)
            || table.indexes.iter().any(|index| index.name == name)
            || match &neighbours {
                Some(all) => all.iter().any(|other| has(other, &name)),
                None => access.name_is_taken(table.schema, &name).await?,
            }
        {
            self.env.pace().await?;
            attempt += 1;
            name = compose(&table.name, &columns, &format!("{label}{attempt}"));
        }
        Ok(name)
    }

    pub(super) fn column_names(&self, columns: &[usize]) -> Vec<String> {
        columns.iter().map(|&at| self.table.columns[at].name.clone()).collect()
    }
}
