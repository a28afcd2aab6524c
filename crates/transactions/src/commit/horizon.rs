//! The horizon: a timestamp that no snapshot on any node is below.
//!
//! Members tell each other their oldest snapshots. The horizon decides only when old versions go.
//! If it is too high, as for a snapshot past its age limit or on a node that is just joining, the
//! marks of rule 21 turn that into a retryable error.

use std::sync::atomic::{AtomicU64, Ordering};

use baton_model::{HashMap, LifeId, Timestamp};
use parking_lot::Mutex;

use crate::Result;
use crate::database::NodeState;
use crate::peers::Message;

#[derive(Default)]
pub struct Horizon {
    at: AtomicU64,
    oldest: Mutex<HashMap<LifeId, Timestamp>>,
}

impl Horizon {
    pub fn get(&self) -> Timestamp {
        Timestamp(self.at.load(Ordering::Acquire))
    }

    pub fn hear(&self, member: LifeId, oldest: Timestamp) {
        self.oldest.lock().insert(member, oldest);
    }
}

impl NodeState {
    /// Gossips and advances the horizon until the life ends. An idle cluster falls silent.
    pub async fn advance_horizon(&self) -> Result<()> {
        let mut told = None;
        loop {
            let view = self.life.view();
            let (oldest, latest) = self.pipeline.bounds(self.config.max_snapshot_age);
            if told.replace((view.number, oldest, latest)) != Some((view.number, oldest, latest)) {
                let others = view.lives().filter(|&life| life != self.id);
                others.for_each(|life| self.tell(life, &Message::Horizon { oldest, latest }));
            }
            {
                let mut heard = self.horizon.oldest.lock();
                heard.insert(self.id, oldest);
                heard.retain(|&life, _| !view.fences(life));
                let all = view.lives().map(|life| heard.get(&life).copied().unwrap_or_default());
                self.horizon.at.fetch_max(all.min().unwrap_or_default().0, Ordering::Release);
            }
            baton_host::sleep(self.config.gossip_period).await;
        }
    }
}
