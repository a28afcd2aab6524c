//! Background cleaning: late stamps, aborted intents, deleted rows, values in overflow and trees
//! that nothing owns.
//!
//! Its lists are hints, and die with the life. Scans report the litter that they step over, every
//! writer tidies the cell that it visits, and the vacuum finds the rest.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use baton_cache::Tally;
use baton_model::Timestamp;
use baton_tree::{OverflowId, Tree};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::commit::knowledge::{Knowledge, LATEST};
use crate::database::{Config, NodeState, system};
use crate::row::cell::Cell;
use crate::row::tidy::{Litter, revision};
use crate::spans::{Span, Spans, Writes};
use crate::vacuum::marks::Marks;
use crate::{Direction, Error, Result};

/// The leaves of a bigger transaction have probably left the cache, and stay unstamped until they
/// are next written. Its outcome is one cached look-up for all of them.
const WORTH_STAMPING: u64 = 100_000;
/// How many rounds of sweeps may wait for the horizon before new ones join the last.
const MAX_ROUNDS: usize = 8;
/// A tree that the change feed needs is tried again, and a failing disk is slow.
const PAUSE_AFTER_DAMAGE: std::time::Duration = std::time::Duration::from_secs(1);
const CONCURRENT_SWEEPS: usize = 16;
/// The leaves that a long sweep takes at once, with a small cache and with a large one.
const LEAVES_AT_ONCE: (usize, usize) = (32, 128);

pub struct Sweeper {
    max_spans: usize,
    max_values: usize,
    /// Spans with intents to be stamped or dropped, which need not wait for a long snapshot.
    spans: Mutex<Spans>,
    /// Spans to be tidied once the horizon has reached a timestamp. New ones join the last round.
    rounds: Mutex<VecDeque<(Timestamp, Spans)>>,
    values: Mutex<Values>,
    objects: Mutex<Objects>,
    /// Trees that are to be dropped once the horizon has reached a timestamp.
    expiring: Mutex<BTreeMap<Tree, Timestamp>>,
    pub marks: Marks,
}

/// Values in overflow.
#[derive(Default)]
struct Values {
    /// Each is to be freed once the horizon has reached its timestamp.
    unneeded: BTreeSet<(Timestamp, Tree, OverflowId)>,
    /// Those that their cells may or may not refer to.
    doubtful: Vec<(Tree, OverflowId)>,
    /// There were more than may wait.
    has_forgotten: bool,
}

#[derive(Default)]
struct Objects {
    sequences: Vec<u64>,
    /// Trees that may have lost their owners.
    trees: BTreeSet<Tree>,
    audit: bool,
}

impl Sweeper {
    pub fn new(&Config { max_spans, max_values_to_free: max_values, .. }: &Config) -> Self {
        let (spans, rounds, values, objects, expiring, marks) = Default::default();
        Self { max_spans, max_values, spans, rounds, values, objects, expiring, marks }
    }

    pub fn sweep_soon(&self, spans: impl IntoIterator<Item = Span>) {
        let mut waiting = self.spans.lock();
        spans.into_iter().for_each(|span| waiting.add(span, self.max_spans));
    }

    pub fn sweep_after(&self, at: Timestamp, spans: impl IntoIterator<Item = Span>) {
        let mut rounds = self.rounds.lock();
        if rounds.is_empty() {
            rounds.push_back(Default::default());
        }
        let (due, round) = rounds.back_mut().expect("a round");
        *due = at.max(*due);
        for span in spans {
            self.marks.note([span.tree]);
            round.add(span, self.max_spans);
        }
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
            self.marks.note([tree]);
            self.note_value(|values| values.unneeded.extend([(at, tree, id)]));
        }
    }

    /// The vacuum finds a lost sheet without reading its tree's rows, so this marks no tree.
    pub fn free_sheet_after(&self, at: Timestamp, tree: Tree, id: OverflowId) {
        self.note_value(|values| values.unneeded.extend([(at, tree, id)]));
    }

    /// The transaction that stored the value must have ended.
    pub fn check_value(&self, tree: Tree, id: OverflowId) {
        self.note_value(|values| values.doubtful.push((tree, id)));
    }

    fn note_value(&self, note: impl FnOnce(&mut Values)) {
        let mut values = self.values.lock();
        if values.unneeded.len() + values.doubtful.len() < self.max_values {
            note(&mut values);
        } else {
            values.has_forgotten = true;
        }
    }

    pub fn remove_sequence(&self, id: u64) {
        self.objects.lock().sequences.push(id);
    }

    pub fn check_tree(&self, tree: Tree) {
        self.objects.lock().trees.insert(tree);
    }

    pub fn drop_after(&self, at: Timestamp, tree: Tree) {
        self.expiring.lock().entry(tree).or_insert(at);
    }

    /// Has every tree checked, since a life may have died between making one and owning it.
    pub fn audit_trees(&self) {
        self.objects.lock().audit = true;
    }

    fn take_due_values(&self, horizon: Timestamp) -> Values {
        let mut values = self.values.lock();
        let mut due = std::mem::take(&mut *values);
        if let Some(&first_kept) = due.unneeded.iter().find(|(at, ..)| *at > horizon) {
            values.unneeded = due.unneeded.split_off(&first_kept);
        }
        due
    }

    fn take_due_rounds(&self, horizon: Timestamp) -> Vec<Spans> {
        let mut rounds = self.rounds.lock();
        let ready = rounds.iter().take_while(|(at, _)| *at <= horizon).count();
        let due = rounds.drain(..ready).map(|(_, spans)| spans).collect();
        let open = rounds.back().is_some_and(|(_, spans)| !spans.0.is_empty());
        if open && rounds.len() < MAX_ROUNDS {
            rounds.push_back(Default::default());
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
            Err(Error::DiskFull | Error::Outage) => self.vacuum.ask(),
            Err(error) => tracing::warn!(%error, "could not clean up"),
        }
        Ok(())
    }

    /// Each kind of chore goes on by itself, so that a big rollback holds up no other.
    pub async fn sweep(self: &Arc<Self>) -> Result<()> {
        let sweeper = &self.sweeper;
        futures::try_join!(
            self.repeat(async || self.free_values().await),
            self.repeat(async || self.mark_littered_trees().await),
            self.repeat(async || self.remove_objects().await),
            self.repeat(async || self.tidy_all(sweeper.take_due_rounds(self.horizon.get())).await),
            self.repeat(async || {
                let spans = std::mem::take(&mut *sweeper.spans.lock());
                self.tidy_all(vec![spans]).await
            }),
        )
        .map(drop)
    }

    async fn repeat(&self, chore: impl AsyncFn() -> Result<()>) -> Result<()> {
        loop {
            baton_host::sleep(self.config.gossip_period).await;
            chore().await?;
        }
    }

    async fn free_values(&self) -> Result<()> {
        let values = self.sweeper.take_due_values(self.horizon.get());
        if values.has_forgotten {
            baton_host::rare!("sweeper-forgets-values");
            self.vacuum.ask();
        }
        for (_, tree, id) in values.unneeded {
            self.carry_on(self.forest().free_overflow(tree, id).await.map_err(Error::from))?;
        }
        for (tree, id) in values.doubtful {
            self.carry_on(self.free_if_lost(tree, id).await)?;
        }
        Ok(())
    }

    async fn remove_objects(self: &Arc<Self>) -> Result<()> {
        let objects = std::mem::take(&mut *self.sweeper.objects.lock());
        for id in objects.sequences {
            let removed = self.forest().remove(system::SEQUENCES, &id.to_be_bytes()).await;
            self.carry_on(removed.map(drop).map_err(Error::from))?;
        }
        match self.drop_unowned(&Vec::from_iter(objects.trees.iter().copied())).await {
            // Dropping a tree may be just what a full disk needs.
            Err(Error::DiskFull | Error::Outage) => {
                self.sweeper.objects.lock().trees.extend(objects.trees)
            }
            damaged @ Err(Error::Damaged(_)) => {
                self.carry_on(damaged)?;
                baton_host::sleep(PAUSE_AFTER_DAMAGE).await;
            }
            result => self.carry_on(result)?,
        }
        self.carry_on(self.drop_expired().await)?;
        if objects.audit {
            self.carry_on(self.close_annexes_of_the_dead().await)?;
            self.carry_on(self.drop_old_receipts().await)?;
            self.carry_on(self.audit_trees().await)?;
        }
        Ok(())
    }

    async fn drop_expired(&self) -> Result<()> {
        let (expiring, horizon) = (&self.sweeper.expiring, self.horizon.get());
        let next = || expiring.lock().iter().find(|(_, at)| **at <= horizon).map(|(tree, _)| *tree);
        while let Some(tree) = next() {
            self.forest().drop_tree(tree).await?;
            expiring.lock().remove(&tree);
        }
        Ok(())
    }

    async fn tidy_all(&self, rounds: Vec<Spans>) -> Result<()> {
        for mut spans in rounds {
            spans.merge_neighbours();
            let tidy = async |span| self.carry_on(self.tidy_span(&span, async || ()).await);
            stream::iter(spans.0).map(Ok).try_for_each_concurrent(CONCURRENT_SWEEPS, tidy).await?;
        }
        Ok(())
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
        let (mut knowledge, logged) = (RefCell::new(Knowledge::new(LATEST)), Tally::default());
        let mut scan = self.forest().scan(span.tree, span.bounds(), Direction::Forward);
        // Other nodes may share each leaf, so its lock takes round trips. A long span has them overlap.
        let most = (self.cache.capacity() / 128).clamp(LEAVES_AT_ONCE.0, LEAVES_AT_ONCE.1);
        for count in (0..).map(|batch: u32| 1 << batch.min(most.ilog2())) {
            let (known, mut leaves) = (knowledge.get_mut(), Vec::new());
            known.trim();
            known.refresh(self);
            while leaves.len() < count
                && let Some((leaf, entries)) = scan.next().await?
            {
                for index in entries {
                    for xid in Cell::parse_head(leaf.value(index))?.parties() {
                        known.look(self, None, xid);
                    }
                }
                leaves.push(leaf);
                rest().await;
            }
            known.learn(self).await?;
            let (horizon, is_last) = (horizon(), leaves.len() < count);
            let tidy = |cell: &mut Cell<'_>| {
                cell.tidy(|xid| knowledge.borrow_mut().look(self, None, xid), horizon)
            };
            try_join_all(
                leaves.into_iter().map(|leaf| self.revise_copy(leaf, span, &logged, tidy)),
            )
            .await?;
            self.forest().keep_pace_with_merges().await;
            if is_last {
                break;
            }
        }
        Ok(())
    }

    /// Edits the cells of `span` that a copy of a leaf covers, wherever they are now. It takes no
    /// exclusive lock if the edit would change nothing in the copy.
    pub async fn revise_copy(
        &self,
        copy: baton_tree::Leaf,
        span: &Span,
        logged: &Tally,
        mut edit: impl FnMut(&mut Cell<'_>) -> Litter,
    ) -> Result<()> {
        let mut rest = span.within(&copy);
        let mut encoded = Vec::new();
        let mut revisions =
            rest.entries(&copy).map(|index| revision(copy.value(index), &mut edit, &mut encoded));
        let mut more = revisions.find_map(Result::transpose).transpose()?.is_some();
        let is_sealed = copy.is_sealed();
        drop(copy);
        if more && is_sealed {
            Box::pin(self.forest().let_scans_pass(rest.tree, &rest.start)).await?;
        }
        if more && self.cache.is_disk_full() {
            self.cache.wait_for_disk().await?;
        }
        while more {
            self.cache.pace(logged, self.cache.body_size()).await?;
            let mut leaf = self.forest().write(rest.tree, &rest.start).await?;
            self.revise(&mut leaf, &rest, &mut edit)?;
            more = !rest.ends_within(&leaf);
            rest.start = leaf.high().unwrap_or_default().into();
        }
        baton_host::yield_now().await;
        Ok(())
    }
}
