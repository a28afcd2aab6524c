//! The rows that the tables start with, as `scripts/ferrowing/` makes them in SQL.

use crate::options::Size;

/// The start of 2020, in microseconds since that of 2000.
pub const BEGINNING: i64 = 7305 * 86_400 * 1_000_000;

/// A ledger entry of `history.sql`.
pub struct HistoryEntry {
    pub id: i64,
    pub payer: i64,
    pub payee: i64,
    pub amount: i64,
    /// In microseconds since the start of 2000.
    pub created_at: i64,
}

impl HistoryEntry {
    /// Rounds count from 0.
    pub fn of(size: Size, round: i64, payer: i64) -> Self {
        let id = round * size.accounts + payer;
        let payee = (payer + round) % size.accounts + 1;
        Self { id, payer, payee, amount: 50_000 + round, created_at: BEGINNING + id }
    }
}
