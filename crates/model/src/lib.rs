//! The vocabulary that Baton's crates share: IDs, pages, the view and the size of the heap.

pub mod heap;
mod ids;
mod level;
mod likeness;
mod maps;
mod page;
pub mod rehearsal;
mod view;
pub mod waits;

use serde::{Deserialize, Serialize};

pub use ids::{
    BlockId, BucketId, Level, LifeId, Lsn, NodeId, Slot, Timestamp, Version, ViewNumber,
};
pub use level::{Levels, NotFinalized, WrongLevel};
pub use likeness::{common_prefix, common_suffix};
pub use maps::{BlockMap, HashMap, HashSet};
pub use page::{BLOCK_HEADER, DamagedBlock, Page, checksum};
pub use view::{Assignment, MAX_MEMBERS, Member, View};

/// This life has left the view, or has given itself up. Nothing that it starts can succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is no longer a member of the cluster")]
pub struct Evicted;

/// Why a block cannot be had: its stored copy, or a log that it needs, is unsound or out of reach. It
/// travels from the node that met the cause to the one that asked for the block, which can only report it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
#[error("{cause}")]
pub struct Damage {
    cause: Box<str>,
    is_outage: bool,
}

impl Damage {
    pub fn of(cause: impl ToString) -> Self {
        Self { cause: cause.to_string().into(), is_outage: false }
    }

    /// Whether nothing is known to be unsound, and the same request will work once servers are back.
    pub fn is_outage(&self) -> bool {
        self.is_outage
    }
}

/// Too few of the block servers that hold some block answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too few block servers answer for a part of the data; `baton status` says which")]
pub struct Outage;

impl From<Outage> for Damage {
    fn from(outage: Outage) -> Self {
        Self { is_outage: true, ..Self::of(outage) }
    }
}
