//! One of a session's two connections, read and written without waiting.

use std::cell::RefCell;
use std::pin::Pin;
use std::task::{Context, Poll};

use baton_pgwire::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

thread_local! {
    /// A worker's sessions all read into this, so it is always in the processor's cache, and an idle
    /// session needs no room of its own.
    static LANDING: RefCell<Box<[u8]>> = RefCell::new(vec![0; 64 << 10].into());
}

pub struct Pipe {
    pub stream: Box<dyn Stream>,
    /// No more will come.
    pub has_ended: bool,
    /// No more can be written. What is sent from then on is dropped.
    pub is_broken: bool,
    /// TLS may be holding some of what was written.
    pub needs_flush: bool,
}

impl Pipe {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self { stream, has_ended: false, is_broken: false, needs_flush: false }
    }

    /// Gives `take` up to `most` bytes that have arrived, and says whether anything happened. If not, and
    /// there was room, the task will be woken.
    pub fn receive(&mut self, cx: &mut Context<'_>, most: usize, take: impl FnOnce(&[u8])) -> bool {
        !self.has_ended
            && most > 0
            && LANDING.with_borrow_mut(|landing| {
                let most = most.min(landing.len());
                let mut buffer = ReadBuf::new(&mut landing[..most]);
                let read = Pin::new(&mut self.stream).poll_read(cx, &mut buffer);
                match buffer.filled() {
                    [] => self.has_ended = read.is_ready(),
                    bytes => take(bytes),
                }
                read.is_ready()
            })
    }

    /// Returns how many of `bytes` are done with. If none, the task will be woken.
    pub fn send(&mut self, cx: &mut Context<'_>, bytes: &[u8]) -> usize {
        let mut count = 0;
        if !bytes.is_empty() && !self.is_broken {
            match Pin::new(&mut self.stream).poll_write(cx, bytes) {
                Poll::Ready(Ok(written @ 1..)) => (count, self.needs_flush) = (written, true),
                Poll::Ready(_) => self.is_broken = true,
                Poll::Pending => {}
            }
        }
        if self.needs_flush
            && let Poll::Ready(flushed) = Pin::new(&mut self.stream).poll_flush(cx)
        {
            self.needs_flush = false;
            self.is_broken |= flushed.is_err();
        }
        if self.is_broken { bytes.len() } else { count }
    }

    /// Tells the other end that no more will be written.
    pub fn finish(&mut self, cx: &mut Context<'_>) {
        self.is_broken = self.is_broken || Pin::new(&mut self.stream).poll_shutdown(cx).is_ready();
    }
}
