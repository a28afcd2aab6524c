//! Transaction blocks and savepoints.
//!
//! A transaction is opened by the first statement that needs one. Outside a block it is implicit,
//! and commits at the end of the simple query or at `Sync`. `BEGIN` only makes it stay open.

use std::rc::Rc;
use std::time::Duration;

use baton_catalog::{OrSqlError, to_sql_error};
use baton_host::{Instant, Task};
use baton_syntax::Control;
use baton_transactions::{CommitError, Error, Isolation, Transaction};
use baton_values::{Result, SqlError, SqlState, sql_error};
use futures::FutureExt;

use super::parting::terminated;
use super::unconfirmed::with_grace;
use super::{Conversation, LastCommit, Outcome, Stop};
use crate::TransactionStatus::{self, Failed, Idle, InTransaction};
use crate::engine::Signal;
use crate::environment::Environment;
use crate::settings::{Modes, Settings};

const MAX_SAVEPOINTS: usize = 100_000;

pub(super) struct Block {
    pub status: TransactionStatus,
    open: Option<Open>,
    /// Why a clean-up or a savepoint has failed that would not in PostgreSQL. Drivers swallow such
    /// a failure, so the block's `COMMIT` fails too.
    lost: Option<SqlError>,
    /// The client has been told so. It may go on to take back a wider part, as if it had been asked
    /// to, so that fails as well.
    has_failed_clean_up: bool,
    /// The savepoint whose rollback was stopped, and may be asked for again.
    stopped_at: Option<usize>,
    /// Of the last statement to start.
    pub purpose: Purpose,
    /// Those of the transaction that has failed, for `AND CHAIN`.
    failed_modes: Option<Modes>,
    /// Counts savepoints, so that a portal knows which of them came before it.
    pub epoch: u64,
}

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Work,
    /// A `CLOSE`, a `RELEASE` or the like.
    CleanUp,
    Savepoint,
}

struct Open {
    began: Instant,
    has_run_statement: bool,
    settings: Settings,
    /// A rollback to the last savepoint, which goes on after the client has heard of its timeout.
    undo: Option<Task<Result<(), Error>>>,
    savepoints: Vec<Savepoint>,
    /// The `transaction_timeout` in force, and the task that ends the session once it has passed.
    watchdog: Option<(Duration, Task<()>)>,
}

struct Savepoint {
    name: String,
    mark: Rc<baton_transactions::Savepoint>,
    deferred: baton_query::DeferredMark,
    new_labels: usize,
    settings: Settings,
    epoch: u64,
}

impl Default for Block {
    fn default() -> Self {
        Self {
            status: Idle,
            open: None,
            lost: None,
            has_failed_clean_up: false,
            stopped_at: None,
            purpose: Purpose::Work,
            failed_modes: None,
            epoch: 0,
        }
    }
}

impl Block {
    /// Whether the client is between transactions.
    pub fn is_idle(&self) -> bool {
        self.status == Idle && self.open.is_none()
    }

    /// Preparing a statement or fetching its blocks opens a transaction, but does not count.
    pub fn has_run_statement(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.has_run_statement)
    }

    pub fn note_error(&mut self, error: &SqlError) {
        let is_refusal =
            [SqlState::PROGRAM_LIMIT_EXCEEDED, SqlState::OUT_OF_MEMORY].contains(&error.state);
        match std::mem::replace(&mut self.purpose, Purpose::Work) {
            _ if self.status != Failed => return,
            Purpose::CleanUp if is_refusal || error.state.is_trouble_of_cluster() => {
                self.has_failed_clean_up = true;
            }
            // A driver may answer that with a rollback to an older savepoint of the same name.
            Purpose::Savepoint if is_refusal => {}
            _ => return,
        }
        self.lost.get_or_insert_with(|| error.clone());
    }

    fn forget_loss(&mut self) {
        (self.lost, self.has_failed_clean_up, self.stopped_at) = (None, false, None);
    }

    pub fn note_statement(&mut self) {
        if let Some(open) = &mut self.open {
            open.has_run_statement = true;
        }
    }
}

pub(super) fn in_failed_block() -> SqlError {
    sql_error!(
        IN_FAILED_SQL_TRANSACTION,
        "current transaction is aborted, commands ignored until end of transaction block"
    )
}

impl Conversation<'_> {
    /// Opens a transaction unless one is open.
    pub(super) fn enter(&mut self) -> Outcome<Rc<Environment>> {
        if self.block.status == Failed {
            return Err(in_failed_block().into());
        }
        self.require_life()?;
        let env = self.env.clone();
        if self.block.open.is_none() {
            env.begin();
            let (began, settings) = (baton_host::now(), self.state.settings.borrow().clone());
            self.block.open = Some(Open {
                began,
                has_run_statement: false,
                settings,
                undo: None,
                savepoints: Vec::new(),
                watchdog: None,
            });
        }
        self.watch_transaction();
        Ok(env)
    }

    /// Follows `transaction_timeout`. One that is set within a transaction counts from then.
    pub(super) fn watch_transaction(&mut self) {
        self.watch_transaction_for(Duration::ZERO);
    }

    /// Opens a transaction that has already `spent` some of its time as an errand.
    pub(super) fn take_errand_back(&mut self, spent: Duration) -> Outcome {
        self.enter()?;
        self.block.open.as_mut().expect("a transaction is open").watchdog = None;
        self.watch_transaction_for(spent);
        Ok(())
    }

    fn watch_transaction_for(&mut self, spent: Duration) {
        let limit = self.state.settings.borrow().current.transaction_timeout;
        if let Some(Open { watchdog, .. }) = &mut self.block.open
            && watchdog.as_ref().map(|(limit, _)| *limit) != limit
        {
            *watchdog = limit.map(|limit| {
                let handle = self.state.handle.clone();
                // A guest only declines its errand.
                let expire = baton_host::sleep(limit.saturating_sub(spent)).map(move |()| {
                    if handle.is_listed() { handle.send(Signal::Expire) } else { handle.cancel() }
                });
                (limit, baton_host::spawn_task(expire))
            });
        }
    }

    /// Whether other sessions may have to wait for this one to write a row or take an advisory lock.
    pub(super) fn may_block_others(&self) -> bool {
        let holds_locks =
            |it: Transaction| it.xid_if_assigned().is_some() || it.holds_advisory_locks();
        self.block.open.is_some() && holds_locks(self.env.transaction())
            || self.env.connection.holds_advisory_locks()
    }

    /// Returns the command's tag.
    pub(super) async fn control(&mut self, control: &Control) -> Outcome<&'static str> {
        match *control {
            Control::Begin { tag, ref modes } => {
                let env = self.enter()?;
                if self.block.status == InTransaction {
                    let message = "there is already a transaction in progress";
                    self.state.notice(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}"));
                }
                self.block.status = InTransaction;
                if !modes.is_empty() {
                    let before = self.state.modes();
                    let mut settings = self.state.settings.borrow_mut();
                    modes.iter().for_each(|(name, value)| settings.modes.set(name, value));
                    drop(settings);
                    env.adopt_modes(before)?;
                }
                Ok(tag)
            }
            Control::Commit { chain } if self.block.status != Failed => {
                self.end_block(true, chain).await.map(|()| "COMMIT")
            }
            Control::Commit { .. } if let Some(error) = self.block.lost.clone() => {
                Box::pin(self.end_block(false, false)).await.and(Err(error.into()))
            }
            // After a mere error here, some drivers would take the block to be open still.
            Control::Rollback { .. } if self.block.has_failed_clean_up => {
                Err(Stop::Fatal(terminated("a clean-up in its transaction has failed")))
            }
            Control::Commit { chain } | Control::Rollback { chain } => {
                Box::pin(self.end_block(false, chain)).await.map(|()| "ROLLBACK")
            }
            Control::Savepoint(ref name) => {
                Box::pin(self.savepoint(name)).await.map(|()| "SAVEPOINT")
            }
            Control::Release(ref name) => {
                self.require_block("RELEASE SAVEPOINT")?;
                self.enter()?;
                self.confirm().await?;
                let at = self.find_savepoint(name)?;
                // READ ONLY lasts only as long as the savepoint under which it was set.
                let read_only = self.savepoints()[at].settings.modes.read_only;
                self.state.settings.borrow_mut().modes.read_only = read_only;
                self.savepoints().drain(at..).rev().for_each(drop);
                Ok("RELEASE")
            }
            Control::RollbackTo(ref name) => {
                self.require_block("ROLLBACK TO SAVEPOINT")?;
                self.confirm().await?;
                if let (None, Some(lost)) = (&self.block.open, &self.block.lost) {
                    return Err(lost.clone().into());
                }
                let at = self.find_savepoint(name)?;
                if let Some(lost) = &self.block.lost
                    && self.block.stopped_at != Some(at)
                {
                    return Err(lost.clone().into());
                }
                self.env.start_clock();
                if let Err(error) = Box::pin(self.roll_back_to(at)).await {
                    (self.block.lost, self.block.stopped_at) = (Some(error.clone()), Some(at));
                    return Err(error.into());
                }
                self.block.forget_loss();
                self.block.status = InTransaction;
                Ok("ROLLBACK")
            }
        }
    }

    async fn end_block(&mut self, commit: bool, chain: bool) -> Outcome {
        if self.block.status == Idle {
            if chain {
                self.require_block("AND CHAIN")?;
            }
            let message = "there is no transaction in progress";
            self.state.notice(sql_error!(NO_ACTIVE_SQL_TRANSACTION, "{message}"));
        }
        let modes = if commit { self.state.modes() } else { self.modes_after_rollback() };
        if commit {
            let status = std::mem::replace(&mut self.block.status, Idle);
            if let Err(stop) = self.commit().await {
                // A block that is surely aborted can be told why its session ends.
                if matches!(&stop, Stop::Evicted)
                    || matches!(&stop, Stop::Error(error) if self.check_eviction(error).is_err())
                {
                    self.block.status = status;
                }
                return Err(stop);
            }
        } else {
            self.roll_back();
            self.confirm().await?;
            (self.block.status, self.block.failed_modes) = (Idle, None);
            self.block.forget_loss();
        }
        if chain {
            self.state.settings.borrow_mut().modes = modes;
            self.enter()?;
            self.block.status = InTransaction;
        }
        Ok(())
    }

    /// A rollback undoes the savepoints first, and with them the modes that were set under them.
    fn modes_after_rollback(&self) -> Modes {
        let first = self.block.open.as_ref().and_then(|open| open.savepoints.first());
        let modes = first.map(|savepoint| savepoint.settings.modes);
        modes.or(self.block.failed_modes).unwrap_or(self.state.modes())
    }

    pub(super) fn require_block(&self, what: &str) -> Result<()> {
        if self.block.status == Idle {
            let message = format!("{what} can only be used in transaction blocks");
            return Err(sql_error!(NO_ACTIVE_SQL_TRANSACTION, "{message}"));
        }
        Ok(())
    }

    async fn savepoint(&mut self, name: &str) -> Outcome {
        self.require_block("SAVEPOINT")?;
        let env = self.enter()?;
        // Replies from before a savepoint can't be taken back by rolling back to it.
        self.confirm().await?;
        if self.savepoints().len() >= MAX_SAVEPOINTS {
            let message = format!("a transaction may have at most {MAX_SAVEPOINTS} savepoints");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}").into());
        }
        // Each may come to keep a copy of the settings.
        baton_values::check_room(self.savepoints().len().min(128) << 13)?;
        self.block.epoch += 1;
        let savepoint = Savepoint {
            name: name.to_owned(),
            mark: Rc::new(env.transaction().savepoint()),
            deferred: env.deferred.mark(),
            new_labels: env.new_labels.borrow().len(),
            settings: self.state.settings.borrow().clone(),
            epoch: self.block.epoch,
        };
        self.savepoints().push(savepoint);
        Ok(())
    }

    /// A rollback to the savepoint would show the old level, and leave the new one in force. As in
    /// PostgreSQL, what was read-only at the savepoint stays so too.
    pub(super) fn keep_modes_under_savepoint(&self, before: Isolation) -> Result<()> {
        let Some(savepoint) = self.block.open.as_ref().and_then(|it| it.savepoints.last()) else {
            return Ok(());
        };
        if savepoint.settings.modes.read_only && !self.state.modes().read_only {
            let message = "cannot set transaction read-write mode inside a read-only transaction";
            return Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}"));
        }
        if self.state.modes().isolation != before {
            self.env.transaction().set_isolation(before);
            let message = "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction";
            return Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}"));
        }
        Ok(())
    }

    fn savepoints(&mut self) -> &mut Vec<Savepoint> {
        &mut self.block.open.as_mut().expect("a transaction is open").savepoints
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        let savepoints = self.block.open.as_ref().map_or(&[][..], |open| &open.savepoints);
        savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(|| {
            sql_error!(INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"{name}\" does not exist")
        })
    }

    /// After a cancel or a timeout the undo goes on. If it fails otherwise, the whole transaction
    /// is rolled back.
    async fn roll_back_to(&mut self, at: usize) -> Result<()> {
        self.finish_undo().await?;
        let env = self.env.clone();
        let savepoints = &mut self.block.open.as_mut().expect("a transaction is open").savepoints;
        savepoints.drain(at + 1..).rev().for_each(drop);
        let Savepoint { mark, deferred, new_labels, settings, epoch, .. } = &savepoints[at];
        self.portals.retain(|_, portal| portal.epoch < *epoch);
        self.cursors.retain(|_, cursor| cursor.epoch < *epoch);
        self.state.settings.borrow_mut().roll_back_to(settings.clone());
        env.deferred.roll_back_to(deferred);
        env.new_labels.borrow_mut().truncate(*new_labels);
        env.last_read.take();
        let (transaction, mark) = (env.transaction(), mark.clone());
        let mut undo = Box::pin(async move {
            let undone = transaction.rollback_to(&mark).await;
            env.access.rolled_back();
            undone
        });
        if let Some(undone) = undo.as_mut().now_or_never() {
            return undone.map_err(|error| self.lose_transaction(error));
        }
        let open = self.block.open.as_mut().expect("a transaction is open");
        open.undo = Some(baton_host::spawn_task(undo));
        self.finish_undo().await
    }

    async fn finish_undo(&mut self) -> Result<()> {
        let Some(Open { undo: slot, .. }) = &mut self.block.open else { return Ok(()) };
        let Some(undo) = slot else { return Ok(()) };
        let undone = with_grace(&self.env.connection, undo).await.or_sql()?;
        *slot = None;
        undone.map_err(|error| self.lose_transaction(error))
    }

    fn lose_transaction(&mut self, error: Error) -> SqlError {
        self.fail_whole_transaction();
        self.block.lost.insert(to_sql_error(error)).clone()
    }

    fn fail_whole_transaction(&mut self) {
        if self.block.status != Idle && self.block.open.is_some() {
            self.block.failed_modes = Some(self.modes_after_rollback());
        }
        self.roll_back();
    }

    /// Undoes a failed statement, with all since the last savepoint, and frees their locks. Fails
    /// if a cancel or a timeout comes while that takes long.
    pub(super) async fn abort_statement(&mut self) -> Result<()> {
        let mut undone = Ok(());
        match &self.block.open {
            Some(Open { undo: Some(_), .. }) => {}
            Some(Open { savepoints, .. }) if !savepoints.is_empty() => {
                undone = self.roll_back_to(savepoints.len() - 1).await;
            }
            _ => self.fail_whole_transaction(),
        }
        self.fail_block();
        if self.block.open.is_some() { undone } else { Ok(()) }
    }

    pub(super) fn fail_block(&mut self) {
        if self.block.status != Idle {
            self.block.status = Failed;
        }
    }

    /// Rolls back the open transaction, if any, and leaves the status as it is.
    pub(super) fn roll_back(&mut self) {
        if self.block.open.is_some() {
            self.state.engine.worker().statistics.lock().rollbacks += 1;
        }
        self.forget_transaction();
    }

    /// The same, uncounted, for one that has only fetched blocks.
    pub(super) fn forget_transaction(&mut self) {
        self.portals.clear();
        self.cursors.retain(|_, cursor| cursor.is_held());
        let Some(open) = self.block.open.take() else { return };
        self.env.transaction().rollback();
        self.env.end();
        self.state.settings.borrow_mut().roll_back_to(open.settings);
        self.state.settings.borrow_mut().end_transaction();
    }

    pub(super) async fn commit_implicit(&mut self) -> Outcome {
        if self.block.is_idle() {
            self.portals.clear();
            return Ok(());
        }
        self.commit().await
    }

    /// The status is already what it will be afterwards, whether the commit succeeds or not.
    async fn commit(&mut self) -> Outcome {
        if let Err(stop) = self.try_commit().await {
            self.roll_back();
            return Err(stop);
        }
        Ok(())
    }

    async fn try_commit(&mut self) -> Outcome {
        self.require_life()?;
        let Some(env) = self.block.open.as_ref().map(|_| self.env.clone()) else { return Ok(()) };
        self.portals.clear();
        // Such a commit would only wait for the same round trip, but with its time anew.
        // A cancel has nothing to undo then, and its error would hide a `FETCH` or a lock that stays.
        if env.transaction().xid_if_assigned().is_none() {
            self.confirm().await?;
            env.start_clock();
        } else {
            env.start_clock();
            env.connection.check().or_sql()?;
        }
        if !self.cursors.is_empty() || !env.deferred.is_empty() || env.access.has_changes() {
            self.expect_data();
            Box::pin(self.finish_deferred_work(&env)).await?;
        }
        self.savepoints().drain(..).rev().for_each(drop);
        self.block.open.as_mut().expect("a transaction is open").watchdog = None;
        let stores = env.transaction().xid_if_assigned().is_some();
        match env.transaction().commit().await {
            Ok(()) if stores => {
                (self.unconfirmed, self.last_commit) = (None, LastCommit::Unanswered)
            }
            Ok(()) => self.unconfirmed = None,
            Err(CommitError::Aborted(error)) => return Err(to_sql_error(error).into()),
            Err(CommitError::Unknown(_))
                if baton_host::planted!("rule-5-unknown-called-aborted") =>
            {
                return Err(to_sql_error(Error::Evicted).into());
            }
            // A client would read any error as an abort.
            Err(CommitError::Unknown(_)) => {
                baton_host::rare!("sql: outcome unknown");
                self.last_commit = LastCommit::Unanswered;
                return Err(Stop::Close);
            }
        }
        let open = self.block.open.take().expect("a transaction is open");
        env.end();
        self.cursors.values_mut().for_each(|cursor| cursor.outlive_transaction());
        self.state.settings.borrow_mut().end_transaction();
        self.state.engine.worker().statistics.lock().count_commit(open.began.elapsed());
        Ok(())
    }

    async fn finish_deferred_work(&mut self, env: &Environment) -> Result<()> {
        self.cursors.retain(|_, cursor| cursor.hold);
        for cursor in self.cursors.values_mut() {
            cursor.read_to_end(env).await?;
        }
        env.deferred.run(env).await?;
        env.access.finish_changes().await
    }
}
