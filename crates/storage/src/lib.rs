//! The storage service and its client: blocks, one log per life, the view and the clock.
//!
//! The service knows nothing of rows or transactions. It upholds three rules:
//!
//! 1. A view fences every life that it leaves out, for good, before anyone is shown that view.
//! 2. A block is never replaced by a lower version.
//! 3. Whatever storage reports is durable.
//!
//! It is a set of one or three *mirrors*, with no leader. A client asks them all, and goes on when a
//! majority has answered. Only a change of view needs [`agreement`] among them.
//!
//! `docs/internals/storage.md` has the files, the limits and what is assumed of the disk.

pub mod agreement;
mod check_in;
mod client;
mod epoch;
mod error;
mod frontier;
mod history;
mod hold;
mod holdings;
pub mod map;
mod origin;
mod protocol;
mod restarts;
mod roster;
pub mod seats;
mod server;
mod spacing;
mod status;
pub mod ticks;
mod time;

pub use check_in::Condition;
pub use client::{
    AbandonError, ConnectError, Cut, Destination, Fingerprint, Follower, Found, Milestone,
    Pedigree, Session, Storage, Ticker, WRITES_IN_FLIGHT,
};
pub use error::Error;
pub use frontier::{Frontier, VectorClock};
pub use hold::{End, Wanted};
pub use protocol::{
    LEASE, MAX_APPEND, MAX_LOG_READ, MAX_TICKS, MAX_WRITE, Verification, peer_protocol,
};
pub use roster::{Contact, Joiner, Roster, Swap};
pub use server::{
    BlockServer, BlockServerConfig, BlockServerFigures, NotAdmitted, Part, Seed, Seeding, Seeds,
    Server, ServerConfig, ServerError,
};
pub use spacing::Spacing;
pub use status::{
    BlockServerState, BlockServerStatus, DiskUse, Mirror, MirrorState, NEARLY_FULL, Room, Spread,
};
pub use ticks::Ticks;
pub use time::{ClusterTime, Time};
