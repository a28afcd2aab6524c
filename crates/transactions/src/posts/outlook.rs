//! What a pipeline whose commit has arrived is known to do, and so may post.
//!
//! An update locks its row until the commit, and an application may rely on that as on a mutex. So
//! an update is made as an addition only in a pipeline's *tail*, where no statement reads any more.

use baton_tree::Tree;

use super::offer::Offer;
use crate::spans::Key;
use crate::{Addition, Isolation, Statement, Transaction};

#[derive(Default)]
pub struct Outlook {
    /// It locks no contended row, so no queue forms behind it while it waits for a holder.
    pub may_post: bool,
    /// Counts the times that it has been set.
    pub revision: u32,
    /// The updates of its tail that are to be additions, in their order.
    foreseen: Vec<(Tree, Key, Addition)>,
    /// Rows that one of those updates will have to lock, so that none adds to them. Two pipelines that
    /// had both added would wait for each other's locks.
    to_lock: Vec<(Tree, Key)>,
    is_in_tail: bool,
}

impl Transaction {
    /// Call this before the pipeline gathers its leaves, and again if the plan may have changed
    /// meanwhile. It then stops waiting for the leaves that it can post to.
    pub fn set_course(&self, may_post: bool) {
        let mut outlook = self.0.outlook.borrow_mut();
        (outlook.may_post, outlook.revision) = (may_post, outlook.revision + 1);
        outlook.foreseen.clear();
    }

    /// Call this for each update of the tail after [`Self::set_course`], and again after
    /// [`Self::begin_tail`].
    pub fn foresee(&self, tree: Tree, key: &[u8], addition: impl FnOnce() -> Option<Addition>) {
        let mut outlook = self.0.outlook.borrow_mut();
        if !self.node().placement_of(tree, key).map_or(outlook.is_in_tail, |it| it.takes_additions)
            || outlook.to_lock.iter().any(|it| it.0 == tree && *it.1 == *key)
        {
            return;
        }
        if let Some(addition) = addition() {
            outlook.foreseen.push((tree, key.into(), addition));
        } else if !baton_host::planted!("rule-25-addition-before-its-rows-lock") {
            outlook.foreseen.retain(|it| it.0 != tree || *it.1 != *key);
            outlook.to_lock.push((tree, key.into()));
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
    }

    /// Whether the pipeline can do without the leaf of a key that it is going to write.
    pub(crate) fn will_post(&self, tree: Tree, key: &[u8], is_entry: bool) -> bool {
        let outlook = self.0.outlook.borrow();
        outlook.may_post
            && match is_entry {
                true => self.node().post_target(tree, key).is_some(),
                false => outlook.foreseen.iter().any(|it| it.0 == tree && *it.1 == *key),
            }
    }
}

impl Statement {
    /// `None` unless this update was foreseen, and the tail has begun.
    pub fn offer<'a>(
        &'a self,
        tree: Tree,
        key: &'a [u8],
        addition: impl FnOnce() -> Option<Addition>,
    ) -> Option<Offer<'a>> {
        let transaction = self.transaction();
        let mut outlook = transaction.0.outlook.borrow_mut();
        if !outlook.is_in_tail || transaction.isolation() != Isolation::ReadCommitted {
            return None;
        }
        let is_its_row = |it: &(Tree, Key, Addition)| it.0 == tree && *it.1 == *key;
        let at = outlook.foreseen.iter().position(is_its_row)?;
        outlook.foreseen.remove(at);
        let later = outlook.foreseen.iter().filter(|it| is_its_row(it)).map(|it| it.2.clone());
        let later = later.filter(|_| !baton_host::planted!("rule-25-second-addition-not-reserved"));
        Some(Offer::new(self, tree, key, [addition()?].into_iter().chain(later).collect()))
    }
}
