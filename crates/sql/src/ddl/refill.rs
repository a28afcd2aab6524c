//! Brings a table's rows and indexes into line with the columns that a statement has changed.
//!
//! All of a statement's new types and new columns share one rewrite, as in PostgreSQL. So each
//! `USING` reads the old row, and a row's new columns are filled together.

use std::sync::Arc;

use baton_catalog::{Check, IndexPart, Key, Meaning, StoredSql, Table};
use baton_query::{Expression, Purpose};
use baton_values::{Reshape, Result, SqlError, Type, Value};

use super::Draft;
use crate::environment::Environment;

/// What is still to be done to the stored rows.
#[derive(Default)]
pub(super) struct Refill {
    /// The columns whose values change with their types. Each expression reads the old row.
    pub conversions: Vec<(usize, Expression)>,
    /// The new columns whose values differ from row to row. Each expression reads the new row.
    pub fills: Vec<(usize, Expression)>,
    /// The positions of the indexes that compute something else now.
    pub indexes: Vec<usize>,
    /// The checks that the rows may no longer pass.
    pub checks: Vec<Check>,
    /// Whether a new column forbids NULL, and has no value in the old rows.
    pub lacks_values: bool,
    /// The columns that the statement drops, and a conversion reads.
    dropped: Vec<usize>,
    /// A change of a row type that the table holds, with the types of its columns.
    reshape: Option<(Reshape, Vec<Type>)>,
    /// The columns that name functions by the OIDs of an earlier release.
    translated: Vec<usize>,
}

impl Refill {
    pub fn reshaping(reshape: Reshape, types: Vec<Type>) -> Self {
        Self { reshape: Some((reshape, types)), ..Self::default() }
    }

    pub fn translating(translated: Vec<usize>) -> Self {
        Self { translated, ..Self::default() }
    }

    /// Turns an old row into a new one.
    pub async fn apply(&self, env: &Environment, row: &mut [Value]) -> Result<()> {
        if let Some((reshape, types)) = &self.reshape {
            for (value, ty) in row.iter_mut().zip(types) {
                assert!(reshape.apply(value, *ty), "the field of a stored row keeps its type");
            }
        }
        self.translated.iter().for_each(|&at| super::upgrade::functions::translate(&mut row[at]));
        let mut converted = Vec::with_capacity(self.conversions.len());
        for (at, conversion) in &self.conversions {
            converted.push((*at, conversion.eval(env, row).await?));
        }
        for (at, value) in converted {
            row[at] = value;
        }
        self.dropped.iter().for_each(|&at| row[at] = Value::Null);
        for (at, fill) in &self.fills {
            row[*at] = fill.eval(env, row).await?;
        }
        Ok(())
    }
}

impl Draft<'_> {
    /// `original` is the table before the statement, and `stored` the table after its drops.
    pub(super) async fn refill(
        &mut self,
        mut refill: Refill,
        original: &Table,
        mut stored: Table,
    ) -> Result<()> {
        if refill.conversions.is_empty() && refill.fills.is_empty() {
            refill.indexes.sort_unstable();
            refill.indexes.dedup();
            for &index in &refill.indexes {
                self.rebuild_index(index).await?;
            }
        } else {
            let (fills, converts) = (!refill.fills.is_empty(), !refill.conversions.is_empty());
            super::events::before_rewrite(self.env, original.oid, fills, converts).await?;
            let read = refill.conversions.iter().flat_map(|(_, conversion)| conversion.columns());
            refill.dropped = read.filter(|at| stored.columns[*at].dropped).collect();
            // Dropping the primary key has rewritten the rows, and left those columns out.
            if !refill.dropped.is_empty() && stored.tree != original.tree {
                return Err(SqlError::unsupported(
                    "dropping a primary key, and a column that USING reads, in one statement",
                ));
            }
            for &at in &refill.dropped {
                stored.columns[at] = original.columns[at].clone();
            }
            stored.columns.extend_from_slice(&self.table.columns[stored.columns.len()..]);
            self.rewrite(&Arc::new(stored), Some(&refill)).await?;
            refill.lacks_values = false;
        }
        if refill.lacks_values || !refill.checks.is_empty() {
            self.verify_rows(&refill.checks).await?;
        }
        Ok(())
    }

    /// A check or an index that reads the whole row reads other columns once one comes or goes.
    /// This notes which, and returns the positions of those indexes, whose entries are now wrong.
    pub(super) async fn follow_whole_rows(&mut self) -> Result<Vec<usize>> {
        let (table, mut changed) = (self.snapshot(), Vec::new());
        for (at, check) in table.checks.iter().enumerate() {
            if may_read_whole_row(&check.expression) {
                let bound = self.bind(&check.expression, Purpose::Check, None).await?;
                self.table.checks[at].columns_used = bound.columns();
            }
        }
        for (at, index) in table.indexes.iter().enumerate() {
            if !index.expressions().any(may_read_whole_row) {
                continue;
            }
            let mut used = index.include.clone();
            for IndexPart { key, .. } in &index.parts {
                used.extend(match key {
                    Key::Column(column) => vec![*column],
                    Key::Expression { sql, .. } => {
                        self.bind(sql, Purpose::IndexKey, None).await?.columns()
                    }
                });
            }
            if let Some(sql) = &index.predicate {
                used.extend(self.bind(sql, Purpose::IndexPredicate, None).await?.columns());
            }
            used.sort_unstable();
            used.dedup();
            if used != index.columns_used {
                self.table.indexes[at].columns_used = used;
                changed.push(at);
            }
        }
        Ok(changed)
    }
}

/// `table.*` leaves no mark where it stands for one value, so the text is searched too.
pub(super) fn may_read_whole_row(sql: &StoredSql) -> bool {
    sql.marks().iter().any(|mark| matches!(mark.meaning, Meaning::OwnTable | Meaning::Star(_)))
        || sql.binding.is_some() && sql.text.contains('.') && sql.text.contains('*')
}
