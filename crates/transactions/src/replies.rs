//! Keeps a connection's [`Debts`](crate::commit::debts::Debts), and waits for them before it replies.

use crate::commit::debts::Event;
use crate::commit::queue::Dependency;
use crate::{Connection, Result};

/// The commits that a connection's next reply had to wait for, at some moment.
#[derive(Clone, Copy)]
pub struct Seen(Dependency);

impl Connection {
    /// Call this before any reply that shows data or an error about data, even after a rollback.
    /// It returns at once if a snapshot or a commit has done the job, and only an eviction
    /// interrupts it.
    pub async fn confirm(&self) -> Result<()> {
        self.pay_debts(false).await
    }

    /// Call this in place of [`Self::confirm`] before replies that are all bare tags.
    pub async fn confirm_bare_tags(&self) -> Result<()> {
        self.pay_debts(true).await
    }

    async fn pay_debts(&self, are_bare: bool) -> Result<()> {
        // The client may now think for a long time, and others should not wait for it.
        self.0.leaves.borrow_mut().finish();
        self.0.operations.set(0);
        let due = self.0.debts.borrow_mut().due(are_bare);
        if !self.node().pipeline.is_paid(due) {
            Box::pin(self.node().pipeline.settle(due)).await?;
        }
        self.note(Event::Paid);
        Ok(())
    }

    /// Whether bare tags that were sent have left something for [`Self::confirm`] to wait for.
    pub fn has_postponed(&self) -> bool {
        !self.node().pipeline.is_settled(self.0.debts.borrow().skipped)
    }

    /// Starts the call that the present statement's reply will wait for, so that it overlaps the
    /// statement's own waits for leaves.
    pub fn start_confirming(&self) {
        self.node().pipeline.request_round(self.0.debts.borrow().arrival);
    }

    /// Whether it is running a pipeline whose commit has arrived, and so comes before any reply.
    pub fn commits_before_replying(&self) -> bool {
        self.0.leaves.borrow().is_dashing()
    }

    pub fn seen(&self) -> Seen {
        Seen(self.0.debts.borrow().seen)
    }

    /// Whether the transaction has read or built on a commit that may not be durable yet.
    pub fn has_unsettled(&self) -> bool {
        let debts = self.0.debts.borrow();
        !self.node().pipeline.is_settled(debts.seen.and(debts.postponed))
    }

    /// Lets bare tags go without the commits that have been met since `earlier`. The caller has
    /// made sure that its tag would be the same without them.
    pub fn postpone_since(&self, earlier: Seen) {
        self.note(Event::Postpone(earlier.0));
    }

    /// Makes even a bare tag wait for the postponed commits. A statement must call this if it may
    /// have looked at a version that the transaction has built on them.
    pub fn depend_on_postponed(&self) {
        self.note(Event::Unpostpone);
    }

    /// A commit vouches for the next exchange too, if that had arrived before it. Whoever calls this
    /// must also call [`Self::note_arrival`].
    pub fn end_exchange(&self) {
        self.note(Event::EndOfExchange);
    }

    /// Call this before taking more requests from the client.
    pub fn note_arrival(&self) {
        self.note(Event::Arrival);
    }

    pub(crate) fn require_new_proof(&self) {
        self.note(Event::Statement(self.node().pipeline.started()));
    }

    pub(crate) fn note_end_of_wait(&self) {
        self.note(Event::EndOfWait(self.node().pipeline.started()));
    }

    pub(crate) fn note_data(&self) {
        self.note(Event::Data);
    }

    #[inline]
    pub(crate) fn depend_on(&self, seen: Dependency) {
        self.note(Event::Saw(seen));
    }

    #[inline]
    pub(crate) fn note(&self, event: Event) {
        self.0.debts.borrow_mut().note(event);
    }
}
