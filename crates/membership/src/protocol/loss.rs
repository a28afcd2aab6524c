//! How often each peer's heartbeats go missing, which measures the loss on the path from it.

use std::collections::BTreeMap;

use baton_model::NodeId;

use super::heartbeat::Heartbeat;

/// A sender's last 128 beats.
struct Window {
    node: NodeId,
    latest: u64,
    /// Bit `i` is set if the beat `i` before the latest has not come.
    missed: u128,
}

/// By the sender's address, which outlasts its lives.
#[derive(Default)]
pub(super) struct Loss(BTreeMap<String, Window>);

impl Loss {
    pub fn hear(&mut self, heartbeat: &Heartbeat) {
        let (node, beat) = (heartbeat.opinion.node, heartbeat.beat);
        let fresh = Window { node, latest: beat, missed: 0 };
        let Some(window) = self.0.get_mut(&heartbeat.opinion.peer) else {
            self.0.insert(heartbeat.opinion.peer.clone(), fresh);
            return;
        };
        let distance = beat.abs_diff(window.latest);
        if distance >= u128::BITS.into() {
            *window = fresh;
        } else if beat > window.latest {
            window.missed = window.missed << distance | ((1 << distance) - 2);
            window.latest = beat;
        } else {
            window.missed &= !(1 << distance);
        }
    }

    pub fn retain(&mut self, is_known: impl Fn(&str) -> bool) {
        self.0.retain(|peer, _| is_known(peer));
    }

    /// The nodes whose heartbeats have gaps, and how many. A run of missed beats is one gap, because
    /// it tells of a cut or a full buffer and not of a path that keeps losing.
    pub fn gaps(&self) -> Vec<(NodeId, u8)> {
        let gaps = |missed: u128| (missed & !(missed << 1)).count_ones() as u8;
        let lossy = self.0.values().filter(|window| window.missed != 0);
        lossy.map(|window| (window.node, gaps(window.missed))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_missed_beats_is_one_gap_and_a_late_beat_is_none() {
        let mut loss = Loss::default();
        let mut gaps_after = |beats: &[u64]| {
            beats.iter().for_each(|&beat| loss.hear(&Heartbeat { beat, ..Heartbeat::default() }));
            loss.gaps().first().map_or(0, |&(_, gaps)| gaps)
        };
        assert_eq!(gaps_after(&[7, 8, 8, 10, 9]), 0);
        assert_eq!(gaps_after(&[12, 20, 21]), 2);
        assert_eq!(gaps_after(&Vec::from_iter(22..140)), 1);
        assert_eq!(gaps_after(&Vec::from_iter(140..150)), 0);
    }
}
