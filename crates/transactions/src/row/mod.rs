//! A row's versions in its cell, and how they are read, written and pruned.

mod bulk;
pub mod cell;
pub mod delay;
mod fields;
pub mod fit;
pub mod history;
pub mod identity;
pub mod moves;
pub mod own;
mod queue;
pub mod read;
pub mod recipe;
pub mod scan;
pub mod tidy;
mod visit;
pub mod write;
