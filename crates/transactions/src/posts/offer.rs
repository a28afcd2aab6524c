//! Making an update as an addition: by a post if its row is free, and otherwise in the row's queue.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use baton_host::{Instant, rare};
use baton_tree::Tree;
use bytes::Bytes;
use futures::FutureExt;

use super::outlook::MayWait;
use super::{Applied, Pass, Posted, Remark};
use crate::commit::knowledge::LATEST;
use crate::commit::pipeline::Dependency;
use crate::errands::routing::Target;
use crate::locks::deadlock::Awaited;
use crate::locks::mode::Mode;
use crate::marks::Aim;
use crate::row::request::{Base, Edit, Expects, Request};
use crate::row::requester::Requester;
use crate::row::sharing::can_be_grouped;
use crate::{Addition, Error, Found, Refusal, Result, Sight, Statement, Wait, Xid};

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
    /// See [`Self::try_with_defaults`].
    pub defaults: Option<Vec<u8>>,
}

/// The waits of one addition whose bounds are in doubt.
#[derive(Default)]
pub struct Doubt {
    since: Option<Instant>,
    waits: u32,
}

/// What has come of a post from a row's line.
pub enum InTurn {
    Made,
    /// This lock is in its way.
    Behind(Xid, Mode),
    /// The row has another line than that of its pass.
    Outside(Xid),
    NotMade,
    /// Its holder has died.
    InDoubt,
}

impl Offer<'_> {
    /// Makes the addition unless that takes a wait for another transaction.
    pub async fn try_now(&self) -> Result<Added> {
        let (transaction, &Self { tree, key, .. }) = (self.statement.transaction(), self);
        let node = transaction.node();
        self.statement.take_place();
        // A holder adds to whichever row has the key.
        while !self.statement.has_waited_for(tree, key)
            && self.defaults.is_none()
            && (self.ground == Ground::Reservable || transaction.has_time_to_post(tree, key))
            && let Some(target) = node.addition_target(tree, key)
        {
            // Its successor finds the addition in the leaf if the dead holder has stored it.
            let Some(applied) = self.post(target, Posted::Add(self.addition.clone())).await? else {
                continue;
            };
            if !applied.leaves.is_empty() {
                return Ok(self.count());
            }
            if let Some(Remark::Line(line)) = applied.remark {
                node.lines.hints.note(tree, key, line);
            }
            // A holder that has met an error can't say whether an earlier one has made the addition.
            match applied.refusal {
                Some(refusal) => return Ok(Err(refusal)),
                None if baton_host::planted!("holders-error-is-a-refusal") => {
                    return Ok(Err(Refusal::Unfit));
                }
                None => break,
            }
        }
        self.write(Wait::Later).await
    }

    /// `None` if the holder has died.
    async fn post(&self, target: Target, change: Posted) -> Result<Option<Applied>> {
        let transaction = self.statement.transaction();
        let (is_local, connection) =
            (target.home == transaction.node().id, transaction.connection());
        let changes = vec![(Bytes::copy_from_slice(self.key), change)];
        let sent = transaction.send_post(target, self.tree, changes).await?;
        // Another node's answer doesn't come from this one's cache.
        let waits_here = is_local && sent.answer.clone().now_or_never().is_none();
        let Some(applied) = connection.interruptible(sent.answer.clone()).await?? else {
            rare!("addition: its holder dies");
            return Ok(None);
        };
        transaction.check_running()?;
        if waits_here {
            connection.note_end_of_wait();
        }
        if applied.leaves.is_empty() {
            transaction.0.posts.borrow_mut().0.pop_if(|last| Rc::ptr_eq(last, &sent));
        } else if is_local {
            // It may rest on any commit in this node's log (rule 18).
            connection.depend_on(Dependency { at: LATEST, ..Dependency::default() });
        }
        if applied.has_timed_out { Err(Error::LockTimeout) } else { Ok(Some(applied)) }
    }

    /// For a waiter that has a turn, or knows of no line. Whatever keeps this from being made, a visit to the leaf meets it too.
    pub(crate) async fn post_in_turn(&self, pass: Pass) -> Result<InTurn> {
        let &Self { statement, tree, key, .. } = self;
        let node = statement.transaction().node();
        let Some(target) = node.addition_target(tree, key).filter(|it| it.home != node.id) else {
            return Ok(InTurn::NotMade);
        };
        rare!("addition: it is posted from its row's line");
        Ok(match self.post(target, Posted::AddInTurn(self.addition.clone(), pass)).await? {
            None => InTurn::InDoubt,
            // Nobody waits for a group, and only a visit can tell its members.
            Some(Applied { remark: Some(Remark::Lock(xid, mode)), .. })
                if !can_be_grouped(mode) =>
            {
                InTurn::Behind(xid, mode)
            }
            Some(Applied { remark: Some(Remark::Line(line)), .. }) => InTurn::Outside(line),
            Some(applied) if applied.leaves.is_empty() => InTurn::NotMade,
            Some(applied) => {
                statement.reach(
                    Aim::Unmarked,
                    tree,
                    key,
                    applied.remark == Some(Remark::HasChanged),
                )?;
                InTurn::Made
            }
        })
    }

    /// Tries again after [`Refusal::Unfit`]. From now on it fetches the leaf, and brings the fields that it
    /// needs into the cell. `defaults` is a row of the values that columns have in rows older than they are.
    /// Those go into a committed version, so they must be from a committed definition.
    pub async fn try_with_defaults(&mut self, defaults: Vec<u8>) -> Result<Added> {
        let transaction = self.statement.transaction();
        let durable = transaction.node().pipeline.settle_all();
        transaction.connection().interruptible(durable).await??;
        self.defaults = Some(defaults);
        self.try_now().await
    }

    /// Waits for its turn in the row's line. It is still an addition then, so those who have queued
    /// behind a lock all go at once, and don't keep the queue alive.
    pub async fn make_in_turn(&self) -> Result<Added> {
        self.write(Wait::Block).await
    }

    /// Waits, with no lock, for as long as the answer depends on open additions. Give it the same `so_far`
    /// each time, so that an addition which a lock has barred in between doesn't begin anew.
    pub async fn outwait_doubt(
        &self,
        mut added: Added,
        so_far: &mut Doubt,
        _: MayWait,
    ) -> Result<Added> {
        let (transaction, &Self { tree, key, .. }) = (self.statement.transaction(), self);
        let since = *so_far.since.get_or_insert_with(baton_host::now);
        let (connection, mut awaited) = (transaction.connection(), Awaited::default());
        if !self.statement.has_waited_for(tree, key) {
            Requester::new(transaction, self.request(Wait::Block)).hold_to_row().await?;
        }
        let mut is_repeat = so_far.waits > 0;
        while so_far.waits < MOST_WAITS {
            let doubt @ Err(Refusal::DependsOn(adder)) = added else { return Ok(added) };
            rare!("addition: it waits for another to end");
            connection.0.leaves.borrow_mut().loosen();
            // The adder may have ended already, and then only its fold is still to come.
            if is_repeat {
                let pause = baton_host::sleep(so_far.waits * Duration::from_millis(1));
                connection.interruptible(pause).await?;
            }
            connection.announce_wait(tree, key, Mode::ADDITION, since);
            let mut release = pin!(connection.await_release(adder, &mut awaited, since));
            let mut has_ended = false;
            while added == doubt && !has_ended {
                // Some of the others may have ended.
                transaction.node().fold_soon(tree, key);
                has_ended =
                    baton_host::timeout(LOOK_AGAIN, &mut release).await.ok().transpose()?.is_some();
                added = self.try_now().await?;
            }
            (is_repeat, so_far.waits) = (added == doubt, so_far.waits + 1);
        }
        Ok(added)
    }

    fn request(&self, wait: Wait) -> Request<'_> {
        Request {
            wait,
            holds_to_row: Some(self.statement.hold()),
            ..Request::new(self.tree, self.key, Expects::Row, Mode::ADDITION)
        }
    }

    async fn write(&self, wait: Wait) -> Result<Added> {
        let &Self { statement, tree, key, .. } = self;
        let aim = statement.aim(tree, key, Sight::ByKey, wait).await?;
        let may_post = wait == Wait::Block
            && aim != Aim::Lost
            && self.defaults.is_none()
            && !baton_host::planted!("additions-in-line-fetch-their-leaf");
        let offer = may_post.then_some(self);
        let request = Request { snapshot: aim.mark(), offer, ..self.request(wait) };
        let why = Refusal::Barred.into();
        let add = |base: Option<Base<'_>>| {
            statement.reach(aim, tree, key, base.is_some_and(|base| base.changed))?;
            Ok::<_, Error>(Edit::Add(&self.addition, self.defaults.as_deref(), &why))
        };
        Ok(match self.statement.transaction().write(request, add).await? {
            Found::Row(()) => self.count(),
            Found::Absent => Err(Refusal::Absent),
            Found::Skipped => {
                if let (Refusal::DependsOn(_), Some(at)) = (why.get(), aim.mark()) {
                    statement.transaction().keep_mark(statement.hold().seeker, tree, key, at);
                }
                Err(why.get())
            }
            // The ordinary update follows the row from its mark.
            Found::Moved(..) | Found::AlreadyWritten(_) => Err(Refusal::Unfit),
        })
    }

    fn count(&self) -> Added {
        let transaction = self.statement.transaction();
        transaction.node().counters.additions.add_one();
        if let Some(since) = self.addition.joins_since {
            transaction
                .0
                .posts
                .borrow_mut()
                .forget_joined(since, &transaction.0.boundaries.borrow());
        }
        if self.ground == Ground::Tail {
            transaction.0.outlook.borrow_mut().unlocked.push((self.tree, self.key.into()));
        }
        Ok(())
    }
}
