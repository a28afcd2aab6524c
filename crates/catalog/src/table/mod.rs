//! Typed rows over a transaction's trees.
//!
//! A table is a tree on its primary key, or on hidden row IDs if it has none. Each other index is
//! a versioned tree of its own, so a snapshot sees entries and rows that agree, and an update
//! that leaves an index's columns alone never touches it. An entry is changed only by the holder
//! of its row's lock.

mod backfill;
mod backlog;
mod build;
mod bulk;
mod huge;
mod inverted;
mod layout;
mod long;
mod offline;
mod scan;
mod upsert;
mod verify;
mod write;

use baton_transactions::{Approach, Found, Sight, Statement};
use baton_values::{Context, Result, SqlError, Value, sql_error};
use smallvec::SmallVec;

pub use backfill::Candidate;
pub use backlog::Backlog;
pub use build::TreeBuilder;
pub use bulk::Refused;
pub use inverted::{Probe, Sought};
pub use layout::key_prefix;
pub use offline::EntryEncoder;
pub use scan::{KeyRange, Scan};
pub use upsert::Conflict;
pub use verify::Tally;
pub use write::{Edit, Modified};

use crate::{Index, OrSqlError, Table};

/// Where a row is in its table's tree.
pub type RowKey = SmallVec<[u8; 24]>;

/// Computes what the catalog holds only as SQL text. `index` is a position in `Table::indexes`.
pub trait IndexExpressions {
    /// For spelling values in error messages.
    fn context(&self) -> &dyn Context;
    /// Whether error messages may show values from this table.
    fn may_show(&self, table: &Table) -> bool;
    /// Puts the table and its schema in an error's fields.
    fn naming(&self, table: &Table, error: SqlError) -> SqlError;
    /// What must be awaited before the questions below about this row, for one index or else for
    /// all, because it calls a user's function. Whoever writes single rows sees to that itself.
    fn compute_ahead<'r>(
        &'r self,
        _index: Option<usize>,
        _row: &'r [Value],
    ) -> Option<std::pin::Pin<Box<dyn Future<Output = Result<()>> + 'r>>> {
        None
    }
    /// Asked only about parts that are expressions.
    fn part(&self, index: usize, part: usize, row: &[Value]) -> Result<Value>;
    /// Whether the row belongs in a partial index.
    fn predicate(&self, index: usize, row: &[Value]) -> Result<bool>;
}

impl dyn IndexExpressions + '_ {
    async fn get_ready(&self, index: Option<usize>, row: &[Value]) -> Result<()> {
        match self.compute_ahead(index, row) {
            Some(work) => work.await,
            None => Ok(()),
        }
    }
}

/// The columns to decode. The others may read as NULL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wanted(u128);

impl Wanted {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u128::MAX);

    /// The last bit stands for all the columns from there on.
    #[inline]
    fn bit(column: usize) -> u128 {
        1 << column.min(127)
    }

    /// What an index's entries are made from.
    pub fn for_entries(table: &Table, index: &Index) -> Self {
        layout::covered_columns(table, index).collect()
    }

    pub fn add(&mut self, column: usize) {
        self.0 |= Self::bit(column);
    }

    /// How many of a row's `width` columns must be passed to reach all that are wanted.
    #[inline]
    fn reach(self, width: usize) -> usize {
        if self.has(usize::MAX) { width } else { width.min(128 - self.0.leading_zeros() as usize) }
    }

    #[inline]
    pub fn has(self, column: usize) -> bool {
        self.0 & Self::bit(column) != 0
    }
}

impl FromIterator<usize> for Wanted {
    fn from_iter<I: IntoIterator<Item = usize>>(columns: I) -> Self {
        Self(columns.into_iter().fold(0, |bits, column| bits | Self::bit(column)))
    }
}

#[derive(Clone, Debug)]
pub struct LockedRow {
    pub key: RowKey,
    pub row: Vec<Value>,
    /// It is not the version that the snapshot shows, so check the statement's condition again.
    pub changed: bool,
}

/// Why a row was not locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missed {
    /// It is gone, or was skipped.
    Absent,
    /// This statement has written it already.
    AlreadyWritten,
    /// A function or a trigger that the statement called has.
    WrittenByCode,
}

/// One table's rows as one statement reads and writes them. Making one costs nothing.
#[derive(Clone, Copy)]
pub struct Rows<'a> {
    table: &'a Table,
    statement: &'a Statement,
    backlog: Option<&'a Backlog>,
}

impl<'a> Rows<'a> {
    pub fn new(table: &'a Table, statement: &'a Statement) -> Self {
        if table.is_temporary() {
            statement.transaction().note_private(table.trees());
        }
        Self { table, statement, backlog: None }
    }

    /// The key of the row with these values for the parts of the clustered index.
    pub fn key<'v>(&self, values: impl IntoIterator<Item = &'v Value>) -> RowKey {
        let index = self.table.clustered().expect("only a table with a primary key has keys");
        layout::key_prefix(index, values).into()
    }

    /// The key of a row, unless the table is stored under hidden row IDs.
    pub fn key_of(&self, row: &[Value]) -> Option<Vec<u8>> {
        layout::row_key(self.table, row)
    }

    pub async fn get(
        &self,
        key: &[u8],
        sight: Sight,
        wanted: Wanted,
    ) -> Result<Option<Vec<Value>>> {
        let found = self.statement.get(self.table.tree, key, sight).await.or_sql()?;
        let Some(found) = found else { return Ok(None) };
        layout::decode_any(self.table, found.value, wanted).await.map(Some)
    }

    /// The rows that an update by this statement could have built on instead, if commits that are
    /// not durable yet were lost. `None` if they are not at hand.
    pub fn possible_bases(&self, key: &[u8]) -> Option<Vec<Vec<Value>>> {
        let values = self.statement.transaction().possible_bases(self.table.tree, key)?;
        values.iter().map(|value| layout::decode(self.table, value, Wanted::ALL).ok()).collect()
    }

    /// Locks a row's newest version, following it if its key has changed. `None` if it is gone,
    /// skipped, or already written by this statement.
    pub async fn lock(&self, key: &[u8], approach: Approach) -> Result<Option<LockedRow>> {
        self.try_lock(key, approach).await.map(Result::ok)
    }

    /// Like [`Rows::lock`], and says why if it locks nothing.
    pub async fn try_lock(
        &self,
        key: &[u8],
        mut approach: Approach,
    ) -> Result<Result<LockedRow, Missed>> {
        let (mut key, mut moved) = (RowKey::from_slice(key), false);
        loop {
            let found = match self.statement.lock(self.table.tree, &key, approach).await {
                Err(baton_transactions::Error::LockNotAvailable) => {
                    let name = &self.table.header.name;
                    return Err(sql_error!(
                        LOCK_NOT_AVAILABLE,
                        "could not obtain lock on row in relation \"{name}\""
                    ));
                }
                found => found.or_sql()?,
            };
            match found {
                Found::Row(locked) => {
                    let row = layout::decode_any(self.table, locked.value, Wanted::ALL).await?;
                    return Ok(Ok(LockedRow { key, row, changed: locked.changed || moved }));
                }
                Found::Moved(to, sight) => (key, moved, approach.sight) = (to.into(), true, sight),
                Found::Absent | Found::Skipped => return Ok(Err(Missed::Absent)),
                Found::AlreadyWritten(step) if self.statement.is_nested(step) => {
                    return Ok(Err(Missed::WrittenByCode));
                }
                Found::AlreadyWritten(_) => return Ok(Err(Missed::AlreadyWritten)),
            }
        }
    }
}
