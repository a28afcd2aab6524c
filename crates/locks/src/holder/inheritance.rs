//! The heir's side of rule 29, and what a node tells the member that would be its heir.

use baton_model::{BlockId, Page, Version};

use super::Holder;
use super::frame::{Frame, Usage};
use crate::effect::{Context, Effect, Event};
use crate::message::{Message, Mode};

impl Holder {
    /// It is ignored while another offer is out.
    pub(crate) fn offer(&mut self, cx: &mut Context, mut shadows: Vec<Page>) {
        if !self.is_offering() {
            shadows.sort_unstable_by_key(|page| page.id);
            self.offered = shadows;
            self.send_offer(cx);
        }
    }

    pub(crate) fn is_offering(&self) -> bool {
        !self.offered.is_empty()
    }

    pub(super) fn send_offer(&self, cx: &mut Context) {
        if self.is_offering() {
            let list = self.offered.iter().map(|page| (page.id, page.version)).collect();
            cx.send(cx.assignment.master, Message::Offer(list));
        }
    }

    /// A request for one of the blocks may be out. The master still answers it, with no page.
    pub(crate) fn inherit(&mut self, cx: &mut Context, locks: &[(BlockId, Version)]) {
        let mut offered = std::mem::take(&mut self.offered).into_iter();
        self.frames.reserve(locks.len());
        for &(block, stored) in locks {
            let page = offered.find(|page| page.id == block).expect("the block was offered");
            let frame = self.frame(block);
            assert_eq!(frame.mode, None, "block {block} is inherited by its holder");
            frame.install(stored, page);
            frame.set_mode(cx, block, Some(Mode::Exclusive));
            if let Some(traffic) = &mut frame.traffic {
                traffic.unused = true;
                self.advance(cx, block);
            }
        }
        cx.emit(Effect::Event(Event::Inherited(locks.len())));
    }

    pub(crate) fn working_set(&self, most: usize) -> Vec<BlockId> {
        let held = self.frames.iter().filter(|(_, frame)| frame.mode.is_some());
        let coldness = |it: &Frame| (!it.hint, !it.is_dirty(), it.usage != Usage::Recent);
        let mut ranked = Vec::from_iter(held.map(|(&block, frame)| (coldness(frame), block)));
        if ranked.len() > most {
            ranked.select_nth_unstable(most);
        }
        ranked.into_iter().take(most).map(|(_, block)| block).collect()
    }
}
