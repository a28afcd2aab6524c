//! The change feed: one stream of whole transactions for the cluster, in the order of their commits
//! (journal/publishing.md). It carries *records*, whose meaning is its users' business.
//!
//! A transaction writes its records as a *note*, in rows of its life's own tree. So they are as durable and as
//! atomic as its other writes. A *round* takes a snapshot, and appends the notes that have committed since the
//! last round to the stream. A *slot* is only a position in that.
//!
//! 1. While the feed is on, the horizon never passes what is sealed, so the times of later commits stay known.
//! 2. A gap is an error. Where one can't be ruled out, the slots are *lost*. Where the database may only have lost
//!    the stream's last rounds, the stream *leaps* over their positions. Nothing is left to say whether a reader got
//!    them, so each slot is *in doubt* until an operator resumes it, and is lost if its reader names such a position.
//! 3. A position is an offset in the stream. Each record has its own, at least eight from the next.
//! 4. A reader gets each transaction whose commit is not below its starting position, whole.
//! 5. What a reader is told that it has passed holds no transaction that it has yet to get.
//! 6. The position that [`Database::seal_feed`](crate::Database::seal_feed) gives covers every acknowledged commit.
//! 7. A new slot's position and its snapshot are those of one round.
//! 8. An addition comes with its row as the commits before it had left that, and its row's tree lasts until then.
//! 9. A slot is lost only on proof of a gap, if that frees room which is lacking, or past a documented bound.
//! 10. No position is used twice. A new slot begins past all earlier ones, and a copy's feed apart from its original's.
//!
//! - `note`: how a transaction collects its records, and how they are stored.
//! - `notebooks`: the trees that hold the notes.
//! - `store`: the feed's tree, with its head and the stream.
//! - `round`: sealing.
//! - `setbacks`: what a failed round or a full disk costs.
//! - `lots`: what a round appends, which is gathered ahead of it.
//! - `harvest`: how a lot's notes are collected.
//! - `sums`: how its additions get their rows.
//! - `past_rows`: how such a row is read.
//! - `backlog`: how much is not sealed yet.
//! - `slots`: making, holding, advancing and losing slots.
//! - `cursor`: reading the stream.
//! - `erasing`: what a purge wipes.
//! - `salvage`: what is saved of a damaged stream.
//! - `duties`: what each life does in the background. While the feed is off, that is nothing.

mod backlog;
mod cursor;
mod duties;
mod erasing;
mod harvest;
mod lots;
mod note;
mod notebooks;
mod past_rows;
mod round;
mod salvage;
mod setbacks;
mod slots;
mod store;
mod sums;

pub use backlog::Unsealed;
pub use cursor::{Cursor, Item};
pub(crate) use duties::{Duties, worker_for_feed};
pub(crate) use harvest::{Harvest, Reaping};
pub(crate) use note::{Draft, Extent};
pub(crate) use past_rows::PastRow;
pub use slots::{Claim, Loss, Refusal, Slot, Stage};
pub use store::{Feed, Stamp};

/// An offset in the stream.
pub type Position = u64;
