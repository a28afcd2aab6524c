//! Errands: whole transactions that one node sends to another, the *home* of a hot leaf.
//!
//! A leaf that every node wants costs a flush for each node that it visits, and a transaction that
//! needs two such leaves holds one while the other goes round. So such a leaf stays at home, and
//! the work comes to it. The home runs an errand as a transaction of its own, under its own ID and
//! in its own log, and so rule 19 holds as it stands. This crate carries requests and replies
//! without reading them.
//!
//! - `placement`: which leaves are contended, and where their homes are.
//! - `hub_share`: how many of them one home takes.
//! - `deal`: how the rest are spread.
//! - `post_homes`, `spots`, `trail`: which places take posts, what they are called, and which keys they have.
//! - `territories`: which tenants' transactions each member runs.
//! - `routing`, `planning`, `sampling`: where each transaction runs and each post goes, and what the planner is told.
//! - `itinerary`: the leaves that a transaction turns out to need, and its departure for their home.
//! - `origin`: sending an errand, and learning what became of it.
//! - `home`: receiving one, and answering.
//! - `receipts`: the rows that tell of an errand's commit once either party is dead.
//! - `cipher`, `clear_replies`: encrypting their replies, and wiping those of earlier levels.

pub mod cipher;
mod clear_replies;
mod deal;
pub mod home;
pub mod hub_share;
pub mod itinerary;
mod lost_receipts;
pub mod origin;
pub mod placement;
mod planning;
pub mod post_homes;
pub mod receipts;
pub mod routing;
mod sampling;
pub mod spots;
pub mod territories;
mod trail;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Xid;

#[derive(Debug, Serialize, Deserialize)]
pub struct Dispatch {
    /// `None` if it only reads.
    stub: Option<Stub>,
    request: Bytes,
}

/// Where an errand's receipt goes, and what it stands for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stub {
    /// An origin uses a place again only when it has no more need of the receipt there.
    pub place: u32,
    /// The ID that the origin had promised its client for this transaction.
    pub promised: Option<Xid>,
}

/// How an errand ended, with what its home had to say.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    /// It wrote or locked something, and that is durable.
    Committed(Bytes),
    /// It ran to its end, and had nothing to commit.
    Read(Bytes),
    /// It has had no effect, and never will.
    Declined(Bytes),
}

#[derive(Default)]
pub struct Errands {
    pub routing: routing::Routing,
    places: origin::Places,
    pub(crate) session_places: crate::promises::SessionPlaces,
    pub(crate) home: home::Home,
    receipts: receipts::Receipts,
}
