//! The two passes over dead lives' logs, without I/O.
//!
//! There is one procedure, for a crash, a second crash, a join, a leave and a cold start. Every
//! member runs it for each view that has unretired logs, and a new view simply runs it again.
//!
//! 1. **Scan.** Each member reads a share of those logs ([`stripes`]), sorts the changes by bucket
//!    ([`Sorter`]) and sends them to the masters, who [`index`] them by block.
//! 2. **Replay.** A master rebuilds a block ([`replay`]) when someone asks for it and no survivor
//!    holds it. In the background it has every change stored, and then the logs are retired.
//!
//! Remastering runs beside the scan, and belongs to the lock manager.

mod history;
mod scan;

pub use history::{History, ReplayError, Replayed, index, replay};
pub use scan::{Lot, Message, Sorter, stripes};
