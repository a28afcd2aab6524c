//! Where a port's *strangers* wait: the connections that have yet to prove who they are.
//!
//! When the lobby is full, new ones stay in the kernel's queue, and the oldest is closed once it has
//! had a fair time. So a stampede is served in order, connections that say nothing can't keep others
//! out for long, and strangers take only so much memory, so many files and so many lines of the log.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, TcpListener, TcpStream};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The wait after a failed accept, which mostly means that the process is out of files.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const LOGGED_REFUSALS_A_SECOND: u32 = 10;

pub struct Lobby {
    /// Names the port in the log.
    port: &'static str,
    room: usize,
    /// How long a stranger may keep its place while others wait for one.
    fair_time: Duration,
    crowd: Mutex<Crowd>,
    left: Notify,
}

#[derive(Default)]
struct Crowd {
    admitted: u64,
    strangers: BTreeMap<u64, (Instant, TcpStream)>,
    /// How many more refusals are logged before `second_ends`, and how many have been left out.
    loggable: u32,
    second_ends: Instant,
    unlogged: u64,
}

/// A stranger's place. Drop it once the caller has proved itself, and it will not be closed.
pub struct Stranger {
    lobby: Arc<Lobby>,
    number: u64,
    from: SocketAddr,
}

impl Lobby {
    /// For a port whose rightful callers are few and quick.
    pub fn new(port: &'static str) -> Arc<Self> {
        Self::with_room(port, 1024, Duration::from_millis(100))
    }

    pub fn with_room(port: &'static str, room: usize, fair_time: Duration) -> Arc<Self> {
        let (crowd, left) = Default::default();
        Arc::new(Self { port, room: room.max(1), fair_time, crowd, left })
    }

    /// Accepts the next connection, if need be in place of the oldest stranger.
    pub async fn admit(self: &Arc<Self>, listener: &TcpListener) -> (TcpStream, Stranger) {
        self.wait_for_room().await;
        let stream = loop {
            match listener.accept().await {
                Ok((stream, _)) => break stream,
                Err(error) => {
                    let advice = "cannot accept a connection; raise `ulimit -n` if it is low";
                    tracing::warn!(port = self.port, %error, "{advice}");
                    baton_host::sleep(ACCEPT_PAUSE).await;
                }
            }
        };
        let stranger = self.enter(&stream);
        (stream, stranger)
    }

    /// Lets a connection in, if need be in place of the oldest stranger.
    pub fn enter(self: &Arc<Self>, stream: &TcpStream) -> Stranger {
        let mut crowd = self.crowd.lock();
        if crowd.strangers.len() >= self.room
            && let Some((_, (_, oldest))) = crowd.strangers.pop_first()
        {
            oldest.close();
        }
        drop(crowd);
        self.squeeze_in(stream)
    }

    /// The same for one that has no queue to wait in, and so stays out until the oldest has had its time.
    pub fn try_enter(self: &Arc<Self>, stream: &TcpStream) -> Option<Stranger> {
        self.full_until().is_none_or(|end| end <= baton_host::now()).then(|| self.enter(stream))
    }

    /// Lets it in beyond the room. The caller must bound how many come in so.
    pub fn squeeze_in(self: &Arc<Self>, stream: &TcpStream) -> Stranger {
        let mut crowd = self.crowd.lock();
        crowd.admitted += 1;
        let number = crowd.admitted;
        crowd.strangers.insert(number, (baton_host::now(), stream.clone()));
        Stranger { lobby: self.clone(), number, from: stream.peer_addr() }
    }

    /// If there is no room, the end of the oldest stranger's fair time.
    fn full_until(&self) -> Option<Instant> {
        let strangers = &self.crowd.lock().strangers;
        let is_full = strangers.len() >= self.room;
        strangers.values().next().filter(|_| is_full).map(|&(since, _)| since + self.fair_time)
    }

    async fn wait_for_room(&self) {
        while let Some(end) = self.full_until() {
            if baton_host::timeout_at(end, self.left.notified()).await.is_err() {
                // A flood must leave this thread's other tasks their turns.
                return baton_host::yield_now().await;
            }
        }
    }
}

impl Stranger {
    /// Logs why it is turned away, unless there have been too many of those lately.
    pub fn log_refusal(&self, why: impl Display) {
        let (mut crowd, now) = (self.lobby.crowd.lock(), baton_host::now());
        if now >= crowd.second_ends {
            crowd.second_ends = now + Duration::from_secs(1);
            crowd.loggable = LOGGED_REFUSALS_A_SECOND;
        }
        if crowd.loggable == 0 {
            crowd.unlogged += 1;
            return;
        }
        crowd.loggable -= 1;
        let left_out = Some(std::mem::take(&mut crowd.unlogged)).filter(|&count| count > 0);
        drop(crowd);
        // As a string it is escaped, so a caller's choice of name can't forge a line of the log.
        let (port, reason) = (self.lobby.port, why.to_string());
        tracing::warn!(port, from = %self.from, reason, left_out, "refused a caller");
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        if self.lobby.crowd.lock().strangers.remove(&self.number).is_some() {
            self.lobby.left.notify_one();
        }
    }
}
