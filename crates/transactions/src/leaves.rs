//! The leaves that a connection keeps on its node, from its prefetch until its commit stamps them.

use std::pin::pin;
use std::task::Poll;

use baton_cache::{Linger, Seniority, Terms};
use baton_host::Instant;
use baton_model::BlockId;
use baton_tree::{LeafMut, Tree};

use crate::gather::Gathering;
use crate::locks::line::order::Tempo;
use crate::spans::Key;
use crate::{Connection, Result};

const MAX_KEPT: usize = 16;
/// A pipeline or a commit may keep another node waiting for 64 ms. That is several fetches on a slow
/// network, so it is reached only when a node or storage is silent.
const PATIENCE: u8 = 5;
/// One that may be waiting for its client has 16 ms, since the leaf's other rows wait too.
const PATIENCE_FOR_CLIENT: u8 = 3;

/// The leader of a queue keeps a leaf against all but other leaders.
const FOR_QUEUE: Terms =
    Terms { seniority: Seniority::BLOCKER, patience: PATIENCE, ..Linger::BRIEF };

/// What a write does to its row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Touch {
    /// An insert or an addition, which nobody is likely to wait for.
    Adds,
    /// It takes only the lock, and so may need the leaf again to change the row.
    Locks,
    Changes,
}

#[derive(Default)]
pub struct Leaves {
    kept: Vec<(Tree, Linger)>,
    /// Those of locked rows that go round the nodes. They stay while the client is heard from.
    contested: Vec<Linger>,
    /// The keys of the reads that have arrived, where their leaves were not at hand.
    pub to_read: Vec<(Tree, Key)>,
    /// How many prefetches for writing are waiting.
    pub fetching: usize,
    /// `None` unless the transaction is a pipeline that will commit without hearing from its client.
    pub gathering: Option<Gathering>,
    /// From when it began to gather.
    seniority: Seniority,
    /// It has locked a row that others may want.
    pub has_locked: bool,
    /// It holds a row that a slow queue waits for.
    pub leads_queue: bool,
    /// How closely others follow it at its rows, if it knows of any.
    pub tempo: Tempo,
    /// When it first waited for a row or a table, or was sent on an errand that has come back undone.
    /// That is its age in the line for any row.
    pub queued_since: Option<Instant>,
    /// When it last found that the queue which it waits in had moved.
    pub queue_moved: Instant,
    /// How long that queue was, if it has asked.
    pub queue_length: usize,
}

impl Leaves {
    pub fn begin_gathering(&mut self, seniority: Seniority) {
        self.kept.clear();
        (self.gathering, self.seniority) = (Some(Gathering::new(self.has_locked)), seniority);
    }

    /// Keeps a leaf, to be written or stamped.
    pub fn keep(&mut self, tree: Tree, leaf: &LeafMut<'_>) {
        if !self.kept.iter().any(|(_, kept)| kept.id() == leaf.block().id()) {
            self.keep_anew(tree, leaf);
        }
    }

    /// The same for a leaf that may have left and come back since it was kept.
    pub fn keep_anew(&mut self, tree: Tree, leaf: &LeafMut<'_>) {
        self.kept.retain(|(_, kept)| kept.id() != leaf.block().id());
        let patient = Terms { seniority: self.seniority, patience: PATIENCE, ..Linger::BRIEF };
        self.add(tree, leaf, if self.gathering.is_some() { patient } else { Linger::BRIEF });
    }

    /// Keeps the leaf of a row that other nodes want. Were it to go to them now, each move would
    /// cost a flush, only to show them that the row is locked. So they queue for the leaf instead.
    pub fn keep_until_commit(&mut self, leaf: &LeafMut<'_>, seniority: Seniority) {
        if self.contested.len() < MAX_KEPT {
            let terms = Terms { seniority, patience: PATIENCE_FOR_CLIENT, ..Linger::BRIEF };
            self.contested.push(leaf.block().linger_on(terms));
        }
    }

    /// For the leader of a queue. A request that has come already must not wait for it, or one leader
    /// after another could keep the leaf for ever.
    pub fn keep_unless_wanted(&mut self, tree: Tree, leaf: &LeafMut<'_>) {
        let linger = leaf.block().linger_on(FOR_QUEUE);
        if !linger.is_wanted() {
            self.kept.retain(|(_, kept)| kept.id() != linger.id());
            if self.kept.len() < MAX_KEPT {
                self.kept.push((tree, linger));
            }
        }
    }

    pub fn keep_for_a_moment(&mut self, tree: Tree, leaf: &LeafMut<'_>) {
        self.add(tree, leaf, Linger::BRIEF);
    }

    fn add(&mut self, tree: Tree, leaf: &LeafMut<'_>, terms: Terms) {
        if self.kept.len() < MAX_KEPT {
            self.kept.push((tree, leaf.block().linger_on(terms)));
        }
    }

    /// Lets the leaves go during a wait for someone who may need them.
    pub fn loosen(&mut self) {
        self.contested.clear();
        self.kept.clear();
    }

    /// Ends the pipeline, and lets its leaves go.
    pub fn finish(&mut self) {
        self.gathering = None;
        self.kept.clear();
        self.to_read.clear();
    }

    pub fn forget_queues(&mut self) {
        self.contested.clear();
        (self.has_locked, self.queue_length) = (false, 0);
        (self.leads_queue, self.tempo, self.queued_since) = (false, Tempo::Unknown, None);
    }

    /// Ends the pipeline at its commit, which waits for storage alone. Its leaves then stay for their
    /// stamps, or the next node to write them would have to ask what became of it.
    pub fn hand_to_commit(&mut self) -> Vec<Linger> {
        self.gathering = None;
        let mut lingers = Vec::<Linger>::with_capacity(self.kept.len());
        for linger in self.contested.drain(..).chain(self.kept.drain(..).map(|(_, kept)| kept)) {
            if lingers.iter().all(|other| other.id() != linger.id()) {
                linger.renew(Terms { patience: PATIENCE, ..Linger::BRIEF });
                lingers.push(linger);
            }
        }
        lingers
    }

    pub fn is_dashing(&self) -> bool {
        self.gathering.is_some()
    }

    pub fn seniority_of_pipeline(&self) -> Option<Seniority> {
        self.is_dashing().then_some(self.seniority)
    }

    /// Whether a change at this key may wait for another node to make it. A pipeline has gathered its
    /// leaves so as to hold its hot rows for microseconds. If it must fetch one after all, the pipelines behind
    /// it find that here, whereas each of them would wait for a post of its own. In a slow line they don't,
    /// since they come too late and on any node.
    pub fn may_wait_for_a_post(
        &self,
        tree: Tree,
        key: &[u8],
        is_at_home: impl FnOnce() -> bool,
    ) -> bool {
        let has_hot_row = || match self.tempo {
            Tempo::Unknown => is_at_home(),
            tempo => tempo == Tempo::Brisk,
        };
        self.gathering
            .as_ref()
            .is_none_or(|it| it.leaf_of(tree, key).is_none() && !(it.has_locked() && has_hot_row()))
    }

    pub fn note_write(&mut self, tree: Tree, key: &[u8], leaf: &LeafMut<'_>, touch: Touch) {
        self.keep(tree, leaf);
        self.has_locked |= touch != Touch::Adds;
        if let Some(gathering) = &mut self.gathering {
            gathering.note_write(tree, key, touch);
        }
    }

    /// The leaf that was prefetched for `key`, or else the last of its tree to be kept.
    pub fn likely_leaf(&self, tree: Tree, key: &[u8]) -> Option<BlockId> {
        let wanted = self.gathering.as_ref().and_then(|gathering| gathering.leaf_of(tree, key));
        let last_kept = || self.kept.iter().rfind(|(owner, _)| *owner == tree);
        wanted.or_else(|| last_kept().map(|(_, kept)| kept.id()))
    }
}

impl Connection {
    /// [`Self::pin_leaf`] for most writes, which find their leaf here and need none of the state of a wait.
    pub(crate) fn pin_leaf_at_once(
        &self,
        tree: Tree,
        key: &[u8],
        known: Option<BlockId>,
    ) -> Option<LeafMut<'_>> {
        let forest = self.node().forest();
        match known {
            Some(id) => forest.try_write(tree, id, key),
            None => forest.write_at_once(tree, key),
        }
    }

    /// Pins a key's leaf. One that is `known` is taken even if another node has asked for it, or a
    /// line would let only one waiter through each time that the leaf came by. `seniority` counts
    /// only outside a pipeline. `is_own` is as for [`baton_tree::Forest::write_among`].
    pub(crate) async fn pin_leaf(
        &self,
        tree: Tree,
        key: &[u8],
        known: Option<BlockId>,
        blocks_others: bool,
        seniority: Seniority,
        is_own: impl Fn(&[u8]) -> bool,
    ) -> Result<LeafMut<'_>> {
        let (forest, cache) = (self.node().forest(), &self.node().cache);
        if let Some(id) = known
            && let Some(leaf) = cache.resume(id).await.and_then(|it| forest.as_leaf(tree, it, key))
        {
            return Ok(leaf);
        }
        let seniority = {
            let leaves = self.0.leaves.borrow();
            match (blocks_others, leaves.is_dashing()) {
                (true, _) if leaves.leads_queue => Seniority::FIRST,
                (true, _) => Seniority::BLOCKER,
                (false, true) => leaves.seniority,
                (false, false) => seniority,
            }
        };
        let mut pinning = pin!(self.node().pin_among_loads(tree, key, Some(seniority), is_own));
        if let Poll::Ready(leaf) = futures::poll!(&mut pinning) {
            return Ok(leaf?);
        }
        let leaf = pinning.await?;
        // Blockers don't grow older, so if they also kept the leaves that were here already, one
        // after another could keep a leaf for ever.
        if seniority == Seniority::FIRST {
            self.0.leaves.borrow_mut().add(tree, &leaf, FOR_QUEUE);
        }
        Ok(leaf)
    }
}
