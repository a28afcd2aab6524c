//! B-link trees of byte keys and opaque values over the shared cache, with their free space.
//!
//! After Lehman and Yao, "Efficient Locking for Concurrent Operations on B-Trees" (1981). Unlike
//! theirs, our nodes carry both fences and can be merged and reused, and a descent trusts no inner
//! block. `docs/internals/trees.md` has the formats. Everything rests on three invariants,
//! each of which holds after every log record:
//!
//! 1. The live nodes of one level of one tree divide the key space between them. So a current
//!    block that names the tree and level, and whose fences enclose a key, is that key's node, by
//!    whatever stale path it was reached.
//! 2. An entry of a live inner node names a live child whose low fence is the entry's key. A child
//!    may lack an entry, and is then reached from its left sibling.
//! 3. Every block below its area's high-water mark is in one tree or on one free list. A block changes
//!    whenever it moves between the two.

mod area;
mod blanks;
mod check;
mod chores;
mod descent;
mod directory;
mod divide;
mod edit;
mod forest;
mod free_lists;
mod gather;
mod layout;
mod leaf;
mod merge;
mod node;
mod overflow;
mod packed;
mod progress;
mod rebuild;
mod reclaim;
mod run;
mod salvage;
mod sample;
mod scan;
mod scrub;
mod seal;
mod slab;
mod space;
mod split;

use baton_cache::CacheError;
use baton_model::BlockId;
use serde::{Deserialize, Serialize};

pub use blanks::blocks_named_by;
pub use check::{Check, CheckPiece, CheckedBlocks, Problem, Report};
pub use divide::KeySpan;
pub use edit::Full;
pub use forest::Forest;
pub use layout::{Limits, SYSTEM_TREES};
pub use leaf::{Bounds, Leaf, LeafMut};
pub use node::Node;
pub use overflow::OverflowId;
pub use packed::{Arrival, PackedTree, SortedEntries};
pub use progress::Progress;
pub use reclaim::Lost;
pub use run::Run;
pub use sample::LeafSample;
pub use scan::{Direction, Scan};
pub use slab::slab_room;
pub use space::{Need, withhold_room};
pub use split::shortest_fence;

/// Names a tree for good: no ID is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TreeId(pub u64);

/// All that is needed to reach a tree. Neither field changes, but for a system tree's root ([`Forest::locate`]).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tree {
    pub id: TreeId,
    pub root: BlockId,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TreeError {
    #[error(transparent)]
    Cache(#[from] CacheError),
    #[error("tree {} has been dropped", .0.0)]
    Dropped(TreeId),
    #[error("a key of {len} bytes exceeds the maximum of {max}")]
    KeyTooLong { len: usize, max: usize },
    #[error("an entry of {len} bytes exceeds the maximum of {max}")]
    CellTooLong { len: usize, max: usize },
    #[error("the database's trees have format {found}, and this program reads {known}")]
    Format { found: u64, known: u64 },
}

type Result<T, E = TreeError> = std::result::Result<T, E>;
