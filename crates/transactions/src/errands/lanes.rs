//! Bounds the errands that are under way for one leaf.
//!
//! Under overload every connection would end up at the busiest home. There they would all time out,
//! and take their work back to fight for the leaf. So the excess waits in order at its origin.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use baton_model::BlockId;
use tokio::sync::{Semaphore, SemaphorePermit};

const LANES: usize = 512;
/// A lane in which nothing has been served for this long is behind a lock, and not merely busy.
/// Those who wait in it may not need that lock.
const STUCK_AFTER: Duration = Duration::from_millis(500);

pub struct Lanes(Box<[Lane]>);

struct Lane {
    room: Semaphore,
    served: AtomicU64,
}

pub struct Turn<'l> {
    lane: &'l Lane,
    _room: SemaphorePermit<'l>,
}

impl Lanes {
    pub fn new(under_way: u32) -> Self {
        let lane = |_| Lane { room: Semaphore::new(under_way as usize), served: AtomicU64::new(0) };
        Self((0..LANES).map(lane).collect())
    }

    /// `None` if the lane is stuck. Readers have lanes of their own, since no lock stops them. An
    /// errand takes the room of one for each member, which leaves this node its share.
    pub async fn enter(&self, leaf: BlockId, writes: bool, members: u32) -> Option<Turn<'_>> {
        let lane = &self.0[(leaf.0 as usize * 2 + usize::from(writes)) % LANES];
        let mut entering = pin!(lane.room.acquire_many(members));
        loop {
            let served = lane.served.load(Ordering::Relaxed);
            if let Ok(room) = baton_host::timeout(STUCK_AFTER, &mut entering).await {
                return Some(Turn { lane, _room: room.expect("a lane is never closed") });
            } else if lane.served.load(Ordering::Relaxed) == served {
                baton_host::rare!("errand: its lane is stuck");
                return None;
            }
        }
    }
}

impl Turn<'_> {
    pub fn note_served(&self) {
        self.lane.served.fetch_add(1, Ordering::Relaxed);
    }
}
