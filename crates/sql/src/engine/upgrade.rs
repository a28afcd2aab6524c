//! Runs the upgrade of an earlier release's definitions when a life starts, and that of its rows
//! while the life serves.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{Due, UpgradeStep};
use baton_transactions::Need;
use baton_values::{Result, SqlState};

use super::{Engine, OpenDatabase, Service, commit};
use crate::Session;
use crate::ddl::upgrade::{self, Pauses};
use crate::environment::Environment;

const LOOK_PERIOD: Duration = Duration::from_millis(200);
/// The pause between tries with generated values doubles from the first of these to the second.
pub(super) const RETRY_PAUSES: (Duration, Duration) =
    (Duration::from_secs(1), Duration::from_secs(30));
/// It is also this many times as long as the last try took, since each may read a large table.
/// The same goes for counting the tables that are left.
const PAUSE_PER_TRY: u32 = 10;

impl Engine {
    /// How many tables the upgrade has yet to check, as far as this node knows. The checks of a new
    /// level count as one.
    pub fn tables_to_upgrade(&self) -> usize {
        self.service().map_or(0, |it| it.catalog.tables_due().max(it.awaits_checks().into()))
    }

    /// Waits until every table has been checked once.
    pub(crate) async fn await_upgrade(&self) {
        while let Some(service) = self.service()
            && service.begin().due_tables().await.is_ok()
            && service.catalog.tables_due() > 0
        {
            baton_host::sleep(LOOK_PERIOD).await;
        }
    }
}

impl Service {
    /// Brings the definitions of an earlier version up to date. Nodes may race to do it.
    pub(super) async fn upgrade(self: &Arc<Self>, engine: &Arc<Engine>) -> Result<()> {
        if !self.begin().needs_upgrade().await? {
            return Ok(());
        }
        self.transact(engine, async |env| upgrade::run(env).await).await
    }

    /// Call this after the upgrade and before the life serves.
    pub(super) async fn follow_up_upgrade(self: &Arc<Self>, engine: &Arc<Engine>) -> Result<()> {
        let is_partial = self.begin().guard_unchecked().await?;
        if is_partial {
            self.life.spawn(check_late_tables(engine.clone(), self.clone()));
        }
        // Writers must know from the start whether they may have to wait. An error is logged by the task.
        let _counted = self.begin().due_tables().await;
        self.life.spawn(check_due_tables(engine.clone(), self.clone(), is_partial));
        self.follow_revisions(engine).await
    }

    pub(super) async fn transact(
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
        let _need = env.connection.declare_need(Need::Vital);
        env.begin();
        env.start_statement().await?;
        Box::pin(work(&env)).await.inspect_err(|_| env.transaction().rollback())?;
        commit(&env.access).await
    }

    async fn take_step(
        self: &Arc<Self>,
        engine: &Arc<Engine>,
        due: Due,
        pauses: &mut Pauses,
    ) -> Result<()> {
        let mut attempt = async |has_room| {
            self.transact(engine, async |env| {
                // A step may rebuild a whole index, unless it is told that there is no room.
                let _need =
                    env.connection.declare_need(if has_room { Need::Growth } else { Need::Vital });
                upgrade::take_step(env, due, has_room, pauses).await
            })
            .await
        };
        match attempt(true).await {
            Err(error) if error.state == SqlState::DISK_FULL => attempt(false).await,
            // The nodes share the tables in this way.
            Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => Ok(()),
            outcome => outcome,
        }
    }

    /// Takes the most urgent step for each table that is at it, and says which that was. A writer that
    /// waits for one table may have locked another, so no later step may keep a node from that table.
    async fn take_steps(
        self: &Arc<Self>,
        engine: &Arc<Engine>,
        pauses: &mut Pauses,
    ) -> Result<Option<UpgradeStep>> {
        let all = self.begin().due_tables().await?;
        let step = all.first().map(|due| due.step);
        let mut outcome = Ok(step);
        // The others only watch, so that one of them takes over when the oldest member dies.
        if step != Some(UpgradeStep::Retry)
            || self.life.view().lives().next() == Some(self.life.id())
        {
            let mut next_count = baton_host::now();
            for due in all.into_iter().filter(|due| Some(due.step) == step) {
                outcome = self.take_step(engine, due, pauses).await.and(outcome);
                let began = baton_host::now();
                if began >= next_count {
                    outcome = self.begin().due_tables().await.and(outcome);
                    next_count = began + PAUSE_PER_TRY * began.elapsed();
                }
            }
        }
        outcome
    }
}

/// Repeats the upgrade whenever a statement has met a table that it had to pass over.
async fn check_late_tables(engine: Arc<Engine>, service: Arc<Service>) {
    loop {
        baton_host::sleep(LOOK_PERIOD).await;
        if service.catalog.has_met_unchecked()
            && let Err(error) = Box::pin(service.upgrade(&engine)).await
        {
            tracing::warn!(cause = error.message, "the upgrade could not check a table");
        }
    }
}

/// Goes on until no table is listed. If the upgrade `is_partial`, its repetitions may list more.
async fn check_due_tables(engine: Arc<Engine>, service: Arc<Service>, is_partial: bool) {
    let ((mut pause, longest), pauses) = (RETRY_PAUSES, &mut upgrade::pauses());
    loop {
        let started = baton_host::now();
        match Box::pin(service.take_steps(&engine, pauses)).await {
            Ok(None) if !is_partial => return,
            Ok(Some(UpgradeStep::Retry)) => {}
            Ok(_) => {
                baton_host::sleep(LOOK_PERIOD).await;
                continue;
            }
            Err(error) => {
                tracing::warn!(cause = error.message, "the upgrade could not check a table")
            }
        }
        baton_host::sleep(pause.max(PAUSE_PER_TRY * started.elapsed())).await;
        pause = longest.min(2 * pause);
    }
}
