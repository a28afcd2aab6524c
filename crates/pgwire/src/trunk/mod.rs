//! A *trunk* is one connection that carries many of a proxy's sessions to a node, so that their messages share
//! packets and system calls. Each has a *channel*, which is a [`TcpStream`] to all other code.
//!
//! Rules 6 and 7 of `baton-continuity` hold here. One task reads the trunk, and never waits for a channel. Any
//! worker may use a channel, and writes out what its sessions have sent in one pass (journal/trunks.md).

mod accept;
mod channel;
mod credit;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_continuity::{BEAT, Frame, KIND};
use baton_host::{Instant, TcpStream, now, planted, rare};
use baton_wire::{Layer, Pace, Sender};
use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::Notify;

pub(crate) use self::accept::{Trunked, accept};
pub use self::channel::Ride;
use self::channel::{Channel, Handle};
use self::credit::Breach;
pub use self::credit::Loans;
use crate::Stream;
use crate::decode::{self, HEADER};

/// The most data in one frame, and the longest body that this makes.
const DATA_BYTES: usize = 16 << 10;
const FRAME_BYTES: usize = DATA_BYTES + 32;
const READ_BYTES: usize = 64 << 10;
/// A write of this size needs no company.
const BULK_BYTES: usize = 4 << 10;
/// A node reads no further while it has more than this to write, or a caller that reads nothing could have it
/// answer without end. A proxy always reads, so the two never wait for each other.
const BACKLOG_BYTES: usize = 256 << 10;
const LONGEST_PACE: Duration = Duration::from_millis(10);
/// An answer to a ping may take a packet, so there are this many writes between two.
const WRITES_A_PING: usize = 16;
pub const LOOK: Duration = Duration::from_millis(500);
/// By then TCP has tried about five times, and the sessions can still be elsewhere within 5 s.
const LONGEST_SILENT_ALONE: Duration = Duration::from_millis(3750);

/// Whether a trunk's `silence` is its own fault, if the watch between the same two processes `has_worked` so long.
/// After a cut, TCP waits for as long again before it tries. So that must be three quarters of the silence.
pub fn is_silent_alone(silence: Duration, has_worked: Duration) -> bool {
    (has_worked >= silence * 3 / 4 || planted!("cut-passes-for-a-dead-trunk"))
        && !planted!("dead-trunk-is-kept")
}

/// The same, for long enough to give the trunk up.
pub fn is_dead_alone(silence: Duration, has_worked: Duration) -> bool {
    silence >= LONGEST_SILENT_ALONE && is_silent_alone(silence, has_worked)
}

/// Takes each of a trunk's round trips, and gives the least time between two of its writes.
pub type Pacer = Box<dyn FnMut(Duration) -> Duration + Send>;

pub struct Trunk {
    socket: TcpStream,
    sender: Sender,
    pace: Pace,
    loans: Loans,
    channels: Mutex<Channels>,
    emptied: Notify,
    is_hastened: AtomicBool,
    /// Only a node's end does, to a proxy of level 4.
    sends_keepalives: AtomicBool,
    /// Only the proxy's end has them.
    pings: Option<Mutex<Pings>>,
}

#[derive(Default)]
struct Channels {
    open: BTreeMap<u64, Arc<Channel>>,
    /// No channel from this number on has been opened.
    next: u64,
    /// It takes no new ones.
    is_retired: bool,
}

struct Pings {
    pacer: Pacer,
    last: Instant,
    is_unanswered: bool,
    writes_to_go: usize,
}

/// The reading half of a trunk, with what has been read from it before it became one.
pub struct Intake(Box<dyn AsyncRead + Send + Unpin>, BytesMut);

impl Trunk {
    /// `tls` is the stream over `socket`, if that is encrypted. Only a proxy has a `pacer`.
    pub fn new(
        socket: TcpStream,
        (tls, early): (Option<Box<dyn Stream>>, BytesMut),
        loans: Loans,
        pacer: Option<Pacer>,
    ) -> (Arc<Self>, Intake) {
        socket.unconfine();
        let (intake, layer) = match tls.map(tokio::io::split) {
            Some((read, write)) => (Intake(Box::new(read), early), Some(Box::new(write) as Layer)),
            None => (Intake(Box::new(socket.clone()), early), None),
        };
        let (sender, pace) = (Sender::unframed(socket.clone(), layer), Pace::default());
        sender.set_pace(pace.clone());
        sender.keep_at_most(BACKLOG_BYTES);
        let pings = pacer.map(|pacer| {
            Mutex::new(Pings { pacer, last: now() - BEAT, is_unanswered: false, writes_to_go: 0 })
        });
        let (channels, emptied, is_hastened, sends_keepalives) = Default::default();
        let trunk = Self {
            socket,
            sender,
            pace,
            loans,
            channels,
            emptied,
            is_hastened,
            sends_keepalives,
            pings,
        };
        (Arc::new(trunk), intake)
    }

    /// For a proxy. `None` if the trunk is retired or has ended.
    pub fn open(self: &Arc<Self>) -> Option<TcpStream> {
        self.open_with_ride().map(|(channel, _)| channel)
    }

    pub fn open_with_ride(self: &Arc<Self>) -> Option<(TcpStream, Ride)> {
        let mut channels = self.channels.lock();
        let number = Some(channels.next).filter(|_| !channels.is_retired)?;
        self.send(&Frame::Open(number));
        Some(self.add(&mut channels, number))
    }

    fn add(self: &Arc<Self>, channels: &mut Channels, number: u64) -> (TcpStream, Ride) {
        let channel = Channel::new(number, self);
        channels.open.insert(number, channel.clone());
        channels.next = number + 1;
        (TcpStream::carried(Handle(channel.clone())), Ride(channel))
    }

    pub fn channels(&self) -> usize {
        self.channels.lock().open.len()
    }

    pub fn is_retired(&self) -> bool {
        self.channels.lock().is_retired
    }

    /// Has it take no more channels.
    pub fn retire(&self) {
        self.channels.lock().is_retired = true;
        self.emptied.notify_waiters();
    }

    /// Waits until it is retired and has no channels.
    pub async fn until_unneeded(&self) {
        baton_host::until_true(&self.emptied, || self.is_retired() && self.channels() == 0).await;
    }

    /// Waits until the kernel has all that was sent.
    pub async fn flush(&self) {
        self.sender.hurry();
        self.sender.drained(0).await;
    }

    /// Whether the machine at the other end has left something unacknowledged, though it was sent again.
    pub fn is_ignored(&self) -> bool {
        self.socket.silence().is_ignoring
    }

    /// How long ago that machine last acknowledged anything.
    pub fn silence(&self) -> Duration {
        self.socket.silence().lasted
    }

    /// Calls `look` twice a second, with the time for which it has been found [ignored](Self::is_ignored). That is
    /// counted in looks, so a pause of this process adds nothing. The trunk is closed once `look` returns false.
    pub fn mind(self: &Arc<Self>, mut look: impl FnMut(&Self, Duration) -> bool + Send + 'static) {
        let trunk = Arc::downgrade(self);
        // The first worker has timers anyway. Another would pay for this one each time that it sleeps.
        baton_host::spawn_on(0, async move || {
            let mut ignored = Duration::ZERO;
            loop {
                baton_host::sleep(LOOK).await;
                let Some(trunk) = trunk.upgrade() else { return };
                ignored = if trunk.is_ignored() { ignored + LOOK } else { Duration::ZERO };
                if !look(&trunk, ignored) {
                    // An orderly end would queue behind what is not getting through.
                    trunk.socket.reset_on_close(!ignored.is_zero());
                    return trunk.sender.close();
                }
            }
        });
    }

    /// Closes the channels on which nothing has come yet.
    pub fn close_unanswered(&self) {
        self.close_those(|it| !it.has_heard());
    }

    /// Closes those on which nothing has come since they were last written to.
    pub fn close_waiting(&self) {
        self.close_those(Channel::is_unanswered);
    }

    fn close_those(&self, is_meant: impl Fn(&Channel) -> bool) {
        let all = Vec::from_iter(self.channels.lock().open.values().cloned());
        all.iter().filter(|it| is_meant(it)).for_each(|it| it.close());
    }

    /// Reads until the trunk ends, and gives `accept` each channel that the other end opens. All channels
    /// end when this does, or is dropped.
    pub async fn run(self: &Arc<Self>, intake: Intake, mut accept: impl FnMut(TcpStream)) {
        let _ending = scopeguard::guard((), |()| self.end());
        let Intake(stream, early) = intake;
        let mut stream = early[..].chain(stream);
        let (mut input, mut filled) = (vec![0; READ_BYTES], 0);
        while let Ok(count @ 1..) = stream.read(&mut input[filled..]).await {
            filled += count;
            let Ok(taken) = self.hear_all(&input[..filled], &mut accept) else {
                let peer = self.socket.peer_addr();
                return tracing::debug!(%peer, "the other end of a trunk broke the protocol");
            };
            input.copy_within(taken..filled, 0);
            filled -= taken;
            if self.pings.is_none() && self.sender.backlog() > BACKLOG_BYTES {
                self.sender.drained(BACKLOG_BYTES).await;
            } else if count >= DATA_BYTES {
                baton_host::yield_now().await;
            }
        }
    }

    /// Returns the length of the whole frames.
    fn hear_all(
        self: &Arc<Self>,
        input: &[u8],
        accept: &mut impl FnMut(TcpStream),
    ) -> Result<usize, Breach> {
        let mut rest = input;
        while let Some((kind, length)) =
            decode::header(rest, |_| Ok(FRAME_BYTES)).or(Err(Breach))?
            && let Some((frame, next)) = rest.split_at_checked(HEADER + length)
        {
            let frame = baton_continuity::decode(&frame[HEADER..]).filter(|_| kind == KIND);
            self.hear(frame.ok_or(Breach)?, accept)?;
            rest = next;
        }
        Ok(input.len() - rest.len())
    }

    fn hear(
        self: &Arc<Self>,
        frame: Frame<'_>,
        accept: &mut impl FnMut(TcpStream),
    ) -> Result<(), Breach> {
        match (frame, &self.pings) {
            (Frame::Open(number), None)
                if (self.channels.lock().next..u64::MAX).contains(&number) =>
            {
                let (channel, _) = self.add(&mut self.channels.lock(), number);
                accept(channel);
            }
            (Frame::Ping(pace), None) => {
                self.pace.set(pace.min(LONGEST_PACE));
                self.send_at_once(&Frame::Pong);
            }
            (Frame::Pong, Some(pings)) => {
                let Pings { pacer, last, is_unanswered, .. } = &mut *pings.lock();
                self.pace.set(pacer(last.elapsed()));
                *is_unanswered = false;
            }
            (Frame::Open(_) | Frame::Ping(_) | Frame::Pong, _) | (Frame::Keepalive(..), None) => {
                return Err(Breach);
            }
            (Frame::Close(number), _) => drop(self.forget(number).map(|it| it.end())),
            (
                Frame::Data(number, _)
                | Frame::Credit { channel: number, .. }
                | Frame::Keepalive(number, _)
                | Frame::Starved(number)
                | Frame::Repay(number, _)
                | Frame::Finish(number),
                _,
            ) => {
                let channel = self.channels.lock().open.get(&number).cloned();
                channel.map_or(Ok(()), |it| it.hear(frame))?;
            }
        }
        Ok(())
    }

    fn forget(&self, number: u64) -> Option<Arc<Channel>> {
        let channel = self.channels.lock().open.remove(&number);
        self.emptied.notify_waiters();
        channel
    }

    fn end(&self) {
        self.retire();
        self.sender.close();
        let open = std::mem::take(&mut self.channels.lock().open);
        if !open.is_empty() && !planted!("trunk-ends-untold") {
            rare!("trunk: it ends with channels");
            open.values().for_each(|channel| _ = channel.end());
        }
    }

    fn send(&self, frame: &Frame<'_>) {
        self.sender.append(|out| baton_continuity::encode(frame, out));
    }

    fn send_at_once(&self, frame: &Frame<'_>) {
        self.send(frame);
        self.sender.hurry();
    }

    fn note_write(&self, bytes: usize) {
        if bytes >= BULK_BYTES {
            self.sender.hurry();
        }
        let Some(mut pings) = self.pings.as_ref().map(Mutex::lock) else { return };
        pings.writes_to_go = pings.writes_to_go.saturating_sub(1);
        if pings.writes_to_go == 0 {
            self.ping_if_due(&mut pings);
        }
    }

    /// For a proxy. It gives TCP something to send again and again, until the node acknowledges it.
    pub fn ping(&self) {
        self.pings.iter().for_each(|pings| self.ping_if_due(&mut pings.lock()));
    }

    fn ping_if_due(&self, pings: &mut Pings) {
        if !pings.is_unanswered && pings.last.elapsed() >= BEAT {
            (pings.last, pings.is_unanswered, pings.writes_to_go) = (now(), true, WRITES_A_PING);
            self.send_at_once(&Frame::Ping(self.pace.get()));
        }
    }

    /// Each of its channels asks for this in turn.
    fn hasten_keepalive(&self, is_hastened: bool) {
        if self.is_hastened.swap(is_hastened, Relaxed) != is_hastened {
            self.socket.hasten_keepalive(is_hastened);
        }
    }
}
