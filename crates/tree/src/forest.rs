//! One life's handle on all the trees of a database, and the way to a key's leaf.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use baton_cache::{BlockMut, Cache, Mode, Seniority};
use baton_model::waits::Cause;
use baton_model::{BLOCK_HEADER, BlockId, HashMap, LifeId, Slot};
use parking_lot::Mutex;

use crate::area::{Area, SYSTEM_BIT};
use crate::chores::Chores;
use crate::descent::{Guess, Shortcuts};
use crate::edit::Frame;
use crate::layout::{FORMAT, Kind, Limits, POOL};
use crate::node::{Node, Place, Target};
use crate::space::{Need, Pool, Space};
use crate::{Bounds, Leaf, LeafMut, Result, Tree, TreeError, TreeId};

/// A unique number is a life's, and then a serial number of this many bits.
pub const SERIAL_BITS: u32 = 40;

/// The trees of one database, as one life uses them. Clones share it.
#[derive(Clone)]
pub struct Forest(pub(crate) Arc<Shared>, Need);

pub struct Shared {
    pub cache: Cache,
    pub life: LifeId,
    /// One for each [`Area`].
    pub spaces: [Space; 2],
    pub chores: Chores,
    pub shortcuts: Shortcuts,
    /// The side trees that have been looked up, by their own IDs.
    pub side_trees: Mutex<HashMap<TreeId, Tree>>,
    limits: Limits,
    serial: AtomicU64,
}

impl Forest {
    /// Opens the database's trees, and formats a new database. The caller then runs
    /// [`Self::maintain`] for as long as the life lasts.
    pub async fn open(cache: Cache, life: LifeId, slot: Slot) -> Result<Self> {
        let shared = Arc::new(Shared {
            life,
            spaces: Area::ALL.map(|area| Space::new(cache.clone(), area, slot)),
            chores: Chores::default(),
            shortcuts: Shortcuts::default(),
            side_trees: Mutex::default(),
            limits: Limits::of(cache.body_size()),
            serial: AtomicU64::new(0),
            cache,
        });
        let forest = Self(shared, Need::Growth);
        if !Kind::Pool.is(&forest.cache().read(POOL).await?) {
            forest.format().await?;
        }
        match Pool(forest.cache().read(POOL).await?).format() {
            FORMAT => Ok(forest),
            found => Err(TreeError::Format { found, known: FORMAT }),
        }
    }

    /// Every new node may be doing this at once, so it goes in steps that any of them can take,
    /// with the pool last. They would never all get the blocks of one big record.
    async fn format(&self) -> Result<()> {
        for tree in Tree::all_fixed() {
            if Kind::Free.is(&self.cache().read(tree.root).await?) {
                let [mut root, mut leaf] =
                    pin_all(self.cache(), [tree.root, tree.root.next()]).await?;
                if Kind::Free.is(&root) {
                    plant(tree.id, &mut root, &mut leaf);
                    BlockMut::finish_together([root, leaf]);
                }
            }
        }
        let mut pool = self.cache().write(POOL).await?;
        if Kind::Free.is(&pool) {
            Pool::create(&mut pool);
        }
        Ok(())
    }

    pub fn cache(&self) -> &Cache {
        &self.0.cache
    }

    /// A handle whose new blocks are for this need. Those of the first handle are for growth.
    pub fn for_need(&self, need: Need) -> Self {
        Self(self.0.clone(), need)
    }

    pub(crate) fn need(&self) -> Need {
        self.1
    }

    /// Whether this node is out of free blocks, or nearly, and storage refuses it more.
    pub fn lacks_room(&self) -> bool {
        self.0.spaces.iter().any(Space::lacks_room)
    }

    /// The same for the blocks that this tree takes and frees.
    pub fn lacks_room_for(&self, tree: Tree) -> bool {
        self.space_for(tree.id).lacks_room()
    }

    /// The tree that a block was lately a node of, and its level there, where leaves have 0.
    pub async fn place_of(&self, block: BlockId) -> Result<Option<(TreeId, u8)>> {
        let node = Node(self.0.cache.read_hint(block).await?);
        Ok(Kind::Node.is(node.block()).then(|| (node.tree(), node.level())))
    }

    pub fn limits(&self) -> Limits {
        self.0.limits
    }

    /// A copy of the leaf that covers `key`, current at some moment after the call.
    pub async fn read(&self, tree: Tree, key: &[u8]) -> Result<Leaf> {
        self.find(tree, 0, Target::At(key), async |id| self.cache().read(id).await).await
    }

    /// The same, if the blocks at hand lead straight to it.
    pub fn read_at_once(&self, tree: Tree, key: &[u8]) -> Option<Leaf> {
        let leaf = Node(self.cache().try_read(self.guess_leaf(tree, key)?)?);
        (leaf.place(tree.id, 0, Target::At(key)) == Place::Here).then_some(leaf)
    }

    /// Pins the leaf that covers `key`.
    pub async fn write(&self, tree: Tree, key: &[u8]) -> Result<LeafMut<'_>> {
        self.write_among(tree, key, None, |_| false, async |_| None).await
    }

    /// The same, if the blocks at hand lead straight to it, and it is here and has no seal.
    pub fn write_at_once(&self, tree: Tree, key: &[u8]) -> Option<LeafMut<'_>> {
        let node = Node(self.cache().write_at_once(self.guess_leaf(tree, key)?)?);
        let is_ready = node.place(tree.id, 0, Target::At(key)) == Place::Here && !node.is_sealed();
        is_ready.then_some(LeafMut { forest: self, tree, node })
    }

    /// See [`Cache::write_as`].
    pub async fn write_as(
        &self,
        tree: Tree,
        key: &[u8],
        seniority: Seniority,
    ) -> Result<LeafMut<'_>> {
        self.write_among(tree, key, Some(seniority), |_| false, async |_| None).await
    }

    /// The same, but a leaf that lacks the key keeps its [seal](Self::seal) if `is_own` passes one of the
    /// sealer's values. The caller may then add only such a value.
    ///
    /// If the seal must be broken, `spare` is shown one of those values. If it gives a number, the leaves on
    /// either side keep their seal, provided that they are so many.
    pub async fn write_among(
        &self,
        tree: Tree,
        key: &[u8],
        seniority: Option<Seniority>,
        is_own: impl Fn(&[u8]) -> bool,
        spare: impl AsyncFn(&[u8]) -> Option<usize>,
    ) -> Result<LeafMut<'_>> {
        let pin = async |id| match seniority {
            Some(seniority) => self.cache().write_as(id, seniority).await,
            None => self.cache().write(id).await,
        };
        let mut node = self.find(tree, 0, Target::At(key), pin).await?;
        if node.is_sealed() {
            node = Box::pin(self.unseal(tree, key, node, is_own, spare)).await?;
        }
        Ok(LeafMut { forest: self, tree, node })
    }

    /// Pins a remembered leaf, if that takes no wait and it still covers `key`.
    pub fn try_write(&self, tree: Tree, leaf: BlockId, key: &[u8]) -> Option<LeafMut<'_>> {
        self.as_leaf(tree, self.cache().try_write(leaf)?, key)
    }

    /// Whether the leaf that covers `key` is here to be written.
    pub fn holds_leaf(&self, tree: Tree, key: &[u8]) -> bool {
        let block = self.guess_leaf(tree, key).and_then(|leaf| self.cache().try_write(leaf));
        block.is_some_and(|it| Node(it).place(tree.id, 0, Target::At(key)) == Place::Here)
    }

    /// Takes a block that was pinned some other way, such as through a `Linger`, as the leaf that
    /// covers `key`, if it is that and can be changed with no wait.
    pub fn as_leaf(&self, tree: Tree, block: BlockMut, key: &[u8]) -> Option<LeafMut<'_>> {
        let mut node = Node(block);
        let is_ready = node.place(tree.id, 0, Target::At(key)) == Place::Here
            && (!node.is_sealed() || self.try_unseal(tree, &mut node));
        is_ready.then_some(LeafMut { forest: self, tree, node })
    }

    /// The leaf that covers `key`, if the inner blocks that are at hand are to be believed.
    pub fn guess_leaf(&self, tree: Tree, key: &[u8]) -> Option<BlockId> {
        self.guess_leaf_at(tree, Target::At(key))
    }

    /// The same for the leaf with the highest keys.
    pub fn guess_last_leaf(&self, tree: Tree) -> Option<BlockId> {
        self.guess_leaf_at(tree, Target::End)
    }

    fn guess_leaf_at(&self, tree: Tree, target: Target<'_>) -> Option<BlockId> {
        match self.guess(tree, 0, target) {
            Guess::Try(leaf) => Some(leaf),
            Guess::Missing(_) | Guess::Stale => None,
        }
    }

    /// Shows `look` the leaf that covers `key` with its fences, as the parent at hand has them.
    pub fn guess_bounds<T>(
        &self,
        tree: Tree,
        key: &[u8],
        look: impl FnOnce(Bounds<'_>) -> T,
    ) -> Option<T> {
        let target = Target::At(key);
        let Guess::Try(id) = self.guess(tree, 1, target) else { return None };
        let mut parent = Node(self.cache().try_read_hint(id)?);
        // The grandparent at hand may be older than the parent's last split.
        if let Place::Right(right) = parent.place(tree.id, 1, target) {
            parent = Node(self.cache().try_read_hint(right)?);
        }
        let at =
            (parent.place(tree.id, 1, target) == Place::Here).then(|| parent.entry_for(target))?;
        let high = if at + 1 < parent.len() { Some(parent.key(at + 1)) } else { parent.high() };
        Some(look(Bounds { leaf: parent.child(at), low: parent.full_key(at), high }))
    }

    /// Gets a newer copy of the parent of the key's leaf, without taking a lock.
    pub async fn renew_parent(&self, tree: Tree, key: &[u8]) -> Result<()> {
        self.guess_anew(tree, 0, Target::At(key)).await.map(drop)
    }

    /// Starts to fetch the parent of the key's leaf, unless the copy at hand is known to be current.
    pub fn refresh_parent(&self, tree: Tree, key: &[u8]) {
        let (Guess::Try(id) | Guess::Missing(id)) = self.guess(tree, 1, Target::At(key)) else {
            return self.cache().prefetch(tree.root, Mode::Shared);
        };
        self.cache().prefetch(id, Mode::Shared);
    }

    /// Starts to fetch the leaf that covers `key`, or the first block missing on the way to it.
    pub fn prefetch(&self, tree: Tree, key: &[u8], mode: Mode) {
        match self.guess(tree, 0, Target::At(key)) {
            Guess::Try(leaf) => self.cache().prefetch(leaf, mode),
            Guess::Missing(inner) => self.cache().prefetch(inner, Mode::Shared),
            Guess::Stale => {}
        }
    }

    /// Splits until the leaf that covers `key` has room to give it a value of this length. Another
    /// writer may take the room first, so call it in a loop with [`Self::write`].
    pub async fn make_room(&self, tree: Tree, key: &[u8], value_len: usize) -> Result<()> {
        self.limits().check(key, value_len)?;
        Cause::Split.during(Box::pin(self.split_for(tree, key, value_len))).await
    }

    /// Inserts or replaces one entry, splitting if need be.
    pub async fn put(&self, tree: Tree, key: &[u8], value: &[u8]) -> Result<()> {
        while self.write(tree, key).await?.put(key, value).is_err() {
            self.make_room(tree, key, value.len()).await?;
        }
        Ok(())
    }

    /// Removes one entry, and says whether it was there.
    pub async fn remove(&self, tree: Tree, key: &[u8]) -> Result<bool> {
        let mut leaf = self.write(tree, key).await?;
        Ok(leaf.search(key).map(|index| leaf.remove(index)).is_ok())
    }

    /// The bytes that a tree and its overflow values take, counting its leaves and their parents.
    pub async fn size(&self, tree: Tree) -> Result<u64> {
        let side = self.entry(tree.id.side()).await?.map(|entry| entry.tree);
        let mut blocks = 0;
        for tree in [tree].into_iter().chain(side) {
            let mut next = Some(Vec::new());
            while let Some(key) = next {
                let read = async |id| self.cache().read(id).await;
                let find = async |tree| self.find(tree, 1, Target::At(&key), &read).await;
                let parent = self.following(tree, find).await?;
                blocks += 1 + parent.len() as u64;
                next = parent.high().map(<[u8]>::to_vec);
            }
        }
        Ok(blocks * (self.cache().body_size() + BLOCK_HEADER) as u64)
    }

    /// A number that no life has had or will have, even and above those of the fixed trees.
    pub(crate) fn unique_number(&self) -> u64 {
        let serial = self.0.serial.fetch_add(2, Ordering::Relaxed);
        assert!(serial < SYSTEM_BIT && self.0.life.0 > 0, "life {} is out of numbers", self.0.life);
        u64::from(self.0.life.0) << SERIAL_BITS | serial
    }
}

/// Makes two blocks an empty tree. A root is never a leaf, so a small table's writers exchange its
/// one leaf while all of them keep the root.
pub fn plant(tree: TreeId, root: &mut BlockMut, leaf: &mut BlockMut) {
    Frame::only(tree, 0).build(leaf, []);
    Frame::only(tree, 1).build_over(root, leaf.id());
}

/// [`Cache::write_all`] for a fixed number of blocks.
pub async fn pin_all<const N: usize>(cache: &Cache, ids: [BlockId; N]) -> Result<[BlockMut; N]> {
    let mut blocks = cache.write_all(&ids).await?.into_iter();
    Ok(std::array::from_fn(|_| blocks.next().expect("a block for each ID")))
}
