//! Connections: ordered bytes that a fault can delay or cut short, but never change.
//!
//! A write puts its bytes straight into the other end's buffer, along with a segment that says
//! when they may be read.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use baton_host::platform::{Listener, Stream};
use baton_host::{Instant, Silence};
use tokio::io::ReadBuf;

use super::ports::Binding;
use super::{Link, LinkState};
use crate::machine::Machine;
use crate::timeline::Event;
use crate::world::{self, World};

/// That of a hastened keepalive. Others probe only when a test says so.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// One end of a connection. The two ends are neighbours, the caller's first.
#[derive(Clone, Copy)]
pub struct EndId(usize);

impl EndId {
    fn other(self) -> Self {
        Self(self.0 ^ 1)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Segment {
    Open,
    Accept,
    Data(usize),
    Finish,
    Reset,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Opening,
    Open,
    Reset,
    /// No process has this end any more.
    Closed,
}

pub struct End {
    machine: Machine,
    port: u16,
    state: State,
    /// What the other end has written and this one has not read. The first `arrived` are readable.
    bytes: VecDeque<u8>,
    arrived: usize,
    incoming: VecDeque<(Instant, Segment)>,
    /// The link is keeping `incoming` from arriving.
    blocked: bool,
    /// It has been sent a write that its link is to hold.
    singled_out: bool,
    read_ended: bool,
    write_ended: bool,
    resets_on_close: bool,
    /// A write fails if an earlier one has been kept from arriving for this long.
    user_timeout: Option<Duration>,
    /// When the other end's machine was last heard, and when this end first sent anything after that.
    heard: Instant,
    asked: Option<Instant>,
    next_probe: Option<Instant>,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl End {
    fn new(machine: Machine, port: u16) -> Self {
        Self {
            machine,
            port,
            state: State::Opening,
            bytes: VecDeque::new(),
            arrived: 0,
            incoming: VecDeque::new(),
            blocked: false,
            singled_out: false,
            read_ended: false,
            write_ended: false,
            resets_on_close: false,
            user_timeout: None,
            heard: Instant::default(),
            asked: None,
            next_probe: None,
            reader: None,
            writer: None,
        }
    }

    fn hear(&mut self, now: Instant) {
        (self.heard, self.asked) = (now, None);
    }

    fn wake_reader(&mut self) {
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    fn wake_writer(&mut self) {
        self.writer.take().into_iter().for_each(Waker::wake);
    }

    fn reset(&mut self) {
        if self.state != State::Closed {
            self.state = State::Reset;
        }
        self.incoming.clear();
        self.wake_reader();
        self.wake_writer();
    }
}

impl World {
    fn end(&mut self, id: EndId) -> &mut End {
        &mut self.network.ends[id.0]
    }

    fn link_into(&self, id: EndId) -> Link {
        self.network.ends[id.other().0].machine.link_to(self.network.ends[id.0].machine)
    }

    fn send(&mut self, from: EndId, segment: Segment) {
        let (to, now) = (from.other(), self.now);
        self.end(from).asked.get_or_insert(now);
        let mut due = self.now + self.transit_time(self.link_into(to));
        let one_in = self.network.link(self.link_into(to)).resent_one_in;
        if one_in > 0 && self.rng.u32(..one_in) == 0 {
            due += super::RETRANSMISSION_TIMEOUT;
        }
        let incoming = &mut self.end(to).incoming;
        let due = incoming.back().map_or(due, |&(last, _)| due.max(last));
        incoming.push_back((due, segment));
        self.timeline.schedule(due, Event::Segments(to));
    }

    pub fn deliver_segments(&mut self, id: EndId) {
        let link = self.link_into(id);
        let LinkState { held_from, held_if, .. } = *self.network.link(link);
        self.end(id).singled_out &= held_from.is_some() || held_if.is_some();
        if !self.carries(link) || self.end(id).singled_out {
            return self.end(id).blocked = true;
        }
        let now = self.now;
        while let Some((_, segment)) = self.end(id).incoming.pop_front_if(|(due, _)| *due <= now) {
            self.end(id).hear(now);
            if self.end(id).state == State::Open && self.carries(link.reverse()) {
                self.end(id.other()).hear(now);
            }
            self.receive(id, segment);
        }
    }

    fn receive(&mut self, id: EndId, segment: Segment) {
        let end = &mut self.network.ends[id.0];
        match (segment, end.state) {
            (Segment::Reset, _) => end.reset(),
            (Segment::Finish, State::Reset | State::Closed) => {}
            (_, State::Reset | State::Closed) => self.send(id, Segment::Reset),
            (Segment::Open, _) => match self.network.listeners.at(end.machine, end.port) {
                Some(listener) => {
                    end.state = State::Open;
                    listener.push(id);
                    self.send(id, Segment::Accept);
                }
                None => {
                    end.state = State::Closed;
                    self.send(id, Segment::Reset);
                }
            },
            (Segment::Accept, _) => end.state = State::Open,
            (Segment::Data(count), _) => end.arrived += count,
            (Segment::Finish, _) => end.read_ended = true,
        }
        self.end(id).wake_reader();
    }

    pub(super) fn take_blocked_ends(&mut self) -> Vec<EndId> {
        let ends = self.network.ends.iter_mut().enumerate();
        let blocked = ends.filter_map(|(id, end)| {
            (std::mem::take(&mut end.blocked) && !end.incoming.is_empty()).then_some(EndId(id))
        });
        blocked.collect()
    }

    /// Drops a random tail of what `id` has sent, as if it had never left the machine.
    fn lose_unsent(&mut self, id: EndId) {
        let incoming = &mut self.network.ends[id.other().0].incoming;
        incoming.truncate(self.rng.u32(..=incoming.len() as u32) as usize);
    }

    /// When the large packet was due that `id` can't get through.
    fn stuck_since(&mut self, id: EndId) -> Option<Instant> {
        let is_stuck = self.network.link(self.link_into(id.other())).passes_small
            && self.end(id.other()).singled_out;
        self.end(id.other()).incoming.front().filter(|_| is_stuck).map(|it| it.0)
    }

    fn close(&mut self, id: EndId) {
        let end = self.end(id);
        let (machine, resets) = (end.machine, end.arrived > 0 || end.resets_on_close);
        let state = std::mem::replace(&mut end.state, State::Closed);
        (end.bytes, end.arrived) = (VecDeque::new(), 0);
        if !matches!(state, State::Opening | State::Open) {
            return;
        }
        if !self.machines[machine.0].powered {
            self.lose_unsent(id);
        } else if resets && self.stuck_since(id).is_some() {
            self.end(id.other()).incoming.clear();
            self.end(id.other()).singled_out = false;
            self.send(id, Segment::Reset);
        } else if resets {
            self.lose_unsent(id);
            self.send(id, Segment::Reset);
        } else {
            self.send(id, Segment::Finish);
        }
    }

    pub(super) fn close_ends(&mut self, machine: Machine) {
        for id in (0..self.network.ends.len()).map(EndId) {
            let end = self.end(id);
            // A call that has not arrived yet belongs to no process.
            let unanswered = id.0 % 2 == 1 && end.state == State::Opening;
            if end.machine == machine && !unanswered {
                self.close(id);
            }
        }
    }

    pub fn send_keepalives(&mut self, machine: Machine) {
        for id in (0..self.network.ends.len()).map(EndId) {
            match (self.end(id).state, self.end(id.other()).state) {
                _ if self.end(id).machine != machine => {}
                (State::Open, _) => self.send(id, Segment::Data(0)),
                // The answer to its call may have been lost with the other machine's power.
                (State::Opening, State::Closed) if id.0 % 2 == 0 => self.send(id, Segment::Open),
                _ => {}
            }
        }
    }

    pub fn probe_if_due(&mut self, id: EndId) {
        let now = self.now;
        if self.end(id).state == State::Open && self.end(id).next_probe.is_some_and(|it| it <= now)
        {
            if self.end(id.other()).incoming.is_empty() {
                self.send(id, Segment::Data(0));
            }
            self.end(id).next_probe = Some(now + PROBE_INTERVAL);
            self.timeline.schedule(now + PROBE_INTERVAL, Event::Probe(id));
        }
    }

    pub(super) fn reset_connections(&mut self, link: Link, one_in: u32) {
        for id in (0..self.network.ends.len()).map(EndId) {
            let open = self.end(id).state == State::Open;
            if open && self.link_into(id) == link && self.rng.u32(..one_in) == 0 {
                self.reset_connection(id);
            }
        }
    }

    pub(super) fn reset_held_connections(&mut self, link: Link) {
        for id in (0..self.network.ends.len()).map(EndId) {
            let is_held = self.end(id).state == State::Open && self.end(id).blocked;
            if is_held && self.link_into(id) == link {
                self.reset_connection(id);
            }
        }
    }

    pub(super) fn single_out_ways_back(&mut self, link: Link) {
        for id in (0..self.network.ends.len()).map(EndId) {
            if self.end(id).singled_out && self.link_into(id) == link {
                self.end(id.other()).singled_out = true;
            }
        }
    }

    fn reset_connection(&mut self, id: EndId) {
        self.end(id).reset();
        self.lose_unsent(id);
        self.send(id, Segment::Reset);
    }

    /// How many bytes `id` may write now.
    fn room(&mut self, id: EndId) -> io::Result<usize> {
        let end = self.end(id);
        if end.state != State::Open || end.write_ended {
            return Err(ErrorKind::BrokenPipe.into());
        }
        let (limit, oldest) = (end.user_timeout, self.end(id.other()).incoming.front().copied());
        if limit.zip(oldest).is_some_and(|(limit, (due, _))| due + limit < self.now) {
            self.end(id).reset();
            return Err(ErrorKind::TimedOut.into());
        }
        let waiting = self.end(id.other()).bytes.len();
        Ok(self.config.socket_buffer.saturating_sub(waiting))
    }

    /// Usually `count`, and sometimes less, as with a real socket.
    fn portion(&mut self, count: usize) -> usize {
        if count > 1 && self.rng.u8(..) < 4 {
            self.rng.u32(1..count as u32) as usize
        } else {
            count
        }
    }
}

struct Socket(EndId);

pub async fn connect(address: SocketAddr) -> io::Result<Arc<dyn Stream>> {
    let socket = world::with(|world| {
        let target = world.machine_at(address.ip()).filter(|_| !world.is_ghost());
        let target = target.ok_or(ErrorKind::HostUnreachable)?;
        let id = EndId(world.network.ends.len());
        let caller = End::new(world.machine(), 32_768 | (id.0 / 2) as u16);
        world.network.ends.extend([caller, End::new(target, address.port())]);
        world.send(id, Segment::Open);
        io::Result::Ok(Socket(id))
    })?;
    poll_fn(|cx| {
        world::with(|world| match world.end(socket.0) {
            end if end.state == State::Opening => {
                end.reader = Some(cx.waker().clone());
                Poll::Pending
            }
            end if end.state == State::Open => Poll::Ready(Ok(())),
            _ => Poll::Ready(Err(ErrorKind::ConnectionRefused)),
        })
    })
    .await?;
    Ok(Arc::new(socket))
}

impl Socket {
    fn address(id: EndId) -> SocketAddr {
        world::with(|world| world.end(id).machine.address(world.end(id).port))
    }
}

impl Stream for Socket {
    fn poll_read(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        world::with(|world| {
            let available = world.end(self.0).arrived.min(buffer.remaining());
            let count = world.portion(available);
            let end = world.end(self.0);
            if end.arrived > 0 {
                let (front, back) = end.bytes.as_slices();
                let from_front = count.min(front.len());
                buffer.put_slice(&front[..from_front]);
                buffer.put_slice(&back[..count - from_front]);
                end.bytes.drain(..count);
                end.arrived -= count;
                world.end(self.0.other()).wake_writer();
            } else if !end.read_ended && end.state != State::Open {
                return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
            } else if !end.read_ended {
                end.reader = Some(cx.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(Ok(()))
        })
    }

    fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        world::with(|world| {
            let count = match world.room(self.0)? {
                _ if bytes.is_empty() => return Ok(0),
                0 => return Err(ErrorKind::WouldBlock.into()),
                room => world.portion(room.min(bytes.len())),
            };
            let link = *world.network.link(world.link_into(self.0.other()));
            world.end(self.0.other()).singled_out |=
                link.held_from.is_some_and(|n| bytes.len() >= n)
                    || link.held_if.is_some_and(|test| test(bytes));
            world.record(&bytes[..count]);
            world.end(self.0.other()).bytes.extend(&bytes[..count]);
            world.send(self.0, Segment::Data(count));
            Ok(count)
        })
    }

    fn poll_writable(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        world::with(|world| {
            if !matches!(world.room(self.0), Ok(0)) {
                return Poll::Ready(Ok(()));
            }
            world.end(self.0).writer = Some(cx.waker().clone());
            Poll::Pending
        })
    }

    fn set_keepalive(&self, keepalive: baton_host::Keepalive) {
        world::if_running(|world| world.end(self.0).user_timeout = keepalive.user_timeout);
    }

    fn hasten_keepalive(&self, is_hastened: bool) {
        world::if_running(|world| {
            world.end(self.0).next_probe = is_hastened.then_some(world.now);
            world.probe_if_due(self.0);
        });
    }

    fn silence(&self) -> Silence {
        world::with(|world| {
            let (now, stuck_since, end) = (world.now, world.stuck_since(self.0), world.end(self.0));
            let is_ignoring =
                stuck_since.or(end.asked).is_some_and(|at| now >= at + PROBE_INTERVAL);
            Silence { lasted: now - end.heard, is_ignoring }
        })
    }

    /// Only a stuck packet counts.
    fn has_unacknowledged(&self) -> bool {
        world::with(|world| world.stuck_since(self.0).is_some())
    }

    fn reset_on_close(&self, resets: bool) {
        world::if_running(|world| world.end(self.0).resets_on_close = resets);
    }

    fn shutdown(&self, how: Shutdown) {
        world::if_running(|world| {
            let end = world.end(self.0);
            end.read_ended |= how != Shutdown::Write;
            end.wake_reader();
            end.wake_writer();
            let finishes = how != Shutdown::Read && !std::mem::replace(&mut end.write_ended, true);
            if finishes && end.state == State::Open {
                world.send(self.0, Segment::Finish);
            }
        });
    }

    fn local_addr(&self) -> SocketAddr {
        Self::address(self.0)
    }

    fn peer_addr(&self) -> SocketAddr {
        Self::address(self.0.other())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        world::if_running(|world| world.close(self.0));
    }
}

struct Acceptor(Binding);

pub fn listen(address: SocketAddr) -> io::Result<Box<dyn Listener>> {
    let binding = world::with(|world| {
        let machine = world.binder(address)?;
        world.network.listeners.bind(machine, address.port())
    })?;
    Ok(Box::new(Acceptor(binding)))
}

impl Listener for Acceptor {
    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<Arc<dyn Stream>>> {
        let accepted = world::with(|world| world.network.listeners.poll(self.0, cx));
        accepted.map(|id| Ok(Arc::new(Socket(id)) as _))
    }

    fn local_addr(&self) -> SocketAddr {
        self.0.address()
    }
}

impl Drop for Acceptor {
    fn drop(&mut self) {
        world::if_running(|world| {
            for id in world.network.listeners.unbind(self.0) {
                world.close(id);
            }
        });
    }
}
