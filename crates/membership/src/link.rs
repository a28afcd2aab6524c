//! The channel between two members (rule 6). Messages arrive once and in order, across a
//! reconnection too, and none is delivered before the receiver has adopted the sender's view.
//!
//! The younger member dials. Each side counts the messages that it has delivered, and tells the
//! other on connecting, and now and then after. A message is its channel (1 byte), its sender's view
//! number (4, little-endian), the news of its sender's vector clock, and its body. From level 3 on, the channel
//! has the bit 64, and the sender's time (8) comes before the news.
//! An acknowledgement is the byte 255 and the count (8).
//! A probe is the byte 254 and its sender's clock (8), which come back after the byte 253. Neither waits
//! for the pace, which their round trips decide.
//!
//! A broken connection alone says nothing of the other member. The link counts as closed only once
//! a new connection has failed too, which takes one round trip if the process is dead.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use baton_host::{Instant, planted, rare};
use baton_model::{Levels, Member, View, ViewNumber, rehearsal};
use baton_storage::{Session, Time};
use baton_wire::{HANDSHAKE_TIME, Receiver, Sender, WireError};
use futures::future::{Either, FutureExt, select};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;

use crate::life::MessageHandlers;
use crate::pace::BUSY_PACE;
use crate::port::{Purpose, call, probe};
use crate::protocol::{Event, LinkState};
use crate::unacked::Unacked;
use crate::{Channel, Life};

const ACKNOWLEDGEMENT: u8 = u8::MAX;
const PROBE: u8 = 254;
const ECHO: u8 = 253;
const TIMED: u8 = 64;
/// A receiver acknowledges after this many bytes, without waiting for its timer.
const ACKNOWLEDGE_AFTER: usize = 128 << 10;
/// [`Link::drained`] waits until no more than this is unacknowledged.
const WINDOW: usize = 512 << 10;
/// A life that has this much unacknowledged on one link gives itself up.
const BACKLOG_LIMIT: usize = 1 << 30;

pub(crate) struct Connection {
    pub sender: Sender,
    pub receiver: Receiver,
    /// How many messages the other side has delivered so far, until the rest have been sent again.
    pub received: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Link {
    outgoing: Mutex<Outgoing>,
    acknowledged: Notify,
    /// A connection that the other member has dialed.
    offered: Mutex<Option<Connection>>,
    was_offered: Notify,
    /// Whether the link is cut. Held during each delivery, so that none outlasts the cut.
    is_cut: Mutex<bool>,
    was_cut: Notify,
}

#[derive(Default)]
struct Outgoing {
    unacked: Unacked,
    sender: Option<Sender>,
    /// How much of the vector clock the other member has been told.
    told: u64,
}

pub(crate) struct Overflow;

impl Link {
    pub fn send(
        &self,
        channel: Channel,
        view: &View,
        storage: &Session,
        message: &impl Serialize,
    ) -> Result<(), Overflow> {
        let Outgoing { unacked, sender, told } = &mut *self.outgoing.lock();
        let is_timed = !planted!("rule-27-messages-carry-no-time");
        let encoded = unacked.push(|out| {
            let start = out.len();
            out.push(channel as u8 | if is_timed { TIMED } else { 0 });
            out.extend(view.number.0.to_le_bytes());
            rehearsal::write_header(&mut out[start..], || {
                let is_hasty = planted!("level-message-ahead-of-the-view");
                if is_hasty { Levels::ours().newest } else { view.level }
            });
            if is_timed {
                out.extend(storage.time().to_tell().0.to_le_bytes());
            }
            storage.vector_clock().write_news(told, out);
            baton_wire::encode(message, out);
        });
        if let Some(sender) = sender {
            sender.send_encoded(encoded);
        }
        if unacked.bytes() > BACKLOG_LIMIT { Err(Overflow) } else { Ok(()) }
    }

    pub async fn drained(&self) {
        let is_drained = || self.outgoing.lock().unacked.bytes() <= WINDOW || *self.is_cut.lock();
        baton_host::until_true(&self.acknowledged, is_drained).await;
    }

    pub fn offer(&self, connection: Connection) {
        *self.offered.lock() = Some(connection);
        self.was_offered.notify_one();
    }

    /// Ends the link for good. Once this returns, no handler is running or will run for it.
    pub fn cut(&self) {
        *self.is_cut.lock() = true;
        self.was_cut.notify_one();
        self.acknowledged.notify_waiters();
    }

    async fn next_offer(&self) -> Connection {
        baton_host::until(&self.was_offered, || self.offered.lock().take()).await
    }

    /// Makes `sender` the way out, and sends what the other side lacks. Returns false for a
    /// connection whose count is out of date, which its dialer has given up already.
    fn resume(&self, sender: &Sender, received: u64) -> bool {
        let mut outgoing = self.outgoing.lock();
        if !outgoing.unacked.acknowledge(received) {
            return false;
        }
        if !planted!("rule-6-no-resend") || outgoing.sender.is_none() {
            outgoing.unacked.iter().for_each(|message| sender.send_encoded(message));
        }
        outgoing.sender = Some(sender.clone());
        self.acknowledged.notify_waiters();
        true
    }
}

/// The one task that keeps a link connected and delivers what comes over it.
pub(crate) struct Keeper {
    life: Arc<Life>,
    link: Arc<Link>,
    peer: Member,
    handlers: Arc<MessageHandlers>,
    delivered: Cell<u64>,
    /// Timer periods since the last frame, or `None` while the wait is this side's own.
    mute_periods: Cell<Option<u32>>,
    awaits_echo: Cell<bool>,
    must_move: Cell<bool>,
}

impl Keeper {
    pub fn start(life: Arc<Life>, link: Arc<Link>, peer: Member, on: Arc<MessageHandlers>) {
        let (delivered, mute_periods, awaits_echo, must_move) = Default::default();
        Self { life, link, peer, handlers: on, delivered, mute_periods, awaits_echo, must_move }
            .spawn(None);
    }

    /// Slots are dense, so links fill the workers in turn. The first, which adopts views, comes last. But if the
    /// others only stand by, their answers to commits must not wait behind clients (journal/gathering.md).
    fn worker(&self) -> usize {
        let (own, peer) = (self.life.member().slot, self.peer.slot);
        let place = peer.0 - u8::from(peer > own);
        if self.life.is_alone() { 0 } else { usize::from(place + 1) % baton_host::workers() }
    }

    /// Goes on at the worker where it belongs, with the connection that is `open`.
    fn spawn(self, open: Option<Connection>) {
        self.life.clone().spawn_on(self.worker(), move || async move {
            let keep = async {
                match self.life.id() > self.peer.life {
                    true => self.keep_dialing(open).await,
                    false => self.keep_answering(open).await,
                }
            };
            let moving = match select(pin!(keep), pin!(self.link.was_cut.notified())).await {
                Either::Left((connection, _)) => connection,
                Either::Right(_) => return,
            };
            rare!("membership-link-changes-its-worker");
            self.must_move.set(false);
            self.spawn(Some(moving));
        });
    }

    /// Returns only to change its worker.
    async fn keep_dialing(&self, mut open: Option<Connection>) -> Connection {
        let timing = self.life.shared().config.timing;
        loop {
            let was_open = open.is_some();
            if let Some(connection) = open
                && let Some(moving) = self.converse(connection).await
            {
                return moving;
            }
            let dial = baton_host::timeout(HANDSHAKE_TIME, self.dial());
            let patience = if was_open { timing.silence } else { HANDSHAKE_TIME };
            open = self
                .closed_after(baton_host::sleep(patience), dial)
                .await
                .ok()
                .and_then(Result::ok);
            if open.is_none() {
                self.report(LinkState::Closed);
                baton_host::sleep(timing.turn()).await;
            }
        }
    }

    /// Waits for `connecting`, and reports the link closed if `patience` ends first.
    async fn closed_after<T>(
        &self,
        patience: impl Future,
        connecting: impl Future<Output = T>,
    ) -> T {
        match select(pin!(connecting), pin!(patience)).await {
            Either::Left((connected, _)) => connected,
            Either::Right((_, connecting)) => {
                self.report(LinkState::Closed);
                connecting.await
            }
        }
    }

    async fn dial(&self) -> Result<Connection, WireError> {
        let [from, to] = [self.life.member(), &self.peer].map(|end| (end.life, end.token));
        let purpose = Purpose::Link { from, to, received: self.delivered.get() };
        let secret = &self.life.shared().config.secret;
        let (sender, mut receiver) = call(&self.peer.peer, secret, purpose).await?;
        Ok(Connection { received: Some(receiver.recv().await?), sender, receiver })
    }

    /// The same.
    async fn keep_answering(&self, open: Option<Connection>) -> Connection {
        let mut connection = match open {
            Some(connection) => connection,
            None => self.link.next_offer().await,
        };
        loop {
            if connection.received.is_some() {
                connection.sender.send(&self.delivered.get());
            }
            let (conversation, next) = (self.converse(connection), self.link.next_offer());
            connection = match select(pin!(conversation), pin!(next)).await {
                Either::Left((Some(moving), _)) => return moving,
                Either::Left((None, next)) => self.closed_after(self.allow_redial(), next).await,
                Either::Right((next, _)) => next,
            };
        }
    }

    /// Gives the other member time to dial again, unless its port shows that it is dead.
    async fn allow_redial(&self) {
        let config = &self.life.shared().config;
        let deadline = baton_host::now() + config.timing.silence;
        if baton_host::timeout_at(deadline, probe(&self.peer.peer, config)).await.is_ok_and(|up| up)
        {
            baton_host::sleep_until(deadline).await;
        }
    }

    /// Runs until the connection fails, or gives it back between two frames if it must move.
    async fn converse(&self, mut connection: Connection) -> Option<Connection> {
        let Connection { sender, receiver, received } = &mut connection;
        if let Some(received) = received.take() {
            sender.set_pace(self.life.storage().pace().clone());
            self.link.resume(sender, received).then_some(())?;
            if received > 0 {
                rare!("membership-link-resumed");
            }
            self.report(LinkState::Open);
        }
        let (receiving, timer) = (self.receive(receiver, sender), self.tick(sender).map(Some));
        let error = select(pin!(receiving), pin!(timer)).await.factor_first().0;
        let Some(error) = error else { return Some(connection) };
        tracing::debug!(node = %self.peer.node, %error, "lost the connection to a member");
        if matches!(error, WireError::Timeout) {
            self.report(LinkState::Closed);
        }
        None
    }

    async fn receive(&self, receiver: &mut Receiver, sender: &Sender) -> Option<WireError> {
        let (mut adopted, mut unacknowledged) = (ViewNumber(0), 0);
        while !self.must_move.get() {
            self.mute_periods.set(Some(0));
            let frame = match receiver.recv_encoded().await {
                Ok(frame) => frame,
                Err(error) => return Some(error),
            };
            if let &[kind @ ECHO..=ACKNOWLEDGEMENT, ref number @ ..] = frame
                && let Ok(number) = number.try_into().map(u64::from_le_bytes)
            {
                match kind {
                    PROBE => sender.send_at_once(&(ECHO, number.to_le_bytes())),
                    ECHO => {
                        self.awaits_echo.set(false);
                        let round_trip = Instant::from_nanos(number).elapsed();
                        self.life.revise_pace(|it| it.hear(self.peer.life, round_trip));
                    }
                    _ => {
                        self.link.outgoing.lock().unacked.acknowledge(number);
                        self.link.acknowledged.notify_waiters();
                    }
                }
                continue;
            }
            let Some((&header, mut body)) = frame.split_first_chunk() else {
                return Some(WireError::Damaged("it is shorter than its header".into()));
            };
            let [channel, view @ ..] = rehearsal::read_header::<5>(header);
            if channel & TIMED != 0 {
                let Some((&time, rest)) = body.split_first_chunk() else {
                    return Some(WireError::Damaged("it lacks its time".into()));
                };
                self.life.storage().time().hear(Time(i64::from_le_bytes(time)));
                body = rest;
            }
            let Some(body) = self.life.storage().vector_clock().read_news(body) else {
                return Some(WireError::Damaged("its vector clock is malformed".into()));
            };
            let view = ViewNumber(u32::from_le_bytes(view));
            if view > adopted && !planted!("rule-6-no-catch-up") {
                self.mute_periods.set(None);
                adopted = self.life.adopted(view).await;
            }
            self.deliver(channel & !TIMED, body);
            unacknowledged += frame.len();
            if unacknowledged >= ACKNOWLEDGE_AFTER {
                self.life.shared().bytes_received.fetch_add(unacknowledged, Ordering::Relaxed);
                unacknowledged = 0;
                self.acknowledge(sender);
            }
        }
        None
    }

    fn deliver(&self, channel: u8, body: &[u8]) {
        let handler = self.handlers.get(usize::from(channel)).and_then(Option::as_ref);
        let Some(handler) = handler else {
            let from = self.peer.life;
            return self
                .life
                .end(format_args!("life {from} sent on the unknown channel {channel}"));
        };
        let is_cut = self.link.is_cut.lock();
        if !*is_cut && !self.life.is_ended() {
            handler(self.peer.life, body);
        }
        self.delivered.set(self.delivered.get() + 1);
    }

    /// Acknowledges on a timer, which also shows the other side that the connection works. Periods
    /// are counted, not timed, so a pause of this process is not held against the other.
    async fn tick(&self, sender: &Sender) -> WireError {
        let timing = self.life.shared().config.timing;
        loop {
            // Alone, it sends little but the question that each commit waits for (journal/gathering.md).
            sender.set_busy_pace(if self.life.is_alone() { Duration::ZERO } else { BUSY_PACE });
            self.must_move.set(self.worker() != baton_host::worker());
            self.acknowledge(sender);
            sender.send_at_once(&(PROBE, baton_host::now().as_nanos().to_le_bytes()));
            self.awaits_echo.set(true);
            for _ in 0..2 {
                baton_host::sleep(timing.silence / 2).await;
                // A packet that never arrives holds up all behind it, so both ends miss the echo.
                if self.awaits_echo.get() {
                    self.life.shared().tell(Event::LinkIsLate(self.peer.life));
                }
            }
            self.mute_periods.update(|periods| periods.map(|periods| periods + 1));
            if self.mute_periods.get().is_some_and(|n| timing.silence * n > timing.mute_link()) {
                return WireError::Timeout;
            }
            if !self.awaits_echo.get() {
                self.rest().await;
            }
        }
    }

    /// While the cluster rests, spaces the probes so that a node sends as many as if it had links
    /// only to its watchers.
    async fn rest(&self) {
        let shared = self.life.shared();
        let is_alert = || !shared.is_resting.load(Ordering::Relaxed);
        if !is_alert() {
            let links = self.life.view().members.len() - 1;
            let skipped = links.div_ceil(shared.config.watchers).saturating_sub(1) as u32;
            let alert = baton_host::until_true(&shared.rest_ended, is_alert);
            let _ = baton_host::timeout(shared.config.timing.silence * skipped, alert).await;
        }
    }

    fn acknowledge(&self, sender: &Sender) {
        sender.send_at_once(&(ACKNOWLEDGEMENT, self.delivered.get().to_le_bytes()));
    }

    fn report(&self, state: LinkState) {
        self.life.shared().tell(Event::Link { own: self.life.id(), to: self.peer.life, state });
    }
}
