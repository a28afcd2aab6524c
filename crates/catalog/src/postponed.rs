//! The changes that any role may make to itself: its password, and its default settings and
//! privileges.
//!
//! These are parts of records that all roles share, so whoever stores one holds the directory's lock
//! until its transaction ends. An unprivileged client could thus keep a superuser from locking out
//! anybody. So they are *postponed*: they wait in a record of the transaction's own, which savepoints
//! take back like any other, and are laid over what the transaction reads. They are stored when it
//! next takes the directory's lock, which is at its commit at the latest. That record never commits.

use baton_values::{Oid, Result, sql_error};
use serde::{Deserialize, Serialize};

use crate::store::{self, Store};
use crate::{
    Access, DefaultPrivileges, DefaultScope, Directory, OrSqlError, Privileges, ScramVerifier,
};

/// Any role may set its own, and every node keeps them all in memory.
const MAX_SETTINGS_BYTES: usize = 16 << 10;

#[derive(Serialize, Deserialize)]
pub enum RoleChange {
    Password(Oid, Option<ScramVerifier>),
    /// Names with their values. One without a value is reset.
    Settings(DefaultScope, Vec<(String, Option<String>)>),
    /// `blank` is the entry to start from, if there is none for the same objects.
    DefaultPrivileges {
        blank: DefaultPrivileges,
        grantees: Vec<Oid>,
        privileges: Privileges,
        revoke: bool,
    },
}

impl RoleChange {
    /// A role that has been dropped meanwhile is left so, as if this had come first.
    pub(crate) fn apply_to_directory(&self, directory: &mut Directory) {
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
            Self::Settings(..) | Self::DefaultPrivileges { .. } => {}
        }
    }

    pub(crate) fn apply_to_privileges(&self, defaults: &mut Vec<DefaultPrivileges>) {
        let Self::DefaultPrivileges { blank, grantees, privileges, revoke } = self else { return };
        let scope = |it: &DefaultPrivileges| (it.creator, it.schema, it.sequences);
        let existing = defaults.extract_if(.., |it| scope(it) == scope(blank)).next();
        let mut default = existing.unwrap_or_else(|| blank.clone());
        default.acl.change(blank.creator, grantees, *privileges, *revoke);
        defaults.extend((!default.acl.grants().is_empty()).then_some(default));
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
    /// The transaction's postponed changes, in order.
    pub async fn postponed(&self) -> Result<Vec<RoleChange>> {
        let Some(key) = self.postponed_key() else { return Ok(Vec::new()) };
        Ok(self.get(&key).await?.unwrap_or_default())
    }
}

impl Access {
    /// Makes a change for which the transaction has the right, without the directory's lock.
    pub async fn change_role(&self, change: RoleChange) -> Result<()> {
        let store = self.store();
        let mut directory = Directory::clone(&self.directory());
        change.apply_to_directory(&mut directory);
        change.require_room(&directory)?;
        let mut changes = store.postponed().await?;
        changes.push(change);
        self.require_room("roles, schemas and enums", &*self.directory(), &directory)?;
        self.require_room("this transaction's changes of roles", &Vec::new(), &changes)?;
        self.transaction().xid().or_sql()?;
        self.changed();
        store.put(&store.postponed_key().expect("it has an ID"), &changes).await?;
        self.refresh().await
    }

    /// Call this before the transaction commits.
    pub async fn finish_changes(&self) -> Result<()> {
        if self.has_changes() && !self.store().postponed().await?.is_empty() {
            self.lock_directory().await?;
        }
        Ok(())
    }

    /// The directory is locked, and [`Access::directory`] shows the changes already.
    pub(crate) async fn store_postponed(&self) -> Result<()> {
        let (store, directory) = (self.store(), self.directory());
        let changes = store.postponed().await?;
        if changes.is_empty() {
            return Ok(());
        }
        changes.iter().try_for_each(|change| change.require_room(&directory))?;
        let privileges = self.default_privileges().await?;
        store.delete(&store.postponed_key().expect("it has an ID")).await?;
        if changes.iter().any(|change| matches!(change, RoleChange::DefaultPrivileges { .. })) {
            store.put(store::DEFAULT_PRIVILEGES_KEY, &privileges).await?;
        }
        let stored = store.directory().await?;
        if stored != *directory {
            self.store_directory(&stored, &directory).await?;
        }
        Ok(())
    }
}
