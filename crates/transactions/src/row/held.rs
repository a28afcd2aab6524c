//! Looks at a row that the transaction itself holds, which can save it a wait while it holds it.
//!
//! Nothing here waits. If the row's leaf has left the node, the caller takes the slower way.

use baton_tree::Tree;
use futures::FutureExt;

use crate::commit::knowledge::{LATEST, Standing};
use crate::row::cell::{Author, Body, Cell};
use crate::{RowLock, Transaction, Xid};

impl Transaction {
    fn with_cell<T>(
        &self,
        tree: Tree,
        key: &[u8],
        look: impl FnOnce(Xid, &Cell<'_>) -> Option<T>,
    ) -> Option<T> {
        let own = self.xid_if_assigned()?;
        let leaf = self.node().forest().read(tree, key).now_or_never()?.ok()?;
        look(own, &Cell::parse_head(leaf.get(key)?).ok()?)
    }

    /// Whether it surely has a lock that keeps others from changing the row. Every snapshot from now
    /// on would then show it the row's latest version (rule 20).
    pub fn holds_row(&self, tree: Tree, key: &[u8]) -> bool {
        let holds = |own, cell: &Cell<'_>| {
            let mut locks = cell.lockers.iter().filter(|it| it.xid == own && !it.waiting);
            let is_locked = locks.any(|it| it.mode.conflicts_with(RowLock::NoKeyUpdate.into()));
            Some(is_locked || cell.writers().next() == Some(own))
        };
        self.0.has_locked.get() && self.with_cell(tree, key, holds) == Some(true)
    }

    /// The values that a row, which the present statement has just updated, could have had instead
    /// if this node's latest commits were lost: those of the versions below the update, down to the
    /// first that is surely durable (rule 18).
    ///
    /// `None` if one of them is a delete, is the transaction's own, or is not in the cell.
    pub fn possible_bases(&self, tree: Tree, key: &[u8]) -> Option<Vec<Vec<u8>>> {
        let node = self.node();
        self.with_cell(tree, key, |own, cell| {
            cell.versions.first().filter(|update| update.intent() == Some(own))?;
            let mut values = Vec::new();
            for (index, version) in cell.versions.iter().enumerate().skip(1) {
                let standing = match version.author {
                    Author::Stamp(at) => Standing::Committed(at),
                    Author::Intent(xid) => node.standing(xid, LATEST),
                };
                let Body::Whole(value) = cell.full_body(index) else { return None };
                if !standing.is_committed() || !version.kind.is_live() {
                    return None;
                }
                values.push(value.into_owned());
                if node.pipeline.is_settled(standing.dependency())
                    || baton_host::planted!("rule-18-durable-version-not-tried")
                {
                    return Some(values);
                }
            }
            None
        })
    }
}
