//! The lock waiter: whether it is a write's turn at its row, and the wait if it is not.
//!
//! It has the write queue in the row's [line](crate::locks::line), and no answer depends on the order
//! there. Its one duty to correctness is that [`Waiter::contend`] lets no write past a conflicting holder.

mod contend;
mod wait;

use std::time::Duration;

use baton_cache::Seniority;
use baton_host::Instant;
use baton_model::Timestamp;
use baton_tree::LeafMut;

use crate::commit::knowledge::LATEST;
use crate::database::{NodeState, system};
use crate::locks::deadlock::Awaited;
use crate::locks::line::order::{SLOW, Taker, Turn, Want};
use crate::locks::line::place::Place;
use crate::locks::mode::{Mode, Modes};
use crate::row::cell::{Cell, Version};
use crate::row::request::{Expects, Request};
use crate::row::requester::Requester;
use crate::row::write::Next;
use crate::{Isolation, Rivals, Wait, Xid};

const MAX_SPINS: u8 = 8;
/// How often a pipeline gives up its turn to fetch the leaves that have left during its wait.
const MAX_STEPS_ASIDE: u8 = 8;
/// One holder can refuse an addition twice: while it runs, and while it commits.
const MAX_POSTS_WITHOUT_A_LINE: u8 = 4;
/// A transaction that a whole line is waiting for counts as this much older in any other line.
const HEAD_START: Duration = Duration::from_secs(1);
/// The same for a pipeline that holds any row. Lines form behind it while it waits, and their heads wait in turn,
/// so a convoy ends only if the holders go first (journal/convoys.md).
const HEAD_START_OF_A_PIPELINE: Duration = Duration::from_secs(2);

/// What a waiter must wait for before it visits the leaf again.
#[derive(Clone, Copy)]
pub enum Obstacle {
    /// A turn in the row's line.
    Queue,
    /// This local transaction, which may let go within microseconds.
    Spin(Xid),
    /// This transaction, until it lets go of its lock in this mode.
    Rival(Xid, Mode),
    /// This holder of a full cell. The waiter looks again now and then, since any other will do.
    Room(Xid),
    /// Some leaf or row of the pipeline is not at hand.
    Gather,
}

pub struct Waiter<'a> {
    place: Option<Place<'a>>,
    /// A line that it knows to have ended, whose sign may still be in the cell.
    ended: Option<Xid>,
    /// When a visit first failed to finish.
    since: Option<Instant>,
    /// Of its requests for the leaf, however many it makes.
    pub seniority: Seniority,
    /// The latest timestamp that its node had heard of when it began.
    began: Timestamp,
    /// Its first visit found that another node had just committed a change to the row.
    was_beaten: bool,
    /// It has already had to ask about this row once.
    has_asked: bool,
    /// How many more rivals it may spin for before it sleeps.
    spins: u8,
    steps_aside: u8,
    /// How often it has had its turn and found the row taken.
    turns_in_vain: u8,
    /// How many more it may send.
    posts_without_a_line: u8,
    /// It has put back the sign of a locker behind it.
    has_restored_sign: bool,
    awaited: Awaited,
    /// The last holder that it has heard begin its commit.
    committer: Option<Xid>,
}

impl<'a> Waiter<'a> {
    pub fn new(node: &NodeState) -> Self {
        Self {
            place: None,
            ended: None,
            since: None,
            seniority: node.cache.seniority_now(),
            began: node.cache.latest_heard_of(),
            was_beaten: false,
            has_asked: false,
            spins: MAX_SPINS,
            steps_aside: 0,
            turns_in_vain: 0,
            posts_without_a_line: MAX_POSTS_WITHOUT_A_LINE,
            has_restored_sign: false,
            awaited: Awaited::default(),
            committer: None,
        }
    }

    fn turn(&self) -> Option<Turn> {
        self.place.as_ref()?.turn()
    }

    /// If so, others wait for it to get the leaf.
    pub fn has_turn(&self) -> bool {
        self.turn().is_some()
    }

    pub fn since(&mut self) -> Instant {
        *self.since.get_or_insert_with(baton_host::now)
    }

    /// At a row its age is its transaction's, counted from that one's first wait. All who wait for a
    /// transaction share its later waits, so it must not begin each of them at the back.
    fn join(&mut self, who: &Requester<'a>, line: Xid, passes: Modes) {
        let (mut since, mut leaves) = (self.since(), who.leaves());
        if who.request.is_for_row() {
            since = *leaves.queued_since.get_or_insert(since);
            if leaves.leads_queue {
                since = since - HEAD_START;
            }
            if leaves.has_locked && leaves.is_dashing() {
                since = since - HEAD_START_OF_A_PIPELINE;
            }
        }
        let want = Want { mode: who.request.mode, passes, is_dashing: leaves.is_dashing() };
        self.place = Some(who.node.join_line(line, who.session(), want, since));
    }

    /// Call it before the first visit. It joins the row's line, and says so, if it has a hint of one and
    /// a visit would only tell it to.
    pub fn joins_unseen(&mut self, who: &Requester<'a>) -> bool {
        let Request { tree, key, expects, mode, wait, offer, .. } = who.request;
        if (expects, wait) == (Expects::Row, Wait::Block)
            && (offer.is_some() || mode.conflicts_with(mode) && !who.leaves().is_dashing())
            && let Some(line) = who.node.lines.hints.line_of(tree, key)
            && !who.node.standing(line, LATEST).has_let_go()
            && who.transaction.isolation() == Isolation::ReadCommitted
            && !who.transaction.may_hold(tree, key)
        {
            baton_host::rare!("line: a waiter joins without a look at the row");
            self.join(who, line, Modes::default());
        }
        self.place.is_some()
    }

    /// Call it as a visit begins. If the pipeline should gather first, this gives up its place. It keeps
    /// its age, and so is soon at the head again.
    pub fn leaves_to_gather(&mut self, who: &Requester<'_>, leaf: &LeafMut<'_>) -> bool {
        let may_step_aside =
            self.turn().is_some_and(|it| it.may_step_aside) && self.steps_aside < MAX_STEPS_ASIDE;
        if may_step_aside && let Some(gathering) = &mut who.leaves().gathering {
            gathering.try_again();
        }
        let gathers = who.request.expects != Expects::NoRow
            && who.request.tree != system::TABLE_LOCKS
            && who.request.mode != Mode::ADDITION
            && (self.place.is_none() || may_step_aside)
            && who.connection().must_gather(leaf, may_step_aside);
        if self.place.take_if(|_| gathers).is_some() {
            baton_host::rare!("line: a pipeline steps aside");
            self.steps_aside += 1;
        }
        gathers
    }

    /// Call it with each visit's tidied cell.
    pub fn observe(&mut self, cell: &Cell<'_>) {
        if self.since.is_none() {
            self.was_beaten = cell.versions.iter().find_map(Version::stamp) > Some(self.began);
        }
    }

    /// Call it after each visit that does not end the write at once.
    pub fn note_unfinished(&mut self, next: &Next) {
        self.since();
        match next {
            Next::Learn => self.has_asked = true,
            Next::Done(_) | Next::Trace(_) => self.place = None,
            _ => {}
        }
    }

    /// Call it once the cell has been stored with the lock of the write's transaction, `xid`.
    pub fn finish(&mut self, who: &Requester<'_>, leaf: &LeafMut<'_>, xid: Xid) {
        if self.place.is_none() && !self.was_beaten {
            return;
        }
        if who.request.is_for_row() && who.request.expects != Expects::NoRow {
            self.take_contended_row(who, leaf);
        }
        if let Some(place) = self.place.take() {
            let (mode, is_dashing) = (who.request.mode, who.leaves().is_dashing());
            place.leave_with_lock(Taker { xid, mode, is_dashing });
        }
    }

    /// Has its transaction keep the hold short.
    fn take_contended_row(&mut self, who: &Requester<'_>, leaf: &LeafMut<'_>) {
        let (Request { tree, key, mode, .. }, mut leaves) = (who.request, who.leaves());
        let far_line = self.place.as_ref().map(|it| it.line).filter(|it| it.life() != who.node.id);
        let hints = &who.node.lines.hints;
        if let Some(turn) = self.turn().filter(|turn| turn.is_followed) {
            leaves.leads_queue |= self.since().elapsed() > SLOW;
            leaves.tempo = leaves.tempo.max(turn.tempo);
            if turn.is_spread {
                who.connection().note_rivals(Rivals::OnSeveralNodes);
            }
            far_line.inspect(|&line| hints.note(tree, key, line));
        }
        let goes_round =
            || self.was_beaten || far_line.is_some() || hints.line_of(tree, key).is_some();
        if mode.conflicts_with(mode) && !leaves.is_dashing() && goes_round() {
            leaves.keep_until_commit(leaf, self.seniority);
        }
    }
}
