//! Pass one: the readers tell the masters which blocks the dead logs change.

use std::collections::BTreeMap;

use baton_host::planted;
use baton_model::{BlockMap, LifeId, View};
use baton_recovery::{History, Message};
use futures::future::{OptionFuture, join};

use super::Inbox;
use super::damage::RETRY;
use crate::Cache;

/// The most blocks in one message, which is about half a millisecond's work for its receiver.
const LOT: usize = 8 << 10;

impl Cache {
    /// The reader's part, for one dead log. While it can't be read, the masters refuse what needs it.
    pub(super) async fn announce(&self, view: &View, log: LifeId) {
        let followed = self.0.recovery.logs.get(log);
        let mut has_failed = false;
        // Rule 27: the dead life's commits left their times with storage, and the masters hear them from here.
        let time = async {
            if !planted!("rule-27-recovery-forgets-the-time") {
                let _fenced = self.0.life.storage().tick(1).await;
            }
        };
        let mut time = Some(time);
        let index = loop {
            match join(self.whole_log(log, &followed), OptionFuture::from(time.take())).await.0 {
                Ok(index) => break index,
                Err(_) if std::mem::replace(&mut has_failed, true) => {}
                Err(cause) => {
                    for master in view.lives() {
                        self.tell(master, view.number, Message::Scanned(Err(cause.clone())));
                    }
                }
            }
            baton_host::sleep(RETRY).await;
            if planted!("recovery-never-reads-again") {
                return;
            }
        };
        let mut lots: BTreeMap<_, _> = view.lives().map(|life| (life, Vec::new())).collect();
        for (block, last) in index.blocks() {
            let master = view.assignment(block.bucket(view.buckets.len())).master;
            let lot = lots.get_mut(&master).expect("a master is a member");
            lot.push((block, last));
            if lot.len() == LOT {
                self.tell(master, view.number, Message::Found(log, std::mem::take(lot)));
                baton_host::yield_now().await;
            }
        }
        for (master, lot) in lots {
            self.tell(master, view.number, Message::Found(log, lot));
            self.tell(master, view.number, Message::Scanned(Ok(())));
        }
        if index.has_shed() {
            self.shared_pages(log, &followed, index).await;
            self.further_pages(log, &followed, index).await;
        }
    }

    /// The master's part.
    pub(super) async fn scan(&self, view: &View, inbox: &mut Inbox) {
        let mut found = vec![BlockMap::<History>::default(); view.buckets.len()];
        let mut awaited = view.unretired.len();
        while awaited > 0 {
            match inbox.next().await {
                Message::Found(log, blocks) => {
                    let settled = self.0.recovery.settled.lock();
                    for (block, last) in blocks {
                        let bucket = block.bucket(view.buckets.len());
                        if !settled.get(&bucket).is_some_and(|earlier| earlier.fences(log)) {
                            found[usize::from(bucket.0)].entry(block).or_default().note(log, last);
                        }
                    }
                }
                Message::Scanned(Ok(())) => awaited -= 1,
                Message::Scanned(Err(cause)) => {
                    tracing::error!(%cause, "a dead node's log cannot be read");
                    for id in self.mastered(view) {
                        self.latch(id, |shard| {
                            shard.bucket.scanned(view.number, Err(cause.clone()))
                        });
                    }
                }
                _ => {}
            }
        }
        self.0.recovery.reports.lock().count_blocks(found.iter().map(|map| map.len()).sum());
        for id in self.mastered(view) {
            let scan = Ok(std::mem::take(&mut found[usize::from(id.0)]));
            self.latch(id, |shard| shard.bucket.scanned(view.number, scan));
        }
    }
}
