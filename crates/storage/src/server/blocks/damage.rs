//! The blocks that have been found damaged, until a write replaces them.

use std::collections::BTreeMap;

use baton_model::BlockId;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// How many are listed at a time. Any more are found again later.
const MAX_DAMAGED: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Found,
    /// A repair may take the block back to a lower version, so nobody is told of the lost one.
    Repairing,
}

#[derive(Default)]
pub struct Damage {
    blocks: Mutex<BTreeMap<BlockId, State>>,
    found: Notify,
}

impl Damage {
    /// Lists a block, and says whether that is news.
    pub(super) fn note(&self, id: BlockId) -> bool {
        let mut blocks = self.blocks.lock();
        let is_news = blocks.len() < MAX_DAMAGED && !blocks.contains_key(&id);
        if is_news {
            blocks.insert(id, State::Found);
            self.found.notify_waiters();
        }
        is_news
    }

    pub fn has(&self, id: BlockId) -> bool {
        self.blocks.lock().contains_key(&id)
    }

    pub async fn until_any(&self) {
        baton_host::until_true(&self.found, || !self.blocks.lock().is_empty()).await;
    }

    pub fn listed(&self) -> Vec<BlockId> {
        self.blocks.lock().keys().copied().collect()
    }

    /// Forgets some of the blocks that a repair has `tried` in vain, if they keep others off the list.
    pub fn make_room(&self, tried: &[BlockId]) {
        let mut blocks = self.blocks.lock();
        if blocks.len() == MAX_DAMAGED && !baton_host::planted!("lost-blocks-fill-the-list") {
            for id in tried.iter().filter(|_| baton_host::random_u64().is_multiple_of(2)) {
                if blocks.get(id) == Some(&State::Found) {
                    blocks.remove(id);
                }
            }
        }
    }

    /// Returns those of `ids` that are still listed.
    pub fn begin_repair(&self, ids: &[BlockId]) -> Vec<BlockId> {
        let mut blocks = self.blocks.lock();
        let begin =
            |id: &BlockId| blocks.get_mut(id).map(|state| *state = State::Repairing).is_some();
        ids.iter().copied().filter(begin).collect()
    }

    pub(super) fn is_repairing(&self, id: BlockId) -> bool {
        self.blocks.lock().get(&id) == Some(&State::Repairing)
    }

    /// A client is being answered on the strength of the recorded version. The repair that is under
    /// way may have fetched something older, so it must start again.
    pub(super) fn relied_on(&self, id: BlockId) {
        self.blocks.lock().entry(id).and_modify(|state| *state = State::Found);
    }

    pub(super) fn replaced(&self, ids: impl Iterator<Item = BlockId>) {
        let mut blocks = self.blocks.lock();
        for id in ids {
            blocks.remove(&id);
        }
    }
}
