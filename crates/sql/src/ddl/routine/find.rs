//! Finds the routine that a statement of DDL names, and keeps others from changing it.

use baton_catalog::{ParameterMode, Routine};
use baton_syntax::code::{ArgumentMode, RoutineKind, Signature};
use baton_values::{Oid, Result, SqlError, SqlState, Type, sql_error, to_text};

use super::declared_type;
use crate::ddl::drop::Found;
use crate::ddl::{Env, no_schema, require_owner};

fn type_list(env: &Env, types: impl IntoIterator<Item = Oid>) -> String {
    let names = types.into_iter().map(|ty| to_text(&**env, Type::RegType, &ty.into()));
    names.collect::<Vec<_>>().join(", ")
}

pub(super) fn signature(env: &Env, routine: &Routine) -> String {
    format!("{}({})", routine.name, type_list(env, routine.input_types()))
}

/// As a message names it.
pub(in crate::ddl) fn described(env: &Env, routine: &Routine) -> String {
    format!("{} {}", routine.kind(), signature(env, routine))
}

/// A routine that the session's role owns, with its name held.
pub(in crate::ddl) async fn owned(env: &Env, signature: &Signature) -> Result<Routine> {
    allowed(env, signature, |it| require_owner(env, it.owner, it.kind(), &it.name)).await?
}

/// Like [`owned`], with `may` to say whether the role may change it, before a wait and after.
pub(in crate::ddl) async fn allowed(
    env: &Env,
    signature: &Signature,
    may: impl Fn(&Routine) -> Result<()>,
) -> Found<Routine> {
    let mut held_in = Vec::new();
    loop {
        let found = Box::pin(look_up(env, signature)).await?;
        let Ok(routine) = &found else { return Ok(found) };
        may(routine)?;
        if held_in.contains(&routine.schema) {
            return Ok(found);
        }
        env.access.hold_overloads(routine.schema, &routine.name).await?;
        held_in.push(routine.schema);
    }
}

/// A routine with its name held, unless it has been dropped.
pub(in crate::ddl) async fn held(env: &Env, oid: Oid) -> Result<Option<Routine>> {
    let mut revision = None;
    while let Some(routine) = env.access.find_routine(oid).await? {
        if revision.replace(routine.revision) == Some(routine.revision) {
            return Ok(Some(Routine::clone(&routine)));
        }
        env.access.hold_overloads(routine.schema, &routine.name).await?;
    }
    Ok(None)
}

pub(in crate::ddl) async fn look_up(
    env: &Env,
    Signature { kind, name, arguments }: &Signature,
) -> Found<Routine> {
    if let Some(schema) =
        name.qualifier().filter(|it| env.access.directory().schema_named(it).is_none())
    {
        return Ok(Err(no_schema(schema)));
    }
    let noun = if *kind == RoutineKind::Procedure { "procedure" } else { "function" };
    let mut found = env.access.routines(name.qualifier(), &name.name).await?;
    if found.is_empty()
        && name.qualifier().is_none_or(|it| it == "pg_catalog")
        && baton_values::Postgres::Function.has(&name.name)
    {
        return Ok(Err(SqlError::unsupported("changing a built-in function")));
    }
    let Some(arguments) = arguments else {
        found.retain(|it| kind.covers(it));
        return match &found[..] {
            [] => {
                Ok(Err(sql_error!(UNDEFINED_FUNCTION, "could not find a {noun} named \"{name}\"")))
            }
            [only] => Ok(Ok(Routine::clone(only))),
            _ => Err(sql_error!(AMBIGUOUS_FUNCTION, "{noun} name \"{name}\" is not unique")
                .with_hint(format!(
                    "Specify the argument list to select the {noun} unambiguously."
                ))),
        };
    };
    let mut types = Vec::new();
    for argument in arguments.iter().filter(|it| it.mode != Some(ArgumentMode::Out)) {
        match declared_type(env, &argument.ty).await {
            Err(error) if error.state == SqlState::UNDEFINED_OBJECT => return Ok(Err(error)),
            declared => types.push(declared?.oid()),
        }
    }
    // The standard lists a procedure's outputs too, without saying which they are.
    let may_list_all =
        *kind != RoutineKind::Function && arguments.iter().all(|it| it.mode.is_none());
    found.retain(|it| {
        let all = it.parameters.iter().filter(|it| it.mode != ParameterMode::Table);
        it.input_types().eq(types.iter().copied())
            || may_list_all && all.map(|it| it.ty.oid()).eq(types.iter().copied())
    });
    let written = format!("{name}({})", type_list(env, types));
    match &found[..] {
        [] => Ok(Err(sql_error!(UNDEFINED_FUNCTION, "{noun} {written} does not exist"))),
        [only] if kind.covers(only) => Ok(Ok(Routine::clone(only))),
        [_] => Err(sql_error!(WRONG_OBJECT_TYPE, "{written} is not a {noun}")),
        _ => Err(sql_error!(AMBIGUOUS_FUNCTION, "{noun} name \"{name}\" is not unique")),
    }
}
