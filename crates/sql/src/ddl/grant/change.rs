//! What one `GRANT` or `REVOKE` makes of one object's list.

use std::collections::BTreeMap;

use baton_catalog::{
    Acl, AclItem, Database, Extent, Header, PUBLIC_ROLE, Privileges, Relation, Routine, Schema,
};
use baton_syntax::Grant;
use baton_values::{Oid, Result, SqlError, SqlState, sql_error};

use crate::ddl::Env;

/// No column has this place. It stands for those that have no grants of their own.
const OTHER_COLUMNS: usize = usize::MAX;

/// What has an owner and a list.
pub(in crate::ddl) trait Guarded {
    /// Its kind and its name, as a message has them, and every privilege that it has.
    fn describe(&self) -> (&str, &str, Privileges);
    fn rights(&self) -> (Oid, &Acl);

    fn allows(&self, env: &Env, role: Oid, wanted: Privileges, _: Extent) -> bool {
        let (owner, acl) = self.rights();
        env.access.directory().allows(role, wanted, owner, acl)
    }

    fn column(&self, _name: &str) -> Result<usize> {
        Err(sql_error!(INVALID_GRANT_OPERATION, "column privileges are only valid for relations"))
    }

    /// Whether the session's role could change its list. No other may wait for its lock, or hold that.
    fn may_be_changed(&self, env: &Env) -> bool {
        let directory = env.access.directory();
        !directory.grant_options(env.access.role(), self.rights(), Extent::AnyColumn).is_empty()
    }
}

impl Guarded for Relation {
    fn describe(&self) -> (&str, &str, Privileges) {
        (self.kind(), &self.name, self.all_privileges())
    }

    fn rights(&self) -> (Oid, &Acl) {
        let Header { owner, acl, .. } = &**self;
        (*owner, acl)
    }

    fn allows(&self, env: &Env, role: Oid, wanted: Privileges, extent: Extent) -> bool {
        env.access.directory().allows_within(role, wanted, self, extent)
    }

    fn column(&self, name: &str) -> Result<usize> {
        if let Relation::Sequence(_) = self {
            return Err(SqlError::unsupported("a privilege on a column of a sequence"));
        }
        let mut columns = self.row_columns().unwrap_or_default().iter();
        columns.position(|it| it.name == name && !it.dropped).ok_or_else(|| match name {
            "tableoid" | "ctid" | "xmin" | "xmax" | "cmin" | "cmax" => {
                SqlError::unsupported("a privilege on a system column")
            }
            _ => sql_error!(
                UNDEFINED_COLUMN,
                "column \"{name}\" of relation \"{}\" does not exist",
                self.name
            ),
        })
    }
}

impl Guarded for Routine {
    fn describe(&self) -> (&str, &str, Privileges) {
        (self.kind(), &self.name, Privileges::EXECUTE)
    }

    fn rights(&self) -> (Oid, &Acl) {
        (self.owner, &self.acl)
    }
}

impl Guarded for Schema {
    fn describe(&self) -> (&str, &str, Privileges) {
        ("schema", &self.name, Privileges::ALL_ON_SCHEMA)
    }

    fn rights(&self) -> (Oid, &Acl) {
        (self.owner, &self.acl)
    }

    fn allows(&self, env: &Env, role: Oid, wanted: Privileges, _: Extent) -> bool {
        env.access.directory().allows_in(role, wanted, self)
    }
}

impl Guarded for Database {
    fn describe(&self) -> (&str, &str, Privileges) {
        ("database", &self.name, Privileges::ALL_ON_DATABASE)
    }

    fn rights(&self) -> (Oid, &Acl) {
        (self.owner, &self.acl)
    }
}

/// An object that a statement names. One that the role could not change when it was found is not locked.
pub(in crate::ddl) struct Target<T> {
    pub object: T,
    pub is_locked: bool,
}

/// A statement, with its grantees found and pinned.
pub(in crate::ddl) struct Change<'a> {
    pub env: &'a Env,
    pub grant: &'a Grant,
    pub grantees: &'a [Oid],
}

impl Change<'_> {
    /// The privileges that `named` stands for, where there are only `all`.
    pub(super) fn among(&self, named: Option<Privileges>, all: Privileges) -> Result<Privileges> {
        match named.and_then(|named| (named - all).iter_names().next()) {
            Some((name, _)) => Err(sql_error!(
                INVALID_GRANT_OPERATION,
                "invalid privilege type {name} for this object"
            )),
            None => Ok(named.unwrap_or(all)),
        }
    }

    /// The item that is added or taken away, if the owner is the grantor.
    pub(super) fn item(&self, grantee: Oid, privileges: Privileges) -> Result<AclItem> {
        let (Grant { revoke, has_option, .. }, none) = (self.grant, Privileges::empty());
        if *has_option && !revoke && grantee == PUBLIC_ROLE {
            let message = "grant options can only be granted to roles";
            return Err(sql_error!(INVALID_GRANT_OPERATION, "{message}"));
        }
        let options = if *has_option { privileges } else { none };
        let privileges = if *has_option && *revoke { none } else { privileges };
        Ok(AclItem { options, ..AclItem::plain(grantee, privileges) })
    }

    /// The new list, if it differs.
    pub fn apply(&self, target: &Target<impl Guarded>) -> Result<Option<Acl>> {
        let (object, grant) = (&target.object, self.grant);
        let on_whole = self.among(grant.privileges, object.describe().2)?;
        let (mut acl, mut on_columns) = (object.rights().1.clone(), BTreeMap::new());
        // What is revoked on a table is revoked on each of its columns.
        if grant.revoke && object.describe().2 == Privileges::ALL_ON_TABLE {
            let columns = acl.columns().into_iter().chain([OTHER_COLUMNS]);
            on_columns.extend(columns.map(|at| (at, (on_whole & Privileges::ALL_ON_COLUMN, None))));
        }
        for (named, columns) in &grant.on_columns {
            for name in columns {
                baton_values::meter::spend(64);
                let (wanted, written) = on_columns.entry(object.column(name)?).or_default();
                *wanted |= self.among(*named, Privileges::ALL_ON_COLUMN)?;
                *written = Some(name);
            }
        }
        if !on_whole.is_empty() {
            let done = self.apply_to(target, None, on_whole, &mut acl)?;
            self.warn(done, grant.privileges, &format!("\"{}\"", object.describe().1));
        }
        for (at, (wanted, written)) in on_columns.into_iter().filter(|it| !it.1.0.is_empty()) {
            let done = self.apply_to(target, Some(at), wanted, &mut acl)?;
            if let Some(name) = written {
                let what = format!("column \"{name}\" of relation \"{}\"", object.describe().1);
                self.warn(done, Some(wanted).filter(|it| *it != Privileges::ALL_ON_COLUMN), &what);
            }
        }
        Ok((acl != *object.rights().1).then_some(acl))
    }

    /// Returns those of `wanted` that the role could grant or revoke.
    fn apply_to(
        &self,
        Target { object, is_locked }: &Target<impl Guarded>,
        column: Option<usize>,
        wanted: Privileges,
        acl: &mut Acl,
    ) -> Result<Privileges> {
        let (directory, me) = (self.env.access.directory(), self.env.access.role());
        let (extent, owner) = (column.map_or(Extent::Whole, Extent::Column), object.rights().0);
        let (grantor, possible) = match is_locked {
            true => directory.best_grantor(me, wanted, object.rights(), extent),
            false => (me, Privileges::empty()),
        };
        let (kind, name, all) = object.describe();
        let all = if column.is_some() { Privileges::ALL_ON_COLUMN } else { all };
        if possible.is_empty() && !all.iter().any(|one| object.allows(self.env, me, one, extent)) {
            return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied for {kind} {name}"));
        }
        for &grantee in self.grantees {
            baton_values::meter::spend(64);
            let grantor = Some(grantor).filter(|it| *it != owner);
            let item = AclItem { grantor, column, ..self.item(grantee, possible)? };
            match self.grant.revoke {
                true if (grantee, grantor, column) == (owner, None, None) => {
                    return Err(revoked_from_owner());
                }
                true => directory.revoke(owner, acl, item, self.grant.cascade)?,
                false => directory.grant(owner, acl, item)?,
            }
        }
        Ok(possible)
    }

    /// `named` is `None` if the statement says `ALL`.
    fn warn(&self, done: Privileges, named: Option<Privileges>, what: &str) {
        let (state, verb) = match self.grant.revoke {
            true => (SqlState::WARNING_PRIVILEGE_NOT_REVOKED, "could be revoked"),
            false => (SqlState::WARNING_PRIVILEGE_NOT_GRANTED, "were granted"),
        };
        if done.is_empty() || named.is_some_and(|named| named != done) {
            let some = if done.is_empty() { "no" } else { "not all" };
            self.env.notice(SqlError::new(state, format!("{some} privileges {verb} for {what}")));
        }
    }
}

pub(super) fn revoked_from_owner() -> SqlError {
    SqlError::unsupported("revoking a privilege from the owner")
}
