//! A session's temporary schema (journal/temporary-tables.md).
//!
//! What is in it is stored and locked like any other object, so it follows its session to another node.
//! The schema itself is in no stored directory, whose change would void every session's plans. It has a
//! record under its session's number, and is added to that session's directory alone. So no other
//! session can name it, and no plan that was made with it holds for another.

use baton_transactions::Sight;
use baton_values::{FIRST_USER_OID, Oid, Result};

use crate::store::{TEMPORARY_PREFIX, name_key, overloads_key, temporary_key};
use crate::{Access, Acl, Directory, Header, SUPERUSER, Schema};

/// What a session calls its own.
pub const PG_TEMP: &str = "pg_temp";

/// It exists for as long as there is something in the schema.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Temporary {
    pub session: u64,
    pub database: Oid,
    pub schema: Oid,
    /// Whether the session can outlast its node.
    pub is_resumable: bool,
    /// The tables with `ON COMMIT DROP` and `ON COMMIT DELETE ROWS`. Some may have been dropped.
    pub dropped_at_commit: Vec<Oid>,
    pub emptied_at_commit: Vec<Oid>,
}

impl Schema {
    /// Such a schema takes the odd number of its pair, so that an object's header tells what it is.
    pub fn is_temporary(oid: Oid) -> bool {
        oid > FIRST_USER_OID && oid % 2 == 1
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
        self.temporary_of.set(session);
        self.directory.borrow_mut().0 = None;
    }

    pub fn may_see_temporary(&self) -> bool {
        self.temporary_of.get().is_some()
    }

    /// Stores the record of the schema that it sees, or removes it.
    pub async fn set_temporary(&self, new: Option<&Temporary>) -> Result<()> {
        let key = temporary_key(self.temporary_of.get().expect("it sees a session's"));
        self.changed();
        match new {
            Some(record) => self.store().put(&key, record).await?,
            None => self.store().delete(&key).await?,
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
