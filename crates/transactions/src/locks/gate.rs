//! Gates: this node's waiters for one row, in order of arrival. Only the first visits the leaf.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use baton_host::Instant;
use baton_model::HashMap;
use baton_tree::Tree;
use parking_lot::{Mutex, MutexGuard};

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
    is_dashing: bool,
    turn: Watched<Turn>,
}

#[derive(Default)]
struct Turn {
    is_first: bool,
    /// It may go ahead of other nodes' claims.
    has_pass: bool,
    /// It may go now, though it is not the first.
    is_let_through: bool,
    /// It has been overtaken enough, and even dashing transactions must wait for it.
    is_urgent: bool,
}

impl Default for Gates {
    fn default() -> Self {
        Self((0..SHARDS).map(|_| Mutex::default()).collect())
    }
}

fn name(tree: Tree, key: &[u8]) -> u64 {
    Shard::default().hasher().hash_one((tree.id, key))
}

impl Gates {
    fn shard(&self, gate: u64) -> MutexGuard<'_, Shard> {
        self.0[gate as usize % SHARDS].lock()
    }

    /// Whether a newcomer who finds the row free must queue all the same.
    pub fn holds_back(&self, tree: Tree, key: &[u8], is_dashing: bool) -> bool {
        let gate = name(tree, key);
        let shard = self.shard(gate);
        let first = shard.get(&gate).and_then(VecDeque::front);
        first.is_some_and(|first| !is_dashing || first.turn.lock().is_urgent)
    }

    pub fn first(&self, gate: u64) -> Option<SessionId> {
        Some(self.shard(gate).get(&gate)?.front()?.session)
    }

    /// One who has waited `since` some time goes ahead of later arrivals, but not of the first.
    pub fn join(
        &self,
        tree: Tree,
        key: &[u8],
        session: SessionId,
        since: Instant,
        is_dashing: bool,
    ) -> Place<'_> {
        let gate = name(tree, key);
        let waiter = Arc::new(Waiter { session, since, is_dashing, turn: Watched::default() });
        let mut shard = self.shard(gate);
        let queue = shard.entry(gate).or_default();
        waiter.turn.lock().is_first = queue.is_empty();
        let later = queue.iter().skip(1).rev().take_while(|other| other.since > since).count();
        queue.insert(queue.len() - later, waiter.clone());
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

    pub fn make_urgent(&self) {
        self.waiter.turn.lock().is_urgent = true;
    }

    pub fn has_pass(&self) -> bool {
        self.waiter.turn.lock().has_pass
    }

    pub async fn turn(&self) {
        self.waiter.turn.until(|turn| (turn.is_first || turn.is_let_through).then_some(())).await;
    }

    /// Leaves from the head of the gate, with the row free. If this begins the node's turn at the
    /// row, those waiting now may follow within it. Dashing waiters behind a dashing one all go at
    /// once, since waking one takes longer than its work.
    pub fn leave_with_turn(self) {
        let shard = self.gates.shard(self.gate);
        let followers = shard[&self.gate].iter().skip(1).take(MAX_PASSES);
        if !self.has_pass() {
            followers.clone().for_each(|waiter| waiter.turn.lock().has_pass = true);
        }
        if self.waiter.is_dashing && self.is_first() {
            for waiter in
                followers.take_while(|waiter| waiter.is_dashing && !waiter.turn.lock().is_urgent)
            {
                waiter.turn.update(|turn| turn.is_let_through = true);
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
            Some(_) => {}
        }
    }
}
