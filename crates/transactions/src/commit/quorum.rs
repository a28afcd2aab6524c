//! Keeps a minority of the members from committing (rule 4), without I/O.
//!
//! A node can't tell that it has been cut off until it misses an answer. So before a commit is recorded, half
//! of the nodes must have answered a question that was sent after it was queued. This node counts as one of
//! them. A question names the last commit that it stands for, and so its answer counts for all up to that.
//!
//! The nodes are those that decide on a view, so they include the *outsiders*, which ask to join. Those have
//! no link, and are asked only when the members' answers don't suffice.

use std::time::Duration;

use baton_host::{Instant, planted, rare};
use baton_model::{LifeId, NodeId};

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
    peers: Vec<Peer<LifeId>>,
    outsiders: Vec<Peer<NodeId>>,
    /// The smoothed time that a batch waits for its answers, and the batch that is being timed.
    usual: Duration,
    timed: Option<(Ticket, Instant)>,
}

#[derive(Clone, Hash)]
struct Peer<Id> {
    id: Id,
    asked: Ticket,
    answered: Ticket,
}

fn replace<Id: PartialEq>(peers: &mut Vec<Peer<Id>>, mut ids: Vec<Id>) {
    peers.retain(|peer| ids.extract_if(.., |id| *id == peer.id).count() > 0);
    let (asked, answered) = Default::default();
    peers.extend(ids.into_iter().map(|id| Peer { id, asked, answered }));
}

impl Quorum {
    /// Takes the other members of a view, and the nodes that are outside it.
    pub fn adopt(&mut self, others: Vec<LifeId>, outsiders: Vec<NodeId>) {
        replace(&mut self.peers, others);
        if !planted!("rule-4-commits-count-only-members") {
            replace(&mut self.outsiders, outsiders);
        }
    }

    fn needed(&self) -> usize {
        let others = self.peers.len() + self.outsiders.len();
        if planted!("rule-4-minority-commits") { 0 } else { others / 2 }
    }

    pub fn has_heard(&self, ticket: Ticket) -> bool {
        let ticket =
            if planted!("rule-4-old-answer-counts") { Ticket(1).min(ticket) } else { ticket };
        let outsiders = self.outsiders.iter().filter(|it| it.answered >= ticket).count();
        self.peers.partition_point(|it| it.answered >= ticket) + outsiders >= self.needed()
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
        let needed = self.needed().min(self.peers.len());
        let is_patient = self.has_heard(Ticket(1)) && needed == self.needed();
        let deadline = since + if is_slow { 2 * self.usual } else { PATIENCE };
        let (usual, rest) = self.peers.split_at_mut(needed);
        let lacks_spare = is_slow && rest.iter().all(|peer| peer.asked < newest);
        let spare = rest.iter().enumerate().min_by_key(|(_, peer)| peer.asked > peer.answered);
        let spare = spare.filter(|_| lacks_spare && !planted!("quorum-has-no-spare"));
        let peer = if let Some(peer) = usual.iter_mut().find(|peer| peer.asked < newest) {
            peer
        } else if let Some((place, _)) = spare {
            &mut rest[place]
        } else {
            let member = rest.iter_mut().find(|peer| peer.asked < oldest);
            let is_free = |it: &&mut Peer<_>| it.asked < oldest && it.asked == it.answered;
            let outsider = self.outsiders.iter_mut().find(is_free);
            match (member, outsider) {
                (None, None) => return Err(None),
                _ if is_patient && now < deadline => {
                    return Err((!planted!("rule-4-silence-is-waited-out")).then_some(deadline));
                }
                (Some(member), _) => {
                    rare!("commit-asks-all-members");
                    member
                }
                (None, Some(outsider)) => {
                    outsider.asked = newest;
                    return Ok(Step::Probe(outsider.id, newest));
                }
            }
        };
        peer.asked = newest;
        Ok(Step::Ask(peer.id, newest))
    }

    pub fn probed(&mut self, node: NodeId, ticket: Ticket, has_answered: bool) {
        if let Some(it) = self.outsiders.iter_mut().find(|it| it.id == node && it.asked == ticket) {
            it.answered = if has_answered { ticket } else { it.answered };
            it.asked = it.answered;
        }
    }

    pub fn hear(&mut self, life: LifeId, answered: Ticket) {
        if let Some(at) = self.peers.iter().position(|it| it.id == life && it.answered < answered) {
            let place = self.peers.partition_point(|peer| peer.answered >= answered);
            self.peers[at].answered = answered;
            self.peers[place..=at].rotate_right(1);
        }
    }
}

#[cfg(test)]
mod tests;
