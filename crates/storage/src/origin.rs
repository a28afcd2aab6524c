//! How a set of mirrors tells itself from the copies of the lone server that it grew from.
//!
//! A lone server may move while its nodes run, so a copy of its folder keeps the database's ID. A set
//! must not pass for such a copy, nor for another set that grew from one. So it takes a new ID when it
//! begins to grow, and remembers the lone server's past. Only a client or a folder that is part of that
//! past may follow it to the new ID.
//!
//! There is no I/O here.

use serde::{Deserialize, Serialize};

use crate::history::{History, Witness};
use crate::protocol::Report;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// The lone server's ID, which the nodes go on using among themselves.
    pub database: u64,
    /// Its runs, up to the one in which it began to grow.
    pub history: History,
    /// The number of its last decree.
    pub decree: u64,
    /// The addresses that it began to grow to.
    pub mirrors: Vec<String>,
}

impl Origin {
    /// Whether `witness` saw the lone server, and nothing that the set lacks.
    pub fn covers(&self, witness: &Witness) -> bool {
        self.history.has_run(witness) && self.history.contains(witness, self.history.last_start())
    }

    /// Whether the set holds all that the folder does which gave `report`.
    pub fn grew_from(&self, report: &Report) -> bool {
        report.decree.number <= self.decree
            && !self.history.is_passed_by(&report.history, report.witness.progress)
    }
}
