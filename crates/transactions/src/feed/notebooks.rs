//! The trees that hold the notes. Each life has its own, since all would otherwise take turns with a few leaves.
//!
//! The feed's tree lists them, and each round reads them all. One is *spent* once nothing more can commit in it, and
//! is dropped after the next round. Damage to it then costs no slot.

use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::{LifeId, Timestamp};
use baton_tree::Tree;
use parking_lot::Mutex;

use super::store::{Feed, TREES, encode, malformed};
use crate::database::NodeState;
use crate::errands::receipts::commit;
use crate::{Database, Need, Result, RowLock};

/// A tree of this life's notes. A transaction that writes there keeps a clone until it has ended.
pub(crate) type Notebook = Arc<Tree>;

#[derive(Default)]
pub(super) struct Notebooks {
    open: Mutex<Option<Notebook>>,
    planting: tokio::sync::Mutex<()>,
    /// No further transaction gets these.
    closed: Mutex<Vec<Notebook>>,
}

impl Notebooks {
    pub fn close(&self) {
        self.closed.lock().extend(self.open.lock().take());
    }

    pub fn are_any_closed(&self) -> bool {
        !self.closed.lock().is_empty()
    }

    fn open(&self) -> Option<Notebook> {
        self.open.lock().clone()
    }

    fn spent(&self) -> Vec<Tree> {
        self.closed.lock().iter().filter(|it| Arc::strong_count(it) == 1).map(|it| **it).collect()
    }
}

fn tree_key(life: LifeId, tree: Tree) -> Vec<u8> {
    [&[TREES][..], &life.0.to_be_bytes(), &tree.id.0.to_be_bytes()].concat()
}

impl Feed {
    pub(super) async fn trees_of_notes(&self) -> Result<Vec<(LifeId, Tree)>> {
        let (mut rows, mut trees) = (self.scan(vec![TREES]), Vec::new());
        while let Some(row) = rows.next().await? {
            let life = row.key.get(1..).and_then(<[u8]>::first_chunk).ok_or_else(malformed)?;
            let tree = self.transaction().tree_in(row.value).await?;
            trees.push((LifeId(u32::from_be_bytes(*life)), tree));
        }
        Ok(trees)
    }
}

impl NodeState {
    pub(super) async fn own_notes(self: &Arc<Self>) -> Result<Notebook> {
        match self.feed.notebooks.open() {
            Some(open) => Ok(open),
            None => Box::pin(self.plant_notes()).await,
        }
    }

    async fn plant_notes(self: &Arc<Self>) -> Result<Notebook> {
        let _alone = self.feed.notebooks.planting.lock().await;
        if let Some(open) = self.feed.notebooks.open() {
            return Ok(open);
        }
        let statement = self.own_statement();
        let transaction = statement.transaction();
        let _need = transaction.connection().declare_need(Need::Vital);
        let feed = transaction.lock_feed_tree(RowLock::Share).await?;
        let tree = transaction.create_system_tree().await?;
        transaction.put(feed, &tree_key(self.id, tree), &encode(&tree)).await?;
        commit(&statement).await?;
        Ok(self.feed.notebooks.open.lock().insert(Arc::new(tree)).clone())
    }

    /// Passes on the outcome of some work in a notebook. After a lost block, later notes go to another.
    pub(super) async fn check_notebook(&self, tree: Tree, outcome: Result<()>) -> Result<()> {
        if let Err(error) = &outcome
            && Box::pin(self.is_of_a_lost_block(error)).await
            && self.feed.notebooks.open().is_some_and(|open| *open == tree)
        {
            rare!("feed: a damaged tree of notes is replaced");
            self.feed.notebooks.close();
        }
        outcome
    }

    pub(super) async fn remove_own_notes(self: &Arc<Self>, sealed: Timestamp) -> Result<()> {
        let Some(tree) = self.feed.notebooks.open().map(|open| *open) else { return Ok(()) };
        self.check_notebook(tree, self.remove_notes(tree, sealed).await).await
    }

    /// Seals what the spent trees have, and disowns them. The next audit of the trees frees them.
    pub(super) async fn disown_spent_notes(self: &Arc<Self>) -> Result<Vec<Tree>> {
        // All of these have made their last commits before the round's snapshot.
        let (view, own) = (self.life.view(), self.feed.notebooks.spent());
        let spent_in = async |feed: &Feed| {
            let mut trees = feed.trees_of_notes().await?;
            trees.retain(|(life, tree)| view.fences(*life) || own.contains(tree));
            Result::<_>::Ok(trees)
        };
        let are_any = match self.own_statement().transaction().feed().await? {
            Some(feed) => !spent_in(&feed).await?.is_empty(),
            None => false,
        };
        let disown = async |feed: &mut Feed| {
            let spent = spent_in(feed).await?;
            for &(life, tree) in &spent {
                rare!("feed: a dead life's notes are all sealed");
                feed.transaction().delete(feed.tree, &tree_key(life, tree)).await?;
                feed.transaction().disown(tree).await?;
            }
            Ok(Vec::from_iter(spent.into_iter().map(|(_, tree)| tree)))
        };
        let disowned = match are_any {
            true => Database(self.clone()).seal_and(disown).await?,
            false => Vec::new(),
        };
        self.feed.notebooks.closed.lock().retain(|it| !own.contains(it));
        Ok(disowned)
    }
}

impl Database {
    /// Call it before the life leaves. Otherwise only a reading of its notes can show that all are sealed.
    pub async fn hand_in_notes(&self) -> Result<()> {
        self.0.feed.notebooks.close();
        if self.0.feed.notebooks.are_any_closed() && !planted!("feed-notes-outlast-their-life") {
            self.0.disown_spent_notes().await?;
        }
        Ok(())
    }
}
