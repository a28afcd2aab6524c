//! What an operator is told about each mirror.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mirror {
    pub address: String,
    pub state: MirrorState,
    /// Unknown while it is unreachable.
    pub disk_use: Option<DiskUse>,
    pub uptime: Option<std::time::Duration>,
    pub levels: Option<baton_model::Levels>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorState {
    /// It votes, and holds all that the mirrors in its reach held a moment ago.
    InSync,
    /// It is fetching what it missed.
    CatchingUp {
        percent: u8,
    },
    /// Its disk was empty or older, so it has no vote until it has copied the others.
    Rebuilding {
        percent: u8,
    },
    /// It cannot take its seat until it reaches more of the others.
    Waiting,
    /// It has restarted, and nobody who is running can tell whether its folder is the latest.
    Unproven,
    /// It holds writes that the others went on without, and stays out.
    Forked,
    /// The three folders together lack writes that one of them depends on.
    Inconsistent,
    Unreachable,
}

impl MirrorState {
    /// How much of the copying is done.
    pub fn percent(self) -> Option<u8> {
        match self {
            Self::CatchingUp { percent } | Self::Rebuilding { percent } => Some(percent),
            _ => None,
        }
    }
}

impl fmt::Display for MirrorState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::InSync => "in sync",
            Self::CatchingUp { .. } => "catching up",
            Self::Rebuilding { .. } => "rebuilding",
            Self::Waiting => "waiting for the others",
            Self::Unproven => "waiting for the third mirror",
            Self::Forked => "forked",
            Self::Inconsistent => "inconsistent",
            Self::Unreachable => "unreachable",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    /// The span of the block files. Holes in them take no room.
    pub block_bytes: u64,
    /// The journal's segments, including those kept ready.
    pub log_bytes: u64,
}
