//! Inserts that report the row which has their key, for `ON CONFLICT`.

use std::pin::pin;
use std::sync::Arc;

use baton_transactions::{Direction, Duplicate, Error, Inserted, Sight, Tree};
use baton_values::{Result, Value};

use super::layout::{self, Entry};
use super::{IndexExpressions, KeyRange, RowKey, Rows, Scan, Wanted};
use crate::{IndexState, Key, OrSqlError, Table};

/// The row that an `INSERT ... ON CONFLICT` ran into. It is not locked.
#[derive(Clone, Debug)]
pub struct Conflict {
    /// Reach it with [`Sight::Occupant`]. If it is gone by then, try the insert again.
    pub key: RowKey,
    /// This very statement wrote it.
    pub already_written: bool,
    /// Above read committed, it is newer than the snapshot, and the statement must fail.
    pub after_snapshot: bool,
}

impl Rows<'_> {
    /// Like [`Rows::insert`], but a duplicate in one of `arbiters`, which are positions in
    /// `Table::indexes`, is reported, and nothing is inserted.
    pub async fn try_insert(
        &self,
        row: &[Value],
        arbiters: &[usize],
        expressions: &dyn IndexExpressions,
    ) -> Result<Result<Vec<u8>, Conflict>> {
        let (table, key) = (self.table, self.new_key(row)?);
        table.require_current_keys()?;
        let mut contested = Vec::new();
        for &at in arbiters {
            let tree = table.indexes[at].tree;
            let entry = match tree == table.tree {
                true => Some(Entry { key: key.clone(), value: Vec::new() }),
                false if self.unique_values(at, row, expressions)?.is_none() => None,
                false => layout::entry(table, at, &key, row, expressions)?,
            };
            if let Some(entry) = entry {
                self.require_trusted(at)?;
                contested.push((tree, entry));
            }
        }
        // To give a key back takes a rollback, so none is taken before the arbiters have been seen free.
        let needs_look = !matches!(contested[..], [(tree, _)] if tree == table.tree);
        if needs_look && let Some(conflict) = self.find_conflict(&contested).await? {
            return Ok(Err(conflict));
        }
        // Invariant: every insert takes its keys in the order of `Table::trees`. Two statements that store
        // the same row would otherwise each wait for a key that the other has taken.
        let own = Entry { key: key.clone(), value: layout::encode_any(table, row).await };
        let mut entries = vec![(None, table.tree, own)];
        for (at, index) in table.secondary_indexes().filter(|(_, index)| index.is_unique()) {
            let entry = layout::entry(table, at, &key, row, expressions)?;
            entries.extend(entry.map(|entry| (Some(at), index.tree, entry)));
        }
        let transaction = self.statement.transaction();
        let unclaimed = (needs_look && !contested.is_empty()).then(|| transaction.savepoint());
        for &(at, tree, ref entry) in &entries {
            let is_arbiter = contested.extract_if(.., |it| it.0 == tree).count() > 0;
            let Inserted::Duplicate(other) = self.claim(tree, &entry.key, &entry.value).await?
            else {
                at.map_or(Ok(()), |at| self.require_trusted(at))?;
                continue;
            };
            // The row that has this key may have come since the look, and have an arbiter's key too.
            let conflict = match at {
                _ if is_arbiter => self.conflict(tree, entry, other)?,
                _ if let Some(conflict) = self.find_conflict(&contested).await? => conflict,
                None => return Err(self.duplicate(self.clustered_at(), row, expressions)),
                Some(at) => {
                    return Err(
                        Box::pin(self.key_taken(at, &entry.key, &other, row, expressions)).await?
                    );
                }
            };
            if let Some(unclaimed) = &unclaimed {
                Box::pin(transaction.rollback_to(unclaimed)).await.or_sql()?;
            }
            return Ok(Err(conflict));
        }
        let inserting = self.add_entries(&key, row, |index| !index.is_unique(), expressions);
        let keys = || self.keys_between(None, Some((&key, row)), expressions);
        self.statement.writing_side_by_side(keys, pin!(inserting)).await?;
        Ok(Ok(key))
    }

    /// The first row that has one of these keys, once their writers have ended. It takes none of them.
    async fn find_conflict(&self, keys: &[(Tree, Entry)]) -> Result<Option<Conflict>> {
        for (tree, entry) in keys {
            if let Inserted::Duplicate(other) = self.contest(*tree, &entry.key, None).await? {
                return self.conflict(*tree, entry, other).map(Some);
            }
        }
        Ok(None)
    }

    /// A row's values in a unique index, unless it can't conflict there. With a distinct NULL, its entry
    /// ends in the row's key, and so equals that of another row which has the same primary key.
    fn unique_values(
        &self,
        at: usize,
        row: &[Value],
        expressions: &dyn IndexExpressions,
    ) -> Result<Option<Vec<Value>>> {
        let (index, mut values) = (&self.table.indexes[at], Vec::new());
        if index.predicate.is_some() && !expressions.predicate(at, row)? {
            return Ok(None);
        }
        for (number, part) in index.parts.iter().enumerate() {
            let value = match part.key {
                Key::Column(column) => row[column].clone(),
                Key::Expression { .. } => expressions.part(at, number, row)?,
            };
            if value.is_null() && index.nulls_distinct {
                return Ok(None);
            }
            values.push(value);
        }
        Ok(Some(values))
    }

    /// Fails with `40001` if the snapshot shows one of the row's keys in another partition of its parent.
    pub async fn require_unseen_in(
        &self,
        other: &Arc<Table>,
        row: &[Value],
        expressions: &dyn IndexExpressions,
    ) -> Result<()> {
        for (at, index) in self.table.indexes.iter().enumerate().filter(|it| it.1.is_unique()) {
            let twin = self.table.origin_of(index.oid).and_then(|origin| other.index_for(origin));
            if let Some(twin) = twin.filter(|twin| other.indexes[*twin].state == IndexState::Ready)
                && let Some(values) = self.unique_values(at, row, expressions)?
            {
                let (key, forward) =
                    (Some(KeyRange::with_prefix(twin, &values)), Direction::Forward);
                let mut rows =
                    Scan::new(other, self.statement, key, forward, Sight::Snapshot, Wanted::NONE);
                if rows.next_into(&mut vec![Value::Null; other.columns.len()]).await? {
                    return Err(Error::ConcurrentUpdate).or_sql();
                }
            }
        }
        Ok(())
    }

    fn conflict(&self, tree: Tree, entry: &Entry, other: Duplicate) -> Result<Conflict> {
        let Duplicate { value, already_written, after_snapshot } = other;
        let key = match tree == self.table.tree {
            true => entry.key[..].into(),
            false => layout::read_entry(&entry.key, &value)?.0,
        };
        Ok(Conflict { key, already_written, after_snapshot })
    }
}
