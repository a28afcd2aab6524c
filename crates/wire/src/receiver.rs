//! The receiving half of a connection. One read fetches many messages, and each is verified and
//! decoded where it lies.

use baton_host::TcpStream;
use baton_model::Levels;
use serde::Deserialize;
use tokio::io::AsyncReadExt;

use crate::frame::{Guard, HEADER, KEPT_SIZE, continues, decode};
use crate::{Sender, WireError};

/// The buffer starts small and doubles while reads fill it. Only a longer frame takes it further.
const FIRST_SIZE: usize = 4 << 10;
const BUSY_SIZE: usize = 256 << 10;

/// It may move to another worker. Dropping it closes the connection.
pub struct Receiver {
    /// What the other side supports.
    pub levels: Levels,
    stream: TcpStream,
    guard: Guard,
    sender: Sender,
    buffer: Vec<u8>,
    kept_size: usize,
    /// `buffer[start..end]` has been read and not yet returned.
    start: usize,
    end: usize,
    /// What has arrived of a message that takes several frames.
    pieces: Vec<u8>,
    /// Such a message, from when it is returned until the next is asked for.
    joined: Vec<u8>,
}

impl Receiver {
    pub(crate) fn new(stream: TcpStream, guard: Guard, sender: Sender, levels: Levels) -> Self {
        let (buffer, pieces, joined) = (vec![0; FIRST_SIZE], Vec::new(), Vec::new());
        let kept_size = KEPT_SIZE;
        Self { levels, stream, guard, sender, buffer, kept_size, start: 0, end: 0, pieces, joined }
    }

    /// The next message, which may borrow from the receiver. Cancelling it loses nothing.
    pub async fn recv<'a, T: Deserialize<'a>>(&'a mut self) -> Result<T, WireError> {
        decode(self.recv_encoded().await?)
    }

    /// Like [`Self::recv`], without decoding.
    pub async fn recv_encoded(&mut self) -> Result<&[u8], WireError> {
        self.joined = Vec::new();
        loop {
            let size = self.size_at_hand()?.unwrap_or(HEADER);
            if self.start + size > self.end {
                self.read_towards(size).await?;
                continue;
            }
            let frame = self.start..self.start + size;
            self.start = frame.end;
            let is_last = !continues(&self.buffer[frame.clone()]);
            if is_last && self.pieces.is_empty() {
                return self.guard.open(&mut self.buffer[frame]);
            }
            self.pieces.extend_from_slice(self.guard.open(&mut self.buffer[frame])?);
            if is_last {
                self.joined = std::mem::take(&mut self.pieces);
                return Ok(&self.joined);
            }
        }
    }

    /// The size of the next frame, for which no room is made yet. Cancelling it loses nothing.
    pub async fn next_size(&mut self) -> Result<usize, WireError> {
        loop {
            match self.size_at_hand()? {
                Some(size) => return Ok(size),
                None => self.read_towards(HEADER).await?,
            }
        }
    }

    fn size_at_hand(&self) -> Result<Option<usize>, WireError> {
        let header = self.buffer[self.start..self.end].first_chunk();
        header.map(|&header| self.guard.frame_size(header)).transpose()
    }

    /// From now on, the buffer passes this size only for a longer frame.
    pub fn keep_at_most(&mut self, bytes: usize) {
        self.kept_size = bytes.max(FIRST_SIZE);
        if self.buffer.len() > self.kept_size && self.end - self.start < self.busy_size() {
            self.shrink();
        }
    }

    fn busy_size(&self) -> usize {
        BUSY_SIZE.min(self.kept_size)
    }

    fn shrink(&mut self) {
        let (mut smaller, unread) = (vec![0; self.busy_size()], self.end - self.start);
        smaller[..unread].copy_from_slice(&self.buffer[self.start..self.end]);
        (self.buffer, self.start, self.end) = (smaller, 0, unread);
    }

    /// Reads once, with room for a frame of `size` at `start`.
    async fn read_towards(&mut self, size: usize) -> Result<(), WireError> {
        let was_full = self.end == self.buffer.len();
        if was_full {
            // More is probably waiting, and a flood must not starve this worker's other tasks.
            baton_host::yield_now().await;
        }
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        let (length, busy_size) = (self.buffer.len(), self.busy_size());
        if length > self.kept_size && size <= busy_size {
            self.shrink();
        } else if size > length || (was_full && length < busy_size) {
            let longer = size.max((2 * length).min(busy_size));
            self.buffer.reserve_exact(longer - length);
            self.buffer.resize(longer, 0);
        }
        match self.stream.read(&mut self.buffer[self.end..]).await? {
            0 => return Err(WireError::Closed),
            count => {
                self.end += count;
                self.sender.count_received(count);
            }
        }
        Ok(())
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.sender.close();
    }
}
