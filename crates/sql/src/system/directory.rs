//! The catalogs of databases, schemas, roles and comments, and of the things of which there is only one.

use std::collections::BTreeSet;

use baton_catalog::{DefaultScope, Relation, SUPERUSER, Schema};

use baton_values::{Oid, Type, Value};

use super::Source;
use super::built_ins::first_procedure_named;
use super::listing::columns_of;
use super::table::{Output, array, class, row, set};

pub const HEAP: Oid = 2;
const BTREE: Oid = 403;
const GIN: Oid = 2742;

pub fn index_method(is_inverted: bool) -> Oid {
    if is_inverted { GIN } else { BTREE }
}

pub fn assignments(settings: &[(String, String)]) -> Value {
    array(settings.iter().map(|(name, value)| format!("{name}={value}")))
}

/// Tables go by PostgreSQL's default method, so that a dump of them loads there.
pub fn access_methods(out: &mut Output) {
    for (oid, name, kind, handler) in [
        (HEAP, "heap", "t", "heap_tableam_handler"),
        (BTREE, "btree", "i", "bthandler"),
        (GIN, "gin", "i", "ginhandler"),
    ] {
        row!(out, oid = oid, amname = name, amtype = kind);
        set!(out, amhandler = first_procedure_named(handler));
    }
}

pub fn tablespace(out: &mut Output) {
    row!(out, oid = 1663, spcname = "pg_default", spcowner = SUPERUSER);
}

/// A comment, on an object of the catalog `class`, or on one of its columns.
pub struct Comment {
    pub class: &'static str,
    pub object: Oid,
    pub column: usize,
    pub text: String,
}

impl Source<'_> {
    pub(super) fn databases(&self, out: &mut Output) {
        for database in &self.names.directory.databases {
            row!(out, oid = database.oid, datname = &database.name, datdba = database.owner);
            set!(
                out,
                datctype = database.ctype.name(),
                datistemplate = database.is_template,
                datallowconn = database.allows_connections
            );
            set!(out, datconnlimit = database.connection_limit.map_or(-1, i64::from));
            set!(out, datacl = self.database_acl(database));
        }
    }

    pub(super) fn shared_descriptions(&self, out: &mut Output) {
        for database in self.names.directory.databases.iter().filter(|it| it.comment.is_some()) {
            row!(out, objoid = database.oid, classoid = class("pg_database"));
            set!(out, description = database.comment.as_ref());
        }
    }

    /// Other sessions' temporary schemas are known by what is in them.
    pub(super) fn namespaces(&self, out: &mut Output) {
        let directory = &self.names.directory;
        let of_types = directory
            .enums
            .iter()
            .map(|it| it.schema)
            .chain(directory.domains.iter().map(|it| it.schema));
        let mut others =
            BTreeSet::from_iter(of_types.chain(self.listing.temporary_schemas().keys().copied()));
        others.retain(|oid| {
            self.is_first && Schema::is_temporary(*oid) && directory.schema(*oid).is_none()
        });
        let others = Vec::from_iter(others.into_iter().map(Schema::temporary));
        for schema in self.share(&directory.schemas).chain(&others) {
            row!(out, oid = schema.oid, nspname = &schema.name, nspowner = schema.owner);
            set!(out, nspacl = self.schema_acl(schema));
        }
    }

    pub(super) fn roles(&self, out: &mut Output) {
        for role in self.share(self.names.directory.all_roles()) {
            row!(out, oid = role.oid, rolname = &role.name, rolsuper = role.superuser);
            set!(out, rolinherit = role.inherit, rolcanlogin = role.login);
            set!(out, rolcreaterole = role.creates_roles || role.oid == SUPERUSER);
            set!(out, rolcreatedb = role.creates_databases, rolreplication = role.replicates);
            set!(out, rolbypassrls = role.bypasses_policies);
            set!(out, rolconnlimit = role.connection_limit.map_or(-1, i64::from));
            set!(out, rolvaliduntil = role.valid_until.map(Value::Timestamp));
            match out.name() {
                "pg_authid" => {
                    set!(out, rolpassword = role.password.as_ref().map(crate::password::spell))
                }
                _ => set!(out, rolconfig = self.own_settings(role.oid)),
            }
        }
    }

    pub(super) fn users(&self, out: &mut Output) {
        for role in self.share(&self.names.directory.roles).filter(|role| role.login) {
            row!(out, usesysid = role.oid, usename = &role.name, usesuper = role.superuser);
            set!(
                out,
                usecreatedb = role.creates_databases,
                userepl = role.replicates,
                usebypassrls = role.bypasses_policies,
                valuntil = role.valid_until.map(Value::Timestamp),
                useconfig = self.own_settings(role.oid)
            );
        }
    }

    fn own_settings(&self, role: Oid) -> Option<Value> {
        let scope = DefaultScope { role: Some(role), database: None };
        self.names.directory.settings.get(&scope).map(|settings| assignments(settings))
    }

    pub(super) fn default_settings(&self, out: &mut Output) {
        for (scope, settings) in &self.names.directory.settings {
            row!(out, setdatabase = scope.database.unwrap_or(0));
            set!(out, setrole = scope.role.unwrap_or(0), setconfig = assignments(settings));
        }
    }

    pub(super) fn memberships(&self, out: &mut Output) {
        for role in self.share(self.names.directory.all_roles()) {
            for (group, terms) in role.memberships() {
                row!(out, roleid = group, member = role.oid, grantor = terms.grantor);
                set!(out, admin_option = terms.is_admin);
            }
        }
    }

    /// `pg_dump` dumps the privileges of system objects unless it finds them here.
    pub(super) fn initial_privileges(&self, out: &mut Output) {
        let schemas = self.names.directory.schemas.iter().filter(|it| Schema::is_system(it.oid));
        let tables = self.scope.iter().filter(|it| matches!(it, Relation::Virtual(_)));
        let schemas = schemas.map(|schema| ("pg_namespace", schema.oid, self.schema_acl(schema)));
        let tables = tables.map(|table| ("pg_class", table.oid, self.relation_acl(table)));
        for (catalog, oid, acl) in schemas.chain(tables).filter(|(_, _, acl)| acl.is_some()) {
            row!(out, objoid = oid, classoid = class(catalog), privtype = "i", initprivs = acl);
        }
    }

    /// The comments on the schemas and types, on these routines, and on these relations and their parts, or
    /// `only` those on one of them.
    pub(super) fn comments(
        &self,
        relations: &[Relation],
        routines: &[std::sync::Arc<baton_catalog::Routine>],
        only: Option<Oid>,
    ) -> Vec<Comment> {
        let mut comments = Vec::new();
        let mut add = |class, object, column, text: &Option<String>| {
            baton_values::meter::spend(1);
            let text = text.as_ref().filter(|_| only.is_none_or(|it| it == object));
            comments.extend(text.cloned().map(|text| Comment { class, object, column, text }));
        };
        let directory = &self.names.directory;
        self.share(&directory.schemas).for_each(|it| add("pg_namespace", it.oid, 0, &it.comment));
        self.share(&directory.enums).for_each(|it| add("pg_type", it.oid, 0, &it.comment));
        self.share(&directory.domains).for_each(|it| add("pg_type", it.oid, 0, &it.comment));
        if self.is_first {
            directory
                .event_triggers
                .iter()
                .for_each(|it| add("pg_event_trigger", it.oid, 0, &it.comment));
            directory.all_extensions().for_each(|it| add("pg_extension", it.oid, 0, &it.comment));
        }
        routines.iter().for_each(|it| add("pg_proc", it.oid, 0, &it.comment));
        for relation in relations {
            match relation {
                Relation::Composite(_) => {
                    add("pg_type", Type::Composite(relation.oid).oid(), 0, &relation.comment)
                }
                _ => add("pg_class", relation.oid, 0, &relation.comment),
            }
            relation.triggers().iter().for_each(|it| add("pg_trigger", it.oid, 0, &it.comment));
            relation.policies().iter().for_each(|it| add("pg_policy", it.oid, 0, &it.comment));
            relation.indexes().iter().for_each(|it| add("pg_class", it.oid, 0, &it.comment));
            if let Relation::Table(table) = relation {
                for (_, oid) in table.constraints() {
                    add("pg_constraint", oid, 0, &table.constraint_comment(oid).cloned());
                }
            }
            for (number, column) in (1..).zip(columns_of(relation).iter()) {
                if !column.dropped {
                    add("pg_class", relation.oid, number, &column.comment);
                }
            }
        }
        comments
    }

    pub(super) fn descriptions(&self, out: &mut Output) {
        for comment in self.comments(self.scope, self.routines, None) {
            row!(out, objoid = comment.object, classoid = class(comment.class));
            set!(out, objsubid = comment.column, description = comment.text);
        }
    }
}
