//! A row's versions in its cell, and how they are read, written and pruned.

pub mod addition;
mod annex;
pub mod bulk;
pub mod cell;
pub mod decision;
mod fields;
pub mod fit;
mod held;
pub mod history;
pub mod identity;
pub mod large;
pub mod moves;
pub mod own;
pub mod read;
pub mod recipe;
#[cfg(test)]
mod released;
pub mod request;
pub mod requester;
pub mod scan;
pub mod sealing;
pub mod sharing;
mod shortcuts;
pub mod skipping;
pub mod tidy;
mod trace;
mod visit;
mod waiter;
mod write;
