//! Making the changes that other nodes post, and cleaning up after them.

use baton_cache::{Seniority, Tally};
use baton_host::{planted, rare};
use baton_model::{BlockId, Lsn};
use baton_tree::LeafMut;

use super::{Applied, Ending, Post, Posted};
use crate::commit::knowledge::{LATEST, Standing};
use crate::database::NodeState;
use crate::errands::spots;
use crate::row::cell::{Author, Body, Kind, Step, Version};
use crate::row::tidy::Litter;
use crate::spans::Span;
use crate::{Error, Result};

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
            spot.get_or_insert_with(|| spots::of(tree, key, leaf.bounds()));
            let Some(cell) = self.changed_cell(post, key, change, &leaf) else {
                return Ok(None);
            };
            if self.store(tree, &mut leaf, key, &cell, &Litter::default()) {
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
    ) -> Option<Vec<u8>> {
        // Its ending has overtaken it, so nobody would clean up.
        if self.standing(post.xid, LATEST) == Standing::Aborted {
            return None;
        }
        let (author, step, mut encoded) = (Author::Intent(post.xid), Step(post.step), Vec::new());
        match change {
            Posted::Insert(value) => {
                if leaf.get(key).is_some() && !planted!("rule-24-insert-posted-over-a-cell") {
                    return None;
                }
                let body = Body::Whole(value[..].into());
                Version { kind: Kind::Insert, author, step, body }.encode(&mut encoded);
            }
        }
        Some(encoded)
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
