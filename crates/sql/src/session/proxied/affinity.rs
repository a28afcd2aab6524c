//! Notices that a session keeps meeting hot rows, and so belongs on the node that has them.
//!
//! A row that passes between two nodes waits for a commit and a transfer, and one that passes within
//! a node for neither. A pipeline can go to its rows as an errand. A transaction that is sent
//! statement by statement can't, so its session moves instead (journal/moving-sessions.md).

use std::time::Duration;

use baton_host::{Instant, planted};
use baton_model::LifeId;
use baton_model::waits::Cause::{Admission, Block, Descent, Lock, Processor, Question};
use baton_transactions::{Rivals, Tenancy};

use super::loyalty::Loyalty;
use crate::environment::Environment;

/// Waits count for about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// A session looks for another node once it has lost so much to rivals within its memory.
const WORTH_A_MOVE: Duration = Duration::from_millis(100);
/// How long a session keeps its place after it last had a reason to.
const STAY: Duration = Duration::from_secs(5);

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
    /// Where it belongs, and until when.
    home: Option<(LifeId, Instant)>,
    loyalty: Loyalty,
}

impl Affinity {
    /// Call this at the end of each exchange, before the session's stopwatch is reset.
    pub fn observe(&mut self, env: &Environment, is_between_transactions: bool) {
        self.seek_home(env, is_between_transactions);
        self.home.take_if(|(home, _)| env.service.life.is_spared(*home));
    }

    fn seek_home(&mut self, env: &Environment, is_between_transactions: bool) {
        let was_stepwise = std::mem::replace(&mut self.is_stepwise, !is_between_transactions);
        // Sessions that apply one stream write neighbouring rows at once, though they never wait for each other's.
        if env.access.is_replica() {
            return self.settle_on(env.service.life.steward());
        }
        if is_between_transactions && self.follow_tenant(env, was_stepwise) {
            return;
        }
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
        if place.is_some() || suffers || self.home().is_some() {
            self.settle_on(place.unwrap_or(own));
        }
    }

    /// Where the open transaction's tenants are to be noted, if anywhere.
    pub fn watched(&mut self) -> Option<&mut Tenancy> {
        self.loyalty.watched.as_deref_mut()
    }

    /// Says whether it belongs in a territory, where its rivals are too.
    fn follow_tenant(&mut self, env: &Environment, was_stepwise: bool) -> bool {
        if env.service.life.view().members.len() == 1 {
            self.loyalty = Loyalty::default();
            return false;
        }
        let before = self.loyalty.owner;
        self.loyalty.end_transaction(&env.service.database, was_stepwise);
        match self.loyalty.owner.filter(|_| !planted!("session-ignores-its-territory")) {
            Some(owner) => self.settle_on(owner),
            None if before.is_some() => self.home = None,
            None => {}
        }
        self.loyalty.owner.is_some()
    }

    pub(super) fn settle_on(&mut self, life: LifeId) {
        self.home = Some((life, baton_host::now() + STAY));
    }

    pub(super) fn home(&self) -> Option<LifeId> {
        self.home.filter(|&(_, until)| baton_host::now() < until).map(|(life, _)| life)
    }
}
