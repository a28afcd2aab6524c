//! Making an update as an addition: by a post if its row is free, and otherwise in the row's queue.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use baton_host::rare;
use baton_tree::Tree;
use bytes::Bytes;

use super::Posted;
use crate::commit::knowledge::LATEST;
use crate::commit::pipeline::Dependency;
use crate::locks::deadlock::Awaited;
use crate::locks::mode::Mode;
use crate::row::request::{Base, Edit, Expects, Request};
use crate::{Addition, Error, Found, Refusal, Result, Statement, Wait};

/// An addition that waits for one open addition looks again this often, since any other may decide it.
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// Newcomers could keep an addition in doubt for ever. After this many waits it takes the row's lock,
/// which keeps them out.
const MOST_WAITS: u32 = 32;

pub type Added = Result<(), Refusal>;

/// What allows an update to be an addition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ground {
    /// It is in a pipeline's tail, where nobody can tell.
    Tail,
    /// Its column has been declared reservable.
    Reservable,
}

/// One statement's addition to one row. The transaction must be at read committed.
pub struct Offer<'a> {
    pub statement: &'a Statement,
    pub tree: Tree,
    pub key: &'a [u8],
    pub addition: Addition,
    pub ground: Ground,
}

impl Offer<'_> {
    /// Makes the addition unless that takes a wait for another transaction.
    pub async fn try_now(&self) -> Result<Added> {
        let (transaction, &Self { tree, key, .. }) = (self.statement.transaction(), self);
        let (node, connection) = (transaction.node(), transaction.connection());
        while (self.ground == Ground::Reservable || transaction.has_time_to_post(tree, key))
            && let Some(target) = node.addition_target(tree, key)
        {
            let change = (Bytes::copy_from_slice(key), Posted::Add(self.addition.clone()));
            let sent = transaction.send_post(target, tree, vec![change]).await?;
            // Its successor finds the addition in the leaf if the dead holder has stored it.
            let Some(applied) = connection.interruptible(sent.answer.clone()).await?? else {
                rare!("addition: its holder dies");
                continue;
            };
            transaction.check_running()?;
            if !applied.leaves.is_empty() {
                if target.home == node.id {
                    // It may rest on any commit in this node's log (rule 18).
                    connection.depend_on(Dependency { at: LATEST, ..Dependency::default() });
                }
                return Ok(self.count());
            }
            transaction.0.posts.borrow_mut().0.pop_if(|last| Rc::ptr_eq(last, &sent));
            if applied.has_timed_out {
                return Err(Error::LockTimeout);
            }
            // A holder that has met an error can't say whether an earlier one has made the addition.
            let Some(refusal) = applied.refusal else { break };
            return Ok(Err(refusal));
        }
        self.write(Wait::Later).await
    }

    /// Fetches the leaf, and waits for its turn. It is still an addition then, so those who have queued
    /// behind a lock all go at once, and don't keep the queue alive.
    pub async fn make_in_turn(&self) -> Result<Added> {
        self.write(Wait::Block).await
    }

    /// Waits, with no lock, for as long as the answer depends on open additions.
    pub async fn outwait_doubt(&self, mut added: Added) -> Result<Added> {
        let (transaction, &Self { tree, key, .. }) = (self.statement.transaction(), self);
        let (connection, since) = (transaction.connection(), baton_host::now());
        let mut awaited = Awaited::default();
        for waits in 0..MOST_WAITS {
            let doubt @ Err(Refusal::DependsOn(adder)) = added else { return Ok(added) };
            rare!("addition: it waits for another to end");
            connection.0.leaves.borrow_mut().loosen();
            connection.announce_wait(tree, key, Mode::ADDITION, since);
            let mut release = pin!(connection.await_release(adder, &mut awaited, since));
            let mut has_ended = false;
            while added == doubt && !has_ended {
                // Some of the others may have ended. A home sees to that by itself.
                if transaction.node().addition_target(tree, key).is_none() {
                    transaction.node().fold_soon(tree, key);
                }
                has_ended =
                    baton_host::timeout(LOOK_AGAIN, &mut release).await.ok().transpose()?.is_some();
                added = self.try_now().await?;
            }
            if added == doubt {
                connection
                    .interruptible(baton_host::sleep(waits * Duration::from_millis(1)))
                    .await?;
            }
        }
        Ok(added)
    }

    /// Call this before the update takes the row's lock after all.
    pub fn give_up(self) {
        rare!("addition: it needs the lock");
        self.statement.transaction().node().note_unfit(self.tree, self.key);
    }

    async fn write(&self, wait: Wait) -> Result<Added> {
        let request = Request {
            wait,
            holds_to_row: (wait == Wait::Block).then(|| self.statement.hold()),
            ..Request::new(self.tree, self.key, Expects::Row, Mode::ADDITION)
        };
        let why = Refusal::Barred.into();
        let add = |_: Option<Base<'_>>| Ok::<_, Error>(Edit::Add(&self.addition, &why));
        Ok(match self.statement.transaction().write(request, add).await? {
            Found::Row(()) => self.count(),
            Found::Absent => Err(Refusal::Absent),
            Found::Skipped => Err(why.get()),
            Found::Moved(..) | Found::AlreadyWritten(_) => Err(Refusal::Unfit),
        })
    }

    fn count(&self) -> Added {
        let transaction = self.statement.transaction();
        transaction.node().counters.additions.add_one();
        if let Some(since) = self.addition.joins_since {
            transaction.0.posts.borrow_mut().forget_joined(since);
        }
        if self.ground == Ground::Tail {
            transaction.0.outlook.borrow_mut().unlocked.push((self.tree, self.key.into()));
        }
        Ok(())
    }
}
