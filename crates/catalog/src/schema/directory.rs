//! Schemas, enums, domains and roles: the few objects that any statement may need without naming them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_values::{Ctype, EnumType, Oid};

use super::indexed::{Indexed, Keyed};
use super::{Acl, Database, Domain, FIRST_DATABASE, Predefined, Privileges, Role, SUPERUSER};
use crate::{PG_TEMP, Temporary};

pub const PG_CATALOG: Oid = 11;
pub const PUBLIC_SCHEMA: Oid = 2200;
pub const INFORMATION_SCHEMA: Oid = 13000;

/// One database's. It is stored as one record, and cached whole on each node. The roles, the databases
/// and the settings are the same in all, and only the first database's records hold them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Directory {
    pub schemas: Indexed<Schema>,
    pub enums: Indexed<Enum>,
    pub roles: Indexed<Role>,
    pub databases: Vec<Database>,
    /// The one that it is of.
    pub database: Oid,
    /// That of the session which has read it. Its schema is then among the others.
    pub temporary: Option<Temporary>,
    pub domains: Indexed<Domain>,
    pub extensions: Vec<super::Extension>,
    /// In the order of their names, in which they fire.
    pub event_triggers: Vec<super::EventTrigger>,

    /// The names of PostgreSQL's own functions that a user's routine has had. A call of any other
    /// such name needs no look-up, and its plan no lock.
    pub overloaded: BTreeSet<String>,
    /// The names and values with which sessions start. They have a record of their own.
    pub settings: BTreeMap<DefaultScope, Vec<(String, String)>>,
}

/// Whose sessions some default settings are for. A later scope in this order overrides an earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DefaultScope {
    /// `None` is every role.
    pub role: Option<Oid>,
    /// `None` is every database.
    pub database: Option<Oid>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Schema {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    /// That of `pg_catalog` also has `SELECT`, for those who were granted it on all of its tables.
    pub acl: Acl,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Enum {
    pub oid: Oid,
    pub schema: Oid,
    pub owner: Oid,
    pub definition: Arc<EnumType>,
    pub comment: Option<String>,
}

impl Keyed for Schema {
    type Memo = ();

    fn oid(&self) -> Oid {
        self.oid
    }

    fn full_name(&self) -> (Oid, &str) {
        (0, &self.name)
    }
}

impl Keyed for Enum {
    type Memo = ();

    fn oid(&self) -> Oid {
        self.oid
    }

    fn full_name(&self) -> (Oid, &str) {
        (self.schema, &self.definition.name)
    }
}

impl Keyed for Domain {
    type Memo = ();

    fn oid(&self) -> Oid {
        self.oid
    }

    fn full_name(&self) -> (Oid, &str) {
        (self.schema, &self.name)
    }
}

impl Directory {
    /// That of a new cluster, whose one role is a superuser.
    pub fn initial(superuser: &str) -> Self {
        let schema = |(oid, name): (Oid, &str)| {
            let acl = Acl::public(Privileges::USAGE);
            let comment = (oid == PUBLIC_SCHEMA).then(|| "standard public schema".to_owned());
            Schema { oid, name: name.to_owned(), owner: SUPERUSER, acl, comment }
        };
        let schemas = [
            (PG_CATALOG, "pg_catalog"),
            (PUBLIC_SCHEMA, "public"),
            (INFORMATION_SCHEMA, "information_schema"),
        ];
        let role = Role { superuser: true, login: true, ..Role::new(SUPERUSER, superuser) };
        Self {
            schemas: Vec::from(schemas.map(schema)).into(),
            roles: vec![role].into(),
            databases: Database::initial(Ctype::Utf8),
            database: FIRST_DATABASE,
            ..Self::default()
        }
    }

    /// A database's own part of it, while it has stored none.
    pub(crate) fn of_empty_database() -> Self {
        let mut empty = Self::initial("");
        let public = empty.schemas.iter_mut().filter(|schema| schema.oid == PUBLIC_SCHEMA);
        public.for_each(|schema| schema.owner = Predefined::DatabaseOwner.oid());
        empty
    }

    pub fn ctype(&self) -> Ctype {
        self.own_database().map(|it| it.ctype).unwrap_or_default()
    }

    pub fn has(&self, oid: Oid) -> bool {
        self.schema(oid).is_some()
            || self.enum_type(oid).is_some()
            || self.domain(oid).is_some()
            || self.role(oid).is_some()
    }

    pub fn schema(&self, oid: Oid) -> Option<&Schema> {
        self.schemas.with_oid(oid)
    }

    pub fn schema_named(&self, name: &str) -> Option<&Schema> {
        match &self.temporary {
            Some(own) if name == PG_TEMP => self.schema(own.schema),
            _ => self.schemas.named(0, name),
        }
    }

    /// Empty if the schema has been dropped.
    pub fn schema_name(&self, oid: Oid) -> &str {
        self.schema(oid).map_or("", |schema| &schema.name)
    }

    pub fn enum_type(&self, oid: Oid) -> Option<&Enum> {
        self.enums.with_oid(oid)
    }

    pub fn enum_named(&self, schema: Oid, name: &str) -> Option<&Enum> {
        self.enums.named(schema, name)
    }

    pub fn domain(&self, oid: Oid) -> Option<&Domain> {
        self.domains.with_oid(oid)
    }

    pub fn domain_named(&self, schema: Oid, name: &str) -> Option<&Domain> {
        self.domains.named(schema, name)
    }

    /// The default settings of a role's sessions. Those that prevail come last.
    pub fn settings_of(&self, role: Oid) -> impl Iterator<Item = &(String, String)> {
        let applies = move |scope: &DefaultScope| {
            scope.role.is_none_or(|only| only == role)
                && scope.database.is_none_or(|only| only == self.database)
        };
        self.settings.iter().filter(move |(scope, _)| applies(scope)).flat_map(|(_, list)| list)
    }
}

impl Schema {
    /// Whether the schema holds virtual tables, and nothing else.
    pub fn is_system(oid: Oid) -> bool {
        matches!(oid, PG_CATALOG | INFORMATION_SCHEMA)
    }
}
