//! What masters and holders say to each other.

use baton_model::{BlockId, BucketId, Damage, Page, Version, ViewNumber};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Seniority, Ticket};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    Shared,
    Exclusive,
}

/// What a requester asks for, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Need {
    /// One look at the current version. The holder may lend a copy and keep its lock.
    Look,
    Lock(Mode),
}

impl Need {
    pub(crate) fn mode(self) -> Mode {
        match self {
            Self::Look => Mode::Shared,
            Self::Lock(mode) => mode,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Envelope {
    pub bucket: BucketId,
    /// The view that gave the bucket its master, as the sender knew it (rule 11).
    pub(crate) epoch: ViewNumber,
    pub(crate) message: Message,
}

impl Envelope {
    pub fn carried_block(&self) -> Option<BlockId> {
        match self.message {
            Message::Holder(
                block,
                ToHolder::Grant(Grant { cargo: Some(_), .. })
                | ToHolder::Handoff(Grant { cargo: Some(_), .. })
                | ToHolder::Lend(_)
                | ToHolder::Glimpse(..)
                | ToHolder::Hint(Some(_)),
            )
            | Message::Master(block, ToMaster::Image { page: Some(_), .. }) => Some(block),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Message {
    Master(BlockId, ToMaster),
    Holder(BlockId, ToHolder),
    /// Sent unasked to a bucket's new master, by every member, as it adopts the view.
    Report(Report),
    /// From level 3. The sender has these versions of these blocks, in order of their IDs, and wants the
    /// exclusive lock on each that is current and has no holder (rule 29).
    Offer(Vec<(BlockId, Version)>),
    /// The answer: the locks that it now has, each with a version that storage holds.
    Bequest(Vec<(BlockId, Version)>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Report {
    pub shared: BlockList,
    pub exclusive: BlockList,
    pub images: Vec<(BlockId, Version)>,
}

/// IDs of 8 bytes each, little-endian, so that a million are sent and received as a plain copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct BlockList(Bytes);

impl BlockList {
    fn ids(&self) -> &[[u8; 8]] {
        self.0.as_chunks().0
    }

    pub(crate) fn len(&self) -> usize {
        self.ids().len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = BlockId> {
        self.ids().iter().map(|&id| BlockId(u64::from_le_bytes(id)))
    }

    pub(crate) fn contains(&self, block: BlockId) -> bool {
        // Without an early exit, the comparisons are vectorized.
        self.iter().fold(false, |found, listed| found | (listed == block))
    }
}

impl FromIterator<BlockId> for BlockList {
    fn from_iter<I: IntoIterator<Item = BlockId>>(blocks: I) -> Self {
        let ids = Vec::from_iter(blocks.into_iter().map(|block| block.0.to_le_bytes()));
        Self(ids.into_flattened().into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ToMaster {
    /// With a ticket, it stands for a [`Self::Peek`] too, if it has to queue.
    Request(Need, Seniority, Option<Ticket>),
    /// Asks for a current copy for the readers up to this ticket, outside the block's queue of jobs.
    Peek(Ticket),
    /// An older user has joined the sender's request.
    Hurry(Seniority),
    /// Asks for any recent copy, outside the block's queue of jobs.
    Hint,
    /// The handoff arrived, with this lock or as a loan. `image` is the past image that it left.
    Done {
        mode: Option<Mode>,
        image: Option<Version>,
    },
    /// Answers [`Order::Drop`].
    Dropped {
        image: Option<Version>,
    },
    /// The sender has given up a lock whose block is current in storage.
    Release,
    /// Asks to have the block stored, so that the sender can free its past image at this version.
    Store(Version),
    Stored(Version),
    Surveyed {
        view: ViewNumber,
        mode: Option<Mode>,
        image: Option<Version>,
    },
    Image {
        view: ViewNumber,
        page: Option<Page>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ToHolder {
    /// From the master, which needs no `Done`: its next order can't overtake this.
    Grant(Grant),
    /// From the last holder.
    Handoff(Grant),
    /// A copy without a lock, good only for readers that were waiting when the request was sent.
    Lend(Page),
    /// Send this life a glimpse, if the copy here is current.
    Peek(baton_model::LifeId, Ticket),
    /// A copy without a lock, good only for the readers up to this ticket.
    Glimpse(Page, Ticket),
    /// Send this life a copy as a hint, if one is at hand.
    ShowTo(baton_model::LifeId),
    Hint(Option<Page>),
    /// The block can't be rebuilt, for this reason.
    Refuse(Damage),
    /// With the seniority of the oldest request for the block, which may be waiting behind this one.
    Order(Order, Seniority),
    /// An older request has come since the order.
    Hurry(Seniority),
    /// See that storage holds this version or a later one, and answer `Stored`.
    Write(Version),
    Stored(Version),
    /// The other party of a transfer has died. Forget the order and say what you hold (rule 12).
    Survey(ViewNumber),
    FetchImage(ViewNumber),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Order {
    Ship {
        to: baton_model::LifeId,
        need: Need,
    },
    /// Give up a shared lock.
    Drop,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub mode: Mode,
    /// Without one, the copy that the receiver has under a lock is current, or else storage is.
    pub cargo: Option<Cargo>,
}

/// A block on its way. Dirtiness travels with it (rule 9).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Cargo {
    pub page: Page,
    /// Storage holds this version or a later one.
    pub stored: Version,
}

impl Cargo {
    pub(crate) fn dirty_version(&self) -> Option<Version> {
        (self.page.version > self.stored).then_some(self.page.version)
    }
}
