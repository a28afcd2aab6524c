//! The waiter's side of a line: its place, and the keeper's last word about that.

use std::sync::Arc;

use baton_host::{Instant, planted, rare};
use baton_model::{LifeId, View};

use super::order::{PlaceId, Taker, Turn, Want};
use super::{Act, Note, Word};
use crate::Xid;
use crate::commit::outcomes::Verdict;
use crate::database::NodeState;
use crate::locks::mode::{Mode, Modes};
use crate::session::SessionId;
use crate::watched::Watched;

/// What other threads can see of a place.
pub type Listed = Arc<Watched<Status>>;

pub struct Status {
    line: Xid,
    session: SessionId,
    /// `None` until the keeper has answered.
    word: Option<Word>,
    /// The modes that the holder which it last waited for is in the way of.
    barred: Modes,
}

/// Dropping it leaves the line.
pub struct Place<'n> {
    node: &'n NodeState,
    pub line: Xid,
    pub id: PlaceId,
    pub mode: Mode,
    status: Listed,
    was_prompt: bool,
    last_act: Act,
}

impl Place<'_> {
    fn act(&self, act: Act) {
        self.node.send_note(self.line.life(), self.line, self.id, Note::Act(act));
    }

    pub fn word(&self) -> Option<Word> {
        self.status.lock().word
    }

    pub fn turn(&self) -> Option<Turn> {
        if let Some(Word::Go(turn)) = self.word() { Some(turn) } else { None }
    }

    /// Waits for a word that `counts`.
    pub async fn hear(&self, counts: impl Fn(Word) -> bool) {
        self.status.until(|status| status.word.filter(|&word| counts(word))).await;
    }

    /// Call it before a wait for a row's holder that is in the way of the `barred` modes.
    pub fn stall(&self, barred: Modes) {
        let before = std::mem::replace(&mut self.status.lock().barred, barred);
        if self.mode.rivals().intersection(before) != self.mode.rivals().intersection(barred) {
            self.act(Act::Stall(barred));
        }
    }

    /// Call it before a dashing waiter sleeps for a holder on its own node.
    pub fn slow_down(&mut self) {
        if std::mem::take(&mut self.was_prompt) {
            self.act(Act::SlowDown);
        }
    }

    pub fn leave_with_lock(mut self, taker: Taker) {
        self.last_act = Act::Take { taker, was_prompt: self.was_prompt };
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.node.lines.places.of(self.id.0).remove(&self.id.0);
        self.act(self.last_act);
    }
}

impl NodeState {
    /// Joins a line as one that has waited `since` some time.
    pub fn join_line(
        &self,
        line: Xid,
        session: SessionId,
        want: Want,
        since: Instant,
    ) -> Place<'_> {
        let status =
            Arc::new(Watched::new(Status { line, session, word: None, barred: Modes::ALL }));
        let (id, mode) = (PlaceId(self.unique_number()), want.mode);
        self.lines.places.of(id.0).insert(id.0, status.clone());
        let place =
            Place { node: self, line, id, mode, status, was_prompt: true, last_act: Act::Leave };
        // Checked only now, so that a view that comes later finds the place listed.
        match self.is_fenced(line.life()) {
            true => place.status.lock().word = Some(Word::Ended),
            false => place.act(Act::Join(want, since.elapsed())),
        }
        place
    }

    pub fn is_fenced(&self, life: LifeId) -> bool {
        life != self.id && self.life.view().fences(life)
    }

    pub(super) fn receive_word(&self, line: Xid, place: PlaceId, word: Word) {
        if word == Word::Ended && line.life() != self.id {
            self.writers.remember(line, Verdict::Aborted);
        }
        if let Some(status) = self.lines.places.of(place.0).get(&place.0) {
            // A word of a keeper's may come after the view that fences it.
            status.update(|it| it.word = it.word.filter(|&old| old == Word::Ended).or(Some(word)));
        }
    }

    pub(super) fn drop_dead_keepers(&self, view: &View) {
        for shard in &self.lines.places.0 {
            for status in shard.lock().values() {
                let keeper = status.lock().line.life();
                if view.fences(keeper) && !planted!("line-outlives-its-keeper") {
                    rare!("line: its keeper dies");
                    status.update(|status| status.word = Some(Word::Ended));
                }
            }
        }
    }

    /// The session that has one of this node's places, if what it waits for is in the way of `mode` too.
    pub fn session_at(&self, place: PlaceId, mode: Mode) -> Option<SessionId> {
        let places = self.lines.places.of(place.0);
        let status = places.get(&place.0)?.lock();
        status.barred.has(mode).then_some(status.session)
    }
}
