//! The storage service and its client: blocks, one log per life, the view and the clock.

mod client;
mod error;
mod roster;

pub use client::{ConnectError, Session, Storage};
pub use error::Error;
pub use roster::{Contact, Joiner, Roster, Swap};

/// The most bytes that one append may hold.
pub const MAX_APPEND: usize = 16 << 20;
