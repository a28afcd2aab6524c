//! One process's standing in the cluster: outside, joining, or a member.
//!
//! Rule 5: a life that has ended never comes back. The process takes a new token at that moment,
//! and its heartbeats then prove to everyone that the life is over.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_host::rare;
use baton_model::{LifeId, Member};
use baton_storage::{Joiner, Roster};
use baton_wire::Path;

use super::consent::{Handover, Poll};
use super::detector::{Detector, Pulse};
use super::events::{Effect, EndReason, Event};
use super::health::{self, Health};
use super::heartbeat::{Heartbeat, Opinion};
use super::next_view::{Change, is_even};
use super::rest::Rest;
use super::sickness::Sickness;
use super::timing::Timing;
use super::unheard::Unheard;
use crate::Config;

/// Beside its regular heartbeats, a process sends news at once to this many addresses in each beat,
/// and can save up for [`NEWS_IN_A_BURST`] heartbeats. Without a bound, a heartbeat that is dropped
/// changes an opinion, whose news makes more be dropped.
const NEWS_PER_BEAT: usize = 16;
const NEWS_IN_A_BURST: usize = 4;
/// How many members the paths are tested to.
const PATHS_TESTED: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Outside,
    BackingOff { until: Duration },
    Joining { since: Duration, warned: bool },
    Member { life: LifeId, since: Duration, with_half_at: Duration },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Probe {
    Running,
    Reached,
    Failed,
}

pub(crate) struct Machine {
    me: Joiner,
    timing: Timing,
    buckets: usize,
    handover_locks: usize,
    /// When to hand more buckets to a member that is short of its share, if one is.
    hand_over_at: Option<Duration>,
    /// The host's time at the last event.
    host_time: Duration,
    /// Time as this process has lived it, without its own pauses. All other times are on this clock.
    now: Duration,
    standing: Standing,
    short_lives: u32,
    roster: Roster,
    detector: Detector,
    health: Health,
    rest: Rest,
    /// Whether it was resting when it last acted, and so has been listening to a few members only.
    was_resting: bool,
    woke_at: Duration,
    storage: Pulse,
    asking_contacts: bool,
    /// By token.
    probes: BTreeMap<u64, Probe>,
    /// The tokens of the members whose last probe has failed.
    unreachable: BTreeSet<u64>,
    unheard: Unheard,
    /// Until then, this process may just be slower than the others to get over an outage of storage
    /// that they all had.
    reconnecting_until: Duration,
    retire: BTreeSet<LifeId>,
    /// What this process has to say, which it may not have sent yet.
    own: Heartbeat,
    has_news: bool,
    /// To how many addresses news may be sent now.
    news_allowance: usize,
    /// Whether an event has come that [`Self::act`] must look at.
    is_stirred: bool,
    next_beat: Duration,
    /// When to offer the change that has consent, if one has.
    offer_at: Option<Duration>,
    swapping: bool,
}

impl Machine {
    /// Times count from this call, just before which storage has answered with `roster`.
    pub fn new(me: Joiner, config: &Config, roster: Roster) -> Self {
        let (now, &Config { timing, buckets, handover_locks, .. }) = (Duration::ZERO, config);
        let mut detector = Detector::new(timing);
        detector.watch(now, &roster.view);
        Self {
            me,
            timing,
            buckets,
            handover_locks,
            hand_over_at: None,
            host_time: now,
            now,
            standing: Standing::Outside,
            short_lives: 0,
            roster,
            detector,
            health: Health::new(timing),
            rest: Rest::new(timing, config.watchers),
            was_resting: false,
            woke_at: now,
            storage: Pulse::new(now),
            asking_contacts: false,
            probes: BTreeMap::new(),
            unreachable: BTreeSet::new(),
            unheard: Unheard::new(timing),
            reconnecting_until: now,
            retire: BTreeSet::new(),
            own: Heartbeat::default(),
            has_news: false,
            news_allowance: usize::MAX,
            is_stirred: true,
            next_beat: now,
            offer_at: None,
            swapping: false,
        }
    }

    pub fn wake_at(&self) -> Duration {
        let offer = self.offer_at.filter(|&at| at > self.now);
        let doubt = self.doubt_at().filter(|_| self.is_resting());
        let deadlines = [offer, doubt, self.detector.next_silence(self.now)].into_iter().flatten();
        self.host_time + deadlines.fold(self.next_beat, Duration::min).saturating_sub(self.now)
    }

    /// Whether this process is a member that reaches storage and half of the nodes.
    pub fn is_healthy(&self) -> bool {
        let is_recent = |at| self.now - at < self.timing.silence;
        matches!(self.standing, Standing::Member { with_half_at, .. } if is_recent(with_half_at))
            && is_recent(self.storage.last)
    }

    /// Whether this process lacks storage or half of the nodes, and so cannot have a life soon.
    pub fn is_cut_off(&self) -> bool {
        self.now - self.storage.last >= self.timing.silence || !self.poll().reaches_half()
    }

    pub fn sickness(&self) -> Option<Sickness> {
        self.health.condition().sickness
    }

    pub fn is_resting(&self) -> bool {
        self.rest.is_resting(self.now, &self.roster.view)
    }

    /// For a sign of trouble that may be nothing, and that will be seen again if it lasts.
    fn raise_doubt(&mut self) {
        match self.was_resting {
            true => self.rest.disturb(self.now),
            false => self.rest.put_off(self.now),
        }
    }

    /// When a member that this one watches will have missed a beat.
    fn doubt_at(&self) -> Option<Duration> {
        let watched = self.rest.watched(&self.roster.view, self.me.token);
        Some(watched.map(|member| self.detector.last_heard(member)).min()? + self.timing.doubt())
    }

    fn expects_new_view(&self) -> bool {
        self.life().is_none()
            || !self.own.opinion.evict.is_empty()
            || !self.roster.joiners.is_empty()
            || !self.retire.is_empty()
            || self.hand_over_at.is_some()
    }

    fn poll(&self) -> Poll<'_> {
        // Otherwise a member that loses only its heartbeats could evict the others one by one.
        let is_own = |&life| self.roster.view.member(life).is_none_or(|it| it.node == self.me.node);
        let evicts_nobody_else = self.own.opinion.evict.iter().all(is_own);
        let blocked =
            if evicts_nobody_else { self.unheard.connected(self.now) } else { Vec::new() };
        Poll::new(&self.roster, &blocked, &self.own, self.detector.heard(self.now))
    }

    /// Takes in one event. [`Self::act`] must follow, once for all the events that are waiting.
    pub fn handle(&mut self, host_time: Duration, event: Event, out: &mut Vec<Effect>) {
        self.advance(host_time);
        let now = self.now;
        match event {
            Event::Timer => {}
            Event::Heartbeat(heartbeat) => {
                if heartbeat.opinion.peer == self.me.peer {
                    return;
                }
                self.health.loss().hear(&heartbeat);
                self.rest.hear(now, heartbeat.alert_for);
                if !self.detector.hear(now, heartbeat) {
                    return;
                }
            }
            Event::Roster(roster) => self.adopt(roster, out),
            Event::Contacts(contacts) => {
                self.asking_contacts = false;
                if now - self.storage.last >= self.timing.silence {
                    self.health.storage_is_back(now);
                }
                self.storage.beat(now, self.timing);
                self.detector.storage_reported(&contacts);
                // The next beat is soon enough for what storage says while all is well.
                if self.is_resting() {
                    return;
                }
            }
            Event::SwapFinished => self.swapping = false,
            Event::Probed { token, path } => {
                let probe = if path == Path::Works { Probe::Reached } else { Probe::Failed };
                self.probes.insert(token, probe);
                match probe {
                    Probe::Failed => self.unreachable.insert(token),
                    _ => self.unreachable.remove(&token),
                };
                if path == Path::LosesLargePackets {
                    self.test_paths(None, out);
                }
            }
            Event::JoinerProbed { token, works } => self.unheard.tested(now, token, works),
            Event::Vitals(vitals) => {
                if vitals.has_sent && !baton_host::planted!("membership-rests-while-in-use") {
                    self.rest.disturb(now);
                }
                return self.health.measure(vitals);
            }
            Event::LinkIsLate(to) => {
                self.raise_doubt();
                return self.test_paths(Some(to), out);
            }
            Event::PathsTested(tests) => return self.health.paths_tested(now, &tests),
            Event::LogTested => return self.health.count_test_append(),
            Event::Link { own, to, state } if self.life() == Some(own) => {
                self.detector.link_changed(to, state);
            }
            Event::End(life, reason) if self.life() == Some(life) => self.end_life(reason, out),
            Event::Link { .. } | Event::End(..) => return,
            Event::Join if self.standing == Standing::Outside => {
                let until = now + self.timing.back_off(self.short_lives);
                self.standing = Standing::BackingOff { until };
            }
            Event::Join => return,
            Event::Retire(logs) => self.retire.extend(logs),
            Event::BucketLocks(locks) => return self.own.bucket_locks = locks,
        }
        self.is_stirred = true;
    }

    /// Appends to `out` what the events so far cause. Returns false if they changed nothing.
    pub fn act(&mut self, out: &mut Vec<Effect>) -> bool {
        let beat_is_due = self.now >= self.next_beat;
        if self.doubt_at().is_some_and(|at| at <= self.now) {
            self.raise_doubt();
        }
        self.is_stirred |= self.was_resting && !self.is_resting();
        if beat_is_due {
            self.beat(out);
            self.look_after_health(out);
        } else if !self.is_stirred {
            return false;
        }
        self.is_stirred = false;
        self.pursue_admission(out);
        self.give_up_if_cut_off(out);
        self.speak(beat_is_due, out);
        self.offer_next_view(out);
        true
    }

    fn life(&self) -> Option<LifeId> {
        match self.standing {
            Standing::Member { life, .. } => Some(life),
            _ => None,
        }
    }

    fn advance(&mut self, host_time: Duration) {
        let gap = host_time - std::mem::replace(&mut self.host_time, host_time);
        self.now += gap.min(self.timing.own_pause());
        if self.was_resting {
            let heard_at = match baton_host::planted!("membership-rest-delays-a-silence") {
                true => self.now,
                false => self.now.saturating_sub(self.timing.doubt()),
            };
            for member in self.rest.unwatched(&self.roster.view, self.me.token) {
                self.detector.vouch_for(member, heard_at);
            }
        }
        if gap > self.timing.own_pause() {
            rare!("membership-own-pause");
            tracing::info!(ms = gap.as_millis(), "this process was not run for a while");
            self.detector.forget_opinions();
        }
    }

    fn beat(&mut self, out: &mut Vec<Effect>) {
        self.next_beat = self.now + self.timing.beat();
        self.detector.forget_the_long_silent(self.now, &self.roster.view);
        self.probes.retain(|_, probe| *probe != Probe::Failed);
        let is_joining = matches!(self.standing, Standing::Joining { .. });
        let members = &self.roster.view.members;
        self.unreachable.retain(|&token| is_joining && members.iter().any(|it| it.token == token));
        self.note_shared_outage();
        self.watch_unheard_joiners(out);
        if !std::mem::replace(&mut self.asking_contacts, true) {
            out.push(Effect::AskContacts);
        }
        // Storage forgets a request once it is granted, and a paused joiner can miss both its
        // admission and the eviction that follows.
        if is_joining && !self.roster.joiners.contains(&self.me) {
            out.push(Effect::AskToJoin(Some(self.me.clone())));
        }
    }

    /// A member's node does this, between its lives too.
    fn watch_unheard_joiners(&mut self, out: &mut Vec<Effect>) {
        let (Roster { view, joiners }, me) = (&self.roster, self.me.node);
        let is_listed = view.members.iter().any(|member| member.node == me);
        let heard = || self.detector.heard(self.now).map(|it| &it.opinion);
        let is_heard = |token| heard().any(|it| it.token == token && it.has_heard(self.me.token));
        let unheard = joiners.iter().filter(|it| is_listed && it.node != me && !is_heard(it.token));
        self.unheard.watch(self.now, &Vec::from_iter(unheard), out);
    }

    /// When storage is back for all, one node may connect at once, and another a second later.
    fn note_shared_outage(&mut self) {
        let mut heard = self.detector.heard(self.now).peekable();
        let is_shared = heard.peek().is_some() && heard.all(|peer| peer.storage_for.is_none());
        if is_shared
            && self.now - self.storage.last >= self.timing.silence
            && !baton_host::planted!("first-to-reconnect-outlasts-the-rest")
        {
            self.reconnecting_until = self.now + self.timing.storage_reconnection();
            self.health.storage_is_back(self.now);
        }
    }

    fn look_after_health(&mut self, out: &mut Vec<Effect>) {
        let (now, node, view) = (self.now, self.me.node, &self.roster.view);
        let known = BTreeSet::from_iter(self.detector.opinions().map(|it| it.peer.as_str()));
        self.health.loss().retain(|address| known.contains(address));
        let heard: Vec<_> = self.detector.heard(now).collect();
        self.health.examine(now, node, view, &heard);
        if self.life().is_some() {
            let is_blocked =
                |peer: &Heartbeat| peer.condition.symptom == Some(Sickness::BlockedLog);
            // After a rest, it must first hear how the others are.
            let has_heard_all = !self.was_resting && now - self.woke_at >= self.timing.hiccup();
            if let Some(sickness) =
                self.health.verdict(node, view, &heard).filter(|_| has_heard_all)
            {
                rare!("membership-sick-member-leaves");
                self.end_life(EndReason::Sick(sickness), out);
            } else if health::members(view, &heard).any(is_blocked) {
                out.push(Effect::TestLog);
            }
        }
        if self.health.doubts_paths() {
            self.test_paths(None, out);
        }
    }

    /// Tests the paths to a few members, `suspect` among them, to learn which end is at fault.
    fn test_paths(&mut self, suspect: Option<LifeId>, out: &mut Vec<Effect>) {
        if !self.health.begin_path_tests(self.now) {
            return;
        }
        let is_heard = |member: &&Member| {
            self.detector.heard(self.now).any(|heard| heard.opinion.token == member.token)
        };
        let mut others: Vec<_> = self.roster.view.members.iter().filter(is_heard).collect();
        others.sort_by_key(|member| Some(member.life) != suspect);
        let peers = others.iter().take(PATHS_TESTED).map(|member| member.peer.clone()).collect();
        out.push(Effect::TestPaths { peers, storage_too: self.life().is_none() });
    }

    fn adopt(&mut self, roster: Roster, out: &mut Vec<Effect>) {
        if roster.view.number < self.roster.view.number || roster == self.roster {
            return;
        }
        let view = roster.view.clone();
        self.roster = roster;
        self.rest.disturb(self.now);
        self.offer_at = None;
        let admits = view.members.iter().any(|member| member.admitted == view.number);
        let wait = if admits { self.timing.start_up() } else { self.timing.handover() };
        self.hand_over_at = (!is_even(&view)).then_some(self.now + wait);
        self.detector.watch(self.now, &view);
        self.retire.retain(|&log| !view.has_retired(log));
        let seat = view.members.iter().find(|member| member.token == self.me.token);
        match (self.standing, seat.map(|member| member.life)) {
            (Standing::Member { life, .. }, _) if !view.has(life) => {
                self.end_life(EndReason::Evicted, out)
            }
            (Standing::Joining { .. }, Some(life)) => {
                self.standing = Standing::Member { life, since: self.now, with_half_at: self.now };
                self.detector.begin_life(self.now);
                out.extend([Effect::AskToJoin(None), Effect::Admitted(life, view)]);
            }
            _ => {}
        }
    }

    fn end_life(&mut self, reason: EndReason, out: &mut Vec<Effect>) {
        let Standing::Member { since, .. } = self.standing else { return };
        let was_short = self.now - since < self.timing.settled();
        self.short_lives = if was_short { self.short_lives + 1 } else { 0 };
        let sickness = if let EndReason::Sick(sickness) = reason { Some(sickness) } else { None };
        self.health.life_ended(self.now, self.now - since, sickness);
        self.standing = Standing::Outside;
        self.me.token = self.me.token.wrapping_add(1);
        self.probes.clear();
        out.push(Effect::Ended(reason));
    }

    fn pursue_admission(&mut self, out: &mut Vec<Effect>) {
        if matches!(self.standing, Standing::BackingOff { until } if self.now >= until) {
            let heard: Vec<_> = self.detector.heard(self.now).collect();
            if !self.health.admits(self.now, self.me.node, &self.roster.view, &heard) {
                return;
            }
            self.standing = Standing::Joining { since: self.now, warned: false };
            out.push(Effect::AskToJoin(Some(self.me.clone())));
        }
        let Standing::Joining { since, warned } = &mut self.standing else { return };
        let is_heard = |member: &&Member| {
            self.detector.heard(self.now).any(|heard| heard.opinion.token == member.token)
        };
        for member in self.roster.view.members.iter().filter(is_heard) {
            self.probes.entry(member.token).or_insert_with(|| {
                out.push(Effect::Probe { token: member.token, peer: member.peer.clone() });
                Probe::Running
            });
            if member.node == self.me.node
                && self.now - *since > self.timing.give_up()
                && !std::mem::replace(warned, true)
            {
                rare!("membership-id-taken");
                out.push(Effect::IdTaken { peer: member.peer.clone() });
            }
        }
    }

    fn give_up_if_cut_off(&mut self, out: &mut Vec<Effect>) {
        let (now, limit, poll) = (self.now, self.timing.give_up(), self.poll());
        let (has_half, has_more) = (poll.reaches_half(), poll.reaches_more_than_half());
        let Standing::Member { with_half_at, .. } = &mut self.standing else { return };
        if has_half {
            *with_half_at = now;
        }
        // When nobody reaches storage it is down, and ending lives would only add recoveries.
        let others_have_storage = || self.detector.heard(now).any(|h| h.storage_for >= Some(limit));
        if now - self.storage.last >= self.timing.cut_off() && !has_more {
            rare!("membership-cut-off-gives-up");
            self.end_life(EndReason::CutOff, out);
        } else if now - *with_half_at >= limit {
            rare!("membership-minority-gives-up");
            self.end_life(EndReason::Minority, out);
        } else if now - self.storage.last >= limit
            && now >= self.reconnecting_until
            && others_have_storage()
        {
            rare!("membership-no-storage-gives-up");
            self.end_life(EndReason::NoStorage, out);
        }
    }

    /// Sends a heartbeat if one is due, or if there is news and the allowance covers it.
    fn speak(&mut self, beat_is_due: bool, out: &mut Vec<Effect>) {
        self.form_opinion();
        if self.expects_new_view() {
            self.rest.disturb(self.now);
        } else if self.has_news || self.own.storage_for.is_none() || self.health.needs_witnesses() {
            self.raise_doubt();
        }
        let is_resting = self.is_resting();
        if std::mem::replace(&mut self.was_resting, is_resting) && !is_resting {
            rare!("membership-rest-ends");
            (self.has_news, self.woke_at) = (true, self.now);
        }
        if beat_is_due || self.has_news {
            self.send_heartbeat(beat_is_due, out);
        }
    }

    fn form_opinion(&mut self) {
        let view = &self.roster.view;
        // Heartbeats go by UDP and blocks by TCP, so a joiner tries a connection to each member too.
        let can_work_with = |token: &u64| {
            self.life().is_some()
                || view.members.iter().all(|member| member.token != *token)
                || self.probes.get(token) == Some(&Probe::Reached)
        };
        let heard = || self.detector.heard(self.now).map(|heartbeat| &heartbeat.opinion);
        let mut opinion = Opinion {
            node: self.me.node,
            token: self.me.token,
            peer: self.me.peer.clone(),
            view: view.number,
            reaches: heard().map(|other| other.token).filter(can_work_with).collect(),
            unreachable: self
                .unreachable
                .iter()
                .copied()
                .filter(|_| self.life().is_none())
                .collect(),
            ..Opinion::default()
        };
        self.detector.judge(self.now, view, &mut opinion);
        self.detector.explain(self.now, view, &opinion, &self.own.opinion);
        let storage_for = (self.now - self.storage.last <= self.timing.hiccup())
            .then(|| self.storage.last - self.storage.steady_since);
        self.has_news |=
            opinion != self.own.opinion || storage_for.is_some() != self.own.storage_for.is_some();
        (self.own.opinion, self.own.storage_for) = (opinion, storage_for);
    }

    fn send_heartbeat(&mut self, beat_is_due: bool, out: &mut Vec<Effect>) {
        let (Roster { view, joiners }, is_resting) = (&self.roster, self.was_resting);
        let to: BTreeSet<_> = if is_resting {
            self.rest.watchers(view, self.me.token).map(|member| &member.peer).collect()
        } else {
            let members = view.members.iter().map(|member| &member.peer);
            let listed = members.chain(joiners.iter().map(|joiner| &joiner.peer));
            let all = listed.chain(self.detector.heard(self.now).map(|other| &other.opinion.peer));
            all.filter(|&peer| *peer != self.me.peer).collect()
        };
        if beat_is_due {
            let most = NEWS_IN_A_BURST
                * to.len().max(view.members.len().saturating_sub(1)).max(NEWS_PER_BEAT);
            self.news_allowance = most.min(self.news_allowance.saturating_add(NEWS_PER_BEAT));
            self.own.beat += u64::from(!is_resting);
        } else if let Some(left) = self.news_allowance.checked_sub(to.len()) {
            self.news_allowance = left;
        } else {
            return rare!("membership-news-waits-for-the-beat");
        }
        self.has_news = false;
        self.own.sequence += 1;
        self.own.alert_for = self.rest.alert_for(self.now);
        self.own.condition = self.health.condition().clone();
        let to = to.into_iter().cloned().collect();
        out.push(Effect::Send { heartbeat: self.own.clone(), to });
    }

    fn offer_next_view(&mut self, out: &mut Vec<Effect>) {
        // Members of release 0.9 take a slow one's buckets if the oldest says so, and no other may undo that.
        let is_oldest = self.life().is_some_and(|it| self.roster.view.lives().next() == Some(it));
        let is_due = is_oldest && self.hand_over_at.is_some_and(|at| at <= self.now);
        let change =
            self.poll().change(&self.retire, Handover { locks: self.handover_locks, is_due });
        let Some(change) = change.filter(|_| self.own.storage_for.is_some()) else {
            self.offer_at = None;
            return;
        };
        let turn = self.now + self.timing.turn() * self.rank(&change);
        if *self.offer_at.get_or_insert(turn) <= self.now && !self.swapping {
            self.swapping = true;
            if is_due {
                rare!("membership-handover-in-steps");
            }
            self.offer_at = Some(self.now + self.timing.beat());
            let next = change.apply(&self.roster.view, self.buckets);
            out.push(Effect::Swap { next, joiners: self.roster.joiners.clone() });
        }
    }

    /// How many others get their turn first. All count the same consent at about the same moment,
    /// and turns spare storage a pile of rival offers.
    fn rank(&self, change: &Change) -> u32 {
        if !change.retire.is_empty() {
            return 0;
        }
        let members = self.roster.view.members.iter();
        let staying = members.filter(|member| !self.own.opinion.evict.contains(&member.life));
        let tokens = staying.map(|member| member.token);
        let tokens = tokens.chain(change.admit.iter().map(|joiner| joiner.token));
        tokens.take_while(|&token| token != self.me.token).count() as u32
    }
}
