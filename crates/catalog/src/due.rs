//! The tables whose rows the upgrade has yet to read, which it does while the nodes serve.
//!
//! 1. No query reads an index whose entries may be an earlier release's: see [`Index::may_be_stale`].
//! 2. Writers keep such an index up by today's rules. So if it agrees with its table at one snapshot, it
//!    does at all later ones.
//! 3. If it is unique, it can't tell that a key is free. Its table's writers wait until it has been checked.
//! 4. Nor can a unique index that reads a generated column, until that column has been computed anew.
//!
//! [`Index::may_be_stale`]: crate::Index::may_be_stale

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_transactions::{Error, Sight, TableLock, Wait};
use baton_values::{Oid, Result};

use crate::{Access, Catalog, OrSqlError, store, to_sql_error};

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

    /// The caller has no lock in this table that the check needs.
    pub(crate) async fn await_unique_indexes(
        &self,
        table: Oid,
        mode: TableLock,
        wait: Wait,
    ) -> Result<()> {
        while self.due(table).await?.is_some_and(|due| due.step.precedes(mode)) {
            if wait != Wait::Block {
                return Err(to_sql_error(Error::LockNotAvailable));
            }
            let pause = baton_host::sleep(LOOK_PERIOD);
            self.transaction().connection().interruptible(pause).await.or_sql()?;
        }
        Ok(())
    }
}
