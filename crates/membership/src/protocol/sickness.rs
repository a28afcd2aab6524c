//! The ways in which a node can go on sending heartbeats, and yet hold the others up.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Sickness {
    #[error("its worker thread {0} is stuck")]
    StuckWorker(usize),
    #[error("large packets between it and the other nodes are lost, as with a wrong MTU")]
    LosesLargePackets,
    #[error("its log and other requests to storage get no answer")]
    BlockedLog,
    #[error("its process gets too little time to run")]
    Starved,
    #[error("its network loses packets")]
    LosesPackets,
}

impl Sickness {
    pub(crate) fn gravity(self) -> u8 {
        match self {
            Self::StuckWorker(_) => 4,
            Self::LosesLargePackets => 3,
            Self::BlockedLog => 2,
            Self::Starved => 1,
            Self::LosesPackets => 0,
        }
    }

    /// Whether the node can't commit at all, as opposed to being slow.
    pub fn stops_commits(self) -> bool {
        !matches!(self, Self::Starved | Self::LosesPackets)
    }
}
