//! What a plan takes from the catalog, and whether that still holds when it is run again.

use std::sync::Arc;

use baton_model::Timestamp;
use baton_transactions::{SchemaVersion, TableLock, Wait};
use baton_values::{Oid, Result, RowType, sql_error};

use crate::access::NEVER;
use crate::{Access, Actor, Directory, IndexState, Relation, Table, Viewpoint};

/// All that a plan took from the catalog. See [`Access::still_hold`].
#[derive(Debug)]
pub struct Dependencies {
    recording: Recording,
    viewpoint: Arc<Viewpoint>,
    actor: Actor,
    generation: Option<u64>,
}

impl Dependencies {
    /// Whether the plan may read at this snapshot. `None` is one that has yet to be taken.
    pub fn suit(&self, snapshot: Option<Timestamp>) -> bool {
        let Recording { since, only_for, .. } = self.recording;
        (snapshot.is_none() || snapshot >= since) && (only_for.is_none() || snapshot == only_for)
    }

    pub fn is_for(&self, viewpoint: &Arc<Viewpoint>) -> bool {
        self.viewpoint == *viewpoint
    }

    /// What a plan rests on, in terms that are the same on every node. Two plans of one text have the same
    /// just if the earlier still held when the later was made.
    pub fn basis(&self) -> impl serde::Serialize {
        let Viewpoint { role, search_path, row_security, is_replica } = &*self.viewpoint;
        let Recording { directory, directory_version, directory_digest, locks, .. } =
            &self.recording;
        // The version is one for all databases. Only a session with a temporary schema plans anew at each.
        let is_own =
            directory.temporary.is_some() || baton_host::planted!("basis-has-all-databases");
        let own = is_own.then(|| directory_version.map(|it| it.0));
        let mut versions = Vec::from_iter(locks.iter().map(|it| (it.0, it.2.0)));
        versions.sort_unstable();
        versions.dedup();
        let definitions = (directory_digest.0, own, self.generation.is_some(), versions);
        (role, search_path, row_security, is_replica, definitions)
    }

    /// Whether both plans are for the same role and search path, for any new snapshot, and from
    /// definitions that all sessions see.
    pub fn have_same_users(&self, other: &Self) -> bool {
        let is_general = |it: &Self| {
            it.generation.is_none()
                && it.recording.only_for.is_none()
                && it.recording.directory.temporary.is_none()
        };
        (&self.viewpoint, self.actor) == (&other.viewpoint, other.actor)
            && is_general(self)
            && is_general(other)
    }

    /// Those of the row types that the plan may read or print.
    pub fn field_types(&self) -> impl Iterator<Item = baton_values::Type> {
        self.recording.row_types.iter().flat_map(|row| row.shape.iter().map(|(_, ty)| *ty))
    }

    /// Those that the plan may read or print, as they were when it was made.
    pub fn row_types(&self) -> &[Arc<RowType>] {
        &self.recording.row_types
    }

    /// Those beneath its views included, and the routines that it knows by OID.
    pub fn relations(&self) -> impl Iterator<Item = Oid> {
        self.recording.locks.iter().filter_map(|(object, ..)| Oid::try_from(*object).ok())
    }

    /// Those whose rows the plan may lock or change.
    pub fn targets(&self) -> impl Iterator<Item = Oid> {
        let locks =
            self.recording.locks.iter().filter(|(_, mode, _)| *mode > TableLock::AccessShare);
        locks.filter_map(|(object, ..)| Oid::try_from(*object).ok())
    }
}

#[derive(Debug)]
pub(crate) struct Recording {
    /// As it was when the plan resolved its first name.
    directory: Arc<Directory>,
    directory_version: Option<SchemaVersion>,
    directory_digest: crate::store::Digest,
    locks: Vec<(u64, TableLock, SchemaVersion)>,
    pub row_types: Vec<Arc<RowType>>,
    /// The keys of names that were looked for in vain. No lock keeps a relation from taking one,
    /// and so hiding the relation that was found further along the search path.
    pub absent: Vec<Vec<u8>>,
    /// Those of them that may have stood for a table which the plan's snapshot should read instead.
    pub passed_over: Vec<Vec<u8>>,
    /// The oldest snapshot whose rows agree with all the indexes and rules that the plan may use.
    since: Option<Timestamp>,
    /// The one that the plan is made for, unless that has yet to be taken.
    snapshot: Option<Timestamp>,
    /// The same, if an index, a rule or a detach was kept from the plan for being newer.
    only_for: Option<Timestamp>,
    /// The edition of the [vetting](crate::vetting), if an index was kept from the plan for want of that.
    pub vetting: Option<u64>,
}

impl Access {
    /// The table as a query may read it. An index that was built after the query's snapshot
    /// is not ready for that query, and a column may hold NULL if the definition is that new.
    pub fn readable(&self, table: &Arc<Table>) -> Arc<Table> {
        let mut readable = table.clone();
        for (at, index) in table.indexes.iter().enumerate() {
            if index.may_be_stale()
                || index.computed_by == crate::Semantics::MIXED
                    && index.expressions().next().is_some()
                || self.awaits_vetting(table, index)
                || index.complete_since.is_some_and(|since| !self.may_rely_on(since))
            {
                Arc::make_mut(&mut readable).indexes[at].state = IndexState::Building;
            }
        }
        // Only the order of an index depends on `NOT NULL`. The table's own key never held NULL.
        let own_key = table.clustered().and_then(|key| key.key_columns()).unwrap_or_default();
        let parts = table.secondary_indexes().flat_map(|(_, index)| &index.parts);
        for at in parts.filter_map(|part| part.column()).filter(|at| !own_key.contains(at)) {
            if table.columns[at].not_null && !self.may_rely_on(self.defined_since(table)) {
                Arc::make_mut(&mut readable).columns[at].not_null = false;
            }
        }
        readable
    }

    /// The table without a partition that is being detached, unless the query's snapshot is older
    /// than that, and so must go on finding its rows.
    pub async fn with_visible_partitions(&self, mut table: Arc<Table>) -> Result<Arc<Table>> {
        let Some(leaving) = table.partitioning.as_ref().and_then(|by| by.leaving) else {
            return Ok(table);
        };
        let is_visible = !self.may_rely_on(leaving.since.unwrap_or(NEVER))
            && !baton_host::planted!("detach-changes-a-snapshot")
            // Its lock keeps the detach from ending, unless that has just happened.
            && matches!(self.by_oid(leaving.table, TableLock::AccessShare, Wait::Block).await?,
                Some(Relation::Table(partition)) if partition.is_partition_of(table.oid)
                    && partition.has_shape_of(&table));
        if !is_visible && let Some(by) = &mut Arc::make_mut(&mut table).partitioning {
            by.remove(leaving.table);
        }
        Ok(table)
    }

    /// The partition whose concurrent detach had begun by this snapshot. A plan that was checked before the
    /// snapshot was taken may still list it, since no lock keeps a detach from beginning.
    pub async fn partition_gone_by(&self, parent: Oid, snapshot: Timestamp) -> Result<Option<Oid>> {
        self.transaction().forget_schema_version(self.lock_of(parent));
        let found = self.only(parent, TableLock::AccessShare, Wait::Block).await?;
        let Some(Relation::Table(table)) = found else { return Ok(None) };
        let leaving = table.partitioning.as_ref().and_then(|by| by.leaving);
        Ok(leaving.filter(|it| it.since.unwrap_or(NEVER) <= snapshot).map(|it| it.table))
    }

    /// Whether the table's policies bind the role. It is an error if they do, and the session has
    /// asked for all rows or none, as a dump does.
    pub fn needs_policies(&self, role: Oid, table: &Table) -> Result<bool> {
        match self.restricts(role, table) {
            true if !self.viewpoint.borrow().row_security => Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "query would be affected by row-level security policy for table \"{}\"",
                table.name
            )),
            restricts => Ok(restricts),
        }
    }

    fn defined_since(&self, table: &Arc<Table>) -> Timestamp {
        let since = self.cached(|cache| {
            let cached = cache.relations.get(&table.oid)?;
            matches!(&cached.relation, Relation::Table(it) if Arc::ptr_eq(it, table))
                .then_some(cached.since)
        });
        since.unwrap_or(NEVER)
    }

    /// Whether the plan may use what has been true since this time. It holds only for the
    /// snapshots that would get the same answer. Work that is not recorded, such as `COPY FROM` or a
    /// foreign key's action, never reads at an older snapshot than its transaction's.
    fn may_rely_on(&self, time: Timestamp) -> bool {
        self.snapshot_before(time).is_none()
    }

    pub(crate) fn planned_snapshot(&self) -> Option<Timestamp> {
        match &*self.recording.borrow() {
            Some(recording) => recording.snapshot,
            None => self.transaction().snapshot_if_taken(),
        }
    }

    /// The plan's snapshot, if it [may not rely](Access::may_rely_on) on this time.
    pub(crate) fn snapshot_before(&self, time: Timestamp) -> Option<Timestamp> {
        let older = self.planned_snapshot().filter(|snapshot| *snapshot < time);
        match &mut *self.recording.borrow_mut() {
            Some(Recording { only_for, .. }) if older.is_some() => *only_for = older,
            Some(Recording { since, .. }) => *since = Some(time).max(*since),
            None => {}
        }
        older
    }

    /// Notes each relation that is locked from now until [`Access::finish_recording`], for a plan
    /// that will read at `snapshot`, or else at one that is taken later.
    pub fn start_recording(&self, snapshot: Option<Timestamp>) {
        let (locks, row_types, absent, passed_over, since, only_for) = Default::default();
        let (directory_version, directory) = self.directory.borrow().clone();
        self.recording.replace(Some(Recording {
            directory,
            directory_version,
            directory_digest: self.directory_digest.get(),
            locks,
            row_types,
            absent,
            passed_over,
            since,
            snapshot,
            only_for,
            vetting: None,
        }));
    }

    /// Takes a lock, whose version the plan that is being made then depends on.
    pub(crate) async fn lock_for_plan(
        &self,
        object: u64,
        mode: TableLock,
        wait: Wait,
    ) -> Result<SchemaVersion> {
        let version = self.lock(object, mode, wait).await?;
        if let Some(Recording { locks, .. }) = &mut *self.recording.borrow_mut()
            && !locks.contains(&(object, mode, version))
        {
            locks.push((object, mode, version));
        }
        Ok(version)
    }

    pub fn finish_recording(&self) -> Dependencies {
        Dependencies {
            recording: self.recording.take().expect("a recording was started"),
            viewpoint: self.viewpoint(),
            actor: self.actor(),
            generation: self.generation.get(),
        }
    }

    /// Takes a plan's locks again, and says whether it may be run as it is, at this snapshot.
    pub async fn still_hold(
        &self,
        plan: &Dependencies,
        snapshot: Option<Timestamp>,
    ) -> Result<bool> {
        let Recording { directory, locks, row_types, absent, passed_over, only_for, .. } =
            &plan.recording;
        let has_same_directory = || Arc::ptr_eq(directory, &self.directory.borrow().1);
        if plan.generation.is_some_and(|planned| self.generation.get() != Some(planned))
            || !has_same_directory()
            || !plan.suit(snapshot)
            || plan.viewpoint != *self.viewpoint.borrow()
            || plan.actor != self.actor()
            || plan.recording.vetting.is_some_and(|it| it != self.catalog().vetting.read().edition)
        {
            return Ok(false);
        }
        for &(object, mode, version) in locks {
            if self.lock(object, mode, Wait::Block).await? != version
                && !baton_host::planted!("rule-23-stale-plan")
            {
                return Ok(false);
            }
        }
        row_types.iter().for_each(|row| self.keep_row_type(row));
        // A schema may have been renamed during a wait for one of those locks.
        self.refresh_once().await?;
        Ok(has_same_directory()
            && (absent.is_empty() || self.are_absent(absent).await?)
            && (only_for.is_some()
                || passed_over.is_empty()
                || !self.had_any_name(passed_over, snapshot).await?))
    }
}
