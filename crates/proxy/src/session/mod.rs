//! One client's session from its log-in on, as a machine without I/O. It keeps the proxy's side of
//! the rules in `baton-continuity`.
//!
//! Bytes from the client and from the node go in, and bytes for each come out. Its owner says when
//! the node is lost, and when there is another.

mod buffer;
mod gaps;
mod replies;
mod requests;
mod state;
#[cfg(test)]
mod tests;
mod unanswered;

use std::sync::Arc;
use std::time::Duration;

use baton_continuity::{Blob, Claim, FromNode, FromProxy, Mobility, Note, Resume, encode};
use baton_host::{Instant, Keepalive, planted, rare};
use baton_model::LifeId;
use baton_sql::CancelKey;

use crate::budget::Budget;
use buffer::{Buffer, HEADER};
use replies::{Next, Replies};
use requests::Requests;
use state::State;

/// A request may be what kills nodes, so it does not run again once this many have died under it.
const MOST_DEATHS: usize = 3;

/// A client's pause makes up for so many times as long a wait.
const RESPITE: u32 = 8;

pub struct Session {
    requests: Requests,
    replies: Replies,
    state: State,
    /// What the node has sent, and has not been looked at.
    from_node: Buffer,
    node: Attachment,
    is_busy: bool,
    is_tied: bool,
    mobility: Mobility,
    /// That of the last note that was not pinned, until it is asked for.
    chance: Mobility,
    waiting_since: Instant,
    answered_at: Option<Instant>,
    /// From when its client has hardly paused between transactions on this node.
    pressed_since: Instant,
    is_cancelled: bool,
    /// The lives that have ended while they had the first unanswered request.
    deaths: Vec<LifeId>,
    /// One more that was lost with it, though perhaps only its connection has ended.
    suspect: Option<LifeId>,
    /// The requests before this position may have run on an earlier node.
    tried: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attachment {
    None,
    /// A node has been asked to take the session.
    Asked,
    Seated(LifeId),
}

/// What the session's owner must see to.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// This life has taken the session, under this key.
    Seated(LifeId, CancelKey),
    Keepalive(Keepalive),
    /// The session should go elsewhere, since it was recalled or its node takes no more.
    Leaving,
    Over(Ending),
}

/// How the client's connection is to end, once it has been sent what there is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// In good order, which drivers take to mean that no unanswered request has committed.
    Close,
    Reset,
}

impl Session {
    /// The node is about to send what follows `AuthenticationOk`.
    pub fn new(budget: &Arc<Budget>, now: Instant) -> Self {
        Self {
            requests: Requests::new(budget.share()),
            replies: Replies::new(budget.share()),
            state: State::new(budget.share()),
            from_node: Buffer::default(),
            node: Attachment::Asked,
            is_busy: false,
            is_tied: false,
            mobility: Mobility::Pinned,
            chance: Mobility::Pinned,
            waiting_since: now,
            answered_at: None,
            pressed_since: now,
            is_cancelled: false,
            deaths: Vec::new(),
            suspect: None,
            tried: 0,
        }
    }

    pub fn wants_requests(&self) -> bool {
        self.room_for_requests() > 0
    }

    pub fn room_for_requests(&self) -> usize {
        self.requests.room()
    }

    /// How many more bytes may be read from the node now.
    pub fn room_for_replies(&mut self) -> usize {
        self.replies.room()
    }

    pub fn receive_requests(&mut self, bytes: &[u8], now: Instant) {
        if let Some(answered_at) = self.answered_at().filter(|_| self.is_at_rest()) {
            self.pressed_since = now.min(self.pressed_since + (now - answered_at) * RESPITE);
        }
        // A client may leave an exchange open for long, and waits for nothing meanwhile.
        if self.requests.unanswered.is_empty() && !self.requests.has_unsent() {
            self.waiting_since = now;
        }
        self.requests.push(bytes);
        self.advance();
    }

    /// What the client has sent, and no node has been sent any of.
    pub fn take_back_unsent(&mut self) -> Vec<u8> {
        self.requests.take_back_unsent()
    }

    /// For an idle client that has gone without a word. Its node would otherwise keep what the session
    /// has, in case that is resumed.
    pub fn say_goodbye(&mut self, now: Instant) {
        self.receive_requests(requests::TERMINATE, now);
    }

    /// Has the node told that the session will never be resumed, and says whether that was possible.
    pub fn abandon(&mut self) -> bool {
        self.is_seated() && !planted!("proxy-abandons-in-silence") && self.requests.abandon()
    }

    /// For a session whose client is gone. Says whether it has no node, and resuming it would only end it.
    pub fn prepare_to_end(&mut self) -> bool {
        !self.is_seated() && !self.is_busy && self.detach().is_ok() && self.requests.end_at_once()
    }

    /// Call [`Self::next_event`] afterwards, until it gives none.
    pub fn receive_replies(&mut self, bytes: &[u8]) {
        self.from_node.push(bytes);
    }

    pub fn has_unread_replies(&self) -> bool {
        !self.from_node.is_empty()
    }

    pub fn for_node(&self) -> &[u8] {
        &self.requests.output
    }

    pub fn sent_to_node(&mut self, count: usize) {
        self.requests.output.consume(count);
    }

    pub fn for_client(&self) -> &[u8] {
        self.replies.released()
    }

    pub fn sent_to_client(&mut self, count: usize) {
        self.replies.consume(count);
    }

    /// Works through what the node has sent, up to the next thing that concerns the owner.
    pub fn next_event(&mut self, now: Instant) -> Option<Event> {
        let (mut input, mut at, mut event) = (std::mem::take(&mut self.from_node), 0, None);
        while event.is_none() {
            match self.replies.next(&input[at..]) {
                Next::Reply(count) => at += count,
                Next::Own(body) => {
                    at += HEADER + body.len();
                    event = self.heed(baton_continuity::decode(body), now);
                }
                Next::Malformed => event = self.heed(None, now),
                Next::Incomplete => break,
            }
        }
        input.consume(at);
        self.from_node = input;
        event
    }

    fn heed(&mut self, message: Option<FromNode<'_>>, now: Instant) -> Option<Event> {
        let answered = self.requests.unanswered.start;
        match message {
            Some(FromNode::Note(note))
                if self.requests.unanswered.answer(note.answered).is_some() =>
            {
                self.take_note(&note, note.answered > answered, now);
                note.seat.map(|seat| {
                    Event::Seated(seat.life, CancelKey { pid: seat.pid, secret: seat.secret })
                })
            }
            Some(FromNode::Promise(id)) => {
                self.requests.promise(id, true);
                self.advance();
                None
            }
            Some(FromNode::Taken(position)) => {
                self.requests.taken = position;
                self.advance();
                None
            }
            Some(FromNode::End { .. }) if planted!("proxy-resumes-an-ended-session") => None,
            Some(FromNode::End { reset }) => {
                self.replies.release();
                if let Some(error) = self.requests.complaint.as_ref().filter(|_| !reset) {
                    self.replies.say_fatal(error);
                }
                Some(Event::Over(if reset { Ending::Reset } else { Ending::Close }))
            }
            Some(FromNode::Leaving { has_tried }) => {
                if has_tried {
                    self.tried = self.requests.unanswered.end;
                }
                Some(Event::Leaving)
            }
            Some(FromNode::Keepalive(keepalive)) => Some(Event::Keepalive(keepalive)),
            Some(FromNode::Probe) => None,
            _ => {
                tracing::error!("a node broke the protocol, so its client is reset");
                Some(Event::Over(Ending::Reset))
            }
        }
    }

    fn take_note(&mut self, note: &Note<'_>, has_advanced: bool, now: Instant) {
        // A note with the last one's mark only brings the state up to date.
        if note.seat.is_none()
            && !has_advanced
            && note.mark.0 == &self.state.mark[..]
            && !note.changes.is_empty()
        {
            return self.state.apply(note);
        }
        self.replies.release();
        self.state.apply(note);
        self.is_tied = note.is_tied;
        // The note that seats a session may say nothing new of the requests that came with it.
        if has_advanced || note.seat.is_none() || self.requests.unanswered.is_empty() {
            self.waiting_since = now;
        }
        if !note.is_busy && (has_advanced || self.is_busy) {
            self.answered_at = Some(now);
            (self.is_cancelled, self.suspect, self.requests.is_last_try) = (false, None, false);
            if !planted!("proxy-counts-deaths-under-earlier-requests") {
                self.deaths.clear();
            }
        }
        if note.seat.is_some() {
            self.pressed_since = now;
        }
        self.node = note.seat.map_or(self.node, |seat| Attachment::Seated(seat.life));
        (self.is_busy, self.mobility) = (note.is_busy, note.mobility);
        if note.mobility != Mobility::Pinned {
            self.chance = note.mobility;
        }
        self.requests.promise(note.promise, self.is_owed_replies());
        self.advance();
    }

    fn advance(&mut self) {
        if self.node != Attachment::None {
            self.requests.advance();
        }
    }

    pub fn is_owed_replies(&self) -> bool {
        self.is_busy || !self.requests.unanswered.is_empty()
    }

    /// For how long a client that has not said goodbye has been owed replies.
    pub fn time_owed(&self, now: Instant) -> Option<Duration> {
        (self.is_owed_replies() && !self.requests.has_ended).then(|| now - self.waiting_since)
    }

    /// Whether the client needs a node now.
    pub fn is_waiting(&self) -> bool {
        self.is_owed_replies() || self.requests.has_unsent()
    }

    /// Whether the client has all its replies, and no transaction.
    pub fn is_at_rest(&self) -> bool {
        !self.is_owed_replies() && self.replies.is_empty() && !self.replies.shown.is_in_transaction
    }

    /// When its last request was answered, if there was one and no other has come.
    pub fn answered_at(&self) -> Option<Instant> {
        self.answered_at.filter(|_| !self.is_waiting())
    }

    /// For how long its client has had no time to spare, as one that is behind with its work has none.
    pub fn time_pressed(&self) -> Duration {
        self.answered_at.map_or(Duration::ZERO, |it| it - self.pressed_since)
    }

    pub fn is_between_replies(&self) -> bool {
        !self.replies.is_ahead_of_note
    }

    /// As of the last note.
    pub fn is_tied(&self) -> bool {
        self.is_tied
    }

    /// That of the prepared statement with this name, as of the last note.
    pub fn text_of(&self, name: &[u8]) -> Option<&str> {
        baton_sql::kept_text(name, |key| self.state.get(key))
    }

    /// Whether the old node may still hold locks for it, or its client may be relying on them.
    pub fn may_have_locks(&self) -> bool {
        self.is_tied || self.replies.shown.is_in_transaction
    }

    pub fn is_seated(&self) -> bool {
        matches!(self.node, Attachment::Seated(_))
    }

    /// Whether it is still being resumed, or has requests that an earlier node may have run.
    pub fn may_rerun(&self) -> bool {
        !self.is_seated() || self.requests.unanswered.start < self.tried
    }

    /// Whether the session could move right now without its client's noticing.
    pub fn mobility(&self) -> Mobility {
        let is_free = self.is_seated() && !self.is_owed_replies() && self.state.is_whole();
        if is_free { self.mobility } else { Mobility::Pinned }
    }

    /// What [`Self::mobility`] could have been at some note since the last call, had the client not
    /// sent more by then.
    pub fn take_chance(&mut self) -> Mobility {
        let chance = std::mem::replace(&mut self.chance, Mobility::Pinned);
        if self.is_seated() && self.state.is_whole() { chance } else { Mobility::Pinned }
    }

    /// Asks the node for [`Event::Leaving`] at the next such chance.
    pub fn recall(&mut self) {
        self.requests.recalls = true;
    }

    /// The same for a session that is free to move now, and so has no echo coming.
    pub fn recall_now(&mut self) {
        self.recall();
        self.requests.echo_again();
        self.advance();
    }

    /// The client has sent a cancel request, which must hold on the next node too.
    pub fn cancel(&mut self) {
        self.is_cancelled = self.is_waiting() && !planted!("proxy-forgets-a-cancel");
    }

    /// Has something written to the client, which fails if it has hung up.
    pub fn probe(&mut self) {
        self.replies.probe();
    }

    /// The session leaves its node by choice, the node's or the proxy's. It fails if no other node
    /// could take over, and the client must then be reset.
    pub fn detach(&mut self) -> Result<(), Ending> {
        self.node = Attachment::None;
        self.from_node.truncate(0);
        self.replies.lose_node();
        self.requests.lose_node(self.deaths.len() < MOST_DEATHS);
        let is_known = !self.replies.is_ahead_of_note || planted!("proxy-resumes-within-a-reply");
        if is_known { Ok(()) } else { Err(Ending::Reset) }
    }

    /// The same, if the node has failed.
    pub fn lose_node(&mut self) -> Result<(), Ending> {
        if !self.requests.unanswered.is_empty() {
            // A node of 0.9.0 runs them without waiting to hear that its first note has arrived.
            self.tried = self.requests.unanswered.end;
            if let Attachment::Seated(life) = self.node {
                rare!("proxy: a node is lost with requests");
                self.suspect = Some(life);
            }
        }
        self.detach()
    }

    /// The life that it has just lost, if its requests are to be given up should that have ended.
    pub fn last_suspect(&self) -> Option<LifeId> {
        self.suspect.filter(|_| self.deaths.len() + 1 == MOST_DEATHS)
    }

    /// That life has ended. Call this before resuming. Returns all that have died under the requests.
    pub fn give_up(&mut self) -> &[LifeId] {
        self.requests.lose_node(false);
        self.deaths.extend(self.suspect.take());
        &self.deaths
    }

    /// Call this when it has been seated. By then its last node is fenced, or has let it go and lives.
    pub fn settle_loss(&mut self, has_ended: impl FnOnce(LifeId) -> bool) {
        self.deaths.extend(self.suspect.take().filter(|&life| has_ended(life)));
    }

    /// Asks a new node to take the session. `proof` answers its challenge.
    pub fn resume(&mut self, proof: &[u8], now: Instant) {
        let Requests { output, unanswered, echoed, .. } = &mut self.requests;
        let claim = Claim { ticket: Blob(&self.state.ticket), proof: Blob(proof) };
        let resume = Resume {
            answered: unanswered.start,
            mark: Blob(&self.state.mark),
            state: self.state.entries(),
            lacks_state: !self.state.is_whole(),
            echoed: echoed.filter(|_| !planted!("proxy-forgets-its-echo")),
            has_sent: !unanswered.is_empty(),
            tried: self.tried,
            is_cancelled: self.is_cancelled,
            waited: now - self.waiting_since,
        };
        encode(&FromProxy::Claim(claim), output.tail());
        encode(&FromProxy::Resume(resume), output.tail());
        self.requests.is_last_try =
            self.deaths.len() + usize::from(self.suspect.is_some()) + 1 >= MOST_DEATHS;
        if self.requests.is_last_try {
            self.requests.warn_of_gaps();
        }
        self.requests.unanswered.repeat(self.requests.output.tail());
        self.node = Attachment::Asked;
        self.advance();
    }
}
