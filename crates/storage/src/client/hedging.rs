//! How long a read waits for the mirror that it asked for a page, before it asks another.
//!
//! A second read costs a disk read and a page on the wire, so a fixed wait that suits idle mirrors adds
//! half again to the load of busy ones. The wait therefore follows the mirrors, so that one read in
//! twenty outlasts it, as in Dean and Barroso's "The Tail at Scale".

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use crate::seats::MAX_MIRRORS;

/// In microseconds. The longest is what a server's death can cost a read that is under way.
const SHORTEST: u32 = 2_000;
const LONGEST: u32 = 50_000;
/// Among many servers a request also waits for its packet, and a second read needs one of its own.
const LONGEST_IN_A_CROWD: u32 = 120_000;
/// A late page lengthens the wait by as much as 19 timely ones shorten it.
const RISE: f32 = 1.1;
const FALL: f32 = 0.995;

/// For each mirror, the wait that its pages have called for.
pub struct Hedging([AtomicU32; MAX_MIRRORS]);

impl Default for Hedging {
    fn default() -> Self {
        Self([SHORTEST; MAX_MIRRORS].map(AtomicU32::new))
    }
}

impl Hedging {
    /// The median, so that neither one slow mirror nor one that is away decides it.
    pub fn patience(&self) -> Duration {
        let mut waits = self.0.each_ref().map(|wait| wait.load(Relaxed));
        waits.sort_unstable();
        Duration::from_micros(waits[MAX_MIRRORS / 2].into())
    }

    /// Two workers may overwrite each other's step, which only slows the estimate.
    pub fn note_read(&self, seat: usize, was_late: bool, is_crowded: bool) {
        let wait = self.0[seat].load(Relaxed);
        let next = (wait as f32 * if was_late { RISE } else { FALL }) as u32;
        let next = next.clamp(SHORTEST, if is_crowded { LONGEST_IN_A_CROWD } else { LONGEST });
        if next != wait {
            self.0[seat].store(next, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of reads that are late, if each mirror takes from none to all of its `longest` milliseconds.
    fn late_share(hedging: &Hedging, longest: &[u32]) -> f64 {
        let is_late = |read: &u32| {
            let seat = *read as usize % longest.len();
            let took = Duration::from_micros((read * 7919 % 1000 * longest[seat]).into());
            let was_late = took > hedging.patience();
            hedging.note_read(seat, was_late, false);
            was_late
        };
        (0..30_000).filter(is_late).count() as f64 / 30_000.0
    }

    #[test]
    fn one_read_in_twenty_is_late_on_busy_mirrors_even_if_one_is_away() {
        for longest in [&[20, 20, 20][..], &[20, 20]] {
            let late = late_share(&Hedging::default(), longest);
            assert!((0.04..0.06).contains(&late), "{late}");
        }
    }

    #[test]
    fn one_slow_mirror_is_not_waited_for_and_a_busy_time_is_forgotten() {
        let hedging = Hedging::default();
        late_share(&hedging, &[900, 900, 900]);
        assert_eq!(hedging.patience(), Duration::from_millis(50));
        late_share(&hedging, &[1, 900, 1]);
        assert_eq!(hedging.patience(), Duration::from_millis(2));
    }
}
