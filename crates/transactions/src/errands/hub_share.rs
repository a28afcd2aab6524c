//! Sizes the hub to what its node can serve. It does no I/O, and no answer depends on it.
//!
//! A larger hub spares more pairs of hot leaves their moves, but its node then runs more of all
//! transactions. One that is too large for its node has nearly every client waiting at its door, while
//! the other nodes stand idle. So the planner weighs that queue against the waits for blocks, which a
//! smaller hub would lengthen (journal/placement.md).

use std::time::Duration;

use baton_model::LifeId;
use serde::{Deserialize, Serialize};

/// Even a hub with time to spare takes no more, since each of its errands costs its link a leaf each way.
const LARGEST: f32 = 0.15;
const SMALLEST: f32 = 0.005;
/// A queue of fewer transactions than this, on average over a period, is only a burst.
const SHORT_QUEUE: f32 = 8.0;

/// The factors by which the share changes in one period. It shrinks gently, because the errands that are
/// queued at the hub still run there, and take back the leaves that it has given up. It grows slowly when the hub merely has time,
/// since it then goes on growing until a queue forms.
const WHEN_OVERLOADED: f32 = 0.92;
const WHEN_IDLE: f32 = 1.02;
const WHEN_STALLED: f32 = 1.2;

/// What one member's transactions, and the errands that it ran, have waited for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// For their turns to start.
    pub admission: Duration,
    pub blocks: Duration,
    pub locks: Duration,
    /// For ticks and commits.
    pub storage: Duration,
}

impl Load {
    #[must_use]
    pub fn since(self, earlier: Self) -> Self {
        Self {
            admission: self.admission.saturating_sub(earlier.admission),
            blocks: self.blocks.saturating_sub(earlier.blocks),
            locks: self.locks.saturating_sub(earlier.locks),
            storage: self.storage.saturating_sub(earlier.storage),
        }
    }
}

/// The hub is full once its leaves are in this share of all uses.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HubShare(pub f32);

impl Default for HubShare {
    fn default() -> Self {
        Self(LARGEST)
    }
}

impl HubShare {
    /// Takes one period's loads. A member that was idle has none.
    pub fn adjust(&mut self, hub: Option<LifeId>, loads: &[(LifeId, Load)], period: Duration) {
        let own = loads.iter().find(|it| Some(it.0) == hub).map(|it| it.1).unwrap_or_default();
        let others = || loads.iter().filter(|it| Some(it.0) != hub).map(|it| it.1.admission);
        let usual_queue = others().sum::<Duration>() / others().count().max(1) as u32;
        let for_blocks = loads.iter().map(|it| it.1.blocks).sum::<Duration>();
        let tolerable = period.mul_f32(SHORT_QUEUE) + 2 * usual_queue + for_blocks;
        // A fetch takes about as long as a commit, however slow the network or busy the node. If the hub
        // waits much longer for leaves and rows, its queue is for those, and to give it fewer would make
        // the queue longer still.
        let is_stalled = own.blocks + own.locks > 2 * own.storage;
        let factor = match own.admission {
            _ if is_stalled => WHEN_STALLED,
            queue if queue > tolerable => WHEN_OVERLOADED,
            queue if queue > tolerable / 2 => 1.0,
            _ => WHEN_IDLE,
        };
        self.0 = (self.0 * factor).clamp(SMALLEST, LARGEST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(250);

    /// The numbers of transactions that wait for admission, for blocks and for storage.
    fn load([admission, blocks, storage]: [u32; 3]) -> Load {
        let (admission, blocks, storage) = (PERIOD * admission, PERIOD * blocks, PERIOD * storage);
        Load { admission, blocks, locks: Duration::ZERO, storage }
    }

    /// What a share of 5% becomes in a second, on a hub and five other members.
    fn after_a_second(hub: [u32; 3], others: [u32; 3]) -> f32 {
        let member = |life| (LifeId(life), load(if life == 1 { hub } else { others }));
        let (mut share, loads) = (HubShare(0.05), Vec::from_iter((1..=6).map(member)));
        (0..4).for_each(|_| share.adjust(Some(LifeId(1)), &loads, PERIOD));
        share.0
    }

    #[test]
    fn a_hub_that_everybody_queues_for_shrinks() {
        assert!(after_a_second([870, 14, 56], [0, 6, 4]) < 0.04);
    }

    #[test]
    fn a_hub_whose_queue_is_like_any_members_grows_slowly() {
        assert!((0.05..0.06).contains(&after_a_second([1500, 25, 40], [1400, 25, 40])));
    }

    #[test]
    fn a_hub_whose_errands_wait_for_leaves_grows_fast_despite_its_queue() {
        assert!(after_a_second([5000, 110, 18], [0, 6, 4]) > 0.1);
    }
}
