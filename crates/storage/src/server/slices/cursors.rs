//! How far a block server has copied from each of the others. There is no I/O here.
//!
//! A cursor counts only for the slices that it *covers*. A slice becomes covered when all its versions
//! have been compared with the other server's, while that server's list of writes was followed without a
//! gap. One cursor for all slices would skip the writes from before this server gained one.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_host::Instant;

use super::record::Cursor;
use crate::map::{Map, ServerId, SliceSet};

/// A pass that began longer ago than this says little of the present.
const FRESH: Duration = Duration::from_secs(3);
/// A comparison that makes no progress for this long no longer keeps others from the same slices.
const STALLED: Duration = Duration::from_secs(2);
/// How many servers are compared with at a time.
const MOST_COMPARISONS: usize = 4;

#[derive(Default)]
pub struct Cursors {
    sources: BTreeMap<ServerId, Source>,
    /// Any other slice may be about to be freed, so comparing it would prove nothing.
    kept: SliceSet,
}

#[derive(Default)]
pub struct Source {
    pub cursor: Cursor,
    /// The slices that are being compared, and when that last made progress.
    pub comparing: SliceSet,
    pub compared_at: Instant,
    /// The slices with blocks that the other server could not read. The cursor has passed those.
    pub owed: SliceSet,
    pub pass: Pass,
}

/// The last time that the other server's list of writes was followed to its end.
#[derive(Clone, Copy, Default)]
pub struct Pass {
    pub slices: SliceSet,
    /// The other server had the map of this number when it gave that end.
    pub map: u64,
    pub began: Instant,
}

impl Pass {
    pub fn is_fresh(&self) -> bool {
        self.began.elapsed() < FRESH
    }
}

impl Source {
    pub fn followed(&self) -> SliceSet {
        self.cursor.covered | self.comparing
    }

    pub fn keep_only(&mut self, slices: SliceSet) {
        for set in [&mut self.cursor.covered, &mut self.comparing, &mut self.pass.slices] {
            *set = *set & slices;
        }
    }
}

impl Cursors {
    pub fn load(saved: &BTreeMap<usize, Cursor>) -> Self {
        let source = |(&id, &cursor)| (ServerId(id as u16), Source { cursor, ..Source::default() });
        Self { sources: saved.iter().map(source).collect(), kept: SliceSet::default() }
    }

    pub fn to_save(&self) -> BTreeMap<usize, Cursor> {
        let saved = |(id, it): (&ServerId, &Source)| {
            (id.0.into(), Cursor { covered: it.cursor.covered - it.owed, ..it.cursor })
        };
        self.sources.iter().map(saved).collect()
    }

    pub fn of(&mut self, source: ServerId) -> &mut Source {
        self.sources.entry(source).or_default()
    }

    pub fn keep_sources(&mut self, sources: &[ServerId]) {
        self.sources.retain(|id, _| sources.contains(id));
    }

    pub fn keep_slices(&mut self, slices: SliceSet) {
        self.kept = slices;
        self.sources.values_mut().for_each(|source| source.keep_only(slices));
    }

    /// Those of `wanted` that are in one team, which no other comparison is fetching.
    pub fn next_to_compare(&self, map: &Map, wanted: SliceSet) -> SliceSet {
        let is_busy = |it: &&Source| !it.comparing.is_empty() && it.compared_at.elapsed() < STALLED;
        let busy = Vec::from_iter(self.sources.values().filter(is_busy));
        let free = busy.iter().fold(wanted & self.kept, |free, source| free - source.comparing);
        match free.iter().next().filter(|_| busy.len() < MOST_COMPARISONS) {
            Some(first) => free & map.slices_where(|team| Some(team) == map.team(first)),
            None => SliceSet::default(),
        }
    }

    /// How many of `sources` have had a pass over all these slices that `counts`.
    pub fn passes(
        &self,
        sources: impl Iterator<Item = ServerId>,
        slices: SliceSet,
        counts: impl Fn(&Pass) -> bool,
    ) -> usize {
        let passes = sources.filter_map(|id| self.sources.get(&id)).map(|source| &source.pass);
        passes.filter(|pass| (slices - pass.slices).is_empty() && counts(pass)).count()
    }

    /// The slices in which `id` may lack a write that was confirmed a moment ago. Any majority has them all.
    pub fn behind(&self, map: &Map, id: ServerId) -> SliceSet {
        self.short_of(map, id, Pass::is_fresh)
    }

    /// The slices in which `id` and the sources of the passes that `count` are no majority.
    pub fn short_of(&self, map: &Map, id: ServerId, count: impl Fn(&Pass) -> bool) -> SliceSet {
        let mut behind = SliceSet::default();
        for (index, team) in map.teams.iter().enumerate().filter(|(_, team)| team.involves(id)) {
            let (slices, own) =
                (map.slices_of(index).collect(), team.holders().filter(|&it| it == id));
            if own.count() + self.passes(team.holders(), slices, &count) < team.quorum() {
                behind = behind | slices;
            }
        }
        behind
    }
}
