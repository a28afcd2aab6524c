//! Computes the view that follows a change, moving as few buckets as it can: those of the departed,
//! and an even share for each newcomer.
//!
//! A bucket that moves serves nobody until its new master has learnt its locks, and a newcomer has
//! to learn all of its share alone. So it is handed a large share over several views.

use std::collections::BTreeMap;

use baton_model::{Assignment, Level, LifeId, Member, Slot, View};
use baton_storage::Joiner;

/// A transaction ID has 24 bits for its life.
const LIVES: u32 = 1 << 24;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Change {
    pub evict: Vec<LifeId>,
    pub admit: Vec<Joiner>,
    pub retire: Vec<LifeId>,
    /// The most buckets that may be taken from living masters.
    pub hand_over: usize,
}

impl Change {
    /// The view after `last`. The first view of a database gets `buckets` buckets, and the newest level
    /// that its members share.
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
                levels: joiner.levels,
            });
        }
        if next.level == Level::UNSET {
            let newest = next.members.iter().map(|member| member.levels.newest);
            next.level = newest.min().unwrap_or(Level::UNSET);
        }
        if next.buckets.is_empty() {
            next.buckets = vec![Assignment { master: LifeId(0), epoch: next.number }; buckets];
        }
        deal_buckets(&mut next, self.hand_over);
        next
    }
}

/// The view that would follow `last` if this life were evicted, and nothing else changed.
pub fn view_without(last: &View, life: LifeId) -> View {
    Change { evict: vec![life], ..Change::default() }.apply(last, last.buckets.len())
}

/// The buckets of each member.
struct Hands(BTreeMap<LifeId, Vec<usize>>);

impl Hands {
    /// Also returns the buckets whose master is no member.
    fn of(view: &View) -> (Self, Vec<usize>) {
        let mut hands: BTreeMap<_, _> = view.lives().map(|life| (life, Vec::new())).collect();
        let mut loose = Vec::new();
        for (bucket, assignment) in view.buckets.iter().enumerate() {
            hands.get_mut(&assignment.master).unwrap_or(&mut loose).push(bucket);
        }
        (Self(hands), loose)
    }

    fn are_even(&self) -> bool {
        let sizes = || self.0.values().map(Vec::len);
        sizes().max() <= sizes().min().map(|least| least + 1)
    }

    fn take_from_fullest(&mut self) -> Option<usize> {
        self.0.values_mut().max_by_key(|hand| hand.len())?.pop()
    }

    /// Ties go to the youngest, so that what was taken for a newcomer reaches one.
    fn give_to_emptiest(&mut self, bucket: usize, view: &mut View) {
        let emptiest = self.0.iter_mut().rev().min_by_key(|(_, hand)| hand.len());
        let (&master, hand) = emptiest.expect("a view needs a member to master its buckets");
        hand.push(bucket);
        view.buckets[bucket] = Assignment { master, epoch: view.number };
    }
}

/// Whether every member has its share of the buckets.
pub(super) fn is_even(view: &View) -> bool {
    Hands::of(view).0.are_even()
}

fn deal_buckets(view: &mut View, hand_over: usize) {
    let (mut hands, loose) = Hands::of(view);
    loose.into_iter().for_each(|bucket| hands.give_to_emptiest(bucket, view));
    for _ in 0..hand_over {
        if hands.are_even() {
            return;
        }
        let bucket = hands.take_from_fullest().expect("an uneven deal has a bucket");
        hands.give_to_emptiest(bucket, view);
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{Levels, NodeId};
    use proptest::prelude::*;

    use super::*;

    fn joiner(node: u16) -> Joiner {
        Joiner {
            node: NodeId(node),
            token: node.into(),
            sql: String::new(),
            peer: String::new(),
            levels: Levels::SUPPORTED,
        }
    }

    #[test]
    fn a_newcomer_gets_its_share_in_steps_and_no_bucket_moves_twice() {
        let change = |admit| Change { admit, hand_over: 100, ..Change::default() };
        let first = change((0..3).map(joiner).collect()).apply(&View::default(), 1000);
        let mut view = change(vec![joiner(3)]).apply(&first, 0);
        for share in [100, 200, 250] {
            let moved = first.buckets.iter().zip(&view.buckets).filter(|(old, new)| old != new);
            let masters: Vec<_> = moved.map(|(_, new)| new.master).collect();
            assert_eq!((masters, is_even(&view)), (vec![view.last_life; share], share == 250));
            view = change(Vec::new()).apply(&view, 0);
        }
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
                let change =
                    Change { evict: evict.clone(), admit, retire: vec![], hand_over: usize::MAX };
                let next = change.apply(&view, 0);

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
