//! Trees whose every block can be computed from its address, for a database that is made offline.
//!
//! How many entries each node holds is fixed beforehand, and each level's nodes have consecutive
//! addresses. So any machine can build any block by itself, given only a way to compute the n-th
//! entry. The tree takes the place of an empty one, and keeps that one's root and first leaf.

use std::ops::Range;

use baton_model::{BlockId, Page, Timestamp};

use crate::edit::Frame;
use crate::layout::{Kind, Limits, POOL};
use crate::node::{CELL_OVERHEAD, Node};
use crate::space::Pool;
use crate::split::shortest_fence;
use crate::{Run, Tree};

/// How many nodes pass before their sizes repeat.
const PERIOD: u64 = 64;

/// The entries of a tree, in ascending order of key.
pub trait SortedEntries {
    fn count(&self) -> u64;
    /// The lengths that no key and no value exceed.
    fn longest(&self) -> (usize, usize);
    fn entry(&mut self, index: u64) -> (&[u8], &[u8]);
}

/// The order in which a tree's entries are supposed to have arrived, which decides how full it is.
#[derive(Clone, Copy, Debug)]
pub enum Arrival {
    /// Every node is full.
    Ascending,
    /// Nodes are between half full and full, and 69% full on average, as in Yao's "On random 2-3
    /// trees" (1978). Further inserts then split them at the rate of a tree that has grown for long.
    Random,
}

/// The nodes of one level.
struct Level {
    /// How many entries come before each node of a period, and after its last.
    starts: Vec<u64>,
    entries: u64,
    nodes: u64,
    /// The leftmost node's address, where it has one already.
    leftmost: Option<BlockId>,
    /// The addresses of the others.
    blocks: Range<u64>,
}

impl Level {
    /// Its blocks are not placed yet.
    fn new(entries: u64, capacity: usize, arrival: Arrival) -> Self {
        let size = |node: u64| match arrival {
            Arrival::Ascending => capacity as u64,
            // Fills from 1/2 to 1, with a density of 1/x². The odd factor mixes their order.
            Arrival::Random => capacity as u64 * PERIOD / (2 * PERIOD - 1 - node * 37 % PERIOD),
        };
        let mut starts = vec![0];
        (0..PERIOD).for_each(|node| starts.push(starts[node as usize] + size(node).max(2)));
        let (periods, rest) =
            (entries / starts[PERIOD as usize], entries % starts[PERIOD as usize]);
        let nodes = periods * PERIOD + starts.partition_point(|&start| start < rest) as u64;
        Self { starts, entries, nodes: nodes.max(1), leftmost: None, blocks: 0..0 }
    }

    /// The position on this level of a node's first entry.
    fn start(&self, node: u64) -> u64 {
        let in_period = self.starts[(node % PERIOD) as usize];
        (node / PERIOD * self.starts[PERIOD as usize] + in_period).min(self.entries)
    }

    fn address(&self, node: u64) -> BlockId {
        let new = || BlockId(self.blocks.end - (self.nodes - node));
        self.leftmost.filter(|_| node == 0).unwrap_or_else(new)
    }

    fn node_at(&self, id: BlockId) -> Option<u64> {
        let new = self.blocks.contains(&id.0).then(|| self.nodes - (self.blocks.end - id.0));
        new.or((self.leftmost == Some(id)).then_some(0))
    }
}

pub struct PackedTree {
    tree: Tree,
    /// From the leaves up to the root.
    levels: Vec<Level>,
}

impl PackedTree {
    /// Plans `entries` in place of the empty tree whose root is `root`, and takes the further blocks
    /// that it needs from `pool`, the database's first page.
    pub fn plan(
        root: &Page,
        pool: &mut Page,
        entries: &impl SortedEntries,
        arrival: Arrival,
    ) -> Self {
        let old = Node(root.body());
        let is_small = Kind::Node.is(old.0) && old.level() == 1 && old.len() == 1;
        assert!(is_small && pool.id == POOL, "block {} is not an empty tree's root", root.id);
        let (limits, (key, value)) = (Limits::of(old.0.len()), entries.longest());
        assert!(key <= limits.key && key + value <= limits.cell, "an entry is too long");
        let capacity = |room: usize, value: usize| (room - 2 * key) / (CELL_OVERHEAD + key + value);

        let per_leaf = capacity(limits.room - limits.slack, value);
        let mut levels = vec![Level::new(entries.count(), per_leaf, arrival)];
        levels[0].leftmost = Some(old.child(0));
        // A root is never a leaf.
        while let [.., top] = &levels[..]
            && (top.nodes > 1 || levels.len() == 1)
        {
            levels.push(Level::new(top.nodes, capacity(limits.room, size_of::<u64>()), arrival));
        }
        levels.last_mut().expect("there is a root").leftmost = Some(root.id);
        for level in &mut levels {
            let count = level.nodes - u64::from(level.leftmost.is_some());
            level.blocks = Pool(pool.body_mut()).take_unused(count);
        }
        Self { tree: Tree { id: old.tree(), root: root.id }, levels }
    }

    /// One past the highest address in the tree.
    pub fn end(&self) -> BlockId {
        BlockId(self.levels[self.levels.len() - 1].blocks.end)
    }

    pub fn has(&self, id: BlockId) -> bool {
        self.levels.iter().any(|level| level.node_at(id).is_some())
    }

    /// Fills a blank page that is one of the tree's, and gives it its next version.
    pub fn build(&self, page: &mut Page, entries: &mut impl SortedEntries) {
        let find = |(height, level): (_, &Level)| Some((height, level.node_at(page.id)?));
        let (height, node) = self.levels.iter().enumerate().find_map(find).expect("its own block");
        let (level, mut run) = (&self.levels[height], Run::default());
        for index in level.start(node)..level.start(node + 1) {
            if height == 0 {
                let (key, value) = entries.entry(index);
                run.push(key, |out| out.extend_from_slice(value));
            } else {
                let child = self.levels[height - 1].address(index).0.to_le_bytes();
                run.push(&self.low_fence(height - 1, index, entries), |out| out.extend(child));
            }
        }
        let low = self.low_fence(height, node, entries);
        let high = (node + 1 < level.nodes).then(|| self.low_fence(height, node + 1, entries));
        let right = high.as_deref().map(|high| (level.address(node + 1), high));
        let frame = Frame {
            tree: self.tree.id,
            level: height as u8,
            low: &low,
            right,
            pruned: Timestamp(0),
        };
        frame.build(page, run.entries());
        page.version = page.version.next();
    }

    fn low_fence(&self, height: usize, node: u64, entries: &mut impl SortedEntries) -> Vec<u8> {
        let first = self.levels[..=height].iter().rfold(node, |node, level| level.start(node));
        if first == 0 {
            return Vec::new();
        }
        let before = entries.entry(first - 1).0.to_vec();
        shortest_fence(&before, entries.entry(first).0).to_vec()
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{HashMap, Version};

    use super::*;
    use crate::TreeId;
    use crate::layout::FIRST_ALLOCATED;
    use crate::node::{Place, Target};

    const BLOCK_SIZE: usize = 512;

    /// The multiples of three.
    struct Numbers(u64, [u8; 8]);

    impl SortedEntries for Numbers {
        fn count(&self) -> u64 {
            self.0
        }

        fn longest(&self) -> (usize, usize) {
            (8, 8)
        }

        fn entry(&mut self, index: u64) -> (&[u8], &[u8]) {
            assert!(index < self.0);
            self.1 = (3 * index).to_be_bytes();
            (&self.1, &self.1)
        }
    }

    fn plan(numbers: &Numbers, arrival: Arrival) -> (PackedTree, impl Fn(BlockId) -> Page + use<>) {
        let blank = |id| Page::blank(id, BLOCK_SIZE);
        let (mut root, mut pool) = (blank(BlockId(1)), blank(POOL));
        Frame::only(TreeId(8), 1).build(&mut root, [(&[][..], &2u64.to_le_bytes()[..])]);
        Pool(pool.body_mut()).take_unused(FIRST_ALLOCATED);
        (PackedTree::plan(&root, &mut pool, numbers, arrival), blank)
    }

    #[test]
    fn a_descent_finds_each_entry_and_every_block_is_used() {
        let counts = (0..45).chain([18 * 18, 18 * 18 + 1, 18 * 64, 18 * 64 + 1, 20_000]);
        for (count, arrival) in counts.flat_map(|n| [(n, Arrival::Ascending), (n, Arrival::Random)])
        {
            let mut numbers = Numbers(count, [0; 8]);
            let (packed, blank) = plan(&numbers, arrival);
            let mut visited = HashMap::<BlockId, Page>::default();
            for index in 0..count.max(1) {
                let (key, mut id) = ((3 * index).to_be_bytes(), BlockId(1));
                for level in (0..packed.levels.len() as u8).rev() {
                    let page = visited.entry(id).or_insert_with(|| blank(id));
                    if page.version == Version(0) {
                        packed.build(page, &mut numbers);
                    }
                    let node = Node(page.body());
                    assert_eq!(node.place(TreeId(8), level, Target::At(&key)), Place::Here);
                    match level {
                        0 => assert_eq!(node.get(&key), (index < count).then_some(&key[..])),
                        _ => id = node.child(node.entry_for(Target::At(&key))),
                    }
                }
            }
            assert_eq!(visited.len() as u64, 2 + packed.end().0 - FIRST_ALLOCATED, "{count}");
        }
    }

    #[test]
    fn the_last_of_twenty_billion_entries_is_found_without_the_others() {
        let mut numbers = Numbers(20_000_000_000, [0; 8]);
        let (packed, blank) = plan(&numbers, Arrival::Random);
        let (key, mut page) = ((3 * (numbers.0 - 1)).to_be_bytes(), blank(BlockId(1)));
        packed.build(&mut page, &mut numbers);
        while Node(page.body()).level() > 0 {
            let node = Node(page.body());
            page = blank(node.child(node.entry_for(Target::At(&key))));
            packed.build(&mut page, &mut numbers);
        }
        assert_eq!(Node(page.body()).get(&key), Some(&key[..]));
    }

    #[test]
    fn random_arrivals_leave_nodes_69_percent_full() {
        let level = Level::new(1_000_000, 250, Arrival::Random);
        assert_eq!(1_000_000 * 100 / (level.nodes * 250), 69);
    }
}
