//! Finding the values in overflow that no cell refers to.
//!
//! A value in overflow is labelled with its row and the transaction that stored it. Any other one
//! can refer to the value only by way of a version in the cell, which the row's writer may put on its
//! shelf and bring back. So once both transactions have ended, a value that the cell lacks is needed
//! at most by the snapshots that exist already.

use baton_host::{planted, rare, sleep};
use baton_tree::{Forest, OverflowId, Tree};

use crate::commit::knowledge::LATEST;
use crate::commit::status::{Inquiry, Report};
use crate::database::NodeState;
use crate::row::cell::Cell;
use crate::{Error, Result, Transaction, Xid};

impl Transaction {
    /// Stores a value that the cell of `key` is about to refer to.
    pub(crate) async fn put_overflow(
        &self,
        tree: Tree,
        key: &[u8],
        value: &[u8],
    ) -> Result<OverflowId> {
        self.pace_writes(value.len()).await?;
        let (node, forest) = (self.node(), self.forest_for(tree, crate::Need::Growth));
        node.sweeper.marks.note([tree]);
        let storing = node.put_overflow(&forest, self.xid()?, (tree, key), value);
        self.connection().interruptible(storing).await.flatten().inspect_err(|_| node.vacuum.ask())
    }
}

impl NodeState {
    /// The cell must refer to the value before `storer` ends, or never. Ask the vacuum for a pass if this doesn't succeed.
    pub(crate) async fn put_overflow(
        &self,
        forest: &Forest,
        storer: Xid,
        (tree, key): (Tree, &[u8]),
        value: &[u8],
    ) -> Result<OverflowId> {
        Ok(forest.put_overflow(tree, &[&storer.0.to_le_bytes(), key].concat(), value).await?)
    }

    pub(super) async fn free_lost_values(&self, tree: Tree, rest: impl AsyncFn()) -> Result<()> {
        let mut last = None;
        while let Some(id) = self.next_lost_value(tree, last, &rest).await? {
            rare!("vacuum-finds-a-lost-value");
            self.free_after_snapshots(tree, id).await?;
            last = Some(id);
        }
        Ok(())
    }

    /// Frees a value that no cell will refer to. One that is in doubt goes back on the sweeper's list,
    /// so that an idle transaction holds up no other value.
    pub async fn free_if_lost(&self, tree: Tree, id: OverflowId) -> Result<()> {
        let Some(note) = self.forest().overflow_note(tree, id).await? else { return Ok(()) };
        let (storer, key) = parse_label(&note)?;
        match self.trace_value(tree, key, id, &mut Suspect::Storer(storer)).await? {
            Some(true) => self.free_after_snapshots(tree, id).await?,
            Some(false) => {}
            None => self.sweeper.check_value(tree, id),
        }
        Ok(())
    }

    async fn free_after_snapshots(&self, tree: Tree, id: OverflowId) -> Result<()> {
        let now = self.pipeline.snapshot().await?.0;
        let at = if planted!("vacuum-ignores-snapshots") { Default::default() } else { now };
        self.sweeper.free_after(at, tree, &[id]);
        Ok(())
    }

    /// The first value after `last` that no cell will refer to. Calls `rest` before each value.
    pub async fn next_lost_value(
        &self,
        tree: Tree,
        mut last: Option<OverflowId>,
        rest: impl AsyncFn(),
    ) -> Result<Option<OverflowId>> {
        while let Some((id, note)) = self.forest().next_overflow(tree, last).await? {
            rest().await;
            if self.is_lost(tree, id, &note).await? {
                return Ok(Some(id));
            }
            last = Some(id);
        }
        Ok(None)
    }

    /// Whether the row's cell lacks the value, and always will.
    async fn is_lost(&self, tree: Tree, id: OverflowId, note: &[u8]) -> Result<bool> {
        let (storer, key) = parse_label(note)?;
        let mut suspect = Suspect::Storer(storer);
        loop {
            if let Some(is_lost) = self.trace_value(tree, key, id, &mut suspect).await? {
                return Ok(is_lost);
            }
            rare!("vacuum-waits-for-a-writer");
            sleep(self.config.gossip_period).await;
        }
    }

    /// Like `is_lost`, but gives `None` on coming to a suspect that is still open.
    async fn trace_value(
        &self,
        tree: Tree,
        key: &[u8],
        id: OverflowId,
        suspect: &mut Suspect,
    ) -> Result<Option<bool>> {
        let mut has_ended = planted!("vacuum-ignores-writers");
        loop {
            let leaf = self.forest().read(tree, key).await?;
            let cell = Cell::parse_head(leaf.get(key).unwrap_or_default())?;
            if cell.refers_to(id) {
                return Ok(Some(false));
            } else if has_ended {
                // A transaction with a version on its shelf always has a newer one in the cell.
                let ignores =
                    planted!("vacuum-ignores-shelves") || planted!("vacuum-ignores-writers");
                match (*suspect, cell.writers().next()) {
                    (Suspect::Storer(_), Some(writer)) if !ignores => {
                        *suspect = Suspect::Writer(writer);
                    }
                    _ => return Ok(Some(true)),
                }
            }
            let (Suspect::Storer(xid) | Suspect::Writer(xid)) = *suspect;
            has_ended = matches!(self.inquire(xid, Inquiry::AsOf(LATEST)).await?, Report::Ended(_));
            if !has_ended {
                return Ok(None);
            }
        }
    }
}

/// The transaction that could next make a cell refer to a value which it lacks.
#[derive(Clone, Copy)]
enum Suspect {
    /// It stored the value, for a version of its own or to make room beside another's.
    Storer(Xid),
    /// It was writing the row once the storer had ended.
    Writer(Xid),
}

/// The transaction that stored a value, and the key of its row.
fn parse_label(note: &[u8]) -> Result<(Xid, &[u8])> {
    let (storer, key) = note.split_first_chunk().ok_or(Error::malformed("label"))?;
    Ok((Xid(u64::from_le_bytes(*storer)), key))
}
