//! `GRANT` and `REVOKE` of privileges. An object's owner may do either, and so may whoever has the grant option.

pub(super) mod change;
pub(super) mod targets;

use baton_catalog::{
    Acl, DefaultPrivileges, Named, ObjectClass, PG_CATALOG, PUBLIC_ROLE, Privileges, Relation,
    RoleChange, Routine,
};
use baton_syntax::{Grant, GrantTarget, Name};
use baton_transactions::Wait;
use baton_values::{Oid, Result, SqlError, sql_error};

use self::change::{Change, Target};
use self::targets::LOCK;
use super::{Env, directory, membership, no_schema, require_owner, resolve, role};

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
        if let Some(name) = &grant.grantor
            && role::resolve(env, name)? != env.access.role()
        {
            return Err(sql_error!(FEATURE_NOT_SUPPORTED, "grantor must be current user"));
        }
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
                    parties.schemas.push(directory::lasting_schema(env, name)?.oid);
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
            GrantTarget::Schemas(names) => {
                for name in names {
                    env.pace().await?;
                    targets::schema(env, name).await?;
                }
                resolve::lock_directory_if_superuser(env).await
            }
            GrantTarget::Future { .. } => resolve::lock_directory_if_superuser(env).await,
            GrantTarget::Databases(names) => {
                for name in names {
                    env.pace().await?;
                    targets::database(env, name).await?;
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

    async fn routines(&self, env: &Env, target: &GrantTarget) -> Result<Vec<Target<Routine>>> {
        let mut routines = Vec::new();
        match target {
            GrantTarget::Routines(signatures) => {
                for signature in signatures {
                    env.pace().await?;
                    routines.push(targets::routine(env, signature).await?);
                }
            }
            GrantTarget::RoutinesIn { kind, .. } => {
                let test = |it: &Routine| self.schemas.contains(&it.schema) && kind.covers(it);
                routines = targets::routines(env, test).await?;
            }
            _ => {}
        }
        Ok(routines)
    }

    async fn relations(&self, env: &Env, grant: &Grant) -> Result<Vec<Target<Relation>>> {
        let mut relations = Vec::new();
        match &grant.target {
            GrantTarget::Relations(names) => {
                for name in names {
                    env.pace().await?;
                    if !closes_authid(env, grant, name).await? {
                        relations.push(targets::relation(env, name).await?);
                    }
                }
            }
            GrantTarget::AllIn { sequences, .. } => {
                let test = |it: &Relation| {
                    self.schemas.contains(&it.schema)
                        && matches!(it, Relation::Sequence(_)) == *sequences
                        && !matches!(it, Relation::Composite(_))
                };
                relations = targets::relations(env, test).await?;
            }
            _ => {}
        }
        Ok(relations)
    }
}

/// They store no privileges, so their schema keeps the right to read them all.
fn may_change_system_tables(env: &Env) -> bool {
    env.access.directory().is_superuser(env.access.role())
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
        return membership::run(env, groups, grant).await;
    }
    let lock = async |parties: &Parties| parties.lock(env, grant).await;
    let parties = resolve::locked(env, || Parties::find(env, grant), lock).await?;
    let change = Change { env, grant, grantees: &parties.grantees };
    match &grant.target {
        GrantTarget::Relations(_) | GrantTarget::AllIn { .. } => {
            for relation in parties.relations(env, grant).await? {
                change.relation(relation).await?;
            }
            if parties.covers_authid(env, grant).await? {
                change.system_tables().await?;
            }
        }
        GrantTarget::Routines(_) | GrantTarget::RoutinesIn { .. } => {
            for routine in parties.routines(env, &grant.target).await? {
                change.routine(routine).await?;
            }
        }
        GrantTarget::Schemas(names) => {
            for name in names {
                change.schema(targets::schema(env, name).await?).await?;
            }
        }
        GrantTarget::Future { class, .. } => {
            let scopes: Vec<_> = parties.schemas.iter().copied().map(Some).collect();
            for &creator in &parties.creators {
                for &schema in if scopes.is_empty() { &[None] } else { &scopes[..] } {
                    change.future(creator, schema, *class).await?;
                }
            }
        }
        GrantTarget::Databases(names) => {
            for name in names {
                change.database(targets::database(env, name).await?).await?;
            }
        }
        GrantTarget::Roles(_) => unreachable!("it was dealt with above"),
    }
    Ok(())
}

impl Change<'_> {
    pub async fn system_tables(&self) -> Result<()> {
        let Grant { privileges, revoke, has_option, .. } = *self.grant;
        if privileges.is_some_and(|it| !it.contains(Privileges::SELECT)) || revoke && has_option {
            return Ok(());
        }
        directory::change_schema(self.env, "pg_catalog", |it| {
            // A revoke from everybody is refused, so nothing could take a grant to everybody back.
            for &grantee in self.grantees.iter().filter(|to| ![it.owner, PUBLIC_ROLE].contains(to))
            {
                match revoke {
                    true => it.acl.revoke(grantee, Privileges::SELECT),
                    false => it.acl.grant(grantee, Privileges::SELECT),
                }
            }
        })
        .await
    }

    /// Changes default privileges.
    pub async fn future(
        &self,
        creator: Oid,
        schema: Option<Oid>,
        class: ObjectClass,
    ) -> Result<()> {
        let Self { env, grant, grantees } = *self;
        env.pace().await?;
        if !grant.on_columns.is_empty() {
            let message = "default privileges cannot be set for columns";
            return Err(sql_error!(INVALID_GRANT_OPERATION, "{message}"));
        } else if grant.revoke && grantees.contains(&creator) {
            return Err(change::revoked_from_owner());
        }
        let wanted = self.among(grant.privileges, class.all_privileges())?;
        grantees.iter().try_for_each(|grantee| self.item(*grantee, wanted).map(drop))?;
        let item = self.item(creator, wanted)?;
        let acl = schema.map_or_else(|| class.initial_acl(), |_| Acl::default());
        let oid = env.access.new_oid().await?;
        let change = RoleChange::DefaultPrivileges {
            blank: DefaultPrivileges { oid, creator, schema, class, acl },
            grantees: grantees.to_vec(),
            privileges: item.privileges,
            options: item.options,
            revoke: grant.revoke,
        };
        env.access.change_role(change).await
    }
}
