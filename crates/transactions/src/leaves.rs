//! The leaves that a connection keeps on its node, from its prefetch until its commit stamps them.

use baton_cache::{Linger, Seniority, Terms};
use baton_model::BlockId;
use baton_tree::{LeafMut, Tree};

use crate::gather::Gathering;
use crate::{Connection, Result};

const MAX_KEPT: usize = 16;
/// A pipeline or a commit may keep another node waiting for 64 ms. That is several fetches on a slow
/// network, so it is reached only when a node or storage is silent.
const PATIENCE: u8 = 5;

#[derive(Default)]
pub struct Leaves {
    kept: Vec<(Tree, Linger)>,
    /// How many prefetches for writing are waiting.
    pub fetching: usize,
    /// `None` unless the transaction is a pipeline that will commit without hearing from its client.
    pub gathering: Option<Gathering>,
    /// From when it began to gather.
    seniority: Seniority,
}

impl Leaves {
    pub fn begin_gathering(&mut self, seniority: Seniority) {
        self.kept.clear();
        (self.gathering, self.seniority) = (Some(Gathering::default()), seniority);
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
        self.kept.clear();
    }

    /// Ends the pipeline, and lets its leaves go.
    pub fn finish(&mut self) {
        self.gathering = None;
        self.kept.clear();
    }

    /// Ends the pipeline at its commit, which waits for storage alone. Its leaves then stay for their
    /// stamps, or the next node to write them would have to ask what became of it.
    pub fn hand_to_commit(&mut self) -> Vec<Linger> {
        self.gathering = None;
        let mut lingers = Vec::<Linger>::with_capacity(self.kept.len());
        for (_, linger) in self.kept.drain(..) {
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

    pub fn note_write(&mut self, tree: Tree, key: &[u8], leaf: &LeafMut<'_>, is_insert: bool) {
        self.keep(tree, leaf);
        if let Some(gathering) = &mut self.gathering {
            gathering.note_write(tree, key, is_insert);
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
    /// Pins a key's leaf. One that is `known` is taken even if another node has asked for it, or a
    /// gate would let only one waiter through each time that the leaf came by.
    pub(crate) async fn pin_leaf(
        &self,
        tree: Tree,
        key: &[u8],
        known: Option<BlockId>,
        blocks_others: bool,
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
                (true, _) => Seniority::BLOCKER,
                (false, true) => leaves.seniority,
                (false, false) => cache.seniority_now(),
            }
        };
        Ok(forest.write_as(tree, key, seniority).await?)
    }
}
