//! The checker: verifies every block, while the cluster goes on changing them.
//!
//! Each block is checked against its own claims. A node must be well formed, agree with its right
//! sibling and its children, and be where a descent for its low fence ends. A free block must be
//! listed exactly once, and no other block at all. Since a block names its one tree, that makes
//! each block owned exactly once.
//!
//! A finding that involves two blocks may come from a change between the two reads. Every such
//! change gives the block under test a new version, so a finding counts only if it has none.
//!
//! No block's check depends on another's, so ranges of them can be shared among nodes.
//!
//! Reading each parent's children would read every leaf twice. So the first round is a *roll call*: each
//! child answers for the entry that names it, in the version of its parent that it finds. A second round
//! reads the children of only those parents that have an unanswered entry.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use baton_cache::{Block, CacheError, Mode};
use baton_model::{BlockId, Damage, HashMap, Version};
use serde::{Deserialize, Serialize};

use crate::divide::PIECES;
use crate::free_lists::FreeLists;
use crate::layout::{Kind, POOL, get_u16};
use crate::node::{CELL_HEADER, FENCES, LOW_SLOT, Node, Target, slot_at};
use crate::{Forest, Result, Tree, TreeError, TreeId};

pub const READ_AHEAD: usize = 64;
/// The fewest and the most blocks in a range that one task checks.
const RANGE_BLOCKS: (u64, u64) = (32, 4096);
/// How many parents have about as many children as the longest range has blocks.
const PIECE_PARENTS: usize = 8;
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

/// What a block's own bytes say about its place on the free lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Usage {
    Taken,
    Free,
    Trunk,
}

impl Usage {
    fn of(block: &[u8]) -> Self {
        match (Kind::Free.is(block), Kind::Trunk.is(block)) {
            (true, _) => Self::Free,
            (_, true) => Self::Trunk,
            _ => Self::Taken,
        }
    }
}

/// A part of the check that any node can do.
#[derive(Clone, Serialize, Deserialize)]
pub enum CheckPiece {
    Blocks(Range<BlockId>),
    /// The children of these blocks.
    Children(Vec<BlockId>),
}

/// For each version of a parent, how many entries it has, less how many children have answered.
#[derive(Default, Serialize, Deserialize)]
struct RollCall(BTreeMap<(BlockId, Version), i64>);

impl RollCall {
    fn add(&mut self, parent: (BlockId, Version), count: i64) {
        let missing = self.0.entry(parent).or_default();
        *missing += count;
        if *missing == 0 {
            self.0.remove(&parent);
        }
    }
}

/// What the check of a piece has found.
#[derive(Default, Serialize, Deserialize)]
pub struct CheckedBlocks {
    first: BlockId,
    /// `None` for a block that has a problem already.
    usages: Vec<Option<Usage>>,
    roll_call: RollCall,
    report: Report,
}

/// A check of every block. Any node may check each of its pieces, and in any order.
pub struct Check {
    forest: Forest,
    /// `None` if they are unsound, which ends the check.
    lists: Option<FreeLists>,
    /// The blocks that disagree with `lists`, perhaps because they have moved since.
    suspects: Vec<BlockId>,
    /// `None` before the first round.
    roll_call: Option<RollCall>,
    report: Report,
}

/// Why the check of one block ended early.
pub enum Stop {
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

pub fn require(sound: bool, cause: impl FnOnce() -> String) -> Result<(), Stop> {
    if sound { Ok(()) } else { Err(Stop::Unsound(cause())) }
}

impl Report {
    fn is_full(&self) -> bool {
        self.problems.len() >= MAX_PROBLEMS
    }

    fn note<T>(&mut self, block: BlockId, outcome: Result<T, Stop>) -> Result<Option<T>> {
        match outcome {
            Ok(found) => return Ok(Some(found)),
            Err(Stop::Unsound(cause)) => self.problems.push(Problem { block, cause }),
            Err(Stop::Failed(error)) => return Err(error),
        }
        Ok(None)
    }
}

impl Check {
    /// The pieces of the next round, or none after the last. Each must first be given to
    /// [`Forest::check_piece`], and its result to [`Self::add`].
    pub fn next_round(&mut self) -> Option<Vec<CheckPiece>> {
        let pieces = match self.roll_call.replace(RollCall::default()) {
            None => Vec::from_iter(self.ranges().into_iter().map(CheckPiece::Blocks)),
            Some(RollCall(called)) => {
                let unanswered = called.into_iter().filter(|&(_, missing)| missing > 0);
                let parents = Vec::from_iter(unanswered.map(|((parent, _), _)| parent));
                parents.chunks(PIECE_PARENTS).map(|it| CheckPiece::Children(it.to_vec())).collect()
            }
        };
        (!pieces.is_empty() && !self.report.is_full()).then_some(pieces)
    }

    fn ranges(&self) -> Vec<Range<BlockId>> {
        let Some(lists) = &self.lists else { return Vec::new() };
        let allocated = lists.allocated().into_iter().flat_map(|Range { start, end }| {
            let size = ((end - start) / PIECES as u64).clamp(RANGE_BLOCKS.0, RANGE_BLOCKS.1);
            let starts = (start..end).step_by(size as usize);
            starts.map(move |start| BlockId(start)..BlockId(end.min(start + size)))
        });
        [Tree::fixed_blocks()].into_iter().chain(allocated).collect()
    }

    /// Breaks once there are enough problems.
    pub fn add(
        &mut self,
        CheckedBlocks { first, usages, roll_call, report }: CheckedBlocks,
    ) -> ControlFlow<()> {
        let called = self.roll_call.as_mut().expect("a round has begun");
        roll_call.0.into_iter().for_each(|(parent, count)| called.add(parent, count));
        let (all, lists) = (&mut self.report, self.lists.as_ref().expect("there were ranges"));
        for (id, usage) in (first.0..).map(BlockId).zip(usages) {
            if usage.is_some_and(|usage| lists.judge(id, usage).is_err()) {
                self.suspects.push(id);
            }
        }
        let Report { leaves, inner_blocks, free_blocks, entries, leaf_bytes, problems } = report;
        all.leaves += leaves;
        all.inner_blocks += inner_blocks;
        all.free_blocks += free_blocks;
        all.entries += entries;
        all.leaf_bytes += leaf_bytes;
        all.problems.extend(problems);
        if all.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    pub async fn finish(self) -> Result<Report> {
        let Self { forest, lists, suspects, mut report, .. } = self;
        report.problems.sort_by_key(|problem| problem.block);
        report.problems.truncate(MAX_PROBLEMS);
        if lists.is_some() && !report.is_full() {
            let outcome = forest.check_suspects(&suspects, &mut report).await;
            report.note(POOL, outcome)?;
            let outcome = forest.check_directory().await;
            report.note(Tree::DIRECTORY.root, outcome)?;
        }
        Ok(report)
    }
}

impl Forest {
    /// Reads every block, and verifies checksums, structure, order and free space.
    pub async fn check(&self) -> Result<Report> {
        let mut check = self.begin_check().await?;
        while let Some(pieces) = check.next_round() {
            for piece in pieces {
                if check.add(self.check_piece(piece).await?).is_break() {
                    break;
                }
            }
        }
        check.finish().await
    }

    pub async fn begin_check(&self) -> Result<Check> {
        let mut report = Report::default();
        let lists = report.note(POOL, self.free_lists().await)?;
        Ok(Check { forest: self.clone(), lists, suspects: Vec::new(), roll_call: None, report })
    }

    /// Checks all that concerns its blocks but their places on the free lists.
    pub async fn check_piece(&self, piece: CheckPiece) -> Result<CheckedBlocks> {
        let mut roots = Tree::all_fixed().map(|tree| (tree.id, tree.root)).collect();
        let mut found = CheckedBlocks::default();
        match piece {
            CheckPiece::Blocks(range) => {
                found.first = range.start;
                for id in self.reading_ahead((range.start.0..range.end.0).map(BlockId)) {
                    let roll_call = Some(&mut found.roll_call);
                    let outcome =
                        self.check_block(id, &mut roots, roll_call, &mut found.report).await;
                    found
                        .usages
                        .push(found.report.note(id, outcome)?.map(|block| Usage::of(&block)));
                    if found.report.is_full() {
                        break;
                    }
                    baton_host::yield_now().await;
                }
            }
            CheckPiece::Children(parents) => {
                for id in parents {
                    baton_host::rare!("tree-check-reads-children");
                    let counted_before = &mut Report::default();
                    let outcome = self.check_block(id, &mut roots, None, counted_before).await;
                    found.report.note(id, outcome)?;
                }
            }
        }
        Ok(found)
    }

    /// Goes through `ids`, and starts to fetch each block some time before its turn.
    pub(crate) fn reading_ahead(
        &self,
        ids: impl Iterator<Item = BlockId> + Clone,
    ) -> impl Iterator<Item = BlockId> {
        self.fetching_ahead(ids, Mode::Shared)
    }

    pub(crate) fn fetching_ahead(
        &self,
        ids: impl Iterator<Item = BlockId> + Clone,
        mode: Mode,
    ) -> impl Iterator<Item = BlockId> {
        let (mut coming, mut count) = (ids.clone(), READ_AHEAD);
        ids.inspect(move |_| {
            let next = coming.by_ref().take(std::mem::replace(&mut count, 1));
            next.for_each(|id| self.cache().prefetch(id, mode));
        })
    }

    /// Without a `roll_call`, it reads the block's children.
    async fn check_block(
        &self,
        id: BlockId,
        roots: &mut HashMap<TreeId, BlockId>,
        mut roll_call: Option<&mut RollCall>,
        report: &mut Report,
    ) -> Result<Block, Stop> {
        let node = Node(self.cache().read(id).await?);
        if Usage::of(&node.0) != Usage::Taken {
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
        let mut outcome = self.check_links(&node, roots, roll_call.as_deref_mut()).await;
        let seen = roots.get(&node.tree()).map(|&root| Tree { id: node.tree(), root });
        if let Some(seen) = seen.filter(|it| outcome.is_err() && it.may_move()) {
            roots.insert(seen.id, self.as_listed(seen).await?.root);
            outcome = Box::pin(self.check_links(&node, roots, roll_call)).await;
        }
        match outcome {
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
        roll_call: Option<&mut RollCall>,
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

        let (read, target) = (async |id| self.cache().read(id).await, Target::At(node.low()));
        let mut sibling = node.right().zip(node.high());
        let Some(roll_call) = roll_call else { return self.check_children(node).await };
        if node.0.id() != tree.root {
            let parent = self.find(tree, level + 1, target, &read).await?;
            let entry = |at| (at < parent.len()).then(|| (parent.child(at), parent.full_key(at)));
            let own = parent.entry_for(target);
            if entry(own) == Some((node.0.id(), node.low())) {
                roll_call.add((parent.0.id(), parent.0.version()), -1);
            }
            // The parent makes the same claim, which is tested as one of its entries.
            sibling.take_if(|sibling| entry(own + 1) == Some(*sibling));
        }
        if let Some((right, high)) = sibling {
            self.check_link(right, id, level, high).await?;
        }
        let found = self.find(tree, level, target, &read).await?.0.id();
        require(found == node.0.id(), || format!("block {found} has its place in the tree"))?;
        if level > 0 {
            roll_call.add((node.0.id(), node.0.version()), node.len() as i64);
        }
        Ok(())
    }

    async fn check_children(&self, node: &Node<Block>) -> Result<(), Stop> {
        let children = (0..node.len()).filter(|_| node.level() > 0).map(|at| node.child(at));
        for (at, child) in self.reading_ahead(children).enumerate() {
            self.check_link(child, node.tree(), node.level() - 1, node.full_key(at)).await?;
        }
        Ok(())
    }

    async fn check_link(
        &self,
        to: BlockId,
        tree: TreeId,
        level: u8,
        low: &[u8],
    ) -> Result<(), Stop> {
        let linked = Node(self.cache().read(to).await?);
        let agrees = has_low_fence(&linked) && linked.begins(tree, level, low);
        require(agrees, || format!("block {to} is not the node that it names"))
    }

    pub(crate) async fn has_changed(&self, block: &Block) -> Result<bool> {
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
        for id in self.reading_ahead(suspects.iter().copied()) {
            versions.push(self.cache().read(id).await?.version());
        }
        let lists = self.free_lists().await?;
        for (id, version) in self.reading_ahead(suspects.iter().copied()).zip(versions) {
            let block = self.cache().read(id).await?;
            if block.version() == version && !report.is_full() {
                report.note(id, lists.judge(id, Usage::of(&block)))?;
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
                let gone = self.entry(id).await?.is_none_or(|now| now.tree != entry.tree);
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
}

/// Whether a block's low fence can be read. The rest of it is left to its own check.
fn has_low_fence(node: &Node<Block>) -> bool {
    let (size, cell) = (node.0.len(), get_u16(&node.0, slot_at(LOW_SLOT)));
    cell + CELL_HEADER <= size && node.cell(LOW_SLOT).end <= size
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
