//! Joiners that a member can connect to, and can't exchange heartbeats with.
//!
//! Rule 4 counts those who ask to join, so that a member which is cut off from them stops. But if a
//! joiner answers over TCP, nobody is cut off: heartbeats are blocked, as by a firewall. It can't be
//! admitted, and must not stop a cluster that is otherwise whole.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_storage::Joiner;

use super::events::Effect;
use super::timing::Timing;

struct Path {
    since: Duration,
    /// `None` while it is being tested.
    test_at: Option<Duration>,
    works_until: Duration,
    is_reported: bool,
}

pub(super) struct Unheard {
    timing: Timing,
    /// By the joiner's token.
    paths: BTreeMap<u64, Path>,
}

impl Unheard {
    pub fn new(timing: Timing) -> Self {
        Self { timing, paths: BTreeMap::new() }
    }

    /// Keeps testing the paths to these joiners, and forgets all others.
    pub fn watch(&mut self, now: Duration, joiners: &[&Joiner], out: &mut Vec<Effect>) {
        self.paths.retain(|&token, _| joiners.iter().any(|joiner| joiner.token == token));
        for &Joiner { node, token, ref peer, .. } in joiners.iter().copied() {
            // An ordinary joiner is heard within a beat, and is never tested.
            let test_at = Some(now + self.timing.beat());
            let fresh = Path { since: now, test_at, works_until: now, is_reported: false };
            let path = self.paths.entry(token).or_insert(fresh);
            if path.test_at.take_if(|at| *at <= now).is_some() {
                out.push(Effect::ProbeJoiner { token, peer: peer.clone() });
            }
            if now < path.works_until
                && now - path.since >= self.timing.give_up()
                && !std::mem::replace(&mut path.is_reported, true)
            {
                out.push(Effect::HeartbeatsBlocked { node, peer: peer.clone() });
            }
        }
    }

    pub fn tested(&mut self, now: Duration, token: u64, works: bool) {
        if let Some(path) = self.paths.get_mut(&token) {
            path.test_at = Some(now + self.timing.hiccup());
            path.works_until = if works { now + self.timing.give_up() } else { now };
        }
    }

    /// The tokens of those that have answered lately.
    pub fn connected(&self, now: Duration) -> Vec<u64> {
        self.paths.iter().filter(|(_, it)| now < it.works_until).map(|(&token, _)| token).collect()
    }
}
