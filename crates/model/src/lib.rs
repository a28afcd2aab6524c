//! The vocabulary that Baton's crates share: IDs, pages and the view.

mod ids;
mod page;
mod view;

pub use ids::{BlockId, BucketId, LifeId, Lsn, NodeId, Slot, Timestamp, Version, ViewNumber};
pub use page::{BLOCK_HEADER, DamagedBlock, Page, checksum};
pub use view::{Assignment, MAX_MEMBERS, Member, View};

/// A hash map with a fixed seed, so that a simulated run repeats. Make one with `default()`.
pub type HashMap<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;
/// The set that goes with [`HashMap`].
pub type HashSet<T> = hashbrown::HashSet<T, foldhash::fast::FixedState>;

/// This life has left the view, or has given itself up. Nothing that it starts can succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is no longer a member of the cluster")]
pub struct Evicted;
