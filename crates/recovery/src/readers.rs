//! Which member reads which log.

use baton_model::{LifeId, View};

/// How many dead logs go to the member next to them. More die together only in a cold start, when
/// nobody has followed them, so those are spread over all members.
const NEIGHBOURS: usize = 2;

/// The reader of a life's log: the next older member, or for the oldest life the next younger.
/// So a log keeps its reader when its writer dies, and when a node joins. `None` if the writer is
/// the only member.
pub fn reader(view: &View, log: LifeId) -> Option<LifeId> {
    let others = || view.lives().filter(|&life| life != log);
    let neighbour = neighbour(others, log)?;
    let between = neighbour.min(log).next()..neighbour.max(log);
    let nearer = view.unretired.iter().filter(|dead| between.contains(dead)).count();
    if nearer < NEIGHBOURS || view.has(log) {
        return Some(neighbour);
    }
    let lot = |life: &LifeId| {
        let pair = (u64::from(log.0) << 32 | u64::from(life.0)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        (pair ^ pair >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15)
    };
    others().max_by_key(lot)
}

/// The member that would read a log if its reader died too.
pub fn next_reader(view: &View, log: LifeId) -> Option<LifeId> {
    let first = reader(view, log)?;
    neighbour(|| view.lives().filter(|&life| life != log && life != first), log)
}

fn neighbour<I: Iterator<Item = LifeId>>(among: impl Fn() -> I, log: LifeId) -> Option<LifeId> {
    among().filter(|&life| life < log).max().or_else(|| among().min())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use baton_model::{Member, NodeId, Slot, ViewNumber};

    use super::*;

    fn view(members: impl IntoIterator<Item = u32>, dead: impl IntoIterator<Item = u32>) -> View {
        let member = |life| {
            let (life, admitted, (sql, peer)) = (LifeId(life), ViewNumber(1), Default::default());
            Member {
                life,
                node: NodeId(0),
                slot: Slot(0),
                admitted,
                token: 0,
                sql,
                peer,
                levels: baton_model::Levels::SUPPORTED,
            }
        };
        let members = members.into_iter().map(member).collect();
        View { members, unretired: dead.into_iter().map(LifeId).collect(), ..View::default() }
    }

    #[test]
    fn a_log_keeps_its_reader_through_its_writers_death_and_a_join() {
        for victim in 1..=4 {
            let survivors = (1..=4).filter(|&life| life != victim);
            let views = [
                view(1..=4, []),
                view(survivors.clone(), [victim]),
                view(survivors.chain([5]), [victim]),
            ];
            let expected = Some(LifeId(if victim == 1 { 2 } else { victim - 1 }));
            assert_eq!(views.map(|view| reader(&view, LifeId(victim))), [expected; 3]);
        }
    }

    #[test]
    fn the_next_reader_has_the_log_once_its_writer_and_its_reader_are_dead() {
        let whole = view(1..=5, []);
        for log in whole.lives() {
            let dead = [log.0, reader(&whole, log).unwrap().0];
            let after = view((1..=5).filter(|life| !dead.contains(life)), dead);
            assert_eq!(reader(&after, log), next_reader(&whole, log));
        }
    }

    #[test]
    fn a_cold_start_spreads_the_logs() {
        let view = view(17..=32, 1..=16);
        let readers: BTreeSet<_> = view.unretired.iter().map(|&log| reader(&view, log)).collect();
        assert!(readers.len() >= 8, "{readers:?}");
    }
}
