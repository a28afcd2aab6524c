//! `GRANT` and `REVOKE`. Only an object's owner may do either.

use baton_catalog::{
    Acl, DefaultPrivileges, Named, PG_CATALOG, PUBLIC_ROLE, Privileges, Relation, RoleChange,
    Routine,
};
use baton_model::Level;
use baton_syntax::{Grant, GrantTarget, Name};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Result, SqlError, SqlState, sql_error};

use super::{
    Env, database, directory, find_owned, no_relation, no_schema, owned_relations, require_owner,
    resolve, role, routine,
};

/// It keeps out other DDL, and nobody else. Others' next statements see the change.
const LOCK: TableLock = TableLock::ShareUpdateExclusive;

/// The roles and the schemas that a statement names.
#[derive(Default, PartialEq)]
struct Parties {
    grantees: Vec<Oid>,
    creators: Vec<Oid>,
    schemas: Vec<Oid>,
}

impl Parties {
    fn find(env: &Env, grant: &Grant) -> Result<Self> {
        let (mut parties, directory) = (Self::default(), env.access.directory());
        for name in &grant.grantees {
            let grantee = if name == "public" { PUBLIC_ROLE } else { role::resolve(env, name)? };
            parties.grantees.push(grantee);
        }
        match &grant.target {
            GrantTarget::AllIn { schemas, .. }
            | GrantTarget::RoutinesIn { schemas, .. }
            | GrantTarget::Future { schemas, .. } => {
                for name in schemas {
                    let schema = directory.schema_named(name).ok_or_else(|| no_schema(name))?;
                    parties.schemas.push(schema.oid);
                }
                // Nearly all of those are open to everybody, so a grant is let pass.
                if grant.revoke
                    && parties.schemas.iter().copied().any(baton_catalog::Schema::is_system)
                    && !matches!(grant.target, GrantTarget::Future { .. })
                    && (!parties.covers_system_tables(env, &grant.target)
                        || parties.grantees.contains(&PUBLIC_ROLE))
                {
                    return Err(SqlError::unsupported("revoking privileges on built-in objects"));
                }
            }
            GrantTarget::Schemas(names) => {
                for name in names {
                    parties.schemas.push(directory::owned_schema(env, name)?.oid);
                }
            }
            _ => {}
        }
        if let GrantTarget::Future { creators, .. } = &grant.target {
            for name in creators {
                let creator = role::resolve(env, name)?;
                require_owner(env, creator, "the objects of role", name)?;
                parties.creators.push(creator);
            }
        }
        for list in [&mut parties.grantees, &mut parties.creators, &mut parties.schemas] {
            let mut seen = baton_model::HashSet::default();
            list.retain(|oid| seen.insert(*oid));
        }
        Ok(parties)
    }

    /// Takes every lock that the statement needs, since a role may be renamed during any wait.
    async fn lock(&self, env: &Env, grant: &Grant) -> Result<()> {
        let target = &grant.target;
        resolve::pin(env, [&self.grantees[..], &self.creators, &self.schemas].concat()).await?;
        match target {
            GrantTarget::Schemas(_) => {
                resolve::hold(env, self.schemas.iter().copied()).await?;
                resolve::lock_directory_if_superuser(env).await
            }
            GrantTarget::Future { .. } => resolve::lock_directory_if_superuser(env).await,
            GrantTarget::Databases(names) => {
                for name in names {
                    env.pace().await?;
                    database::to_change(env, name).await?;
                }
                Ok(())
            }
            GrantTarget::Routines(_) | GrantTarget::RoutinesIn { .. } => {
                self.routines(env, target).await.map(drop)
            }
            _ => {
                self.relations(env, grant).await?;
                if self.covers_authid(env, grant).await? {
                    resolve::hold(env, [PG_CATALOG]).await?;
                    resolve::lock_directory_if_superuser(env).await?;
                }
                Ok(())
            }
        }
    }

    fn covers_system_tables(&self, env: &Env, target: &GrantTarget) -> bool {
        matches!(target, GrantTarget::AllIn { sequences: false, .. })
            && self.schemas.contains(&PG_CATALOG)
            && may_change_system_tables(env)
    }

    /// That is the only system table which is not open to everybody.
    async fn covers_authid(&self, env: &Env, grant: &Grant) -> Result<bool> {
        if let GrantTarget::Relations(names) = &grant.target {
            for name in names {
                if closes_authid(env, grant, name).await? {
                    return Ok(true);
                }
            }
        }
        Ok(self.covers_system_tables(env, &grant.target))
    }

    /// Holds the names of the routines whose privileges change.
    async fn routines(&self, env: &Env, target: &GrantTarget) -> Result<Vec<Routine>> {
        let mut routines = Vec::new();
        match target {
            GrantTarget::Routines(signatures) => {
                for signature in signatures {
                    env.pace().await?;
                    routines.push(Box::pin(routine::owned(env, signature)).await?);
                }
            }
            GrantTarget::RoutinesIn { kind, .. } => {
                let own = |it: &Routine| require_owner(env, it.owner, it.kind(), &it.name);
                let test = |it: &Routine| self.schemas.contains(&it.schema) && kind.covers(it);
                for listed in
                    env.access.list(Sight::Latest).await?.routines.iter().filter(|it| test(it))
                {
                    own(listed)?;
                    routines.extend(routine::held(env, listed.oid).await?.filter(test));
                }
                routines.iter().try_for_each(own)?;
            }
            _ => {}
        }
        Ok(routines)
    }

    /// Locks the relations whose privileges change.
    async fn relations(&self, env: &Env, grant: &Grant) -> Result<Vec<Relation>> {
        let mut relations = Vec::new();
        match &grant.target {
            GrantTarget::Relations(names) => {
                for name in names {
                    env.pace().await?;
                    if closes_authid(env, grant, name).await? {
                        continue;
                    }
                    match find_owned(env, name, LOCK).await?.ok_or_else(|| no_relation(name))? {
                        Named::Relation(Relation::Composite(_)) => {
                            return Err(super::wrong_kind(name, baton_syntax::Kind::Table));
                        }
                        Named::Relation(relation) => relations.push(relation),
                        Named::Index(..) => {
                            return Err(sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is an index"));
                        }
                    }
                }
            }
            GrantTarget::AllIn { sequences, .. } => {
                let test = |it: &Relation| {
                    self.schemas.contains(&it.schema)
                        && matches!(it, Relation::Sequence(_)) == *sequences
                        && !matches!(it, Relation::Composite(_))
                };
                relations = owned_relations(env, LOCK, test).await?;
            }
            _ => {}
        }
        Ok(relations)
    }
}

/// They store no privileges, so their schema keeps the right to read them all. Release 0.7 would
/// show that as the schema's own, which `pg_dump` can't read.
fn may_change_system_tables(env: &Env) -> bool {
    env.access.directory().is_superuser(env.access.role())
        && env.service.life.view().level >= Level::SECOND
}

async fn closes_authid(env: &Env, grant: &Grant, name: &Name) -> Result<bool> {
    if !(grant.revoke && name.name == "pg_authid" && may_change_system_tables(env)) {
        return Ok(false);
    }
    let named = env.access.find(name.qualifier(), &name.name, LOCK, Wait::Block).await?;
    Ok(matches!(named, Some(Named::Relation(Relation::Virtual(_)))))
}

pub(super) async fn run(env: &Env, grant: &Grant) -> Result<()> {
    if let GrantTarget::Roles(groups) = &grant.target {
        return role::set_memberships(env, groups, &grant.grantees, !grant.revoke).await;
    }
    let lock = async |parties: &Parties| parties.lock(env, grant).await;
    let parties = resolve::locked(env, || Parties::find(env, grant), lock).await?;
    let grantees = &parties.grantees;
    match &grant.target {
        GrantTarget::Relations(_) | GrantTarget::AllIn { .. } => {
            for mut relation in parties.relations(env, grant).await? {
                env.pace().await?;
                let all = match relation {
                    Relation::Sequence(_) => Privileges::ALL_ON_SEQUENCE,
                    _ => Privileges::ALL_ON_TABLE,
                };
                let header = relation.header_mut();
                apply(grant, grantees, all, header.owner, &mut header.acl)?;
                env.access.save(relation).await?;
            }
            if parties.covers_authid(env, grant).await?
                && grant.privileges.is_none_or(|it| it.contains(Privileges::SELECT))
            {
                directory::change_schema(env, "pg_catalog", |it| {
                    it.acl.change(it.owner, grantees, Privileges::SELECT, grant.revoke);
                    // A revoke from everybody is refused, so nothing could take this back.
                    it.acl.revoke(PUBLIC_ROLE, Privileges::SELECT);
                })
                .await?;
            }
        }
        GrantTarget::Routines(_) | GrantTarget::RoutinesIn { .. } => {
            for old in parties.routines(env, &grant.target).await? {
                env.pace().await?;
                let mut new = old.clone();
                apply(grant, grantees, Privileges::EXECUTE, old.owner, &mut new.header.acl)?;
                env.access.save_routine(Some(&old), new).await?;
            }
        }
        GrantTarget::Schemas(names) => {
            for name in names {
                env.pace().await?;
                let mut applied = Ok(());
                directory::change_schema(env, name, |it| {
                    applied =
                        apply(grant, grantees, Privileges::ALL_ON_SCHEMA, it.owner, &mut it.acl);
                })
                .await?;
                applied?;
            }
        }
        GrantTarget::Future { class, .. } => {
            let scopes: Vec<_> = parties.schemas.iter().copied().map(Some).collect();
            for &creator in &parties.creators {
                for &schema in if scopes.is_empty() { &[None] } else { &scopes[..] } {
                    env.pace().await?;
                    let acl = schema.map_or_else(|| class.initial_acl(), |_| Acl::default());
                    let oid = env.access.new_oid().await?;
                    let blank = DefaultPrivileges { oid, creator, schema, class: *class, acl };
                    env.access.change_role(of_future(grant, grantees, blank)?).await?;
                }
            }
        }
        GrantTarget::Databases(names) => {
            for name in names {
                env.pace().await?;
                let mut it = database::to_change(env, name).await?;
                apply(grant, grantees, Privileges::ALL_ON_DATABASE, it.owner, &mut it.acl)?;
                database::save(env, it).await?;
            }
        }
        GrantTarget::Roles(_) => unreachable!("it was dealt with above"),
    }
    Ok(())
}

fn of_future(grant: &Grant, grantees: &[Oid], blank: DefaultPrivileges) -> Result<RoleChange> {
    let all = blank.class.all_privileges();
    let (privileges, revoke) = (check(grant, grantees, all, blank.creator)?, grant.revoke);
    Ok(RoleChange::DefaultPrivileges { blank, grantees: grantees.to_vec(), privileges, revoke })
}

/// The privileges that the statement is about. `all` is every one that this kind of object has.
fn check(grant: &Grant, grantees: &[Oid], all: Privileges, owner: Oid) -> Result<Privileges> {
    let privileges = grant.privileges.unwrap_or(all);
    if let Some((name, _)) = (privileges - all).iter_names().next() {
        let message = format!("invalid privilege type {name} for this object");
        return Err(SqlError::new(SqlState::INVALID_GRANT_OPERATION, message));
    }
    if grant.revoke && grantees.contains(&owner) {
        return Err(SqlError::unsupported("revoking a privilege from the owner"));
    }
    Ok(privileges)
}

fn apply(
    grant: &Grant,
    grantees: &[Oid],
    all: Privileges,
    owner: Oid,
    acl: &mut Acl,
) -> Result<()> {
    acl.change(owner, grantees, check(grant, grantees, all, owner)?, grant.revoke);
    Ok(())
}
