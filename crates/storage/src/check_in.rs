//! What a block server and the root tell each other.
//!
//! A block server *checks in* with a majority of the root, and that one exchange serves four rules:
//!
//! - **The permit.** It stores a life's write only after a check-in, sent after the write arrived, has
//!   found that a majority still serves the life and holds the write's frontier.
//! - **The record.** It neither shows nor confirms a batch of writes until a majority has saved that the
//!   folder got so far. So a folder that reaches the root's record has all that its server ever confirmed.
//! - **One run at a time.** Each start claims a higher incarnation, and the root records nothing more for
//!   a lower one. So of two copies of a folder, only one goes on.
//! - **Trust.** The root can't tell a restart from a rollback of all its disks. So a server trusts a new run
//!   of a mirror only after it has found that the root's record has not gone back. A mirror records nothing
//!   for a server that doesn't trust it, and admits no node until the servers in half of all seats do.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_model::{Level, Levels, LifeId, ViewNumber};
use serde::{Deserialize, Serialize};

use crate::history::{History, Progress, Witness, Witnesses};
use crate::map::{Map, ServerId};
use crate::seats::Incarnation;
use crate::{Fingerprint, Frontier};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckIn {
    pub server: ServerId,
    /// Below the one that has been claimed, the check-in changes nothing. Zero never does.
    pub incarnation: Incarnation,
    /// How far the folder has got. None while the server starts, and the mirror then answers only after
    /// it has learned of any decree that may be decided already, since the last run may have known it.
    pub reached: Option<Witness>,
    /// The runs of the mirrors that the sender trusts.
    pub trusted: Fingerprint,
    /// The mirror answers once its logs hold this.
    pub frontier: Frontier,
    /// The number of the sender's map.
    pub map: u64,
    pub condition: Condition,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckedIn {
    /// It is saved, and includes this check-in if that `counts`.
    pub record: FolderRecord,
    /// False if the check-in said how far the folder has got, but did not trust this mirror.
    pub counts: bool,
    pub view: ViewNumber,
    pub level: Level,
    pub last_life: LifeId,
    pub members: Vec<LifeId>,
    /// The members that the mirror has not sealed.
    pub serves: Vec<LifeId>,
    /// Left out unless it is newer than the sender's.
    pub map: Option<Arc<Map>>,
}

/// What a block server says before it exits, if it has seen more of the root than the root has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dispute {
    pub database: u64,
    /// Its folder's past.
    pub history: History,
    pub progress: Progress,
    /// Whether it last served a root at these addresses, and since which of its saves it has not changed roots.
    pub has_served_here: bool,
    pub with_its_root_since: Option<u64>,
    /// How far the root had recorded the folder.
    pub recorded: Progress,
    /// Whether it has stored changes that the root's logs have lost, which a record may be too early to show.
    pub has_lost_a_permit: bool,
    /// What it has seen of the mirrors, and of the servers that share its slices.
    pub seen: Witnesses,
    pub seen_of_others: Vec<Witness>,
    /// The last life that it knows to have been admitted.
    pub last_life: LifeId,
}

/// What the root saves of each block server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderRecord {
    pub claimed: Incarnation,
    pub reached: Option<Witness>,
}

pub type FolderRecords = BTreeMap<ServerId, FolderRecord>;

impl FolderRecord {
    /// So it is until the folder's first report, and after the root has lost both files of records.
    pub fn has_only_a_claim(&self) -> bool {
        self.reached.is_none() && self.claimed != Incarnation::default()
    }

    pub fn progress(&self) -> Progress {
        self.reached.map(|it| it.progress).unwrap_or_default()
    }

    /// Whether it has gone back since the root had `recorded` so much.
    pub fn is_short_of(&self, recorded: Progress) -> bool {
        self.progress().furthest(recorded) != self.progress()
    }

    /// Keeps the later of each part.
    pub fn merge(&mut self, other: &Self) {
        self.claimed = self.claimed.max(other.claimed);
        if let Some(theirs) = &other.reached {
            self.reached.get_or_insert(*theirs).update(theirs);
        }
    }
}

/// What a block server says of itself, for the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// The room that its extents take.
    pub block_bytes: u64,
    /// What is left on its disk.
    pub free_bytes: u64,
    pub is_disk_full: bool,
    /// In how many of its slices it may lack a write that was confirmed a few seconds ago.
    pub slices_behind: u16,
    pub damaged_blocks: u32,
    /// What its program supports.
    pub levels: Levels,
}

impl Condition {
    /// That of a server which has yet to find out what its folder is worth.
    pub(crate) fn starting(levels: Levels) -> Self {
        let slices_behind = crate::map::SLICES as u16;
        Self {
            block_bytes: 0,
            free_bytes: 0,
            is_disk_full: false,
            slices_behind,
            damaged_blocks: 0,
            levels,
        }
    }
}
