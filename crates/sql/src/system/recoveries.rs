//! A recovery as the whole cluster saw it, for `baton_recoveries` and the cluster page.

use std::collections::BTreeMap;

use baton_cache::RecoveryReport;
use serde::Serialize;

#[derive(Serialize)]
pub struct Recovery {
    #[serde(flatten)]
    pub whole: RecoveryReport,
    /// How many members remember their part.
    pub reporting: usize,
    /// A node counts its locks some time after its part is done, and says zero until then.
    pub are_locks_counted: bool,
}

impl Recovery {
    /// In order of view. The parts' counts add up, and a phase lasts until all have ended it.
    pub fn from_parts(parts: impl Iterator<Item = RecoveryReport>) -> Vec<Self> {
        let mut by_view: BTreeMap<_, Vec<_>> = BTreeMap::new();
        parts.for_each(|part| by_view.entry(part.view).or_default().push(part));
        by_view.values().map(|parts| Self::of_view(parts)).collect()
    }

    fn of_view(parts: &[RecoveryReport]) -> Self {
        let total = |count: fn(&RecoveryReport) -> u64| parts.iter().map(count).sum();
        let started_us = parts.iter().map(|part| part.started_us).min().unwrap_or_default();
        let longest = |phase: fn(&RecoveryReport) -> Option<f64>| {
            parts.iter().try_fold(0.0, |longest, part| {
                let (late_ms, end) = ((part.started_us - started_us) as f64 / 1000.0, phase(part)?);
                // With no dead log, the scan and the replay take no time, however late a node is.
                Some(if end == 0.0 { longest } else { (late_ms + end).max(longest) })
            })
        };
        let whole = RecoveryReport {
            view: parts[0].view,
            started_us,
            locks_total: total(|part| part.locks_total),
            locks_touched: total(|part| part.locks_touched),
            log_bytes: total(|part| part.log_bytes),
            blocks_logged: total(|part| part.blocks_logged),
            blocks_replayed: total(|part| part.blocks_replayed),
            blocks_from_past_image: total(|part| part.blocks_from_past_image),
            remaster_ms: longest(|part| part.remaster_ms),
            scan_ms: longest(|part| part.scan_ms),
            replay_ms: longest(|part| part.replay_ms),
        };
        let are_locks_counted = parts.iter().all(|part| part.locks_total > 0);
        Self { whole, reporting: parts.len(), are_locks_counted }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_total_of_locks_is_partial_until_every_member_has_counted() {
        let part =
            |locks_total| RecoveryReport { locks_total, locks_touched: 1000, ..Default::default() };
        let [partial, whole] =
            [[1587, 0, 0], [1587, 1, 1]].map(|it| Recovery::of_view(&it.map(part)));
        assert_eq!((partial.are_locks_counted, partial.whole.locks_touched), (false, 3000));
        assert_eq!((whole.are_locks_counted, whole.whole.locks_total), (true, 1589));
    }
}
