//! The messages of a link that the other member has not yet acknowledged, kept to be sent again on
//! the next connection. They lie end to end in one buffer, so a message costs no allocation.

use std::collections::VecDeque;

/// The buffer gives back what it has grown past this, once it is nearly empty.
const KEPT_CAPACITY: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Unacked {
    /// How many messages have been acknowledged, ever.
    acked: u64,
    lengths: VecDeque<u32>,
    buffer: Vec<u8>,
    /// Where the first unacknowledged message begins.
    start: usize,
}

impl Unacked {
    /// Adds the message that `write` appends, and returns it.
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
        let at = self.buffer.len();
        write(&mut self.buffer);
        self.lengths.push_back((self.buffer.len() - at) as u32);
        &self.buffer[at..]
    }

    /// Drops all that are among the first `count` messages ever pushed. Returns false, and drops
    /// nothing, if more than that were acknowledged before.
    pub fn acknowledge(&mut self, count: u64) -> bool {
        let Some(newly) = count.checked_sub(self.acked) else { return false };
        assert!(newly <= self.lengths.len() as u64, "a peer has received what was never sent");
        self.acked = count;
        self.start += self.lengths.drain(..newly as usize).map(|n| n as usize).sum::<usize>();
        if self.start >= self.bytes() {
            self.buffer.drain(..std::mem::take(&mut self.start));
            self.buffer.shrink_to(KEPT_CAPACITY.max(2 * self.buffer.len()));
        }
        true
    }

    pub fn bytes(&self) -> usize {
        self.buffer.len() - self.start
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.buffer[self.start..];
        self.lengths.iter().filter_map(move |&length| rest.split_off(..length as usize))
    }
}
