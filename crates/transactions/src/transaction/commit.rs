//! What a transaction does between its last statement and its place in the log, and after that.

use std::sync::Arc;

use super::Transaction;
use crate::commit::debts::Event;
use crate::commit::writers::Writer;
use crate::spans::Writes;
use crate::{CommitError, Error, Result};

impl Transaction {
    /// On success it has done [`Connection::confirm`]'s job too.
    pub async fn commit(&self) -> Result<(), CommitError> {
        let result = self.try_commit().await;
        self.0.end();
        result
    }

    async fn try_commit(&self) -> Result<(), CommitError> {
        self.check_running()?;
        let connection = self.connection();
        let Some(writer) = self.0.writer.get() else {
            return Ok(connection.interruptible(connection.confirm()).await??);
        };
        Box::pin(self.store_commit(writer)).await
    }

    async fn store_commit(&self, writer: &Arc<Writer>) -> Result<(), CommitError> {
        let (node, connection) = (self.node(), self.connection());
        // One that has only taken an ID has had no turn yet, and its commit record needs room too.
        if let Some(turn) = node.cache.charge(&self.0.logged, 0) {
            Box::pin(connection.interruptible(node.cache.wait_for_turn(turn)))
                .await?
                .map_err(Error::from)?;
        }
        let (has_note, note) = (self.0.note.borrow().is_some(), self.extent_of_note());
        let _notebook = if has_note { Some(Box::pin(self.finish_note()).await?) } else { None };
        self.settle_posts(None, None).await?;
        if self.0.posts.borrow().are_any_under_way()
            && !baton_host::planted!("rule-24-commit-before-a-posts-answer")
        {
            Box::pin(self.await_posts()).await?;
        }
        let (reads, notifies) = (self.0.reads.take().0, self.0.notifying.borrow().is_some());
        if (!reads.is_empty() || self.0.has_outdated_read.get())
            && self.0.has_changed_shared_rows.get()
            && !baton_host::planted!("serializable-reads-not-checked")
        {
            match notifies {
                true => Box::pin(self.certify_in_turn(writer, reads)).await?,
                false => Box::pin(self.certify(writer, reads)).await?,
            }
        } else if notifies && !baton_host::planted!("notifications-durable-in-any-order") {
            Box::pin(self.lock_order_of_notifications()).await?;
        }
        let writes = Writes {
            lingers: connection.0.leaves.borrow_mut().hand_to_commit(),
            ..self.0.writes.take()
        };
        let (at, writes) = node.pipeline.commit(writer.clone(), writes).await?;
        has_note.then(|| node.feed.note_commit(at, note.length));
        // It has committed, whatever becomes of its stamps.
        let _ = node.life.until_ended(writes.stamp(node, at)).await;
        connection.note(Event::Commit);
        for (_, id) in self.0.dropped_sequences.take() {
            node.sequences.forget(id);
            node.sweeper.remove_sequence(id);
        }
        Ok(())
    }
}
