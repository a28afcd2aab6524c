//! Keeps proxies told of the cluster's views, and so finds out when a proxy's machine is gone.
//!
//! A machine that loses power closes nothing, and each session's own keepalive takes half a minute. But a
//! proxy's watch gets a beat every 100 ms, which its kernel acknowledges however busy or frozen the proxy is.
//!
//! A watch can also fail by itself, so its failure only starts an inquiry: the kernel probes each session's
//! own connection every second. A machine that has restarted resets those, and a living one acknowledges
//! them. Sessions on a trunk have that for their connection, and it is probed once for all. If all are silent, the sessions end as soon as somebody wants one of their locks. Until then they
//! do no harm, and the proxy may only be cut off for a while. A mistake costs `40001`, since it resumes them.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::time::Duration;

use baton_continuity::{BEAT, FromNode, Node, PublicKey, Shares, View};
use baton_host::{Instant, Keepalive, TcpStream, planted, rare};
use baton_sql::Engine;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;

use crate::Stream;

const SECOND: Duration = Duration::from_secs(1);
/// TCP sends a lost beat three more times before this gives up.
const PATIENCE: Keepalive = Keepalive {
    idle: SECOND,
    interval: SECOND,
    count: 1,
    user_timeout: Some(Duration::from_secs(2)),
};
/// What a write fails with after that.
const SILENCE: [ErrorKind; 3] =
    [ErrorKind::TimedOut, ErrorKind::HostUnreachable, ErrorKind::NetworkUnreachable];
/// How long all sessions must be silent, if the watch was not. Two probes of each may be lost in that time.
const LONGEST_SILENCE: Duration = Duration::from_millis(3300);
/// An inquiry goes on for this long after the proxy is back, so that each session has a probe answered.
/// The kernel would hold those that were lost in a cut against the few that its own keepalive allows.
const TIME_TO_ANSWER: Duration = Duration::from_secs(5);

pub struct Watchers {
    proxies: Mutex<BTreeMap<PublicKey, Proxy>>,
    /// Anybody may watch, so a watch with no sessions ends after this.
    limit: Duration,
}

#[derive(Default)]
struct Proxy {
    watches: usize,
    /// When the newest of them began.
    watched_since: Instant,
    /// When its last watch failed, while its sessions are being probed for that.
    inquiry: Option<Instant>,
    /// By the numbers under which they hold locks.
    sessions: BTreeMap<u64, TcpStream>,
}

impl Watchers {
    pub fn new(limit: Duration) -> Self {
        Self { proxies: Mutex::default(), limit }
    }

    fn with<T>(&self, key: PublicKey, visit: impl FnOnce(&mut Proxy) -> T) -> T {
        let mut all = self.proxies.lock();
        let proxy = all.entry(key).or_default();
        let output = visit(proxy);
        if proxy.watches == 0 && proxy.sessions.is_empty() {
            all.remove(&key);
        }
        output
    }

    /// How long a proxy has acknowledged this node's beats, with no gap of over 2 s.
    pub fn time_watched(&self, key: PublicKey) -> Duration {
        self.with(
            key,
            |it| if it.watches > 0 { it.watched_since.elapsed() } else { Duration::ZERO },
        )
    }

    /// Counts a session among its proxy's, until the result is dropped.
    pub fn enlist(&self, key: PublicKey, session: u64, socket: TcpStream) -> impl Drop {
        self.with(key, |proxy| {
            if proxy.inquiry.is_some() {
                socket.hasten_keepalive(true);
            }
            proxy.sessions.insert(session, socket)
        });
        scopeguard::guard((), move |()| drop(self.with(key, |it| it.sessions.remove(&session))))
    }

    pub async fn serve(
        &self,
        engine: &Engine,
        key: PublicKey,
        is_third_level: bool,
        socket: &TcpStream,
        stream: Box<dyn Stream>,
    ) {
        socket.set_keepalive(PATIENCE);
        self.with(key, |it| (it.watches, it.watched_since) = (it.watches + 1, baton_host::now()));
        let (began, has_sessions) = (baton_host::now(), |it: &mut Proxy| !it.sessions.is_empty());
        let goes_on = || began.elapsed() < self.limit || self.with(key, has_sessions);
        let shares = || is_third_level.then(|| engine.shares(self.with(key, has_sessions)));
        let end = push_views(engine, stream, is_third_level, shares, goes_on).await;
        self.with(key, |proxy| proxy.watches -= 1);
        if let Err(error) = end
            && !planted!("proxy-vanishes-unnoticed")
        {
            let was_silent = SILENCE.contains(&error.kind());
            if was_silent || !planted!("proxy-that-resets-its-watch-lives") {
                self.inquire(engine, key, socket.peer_addr().ip(), was_silent).await;
            }
        }
    }

    /// For a watch that has just failed. A later failure takes the inquiry over.
    async fn inquire(&self, engine: &Engine, key: PublicKey, proxy: IpAddr, was_silent: bool) {
        let began = baton_host::now();
        if self.with(key, |it| it.watches > 0) {
            return;
        }
        self.with(key, |it| it.set_inquiry(Some(began)));
        let note_cut_off = |is_cut_off| {
            let sessions = self.with(key, |it| Vec::from_iter(it.sessions.keys().copied()));
            engine.note_cut_off(&sessions, is_cut_off);
        };
        note_cut_off(was_silent);
        while self.with(key, |it| it.inquiry == Some(began)) {
            baton_host::sleep(BEAT).await;
            let is_gone = |it: &mut Proxy| it.is_gone(began, was_silent);
            if self.with(key, |it| it.watches > 0) {
                baton_host::sleep(TIME_TO_ANSWER).await;
                if self.with(key, |it| it.inquiry == Some(began)) {
                    note_cut_off(false);
                }
                self.with(key, |it| (it.inquiry == Some(began)).then(|| it.set_inquiry(None)));
            } else if self.with(key, is_gone) {
                let blockers = engine.blockers().await;
                if self.with(key, |it| it.is_among(&blockers) && is_gone(it)) {
                    rare!("proxy: it is silent, and its locks are wanted");
                    note_cut_off(true);
                    // All of them end, or the next in the same queue would take the lock over.
                    self.with(key, |it| it.sessions.values().for_each(TcpStream::close));
                    return tracing::warn!(%proxy, "a proxy is silent, so its sessions are ended");
                }
            }
        }
    }
}

impl Proxy {
    fn set_inquiry(&mut self, inquiry: Option<Instant>) {
        self.inquiry = inquiry;
        self.sessions.values().for_each(|it| it.hasten_keepalive(inquiry.is_some()));
    }

    /// By the inquiry that `began` when a watch failed, perhaps because it `was_silent`.
    fn is_gone(&self, began: Instant, was_silent: bool) -> bool {
        let silences = || self.sessions.values().map(TcpStream::silence);
        let are_all_silent_for = |time| silences().all(|it| it.lasted >= time);
        // A session whose client reads nothing is seldom probed, so its silence alone shows nothing.
        let are_ignored = || {
            began.elapsed() >= LONGEST_SILENCE
                && are_all_silent_for(LONGEST_SILENCE)
                && silences().any(|it| it.is_ignoring)
        };
        (self.watches, self.inquiry) == (0, Some(began))
            && (was_silent && are_all_silent_for(began.elapsed() + SECOND) || are_ignored())
    }

    fn is_among(&self, blockers: &[u64]) -> bool {
        blockers.iter().any(|it| self.sessions.contains_key(it))
    }
}

async fn push_views(
    engine: &Engine,
    mut stream: Box<dyn Stream>,
    offers_trunks: bool,
    shares: impl Fn() -> Option<Shares>,
    goes_on: impl Fn() -> bool,
) -> io::Result<()> {
    let mut told: Option<View> = None;
    let mut told_shares = Shares::default();
    let mut message = Vec::new();
    if offers_trunks {
        let workers = baton_host::workers_for_clients().len() as u16;
        baton_continuity::encode(&FromNode::Trunks(workers), &mut message);
    }
    while goes_on() {
        let life = engine.life();
        let now = match &life {
            Some(life) => {
                let view = life.view();
                let nodes = view.members.iter().map(|member| Node {
                    life: member.life,
                    id: member.node,
                    sql: reachable(&member.sql, &member.peer),
                });
                Some(View {
                    database: life.database(),
                    number: view.number,
                    last_life: view.last_life,
                    nodes: nodes.collect(),
                    serving: engine.is_serving().then(|| life.id()),
                    silence: life.silence(),
                })
            }
            None => told.clone().map(|last| View { serving: None, ..last }),
        };
        let news = now.clone().filter(|_| now != told);
        baton_continuity::encode(&news.map_or(FromNode::Probe, FromNode::View), &mut message);
        if let Some(shares) = shares().filter(|it| *it != told_shares) {
            told_shares = shares.clone();
            baton_continuity::encode(&FromNode::Shares(shares), &mut message);
        }
        stream.write_all(&std::mem::take(&mut message)).await?;
        stream.flush().await?;
        match life.zip(now.as_ref()) {
            Some((life, now)) => {
                let next = life.wait_for_view(|view| view.number != now.number);
                let _or_a_beat = baton_host::timeout(BEAT, next).await;
            }
            None => baton_host::sleep(BEAT).await,
        }
        told = now;
    }
    Ok(())
}

/// A node that listens on all its addresses is sure to be found at the one that its peers use.
fn reachable(sql: &str, peer: &str) -> String {
    match (sql.parse::<std::net::SocketAddr>(), peer.rsplit_once(':')) {
        (Ok(any), Some((host, _))) if any.ip().is_unspecified() => format!("{host}:{}", any.port()),
        _ => sql.to_owned(),
    }
}
