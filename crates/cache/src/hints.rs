//! Renews copies that serve only as hints, such as those of a tree's inner blocks.
//!
//! Every node wants a busy parent after each split. If each took a shared lock, they would queue
//! for it one by one, and the next split would have to take all those locks back. A hint needs no
//! lock, so its holder sends a copy to all who ask at once, and goes on changing the block.

use std::sync::Arc;
use std::time::Duration;

use baton_host::rare;
use baton_model::{BlockId, HashMap};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::{Cache, CacheError};

/// Nobody repeats a question that was lost with a node or an epoch. A lock is taken instead, once a look
/// has found a new view. Without one the answer is probably just late, and locks would make that worse.
const LOOK: Duration = Duration::from_millis(100);
const MOST_LOOKS: usize = 10;

/// The blocks that have been asked about, each with whether a copy came.
#[derive(Default)]
pub(crate) struct Renewals(Mutex<HashMap<BlockId, Arc<SetOnce<bool>>>>);

impl Renewals {
    pub(crate) fn end(&self, id: BlockId, has_come: bool) {
        if let Some(renewal) = self.0.lock().remove(&id) {
            let _only_once = renewal.set(has_come);
        }
    }
}

impl Cache {
    /// Makes [`Self::try_read_hint`] give a copy that is at most about a round trip old.
    pub async fn renew_hint(&self, id: BlockId) -> Result<(), CacheError> {
        if self.mode(id).is_none() {
            self.make_room(id, crate::Mode::Shared).await?;
            let (renewal, is_new) = {
                let mut renewals = self.0.renewals.0.lock();
                let is_new = !renewals.contains_key(&id);
                (renewals.entry(id).or_default().clone(), is_new)
            };
            if is_new {
                self.latch_block(id, |shard| shard.bucket.ask_for_hint(id));
            }
            match self.answer_to(&renewal).await {
                Some(true) => return Ok(()),
                Some(false) => {}
                None => {
                    rare!("a request for a hint is lost");
                    self.0.renewals.end(id, false);
                }
            }
        }
        self.read_shared(id).await?;
        self.read_hint(id).await.map(drop)
    }

    async fn answer_to(&self, renewal: &SetOnce<bool>) -> Option<bool> {
        let view = self.0.life.view().number;
        for _ in 0..MOST_LOOKS {
            let answer = baton_host::timeout(LOOK, renewal.wait()).await.ok();
            if answer.is_some() || self.0.life.view().number != view {
                return answer.copied();
            }
        }
        None
    }
}
