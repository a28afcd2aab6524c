//! Making the changes that other nodes post, and cleaning up after them.

use baton_cache::{Seniority, Tally};
use baton_host::{planted, rare};
use baton_model::{BlockId, Lsn};
use baton_tree::LeafMut;

use super::{Applied, Ending, Post, Posted};
use crate::commit::knowledge::{LATEST, Standing};
use crate::database::NodeState;
use crate::errands::spots;
use crate::row::cell::{Author, Body, Cell, Kind, Locker, Step, Version};
use crate::row::fit::max_len;
use crate::row::tidy::Litter;
use crate::spans::Span;
use crate::{Error, Result, RowLock};

impl Posted {
    /// Edits a tidied cell, or returns false to refuse. `sender` has the ID and the step to use.
    fn apply<'c>(&'c self, cell: &mut Cell<'c>, sender: Locker) -> bool {
        match self {
            Self::Insert(value) => {
                let (author, body) = (Author::Intent(sender.xid), Body::Whole(value[..].into()));
                cell.push(Version { kind: Kind::Insert, author, step: sender.step, body });
                true
            }
            Self::KeyShare => {
                let is_free = has_settled_key(cell)
                    && !cell.lockers.iter().any(|other| other.mode.conflicts_with(sender.mode));
                cell.lockers.push(sender);
                is_free || planted!("rule-24-lock-posted-past-a-rival")
            }
        }
    }
}

/// Whether the row exists under its key, whatever becomes of the writers that are not stamped. So the
/// holder need not ask about any of them.
fn has_settled_key(cell: &Cell<'_>) -> bool {
    let is_open_update = |it: &&Version<'_>| it.intent().is_some() && it.kind == Kind::Update;
    let below = cell.versions.iter().find(|version| !is_open_update(version));
    below.is_some_and(|version| version.stamp().is_some() && version.kind.is_live())
}

impl NodeState {
    /// It fails only if this life has ended, since the sender must learn of every change that is made.
    pub(crate) async fn take_post(&self, post: Post) -> Result<Applied> {
        self.until_open().await;
        let (mut applied, mut end, logged) = (Applied::default(), Lsn(0), Tally::default());
        for (key, change) in &post.changes {
            match self.make_change(&post, key, change, &logged, &mut applied.spot).await {
                Ok(Some((leaf, lsn))) => {
                    applied.leaves.push(leaf);
                    end = lsn;
                }
                Err(Error::Evicted) => return Err(Error::Evicted),
                // If the sender still cares, it meets the same error by itself.
                Ok(None) | Err(_) => break,
            }
        }
        if !planted!("rule-24-post-answered-before-durable") {
            self.cache.durable(end).await?;
        }
        Ok(applied)
    }

    /// Returns the leaf, and the end of the change in the log. After `None` or an error, no cell has
    /// anything of the change.
    async fn make_change(
        &self,
        post: &Post,
        key: &[u8],
        change: &Posted,
        logged: &Tally,
        spot: &mut Option<BlockId>,
    ) -> Result<Option<(BlockId, Lsn)>> {
        let (forest, tree) = (self.forest(), post.tree);
        self.cache.pace(logged, key.len() + change.size()).await?;
        let seniority =
            if post.blocks_others { Seniority::BLOCKER } else { self.cache.seniority_now() };
        loop {
            // A sender that has aborted or died holds no lock on the table any more. If the tree has been
            // dropped since, this fails or finds a leaf that is yet to be freed, and either does no harm.
            let mut leaf = forest.write_as(tree, key, seniority).await?;
            let id = leaf.block().id();
            spot.get_or_insert_with(|| spots::of(change.usage(), tree, key, leaf.bounds()));
            let Some((cell, litter)) = self.changed_cell(post, key, change, &leaf)? else {
                return Ok(None);
            };
            if self.store(tree, &mut leaf, key, &cell, &litter) {
                // The leaf's position in the log is only now past this change.
                return Ok(Some((id, leaf.finish())));
            }
            self.tidy_here(&mut leaf, &Span::new(tree, &[], None))?;
            if !leaf.has_room(key, cell.len()) {
                drop(leaf);
                rare!("post: the holder splits a leaf");
                forest.make_room(tree, key, cell.len()).await?;
            }
        }
    }

    /// The key's cell with the change in it, or `None` to refuse.
    fn changed_cell(
        &self,
        post: &Post,
        key: &[u8],
        change: &Posted,
        leaf: &LeafMut<'_>,
    ) -> Result<Option<(Vec<u8>, Litter)>> {
        let stored = leaf.get(key);
        let is_taken = matches!(change, Posted::Insert(_)) && stored.is_some();
        // Its ending has overtaken it, so nobody would clean up.
        let is_late = self.standing(post.xid, LATEST) == Standing::Aborted;
        if is_late || is_taken && !planted!("rule-24-insert-posted-over-a-cell") {
            return Ok(None);
        }
        let (mut cell, mut encoded) = (Cell::parse(stored.unwrap_or_default())?, Vec::new());
        let litter = cell.tidy(|xid| self.standing(xid, LATEST), self.horizon.get());
        let sender = Locker::holder(post.xid, Step(post.step), RowLock::KeyShare.into());
        if !change.apply(&mut cell, sender) {
            return Ok(None);
        }
        cell.encode(&mut encoded);
        // Only the ordinary way can make room in a cell.
        let is_lock = matches!(change, Posted::KeyShare);
        let fits = encoded.len() <= max_len(self.forest().limits(), key, is_lock);
        Ok(fits.then_some((encoded, litter)))
    }

    /// Tidies some cells of a pinned leaf, by what this node knows without asking.
    fn tidy_here(&self, leaf: &mut LeafMut<'_>, span: &Span) -> Result<()> {
        let horizon = self.horizon.get();
        self.revise(leaf, span, |cell| cell.tidy(|xid| self.standing(xid, LATEST), horizon))
    }

    /// Stamps or removes what a transaction has posted here. Leaves that are not at hand are left to
    /// the sweeper.
    pub(crate) fn clean_up_posts(&self, Ending { xid, verdict, tree, keys }: Ending) {
        self.writers.remember(xid, verdict);
        let tidy_now = |span: &Span, leaf: Option<BlockId>| {
            let leaf = leaf.and_then(|id| self.forest().try_write(tree, id, &span.start));
            leaf.is_some_and(|mut leaf| self.tidy_here(&mut leaf, span).is_ok())
        };
        for (key, leaf) in keys {
            let span = Span::point(tree, &key);
            if !tidy_now(&span, leaf) {
                self.sweeper.sweep_soon([span]);
            }
        }
    }
}
