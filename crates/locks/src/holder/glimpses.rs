//! Copies for readers that go round a block's queue.
//!
//! A master serves a block's requests one at a time. When all nodes read a leaf that one is filling, a
//! reader would thus wait for a loan to each of the others. So one whose request has to queue, or who has
//! come too late for that request, *peeks*: the master has a holder send it a *glimpse* at once.
//!
//! A glimpse is copied under a lock, after its readers have come, and so is as good as a loan. Nobody
//! keeps track of a peek, and it may be lost. The request stays in the queue, and is served as ever.

use baton_host::{planted, rare};
use baton_model::{BlockId, LifeId, Lsn, Page};

use super::frame::{Frame, Traffic};
use super::waiters::Ticket;
use crate::effect::{Context, Effect};
use crate::message::{Message, ToHolder, ToMaster};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Peeks {
    /// The last reader for whom the request that is out, or a peek since, has asked.
    asked_for: Option<Ticket>,
    /// A peek is out for that reader, so later ones wait to share the next.
    is_out: bool,
    /// Other nodes' peeks, which have found the block pinned.
    owed: Vec<(LifeId, Ticket)>,
}

impl Peeks {
    pub(super) fn owe(&mut self, to: LifeId, up_to: Ticket) {
        self.owed.push((to, up_to));
    }

    /// Call it as a request goes out for this reader, and with none when that is answered.
    pub(super) fn restart(&mut self, reader: Option<Ticket>) {
        (self.asked_for, self.is_out) = (reader, false);
    }
}

impl Traffic {
    /// Call it while a request is out.
    pub(super) fn peek(&mut self, cx: &mut Context, block: BlockId) {
        if !self.peeks.is_out
            && let Some(reader) = self.last_reader().filter(|&it| Some(it) > self.peeks.asked_for)
        {
            (self.peeks.asked_for, self.peeks.is_out) = (Some(reader), true);
            cx.tell_master(block, ToMaster::Peek(reader));
        }
    }

    pub(super) fn take_glimpse(&mut self, cx: &mut Context, page: &Page, up_to: Ticket) {
        rare!("a glimpse arrives");
        self.peeks.is_out &= Some(up_to) < self.peeks.asked_for;
        self.show(cx, page, up_to);
    }
}

impl Frame {
    /// The block is not pinned.
    pub(super) fn send_glimpses(&mut self, cx: &mut Context) {
        let is_current = self.mode.is_some() || planted!("rule-20-glimpse-of-a-past-image");
        for (to, up_to) in std::mem::take(&mut self.traffic().peeks.owed) {
            if let Some(page) = self.page().filter(|_| is_current) {
                self.send_copy(cx, to, page, |page| ToHolder::Glimpse(page, up_to));
            }
        }
    }

    /// Sends the page once it is durable (rule 8), and holds up nothing meanwhile.
    pub(super) fn send_copy(
        &self,
        cx: &mut Context,
        to: LifeId,
        page: &Page,
        message: impl FnOnce(Page) -> ToHolder,
    ) {
        let lsn = if planted!("rule-8-hint-before-flush") { Lsn(0) } else { self.lsn };
        let envelope = cx.envelope(Message::Holder(page.id, message(page.clone())));
        cx.emit(Effect::SendCopy { to, envelope, page: (page.id, page.version), lsn });
    }
}
