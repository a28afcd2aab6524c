//! The vocabulary that Baton's crates share: IDs, pages, the view and the size of the heap.

pub mod heap;
mod ids;
mod level;
mod maps;
mod page;
mod view;
pub mod waits;

use serde::{Deserialize, Serialize};

pub use ids::{
    BlockId, BucketId, Level, LifeId, Lsn, NodeId, Slot, Timestamp, Version, ViewNumber,
};
pub use level::{Levels, WrongLevel};
pub use maps::{BlockMap, HashMap, HashSet};
pub use page::{BLOCK_HEADER, DamagedBlock, Page, checksum};
pub use view::{Assignment, MAX_MEMBERS, Member, View};

/// This life has left the view, or has given itself up. Nothing that it starts can succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is no longer a member of the cluster")]
pub struct Evicted;

/// Why a block cannot be had: its stored copy, or a log that it needs, is unsound. It travels from
/// the node that met the cause to the one that asked for the block, which can only report it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
#[error("{0}")]
pub struct Damage(String);

impl Damage {
    pub fn of(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }
}
