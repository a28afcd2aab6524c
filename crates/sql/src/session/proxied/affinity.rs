//! Notices that a session keeps meeting hot rows, and so belongs on the node that has them.
//!
//! A row that passes between two nodes waits for a commit and a transfer, and one that passes within
//! a node for neither. A pipeline can go to its rows as an errand. A transaction that is sent
//! statement by statement can't, so its session moves instead (journal/moving-sessions.md).

use std::time::Duration;

use baton_host::Instant;
use baton_model::LifeId;
use baton_model::waits::Cause::{Admission, Block, Descent, Lock, Processor, Question};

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
}

impl Affinity {
    /// Call this at the end of each exchange, before the session's stopwatch is reset.
    pub fn observe(&mut self, env: &Environment, is_between_transactions: bool) {
        let was_stepwise = std::mem::replace(&mut self.is_stepwise, !is_between_transactions);
        if !(was_stepwise && is_between_transactions) {
            return;
        }
        let stopwatch = &env.local.stopwatch;
        self.queued += stopwatch.sum(&[Admission, Processor]);
        if !env.connection.has_met_rival() {
            return;
        }
        let since_last =
            self.last_contest.replace(baton_host::now()).map_or(STAY, |it| it.elapsed());
        let left = (-since_last.div_duration_f32(MEMORY)).exp();
        let from_afar = stopwatch.sum(&[Question, Block, Descent]);
        self.lost = self.lost.mul_f32(left) + from_afar + stopwatch.sum(&[Lock]);
        self.queued = self.queued.mul_f32(left);
        // One long wait, as behind a migration, says nothing of the next. And even a hot row is better
        // met from afar than on a node that has no time for the session.
        if since_last >= STAY || self.lost < self.queued {
            return;
        }
        let own = env.service.life.id();
        let suffers = self.lost >= WORTH_A_MOVE;
        let better =
            (!from_afar.is_zero()).then(|| env.service.peers.meeting_place(suffers)).flatten();
        if better.is_some() || suffers || self.home().is_some() {
            self.settle_on(better.unwrap_or(own));
        }
    }

    pub(super) fn settle_on(&mut self, life: LifeId) {
        self.home = Some((life, baton_host::now() + STAY));
    }

    pub(super) fn home(&self) -> Option<LifeId> {
        self.home.filter(|&(_, until)| baton_host::now() < until).map(|(life, _)| life)
    }
}
