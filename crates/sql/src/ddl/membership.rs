//! `GRANT` and `REVOKE` of roles.

use baton_catalog::{Membership, RoleChange};
use baton_syntax::Grant;
use baton_values::{Oid, Result, sql_error};

use super::{Env, resolve, role};

#[derive(Clone, Copy)]
pub(super) enum Action<'a> {
    Grant { with_admin_option: bool, grantor: Option<&'a str> },
    Revoke { only_admin_option: bool },
}

pub(super) async fn run(env: &Env, groups: &[String], grant: &Grant) -> Result<()> {
    let Grant { revoke, has_option, grantor, grantees, .. } = grant;
    let action = match revoke {
        true => Action::Revoke { only_admin_option: *has_option },
        false => Action::Grant { with_admin_option: *has_option, grantor: grantor.as_deref() },
    };
    change(env, groups, grantees, action).await
}

pub(super) async fn change(
    env: &Env,
    groups: &[String],
    members: &[String],
    action: Action<'_>,
) -> Result<()> {
    for (group, member) in groups.iter().flat_map(|it| members.iter().map(move |to| (it, to))) {
        env.pace().await?;
        let find = || {
            let pair = [role::resolve(env, group)?, role::resolve(env, member)?];
            env.access.directory().require_right_to_grant(env.access.role(), pair[0]).map(|()| pair)
        };
        let lock = async |pair: &[Oid; 2]| match is_manager(env) {
            true => env.access.lock_directory().await,
            false => resolve::pin(env, *pair).await,
        };
        let [group, member] = resolve::locked(env, find, lock).await?;
        let Some(terms) = new_terms(env, group, member, action)? else { continue };
        // A mere admin may not hold the directory's lock: see `RoleChange`.
        if is_manager(env) {
            env.access.lock_directory().await?;
            terms.map_or(Ok(()), |_| env.access.directory().require_no_cycle(group, member))?;
            role::change(env, member, |role| role.set_membership(group, terms)).await?;
        } else {
            let (directory, admin) = (env.access.directory(), env.access.role());
            let was_member = directory.role(member).is_some_and(|it| it.member_of.contains(&group));
            let change = RoleChange::Membership { member, group, terms, was_member, admin };
            env.access.change_role(change).await?;
        }
    }
    Ok(())
}

fn is_manager(env: &Env) -> bool {
    env.access.directory().manages_roles(env.access.role())
}

/// `None` if nothing changes.
fn new_terms(
    env: &Env,
    group: Oid,
    member: Oid,
    action: Action<'_>,
) -> Result<Option<Option<Membership>>> {
    role::require_stored(member)?;
    if group == baton_catalog::Predefined::DatabaseOwner.oid() {
        role::require_stored(group)?;
    }
    let directory = env.access.directory();
    let [of, role] = [group, member].map(|it| directory.role(it).expect("it has just been found"));
    let (old, group_name, name) = (role.membership(group), &of.name, &role.name);
    Ok(match (action, old) {
        (Action::Revoke { .. }, None) => {
            let message = format!("role \"{name}\" is not a member of role \"{group_name}\"");
            env.notice(sql_error!(WARNING, "{message}"));
            None
        }
        (Action::Revoke { only_admin_option }, Some(old)) => {
            Some(only_admin_option.then_some(Membership { is_admin: false, ..old }))
        }
        (Action::Grant { with_admin_option: is_admin, grantor }, old) => {
            let me = env.access.role();
            let grantor = grantor.map_or(Ok(me), |name| role::resolve(env, name))?;
            if grantor != me {
                env.require_superuser("set the grantor")?;
            }
            directory.require_no_cycle(group, member)?;
            if old.is_some_and(|old| old.is_admin || !is_admin) {
                let message = format!("role \"{name}\" is already a member of \"{group_name}\"");
                env.notice(sql_error!(SUCCESSFUL_COMPLETION, "{message}"));
                return Ok(None);
            }
            Some(Some(Membership { grantor, is_admin }))
        }
    })
}
