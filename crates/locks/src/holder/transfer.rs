//! The holder's side of a transfer: asking for a block, receiving it, and giving it up.

use baton_host::{observe, planted, rare};
use baton_model::{BlockId, LifeId, Lsn, Page};

use super::Holder;
use super::frame::{Content, Frame, Traffic};
use super::lingering::{Keepers, Seniority};
use super::waiters::Want;
use crate::effect::{Context, Effect};
use crate::message::{Cargo, Grant, Mode, Need, Order, ToHolder, ToMaster};

/// An order from the master that has not been carried out yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Pending {
    order: Order,
    stage: Stage,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// Local users are finishing, if they are at least as old as the oldest request for the block.
    /// While some of them wait for other blocks, newcomers may as well use this one.
    Waiting { oldest: Seniority, is_open: bool },
    /// No more changes. The block goes once the log is durable up to this point (rule 8).
    Leaving(Lsn),
    /// This copy goes once the log is durable up to this point. Writers carry on meanwhile.
    Lending(Page, Lsn),
}

fn borrower_bit(life: LifeId) -> u16 {
    1 << (life.0 % u16::BITS)
}

impl Pending {
    pub(super) fn admits(&self, want: Want) -> bool {
        match self.stage {
            Stage::Waiting { is_open, .. } => is_open || want == Want::Resume,
            Stage::Leaving(_) => false,
            Stage::Lending(..) => true,
        }
    }
}

impl Holder {
    pub(crate) fn receive(&mut self, cx: &mut Context, block: BlockId, message: ToHolder) {
        let frame = self.frame(block);
        match message {
            ToHolder::Grant(grant) => frame.accept(cx, block, grant),
            ToHolder::Handoff(grant) => {
                rare!("transfer: the requester receives the block");
                let image = grant.cargo.as_ref().filter(|_| grant.mode == Mode::Exclusive);
                let image = image.and_then(Cargo::dirty_version);
                cx.tell_master(block, ToMaster::Done { mode: Some(grant.mode), image });
                frame.accept(cx, block, grant);
            }
            ToHolder::Lend(page) => {
                rare!("transfer: the requester receives the block");
                cx.tell_master(block, ToMaster::Done { mode: None, image: None });
                frame.answered().lend(cx, &page);
            }
            ToHolder::Peek(to, up_to) => frame.traffic().peeks.owe(to, up_to),
            ToHolder::Glimpse(page, up_to) => frame.traffic().take_glimpse(cx, &page, up_to),
            ToHolder::ShowTo(to) => match frame.page() {
                Some(page) => frame.send_copy(cx, to, page, |page| ToHolder::Hint(Some(page))),
                None => cx.tell(to, block, ToHolder::Hint(None)),
            },
            ToHolder::Hint(page) => {
                cx.emit(Effect::Hinted(block, page.is_some()));
                page.inspect(|page| frame.take_hint(page));
            }
            ToHolder::Refuse(cause) => frame.answered().fail(cx, &cause),
            ToHolder::Order(order, seniority) => {
                rare!("transfer: the holder receives the order");
                let pending =
                    Pending { order, stage: Stage::Waiting { oldest: seniority, is_open: false } };
                let earlier = frame.traffic().order.replace(pending);
                assert_eq!(earlier, None, "block {block} has two orders");
            }
            ToHolder::Hurry(older) => {
                if let Some(Pending { stage: Stage::Waiting { oldest, .. }, .. }) =
                    &mut frame.traffic().order
                {
                    *oldest = older;
                }
            }
            ToHolder::Write(version) => {
                let write = &mut frame.traffic().write;
                *write = Some(version).max(*write);
            }
            ToHolder::Stored(version) => frame.note_stored(version),
            ToHolder::Survey(view) => {
                frame.traffic().order = None;
                let (mode, image) = (frame.mode, frame.image());
                cx.tell_master(block, ToMaster::Surveyed { view, mode, image });
            }
            ToHolder::FetchImage(view) => {
                rare!("recovery: a past image is fetched");
                // A later view restarts the job, and a handoff over another link can then overtake
                // this message. The master ignores the answer.
                let is_outdated = view < cx.view();
                assert!(is_outdated || frame.mode.is_none(), "block {block} has a current copy");
                let page = frame.image().and(frame.page().cloned());
                if page.is_none() {
                    rare!("a past image is stored before it is fetched");
                }
                cx.tell_master(block, ToMaster::Image { view, page });
            }
        }
        self.advance(cx, block);
    }

    /// The log is durable up to `durable`.
    pub(crate) fn durable(&mut self, cx: &mut Context, block: BlockId, durable: Lsn) {
        let Some(frame) = self.frames.get_mut(&block) else { return };
        let ready = |pending: &mut Pending| match pending.stage {
            Stage::Leaving(lsn) | Stage::Lending(_, lsn) => lsn <= durable,
            Stage::Waiting { .. } => false,
        };
        if let Some(pending) = frame.traffic.as_mut().and_then(|t| t.order.take_if(ready)) {
            frame.obey(cx, block, pending);
            self.advance(cx, block);
        }
    }
}

impl Frame {
    fn answered(&mut self) -> &mut Traffic {
        let traffic = self.traffic();
        assert!(traffic.requested.take().is_some(), "an answer to no request");
        traffic.peeks.restart(None);
        traffic
    }

    pub(super) fn set_mode(&mut self, cx: &Context, block: BlockId, mode: Option<Mode>) {
        self.mode = mode;
        observe!("lock", cx.roster.me.0.into(), block.0, mode.map_or(0, |mode| mode as u64 + 1));
    }

    fn accept(&mut self, cx: &Context, block: BlockId, Grant { mode, cargo }: Grant) {
        self.answered().unused = true;
        match cargo {
            Some(Cargo { page, .. }) if planted!("rule-9-arrives-clean") => {
                self.install(page.version, page);
            }
            Some(Cargo { page, stored }) => self.install(stored, page),
            None if self.mode.is_some() => {}
            None => {
                self.content = Content::Absent;
                self.note_stored(self.version);
            }
        }
        self.set_mode(cx, block, self.mode.max(Some(mode)));
    }

    /// Does all that can be done now: serves waiters, obeys the master, and asks for what is missing.
    pub(super) fn advance(&mut self, cx: &mut Context, block: BlockId) {
        if self.traffic.is_none() || self.content == Content::Pinned {
            return;
        }
        self.serve(cx);
        self.send_glimpses(cx);
        if let Some(version) = self.traffic().write.take() {
            self.write_for_master(cx, block, version);
        }
        self.load(cx, block);
        self.seal(cx, block);
        self.request(cx, block);
        self.traffic.take_if(|traffic| **traffic == Traffic::default());
    }

    /// Reads the block from storage, if someone can use it under the lock that is here.
    fn load(&mut self, cx: &mut Context, block: BlockId) {
        let (mode, hint, absent) = (self.mode, self.hint, self.content == Content::Absent);
        let traffic = self.traffic();
        if absent && !traffic.loading {
            let usable = traffic.needs(hint).any(|need| Some(need.mode()) <= mode);
            traffic.loading = usable && (traffic.unused || traffic.order.is_none());
            traffic.unused &= traffic.loading;
            if traffic.loading {
                cx.emit(Effect::Load(block));
            }
        }
    }

    /// Closes the block to local writers, once those who are owed a turn have had it.
    fn seal(&mut self, cx: &mut Context, block: BlockId) {
        let being_written = self.mode == Some(Mode::Exclusive) && self.is_dirty();
        let lend = self.page().filter(|_| being_written).cloned();
        let borrowers = if self.last_lent == self.version { self.borrowers } else { 0 };
        let Some(traffic) = &mut self.traffic else { return };
        let owed = traffic.loading || traffic.has_turns();
        let Some(Pending { order, stage }) = &mut traffic.order else { return };
        let Stage::Waiting { oldest, is_open } = stage else { return };
        // A block that has not changed since its last loan to the same node is shared instead. A loan
        // takes nothing from those who keep the block, so it does not wait for them.
        let is_new = |to| borrowers & borrower_bit(to) == 0;
        let lend =
            lend.filter(|_| matches!(*order, Order::Ship { to, need: Need::Look } if is_new(to)));
        let limit = |stay, patience| cx.emit(Effect::LimitStay { block, stay, patience });
        let youngest = lend.is_none().then(|| self.keepers.hold_up(*oldest, limit)).flatten();
        *is_open = youngest > Some(Seniority::FIRST);
        if youngest.is_some() || owed {
            return;
        }
        let lsn = if planted!("rule-8-ship-before-flush") { Lsn(0) } else { self.lsn };
        *stage = match lend {
            Some(page) => Stage::Lending(page, lsn),
            None => {
                self.keepers = Keepers::default();
                Stage::Leaving(lsn)
            }
        };
        cx.emit(Effect::AwaitDurable(block, lsn));
        self.serve(cx);
    }

    fn obey(&mut self, cx: &mut Context, block: BlockId, Pending { order, stage }: Pending) {
        let leaving =
            if let Stage::Lending(page, _) = &stage { page.version } else { self.version };
        observe!("block-leaves", cx.roster.me.0.into(), block.0, leaving.0);
        match (order, stage) {
            (Order::Drop, _) => {
                self.set_mode(cx, block, None);
                cx.tell_master(block, ToMaster::Dropped { image: self.image() });
            }
            (Order::Ship { to, .. }, Stage::Lending(page, _)) => {
                rare!("transfer: the holder sends the block");
                let is_repeat =
                    std::mem::replace(&mut self.last_lent, page.version) == page.version;
                self.borrowers = if is_repeat { self.borrowers } else { 0 } | borrower_bit(to);
                cx.tell(to, block, ToHolder::Lend(page));
            }
            (Order::Ship { to, need }, _) => {
                if self.mode.is_none() {
                    rare!("an order crosses a release");
                }
                rare!("transfer: the holder sends the block");
                let page = self.mode.and(self.page().cloned());
                let cargo = page.map(|page| Cargo { page, stored: self.stored });
                cx.tell(to, block, ToHolder::Handoff(Grant { mode: need.mode(), cargo }));
                let kept = Some(Mode::Shared).filter(|&shared| need.mode() == shared);
                self.set_mode(cx, block, self.mode.and(kept));
            }
        }
    }

    fn request(&mut self, cx: &mut Context, block: BlockId) {
        let (mode, hint) = (self.mode, self.hint);
        let traffic = self.traffic();
        let Some(seniority) = traffic.seniority() else { return };
        if traffic.requested.is_some() && mode.is_none() {
            traffic.peek(cx, block);
        }
        match traffic.requested {
            Some(known) if seniority < known => cx.tell_master(block, ToMaster::Hurry(seniority)),
            Some(_) => return,
            None => {
                let need = traffic.needs(hint).max().filter(|need| Some(need.mode()) > mode);
                let Some(need) = need else { return };
                traffic.cover_waiters();
                let reader = traffic.last_reader();
                traffic.peeks.restart(reader);
                cx.tell_master(block, ToMaster::Request(need, seniority, reader));
            }
        }
        traffic.requested = Some(seniority);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_model::{Assignment, BucketId, Member, NodeId, Slot, View, ViewNumber};

    use super::*;
    use crate::message::Message;
    use crate::{Bucket, Envelope, Roster};

    #[test]
    fn a_handoff_may_overtake_an_earlier_views_request_for_the_past_image() {
        let ([me, master, peer], epoch, block) = ([1, 2, 3].map(LifeId), ViewNumber(1), BlockId(0));
        let member = |life: LifeId| {
            let (node, slot, (sql, peer)) = (NodeId(0), Slot(life.0 as u8), Default::default());
            Member {
                life,
                node,
                slot,
                admitted: epoch,
                token: 0,
                sql,
                peer,
                levels: baton_model::Levels::SUPPORTED,
            }
        };
        let (members, buckets) = ([me, master, peer].map(member), [Assignment { master, epoch }]);
        let (number, members, buckets) = (epoch.next(), members.into(), buckets.into());
        let view = Arc::new(View { number, members, buckets, ..View::default() });
        let mut bucket = Bucket::new(BucketId(0), Arc::new(Roster::new(me, view)));
        let envelope = |message| Envelope { bucket: BucketId(0), epoch, message };

        bucket.wait(block, Want::Share, Seniority::default(), None);
        let handoff = ToHolder::Handoff(Grant { mode: Mode::Shared, cargo: None });
        bucket.receive(peer, envelope(Message::Holder(block, handoff)));
        bucket.receive(master, envelope(Message::Holder(block, ToHolder::FetchImage(epoch))));

        let answer = envelope(Message::Master(block, ToMaster::Image { view: epoch, page: None }));
        let last = std::iter::from_fn(|| bucket.next_effect()).last();
        assert_eq!(last, Some(Effect::Send(master, answer)));
        assert_eq!(bucket.mode(block), Some(Mode::Shared));
    }
}
