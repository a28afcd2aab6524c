//! Admission control: how many connections there may be, and which worker each one gets.

use std::sync::Arc;
use std::time::Duration;

use baton_host::{TcpListener, TcpStream};
use baton_values::{Result, SqlError, sql_error};
use baton_wire::{Lobby, Stranger};
use parking_lot::Mutex;

use crate::Config;

/// How long a client has to log in while others wait. It must stretch its password in that time.
const FAIR_TIME: Duration = Duration::from_secs(3);

pub struct Door {
    max_connections: usize,
    lobby: Arc<Lobby>,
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
}

impl Door {
    pub fn new(config: &Config) -> Self {
        Self {
            max_connections: config.max_connections,
            lobby: Lobby::with_room("sql", config.max_strangers, FAIR_TIME),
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
        (socket, Pass { door: self.clone(), worker, stranger: Some(stranger) })
    }
}

impl Pass {
    pub fn worker(&self) -> usize {
        self.worker
    }

    /// Turns a stranger into a session, if there is room for one.
    pub fn take_seat(&mut self) -> Result<()> {
        let mut crowd = self.door.crowd.lock();
        if crowd.sessions >= self.door.max_connections {
            let limit = self.door.max_connections;
            return Err(sql_error!(CANNOT_CONNECT_NOW, "this server has its {limit} connections"));
        }
        crowd.sessions += 1;
        self.stranger = None;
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
