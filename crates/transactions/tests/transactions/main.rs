//! Transactions on simulated clusters with tiny blocks, as stories and as random runs.

mod additions;
mod annex;
mod blankets;
mod commit_waits;
mod crowds;
mod errands;
mod faults;
mod full_cells;
mod harness;
mod isolation;
mod latest;
mod lines;
mod lock_groups;
mod minority;
mod model;
mod notifications;
mod posts;
mod row_locks;
mod seals;
mod sequences;
mod skipping;
mod space;
mod table_locks;
mod torture;
mod turns;
