//! Posts: changes that a transaction has another node make, because the leaf is hot and stays there.
//!
//! A leaf that every node inserts into would go round them all, at the cost of a flush for each
//! visit. An insert of a key that has no cell waits for nobody. So the *sender* asks the leaf's home
//! to make such a change, and the home, as its *holder*, makes those of all nodes durable in one flush.
//!
//! Rule 24 has four parts:
//!
//! - A post leaves a cell exactly as its sender could have left it: with an intent under the sender's ID
//!   and step. So readers, waiters and recovery need to know nothing of posts, and the
//!   sender's commit record decides as ever (rule 19).
//! - The holder makes a change or refuses it, and never waits for a row's lock. After a refusal the sender
//!   goes the ordinary way, which raises every error and does every wait.
//! - The holder answers once the changes are durable. They are in its log and not in the sender's, so
//!   the sender's commit would not make them so.
//! - The sender neither commits nor undoes a post before it has the answer, or the holder is fenced.
//!
//! The sender reads and locks a row that it has posted from the post itself, until it changes that row.
//!
//! `sender` and `holder` have the two sides, and `deferred` the posts that no statement waits for.
//! `offer` makes an addition, by a post if it can, even from its row's line. And `outlook` says which updates may be additions.
//! `errands::post_homes` decides which leaves take posts.

mod deferred;
pub mod holder;
pub mod offer;
pub mod outlook;
pub mod sender;

use std::time::Duration;

use baton_cache::Seniority;
use baton_model::{BlockId, Timestamp};
use baton_tree::Tree;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Xid;
use crate::commit::outcomes::Verdict;
use crate::locks::mode::Mode;
use crate::peers::Answer;
use crate::row::addition::{Addition, Refusal};
use crate::row::cell::VERSION_OVERHEAD;

/// Changes to one tree. The holder makes them in order, and stops at the first that it refuses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Post {
    tree: Tree,
    xid: Xid,
    step: u64,
    /// The sender holds a row that others may be waiting for.
    blocks_others: bool,
    /// The sender's lock timeout, which bounds a wait for room in a cell.
    patience: Option<Duration>,
    changes: Vec<(Bytes, Posted)>,
    /// That of a sender which keeps leaves while it waits. It travels beside the rest, in [`crate::peers::Message::SeniorPost`].
    #[serde(skip)]
    seniority: Option<Seniority>,
}

/// What a post does to one key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Posted {
    /// Inserts this value, if the key has no cell.
    Insert(Bytes),
    Add(Addition),
    /// Deletes an index entry, if nobody else may have a lock on that. From level 3.
    Delete,
    /// An addition whose turn has come in its row's line. From level 3.
    AddInTurn(Addition, Pass),
}

/// Lets an addition pass the signs of the line in which it has a turn.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pass {
    /// Or one that has ended, or from level 4 the sender's own ID if it knows of none.
    pub line: Xid,
    /// A waiter in that line would keep additions out.
    pub has_locker: bool,
    /// It is for the row that had its key then.
    pub mark: Option<Timestamp>,
}

impl Posted {
    fn is_addition(&self) -> bool {
        matches!(self, Self::Add(_) | Self::AddInTurn(..))
    }

    /// About how much it logs beside its key.
    fn size(&self) -> usize {
        match self {
            Self::Insert(value) => VERSION_OVERHEAD + value.len(),
            Self::Add(_) | Self::AddInTurn(..) => 2 * VERSION_OVERHEAD,
            Self::Delete => VERSION_OVERHEAD,
        }
    }
}

/// The holder's answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Applied {
    /// The leaf of each change that it has made. It has refused the next, and has not tried the rest.
    leaves: Vec<BlockId>,
    /// The name that the plan would have for the first key's leaf, by that leaf's true fences.
    spot: Option<BlockId>,
    /// Why it has refused an addition, unless it could not get as far as to judge that.
    refusal: Option<Refusal>,
    /// An addition has found no room within its post's patience.
    has_timed_out: bool,
    /// It travels beside the rest, in [`Answer::PostWithRemark`].
    #[serde(skip)]
    remark: Option<Remark>,
}

/// What the holder has seen in an addition's cell, so that the sender need not fetch the leaf. From level 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remark {
    /// It is barred, and the row has this line.
    Line(Xid),
    /// It has its turn, and is barred by this lock.
    Lock(Xid, Mode),
    /// The row has been updated since its mark.
    HasChanged,
}

impl Applied {
    pub fn into_answer(self) -> Answer {
        match self.remark {
            Some(remark) => Answer::PostWithRemark(self, remark),
            None => Answer::Post(self),
        }
    }
}

/// Tells a holder how a sender's transaction has ended, so that the holder cleans up after its posts.
/// If the sender did that, it would take the leaf away. No answer depends on this message.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ending {
    xid: Xid,
    /// A commit is told only once it is durable (rule 18).
    verdict: Verdict,
    tree: Tree,
    are_additions: bool,
    /// Each key, with the leaf that it was in if the sender has heard.
    keys: Vec<(Bytes, Option<BlockId>)>,
}
