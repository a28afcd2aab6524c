//! The failure detector: what this process has heard, and whom it would therefore evict.
//!
//! Its findings are opinions. They take effect only where half of the nodes share them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_host::rare;
use baton_model::{LifeId, Member, View};
use baton_storage::Contact;

use super::heartbeat::{Heartbeat, Opinion};
use super::sickness::Sickness;
use super::timing::Timing;

/// The state of the connection to another member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkState {
    Open,
    Closed,
}

/// When something was last heard, and since when without a hiccup.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pulse {
    pub last: Duration,
    pub steady_since: Duration,
}

impl Pulse {
    pub fn new(now: Duration) -> Self {
        Self { last: now, steady_since: now }
    }

    pub fn beat(&mut self, now: Duration, timing: Timing) {
        if now - self.last > timing.hiccup() {
            self.steady_since = now;
        }
        self.last = now;
    }
}

struct Peer {
    heartbeat: Heartbeat,
    pulse: Pulse,
    /// Since when its heartbeats have called each member lost.
    complaints: BTreeMap<LifeId, Duration>,
    /// Until then its links are excused, because it has said that a worker is stuck.
    excused_until: Duration,
}

struct Watched {
    since: Duration,
    /// `None` until the connection first opens.
    link: Option<LinkState>,
    /// Whether storage has lost it too.
    lost_by_storage: bool,
}

/// One member's complaint of another, when this process hears both.
struct Complaint {
    from: LifeId,
    of: LifeId,
    lasting: bool,
}

pub(super) struct Detector {
    timing: Timing,
    /// By token.
    peers: BTreeMap<u64, Peer>,
    members: BTreeMap<LifeId, Watched>,
}

impl Detector {
    pub fn new(timing: Timing) -> Self {
        Self { timing, peers: BTreeMap::new(), members: BTreeMap::new() }
    }

    /// Returns whether the heartbeat is news, and not just a sign of life.
    pub fn hear(&mut self, now: Duration, heartbeat: Heartbeat) -> bool {
        let token = heartbeat.opinion.token;
        let Some(peer) = self.peers.get_mut(&token) else {
            let complaints = heartbeat.opinion.lost.iter().map(|&life| (life, now)).collect();
            let (pulse, excused_until) = (Pulse::new(now), now);
            self.peers.insert(token, Peer { heartbeat, pulse, complaints, excused_until });
            return true;
        };
        if heartbeat.sequence <= peer.heartbeat.sequence {
            return false;
        }
        let news = now - peer.pulse.last >= self.timing.silence
            || heartbeat.opinion != peer.heartbeat.opinion
            || heartbeat.storage_for.is_some() != peer.heartbeat.storage_for.is_some();
        let since = |life| peer.complaints.get(&life).copied().unwrap_or(now);
        peer.complaints = heartbeat.opinion.lost.iter().map(|&life| (life, since(life))).collect();
        peer.pulse.beat(now, self.timing);
        if matches!(heartbeat.condition.sickness, Some(Sickness::StuckWorker(_))) {
            peer.excused_until = now + self.timing.give_up();
        }
        peer.heartbeat = heartbeat;
        news
    }

    /// Counts the member as heard at `at`, on the strength of its watchers' silence.
    pub fn vouch_for(&mut self, member: &Member, at: Duration) {
        if let Some(peer) = self.peers.get_mut(&member.token) {
            peer.pulse.last = peer.pulse.last.max(at);
        }
    }

    pub fn last_heard(&self, member: &Member) -> Duration {
        let heard = self.peers.get(&member.token).map(|peer| peer.pulse.last);
        heard.unwrap_or(self.members[&member.life].since)
    }

    pub fn watch(&mut self, now: Duration, view: &View) {
        self.members.retain(|&life, _| view.has(life));
        for life in view.lives() {
            let fresh = Watched { since: now, link: None, lost_by_storage: false };
            self.members.entry(life).or_insert(fresh);
        }
    }

    /// Gives the connections of a new life their time to open.
    pub fn begin_life(&mut self, now: Duration) {
        for watched in self.members.values_mut() {
            (watched.since, watched.link) = (now, None);
        }
    }

    pub fn link_changed(&mut self, life: LifeId, state: LinkState) {
        if let Some(watched) = self.members.get_mut(&life) {
            watched.link = Some(state);
        }
    }

    pub fn storage_reported(&mut self, contacts: &[Contact]) {
        for contact in contacts {
            if let Some(watched) = self.members.get_mut(&contact.life) {
                watched.lost_by_storage =
                    contact.closed || contact.silent_for >= self.timing.give_up();
            }
        }
    }

    /// Forgets what others said before a pause of this process, which may be long out of date.
    pub fn forget_opinions(&mut self) {
        for peer in self.peers.values_mut() {
            let opinion = &mut peer.heartbeat.opinion;
            opinion.reaches.clear();
            opinion.evict.clear();
            peer.heartbeat.storage_for = None;
            peer.complaints.clear();
        }
    }

    pub fn forget_the_long_silent(&mut self, now: Duration, view: &View) {
        let has_node = |peer: &Peer| {
            view.members.iter().any(|member| member.node == peer.heartbeat.opinion.node)
        };
        let limit = |peer: &Peer| self.timing.settled() * if has_node(peer) { 10 } else { 1 };
        self.peers.retain(|_, peer| now - peer.pulse.last < limit(peer));
    }

    /// The last opinion of each process that has not been forgotten.
    pub fn opinions(&self) -> impl Iterator<Item = &Opinion> {
        self.peers.values().map(|peer| &peer.heartbeat.opinion)
    }

    /// The latest heartbeat of each process that is not silent.
    pub fn heard(&self, now: Duration) -> impl Iterator<Item = &Heartbeat> {
        let recent = move |peer: &&Peer| now - peer.pulse.last < self.timing.silence;
        self.peers.values().filter(recent).map(|peer| &peer.heartbeat)
    }

    /// The next moment at which a process that is heard now would count as silent.
    pub fn next_silence(&self, now: Duration) -> Option<Duration> {
        let deadlines = self.peers.values().map(|peer| peer.pulse.last + self.timing.silence);
        deadlines.filter(|&deadline| deadline > now).min()
    }

    /// Fills in whom `own`, this process's opinion, has lost and would evict.
    pub fn judge(&self, now: Duration, view: &View, own: &mut Opinion) {
        let me = view.members.iter().find(|member| member.token == own.token);
        let others = view.members.iter().filter(|member| member.token != own.token);
        let mut by_node = Vec::from_iter(self.opinions().chain([&*own]));
        by_node.sort_unstable_by_key(|opinion| opinion.node);
        let lost = others.filter(|member| {
            Self::is_succeeded(member, &by_node)
                || match me {
                    Some(_) => self.is_silent(now, member) || self.is_unlinked(now, member),
                    None => self.is_silent(now, member) && self.is_confirmed(now, view, member),
                }
        });
        own.lost = lost.map(|member| member.life).collect();
        own.evict = own.lost.clone();
        own.evict.extend(victims_of_cuts(self.complaints(now, view, own)));
        own.evict.retain(|&life| me.is_none_or(|me| me.life != life));
        own.evict.sort();
    }

    /// Logs why this process has come to consent to an eviction.
    pub fn explain(&self, now: Duration, view: &View, own: &Opinion, last: &Opinion) {
        let accused = own.evict.iter().filter(|life| !last.evict.contains(life));
        for member in accused.filter_map(|&life| view.member(life)) {
            let reason = match own.lost.contains(&member.life) {
                false => "it and another member have lost each other",
                true if self.is_silent(now, member) => "its heartbeats have stopped",
                true => "its connection is closed or mute, or it has started again",
            };
            tracing::info!(node = %member.node, reason, "suspecting a member");
        }
    }

    /// Whether the member's address now speaks for another life of its node, which proves that it
    /// has ended. A heartbeat from before its admission proves nothing: that is an earlier life.
    fn is_succeeded(member: &Member, by_node: &[&Opinion]) -> bool {
        let first = by_node.partition_point(|other| other.node < member.node);
        by_node[first..].iter().take_while(|other| other.node == member.node).any(|other| {
            other.token != member.token
                && other.view >= member.admitted
                && other.peer == member.peer
        })
    }

    fn is_silent(&self, now: Duration, member: &Member) -> bool {
        now - self.last_heard(member) >= self.timing.silence
    }

    /// A member with a stuck worker leaves by itself if the cluster can spare it, and must not be
    /// evicted for its mute links if it can't.
    fn is_unlinked(&self, now: Duration, member: &Member) -> bool {
        if self.peers.get(&member.token).is_some_and(|peer| now < peer.excused_until) {
            return false;
        }
        let watched = &self.members[&member.life];
        match watched.link {
            Some(state) => state == LinkState::Closed,
            None => now - watched.since >= self.timing.mute_link(),
        }
    }

    /// Whether storage or a member has lost `member` too. An outsider's word alone is not enough,
    /// or the two halves of a split cluster would evict each other in turn for ever.
    fn is_confirmed(&self, now: Duration, view: &View, member: &Member) -> bool {
        self.members[&member.life].lost_by_storage
            || self.heard(now).any(|Heartbeat { opinion, .. }| {
                opinion.evict.contains(&member.life)
                    && view.members.iter().any(|witness| witness.token == opinion.token)
            })
    }

    fn complaints(&self, now: Duration, view: &View, own: &Opinion) -> Vec<Complaint> {
        let pulse_of = |member: &Member| match self.peers.get(&member.token) {
            _ if own.lost.contains(&member.life) => None,
            _ if member.token == own.token => {
                Some(Pulse { last: now, steady_since: Duration::ZERO })
            }
            peer => peer.map(|peer| peer.pulse),
        };
        let mut complaints = Vec::new();
        for accuser in view.members.iter().filter(|member| !own.lost.contains(&member.life)) {
            let Some(peer) = self.peers.get(&accuser.token) else { continue };
            for (&of, &since) in &peer.complaints {
                let Some(accused) = view.member(of).and_then(pulse_of) else { continue };
                // Both must be heard well after the complaint. Otherwise the accuser may just have
                // been the first to notice a death, or the last to notice the end of a pause.
                let start = since.max(accused.steady_since).max(peer.pulse.steady_since);
                let lasting = accused.last.min(peer.pulse.last) >= start + self.timing.cut();
                complaints.push(Complaint { from: accuser.life, of, lasting });
            }
        }
        complaints
    }
}

/// Picks one end of each lasting cut. Every witness must pick alike: the member at the most cuts,
/// then the one that complains most, then the youngest. So a sick node takes no healthy one along.
fn victims_of_cuts(mut complaints: Vec<Complaint>) -> Vec<LifeId> {
    let mut victims = Vec::new();
    loop {
        let blame = |life: LifeId| {
            let made = complaints.iter().filter(|c| c.from == life).map(|c| c.of);
            let received = complaints.iter().filter(|c| c.of == life).map(|c| c.from);
            (made.clone().chain(received).collect::<BTreeSet<_>>().len(), made.count(), life)
        };
        let ends = complaints.iter().filter(|c| c.lasting).flat_map(|c| [c.from, c.of]);
        let Some(victim) = ends.max_by_key(|&life| blame(life)) else { return victims };
        rare!("membership-cut-between-members");
        complaints.retain(|c| c.from != victim && c.of != victim);
        victims.push(victim);
    }
}
