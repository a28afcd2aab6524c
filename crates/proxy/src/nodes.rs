//! The nodes that the proxy hears from: which may take a session, and which sessions must move.
//!
//! The watchers write here, and sessions read. A session looks only at its own node's flags while it
//! relays, and is woken when they change.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::Waker;
use std::time::Duration;

use baton_continuity::{Shares, View};
use baton_host::{Instant, now, planted, rare, timeout, until, until_true};
use baton_model::{LifeId, NodeId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::clients::{Tasks, this_task};
use crate::shares::{self, Load};
use crate::spares::Spares;
use crate::trunks::Trunks;

/// How long a node gets no session after it has failed one.
const REST: Duration = Duration::from_millis(50);
/// How long a cluster may take to evict a dead node, once that has been silent for too long.
const EVICTION_TIME: Duration = Duration::from_secs(2);
pub const ROUND: Duration = Duration::from_millis(250);
/// A node loses its sessions after so many rounds in which it was silent and another was not. The
/// cluster evicts a failed node much sooner, and `paths` finds a cut, so this is for a path that only loses data.
const SILENT_ROUNDS: usize = 8;
/// The most sessions that one round moves off a node, since each costs two nodes some work.
const MOVES_A_ROUND: usize = 128;

#[derive(Default)]
pub struct Nodes {
    known: Mutex<Known>,
    changed: Notify,
    /// Whether the shares name a host.
    are_gathered: AtomicBool,
}

#[derive(Default)]
struct Known {
    view: Option<View>,
    nodes: Vec<Arc<Node>>,
    /// Those of the oldest node that is heard, which is the one that plans them.
    shares: Shares,
}

/// One life of a node, from when the proxy hears it serve until its sessions must leave.
pub struct Node {
    pub id: NodeId,
    pub life: LifeId,
    /// See [`View::database`].
    pub database: u64,
    /// Where the proxy has reached it.
    pub address: String,
    pub spares: Spares,
    pub trunks: Trunks,
    /// How many watchers hear it say that it takes sessions.
    witnesses: AtomicUsize,
    rests_until: Mutex<Instant>,
    is_lost: AtomicBool,
    silent_rounds: AtomicUsize,
    /// The same silence, as `paths` counts it.
    pub quiet_steps: AtomicUsize,
    /// A node that is known by two addresses has two watchers, of which one counts.
    pub counting: tokio::sync::Mutex<()>,
    sessions: Tasks,
    /// How many of its sessions are here for its hot rows. They don't count towards its share.
    drawn: AtomicUsize,
    /// How many more of its sessions should move, to even out the shares.
    surplus: AtomicUsize,
    /// It is slow or new, and another would serve its sessions better.
    is_reduced: AtomicBool,
}

/// A session's place on a node, given up on drop.
pub struct Place {
    pub node: Arc<Node>,
    number: u64,
    is_drawn: Cell<bool>,
}

/// Keeps a node open to sessions until it is dropped.
pub struct Witness(pub Arc<Node>);

fn is_fenced(view: &View, life: LifeId) -> bool {
    life <= view.last_life && view.nodes.iter().all(|node| node.life != life)
}

impl Nodes {
    pub fn all(&self) -> Vec<Arc<Node>> {
        self.known.lock().nodes.clone()
    }

    /// The addresses of the members of the newest view.
    pub fn addresses(&self) -> Vec<String> {
        let known = self.known.lock();
        known.view.iter().flat_map(|view| &view.nodes).map(|node| node.sql.clone()).collect()
    }

    /// Takes a view that came from `address`, and gives a witness if the sender may have sessions.
    /// Only an address that the operator has named can lead to another database.
    pub fn hear(&self, address: &str, is_named: bool, view: &View) -> Option<Witness> {
        let mut known = self.known.lock();
        // Numbers start again in a new database, and can go back after a disaster.
        let is_adrift = !known.nodes.iter().any(|node| node.is_open());
        let may_start_over = is_adrift && view.serving.is_some();
        match &known.view {
            Some(old) if old.database != view.database && !(may_start_over && is_named) => {
                return None;
            }
            Some(old) if old.database != view.database => {
                tracing::warn!(address, "the nodes now serve another database");
                known.lose(|_| true, "its database is gone");
                known.view = Some(view.clone());
            }
            Some(old) if old.number >= view.number && !may_start_over => {}
            _ => known.view = Some(view.clone()),
        }
        if !planted!("proxy-ignores-views") {
            known.lose(|node| is_fenced(view, node.life), "it has left the cluster");
        }
        let witness = known.admit(address, view).map(Witness::of);
        drop(known);
        self.changed.notify_waiters();
        witness
    }

    /// Call this at each of a node's beats.
    pub fn hear_shares(&self, from: &Node, shares: &Shares) {
        let mut known = self.known.lock();
        let is_oldest = !known.nodes.iter().any(|it| it.life < from.life && it.is_heard());
        if is_oldest && known.shares != *shares {
            let has_new_host = known.shares.hosts.first() != shares.hosts.first();
            known.shares = shares.clone();
            self.are_gathered.store(!shares.hosts.is_empty(), Relaxed);
            if has_new_host {
                tracing::debug!(host = ?shares.hosts.first(), "sessions gather or spread");
                known.even_out();
            }
        }
    }

    pub fn are_gathered(&self) -> bool {
        self.are_gathered.load(Relaxed)
    }

    /// The most sessions that `heir` would get if any one other node were lost.
    pub fn largest_legacy(&self, heir: &Node) -> usize {
        let Known { nodes, shares, .. } = &*self.known.lock();
        let legacy = |lost: &Arc<Node>| {
            let left = nodes.iter().filter(|it| it.life != lost.life);
            let left = Vec::from_iter(left.map(|it| (it.life, 0)));
            let at = left.iter().position(|it| it.0 == heir.life)?;
            Some(shares::dues(shares, &left, lost.sessions())[at].ceil() as usize)
        };
        nodes.iter().filter_map(legacy).max().unwrap_or(0)
    }

    /// Call this once a [`ROUND`].
    pub fn review(&self) {
        let mut known = self.known.lock();
        if known.nodes.iter().any(|node| node.is_open() && node.silent_rounds.load(Relaxed) == 0) {
            let is_silent = |node: &Node| node.silent_rounds.fetch_add(1, Relaxed) >= SILENT_ROUNDS;
            known.lose(is_silent, "it is silent");
        }
        known.even_out();
        drop(known);
        self.changed.notify_waiters();
    }

    pub fn lose_path_to(&self, node: &Node) {
        self.known.lock().lose(|it| std::ptr::eq(it, node), "the path to it is cut");
        self.changed.notify_waiters();
    }

    pub fn is_open(&self, life: LifeId) -> bool {
        self.known
            .lock()
            .nodes
            .iter()
            .any(|node| node.life == life && node.is_willing() && node.is_in_reach())
    }

    /// Of the nodes that take sessions and have a whole share.
    pub fn emptiest_sound(&self) -> Option<LifeId> {
        let Known { nodes, shares, .. } = &*self.known.lock();
        let sound =
            nodes.iter().filter(|it| it.is_willing() && it.is_in_reach() && !it.is_reduced());
        sound.map(|it| it.load(shares)).min_by_key(|it| it.1).map(|it| it.0)
    }

    pub fn has_open(&self) -> bool {
        self.known.lock().nodes.iter().any(|node| node.is_open())
    }

    pub async fn until_open(&self) {
        until_true(&self.changed, || self.has_open()).await;
    }

    pub async fn until_addresses_differ(&self, from: &[String]) {
        until_true(&self.changed, || self.addresses() != from).await;
    }

    pub async fn until_lost(&self, node: &Node) {
        until_true(&self.changed, || node.is_lost()).await;
    }

    pub fn has_ended(&self, life: LifeId) -> bool {
        self.known.lock().view.as_ref().is_some_and(|view| is_fenced(view, life))
    }

    /// Whether a life whose connection has just ended is dead, which the others soon find out.
    pub async fn is_found_dead(&self, life: LifeId) -> bool {
        self.until_open().await;
        let silence = self.known.lock().view.as_ref().map_or(Duration::ZERO, |view| view.silence);
        let ended = until_true(&self.changed, || self.has_ended(life));
        timeout(silence + EVICTION_TIME, ended).await.is_ok()
    }

    /// Moves a place to the `life` that has in fact taken its session.
    /// A restarted node can serve at its old address before the proxy has heard of it.
    pub fn correct(&self, place: &mut Place, life: LifeId, waker: &Waker) {
        if life != place.node.life {
            rare!("proxy: another life than expected seats a session");
            let mut known = self.known.lock();
            let node = known.nodes.iter().find(|node| node.life == life).cloned();
            let node = node.unwrap_or_else(|| {
                let Node { id, database, address, .. } = &*place.node;
                let node = Arc::new(Node::new(*id, life, *database, address));
                known.nodes.push(node.clone());
                node
            });
            *place = node.seat(waker);
        }
    }

    /// Waits for a node that takes sessions, and gives the calling task a place there. It is the
    /// `wish` if possible, and else the one that is furthest below its share.
    pub async fn place(&self, wish: Option<LifeId>) -> Place {
        let waker = this_task().await;
        let choose = || {
            let Known { nodes, shares, .. } = &mut *self.known.lock();
            let mut willing = Vec::from_iter((0..nodes.len()).filter(|&at| nodes[at].is_willing()));
            if nodes.iter().any(|it| it.is_heard() && it.is_in_reach()) {
                willing.retain(|&at| nodes[at].is_in_reach());
            }
            let loads = Vec::from_iter(willing.iter().map(|&at| nodes[at].load(shares)));
            let wished = loads.iter().position(|it| Some(it.0) == wish);
            let best = willing[wished.or_else(|| shares::emptiest(shares, &loads))?];
            // It goes to the back, so that equals take turns.
            nodes[best..].rotate_left(1);
            nodes.last().map(|node| node.seat(&waker))
        };
        loop {
            self.until_open().await;
            if let Ok(place) = timeout(REST / 2, until(&self.changed, choose)).await {
                return place;
            }
        }
    }
}

impl Known {
    fn admit(&mut self, address: &str, view: &View) -> Option<&Arc<Node>> {
        let newest = self.view.as_ref()?;
        let life = view.serving.filter(|&life| !is_fenced(newest, life))?;
        if self.nodes.iter().all(|node| node.life != life) {
            let id = view.nodes.iter().find(|node| node.life == life)?.id;
            tracing::info!(node = %id, %life, address, "a node takes sessions");
            self.nodes.push(Arc::new(Node::new(id, life, view.database, address)));
        }
        self.nodes.iter().find(|node| node.life == life)
    }

    fn lose(&mut self, is_lost: impl Fn(&Node) -> bool, reason: &str) {
        for node in self.nodes.extract_if(.., |node| is_lost(node)) {
            tracing::info!(node = %node.id, sessions = node.sessions(), reason, "leaving a node");
            node.is_lost.store(true, SeqCst);
            node.spares.clear();
            node.trunks.retire();
            node.sessions.wake();
        }
    }

    fn even_out(&self) {
        let Shares { hosts, reduced } = &self.shares;
        for node in &self.nodes {
            node.surplus.store(0, Relaxed);
            let is_reduced = hosts.is_empty() && reduced.iter().any(|it| it.0 == node.life);
            node.is_reduced.store(is_reduced, Relaxed);
        }
        // A host that rests for a moment keeps its sessions.
        let is_host = |node: &Node| self.shares.hosts.contains(&node.life) && node.is_heard();
        let willing = self.nodes.iter().filter(|it| it.is_willing() || is_host(it));
        let willing = Vec::from_iter(willing.filter(|it| it.is_in_reach()));
        let loads = Vec::from_iter(willing.iter().map(|node| node.load(&self.shares)));
        let surpluses = shares::surpluses(&self.shares, &loads);
        // A host takes in no more than one node may send.
        let senders = surpluses.iter().filter(|&&it| it > 0 && !self.shares.hosts.is_empty());
        let most = MOVES_A_ROUND.div_ceil(senders.count().max(1));
        for (node, surplus) in willing.iter().zip(surpluses) {
            if surplus > 0 {
                rare!("proxy: shares are evened out");
                node.surplus.store(surplus.min(most), Relaxed);
                node.sessions.wake();
            }
        }
    }
}

impl Node {
    fn new(id: NodeId, life: LifeId, database: u64, address: &str) -> Self {
        Self {
            id,
            life,
            database,
            address: address.into(),
            spares: Spares::default(),
            trunks: Trunks::default(),
            witnesses: 0.into(),
            rests_until: Mutex::default(),
            is_lost: false.into(),
            silent_rounds: 0.into(),
            quiet_steps: 0.into(),
            counting: Default::default(),
            sessions: Tasks::default(),
            drawn: 0.into(),
            surplus: 0.into(),
            is_reduced: false.into(),
        }
    }

    pub fn sessions(&self) -> usize {
        self.sessions.len()
    }

    fn load(&self, shares: &Shares) -> Load {
        let drawn = if shares.hosts.is_empty() { self.drawn.load(Relaxed) } else { 0 };
        (self.life, self.sessions().saturating_sub(drawn))
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost.load(SeqCst)
    }

    pub fn is_open(&self) -> bool {
        self.witnesses.load(SeqCst) > 0
    }

    fn is_heard(&self) -> bool {
        // The count rises to 1 in every round, until the node is next heard.
        self.is_open() && self.silent_rounds.load(Relaxed) <= 2
    }

    /// A node's beats may still come when it takes no new connection.
    fn is_in_reach(&self) -> bool {
        !self.trunks.are_out_of_reach()
    }

    fn is_willing(&self) -> bool {
        self.is_heard() && *self.rests_until.lock() <= now()
    }

    pub fn note_sign_of_life(&self) {
        // Every worker comes here, and must not keep taking the cache line from the others.
        for silence in [&self.silent_rounds, &self.quiet_steps] {
            if silence.load(Relaxed) > 0 {
                silence.store(0, Relaxed);
            }
        }
    }

    /// It has refused or dropped a connection.
    pub fn rest(&self) {
        *self.rests_until.lock() = now() + REST;
    }

    pub fn is_reduced(&self) -> bool {
        self.is_reduced.load(Relaxed)
    }

    /// Whether the caller is one of the sessions that should move.
    pub fn take_surplus(&self) -> bool {
        self.surplus.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }

    fn seat(self: &Arc<Self>, waker: &Waker) -> Place {
        let number = self.sessions.add(waker.clone());
        Place { node: self.clone(), number, is_drawn: Cell::new(false) }
    }
}

impl Place {
    pub fn set_drawn(&self, is_drawn: bool) {
        match (self.is_drawn.replace(is_drawn), is_drawn) {
            (false, true) => drop(self.node.drawn.fetch_add(1, Relaxed)),
            (true, false) => drop(self.node.drawn.fetch_sub(1, Relaxed)),
            _ => {}
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.set_drawn(false);
        self.node.sessions.remove(self.number);
    }
}

impl Witness {
    fn of(node: &Arc<Node>) -> Self {
        node.witnesses.fetch_add(1, SeqCst);
        node.note_sign_of_life();
        Self(node.clone())
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.0.witnesses.fetch_sub(1, SeqCst);
    }
}
