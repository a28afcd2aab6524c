//! The sending half of a connection.
//!
//! Sending only appends to a buffer. The sending worker writes the buffer out behind its other
//! ready tasks, so one system call carries all of a turn's messages, and no other thread is woken.
//! A worker that has more to do may let several turns share the call, and so the packet.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use baton_host::{Instant, TcpStream};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use crate::Pace;
use crate::frame::{Guard, KEPT_SIZE, encode};

/// Messages go out in the order of the calls. They are dropped once the connection has closed, which
/// the [`crate::Receiver`] reports. Callers that can outrun the network wait on [`Self::drained`].
#[derive(Clone)]
pub struct Sender(Arc<Shared>);

/// What writes must go through on their way to the connection, such as TLS.
pub type Layer = Box<dyn AsyncWrite + Send + Unpin>;

struct Shared {
    stream: TcpStream,
    layer: Option<tokio::sync::Mutex<Layer>>,
    outbox: Mutex<Outbox>,
    written: Notify,
    hurried: Notify,
    received: AtomicU64,
    kept_size: AtomicUsize,
}

struct Outbox {
    /// `None` if the messages come framed.
    guard: Option<Guard>,
    waiting: Vec<u8>,
    /// The buffer that takes turns with `waiting`. Whoever has taken it is the one writer.
    spare: Option<Vec<u8>>,
    /// The bytes in `waiting` and in the writer's hands.
    backlog: usize,
    /// A bit for each worker that has a flush queued. Each queues its own, so that a busy worker
    /// delays only its own messages.
    flushes: u64,
    closed: bool,
    /// The least time from one write to the next.
    pace: Option<Pace>,
    /// Something in `waiting` must not wait for the pace.
    is_hurried: bool,
    /// Like the pace, for a worker that has other things to do.
    busy_pace: Duration,
    last_write: Instant,
}

impl Sender {
    pub(crate) fn new(stream: TcpStream, guard: Guard) -> Self {
        Self::with(stream, None, Some(guard))
    }

    /// For another protocol's connection, to which messages are [appended](Self::append) with their own frames.
    pub fn unframed(stream: TcpStream, layer: Option<Layer>) -> Self {
        Self::with(stream, layer, None)
    }

    fn with(stream: TcpStream, layer: Option<Layer>, guard: Option<Guard>) -> Self {
        let spare = Some(Vec::new());
        let outbox = Outbox {
            guard,
            waiting: Vec::new(),
            spare,
            backlog: 0,
            flushes: 0,
            closed: false,
            pace: None,
            is_hurried: false,
            busy_pace: Duration::ZERO,
            last_write: Instant::default(),
        };
        Self(Arc::new(Shared {
            stream,
            layer: layer.map(Into::into),
            outbox: Mutex::new(outbox),
            written: Notify::new(),
            hurried: Notify::new(),
            received: AtomicU64::new(0),
            kept_size: AtomicUsize::new(KEPT_SIZE),
        }))
    }

    /// Call it on an event loop, not inside `blocking`. It never waits, so a mutex may be held.
    pub fn send(&self, message: &(impl Serialize + ?Sized)) {
        self.append(|out| encode(message, out));
    }

    /// Like [`Self::send`], for a message that [`crate::encode`] has encoded.
    pub fn send_encoded(&self, message: &[u8]) {
        self.append(|out| out.extend_from_slice(message));
    }

    /// Like [`Self::send`], but it doesn't wait for the pace, and takes the earlier messages along.
    pub fn send_at_once(&self, message: &(impl Serialize + ?Sized)) {
        self.send(message);
        self.hurry();
    }

    /// Keeps the messages so far from waiting for the pace.
    pub fn hurry(&self) {
        let mut outbox = self.0.outbox.lock();
        outbox.is_hurried = !outbox.waiting.is_empty();
        drop(outbox);
        self.0.hurried.notify_waiters();
    }

    /// The bytes that the operating system has not yet taken.
    pub fn backlog(&self) -> usize {
        self.0.outbox.lock().backlog
    }

    /// Waits until the backlog is at most `limit`, or the connection has closed.
    pub async fn drained(&self, limit: usize) {
        baton_host::until_true(&self.0.written, || self.backlog() <= limit).await;
    }

    /// Has its two buffers shrink to this size together, whenever they have been written.
    pub fn keep_at_most(&self, bytes: usize) {
        self.0.kept_size.store(bytes / 2, Relaxed);
    }

    /// Has messages that follow a write within `pace` wait for the rest of it, and go together. It
    /// does nothing within one machine, where no network is spared by it.
    pub fn set_pace(&self, pace: impl Into<Pace>) {
        if self.crosses_a_network() {
            self.0.outbox.lock().pace = Some(pace.into());
        }
    }

    /// Like [`Self::set_pace`], but messages wait only while their worker is busy. That spares it system
    /// calls, so it acts within one machine too.
    pub fn set_busy_pace(&self, pace: Duration) {
        self.0.outbox.lock().busy_pace = pace;
    }

    /// Has short messages wait until the earlier ones have arrived, and go together. That is up to one round
    /// trip, so it saves the more packets the more congested the network is. Nor does this act within one machine.
    pub fn gather_small_writes(&self) {
        if self.crosses_a_network() {
            self.0.stream.gather_small_writes();
        }
    }

    fn crosses_a_network(&self) -> bool {
        !self.0.stream.peer_addr().ip().is_loopback()
    }

    /// How many bytes the connection's [`crate::Receiver`] has read, whole messages or not.
    pub fn received(&self) -> u64 {
        self.0.received.load(Relaxed)
    }

    pub(crate) fn count_received(&self, bytes: usize) {
        self.0.received.fetch_add(bytes as u64, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.0.outbox.lock().closed
    }

    /// Closes both directions, after writing what can be written without waiting or a layer.
    pub fn close(&self) {
        let mut outbox = self.0.outbox.lock();
        if std::mem::replace(&mut outbox.closed, true) {
            return;
        }
        let waiting = std::mem::take(&mut outbox.waiting);
        if outbox.spare.is_some() && !waiting.is_empty() && self.0.layer.is_none() {
            // The other side learns of a failure from the connection's end.
            let _ = self.0.stream.try_write(&waiting);
        }
        outbox.backlog = 0;
        drop(outbox);
        self.0.stream.close();
        self.0.written.notify_waiters();
    }

    /// Like [`Self::send`], for the message that `write` appends.
    pub fn append(&self, write: impl FnOnce(&mut Vec<u8>)) {
        let worker = 1 << (baton_host::worker() % u64::BITS as usize);
        let mut locked = self.0.outbox.lock();
        let outbox = &mut *locked;
        if outbox.closed {
            return;
        }
        let before = outbox.waiting.len();
        match &mut outbox.guard {
            Some(guard) => guard.append(&mut outbox.waiting, write),
            None => write(&mut outbox.waiting),
        }
        outbox.backlog += outbox.waiting.len() - before;
        if outbox.spare.is_some() && outbox.flushes & worker == 0 {
            outbox.flushes |= worker;
            drop(locked);
            baton_host::spawn(self.clone().flush(worker));
        }
    }

    async fn flush(self, worker: u64) {
        let due = {
            let outbox = self.0.outbox.lock();
            outbox.last_write + outbox.busy_pace
        };
        baton_host::lull(due).await;
        let spare = {
            let mut outbox = self.0.outbox.lock();
            outbox.flushes &= !worker;
            outbox.spare.take()
        };
        let Some(mut batch) = spare else { return };
        while self.exchange(&mut batch) {
            if self.write(&batch).await.is_err() {
                return self.close();
            }
            let pace = self.0.outbox.lock().pace.as_ref().map_or(Duration::ZERO, Pace::get);
            if !pace.is_zero() {
                baton_host::rare!("wire-write-is-paced");
                let is_hurried = || self.0.outbox.lock().is_hurried;
                let hurried = baton_host::until_true(&self.0.hurried, is_hurried);
                let _or_due = baton_host::timeout(pace, hurried).await;
            }
        }
    }

    /// Trades the batch just written for what has gathered since. If nothing has, gives up being the
    /// writer and returns false.
    fn exchange(&self, batch: &mut Vec<u8>) -> bool {
        let written = batch.len();
        batch.clear();
        batch.shrink_to(self.0.kept_size.load(Relaxed));
        let mut outbox = self.0.outbox.lock();
        outbox.backlog = outbox.backlog.saturating_sub(written);
        let has_more = !outbox.waiting.is_empty();
        if has_more {
            std::mem::swap(batch, &mut outbox.waiting);
            (outbox.last_write, outbox.is_hurried) = (baton_host::now(), false);
        } else {
            outbox.spare = Some(std::mem::take(batch));
        }
        drop(outbox);
        if written > 0 {
            self.0.written.notify_waiters();
        }
        has_more
    }

    async fn write(&self, mut bytes: &[u8]) -> std::io::Result<()> {
        if let Some(layer) = &self.0.layer {
            let mut layer = layer.lock().await;
            layer.write_all(bytes).await?;
            return layer.flush().await;
        }
        while !bytes.is_empty() {
            match self.0.stream.try_write(bytes) {
                Ok(count) => bytes = &bytes[count..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.0.stream.writable().await?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
