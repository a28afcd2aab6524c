//! Which of a transaction's updates may be additions.
//!
//! An update locks its row until the commit, and an application may rely on that as on a mutex. So
//! unless its column is reservable, it is made as an addition only in a pipeline's *tail*, where no
//! statement is expected to read any more. If one does after all, the tail is run again with locks.

use baton_host::{planted, rare};
use baton_tree::Tree;
use smallvec::SmallVec;

use super::offer::{Ground, Offer};
use crate::spans::Key;
use crate::{Addition, Isolation, Statement, Transaction, Usage};

/// Each addition is remembered by itself until its transaction ends, where locks are kept as ranges.
const MOST_ADDITIONS: usize = 4096;

type Rows = SmallVec<[(Tree, Key); 2]>;

fn is_among(rows: &Rows, tree: Tree, key: &[u8]) -> bool {
    rows.iter().any(|it| it.0 == tree && *it.1 == *key)
}

#[derive(Default)]
pub struct Outlook {
    /// It locks no contended row, so no queue forms behind it while it waits for a holder.
    pub may_post: bool,
    /// Counts the times that it has been set.
    pub revision: u32,
    /// The rows to which the updates of its tail are to be additions.
    foreseen: Rows,
    /// Those that they have added to.
    pub(super) unlocked: Rows,
    is_in_tail: bool,
    /// An update of the tail has waited for its row, and that has gone.
    has_lost_row: bool,
}

impl Transaction {
    /// The pipeline will not gather the leaves that it can post to, among them those of `rows`, which its tail updates.
    ///
    /// A row stays foreseen if the course is set again, though its home may no longer be found. Its leaf has not
    /// been fetched, so a pipeline that forgot it would think that it could dash, and would lock a hot row.
    pub fn set_course<'k>(&self, may_post: bool, rows: impl IntoIterator<Item = (Tree, &'k [u8])>) {
        {
            let mut outlook = self.0.outlook.borrow_mut();
            (outlook.may_post, outlook.revision) = (may_post, outlook.revision + 1);
            if planted!("rerouted-pipeline-forgets-its-additions") {
                outlook.foreseen.clear();
            }
        }
        self.foresee(rows);
    }

    fn foresee<'k>(&self, rows: impl IntoIterator<Item = (Tree, &'k [u8])>) {
        for (tree, key) in rows {
            let mut outlook = self.0.outlook.borrow_mut();
            if !is_among(&outlook.foreseen, tree, key)
                && self
                    .node()
                    .placement_of(tree, key)
                    .map_or(outlook.is_in_tail, |it| it.takes_additions)
            {
                outlook.foreseen.push((tree, key.into()));
            }
        }
    }

    pub fn foresees_additions(&self) -> bool {
        !self.0.outlook.borrow().foreseen.is_empty()
    }

    /// Says that the transaction will read nothing more before it commits, and will update these rows.
    pub fn begin_tail<'k>(&self, rows: impl IntoIterator<Item = (Tree, &'k [u8])>) {
        self.0.outlook.borrow_mut().is_in_tail = true;
        self.0.outlook.borrow_mut().foreseen.clear();
        self.0.marks.borrow_mut().begin_tail();
        self.foresee(rows);
    }

    /// Has its further updates take their locks. Says whether the tail has made any addition, which the
    /// caller must then roll back and run again.
    pub fn abandon_tail(&self) -> bool {
        let mut outlook = self.0.outlook.borrow_mut();
        outlook.is_in_tail = false;
        outlook.foreseen.clear();
        let unlocked = std::mem::take(&mut outlook.unlocked);
        unlocked.iter().for_each(|(tree, key)| self.node().note_unfit(*tree, key));
        if !unlocked.is_empty() {
            self.0.marks.borrow_mut().rewind_tail();
        }
        !unlocked.is_empty()
    }

    /// For a reply that is sent, and for a statement that may read. A tail has one if its plan has changed during a wait.
    pub fn leave_tail(&self) -> Result<(), NeedsLocks> {
        if self.0.outlook.borrow().is_in_tail {
            self.require_earlier_locks()?;
            self.abandon_tail();
        }
        Ok(())
    }

    /// A read counts only under the locks that the tail's earlier updates would have taken.
    fn require_earlier_locks(&self) -> Result<(), NeedsLocks> {
        let has_them = self.0.outlook.borrow().unlocked.is_empty()
            || planted!("rule-25-absence-read-without-locks");
        if has_them { Ok(()) } else { Err(NeedsLocks) }
    }

    /// Whether an addition to a reservable column of this row would go to the home of its leaf.
    pub fn posts_additions_to(&self, tree: Tree, key: &[u8]) -> bool {
        self.isolation() == Isolation::ReadCommitted
            && self.node().addition_target(tree, key).is_some()
    }

    /// Whether the pipeline can do without the leaf of a key that it is going to write.
    pub(crate) fn will_post(&self, tree: Tree, key: &[u8], is_entry: bool) -> bool {
        let outlook = self.0.outlook.borrow();
        outlook.may_post
            && match is_entry {
                true => self.node().post_target(tree, key).is_some(),
                false => is_among(&outlook.foreseen, tree, key),
            }
    }
}

/// The tail's additions must be undone, and its updates run again with locks (rule 25).
#[derive(Debug)]
pub struct NeedsLocks;

/// Shows that the tail has made no addition which a transaction that is waited for could have passed.
pub struct MayWait(());

/// An update of the row with one key. It can be an addition, and [then](ByKey::with_lock) [`Locking`].
pub struct ByKey<'a, Means = Adding> {
    statement: &'a Statement,
    tree: Tree,
    key: &'a [u8],
    means: Means,
}

pub struct Adding {
    was_offered: bool,
}

pub struct Locking;

impl Statement {
    /// After a row was lost, an update might find that of a transaction that has passed the tail's additions, and
    /// has also filled the lost one's key. So it is then in no tail.
    pub fn update_by_key<'a>(&'a self, tree: Tree, key: &'a [u8]) -> Result<ByKey<'a>, NeedsLocks> {
        if self.transaction().0.outlook.borrow().has_lost_row {
            self.transaction().leave_tail()?;
        }
        Ok(ByKey { statement: self, tree, key, means: Adding { was_offered: false } })
    }
}

impl<Means> ByKey<'_, Means> {
    /// Ends an update that has found no row that passes its conditions, which is a read.
    pub fn found_nothing(self) -> Result<(), NeedsLocks> {
        self.statement.transaction().require_earlier_locks()
    }
}

impl<'a> ByKey<'a> {
    /// `None` if this update must take its row's lock.
    pub fn offer(
        &mut self,
        ground: Ground,
        addition: impl FnOnce() -> Option<Addition>,
    ) -> Option<Offer<'a>> {
        let Self { statement, tree, key, .. } = *self;
        let transaction = statement.transaction();
        let outlook = transaction.0.outlook.borrow();
        let may_add = match ground {
            _ if transaction.isolation() != Isolation::ReadCommitted => false,
            Ground::Tail => outlook.is_in_tail && is_among(&outlook.foreseen, tree, key),
            Ground::Reservable => {
                transaction.0.posts.borrow().0.len() < MOST_ADDITIONS
                    && !transaction.holds_row(tree, key)
            }
        };
        let mut addition = may_add.then(addition)??;
        addition.joins_since = Some(transaction.0.boundaries.borrow().last_but(statement.step()).0);
        // A transaction that was not routed as a whole is not in the planner's sample yet.
        if transaction.connection().is_followed() {
            transaction.note_use(tree, key, Usage::Add).expect("an addition never departs");
        } else if outlook.revision == 0
            && let Some(mut route) = transaction.connection().database().route()
        {
            route.add_row(tree, key, Usage::Add);
            route.course();
        }
        self.means.was_offered = true;
        Some(Offer { statement, tree, key, addition, ground, defaults: None })
    }

    pub fn leave_to_wait(&self) -> Result<MayWait, NeedsLocks> {
        self.statement.transaction().require_earlier_locks().map(MayWait)
    }

    /// Fails if the tail has added to the row. Two that had both done so would wait for each other.
    pub fn with_lock(self) -> Result<ByKey<'a, Locking>, NeedsLocks> {
        let Self { statement, tree, key, means } = self;
        if means.was_offered {
            rare!("addition: it needs the lock");
            statement.transaction().node().note_unfit(tree, key);
        }
        let has_added = is_among(&statement.transaction().0.outlook.borrow().unlocked, tree, key)
            && !planted!("rule-25-addition-before-its-rows-lock");
        if has_added { Err(NeedsLocks) } else { Ok(ByKey { statement, tree, key, means: Locking }) }
    }
}

impl ByKey<'_, Locking> {
    /// If it has waited for the row, a second run would go by the same mark, and would only let others at the
    /// tail's earlier rows. It then needs their locks only if another update follows.
    pub fn found_it_gone(self) -> Result<(), NeedsLocks> {
        if !self.statement.has_waited_for(self.tree, self.key) {
            return self.found_nothing();
        }
        let mut outlook = self.statement.transaction().0.outlook.borrow_mut();
        outlook.has_lost_row |= outlook.is_in_tail;
        Ok(())
    }
}
