//! Inserts, updates and deletes rows, with their index entries and unique checks.
//!
//! Defaults, NOT NULL, CHECK and foreign keys are the caller's business. After an error, part of
//! a row may have been written, so the statement must be rolled back.

use std::pin::pin;

use baton_transactions::{Approach, Change, ComingRange, Duplicate, Found, Inserted, Sight, Tree};
use baton_values::{Result, SqlError, Value, sql_error};

use super::backlog::Upkeep;
use super::layout::{self, Entry};
use super::{IndexExpressions, RowKey, Rows, Wanted, long};
use crate::error::Failure;
use crate::{Index, IndexState, OrSqlError};

/// What to do with a row.
#[derive(Clone, Debug)]
pub enum Edit {
    /// Neither change nor lock it.
    Leave,
    Lock,
    Update(Vec<Value>),
    Delete,
    /// Delete it, since it goes on in another partition. Whoever waits for it gets `40001`.
    Depart,
}

#[derive(Clone, Debug)]
pub enum Modified {
    Updated {
        old: Vec<Value>,
        new: Vec<Value>,
        /// This transaction had written `old`.
        was_own: bool,
    },
    Deleted {
        old: Vec<Value>,
    },
    /// The caller chose [`Edit::Leave`] or [`Edit::Lock`].
    Kept,
    /// The row is gone, or was skipped.
    Absent,
    /// This statement has written the row already.
    AlreadyWritten,
    /// A function or a trigger that the statement called has.
    WrittenByCode,
}

impl Rows<'_> {
    /// Fails with `23505` if a unique index has the row's key. Returns its key in the table's tree.
    pub async fn insert(
        &self,
        row: &[Value],
        expressions: &dyn IndexExpressions,
    ) -> Result<Vec<u8>> {
        self.table.require_current_keys()?;
        let key = self.new_key(row)?;
        let inserting = async {
            self.insert_row(&key, row, expressions).await?;
            self.add_entries(&key, row, |_| true, expressions).await
        };
        let keys = || self.keys_between(None, Some((&key, row)), expressions);
        self.statement.writing_side_by_side(keys, pin!(inserting)).await?;
        Ok(key)
    }

    pub(super) async fn add_entries(
        &self,
        key: &[u8],
        row: &[Value],
        is_due: impl Fn(&Index) -> bool,
        expressions: &dyn IndexExpressions,
    ) -> Result<()> {
        for (at, index) in self.table.secondary_indexes().filter(|(_, index)| is_due(index)) {
            if index.is_inverted() {
                Box::pin(self.invert(at, None, Some((key, row)), expressions)).await?;
            } else if let Some(entry) = layout::entry(self.table, at, key, row, expressions)? {
                self.insert_entry(at, &entry, row, expressions).await?;
            }
        }
        Ok(())
    }

    /// The keys that are still to be written when a row comes, changes or goes, but for an inverted index's.
    /// An entry that can't be made is left out, and fails in its turn.
    pub(super) fn keys_between(
        &self,
        old: Option<(&[u8], &[Value])>,
        new: Option<(&[u8], &[Value])>,
        expressions: &dyn IndexExpressions,
    ) -> Vec<(Tree, Vec<u8>)> {
        let arrival = new.map(|(key, _)| key).filter(|&key| old.is_none_or(|old| old.0 != key));
        let mut keys = Vec::from_iter(arrival.map(|key| (self.table.tree, key.to_vec())));
        for (at, index) in self.table.secondary_indexes().filter(|it| !it.1.is_inverted()) {
            let entry = |(key, row)| layout::entry(self.table, at, key, row, expressions).ok()?;
            let [before, after] = [old, new].map(|side| side.and_then(entry));
            if before != after {
                keys.extend([before, after].into_iter().flatten().map(|it| (index.tree, it.key)));
            }
        }
        keys
    }

    /// Waits for a row's lock and does what `decide` says, in one visit to its leaf. `decide` gets
    /// the newest version, and whether that differs from the one in the snapshot. It may be
    /// called more than once, and its last answer counts. An update of a column for which
    /// `Table::is_key_column` holds needs `RowLock::Update`.
    pub async fn modify(
        &self,
        key: &[u8],
        mut approach: Approach,
        expressions: &dyn IndexExpressions,
        mut decide: impl FnMut(&[Value], bool) -> Result<Edit>,
    ) -> Result<Modified> {
        let table = self.table;
        let (mut key, mut moved) = (RowKey::from_slice(key), false);
        let (mut outcome, mut new_key) = (Modified::Kept, None);
        let codec = super::huge::Codec::new(table);
        loop {
            let found = self.statement.change(table.tree, &key, approach, |current| {
                if let Some(new) = codec.encoded_for(current) {
                    return Ok(Change::Put(new));
                }
                let Some(old) = codec.decode(current)? else { return Ok(Change::Later) };
                let change;
                new_key = None;
                (change, outcome) = match decide(&old, current.changed || moved)? {
                    Edit::Leave => (Change::Leave, Modified::Kept),
                    Edit::Lock => (Change::Lock, Modified::Kept),
                    Edit::Delete => (Change::Delete, Modified::Deleted { old }),
                    Edit::Depart => (Change::Move(self.nowhere()), Modified::Deleted { old }),
                    Edit::Update(new) => {
                        new_key = self.changed_key(&old, &new)?;
                        let put = || codec.put(current, &new);
                        (
                            new_key.clone().map_or_else(put, Change::Move),
                            Modified::Updated { old, new, was_own: current.is_own },
                        )
                    }
                };
                Ok::<_, Failure>(change)
            });
            let found = codec.drive(std::pin::pin!(found)).await;
            match found.map_err(|failure| failure.0)? {
                Found::Row(()) => break,
                Found::Moved(to, sight) => (key, moved, approach.sight) = (to.into(), true, sight),
                Found::AlreadyWritten(step) if self.statement.is_nested(step) => {
                    return Ok(Modified::WrittenByCode);
                }
                Found::AlreadyWritten(_) => return Ok(Modified::AlreadyWritten),
                Found::Absent | Found::Skipped => return Ok(Modified::Absent),
            }
        }
        if let Modified::Updated { old, new, .. } = &outcome {
            table.require_current_keys_for(old, new)?;
        }
        if new_key.is_some() || table.secondary_indexes().next().is_some() {
            Box::pin(self.follow(&key, new_key.as_deref(), &outcome, expressions)).await?;
        }
        Ok(outcome)
    }

    /// Finishes a change of the row at `key`: puts it under its new key, and moves its entries.
    async fn follow(
        &self,
        key: &[u8],
        new_key: Option<&[u8]>,
        outcome: &Modified,
        expressions: &dyn IndexExpressions,
    ) -> Result<()> {
        let (old, new) = match outcome {
            Modified::Updated { old, new, .. } => (&old[..], Some(&new[..])),
            Modified::Deleted { old } => (&old[..], None),
            _ => return Ok(()),
        };
        let moving = self.move_entries((key, old), new_key, new, expressions);
        let new = new.map(|new| (new_key.unwrap_or(key), new));
        let keys = || self.keys_between(Some((key, old)), new, expressions);
        self.statement.writing_side_by_side(keys, pin!(moving)).await
    }

    async fn move_entries(
        &self,
        (key, old): (&[u8], &[Value]),
        new_key: Option<&[u8]>,
        new: Option<&[Value]>,
        expressions: &dyn IndexExpressions,
    ) -> Result<()> {
        if let (Some(new_key), Some(new)) = (new_key, new) {
            self.insert_row(new_key, new, expressions).await?;
        }
        for (at, index) in self.table.secondary_indexes() {
            // Equal values, such as 1.0 and 1.00, give equal keys, but not always equal rows or
            // equal results of an expression.
            if let (Some(new), None) = (new, new_key)
                && index.include.is_empty()
                && index.predicate.is_none()
                && !index.has_expression()
                && index.columns_used.iter().all(|&column| old[column] == new[column])
            {
                continue;
            }
            if index.is_inverted() {
                let new = new.map(|new| (new_key.unwrap_or(key), new));
                Box::pin(self.invert(at, Some((key, old)), new, expressions)).await?;
                continue;
            }
            let before = layout::possible_entry(self.table, at, key, old, expressions)?;
            let after = match new {
                Some(new) => {
                    layout::entry(self.table, at, new_key.unwrap_or(key), new, expressions)?
                }
                None => None,
            };
            if before == after {
                continue;
            }
            if let Some(before) = before {
                self.delete_entry(at, &before).await?;
            }
            if let (Some(after), Some(new)) = (after, new) {
                self.insert_entry(at, &after, new, expressions).await?;
            }
        }
        Ok(())
    }

    /// Gives a row its entry in an index that is being built beside writers, unless one of them
    /// has. The caller holds a lock that keeps the row as it is.
    pub async fn backfill(
        &self,
        at: usize,
        key: &[u8],
        row: &[Value],
        expressions: &dyn IndexExpressions,
    ) -> Result<()> {
        expressions.get_ready(Some(at), row).await?;
        if self.table.indexes[at].is_inverted() {
            return self.invert(at, None, Some((key, row)), expressions).await;
        }
        let Some(entry) = layout::entry(self.table, at, key, row, expressions)? else {
            return Ok(());
        };
        let tree = self.table.indexes[at].tree;
        match self.statement.insert(tree, &entry.key, &entry.value).await.or_sql()? {
            Inserted::Duplicate(other) if other.value != entry.value => {
                Err(self.not_unique(at, row, expressions))
            }
            _ => Ok(()),
        }
    }

    /// Prepares the indexes whose keys begin with a serial value for this node's next range of them.
    #[cold]
    fn cut_indexes(&self, row: &[Value], range: ComingRange) {
        let connection = self.statement.transaction().connection();
        for index in &self.table.indexes {
            if index.parts[0]
                .column()
                .is_some_and(|at| matches!(row[at], Value::Int(it) if it == range.drawn))
            {
                let keys = range.ends.map(|end| layout::key_prefix(index, [&Value::Int(end)]));
                connection.cut_for(range, index.tree, keys);
            }
        }
    }

    pub(super) fn new_key(&self, row: &[Value]) -> Result<Vec<u8>> {
        if let Some(range) = self.statement.transaction().connection().take_coming_range() {
            self.cut_indexes(row, range);
        }
        let parts = self.table.clustered().map_or(&[][..], |key| &key.parts);
        baton_values::check_key(parts.iter().filter_map(|part| Some(&row[part.column()?])))?;
        let Some(key) = layout::whole_row_key(self.table, row) else {
            let database = self.statement.transaction().connection().database();
            return Ok(database.next_row_id().to_be_bytes().into());
        };
        long::check_length(key.len()).map(|()| long::shorten(key))
    }

    /// A key that no row can have. A waiter that follows a move there fails, and so loses no update.
    /// Each is new, since a transaction tells the rows that it has moved apart by their keys.
    fn nowhere(&self) -> Vec<u8> {
        let id = self.statement.transaction().connection().database().next_row_id();
        [&[0xFF; 9][..], &id.to_be_bytes()].concat()
    }

    fn changed_key(&self, old: &[Value], new: &[Value]) -> Result<Option<Vec<u8>>> {
        let Some(key) = self.table.clustered() else { return Ok(None) };
        let mut columns = key.parts.iter().filter_map(|part| part.column());
        columns.any(|column| old[column] != new[column]).then(|| self.new_key(new)).transpose()
    }

    async fn insert_row(
        &self,
        key: &[u8],
        row: &[Value],
        expressions: &dyn IndexExpressions,
    ) -> Result<()> {
        let value = layout::encode_any(self.table, row).await;
        match self.statement.insert(self.table.tree, key, &value).await.or_sql()? {
            Inserted::Done => Ok(()),
            Inserted::Duplicate(_) => Err(self.duplicate(self.clustered_at(), row, expressions)),
        }
    }

    async fn insert_entry(
        &self,
        at: usize,
        entry: &Entry,
        row: &[Value],
        expressions: &dyn IndexExpressions,
    ) -> Result<()> {
        let index = &self.table.indexes[at];
        if index.takes_any_entry() {
            return self.keep_up(at, Upkeep::Insert, entry).await;
        }
        match self.claim(index.tree, &entry.key, &entry.value).await? {
            Inserted::Done => self.require_trusted(at),
            Inserted::Duplicate(other) => {
                Err(Box::pin(self.key_taken(at, &entry.key, &other, row, expressions)).await?)
            }
        }
    }

    /// The error for a row whose key is in a secondary index already. In one that is not trusted,
    /// that may be a stale entry, whose own row is gone or has another key.
    pub(super) async fn key_taken(
        &self,
        at: usize,
        key: &[u8],
        other: &Duplicate,
        row: &[Value],
        expressions: &dyn IndexExpressions,
    ) -> Result<SqlError> {
        if let Err(doubt) = self.require_trusted(at) {
            let holder = layout::read_entry(key, &other.value)?.0;
            let held = match self.get(&holder, Sight::Latest, Wanted::ALL).await? {
                Some(row) if expressions.compute_ahead(Some(at), &row).is_some() => None,
                Some(row) => layout::possible_entry(self.table, at, &holder, &row, expressions)?,
                None => None,
            };
            if held.is_none_or(|held| held.key != key) {
                return Ok(doubt);
            }
        }
        Ok(self.duplicate(at, row, expressions))
    }

    /// Fails if this index may lack a key that a row has, or have one that no row has.
    pub(super) fn require_trusted(&self, at: usize) -> Result<()> {
        let index @ Index { name, .. } = &self.table.indexes[at];
        match index.state {
            IndexState::Doubted => {}
            // A node that has not heard of a late check lets its writers through.
            IndexState::Ready if index.may_be_stale() && index.is_unique() => {}
            _ => return Ok(()),
        }
        let message = format!("unique index \"{name}\" takes no new key until it has been rebuilt");
        Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}")
            .with_detail("The upgrade could not make sure that it agrees with its table.")
            .with_hint("Remove the cause that the node's log names, and run REINDEX."))
    }

    /// Inserts into one of the table's trees.
    pub(super) async fn claim(&self, tree: Tree, key: &[u8], value: &[u8]) -> Result<Inserted> {
        // Each key of a plain index names its row, so that entry is what an earlier release left of it.
        let has_leftovers = |it: &Index| it.tree == tree && !it.is_unique() && it.may_be_stale();
        match self.contest(tree, key, Some(value)).await? {
            Inserted::Duplicate(_) if self.table.indexes.iter().any(has_leftovers) => {
                Ok(Inserted::Done)
            }
            inserted => Ok(inserted),
        }
    }

    /// Finds out whether a key is free, and then inserts the value if there is one. The row that
    /// has the key in an index may be in the middle of a transaction that will free it, so that is
    /// waited for, as in PostgreSQL.
    pub(super) async fn contest(
        &self,
        tree: Tree,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<Inserted> {
        match self.statement.insert_or_probe(tree, key, value).await.or_sql()? {
            Inserted::Duplicate(other) if tree != self.table.tree => {
                let row = layout::read_entry(key, &other.value)?.0;
                let is_newer = Box::pin(self.statement.outwait_writer(self.table.tree, &row))
                    .await
                    .or_sql()?;
                let mut inserted =
                    Box::pin(self.statement.insert_or_probe(tree, key, value)).await.or_sql()?;
                if let Inserted::Duplicate(other) = &mut inserted {
                    other.after_snapshot |= is_newer && !other.already_written;
                }
                Ok(inserted)
            }
            inserted => Ok(inserted),
        }
    }

    pub(super) async fn delete_entry(&self, at: usize, entry: &Entry) -> Result<()> {
        let index = &self.table.indexes[at];
        if index.takes_any_entry() {
            return self.keep_up(at, Upkeep::Delete, entry).await;
        }
        // In a unique index that is still being built, the key may be another row's.
        if index.state == IndexState::Building {
            return self
                .statement
                .delete_and_touch(index.tree, &entry.key, &entry.value)
                .await
                .or_sql();
        } else if index.state != IndexState::Ready {
            let held = self.statement.get(index.tree, &entry.key, Sight::Latest).await.or_sql()?;
            if held.is_none_or(|held| held.value != entry.value) {
                return Ok(());
            }
        }
        self.statement.delete(index.tree, &entry.key).await.or_sql().map(drop)
    }

    pub(super) fn clustered_at(&self) -> usize {
        let at = self.table.indexes.iter().position(|index| index.tree == self.table.tree);
        at.expect("no hidden row ID is issued twice")
    }

    pub(super) fn duplicate(
        &self,
        at: usize,
        row: &[Value],
        expressions: &dyn IndexExpressions,
    ) -> SqlError {
        // The tree that a concurrent rebuild has replaced still comes first, under its twin's name.
        let indexes = &self.table.indexes;
        let is_in_use = |it: &usize| {
            indexes[*it].state == IndexState::Ready && indexes[*it].is_twin_of(&indexes[at])
        };
        let at = (at..indexes.len()).find(is_in_use).unwrap_or(at);
        let name = &indexes[at].name;
        let error = sql_error!(
            UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"{name}\""
        );
        self.with_key(error, at, row, expressions, "already exists")
    }

    pub(super) fn not_unique(
        &self,
        at: usize,
        row: &[Value],
        expressions: &dyn IndexExpressions,
    ) -> SqlError {
        let name = &self.table.indexes[at].name;
        let error = sql_error!(UNIQUE_VIOLATION, "could not create unique index \"{name}\"");
        self.with_key(error, at, row, expressions, "is duplicated")
    }

    fn with_key(
        &self,
        error: SqlError,
        at: usize,
        row: &[Value],
        expressions: &dyn IndexExpressions,
        fault: &str,
    ) -> SqlError {
        let error =
            expressions.naming(self.table, error).with_constraint(&self.table.indexes[at].name);
        if !expressions.may_show(self.table) {
            return error;
        }
        match layout::describe_key(self.table, at, row, expressions) {
            Ok(key) => error.with_detail(format!("{key} {fault}.")),
            Err(error) => error,
        }
    }
}
