//! What each process tells every other, on a timer and whenever its opinion changes.

use std::time::Duration;

use baton_model::{LifeId, NodeId, View, ViewNumber};
use serde::{Deserialize, Serialize};

use super::sickness::Sickness;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// Rises with each heartbeat of a process, so that a late one can't undo a newer one.
    pub sequence: u64,
    /// Counts the heartbeats that are sent to all on the timer, so that a receiver can tell what it
    /// missed.
    pub beat: u64,
    /// For how much longer the sender beats to all, and expects the same.
    pub alert_for: Duration,
    /// For how long storage has been answering without a hiccup, if it is now.
    pub storage_for: Option<Duration>,
    /// The locks in an average bucket that the sender masters.
    pub bucket_locks: usize,
    pub condition: Condition,
    pub opinion: Opinion,
}

impl Heartbeat {
    pub fn is_member_of(&self, view: &View) -> bool {
        view.members.iter().any(|member| member.token == self.opinion.token)
    }
}

/// How well the sender works. A change in it waits for the next beat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Condition {
    pub symptom: Option<Sickness>,
    /// What the sender has now, or has stepped out for.
    pub sickness: Option<Sickness>,
    /// How many appends it has made to show a peer that storage works.
    pub test_appends: u64,
    /// The gaps in the recent heartbeats of each node that has any.
    pub gaps: Vec<(NodeId, u8)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Opinion {
    pub node: NodeId,
    /// Names the sender's present or next life. It changes the moment a life ends.
    pub token: u64,
    /// The sender's `--peer` address.
    pub peer: String,
    pub view: ViewNumber,
    /// The tokens of the processes that the sender can work with.
    pub reaches: Vec<u64>,
    /// The tokens of the members that the sender, which asks to join, hears and can't connect to.
    pub unreachable: Vec<u64>,
    /// The members that the sender itself has lost.
    pub lost: Vec<LifeId>,
    /// The members whose eviction the sender consents to.
    pub evict: Vec<LifeId>,
}

impl Opinion {
    /// A joiner says so of a member only once it has also tried to connect to it.
    pub fn has_heard(&self, token: u64) -> bool {
        self.reaches.contains(&token) || self.unreachable.contains(&token)
    }
}
