//! Decides which tables' writers record their changes for the feed.
//!
//! A database is *captured* while it has a slot. Its tables' definitions then name their publications. Those
//! change only under a lock that keeps writers out, so no transaction that has written without recording outlasts
//! the change.
//!
//! One lock for each database keeps a new table from being overlooked. Whoever computes a table's audiences holds it
//! weakly, and whoever changes what a new table's follow from holds it strongly. Any other change of publications
//! or audiences holds it in a mode that excludes only its like. Another lock does the same for messages, which
//! follow from no publication.

mod tries;

use std::time::Duration;

use baton_model::{HashMap, HashSet, Level};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Result, SqlState};

use crate::store::{CAPTURED_KEY, MARKED_KEY, PUBLICATIONS_KEY, secured_key};
use crate::temporary::FIRST_TEMPORARY_OID;
use crate::{Access, Audience, OrSqlError, Publication, Relation, Table};

/// That of `pg_publication`, which nothing else locks.
const PUBLISHING_LOCK: Oid = 6104;
/// That of `pg_publication_rel`, likewise.
const MESSAGES_LOCK: Oid = 6106;
/// To look at this many takes about as long as one operation on a row.
const PUBLICATIONS_PER_OPERATION: usize = 64;

/// Which databases have a part in the feed. They change only under the lock of its head.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Capture {
    pub captured: Vec<Oid>,
    /// Those, and any whose tables may still have audiences.
    pub marked: Vec<Oid>,
}

fn lock_against_writers() -> TableLock {
    match baton_host::planted!("feed-rule-7-open-writers-go-unrecorded") {
        true => TableLock::ShareUpdateExclusive,
        false => TableLock::ShareRowExclusive,
    }
}

fn audiences(publications: &[Publication], table: &Table) -> Vec<Audience> {
    let covering = publications.iter().filter(|it| it.covers(table) && !it.actions.is_empty());
    covering.map(|it| Audience { publication: it.name.clone(), actions: it.actions }).collect()
}

impl Access {
    pub async fn publications(&self) -> Result<Vec<Publication>> {
        baton_host::rare!("catalog: the publications are read");
        Ok(self.store().get(PUBLICATIONS_KEY).await?.unwrap_or_default())
    }

    /// Call it for each change that a publication could carry, whether or not the table has one now.
    pub fn count_change(&self) {
        self.changes.update(|count| count + 1);
    }

    /// How many those have been. No rollback lowers it.
    pub fn changes_counted(&self) -> u64 {
        self.changes.get()
    }

    /// Keeps all others from changing publications or audiences, and from capturing the database.
    pub async fn lock_publishing(&self) -> Result<()> {
        self.lock(PUBLISHING_LOCK, TableLock::ShareUpdateExclusive, Wait::Block).await.map(drop)
    }

    /// The same, and from creating tables and recording messages.
    pub async fn lock_capture(&self) -> Result<()> {
        self.await_capture_locks(self.transaction().connection().timeouts().lock).await
    }

    /// The same, with a timeout of its own.
    pub async fn await_capture_locks(&self, lock_timeout: Option<Duration>) -> Result<()> {
        let locks = [PUBLISHING_LOCK, MESSAGES_LOCK];
        self.lock_in_tries(&locks, TableLock::ShareRowExclusive, lock_timeout).await
    }

    /// Waits for these tables' writers, and keeps new ones out until the transaction ends.
    pub async fn keep_writers_out(
        &self,
        tables: &[Oid],
        lock_timeout: Option<Duration>,
    ) -> Result<()> {
        self.lock_in_tries(tables, lock_against_writers(), lock_timeout).await
    }

    /// Takes all locks that follow from a change of the publications, and returns the outdated tables.
    pub async fn lock_outdated_tables(
        &self,
        before: &[Publication],
        level: Level,
        lock_timeout: Option<Duration>,
    ) -> Result<Vec<Oid>> {
        let (transaction, began) = (self.transaction(), baton_host::now());
        let of_new_tables =
            self.may_concern_new_tables(before, level).await?.then_some(PUBLISHING_LOCK);
        let (mut outdated, start) = (self.outdated_tables().await?, transaction.savepoint());
        loop {
            let locks = Vec::from_iter(of_new_tables.into_iter().chain(outdated));
            let time_left = lock_timeout.map(|it| it.saturating_sub(began.elapsed()));
            self.keep_writers_out(&locks, time_left).await?;
            // Some may have been made meanwhile.
            outdated = self.outdated_tables().await?;
            let (locked, mut has_all) = (HashSet::from_iter(locks), true);
            for &table in outdated.iter().filter(|it| !locked.contains(*it)) {
                match self.lock(table, lock_against_writers(), Wait::NoWait).await {
                    Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => has_all = false,
                    locked => drop(locked?),
                }
            }
            if has_all {
                return Ok(outdated);
            }
            transaction.rollback_to(&start).await.or_sql()?;
        }
    }

    /// Whether a table that is made, attached or detached now could get other audiences by a change.
    async fn may_concern_new_tables(&self, before: &[Publication], level: Level) -> Result<bool> {
        // A slot that release 0.9 is making gives audiences under the weak lock too.
        if level < Level::FOURTH {
            return Ok(true);
        }
        let (after, relations) =
            (self.publications().await?, self.all_relations(Sight::Latest).await?);
        let is_of_a_family = |it: &&Relation| matches!(it, Relation::Table(it) if it.partitioning.is_some() || it.partition_of.is_some());
        let families = HashSet::from_iter(relations.iter().filter(is_of_a_family).map(|it| it.oid));
        let is_open = |it: &Publication| {
            it.has_all_tables || it.tables.keys().any(|it| families.contains(it))
        };
        let open = |all| {
            let open = <[Publication]>::iter(all).filter(|it| is_open(it));
            HashMap::from_iter(open.map(|it| (it.oid, (&it.name, it.actions, &it.tables))))
        };
        Ok(open(before) != open(&after))
    }

    /// Whether a first slot could have to wait for this transaction, or for another that waits for it.
    pub fn may_hold_up_capture(&self) -> bool {
        self.transaction().used_tables().into_iter().any(|lock| {
            let oid = lock as Oid;
            [PUBLISHING_LOCK, MESSAGES_LOCK].contains(&oid) || self.last_seen(oid).is_some()
        })
    }

    /// Call [`Self::lock_publishing`] before reading them, and [`Self::lock_outdated_tables`] afterwards.
    pub async fn set_publications(&self, publications: Vec<Publication>) -> Result<()> {
        self.require_room("publications", Some(&self.publications().await?), &publications)?;
        self.store().put(PUBLICATIONS_KEY, &publications).await
    }

    pub async fn capture(&self) -> Result<Capture> {
        let store = self.store();
        let captured = store.get(CAPTURED_KEY).await?.unwrap_or_default();
        Ok(Capture { captured, marked: store.get(MARKED_KEY).await?.unwrap_or_default() })
    }

    /// A database that comes to be captured, or ceases to, must be [locked](Self::lock_capture).
    pub async fn set_capture(&self, capture: &Capture) -> Result<()> {
        self.store().put(CAPTURED_KEY, &capture.captured).await?;
        self.store().put(MARKED_KEY, &capture.marked).await
    }

    /// Whether this database is. The answer holds until the transaction ends.
    pub async fn is_captured(&self) -> Result<bool> {
        self.is_captured_under(PUBLISHING_LOCK).await
    }

    /// The same, but it neither waits for a change of a publication nor holds one up.
    pub async fn records_messages(&self) -> Result<bool> {
        self.is_captured_under(MESSAGES_LOCK).await
    }

    async fn is_captured_under(&self, lock: Oid) -> Result<bool> {
        self.lock(lock, TableLock::RowExclusive, Wait::Block).await?;
        let captured = self.store().get::<Vec<Oid>>(CAPTURED_KEY).await?;
        Ok(captured.is_some_and(|it| it.contains(&self.database())))
    }

    /// Whether a table or its parent has row security. It waits for nobody, and keeps no lock.
    pub async fn is_secured(&self, table: &Table) -> Result<bool> {
        let Some(of) = table.partition_of.as_ref().filter(|_| !table.security.is_enabled) else {
            return Ok(table.security.is_enabled);
        };
        let _brief = self.transaction().lock_briefly();
        let parent = match self.only(of.parent, TableLock::AccessShare, Wait::NoWait).await {
            Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => {
                self.peek_at(of.parent).await?
            }
            parent => parent?,
        };
        Ok(matches!(parent, Some(Relation::Table(it)) if it.security.is_enabled))
    }

    /// The same of the table as it is stored at this moment, or as it was when it was dropped.
    pub async fn is_secured_now(&self, table: Oid) -> Result<bool> {
        let mut next = Some(table);
        while let Some(oid) = next {
            let Some(Relation::Table(table)) = self.peek_at(oid).await? else {
                return Ok(self.store().get::<Oid>(&secured_key(oid)).await?.is_some());
            };
            if table.security.is_enabled {
                return Ok(true);
            }
            next = table.partition_of.as_ref().map(|of| of.parent);
        }
        Ok(false)
    }

    /// For a relation that is about to be dropped. A stream may still have rows from before it was secured.
    pub(crate) async fn remember_security(&self, relation: Oid) -> Result<()> {
        if relation >= FIRST_TEMPORARY_OID || !self.is_secured_now(relation).await? {
            return Ok(());
        }
        let (store, database) = (self.store(), self.database());
        if store.get::<Vec<Oid>>(CAPTURED_KEY).await?.is_some_and(|it| it.contains(&database)) {
            store.put(&secured_key(relation), &relation).await?;
        }
        Ok(())
    }

    async fn publications_in_force(&self) -> Result<Vec<Publication>> {
        if self.is_captured().await? { self.publications().await } else { Ok(Vec::new()) }
    }

    /// Those that need [`Self::update_audiences`]. This also runs outside sessions, where no meter could stop it.
    pub async fn outdated_tables(&self) -> Result<Vec<Oid>> {
        let (publications, mut outdated) = (self.publications_in_force().await?, Vec::new());
        for relation in self.all_relations(Sight::Latest).await?.iter() {
            self.pace_among(&publications).await?;
            if let Relation::Table(table) = relation
                && table.publishing.audiences != audiences(&publications, table)
            {
                outdated.push(table.oid);
            }
        }
        Ok(outdated)
    }

    /// Call it before each pass over the publications.
    async fn pace_among(&self, publications: &[Publication]) -> Result<()> {
        for _ in 0..=publications.len() / PUBLICATIONS_PER_OPERATION {
            self.transaction().connection().pace().await.or_sql()?;
        }
        Ok(())
    }

    /// Waits for the first table's writers, and keeps new ones out until the transaction ends. It goes on with
    /// the others for as long as it needn't wait, and says how many it has done.
    pub async fn update_audiences(&self, tables: &[Oid]) -> Result<usize> {
        self.lock_publishing().await?;
        let publications = self.publications_in_force().await?;
        // A writer that goes on recording for nobody does no harm.
        let lock = match self.is_captured().await? {
            true => lock_against_writers(),
            false => TableLock::ShareUpdateExclusive,
        };
        for (done, &table) in tables.iter().enumerate() {
            self.pace_among(&publications).await?;
            let wait = if done == 0 { Wait::Block } else { Wait::NoWait };
            match self.update_one(&publications, table, (lock, wait)).await {
                Err(error) if done > 0 && error.state == SqlState::LOCK_NOT_AVAILABLE => {
                    return Ok(done);
                }
                outcome => outcome?,
            }
        }
        Ok(tables.len())
    }

    async fn update_one(
        &self,
        publications: &[Publication],
        table: Oid,
        (lock, wait): (TableLock, Wait),
    ) -> Result<()> {
        let Some(Relation::Table(old)) = self.by_oid(table, lock, wait).await? else {
            return Ok(());
        };
        let mut table = Table::clone(&old);
        table.publishing.audiences = audiences(publications, &table);
        if table == *old {
            return Ok(());
        }
        table.publishing.era += 1;
        self.store_relation(table.into(), false).await
    }

    /// Gives a table that is about to be saved its audiences, whatever the caller's copy says.
    pub(crate) async fn keep_audiences(
        &self,
        new: &mut Relation,
        old: Option<&Relation>,
    ) -> Result<()> {
        let Relation::Table(table) = new else { return Ok(()) };
        let parent = |table: &Table| table.partition_of.as_ref().map(|of| of.parent);
        let due = match old {
            _ if table.is_temporary() => return Ok(()),
            Some(Relation::Table(old))
                if parent(old) == parent(table)
                    && old.partitioning.is_some() == table.partitioning.is_some() =>
            {
                old.publishing.audiences.clone()
            }
            _ => audiences(&self.publications_in_force().await?, table),
        };
        let era = match old {
            Some(Relation::Table(old)) => {
                old.publishing.era + u64::from(old.publishing.audiences != due)
            }
            _ => 0,
        };
        if (&table.publishing.audiences, table.publishing.era) != (&due, era) {
            let publishing = &mut std::sync::Arc::make_mut(table).publishing;
            (publishing.audiences, publishing.era) = (due, era);
        }
        Ok(())
    }
}
