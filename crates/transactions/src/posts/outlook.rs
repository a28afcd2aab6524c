//! Which of a transaction's updates may be additions.
//!
//! An update locks its row until the commit, and an application may rely on that as on a mutex. So
//! unless its column is reservable, it is made as an addition only in a pipeline's *tail*, where no
//! statement is expected to read any more. If one does after all, the tail is run again with locks.

use baton_host::planted;
use baton_tree::Tree;
use smallvec::SmallVec;

use super::offer::{Ground, Offer};
use crate::spans::Key;
use crate::{Addition, Error, Isolation, Result, Statement, Transaction, Usage};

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
    /// Call this before the pipeline gathers its leaves, and again if the plan may have changed
    /// meanwhile. It then stops waiting for the leaves that it can post to.
    ///
    /// A row stays foreseen, though its home may no longer be found. Its leaf has not been fetched, so a
    /// pipeline that forgot it would think that it could dash, and would lock a hot row.
    pub fn set_course(&self, may_post: bool) {
        let mut outlook = self.0.outlook.borrow_mut();
        (outlook.may_post, outlook.revision) = (may_post, outlook.revision + 1);
        if planted!("rerouted-pipeline-forgets-its-additions") {
            outlook.foreseen.clear();
        }
    }

    /// Call this for each update of the tail after [`Self::set_course`], and again after
    /// [`Self::begin_tail`].
    pub fn foresee(&self, tree: Tree, key: &[u8]) {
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

    pub fn foresees_additions(&self) -> bool {
        !self.0.outlook.borrow().foreseen.is_empty()
    }

    /// Says that the transaction will read nothing more before it commits.
    pub fn begin_tail(&self) {
        let mut outlook = self.0.outlook.borrow_mut();
        outlook.is_in_tail = true;
        outlook.foreseen.clear();
        self.0.marks.borrow_mut().begin_tail();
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

impl Statement {
    /// `None` if this update must take its row's lock.
    pub fn offer<'a>(
        &'a self,
        (tree, key): (Tree, &'a [u8]),
        ground: Ground,
        addition: impl FnOnce() -> Option<Addition>,
    ) -> Option<Offer<'a>> {
        let transaction = self.transaction();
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
        addition.joins_since = Some(transaction.0.boundaries.borrow().last_but(self.step()).0);
        // A transaction that was not routed as a whole is not in the planner's sample yet.
        if outlook.revision == 0
            && let Some(mut route) = transaction.connection().database().route()
        {
            route.add_row(tree, key, Usage::Add);
            route.course();
        }
        Some(Offer { statement: self, tree, key, addition, ground, defaults: None })
    }

    /// Call this before an update answers that it has found no row. That is a read, and counts only under
    /// the locks that the tail's earlier updates would have taken (rule 25).
    pub fn require_earlier_locks(&self) -> Result<()> {
        let has_them = self.transaction().0.outlook.borrow().unlocked.is_empty()
            || planted!("rule-25-absence-read-without-locks");
        if has_them { Ok(()) } else { Err(Error::ConcurrentUpdate) }
    }

    /// Call this instead if the update has waited for its row. It then needs those locks only if another follows.
    pub fn note_lost_row(&self) {
        let mut outlook = self.transaction().0.outlook.borrow_mut();
        outlook.has_lost_row |= outlook.is_in_tail;
    }

    /// Call this before an update by key. It might find the row of a transaction that has passed the tail's
    /// additions, and has also filled the key of the lost one.
    pub fn leave_tail_if_row_was_lost(&self) -> Result<()> {
        let has_lost_row = self.transaction().0.outlook.borrow().has_lost_row;
        if has_lost_row { self.leave_tail() } else { Ok(()) }
    }

    /// Call this before a statement that may read. A tail has one if its plan has changed during a wait.
    pub fn leave_tail(&self) -> Result<()> {
        if self.transaction().0.outlook.borrow().is_in_tail {
            self.require_earlier_locks()?;
            self.transaction().abandon_tail();
        }
        Ok(())
    }

    /// Call this before an update takes its row's lock. Two tails that had both added to the row would
    /// wait for each other.
    pub fn require_no_addition_by_tail(&self, tree: Tree, key: &[u8]) -> Result<()> {
        let has_added = is_among(&self.transaction().0.outlook.borrow().unlocked, tree, key)
            && !planted!("rule-25-addition-before-its-rows-lock");
        if has_added { Err(Error::ConcurrentUpdate) } else { Ok(()) }
    }
}
