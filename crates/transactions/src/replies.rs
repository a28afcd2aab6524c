//! What a connection's replies must wait for (rules 17 and 18).
//!
//! A reply that shows data waits for two things: storage's answer to a call made after its
//! statement arrived and after its last wait for a lock, and the durability of every commit that it shows.
//!
//! A client that sends one statement at a time holds its row locks through those waits, and so does
//! everyone in those rows' queues. A *bare tag*, such as `UPDATE 1` in a transaction block, tells
//! only of the block's own write, which can't commit without the commits under it. So a bare tag
//! *postpones* the second wait until the block's next reply with data, or its end.

use std::cell::Cell;

use crate::commit::pipeline::Dependency;
use crate::commit::rounds::Round;
use crate::{Connection, Result};

#[derive(Default)]
pub struct Debts {
    /// The first round to start after the present statement arrived, or last waited for a lock.
    arrival: Cell<Round>,
    /// This exchange has stored a commit, since which no request has arrived.
    has_committed: Cell<bool>,
    /// The last exchange had, and that was this one's call to storage.
    is_vouched: Cell<bool>,
    /// The round that vouches for all the data that has been read.
    owed: Cell<Round>,
    dependency: Cell<Dependency>,
    /// Commits that the transaction has built on, and that its bare tags don't show.
    postponed: Cell<Dependency>,
    /// What the last bare tags to be sent went without.
    skipped: Cell<Dependency>,
}

impl Debts {
    pub fn new(next: Round) -> Self {
        Self { arrival: next.into(), ..Self::default() }
    }
}

/// The commits that a connection's next reply had to wait for, at some moment.
#[derive(Clone, Copy)]
pub struct Seen(Dependency);

impl Connection {
    /// Call this before any reply that shows data or an error about data, even after a rollback.
    /// It returns at once if a snapshot or a commit has done the job, and only an eviction
    /// interrupts it.
    pub async fn confirm(&self) -> Result<()> {
        if !baton_host::planted!("rule-18-postponed-commit-forgotten") {
            self.depend_on_postponed();
        }
        self.pay_debts().await
    }

    /// Call this in place of [`Self::confirm`] before replies that are all bare tags.
    pub async fn confirm_bare_tags(&self) -> Result<()> {
        let Debts { owed, postponed, skipped, .. } = &self.0.debts;
        if baton_host::planted!("rule-17-bare-tag-without-round-trip") {
            owed.take();
        }
        self.pay_debts().await?;
        skipped.set(postponed.get());
        Ok(())
    }

    async fn pay_debts(&self) -> Result<()> {
        // The client may now think for a long time, and others should not wait for it.
        self.0.leaves.borrow_mut().finish();
        self.0.operations.set(0);
        let (node, debts) = (self.node(), &self.0.debts);
        let round = debts.owed.get();
        if !node.pipeline.rounds.is_answered(round)
            && !baton_host::planted!("rule-17-reply-without-round-trip")
        {
            node.life.until_ended(node.pipeline.await_round(round)).await?;
        }
        let dependency = debts.dependency.get();
        if dependency != Dependency::default()
            && !baton_host::planted!("rule-18-reply-before-durable")
        {
            node.life.until_ended(node.pipeline.settle(dependency)).await?;
            debts.dependency.take();
        }
        Ok(())
    }

    /// Whether bare tags that were sent have left something for [`Self::confirm`] to wait for.
    pub fn has_postponed(&self) -> bool {
        !self.node().pipeline.is_settled(self.0.debts.skipped.get())
    }

    /// Starts the call that the present statement's reply will wait for, so that it overlaps the
    /// statement's own waits for leaves.
    pub fn start_confirming(&self) {
        self.node().pipeline.request_round(self.0.debts.arrival.get());
    }

    /// Whether it is running a pipeline whose commit has arrived, and so comes before any reply.
    pub fn commits_before_replying(&self) -> bool {
        self.0.leaves.borrow().is_dashing()
    }

    pub fn seen(&self) -> Seen {
        Seen(self.0.debts.dependency.get())
    }

    /// Whether the transaction has read or built on a commit that may not be durable yet.
    pub fn has_unsettled(&self) -> bool {
        let Debts { dependency, postponed, .. } = &self.0.debts;
        !self.node().pipeline.is_settled(dependency.get().and(postponed.get()))
    }

    /// Lets bare tags go without the commits that have been met since `earlier`. The caller has
    /// made sure that its tag would be the same without them.
    pub fn postpone_since(&self, earlier: Seen) {
        let Debts { dependency, postponed, .. } = &self.0.debts;
        postponed.set(postponed.get().and(dependency.replace(earlier.0)));
    }

    /// Makes even a bare tag wait for the postponed commits. A statement must call this if it may
    /// have looked at a version that the transaction has built on them.
    pub fn depend_on_postponed(&self) {
        self.depend_on(self.0.debts.postponed.take());
    }

    /// A commit vouches for the next exchange too, if that had arrived before it. Whoever calls this
    /// must also call [`Self::note_arrival`].
    pub fn end_exchange(&self) {
        self.0.debts.is_vouched.set(self.0.debts.has_committed.take());
    }

    /// Call this before taking more requests from the client.
    pub fn note_arrival(&self) {
        if !baton_host::planted!("rule-17-commit-vouches-for-a-later-request") {
            self.0.debts.has_committed.set(false);
            self.0.debts.is_vouched.set(false);
        }
    }

    pub(crate) fn note_committed_errand(&self) {
        self.0.debts.has_committed.set(true);
    }

    pub(crate) fn require_new_proof(&self) {
        let Debts { arrival, is_vouched, .. } = &self.0.debts;
        arrival.set(match is_vouched.get() {
            true => Round::default(),
            false => self.node().pipeline.rounds.next(),
        });
    }

    /// The node may have been evicted during the wait, and another have granted the same lock and
    /// changed what it guards. So no earlier call vouches for the reply.
    pub(crate) fn note_end_of_wait(&self) {
        self.0.debts.is_vouched.set(false);
        self.require_new_proof();
        self.note_data();
    }

    pub(crate) fn note_data(&self) {
        self.0.debts.owed.set(self.0.debts.arrival.get());
    }

    /// A durable commit is a round trip, and follows in the log all that the connection has seen.
    pub(crate) fn note_commit(&self) {
        let Debts { owed, dependency, postponed, has_committed, .. } = &self.0.debts;
        has_committed.set(true);
        owed.take();
        dependency.take();
        postponed.take();
        self.0.operations.set(0);
    }

    #[inline]
    pub(crate) fn depend_on(&self, seen: Dependency) {
        self.0.debts.dependency.update(|so_far| so_far.and(seen));
    }
}
