//! The view as the lock manager uses it: members as bits.

use std::sync::Arc;

use baton_model::{LifeId, MAX_MEMBERS, View, ViewNumber};

/// A set of members, by slot. It means something only together with the view that it was made in.
pub(crate) type Members = u64;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Roster {
    pub me: LifeId,
    pub view: Arc<View>,
    /// The life in each slot, up to the last slot in use.
    slots: Vec<Option<LifeId>>,
}

impl Roster {
    pub fn new(me: LifeId, view: Arc<View>) -> Self {
        let mut slots = Vec::new();
        for member in &view.members {
            let slot = usize::from(member.slot.0);
            assert!(slot < MAX_MEMBERS);
            slots.resize(slots.len().max(slot + 1), None);
            slots[slot] = Some(member.life);
        }
        Self { me, view, slots }
    }

    /// The set of `life` alone, or the empty set if it is no member.
    pub(crate) fn bit(&self, life: LifeId) -> Members {
        self.slots.iter().position(|&slot| slot == Some(life)).map_or(0, |slot| 1 << slot)
    }

    pub(crate) fn has(&self, life: LifeId) -> bool {
        self.bit(life) != 0
    }

    /// The members that were already members in view `then`. Any other bit in a set made then
    /// stands for a life that has died since.
    pub(crate) fn survivors_since(&self, then: ViewNumber) -> Members {
        let survivors = self.view.members.iter().filter(|member| member.admitted <= then);
        survivors.fold(0, |set, member| set | 1 << member.slot.0)
    }

    pub(crate) fn lives(&self, set: Members) -> impl Iterator<Item = LifeId> + '_ {
        let slots = self.slots.iter().enumerate();
        slots.filter_map(move |(slot, &life)| life.filter(|_| set & 1 << slot != 0))
    }
}
