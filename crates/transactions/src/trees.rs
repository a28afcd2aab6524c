//! Creating and dropping trees within transactions, and filling new ones.
//!
//! A tree is *owned* while it has a row in a system tree. Its creator inserts that row and a
//! dropper deletes it, so commits, savepoints and crashes need no code of their own here. The
//! sweeper drops a tree that is not owned once its creator has ended.

use std::sync::Arc;

use baton_model::{BlockId, Timestamp};
use baton_tree::Tree;

use crate::commit::knowledge::LATEST;
use crate::commit::status::{Inquiry, Report};
use crate::database::Node;
use crate::database::system::OWNED_TREES;
use crate::row::cell::{Author, Body, Kind, Step, Version};
use crate::row::fit::{MAX_VALUE, max_inline};
use crate::{Database, Error, Isolation, Result, Sight, Transaction, Xid};

impl Transaction {
    /// The tree is destroyed unless this transaction commits.
    pub async fn create_tree(&self) -> Result<Tree> {
        let (node, creator) = (self.node(), self.xid()?.0.to_le_bytes());
        let tree = node.life.until_ended(Box::pin(node.forest().create_tree(&creator))).await??;
        self.0.trees.borrow_mut().push(tree);
        self.put(OWNED_TREES, &tree.id.0.to_be_bytes(), &[]).await?;
        Ok(tree)
    }

    /// The tree is destroyed if this transaction commits.
    pub async fn drop_tree(&self, tree: Tree) -> Result<()> {
        self.0.trees.borrow_mut().push(tree);
        self.delete(OWNED_TREES, &tree.id.0.to_be_bytes()).await.map(drop)
    }

    /// Fills a tree that this transaction has just created, fastest in key order. The rows need
    /// no stamps and are not rolled back, and others' older snapshots get `SnapshotTooOld` there.
    pub async fn load(&self, tree: Tree) -> Result<Loader> {
        let now = self.connection().take_snapshot().await?.0;
        self.0.loaded.borrow_mut().push(tree);
        Ok(Loader { transaction: self.clone(), tree, now, leaf: None, encoded: Vec::new() })
    }
}

pub struct Loader {
    transaction: Transaction,
    tree: Tree,
    now: Timestamp,
    /// Where the last row went.
    leaf: Option<BlockId>,
    encoded: Vec<u8>,
}

impl Loader {
    /// False, with no change, if the key is there already.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<bool> {
        let (tree, connection) = (self.tree, self.transaction.connection());
        let (node, forest) = (connection.node(), connection.node().forest());
        connection.pace().await?;
        let body = match value.len() {
            len if len > MAX_VALUE => return Err(Error::ValueTooLong { len, max: MAX_VALUE }),
            len if len <= max_inline(forest.limits()) => Body::Whole(value.into()),
            _ => Body::Overflow(
                connection.interruptible(Box::pin(forest.put_overflow(tree, value))).await??,
            ),
        };
        let version = Version {
            kind: Kind::Insert,
            author: Author::Stamp(Timestamp(0)),
            step: Step(0),
            body,
        };
        self.encoded.clear();
        version.encode(&mut self.encoded);
        loop {
            {
                let mut leaf = match self.leaf.and_then(|leaf| forest.try_write(tree, leaf, key)) {
                    Some(leaf) => leaf,
                    None => connection.interruptible(forest.write(tree, key)).await??,
                };
                self.leaf = Some(leaf.block().id());
                leaf.raise_pruned(self.now);
                let Err(index) = leaf.search(key) else {
                    node.sweeper.free_later(tree, version.overflow().as_slice());
                    return Ok(false);
                };
                if leaf.insert(index, key, &self.encoded).is_ok() {
                    return Ok(true);
                }
            }
            connection.interruptible(forest.make_room(tree, key, self.encoded.len())).await??;
        }
    }
}

impl Node {
    /// Drops those of some trees that are not owned. Their creators must have ended.
    pub async fn drop_unowned(self: &Arc<Self>, trees: &[Tree]) -> Result<()> {
        for &tree in trees {
            if !self.is_owned(tree).await? {
                self.forest().drop_tree(tree).await?;
            }
        }
        Ok(())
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
        let connection = Database(self.clone()).connect();
        let statement = connection.begin(Isolation::ReadCommitted).statement();
        let row = statement.get(OWNED_TREES, &tree.id.0.to_be_bytes(), Sight::Latest).await?;
        if row.is_none() {
            connection.confirm().await?;
        }
        Ok(row.is_some())
    }
}
