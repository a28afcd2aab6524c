//! An ordered, transactional key-value store over the shared cache.
//!
//! A [`Database`] belongs to one life of a node. Each client has a [`Connection`], which begins
//! [`Transaction`]s, and all reads and writes go through a transaction's [`Statement`]s.

mod error;
mod outline;
mod xid;

pub use error::{CommitError, Error, Result};
pub use outline::*;
pub use xid::Xid;
