//! The leaves that a connection keeps on its node, from its prefetch until its commit stamps them.

use baton_cache::Linger;
use baton_model::BlockId;
use baton_tree::{LeafMut, Tree};

use crate::database::NodeState;
use crate::gather::Gathering;

const MAX_KEPT: usize = 16;

#[derive(Default)]
pub struct Leaves {
    kept: Vec<(Tree, Linger)>,
    /// How many prefetches for writing are waiting.
    pub fetching: usize,
    /// `None` unless the transaction is a pipeline that will commit without hearing from its client.
    pub gathering: Option<Gathering>,
}

impl Leaves {
    /// Keeps a leaf briefly, to be written or stamped.
    pub fn keep(&mut self, tree: Tree, leaf: &LeafMut<'_>) {
        if !self.kept.iter().any(|(_, kept)| kept.id() == leaf.block().id()) {
            self.keep_for(tree, leaf, 0);
        }
    }

    pub fn keep_for(&mut self, tree: Tree, leaf: &LeafMut<'_>, patience: u8) {
        if self.kept.len() < MAX_KEPT {
            self.kept.push((tree, leaf.block().linger_for(patience)));
        }
    }

    /// Lets the leaves go during a wait for someone who may need them.
    pub fn loosen(&mut self) {
        self.kept.clear();
    }

    /// Ends the pipeline, and returns what it was keeping.
    pub fn finish(&mut self) -> Vec<Linger> {
        self.gathering = None;
        self.kept.drain(..).map(|(_, linger)| linger).collect()
    }

    pub fn is_dashing(&self) -> bool {
        self.gathering.is_some()
    }

    pub fn has_baton(&self) -> bool {
        self.gathering.as_ref().is_some_and(Gathering::has_baton)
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

impl NodeState {
    /// Pins a block if it is here and is the leaf of `key`, even if another node has asked for it.
    pub async fn resume(&self, id: BlockId, tree: Tree, key: &[u8]) -> Option<LeafMut<'_>> {
        self.forest().as_leaf(tree, self.cache.resume(id).await?, key)
    }
}
