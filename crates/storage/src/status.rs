//! What an operator is told about each mirror and block server.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Condition;
use crate::map::{Map, ServerId, SliceId, Standing, Team};

/// From this percentage on, an operator is warned that a disk is filling.
pub const NEARLY_FULL: u64 = 80;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mirror {
    pub address: String,
    pub state: MirrorState,
    /// Unknown while it is unreachable.
    pub disk_use: Option<DiskUse>,
    /// Unknown unless it was [asked for](crate::Storage::mirrors_with_room), and the server could say.
    pub room: Option<Room>,
    pub uptime: Option<Duration>,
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

/// As the file system counts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    pub block_bytes: u64,
    /// Those of the whole folder.
    pub used_bytes: u64,
    pub free_bytes: u64,
}

/// The share of its room that a server takes. Others' files on the same disk are no part of that room.
fn percent_full(used: u64, free: u64) -> u64 {
    used * 100 / used.saturating_add(free).max(1)
}

impl Room {
    pub fn percent_full(self) -> u64 {
        percent_full(self.used_bytes, self.free_bytes)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastCheckIn {
    pub server: ServerId,
    pub age: Duration,
    pub condition: Condition,
}

/// The state of a spread database's blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spread {
    pub copies: usize,
    /// How many servers a new database needs, until it has them.
    pub awaited: Option<usize>,
    pub servers: Vec<BlockServerStatus>,
    /// The slices with fewer copies on running servers than they should have.
    pub short: Vec<SliceId>,
    /// Those among them that have no majority.
    pub unavailable: Vec<SliceId>,
    pub moving: usize,
    /// False if the root did not say whom it hears. All then count as unreachable.
    pub is_known: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockServerStatus {
    pub id: ServerId,
    /// Empty for a restored or generated folder that has yet to run.
    pub address: String,
    pub zone: String,
    pub state: BlockServerState,
    pub slices: usize,
    /// Unknown while it is unreachable.
    pub condition: Option<Condition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockServerState {
    InSync,
    CatchingUp,
    /// Slices are moving to it.
    Filling,
    Draining,
    Unreachable,
}

impl fmt::Display for BlockServerState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::InSync => "in sync",
            Self::CatchingUp => "catching up",
            Self::Filling => "filling",
            Self::Draining => "draining",
            Self::Unreachable => "unreachable",
        })
    }
}

impl BlockServerStatus {
    /// The share of its room that its blocks take.
    pub fn percent_full(&self) -> Option<u64> {
        let Condition { block_bytes, free_bytes, is_disk_full, .. } = self.condition?;
        Some(if is_disk_full { 100 } else { percent_full(block_bytes, free_bytes) })
    }
}

impl Spread {
    /// `heard` gives the condition of each server that is running.
    pub(crate) fn new(map: &Map, heard: impl Fn(ServerId) -> Option<Condition>) -> Self {
        let mut slices = vec![0; map.servers.len()];
        for holder in map.slices.iter().flat_map(|&team| map.teams[usize::from(team)].holders()) {
            slices[usize::from(holder.0)] += 1;
        }
        let newcomers = Vec::from_iter(map.teams.iter().filter_map(Team::newcomer));
        let describe = |id| {
            let (server, condition) = (map.server(id), heard(id));
            let state = match condition {
                None => BlockServerState::Unreachable,
                Some(_) if server.standing != Standing::Active => BlockServerState::Draining,
                Some(_) if newcomers.contains(&id) => BlockServerState::Filling,
                Some(it) if it.slices_behind > 0 => BlockServerState::CatchingUp,
                Some(_) => BlockServerState::InSync,
            };
            let (address, zone) = (server.address.clone(), server.zone.clone());
            BlockServerStatus {
                id,
                address,
                zone,
                state,
                slices: slices[usize::from(id.0)],
                condition,
            }
        };
        let below = |least: usize| {
            let running = |team: &Team| team.holders().filter_map(&heard).count();
            map.slices_where(|team| running(team) < least).iter().collect()
        };
        Self {
            copies: map.copies,
            awaited: (!map.is_dealt()).then_some(map.wanted),
            servers: map.present().map(describe).collect(),
            short: below(map.copies),
            unavailable: below(crate::seats::quorum(map.copies)),
            moving: map.slices_where(|team| team.moving.is_some()).len(),
            is_known: true,
        }
    }

    /// Whether any one server, or zone, could be lost.
    pub fn is_whole(&self) -> bool {
        self.awaited.is_none() && self.servers.iter().all(|it| it.state == BlockServerState::InSync)
    }
}
