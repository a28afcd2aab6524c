//! Runs the upgrade of an earlier release's definitions when a life starts, and afterwards whatever
//! it had to leave undone.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_values::{Result, SqlState};

use super::{Engine, OpenDatabase, Service, commit};
use crate::Session;
use crate::ddl::upgrade::{self, generated};
use crate::environment::Environment;

const LATE_CHECK_PERIOD: Duration = Duration::from_millis(200);
/// The pause between tries with generated values doubles from the first of these to the second.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));
/// It is also this many times as long as the last try took, since each may read a large table.
const PAUSE_PER_TRY: u32 = 10;

impl Service {
    /// Brings the definitions of an earlier version up to date. Nodes may race to do it.
    pub(super) async fn upgrade(self: &Arc<Self>, engine: &Arc<Engine>) -> Result<()> {
        if !self.begin().needs_upgrade().await? {
            return Ok(());
        }
        let attempt =
            |has_room| self.transact(engine, async move |env| upgrade::run(env, has_room).await);
        match attempt(true).await {
            // Nobody can make room until a node serves.
            Err(error) if error.state == SqlState::DISK_FULL => attempt(false).await,
            outcome => outcome,
        }
    }

    /// Call this after the upgrade and before the life serves.
    pub(super) async fn follow_up_upgrade(self: &Arc<Self>, engine: &Arc<Engine>) -> Result<()> {
        let is_partial = self.begin().guard_unchecked().await?;
        if is_partial {
            self.life.spawn(check_late_tables(engine.clone(), self.clone()));
        }
        self.life.spawn(retry_generated(engine.clone(), self.clone(), is_partial));
        Ok(())
    }

    async fn transact(
        self: &Arc<Self>,
        engine: &Arc<Engine>,
        work: impl AsyncFnOnce(&Rc<Environment>) -> Result<()>,
    ) -> Result<()> {
        self.transact_in(engine, self.open_first(), work).await
    }

    pub(super) async fn transact_in(
        self: &Arc<Self>,
        engine: &Arc<Engine>,
        database: Arc<OpenDatabase>,
        work: impl AsyncFnOnce(&Rc<Environment>) -> Result<()>,
    ) -> Result<()> {
        let env = Session::unlisted(engine, self.clone(), database);
        env.begin();
        env.start_statement().await?;
        Box::pin(work(&env)).await.inspect_err(|_| env.transaction().rollback())?;
        commit(&env.access).await
    }

    /// Says whether no table is left to be tried again.
    async fn retry_listed_tables(self: &Arc<Self>, engine: &Arc<Engine>) -> Result<bool> {
        let tables = self.begin().tables_to_retry().await?;
        // The others only watch, so that one of them takes over when the oldest member dies.
        if self.life.view().lives().next() != Some(self.life.id()) {
            return Ok(tables.is_empty());
        }
        let mut outcome = Ok(true);
        for table in tables {
            let retried = self.transact(engine, async |env| generated::retry(env, table).await);
            outcome = retried.await.and(outcome);
        }
        outcome
    }
}

/// Repeats the upgrade whenever a statement has met a table that it had to pass over.
async fn check_late_tables(engine: Arc<Engine>, service: Arc<Service>) {
    loop {
        baton_host::sleep(LATE_CHECK_PERIOD).await;
        if service.catalog.has_met_unchecked()
            && let Err(error) = Box::pin(service.upgrade(&engine)).await
        {
            tracing::warn!(cause = error.message, "the upgrade could not check a table");
        }
    }
}

/// Goes on until no table is listed. If the upgrade `is_partial`, its repetitions may list more.
async fn retry_generated(engine: Arc<Engine>, service: Arc<Service>, is_partial: bool) {
    let (mut pause, longest) = RETRY_PAUSES;
    loop {
        let started = baton_host::now();
        match Box::pin(service.retry_listed_tables(&engine)).await {
            Ok(true) if !is_partial => return,
            Ok(_) => {}
            Err(error) => tracing::warn!(
                cause = error.message,
                "generated values may be out of date, and will be tried again"
            ),
        }
        baton_host::sleep(pause.max(PAUSE_PER_TRY * started.elapsed())).await;
        pause = longest.min(2 * pause);
    }
}
