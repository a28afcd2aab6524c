//! Posting a transaction's changes, and seeing to them when it rolls back or ends.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use baton_cache::Tally;
use baton_host::{planted, rare};
use baton_model::{BlockId, Level};
use baton_tree::Tree;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};

use super::{Applied, Ending, Post, Posted};
use crate::commit::outcomes::Verdict;
use crate::commit::writers::{Phase, Progress, Writer};
use crate::database::NodeState;
use crate::errands::routing::Target;
use crate::peers::{Answer, Message};
use crate::row::cell::{Cell, Step};
use crate::row::fit::max_inline;
use crate::row::own::Boundaries;
use crate::spans::Span;
use crate::{Result, Transaction, Xid};

/// Each post takes two round trips, and a leaf that has been fetched takes none. So a transaction that
/// has posted to one spot this often, or been refused there, fetches its leaves from then on.
const MOST_POSTS_TO_A_SPOT: usize = 4;
/// Each is remembered by itself, and looked at by every later write.
const MOST_POSTS_TO_A_TREE: usize = 32;
const MOST_CHANGES_IN_A_POST: usize = 32;

/// All that one transaction has posted and not undone, whatever the answers were.
#[derive(Default)]
pub struct Posts(pub(super) Vec<Rc<Sent>>);

pub(super) struct Sent {
    pub target: Target,
    pub post: Rc<Post>,
    /// It outlives a statement that is cancelled. It gives `None` if the holder has been fenced.
    pub answer: Shared<LocalBoxFuture<'static, Result<Option<Applied>>>>,
    /// Its statement has gone on without the answer, and its change may be yet to be made.
    pub is_deferred: std::cell::Cell<bool>,
}

impl Sent {
    fn applied(&self) -> Option<&Applied> {
        self.answer.peek()?.as_ref().ok()?.as_ref()
    }

    fn is_refused(&self) -> bool {
        self.applied().is_some_and(|applied| applied.leaves.len() < self.post.changes.len())
    }

    /// The keys whose cells it has changed, or may have.
    fn keys(&self) -> impl Iterator<Item = &Bytes> {
        let count = self.applied().map_or(usize::MAX, |applied| applied.leaves.len());
        self.post.changes.iter().take(count).map(|(key, _)| key)
    }
}

impl Posts {
    pub fn are_any_under_way(&self) -> bool {
        self.0.iter().any(|sent| sent.answer.peek().is_none())
    }

    pub fn has_added_to(&self, tree: Tree, key: &[u8]) -> bool {
        let is_made = |sent: &&Sent| sent.applied().is_some() && !sent.is_refused();
        let mut changes = self.to(tree).filter(is_made).map(|sent| &sent.post.changes[0]);
        changes.any(|(posted, change)| posted == key && change.is_addition())
    }

    /// Whether it has changed the key's cell, or may have.
    pub fn may_have_changed(&self, tree: Tree, key: &[u8]) -> bool {
        self.to(tree).flat_map(Sent::keys).any(|posted| posted == key)
    }

    /// The step and the value of an insert that its holder has made, if no other post has come to its key.
    fn lone_insert(&self, tree: Tree, key: &[u8]) -> Option<(Step, &Bytes)> {
        let mut posts =
            self.to(tree).filter_map(|sent| Some((sent, sent.keys().position(|it| it == key)?)));
        let (sent, at) = posts.next().filter(|(sent, _)| sent.applied().is_some())?;
        match (&sent.post.changes[at].1, posts.next()) {
            (Posted::Insert(value), None) => Some((Step(sent.post.step), value)),
            _ => None,
        }
    }

    /// The last post is an addition, and is undone and ended along with its row's others since this step.
    /// So are the two before it with each other, unless a boundary separates them.
    pub(super) fn forget_joined(&mut self, since: u64, boundaries: &Boundaries) {
        let Some((last, earlier)) = self.0.split_last() else { return };
        let is_to_its_row = |(_, sent): &(usize, &Rc<Sent>)| {
            let (key, change) = &sent.post.changes[0];
            change.is_addition()
                && (sent.post.tree, key) == (last.post.tree, &last.post.changes[0].0)
        };
        let others = earlier.iter().enumerate().rev().filter(is_to_its_row);
        let mut steps = others.map(|(at, sent)| (at, Step(sent.post.step)));
        let joined = steps.next().and_then(|(at, step)| match step.0 >= since {
            true => Some(at),
            false => steps.next().filter(|it| !boundaries.separate(it.1, step)).map(|it| it.0),
        });
        if let Some(at) = joined {
            self.0.remove(at);
        }
    }

    pub fn go_to(&self, tree: Tree) -> bool {
        self.to(tree).next().is_some()
    }

    fn to(&self, tree: Tree) -> impl Iterator<Item = &Sent> {
        self.0.iter().map(Rc::as_ref).filter(move |sent| sent.post.tree == tree)
    }

    /// Has each holder clean up, once the transaction's outcome is durable.
    #[inline]
    pub fn end(self, node: &Arc<NodeState>, writer: &Arc<Writer>) {
        if self.0.is_empty() || node.life.is_ended() {
            return;
        }
        let verdict = |progress: &mut Progress| match progress.phase {
            Phase::Ended(verdict) => Some(verdict),
            _ => None,
        };
        let known = verdict(&mut writer.progress.lock());
        match known {
            Some(verdict) => self.tell_holders(node, writer.xid, verdict),
            // Its commit is under way, and nobody waits for that any more.
            None => {
                let (sender, writer) = (node.clone(), writer.clone());
                node.life.spawn(async move {
                    self.tell_holders(&sender, writer.xid, writer.progress.until(verdict).await);
                });
            }
        }
    }

    fn tell_holders(&self, node: &Arc<NodeState>, xid: Xid, verdict: Verdict) {
        for sent in self.0.iter().filter(|sent| sent.keys().next().is_some()) {
            let (tree, (first, change)) = (sent.post.tree, &sent.post.changes[0]);
            let (are_additions, holder) = (change.is_addition(), sent.target.home);
            let heir = || node.addition_target(tree, first).filter(|_| are_additions);
            let cleaner = match node.life.view().fences(holder) {
                true => heir().map_or(node.id, |target| target.home),
                false => holder,
            };
            let leaf = |at: usize| sent.applied().map(|applied| applied.leaves[at]);
            let keys = sent.keys().enumerate().map(|(at, key)| (key.clone(), leaf(at))).collect();
            let ending = Ending { xid, verdict, tree, are_additions, keys };
            match (change, cleaner == node.id) {
                (Posted::Delete, true) => node.clean_up_deletes(ending),
                (Posted::Delete, false) => node.tell(cleaner, &Message::EndingOfDeletes(ending)),
                (_, true) => node.clean_up_posts(ending),
                (_, false) => node.tell(cleaner, &Message::Ending(ending)),
            }
        }
    }
}

impl Transaction {
    /// Where a change at this key is best posted, if anywhere.
    pub(crate) fn post_target(&self, tree: Tree, key: &[u8]) -> Option<Target> {
        let target = self.node().post_target(tree, key)?;
        let (writes, posts) = (self.0.writes.borrow(), self.0.posts.borrow());
        let is_at_home = || writes.spans.0.iter().any(|it| self.node().is_home_of_locks(it.leaf));
        let to_spot = || posts.to(tree).filter(|sent| sent.target.spot == target.spot);
        let is_worthwhile = writes.is_small()
            && self.connection().0.leaves.borrow().may_wait_for_a_post(tree, key, is_at_home)
            && posts.to(tree).count() < MOST_POSTS_TO_A_TREE
            && to_spot().count() < MOST_POSTS_TO_A_SPOT
            && !to_spot().any(Sent::is_refused);
        is_worthwhile.then_some(target)
    }

    /// The same for an insert.
    pub(crate) fn insert_target(&self, tree: Tree, key: &[u8]) -> Option<Target> {
        self.post_target(tree, key).filter(|_| self.is_new_to(tree, key))
    }

    /// Whether the key's cell surely has nothing of this transaction's. Only such a key is posted. If
    /// the holder dies, what the sender then finds there under its ID is the post, and not an earlier row
    /// of the same statement, of which this one would be a duplicate.
    fn is_new_to(&self, tree: Tree, key: &[u8]) -> bool {
        let is_new = self.has_not_visited(tree, key)
            && !self.0.posts.borrow().may_have_changed(tree, key)
            && self.next_deferred(Some(tree), Some(key)).is_none();
        is_new || planted!("rule-24-own-key-posted-again")
    }

    /// Whether it has surely made no change to the key's cell, except by a post.
    fn has_not_visited(&self, tree: Tree, key: &[u8]) -> bool {
        let writes = self.0.writes.borrow();
        writes.is_small() && !writes.spans.0.iter().any(|span| span.has(tree, key))
    }

    /// A row that it has posted before this step, and has not touched since. Nobody else can see or lock
    /// that, so a read or a lock of it needs no leaf, and would only take that from its home.
    #[inline]
    pub(crate) fn posted_row(
        &self,
        tree: Tree,
        key: &[u8],
        before: Step,
    ) -> Result<Option<Vec<u8>>> {
        let posts = self.0.posts.borrow();
        let Some((step, value)) = posts.lone_insert(tree, key) else { return Ok(None) };
        let is_as_posted =
            self.has_not_visited(tree, key) || planted!("rule-24-post-hides-a-later-write");
        if step >= before || !is_as_posted {
            return Ok(None);
        }
        rare!("post: it answers for its row");
        self.connection().note_data();
        self.check_running().map(|()| Some(value.to_vec()))
    }

    /// Posts the first of these rows, and those after it that go to the same leaf. Returns how many are
    /// now inserted. The rest must go the ordinary way.
    pub(crate) async fn post_inserts(
        &self,
        target: Target,
        tree: Tree,
        rows: &[(&[u8], &[u8])],
    ) -> Result<usize> {
        let Some(sent) = self.send_inserts(target, tree, rows).await? else { return Ok(0) };
        let (node, connection) = (self.node(), self.connection());
        let count = match connection.interruptible(sent.answer.clone()).await?? {
            Some(applied) => applied.leaves.len(),
            None if planted!("rule-24-unanswered-post-called-refused") => 0,
            None => connection.interruptible(node.find_unanswered(&sent.post)).await??,
        };
        self.check_running().map(|()| count)
    }

    /// `None` if even the first row is too large for a post.
    pub(super) async fn send_inserts(
        &self,
        target: Target,
        tree: Tree,
        rows: &[(&[u8], &[u8])],
    ) -> Result<Option<Rc<Sent>>> {
        let (limits, mut changes) = (self.node().forest().limits(), Vec::<(Bytes, _)>::new());
        for &(key, value) in rows.iter().take(MOST_CHANGES_IN_A_POST) {
            let goes_along = changes.last().is_none_or(|(last, _)| {
                **last < *key && self.insert_target(tree, key) == Some(target)
            });
            if !goes_along || value.len() > max_inline(limits) || limits.check(key, 0).is_err() {
                break;
            }
            changes
                .push((Bytes::copy_from_slice(key), Posted::Insert(Bytes::copy_from_slice(value))));
        }
        if changes.is_empty() {
            return Ok(None);
        }
        self.send_post(target, tree, changes).await.map(Some)
    }

    /// Returns once the post is on its way.
    pub(super) async fn send_post(
        &self,
        target: Target,
        tree: Tree,
        changes: Vec<(Bytes, Posted)>,
    ) -> Result<Rc<Sent>> {
        self.pace_writes(changes.iter().map(|(key, change)| key.len() + change.size()).sum())
            .await?;
        self.check_running()?;
        self.sample_lock(tree, &changes[0].0);
        let node = self.node().clone();
        self.record_post(target, tree, changes, |post| match target.home == node.id {
            // Its own commit comes later in the same log, so it need not wait for a flush.
            true => async move { Ok(Some(node.make_changes(&post).await?.0)) }.boxed_local(),
            false => node.deliver_post(target, post).boxed_local(),
        })
    }

    fn record_post(
        &self,
        target: Target,
        tree: Tree,
        changes: Vec<(Bytes, Posted)>,
        deliver: impl FnOnce(Rc<Post>) -> LocalBoxFuture<'static, Result<Option<Applied>>>,
    ) -> Result<Rc<Sent>> {
        let (xid, step) = (self.xid()?, self.0.boundaries.borrow().current().0);
        self.note_change(tree);
        self.connection().note_data();
        let (blocks_others, patience) =
            (self.0.has_locked.get(), self.connection().0.timeouts.get().lock);
        let seniority = self.connection().0.leaves.borrow().seniority_of_pipeline();
        let post = Rc::new(Post { tree, xid, step, blocks_others, patience, changes, seniority });
        let answer = deliver(post.clone()).shared();
        let sent = Rc::new(Sent { target, post, answer, is_deferred: false.into() });
        self.0.posts.borrow_mut().0.push(sent.clone());
        Ok(sent)
    }

    /// An addition that it has made in a leaf of its own is undone and folded like a posted one.
    pub(crate) fn note_addition(&self, tree: Tree, key: &[u8], leaf: BlockId) -> Result<()> {
        let here = Target { home: self.node().id, spot: leaf };
        let target = self.node().addition_target(tree, key).unwrap_or(here);
        let changes = vec![(Bytes::copy_from_slice(key), Posted::Add(Default::default()))];
        let applied = Applied { leaves: vec![leaf], ..Applied::default() };
        let answer = |_| std::future::ready(Ok(Some(applied))).boxed_local();
        self.record_post(target, tree, changes, answer)?.answer.clone().now_or_never();
        Ok(())
    }

    /// Waits until no post can still be made.
    pub(crate) async fn await_posts(&self) -> Result<()> {
        let answers =
            Vec::from_iter(self.0.posts.borrow().0.iter().map(|sent| sent.answer.clone()));
        for answer in answers.into_iter().filter(|answer| answer.peek().is_none()) {
            rare!("post: it outlasts its statement");
            self.node().life.until_ended(answer).await??;
        }
        Ok(())
    }

    /// Takes back the additions from `step` on, and makes ordinary writes of the other posts, for a rollback to undo.
    pub(crate) async fn recall_posts_since(&self, step: Step) -> Result<()> {
        if !planted!("rule-24-post-undone-before-its-answer") {
            self.await_posts().await?;
        }
        let (node, logged, mut added_to) = (self.node(), Tally::begun(), BTreeSet::new());
        for sent in self.0.posts.borrow_mut().0.extract_if(.., |sent| sent.post.step >= step.0) {
            rare!("post: it is rolled back to a savepoint");
            let steps = (Step(sent.post.step), Step(sent.post.step));
            for key in sent.keys().filter(|_| !planted!("rule-24-savepoint-keeps-posts")) {
                if sent.post.changes[0].1.is_addition() {
                    added_to.insert((sent.post.tree, key.clone(), sent.post.xid));
                } else {
                    let span = Span { steps, ..Span::point(sent.post.tree, key) };
                    self.0.writes.borrow_mut().spans.add(span, node.config.max_spans);
                }
            }
        }
        for (tree, key, xid) in added_to {
            let withdrawing = node.withdraw_additions((tree, &key), (xid, step), &logged);
            node.life.until_ended(withdrawing).await??;
            self.0.undone.update(|count| count + 1);
        }
        Ok(())
    }
}

impl NodeState {
    /// Sends the post at once, whether or not its answer is awaited.
    fn deliver_post(
        self: &Arc<Self>,
        target: Target,
        post: Rc<Post>,
    ) -> impl Future<Output = Result<Option<Applied>>> + use<> {
        let (node, number) = (self.clone(), self.unique_number());
        self.counters.posts.add_one();
        let message = match post.seniority.filter(|_| self.life.view().level >= Level::FOURTH) {
            Some(seniority) => {
                baton_host::observe!("written-at", Level::FOURTH.0.into());
                Message::SeniorPost(number, Post::clone(&post), seniority)
            }
            None => Message::Post(number, Post::clone(&post)),
        };
        let call = self.start_call(target.home, number, &message);
        async move {
            let applied = match node.finish_call(call).await? {
                Some(Answer::Post(applied)) => applied,
                Some(Answer::PostWithRemark(applied, it)) => {
                    Applied { remark: Some(it), ..applied }
                }
                Some(other) => unreachable!("sent a post, and got {other:?}"),
                None => return Ok(None),
            };
            if applied.spot.is_some_and(|spot| spot != target.spot) {
                node.renew_way_to(post.tree, post.changes[0].0.clone());
            }
            if applied.leaves.len() < post.changes.len() {
                rare!("post: it is refused");
                node.counters.refused_posts.add_one();
            }
            Ok(Some(applied))
        }
    }

    /// How many changes a holder had made durable when it was fenced. It made them in order, and can
    /// make no more, so they are the first ones whose cells name the sender.
    async fn find_unanswered(&self, post: &Post) -> Result<usize> {
        rare!("post: its holder dies");
        for (count, (key, _)) in post.changes.iter().enumerate() {
            let leaf = self.forest().read(post.tree, key).await?;
            if !Cell::parse_head(leaf.get(key).unwrap_or_default())?
                .parties()
                .any(|xid| xid == post.xid)
            {
                return Ok(count);
            }
            rare!("post: it is found in a dead holder's leaf");
        }
        Ok(post.changes.len())
    }

    /// A node that posts all its changes never visits the leaf, and so would not see it split.
    fn renew_way_to(self: &Arc<Self>, tree: Tree, key: Bytes) {
        let node = self.clone();
        self.life.spawn(async move { drop(node.forest().renew_parent(tree, &key).await) });
    }
}
