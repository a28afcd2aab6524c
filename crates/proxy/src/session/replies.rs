//! From the node to the client: replies wait for their note, and the node's own messages are taken out.

use baton_continuity::{HELD_BYTES, KIND, MAX_MESSAGE_BYTES};
use baton_host::planted;
use baton_pgwire::encode;
use baton_sql::Reply;
use baton_values::SqlError;

use super::buffer::{Buffer, HEADER, header};
use crate::budget::{STEP, Share};

/// With this much waiting for the client, no more is read from the node.
const FULL: usize = 64 << 10;

pub struct Replies {
    share: Share,
    output: Buffer,
    /// How much of `output` the client may have. The rest waits for its note.
    released: usize,
    /// How much of the last reply is still to come.
    rest: usize,
    /// The client has been given more than the last note says.
    pub is_ahead_of_note: bool,
    latest: Standing,
    /// As of the last note.
    pub shown: Standing,
}

/// What a client knows from the replies so far.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    pub is_in_transaction: bool,
    is_copying_in: bool,
}

/// What the node's bytes begin with.
pub enum Next<'b> {
    /// So many bytes of a reply, which have been taken.
    Reply(usize),
    /// The body of a message for the proxy.
    Own(&'b [u8]),
    Incomplete,
    Malformed,
}

impl Replies {
    pub fn new(share: Share) -> Self {
        let (output, released, rest, is_ahead_of_note, latest, shown) = Default::default();
        Self { share, output, released, rest, is_ahead_of_note, latest, shown }
    }

    pub fn next<'b>(&mut self, bytes: &'b [u8]) -> Next<'b> {
        if self.rest == 0 {
            let Some((kind, size)) = header(bytes) else { return Next::Incomplete };
            if size < HEADER || matches!(kind, KIND | b'Z') && size > HEADER + MAX_MESSAGE_BYTES {
                return Next::Malformed;
            }
            match (kind, bytes.get(HEADER..size)) {
                (KIND | b'Z', None) => return Next::Incomplete,
                (KIND, Some(body)) => return Next::Own(body),
                (b'Z', Some(status)) => {
                    self.latest =
                        Standing { is_in_transaction: status != b"I", is_copying_in: false };
                }
                (b'G', _) => self.latest.is_copying_in = true,
                _ => {}
            }
            self.rest = size;
        }
        let part = &bytes[..self.rest.min(bytes.len())];
        self.output.push(part);
        self.rest -= part.len();
        self.is_ahead_of_note |= self.output.len() - self.released > HELD_BYTES;
        if self.is_ahead_of_note || planted!("proxy-passes-replies-before-their-note") {
            self.released = self.output.len();
        }
        if part.is_empty() { Next::Incomplete } else { Next::Reply(part.len()) }
    }

    pub fn release(&mut self) {
        (self.released, self.is_ahead_of_note, self.shown) =
            (self.output.len(), false, self.latest);
    }

    /// Drops the replies whose note will never come.
    pub fn lose_node(&mut self) {
        self.output.truncate(self.released);
        (self.rest, self.latest) = (0, self.shown);
    }

    pub fn released(&self) -> &[u8] {
        &self.output[..self.released]
    }

    pub fn consume(&mut self, count: usize) {
        self.output.consume(count);
        self.released -= count;
        if self.output.is_empty() {
            self.share.cover(0);
        }
    }

    /// How much more may be taken. If that is nothing, the client has something to read first.
    pub fn room(&mut self) -> usize {
        let buffered = self.output.len();
        if buffered < STEP {
            return STEP - buffered;
        } else if self.released < FULL
            && (planted!("proxy-replies-past-its-memory") || self.share.borrow(buffered + FULL))
        {
            return FULL;
        } else if self.released == 0 {
            (self.released, self.is_ahead_of_note) = (buffered, true);
        }
        0
    }

    /// Whether the client has all that there is, and that ends with a whole message.
    pub fn is_empty(&self) -> bool {
        self.output.is_empty() && !self.is_ahead_of_note
    }

    /// Tells the client nothing new, unless it is being told something anyway.
    pub fn probe(&mut self) {
        if self.is_empty() {
            encode::probe(self.output.tail(), self.shown.is_copying_in);
            self.release();
        }
    }

    /// Call this only when no reply is held.
    pub fn say_fatal(&mut self, error: &SqlError) {
        encode::reply(self.output.tail(), Reply::Fatal(error));
        self.release();
    }
}
