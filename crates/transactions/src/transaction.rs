//! A transaction's private state, from its beginning through savepoints to its end.

mod commit;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use baton_cache::Tally;
use baton_model::Timestamp;
use baton_tree::{LeafMut, Tree};

use crate::commit::pipeline::Snapshot;
use crate::commit::writers::{Phase, Writer};
use crate::database::{NodeState, system};
use crate::feed::{Draft, Extent};
use crate::locks::advisory::{AdvisoryKey, AdvisoryMode, Held};
use crate::marks::Marks;
use crate::notifications::Unfinished;
use crate::posts::outlook::Outlook;
use crate::posts::sender::Posts;
use crate::row::addition::absorbed::Absorbed;
use crate::row::cell::{self, Step};
use crate::row::moves::Moves;
use crate::row::own::{Boundaries, Shelf};
use crate::row::request::{Edit, Expects, Request};
use crate::row::sharing::Sharing;
use crate::row::skipping::Skipping;
use crate::row::tidy::Litter;
use crate::spans::{Span, Spans, Writes, Written};
use crate::{Connection, Direction, Error, Isolation, Result, RowLock, Sight, Xid};

/// Clones share the transaction, and dropping the last one (statements included) rolls it back.
#[derive(Clone)]
pub struct Transaction(pub(crate) Rc<State>);

pub struct State {
    connection: Connection,
    /// Its number among its connection's transactions.
    pub serial: u64,
    isolation: Cell<Isolation>,
    ended: Cell<bool>,
    writer: OnceCell<Arc<Writer>>,
    /// Above read committed, the one snapshot of all its statements.
    pub(crate) snapshot: RefCell<Option<Arc<Snapshot>>>,
    pub has_read: Cell<bool>,
    /// It has run a statement that deletes rows.
    pub has_deleted: Cell<bool>,
    /// It has locked a row that was there before, and that others may want.
    pub has_locked: Cell<bool>,
    /// See [`Transaction::guess`].
    pub is_guessing: Cell<bool>,
    rank: Cell<Option<Timestamp>>,
    /// Whether it has added a version to any row, and not just locks.
    has_changed_rows: Cell<bool>,
    /// The same, for a row that another transaction may read.
    has_changed_shared_rows: Cell<bool>,
    /// See [`Transaction::note_private`].
    private_trees: RefCell<BTreeSet<Tree>>,
    pub boundaries: RefCell<Boundaries>,
    pub shelf: RefCell<Shelf>,
    pub absorbed: RefCell<Absorbed>,
    pub moves: RefCell<Moves>,
    pub marks: RefCell<Marks>,
    /// See [`Transaction::undo_progress`].
    pub undone: Cell<u64>,
    pub skipping: RefCell<Skipping>,
    pub writes: RefCell<Writes>,
    pub posts: RefCell<Posts>,
    pub outlook: RefCell<Outlook>,
    pub(crate) notifying: RefCell<Option<Unfinished>>,
    pub(crate) note: RefCell<Option<Box<Draft>>>,
    logged: Tally,
    /// It has passed the wait that new writers have on a full disk.
    has_begun_writing: Cell<bool>,
    /// Kept at serializable only.
    reads: RefCell<Spans>,
    fresh_reads: RefCell<Spans>,
    /// It is serializable, and already knows that one of its reads no longer holds.
    pub has_outdated_read: Cell<bool>,
    /// The trees that it has created, dropped or denied a past, and those that it has loaded.
    pub trees: RefCell<Vec<Tree>>,
    pub loaded: RefCell<Vec<Tree>>,
    dropped_sequences: RefCell<Vec<(Step, u64)>>,
    pub sharing: RefCell<Sharing>,
    /// The advisory locks that it took before it wrote, each with a number of its connection's.
    pub advisory: RefCell<BTreeMap<(AdvisoryKey, AdvisoryMode), (u64, Held)>>,
}

/// Dropping it releases it.
pub struct Savepoint {
    transaction: Transaction,
    step: Step,
    /// Weak table locks and held advisory locks with a higher number were taken after it.
    serial: u64,
    noted: Extent,
}

impl Drop for Savepoint {
    fn drop(&mut self) {
        self.transaction.0.boundaries.borrow_mut().close(self.step);
    }
}

impl State {
    fn unlock_keys_since(&self, serial: u64) {
        let mut locks = self.advisory.borrow_mut();
        for ((key, _), (_, held)) in locks.extract_if(.., |_, (taken, _)| *taken >= serial) {
            held.release(self.connection.node(), key);
        }
    }

    /// Lets go of everything. It aborts the transaction unless that has a place in the log.
    fn end(&self) {
        if self.ended.replace(true) {
            return;
        }
        let (node, connection) = (self.connection.node(), &self.connection.0);
        if let Some(writer) = self.writer.get() {
            node.writers.abort(writer);
            self.note.take();
            self.posts.take().end(node, writer);
            connection.leaves.borrow_mut().finish();
            let spans = self.writes.take().spans.0;
            if !spans.is_empty() {
                node.sweeper.sweep_soon(spans);
            }
            for (tree, id) in self.shelf.take().into_held() {
                node.sweeper.check_value(tree, id);
            }
            self.trees.take().into_iter().for_each(|tree| node.sweeper.check_tree(tree));
        }
        self.snapshot.take();
        self.skipping.take();
        self.notifying.take();
        // A holder ends in the middle of its connection's real transaction, whose waits still count.
        if self.writer.get().is_none_or(|writer| !writer.is_holder) {
            connection.leaves.borrow_mut().forget_queues();
            connection.session.xid.store(0, std::sync::atomic::Ordering::Release);
            self.connection.forget_snapshots();
        }
        self.unlock_keys_since(0);
        connection
            .session
            .tables
            .update(|uses| uses.retain(|used| used.transaction != self.serial));
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.end();
    }
}

impl Transaction {
    pub(crate) fn new(connection: Connection, isolation: Isolation) -> Self {
        Self(Rc::new(State {
            serial: connection.next_serial(),
            connection,
            isolation: Cell::new(isolation),
            ended: Cell::new(false),
            writer: OnceCell::new(),
            snapshot: RefCell::default(),
            has_read: Cell::new(false),
            has_deleted: Cell::new(false),
            has_locked: Cell::new(false),
            rank: Cell::new(None),
            has_changed_rows: Cell::new(false),
            has_changed_shared_rows: Cell::new(false),
            private_trees: RefCell::default(),
            boundaries: RefCell::default(),
            shelf: RefCell::default(),
            absorbed: RefCell::default(),
            moves: RefCell::default(),
            marks: RefCell::default(),
            undone: Cell::new(0),
            is_guessing: Cell::new(false),
            skipping: RefCell::default(),
            writes: RefCell::default(),
            posts: RefCell::default(),
            outlook: RefCell::default(),
            notifying: RefCell::new(None),
            note: RefCell::new(None),
            logged: Tally::default(),
            has_begun_writing: Cell::new(false),
            reads: RefCell::default(),
            fresh_reads: RefCell::default(),
            has_outdated_read: Cell::new(false),
            trees: RefCell::default(),
            loaded: RefCell::default(),
            dropped_sequences: RefCell::default(),
            sharing: RefCell::default(),
            advisory: RefCell::default(),
        }))
    }

    /// One that only holds a lock for its connection, beside the connection's real transaction.
    pub(crate) fn holder(connection: Connection) -> Self {
        let writer = connection.node().writers.begin_holder(connection.0.session.id);
        Self::holder_as(connection, writer)
    }

    pub(crate) fn holder_as(connection: Connection, writer: Arc<Writer>) -> Self {
        let holder = Self::new(connection, Isolation::ReadCommitted);
        holder.0.writer.get_or_init(|| writer);
        // Readers need holders too, so a full disk doesn't keep one waiting.
        holder.0.has_begun_writing.set(true);
        holder
    }

    /// Leaves a holder running, for the caller to abort.
    pub(crate) fn into_writer(self) -> Arc<Writer> {
        self.0.ended.set(true);
        self.0.writer.get().expect("a holder has an ID").clone()
    }

    #[inline]
    pub fn connection(&self) -> &Connection {
        &self.0.connection
    }

    pub(crate) fn node(&self) -> &Arc<NodeState> {
        self.0.connection.node()
    }

    pub fn isolation(&self) -> Isolation {
        self.0.isolation.get()
    }

    /// False, with no change, if the level differs and the transaction has taken a snapshot or
    /// changed a row. A table's lock is the same at every level.
    pub fn set_isolation(&self, isolation: Isolation) -> bool {
        if !self.0.has_read.get() && !self.0.has_changed_rows.get() {
            self.0.isolation.set(isolation);
        }
        self.isolation() == isolation
    }

    /// Once it has been aborted, others may remove its intents, so its reads can't be trusted.
    pub fn check_running(&self) -> Result<()> {
        if self.0.ended.get() {
            return Err(Error::Ended);
        }
        match self.0.writer.get().map(|writer| writer.phase()) {
            Some(Phase::Ended(_)) => Err(Error::AbortedByQuestion),
            _ => Ok(()),
        }
    }

    pub(crate) fn writer(&self) -> Result<&Arc<Writer>> {
        if let Some(writer) = self.0.writer.get() {
            return Ok(writer);
        }
        self.check_running()?;
        // An ID by itself takes next to no room, so only a lasting lack refuses it. Its first write waits.
        let cache = &self.node().cache;
        if cache.is_disk_full() {
            if baton_host::planted!("a-passing-lack-of-room-refuses-ids") {
                return Err(Error::DiskFull);
            }
            cache.refuse_on_full_disk()?;
        }
        let writer = self.connection().take_writer();
        if self.connection().0.leaves.borrow().is_dashing() {
            writer.progress.lock().dashing_on = Some(baton_host::worker());
        }
        self.tie_advisory_locks_to(&writer);
        let writer = self.0.writer.get_or_init(|| writer);
        self.check_running().map(|()| writer)
    }

    /// `pg_current_xact_id()`.
    pub fn xid(&self) -> Result<Xid> {
        Ok(self.writer()?.xid)
    }

    /// A number of its own that, unlike its ID, is above that of every transaction which had one
    /// before this was first called, on any node.
    pub async fn rank(&self) -> Result<u64> {
        if self.0.rank.get().is_none() {
            let ticking = self.node().pipeline.unique_timestamp(self.writer()?);
            self.0.rank.set(Some(self.connection().interruptible(ticking).await??));
        }
        Ok(self.0.rank.get().expect("it was set").0)
    }

    pub(crate) fn writer_if_assigned(&self) -> Option<&Arc<Writer>> {
        self.0.writer.get()
    }

    pub fn xid_if_assigned(&self) -> Option<Xid> {
        self.0.writer.get().map(|writer| writer.xid)
    }

    pub fn has_written(&self, tree: baton_tree::Tree) -> bool {
        self.0.writes.borrow().spans.0.iter().any(|span| span.tree == tree)
            || self.0.posts.borrow().go_to(tree)
    }

    /// A snapshot for a statement: a new one at read committed, and otherwise always the first.
    pub(crate) async fn take_snapshot(&self) -> Result<Arc<Snapshot>> {
        self.check_running()?;
        self.0.has_read.set(true);
        if let Some(snapshot) = &*self.0.snapshot.borrow() {
            return Ok(snapshot.clone());
        }
        let snapshot = self.connection().take_snapshot().await?;
        Ok(match self.isolation() {
            Isolation::ReadCommitted => snapshot,
            _ => self.0.snapshot.borrow_mut().get_or_insert(snapshot).clone(),
        })
    }

    /// Above read committed, the snapshot that all its statements have.
    pub fn snapshot_if_taken(&self) -> Option<Timestamp> {
        self.0.snapshot.borrow().as_ref().map(|snapshot| snapshot.0)
    }

    /// Whether a leaf has lost versions which a reader at `as_of` may need, or its tree is younger
    /// than that reader.
    pub(crate) fn lacks_past(&self, tree: Tree, pruned: Timestamp, as_of: Timestamp) -> bool {
        pruned > as_of && !self.0.loaded.borrow().contains(&tree)
            || self.node().births.is_after(tree, as_of)
    }

    /// Refuses such a leaf (rule 21).
    pub(crate) fn check_mark(&self, tree: Tree, pruned: Timestamp, as_of: Timestamp) -> Result<()> {
        if self.lacks_past(tree, pruned, as_of) {
            baton_host::rare!("snapshot-too-old");
            return Err(Error::SnapshotTooOld);
        }
        Ok(())
    }

    pub(crate) fn note_read(&self, sight: Sight, span: impl FnOnce() -> Span) {
        if self.isolation() == Isolation::Serializable && sight != Sight::Latest {
            let span = span();
            // As in PostgreSQL, reading the catalog conflicts with nothing.
            if span.tree != system::ROOT {
                self.0.reads.borrow_mut().add(span, self.node().config.max_spans);
            }
        }
    }

    /// What a constraint's check has read, or that an insert's key was free, stays true while their
    /// locks are held. So it needs certifying only if a rollback to a savepoint gives those up.
    pub(crate) fn note_fresh_read(&self, span: impl FnOnce() -> Span) {
        if self.isolation() == Isolation::Serializable && self.snapshot_if_taken().is_some() {
            let step = self.0.boundaries.borrow().current();
            let span = Span { steps: (step, step), ..span() };
            self.0.fresh_reads.borrow_mut().add(span, self.node().config.max_spans);
        }
    }

    fn keep_fresh_reads_since(&self, step: Step) {
        for span in self.0.fresh_reads.borrow_mut().0.extract_if(.., |span| span.steps.1 >= step) {
            self.note_read(Sight::Snapshot, || span);
        }
    }

    pub(crate) fn has_read(&self, tree: Tree, key: &[u8]) -> bool {
        self.0.reads.borrow().0.iter().any(|span| span.has(tree, key))
    }

    /// Call it before each write, with about how much that may log. It slows the transaction down
    /// while the node's log is long, and holds a new or a bulk one back while the disk is full.
    #[inline]
    pub(crate) async fn pace_writes(&self, bytes: usize) -> Result<()> {
        let (connection, cache) = (self.connection(), &self.node().cache);
        connection.pace().await?;
        let is_bulk = || !self.0.writes.borrow().is_small() || !self.0.loaded.borrow().is_empty();
        if cache.is_disk_full() && (!self.0.has_begun_writing.get() || is_bulk()) {
            Box::pin(connection.interruptible(cache.wait_for_disk())).await??;
        }
        self.0.has_begun_writing.set(true);
        if let Some(turn) = cache.charge(&self.0.logged, bytes) {
            Box::pin(connection.interruptible(cache.wait_for_turn(turn))).await??;
        }
        Ok(())
    }

    /// Says that no other transaction's statements read these trees. To write only there leaves a
    /// serializable transaction its place at its snapshot, so that its reads need no certifying.
    pub fn note_private(&self, trees: impl IntoIterator<Item = Tree>) {
        self.0.private_trees.borrow_mut().extend(trees);
    }

    /// Call it for each new version or addition, wherever that is made.
    pub(crate) fn note_change(&self, tree: Tree) {
        self.0.has_changed_rows.set(true);
        let is_shared = || !self.0.private_trees.borrow().contains(&tree);
        self.0.has_changed_shared_rows.update(|has| has || is_shared());
    }

    /// Notes what it has stored in one leaf, all within `keys`. `since` is the earliest step that any of
    /// that bears, by which a rollback must be able to find it.
    pub(crate) fn note_writes(&self, keys: Span, since: Step, what: Written, leaf: &LeafMut<'_>) {
        let steps = (since, self.0.boundaries.borrow().current());
        let span = Span { leaf: leaf.block().id(), steps, ..keys };
        let (mut writes, mut count) = (self.0.writes.borrow_mut(), 1);
        if what != Written::Lock {
            self.note_change(span.tree);
        }
        if let Written::NewRows(rows) = what {
            count = rows as u64;
            if !writes.is_small() {
                writes.loading.note_rows(span.tree, rows, leaf, self.xid_if_assigned());
            }
        }
        if let Some(trees) = writes.count_more(count) {
            self.node().sweeper.marks.note(trees);
        }
        writes.spans.add(span, self.node().config.max_spans);
    }

    /// False only if it has no lock on the row, and has neither posted it nor added to it.
    pub(crate) fn may_hold(&self, tree: Tree, key: &[u8]) -> bool {
        self.0.writes.borrow().spans.0.iter().any(|span| span.has(tree, key))
            || self.0.posts.borrow().may_have_changed(tree, key)
                && !baton_host::planted!("adder-joins-its-line-unseen")
            || self.0.sharing.borrow().has_lock_on(tree, key)
    }

    /// The sequence's state is removed if this transaction commits.
    pub async fn drop_sequence(&self, id: u64) -> Result<()> {
        self.writer()?;
        self.0.dropped_sequences.borrow_mut().push((self.0.boundaries.borrow().current(), id));
        Ok(())
    }

    pub fn savepoint(&self) -> Savepoint {
        let (step, serial) =
            (self.0.boundaries.borrow_mut().open(), self.connection().next_serial());
        Savepoint { transaction: self.clone(), step, serial, noted: self.extent_of_note() }
    }

    /// Removes the writes and locks made since the savepoint, by logged changes (rule 22). The
    /// savepoint stays usable, and later ones must not be used again. If this fails or is dropped
    /// half-way, the whole transaction is aborted.
    pub async fn rollback_to(&self, savepoint: &Savepoint) -> Result<()> {
        struct Unfinished<'t>(&'t State);
        impl Drop for Unfinished<'_> {
            fn drop(&mut self) {
                self.0.end();
            }
        }

        self.check_running()?;
        let (Some(writer), step) = (self.0.writer.get(), savepoint.step) else {
            self.unlock_tables_since(savepoint.serial);
            self.0.unlock_keys_since(savepoint.serial);
            return Ok(());
        };
        let unfinished = Unfinished(&self.0);
        Box::pin(self.connection().shielded(self.cut_note(savepoint.noted))).await?;
        // What failed the statement must not fail its rollback.
        if !baton_host::planted!("rule-22-savepoint-keeps-intents") {
            Box::pin(self.recall_posts_since(step)).await?;
            Box::pin(self.connection().shielded(self.restore_from_shelf(step))).await?;
            self.node().life.until_ended(Box::pin(self.remove_intents(writer.xid, step))).await??;
        }
        self.0.sharing.borrow_mut().give_up_since(step, writer);
        self.0.moves.borrow_mut().roll_back(step);
        self.keep_fresh_reads_since(step);
        self.0.dropped_sequences.borrow_mut().retain(|&(dropped, _)| dropped < step);
        self.unlock_tables_since(savepoint.serial);
        self.0.unlock_keys_since(savepoint.serial);
        self.forget_schema_versions();
        writer.release_some();
        std::mem::forget(unfinished);
        Ok(())
    }

    /// Grows with each leaf or row that a rollback to a savepoint has been through.
    pub fn undo_progress(&self) -> u64 {
        self.0.undone.get()
    }

    /// Brings back each shelved version that `step` sees in one change, so that the row is never
    /// without its lock. The version stays on the shelf, for a cursor whose copy of the leaf lacks it.
    async fn restore_from_shelf(&self, step: Step) -> Result<()> {
        let keys = self.0.shelf.borrow().keys();
        for (tree, key) in keys {
            self.0.undone.update(|count| count + 1);
            self.0.shelf.borrow_mut().remove_from(tree, &key, step);
            let Some(version) = self.0.shelf.borrow().get(tree, &key, step) else { continue };
            if !self.has_own_version_before(tree, &key, step).await? {
                baton_host::rare!("own-version-restored");
                let request = Request::new(tree, &key, Expects::Anything, RowLock::NoKeyUpdate);
                self.write(request, |_| Ok::<_, Error>(Edit::Restore(version.clone()))).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn has_own_version_before(
        &self,
        tree: Tree,
        key: &[u8],
        step: Step,
    ) -> Result<bool> {
        let leaf = self.connection().interruptible(self.node().forest().read(tree, key)).await??;
        let cell = cell::Cell::parse_head(leaf.get(key).unwrap_or_default())?;
        let is_own = |version: &&cell::Version<'_>| version.intent() == self.xid_if_assigned();
        Ok(cell.versions.iter().take_while(is_own).any(|version| version.step < step))
    }

    async fn remove_intents(&self, xid: Xid, step: Step) -> Result<()> {
        let node = self.node();
        let undo = |cell: &mut cell::Cell<'_>| {
            let mut litter = Litter::default();
            cell.lockers.retain(|locker| locker.xid != xid || locker.step < step);
            while cell
                .versions
                .first()
                .is_some_and(|new| new.intent() == Some(xid) && new.step >= step)
            {
                cell.discard(0, &mut litter);
            }
            litter
        };
        let is_affected = |span: &&Span| span.steps.1 >= step;
        let affected: Vec<_> =
            self.0.writes.borrow().spans.0.iter().filter(is_affected).cloned().collect();
        let logged = Tally::begun();
        for span in affected {
            let mut scan = node.forest().scan(span.tree, span.bounds(), Direction::Forward);
            while let Some((leaf, _)) = scan.next().await? {
                node.revise_copy(leaf, &span, &logged, undo).await?;
                self.0.undone.update(|count| count + 1);
            }
        }
        self.0.writes.borrow_mut().spans.0.retain_mut(|span| {
            span.steps.1 = span.steps.1.min(Step(step.0 - 1));
            span.steps.0 < step
        });
        Ok(())
    }

    pub fn rollback(&self) {
        self.0.end();
    }
}
