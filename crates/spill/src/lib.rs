//! Keeps a statement's rows: in memory while they fit, and on the node's disk beyond that.
//!
//! Two structures spill, and every operator is built on them. A [`Spool`] gives rows back by their
//! positions, and a [`Sorter`] in the order of their keys. Both write *pages* of rows to shared files.
//!
//! 1. A file has no name, so it is gone with the process, however that ends.
//! 2. Its key is only in memory. So nobody else can read a page, and a changed one is an error.
//! 3. Other threads read and write it. A statement that waits for them can be cancelled.
//! 4. A page stays in memory until its write has succeeded, so an error that is caught loses no row.

mod chunks;
mod file;
mod merge;
mod page;
mod pool;
mod row_list;
mod sorter;
mod spool;
mod wait;

pub use pool::{Config, MemoryPool, Reservation, row_size};
pub use row_list::RowList;
pub use sorter::{LastKey, Sorted, Sorter};
pub use spool::{Bookmark, Spool};
pub use wait::{Owner, Wait};
