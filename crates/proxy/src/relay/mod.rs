//! The task of one client: it carries bytes between a [`Session`] and its two connections, and finds
//! it a new node when it needs one.

mod parting;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_continuity::{LONGEST_DELAY, Mobility};
use baton_host::{
    AwaitedMessage, Instant, Sleep, TcpStream, now, observe, planted, rare, sleep, timeout,
    timeout_at,
};
use baton_model::LifeId;
use baton_pgwire::{Arrival, Connection, NoSession, Pass};
use baton_sql::{CancelKey, Pressure};
use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};

use crate::Shared;
use crate::cancel::{self, Listing};
use crate::login::{self, Admitted, LoggedIn};
use crate::nodes::Place;
use crate::pipe::Pipe;
use crate::plain;
use crate::seating::Seating;
use crate::session::{Ending, Event, Session};
use crate::spares::{Opened, open_any, was_stuck};

/// How many times a session reads and writes before the worker's others get a turn.
const ROUNDS_A_TURN: usize = 16;
/// Idle sessions resume at random within this time, after those whose clients are waiting.
const IDLE_RESUME_MS: std::ops::Range<u64> = 500..LONGEST_DELAY.as_millis() as u64;
/// An idle client may be relying on a lock that has gone with its node. If no node can tell it so within
/// this time, it is reset, as a direct client would have been.
const TIED_PATIENCE: Duration = Duration::from_millis(500);
/// How often a client that is not being read is tested for having hung up.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How long a node goes untold that a client with unanswered requests has hung up.
const GRACE: Duration = Duration::from_secs(1);
/// A client that hangs up after waiting this long is probed this often, so that its node hears sooner if it has gone.
const GIVING_UP: Duration = Duration::from_millis(100);
const PARTING_PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// How long a free session's client goes unread while its node gives it back, with a new ticket if it needs one.
const FAREWELL_TIME: Duration = Duration::from_millis(250);
/// How long a node's connection stays open behind the news that its client is gone.
const ARRIVAL_TIME: Duration = Duration::from_millis(50);
/// A client with no time to spare leaves a slow node after this long, and one that has some takes its place. It
/// would otherwise fall ever further behind, since idle sessions are the first to move (journal/laggards.md).
const TURN: Duration = Duration::from_secs(1);

struct Relay<'s> {
    shared: &'s Shared,
    session: Session,
    client: Pipe,
    socket: TcpStream,
    /// The one that its client knows.
    key: CancelKey,
    listing: Listing<'s>,
    /// That of the last node that has seated it.
    database: u64,
    reply: Option<AwaitedMessage>,
    probe: Option<Sleep>,
    grace: Option<Fuse<Sleep>>,
    /// The next probe of a client that seems to have given up.
    parting_probe: Option<Sleep>,
    /// Since when the client has been waiting for some node to take its session.
    held_since: Option<Instant>,
    seating: Seating,
    unseated_since: Option<Instant>,
    /// The move for which its node has been asked to give it back.
    recalled_for: Option<Option<LifeId>>,
    /// The session is free to move, and waits for its node to let it go. The client is not read at first.
    farewell: Option<Fuse<Sleep>>,
    /// Once the client is dismissed, what it sends waits here to be judged.
    last_words: Option<Vec<u8>>,
    /// Those were a reset, and the session has yet to find a node for it.
    has_reset_to_seat: bool,
}

#[derive(Clone, Copy, Default)]
struct Search {
    wish: Option<LifeId>,
    /// The session may wait its turn while its client wants nothing.
    may_idle: bool,
    /// It should have a connection of its own.
    goes_apart: bool,
}

/// Why a session's stay on a node, or its search for one, is over.
enum Departure {
    Lost,
    Move(Option<LifeId>),
    /// The proxy is stopping, and the session is at rest.
    Dismissed,
    Over(Ending),
}

pub async fn serve(shared: Arc<Shared>, socket: TcpStream, mut pass: Pass) {
    socket.confine();
    let log_in = async |client: &mut Connection, arrival, pass: &mut Pass| match arrival {
        Arrival::Startup(startup) => {
            let visit = shared.clients.enter().await;
            pass.await_turn(client, || Pressure::Low).await?;
            let logged_in = login::relay(&shared, client, (&socket, pass), startup).await?;
            pass.take_seat()?;
            client.flush().await?;
            Ok((logged_in, visit))
        }
        Arrival::Cancel(key) => {
            cancel::pass_on(&shared, key).await;
            Err(NoSession::Over)
        }
    };
    // Boxed, as are the other rare steps, so that an idle session doesn't keep their memory.
    let arrived = Box::pin(shared.reception.run(&socket, &mut pass, log_in)).await;
    let Some((client, ((logged_in, place), visit))) = arrived else { return };
    let LoggedIn { mut session, link, key, keepalive, .. } = match logged_in {
        Admitted::Session(logged_in) => *logged_in,
        Admitted::Plain(link) => {
            socket.set_keepalive(plain::KEEPALIVE);
            return Box::pin(plain::relay(&shared, client, link, place)).await;
        }
    };
    // It is asked for now, so that it also holds if this process is killed during a commit.
    socket.reset_on_close(!planted!("proxy-dies-in-good-order"));
    keepalive.into_iter().for_each(|keepalive| socket.set_keepalive(keepalive));
    let (client, early) = client.into_stream();
    session.receive_requests(&{ early }, now());
    let seating = Seating::new(&link, &place.node, &socket);
    let listing = shared.targets.add(key, &place.node, seating.ride.clone());
    let mut relay = Relay {
        shared: &shared,
        session,
        client: Pipe::new(client),
        seating,
        unseated_since: None,
        socket,
        key,
        listing,
        database: place.node.database,
        reply: None,
        probe: None,
        grace: None,
        parting_probe: None,
        held_since: None,
        recalled_for: None,
        farewell: None,
        last_words: None,
        has_reset_to_seat: false,
    };
    // The rest of the link must go now, or the first node would never see its connection close.
    let node = Pipe::new({ link }.stream);
    let ending = relay.run(place, node).await;
    let is_deserted = relay.client.has_ended || relay.client.is_broken;
    let mut session = Box::pin(relay.part(ending)).await;
    drop(visit);
    if is_deserted && session.prepare_to_end() {
        let _or_forgotten = Box::pin(timeout(LONGEST_DELAY, sign_off(&shared, session))).await;
    }
}

/// Resumes a session only to end it. It would otherwise be listed and counted for some seconds more.
async fn sign_off(shared: &Shared, mut session: Session) -> std::io::Result<()> {
    let (_place, Opened { mut link, proof, .. }) = open_any(shared, None, false).await;
    session.resume(&proof, now());
    link.send(session.for_node()).await?;
    loop {
        link.receive().await?;
    }
}

impl Relay<'_> {
    async fn run(&mut self, place: Place, node: Pipe) -> Ending {
        let (mut seat, mut search) = (Some((place, node)), Search::default());
        loop {
            let departure = match &mut seat {
                Some((place, node)) => poll_fn(|cx| self.poll_stay(cx, place, node)).await,
                None => match Box::pin(self.find_node(search)).await {
                    Ok(found) => {
                        seat = Some(found);
                        continue;
                    }
                    Err(departure) => departure,
                },
            };
            // Only here is a client dismissed, whether or not its session has a node.
            if matches!(departure, Departure::Dismissed) && Box::pin(self.take_reset()).await {
                self.has_reset_to_seat = seat.is_none();
                continue;
            }
            if let Some((_, node)) = &mut seat
                && matches!(departure, Departure::Dismissed | Departure::Over(Ending::Reset))
            {
                poll_fn(|cx| {
                    self.abandon(cx, node);
                    Poll::Ready(())
                })
                .await;
                if self.client.is_broken {
                    // Closing with replies unread is a reset, which drops what has yet to arrive.
                    sleep(ARRIVAL_TIME).await;
                }
            }
            let place = seat.take().map(|(place, _)| place);
            let lost = place.as_ref().filter(|_| matches!(departure, Departure::Lost));
            let lost = lost.map(|it| it.node.clone()).zip(self.session.time_owed(now()));
            match self.depart(departure, place) {
                Ok(next) => search = Search { goes_apart: Box::pin(was_stuck(lost)).await, ..next },
                Err(ending) => return ending,
            }
        }
    }

    /// Says how to look for the next node, unless the session is over.
    fn depart(&mut self, departure: Departure, place: Option<Place>) -> Result<Search, Ending> {
        let (counts, was_seated) = (&self.shared.counts, self.session.is_seated());
        self.listing.unseat();
        self.seating = Seating::default();
        self.unseated_since.get_or_insert_with(now);
        (self.recalled_for, self.farewell) = (None, None);
        match departure {
            Departure::Dismissed => Err(Ending::Close),
            Departure::Over(ending) => Err(ending),
            Departure::Move(wish) => {
                counts.moves.add(was_seated.into());
                self.session.detach()?;
                Ok(Search { wish, ..Search::default() })
            }
            // The proxy has given the session's database up, as after a restore, so no node will take it.
            Departure::Lost
                if place.as_ref().is_some_and(|it| it.node.database != self.database) =>
            {
                Err(Ending::Reset)
            }
            Departure::Lost => {
                counts.losses.add(was_seated.into());
                place.inspect(|place| place.node.rest());
                self.session.lose_node()?;
                Ok(Search { may_idle: !self.session.may_have_locks(), ..Search::default() })
            }
        }
    }

    fn poll_stay(
        &mut self,
        cx: &mut Context<'_>,
        place: &mut Place,
        node: &mut Pipe,
    ) -> Poll<Departure> {
        for _ in 0..ROUNDS_A_TURN {
            // Reading comes first, since a node that has gone may have sent its last word before.
            let session = &mut self.session;
            let room = session.room_for_replies();
            let has_heard = node.receive(cx, room, |bytes| session.receive_replies(bytes));
            if has_heard {
                place.node.note_sign_of_life();
            }
            if let Some(departure) = self.heed_node(cx, place) {
                return Poll::Ready(departure);
            }
            let has_replied = self.send_replies(cx);
            // What a lost node has sent is still read, at the client's pace.
            if node.has_ended || place.node.is_lost() && room > 0 && !has_heard {
                return Poll::Ready(Departure::Lost);
            }
            // A busy session is free only now, between its replies and its next request.
            if let Some(departure) = self.wish_to_depart(cx, place) {
                return Poll::Ready(departure);
            }
            let has_asked = self.receive_requests(cx);
            if let Some(deadline) = self.seating_deadline()
                && self.seating.is_past(cx, deadline)
            {
                return Poll::Ready(Departure::Over(Ending::Reset));
            }
            // Without its echo, what the new node has been sent commits nothing.
            if self.client.has_ended && self.session.may_rerun() {
                return Poll::Ready(Departure::Over(Ending::Reset));
            } else if self.client.has_ended && !self.session.is_waiting() {
                self.session.say_goodbye(now());
            }
            let sent = node.send(cx, self.session.for_node());
            self.session.sent_to_node(sent);
            if self.client.has_ended && self.is_hang_up_due(cx) {
                self.abandon(cx, node);
                node.finish(cx);
            }
            if !(has_heard || has_replied || has_asked || sent > 0) {
                self.reply = self.session.is_owed_replies().then(AwaitedMessage::default);
                if self.session.may_have_locks() {
                    baton_host::hurry();
                    place.node.trunks.hurry();
                }
                return Poll::Pending;
            }
        }
        let _pending = pin!(baton_host::yield_now()).poll(cx);
        Poll::Pending
    }

    /// Until when a node may take to seat the session. A trunk gives it a channel with no word from that node.
    fn seating_deadline(&mut self) -> Option<Instant> {
        let since = self.unseated_since?;
        match self.session.is_waiting() {
            true => Some(*self.held_since.get_or_insert_with(now) + self.shared.hold_time),
            false => self.session.is_tied().then(|| since + TIED_PATIENCE),
        }
    }

    /// Or else the session would be listed and counted for a while, as one between two nodes.
    fn abandon(&mut self, cx: &mut Context<'_>, node: &mut Pipe) {
        if self.session.abandon() {
            // A write may take only a part.
            while let sent @ 1.. = node.send(cx, self.session.for_node()) {
                self.session.sent_to_node(sent);
            }
        }
    }

    /// A client that has closed only its sending half may still await replies, whose commits need echoes.
    fn is_hang_up_due(&mut self, cx: &mut Context<'_>) -> bool {
        if self.grace.is_none() && self.session.time_owed(now()).is_some_and(|it| it >= GIVING_UP) {
            self.parting_probe = Some(sleep(Duration::ZERO));
        }
        // One that has closed both halves answers a probe with a reset, which fails the next.
        if self.parting_probe.take_if(|due| due.poll_unpin(cx).is_ready()).is_some() {
            self.session.probe();
            let is_over = self.grace.as_ref().is_some_and(Fuse::is_terminated);
            self.parting_probe = (!is_over).then(|| sleep(PARTING_PROBE_INTERVAL));
            cx.waker().wake_by_ref();
        }
        let grace = self.grace.get_or_insert_with(|| sleep(GRACE).fuse());
        !self.session.is_owed_replies() || grace.is_terminated() || grace.poll_unpin(cx).is_ready()
    }

    fn heed_node(&mut self, cx: &Context<'_>, place: &mut Place) -> Option<Departure> {
        self.heed_cancel();
        while self.session.has_unread_replies() {
            match self.session.next_event(now())? {
                Event::Seated(life, key) => {
                    let nodes = &self.shared.nodes;
                    nodes.correct(place, life, cx.waker());
                    self.session.settle_loss(|lost| nodes.has_ended(lost));
                    self.listing.seat(&place.node, self.seating.ride.clone(), key);
                    self.unseated_since = None;
                    (self.held_since, self.database) = (None, place.node.database);
                }
                Event::Keepalive(keepalive) => self.socket.set_keepalive(keepalive),
                Event::Leaving if let Some(wish) = self.recalled_for => {
                    return Some(Departure::Move(wish));
                }
                Event::Leaving => {
                    place.node.rest();
                    return Some(Departure::Move(None));
                }
                Event::Over(ending) => return Some(Departure::Over(ending)),
            }
        }
        None
    }

    /// Call this before the session is told anything else, so that it knows what the cancel was for.
    fn heed_cancel(&mut self) {
        if self.listing.take_cancel() {
            self.session.cancel();
        }
    }

    fn wish_to_depart(&mut self, cx: &mut Context<'_>, place: &Place) -> Option<Departure> {
        if let Some(departure) = self.ending() {
            return Some(departure);
        }
        let chance = self.session.take_chance();
        match (self.session.mobility(), self.recalled_for) {
            (Mobility::Pinned, None) => {
                self.recalled_for = self.destination(place, chance);
                self.recalled_for.inspect(|_| self.session.recall());
                None
            }
            (Mobility::Pinned, Some(_)) => None,
            (now, recalled) => {
                let wish = recalled.or_else(|| self.destination(place, now))?;
                self.recalled_for = Some(wish);
                let farewell = self.farewell.get_or_insert_with(|| {
                    self.session.recall_now();
                    sleep(FAREWELL_TIME).fuse()
                });
                // It leaves only on its node's word, since its ticket may be void until then.
                let _read_from_then_on = farewell.poll_unpin(cx);
                None
            }
        }
    }

    /// Whether a session with this mobility should move, and if so to which life in particular.
    fn destination(&self, place: &Place, mobility: Mobility) -> Option<Option<LifeId>> {
        match mobility {
            Mobility::Pinned => None,
            Mobility::Near(life) if !self.shared.nodes.are_gathered() => {
                place.set_drawn(true);
                (life != place.node.life && self.shared.nodes.is_open(life)).then_some(Some(life))
            }
            Mobility::Free | Mobility::Near(_) => {
                place.set_drawn(false);
                if place.node.take_surplus() {
                    return Some(None);
                }
                // The last one stays, since a node with no transactions would pass for a sound one.
                let has_had_its_turn = place.node.is_reduced()
                    && place.node.sessions() > 1
                    && self.session.time_pressed() >= TURN
                    && !planted!("pressed-session-stays-on-a-slow-node");
                has_had_its_turn.then(|| self.shared.nodes.emptiest_sound())?.map(Some)
            }
        }
    }

    /// How the session must end now, if the reason is not a node's.
    fn ending(&self) -> Option<Departure> {
        if self.client.is_broken {
            return Some(Departure::Over(Ending::Reset));
        }
        let is_at_rest = self.session.is_at_rest() && !self.has_reset_to_seat;
        (self.shared.clients.drain().is_some() && is_at_rest).then_some(Departure::Dismissed)
    }

    fn send_replies(&mut self, cx: &mut Context<'_>) -> bool {
        let sent = self.client.send(cx, self.session.for_client());
        self.session.sent_to_client(sent);
        sent > 0
    }

    fn receive_requests(&mut self, cx: &mut Context<'_>) -> bool {
        let Self { client, session, listing, probe, .. } = self;
        if self.last_words.is_some() || self.farewell.as_ref().is_some_and(|it| !it.is_terminated())
        {
            return false;
        } else if session.wants_requests() {
            *probe = None;
            return client.receive(cx, session.room_for_requests(), |bytes| {
                if listing.take_cancel() {
                    session.cancel();
                }
                session.receive_requests(bytes, now());
            });
        }
        // The end of the client's stream waits behind what is not being read, but a write finds it.
        let is_due = probe.get_or_insert_with(|| sleep(PROBE_INTERVAL)).poll_unpin(cx).is_ready();
        if is_due {
            *probe = None;
            session.probe();
        }
        is_due
    }

    /// Has the session ask another node to take it. That node may yet refuse.
    async fn find_node(
        &mut self,
        Search { wish, may_idle, goes_apart }: Search,
    ) -> Result<(Place, Pipe), Departure> {
        let shared = self.shared;
        if let Some(life) = self.session.last_suspect()
            && self.hold(pin!(shared.nodes.is_found_dead(life))).await?
        {
            let (key, deaths) = (self.key, self.session.give_up());
            tracing::warn!(?deaths, "a request is not run again, since it may be what ends nodes");
            let life = |at: usize| deaths[at].0.into();
            observe!(
                "request-given-up",
                key.pid as u64,
                key.secret as u64,
                life(0),
                life(1),
                life(2)
            );
        }
        if may_idle && !self.session.is_waiting() {
            let spread = IDLE_RESUME_MS.end - IDLE_RESUME_MS.start;
            let delay = IDLE_RESUME_MS.start + baton_host::random_u64() % spread;
            let turn = shared.nodes.until_open().then(|()| sleep(Duration::from_millis(delay)));
            self.while_idle(pin!(turn)).await?;
        }
        let mut search = pin!(open_any(shared, wish, goes_apart));
        let found = match self.seating_deadline() {
            Some(deadline) => timeout_at(deadline, self.while_idle(&mut search))
                .await
                .or(Err(Departure::Over(Ending::Reset)))?,
            None => self.while_idle(&mut search).await,
        };
        let (place, opened) = match found? {
            Some(found) => found,
            None => self.hold(search).await?,
        };
        self.heed_cancel();
        self.session.resume(&opened.proof, now());
        self.has_reset_to_seat = false;
        self.seating = Seating::new(&opened.link, &place.node, &self.socket);
        Ok((place, Pipe::new(opened.link.stream)))
    }

    /// Waits for `work` only as long as the client wants nothing.
    async fn while_idle<T>(
        &mut self,
        mut work: impl Future<Output = T> + Unpin,
    ) -> Result<Option<T>, Departure> {
        poll_fn(|cx| {
            self.tend_client(cx)?;
            match self.session.is_waiting() {
                true => Poll::Ready(Ok(None)),
                false => work.poll_unpin(cx).map(|output| Ok(Some(output))),
            }
        })
        .await
    }

    /// Keeps a waiting client waiting for `work`, but not for ever.
    async fn hold<T>(&mut self, mut work: impl Future<Output = T> + Unpin) -> Result<T, Departure> {
        let deadline = *self.held_since.get_or_insert_with(now) + self.shared.hold_time;
        let held = poll_fn(|cx| {
            self.tend_client(cx)?;
            work.poll_unpin(cx).map(Ok)
        });
        match timeout_at(deadline, held).await {
            Ok(output) if now() < deadline => output,
            _ => {
                rare!("proxy: a client has waited too long for a node");
                Err(Departure::Over(Ending::Reset))
            }
        }
    }

    /// Sees to the client while the session has no node.
    fn tend_client(&mut self, cx: &mut Context<'_>) -> Result<(), Departure> {
        while self.send_replies(cx) | self.receive_requests(cx) {}
        // Nothing runs again for a client that has given up, and may be paying by other means.
        let given_up = self.client.has_ended.then_some(Departure::Over(Ending::Reset));
        self.ending().or(given_up).map_or(Ok(()), Err)
    }
}
