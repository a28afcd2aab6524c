//! Copying a block that no other mirror can read.
//!
//! A new mirror, or one that never had the block, stores a *lost page*, which has the block's version and reads as
//! damaged. If the block is damaged on all the others, that is the end of it. But a disk that only fails
//! to read may yet do so. The block is then *awaited*: the mirror takes its seat, and so protects all
//! the rest, while the repair keeps asking for the block. It is not in sync meanwhile, so that nobody
//! discards the only copy unawares.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_host::{Instant, planted, rare, timeout, until_true};
use baton_model::{BlockId, DamagedBlock, Level, Page, Version};
use futures::future::join_all;

use super::PERIOD;
use crate::Error;
use crate::client::Fan;
use crate::protocol::{Answer, Request, Scan};
use crate::server::blocks::Author;
use crate::server::service::Service;

/// For how long a new mirror tries to copy a block, before it goes on without it.
const PATIENCE: Duration = Duration::from_secs(10);
/// A disk may retry a bad sector for this long, before it reports the error.
const SLOWEST_READ: Duration = Duration::from_secs(60);
/// About how many awaited blocks the control record lists.
const MAX_AWAITED: usize = 1024;
/// Stands in that list for any further ones, which are then looked for among the lost pages. A mirror at the
/// first level waits for the disk instead.
const UNLISTED: BlockId = BlockId(u64::MAX);
/// How many blocks that search reads at a time.
const SEARCH_STEP: u64 = 64;

/// Why no other mirror can supply a block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lack {
    Damaged,
    /// At least one has only failed to read it.
    Unreadable,
}

impl Service {
    /// Stores lost pages at the versions that `seat` has recorded, for those of `ids` that are not to be
    /// waited for. They have been unreadable `since` then. Returns the rest.
    pub(super) async fn copy_as_lost(
        self: &Arc<Self>,
        fan: &Fan,
        seat: usize,
        ids: Vec<BlockId>,
        since: Instant,
    ) -> Result<Vec<BlockId>, Error> {
        let may_await_any =
            self.decree().view.level >= Level::SECOND && !planted!("mirrors-await-few-blocks");
        let may_go_on = since.elapsed() >= PATIENCE
            && (may_await_any || ids.len() <= MAX_AWAITED)
            && !self.is_whole();
        let (mut rest, mut is_unlisted_saved) = (Vec::new(), false);
        for id in ids {
            // The version is asked for first, so that it is not one that has replaced the damage.
            let version = match fan.ask(seat, Request::ListBlocks(id)).await? {
                Answer::Scanned(scan) => scan.and_then(|scan| scan.found.into_iter().next()),
                other => other.mismatched(),
            };
            let version = version.filter(|(listed, _)| *listed == id).and_then(|(_, it)| it.ok());
            // A folder that has never had a seat has confirmed nothing, so its older copy may go.
            let has_had_a_seat = self.record.lock().place.seat.is_some();
            let is_new = self
                .blocks
                .recorded(id)
                .is_ok_and(|ours| ours == Version(0) || !has_had_a_seat && Some(ours) < version);
            let lack = match is_new && !planted!("mirrors-wait-for-a-lost-block") {
                true => self.lack_of(fan, id).await,
                false => None,
            };
            let has_room = self.record.lock().awaited_blocks.len() < MAX_AWAITED;
            let version = match (version, lack) {
                (Some(version), Some(Lack::Damaged)) => {
                    tracing::error!(block = %id, "a block is damaged on every other mirror, so it is damaged here too");
                    version
                }
                (Some(version), Some(Lack::Unreadable))
                    if may_go_on && (has_room || may_await_any) =>
                {
                    rare!("storage-mirror-goes-on-without-a-block");
                    tracing::error!(block = %id, "no other mirror can read a block, so this one goes on without it, and is not in sync until one can");
                    self.record.lock().awaited_blocks.insert(if has_room { id } else { UNLISTED });
                    if has_room || !std::mem::replace(&mut is_unlisted_saved, true) {
                        self.save_apart().await;
                    }
                    version
                }
                _ if self.blocks.recorded(id).ok() >= version && version.is_some() => continue,
                _ => {
                    rest.push(id);
                    continue;
                }
            };
            let lost = Page::lost(id, version, self.blocks.block_size());
            self.blocks.store(Author::Copy, vec![lost]).await?;
        }
        Ok(rest)
    }

    /// None if another mirror has the block, or does not answer.
    async fn lack_of(&self, fan: &Fan, id: BlockId) -> Option<Lack> {
        let patience = |seat: usize| match fan.lanes()[seat].is_connected() {
            true => SLOWEST_READ,
            false => PERIOD * 4,
        };
        let lack_on = async |seat| match timeout(patience(seat), self.fetch(fan, seat, &[id]))
            .await
            .ok()?
            .as_deref()
        {
            Ok([Err(Error::DamagedBlock(_))]) => Some(Lack::Damaged),
            Ok([Err(Error::ReadFailed(_))]) => Some(Lack::Unreadable),
            _ => None,
        };
        let lacks = join_all(self.others().into_iter().map(lack_on)).await;
        lacks.into_iter().try_fold(Lack::Damaged, |mildest, lack| Some(mildest.max(lack?)))
    }

    /// What a client is told of a failed read. An operator who took an awaited block for lost might
    /// discard the disk that has it.
    pub fn explain(&self, error: Error) -> Error {
        match error {
            Error::DamagedBlock(DamagedBlock { block, .. })
                if [block, UNLISTED]
                    .iter()
                    .any(|id| self.record.lock().awaited_blocks.contains(id)) =>
            {
                let cause =
                    "its only copy is on a disk that failed to read it, and may yet succeed";
                DamagedBlock { block, cause: cause.to_owned() }.into()
            }
            other => other,
        }
    }

    /// Lists the next blocks that this mirror can't read. `searched` says after how many unseatings, each of
    /// which may bring more of them, and how far.
    async fn list_more_awaited_blocks(self: &Arc<Self>, searched: &mut (u64, BlockId)) {
        while self.mirroring.votes() && self.record.lock().awaited_blocks.len() < MAX_AWAITED {
            let Ok(scan) = self.blocks.scan(searched.1, SEARCH_STEP).await else { return };
            let unseatings = self.mirroring.unseatings.load(SeqCst);
            let awaited = &mut self.record.lock().awaited_blocks;
            if unseatings != searched.0 {
                *searched = (unseatings, BlockId(0));
            } else if let Some(Scan { found, next, .. }) = scan {
                awaited.extend(found.iter().filter(|(_, read)| read.is_err()).map(|(id, _)| id));
                searched.1 = next;
            } else {
                awaited.remove(&UNLISTED);
                break;
            }
        }
        self.save_soon();
    }

    /// Stops awaiting a block once this mirror has it, or it is damaged on all the others too.
    pub(super) async fn review_awaited_blocks(self: Arc<Self>, fan: Fan) {
        let awaited = || self.record.lock().awaited_blocks.clone();
        let mut searched = (0, BlockId(0));
        loop {
            // Until it votes, it may not know who the others are.
            until_true(&self.changed, || self.mirroring.votes() && !awaited().is_empty()).await;
            if awaited().first() == Some(&UNLISTED) {
                self.list_more_awaited_blocks(&mut searched).await;
            }
            for id in awaited().into_iter().filter(|&id| id != UNLISTED) {
                // After a restart, this read is also what tells the repair of the block.
                let is_over = match self.blocks.read(id).await {
                    Ok(page) => page.version > Version(0),
                    Err(_) => self.lack_of(&fan, id).await == Some(Lack::Damaged),
                };
                if is_over {
                    self.record.lock().awaited_blocks.remove(&id);
                    self.save_soon();
                }
            }
            baton_host::sleep(PERIOD * 4).await;
        }
    }
}
