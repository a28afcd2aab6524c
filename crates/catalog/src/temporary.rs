//! A session's temporary schema (journal/temporary-tables.md).
//!
//! What is in it is stored like any other object, so it follows its session to another node.
//! The schema itself is in no stored directory, whose change would void every session's plans. It has a
//! record under its session's number, and is added to that session's directory alone. So no other
//! session can name it, and no plan that was made with it holds for another.
//!
//! Some applications make a temporary object for each request. That must neither use up the OIDs, nor
//! write to the table locks, whose leaves every statement on every node reads. So:
//!
//! 1. Temporary objects have a range of OIDs that wraps around. A schema claims *runs* of them.
//! 2. Their own session locks them only weakly, gives them no versions, and caches them for itself.
//! 3. Any other session, such as one whose `DROP` cascades, takes the strongest lock and keeps nothing.

use std::collections::BTreeSet;

use baton_transactions::{SchemaVersion, Sequence, Sight, TableLock};
use baton_values::{Oid, ROW_TYPE_OFFSET, Result, SqlError, SqlState};

use crate::store::{TEMPORARY_PREFIX, name_key, overloads_key, run_key, temporary_key};
use crate::{Access, Acl, Directory, Header, OrSqlError, SUPERUSER, Schema};

/// What a session calls its own.
pub const PG_TEMP: &str = "pg_temp";

pub(crate) const FIRST_TEMPORARY_OID: Oid = ROW_TYPE_OFFSET / 2;
const RUN_LENGTH: Oid = 64;
/// The first OID of each run.
const RUNS: Sequence = Sequence {
    id: 1,
    start: FIRST_TEMPORARY_OID as i64,
    increment: RUN_LENGTH as i64,
    min: FIRST_TEMPORARY_OID as i64,
    max: (ROW_TYPE_OFFSET - RUN_LENGTH) as i64,
    cycle: true,
    ordered: false,
};

fn run_of(oid: Oid) -> Oid {
    oid - oid % RUN_LENGTH
}

pub(crate) fn is_temporary(object: u64) -> bool {
    (u64::from(FIRST_TEMPORARY_OID)..u64::from(ROW_TYPE_OFFSET)).contains(&object)
}

pub(crate) fn anothers_temporary() -> SqlError {
    let message = "cannot access temporary tables of other sessions";
    SqlError::raised(SqlState::FEATURE_NOT_SUPPORTED, message)
}

/// It exists for as long as there is something in the schema.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Temporary {
    pub session: u64,
    pub database: Oid,
    pub schema: Oid,
    pub runs: BTreeSet<Oid>,
    /// Whether the session can outlast its node.
    pub is_resumable: bool,
    /// The tables with `ON COMMIT DROP` and `ON COMMIT DELETE ROWS`. Some may have been dropped.
    pub dropped_at_commit: Vec<Oid>,
    pub emptied_at_commit: Vec<Oid>,
}

impl Schema {
    pub fn is_temporary(oid: Oid) -> bool {
        is_temporary(oid.into())
    }

    pub fn temporary(oid: Oid) -> Self {
        let name = format!("{PG_TEMP}_{oid}");
        Self { oid, name, owner: SUPERUSER, acl: Acl::default(), comment: None }
    }
}

impl Directory {
    /// As other sessions see it.
    pub(crate) fn without_temporary(&self) -> Self {
        let mut shared = Self { temporary: None, ..self.clone() };
        shared.schemas.retain(|schema| !Schema::is_temporary(schema.oid));
        shared
    }
}

impl Header {
    pub fn is_temporary(&self) -> bool {
        Schema::is_temporary(self.schema)
    }
}

impl Access {
    /// Says whose temporary schema it is to see, if that has one. The next refresh reads its record.
    pub fn see_temporary_of(&self, session: Option<u64>) {
        if self.temporary_of.replace(session) != session {
            self.private.empty();
        }
        self.directory.borrow_mut().0 = None;
    }

    pub fn may_see_temporary(&self) -> bool {
        self.temporary_of.get().is_some()
    }

    /// Whether it is in another session's temporary schema. Only DDL that cascades may reach it there.
    pub fn is_anothers_temporary(&self, object: &Header) -> bool {
        object.is_temporary() && self.directory().schema(object.schema).is_none()
    }

    /// Makes the schema that it is to see.
    pub async fn create_temporary(&self, is_resumable: bool) -> Result<()> {
        let (session, schema) =
            (self.temporary_of.get().expect("it sees a session's"), self.claim_run().await?);
        let (database, runs) = (self.database(), [schema].into());
        self.set_temporary(Some(&Temporary {
            session,
            database,
            schema,
            runs,
            is_resumable,
            ..Temporary::default()
        }))
        .await
    }

    /// Returns the run's first OID, which counts as used.
    async fn claim_run(&self) -> Result<Oid> {
        loop {
            let run = match baton_host::planted!("temporary-oids-wrap-at-once") {
                true => FIRST_TEMPORARY_OID,
                false => self.transaction().connection().next_value(&RUNS).await.or_sql()? as Oid,
            };
            if self.store().insert(&run_key(run), &()).await? {
                self.last_temporary.set(run);
                return Ok(run);
            }
        }
    }

    /// An even number for a new object in this schema, or for a new part of this relation or domain.
    pub async fn new_oid_in(&self, parent: Oid) -> Result<Oid> {
        let directory = self.directory();
        let Some(own) =
            directory.temporary.as_ref().filter(|own| own.runs.contains(&run_of(parent)))
        else {
            return self.new_oid().await;
        };
        // A rollback may have given up the run, but never takes a number back.
        let (last, next) = (self.last_temporary.get(), self.last_temporary.get() + 2);
        if run_of(next) == run_of(last) && own.runs.contains(&run_of(last)) {
            self.last_temporary.set(next);
            return Ok(next);
        }
        let (run, mut own) = (self.claim_run().await?, own.clone());
        own.runs.insert(run);
        self.set_temporary(Some(&own)).await.map(|()| run)
    }

    /// A number that has named no counter. A crash can leave a dropped one's state behind, so a
    /// temporary sequence, whose OID comes round again, can't go by that.
    pub async fn new_counter(&self, sequence: &Header) -> Result<u64> {
        match sequence.is_temporary() {
            true => Ok(self.unique_number()),
            false => self.new_oid().await.map(Into::into),
        }
    }

    /// It is above every OID.
    fn unique_number(&self) -> u64 {
        self.transaction().connection().database().next_row_id()
    }

    fn is_own_temporary(&self, object: Oid) -> bool {
        self.directory().temporary.as_ref().is_some_and(|own| own.runs.contains(&run_of(object)))
    }

    /// Call it before locking what a client has named by its OID. No name leads to another session's
    /// temporary object, and even to wait for its lock would hold that session up.
    pub fn refuse_anothers_temporary(&self, object: Oid) -> Result<()> {
        match is_temporary(object.into()) && !self.is_own_temporary(object) {
            true => Err(anothers_temporary()),
            false => Ok(()),
        }
    }

    /// The mode in which a temporary object is locked, whichever was asked for.
    pub(crate) fn lock_for_temporary(&self, object: Oid) -> TableLock {
        if self.is_own_temporary(object) || baton_host::planted!("temporary-shared-with-a-stranger")
        {
            return TableLock::RowExclusive;
        }
        if !self.has_changes() {
            self.changed();
        }
        TableLock::AccessExclusive
    }

    /// Tells whoever has cached an object that the transaction changes it.
    pub(crate) async fn renew_version(&self, object: u64) -> Result<SchemaVersion> {
        self.changed();
        if is_temporary(object) && self.lock_for_temporary(object as Oid) == TableLock::RowExclusive
        {
            return Ok(SchemaVersion(self.unique_number()));
        }
        self.transaction().change_schema(self.lock_of(object)).await.or_sql()
    }

    /// Stores the record of the schema that it sees, or removes it.
    pub async fn set_temporary(&self, new: Option<&Temporary>) -> Result<()> {
        let key = temporary_key(self.temporary_of.get().expect("it sees a session's"));
        self.changed();
        match new {
            Some(record) => self.store().put(&key, record).await?,
            None => {
                for &run in self.directory().temporary.iter().flat_map(|own| &own.runs) {
                    self.store().delete(&run_key(run)).await?;
                }
                self.store().delete(&key).await?
            }
        }
        self.refresh().await
    }

    pub async fn has_objects_in(&self, schema: Oid) -> Result<bool> {
        let (directory, store) = (self.directory(), self.store());
        Ok(directory.enums.iter().any(|it| it.schema == schema)
            || directory.domains.iter().any(|it| it.schema == schema)
            || store.has_any(&name_key(schema, ""), &name_key(schema + 1, "")).await?
            || store.has_any(&overloads_key(schema, ""), &overloads_key(schema + 1, "")).await?)
    }

    /// Those of every session, in every database.
    pub async fn all_temporary(&self) -> Result<Vec<Temporary>> {
        self.store().list(TEMPORARY_PREFIX, Sight::Latest).await
    }

    /// Whether a new object whose name has this qualifier is temporary.
    pub fn creates_temporary(&self, qualifier: Option<&str>) -> bool {
        let (directory, viewpoint) = (self.directory(), self.viewpoint());
        let is_temporary = |name: &str| match self.schema_in_path(&directory, name) {
            None => (name == PG_TEMP).then_some(true),
            Some(schema) => Some(Schema::is_temporary(schema)),
        };
        let first_in_path = || viewpoint.search_path.iter().find_map(|name| is_temporary(name));
        qualifier.map_or_else(first_in_path, is_temporary).unwrap_or(false)
    }
}
