//! What it costs that a round fails (rule 9).

use std::sync::Arc;
use std::time::Duration;

use baton_host::{Instant, planted, rare};
use baton_tree::Tree;

use super::harvest::Yields;
use super::note::{Mark, Part};
use super::store::Feed;
use super::{Loss, Slot, Stage};
use crate::database::NodeState;
use crate::errands::receipts::commit;
use crate::{Database, Error, Need, Result};

/// A full disk costs only a slot that is this far behind.
const WORTH_FREEING: u64 = 1 << 20;
/// How long the stream of a slot that was lost may take to become free blocks.
const TIME_TO_FREE: Duration = Duration::from_secs(5);

/// Why a round could not add the notes to the stream.
pub(super) enum Setback {
    /// No round ever will.
    Gap,
    NoRoom,
    Later,
}

/// How many slots a full disk has cost, and since when this life has known of the last.
#[derive(Default)]
pub(super) struct Sacrifices {
    count: usize,
    since: Instant,
}

impl Sacrifices {
    /// Whether the room that they have left should have come by now.
    fn have_had_time(&mut self, slots: &[Slot]) -> bool {
        let count = slots.iter().filter(|it| it.stage == Stage::Lost(Loss::FullDisk)).count();
        if std::mem::replace(&mut self.count, count) < count {
            self.since = baton_host::now();
        }
        count == 0 || self.since.elapsed() >= TIME_TO_FREE
    }
}

impl NodeState {
    pub(super) async fn setback(&self, error: &Error) -> Setback {
        match error {
            Error::SnapshotTooOld | Error::TreeDropped => Setback::Gap,
            Error::Damaged(_) if error.is_malformed() || self.is_of_a_lost_block(error).await => {
                Setback::Gap
            }
            Error::DiskFull => Setback::NoRoom,
            // No other error says that anything is gone.
            _ => Setback::Later,
        }
    }

    /// Loses the slowest slot, if this node lacks the kind of block that the stream has. The `unsealed` bytes count
    /// as part of each slot's lag.
    pub(super) async fn make_room_for_feed(self: &Arc<Self>, unsealed: u64) -> Result<()> {
        let statement = self.own_statement();
        let transaction = statement.transaction();
        let _need = transaction.connection().declare_need(Need::Vital);
        let feed = transaction.feed().await?.filter(|it| self.forest().lacks_room_for(it.tree));
        let Some(feed) = feed else { return Ok(()) };
        let slots = feed.slots().await?;
        let ready = slots.iter().filter(|slot| slot.stage == Stage::Ready);
        let is_due = |slot: &Slot| slot.lag(feed.end()) + unsealed > WORTH_FREEING;
        if self.feed.sacrifices.lock().have_had_time(&slots)
            && let Some(slowest) = ready.min_by_key(|slot| slot.confirmed).filter(|it| is_due(it))
        {
            feed.lose(&slowest.name, Loss::FullDisk, is_due).await?;
        }
        commit(&statement).await
    }
}

impl Feed {
    /// Those of some trees whose rows a later round must read.
    async fn needed_among(&self, trees: &[Tree]) -> Result<Vec<Tree>> {
        let (notes, now) = (self.notes_to_harvest().await?, self.statement.snapshot().await?);
        let (mut after, mut needed, mut yields) = (self.head.sealed, Vec::new(), Yields::default());
        while after < now {
            let (harvest, until) =
                self.transaction().node().harvest(&notes, (after, now), &mut yields).await?;
            for note in harvest.iter().filter(|note| note.cover.has_additions) {
                let mut parts = note.parts(&self.statement);
                while let Some(part) = parts.next().await? {
                    if let Part::Mark(mark) = part
                        && let Mark::Added { tree, .. } = Mark::open(mark)?.0
                        && trees.contains(&tree)
                        && !needed.contains(&tree)
                    {
                        needed.push(tree);
                    }
                }
            }
            after = until;
        }
        Ok(needed)
    }
}

impl Database {
    /// Call it for trees whose drops have committed. It takes out those that a round may yet read (rule 8), and
    /// returns them with the reason why no round can be made now.
    pub(crate) async fn seal_before_drop(
        &self,
        trees: &mut Vec<Tree>,
    ) -> Option<(Vec<Tree>, Error)> {
        if trees.is_empty() || planted!("feed-rule-8-tree-is-dropped-early") {
            return None;
        }
        let error = self.seal_feed().await.err()?;
        let search = async || match self.0.own_statement().transaction().feed().await? {
            Some(feed) => feed.needed_among(trees).await,
            None => Ok(Vec::new()),
        };
        let needed = match search().await {
            Ok(needed) => needed,
            // No round will get past that block, so it must not keep the trees.
            Err(error) if self.0.is_of_a_lost_block(&error).await => Vec::new(),
            Err(_) => trees.clone(),
        };
        trees.retain(|tree| !needed.contains(tree));
        if !trees.is_empty() {
            rare!("feed: a tree goes though no round can be made");
        }
        (!needed.is_empty()).then_some((needed, error))
    }
}
