//! Where a session stands at a note, in the terms that another node needs to go on from there.

use std::time::Duration;

use baton_model::{Level, LifeId};
use baton_transactions::Xid;
use serde::{Deserialize, Serialize};

use crate::settings::Modes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    /// Counts the session's notes, on all its nodes.
    pub serial: u64,
    /// What the proxy echoes: an even number, and too small for an ID. Its echo shows that the proxy
    /// has the first note that carried it.
    pub promise: u64,
    /// The ID of the next commit.
    pub xid: Xid,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Standing {
    pub stage: Stage,
    pub work: Work,
    /// The exchange has stored a commit, so the client must not hear that it has failed.
    pub has_committed: bool,
    /// The client has an unused ID from `baton_next_xact_id()`.
    pub has_shown_id: bool,
    /// The session has something that can't follow it, and so must end with its node.
    pub is_tied: bool,
    /// The client was last told of other settings than the session will have on the next node.
    pub has_unreported_settings: bool,
    /// The life that its hot rows draw it to.
    pub home: Option<LifeId>,
    /// How long it had been idle already, on other nodes.
    pub idle_time: Duration,
}

/// How far an exchange has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    #[default]
    Ready,
    /// Between two of its requests.
    Open,
    /// The same, after an error.
    Skipping,
    /// A request of the extended protocol has not had all its replies.
    InRequest,
    /// Nor has a simple query.
    InQuery,
    /// It lacks only its `ReadyForQuery`.
    Ending,
    /// A `COPY FROM` of the extended protocol has asked for its data, and has had none. From level 2.
    BeforeData,
}

/// What the session would lose with its node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Work {
    #[default]
    Nothing,
    /// A block that has only begun, and can begin again.
    Begun(Modes),
    /// A block that has failed, and has no transaction left. `AND CHAIN` passes its modes on.
    Failed(Modes),
    /// An implicit transaction, or a portal outside a block.
    Implicit,
    Block {
        has_failed: bool,
        modes: Modes,
    },
    /// The same as `Implicit`, where a commit would change nothing. From level 2.
    Reading,
}

/// What may have committed since a note.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Doubt {
    Nothing,
    Only(Xid),
    /// More than one transaction.
    Several,
}

impl Mark {
    /// What a node has its proxy echo before a second commit with no note since the first. An echo replaces
    /// the last one, and only this one clears no doubt. So a node that refuses the session asks for it too.
    pub fn promise_of_several(&self) -> u64 {
        self.promise | 1
    }

    /// Between notes, a node promises an ID as it is, if the last one has been aborted.
    pub fn doubt(&self, echoed: Option<u64>) -> Doubt {
        match echoed {
            Some(echo) if echo == self.promise => Doubt::Only(self.xid),
            Some(echo) if echo == self.promise_of_several() => Doubt::Several,
            Some(id) if Xid(id).life() == self.xid.life() && Xid(id) > self.xid => {
                Doubt::Only(Xid(id))
            }
            _ => Doubt::Nothing,
        }
    }
}

impl Stage {
    pub(super) fn is_within_request(self) -> bool {
        matches!(self, Self::InRequest | Self::InQuery | Self::BeforeData)
    }
}

impl Standing {
    /// In terms that every node at this level knows. Where those are too coarse, the session ends
    /// rather than go on wrongly.
    pub fn at(mut self, level: Level) -> Self {
        if level < Level::SECOND && self.stage == Stage::BeforeData {
            (self.stage, self.is_tied) = (Stage::InRequest, true);
        }
        if level < Level::SECOND && self.work == Work::Reading {
            self.work = Work::Implicit;
        }
        self
    }

    /// Whether the client would notice nothing of a move.
    pub fn is_free(&self) -> bool {
        self.work == Work::Nothing
            && !(self.stage.is_within_request() || self.has_shown_id || self.is_tied)
    }
}
