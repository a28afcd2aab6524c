//! Locking or changing one row: visits to its leaf, and the waits between them.
//!
//! A visit runs under the leaf's pin and so can wait for nothing (rule 10). It either finishes the
//! job, or says what it lacks. This module gets that, and visits again. Usually one visit does.
//!
//! Three parts do the work, and none knows the others. [`super::decision`] has the rules about the
//! cell, [`super::large`] the values that don't fit in it, and [`super::waiter`] the order of waiters.

use std::pin::pin;

use baton_model::BlockId;
use baton_tree::LeafMut;

use crate::commit::writers::Phase;
use crate::row::addition::folding::Room;
use crate::row::addition::overflow::Fetcher;
use crate::row::cell::Spill;
use crate::row::large::{LargeValues, Transfer};
use crate::row::request::{Base, Edit, Request};
use crate::row::requester::Requester;
use crate::row::sealing::is_only_of;
use crate::row::waiter::{Obstacle, Waiter};
use crate::{Error, Found, Result, Transaction, Xid};

/// A write is paced before its size is known, as if this many filled a block.
const ROWS_PER_BLOCK: usize = 16;

/// How a visit ended.
pub enum Next {
    Done(Found<()>),
    /// As [`super::decision::Finding::Gone`].
    Trace(Vec<u8>),
    /// Find out about the transactions that were unknown.
    Learn,
    /// The same for all those in the leaf, on behalf of a statement that skips locked rows.
    Survey(Vec<Xid>),
    /// Have the blankets over the tree lifted.
    Uncover,
    Wait(Obstacle),
    /// Wait until this local transaction has its timestamp, and can be stamped.
    AwaitRecord(Xid),
    /// Wait for room in a cell that is full of additions, of which this transaction has one.
    AwaitFold(Xid),
    ReadSheets,
    Transfer(Transfer),
    Split(usize),
    /// Only end the turn.
    Later,
    ReadyHistory,
}

pub struct Attempt<'a> {
    pub requester: Requester<'a>,
    pub waiter: Waiter<'a>,
    pub values: LargeValues<'a>,
    /// As [`super::decision::Decision::unread_rekeys`], from the last visit.
    pub unread_rekeys: Option<Spill>,
    /// Where the row was at the last visit.
    leaf: Option<BlockId>,
    /// Kept between waits for room, so that it can tell when the cell has stalled.
    room: Option<Room>,
    /// It has found additions that had ended, and could not be folded.
    pub has_lacked_room: bool,
    pub fetcher: Option<Box<Fetcher>>,
}

impl Transaction {
    /// Waits until the row can be locked, and does what `decide` says. `decide` gets the live row
    /// if there is one. It may be called again, and its last answer counts.
    pub(crate) async fn write<'v, E: From<Error>>(
        &self,
        request: Request<'_>,
        mut decide: impl FnMut(Option<Base<'_>>) -> Result<Edit<'v>, E>,
    ) -> Result<Found<()>, E> {
        let (node, connection) = (self.node(), self.connection());
        if request.step.is_none() {
            self.settle_posts(Some(request.tree), Some(request.key)).await?;
        }
        self.sample_lock(request.tree, request.key);
        let mut requester = Requester::new(self, request);
        if let Some(stand_in) = requester.stand_in() {
            connection.pace().await?;
            if Box::pin(requester.lock_from_copy(stand_in, &mut decide)).await? {
                return Ok(Found::Row(()));
            }
        }
        let skips = requester.skips_locked_rows();
        let mut attempt = Attempt {
            leaf: if skips { requester.begin_skipping() } else { None },
            requester,
            waiter: Waiter::new(node),
            values: LargeValues::new(self, request.tree, request.huge.cloned()),
            unread_rekeys: None,
            room: None,
            has_lacked_room: false,
            fetcher: None,
        };
        if attempt.waiter.joins_unseen(&attempt.requester) || request.offer.is_some() {
            let queueing = attempt.follow(Next::Wait(Obstacle::Queue));
            if let Some(found) = Box::pin(queueing).await? {
                return Ok(found);
            }
        }
        loop {
            self.pace_writes(node.cache.body_size() / ROWS_PER_BLOCK).await?;
            connection.note_data();
            let next = {
                let mut leaf = match attempt.pin_at_once() {
                    Some(leaf) => leaf,
                    None => Box::pin(attempt.pin()).await?,
                };
                attempt.leaf = Some(leaf.block().id());
                self.check_running()?;
                let next = attempt.visit(&mut leaf, &mut decide)?;
                if matches!(next, Next::Wait(_) | Next::AwaitFold(_)) {
                    attempt.requester.mark_row(&leaf)?;
                } else if skips {
                    let is_passed = !matches!(next, Next::Done(Found::Row(())));
                    attempt.requester.keep_for_next_row(&leaf, is_passed);
                }
                next
            };
            match next {
                Next::Done(found) if attempt.unread_rekeys.is_none() => {
                    return Ok(found);
                }
                next => {
                    if let Some(found) = Box::pin(attempt.follow(next)).await? {
                        return Ok(found);
                    }
                }
            }
        }
    }
}

impl<'a> Attempt<'a> {
    fn likely_leaf(&self) -> Option<BlockId> {
        let Request { tree, key, .. } = self.requester.request;
        self.leaf.or_else(|| self.requester.leaves().likely_leaf(tree, key))
    }

    fn pin_at_once(&self) -> Option<LeafMut<'a>> {
        let Request { tree, key, .. } = self.requester.request;
        self.requester.connection().pin_leaf_at_once(tree, key, self.likely_leaf())
    }

    async fn pin(&mut self) -> Result<LeafMut<'a>> {
        let known = self.likely_leaf();
        let Self { requester, waiter, .. } = self;
        let (connection, Request { tree, key, .. }) = (requester.connection(), requester.request);
        let blocks_others = waiter.has_turn() || requester.transaction.0.has_locked.get();
        let is_own = is_only_of(requester.transaction.xid_if_assigned());
        let pinning =
            connection.pin_leaf(tree, key, known, blocks_others, waiter.seniority, is_own);
        connection.interruptible(requester.hold_during(pin!(pinning))).await?
    }

    /// Gets what a visit lacked. Returns the answer if no more visits are needed.
    async fn follow(&mut self, next: Next) -> Result<Option<Found<()>>> {
        let (node, connection) = (self.requester.node, self.requester.connection());
        let Request { tree, key, need, .. } = self.requester.request;
        self.waiter.note_unfinished(&next);
        if self.requester.needs_snapshot {
            self.requester.hold_to_row().await?;
        }
        match next {
            Next::Done(found) => {
                let checking = self.requester.refuse_later_rekey(self.unread_rekeys);
                connection.interruptible(checking).await??;
                return Ok(Some(found));
            }
            Next::Trace(versions) => {
                return connection.interruptible(self.requester.trace(&versions)).await?.map(Some);
            }
            Next::Learn => connection.interruptible(self.requester.knowledge.learn(node)).await??,
            Next::Survey(strangers) => self.requester.survey(&strangers).await?,
            Next::Uncover => {
                self.requester.leaves().loosen();
                connection.interruptible(node.uncover(tree)).await??;
            }
            Next::Wait(obstacle) => {
                self.waiter.wait(&mut self.requester, obstacle).await?;
                if self.waiter.post_in_turn(&mut self.requester).await? {
                    return Ok(Some(Found::Row(())));
                }
            }
            Next::AwaitRecord(xid) => {
                baton_host::rare!("cell-full-of-queued-commits");
                if let Some(writer) = node.writers.get(xid) {
                    let logged = |phase| !matches!(phase, Phase::Queued(..));
                    let logged = writer.progress.until(|now| logged(now.phase).then_some(()));
                    connection.interruptible(logged).await?;
                }
            }
            Next::AwaitFold(adder) => {
                let room = self.room.insert(node.ask_for_room(tree, key));
                if !connection.within_lock_timeout(self.waiter.since(), room.await_round()).await? {
                    self.waiter.wait(&mut self.requester, Obstacle::Room(adder)).await?;
                }
            }
            Next::ReadSheets => {
                let fetcher = self.fetcher.as_mut().expect("the visit has said which");
                connection.interruptible(fetcher.fetch(node, tree)).await??
            }
            Next::Later => baton_host::yield_now().await,
            Next::Transfer(transfer) => self.values.transfer(key, transfer).await?,
            Next::Split(len) => {
                let forest = self.requester.transaction.forest_for(tree, need);
                connection.interruptible(forest.make_room(tree, key, len)).await??
            }
            Next::ReadyHistory => connection.interruptible(node.ready_history()).await??,
        }
        if self.values.has_huge() {
            baton_host::yield_now().await;
        }
        self.requester.knowledge.refresh(node);
        Ok(None)
    }
}
