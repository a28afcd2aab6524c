//! Background cleaning: late stamps, aborted intents, deleted rows, values in overflow and trees
//! that nothing owns.
//!
//! Its lists are hints, and die with the life. Scans report the litter that they step over, every
//! writer tidies the cell that it visits, and the vacuum finds the rest.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use baton_model::Timestamp;
use baton_tree::{OverflowId, Tree};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::commit::knowledge::{Knowledge, LATEST};
use crate::database::{Config, NodeState, system};
use crate::row::cell::Cell;
use crate::row::tidy::{Litter, revision};
use crate::spans::{Span, Spans, Writes};
use crate::{Direction, Error, Result};

/// The leaves of a bigger transaction have probably left the cache, and stay unstamped until they
/// are next written. Its outcome is one cached look-up for all of them.
const WORTH_STAMPING: u64 = 100_000;
/// How many rounds of sweeps may wait for the horizon before new ones join the last.
const MAX_ROUNDS: usize = 8;
const CONCURRENT_SWEEPS: usize = 16;

pub struct Sweeper {
    max_spans: usize,
    max_values: usize,
    chores: Mutex<Chores>,
}

#[derive(Default)]
struct Chores {
    /// Spans with intents to be stamped or dropped, which need not wait for a long snapshot.
    spans: Spans,
    /// Spans to be tidied once the horizon has reached a timestamp. New ones join the last round.
    rounds: VecDeque<(Timestamp, Spans)>,
    /// Values to be freed once the horizon has reached a timestamp.
    overflows: BTreeSet<(Timestamp, Tree, OverflowId)>,
    /// There were more of those than may wait.
    has_forgotten: bool,
    sequences: Vec<u64>,
    /// Trees that may have lost their owners.
    trees: Vec<Tree>,
    audit: bool,
}

impl Sweeper {
    pub fn new(&Config { max_spans, max_values_to_free, .. }: &Config) -> Self {
        Self { max_spans, max_values: max_values_to_free, chores: Mutex::default() }
    }

    pub fn sweep_soon(&self, spans: impl IntoIterator<Item = Span>) {
        let mut chores = self.chores.lock();
        spans.into_iter().for_each(|span| chores.spans.add(span, self.max_spans));
    }

    pub fn sweep_after(&self, at: Timestamp, spans: impl IntoIterator<Item = Span>) {
        let rounds = &mut self.chores.lock().rounds;
        if rounds.is_empty() {
            rounds.push_back(Default::default());
        }
        let (due, round) = rounds.back_mut().expect("a round");
        *due = at.max(*due);
        spans.into_iter().for_each(|span| round.add(span, self.max_spans));
    }

    pub fn after_commit(&self, writes: Writes, at: Timestamp) {
        let (deletes, others): (Vec<_>, _) =
            writes.spans.0.into_iter().partition(|span| span.deletes);
        self.sweep_after(at, deletes);
        if writes.count <= WORTH_STAMPING {
            self.sweep_soon(others);
        }
    }

    #[inline]
    pub fn free_later(&self, tree: Tree, ids: &[OverflowId]) {
        self.free_after(Timestamp(0), tree, ids);
    }

    #[inline]
    pub fn free_after(&self, at: Timestamp, tree: Tree, ids: &[OverflowId]) {
        for &id in ids {
            let mut chores = self.chores.lock();
            if chores.overflows.len() < self.max_values {
                chores.overflows.insert((at, tree, id));
            } else {
                chores.has_forgotten = true;
            }
        }
    }

    pub fn remove_sequence(&self, id: u64) {
        self.chores.lock().sequences.push(id);
    }

    pub fn check_tree(&self, tree: Tree) {
        self.chores.lock().trees.push(tree);
    }

    /// Has every tree checked, since a life may have died between making one and owning it.
    pub fn audit_trees(&self) {
        self.chores.lock().audit = true;
    }

    /// Takes the chores that are due.
    fn take(&self, horizon: Timestamp) -> Chores {
        let mut chores = self.chores.lock();
        let mut due = std::mem::take(&mut *chores);
        if let Some(&first_kept) = due.overflows.iter().find(|(at, ..)| *at > horizon) {
            chores.overflows = due.overflows.split_off(&first_kept);
        }
        let ready = due.rounds.iter().take_while(|(at, _)| *at <= horizon).count();
        chores.rounds = due.rounds.split_off(ready);
        let open = chores.rounds.back().is_some_and(|(_, spans)| !spans.0.is_empty());
        if open && chores.rounds.len() < MAX_ROUNDS {
            chores.rounds.push_back(Default::default());
        }
        due
    }
}

impl NodeState {
    /// A chore that fails is left to the vacuum, and only the end of the life stops the sweeper.
    pub fn carry_on(&self, result: Result<()>) -> Result<()> {
        match result {
            Err(Error::Evicted) => return result,
            Ok(()) | Err(Error::TreeDropped) => {}
            Err(Error::DiskFull) => self.vacuum.ask(),
            Err(error) => tracing::warn!(%error, "could not clean up"),
        }
        Ok(())
    }

    pub async fn sweep(self: &Arc<Self>) -> Result<()> {
        let carry_on = |result| self.carry_on(result);
        loop {
            baton_host::sleep(self.config.gossip_period).await;
            let chores = self.sweeper.take(self.horizon.get());
            if chores.has_forgotten {
                baton_host::rare!("sweeper-forgets-values");
                self.vacuum.ask();
            }
            for (_, tree, id) in chores.overflows {
                carry_on(self.forest().free_overflow(tree, id).await.map_err(Error::from))?;
            }
            for id in chores.sequences {
                let removed = self.forest().remove(system::SEQUENCES, &id.to_be_bytes()).await;
                carry_on(removed.map(drop).map_err(Error::from))?;
            }
            carry_on(self.drop_unowned(&chores.trees).await)?;
            if chores.audit {
                carry_on(self.drop_old_receipts().await)?;
                carry_on(self.audit_trees().await)?;
            }
            for mut spans in chores.rounds.into_iter().map(|(_, spans)| spans).chain([chores.spans])
            {
                spans.merge_neighbours();
                let tidy = async |span| carry_on(self.tidy_span(&span, async || ()).await);
                stream::iter(spans.0)
                    .map(Ok)
                    .try_for_each_concurrent(CONCURRENT_SWEEPS, tidy)
                    .await?;
            }
        }
    }

    /// Calls `rest` after each leaf.
    pub async fn tidy_span(&self, span: &Span, rest: impl AsyncFn()) -> Result<()> {
        self.tidy_span_up_to(span, || self.horizon.get(), rest).await
    }

    pub async fn tidy_span_up_to(
        &self,
        span: &Span,
        horizon: impl Fn() -> Timestamp,
        rest: impl AsyncFn(),
    ) -> Result<()> {
        let mut knowledge = Knowledge::new(LATEST);
        let mut scan = self.forest().scan(span.tree, span.bounds(), Direction::Forward);
        while let Some((leaf, entries)) = scan.next().await? {
            knowledge.trim();
            knowledge.refresh(self);
            for index in entries {
                for xid in Cell::parse(leaf.value(index))?.parties() {
                    knowledge.look(self, None, xid);
                }
            }
            knowledge.learn(self).await?;
            let horizon = horizon();
            let tidy =
                |cell: &mut Cell<'_>| cell.tidy(|xid| knowledge.look(self, None, xid), horizon);
            self.revise_copy(leaf, span, tidy).await?;
            rest().await;
        }
        Ok(())
    }

    /// Edits the cells of `span` that a copy of a leaf covers, wherever they are now. It takes no
    /// exclusive lock if the edit would change nothing in the copy.
    pub async fn revise_copy(
        &self,
        copy: baton_tree::Leaf,
        span: &Span,
        mut edit: impl FnMut(&mut Cell<'_>) -> Litter,
    ) -> Result<()> {
        let mut rest = span.within(&copy);
        let mut encoded = Vec::new();
        let mut revisions =
            rest.entries(&copy).map(|index| revision(copy.value(index), &mut edit, &mut encoded));
        let mut more = revisions.find_map(Result::transpose).transpose()?.is_some();
        drop(copy);
        if more && self.cache.is_log_too_long(true) {
            self.cache.wait_for_checkpoint(true).await?;
        }
        while more {
            let mut leaf = self.forest().write(rest.tree, &rest.start).await?;
            self.revise(&mut leaf, &rest, &mut edit)?;
            more = !rest.ends_within(&leaf);
            rest.start = leaf.high().unwrap_or_default().into();
        }
        baton_host::yield_now().await;
        Ok(())
    }
}
