//! Membership on simulated machines, with the real storage server.

mod churn;
mod crashes;
mod cuts;
mod harness;
mod joins;
mod levels;
mod rest;
