//! The feed's part in a purge: it keeps nothing that every slot has passed.

use std::sync::Arc;

use baton_tree::Tree;

use super::Position;
use super::store::{Feed, Stamp, afresh, open_chunk, pack, unpack};
use crate::database::NodeState;
use crate::errands::receipts::commit;
use crate::spans::Span;
use crate::{Database, Error, Need, Result};

impl Feed {
    /// Zeroes the records of the transactions before a position, in the chunks that they share with later ones.
    /// Their stamps stay, since readers pass from each to the next.
    async fn blank_before(&self, position: Position) -> Result<()> {
        let (mut next, mut stamp) = (self.start_before(position).await?, Vec::new());
        let (mut chunks, mut is_done) = (self.chunks(next), false);
        while !is_done && let Some(chunk) = chunks.next().await? {
            let (label, packed) = open_chunk(chunk.value)?;
            let (mut bytes, mut has_changed) = (unpack(packed)?, false);
            for (at, byte) in (label.start..).zip(&mut bytes) {
                if at < next {
                    has_changed |= std::mem::take(byte) != 0;
                    continue;
                }
                stamp.push(*byte);
                if stamp.len() == Stamp::BYTES {
                    let whole = Stamp::from_bytes(&std::mem::take(&mut stamp));
                    (next, is_done) = (whole.end(), whole.commit >= position);
                }
                if is_done {
                    break;
                }
            }
            if has_changed {
                self.transaction().put(self.tree, chunk.key, &pack(label, &bytes)?).await?;
            }
            baton_host::yield_now().await;
        }
        Ok(())
    }
}

impl NodeState {
    /// Returns the feed's tree, whose old versions are still to be wiped.
    pub(crate) async fn purge_feed(self: &Arc<Self>) -> Result<Option<Tree>> {
        // Another purge may make any of its snapshots too old.
        afresh(async || self.try_to_purge_feed().await).await
    }

    async fn try_to_purge_feed(self: &Arc<Self>) -> Result<Option<Tree>> {
        if self.own_statement().transaction().feed_tree().await?.is_none() {
            return Ok(None);
        }
        self.disown_spent_notes().await?;
        let list = async |feed: &mut Feed| Ok((feed.head.sealed, feed.trees_of_notes().await?));
        let (sealed, trees) = Database(self.clone()).seal_and(list).await?;
        for (_, tree) in trees {
            // Rounds read these as of the past, so they must keep their history. Only rows that never committed go.
            let scrub = async {
                self.remove_notes(tree, sealed).await?;
                self.tidy_span(&Span::new(tree, &[], None), async || ()).await?;
                Ok(self.forest().scrub_leaves(tree).await?)
            };
            match scrub.await {
                Ok(()) | Err(Error::TreeDropped) => {}
                Err(error) => return Err(error),
            }
        }
        loop {
            let statement = self.own_statement();
            let _need = statement.transaction().connection().declare_need(Need::Vital);
            let feed = statement.transaction().lock_feed().await?;
            let slowest = feed.slowest(&feed.slots().await?);
            let is_done = feed.free_before(slowest).await?;
            if is_done {
                feed.blank_before(slowest).await?;
            }
            commit(&statement).await?;
            if is_done {
                return Ok(Some(feed.tree));
            }
        }
    }
}
