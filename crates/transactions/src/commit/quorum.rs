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
/// If they usually take longer than this, they get twice their usual time. One spare member is then asked
/// beside them, so that a silent one is not waited for (journal/patient-quorum.md).
const SLOW: Duration = Duration::from_micros(1500);
/// No wait counts as longer, so that an outage is soon forgotten.
const SLOWEST: Duration = Duration::from_millis(50);

#[derive(Clone, Default, Hash)]
pub struct Quorum {
    /// The other members, by their last answers: the newest first, and of those the quickest.
    peers: Vec<Peer>,
    /// The smoothed time that a batch waits for its answers, and the batch that is being timed.
    usual: Duration,
    timed: Option<(Ticket, Instant)>,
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
        if let Some((_, since)) = self.timed.filter(|&(last, _)| self.has_heard(last)) {
            (self.usual, self.timed) = ((7 * self.usual + SLOWEST.min(now - since)) / 8, None);
        }
        let mut open = batches.filter(|&(last, _)| !self.has_heard(last));
        let (oldest, since) = open.next().ok_or(None)?;
        let newest = open.last().map_or(oldest, |(last, _)| last);
        self.timed.get_or_insert((oldest, since));

        let is_slow = self.usual > SLOW && !planted!("quorum-is-impatient");
        let (needed, has_begun) = (self.needed(), self.has_heard(Ticket(1)));
        let (usual, rest) = self.peers.split_at_mut(needed);
        let lacks_spare = is_slow && rest.iter().all(|peer| peer.asked < newest);
        let peer = if let Some(peer) = usual.iter_mut().find(|peer| peer.asked < newest) {
            peer
        } else if lacks_spare && !planted!("quorum-has-no-spare") {
            rest.iter_mut().min_by_key(|peer| peer.asked > peer.answered).ok_or(None)?
        } else {
            let peer = rest.iter_mut().find(|peer| peer.asked < oldest).ok_or(None)?;
            let deadline = since + if is_slow { 2 * self.usual } else { PATIENCE };
            if has_begun && now < deadline {
                return Err((!planted!("rule-4-silence-is-waited-out")).then_some(deadline));
            }
            rare!("commit-asks-all-members");
            peer
        };
        peer.asked = newest;
        Ok(Step::Ask(peer.life, newest))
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

#[cfg(test)]
mod tests;
