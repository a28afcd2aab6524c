//! The vocabulary that Baton's crates share: IDs, pages, the view and the size of the heap.

pub mod heap;
mod ids;
mod maps;
mod page;
mod view;

pub use ids::{BlockId, BucketId, LifeId, Lsn, NodeId, Slot, Timestamp, Version, ViewNumber};
pub use maps::{BlockMap, HashMap, HashSet};
pub use page::{BLOCK_HEADER, DamagedBlock, Page, checksum};
pub use view::{Assignment, MAX_MEMBERS, Member, View};

/// This life has left the view, or has given itself up. Nothing that it starts can succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is no longer a member of the cluster")]
pub struct Evicted;
