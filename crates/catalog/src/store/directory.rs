//! The messages that store the records other than relations. `baton_format` has the rules for
//! changing them.

use std::collections::BTreeMap;

use baton_format::{Malformed, Stores, codes, message, oneof};
use baton_values::{Ctype, EnumType, Oid, Text};

use super::relations::{StoredCheck, StoredDeclared, StoredHeader, StoredText};
use crate::checked::Checked;
use crate::due::{Due, UpgradeStep};
use crate::postponed::Postponed;
use crate::{
    Acl, AclItem, Database, DefaultPrivileges, DefaultScope, Directory, Domain, Enum, Extension,
    FIRST_DATABASE, Membership, ObjectClass, Privileges, Role, RoleChange, Schema, ScramVerifier,
    Temporary,
};

pub type Settings = BTreeMap<DefaultScope, Vec<(String, String)>>;

/// Equal directories have the same on every node.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Digest(pub [u32; 2]);

impl Digest {
    pub fn of(directory: &Directory) -> Self {
        let stored = prost::Message::encode_to_vec(&StoredDirectory::store(directory));
        let settings = format!("{:?}", directory.settings);
        Self([&stored[..], settings.as_bytes()].map(baton_model::checksum))
    }
}

/// Its settings have a record of their own, which doesn't count towards this one's limit.
#[derive(Clone, prost::Message)]
pub struct StoredDirectory {
    #[prost(message, repeated, tag = 1)]
    pub schemas: Vec<StoredSchema>,
    #[prost(message, repeated, tag = 2)]
    pub enums: Vec<StoredEnum>,
    #[prost(message, repeated, tag = 3)]
    pub roles: Vec<StoredRole>,
    #[prost(message, repeated, tag = 4)]
    pub domains: Vec<StoredDomain>,
    #[prost(string, repeated, tag = 5)]
    pub overloaded: Vec<String>,
    #[prost(message, repeated, tag = 6)]
    pub databases: Vec<StoredDatabase>,
    #[prost(message, repeated, tag = 21)]
    pub extensions: Vec<StoredExtension>,
    #[prost(message, repeated, tag = 22)]
    pub event_triggers: Vec<super::routines::StoredEventTrigger>,
}

#[derive(Clone, prost::Message)]
pub struct StoredCtype {
    #[prost(bool, tag = 1)]
    has_unicode_letters: bool,
}

impl Stores<Ctype> for StoredCtype {
    fn store(ctype: &Ctype) -> Self {
        Self { has_unicode_letters: *ctype == Ctype::Utf8 }
    }

    fn load(self) -> Result<Ctype, Malformed> {
        Ok(if self.has_unicode_letters { Ctype::Utf8 } else { Ctype::C })
    }
}

impl Stores<Directory> for StoredDirectory {
    fn store(directory: &Directory) -> Self {
        let Directory {
            schemas,
            enums,
            roles,
            domains,
            overloaded,
            databases,
            settings: _,
            database: _,
            temporary: _,
            extensions,
            event_triggers,
        } = directory;
        Self {
            schemas: Stores::store(&**schemas),
            enums: Stores::store(&**enums),
            roles: Stores::store(&**roles),
            domains: Stores::store(&**domains),
            overloaded: Stores::store(overloaded),
            databases: Stores::store(databases),
            extensions: Stores::store(extensions),
            event_triggers: Stores::store(event_triggers),
        }
    }

    fn load(self) -> Result<Directory, Malformed> {
        Ok(Directory {
            schemas: Stores::<Vec<Schema>>::load(self.schemas)?.into(),
            enums: Stores::<Vec<Enum>>::load(self.enums)?.into(),
            roles: Stores::<Vec<Role>>::load(self.roles)?.into(),
            domains: Stores::<Vec<Domain>>::load(self.domains)?.into(),
            overloaded: self.overloaded.load()?,
            databases: self.databases.load()?,
            extensions: self.extensions.load()?,
            event_triggers: self.event_triggers.load()?,
            settings: Settings::new(),
            database: FIRST_DATABASE,
            temporary: None,
        })
    }
}

#[derive(Clone, prost::Message)]
pub struct StoredLabel {
    #[prost(sint64, tag = 1)]
    pub position: i64,
    #[prost(string, tag = 2)]
    pub label: String,
}

impl Stores<(i64, Text)> for StoredLabel {
    fn store((position, label): &(i64, Text)) -> Self {
        Self { position: *position, label: label.to_string() }
    }

    fn load(self) -> Result<(i64, Text), Malformed> {
        Ok((self.position, self.label.into()))
    }
}

#[derive(Clone, prost::Message)]
pub struct StoredScope {
    #[prost(uint32, optional, tag = 1)]
    pub role: Option<u32>,
    #[prost(bool, tag = 2)]
    pub in_database: bool,
    /// Earlier releases had only the first.
    #[prost(uint32, optional, tag = 3)]
    pub database: Option<u32>,
}

impl Stores<DefaultScope> for StoredScope {
    fn store(&DefaultScope { role, database }: &DefaultScope) -> Self {
        Self { role, in_database: database.is_some(), database }
    }

    fn load(self) -> Result<DefaultScope, Malformed> {
        let database = self.in_database.then(|| self.database.unwrap_or(FIRST_DATABASE));
        Ok(DefaultScope { role: self.role, database })
    }
}

impl Stores<Privileges> for u32 {
    fn store(privileges: &Privileges) -> Self {
        privileges.bits().into()
    }

    fn load(self) -> Result<Privileges, Malformed> {
        let known = self.try_into().ok().and_then(Privileges::from_bits);
        known.ok_or_else(|| Malformed::new("an unknown privilege"))
    }
}

impl Stores<Acl> for StoredAcl {
    fn store(acl: &Acl) -> Self {
        Stores::store(&Vec::from_iter(acl.items().copied()))
    }

    fn load(self) -> Result<Acl, Malformed> {
        Stores::<Vec<AclItem>>::load(self).map(Acl::from_iter)
    }
}

codes! {
    ObjectClass { Tables = 0, Sequences = 1, Routines = 2 }
    UpgradeStep { UniqueIndexes = 0, Indexes = 1, Values = 2, Retry = 3, UniqueValues = 4 }
}

message! {
    StoredSchema for Schema {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] name: String,
        #[prost(uint32, tag = 3)] owner: u32,
        #[prost(message, required, tag = 4)] acl: StoredAcl,
        #[prost(string, optional, tag = 5)] comment: Option<String>,
    }
    StoredEnum for Enum {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(uint32, tag = 2)] schema: u32,
        #[prost(uint32, tag = 3)] owner: u32,
        #[prost(message, required, tag = 4)] definition: StoredEnumType,
        #[prost(string, optional, tag = 5)] comment: Option<String>,
    }
    StoredEnumType for EnumType {
        #[prost(string, tag = 1)] name: String,
        #[prost(message, repeated, tag = 2)] labels: Vec<StoredLabel>,
    }
    StoredDomain for Domain {
        #[prost(message, required, tag = 1)] header: StoredHeader,
        #[prost(message, required, tag = 2)] base: StoredDeclared,
        #[prost(uint32, optional, tag = 3)] collation: Option<u32>,
        #[prost(bool, tag = 4)] not_null: bool,
        #[prost(message, optional, tag = 5)] default: Option<StoredText>,
        #[prost(message, repeated, tag = 6)] checks: Vec<StoredCheck>,
    }
    StoredExtension for Extension {
        #[prost(message, required, tag = 1)] header: StoredHeader,
    }
    StoredRole for Role {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] name: String,
        #[prost(bool, tag = 3)] superuser: bool,
        #[prost(bool, tag = 4)] login: bool,
        #[prost(bool, tag = 5)] inherit: bool,
        #[prost(message, optional, tag = 6)] password: Option<StoredVerifier>,
        #[prost(uint32, repeated, tag = 7)] member_of: Vec<u32>,
        #[prost(bool, tag = 8)] creates_databases: bool,
        #[prost(bool, tag = 9)] bypasses_policies: bool,
        #[prost(bool, tag = 10)] creates_roles: bool,
        #[prost(bool, tag = 11)] replicates: bool,
        #[prost(sint64, optional, tag = 12)] valid_until: Option<i64>,
        #[prost(uint32, optional, tag = 13)] connection_limit: Option<u32>,
        #[prost(uint32, repeated, tag = 14)] admin_of: Vec<u32>,
        #[prost(message, repeated, tag = 15)] granted_by: Vec<StoredGrantor>,
    }
    StoredGrantor for (Oid, Oid) [(group, grantor)] {
        #[prost(uint32, tag = 1)] group: u32,
        #[prost(uint32, tag = 2)] grantor: u32,
    }
    StoredMembership for Membership {
        #[prost(uint32, tag = 1)] grantor: u32,
        #[prost(bool, tag = 2)] is_admin: bool,
    }
    StoredVerifier for ScramVerifier {
        #[prost(uint32, tag = 1)] iterations: u32,
        #[prost(bytes, tag = 2)] salt: Vec<u8>,
        #[prost(bytes, tag = 3)] stored_key: Vec<u8>,
        #[prost(bytes, tag = 4)] server_key: Vec<u8>,
    }
    StoredAcl for Vec<AclItem> [grants] {
        #[prost(message, repeated, tag = 1)] grants: Vec<StoredGrant>,
    }
    StoredGrant for AclItem {
        #[prost(uint32, tag = 1)] grantee: u32,
        #[prost(uint32, tag = 2)] privileges: u32,
        #[prost(uint32, tag = 3)] options: u32,
        #[prost(uint32, optional, tag = 4)] grantor: Option<u32>,
        #[prost(uint64, optional, tag = 5)] column: Option<u64>,
    }

    StoredDefaults for Vec<DefaultPrivileges> [defaults] {
        #[prost(message, repeated, tag = 1)] defaults: Vec<StoredDefault>,
    }
    StoredDefault for DefaultPrivileges {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(uint32, tag = 2)] creator: u32,
        #[prost(uint32, optional, tag = 3)] schema: Option<u32>,
        #[prost(uint32, tag = 4)] class: u32,
        #[prost(message, required, tag = 5)] acl: StoredAcl,
    }

    StoredSettings for Settings [scopes] {
        #[prost(message, repeated, tag = 1)] scopes: Vec<StoredScopedSettings>,
    }
    StoredScopedSettings for (DefaultScope, Vec<(String, String)>) [(scope, settings)] {
        #[prost(message, required, tag = 1)] scope: StoredScope,
        #[prost(message, repeated, tag = 2)] settings: Vec<StoredSetting>,
    }
    StoredDatabase for Database {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] name: String,
        #[prost(uint32, tag = 3)] owner: u32,
        #[prost(message, required, tag = 4)] acl: StoredAcl,
        #[prost(string, optional, tag = 5)] comment: Option<String>,
        #[prost(bool, tag = 6)] is_template: bool,
        #[prost(bool, tag = 7)] allows_connections: bool,
        #[prost(uint32, optional, tag = 8)] connection_limit: Option<u32>,
        #[prost(message, required, tag = 9)] ctype: StoredCtype,
    }

    StoredDatabaseChange for (Oid, Option<Database>) [(oid, new)] {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(message, optional, tag = 2)] new: Option<StoredDatabase>,
    }

    StoredTemporary for Temporary {
        #[prost(uint64, tag = 1)] session: u64,
        #[prost(uint32, tag = 2)] database: u32,
        #[prost(uint32, tag = 3)] schema: u32,
        #[prost(bool, tag = 4)] is_resumable: bool,
        #[prost(uint32, repeated, tag = 5)] dropped_at_commit: Vec<u32>,
        #[prost(uint32, repeated, tag = 6)] emptied_at_commit: Vec<u32>,
        #[prost(uint32, repeated, tag = 7)] runs: Vec<u32>,
    }
    StoredSetting for (String, String) [(name, value)] {
        #[prost(string, tag = 1)] name: String,
        #[prost(string, tag = 2)] value: String,
    }

    StoredChecked for Checked {
        #[prost(uint32, tag = 1)] first_new: u32,
        #[prost(uint32, repeated, tag = 2)] older: Vec<u32>,
    }
    StoredDue for Due {
        #[prost(uint32, tag = 1)] table: u32,
        #[prost(uint32, tag = 2)] step: u32,
        #[prost(bool, tag = 3)] predates_0_5: bool,
    }

    StoredPostponed for Postponed {
        #[prost(message, required, tag = 1)] roles: StoredRoleChanges,
        #[prost(message, repeated, tag = 2)] enums: Vec<StoredEnumChange>,
        #[prost(message, repeated, tag = 3)] schemas: Vec<StoredSchemaChange>,
        #[prost(message, repeated, tag = 4)] domains: Vec<StoredDomainChange>,
        #[prost(string, repeated, tag = 5)] overloaded: Vec<String>,
        #[prost(message, repeated, tag = 6)] databases: Vec<StoredDatabaseChange>,
    }
    StoredRoleChanges for Vec<RoleChange> [changes] {
        #[prost(message, repeated, tag = 1)] changes: Vec<StoredRoleChange>,
    }
    StoredEnumChange for (Oid, Option<Enum>) [(oid, new)] {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(message, optional, tag = 2)] new: Option<StoredEnum>,
    }
    StoredDomainChange for (Oid, Option<Domain>) [(oid, new)] {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(message, optional, tag = 2)] new: Option<StoredDomain>,
    }
    StoredSchemaChange for (Oid, Option<Schema>) [(oid, new)] {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(message, optional, tag = 2)] new: Option<StoredSchema>,
    }
    StoredSettingChange for (String, Option<String>) [(name, value)] {
        #[prost(string, tag = 1)] name: String,
        #[prost(string, optional, tag = 2)] value: Option<String>,
    }
}

oneof! {
    StoredRoleChange in role_change for RoleChange {
        1 => Password [RoleChange::Password(role, verifier)] {
            #[prost(uint32, tag = 1)] role: u32,
            #[prost(message, optional, tag = 2)] verifier: Option<StoredVerifier>,
        }
        2 => Settings [RoleChange::Settings(scope, changes)] {
            #[prost(message, required, tag = 1)] scope: StoredScope,
            #[prost(message, repeated, tag = 2)] changes: Vec<StoredSettingChange>,
        }
        3 => Defaults [RoleChange::DefaultPrivileges { blank, grantees, privileges, revoke, options }] {
            #[prost(message, required, tag = 1)] blank: StoredDefault,
            #[prost(uint32, repeated, tag = 2)] grantees: Vec<u32>,
            #[prost(uint32, tag = 3)] privileges: u32,
            #[prost(bool, tag = 4)] revoke: bool,
            #[prost(uint32, tag = 5)] options: u32,
        }
        4 => Member [RoleChange::Membership { member, group, terms, was_member, admin }] {
            #[prost(uint32, tag = 1)] member: u32,
            #[prost(uint32, tag = 2)] group: u32,
            #[prost(message, optional, tag = 3)] terms: Option<StoredMembership>,
            #[prost(bool, tag = 4)] was_member: bool,
            #[prost(uint32, tag = 5)] admin: u32,
        }
    }
}
