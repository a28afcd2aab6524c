//! Says which work may have the last room of a full disk.

use baton_tree::{Forest, Need, Tree};

use crate::database::system::{OWNED_TREES, ROOT};
use crate::{Connection, Transaction};

/// Dropping it gives the connection its earlier need back.
#[must_use]
pub struct NeedScope {
    connection: Connection,
    earlier: Need,
}

impl Drop for NeedScope {
    fn drop(&mut self) {
        let state = &self.connection.0;
        if state.need.replace(self.earlier) == Need::Vital {
            state.last_vital.set(self.connection.next_serial());
        }
    }
}

impl Connection {
    /// Until the result is dropped, all the connection's new blocks are for at least this need. No
    /// user's code may run meanwhile, since that could store any amount.
    pub fn declare_need(&self, need: Need) -> NeedScope {
        NeedScope { connection: self.clone(), earlier: self.0.need.replace(need) }
    }
}

impl Transaction {
    /// For the work that its statements have left until the commit, which is vital if one of them was.
    pub fn declare_need_to_finish(&self) -> NeedScope {
        self.connection().declare_need(if self.was_vital() { Need::Vital } else { Need::Growth })
    }

    /// A change that may have the last room is of no use without its note in the change feed. Other changes can
    /// make a note of any length, so only a short one is vital.
    pub(crate) fn declare_need_of_note(&self, is_short: bool) -> NeedScope {
        let need = match self.was_vital() {
            true if is_short => Need::Vital,
            is_vital if is_vital || self.0.has_deleted.get() => Need::Deletion,
            _ => Need::Growth,
        };
        self.connection().declare_need(need.max(self.connection().0.need.get()))
    }

    fn was_vital(&self) -> bool {
        self.connection().0.last_vital.get() > self.0.serial
    }

    /// The handle with which it adds blocks to a tree, for at least this need.
    pub(crate) fn forest_for(&self, tree: Tree, need: Need) -> Forest {
        // A transaction that drops a table may make it anew, and frees nothing unless it can.
        let is_remaking = [ROOT, OWNED_TREES].contains(&tree) && self.was_vital();
        let need = if is_remaking { need.max(Need::Deletion) } else { need };
        self.node().forest().for_need(need.max(self.connection().0.need.get()))
    }
}
