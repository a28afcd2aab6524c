//! Notices that a session keeps meeting hot rows, and so belongs on the node that has them.
//!
//! A row that passes between two nodes waits for a commit and a transfer, and one that passes within
//! a node for neither. A pipeline can go to its rows as an errand. A transaction that is sent
//! statement by statement can't, so its session moves instead (journal/moving-sessions.md).

use std::time::Duration;

use baton_host::Instant;
use baton_model::LifeId;
use baton_model::waits::Cause::{self, Admission, Block, Descent, Lock, Processor, Question};
use baton_transactions::Rivals;

use crate::environment::Environment;

/// What a transaction that has met a rival is taken to have lost to it.
const TO_RIVALS: [Cause; 4] = [Lock, Question, Block, Descent];
/// Waits count for about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// A session looks for another node once it has lost so much within its memory, in so many
/// transactions. One long wait, as behind a migration, says nothing of the next.
const WORTH_A_MOVE: Duration = Duration::from_millis(100);
const FEWEST_CONTESTS: f32 = 2.0;
/// How long a session keeps its place after it last had a reason to.
const STAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Affinity {
    /// The open transaction has outlasted an exchange.
    is_stepwise: bool,
    /// When the next three were last brought up to date. Each fades with time.
    counted: Instant,
    contests: f32,
    lost: Duration,
    /// The time for which it has waited for its own node's processor.
    queued: Duration,
    /// Those that it has met since it last had none for a while.
    rivals: Rivals,
    /// Where it belongs, and until when.
    home: Option<(LifeId, Instant)>,
}

impl Affinity {
    /// Call this at the end of each exchange, before the session's stopwatch is reset.
    pub fn observe(&mut self, env: &Environment, is_between_transactions: bool) {
        let was_stepwise = std::mem::replace(&mut self.is_stepwise, !is_between_transactions);
        if !(was_stepwise && is_between_transactions) {
            return;
        }
        let (stopwatch, rivals) = (&env.local.stopwatch, env.connection.take_rivals());
        self.queued += stopwatch.sum(&[Admission, Processor]);
        if rivals.is_empty() {
            return;
        }
        self.count(stopwatch.sum(&TO_RIVALS), rivals);
        // Even a hot row is better met from afar than on a node that has no time for the session.
        if self.contests < FEWEST_CONTESTS || self.lost < self.queued {
            return;
        }
        let own = env.service.life.id();
        if self.lost >= WORTH_A_MOVE {
            self.settle_on(env.service.peers.meeting_place(&self.rivals).unwrap_or(own));
        } else if self.home().is_some() {
            self.settle_on(own);
        }
    }

    fn count(&mut self, lost: Duration, rivals: Rivals) {
        let elapsed = std::mem::replace(&mut self.counted, baton_host::now()).elapsed();
        let left = (-elapsed.div_duration_f32(MEMORY)).exp();
        self.contests = self.contests * left + 1.0;
        self.lost = self.lost.mul_f32(left) + lost;
        self.queued = self.queued.mul_f32(left);
        self.rivals.retain(|life| elapsed < STAY && !rivals.contains(life));
        self.rivals.extend(rivals);
    }

    pub(super) fn settle_on(&mut self, life: LifeId) {
        self.home = Some((life, baton_host::now() + STAY));
    }

    pub(super) fn home(&self) -> Option<LifeId> {
        self.home.filter(|&(_, until)| baton_host::now() < until).map(|(life, _)| life)
    }
}
