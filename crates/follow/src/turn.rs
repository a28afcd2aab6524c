//! Whose turn it is to apply.
//!
//! One follower is the *resident*. A *visitor*, which compares or finishes, knocks, and the resident then stands
//! aside until it has left. All of this is advisory locks on the source, so they end with their holder. They only
//! keep followers from getting in each other's way: safety rests on the [progress row](crate::progress).

use std::cell::Cell;

use crate::Result;
use crate::client::Connection;
use crate::failure::stop;
use crate::progress::Progress;
use crate::sql::parse;

#[derive(Clone, Copy)]
enum Lock {
    Residence = 1,
    Knock,
    Turn,
}

pub struct Turns {
    /// The session on the source that holds the locks.
    pub source: Connection,
    id: i32,
}

impl Turns {
    pub fn new(source: Connection, progress: &Progress) -> Self {
        Self { source, id: progress.id }
    }

    /// With no seconds, it waits for as long as it takes.
    async fn lock(&mut self, lock: Lock, seconds: u32) -> Result<()> {
        // TCP sends no keepalives while a reply is unacknowledged, so a dead holder would last for many minutes.
        let sql = format!(
            "SET tcp_user_timeout = 30000; SET LOCAL lock_timeout = '{seconds}s'; SELECT pg_advisory_lock({}, {})",
            self.id, lock as i32
        );
        match self.source.run(&sql).await {
            Err(failure) if failure.is_conflict() => {}
            ending => return ending.map(drop),
        }
        let sql = format!("SELECT pid FROM {}", self.holder(lock));
        let holder = self.source.rows::<1>(&sql).await?.concat().concat();
        stop!(
            "another follower of this target is running. If it hangs, end its session on the source, process {holder}"
        )
    }

    async fn unlock(&mut self, lock: Lock) -> Result<()> {
        self.source
            .run(&format!("SELECT pg_advisory_unlock({}, {})", self.id, lock as i32))
            .await
            .map(drop)
    }

    /// A follower that has just died may need a moment to be noticed.
    ///
    /// `own` is the process that this very follower last resided as, which a cut of the network may have left.
    pub async fn reside(&mut self, own: &Cell<Option<u32>>) -> Result<()> {
        if let Some(earlier) = own.get() {
            let held = self.holder(Lock::Residence);
            self.source
                .run(&format!("SELECT pg_terminate_backend(pid) FROM {held} AND pid = {earlier}"))
                .await?;
        }
        self.lock(Lock::Residence, if own.get().is_some() { 60 } else { 5 }).await?;
        own.set(Some(parse(&self.source.one::<1>("SELECT pg_backend_pid()").await?[0])?));
        Ok(())
    }

    fn holder(&self, lock: Lock) -> String {
        let (id, lock) = (self.id, lock as i32);
        format!(
            "pg_locks WHERE locktype = 'advisory' AND (classid, objid) = ({id}, {lock}) AND granted"
        )
    }

    /// Waits until no visitor wants the turn, and takes it.
    pub async fn take(&mut self) -> Result<()> {
        self.lock(Lock::Knock, 0).await?;
        self.lock(Lock::Turn, 0).await?;
        self.unlock(Lock::Knock).await
    }

    pub async fn is_wanted(&mut self) -> Result<bool> {
        let sql = format!("SELECT pg_try_advisory_xact_lock({}, {})", self.id, Lock::Knock as i32);
        Ok(self.source.one(&sql).await? == ["f"])
    }

    pub async fn stand_aside(&mut self) -> Result<()> {
        self.unlock(Lock::Turn).await
    }

    pub async fn visit(&mut self) -> Result<()> {
        self.lock(Lock::Knock, 60).await?;
        self.lock(Lock::Turn, 60).await
    }

    pub async fn leave(&mut self) -> Result<()> {
        self.unlock(Lock::Turn).await?;
        self.unlock(Lock::Knock).await
    }
}
