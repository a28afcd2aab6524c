//! `pg_blocking_pids`, which operators call for every session at once, and just when thousands wait.
//! So one survey of the cluster's locks serves many calls.

use std::collections::BTreeSet;

use baton_catalog::OrSqlError;
use baton_host::Instant;
use baton_model::HashMap;
use baton_transactions::{Lock, LockWait, Lockable};
use baton_values::Result;

use super::contention::{Holder, holders};
use crate::environment::Environment;

/// A survey is used for this many times as long as it took, so a statement that polls sees changes.
const LIFETIME: u32 = 10;

pub(crate) struct Blockers {
    expires: Instant,
    by_pid: HashMap<i32, Holder>,
    by_connection: HashMap<u64, i32>,
    holders: ByLock,
    waiters: ByLock,
}

/// Process IDs, by each lockable thing and mode.
#[derive(Default)]
struct ByLock(HashMap<Lockable, Vec<(Lock, Vec<i32>)>>);

impl ByLock {
    fn add(&mut self, lock: &Lock, pid: i32) {
        let modes = self.0.entry(lock.on.clone()).or_default();
        match modes.iter_mut().find(|(other, _)| other == lock) {
            Some((_, pids)) => pids.push(pid),
            None => modes.push((lock.clone(), vec![pid])),
        }
    }

    fn against(&self, lock: &Lock) -> impl Iterator<Item = i32> {
        let modes = self.0.get(&lock.on).into_iter().flatten();
        modes.filter(|(other, _)| other.conflicts_with(lock)).flat_map(|(_, pids)| pids).copied()
    }
}

impl Blockers {
    pub async fn survey(env: &Environment) -> Result<Self> {
        baton_host::rare!("sql: all locks are surveyed for blockers");
        let (began, sessions) = (baton_host::now(), holders(env).await?);
        let (mut by_connection, mut holders, mut waiters) =
            <(HashMap<_, _>, ByLock, ByLock)>::default();
        for Holder { session, .. } in &sessions {
            by_connection.extend(session.locks.as_ref().map(|it| (it.connection, session.pid)));
            session.lock_wait().inspect(|wait| waiters.add(&wait.lock, session.pid));
        }
        for Holder { session, held, .. } in &sessions {
            let wanted = held.iter().filter(|lock| waiters.0.contains_key(&lock.on));
            wanted.for_each(|lock| holders.add(lock, session.pid));
        }
        let by_pid = sessions.into_iter().map(|it| (it.session.pid, it)).collect();
        let expires = baton_host::now() + LIFETIME * began.elapsed();
        Ok(Self { expires, by_pid, by_connection, holders, waiters })
    }

    pub fn is_fresh(&self) -> bool {
        baton_host::now() <= self.expires
    }

    /// The session that one is directly behind, and those that hold what it waits for, or have waited
    /// longer for it, in a conflicting mode.
    pub async fn of(&self, env: &Environment, pid: i32) -> Result<BTreeSet<i32>> {
        let waiter = self.by_pid.get(&pid).and_then(|own| Some((own, own.session.lock_wait()?)));
        let Some((own, wait)) = waiter else { return Ok(BTreeSet::new()) };
        // A session passes those that it is holding up.
        let is_ahead = |other: &LockWait| {
            other.waited > wait.waited
                && !own.held.iter().any(|it| it.conflicts_with(&other.lock))
                && other.row_holder().is_none_or(|xid| !own.xids.contains(&xid))
        };
        let waiters = self.waiters.against(&wait.lock);
        let ahead =
            waiters.filter(|other| self.by_pid[other].session.lock_wait().is_some_and(is_ahead));
        let rivals = self.holders.against(&wait.lock).chain(ahead).filter(|&other| other != pid);
        let next = env.connection.blocker(wait).await.or_sql()?;
        Ok(rivals.chain(next.and_then(|next| self.by_connection.get(&next).copied())).collect())
    }
}
