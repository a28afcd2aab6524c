//! Tells proxies, and the sessions behind them, which nodes those should be on.
//!
//! While any member wants to know, the oldest collects a report from each, gives those to the [`policy`], and
//! sends each its advice.

mod meter;
mod policy;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use baton_continuity::Shares;
use baton_host::{Instant, now};
use baton_model::waits::Cause::{
    Admission, Block, Commit, Descent, Errand, Question as Asked, Sequence, Tick,
};
use baton_model::{Level, LifeId, View};
use parking_lot::Mutex;

use self::meter::Meter;
pub(crate) use self::policy::{Advice, Crowd, Report};
use self::policy::{NEWCOMER, PERIOD, Planner};
use super::peers::Message;
use super::{Answer, Engine, Peers, Question};

/// No session goes to a meeting by older advice.
const STALE: Duration = Duration::from_millis(500);
/// Shares hold for this long, in which a planner that has failed is evicted and the next takes over.
const SHARES_HOLD: Duration = Duration::from_secs(4);
/// By then the proxies have moved the sessions to a new host, and the samples from before have all come.
const MOVING: Duration = Duration::from_millis(700);
/// A node that wants advice says so this often, and the planner goes on for this long afterwards.
const REMINDER: Duration = Duration::from_millis(500);
const VIGIL: Duration = Duration::from_secs(2);
/// A node wants advice for its proxies if it ends this many transactions in the time between two reminders.
const LIVELY: u64 = 20;
/// For its direct sessions, it does if those have also been delayed this long in all.
const DELAYED: Duration = Duration::from_millis(100);
/// How many sessions a node sends to a meeting in one period, so that their load shows before more follow.
const MOVES_A_PERIOD: u32 = 8;

#[derive(Default)]
pub(crate) struct Placement {
    meter: Mutex<Meter>,
    heard: Mutex<Heard>,
    /// When advice was last wanted, while a task is planning.
    wanted: Mutex<Option<Instant>>,
    /// The node that has all sessions, or zero.
    host: AtomicU32,
    /// That of the advice, with its percentage in the lowest byte.
    detour: AtomicU64,
    expects_detours: AtomicBool,
    anchored: AtomicU64,
}

#[derive(Default)]
struct Heard {
    advice: Advice,
    at: Instant,
    /// The youngest member that it can have been made for.
    youngest: LifeId,
    /// How many sessions have been sent off by it.
    moves: u32,
    will_lapse: bool,
    reminded: Instant,
    /// How many transactions had ended at a recent time, and how long they had been delayed.
    ended: (Instant, u64, Duration),
}

impl Heard {
    /// A newcomer takes sessions before any plan has named it, above all if the planner has just died.
    fn shares_in(&self, view: &View) -> Shares {
        let mut shares = self.advice.shares.clone();
        let newcomers = view.lives().filter(|&it| self.will_lapse && it > self.youngest);
        shares.reduced.extend(newcomers.map(|it| (it, NEWCOMER)));
        shares
    }
}

impl Engine {
    /// What a proxy is to be told at each beat. They are kept up to date while one `has_sessions` here.
    pub fn shares(&self, has_sessions: bool) -> Shares {
        let Some(service) = self.service() else { return Shares::default() };
        let peers = &service.peers;
        if has_sessions {
            peers.note_work(false);
        }
        peers.placement.heard.lock().shares_in(&peers.life.view())
    }
}

impl Peers {
    /// The member, if any, that a contending session should be on now. One that hardly `suffers`
    /// itself goes only to a crowd that has formed already, since each of its turns from afar holds all of that up.
    pub fn meeting_place(self: &Arc<Self>, suffers: bool) -> Option<LifeId> {
        self.want_advice();
        let mut heard = self.placement.heard.lock();
        let (place, has_formed) = heard.advice.meeting.filter(|_| heard.at.elapsed() < STALE)?;
        let is_move = place != self.life.id();
        ((suffers || has_formed) && !(is_move && heard.moves == MOVES_A_PERIOD)).then_some(())?;
        heard.moves += u32::from(is_move);
        Some(place)
    }

    /// The node that has all sessions, if any does.
    pub fn host(&self) -> Option<LifeId> {
        Some(self.placement.host.load(Relaxed)).filter(|&it| it != 0).map(LifeId)
    }

    /// The node to which a direct session's next whole transaction should go, unless it has a better home.
    pub fn detour(&self) -> Option<LifeId> {
        let packed = Some(self.placement.detour.load(Relaxed)).filter(|&it| it != 0)?;
        let life = LifeId((packed >> 8) as u32);
        (baton_host::random_u64() % 100 < packed & 0xff && self.life.view().has(life))
            .then_some(life)
    }

    /// Counts exchanges of direct sessions that no other node could have run.
    pub fn note_anchored(&self, count: u32) {
        self.placement.anchored.fetch_add(count.into(), Relaxed);
    }

    /// Whether slow nodes may send this one transactions that belong nowhere in particular.
    pub fn expects_detours(&self) -> bool {
        self.placement.expects_detours.load(Relaxed)
    }

    /// Call it now and then while sessions could follow advice. It has that kept up to date if they are busy.
    /// Direct ones pay a hop for following it, so they must also wait much.
    pub fn note_work(self: &Arc<Self>, is_direct: bool) {
        if self.placement.heard.lock().reminded.elapsed() < REMINDER {
            return;
        }
        let total = self.waits.total().of_clients();
        let delays = [Block, Descent, Asked, Sequence, Errand, Tick, Commit, Admission];
        let delayed =
            Duration::from_micros(delays.iter().map(|&it| total.micros[it as usize]).sum());
        let mut heard = self.placement.heard.lock();
        let (since, before, delayed_before) = heard.ended;
        let is_lively = since.elapsed() < 3 * REMINDER
            && total.transactions >= before + LIVELY
            && (!is_direct || delayed >= delayed_before + DELAYED);
        if is_lively || since.elapsed() >= REMINDER {
            heard.ended = (now(), total.transactions, delayed);
        }
        drop(heard);
        if is_lively {
            self.want_advice();
        }
    }

    pub fn want_advice(self: &Arc<Self>) {
        let mut heard = self.placement.heard.lock();
        if heard.reminded.elapsed() < REMINDER {
            return;
        }
        heard.reminded = now();
        drop(heard);
        let view = self.life.view();
        match view.lives().min().filter(|&it| it != self.life.id()) {
            Some(oldest) => self.send(oldest, &Message::WantAdvice),
            None if view.members.len() > 1 => self.keep_planning(),
            None => {}
        }
    }

    pub(super) fn keep_planning(self: &Arc<Self>) {
        if self.placement.wanted.lock().replace(now()).is_none() {
            self.life.spawn(self.clone().plan());
        }
    }

    pub(super) fn hear_advice(self: &Arc<Self>, advice: Advice) {
        let (mut heard, host) = (self.placement.heard.lock(), advice.shares.hosts.first());
        if host.is_some() && host != heard.advice.shares.hosts.first() {
            self.database.forget_homes(MOVING);
        }
        (heard.at, heard.moves, heard.youngest) = (now(), 0, self.life.view().last_life);
        self.follow(&mut heard, advice);
        if !std::mem::replace(&mut heard.will_lapse, true) {
            self.life.spawn(self.clone().let_advice_lapse());
        }
    }

    fn follow(&self, heard: &mut Heard, advice: Advice) {
        self.life.set_has_all_work(advice.has_all_work);
        if let [host, successor, ..] = advice.shares.hosts[..]
            && successor == self.life.id()
        {
            self.cache.stand_by_for(host);
        }
        self.life.spare(&advice.laggards);
        if baton_host::SIMULATION {
            let lives = [self.life.id()].into_iter().chain(advice.laggards.iter().copied());
            baton_host::observe("spares", &Vec::from_iter(lives.map(|it| it.0.into())));
        }
        self.database.set_gathered(!advice.shares.hosts.is_empty());
        self.placement.host.store(advice.shares.hosts.first().map_or(0, |it| it.0), Relaxed);
        let packed = |(life, percent): (LifeId, u8)| u64::from(life.0) << 8 | u64::from(percent);
        self.placement.detour.store(advice.detour.map_or(0, packed), Relaxed);
        let Shares { hosts, reduced } = &advice.shares;
        self.database.reduce_shares(reduced);
        self.placement.expects_detours.store(hosts.is_empty() && !reduced.is_empty(), Relaxed);
        heard.advice = advice;
    }

    async fn let_advice_lapse(self: Arc<Self>) {
        loop {
            let end = self.placement.heard.lock().at + SHARES_HOLD;
            baton_host::sleep_until(end).await;
            let mut heard = self.placement.heard.lock();
            if heard.at.elapsed() >= SHARES_HOLD {
                heard.will_lapse = false;
                return self.follow(&mut heard, Advice::default());
            }
        }
    }

    pub(super) fn report(&self) -> Report {
        self.placement.meter.lock().read(self)
    }

    async fn plan(self: Arc<Self>) {
        let mut planner = {
            let heard = self.placement.heard.lock();
            let shares = heard.shares_in(&self.life.view());
            Planner::new(now(), Advice { shares, ..heard.advice.clone() })
        };
        while self.placement.wanted.lock().take_if(|at| at.elapsed() > VIGIL).is_none() {
            let (next, view) = (now() + PERIOD, self.life.view());
            let is_for_all = view.lives().min() == Some(self.life.id());
            let question = if is_for_all { Question::Report } else { Question::Crowd };
            let Ok(answers) = self.ask_all(question).await else { return };
            let reports = answers.into_iter().filter_map(|(member, answer)| match answer {
                Answer::Report(report) => Some((member.life, report)),
                Answer::Crowd(crowd) => Some((member.life, Report { crowd, ..Report::default() })),
                _ => None,
            });
            let reports = Vec::from_iter(reports);
            let all_advice = planner.step(now(), &reports);
            if planner.is_watching(&reports) {
                *self.placement.wanted.lock() = Some(now());
            }
            tracing::debug!(?reports, advice = ?all_advice.first(), "sessions are placed");
            for (life, mut advice) in all_advice {
                if life == self.life.id() {
                    self.hear_advice(advice);
                    self.placement.heard.lock().youngest = view.last_life;
                } else if is_for_all {
                    // A node of release 0.9 would take their buckets, which this one would give back.
                    advice.laggards.retain(|_| view.level >= Level::FOURTH);
                    self.send(life, &Message::Advice(advice));
                }
            }
            baton_host::sleep_until(next).await;
        }
    }
}
