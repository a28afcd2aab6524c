//! Gates: this node's waiters for one row, in order of arrival. Only the first visits the leaf,
//! and those that are let through because nobody is in their way.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use baton_host::Instant;
use baton_model::HashMap;
use baton_tree::Tree;
use parking_lot::{Mutex, MutexGuard};

use crate::locks::mode::{Mode, Modes};
use crate::row::request::Request;
use crate::session::SessionId;
use crate::watched::Watched;

const SHARDS: usize = 64;
/// How many waiters may follow the first before other nodes get their turn.
const MAX_PASSES: usize = 128;

type Shard = HashMap<u64, VecDeque<Arc<Waiter>>>;

/// A gate is named by a hash of its row, and exists only while someone waits at it.
pub struct Gates(Vec<Mutex<Shard>>);

struct Waiter {
    session: SessionId,
    since: Instant,
    mode: Mode,
    is_dashing: bool,
    turn: Watched<Turn>,
    /// Shared by all at the gate: how often one of them has seen a rival let go.
    moves: Arc<AtomicU64>,
}

#[derive(Default)]
struct Turn {
    is_first: bool,
    /// It may go ahead of other nodes' claims.
    has_pass: bool,
    /// It may go now, though it is not the first.
    is_let_through: bool,
    /// It has gone for the row that way. It keeps its place, in case it has to come back.
    is_trying: bool,
    /// It has been overtaken enough, and even dashing transactions must wait for it.
    is_urgent: bool,
}

impl Waiter {
    fn let_through(&self) {
        self.turn.update(|turn| turn.is_let_through = true);
    }
}

impl Default for Gates {
    fn default() -> Self {
        Self((0..SHARDS).map(|_| Mutex::default()).collect())
    }
}

fn name(tree: Tree, key: &[u8]) -> u64 {
    Shard::default().hasher().hash_one((tree.id, key))
}

/// Lets through the followers that conflict with nobody ahead, and whose mode is not `barred`.
fn admit(queue: &VecDeque<Arc<Waiter>>, mut barred: Modes) {
    for (at, waiter) in queue.iter().enumerate() {
        if at > 0 && !barred.has(waiter.mode) {
            waiter.let_through();
        }
        barred = barred.union(waiter.mode.rivals());
    }
}

impl Gates {
    fn shard(&self, gate: u64) -> MutexGuard<'_, Shard> {
        self.0[gate as usize % SHARDS].lock()
    }

    /// Whether a request that no holder is in the way of must queue all the same, because a waiter
    /// ahead of it wants a lock that conflicts. If it passes one, it passes the rest too.
    pub fn holds_back(
        &self,
        request: &Request<'_>,
        session: SessionId,
        since: impl FnOnce() -> Instant,
        is_dashing: bool,
    ) -> bool {
        let gate = name(request.tree, request.key);
        let shard = self.shard(gate);
        let Some(queue) = shard.get(&gate) else { return false };
        let since = since();
        let is_ahead = |&(at, waiter): &(usize, &Arc<Waiter>)| {
            waiter.session != session
                && (at == 0 || waiter.since <= since)
                && !request.passes.has(waiter.mode)
        };
        let mut ahead = queue.iter().enumerate().take_while(is_ahead);
        (!is_dashing || queue[0].turn.lock().is_urgent)
            && ahead.any(|(_, waiter)| waiter.mode.conflicts_with(request.mode))
    }

    pub fn first(&self, gate: u64) -> Option<SessionId> {
        Some(self.shard(gate).get(&gate)?.front()?.session)
    }

    /// One who has waited `since` some time goes ahead of later arrivals, but not of the first. It
    /// shares their pass, which it would otherwise spoil by waiting in front of them.
    pub fn join(
        &self,
        request: &Request<'_>,
        session: SessionId,
        since: Instant,
        is_dashing: bool,
    ) -> Place<'_> {
        let (gate, mode, turn) =
            (name(request.tree, request.key), request.mode, Watched::default());
        let mut shard = self.shard(gate);
        let queue = shard.entry(gate).or_default();
        let moves = queue.front().map(|first| first.moves.clone()).unwrap_or_default();
        let waiter = Arc::new(Waiter { session, since, mode, is_dashing, turn, moves });
        waiter.turn.lock().is_first = queue.is_empty();
        let later = queue.iter().skip(1).rev().take_while(|other| other.since > since).count();
        let at = queue.len() - later;
        let has_pass = queue.get(at).is_some_and(|next| next.turn.lock().has_pass);
        waiter.turn.lock().has_pass = has_pass;
        queue.insert(at, waiter.clone());
        Place { gates: self, gate, waiter }
    }
}

/// Dropping it leaves the gate.
pub struct Place<'g> {
    gates: &'g Gates,
    gate: u64,
    waiter: Arc<Waiter>,
}

impl Place<'_> {
    pub fn gate(&self) -> u64 {
        self.gate
    }

    pub fn is_first(&self) -> bool {
        self.waiter.turn.lock().is_first
    }

    pub fn is_followed(&self) -> bool {
        self.gates.shard(self.gate)[&self.gate].len() > 1
    }

    pub fn note_move(&self) {
        self.waiter.moves.fetch_add(1, Ordering::Relaxed);
    }

    pub fn moves(&self) -> u64 {
        self.waiter.moves.load(Ordering::Relaxed)
    }

    pub fn make_urgent(&self) {
        self.waiter.turn.lock().is_urgent = true;
    }

    pub fn has_pass(&self) -> bool {
        self.waiter.turn.lock().has_pass
    }

    pub async fn turn(&self) {
        let may_go = |turn: &mut Turn| {
            turn.is_trying = std::mem::take(&mut turn.is_let_through) && !turn.is_first;
            (turn.is_first || turn.is_trying).then_some(())
        };
        self.waiter.turn.until(may_go).await;
    }

    /// For the first, as it begins a wait that those behind it need not share. `barred` has the
    /// modes that conflict with the row's holders.
    pub fn begin_wait(&self, barred: Modes) {
        admit(&self.gates.shard(self.gate)[&self.gate], barred);
    }

    /// Leaves the gate, with the row free. If this begins the node's turn at the
    /// row, those waiting now may follow within it. Dashing waiters behind a dashing one all go at
    /// once, since waking one takes longer than its work.
    pub fn leave_with_turn(self) {
        if !self.is_first() {
            return;
        }
        let shard = self.gates.shard(self.gate);
        let followers = shard[&self.gate].iter().skip(1).take(MAX_PASSES);
        if !self.has_pass() {
            followers.clone().for_each(|waiter| waiter.turn.lock().has_pass = true);
        }
        if self.waiter.is_dashing && !self.waiter.turn.lock().is_trying {
            for waiter in
                followers.take_while(|waiter| waiter.is_dashing && !waiter.turn.lock().is_urgent)
            {
                waiter.let_through();
            }
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut shard = self.gates.shard(self.gate);
        let queue = shard.get_mut(&self.gate).expect("it has a waiter");
        let index = queue.iter().position(|waiter| Arc::ptr_eq(waiter, &self.waiter));
        queue.remove(index.expect("it is in the queue"));
        match queue.front() {
            None => drop(shard.remove(&self.gate)),
            Some(next) if index == Some(0) => next.turn.update(|turn| turn.is_first = true),
            Some(_) if self.waiter.turn.lock().is_trying => {}
            // It has given up, and may have been all that those behind it were waiting for.
            Some(_) => admit(queue, Modes::default()),
        }
    }
}
