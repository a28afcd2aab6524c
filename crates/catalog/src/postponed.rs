//! The changes of the directory that an ordinary role may make: to its own password, default
//! settings and default privileges, to the members of a role that it is an admin of, and to the types,
//! schemas and databases that it owns.
//!
//! These are parts of records that all roles share, so whoever stores one holds the directory's lock
//! until its transaction ends. An unprivileged client could thus keep a superuser from locking out
//! anybody. So they are *postponed*: they wait in a record of the transaction's own, which savepoints
//! take back like any other, and are laid over what the transaction reads. They are stored when it
//! next takes the directory's lock, which is at its commit at the latest. That record never commits.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use baton_values::{Oid, Result, sql_error};

use crate::store::{self, Store};
use crate::{
    Access, AclItem, Database, DefaultPrivileges, DefaultScope, Directory, Domain, Enum,
    Membership, OrSqlError, Privileges, Schema, ScramVerifier,
};

/// Any role may set its own, and every node keeps them all in memory.
const MAX_SETTINGS_BYTES: usize = 16 << 10;

#[derive(Clone, Default)]
pub(crate) struct Postponed {
    pub roles: Vec<RoleChange>,
    /// Each takes the place of the stored one, which nobody else can change since the transaction has
    /// locked it. `None` drops it.
    pub enums: BTreeMap<Oid, Option<Enum>>,
    pub schemas: BTreeMap<Oid, Option<Schema>>,
    pub domains: BTreeMap<Oid, Option<Domain>>,
    pub databases: BTreeMap<Oid, Option<Database>>,
    /// More names for [`Directory::overloaded`].
    pub overloaded: BTreeSet<String>,
}

impl Postponed {
    fn is_empty(&self) -> bool {
        self.roles.is_empty()
            && self.enums.is_empty()
            && self.schemas.is_empty()
            && self.domains.is_empty()
            && self.databases.is_empty()
            && self.overloaded.is_empty()
    }

    pub fn apply_to_directory(self, directory: &mut Directory) {
        self.roles.iter().for_each(|change| change.apply_to_directory(directory));
        replace(&mut directory.enums, self.enums, |it| it.oid);
        replace(&mut directory.schemas, self.schemas, |it| it.oid);
        replace(&mut directory.domains, self.domains, |it| it.oid);
        replace(&mut directory.databases, self.databases, |it| it.oid);
        directory.overloaded.extend(self.overloaded);
    }

    /// Other transactions may have taken an admin's right meanwhile, or granted the member to the group.
    fn require_valid_memberships(&self, stored: &Directory) -> Result<()> {
        let mut directory = Cow::Borrowed(stored);
        for change in &self.roles {
            let &RoleChange::Membership { member, group, terms, admin, .. } = change else {
                continue;
            };
            if directory.has(group) {
                directory.require_right_to_grant(admin, group)?;
                terms.map_or(Ok(()), |_| directory.require_no_cycle(group, member))?;
            }
            change.apply_to_directory(directory.to_mut());
        }
        Ok(())
    }

    pub fn apply_to_privileges(&self, defaults: &mut Vec<DefaultPrivileges>) {
        self.roles.iter().for_each(|change| change.apply_to_privileges(defaults));
        let is_dropped = |schema: Oid| matches!(self.schemas.get(&schema), Some(None));
        defaults.retain(|default| !default.schema.is_some_and(is_dropped));
    }
}

/// Changed objects keep their places, and new ones go last.
fn replace<T>(objects: &mut Vec<T>, mut changed: BTreeMap<Oid, Option<T>>, oid: fn(&T) -> Oid) {
    let old = std::mem::take(objects).into_iter();
    objects.extend(old.filter_map(|old| changed.remove(&oid(&old)).unwrap_or(Some(old))));
    objects.extend(changed.into_values().flatten());
}

#[derive(Clone)]
pub enum RoleChange {
    Password(Oid, Option<ScramVerifier>),
    /// Names with their values. One without a value is reset.
    Settings(DefaultScope, Vec<(String, Option<String>)>),
    /// `blank` is the entry to start from, if there is none for the same objects.
    DefaultPrivileges {
        blank: DefaultPrivileges,
        grantees: Vec<Oid>,
        privileges: Privileges,
        options: Privileges,
        revoke: bool,
    },
    /// No terms revoke it. Otherwise see [`regranted`].
    Membership {
        member: Oid,
        group: Oid,
        terms: Option<Membership>,
        /// It only changes the terms, and so brings back no membership that has been revoked meanwhile.
        was_member: bool,
        /// The role that makes the change.
        admin: Oid,
    },
}

/// What becomes of the terms that are `held` by now, by a statement that had worked out the `wanted` ones.
/// It changes only what it named, so that what others have committed since then stays.
fn regranted(held: Option<Membership>, wanted: Membership, was_member: bool) -> Option<Membership> {
    let revokes_option = was_member && !wanted.is_admin;
    match held {
        None => (!was_member).then_some(wanted),
        Some(held) if revokes_option => Some(Membership { is_admin: false, ..held }),
        Some(held) if wanted.is_admin && !held.is_admin => Some(wanted),
        held => held,
    }
}

impl RoleChange {
    /// A role that has been dropped meanwhile is left so, as if this had come first.
    fn apply_to_directory(&self, directory: &mut Directory) {
        match self {
            Self::Password(role, verifier) => {
                let found = directory.roles.iter_mut().filter(|it| it.oid == *role);
                found.for_each(|role| role.password.clone_from(verifier));
            }
            Self::Settings(scope, changed) if scope.role.is_none_or(|role| directory.has(role)) => {
                let mut settings = directory.settings.remove(scope).unwrap_or_default();
                for (name, value) in changed {
                    settings.retain(|(other, _)| other != name);
                    settings.extend(value.clone().map(|value| (name.clone(), value)));
                }
                directory.settings.extend((!settings.is_empty()).then_some((*scope, settings)));
            }
            // One that would close a cycle fails later, in `require_valid_memberships`.
            &Self::Membership { member, group, terms, was_member, .. } => {
                if terms.is_none() || directory.has(group) && !directory.is_member(group, member) {
                    for role in directory.roles.iter_mut().filter(|it| it.oid == member) {
                        let held = role.membership(group);
                        let terms = terms.and_then(|it| regranted(held, it, was_member));
                        if terms != held {
                            role.set_membership(group, terms);
                        }
                    }
                }
            }
            Self::Settings(..) | Self::DefaultPrivileges { .. } => {}
        }
    }

    fn apply_to_privileges(&self, defaults: &mut Vec<DefaultPrivileges>) {
        let &Self::DefaultPrivileges { ref blank, ref grantees, privileges, options, revoke } =
            self
        else {
            return;
        };
        let scope = |it: &DefaultPrivileges| (it.creator, it.schema, it.class);
        let existing = defaults.extract_if(.., |it| scope(it) == scope(blank)).next();
        let mut default = existing.unwrap_or_else(|| blank.clone());
        for &grantee in grantees.iter().filter(|grantee| **grantee != blank.creator) {
            let item = AclItem { options, ..AclItem::plain(grantee, privileges) };
            if revoke { _ = default.acl.subtract(item) } else { default.acl.add(item) }
        }
        defaults.extend((default.acl != blank.acl).then_some(default));
    }

    fn require_room(&self, directory: &Directory) -> Result<()> {
        let Self::Settings(scope, _) = self else { return Ok(()) };
        let settings = directory.settings.get(scope).into_iter().flatten();
        if settings.map(|(name, value)| name.len() + value.len()).sum::<usize>()
            > MAX_SETTINGS_BYTES
        {
            let message = format!("default settings may have at most {MAX_SETTINGS_BYTES} bytes");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        Ok(())
    }
}

impl Store {
    pub async fn postponed(&self) -> Result<Postponed> {
        let Some(key) = self.postponed_key() else { return Ok(Postponed::default()) };
        Ok(self.get(&key).await?.unwrap_or_default())
    }
}

impl Access {
    /// Makes a change for which the transaction has the right, without the directory's lock.
    pub async fn change_role(&self, change: RoleChange) -> Result<()> {
        self.postpone(Postponed { roles: vec![change], ..Postponed::default() }).await
    }

    /// Creates, replaces or drops an enum. Unless it is new, the transaction has locked it against
    /// other changes, and read it since.
    pub async fn set_enum(&self, oid: Oid, new: Option<Enum>) -> Result<()> {
        self.postpone(Postponed { enums: [(oid, new)].into(), ..Postponed::default() }).await
    }

    /// Likewise for a domain.
    pub async fn set_domain(&self, oid: Oid, new: Option<Domain>) -> Result<()> {
        self.require_released_types(new.iter().map(|it| it.base.ty))?;
        self.postpone(Postponed { domains: [(oid, new)].into(), ..Postponed::default() }).await
    }

    /// Likewise for a schema, whose default privileges are dropped with it. A new name must
    /// be held as well.
    pub async fn set_schema(&self, oid: Oid, new: Option<Schema>) -> Result<()> {
        self.postpone(Postponed { schemas: [(oid, new)].into(), ..Postponed::default() }).await
    }

    /// Likewise for a database, apart from what is in it.
    pub async fn set_database(&self, oid: Oid, new: Option<Database>) -> Result<()> {
        self.postpone(Postponed { databases: [(oid, new)].into(), ..Postponed::default() }).await
    }

    pub(crate) async fn note_overloaded(&self, name: &str) -> Result<()> {
        let overloaded = [name.to_owned()].into();
        self.postpone(Postponed { overloaded, ..Postponed::default() }).await
    }

    async fn postpone(&self, more: Postponed) -> Result<()> {
        let store = self.store();
        let mut directory = Directory::clone(&self.directory());
        more.clone().apply_to_directory(&mut directory);
        more.roles.iter().try_for_each(|change| change.require_room(&directory))?;
        let changed = more.enums.keys().chain(more.schemas.keys()).chain(more.domains.keys());
        changed.for_each(|oid| self.note_change_in(&directory, *oid));
        let mut changes = store.postponed().await?;
        changes.roles.extend(more.roles);
        changes.enums.extend(more.enums);
        changes.schemas.extend(more.schemas);
        changes.domains.extend(more.domains);
        changes.databases.extend(more.databases);
        changes.overloaded.extend(more.overloaded);
        self.require_room("roles, schemas and enums", Some(&*self.directory()), &directory)?;
        self.require_room("this transaction's changes of roles", None, &changes.roles)?;
        self.transaction().xid().or_sql()?;
        self.changed();
        Box::pin(self.revise_directory(&directory)).await?;
        store.put(&store.postponed_key().expect("it has an ID"), &changes).await?;
        self.refresh().await
    }

    /// Call this before the transaction commits.
    pub async fn finish_changes(&self) -> Result<()> {
        if !self.has_changes() {
            return Ok(());
        }
        if !self.store().postponed().await?.is_empty() {
            self.lock_directory().await?;
        }
        Box::pin(self.require_quota()).await
    }

    /// The directory is locked, and [`Access::directory`] shows the changes already.
    pub(crate) async fn store_postponed(&self) -> Result<()> {
        let (store, directory) = (self.store(), self.directory());
        let changes = store.postponed().await?;
        if changes.is_empty() {
            return Ok(());
        }
        changes.roles.iter().try_for_each(|change| change.require_room(&directory))?;
        let privileges = self.default_privileges().await?;
        store.delete(&store.postponed_key().expect("it has an ID")).await?;
        if privileges != self.default_privileges().await? {
            store.put(store::DEFAULT_PRIVILEGES_KEY, &privileges).await?;
        }
        let stored = store.directory().await?;
        changes.require_valid_memberships(&stored)?;
        if stored != directory.without_temporary() {
            self.store_directory(&stored, &directory).await?;
        }
        Ok(())
    }
}
