//! A statement's point of view, and the reads and writes made from it.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;

use baton_model::Timestamp;
use baton_tree::Tree;

use crate::commit::pipeline::Snapshot;
use crate::row::cell::{Kind, Step};
use crate::row::read::{Reader, Viewpoint};
use crate::row::write::{Base, Edit, Expects, Origin, Request};
use crate::spans::Span;
use crate::{
    Approach, Change, Current, Duplicate, Error, Found, Inserted, Isolation, Locked, Result, Row,
    RowLock, Sight, Transaction,
};

/// A point of view within a transaction. Clones share it, and it may outlive later statements, as
/// a cursor does.
#[derive(Clone)]
pub struct Statement(Rc<State>);

struct State {
    transaction: Transaction,
    step: Step,
    snapshot: OnceCell<Arc<Snapshot>>,
    /// Its snapshot is its own, and above read committed may be newer than the transaction's.
    is_fresh: bool,
}

impl Drop for State {
    fn drop(&mut self) {
        self.transaction.0.boundaries.borrow_mut().close(self.step);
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

    fn open_statement(&self, snapshot: OnceCell<Arc<Snapshot>>, is_fresh: bool) -> Statement {
        let step = self.0.boundaries.borrow_mut().open();
        Statement(Rc::new(State { transaction: self.clone(), step, snapshot, is_fresh }))
    }

    pub(crate) async fn put(&self, tree: Tree, key: &[u8], value: &[u8]) -> Result<()> {
        let request = Request::new(tree, key, Expects::Anything, RowLock::NoKeyUpdate);
        let kind = |is_live| if is_live { Kind::Update } else { Kind::Insert };
        self.write(request, |base| Ok(Edit::Write(kind(base.is_some()), value.into())))
            .await
            .map(drop)
    }

    pub(crate) async fn delete(&self, tree: Tree, key: &[u8]) -> Result<bool> {
        let request = Request::new(tree, key, Expects::Row, RowLock::Update);
        let delete =
            |_: Option<Base<'_>>| Ok::<_, Error>(Edit::Write(Kind::Delete, Cow::default()));
        Ok(self.write(request, delete).await? == Found::Row(()))
    }
}

impl Statement {
    pub fn transaction(&self) -> &Transaction {
        &self.0.transaction
    }

    /// Takes the snapshot now, unless it has been taken. Reads do this by themselves.
    pub async fn snapshot(&self) -> Result<Timestamp> {
        if let Some(snapshot) = self.0.snapshot.get() {
            return Ok(snapshot.0);
        }
        let snapshot = self.transaction().take_snapshot().await?;
        Ok(self.0.snapshot.get_or_init(|| snapshot).0)
    }

    pub(crate) fn note_read(&self, sight: Sight, span: impl FnOnce() -> Span) {
        if !self.0.is_fresh {
            self.transaction().note_read(sight, span);
        }
    }

    /// The snapshot that a write is checked against, if it needs one.
    async fn snapshot_for_write(&self, sight: Sight) -> Result<Option<Timestamp>> {
        match (sight, self.transaction().isolation()) {
            (Sight::Latest, _) => Ok(None),
            (Sight::MovedAt(at), _) => Ok(Some(at)),
            (Sight::ByKey, Isolation::ReadCommitted) => {
                Ok(self.0.snapshot.get().map(|taken| taken.0))
            }
            _ => self.snapshot().await.map(Some),
        }
    }

    pub(crate) async fn reader(&self, sight: Sight) -> Result<Reader> {
        let viewpoint = match sight {
            Sight::Latest => Viewpoint::LATEST,
            Sight::MovedAt(at) => Viewpoint::others_as_of(at),
            _ => Viewpoint { as_of: self.snapshot().await?, before: self.0.step },
        };
        Ok(Reader::new(self.transaction(), viewpoint))
    }

    pub async fn get(&self, tree: Tree, key: &[u8], sight: Sight) -> Result<Option<Row>> {
        self.transaction().connection().pace().await?;
        let mut reader = self.reader(sight).await?;
        self.note_read(sight, || Span::point(tree, key));
        let leaf = reader.leaf_for(tree, key).await?;
        reader.row_in(tree, &leaf, key).await
    }

    /// Waits for a rival that has inserted, updated or deleted the key.
    pub async fn insert(&self, tree: Tree, key: &[u8], value: &[u8]) -> Result<Inserted> {
        let transaction = self.transaction();
        let snapshot = match transaction.isolation() {
            Isolation::ReadCommitted => None,
            _ => Some(self.snapshot().await?),
        };
        let duplicate_of = |Base { value, origin, .. }: Base<'_>| Duplicate {
            value: value.to_vec(),
            already_written: matches!(origin, Origin::Own(step) if step >= self.0.step),
            after_snapshot: matches!(origin, Origin::Committed(at) if snapshot.is_some_and(|taken| at > taken)),
        };
        let mut duplicate = None;
        let request = Request::new(tree, key, Expects::NoRow, RowLock::Update);
        let decide = |base: Option<Base<'_>>| {
            duplicate = base.map(duplicate_of);
            Ok::<_, Error>(if base.is_some() {
                Edit::Leave
            } else {
                Edit::Write(Kind::Insert, value.into())
            })
        };
        transaction.write(request, decide).await?;
        let Some(duplicate) = duplicate else {
            if !transaction.0.moves.borrow().is_empty() {
                Box::pin(transaction.note_arrival(tree, key)).await?;
            }
            return Ok(Inserted::Done);
        };
        // No serial order shows a transaction that a key is free and then that it is taken.
        if duplicate.after_snapshot && transaction.has_read(tree, key) {
            return Err(Error::ReadsChanged);
        }
        self.note_read(Sight::Snapshot, || Span::point(tree, key));
        Ok(Inserted::Duplicate(duplicate))
    }

    /// Waits until no open transaction has written the row, and neither locks nor reads it. Says
    /// whether it has been changed since the transaction's snapshot, if that has one.
    pub async fn outwait_writer(&self, tree: Tree, key: &[u8]) -> Result<bool> {
        let request = Request::new(tree, key, Expects::NoRow, RowLock::Update);
        let (snapshot, mut is_newer) = (self.transaction().snapshot_if_taken(), false);
        let decide = |base: Option<Base<'_>>| {
            let origin = base.map(|base| base.origin).zip(snapshot);
            is_newer = matches!(origin, Some((Origin::Committed(at), taken)) if at > taken);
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
        let Approach { sight, lock, wait } = approach;
        let request = Request {
            wait,
            snapshot: self.snapshot_for_write(sight).await?,
            holds_to_row: sight == Sight::ByKey,
            fresh_from: (sight != Sight::Latest).then_some(self.0.step),
            ..Request::new(tree, key, Expects::Row, lock)
        };
        self.note_read(sight, || Span::point(tree, key));
        let mut left_for = None;
        let edit = |base: Option<Base<'_>>| {
            let Base { value, changed, .. } = base.expect("a row was expected");
            let change = decide(Current { value, changed })?;
            left_for = match &change {
                Change::Move(to) => Some(to.clone()),
                Change::Delete if !self.transaction().0.moves.borrow().is_empty() => Some(vec![]),
                _ => None,
            };
            Ok::<_, E>(match change {
                Change::Leave => Edit::Leave,
                Change::Lock => Edit::Lock,
                Change::Put(value) if lock == RowLock::Update => {
                    Edit::Write(Kind::Rekey, value.into())
                }
                Change::Put(value) => Edit::Write(Kind::Update, value.into()),
                Change::Delete => Edit::Write(Kind::Delete, Cow::default()),
                Change::Move(key) => Edit::Write(Kind::Move, key.into()),
            })
        };
        let found = self.transaction().write(request, edit).await?;
        if let (Found::Row(()), Some(to)) = (&found, left_for) {
            Box::pin(self.transaction().note_departure(tree, key, &to)).await?;
        }
        Ok(match found {
            // The caller asked for the row by its key, and would not know to check that again.
            Found::Moved(..) if sight == Sight::ByKey => Found::Absent,
            // The transaction that moved the row here took it away too, and left no address.
            Found::Absent
                if matches!(sight, Sight::MovedAt(_))
                    && Box::pin(self.get(tree, key, sight)).await?.is_none() =>
            {
                return Err(Error::ConcurrentUpdate.into());
            }
            found => found,
        })
    }

    pub async fn lock(&self, tree: Tree, key: &[u8], approach: Approach) -> Result<Found<Locked>> {
        let mut locked = None;
        let decide = |Current { value, changed }: Current<'_>| {
            locked = Some(Locked { value: value.to_vec(), changed });
            Ok::<_, Error>(Change::Lock)
        };
        Ok(match self.change(tree, key, approach, decide).await? {
            Found::Row(()) => {
                let mut locked = locked.expect("the row was shown");
                // A key-share lock takes no notice of other updates, so it shows the snapshot's row.
                let has_snapshot = self.snapshot_for_write(approach.sight).await?.is_some();
                if approach.lock == RowLock::KeyShare && has_snapshot && !locked.changed {
                    let seen = self.get(tree, key, approach.sight).await?;
                    locked.value = seen.map_or(locked.value, |row| row.value);
                }
                Found::Row(locked)
            }
            Found::Absent => Found::Absent,
            Found::Moved(key, sight) => Found::Moved(key, sight),
            Found::AlreadyWritten => Found::AlreadyWritten,
            Found::Skipped => Found::Skipped,
        })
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
