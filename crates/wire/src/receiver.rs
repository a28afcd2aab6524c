//! The receiving half of a connection. One read fetches many messages, and each is verified and
//! decoded where it lies.

use baton_host::TcpStream;
use baton_model::Levels;
use serde::Deserialize;
use tokio::io::AsyncReadExt;

use crate::frame::{Guard, HEADER, continues, decode};
use crate::{Sender, WireError};

/// The buffer starts small and doubles while reads fill it. Only a longer frame takes it further.
const FIRST_SIZE: usize = 4 << 10;
const BUSY_SIZE: usize = 256 << 10;
/// A buffer that a frame has grown past this shrinks again once the frame has been used.
const KEPT_SIZE: usize = 4 << 20;

/// It may move to another worker. Dropping it closes the connection.
pub struct Receiver {
    /// What the other side supports.
    pub levels: Levels,
    stream: TcpStream,
    guard: Guard,
    sender: Sender,
    buffer: Vec<u8>,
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
        Self { levels, stream, guard, sender, buffer, start: 0, end: 0, pieces, joined }
    }

    /// The next message, which may borrow from the receiver. Cancelling it loses nothing.
    pub async fn recv<'a, T: Deserialize<'a>>(&'a mut self) -> Result<T, WireError> {
        decode(self.recv_encoded().await?)
    }

    /// Like [`Self::recv`], without decoding.
    pub async fn recv_encoded(&mut self) -> Result<&[u8], WireError> {
        self.joined = Vec::new();
        loop {
            let size = match self.buffer[self.start..self.end].first_chunk() {
                Some(&header) => self.guard.frame_size(header)?,
                None => HEADER,
            };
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
        let length = self.buffer.len();
        if length > KEPT_SIZE && size <= BUSY_SIZE {
            self.buffer.truncate(BUSY_SIZE);
            self.buffer.shrink_to_fit();
        } else if size > length || (was_full && length < BUSY_SIZE) {
            self.buffer.resize(size.max((2 * length).min(BUSY_SIZE)), 0);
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
