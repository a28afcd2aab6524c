//! Rule 4: a new view needs the consent of at least half of the last view's node IDs, plus every ID
//! that is asking storage to join, but for those whose heartbeats alone are blocked ([`super::unheard`]).
//!
//! Consent is given by node ID, so a restarted node consents for its earlier life. It must be
//! explicit: if being heard lately were enough, a minority could evict the majority one member at a
//! time, on the strength of heartbeats from before the cut.

use std::collections::BTreeSet;

use baton_host::planted;
use baton_model::{LifeId, MAX_MEMBERS, NodeId};
use baton_storage::{Joiner, Roster};

use super::heartbeat::{Heartbeat, Opinion};
use super::next_view::Change;

#[derive(Clone, Copy)]
pub(super) struct Handover {
    pub locks: usize,
    /// Whether a member is short of its share, and it is time for a view just to give it more.
    pub is_due: bool,
}

/// The opinions that one process can count, its own first.
pub(super) struct Poll<'a> {
    roster: &'a Roster,
    electorate: BTreeSet<NodeId>,
    voices: Vec<&'a Heartbeat>,
}

impl<'a> Poll<'a> {
    /// The joiners with the tokens `uncounted` are left out of the electorate.
    pub fn new(
        roster: &'a Roster,
        uncounted: &[u64],
        own: &'a Heartbeat,
        heard: impl Iterator<Item = &'a Heartbeat>,
    ) -> Self {
        let members = roster.view.members.iter().map(|member| member.node);
        let joiners = roster.joiners.iter().filter(|joiner| !uncounted.contains(&joiner.token));
        let electorate = members.chain(joiners.map(|joiner| joiner.node)).collect();
        Self { roster, electorate, voices: [own].into_iter().chain(heard).collect() }
    }

    pub fn reaches_half(&self) -> bool {
        self.is_half(self.reached())
    }

    pub fn reaches_more_than_half(&self) -> bool {
        2 * self.count(self.reached()) > self.electorate.len()
    }

    /// The change that has enough consent now, if any does. It hands over buckets with at most
    /// `handover.locks` locks between them.
    pub fn change(&self, retire: &BTreeSet<LifeId>, handover: Handover) -> Option<Change> {
        let view = &self.roster.view;
        let mut evict = Vec::new();
        for &life in &self.voices[0].opinion.evict {
            evict.push(life);
            if !self.is_half(self.consenting(&evict)) {
                evict.pop();
            }
        }
        let staying = view.members.iter().filter(|member| !evict.contains(&member.life));
        let staying: Vec<_> = staying.map(|member| (member.node, member.token)).collect();
        let admit = self.admissible(staying.clone());
        let retire: Vec<_> =
            view.unretired.iter().copied().filter(|life| retire.contains(life)).collect();

        let bucket_locks = self.voices.iter().map(|voice| voice.bucket_locks).max().unwrap_or(0);
        let step = handover.locks.checked_div(bucket_locks).map_or(usize::MAX, |step| step.max(1));
        // A newcomer gets nothing until it has had time to start, unless one step is all it takes. And
        // a crash's recovery is not made to wait for any other bucket.
        let share = view.buckets.len() / (staying.len() + admit.len()).max(1);
        let is_recovering = !(evict.is_empty() && view.unretired.is_empty());
        let hands_over = match admit.is_empty() {
            true => handover.is_due && evict.is_empty(),
            false => step >= share && !is_recovering,
        };
        let hand_over = if hands_over { step } else { 0 };

        let changes = hands_over || !(evict.is_empty() && admit.is_empty() && retire.is_empty());
        let is_staying = |opinion: &Opinion| staying.contains(&(opinion.node, opinion.token));
        let has_heir = !admit.is_empty() || self.consenting(&evict).any(is_staying);
        (changes && has_heir && self.is_half(self.consenting(&evict))).then_some(Change {
            evict,
            admit,
            retire,
            hand_over,
        })
    }

    /// The joiners that support the view's level, and reach storage and, both ways, all who will be members beside them.
    fn admissible(&self, mut seated: Vec<(NodeId, u64)>) -> Vec<Joiner> {
        let voice = |token| self.voices.iter().find(|voice| voice.opinion.token == token);
        let reaches = |from, to| voice(from).is_some_and(|v| v.opinion.reaches.contains(&to));
        let get_on = |one, other| reaches(one, other) && reaches(other, one);
        // One that can work with few of the others must not keep them all out.
        let mut joiners = Vec::from_iter(&self.roster.joiners);
        joiners.sort_by_cached_key(|joiner| {
            let others = self.roster.joiners.iter().filter(|it| it.token != joiner.token);
            others.filter(|it| !get_on(it.token, joiner.token)).count()
        });
        let mut admit = Vec::new();
        for joiner in joiners {
            let fits =
                |&(node, token): &(NodeId, u64)| node != joiner.node && get_on(token, joiner.token);
            if seated.len() < MAX_MEMBERS
                && joiner.levels.supports(self.roster.view.level)
                && voice(joiner.token).is_some_and(|voice| voice.storage_for.is_some())
                && seated.iter().all(fits)
            {
                seated.push((joiner.node, joiner.token));
                admit.push(joiner.clone());
            }
        }
        admit.sort();
        admit
    }

    fn opinions(&self) -> impl Iterator<Item = &Opinion> {
        self.voices.iter().map(|voice| &voice.opinion)
    }

    /// Heartbeats alone are not enough. A member that has lost only its connections would outlast
    /// each of the others in turn, and then serve alone while they can't join it. So would one that
    /// hears them and is not heard. A member that has lost this one evicts it, but a joiner can't.
    fn reached(&self) -> impl Iterator<Item = &Opinion> {
        let own = self.voices[0].opinion.token;
        self.opinions().filter(move |opinion| {
            let is_joiner = self.roster.joiners.iter().any(|it| it.token == opinion.token);
            let is_deaf = is_joiner && opinion.token != own && !opinion.has_heard(own);
            !(is_deaf || opinion.unreachable.contains(&own))
                || planted!("heartbeats-alone-make-a-half")
        })
    }

    fn consenting(&self, evict: &[LifeId]) -> impl Iterator<Item = &Opinion> {
        self.opinions().filter(|opinion| evict.iter().all(|life| opinion.evict.contains(life)))
    }

    fn is_half<'o>(&self, opinions: impl Iterator<Item = &'o Opinion>) -> bool {
        2 * self.count(opinions) >= self.electorate.len() || planted!("rule-4-minority-consents")
    }

    fn count<'o>(&self, opinions: impl Iterator<Item = &'o Opinion>) -> usize {
        let nodes: BTreeSet<_> = opinions.map(|opinion| opinion.node).collect();
        nodes.intersection(&self.electorate).count()
    }
}
