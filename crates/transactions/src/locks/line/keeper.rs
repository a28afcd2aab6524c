//! The keeper's side of a line: founding it, passing its waiters' acts to its order, and ending it.

use std::time::Duration;

use baton_host::{planted, rare};
use baton_model::View;

use super::order::{Order, PlaceId};
use super::{Act, Note, Word};
use crate::Xid;
use crate::database::NodeState;
use crate::locks::deadlock::Party;
use crate::row::request::Request;
use crate::session::SessionId;
use crate::spans::Span;

pub struct Line {
    row: Span,
    order: Order,
}

impl NodeState {
    /// The caller must join it at once, since a line ends only when its last waiter leaves.
    pub fn found_line(&self, request: &Request<'_>) -> Xid {
        let id = self.writers.begin_holder(SessionId::NONE).xid;
        let (row, order) = (
            Span::point(request.tree, request.key),
            Order::new(request.is_for_row(), baton_host::now()),
        );
        self.lines.kept.of(id.0).insert(id.0, Line { row, order });
        id
    }

    fn say(&self, line: Xid, place: PlaceId, word: Word) {
        self.send_note(place.life(), line, place, Note::Word(word));
    }

    /// Words are sent under the line's latch, so that each waiter gets them in order.
    pub(super) fn receive_act(&self, id: Xid, place: PlaceId, act: Act) {
        let (mut kept, now) = (self.lines.kept.of(id.0), baton_host::now());
        let mut is_unanswered = matches!(act, Act::Join(..));
        let Some(Line { row, order }) = kept.get_mut(&id.0) else {
            if is_unanswered {
                rare!("line: it has ended before a waiter joins");
                self.say(id, place, Word::Ended);
            }
            return;
        };
        // The view that drops its life's places may have come first.
        if !(is_unanswered && self.is_fenced(place.life())) {
            order.apply(place, act, now);
        }
        if order.is_empty() || order.best_keeper().is_some_and(|best| best != self.id) {
            let line = kept.remove(&id.0).expect("it was there");
            return self.end_line(id, line, place, matches!(act, Act::Take { .. }));
        }
        order.review(|told, turn| {
            is_unanswered &= told != place;
            if turn.is_none() {
                rare!("line: a waiter loses its turn");
            }
            self.say(id, told, turn.map_or(Word::Wait, Word::Go));
        });
        if is_unanswered {
            self.say(id, place, Word::Wait);
        }
        if place.life() != self.id {
            self.lines.hints.note(row.tree, &row.start, id);
        }
    }

    /// Any waiters that are left look at the leaf again and keep their ages. Those on the node that has
    /// the leaf do so first, and so the line moves there.
    fn end_line(&self, id: Xid, line: Line, last: PlaceId, has_lock: bool) {
        self.writers.get(id).inspect(|writer| self.writers.abort(writer));
        if !line.order.is_empty() {
            rare!("line: it moves to the node that takes its locks");
        }
        line.order.places().chain([last]).for_each(|place| self.say(id, place, Word::Ended));
        // Otherwise the sign is cleared away along with that lock.
        if !has_lock {
            self.sweeper.sweep_soon([line.row]);
        }
    }

    pub(super) fn drop_dead_waiters(&self, view: &View) {
        let mut dead = Vec::new();
        for shard in &self.lines.kept.0 {
            for (&id, line) in shard.lock().iter() {
                let places = line.order.places().filter(|place| view.fences(place.life()));
                dead.extend(places.map(|place| (Xid(id), place)));
            }
        }
        for (line, place) in dead.into_iter().filter(|_| !planted!("line-keeps-dead-waiters")) {
            rare!("line: a waiter's node dies");
            self.receive_act(line, place, Act::Leave);
        }
    }

    /// Whom a waiter in one of this node's lines is held back by.
    pub fn ahead_in_line(&self, line: Xid, place: PlaceId) -> Option<Party> {
        let (ahead, mode) = self.lines.kept.of(line.0).get(&line.0)?.order.ahead_of(place)?;
        Some(Party::Waiter(ahead, mode))
    }

    /// How long ago a waiter last got the lock, and how many are waiting.
    pub fn progress_of_line(&self, line: Xid) -> (Duration, usize) {
        let kept = self.lines.kept.of(line.0);
        kept.get(&line.0).map(|it| (it.order.moved.elapsed(), it.order.len())).unwrap_or_default()
    }
}
