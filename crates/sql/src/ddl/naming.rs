//! The names that PostgreSQL makes up for indexes, constraints and sequences.

use baton_catalog::Table;
use baton_values::Result;

use super::Draft;

const MAX_NAME_BYTES: usize = 63;

/// `table_columns_label`, with the longer of the first two cut until it fits.
fn compose(table: &str, columns: &str, label: &str) -> String {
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
    /// A name that no relation of the schema and no constraint of the table has.
    pub(super) async fn unused_name(&self, columns: &[String], label: &str) -> Result<String> {
        let numbered = columns.iter().enumerate().map(|(at, name)| {
            match columns[..at].iter().filter(|earlier| *earlier == name).count() {
                0 => name.clone(),
                repeats => format!("{name}{repeats}"),
            }
        });
        let (table, columns) = (&self.table, numbered.collect::<Vec<_>>().join("_"));
        let mut name = compose(&table.name, &columns, label);
        let mut attempt = 0;
        while has_constraint(table, &name)
            || table.indexes.iter().any(|index| index.name == name)
            || self.env.access.name_is_taken(table.schema, &name).await?
        {
            attempt += 1;
            name = compose(&table.name, &columns, &format!("{label}{attempt}"));
        }
        Ok(name)
    }

    pub(super) fn column_names(&self, columns: &[usize]) -> Vec<String> {
        columns.iter().map(|&at| self.table.columns[at].name.clone()).collect()
    }
}
