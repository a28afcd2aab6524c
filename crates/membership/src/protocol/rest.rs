//! When a cluster may *rest*, so that an idle node's cost doesn't grow with the cluster.
//!
//! A cluster is *alert* while any member sends messages or sees the least trouble, and each process
//! then beats to every other. Otherwise it rests. Each member then beats only to its *watchers*, the
//! next few in the view, and a watcher that misses a beat alerts everybody.
//!
//! So a resting member knows of each other one that it was heard within [`Timing::doubt`], and takes
//! that as the time of its last heartbeat. A silence is therefore never noticed later than if all had
//! been listening. Nothing is decided at rest, since whatever could lead to a new view is trouble.

use std::time::Duration;

use baton_model::{Member, View};

use super::timing::Timing;

pub(super) struct Rest {
    timing: Timing,
    watchers: usize,
    alert_until: Duration,
}

impl Rest {
    pub fn new(timing: Timing, watchers: usize) -> Self {
        Self { timing, watchers, alert_until: timing.alert() }
    }

    /// Keeps the cluster alert for a while from now.
    pub fn disturb(&mut self, now: Duration) {
        self.alert_until = now + self.timing.alert();
    }

    /// Keeps an alert cluster so for just the next beats. Everybody is listening already, and on a
    /// crowded machine a whole new alert for each late beat would keep the machine crowded.
    pub fn put_off(&mut self, now: Duration) {
        self.alert_until = self.alert_until.max(now + self.timing.hiccup());
    }

    /// Takes in for how long another process stays alert. Each step shortens that, or the members
    /// would keep each other alert for ever.
    pub fn hear(&mut self, now: Duration, alert_for: Duration) {
        if !baton_host::planted!("membership-alert-not-passed-on") {
            let left = alert_for.min(self.timing.alert()).saturating_sub(self.timing.beat());
            self.alert_until = self.alert_until.max(now + left);
        }
    }

    pub fn alert_for(&self, now: Duration) -> Duration {
        self.alert_until.saturating_sub(now)
    }

    /// In a small cluster everybody watches everybody, which leaves nothing to save.
    pub fn is_resting(&self, now: Duration, view: &View) -> bool {
        now >= self.alert_until && view.members.len() > self.watchers + 1
    }

    /// The members that watch the one with this token.
    pub fn watchers<'v>(&self, view: &'v View, token: u64) -> impl Iterator<Item = &'v Member> {
        others_after(view, token).take(self.watchers)
    }

    /// The members that it watches.
    pub fn watched<'v>(&self, view: &'v View, token: u64) -> impl Iterator<Item = &'v Member> {
        others_after(view, token).rev().take(self.watchers)
    }

    /// The other members, whose watchers vouch for them.
    pub fn unwatched<'v>(&self, view: &'v View, token: u64) -> impl Iterator<Item = &'v Member> {
        others_after(view, token).rev().skip(self.watchers)
    }
}

/// The other members, round the view from the one with this token. None if that is no member.
fn others_after(view: &View, token: u64) -> impl DoubleEndedIterator<Item = &Member> {
    let at = view.members.iter().position(|member| member.token == token);
    let halves = at.map(|at| view.members[at + 1..].iter().chain(&view.members[..at]));
    halves.into_iter().flatten()
}
