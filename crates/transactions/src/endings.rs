//! The sessions behind a proxy that were told to end.
//!
//! A proxy may never hear of the end, and its tickets don't expire. So each ending is kept for good,
//! under the number that names its session on all nodes.

use crate::database::system::SEQUENCES;
use crate::errands::receipts::commit;
use crate::{Database, Need, Result};

/// In [`SEQUENCES`]. Those of sequences have eight bytes.
fn ending(session: u64) -> Vec<u8> {
    [&b"ended"[..], &session.to_be_bytes()].concat()
}

impl Database {
    /// Stores that these sessions must never be resumed.
    pub async fn store_endings(&self, sessions: &[u64]) -> Result<()> {
        let statement = self.0.own_statement();
        // Its commit record follows the endings in this life's log.
        statement.transaction().xid()?;
        // Ending a session may be the first step in making room on a full disk.
        let forest = self.0.forest().for_need(Need::Deletion);
        for &session in sessions {
            forest.put(SEQUENCES, &ending(session), &[]).await?;
            statement.transaction().connection().pace().await?;
        }
        commit(&statement).await
    }

    pub async fn has_stored_ending(&self, session: u64) -> Result<bool> {
        let key = ending(session);
        Ok(self.0.forest().read(SEQUENCES, &key).await?.get(&key).is_some())
    }
}
