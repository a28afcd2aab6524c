//! What one operation knows of the transactions whose intents it meets.
//!
//! A pinned leaf can't wait for an answer, so an operation looks up what it can without waiting,
//! lets go, learns the rest, and comes back.

use baton_model::{HashMap, HashSet, Timestamp};
use futures::future::try_join_all;

use crate::commit::outcomes::Verdict;
use crate::commit::pipeline::{Dependency, Ticket};
use crate::commit::status::{Inquiry, Report};
use crate::commit::writers::Phase;
use crate::database::NodeState;
use crate::{Result, Xid};

/// Stands for "now" where a snapshot's timestamp is expected.
pub const LATEST: Timestamp = Timestamp(u64::MAX);

const MAX_REMEMBERED: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The operation's own transaction.
    Own,
    /// It had not committed as of the operation's timestamp.
    Open,
    /// It is this node's, and its commit record is not in the log yet, so it can't be stamped.
    ///
    /// With no timestamp, it will get a higher one than any that this node has been given: the
    /// pipeline sets every timestamp of a batch before it hands any out.
    Queued(Ticket, Option<Timestamp>),
    Committed(Timestamp),
    /// At this timestamp or an earlier one, which has been forgotten.
    CommittedBy(Timestamp),
    Aborted,
    /// It takes a wait to find out.
    Unknown,
}

impl Standing {
    /// Whether its locks are void.
    pub fn has_let_go(self) -> bool {
        !matches!(self, Self::Own | Self::Open | Self::Unknown)
    }

    /// What must be durable before anything that it wrote is shown (rule 18).
    pub fn dependency(self) -> Dependency {
        match self {
            Self::Committed(at) => Dependency { at, ..Dependency::default() },
            Self::Queued(ticket, _) => Dependency { ticket, ..Dependency::default() },
            _ => Dependency::default(),
        }
    }

    /// That of its commit, or a bound on it. One that is still to come counts as [`LATEST`].
    pub fn timestamp(self) -> Option<Timestamp> {
        match self {
            Self::Committed(at) | Self::CommittedBy(at) => Some(at),
            Self::Queued(_, at) => Some(at.unwrap_or(LATEST)),
            _ => None,
        }
    }

    pub fn is_committed(self) -> bool {
        self.has_let_go() && self != Self::Aborted
    }
}

impl From<Report> for Standing {
    fn from(report: Report) -> Self {
        match report {
            Report::Open { .. } | Report::Group { .. } => Self::Open,
            Report::Ended(Verdict::Committed(at)) => Self::Committed(at),
            Report::Ended(Verdict::CommittedBy(bound)) => Self::CommittedBy(bound),
            Report::Ended(Verdict::Aborted) => Self::Aborted,
        }
    }
}

impl NodeState {
    /// What this node's memory tells a reader at `as_of`.
    pub fn standing(&self, xid: Xid, as_of: Timestamp) -> Standing {
        match self.writers.phase(xid) {
            None => Standing::Unknown,
            Some(Phase::Certifying(Some(at))) if at < as_of && as_of != LATEST => Standing::Unknown,
            Some(Phase::Running | Phase::Away | Phase::Certifying(_)) => Standing::Open,
            Some(Phase::Queued(ticket, at)) => Standing::Queued(ticket, at),
            Some(Phase::Logged(at)) => Standing::Committed(at),
            Some(Phase::Ended(verdict)) => Report::Ended(verdict).into(),
        }
    }
}

/// It gives the same answer about a transaction until told to forget it.
pub struct Knowledge {
    pub as_of: Timestamp,
    known: HashMap<Xid, Standing>,
    /// How many of the answers were commits.
    commits: u64,
    /// It serves an [early](crate::early) read, and so knows only what no later snapshot would change.
    pub is_early: bool,
}

impl Knowledge {
    pub fn new(as_of: Timestamp) -> Self {
        Self { as_of, known: HashMap::default(), commits: 0, is_early: false }
    }

    pub fn look(&mut self, node: &NodeState, own: Option<Xid>, xid: Xid) -> Standing {
        if own == Some(xid) {
            return Standing::Own;
        }
        if let Some(&standing) = self.known.get(&xid) {
            return standing;
        }
        let standing = match self.is_early {
            true => node.lasting_standing(xid, self.as_of),
            false => node.standing(xid, self.as_of),
        };
        self.note(xid, standing);
        standing
    }

    pub fn note(&mut self, xid: Xid, standing: Standing) {
        self.commits += u64::from(standing.is_committed());
        self.known.insert(xid, standing);
    }

    /// The transactions that [`Self::look`] has called unknown.
    fn unknown(&self) -> impl Iterator<Item = Xid> {
        self.known
            .iter()
            .filter(|(_, standing)| **standing == Standing::Unknown)
            .map(|(&xid, _)| xid)
    }

    /// Finds out about all of those at once, with one question to each of their lives.
    pub async fn learn(&mut self, node: &NodeState) -> Result<()> {
        let (inquiry, mut unknown) = (Inquiry::AsOf(self.as_of), Vec::from_iter(self.unknown()));
        unknown.sort_unstable();
        let by_life = unknown.chunk_by(|a, b| a.life() == b.life());
        let answers = try_join_all(by_life.map(|xids| node.inquire_all(xids, inquiry))).await?;
        for (&xid, report) in unknown.iter().zip(answers.into_iter().flat_map(|it| it.reports)) {
            self.note(xid, report.into());
        }
        Ok(())
    }

    /// Grows whenever a commit is learned of.
    pub fn commits(&self) -> u64 {
        self.commits
    }

    pub fn forget(&mut self, xid: Xid) {
        self.known.remove(&xid);
    }

    /// Leaves the unknown transactions that are not `needed` out of the next [`Self::learn`].
    pub fn ask_only(&mut self, needed: impl Iterator<Item = Xid>) {
        let needed: HashSet<_> = needed.collect();
        self.known.retain(|xid, standing| *standing != Standing::Unknown || needed.contains(xid));
    }

    /// Forgets what is free to look up again and may have changed.
    pub fn refresh(&mut self, node: &NodeState) {
        self.known.retain(|xid, standing| match standing {
            Standing::Unknown | Standing::Queued(..) => false,
            Standing::Open => xid.life() != node.id,
            _ => true,
        });
    }

    /// Bounds the memory of a long operation. Call it between leaves.
    pub fn trim(&mut self) {
        if self.known.len() > MAX_REMEMBERED {
            self.known.clear();
        }
    }
}
