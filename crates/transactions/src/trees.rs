//! Creating and dropping trees within transactions, and filling new ones.
//!
//! A tree is *owned* while it has a row in a system tree. Its creator inserts that row and a
//! dropper deletes it, so commits, savepoints and crashes need no code of their own here. The
//! sweeper drops a tree that is not owned once its creator has ended.
//!
//! A tree that is loaded, or that takes another's place, lacks the past that older snapshots need.
//! Its row says so, and the commit of that row is its *birth*, before which nobody may read it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use baton_model::{HashMap, Timestamp};
use baton_tree::{Forest, KeySpan, Run, Tree, TreeError, shortest_fence};
use parking_lot::RwLock;
use tokio::sync::oneshot;

use crate::commit::knowledge::LATEST;
use crate::commit::status::{Inquiry, Report};
use crate::database::NodeState;
use crate::database::system::OWNED_TREES;
use crate::row::cell::{Author, Body, Kind, Step, Version};
use crate::row::fit::{MAX_VALUE, max_inline};
use crate::{Database, Error, Result, Sight, Transaction, Xid};

/// The value of the row of a tree that has no past.
const HAS_NO_PAST: &[u8] = &[1];
/// Beyond this many, the births that the horizon has passed are forgotten.
const MAX_BIRTHS: usize = 1 << 16;

/// The births that this life has learned of. See [`Transaction::learn_birth`].
#[derive(Default)]
pub struct Births {
    /// Nearly every snapshot is newer than all births, and need not look at any.
    newest: AtomicU64,
    known: RwLock<KnownBirths>,
}

#[derive(Default)]
struct KnownBirths {
    by_tree: HashMap<Tree, Timestamp>,
    forgotten_up_to: Timestamp,
}

impl Births {
    #[inline]
    pub fn is_after(&self, tree: Tree, snapshot: Timestamp) -> bool {
        snapshot.0 < self.newest.load(Ordering::Acquire) && {
            let known = self.known.read();
            snapshot < *known.by_tree.get(&tree).unwrap_or(&known.forgotten_up_to)
        }
    }

    fn note(&self, tree: Tree, birth: Timestamp, horizon: Timestamp) {
        let mut known = self.known.write();
        if known.by_tree.len() >= MAX_BIRTHS && known.forgotten_up_to < horizon {
            known.by_tree.retain(|_, birth| *birth > horizon);
            known.forgotten_up_to = horizon;
        }
        known.by_tree.insert(tree, birth);
        self.newest.fetch_max(birth.0, Ordering::Release);
    }
}

impl Transaction {
    /// The tree is destroyed unless this transaction commits.
    pub async fn create_tree(&self) -> Result<Tree> {
        self.create_tree_by(async |forest, note| forest.create_tree(note).await).await
    }

    /// The same for a tree that no block server's outage may take away.
    pub(crate) async fn create_system_tree(&self) -> Result<Tree> {
        self.create_tree_by(async |forest, note| forest.create_system_tree(note).await).await
    }

    async fn create_tree_by(
        &self,
        create: impl AsyncFnOnce(&Forest, &[u8]) -> Result<Tree, TreeError> + 'static,
    ) -> Result<Tree> {
        self.pace_writes(0).await?;
        let (node, creator) = (self.node(), self.xid()?.0.to_le_bytes());
        let forest = self.forest_for(OWNED_TREES, crate::Need::Growth);
        // It goes on if the statement is stopped, so that no tree is left that nobody knows of.
        let ((sender, created), this) = (oneshot::channel(), self.clone());
        node.life.spawn(async move {
            let created = create(&forest, &creator).await;
            match (&created, this.check_running()) {
                (Ok(tree), Ok(())) => this.0.trees.borrow_mut().push(*tree),
                (Ok(tree), Err(_)) => this.node().sweeper.check_tree(*tree),
                (Err(_), _) => {}
            }
            let _abandoned = sender.send(created);
        });
        let tree = self.connection().interruptible(created).await?.or(Err(Error::Evicted))??;
        self.put(OWNED_TREES, &tree.id.0.to_be_bytes(), &[]).await?;
        Ok(tree)
    }

    /// The tree is destroyed if this transaction commits.
    pub async fn drop_tree(&self, tree: Tree) -> Result<()> {
        self.0.trees.borrow_mut().push(tree);
        self.disown(tree).await
    }

    /// The same, but only once the sweeper is told of it, or audits the trees.
    pub(crate) async fn disown(&self, tree: Tree) -> Result<()> {
        self.delete(OWNED_TREES, &tree.id.0.to_be_bytes()).await.map(drop)
    }

    /// Ranges of about equal size that hold each of a tree's keys once.
    pub async fn divide(&self, tree: Tree) -> Result<Vec<KeySpan>> {
        Ok(self.connection().interruptible(self.node().forest().divide(tree)).await??)
    }

    pub async fn sample_leaves(&self, tree: Tree, count: usize) -> Result<baton_tree::LeafSample> {
        let sampling = self.node().forest().sample_leaves(tree, count);
        Ok(self.connection().interruptible(sampling).await??)
    }

    /// Whether no snapshot, however old, can find a row in the tree. The caller keeps its writers out.
    pub async fn has_never_had_rows(&self, tree: Tree) -> Result<bool> {
        let leaf = self.connection().interruptible(self.node().forest().read(tree, &[])).await??;
        let is_only_leaf = leaf.high().is_none();
        Ok(is_only_leaf && leaf.is_empty() && leaf.pruned() == Timestamp::default())
    }

    /// Keeps the snapshots from before this transaction's commit out of a tree that nobody else is using.
    pub async fn deny_past(&self, tree: Tree) -> Result<()> {
        if !self.0.trees.borrow().iter().rev().any(|known| *known == tree) {
            self.0.trees.borrow_mut().push(tree);
        }
        self.put(OWNED_TREES, &tree.id.0.to_be_bytes(), HAS_NO_PAST).await
    }

    /// The oldest snapshot that may read a tree, if another transaction has denied it a past. From
    /// now on, older ones on this node get `SnapshotTooOld` there. So a node must call this before
    /// it first reads a tree.
    pub async fn learn_birth(&self, tree: Tree) -> Result<Option<Timestamp>> {
        if baton_host::planted!("rule-21-tree-read-before-its-birth") {
            return Ok(None);
        }
        let key = tree.id.0.to_be_bytes();
        loop {
            let row = self.statement().get(OWNED_TREES, &key, Sight::Latest).await?;
            let Some(row) = row.filter(|row| row.value == HAS_NO_PAST) else { return Ok(None) };
            if let Some(birth) = row.committed {
                self.node().births.note(tree, birth, self.node().horizon.get());
                return Ok(Some(birth));
            }
            if self.0.trees.borrow().contains(&tree) {
                return Ok(None);
            }
            // Its creator's commit is queued on this node, and has its time after the next tick.
            self.connection().take_snapshot().await?;
        }
    }

    /// Fills a tree that this transaction has just created, fastest in key order. The rows need
    /// no stamps and are not rolled back, so the tree is denied a past.
    pub async fn load(&self, tree: Tree) -> Result<Loader> {
        self.deny_past(tree).await?;
        let now = self.connection().take_snapshot().await?.0;
        self.0.loaded.borrow_mut().push(tree);
        Ok(Loader {
            transaction: self.clone(),
            tree,
            now,
            run: Run::default(),
            greatest: None,
            spare: 0,
        })
    }
}

/// A version that every snapshot sees.
fn loaded(body: Body<'_>) -> Version<'_> {
    Version { kind: Kind::Insert, author: Author::Stamp(Timestamp(0)), step: Step(0), body }
}

/// Appends the cell of a short row that has always been there, for a database that is made offline.
pub fn encode_loaded_row(value: &[u8], cell: &mut Vec<u8>) {
    loaded(Body::Whole(value.into())).encode(cell);
}

/// How much of a load is gathered before it goes into leaves.
const RUN_BYTES: usize = 64 << 10;

/// The rows are all in the tree only after [`Loader::finish`].
pub struct Loader {
    transaction: Transaction,
    tree: Tree,
    now: Timestamp,
    run: Run,
    /// The greatest key so far. One above it can't be a duplicate, and so can wait in the run.
    greatest: Option<Vec<u8>>,
    /// The bytes that it leaves for later inserts in each leaf that it appends.
    spare: usize,
}

impl Loader {
    /// For a tree whose later keys will fall among these. Each of the first would otherwise split a leaf.
    pub fn leave_room(&mut self) {
        self.spare = self.transaction.node().cache.body_size() / 16;
    }

    /// False, with no change, if the key is there already.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<bool> {
        let (tree, transaction) = (self.tree, self.transaction.clone());
        let (connection, forest) = (transaction.connection(), transaction.node().forest());
        transaction.pace_writes(key.len() + value.len()).await?;
        if self.greatest.as_deref().is_none_or(|greatest| greatest < key) {
            key.clone_into(self.greatest.get_or_insert_default());
        } else {
            if !self.run.continues_with(key) {
                Box::pin(self.flush()).await?;
            }
            if Box::pin(connection.interruptible(forest.read(tree, key))).await??.get(key).is_some()
            {
                return Ok(false);
            }
        }
        let body = match value.len() {
            len if len > MAX_VALUE => return Err(Error::ValueTooLong { len, max: MAX_VALUE }),
            len if len <= max_inline(forest.limits()) => Body::Whole(value.into()),
            _ => Body::Overflow(Box::pin(transaction.put_overflow(tree, key, value)).await?),
        };
        self.run.push(key, |cell| loaded(body).encode(cell));
        if self.run.size() >= RUN_BYTES {
            Box::pin(self.flush()).await?;
        }
        Ok(true)
    }

    /// A time by which all the rows that others have given the tree were committed.
    pub fn readable_since(&self) -> Timestamp {
        self.now
    }

    pub async fn finish(mut self) -> Result<()> {
        self.flush().await
    }

    async fn flush(&mut self) -> Result<()> {
        let (connection, forest) =
            (self.transaction.connection(), self.transaction.node().forest());
        while let Some((key, cell)) = self.run.first() {
            let (inserted, fence) = {
                let mut leaf = connection.interruptible(forest.write(self.tree, key)).await??;
                leaf.raise_pruned(self.now);
                let index = leaf.search(key).expect_err("a loaded key is new");
                let is_appending = index == leaf.len() && leaf.high().is_none();
                let inserted = leaf.insert_run_leaving(
                    if is_appending { self.spare } else { 0 },
                    index,
                    &self.run,
                );
                let is_cut =
                    inserted == 0 && index > 0 && is_appending && leaf.has_room(key, cell.len());
                (inserted, is_cut.then(|| shortest_fence(leaf.key(index - 1), key)))
            };
            if let Some(fence) = fence {
                connection.interruptible(forest.cut_at(self.tree, fence, 1)).await??;
            } else if inserted == 0 {
                connection.interruptible(forest.make_room(self.tree, key, cell.len())).await??;
            }
            self.run.advance(inserted);
        }
        Ok(())
    }
}

impl NodeState {
    /// Drops those of some trees that are not owned. Their creators must have ended.
    pub async fn drop_unowned(self: &Arc<Self>, trees: &[Tree]) -> Result<()> {
        let mut unowned = Vec::new();
        for &tree in trees {
            unowned.extend((!self.is_owned(tree).await?).then_some(tree));
        }
        let held_up = Box::pin(Database(self.clone()).seal_before_drop(&mut unowned)).await;
        for tree in unowned {
            self.forest().drop_tree(tree).await?;
        }
        let Some((needed, error)) = held_up else { return Ok(()) };
        needed.into_iter().for_each(|tree| self.sweeper.check_tree(tree));
        Err(error)
    }

    /// Drops the trees that dead lives left without owners.
    pub async fn audit_trees(self: &Arc<Self>) -> Result<()> {
        for (tree, note) in self.forest().trees().await? {
            let Ok(creator) = note.try_into().map(u64::from_le_bytes).map(Xid) else { continue };
            if !self.is_owned(tree).await?
                && let Report::Ended(_) = self.inquire(creator, Inquiry::AsOf(LATEST)).await?
            {
                baton_host::rare!("tree-found-unowned");
                self.drop_unowned(&[tree]).await?;
            }
        }
        Ok(())
    }

    async fn is_owned(self: &Arc<Self>, tree: Tree) -> Result<bool> {
        let statement = self.own_statement();
        let row = statement.get(OWNED_TREES, &tree.id.0.to_be_bytes(), Sight::Latest).await?;
        if row.is_none() {
            statement.transaction().connection().confirm().await?;
        }
        Ok(row.is_some())
    }
}
