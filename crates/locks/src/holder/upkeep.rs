//! Keeping a holder within its bounds: checkpoints, eviction and the release of cold locks.

use baton_host::{observe, planted, rare};
use baton_model::{BlockId, Lsn, Version};

use super::Holder;
use super::frame::{Content, Frame, Mark, Usage};
use crate::Census;
use crate::effect::{Context, Effect};
use crate::message::ToMaster;

/// Hints are the inner blocks of trees. To miss one costs two more exchanges with its master and a read,
/// before the leaf can even be asked for, and the transaction can't be sent to its home meanwhile.
pub const HINT_LAPS: u8 = 7;

/// Which dirty blocks a checkpoint sweep has stored.
#[derive(Clone, Copy, Debug)]
pub struct CheckpointPolicy {
    /// The end of this node's log, read while the bucket is latched.
    pub log_end: Lsn,
    /// Those that this many earlier sweeps have found dirty.
    pub age: u32,
    /// Those that need the log before this point.
    pub log_before: Lsn,
}

impl Frame {
    fn needs_log_from(&self) -> Option<Lsn> {
        self.log_from.filter(|_| self.mode.is_some() || !planted!("rule-9-trim-under-past-image"))
    }

    /// The mark, made if need be, unless the block is clean or pinned.
    fn marked(&mut self, log_end: Lsn) -> Option<&mut Mark> {
        let fresh = Mark { version: self.version, log_end, age: 0 };
        let can_be_stored = self.is_dirty() && self.content != Content::Pinned;
        can_be_stored.then(|| self.mark.get_or_insert(fresh))
    }

    /// Gets the marked version, or a later one, on its way to storage.
    fn store(&mut self, cx: &mut Context, block: BlockId, log_end: Lsn) {
        let (version, writing, (asked_in, asked)) = (self.version, self.writing, self.asked);
        let Some(mark) = self.marked(log_end) else { return };
        // A busy block has a newer version at every sweep. To send each after the last would
        // lengthen storage's queue, and so make more blocks overdue, without end.
        if writing >= mark.version || asked_in == cx.view() && asked >= mark.version {
            return;
        }
        // A write takes the newest version, so the mark moves up with it. It does so just once, or
        // a slow disk would never catch up with the mark of a hot block.
        if asked < mark.version {
            *mark = Mark { version, log_end, ..*mark };
        }
        self.flush(cx, block);
    }

    /// Gets this copy, or a later one, on its way to storage.
    fn flush(&mut self, cx: &mut Context, block: BlockId) {
        if self.mode.is_some() {
            self.write(cx);
        } else if self.asked != (cx.view(), self.version) {
            // The current holder writes instead, which frees everyone's past images at once.
            self.asked = (cx.view(), self.version);
            cx.tell_master(block, ToMaster::Store(self.version));
        }
    }

    fn write(&mut self, cx: &mut Context) {
        if let Content::Present(page) = &self.content
            && self.writing < self.version
        {
            self.writing = self.version;
            let lsn = if planted!("rule-8-store-before-flush") { Lsn(0) } else { self.lsn };
            cx.emit(Effect::Write(page.clone(), lsn));
        }
    }

    pub(super) fn write_for_master(&mut self, cx: &mut Context, block: BlockId, wanted: Version) {
        if !self.is_dirty() || self.stored >= wanted {
            cx.tell_master(block, ToMaster::Stored(wanted.max(self.stored)));
        } else if self.writing < wanted {
            assert!(self.version >= wanted, "the current copy of block {block} lacks v{wanted}");
            self.write(cx);
        }
    }
}

impl Holder {
    /// Starts to store the blocks that are due. Returns where the log that is still needed starts.
    pub(crate) fn checkpoint(&mut self, cx: &mut Context, policy: CheckpointPolicy) -> Lsn {
        let mut needed = policy.log_end;
        for (&block, frame) in self.frames.iter_mut() {
            let from = frame.needs_log_from();
            needed = from.map_or(needed, |from| from.min(needed));
            let Some(mark) = frame.marked(policy.log_end) else { continue };
            mark.age = mark.age.saturating_add(1);
            if mark.age > policy.age || from.is_some_and(|from| from < policy.log_before) {
                frame.store(cx, block, policy.log_end);
            }
        }
        needed
    }

    pub(crate) fn log_users(&self) -> impl Iterator<Item = (Lsn, BlockId)> {
        self.frames.iter().filter_map(|(&block, frame)| Some((frame.needs_log_from()?, block)))
    }

    pub(crate) fn store(&mut self, cx: &mut Context, block: BlockId, log_end: Lsn) {
        if let Some(frame) = self.frames.get_mut(&block) {
            frame.store(cx, block, log_end);
        }
    }

    /// Moves the clock's hand over the bucket: drops what has been idle since the last pass.
    pub(crate) fn evict(&mut self, cx: &mut Context) {
        let mut victims = Vec::new();
        for (&block, frame) in self.frames.iter_mut() {
            if frame.is_in_use() {
                continue;
            }
            match frame.usage {
                Usage::Recent => frame.usage = Usage::Idle(if frame.hint { HINT_LAPS } else { 0 }),
                Usage::Idle(laps @ 1..) => frame.usage = Usage::Idle(laps - 1),
                _ if !frame.is_dirty() => victims.push(block),
                usage => {
                    self.doomed += usize::from(usage != Usage::Doomed);
                    frame.usage = Usage::Doomed;
                    frame.flush(cx, block);
                }
            }
        }
        victims.into_iter().for_each(|block| self.drop_frame(block));
    }

    pub(crate) fn discard(&mut self, block: BlockId) {
        if self.frames.get(&block).is_some_and(Frame::is_droppable) {
            self.drop_frame(block);
        }
    }

    pub(crate) fn stop_sparing(&mut self) {
        self.frames.iter_mut().for_each(|(_, frame)| frame.keepers.allow_eviction());
    }

    /// Repeats the requests for writes that eviction waits for, since a new view may have lost them.
    pub(crate) fn flush_doomed(&mut self, cx: &mut Context) {
        if self.doomed > 0 {
            for (&block, frame) in self.frames.iter_mut() {
                if frame.usage == Usage::Doomed && frame.is_dirty() {
                    frame.flush(cx, block);
                }
            }
        }
    }

    /// Releases locks whose blocks have left the cache, until at most `limit` of those remain.
    pub(crate) fn release_beyond(&mut self, cx: &mut Context, limit: usize) {
        let excess = (self.bare_shared.len() + self.bare_exclusive.len()).saturating_sub(limit);
        let shared = self.bare_shared.extract_if(|_, ()| true);
        for (block, ()) in shared.chain(self.bare_exclusive.extract_if(|_, ()| true)).take(excess) {
            rare!("a cold lock is released");
            observe!("lock", cx.roster.me.0.into(), block.0, 0);
            cx.tell_master(block, ToMaster::Release);
        }
    }

    pub(crate) fn count(&self, census: &mut Census) {
        census.locks_held += self.bare_shared.len() + self.bare_exclusive.len();
        census.lock_bytes +=
            self.bare_shared.allocation_size() + self.bare_exclusive.allocation_size();
        for frame in self.frames.values() {
            census.locks_held += usize::from(frame.mode.is_some());
            census.dirty_blocks += usize::from(frame.is_dirty());
            census.past_images += usize::from(frame.image().is_some());
        }
    }
}
