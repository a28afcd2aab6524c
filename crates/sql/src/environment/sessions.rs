//! Lists and signals the sessions of the whole cluster, which may be moving meanwhile.

use std::time::Duration;

use baton_catalog::{OrSqlError, Predefined, to_sql_error};
use baton_host::{planted, rare};
use baton_model::{Evicted, HashMap, HashSet};
use baton_values::{Oid, Result, sql_error};

use super::Environment;
use crate::engine::{Activity, Answer, MOVING_TIME, Presence, Question, Which};

/// How often a cancel or a log-in looks for a session that is between two nodes.
const LOOK_AGAIN: Duration = Duration::from_millis(20);

/// Makes one row of each session's rows. A forwarded transaction's ID, snapshot and locks are its guest's.
/// Also returns the guests whose sessions have gone on, as after a cancel that is still on its way to them.
fn merge(mut rows: Vec<Activity>) -> (Vec<Activity>, Vec<Activity>) {
    let is_guest = |it: &mut Activity| it.detail.presence == Presence::Guest;
    let mut guests = Vec::from_iter(rows.extract_if(.., is_guest));
    rows.retain(|it| !it.is_moving());
    rows.sort_by_key(|it| it.detail.presence);
    let mut seen = HashSet::default();
    rows.retain(|it| seen.insert(it.origin));
    // The first transaction of a session that has lost its node may outlast the start of its next.
    guests.sort_by_key(|it| std::cmp::Reverse(it.transaction_started));
    let mut places = HashMap::from_iter(rows.iter().enumerate().map(|(at, it)| (it.pid, at)));
    let mut left_behind = Vec::new();
    for guest in guests {
        let Some(&at) = places.get(&guest.pid) else {
            rare!("sql: a forwarded transaction has outlasted its session");
            places.insert(guest.pid, rows.len());
            rows.push(guest);
            continue;
        };
        let row = &mut rows[at];
        if row.detail.presence != Presence::Seated
            || row.transaction_started == guest.transaction_started
        {
            (row.phase, row.transaction_started) = (guest.phase, guest.transaction_started);
            (row.locks, row.detail.xid) = (guest.locks, guest.detail.xid);
            (row.detail.snapshot, row.detail.home) = (guest.detail.snapshot, Some(guest.node));
        } else {
            left_behind.push(guest);
        }
    }
    (rows, left_behind)
}

impl Environment {
    /// What each member has of these sessions, which may be several rows for one that is moving.
    pub async fn sessions(&self, which: Which) -> Result<Vec<Activity>> {
        loop {
            let (view, is_detailed) = (self.service.life.view(), self.service.peers.has_roll());
            let question = if is_detailed { Question::Sessions } else { Question::Activity };
            let answers = self.ask_all(question(which)).await?;
            // A node that never answered may have forwarded a transaction after its home had answered.
            if answers.len() < view.members.len() {
                rare!("sql: a node is lost during a survey of sessions");
                continue;
            }
            let mut rows = Vec::from_iter(answers.into_iter().flat_map(|it| it.1.into_sessions()));
            if !is_detailed {
                rows.iter_mut().for_each(|it| it.detail.presence = Presence::Seated);
            }
            return Ok(rows);
        }
    }

    /// One row for each session that is on a node, and for each transaction that one has left behind.
    pub async fn present_sessions(&self) -> Result<Vec<Activity>> {
        let (rows, left_behind) = merge(self.sessions(Which::All).await?);
        Ok([rows, left_behind].concat())
    }

    /// Whether more than `limit` of these sessions could go on, this one included.
    ///
    /// One that is overdue gives up its place. So does one from before a restart of all nodes, once its proxy
    /// has had the time to resume it. That proxy has mostly died too, and its clients must be able to return,
    /// so this waits that long.
    pub async fn exceeds_limit(&self, which: Which, limit: usize) -> Result<bool> {
        loop {
            if let Some(is_exceeded) = self.try_limit(which, limit).await? {
                return Ok(is_exceeded);
            }
            while self.service.peers.has_recent_death() {
                self.connection.interruptible(baton_host::sleep(LOOK_AGAIN)).await.or_sql()?;
            }
        }
    }

    /// `None` if it is too soon to say.
    async fn try_limit(&self, which: Which, limit: usize) -> Result<Option<bool>> {
        let (peers, mut missing) = (&self.service.peers, self.enrolled(which).await?);
        let mut nearby = self.sessions(which).await?;
        nearby.extend(self.of_peers(peers.absent(which)).await?);
        let (nearby, _) = merge(nearby);
        let Some(room) = limit.checked_sub(nearby.len()) else { return Ok(Some(true)) };
        let origins = |rows: &[Activity]| HashSet::from_iter(rows.iter().map(|it| it.origin));
        let counted = origins(&nearby);
        missing.retain(|it| !counted.contains(&it.origin));
        if missing.len() <= room || planted!("limit-forgets-an-absent-session") {
            return Ok(Some(false));
        }
        // Some may have ended meanwhile.
        let remaining = origins(&self.enrolled(which).await?);
        missing.retain(|it| remaining.contains(&it.origin));
        let (surplus, has_had_time) =
            (missing.len().saturating_sub(room), !peers.has_recent_death());
        let left = Box::pin(self.without_the_lapsed(missing, surplus, has_had_time)).await?;
        if left.len() <= room || has_had_time || planted!("limit-refuses-after-a-cold-start") {
            return Ok(Some(left.len() > room));
        }
        let overdue = self.of_peers(peers.overdue(left.iter().map(|it| it.origin).collect()));
        let heard_of = overdue.await?.into_iter().flatten().count();
        Ok((heard_of > room).then_some(true))
    }

    /// How many sessions could go on in a database that is to be dropped. They give it up as they do a place.
    pub async fn users_of(&self, database: Oid) -> Result<usize> {
        let has_had_time =
            !self.service.peers.has_recent_death() && !planted!("drop-refuses-after-a-cold-start");
        Ok(self.survey(Which::Database(database), has_had_time).await?.len())
    }

    /// One row for each session. One that has logged in by now and is left out never goes on.
    pub async fn sessions_anywhere(&self, which: Which) -> Result<Vec<Activity>> {
        self.survey(which, false).await
    }

    async fn survey(&self, which: Which, ends_the_unheard_of: bool) -> Result<Vec<Activity>> {
        // In this order, since a session is on a node before it is on the roll.
        let mut enrolled = self.enrolled(which).await?;
        let mut rows = self.sessions(which).await?;
        let present = HashSet::from_iter(rows.iter().map(|it| it.origin));
        let missing = Vec::from_iter(enrolled.extract_if(.., |it| !present.contains(&it.origin)));
        rows.extend(enrolled);
        rows.extend(
            Box::pin(self.without_the_lapsed(missing, usize::MAX, ends_the_unheard_of)).await?,
        );
        // These matter only if they have no entry.
        rows.extend(self.of_peers(self.service.peers.absent(which)).await?);
        Ok(merge(rows).0)
    }

    /// The rows of `pg_stat_activity`. As in PostgreSQL, a transaction keeps the first that it has read.
    pub async fn listed_sessions(&self) -> Result<Vec<Activity>> {
        if self.listed_sessions.borrow().is_none() || planted!("each-statement-lists-sessions-anew")
        {
            let (time, listing) =
                (self.store_transaction_time(), self.service.peers.note_listing());
            let both = Box::pin(futures::future::join(time, listing));
            self.connection.interruptible(both).await.or_sql()?.1.or_sql()?;
            let sessions = self.sessions_anywhere(Which::All).await?;
            self.listed_sessions.replace(Some(sessions));
        }
        Ok(self.listed_sessions.borrow().clone().unwrap_or_default())
    }

    /// Ends at `most` so many of those that are overdue, and returns the rest.
    async fn without_the_lapsed(
        &self,
        mut missing: Vec<Activity>,
        most: usize,
        ends_the_unheard_of: bool,
    ) -> Result<Vec<Activity>> {
        if missing.is_empty() {
            return Ok(missing);
        }
        let origins = missing.iter().map(|it| it.origin).collect();
        let mut is_overdue = self.of_peers(self.service.peers.overdue(origins)).await?.into_iter();
        let lapses = |_: &mut _| is_overdue.next().flatten().unwrap_or(ends_the_unheard_of);
        let overdue = Vec::from_iter(missing.extract_if(.., lapses).take(most));
        if overdue.is_empty() || planted!("overdue-session-may-come-back") {
            return Ok(missing);
        }
        rare!("sql: a session lapses");
        let names = Vec::from_iter(overdue.iter().map(|it| (it.pid, it.origin)));
        let ending = self.service.peers.end_for_good(names.clone());
        if self.connection.interruptible(ending).await.or_sql()?.is_err() {
            missing.extend(overdue);
            return Ok(missing);
        }
        // A session that is resumed is listed before it looks for its ending. So one of us finds the other.
        let names = HashSet::from_iter(names);
        for back in self.sessions(Which::All).await? {
            if names.contains(&(back.pid, back.origin)) {
                self.signal(back.pid, true).await?;
                missing.push(back);
            }
        }
        Ok(missing)
    }

    async fn enrolled(&self, which: Which) -> Result<Vec<Activity>> {
        let reading = Box::pin(self.service.peers.enrolled(which));
        self.connection.interruptible(reading).await.or_sql()?.or_sql()
    }

    async fn of_peers<T>(&self, asking: impl Future<Output = Result<T, Evicted>>) -> Result<T> {
        let answer = self.connection.interruptible(asking).await.or_sql()?;
        answer.map_err(|evicted| to_sql_error(evicted.into()))
    }

    /// Cancels or ends a session on any node, if it belongs to a role whose rights this one has.
    pub async fn interrupt(&self, pid: i32, terminate: bool) -> Result<bool> {
        self.require_first_run("a signal to a session")?;
        let Some(target) = self.sessions_anywhere(Which::Pid(pid)).await?.pop() else {
            self.notice(sql_error!(WARNING, "PID {pid} is not a session"));
            return Ok(false);
        };
        let (directory, me) = (self.access.directory(), self.access.role());
        if !directory.acts_as(me, target.role) && !self.has_power(Predefined::SignalBackend)
            || directory.is_superuser(target.role) && !directory.is_superuser(me)
        {
            let message = "must be a member of the role whose session is being interrupted";
            return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{message}"));
        }
        if terminate { self.terminate(&target).await } else { self.cancel(pid).await }
    }

    /// A session that is between two nodes may have a statement that is about to run again.
    async fn cancel(&self, pid: i32) -> Result<bool> {
        let since = baton_host::now();
        while !self.signal(pid, false).await? {
            if since.elapsed() > MOVING_TIME || self.enrolled(Which::Pid(pid)).await?.is_empty() {
                return Ok(false);
            }
            self.connection.interruptible(baton_host::sleep(LOOK_AGAIN)).await.or_sql()?;
        }
        Ok(true)
    }

    async fn terminate(&self, target: &Activity) -> Result<bool> {
        let (peers, same) = (&self.service.peers, Which::Origin(target.origin));
        if !self.signal(target.pid, true).await? {
            if self.enrolled(Which::Pid(target.pid)).await?.is_empty()
                && self.of_peers(peers.absent(same)).await?.is_empty()
            {
                return Ok(false);
            }
            let ending = Box::pin(peers.end_for_good(vec![(target.pid, target.origin)]));
            self.connection.interruptible(ending).await.or_sql()?.or_sql()?;
        }
        // A session that is resumed is listed before it looks for its ending. So one of us finds the other.
        for moved in self.sessions(same).await? {
            if moved.connection().is_none() || moved.connection() != target.connection() {
                self.signal(moved.pid, true).await?;
            }
        }
        Ok(true)
    }

    /// Says whether some node had the session.
    async fn signal(&self, pid: i32, terminate: bool) -> Result<bool> {
        let answers = self.ask_all(Question::Interrupt { pid, terminate }).await?;
        Ok(answers.iter().any(|(_, answer)| matches!(answer, Answer::Done)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guest_whose_session_has_gone_on_keeps_a_row_of_its_own() {
        let row = |presence, transaction_started| {
            let mut row = Activity { pid: 7, transaction_started, ..Activity::default() };
            row.detail.presence = presence;
            row
        };
        for (started, left) in [(Some(1), 0), (Some(2), 1), (None, 1)] {
            let rows = vec![row(Presence::Seated, started), row(Presence::Guest, Some(1))];
            let (sessions, left_behind) = merge(rows);
            assert_eq!((sessions.len(), left_behind.len()), (1, left));
            assert_eq!(sessions[0].transaction_started, started);
        }
    }
}
