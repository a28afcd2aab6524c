//! Posts whose answers wait for the commit.
//!
//! To insert or delete an entry in an index that is not unique can't fail: its key ends in the row's own, which
//! the transaction holds. So its statement need not hear from the holder, and the post's two round
//! trips overlap whatever the transaction does next.
//!
//! Such a post is *settled* before the commit, and before anything that could miss the change. If it
//! was refused, or its holder has died, the sender then makes the change itself, under the post's step.
//! Any further change of that key could miss it, so a key has one unsettled post at most.

use std::rc::Rc;

use baton_host::{planted, rare};
use baton_tree::Tree;
use bytes::Bytes;

use super::Posted;
use super::sender::Sent;
use crate::errands::routing::{Stopwatch, Target};
use crate::row::cell::{Kind, Step};
use crate::row::request::{Base, Edit, Expects, Origin, Request};
use crate::{Error, Inserted, Result, RowLock, Statement, Transaction};

impl Statement {
    /// [`Self::insert`] for a key that no other row can have, and that so needs no answer.
    pub async fn insert_entry(&self, tree: Tree, key: &[u8], value: &[u8]) -> Result<Inserted> {
        let transaction = self.transaction();
        if !transaction.may_post() {
            return self.insert(tree, key, value).await;
        }
        transaction.node().note_deferrable(tree, key);
        if transaction.has_time_to_post(tree, key)
            && let Some(target) = transaction.insert_target(tree, key)
            && let Some(sent) =
                Box::pin(transaction.send_inserts(target, tree, &[(key, value)])).await?
        {
            sent.is_deferred.set(true);
            return Ok(Inserted::Done);
        }
        self.insert_timed(tree, key, Some(value), Stopwatch::default()).await
    }

    /// [`Self::delete`] for such a key.
    pub async fn delete_entry(&self, tree: Tree, key: &[u8]) -> Result<()> {
        let (transaction, node) = (self.transaction(), self.transaction().node());
        if transaction.may_post() {
            node.note_deferrable(tree, key);
        }
        if transaction.has_time_to_post(tree, key)
            && let Some(target) = transaction.post_target(tree, key)
        {
            return Box::pin(transaction.post_delete(target, tree, key)).await;
        }
        let request = Request::new(tree, key, Expects::Row, RowLock::Update);
        transaction.delete_by(Request { is_entry: true, ..request }).await.map(drop)
    }
}

impl Transaction {
    async fn post_delete(&self, target: Target, tree: Tree, key: &[u8]) -> Result<()> {
        self.settle_posts(Some(tree), Some(key)).await?;
        rare!("post: it deletes an entry");
        let changes = vec![(Bytes::copy_from_slice(key), Posted::Delete)];
        self.send_post(target, tree, changes).await?.is_deferred.set(true);
        Ok(())
    }

    /// A pipeline that locks a contended row would hold it while it waited for the answer.
    fn may_post(&self) -> bool {
        self.0.outlook.borrow().may_post || !self.connection().0.leaves.borrow().is_dashing()
    }

    /// Whether it may post, and has not fetched the key's leaf already.
    pub(super) fn has_time_to_post(&self, tree: Tree, key: &[u8]) -> bool {
        let gathering = &self.connection().0.leaves.borrow().gathering;
        self.may_post() && gathering.as_ref().is_none_or(|it| it.leaf_of(tree, key).is_none())
    }

    /// Settles the deferred posts to one tree, or to all. With a key, only a post of that key counts.
    #[inline]
    pub(crate) async fn settle_posts(&self, tree: Option<Tree>, key: Option<&[u8]>) -> Result<()> {
        while let Some(sent) = self.next_deferred(tree, key) {
            Box::pin(self.settle(&sent)).await?;
        }
        Ok(())
    }

    #[inline]
    pub(super) fn next_deferred(&self, tree: Option<Tree>, key: Option<&[u8]>) -> Option<Rc<Sent>> {
        let counts = |sent: &&Rc<Sent>| {
            sent.is_deferred.get()
                && tree.is_none_or(|tree| tree == sent.post.tree)
                && key.is_none_or(|key| *key == sent.post.changes[0].0)
                && !(tree.is_some() && planted!("rule-24-deferred-post-left-to-the-commit"))
        };
        self.0.posts.borrow().0.iter().find(counts).cloned()
    }

    async fn settle(&self, sent: &Sent) -> Result<()> {
        let answer = self.connection().interruptible(sent.answer.clone()).await??;
        if answer.is_none_or(|applied| applied.leaves.is_empty())
            && let [(key, change)] = &sent.post.changes[..]
            && !planted!("rule-24-deferred-post-taken-for-made")
        {
            rare!("post: its sender makes it after all");
            let expects = if let Posted::Delete = change { Expects::Row } else { Expects::NoRow };
            let request = Request {
                step: Some(Step(sent.post.step)),
                is_entry: true,
                ..Request::new(sent.post.tree, key, expects, RowLock::Update)
            };
            let decide = |base: Option<Base<'_>>| match (change, base.map(|base| base.origin)) {
                // A suspended cursor may come back to this after another statement has done the job.
                _ if !sent.is_deferred.get() => Ok(Edit::Leave),
                (Posted::Delete, _) => Ok(Edit::Write(Kind::Delete, Default::default())),
                (Posted::Insert(value), None) => Ok(Edit::Write(Kind::Insert, value[..].into())),
                (_, Some(Origin::Own(_))) => Ok(Edit::Leave),
                _ => Err(Error::malformed("index")),
            };
            self.write(request, decide).await?;
        }
        sent.is_deferred.set(false);
        Ok(())
    }
}
