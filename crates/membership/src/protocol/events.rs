//! What the machine takes in, and what it asks for.

use std::sync::Arc;

use baton_model::{LifeId, NodeId, View};
use baton_storage::{Contact, Joiner, Roster};
use baton_wire::Path;

use super::detector::LinkState;
use super::health::{PathTests, Vitals};
use super::heartbeat::Heartbeat;
use super::sickness::Sickness;

/// Why a life ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EndReason {
    #[error("the other nodes evicted it")]
    Evicted,
    #[error("it could not reach half of the nodes")]
    Minority,
    #[error("it could not reach storage while others could")]
    NoStorage,
    #[error("it could reach neither storage nor most of the nodes")]
    CutOff,
    #[error("it is sick: {0}")]
    Sick(Sickness),
    #[error("it left the cluster")]
    Left,
    #[error("{0}")]
    GaveUp(String),
}

#[derive(Debug)]
pub(crate) enum Event {
    /// The time of [`super::Machine::wake_at`] has come.
    Timer,
    Heartbeat(Heartbeat),
    Roster(Roster),
    /// Storage has answered [`Effect::AskContacts`].
    Contacts(Vec<Contact>),
    SwapFinished,
    Probed {
        token: u64,
        path: Path,
    },
    Vitals(Vitals),
    /// An echo over the link to this member is overdue.
    LinkIsLate(LifeId),
    JoinerProbed {
        token: u64,
        works: bool,
    },
    PathsTested(PathTests),
    LogTested,
    Link {
        own: LifeId,
        to: LifeId,
        state: LinkState,
    },
    /// The node wants a life.
    Join,
    End(LifeId, EndReason),
    Retire(Vec<LifeId>),
    BucketLocks(usize),
}

#[derive(Debug)]
pub(crate) enum Effect {
    Send {
        heartbeat: Heartbeat,
        to: Vec<String>,
    },
    AskContacts,
    AskToJoin(Option<Joiner>),
    /// Try a connection to a member, and answer with [`Event::Probed`].
    Probe {
        token: u64,
        peer: String,
    },
    /// Try a connection to a joiner, and answer with [`Event::JoinerProbed`].
    ProbeJoiner {
        token: u64,
        peer: String,
    },
    /// A joiner answers connections, and has long been unheard.
    HeartbeatsBlocked {
        node: NodeId,
        peer: String,
    },
    /// Send large packets to these members, and answer with [`Event::PathsTested`].
    TestPaths {
        peers: Vec<String>,
        storage_too: bool,
    },
    /// Append to this life's log, and answer with [`Event::LogTested`].
    TestLog,
    Swap {
        next: View,
        joiners: Vec<Joiner>,
    },
    Admitted(LifeId, Arc<View>),
    Ended(EndReason),
    /// A running member has this process's node ID.
    IdTaken {
        peer: String,
    },
}
