//! Which of the large trees the vacuum must read.
//!
//! A life *marks* a large tree once it has deleted there, stored or dropped a value in overflow, or made a
//! large transaction. Without those, its death leaves only the intents of a few small transactions, which
//! the next writer or scan removes. So a table that only grows is never read.
//!
//! Whoever asks for a pass turns its own marks and those of the dead into *orders*. Each has the time that the
//! pass is due, and goes when a pass that was due no earlier has ended.

use std::collections::BTreeSet;
use std::ops::Bound;

use baton_host::planted;
use baton_model::{LifeId, Timestamp};
use baton_tree::{Tree, TreeId};
use parking_lot::Mutex;

use crate::database::NodeState;
use crate::database::system::SEQUENCES;
use crate::{Direction, Result};

/// A tree with this many levels of inner blocks has over a gigabyte, unless its keys are long.
const LARGE: u8 = 3;
/// In [`SEQUENCES`], a mark's key is this, its life and its tree.
const PREFIX: &[u8] = b"litter";
/// Stands for the life in the key of an order.
const ORDER: LifeId = LifeId(u32::MAX);

#[derive(Default)]
pub struct Marks {
    /// The trees that have been littered since the last look at their sizes.
    littered: Mutex<BTreeSet<Tree>>,
    made: Mutex<BTreeSet<Tree>>,
}

impl Marks {
    pub fn note(&self, trees: impl IntoIterator<Item = Tree>) {
        self.littered.lock().extend(trees.into_iter().filter(|tree| !tree.is_fixed()));
    }
}

fn key(life: LifeId, tree: TreeId) -> Vec<u8> {
    [PREFIX, &life.0.to_be_bytes(), &tree.0.to_be_bytes()].concat()
}

fn parse(key: &[u8]) -> Option<(LifeId, TreeId)> {
    let (life, tree) = key.strip_prefix(PREFIX)?.split_first_chunk()?;
    Some((LifeId(u32::from_be_bytes(*life)), TreeId(u64::from_be_bytes(tree.try_into().ok()?))))
}

impl NodeState {
    async fn is_large(&self, tree: Tree) -> Result<bool> {
        Ok(!tree.is_fixed() && self.forest().height(tree).await? >= LARGE)
    }

    pub async fn mark_littered_trees(&self) -> Result<()> {
        let Marks { littered, made } = &self.sweeper.marks;
        let trees = std::mem::take(&mut *littered.lock());
        for &tree in trees.iter().filter(|_| !planted!("vacuum-marks-no-tree")) {
            let mark = async {
                let is_new = !made.lock().contains(&tree);
                if is_new && self.is_large(tree).await? {
                    self.forest()
                        .for_need(crate::Need::Vital)
                        .put(SEQUENCES, &key(self.id, tree.id), &[])
                        .await?;
                    made.lock().insert(tree);
                }
                Ok(())
            };
            match mark.await {
                Err(crate::Error::DiskFull | crate::Error::Outage) => {
                    self.sweeper.marks.note([tree])
                }
                result => self.carry_on(result)?,
            }
        }
        Ok(())
    }

    /// For the lives of releases that made no marks.
    pub async fn mark_all_trees(&self) -> Result<()> {
        self.sweeper.marks.note(self.forest().trees().await?.into_iter().map(|(tree, _)| tree));
        self.vacuum.ask();
        Ok(())
    }

    async fn stored_marks(&self) -> Result<Vec<(LifeId, TreeId)>> {
        let last = key(ORDER, TreeId(u64::MAX));
        let keys = (Bound::Included(PREFIX), Bound::Included(&last[..]));
        let (mut scan, mut marks) =
            (self.forest().scan(SEQUENCES, keys, Direction::Forward), vec![]);
        while let Some((leaf, entries)) = scan.next().await? {
            marks.extend(entries.filter_map(|index| parse(leaf.key(index))));
        }
        Ok(marks)
    }

    pub(super) async fn order_marked_trees(&self, due: Timestamp) -> Result<()> {
        let (view, due) = (self.life.view(), due.0.to_be_bytes());
        for (life, tree) in self.stored_marks().await? {
            if life == self.id || view.fences(life) {
                self.forest()
                    .for_need(crate::Need::Vital)
                    .put(SEQUENCES, &key(ORDER, tree), &due)
                    .await?;
            }
            if view.fences(life) {
                self.forest().remove(SEQUENCES, &key(life, tree)).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn must_vacuum(&self, tree: Tree) -> Result<bool> {
        let order = key(ORDER, tree.id);
        Ok(!self.is_large(tree).await?
            || self.forest().read(SEQUENCES, &order).await?.get(&order).is_some())
    }

    pub(super) async fn end_orders(&self, due: Timestamp) -> Result<()> {
        for (_, tree) in self.stored_marks().await?.into_iter().filter(|it| it.0 == ORDER) {
            let order = key(ORDER, tree);
            let mut leaf = self.forest().write(SEQUENCES, &order).await?;
            if let Ok(index) = leaf.search(&order)
                && leaf.value(index) <= &due.0.to_be_bytes()[..]
            {
                leaf.remove(index);
            }
        }
        Ok(())
    }
}
