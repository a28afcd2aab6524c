//! What storage tells membership: the view, who asks to join, and whom it hears from.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{Levels, LifeId, NodeId, View};
use serde::{Deserialize, Serialize};

/// A process that asks to be admitted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Joiner {
    pub node: NodeId,
    /// Becomes the member's token. Storage forgets the request once a view holds this token.
    pub token: u64,
    pub sql: String,
    pub peer: String,
    pub levels: Levels,
}

impl Joiner {
    pub(crate) fn is_admitted_by(&self, view: &View) -> bool {
        view.members.iter().any(|member| (member.node, member.token) == (self.node, self.token))
    }
}

/// Everything that a decision on the next view rests on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub view: Arc<View>,
    /// In order of node ID, then token.
    pub joiners: Vec<Joiner>,
}

/// The answer to a compare-and-swap of the view.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Swap {
    /// The proposed view is durable, and the lives that it leaves out are fenced.
    Installed,
    /// The view or the joiners are no longer those that the proposal was decided on.
    Outdated(Roster),
}

/// How well storage hears one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub life: LifeId,
    /// Whether its last heartbeat came over a connection that has since closed.
    pub closed: bool,
    /// Since its last heartbeat, its admission or the server's start, whichever came last.
    pub silent_for: Duration,
}
