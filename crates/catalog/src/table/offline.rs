//! The bytes of rows and index entries, for a database that is made without running.

use baton_values::{Context, Result, SqlError, Value, encode_row};

use super::IndexExpressions;
use super::layout::{self, Entry};
use crate::{Key, Table};

/// Encodes the entries of one tree of a table, each in the room of the last.
pub struct EntryEncoder<'t> {
    table: &'t Table,
    index: Option<usize>,
    entry: Entry,
}

impl<'t> EntryEncoder<'t> {
    /// For `table.indexes[index]`, or else the table's own tree. The table must have a primary key,
    /// and the index no expression or predicate, since those need a session.
    pub fn new(table: &'t Table, index: Option<usize>) -> Self {
        let is_plain = index.map(|at| &table.indexes[at]).is_none_or(|index| {
            index.predicate.is_none()
                && index.parts.iter().all(|it| matches!(it.key, Key::Column(_)))
        });
        assert!(is_plain && table.clustered().is_some(), "these entries need a session");
        Self { table, index, entry: Entry::default() }
    }

    /// The key and the value that `row` has in the tree.
    pub fn encode(&mut self, row: &[Value]) -> Result<(&[u8], &[u8])> {
        assert_eq!(row.len(), self.table.columns.len(), "a row is as wide as its table");
        let row_key = layout::row_key(self.table, row).expect("the table has a primary key");
        match self.index {
            Some(at) => {
                layout::make_entry(self.table, at, &row_key, row, &NoExpressions, &mut self.entry)?;
            }
            None => {
                self.entry.key = row_key;
                self.entry.value.clear();
                encode_row(row, &mut self.entry.value);
            }
        }
        Ok((&self.entry.key, &self.entry.value))
    }
}

/// An index of plain columns never asks it anything.
struct NoExpressions;

impl IndexExpressions for NoExpressions {
    fn context(&self) -> &dyn Context {
        unreachable!("no value is spelled")
    }

    fn may_show(&self, _: &Table) -> bool {
        false
    }

    fn naming(&self, _: &Table, error: SqlError) -> SqlError {
        error
    }

    fn part(&self, _: usize, _: usize, _: &[Value]) -> Result<Value> {
        unreachable!("every part is a column")
    }

    fn predicate(&self, _: usize, _: &[Value]) -> Result<bool> {
        unreachable!("the index is not partial")
    }
}
