//! Pass two for one block: its master gets the changes from the logs' readers, and applies them.

use std::sync::Arc;

use baton_host::rare;
use baton_locks::Replay;
use baton_model::{BlockId, Damage, LifeId, Version};
use baton_recovery::{Message, Replayed, Replaying, reader};
use baton_storage::Found;
use tokio::sync::mpsc;

use super::slices::Source;
use super::{Answer, Run};
use crate::Cache;

/// A block's changes are sent in parts of about this size.
const PART: usize = 256 << 10;
/// An answer of this size waits for its turn, and for the link to catch up. Hundreds may be wanted at
/// once, and together they can be all of the log.
const LONG_ANSWER: usize = 16 << 10;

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
        mut base: Replaying,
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
        while !base.is_done()
            && let Some(answer) = answers.recv().await
        {
            match answer? {
                Answer::Changes(part) => changes.extend_from_slice(&part),
                Answer::Page(page) => base.skip_to(page),
            }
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
        let tell = |message| self.tell(master, run.view.number, message);
        let send = |changes, is_last| tell(Message::Changes { ticket, changes, is_last });
        let followed = self.0.recovery.logs.get(log);
        let found = async {
            let whole = self.whole_log(log, &followed).await?;
            let source = match whole.has_shed() {
                true => self.find_shed_changes(log, &followed, whole, block, is_awaited).await?,
                false => Source::Whole,
            };
            Ok((whole, source))
        };
        let found = found.await;
        let index = match &found {
            Ok((whole, Source::Whole)) => whole,
            Ok((_, Source::Part(part))) => &part.index,
            Ok((_, Source::Page(page))) => {
                return tell(Message::Rebuilt { ticket, page: page.clone() });
            }
            Err(cause) => return send(Err(Damage::clone(cause)), true),
        };
        let (mut part, mut turn) = (Vec::new(), None);
        for change in index.changes(block, after) {
            if turn.is_none() && part.len() >= LONG_ANSWER {
                turn = Some(run.turns[&master].lock().await);
                self.catch_up_with(master).await;
            } else if part.len() >= PART {
                send(Ok(std::mem::take(&mut part).into()), false);
                self.catch_up_with(master).await;
            }
            change.encode(&mut part);
        }
        send(Ok(part.into()), true);
    }

    /// Lets a master take in what it has been sent, though it be this node.
    async fn catch_up_with(&self, master: LifeId) {
        if master == self.0.life.id() {
            baton_host::yield_now().await;
        } else {
            // The end of this life ends the task too.
            let _ = self.0.life.drained(master).await;
        }
    }
}
