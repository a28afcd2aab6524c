//! Inserts many rows at once: tree by tree, each in the order of its keys.

use baton_transactions::Inserted;
use baton_values::{SqlError, Value, encode_row};

use super::{IndexExpressions, RowKey, Rows, inverted, layout};
use crate::{IndexState, to_sql_error};

/// How many entries of an inverted index are sorted and inserted together.
const MOST_INVERTED: usize = 1 << 14;

/// Why one of several rows could not be inserted.
#[derive(Debug)]
pub struct Refused {
    /// Its position among them.
    pub row: usize,
    pub error: SqlError,
}

/// The entries for one tree, end to end in one buffer.
#[derive(Default)]
struct Entries {
    bytes: Vec<u8>,
    /// Each one's row, where its key and its value start, and where it ends.
    bounds: Vec<[usize; 4]>,
}

impl Entries {
    fn push(&mut self, row: usize, key: &[u8], write_value: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        write_value(&mut self.bytes);
        self.bounds.push([row, start, start + key.len(), self.bytes.len()]);
    }

    fn get(&self, &[_, key, value, end]: &[usize; 4]) -> (&[u8], &[u8]) {
        (&self.bytes[key..value], &self.bytes[value..end])
    }
}

impl Rows<'_> {
    /// Does what [`Rows::insert`] would for each row. Of several bad rows, it may name any.
    pub async fn insert_all(
        &self,
        rows: &[Vec<Value>],
        expressions: &dyn IndexExpressions,
    ) -> Result<Vec<RowKey>, Refused> {
        let mut table = Entries::default();
        for (at, row) in rows.iter().enumerate() {
            assert_eq!(row.len(), self.table.columns.len(), "a row is as wide as its table");
            let key = self.table.require_current_keys().and_then(|()| self.new_key(row));
            let key = key.map_err(|error| Refused { row: at, error })?;
            table.push(at, &key, |value| encode_row(row, value));
        }
        self.insert_entries(None, &table, rows, expressions).await?;
        for (index, definition) in self.table.secondary_indexes() {
            let mut entries = Entries::default();
            for (at, (row, bounds)) in rows.iter().zip(&table.bounds).enumerate() {
                let (key, refused) = (table.get(bounds).0, |error| Refused { row: at, error });
                if definition.is_inverted() && definition.state != IndexState::Announced {
                    for entry in inverted::entries(self.table, index, (key, row), expressions)
                        .map_err(refused)?
                    {
                        entry
                            .map(|it| entries.push(at, &it.key, |value| value.extend(&it.value)))
                            .map_err(refused)?;
                        if entries.bounds.len() == MOST_INVERTED {
                            self.insert_entries(
                                Some(index),
                                &std::mem::take(&mut entries),
                                rows,
                                expressions,
                            )
                            .await?;
                        }
                    }
                } else if let Some(entry) =
                    layout::entry(self.table, index, key, row, expressions).map_err(refused)?
                {
                    entries.push(at, &entry.key, |value| value.extend(&entry.value));
                }
            }
            self.insert_entries(Some(index), &entries, rows, expressions).await?;
            if let Some(&[row, ..]) = entries.bounds.first() {
                self.require_trusted(index).map_err(|error| Refused { row, error })?;
            }
        }
        Ok(table.bounds.iter().map(|bounds| table.get(bounds).0.into()).collect())
    }

    /// Inserts into a secondary index, or else into the table itself.
    async fn insert_entries(
        &self,
        index: Option<usize>,
        entries: &Entries,
        rows: &[Vec<Value>],
        expressions: &dyn IndexExpressions,
    ) -> Result<(), Refused> {
        let mut order = entries.bounds.clone();
        // The sort is stable, so of two rows with one key it is the later that is refused.
        order.sort_by(|a, b| entries.get(a).0.cmp(entries.get(b).0));
        let sorted: Vec<_> = order.iter().map(|bounds| entries.get(bounds)).collect();
        let tree = index.map_or(self.table.tree, |at| self.table.indexes[at].tree);
        let mut rest = &sorted[..];
        let outcome = loop {
            match (self.statement.insert_all(tree, &mut rest).await, rest) {
                (Ok(Inserted::Duplicate(_)), [(key, value), others @ ..]) => {
                    match self.claim(tree, key, value).await {
                        Ok(Inserted::Done) => rest = others,
                        outcome => break outcome,
                    }
                }
                (outcome, _) => break outcome.map_err(to_sql_error),
            }
        };
        let Some(&[row, ..]) = order.get(sorted.len() - rest.len()) else {
            return outcome.map(drop).map_err(|error| Refused { row: 0, error });
        };
        let error = match (outcome, index) {
            (Ok(Inserted::Done), _) => unreachable!("a row is left over"),
            (Ok(Inserted::Duplicate(other)), Some(at)) => {
                let taken = self.key_taken(at, rest[0].0, &other, &rows[row], expressions);
                Box::pin(taken).await.unwrap_or_else(|error| error)
            }
            (Ok(Inserted::Duplicate(_)), None) => {
                self.duplicate(self.clustered_at(), &rows[row], expressions)
            }
            (Err(error), _) => error,
        };
        Err(Refused { row, error })
    }
}
