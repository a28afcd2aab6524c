//! Timestamps, commit records, and how anyone learns a transaction's outcome.

pub mod certify;
pub mod debts;
#[cfg(test)]
mod exhaustive;
pub mod horizon;
pub mod knowledge;
pub mod outcomes;
pub mod past;
pub mod pipeline;
pub mod queue;
pub mod quorum;
pub mod status;
pub mod writers;
