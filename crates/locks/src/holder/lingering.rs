//! Local users who ask that a block stay here for a while, although they have not pinned it.
//!
//! A transaction keeps the blocks that it has while it waits for the rest. Two of them could then
//! wait for each other, so a block lingers only against requests that are younger than its keeper.
//! The oldest transaction in the cluster thus waits for no keeper. This is the *wound-wait* rule of
//! Rosenkrantz, Stearns and Lewis (1978), except that the wounded lose a block and not their work.
//!
//! A keeper may be waiting for a silent node, so each also has a time limit.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// How long a user has wanted its blocks. The lower goes first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Seniority(pub u64);

impl Seniority {
    /// For a keeper that waits for no block, and so may hold up everyone. Also for the request of a
    /// blocker that many are known to be waiting for.
    pub const FIRST: Self = Self(0);
    /// For a user that others may be waiting for, however old they are.
    pub const BLOCKER: Self = Self(1);
}

/// Names one keeper within its bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stay(pub(super) u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Terms {
    pub seniority: Seniority,
    /// It comes back in [`crate::Effect::LimitStay`].
    pub patience: u8,
    pub stops_eviction: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Keeper {
    stay: Stay,
    terms: Terms,
    /// The timer that will end it, which all of one patience that were in the way at one time share.
    timer: Option<(Stay, u8)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Keepers(SmallVec<[Keeper; 1]>);

impl Keepers {
    pub fn add(&mut self, stay: Stay, terms: Terms) {
        self.0.push(Keeper { stay, terms, timer: None });
    }

    /// Gives a keeper new terms and a new time limit, unless it has been ended.
    pub fn renew(&mut self, stay: Stay, terms: Terms) {
        if let Some(keeper) = self.0.iter_mut().rfind(|keeper| keeper.stay == stay) {
            *keeper = Keeper { stay, terms, timer: None };
        }
    }

    pub fn remove(&mut self, stay: Stay) {
        if let Some(at) = self.0.iter().position(|keeper| keeper.stay == stay) {
            self.0.swap_remove(at);
        }
    }

    pub fn expire(&mut self, stay: Stay, patience: u8) {
        self.0.retain(|keeper| keeper.timer != Some((stay, patience)));
    }

    pub fn stop_eviction(&self) -> bool {
        self.0.iter().any(|keeper| keeper.terms.stops_eviction)
    }

    pub fn allow_eviction(&mut self) {
        self.0.iter_mut().for_each(|keeper| keeper.terms.stops_eviction = false);
    }

    /// The youngest keeper that a request must wait for. Those that have no timer get one.
    pub fn hold_up(
        &mut self,
        request: Seniority,
        mut start_timer: impl FnMut(Stay, u8),
    ) -> Option<Seniority> {
        let (mut timers, mut youngest) = (SmallVec::<[(Stay, u8); 2]>::new(), None);
        for keeper in self.0.iter_mut().filter(|keeper| keeper.terms.seniority <= request) {
            youngest = youngest.max(Some(keeper.terms.seniority));
            let patience = keeper.terms.patience;
            keeper.timer.get_or_insert_with(|| {
                timers.iter().copied().find(|timer| timer.1 == patience).unwrap_or_else(|| {
                    start_timer(keeper.stay, patience);
                    timers.push((keeper.stay, patience));
                    (keeper.stay, patience)
                })
            });
        }
        youngest
    }
}
