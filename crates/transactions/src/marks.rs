//! Once a statement has waited for a row, every later try is for that row.
//!
//! Before it waits, a statement [marks](crate::row::identity) its row. It may try again in three ways, and
//! the mark lasts through each:
//!
//! - An addition is offered again, or takes the row's lock after all.
//! - A pipeline's tail is undone, and run again with locks.
//! - An errand is declined, and its origin runs it.
//!
//! In the last two the statements are new ones, and the first run's marks are *due* to them. A mark goes
//! to the statement that has its place in the transaction, since a later one must see the row that has
//! taken the key. It lapses once that place has passed, even if the statement there came to no row.
//!
//! An errand's second run is a new transaction, which starts after the change that the first one waited for.
//! None of its statements may act as if it had begun before that change. So an errand's mark never alters a
//! result: it only makes the second run fail if that comes to a new row at the mark's key.

use std::cell::{OnceCell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_model::Timestamp;
use baton_tree::Tree;
use serde::{Deserialize, Serialize};

use crate::commit::pipeline::Snapshot;
use crate::row::cell::Step;
use crate::row::request::{Edit, Expects, Request};
use crate::spans::Key;
use crate::{
    Approach, Change, Error, Found, Isolation, Result, RowLock, Sight, Statement, Transaction, Wait,
};

/// A transaction forgets its oldest marks past this many.
const MOST_MARKS: usize = 256;
/// How long a home keeps the versions that a declined errand's marks need, for its origin to take over.
const HANDOVER: Duration = Duration::from_secs(5);

/// Names a row that a statement has waited for: the one that had `key` at `at`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowMark {
    tree: Tree,
    key: Vec<u8>,
    at: Timestamp,
    /// How many of the transaction's statements had set out for rows before this one.
    place: u64,
    /// The unique key by which the statement's scan found the row, if any.
    name: Option<Vec<u8>>,
}

struct Kept {
    mark: RowMark,
    /// Keeps the versions since the mark from being pruned.
    horizon: Arc<Snapshot>,
    /// `None` while it is due.
    statement: Option<Step>,
    /// Whether a new row at its key may be the right one for the next run. That is so for another transaction,
    /// behind a statement that is run again, and if the statement got its row as it had been, since its wait has
    /// then shown it nothing.
    is_in_doubt: bool,
}

#[derive(Default)]
pub struct Marks {
    kept: VecDeque<Kept>,
    next_place: u64,
    /// The place of the tail's first statement, once that has begun.
    tail_from: Option<u64>,
    has_lost_track: bool,
    /// The same since the tail began. Before that, a routine may have caught the error.
    has_tail_lost_track: bool,
}

/// A statement, as its transaction's marks know it.
#[derive(Debug)]
pub struct Seeker {
    step: Step,
    place: OnceCell<u64>,
    /// The row that it has last found by a unique key, and that key.
    named: RefCell<Option<(Tree, Key, Vec<u8>)>>,
}

/// Which row a try at a key is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    /// The one that the statement's sight shows.
    Unmarked,
    Marked(Timestamp),
    /// The row of an earlier run has gone, and it is in doubt whether another may take its place.
    Lost,
}

impl Aim {
    pub fn mark(self) -> Option<Timestamp> {
        if let Self::Marked(at) = self { Some(at) } else { None }
    }
}

impl Seeker {
    pub fn new(step: Step) -> Self {
        Self { step, place: OnceCell::new(), named: RefCell::default() }
    }

    fn name_of(&self, tree: Tree, key: &[u8]) -> Option<Vec<u8>> {
        let named = self.named.borrow();
        named.as_ref().filter(|it| it.0 == tree && *it.1 == *key).map(|it| it.2.clone())
    }
}

impl Marks {
    /// Gives the statement the next place, unless it has one.
    pub fn place_of(&mut self, seeker: &Seeker) -> u64 {
        *seeker.place.get_or_init(|| {
            self.next_place += 1;
            self.next_place - 1
        })
    }

    fn of(&mut self, statement: Step, tree: Tree, key: &[u8]) -> Option<&mut Kept> {
        let is_meant = |it: &&mut Kept| it.mark.tree == tree && it.mark.key == key;
        self.kept.iter_mut().filter(is_meant).find(|it| it.statement == Some(statement))
    }

    /// The marks of an earlier run that this statement must heed.
    fn due(&mut self, seeker: &Seeker, tree: Tree) -> impl Iterator<Item = &mut Kept> {
        let (own, next) = (seeker.place.get().copied(), self.next_place);
        self.kept.iter_mut().filter(move |Kept { mark, statement, .. }| {
            let has_lapsed = mark.place < next
                && own != Some(mark.place)
                && !baton_host::planted!("mark-outlives-its-statement");
            statement.is_none() && mark.tree == tree && !has_lapsed
        })
    }

    /// A statement ahead of a due mark's place heeds it too, but leaves it due.
    fn claim(&mut self, seeker: &Seeker, tree: Tree, key: &[u8]) {
        if let Some(due) = self.due(seeker, tree).find(|it| it.mark.key == key)
            && seeker.place.get() >= Some(&due.mark.place)
        {
            due.statement = Some(seeker.step);
        }
    }

    pub fn begin_tail(&mut self) {
        (self.tail_from, self.has_tail_lost_track) = (Some(self.next_place), false);
    }

    /// Makes the marks of the tail's statements due.
    pub fn rewind_tail(&mut self) {
        self.next_place = self.tail_from.take().expect("a tail has begun");
        for kept in self.kept.iter_mut().filter(|it| it.mark.place >= self.next_place) {
            kept.statement = None;
            // The statements before it may now follow a commit that has seen a new row at its key.
            kept.is_in_doubt |= kept.mark.place > self.next_place;
        }
    }
}

impl Transaction {
    /// Call it before each wait of a statement that has a mark or a snapshot.
    pub(crate) fn keep_mark(&self, seeker: &Seeker, tree: Tree, key: &[u8], at: Timestamp) {
        self.connection().stay();
        let (mut marks, statement) = (self.0.marks.borrow_mut(), Some(seeker.step));
        if let Some(own) = marks.of(seeker.step, tree, key) {
            own.is_in_doubt = false;
            return;
        }
        let (place, name) = (marks.place_of(seeker), seeker.name_of(tree, key));
        let mark = RowMark { tree, key: key.into(), at, place, name };
        if marks.kept.len() >= MOST_MARKS {
            marks.kept.pop_front();
        }
        let horizon = self.node().pipeline.hold_horizon_at(at);
        marks.kept.push_back(Kept { mark, horizon, statement, is_in_doubt: false });
    }

    /// Call it when a statement has ended. Its marks stay only if it may be run again.
    pub(crate) fn release_marks(&self, seeker: &Seeker) {
        let mut marks = self.0.marks.borrow_mut();
        if marks.tail_from.is_none() && !self.connection().is_errand() {
            marks.kept.retain(|it| it.statement != Some(seeker.step));
        }
    }

    /// Whether it is an errand, or runs one that had waited for rows when it was declined.
    pub fn needs_rows_names(&self) -> bool {
        self.connection().is_errand() || self.has_marks()
    }

    /// For an errand, whether it has waited for any row.
    pub fn has_marks(&self) -> bool {
        !self.0.marks.borrow().kept.is_empty()
    }

    /// The error for a row that has gone where the statement can't follow, such as to another partition.
    pub(crate) fn lose_track(&self) -> Error {
        self.connection().stay();
        let mut marks = self.0.marks.borrow_mut();
        (marks.has_lost_track, marks.has_tail_lost_track) = (true, true);
        Error::ConcurrentUpdate
    }

    /// Whether it has met such a row. A second run's scan would only find nothing.
    pub fn has_lost_track(&self) -> bool {
        self.0.marks.borrow().has_lost_track
    }

    /// Whether its tail may be run again. Nothing may once it has lost track of its row.
    pub fn may_run_tail_again(&self) -> bool {
        !self.0.marks.borrow().has_tail_lost_track
    }

    /// For the origin of an errand that is about to be declined.
    pub fn hand_over_marks(&self) -> Vec<RowMark> {
        let kept = self.0.marks.take().kept.into_iter();
        let (marks, horizons): (Vec<_>, Vec<_>) = kept.map(|it| (it.mark, it.horizon)).unzip();
        if !marks.is_empty() {
            self.node().life.spawn(async move {
                baton_host::sleep(HANDOVER).await;
                drop(horizons);
            });
        }
        marks
    }

    /// Call it before the first statement of an errand that has been declined.
    pub fn take_over_marks(&self, marks: Vec<RowMark>) {
        let due = |mark: RowMark| {
            let horizon = self.node().pipeline.hold_horizon_at(mark.at);
            Kept { mark, horizon, statement: None, is_in_doubt: true }
        };
        self.0.marks.borrow_mut().kept.extend(marks.into_iter().map(due));
    }
}

impl Statement {
    /// Call it before a search for rows to lock or change, so that its place doesn't depend on what it finds.
    pub fn take_place(&self) {
        self.transaction().0.marks.borrow_mut().place_of(self.hold().seeker);
    }

    /// Whether it has waited for a row at this key, in this run or an earlier one, at read committed. A read
    /// may then show another row, and only a lock or an addition can say what has become of its own.
    pub fn has_waited_for(&self, tree: Tree, key: &[u8]) -> bool {
        let mut marks = self.transaction().0.marks.borrow_mut();
        self.transaction().isolation() == Isolation::ReadCommitted
            && (marks.of(self.step(), tree, key).is_some()
                || marks.due(self.hold().seeker, tree).any(|it| it.mark.key == key))
    }

    /// Call it before each try to lock, change or add to a row.
    pub(crate) async fn aim(
        &self,
        tree: Tree,
        key: &[u8],
        sight: Sight,
        wait: Wait,
    ) -> Result<Aim> {
        let (transaction, seeker) = (self.transaction(), self.hold().seeker);
        let (at, is_in_doubt) = {
            let mut marks = transaction.0.marks.borrow_mut();
            if matches!(wait, Wait::Block | Wait::Later) {
                marks.place_of(seeker);
            }
            if let Some(own) = marks.of(seeker.step, tree, key) {
                return Ok(Aim::Marked(own.mark.at));
            }
            let Some(due) = marks.due(seeker, tree).find(|it| it.mark.key == key) else {
                return Ok(Aim::Unmarked);
            };
            (due.mark.at, due.is_in_doubt)
        };
        baton_host::rare!("mark: it is due to a statement that is run again");
        if is_in_doubt || sight != Sight::ByKey {
            let look = Request {
                wait: Wait::Later,
                snapshot: Some(at),
                ..Request::new(tree, key, Expects::Row, RowLock::KeyShare)
            };
            let found = Box::pin(transaction.write(look, |_| Ok::<_, Error>(Edit::Leave))).await?;
            if matches!(found, Found::Absent | Found::Moved(..)) {
                if !baton_host::planted!("second-run-passes-a-departed-row") {
                    Box::pin(self.follow(tree, found)).await?;
                }
                return Ok(Aim::Lost);
            } else if transaction.isolation() != Isolation::ReadCommitted {
                return Ok(Aim::Unmarked);
            }
        }
        transaction.0.marks.borrow_mut().claim(seeker, tree, key);
        Ok(Aim::Marked(at))
    }

    /// Fails if a row's moves lead out of its tree, as they would have failed the run that waited for it.
    async fn follow(&self, tree: Tree, mut found: Found<()>) -> Result<()> {
        while let Found::Moved(key, sight) = found {
            let look = Approach { sight, lock: RowLock::KeyShare, wait: Wait::Later };
            found = self.change(tree, &key, look, |_| Ok::<_, Error>(Change::Leave)).await?;
        }
        Ok(())
    }

    /// Call it when a try has come to a row that it could lock.
    pub(crate) fn reach(&self, aim: Aim, tree: Tree, key: &[u8], has_changed: bool) -> Result<()> {
        if let Some(own) = self.transaction().0.marks.borrow_mut().of(self.step(), tree, key) {
            own.is_in_doubt = !has_changed;
        }
        if aim == Aim::Lost { Err(Error::ConcurrentUpdate) } else { Ok(()) }
    }

    /// If [`Transaction::needs_rows_names`], call this before locking a row that a scan has found by the
    /// unique key `name`. It fails if that has passed to this row from one that an earlier run waited for.
    pub async fn require_row_meant(
        &self,
        name: Vec<u8>,
        (tree, key): (Tree, &[u8]),
        approach: Approach,
    ) -> Result<()> {
        let (marks, seeker) = (&self.transaction().0.marks, self.hold().seeker);
        let has_name = |it: &&mut Kept| it.mark.name.as_ref() == Some(&name);
        let due = marks.borrow_mut().due(seeker, tree).find(has_name).map(|it| it.mark.clone());
        seeker.named.replace(Some((tree, key.into(), name)));
        let Some(mark) = due.filter(|mark| mark.key != key) else { return Ok(()) };
        // A routine may have skipped the statement that waited, and made the row in its stead.
        if self.transaction().has_own_version_before(tree, key, self.step()).await?
            && !baton_host::planted!("mark-outlives-its-statement")
        {
            return Ok(());
        }
        marks.borrow_mut().claim(seeker, tree, &mark.key);
        let (mut at, mut sight) = (mark.key.clone(), Sight::MovedAt(mark.at));
        while at != key {
            match self.lock(tree, &at, Approach { sight, ..approach }).await? {
                Found::Moved(to, then) => (at, sight) = (to, then),
                _ => return Err(Error::ConcurrentUpdate),
            }
        }
        Ok(())
    }
}
