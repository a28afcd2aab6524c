//! A node's redo log: the record format, and the writer with its group commit.

mod record;
mod writer;

pub use record::{Append, BadRecord, Change, Edits};
pub use writer::Log;
