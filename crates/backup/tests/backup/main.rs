//! Backups of simulated clusters under load and faults, judged by what their restores hold.

mod books;
mod epochs;
mod faults;
mod spread;
mod stage;
mod stalls;
