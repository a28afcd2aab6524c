//! Creates, alters and drops policies, which are part of their table's definition.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_catalog::{Named, PUBLIC_ROLE, Policy, PolicyCommand, Relation, Table};
use baton_syntax::Kind;
use baton_syntax::code::{PolicyAction, PolicyClauses, PolicyStatement};
use baton_transactions::{TableLock, Wait};
use baton_values::{Oid, Result, sql_error};

use super::{Env, find_owned, no_relation, resolve, role, skip_or_fail, stored, view, wrong_kind};

pub(super) async fn run(env: &Env, statement: &PolicyStatement) -> Result<()> {
    let PolicyStatement { name, table: written, action } = statement;
    let if_exists = matches!(action, PolicyAction::Drop { if_exists: true });
    let lock = match action {
        PolicyAction::Comment(_) => TableLock::ShareUpdateExclusive,
        _ => TableLock::AccessExclusive,
    };
    let table = match find_owned(env, written, lock).await? {
        Some(Named::Relation(Relation::Table(table))) => table,
        Some(_) => return Err(wrong_kind(written, Kind::Table)),
        None => return skip_or_fail(env, if_exists, no_relation(written)),
    };
    let position = |name: &str| table.security.policies.iter().position(|it| it.name == name);
    let described = |name: &str| format!("policy \"{name}\" for table \"{}\"", table.name);
    let free = |name: &str| match position(name) {
        Some(_) => Err(sql_error!(DUPLICATE_OBJECT, "{} already exists", described(name))),
        None => Ok(name.to_owned()),
    };
    let mut changed = Table::clone(&table);
    let policies = &mut changed.security.policies;
    match (action, position(name)) {
        (&PolicyAction::Create { is_permissive, command, ref clauses }, _) => {
            let mut policy = Policy {
                oid: env.access.new_oid_in(table.oid).await?,
                name: name.clone(),
                command,
                is_permissive,
                roles: vec![PUBLIC_ROLE],
                using: None,
                check: None,
                comment: None,
            };
            set_clauses(env, &table, &mut policy, clauses).await?;
            free(name)?;
            policies.push(policy);
        }
        (_, None) => {
            let error = sql_error!(UNDEFINED_OBJECT, "{} does not exist", described(name));
            return skip_or_fail(env, if_exists, error);
        }
        (PolicyAction::Alter(clauses), Some(at)) => {
            set_clauses(env, &table, &mut policies[at], clauses).await?
        }
        (PolicyAction::Rename(to), Some(at)) => policies[at].name = free(to)?,
        (PolicyAction::Comment(text), Some(at)) => policies[at].comment.clone_from(text),
        (PolicyAction::Drop { .. }, Some(at)) => _ = policies.remove(at),
    }
    policies.sort_by(|one, other| one.name.cmp(&other.name));
    env.access.save(changed).await
}

async fn set_clauses(
    env: &Env,
    table: &Arc<Table>,
    policy: &mut Policy,
    PolicyClauses { roles, using, check }: &PolicyClauses,
) -> Result<()> {
    match policy.command {
        PolicyCommand::Select | PolicyCommand::Delete if check.is_some() => {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "WITH CHECK cannot be applied to SELECT or DELETE"
            ));
        }
        PolicyCommand::Insert if using.is_some() => {
            return Err(sql_error!(SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT"));
        }
        _ => {}
    }
    if !roles.is_empty() {
        let pin = async |found: &Vec<Oid>| resolve::pin(env, found.clone()).await;
        policy.roles = resolve::locked(env, || find_roles(env, roles), pin).await?;
    }
    for (text, sql) in [(using, &mut policy.using), (check, &mut policy.check)] {
        if let Some(text) = text {
            *sql = Some(
                stored::settled(env, || baton_query::define_policy(&**env, table, text)).await?,
            );
        }
    }
    Ok(())
}

fn find_roles(env: &Env, names: &[String]) -> Result<Vec<Oid>> {
    match names.iter().any(|name| name == "public") {
        true => Ok(vec![PUBLIC_ROLE]),
        false => names.iter().map(|name| role::resolve(env, name)).collect(),
    }
}

/// Whether a policy of `bearer` needs a column of another relation.
pub(super) fn needs_column(bearer: &Relation, relation: Oid, column: usize) -> bool {
    bearer.oid != relation && bearer.policies().iter().any(|it| it.reads(relation, column))
}

/// The policies that a relation's saved definition no longer serves, with their tables. One may group by
/// its primary key, or make or take apart a whole row of it.
pub(super) async fn broken_by(env: &Env, relation: Oid) -> Result<Vec<(Arc<Table>, Policy)>> {
    let views = view::readers(env, relation).await?;
    let carriers = views.iter().filter(|it| it.has_records()).map(|it| it.oid);
    let sources = BTreeSet::from_iter(carriers.chain([relation]));
    let uses = |policy: &Policy| policy.objects().any(|it| sources.contains(&it));
    let (mut bearers, mut broken) = (BTreeSet::from([relation]), Vec::new());
    for &source in &sources {
        bearers.extend(super::users_where(env, source, |it| it.policies().iter().any(uses)).await?);
    }
    for oid in bearers {
        let found = env.access.by_oid(oid, TableLock::AccessShare, Wait::Block).await?;
        let Some(Relation::Table(bearer)) = found else { continue };
        for policy in bearer.security.policies.iter().filter(|it| oid == relation || uses(it)) {
            let bound = baton_query::check_policy(&**env, &bearer, policy).await;
            if view::unless_broken(bound)?.is_none() {
                broken.push((bearer.clone(), policy.clone()));
            }
        }
    }
    Ok(broken)
}
