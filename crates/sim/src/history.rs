//! What clients sent and got back. The checkers judge a run from this alone.
//!
//! The data is a set of *registers*. Each write raises a register's version by one and signs it
//! with the attempt's ID, so every reading names the write that it saw.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use baton_host::Instant;

/// Attempts are numbered from 1. Zero signs the registers' first versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AttemptId(pub u64);

impl AttemptId {
    pub const SETUP: Self = Self(0);
}

impl fmt::Display for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "attempt {}", self.0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Register {
    pub key: u64,
    pub version: u64,
    pub writer: AttemptId,
}

/// The registers that one statement saw. For a write, that is the version which it replaced.
#[derive(Clone, Debug)]
pub struct Reading {
    pub during: Range<Instant>,
    pub registers: Vec<Register>,
    /// Nobody else may write them until the attempt ends.
    pub locked: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub key: u64,
    /// Unknown if the reply was lost.
    pub version: Option<u64>,
}

/// A row outside the registers. Its ID is that of the attempt that added it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub table: &'static str,
    pub id: AttemptId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ending {
    /// No commit was sent, or it was refused.
    #[default]
    Aborted,
    /// A commit was sent, and there was no reply.
    Unknown,
    Acknowledged(Instant),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    InProgress,
    Committed,
    Aborted,
}

/// What a node said of an attempt, when asked.
#[derive(Clone, Debug)]
pub struct Answer {
    pub during: Range<Instant>,
    pub outcome: Outcome,
}

/// One try at one transaction.
#[derive(Clone, Debug, Default)]
pub struct Attempt {
    pub id: AttemptId,
    pub node: usize,
    pub isolation: Isolation,
    pub began: Instant,
    pub xid: Option<u64>,
    pub readings: Vec<Reading>,
    pub writes: Vec<Write>,
    pub added: Vec<Row>,
    pub removed: Vec<Row>,
    pub commit_sent: Option<Instant>,
    pub ending: Ending,
    pub answers: Vec<Answer>,
}

impl Attempt {
    /// When a client first learned that it had committed.
    pub fn acknowledged(&self) -> Option<Instant> {
        let answers = self.answers.iter().filter(|answer| answer.outcome == Outcome::Committed);
        let answered = answers.map(|answer| answer.during.end);
        match self.ending {
            Ending::Aborted => None,
            Ending::Unknown => answered.min(),
            Ending::Acknowledged(at) => answered.chain([at]).min(),
        }
    }

    pub fn changes_data(&self) -> bool {
        !self.writes.is_empty() || !self.added.is_empty()
    }
}

/// Values that a client drew and was shown, from a sequence that is ordered and one that is cached.
#[derive(Clone, Debug)]
pub struct Serial {
    pub ordered: u64,
    pub cached: u64,
    pub during: Range<Instant>,
}

/// A time for which a client heard nothing from a node.
#[derive(Clone, Debug)]
pub struct Silence {
    pub node: usize,
    pub during: Range<Instant>,
}

/// A fault that struck a healthy cluster alone, and left a majority together with storage.
#[derive(Clone, Debug)]
pub struct Outage {
    pub victims: Vec<usize>,
    pub during: Range<Instant>,
}

/// What the database held after every fault had healed and every client had stopped.
#[derive(Clone, Debug, Default)]
pub struct FinalState {
    pub registers: Vec<Register>,
    pub rows: BTreeSet<Row>,
}

/// What a restored database held.
#[derive(Clone, Debug)]
pub struct Restored {
    /// Its moment must lie in here.
    pub within: Range<Instant>,
    /// In order of key.
    pub registers: Vec<Register>,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub attempts: Vec<Attempt>,
    pub serials: Vec<Serial>,
    /// The writes that each listening session was told of, in order.
    pub heard: Vec<Vec<Register>>,
    /// The same for each consumer of the change feed.
    pub streamed: Vec<Vec<Register>>,
    pub silences: Vec<Silence>,
    pub outages: Vec<Outage>,
    /// Those whose victims could hear no other node from their first moment, and ran transactions.
    pub minorities: Vec<Outage>,
    /// The attempts whose connection a sound proxy has reset, which it may do only behind a commit.
    pub resets: Vec<AttemptId>,
    /// Times with no fault, in which no client holds its locks for long.
    pub calms: Vec<Range<Instant>>,
    /// Times for which two of three mirrors were out.
    pub blackouts: Vec<Range<Instant>>,
    pub restores: Vec<Restored>,
    pub last: FinalState,
}

impl History {
    pub fn begin(&mut self, node: usize, began: Instant) -> AttemptId {
        let id = AttemptId(self.attempts.len() as u64 + 1);
        self.attempts.push(Attempt { id, node, began, ..Attempt::default() });
        id
    }

    pub fn get(&self, id: AttemptId) -> Option<&Attempt> {
        self.attempts.get((id.0 as usize).checked_sub(1)?)
    }

    pub fn attempt(&mut self, id: AttemptId) -> &mut Attempt {
        &mut self.attempts[id.0 as usize - 1]
    }

    /// Whether the attempt must be in the data. If no client ever found out, its rows decide.
    pub fn committed(&self, attempt: &Attempt) -> bool {
        let undecided = attempt.ending == Ending::Unknown
            && attempt.answers.iter().all(|answer| answer.outcome == Outcome::InProgress);
        attempt.acknowledged().is_some()
            || undecided && attempt.added.iter().any(|row| self.last.rows.contains(row))
    }

    pub fn commits(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| self.committed(attempt))
    }

    /// Every register that an attempt saw and had not written itself.
    pub fn sightings(&self) -> impl Iterator<Item = (&Attempt, Register)> {
        self.attempts.iter().flat_map(|attempt| {
            let registers = attempt.readings.iter().flat_map(|reading| &reading.registers);
            registers.filter(|seen| seen.writer != attempt.id).map(move |seen| (attempt, *seen))
        })
    }
}
