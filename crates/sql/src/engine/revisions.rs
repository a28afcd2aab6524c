//! Takes a life through the [revisions](crate::ddl::upgrade::revisions) of results.
//!
//! One is *pending* while the view lacks its level, so that a node of an earlier release may write.
//! It is then *due* until what is stored has been checked.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use baton_catalog::Database;
use baton_model::Level;
use baton_values::{Result, SqlState};

use super::upgrade::RETRY_PAUSES;
use super::{Engine, Service};
use crate::ddl::upgrade::code::{self, Listing, Suspect};
use crate::ddl::upgrade::revisions::{self, Revision};
use crate::environment::Environment;

type Revisions = &'static [Revision];

#[derive(Default)]
pub(super) struct CodeChecks {
    level: AtomicU32,
    /// The last level whose checks have met damage, and so may never end.
    damaged_at: AtomicU32,
    /// Held by whoever runs the checks on this node.
    turn: futures::lock::Mutex<()>,
}

impl Engine {
    /// Checks what is due, unless that has been done. A failure is only logged, as one may last.
    pub(crate) async fn await_code_checks(self: &Arc<Self>) {
        if let Some(service) = self.service() {
            warn_of(&Box::pin(service.check_code(self, service.due())).await);
        }
    }
}

impl Service {
    /// Stored values are known to be right by the revisions up to this level.
    pub(crate) fn checked_level(&self) -> Level {
        Level(self.code_checks.level.load(Relaxed))
    }

    fn learn_checked(&self, level: Level) {
        if self.code_checks.level.fetch_max(level.0, Relaxed) < level.0 {
            self.catalogs().iter().for_each(|catalog| catalog.set_unlisted(false));
        }
    }

    pub(crate) fn pending(&self) -> Revisions {
        revisions::between(self.life.view().level, self.life.member().levels.newest)
    }

    fn due(&self) -> Revisions {
        self.due_after(self.checked_level())
    }

    pub(super) fn awaits_checks(&self) -> bool {
        self.due().last().is_some_and(|it| it.level.0 > self.code_checks.damaged_at.load(Relaxed))
    }

    fn due_after(&self, checked: Level) -> Revisions {
        revisions::between(checked, self.life.view().level)
    }

    /// Call this before the life serves.
    pub(super) async fn follow_revisions(self: &Arc<Self>, engine: &Arc<Engine>) -> Result<()> {
        let checked = self.begin().checked_level().await?;
        self.learn_checked(checked);
        let (pending, due) = (self.pending(), self.due());
        let doubted = self.doubt_code(engine, due, Listing::All).await;
        if let (Ok(0), Some(last)) = (&doubted, due.last()) {
            self.learn_checked(last.level);
        }
        let outcome = self.doubt_code(engine, pending, Listing::Undoubted).await.and(doubted);
        if !pending.is_empty() || !due.is_empty() {
            self.life.spawn(see_through(engine.clone(), self.clone(), checked, outcome.map(drop)));
        }
        Ok(())
    }

    /// Says how many suspects there were.
    async fn doubt_code(
        self: &Arc<Self>,
        engine: &Arc<Engine>,
        revisions: Revisions,
        listing: Listing,
    ) -> Result<usize> {
        let Some(last) = revisions.last() else { return Ok(0) };
        let doubted = RefCell::new(Vec::new());
        let doubt = async |env: &Rc<Environment>, suspect| {
            doubted.borrow_mut().push((env.database.clone(), suspect));
            code::doubt(env, suspect, last.level).await
        };
        let mut outcome = self.for_each_suspect(engine, revisions, listing, doubt).await;
        let count = doubted.borrow().len();
        for (database, suspect) in doubted.take() {
            let wait = async |env: &Rc<Environment>| code::outwait_users(env, suspect).await;
            outcome = self.transact_in(engine, database, wait).await.and(outcome);
        }
        outcome.map(|()| count)
    }

    async fn check_code(self: &Arc<Self>, engine: &Arc<Engine>, due: Revisions) -> Result<()> {
        let Some(&Revision { level, .. }) = due.last() else { return Ok(()) };
        let _turn = self.code_checks.turn.lock().await;
        if self.begin().checked_level().await? < level {
            self.for_each_suspect(engine, due, Listing::All, code::check).await?;
            self.transact(engine, async |env| env.access.note_checked_level(level).await).await?;
        }
        self.learn_checked(level);
        Ok(())
    }

    /// Whether a database has something to check for the revisions that are due after `checked`.
    pub(crate) async fn has_suspects(
        self: &Arc<Self>,
        engine: &Arc<Engine>,
        database: &Database,
        checked: Level,
    ) -> Result<bool> {
        let (due, mut has_any) = (self.due_after(checked), false);
        let list = async |env: &Rc<Environment>| {
            code::suspects(env, due, Listing::All).await.map(|all| has_any = !all.is_empty())
        };
        if !due.is_empty() {
            self.transact_in(engine, self.open(database.oid, &database.name), list).await?;
        }
        Ok(has_any)
    }

    /// Each gets a transaction in its database, and no failure keeps the others from their turn.
    async fn for_each_suspect(
        self: &Arc<Self>,
        engine: &Arc<Engine>,
        revisions: Revisions,
        listing: Listing,
        work: impl AsyncFn(&Rc<Environment>, Suspect) -> Result<()>,
    ) -> Result<()> {
        let (access, mut outcome) = (self.begin(), Ok(()));
        access.refresh().await?;
        let directory = access.directory();
        drop(access);
        for database in &directory.databases {
            let (database, mut suspects) = (self.open(database.oid, &database.name), Vec::new());
            let list = async |env: &Rc<Environment>| {
                code::suspects(env, revisions, listing).await.map(|all| suspects = all)
            };
            let listed = self.transact_in(engine, database.clone(), list).await;
            // Only its check vouches for an index that a due revision has not got to doubt.
            let is_unlisted = listed.is_err()
                && revisions.iter().any(|it| it.level > self.checked_level())
                || database.catalog.is_unlisted() && !self.due().is_empty();
            if is_unlisted != database.catalog.is_unlisted() {
                database.catalog.set_unlisted(is_unlisted);
            }
            outcome = listed.and(outcome);
            for suspect in suspects {
                let done = self
                    .transact_in(engine, database.clone(), async |env| work(env, suspect).await);
                outcome = done.await.and(outcome);
            }
        }
        if let (Err(error), Some(last)) = (&outcome, revisions.last())
            && error.state == SqlState::DATA_CORRUPTED
            && listing == Listing::All
        {
            self.code_checks.damaged_at.fetch_max(last.level.0, Relaxed);
        }
        outcome
    }
}

fn warn_of(outcome: &Result<()>) {
    if let Err(error) = outcome {
        tracing::warn!(cause = error.message, "the upgrade could not check an index");
    }
}

/// Goes on until no revision after the `settled` level is pending or due. The oldest member checks for all.
async fn see_through(
    engine: Arc<Engine>,
    service: Arc<Service>,
    mut settled: Level,
    mut outcome: Result<()>,
) {
    let (mut pause, longest) = RETRY_PAUSES;
    while !service.pending().is_empty() || !service.due_after(settled).is_empty() {
        // The pause gives the other members time to hear of a new level too, and so to stop doubting.
        let due = service.due_after(settled);
        warn_of(&outcome);
        pause = if outcome.is_ok() { RETRY_PAUSES.0 } else { longest.min(2 * pause) };
        baton_host::sleep(pause).await;
        let doubted = service.doubt_code(&engine, service.pending(), Listing::Undoubted);
        outcome = Box::pin(doubted).await.map(drop);
        let Some(&Revision { level, .. }) = due.last() else { continue };
        if service.begin().checked_level().await.is_ok_and(|checked| checked >= level) {
            service.learn_checked(level);
            let checks =
                service.for_each_suspect(&engine, due, Listing::All, code::check_if_doubted);
            outcome = Box::pin(checks).await.inspect(|()| settled = level).and(outcome);
        } else if service.life.view().lives().next() == Some(service.life.id()) {
            outcome = Box::pin(service.check_code(&engine, due)).await.and(outcome);
        }
    }
}
