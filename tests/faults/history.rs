//! What clients sent and what they were told. Times count from the start of the test.

use std::time::Duration;

/// One account as some statement showed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub id: i64,
    /// Every transfer adds one to this, so it numbers the account's versions.
    pub changes: i64,
    pub balance: i64,
    /// The receipt of the transfer that made this version.
    pub writer: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    Aborted,
}

/// One attempt at a transaction that inserts a receipt, and may move money.
#[derive(Clone, Debug)]
pub struct Write {
    pub receipt: i64,
    pub client: usize,
    pub node: usize,
    pub xid: Option<i128>,
    /// Each update's change of balance, and the row that it returned.
    pub updates: Vec<(i64, Account)>,
    pub began: Duration,
    pub commit_sent: Option<Duration>,
    /// When the node answered, or the client gave it up.
    pub ended: Duration,
    /// Whether the connection was lost with the commit unanswered.
    pub was_looked_up: bool,
    pub outcome: Outcome,
    /// When the client knew the outcome.
    pub known: Duration,
}

/// A read of one whole group of accounts in one snapshot.
#[derive(Clone, Debug)]
pub struct Read {
    pub node: usize,
    pub group: i64,
    pub began: Duration,
    pub ended: Duration,
    pub accounts: Vec<Account>,
}

/// A connection that failed, or stayed silent for longer than its client would wait.
#[derive(Clone, Debug)]
pub struct Loss {
    pub client: usize,
    pub node: usize,
    pub at: Duration,
    pub cause: String,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    pub losses: Vec<Loss>,
    /// Errors that no fault of the cluster may cause.
    pub forbidden: Vec<String>,
}

/// The database after the clients have stopped.
#[derive(Clone, Debug, Default)]
pub struct Ending {
    pub accounts: Vec<Account>,
    pub receipts: Vec<i64>,
    /// Transaction IDs, and what some node now says of each.
    pub outcomes: Vec<(i128, Outcome)>,
}
