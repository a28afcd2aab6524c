//! Pass two for one block: its master gets the changes from the logs' readers, and applies them.

use std::sync::Arc;

use baton_host::rare;
use baton_locks::Replay;
use baton_model::{BlockId, Damage, LifeId, Version};
use baton_recovery::{Message, Replayed, Replaying, reader};
use baton_storage::Found;
use tokio::sync::mpsc;

use super::Run;
use crate::Cache;

/// A block's changes are sent in parts of about this size.
const PART: usize = 256 << 10;

impl Cache {
    pub(crate) fn start_replay(&self, replay: Replay) {
        rare!("recovery: a block is replayed");
        // The bucket is about to adopt a later view otherwise, which starts the replay again.
        let Some(run) = self.0.recovery.run_of(replay.view) else { return };
        self.spawn_in(&run.clone(), async move |cache: Self| {
            let Replay { block, view, image, history, is_awaited } = replay;
            let Some(stored) = cache.read_stored(block).await else { return };
            let stored = cache.or_stand_in(stored, image.as_ref()).await;
            let at_stake = stored.is_err().then(|| history.last_version());
            let result = match stored {
                Ok(Found { page, durable }) => {
                    let base = Replaying::new(page, image, history);
                    // A page that only one mirror has will do as a base, but frees no log or image.
                    let replayed = cache.replay(&run, block, base, is_awaited).await;
                    replayed.map(|replayed| Replayed { stored: durable, ..replayed })
                }
                Err(cause) => Err(cause),
            };
            match &result {
                Ok(replayed) => cache.0.recovery.note_replay(replayed),
                Err(cause) => cache.replay_failed(&run, block, at_stake, cause).await,
            }
            cache.latch_block(block, |shard| shard.bucket.replayed(block, view, result));
        });
    }

    async fn replay(
        &self,
        run: &Run,
        block: BlockId,
        base: Replaying,
        is_awaited: bool,
    ) -> Result<Replayed, Damage> {
        let ((logs, after), mut changes) = (base.wants(), Vec::new());
        // Storage held all of a retired log before the block was read from there.
        let logs = Vec::from_iter(logs.iter().filter(|log| run.view.unretired.contains(log)));
        let (sender, mut answers) = mpsc::unbounded_channel();
        for &log in logs {
            let reader = reader(&run.view, log).expect("a view has a member");
            let ticket = run.expect_changes(sender.clone());
            let wanted = Message::Wanted { ticket, log, block, after, is_awaited };
            self.tell(reader, run.view.number, wanted);
        }
        drop(sender);
        while let Some(part) = answers.recv().await {
            changes.extend_from_slice(&part?);
        }
        base.finish(&changes).map_err(Damage::of)
    }

    /// The reader's answer to [`Message::Wanted`].
    pub(super) async fn send_changes(
        self,
        run: Arc<Run>,
        (master, ticket): (LifeId, u64),
        log: LifeId,
        (block, after): (BlockId, Version),
        is_awaited: bool,
    ) {
        let send = |changes, is_last| {
            self.tell(master, run.view.number, Message::Changes { ticket, changes, is_last });
        };
        let mut part = Vec::new();
        let found = self.find_changes(log, (block, after), is_awaited, |change| {
            if part.len() >= PART {
                send(Ok(std::mem::take(&mut part).into()), false);
            }
            change.encode(&mut part);
        });
        send(found.await.map(|()| part.into()), true);
    }
}
