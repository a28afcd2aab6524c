//! Makes, claims and drops slots. None of this is part of the session's transaction.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{Access, Catalog, OrSqlError};
use baton_pgoutput::Lsn;
use baton_transactions::feed::{Claim, Position, Refusal};
use baton_transactions::{Isolation, Need, Statement, Timeouts};
use baton_values::{Result, SqlError, SqlState, sql_error};

use super::briefly;
use crate::engine::{Service, commit};
use crate::environment::Environment;

const LONGEST_NAME: usize = 63;
/// Each transaction reads all publications, and keeps the writers of its tables out.
const TABLES_AT_ONCE: usize = 32;
const WAIT_PERIOD: Duration = Duration::from_millis(100);
/// A new slot waits for its locks in other transactions, where no search for deadlocks finds its session's.
const PATIENCE_UNDER_LOCKS: Duration = Duration::from_secs(5);

pub(crate) fn require_right(env: &Environment) -> Result<()> {
    let directory = env.access.directory();
    if directory.role(env.access.role()).is_some_and(|role| role.superuser || role.replicates) {
        return Ok(());
    }
    let message = "must be superuser or replication role to use replication slots";
    Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{message}"))
}

pub(crate) fn refusal(name: &str, refusal: Refusal) -> SqlError {
    let slot = format!("replication slot \"{name}\"");
    match refusal {
        Refusal::Absent => sql_error!(UNDEFINED_OBJECT, "{slot} does not exist"),
        Refusal::Exists => sql_error!(DUPLICATE_OBJECT, "{slot} already exists"),
        Refusal::TooMany(most) => {
            sql_error!(CONFIGURATION_LIMIT_EXCEEDED, "all {most} replication slots are in use")
        }
        Refusal::OfAnotherDatabase => {
            sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{slot} was not created in this database")
        }
        Refusal::Held(pid) => sql_error!(OBJECT_IN_USE, "{slot} is active for PID {pid}"),
        Refusal::Lost(loss) => {
            sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{slot} is lost, because {loss}")
                .with_hint("Drop it, make a new one, and copy the tables again.")
        }
        Refusal::InDoubt(leap) => {
            let message = format!(
                "{slot} is in doubt, because the database may have lost commits that its consumer has got"
            );
            sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}")
                .with_detail(format!(
                    "Two storage replicas have gone on without the third, or all three at new addresses, or the root from older folders. Any change past {} that the consumer had got by then is not in the database.",
                    Lsn(leap)
                ))
                .with_hint(format!(
                    "If no disk was put back to an earlier state, or the consumer has no such change, run SELECT baton_resume_slot('{name}'). Otherwise drop the slot, make a new one, and copy the tables again."
                ))
        }
        Refusal::Beyond(end) => {
            let message =
                format!("the stream of {slot} ends at {}, before that position", Lsn(end));
            sql_error!(INVALID_PARAMETER_VALUE, "{message}")
                .with_hint("The position may be of another cluster.")
        }
    }
}

fn check_name(name: &str) -> Result<()> {
    let slot = format!("replication slot name \"{}\"", &name[..name.floor_char_boundary(100)]);
    match name.len() {
        0 => Err(sql_error!(INVALID_NAME, "{slot} is too short")),
        length if length > LONGEST_NAME => Err(sql_error!(NAME_TOO_LONG, "{slot} is too long")),
        _ if name.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_')) => Ok(()),
        _ => Err(sql_error!(INVALID_NAME, "{slot} contains invalid character")
            .with_hint("It may have only lower case letters, digits and underscores.")),
    }
}

impl Service {
    /// Runs `work` in a transaction of its own, which gives way to others whenever it has to wait for a lock.
    pub(super) async fn transact_briefly<T>(
        &self,
        catalog: &Arc<Catalog>,
        lock_timeout: Option<Duration>,
        work: impl AsyncFn(&Access) -> Result<T>,
    ) -> Result<T> {
        let connection = self.database.connect();
        // It changes only what exists, and a full disk is freed by dropping a slot.
        let _need = connection.declare_need(Need::Vital);
        let attempt = async || {
            let access = Access::new(catalog.clone());
            connection.start_request(None);
            access.set_transaction(Some(connection.begin(Isolation::ReadCommitted)));
            access.refresh().await?;
            let outcome = work(&access).await?;
            commit(&access).await.map(|()| outcome)
        };
        briefly(&connection, Timeouts { lock: lock_timeout, ..Timeouts::default() }, attempt).await
    }

    /// Has each table's writers record what they should. It holds none up while it waits for another's.
    pub(super) async fn update_audiences(
        &self,
        catalog: &Arc<Catalog>,
        lock_timeout: Option<Duration>,
    ) -> Result<()> {
        let outdated =
            self.transact_briefly(catalog, lock_timeout, Access::outdated_tables).await?;
        let mut left = &outdated[..];
        while !left.is_empty() {
            let some = &left[..left.len().min(TABLES_AT_ONCE)];
            let update = async |access: &Access| {
                if access.capture().await?.captured.contains(&access.database()) {
                    access.keep_writers_out(&some[..1], lock_timeout).await?;
                }
                access.update_audiences(some).await
            };
            left = &left[self.transact_briefly(catalog, lock_timeout, update).await?..];
        }
        Ok(())
    }
}

/// The database must have a slot, which keeps it captured.
async fn capture(access: &Access, lock_timeout: Option<Duration>) -> Result<()> {
    if access.capture().await?.captured.contains(&access.database()) {
        return Ok(());
    }
    access.await_capture_locks(lock_timeout).await?;
    access.transaction().lock_feed().await.or_sql()?;
    let mut capture = access.capture().await?;
    for list in [&mut capture.captured, &mut capture.marked] {
        list.retain(|it| *it != access.database());
        list.push(access.database());
    }
    access.set_capture(&capture).await
}

impl Environment {
    /// Waits for work on the feed, as long as the statement may last.
    pub(crate) async fn on_feed<T>(
        &self,
        work: impl Future<Output = baton_transactions::Result<T>>,
    ) -> Result<T> {
        self.connection.interruptible(Box::pin(work)).await.flatten().or_sql()
    }

    /// Returns its position, and a statement that shows just what comes before that.
    pub(crate) async fn create_slot(
        &self,
        name: &str,
        plugin: &str,
        is_temporary: bool,
    ) -> Result<(Position, Statement)> {
        require_right(self)?;
        check_name(name)?;
        if plugin != "pgoutput" {
            return Err(SqlError::unsupported(format_args!("the output plugin \"{plugin}\"")));
        } else if is_temporary && !self.replication.takes_commands.get() {
            return Err(SqlError::unsupported("a temporary slot outside a replication connection"));
        } else if self.transaction().xid_if_assigned().is_some() {
            let message =
                "cannot create logical replication slot in transaction that has performed writes";
            return Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}"));
        }
        let (service, catalog) = (&self.service, &self.database.catalog);
        let user = (self.database.oid, self.local.handle.key.pid);
        let reserve = || self.on_feed(service.database.reserve_slot(name, user, is_temporary));
        let mut claim = reserve().await?;
        if matches!(claim, Err(Refusal::Exists)) {
            self.drop_if_orphaned(name).await?;
            claim = reserve().await?;
        }
        let claim = claim.map_err(|it| refusal(name, it))?;
        let bound = self.access.may_hold_up_capture().then_some(PATIENCE_UNDER_LOCKS);
        let lock_timeout =
            self.session.settings.borrow().current.timeouts.lock.into_iter().chain(bound).min();
        let record = async {
            service
                .transact_briefly(catalog, lock_timeout, async |access| {
                    capture(access, lock_timeout).await
                })
                .await?;
            service.update_audiences(catalog, lock_timeout).await
        };
        let recorded = self.connection.interruptible(Box::pin(record)).await.or_sql()?;
        recorded.map_err(|error| match bound {
            Some(_) if error.state == SqlState::LOCK_NOT_AVAILABLE => {
                error.with_hint("Make the slot before its transaction uses any table.")
            }
            _ => error,
        })?;
        let started = self.on_feed(claim.start()).await?.map_err(|it| refusal(name, it))?;
        self.replication.slots.borrow_mut().extend(is_temporary.then(|| Rc::new(claim)));
        Ok(started)
    }

    /// Drops a slot whose database is gone, which the upkeep does only a little later.
    async fn drop_if_orphaned(&self, name: &str) -> Result<()> {
        let find = async |access: &Access| {
            let Some(feed) = access.transaction().feed().await.or_sql()? else { return Ok(None) };
            let slot = feed.slots().await.or_sql()?.into_iter().find(|it| it.name == name);
            // Its database is then in the directory, or gone.
            access.refresh().await?;
            Ok(slot
                .map(|it| it.database)
                .filter(|&it| access.directory().find_database(it).is_none()))
        };
        let found = Box::pin(self.service.transact_briefly(&self.database.catalog, None, find));
        if let Some(gone) = self.connection.interruptible(found).await.or_sql()??
            && let Ok(claim) = self.try_to_claim(name, Some(gone)).await?
        {
            self.on_feed(claim.drop_slot()).await?;
        }
        Ok(())
    }

    async fn try_to_claim(
        &self,
        name: &str,
        database: Option<u32>,
    ) -> Result<Result<Rc<Claim>, Refusal>> {
        require_right(self)?;
        if let Some(own) = self.replication.slots.borrow().iter().find(|it| it.name() == name) {
            return Ok(Ok(own.clone()));
        } else if name.len() > LONGEST_NAME {
            return Ok(Err(Refusal::Absent));
        }
        let claiming =
            self.service.database.claim_slot(name, (database, self.local.handle.key.pid));
        Ok(self.on_feed(claiming).await?.map(Rc::new))
    }

    pub(crate) async fn claim_slot(&self, name: &str) -> Result<Rc<Claim>> {
        self.try_to_claim(name, Some(self.database.oid)).await?.map_err(|it| refusal(name, it))
    }

    pub(crate) async fn resume_slot(&self, name: &str) -> Result<()> {
        require_right(self)?;
        check_name(name)?;
        self.on_feed(self.service.database.resume_slot(name)).await?.map_err(|it| refusal(name, it))
    }

    pub(crate) async fn drop_slot(&self, name: &str, waits: bool) -> Result<()> {
        loop {
            match self.try_to_claim(name, None).await? {
                Ok(claim) => break self.on_feed(claim.drop_slot()).await?,
                Err(Refusal::Held(_)) if waits => {
                    self.connection.interruptible(baton_host::sleep(WAIT_PERIOD)).await.or_sql()?;
                }
                Err(refused) => return Err(refusal(name, refused)),
            }
        }
        self.replication.slots.borrow_mut().retain(|own| own.name() != name);
        Ok(())
    }
}
