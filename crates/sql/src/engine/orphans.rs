//! Drops the temporary objects of sessions that have ended.
//!
//! Whoever drops a session's schema first locks that, and then asks every member
//! for the session. A session that is resumed is listed first, and then looks for its schema under the
//! same lock. So it keeps all of its objects, or learns that they are gone and ends. It also tells
//! every member that it is back, so that two short absences are not taken for a long one.

use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{OrSqlError, Temporary};
use baton_host::{planted, rare, sleep};
use baton_transactions::{Sight, TableLock, Timeouts, Wait};
use baton_values::Result;
use tokio::sync::{Mutex, Semaphore};

use super::peers::ended_lives;
use super::roster::ABSENCE;
use super::{Engine, Service, Which};
use crate::ddl;
use crate::environment::Environment;

/// A session that was on its way to another node has got there by then.
const MOVE_TIME: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// A clean-up that waits longer for a lock gives up its turn, and tries again later.
const LOCK_WAIT: Duration = Duration::from_secs(1);

/// Thousands of sessions may end together, and each clean-up takes a session's memory and a list of
/// the definitions. So only a few run at once, and one at a time brings the list that they share up to date.
pub(super) struct Turns(Semaphore, Mutex<()>);

impl Default for Turns {
    fn default() -> Self {
        Self(Semaphore::new(4), Mutex::default())
    }
}

impl Service {
    /// Whenever a life has ended, the oldest member looks after the sessions that were lost with it.
    pub(super) async fn watch_for_orphans(self: Arc<Self>, engine: Arc<Engine>) {
        let (life, mut seen) = (&self.life, 0);
        while let Ok(view) = life
            .wait_for_view(|view| {
                view.lives().next() == Some(life.id()) && ended_lives(view) > seen
            })
            .await
        {
            let Ok(all) = self.begin().all_temporary().await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            seen = ended_lives(&view);
            for temporary in all {
                life.spawn(self.clone().drop_if_orphaned(engine.clone(), temporary, None));
                baton_host::yield_now().await;
            }
        }
    }

    /// `ending` is the process ID under which the session is still listed, though it is over.
    pub async fn drop_if_orphaned(
        self: Arc<Self>,
        engine: Arc<Engine>,
        temporary: Temporary,
        ending: Option<i32>,
    ) {
        while let Err(error) = Box::pin(self.try_to_drop(&engine, &temporary, ending)).await {
            tracing::warn!(
                cause = error.message,
                "could not drop a session's temporary objects yet"
            );
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn try_to_drop(
        self: &Arc<Self>,
        engine: &Arc<Engine>,
        temporary: &Temporary,
        ending: Option<i32>,
    ) -> Result<()> {
        let is_alive = async |env: &Environment| {
            let found = env.sessions(Which::Origin(temporary.session)).await;
            found.map(|found| {
                found.iter().any(|it| Some(it.pid) != ending)
                    && !planted!("temporary-dropped-under-its-session")
            })
        };
        let mut returns = engine.sessions.watch_returns(temporary.session);
        let access = self.begin();
        access.refresh().await?;
        let name = access.directory().find_database(temporary.database).map(|it| it.name.clone());
        drop(access);
        let database = self.open(temporary.database, &name.unwrap_or_default());
        let pauses =
            if temporary.is_resumable { &[MOVE_TIME, ABSENCE][..] } else { &[Duration::ZERO] };
        let mut left = pauses.iter();
        while let Some(&pause) = left.next() {
            sleep(pause).await;
            let _turn = self.clean_ups.0.acquire().await;
            if is_alive(&crate::Session::unlisted(engine, self.clone(), database.clone())).await? {
                return Ok(());
            } else if returns.take() {
                rare!("temporary: a session has come and gone between two looks");
                left = pauses.iter();
            }
        }
        let _turn = self.clean_ups.0.acquire().await;
        Box::pin(self.transact_in(engine, database, async |env| {
            env.connection.set_timeouts(Timeouts { lock: Some(LOCK_WAIT), ..Timeouts::default() });
            env.access.see_temporary_of(Some(temporary.session));
            env.access.lock_database(temporary.database, TableLock::AccessShare).await?;
            // The session may have emptied its schema since, and made another.
            let Some(schema) = env.access.directory().temporary.as_ref().map(|it| it.schema) else {
                return Ok(());
            };
            {
                let _alone = self.clean_ups.1.lock().await;
                env.access.list(Sight::Latest).await?;
            }
            // Having taken the schema for its own, `Access` would lock it only weakly.
            let (lock, mode) = (env.access.lock_of(schema), TableLock::AccessExclusive);
            env.transaction().lock_table(lock, mode, Wait::Block).await.or_sql()?;
            env.access.see_temporary_of(Some(temporary.session));
            env.access.refresh().await?;
            if !is_alive(env).await? {
                rare!("temporary: an ended session's objects are dropped");
                ddl::temporary::discard(env).await?;
                env.access.set_temporary(None).await?;
            }
            env.access.finish_changes().await
        }))
        .await
    }
}
