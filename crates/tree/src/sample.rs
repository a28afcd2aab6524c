//! Samples a tree's leaves, and guesses how many it has.

use baton_model::BlockId;

use crate::node::{Node, Target};
use crate::{Forest, KeySpan, Result, Tree};

/// How many children of an inner node a guess looks at.
const CHILDREN_TRIED: usize = 16;

pub struct LeafSample {
    /// The keys of each leaf that was picked, in order.
    pub picked: Vec<KeySpan>,
    /// About how many leaves the tree has.
    pub leaves: f64,
}

impl Forest {
    /// Picks up to `count` leaves, each leaf with the same chance. Each level's sample is drawn from
    /// all the children of the last one's, so it reads at most `count` blocks of a level, and no leaf.
    pub async fn sample_leaves(&self, tree: Tree, count: usize) -> Result<LeafSample> {
        let read = async |id| self.cache().read(id).await;
        let root = Node(read(tree.root).await?);
        if !root.is_in(tree.id) {
            let version = root.0.version();
            drop(root);
            return Err(Box::pin(self.without_root(tree, version)).await);
        }
        let (mut picked, mut nodes) = (vec![KeySpan::default()], 1.0);
        for level in (1..=root.level()).rev() {
            let mut parents = Vec::new();
            for KeySpan { start, .. } in &picked {
                parents.push(self.find(tree, level, Target::At(start), read).await?);
                baton_host::yield_now().await;
            }
            let children = parents.iter().map(Node::len).sum::<usize>();
            nodes *= children as f64 / parents.len() as f64;
            let (strata, mut rest, mut passed) = (count.min(children), &parents[..], 0);
            let draw = |stratum: usize| {
                let [from, to] = [stratum, stratum + 1].map(|it| it * children / strata);
                let child = from + baton_host::random_u64() as usize % (to - from);
                while child >= passed + rest[0].len() {
                    (passed, rest) = (passed + rest[0].len(), &rest[1..]);
                }
                let (parent, at) = (&rest[0], child - passed);
                let end = if at + 1 < parent.len() {
                    Some(parent.full_key(at + 1))
                } else {
                    parent.high()
                };
                KeySpan { start: parent.full_key(at).to_vec(), end: end.map(<[u8]>::to_vec) }
            };
            picked = (0..strata).map(draw).collect();
        }
        Ok(LeafSample { picked, leaves: nodes })
    }

    /// About how many leaves it has, by the inner blocks that are cached here. It reads nothing.
    pub fn guess_leaves(&self, tree: Tree) -> Option<f64> {
        self.guess_leaves_below(tree, tree.root, u8::MAX)
    }

    fn guess_leaves_below(&self, tree: Tree, block: BlockId, parents_level: u8) -> Option<f64> {
        let node = Node(self.cache().try_read_hint(block)?);
        if !node.is_in(tree.id) || !(1..parents_level).contains(&node.level()) {
            return None;
        } else if node.level() == 1 {
            return Some(node.len() as f64);
        }
        let tried = (0..node.len()).step_by(node.len().div_ceil(CHILDREN_TRIED).max(1));
        let sizes =
            tried.filter_map(|at| self.guess_leaves_below(tree, node.child(at), node.level()));
        let (count, sum) = sizes.fold((0.0, 0.0), |(count, sum), size| (count + 1.0, sum + size));
        (count > 0.0).then(|| sum / count * node.len() as f64)
    }
}
