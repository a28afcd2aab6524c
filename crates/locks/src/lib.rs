//! The distributed lock manager, as state machines without I/O.
//!
//! Blocks hash to buckets, and a [`Bucket`] is everything that one node knows of one of them: what
//! it holds there (the *holder*), and the directory of everyone's locks if the view makes it the
//! *master*. Buckets share nothing, so they work, stall and recover one by one.
//!
//! ```text
//!   requester --Request--> master --Order--> holder --Handoff--> requester --Done--> master
//! ```
//!
//! The master runs one job per block at a time. The protocol needs messages between two members to
//! arrive once and in order, each after its receiver has adopted the sender's view (rule 6).
//!
//! The scheme is the "fast" one of Mohan and Narang (VLDB 1991), with past images, so that recovery
//! reads no survivor's log.

mod bucket;
mod effect;
mod holder;
mod master;
mod message;
mod roster;

pub use bucket::{Bucket, Census};
pub use effect::{Effect, Event, Replay};
pub use holder::{CheckpointPolicy, Copy, HINT_LAPS, Miss, Seniority, Stay, Terms, Ticket, Want};
pub use message::{Envelope, Mode};
pub use roster::Roster;
