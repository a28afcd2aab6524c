//! Keeps a large load out of the way of those who can't see it.
//!
//! Until it commits, and for good if it never does, a reader of the table's newest row would step over all
//! of it. So the loader seals each parent whose leaves hold nothing but its own new rows. A reader who can't
//! see those reads one leaf for each such parent.

use baton_model::{BlockId, HashMap};
use baton_tree::{Leaf, LeafMut, Tree};

use crate::commit::knowledge::{LATEST, Standing};
use crate::row::cell::{Settled, newest_writer};
use crate::row::read::Reader;
use crate::{Result, Transaction};

/// Where a transaction is filling whole leaves.
#[derive(Default)]
pub struct Loading {
    leaves: usize,
    /// The parent of the last one in each tree.
    parents: Vec<(Tree, BlockId)>,
    runs: HashMap<Tree, Run>,
    /// Its last insert has left a leaf that one run had filled.
    has_filled: bool,
}

/// The inserts that a tree has had in a row in one leaf.
#[derive(Default)]
struct Run {
    leaf: BlockId,
    rows: usize,
    is_whole_leaf: bool,
}

impl Loading {
    pub fn note_rows(&mut self, tree: Tree, rows: usize, leaf: &LeafMut<'_>) {
        let (run, id) = (self.runs.entry(tree).or_default(), leaf.block().id());
        self.has_filled = run.leaf != id && run.is_whole_leaf;
        let rows = rows + if run.leaf == id { run.rows } else { 0 };
        *run = Run { leaf: id, rows, is_whole_leaf: rows >= leaf.len() };
    }

    /// Returns the parent that it has left, if any.
    fn move_to(&mut self, tree: Tree, parent: BlockId) -> Option<BlockId> {
        let Some((_, last)) = self.parents.iter_mut().rfind(|(of, _)| *of == tree) else {
            self.parents.push((tree, parent));
            return None;
        };
        Some(std::mem::replace(last, parent)).filter(|&last| last != parent)
    }
}

impl Transaction {
    /// Call it after an insert at `key`, with no leaf pinned.
    pub(crate) async fn seal_behind(&self, tree: Tree, key: &[u8]) -> Result<()> {
        if !std::mem::take(&mut self.0.writes.borrow_mut().loading.has_filled) {
            return Ok(());
        }
        let (node, own) = (self.node(), self.xid()?);
        let filled = {
            let loading = &mut self.0.writes.borrow_mut().loading;
            loading.leaves += 1;
            let is_large = loading.leaves > node.config.leaves_before_seals;
            is_large.then(|| loading.move_to(tree, node.forest().guess_parent(tree, key)?))
        };
        let Some(Some(parent)) = filled else { return Ok(()) };
        let is_only_own = |cell: &[u8]| {
            let first = Settled::knowing(cell, Some((own, LATEST)));
            first.is_some_and(|it| it.at == LATEST && it.value.end == cell.len())
                || baton_host::planted!("seal-covers-anothers-row")
        };
        let sealing = Box::pin(node.forest().seal(tree, parent, is_only_own));
        Ok(self.connection().interruptible(sealing).await??)
    }
}

impl Reader {
    /// Whether the leaf is sealed, and its loader is known not to have committed by the snapshot.
    pub fn is_blind_to_load(&mut self, leaf: &Leaf) -> bool {
        leaf.is_sealed()
            && !leaf.is_empty()
            && !self.is_latest()
            && newest_writer(leaf.value(0)).is_some_and(|loader| match self.look(loader) {
                Standing::Open | Standing::Aborted => true,
                Standing::Committed(at) => at > self.viewpoint.as_of,
                _ => false,
            })
    }
}
