//! The tables whose rows the upgrade has yet to read, which it does while the nodes serve.
//!
//! 1. No query reads an index whose entries may be an earlier release's: see [`Index::may_be_stale`].
//! 2. Writers keep such an index up by today's rules. So if it agrees with its table at one snapshot, it
//!    does at all later ones.
//! 3. If it is unique, it can't tell that a key is free. Its table's writers wait until it has been checked.
//! 4. Nor can a unique index that reads a generated column, until that column has been computed anew.
//!    If the first try fails, writers go on, and that index takes no new key: see [`Table::stale_keys`].
//!
//! [`Index::may_be_stale`]: crate::Index::may_be_stale

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_transactions::{Error, Sight, TableLock, Wait, Xid};
use baton_values::{Oid, Result, SqlError, Value, encode_row, sql_error};
use futures::future::select;

use crate::{Access, Catalog, Index, OrSqlError, Table, store, to_sql_error};

/// How often a writer that waits looks whether the check has ended.
const LOOK_PERIOD: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub struct Due {
    pub table: Oid,
    pub step: UpgradeStep,
    /// As in [`crate::Unchecked`].
    pub predates_0_5: bool,
}

/// What is to be checked next. The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UpgradeStep {
    /// Indexes, of which some are unique.
    UniqueIndexes,
    /// Indexes, and then generated columns, of which some are in unique ones.
    UniqueValues,
    Indexes,
    /// Generated columns and checks.
    Values,
    /// Generated columns again, after an error that may pass.
    Retry,
}

impl UpgradeStep {
    /// It keeps the definition as it is, and keeps out neither readers nor writers.
    pub const LOCK: TableLock = TableLock::ShareUpdateExclusive;

    pub fn holds_up_writers(self) -> bool {
        self.precedes(TableLock::RowExclusive)
    }

    /// Whether a client must wait for this step before it locks the table in `mode`.
    fn precedes(self, mode: TableLock) -> bool {
        match self {
            Self::UniqueIndexes => mode >= TableLock::RowExclusive,
            // It updates rows, so a writer that waits for it must have locked none of them.
            Self::UniqueValues => mode >= TableLock::RowShare,
            _ => false,
        }
    }
}

impl Table {
    /// Its unique indexes that read a generated column which may be out of date.
    pub fn stale_keys(&self) -> impl Iterator<Item = &Index> {
        self.indexes.iter().filter(|index| self.is_stale_key(index))
    }

    pub fn is_stale_key(&self, index: &Index) -> bool {
        let mut columns = index.columns_used.iter().map(|&at| &self.columns[at]);
        index.is_unique() && columns.any(|it| it.may_be_stale() || it.is_in_doubt())
    }

    /// Fails if a new row could take the key that an old one should have.
    #[inline]
    pub(crate) fn require_current_keys(&self) -> Result<()> {
        self.stale_keys().next().map_or(Ok(()), |index| Err(index.stale_key_error()))
    }

    /// The same for an update. One that leaves alone what a key is computed from only gives its row
    /// the key that it should have had, which is how the rows are mended.
    pub(crate) fn require_current_keys_for(&self, old: &[Value], new: &[Value]) -> Result<()> {
        // Equal values, such as 1.0 and 1.00, don't always give equal results.
        let differs = |at: usize| {
            let [mut before, mut after] = [Vec::new(), Vec::new()];
            encode_row([&old[at]], &mut before);
            encode_row([&new[at]], &mut after);
            before != after
        };
        let changes = |&at: &usize| {
            let column = &self.columns[at];
            let Some(sql) = column.expression().filter(|_| column.is_generated()) else {
                return differs(at);
            };
            let own = sql.binding.iter().flat_map(|binding| &binding.own_table);
            own.flat_map(|own| &own.columns).any(|input| differs(input.position))
        };
        let changed = self.stale_keys().find(|index| index.columns_used.iter().any(changes));
        changed.map_or(Ok(()), |index| Err(index.stale_key_error()))
    }
}

impl Index {
    #[cold]
    pub fn stale_key_error(&self) -> SqlError {
        let message = format!("unique index \"{}\" can't tell that a key is free", self.name);
        sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}")
            .with_detail("It reads a generated column that the upgrade could not compute anew.")
            .with_hint(
                "Remove the cause that the node's log names, update the rows that `baton check` \
                 names with SET column = DEFAULT, and run REINDEX.",
            )
    }
}

impl Catalog {
    /// How many tables were awaiting their first check at the last call of [`Access::due_tables`].
    pub fn tables_due(&self) -> usize {
        self.tables_due.load(Relaxed)
    }
}

impl Access {
    /// In the order of their steps. Some may have been dropped since.
    pub async fn due_tables(&self) -> Result<Vec<Due>> {
        let mut all: Vec<Due> = self.store().list(store::DUE_PREFIX, Sight::Latest).await?;
        all.sort_by_key(|due| due.step);
        let untried = all.partition_point(|due| due.step < UpgradeStep::Retry);
        self.catalog().tables_due.store(untried, Relaxed);
        Ok(all)
    }

    pub async fn due(&self, table: Oid) -> Result<Option<Due>> {
        self.store().get(&store::due_key(table)).await
    }

    pub async fn set_due(&self, table: Oid, due: Option<Due>) -> Result<()> {
        match due {
            Some(due) => self.store().put(&store::due_key(table), &due).await,
            None => self.store().delete(&store::due_key(table)).await,
        }
    }

    /// Whether [`Access::await_unique_indexes`] must come before a lock of this mode.
    pub(crate) fn may_await_upgrade(&self, mode: TableLock) -> bool {
        self.catalog().tables_due() > 0 && mode >= TableLock::RowShare && !self.is_upgrading()
    }

    pub(crate) async fn await_unique_indexes(
        &self,
        table: Oid,
        mode: TableLock,
        wait: Wait,
    ) -> Result<()> {
        let (transaction, since) = (self.transaction(), baton_host::now());
        let is_due =
            async || self.due(table).await.map(|due| due.is_some_and(|it| it.step.precedes(mode)));
        while is_due().await? {
            if wait != Wait::Block {
                return Err(to_sql_error(Error::LockNotAvailable));
            }
            // The check may need a lock of ours, so the search for deadlocks must see this wait.
            let own = self.checker_of(table).await?;
            let awaited = if own.is_some() { own } else { self.first_checker().await? };
            if let Some((lock, checker)) = awaited {
                let release = async {
                    transaction.outwait(lock, UpgradeStep::LOCK, checker, since).await.or_sql()
                };
                let news = async {
                    while is_due().await? && self.checker_of(table).await? == own {
                        baton_host::sleep(LOOK_PERIOD).await;
                    }
                    Ok(())
                };
                select(pin!(release), pin!(news)).await.factor_first().0?;
            }
            let pause = baton_host::sleep(LOOK_PERIOD);
            transaction.connection().interruptible(pause).await.or_sql()?;
        }
        Ok(())
    }

    /// The table's lock and its holder, if some node is checking it.
    async fn checker_of(&self, table: Oid) -> Result<Option<(u64, Xid)>> {
        let lock = self.lock_of(table);
        Ok(self
            .transaction()
            .rival_for(lock, UpgradeStep::LOCK)
            .await
            .or_sql()?
            .map(|xid| (lock, xid)))
    }

    /// A node checks one table at a time, so a table that no node has begun on waits for the others.
    async fn first_checker(&self) -> Result<Option<(u64, Xid)>> {
        for due in self.store().list::<Due>(store::DUE_PREFIX, Sight::Latest).await? {
            if due.step.holds_up_writers()
                && let Some(checker) = self.checker_of(due.table).await?
            {
                return Ok(Some(checker));
            }
        }
        Ok(None)
    }
}
