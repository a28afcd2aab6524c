//! The checker: verifies every block, while the cluster goes on changing them.
//!
//! Each block is checked against its own claims. A node must be well formed, agree with its right
//! sibling and its children, and be where a descent for its low fence ends. A free block must be
//! listed exactly once, and no other block at all. Since a block names its one tree, that makes
//! each block owned exactly once.
//!
//! A finding that involves two blocks may come from a change between the two reads. Every such
//! change gives the block under test a new version, so a finding counts only if it has none.

use std::ops::Range;

use baton_cache::{Block, CacheError, Mode};
use baton_model::{BlockId, Damage, HashMap};
use serde::{Deserialize, Serialize};

use crate::layout::{FIRST_ALLOCATED, Kind, POOL, get_u16, reserve_of, slots};
use crate::node::{CELL_HEADER, FENCES, Node, Target, slot_at};
use crate::space::{List, Pool, list_capacity};
use crate::{Forest, Result, Tree, TreeError, TreeId};

const READ_AHEAD: u64 = 64;
/// The check stops once it has found this many problems.
const MAX_PROBLEMS: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub leaves: u64,
    pub inner_blocks: u64,
    pub free_blocks: u64,
    pub entries: u64,
    /// The bytes of the leaves that are in use.
    pub leaf_bytes: u64,
    /// Empty if all is sound.
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("block {block}: {cause}")]
pub struct Problem {
    pub block: BlockId,
    pub cause: String,
}

/// The free lists at one moment.
pub(crate) struct FreeLists {
    pub high_water: u64,
    /// Each free block, trunks included, and how many times it is listed.
    listed: HashMap<BlockId, u32>,
    trunks: Vec<BlockId>,
}

/// Why the check of one block ended early.
enum Stop {
    Unsound(String),
    Failed(TreeError),
}

impl<E: Into<TreeError>> From<E> for Stop {
    fn from(error: E) -> Self {
        match error.into() {
            TreeError::Cache(CacheError::Damaged(cause)) => Self::Unsound(cause.to_string()),
            error => Self::Failed(error),
        }
    }
}

fn require(sound: bool, cause: impl FnOnce() -> String) -> Result<(), Stop> {
    if sound { Ok(()) } else { Err(Stop::Unsound(cause())) }
}

impl Report {
    fn note<T>(&mut self, block: BlockId, outcome: Result<T, Stop>) -> Result<Option<T>> {
        match outcome {
            Ok(found) => return Ok(Some(found)),
            Err(Stop::Unsound(cause)) => self.problems.push(Problem { block, cause }),
            Err(Stop::Failed(error)) => return Err(error),
        }
        Ok(None)
    }
}

impl Forest {
    /// Reads every block, and verifies checksums, structure, order and free space.
    pub async fn check(&self) -> Result<Report> {
        let mut report = Report::default();
        let Some(lists) = report.note(POOL, self.free_lists().await)? else { return Ok(report) };
        let fixed = Tree::all_fixed().flat_map(|tree| [tree.root, tree.root.next()]);
        let mut roots = Tree::all_fixed().map(|tree| (tree.id, tree.root)).collect();
        let mut suspects = Vec::new();
        for id in fixed.chain((FIRST_ALLOCATED..lists.high_water).map(BlockId)) {
            if (FIRST_ALLOCATED..lists.high_water).contains(&(id.0 + READ_AHEAD)) {
                self.cache().prefetch(BlockId(id.0 + READ_AHEAD), Mode::Shared);
            }
            let outcome = self.check_block(id, &mut roots, &mut report).await;
            if report.note(id, outcome)?.is_some_and(|block| lists.judge(&block).is_err()) {
                suspects.push(id);
            }
            if report.problems.len() >= MAX_PROBLEMS {
                return Ok(report);
            }
            baton_host::yield_now().await;
        }
        let outcome = self.check_suspects(&suspects, &mut report).await;
        report.note(POOL, outcome)?;
        let outcome = self.check_directory().await;
        report.note(Tree::DIRECTORY.root, outcome)?;
        Ok(report)
    }

    async fn check_block(
        &self,
        id: BlockId,
        roots: &mut HashMap<TreeId, BlockId>,
        report: &mut Report,
    ) -> Result<Block, Stop> {
        let node = Node(self.cache().read(id).await?);
        if Kind::Free.is(&node.0) || Kind::Trunk.is(&node.0) {
            report.free_blocks += 1;
            return Ok(node.0);
        }
        if Kind::Retired.is(&node.0) {
            return Ok(node.0);
        }
        if !Kind::Stump.is(&node.0) {
            require(Kind::Node.is(&node.0), || format!("its kind is {}", node.0[0]))?;
            check_layout(&node)?;
            if node.level() == 0 {
                report.leaves += 1;
                report.entries += node.len() as u64;
                report.leaf_bytes += (node.0.len() - node.free()) as u64;
            } else {
                report.inner_blocks += 1;
            }
        }
        match self.check_links(&node, roots).await {
            Err(Stop::Unsound(_)) if self.has_changed(&node.0).await? => {
                baton_host::rare!("tree-check-overtaken");
                Ok(node.0)
            }
            // The blocks of a tree that is being felled link to freed ones.
            Err(Stop::Unsound(_) | Stop::Failed(TreeError::Dropped(_)))
                if self.is_being_felled(&node).await? =>
            {
                Ok(node.0)
            }
            Err(Stop::Failed(TreeError::Dropped(_))) => {
                Err(Stop::Unsound("its tree has no root".into()))
            }
            outcome => outcome.map(|()| node.0),
        }
    }

    async fn check_links(
        &self,
        node: &Node<Block>,
        roots: &mut HashMap<TreeId, BlockId>,
    ) -> Result<(), Stop> {
        let (id, level) = (node.tree(), node.level());
        if !roots.contains_key(&id) {
            let unlisted = || Stop::Unsound(format!("its tree {} is not in the directory", id.0));
            roots.insert(id, self.entry(id).await?.ok_or_else(unlisted)?.tree.root);
        }
        require(Kind::Node.is(&node.0), || "it is the stump of a tree in use".into())?;
        let tree = Tree { id, root: roots[&id] };
        let root = Node(self.cache().read(tree.root).await?);
        let too_high = root.is_in(id) && root.0.id() != node.0.id() && root.level() <= level;
        require(!too_high, || "it is not below its root".into())?;

        let children = (0..if level > 0 { node.len() } else { 0 })
            .map(|index| (node.child(index), level - 1, node.full_key(index)));
        let sibling = node.right().zip(node.high()).map(|(right, high)| (right, level, high));
        for (linked, level, low) in children.chain(sibling) {
            let linked_node = Node(self.cache().read(linked).await?);
            let agrees = check_layout(&linked_node).is_ok() && linked_node.begins(id, level, low);
            require(agrees, || format!("block {linked} is not the node that it names"))?;
        }
        let read = async |id| self.cache().read(id).await;
        let found = self.find(tree, level, Target::At(node.low()), read).await?.0.id();
        require(found == node.0.id(), || format!("block {found} has its place in the tree"))
    }

    async fn has_changed(&self, block: &Block) -> Result<bool> {
        Ok(self.cache().read(block.id()).await?.version() != block.version())
    }

    async fn is_being_felled(&self, node: &Node<Block>) -> Result<bool> {
        let owner = self.entry(TreeId(node.tree().0 & !1)).await?;
        Ok(owner.is_some_and(|entry| entry.dropped) || self.has_changed(&node.0).await?)
    }

    /// Judges again the blocks that disagreed with the lists, this time with lists that were read
    /// while the block kept one version.
    async fn check_suspects(&self, suspects: &[BlockId], report: &mut Report) -> Result<(), Stop> {
        let mut versions = Vec::new();
        for &id in suspects {
            versions.push(self.cache().read(id).await?.version());
        }
        let lists = self.free_lists().await?;
        for (&id, version) in suspects.iter().zip(versions) {
            let block = self.cache().read(id).await?;
            if block.version() == version && report.problems.len() < MAX_PROBLEMS {
                report.note(id, lists.judge(&block))?;
            }
        }
        Ok(())
    }

    async fn check_directory(&self) -> Result<(), Stop> {
        for entry in self.entries().await? {
            let Tree { id, root } = entry.tree;
            let node = Node(self.cache().read(root).await?);
            if !node.is_in(id) || node.level() == 0 {
                let owner = self.entry(TreeId(id.0 & !1)).await?;
                let dropped = owner.is_some_and(|owner| owner.dropped);
                let gone = self.entry(id).await?.is_none();
                require(dropped || gone, || format!("block {root} is not the root of {}", id.0))?;
            }
        }
        Ok(())
    }

    pub(crate) async fn sound_free_lists(&self) -> Result<FreeLists> {
        self.free_lists().await.map_err(|stop| match stop {
            Stop::Unsound(cause) => CacheError::Damaged(Damage::of(cause)).into(),
            Stop::Failed(error) => error,
        })
    }

    async fn free_lists(&self) -> Result<FreeLists, Stop> {
        loop {
            slots().for_each(|slot| self.cache().prefetch(reserve_of(slot), Mode::Shared));
            let pool = Pool(self.cache().read(POOL).await?);
            let lists = self.read_lists(&pool).await;
            if !self.has_changed(&pool.0).await? {
                return lists;
            }
        }
    }

    async fn read_lists(&self, pool: &Pool<Block>) -> Result<FreeLists, Stop> {
        let high_water = pool.high_water();
        let mut lists = FreeLists { high_water, listed: HashMap::default(), trunks: Vec::new() };
        for slot in slots() {
            lists.add(&List(self.cache().read(reserve_of(slot)).await?))?;
        }
        let mut next = pool.first_trunk();
        while let Some(id) = next {
            let trunk = List(self.cache().read(id).await?);
            let is_new = lists.listed.insert(id, 1).is_none();
            require(is_new && Kind::Trunk.is(&trunk.0), || format!("block {id} is no trunk"))?;
            lists.trunks.push(id);
            lists.add(&trunk)?;
            next = trunk.next_trunk();
        }
        lists.trunks.sort_unstable();
        Ok(lists)
    }
}

impl FreeLists {
    pub fn has(&self, id: BlockId) -> bool {
        self.listed.contains_key(&id)
    }

    fn add(&mut self, list: &List<Block>) -> Result<(), Stop> {
        let allocated = FIRST_ALLOCATED..self.high_water;
        let fits = list.len() <= list_capacity(list.0.len());
        let sound = fits && list.ids().all(|id| allocated.contains(&id.0));
        require(sound, || format!("the free list in block {} is malformed", list.0.id()))?;
        list.ids().for_each(|id| *self.listed.entry(id).or_default() += 1);
        Ok(())
    }

    fn judge(&self, block: &Block) -> Result<(), Stop> {
        let is_trunk = Kind::Trunk.is(block);
        let is_free = is_trunk || Kind::Free.is(block);
        let cause = match self.listed.get(&block.id()) {
            None if is_free => "it is in no tree and on no free list",
            Some(_) if !is_free => "it is in a tree and on a free list",
            Some(2..) => "it is on the free lists more than once",
            _ if is_trunk != self.trunks.binary_search(&block.id()).is_ok() => "it is a lost trunk",
            _ => return Ok(()),
        };
        Err(Stop::Unsound(cause.into()))
    }
}

/// Verifies a node by itself, trusting none of its bytes.
fn check_layout(node: &Node<Block>) -> Result<(), Stop> {
    let (size, slots, heap) = (node.0.len(), node.slots(), node.heap());
    let malformed = || "its cells are malformed".to_string();
    require(slots >= FENCES && slot_at(slots) <= heap && heap <= size, malformed)?;
    let in_heap = |slot| (heap..=size - CELL_HEADER).contains(&get_u16(&node.0, slot_at(slot)));
    require((0..slots).all(in_heap), malformed)?;
    let mut cells: Vec<Range<usize>> = (0..slots).map(|slot| node.cell(slot)).collect();
    cells.sort_unstable_by_key(|cell| cell.start);
    let used: usize = cells.iter().map(Range::len).sum();
    let apart = cells.is_sorted_by(|a, b| a.end <= b.start) && cells[slots - 1].end <= size;
    require(apart && heap + used + node.garbage() == size, malformed)?;

    if node.level() > 0 {
        let children = (0..node.len()).all(|index| node.value(index).len() == 8);
        require(children && !node.is_empty() && node.key(0).is_empty(), malformed)?;
    }
    let keys = || (0..node.len()).map(|index| node.full_key(index));
    let ascending = keys().is_sorted_by(|a, b| a < b) && node.covers(node.low());
    require(ascending && keys().all(|key| node.covers(key)), || "its keys are out of order".into())
}
