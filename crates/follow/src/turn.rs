//! Whose turn it is to apply.
//!
//! One follower is the *resident*. A *visitor*, which compares or finishes, knocks, and the resident then stands
//! aside until it has left. All of this is advisory locks on the source, so they end with their holder. They only
//! keep followers from getting in each other's way: safety rests on the [progress row](crate::progress).

use crate::Result;
use crate::client::Connection;
use crate::failure::stop;
use crate::progress::Progress;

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
        let (id, lock) = (self.id, lock as i32);
        let sql =
            format!("SET LOCAL lock_timeout = '{seconds}s'; SELECT pg_advisory_lock({id}, {lock})");
        match self.source.run(&sql).await {
            Err(failure) if failure.is_conflict() => {}
            ending => return ending.map(drop),
        }
        let sql = format!(
            "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid) = ({id}, {lock}) AND granted"
        );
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
    pub async fn reside(&mut self, seconds: u32) -> Result<()> {
        self.lock(Lock::Residence, seconds).await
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
