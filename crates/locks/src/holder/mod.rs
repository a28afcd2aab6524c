//! What one node holds in a bucket: locks, copies of blocks, and the local users who wait for them.

mod frame;
mod glimpses;
mod inheritance;
mod lingering;
mod transfer;
mod upkeep;
mod waiters;

use baton_model::{BlockId, BlockMap, Damage, Lsn, Page, Version};

use self::frame::{Content, Frame, Usage};
pub use self::frame::{Copy, Miss};
use self::lingering::Keepers;
pub use self::lingering::{Seniority, Stay, Terms};
pub use self::upkeep::{CheckpointPolicy, HINT_LAPS};
pub use self::waiters::{Ticket, Want};
use crate::effect::Context;
use crate::message::{Message, Mode, Report};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Holder {
    frames: BlockMap<Frame>,
    /// Locks that have outlived their frames. Their blocks are current in storage.
    bare_shared: BlockMap<()>,
    bare_exclusive: BlockMap<()>,
    /// How many frames are [`Usage::Doomed`].
    doomed: usize,
    last_stay: Stay,
    /// The shadows whose locks the master has been asked for, in order of their IDs.
    offered: Vec<Page>,
}

impl Holder {
    pub(crate) fn frames(&self) -> usize {
        self.frames.len() + self.offered.len()
    }

    pub(crate) fn doomed(&self) -> usize {
        self.doomed
    }

    pub(crate) fn has_frame(&self, block: BlockId) -> bool {
        self.frames.contains_key(&block)
    }

    /// The lock that this node has on the block.
    pub(crate) fn mode(&self, block: BlockId) -> Option<Mode> {
        let bare = || {
            let shared = self.bare_shared.contains_key(&block).then_some(Mode::Shared);
            self.bare_exclusive.contains_key(&block).then_some(Mode::Exclusive).or(shared)
        };
        self.frames.get(&block).map_or_else(bare, |frame| frame.mode)
    }

    /// The block's frame, made if need be. Call [`Self::advance`] afterwards.
    fn frame(&mut self, block: BlockId) -> &mut Frame {
        self.frames.entry(block).or_insert_with(|| {
            let shared = self.bare_shared.remove(&block).and(Some(Mode::Shared));
            Frame::new(self.bare_exclusive.remove(&block).and(Some(Mode::Exclusive)).or(shared))
        })
    }

    /// The block's frame, for a local user.
    fn touch(&mut self, block: BlockId) -> Option<&mut Frame> {
        let frame = self.frames.get_mut(&block)?;
        self.doomed -= usize::from(frame.usage == Usage::Doomed);
        frame.usage = Usage::Recent;
        Some(frame)
    }

    pub(crate) fn try_read(&mut self, block: BlockId, want: Want) -> Result<Copy, Miss> {
        self.touch(block).ok_or(Miss::Absent)?.read(want)
    }

    pub(crate) fn try_pin(
        &mut self,
        block: BlockId,
        want: Want,
        log_end: Lsn,
    ) -> Result<Copy, Miss> {
        let frame = self.touch(block).ok_or(Miss::Absent)?;
        if frame.admits(want) { frame.pin(log_end) } else { Err(Miss::Absent) }
    }

    pub(crate) fn unpin(&mut self, cx: &mut Context, copy: Copy) {
        let block = copy.page.id;
        let frame = self.frames.get_mut(&block).expect("a pinned block has a frame");
        frame.unpin(copy);
        if frame.traffic.is_some() {
            self.advance(cx, block);
        }
    }

    /// Asks that a pinned block stay for a while.
    pub(crate) fn linger(&mut self, block: BlockId, terms: Terms) -> Stay {
        let frame = self.frames.get_mut(&block).expect("a pinned block has a frame");
        self.last_stay.0 = self.last_stay.0.wrapping_add(1);
        frame.keepers.add(self.last_stay, terms);
        self.last_stay
    }

    pub(crate) fn is_wanted(&self, block: BlockId) -> bool {
        let traffic = self.frames.get(&block).and_then(|frame| frame.traffic.as_ref());
        traffic.is_some_and(|traffic| traffic.order.is_some())
    }

    pub(crate) fn change_keepers(
        &mut self,
        cx: &mut Context,
        block: BlockId,
        change: impl FnOnce(&mut Keepers),
    ) {
        if let Some(frame) = self.frames.get_mut(&block) {
            change(&mut frame.keepers);
            if frame.traffic.is_some() {
                self.advance(cx, block);
            }
        }
    }

    pub(crate) fn loaded(
        &mut self,
        cx: &mut Context,
        block: BlockId,
        result: Result<Page, Damage>,
    ) {
        let frame = self.frame(block);
        assert!(frame.mode.is_some(), "block {block} lost its lock while it was read");
        frame.traffic().loading = false;
        match result {
            Ok(page) => frame.install(page.version, page),
            Err(cause) => frame.traffic().fail(cx, &cause),
        }
        self.advance(cx, block);
    }

    /// Storage holds this version of the block, or a later one.
    pub(crate) fn stored(&mut self, cx: &mut Context, block: BlockId, version: Version) {
        if let Some(frame) = self.frames.get_mut(&block) {
            frame.note_stored(version);
            self.advance(cx, block);
        }
    }

    /// Tells a bucket's new master what is held here, and starts every request again (rule 11).
    pub(crate) fn report(&mut self, cx: &mut Context) {
        let (mut shared, mut exclusive, mut images, mut busy) =
            <(Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default();
        for (&block, frame) in self.frames.iter_mut() {
            match frame.mode {
                Some(Mode::Shared) => shared.push(block),
                Some(Mode::Exclusive) => exclusive.push(block),
                None => images.extend(frame.image().map(|version| (block, version))),
            }
            if let Some(traffic) = &mut frame.traffic {
                (traffic.order, traffic.requested) = (None, None);
                traffic.peeks = Default::default();
                busy.push(block);
            }
        }
        let shared = self.bare_shared.keys().copied().chain(shared).collect();
        let exclusive = self.bare_exclusive.keys().copied().chain(exclusive).collect();
        cx.send(cx.assignment.master, Message::Report(Report { shared, exclusive, images }));
        self.send_offer(cx);
        busy.into_iter().for_each(|block| self.advance(cx, block));
    }

    /// Does whatever the block's frame is now able to do, and drops it if it has no further use.
    fn advance(&mut self, cx: &mut Context, block: BlockId) {
        let Some(frame) = self.frames.get_mut(&block) else { return };
        frame.advance(cx, block);
        let useless = frame.content == Content::Absent || frame.usage == Usage::Doomed;
        if frame.is_droppable() && (useless || frame.mode.is_none() && !frame.hint) {
            self.drop_frame(block);
        }
    }

    fn drop_frame(&mut self, block: BlockId) {
        let frame = self.frames.remove(&block).expect("the frame exists");
        assert!(frame.is_droppable(), "block {block} is dropped before it is stored");
        self.doomed -= usize::from(frame.usage == Usage::Doomed);
        match frame.mode {
            Some(Mode::Shared) => self.bare_shared.insert(block, ()),
            Some(Mode::Exclusive) => self.bare_exclusive.insert(block, ()),
            None => None,
        };
    }
}
