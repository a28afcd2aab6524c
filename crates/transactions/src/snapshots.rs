//! Transactions that read at a snapshot which another has taken, perhaps on another node.

use baton_model::Timestamp;

use crate::peers::{Message, Question};
use crate::{Result, Transaction};

impl Transaction {
    /// Gives a transaction above read committed its one snapshot. This node must have taken a later
    /// one, so that it knows the times of all its own commits up to `at`.
    pub(crate) fn read_as_of(&self, at: Timestamp) {
        self.connection().show_snapshot(at);
        self.0.snapshot.replace(Some(self.node().pipeline.hold_horizon_at(at)));
    }

    /// Call it before the first read. If whoever took the snapshot still holds it when this returns,
    /// every member keeps its row versions until this transaction ends too.
    pub async fn import_snapshot(&self, at: Timestamp) -> Result<()> {
        let (connection, node) = (self.connection(), self.node());
        self.take_snapshot().await?;
        self.read_as_of(at);
        let (oldest, latest) = node.pipeline.bounds(node.config.max_snapshot_age);
        for member in node.life.view().lives().filter(|&life| life != node.id) {
            node.tell(member, &Message::Horizon { oldest, latest });
        }
        // Messages arrive in order (rule 6).
        connection.interruptible(node.ask_all(Question::HasView)).await?
    }
}
