//! `REASSIGN OWNED` and `DROP OWNED`, which clear the session's database of what ties it to some roles.
//!
//! Each object is looked at again once it is locked, since it may have got another owner meanwhile. Another
//! session's temporary objects are left to end with it.

use std::rc::Rc;

use baton_catalog::{
    Acl, Database, DefaultPrivileges, Directory, Header, Privileges, Relation, RoleChange, Routine,
    Schema, Table,
};
use baton_model::HashSet;
use baton_syntax::{Disposal, Grant, GrantTarget};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Result, sql_error};

use super::drop::Dropping;
use super::grant::change::Change;
use super::grant::targets;
use super::{Env, database, extension, resolve, role, routine, types};

const LOCK: TableLock = TableLock::AccessExclusive;

pub(super) async fn run(env: &Env, names: &[String], disposal: &Disposal) -> Result<()> {
    let heir = if let Disposal::Reassign { to } = disposal { Some(to) } else { None };
    let find = || names.iter().chain(heir).map(|name| usable(env, name)).collect();
    let pin = async |roles: &Vec<Oid>| resolve::pin(env, roles.clone()).await;
    let mut roles = resolve::locked(env, find, pin).await?;
    let heir = heir.and_then(|_| roles.pop());
    if let Some(at) = roles.iter().position(|it| role::is_of_system(*it)) {
        return Err(sql_error!(
            DEPENDENT_OBJECTS_STILL_EXIST,
            "the objects of role {} are required by the database system",
            names[at]
        ));
    }
    Box::pin(super::publication::dispose(env, &roles, heir)).await?;
    let owners = Owners { env, roles: roles.into_iter().collect() };
    match (heir, disposal) {
        (Some(heir), _) => owners.reassign(heir).await,
        (None, _) => {
            owners.drop_objects(matches!(disposal, Disposal::Drop { cascade: true })).await?;
            owners.leave_policies().await?;
            owners.revoke_all().await
        }
    }
}

fn usable(env: &Env, name: &str) -> Result<Oid> {
    let role = role::resolve(env, name)?;
    match env.access.directory().acts_as(env.access.role(), role) {
        true => Ok(role),
        false => Err(sql_error!(INSUFFICIENT_PRIVILEGE, "must have the rights of role {name}")),
    }
}

/// The enums and the domains, each with its schema and its owner.
fn directory_types(directory: &Directory) -> impl Iterator<Item = Header> {
    let enums = directory.enums.iter().map(|it| Header::new(it.oid, it.schema, "", it.owner));
    enums.chain(directory.domains.iter().map(|it| it.header.clone()))
}

struct Owners<'e> {
    env: &'e Env,
    roles: HashSet<Oid>,
}

impl Owners<'_> {
    fn own(&self, object: &Header) -> bool {
        self.roles.contains(&object.owner) && !self.env.access.is_anothers_temporary(object)
    }

    /// Locks their relations, and says of each whether it is a table. Together the definitions may be far larger
    /// than the node's memory, so none is kept.
    async fn relations(&self) -> Result<Vec<(Oid, bool)>> {
        let mut found = Vec::new();
        for oid in super::relations_where(self.env, |it| self.own(it)).await? {
            let own = self.relation(oid).await?;
            found.extend(own.map(|it| (oid, matches!(it, Relation::Table(_)))));
        }
        Ok(found)
    }

    async fn relation(&self, oid: Oid) -> Result<Option<Relation>> {
        self.env.pace().await?;
        Ok(self.env.access.by_oid(oid, LOCK, Wait::Block).await?.filter(|it| self.own(it)))
    }

    /// Likewise for those of their routines that pass a test.
    async fn routines(&self, test: impl Fn(&Routine) -> bool) -> Result<Vec<Oid>> {
        let (listed, mut found) = (self.env.access.list(Sight::Latest).await?, Vec::new());
        for listed in listed.routines.iter().filter(|it| self.own(it)) {
            found.extend(self.routine(listed.oid).await?.filter(&test).map(|it| it.oid));
        }
        Ok(found)
    }

    async fn routine(&self, oid: Oid) -> Result<Option<Routine>> {
        self.env.pace().await?;
        Ok(routine::held(self.env, oid).await?.filter(|it| self.own(it)))
    }

    /// Seizes their objects among those that `list` finds in the directory.
    async fn seize(&self, list: impl Fn(&Directory) -> Vec<Header>) -> Result<Vec<Header>> {
        let find = || {
            let mut all = list(&self.env.access.directory());
            all.retain(|it| self.own(it));
            Ok(all)
        };
        let seize = async |found: &Vec<Header>| {
            for object in found {
                self.env.pace().await?;
                self.env.access.seize(object.oid).await?;
            }
            Ok(())
        };
        resolve::locked(self.env, find, seize).await
    }

    async fn types(&self) -> Result<Vec<Header>> {
        self.seize(|it| directory_types(it).collect()).await
    }

    async fn extensions(&self) -> Result<Vec<Header>> {
        self.seize(|it| it.extensions.iter().map(|it| it.header.clone()).collect()).await
    }

    async fn schemas(&self) -> Result<Vec<Header>> {
        let header = |it: &Schema| Header::new(it.oid, 0, &it.name, it.owner);
        self.seize(|it| it.schemas.iter().map(header).collect()).await
    }

    fn have_event_triggers(&self) -> bool {
        self.env.access.directory().event_triggers.iter().any(|it| self.roles.contains(&it.owner))
    }

    async fn reassign(&self, heir: Oid) -> Result<()> {
        let (env, access) = (self.env, &self.env.access);
        let give = |header: &mut Header| header.acl.change_owner(&mut header.owner, heir);
        for Header { oid, .. } in self.schemas().await? {
            env.pace().await?;
            access.require_on_database(Privileges::CREATE)?;
            let mut schema = access.directory().schema(oid).expect("it is seized").clone();
            schema.acl.change_owner(&mut schema.owner, heir);
            access.set_schema(oid, Some(schema)).await?;
        }
        for (oid, _) in self.relations().await? {
            let Some(mut relation) = self.relation(oid).await? else { continue };
            give(relation.header_mut());
            access.save(relation).await?;
        }
        for oid in self.routines(|_| true).await? {
            let Some(old) = self.routine(oid).await? else { continue };
            super::rename::require_right_to_give(env, heir, old.owner, Some(old.schema))?;
            let mut new = old.clone();
            give(&mut new.header);
            access.save_routine(Some(&old), new).await?;
        }
        for Header { oid, .. } in self.types().await? {
            env.pace().await?;
            types::change_header(env, oid, give).await?;
        }
        for mut header in self.extensions().await? {
            give(&mut header);
            extension::store(env, header.oid, Some(baton_catalog::Extension { header })).await?;
        }
        for listed in
            access.directory().databases.iter().filter(|it| self.roles.contains(&it.owner))
        {
            database::require_creator(env, "change owner of database")?;
            role::require_stored(heir)?;
            let mut it = database::to_change(env, &listed.name).await?;
            if self.roles.contains(&it.owner) {
                it.acl.change_owner(&mut it.owner, heir);
                database::save(env, it).await?;
            }
        }
        if !self.have_event_triggers() {
            return Ok(());
        } else if !access.directory().is_superuser(heir) {
            let message = "the owner of an event trigger must be a superuser";
            return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{message}"));
        }
        let give = |directory: &mut Directory| {
            let own =
                directory.event_triggers.iter_mut().filter(|it| self.roles.contains(&it.owner));
            own.for_each(|trigger| trigger.owner = heir);
            Ok(())
        };
        access.change_directory(give).await
    }

    async fn drop_objects(&self, cascade: bool) -> Result<()> {
        let env = self.env;
        let (schemas, extensions) = (self.schemas().await?, self.extensions().await?);
        let (mut relations, types) = (self.relations().await?, self.types().await?);
        let routines = self.routines(|it| it.extension.is_none()).await?;
        if self.have_event_triggers() {
            let remove = |it: &mut Directory| {
                it.event_triggers.retain(|trigger| !self.roles.contains(&trigger.owner));
                Ok(())
            };
            env.access.change_directory(remove).await?;
        }
        let oids = relations.iter().map(|it| it.0).chain(routines.iter().copied());
        let listed = Rc::new(oids.chain(types.iter().map(|it| it.oid)).collect());
        let dropping = || Dropping::new("the roles' objects".to_owned(), cascade).among(&listed);
        // Tables go first, and take their identity sequences with them.
        relations.sort_by_key(|(_, is_table)| !is_table);
        for (oid, _) in relations {
            env.pace().await?;
            dropping().remove(env, oid).await?;
        }
        for oid in routines {
            env.pace().await?;
            dropping().routine(env, oid).await?;
        }
        for Header { oid, .. } in types {
            env.pace().await?;
            dropping().directory_type(env, oid).await?;
        }
        for Header { oid, .. } in extensions {
            extension::remove(env, oid, &dropping()).await?;
        }
        for Header { name, .. } in schemas {
            env.pace().await?;
            dropping().schema(env, &name).await??;
        }
        Ok(())
    }

    /// A policy that is for nobody else goes.
    async fn leave_policies(&self) -> Result<()> {
        let names_one = |it: &Relation| {
            it.policies().iter().flat_map(|it| &it.roles).any(|role| self.roles.contains(role))
                && !self.env.access.is_anothers_temporary(it)
        };
        // Else a role could free itself of a restrictive policy, which PostgreSQL lets it do.
        for relation in super::owned_relations(self.env, LOCK, names_one).await? {
            let Relation::Table(table) = relation else { continue };
            self.env.pace().await?;
            let mut table = Table::clone(&table);
            table.security.policies.retain_mut(|policy| {
                policy.roles.retain(|role| !self.roles.contains(role));
                !policy.roles.is_empty()
            });
            self.env.access.save(table).await?;
        }
        Ok(())
    }

    /// Like a `REVOKE ALL ... CASCADE`, this takes back only what the session's role could have granted.
    async fn revoke_all(&self) -> Result<()> {
        let (env, access) = (self.env, &self.env.access);
        let grant = Grant {
            revoke: true,
            privileges: None,
            on_columns: Vec::new(),
            target: GrantTarget::Relations(Vec::new()),
            grantees: Vec::new(),
            has_option: false,
            grantor: None,
            cascade: true,
        };
        let mut grantees = Vec::from_iter(self.roles.iter().copied());
        grantees.sort_unstable();
        let change = Change { env, grant: &grant, grantees: &grantees };
        let names_one = |owner: Oid, acl: &Acl| {
            !self.roles.contains(&owner) && acl.names_any(|role| self.roles.contains(&role))
        };
        let is_granted =
            |it: &Header| names_one(it.owner, &it.acl) && !access.is_anothers_temporary(it);
        for relation in targets::relations(env, |it| is_granted(it)).await? {
            change.relation(relation).await?;
        }
        for routine in targets::routines(env, |it| is_granted(it)).await? {
            change.routine(routine).await?;
        }
        let directory = access.directory();
        for Schema { name, owner, acl, oid, .. } in &directory.schemas {
            if names_one(*owner, acl) {
                change.schema(targets::schema(env, name).await?).await?;
                if *oid == baton_catalog::PG_CATALOG && directory.is_superuser(access.role()) {
                    change.system_tables().await?;
                }
            }
        }
        for Database { name, owner, acl, .. } in &directory.databases {
            if names_one(*owner, acl) {
                change.database(targets::database(env, name).await?).await?;
            }
        }
        for default in access.default_privileges().await? {
            if self.roles.contains(&default.creator) {
                self.forget(default).await?;
            } else if names_one(default.creator, &default.acl) {
                change.future(default.creator, default.schema, default.class).await?;
            }
        }
        Ok(())
    }

    /// Default privileges that are those of a blank entry are not kept.
    async fn forget(&self, default: DefaultPrivileges) -> Result<()> {
        let acl = default.schema.map_or_else(|| default.class.initial_acl(), |_| Acl::default());
        let blank = DefaultPrivileges { acl, ..default.clone() };
        for (list, revoke) in [(&default.acl, true), (&blank.acl, false)] {
            for item in list.on(None) {
                self.env.pace().await?;
                let change = RoleChange::DefaultPrivileges {
                    blank: blank.clone(),
                    grantees: vec![item.grantee],
                    privileges: item.privileges,
                    options: item.options,
                    revoke,
                };
                self.env.access.change_role(change).await?;
            }
        }
        Ok(())
    }
}
