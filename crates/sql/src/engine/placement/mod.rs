//! Tells the sessions behind proxies which nodes they should be on.
//!
//! While any wants to know, the oldest member collects a report from each, gives those to the [`policy`], and
//! sends each its advice. Below level 3 every member does that for itself, and only for sessions that queue for rows.

mod meter;
mod policy;

use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, now};
use baton_model::{Level, LifeId};
use parking_lot::Mutex;

use self::meter::Meter;
pub(crate) use self::policy::{Advice, Crowd, Report};
use self::policy::{PERIOD, Planner};
use super::peers::Message;
use super::{Answer, Peers, Question};

/// What was heard longer ago is not acted on.
const STALE: Duration = Duration::from_millis(500);
/// A node that wants advice says so this often, and the planner goes on for this long afterwards.
const REMINDER: Duration = Duration::from_millis(500);
const VIGIL: Duration = Duration::from_millis(1200);
/// A node wants advice if its sessions end this many transactions between two reminders.
const LIVELY: u32 = 12;
/// How many sessions a node sends off in one period. Those that queue for rows go slowly, so that their
/// load shows before more follow.
const TO_A_MEETING: u32 = 8;
const TO_A_GATHERING: u32 = 64;

#[derive(Default)]
pub(crate) struct Placement {
    meter: Mutex<Meter>,
    heard: Mutex<Heard>,
    planning: Mutex<Planning>,
}

#[derive(Default)]
struct Heard {
    advice: Advice,
    at: Instant,
    /// How many sessions have been sent off by it.
    moves: u32,
    reminded: Instant,
    /// Since when transactions have been counted, and how many have ended.
    lately: (Instant, u32),
}

#[derive(Default)]
struct Planning {
    planner: Planner,
    /// When advice was last wanted, while a task is planning.
    wanted: Option<Instant>,
}

/// What a session that meets no rivals is to do.
pub(crate) enum Direction {
    /// All sessions go there.
    Gather(LifeId),
    /// It may be the session's own.
    Prefer(LifeId),
    Free,
    /// There is no fresh advice.
    Unknown,
}

impl Heard {
    fn fresh(&self) -> Option<Advice> {
        (self.at.elapsed() < STALE).then_some(self.advice)
    }

    fn take_move(&mut self, most: u32) -> bool {
        let has_room = self.moves < most;
        self.moves += u32::from(has_room);
        has_room
    }
}

impl Peers {
    /// The member, if any, that a contending session should be on now. One that hardly `suffers`
    /// itself goes only to a crowd that has formed already, since each of its turns from afar holds all of that up.
    pub fn meeting_place(self: &Arc<Self>, suffers: bool) -> Option<LifeId> {
        self.want_advice();
        let mut heard = self.placement.heard.lock();
        let (place, has_formed) = heard.fresh()?.meeting?;
        ((suffers || has_formed) && (place == self.life.id() || heard.take_move(TO_A_MEETING)))
            .then_some(place)
    }

    /// For a session that has ended so many `transactions` since it last asked.
    pub fn direction(self: &Arc<Self>, transactions: u32) -> Direction {
        let (own, mut heard) = (self.life.id(), self.placement.heard.lock());
        if heard.lately.0.elapsed() > REMINDER {
            heard.lately = (now(), 0);
        }
        heard.lately.1 = heard.lately.1.saturating_add(transactions);
        let direction = match heard.fresh() {
            None => Direction::Unknown,
            Some(Advice { gathering: Some(host), .. }) => {
                let may_go = host == own || heard.take_move(TO_A_GATHERING);
                if may_go { Direction::Gather(host) } else { Direction::Unknown }
            }
            Some(Advice { relief: Some((to, most)), .. }) if heard.take_move(most) => {
                Direction::Prefer(to)
            }
            Some(Advice { holds: true, .. }) => Direction::Prefer(own),
            Some(_) => Direction::Free,
        };
        let is_lively = heard.lately.1 >= LIVELY;
        drop(heard);
        if is_lively && self.life.view().level >= Level::THIRD {
            self.want_advice();
        }
        direction
    }

    /// Whether a session that has been sent here came for another reason than its rows.
    pub fn directs_all(&self) -> bool {
        self.placement.heard.lock().fresh().is_some_and(|it| it.gathering.is_some() || it.holds)
    }

    pub fn want_advice(self: &Arc<Self>) {
        let mut heard = self.placement.heard.lock();
        if heard.reminded.elapsed() < REMINDER {
            return;
        }
        heard.reminded = now();
        drop(heard);
        let view = self.life.view();
        match view.lives().next().filter(|&it| view.level >= Level::THIRD && it != self.life.id()) {
            Some(oldest) => self.send(oldest, &Message::WantAdvice),
            None if view.members.len() > 1 => self.keep_planning(),
            None => {}
        }
    }

    pub(super) fn keep_planning(self: &Arc<Self>) {
        if self.placement.planning.lock().wanted.replace(now()).is_none() {
            self.life.spawn(self.clone().plan());
        }
    }

    pub(super) fn hear_advice(&self, advice: Advice) {
        let mut heard = self.placement.heard.lock();
        (heard.advice, heard.at, heard.moves) = (advice, now(), 0);
    }

    pub(super) fn report(&self) -> Report {
        self.placement.meter.lock().read(self)
    }

    async fn plan(self: Arc<Self>) {
        let planning = &self.placement.planning;
        planning.lock().planner.forget_flows();
        while planning.lock().wanted.take_if(|at| at.elapsed() > VIGIL).is_none() {
            let (next, is_for_all) = (now() + PERIOD, self.life.view().level >= Level::THIRD);
            let question = if is_for_all { Question::Report } else { Question::Crowd };
            let Ok(answers) = self.ask_all(question).await else { return };
            let reports = answers.into_iter().filter_map(|(member, answer)| match answer {
                Answer::Report(report) => Some((member.life, report)),
                Answer::Crowd(crowd) => Some((member.life, Report { crowd, ..Report::default() })),
                _ => None,
            });
            let reports = Vec::from_iter(reports);
            let all_advice = planning.lock().planner.step(now(), &reports);
            tracing::trace!(?reports, ?all_advice, "sessions are placed");
            for (life, advice) in all_advice {
                if life == self.life.id() {
                    self.hear_advice(advice);
                } else if is_for_all {
                    self.send(life, &Message::Advice(advice));
                }
            }
            baton_host::sleep_until(next).await;
        }
    }
}
