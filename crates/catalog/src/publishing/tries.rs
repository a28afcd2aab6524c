//! Takes locks that keep writers out, in tries that hold those up no longer than their own transactions last.
//!
//! A try has one allowance for all of its waits, and keeps no lock if it fails. It then waits for whoever was
//! in its way, which keeps nobody out, and learns from how long they take. If they end at once, they were
//! waiting for it, so it asks for that lock first the next time. Otherwise it allows for their length.

use std::time::Duration;

use baton_host::{Instant, now, rare};
use baton_transactions::{Error, TableLock, Timeouts, Wait};
use baton_values::{Oid, Result};

use crate::{Access, OrSqlError};

const FIRST_ALLOWANCE: Duration = Duration::from_millis(200);
/// A transaction that needs more is waited for, and not allowed for.
const MOST_ALLOWANCE: Duration = Duration::from_secs(3);
const AT_ONCE: Duration = Duration::from_millis(50);
/// A cycle that closes during a wait costs whoever has closed it. So a longer wait is begun anew, before a writer looks.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// Those whom a try has held up get this long to catch up.
const PAUSE: Duration = Duration::from_millis(400);

struct Tries<'a> {
    access: &'a Access,
    mode: TableLock,
    /// They are taken one after another, and the rest side by side.
    ordered: Vec<u64>,
    rest: Vec<u64>,
    allowance: Duration,
    /// When the caller gives up.
    deadline: Option<Instant>,
}

impl Access {
    /// The `lock_timeout` counts for all of the tries together.
    pub(super) async fn lock_in_tries(
        &self,
        objects: &[Oid],
        mode: TableLock,
        lock_timeout: Option<Duration>,
    ) -> Result<()> {
        let transaction = self.transaction();
        let connection = transaction.connection();
        let usual = connection.timeouts();
        scopeguard::defer!(connection.set_timeouts(usual));
        let tries = Tries {
            access: self,
            mode,
            ordered: Vec::new(),
            rest: objects.iter().map(|&it| self.lock_of(it)).collect(),
            allowance: FIRST_ALLOWANCE,
            deadline: lock_timeout.map(|it| now() + it),
        };
        tries.run(usual).await.or_sql()
    }
}

impl Tries<'_> {
    fn time_left(&self) -> Option<Duration> {
        self.deadline.map(|deadline| deadline.max(now()) - now())
    }

    async fn run(mut self, usual: Timeouts) -> Result<(), Error> {
        let transaction = self.access.transaction();
        let (connection, start) = (transaction.connection(), transaction.savepoint());
        while let Some((lock, error)) = self.try_all().await? {
            rare!("publishing: a try fails");
            transaction.rollback_to(&start).await?;
            if self.time_left() == Some(Duration::ZERO) {
                return Err(Error::LockTimeout);
            }
            connection.set_timeouts(Timeouts { lock: self.time_left(), ..usual });
            let began = now();
            if let Some(rival) = transaction.rival_for(lock, self.mode).await? {
                transaction.outwait(lock, self.mode, rival, began).await?;
            }
            transaction.wait_for_users(lock, self.mode).await?;
            self.learn(lock, error, began.elapsed());
            connection.interruptible(baton_host::sleep(PAUSE)).await?;
        }
        Ok(())
    }

    /// Those who had `lock` took `longer` after the try had failed.
    fn learn(&mut self, lock: u64, error: Error, longer: Duration) {
        if error == Error::Deadlock || longer < AT_ONCE {
            self.rest.retain(|&it| it != lock);
            self.ordered.retain(|&it| it != lock);
            self.ordered.insert(0, lock);
        } else if longer < MOST_ALLOWANCE {
            self.allowance = MOST_ALLOWANCE.min(2 * (self.allowance + longer));
        } else {
            self.allowance = FIRST_ALLOWANCE;
        }
    }

    /// Returns the lock that it did not get, if any, and why.
    async fn try_all(&self) -> Result<Option<(u64, Error)>, Error> {
        let (transaction, mut busy) = (self.access.transaction(), Vec::new());
        let mut left = self.time_left().map_or(self.allowance, |it| it.min(self.allowance));
        if let failure @ Some(_) = self.wait_for(&self.ordered, &mut left).await? {
            return Ok(failure);
        }
        for &lock in &self.rest {
            transaction.connection().pace().await?;
            // One that fails for the table's writers keeps new ones out all the same.
            match transaction.lock_table(lock, self.mode, Wait::NoWait).await {
                Err(Error::LockNotAvailable) => busy.push(lock),
                locked => drop(locked?),
            }
        }
        self.wait_for(&busy, &mut left).await
    }

    async fn wait_for(
        &self,
        locks: &[u64],
        left: &mut Duration,
    ) -> Result<Option<(u64, Error)>, Error> {
        let transaction = self.access.transaction();
        let mut locks = locks.iter().peekable();
        while let Some(&&lock) = locks.peek() {
            // It looks for a deadlock before the writers do, and so is the one to give way.
            let timeouts = Timeouts { lock: Some(LONGEST_WAIT.min(*left)), deadlock: AT_ONCE };
            transaction.connection().set_timeouts(timeouts);
            let began = now();
            match transaction.lock_table(lock, self.mode, Wait::Block).await {
                Err(Error::LockTimeout) if *left > LONGEST_WAIT => {}
                Err(error @ (Error::LockTimeout | Error::Deadlock)) => {
                    return Ok(Some((lock, error)));
                }
                locked => _ = locked.map(|_| locks.next())?,
            }
            *left = left.saturating_sub(began.elapsed());
        }
        Ok(None)
    }
}
