//! What a write gains from having been kept waiting, so that no wait in a moving queue is long.
//!
//! A waiter keeps its turn, and others soon stop overtaking it. Once it has the row, all who queue
//! behind it share its further waits, so it goes first in those.

use std::time::Duration;

use baton_cache::{Cache, Seniority};
use baton_host::Instant;
use baton_model::Timestamp;
use baton_tree::LeafMut;

use crate::locks::gate::Place;
use crate::row::cell::{Cell, Version};
use crate::row::requester::Requester;
use crate::row::waiter::Waiter;

/// A waiter is *urgent* once it has had more than this many setbacks and waited this long. Time
/// alone would make a whole queue urgent after a pause, and it would then never drain.
const SETBACKS: u32 = 3;
const URGENT_AFTER: Duration = Duration::from_millis(200);
/// After this long one setback is enough, or a deep queue would move by one for every four who pass.
pub const OVERDUE_AFTER: Duration = Duration::from_millis(500);
/// A queue that takes this long to get through is slow.
const SLOW_QUEUE: Duration = Duration::from_millis(50);

pub struct Delay {
    /// Of its requests for the leaf, however many it makes.
    pub seniority: Seniority,
    /// The latest timestamp that its node had heard of when it began.
    began: Timestamp,
    /// When a visit first failed to finish, and how many have for reasons other than the queue.
    since: Option<Instant>,
    pub setbacks: u32,
    /// Its first visit found that another node had just committed a change to the row.
    was_beaten: bool,
    is_first_visit: bool,
    has_stood_back: bool,
}

impl Delay {
    pub fn new(cache: &Cache) -> Self {
        let (seniority, began) = (cache.seniority_now(), cache.latest_heard_of());
        Self {
            seniority,
            began,
            since: None,
            setbacks: 0,
            was_beaten: false,
            is_first_visit: true,
            has_stood_back: false,
        }
    }

    pub fn since(&mut self) -> Instant {
        *self.since.get_or_insert_with(baton_host::now)
    }

    fn is_over(&self, limit: Duration) -> bool {
        self.since.is_some_and(|since| since.elapsed() > limit)
    }

    pub fn note_visit(&mut self, cell: &Cell<'_>) {
        self.is_first_visit = self.since.is_none();
        if self.is_first_visit {
            self.was_beaten = cell.versions.iter().find_map(Version::stamp) > Some(self.began);
        }
    }

    /// Whether to wait without a claim for those who have claimed a free row. Claims are logged, so
    /// they cost each turn a flush, and while every newcomer left one they would never run out.
    /// That goes too for one that comes right behind its own node's commit, with the leaf still here.
    pub fn stands_back(&mut self) -> bool {
        (self.was_beaten || self.is_first_visit)
            && !std::mem::replace(&mut self.has_stood_back, true)
    }
}

impl Waiter<'_> {
    /// What orders it at a gate. All who waited for a table reach their rows together, and keep
    /// their order there. That wait makes nobody urgent, or it would make the whole crowd so.
    pub(super) fn arrival(&mut self, who: &Requester<'_>) -> Instant {
        let (queued, held_up) = (self.queued_since(who), who.leaves().held_up_since);
        held_up.filter(|_| who.request.is_for_row()).map_or(queued, |since| since.min(queued))
    }

    /// For a row, an earlier wait of its transaction's may count.
    fn queued_since(&mut self, who: &Requester<'_>) -> Instant {
        let earlier = who.leaves().queued_since.filter(|_| who.request.is_for_row());
        earlier.unwrap_or_else(|| self.delay.since())
    }

    pub fn review_urgency(&mut self, who: &Requester<'_>) {
        self.is_urgent = match self.delay.setbacks {
            0 => false,
            1..=SETBACKS => self.queued_since(who).elapsed() > OVERDUE_AFTER,
            _ => self.queued_since(who).elapsed() > URGENT_AFTER,
        };
    }

    /// Whether it has a place that is worth too much to give up for gathering.
    pub(super) fn keeps_its_place(&self) -> bool {
        self.claimed || self.is_urgent || self.place.is_some() && self.delay.is_over(URGENT_AFTER)
    }

    /// Call it once the row has been locked, before leaving the gate.
    pub(super) fn take_over(&mut self, who: &Requester<'_>, leaf: &LeafMut<'_>, cell: &Cell<'_>) {
        let (delay, request) = (&self.delay, &who.request);
        if !who.request.is_for_row() {
            return;
        }
        let mut leaves = who.leaves();
        let goes_round = self.claimed || delay.was_beaten;
        if goes_round && request.mode.conflicts_with(request.mode) && !leaves.is_dashing() {
            leaves.keep_until_commit(leaf, delay.seniority);
        }
        let is_claimed = || cell.lockers.iter().any(|locker| locker.waiting);
        if delay.is_over(SLOW_QUEUE)
            && (is_claimed() || self.place.as_ref().is_some_and(Place::is_followed))
        {
            baton_host::rare!("transaction-leads-a-slow-queue");
            leaves.leads_queue = true;
            leaves.queued_since = leaves.queued_since.or(delay.since);
        }
    }
}
