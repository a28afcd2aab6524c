//! One connection's worth of requests to one server, kept going across reconnections.
//!
//! A request is sent when it is made, and kept until it is answered or its caller gives up. A new
//! connection starts by resending those in their original order. A mirror that cannot keep up is
//! not sent what the others have settled meanwhile: it copies that from them.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use baton_host::{Instant, until, until_true};
use baton_wire::{Pace, Receiver, Sender};
use futures::future::{Either, select};
use futures::{FutureExt, select_biased};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::chart::KnownServer;
use super::link::{ConnectError, Connection, Link};
use crate::Error;
use crate::history::Witness;
use crate::map::Stamp;
use crate::protocol::{Answer, BEAT, Envelope, Purpose, Request, SILENT_BEATS, ToClient, ToServer};
use crate::seats::Incarnation;

const HEARTBEAT: Duration = Duration::from_millis(50);
const FIRST_RETRY: Duration = Duration::from_millis(5);
const LONGEST_RETRY: Duration = Duration::from_millis(100);
/// While no request waits, a block server is dialled only at every so manyth retry. A node may have
/// thousands of lanes to a zone that is down.
const IDLE_RETRIES: usize = 5;
/// Requests are held back while this many bytes wait to be sent.
const MAX_BACKLOG: usize = 4 << 20;

/// An answer, and who gave it.
pub type Reply = (Incarnation, Result<Answer, Error>);

/// The other end of a lane.
pub enum Peer {
    /// Whoever holds this seat of the root.
    Mirror(usize),
    Blocks {
        server: Arc<KnownServer>,
        is_paced: bool,
    },
}

/// Closes when dropped.
pub struct Lane(Arc<Shared>);

#[derive(Default)]
struct Shared {
    calls: Mutex<Calls>,
    /// A request has been held back, or the lane has closed.
    stirred: Notify,
}

#[derive(Default)]
struct Calls {
    sender: Option<Sender>,
    pace: Option<Pace>,
    last_id: u64,
    /// The connection has been sent the requests up to this one.
    sent: u64,
    unanswered: BTreeMap<u64, Unanswered>,
    /// When one of the requests was last answered, or they began.
    progressed: Instant,
    /// When the server last sent a beat.
    beat_at: Instant,
    closed: bool,
}

struct Unanswered {
    request: Arc<Request>,
    /// Only a request to a block server has one.
    stamp: Option<Stamp>,
    answer: oneshot::Sender<Reply>,
}

impl Unanswered {
    fn send(&self, id: u64, sender: &Sender) {
        sender.send(&match self.stamp {
            Some(stamp) => ToServer::Stamped(id, stamp, &*self.request),
            None => ToServer::Call(id, &*self.request),
        });
    }
}

/// A request under way. Dropping it gives the request up.
pub struct Call {
    /// Until it is answered.
    lane: Option<Arc<Shared>>,
    id: u64,
    reply: oneshot::Receiver<Reply>,
}

impl Lane {
    /// Connects in the background, once the seat exists. The answers are read on `worker`, or else
    /// on this thread.
    pub fn open(worker: Option<usize>, link: &Arc<Link>, peer: Peer, purpose: Purpose) -> Self {
        let driver = Driver { lane: Arc::default(), link: link.clone(), peer, purpose };
        let lane = Self(driver.lane.clone());
        match worker {
            Some(worker) => baton_host::spawn_on(worker, move || driver.run()),
            None => baton_host::spawn(driver.run()),
        }
        lane
    }

    pub fn call(&self, request: Arc<Request>, stamp: Option<Stamp>) -> Call {
        let (answer, reply) = oneshot::channel();
        let call = Unanswered { request, stamp, answer };
        let calls = &mut *self.0.calls.lock();
        let id = calls.last_id + 1;
        if !calls.closed {
            match &calls.sender {
                Some(sender) if calls.sent == calls.last_id && sender.backlog() < MAX_BACKLOG => {
                    call.send(id, sender);
                    calls.sent = id;
                }
                Some(_) => self.0.stirred.notify_waiters(),
                None => {}
            }
            calls.last_id = id;
            if calls.unanswered.is_empty() {
                calls.progressed = baton_host::now();
            }
            calls.unanswered.insert(id, call);
        }
        Call { lane: Some(self.0.clone()), id, reply }
    }

    /// Has this connection and all later ones keep a pace.
    pub fn set_pace(&self, pace: &Pace) {
        let mut calls = self.0.calls.lock();
        calls.sender.iter().for_each(|sender| sender.set_pace(pace.clone()));
        calls.pace = Some(pace.clone());
    }

    /// Sends a message that has no answer, if the connection is up.
    pub fn tell(&self, message: &ToServer) {
        if let Some(sender) = &self.0.calls.lock().sender {
            sender.send(message);
        }
    }

    /// Since when none of its requests has been answered, if it has any. It never waits, because
    /// the thread that asks watches over the others, and a lane that is in use is not stalled.
    pub fn unanswered_since(&self) -> Option<Instant> {
        let calls = self.0.calls.try_lock()?;
        (!calls.unanswered.is_empty()).then_some(calls.progressed)
    }

    /// Like [`Self::unanswered_since`], but a beat of the server counts as an answer.
    pub fn silent_since(&self) -> Option<Instant> {
        let calls = self.0.calls.try_lock()?;
        (!calls.unanswered.is_empty()).then_some(calls.progressed.max(calls.beat_at))
    }

    pub fn is_connected(&self) -> bool {
        self.0.calls.lock().sender.is_some()
    }

    pub fn close(&self) {
        self.0.close();
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.close();
    }
}

impl Shared {
    fn close(&self) {
        let closed = Calls { closed: true, ..Calls::default() };
        let old = std::mem::replace(&mut *self.calls.lock(), closed);
        if let Some(sender) = old.sender {
            sender.close();
        }
        self.stirred.notify_waiters();
    }
}

impl Future for Call {
    type Output = Reply;
    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Reply> {
        let reply = ready!(self.reply.poll_unpin(cx));
        self.lane = None;
        Poll::Ready(reply.unwrap_or((Incarnation::default(), Err(Error::Fenced))))
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let _freed = self.lane.take().map(|lane| lane.calls.lock().unanswered.remove(&self.id));
    }
}

/// The task that keeps a lane connected, and hands out its answers.
struct Driver {
    lane: Arc<Shared>,
    link: Arc<Link>,
    peer: Peer,
    purpose: Purpose,
}

impl Driver {
    async fn run(self) {
        let closed = until_true(&self.lane.stirred, || self.lane.calls.lock().closed);
        let connected = async {
            match &self.peer {
                Peer::Mirror(seat) => self.follow_seat(seat).await,
                Peer::Blocks { server, is_paced } => self.follow_server(server, *is_paced).await,
            }
        };
        select(pin!(closed), pin!(connected)).await;
    }

    async fn follow_server(&self, server: &KnownServer, is_paced: bool) {
        let mut failures = 0;
        loop {
            if let Ok(connection) = self.link.connect_to_blocks(server, self.purpose).await {
                self.spare_packets(&connection.sender, is_paced);
                self.serve(connection, Incarnation::default()).await;
                server.is_disk_full.store(false, Relaxed);
                failures = 0;
            }
            for _ in 0..IDLE_RETRIES {
                back_off(failures).await;
                if !self.lane.calls.lock().unanswered.is_empty() {
                    break;
                }
            }
            failures += 1;
        }
    }

    fn spare_packets(&self, sender: &Sender, is_paced: bool) {
        if self.link.chart.is_crowded() && self.purpose.life().is_some() {
            sender.gather_small_writes();
        }
        if is_paced {
            sender.set_pace(self.link.chart.pace());
        }
    }

    async fn follow_seat(&self, seat: &usize) {
        let Self { link, purpose, .. } = self;
        until_true(&link.seats_changed, || link.mirrors() > *seat && !link.known().is_muted).await;
        let mut failures = 0;
        loop {
            let (addresses, expected) = (link.addresses(*seat), link.incarnation(*seat));
            let choice = failures % addresses.len().max(1);
            let attempt = async {
                let address = addresses.get(choice)?;
                let attempt = link.connect(*seat, address, *purpose).await;
                let is_refused = attempt.as_ref().is_err_and(ConnectError::is_permanent);
                let is_watcher =
                    matches!(purpose, Purpose::Membership | Purpose::Agreement | Purpose::CheckIn);
                if (is_watcher || is_refused) && (choice == 0 || attempt.is_ok()) {
                    link.report(*seat, address, attempt.as_ref().err());
                }
                attempt.ok()
            };
            let attempt = async {
                let connection = attempt.await;
                if connection.is_none() {
                    back_off(failures).await;
                }
                connection
            };
            let outcome = match select(pin!(attempt), pin!(self.superseded(expected))).await {
                Either::Left((connection, _)) => Some(connection),
                Either::Right(_) => None,
            };
            failures = if matches!(outcome, Some(None)) { failures + 1 } else { 0 };
            if let Some(Some(connection)) = outcome {
                self.serve(connection, expected).await;
            }
        }
    }

    async fn superseded(&self, incarnation: Incarnation) {
        let Peer::Mirror(seat) = self.peer else { return std::future::pending().await };
        until_true(&self.link.seats_changed, || self.link.incarnation(seat) > incarnation).await;
    }

    async fn serve(
        &self,
        Connection { sender, receiver, witness }: Connection,
        expected: Incarnation,
    ) {
        self.resume(&sender);
        let silence = Cell::new(Duration::ZERO);
        select_biased! {
            () = self.send_held_back(&sender).fuse() => {}
            () = self.read(receiver, witness, &silence).fuse() => {}
            () = self.until_silent(&sender, &silence).fuse() => {}
            () = self.superseded(expected.max(witness.incarnation)).fuse() => {}
        }
        sender.close();
        self.lane.calls.lock().sender = None;
        if let (Purpose::Membership, &Peer::Mirror(seat)) = (self.purpose, &self.peer) {
            self.link.roster_pushed(seat, None, Vec::new());
        }
    }

    /// Has a new connection told all that the last one may have lost.
    fn resume(&self, sender: &Sender) {
        let mut calls = self.lane.calls.lock();
        if self.purpose == Purpose::Membership {
            let known = self.link.known();
            sender.send(&<ToServer>::Heartbeat(known.life));
            sender.send(&<ToServer>::Vouch(known.voucher()));
            sender.send(&<ToServer>::Join(known.joiner.clone()));
        }
        calls.pace.iter().for_each(|pace| sender.set_pace(pace.clone()));
        (calls.sender, calls.sent) = (Some(sender.clone()), 0);
    }

    async fn send_held_back(&self, sender: &Sender) {
        while !sender.is_closed() {
            until(&self.lane.stirred, || {
                let Calls { last_id, sent, unanswered, .. } = &mut *self.lane.calls.lock();
                for (&id, call) in unanswered.range(*sent + 1..) {
                    if sender.backlog() >= MAX_BACKLOG {
                        return Some(());
                    }
                    call.send(id, sender);
                    *sent = id;
                }
                *sent = *last_id;
                None
            })
            .await;
            sender.drained(MAX_BACKLOG / 2).await;
        }
    }

    async fn read(&self, mut receiver: Receiver, mut seen: Witness, silence: &Cell<Duration>) {
        let Self { lane, link, peer, .. } = self;
        while let Ok((progress, message)) = receiver.recv::<Envelope>().await {
            // Heartbeats follow any unanswered request. If not even those arrive, TCP may be minutes
            // from its next retransmission, and a new connection does better.
            let is_unheard = matches!(message, ToClient::Beat { hears_nothing: true, .. })
                && !lane.calls.lock().unanswered.is_empty()
                && !baton_host::planted!("clients-keep-a-connection-that-carries-nothing");
            if !is_unheard {
                silence.set(Duration::ZERO);
            }
            match peer {
                Peer::Blocks { server, .. } => server.set_late(is_unheard),
                Peer::Mirror(_) if progress == seen.progress => {}
                Peer::Mirror(seat) => {
                    seen.progress = progress;
                    link.saw(*seat, &seen);
                }
            }
            match (message, peer) {
                (ToClient::Answer(id, result), _) => {
                    let mut calls = lane.calls.lock();
                    calls.progressed = baton_host::now();
                    let call = calls.unanswered.remove(&id);
                    drop(calls);
                    if let Some(Unanswered { answer, .. }) = call {
                        let _ = answer.send((seen.incarnation, result));
                    }
                }
                (ToClient::Beat { disk_full, .. }, _) => {
                    lane.calls.lock().beat_at = baton_host::now();
                    match peer {
                        Peer::Mirror(seat) => link.set_disk_full(*seat, disk_full),
                        Peer::Blocks { server, .. } => {
                            server.is_disk_full.store(disk_full, Relaxed)
                        }
                    }
                }
                (ToClient::Seats(_) | ToClient::Roster(..), Peer::Blocks { .. }) => {}
                (ToClient::Seats(seats), _) => link.learn_seats(&seats),
                (ToClient::Roster(decree, joiners), Peer::Mirror(seat)) => {
                    link.roster_pushed(*seat, decree, joiners)
                }
                (ToClient::Fenced, _) => {
                    lane.close();
                    std::future::pending().await
                }
            }
        }
    }

    /// Sends heartbeats until the server has been silent too long. Silence is counted in sleeps and
    /// not read from the clock, so that a pause of this process is not blamed on the server.
    async fn until_silent(&self, sender: &Sender, silence: &Cell<Duration>) {
        let sends_heartbeats = self.purpose == Purpose::Membership;
        let interval = if sends_heartbeats { HEARTBEAT } else { BEAT };
        while silence.get() <= BEAT * SILENT_BEATS {
            baton_host::sleep(interval).await;
            silence.set(silence.get() + interval);
            if sends_heartbeats {
                sender.send(&<ToServer>::Heartbeat(self.link.known().life));
            } else if !self.lane.calls.lock().unanswered.is_empty() {
                // A machine that lost power resets a connection only when something arrives on it.
                sender.send(&<ToServer>::Heartbeat(None));
            }
        }
        baton_host::rare!("storage-silent");
    }
}

async fn back_off(failures: usize) {
    baton_host::sleep(LONGEST_RETRY.min(FIRST_RETRY * (1 << failures.min(8)))).await;
}
