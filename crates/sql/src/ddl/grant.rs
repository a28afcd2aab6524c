//! `GRANT` and `REVOKE`. Only an object's owner may do either.

use baton_catalog::{Acl, DefaultPrivileges, Named, PUBLIC_ROLE, Privileges, Relation};
use baton_syntax::{Grant, GrantTarget};
use baton_transactions::TableLock;
use baton_values::{Oid, Result, SqlError, SqlState, sql_error};

use super::{
    Env, change_relations, directory, find_owned, no_relation, no_schema, require_owner, role,
};
use crate::DATABASE;

/// It keeps out other DDL, and nobody else. Others' next statements see the change.
const LOCK: TableLock = TableLock::ShareUpdateExclusive;

pub(super) async fn run(env: &Env, grant: &Grant) -> Result<()> {
    if let GrantTarget::Roles(groups) = &grant.target {
        return role::set_memberships(env, groups, &grant.grantees, !grant.revoke).await;
    }
    let mut grantees = Vec::new();
    for name in &grant.grantees {
        grantees.push(if name == "public" { PUBLIC_ROLE } else { role::resolve(env, name)? });
    }
    for &grantee in &grantees {
        env.access.pin(grantee).await?;
    }
    let on_relation = |relation: &mut Relation| {
        require_owner(env, relation.owner, relation.kind(), &relation.name)?;
        let all = match relation {
            Relation::Sequence(_) => Privileges::ALL_ON_SEQUENCE,
            _ => Privileges::ALL_ON_TABLE,
        };
        let header = relation.header_mut();
        apply(grant, &grantees, all, header.owner, &mut header.acl)
    };
    match &grant.target {
        GrantTarget::Relations(names) => {
            for name in names {
                match find_owned(env, name, LOCK).await?.ok_or_else(|| no_relation(name))? {
                    Named::Relation(mut relation) => {
                        on_relation(&mut relation)?;
                        env.access.save(relation).await?;
                    }
                    Named::Index(..) => {
                        return Err(sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is an index"));
                    }
                }
            }
        }
        GrantTarget::AllIn { schemas, sequences } => {
            for name in schemas {
                let schema =
                    env.access.directory().schema_named(name).ok_or_else(|| no_schema(name))?.oid;
                let test = |it: &Relation| {
                    it.schema == schema && matches!(it, Relation::Sequence(_)) == *sequences
                };
                change_relations(env, LOCK, test, on_relation).await?;
            }
        }
        GrantTarget::Schemas(names) => {
            for name in names {
                let mut applied = Ok(());
                directory::change_schema(env, name, |it| {
                    applied =
                        apply(grant, &grantees, Privileges::ALL_ON_SCHEMA, it.owner, &mut it.acl);
                })
                .await?;
                applied?;
            }
        }
        GrantTarget::Future { creators, schemas, sequences } => {
            let mut scopes = Vec::new();
            for name in schemas {
                let schema =
                    env.access.directory().schema_named(name).ok_or_else(|| no_schema(name))?.oid;
                scopes.push(Some(env.access.pin(schema).await.map(|()| schema)?));
            }
            for name in creators {
                let creator = role::resolve(env, name)?;
                require_owner(env, creator, "the objects of role", name)?;
                env.access.pin(creator).await?;
                for &schema in if scopes.is_empty() { &[None] } else { &scopes[..] } {
                    let (oid, acl) = (env.access.new_oid().await?, Acl::default());
                    let blank =
                        DefaultPrivileges { oid, creator, schema, sequences: *sequences, acl };
                    env.access
                        .change_default_privileges(|all| {
                            apply_to_future(grant, &grantees, blank, all)
                        })
                        .await?;
                }
            }
        }
        GrantTarget::Connect(databases) => {
            if let Some(other) = databases.iter().find(|name| *name != DATABASE) {
                return Err(sql_error!(
                    INVALID_CATALOG_NAME,
                    "database \"{other}\" does not exist"
                ));
            }
        }
        GrantTarget::Roles(_) => unreachable!("it was dealt with above"),
    }
    Ok(())
}

fn apply_to_future(
    grant: &Grant,
    grantees: &[Oid],
    blank: DefaultPrivileges,
    defaults: &mut Vec<DefaultPrivileges>,
) -> Result<()> {
    let scope = |it: &DefaultPrivileges| (it.creator, it.schema, it.sequences);
    let existing = defaults.extract_if(.., |it| scope(it) == scope(&blank)).next();
    let mut default = existing.unwrap_or(blank);
    let all =
        if default.sequences { Privileges::ALL_ON_SEQUENCE } else { Privileges::ALL_ON_TABLE };
    apply(grant, grantees, all, default.creator, &mut default.acl).map(|()| defaults.push(default))
}

/// `all` is every privilege that this kind of object has.
fn apply(
    grant: &Grant,
    grantees: &[Oid],
    all: Privileges,
    owner: Oid,
    acl: &mut Acl,
) -> Result<()> {
    let privileges = grant.privileges.unwrap_or(all);
    if let Some((name, _)) = (privileges - all).iter_names().next() {
        let message = format!("invalid privilege type {name} for this object");
        return Err(SqlError::new(SqlState::INVALID_GRANT_OPERATION, message));
    }
    for &grantee in grantees {
        match (grant.revoke, grantee == owner) {
            (true, true) => {
                return Err(SqlError::unsupported("revoking a privilege from the owner"));
            }
            (true, false) => acl.revoke(grantee, privileges),
            (false, true) => {}
            (false, false) => acl.grant(grantee, privileges),
        }
    }
    Ok(())
}
