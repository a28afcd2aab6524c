//! Admission control: how many connections there may be, and which worker each one gets.
//!
//! Clients that give up on a slow server connect again, and a log-in costs more than a transaction. Those
//! log-ins can keep the server slow for good, which is a *storm*. So while clients are deserting, only a few
//! log in at once, and mostly the newest, who have the time to finish. While the sessions have a long line of
//! their own, hardly any do. Nobody is refused for that, and cancels and a proxy's moving sessions never wait
//! (journal/the-door.md).

use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, TcpListener, TcpStream, planted, rare};
use baton_sql::{Desertions, Disconnected, Line, Order, Place, Pressure};
use baton_values::{Result, SqlError, sql_error};
use baton_wire::{Lobby, Stranger};
use parking_lot::Mutex;

use crate::trunk::Trunked;
use crate::{Config, Connection};

/// How long a client has to log in while others wait. It must stretch its password in that time.
const FAIR_TIME: Duration = Duration::from_secs(3);
/// How many clients log in at once in a storm, by the node's [`Pressure`]. So few keep a full link's queue short,
/// since each waits for it three times. The last have their places for all of [`SLOW`].
const IN_A_STORM: usize = 32;
const ON_A_FULL_LINK: usize = 4;
const IF_OVERRUN: usize = 2;
/// A log-in that takes longer no longer counts, so a slow or silent client holds up nobody for long. If it
/// is then given up, that was for the wait, and not for want of a password.
const SLOW: Duration = Duration::from_millis(250);

pub struct Door {
    max_connections: usize,
    lobby: Arc<Lobby>,
    /// That of trunks' channels, which take no files, and have no queue in the kernel to wait in.
    side_lobby: Arc<Lobby>,
    log_ins: Arc<Line>,
    desertions: Desertions,
    crowd: Mutex<Crowd>,
}

struct Crowd {
    sessions: usize,
    per_worker: Vec<usize>,
    trunks: Vec<usize>,
}

/// One connection's place, given up on drop.
pub struct Pass {
    door: Arc<Door>,
    worker: usize,
    /// Whether it counts among that worker's connections.
    is_load: bool,
    /// `None` once it has a seat.
    stranger: Option<Stranger>,
    /// When its log-in began, and its place if that was in a storm.
    began: Option<Instant>,
    place: Option<Place>,
    trunk: Option<Arc<TrunkPass>>,
}

/// A trunk's place. Anybody can make one, so it is a stranger whenever it carries no session.
pub(crate) struct TrunkPass {
    door: Arc<Door>,
    pub worker: usize,
    socket: TcpStream,
    caller: Trunked,
    riders: Mutex<Riders>,
}

struct Riders {
    strangers: usize,
    sessions: usize,
    /// The trunk's own place in the lobby, and since when.
    stranger: Option<(Stranger, Instant)>,
}

impl Door {
    pub fn new(config: &Config) -> Self {
        let per_worker = vec![0; baton_host::workers()];
        Self {
            max_connections: config.max_connections,
            lobby: Lobby::with_room("sql", config.max_strangers, FAIR_TIME),
            side_lobby: Lobby::with_room("sql", config.max_strangers, FAIR_TIME),
            log_ins: Line::new(SLOW),
            desertions: Desertions::default(),
            crowd: Mutex::new(Crowd { sessions: 0, trunks: per_worker.clone(), per_worker }),
        }
    }

    pub async fn admit(self: &Arc<Self>, listener: &TcpListener) -> (TcpStream, Pass) {
        let (socket, stranger) = self.lobby.admit(listener).await;
        (socket, self.pass(stranger, None))
    }

    /// Gives a connection to the worker that has the fewest. A channel stays with its trunk's worker while
    /// that has hardly more, since each request would otherwise wait for two.
    fn pass(self: &Arc<Self>, stranger: Stranger, trunk: Option<Arc<TrunkPass>>) -> Pass {
        let mut crowd = self.crowd.lock();
        let emptiest = emptiest(&crowd.per_worker);
        let least = crowd.per_worker[emptiest];
        let is_fair = |&worker: &usize| crowd.per_worker[worker] <= least + least.div_ceil(8);
        let worker = trunk.as_ref().map(|it| it.worker).filter(is_fair).unwrap_or(emptiest);
        crowd.per_worker[worker] += 1;
        let (door, stranger) = (self.clone(), Some(stranger));
        Pass { door, worker, is_load: true, stranger, began: None, place: None, trunk }
    }

    fn is_stormy(&self) -> bool {
        self.desertions.patience().is_some() && !planted!("door-stays-wide-in-a-storm")
    }
}

fn emptiest(per_worker: &[usize]) -> usize {
    baton_host::workers_for_clients().min_by_key(|&worker| per_worker[worker]).expect("a worker")
}

impl TrunkPass {
    /// `None` if there is no room, and the proxy must try again. There always is for one, so that strangers
    /// keep no proxy out.
    pub fn admit(self: &Arc<Self>, channel: &TcpStream) -> Option<Pass> {
        let (lobby, mut riders) = (&self.door.side_lobby, self.riders.lock());
        let squeeze_in = || (riders.strangers == 0).then(|| lobby.squeeze_in(channel));
        let stranger = lobby.try_enter(channel).or_else(squeeze_in)?;
        riders.strangers += 1;
        drop(riders);
        Some(self.door.pass(stranger, Some(self.clone())))
    }

    pub fn time_as_stranger(&self) -> Duration {
        self.riders.lock().stranger.as_ref().map_or(Duration::ZERO, |it| it.1.elapsed())
    }

    fn seat_rider(&self) {
        let riders = &mut *self.riders.lock();
        (riders.strangers, riders.sessions) = (riders.strangers - 1, riders.sessions + 1);
        riders.stranger = None;
    }

    fn lose_rider(&self, was_seated: bool) {
        let riders = &mut *self.riders.lock();
        *if was_seated { &mut riders.sessions } else { &mut riders.strangers } -= 1;
        if was_seated && riders.sessions == 0 {
            riders.stranger = Some((self.door.lobby.enter(&self.socket), baton_host::now()));
        }
    }
}

impl Drop for TrunkPass {
    fn drop(&mut self) {
        self.door.crowd.lock().trunks[self.worker] -= 1;
    }
}

impl Pass {
    pub fn worker(&self) -> usize {
        self.worker
    }

    /// For a connection that will give its worker hardly any work, and so must keep no session off it.
    pub(crate) fn count_as_idle(&mut self) {
        let was_load = std::mem::take(&mut self.is_load);
        self.door.crowd.lock().per_worker[self.worker] -= usize::from(was_load);
    }

    /// The caller of the trunk, if this is for one of its channels.
    pub(crate) fn trunk(&self) -> Option<Trunked> {
        self.trunk.as_ref().map(|it| it.caller)
    }

    /// Gives the trunk to the worker that has the fewest of those.
    pub(crate) fn for_trunk(self, socket: TcpStream, caller: Trunked) -> Arc<TrunkPass> {
        let door = self.door.clone();
        drop(self);
        let mut crowd = door.crowd.lock();
        let worker = emptiest(&crowd.trunks);
        crowd.trunks[worker] += 1;
        drop(crowd);
        let stranger = Some((door.lobby.enter(&socket), baton_host::now()));
        let riders = Mutex::new(Riders { strangers: 0, sessions: 0, stranger });
        Arc::new(TrunkPass { door, worker, socket, caller, riders })
    }

    /// Waits until this stranger may log in.
    pub async fn await_turn(
        &mut self,
        client: &mut Connection,
        pressure: impl Fn() -> Pressure,
    ) -> Result<(), Disconnected> {
        let door = &self.door;
        let rule = || match door.is_stormy().then(&pressure) {
            None => (usize::MAX, Order::OldestFirst),
            Some(Pressure::Low) => (IN_A_STORM, Order::NewestFirst),
            Some(Pressure::FullLink) => (ON_A_FULL_LINK, Order::NewestFirst),
            Some(Pressure::Overrun) => (IF_OVERRUN, Order::NewestFirst),
        };
        let turn = async {
            door.is_stormy().then_some(())?;
            rare!("pgwire: a log-in meets a storm");
            let place = door.log_ins.enter(rule).await;
            if pressure() != Pressure::Overrun {
                return Some(place);
            }
            place.let_lapse();
            None
        };
        let began = baton_host::now();
        self.place =
            client.unless_deserted(turn).await.inspect_err(|_| self.note_desertion(began))?;
        self.began = Some(began);
        Ok(())
    }

    pub(crate) fn end_turn(&mut self) {
        self.place = None;
    }

    /// For a client that hangs up during its log-in.
    pub(crate) fn leave_unseated(&mut self) {
        self.end_turn();
        if let Some(began) = self.began.filter(|began| began.elapsed() >= SLOW) {
            self.note_desertion(began);
        }
    }

    pub(crate) fn note_desertion(&self, waiting_since: Instant) {
        self.door.desertions.note(waiting_since.elapsed());
    }

    /// Starts a stranger's fair time anew, since the wait is not its own fault.
    pub fn excuse(&mut self, socket: &TcpStream) {
        if let Some(stranger) = &mut self.stranger {
            *stranger = self.door.lobby.squeeze_in(socket);
        }
    }

    /// Turns a stranger into a session, if there is room for one.
    pub fn take_seat(&mut self) -> Result<()> {
        let mut crowd = self.door.crowd.lock();
        if crowd.sessions >= self.door.max_connections {
            let limit = self.door.max_connections;
            return Err(sql_error!(CANNOT_CONNECT_NOW, "this server has its {limit} connections"));
        }
        crowd.sessions += 1;
        drop(crowd);
        self.stranger = None;
        self.trunk.iter().for_each(|trunk| trunk.seat_rider());
        self.end_turn();
        Ok(())
    }

    /// A wrong password, or a breach of the rules, is the operator's business. A node that isn't serving has said so already.
    pub fn log_refusal(&self, error: &SqlError) {
        match &self.stranger {
            Some(stranger)
                if error.state.class() == baton_values::SqlState::INVALID_PASSWORD.class() =>
            {
                stranger.log_refusal(&error.message);
            }
            _ => tracing::debug!(reason = error.message, "refused a client"),
        }
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.trunk.iter().for_each(|trunk| trunk.lose_rider(self.stranger.is_none()));
        let mut crowd = self.door.crowd.lock();
        crowd.per_worker[self.worker] -= usize::from(self.is_load);
        crowd.sessions -= usize::from(self.stranger.is_none());
    }
}
