//! What `baton check` saves of a stream that has a lost block.

use std::ops::Bound;
use std::sync::Arc;

use baton_tree::{Lost, Tree};

use super::Position;
use super::store::{CHUNKS, Feed, LATEST, Label, POINTER, encode, open_chunk};
use crate::database::NodeState;
use crate::database::system::ROOT;
use crate::errands::receipts::commit;
use crate::{Direction, Error, Found, Need, Result, RowLock, Sight};

impl Feed {
    /// Copies the chunks that slots need, from the end back to the first that is lost. Returns the lowest position
    /// from which the copy can be read.
    async fn copy_stream(&self, new: Tree) -> Result<Position> {
        let (from, to) = (Bound::Included(vec![CHUNKS]), Bound::Unbounded);
        let mut chunks =
            self.statement.scan(self.tree, from, to, Direction::Backward, Sight::Snapshot);
        let (slowest, mut sound_from) = (self.slowest(&self.slots().await?), self.end());
        // Those whose first transactions begin in earlier chunks.
        let mut open = Vec::<Label>::new();
        while sound_from > slowest {
            let chunk = match chunks.next().await {
                Ok(Some(chunk)) => chunk,
                Err(error) if !self.transaction().node().is_of_a_lost_block(&error).await => {
                    return Err(error);
                }
                Ok(None) | Err(_) => break,
            };
            let label = open_chunk(chunk.value)?.0;
            self.transaction().put(new, chunk.key, chunk.value).await?;
            open.push(label);
            let whole = open.extract_if(.., |it| it.first >= label.start);
            sound_from = whole.map(|it| it.start).fold(sound_from, Ord::min);
        }
        Ok(sound_from)
    }
}

impl NodeState {
    /// Moves the feed to a new tree if its stream has a lost block, and loses the slots that have yet to pass that.
    /// The head and the slots must be readable.
    pub(crate) async fn drop_lost_stream(self: &Arc<Self>, lost: &Lost) -> Result<()> {
        match self.move_feed(lost, true).await {
            Err(Error::DiskFull) => self.move_feed(lost, false).await,
            outcome => outcome,
        }
    }

    async fn move_feed(self: &Arc<Self>, lost: &Lost, has_room_for_stream: bool) -> Result<()> {
        let statement = self.own_statement();
        let transaction = statement.transaction();
        let need = if has_room_for_stream { Need::Growth } else { Need::Vital };
        let _need = transaction.connection().declare_need(need);
        let Some(old) = transaction.feed_tree().await? else { return Ok(()) };
        if !self.forest().has_any(old, lost).await?
            || transaction.lock_feed_tree(RowLock::Update).await? != old
        {
            return Ok(());
        }
        let (feed, new) = (transaction.lock_feed().await?, transaction.create_system_tree().await?);
        let sound_from =
            if has_room_for_stream { feed.copy_stream(new).await? } else { feed.end() };
        feed.lose_those_before(sound_from).await?;
        let (to, all) = (Bound::Excluded(vec![CHUNKS]), Bound::Unbounded);
        let mut rows = feed.statement.scan(old, all, to, Direction::Forward, Sight::Snapshot);
        while let Some(row) = rows.next().await? {
            // Whoever waits for a row must not go on with the old one.
            if let Found::Row(last) = transaction.statement().lock(old, row.key, LATEST).await? {
                transaction.put(new, row.key, &last.value).await?;
                transaction.delete(old, row.key).await?;
            }
        }
        transaction.put(ROOT, POINTER, &encode(&new)).await?;
        transaction.drop_tree(old).await?;
        tracing::warn!("the change feed's stream is damaged, and is given up as far as that");
        commit(&statement).await
    }
}
