//! Lock modes, queues, waits and deadlocks.
//!
//! Every lock that can block another is an entry in a cell, so it travels with its block and is
//! void as soon as its transaction has ended. No node keeps a lock table for the others.

pub mod advisory;
pub mod blankets;
pub mod deadlock;
pub mod groups;
pub mod line;
pub mod mode;
pub mod refusals;
pub mod table_cells;
pub mod tables;
