//! Deals out process IDs.
//!
//! Each member has a *lane* of IDs that no other member issues, and goes round it. A session takes its ID
//! along when it moves, so whoever issues one first looks for it on the [roll](super::roll).

use baton_model::{Level, LifeId, MAX_MEMBERS, Member, NodeId};

/// A lane goes by the node's ID, since `deploy/haproxy.cfg` and release 0.8 send a cancel by that.
const NODE_LANE: i32 = 1_000_000;
/// High IDs would share lanes. So from level 3, those above 1,072 get one of these, by the member's slot.
const FIRST_OF_SLOTS: i32 = 1 << 30;
const SLOT_LANE: i32 = FIRST_OF_SLOTS / MAX_MEMBERS as i32;
/// The golden ratio's share of 2^32. Its multiples stay as far from each other as any can.
const GOLDEN: u32 = 0x9E37_79B9;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Lane {
    first: i32,
    len: i32,
    /// Each life starts somewhere else, since tables and operators may still have its forerunners' IDs.
    life: LifeId,
}

#[derive(Default)]
pub(super) struct Pids(Option<(Lane, i32)>);

fn first_of_node(node: NodeId) -> i32 {
    i32::from(node.0) % (i32::MAX / NODE_LANE) * NODE_LANE + 1
}

fn has_own_lane(node: NodeId) -> bool {
    i32::from(node.0) < FIRST_OF_SLOTS / NODE_LANE
}

impl Lane {
    pub fn of(member: &Member, level: Level) -> Self {
        let (first, len) = match has_own_lane(member.node) || level < Level::THIRD {
            true => (first_of_node(member.node), NODE_LANE - 1),
            false => (FIRST_OF_SLOTS + i32::from(member.slot.0) * SLOT_LANE, SLOT_LANE),
        };
        Self { first, len, life: member.life }
    }

    /// Whether a node may still have a direct session with this ID, from when it shared another's lane.
    pub fn may_have_issued(node: NodeId, pid: i32) -> bool {
        !has_own_lane(node) && (0..NODE_LANE - 1).contains(&(pid - first_of_node(node)))
    }

    pub fn has(self, pid: i32) -> bool {
        pid >= self.first && pid - self.first < self.len
    }

    fn start(self) -> i32 {
        ((u64::from(self.life.0.wrapping_mul(GOLDEN)) * self.len as u64) >> u32::BITS) as i32
    }
}

impl Pids {
    pub fn next(&mut self, lane: Lane) -> i32 {
        let at = match self.0 {
            Some((last, at)) if last == lane => (at + 1) % lane.len,
            _ => lane.start(),
        };
        self.0 = Some((lane, at));
        lane.first + at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lane(slot: i32, life: u32) -> Lane {
        Lane { first: FIRST_OF_SLOTS + slot * SLOT_LANE, len: SLOT_LANE, life: LifeId(life) }
    }

    #[test]
    fn a_hundred_lives_in_one_slot_repeat_no_id_in_their_first_50_000_sessions() {
        let mut starts = Vec::from_iter((1..=100).map(|life| Pids::default().next(lane(0, life))));
        starts.sort_unstable();
        assert!(starts.windows(2).all(|pair| pair[1] - pair[0] > 50_000));
    }

    #[test]
    fn only_a_node_with_a_high_id_may_have_issued_another_lanes() {
        let may = |node, pid| Lane::may_have_issued(NodeId(node), pid);
        assert!(may(2148, 1_000_005) && may(1100, 1_100_000_005));
        assert!(!may(2148, 2_000_005) && !may(1, 1_000_005));
    }

    #[test]
    fn the_last_lane_wraps_round() {
        let last = lane(MAX_MEMBERS as i32 - 1, 1);
        let mut pids = Pids(Some((last, SLOT_LANE - 2)));
        assert_eq!([pids.next(last), pids.next(last)], [i32::MAX, last.first]);
        assert!(last.has(i32::MAX) && !last.has(last.first - 1) && !last.has(i32::MIN));
    }
}
