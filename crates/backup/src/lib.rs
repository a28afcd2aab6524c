//! Backups of a running cluster, and new databases made from them.
//!
//! A backup is physical, and talks to storage alone. It copies the stored blocks while they change,
//! follows every life's log meanwhile, and ends all logs at one *cut*. A restore replays the logs
//! on the copy, and so arrives at what a power loss at the cut would have left. That rests on three
//! facts:
//!
//! - A change leaves the logs only once it is stored (rules 9 and 16). The logs are followed from
//!   before the first block is read, so a change is in the copy or in what was followed.
//! - A block is stored only after its log is durable (rule 8). The cut comes after the last block
//!   is read, so no copied block is ahead of it.
//! - Nothing leaves a node before its log is durable (rules 8 and 18). The cut holds every append
//!   that was acknowledged before some moment and none that was sent after it, so it holds whatever
//!   its changes depend on.
//!
//! An *archive* goes on following the logs, and records several cuts a second.
//!
//! `docs/internals/backup.md` has the format.

mod archive;
mod changes;
mod claim;
mod copy;
mod error;
mod frame;
mod health;
mod location;
mod manifest;
mod moments;
mod pages;
mod readback;
mod restore;
mod rivals;
mod search;
mod seats;
mod shares;
mod store;
mod tail;
mod take;
mod time;
mod writer;

pub use archive::{add_base, archive};
pub use error::Error;
pub use health::Health;
pub use location::Location;
pub use manifest::Manifest;
pub use restore::Backup;
pub use shares::copy_share;
pub use store::Store;
pub use take::{Sizes, take, take_in_shares};
pub use time::Time;

type Result<T, E = Error> = std::result::Result<T, E>;

/// Is told how many bytes are done, and how many there are in all.
pub type Progress<'a> = &'a dyn Fn(u64, u64);
