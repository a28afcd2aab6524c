//! Making an update as an addition: by a post if its row is free, and otherwise in the row's queue.

use baton_host::rare;
use baton_tree::Tree;
use bytes::Bytes;

use super::Posted;
use crate::commit::knowledge::LATEST;
use crate::commit::pipeline::Dependency;
use crate::locks::mode::Mode;
use crate::row::request::{Base, Edit, Expects, Request};
use crate::{Addition, Error, Found, Result, RowLock, Statement, Wait};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Added {
    Done,
    /// There is no such row.
    Absent,
    /// A lock or a waiter is in its way.
    NotYet,
    /// Only an ordinary update can say what it does, since it may break a bound or the row is unusual.
    NeedsLock,
}

/// One statement's addition to one row.
pub struct Offer<'a> {
    statement: &'a Statement,
    tree: Tree,
    key: &'a [u8],
    /// Its own, and then those that later statements are expected to make to the same row.
    additions: Vec<Addition>,
}

impl<'a> Offer<'a> {
    /// The transaction must be at read committed.
    pub fn new(
        statement: &'a Statement,
        tree: Tree,
        key: &'a [u8],
        additions: Vec<Addition>,
    ) -> Self {
        Self { statement, tree, key, additions }
    }

    /// Makes the addition unless that takes a wait for a lock.
    pub async fn try_now(&self) -> Result<Added> {
        let (transaction, &Self { tree, key, .. }) = (self.statement.transaction(), self);
        let (node, connection) = (transaction.node(), transaction.connection());
        while transaction.has_time_to_post(tree, key)
            && let Some(target) = node.addition_target(tree, key)
        {
            let change = (Bytes::copy_from_slice(key), Posted::Add(self.additions.clone()));
            let sent = transaction.send_post(target, tree, vec![change]).await?;
            // Its successor finds the addition in the leaf if the dead holder has stored it.
            let Some(applied) = connection.interruptible(sent.answer.clone()).await?? else {
                rare!("addition: its holder dies");
                continue;
            };
            transaction.check_running()?;
            return Ok(self.count(match (applied.leaves.len(), applied.is_unfit) {
                (0, false) => Added::NotYet,
                (0, true) => Added::NeedsLock,
                _ => Added::Done,
            }));
        }
        self.write(Wait::Later).await
    }

    /// Fetches the leaf, and waits for its turn. It is still an addition then, so those who have queued
    /// behind a lock all go at once, and don't keep the queue alive.
    pub async fn make_in_turn(&self) -> Result<Added> {
        self.write(Wait::Block).await
    }

    async fn write(&self, wait: Wait) -> Result<Added> {
        let request = Request {
            wait,
            holds_to_row: (wait == Wait::Block).then(|| self.statement.hold()),
            ..Request::new(self.tree, self.key, Expects::Row, Mode::ADDITION)
        };
        let add = |_: Option<Base<'_>>| Ok::<_, Error>(Edit::Add(&self.additions));
        let found = self.statement.transaction().write(request, add).await?;
        Ok(self.count(match found {
            Found::Row(()) => Added::Done,
            Found::Absent => Added::Absent,
            // It may be unfit too, but a needless lock would have to drain the row.
            Found::Skipped if wait != Wait::Block => Added::NotYet,
            Found::Skipped | Found::Moved(..) | Found::AlreadyWritten(_) => Added::NeedsLock,
        }))
    }

    fn count(&self, added: Added) -> Added {
        let transaction = self.statement.transaction();
        match added {
            Added::Done => {
                transaction.node().counters.additions.add_one();
                // It may rest on any commit in this node's log (rule 18).
                transaction
                    .connection()
                    .depend_on(Dependency { at: LATEST, ..Dependency::default() });
            }
            Added::NeedsLock => {
                rare!("addition: it needs the lock");
                transaction.node().note_unfit(self.tree, self.key);
            }
            Added::Absent | Added::NotYet => {}
        }
        added
    }
}

impl Statement {
    /// Takes the ordinary lock of each row that the transaction has added to, and says whether there was
    /// any. An update that finds no row has read something after all, so it calls this and looks again.
    pub async fn lock_added_rows(&self) -> Result<bool> {
        let rows = self.transaction().0.posts.borrow().added_rows();
        for (tree, key) in
            rows.iter().filter(|_| !baton_host::planted!("rule-25-absence-read-without-locks"))
        {
            let request = Request::new(*tree, key, Expects::Row, RowLock::NoKeyUpdate);
            self.transaction().write(request, |_| Ok::<_, Error>(Edit::Lock)).await?;
        }
        Ok(!rows.is_empty())
    }
}
