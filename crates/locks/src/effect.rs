//! What a bucket asks its shell to do.

use std::collections::VecDeque;
use std::sync::Arc;

use baton_model::{Assignment, BlockId, BucketId, LifeId, Lsn, Page, Version, ViewNumber};
use baton_recovery::History;

use crate::message::{Message, ToHolder, ToMaster};
use crate::{Envelope, Roster, Stay, Ticket};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    /// Sends must leave in the order given.
    Send(LifeId, Envelope),
    /// The waiter should try [`crate::Bucket::claim`] again.
    Wake(Ticket),
    /// Read the block from storage, and call [`crate::Bucket::loaded`].
    Load(BlockId),
    /// Once the log is durable this far, store the page and call [`crate::Bucket::stored`].
    Write(Page, Lsn),
    /// Call [`crate::Bucket::durable`] once the log is durable this far.
    AwaitDurable(BlockId, Lsn),
    /// Call [`crate::Bucket::end_stay`] when the block has lingered long enough.
    LimitStay {
        block: BlockId,
        stay: Stay,
        patience: u8,
    },
    /// Send this once the log is durable this far (rule 8). Other sends need not wait for it.
    SendCopy {
        to: LifeId,
        envelope: Envelope,
        page: (BlockId, Version),
        lsn: Lsn,
    },
    /// The answer to [`crate::Bucket::ask_for_hint`] has come, with a copy or without.
    Hinted(BlockId, bool),
    /// Read the stored block, replay, and call [`crate::Bucket::replayed`].
    Replay(Replay),
    /// Ask storage for these blocks' versions, and call [`crate::Bucket::vetted`].
    Vet(ViewNumber, Vec<BlockId>),
    Event(Event),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replay {
    pub block: BlockId,
    pub view: ViewNumber,
    /// The newest past image that any member has.
    pub image: Option<Page>,
    pub history: History,
    /// Someone has asked for the block, and not just that it be stored.
    pub is_awaited: bool,
}

/// Steps of recovery, for those who wait for it or count it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// One lock was surveyed, or taken back from a dead holder.
    LockRepaired,
    /// Storage now holds every change that the dead logs made in this bucket.
    Settled,
    /// An offer of shadows has been answered, and so many have become current copies.
    Inherited(usize),
}

/// Where a bucket stands in the cluster, and what it has yet to say.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Context {
    pub bucket: BucketId,
    pub roster: Arc<Roster>,
    pub assignment: Assignment,
    /// Messages between this node's own holder and master.
    pub local: VecDeque<Message>,
    pub effects: VecDeque<Effect>,
}

impl Context {
    pub(crate) fn view(&self) -> ViewNumber {
        self.roster.view.number
    }

    pub(crate) fn emit(&mut self, effect: Effect) {
        self.effects.push_back(effect);
    }

    pub(crate) fn send(&mut self, to: LifeId, message: Message) {
        if to == self.roster.me {
            self.local.push_back(message);
        } else {
            self.emit(Effect::Send(to, self.envelope(message)));
        }
    }

    pub(crate) fn envelope(&self, message: Message) -> Envelope {
        Envelope { bucket: self.bucket, epoch: self.assignment.epoch, message }
    }

    pub(crate) fn tell_master(&mut self, block: BlockId, message: ToMaster) {
        self.send(self.assignment.master, Message::Master(block, message));
    }

    pub(crate) fn tell(&mut self, holder: LifeId, block: BlockId, message: ToHolder) {
        self.send(holder, Message::Holder(block, message));
    }
}
