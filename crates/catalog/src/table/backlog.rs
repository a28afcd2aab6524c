//! Changes of index entries that wait until their leaves can be fetched side by side.
//!
//! A statement that changes many rows learns of each entry only at its row, and would wait for one leaf
//! after another. An entry in an index that is not unique can't be refused, and only a later statement could
//! miss it. So it may be changed at any time before its own statement ends or runs another.

use std::cell::RefCell;

use baton_transactions::{Inserted, LEAVES_AT_ONCE};
use baton_values::{Result, sql_error};

use super::Rows;
use super::layout::Entry;
use crate::{Index, OrSqlError};

#[derive(Clone, Copy)]
pub(super) enum Upkeep {
    Delete,
    Insert,
}

/// For one table, with the position of each entry's index.
#[derive(Default)]
pub struct Backlog(RefCell<Vec<(usize, Upkeep, Entry)>>);

impl<'a> Rows<'a> {
    /// The caller must [clear](Self::clear_backlog) it before anything reads the table's indexes anew.
    pub fn with_backlog(self, backlog: &'a Backlog) -> Self {
        Self { backlog: Some(backlog), ..self }
    }

    /// Changes an entry in an index that takes any, or puts that off if it may save a wait.
    pub(super) async fn keep_up(&self, at: usize, upkeep: Upkeep, entry: &Entry) -> Result<()> {
        let tree = self.table.indexes[at].tree;
        // Changes keep their order, since one row may take the key that another has left.
        let is_needed = |Backlog(changes): &&Backlog| {
            !changes.borrow().is_empty() || self.statement.lacks_leaf(tree, &entry.key)
        };
        let Some(Backlog(changes)) = self.backlog.filter(is_needed) else {
            return self.change_entry(at, upkeep, entry).await;
        };
        changes.borrow_mut().push((at, upkeep, entry.clone()));
        if changes.borrow().len() == LEAVES_AT_ONCE {
            Box::pin(self.clear_backlog()).await?;
        }
        Ok(())
    }

    pub async fn clear_backlog(&self) -> Result<()> {
        let changes = self.backlog.map(|backlog| backlog.0.take()).unwrap_or_default();
        let tree = |at: usize| self.table.indexes[at].tree;
        let keys = changes.iter().map(|(at, _, entry)| (tree(*at), &entry.key[..]));
        if changes.len() > 1 {
            self.statement.fetch_leaves(keys).await.or_sql()?;
        }
        for (at, upkeep, entry) in changes {
            self.change_entry(at, upkeep, &entry).await?;
        }
        Ok(())
    }

    async fn change_entry(&self, at: usize, upkeep: Upkeep, entry: &Entry) -> Result<()> {
        let (Index { tree, name, .. }, Entry { key, value }) = (&self.table.indexes[at], entry);
        if let Upkeep::Delete = upkeep {
            return self.statement.delete_entry(*tree, key).await.or_sql();
        }
        match self.statement.insert_entry(*tree, key, value).await.or_sql()? {
            Inserted::Done => Ok(()),
            Inserted::Duplicate(_) => {
                Err(sql_error!(DATA_CORRUPTED, "index \"{name}\" has a stale entry"))
            }
        }
    }
}
