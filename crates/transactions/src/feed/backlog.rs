//! The notes that have committed, and are not in the stream yet. They count towards each slot's lag.
//!
//! Each life counts its own in memory. The sum may be a little low, or lack a dead life's, but it is never too high.

use std::collections::VecDeque;
use std::time::Duration;

use baton_host::Instant;
use baton_model::{Level, Timestamp};
use futures::future::try_join_all;

use super::Feed;
use crate::peers::{Answer, Question};
use crate::{Database, Result};

/// A heap takes so many more bytes for each one before it. So a long backlog takes little memory.
const GROWTH: u64 = 256;

/// Notes that were counted one after another.
struct Heap {
    /// The earliest of their commits, and when the first was counted.
    at: Timestamp,
    since: Instant,
    bytes: u64,
}

#[derive(Default)]
pub(crate) struct Backlog(VecDeque<Heap>);

/// One life's notes that are not sealed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unsealed {
    pub bytes: u64,
    /// That of the oldest.
    pub age: Duration,
}

impl Backlog {
    pub fn add(&mut self, at: Timestamp, bytes: u64) {
        let room = self.0.len() as u64 * GROWTH;
        match self.0.back_mut().filter(|last| last.bytes + bytes <= room) {
            Some(last) => (last.at, last.bytes) = (last.at.min(at), last.bytes + bytes),
            None => self.0.push_back(Heap { at, since: baton_host::now(), bytes }),
        }
    }

    pub fn forget_by(&mut self, sealed: Timestamp) {
        while self.0.pop_front_if(|heap| heap.at <= sealed).is_some() {}
    }

    pub fn after(&self, sealed: Timestamp) -> Unsealed {
        let mut heaps = self.0.iter().filter(|heap| heap.at > sealed).peekable();
        let age = heaps.peek().map(|first| first.since.elapsed()).unwrap_or_default();
        Unsealed { bytes: heaps.map(|heap| heap.bytes).sum(), age }
    }
}

impl Feed {
    /// About how many bytes the members have yet to add to the stream.
    pub async fn unsealed_bytes(&self) -> Result<u64> {
        let (node, sealed) = (self.transaction().node(), self.head.sealed);
        let view = node.life.view();
        let ask = async |life| {
            if life != node.id {
                baton_host::observe!("written-at", Level::FOURTH.0.into());
            }
            Result::<_>::Ok(match node.ask(life, Question::Unsealed(sealed)).await? {
                Some(Answer::Bytes(bytes)) => bytes,
                _ => 0,
            })
        };
        let lives = view.lives().filter(|&life| life == node.id || view.level >= Level::FOURTH);
        Ok(try_join_all(lives.filter(|_| self.head.is_on).map(ask)).await?.into_iter().sum())
    }
}

impl Database {
    pub fn unsealed_notes(&self) -> Unsealed {
        let sealed = self.0.feed.sealed();
        self.0.feed.backlog.lock().after(sealed)
    }
}
