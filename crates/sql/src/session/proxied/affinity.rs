//! The node that a session would do best on, by its own waits and by [its node's advice](crate::engine::Direction).
//!
//! A row that passes between two nodes waits for a commit and a transfer, and one that passes within
//! a node for neither. A pipeline can go to its rows as an errand. A transaction that is sent
//! statement by statement can't, so its session moves instead (journal/moving-sessions.md).

use std::time::Duration;

use baton_host::{Instant, planted};
use baton_model::LifeId;
use baton_model::waits::Cause::{Admission, Block, Descent, Lock, Processor, Question};
use baton_transactions::Rivals;

use crate::engine::Direction;
use crate::environment::Environment;

/// Waits count for about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// A session looks for another node once it has lost so much to rivals within its memory.
const WORTH_A_MOVE: Duration = Duration::from_millis(100);
/// How long a session keeps its place after it last had a reason to.
const STAY: Duration = Duration::from_secs(5);
/// A session asks for its direction at most this often, and not in its first moments, which may be all that it has.
const BETWEEN_QUESTIONS: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Affinity {
    /// The open transaction has outlasted an exchange.
    is_stepwise: bool,
    /// When a transaction last met a rival. The next two fade from then on.
    last_contest: Option<Instant>,
    /// What such transactions have waited for rows and blocks.
    lost: Duration,
    /// What any have waited for this node's processor.
    queued: Duration,
    /// Where it belongs for its rows, and until when.
    home: Option<(LifeId, Instant)>,
    /// The same for the sake of all sessions, and whether that goes first.
    directed: Option<(LifeId, Instant, bool)>,
    /// When it last asked for its direction, and how many transactions it has ended since.
    asked: Option<Instant>,
    transactions: u32,
}

impl Affinity {
    /// Call this at the end of each exchange, before the session's stopwatch is reset.
    pub fn observe(&mut self, env: &Environment, is_between_transactions: bool) {
        self.observe_rivals(env, is_between_transactions);
        if is_between_transactions {
            self.follow_direction(env);
        }
    }

    fn follow_direction(&mut self, env: &Environment) {
        let now = baton_host::now();
        self.transactions += 1;
        if now < *self.asked.get_or_insert(now) + BETWEEN_QUESTIONS {
            return;
        }
        self.asked = Some(now);
        let own = env.service.life.id();
        // It has been sent off, and its proxy has yet to act on that.
        let is_on_its_way = self.directed.is_some_and(|it| it.0 != own && now < it.1);
        self.directed = match env.service.peers.direction(std::mem::take(&mut self.transactions)) {
            Direction::Gather(life) => Some((life, now + STAY, true)),
            Direction::Prefer(life) if life == own && is_on_its_way => self.directed,
            Direction::Prefer(life) => Some((life, now + STAY, false)),
            Direction::Free => None,
            Direction::Unknown => self.directed,
        };
    }

    fn observe_rivals(&mut self, env: &Environment, is_between_transactions: bool) {
        let was_stepwise = std::mem::replace(&mut self.is_stepwise, !is_between_transactions);
        let rivals = env.connection.rivals();
        // The answers then come during its commit, even if no other session here has wanted them lately.
        if self.is_stepwise && rivals != Rivals::None {
            env.service.peers.want_advice();
        }
        if !(was_stepwise && is_between_transactions) {
            return;
        }
        let stopwatch = &env.local.stopwatch;
        self.queued += stopwatch.sum(&[Admission, Processor]);
        if rivals == Rivals::None {
            return;
        }
        let since_last = self.last_contest.replace(baton_host::now()).map(|it| it.elapsed());
        let left = (-since_last.unwrap_or(STAY).div_duration_f32(MEMORY)).exp();
        let from_afar = stopwatch.sum(&[Question, Block, Descent]);
        let waited = from_afar + stopwatch.sum(&[Lock]);
        self.lost = self.lost.mul_f32(left) + waited;
        self.queued = self.queued.mul_f32(left);
        // Even a hot row is better met from afar than on a node that has no time for the session.
        if self.lost < self.queued {
            return;
        }
        // One long wait, as behind a migration, says nothing of the next. But the wait itself is no
        // time of peace, or a crowd would part just when its queue is longest.
        let is_habit = since_last.is_some_and(|it| {
            it < STAY || it < STAY + waited && !planted!("session-takes-a-long-wait-for-peace")
        });
        let own = env.service.life.id();
        let has_lost_much = self.lost >= WORTH_A_MOVE;
        let suffers = is_habit && has_lost_much;
        let place = (is_habit || has_lost_much).then(|| env.service.peers.meeting_place(suffers));
        // The waiters of a line's own keeper take their turns in runs, and so seldom wait for another node.
        let is_spread = !from_afar.is_zero() || rivals == Rivals::OnSeveralNodes;
        let place = place.flatten().filter(|&place| place == own || is_spread);
        if place.is_some() || suffers || self.for_rows().is_some() {
            self.settle_on(place.unwrap_or(own));
        }
    }

    fn settle_on(&mut self, life: LifeId) {
        self.home = Some((life, baton_host::now() + STAY));
    }

    /// It has been resumed on the node that it had asked for.
    pub(super) fn note_arrival(&mut self, env: &Environment) {
        let own = env.service.life.id();
        match env.service.peers.directs_all() {
            true => self.directed = Some((own, baton_host::now() + STAY, false)),
            false => self.settle_on(own),
        }
    }

    fn for_rows(&self) -> Option<LifeId> {
        self.home.filter(|&(_, until)| baton_host::now() < until).map(|(life, _)| life)
    }

    pub(super) fn home(&self) -> Option<LifeId> {
        match self.directed.filter(|it| baton_host::now() < it.1) {
            Some((life, _, true)) => Some(life),
            directed => self.for_rows().or(directed.map(|it| it.0)),
        }
    }
}
