//! The `baton` program as an operator uses it: real processes, sockets and files.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod backup;
mod bank;
mod bucket;
mod built_ins;
mod day_to_day;
mod errors;
mod formats;
mod generate;
mod generated;
mod harness;
mod huge_rows;
mod leftovers;
mod long_jobs;
mod memory;
mod monitoring;
mod moves;
mod nodes;
mod revised;
mod rolling;
mod secrets;
mod security;
mod signals;
mod spread;
mod up;
mod upgrade;
