//! Hash tables whose order is the same in every run, so that a simulation repeats.

use std::hash::{BuildHasher, Hash, Hasher};
use std::ops::{Deref, DerefMut};

use foldhash::fast::FixedState;

use crate::BlockId;

/// Make one with `default()`.
pub type HashMap<K, V> = hashbrown::HashMap<K, V, FixedState>;
pub type HashSet<T> = hashbrown::HashSet<T, FixedState>;

/// A map by block that can itself be hashed, as a model checker needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockMap<V>(HashMap<BlockId, V>);

impl<V> BlockMap<V> {
    pub fn sorted_blocks(&self) -> Vec<BlockId> {
        let mut blocks: Vec<_> = self.keys().copied().collect();
        blocks.sort_unstable();
        blocks
    }
}

impl<V> Default for BlockMap<V> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<V> Deref for BlockMap<V> {
    type Target = HashMap<BlockId, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<V> DerefMut for BlockMap<V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<V: Hash> Hash for BlockMap<V> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let hashes = self.iter().map(|entry| FixedState::default().hash_one(entry));
        state.write_u64(hashes.fold(0, u64::wrapping_add));
    }
}
