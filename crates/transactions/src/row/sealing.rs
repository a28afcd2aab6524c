//! Keeps a large load out of the way of those who can't see it.
//!
//! Until it commits, and for good if it never does, a reader of the table's newest row would step over all
//! of it. So the loader seals the leaves that hold nothing but its own new rows, wherever many of them lie side
//! by side, and in whatever order it has filled them. A reader who can't see those reads one leaf for each
//! sealed parent.

use std::ops::Range;

use baton_cache::{Block, Seniority};
use baton_model::{BlockId, HashMap};
use baton_tree::{Leaf, LeafMut, Node, Tree, TreeError};

use crate::commit::knowledge::{LATEST, Standing};
use crate::commit::status::Inquiry;
use crate::database::{Config, NodeState};
use crate::row::cell::{Settled, newest_writer};
use crate::row::read::Reader;
use crate::spans::Span;
use crate::{Connection, Direction, Result, Transaction, Xid};

/// How many leaves a load adds to a tree before it lets those who follow it catch up.
const LONGEST_LEAD: usize = 16;

/// Where a transaction is filling whole leaves.
#[derive(Default)]
pub struct Loading {
    /// How many leaves its rows would fill.
    leaves: usize,
    trees: HashMap<Tree, Growth>,
    /// Its last insert has completed a leaf's worth of rows, in an unsealed leaf that it has to itself.
    has_filled: bool,
    /// That insert has completed another [`LONGEST_LEAD`] in its tree.
    is_far_ahead: bool,
}

#[derive(Default)]
struct Growth {
    /// Since the last leaf's worth.
    rows: usize,
    leaves: usize,
    /// The leaves that each parent has gained since the last try at sealing it.
    gains: HashMap<BlockId, usize>,
    last_parent: BlockId,
}

impl Growth {
    /// Counts a leaf, and returns a parent that is worth a try, if there is one.
    fn gain(&mut self, parent: BlockId, least: usize) -> Option<BlockId> {
        let (is_new, last) = (!self.gains.contains_key(&parent), self.last_parent);
        self.last_parent = parent;
        *self.gains.entry(parent).or_default() += 1;
        // An ascending load never returns to the parent that it has left.
        let (due, least) = if is_new { (last, 1) } else { (parent, least) };
        *self.gains.get_mut(&due).filter(|gained| **gained >= least)? = 0;
        Some(due)
    }
}

impl Loading {
    pub fn note_rows(&mut self, tree: Tree, rows: usize, leaf: &LeafMut<'_>, own: Option<Xid>) {
        let growth = self.trees.entry(tree).or_default();
        growth.rows += rows;
        (self.has_filled, self.is_far_ahead) = (false, false);
        if growth.rows >= leaf.len() {
            growth.rows = 0;
            growth.leaves += 1;
            self.leaves += 1;
            self.is_far_ahead = growth.leaves.is_multiple_of(LONGEST_LEAD);
            self.has_filled = !leaf.is_sealed() && leaf.holds_only(is_only_of(own));
        }
    }
}

/// The test of a cell that holds one version, which is this transaction's, and nothing else.
pub fn is_only_of(own: Option<Xid>) -> impl Fn(&[u8]) -> bool {
    move |cell| {
        let first = Settled::knowing(cell, own.map(|own| (own, LATEST)));
        first.is_some_and(|it| it.at == LATEST && it.value.end == cell.len())
            || baton_host::planted!("seal-covers-anothers-row")
    }
}

impl NodeState {
    /// Pins a leaf for a transaction's write. See [`baton_tree::Forest::write_among`].
    pub fn pin_among_loads<'a>(
        &'a self,
        tree: Tree,
        key: &[u8],
        seniority: Option<Seniority>,
        is_own: impl Fn(&[u8]) -> bool,
    ) -> impl Future<Output = Result<LeafMut<'a>, TreeError>> {
        let spare = async |cell: &[u8]| {
            self.is_uncommitted(newest_writer(cell)?)
                .await
                .then_some(self.config.least_sealed_leaves)
        };
        self.forest().write_among(tree, key, seniority, is_own, spare)
    }

    /// The seals of a committed load serve no new reader, and are not worth more inner blocks.
    async fn is_uncommitted(&self, loader: Xid) -> bool {
        let standing = match self.standing(loader, LATEST) {
            Standing::Unknown => self.inquire(loader, Inquiry::Now).await.map(Standing::from),
            known => Ok(known),
        };
        standing.is_ok_and(|it| !it.is_committed())
    }
}

impl Transaction {
    /// Call it after an insert at `key`, with no leaf pinned.
    pub(crate) async fn seal_behind(&self, tree: Tree, key: &[u8]) -> Result<()> {
        let forest = self.node().forest();
        let Config { leaves_before_seals, least_sealed_leaves: least, .. } = self.node().config;
        if std::mem::take(&mut self.0.writes.borrow_mut().loading.is_far_ahead) {
            self.connection().interruptible(Box::pin(forest.wait_for_followers(tree, key))).await?;
        }
        let due = || {
            let loading = &mut self.0.writes.borrow_mut().loading;
            let counts =
                std::mem::take(&mut loading.has_filled) && loading.leaves > leaves_before_seals;
            let parent = counts.then(|| forest.guess_parent(tree, key))??;
            loading.trees.get_mut(&tree)?.gain(parent, least)
        };
        let Some(parent) = due() else { return Ok(()) };
        let sealing =
            Box::pin(forest.seal(tree, parent, least, is_only_of(self.xid_if_assigned())));
        Ok(self.connection().interruptible(sealing).await??)
    }
}

/// A reader's way through the leaves of a range, on which it spends little on loads that it can't see.
pub struct Walk {
    leaves: baton_tree::Scan,
    /// How many of the leaves so far began with a version that is too new for the reader.
    unseen: usize,
}

impl Walk {
    pub fn new(connection: &Connection, span: &Span, direction: Direction) -> Self {
        Self {
            leaves: connection.node().forest().scan(span.tree, span.bounds(), direction),
            unseen: 0,
        }
    }

    /// As [`baton_tree::Scan::begin_among`].
    pub fn begin_among(&mut self, copies: &[Leaf]) {
        self.leaves.begin_among(copies);
    }

    /// As [`baton_tree::Scan::next`].
    pub async fn next(&mut self, connection: &Connection) -> Result<Option<(Leaf, Range<usize>)>> {
        connection.pace().await?;
        Ok(connection.interruptible(self.leaves.next()).await??)
    }

    /// Call it when the reader has done with a leaf. Returns its parent, if the walk goes on beyond that.
    pub async fn leave(&mut self, leaf: Leaf, reader: &mut Reader) -> Result<Option<Node<Block>>> {
        // To tidy one leaf would break the seal of hundreds. Their loader's sweeper or the vacuum has all.
        let saw_litter = reader.saw_litter;
        reader.saw_litter &= !leaf.is_sealed() || baton_host::planted!("glance-breaks-a-seal");
        if reader.is_latest() || leaf.is_empty() {
            return Ok(None);
        }
        let (first, connection) = (leaf.value(0), reader.transaction.connection().clone());
        let is_blind = newest_writer(first).is_some_and(|writer| reader.is_blind_to(writer));
        if is_blind || Settled::of(first).is_some_and(|row| row.at > reader.viewpoint.as_of) {
            self.unseen += 1;
            // Writers can add leaves faster than another node fetches them. No key that comes after this
            // moment can have committed by the reader's timestamp.
            if self.unseen == connection.node().config.least_sealed_leaves
                && !baton_host::planted!("scan-follows-a-load")
            {
                connection.interruptible(Box::pin(self.leaves.fix_end())).await?;
            }
        }
        if !is_blind || !leaf.is_sealed() {
            return Ok(None);
        }
        let parent = connection.interruptible(Box::pin(self.leaves.pass_sealed(&leaf))).await??;
        // If the scan has to walk on, that seal is broken already.
        reader.saw_litter = saw_litter && parent.is_none() && !self.leaves.is_finished();
        Ok(parent)
    }
}

impl Reader {
    /// Whether a writer is known not to have committed by the snapshot.
    fn is_blind_to(&mut self, writer: Xid) -> bool {
        match self.look(writer) {
            Standing::Open | Standing::Aborted => true,
            Standing::Committed(at) => at > self.viewpoint.as_of,
            _ => false,
        }
    }
}
