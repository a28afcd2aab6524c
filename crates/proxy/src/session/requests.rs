//! From the client to the node: which requests go when, and the echoes between them.

use baton_continuity::{FromProxy, WINDOW_BYTES, encode};
use baton_host::planted;
use baton_pgwire::{Connection, decode};
use baton_values::SqlError;

use super::buffer::{Buffer, HEADER};
use super::gaps::HEAD;
use super::unanswered::Unanswered;
use crate::budget::Share;

/// A message up to this size goes only once it is whole, so that a client which pauses in the
/// middle of one holds up no echo. A longer one streams through.
const WHOLE_BYTES: usize = 32 << 10;
/// With this much waiting, no more is read from the client.
const FULL: usize = 2 * WHOLE_BYTES;
pub const TERMINATE: &[u8] = b"X\0\0\0\x04";

pub struct Requests {
    /// What no node has been sent yet.
    input: Buffer,
    pub output: Buffer,
    pub unanswered: Unanswered,
    /// How much of the last request is still to pass, and what becomes of it.
    rest: (usize, Fate),
    /// How far the node has said that it has read.
    pub taken: u64,
    /// What was wrong with the client's last message.
    pub complaint: Option<SqlError>,
    /// The last ID that any node may have seen echoed.
    pub echoed: Option<u64>,
    /// Its echoes ask the node to give the session back.
    pub recalls: bool,
    /// No request runs again if this node is lost too.
    pub is_last_try: bool,
    /// An ID that is yet to be echoed, and whether the node may be waiting for that.
    owed: Option<(u64, bool)>,
    /// The node has been sent a `Terminate`, or told that the client is gone.
    pub has_ended: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Kept,
    Forwarded,
    /// The node has been sent a gap in its place.
    Dropped,
}

impl Requests {
    pub fn new(share: Share) -> Self {
        Self {
            input: Buffer::default(),
            output: Buffer::default(),
            unanswered: Unanswered::new(share),
            rest: (0, Fate::Kept),
            taken: 0,
            complaint: None,
            echoed: None,
            recalls: false,
            is_last_try: false,
            owed: None,
            has_ended: false,
        }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.input.push(bytes);
    }

    pub fn room(&self) -> usize {
        let room = FULL.saturating_sub(self.input.len() + self.output.len());
        if self.complaint.is_some() { 0 } else { room }
    }

    pub fn has_unsent(&self) -> bool {
        !self.input.is_empty()
    }

    pub fn take_back_unsent(&mut self) -> Vec<u8> {
        if self.rest.0 > 0 { Vec::new() } else { std::mem::take(&mut self.input).to_vec() }
    }

    fn is_window_full(&self) -> bool {
        self.unanswered.end > self.taken.max(self.unanswered.start).saturating_add(WINDOW_BYTES)
    }

    /// Moves all that may go to the output.
    pub fn advance(&mut self) {
        loop {
            let (left, fate) = self.rest;
            let part = &self.input[..left.min(self.input.len())];
            if fate == Fate::Kept {
                self.unanswered.keep(part);
            }
            if fate != Fate::Dropped {
                self.output.push(part);
            }
            self.rest.0 -= part.len();
            self.input.consume(part.len());
            if self.rest.0 > 0 {
                return;
            }
            if self.owed.is_some_and(|(_, is_awaited)| is_awaited) {
                self.echo();
            }
            let (kind, size) = match decode::header(&self.input, decode::session_limit) {
                Ok(Some((kind, body))) => (kind, HEADER + body),
                Ok(None) => return,
                // The node ends the session in its turn, since the requests before may commit.
                Err(error) => {
                    self.input.truncate(0);
                    self.input.push(TERMINATE);
                    self.complaint = Some(error);
                    continue;
                }
            };
            let needed = if size <= WHOLE_BYTES { size } else { HEADER + HEAD };
            if self.input.len() < needed || self.is_window_full() {
                return;
            }
            self.echo();
            self.has_ended |= kind == TERMINATE[0];
            let is_kept = self.unanswered.add(kind, size, &self.input[HEADER..needed]);
            self.rest = (size, if is_kept { Fate::Kept } else { Fate::Forwarded });
            if kind != b'd' && (!is_kept || self.is_last_try) {
                self.warn_of_gaps();
            }
        }
    }

    pub fn warn_of_gaps(&mut self) {
        if !planted!("proxy-hides-what-it-does-not-keep") {
            encode(&FromProxy::Unkept(self.unanswered.end), self.output.tail());
        }
    }

    /// Says whether there is now that to send, and nothing else. An unsent echo could let a commit through.
    pub fn abandon(&mut self) -> bool {
        let may_tell = !self.has_ended && self.output.is_empty() && self.rest.0 == 0;
        if may_tell {
            self.has_ended = true;
            encode(&FromProxy::Unkept(Connection::ABANDONED), self.output.tail());
        }
        may_tell
    }

    /// Puts a `Terminate` in the place of what has not been sent, and says whether the next node would
    /// get nothing else.
    pub fn end_at_once(&mut self) -> bool {
        self.input.truncate(0);
        self.input.push(TERMINATE);
        let sent = self.unanswered.end - self.unanswered.start;
        self.rest.0 == 0 && (sent == 0 || self.has_ended && sent == TERMINATE.len() as u64)
    }

    pub fn promise(&mut self, id: u64, is_awaited: bool) {
        self.owed = (self.echoed != Some(id)).then_some((id, is_awaited));
    }

    /// Has the last promise echoed at once, even if it has been before.
    pub fn echo_again(&mut self) {
        self.owed = self.owed.map(|(id, _)| id).or(self.echoed).map(|id| (id, true));
    }

    fn echo(&mut self) {
        if let Some((id, _)) = self.owed.take() {
            let echo = if self.recalls { FromProxy::Recall } else { FromProxy::Echo };
            encode(&echo(id), self.output.tail());
            self.echoed = Some(id);
        }
    }

    /// Unless they `may_rerun`, the unanswered requests become gaps.
    pub fn lose_node(&mut self, may_rerun: bool) {
        self.output.truncate(0);
        (self.owed, self.taken, self.recalls) = (None, 0, false);
        if !may_rerun || planted!("proxy-keeps-no-requests") {
            self.unanswered.give_up();
            self.rest.1 = Fate::Dropped;
        } else if self.rest.1 == Fate::Forwarded {
            self.rest.1 = Fate::Dropped;
        }
    }
}
