//! Bytes on their way through, and the headers of the messages among them.

use std::ops::Deref;

pub const HEADER: usize = 5;
/// The most memory that an empty buffer keeps, since its session may now be idle for hours.
const IDLE_CAPACITY: usize = 4 << 10;

/// A queue of bytes that lie side by side.
#[derive(Default)]
pub struct Buffer {
    bytes: Vec<u8>,
    start: usize,
}

impl Buffer {
    /// For appending only.
    pub fn tail(&mut self) -> &mut Vec<u8> {
        if self.start > self.len() {
            self.bytes.drain(..std::mem::take(&mut self.start));
        }
        &mut self.bytes
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.tail().extend_from_slice(bytes);
    }

    pub fn consume(&mut self, count: usize) {
        self.start += count;
        if self.is_empty() {
            self.start = 0;
            self.bytes.clear();
            if self.bytes.capacity() > IDLE_CAPACITY {
                self.bytes = Vec::new();
            }
        }
    }

    pub fn truncate(&mut self, len: usize) {
        self.bytes.truncate(self.start + len);
        self.consume(0);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

/// The type of the message that `bytes` begin with, and the size that it claims, header included.
pub fn header(bytes: &[u8]) -> Option<(u8, usize)> {
    let [kind, length @ ..] = *bytes.first_chunk::<HEADER>()?;
    Some((kind, 1 + u32::from_be_bytes(length) as usize))
}
