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
    log_ins: Arc<Line>,
    desertions: Desertions,
    crowd: Mutex<Crowd>,
}

struct Crowd {
    sessions: usize,
    per_worker: Vec<usize>,
}

/// One connection's place, given up on drop.
pub struct Pass {
    door: Arc<Door>,
    worker: usize,
    /// `None` once it has a seat.
    stranger: Option<Stranger>,
    /// When its log-in began, and its place if that was in a storm.
    began: Option<Instant>,
    place: Option<Place>,
}

impl Door {
    pub fn new(config: &Config) -> Self {
        Self {
            max_connections: config.max_connections,
            lobby: Lobby::with_room("sql", config.max_strangers, FAIR_TIME),
            log_ins: Line::new(SLOW),
            desertions: Desertions::default(),
            crowd: Mutex::new(Crowd { sessions: 0, per_worker: vec![0; baton_host::workers()] }),
        }
    }

    /// Gives the next connection to the worker that has the fewest.
    pub async fn admit(self: &Arc<Self>, listener: &TcpListener) -> (TcpStream, Pass) {
        let (socket, stranger) = self.lobby.admit(listener).await;
        let mut crowd = self.crowd.lock();
        let workers = baton_host::workers_for_clients();
        let worker = workers.min_by_key(|&worker| crowd.per_worker[worker]).expect("a worker");
        crowd.per_worker[worker] += 1;
        (
            socket,
            Pass { door: self.clone(), worker, stranger: Some(stranger), began: None, place: None },
        )
    }

    fn is_stormy(&self) -> bool {
        self.desertions.patience().is_some() && !planted!("door-stays-wide-in-a-storm")
    }
}

impl Pass {
    pub fn worker(&self) -> usize {
        self.worker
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
        let mut crowd = self.door.crowd.lock();
        crowd.per_worker[self.worker] -= 1;
        crowd.sessions -= usize::from(self.stranger.is_none());
    }
}
