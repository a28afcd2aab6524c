//! Creates, alters and drops functions and procedures.

mod define;
mod find;
pub(super) mod standard;

use baton_catalog::{ObjectClass, Routine};
use baton_syntax::Alteration;
use baton_syntax::code::{CreateRoutine, RoutineOption, Signature};
use baton_values::{Result, sql_error};

use self::find::owned;
use super::drop::{Dropping, require_right_to_drop};
use super::rename::change_header;
use super::{Env, creation_schema, require_owner, skip_or_fail};

pub(crate) use define::declared_type;
pub(super) use find::{allowed, described, held, look_up};

pub(super) async fn create(env: &Env, create: &CreateRoutine) -> Result<()> {
    let (access, name) = (&env.access, &create.name.name);
    let schema = creation_schema(env, create.name.qualifier()).await?;
    let header = access.new_header(schema, name, access.role(), ObjectClass::Routines).await?;
    let mut routine = Box::pin(define::routine(env, header, create)).await?;
    let old = twin(env, &routine).await?;
    if let Some(old) = &old {
        if !create.replace {
            let message = format!("function \"{name}\" already exists with same argument types");
            return Err(sql_error!(DUPLICATE_FUNCTION, "{message}"));
        }
        require_owner(env, old.owner, old.kind(), name)?;
        require_replaceable(old, &routine).map_err(|error| {
            let kind = old.kind().to_ascii_uppercase();
            error.with_hint(format!("Use DROP {kind} {} first.", find::signature(env, old)))
        })?;
        (routine.header, routine.extension) = (old.header.clone(), old.extension);
    }
    access.save_routine(old.as_ref(), routine.clone()).await?;
    Box::pin(crate::code::check_body(env, &routine)).await
}

/// Holds a routine's name, and finds the other one of that name that takes the same types.
async fn twin(env: &Env, routine: &Routine) -> Result<Option<Routine>> {
    env.access.hold_overloads(routine.schema, &routine.name).await?;
    let overloads = env.access.overloads(routine.schema, &routine.name).await?;
    let twin = overloads.iter().find(|other| other.input_types().eq(routine.input_types()));
    Ok(twin.map(|twin| Routine::clone(twin)))
}

/// Stored calls of the old definition must mean the same under the new one.
fn require_replaceable(old: &Routine, new: &Routine) -> Result<()> {
    let columns = |routine: &Routine| {
        let outputs = routine.outputs().filter(|_| routine.result.ty == baton_values::Type::Record);
        outputs.map(|output| (output.name.clone(), output.ty)).collect::<Vec<_>>()
    };
    let defaults = |routine: &Routine| routine.inputs().filter(|it| it.default.is_some()).count();
    let mut inputs = old.inputs().zip(new.inputs());
    let fault = if old.is_procedure != new.is_procedure {
        return Err(sql_error!(WRONG_OBJECT_TYPE, "cannot change routine kind"));
    } else if (old.result, old.returns_set, columns(old))
        != (new.result, new.returns_set, columns(new))
    {
        "cannot change return type of existing function".to_owned()
    } else if let Some(name) =
        inputs.find_map(|(old, new)| old.name.as_ref().filter(|_| old.name != new.name))
    {
        format!("cannot change name of input parameter \"{name}\"")
    } else if defaults(new) < defaults(old) {
        "cannot remove parameter defaults from existing function".to_owned()
    } else if old.is_variadic() != new.is_variadic() {
        return Err(baton_values::SqlError::unsupported("changing whether a function is variadic"));
    } else {
        return Ok(());
    };
    Err(sql_error!(INVALID_FUNCTION_DEFINITION, "{fault}"))
}

pub(super) async fn set_options(
    env: &Env,
    signature: &Signature,
    options: &[RoutineOption],
) -> Result<()> {
    let old = owned(env, signature).await?;
    let mut new = old.clone();
    define::apply_options(env, &mut new, options).await?;
    env.access.save_routine(Some(&old), new).await
}

pub(super) async fn comment(env: &Env, signature: &Signature, text: &Option<String>) -> Result<()> {
    let old = owned(env, signature).await?;
    let mut new = old.clone();
    new.header.comment.clone_from(text);
    env.access.save_routine(Some(&old), new).await
}

/// `RENAME TO`, `SET SCHEMA` or `OWNER TO`.
pub(super) async fn alter(env: &Env, signature: &Signature, how: &Alteration) -> Result<()> {
    let old = owned(env, signature).await?;
    let mut new = old.clone();
    change_header(env, &mut new.header, how).await?;
    let takes_name = matches!(how, Alteration::Rename(_)) || new.schema != old.schema;
    if takes_name {
        require_free_signature(env, &new).await?;
    }
    env.access.save_routine(Some(&old), new).await
}

/// Holds the routine's name.
pub(super) async fn require_free_signature(env: &Env, new: &Routine) -> Result<()> {
    if twin(env, new).await?.is_some() {
        let (routine, directory) = (described(env, new), env.access.directory());
        let schema = directory.schema_name(new.schema);
        return Err(sql_error!(
            DUPLICATE_FUNCTION,
            "{routine} already exists in schema \"{schema}\""
        ));
    }
    Ok(())
}

pub(super) async fn drop(
    env: &Env,
    signatures: &[Signature],
    if_exists: bool,
    cascade: bool,
) -> Result<()> {
    let may = |it: &Routine| require_right_to_drop(env, it.schema, it.owner, it.kind(), &it.name);
    let mut found = Vec::new();
    for signature in signatures {
        env.pace().await?;
        match find::allowed(env, signature, may).await? {
            Ok(routine) => found.push(routine),
            Err(missing) => skip_or_fail(env, if_exists, missing)?,
        }
    }
    let listed = std::rc::Rc::new(found.iter().map(|it| it.oid).collect());
    for routine in &found {
        env.pace().await?;
        super::extension::require_no_member(env, routine)?;
        let dropping = Dropping::new(described(env, routine), cascade);
        dropping.among(&listed).routine(env, routine.oid).await?;
    }
    Ok(())
}
