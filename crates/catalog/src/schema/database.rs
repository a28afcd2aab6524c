//! A cluster's databases. Each has its own schemas and all that is in them, and they share the roles.

use baton_values::{Ctype, Oid};

use super::{Acl, Directory, Privileges, SUPERUSER};

/// The one that every cluster starts with, and the only one of releases up to 0.6.
pub const FIRST_DATABASE: Oid = 5;
pub const FIRST_DATABASE_NAME: &str = "baton";
/// What a new database is a copy of, unless it names another.
pub const DEFAULT_TEMPLATE: &str = "template1";

#[derive(Clone, Debug, PartialEq)]
pub struct Database {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    pub acl: Acl,
    pub comment: Option<String>,
    /// Whether others than its owner may copy it. It can't be dropped then.
    pub is_template: bool,
    pub allows_connections: bool,
    /// The most sessions on all nodes together. Superusers are let in beyond it.
    pub connection_limit: Option<u32>,
    /// That of its default collation. It never changes, since indexes depend on it.
    pub ctype: Ctype,
}

impl Database {
    pub fn new(oid: Oid, name: &str, owner: Oid) -> Self {
        Self {
            oid,
            name: name.to_owned(),
            owner,
            acl: Self::initial_acl(),
            comment: None,
            is_template: false,
            allows_connections: true,
            connection_limit: None,
            ctype: Ctype::Utf8,
        }
    }

    pub fn initial_acl() -> Acl {
        Acl::public(Privileges::CONNECT | Privileges::TEMPORARY)
    }

    /// Those of a cluster that has stored no list. An empty database needs no record of its own.
    pub(crate) fn initial(of_first: Ctype) -> Vec<Self> {
        let new = |oid, name, comment: Option<&str>| Self {
            comment: comment.map(str::to_owned),
            ..Self::new(oid, name, SUPERUSER)
        };
        let template = |oid, name, comment| Self {
            acl: Acl::public(Privileges::CONNECT),
            is_template: true,
            allows_connections: name == DEFAULT_TEMPLATE,
            ..new(oid, name, Some(comment))
        };
        vec![
            template(1, DEFAULT_TEMPLATE, "default template for new databases"),
            template(4, "template0", "unmodifiable empty database"),
            Self { ctype: of_first, ..new(FIRST_DATABASE, FIRST_DATABASE_NAME, None) },
            new(6, "postgres", Some("default administrative connection database")),
        ]
    }

    /// What keeps a database's locks and channels apart from the others'. A copy has its template's OIDs.
    pub fn realm(oid: Oid) -> u32 {
        if oid == FIRST_DATABASE { 0 } else { oid }
    }
}

impl Directory {
    pub fn find_database(&self, oid: Oid) -> Option<&Database> {
        self.databases.iter().find(|database| database.oid == oid)
    }

    pub fn database_named(&self, name: &str) -> Option<&Database> {
        self.databases.iter().find(|database| database.name == name)
    }

    pub fn database_name(&self) -> &str {
        self.own_database().map_or("", |database| &database.name)
    }

    /// `None` once it has been dropped, which only the node's own work can meet.
    pub fn own_database(&self) -> Option<&Database> {
        self.find_database(self.database)
    }
}
