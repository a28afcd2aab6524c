//! What has been heard from the other processes, kept for operators. No decision rests on it.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_host::Instant;
use baton_model::{HashMap, Member, NodeId, View};

use crate::Sickness;
use crate::protocol::Heartbeat;

/// How long after its last heartbeat a process is forgotten.
const REMEMBERED: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Peers {
    /// When each was last heard, by its token.
    heard: HashMap<u64, Instant>,
    /// Every member was heard at this time or later, if only by its watchers.
    vouched_at: Instant,
    sick: BTreeMap<NodeId, SickPeer>,
}

struct SickPeer {
    sickness: Sickness,
    heard: Instant,
    is_out: bool,
}

impl Peers {
    pub fn hear(&mut self, heartbeat: &Heartbeat, view: &View) {
        let (node, now) = (heartbeat.opinion.node, baton_host::now());
        if self.heard.insert(heartbeat.opinion.token, now).is_none() {
            self.heard.retain(|_, last| now - *last < REMEMBERED);
        }
        let before = self.sick.remove(&node).filter(|it| it.is_out).map(|it| it.sickness);
        if let Some(sickness) = heartbeat.condition.sickness {
            let is_out = !heartbeat.is_member_of(view);
            if is_out && before != Some(sickness) {
                tracing::warn!(%node, reason = %sickness, "a sick node stays out of the cluster");
            }
            self.sick.insert(node, SickPeer { sickness, heard: now, is_out });
        }
    }

    /// `doubt` is how long a watcher waits before it ends a rest.
    pub fn end_rest(&mut self, doubt: Duration) {
        self.vouched_at = baton_host::now() - doubt;
    }

    pub fn silence_of(&self, member: &Member) -> Option<Duration> {
        Some(self.vouched_at.max(*self.heard.get(&member.token)?).elapsed())
    }

    /// The nodes that have called themselves sick within the last `period`.
    pub fn sick(&self, period: Duration) -> BTreeMap<NodeId, Sickness> {
        let recent = self.sick.iter().filter(|(_, peer)| peer.heard.elapsed() < period);
        recent.map(|(&node, peer)| (node, peer.sickness)).collect()
    }
}
