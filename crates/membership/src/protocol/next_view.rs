//! Computes the view that follows a change, moving as few buckets as it can: those of the departed,
//! and an even share for each newcomer.

use std::collections::BTreeMap;

use baton_model::{Assignment, LifeId, Member, Slot, View};
use baton_storage::Joiner;

/// A transaction ID has 24 bits for its life.
const LIVES: u32 = 1 << 24;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Change {
    pub evict: Vec<LifeId>,
    pub admit: Vec<Joiner>,
    pub retire: Vec<LifeId>,
}

impl Change {
    /// The view after `last`. The first view of a database gets `buckets` buckets.
    pub fn apply(&self, last: &View, buckets: usize) -> View {
        let mut next = last.clone();
        next.number = last.number.next();
        next.members.retain(|member| !self.evict.contains(&member.life));
        next.unretired.retain(|life| !self.retire.contains(life));
        next.unretired.extend(&self.evict);
        for joiner in &self.admit {
            next.last_life = next.last_life.next();
            assert!(next.last_life.0 < LIVES, "this database has used all {LIVES} lives");
            let is_free = |slot: &Slot| next.members.iter().all(|member| member.slot != *slot);
            // A slot that is freed by this very view is the last choice, because whatever the
            // survivors have noted under it still speaks of its last user.
            let was_used = |slot: &Slot| last.members.iter().any(|member| member.slot == *slot);
            let slots = (0..baton_model::MAX_MEMBERS as u8).map(Slot);
            let slot = slots.filter(is_free).min_by_key(was_used);
            next.members.push(Member {
                life: next.last_life,
                node: joiner.node,
                slot: slot.expect("admission leaves room"),
                admitted: next.number,
                token: joiner.token,
                sql: joiner.sql.clone(),
                peer: joiner.peer.clone(),
            });
        }
        if next.buckets.is_empty() {
            next.buckets = vec![Assignment { master: LifeId(0), epoch: next.number }; buckets];
        }
        deal_buckets(&mut next, last.last_life);
        next
    }
}

/// Members after `last_old_life` are newcomers.
fn deal_buckets(view: &mut View, last_old_life: LifeId) {
    let mut hands: BTreeMap<LifeId, Vec<usize>> = view.lives().map(|l| (l, Vec::new())).collect();
    assert!(!hands.is_empty(), "a view needs a member to master its buckets");
    let mut loose = Vec::new();
    for (bucket, assignment) in view.buckets.iter().enumerate() {
        hands.get_mut(&assignment.master).unwrap_or(&mut loose).push(bucket);
    }
    let newcomers = hands.keys().filter(|&&life| life > last_old_life).count();
    let share = view.buckets.len() / hands.len();
    while loose.len() < newcomers * share || hands.values().any(|hand| hand.len() > share + 1) {
        let fullest = hands.values_mut().max_by_key(|hand| hand.len());
        loose.extend(fullest.and_then(Vec::pop));
    }
    for bucket in loose {
        // Ties go to the youngest, so that what was taken for a newcomer reaches one.
        let emptiest = hands.iter_mut().rev().min_by_key(|(_, hand)| hand.len());
        let (&master, hand) = emptiest.expect("there is a member");
        hand.push(bucket);
        view.buckets[bucket] = Assignment { master, epoch: view.number };
    }
}

#[cfg(test)]
mod tests {
    use baton_model::NodeId;
    use proptest::prelude::*;

    use super::*;

    fn joiner(node: u16) -> Joiner {
        Joiner { node: NodeId(node), token: node.into(), sql: String::new(), peer: String::new() }
    }

    proptest! {
        #[test]
        fn views_stay_even_and_move_only_what_they_must(
            buckets in prop_oneof![1..40usize, Just(4096)],
            steps in prop::collection::vec((any::<u16>(), 0..3u16), 1..12),
        ) {
            let mut view = Change { admit: vec![joiner(0)], ..Change::default() }
                .apply(&View::default(), buckets);
            for (step, (doomed, joining)) in (1..).zip(steps) {
                let others = view.lives().skip(1).enumerate();
                let evict: Vec<_> =
                    others.filter(|(i, _)| doomed >> (i % 16) & 1 == 1).map(|(_, l)| l).collect();
                let admit = (0..joining).map(|i| joiner(step * 3 + i)).collect();
                let next = Change { evict: evict.clone(), admit, retire: vec![] }.apply(&view, 0);

                for (old, new) in view.buckets.iter().zip(&next.buckets) {
                    prop_assert!(next.has(new.master));
                    prop_assert_eq!(new.epoch == next.number, new.master != old.master);
                    let may_move = evict.contains(&old.master) || !view.has(new.master);
                    prop_assert!(old == new || may_move);
                }
                let share = |life| next.buckets.iter().filter(|b| b.master == life).count();
                let shares: Vec<_> = next.lives().map(share).collect();
                let least = buckets / shares.len();
                prop_assert!(shares.iter().all(|&share| share >= least), "{shares:?}");
                prop_assert!(shares.iter().all(|&share| share <= least + 1), "{shares:?}");
                prop_assert!(evict.iter().all(|life| next.unretired.contains(life)));
                let slots: std::collections::BTreeSet<_> =
                    next.members.iter().map(|member| member.slot).collect();
                prop_assert_eq!(slots.len(), next.members.len());
                view = next;
            }
        }
    }
}
