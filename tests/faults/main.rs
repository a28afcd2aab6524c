//! Faults on real processes, sockets and files. Clients run a bank while a fault strikes, and the
//! record of what they sent and were told is checked against each promise.
//!
//! A failed test keeps its folder, with the processes' logs and `history.txt`.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod bank;
mod benchmark;
mod checks;
mod history;
mod mirrors;
mod relay;
mod scenarios;
mod stage;
