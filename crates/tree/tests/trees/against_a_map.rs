//! Any sequence of operations gives what it gives on a plain map.

use std::collections::BTreeMap;
use std::ops::Bound;

use baton_model::Timestamp;
use baton_tree::{Direction, Forest, Limits, Run, Tree, TreeError};
use proptest::prelude::*;

use crate::{Entries, scan, sound, with_tree};

/// A key, as a number and how much common prefix to put before it.
#[derive(Clone, Copy, Debug)]
struct Key(u16, u8);

#[derive(Clone, Debug)]
enum Step {
    /// The value's length is a share of the longest allowed, out of 255.
    Put(Key, u8),
    /// Adds bytes at one end of a value, or takes them off.
    Resize(Key, i8, bool),
    Patch(Key, u8),
    Run(Key, u8),
    RemoveFrom(Key, u8),
    Prune(Key),
    Cut(Key, u8),
    Scan(Bound<Key>, Bound<Key>),
    Yield,
}

fn key() -> impl Strategy<Value = Key> + Clone {
    (0..300u16, prop_oneof![4 => Just(0), 1 => Just(100), 2 => Just(255)])
        .prop_map(|(number, padding)| Key(number, padding))
}

fn step() -> impl Strategy<Value = Step> {
    let bound = || {
        let (included, excluded) =
            (key().prop_map(Bound::Included), key().prop_map(Bound::Excluded));
        prop_oneof![Just(Bound::Unbounded), included, excluded]
    };
    let share = prop_oneof![3 => 0..40u8, 1 => any::<u8>(), 1 => Just(255)];
    prop_oneof![
        10 => (key(), share).prop_map(|(key, share)| Step::Put(key, share)),
        10 => (key(), any::<i8>(), any::<bool>()).prop_map(|(k, by, end)| Step::Resize(k, by, end)),
        2 => (key(), any::<u8>()).prop_map(|(key, at)| Step::Patch(key, at)),
        1 => (key(), 0..100u8).prop_map(|(key, count)| Step::Run(key, count)),
        2 => (key(), 0..40u8).prop_map(|(key, count)| Step::RemoveFrom(key, count)),
        2 => key().prop_map(Step::Prune),
        2 => (key(), 1..3u8).prop_map(|(key, levels)| Step::Cut(key, levels)),
        1 => (bound(), bound()).prop_map(|(start, end)| Step::Scan(start, end)),
        3 => Just(Step::Yield),
    ]
}

struct Pair {
    forest: Forest,
    tree: Tree,
    limits: Limits,
    map: BTreeMap<Vec<u8>, Vec<u8>>,
    pruned: BTreeMap<Vec<u8>, Timestamp>,
    clock: u64,
}

impl Pair {
    fn key(&self, Key(number, padding): Key) -> Vec<u8> {
        let mut key = vec![b'p'; (self.limits.key - 2) * usize::from(padding) / 255];
        key.extend(number.to_be_bytes());
        key.truncate(if (number, padding) == (0, 0) { 0 } else { usize::MAX });
        key
    }

    fn bytes(&mut self, len: usize) -> Vec<u8> {
        self.clock += 1;
        (0..len as u64).map(|at| (at * 7 + self.clock * 31) as u8).collect()
    }

    fn entry_from(&self, key: Key) -> Option<(Vec<u8>, Vec<u8>)> {
        self.map.range(self.key(key)..).next().map(|(key, value)| (key.clone(), value.clone()))
    }

    async fn put(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.forest.put(self.tree, &key, &value).await.unwrap();
        assert_eq!(self.forest.read(self.tree, &key).await.unwrap().get(&key), Some(&value[..]));
        self.map.insert(key, value);
    }

    async fn apply(&mut self, step: Step) {
        match step {
            Step::Put(key, share) => {
                let key = self.key(key);
                let value = self.bytes((self.limits.cell - key.len()) * usize::from(share) / 255);
                self.put(key, value).await;
            }
            Step::Resize(from, by, at_front) => {
                let Some((key, old)) = self.entry_from(from) else { return };
                let room = self.limits.cell - key.len() - old.len();
                let added = self.bytes(usize::try_from(by).unwrap_or(0).min(room));
                let cut = usize::try_from(-i16::from(by)).unwrap_or(0).min(old.len());
                let parts = match at_front {
                    true => [&added[..], &old[cut..]],
                    false => [&old[..old.len() - cut], &added[..]],
                };
                self.put(key, parts.concat()).await;
            }
            Step::Patch(from, at) => {
                let Some((key, old)) = self.entry_from(from) else { return };
                let at = old.len() * usize::from(at) / 255;
                let bytes = self.bytes((old.len() - at).min(8));
                let mut leaf = self.forest.write(self.tree, &key).await.unwrap();
                leaf.patch(leaf.search(&key).unwrap(), at, &bytes);
                self.map.get_mut(&key).unwrap()[at..][..bytes.len()].copy_from_slice(&bytes);
            }
            Step::Run(Key(first, padding), count) => {
                let mut run = Run::default();
                for number in first..first + u16::from(count) {
                    let (key, value) =
                        (self.key(Key(number, padding)), self.bytes(self.limits.cell / 16));
                    run.push(&key, |out| out.extend(&value));
                    self.map.insert(key, value);
                }
                while let Some((key, value)) = run.first() {
                    let inserted = {
                        let mut leaf = self.forest.write(self.tree, key).await.unwrap();
                        leaf.search(key).err().map_or(0, |index| leaf.insert_run(index, &run))
                    };
                    if inserted == 0 {
                        self.forest.put(self.tree, key, value).await.unwrap();
                    }
                    run.advance(inserted.max(1));
                }
            }
            Step::RemoveFrom(from, count) => {
                for _ in 0..count {
                    let key = self.entry_from(from).map_or(self.key(from), |(key, _)| key);
                    let removed = self.forest.remove(self.tree, &key).await.unwrap();
                    assert_eq!(removed, self.map.remove(&key).is_some());
                }
            }
            Step::Prune(key) => {
                let key = self.key(key);
                self.clock += 1;
                let now = Timestamp(self.clock);
                self.forest.write(self.tree, &key).await.unwrap().raise_pruned(now);
                self.pruned.insert(key, now);
            }
            Step::Cut(key, levels) => {
                self.forest.cut_at(self.tree, &self.key(key), levels).await.unwrap();
            }
            Step::Scan(start, end) => self.compare(start, end).await,
            Step::Yield => baton_host::yield_now().await,
        }
    }

    async fn compare(&self, start: Bound<Key>, end: Bound<Key>) {
        let owned = (start.map(|key| self.key(key)), end.map(|key| self.key(key)));
        let range = (owned.0.as_ref().map(Vec::as_slice), owned.1.as_ref().map(Vec::as_slice));
        let mut expected: Entries = self.map.clone().into_iter().collect();
        expected.retain(|(key, _)| std::ops::RangeBounds::contains(&owned, key));
        assert_eq!(scan(&self.forest, self.tree, range, Direction::Forward).await, expected);
        expected.reverse();
        assert_eq!(scan(&self.forest, self.tree, range, Direction::Backward).await, expected);
        for (key, &pruned) in &self.pruned {
            assert!(self.forest.read(self.tree, key).await.unwrap().pruned() >= pruned);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_tree_behaves_like_a_map(
        block_size in prop_oneof![3 => Just(512usize), 1 => Just(1024), 1 => Just(8192)],
        steps in prop::collection::vec(step(), 1..500),
    ) {
        with_tree(block_size, async move |forest, tree| {
            let (limits, map, pruned) = (forest.limits(), BTreeMap::new(), BTreeMap::new());
            let mut pair = Pair { forest, tree, limits, map, pruned, clock: 0 };
            for step in steps {
                pair.apply(step).await;
            }
            sound(&pair.forest).await;
            pair.compare(Bound::Unbounded, Bound::Unbounded).await;
        });
    }
}

#[test]
fn entries_past_the_limits_are_refused() {
    for (block_size, max_key, max_cell) in [(512, 92, 216), (8192, 1692, 4056)] {
        with_tree(block_size, async move |forest, tree| {
            let long_key = forest.put(tree, &vec![1; max_key + 1], b"").await;
            assert_eq!(long_key, Err(TreeError::KeyTooLong { len: max_key + 1, max: max_key }));
            let long_cell = forest.put(tree, b"k", &vec![1; max_cell]).await;
            assert_eq!(long_cell, Err(TreeError::CellTooLong { len: max_cell + 1, max: max_cell }));
            forest.put(tree, &vec![1; max_key], &vec![2; max_cell - max_key]).await.unwrap();
        });
    }
}

#[test]
fn an_overflow_value_is_read_whole_or_not_at_all() {
    with_tree(512, async |forest, tree| {
        let mut stored = Vec::new();
        for len in [1, 79, 80, 81, 500, 100_000] {
            let value: Vec<u8> = (0..len).map(|at| (at % 251) as u8).collect();
            stored.push((forest.put_overflow(tree, b"note", &value).await.unwrap(), value));
        }
        for (id, value) in stored {
            let id = baton_tree::OverflowId::from_bytes(id.to_bytes());
            assert_eq!(forest.read_overflow(tree, id).await, Ok(Some(value)));
            forest.free_overflow(tree, id).await.unwrap();
            assert_eq!(forest.read_overflow(tree, id).await, Ok(None));
        }
        assert_eq!(forest.trees().await.unwrap(), [(tree, Vec::new())]);
    });
}

#[test]
fn a_remembered_leaf_serves_only_the_keys_that_it_still_covers() {
    with_tree(512, async |forest, tree| {
        let first = forest.write(tree, &[99]).await.unwrap().block().id();
        for key in 0..100 {
            forest.put(tree, &[key], &[0; 20]).await.unwrap();
        }
        assert!(forest.try_write(tree, first, &[0]).is_some());
        assert!(forest.try_write(tree, first, &[99]).is_none());
        assert!(forest.try_write(Tree::system(0), first, &[0]).is_none());
    });
}

#[test]
fn the_keys_on_the_two_sides_of_a_cut_share_no_leaf() {
    with_tree(4096, async |forest, tree| {
        let leaf_of = async |key: &[u8]| forest.write(tree, key).await.unwrap().block().id();
        forest.put(tree, b"a", b"").await.unwrap();
        assert_eq!(leaf_of(b"l").await, leaf_of(b"m").await);
        forest.cut_at(tree, b"m", 1).await.unwrap();
        assert_eq!(leaf_of(b"a").await, leaf_of(b"l").await);
        assert_ne!(leaf_of(b"l").await, leaf_of(b"m").await);
        assert_eq!(leaf_of(b"m").await, leaf_of(b"z").await);
        sound(&forest).await;
    });
}
