//! Merging a sparse node with a neighbour under the same parent.
//!
//! A merge is one record over the parent, both children and the reserve. The right child goes, with
//! any empty leaves after it that are at hand. So no node's low fence ever changes, and the
//! leftmost node of a level stays for the tree's life.

use std::ops::Deref;

use baton_cache::{Block, BlockMut, Linger, Mode, Terms};
use baton_model::BlockId;
use futures::future::join_all;

use crate::area::Area;
use crate::node::{Node, Place, Target};
use crate::split::Link;
use crate::{Forest, Result, Tree};

const LEAVES_AT_ONCE: usize = 128;
/// Those that have come wait up to 16 ms for the rest.
const PATIENCE: u8 = 3;

enum Attempt {
    Merged,
    /// The two don't go into one node, or no longer need to.
    Declined,
    /// The parent has changed.
    Overtaken,
}

impl<B: Deref<Target = [u8]>> Node<B> {
    pub(crate) fn is_sparse(&self) -> bool {
        let room = self.limits().room;
        self.is_bare() || room - self.free() < room / 8
    }

    fn is_bare(&self) -> bool {
        self.len() <= usize::from(self.level() > 0)
    }
}

impl Forest {
    /// Merges the node at `level` that covers `key` for as long as it is sparse, and then its
    /// parent likewise. Says whether anything was merged.
    pub(crate) async fn merge(&self, tree: Tree, level: u8, key: &[u8]) -> Result<bool> {
        let target = Target::At(key);
        let read = async |id| self.cache().read(id).await;
        let mut merged = false;
        'again: loop {
            let node = self.find(tree, level, target, &read).await?;
            let id = node.0.id();
            if id == tree.root || !node.is_sparse() {
                return Ok(merged);
            }
            drop(node);
            let parent = self.find(tree, level + 1, target, &read).await?;
            let index = parent.entry_for(target);
            let kept =
                if level == 0 { self.fetch_empty_leaves(&parent, index).await } else { Vec::new() };
            let rights = [index, index + 1].into_iter();
            for right in rights.filter(|right| (1..parent.len()).contains(right)) {
                let ids = [parent.0.id(), parent.child(right - 1), parent.child(right)];
                match self.merge_pair(tree, level, parent.key(right), ids).await? {
                    Attempt::Merged => {
                        merged = true;
                        drop(kept);
                        Box::pin(self.merge(tree, level + 1, key)).await?;
                        continue 'again;
                    }
                    Attempt::Overtaken => continue 'again,
                    Attempt::Declined => {}
                }
            }
            // An only child gets neighbours if its parent is merged.
            if parent.len() > 1 || !Box::pin(self.merge(tree, level + 1, key)).await? {
                return Ok(merged);
            }
        }
    }

    /// Takes the locks of a run of empty leaves side by side. Scans on other nodes keep sharing them, so each
    /// merge would otherwise wait for several round trips of its own. For the same reason, they linger.
    async fn fetch_empty_leaves(&self, parent: &Node<Block>, index: usize) -> Vec<Linger> {
        let cache = self.cache();
        // The parent is a copy, so a child may have been freed since.
        let is_child = |node: &Node<Block>| {
            node.is_in(parent.tree()) || baton_host::planted!("merge-reads-a-freed-block")
        };
        let is_empty = |id: &BlockId| {
            cache.try_read(*id).map(Node).is_some_and(|it| is_child(&it) && it.is_bare())
        };
        let later = (index + 1..parent.len()).map(|at| parent.child(at));
        let mut ids = Vec::from_iter(later.take(LEAVES_AT_ONCE).take_while(is_empty));
        if ids.len() <= 1 || cache.mode(ids[0]) == Some(Mode::Exclusive) {
            return Vec::new();
        }
        ids.extend([parent.0.id(), parent.child(index.saturating_sub(1)), parent.child(index)]);
        // Of two nodes that merge the same leaves, the later gives way.
        let terms = Terms { seniority: cache.seniority_now(), patience: PATIENCE, ..Linger::BRIEF };
        // Whatever goes wrong will go wrong again for the merge.
        let fetch =
            async |id| Some(cache.write_as(id, terms.seniority).await.ok()?.linger_on(terms));
        join_all(ids.into_iter().map(fetch)).await.into_iter().flatten().collect()
    }

    /// Moves the entries of the child that begins at `fence` to the child before it.
    async fn merge_pair(
        &self,
        tree: Tree,
        level: u8,
        fence: &[u8],
        ids: [BlockId; 3],
    ) -> Result<Attempt> {
        let (blocks, mut reserve) = self.space_of(ids[2]).pin_to_free(ids).await?;
        let [mut parent, mut left, mut right] = blocks.map(Node);
        let covers = parent.place(tree.id, level + 1, Target::At(fence)) == Place::Here;
        let index = covers.then(|| parent.search(fence).ok()).flatten();
        let is_pair = |&index: &usize| [parent.child(index - 1), parent.child(index)] == ids[1..];
        let Some(index) = index.filter(is_pair) else {
            baton_host::rare!("tree-merge-overtaken");
            return Ok(Attempt::Overtaken);
        };
        assert!(right.begins(tree.id, level, fence), "block {} has a wrong child", ids[0]);
        if left.right() != Some(ids[2]) {
            self.repair_later(Link::after(tree, &left));
            return Ok(Attempt::Declined);
        }
        if !is_worth_merging(&left, &right) {
            return Ok(Attempt::Declined);
        }
        absorb(&mut left, &right);
        reserve.free(&mut right.0);
        // Other nodes may be waiting for the parent, so each turn with it takes all the empty leaves at hand.
        let mut freed = vec![right.0];
        while level == 0
            && freed.len() < LEAVES_AT_ONCE.min(parent.len() - index)
            && reserve.room() > 0
            && let Some(id) = left.right().filter(|&id| id == parent.child(index + freed.len()))
            && Area::of(id) == Area::of(ids[2])
            && let Some(mut next) = self.cache().try_write(id).map(Node)
            && next.is_bare()
            && is_worth_merging(&left, &next)
        {
            absorb(&mut left, &next);
            reserve.free(&mut next.0);
            freed.push(next.0);
        }
        parent.cut(index..index + freed.len());
        parent.note_reshaped();
        BlockMut::finish_together([parent.0, left.0, reserve.0].into_iter().chain(freed));
        Ok(Attempt::Merged)
    }
}

fn absorb(left: &mut Node<BlockMut>, right: &Node<BlockMut>) {
    left.set_right(right.right().zip(right.high()));
    left.add_all(left.len(), (0..right.len()).map(|at| (right.full_key(at), right.value(at))));
    if left.level() > 0 {
        left.note_reshaped();
    } else if !baton_host::planted!("rule-21-merge-forgets-pruned-mark") {
        left.raise_mark(right.pruned());
    }
}

/// A bare node goes if it can. Otherwise the result must have room to spare, or the next insert
/// would undo the merge.
fn is_worth_merging(left: &Node<BlockMut>, right: &Node<BlockMut>) -> bool {
    // The parents between a load's sealed ones are small on purpose.
    if left.level() > 0
        && (left.is_sealed() || right.is_sealed())
        && !baton_host::planted!("merge-breaks-a-neighbours-seal")
    {
        return false;
    }
    let room = left.limits().room;
    // The fence between them is stored twice. It stays only as an inner entry's key.
    let saved = right.low().len() * if left.level() == 0 { 2 } else { 1 };
    let size = (room - left.free()) + (room - right.free()) - saved;
    if left.is_bare() || right.is_bare() {
        size <= room
    } else {
        (left.is_sparse() || right.is_sparse()) && size <= room * 3 / 4
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{LifeId, Slot};

    use super::*;

    /// Another merge frees the leaves after this one has copied their parent.
    fn look_ahead_from_an_old_parent(bug: Option<&str>) {
        let planted = bug.map(String::from);
        let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
        baton_simhost::run_with(config, async {
            let (life, cache) = baton_testbed::solo("/data", 512).await;
            life.start();
            let forest = Forest::open(cache.clone(), LifeId(1), Slot(0)).await.unwrap();
            let tree = forest.create_tree(b"").await.unwrap();
            for key in 0..30 {
                forest.put(tree, &[key], &[7; 80]).await.unwrap();
            }
            let read = async |id| cache.read(id).await;
            let parent = forest.find(tree, 1, Target::At(&[0]), &read).await.unwrap();
            for key in 0..30 {
                forest.remove(tree, &[key]).await.unwrap();
            }
            assert!(forest.merge(tree, 0, &[0]).await.unwrap());
            assert!(!Node(read(parent.child(1)).await.unwrap()).is_in(tree.id));
            forest.fetch_empty_leaves(&parent, 0).await;
            assert_eq!(forest.check().await.unwrap().problems, []);
        });
    }

    #[test]
    fn a_merge_that_looks_ahead_passes_over_freed_blocks() {
        look_ahead_from_an_old_parent(None);
    }

    #[test]
    #[cfg(debug_assertions)]
    #[should_panic = "overflow"]
    fn a_freed_block_that_is_read_as_a_leaf_is_noticed() {
        look_ahead_from_an_old_parent(Some("merge-reads-a-freed-block"));
    }
}
