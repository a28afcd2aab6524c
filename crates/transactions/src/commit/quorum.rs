//! Keeps a minority of the members from committing (rule 4), without I/O.
//!
//! A node can't tell that it has been cut off until it misses an answer. So before a commit is recorded, half
//! of the members must have answered a question that was sent after it was queued. This node counts as one of
//! them. A question names the last commit that it stands for, and so its answer counts for all up to that.

use std::time::Duration;

use baton_host::{Instant, planted, rare};
use baton_model::LifeId;

use crate::commit::queue::{Step, Ticket};

/// How long the usual members have to answer, before all the others are asked too.
const PATIENCE: Duration = Duration::from_millis(2);

#[derive(Clone, Default, Hash)]
pub struct Quorum {
    /// The other members, by their last answers: the newest first, and of those the quickest.
    peers: Vec<Peer>,
}

#[derive(Clone, Hash)]
struct Peer {
    life: LifeId,
    asked: Ticket,
    answered: Ticket,
}

impl Quorum {
    /// Takes the other members of a new view.
    pub fn adopt(&mut self, mut others: Vec<LifeId>) {
        self.peers.retain(|peer| others.extract_if(.., |life| *life == peer.life).count() > 0);
        let (asked, answered) = Default::default();
        self.peers.extend(others.into_iter().map(|life| Peer { life, asked, answered }));
    }

    fn needed(&self) -> usize {
        if planted!("rule-4-minority-commits") { 0 } else { self.peers.len() / 2 }
    }

    pub fn has_heard(&self, ticket: Ticket) -> bool {
        let ticket =
            if planted!("rule-4-old-answer-counts") { Ticket(1).min(ticket) } else { ticket };
        self.peers[..self.needed()].last().is_none_or(|slowest| slowest.answered >= ticket)
    }

    /// The next question for batches with these last commits and ages, or else when there may be one.
    pub fn ask<W>(
        &mut self,
        batches: impl Iterator<Item = (Ticket, Instant)>,
        now: Instant,
    ) -> Result<Step<W>, Option<Instant>> {
        let mut open = batches.filter(|&(last, _)| !self.has_heard(last));
        let (oldest, since) = open.next().ok_or(None)?;
        let (newest, needed) = (open.last().map_or(oldest, |(last, _)| last), self.needed());
        let lacks = |rank, peer: &Peer| peer.asked < if rank < needed { newest } else { oldest };
        let rank =
            self.peers.iter().enumerate().position(|(rank, it)| lacks(rank, it)).ok_or(None)?;
        if rank >= needed && self.has_heard(Ticket(1)) {
            if now < since + PATIENCE {
                return Err((!planted!("rule-4-silence-is-waited-out")).then_some(since + PATIENCE));
            }
            rare!("commit-asks-all-members");
        }
        self.peers[rank].asked = newest;
        Ok(Step::Ask(self.peers[rank].life, newest))
    }

    pub fn hear(&mut self, life: LifeId, answered: Ticket) {
        if let Some(at) = self.peers.iter().position(|it| it.life == life && it.answered < answered)
        {
            let place = self.peers.partition_point(|peer| peer.answered >= answered);
            self.peers[at].answered = answered;
            self.peers[place..=at].rotate_right(1);
        }
    }
}
