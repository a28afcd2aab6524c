//! The view: who is in the cluster, who masters each bucket, and whose logs await recovery.

use serde::{Deserialize, Serialize};

use crate::{BucketId, Level, Levels, LifeId, NodeId, Slot, ViewNumber};

/// Slots are bits in a `u64`.
pub const MAX_MEMBERS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub life: LifeId,
    pub node: NodeId,
    pub slot: Slot,
    /// The view that admitted this life.
    pub admitted: ViewNumber,
    /// A random number that tells two processes with one node ID apart.
    pub token: u64,
    pub sql: String,
    pub peer: String,
    /// What its program supports.
    pub levels: Levels,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assignment {
    pub master: LifeId,
    /// The view that gave the bucket to this master.
    pub epoch: ViewNumber,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    pub number: ViewNumber,
    /// In order of admission.
    pub members: Vec<Member>,
    /// Indexed by bucket. Empty until the first members are admitted, and of one length after.
    pub buckets: Vec<Assignment>,
    /// Evicted lives whose logs may hold changes that the stored blocks lack.
    pub unretired: Vec<LifeId>,
    /// The last life admitted so far. Every life up to it that is not a member is fenced.
    pub last_life: LifeId,
    /// What everyone writes at. Every member supports it.
    pub level: Level,
}

impl View {
    pub fn member(&self, life: LifeId) -> Option<&Member> {
        self.members.iter().find(|member| member.life == life)
    }

    pub fn has(&self, life: LifeId) -> bool {
        self.member(life).is_some()
    }

    /// Whether `life` has been admitted and then evicted.
    pub fn fences(&self, life: LifeId) -> bool {
        life <= self.last_life && !self.has(life)
    }

    /// Whether `life` has been evicted, and its log is no longer needed.
    pub fn has_retired(&self, life: LifeId) -> bool {
        self.fences(life) && !self.unretired.contains(&life)
    }

    /// How many lives are fenced. It rises with every eviction.
    pub fn departed(&self) -> u32 {
        self.last_life.0 - self.members.len() as u32
    }

    pub fn lives(&self) -> impl Iterator<Item = LifeId> + '_ {
        self.members.iter().map(|member| member.life)
    }

    pub fn assignment(&self, bucket: BucketId) -> Assignment {
        self.buckets[usize::from(bucket.0)]
    }
}
