//! What each process tells every other, on a timer and whenever its opinion changes.

use std::time::Duration;

use baton_model::{LifeId, NodeId, ViewNumber};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// Rises with each heartbeat of a process, so that a late one can't undo a newer one.
    pub sequence: u64,
    /// For how long storage has been answering without a hiccup, if it is now.
    pub storage_for: Option<Duration>,
    /// The locks in an average bucket that the sender masters.
    pub bucket_locks: usize,
    pub opinion: Opinion,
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
    /// The members that the sender itself has lost.
    pub lost: Vec<LifeId>,
    /// The members whose eviction the sender consents to.
    pub evict: Vec<LifeId>,
}
