//! Moving the system trees' nodes to the system area, from where an earlier level or a restore has left them.
//!
//! A move is one record over the node, its new block, the blocks that link to it, and both reserves. To anyone
//! who comes by a stale path, it looks like a merge. So it needs no quiet, and any nodes may do it at once.
//!
//! A system tree's root moves too, once at most, and the directory says where to. Its users then find the
//! tree dropped, and must look it up again before they believe that. No other root moves.

use std::ops::Deref;

use baton_cache::BlockMut;
use baton_host::rare;
use baton_model::BlockId;

use crate::area::Area;
use crate::directory::Entry;
use crate::edit::Frame;
use crate::layout::{FIRST_ALLOCATED, link_bytes};
use crate::node::{FENCES, Node, Place, RIGHT, Target};
use crate::space::{DISK_FULL, List};
use crate::split::Link;
use crate::{Forest, Need, Result, Tree, TreeError};

/// Whether a system tree's node should leave this block. Those at fixed addresses are on the root already.
pub fn is_astray(id: BlockId) -> bool {
    Area::of(id) == Area::General && id.0 >= FIRST_ALLOCATED
}

impl Tree {
    pub(crate) fn may_move(self) -> bool {
        self.id.is_of_the_system() && is_astray(self.root)
    }
}

impl Forest {
    /// Does `work`, and does it again if the tree's root moves meanwhile.
    pub(crate) async fn following<T>(
        &self,
        tree: Tree,
        mut work: impl AsyncFnMut(Tree) -> Result<T>,
    ) -> Result<T> {
        match work(tree).await {
            Err(TreeError::Dropped(_)) if tree.may_move() => {
                Box::pin(async { work(self.as_listed(tree).await?).await }).await
            }
            result => result,
        }
    }

    /// The same tree, with the root that it has now.
    pub async fn as_listed(&self, tree: Tree) -> Result<Tree> {
        // It may also have moved before a backup that was restored without block servers.
        if !tree.may_move() {
            return Ok(tree);
        }
        let listed = Box::pin(self.entry(tree.id)).await?.map_or(tree, |entry| entry.tree);
        if listed != tree {
            rare!("tree-root-has-moved");
        }
        Ok(listed)
    }

    /// Likewise, but it looks only once roots are due to move. Call it before a system tree is used, since
    /// a former root lies in a slice, which may be away.
    pub async fn locate(&self, tree: Tree) -> Result<Tree> {
        match tree.may_move() && self.has_system_area_at(self.cache().level()) {
            true => self.as_listed(tree).await,
            false => Ok(tree),
        }
    }

    /// The tree with its last root. It moves one that is due to, so that the caller need not follow it.
    pub async fn settle(&self, mut tree: Tree) -> Result<Tree> {
        tree = self.as_listed(tree).await?;
        let mut is_due = tree.may_move() && self.has_system_area_at(self.cache().level());
        while is_due {
            is_due = match self.try_to_move_root(tree).await {
                // Nobody else can move it either.
                Err(DISK_FULL) => false,
                has_moved => !has_moved?,
            };
            tree = self.as_listed(tree).await?;
            is_due &= tree.may_move();
        }
        Ok(tree)
    }

    /// Reads only the inner nodes of the trees that are in place.
    pub(crate) async fn gather(&self) -> Result<()> {
        self.space(Area::System).refill().await?;
        let listed = self.entries().await?.into_iter().filter(|entry| !entry.dropped);
        let listed = listed.map(|entry| entry.tree).filter(|tree| tree.id.is_of_the_system());
        let mut outcome = Ok(());
        for tree in Tree::all_fixed().chain(listed) {
            match self.following(tree, async |tree| self.gather_tree(tree).await).await {
                Ok(()) | Err(TreeError::Dropped(_)) => {}
                failed => outcome = failed,
            }
        }
        outcome
    }

    async fn gather_tree(&self, tree: Tree) -> Result<()> {
        let read = async |id| self.cache().read(id).await;
        let mut level = 1;
        let mut key = Vec::new();
        loop {
            let parent = self.find(tree, level, Target::At(&key), &read).await?;
            let astray = (0..parent.len()).filter(|&at| is_astray(parent.child(at)));
            let lows = Vec::from_iter(astray.map(|at| parent.full_key(at).to_vec()));
            let (is_root, high) = (parent.0.id() == tree.root, parent.high().map(<[u8]>::to_vec));
            drop(parent);
            for low in lows {
                while !self.try_to_move(tree, level - 1, &low).await? {}
                self.pace_chore().await?;
            }
            if is_root {
                break;
            }
            level += u8::from(high.is_none());
            key = high.unwrap_or_default();
        }
        while tree.may_move() && !self.try_to_move_root(tree).await? {}
        Ok(())
    }

    /// Moves the node that covers `key`, unless it is in place. False if it is overtaken.
    async fn try_to_move(&self, tree: Tree, level: u8, key: &[u8]) -> Result<bool> {
        let read = async |id| self.cache().read(id).await;
        let node = self.find(tree, level, Target::At(key), &read).await?;
        let link = Link { tree, level, low: node.low().to_vec(), child: node.0.id() };
        let (id, low) = (link.child, &link.low[..]);
        drop(node);
        if !is_astray(id) {
            return Ok(true);
        } else if !self.is_posted(&link).await? {
            // It has its turn once it is.
            self.post_later(link);
            return Ok(true);
        }
        let mut linking = vec![self.find(tree, level + 1, Target::At(low), &read).await?.0.id()];
        if !low.is_empty() {
            linking.push(self.find(tree, level, Target::Before(low), &read).await?.0.id());
        }
        self.transplant(id, &linking, |old, linking, new| {
            let (parent, left) = linking.split_first_mut().expect("the parent");
            let is_left = |it: &Node<BlockMut>| it.is_in(tree.id) && it.right() == Some(id);
            let is_as_seen = old.begins(tree.id, level, low)
                && parent.place(tree.id, level + 1, Target::At(low)) == Place::Here
                && parent.child(parent.entry_for(Target::At(low))) == id
                && left.iter().all(is_left);
            if is_as_seen {
                relink(parent, parent.entry_for(Target::At(low)), new);
                parent.note_reshaped();
                left.iter_mut().for_each(|left| left.0.put(RIGHT, &link_bytes(Some(new))));
                if old.right().is_some_and(is_astray) {
                    // Its parent may never have heard of that one.
                    self.repair_later(Link::after(tree, old));
                }
            }
            is_as_seen
        })
        .await
    }

    async fn try_to_move_root(&self, tree: Tree) -> Result<bool> {
        let key = tree.id.key();
        let leaf = self.read(Tree::DIRECTORY, &key).await?;
        if entry_of(&leaf, tree).is_none() {
            return Ok(true);
        }
        let linking = [leaf.0.id()];
        drop(leaf);
        self.transplant(tree.root, &linking, |old, linking, new| {
            let index = entry_of(&linking[0], tree).filter(|_| old.is_in(tree.id));
            index.map(|index| relink(&mut linking[0], index, new)).is_some()
        })
        .await
    }

    /// Moves a node to a new block, if `redirect` has made the `linking` blocks name that. Says whether it has.
    async fn transplant(
        &self,
        id: BlockId,
        linking: &[BlockId],
        redirect: impl FnOnce(&Node<BlockMut>, &mut [Node<BlockMut>], BlockId) -> bool,
    ) -> Result<bool> {
        baton_host::yield_now().await;
        let reserve = self.space_of(id).pin_to_free([]).await?.1.0.id();
        let ids = [linking, &[id, reserve]].concat();
        if (1..ids.len()).any(|at| ids[..at].contains(&ids[at])) {
            return Ok(false);
        }
        let pinned = self.space(Area::System).pin_all_with_fresh(&ids, Need::Growth).await?;
        let Some((mut blocks, mut fresh)) = pinned else { return Ok(false) };
        let mut reserve = List(blocks.pop().expect("the reserve"));
        let mut old = Node(blocks.pop().expect("the node"));
        let mut linking = Vec::from_iter(blocks.into_iter().map(Node));
        let [new] = fresh.ids();
        if reserve.room() == 0 || !redirect(&old, &mut linking, new) {
            return Ok(false);
        }
        rare!("tree-node-moves-to-the-system-area");
        let (low, right) = (old.low(), old.right().zip(old.high()));
        let frame =
            Frame { tree: old.tree(), level: old.level(), low, right, pruned: old.pruned() };
        frame.build(fresh.take()[0], (0..old.len()).map(|index| old.entry(index)));
        reserve.free(&mut old.0);
        fresh.finish(linking.into_iter().map(|node| node.0).chain([old.0, reserve.0]));
        Ok(true)
    }
}

/// Where a leaf of the directory lists the tree with this root, if it does. A dropped tree's root must stay
/// where its felling expects it.
fn entry_of(leaf: &Node<impl Deref<Target = [u8]>>, tree: Tree) -> Option<usize> {
    let key = tree.id.key();
    let is_here = leaf.place(Tree::DIRECTORY.id, 0, Target::At(&key)) == Place::Here;
    is_here.then(|| leaf.search(&key).ok())?.filter(|&index| {
        let entry = Entry::decode(&key, leaf.value(index));
        entry.tree == tree && !entry.dropped
    })
}

/// Changes the address with which an entry's value begins.
fn relink(node: &mut Node<BlockMut>, index: usize, to: BlockId) {
    let at = node.cell(FENCES + index).end - node.value(index).len();
    node.0.put(at, &link_bytes(Some(to)));
}
