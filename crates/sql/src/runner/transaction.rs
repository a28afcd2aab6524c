//! Transaction blocks.
//!
//! A transaction is opened by the first statement that needs one. Outside a block it is implicit,
//! and commits at the end of the simple query or at `Sync`. `BEGIN` only makes it stay open.

use std::cell::{Cell, RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;

use baton_catalog::{OrSqlError, to_sql_error};
use baton_host::{Instant, Task};
use baton_syntax::{Command, Control, Statement};
use baton_transactions::{CommitError, Error, Transaction};
use baton_values::{Result, SqlError, sql_error};
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use super::loss::{Loss, Purpose};
use super::portals::Portals;
use super::savepoint::{Savepoint, Savepoints};
use super::steps::Steps;
use super::{Caller, Commit, Outcome, Stop, terminated};
use crate::TransactionStatus::{self, Failed, Idle, InTransaction};
use crate::engine::Signal;
use crate::environment::Environment;
use crate::settings::{Modes, Settings};

/// A session's transactions, one after another, with the portals and cursors that end with them.
pub(crate) struct Block {
    env: Rc<Environment>,
    pub portals: Portals,
    status: Cell<TransactionStatus>,
    open: RefCell<Option<Open>>,
    loss: RefCell<Loss>,
    /// Those of the transaction that has failed, for `AND CHAIN`.
    failed_modes: Cell<Option<Modes>>,
    /// Counts savepoints, so that a portal knows which of them came before it.
    epoch: Cell<u64>,
    pub(super) steps: Cell<Steps>,
}

type Undoing = LocalBoxFuture<'static, Result<(), Error>>;

/// When a wait for a rollback to a savepoint ends, unless a cancel comes first.
#[derive(Clone, Copy, PartialEq, Eq)]
enum GiveUp {
    AtTimeout,
    /// Past the timeout, as soon as the rollback makes no progress. PostgreSQL's takes no time, so
    /// applications choose their timeouts without regard to it.
    WhenStalled,
}

struct Open {
    began: Instant,
    has_run_statement: bool,
    settings: Settings,
    /// A rollback to the last savepoint, which goes on after the client has heard of its timeout.
    undo: Option<Task<Result<(), Error>>>,
    /// A handler's rollback has failed, so the whole transaction goes once its statement has ended.
    has_failed_undo: bool,
    savepoints: Savepoints,
    /// The `transaction_timeout` in force, and the task that ends the session once it has passed.
    watchdog: Option<(Duration, Task<()>)>,
}

pub(crate) fn in_failed_block() -> SqlError {
    sql_error!(
        IN_FAILED_SQL_TRANSACTION,
        "current transaction is aborted, commands ignored until end of transaction block"
    )
}

impl Block {
    pub(super) fn new(env: Rc<Environment>) -> Self {
        let (portals, open, loss, failed_modes, epoch, steps) = Default::default();
        Self { env, portals, status: Cell::new(Idle), open, loss, failed_modes, epoch, steps }
    }

    pub fn status(&self) -> TransactionStatus {
        self.status.get()
    }

    /// For a caller whose client believes itself to be elsewhere in its statements than the runner is.
    pub fn set_status(&self, status: TransactionStatus) {
        self.status.set(status);
    }

    pub fn epoch(&self) -> u64 {
        self.epoch.get()
    }

    /// Whether the session is between transactions.
    pub fn is_idle(&self) -> bool {
        self.status() == Idle && !self.is_open()
    }

    pub fn is_open(&self) -> bool {
        self.open.borrow().is_some()
    }

    fn open(&self) -> RefMut<'_, Open> {
        RefMut::map(self.open.borrow_mut(), |open| open.as_mut().expect("a transaction is open"))
    }

    /// Preparing a statement or fetching its blocks opens a transaction, but does not count.
    pub fn has_run_statement(&self) -> bool {
        self.open.borrow().as_ref().is_some_and(|open| open.has_run_statement)
    }

    pub fn note_statement(&self) {
        if let Some(open) = &mut *self.open.borrow_mut() {
            open.has_run_statement = true;
        }
    }

    /// The client is told of this error, in answer to a statement with that purpose.
    pub fn note_error(&self, purpose: Purpose, error: &SqlError) {
        if self.status() == Failed {
            self.loss.borrow_mut().note_error(purpose, error);
        }
    }

    /// Whether this statement succeeds, though the block was lost with its node. A driver sends it by itself,
    /// and would swallow its error. The next statement or the `COMMIT` gets that.
    pub fn spares(&self, statement: &Statement) -> bool {
        self.loss.borrow().is_with_node
            && match statement {
                Statement::Control(it) => {
                    matches!(
                        it,
                        Control::Savepoint(_) | Control::RollbackTo(_) | Control::Release(_)
                    )
                }
                Statement::Command(it) => matches!(**it, Command::Deallocate(_)),
                _ => false,
            }
    }

    pub fn lost(&self) -> Option<SqlError> {
        self.loss.borrow().error.clone()
    }

    /// If so, its `ROLLBACK` will end the session.
    pub fn has_failed_clean_up(&self) -> bool {
        self.loss.borrow().has_failed_clean_up
    }

    /// Starts out within a block that has failed on another node, or was lost there with an error.
    pub fn enter_failed(&self, modes: Modes, loss: Option<SqlError>) {
        self.status.set(Failed);
        self.failed_modes.set(Some(modes));
        self.loss.replace(Loss { is_with_node: loss.is_some(), error: loss, ..Loss::default() });
    }

    /// The settings that a rollback would go back to.
    pub fn settings_at_start(&self) -> Settings {
        let open = self.open.borrow();
        open.as_ref().map_or(&*self.env.session.settings.borrow(), |open| &open.settings).clone()
    }

    /// Opens a transaction unless one is open.
    pub fn enter(&self) -> Outcome {
        if self.status() == Failed {
            return Err(in_failed_block().into());
        }
        self.env.require_life()?;
        self.open.borrow_mut().get_or_insert_with(|| {
            self.env.begin();
            Open {
                began: baton_host::now(),
                has_run_statement: false,
                settings: self.env.session.settings.borrow().clone(),
                undo: None,
                has_failed_undo: false,
                savepoints: Savepoints::default(),
                watchdog: None,
            }
        });
        self.follow_timeout();
        Ok(())
    }

    /// Opens a transaction that has already `spent` some of its time on another node.
    pub fn enter_late(&self, spent: Duration) -> Outcome {
        self.enter()?;
        self.open().watchdog = None;
        self.follow_timeout_after(spent);
        Ok(())
    }

    /// Follows `transaction_timeout`. One that is set within a transaction counts from then.
    pub fn follow_timeout(&self) {
        self.follow_timeout_after(self.env.local.rerun.get().unwrap_or_default());
    }

    fn follow_timeout_after(&self, spent: Duration) {
        let limit = self.env.session.settings.borrow().current.transaction_timeout;
        if let Some(Open { watchdog, .. }) = &mut *self.open.borrow_mut()
            && watchdog.as_ref().map(|(limit, _)| *limit) != limit
        {
            *watchdog = limit.map(|limit| {
                let handle = self.env.local.handle.clone();
                // A forwarded transaction is only declined.
                let expire = baton_host::sleep(limit.saturating_sub(spent)).map(move |()| {
                    if handle.is_listed() { handle.send(Signal::Expire) } else { handle.cancel() }
                });
                (limit, baton_host::spawn_task(expire))
            });
        }
    }

    /// Whether other sessions may have to wait for this one to write a row or take an advisory lock.
    pub fn may_block_others(&self) -> bool {
        let holds_locks =
            |it: Transaction| it.xid_if_assigned().is_some() || it.holds_advisory_locks();
        self.is_open() && holds_locks(self.env.transaction())
            || self.env.connection.holds_advisory_locks()
    }

    /// Whether a commit would leave anything that a rollback would not, or end any lock.
    pub fn has_effects(&self) -> bool {
        self.may_block_others()
            || self.env.notifications.are_any_pending()
            || self.portals.has_cursors()
            || !self.env.session.settings.borrow().lasts_as(&self.settings_at_start())
    }

    /// Returns the command's tag.
    pub(super) async fn control(
        &self,
        caller: &mut impl Caller,
        control: &Control,
    ) -> Outcome<&'static str> {
        let env = &self.env;
        match *control {
            Control::Begin { tag, ref modes } => {
                self.enter()?;
                if self.status.replace(InTransaction) == InTransaction {
                    let message = "there is already a transaction in progress";
                    env.notice(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}"));
                }
                if !modes.is_empty() {
                    let before = env.session.modes();
                    let mut settings = env.session.settings.borrow_mut();
                    modes.iter().for_each(|(name, value)| settings.modes.set(name, value));
                    drop(settings);
                    env.adopt_modes(before)?;
                }
                Ok(tag)
            }
            Control::Commit { chain } if self.status() != Failed => {
                self.end_block(caller, true, chain).await.map(|()| "COMMIT")
            }
            Control::Commit { .. } if let Some(error) = self.lost() => {
                Box::pin(self.end_block(caller, false, false)).await.and(Err(error.into()))
            }
            // After a mere error here, some drivers would take the block to be open still.
            Control::Rollback { .. } if self.has_failed_clean_up() => {
                Err(Stop::Fatal(terminated("a clean-up in its transaction has failed")))
            }
            Control::Commit { chain } | Control::Rollback { chain } => {
                Box::pin(self.end_block(caller, false, chain)).await.map(|()| "ROLLBACK")
            }
            Control::Savepoint(ref name) => {
                self.require_block("SAVEPOINT")?;
                self.enter()?;
                // Replies from before a savepoint can't be taken back by rolling back to it.
                caller.confirm().await?;
                self.open().savepoints.push(env, name, self.epoch() + 1)?;
                self.epoch.update(|epoch| epoch + 1);
                Ok("SAVEPOINT")
            }
            Control::Release(ref name) => {
                self.require_block("RELEASE SAVEPOINT")?;
                self.enter()?;
                caller.confirm().await?;
                let at = self.find_savepoint(name)?;
                self.open().savepoints.get(at).end_read_only(env);
                self.open().savepoints.release(at);
                Ok("RELEASE")
            }
            Control::RollbackTo(ref name) => {
                self.require_block("ROLLBACK TO SAVEPOINT")?;
                caller.confirm().await?;
                Box::pin(self.roll_back_to_named(name)).await?;
                Ok("ROLLBACK")
            }
        }
    }

    async fn end_block(&self, caller: &mut impl Caller, commit: bool, chain: bool) -> Outcome {
        if self.status() == Idle {
            if chain {
                self.require_block("AND CHAIN")?;
            }
            let message = "there is no transaction in progress";
            self.env.notice(sql_error!(NO_ACTIVE_SQL_TRANSACTION, "{message}"));
        }
        let modes = if commit { self.env.session.modes() } else { self.modes_after_rollback() };
        if commit {
            let status = self.status.replace(Idle);
            if let Err(stop) = self.commit(caller).await {
                // A block that is surely aborted can be told why its session ends.
                if matches!(&stop, Stop::Evicted)
                    || matches!(&stop, Stop::Error(it) if self.env.check_eviction(it).is_err())
                {
                    self.status.set(status);
                }
                return Err(stop);
            }
        } else {
            // A block must not end before the commits under its bare tags are durable.
            if self.env.connection.has_postponed()
                && !baton_host::planted!("rule-18-rollback-unconfirmed")
            {
                self.env.start_clock();
                caller.expect_data();
            }
            if self.status() == Failed || self.is_open() && !modes.read_only {
                self.env.connection.void_shown_xid();
            }
            self.roll_back();
            caller.confirm().await?;
            self.status.set(Idle);
            self.failed_modes.take();
            self.loss.take();
        }
        if chain {
            self.env.session.settings.borrow_mut().modes = modes;
            self.enter()?;
            self.status.set(InTransaction);
        }
        Ok(())
    }

    /// A rollback undoes the savepoints first, and with them the modes that were set under them.
    pub fn modes_after_rollback(&self) -> Modes {
        let modes = self.open.borrow().as_ref().and_then(|open| open.savepoints.modes(0));
        modes.or(self.failed_modes.get()).unwrap_or(self.env.session.modes())
    }

    pub(super) fn require_block(&self, what: &str) -> Result<()> {
        if self.status() == Idle {
            let message = format!("{what} can only be used in transaction blocks");
            return Err(sql_error!(NO_ACTIVE_SQL_TRANSACTION, "{message}"));
        }
        Ok(())
    }

    fn last_savepoint(&self) -> Option<usize> {
        self.open.borrow().as_ref()?.savepoints.len().checked_sub(1)
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        self.open.borrow().as_ref().and_then(|open| open.savepoints.find(name)).ok_or_else(|| {
            sql_error!(INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"{name}\" does not exist")
        })
    }

    /// Only the rollback that was stopped can save a block that is lost.
    async fn roll_back_to_named(&self, name: &str) -> Result<()> {
        if let Some(lost) = self.lost()
            && (!self.is_open()
                || self.loss.borrow().stopped_at != Some(self.find_savepoint(name)?))
        {
            return Err(lost);
        }
        let at = self.find_savepoint(name)?;
        self.env.start_clock();
        if let Err(error) = self.roll_back_to(at, GiveUp::WhenStalled).await {
            let mut loss = self.loss.borrow_mut();
            (loss.error, loss.stopped_at) = (Some(error.clone()), Some(at));
            return Err(error);
        }
        self.loss.take();
        self.status.set(InTransaction);
        Ok(())
    }

    /// After a cancel or a timeout the undo goes on. If it fails otherwise, the whole transaction
    /// is rolled back.
    async fn roll_back_to(&self, at: usize, give_up: GiveUp) -> Result<()> {
        self.finish_undo(give_up).await?;
        self.open().savepoints.release(at + 1);
        let undo = self.start_undo(self.open().savepoints.get(at));
        self.await_undo(undo, give_up).await
    }

    /// One that has no name, and lasts no longer than the running statement.
    pub fn savepoint(&self) -> Savepoint {
        self.epoch.update(|epoch| epoch + 1);
        Savepoint::new(&self.env, self.epoch())
    }

    /// Rolls back to such a savepoint. If this fails, so must the running statement.
    pub async fn undo_since(&self, savepoint: &Savepoint) -> Result<()> {
        let undo = self.start_undo(savepoint);
        if self.is_open() {
            self.await_undo(undo, GiveUp::AtTimeout).await
        } else {
            undo.await.or_sql()
        }
    }

    fn start_undo(&self, savepoint: &Savepoint) -> Undoing {
        self.portals.close_since(savepoint.epoch);
        savepoint.roll_back(&self.env).boxed_local()
    }

    async fn await_undo(&self, mut undo: Undoing, give_up: GiveUp) -> Result<()> {
        if let Some(undone) = undo.as_mut().now_or_never() {
            return undone.map_err(|error| self.lose_transaction(error));
        }
        self.open().undo = Some(baton_host::spawn_task(undo));
        self.finish_undo(give_up).await
    }

    async fn finish_undo(&self, give_up: GiveUp) -> Result<()> {
        let Some(mut undo) = self.open().undo.take() else { return Ok(()) };
        let transaction = self.env.transaction();
        let waited = loop {
            let before = transaction.undo_progress();
            match self.env.with_grace(&mut undo).await {
                Err(_)
                    if give_up == GiveUp::WhenStalled
                        && transaction.undo_progress() > before
                        && matches!(self.env.connection.check(), Err(Error::StatementTimeout)) => {}
                waited => break waited,
            }
        };
        match waited {
            Ok(undone) => undone.map_err(|error| self.lose_transaction(error)),
            Err(stopped) => {
                self.open().undo = Some(undo);
                Err(to_sql_error(stopped))
            }
        }
    }

    pub fn has_failed_undo(&self) -> bool {
        self.open.borrow().as_ref().is_some_and(|open| open.has_failed_undo)
    }

    fn lose_transaction(&self, error: Error) -> SqlError {
        // Routines use the transaction and restore its settings on their way out.
        if self.env.frames.are_any_open() {
            self.open().has_failed_undo = true;
        } else {
            self.fail_whole_transaction();
        }
        let error = to_sql_error(error);
        if self.status() != Idle {
            self.loss.borrow_mut().error = Some(error.clone());
        }
        error
    }

    fn fail_whole_transaction(&self) {
        if self.status() != Idle && self.is_open() {
            self.failed_modes.set(Some(self.modes_after_rollback()));
        }
        self.env.connection.void_shown_xid();
        self.roll_back();
    }

    /// Undoes a failed statement, with all since the last savepoint, and frees their locks. Fails
    /// if a cancel or a timeout comes while that takes long.
    pub async fn abort_statement(&self) -> Result<()> {
        let mut undone = Ok(());
        let is_undoing = self.open.borrow().as_ref().is_some_and(|open| open.undo.is_some());
        match self.last_savepoint().filter(|_| !self.has_failed_undo()) {
            Some(_) if is_undoing => {}
            Some(last) => undone = self.roll_back_to(last, GiveUp::AtTimeout).await,
            None => self.fail_whole_transaction(),
        }
        self.fail();
        if self.is_open() { undone } else { Ok(()) }
    }

    /// From now on a block takes only what ends its failure.
    pub fn fail(&self) {
        if self.status() != Idle {
            self.status.set(Failed);
        }
    }

    /// Rolls back the open transaction, if any, and leaves the status as it is.
    pub fn roll_back(&self) {
        self.is_open().then(|| self.env.local.engine.count_rollback(self.env.database.oid));
        self.discard(Settings::roll_back_to);
    }

    /// The same for one that its client is not to hear of. It leaves no count, and no name of a setting.
    pub fn forget_transaction(&self) {
        self.discard(|settings, earlier| *settings = earlier);
    }

    fn discard(&self, restore: fn(&mut Settings, Settings)) {
        self.close_portals();
        self.portals.close_cursors_not_held();
        let Some(open) = self.open.take() else { return };
        self.env.transaction().rollback();
        self.env.end();
        restore(&mut self.env.session.settings.borrow_mut(), open.settings);
        self.env.session.settings.borrow_mut().end_transaction();
    }

    /// That of a `CALL` outlasts the transactions which its procedure ends.
    fn close_portals(&self) {
        match self.steps.get() {
            Steps::Forbidden => self.portals.close_portals(),
            Steps::Possible | Steps::Asked => self.portals.close_portals_not_running(),
        }
    }

    /// Commits the open transaction, if any, or else rolls it back. The status must already be what
    /// it will be afterwards, whether the commit succeeds or not.
    pub async fn commit(&self, caller: &mut impl Caller) -> Outcome {
        self.close_portals();
        if !self.is_open() {
            return Ok(());
        }
        Box::pin(self.try_commit(caller)).await.inspect_err(|_| self.roll_back())
    }

    async fn try_commit(&self, caller: &mut impl Caller) -> Outcome {
        let env = &self.env;
        env.require_life()?;
        // Such a commit would only wait for the same round trip, but with its time anew.
        // A cancel has nothing to undo then, and its error would hide a `FETCH` or a lock that stays.
        if env.transaction().xid_if_assigned().is_none() {
            caller.confirm().await?;
            env.start_clock();
        } else {
            env.start_clock();
            env.connection.check().or_sql()?;
        }
        if self.portals.has_cursors()
            || !env.deferred.is_empty()
            || env.access.has_changes()
            || env.has_touched_temporaries()
        {
            caller.expect_data();
            Box::pin(self.finish_deferred_work()).await?;
        }
        self.open().savepoints.release(0);
        if env.notifications.are_any_pending() {
            Box::pin(env.prepare_notifications()).await?;
        }
        let stores = env.transaction().xid_if_assigned().is_some();
        if stores {
            crate::ddl::upgrade::commits::require_sound_keys(env).await?;
            caller.prepare_commit().await?;
            baton_host::observe!(
                "session-commits",
                env.local.handle.activity.lock().client.map_or(0, |it| it.port().into()),
                env.transaction().xid_if_assigned().map_or(0, |it| it.0)
            );
        }
        self.open().watchdog = None;
        match env.transaction().commit().await {
            Ok(()) => caller.note_commit(if stores { Commit::Stored } else { Commit::ReadOnly }),
            Err(CommitError::Aborted(error)) => return Err(to_sql_error(error).into()),
            Err(CommitError::Unknown(_)) => {
                if baton_host::planted!("rule-5-unknown-called-aborted") {
                    return Err(to_sql_error(Error::Evicted).into());
                }
                // A client would read any error as an abort.
                baton_host::rare!("sql: outcome unknown");
                caller.note_commit(Commit::Unknown);
                return Err(Stop::Close);
            }
        }
        let open = self.open.take().expect("a transaction is open");
        env.notifications.end_transaction(true);
        env.temporaries.note_commit();
        env.end();
        self.portals.outlive_transaction();
        env.session.settings.borrow_mut().end_transaction();
        let took = (stores || !env.asked_for_id.get()).then(|| open.began.elapsed());
        env.local.engine.count_commit(env.database.oid, took);
        Ok(())
    }

    /// Deferred triggers may open cursors, and the query of a held cursor may defer more triggers.
    pub async fn finish_deferred_work(&self) -> Result<()> {
        let env = &*self.env;
        env.begin_deferred_work();
        env.deferred.run(env).await?;
        while self.portals.read_cursors_to_hold(env).await? {
            env.deferred.run(env).await?;
        }
        if env.has_touched_temporaries() {
            Box::pin(crate::ddl::temporary::prepare_commit(&self.env)).await?;
        }
        let _need = env.transaction().declare_need_to_finish();
        crate::ddl::upgrade::code::doubt_new(&self.env).await?;
        env.access.finish_changes().await
    }
}
