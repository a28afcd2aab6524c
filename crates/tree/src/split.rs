//! Splitting a node, and telling its parent.
//!
//! A split is one record over the old node, a block from this node's reserve, and the reserve. The
//! parent is told by a later record. Until then, or for good if the splitter dies, the new node is
//! reached from its left sibling, and whoever comes that way tells the parent if the splitter
//! has not after a while.

use std::ops::Deref;

use baton_cache::{BlockMut, Linger};
use baton_model::{BlockId, Timestamp};
use futures::FutureExt;

use crate::edit::Frame;
use crate::gather::is_astray;
use crate::node::{CELL_OVERHEAD, FENCES, Node, Place, Target};
use crate::{Forest, Need, Result, Tree};

/// No tree grows past this. With two children for each inner node it would have more blocks than
/// any disk, but an earlier release may have left one that is taller, and a level is one byte.
const MAX_LEVEL: u8 = 64;

/// An entry that some parent should have.
#[derive(Clone, Debug)]
pub struct Link {
    pub tree: Tree,
    /// The child's level.
    pub level: u8,
    pub low: Vec<u8>,
    pub child: BlockId,
}

impl Link {
    /// The link to the right sibling of `node`.
    pub fn after(tree: Tree, node: &Node<impl Deref<Target = [u8]>>) -> Self {
        let (child, low) = node.right().zip(node.high()).expect("a right sibling");
        Self { tree, level: node.level(), low: low.to_vec(), child }
    }

    fn is_in(&self, parent: &Node<impl Deref<Target = [u8]>>) -> bool {
        parent.full_key(parent.entry_for(Target::At(&self.low))) == self.low
    }
}

impl Forest {
    /// Splits the leaf that covers `key` until it has room for the entry.
    pub(crate) async fn split_for(&self, tree: Tree, key: &[u8], value_len: usize) -> Result<()> {
        loop {
            let node = self.pin_again(tree, 0, key).await?;
            if node.has_room(key, value_len) {
                return Ok(());
            }
            let id = node.0.id();
            drop(node);

            let still_needed = |old: &Node<BlockMut>| !old.has_room(key, value_len);
            let cut = |old: &mut Node<BlockMut>, new: &mut BlockMut| {
                let (first_moved, fence) =
                    cut_for_run(old, key).unwrap_or_else(|| cut_in_half(old, key));
                let fence = fence.to_vec();
                divide(old, new, first_moved, &fence);
            };
            if let Some(link) = self.split(tree, 0, id, key, still_needed, cut).await? {
                self.post_soon(link);
            }
        }
    }

    /// The splitter doesn't wait for a parent that is on another node (rule 23).
    fn post_soon(&self, link: Link) {
        if !matches!(Box::pin(self.post(&link)).now_or_never(), Some(Ok(_))) {
            self.post_later(link);
        }
    }

    /// Makes `key` the low fence of a node on each of the lowest `levels`. Inserts on its two sides
    /// then share none of those blocks, until some are so empty that they are merged.
    pub async fn cut_at(&self, tree: Tree, key: &[u8], levels: u8) -> Result<()> {
        self.limits().check(key, 0)?;
        let mut level = 0;
        while level < levels {
            let read = async |id| self.cache().read(id).await;
            let node = self.find(tree, level, Target::At(key), read).await?;
            let id = node.0.id();
            if node.low() == key {
                level += 1;
            } else if !can_be_cut_at(&node, key) {
                break;
            } else {
                drop(node);
                let cut = |old: &mut Node<BlockMut>, new: &mut BlockMut| {
                    divide(old, new, old.position(key), key);
                };
                let split = self.split(tree, level, id, key, |old| can_be_cut_at(old, key), cut);
                if let Some(link) = split.await? {
                    baton_host::rare!("tree-cut-ahead-of-inserts");
                    self.post(&link).await?;
                }
            }
        }
        Ok(())
    }

    /// Splits a block, if it is still the node of `key` and `is_wanted`. `cut` divides it with
    /// a new block. A root is pushed down instead, and gives no link.
    async fn split(
        &self,
        tree: Tree,
        level: u8,
        id: BlockId,
        key: &[u8],
        is_wanted: impl Fn(&Node<BlockMut>) -> bool,
        cut: impl Fn(&mut Node<BlockMut>, &mut BlockMut),
    ) -> Result<Option<Link>> {
        let space = self.space_for(tree.id);
        let Some(([old], mut fresh)) = space.pin_with_fresh::<1, 1>([id], self.need()).await?
        else {
            return Ok(None);
        };
        if !std::ptr::eq(space, self.space_for(tree.id)) {
            return Ok(None);
        }
        let mut old = Node(old);
        if old.place(tree.id, level, Target::At(key)) != Place::Here || !is_wanted(&old) {
            baton_host::rare!("tree-split-by-another");
            return Ok(None);
        }
        let [new] = fresh.take();
        let link = if id == tree.root {
            push_down(&mut old, new);
            None
        } else {
            cut(&mut old, new);
            Some(Link::after(tree, &old))
        };
        fresh.finish([old.0]);
        Ok(link)
    }

    /// Pins a node that the caller may be keeping here, and so must not queue for.
    async fn pin_again(&self, tree: Tree, level: u8, key: &[u8]) -> Result<Node<BlockMut>> {
        let pin = async |id| match self.cache().resume(id).await {
            Some(block) => Ok(block),
            None => self.cache().write(id).await,
        };
        self.find(tree, level, Target::At(key), pin).await
    }

    /// Reads the current parent, which refreshes this node's copy, and says whether it has the link.
    pub(crate) async fn is_posted(&self, link: &Link) -> Result<bool> {
        let read = async |id| self.cache().read_shared(id).await;
        Ok(link.is_in(&self.find(link.tree, link.level + 1, Target::At(&link.low), read).await?))
    }

    /// Adds the link to the parent. The result keeps the parent here for further links.
    ///
    /// Since the link was made, another node may have posted it, and then merged the child away. So
    /// the child is looked at after some copy of the parent, which must have seen no merge since.
    /// Pinning both would keep a busy leaf from everyone for as long as the parent took to come.
    pub(crate) async fn post(&self, link: &Link) -> Result<Option<Linger>> {
        let stay = self.add_link(link).await?;
        if stay.is_some() && link.tree.id.is_of_the_system() && is_astray(link.child) {
            self.gather_later();
        }
        Ok(stay)
    }

    async fn add_link(&self, link: &Link) -> Result<Option<Linger>> {
        let &Link { tree, level, ref low, child } = link;
        let value = child.0.to_le_bytes();
        loop {
            let hint = async |id| self.cache().read_hint(id).await;
            let before = self.find(tree, level + 1, Target::At(low), hint).await?;
            let (id, version) = (before.0.id(), before.0.version());
            drop(before);
            if !Node(self.cache().read(child).await?).begins(tree.id, level, low) {
                baton_host::rare!("tree-link-outlived-its-child");
                return Ok(None);
            }
            let mut parent = self.pin_again(tree, level + 1, low).await?;
            let stay = parent.0.linger();
            if link.is_in(&parent) {
                return Ok(Some(stay));
            } else if parent.0.id() != id || parent.reshaped() > version {
                baton_host::rare!("tree-parent-reshaped-before-a-post");
                drop(parent);
                // The copy that was used must not be used again.
                self.cache().read_shared(id).await?;
            } else if parent.takes_new(low.len() + value.len()) {
                parent.add_all(parent.position(low), [(&low[..], &value[..])]);
                return Ok(Some(stay));
            } else if id == tree.root && level + 1 >= MAX_LEVEL {
                // The child is still reached from its left sibling.
                return Ok(None);
            } else {
                drop(parent);
                let still_needed = |old: &Node<BlockMut>| {
                    !link.is_in(old)
                        && old.reshaped() <= version
                        && !old.takes_new(low.len() + value.len())
                };
                let cut = |old: &mut Node<BlockMut>, new: &mut BlockMut| {
                    divide_and_add(old, new, (low, &value));
                };
                // A child that its parent doesn't list can't be merged, and so would never be freed.
                let vital = self.for_need(Need::Vital);
                if let Some(link) = vital.split(tree, level + 1, id, low, still_needed, cut).await?
                {
                    self.post_soon(link);
                }
            }
        }
    }
}

/// Grows a tree by moving the root's entries to a new only child, which can then split like any
/// other node. So the root stays where it is.
fn push_down(root: &mut Node<BlockMut>, child: &mut BlockMut) {
    let (tree, level) = (root.tree(), root.level());
    Frame::only(tree, level).build(child, (0..root.len()).map(|index| root.entry(index)));
    Frame::only(tree, level + 1).build_over(&mut root.0, child.id());
}

/// Moves the upper entries of `old` to `new`.
fn divide(old: &mut Node<BlockMut>, new: &mut BlockMut, first_moved: usize, fence: &[u8]) {
    frame_after(old, fence).build(new, (first_moved..old.len()).map(|index| old.entry(index)));
    old.share_seal_with(new);
    old.cut(first_moved..old.len());
    old.set_right(Some((new.id(), fence)));
}

/// Divides a full inner node and adds a link to it, so that each side has two children or more.
/// Otherwise long keys could fill a side again at once, and the tree would gain a level every few
/// leaves. Such a cut always exists, since a node holds its fences and any two more keys.
fn divide_and_add(old: &mut Node<BlockMut>, new: &mut BlockMut, link: (&[u8], &[u8])) {
    let at = old.position(link.0);
    let mut entries = Vec::from_iter((0..old.len()).map(|it| (old.full_key(it), old.value(it))));
    entries.insert(at, link);
    let size = |(key, value): &(&[u8], &[u8])| key.len() + value.len() + CELL_OVERHEAD;
    // What the entries before each cut take. A side's first key is stored once, as its low fence.
    let mut before = vec![0];
    entries.iter().for_each(|entry| before.push(before[before.len() - 1] + size(entry)));
    let (total, high) = (before[entries.len()], old.high().map_or(0, <[u8]>::len));
    let fits = |&cut: &usize| {
        let (left, right) = (before[cut] + entries[cut].0.len(), total - before[cut] + high);
        left.max(right) <= old.limits().room
    };
    let best = match run_ends_at(old, link.0) {
        Some(end) => end + usize::from(end == at),
        None => before.partition_point(|&size| size < total / 2),
    };
    let cuts = (2..entries.len() - 1).filter(fits);
    let cut = cuts.min_by_key(|cut| cut.abs_diff(best)).expect("a cut that fits");

    let fence = entries[cut].0.to_vec();
    frame_after(old, &fence).build(new, entries[cut..].iter().copied());
    old.share_seal_with(new);
    old.cut(cut - usize::from(at < cut)..old.len());
    old.set_right(Some((new.id(), &fence)));
    if at < cut {
        old.add_all(at, [link]);
    }
}

/// The frame of a new right sibling that begins at `fence`.
fn frame_after<'k>(old: &'k Node<BlockMut>, fence: &'k [u8]) -> Frame<'k> {
    let forget = baton_host::planted!("rule-21-split-forgets-pruned-mark");
    Frame {
        tree: old.tree(),
        level: old.level(),
        low: fence,
        right: old.right().zip(old.high()),
        pruned: if forget { Timestamp(0) } else { old.pruned() },
    }
}

/// If `key` continues a run of ascending inserts, the place just where it goes. A cut there lets the
/// run leave full nodes behind it.
fn run_ends_at(node: &Node<BlockMut>, key: &[u8]) -> Option<usize> {
    let (len, at) = (node.len(), node.search(key).err().filter(|&at| at > 0)?);
    // The heap grows downwards, so the newest cells are the lowest.
    let offset = |index| node.cell(FENCES + index).start;
    let newer = (0..len).filter(|&index| offset(index) < offset(at - 1)).count();
    let at_right_edge = at == len && node.right().is_none();
    if newer > len / 16 && !at_right_edge {
        return None;
    }
    // Concurrent sessions make a run that is a little out of order. Its stragglers need room.
    let tail = len - len / 16;
    let straggles = at >= tail && !(len - len / 4..len).map(offset).is_sorted_by(|a, b| a > b);
    Some(if straggles { tail } else { at })
}

/// A run may end in the middle of a leaf, below another node's keys. Those are cut off whole, with
/// a fence as high as possible, since the run will come up to it.
fn cut_for_run<'k>(leaf: &'k Node<BlockMut>, key: &'k [u8]) -> Option<(usize, &'k [u8])> {
    let cut = run_ends_at(leaf, key)?;
    let fence =
        if cut < leaf.len() { leaf.key(cut) } else { shortest_fence(leaf.key(cut - 1), key) };
    both_sides_fit(leaf, cut, fence).then_some((cut, fence))
}

fn both_sides_fit(node: &Node<impl Deref<Target = [u8]>>, cut: usize, fence: &[u8]) -> bool {
    let left = node.low().len() + node.size_of(0..cut) + fence.len();
    let right = fence.len() + node.size_of(cut..node.len()) + node.high().map_or(0, <[u8]>::len);
    left.max(right) <= node.limits().room
}

/// An inner node can be cut only where it has an entry.
fn can_be_cut_at(node: &Node<impl Deref<Target = [u8]>>, key: &[u8]) -> bool {
    let has_place = node.low() != key && (node.level() == 0 || node.search(key).is_ok());
    has_place && both_sides_fit(node, node.position(key), key)
}

/// Both halves of the leaf fit, because the new fence is no longer than a cell that each of them lacks.
fn cut_in_half<'k>(node: &'k Node<BlockMut>, key: &'k [u8]) -> (usize, &'k [u8]) {
    let len = node.len();
    if len == 1 {
        let only = node.key(0);
        return (usize::from(only < key), shortest_fence(only.min(key), only.max(key)));
    }
    let half = node.size_of(0..len) / 2;
    let mut size = 0;
    let reaches_half = |&cut: &usize| {
        size += node.size_of(cut - 1..cut);
        size >= half
    };
    let cut = (1..len).find(reaches_half).unwrap_or(len - 1);
    (cut, shortest_fence(node.key(cut - 1), node.key(cut)))
}

/// The shortest prefix of `right` that is above `left`.
pub fn shortest_fence<'k>(left: &[u8], right: &'k [u8]) -> &'k [u8] {
    &right[..=baton_model::common_prefix(left, right)]
}
