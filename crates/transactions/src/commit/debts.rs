//! What a connection's replies must wait for (rules 17 and 18), without I/O.
//!
//! A reply that shows data waits for two things: storage's answer to a call made after its
//! statement arrived and after its last wait for a lock, and the durability of every commit that it shows.
//! A statement only notes the next round as it arrives. On a busy node storage has mostly answered that by the reply.
//!
//! A client that sends one statement at a time holds its row locks through those waits, and so does
//! everyone in those rows' queues. A *bare tag*, such as `UPDATE 1` in a transaction block, tells
//! only of the block's own write, which can't commit without the commits under it. So a bare tag
//! *postpones* the second wait until the block's next reply with data, or its end.

use std::mem::{replace, take};

use baton_host::planted;

use crate::commit::queue::{Dependency, Round};

#[derive(Clone, Copy)]
pub enum Event {
    /// More requests are about to be taken from the client.
    Arrival,
    /// With the last round that has been started.
    Statement(Round),
    /// The same. The node may have been evicted during the wait for a lock, and another have granted
    /// that lock and changed what it guards. So no earlier call vouches for the reply.
    EndOfWait(Round),
    Data,
    Saw(Dependency),
    /// Bare tags may go without the commits that have been seen since the debt was this.
    Postpone(Dependency),
    /// Even they must wait for those.
    Unpostpone,
    /// A durable commit is a round trip, and follows in the log all that the connection has seen.
    Commit,
    CommitElsewhere,
    /// What [`Debts::due`] named has come.
    Paid,
    EndOfExchange,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Debts {
    /// The first round to start after the present statement arrived, or last waited for a lock.
    pub arrival: Round,
    /// This exchange has stored a commit, since which no request has arrived.
    has_committed: bool,
    /// The last exchange had, and that was this one's call to storage.
    is_vouched: bool,
    /// The round that vouches for all the data that has been read.
    owed: Round,
    pub seen: Dependency,
    /// Commits that the transaction has built on, and that its bare tags don't show.
    pub postponed: Dependency,
    /// What the last bare tags to be sent went without.
    pub skipped: Dependency,
}

impl Debts {
    pub fn new(started: Round) -> Self {
        Self { arrival: Round(started.0 + 1), ..Self::default() }
    }

    #[inline]
    pub fn note(&mut self, event: Event) {
        let after = |started: Round| {
            Round(started.0 + u64::from(!planted!("rule-17-earlier-call-vouches")))
        };
        match event {
            Event::Arrival if planted!("rule-17-commit-vouches-for-a-later-request") => {}
            Event::Arrival => (self.has_committed, self.is_vouched) = (false, false),
            Event::Statement(_) if self.is_vouched => self.arrival = Round(0),
            Event::Statement(started) => self.arrival = after(started),
            Event::EndOfWait(_) if planted!("rule-17-call-before-a-wait-vouches") => {}
            Event::EndOfWait(started) => {
                (self.is_vouched, self.arrival, self.owed) = (false, after(started), after(started))
            }
            Event::Data => self.owed = self.arrival,
            Event::Saw(commits) => self.seen = self.seen.and(commits),
            Event::Postpone(to) => self.postponed = self.postponed.and(replace(&mut self.seen, to)),
            Event::Unpostpone => self.seen = self.seen.and(take(&mut self.postponed)),
            Event::Commit => {
                (self.owed, self.seen, self.postponed) = Default::default();
                self.has_committed = true;
            }
            Event::CommitElsewhere => self.has_committed = true,
            Event::Paid => (self.seen, self.skipped) = (Dependency::default(), self.postponed),
            Event::EndOfExchange => self.is_vouched = take(&mut self.has_committed),
        }
    }

    /// What must have been answered and what must be durable, before replies go that may all be bare tags.
    pub fn due(&mut self, are_bare: bool) -> (Round, Dependency) {
        if !are_bare && !planted!("rule-18-postponed-commit-forgotten") {
            self.note(Event::Unpostpone);
        }
        let skips_round = planted!("rule-17-reply-without-round-trip")
            || are_bare && planted!("rule-17-bare-tag-without-round-trip");
        let seen = (!planted!("rule-18-reply-before-durable")).then_some(self.seen);
        (if skips_round { Round(0) } else { self.owed }, seen.unwrap_or_default())
    }
}
