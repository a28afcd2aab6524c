//! A statement's point of view, and the reads and writes made from it.

use std::borrow::Cow;
use std::cell::{Cell, OnceCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use baton_model::Timestamp;
use baton_tree::Tree;

use crate::commit::pipeline::Snapshot;
use crate::database::system;
use crate::early::Attempt;
use crate::errands::routing::Stopwatch;
use crate::foresight::Copies;
use crate::marks::{Aim, Seeker};
use crate::nested::NestedSteps;
use crate::row::cell::{Kind, Step};
use crate::row::identity::Hold;
use crate::row::large::{Kept, copy_in_turns};
use crate::row::read::{Reader, Viewpoint};
use crate::row::request::{Base, Edit, Expects, Origin, Request};
use crate::spans::Span;
use crate::{
    Approach, Change, Current, Duplicate, Error, Found, Inserted, Isolation, Locked, Need, Result,
    Row, RowLock, Sight, Transaction, Wait,
};

/// A point of view within a transaction. Clones share it, and it may outlive later statements, as
/// a cursor does.
#[derive(Clone)]
pub struct Statement(Rc<State>, Tenure);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tenure {
    Own,
    /// See [`Statement::lend`].
    Borrowed,
}

/// Tells a statement and its borrowers from all others, without keeping it open.
pub struct StatementId(Weak<State>);

impl StatementId {
    pub fn is_of(&self, statement: &Statement) -> bool {
        self.0.as_ptr() == Rc::as_ptr(&statement.0)
    }

    pub fn is_alive(&self) -> bool {
        self.0.strong_count() > 0
    }
}

struct State {
    transaction: Transaction,
    step: Step,
    snapshot: OnceCell<Arc<Snapshot>>,
    early: Attempt,
    copies: Copies,
    seeker: Seeker,
    /// Its snapshot is its own, and above read committed may be newer than the transaction's.
    is_fresh: bool,
    /// It has gone for a key at which there was a commit that its snapshot may not show.
    has_met_newer: Cell<bool>,
    nested: NestedSteps,
    /// Whether the transaction keeps the versions of its own rows that this step shows.
    is_boundary: Cell<bool>,
    /// What its locks and changes of rows are for.
    need: Cell<Need>,
}

impl State {
    fn close_boundary(&self) {
        if self.is_boundary.take() {
            self.transaction.0.boundaries.borrow_mut().close(self.step);
        }
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.close_boundary();
        self.transaction.release_marks(&self.seeker);
    }
}

impl Transaction {
    /// Starts a statement, which sees the writes made so far and no later ones. Free of I/O.
    pub fn statement(&self) -> Statement {
        self.connection().require_new_proof();
        self.open_statement(OnceCell::new(), false)
    }

    /// Starts a statement with a snapshot that is taken now, at any isolation level. It is for
    /// checking a constraint beside writers, since [`Sight::Latest`] shows each leaf as of another
    /// moment, and so misses a row that moves during a scan.
    pub async fn fresh_statement(&self) -> Result<Statement> {
        self.check_running()?;
        let snapshot = self.connection().take_snapshot().await?;
        Ok(self.open_statement(snapshot.into(), true))
    }

    /// Starts a statement that only reads, at a snapshot that a statement on any node has taken and
    /// still holds. If that one has let go of it, reads may get [`Error::SnapshotTooOld`].
    pub async fn statement_as_of(&self, at: Timestamp) -> Result<Statement> {
        // After a later snapshot of its own, this node knows the times of all its commits up to `at`.
        let own = self.fresh_statement().await?;
        if baton_host::planted!("shared-snapshot-ignored") {
            return Ok(own);
        }
        Ok(self.open_statement(Arc::new(Snapshot(at)).into(), true))
    }

    fn open_statement(&self, snapshot: OnceCell<Arc<Snapshot>>, is_fresh: bool) -> Statement {
        let step = self.0.boundaries.borrow_mut().open();
        let (transaction, has_met_newer) = (self.clone(), Cell::new(false));
        let (seeker, nested) = (Seeker::new(step), NestedSteps::after(step));
        let state = State {
            transaction,
            step,
            snapshot,
            early: Attempt::default(),
            copies: Copies::default(),
            seeker,
            is_fresh,
            has_met_newer,
            nested,
            is_boundary: Cell::new(true),
            need: Cell::new(Need::Growth),
        };
        Statement(Rc::new(state), Tenure::Own)
    }

    pub(crate) async fn put(&self, tree: Tree, key: &[u8], value: &[u8]) -> Result<()> {
        let request = Request::new(tree, key, Expects::Anything, RowLock::NoKeyUpdate);
        let kind = |is_live| if is_live { Kind::Update } else { Kind::Insert };
        self.write(request, |base| Ok(Edit::Write(kind(base.is_some()), value.into())))
            .await
            .map(drop)
    }

    pub(crate) async fn delete(&self, tree: Tree, key: &[u8]) -> Result<bool> {
        self.delete_by(Request::new(tree, key, Expects::Row, RowLock::Update)).await
    }

    pub(crate) async fn delete_by(&self, request: Request<'_>) -> Result<bool> {
        let delete =
            |_: Option<Base<'_>>| Ok::<_, Error>(Edit::Write(Kind::Delete, Cow::default()));
        Ok(self.write(request, delete).await? == Found::Row(()))
    }
}

impl Statement {
    pub fn transaction(&self) -> &Transaction {
        &self.0.transaction
    }

    /// The fresh statement that follows this fresh one. It saves a tick by keeping the snapshot,
    /// unless this one has written over a later commit: the snapshot would then show that row's
    /// old index entries beside the transaction's own version of the row.
    pub async fn next_fresh(&self) -> Result<Statement> {
        match self.0.has_met_newer.get() {
            true => self.transaction().fresh_statement().await,
            false => Ok(self.transaction().open_statement(self.0.snapshot.clone(), true)),
        }
    }

    /// Runs a function or a trigger that this statement calls, and notes which writes are its.
    pub async fn nesting<T>(&self, code: impl Future<Output = T>) -> T {
        let boundaries = &self.transaction().0.boundaries;
        let before = boundaries.borrow().current();
        let outcome = code.await;
        let mut boundaries = boundaries.borrow_mut();
        if boundaries.current() > before {
            self.0.nested.add(before, boundaries.current());
            boundaries.advance();
        }
        outcome
    }

    /// Whether a write at this step was made by code that the statement has called.
    pub fn is_nested(&self, step: Step) -> bool {
        self.0.nested.contains(step)
    }

    pub fn has_snapshot(&self) -> bool {
        self.0.snapshot.get().is_some()
    }

    /// The same snapshot and step, for the queries of a routine that may only read. No lock of this
    /// statement protects what they read, so they get none of its exemptions.
    pub fn lend(&self) -> Statement {
        Statement(self.0.clone(), Tenure::Borrowed)
    }

    /// Promises that it will read no table, so that the routines which it calls need keep no old
    /// versions for it. A borrower can't promise that for its lender.
    pub fn forgo_rows(&self) {
        if !self.is_borrowed() {
            self.0.close_boundary();
        }
    }

    pub fn id(&self) -> StatementId {
        StatementId(Rc::downgrade(&self.0))
    }

    pub fn is_borrowed(&self) -> bool {
        self.1 == Tenure::Borrowed
    }

    /// The snapshot that it reads at, unless that has yet to be taken.
    pub fn reads_at(&self) -> Option<Timestamp> {
        let own = self.0.snapshot.get().map(|snapshot| snapshot.0);
        if self.reads_afresh() { own } else { self.transaction().snapshot_if_taken().or(own) }
    }

    fn reads_afresh(&self) -> bool {
        self.0.is_fresh && !self.is_borrowed()
    }

    /// Takes the snapshot now, unless it has been taken. Reads do this by themselves.
    pub async fn snapshot(&self) -> Result<Timestamp> {
        if let Some(snapshot) = self.reads_at().filter(|_| self.has_snapshot()) {
            return Ok(snapshot);
        } else if self.0.early.at.get().is_some() {
            return Err(Error::SnapshotTooOld);
        }
        let snapshot = Box::pin(self.transaction().take_snapshot()).await?;
        Ok(self.0.snapshot.get_or_init(|| snapshot).0)
    }

    pub(crate) fn note_read(&self, sight: Sight, span: impl FnOnce() -> Span) {
        match self.reads_afresh() {
            true => self.transaction().note_fresh_read(span),
            false => self.transaction().note_read(sight, span),
        }
    }

    /// The snapshot that a write is checked against, if it needs one.
    async fn snapshot_for_write(&self, sight: Sight) -> Result<Option<Timestamp>> {
        match (sight, self.transaction().isolation()) {
            _ if self.0.is_fresh && baton_host::planted!("moved-child-not-followed") => Ok(None),
            (Sight::Latest, _) | (Sight::Occupant, Isolation::ReadCommitted) => Ok(None),
            (Sight::MovedAt(at), _) => Ok(Some(at)),
            (Sight::ByKey, Isolation::ReadCommitted) => {
                Ok(self.0.snapshot.get().map(|taken| taken.0))
            }
            _ => self.snapshot().await.map(Some),
        }
    }

    pub(crate) async fn reader(&self, sight: Sight) -> Result<Reader> {
        assert!(self.0.is_boundary.get(), "a statement reads after it has forgone its rows");
        let viewpoint = match sight {
            Sight::Latest => Viewpoint::LATEST,
            Sight::MovedAt(at) => Viewpoint::others_as_of(at),
            _ if let Some(as_of) = self.0.early.at.get() => {
                let viewpoint = Viewpoint { as_of, before: self.0.step };
                return Ok(Reader::early(self.transaction(), viewpoint));
            }
            _ => Viewpoint { as_of: self.snapshot_for_reading().await?, before: self.0.step },
        };
        let mut reader = Reader::new(self.transaction(), viewpoint);
        reader.may_take_snapshot = true;
        Ok(reader)
    }

    pub async fn get(&self, tree: Tree, key: &[u8], sight: Sight) -> Result<Option<Row>> {
        self.transaction().connection().pace().await?;
        self.transaction().settle_posts(Some(tree), Some(key)).await?;
        self.0.early.count_leaf()?;
        let mut reader = self.reader(sight).await?;
        self.note_read(sight, || Span::point(tree, key));
        if let Some(value) = self.transaction().posted_row(tree, key, reader.viewpoint.before)? {
            return Ok(Some(Row { value, committed: None }));
        }
        let copies = self.copies_for(reader.viewpoint.as_of);
        if let Some(leaf) = copies.iter().find(|leaf| leaf.is_leaf_of(tree, key))
            && reader.accept(tree, leaf, 0..0).await?
        {
            return reader.row_in(tree, leaf, key).await;
        }
        loop {
            let leaf = reader.leaf_for(tree, key).await?;
            match reader.row_in(tree, &leaf, key).await {
                // With no snapshot to keep it, a big value may be freed as soon as it is replaced.
                Err(Error::SnapshotTooOld) if reader.is_latest() => reader.take_snapshot().await?,
                row => return row,
            }
        }
    }

    /// Waits for a rival that has inserted, updated or deleted the key. Above read committed, it
    /// fails if the key has been freed since the snapshot, which shows another row there.
    pub async fn insert(&self, tree: Tree, key: &[u8], value: &[u8]) -> Result<Inserted> {
        self.insert_or_probe(tree, key, Some(value)).await
    }

    /// With no value, it waits and answers as [`Self::insert`] would, but leaves a free key free.
    pub fn insert_or_probe(
        &self,
        tree: Tree,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> impl Future<Output = Result<Inserted>> {
        self.insert_timed(tree, key, value, self.transaction().node().begin_visit(tree, key))
    }

    pub(crate) async fn insert_timed(
        &self,
        tree: Tree,
        key: &[u8],
        value: Option<&[u8]>,
        visit: Stopwatch,
    ) -> Result<Inserted> {
        let transaction = self.transaction();
        let snapshot = match transaction.isolation() {
            Isolation::ReadCommitted => None,
            _ => Some(transaction.take_snapshot().await?.0),
        };
        let huge = match value.filter(|it| it.len() >= crate::HUGE_VALUE) {
            Some(value) => Some(Box::pin(copy_in_turns(value)).await),
            None => None,
        };
        let value = huge.as_ref().map(|it| &it[..]).or(value);
        let mut duplicate = None;
        let mut decide = |base: Option<Base<'_>>| {
            duplicate = base.map(|it| (Kept::of(it.value, it.huge), it.origin));
            let value = value.filter(|_| base.is_none());
            Ok::<_, Error>(value.map_or(Edit::Leave, |it| Edit::Write(Kind::Insert, it.into())))
        };
        // The catalog is read at its latest, so a name that has just been freed may be taken.
        let is_checked = value.is_some()
            && tree != system::ROOT
            && !baton_host::planted!("key-retaken-under-a-snapshot");
        let mut request = Request {
            snapshot: snapshot.or(self.fresh_snapshot()).filter(|_| is_checked),
            huge: huge.as_ref(),
            ..Request::new(tree, key, Expects::NoRow, RowLock::Update)
        };
        let (node, mut is_posted) = (transaction.node(), false);
        if let Some(value) = value
            && let Some(target) = transaction.insert_target(tree, key)
        {
            is_posted =
                Box::pin(transaction.post_inserts(target, tree, &[(key, value)])).await? == 1;
        }
        while !is_posted && transaction.write(request, &mut decide).await? == Found::Absent {
            self.0.has_met_newer.set(true);
            request.snapshot = None;
        }
        let Some((other, origin)) = duplicate else {
            value.inspect(|_| node.end_visit(visit));
            transaction.note_fresh_read(|| Span::point(tree, key));
            if value.is_some() && !transaction.0.moves.borrow().is_empty() {
                Box::pin(transaction.note_arrival(tree, key)).await?;
            }
            return transaction.seal_behind(tree, key).await.map(|()| Inserted::Done);
        };
        let duplicate = Duplicate {
            value: other.into_vec(),
            already_written: matches!(origin, Origin::Own(step) if step >= self.0.step),
            after_snapshot: origin.is_after(snapshot),
        };
        // No serial order shows a transaction that a key is free and then that it is taken.
        if duplicate.after_snapshot && transaction.has_read(tree, key) {
            return Err(Error::ReadsChanged);
        }
        self.note_read(Sight::Snapshot, || Span::point(tree, key));
        Ok(Inserted::Duplicate(duplicate))
    }

    pub(crate) fn attempt(&self) -> &Attempt {
        &self.0.early
    }

    pub(crate) fn copies(&self) -> &Copies {
        &self.0.copies
    }

    pub(crate) fn step(&self) -> Step {
        self.0.step
    }

    pub(crate) fn hold(&self) -> Hold<'_> {
        Hold { snapshot: &self.0.snapshot, seeker: &self.0.seeker }
    }

    fn fresh_snapshot(&self) -> Option<Timestamp> {
        self.0.snapshot.get().filter(|_| self.0.is_fresh).map(|snapshot| snapshot.0)
    }

    /// Waits until no open transaction has written the row, and neither locks nor reads it. Says
    /// whether it has been changed since the transaction's snapshot, if that has one.
    pub async fn outwait_writer(&self, tree: Tree, key: &[u8]) -> Result<bool> {
        let request = Request::new(tree, key, Expects::NoRow, RowLock::Update);
        let (snapshot, mut is_newer) = (self.transaction().snapshot_if_taken(), false);
        let decide = |base: Option<Base<'_>>| {
            is_newer = base.is_some_and(|base| base.origin.is_after(snapshot));
            Ok::<_, Error>(Edit::Leave)
        };
        self.transaction().write(request, decide).await?;
        Ok(is_newer)
    }

    /// Waits for the row's lock, and does what `decide` says, in one visit to the leaf. `decide`
    /// may be called more than once, and its last answer counts. A delete or a move waits for
    /// [`RowLock::Update`] whatever the approach says.
    pub async fn change<E: From<Error>>(
        &self,
        tree: Tree,
        key: &[u8],
        approach: Approach,
        mut decide: impl FnMut(Current<'_>) -> Result<Change, E>,
    ) -> Result<Found<()>, E> {
        // A foreign key's check shares its row, and often needs only a copy of the leaf.
        if approach.lock != RowLock::KeyShare {
            self.transaction().note_use(tree, key, crate::Usage::Lock)?;
        }
        let (mut at, mut reach) = (Cow::Borrowed(key), approach);
        loop {
            let (has_moved, is_away) = (reach != approach, *at != *key);
            let decide_here = |it: Current<'_>| match is_away {
                true => Ok(Change::Leave),
                false => decide(Current { changed: it.changed || has_moved, ..it }),
            };
            match self.change_at(tree, &at, reach, decide_here).await? {
                Found::Moved(..)
                    if approach.sight == Sight::ByKey
                        && baton_host::planted!("write-by-key-gives-up-a-moved-row") =>
                {
                    return Ok(Found::Absent);
                }
                // The caller asked for the row by its key, and wants it only if it ends up there.
                Found::Moved(to, sight) if approach.sight == Sight::ByKey => {
                    (at, reach.sight) = (to.into(), sight);
                }
                Found::Row(()) if is_away => return Ok(Found::Absent),
                found => return Ok(found),
            }
        }
    }

    async fn change_at<E: From<Error>>(
        &self,
        tree: Tree,
        key: &[u8],
        Approach { sight, lock, wait }: Approach,
        mut decide: impl FnMut(Current<'_>) -> Result<Change, E>,
    ) -> Result<Found<()>, E> {
        let is_marked = matches!(sight, Sight::ByKey | Sight::Snapshot) && !self.0.is_fresh;
        let aim = if is_marked { self.aim(tree, key, sight, wait).await? } else { Aim::Unmarked };
        // A statement that has a snapshot needs a mark only if it may be run again with another.
        let needs_mark = (sight, self.transaction().isolation())
            == (Sight::ByKey, Isolation::ReadCommitted)
            || self.transaction().connection().is_errand();
        let request = Request {
            wait,
            snapshot: aim.mark().or(self.snapshot_for_write(sight).await?),
            holds_to_row: (is_marked
                && needs_mark
                && wait == Wait::Block
                && !baton_host::planted!("waiter-takes-a-new-row"))
            .then(|| self.hold()),
            fresh_from: (sight != Sight::Latest).then_some(self.0.step),
            need: self.0.need.get(),
            ..Request::new(tree, key, Expects::Row, lock)
        };
        self.note_read(sight, || Span::point(tree, key));
        let mut left_for = None;
        let edit = |base: Option<Base<'_>>| {
            let Base { value, huge, changed, origin, is_repeat, lacks_additions } =
                base.expect("a row was expected");
            if is_marked {
                self.reach(aim, tree, key, changed)?;
            }
            let is_own = matches!(origin, Origin::Own(_));
            let change =
                decide(Current { value, huge, changed, is_repeat, is_own, lacks_additions })?;
            if self.0.is_fresh && !matches!(change, Change::Later | Change::Leave | Change::Lock) {
                // It may find a row that is too new for its transaction, but not change it.
                if origin.is_after(self.transaction().snapshot_if_taken()) {
                    return Err(Error::ConcurrentUpdate.into());
                }
                self.0.has_met_newer.update(|has| has || origin.is_after(self.fresh_snapshot()));
            }
            left_for = match &change {
                Change::Move(to) => Some(to.clone()),
                Change::Delete if !self.transaction().0.moves.borrow().is_empty() => Some(vec![]),
                _ => None,
            };
            Ok::<_, E>(match change {
                Change::Later => Edit::Later,
                Change::Leave => Edit::Leave,
                Change::Lock => Edit::Lock,
                Change::Put(value) if lock == RowLock::Update => {
                    Edit::Write(Kind::Rekey, value.into())
                }
                Change::Put(value) => Edit::Write(Kind::Update, value.into()),
                Change::Delete => Edit::Write(Kind::Delete, Cow::default()),
                // The row may move again unrecorded, so this key could lead its waiters to another.
                Change::Move(_) if self.transaction().0.moves.borrow().is_full() => {
                    Edit::Write(Kind::MoveAndDelete, Cow::default())
                }
                Change::Move(key) => Edit::Write(Kind::Move, key.into()),
            })
        };
        let found = self.transaction().write(request, edit).await?;
        if let (Found::Row(()), Some(to)) = (&found, left_for) {
            Box::pin(self.transaction().note_departure(tree, key, &to)).await?;
        }
        // The transaction that moved the row here took it away too, and left no address.
        if found == Found::Absent
            && matches!(sight, Sight::MovedAt(_))
            && Box::pin(self.get(tree, key, sight)).await?.is_none()
        {
            return Err(self.transaction().lose_track().into());
        }
        Ok(found)
    }

    pub async fn lock(&self, tree: Tree, key: &[u8], approach: Approach) -> Result<Found<Locked>> {
        // A statement that follows a row, or has waited for one, is not after whichever has its key.
        if !matches!(approach.sight, Sight::MovedAt(_))
            && let Some(value) = self.transaction().posted_row(tree, key, self.0.step)?
            && !self.has_waited_for(tree, key)
        {
            return Ok(Found::Row(Locked { value, changed: false }));
        }
        let mut locked = None;
        let decide = |Current { value, huge, changed, lacks_additions, .. }: Current<'_>| {
            locked = Some((Kept::of(value, huge), changed, lacks_additions));
            Ok::<_, Error>(Change::Lock)
        };
        Ok(match self.change(tree, key, approach, decide).await? {
            Found::Row(()) => {
                let (value, changed, lacks_additions) = locked.expect("the row was shown");
                let mut locked = Locked { value: value.into_vec(), changed };
                // A key-share lock takes no notice of other updates, so it shows the snapshot's row.
                let has_snapshot = self.snapshot_for_write(approach.sight).await?.is_some();
                if approach.lock == RowLock::KeyShare && has_snapshot && !locked.changed {
                    let seen = self.get(tree, key, approach.sight).await?;
                    locked.value = seen.map_or(locked.value, |row| row.value);
                } else if locked.changed
                    && lacks_additions
                    && !baton_host::planted!("rule-26-key-sharer-skips-additions")
                {
                    let newest = Box::pin(self.get(tree, key, Sight::Latest)).await?;
                    locked.value = newest.map_or(locked.value, |row| row.value);
                }
                Found::Row(locked)
            }
            Found::Absent => Found::Absent,
            Found::Moved(key, sight) => Found::Moved(key, sight),
            Found::AlreadyWritten(step) => Found::AlreadyWritten(step),
            Found::Skipped => Found::Skipped,
        })
    }

    /// Says that it locks rows in order to delete some, so that a full disk lets it.
    pub fn note_deletion(&self) {
        self.0.need.set(Need::Deletion);
        self.transaction().0.has_deleted.set(true);
    }

    /// Inserts or overwrites the latest version.
    pub async fn put(&self, tree: Tree, key: &[u8], value: &[u8]) -> Result<()> {
        self.transaction().put(tree, key, value).await
    }

    /// Deletes the latest version, and says whether there was one.
    pub async fn delete(&self, tree: Tree, key: &[u8]) -> Result<bool> {
        self.transaction().delete(tree, key).await
    }
}
