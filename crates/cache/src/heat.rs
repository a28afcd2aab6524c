//! Finds the busiest of very many things, in a small fixed memory.
//!
//! A thing's hash picks a set of eight places, and a newcomer takes that of the coldest. So a busy
//! thing stays, while the rest pass through one place. Counts fade, and are reported as rates over
//! about the last [`MEMORY`]. A rate can only be too low, by what was counted before an eviction.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use baton_host::Instant;
use baton_model::HashMap;
use parking_lot::Mutex;

const SETS: usize = 128;
const PLACES: usize = 8;
/// A count fades to 1/e in this time.
const MEMORY: Duration = Duration::from_secs(10);
/// How many things are reported.
const HOTTEST: usize = 100;
/// What has faded below this many events a second is not.
const COLD: f32 = 0.05;

/// Counts `N` kinds of event for each `K`.
pub struct Heat<K, const N: usize>(Box<[Mutex<Set<K, N>>]>);

struct Set<K, const N: usize> {
    faded_at: Instant,
    places: Vec<Place<K, N>>,
}

struct Place<K, const N: usize> {
    hash: u64,
    key: K,
    counts: [f32; N],
}

impl<K, const N: usize> Place<K, N> {
    fn total(&self) -> f32 {
        self.counts.iter().sum()
    }
}

impl<K, const N: usize> Set<K, N> {
    fn fade(&mut self, now: Instant) {
        let passed = now.duration_since(self.faded_at);
        if passed >= MEMORY / 100 {
            let factor = (-passed.div_duration_f32(MEMORY)).exp();
            self.places.iter_mut().flat_map(|it| &mut it.counts).for_each(|it| *it *= factor);
            self.faded_at = now;
        }
    }
}

impl<K, const N: usize> Default for Heat<K, N> {
    fn default() -> Self {
        let set = |_| Mutex::new(Set { faded_at: Instant::default(), places: Vec::new() });
        Self((0..SETS).map(set).collect())
    }
}

impl<K: Clone, const N: usize> Heat<K, N> {
    /// Counts events for the thing that `name` stands for. Only a newcomer needs its `key` made.
    pub fn count(&self, name: impl Hash, key: impl FnOnce() -> K, events: [f32; N]) {
        self.count_at(baton_host::now(), name, key, events);
    }

    /// The hottest things first, each with its events a second.
    pub fn hottest(&self) -> Vec<(K, [f32; N])> {
        self.hottest_at(baton_host::now())
    }

    fn count_at(&self, now: Instant, name: impl Hash, key: impl FnOnce() -> K, events: [f32; N]) {
        let hash = HashMap::<(), ()>::default().hasher().hash_one(name);
        let set = &mut *self.0[hash as usize % SETS].lock();
        set.fade(now);
        if let Some(known) = set.places.iter_mut().find(|place| place.hash == hash) {
            return known.counts.iter_mut().zip(events).for_each(|(count, more)| *count += more);
        }
        let newcomer = Place { hash, key: key(), counts: events };
        if set.places.len() < PLACES {
            return set.places.push(newcomer);
        }
        let coldest = set.places.iter_mut().min_by(|a, b| a.total().total_cmp(&b.total()));
        *coldest.expect("the set is full") = newcomer;
    }

    fn hottest_at(&self, now: Instant) -> Vec<(K, [f32; N])> {
        let mut all = Vec::new();
        for set in &self.0 {
            let set = &mut *set.lock();
            set.fade(now);
            let rates = |place: &Place<K, N>| place.counts.map(|it| it / MEMORY.as_secs_f32());
            all.extend(set.places.iter().map(|place| (place.key.clone(), rates(place))));
        }
        let total = |rates: &[f32; N]| rates.iter().sum::<f32>();
        all.retain(|(_, rates)| total(rates) >= COLD);
        all.sort_by(|a, b| total(&b.1).total_cmp(&total(&a.1)));
        all.truncate(HOTTEST);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_busy_things_stand_out_from_a_million_and_then_fade() {
        let (heat, mut now) = (Heat::<u32, 1>::default(), Instant::default());
        // For 100 s, 10,000 things a second are seen once, and things 1 and 2 often.
        for step in 0..1_000_000 {
            now += Duration::from_micros(100);
            let busy = [(1, 20), (2, 100)].into_iter().filter(|(_, every)| step % every == 0);
            for thing in busy.map(|(thing, _)| thing).chain([10 + step]) {
                heat.count_at(now, thing, || thing, [1.0]);
            }
        }
        let hottest = heat.hottest_at(now);
        for (found, (thing, rate)) in hottest.iter().zip([(1, 500.0), (2, 100.0)]) {
            assert!(found.0 == thing && (found.1[0] / rate - 1.0).abs() < 0.02, "{found:?}");
        }
        assert!(hottest[2].1[0] < 0.2);
        assert_eq!(heat.hottest_at(now + 10 * MEMORY), []);
    }
}
