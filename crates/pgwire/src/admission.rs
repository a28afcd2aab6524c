//! Admission control: how many connections there may be, and which worker each one gets.
//!
//! A *stranger* is a connection that has not logged in. When there are too many, new ones wait in
//! the kernel's queue, and the oldest is closed once it has had a fair time. So a stampede is
//! served in order, and connections that say nothing can't keep others out for long.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, TcpStream};
use baton_values::{Result, sql_error};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Config;

/// How long a stranger may keep its place while others wait for one.
const FAIR_TIME: Duration = Duration::from_secs(3);

pub struct Door {
    max_connections: usize,
    max_strangers: usize,
    crowd: Mutex<Crowd>,
    stranger_left: Notify,
}

struct Crowd {
    admitted: u64,
    strangers: BTreeMap<u64, (Instant, TcpStream)>,
    sessions: usize,
    per_worker: Vec<usize>,
}

/// One connection's place, given up on drop.
pub struct Pass {
    door: Arc<Door>,
    number: u64,
    worker: usize,
    seated: bool,
}

impl Door {
    pub fn new(config: &Config) -> Self {
        let per_worker = vec![0; baton_host::workers()];
        let crowd = Crowd { admitted: 0, strangers: BTreeMap::new(), sessions: 0, per_worker };
        Self {
            max_connections: config.max_connections,
            max_strangers: config.max_strangers.max(1),
            crowd: Mutex::new(crowd),
            stranger_left: Notify::new(),
        }
    }

    /// Waits until one more stranger can be admitted, if need be in place of the oldest.
    pub async fn wait_for_room(&self) {
        loop {
            let oldest = {
                let crowd = self.crowd.lock();
                let is_full = crowd.strangers.len() >= self.max_strangers;
                crowd.strangers.values().next().filter(|_| is_full).map(|&(since, _)| since)
            };
            let Some(since) = oldest else { return };
            let left = self.stranger_left.notified();
            if baton_host::timeout_at(since + FAIR_TIME, left).await.is_err() {
                return;
            }
        }
    }

    /// Gives the connection to the worker that has the fewest.
    pub fn admit(self: &Arc<Self>, socket: &TcpStream) -> Pass {
        let mut crowd = self.crowd.lock();
        if crowd.strangers.len() >= self.max_strangers
            && let Some((_, (_, oldest))) = crowd.strangers.pop_first()
        {
            oldest.close();
        }
        crowd.admitted += 1;
        let number = crowd.admitted;
        crowd.strangers.insert(number, (baton_host::now(), socket.clone()));
        let workers = 0..crowd.per_worker.len();
        let worker = workers.min_by_key(|&worker| crowd.per_worker[worker]).expect("a worker");
        crowd.per_worker[worker] += 1;
        Pass { door: self.clone(), number, worker, seated: false }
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
            return Err(sql_error!(CANNOT_CONNECT_NOW, "this node has its {limit} connections"));
        }
        crowd.sessions += 1;
        crowd.strangers.remove(&self.number);
        self.seated = true;
        self.door.stranger_left.notify_one();
        Ok(())
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut crowd = self.door.crowd.lock();
        crowd.per_worker[self.worker] -= 1;
        crowd.sessions -= usize::from(self.seated);
        if crowd.strangers.remove(&self.number).is_some() {
            self.door.stranger_left.notify_one();
        }
    }
}
