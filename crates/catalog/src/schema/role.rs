//! Roles, and which of them are members of which.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use baton_values::{Oid, Result, sql_error};

use super::Directory;
use super::groups::KnownGroups;
use super::indexed::Keyed;

pub const SUPERUSER: Oid = 10;

#[derive(Clone, Debug, PartialEq)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    pub superuser: bool,
    pub login: bool,
    pub inherit: bool,
    pub creates_databases: bool,
    /// `CREATEROLE`: it may also alter, drop and grant any role that is no superuser.
    pub creates_roles: bool,
    /// `REPLICATION`.
    pub replicates: bool,
    /// `BYPASSRLS`.
    pub bypasses_policies: bool,
    pub password: Option<ScramVerifier>,
    /// The `timestamptz` after which its password is no longer taken.
    pub valid_until: Option<i64>,
    /// The most sessions on all nodes together. A superuser is let in beyond it.
    pub connection_limit: Option<u32>,
    /// The roles that were granted to this one.
    pub member_of: Vec<Oid>,
    /// Those of them that it may grant to others.
    pub admin_of: Vec<Oid>,
    /// Who granted each, unless that was the first superuser. No right depends on it.
    pub granted_by: BTreeMap<Oid, Oid>,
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

/// The terms on which one role has been granted to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Membership {
    pub grantor: Oid,
    pub is_admin: bool,
}

macro_rules! predefined {
    ($($(#[$doc:meta])* $variant:ident = $oid:literal, $name:literal;)+) => {
        /// The roles that are stored nowhere, with the OIDs that they have in PostgreSQL.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Predefined {
            $($(#[$doc])* $variant = $oid,)+
        }

        impl Predefined {
            const NAMED: &[(Self, &str)] = &[$((Self::$variant, $name)),+];

            pub fn of(role: Oid) -> Option<Self> {
                match role {
                    $($oid => Some(Self::$variant),)+
                    _ => None,
                }
            }
        }
    };
}

predefined! {
    /// Its one member is the owner of the session's database.
    DatabaseOwner = 6171, "pg_database_owner";
    ReadAllData = 6181, "pg_read_all_data";
    WriteAllData = 6182, "pg_write_all_data";
    /// A member of the next three.
    Monitor = 3373, "pg_monitor";
    ReadAllSettings = 3374, "pg_read_all_settings";
    ReadAllStats = 3375, "pg_read_all_stats";
    StatScanTables = 3377, "pg_stat_scan_tables";
    /// This and the next two give no right, since no statement reaches a node's files or programs.
    ReadServerFiles = 4569, "pg_read_server_files";
    WriteServerFiles = 4570, "pg_write_server_files";
    ExecuteServerProgram = 4571, "pg_execute_server_program";
    SignalBackend = 4200, "pg_signal_backend";
    Checkpoint = 4544, "pg_checkpoint";
}

static PREDEFINED: LazyLock<Vec<Role>> = LazyLock::new(|| {
    use Predefined::{Monitor, ReadAllSettings, ReadAllStats, StatScanTables};
    let of_monitor = [ReadAllSettings, ReadAllStats, StatScanTables].map(Predefined::oid);
    let role = |&(role, name): &(Predefined, &str)| Role {
        member_of: if role == Monitor { of_monitor.into() } else { Vec::new() },
        ..Role::new(role.oid(), name)
    };
    Predefined::NAMED.iter().map(role).collect()
});

impl Predefined {
    pub const fn oid(self) -> Oid {
        self as Oid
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
            creates_roles: false,
            replicates: false,
            bypasses_policies: false,
            password: None,
            valid_until: None,
            connection_limit: None,
            member_of: Vec::new(),
            admin_of: Vec::new(),
            granted_by: BTreeMap::new(),
        }
    }

    /// Its password, unless that has expired by this `timestamptz`.
    pub fn password_at(&self, time: i64) -> Option<&ScramVerifier> {
        self.password.as_ref().filter(|_| self.valid_until.is_none_or(|end| time <= end))
    }

    pub fn membership(&self, group: Oid) -> Option<Membership> {
        self.member_of.contains(&group).then(|| self.terms(group, self.admin_of.contains(&group)))
    }

    pub fn memberships(&self) -> impl Iterator<Item = (Oid, Membership)> {
        let admin_of = BTreeSet::from_iter(&self.admin_of);
        self.member_of.iter().map(move |it| (*it, self.terms(*it, admin_of.contains(it))))
    }

    fn terms(&self, group: Oid, is_admin: bool) -> Membership {
        Membership { grantor: self.granted_by.get(&group).copied().unwrap_or(SUPERUSER), is_admin }
    }

    /// The caller sees to it that this closes no cycle.
    pub fn set_membership(&mut self, group: Oid, terms: Option<Membership>) {
        self.member_of.retain(|other| *other != group);
        self.admin_of.retain(|other| *other != group);
        self.granted_by.remove(&group);
        if let Some(Membership { grantor, is_admin }) = terms {
            self.member_of.push(group);
            self.admin_of.extend(is_admin.then_some(group));
            self.granted_by.extend((grantor != SUPERUSER).then_some((group, grantor)));
        }
    }
}

impl Keyed for Role {
    type Memo = KnownGroups;

    fn oid(&self) -> Oid {
        self.oid
    }

    fn full_name(&self) -> (Oid, &str) {
        (0, &self.name)
    }
}

impl Directory {
    pub fn role(&self, oid: Oid) -> Option<&Role> {
        self.roles.with_oid(oid).or_else(|| PREDEFINED.iter().find(|role| role.oid == oid))
    }

    pub fn all_roles(&self) -> impl Iterator<Item = &Role> {
        self.roles.iter().chain(&*PREDEFINED)
    }

    pub fn role_named(&self, name: &str) -> Option<&Role> {
        self.roles.named(0, name).or_else(|| PREDEFINED.iter().find(|role| role.name == name))
    }

    pub fn is_superuser(&self, role: Oid) -> bool {
        self.role(role).is_some_and(|role| role.superuser)
    }

    pub fn manages_roles(&self, role: Oid) -> bool {
        self.role(role).is_some_and(|role| role.superuser || role.creates_roles)
    }

    /// Whether `role` is `group` or was granted it, directly or not.
    pub fn is_member(&self, role: Oid, group: Oid) -> bool {
        self.groups_of(role, false).contains(group)
    }

    /// Fails unless `role` may choose the members of `group`.
    pub fn require_right_to_grant(&self, role: Oid, group: Oid) -> Result<()> {
        let name = self.role(group).map_or("", |it| &it.name);
        let message = if self.is_superuser(group) && !self.is_superuser(role) {
            "permission denied to grant or revoke a superuser".to_owned()
        } else if self.manages_roles(role) || self.is_admin(role, group) {
            return Ok(());
        } else {
            format!("must have admin option on role \"{name}\"")
        };
        Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{message}"))
    }

    /// Fails if `group` can't be granted to `member`.
    pub fn require_no_cycle(&self, group: Oid, member: Oid) -> Result<()> {
        match (self.role(group), self.role(member)) {
            (Some(Role { name, .. }), Some(_)) if self.is_member(group, member) => Err(sql_error!(
                INVALID_GRANT_OPERATION,
                "role \"{name}\" would be a member of itself"
            )),
            _ => Ok(()),
        }
    }

    /// Whether `role` may grant `group` by an admin option, its own or one of its groups'.
    pub fn is_admin(&self, role: Oid, group: Oid) -> bool {
        let has_option = |found| self.role(found).is_some_and(|it| it.admin_of.contains(&group));
        self.is_superuser(role) || has_option(role) || self.groups_of(role, false).any(has_option)
    }

    /// Whether `role` may do all that `owner` may.
    pub fn acts_as(&self, role: Oid, owner: Oid) -> bool {
        role == owner || self.is_superuser(role) || self.groups_of(role, true).contains(owner)
    }

    pub fn has_power(&self, role: Oid, power: Predefined) -> bool {
        self.acts_as(role, power.oid())
    }
}
