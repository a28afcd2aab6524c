//! One channel of a trunk, which behaves as a connection does.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{Shutdown, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use baton_continuity::{Blob, Frame};
use baton_host::platform::Stream;
use baton_host::{Keepalive, Silence, TcpStream, rare};
use parking_lot::Mutex;
use tokio::io::ReadBuf;

use super::credit::{Breach, Grant, Inflow, Outflow};
use super::{DATA_BYTES, Trunk};

/// The most buffer that a channel keeps while it is empty.
const IDLE_BYTES: usize = 1 << 10;
/// A loan that goes unused for this long is repaid.
const LOAN_TERM: Duration = Duration::from_secs(1);

/// Its user's hold on a channel, which closes on drop.
pub struct Handle(pub Arc<Channel>);

/// What a proxy needs of a channel besides its bytes.
#[derive(Clone)]
pub struct Ride(pub(super) Arc<Channel>);

pub struct Channel {
    number: u64,
    trunk: Arc<Trunk>,
    /// Frames are sent under this lock, so they leave in the order of the changes that they stand for.
    state: Mutex<State>,
}

struct State {
    inflow: Inflow,
    outflow: Outflow,
    unread: VecDeque<u8>,
    has_heard: bool,
    /// No data has come since the last was written.
    is_unanswered: bool,
    /// On a proxy: the session's client, and the keepalive that the node has last asked for.
    client: Option<TcpStream>,
    keepalive: Option<Keepalive>,
    /// No more will come.
    has_ended: bool,
    /// No more may be written.
    has_finished: bool,
    /// The other end has forgotten it, or is being told to.
    is_closed: bool,
    is_repaying: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

fn wake(task: &mut Option<Waker>) {
    task.take().into_iter().for_each(Waker::wake);
}

impl Channel {
    pub fn new(number: u64, trunk: &Arc<Trunk>) -> Arc<Self> {
        let state = State {
            inflow: Inflow::new(trunk.loans.clone()),
            outflow: Outflow::default(),
            unread: VecDeque::new(),
            has_heard: false,
            is_unanswered: false,
            client: None,
            keepalive: None,
            has_ended: false,
            has_finished: false,
            is_closed: false,
            is_repaying: false,
            reader: None,
            writer: None,
        };
        Arc::new(Self { number, trunk: trunk.clone(), state: Mutex::new(state) })
    }

    pub fn has_heard(&self) -> bool {
        self.state.lock().has_heard
    }

    pub fn is_unanswered(&self) -> bool {
        self.state.lock().is_unanswered
    }

    /// Takes a frame for this channel, other than one that opens or closes it.
    pub fn hear(self: &Arc<Self>, frame: Frame<'_>) -> Result<(), Breach> {
        let state = &mut *self.state.lock();
        state.has_heard = true;
        match frame {
            _ if state.is_closed => {}
            Frame::Data(_, Blob(bytes)) if !state.has_ended => {
                state.inflow.receive(bytes.len())?;
                state.unread.extend(bytes);
                state.is_unanswered = false;
                wake(&mut state.reader);
            }
            Frame::Credit { read, loan, .. } => {
                state.outflow.receive(Grant { read: read as usize, loan: loan as usize })?;
                wake(&mut state.writer);
                if loan > 0 && !std::mem::replace(&mut state.is_repaying, true) {
                    baton_host::spawn(repay(Arc::downgrade(self)));
                }
            }
            Frame::Keepalive(_, keepalive) => {
                state.keepalive = Some(keepalive);
                state.client.iter().for_each(|it| it.set_keepalive(keepalive));
            }
            Frame::Starved(_) => state.inflow.hear_of_hunger(),
            Frame::Repay(_, bytes) => state.inflow.take_back(bytes as usize)?,
            Frame::Finish(_) => {
                state.has_ended = true;
                wake(&mut state.reader);
            }
            _ => return Err(Breach),
        }
        self.grant(state);
        Ok(())
    }

    fn grant(&self, state: &mut State) {
        if let Some(Grant { read, loan }) = state.inflow.grant().filter(|_| !state.has_ended) {
            let (channel, read, loan) = (self.number, read as u32, loan as u32);
            self.trunk.send_at_once(&Frame::Credit { channel, read, loan });
        }
    }

    /// Ends both directions, and says whether it was open. What has arrived can still be read.
    pub fn end(&self) -> bool {
        let state = &mut *self.state.lock();
        (state.has_ended, state.has_finished, state.client) = (true, true, None);
        wake(&mut state.reader);
        wake(&mut state.writer);
        !std::mem::replace(&mut state.is_closed, true)
    }

    pub fn close(&self) {
        if self.end() {
            self.trunk.send(&Frame::Close(self.number));
            self.trunk.forget(self.number);
        }
    }
}

impl Ride {
    /// Gives this connection the keepalives that the node asks for.
    pub fn carry(&self, client: &TcpStream) {
        let mut state = self.0.state.lock();
        state.keepalive.into_iter().for_each(|it| client.set_keepalive(it));
        state.client = (!state.is_closed).then(|| client.clone());
    }

    /// Another channel, which gets through just if this one does. `None` if their trunk is retired.
    pub fn open_beside(&self) -> Option<TcpStream> {
        self.0.trunk.open()
    }
}

async fn repay(channel: Weak<Channel>) {
    loop {
        baton_host::sleep(LOAN_TERM).await;
        let Some(channel) = channel.upgrade() else { return };
        let state = &mut *channel.state.lock();
        if let bytes @ 1.. = state.outflow.repay() {
            rare!("trunk: a loan is repaid");
            channel.trunk.send(&Frame::Repay(channel.number, bytes as u32));
        }
        state.is_repaying = state.outflow.is_in_debt() && !state.is_closed;
        if !state.is_repaying {
            return;
        }
    }
}

impl Stream for Handle {
    fn poll_read(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.0.state.lock();
        if state.unread.is_empty() && !state.has_ended {
            state.reader.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
            return Poll::Pending;
        }
        let count = buffer.remaining().min(state.unread.len());
        let (front, back) = state.unread.as_slices();
        buffer.put_slice(&front[..count.min(front.len())]);
        buffer.put_slice(&back[..count.saturating_sub(front.len())]);
        state.unread.drain(..count);
        if state.unread.is_empty() && state.unread.capacity() > IDLE_BYTES {
            state.unread = VecDeque::new();
        }
        state.inflow.consume(count);
        self.0.grant(state);
        Poll::Ready(Ok(()))
    }

    fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        let Channel { number, trunk, state } = &*self.0;
        let state = &mut *state.lock();
        if state.has_finished {
            return Err(ErrorKind::BrokenPipe.into());
        } else if !state.outflow.has_credit() {
            if state.outflow.starve() {
                rare!("trunk: a channel runs out of credit");
                trunk.send_at_once(&Frame::Starved(*number));
            }
            return Err(ErrorKind::WouldBlock.into());
        }
        let count = state.outflow.spend(bytes.len());
        for part in bytes[..count].chunks(DATA_BYTES) {
            trunk.send(&Frame::Data(*number, Blob(part)));
        }
        state.is_unanswered = true;
        trunk.note_write(count);
        Ok(count)
    }

    fn poll_writable(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.state.lock();
        if state.has_finished || state.outflow.has_credit() {
            return Poll::Ready(Ok(()));
        }
        state.writer = Some(cx.waker().clone());
        Poll::Pending
    }

    fn shutdown(&self, how: Shutdown) {
        if how != Shutdown::Write {
            return self.0.close();
        }
        let mut state = self.0.state.lock();
        if !std::mem::replace(&mut state.has_finished, true) {
            self.0.trunk.send(&Frame::Finish(self.0.number));
            wake(&mut state.writer);
        }
    }

    fn set_keepalive(&self, keepalive: Keepalive) {
        let Channel { number, trunk, .. } = &*self.0;
        if trunk.sends_keepalives.load(Relaxed) {
            trunk.send(&Frame::Keepalive(*number, keepalive));
        }
    }

    fn hasten_keepalive(&self, is_hastened: bool) {
        self.0.trunk.hasten_keepalive(is_hastened);
    }

    fn silence(&self) -> Silence {
        self.0.trunk.socket.silence()
    }

    fn local_addr(&self) -> SocketAddr {
        self.0.trunk.socket.local_addr()
    }

    fn peer_addr(&self) -> SocketAddr {
        self.0.trunk.socket.peer_addr()
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.close();
    }
}
