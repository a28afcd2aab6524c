//! Which leaves are contended, as one node sees them.
//!
//! A leaf is *contended* once this node has found it elsewhere a few times within a period. Its
//! home is the master of its lock, which all nodes agree on with no message. Each period begins
//! with one transaction that fetches the leaf after all, so a leaf that only one node still uses
//! ends up on that node, and a stale parent is noticed.
//!
//! An index on the time has all inserts meet in its last leaf, which is a new one every moment. So
//! that *edge* is counted as one leaf, under the address of its tree's root.

use std::sync::atomic::{AtomicU64, Ordering};

use baton_cache::Mode;
use baton_host::Instant;
use baton_model::{BlockId, LifeId};
use baton_tree::Tree;

use crate::Database;
use crate::database::NodeState;

const ENTRIES: usize = 1 << 13;

/// A contended leaf. The more used is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HotLeaf {
    uses: u32,
    pub(super) id: BlockId,
}

/// Each leaf has one place, which it shares with others. Races lose a count now and then.
pub struct Table {
    entries: Box<[AtomicU64]>,
    began: Instant,
}

impl Default for Table {
    fn default() -> Self {
        let entries = (0..ENTRIES).map(|_| AtomicU64::new(0)).collect();
        Self { entries, began: baton_host::now() }
    }
}

#[derive(Clone, Copy)]
struct Entry {
    tag: u16,
    period: u8,
    misses: u8,
    /// Halved each period, and worn down by the other leaves of its place.
    uses: u32,
}

impl Entry {
    fn unpack(bits: u64) -> Self {
        let (tag, period, misses) = (bits as u16, (bits >> 16) as u8, (bits >> 24) as u8);
        Self { tag, period, misses, uses: (bits >> 32) as u32 }
    }

    fn pack(self) -> u64 {
        let Self { tag, period, misses, uses } = self;
        u64::from(tag) | u64::from(period) << 16 | u64::from(misses) << 24 | u64::from(uses) << 32
    }
}

impl NodeState {
    /// Changes the leaf's entry and returns it, unless a busier leaf has the place.
    fn change_heat(&self, leaf: BlockId, change: impl FnOnce(&mut Entry)) -> Option<Entry> {
        let (table, length) = (&self.errands.heat, self.config.heat_period.as_millis() as u64);
        let hash = leaf.0.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let (place, tag) = (&table.entries[(hash >> 48) as usize % ENTRIES], (hash >> 32) as u16);
        // Periods begin at different moments for each leaf, so that their fetches are spread out.
        let period = ((table.began.elapsed().as_millis() as u64 + (hash >> 16)) / length) as u8;
        let mut entry = Entry::unpack(place.load(Ordering::Relaxed));
        if entry.tag != tag {
            if entry.uses > 1 {
                entry.uses -= entry.uses.div_ceil(64);
                place.store(entry.pack(), Ordering::Relaxed);
                return None;
            }
            entry = Entry { tag, period, misses: 0, uses: 0 };
        } else if entry.period != period {
            let age = period.wrapping_sub(entry.period);
            let stays_warm = age == 1 && entry.misses > self.config.misses_before_errands;
            let misses = if stays_warm { self.config.misses_before_errands - 1 } else { 0 };
            entry = Entry { tag, period, misses, uses: entry.uses >> age.min(31) };
        }
        change(&mut entry);
        place.store(entry.pack(), Ordering::Relaxed);
        Some(entry)
    }

    /// Another node sends errands for this leaf, which its home would not see for itself.
    pub(super) fn note_contended(&self, leaf: BlockId) {
        self.change_heat(leaf, |entry| entry.misses = self.config.misses_before_errands + 1);
    }
}

impl Database {
    /// Counts a use of the key's leaf, and returns the leaf if it is contended. It takes no wait.
    pub fn weigh(&self, tree: Tree, key: &[u8], for_write: bool) -> Option<HotLeaf> {
        let leaf = self.forest().guess_leaf(tree, key)?;
        let mode = if for_write { Mode::Exclusive } else { Mode::Shared };
        let uses = self.count_use(leaf, leaf, mode)?;
        Some(HotLeaf { uses, id: leaf })
    }

    /// The same for a new key, which counts only if it goes to the tree's edge.
    pub fn weigh_insert(&self, tree: Tree, key: &[u8]) -> Option<HotLeaf> {
        let leaf = self.forest().guess_leaf(tree, key);
        let leaf = leaf.filter(|_| leaf == self.forest().guess_last_leaf(tree))?;
        let uses = self.count_use(tree.root, leaf, Mode::Exclusive)?;
        Some(HotLeaf { uses, id: tree.root })
    }

    /// Counts a use of `leaf` under the address `id`, and returns the uses if it is contended.
    fn count_use(&self, id: BlockId, leaf: BlockId, needed: Mode) -> Option<u32> {
        let node = &self.0;
        let is_contended = |entry: &Entry| entry.misses > node.config.misses_before_errands;
        let entry = node.change_heat(id, |entry| {
            entry.uses = entry.uses.saturating_add(1);
            if !is_contended(entry) && node.cache.mode(leaf) < Some(needed) {
                entry.misses += 1;
            }
        });
        entry.filter(is_contended).map(|entry| entry.uses)
    }

    /// The leaf's home, unless that is this node.
    pub fn home_of(&self, leaf: HotLeaf) -> Option<LifeId> {
        let view = self.0.life.view();
        let home = view.assignment(leaf.id.bucket(view.buckets.len())).master;
        (home != self.0.id).then_some(home)
    }
}
