//! Schemas, enums, domains and roles: the few objects that any statement may need without naming them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use baton_values::{Ctype, EnumType, Oid};

use super::{Acl, Database, Domain, FIRST_DATABASE, Header, PUBLIC_ROLE, Privileges};
use crate::{PG_TEMP, Temporary};

pub const SUPERUSER: Oid = 10;
pub const PG_CATALOG: Oid = 11;
pub const PUBLIC_SCHEMA: Oid = 2200;
pub const INFORMATION_SCHEMA: Oid = 13000;

/// A role that is stored nowhere. Its one member is the owner of the session's database.
pub static DATABASE_OWNER: LazyLock<Role> = LazyLock::new(|| Role::new(6171, "pg_database_owner"));

/// One database's. It is stored as one record, and cached whole on each node. The roles, the databases
/// and the settings are the same in all, and only the first database's records hold them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Directory {
    pub schemas: Vec<Schema>,
    pub enums: Vec<Enum>,
    pub roles: Vec<Role>,
    pub databases: Vec<Database>,
    /// The one that it is of.
    pub database: Oid,
    /// That of the session which has read it. Its schema is then among the others.
    pub temporary: Option<Temporary>,
    pub domains: Vec<Domain>,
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

#[derive(Clone, Debug, PartialEq)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    pub superuser: bool,
    pub login: bool,
    pub inherit: bool,
    pub creates_databases: bool,
    /// `BYPASSRLS`.
    pub bypasses_policies: bool,
    pub password: Option<ScramVerifier>,
    /// The roles that were granted to this one.
    pub member_of: Vec<Oid>,
}

/// What SCRAM-SHA-256 keeps in place of a password.
#[derive(Clone, PartialEq, Eq)]
pub struct ScramVerifier {
    pub iterations: u32,
    pub salt: Vec<u8>,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

impl std::fmt::Debug for ScramVerifier {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ScramVerifier")
    }
}

impl Directory {
    /// That of a new cluster, whose one role is a superuser.
    pub fn initial(superuser: &str) -> Self {
        let schema = |(oid, name): (Oid, &str)| {
            let mut acl = Acl::default();
            acl.grant(PUBLIC_ROLE, Privileges::USAGE);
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
            schemas: schemas.map(schema).into(),
            roles: vec![role],
            databases: Database::initial(Ctype::Utf8),
            database: FIRST_DATABASE,
            ..Self::default()
        }
    }

    /// A database's own part of it, while it has stored none.
    pub(crate) fn of_empty_database() -> Self {
        let mut empty = Self::initial("");
        let public = empty.schemas.iter_mut().filter(|schema| schema.oid == PUBLIC_SCHEMA);
        public.for_each(|schema| schema.owner = DATABASE_OWNER.oid);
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
        self.schemas.iter().find(|schema| schema.oid == oid)
    }

    pub fn schema_named(&self, name: &str) -> Option<&Schema> {
        match &self.temporary {
            Some(own) if name == PG_TEMP => self.schema(own.schema),
            _ => self.schemas.iter().find(|schema| schema.name == name),
        }
    }

    /// Empty if the schema has been dropped.
    pub fn schema_name(&self, oid: Oid) -> &str {
        self.schema(oid).map_or("", |schema| &schema.name)
    }

    pub fn enum_type(&self, oid: Oid) -> Option<&Enum> {
        self.enums.iter().find(|item| item.oid == oid)
    }

    pub fn enum_named(&self, schema: Oid, name: &str) -> Option<&Enum> {
        self.enums.iter().find(|item| item.schema == schema && item.definition.name == name)
    }

    pub fn domain(&self, oid: Oid) -> Option<&Domain> {
        self.domains.iter().find(|domain| domain.oid == oid)
    }

    pub fn domain_named(&self, schema: Oid, name: &str) -> Option<&Domain> {
        self.domains.iter().find(|domain| domain.schema == schema && domain.name == name)
    }

    pub fn role(&self, oid: Oid) -> Option<&Role> {
        self.all_roles().find(|role| role.oid == oid)
    }

    pub fn all_roles(&self) -> impl Iterator<Item = &Role> {
        self.roles.iter().chain([&*DATABASE_OWNER])
    }

    pub fn role_named(&self, name: &str) -> Option<&Role> {
        self.all_roles().find(|role| role.name == name)
    }

    /// The default settings of a role's sessions. Those that prevail come last.
    pub fn settings_of(&self, role: Oid) -> impl Iterator<Item = &(String, String)> {
        let applies = move |scope: &DefaultScope| {
            scope.role.is_none_or(|only| only == role)
                && scope.database.is_none_or(|only| only == self.database)
        };
        self.settings.iter().filter(move |(scope, _)| applies(scope)).flat_map(|(_, list)| list)
    }

    pub fn is_superuser(&self, role: Oid) -> bool {
        self.role(role).is_some_and(|role| role.superuser)
    }

    /// Whether `role` is `group` or was granted it, directly or not.
    pub fn is_member(&self, role: Oid, group: Oid) -> bool {
        self.reaches(role, &|found| found == group, false)
    }

    /// Whether `role` may do all that `owner` may.
    pub fn acts_as(&self, role: Oid, owner: Oid) -> bool {
        self.is_superuser(role) || self.reaches(role, &|found| found == owner, true)
    }

    /// Whether `role` has every one of `wanted` on an object with this owner and list.
    pub fn allows(&self, role: Oid, wanted: Privileges, owner: Oid, acl: &Acl) -> bool {
        self.acts_as(role, owner)
            || wanted.iter().all(|one| {
                acl.of(PUBLIC_ROLE).contains(one)
                    || self.reaches(role, &|found| acl.of(found).contains(one), true)
            })
    }

    pub fn allows_on(&self, role: Oid, wanted: Privileges, relation: &Header) -> bool {
        let on_system_tables = || {
            self.schema(PG_CATALOG)
                .is_some_and(|it| self.allows(role, wanted, relation.owner, &it.acl))
        };
        self.allows(role, wanted, relation.owner, &relation.acl)
            || relation.schema == PG_CATALOG && wanted == Privileges::SELECT && on_system_tables()
    }

    /// Memberships form no cycle: `GRANT` refuses to close one.
    fn reaches(&self, from: Oid, goal: &dyn Fn(Oid) -> bool, by_inheritance: bool) -> bool {
        let is_owner = || self.own_database().is_some_and(|database| database.owner == from);
        goal(from)
            || goal(DATABASE_OWNER.oid) && is_owner()
            || self.role(from).is_some_and(|role| {
                (role.inherit || !by_inheritance)
                    && role.member_of.iter().any(|&next| self.reaches(next, goal, by_inheritance))
            })
    }
}

impl Schema {
    /// Whether the schema holds virtual tables, and nothing else.
    pub fn is_system(oid: Oid) -> bool {
        matches!(oid, PG_CATALOG | INFORMATION_SCHEMA)
    }
}

impl Role {
    pub fn new(oid: Oid, name: &str) -> Self {
        Self {
            oid,
            name: name.to_owned(),
            superuser: false,
            login: false,
            inherit: true,
            creates_databases: false,
            bypasses_policies: false,
            password: None,
            member_of: Vec::new(),
        }
    }
}
