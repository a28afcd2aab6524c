//! The keys that places with homes have covered lately.
//!
//! A hot leaf splits, and the plan names only one of its halves, or neither. The other is still hot: a
//! row moves there as its additions fill the leaf, or entries that began a moment ago have yet to come.
//! All nodes would queue for it. So for a second or two, its keys keep the home that they had.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use baton_host::Instant;
use baton_model::{BlockId, HashMap};
use baton_tree::{Bounds, TreeId};

/// Several plans are made in this time.
const GENERATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Trail {
    /// The present one, and the one before.
    generations: [HashMap<TreeId, Stretches>; 2],
    since: Instant,
}

#[derive(Default)]
struct Stretches {
    by_high: BTreeMap<Box<[u8]>, Stretch>,
    /// The one with no high fence.
    last: Option<Stretch>,
}

struct Stretch {
    low: Box<[u8]>,
    name: BlockId,
}

impl Trail {
    /// Says that the plan has a home for the leaf with these fences, under `name`.
    pub fn note(&mut self, now: Instant, tree: TreeId, bounds: Bounds<'_>, name: BlockId) {
        self.age(now);
        let Stretches { by_high, last } = self.generations[0].entry(tree).or_default();
        let known = bounds.high.map_or(last.as_ref(), |high| by_high.get(high));
        if known.is_none_or(|it| it.name != name || *it.low > *bounds.low) {
            let stretch = Stretch { low: bounds.low.into(), name };
            match bounds.high {
                Some(high) => by_high.insert(high.into(), stretch),
                None => last.replace(stretch),
            };
        }
    }

    /// The name of a place that has covered the key.
    pub fn find(
        &mut self,
        now: impl FnOnce() -> Instant,
        tree: TreeId,
        key: &[u8],
    ) -> Option<BlockId> {
        // Most keys are cold, and are spared the clock.
        self.search(tree, key)?;
        self.age(now());
        self.search(tree, key)
    }

    fn search(&self, tree: TreeId, key: &[u8]) -> Option<BlockId> {
        self.generations.iter().find_map(|generation| {
            let Stretches { by_high, last } = generation.get(&tree)?;
            let next = by_high.range::<[u8], _>((Excluded(key), Unbounded)).next();
            next.map(|it| it.1).or(last.as_ref()).filter(|it| *it.low <= *key).map(|it| it.name)
        })
    }

    fn age(&mut self, now: Instant) {
        if now - self.since >= GENERATION {
            let [present, _] = std::mem::take(&mut self.generations);
            if now - std::mem::replace(&mut self.since, now) < 2 * GENERATION {
                self.generations[1] = present;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_a_run_has_left_behind_keep_its_name_for_a_while() {
        let (mut trail, tree, run, edge) = (Trail::default(), TreeId(9), BlockId(1), BlockId(2));
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        let mut note = |millis, low: &str, high: Option<&str>, name| {
            let bounds = Bounds { leaf: name, low: low.as_bytes(), high: high.map(str::as_bytes) };
            trail.note(at(millis), tree, bounds, name);
        };
        note(0, "ann/100", Some("bob"), run);
        note(500, "ann/200", Some("bob"), run);
        note(1000, "ann/300", Some("bob"), run);
        note(1000, "zoe", None, edge);
        let mut names = |millis| {
            ["ann/050", "ann/150", "ann/350", "bob", "zz"]
                .map(|key| trail.find(|| at(millis), tree, key.as_bytes()))
        };
        assert_eq!(names(1500), [None, Some(run), Some(run), None, Some(edge)]);
        assert_eq!(names(2000), [None, None, Some(run), None, Some(edge)]);
        assert_eq!(names(9000), [None; 5]);
    }
}
